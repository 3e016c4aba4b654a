//! Records the frames that await acknowledgements, and tests their links before the next cycle.

use smallvec::SmallVec;
use trackmesh_types::Interface;
use trackmesh_wire::messages::frame::Target;

use super::{
    link::{Flight, PacketCopy},
    transmit::Transmitter,
};
use crate::{
    Priority,
    peer::BEACON_INTERVAL,
    peer_key::PeerKey,
    time::{Micros, NEVER, SECOND},
};

/// The tests of links start this many idle timeouts before a cycle, so that they end in time.
const LINK_TEST_TIMEOUTS: Micros = 4;

impl Transmitter<'_> {
    /// Records that the frame which was sealed last awaits an acknowledgement. It completes a body
    /// of `body_bytes`, of which one frame holds at most `segment_bytes`.
    pub fn start_flight(
        &mut self,
        key: PeerKey,
        (body_bytes, segment_bytes): (usize, usize),
        copies: SmallVec<[PacketCopy; 2]>,
    ) {
        let medium = self.get_medium(key.interface);
        let (airtime, departed_at) =
            (medium.get_airtime(body_bytes), medium.get_departure_time(self.now));
        let Some(link) = self.peers.get_mut(&key).map(|peer| &mut peer.link) else { return };
        let tracks =
            (copies.first().and_then(|copy| self.packets.get(&copy.packet))).filter(|packet| {
                packet.header.priority == Priority::Tracks && key.interface == Interface::Radio
            });
        if let Some(packet) = tracks {
            self.radio.record_track_airtime(airtime);
            link.probes
                .record_tracks(self.now, matches!(packet.header.target, Target::Sink { .. }));
            let lead_time = (self.radio.get_idle_timeout() * LINK_TEST_TIMEOUTS).min(SECOND / 4);
            *self.link_test_at = self.now + SECOND - self.clock.get_phase(self.now + lead_time);
        }
        let is_urgent = tracks.is_some();
        let has_backup_hop = (copies.iter())
            .any(|copy| self.packets.get(&copy.packet).is_some_and(|it| it.backup_hop.is_some()));
        let answer_delay = (self.radio.access.as_ref()).map_or(0, |access| {
            access.get_answer_delay(self.radio.get_round_trip(), has_backup_hop)
        });
        link.add_flight(Flight {
            stamp: self.session.last_stamp,
            departed_at,
            airtime,
            body_bytes: segment_bytes,
            is_urgent,
            answer_delay,
            copies,
        });
    }

    pub fn start_link_tests(&mut self) {
        if self.now < *self.link_test_at {
            return;
        }
        *self.link_test_at = NEVER;
        // All nodes test at once, so on a contended channel probes time out and prompt further ones.
        if self.radio.is_saturated || self.radio.is_shared() {
            return;
        }
        for (&key, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.is_usable(self.now)) {
            peer.link.start_test(self.now, self.now - peer.heard_at > BEACON_INTERVAL);
            self.active_links.extend(peer.link.probes.is_testing().then_some(key));
        }
    }
}
