//! The true state of each target.

use std::sync::Arc;

use trackmesh_types::{Domain, Ecef, LocalPlane};

use crate::{
    Motion, Projection, Replay, Scenario, TargetGroup,
    motion::SyntheticPath,
    projection::{add_scaled, compute_length},
    random::{Stream, create_rng, draw_uniform},
};

/// The index into `World::targets`. A clutter track has an ID beyond the end of that slice.
pub type TargetId = u32;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct TargetState {
    pub id: TargetId,
    /// The index into `Scenario::targets`. `None` for clutter.
    pub group: Option<u32>,
    pub domain: Domain,
    pub position: Ecef,
    /// East and north of the origin of the scenario, in its projection.
    pub sector_position_m: [f64; 2],
    /// True east and north at `position`.
    pub velocity_mps: [f64; 2],
    pub altitude_m: Option<f64>,
    /// The acceleration of the fastest turn that the target can make.
    pub max_acceleration_mps2: f64,
}

#[derive(Clone, Debug)]
enum Path {
    Synthetic { path: SyntheticPath, formation_offset_m: [f64; 2], altitude_m: f64 },
    Replayed { replay: Arc<Replay>, index: usize },
}

#[derive(Clone, Debug)]
pub(crate) struct Target {
    id: TargetId,
    group: u32,
    appearance_s: f64,
    path: Path,
}

pub(crate) fn create_targets(scenario: &Scenario) -> Vec<Target> {
    let mut targets = Vec::new();
    for (group, group_index) in scenario.targets.iter().zip(0u32..) {
        let count = group.get_target_count();
        let size =
            if group.motion == Motion::Formation { group.formation_size } else { 1 } as usize;
        for index in 0..count {
            let (formation, member) = (index / size, index % size);
            let path = match &group.replay {
                Some(replay) => Path::Replayed { replay: replay.clone(), index },
                None => {
                    // The members of a formation share one random stream, and so one path.
                    let stream_index = u64::from(group_index) << 32 | formation as u64;
                    let mut rng = create_rng(scenario.seed, Stream::TargetMotion, stream_index);
                    Path::Synthetic {
                        altitude_m: draw_uniform(&mut rng, group.altitude_m),
                        formation_offset_m: compute_grid_offset(member, size, group.spacing_m),
                        path: SyntheticPath::new(group, rng),
                    }
                }
            };
            let appearance_s =
                group.start_s + group.ramp_s * (index - member) as f64 / count as f64;
            let id = targets.len() as TargetId;
            targets.push(Target { id, group: group_index, appearance_s, path });
        }
    }
    targets
}

fn compute_grid_offset(member: usize, formation_size: usize, spacing_m: f64) -> [f64; 2] {
    let side = (formation_size - 1).isqrt() + 1;
    [member % side, member / side].map(|cell| (cell as f64 - (side - 1) as f64 / 2.0) * spacing_m)
}

impl Target {
    /// Returns the state at `time_s`, which must not decrease between calls. `None` when absent.
    pub fn advance_to(
        &mut self,
        time_s: f64,
        groups: &[TargetGroup],
        projection: &Projection,
    ) -> Option<TargetState> {
        let group = &groups[self.group as usize];
        if time_s < self.appearance_s || group.end_s.is_some_and(|end_s| time_s >= end_s) {
            return None;
        }
        let (position_m, velocity_mps, altitude_m, max_acceleration_mps2) = match &mut self.path {
            Path::Synthetic { path, formation_offset_m, altitude_m } => {
                let (position_m, velocity_mps) = path.advance_to(time_s - self.appearance_s);
                let position_m = add_scaled(position_m, 1.0, *formation_offset_m);
                (position_m, velocity_mps, Some(*altitude_m), path.get_max_acceleration_mps2())
            }
            Path::Replayed { replay, index } => {
                let state = replay.interpolate(*index, time_s - group.start_s + group.offset_s)?;
                let turn_mps2 =
                    compute_length(state.velocity_mps) * group.turn_rate_deg_s.to_radians();
                let acceleration_mps2 = turn_mps2.max(state.max_acceleration_mps2);
                (state.position_m, state.velocity_mps, state.altitude_m, acceleration_mps2)
            }
        };
        let sector_position_m = add_scaled(position_m, time_s - group.start_s, group.drift_mps);
        let (point, velocity_mps) = projection
            .unproject_motion(sector_position_m, add_scaled(velocity_mps, 1.0, group.drift_mps));
        Some(TargetState {
            id: self.id,
            group: Some(self.group),
            domain: group.domain,
            position: point.to_ecef(),
            sector_position_m,
            velocity_mps,
            altitude_m: altitude_m.filter(|_| group.domain == Domain::Air),
            max_acceleration_mps2,
        })
    }
}

impl TargetState {
    /// Returns the position and velocity in `plane`.
    pub(crate) fn project_motion(&self, plane: &LocalPlane) -> ([f64; 2], [f64; 2]) {
        (plane.project(self.position), plane.map_axes_at(self.position).apply(self.velocity_mps))
    }
}
