//! Sends and receives the acknowledgements of all links.

use trackmesh_types::{Frame, FrameKind, Interface};

use super::{receive::Arrival, transmit::Transmitter};
use crate::{
    medium::select_medium,
    peer_key::PeerKey,
    records::{Ack, Record, encode_into},
    time::{Micros, NEVER},
};

/// The longest encodings of an acknowledgement of one frame, of each further stamp, and of the ID
/// that it has in a broadcast.
const MIN_ACK_BYTES: usize = 11;
const STAMP_BYTES: usize = 5;
const ID_BYTES: usize = 3;

impl Transmitter<'_> {
    /// Appends what is owed to the peer of `key`, if `body` then has at most `capacity` bytes.
    pub(super) fn append_ack(&mut self, key: PeerKey, capacity: usize, body: &mut Vec<u8>) {
        let Some(link) = self.peers.get_mut(&key).map(|peer| &mut peer.link) else { return };
        let room = capacity - body.len();
        if room >= MIN_ACK_BYTES || body.is_empty() {
            if let Some(ack) =
                link.make_ack(self.now, 1 + room.saturating_sub(MIN_ACK_BYTES) / STAMP_BYTES)
            {
                encode_into(body, &Record::Ack(ack));
                link.record_sent_ack(self.now, self.radio.get_ack_repeat_delay(self.now));
            } else if link.ack_due_at != NEVER {
                link.clear_acks();
            }
        }
    }

    /// Acknowledges the frames of all radio neighbours in one broadcast, if several of them wait.
    /// That occupies all radios in reach, as any frame does on a shared channel.
    pub(super) fn make_block_ack(&mut self, due_link: PeerKey) -> Option<Frame> {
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
        let (capacity, mut body) = (self.radio.get_body_capacity(), Vec::new());
        for key in self.active_links.iter().filter(|key| key.interface == Interface::Radio) {
            let Some(room) = capacity.checked_sub(body.len() + MIN_ACK_BYTES + ID_BYTES) else {
                break;
            };
            let Some(peer) = self.peers.get_mut(key) else { continue };
            if let Some(ack) = peer.link.make_ack(self.now, 1 + room / STAMP_BYTES) {
                encode_into(&mut body, &Record::AckFor(key.id, ack));
                peer.link.record_sent_ack(self.now, self.radio.get_ack_repeat_delay(self.now));
            }
        }
        if body.is_empty() {
            return None;
        }
        let bytes = self.seal_body(Interface::Radio, None, false, &body);
        let frame =
            Frame { interface: Interface::Radio, receiver: None, kind: FrameKind::Ack, bytes };
        Some(self.record_frame(frame, None))
    }

    pub(super) fn handle_ack(&mut self, arrival: Arrival, ack: &Ack) {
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
