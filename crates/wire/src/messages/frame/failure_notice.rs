//! What a node tells its radio neighbours about nodes that do not acknowledge frames.

use prost::Message;

use crate::{DecodeError, messages::WireMessage};

#[derive(Clone, PartialEq, Message)]
pub struct FailureNotice {
    /// The neighbour on whose link the sender has had consecutive timeouts.
    #[prost(uint32, tag = "1")]
    pub suspect: u32,
}

impl WireMessage for FailureNotice {
    fn to_bytes(&self) -> Vec<u8> {
        self.encode_to_vec()
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        Self::decode(bytes).map_err(|_| DecodeError::InvalidField("failure notice"))
    }
}
