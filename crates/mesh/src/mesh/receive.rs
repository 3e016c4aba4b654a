//! Hands the packets and records of a frame to the parts.

use trackmesh_types::Interface;
use trackmesh_wire::messages::frame::{Body, Hop, Record, SegmentHeader, parse_body};

use super::Mesh;
use crate::{
    Priority,
    session::{
        admission::Admission,
        arrival::{Arrival, MAX_LATENESS},
    },
    time::{MILLISECOND, Micros},
};

/// A frame that has waited longer in a pause of this process is not acknowledged.
const MAX_PAUSED_ACK_DELAY: Micros = 50 * MILLISECOND;
/// Sending a shorter frame again costs less than acknowledging every such frame twice.
const MIN_BYTES_FOR_SECOND_ACK: usize = 300;

impl Mesh {
    pub(super) fn receive_frame(&mut self, interface: Interface, bytes: &[u8]) {
        let Some((header, body)) = self.borrow_admitter().receive_frame(interface, bytes) else {
            return;
        };
        let Some(body) = parse_body(&body, Hop { sender: header.sender, receiver: self.id }) else {
            return self.counters.frames_malformed += 1;
        };
        let admission = self.borrow_admitter().admit_frame(&header, &body.records);
        self.dispatch_events();
        let arrival = match admission {
            Admission::Accepted(arrival) => arrival,
            Admission::Unverified { peer, is_for_all } => {
                return self.run_routing(|routing| {
                    routing.handle_unverified_frame(peer, is_for_all, &body.records)
                });
            }
            Admission::Rejected => return,
        };
        match body.records[..] {
            [Record::Segment(header, data)] => self.handle_segment(arrival, header, data),
            _ => self.handle_body(arrival, body),
        }
    }

    fn handle_segment(&mut self, arrival: Arrival, header: SegmentHeader, data: &[u8]) {
        let Some(peer) = self.peers.get_mut(&arrival.peer) else { return };
        let Some((body, stamp)) = peer.link.segments.add_segment(arrival.stamp, header, data)
        else {
            return;
        };
        self.handle_encoded_body(Arrival { stamp, ..arrival }, &body);
    }

    fn handle_encoded_body(&mut self, arrival: Arrival, bytes: &[u8]) {
        match parse_body(bytes, Hop { sender: arrival.peer.id, receiver: self.id }) {
            Some(body) => self.handle_body(arrival, body),
            None => self.counters.frames_malformed += 1,
        }
    }

    pub(super) fn admits_packet(&mut self, arrival: Arrival, priority: Priority) -> bool {
        arrival.lateness <= MAX_LATENESS
            && self.accepts_packet(arrival, priority == Priority::Control)
            && !(priority == Priority::Tracks && self.refuses_tracks(arrival.peer))
    }

    fn handle_body(&mut self, arrival: Arrival, body: Body) {
        let Body { packets, records, byte_count: body_bytes } = body;
        let mut priority = None;
        let duplicate_count = self.counters.messages_duplicated;
        for (header, payload) in packets {
            if !arrival.is_broadcast && self.admits_packet(arrival, header.priority) {
                priority = Some(header.priority.min(priority.unwrap_or(Priority::Background)));
                self.run_transport(|transport| transport.receive_packet(arrival, header, payload));
            }
        }
        let has_sections = records.iter().any(|record| matches!(record, Record::Section(..)));
        if arrival.is_broadcast && self.radio.has_collisions() {
            self.overhear_records(arrival, &records);
        }
        for record in records {
            match record {
                Record::Datagram(payload) => self.receive_datagram(arrival, payload),
                Record::Probe(_) => priority = Some(Priority::Control),
                Record::Ack(ack) => self.borrow_transmitter().handle_ack(arrival, &ack),
                Record::AckFor(node, ack) if node == self.id => {
                    self.borrow_transmitter().handle_ack(arrival, &ack)
                }
                // The content counts as a unicast, so sections do not nest.
                Record::Section(node, bytes) if node == self.id && arrival.is_broadcast => {
                    self.handle_encoded_body(Arrival { is_broadcast: false, ..arrival }, bytes)
                }
                Record::Airtime(report) => self.borrow_transmitter().handle_airtime_report(
                    arrival,
                    report,
                    body_bytes,
                    has_sections,
                ),
                Record::AckFor(..) | Record::Section(..) | Record::Segment(..) => {}
                Record::BackbonePeers(ids) if arrival.peer.interface == Interface::Backbone => {
                    self.peers
                        .entry(arrival.peer)
                        .and_modify(|peer| peer.neighbour_ids = ids.into_iter().collect());
                }
                Record::BackbonePeers(_) | Record::Custody(_) => {}
                Record::Hello(hello) => self.handle_hello(arrival, hello),
                Record::Advertisement(record) => {
                    self.run_routing(|routing| routing.handle_advertisement(arrival, record))
                }
                Record::AdvertisementRequest(origin) => {
                    self.run_routing(|routing| routing.send_advertisement(arrival.peer, origin))
                }
            }
        }
        let ack_delay =
            self.borrow_view().get_medium(arrival.peer.interface).get_ack_delay(self.now);
        // The sender would take the pause for a queue, and lengthen its timeouts by as much.
        let has_waited_in_pause = arrival.peer.interface == Interface::Radio
            && arrival.lateness > MAX_PAUSED_ACK_DELAY
            && self.now - arrival.lateness < self.resumed_at;
        if let Some(priority) = priority.filter(|_| !has_waited_in_pause)
            && let Some(peer) = self.peers.get_mut(&arrival.peer)
        {
            let is_radio = arrival.peer.interface == Interface::Radio;
            let is_urgent = is_radio && priority == Priority::Tracks;
            // The acknowledgement of a second copy already repeats that of the first.
            let is_copy = self.counters.messages_duplicated > duplicate_count;
            // Without slots, later frames soon repeat an acknowledgement anyway.
            let is_repeated = is_radio
                && body_bytes > MIN_BYTES_FOR_SECOND_ACK
                && !is_copy
                && !self.radio.is_unslotted();
            peer.link.record_received_frame(self.now, arrival.stamp, ack_delay, is_repeated);
            self.transport.active_links.insert(arrival.peer);
            if is_urgent {
                self.radio.record_track_airtime(self.radio.get_airtime(body_bytes));
            }
        }
    }
}
