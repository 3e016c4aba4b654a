//! Checksummed on-disk log of saved pictures. `docs/archive-format.md` specifies the files.
//!
//! [`Archive`] is the storage of one replica, and [`ArchiveReader`] serves its saved cycles to
//! other threads.

mod admission;
mod backup;
mod catalog;
mod coverage;
mod error;
mod file_system;
mod history;
mod markers;
mod reader;
mod recovery;
mod retention;
mod segment;
mod timeline;
mod track_history;
mod virtual_drive;
mod writer;

pub use backup::{CopySummary, back_up_archive, restore_archive};
pub use error::ArchiveError;
pub use file_system::{DirectoryEntry, DiskFaults, DiskFileSystem, FileSystem, MemoryFileSystem};
pub use reader::{ArchiveReader, ArchiveStatistics};
pub use retention::reserve_pending_retention;
pub use track_history::TrackHistory;
pub use virtual_drive::VirtualDrive;
pub use writer::{Archive, SyncObserver, SyncedPicture};
