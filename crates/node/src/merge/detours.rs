//! Passes a radar's report to a head through the root tier, when the radio has no route to one.
//!
//! Two groups of radars that each reach a root may be joined only by a link that comes and goes.

use std::{collections::BTreeMap, hash::BuildHasher};

use rustc_hash::FxBuildHasher;
use trackmesh_types::{Cycle, NodeId};

/// The root radios carry no more detours than this in one cycle. The rest is combined at the root.
const MAX_DETOUR_COUNT: usize = 96;
/// A report that has failed to reach this many heads is combined at the root.
const MAX_ATTEMPT_COUNT: usize = 3;

#[derive(Default)]
pub struct Detours {
    /// For each head: the last cycle that it reported, and the replica that received the report.
    entries: BTreeMap<NodeId, (Cycle, NodeId)>,
    cycle: Cycle,
    /// The hash of each report that took a detour in `cycle`, and the head that it was sent to.
    attempts: Vec<(u64, NodeId)>,
}

impl Detours {
    pub fn record_head(&mut self, head: NodeId, cycle: Cycle, entry: NodeId) {
        self.entries.insert(head, (cycle, entry));
        self.entries.retain(|_, (last_cycle, _)| *last_cycle + 2 >= cycle);
    }

    /// Returns a head for `report`, and the replica with a route to it.
    ///
    /// Among the heads that were heard in the last cycle and that `report` has not been sent to,
    /// this is `intended`, or else each of the others in turn.
    pub fn find_route(
        &mut self,
        cycle: Cycle,
        intended: NodeId,
        report: &[u8],
    ) -> Option<(NodeId, NodeId)> {
        if std::mem::replace(&mut self.cycle, cycle) != cycle {
            self.attempts.clear();
        }
        let hash = FxBuildHasher.hash_one(report);
        let attempt_count = self.attempts.iter().filter(|(other, _)| *other == hash).count();
        if attempt_count >= MAX_ATTEMPT_COUNT || self.attempts.len() >= MAX_DETOUR_COUNT {
            return None;
        }
        let routes: Vec<_> = (self.entries.iter())
            .filter(|(_, (last_cycle, _))| *last_cycle >= cycle - 1)
            .map(|(&head, &(_, entry))| (head, entry))
            .filter(|&(head, _)| !self.attempts.contains(&(hash, head)))
            .collect();
        let next_in_turn = routes[self.attempts.len().checked_rem(routes.len())?];
        let route = routes.into_iter().find(|&(head, _)| head == intended).unwrap_or(next_in_turn);
        self.attempts.push((hash, route.0));
        Some(route)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_report_is_sent_to_each_live_head_at_most_once() {
        let [entry, first, second, silent] = [1, 10, 11, 12].map(NodeId);
        let mut detours = Detours::default();
        detours.record_head(silent, Cycle(3), entry);
        detours.record_head(first, Cycle(4), entry);
        detours.record_head(second, Cycle(4), entry);
        let routes = [(); 3].map(|()| detours.find_route(Cycle(5), second, b"report"));
        assert_eq!(routes, [Some((second, entry)), Some((first, entry)), None]);
        assert_eq!(detours.find_route(Cycle(5), second, b"other"), Some((second, entry)));
    }
}
