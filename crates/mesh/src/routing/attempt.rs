//! Decides to which next hops one attempt goes, and in how many copies.

use smallvec::SmallVec;
use trackmesh_types::{Interface, NodeId};
use trackmesh_wire::messages::frame::{Cost, NO_SLOT_INDEX, PacketHeader, PayloadKind, Target};

use super::{
    next_hop::{Candidate, Router},
    redundancy::Attempt,
};
use crate::{
    Priority,
    peer::{GOOD_LINK_COST, HOP_COST},
    peer_key::PeerKey,
    time::{Micros, SECOND},
    transport::packet::{Heading, Packet},
};

pub const MAX_RETARGET_COUNT: u8 = 3;
/// The share of the late radar reports that hold a track which no other radar has reported.
const RADAR_REPORT_RELEVANCE: f32 = 0.3;
/// A head waits for its other radars for about as long as this cost takes.
const HEAD_WAIT_COST: Cost = GOOD_LINK_COST * 3 / 2;
/// A packet header, and the frame that acknowledges it.
const COPY_OVERHEAD_BYTES: usize = 120;
/// Better estimates of a link's loss are mostly noise.
const MIN_LOSS: f32 = 0.1;
/// A message is near its expiry if the rest of its lifetime is under this many times its route's delay.
const EXPIRY_MARGIN: i64 = 3;
/// A fully exposed link to a backup hop costs this many further good links.
const BACKUP_EXPOSURE_WEIGHT: f32 = 1.5;
/// Two nodes within this share of the reach as a rule hear each other.
const NEIGHBOUR_REACH_SHARE: f64 = 0.8;

/// The copies of one attempt that go to one next hop.
pub struct Transmission {
    pub peer: PeerKey,
    pub heading: Heading,
    /// On a channel with collisions, the node that takes the packet if `peer` does not.
    pub backup_hop: Option<NodeId>,
    pub copy_count: u8,
    /// All copies but the first are sent only if the radio has nothing else to send.
    pub has_spare_copies: bool,
    /// The packet may expire on its route unless each hop is fast.
    pub is_near_expiry: bool,
}

impl Router<'_> {
    /// Plans the next attempt. The plan is empty if no next hop is left, or if the packet should
    /// turn to another gateway.
    pub fn plan_attempt(&self, packet: &Packet) -> SmallVec<[Transmission; 2]> {
        let mut plan = SmallVec::new();
        let candidates = self.list_candidates(packet);
        let get_rank = |candidate: &&Candidate| (candidate.score, candidate.peer);
        let Some(best) = candidates.iter().min_by_key(get_rank) else { return plan };
        let (header, is_retry) = (&packet.header, !packet.tried_hops.is_empty());
        let lowest_cost = candidates.iter().map(|candidate| candidate.cost).min().unwrap_or(0);
        if (is_retry || header.detour_count > 0) && self.has_better_gateway(header, lowest_cost) {
            return plan;
        }
        let is_near_expiry = self.is_near_expiry(packet, best);
        let is_urgent = match best.peer.interface {
            Interface::Radio => {
                (header.priority == Priority::Tracks || is_near_expiry)
                    && !best.is_congested
                    && !self.radio.is_saturated
            }
            // A second copy helps against random loss, but adds to the loss at a full queue.
            Interface::Backbone => {
                let link = &self.peers[&best.peer].link;
                (is_retry || link.has_random_loss(self.now)) && !link.has_queueing_delay()
            }
        };
        let copy_count = match best.peer.interface {
            _ if !is_urgent => 1,
            Interface::Radio => self.count_copies(packet, best, is_near_expiry),
            Interface::Backbone => 2,
        };
        // A node that two others fail to reach is probably dead, which its sender needs to know soon.
        let is_suspect = header.detour_count > 0 && matches!(header.target, Target::Node(_));
        // Several lost copies are as often an outage as chance.
        let is_failing = copy_count > 1 && self.peers[&best.peer].link.has_repeated_losses();
        let is_hedged = is_urgent
            && packet.count_tries(best.peer) >= if is_suspect || is_failing { 1 } else { 2 };
        let is_alternative = |other: &&Candidate| {
            is_hedged && other.peer != best.peer && packet.count_tries(other.peer) == 0
        };
        let alternative = candidates.iter().filter(is_alternative).min_by_key(get_rank);
        let make_transmission = |hop: &Candidate, copy_count| Transmission {
            peer: hop.peer,
            heading: hop.heading,
            backup_hop: self.choose_backup_hop(packet, hop, &candidates),
            copy_count,
            has_spare_copies: !is_retry && header.priority == Priority::Tracks,
            is_near_expiry,
        };
        plan.push(make_transmission(best, copy_count));
        plan.extend(alternative.map(|other| make_transmission(other, copy_count.min(2))));
        plan
    }

    /// Returns a node that is nearer to the target and hears `next_hop`. It is needed when the frame
    /// collides at `next_hop`, so a short link counts more than a short route.
    fn choose_backup_hop(
        &self,
        packet: &Packet,
        next_hop: &Candidate,
        candidates: &[Candidate],
    ) -> Option<NodeId> {
        // Both hops relay some packets, which only tracks are worth.
        if !self.radio.is_unslotted()
            || self.peers[&next_hop.peer].link.peer_slot_index.is_some_and(|it| it != NO_SLOT_INDEX)
            || next_hop.peer.interface != Interface::Radio
            || packet.header.priority != Priority::Tracks
        {
            return None;
        }
        let is_eligible = |other: &&Candidate| {
            other.peer != next_hop.peer
                && other.peer.interface == Interface::Radio
                && !other.heading.is_detour
                && other.heading.target == next_hop.heading.target
                && self.are_neighbours(other.peer, next_hop.peer)
        };
        let get_rank = |other: &&Candidate| {
            let penalty = BACKUP_EXPOSURE_WEIGHT * self.peers[&other.peer].exposure;
            (other.score + (penalty * f32::from(GOOD_LINK_COST)) as i64, other.peer)
        };
        candidates.iter().filter(is_eligible).min_by_key(get_rank).map(|other| other.peer.id)
    }

    /// Collisions keep many links out of `neighbour_ids`, so the distance counts too.
    fn are_neighbours(&self, first: PeerKey, second: PeerKey) -> bool {
        let positions = self.peers[&first].position.zip(self.peers[&second].position);
        self.peers[&first].neighbour_ids.contains(&second.id)
            || positions.is_some_and(|(first, second)| {
                first.to_ecef().distance_m(second.to_ecef()) < NEIGHBOUR_REACH_SHARE * self.reach_m
            })
    }

    fn has_better_gateway(&self, header: &PacketHeader, cost: Cost) -> bool {
        let Target::Sink { gateway: id, retarget_count: ..MAX_RETARGET_COUNT, abandoned } =
            header.target
        else {
            return false;
        };
        self.locator.get_uplink().is_none()
            && self.locator.get_gateways().any(|gateway| {
                let other_cost = i64::from(gateway.path.cost) + self.to_cost(gateway.load / 4);
                ![Some(id), abandoned].contains(&Some(gateway.id))
                    && gateway.route.is_reachable(self.now)
                    && other_cost + i64::from(HOP_COST) < cost.into()
            })
    }

    /// Returns whether the route takes much of a message's lifetime, as a long and lossy one does.
    fn is_near_expiry(&self, packet: &Packet, next_hop: &Candidate) -> bool {
        let PacketHeader { target, kind, .. } = packet.header;
        // A reverse path has no cost, so each of its links is taken to be like the first.
        let cost = match target {
            Target::Node(node) if next_hop.remaining_cost == 0 && node != next_hop.peer.id => {
                let hop_count = self.reverse_paths.get_hop_count(node).unwrap_or(1);
                self.peers[&next_hop.peer].get_cost().saturating_mul(hop_count.into())
            }
            _ => next_hop.remaining_cost,
        };
        let lifetime = packet.expires_at - self.now;
        kind == PayloadKind::Message && i64::from(cost) * EXPIRY_MARGIN > self.to_cost(lifetime)
    }

    fn count_copies(&self, packet: &Packet, next_hop: &Candidate, is_near_expiry: bool) -> u8 {
        let (radio, peer) = (self.radio, &self.peers[&next_hop.peer]);
        if radio.queue.has_rivals(self.now) && packet.tried_hops.is_empty() {
            return 1;
        }
        let is_for_sink = matches!(packet.header.target, Target::Sink { .. });
        // The load of a gateway is spread over twice the time of that of a relay.
        let is_gateway = is_for_sink && next_hop.remaining_cost == 0;
        let attempt = Attempt {
            slack: if is_near_expiry { 0 } else { self.estimate_slack(packet, next_hop.cost) },
            relevance: if is_for_sink { 1.0 } else { RADAR_REPORT_RELEVANCE },
            timeout: radio.get_idle_timeout(),
            loss: (1.0 - peer.get_quality().sqrt()).max(MIN_LOSS),
            airtime: radio.get_airtime(packet.payload.len() + COPY_OVERHEAD_BYTES),
            queue_length: next_hop.queue_delay as f32 / radio.get_full_airtime() as f32,
            loads: [radio.current_load, peer.track_load / if is_gateway { 2 } else { 1 }],
        };
        attempt.count_copies()
    }

    /// Returns by how much the packet's tracks would reach the sink before the last ones of their
    /// cycle, on a route of `cost` and without a further loss.
    fn estimate_slack(&self, packet: &Packet, cost: Cost) -> Micros {
        // A head is about as far from the sink as its radars.
        let onward_cost = match packet.header.target {
            Target::Sink { .. } => 0,
            _ => self.get_gateway_cost().saturating_add(HEAD_WAIT_COST),
        };
        self.estimate_departure_deadline(cost.saturating_add(onward_cost)).map_or(0, |deadline| {
            packet.cycle * SECOND + deadline - self.clock.to_network_time(self.now)
        })
    }

    /// Returns the cost of the route to the nearest gateway, or 0 without one.
    pub fn get_gateway_cost(&self) -> Cost {
        self.locator.get_gateways().map(|gateway| gateway.path.cost).min().unwrap_or(0)
    }

    /// Returns the time from the start of a cycle at which tracks on a route of `cost` have no slack.
    pub fn estimate_departure_deadline(&self, cost: Cost) -> Option<Micros> {
        let arrival_times: SmallVec<[_; 5]> =
            self.locator.get_gateways().map(|gateway| gateway.arrival_time).collect();
        let latest_time = arrival_times.iter().max()?;
        // One congested gateway must not take the copies from the packets of all others.
        let mean_time = arrival_times.iter().sum::<Micros>() / arrival_times.len() as Micros;
        let route_delay =
            Micros::from(cost) * self.radio.get_hop_delay() / Micros::from(GOOD_LINK_COST);
        Some((3 * mean_time + latest_time * 5 / 4) / 4 - route_delay)
    }
}
