//! Chooses the gateway of a packet, and rates its possible next hops.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use smallvec::SmallVec;
use trackmesh_types::{EpochId, Interface, NodeId};
use trackmesh_wire::messages::frame::{Cost, MAX_PATH_LENGTH, PayloadKind, Target};

use super::{
    offers::{RouteKey, RouteKind},
    routes::{Peers, ReversePaths, RouteTable},
};
use crate::{
    Priority,
    election::sink_locator::{Gateway, SinkLocator, Uplink},
    peer::{GOOD_LINK_COST, HOP_COST, Peer},
    peer_key::PeerKey,
    time::{MILLISECOND, Micros, clock::NetworkClock},
    transport::{
        medium::Medium,
        packet::{Heading, Packet},
    },
};

/// The least time between two attempts on a link that is down.
const PROBE_INTERVAL: Micros = 50 * MILLISECOND;
/// The assumed cost from a common neighbour to the node that this one cannot reach directly.
const COMMON_NEIGHBOUR_COST: Cost = HOP_COST * 2;

/// Added to a link for a sign of an outage. It is less than a hop, so one sign moves a packet to
/// an equally good neighbour, but not onto a detour.
const SUSPICION_COST: Cost = HOP_COST * 3 / 4;

/// Added to a next hop for each relay of the packet to which it probably leads back.
const LOOP_COST: Cost = GOOD_LINK_COST * 3 / 2;
/// Tracks of different origins spread over the next hops whose costs differ by less than this.
const SPREAD_COST: Cost = GOOD_LINK_COST / 3;

/// The signs of a working gateway lag those of another by at most this: one lost round of beacons.
const MAX_GATEWAY_LAG: Micros = 650 * MILLISECOND;
/// A gateway that has restarted or resumed is heard before its links work. For `NEW_GATEWAY_TIME`
/// its route counts as `NEW_GATEWAY_DELAY` slower.
const NEW_GATEWAY_TIME: Micros = 300 * MILLISECOND;
const NEW_GATEWAY_DELAY: Micros = 50 * MILLISECOND;
/// For this long it counts as loaded like the busiest one. Its own load is still zero, and would
/// attract the tracks of its neighbours too.
const UNMEASURED_GATEWAY_TIME: Micros = 2500 * MILLISECOND;

/// The means by which this node reaches a target.
#[derive(Clone, Copy)]
enum Way {
    Backbone(NodeId),
    /// Through any neighbour that offers the route.
    Route(RouteKey),
    /// Through this neighbour, or through a neighbour of both.
    Neighbour(PeerKey),
    Blocked,
}

impl Way {
    /// Returns the cost from `peer` to the target, if the way can lead through it.
    fn get_remaining_cost(self, key: PeerKey, peer: &Peer) -> Option<Cost> {
        match self {
            Self::Backbone(id) => (key == PeerKey::on_backbone(id)).then_some(0),
            Self::Route(route) => peer.offers.get_cost(route),
            Self::Neighbour(neighbour) if key == neighbour => Some(0),
            Self::Neighbour(neighbour) => (key.interface == Interface::Radio
                && peer.neighbour_ids.contains(&neighbour.id))
            .then_some(COMMON_NEIGHBOUR_COST),
            Self::Blocked => None,
        }
    }

    /// Returns what a packet for `target` carries to a next hop with `remaining_cost`.
    fn make_heading(self, target: Target, own_cost: Cost, remaining_cost: Cost) -> Heading {
        let is_detour = match self {
            Self::Route(_) => remaining_cost.saturating_add(HOP_COST / 2) > own_cost,
            _ => remaining_cost > 0,
        };
        let target = match (target, self) {
            (Target::Node(node) | Target::NodeVia { node, .. }, Self::Neighbour(waypoint))
                if is_detour =>
            {
                Target::NodeVia { node, waypoint: waypoint.id }
            }
            (Target::NodeVia { node, .. }, _) => Target::Node(node),
            _ => target,
        };
        Heading { target, is_detour }
    }
}

/// A possible next hop of a packet.
#[derive(Clone, Copy)]
pub struct Candidate {
    pub peer: PeerKey,
    pub heading: Heading,
    /// The cost from the next hop to the target.
    pub remaining_cost: Cost,
    /// The cost from this node, with the signs of an outage and the packet's history.
    pub cost: Cost,
    /// `cost` plus the expected wait in queues.
    pub score: i64,
    /// The expected wait for the radio of the next hop.
    pub queue_delay: Micros,
    /// Copies would cost more than they gain.
    pub is_congested: bool,
}

/// A read-only view of the links and routes, which rates the next hops of a packet.
pub struct Router<'a> {
    pub id: NodeId,
    pub now: Micros,
    /// The longest payload that fits a frame on every interface.
    pub packet_capacity: usize,
    /// The epoch of this node while its global candidacy is active.
    pub global_epoch: Option<EpochId>,
    /// The longest link that this node has heard.
    pub reach_m: f64,
    pub locator: SinkLocator<'a>,
    pub clock: &'a NetworkClock,
    pub radio: &'a Medium,
    pub peers: &'a Peers,
    pub routes: &'a RouteTable,
    pub reverse_paths: &'a ReversePaths,
}

impl Router<'_> {
    /// Converts a delay to the cost of the good links that take as long.
    pub fn to_cost(&self, delay: Micros) -> i64 {
        delay * i64::from(GOOD_LINK_COST) / self.radio.get_hop_delay()
    }

    /// Picks the gateway with the least delay. Tracks count its load too, with a random weight,
    /// so that traffic shifts gradually from a busy root radio to its neighbours.
    pub fn choose_gateway(
        &self,
        priority: Priority,
        excluded: &[Option<NodeId>],
        mut random_bits: u64,
    ) -> Option<NodeId> {
        let newest_time =
            self.locator.get_gateways().map(|gateway| gateway.route.advanced_at).max()?;
        let get_age = |gateway: &Gateway| self.now - gateway.route.reachable_at;
        let measured =
            self.locator.get_gateways().filter(|it| get_age(it) >= UNMEASURED_GATEWAY_TIME);
        // At a start all gateways are new, and none is preferred.
        let max_load = measured.map(|gateway| gateway.load).max();
        let gateways =
            self.locator.get_gateways().filter(|gateway| !excluded.contains(&Some(gateway.id)));
        let best = gateways.min_by_key(|gateway| {
            random_bits = random_bits.rotate_right(8);
            let load_weight =
                if priority == Priority::Tracks { 400 + (random_bits & 0xff) as i64 } else { 0 };
            let stall_time = (newest_time - gateway.route.advanced_at - MAX_GATEWAY_LAG).max(0);
            let assumed_load = max_load.filter(|_| get_age(gateway) < UNMEASURED_GATEWAY_TIME);
            let is_new = assumed_load.is_some() && get_age(gateway) < NEW_GATEWAY_TIME;
            let load = gateway.load.max(assumed_load.unwrap_or(0));
            let delay = load * load_weight / 2048
                + stall_time / 4
                + if is_new { NEW_GATEWAY_DELAY } else { 0 };
            (
                !gateway.route.is_reachable(self.now),
                i64::from(gateway.path.cost) + self.to_cost(delay),
            )
        });
        best.map(|gateway| gateway.id)
    }

    /// Returns whether a packet for `node` has a first hop.
    pub fn has_route(&self, node: NodeId) -> bool {
        self.list_hops(self.find_way_to_node(node, false)).next().is_some()
    }

    fn find_way(&self, packet: &Packet) -> Way {
        let header = &packet.header;
        let fits_backbone = packet.payload.len() <= self.packet_capacity;
        match header.target {
            Target::Sink { gateway, .. } => match self.locator.get_uplink() {
                Some(Uplink::Backbone(replica)) if fits_backbone => Way::Backbone(replica),
                _ => self.find_route((RouteKind::Anchor, gateway)).unwrap_or(Way::Blocked),
            },
            Target::Node(node) if !fits_backbone && self.locator.replicas.contains_key(&node) => {
                self.find_route((RouteKind::Anchor, node)).unwrap_or(Way::Blocked)
            }
            Target::Node(node) => {
                let origin = header.name.origin;
                let is_from_anchor = if origin == self.id {
                    self.locator.sink.role.is_some()
                } else {
                    self.routes.get((RouteKind::Anchor, origin)).is_some()
                };
                // A partition root is a radar too, and its reports are no replies.
                let is_report = header.priority == Priority::Tracks
                    && self.locator.election.has_candidacy_of(origin);
                self.find_way_to_node(
                    node,
                    (is_from_anchor && !is_report) || header.priority == Priority::Background,
                )
            }
            Target::NodeVia { waypoint, .. } => Way::Neighbour(PeerKey::on_radio(waypoint)),
        }
    }

    fn find_way_to_node(&self, node: NodeId, is_reply: bool) -> Way {
        if self.locator.get_backbone_peer(node).is_some() {
            return Way::Backbone(node);
        }
        if let Some(relay) = self.locator.find_backbone_relay(node) {
            return Way::Backbone(relay);
        }
        if self.is_down_replica(node) {
            return Way::Blocked;
        }
        let reverse_path = self.reverse_paths.get_next_hop(node).map(Way::Neighbour);
        // At the edge of an advertiser's scope its route is poor, and a reply does better without.
        let reply_path = reverse_path.filter(|_| is_reply);
        // The route to a withdrawn advertisement remains after the last offer of it.
        let has_next_hop = |&way: &Way| self.list_hops(way).next().is_some();
        (self.find_route((RouteKind::Anchor, node)).or(reply_path))
            .or_else(|| self.find_route((RouteKind::Advertiser, node)).filter(has_next_hop))
            .or(reverse_path)
            .unwrap_or(Way::Neighbour(PeerKey::on_radio(node)))
    }

    fn find_route(&self, key: RouteKey) -> Option<Way> {
        self.routes.get(key)?.get_path(self.now).map(|_| Way::Route(key))
    }

    /// A replica that is silent on the backbone is usually down. Its traffic would only clog the
    /// radios, unless they show that it has run since.
    fn is_down_replica(&self, node: NodeId) -> bool {
        self.peers.get(&PeerKey::on_backbone(node)).is_some_and(|peer| {
            let radio_time =
                self.routes.get((RouteKind::Anchor, node)).map(|route| route.confirmed_at);
            let backbone_time = peer.heard_at.min(peer.reached_at);
            radio_time.is_none_or(|time| time < backbone_time + 200 * MILLISECOND)
        })
    }

    /// Lists the next hops on `way`, each with its cost from there.
    fn list_hops(&self, way: Way) -> impl Iterator<Item = (PeerKey, &Peer, Cost)> {
        let usable_peers =
            self.peers.iter().filter(|(key, peer)| key.id != self.id && peer.is_usable(self.now));
        usable_peers
            .filter_map(move |(&key, peer)| Some((key, peer, way.get_remaining_cost(key, peer)?)))
    }

    /// Lists the next hops that the packet may still take.
    pub fn list_candidates(&self, packet: &Packet) -> SmallVec<[Candidate; 32]> {
        self.peers.values().for_each(Peer::prefetch_routes);
        let way = self.find_way(packet);
        // A sink of another epoch would consume the packet, and reply with its own labels.
        let sink_epoch =
            self.global_epoch.filter(|_| matches!(packet.header.target, Target::Sink { .. }));
        let hops: SmallVec<[_; 32]> = (self.list_hops(way))
            .filter(|(_, peer, _)| {
                sink_epoch.zip(peer.epoch).is_none_or(|(own, other)| own == other)
            })
            .collect();
        let own_cost = hops
            .iter()
            .map(|&(_, peer, cost)| cost.saturating_add(peer.get_cost()))
            .min()
            .unwrap_or(0);
        let relays: SmallVec<[_; MAX_PATH_LENGTH + 1]> =
            hops.iter().filter(|(key, ..)| packet.has_visited(key.id)).collect();
        let make_candidate = |(key, peer, remaining_cost): (PeerKey, &Peer, Cost)| {
            let heading = way.make_heading(packet.header.target, own_cost, remaining_cost);
            let is_allowed = !packet.has_visited(key.id)
                && (self.has_detours_left(packet) || !heading.is_detour)
                && !self.is_exhausted(packet, key, peer);
            // After a failure, the members of a clique offer each other's stale routes. One that
            // hears a relay of the packet, and is not a link nearer than that relay, probably leads back.
            let leads_back = |&&&(relay, _, relay_cost): &&&(PeerKey, &Peer, Cost)| {
                remaining_cost.saturating_add(GOOD_LINK_COST * 3 / 4) > relay_cost
                    && peer.neighbour_ids.contains(&relay.id)
            };
            is_allowed.then(|| {
                let loop_cost = relays.iter().filter(leads_back).count() as Cost * LOOP_COST;
                self.rate_next_hop(packet, (key, peer), heading, [remaining_cost, loop_cost])
            })
        };
        hops.iter().copied().filter_map(make_candidate).collect()
    }

    /// Returns whether `packet` gets one detour at most. On a contended channel, the search for a
    /// node that is down would take the airtime of all its neighbours.
    pub fn limits_detours(&self, packet: &Packet) -> bool {
        self.radio.is_shared()
            && packet.header.priority != Priority::Background
            && !matches!(packet.header.target, Target::Sink { .. })
            && matches!(packet.header.kind, PayloadKind::Message | PayloadKind::TimeProbe)
    }

    fn has_detours_left(&self, packet: &Packet) -> bool {
        match self.limits_detours(packet) {
            // The next time probe follows within half a second.
            true => packet.header.detour_count == 0 && packet.header.kind == PayloadKind::Message,
            false => packet.has_detours_left(),
        }
    }

    fn is_exhausted(&self, packet: &Packet, key: PeerKey, peer: &Peer) -> bool {
        // After its last detour, the packet has failed at other nodes before this one.
        let max_try_count = if self.has_detours_left(packet) { 4 } else { 2 };
        // Only a packet that has nowhere else to go tries a failed link before the peer is heard again.
        let probe_time =
            if packet.park_count > 0 { self.now - PROBE_INTERVAL } else { peer.heard_at };
        // In a burst, collisions lose more frames than the mean quality shows.
        let quality = if self.radio.has_collisions() { 0.0 } else { peer.get_quality() };
        key.interface == Interface::Radio
            && (peer.link.has_been_down_since(probe_time, quality)
                || (packet.count_tries(key) >= max_try_count && peer.link.is_in_outage(quality)))
    }

    fn rate_next_hop(
        &self,
        packet: &Packet,
        (key, peer): (PeerKey, &Peer),
        heading: Heading,
        [remaining_cost, loop_cost]: [Cost; 2],
    ) -> Candidate {
        let (link, priority) = (&peer.link, packet.header.priority);
        let queue_delay = link.estimate_queue_delay(self.now, self.radio);
        let own_delay = self.radio.estimate_own_delay(self.now);
        let is_congested = self.radio.has_collisions()
            || (queue_delay + link.get_queued_airtime()).max(own_delay)
                > self.radio.get_idle_timeout();
        // A timeout can be a late or lost acknowledgement, and another next hop then forks the
        // packet. That pays only for an urgent packet, with airtime to spare and signs of an outage.
        let tolerated_count = Cost::from(
            priority == Priority::Background || is_congested || !link.has_repeated_losses(),
        );
        let lost_count = link.count_lost_frames().saturating_sub(tolerated_count);
        let try_count = (packet.count_tries(key) as Cost).saturating_sub(tolerated_count);
        let penalty = (peer.count_missed_beacons(self.now).pow(2) + lost_count) * SUSPICION_COST
            + (try_count + Cost::from(heading.is_detour)) * HOP_COST / 2;
        // A hidden sender as a rule disturbs a receiver for longer than a timeout.
        let penalty = penalty + if self.radio.is_unslotted() { try_count * HOP_COST } else { 0 };
        let cost = remaining_cost.saturating_add(peer.get_cost() + penalty + loop_cost);
        let delay =
            link.get_pending_airtime() / 2 + if remaining_cost > 0 { queue_delay } else { 0 };
        let mut score = i64::from(cost);
        let max_retry_count = if self.radio.has_collisions() { usize::MAX } else { 1 };
        if priority == Priority::Tracks && !(1..=max_retry_count).contains(&packet.count_tries(key))
        {
            // Unlike a random choice, a hash uses the same links in each cycle, which are tested.
            let hash = FxBuildHasher.hash_one((packet.header.name.origin, self.id, key.id));
            let spread = if remaining_cost > 0 { (hash >> 32) % u64::from(SPREAD_COST) } else { 0 };
            // The cost of a route already counts the usual load of its relays.
            score += self.to_cost(delay / 2) + spread as i64;
        }
        Candidate { peer: key, heading, remaining_cost, cost, score, queue_delay, is_congested }
    }
}
