//! The known alignment errors of the radars of one process, kept across its restarts.

use std::{
    collections::BTreeMap,
    fs,
    path::Path,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use trackmesh_types::NodeId;

use crate::boot::replace_file;

const RETRY_INTERVAL: Duration = Duration::from_secs(10);

/// The result of `Node::get_stored_errors`, by radar.
pub type StoredErrors = BTreeMap<NodeId, Vec<u8>>;

pub struct KnownErrorsFile {
    /// A pending write holds a second reference.
    path: Arc<Path>,
    pub errors: StoredErrors,
    /// The last write sets it if it fails.
    retry_time: Arc<OnceLock<Instant>>,
}

impl KnownErrorsFile {
    /// A missing or unreadable file is empty.
    pub fn open(data_directory: &Path) -> Self {
        let path = data_directory.join("known_errors");
        let errors =
            serde_json::from_slice(&fs::read(&path).unwrap_or_default()).unwrap_or_default();
        Self { path: path.into(), errors, retry_time: Arc::default() }
    }

    /// Returns the blocking write of the errors of `radars`, unless those are stored or another write
    /// is pending. A failed write is repeated. A radar that has not started keeps its entry.
    pub fn prepare_write<'a, I: Iterator<Item = (NodeId, &'a [u8])>>(
        &mut self,
        radars: I,
    ) -> Option<Box<dyn FnOnce() + Send>> {
        let is_changed = |&(id, bytes): &(NodeId, &[u8])| {
            self.errors.get(&id).map_or(&[][..], Vec::as_slice) != bytes
        };
        let changes = Vec::from_iter(radars.filter(is_changed));
        let is_retry_due = self.retry_time.get().is_some_and(|&time| time <= Instant::now());
        if (changes.is_empty() && !is_retry_due) || Arc::strong_count(&self.path) > 1 {
            return None;
        }
        self.errors.extend(changes.into_iter().map(|(id, bytes)| (id, bytes.to_vec())));
        let (path, bytes) = (self.path.clone(), serde_json::to_vec(&self.errors).ok()?);
        self.retry_time = Arc::default();
        let retry_time = self.retry_time.clone();
        Some(Box::new(move || {
            if let Err(error) = replace_file(&path, &bytes) {
                tracing::warn!(%error, path = %path.display(), "cannot store the known errors");
                retry_time.get_or_init(|| Instant::now() + RETRY_INTERVAL);
            }
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_changes_are_written_and_other_radars_keep_their_entries() {
        let directory = tempfile::tempdir().unwrap();
        let store_errors = |id, bytes: &[u8]| {
            let mut file = KnownErrorsFile::open(directory.path());
            file.prepare_write([(NodeId(id), bytes)].into_iter()).map(|write| write()).is_some()
        };
        assert!(!store_errors(1, &[]));
        assert!(store_errors(1, &[7]) && store_errors(2, &[8]) && !store_errors(1, &[7]));
        let expected = StoredErrors::from([(NodeId(1), vec![7]), (NodeId(2), vec![8])]);
        assert_eq!(KnownErrorsFile::open(directory.path()).errors, expected);
    }

    #[test]
    fn a_failed_write_is_repeated() {
        let directory = tempfile::tempdir().unwrap();
        let data_directory = directory.path().join("missing");
        let mut file = KnownErrorsFile::open(&data_directory);
        let list_errors = || [(NodeId(1), &[7][..])].into_iter();
        file.prepare_write(list_errors()).unwrap()();
        assert!(file.retry_time.get().is_some());
        fs::create_dir_all(&data_directory).unwrap();
        file.retry_time = Arc::new(Instant::now().into());
        file.prepare_write(list_errors()).unwrap()();
        assert_eq!(KnownErrorsFile::open(&data_directory).errors, file.errors);
        assert!(file.prepare_write(list_errors()).is_none());
    }
}
