//! The state that the committed entries have built.

use std::sync::Arc;

use trackmesh_types::Picture;
use trackmesh_wire::{DecodeError, decode_picture, encode_log_entry};

use crate::{Checkpoint, EncodedPicture, GroupState, LogPosition};

#[derive(Clone)]
pub struct AppliedState {
    pub position: LogPosition,
    pub group: GroupState,
    pub picture: Option<Arc<Picture>>,
    /// `picture` as its log entry holds it.
    pub encoding: Option<EncodedPicture>,
}

impl AppliedState {
    pub fn restore(checkpoint: &Checkpoint) -> Result<Self, DecodeError> {
        let keyframe = checkpoint.picture.as_ref();
        let picture = keyframe.map(|keyframe| decode_picture(&keyframe.bytes, None)).transpose()?;
        let (position, group) = (checkpoint.position, checkpoint.group.clone());
        Ok(Self { position, group, picture: picture.map(Arc::new), encoding: None })
    }

    pub fn create_checkpoint(&self) -> Checkpoint {
        let picture = self.picture.as_ref().map(|picture| encode_with_cycle(picture, None));
        Checkpoint { position: self.position, group: self.group.clone(), picture }
    }
}

pub fn encode_with_cycle(picture: &Picture, base: Option<&Picture>) -> EncodedPicture {
    EncodedPicture { cycle: picture.cycle, bytes: encode_log_entry(picture, base).into() }
}
