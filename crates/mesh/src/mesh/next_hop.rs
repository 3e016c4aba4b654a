//! Chooses the gateway of a packet, its next hop, and how many copies to send.

use rand::Rng;
use smallvec::{SmallVec, smallvec};
use trackmesh_types::{Interface, NodeId};

use super::{Mesh, sink::Uplink};
use crate::{
    Priority,
    packet::{Heading, Packet},
    peer::{HOP_COST, Peer, PeerKey},
    records::{Cost, PacketHeader, Target},
    routes::{RouteKey, RouteKind},
    time::{MILLISECOND, Micros},
};

pub const MAX_RETARGET_COUNT: u8 = 3;
/// The assumed cost from a common neighbour to the node that this one cannot reach directly.
const COMMON_NEIGHBOUR_COST: Cost = HOP_COST * 2;

/// Added to a link for a sign of an outage. It is less than a hop, so one sign moves a packet to
/// an equally good neighbour, but not onto a detour.
const SUSPICION_COST: Cost = HOP_COST * 3 / 4;
/// A packet whose whole way costs this much is one of those that its cycle waits for.
const FAR_COST: Cost = 3 * HOP_COST;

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
struct Candidate {
    peer: PeerKey,
    heading: Heading,
    /// The cost from the next hop to the target.
    remaining_cost: Cost,
    queue_delay: Micros,
    /// The cost from this node, with the link's present state and the packet's history.
    score: i64,
}

/// The copies of one attempt that go to one next hop.
pub struct Transmission {
    pub peer: PeerKey,
    pub heading: Heading,
    pub copy_count: u8,
    /// All copies but the first are sent only if the radio has nothing else to send.
    pub has_spare_copies: bool,
}

impl Mesh {
    /// Converts a delay to the cost of the hops that take as long.
    pub(super) fn to_cost(&self, delay: Micros) -> i64 {
        let hop_delay = self.radio.get_round_trip() / 2 + self.radio.get_full_airtime();
        delay * i64::from(HOP_COST) / hop_delay
    }

    /// Picks the gateway with the least delay. Tracks count its load too, with a random weight,
    /// so that traffic shifts gradually from a busy root radio to its neighbours.
    pub(super) fn choose_gateway(
        &mut self,
        priority: Priority,
        excluded: &[Option<NodeId>],
    ) -> Option<NodeId> {
        let mut random_bits: u64 = self.rng.random();
        let newest_time = self.get_gateways().map(|gateway| gateway.route.advanced_at).max()?;
        let gateways = self.get_gateways().filter(|gateway| !excluded.contains(&Some(gateway.id)));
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

    /// Returns whether a packet for `node` has a first hop.
    pub(super) fn has_route(&self, node: NodeId) -> bool {
        self.list_hops(self.find_way_to_node(node, Priority::Control)).next().is_some()
    }

    fn find_way(&self, header: &PacketHeader) -> Way {
        match header.target {
            Target::Sink { gateway, .. } => match self.get_uplink() {
                Some(Uplink::Backbone(replica)) => Way::Backbone(replica),
                _ => self.find_route((RouteKind::Anchor, gateway)).unwrap_or(Way::Blocked),
            },
            Target::Node(node) => self.find_way_to_node(node, header.priority),
            Target::NodeVia { waypoint, .. } => Way::Neighbour(PeerKey::on_radio(waypoint)),
        }
    }

    fn find_way_to_node(&self, node: NodeId, priority: Priority) -> Way {
        if self.get_backbone_peer(node).is_some() {
            return Way::Backbone(node);
        }
        if self.is_down_replica(node) {
            return Way::Blocked;
        }
        let reverse_path = self.reverse_paths.get_next_hop(node).map(Way::Neighbour);
        // At the edge of an advertiser's scope its route is poor, and a reply does better without.
        let reply_path = reverse_path.filter(|_| priority == Priority::Background);
        (self.find_route((RouteKind::Anchor, node)).or(reply_path))
            .or_else(|| self.find_route((RouteKind::Advertiser, node)).or(reverse_path))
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
    fn list_candidates(&self, packet: &Packet) -> SmallVec<[Candidate; 32]> {
        let header = &packet.header;
        let way = self.find_way(header);
        let hops: SmallVec<[_; 32]> = self.list_hops(way).collect();
        let own_cost = hops
            .iter()
            .map(|&(_, peer, cost)| cost.saturating_add(peer.get_cost()))
            .min()
            .unwrap_or(0);
        let has_detours_left = packet.has_detours_left();
        // After its last detour, the packet has failed at other nodes before this one.
        let max_try_count = if has_detours_left { 4 } else { 2 };
        let make_candidate = |(key, peer, remaining_cost): (PeerKey, &Peer, Cost)| {
            let (link, try_count) = (&peer.link, packet.count_tries(key));
            let heading = way.make_heading(header.target, own_cost, remaining_cost);
            let is_exhausted = key.interface == Interface::Radio
                && (link.is_down(self.now, peer.get_quality())
                    || (try_count >= max_try_count && link.is_in_outage(peer.get_quality())));
            if is_exhausted
                || packet.has_visited(key.id)
                || (!has_detours_left && heading.is_detour)
            {
                return None;
            }
            let missed_count = peer.count_missed_beacons(self.now);
            let outage_cost =
                (missed_count * missed_count + link.count_lost_frames()) * SUSPICION_COST;
            let queue_delay = link.estimate_queue_delay(self.now, &self.radio);
            let relay_delay = if remaining_cost > 0 { queue_delay } else { 0 };
            let delay = link.get_pending_airtime() / 2 + relay_delay;
            let score = i64::from(remaining_cost)
                + i64::from(peer.get_cost() + outage_cost)
                + (try_count as i64 + i64::from(heading.is_detour)) * i64::from(HOP_COST / 2)
                + if header.priority == Priority::Tracks { self.to_cost(delay) } else { 0 };
            Some(Candidate { peer: key, heading, remaining_cost, queue_delay, score })
        };
        hops.into_iter().filter_map(make_candidate).collect()
    }

    /// Plans the next attempt. The plan is empty if no next hop is left, or if the packet
    /// should turn to another gateway.
    pub(super) fn plan_attempt(&self, packet: &Packet) -> SmallVec<[Transmission; 2]> {
        let candidates = self.list_candidates(packet);
        let get_rank = |candidate: &&Candidate| (candidate.score, candidate.peer);
        let Some(best) = candidates.iter().min_by_key(get_rank) else { return SmallVec::new() };
        let is_retry = !packet.tried_hops.is_empty();
        if (is_retry || packet.header.detour_count > 0)
            && self.has_better_gateway(&packet.header, best.score)
        {
            return SmallVec::new();
        }
        let is_urgent = match best.peer.interface {
            Interface::Radio => {
                packet.header.priority == Priority::Tracks
                    && best.queue_delay <= self.radio.get_idle_timeout()
            }
            Interface::Backbone => is_retry,
        };
        let copy_count = if is_urgent && self.is_worth_a_copy(packet, best) { 2 } else { 1 };
        let mut plan: SmallVec<_> = smallvec![Transmission {
            peer: best.peer,
            heading: best.heading,
            copy_count,
            has_spare_copies: !is_retry
        }];
        // A node that two others fail to reach is probably dead, which its sender needs to know soon.
        let is_suspect =
            packet.header.detour_count > 0 && matches!(packet.header.target, Target::Node(_));
        if is_urgent && packet.count_tries(best.peer) >= if is_suspect { 1 } else { 2 } {
            let untried =
                candidates.iter().filter(|candidate| packet.count_tries(candidate.peer) == 0);
            plan.extend(untried.min_by_key(get_rank).map(|other| Transmission {
                peer: other.peer,
                heading: other.heading,
                copy_count: 1,
                has_spare_copies: false,
            }));
        }
        plan
    }

    fn has_better_gateway(&self, header: &PacketHeader, score: i64) -> bool {
        let Target::Sink { gateway: id, retarget_count: ..MAX_RETARGET_COUNT, abandoned } =
            header.target
        else {
            return false;
        };
        let margin = i64::from(HOP_COST);
        self.get_uplink().is_none()
            && self.get_gateways().any(|gateway| {
                gateway.id != id
                    && Some(gateway.id) != abandoned
                    && gateway.route.is_reachable(self.now)
                    && i64::from(gateway.path.cost) + margin + self.to_cost(gateway.load / 2)
                        < score
            })
    }

    /// A second copy saves a timeout in about one case in ten, and always costs its airtime.
    fn is_worth_a_copy(&self, packet: &Packet, next_hop: &Candidate) -> bool {
        let header = &packet.header;
        let medium = self.get_medium(next_hop.peer.interface);
        let airtime = medium.get_airtime(packet.payload.len());
        let is_late = !packet.tried_hops.is_empty() || header.detour_count > 0;
        let covered_cost = Cost::from(header.hop_count) * HOP_COST * 3 / 2;
        let is_far = covered_cost.saturating_add(next_hop.remaining_cost) >= FAR_COST;
        let queue_delay =
            next_hop.queue_delay.max(medium.get_queue_delay(&medium.queue_profile, self.now));
        let is_idle = queue_delay * airtime < MILLISECOND * medium.get_full_airtime();
        airtime * 8 < medium.get_idle_timeout() && (is_late || (is_far && is_idle))
    }
}
