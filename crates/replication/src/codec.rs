//! The encoding and decoding of pictures, in tasks that run beside the event loop.

use std::sync::Arc;

use raft::eraftpb::Message;
use rayon::prelude::*;
use trackmesh_types::Picture;
use trackmesh_wire::{
    DecodeError, MIN_PARALLEL_TRACK_COUNT, decode_picture, decode_picture_in_parallel,
};

use crate::{
    Checkpoint, EncodedPicture, Incarnation, LogPosition,
    applied::{AppliedState, encode_with_cycle},
    message::RaftMessage,
};

pub enum CodecTask {
    /// For a proposal of the leader of `term`.
    Encode {
        term: u64,
        picture: Arc<Picture>,
        base: Option<Arc<Picture>>,
    },
    Decode {
        position: LogPosition,
        encoded: EncodedPicture,
        base: Option<Arc<Picture>>,
    },
    /// For the snapshot `message`, which is to be sent.
    CreateCheckpoint {
        message: Message,
        state: AppliedState,
    },
    /// For the snapshot `message`, which has arrived.
    Restore {
        sender: Incarnation,
        message: RaftMessage,
    },
}

pub enum CodecOutcome {
    Encoded { term: u64, picture: Arc<Picture>, encoded: EncodedPicture },
    Decoded { position: LogPosition, picture: Result<Arc<Picture>, DecodeError> },
    CheckpointCreated { message: Message, checkpoint: Checkpoint },
    Restored { sender: Incarnation, message: RaftMessage, state: Option<AppliedState> },
}

impl CodecTask {
    pub fn run(self) -> CodecOutcome {
        match self {
            Self::Encode { term, picture, base } => {
                let encoded = encode_with_cycle(&picture, base.as_deref());
                CodecOutcome::Encoded { term, picture, encoded }
            }
            Self::Decode { position, encoded, base } => {
                let picture = decode_entry(&encoded.bytes, base.as_deref()).map(Arc::new);
                CodecOutcome::Decoded { position, picture }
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

fn decode_entry(bytes: &[u8], base: Option<&Picture>) -> Result<Picture, DecodeError> {
    match base.filter(|base| base.tracks.len() >= MIN_PARALLEL_TRACK_COUNT) {
        None => decode_picture(bytes, base),
        Some(base) => {
            let tracks = base.tracks.par_iter().cloned().collect();
            decode_picture_in_parallel(bytes, Picture { tracks, ..base.filter_tracks(|_| false) })
        }
    }
}
