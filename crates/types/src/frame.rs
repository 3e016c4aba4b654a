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
    /// Tells the neighbours of a radar the labels of its new tracks.
    Announcement,
}

impl FrameKind {
    /// Returns whether the frame is unacknowledged, and takes only airtime that is left over.
    pub fn is_datagram(self) -> bool {
        matches!(self, Self::Picture | Self::Announcement)
    }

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

impl IntoIterator for KeyRing {
    type Item = NetworkKey;
    type IntoIter = std::vec::IntoIter<NetworkKey>;

    fn into_iter(self) -> Self::IntoIter {
        Vec::from_iter([self.primary].into_iter().chain(self.secondary)).into_iter()
    }
}

/// How the radios of a network disturb each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChannelModel {
    /// Pairs of nodes do not disturb each other.
    #[default]
    Separate,
    /// All radios use one frequency, with ideal carrier sense.
    Shared,
    /// All radios use one frequency. Frames collide, and a radio does not report its queue.
    Csma,
}

impl ChannelModel {
    /// Returns the sentence that accompanies every figure.
    pub fn get_description(self) -> &'static str {
        match self {
            Self::Separate => "Separate channels: pairs of radios do not disturb each other.",
            Self::Shared => "Shared channel: one frequency, with ideal carrier sense.",
            Self::Csma => "CSMA channel: one frequency, with collisions and hidden senders.",
        }
    }
}

/// What the operator knows of a link from its data sheet.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkConfig {
    pub rate_bit_s: f64,
    /// The largest `Frame::bytes`.
    pub mtu_bytes: usize,
    /// The airtime of the preamble and the interframe space of each frame.
    pub frame_overhead_us: u32,
    pub channel: ChannelModel,
}

impl LinkConfig {
    /// The IP, UDP and link headers of each frame.
    pub const HEADER_BYTES: usize = 40;

    /// Returns a link on a separate channel, without `frame_overhead_us`.
    pub const fn new(rate_bit_s: f64, mtu_bytes: usize) -> Self {
        Self { rate_bit_s, mtu_bytes, frame_overhead_us: 0, channel: ChannelModel::Separate }
    }

    /// Returns the airtime of a frame whose `Frame::bytes` has the length `frame_bytes`.
    pub fn compute_airtime_us(&self, frame_bytes: usize) -> f64 {
        let bit_count = 8 * (frame_bytes + Self::HEADER_BYTES);
        bit_count as f64 * 1e6 / self.rate_bit_s + f64::from(self.frame_overhead_us)
    }
}
