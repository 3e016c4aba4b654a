//! The pictures that the codec is working on, or that wait for their commit.

use std::{collections::VecDeque, sync::Arc};

use trackmesh_types::Picture;
use trackmesh_wire::DecodeError;

use crate::{LogPosition, codec::PictureCopy};

#[derive(Default)]
pub(super) struct PendingPictures {
    /// The proposals that are being encoded, each with its term.
    pub(super) proposed: VecDeque<(u64, Arc<Picture>)>,
    /// The pictures of the first unapplied entries, by ascending index.
    pub(super) decoded: VecDeque<(LogPosition, Result<Arc<Picture>, DecodeError>)>,
    pub(super) is_decoding: bool,
    pub(super) base_copy: Option<PictureCopy>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotReady {
    #[error(
        "this replica is not a leader that has applied every earlier entry, or its epoch is retired"
    )]
    NotLeader,
    #[error(
        "the cycle is not above that of the last proposed picture, or is below the epoch's first"
    )]
    CycleNotNewer,
    #[error("too many proposed pictures are not saved yet")]
    Backlog,
}
