//! The recording clients, each on a thread of the launcher with the shipped client library.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Mutex, PoisonError,
        atomic::{AtomicBool, Ordering},
    },
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::Context;
use trackmesh_client::{Client, Update};
use trackmesh_types::{NodeId, Scope};
use trackmesh_verify::recording::{BackgroundRecorder, ClientId, Entry};

use super::radar_clients::{RadarClients, to_receipt};
use crate::{event_sink::EventSink, plan::Plan, priority::run_with_lowered_priority};

const STOP_CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// Each launcher of a host takes its client IDs from a block of this size.
const ID_BLOCK_SIZE: usize = 1 << 24;

/// The newest picture of a client of the replicas, for the progress line.
#[derive(Clone, Copy)]
pub struct PictureSummary {
    pub scope: Scope,
    pub track_count: usize,
    pub stale_count: usize,
    pub age_ms: f64,
}

pub struct Clients {
    plan: Plan,
    shared: Arc<Shared>,
    /// Each client runs until its flag is set.
    replica_clients: Vec<Arc<AtomicBool>>,
    partition_clients: BTreeMap<NodeId, Arc<AtomicBool>>,
    threads: Vec<JoinHandle<()>>,
    next_id: usize,
    pub radar_clients: RadarClients,
}

struct Shared {
    events: EventSink,
    recorder: Option<BackgroundRecorder>,
    newest_receipt: Mutex<Option<(Arc<trackmesh_types::Picture>, f64)>>,
}

impl Clients {
    /// Starts this host's share of the clients of the replicas.
    pub fn start(plan: &Plan, events: EventSink, resume_count: usize) -> anyhow::Result<Self> {
        let spawn_recorder = || BackgroundRecorder::spawn(&plan.run_directory);
        let recorder = plan.is_recorded.then(|| run_with_lowered_priority(spawn_recorder));
        let radar_clients = RadarClients::new(plan, events.clone(), resume_count)?;
        let shared =
            Shared { events, recorder: recorder.transpose()?, newest_receipt: Mutex::default() };
        let (host_index, host_count) = (plan.placement.host_index, plan.placement.hosts.len());
        let mut clients = Self {
            plan: plan.clone(),
            shared: Arc::new(shared),
            replica_clients: Vec::new(),
            partition_clients: BTreeMap::new(),
            threads: Vec::new(),
            radar_clients,
            next_id: resume_count * ID_BLOCK_SIZE / host_count * host_count + host_index,
        };
        let indices = 0..plan.network.clients as usize;
        for index in indices.filter(|&index| plan.placement.is_local_client(index)) {
            let mut replicas: Vec<_> = plan.list_replicas().collect();
            let first_index = index % replicas.len();
            replicas.rotate_left(first_index);
            let is_stopped = clients.start_client(replicas, None)?;
            clients.replica_clients.push(is_stopped);
        }
        Ok(clients)
    }

    /// Keeps one client on each local radar of `radars`, and stops the other partition clients.
    pub fn set_partition_radars(&mut self, radars: &[NodeId]) -> anyhow::Result<()> {
        self.threads.retain(|thread| !thread.is_finished());
        for (_, is_stopped) in self.partition_clients.extract_if(.., |id, _| !radars.contains(id)) {
            is_stopped.store(true, Ordering::Relaxed);
        }
        for &radar in radars {
            if self.plan.placement.is_local(radar) && !self.partition_clients.contains_key(&radar) {
                let is_stopped = self.start_client(vec![radar], Some(radar))?;
                self.partition_clients.insert(radar, is_stopped);
            }
        }
        Ok(())
    }

    /// Returns `None` if no picture has arrived since the last call.
    pub fn take_newest_picture(&self) -> Option<PictureSummary> {
        let receipt =
            self.shared.newest_receipt.lock().unwrap_or_else(PoisonError::into_inner).take();
        receipt.map(|(picture, age_ms)| PictureSummary {
            scope: picture.scope,
            track_count: picture.tracks.len(),
            stale_count: picture.tracks.iter().filter(|track| track.is_stale()).count(),
            age_ms,
        })
    }

    /// Stops every client, and completes the recording.
    pub fn stop_clients(&mut self) -> anyhow::Result<()> {
        for is_stopped in self.replica_clients.iter().chain(self.partition_clients.values()) {
            is_stopped.store(true, Ordering::Relaxed);
        }
        self.radar_clients.stop_clients()?;
        for thread in self.threads.drain(..) {
            anyhow::ensure!(thread.join().is_ok(), "a recording client panicked");
        }
        let recorder = Arc::get_mut(&mut self.shared).and_then(|shared| shared.recorder.take());
        recorder.map_or(Ok(()), BackgroundRecorder::finish).context("cannot record the pictures")
    }

    fn start_client(
        &mut self,
        servers: Vec<NodeId>,
        partition_radar: Option<NodeId>,
    ) -> anyhow::Result<Arc<AtomicBool>> {
        let config = self.plan.build_client_config(&servers);
        let client = run_with_lowered_priority(|| Client::connect(config))?;
        let id = self.next_id as ClientId;
        self.next_id += self.plan.placement.hosts.len();
        let is_stopped = Arc::new(AtomicBool::new(false));
        let (shared, is_stop_requested) = (Arc::clone(&self.shared), Arc::clone(&is_stopped));
        let follow_pictures = move || {
            shared.events.append_entry(Entry::ClientStarted { client: id, node: partition_radar });
            while !is_stop_requested.load(Ordering::Relaxed) {
                if let Some(update) = client.receive_update(STOP_CHECK_INTERVAL) {
                    let server = servers[update.endpoint_index];
                    shared.record_update(id, server, update, partition_radar.is_none());
                }
            }
            shared.events.append_entry(Entry::ClientStopped { client: id });
        };
        self.threads.push(thread::Builder::new().name("recording".into()).spawn(follow_pictures)?);
        Ok(is_stopped)
    }
}

impl Shared {
    fn record_update(&self, client: ClientId, server: NodeId, update: Update, is_shown: bool) {
        let receipt = to_receipt(client, server, update);
        if is_shown {
            let age_ms = 1e3 * receipt.time.seconds_since(receipt.picture.time);
            let mut newest = self.newest_receipt.lock().unwrap_or_else(PoisonError::into_inner);
            *newest = Some((Arc::clone(&receipt.picture), age_ms));
        }
        if let Some(recorder) = &self.recorder {
            recorder.record(receipt);
        }
    }
}
