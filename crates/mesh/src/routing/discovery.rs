//! What a node learns from the hellos of its neighbours, and which of them it answers.

use rand::Rng;
use trackmesh_types::{GeoPoint, Interface};
use trackmesh_wire::messages::frame::{
    Hello, HelloKind, NodeState, Record, RouteRecord, RouteRole,
};

use super::{offers::is_valid_route, part::Routing, routes::Path};
use crate::{
    MAX_BEACON_PAYLOAD_BYTES,
    peer::{BEACON_INTERVAL, Peer},
    peer_key::PeerKey,
    session::{
        arrival::{Arrival, MAX_LATENESS},
        peer_session::MIN_SUSPENSION,
    },
    time::{LONG_AGO, MILLISECOND, Micros, NEVER, SECOND, clock::convert_cycle_offset, decode_age},
    transport::medium::QueueProfile,
};

/// The least time between two unicast hellos that no verified request has asked for.
const MIN_GREETING_INTERVAL: Micros = 40 * MILLISECOND;
/// Bounds the time by which congestion postpones the detection of a failure.
const MAX_HELLO_DELAY: Micros = 2 * SECOND;
const MAX_NEIGHBOUR_IDS: usize = 256;

/// The neighbour that vouches for a candidacy or a route.
#[derive(Clone, Copy)]
pub struct Witness {
    pub link: Path,
    sent_at: Micros,
    two_way_time: Micros,
}

impl Witness {
    pub fn new(now: Micros, arrival: Arrival, peer: &Peer) -> Self {
        let link = Path::to_neighbour(now, arrival.peer.id, peer);
        Self { link, sent_at: arrival.sent_at, two_way_time: peer.get_two_way_time() }
    }

    /// Returns when a node that the neighbour confirmed `age_ms` ago was last joined to this one.
    pub fn get_confirmation_time(self, age_ms: u16) -> Micros {
        (self.sent_at - decode_age(age_ms)).min(self.two_way_time)
    }
}

impl Routing<'_> {
    /// Updates the peer that has sent `hello`. Returns its state, unless a newer one has arrived.
    pub fn record_hello<'h>(
        &mut self,
        arrival: Arrival,
        hello: &'h Hello<'h>,
    ) -> Option<&'h NodeState<'h>> {
        let peer = self.peers.get_mut(&arrival.peer)?;
        if hello.is_from_hub() {
            peer.hub_at = self.now;
        }
        if let HelloKind::Broadcast { sequence } | HelloKind::Heartbeat { sequence } = hello.kind
            && let Some(lost_count) = peer.record_broadcast(self.now, sequence)
        {
            self.routing.jam_detector.record_broadcast(self.now, lost_count);
        }
        if matches!(hello.kind, HelloKind::Broadcast { .. }) {
            peer.neighbour_ids.clear();
        }
        for report in &hello.links {
            if report.node == self.id {
                peer.record_link_report(arrival.sent_at, report);
            } else if report.get_reception() > 0.625 && peer.neighbour_ids.len() < MAX_NEIGHBOUR_IDS
            {
                peer.neighbour_ids.push(report.node);
            }
        }
        let is_newest =
            peer.last_receipt.is_some_and(|last| last.stamp - arrival.stamp < BEACON_INTERVAL / 2);
        let state = hello.state.as_ref().filter(|_| is_newest)?;
        if !matches!(hello.kind, HelloKind::Heartbeat { .. }) {
            peer.offers.clear();
        }
        peer.sends_heartbeats = state.flags & NodeState::SENDS_HEARTBEATS != 0;
        peer.position = state.position.map(GeoPoint::from);
        if let Some(ends) = self.routing.position.zip(peer.position)
            && arrival.peer.interface == Interface::Radio
        {
            peer.record_length(self.now, ends.into(), &mut self.routing.reach_m);
            if self.radio.has_collisions() {
                peer.update_exposure(self.routing.reach_m);
            }
        }
        peer.payload.clear();
        peer.payload.extend(state.payload.iter().take(MAX_BEACON_PAYLOAD_BYTES));
        let time_offset = state.time_offset.clamp(LONG_AGO, NEVER);
        let step = peer.time_offset.replace(time_offset).map_or(0, |old| time_offset - old);
        // The step may only make up for a suspension, and must not count twice.
        if let Some(session) = peer.session.as_mut().filter(|_| step > MIN_SUSPENSION) {
            session.allow_suspension(self.now, arrival.stamp, step);
        }
        peer.cycle_offset = convert_cycle_offset(state.cycle_offset_s);
        peer.time_evidence = state.time_evidence;
        peer.is_time_confirmed = state.is_time_confirmed;
        peer.served_candidacy = state
            .candidacies
            .first()
            .filter(|_| state.flags & NodeState::IS_SINK != 0)
            .map(|record| record.candidacy);
        if arrival.peer.interface == Interface::Radio {
            (peer.load, peer.load_time) = (state.load, self.now);
            peer.track_load = decode_age(state.track_load_ms);
            peer.hello_delay = (decode_age(state.hello_delay_ms)
                + self.radio.queue.get_hello_delay(self.now))
            .min(MAX_HELLO_DELAY);
            peer.path_delay = decode_age(state.path_delay_ms).min(MAX_HELLO_DELAY);
            peer.link.peer_queue = QueueProfile::decode(&state.queue_profile);
        }
        Some(state)
    }

    /// `needs_echo` is that of the peer before this node has reacted to `hello`.
    pub fn answer_hello(&mut self, arrival: Arrival, hello: &Hello, needs_echo: bool) {
        let is_requested =
            hello.kind == HelloKind::Request || (needs_echo && !arrival.is_broadcast);
        if is_requested && arrival.lateness < MAX_LATENESS {
            self.greet_peer(arrival.peer, HelloKind::Statement);
        } else if arrival.lateness >= MAX_LATENESS {
            self.offer_greeting(arrival.peer, HelloKind::Request);
        } else if arrival.is_broadcast {
            self.compare_sinks(arrival.peer, hello, HelloKind::Statement);
        }
    }

    /// Returns whether an anchor has appeared or has changed its role.
    pub fn learn_routes(&mut self, arrival: Arrival, records: &[RouteRecord]) -> bool {
        let Some(witness) = self.add_offers(arrival, records) else { return false };
        let mut has_news = false;
        let own_id = self.id;
        for record in
            records.iter().filter(|record| record.origin != own_id && is_valid_route(record))
        {
            let confirmed_at = witness.get_confirmation_time(record.age_ms);
            if matches!(record.role, RouteRole::Advertiser { .. }) {
                if self.add_advertiser_record(witness, record) {
                    self.request_advertisement(arrival.peer, record.origin);
                }
            } else if self.is_anchor_role(record.role) {
                has_news |=
                    self.routing.routes.add_record(self.now, witness.link, record, confirmed_at);
            }
        }
        has_news
    }

    /// Notes that the sender offers these routes. Returns `None` if its link cannot be used.
    pub fn add_offers(&mut self, arrival: Arrival, records: &[RouteRecord]) -> Option<Witness> {
        let peer = self.peers.get_mut(&arrival.peer)?;
        if arrival.peer.interface != Interface::Radio || !peer.is_usable(self.now) {
            return None;
        }
        records
            .iter()
            .filter(|record| is_valid_route(record))
            .for_each(|record| peer.offers.insert(record));
        Some(Witness::new(self.now, arrival, peer))
    }

    /// Starts the handshake at once if it is urgent. Otherwise the next beacon starts it.
    pub fn handle_unverified_frame(
        &mut self,
        key: PeerKey,
        is_broadcast: bool,
        records: &[Record],
    ) {
        if !is_broadcast {
            self.offer_greeting(key, HelloKind::Request);
        } else if let Some(Record::Hello(hello)) = records.first().filter(|_| key.id != self.id) {
            if hello.is_from_hub() {
                self.peers.entry(key).or_default().hub_at = self.now;
            }
            self.compare_sinks(key, hello, HelloKind::Request);
        }
    }

    /// Answers a broadcast whose sender lacks this node's sink, or has one that this node lacks.
    fn compare_sinks(&mut self, key: PeerKey, hello: &Hello, answer_kind: HelloKind) {
        let Some(state) = &hello.state else { return };
        let their_candidacy = state
            .candidacies
            .iter()
            .filter(|record| record.is_fresh)
            .map(|record| record.candidacy)
            .max();
        if their_candidacy > self.election.candidacies.get_fresh_candidacy(self.now) {
            // The candidacy was not taken over because the link is not known to work both ways.
            if self.peers.get(&key).is_none_or(|peer| !peer.is_two_way(self.now)) {
                self.offer_greeting(key, HelloKind::Request);
            }
        } else if their_candidacy
            < self.election.candidacies.get_fresh_candidacy(self.now + 150 * MILLISECOND)
            && !self.is_hello_imminent()
            // An unsettled node repeats its broadcast. In an election nearly all hellos cross one.
            && !(answer_kind == HelloKind::Statement && self.election.candidacies.is_unsettled(self.now))
        {
            self.offer_greeting(key, answer_kind);
        }
    }

    /// Greets a peer that has not asked for it, unless that would be too often or too many.
    pub fn offer_greeting(&mut self, key: PeerKey, kind: HelloKind) {
        let Some(peer) = self.peers.get(&key) else { return };
        let is_certain = key.interface == Interface::Backbone || self.now - peer.hub_at < SECOND;
        let share = if is_certain { 1.0 } else { self.get_hello_budget().get_answer_share() };
        if self.now - peer.greeted_at
            >= MIN_GREETING_INTERVAL + 4 * self.radio.queue.get_hello_delay(self.now)
            && self.rng.random_bool(share)
        {
            self.greet_peer(key, kind);
        }
    }
}
