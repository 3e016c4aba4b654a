//! Checksummed on-disk log of saved pictures. `docs/archive-format.md` specifies the files.
//!
//! [`Archive`] is the storage of one replica, and [`ArchiveReader`] serves its saved cycles to
//! other threads.

mod backup;
mod catalog;
mod file_system;
mod history;
mod reader;
mod retention;
mod segment;
mod timeline;
mod virtual_drive;
mod writer;

pub use backup::{CopySummary, back_up_archive, restore_archive};
pub use file_system::{DirectoryEntry, DiskFaults, DiskFileSystem, FileSystem, MemoryFileSystem};
pub use reader::{ArchiveReader, ArchiveStatistics, TrackHistory};
pub use virtual_drive::VirtualDrive;
pub use writer::{Archive, SyncObserver, SyncedPicture};

#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error("{path} has archive format version {version}, which this program does not support")]
    UnsupportedVersion { path: String, version: u32 },
    #[error("{path} is damaged")]
    Damaged { path: String },
    #[error("a stored picture is invalid: {0}")]
    InvalidPicture(#[from] trackmesh_wire::DecodeError),
    #[error("the directory already holds an archive")]
    AlreadyExists,
    #[error("the directory holds no archive")]
    NotFound,
    #[error("the directory holds a backup of another archive, or a newer backup")]
    ForeignBackup,
}
