//! The recent states of the targets, as the sensors observe them.

use std::collections::VecDeque;

use trackmesh_types::{Ecef, LocalPlane};

use crate::{
    Projection, TargetId, TargetState,
    grid::TargetGrid,
    lag::LagFilter,
    projection::{add_scaled, interpolate_cubic},
    target::compute_hull_axis,
};

/// What the sensors can observe at one step.
pub(crate) struct Scene<'a> {
    pub step: u32,
    pub projection: &'a Projection,
    pub grid: TargetGrid,
    /// The states by target ID, newest step first.
    pub history: &'a VecDeque<Vec<Option<TargetState>>>,
    pub lag_filters: &'a [LagFilter],
}

impl Scene<'_> {
    /// Returns the targets within `range_m` of `centre` in the order of their IDs.
    pub fn find_targets(&self, centre: Ecef, range_m: f64) -> impl Iterator<Item = &TargetState> {
        let ids = self.grid.find_in_range(centre, range_m);
        ids.into_iter().filter_map(|id| self.get_past_state(id, 0))
    }

    pub fn get_past_state(&self, id: TargetId, age_steps: usize) -> Option<&TargetState> {
        self.history.get(age_steps)?.get(id as usize)?.as_ref()
    }

    /// Returns the lagged velocity of target `id` minus its true one, `age_s` before this step.
    pub fn compute_lag_error_mps(&self, id: TargetId, lag_s: f64, age_s: f64) -> [f64; 2] {
        let filter = self.lag_filters.iter().find(|filter| filter.time_constant_s == lag_s);
        filter.map_or([0.0; 2], |filter| filter.interpolate_error_mps(id, age_s))
    }

    /// Returns the state of `target` `age_s` before this step, interpolated in `plane`.
    /// `sector_position_m` is that of the following step.
    ///
    /// Clutter, and a target before its appearance, are extrapolated backward in a straight line.
    pub fn compute_past_state(
        &self,
        target: &TargetState,
        age_s: f64,
        plane: &LocalPlane,
    ) -> TargetState {
        let (age_steps, later) = (1..=age_s as usize)
            .map_while(|age_steps| Some((age_steps, self.get_past_state(target.id, age_steps)?)))
            .last()
            .unwrap_or((0, target));
        let (mut position_m, mut velocity_mps) = later.project_motion(plane);
        let mut altitude_m = later.altitude_m;
        let remainder_s = age_s - age_steps as f64;
        match self.get_past_state(target.id, age_steps + 1) {
            None => position_m = add_scaled(position_m, -remainder_s, velocity_mps),
            Some(earlier) => {
                let states = [earlier.project_motion(plane), (position_m, velocity_mps)];
                [position_m, velocity_mps, _] = interpolate_cubic(states, 1.0, 1.0 - remainder_s);
                altitude_m =
                    altitude_m.map(|m| m + remainder_s * (earlier.altitude_m.unwrap_or(m) - m));
            }
        }
        let position = plane.unproject(position_m);
        let velocity_mps = plane.map_axes_at(position).invert().apply(velocity_mps);
        let hull_axis = compute_hull_axis(velocity_mps).unwrap_or(later.hull_axis);
        TargetState { position, velocity_mps, altitude_m, hull_axis, ..*later }
    }
}
