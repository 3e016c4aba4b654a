//! The interface between the state that all policies share and one policy.

use std::{collections::BTreeMap, time::Duration};

use rand_pcg::Pcg64Mcg;
use trackmesh_types::{
    BoundingBox, Cycle, Ecef, GeoPoint, HeadStatus, Instant, MAX_LINK_LENGTH_M, NodeId,
};
use trackmesh_wire::messages::zones::RelayReply;

use crate::{
    Network,
    beacon::{Beacon, Peer},
    region::{LoadTarget, estimate_mean_load},
};

/// What a node knows under every policy.
pub(crate) struct LocalState {
    pub id: NodeId,
    pub now: Instant,
    pub cycle: Cycle,
    /// When the first track list arrived.
    pub start_time: Option<Instant>,
    /// `None` on a root replica, and on a radar before its first track list.
    pub position: Option<GeoPoint>,
    /// The distance to the farthest track that this radar has held.
    pub sensor_range_m: f64,
    pub beacon: Beacon,
    pub peers: Vec<Peer>,
    pub target: LoadTarget,
    /// The track count of this radar has risen by half within one cycle.
    pub has_surged: bool,
    /// At the start of this cycle the radar was its own partition root, and heard no other node.
    pub is_isolated: bool,
    pub is_congested: bool,
    /// The node of the root merge, if this node is in a partition.
    pub partition_root: Option<NodeId>,
    /// Heads that failed to take a report, with the time until which they are avoided.
    pub suspects: BTreeMap<NodeId, Instant>,
    pub rng: Pcg64Mcg,
}

impl LocalState {
    pub fn get_uptime(&self) -> Duration {
        self.now - self.start_time.unwrap_or(self.now)
    }

    pub fn is_suspect(&self, head: NodeId) -> bool {
        self.suspects.get(&head).is_some_and(|&until| self.now < until)
    }

    /// Returns the distance to the farthest neighbour, or the sensor range if that is longer.
    pub fn estimate_hop_length_m(&self) -> f64 {
        let origin = self.position.unwrap_or_default().to_ecef();
        let distances = self.peers.iter().map(|peer| peer.position.to_ecef().distance_m(origin));
        let distances = distances.filter(|&distance_m| distance_m < MAX_LINK_LENGTH_M);
        distances.fold(self.sensor_range_m.max(1000.0), f64::max)
    }

    /// Returns the nominal load from the totals, or from the neighbours until those arrive.
    pub fn estimate_nominal_load(&self) -> f64 {
        let estimate_locally = || estimate_mean_load(self.list_track_counts());
        self.target.get_nominal_load().unwrap_or_else(estimate_locally)
    }

    pub fn find_peer(&self, id: NodeId) -> Option<&Peer> {
        self.peers.iter().find(|peer| peer.id == id)
    }

    /// Returns the track counts of the neighbours and of this radar.
    fn list_track_counts(&self) -> Vec<u32> {
        let beacons = self.peers.iter().map(|peer| peer.beacon).chain([self.beacon]);
        beacons.map(|beacon| beacon.track_count).collect()
    }
}

/// A local track that arrived at this head.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Arrival {
    pub position: Ecef,
    /// East and north.
    pub velocity_mps: [f32; 2],
    /// It arrived after the load of its cycle was reported.
    pub is_late: bool,
}

pub(crate) trait Policy: Send {
    /// Runs once a cycle, after the tracks of the cycle have arrived.
    fn handle_cycle(
        &mut self,
        local: &mut LocalState,
        network: &mut dyn Network,
        arrivals: &[Arrival],
    );

    fn handle_timeout(&mut self, local: &mut LocalState, network: &mut dyn Network);

    fn handle_message(&mut self, local: &LocalState, origin: NodeId, body: &[u8]);

    fn handle_relay_reply(&mut self, _: &LocalState, _: &mut dyn Network, _: RelayReply) {}

    fn get_deadline(&self) -> Instant;

    /// Runs at the start of each cycle. Returns the head of each of `positions`.
    fn assign_heads(
        &mut self,
        local: &mut LocalState,
        network: &mut dyn Network,
        positions: &[Ecef],
    ) -> Vec<Option<NodeId>>;

    fn is_head(&self, local: &LocalState, cycle: Cycle) -> bool;

    /// Returns the head of each of `positions`, after a head has become suspect within a cycle.
    fn reassign_heads(
        &self,
        local: &LocalState,
        network: &dyn Network,
        positions: &[Ecef],
    ) -> Vec<Option<NodeId>>;

    /// Returns whether the radio has a route to `head`, which this policy has assigned tracks to.
    fn has_route(&self, head: NodeId) -> bool;

    fn get_head_statuses(&self, local: &LocalState) -> Vec<HeadStatus>;

    fn get_own_region(&self) -> Vec<BoundingBox>;
}
