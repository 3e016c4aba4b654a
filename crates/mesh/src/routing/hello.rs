//! When hellos are sent, and which links they list.

use rand::{Rng, seq::SliceRandom};
use trackmesh_types::{FrameKind, Interface};
use trackmesh_wire::messages::frame::{Candidacy, Echo, HelloKind, LinkReport};

use super::{density::HelloBudget, hello_schedule::STARTUP_INTERVAL, part::Routing};
use crate::{
    peer::{BEACON_INTERVAL, Peer},
    peer_key::PeerKey,
    time::{LONG_AGO, MILLISECOND, Micros, NEVER, SECOND},
};

/// Beacons start this long after the start of the cycle, when the tracks have passed.
const FIRST_BEACON_PHASE: Micros = 260 * MILLISECOND;
/// Each hop from the sink sends this much later, so one round of beacons crosses the network.
const BEACON_SLOT: Micros = 22 * MILLISECOND;
const BEACON_JITTER: Micros = 10 * MILLISECOND;
const MAX_BEACON_SPREAD: Micros = 150 * MILLISECOND;
/// 2^16 over the golden ratio, which spreads consecutive IDs evenly.
const FIBONACCI_MULTIPLIER: u16 = 40_503;
const MIN_BROADCAST_INTERVAL: Micros = 30 * MILLISECOND;
/// The time between broadcasts while a link changes quickly.
const SAMPLING_INTERVAL: Micros = 110 * MILLISECOND;
const SPARSE_NEIGHBOUR_COUNT: usize = 4;
/// A node sends whole beacons for this long after it had news.
const QUIET_TIME: Micros = 3 * SECOND;
/// Trickle's redundancy constant: the good neighbours whose whole beacons make one superfluous.
const REDUNDANCY_COUNT: usize = 4;

impl Routing<'_> {
    /// Schedules a broadcast for news that must not wait for the next beacon.
    pub fn trigger_hello(&mut self) {
        let time = self.now + self.rng.random_range(MILLISECOND..12 * MILLISECOND);
        let time = time.max(self.routing.schedule.last_broadcast_at + self.routing.schedule.pause);
        self.routing.schedule.triggered_at = self.routing.schedule.triggered_at.min(time);
    }

    pub fn is_hello_imminent(&self) -> bool {
        self.routing.schedule.triggered_at < self.now + STARTUP_INTERVAL
    }

    pub fn schedule_beacon(&mut self) {
        let slot = self.election.sink.hop_count.unwrap_or((self.id.0 % 8) as u8);
        let phase = FIRST_BEACON_PHASE
            + Micros::from(slot) * BEACON_SLOT
            + self.election.sink.upstream_delay
            + self.get_beacon_offset()
            + self.rng.random_range(0..BEACON_JITTER);
        let earliest = self.now + 3 * BEACON_SLOT;
        self.routing.schedule.beacon_at =
            earliest + (phase - self.time.clock.get_phase(earliest)).rem_euclid(BEACON_INTERVAL);
    }

    /// Spreads the beacons of one hop on a channel with collisions. The offset follows from the ID,
    /// so that the interval between a node's beacons stays regular.
    fn get_beacon_offset(&self) -> Micros {
        let sender_count =
            self.radio.access.as_ref().map_or(0, |access| access.neighbour_count + 1);
        let spread =
            (2 * sender_count as Micros * self.radio.get_full_airtime()).min(MAX_BEACON_SPREAD);
        (spread * Micros::from(self.id.0.wrapping_mul(FIBONACCI_MULTIPLIER))) >> u16::BITS
    }

    /// Has the next beacon echo the next neighbour in turn.
    pub fn rotate_echo(&mut self) {
        let now = self.now;
        let last_echoed = self.routing.schedule.last_echoed.0;
        let neighbours = self.peers.iter_mut().filter(|(_, peer)| now - peer.heard_at < SECOND);
        if let Some((key, peer)) =
            neighbours.min_by_key(|(key, _)| key.id.0.wrapping_sub(last_echoed).wrapping_sub(1))
        {
            self.routing.schedule.last_echoed = key.id;
            peer.needs_echo = true;
        }
    }

    pub fn refresh_routes(&mut self) {
        self.routing.routes.refresh(self.now, self.peers);
        self.refresh_advertisements();
    }

    pub fn broadcast_hello(&mut self) {
        let now = self.now;
        let is_urgent = self.is_hello_imminent();
        let frame_kind = if is_urgent { FrameKind::Control } else { FrameKind::Beacon };
        self.routing.schedule.neighbour_count =
            self.peers.values().filter(|peer| now - peer.get_last_activity() < 2 * SECOND).count();
        if is_urgent {
            self.routing.schedule.triggered_hello_at = now;
        }
        // The second beacon of a cycle decides the routes of the next tracks.
        let is_heartbeat = self.sends_heartbeats()
            && self.time.clock.get_phase(now - FIRST_BEACON_PHASE) < BEACON_INTERVAL;
        let mut airtime = 0;
        for _ in 0..self.count_broadcast_copies() {
            self.routing.schedule.sequence = self.routing.schedule.sequence.wrapping_add(1);
            let sequence = self.routing.schedule.sequence;
            let kind = if is_heartbeat {
                HelloKind::Heartbeat { sequence }
            } else {
                HelloKind::Broadcast { sequence }
            };
            airtime += self.send_hello(None, kind, frame_kind);
        }
        let pause = self.get_hello_budget().get_pause(airtime).max(MIN_BROADCAST_INTERVAL);
        let sampling_at =
            if self.has_changing_link() { now + pause.max(SAMPLING_INTERVAL) } else { NEVER };
        let schedule = &mut self.routing.schedule;
        schedule.startup_count = schedule.startup_count.saturating_sub(1);
        (schedule.last_broadcast_at, schedule.pause) = (now, pause);
        schedule.triggered_at = if schedule.startup_count > 0 {
            now + pause.max(STARTUP_INTERVAL)
        } else {
            sampling_at
        };
    }

    /// Returns whether the extent of this node's partition may depend on a link that changes faster
    /// than beacons can measure it.
    fn has_changing_link(&self) -> bool {
        self.election
            .candidacies
            .get_active_candidacy(self.now)
            .is_some_and(|candidacy| candidacy != Candidacy::Global)
            && self.peers.values().any(|peer| peer.is_changing(self.now))
    }

    pub fn get_hello_budget(&self) -> HelloBudget {
        let is_starting = self.routing.schedule.startup_count > 0;
        HelloBudget::new(
            if is_starting { self.peers.len() } else { self.routing.schedule.neighbour_count },
            self.radio,
        )
    }

    /// Returns whether enough neighbours repeat the same routes for this node to leave them out of
    /// every second beacon. As in Trickle (RFC 6206), any news ends that for a while.
    pub fn sends_heartbeats(&self) -> bool {
        let is_good = |peer: &&Peer| peer.is_usable(self.now) && peer.get_quality() > 0.5;
        let count_full = || {
            self.peers
                .iter()
                .filter(|(key, peer)| is_good(peer) && !peer.sends_heartbeats && key.id < self.id)
                .count()
        };
        self.now - self.routing.schedule.triggered_hello_at > QUIET_TIME
            && !self.is_hub()
            && count_full() >= REDUNDANCY_COUNT
    }

    /// Returns whether this node is the origin of a route.
    fn is_hub(&self) -> bool {
        self.election.sink.role.is_some()
            || self.routing.advertisements.get(self.id).is_some_and(|own| own.content.is_some())
    }

    /// Returns the echoes and the link reports of a hello for `receiver`, or for all radio neighbours.
    pub fn list_links(&mut self, receiver: Option<PeerKey>) -> (Vec<Echo>, Vec<LinkReport>) {
        let (now, own_id, budget, is_hub) =
            (self.now, self.id, self.get_hello_budget(), self.is_hub());
        let is_listed = |key: PeerKey, peer: &Peer| match receiver {
            Some(only) => only == key,
            None if key.interface != Interface::Radio => false,
            None => {
                // A peer at the edge of a crowd has few links to choose from, and keeps them all.
                let is_needed = peer.neighbour_ids.len() < budget.get_link_count() / 2
                    && (peer.needs_echo || now - peer.reached_at < LinkReport::MAX_AGE);
                budget.includes_link(own_id, key.id)
                    || is_hub
                    || is_needed
                    || now - peer.hub_at < LinkReport::MAX_AGE
            }
        };
        let mut peers: Vec<_> =
            self.peers.iter_mut().filter(|(key, peer)| is_listed(**key, peer)).collect();
        let mut links: Vec<_> =
            peers.iter().filter_map(|(key, peer)| peer.make_link_report(now, key.id)).collect();
        links.sort_unstable_by_key(|report| report.node);
        let max_echo_count = if is_hub { usize::MAX } else { budget.get_echo_count() };
        if peers.len() > max_echo_count {
            // An answer completes a handshake, while a challenge only starts one.
            peers.shuffle(self.rng);
            peers.sort_by_key(|(_, peer)| (peer.hub_at == LONG_AGO, !peer.needs_echo));
        }
        let echoes = peers.into_iter().flat_map(|(key, peer)| peer.take_echoes(now, key.id));
        (echoes.take(max_echo_count).collect(), links)
    }

    /// With few good neighbours, nobody else makes up for a lost broadcast.
    pub fn count_broadcast_copies(&self) -> usize {
        let good_peers =
            self.peers.values().filter(|peer| peer.is_usable(self.now) && peer.get_quality() > 0.3);
        if self.routing.schedule.startup_count == 0 && good_peers.count() <= SPARSE_NEIGHBOUR_COUNT
        {
            2
        } else {
            1
        }
    }

    /// Sends a unicast hello, which echoes the peer's last frame.
    pub fn greet_peer(&mut self, key: PeerKey, kind: HelloKind) {
        let peer = self.peers.entry(key).or_default();
        peer.needs_echo = true;
        peer.greeted_at = self.now;
        self.send_hello(Some(key), kind, FrameKind::Control);
    }
}
