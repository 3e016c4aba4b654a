//! The head loads and the input of the root in each cycle.

use std::collections::BTreeMap;

use trackmesh_types::NodeId;

#[derive(Default)]
pub struct LoadRecord {
    /// The local tracks that were delivered to each head.
    pub head_loads: BTreeMap<NodeId, u64>,
    /// The load that each head stated for itself.
    pub declared_loads: BTreeMap<NodeId, u64>,
    pub headless_counts: BTreeMap<NodeId, u64>,
    pub root_input_count: u64,
    pub(super) delivered_counts: BTreeMap<NodeId, u64>,
    pub(super) offered_counts: BTreeMap<NodeId, u64>,
}

impl LoadRecord {
    /// Turns the deliveries into head loads, or into headless tracks at a node that was no head.
    pub(super) fn assign_deliveries(&mut self) {
        for &head in self.declared_loads.keys() {
            let counts = [self.delivered_counts.remove(&head), self.offered_counts.remove(&head)];
            self.head_loads.insert(head, counts.into_iter().flatten().sum());
        }
        for (node, delivered_count) in std::mem::take(&mut self.delivered_counts) {
            let count = self.headless_counts.entry(node).or_default();
            *count = delivered_count.max(*count);
        }
    }
}
