//! The launcher: runs one host's share of a scenario from start to read-back.

mod clients;
mod disks;
mod faults;
mod interrupt;
mod peers;
mod processes;
mod progress;
mod reports;
mod settle;
mod setup;
mod tour;
mod tour_zones;

use std::{net::SocketAddrV4, path::PathBuf};

use trackmesh_runtime::clock;
use trackmesh_scenario::Scenario;
use trackmesh_types::{ClusteringPolicy, Cycle};
use trackmesh_verify::recording::Entry;

use self::{
    clients::Clients, faults::FaultDriver, interrupt::Interrupt, peers::PeerExchange,
    processes::Supervisor, progress::Progress, reports::ReportBoard,
};
pub use self::{setup::parse_host, tour::build_tour};
use crate::{event_sink::EventSink, plan::Plan, schedule::Schedule};

/// The launcher does its periodic work at this time into each cycle: after the nodes have
/// reported, and before the generator and the nodes read the schedule for the next cycle.
const PLANNING_PHASE_S: f64 = 0.82;
/// The longest sleep of the launcher.
const TICK_S: f64 = 0.1;
/// The clients stay for this long after the end, for the tracks that the last pictures lacked.
const CLIENT_LINGER_S: f64 = 3.0;

pub struct RunOptions {
    pub scenario: Scenario,
    pub clustering: ClusteringPolicy,
    pub run_directory: PathBuf,
    /// Holds the disks of the replicas. The default is `data` in the run directory.
    pub data_directory: Option<PathBuf>,
    /// Runs until interrupted, and records nothing.
    pub is_endless: bool,
    /// Adds the explanations of the tour to the narration.
    pub is_tour: bool,
    /// The logging options for the command line of each child process.
    pub log_arguments: Vec<String>,
    /// `None` runs every node on loopback.
    pub share: Option<HostShare>,
}

/// This host's part in a run over several hosts. Only `host_index` differs between them.
pub struct HostShare {
    pub hosts: Vec<SocketAddrV4>,
    pub host_index: usize,
    pub first_cycle: Cycle,
    pub key_file: PathBuf,
}

pub struct RunOutcome {
    /// Whether the host was saturated, and a warning if the clocks of the hosts differed.
    pub host_notices: Vec<String>,
}

struct Launcher {
    plan: Plan,
    schedule: Schedule,
    events: EventSink,
    supervisor: Supervisor,
    reports: ReportBoard,
    peers: PeerExchange,
    has_reported_clock_offset: bool,
    faults: FaultDriver,
    clients: Clients,
    progress: Progress,
    /// When the faults heal.
    end_s: f64,
    /// The step whose planning phase is next.
    planning_step: u32,
    interrupt: Interrupt,
}

/// Runs the scenario, heals it, reads the archives back, and stops every process.
///
/// Call this on the main thread: the children die with the thread that started them. The first
/// SIGINT or SIGTERM ends the scenario early, and the second exits at once.
pub fn run_scenario(options: RunOptions) -> anyhow::Result<RunOutcome> {
    trackmesh_runtime::memory::retain_freed_memory();
    let (mut launcher, _locks) = setup::start_run(options, Interrupt::register()?)?;
    launcher.run_until(|launcher, time_s| time_s >= launcher.end_s || launcher.is_interrupted())?;
    if launcher.plan.is_recorded {
        launcher.finish_recording()?;
    }
    launcher.progress.print_line("Stopping the nodes.");
    let mut host_notices = vec![launcher.reports.describe_host_load()];
    host_notices.extend(launcher.peers.describe_clock_offset());
    Ok(RunOutcome { host_notices })
}

impl Launcher {
    fn is_interrupted(&self) -> bool {
        self.interrupt.is_requested()
    }

    fn run_until(&mut self, mut is_done: impl FnMut(&Self, f64) -> bool) -> anyhow::Result<()> {
        loop {
            self.interrupt.acknowledge_signal();
            let time_s = self.schedule.read_time_s();
            self.supervisor.apply_schedule(&self.schedule, time_s)?;
            for fault in self.faults.log_changes(&self.schedule, time_s, &self.events) {
                self.progress.narrate_fault(&fault, time_s);
            }
            self.peers.exchange_status();
            if !self.has_reported_clock_offset
                && let Some(warning) = self.peers.describe_clock_offset()
            {
                self.has_reported_clock_offset = true;
                self.progress.print_line(&warning);
            }
            if time_s >= f64::from(self.planning_step) + PLANNING_PHASE_S {
                let step = (time_s - PLANNING_PHASE_S).floor() as u32;
                self.planning_step = step + 1;
                self.plan_next_step(step)?;
            }
            self.events.flush_events()?;
            if is_done(self, time_s) {
                return Ok(());
            }
            let limit_s = (time_s + TICK_S).min(f64::from(self.planning_step) + PLANNING_PHASE_S);
            let wake_s = self.schedule.find_next_change_s(time_s, limit_s);
            clock::sleep_until(self.schedule.to_unix_time(wake_s + 1e-6));
        }
    }

    fn plan_next_step(&mut self, step: u32) -> anyhow::Result<()> {
        for message in self.supervisor.reap_crashed_nodes()? {
            self.progress.print_line(&message);
        }
        let next_step = step + 1;
        self.peers.publish_reports(step, self.reports.take_reports(step));
        // The reports of other hosts need time to arrive, so all hosts use those of a cycle before.
        let report_step = step.saturating_sub(self.plan.placement.is_multi_host().into());
        let reports = self.peers.collect_reports(report_step);
        if self.faults.choose_nodes(&mut self.schedule, next_step, self.end_s, &reports) {
            self.schedule.write(&self.plan.get_schedule_file())?;
        }
        self.supervisor.copy_old_disks(self.faults.list_old_disk_kills(step))?;
        if f64::from(step) < self.end_s {
            let radars = self.faults.select_partition_radars(&self.schedule, next_step);
            self.clients.set_partition_radars(radars)?;
            self.progress.show_step(step, self.clients.take_newest_picture(), &reports);
        }
        Ok(())
    }

    fn finish_recording(&mut self) -> anyhow::Result<()> {
        // The processes read the schedule at each boundary, so an early end must be one.
        let early_end_s = (self.schedule.read_time_s() + 1.0 - PLANNING_PHASE_S).ceil().max(1.0);
        if early_end_s < self.end_s {
            self.end_s = early_end_s;
            self.schedule.faults.retain(|fault| fault.start_s < early_end_s);
            for fault in &mut self.schedule.faults {
                fault.end_s = fault.end_s.min(early_end_s);
            }
            self.schedule.write(&self.plan.get_schedule_file())?;
            self.progress.print_line("Interrupted. Press Ctrl-C again to skip the check.");
        }
        self.events.append_entry_at(self.schedule.to_unix_time(self.end_s), Entry::RunEnded);
        self.progress.print_line("Healing every fault, and waiting for the replicas to settle.");
        self.run_until(|launcher, time_s| time_s >= launcher.end_s + CLIENT_LINGER_S)?;
        self.clients.stop_clients()?;

        let last_time = self.schedule.to_unix_time(self.end_s + CLIENT_LINGER_S);
        let readers = settle::start_read_back(self, last_time)?;
        self.run_until(|_, _| readers.iter().all(|reader| reader.is_finished()))?;
        for reader in readers {
            if let Ok(Err(error)) = reader.join() {
                self.progress.print_line(&format!("warning: {error:#}"));
            }
        }
        // A replica on another host may still need the local ones to refill its history.
        self.peers.set_settled();
        let deadline_s = self.schedule.read_time_s() + settle::SETTLE_TIMEOUT.as_secs_f64();
        self.run_until(|launcher, time_s| {
            launcher.peers.are_all_settled() || launcher.is_interrupted() || time_s > deadline_s
        })
    }
}
