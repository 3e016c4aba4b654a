//! Decides which frame leaves next, and fills it with packets and acknowledgements.

use smallvec::SmallVec;
use trackmesh_types::{Frame, FrameKind, Interface, NodeId, SendQueue};

use super::{Mesh, select_medium};
use crate::{
    Priority,
    link::{Link, PacketCopy, QueueEntry, QueueKey},
    packet::{Class, Heading, Packet},
    peer::PeerKey,
    records::{PacketHeader, Record, Target, encode_into},
    seal::Header,
    time::{LONG_AGO, MILLISECOND, Micros, NEVER},
};

/// Bulk transfers pause from this long before the start of a cycle until `TRACKS_PHASE`.
const TRACKS_GUARD: Micros = 20 * MILLISECOND;
pub const TRACKS_PHASE: Micros = 200 * MILLISECOND;
/// From this time in the cycle, tracks and background messages take turns.
const SHARED_PHASE: Micros = 500 * MILLISECOND;
/// The most queue entries that are tried for the remaining room of a frame.
const MAX_SKIPPED_ENTRIES: usize = 4;
const MAX_OUTBOX_FRAMES: usize = 256;
/// Control frames are dropped rather than queued behind this many frames in the radio.
const MAX_RADIO_QUEUE_DEPTH: usize = 192;

impl Mesh {
    pub(super) fn queue_control_frame(
        &mut self,
        interface: Interface,
        receiver: Option<NodeId>,
        kind: FrameKind,
        body: &[u8],
    ) {
        let is_too_long = body.len() > self.get_medium(interface).get_body_capacity();
        if !is_too_long && self.outbox.len() < MAX_OUTBOX_FRAMES {
            let bytes = self.seal_body(interface, receiver, false, body);
            self.outbox.push_back(Frame { interface, receiver, kind, bytes });
        }
    }

    pub(super) fn seal_body(
        &mut self,
        interface: Interface,
        receiver: Option<NodeId>,
        is_short: bool,
        body: &[u8],
    ) -> Vec<u8> {
        self.last_stamp = self.now.max(self.last_stamp + 1);
        let header = Header {
            interface,
            receiver,
            sender: self.id,
            session: self.session,
            stamp: self.last_stamp,
            is_short,
        };
        self.sealer.seal(&header, body)
    }

    pub(super) fn make_next_frame(&mut self, radio_queue: SendQueue) -> Option<Frame> {
        self.record_queue(radio_queue);
        while let Some(frame) = self.outbox.pop_front() {
            if frame.interface == Interface::Backbone || radio_queue.depth < MAX_RADIO_QUEUE_DEPTH {
                return Some(self.record_frame(frame, None));
            }
        }
        if self.active_links.is_empty() {
            return None;
        }
        self.detect_losses();
        loop {
            let (key, first_class) = self.choose_link()?;
            if first_class.is_none()
                && let Some(frame) = self.make_block_ack(key)
            {
                return Some(frame);
            }
            self.last_class = first_class.unwrap_or(self.last_class);
            if let Some(frame) = self.make_data_frame(key, first_class) {
                return Some(frame);
            }
        }
    }

    fn record_queue(&mut self, queue: SendQueue) {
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
        if let Some(backbone) = &mut self.backbone {
            // The backbone reports no queue, so its frames count as having left at once.
            backbone.record_queue(self.now, 0, LONG_AGO);
        }
    }

    pub(super) fn record_frame(
        &mut self,
        frame: Frame,
        acknowledging_peer: Option<PeerKey>,
    ) -> Frame {
        self.counters.frames_sent += 1;
        let medium = select_medium(&mut self.radio, &mut self.backbone, frame.interface);
        medium.record_transmission(self.last_stamp.max(self.now), &frame, acknowledging_peer);
        frame
    }

    /// Retries what has timed out, drops queue entries that are obsolete, and retires idle links.
    fn detect_losses(&mut self) {
        let mut lost_copies = Vec::new();
        self.active_links.retain(|key| {
            let Some(peer) = self.peers.get_mut(key) else { return false };
            let link = &mut peer.link;
            let previous_failure_count = link.get_failure_count();
            let medium = select_medium(&mut self.radio, &mut self.backbone, key.interface);
            lost_copies.extend(link.take_lost_copies(self.now, medium));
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
        for copy in lost_copies {
            self.handle_lost_copy(copy);
        }
    }

    /// Returns the first entry of the link's queue, and the earliest time at which it may leave.
    fn get_ready_time(
        &self,
        interface: Interface,
        link: &Link,
        first_class: Class,
    ) -> Option<(QueueKey, Micros)> {
        let (key @ (class, ..), copy) = link.get_first_entry(first_class)?;
        let medium = self.get_medium(interface);
        if !link.has_window_room(
            self.now,
            medium,
            if first_class == Class::Background { Class::Control } else { class },
        ) {
            return None;
        }
        let hold_until = match class {
            _ if interface == Interface::Backbone => self.now,
            Class::Background if link.get_queued_airtime() < medium.get_full_airtime() * 2 => {
                link.hold_until
            }
            Class::Bulk => {
                self.now + TRACKS_GUARD + TRACKS_PHASE
                    - self.clock.get_phase(self.now + TRACKS_GUARD)
            }
            _ => self.now,
        };
        // A head's report stands for many radar reports, which have already used airtime.
        let is_new = self.packets.get(&copy.packet).is_some_and(|Packet { header, .. }| {
            header.hop_count == 0
                && match header.priority {
                    Priority::Control => false,
                    Priority::Tracks => !matches!(header.target, Target::Sink { .. }),
                    Priority::Background => true,
                }
        });
        Some((key, medium.get_next_send_time(self.now, is_new).max(hold_until)))
    }

    pub(super) fn get_active_links(&self) -> impl Iterator<Item = (PeerKey, &Link)> {
        self.active_links.iter().filter_map(|&key| Some((key, &self.peers.get(&key)?.link)))
    }

    /// Returns by how much neighbours often answer late because their processors are overloaded.
    pub fn get_usual_stall(&self) -> std::time::Duration {
        crate::time::to_duration(self.radio.get_usual_stall())
    }

    pub(super) fn get_link_deadline(&self) -> Micros {
        let get_deadline = |(key, link): (PeerKey, &Link)| {
            let ready_time = self
                .get_ready_time(key.interface, link, Class::Control)
                .map_or(NEVER, |(_, time)| time);
            ready_time.min(link.ack_due_at).min(link.get_loss_time(self.get_medium(key.interface)))
        };
        self.get_active_links().map(get_deadline).min().unwrap_or(NEVER)
    }

    /// Returns the link that sends next, and the first class of the packets that it may send.
    /// Acknowledgements and probes come first.
    fn choose_link(&self) -> Option<(PeerKey, Option<Class>)> {
        let find_entry = |first_class: Class| {
            let get_entry = |(key, link): (PeerKey, &Link)| {
                let (entry, ready_time) = self.get_ready_time(key.interface, link, first_class)?;
                (ready_time <= self.now).then_some((entry, key))
            };
            self.get_active_links()
                .filter_map(get_entry)
                .min()
                .map(|((class, ..), key)| (key, class))
        };
        let mut packet_link = find_entry(Class::Control);
        // Labels come as background messages, and tracks without them are longer. If tracks took
        // the whole cycle, an overload would therefore keep itself going.
        if matches!(
            (packet_link, self.last_class),
            (Some((_, Class::Tracks { .. })), Class::Tracks { .. })
        ) && self.clock.get_phase(self.now) > SHARED_PHASE
        {
            packet_link = find_entry(Class::Background)
                .filter(|&(_, class)| class == Class::Background)
                .or(packet_link);
        }
        let is_due = |(_, link): &(_, &Link)| link.ack_due_at <= self.now || link.probes.is_due();
        match self.get_active_links().find(is_due) {
            Some((key, _)) => {
                Some((key, packet_link.filter(|&(other, _)| other == key).map(|(_, class)| class)))
            }
            None => packet_link.map(|(key, class)| (key, Some(class))),
        }
    }

    /// Returns `None` if every entry that was due has become obsolete.
    fn make_data_frame(&mut self, key: PeerKey, first_class: Option<Class>) -> Option<Frame> {
        let capacity = self.get_medium(key.interface).get_body_capacity();
        let mut body = Vec::with_capacity(capacity);
        let first_entry =
            first_class.and_then(|class| self.peers.get(&key)?.link.get_first_entry(class));
        let data_kind = match first_entry {
            Some(((_, _, 1..), _)) => FrameKind::Copy,
            Some((_, PacketCopy { attempt: 2.., .. })) => FrameKind::Retry,
            _ => FrameKind::Data,
        };
        let copies = first_class
            .map_or_else(SmallVec::new, |class| self.take_packets(key, class, capacity, &mut body));
        let is_probe = copies.is_empty() && self.peers.get(&key)?.link.probes.is_due();
        if is_probe {
            encode_into(&mut body, &Record::Probe);
        }
        self.append_ack(key, capacity, &mut body);
        if body.is_empty() {
            return None;
        }
        let is_short =
            key.interface == Interface::Radio && self.peers.get(&key)?.accepts_short_headers();
        let bytes = self.seal_body(key.interface, Some(key.id), is_short, &body);
        let acknowledging_peer = (is_probe || !copies.is_empty()).then_some(key);
        let kind = match acknowledging_peer {
            None if key.interface == Interface::Radio => FrameKind::Ack,
            _ if is_probe => FrameKind::Control,
            _ => data_kind,
        };
        if acknowledging_peer.is_some() {
            self.start_flight(key, body.len(), copies);
        }
        let frame = Frame { interface: key.interface, receiver: Some(key.id), kind, bytes };
        Some(self.record_frame(frame, acknowledging_peer))
    }

    /// Moves packets from the queue of a link into `body`, while they fit.
    fn take_packets(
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
                encode_into(body, &Record::Packet(header, &packet.payload));
            }
            if body.len() > length && body.len() <= capacity {
                copies.push(copy);
                let is_first = packet.attempt == 1 && entry_key.2 == 0;
                if is_first
                    && packet.header.priority == Priority::Tracks
                    && key.interface == Interface::Radio
                {
                    self.radio.queue.meter.record_packet_wait(self.now - packet.accepted_at);
                }
                taken_entries.push(entry_key);
                spare_ids.extend(entry_key.0.is_spare().then_some(copy.packet));
                continue;
            }
            body.truncate(length);
            if copies.is_empty() {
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
