//! A recent cycle of a radar, kept across its restarts.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
    sync::Arc,
};

use nix::fcntl::{AT_FDCWD, RenameFlags, renameat2};
use trackmesh_types::Cycle;

/// The file has a line that is not used, and a line with the cycle. Its name and its first line are
/// those of the release that stored a cycle offset there.
pub struct RadarStateFile {
    /// A pending write holds a second reference.
    path: Arc<Path>,
    pub cycle: Cycle,
}

impl RadarStateFile {
    /// A missing or unreadable file means cycle 0.
    pub fn open(data_directory: &Path) -> Self {
        let path = data_directory.join("cycle_offset");
        let text = fs::read_to_string(&path).unwrap_or_default();
        let mut lines = text.lines().skip(1);
        let cycle = Cycle(lines.next().and_then(|line| line.parse().ok()).unwrap_or(0));
        Self { path: path.into(), cycle }
    }

    /// Returns the blocking write of `cycle`, unless that is stored or another write is pending.
    pub fn prepare_write(&mut self, cycle: Cycle) -> Option<impl FnOnce() + use<>> {
        if cycle == self.cycle || Arc::strong_count(&self.path) > 1 {
            return None;
        }
        self.cycle = cycle;
        let (path, text) = (self.path.clone(), format!("0\n{cycle}\n"));
        Some(move || {
            if let Err(error) = exchange_file(&path, text.as_bytes()) {
                tracing::warn!(%error, path = %path.display(), "cannot store the cycle");
            }
        })
    }
}

/// Replaces the content of `path` atomically and durably, by exchanging it with a second file that
/// stays. A new file every few seconds takes ext4 up to 1 ms to find an inode that it may reuse.
fn exchange_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let spare_path = path.with_extension("tmp");
    let open_spare = || File::options().write(true).create(true).truncate(false).open(&spare_path);
    // An earlier run by another user can have left a file that this one may only remove.
    let mut file = open_spare().or_else(|error| {
        fs::remove_file(&spare_path).map_err(|_| error).and_then(|()| open_spare())
    })?;
    file.write_all(content)?;
    file.set_len(content.len() as u64)?;
    file.sync_all()?;
    // It fails if `path` does not exist yet, and on some file systems.
    renameat2(AT_FDCWD, &spare_path, AT_FDCWD, path, RenameFlags::RENAME_EXCHANGE)
        .or_else(|_| fs::rename(&spare_path, path))?;
    File::open(std::path::absolute(path)?.with_file_name("."))?.sync_all()
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn the_stored_cycle_is_read_back() {
        let directory = tempfile::tempdir().unwrap();
        let mut file = RadarStateFile::open(directory.path());
        assert_eq!(file.cycle, Cycle(0));
        let write_file = file.prepare_write(Cycle(1_800_000_000)).unwrap();
        assert!(file.prepare_write(Cycle(5)).is_none());
        write_file();
        let file = RadarStateFile::open(directory.path());
        assert_eq!(file.cycle, Cycle(1_800_000_000));
    }

    #[test]
    fn two_files_take_turns_and_a_shorter_cycle_replaces_a_longer_one() {
        let directory = tempfile::tempdir().unwrap();
        let mut file = RadarStateFile::open(directory.path());
        // An open file keeps the file system from giving its inode to a new one.
        let files = [1_800_000_000, 1_800_000_004, 8].map(|cycle| {
            file.prepare_write(Cycle(cycle)).unwrap()();
            assert_eq!(RadarStateFile::open(directory.path()).cycle, Cycle(cycle));
            File::open(&file.path).unwrap()
        });
        let inodes = files.map(|file| file.metadata().unwrap().ino());
        assert!(inodes[0] != inodes[1] && inodes[0] == inodes[2], "{inodes:?}");
        assert_eq!(fs::read_to_string(&file.path).unwrap(), "0\n8\n");
    }

    #[test]
    fn a_second_file_that_cannot_be_opened_is_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let spare_path = directory.path().join("cycle_offset.tmp");
        std::os::unix::fs::symlink("missing/file", spare_path).unwrap();
        RadarStateFile::open(directory.path()).prepare_write(Cycle(8)).unwrap()();
        assert_eq!(RadarStateFile::open(directory.path()).cycle, Cycle(8));
    }

    #[test]
    fn the_files_of_earlier_releases_are_read() {
        let directory = tempfile::tempdir().unwrap();
        for (text, expected) in [("3600\n", Cycle(0)), ("3600\n75\n4\n", Cycle(75))] {
            fs::write(directory.path().join("cycle_offset"), text).unwrap();
            let file = RadarStateFile::open(directory.path());
            assert_eq!(file.cycle, expected);
        }
    }
}
