//! Joins the emulator, the faults and the event log beneath the daemon.

use std::sync::Arc;

use trackmesh_archive::DiskFaults;
use trackmesh_node::{Event, Node};
use trackmesh_runtime::{
    clock,
    daemon::{ActivityMeter, Platform},
    link::{Link, ReceivedFrame},
    socket::Descriptors,
};
use trackmesh_scenario::FaultAction;
use trackmesh_sim::{entries::convert_event, load_meter::LoadMeter};
use trackmesh_types::{Frame, Instant, NodeId, NodeStatus, Now, ReplicaState, SendQueue};
use trackmesh_verify::recording::Entry;

use super::{activity::CycleActivity, emulator::Emulator, usage::UsageMeter};
use crate::{
    child_channel::{ChildMessage, NodeReport, send_message},
    event_sink::EventSink,
    priority::RadarPriority,
    schedule::ScheduleReader,
};

const STEP_US: u64 = 1_000_000;
/// Each node does its bookkeeping once in this window of a cycle, when the tracks have left. It
/// does so at a wake-up that it has anyway, or else by a timer in the second half of the window.
const REPORT_WINDOW_US: [u64; 2] = [600_000, 800_000];

pub struct EmulatedPlatform {
    id: NodeId,
    emulator: Emulator,
    schedule: ScheduleReader,
    events: EventSink,
    disk_faults: Arc<DiskFaults>,
    clock_offset_s: f64,
    /// The signal of a kill can be late, whereas the generator stops the lists at its exact time.
    is_killed: bool,
    /// The scenario time until which the faults above hold.
    faults_expiry: Instant,
    /// The monotonic time of the first cycle. Negative if the host booted after it.
    origin_us: i64,
    /// The step whose report is due next.
    report_step: u32,
    relayed_bytes: u64,
    usage_meter: UsageMeter,
    activity: CycleActivity,
    priority: RadarPriority,
    load_meter: LoadMeter,
    /// A failure inside a method of `Link`, which `inspect_node` returns.
    result: anyhow::Result<()>,
}

impl EmulatedPlatform {
    pub fn new(
        id: NodeId,
        emulator: Emulator,
        schedule: ScheduleReader,
        events: EventSink,
        disk_faults: Arc<DiskFaults>,
        activity_meter: ActivityMeter,
    ) -> Self {
        Self {
            id,
            report_step: emulator.get_network().get_step(),
            emulator,
            load_meter: LoadMeter::default(),
            schedule,
            events,
            disk_faults,
            clock_offset_s: 0.0,
            is_killed: false,
            faults_expiry: Instant(0),
            origin_us: 0,
            relayed_bytes: 0,
            usage_meter: UsageMeter::start(),
            activity: CycleActivity::new(activity_meter),
            priority: RadarPriority::read_initial(),
            result: Ok(()),
        }
    }

    fn to_scenario_time(&self, time: Instant) -> Instant {
        Instant(time.0.saturating_add_signed(-self.origin_us))
    }

    fn to_monotonic_time(&self, time: Instant) -> Instant {
        Instant(time.0.saturating_add_signed(self.origin_us))
    }

    /// Applies the faults of `now`, and returns it as scenario time.
    fn update_faults(&mut self, now: Instant) -> Instant {
        if self.to_scenario_time(now) < self.faults_expiry {
            return self.to_scenario_time(now);
        }
        if let Err(error) = self.schedule.reload_schedule() {
            self.result = Err(error);
        }
        let schedule = self.schedule.get_schedule();
        // Hosts agree through their wall clocks, so follow the corrections of this one.
        let clocks = clock::read_clocks();
        let elapsed_us = clocks.wall.0 - schedule.first_cycle.start_time().0;
        self.origin_us = clocks.monotonic.0 as i64 - elapsed_us;
        let time_s = elapsed_us as f64 / 1e6;
        let link_times_s = self.emulator.get_busy_times_s(self.to_scenario_time(now));
        self.activity.start_cycle(clocks.wall.to_cycle(), link_times_s);
        self.emulator.advance_network(time_s as u32);
        self.emulator.link_faults = schedule.build_link_faults(time_s);
        self.clock_offset_s = schedule.get_clock_offset_s(self.id, time_s);
        self.is_killed = schedule.has_active_kill(self.id, time_s);
        let is_disk_full = schedule.has_active_action(self.id, FaultAction::DiskFull, time_s);
        self.disk_faults.set_faults(is_disk_full, schedule.get_sync_delay(self.id, time_s));
        let expiry_s = schedule.find_next_change_s(time_s, time_s.floor() + 1.0);
        self.faults_expiry = Instant((expiry_s * 1e6) as u64);
        self.to_scenario_time(now)
    }

    /// Spreads the timers of the nodes, so that they do not compete for the cores.
    fn get_report_deadline(&self) -> Instant {
        let half_window_us = (REPORT_WINDOW_US[1] - REPORT_WINDOW_US[0]) / 2;
        let stagger_us = u64::from(self.id.0) * 997 % half_window_us;
        Instant(u64::from(self.report_step) * STEP_US + REPORT_WINDOW_US[1] - stagger_us)
    }

    fn report_cycle(&mut self, step: u32, status: &NodeStatus) -> anyhow::Result<()> {
        let (node, usage) = (self.id, self.usage_meter.take_usage());
        let cycle = self.schedule.get_schedule().first_cycle + step.into();
        let (cpu_s, peak_rss_bytes) = (usage.cpu_s, usage.peak_rss_bytes);
        self.events.append_entry(Entry::ProcessUsage { node, cpu_s, peak_rss_bytes });
        self.emulator
            .take_usage(cycle)
            .into_iter()
            .for_each(|entry| self.events.append_entry(entry));
        self.events.flush_events()?;
        self.priority.apply_track_count(status.local_track_count);
        let relayed_bytes = status.counters.get("relayed_bytes").copied().unwrap_or(0);
        let replica_state = status.replica.as_ref().map(|replica| replica.state);
        Ok(send_message(&ChildMessage::Node(NodeReport {
            id: node,
            step,
            is_leader: replica_state == Some(ReplicaState::Leader),
            head_load: status.head_load,
            relayed_bytes: relayed_bytes
                - std::mem::replace(&mut self.relayed_bytes, relayed_bytes),
            run_queue_ms: usage.run_queue_ms,
        }))?)
    }
}

impl Link for EmulatedPlatform {
    fn receive(&mut self, now: Instant, frames: &mut Vec<ReceivedFrame>) {
        let (now, first_index) = (self.update_faults(now), frames.len());
        self.emulator.receive_frames(now, frames);
        for frame in &mut frames[first_index..] {
            frame.arrival = frame.arrival.map(|arrival| self.to_monotonic_time(arrival));
        }
    }

    fn hold_early_frames(&mut self, now: Instant) -> bool {
        let now = self.update_faults(now);
        self.emulator.hold_early_frames(now)
    }

    fn send(&mut self, now: Instant, frame: Frame) {
        let now = self.update_faults(now);
        if !self.is_killed {
            self.emulator.send_frame(now, &frame);
        }
    }

    fn flush_frames(&mut self, _now: Instant) {
        self.emulator.flush_frames();
    }

    fn get_radio_queue(&mut self, now: Instant) -> SendQueue {
        let queue = self.emulator.get_radio_queue(self.to_scenario_time(now));
        SendQueue { last_departure: self.to_monotonic_time(queue.last_departure), ..queue }
    }

    fn set_deferrable_urgent(&mut self, is_urgent: bool) {
        self.emulator.is_deferrable_urgent = is_urgent;
    }

    fn next_deadline(&self) -> Instant {
        self.to_monotonic_time(self.emulator.next_deadline().min(self.get_report_deadline()))
    }

    fn list_descriptors<'a>(&'a self, deadline: Instant, descriptors: &mut Descriptors<'a>) {
        descriptors.extend(self.emulator.list_descriptors(self.to_scenario_time(deadline)));
    }
}

impl Platform for EmulatedPlatform {
    fn read_clocks(&mut self) -> Now {
        let now = clock::read_clocks();
        self.update_faults(now.monotonic);
        Now { wall: now.wall.add_seconds(self.clock_offset_s), ..now }
    }

    fn record_event(&mut self, event: Event) {
        match convert_event(self.id, event, &mut self.load_meter) {
            Some(entry @ Entry::Stage { node, cycle, stage }) => {
                self.events.append_entry(entry);
                let now = self.to_scenario_time(clock::read_monotonic_clock());
                let link_times_s = self.emulator.get_busy_times_s(now);
                if let Some(activity) = self.activity.measure_since(cycle, link_times_s) {
                    self.events.append_entry(Entry::StageActivity { node, cycle, stage, activity });
                }
            }
            Some(entry @ Entry::HeadReportArrived { .. }) => self.events.append_entry(entry),
            // The checker needs every load, also that of a head that is killed in this cycle.
            Some(entry) => self.events.append_and_flush(entry),
            None => {}
        }
    }

    fn inspect_node(&mut self, now: Now, node: &Node) -> anyhow::Result<()> {
        let time_us = self.to_scenario_time(now.monotonic).0;
        if time_us >= u64::from(self.report_step) * STEP_US + REPORT_WINDOW_US[0] {
            let step = ((time_us - REPORT_WINDOW_US[0]) / STEP_US) as u32;
            self.report_step = step + 1;
            self.report_cycle(step, &node.get_brief_status(now))?;
            // Moving the network takes too long for the start of a cycle.
            self.emulator.advance_network(step + 1);
        }
        std::mem::replace(&mut self.result, Ok(()))
    }
}
