//! False surface tracks.

use std::f64::consts::TAU;

use rand::Rng;
use trackmesh_types::{Domain, LocalPlane};

use crate::{
    RadarGroup, TargetId, TargetState,
    motion::to_direction,
    projection::add_scaled,
    random::{draw_step_count, draw_uniform},
    scene::Scene,
};

struct FalseTarget {
    id: TargetId,
    /// The plane at the initial position.
    plane: LocalPlane,
    velocity_mps: [f64; 2],
    steps: std::ops::Range<u32>,
}

pub(super) struct Clutter {
    targets: Vec<FalseTarget>,
    pub states: Vec<TargetState>,
    /// The IDs of this radar, which repeat only after `u32::MAX` is reached.
    ids: std::iter::Cycle<std::iter::StepBy<std::ops::Range<TargetId>>>,
}

impl Clutter {
    pub fn new(first_id: usize, id_stride: usize) -> Self {
        let ids = (first_id as TargetId..TargetId::MAX).step_by(id_stride).cycle();
        Self { targets: Vec::new(), states: Vec::new(), ids }
    }

    pub fn advance(
        &mut self,
        scene: &Scene,
        config: &RadarGroup,
        radar_plane: &LocalPlane,
        rng: &mut impl Rng,
    ) {
        let step = scene.step;
        self.targets.retain(|target| target.steps.contains(&step));
        let new_count =
            rand_distr::Poisson::new(config.false_track_rate).map_or(0.0, |d| rng.sample(d));
        for id in self.ids.by_ref().take(new_count as usize) {
            let range_m = config.sensor_range_km * 1e3 * rng.random::<f64>().sqrt();
            let speed_mps = draw_uniform(rng, config.false_track_speed_mps);
            let [offset_m, velocity_mps] = [range_m, speed_mps]
                .map(|length| to_direction(draw_uniform(rng, [0.0, TAU])).map(|c| c * length));
            let plane = LocalPlane::new(radar_plane.unproject(offset_m).to_geo_point());
            let steps = step..step + draw_step_count(rng, config.false_track_life_s);
            self.targets.push(FalseTarget { id, plane, velocity_mps, steps });
        }
        self.targets.sort_by_key(|target| target.id);
        self.states = self.targets.iter().map(|target| target.compute_state(scene)).collect();
    }
}

impl FalseTarget {
    fn compute_state(&self, scene: &Scene) -> TargetState {
        let age_s = f64::from(scene.step - self.steps.start);
        let position = self.plane.unproject(add_scaled([0.0; 2], age_s, self.velocity_mps));
        TargetState {
            id: self.id,
            group: None,
            domain: Domain::Surface,
            position,
            sector_position_m: scene.projection.project(position.to_geo_point()),
            velocity_mps: self.velocity_mps,
            altitude_m: None,
            max_acceleration_mps2: 0.0,
            max_climb_mps: 0.0,
            length_m: 0.0,
            hull_axis: [0.0, 1.0],
        }
    }
}
