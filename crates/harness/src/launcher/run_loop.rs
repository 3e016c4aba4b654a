//! The state of a running launcher, and the loop that follows its schedule.

use trackmesh_runtime::clock;
use trackmesh_verify::recording::Entry;

use super::{
    clients::Clients, faults::FaultDriver, interrupt::Interrupt, peers::PeerExchange,
    processes::Supervisor, progress::Progress, reports::ReportBoard, settle,
};
use crate::{event_sink::EventSink, plan::Plan, schedule::Schedule};

/// The launcher does its periodic work at this time into each cycle: after the nodes have
/// reported, and before the generator and the nodes read the schedule for the next cycle.
const PLANNING_PHASE_S: f64 = 0.82;
/// The longest sleep of the launcher.
const TICK_S: f64 = 0.1;
/// The clients stay for this long after the end, for the tracks that the last pictures lacked.
const CLIENT_LINGER_S: f64 = 3.0;

pub(super) struct Launcher {
    pub(super) plan: Plan,
    pub(super) schedule: Schedule,
    /// Whether the run has a `--start-time`, by which another launcher can resume it.
    pub(super) is_resumable: bool,
    pub(super) events: EventSink,
    pub(super) supervisor: Supervisor,
    pub(super) reports: ReportBoard,
    pub(super) peers: PeerExchange,
    pub(super) has_reported_clock_offset: bool,
    pub(super) faults: FaultDriver,
    pub(super) clients: Clients,
    pub(super) progress: Progress,
    /// When the faults heal.
    pub(super) end_s: f64,
    /// The step whose planning phase is next.
    pub(super) planning_step: u32,
    pub(super) interrupt: Interrupt,
}

impl Launcher {
    pub(super) fn is_interrupted(&self) -> bool {
        self.interrupt.is_requested()
    }

    pub(super) fn run_until(
        &mut self,
        mut is_done: impl FnMut(&Self, f64) -> bool,
    ) -> anyhow::Result<()> {
        loop {
            self.interrupt.acknowledge_signal();
            let time_s = self.schedule.read_time_s();
            self.supervisor.apply_schedule(&self.schedule, time_s)?;
            for fault in self.faults.log_changes(&self.schedule, time_s, &self.events) {
                self.progress.narrate_fault(&fault, time_s);
            }
            if time_s < self.end_s {
                self.clients.radar_clients.update_clients(time_s)?;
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
            self.schedule.write(&self.plan.get_schedule_file(), self.is_resumable)?;
        }
        self.supervisor.copy_old_disks(self.faults.list_old_disk_kills(step))?;
        if f64::from(step) < self.end_s {
            let radars = self.faults.select_partition_radars(&self.schedule, next_step);
            self.clients.set_partition_radars(radars)?;
            self.progress.show_step(step, self.clients.take_newest_picture(), &reports);
        }
        Ok(())
    }

    pub(super) fn finish_recording(&mut self) -> anyhow::Result<()> {
        // The processes read the schedule at each boundary, so an early end must be one.
        let early_end_s = (self.schedule.read_time_s() + 1.0 - PLANNING_PHASE_S).ceil().max(1.0);
        if early_end_s < self.end_s {
            self.end_s = early_end_s;
            self.schedule.faults.retain(|fault| fault.start_s < early_end_s);
            for fault in &mut self.schedule.faults {
                fault.end_s = fault.end_s.min(early_end_s);
            }
            self.schedule.write(&self.plan.get_schedule_file(), self.is_resumable)?;
            self.progress.print_line("Interrupted. Press Ctrl-C again to skip the check.");
        }
        self.events.append_entry_at(self.schedule.to_unix_time(self.end_s), Entry::RunEnded);
        self.progress.print_line("Healing every fault, and waiting for the replicas to settle.");
        self.run_until(|launcher, time_s| time_s >= launcher.end_s + CLIENT_LINGER_S)?;
        self.clients.stop_clients()?;

        let last_time = self.schedule.to_unix_time(self.end_s + CLIENT_LINGER_S);
        let readers = settle::start_read_back(
            &self.plan,
            &self.events,
            &self.supervisor,
            self.is_interrupted(),
            last_time,
        )?;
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
