//! The head loads and the input of the root in each cycle.

use std::collections::BTreeMap;

use trackmesh_types::NodeId;

use super::History;
use crate::recording::Entry;

/// The typical time from the start of a cycle until a node logs an event of that cycle, and until
/// it logs a sum over that cycle.
const EVENT_DELAY_S: f64 = 0.3;
const SUM_DELAY_S: f64 = 1.5;

#[derive(Default)]
pub struct LoadRecord {
    /// The local tracks that were delivered to each head.
    pub head_loads: BTreeMap<NodeId, u64>,
    /// The load that each head stated for itself.
    pub declared_loads: BTreeMap<NodeId, u64>,
    pub headless_counts: BTreeMap<NodeId, u64>,
    pub root_input_count: u64,
    delivered_counts: BTreeMap<NodeId, u64>,
    offered_counts: BTreeMap<NodeId, u64>,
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

impl History {
    /// Adds an entry that carries the cycle number of a node. Requires the faults and the offsets.
    pub(super) fn add_node_event(&mut self, time_s: f64, entry: Entry) {
        let (cycle, delay_s) = match entry {
            Entry::Stage { cycle, .. }
            | Entry::ReportDelivered { cycle, .. }
            | Entry::ReportOffered { cycle, .. } => (cycle, EVENT_DELAY_S),
            Entry::HeadLoad { cycle, .. }
            | Entry::HeadDeclared { cycle, .. }
            | Entry::HeadlessTracks { cycle, .. }
            | Entry::RootInput { cycle, .. } => (cycle, SUM_DELAY_S),
            _ => return,
        };
        let cycle = self.remove_cycle_offset(cycle, time_s - delay_s);
        let is_on_schedule = (self.get_start_s(cycle) + delay_s - time_s).abs() < 1.0;
        if self.is_time_wrong_at(time_s) && !is_on_schedule {
            return;
        }
        if let Entry::Stage { node, stage, .. } = entry {
            let entry = Entry::Stage { node, cycle, stage };
            return self.resources.add_entry(self.manifest.first_cycle, time_s, &entry);
        }
        let record = self.loads.entry(cycle).or_default();
        let (sum, track_count) = match entry {
            Entry::HeadLoad { node, load, .. } => {
                (record.head_loads.entry(node).or_default(), load)
            }
            Entry::HeadDeclared { node, load, .. } => {
                (record.declared_loads.entry(node).or_default(), load)
            }
            Entry::ReportDelivered { node, track_count, .. } => {
                (record.delivered_counts.entry(node).or_default(), track_count)
            }
            Entry::ReportOffered { node, track_count, .. } => {
                (record.offered_counts.entry(node).or_default(), track_count)
            }
            Entry::HeadlessTracks { node, track_count, .. } => {
                (record.headless_counts.entry(node).or_default(), track_count)
            }
            Entry::RootInput { is_global: true, track_count, .. } => {
                (&mut record.root_input_count, track_count)
            }
            _ => return,
        };
        *sum += u64::from(track_count);
    }
}
