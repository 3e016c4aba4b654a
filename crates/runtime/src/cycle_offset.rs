//! The cycle offset of a radar, kept across its restarts.

use std::{
    fs,
    path::{Path, PathBuf},
};

use crate::boot::replace_file;

#[derive(Clone)]
pub struct CycleOffsetFile {
    path: PathBuf,
    pub offset_s: u64,
}

impl CycleOffsetFile {
    /// A missing or unreadable file means 0. The radar learns the offset again from its neighbours.
    pub fn open(data_directory: &Path) -> Self {
        let path = data_directory.join("cycle_offset");
        let offset_s = fs::read_to_string(&path).ok().and_then(|text| text.trim().parse().ok());
        Self { path, offset_s: offset_s.unwrap_or(0) }
    }

    /// Blocks until `offset_s` is synced.
    pub fn store_offset(&self) {
        if let Err(error) = replace_file(&self.path, format!("{}\n", self.offset_s).as_bytes()) {
            tracing::warn!(%error, path = %self.path.display(), "cannot store the cycle offset");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stored_offset_is_read_back() {
        let directory = tempfile::tempdir().unwrap();
        let mut file = CycleOffsetFile::open(directory.path());
        assert_eq!(file.offset_s, 0);
        file.offset_s = 3600;
        file.store_offset();
        assert_eq!(CycleOffsetFile::open(directory.path()).offset_s, 3600);
    }
}
