//! Checksummed on-disk log of saved pictures. `docs/archive-format.md` specifies the files.
//!
//! [`Archive`] is the storage of one replica, and [`ArchiveReader`] serves its saved cycles to
//! other threads. [`StoredEpochs`] has the epochs that the replica does not pin.

mod backup;
mod catalog;
mod coverage;
mod epoch_backup;
mod epochs;
mod error;
mod file_system;
mod history;
mod inheritance;
mod layout;
mod markers;
mod reader;
mod recovery;
mod replace_file;
mod replay;
mod restore;
mod retention;
mod segment;
mod segment_access;
mod timeline;
mod track_history;
mod virtual_drive;
mod writer;

pub use backup::{CopySummary, back_up_archive, restore_archive};
pub use epoch_backup::back_up_epochs;
pub use epochs::StoredEpochs;
pub use error::ArchiveError;
pub use file_system::{DirectoryEntry, DiskFaults, DiskFileSystem, FileSystem, MemoryFileSystem};
pub use layout::open_epoch_directory;
pub use reader::{ArchiveReader, ArchiveStatistics};
pub use replace_file::replace_file;
pub use restore::{Restore, restore_epochs};
pub use retention::reserve_pending_retention;
pub use segment::Span;
pub use segment_access::SegmentKey;
pub use track_history::TrackHistory;
pub use virtual_drive::VirtualDrive;
pub use writer::{Archive, SyncObserver, SyncedPicture};
