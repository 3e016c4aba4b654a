//! Decides to which next hops one attempt goes, and in how many copies.

use smallvec::SmallVec;
use trackmesh_types::Interface;

use super::{Mesh, next_hop::Candidate};
use crate::{
    Priority,
    packet::{Heading, Packet},
    peer::{HOP_COST, PeerKey},
    records::{Cost, PacketHeader, Target},
    time::MILLISECOND,
};

pub const MAX_RETARGET_COUNT: u8 = 3;
/// A cycle waits for the packets for the sink, and for others whose whole way costs this much.
const FAR_COST: Cost = 3 * HOP_COST;

/// The copies of one attempt that go to one next hop.
pub struct Transmission {
    pub peer: PeerKey,
    pub heading: Heading,
    pub copy_count: u8,
    /// All copies but the first are sent only if the radio has nothing else to send.
    pub has_spare_copies: bool,
}

impl Mesh {
    /// Plans the next attempt. The plan is empty if no next hop is left, or if the packet should
    /// turn to another gateway.
    pub(super) fn plan_attempt(&self, packet: &Packet) -> SmallVec<[Transmission; 2]> {
        let mut plan = SmallVec::new();
        let candidates = self.list_candidates(packet);
        let get_rank = |candidate: &&Candidate| (candidate.score, candidate.peer);
        let Some(best) = candidates.iter().min_by_key(get_rank) else { return plan };
        let (header, is_retry) = (&packet.header, !packet.tried_hops.is_empty());
        let lowest_cost = candidates.iter().map(|candidate| candidate.cost).min().unwrap_or(0);
        if (is_retry || header.detour_count > 0) && self.has_better_gateway(header, lowest_cost) {
            return plan;
        }
        let is_urgent = match best.peer.interface {
            Interface::Radio => {
                header.priority == Priority::Tracks
                    && !best.is_congested
                    && !self.radio.is_saturated
            }
            Interface::Backbone => is_retry,
        };
        let has_copy = is_urgent && self.is_worth_a_copy(packet, best);
        // A node that two others fail to reach is probably dead, which its sender needs to know soon.
        let is_suspect = header.detour_count > 0 && matches!(header.target, Target::Node(_));
        let has_idle_gateway = self.has_idle_gateway(header);
        let is_hedged = is_urgent
            && packet.count_tries(best.peer) >= if is_suspect || has_idle_gateway { 1 } else { 2 };
        let is_alternative = |other: &&Candidate| {
            is_hedged && other.peer != best.peer && packet.count_tries(other.peer) == 0
        };
        let alternative = candidates.iter().filter(is_alternative).min_by_key(get_rank);
        let make_transmission = |hop: &Candidate, copy_count| Transmission {
            peer: hop.peer,
            heading: hop.heading,
            copy_count,
            has_spare_copies: !is_retry,
        };
        plan.push(make_transmission(best, 1 + u8::from(has_copy)));
        plan.extend(alternative.map(|other| make_transmission(other, 1)));
        plan
    }

    /// Returns whether the packet's gateway has the airtime for a copy that takes another path.
    fn has_idle_gateway(&self, header: &PacketHeader) -> bool {
        let Target::Sink { gateway: id, retarget_count: 0, .. } = header.target else {
            return false;
        };
        let max_load = 4 * self.radio.get_idle_timeout();
        self.get_gateways().any(|gateway| gateway.id == id && gateway.load < max_load)
    }

    fn has_better_gateway(&self, header: &PacketHeader, cost: Cost) -> bool {
        let Target::Sink { gateway: id, retarget_count: ..MAX_RETARGET_COUNT, abandoned } =
            header.target
        else {
            return false;
        };
        self.get_uplink().is_none()
            && self.get_gateways().any(|gateway| {
                let other_cost = i64::from(gateway.path.cost) + self.to_cost(gateway.load / 2);
                ![Some(id), abandoned].contains(&Some(gateway.id))
                    && gateway.route.is_reachable(self.now)
                    && other_cost + i64::from(HOP_COST) < cost.into()
            })
    }

    /// A second copy saves a timeout in about one case in ten, and always costs its airtime.
    fn is_worth_a_copy(&self, packet: &Packet, next_hop: &Candidate) -> bool {
        let header = &packet.header;
        let medium = self.get_medium(next_hop.peer.interface);
        let airtime = medium.get_airtime(packet.payload.len());
        let is_late = !packet.tried_hops.is_empty() || header.detour_count > 0;
        let covered_cost = Cost::from(header.hop_count) * HOP_COST * 3 / 2;
        let is_far = matches!(header.target, Target::Sink { .. })
            || covered_cost.saturating_add(next_hop.remaining_cost) >= FAR_COST;
        let is_idle = next_hop.queue_delay * airtime < MILLISECOND * medium.get_full_airtime()
            && !medium.queue.has_rivals(self.now);
        airtime * 8 < medium.get_idle_timeout() && (is_late || (is_far && is_idle))
    }
}
