//! The nodes of a scenario and their movement.

use rand_pcg::Pcg64Mcg;
use trackmesh_types::{NodeId, Role};

use crate::{
    Area, Scenario,
    projection::{add_scaled, compute_length},
    random::{Stream, create_rng, derive_key, draw_point, draw_uniform, to_fraction},
};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct NodeSpec {
    pub id: NodeId,
    pub role: Role,
    /// The index into `Scenario::roots` or `Scenario::radars`, depending on `role`.
    pub group: usize,
    /// When the node powers on.
    pub start_s: f64,
    pub radio_range_m: f64,
}

impl Scenario {
    /// Returns the roots and then the radars. The node at index `i` has the ID `i + 1`.
    pub fn list_nodes(&self) -> Vec<NodeSpec> {
        let roots = (0..self.roots.len()).map(|index| (Role::Root, index, 0.0, None));
        let radars = self.radars.iter().enumerate().flat_map(|(index, group)| {
            let entry = (Role::Radar, index, group.start_s, group.radio_range_km);
            std::iter::repeat_n(entry, group.count as usize)
        });
        (roots.chain(radars).zip(1..))
            .map(|((role, group, start_s, range_km), id)| {
                let radio_range_m = 1e3 * range_km.unwrap_or(self.radio.range_km);
                NodeSpec { id: NodeId(id), role, group, start_s, radio_range_m }
            })
            .collect()
    }

    pub fn has_transponders(&self) -> bool {
        self.targets.iter().any(|group| group.transponder_share > 0.0)
    }

    /// Every root has a receiver, and a share of the radars.
    pub fn has_receiver(&self, node: &NodeSpec) -> bool {
        let key = derive_key(self.seed, Stream::Receiver, node.id.0.into());
        self.has_transponders()
            && (node.role == Role::Root || to_fraction(key) < self.transponders.receiver_share)
    }
}

/// Random waypoint movement at a constant speed, in a drifting area. A root has a speed of 0.
#[derive(Clone, Debug)]
pub(crate) struct UnitPath {
    rng: Pcg64Mcg,
    area_m: Area,
    speed_mps: f64,
    drift_mps: [f64; 2],
    start_s: f64,
    /// The two ends of the current leg.
    waypoints: [[f64; 2]; 2],
    leg_start_s: f64,
}

impl UnitPath {
    pub fn new(scenario: &Scenario, node: &NodeSpec) -> Self {
        let (area_km, speeds_mps, drift_mps) = match node.role {
            Role::Root => {
                let [x, y] = scenario.roots[node.group].position_km;
                ([x, y, x, y], [0.0; 2], [0.0; 2])
            }
            Role::Radar => {
                let group = &scenario.radars[node.group];
                (group.area_km, group.speed_mps, group.drift_mps)
            }
        };
        let mut rng = create_rng(scenario.seed, Stream::UnitMotion, node.id.0.into());
        let area_m = area_km.map(|km| km * 1e3);
        Self {
            waypoints: [draw_point(&mut rng, area_m), draw_point(&mut rng, area_m)],
            speed_mps: draw_uniform(&mut rng, speeds_mps),
            rng,
            area_m,
            drift_mps,
            start_s: node.start_s,
            leg_start_s: 0.0,
        }
    }

    /// Returns the position at `time_s`, which must not decrease between calls.
    pub fn advance_to(&mut self, time_s: f64) -> [f64; 2] {
        let age_s = (time_s - self.start_s).max(0.0);
        loop {
            let [from, to] = self.waypoints;
            let leg = add_scaled(to, -1.0, from);
            // The floor of 1 s bounds the number of legs in a tiny area.
            let duration_s = (compute_length(leg) / self.speed_mps).max(1.0);
            let progress = (age_s - self.leg_start_s) / duration_s;
            if progress <= 1.0 {
                return add_scaled(add_scaled(from, progress, leg), age_s, self.drift_mps);
            }
            self.leg_start_s += duration_s;
            self.waypoints = [to, draw_point(&mut self.rng, self.area_m)];
        }
    }
}
