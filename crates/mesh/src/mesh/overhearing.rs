//! Reads the parts of a combined frame that are addressed to other nodes.

use trackmesh_types::NodeId;
use trackmesh_wire::messages::frame::{Custody, Hop, PacketAck, PacketHeader, Record, parse_body};

use super::Mesh;
use crate::{
    session::arrival::Arrival,
    transport::custody::{StandbyPacket, get_final_hop},
};

/// A target takes no packet over a link of lower quality, which would become its reverse path.
const MIN_OVERHEARD_QUALITY: f32 = 0.3;

impl Mesh {
    pub(super) fn overhear_records(&mut self, arrival: Arrival, records: &[Record]) {
        let sender = arrival.peer.id;
        let custody = records.iter().find_map(|record| match record {
            Record::Custody(bytes) => Custody::decode(bytes),
            _ => None,
        });
        let Custody { backup_hops, packet_acks } = custody.unwrap_or_default();
        for ack in packet_acks {
            self.borrow_transport().handle_packet_ack(sender, ack);
        }
        let mut backup_hops = backup_hops.into_iter();
        for record in records {
            match *record {
                Record::AckFor(node, ref ack) => {
                    self.transport.custody.handle_overheard_ack(self.now, sender, node, ack)
                }
                Record::Section(receiver, bytes) => {
                    let Some(body) = parse_body(bytes, Hop { sender, receiver }) else { return };
                    for (header, payload) in body.packets {
                        let is_backup_hop = backup_hops.next() == Some(self.id);
                        if receiver != self.id {
                            self.overhear_packet(arrival, receiver, header, payload, is_backup_hop);
                        }
                    }
                }
                _ => {}
            }
        }
    }

    fn overhear_packet(
        &mut self,
        arrival: Arrival,
        next_hop: NodeId,
        header: PacketHeader,
        payload: &[u8],
        is_backup_hop: bool,
    ) {
        self.borrow_transport().handle_relayed_packet(arrival.peer.id, &header);
        if get_final_hop(header.target) == self.id {
            let is_usable = self.peers.get(&arrival.peer).is_some_and(|peer| {
                peer.is_usable(self.now) && peer.get_quality() >= MIN_OVERHEARD_QUALITY
            });
            if is_usable {
                self.take_overheard_packet(arrival, header, payload);
            }
        } else if is_backup_hop && let Some(access) = &self.radio.access {
            let is_seen = self.transport.seen_packets.get_mut(header.name).is_some();
            let delay =
                if is_seen { 0 } else { access.get_standby_time(self.radio.get_round_trip()) };
            self.transport.custody.add_standby_packet(StandbyPacket {
                arrival,
                next_hop,
                header,
                payload: payload.to_vec(),
                received_at: self.now,
                due_at: self.now + delay,
            });
        }
    }

    /// Takes the packets whose next hops were not heard to take them in time.
    pub(super) fn take_standby_packets(&mut self) {
        while let Some(packet) = self.transport.custody.pop_due_packet(self.now) {
            let lateness = packet.arrival.lateness + self.now - packet.received_at;
            let arrival = Arrival { lateness, ..packet.arrival };
            self.take_overheard_packet(arrival, packet.header, &packet.payload);
        }
    }

    fn take_overheard_packet(&mut self, arrival: Arrival, header: PacketHeader, payload: &[u8]) {
        if self.admits_packet(arrival, header.priority) {
            let ack = PacketAck { name: header.name, previous_hop: arrival.peer.id };
            self.transport.custody.schedule_ack(self.now, ack, self.radio.get_ack_delay(self.now));
            self.run_transport(|transport| transport.receive_packet(arrival, header, payload));
        }
    }
}
