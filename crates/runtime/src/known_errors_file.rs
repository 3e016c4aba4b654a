//! The known alignment errors of the radars of one process, kept across its restarts.

use std::{collections::BTreeMap, fs, path::Path, sync::Arc};

use trackmesh_types::NodeId;

use crate::boot::replace_file;

/// The result of `Node::get_stored_errors`, by radar.
pub type StoredErrors = BTreeMap<NodeId, Vec<u8>>;

pub struct KnownErrorsFile {
    /// A pending write holds a second reference.
    path: Arc<Path>,
    pub errors: StoredErrors,
}

impl KnownErrorsFile {
    /// A missing or unreadable file is empty.
    pub fn open(data_directory: &Path) -> Self {
        let path = data_directory.join("known_errors");
        let errors =
            serde_json::from_slice(&fs::read(&path).unwrap_or_default()).unwrap_or_default();
        Self { path: path.into(), errors }
    }

    /// Returns the blocking write of the errors of `radars`, unless those are stored or another write
    /// is pending. A radar that has not started keeps its entry.
    pub fn prepare_write<'a, I: Iterator<Item = (NodeId, &'a [u8])>>(
        &mut self,
        radars: I,
    ) -> Option<Box<dyn FnOnce() + Send>> {
        let is_changed = |&(id, bytes): &(NodeId, &[u8])| {
            self.errors.get(&id).map_or(&[][..], Vec::as_slice) != bytes
        };
        let changes = Vec::from_iter(radars.filter(is_changed));
        if changes.is_empty() || Arc::strong_count(&self.path) > 1 {
            return None;
        }
        self.errors.extend(changes.into_iter().map(|(id, bytes)| (id, bytes.to_vec())));
        let (path, bytes) = (self.path.clone(), serde_json::to_vec(&self.errors).ok()?);
        Some(Box::new(move || {
            if let Err(error) = replace_file(&path, &bytes) {
                tracing::warn!(%error, path = %path.display(), "cannot store the known errors");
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
}
