//! The few file operations that the archive uses, on a disk or in memory.

mod disk;
mod interface;
mod memory;
mod subdirectory;

pub use disk::{DiskFaults, DiskFileSystem};
pub use interface::{DirectoryEntry, FileSystem};
pub use memory::MemoryFileSystem;
pub(crate) use subdirectory::{Subdirectory, join_paths};
