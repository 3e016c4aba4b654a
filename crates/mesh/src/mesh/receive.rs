//! Opens frames, verifies their sessions and hands out their records.

use smallvec::SmallVec;
use trackmesh_types::Interface;

use super::{Mesh, time_sync::get_peer_time};
use crate::{
    Priority,
    medium::select_medium,
    packet_record::{Hop, starts_with_packet, take_packet},
    peer::Receipt,
    peer_key::PeerKey,
    records::{Echo, PacketHeader, Record, SegmentHeader},
    seal::{Header, OpenError},
    time::{Micros, SECOND},
};

const MAX_PEERS: usize = 2048;
/// An echo verifies a session only if it names a frame that is at most this old.
const MAX_ECHO_AGE: Micros = 3 * SECOND;
/// The sender has long given up a frame that is this late, as after a pause of this process.
pub const MAX_LATENESS: Micros = 2 * SECOND;

/// Sending a shorter frame again costs less than acknowledging every such frame twice.
const MIN_BYTES_FOR_SECOND_ACK: usize = 300;

type Records<'a> = SmallVec<[Record<'a>; 2]>;

/// A frame from a verified session.
#[derive(Clone, Copy)]
pub struct Arrival {
    pub peer: PeerKey,
    pub is_broadcast: bool,
    pub stamp: Micros,
    /// The earliest local time at which the frame can have been sent.
    pub sent_at: Micros,
    /// How much longer the frame took than the fastest one on its link.
    pub lateness: Micros,
}

/// The content of a frame, or of a series of segments.
#[derive(Default)]
struct Body<'a> {
    packets: SmallVec<[(PacketHeader, &'a [u8]); 2]>,
    records: Records<'a>,
    byte_count: usize,
}

fn parse_body(mut bytes: &[u8], hop: Hop) -> Option<Body<'_>> {
    let mut body = Body { byte_count: bytes.len(), ..Body::default() };
    while starts_with_packet(bytes) {
        body.packets.push(take_packet(&mut bytes, hop)?);
    }
    while !bytes.is_empty() {
        let (record, rest) = postcard::take_from_bytes(bytes).ok()?;
        body.records.push(record);
        bytes = rest;
    }
    Some(body)
}

impl Mesh {
    pub(super) fn receive_frame(&mut self, interface: Interface, bytes: &[u8]) {
        self.counters.frames_received += 1;
        if interface == Interface::Radio {
            self.radio.record_reception(bytes.len());
        }
        let has_interface = interface == Interface::Radio || self.backbone.is_some();
        let (header, body) = match self.open_frame(interface, bytes) {
            Ok(opened) if has_interface => opened,
            Ok(_) | Err(OpenError::Foreign) => return self.counters.frames_foreign += 1,
            Err(OpenError::Truncated) => return self.counters.frames_truncated += 1,
            Err(OpenError::UnknownSession) => return self.counters.frames_unverified += 1,
            Err(OpenError::UnknownKey(sender)) => {
                self.key_mismatches.record_frame(self.now, interface, sender);
                return self.counters.frames_foreign += 1;
            }
            // One in 256 other keys has the same fingerprint byte.
            Err(OpenError::Forged(sender)) => {
                self.key_mismatches.record_frame(self.now, interface, sender);
                return self.counters.frames_forged += 1;
            }
        };
        // A broadcast can come back to its sender.
        if (header.sender, header.session) == (self.id, self.session) {
            return;
        }
        let Some(body) = parse_body(&body, Hop { sender: header.sender, receiver: self.id }) else {
            return self.counters.frames_malformed += 1;
        };
        let Some(arrival) = self.admit_frame(&header, &body.records) else { return };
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

    pub(super) fn open_frame(
        &self,
        interface: Interface,
        bytes: &[u8],
    ) -> Result<(Header, Vec<u8>), OpenError> {
        self.sealer.open(self.id, interface, bytes, |sender| {
            let session = self.peers.get(&PeerKey::on_radio(sender))?.session.as_ref()?;
            Some((session.id, self.now + session.offset.lower))
        })
    }

    /// Returns `None` for a frame that may be a replay.
    fn admit_frame(&mut self, header: &Header, records: &Records) -> Option<Arrival> {
        let (now, key) = (self.now, PeerKey { id: header.sender, interface: header.interface });
        if self.peers.len() >= MAX_PEERS && !self.peers.contains_key(&key) {
            self.counters.frames_unverified += 1;
            return None;
        }
        let echo = self.find_own_echo(records);
        let receipt = Receipt { session: header.session, stamp: header.stamp, received_at: now };
        let peer = self.peers.entry(key).or_default();
        let mut is_duplicate_id = header.sender == self.id;
        if !peer.has_session(header.session) {
            if peer.is_from_retired_session(header) {
                self.counters.frames_replayed += 1;
                return None;
            }
            if echo.is_none_or(|echo| now - echo.stamp > MAX_ECHO_AGE) {
                peer.unverified_receipt = Some(receipt);
                self.counters.frames_unverified += 1;
                let is_addressed =
                    |record: &Record| matches!(record, Record::Section(id, _) if *id == self.id);
                let is_for_all = header.receiver.is_none() && !records.iter().any(is_addressed);
                self.handle_unverified_frame(key, is_for_all, records);
                return None;
            }
            is_duplicate_id |= peer.start_session(now, header);
        }
        let old_time = get_peer_time(peer);
        let session = peer.session.as_mut()?;
        let has_stood_still = session.shows_standstill(now, header.stamp);
        let Some(lateness) = session.accept_frame(now, header.stamp) else {
            self.counters.frames_replayed += 1;
            return None;
        };
        if let Some(echo) = echo {
            let echoed_at = (echo.stamp + Micros::from(echo.hold_us)).min(now);
            session.record_response(echoed_at, header.stamp);
            select_medium(&mut self.radio, &mut self.backbone, key.interface)
                .record_echo(now, now - echoed_at);
        }
        let sent_at = session.to_earliest_time(header.stamp).min(now);
        let standstill = old_time.filter(|_| has_stood_still).zip(get_peer_time(peer));
        if let Some((before, after)) = standstill {
            peer.record_clock_gain(now, after.bounds.lower - before.bounds.lower);
            // Only an echo corrects the bounds that the peer has on the local clock.
            peer.needs_echo = true;
        }
        if peer.last_receipt.is_none_or(|last| last.stamp < header.stamp) {
            peer.last_receipt = Some(receipt);
        }
        match echo {
            Some(echo) if echo.is_challenge => peer.needs_echo = true,
            Some(echo) => peer.record_reached(echo.stamp),
            None => {}
        }
        peer.heard_at = peer.heard_at.max(sent_at);
        peer.has_verified_own_session |= header.is_short;
        let is_broadcast = header.receiver.is_none();
        if !is_broadcast && let Some(lost_count) = peer.take_lost_beacon_count(sent_at) {
            self.jam_detector.record_broadcast(now, lost_count);
        }
        if let Some((before, after)) = standstill {
            self.handle_standstill(key, before, after);
        }
        if is_duplicate_id {
            self.record_duplicate_id(header.sender);
        }
        (header.sender != self.id).then_some(Arrival {
            peer: key,
            is_broadcast,
            stamp: header.stamp,
            sent_at,
            lateness,
        })
    }

    /// Finds the echo of a frame that this node has sent in its current session.
    fn find_own_echo(&self, records: &Records) -> Option<Echo> {
        let is_own = |echo: &&Echo| {
            (echo.node, echo.session) == (self.id, self.session)
                && (0..=self.last_stamp).contains(&echo.stamp)
        };
        records.iter().find_map(|record| match record {
            Record::Hello(hello) => hello.echoes.iter().find(is_own).copied(),
            _ => None,
        })
    }

    fn handle_body(&mut self, arrival: Arrival, body: Body) {
        let Body { packets, records, byte_count: body_bytes } = body;
        let mut priority = None;
        let duplicate_count = self.counters.messages_duplicated;
        for (header, payload) in packets {
            if !arrival.is_broadcast
                && arrival.lateness <= MAX_LATENESS
                && self.accepts_packet(arrival, header.priority == Priority::Control)
                && !(header.priority == Priority::Tracks && self.refuses_tracks(arrival.peer))
            {
                priority = Some(header.priority.min(priority.unwrap_or(Priority::Background)));
                self.receive_packet(arrival, header, payload);
            }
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
                Record::Airtime(report) => self.handle_airtime_report(arrival, report, body_bytes),
                Record::AckFor(..) | Record::Section(..) | Record::Segment(..) => {}
                Record::BackbonePeers(ids) if arrival.peer.interface == Interface::Backbone => {
                    self.peers
                        .entry(arrival.peer)
                        .and_modify(|peer| peer.neighbour_ids = ids.into_iter().collect());
                }
                Record::BackbonePeers(_) => {}
                Record::Hello(hello) => self.handle_hello(arrival, hello),
                Record::Advertisement(record) => self.handle_advertisement(arrival, record),
                Record::AdvertisementRequest(origin) => {
                    self.send_advertisement(arrival.peer, origin)
                }
            }
        }
        let ack_delay = self.get_medium(arrival.peer.interface).get_ack_delay(self.now);
        if let Some(priority) = priority
            && let Some(peer) = self.peers.get_mut(&arrival.peer)
        {
            let is_radio = arrival.peer.interface == Interface::Radio;
            let is_urgent = is_radio && priority == Priority::Tracks;
            // The acknowledgement of a second copy already repeats that of the first.
            let is_copy = self.counters.messages_duplicated > duplicate_count;
            let is_repeated = is_radio && body_bytes > MIN_BYTES_FOR_SECOND_ACK && !is_copy;
            peer.link.record_received_frame(self.now, arrival.stamp, ack_delay, is_repeated);
            self.active_links.insert(arrival.peer);
            if is_urgent {
                self.radio.record_track_airtime(self.radio.get_airtime(body_bytes));
            }
        }
    }
}
