//! Fills frames with packets and acknowledgements, seals them, and detects their loss.

use std::collections::{BTreeSet, VecDeque};

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use trackmesh_types::{Frame, FrameKind, Interface, NodeId, SendQueue};
use trackmesh_wire::messages::frame::{
    Hop, PacketHeader, Record, encode_into, encode_packet, get_encoded_size,
};

use super::{
    custody::CustodyState,
    link::{PacketCopy, QueueEntry, QueueKey, split_body},
    medium::{Medium, get_medium, select_medium},
    packet::{Class, Heading, Packet, PacketId},
};
use crate::{
    Priority,
    counters::Counters,
    peer_key::PeerKey,
    routing::routes::Peers,
    session::state::SessionState,
    time::{LONG_AGO, LocalClock, MILLISECOND, Micros, clock::NetworkClock},
};

/// The most queue entries that are tried for the remaining room of a frame.
const MAX_SKIPPED_ENTRIES: usize = 4;
pub const MAX_OUTBOX_FRAMES: usize = 256;
/// Control frames are dropped rather than queued behind this many frames in the radio.
const MAX_RADIO_QUEUE_DEPTH: usize = 192;

/// The parts of a mesh that turn queued packets into frames and account for those in flight.
pub struct Transmitter<'a> {
    pub id: NodeId,
    pub now: Micros,
    pub session: &'a mut SessionState,
    pub clock: &'a NetworkClock,
    pub local_clock: &'a LocalClock,
    pub outbox: &'a mut VecDeque<Frame>,
    pub radio: &'a mut Medium,
    pub backbone: &'a mut Option<Medium>,
    pub peers: &'a mut Peers,
    pub active_links: &'a mut BTreeSet<PeerKey>,
    pub link_test_at: &'a mut Micros,
    pub packets: &'a mut FxHashMap<PacketId, Packet>,
    pub custody: &'a mut CustodyState,
    pub counters: &'a mut Counters,
}

impl Transmitter<'_> {
    pub fn queue_control_frame(
        &mut self,
        interface: Interface,
        receiver: Option<NodeId>,
        kind: FrameKind,
        body: &[u8],
    ) {
        let is_too_long = body.len() > self.get_medium(interface).get_body_capacity();
        if !is_too_long && self.outbox.len() < MAX_OUTBOX_FRAMES {
            let bytes = self.session.seal_body(self.now, interface, receiver, false, body);
            self.outbox.push_back(Frame { interface, receiver, kind, bytes });
        }
    }

    /// Returns the next sealed control frame that the radio has room for.
    pub fn pop_control_frame(&mut self, radio_queue: SendQueue) -> Option<Frame> {
        while let Some(frame) = self.outbox.pop_front() {
            if frame.interface == Interface::Backbone || radio_queue.depth < MAX_RADIO_QUEUE_DEPTH {
                return Some(self.record_frame(frame, None));
            }
        }
        None
    }

    pub fn get_medium(&self, interface: Interface) -> &Medium {
        get_medium(self.radio, self.backbone, interface)
    }

    pub fn record_queue(&mut self, queue: SendQueue) {
        let last_departure = self.local_clock.to_local(queue.last_departure).min(self.now);
        let departed = self.radio.record_queue(self.now, queue.depth, last_departure);
        let departed = departed.into_iter().map(|frame| (frame, last_departure));
        for (frame, end) in
            departed.chain(self.radio.queue.get_frames().map(|frame| (frame, self.now)))
        {
            if let Some(peer) = frame.peer.and_then(|key| self.peers.get_mut(&key)) {
                peer.link.postpone_departure(end, frame.stamp);
            }
        }
        if let Some(backbone) = self.backbone {
            // The backbone reports no queue, so its frames count as having left at once.
            backbone.record_queue(self.now, 0, LONG_AGO);
        }
    }

    pub fn record_frame(&mut self, frame: Frame, acknowledging_peer: Option<PeerKey>) -> Frame {
        self.counters.frames_sent += 1;
        let medium = select_medium(self.radio, self.backbone, frame.interface);
        medium.record_transmission(
            self.session.last_stamp.max(self.now),
            &frame,
            acknowledging_peer,
        );
        frame
    }

    /// Returns the copies that have timed out, drops queue entries that are obsolete, and retires
    /// idle links.
    pub fn detect_losses(&mut self) -> Vec<PacketCopy> {
        let mut lost_copies = Vec::new();
        self.active_links.retain(|key| {
            let Some(peer) = self.peers.get_mut(key) else { return false };
            let link = &mut peer.link;
            let previous_failure_count = link.get_failure_count();
            let medium = select_medium(self.radio, self.backbone, key.interface);
            let copies = link.take_lost_copies(self.now, medium);
            if let Some(access) = medium.access.as_mut().filter(|_| !copies.is_empty()) {
                access.start_backoff(self.now, &mut link.backoff);
            }
            lost_copies.extend(copies);
            // What is queued for a link that keeps failing is routed again.
            let has_failed = link.get_failure_count() > previous_failure_count.max(1);
            while let Some((entry_key, copy)) = link.get_first_entry(Class::Control) {
                let is_current = self
                    .packets
                    .get(&copy.packet)
                    .is_some_and(|packet| packet.attempt == copy.attempt);
                if is_current && !has_failed {
                    break;
                }
                link.remove_entry(entry_key);
                lost_copies.extend(Some(copy).filter(|_| is_current && !entry_key.0.is_spare()));
            }
            !link.is_idle()
        });
        lost_copies
    }

    /// Returns `None` if every entry that was due has become obsolete.
    pub fn make_data_frame(&mut self, key: PeerKey, first_class: Option<Class>) -> Option<Frame> {
        if let Some(body_bytes) = self.peers.get_mut(&key)?.link.frame_limit.take_probe() {
            return Some(self.make_padded_probe(key, body_bytes));
        }
        let capacity = self.get_medium(key.interface).get_body_capacity();
        let mut body = Vec::with_capacity(capacity);
        let data_kind = first_class.map_or(FrameKind::Data, |class| self.get_data_kind(key, class));
        let copies = first_class
            .map_or_else(SmallVec::new, |class| self.take_packets(key, class, capacity, &mut body));
        let is_probe = copies.is_empty() && self.peers.get(&key)?.link.probes.is_due();
        if is_probe {
            encode_into(&mut body, &Record::Probe(&[]));
        }
        self.append_ack(key, capacity, &mut body);
        if body.is_empty() {
            return None;
        }
        let is_short = self.has_short_headers(key);
        let acknowledging_peer = (is_probe || !copies.is_empty()).then_some(key);
        let kind = match acknowledging_peer {
            None if key.interface == Interface::Radio => FrameKind::Ack,
            _ if is_probe => FrameKind::Control,
            _ => data_kind,
        };
        let limit = &mut self.peers.get_mut(&key)?.link.frame_limit;
        let (frame, segment_bytes) = match limit.select_segment_bytes(self.now, body.len()) {
            None => (self.seal_frame(key, kind, is_short, &body), body.len()),
            Some(max_bytes) => {
                let first_stamp = self.now.max(self.session.last_stamp + 1);
                let segments = split_body(&body, first_stamp as u16, max_bytes);
                let first = self.seal_frame(key, kind, is_short, &segments[0]);
                for segment in &segments[1..] {
                    let frame = self.seal_frame(key, kind, is_short, segment);
                    self.outbox.push_back(frame);
                }
                self.counters.frames_segmented += 1;
                (first, segments[0].len())
            }
        };
        if acknowledging_peer.is_some() {
            self.start_flight(key, (body.len(), segment_bytes), copies);
        }
        if acknowledging_peer.is_some() && key.interface == Interface::Radio {
            let airtime = self.radio.get_airtime(body.len());
            self.radio
                .access
                .iter_mut()
                .for_each(|access| access.start_pause(self.now, airtime, Default::default()));
        }
        Some(self.record_frame(frame, acknowledging_peer))
    }

    /// Returns the kind of a frame that starts with the link's first packet from `first_class` on.
    pub fn get_data_kind(&self, key: PeerKey, first_class: Class) -> FrameKind {
        match self.peers.get(&key).and_then(|peer| peer.link.get_first_entry(first_class)) {
            Some(((_, _, 1..), _)) => FrameKind::Copy,
            Some((_, PacketCopy { attempt: 2.., .. })) => FrameKind::Retry,
            _ => FrameKind::Data,
        }
    }

    fn make_padded_probe(&mut self, key: PeerKey, body_bytes: usize) -> Frame {
        let padding = vec![0; body_bytes];
        let overhead_bytes = get_encoded_size(&Record::Probe(&padding)) - body_bytes;
        let mut body = Vec::new();
        encode_into(&mut body, &Record::Probe(&padding[overhead_bytes.min(body_bytes)..]));
        let is_short = self.has_short_headers(key);
        let frame = self.seal_frame(key, FrameKind::Control, is_short, &body);
        let body_bytes = body_bytes.max(body.len());
        self.start_flight(key, (body_bytes, body_bytes), SmallVec::new());
        self.record_frame(frame, Some(key))
    }

    fn has_short_headers(&self, key: PeerKey) -> bool {
        key.interface == Interface::Radio
            && self.peers.get(&key).is_some_and(|peer| peer.accepts_short_headers())
    }

    fn seal_frame(&mut self, key: PeerKey, kind: FrameKind, is_short: bool, body: &[u8]) -> Frame {
        let bytes = self.session.seal_body(self.now, key.interface, Some(key.id), is_short, body);
        Frame { interface: key.interface, receiver: Some(key.id), kind, bytes }
    }

    /// Moves packets from the queue of a link into `body`, while they fit.
    pub fn take_packets(
        &mut self,
        key: PeerKey,
        first_class: Class,
        capacity: usize,
        body: &mut Vec<u8>,
    ) -> SmallVec<[PacketCopy; 2]> {
        let mut copies = SmallVec::<[PacketCopy; 2]>::new();
        let mut taken_entries = SmallVec::<[QueueKey; 4]>::new();
        let mut spare_ids = SmallVec::<[_; 2]>::new();
        let mut skipped_count = 0;
        let Some(peer) = self.peers.get(&key) else { return copies };
        for (entry_key, QueueEntry { copy, heading, .. }) in peer.link.get_entries(first_class) {
            let is_current =
                |packet: &&Packet| packet.attempt == copy.attempt && self.now < packet.expires_at;
            let Some(packet) = self.packets.get(&copy.packet).filter(is_current) else {
                taken_entries.push(entry_key);
                continue;
            };
            let length = body.len();
            // Two copies in one frame would be lost together.
            if length + packet.payload.len() < capacity && !copies.contains(&copy) {
                let Heading { target, is_detour } = heading;
                let header = PacketHeader {
                    target,
                    lifetime_ms: ((packet.expires_at - self.now) / MILLISECOND) as u16,
                    detour_count: packet.header.detour_count.saturating_add(is_detour.into()),
                    ..packet.header.clone()
                };
                let hop = Hop { sender: self.id, receiver: key.id };
                encode_packet(body, hop, &header, &packet.payload);
            }
            if body.len() > length && body.len() <= capacity {
                copies.push(copy);
                tracing::trace!(
                    interface = ?key.interface,
                    tag = ?packet.payload.get(..2),
                    byte_count = body.len() - length,
                    hop_count = packet.header.hop_count,
                    attempt = packet.attempt,
                    "sending a packet"
                );
                let is_first = packet.attempt == 1 && entry_key.2 == 0;
                if is_first
                    && packet.header.priority == Priority::Tracks
                    && key.interface == Interface::Radio
                {
                    self.radio.queue.meter.record_packet_wait(self.now - packet.accepted_at);
                }
                taken_entries.push(entry_key);
                spare_ids.extend(entry_key.0.is_spare().then_some(copy.packet));
                // A backbone has more airtime than the search for a shorter packet would save.
                if key.interface == Interface::Backbone
                    && entry_key.0 == Class::ControlFragment
                    && body.len() > capacity / 2
                {
                    break;
                }
                continue;
            }
            body.truncate(length);
            if copies.is_empty() && capacity >= self.get_medium(key.interface).get_packet_room() {
                // It does not fit in an empty frame of this interface, and is left to expire.
                taken_entries.push(entry_key);
            }
            skipped_count += 1;
            if skipped_count == MAX_SKIPPED_ENTRIES {
                break;
            }
        }
        for id in spare_ids {
            self.packets.entry(id).and_modify(|packet| packet.pending_count += 1);
        }
        self.peers.entry(key).and_modify(|peer| {
            taken_entries.into_iter().for_each(|entry| peer.link.remove_entry(entry))
        });
        copies
    }
}
