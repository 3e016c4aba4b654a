//! Chooses the parent of this node in the distribution tree.
//!
//! The routes to the sink spread over many relays, and each relay of a picture costs its airtime.
//! So each node minimizes its share of the bytes that its parent broadcasts. This is a fair
//! cost-sharing game, whose moves gather the nodes around few relays and come to rest.

use std::{collections::BTreeMap, time::Duration};

use trackmesh_mesh::UpstreamNeighbour;
use trackmesh_types::{Instant, NodeId};
use trackmesh_wire::messages::pictures::{Directory, RelayStatus, Subscription};

use super::losses::Losses;

/// Outlasts one lost status.
const STATUS_LIFETIME: Duration = Duration::from_millis(2500);
const SUSPICION_LIFETIME: Duration = Duration::from_secs(2);
/// Outlasts the routes to a gateway that has failed.
const FAILED_GATEWAY_LIFETIME: Duration = Duration::from_secs(3);
const MAX_RELAY_COUNT: usize = 256;
const MAX_DEPTH: usize = 120;
// The bytes of a subscription beside its tracks, in tracks.
/// The directory and the summary.
const COMMON_WEIGHT: f32 = 300.0;
const TILE_WEIGHT: f32 = 10.0;
/// Stands for all tiles while the picture has none.
const WHOLE_WEIGHT: f32 = 1000.0;
// The terms of the cost of a parent.
const GOOD_LINK_COST: f32 = 1.5;
/// Each hop only adds about 10 ms, while a bad link adds repairs.
const ROUTE_WEIGHT: f32 = 0.9;
/// For all tiles, since each further hop is then mostly a further relay of all bytes.
const WHOLE_ROUTE_WEIGHT: f32 = 2.0;
/// The cost of all bytes of the subscription.
const BYTE_WEIGHT: f32 = 8.0;
/// All nodes rank the neighbours alike, which starts the first shared relays.
const MAX_TIE_BREAK: f32 = 1.0;
/// For a neighbour of unknown ancestors that is no nearer to the sink, and so may close a loop.
const DETOUR_COST: f32 = 20.0;
const SUSPECT_COST: f32 = 1000.0;
const LOOP_COST: f32 = 2.0 * SUSPECT_COST;

#[derive(Default)]
pub struct Tree {
    pub losses: Losses,
    /// The last status of each neighbour that has children, with an expiry.
    relays: BTreeMap<NodeId, (RelayStatus, Instant)>,
    /// The neighbours that have stopped answering, each with an expiry.
    suspects: BTreeMap<NodeId, Instant>,
    /// With an expiry.
    failed_gateway: Option<(NodeId, Instant)>,
}

/// What the choice of a parent depends on, besides the neighbours.
pub struct Position<'a> {
    pub id: NodeId,
    pub parent: Option<NodeId>,
    /// Another parent has to be cheaper by this much.
    pub hysteresis: f32,
    pub children: &'a [NodeId],
    /// Of this node and its descendants.
    pub subscription: &'a Subscription,
    pub directory: Option<&'a Directory>,
}

impl Position<'_> {
    /// Returns the share of the bytes of this node that the other children of `relay` bear.
    fn compute_saving(&self, relay: &RelayStatus) -> f32 {
        let own_count = u32::from(!relay.children.contains(&self.id));
        let (mut total_weight, mut saved_weight) = (0.0, 0.0);
        let mut add_part = |weight: f32, child_count: u32| {
            total_weight += weight;
            saved_weight += weight - weight / child_count.saturating_add(own_count).max(1) as f32;
        };
        add_part(COMMON_WEIGHT, relay.children.len() as u32);
        let tiles = self.subscription.list_tiles().unwrap_or_else(|| {
            add_part(WHOLE_WEIGHT, relay.whole_child_count);
            self.directory.iter().flat_map(|it| it.tiles.keys().copied()).collect()
        });
        for tile in tiles {
            let track_count = self.directory.map_or(0.0, |it| it.estimate_track_count(tile));
            let child_count = relay.tile_child_counts.get(&tile).copied().unwrap_or(0);
            add_part(
                TILE_WEIGHT + track_count,
                child_count.saturating_add(relay.whole_child_count),
            );
        }
        saved_weight / total_weight
    }
}

impl Tree {
    pub fn record_status(&mut self, now: Instant, sender: NodeId, status: RelayStatus) {
        self.relays.remove(&sender);
        if !status.children.is_empty() && self.relays.len() < MAX_RELAY_COUNT {
            self.relays.insert(sender, (status, now + STATUS_LIFETIME));
        }
    }

    pub fn add_suspect(&mut self, now: Instant, id: NodeId) {
        self.suspects.insert(id, now + SUSPICION_LIFETIME);
    }

    pub fn is_suspect(&self, id: NodeId) -> bool {
        self.suspects.contains_key(&id)
    }

    /// Returns whether `id` is recorded. It is not while another record lasts.
    pub fn record_failed_gateway(&mut self, now: Instant, id: NodeId) -> bool {
        let is_new = self.failed_gateway.is_none();
        self.failed_gateway.get_or_insert((id, now + FAILED_GATEWAY_LIFETIME));
        is_new
    }

    pub fn get_failed_gateway(&self) -> Option<NodeId> {
        self.failed_gateway.map(|(id, _)| id)
    }

    pub fn forget_failed_gateway(&mut self) {
        self.failed_gateway = None;
    }

    /// Returns the status of the relay `id`, unless it descends from the failed gateway.
    fn find_status(&self, id: NodeId) -> Option<&RelayStatus> {
        let (status, _) = self.relays.get(&id)?;
        let mut ancestors = status.ancestors.iter().flatten();
        ancestors.all(|&ancestor| Some(ancestor) != self.get_failed_gateway()).then_some(status)
    }

    pub fn remove_expired_entries(&mut self, now: Instant) {
        self.failed_gateway.take_if(|(_, expiry)| now >= *expiry);
        self.losses.remove_expired_senders(now);
        self.suspects.retain(|_, expiry| now < *expiry);
        self.relays.retain(|_, (_, expiry)| now < *expiry);
    }

    /// Returns the ancestors of `child` below `parent`, unless they are unknown or form a loop.
    pub fn list_ancestors(&self, child: NodeId, parent: NodeId) -> Option<Vec<NodeId>> {
        let ancestors = self.find_status(parent)?.ancestors.as_ref()?;
        (ancestors.len() < MAX_DEPTH && !ancestors.contains(&child))
            .then(|| [&ancestors[..], &[parent]].concat())
    }

    pub fn select_parent(
        &self,
        neighbours: &[UpstreamNeighbour],
        position: &Position,
    ) -> Option<NodeId> {
        let get_path_cost = |next: &UpstreamNeighbour| next.link_cost + next.route_cost;
        let own_cost = neighbours.iter().map(get_path_cost).min_by(f32::total_cmp)?;
        let takes_all = position.subscription.list_tiles().is_none();
        let route_weight = if takes_all { WHOLE_ROUTE_WEIGHT } else { ROUTE_WEIGHT };
        let compute_cost = |next: &UpstreamNeighbour| {
            let status = self.find_status(next.id);
            let is_detour = next.route_cost >= own_cost;
            let route_cost = match status.and_then(|status| status.ancestors.as_ref()) {
                Some(ancestors) if ancestors.contains(&position.id) => LOOP_COST,
                Some(ancestors) => route_weight * GOOD_LINK_COST * ancestors.len() as f32,
                None if is_detour && position.children.contains(&next.id) => LOOP_COST,
                None => route_weight * next.route_cost + if is_detour { DETOUR_COST } else { 0.0 },
            };
            // A multiplicative hash, since IDs follow the kinds of units.
            let tie_break = f32::from(next.id.0.wrapping_mul(40503)) / f32::from(u16::MAX);
            self.losses.compute_link_cost(next) + route_cost
                - BYTE_WEIGHT * status.map_or(0.0, |status| position.compute_saving(status))
                + if next.route_cost == 0.0 { 0.0 } else { MAX_TIE_BREAK * tie_break }
                - if position.parent == Some(next.id) { position.hysteresis } else { 0.0 }
                + if self.is_suspect(next.id) { SUSPECT_COST } else { 0.0 }
        };
        let costs = neighbours.iter().map(|next| (compute_cost(next), next.id));
        costs.min_by(|left, right| left.0.total_cmp(&right.0)).map(|(_, id)| id)
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_wire::TileId;

    use super::*;

    const OWN_ID: NodeId = NodeId(1);
    const NOW: Instant = Instant(0);

    /// The candidates are the neighbours 2 and 3, both two hops from the sink.
    fn select_parent(tree: &Tree, parent: Option<u16>) -> u16 {
        let neighbours = [2, 3].map(|id| UpstreamNeighbour {
            id: NodeId(id),
            link_cost: GOOD_LINK_COST,
            route_cost: 2.0 * GOOD_LINK_COST,
        });
        let position = Position {
            id: OWN_ID,
            parent: parent.map(NodeId),
            hysteresis: 0.5,
            children: &[],
            subscription: &Subscription { near_tiles: [TileId(7)].into(), ..Default::default() },
            directory: None,
        };
        tree.select_parent(&neighbours, &position).unwrap().0
    }

    fn create_tree(relay: u16, ancestors: [NodeId; 2]) -> Tree {
        let status = RelayStatus {
            ancestors: Some(ancestors.into()),
            children: vec![NodeId(8)],
            whole_child_count: 1,
            tile_child_counts: BTreeMap::new(),
        };
        let mut tree = Tree::default();
        tree.record_status(NOW, NodeId(relay), status);
        tree
    }

    #[test]
    fn a_node_moves_to_a_relay_of_its_tiles_unless_that_is_its_descendant() {
        for (relay, other) in [(2, 3), (3, 2)] {
            let tree = create_tree(relay, [NodeId(100), NodeId(9)]);
            assert_eq!(select_parent(&tree, Some(other)), relay);
            let tree = create_tree(relay, [NodeId(100), OWN_ID]);
            assert_eq!(select_parent(&tree, Some(relay)), other);
            assert_eq!(tree.list_ancestors(OWN_ID, NodeId(relay)), None);
        }
    }

    #[test]
    fn a_node_leaves_a_relay_that_loses_half_of_its_broadcasts_but_not_after_an_outage() {
        let reordered = (0..200).map(|number| number ^ 1).collect();
        let with_outage = (0..20).chain(180..200).collect();
        let lossy = (0..200).step_by(2).collect();
        for (numbers, expected_parent) in [(reordered, 2), (with_outage, 2), (lossy, 3)] {
            let (mut tree, numbers): (_, Vec<u8>) = (create_tree(2, [100, 9].map(NodeId)), numbers);
            numbers.iter().for_each(|&number| tree.losses.record_broadcast(NOW, NodeId(2), number));
            assert_eq!(select_parent(&tree, Some(2)), expected_parent, "numbers {numbers:?}");
        }
    }
}
