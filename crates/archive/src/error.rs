//! Why an archive cannot be read or written.

use trackmesh_types::Cycle;

#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error("{path} has archive format version {version}, which this program does not support")]
    UnsupportedVersion { path: String, version: u32 },
    #[error("{path} is damaged")]
    Damaged { path: String },
    #[error("the archive lacks the saved cycles from {first} to {last}")]
    MissingCycles { first: Cycle, last: Cycle },
    #[error("the check of the archive has not finished")]
    Unchecked,
    #[error("a `root restore` into the directory was interrupted; run it again")]
    InterruptedRestore,
    #[error(
        "cannot read {path}: {error}. Run `root restore` again. If the error persists, restore \
         from a copy of the backup without that file"
    )]
    UnreadableBackup { path: String, error: std::io::Error },
    #[error("a stored picture is invalid: {0}")]
    InvalidPicture(#[from] trackmesh_wire::DecodeError),
    #[error("the directory already holds an archive")]
    AlreadyExists,
    #[error("the directory holds no archive")]
    NotFound,
    #[error("the directory holds a backup of another archive, or a newer backup")]
    ForeignBackup,
    #[error("files of the source were absent during the copy; run the command again")]
    SourceChanged,
    #[error("{path} was removed from the destination during the copy; run the command again")]
    DestinationChanged { path: String },
}
