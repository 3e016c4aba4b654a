//! The encoding and decoding of pictures, in tasks that run beside the event loop.

use std::sync::Arc;

use raft::eraftpb::Message;
use trackmesh_types::Picture;
use trackmesh_wire::{DecodeError, decode_log_entry, decode_picture};

use crate::{
    Checkpoint, EncodedPicture, Incarnation, LogPosition,
    applied::{AppliedState, encode_with_cycle},
    message::RaftMessage,
};

pub enum CodecTask {
    /// For a proposal of the leader of `term`.
    Encode { term: u64, picture: Arc<Picture>, base: Option<Arc<Picture>> },
    Decode {
        position: LogPosition,
        encoded: EncodedPicture,
        base: Option<Arc<Picture>>,
        /// Equals `base`.
        base_copy: Option<Picture>,
    },
    /// For the `base_copy` of the next entry, in the idle time before it arrives.
    Copy(Arc<Picture>),
    /// For the snapshot `message`, which is to be sent.
    CreateCheckpoint { message: Message, state: AppliedState },
    /// For the snapshot `message`, which has arrived.
    Restore { sender: Incarnation, message: RaftMessage },
}

pub enum CodecOutcome {
    Encoded { term: u64, picture: Arc<Picture>, encoded: EncodedPicture },
    Decoded { position: LogPosition, picture: Result<Arc<Picture>, DecodeError> },
    Copied(PictureCopy),
    CheckpointCreated { message: Message, checkpoint: Checkpoint },
    Restored { sender: Incarnation, message: RaftMessage, state: Option<AppliedState> },
}

pub struct PictureCopy {
    pub original: Arc<Picture>,
    pub copy: Picture,
}

impl CodecTask {
    pub fn run(self) -> CodecOutcome {
        match self {
            Self::Encode { term, picture, base } => {
                let encoded = encode_with_cycle(&picture, base.as_deref());
                CodecOutcome::Encoded { term, picture, encoded }
            }
            Self::Decode { position, encoded, base, base_copy } => {
                let picture = match base_copy {
                    Some(copy) => decode_log_entry(&encoded.bytes, copy),
                    None => decode_picture(&encoded.bytes, base.as_deref()),
                };
                CodecOutcome::Decoded { position, picture: picture.map(Arc::new) }
            }
            Self::Copy(original) => {
                CodecOutcome::Copied(PictureCopy { copy: copy_picture(&original), original })
            }
            Self::CreateCheckpoint { message, state } => {
                CodecOutcome::CheckpointCreated { message, checkpoint: state.create_checkpoint() }
            }
            Self::Restore { sender, message } => {
                let restore = |checkpoint| AppliedState::restore(checkpoint).ok();
                let state = message.checkpoint.as_ref().and_then(restore);
                CodecOutcome::Restored { sender, message, state }
            }
        }
    }
}

/// Leaves room for new tracks. The first one would otherwise move the whole list while it is decoded.
fn copy_picture(original: &Picture) -> Picture {
    let mut tracks = Vec::with_capacity(original.tracks.len() + original.tracks.len() / 32);
    tracks.extend_from_slice(&original.tracks);
    let (control_state, root_state) = (original.control_state.clone(), original.root_state.clone());
    Picture { tracks, control_state, root_state, ..original.filter_tracks(|_| false) }
}

#[cfg(test)]
mod tests {
    use trackmesh_types::Cycle;
    use trackmesh_wire::generate_sample_picture;

    use super::*;

    #[test]
    fn the_copy_of_a_picture_is_equal_and_has_room_for_new_tracks() {
        let picture = generate_sample_picture(None, Cycle(100), 320, 1);
        let copy = copy_picture(&picture);
        assert!(copy == picture && copy.tracks.capacity() >= 330);
    }
}
