//! The sensor model: which targets a radar holds, and with which errors.
//!
//! A sensor runs whether or not its node does. The boot only selects the track numbers, so a track
//! list is a function of the radar, the boot, the step and the `misalign` faults.

mod alignment;
mod clutter;
mod detection;
mod measurement;
mod numbers;
mod observation;

use std::collections::BTreeMap;

use rand::{Rng, seq::SliceRandom};
use rand_pcg::Pcg64Mcg;
use trackmesh_types::{
    Boot, Domain, GeoPoint, LocalPlane, LocalTrack, NodeId, SensorProfile, TrackList, TrackNumber,
    UnixTime,
};

use self::{
    alignment::{Alignment, sum_misalignments},
    clutter::Clutter,
    detection::Detector,
    measurement::{Measurer, NoiseModel},
    numbers::NumberPool,
};
pub use self::{
    alignment::{Misalignment, SensorBias},
    observation::Observation,
};
use crate::{
    NodeSpec, RadarGroup, Scenario, TargetId, TargetState,
    random::{Stream, create_rng, derive_key, draw_step_count, draw_uniform},
    scene::Scene,
    unit::UnitPath,
};

/// A local track ends after this many consecutive misses.
const MAX_MISS_COUNT: u8 = 5;

pub struct Sensor {
    id: NodeId,
    config: RadarGroup,
    path: UnitPath,
    rng: Pcg64Mcg,
    alignment: Alignment,
    detector: Detector,
    noise: NoiseModel,
    step: u32,
    /// The plane at the true position of the radar.
    plane: LocalPlane,
    /// The position of the radar with its position bias.
    biased_position: GeoPoint,
    numbers: NumberPool,
    clutter: Clutter,
    /// Sorted by target, and without `misalignments`.
    observations: Vec<Observation>,
    /// The targets whose track broke, each with the step at which it restarts.
    breaks: BTreeMap<TargetId, u32>,
    misalignments: Vec<Misalignment>,
    /// `observations` with `misalignments` applied. `None` if there are no `misalignments`.
    misaligned_observations: Option<Vec<Observation>>,
}

impl Sensor {
    pub(crate) fn new(
        scenario: &Scenario,
        node: &NodeSpec,
        target_count: usize,
        node_count: usize,
    ) -> Self {
        let config = scenario.radars[node.group].clone();
        let (seed, index) = (scenario.seed, node.id.0.into());
        let mut rng = create_rng(seed, Stream::Sensor, index);
        let mut trait_rng = create_rng(seed, Stream::SensorTraits, index);
        let error_scale = draw_uniform(&mut trait_rng, config.error_scale);
        let latency_s = draw_uniform(&mut trait_rng, config.latency_ms) / 1e3;
        let alignment = Alignment::new(&config, &mut rng, trait_rng);
        let scan_phase_s = config.scan_period_s * rng.random::<f64>();
        let detection_key = derive_key(seed, Stream::Detection, index);
        Self {
            id: node.id,
            path: UnitPath::new(scenario, node),
            rng,
            alignment,
            detector: Detector::new(&config, latency_s, scan_phase_s, detection_key),
            noise: NoiseModel::new(&config, error_scale),
            numbers: NumberPool::new(
                derive_key(seed, Stream::TrackNumber, index),
                config.number_reuse_s.ceil() as u32,
            ),
            config,
            step: 0,
            plane: LocalPlane::new(scenario.get_origin()),
            biased_position: scenario.get_origin(),
            clutter: Clutter::new(target_count + usize::from(node.id.0), node_count),
            observations: Vec::new(),
            breaks: BTreeMap::new(),
            misalignments: Vec::new(),
            misaligned_observations: None,
        }
    }

    pub fn get_id(&self) -> NodeId {
        self.id
    }

    /// Returns the keys of the group of this radar, such as `detection_share`,
    /// `miss_probability`, `false_track_rate` and `correlation_s`.
    pub fn get_config(&self) -> &RadarGroup {
        &self.config
    }

    /// Returns what the radar knows and states about itself.
    pub fn get_profile(&self) -> SensorProfile {
        self.detector.profile
    }

    /// Returns the true sigmas of the noise over the stated ones.
    pub fn get_error_scale(&self) -> f64 {
        self.noise.error_scale
    }

    /// Returns the constant part of [`Sensor::compute_alignment_error`].
    pub fn get_bias(&self) -> SensorBias {
        self.alignment.bias
    }

    /// Returns the sum of bias, wander and `misalign` faults in an observation at `time_s`, which
    /// is the current step or the time of any current observation.
    pub fn compute_alignment_error(&self, time_s: f64) -> SensorBias {
        let heading_deg = self.alignment.compute_heading_error_deg(f64::from(self.step) - time_s);
        let fault_error = sum_misalignments(&self.misalignments, time_s).unwrap_or_default();
        SensorBias { heading_deg, ..self.alignment.bias }.combine(fault_error)
    }

    /// Returns the faults that `World::add_misalignment` has added, past and future.
    pub fn get_misalignments(&self) -> &[Misalignment] {
        &self.misalignments
    }

    pub fn get_true_position(&self) -> GeoPoint {
        self.plane.get_origin()
    }

    /// Returns the tracks of the current step, sorted by target. Empty before `start_s`.
    pub fn get_observations(&self) -> &[Observation] {
        self.misaligned_observations.as_ref().unwrap_or(&self.observations)
    }

    /// Returns whether `observation` is too old to be data of the current step.
    pub fn is_coasting(&self, observation: &Observation) -> bool {
        f64::from(self.step) - observation.time_s > self.get_profile().compute_coasting_age_s()
    }

    /// Returns the true states of the false targets of this radar, sorted by ID.
    pub fn get_clutter(&self) -> &[TargetState] {
        &self.clutter.states
    }

    pub fn get_false_track_count(&self) -> usize {
        self.clutter.states.len()
    }

    pub fn get_number(&self, boot: Boot, observation: &Observation) -> TrackNumber {
        self.numbers.get_number(boot, observation.slot)
    }

    /// Returns the list of the current step, sorted by number. `cycle_start` is the start of the
    /// step on the wall clock of the radar.
    pub fn build_track_list(&self, boot: Boot, cycle_start: UnixTime) -> TrackList {
        let mut numbered: Vec<_> =
            self.get_observations().iter().map(|o| (self.get_number(boot, o), o)).collect();
        numbered.sort_unstable_by_key(|&(number, _)| number);
        let to_local_track = |(number, observation): (TrackNumber, &Observation)| LocalTrack {
            number,
            generation: 0,
            time: cycle_start.add_seconds(observation.time_s - f64::from(self.step)),
            domain: match observation.is_air {
                _ if observation.altitude_m.is_none() && !self.config.states_domain => {
                    Domain::Unknown
                }
                true => Domain::Air,
                false => Domain::Surface,
            },
            position: observation.position.to_geo_point(),
            velocity_mps: observation.velocity_mps,
            altitude_m: observation.altitude_m,
            position_covariance: observation.covariance,
            velocity_sigma_mps: self.config.velocity_sigma_mps,
            altitude_sigma_m: self.config.altitude_sigma_m,
        };
        let position_error_m = self.compute_alignment_error(self.step.into()).position_m;
        TrackList {
            time: cycle_start,
            unobserved_numbers: Vec::new(),
            sensor_position: self.plane.unproject(position_error_m).to_geo_point(),
            sensor_range_m: self.config.sensor_range_km * 1e3,
            profile: self.get_profile(),
            tracks: numbered.into_iter().map(to_local_track).collect(),
        }
    }

    pub(crate) fn add_misalignment(&mut self, misalignment: Misalignment) {
        self.misalignments.push(misalignment);
        self.apply_misalignments();
    }

    fn apply_misalignments(&mut self) {
        let misalign = |observation: &Observation| {
            sum_misalignments(&self.misalignments, observation.time_s)
                .map_or(*observation, |error| error.apply_to(observation))
        };
        self.misaligned_observations = (!self.misalignments.is_empty())
            .then(|| self.observations.iter().map(misalign).collect());
    }

    pub(crate) fn scan(&mut self, scene: &Scene) {
        let step = scene.step;
        self.step = step;
        self.plane = LocalPlane::new(scene.projection.unproject(self.path.advance_to(step.into())));
        self.biased_position = self.plane.unproject(self.get_bias().position_m).to_geo_point();
        self.alignment.advance();
        if f64::from(step) < self.config.start_s + self.get_profile().latency_s {
            return;
        }
        if self.get_profile().domains.contains(Domain::Surface) {
            self.clutter.advance(scene, &self.config, &self.plane, &mut self.rng);
        }
        self.breaks.retain(|_, restart_step| *restart_step > step);
        self.update_tracks(scene);
        self.apply_misalignments();
    }

    fn update_tracks(&mut self, scene: &Scene) {
        let clutter = self.clutter.states.clone();
        let range_m = self.config.sensor_range_km * 1e3;
        let in_range = scene.find_targets(self.plane.get_origin().to_ecef(), range_m);
        let mut visible: Vec<_> =
            in_range.filter(|target| self.detector.is_visible(target, self.step)).collect();
        visible.extend(&clutter);
        let is_current =
            |&[start_s, end_s]: &[f64; 2]| (start_s..end_s).contains(&self.step.into());
        if self.config.track_outages_s.iter().any(is_current) {
            visible.clear();
        }
        let previous = std::mem::replace(&mut self.observations, Vec::with_capacity(visible.len()));
        let mut previous = previous.iter().peekable();
        let mut new_indices = Vec::new();
        for target in visible {
            while let Some(ended) = previous.next_if(|held| held.target < target.id) {
                self.numbers.release_slot(self.step, ended.slot);
            }
            let held = previous.next_if(|held| held.target == target.id);
            let observation = self.observe_target(scene, target, held);
            match (held, &observation) {
                (Some(ended), None) => self.numbers.release_slot(self.step, ended.slot),
                (None, Some(_)) => new_indices.push(self.observations.len()),
                _ => {}
            }
            self.observations.extend(observation);
        }
        previous.for_each(|ended| self.numbers.release_slot(self.step, ended.slot));
        self.assign_slots(new_indices);
    }

    /// Returns the track of `target` in this step, or `None` if the radar holds none.
    fn observe_target(
        &mut self,
        scene: &Scene,
        target: &TargetState,
        held: Option<&Observation>,
    ) -> Option<Observation> {
        let is_clutter = target.group.is_none();
        let has_track = match held {
            _ if is_clutter => true,
            Some(_) => !self.draw_break(target.id),
            None => !self.breaks.contains_key(&target.id) && self.has_latency_passed(scene, target),
        };
        let pass =
            has_track.then(|| self.detector.find_last_pass(target, self.step, &self.plane))?;
        let time_s = f64::from(self.step) - pass.age_s;
        // The bearing moves between steps, so one pass of the beam yields slightly different times.
        let min_interval_s = self.get_profile().scan_period_s / 2.0;
        if let Some(held) = held.filter(|held| time_s - held.scan_time_s < min_interval_s) {
            return Some(Observation { innovation_m: [0.0; 2], ..*held });
        }
        if !is_clutter && self.detector.is_missed(target.id, pass) {
            let held = held.filter(|held| held.miss_count + 1 < MAX_MISS_COUNT)?;
            let (miss_count, scan_time_s) = (held.miss_count + 1, time_s);
            return Some(Observation { innovation_m: [0.0; 2], miss_count, scan_time_s, ..*held });
        }
        let noise = self.noise.draw_noise(&mut self.rng, time_s, held);
        let measurer = Measurer {
            scene,
            config: &self.config,
            alignment: &self.alignment,
            plane: &self.plane,
            radar_position: self.biased_position,
            error_scale: self.noise.error_scale,
        };
        let state = match pass.age_s {
            0.0 => target,
            age_s => &scene.compute_past_state(target, age_s, &self.plane),
        };
        let observation = measurer.measure_target(state, pass.age_s, &noise);
        Some(Observation { slot: held.map_or(0, |held| held.slot), ..observation })
    }

    /// Returns whether `target` was in range long enough ago for a first update to be in the list.
    fn has_latency_passed(&self, scene: &Scene, target: &TargetState) -> bool {
        let latency_steps = self.get_profile().latency_s.ceil() as usize;
        let is_in_range = |past: &TargetState| {
            let range_m = past.position.distance_m(self.plane.get_origin().to_ecef());
            range_m <= self.config.sensor_range_km * 1e3
        };
        latency_steps == 0
            || scene.get_past_state(target.id, latency_steps).is_some_and(is_in_range)
    }

    fn draw_break(&mut self, target: TargetId) -> bool {
        let is_broken = self.rng.random::<f64>() < self.config.track_break_rate;
        if is_broken {
            let step_count = draw_step_count(&mut self.rng, self.config.track_break_s);
            self.breaks.insert(target, self.step + step_count);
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
}
