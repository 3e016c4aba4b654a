//! Encodes beacons, advertisements and messages through their types in `wire`.

use trackmesh_wire::messages::{positional::PositionalMessage, wire_form::WireForm};

pub(crate) trait Payload: WireForm<Wire: PositionalMessage> {
    /// Checks what the encoding itself cannot express.
    fn is_valid(&self) -> bool {
        true
    }

    fn encode(&self) -> Vec<u8> {
        self.to_wire().encode(&Default::default())
    }

    /// Returns the encoding behind the tag by which a node recognizes a clustering message.
    fn encode_message(&self) -> Vec<u8> {
        [vec![trackmesh_wire::CLUSTER_MESSAGE_TAG], self.encode()].concat()
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (message, _) = Self::Wire::decode(bytes).ok()?;
        Some(Self::from_wire(message)).filter(Self::is_valid)
    }
}
