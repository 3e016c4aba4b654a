//! Puts the packets and acknowledgements for several neighbours into one broadcast.
//!
//! On one frequency a broadcast occupies the channel no longer than a unicast, and each frame has
//! a fixed cost.

use smallvec::SmallVec;
use trackmesh_types::{Frame, FrameKind, Interface};
use trackmesh_wire::messages::frame::{
    AIRTIME_RECORD_BYTES, AirtimeReport, BACKUP_HOP_BYTES, CUSTODY_OVERHEAD_BYTES, Custody,
    PACKET_ACK_BYTES, Record, SECTION_OVERHEAD_BYTES, Target, encode_into,
};

use super::{
    access::FrameContent, acks::ACK_REPEAT_FRAMES, link::PacketCopy, packet::Class,
    transmit::Transmitter,
};
use crate::{Priority, peer_key::PeerKey, session::arrival::Arrival, time::Micros};

/// A report that is older than this many full frames says nothing of the present load.
const MAX_REPORT_AGE_FRAMES: Micros = 100;
/// Packets that are not due leave this much of a frame to its custody record.
const RESERVED_CUSTODY_BYTES: usize = 40;

/// What a frame holds for one neighbour.
struct Section {
    peer: PeerKey,
    packets: Vec<u8>,
    copies: SmallVec<[PacketCopy; 2]>,
}

impl Transmitter<'_> {
    pub fn handle_airtime_report(
        &mut self,
        arrival: Arrival,
        report: AirtimeReport,
        body_bytes: usize,
        has_packets: bool,
    ) {
        let airtime = self.radio.get_airtime(body_bytes);
        let max_age = MAX_REPORT_AGE_FRAMES * self.radio.get_full_airtime();
        let Some((peer, access)) =
            self.peers.get_mut(&arrival.peer).zip(self.radio.access.as_mut())
        else {
            return;
        };
        if peer.airtime_report.is_some_and(|(stamp, _)| stamp > arrival.stamp) {
            // The frame was overtaken, and has been counted as lost.
            peer.record_overtaken_frame();
            return access.record_airtime(-airtime);
        }
        peer.link.peer_slot_index = Some(report.slot_index);
        if has_packets {
            access.record_sender(arrival.peer.id);
        }
        let previous = peer.airtime_report.replace((arrival.stamp, report));
        let frame_count =
            previous.map_or(1, |(_, old)| report.frame_count.wrapping_sub(old.frame_count));
        peer.record_combined_frame(frame_count.saturating_sub(1));
        let recent = previous.filter(|&(stamp, _)| arrival.stamp - stamp < max_age);
        access.record_report(report, airtime, recent.map(|(_, report)| report));
        // The link is in no outage, so its earlier timeouts were collisions.
        peer.link.record_success(arrival.sent_at);
    }

    /// Returns a frame with the packets of `links`, in that order, and the acknowledgements that
    /// are owed. The acknowledgements have priority unless `has_due_packets` is set.
    pub fn make_combined_frame(
        &mut self,
        links: &[(PeerKey, Class)],
        has_due_packets: bool,
    ) -> Option<Frame> {
        let mut room = self.radio.get_body_capacity().saturating_sub(AIRTIME_RECORD_BYTES);
        let (first_links, other_links) = links.split_at(links.len().min(has_due_packets.into()));
        let kind = first_links
            .first()
            .map_or(FrameKind::Data, |&(key, class)| self.get_data_kind(key, class));
        let mut sections = self.take_sections(first_links, &mut room);
        let mut acks = self.take_acks(&mut room);
        let reserved_bytes = room.min(RESERVED_CUSTODY_BYTES);
        room -= reserved_bytes;
        sections.extend(self.take_sections(other_links, &mut room));
        room += reserved_bytes;
        let is_ack_due = self.now >= self.custody.ack_due_at;
        if sections.is_empty() && acks.is_empty() && !is_ack_due {
            return None;
        }
        let custody = self.make_custody(&sections, &mut room);
        acks.extend(self.take_repeated_acks(&acks, &mut room));
        let mut body = Vec::new();
        for Section { peer, packets, .. } in &sections {
            encode_into(&mut body, &Record::Section(peer.id, packets));
        }
        for (peer, ack) in acks {
            encode_into(&mut body, &Record::AckFor(peer.id, ack));
        }
        if custody != Custody::default() {
            encode_into(&mut body, &Record::Custody(&custody.encode()));
        }
        let airtime = self.radio.get_airtime(body.len() + AIRTIME_RECORD_BYTES);
        let access = self.radio.access.as_mut()?;
        encode_into(&mut body, &Record::Airtime(access.make_report(airtime)));
        let kind = if sections.is_empty() { FrameKind::Ack } else { kind };
        let copies = sections.iter().flat_map(|section| &section.copies);
        let mut packets = copies.filter_map(|copy| self.packets.get(&copy.packet));
        if let Some(first) = packets.clone().next() {
            let content = FrameContent {
                has_sink_tracks: first.header.priority == Priority::Tracks
                    && matches!(first.header.target, Target::Sink { .. }),
                has_new_packets: packets.any(|packet| packet.is_new()),
            };
            access.start_pause(self.now, airtime, content);
        }
        let bytes = self.session.seal_body(self.now, Interface::Radio, None, false, &body);
        for Section { peer, packets, copies } in sections {
            self.start_flight(peer, (packets.len(), body.len()), copies);
        }
        let frame = Frame { interface: Interface::Radio, receiver: None, kind, bytes };
        Some(self.record_frame(frame, None))
    }

    /// Returns as much of the custody record as fits, and subtracts its length from `room`.
    fn make_custody(&mut self, sections: &[Section], room: &mut usize) -> Custody {
        *room = room.saturating_sub(CUSTODY_OVERHEAD_BYTES);
        let backup_hops = sections.iter().flat_map(|section| {
            let get_backup_hop = |copy: &PacketCopy| self.packets.get(&copy.packet)?.backup_hop;
            section.copies.iter().map(move |copy| (get_backup_hop(copy), section.peer.id))
        });
        let mut backup_hops: SmallVec<[_; 8]> =
            backup_hops.take(*room / BACKUP_HOP_BYTES).collect();
        backup_hops
            .truncate(backup_hops.iter().rposition(|hop| hop.0.is_some()).map_or(0, |i| i + 1));
        *room -= backup_hops.len() * BACKUP_HOP_BYTES;
        let repeat_time = self.now - ACK_REPEAT_FRAMES * self.radio.get_full_airtime();
        let packet_acks = self.custody.take_acks(repeat_time, *room / PACKET_ACK_BYTES);
        *room -= packet_acks.len() * PACKET_ACK_BYTES;
        let backup_hops = backup_hops.into_iter().map(|(hop, next_hop)| hop.unwrap_or(next_hop));
        Custody { backup_hops: backup_hops.collect(), packet_acks }
    }

    fn take_sections(&mut self, links: &[(PeerKey, Class)], room: &mut usize) -> Vec<Section> {
        let take_section = |&(peer, class): &(PeerKey, Class)| {
            let (capacity, mut packets) = (room.saturating_sub(SECTION_OVERHEAD_BYTES), Vec::new());
            let copies = self.take_packets(peer, class, capacity, &mut packets);
            (!copies.is_empty()).then(|| {
                *room = room.saturating_sub(packets.len() + SECTION_OVERHEAD_BYTES);
                Section { peer, packets, copies }
            })
        };
        links.iter().filter_map(take_section).collect()
    }
}
