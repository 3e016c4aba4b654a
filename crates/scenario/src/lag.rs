//! The velocity error of a tracker with a first-order lag.
//!
//! The error is a function of the target and the time constant, so all radars share it, however
//! old their local tracks are.

use std::collections::VecDeque;

use crate::{TargetId, TargetState, projection::add_scaled};

pub(crate) struct LagFilter {
    pub time_constant_s: f64,
    /// The lagged velocity minus the true one by target ID, newest step first.
    errors_mps: VecDeque<Vec<[f64; 2]>>,
}

impl LagFilter {
    pub fn new(time_constant_s: f64) -> Self {
        Self { time_constant_s, errors_mps: VecDeque::new() }
    }

    /// Integrates one step, in which each acceleration is taken as constant.
    pub fn advance(
        &mut self,
        previous_states: &[Option<TargetState>],
        states: &[Option<TargetState>],
        history_limit: usize,
    ) {
        let decay = libm::exp(-1.0 / self.time_constant_s);
        let gain_s = self.time_constant_s * (1.0 - decay);
        let integrate = |(previous, current): (&Option<TargetState>, &Option<TargetState>)| {
            let (Some(previous), Some(current)) = (previous, current) else { return [0.0; 2] };
            let acceleration_mps2 = add_scaled(current.velocity_mps, -1.0, previous.velocity_mps);
            let decayed_mps = self.get_error_mps(current.id, 0).map(|mps| mps * decay);
            add_scaled(decayed_mps, -gain_s, acceleration_mps2)
        };
        let errors_mps = previous_states.iter().zip(states).map(integrate).collect();
        self.errors_mps.push_front(errors_mps);
        self.errors_mps.truncate(history_limit);
    }

    pub fn interpolate_error_mps(&self, id: TargetId, age_s: f64) -> [f64; 2] {
        let [later, earlier] = [0, 1].map(|steps| self.get_error_mps(id, age_s as usize + steps));
        add_scaled(later, age_s.fract(), add_scaled(earlier, -1.0, later))
    }

    /// Zero for clutter, and before the first step.
    fn get_error_mps(&self, id: TargetId, age_steps: usize) -> [f64; 2] {
        let error_mps = self.errors_mps.get(age_steps).and_then(|errors| errors.get(id as usize));
        error_mps.copied().unwrap_or_default()
    }
}
