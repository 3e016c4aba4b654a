//! The true state of each target.

use std::{f64::consts::TAU, sync::Arc};

use trackmesh_types::{Domain, Ecef, LocalPlane};

use crate::{
    Motion, Projection, Replay, Scenario, TargetGroup,
    motion::{SyntheticPath, to_direction},
    projection::{add_scaled, compute_length},
    random::{Stream, create_rng, draw_uniform},
};

/// Below this speed the course says little about the heading, so a hull keeps its orientation.
const MIN_STEERAGE_SPEED_MPS: f64 = 0.5;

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
    /// The acceleration of the fastest turn or change of speed that the target can make.
    pub max_acceleration_mps2: f64,
    /// The vertical speed at which the target changes its altitude.
    pub max_climb_mps: f64,
    pub length_m: f64,
    /// The unit vector along the centre line of the hull, true east and north.
    pub hull_axis: [f64; 2],
}

#[derive(Clone, Debug)]
enum Path {
    Synthetic { path: Box<SyntheticPath>, formation_offset_m: [f64; 2] },
    Replayed { replay: Arc<Replay>, index: usize },
}

#[derive(Clone, Debug)]
pub(crate) struct Target {
    id: TargetId,
    group: u32,
    appearance_s: f64,
    length_m: f64,
    hull_axis: [f64; 2],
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
                    let [rng, setpoint_rng] = [Stream::TargetMotion, Stream::TargetSetpoints]
                        .map(|stream| create_rng(scenario.seed, stream, stream_index));
                    Path::Synthetic {
                        formation_offset_m: compute_grid_offset(member, size, group.spacing_m),
                        path: Box::new(SyntheticPath::new(group, rng, setpoint_rng)),
                    }
                }
            };
            let appearance_s =
                group.start_s + group.ramp_s * (index - member) as f64 / count as f64;
            let id = targets.len() as TargetId;
            let mut rng = create_rng(scenario.seed, Stream::Hull, id.into());
            let length_m = draw_uniform(&mut rng, group.length_m);
            let hull_axis = to_direction(draw_uniform(&mut rng, [0.0, TAU]));
            targets.push(Target {
                id,
                group: group_index,
                appearance_s,
                length_m,
                hull_axis,
                path,
            });
        }
    }
    targets
}

fn compute_grid_offset(member: usize, formation_size: usize, spacing_m: f64) -> [f64; 2] {
    let side = (formation_size - 1).isqrt() + 1;
    [member % side, member / side].map(|cell| (cell as f64 - (side - 1) as f64 / 2.0) * spacing_m)
}

/// Returns the direction of `velocity_mps`, or `None` below `MIN_STEERAGE_SPEED_MPS`.
pub(crate) fn compute_hull_axis(velocity_mps: [f64; 2]) -> Option<[f64; 2]> {
    let speed_mps = compute_length(velocity_mps);
    (speed_mps >= MIN_STEERAGE_SPEED_MPS).then(|| velocity_mps.map(|mps| mps / speed_mps))
}

impl Target {
    pub fn get_group_and_length_m(&self) -> (usize, f64) {
        (self.group as usize, self.length_m)
    }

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
        let mut max_climb_mps = group.climb_mps;
        let (position_m, velocity_mps, altitude_m, max_acceleration_mps2) = match &mut self.path {
            Path::Synthetic { path, formation_offset_m } => {
                let state = path.advance_to(time_s - self.appearance_s);
                let position_m = add_scaled(state.position_m, 1.0, *formation_offset_m);
                (
                    position_m,
                    state.velocity_mps,
                    Some(state.altitude_m),
                    state.max_acceleration_mps2,
                )
            }
            Path::Replayed { replay, index } => {
                let state = replay.interpolate(*index, time_s - group.start_s + group.offset_s)?;
                let turn_mps2 =
                    compute_length(state.velocity_mps) * group.turn_rate_deg_s.to_radians();
                let acceleration_mps2 = turn_mps2.max(state.max_acceleration_mps2);
                max_climb_mps = state.climb_mps.abs();
                (state.position_m, state.velocity_mps, state.altitude_m, acceleration_mps2)
            }
        };
        let sector_position_m = add_scaled(position_m, time_s - group.start_s, group.drift_mps);
        let (point, velocity_mps) = projection
            .unproject_motion(sector_position_m, add_scaled(velocity_mps, 1.0, group.drift_mps));
        self.hull_axis = compute_hull_axis(velocity_mps).unwrap_or(self.hull_axis);
        Some(TargetState {
            id: self.id,
            group: Some(self.group),
            domain: group.domain,
            position: point.to_ecef(),
            sector_position_m,
            velocity_mps,
            altitude_m: altitude_m.filter(|_| group.domain == Domain::Air),
            max_acceleration_mps2,
            max_climb_mps: if group.domain == Domain::Air { max_climb_mps } else { 0.0 },
            length_m: self.length_m,
            hull_axis: self.hull_axis,
        })
    }
}

impl TargetState {
    /// Returns the position and velocity in `plane`.
    pub(crate) fn project_motion(&self, plane: &LocalPlane) -> ([f64; 2], [f64; 2]) {
        (plane.project(self.position), plane.map_axes_at(self.position).apply(self.velocity_mps))
    }
}
