//! Lets a node take packets that it overhears on a channel with collisions.
//!
//! Collisions and outages mostly spare some other neighbour of the sender. So the target of a packet
//! takes it from any frame, and a backup hop takes it unless it hears the next hop do so.
//! `journal/medium-access.md` has the measurements.

use smallvec::SmallVec;
use trackmesh_types::NodeId;
use trackmesh_wire::messages::frame::{Ack, PacketAck, PacketHeader, Target};

use crate::{
    session::arrival::Arrival,
    time::{Micros, NEVER},
};

/// The most entries of `standby_packets`, and of `owed_acks`.
const MAX_ENTRY_COUNT: usize = 64;
/// Each acknowledgement is in this many frames, if that many are sent.
const ACK_REPORT_COUNT: u8 = 3;

/// An overheard packet of which this node is the backup hop.
pub struct StandbyPacket {
    pub arrival: Arrival,
    pub next_hop: NodeId,
    pub header: PacketHeader,
    pub payload: Vec<u8>,
    pub received_at: Micros,
    pub due_at: Micros,
}

struct OwedAck {
    ack: PacketAck,
    created_at: Micros,
    report_count: u8,
}

pub struct CustodyState {
    standby_packets: Vec<StandbyPacket>,
    owed_acks: Vec<OwedAck>,
    /// When a frame must leave for the entries of `owed_acks` with a `report_count` of 0.
    pub ack_due_at: Micros,
}

impl Default for CustodyState {
    fn default() -> Self {
        Self { standby_packets: Vec::new(), owed_acks: Vec::new(), ack_due_at: NEVER }
    }
}

impl CustodyState {
    pub fn get_next_deadline(&self) -> Micros {
        self.standby_packets.iter().map(|packet| packet.due_at).fold(self.ack_due_at, Micros::min)
    }

    pub fn add_standby_packet(&mut self, packet: StandbyPacket) {
        let is_same = |other: &StandbyPacket| other.header.name == packet.header.name;
        if !self.standby_packets.iter().any(is_same) && self.standby_packets.len() < MAX_ENTRY_COUNT
        {
            self.standby_packets.push(packet);
        }
    }

    pub fn pop_due_packet(&mut self, now: Micros) -> Option<StandbyPacket> {
        let index = self.standby_packets.iter().position(|packet| packet.due_at <= now)?;
        Some(self.standby_packets.remove(index))
    }

    /// Drops the standby packets of the frames of `sender` that `ack` names.
    pub fn handle_overheard_ack(
        &mut self,
        now: Micros,
        acknowledger: NodeId,
        sender: NodeId,
        ack: &Ack,
    ) {
        self.release_standby_packets(now, |packet| {
            let difference = ack.last_stamp.wrapping_sub(packet.arrival.stamp as u32) as i32;
            (packet.next_hop, packet.arrival.peer.id) == (acknowledger, sender)
                && (difference == 0 || ack.differences.contains(&difference))
        });
    }

    /// Drops the standby packets that another node has taken. Their senders may have missed that, so
    /// the frames that leave anyway acknowledge them.
    pub fn release_standby_packets(
        &mut self,
        now: Micros,
        is_taken: impl Fn(&StandbyPacket) -> bool,
    ) {
        for packet in Vec::from_iter(self.standby_packets.extract_if(.., |it| is_taken(it))) {
            let ack = PacketAck { name: packet.header.name, previous_hop: packet.arrival.peer.id };
            self.push_ack(OwedAck { ack, created_at: now, report_count: 1 });
        }
    }

    /// Makes `ack` due after `delay`.
    pub fn schedule_ack(&mut self, now: Micros, ack: PacketAck, delay: Micros) {
        self.push_ack(OwedAck { ack, created_at: now, report_count: 0 });
        self.ack_due_at = self.ack_due_at.min(now + delay);
    }

    fn push_ack(&mut self, entry: OwedAck) {
        self.owed_acks.retain(|other| other.ack != entry.ack);
        if self.owed_acks.len() == MAX_ENTRY_COUNT {
            self.owed_acks.remove(0);
        }
        self.owed_acks.push(entry);
    }

    /// Returns at most `max_count` acknowledgements for the next frame. It repeats those that were
    /// created after `repeat_time`.
    pub fn take_acks(&mut self, repeat_time: Micros, max_count: usize) -> SmallVec<[PacketAck; 4]> {
        self.owed_acks.retain(|entry| {
            entry.report_count == 0
                || (entry.report_count < ACK_REPORT_COUNT && entry.created_at > repeat_time)
        });
        self.owed_acks.sort_by_key(|entry| entry.report_count == 0);
        let take_ack = |entry: &mut OwedAck| {
            entry.report_count += 1;
            entry.ack
        };
        let acks = self.owed_acks.iter_mut().rev().take(max_count).map(take_ack).collect();
        if self.owed_acks.iter().all(|entry| entry.report_count > 0) {
            self.ack_due_at = NEVER;
        }
        acks
    }
}

/// Returns the node at which a packet for `target` leaves the radio.
pub fn get_final_hop(target: Target) -> NodeId {
    match target {
        Target::Node(node) | Target::NodeVia { node, .. } | Target::Sink { gateway: node, .. } => {
            node
        }
    }
}
