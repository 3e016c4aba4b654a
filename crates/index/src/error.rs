//! Why a search has no answer.

use trackmesh_archive::ArchiveError;
use trackmesh_wire::DecodeError;

#[derive(Debug, thiserror::Error)]
pub enum IndexError {
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error("this replica is still indexing the range; repeat the request, or shorten the range")]
    Unindexed,
    #[error("more than {0} tracks match; give a smaller radius or a shorter range")]
    TooManyVisits(usize),
}

impl From<DecodeError> for IndexError {
    fn from(error: DecodeError) -> Self {
        Self::Archive(error.into())
    }
}
