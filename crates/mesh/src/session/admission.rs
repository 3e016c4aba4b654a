//! Opens frames, and verifies the sessions of their senders.

use trackmesh_types::{Interface, NodeId};
use trackmesh_wire::messages::frame::{Echo, Record};

use super::{
    arrival::Arrival,
    seal::{Header, OpenError},
    state::SessionState,
};
use crate::{
    counters::Counters,
    event::{PartEvent, PartEvents},
    peer::Receipt,
    peer_key::PeerKey,
    routing::routes::Peers,
    time::{LONG_AGO, Micros, SECOND, state::get_peer_time},
    transport::medium::{Medium, select_medium},
};

const MAX_PEERS: usize = 2048;
/// An echo verifies a session only if it names a frame that is at most this old.
const MAX_ECHO_AGE: Micros = 3 * SECOND;

pub enum Admission {
    Accepted(Arrival),
    /// The session of `peer` needs a handshake. `is_for_all`: the frame addresses no one node.
    Unverified {
        peer: PeerKey,
        is_for_all: bool,
    },
    /// The frame may be a replay.
    Rejected,
}

/// Decides which frames are authentic and fresh.
pub struct Admitter<'a> {
    pub id: NodeId,
    pub now: Micros,
    pub session: &'a mut SessionState,
    pub peers: &'a mut Peers,
    pub radio: &'a mut Medium,
    pub backbone: &'a mut Option<Medium>,
    pub counters: &'a mut Counters,
    pub events: &'a mut PartEvents,
}

impl Admitter<'_> {
    /// Returns the header and the plain body of an authentic frame of another node.
    pub fn receive_frame(
        &mut self,
        interface: Interface,
        bytes: &[u8],
    ) -> Option<(Header, Vec<u8>)> {
        let count_rejection = |counter: &mut u64| {
            *counter += 1;
            None
        };
        self.counters.frames_received += 1;
        if interface == Interface::Radio {
            self.radio.record_reception(bytes.len());
        }
        let has_interface = interface == Interface::Radio || self.backbone.is_some();
        let (header, body) = match self.open_frame(interface, bytes) {
            Ok(opened) if has_interface => opened,
            Ok(_) | Err(OpenError::Foreign) => {
                return count_rejection(&mut self.counters.frames_foreign);
            }
            Err(OpenError::Truncated) => {
                return count_rejection(&mut self.counters.frames_truncated);
            }
            Err(OpenError::UnknownSession) => {
                return count_rejection(&mut self.counters.frames_unverified);
            }
            Err(OpenError::UnknownKey(sender)) => {
                self.session.key_mismatches.record_frame(self.now, interface, sender);
                return count_rejection(&mut self.counters.frames_foreign);
            }
            // One in 256 other keys has the same fingerprint byte.
            Err(OpenError::Forged(sender)) => {
                self.session.key_mismatches.record_frame(self.now, interface, sender);
                return count_rejection(&mut self.counters.frames_forged);
            }
        };
        // A broadcast can come back to its sender.
        ((header.sender, header.session) != (self.id, self.session.id)).then_some((header, body))
    }

    pub fn open_frame(
        &self,
        interface: Interface,
        bytes: &[u8],
    ) -> Result<(Header, Vec<u8>), OpenError> {
        self.session.sealer.open(self.id, interface, bytes, |sender| {
            let session = self.peers.get(&PeerKey::on_radio(sender))?.session.as_ref()?;
            Some((session.id, self.now + session.offset.lower))
        })
    }

    pub fn admit_frame(&mut self, header: &Header, records: &[Record]) -> Admission {
        let (now, key) = (self.now, PeerKey { id: header.sender, interface: header.interface });
        if self.peers.len() >= MAX_PEERS && !self.peers.contains_key(&key) {
            self.counters.frames_unverified += 1;
            return Admission::Rejected;
        }
        let echo = self.find_own_echo(records);
        let receipt = Receipt { session: header.session, stamp: header.stamp, received_at: now };
        let peer = self.peers.entry(key).or_default();
        let mut is_duplicate_id = header.sender == self.id;
        if !peer.has_session(header.session) {
            if peer.is_from_retired_session(header) {
                self.counters.frames_replayed += 1;
                return Admission::Rejected;
            }
            // A late frame of a previous boot can echo only frames from before the current session.
            let verified_at = peer.session.as_ref().map_or(LONG_AGO, |session| session.verified_at);
            if echo.is_none_or(|echo| echo.stamp < verified_at.max(now - MAX_ECHO_AGE)) {
                peer.unverified_receipt = Some(receipt);
                self.counters.frames_unverified += 1;
                let is_addressed =
                    |record: &Record| matches!(record, Record::Section(id, _) if *id == self.id);
                let is_for_all = header.receiver.is_none() && !records.iter().any(is_addressed);
                return Admission::Unverified { peer: key, is_for_all };
            }
            is_duplicate_id |= peer.start_session(now, header);
        }
        let old_time = get_peer_time(peer);
        let Some(session) = peer.session.as_mut() else { return Admission::Rejected };
        let has_stood_still = session.shows_suspension(now, header.stamp);
        let Some(lateness) = session.accept_frame(now, header.stamp) else {
            self.counters.frames_replayed += 1;
            return Admission::Rejected;
        };
        if let Some(echo) = echo {
            let echoed_at = (echo.stamp + Micros::from(echo.hold_us)).min(now);
            session.record_response(echoed_at, header.stamp);
            select_medium(self.radio, self.backbone, key.interface)
                .record_echo(now, now - echoed_at);
            peer.echo_round_trip = now - echoed_at;
        }
        let sent_at = session.to_earliest_time(header.stamp).min(now);
        let suspension = old_time.filter(|_| has_stood_still).zip(get_peer_time(peer));
        if let Some((before, after)) = suspension {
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
        if sent_at > peer.heard_at {
            (peer.heard_at, peer.heard_delay) = (sent_at, now - sent_at);
        }
        peer.has_verified_own_session |= header.is_short;
        let is_broadcast = header.receiver.is_none();
        if !is_broadcast && let Some(lost_count) = peer.take_lost_beacon_count(sent_at) {
            self.events.push_back(PartEvent::BroadcastsLost(lost_count));
        }
        if let Some((before, after)) = suspension {
            self.events.push_back(PartEvent::Suspension { peer: key, before, after });
        }
        if is_duplicate_id {
            self.record_duplicate_id(header.sender);
        }
        if header.sender == self.id {
            return Admission::Rejected;
        }
        Admission::Accepted(Arrival {
            peer: key,
            is_broadcast,
            stamp: header.stamp,
            sent_at,
            lateness,
        })
    }

    /// Finds the echo of a frame that this node has sent in its current session.
    fn find_own_echo(&self, records: &[Record]) -> Option<Echo> {
        let is_own = |echo: &&Echo| {
            (echo.node, echo.session) == (self.id, self.session.id)
                && (0..=self.session.last_stamp).contains(&echo.stamp)
        };
        records.iter().find_map(|record| match record {
            Record::Hello(hello) => hello.echoes.iter().find(is_own).copied(),
            _ => None,
        })
    }

    pub fn record_duplicate_id(&mut self, id: NodeId) {
        self.counters.duplicate_ids_detected +=
            u64::from(!self.session.is_duplicate_id(self.now, id));
        self.session.duplicate_ids.insert(id, self.now);
    }
}
