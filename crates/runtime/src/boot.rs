//! The boot counter of a radar.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
    time::Duration,
};

use anyhow::Context;
pub use trackmesh_archive::replace_file;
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
        let text = format!("{boot}\n");
        let result = fs::create_dir_all(data_directory)
            .and_then(|()| replace_file(&path, text.as_bytes()))
            .or_else(|error| overwrite_file(&path, text.as_bytes()).or(Err(error)));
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

/// Overwrites the existing file `path` durably. Unlike `replace_file` it needs no free block or
/// inode, and is atomic only if `content` has the length of the file and fits in one sector.
fn overwrite_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let mut file = File::options().write(true).open(path)?;
    file.write_all(content)?;
    file.set_len(content.len() as u64)?;
    file.sync_all()
}

#[cfg(test)]
mod tests {
    use std::os::{fd::AsRawFd, unix::fs::symlink};

    use nix::{
        fcntl::{FcntlArg, SealFlag, fcntl},
        sys::memfd::{MFdFlags, memfd_create},
    };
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
        assert_eq!(advance_boot(path, wall).unwrap(), 501);
        assert_eq!(advance_boot(path, wall.add_seconds(60.0)).unwrap(), 560);
    }

    #[test]
    fn a_counter_from_a_clock_ahead_advances_on_a_full_disk() {
        let directory = tempfile::tempdir().unwrap();
        let (path, wall) = (directory.path(), Cycle(EPOCH_UNIX_S + 500).start_time());
        advance_boot(path, wall.add_seconds(86_400.0)).unwrap();
        fs::create_dir(path.join("boot.tmp")).unwrap();
        let boots = [wall, wall, UnixTime(0)].map(|wall| advance_boot(path, wall).unwrap());
        assert_eq!(boots, [86_901, 86_902, 86_903]);
    }

    /// The clock's number is 500. Unlike a file mode, a seal also applies to the superuser.
    fn advance_read_only_counter(counter: Boot) -> anyhow::Result<Boot> {
        let mut file = File::from(memfd_create(BOOT_FILE, MFdFlags::MFD_ALLOW_SEALING)?);
        writeln!(file, "{counter}")?;
        fcntl(&file, FcntlArg::F_ADD_SEALS(SealFlag::F_SEAL_WRITE))?;
        let directory = tempfile::tempdir()?;
        symlink(format!("/proc/self/fd/{}", file.as_raw_fd()), directory.path().join(BOOT_FILE))?;
        fs::create_dir(directory.path().join("boot.tmp"))?;
        advance_boot(directory.path(), Cycle(EPOCH_UNIX_S + 500).start_time())
    }

    #[test]
    fn a_set_clock_replaces_a_read_only_counter() {
        assert_eq!(advance_read_only_counter(499).unwrap(), 500);
        assert_ne!(advance_read_only_counter(500).ok(), Some(500));
    }

    #[test]
    #[should_panic(expected = "cannot advance the boot counter")]
    fn a_counter_from_a_clock_ahead_does_not_need_a_writable_disk() {
        assert!(advance_read_only_counter(86_900).unwrap() > 86_900);
    }
}
