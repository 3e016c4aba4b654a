//! When hellos are sent, what they hold, and what a node learns from them.

use rand::Rng;
use smallvec::SmallVec;
use trackmesh_types::{FrameKind, GeoPoint, Interface, NodeId};

use super::{
    Mesh,
    receive::{Arrival, MAX_LATENESS},
};
use crate::{
    MAX_BEACON_PAYLOAD_BYTES,
    medium::QueueProfile,
    peer::{BEACON_INTERVAL, HOP_COST, Peer, PeerKey},
    records::{
        Cost, Hello, HelloKind, NodeState, Record, RouteRecord, RouteRole, encode_into,
        get_encoded_size,
    },
    routes::{Path, RouteKind},
    time::{LONG_AGO, MILLISECOND, Micros, NEVER, SECOND, decode_age},
};

/// Beacons start this long after the start of the cycle, when the tracks have passed.
const FIRST_BEACON_PHASE: Micros = 260 * MILLISECOND;
/// Each hop from the sink sends this much later, so one round of beacons crosses the network.
const BEACON_SLOT: Micros = 22 * MILLISECOND;
const BEACON_JITTER: Micros = 10 * MILLISECOND;
/// A new node sends this many broadcasts in quick succession, to verify its neighbours.
const STARTUP_HELLO_COUNT: u8 = 5;
const STARTUP_INTERVAL: Micros = 50 * MILLISECOND;
const MIN_BROADCAST_INTERVAL: Micros = 30 * MILLISECOND;
/// The least time between two unicast hellos that no verified request has asked for.
const MIN_GREETING_INTERVAL: Micros = 40 * MILLISECOND;
const SPARSE_NEIGHBOUR_COUNT: usize = 4;
const PEER_LIFETIME: Micros = 60 * SECOND;
const MAX_NEIGHBOUR_IDS: usize = 256;
/// The record tag, the kind and the lengths of the three lists.
const HELLO_OVERHEAD_BYTES: usize = 12;

pub struct HelloSchedule {
    beacon_at: Micros,
    /// The next broadcast outside the beacon schedule.
    triggered_at: Micros,
    pub advertise_at: Micros,
    last_broadcast_at: Micros,
    sequence: u8,
    startup_count: u8,
    /// The neighbour whose frame the last beacon echoed. Echoes keep the clock bounds tight.
    last_echoed: NodeId,
    last_beacon_cycle: i64,
}

impl HelloSchedule {
    pub fn new(now: Micros, rng: &mut impl Rng) -> Self {
        Self {
            beacon_at: now + rng.random_range(300..500) * MILLISECOND,
            triggered_at: now + rng.random_range(0..STARTUP_INTERVAL / 2),
            advertise_at: NEVER,
            last_broadcast_at: LONG_AGO,
            sequence: 0,
            startup_count: STARTUP_HELLO_COUNT,
            last_echoed: NodeId(0),
            last_beacon_cycle: 0,
        }
    }

    pub fn get_next_deadline(&self) -> Micros {
        self.beacon_at.min(self.triggered_at).min(self.advertise_at)
    }
}

/// The neighbour that vouches for a claim or a route.
#[derive(Clone, Copy)]
pub struct Witness {
    pub link: Path,
    sent_at: Micros,
    two_way_time: Micros,
}

impl Witness {
    fn new(now: Micros, arrival: Arrival, peer: &Peer) -> Self {
        let link = Path::to_neighbour(now, arrival.peer.id, peer);
        Self { link, sent_at: arrival.sent_at, two_way_time: peer.get_two_way_time() }
    }

    /// Returns when a node that the neighbour confirmed `age_ms` ago was last joined to this one.
    pub fn get_confirmation_time(self, age_ms: u16) -> Micros {
        (self.sent_at - decode_age(age_ms)).min(self.two_way_time)
    }
}

/// Sending.
impl Mesh {
    /// Schedules a broadcast for news that must not wait for the next beacon.
    pub(super) fn trigger_hello(&mut self) {
        let time = self.now + self.rng.random_range(MILLISECOND..12 * MILLISECOND);
        let time = time.max(self.schedule.last_broadcast_at + MIN_BROADCAST_INTERVAL);
        self.schedule.triggered_at = self.schedule.triggered_at.min(time);
    }

    /// Returns when a node without a fresh sink next asks for one. With many neighbours one
    /// question is almost surely answered, and each costs many wake-ups.
    pub(super) fn get_next_question_time(&self) -> Micros {
        let interval = 60 * MILLISECOND + 8 * MILLISECOND * self.peers.len() as Micros;
        self.schedule.last_broadcast_at + interval
    }

    pub(super) fn run_hello_timers(&mut self) {
        let is_triggered = self.now >= self.schedule.triggered_at;
        let is_beacon_due = self.now >= self.schedule.beacon_at;
        if is_beacon_due {
            self.run_maintenance();
        }
        if self.now >= self.schedule.advertise_at {
            self.schedule.advertise_at = NEVER;
            self.broadcast_advertisements();
        }
        if is_triggered || is_beacon_due {
            self.broadcast_hello();
        }
        if is_beacon_due {
            self.schedule_beacon();
        }
    }

    fn schedule_beacon(&mut self) {
        let slot = self.sink.hop_count.unwrap_or((self.id.0 % 8) as u8);
        let phase = FIRST_BEACON_PHASE
            + Micros::from(slot) * BEACON_SLOT
            + self.rng.random_range(0..BEACON_JITTER);
        let earliest = self.now + 3 * BEACON_SLOT;
        self.schedule.beacon_at =
            earliest + (phase - self.clock.get_phase(earliest)).rem_euclid(BEACON_INTERVAL);
    }

    /// Expires and smooths state, once a beacon interval.
    fn run_maintenance(&mut self) {
        let now = self.now;
        self.peers.retain(|_, peer| {
            peer.link.decay(now);
            now - peer.get_last_activity() < PEER_LIFETIME || !peer.link.is_idle()
        });
        self.reverse_paths.remove_expired(now);
        self.reassembler.remove_expired(now);
        self.remove_expired_packets();
        self.duplicate_ids.retain(|_, seen_at| now - *seen_at < PEER_LIFETIME);
        self.update_clock();
        let cycle = self.get_cycle();
        if std::mem::replace(&mut self.schedule.last_beacon_cycle, cycle) != cycle {
            self.radio.finish_cycle();
        }
        let last_echoed = self.schedule.last_echoed.0;
        let neighbours = self.peers.iter_mut().filter(|(_, peer)| now - peer.heard_at < SECOND);
        if let Some((key, peer)) =
            neighbours.min_by_key(|(key, _)| key.id.0.wrapping_sub(last_echoed).wrapping_sub(1))
        {
            self.schedule.last_echoed = key.id;
            peer.needs_echo = true;
        }
    }

    fn broadcast_hello(&mut self) {
        self.routes.refresh(self.now, &self.peers);
        self.refresh_advertisements();
        self.update_sink();
        let is_urgent = self.schedule.triggered_at < self.now + STARTUP_INTERVAL;
        let schedule = &mut self.schedule;
        schedule.startup_count = schedule.startup_count.saturating_sub(1);
        schedule.last_broadcast_at = self.now;
        schedule.triggered_at =
            if schedule.startup_count > 0 { self.now + STARTUP_INTERVAL } else { NEVER };
        for _ in 0..self.count_broadcast_copies() {
            self.schedule.sequence = self.schedule.sequence.wrapping_add(1);
            let kind = HelloKind::Broadcast { sequence: self.schedule.sequence };
            self.send_hello(
                None,
                kind,
                if is_urgent { FrameKind::Control } else { FrameKind::Beacon },
            );
        }
        self.update_sink();
    }

    /// With few good neighbours, nobody else makes up for a lost broadcast.
    pub(super) fn count_broadcast_copies(&self) -> usize {
        let good_peers =
            self.peers.values().filter(|peer| peer.is_usable(self.now) && peer.get_quality() > 0.3);
        if self.schedule.startup_count == 0 && good_peers.count() <= SPARSE_NEIGHBOUR_COUNT {
            2
        } else {
            1
        }
    }

    /// Sends a unicast hello, which echoes the peer's last frame.
    pub(super) fn greet_peer(&mut self, key: PeerKey, kind: HelloKind) {
        let peer = self.peers.entry(key).or_default();
        peer.needs_echo = true;
        peer.greeted_at = self.now;
        self.send_hello(Some(key), kind, FrameKind::Control);
    }

    /// Sends a hello to `receiver` or to all radio neighbours, in as many frames as it takes.
    fn send_hello(&mut self, receiver: Option<PeerKey>, kind: HelloKind, frame_kind: FrameKind) {
        let now = self.now;
        let interface = receiver.map_or(Interface::Radio, |key| key.interface);
        let (mut echoes, mut links) = (Vec::new(), Vec::new());
        let is_listed =
            |key: &PeerKey| receiver.map_or(key.interface == interface, |only| only == *key);
        for (key, peer) in self.peers.iter_mut().filter(|(key, _)| is_listed(key)) {
            echoes.extend(peer.take_echoes(now, key.id));
            links.extend(peer.make_link_report(now, key.id));
        }
        let mut routes =
            if interface == Interface::Radio { self.make_route_records() } else { Vec::new() };
        let capacity = self.get_medium(interface).get_body_capacity();
        let mut bodies = SmallVec::<[Vec<u8>; 1]>::new();
        let (mut kind, mut state) = (kind, Some(self.make_node_state()));
        loop {
            let mut room = capacity.saturating_sub(HELLO_OVERHEAD_BYTES + get_encoded_size(&state));
            let hello = Hello {
                kind: std::mem::replace(&mut kind, HelloKind::Statement),
                state: state.take(),
                echoes: take_fitting(&mut echoes, &mut room),
                links: take_fitting(&mut links, &mut room),
                routes: take_fitting(&mut routes, &mut room),
            };
            if hello.state.is_none()
                && hello.echoes.len() + hello.links.len() + hello.routes.len() == 0
            {
                break;
            }
            let mut body = Vec::with_capacity(capacity - room);
            encode_into(&mut body, &Record::Hello(hello));
            bodies.push(body);
        }
        drop(state);
        for body in bodies {
            self.queue_control_frame(interface, receiver.map(|key| key.id), frame_kind, &body);
        }
    }

    fn make_node_state(&self) -> NodeState<'_> {
        NodeState {
            time_offset: self.clock.offset,
            is_time_confirmed: self.clock.is_confirmed,
            position: self.position.map(Into::into),
            queue_profile: self.radio.queue_profile.encode(),
            is_sink: self.is_sink(),
            claims: self.election.make_records(self.now),
            payload: &self.beacon_payload,
        }
    }

    fn make_route_records(&self) -> Vec<RouteRecord> {
        let own_record = self.sink.role.map(|role| self.make_own_route_record(role));
        let anchors = self
            .routes
            .iter(RouteKind::Anchor)
            .filter(|(_, route)| self.is_anchor_role(route.role));
        let anchors = anchors.filter_map(|(origin, route)| route.make_record(self.now, origin));
        let mut records: Vec<_> =
            own_record.into_iter().chain(anchors).chain(self.make_advertiser_records()).collect();
        // A packet that a busy node relays waits for about a quarter of that node's load.
        let load_cost = self.to_cost(self.radio.load / 4).min((3 * HOP_COST).into()) as Cost;
        for record in records.iter_mut().filter(|record| record.origin != self.id) {
            record.cost = record.cost.saturating_add(load_cost);
        }
        records
    }

    pub(super) fn make_own_route_record(&self, role: RouteRole) -> RouteRecord {
        RouteRecord { origin: self.id, age_ms: 0, cost: 0, hop_count: 0, role }
    }

    /// Returns whether routes to a node with `role` cross the whole network. Those to a radar do
    /// so only while its claim stands.
    fn is_anchor_role(&self, role: RouteRole) -> bool {
        match role {
            RouteRole::Advertiser { .. } => false,
            RouteRole::PartialGateway { root, is_replica: false, .. } => {
                self.election.has_claim_of(root)
            }
            _ => true,
        }
    }
}

/// Removes items from the end of `items` while their encodings fit in `room` bytes.
fn take_fitting<T: serde::Serialize>(items: &mut Vec<T>, room: &mut usize) -> Vec<T> {
    let fits = |item: &&T| {
        room.checked_sub(get_encoded_size(item)).inspect(|&rest| *room = rest).is_some()
    };
    let count = items.iter().rev().take_while(fits).count();
    items.split_off(items.len() - count)
}

/// Receiving.
impl Mesh {
    pub(super) fn handle_hello(&mut self, arrival: Arrival, hello: Hello) {
        let Some(peer) = self.peers.get_mut(&arrival.peer) else { return };
        if let HelloKind::Broadcast { sequence } = hello.kind {
            peer.record_broadcast(sequence);
            peer.neighbour_ids.clear();
        }
        for report in &hello.links {
            if report.node == self.id {
                peer.record_link_report(arrival.sent_at, report);
            } else if report.reception > 160 && peer.neighbour_ids.len() < MAX_NEIGHBOUR_IDS {
                peer.neighbour_ids.push(report.node);
            }
        }
        let is_newest =
            peer.last_receipt.is_some_and(|last| last.stamp - arrival.stamp < BEACON_INTERVAL / 2);
        if let Some(state) = hello.state.as_ref().filter(|_| is_newest) {
            peer.offers.clear();
            peer.position = state.position.map(GeoPoint::from);
            peer.payload.clear();
            peer.payload.extend(state.payload.iter().take(MAX_BEACON_PAYLOAD_BYTES));
            peer.time_offset = Some(state.time_offset.clamp(LONG_AGO, NEVER));
            peer.is_time_confirmed = state.is_time_confirmed;
            peer.served_claim =
                state.claims.first().filter(|_| state.is_sink).map(|record| record.claim);
            if arrival.peer.interface == Interface::Radio {
                peer.link.peer_queue = QueueProfile::decode(&state.queue_profile);
            }
        }
        let needs_echo = peer.needs_echo;
        if peer.is_usable(self.now) {
            self.learn_from_hello(arrival, &hello);
        }
        let is_requested =
            hello.kind == HelloKind::Request || (needs_echo && !arrival.is_broadcast);
        if is_requested && arrival.lateness < MAX_LATENESS {
            self.greet_peer(arrival.peer, HelloKind::Statement);
        } else if arrival.lateness >= MAX_LATENESS {
            self.offer_greeting(arrival.peer, HelloKind::Request);
        } else if arrival.is_broadcast {
            self.compare_sinks(arrival.peer, &hello, HelloKind::Statement);
        }
    }

    fn learn_from_hello(&mut self, arrival: Arrival, hello: &Hello) {
        let mut has_news = arrival.peer.interface == Interface::Backbone;
        if let Some(state) = &hello.state {
            let witness = Witness::new(self.now, arrival, &self.peers[&arrival.peer]);
            for record in &state.claims {
                let confirmed_at = witness.get_confirmation_time(record.age_ms);
                has_news |= self.election.confirm(
                    self.now,
                    record.claim,
                    confirmed_at,
                    record.is_established,
                );
            }
            if state.is_time_confirmed && !self.clock.is_confirmed {
                self.update_clock();
            }
        }
        if self.learn_routes(arrival, &hello.routes) {
            self.trigger_hello();
            has_news = true;
        }
        if has_news {
            self.update_sink();
        }
    }

    /// Returns whether an anchor has appeared or has changed its role.
    fn learn_routes(&mut self, arrival: Arrival, records: &[RouteRecord]) -> bool {
        let Some(witness) = self.add_offers(arrival, records) else { return false };
        let mut has_news = false;
        let own_id = self.id;
        for record in records.iter().filter(|record| record.origin != own_id && record.is_valid()) {
            let confirmed_at = witness.get_confirmation_time(record.age_ms);
            if matches!(record.role, RouteRole::Advertiser { .. }) {
                if self.add_advertiser_record(witness, record) {
                    self.request_advertisement(arrival.peer, record.origin);
                }
            } else if self.is_anchor_role(record.role) {
                has_news |= self.routes.add_record(self.now, witness.link, record, confirmed_at);
            }
        }
        has_news
    }

    /// Notes that the sender offers these routes. Returns `None` if its link cannot be used.
    pub(super) fn add_offers(
        &mut self,
        arrival: Arrival,
        records: &[RouteRecord],
    ) -> Option<Witness> {
        let peer = self.peers.get_mut(&arrival.peer)?;
        if arrival.peer.interface != Interface::Radio || !peer.is_usable(self.now) {
            return None;
        }
        records
            .iter()
            .filter(|record| record.is_valid())
            .for_each(|record| peer.offers.insert(record));
        Some(Witness::new(self.now, arrival, peer))
    }

    /// Starts the handshake at once if it is urgent. Otherwise the next beacon starts it.
    pub(super) fn handle_unverified_frame(
        &mut self,
        key: PeerKey,
        is_broadcast: bool,
        records: &[Record],
    ) {
        if !is_broadcast {
            self.offer_greeting(key, HelloKind::Request);
        } else if let Some(Record::Hello(hello)) = records.first().filter(|_| key.id != self.id) {
            self.compare_sinks(key, hello, HelloKind::Request);
        }
    }

    /// Answers a broadcast whose sender lacks this node's sink, or has one that this node lacks.
    fn compare_sinks(&mut self, key: PeerKey, hello: &Hello, answer_kind: HelloKind) {
        let Some(state) = &hello.state else { return };
        let their_claim = self.election.find_fresh_record(&state.claims);
        if their_claim > self.election.get_fresh_claim(self.now) {
            // The claim was not taken over because the link is not known to work both ways.
            let two_way_time =
                self.peers.get(&key).map_or(LONG_AGO, |peer| peer.get_two_way_time());
            if self.now - two_way_time > BEACON_INTERVAL {
                self.offer_greeting(key, HelloKind::Request);
            }
        } else if their_claim < self.election.get_fresh_claim(self.now + 150 * MILLISECOND)
            && self.schedule.triggered_at > self.now + STARTUP_INTERVAL
        {
            self.offer_greeting(key, answer_kind);
        }
    }

    fn offer_greeting(&mut self, key: PeerKey, kind: HelloKind) {
        if self
            .peers
            .get(&key)
            .is_some_and(|peer| self.now - peer.greeted_at >= MIN_GREETING_INTERVAL)
        {
            self.greet_peer(key, kind);
        }
    }
}
