//! Ground truth, one cycle at a time: the targets, and what each radar holds of them.

use std::collections::VecDeque;

use rayon::prelude::*;
use trackmesh_types::{Ecef, LocalPlane, NodeId, Role, SelfReport, UnixTime};

use crate::{
    Misalignment, Projection, Scenario, Sensor, TargetGroup, TargetState, Transmission,
    Transponders,
    grid::TargetGrid,
    lag::LagFilter,
    scene::Scene,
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
    /// One for each distinct `tracker_lag_s` above 0.
    lag_filters: Vec<LagFilter>,
    transponders: Transponders,
    /// The modelled nodes that hear transponders, sorted.
    receivers: Vec<NodeId>,
    root_positions: Vec<Ecef>,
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
        let ages_s = radars.clone().map(|g| g.scan_period_s.max(1.0) + g.latency_ms[1] / 1e3);
        let max_observation_age_s = ages_s.fold(1.0, f64::max);
        let mut lags_s: Vec<_> = radars.clone().map(|group| group.tracker_lag_s).collect();
        lags_s.retain(|&lag_s| lag_s > 0.0);
        lags_s.sort_by(f64::total_cmp);
        lags_s.dedup();
        let receivers = nodes.iter().filter(|n| is_included(n.id) && scenario.has_receiver(n));
        let projection = Projection::new(scenario.get_origin());
        let roots = scenario.roots.iter().map(|root| root.position_km.map(|km| km * 1e3));
        Self {
            transponders: Transponders::new(
                scenario,
                targets.iter().map(Target::get_group_and_length_m),
            ),
            receivers: receivers.map(|node| node.id).collect(),
            root_positions: roots
                .map(|position_m| projection.unproject(position_m).to_ecef())
                .collect(),
            groups: scenario.targets.clone(),
            projection,
            plane: LocalPlane::new(scenario.get_origin()),
            row_height_m: 500.0 * radars.fold(0.001, |max, g| g.sensor_range_km.max(max)),
            history: VecDeque::from([vec![None; targets.len()]]),
            history_limit: max_observation_age_s.ceil() as usize + 1,
            lag_filters: lags_s.into_iter().map(LagFilter::new).collect(),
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
        (self.lag_filters.par_iter_mut())
            .for_each(|filter| filter.advance(&self.history[0], &states, self.history_limit));
        self.transponders.advance_to(step, &states);
        self.history.push_front(states);
        let Self { history, projection, lag_filters, .. } = self;
        let scene = Scene { step, grid, history, projection, lag_filters };
        self.sensors.par_iter_mut().with_max_len(4).for_each(|sensor| sensor.scan(&scene));
    }

    /// Adds a `misalign` fault to the modelled radars among `nodes`. It applies at once, so it may
    /// be added before or after the step in which it starts has been computed.
    pub fn add_misalignment(&mut self, nodes: &[NodeId], misalignment: Misalignment) {
        for node in nodes {
            if let Ok(index) = self.sensors.binary_search_by_key(node, Sensor::get_id) {
                self.sensors[index].add_misalignment(misalignment);
            }
        }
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

    pub fn get_transponders(&self) -> &Transponders {
        &self.transponders
    }

    pub fn get_receivers(&self) -> &[NodeId] {
        &self.receivers
    }

    /// Returns the transmissions that `node` hears in this step: none if it has no receiver.
    pub fn list_receptions(&self, node: NodeId) -> impl Iterator<Item = &Transmission> {
        let position = self.receivers.binary_search(&node).ok().and_then(|_| {
            let root = self.root_positions.get(usize::from(node.0) - 1).copied();
            root.or_else(|| Some(self.get_sensor(node)?.get_true_position().to_ecef()))
        });
        position.into_iter().flat_map(move |p| self.transponders.list_receptions(node, p))
    }

    /// Returns `list_receptions` as messages, for a step that begins at `cycle_start`.
    pub fn list_self_reports(&self, node: NodeId, cycle_start: UnixTime) -> Vec<SelfReport> {
        let receptions = self.list_receptions(node);
        receptions.filter_map(|sent| self.transponders.build_report(sent, cycle_start)).collect()
    }

    pub fn get_sensor(&self, id: NodeId) -> Option<&Sensor> {
        self.sensors
            .binary_search_by_key(&id, Sensor::get_id)
            .ok()
            .map(|index| &self.sensors[index])
    }
}
