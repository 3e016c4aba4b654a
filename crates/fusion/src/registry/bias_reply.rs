//! The bias estimate in the reply to a radar.

use trackmesh_types::{BiasEstimate, NodeId};

use super::Registry;
use crate::{BiasSolver, SyncRequest};

impl Registry {
    /// Returns the estimate for the reply to `request`, or `None` if `radar` is to keep its own. Call
    /// it after `handle_sync` has accepted `request`.
    pub fn select_bias_estimate(
        &mut self,
        solver: &mut BiasSolver,
        radar: NodeId,
        request: &SyncRequest,
    ) -> Option<BiasEstimate> {
        let state = &mut self.store.radars.get_mut(&radar)?.alignment;
        let is_outdated = std::mem::take(&mut state.has_outdated_estimate);
        if state.record_declaration(request.declared_alignment) || is_outdated {
            solver.remove_radar(radar);
        }
        if request.scope.is_none() {
            return solver.get_initial_estimate(radar);
        }
        solver
            .get_estimate(radar)
            .filter(|_| solver.has_changed_since(radar, request.assignment_cycle))
    }
}
