//! Sends and receives the acknowledgements of all links.

use trackmesh_types::{Frame, FrameKind, Interface};
use trackmesh_wire::messages::frame::{Ack, Record, encode_into, get_encoded_size};

use super::{
    link::Link,
    medium::{Medium, select_medium},
    transmit::Transmitter,
};
use crate::{
    peer_key::PeerKey,
    session::arrival::Arrival,
    time::{Micros, NEVER},
};

/// The longest encodings of an acknowledgement of one frame, of each further stamp, and of the ID
/// that it has in a broadcast.
const MIN_ACK_BYTES: usize = 11;
const STAMP_BYTES: usize = 5;
const ID_BYTES: usize = 3;
/// A combined frame repeats the acknowledgements of the frames that arrived in this many airtimes.
pub(super) const ACK_REPEAT_FRAMES: Micros = 30;

/// Returns an acknowledgement that fits in `room` bytes, and records it as sent.
fn take_ack(link: &mut Link, now: Micros, radio: &Medium, room: usize) -> Option<Ack> {
    let ack = link.make_ack(now, 1 + room.saturating_sub(MIN_ACK_BYTES) / STAMP_BYTES);
    match ack {
        Some(_) => link.record_sent_ack(now, radio.get_ack_repeat_delay(now)),
        None => link.clear_acks(),
    }
    ack
}

impl Transmitter<'_> {
    /// Appends what is owed to the peer of `key`, if `body` then has at most `capacity` bytes.
    pub fn append_ack(&mut self, key: PeerKey, capacity: usize, body: &mut Vec<u8>) {
        let Some(link) = self.peers.get_mut(&key).map(|peer| &mut peer.link) else { return };
        let room = capacity - body.len();
        if link.ack_due_at != NEVER
            && (room >= MIN_ACK_BYTES || body.is_empty())
            && let Some(ack) = take_ack(link, self.now, self.radio, room)
        {
            encode_into(body, &Record::Ack(ack));
        }
    }

    /// Acknowledges the frames of all radio neighbours in one broadcast, if several of them wait.
    /// That occupies all radios in reach, as any frame does on a shared channel.
    pub fn make_block_ack(&mut self, due_link: PeerKey) -> Option<Frame> {
        let is_waiting = |key: &&PeerKey| {
            key.interface == Interface::Radio
                && self.peers.get(key).is_some_and(|peer| peer.link.ack_due_at != NEVER)
        };
        if due_link.interface != Interface::Radio
            || !self.radio.queue.is_contended()
            || self.active_links.iter().filter(is_waiting).count() < 2
        {
            return None;
        }
        let mut body = Vec::new();
        for (key, ack) in self.take_acks(&mut self.radio.get_body_capacity()) {
            encode_into(&mut body, &Record::AckFor(key.id, ack));
        }
        if body.is_empty() {
            return None;
        }
        let bytes = self.session.seal_body(self.now, Interface::Radio, None, false, &body);
        let frame =
            Frame { interface: Interface::Radio, receiver: None, kind: FrameKind::Ack, bytes };
        Some(self.record_frame(frame, None))
    }

    /// Returns the acknowledgements that are owed to radio neighbours, and subtracts their length
    /// in a broadcast from `room`.
    pub fn take_acks(&mut self, room: &mut usize) -> Vec<(PeerKey, Ack)> {
        self.take_selected_acks(room, |_, link| link.ack_due_at != NEVER)
    }

    /// Like [`Self::take_acks`], for recent frames that have been acknowledged, but not in `acks`.
    /// In a frame that leaves anyway, a repetition costs far less than the retry that it may save.
    pub fn take_repeated_acks(
        &mut self,
        acks: &[(PeerKey, Ack)],
        room: &mut usize,
    ) -> Vec<(PeerKey, Ack)> {
        let time = self.now - ACK_REPEAT_FRAMES * self.radio.get_full_airtime();
        self.take_selected_acks(room, |key, link| {
            link.has_repeatable_ack(time) && acks.iter().all(|&(other, _)| other != key)
        })
    }

    fn take_selected_acks(
        &mut self,
        room: &mut usize,
        is_selected: impl Fn(PeerKey, &Link) -> bool,
    ) -> Vec<(PeerKey, Ack)> {
        let mut acks = Vec::new();
        for (&key, peer) in self.peers.iter_mut() {
            if key.interface == Interface::Radio
                && *room >= MIN_ACK_BYTES + ID_BYTES
                && is_selected(key, &peer.link)
                && let Some(ack) = take_ack(&mut peer.link, self.now, self.radio, *room - ID_BYTES)
            {
                *room = room.saturating_sub(1 + get_encoded_size(&(key.id, &ack)));
                acks.push((key, ack));
            }
        }
        acks
    }

    pub fn handle_ack(&mut self, arrival: Arrival, ack: &Ack) {
        let Some(peer) = self.peers.get_mut(&arrival.peer) else { return };
        let medium = select_medium(self.radio, self.backbone, arrival.peer.interface);
        let (flights, has_sample) = peer.link.handle_ack(self.now, medium, ack);
        if let (true, Some(session)) = (has_sample, &mut peer.session) {
            let held_until = (flights[0].stamp + Micros::from(ack.hold_us)).min(self.now);
            session.record_response(held_until, arrival.stamp);
        }
        for flight in flights {
            peer.has_verified_own_session = true;
            peer.record_reached(flight.stamp);
            for copy in flight.copies {
                self.packets.remove(&copy.packet);
            }
        }
    }
}
