//! The packets that this node is responsible for, and the names of those that it has seen.

use std::{cmp::Reverse, ops::Range};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use trackmesh_types::NodeId;
use trackmesh_wire::messages::frame::{PacketHeader, PacketName, PayloadKind, Target};

use crate::{
    Priority,
    peer_key::PeerKey,
    time::{Micros, SECOND},
};

/// No packet lives longer, so a name need not be remembered for longer.
pub const MAX_PACKET_LIFETIME: Micros = 5 * SECOND;
const MAX_SEEN_NAMES: usize = 200_000;

/// A packet may take this many hops that do not lower its cost, to get round failed links.
const DETOURS_PER_ROUND: u8 = 2;
/// Each round of detours starts at a multiple of this `detour_count`.
const ROUND_STRIDE: u8 = DETOURS_PER_ROUND + 1;

/// Counts up in the order in which this node accepts packets.
pub type PacketId = u64;

/// The queues of a link, in the order in which they are served.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    Control,
    /// Before the tracks, which are of no use while the replicas cannot save a picture.
    ControlFragment,
    /// Newer cycles first. A spare copy uses only airtime that no first copy of its cycle needs.
    Tracks {
        cycle: Reverse<i64>,
        is_spare: bool,
    },
    Background,
    Bulk,
}

impl Class {
    pub fn is_spare(self) -> bool {
        matches!(self, Self::Tracks { is_spare: true, .. })
    }
}

/// The parts of a packet's header that depend on its next hop.
#[derive(Clone, Copy)]
pub struct Heading {
    pub target: Target,
    /// The next hop is no nearer to the target than this node.
    pub is_detour: bool,
}

/// A packet stays here until some next hop acknowledges it.
pub struct Packet {
    pub header: PacketHeader,
    pub payload: Bytes,
    pub cycle: i64,
    pub accepted_at: Micros,
    pub expires_at: Micros,
    /// Counts the rounds of transmissions. Copies from earlier rounds are not sent or waited for.
    pub attempt: u16,
    /// The copies of this attempt that have neither timed out nor been given up.
    pub pending_count: u8,
    /// The next hops since the packet was last parked, once for each attempt.
    pub tried_hops: SmallVec<[PeerKey; 4]>,
    /// The backup hop of this attempt, and those of all attempts.
    pub backup_hop: Option<NodeId>,
    pub backup_hops: SmallVec<[NodeId; 4]>,
    pub park_count: u8,
}

impl Packet {
    pub fn new(header: PacketHeader, payload: Bytes, cycle: i64, life: Range<Micros>) -> Self {
        let tried_hops = SmallVec::new();
        Self {
            header,
            payload,
            cycle,
            accepted_at: life.start,
            expires_at: life.end,
            attempt: 0,
            pending_count: 0,
            tried_hops,
            backup_hop: None,
            backup_hops: SmallVec::new(),
            park_count: 0,
        }
    }

    pub fn get_class(&self, is_spare: bool) -> Class {
        match (self.header.priority, self.header.kind) {
            (Priority::Control, PayloadKind::Fragment | PayloadKind::BulkFragment) => {
                Class::ControlFragment
            }
            (Priority::Control, _) => Class::Control,
            (Priority::Tracks, _) => Class::Tracks { cycle: Reverse(self.cycle), is_spare },
            (Priority::Background, PayloadKind::BulkFragment) => Class::Bulk,
            (Priority::Background, _) => Class::Background,
        }
    }

    /// Returns whether the packet has used no airtime yet, and may yield to those that have. A
    /// head's report stands for many radar reports.
    pub fn is_new(&self) -> bool {
        self.header.hop_count == 0
            && match self.header.priority {
                Priority::Control => false,
                Priority::Tracks => !matches!(self.header.target, Target::Sink { .. }),
                Priority::Background => true,
            }
    }

    pub fn has_detours_left(&self) -> bool {
        self.header.detour_count % ROUND_STRIDE < DETOURS_PER_ROUND
    }

    /// Lets a packet without a next hop go back the way it came, unless it has had
    /// `max_round_count` rounds.
    pub fn start_detour_round(&mut self, max_round_count: u8) {
        let round_index = self.header.detour_count / ROUND_STRIDE + 1;
        if round_index < max_round_count {
            self.header.detour_count = round_index * ROUND_STRIDE;
            self.header.path.clear();
        }
    }

    /// Like the relays, the origin counts only in the first round. The only route may lead through it.
    pub fn has_visited(&self, node: NodeId) -> bool {
        (self.header.name.origin == node && self.header.detour_count < ROUND_STRIDE)
            || self.header.path.contains(&node)
    }

    pub fn count_tries(&self, next_hop: PeerKey) -> usize {
        self.tried_hops.iter().filter(|&&tried| tried == next_hop).count()
    }
}

/// What this node did with a packet.
#[derive(Clone, Default)]
pub struct SeenPacket {
    pub is_delivered: bool,
    /// That of the copy which this node relayed.
    pub deviation: Deviation,
    /// The last next hops to which this node sent the packet.
    pub next_hops: [Option<NodeId>; 2],
    /// The last backup hops that it named.
    pub backup_hops: [Option<NodeId>; 2],
}

impl SeenPacket {
    /// Returns whether a further copy must be relayed too. It must if it has deviated further, or
    /// comes from a next hop of the first: then it may be the first one on its way back.
    pub fn needs_relay(&self, header: &PacketHeader, sender: NodeId) -> bool {
        !self.is_delivered
            && (get_deviation(header) > self.deviation
                || [self.next_hops, self.backup_hops].as_flattened().contains(&Some(sender)))
    }
}

/// How often a packet has changed its gateway, and how many detours it has taken since.
pub type Deviation = (u8, u8);

pub fn get_deviation(header: &PacketHeader) -> Deviation {
    match header.target {
        Target::Sink { retarget_count, .. } => (retarget_count, header.detour_count),
        _ => (0, header.detour_count),
    }
}

/// Remembers each name for longer than a packet lives, in two generations.
#[derive(Default)]
pub struct SeenPackets {
    current: FxHashMap<PacketName, SeenPacket>,
    previous: FxHashMap<PacketName, SeenPacket>,
    rotated_at: Micros,
}

impl SeenPackets {
    pub fn get_mut(&mut self, name: PacketName) -> Option<&mut SeenPacket> {
        self.current.get_mut(&name).or_else(|| self.previous.get_mut(&name))
    }

    pub fn insert(&mut self, now: Micros, name: PacketName, seen: SeenPacket) {
        if now - self.rotated_at > MAX_PACKET_LIFETIME + SECOND
            || self.current.len() >= MAX_SEEN_NAMES
        {
            self.previous = std::mem::take(&mut self.current);
            self.rotated_at = now;
        }
        self.current.insert(name, seen);
    }
}
