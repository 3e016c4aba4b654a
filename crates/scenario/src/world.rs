//! Ground truth, one cycle at a time: the targets, and what each radar holds of them.

use std::collections::VecDeque;

use rayon::prelude::*;
use trackmesh_types::{Ecef, LocalPlane, NodeId, Role};

use crate::{
    Projection, Scenario, Sensor, TargetGroup, TargetId, TargetState,
    grid::TargetGrid,
    projection::{add_scaled, interpolate_cubic},
    target::{Target, create_targets},
};

/// Work items of fewer targets do not pay for their scheduling.
const MIN_TARGETS_PER_TASK: usize = 256;

pub struct World {
    groups: Vec<TargetGroup>,
    projection: Projection,
    plane: LocalPlane,
    row_height_m: f64,
    targets: Vec<Target>,
    sensors: Vec<Sensor>,
    /// The states at the current step and at the steps before it, as far back as a scan reaches.
    history: VecDeque<Vec<Option<TargetState>>>,
    history_limit: usize,
    next_step: u32,
}

impl World {
    pub fn new(scenario: &Scenario) -> Self {
        Self::with_radars(scenario, |_| true)
    }

    /// Models only the radars that `is_included` accepts. Each holds the same as in a full world.
    pub fn with_radars(scenario: &Scenario, is_included: impl Fn(NodeId) -> bool) -> Self {
        let targets = create_targets(scenario);
        let nodes = scenario.list_nodes();
        let sensors = (nodes.iter())
            .filter(|node| node.role == Role::Radar && is_included(node.id))
            .map(|node| Sensor::new(scenario, node, targets.len(), nodes.len()))
            .collect();
        let radars = scenario.radars.iter();
        let max_scan_period_s = radars.clone().fold(1.0, |max, g| g.scan_period_s.max(max));
        Self {
            groups: scenario.targets.clone(),
            projection: Projection::new(scenario.get_origin()),
            plane: LocalPlane::new(scenario.get_origin()),
            row_height_m: 500.0 * radars.fold(0.001, |max, g| g.sensor_range_km.max(max)),
            history: VecDeque::from([vec![None; targets.len()]]),
            history_limit: max_scan_period_s.ceil() as usize + 1,
            targets,
            sensors,
            next_step: 0,
        }
    }

    /// Computes the next step on the current rayon pool. The first call computes step 0.
    pub fn advance(&mut self) {
        let step = self.next_step;
        self.next_step += 1;
        let is_full = self.history.len() >= self.history_limit;
        let mut states = self.history.pop_back_if(|_| is_full).unwrap_or_default();
        (self.targets.par_iter_mut().with_min_len(MIN_TARGETS_PER_TASK))
            .map(|target| target.advance_to(step.into(), &self.groups, &self.projection))
            .collect_into_vec(&mut states);
        let grid = TargetGrid::new(self.plane, self.row_height_m, &states);
        self.history.push_front(states);
        let scene = Scene { step, grid, history: &self.history, projection: &self.projection };
        self.sensors.par_iter_mut().with_max_len(4).for_each(|sensor| sensor.scan(&scene));
    }

    /// Returns the step that the last call of [`World::advance`] computed.
    pub fn get_step(&self) -> u32 {
        self.next_step.saturating_sub(1)
    }

    /// Returns the state of each target by its ID, `None` where it is absent. Excludes clutter.
    pub fn get_targets(&self) -> &[Option<TargetState>] {
        &self.history[0]
    }

    /// Returns the sensors in the order of their IDs, also those that have not powered on.
    pub fn get_sensors(&self) -> &[Sensor] {
        &self.sensors
    }

    pub fn get_sensor(&self, id: NodeId) -> Option<&Sensor> {
        self.sensors
            .binary_search_by_key(&id, Sensor::get_id)
            .ok()
            .map(|index| &self.sensors[index])
    }
}

/// What the sensors can observe at one step.
pub(crate) struct Scene<'a> {
    pub step: u32,
    pub projection: &'a Projection,
    grid: TargetGrid,
    history: &'a VecDeque<Vec<Option<TargetState>>>,
}

impl Scene<'_> {
    /// Returns the targets within `range_m` of `centre` in the order of their IDs.
    pub fn find_targets(&self, centre: Ecef, range_m: f64) -> impl Iterator<Item = &TargetState> {
        let ids = self.grid.find_in_range(centre, range_m);
        ids.into_iter().filter_map(|id| self.get_past_state(id, 0))
    }

    fn get_past_state(&self, id: TargetId, age_steps: usize) -> Option<&TargetState> {
        self.history.get(age_steps)?.get(id as usize)?.as_ref()
    }

    /// Returns the position and velocity of `target` in `plane`, `age_s` before this step.
    ///
    /// Clutter, and a target before its appearance, are extrapolated backward in a straight line.
    pub fn compute_past_motion(
        &self,
        target: &TargetState,
        age_s: f64,
        plane: &LocalPlane,
    ) -> ([f64; 2], [f64; 2]) {
        let (age_steps, later) = (1..=age_s as usize)
            .map_while(|age_steps| Some((age_steps, self.get_past_state(target.id, age_steps)?)))
            .last()
            .unwrap_or((0, target));
        let (position_m, velocity_mps) = later.project_motion(plane);
        let remainder_s = age_s - age_steps as f64;
        let Some(earlier) = self.get_past_state(target.id, age_steps + 1) else {
            return (add_scaled(position_m, -remainder_s, velocity_mps), velocity_mps);
        };
        let states = [earlier.project_motion(plane), (position_m, velocity_mps)];
        let [position_m, velocity_mps, _] = interpolate_cubic(states, 1.0, 1.0 - remainder_s);
        (position_m, velocity_mps)
    }
}
