//! The targets of one cycle, their sigmas, and the radars that hold them.

use std::sync::OnceLock;

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use trackmesh_scenario::{Observation, Sensor, TargetId, TargetState, World};
use trackmesh_types::NodeId;

use super::SourceTable;
use crate::history::{History, Step};

const ABSENT: u32 = u32::MAX;

/// One local track of a running radar.
#[derive(Clone, Copy, Debug, Default)]
pub struct Holding {
    pub radar: NodeId,
    pub observation_index: u32,
    /// The radar has held this local track in every step since this one.
    pub first_step: Step,
    /// The successive steps up to this one in which the local track was not coasting, at most 32.
    pub data_step_count: u8,
}

impl Holding {
    pub fn is_coasting(&self) -> bool {
        self.data_step_count == 0
    }
}

/// The holdings of all targets, in compressed sparse rows.
#[derive(Default)]
pub struct Holdings {
    offsets: Vec<u32>,
    entries: Vec<Holding>,
}

impl Holdings {
    fn from_pairs(
        target_count: usize,
        pairs: impl DoubleEndedIterator<Item = (usize, Holding)> + Clone,
    ) -> Self {
        let mut offsets = vec![0; target_count + 1];
        pairs.clone().for_each(|(target_index, _)| offsets[target_index] += 1);
        (1..=target_count).for_each(|index| offsets[index] += offsets[index - 1]);
        let mut entries = vec![Holding::default(); offsets[target_count] as usize];
        for (target_index, holding) in pairs.rev() {
            offsets[target_index] -= 1;
            entries[offsets[target_index] as usize] = holding;
        }
        Self { offsets, entries }
    }

    pub fn get(&self, target_index: usize) -> &[Holding] {
        &self.entries[self.offsets[target_index] as usize..self.offsets[target_index + 1] as usize]
    }
}

/// The worst values among the radars that hold a target, or among those that last did.
#[derive(Clone, Copy, Debug, Default)]
pub struct SensorLimits {
    pub position_sigma_m: f32,
    pub velocity_sigma_mps: f32,
    /// `None` if no such radar measures the altitude.
    pub altitude_sigma_m: Option<f32>,
    /// How old an observation can be while it is data. Zero if each is from the cycle boundary.
    pub max_scan_lag_s: f32,
    /// The age of the newest observation. This is the best value, not the worst.
    pub min_scan_lag_s: f32,
}

impl SensorLimits {
    fn new(sensor: &Sensor, observation: &Observation, step: Step) -> Self {
        let profile = sensor.get_profile();
        let max_scan_lag_s = if sensor.get_config().miss_probability > 0.0 {
            profile.compute_coasting_age_s()
        } else if profile.scan_period_s > 1.0 || profile.latency_s > 0.0 {
            profile.scan_period_s + profile.latency_s
        } else {
            0.0
        };
        Self {
            position_sigma_m: observation.sigma_m as f32,
            velocity_sigma_mps: observation.velocity_sigma_mps as f32,
            altitude_sigma_m: observation.altitude_sigma_m.map(|sigma_m| sigma_m as f32),
            max_scan_lag_s: max_scan_lag_s as f32,
            min_scan_lag_s: (f64::from(step) - observation.time_s) as f32,
        }
    }

    fn combine(self, other: Self) -> Self {
        Self {
            position_sigma_m: self.position_sigma_m.max(other.position_sigma_m),
            velocity_sigma_mps: self.velocity_sigma_mps.max(other.velocity_sigma_mps),
            altitude_sigma_m: self
                .altitude_sigma_m
                .into_iter()
                .chain(other.altitude_sigma_m)
                .reduce(f32::max),
            max_scan_lag_s: self.max_scan_lag_s.max(other.max_scan_lag_s),
            min_scan_lag_s: self.min_scan_lag_s.min(other.min_scan_lag_s),
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct TargetTruth {
    pub state: TargetState,
    pub limits: SensorLimits,
}

impl TargetTruth {
    /// Returns the position sigma, grown by the fastest turn over `unobserved_s`.
    pub fn compute_sigma_m(&self, unobserved_s: f64) -> f64 {
        let turn_m = 0.5 * self.state.max_acceleration_mps2 * unobserved_s * unobserved_s;
        f64::from(self.limits.position_sigma_m) + turn_m.min(self.get_reversal_mps() * unobserved_s)
    }

    pub fn compute_velocity_sigma_mps(&self, unobserved_s: f64) -> f64 {
        let turn_mps = self.state.max_acceleration_mps2 * unobserved_s;
        f64::from(self.limits.velocity_sigma_mps) + turn_mps.min(self.get_reversal_mps())
    }

    /// Returns the change of velocity in a turn of 180°, which no turn exceeds.
    fn get_reversal_mps(&self) -> f64 {
        let [east, north] = self.state.velocity_mps;
        2.0 * (east * east + north * north).sqrt()
    }
}

pub struct Frame {
    pub step: Step,
    /// The targets that exist in this step, then the clutter.
    pub targets: Vec<TargetTruth>,
    indices: Vec<u32>,
    clutter_indices: FxHashMap<TargetId, u32>,
    /// Indices into `targets`, sorted by easting.
    sweep_order: OnceLock<Vec<u32>>,
}

impl Frame {
    pub(super) fn build(
        world: &World,
        sources: &SourceTable,
        history: &History,
        previous: Option<&Self>,
    ) -> (Self, Holdings) {
        let mut frame = Self::collect_targets(world);
        let step = frame.step;
        let list_holdings = |sensor: &Sensor| -> Vec<_> {
            let radar = sensor.get_id();
            let list =
                sensor.get_observations().iter().zip(sources.get_current_records(radar)).zip(0..);
            list.filter_map(|((observation, record), observation_index)| {
                let (first_step, data_step_count) = (record.first_step, record.count_data_steps());
                let holding = Holding { radar, observation_index, first_step, data_step_count };
                Some((
                    frame.find_index(observation.target)?,
                    holding,
                    SensorLimits::new(sensor, observation, step),
                ))
            })
            .collect()
        };
        let lists: Vec<_> = (world.get_sensors().par_iter())
            .filter(|sensor| history.get_timeline(sensor.get_id()).is_ever_running(step))
            .map(list_holdings)
            .collect();
        let mut limits: Vec<Option<SensorLimits>> = vec![None; frame.targets.len()];
        for &(index, _, new) in lists.iter().flatten() {
            limits[index] = Some(limits[index].map_or(new, |old| old.combine(new)));
        }
        for (target, limits) in frame.targets.iter_mut().zip(limits) {
            let find_previous = || Some(previous?.find(target.state.id)?.limits);
            target.limits = limits.or_else(find_previous).unwrap_or_default();
        }
        let pairs = lists.iter().flatten().map(|&(index, holding, _)| (index, holding));
        let holdings = Holdings::from_pairs(frame.targets.len(), pairs);
        (frame, holdings)
    }

    fn collect_targets(world: &World) -> Self {
        let clutter = world.get_sensors().iter().flat_map(|sensor| sensor.get_clutter());
        let states = world.get_targets().iter().flatten().chain(clutter);
        let targets: Vec<_> =
            states.map(|&state| TargetTruth { state, limits: SensorLimits::default() }).collect();
        let mut indices = vec![ABSENT; world.get_targets().len()];
        let mut clutter_indices = FxHashMap::default();
        for (target, index) in targets.iter().zip(0..) {
            match indices.get_mut(target.state.id as usize) {
                Some(slot) => *slot = index,
                None => clutter_indices.extend([(target.state.id, index)]),
            }
        }
        Self {
            step: world.get_step(),
            targets,
            indices,
            clutter_indices,
            sweep_order: OnceLock::new(),
        }
    }

    pub fn find_index(&self, id: TargetId) -> Option<usize> {
        let index = self.indices.get(id as usize).or_else(|| self.clutter_indices.get(&id))?;
        (*index != ABSENT).then_some(*index as usize)
    }

    pub fn find(&self, id: TargetId) -> Option<&TargetTruth> {
        self.find_index(id).map(|index| &self.targets[index])
    }

    /// Returns at least every target within `radius_m` of `centre`.
    pub fn list_near(
        &self,
        centre: &TargetState,
        radius_m: f64,
    ) -> impl Iterator<Item = &TargetState> {
        let get_state = |index: &u32| &self.targets[*index as usize].state;
        let get_east_m = move |index: &u32| get_state(index).sector_position_m[0];
        let order = self.sweep_order.get_or_init(|| {
            let mut order: Vec<u32> = (0..self.targets.len() as u32).collect();
            order.sort_unstable_by(|a, b| get_east_m(a).total_cmp(&get_east_m(b)));
            order
        });
        // The projection stretches lengths by less than 5% within 3,000 km of its origin.
        let (east_m, half_width_m) = (centre.sector_position_m[0], 1.05 * radius_m);
        let start = order.partition_point(|index| get_east_m(index) < east_m - half_width_m);
        let end = order.partition_point(|index| get_east_m(index) <= east_m + half_width_m);
        order[start..end].iter().map(get_state)
    }
}
