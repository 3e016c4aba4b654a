//! Selects one radar in each partition for a recording client.

use std::collections::BTreeSet;

use petgraph::{algo::kosaraju_scc, graph::DiGraph};
use trackmesh_types::{NodeId, Role};

use crate::{
    LinkFaults, Network,
    random::{Stream, derive_key, mix_key},
};

#[derive(Debug, Default)]
pub struct PartitionClients {
    radars: Vec<NodeId>,
}

impl PartitionClients {
    /// Returns the radars that have a client in the current step of `network`, sorted.
    ///
    /// That is one radar in each partition without a root majority, also if it is alone. A radar
    /// keeps its client for as long as it qualifies. A paused node is not running.
    pub fn update(
        &mut self,
        network: &Network,
        faults: &LinkFaults,
        is_running: impl Fn(NodeId) -> bool,
        is_disk_full: impl Fn(NodeId) -> bool,
    ) -> &[NodeId] {
        let roots = network.get_nodes().iter().filter(|node| node.role == Role::Root);
        let roots: Vec<_> = roots.map(|node| node.id).collect();
        let key = derive_key(network.seed, Stream::PartitionClient, network.get_step().into());
        let select_radar = |component: Vec<NodeId>| {
            let (replicas, radars): (Vec<_>, Vec<_>) =
                component.into_iter().partition(|id| roots.contains(id));
            let voter_count = replicas.into_iter().filter(|&id| !is_disk_full(id)).count();
            if 2 * voter_count > roots.len() {
                return None;
            }
            radars
                .into_iter()
                .min_by_key(|id| (!self.radars.contains(id), mix_key(key, id.0.into())))
        };
        let components = find_components(network, faults, &roots, is_running);
        self.radars = components.into_iter().filter_map(select_radar).collect();
        self.radars.sort_unstable();
        &self.radars
    }
}

/// Returns the sets of running nodes that links join both ways, directly or not.
fn find_components(
    network: &Network,
    faults: &LinkFaults,
    roots: &[NodeId],
    is_running: impl Fn(NodeId) -> bool,
) -> Vec<Vec<NodeId>> {
    let mut edges = Vec::new();
    let ids = network.get_nodes().iter().map(|node| node.id);
    let running: BTreeSet<_> = ids.filter(|&id| is_running(id)).collect();
    for &sender in &running {
        // The loop gives a node without links a component.
        edges.push((u32::from(sender.0), u32::from(sender.0)));
        let receivers = network.list_in_reach(sender).into_iter().chain(roots.iter().copied());
        let linked =
            receivers.filter(|&id| is_running(id) && network.can_deliver(sender, id, faults));
        edges.extend(linked.map(|receiver| (u32::from(sender.0), u32::from(receiver.0))));
    }
    let components = kosaraju_scc(&DiGraph::<(), ()>::from_edges(edges));
    let to_ids = |nodes: Vec<petgraph::graph::NodeIndex>| {
        nodes
            .into_iter()
            .map(|node| NodeId(node.index() as u16))
            .filter(|id| running.contains(id))
            .collect()
    };
    components.into_iter().map(to_ids).collect()
}
