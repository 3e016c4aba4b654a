//! Node positions and link losses over time.

use trackmesh_types::{Ecef, GeoPoint, Instant, Interface, NodeId, Role};

use crate::{
    BackboneConfig, LinkFaults, NodeSpec, Projection, RadioConfig, Scenario,
    projection::add_scaled,
    random::{Stream, derive_key, mix_key, to_fraction},
    unit::UnitPath,
};

/// The share of the reach beyond which the loss rises.
const RELIABLE_REACH_SHARE: f64 = 0.8;
const MAX_USABLE_LOSS: f64 = 0.3;
const FOCUS_MARGIN_M: f64 = 15_000.0;
const OUT_OF_REACH: Ecef = Ecef([1e12; 3]);
const STEP_US: u64 = 1_000_000;

/// The links during one step. Nodes move linearly within a step.
///
/// Methods that take a `NodeId` require one of [`Network::nodes`], except `compute_loss`.
#[derive(Clone, Debug)]
pub struct Network {
    pub(crate) seed: u64,
    radio: RadioConfig,
    backbone: BackboneConfig,
    projection: Projection,
    nodes: Vec<NodeSpec>,
    initial_paths: Vec<UnitPath>,
    paths: Vec<UnitPath>,
    step: u32,
    /// If set, only the links of this node are right.
    focus: Option<NodeId>,
    /// By node index, at the start and at the end of the step.
    sector_positions_m: [Vec<[f64; 2]>; 2],
    positions: [Vec<Ecef>; 2],
}

impl Network {
    /// Returns the network at step 0.
    pub fn new(scenario: &Scenario) -> Self {
        Self::with_focus(scenario, None)
    }

    /// Like [`Self::new`], but with a `focus` it skips the geodesy of radars far from that node,
    /// which is most of the cost of a step. Only the links of `focus` may then be queried.
    pub fn with_focus(scenario: &Scenario, focus: Option<NodeId>) -> Self {
        let nodes = scenario.list_nodes();
        let paths: Vec<_> = nodes.iter().map(|node| UnitPath::new(scenario, node)).collect();
        let mut network = Self {
            seed: scenario.seed,
            radio: scenario.radio,
            backbone: scenario.backbone,
            projection: Projection::new(scenario.get_origin()),
            step: 0,
            focus: focus.filter(|&id| to_index(id) < paths.len()),
            nodes,
            initial_paths: paths.clone(),
            paths,
            sector_positions_m: Default::default(),
            positions: Default::default(),
        };
        network.push_positions(0.0);
        network.push_positions(1.0);
        network
    }

    /// Moves to any step. Moving forward is cheaper than moving backward.
    pub fn advance_to(&mut self, step: u32) {
        if step == self.step {
            return;
        }
        if step < self.step {
            self.paths.clone_from(&self.initial_paths);
        }
        if step != self.step + 1 {
            self.push_positions(step.into());
        }
        self.push_positions(f64::from(step) + 1.0);
        self.step = step;
    }

    fn push_positions(&mut self, time_s: f64) {
        self.sector_positions_m.swap(0, 1);
        self.positions.swap(0, 1);
        self.sector_positions_m[1] = self.paths.iter_mut().map(|p| p.advance_to(time_s)).collect();
        let focus = self.focus.map(to_index).map(|index| {
            // The margin covers the distortion of the projection, and the movement in one step.
            let [x, y] = self.sector_positions_m[1][index];
            let range_m = self.nodes.iter().map(|node| node.radio_range_m).fold(0.0, f64::max);
            let angle_rad = (x.abs() + y.abs() + range_m) / 6.3e6;
            ([x, y], (1.0 + angle_rad * angle_rad) * range_m + FOCUS_MARGIN_M)
        });
        let to_ecef = |&[x, y]: &[f64; 2]| match focus {
            Some(([focus_x, focus_y], radius_m))
                if (x - focus_x).powi(2) + (y - focus_y).powi(2) > radius_m * radius_m =>
            {
                OUT_OF_REACH
            }
            _ => self.projection.unproject([x, y]).to_ecef(),
        };
        self.positions[1] = self.sector_positions_m[1].iter().map(to_ecef).collect();
    }

    pub fn get_step(&self) -> u32 {
        self.step
    }

    pub fn get_nodes(&self) -> &[NodeSpec] {
        &self.nodes
    }

    pub fn get_node(&self, id: NodeId) -> Option<&NodeSpec> {
        self.nodes.get(to_index(id))
    }

    /// Returns the true position at the start of the step.
    pub fn get_position(&self, id: NodeId) -> GeoPoint {
        self.positions[0][to_index(id)].to_geo_point()
    }

    /// Returns metres east and north of the origin at the start of the step.
    pub fn get_sector_position_m(&self, id: NodeId) -> [f64; 2] {
        self.sector_positions_m[0][to_index(id)]
    }

    /// Returns the nodes that the radio of `sender` reaches at the start or the end of the step.
    pub fn list_in_reach(&self, sender: NodeId) -> Vec<NodeId> {
        self.nodes.iter().map(|node| node.id).filter(|&id| self.is_in_reach(sender, id)).collect()
    }

    /// Returns the nodes whose radios reach `listener` at the start or the end of the step.
    pub fn list_audible_senders(&self, listener: NodeId) -> Vec<NodeId> {
        self.nodes.iter().map(|node| node.id).filter(|&id| self.is_in_reach(id, listener)).collect()
    }

    /// Returns whether `listener` decodes a frame of `sender` that overlaps one of `interferer`.
    pub(crate) fn is_captured(&self, listener: NodeId, sender: NodeId, interferer: NodeId) -> bool {
        let [sender_m, interferer_m] =
            [sender, interferer].map(|id| self.compute_distances_m(id, listener)[0]);
        sender_m * self.radio.capture_ratio < interferer_m
    }

    fn is_in_reach(&self, sender: NodeId, listener: NodeId) -> bool {
        let reach_m = self.nodes[to_index(sender)].radio_range_m;
        sender != listener
            && self.compute_distances_m(sender, listener).iter().any(|&m| m < reach_m)
    }

    /// Returns the probability that a frame sent at `time`, in or near this step, is lost.
    /// It is 1 if there is no such link.
    pub fn compute_loss(
        &self,
        interface: Interface,
        sender: NodeId,
        receiver: NodeId,
        time: Instant,
        faults: &LinkFaults,
    ) -> f64 {
        let are_known = self.get_node(sender).is_some() && self.get_node(receiver).is_some();
        if !are_known || sender == receiver || faults.is_cut(sender, receiver) {
            return 1.0;
        }
        if interface == Interface::Backbone {
            return self.get_backbone_loss(sender, receiver);
        }
        if self.list_outages(sender, receiver, [time.0; 2]).any(|is_down| is_down) {
            return 1.0;
        }
        let progress = (time.0 as f64 / 1e6 - f64::from(self.step)).clamp(-1.0, 2.0);
        let [start_m, end_m] = self.compute_distances_m(sender, receiver);
        let [distance_m] = add_scaled([start_m], progress, [end_m - start_m]);
        self.compute_radio_loss(sender, receiver, distance_m, faults)
    }

    /// Returns whether the radio or the backbone joins `a` and `b` reliably: both ways and for the
    /// whole step, within 80% of the reach, without outage or cut, and with at most 30% loss.
    pub fn is_usable(&self, a: NodeId, b: NodeId, faults: &LinkFaults) -> bool {
        if a == b || faults.is_cut(a, b) || faults.is_cut(b, a) {
            return false;
        }
        let is_low = |loss: f64| loss <= MAX_USABLE_LOSS + 1e-12;
        let [start_m, end_m] = self.compute_distances_m(a, b);
        let distance_m = start_m.max(end_m);
        let is_reliable = |sender: NodeId, receiver: NodeId| {
            distance_m <= RELIABLE_REACH_SHARE * self.nodes[to_index(sender)].radio_range_m
                && is_low(self.compute_radio_loss(sender, receiver, distance_m, faults))
        };
        is_low(self.get_backbone_loss(a, b))
            || (is_reliable(a, b)
                && is_reliable(b, a)
                && !self.list_outages(a, b, self.get_step_interval()).any(|is_down| is_down))
    }

    /// Returns whether any frame of `sender` can reach `receiver` at some time in this step.
    pub fn can_deliver(&self, sender: NodeId, receiver: NodeId, faults: &LinkFaults) -> bool {
        if sender == receiver || faults.is_cut(sender, receiver) {
            return false;
        }
        let [start_m, end_m] = self.compute_distances_m(sender, receiver);
        self.get_backbone_loss(sender, receiver) < 1.0
            || (self.compute_radio_loss(sender, receiver, start_m.min(end_m), faults) < 1.0
                && !self.list_outages(sender, receiver, self.get_step_interval()).all(|down| down))
    }

    fn get_step_interval(&self) -> [u64; 2] {
        let start_us = u64::from(self.step) * STEP_US;
        [start_us, start_us + STEP_US - 1]
    }

    fn compute_distances_m(&self, a: NodeId, b: NodeId) -> [f64; 2] {
        self.positions.each_ref().map(|at| at[to_index(a)].distance_m(at[to_index(b)]))
    }

    fn get_backbone_loss(&self, a: NodeId, b: NodeId) -> f64 {
        let are_roots = [a, b].iter().all(|&id| self.nodes[to_index(id)].role == Role::Root);
        if self.backbone.enabled && are_roots { self.backbone.loss } else { 1.0 }
    }

    fn compute_radio_loss(
        &self,
        sender: NodeId,
        receiver: NodeId,
        distance_m: f64,
        faults: &LinkFaults,
    ) -> f64 {
        let reach_share = distance_m / self.nodes[to_index(sender)].radio_range_m;
        let fade = ((1.0 - reach_share) / (1.0 - RELIABLE_REACH_SHARE)).clamp(0.0, 1.0);
        1.0 - (1.0 - self.radio.loss) * fade * faults.compute_jam_survival(receiver)
    }

    /// Yields, for each window of the link that overlaps the closed interval, whether it is down.
    fn list_outages(
        &self,
        a: NodeId,
        b: NodeId,
        interval_us: [u64; 2],
    ) -> impl Iterator<Item = bool> {
        let link = u64::from(a.min(b).0) << 16 | u64::from(a.max(b).0);
        let key = derive_key(self.seed, Stream::Outage, link);
        let window_us = self.radio.outage_ms * 1e3;
        let [first, last] = interval_us.map(|us| (us as f64 / window_us + to_fraction(key)) as u64);
        (first..=last)
            .map(move |window| to_fraction(mix_key(key, window)) < self.radio.outage_share)
    }
}

fn to_index(id: NodeId) -> usize {
    usize::from(id.0).wrapping_sub(1)
}
