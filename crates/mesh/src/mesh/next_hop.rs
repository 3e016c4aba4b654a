//! Chooses the gateway of a packet, its next hop, and how many copies to send.

use rand::Rng;
use smallvec::{SmallVec, smallvec};
use trackmesh_types::{Interface, NodeId};

use super::{Mesh, sink::Uplink};
use crate::{
    Priority,
    packet::Packet,
    peer::{HOP_COST, Peer, PeerKey},
    records::{Cost, Target},
    routes::Route,
    time::{MILLISECOND, Micros},
};

/// A packet may take this many hops that do not lower its cost, to get round failed links.
const MAX_DETOUR_COUNT: u8 = 2;
/// The assumed cost from a common neighbour to the node that this one cannot reach directly.
const COMMON_NEIGHBOUR_COST: Cost = HOP_COST * 2;

/// A possible next hop of a packet.
#[derive(Clone, Copy)]
pub struct Candidate {
    pub peer: PeerKey,
    /// The cost from the next hop to the target.
    pub remaining_cost: Cost,
    /// The cost from this node, with the link's present state and the packet's history.
    score: i64,
}

/// The copies of one attempt.
pub struct Transmission {
    pub peer: PeerKey,
    pub copy_count: u8,
    /// All copies but the first are sent only if the radio has nothing else to send.
    pub has_spare_copies: bool,
}

impl Mesh {
    /// Converts a delay to the cost of the hops that take as long.
    fn to_cost(&self, delay: Micros) -> i64 {
        let hop_delay = self.radio.get_round_trip() / 2 + self.radio.get_full_airtime();
        delay * i64::from(HOP_COST) / hop_delay
    }

    /// Picks the gateway with the least delay. Tracks count its load too, with a random weight,
    /// so that traffic shifts gradually from a busy root radio to its neighbours.
    pub(super) fn choose_gateway(
        &mut self,
        priority: Priority,
        excluded: Option<NodeId>,
    ) -> Option<NodeId> {
        let mut random_bits: u64 = self.rng.random();
        let newest_time = self.get_gateways().map(|gateway| gateway.route.advanced_at).max()?;
        let gateways = self.get_gateways().filter(|gateway| Some(gateway.id) != excluded);
        let best = gateways.min_by_key(|gateway| {
            random_bits = random_bits.rotate_right(8);
            let load_weight =
                if priority == Priority::Tracks { 400 + (random_bits & 0xff) as i64 } else { 0 };
            let stall_time = (newest_time - gateway.route.advanced_at - 800 * MILLISECOND).max(0);
            let delay = gateway.load * load_weight / 1024 + stall_time / 8;
            (
                !gateway.route.is_reachable(self.now),
                i64::from(gateway.path.cost) + self.to_cost(delay),
            )
        });
        best.map(|gateway| gateway.id)
    }

    fn find_route(&self, node: NodeId) -> Option<&Route> {
        let routes = [&self.anchor_routes, &self.advertiser_routes]
            .into_iter()
            .filter_map(|table| table.get(node));
        routes
            .filter(|route| route.is_offered(self.now) && route.best_path.is_some())
            .max_by_key(|route| route.advanced_at)
    }

    /// Returns whether a packet for `node` has a first hop.
    pub(super) fn has_route(&self, node: NodeId) -> bool {
        !self.list_hops_to_node(node, None).is_empty()
    }

    /// A replica that is silent on the backbone is usually down. Its traffic would only clog the
    /// radios, unless they show that it has run since.
    fn is_down_replica(&self, node: NodeId) -> bool {
        self.peers.get(&PeerKey::on_backbone(node)).is_some_and(|peer| {
            let radio_time = self.anchor_routes.get(node).map(|route| route.confirmed_at);
            let backbone_time = peer.heard_at.min(peer.reached_at);
            radio_time.is_none_or(|time| time < backbone_time + 200 * MILLISECOND)
        })
    }

    /// Lists the next hops towards `node`, each with its cost from there.
    fn list_hops_to_node(
        &self,
        node: NodeId,
        waypoint: Option<NodeId>,
    ) -> SmallVec<[(PeerKey, &Peer, Cost); 32]> {
        if let Some(peer) = self.get_backbone_peer(node) {
            return smallvec![(PeerKey::on_backbone(node), peer, 0)];
        }
        if self.is_down_replica(node) {
            return SmallVec::new();
        }
        if let Some(route) = self.find_route(node) {
            let offers = route.get_offers(self.now, &self.peers);
            let hops: SmallVec<_> = offers
                .map(|(offer, peer)| (PeerKey::on_radio(offer.neighbour), peer, offer.cost))
                .collect();
            if !hops.is_empty() {
                return hops;
            }
        }
        let waypoint = waypoint.map_or_else(|| self.get_waypoint(node), PeerKey::on_radio);
        let usable_peers =
            self.peers.iter().filter(|(key, peer)| key.id != self.id && peer.is_usable(self.now));
        let get_cost = |key: PeerKey, peer: &Peer| match key.interface {
            _ if key == waypoint => Some(0),
            Interface::Radio => {
                peer.neighbour_ids.contains(&waypoint.id).then_some(COMMON_NEIGHBOUR_COST)
            }
            Interface::Backbone => None,
        };
        usable_peers.filter_map(|(&key, peer)| Some((key, peer, get_cost(key, peer)?))).collect()
    }

    /// Returns the neighbour through which `node` is reached without a route: the one on its
    /// reverse path, else the node itself.
    pub(super) fn get_waypoint(&self, node: NodeId) -> PeerKey {
        self.reverse_paths.get_next_hop(node).unwrap_or(PeerKey::on_radio(node))
    }

    /// Returns the target that the copy for `next_hop` carries, and whether that hop is a detour.
    pub(super) fn get_forwarded_target(&self, target: Target, next_hop: PeerKey) -> (Target, bool) {
        let (node, waypoint) = match target {
            Target::Sink { gateway, .. } => (gateway, None),
            Target::Node(node) => (node, None),
            Target::NodeVia { node, waypoint } => (node, Some(waypoint)),
        };
        if next_hop.interface == Interface::Backbone || next_hop.id == node {
            return (target, false);
        }
        if let Some(route) = self.find_route(node) {
            return (target, route.is_detour(next_hop.id));
        }
        match (target, waypoint.unwrap_or(self.get_waypoint(node).id)) {
            (Target::Sink { .. }, _) => (target, true),
            (_, waypoint) if waypoint == next_hop.id => (Target::Node(node), false),
            (_, waypoint) => (Target::NodeVia { node, waypoint }, true),
        }
    }

    /// Lists the next hops that the packet may still take, best first.
    fn list_candidates(&self, packet: &Packet) -> SmallVec<[Candidate; 32]> {
        let header = &packet.header;
        let hops = match (header.target, self.get_uplink()) {
            (Target::Sink { .. }, Some(Uplink::Backbone(replica))) => {
                self.list_hops_to_node(replica, None)
            }
            (Target::Node(node) | Target::Sink { gateway: node, .. }, _) => {
                self.list_hops_to_node(node, None)
            }
            (Target::NodeVia { node, waypoint }, _) => self.list_hops_to_node(node, Some(waypoint)),
        };
        let has_detours_left = header.detour_count < MAX_DETOUR_COUNT;
        // After its last detour, the packet has failed at other nodes before this one.
        let max_try_count = if has_detours_left { 4 } else { 2 };
        let is_tracks = header.priority == Priority::Tracks;
        let mut candidates = SmallVec::<[Candidate; 32]>::new();
        for (key, peer, remaining_cost) in hops {
            let try_count = packet.count_tries(key);
            let is_exhausted = key.interface == Interface::Radio
                && (peer.link.is_down(self.now)
                    || (try_count >= max_try_count && peer.link.get_failure_count() >= 2));
            if is_exhausted
                || packet.has_visited(key.id)
                || (!has_detours_left && self.get_forwarded_target(header.target, key).1)
            {
                continue;
            }
            let missed_count = peer.count_missed_beacons(self.now);
            let outage_cost = missed_count * missed_count * HOP_COST * 3 / 4
                + peer.link.count_lost_frames() * HOP_COST * 3 / 4;
            let relay_delay = if remaining_cost > 0 { peer.link.peer_queue_delay } else { 0 };
            let queue_delay =
                if is_tracks { peer.link.get_pending_airtime() / 2 + relay_delay / 2 } else { 0 };
            let score = i64::from(remaining_cost)
                + i64::from(peer.get_cost() + outage_cost)
                + try_count as i64 * i64::from(HOP_COST / 2)
                + self.to_cost(queue_delay);
            candidates.push(Candidate { peer: key, remaining_cost, score });
        }
        candidates.sort_unstable_by_key(|candidate| (candidate.score, candidate.peer));
        candidates
    }

    /// Plans the next attempt. The plan is empty if no next hop is left.
    pub(super) fn plan_attempt(&self, packet: &Packet) -> SmallVec<[Transmission; 2]> {
        let candidates = self.list_candidates(packet);
        let Some(&best) = candidates.first() else { return SmallVec::new() };
        let header = &packet.header;
        let is_retry = !packet.tried_hops.is_empty();
        let is_urgent = match best.peer.interface {
            Interface::Radio => header.priority == Priority::Tracks,
            Interface::Backbone => is_retry,
        };
        // A packet with many hops before and behind it is the one that its cycle waits for.
        let total_cost =
            Cost::from(header.hop_count) * HOP_COST * 3 / 2 + best.remaining_cost.min(1000);
        let is_far = total_cost >= 3 * HOP_COST;
        let is_congested =
            self.peers[&best.peer].link.peer_queue_delay > self.radio.get_idle_timeout();
        let has_copy =
            is_urgent && (is_retry || header.detour_count > 0 || is_far) && !is_congested;
        let mut plan: SmallVec<_> = smallvec![Transmission {
            peer: best.peer,
            copy_count: 1 + u8::from(has_copy),
            has_spare_copies: !is_retry
        }];
        if is_urgent && packet.count_tries(best.peer) > 0 && !is_congested {
            let untried =
                candidates.iter().find(|candidate| packet.count_tries(candidate.peer) == 0);
            plan.extend(untried.map(|other| Transmission {
                peer: other.peer,
                copy_count: 1,
                has_spare_copies: false,
            }));
        }
        plan
    }
}
