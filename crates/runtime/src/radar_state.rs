//! A recent cycle and the observed scan period of a radar, kept across its restarts.

use std::{fs, path::Path, sync::Arc};

use trackmesh_types::Cycle;

use crate::boot::replace_file;

/// The file has a line that is not used, a line with the cycle, and one with the scan period in
/// seconds. Its name and its first line are those of the release that stored a cycle offset there.
pub struct RadarStateFile {
    /// A pending write holds a second reference.
    path: Arc<Path>,
    pub cycle: Cycle,
    /// It is written with the next `cycle`.
    pub scan_period_s: Option<u8>,
}

impl RadarStateFile {
    /// A missing or unreadable file means cycle 0.
    pub fn open(data_directory: &Path) -> Self {
        let path = data_directory.join("cycle_offset");
        let text = fs::read_to_string(&path).unwrap_or_default();
        let mut lines = text.lines().skip(1);
        let cycle = Cycle(lines.next().and_then(|line| line.parse().ok()).unwrap_or(0));
        let scan_period_s = lines.next().and_then(|line| line.parse().ok());
        Self { path: path.into(), cycle, scan_period_s }
    }

    /// Returns the blocking write of `cycle`, unless that is stored or another write is pending.
    pub fn prepare_write(&mut self, cycle: Cycle) -> Option<impl FnOnce() + use<>> {
        if cycle == self.cycle || Arc::strong_count(&self.path) > 1 {
            return None;
        }
        self.cycle = cycle;
        let scan_period = self.scan_period_s.map(|value| value.to_string()).unwrap_or_default();
        let (path, text) = (self.path.clone(), format!("0\n{cycle}\n{scan_period}\n"));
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
    fn the_stored_cycle_and_scan_period_are_read_back() {
        let directory = tempfile::tempdir().unwrap();
        let mut file = RadarStateFile::open(directory.path());
        assert_eq!((file.cycle, file.scan_period_s), (Cycle(0), None));
        file.scan_period_s = Some(10);
        let write_file = file.prepare_write(Cycle(1_800_000_000)).unwrap();
        assert!(file.prepare_write(Cycle(5)).is_none());
        write_file();
        let file = RadarStateFile::open(directory.path());
        assert_eq!((file.cycle, file.scan_period_s), (Cycle(1_800_000_000), Some(10)));
    }

    #[test]
    fn the_files_of_earlier_releases_are_read() {
        let directory = tempfile::tempdir().unwrap();
        for (text, expected) in
            [("3600\n", (Cycle(0), None)), ("3600\n75\n4\n", (Cycle(75), Some(4)))]
        {
            fs::write(directory.path().join("cycle_offset"), text).unwrap();
            let file = RadarStateFile::open(directory.path());
            assert_eq!((file.cycle, file.scan_period_s), expected);
        }
    }
}
