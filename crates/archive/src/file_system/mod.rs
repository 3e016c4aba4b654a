//! The few file operations that the archive uses, on a disk or in memory.

mod disk;
mod interface;
mod memory;

pub use disk::{DiskFaults, DiskFileSystem};
pub use interface::{DirectoryEntry, FileSystem};
pub use memory::MemoryFileSystem;
