//! The state of one scheduled fault during a simulation.

use std::collections::BTreeMap;

use trackmesh_archive::MemoryFileSystem;
use trackmesh_scenario::{FaultAction, ScheduledFault};
use trackmesh_types::NodeId;

pub(crate) struct Fault {
    pub schedule: ScheduledFault,
    /// The nodes that the fault hits. `None` unless it is active.
    pub(crate) nodes: Option<Vec<NodeId>>,
    pub(crate) old_disks: BTreeMap<NodeId, MemoryFileSystem>,
    /// The counter of each node one cycle before the fault.
    pub(crate) earlier_relayed_bytes: BTreeMap<NodeId, u64>,
}

impl Fault {
    pub fn new(schedule: ScheduledFault) -> Self {
        Self {
            schedule,
            nodes: None,
            old_disks: BTreeMap::new(),
            earlier_relayed_bytes: BTreeMap::new(),
        }
    }
}

/// Yields the action of each active fault that hits `node`.
pub(crate) fn list_active_actions(
    faults: &[Fault],
    node: NodeId,
) -> impl Iterator<Item = FaultAction> {
    let hits_node = move |fault: &&Fault| fault.nodes.as_ref().is_some_and(|n| n.contains(&node));
    faults.iter().filter(hits_node).map(|fault| fault.schedule.action)
}
