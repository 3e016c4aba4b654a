//! Selects the nodes that a fault hits.

use std::cmp::Reverse;

use trackmesh_types::{NodeId, Role};

use crate::{
    Network, Selector,
    fault::ScheduledFault,
    projection::contains_point,
    random::{Stream, derive_key, mix_key},
};

/// A running node, as of the last cycle.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FaultCandidate {
    pub id: NodeId,
    pub is_leader: bool,
    /// `None` if the node is not a head.
    pub head_load: Option<u32>,
    pub relayed_bytes: u64,
}

impl Network {
    /// Returns the nodes that `fault` hits, sorted. The order of `running` has no effect.
    pub fn select_nodes(&self, fault: &ScheduledFault, running: &[FaultCandidate]) -> Vec<NodeId> {
        let is_match = |node: &&FaultCandidate| {
            let Some(spec) = self.get_node(node.id) else { return false };
            let position_km = self.get_sector_position_m(node.id).map(|m| m / 1e3);
            fault.area_km.is_none_or(|area_km| contains_point(area_km, position_km))
                && fault.select.is_none_or(|selector| match selector {
                    Selector::RootLeader => spec.role == Role::Root && node.is_leader,
                    Selector::RootFollower => spec.role == Role::Root && !node.is_leader,
                    Selector::Root => spec.role == Role::Root,
                    Selector::BusiestHead | Selector::Head => node.head_load.is_some(),
                    Selector::BusiestRelay | Selector::Radar => spec.role == Role::Radar,
                })
        };
        let mut matches: Vec<_> = running.iter().filter(is_match).collect();
        if let Some(selector) = fault.select {
            let key = derive_key(self.seed, Stream::FaultSelection, fault.index as u64);
            matches.sort_by_key(|node| {
                let load = match selector {
                    Selector::BusiestHead => node.head_load.unwrap_or(0).into(),
                    Selector::BusiestRelay => node.relayed_bytes,
                    _ => 0,
                };
                (Reverse(load), mix_key(key, node.id.0.into()))
            });
            matches.truncate(fault.count);
        }
        let mut ids: Vec<_> = matches.iter().map(|node| node.id).collect();
        ids.sort_unstable();
        ids
    }
}
