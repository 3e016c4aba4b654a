//! The event logs of a run, joined and indexed. Times are seconds since the first cycle began.

mod clocks;
mod external;
mod index;
pub mod join;
mod loader;
mod loads;
mod radar_clients;
mod timeline;

use std::collections::{BTreeMap, BTreeSet};

pub use loads::LoadRecord;
pub use radar_clients::{RadarClient, View};
pub use timeline::{Interval, NodeTimeline};
use trackmesh_scenario::Scenario;
use trackmesh_types::{Bias, Cycle, EndedTrack, NodeId, Scope, UnixTime};

pub use self::index::{Step, to_index};
use crate::{
    figures::ResourceLog,
    recording::{ClientId, FaultAction, Manifest, PictureDigest, ViewRecord},
};

pub struct Fault {
    pub action: FaultAction,
    pub nodes: Vec<NodeId>,
    pub interval: Interval,
}

pub struct Delivery {
    pub time_s: f64,
    pub server: NodeId,
    pub cycle: Cycle,
    /// The cycle that the client saw, which differs from `cycle` if the picture was renumbered.
    pub client_cycle: Cycle,
    /// The `time` of the picture.
    pub start_s: f64,
    pub scope: Scope,
    pub digest: PictureDigest,
    pub reset: bool,
    pub ended: Vec<EndedTrack>,
}

impl View {
    /// `digest` is that of the whole picture.
    pub fn to_delivery(&self, digest: PictureDigest) -> Delivery {
        let ViewRecord { server, scope, cycle, client_cycle, reset, .. } = self.record;
        let Self { time_s, start_s, .. } = *self;
        let ended = Vec::new();
        Delivery { time_s, server, cycle, client_cycle, start_s, scope, digest, reset, ended }
    }
}

#[derive(Default)]
pub struct Client {
    /// The radar that the client asks, or `None` for a client of the root replicas.
    pub node: Option<NodeId>,
    pub lifetime: Interval,
    /// When an external fault stopped the client, or cut it off from the root majority.
    pub outages: Vec<Interval>,
    /// Sorted by time.
    pub deliveries: Vec<Delivery>,
}

impl Client {
    pub fn is_active(&self, step: Step) -> bool {
        self.lifetime.covers(step) && !self.outages.iter().any(|outage| outage.overlaps(step))
    }

    pub fn list_global_deliveries(&self) -> impl Iterator<Item = &Delivery> {
        self.deliveries.iter().filter(|delivery| delivery.scope == Scope::Global)
    }
}

pub struct SyncRecord {
    pub node: NodeId,
    pub time_s: f64,
    pub entry_digest: u64,
}

pub struct History {
    pub scenario: Scenario,
    pub manifest: Manifest,
    /// The number of cycles that the promises cover. Less than the duration if the run was cut short.
    pub step_count: Step,
    timelines: Vec<NodeTimeline>,
    pub faults: Vec<Fault>,
    pub crashes: Vec<(NodeId, f64)>,
    /// The nodes of hosts whose recording stops before the end of the run.
    pub lost_nodes: BTreeSet<NodeId>,
    pub clients: BTreeMap<ClientId, Client>,
    pub radar_clients: BTreeMap<ClientId, RadarClient>,
    pub syncs: BTreeMap<Cycle, Vec<SyncRecord>>,
    pub read_backs: BTreeMap<(Cycle, NodeId), Option<PictureDigest>>,
    pub wrong_time_intervals: Vec<Interval>,
    /// The values of `cycle` minus `time` in the pictures, other than 0.
    cycle_offsets: BTreeSet<i64>,
    /// By the cycle number without its offset.
    pub loads: BTreeMap<Cycle, LoadRecord>,
    pub bias_estimates: BTreeMap<NodeId, Bias>,
    pub resources: ResourceLog,
}

impl History {
    /// Returns the IDs of the roots and then of the radars.
    pub fn list_nodes(&self) -> impl Iterator<Item = NodeId> + Clone + use<> {
        (1..=self.timelines.len() as u16).map(NodeId)
    }

    pub fn list_roots(&self) -> impl Iterator<Item = NodeId> + Clone + use<> {
        self.list_nodes().take(self.scenario.roots.len())
    }

    pub fn list_radars(&self) -> impl Iterator<Item = NodeId> + Clone + use<> {
        self.list_nodes().skip(self.scenario.roots.len())
    }

    pub fn get_majority_size(&self) -> usize {
        self.scenario.roots.len() / 2 + 1
    }

    /// Requires a node of the scenario.
    pub fn get_timeline(&self, node: NodeId) -> &NodeTimeline {
        &self.timelines[to_index(node)]
    }

    /// Returns the `time` of `step`, which is its cycle number while the cycle offset is 0.
    pub fn to_cycle(&self, step: Step) -> Cycle {
        self.manifest.first_cycle + u64::from(step)
    }

    /// Returns the start of `cycle` in seconds, which is negative before the first cycle.
    pub fn get_start_s(&self, cycle: Cycle) -> f64 {
        cycle.0 as f64 - self.manifest.first_cycle.0 as f64
    }

    pub fn to_run_time_s(&self, time: UnixTime) -> f64 {
        time.seconds_since(self.manifest.first_cycle.start_time())
    }

    pub fn is_warmup(&self, step: Step) -> bool {
        step < self.scenario.warmup_s
    }
}
