//! For how long each member has been unreachable.

use std::{collections::BTreeMap, time::Duration};

use trackmesh_types::{Instant, NodeId};

/// A silent member may be paused or cut off. Until its exclusion it can return with its vote, and
/// save with any other voter; after it, only with all of those that have excluded it.
pub const EXCLUSION_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Absences {
    /// The time at which each unreachable member is to be excluded.
    deadlines: BTreeMap<NodeId, Instant>,
}

impl Absences {
    pub fn set_unreachable(&mut self, now: Instant, nodes: &[NodeId]) {
        self.deadlines.retain(|node, _| nodes.contains(node));
        for &node in nodes {
            self.deadlines.entry(node).or_insert(now + EXCLUSION_TIMEOUT);
        }
    }

    pub fn expire_timeout(&mut self, node: NodeId) {
        self.deadlines.entry(node).and_modify(|deadline| *deadline = Instant(0));
    }

    pub fn list_nodes(&self) -> Vec<NodeId> {
        self.deadlines.keys().copied().collect()
    }

    pub fn is_expired(&self, now: Instant) -> bool {
        self.deadlines.values().all(|&deadline| deadline <= now)
    }
}
