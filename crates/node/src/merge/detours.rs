//! Passes a radar's report to a head through the root tier, when the radio has no route to one.
//!
//! Two groups of radars that each reach a root may be joined only by a link that comes and goes.

use std::collections::BTreeMap;

use trackmesh_types::{Cycle, NodeId};

/// The root radios carry no more detours than this in one cycle. The rest is combined at the root.
const MAX_DETOUR_COUNT: usize = 96;

#[derive(Default)]
pub struct Detours {
    /// For each head: the last cycle that it reported, and the replica that received the report.
    entries: BTreeMap<NodeId, (Cycle, NodeId)>,
    /// The cycle of the last detour, and the number of detours in it.
    count: (Cycle, usize),
}

impl Detours {
    pub fn record_head(&mut self, head: NodeId, cycle: Cycle, entry: NodeId) {
        self.entries.insert(head, (cycle, entry));
        self.entries.retain(|_, (last_cycle, _)| *last_cycle + 2 >= cycle);
    }

    /// Returns a head and the replica with a route to it: `intended` if that head was heard in
    /// the last cycle, and otherwise each of the others in turn.
    pub fn find_route(&mut self, cycle: Cycle, intended: NodeId) -> Option<(NodeId, NodeId)> {
        self.count = (cycle, if self.count.0 == cycle { self.count.1 + 1 } else { 0 });
        let routes: Vec<_> = (self.entries.iter())
            .filter(|(_, (last_cycle, _))| *last_cycle >= cycle - 1)
            .map(|(&head, &(_, entry))| (head, entry))
            .collect();
        let next_in_turn = routes[self.count.1.checked_rem(routes.len())?];
        let route = routes.into_iter().find(|&(head, _)| head == intended).unwrap_or(next_in_turn);
        (self.count.1 < MAX_DETOUR_COUNT).then_some(route)
    }
}
