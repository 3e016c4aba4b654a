//! The recording clients of `[[radar_clients]]`, each on a thread with the shipped client library.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::{Context, anyhow};
use trackmesh_client::{Client, ClientConfig, Update};
use trackmesh_runtime::clock;
use trackmesh_scenario::{Network, RadarClient};
use trackmesh_types::{Area, NodeId};
use trackmesh_verify::recording::{ClientId, Entry, Receipt, ViewRecorder};

use crate::{event_sink::EventSink, plan::Plan, priority::run_with_lowered_priority};

const STOP_CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// Above the IDs of the other clients. The lower bits are the launcher's resume count and the radar.
const FIRST_ID: ClientId = 1 << 31;

struct RunningClient {
    id: ClientId,
    spec: RadarClient,
    area: Area,
    client: Arc<Client>,
    thread: JoinHandle<io::Result<()>>,
}

pub struct RadarClients {
    plan: Plan,
    events: EventSink,
    recorder: Option<ViewRecorder>,
    network: Network,
    first_id: ClientId,
    waiting: Vec<RadarClient>,
    running: Vec<RunningClient>,
    is_stopped: Arc<AtomicBool>,
}

impl RadarClients {
    pub fn new(plan: &Plan, events: EventSink, resume_count: usize) -> io::Result<Self> {
        let mut waiting = plan.network.list_radar_clients();
        waiting.retain(|spec| plan.placement.is_local(spec.radar));
        let is_recorded = plan.is_recorded && !waiting.is_empty();
        Ok(Self {
            plan: plan.clone(),
            events,
            recorder: is_recorded.then(|| ViewRecorder::create(&plan.run_directory)).transpose()?,
            network: Network::new(&plan.network),
            first_id: FIRST_ID | (resume_count as ClientId) << 16,
            waiting,
            running: Vec::new(),
            is_stopped: Arc::default(),
        })
    }

    /// Starts the clients that are due at `time_s`, and moves the boxes with their radars.
    pub fn update_clients(&mut self, time_s: f64) -> anyhow::Result<()> {
        if self.waiting.is_empty() && self.running.is_empty() {
            return Ok(());
        }
        if time_s as u32 > self.network.get_step() {
            self.network.advance_to(time_s as u32);
        }
        for RunningClient { id, spec, area, client, .. } in &mut self.running {
            let (radar, old_area) = (spec.radar, *area);
            *area = spec.update_box(self.network.get_position(radar));
            if *area != old_area {
                client.set_area(*area);
                self.events.append_entry(Entry::BoxRequested { client: *id, radar, area: *area });
            }
        }
        let due: Vec<_> = self.waiting.extract_if(.., |spec| spec.start_s <= time_s).collect();
        due.into_iter().try_for_each(|spec| self.start_client(spec))
    }

    /// Returns the first error of a recorder.
    pub fn stop_clients(&mut self) -> anyhow::Result<()> {
        self.is_stopped.store(true, Ordering::Relaxed);
        for RunningClient { id, thread, .. } in self.running.drain(..) {
            let result = thread.join().map_err(|_| anyhow!("recording client {id} panicked"))?;
            result.context("cannot record the views")?;
            self.events.append_entry(Entry::BoxCancelled { client: id });
        }
        Ok(())
    }

    fn start_client(&mut self, mut spec: RadarClient) -> anyhow::Result<()> {
        let (id, radar) = (self.first_id | ClientId::from(spec.radar.0), spec.radar);
        let area = spec.update_box(self.network.get_position(radar));
        let config = ClientConfig { area, ..self.plan.build_client_config(&[radar]) };
        let client = Arc::new(run_with_lowered_priority(|| Client::connect(config))?);
        self.events.append_entry(Entry::BoxRequested { client: id, radar, area });
        let (source, is_stopped) = (Arc::clone(&client), Arc::clone(&self.is_stopped));
        let mut recorder = self.recorder.clone();
        let follow_views = move || {
            while !is_stopped.load(Ordering::Relaxed) {
                let update = source.receive_update(STOP_CHECK_INTERVAL);
                if let Some((recorder, update)) = recorder.as_mut().zip(update) {
                    let area = update.area;
                    recorder.record_view(&to_receipt(id, radar, update), area)?;
                }
            }
            Ok(())
        };
        let spawn_thread = || thread::Builder::new().name("recording".into()).spawn(follow_views);
        let thread = run_with_lowered_priority(spawn_thread)?;
        self.running.push(RunningClient { id, spec, area, client, thread });
        Ok(())
    }
}

pub fn to_receipt(client: ClientId, server: NodeId, update: Update) -> Receipt {
    let Update { picture, changes, decoded_at, .. } = update;
    // In this order, a preemption between the two readings can only make the time later.
    let elapsed = decoded_at.elapsed();
    let time = clock::read_wall_clock().add_seconds(-elapsed.as_secs_f64());
    Receipt { client, time, server, picture, changes }
}
