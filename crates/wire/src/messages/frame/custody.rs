//! The record of a combined frame that lets other nodes than the next hop take its packets.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use trackmesh_types::NodeId;

use super::records::{PacketName, encode_into};

/// The longest encodings of a [`Record::Custody`](super::Record::Custody) with empty lists, of one
/// entry of `backup_hops`, and of one entry of `packet_acks`.
pub const CUSTODY_OVERHEAD_BYTES: usize = 7;
pub const BACKUP_HOP_BYTES: usize = 3;
pub const PACKET_ACK_BYTES: usize = 10;

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Custody {
    /// For the first packets of the frame's sections, in order: the node that takes the packet if
    /// the receiver of its section does not. A packet without one has that receiver here.
    pub backup_hops: SmallVec<[NodeId; 8]>,
    /// For packets in sections that were addressed to other nodes than the sender of this record.
    pub packet_acks: SmallVec<[PacketAck; 4]>,
}

/// States that the packet `name` has left `previous_hop`: the sender of the record has taken it, or
/// has heard its next hop do so.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PacketAck {
    pub name: PacketName,
    pub previous_hop: NodeId,
}

impl Custody {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        encode_into(&mut bytes, self);
        bytes
    }

    /// Ignores trailing bytes, which a later build may add.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }
}
