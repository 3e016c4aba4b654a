//! Puts the packets and acknowledgements for several neighbours into one broadcast.
//!
//! On one frequency a broadcast occupies the channel no longer than a unicast, and each frame has
//! a fixed cost.

use smallvec::SmallVec;
use trackmesh_types::{Frame, FrameKind, Interface};
use trackmesh_wire::messages::frame::{
    AIRTIME_RECORD_BYTES, AirtimeReport, Record, SECTION_OVERHEAD_BYTES, encode_into,
};

use super::{link::PacketCopy, packet::Class, transmit::Transmitter};
use crate::{peer_key::PeerKey, session::arrival::Arrival, time::Micros};

/// A report that is older than this many full frames says nothing of the present load.
const MAX_REPORT_AGE_FRAMES: Micros = 100;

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
        sections.extend(self.take_sections(other_links, &mut room));
        if sections.is_empty() && acks.is_empty() {
            return None;
        }
        acks.extend(self.take_repeated_acks(&acks, &mut room));
        let mut body = Vec::new();
        for Section { peer, packets, .. } in &sections {
            encode_into(&mut body, &Record::Section(peer.id, packets));
        }
        for (peer, ack) in acks {
            encode_into(&mut body, &Record::AckFor(peer.id, ack));
        }
        let airtime = self.radio.get_airtime(body.len() + AIRTIME_RECORD_BYTES);
        let access = self.radio.access.as_mut()?;
        encode_into(&mut body, &Record::Airtime(access.make_report(airtime)));
        let kind = if sections.is_empty() { FrameKind::Ack } else { kind };
        if !sections.is_empty() {
            let mut copies = sections.iter().flat_map(|section| &section.copies);
            let has_new_packets =
                copies.any(|copy| self.packets.get(&copy.packet).is_some_and(|p| p.is_new()));
            access.start_pause(self.now, airtime, has_new_packets);
        }
        let bytes = self.session.seal_body(self.now, Interface::Radio, None, false, &body);
        for Section { peer, packets, copies } in sections {
            self.start_flight(peer, (packets.len(), body.len()), copies);
        }
        let frame = Frame { interface: Interface::Radio, receiver: None, kind, bytes };
        Some(self.record_frame(frame, None))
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
