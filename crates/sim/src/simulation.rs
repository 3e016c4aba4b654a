//! The main loop, and the timeline of everything that is not an event of a single host.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io::Write,
    path::{Path, PathBuf},
    rc::Rc,
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};

use anyhow::Context;
use trackmesh_fleet::DEFAULT_KEY_CHANGE_S;
use trackmesh_scenario::{
    ChannelModel, DiskState, FaultAction, LinkFaults, Network, PartitionClients, RadarClient,
    Scenario, Selector, SharedChannel, TRANSMISSION_DELAY_S, Transceiver, World,
};
use trackmesh_types::{
    Edit, FleetEdit, Instant, Interface, NodeId, NodeStatus, Picture, Role, TrackList,
};
use trackmesh_verify::recording::{
    Entry, EventLog, Manifest, Mode, NodeList, NodeListEntry, prepare_run_directory,
};

use crate::{
    Officer, Options,
    central::simulate_central,
    clients::Clients,
    fault_state::{Fault, list_active_actions},
    host::{Environment, Host, HostEvent, HostInput, Notification},
    options::{FIRST_CYCLE, to_instant, to_unix_time},
    read_probe::ReadProbe,
    scheduler::Scheduler,
};

/// A link with a shorter delay gets this one, which bounds the number of windows.
const MIN_LOOKAHEAD: Duration = Duration::from_micros(100);
/// The time from the start of a cycle until a node has the list of its sensor.
const FEED_DELAY: Duration = Duration::from_micros(200);
/// Not a divisor of a cycle, so that reads meet every phase of it.
const READ_PROBE_INTERVAL: Duration = Duration::from_millis(137);

/// What the simulator observed, beyond the recording.
#[derive(Debug, Default)]
pub struct Outcome {
    /// Crashes, out-of-date reads, and replicas that did not settle.
    pub problems: Vec<String>,
    /// The status of each running node at the end of the scenario, before healing.
    pub statuses: Vec<NodeStatus>,
    /// For each role, in and after the warm-up. Unlike the rest, this differs from run to run.
    pub slowest_events: Vec<SlowEvent>,
}

/// One input of a node. Virtual time hides its cost, but a real process stalls for that long.
#[derive(Clone, Copy, Debug)]
pub struct SlowEvent {
    pub node: NodeId,
    pub role: Role,
    pub time: Instant,
    pub cpu_time: Duration,
}

fn find_slowest_events(hosts: &[Host]) -> Vec<SlowEvent> {
    let find_slowest = |role, phase: usize| {
        let peers = hosts.iter().filter(|host| host.spec.role == role);
        let host = peers.max_by_key(|host| host.slowest_events[phase])?;
        let (cpu_time, time) = host.slowest_events[phase];
        (!cpu_time.is_zero()).then_some(SlowEvent { node: host.spec.id, role, time, cpu_time })
    };
    let roles = [Role::Root, Role::Radar].into_iter();
    roles.flat_map(|role| (0..2).filter_map(move |phase| find_slowest(role, phase))).collect()
}

/// Actions at one time happen in this order. The numbers are steps and fault indices.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Action {
    BeginStep(u32),
    StartNode(NodeId),
    CopyDisks(usize),
    SampleRelays(usize),
    EndFault(usize),
    StartFault(usize),
    UpdatePartitionClients,
    StartRadarClient(usize),
    MoveBoxes,
    ProbeReads,
    ChangeBackbone,
    ChangeKey,
}

pub(crate) struct Simulation {
    pub now: Instant,
    pub environment: Environment,
    pub scheduler: Scheduler,
    pub clients: Clients,
    pub faults: Vec<Fault>,
    pub outcome: Outcome,
    timeline: BTreeSet<(Instant, Action)>,
    partition_clients: PartitionClients,
    radar_clients: Vec<RadarClient>,
    pub run_directory: PathBuf,
    read_probe: ReadProbe,
    officer: Option<Rc<RefCell<dyn Officer>>>,
    event_log: EventLog,
}

/// Runs `scenario` on the current rayon pool, and records it in `run_directory`.
///
/// Calls `report_progress` with the number of cycles that are complete.
pub fn simulate(
    scenario: &Scenario,
    options: Options,
    run_directory: &Path,
    report_progress: impl FnMut(u32),
) -> anyhow::Result<Outcome> {
    if options.is_central {
        return simulate_central(scenario, run_directory, report_progress)
            .map(|()| Outcome::default());
    }
    simulate_with_officer(scenario, options, run_directory, None, report_progress)
}

/// Equals [`simulate`], with the edits of `officer`.
pub fn simulate_with_officer(
    scenario: &Scenario,
    options: Options,
    run_directory: &Path,
    officer: Option<Rc<RefCell<dyn Officer>>>,
    report_progress: impl FnMut(u32),
) -> anyhow::Result<Outcome> {
    let mut simulation = Simulation::create(scenario, options, run_directory)
        .with_context(|| format!("cannot write to {}", run_directory.display()))?;
    simulation.officer = officer;
    simulation.run_scenario(report_progress)
}

/// Equals [`simulate`], with `track_lists` in place of the lists of the scenario's sensors.
///
/// Each key is a radar and a step. The checker has no truth for the tracks of such a run.
pub fn replay_track_lists(
    scenario: &Scenario,
    track_lists: BTreeMap<(NodeId, u32), TrackList>,
    run_directory: &Path,
) -> anyhow::Result<Outcome> {
    let mut simulation = Simulation::create(scenario, Options::default(), run_directory)?;
    simulation.environment.replayed_lists = track_lists;
    simulation.run_scenario(drop)
}

impl Simulation {
    fn run_scenario(mut self, mut report_progress: impl FnMut(u32)) -> anyhow::Result<Outcome> {
        for cycle_count in 1..=self.environment.scenario.duration_s {
            self.run_until(to_instant(cycle_count.into()))?;
            report_progress(cycle_count);
        }
        let hosts = self.scheduler.get_hosts().iter();
        self.outcome.statuses = hosts.filter_map(|h| h.get_status(self.now)).collect();
        self.heal_and_settle()?;
        self.event_log.flush()?;
        self.outcome.slowest_events = find_slowest_events(self.scheduler.get_hosts());
        Ok(self.outcome)
    }

    fn create(scenario: &Scenario, options: Options, run_directory: &Path) -> anyhow::Result<Self> {
        let network = Network::new(scenario);
        prepare_run_directory(run_directory)?;
        scenario.save(run_directory)?;
        Manifest::new(Mode::Simulated, options.clustering, FIRST_CYCLE).write(run_directory)?;
        let nodes = (network.get_nodes().iter())
            .map(|node| NodeListEntry { id: node.id, role: node.role, pid: None, api: None })
            .collect();
        NodeList { first_cycle: FIRST_CYCLE, nodes }.write(run_directory)?;

        let mut simulation = Self {
            now: Instant(0),
            scheduler: Scheduler::new(
                network.get_nodes().iter().map(|&n| Host::new(n, scenario)).collect(),
            ),
            environment: Environment {
                scenario: scenario.clone(),
                options,
                network,
                link_faults: LinkFaults::default(),
                world: World::new(scenario),
                replayed_lists: BTreeMap::new(),
                channel_table: SharedChannel::count_table_words(scenario)
                    .map(|word_count| (0..word_count).map(|_| AtomicU64::new(0)).collect()),
                lookahead: compute_lookahead(scenario),
            },
            clients: Clients::create(run_directory)?,
            faults: scenario.list_faults().into_iter().map(Fault::new).collect(),
            outcome: Outcome::default(),
            timeline: build_timeline(scenario),
            partition_clients: PartitionClients::default(),
            radar_clients: scenario.list_radar_clients(),
            run_directory: run_directory.to_owned(),
            read_probe: ReadProbe::default(),
            officer: None,
            event_log: EventLog::create(run_directory, "simulator")?,
        };
        if let Some(change) = options.backbone_change {
            simulation.timeline.insert((to_instant(change.at_s), Action::ChangeBackbone));
        }
        simulation.schedule_key_change();
        let mut roots = simulation.list_roots();
        for _ in 0..scenario.clients {
            let entry = simulation.clients.start_client(Instant(0), roots.clone(), None);
            simulation.log_entry(entry)?;
            roots.rotate_left(1);
        }
        Ok(simulation)
    }

    /// Handles everything before `end`.
    pub(crate) fn run_until(&mut self, end: Instant) -> anyhow::Result<()> {
        while self.now < end {
            while let Some(&(time, action)) = self.timeline.first()
                && time <= self.now
            {
                self.timeline.pop_first();
                self.perform_action(action)?;
            }
            self.dispatch_notifications()?;
            if self.clients.next_deadline() <= self.now {
                self.clients.poll(self.now, self.now, &mut self.scheduler)?;
            }
            let next_action = self.timeline.first().map_or(Instant::NEVER, |&(time, _)| time);
            let limit = end.min(next_action).min(self.clients.next_deadline());
            self.now = self.scheduler.run_window(limit, &self.environment);
            self.dispatch_notifications()?;
        }
        Ok(())
    }

    pub(crate) fn log_entry(&mut self, entry: Entry) -> anyhow::Result<()> {
        Ok(self.event_log.append(to_unix_time(self.now), entry)?)
    }

    pub(crate) fn start_node(&mut self, node: NodeId) {
        let start = |host: &mut Host| host.start_node(self.now, &self.environment);
        if let Err(error) = self.scheduler.update_host(node, start) {
            self.outcome.problems.push(format!("{error:#}"));
        }
    }

    fn perform_action(&mut self, action: Action) -> anyhow::Result<()> {
        match action {
            Action::BeginStep(step) => self.begin_step(step),
            Action::StartNode(node) => self.start_node(node),
            Action::CopyDisks(index) => self.copy_disks(index),
            Action::SampleRelays(index) => self.sample_relayed_bytes(index),
            Action::EndFault(index) => self.end_fault(index)?,
            Action::StartFault(index) => self.start_fault(index)?,
            Action::UpdatePartitionClients => self.update_partition_clients()?,
            Action::StartRadarClient(index) => {
                let (spec, network) =
                    (self.radar_clients[index].clone(), &self.environment.network);
                let entry = self.clients.start_radar_client(self.now, spec, network);
                self.log_entry(entry)?;
            }
            Action::MoveBoxes => {
                let entries = self.clients.move_boxes(self.now, &self.environment.network);
                entries.into_iter().try_for_each(|entry| self.log_entry(entry))?;
            }
            Action::ProbeReads => self.probe_reads(),
            Action::ChangeBackbone => self.change_backbone(),
            Action::ChangeKey => self.change_key(),
        }
        Ok(())
    }

    fn schedule_key_change(&mut self) {
        let Some(period_s) = self.environment.options.key_change_period_s else { return };
        let time = self.now + Duration::from_secs(period_s.into());
        if time < to_instant(self.environment.scenario.duration_s.into()) {
            self.timeline.insert((time, Action::ChangeKey));
        }
    }

    /// The roots take turns. One that is down loses its command.
    fn change_key(&mut self) {
        let (roots, request_id) = (self.list_roots(), self.now.0);
        let period_s = self.environment.options.key_change_period_s.unwrap_or(1);
        let root = roots[(self.now.0 / 1_000_000 / u64::from(period_s)) as usize % roots.len()];
        let (revoked_units, duration_s) = (Vec::new(), DEFAULT_KEY_CHANGE_S);
        let edit = Edit::Fleet(FleetEdit::ChangeKey { revoked_units, duration_s, is_forced: true });
        let event = HostEvent::Input(HostInput::Edit { request_id, edit: Box::new(edit) });
        self.scheduler.update_host(root, |host| host.schedule_event(self.now, event));
        self.schedule_key_change();
    }

    fn change_backbone(&mut self) {
        let Some(change) = self.environment.options.backbone_change else { return };
        for root in self.list_roots() {
            self.scheduler.update_host(root, |host| {
                *host.links.get_transceiver(Interface::Backbone) =
                    Transceiver::new_backbone(&change.config);
            });
        }
    }

    fn begin_step(&mut self, step: u32) {
        let now = self.now;
        self.environment.network.advance_to(step);
        self.environment.world.advance();
        self.scheduler.update_hosts(|host| {
            if step > 0 {
                let entries = host.links.take_usage(FIRST_CYCLE + u64::from(step - 1));
                entries.into_iter().for_each(|entry| host.log_entry(now, entry));
            }
            host.links.update_reach(&self.environment.network);
            host.schedule_event(now + FEED_DELAY, HostEvent::Scan);
            if self.environment.world.get_receivers().contains(&host.spec.id) {
                let delay = Duration::from_secs_f64(TRANSMISSION_DELAY_S);
                host.schedule_event(now + delay, HostEvent::Reception);
            }
        });
        self.timeline.insert((to_instant(f64::from(step + 1)), Action::BeginStep(step + 1)));
        if step < self.environment.scenario.duration_s {
            self.timeline.insert((now, Action::UpdatePartitionClients));
            self.timeline.insert((now, Action::MoveBoxes));
        }
    }

    fn update_partition_clients(&mut self) -> anyhow::Result<()> {
        let radars = self.partition_clients.update(
            &self.environment.network,
            &self.environment.link_faults,
            |node| self.scheduler.get_host(node).is_running(),
            |node| list_active_actions(&self.faults, node).any(|a| a == FaultAction::DiskFull),
        );
        let radars = [radars, self.environment.options.client_radar.as_slice()].concat();
        let entries = self.clients.set_partition_clients(self.now, &radars);
        entries.into_iter().try_for_each(|entry| self.log_entry(entry))
    }

    fn probe_reads(&mut self) {
        let request_id = self.read_probe.begin_read(self.clients.global_cycles.last().copied());
        for node in self.list_roots() {
            let event = HostEvent::Input(HostInput::Read { request_id });
            self.scheduler.update_host(node, |host| host.schedule_event(self.now, event));
        }
        self.timeline.insert((self.now + READ_PROBE_INTERVAL, Action::ProbeReads));
    }

    fn submit_edits(&mut self, node: NodeId, picture: &Arc<Picture>) {
        let Some(officer) = &self.officer else { return };
        for (request_id, edit) in officer.borrow_mut().handle_picture(node, picture) {
            let event = HostEvent::Input(HostInput::Edit { request_id, edit: Box::new(edit) });
            self.scheduler.update_host(node, |host| host.schedule_event(self.now, event));
        }
    }

    fn list_roots(&self) -> Vec<NodeId> {
        let nodes = self.environment.network.get_nodes().iter();
        nodes.take_while(|node| node.role == Role::Root).map(|node| node.id).collect()
    }

    fn dispatch_notifications(&mut self) -> anyhow::Result<()> {
        for (time, node, notification) in self.scheduler.take_notifications() {
            let describe =
                |problem| format!("at {:.3} s, node {node} {problem}", time.0 as f64 / 1e6);
            match notification {
                Notification::Entry(entry) => {
                    if matches!(entry, Entry::NodeDied { is_crash: true, .. }) {
                        self.outcome.problems.push(describe("panicked".to_owned()));
                    }
                    self.event_log.append(to_unix_time(time), entry)?;
                }
                Notification::Picture(publication) => {
                    self.submit_edits(node, &publication.picture);
                    self.clients.publish_picture(time, node, *publication);
                    self.clients.poll(time, self.now, &mut self.scheduler)?;
                }
                Notification::ReadReady { request_id } => {
                    let answer = self.clients.get_newest_picture(node);
                    let violation = self.read_probe.check_answer(request_id, answer);
                    self.outcome.problems.extend(violation.map(describe));
                }
                Notification::EditFinished { request_id, result } => {
                    if let Some(officer) = &self.officer {
                        officer.borrow_mut().handle_result(request_id, result);
                    }
                }
                Notification::MergeJob(bytes) => {
                    let path = self.run_directory.join(format!("merge-{node}.jobs"));
                    let mut file = File::options().create(true).append(true).open(path)?;
                    file.write_all(&(bytes.len() as u32).to_le_bytes())?;
                    file.write_all(&bytes)?;
                }
                Notification::Disconnected => self.clients.disconnect_server(time, node),
            }
        }
        Ok(())
    }
}

fn compute_lookahead(scenario: &Scenario) -> Duration {
    if scenario.radio.channel != ChannelModel::Separate {
        return MIN_LOOKAHEAD;
    }
    let mut delay = Transceiver::new_radio(&scenario.radio).get_min_delay();
    if scenario.backbone.enabled {
        delay = delay.min(Transceiver::new_backbone(&scenario.backbone).get_min_delay());
    }
    delay.max(MIN_LOOKAHEAD)
}

fn build_timeline(scenario: &Scenario) -> BTreeSet<(Instant, Action)> {
    let mut timeline = BTreeSet::from([(Instant(0), Action::BeginStep(0))]);
    let nodes = scenario.list_nodes().into_iter();
    timeline.extend(nodes.map(|node| (to_instant(node.start_s), Action::StartNode(node.id))));
    for (index, client) in scenario.list_radar_clients().iter().enumerate() {
        if client.start_s < scenario.duration_s.into() {
            timeline.insert((to_instant(client.start_s), Action::StartRadarClient(index)));
        }
    }
    if scenario.stress.is_some_and(|stress| stress.probes_reads) {
        timeline.insert((Instant(0), Action::ProbeReads));
    }
    for fault in scenario.list_faults() {
        let (start, index) = (to_instant(fault.start_s), fault.index);
        timeline.insert((start, Action::StartFault(index)));
        if let Some(end_s) = fault.end_s {
            timeline.insert((to_instant(end_s).max(Instant(start.0 + 1)), Action::EndFault(index)));
        }
        if fault.action == (FaultAction::Kill { disk: DiskState::Old }) {
            let copy_s = fault.start_s - DiskState::OLD_COPY_AGE_S;
            timeline.insert((to_instant(copy_s), Action::CopyDisks(index)));
        }
        if fault.select == Some(Selector::BusiestRelay) {
            timeline.insert((to_instant(fault.start_s - 1.0), Action::SampleRelays(index)));
        }
    }
    timeline
}
