//! The encoding of beacons, advertisements and messages: a format byte, then postcard.

use serde::{Serialize, de::DeserializeOwned};

/// A type with a wire format.
pub(crate) trait Payload: Serialize + DeserializeOwned {
    /// Names the type and the version of its format.
    const FORMAT: u8;

    /// Checks what the encoding itself cannot express.
    fn is_valid(&self) -> bool {
        true
    }

    fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![Self::FORMAT]).expect("a Vec accepts any number of bytes")
    }

    /// Returns the encoding behind the tag by which a node recognizes a clustering message.
    fn encode_message(&self) -> Vec<u8> {
        [vec![trackmesh_wire::CLUSTER_MESSAGE_TAG], self.encode()].concat()
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let body = bytes.strip_prefix(&[Self::FORMAT])?;
        postcard::from_bytes(body).ok().filter(Self::is_valid)
    }
}
