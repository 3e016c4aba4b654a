//! Builds a `History` from the records of each host.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use trackmesh_scenario::Scenario;
use trackmesh_types::{NodeId, UnixTime};

use super::{
    Delivery, Fault, History, Interval, NodeTimeline, SyncRecord, View, clocks,
    index::to_index,
    timeline::{NodeEvent, to_step},
};
use crate::{
    error::VerifyError,
    figures::ResourceLog,
    recording::{self, Entry, FaultId, Manifest, PictureDigest, Record},
};

pub(super) struct Loader {
    pub history: History,
    pub node_events: BTreeMap<NodeId, Vec<(f64, NodeEvent)>>,
    fault_starts: BTreeMap<FaultId, Fault>,
    fault_ends: BTreeMap<FaultId, f64>,
    picture_times: BTreeMap<PictureDigest, UnixTime>,
    end_s: Option<f64>,
    newest_s: f64,
}

impl Loader {
    pub fn new(scenario: Scenario, manifest: Manifest) -> Self {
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
            radar_clients: BTreeMap::new(),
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
    pub fn add_host(&mut self, directory: &Path) -> Result<(), VerifyError> {
        let origin = self.history.manifest.first_cycle.start_time();
        let (mut nodes, mut clients) = (BTreeSet::new(), BTreeSet::new());
        let mut radar_clients = BTreeSet::new();
        let (mut newest_s, mut has_ended) = (0.0, false);
        recording::read_records(directory, |Record { time, entry }| {
            let time_s = time.seconds_since(origin);
            newest_s = time_s.max(newest_s);
            match entry {
                Entry::NodeStarted { node, .. } => nodes.extend([node]),
                Entry::ClientStarted { client, .. } => clients.extend([client]),
                Entry::BoxRequested { client, .. } => radar_clients.extend([client]),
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
            for client in radar_clients {
                self.add_entry(newest_s, Entry::BoxCancelled { client });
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
            Entry::BiasEstimate { radar, mean, .. } => {
                history.bias_estimates.insert(radar, mean);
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
                let delivery = Delivery {
                    time_s,
                    server,
                    cycle,
                    client_cycle: cycle,
                    start_s,
                    scope,
                    digest,
                    reset,
                    ended,
                };
                history.clients.entry(client).or_default().deliveries.push(delivery);
            }
            Entry::Renumbered { client, cycle } => {
                if let Some(last) = history.clients.entry(client).or_default().deliveries.last_mut()
                {
                    last.client_cycle = cycle;
                }
            }
            Entry::BoxRequested { client, radar, area } => {
                let client = history.radar_clients.entry(client).or_default();
                if client.radar.replace(radar).is_none() {
                    client.lifetime.start_s = time_s;
                }
                client.boxes.push((time_s, area));
            }
            Entry::BoxCancelled { client } => {
                let lifetime = &mut history.radar_clients.entry(client).or_default().lifetime;
                lifetime.end_s = lifetime.end_s.min(time_s);
            }
            Entry::ViewReceived { client, view } => {
                let start_s = history.to_run_time_s(view.picture_time);
                let view = View { time_s, start_s, record: *view };
                history.radar_clients.entry(client).or_default().views.push(view);
            }
            Entry::PictureTime { digest, time } => self.picture_times.extend([(digest, time)]),
            // `join::add_node_event` takes these in a second pass.
            Entry::HeadLoad { .. }
            | Entry::HeadDeclared { .. }
            | Entry::ReportDelivered { .. }
            | Entry::ReportOffered { .. }
            | Entry::HeadlessTracks { .. }
            | Entry::RootInput { .. }
            | Entry::HeadReportArrived { .. }
            | Entry::StageActivity { .. }
            | Entry::Stage { .. } => {}
            Entry::FeedStarted => {}
            Entry::RadioUsage { .. }
            | Entry::RadioFrames { .. }
            | Entry::ProcessUsage { .. }
            | Entry::ArchiveSize { .. } => {
                history.resources.add_entry(history.manifest.first_cycle, time_s, &entry);
            }
        }
    }

    pub fn finish(mut self) -> Result<History, VerifyError> {
        for (id, mut fault) in std::mem::take(&mut self.fault_starts) {
            fault.interval.end_s = self.fault_ends.get(&id).copied().unwrap_or(f64::INFINITY);
            fault.nodes.sort_unstable();
            fault.nodes.dedup();
            self.history.faults.push(fault);
        }
        let mut history = self.history;
        history.faults.sort_by(|a, b| a.interval.start_s.total_cmp(&b.interval.start_s));
        let end_s = self.end_s.unwrap_or(self.newest_s);
        history.step_count = to_step(end_s).min(history.scenario.duration_s);
        history.wrong_time_intervals = clocks::list_wrong_time_intervals(&history);
        let origin = history.manifest.first_cycle.start_time();
        for client in history.clients.values_mut() {
            for delivery in &mut client.deliveries {
                let Some(time) = self.picture_times.get(&delivery.digest) else { continue };
                delivery.start_s = time.seconds_since(origin);
                history
                    .cycle_offsets
                    .extend((delivery.cycle.0 as i64).checked_sub(time.to_seconds()));
            }
            client.deliveries.sort_by(|a, b| a.time_s.total_cmp(&b.time_s));
        }
        let client_nodes = history.clients.values().flat_map(|client| {
            client.deliveries.iter().map(|delivery| delivery.server).chain(client.node)
        });
        let radars = history.radar_clients.values().flat_map(|client| {
            client.views.iter().map(|view| view.record.server).chain(client.radar)
        });
        let mut nodes = self.node_events.keys().copied().chain(client_nodes).chain(radars);
        if let Some(node) = nodes.find(|&node| to_index(node) >= history.timelines.len()) {
            return Err(VerifyError::UnknownNode(node));
        }
        for (node, events) in self.node_events {
            history.timelines[to_index(node)] = NodeTimeline::from_events(events);
        }
        Ok(history)
    }
}
