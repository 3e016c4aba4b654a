//! Chooses the parent of this node in the distribution tree.
//!
//! The routes to the sink spread over many relays, and each relay of a picture costs its airtime.
//! So each node minimizes its share of the bytes that its parent broadcasts. This is a fair
//! cost-sharing game, whose moves gather the nodes around few relays and come to rest.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use trackmesh_mesh::UpstreamNeighbour;
use trackmesh_types::{Cycle, Instant, NodeId};
use trackmesh_wire::messages::pictures::{Chunk, Part, Subscription};

/// What a neighbour has broadcast counts for this many cycles, unless it has stopped altogether.
const HEARD_CYCLE_COUNT: u64 = 2;
const SUSPICION_LIFETIME: Duration = Duration::from_secs(2);
const MAX_HEARD_COUNT: usize = 8192;
// The terms of the cost of a parent, in which one good link is 1.5.
/// Each hop only adds about 10 ms, while a bad link adds repairs.
const ROUTE_WEIGHT: f32 = 0.7;
/// The cost of all bytes of the subscription.
const BYTE_WEIGHT: f32 = 8.0;
/// All nodes rank the neighbours alike, which starts the first shared relays.
const MAX_TIE_BREAK: f32 = 1.0;
const HYSTERESIS: f32 = 0.5;
const SETTLED_HYSTERESIS: f32 = 10.0;
/// For a neighbour that is no nearer to the sink, and so may close a loop.
const DETOUR_COST: f32 = 20.0;
const SUSPECT_COST: f32 = 1000.0;

struct Broadcast {
    byte_count: u32,
    subscriber_count: u8,
    cycle: Cycle,
}

#[derive(Default)]
pub struct Tree {
    /// The last delta of each part that each neighbour has sent.
    broadcasts: BTreeMap<(Part, NodeId), Broadcast>,
    /// The neighbours that have stopped answering, each with an expiry.
    suspects: BTreeMap<NodeId, Instant>,
}

/// What the choice of a parent depends on, besides the neighbours.
pub struct Position<'a> {
    pub parent: Option<NodeId>,
    /// The node changes its parent only for a much better one.
    pub is_settled: bool,
    pub children: &'a [NodeId],
    /// Of this node and its descendants.
    pub subscription: &'a Subscription,
}

impl Tree {
    pub fn record_chunk(&mut self, sender: NodeId, chunk: &Chunk) {
        let Chunk { name, version, subscriber_count, .. } = *chunk;
        if self.broadcasts.len() < MAX_HEARD_COUNT {
            let broadcast =
                Broadcast { byte_count: version.length, subscriber_count, cycle: name.cycle };
            self.broadcasts.insert((name.part, sender), broadcast);
        }
    }

    pub fn add_suspect(&mut self, now: Instant, id: NodeId) {
        self.suspects.insert(id, now + SUSPICION_LIFETIME);
    }

    pub fn is_suspect(&self, id: NodeId) -> bool {
        self.suspects.contains_key(&id)
    }

    fn remove_old_broadcasts(&mut self) {
        let newest_cycle = self.broadcasts.values().map(|it| it.cycle).max().unwrap_or_default();
        let current = self.broadcasts.iter().filter(|(_, it)| it.cycle == newest_cycle);
        let relays = BTreeSet::from_iter(current.map(|(&(_, sender), _)| sender));
        self.broadcasts.retain(|(_, sender), broadcast| {
            relays.contains(sender) && newest_cycle < broadcast.cycle + HEARD_CYCLE_COUNT
        });
    }

    /// Returns the share of the bytes of `position` that the other children of each neighbour bear.
    fn compute_savings(&self, position: &Position) -> BTreeMap<NodeId, f32> {
        let is_subscribed = |part| position.subscription.find_urgency(part).is_some();
        let broadcasts = || self.broadcasts.iter().filter(|&(&(part, _), _)| is_subscribed(part));
        let sizes =
            BTreeMap::from_iter(broadcasts().map(|(&(part, _), it)| (part, it.byte_count as f32)));
        let total_size = sizes.values().sum::<f32>().max(1.0);
        let mut savings = BTreeMap::new();
        for (&(part, sender), broadcast) in broadcasts() {
            let count =
                f32::from(broadcast.subscriber_count) + f32::from(position.parent != Some(sender));
            *savings.entry(sender).or_default() += sizes[&part] / total_size * (1.0 - 1.0 / count);
        }
        savings
    }

    pub fn select_parent(
        &mut self,
        now: Instant,
        neighbours: &[UpstreamNeighbour],
        position: &Position,
    ) -> Option<NodeId> {
        self.suspects.retain(|_, expiry| now < *expiry);
        self.remove_old_broadcasts();
        let savings = self.compute_savings(position);
        let hysteresis = if position.is_settled { SETTLED_HYSTERESIS } else { HYSTERESIS };
        let get_path_cost = |next: &UpstreamNeighbour| next.link_cost + next.route_cost;
        let own_cost = neighbours.iter().map(get_path_cost).min_by(f32::total_cmp)?;
        let compute_cost = |next: &UpstreamNeighbour| {
            let is_detour = next.route_cost >= own_cost && !position.children.is_empty();
            // A multiplicative hash, since IDs follow the kinds of units.
            let tie_break = f32::from(next.id.0.wrapping_mul(40503)) / f32::from(u16::MAX);
            next.link_cost + ROUTE_WEIGHT * next.route_cost
                - BYTE_WEIGHT * savings.get(&next.id).unwrap_or(&0.0)
                + if next.route_cost == 0.0 { 0.0 } else { MAX_TIE_BREAK * tie_break }
                - if position.parent == Some(next.id) { hysteresis } else { 0.0 }
                + if is_detour { DETOUR_COST } else { 0.0 }
                + if is_detour && position.children.contains(&next.id) {
                    2.0 * SUSPECT_COST
                } else {
                    0.0
                }
                + if self.is_suspect(next.id) { SUSPECT_COST } else { 0.0 }
        };
        let costs = neighbours.iter().map(|next| (compute_cost(next), next.id));
        costs.min_by(|left, right| left.0.total_cmp(&right.0)).map(|(_, id)| id)
    }
}
