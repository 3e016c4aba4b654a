//! The sensor model: which targets a radar holds, and with which errors.
//!
//! A sensor runs whether or not its node does. The boot only selects the track numbers, so a track
//! list is a function of the radar, the boot and the step.

mod clutter;
mod numbers;

use std::f64::consts::TAU;

use rand::{Rng, seq::SliceRandom};
use rand_pcg::Pcg64Mcg;
use trackmesh_types::{
    Boot, Covariance, Domain, Ecef, GeoPoint, LocalPlane, LocalTrack, NodeId, TrackList,
    TrackNumber, UnixTime,
};

use self::{
    clutter::Clutter,
    numbers::{NumberPool, Slot},
};
use crate::{
    NodeSpec, RadarGroup, Scenario, TargetId, TargetState,
    motion::to_heading,
    projection::{add_scaled, compute_length, rotate_clockwise},
    random::{Stream, create_rng, derive_key, draw_normal},
    unit::UnitPath,
    world::Scene,
};

const MIN_CROSS_RANGE_SIGMA_M: f64 = 10.0;

/// The constant errors of one radar.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SensorBias {
    /// Rotates positions about the radar, and velocities, clockwise.
    pub heading_deg: f64,
    /// Shifts the position that the radar reports for itself and for its tracks, east and north.
    pub position_m: [f64; 2],
}

/// One local track as of its last update, with the truth behind it. Vectors are east and north.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Observation {
    pub target: TargetId,
    /// The scenario time of the last update.
    pub time_s: f64,
    /// The measured position, with noise and bias.
    pub position: Ecef,
    /// The true position at `time_s`.
    pub true_position: Ecef,
    pub velocity_mps: [f64; 2],
    pub altitude_m: Option<f64>,
    pub is_air: bool,
    pub covariance: Covariance,
    /// The random part of the position error.
    pub noise_m: [f64; 2],
    /// The part of `noise_m` that was drawn in this step. Zero if the beam did not pass.
    pub innovation_m: [f64; 2],
    /// The standard deviation of the position error along its major axis, with the bias sigmas.
    pub sigma_m: f64,
    /// Errors of unit variance: cross-range, range, two axes of velocity, altitude.
    unit_errors: [f64; 5],
    slot: Slot,
}

pub struct Sensor {
    id: NodeId,
    config: RadarGroup,
    path: UnitPath,
    rng: Pcg64Mcg,
    bias: SensorBias,
    /// The sine and cosine of the heading bias.
    bias_rotation: (f64, f64),
    /// The correlation of two errors that are 1 s apart.
    step_correlation: f64,
    scan_phase_s: f64,
    step: u32,
    /// The plane at the true position of the radar.
    plane: LocalPlane,
    numbers: NumberPool,
    clutter: Clutter,
    /// Sorted by target.
    observations: Vec<Observation>,
    /// The targets whose track broke, each with the step at which it restarts.
    breaks: Vec<(TargetId, u32)>,
}

impl Sensor {
    pub(crate) fn new(
        scenario: &Scenario,
        node: &NodeSpec,
        target_count: usize,
        node_count: usize,
    ) -> Self {
        let config = scenario.radars[node.group];
        let mut rng = create_rng(scenario.seed, Stream::Sensor, node.id.0.into());
        let bias = SensorBias {
            heading_deg: config.heading_bias_deg * draw_normal(&mut rng),
            position_m: [(); 2].map(|()| config.position_bias_m * draw_normal(&mut rng)),
        };
        Self {
            id: node.id,
            config,
            path: UnitPath::new(scenario, node),
            bias,
            bias_rotation: libm::sincos(bias.heading_deg.to_radians()),
            step_correlation: libm::exp(-1.0 / config.correlation_s),
            scan_phase_s: config.scan_period_s * rng.random::<f64>(),
            rng,
            step: 0,
            plane: LocalPlane::new(scenario.get_origin()),
            numbers: NumberPool::new(derive_key(
                scenario.seed,
                Stream::TrackNumber,
                node.id.0.into(),
            )),
            clutter: Clutter::new(target_count + usize::from(node.id.0), node_count),
            observations: Vec::new(),
            breaks: Vec::new(),
        }
    }

    pub fn get_id(&self) -> NodeId {
        self.id
    }

    pub fn get_config(&self) -> &RadarGroup {
        &self.config
    }

    pub fn get_bias(&self) -> SensorBias {
        self.bias
    }

    pub fn get_true_position(&self) -> GeoPoint {
        self.plane.get_origin()
    }

    /// Returns the tracks of the current step, sorted by target. Empty before `start_s`.
    pub fn get_observations(&self) -> &[Observation] {
        &self.observations
    }

    /// Returns the true states of the false targets of this radar, sorted by ID.
    pub fn get_clutter(&self) -> &[TargetState] {
        &self.clutter.states
    }

    pub fn get_number(&self, boot: Boot, observation: &Observation) -> TrackNumber {
        self.numbers.get_number(boot, observation.slot)
    }

    /// Returns the list of the current step, sorted by number. `cycle_start` is the start of the
    /// step on the wall clock of the radar.
    pub fn build_track_list(&self, boot: Boot, cycle_start: UnixTime) -> TrackList {
        let mut numbered: Vec<_> =
            self.observations.iter().map(|o| (self.get_number(boot, o), o)).collect();
        numbered.sort_unstable_by_key(|&(number, _)| number);
        let to_local_track = |(number, observation): (TrackNumber, &Observation)| LocalTrack {
            number,
            time: cycle_start.add_seconds(observation.time_s - f64::from(self.step)),
            domain: if observation.is_air { Domain::Air } else { Domain::Surface },
            position: observation.position.to_geo_point(),
            velocity_mps: observation.velocity_mps,
            altitude_m: observation.altitude_m,
            position_covariance: observation.covariance,
            velocity_sigma_mps: self.config.velocity_sigma_mps,
            altitude_sigma_m: self.config.altitude_sigma_m,
        };
        TrackList {
            time: cycle_start,
            sensor_position: self.plane.unproject(self.bias.position_m).to_geo_point(),
            sensor_range_m: self.config.sensor_range_km * 1e3,
            profile: Default::default(),
            tracks: numbered.into_iter().map(to_local_track).collect(),
        }
    }

    pub(crate) fn scan(&mut self, scene: &Scene) {
        let step = scene.step;
        self.step = step;
        self.plane = LocalPlane::new(scene.projection.unproject(self.path.advance_to(step.into())));
        if f64::from(step) < self.config.start_s {
            return;
        }
        self.clutter.advance(scene, &self.config, &self.plane, &mut self.rng);
        self.breaks.retain(|&(_, restart_step)| restart_step > step);

        let clutter = self.clutter.states.clone();
        let range_m = self.config.sensor_range_km * 1e3;
        let in_range =
            scene.find_targets(self.plane.get_origin().to_ecef(), range_m).chain(&clutter);
        let capacity = self.observations.len() + 16;
        let previous = std::mem::replace(&mut self.observations, Vec::with_capacity(capacity));
        let mut previous = previous.iter().peekable();
        let mut new_indices = Vec::new();
        for target in in_range {
            while let Some(ended) = previous.next_if(|held| held.target < target.id) {
                self.numbers.release_slot(step, ended.slot);
            }
            let held = previous.next_if(|held| held.target == target.id);
            match held {
                Some(held) if target.group.is_some() && self.draw_break(target.id) => {
                    self.numbers.release_slot(step, held.slot);
                    continue;
                }
                Some(_) => {}
                None if self.breaks.iter().any(|&(id, _)| id == target.id) => continue,
                None => new_indices.push(self.observations.len()),
            }
            let observation = self.observe_target(scene, target, held);
            self.observations.push(observation);
        }
        previous.for_each(|ended| self.numbers.release_slot(step, ended.slot));
        self.assign_slots(new_indices);
    }

    fn draw_break(&mut self, target: TargetId) -> bool {
        let is_broken = self.rng.random::<f64>() < self.config.track_break_rate;
        if is_broken {
            self.breaks.push((target, self.step + self.rng.random_range(1..=3)));
        }
        is_broken
    }

    /// Numbers the new tracks in random order, and drops those for which no number is free.
    fn assign_slots(&mut self, mut new_indices: Vec<usize>) {
        const UNNUMBERED: TargetId = TargetId::MAX;
        new_indices.shuffle(&mut self.rng);
        for index in new_indices {
            match self.numbers.allocate_slot(self.step) {
                Some(slot) => self.observations[index].slot = slot,
                None => self.observations[index].target = UNNUMBERED,
            }
        }
        self.observations.retain(|observation| observation.target != UNNUMBERED);
    }

    fn observe_target(
        &mut self,
        scene: &Scene,
        target: &TargetState,
        held: Option<&Observation>,
    ) -> Observation {
        let (now_s, period_s) = (f64::from(self.step), self.config.scan_period_s);
        if period_s <= 1.0 {
            return self.measure_target(target, now_s, self.step_correlation, held);
        }
        let bearing = to_heading(self.plane.project(target.position));
        let age_s = (now_s - self.scan_phase_s - bearing / TAU * period_s).rem_euclid(period_s);
        let elapsed_s = held.map_or(period_s, |held| now_s - age_s - held.time_s);
        // The bearing moves between steps, so one pass of the beam yields slightly different times.
        if let Some(held) = held.filter(|_| elapsed_s < period_s / 2.0) {
            return Observation { innovation_m: [0.0; 2], ..*held };
        }
        let (position_m, velocity_mps) = scene.compute_past_motion(target, age_s, &self.plane);
        let position = self.plane.unproject(position_m);
        let velocity_mps = self.plane.map_axes_at(position).invert().apply(velocity_mps);
        let correlation = libm::exp(-elapsed_s / self.config.correlation_s);
        let past_state = TargetState { position, velocity_mps, ..*target };
        self.measure_target(&past_state, now_s - age_s, correlation, held)
    }

    /// `correlation` is that of the new errors with those of `held`.
    fn measure_target(
        &mut self,
        target: &TargetState,
        time_s: f64,
        correlation: f64,
        held: Option<&Observation>,
    ) -> Observation {
        let correlation = if held.is_some() { correlation } else { 0.0 };
        let innovation_scale = (1.0 - correlation * correlation).sqrt();
        let innovations = [(); 5].map(|()| innovation_scale * draw_normal(&mut self.rng));
        let unit_errors =
            add_scaled(innovations, correlation, held.map_or([0.0; 5], |h| h.unit_errors));

        let config = &self.config;
        let offset_m = self.plane.project(target.position);
        let range_m = compute_length(offset_m);
        let bearing = if range_m > 0.0 { offset_m.map(|m| m / range_m) } else { [0.0, 1.0] };
        let along_m = config.range_sigma_m;
        let across_m =
            (range_m * config.azimuth_sigma_deg.to_radians()).max(MIN_CROSS_RANGE_SIGMA_M);
        let to_metres = |errors: [f64; 5]| {
            rotate_clockwise([errors[0] * across_m, errors[1] * along_m], bearing.into())
        };
        let noise_m = to_metres(unit_errors);
        let rotated_m = rotate_clockwise(add_scaled(offset_m, 1.0, noise_m), self.bias_rotation);
        let velocity_errors = [unit_errors[2], unit_errors[3]];
        let velocity_mps =
            add_scaled(target.velocity_mps, config.velocity_sigma_mps, velocity_errors);

        let measured_bearing = rotate_clockwise(bearing, self.bias_rotation);
        let [sin, cos] = self.plane.map_axes_at(target.position).invert().apply(measured_bearing);
        let (along_variance, across_variance) = (along_m * along_m, across_m * across_m);
        let heading_sigma_m = range_m * config.heading_bias_deg.to_radians();
        let major_variance =
            along_variance.max(across_variance + heading_sigma_m * heading_sigma_m);
        Observation {
            target: target.id,
            time_s,
            position: self.plane.unproject(add_scaled(rotated_m, 1.0, self.bias.position_m)),
            true_position: target.position,
            velocity_mps: rotate_clockwise(velocity_mps, self.bias_rotation),
            altitude_m: target.altitude_m.map(|m| m + config.altitude_sigma_m * unit_errors[4]),
            is_air: target.domain == Domain::Air,
            covariance: Covariance {
                xx: along_variance * sin * sin + across_variance * cos * cos,
                xy: (along_variance - across_variance) * sin * cos,
                yy: along_variance * cos * cos + across_variance * sin * sin,
            },
            noise_m,
            innovation_m: to_metres(innovations),
            sigma_m: (major_variance + config.position_bias_m * config.position_bias_m).sqrt(),
            unit_errors,
            slot: held.map_or(0, |held| held.slot),
        }
    }
}
