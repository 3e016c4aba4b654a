//! The operations of a file system.

use std::io;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DirectoryEntry {
    pub name: String,
    /// Unspecified for a directory.
    pub length: u64,
}

/// Paths are relative to the archive, with `/` as separator. Writes create missing directories.
pub trait FileSystem: Send + Sync {
    /// Fails if another process is writing to this archive. Holds until `self` is dropped.
    fn lock_for_writing(&self) -> io::Result<()>;

    /// Returns the entries sorted by name, and none for a directory that does not exist.
    fn list_directory(&self, path: &str) -> io::Result<Vec<DirectoryEntry>>;

    fn read_file(&self, path: &str) -> io::Result<Vec<u8>>;

    /// Replaces everything from `offset` on with `bytes`. Creates the file if `offset` is 0.
    /// Fails if the file is shorter than `offset`.
    fn write_tail(&self, path: &str, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Makes the contents of a file durable. After an error, the bytes since the last successful
    /// sync can be lost at any time, even if a later sync succeeds.
    fn sync_file(&self, path: &str) -> io::Result<()>;

    /// Atomic and durable, also for a directory. Replaces a file at `to`. After an error, the file
    /// has either name.
    fn rename_file(&self, from: &str, to: &str) -> io::Result<()>;

    fn remove_file(&self, path: &str) -> io::Result<()>;

    /// Durably gives the first file of each pair the second name too, without copying it. A later
    /// write changes only the file that it names.
    fn link_files(&self, _: &[[String; 2]]) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn get_free_bytes(&self) -> Option<u64>;

    /// Creates or replaces a file. After a crash it is either unchanged or complete.
    fn write_file_atomically(&self, path: &str, bytes: &[u8]) -> io::Result<()> {
        const TEMPORARY_PATH: &str = "incomplete.tmp";
        self.write_tail(TEMPORARY_PATH, 0, bytes)
            .and_then(|()| self.sync_file(TEMPORARY_PATH))
            .inspect_err(|_| drop(self.remove_file(TEMPORARY_PATH)))?;
        self.rename_file(TEMPORARY_PATH, path)
    }
}
