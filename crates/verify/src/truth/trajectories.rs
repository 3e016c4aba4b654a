//! The past positions and velocities of the targets, as far back as a stale track can reach.

use std::collections::VecDeque;

use trackmesh_scenario::{TargetId, TargetState, World};
use trackmesh_types::{Ecef, LocalPlane};

use super::limits::STALE_LIMIT_CYCLES;
use crate::history::Step;

/// Returns `position` moved along `velocity_mps` (true east and north) for `elapsed_s`.
pub fn extrapolate_position(position: Ecef, velocity_mps: [f64; 2], elapsed_s: f64) -> Ecef {
    if elapsed_s == 0.0 {
        return position;
    }
    LocalPlane::new(position.to_geo_point()).unproject(velocity_mps.map(|mps| mps * elapsed_s))
}

/// Single precision rounds a position by under 0.5 m.
struct Motion {
    position: [f32; 3],
    velocity_mps: [f32; 2],
}

/// Newest step first, each indexed by target ID. Clutter never manoeuvres, and is left out.
#[derive(Default)]
pub struct Trajectories(VecDeque<Vec<Option<Motion>>>);

impl Trajectories {
    pub fn add_step(&mut self, world: &World) {
        let to_motion = |state: TargetState| Motion {
            position: state.position.0.map(|metres| metres as f32),
            velocity_mps: state.velocity_mps.map(|mps| mps as f32),
        };
        self.0.truncate(STALE_LIMIT_CYCLES as usize);
        self.0.push_front(world.get_targets().iter().map(|state| state.map(to_motion)).collect());
    }

    /// Returns where `target` would be now at the true velocity that it had `age_cycles` ago.
    pub fn predict_position(&self, target: TargetId, age_cycles: Step) -> Option<Ecef> {
        let motion = self.0.get(age_cycles as usize)?.get(target as usize)?.as_ref()?;
        let position = Ecef(motion.position.map(f64::from));
        Some(extrapolate_position(position, motion.velocity_mps.map(f64::from), age_cycles.into()))
    }
}
