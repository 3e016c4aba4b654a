//! The boot counter of a radar.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
    time::Duration,
};

use anyhow::Context;
use trackmesh_types::{Boot, UnixTime};

const BOOT_FILE: &str = "boot";
/// 2026-01-01T00:00:00Z.
const EPOCH_UNIX_S: u64 = 1_767_225_600;

/// Returns a boot number above every earlier one, and stores it in `data_directory`.
///
/// The number is at least the seconds since 2026, so a radar that has lost its disk or its clock,
/// but not both, never repeats one.
pub fn advance_boot(data_directory: &Path, wall: UnixTime) -> anyhow::Result<Boot> {
    let path = data_directory.join(BOOT_FILE);
    let clock_boot = Boot::try_from(wall.to_cycle().0.saturating_sub(EPOCH_UNIX_S)).unwrap_or(0);
    let advance = || -> anyhow::Result<Boot> {
        let previous = match read_boot(&path) {
            Err(error) if clock_boot > 0 => {
                tracing::warn!(path = %path.display(), "cannot read the boot counter: {error:#}");
                0
            }
            previous => previous?,
        };
        let boot = previous.checked_add(1).context("the counter is exhausted")?.max(clock_boot);
        let result = fs::create_dir_all(data_directory)
            .and_then(|()| replace_file(&path, format!("{boot}\n").as_bytes()));
        match result {
            Err(error) if boot == clock_boot => {
                tracing::warn!(%error, path = %path.display(), "cannot store the boot counter");
                // The next start must read a later second.
                std::thread::sleep(Duration::from_secs(1));
            }
            result => result?,
        }
        Ok(boot)
    };
    advance().with_context(|| format!("cannot advance the boot counter in {}", path.display()))
}

fn read_boot(path: &Path) -> anyhow::Result<Boot> {
    match fs::read_to_string(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(0),
        text => text?.trim().parse().context("the content is not a number; delete the file"),
    }
}

/// Replaces the content of `path` atomically and durably.
pub fn replace_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let temporary_path = path.with_extension("tmp");
    let mut file = File::create(&temporary_path)?;
    file.write_all(content)?;
    file.sync_all()?;
    fs::rename(temporary_path, path)?;
    File::open(std::path::absolute(path)?.with_file_name("."))?.sync_all()
}

#[cfg(test)]
mod tests {
    use trackmesh_types::Cycle;

    use super::*;

    #[test]
    fn boots_increase_after_a_clock_reset_and_after_a_lost_disk() {
        let (first_disk, second_disk) =
            (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let wall = Cycle(EPOCH_UNIX_S + 500).start_time();
        assert_eq!(advance_boot(first_disk.path(), wall).unwrap(), 500);
        assert_eq!(advance_boot(first_disk.path(), UnixTime(0)).unwrap(), 501);
        assert_eq!(advance_boot(second_disk.path(), wall.add_seconds(60.0)).unwrap(), 560);
    }

    #[test]
    fn a_set_clock_replaces_a_damaged_or_unwritable_counter() {
        let directory = tempfile::tempdir().unwrap();
        let (path, wall) = (directory.path(), Cycle(EPOCH_UNIX_S + 500).start_time());
        fs::write(path.join(BOOT_FILE), "").unwrap();
        assert!(advance_boot(path, UnixTime(0)).is_err());
        assert_eq!(advance_boot(path, wall).unwrap(), 500);
        fs::create_dir(path.join("boot.tmp")).unwrap();
        assert!(advance_boot(path, wall).is_err());
        assert_eq!(advance_boot(path, wall.add_seconds(60.0)).unwrap(), 560);
    }

    #[test]
    #[should_panic(expected = "cannot advance the boot counter")]
    fn a_counter_from_a_clock_ahead_does_not_need_a_writable_disk() {
        let directory = tempfile::tempdir().unwrap();
        let (path, wall) = (directory.path(), Cycle(EPOCH_UNIX_S + 500).start_time());
        advance_boot(path, wall.add_seconds(86_400.0)).unwrap();
        fs::create_dir(path.join("boot.tmp")).unwrap();
        advance_boot(path, wall.add_seconds(60.0)).unwrap();
    }
}
