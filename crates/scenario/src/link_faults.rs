//! The effect of the active faults on links.

use trackmesh_types::NodeId;

use crate::fault::FaultAction;

/// The active partitions and jams. Node lists are sorted.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct LinkFaults {
    /// The nodes of each partition, and whether they still hear the rest.
    partitions: Vec<(Vec<NodeId>, bool)>,
    jams: Vec<(Vec<NodeId>, f64)>,
}

impl LinkFaults {
    /// Adds an active fault. Actions that do not affect links are ignored.
    pub fn add(&mut self, action: &FaultAction, nodes: &[NodeId]) {
        let mut nodes = nodes.to_vec();
        nodes.sort_unstable();
        match *action {
            FaultAction::Partition { one_way } => self.partitions.push((nodes, one_way)),
            FaultAction::Jam { loss } => self.jams.push((nodes, loss)),
            _ => {}
        }
    }

    /// Returns whether a partition blocks frames from `sender` to `receiver`.
    pub fn is_cut(&self, sender: NodeId, receiver: NodeId) -> bool {
        self.partitions.iter().any(|(nodes, is_one_way)| {
            match [sender, receiver].map(|id| nodes.binary_search(&id).is_ok()) {
                [true, false] => true,
                [false, true] => !is_one_way,
                _ => false,
            }
        })
    }

    /// Returns the share of radio frames to `receiver` that survive all jams.
    pub(crate) fn compute_jam_survival(&self, receiver: NodeId) -> f64 {
        let jams = self.jams.iter().filter(|(nodes, _)| nodes.binary_search(&receiver).is_ok());
        jams.map(|(_, loss)| 1.0 - loss).product()
    }
}
