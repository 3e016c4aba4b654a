//! The cycle offset, a recent cycle and the observed scan period of a radar, kept across its restarts.

use std::{fs, path::Path, sync::Arc};

use trackmesh_node::StoredTime;
use trackmesh_types::Cycle;

use crate::boot::replace_file;

/// The file has one line with the offset in seconds, and may have a second with the cycle and a
/// third with the scan period in seconds.
pub struct CycleOffsetFile {
    /// A pending write holds a second reference.
    path: Arc<Path>,
    pub time: StoredTime,
    /// It is written with the next `time`.
    pub scan_period_s: Option<u8>,
}

impl CycleOffsetFile {
    /// A missing or unreadable file means 0. The radar learns the offset again from its neighbours.
    pub fn open(data_directory: &Path) -> Self {
        let path = data_directory.join("cycle_offset");
        let text = fs::read_to_string(&path).unwrap_or_default();
        let mut lines = text.lines();
        let time = StoredTime {
            cycle_offset_s: lines.next().and_then(|line| line.parse().ok()).unwrap_or(0),
            cycle: lines.next().and_then(|line| line.parse().ok()).map(Cycle),
        };
        let scan_period_s = lines.next().and_then(|line| line.parse().ok());
        Self { path: path.into(), time, scan_period_s }
    }

    /// Returns the blocking write of `time`, unless that is stored or another write is pending.
    pub fn prepare_write(&mut self, time: StoredTime) -> Option<impl FnOnce() + use<>> {
        if time == self.time || Arc::strong_count(&self.path) > 1 {
            return None;
        }
        self.time = time;
        let (path, scan_period_s) = (self.path.clone(), self.scan_period_s);
        Some(move || {
            let [cycle, scan_period] =
                [time.cycle.map(|cycle| cycle.0), scan_period_s.map(u64::from)]
                    .map(|value| value.map(|value| value.to_string()).unwrap_or_default());
            let text = format!("{}\n{cycle}\n{scan_period}\n", time.cycle_offset_s);
            if let Err(error) = replace_file(&path, text.as_bytes()) {
                tracing::warn!(%error, path = %path.display(), "cannot store the cycle offset");
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stored_offset_is_read_back() {
        let directory = tempfile::tempdir().unwrap();
        let mut file = CycleOffsetFile::open(directory.path());
        assert_eq!(file.time, StoredTime::default());
        for cycle_offset_s in [3600, -3600] {
            let time = StoredTime { cycle_offset_s, cycle: Some(Cycle(1_800_000_000)) };
            let write_file = file.prepare_write(time).unwrap();
            assert!(file.prepare_write(StoredTime::default()).is_none());
            write_file();
            assert_eq!(CycleOffsetFile::open(directory.path()).time, time);
        }
    }

    #[test]
    fn a_stored_scan_period_is_read_back() {
        let directory = tempfile::tempdir().unwrap();
        let mut file = CycleOffsetFile::open(directory.path());
        file.scan_period_s = Some(10);
        file.prepare_write(StoredTime { cycle_offset_s: 0, cycle: Some(Cycle(5)) }).unwrap()();
        assert_eq!(CycleOffsetFile::open(directory.path()).scan_period_s, Some(10));
    }

    #[test]
    fn a_file_without_a_cycle_is_read() {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("cycle_offset"), "3600\n").unwrap();
        let expected = StoredTime { cycle_offset_s: 3600, cycle: None };
        assert_eq!(CycleOffsetFile::open(directory.path()).time, expected);
    }
}
