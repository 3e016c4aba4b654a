//! The event logs of a run, joined and indexed. Times are seconds since the first cycle began.

mod clocks;
mod external;
mod loads;
mod timeline;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

pub use loads::LoadRecord;
pub use timeline::{Interval, NodeTimeline};
use trackmesh_scenario::Scenario;
use trackmesh_types::{BiasEstimate, Cycle, EndedTrack, NodeId, Scope, UnixTime};

use self::timeline::NodeEvent;
use crate::{
    VerifyError,
    figures::ResourceLog,
    recording::{self, ClientId, Entry, FaultAction, FaultId, Manifest, PictureDigest, Record},
};

/// The index of a cycle within a run.
pub type Step = u32;

pub struct Fault {
    pub action: FaultAction,
    pub nodes: Vec<NodeId>,
    pub interval: Interval,
}

pub struct Delivery {
    pub time_s: f64,
    pub server: NodeId,
    pub cycle: Cycle,
    /// The `time` of the picture.
    pub start_s: f64,
    pub scope: Scope,
    pub digest: PictureDigest,
    pub reset: bool,
    pub ended: Vec<EndedTrack>,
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
    pub syncs: BTreeMap<Cycle, Vec<SyncRecord>>,
    pub read_backs: BTreeMap<(Cycle, NodeId), Option<PictureDigest>>,
    pub wrong_time_intervals: Vec<Interval>,
    /// The values of `cycle` minus `time` in the pictures, other than 0.
    cycle_offsets: BTreeSet<u64>,
    /// By the cycle number without its offset.
    pub loads: BTreeMap<Cycle, LoadRecord>,
    pub bias_estimates: BTreeMap<NodeId, BiasEstimate>,
    pub resources: ResourceLog,
}

impl History {
    /// Joins the recordings of all hosts of one run, and the faults in `external_faults`.
    pub fn load(
        run_directories: &[PathBuf],
        external_faults: Option<&Path>,
    ) -> Result<Self, VerifyError> {
        let first_directory = run_directories.first().ok_or(VerifyError::NoDirectory)?;
        let read_run = |directory: &Path| -> Result<_, VerifyError> {
            let manifest = Manifest::read(directory).map_err(VerifyError::for_path(directory))?;
            Ok((manifest, Scenario::load_saved(directory)?))
        };
        let (manifest, scenario) = read_run(first_directory)?;
        let mut loader = Loader::new(scenario, manifest);
        for directory in run_directories {
            let (manifest, scenario) = read_run(directory)?;
            let joined = &loader.history;
            if manifest != joined.manifest || scenario.seed != joined.scenario.seed {
                return Err(VerifyError::DifferentRuns(first_directory.clone(), directory.clone()));
            }
            loader.add_host(directory)?;
        }
        let external_faults = external_faults.map(external::read_faults).transpose()?;
        let mut history = loader.finish(external_faults.unwrap_or_default())?;
        let origin = history.manifest.first_cycle.start_time();
        for directory in run_directories {
            recording::read_records(directory, |Record { time, entry }| {
                history.add_node_event(time.seconds_since(origin), entry);
            })
            .map_err(VerifyError::for_path(directory))?;
        }
        history.loads.values_mut().for_each(LoadRecord::assign_deliveries);
        Ok(history)
    }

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

/// Returns the index of `node` in vectors that hold one value for each node.
pub fn to_index(node: NodeId) -> usize {
    usize::from(node.0).wrapping_sub(1)
}

struct Loader {
    history: History,
    node_events: BTreeMap<NodeId, Vec<(f64, NodeEvent)>>,
    fault_starts: BTreeMap<FaultId, Fault>,
    fault_ends: BTreeMap<FaultId, f64>,
    picture_times: BTreeMap<PictureDigest, UnixTime>,
    end_s: Option<f64>,
    newest_s: f64,
}

impl Loader {
    fn new(scenario: Scenario, manifest: Manifest) -> Self {
        let history = History {
            resources: ResourceLog::new(scenario.warmup_s..scenario.duration_s),
            timelines: vec![NodeTimeline::default(); scenario.list_nodes().len()],
            scenario,
            manifest,
            step_count: 0,
            faults: Vec::new(),
            crashes: Vec::new(),
            lost_nodes: BTreeSet::new(),
            clients: BTreeMap::new(),
            syncs: BTreeMap::new(),
            read_backs: BTreeMap::new(),
            wrong_time_intervals: Vec::new(),
            cycle_offsets: BTreeSet::new(),
            loads: BTreeMap::new(),
            bias_estimates: BTreeMap::new(),
        };
        let (node_events, fault_starts, fault_ends, picture_times) = Default::default();
        Self {
            history,
            node_events,
            fault_starts,
            fault_ends,
            picture_times,
            end_s: None,
            newest_s: 0.0,
        }
    }

    /// A host that never logged `RunEnded` lost its nodes and clients at its newest record.
    fn add_host(&mut self, directory: &Path) -> Result<(), VerifyError> {
        let origin = self.history.manifest.first_cycle.start_time();
        let (mut nodes, mut clients) = (BTreeSet::new(), BTreeSet::new());
        let (mut newest_s, mut has_ended) = (0.0, false);
        recording::read_records(directory, |Record { time, entry }| {
            let time_s = time.seconds_since(origin);
            newest_s = time_s.max(newest_s);
            match entry {
                Entry::NodeStarted { node, .. } => nodes.extend([node]),
                Entry::ClientStarted { client, .. } => clients.extend([client]),
                Entry::RunEnded => has_ended = true,
                _ => {}
            }
            self.add_entry(time_s, entry);
        })
        .map_err(VerifyError::for_path(directory))?;
        self.newest_s = self.newest_s.max(newest_s);
        if !has_ended {
            for &node in &nodes {
                self.add_entry(newest_s, Entry::NodeDied { node, is_crash: false });
            }
            for client in clients {
                self.add_entry(newest_s, Entry::ClientStopped { client });
            }
            self.history.lost_nodes.extend(nodes);
        }
        Ok(())
    }

    fn add_entry(&mut self, time_s: f64, entry: Entry) {
        let history = &mut self.history;
        let mut add_node_event =
            |node, event| self.node_events.entry(node).or_default().push((time_s, event));
        match entry {
            Entry::NodeStarted { node, boot } => add_node_event(node, NodeEvent::Started(boot)),
            Entry::NodePaused { node } => add_node_event(node, NodeEvent::Paused),
            Entry::NodeResumed { node } => add_node_event(node, NodeEvent::Resumed),
            Entry::NodeDied { node, is_crash } => {
                add_node_event(node, NodeEvent::Died);
                history.crashes.extend(is_crash.then_some((node, time_s)));
            }
            Entry::FaultStarted { fault, action, nodes } => {
                let interval = Interval::starting_at(time_s);
                let new_fault = Fault { action, nodes: Vec::new(), interval };
                let fault = self.fault_starts.entry(fault).or_insert(new_fault);
                fault.interval.start_s = fault.interval.start_s.min(time_s);
                fault.nodes.extend(nodes);
            }
            Entry::FaultEnded { fault } => {
                let end_s = self.fault_ends.entry(fault).or_insert(time_s);
                *end_s = end_s.max(time_s);
            }
            Entry::RunEnded => self.end_s = Some(self.end_s.map_or(time_s, |s| s.min(time_s))),
            Entry::Synced { node, cycle, entry_digest } => {
                let record = SyncRecord { node, time_s, entry_digest };
                history.syncs.entry(cycle).or_default().push(record);
            }
            Entry::ReadBack { node, cycle, digest } => {
                history.read_backs.insert((cycle, node), digest);
            }
            Entry::BiasEstimate { radar, estimate } => {
                history.bias_estimates.insert(radar, estimate);
            }
            Entry::ClientStarted { client, node } => {
                let client = history.clients.entry(client).or_default();
                (client.node, client.lifetime.start_s) = (node, time_s);
            }
            Entry::ClientStopped { client } => {
                let lifetime = &mut history.clients.entry(client).or_default().lifetime;
                lifetime.end_s = lifetime.end_s.min(time_s);
            }
            Entry::Received { client, server, cycle, scope, digest, reset, ended } => {
                let start_s = history.get_start_s(cycle);
                let delivery =
                    Delivery { time_s, server, cycle, start_s, scope, digest, reset, ended };
                history.clients.entry(client).or_default().deliveries.push(delivery);
            }
            Entry::PictureTime { digest, time } => self.picture_times.extend([(digest, time)]),
            // `History::add_node_event` takes these in a second pass.
            Entry::HeadLoad { .. }
            | Entry::HeadDeclared { .. }
            | Entry::ReportDelivered { .. }
            | Entry::HeadlessTracks { .. }
            | Entry::RootInput { .. }
            | Entry::Stage { .. } => {}
            Entry::FeedStarted => {}
            Entry::RadioUsage { .. } | Entry::ProcessUsage { .. } | Entry::ArchiveSize { .. } => {
                history.resources.add_entry(history.manifest.first_cycle, time_s, &entry);
            }
        }
    }

    fn finish(
        mut self,
        external_faults: Vec<external::ExternalFault>,
    ) -> Result<History, VerifyError> {
        for (id, mut fault) in std::mem::take(&mut self.fault_starts) {
            fault.interval.end_s = self.fault_ends.get(&id).copied().unwrap_or(f64::INFINITY);
            fault.nodes.sort_unstable();
            fault.nodes.dedup();
            self.history.faults.push(fault);
        }
        external_faults.into_iter().for_each(|fault| self.add_external_fault(fault));
        let mut history = self.history;
        history.faults.sort_by(|a, b| a.interval.start_s.total_cmp(&b.interval.start_s));
        let end_s = self.end_s.unwrap_or(self.newest_s);
        history.step_count = timeline::to_step(end_s).min(history.scenario.duration_s);
        history.wrong_time_intervals = clocks::list_wrong_time_intervals(&history);
        let origin = history.manifest.first_cycle.start_time();
        for client in history.clients.values_mut() {
            for delivery in &mut client.deliveries {
                let Some(time) = self.picture_times.get(&delivery.digest) else { continue };
                delivery.start_s = time.seconds_since(origin);
                history
                    .cycle_offsets
                    .extend(delivery.cycle.0.checked_sub(time.to_seconds() as u64));
            }
            client.deliveries.sort_by(|a, b| a.time_s.total_cmp(&b.time_s));
        }
        let client_nodes = history.clients.values().flat_map(|client| {
            client.deliveries.iter().map(|delivery| delivery.server).chain(client.node)
        });
        let mut nodes = self.node_events.keys().copied().chain(client_nodes);
        if let Some(node) = nodes.find(|&node| to_index(node) >= history.timelines.len()) {
            return Err(VerifyError::UnknownNode(node));
        }
        for (node, events) in self.node_events {
            history.timelines[to_index(node)] = NodeTimeline::from_events(events);
        }
        Ok(history)
    }
}
