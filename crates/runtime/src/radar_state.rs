//! A recent cycle of a radar, kept across its restarts.

use std::{fs, path::Path, sync::Arc};

use trackmesh_types::Cycle;

use crate::boot::replace_file;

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
            if let Err(error) = replace_file(&path, text.as_bytes()) {
                tracing::warn!(%error, path = %path.display(), "cannot store the cycle");
            }
        })
    }
}

#[cfg(test)]
mod tests {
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
    fn the_files_of_earlier_releases_are_read() {
        let directory = tempfile::tempdir().unwrap();
        for (text, expected) in [("3600\n", Cycle(0)), ("3600\n75\n4\n", Cycle(75))] {
            fs::write(directory.path().join("cycle_offset"), text).unwrap();
            let file = RadarStateFile::open(directory.path());
            assert_eq!(file.cycle, expected);
        }
    }
}
