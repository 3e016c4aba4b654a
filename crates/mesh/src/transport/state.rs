//! The packets, transfers and datagrams that this node holds.

use std::collections::{BTreeSet, VecDeque};

use rustc_hash::FxHashMap;
use trackmesh_types::{Frame, FrameKind, NodeId};

use super::{
    custody::CustodyState,
    packet::{Class, Packet, PacketId, SeenPackets},
    transfer::{OutgoingTransfers, Reassembler},
};
use crate::{
    MeshEvent,
    peer_key::PeerKey,
    routing::{redundancy::ArrivalMeter, routes::ReversePaths},
    time::{Micros, NEVER},
};

#[derive(Default)]
pub struct Datagrams {
    /// Each with its receiver, or `None` for a broadcast.
    pub outgoing: VecDeque<(Option<NodeId>, FrameKind, Vec<u8>)>,
    pub incoming: VecDeque<(NodeId, Vec<u8>)>,
}

pub struct TransportState {
    /// Sealed control frames, which leave before any packet.
    pub outbox: VecDeque<Frame>,
    /// Sealed backbone frames that are in flight already, and leave before all others.
    pub burst: VecDeque<Frame>,
    pub datagrams: Datagrams,
    pub next_sequence: u32,
    pub next_packet_id: PacketId,
    pub packets: FxHashMap<PacketId, Packet>,
    /// Packets without a next hop, by the time of their next attempt.
    pub parked_packets: BTreeSet<(Micros, PacketId)>,
    /// The peers whose links are not idle.
    pub active_links: BTreeSet<PeerKey>,
    /// When to test the links that are likely to carry the next cycle's tracks.
    pub link_test_at: Micros,
    /// The class of the packets in the last frame that had any.
    pub last_class: Class,
    pub seen_packets: SeenPackets,
    pub custody: CustodyState,
    pub reverse_paths: ReversePaths,
    /// Of the tracks for the sink.
    pub arrivals: ArrivalMeter,
    pub outgoing: OutgoingTransfers,
    pub reassembler: Reassembler,
    pub deliveries: VecDeque<MeshEvent>,
}

impl TransportState {
    pub fn new(next_sequence: u32) -> Self {
        Self {
            outbox: VecDeque::new(),
            burst: VecDeque::new(),
            datagrams: Datagrams::default(),
            next_sequence,
            next_packet_id: 0,
            packets: FxHashMap::default(),
            parked_packets: BTreeSet::new(),
            active_links: BTreeSet::new(),
            link_test_at: NEVER,
            last_class: Class::Control,
            seen_packets: SeenPackets::default(),
            custody: CustodyState::default(),
            reverse_paths: ReversePaths::default(),
            arrivals: ArrivalMeter::default(),
            outgoing: OutgoingTransfers::default(),
            reassembler: Reassembler::default(),
            deliveries: VecDeque::new(),
        }
    }
}
