//! The bias estimate and the known errors in the reply to a radar.

use trackmesh_types::{Alignment, Bias, BiasEstimate, NodeId};

use super::Registry;
use crate::{BiasSolver, KnownErrors, SyncRequest};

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
        if let Some(Alignment { heading_deg, offset_m }) = state.adopted_bias.take() {
            let mean = Bias { heading_deg, position_m: offset_m, ..Bias::default() };
            solver.restore_estimate(radar, mean);
        }
        if request.scope.is_none() {
            solver.record_restart(radar);
            return solver.get_initial_estimate(radar);
        }
        solver
            .get_estimate(radar)
            .filter(|_| solver.has_changed_since(radar, request.assignment_cycle))
    }

    /// Returns the errors for the reply to `radar`. Call it after `select_bias_estimate`.
    pub fn get_known_errors(&self, solver: &BiasSolver, radar: NodeId) -> KnownErrors {
        let to_alignment = |BiasEstimate { mean, .. }| Alignment {
            heading_deg: mean.heading_deg,
            offset_m: mean.position_m,
        };
        let bias = solver.get_initial_estimate(radar).map(to_alignment);
        let state = self.store.radars.get(&radar);
        state.map(|state| state.alignment.to_known_errors(bias)).unwrap_or_default()
    }
}
