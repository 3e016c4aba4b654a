//! Why an archive cannot be read or written.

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
