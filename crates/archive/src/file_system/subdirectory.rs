//! A directory of another file system, as a file system of its own.

use std::{io, sync::Arc};

use super::interface::{DirectoryEntry, FileSystem};

/// Joins two paths, of which either can be empty.
pub fn join_paths(directory: &str, path: &str) -> String {
    let separator = if directory.is_empty() || path.is_empty() { "" } else { "/" };
    format!("{directory}{separator}{path}")
}

pub struct Subdirectory {
    parent: Arc<dyn FileSystem>,
    directory: String,
}

impl Subdirectory {
    /// An empty `directory` is `parent` itself. The lock is that of `parent`.
    pub fn open(parent: &Arc<dyn FileSystem>, directory: &str) -> Arc<dyn FileSystem> {
        Arc::new(Self { parent: Arc::clone(parent), directory: directory.to_owned() })
    }

    fn resolve_path(&self, path: &str) -> String {
        join_paths(&self.directory, path)
    }
}

impl FileSystem for Subdirectory {
    fn lock_for_writing(&self) -> io::Result<()> {
        self.parent.lock_for_writing()
    }

    fn list_directory(&self, path: &str) -> io::Result<Vec<DirectoryEntry>> {
        self.parent.list_directory(&self.resolve_path(path))
    }

    fn read_file(&self, path: &str) -> io::Result<Vec<u8>> {
        self.parent.read_file(&self.resolve_path(path))
    }

    fn write_tail(&self, path: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.parent.write_tail(&self.resolve_path(path), offset, bytes)
    }

    fn sync_file(&self, path: &str) -> io::Result<()> {
        self.parent.sync_file(&self.resolve_path(path))
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.parent.rename_file(&self.resolve_path(from), &self.resolve_path(to))
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        self.parent.remove_file(&self.resolve_path(path))
    }

    fn get_free_bytes(&self) -> Option<u64> {
        self.parent.get_free_bytes()
    }
}
