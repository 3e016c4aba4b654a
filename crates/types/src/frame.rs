//! What a node hands to its network interfaces.

use serde::{Deserialize, Serialize};

use crate::NodeId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Interface {
    Radio,
    /// The landline between root replicas.
    Backbone,
}

/// The purpose of a frame, for the byte counters of the drivers.
/// New variants go last, because recordings number them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FrameKind {
    /// A periodic broadcast. The receiver may read it at its next wake-up instead of waking for it.
    Beacon,
    /// Any other routing or election traffic.
    Control,
    /// Messages, and any acknowledgements that share their frame or use the backbone.
    Data,
    /// An acknowledgement alone on the radio. The receiver wakes for it only if it is waiting to send.
    Ack,
    /// Like `Data`, but its first message has timed out before.
    Retry,
    /// Like `Data`, but it repeats a message without waiting for a timeout.
    Copy,
    /// Brings pictures to the clients on radars: their data, requests and repairs.
    Picture,
}

impl FrameKind {
    /// Returns whether the receiver may read the frame at its next wake-up.
    pub fn is_deferrable(self) -> bool {
        matches!(self, Self::Beacon | Self::Ack)
    }
}

/// One sealed datagram.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    pub interface: Interface,
    /// `None` broadcasts. Backbone frames are always unicast.
    pub receiver: Option<NodeId>,
    pub kind: FrameKind,
    pub bytes: Vec<u8>,
}

/// What a radio tells of the frames that it has been given.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SendQueue {
    /// The frames that are waiting or being sent.
    pub depth: usize,
    /// When `depth` last fell.
    pub last_departure: crate::Instant,
}

/// A 256-bit key that all members of a network share.
#[derive(Clone, PartialEq, Eq)]
pub struct NetworkKey(pub [u8; 32]);

impl std::fmt::Debug for NetworkKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("NetworkKey(..)")
    }
}

/// The keys of one node. Frames are sealed with `primary` and opened with either key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyRing {
    pub primary: NetworkKey,
    pub secondary: Option<NetworkKey>,
}

/// What the operator knows of a link from its data sheet.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkConfig {
    pub rate_bit_s: f64,
    /// The largest `Frame::bytes`.
    pub mtu_bytes: usize,
}
