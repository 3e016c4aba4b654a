//! The boot counter of a radar.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

use anyhow::Context;
use trackmesh_types::{Boot, UnixTime};

const BOOT_FILE: &str = "boot";
/// 2026-01-01T00:00:00Z.
const EPOCH_UNIX_S: u64 = 1_767_225_600;

/// Returns a boot number above every earlier one, after it is durable in `data_directory`.
///
/// The number is at least the seconds since 2026, so a radar that has lost its disk or its clock,
/// but not both, never repeats one.
pub fn advance_boot(data_directory: &Path, wall: UnixTime) -> anyhow::Result<Boot> {
    let path = data_directory.join(BOOT_FILE);
    let advance = || -> anyhow::Result<Boot> {
        let previous: Boot = match fs::read_to_string(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => 0,
            text => text?.trim().parse().context("the content is not a number; delete the file")?,
        };
        let clock_boot = Boot::try_from(wall.to_cycle().0.saturating_sub(EPOCH_UNIX_S));
        let next = previous.checked_add(1).context("the counter is exhausted")?;
        let boot = next.max(clock_boot.unwrap_or(0));
        fs::create_dir_all(data_directory)?;
        replace_file(&path, format!("{boot}\n").as_bytes())?;
        Ok(boot)
    };
    advance().with_context(|| format!("cannot advance the boot counter in {}", path.display()))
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
}
