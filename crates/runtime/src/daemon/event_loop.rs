//! Sleeps until there is input or a deadline, and passes it to the node.

use std::{
    collections::BTreeMap,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use anyhow::Context;
use nix::{
    errno::Errno,
    poll::{PollFd, PollFlags, ppoll},
};
use smallvec::SmallVec;
use trackmesh_api::{ApiServer, NodeRequest};
use trackmesh_node::{Input, Node, Output, are_users_suspended};
use trackmesh_replication::{AdminResponse, JobKind};
use trackmesh_types::{Author, Authorization, Edit, EditResult, Frame, Instant, Now, UnixTime};

use super::{
    activity::{Activity, ActivityMeter},
    fleet_driver::FleetDriver,
    further_radars::FurtherRadars,
    platform::Platform,
    spool_driver::SpoolDriver,
    worker::{Worker, Workers},
};
use crate::{
    admin::AdminServer,
    clock,
    feed::Feed,
    keys,
    known_errors_file::KnownErrorsFile,
    link::ReceivedFrame,
    radar_state::RadarStateFile,
    request::{Request, RequestQueue},
    roster_report::RosterReport,
    socket::Descriptors,
    status_log::StatusLog,
};

/// A signal that another thread handles does not end the sleep, so this bounds its latency.
const MAX_SLEEP: Duration = Duration::from_secs(1);
/// The wait for the disk at an exit. A write that has not finished was never confirmed.
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);
const TIMEOUT_SLICE: Duration = Duration::from_micros(500);
/// A large log entry has thousands of frames. Jobs start and frames are read between such slices.
const SEND_SLICE: Duration = Duration::from_millis(1);
/// An older deferred frame means that the process was paused. The node must see that as a jump of time,
/// and not relive the pause.
const MAX_DEFERRAL: Duration = Duration::from_millis(1100);
const MAX_DEFERRED_FRAME_COUNT: usize = 256;
/// The deferred beacons are read at this time of a cycle, so the next list does not wait for them.
const BEACON_READ_PHASE_US: i64 = 965_000;

/// Everything that asks the node for something, other than frames and tracks.
pub(super) struct Services {
    pub(super) activity_meter: ActivityMeter,
    pub(super) api: ApiServer,
    pub(super) _admin: Option<AdminServer>,
    pub(super) requests: RequestQueue,
    pub(super) radar_state_file: Option<RadarStateFile>,
    pub(super) known_errors_file: Option<KnownErrorsFile>,
    pub(super) spool: Arc<SpoolDriver>,
    pub(super) fleet: FleetDriver,
    pub(super) key_file: PathBuf,
    pub(super) is_stop_requested: Arc<AtomicBool>,
    pub(super) is_reload_requested: Arc<AtomicBool>,
}

pub(super) struct EventLoop<P> {
    node: Node,
    further_radars: FurtherRadars,
    platform: P,
    feed: Option<Box<dyn Feed>>,
    services: Services,
    workers: Workers,
    /// The newest time that the node has seen. A deferred frame must not turn it back.
    node_time: Instant,
    node_deadline: Instant,
    is_waiting_for_acks: bool,
    feed_deadline: Instant,
    /// The suspension of the monotonic clock as of the last poll of the feed.
    feed_suspension: Duration,
    beacon_deadline: Instant,
    status_log: StatusLog,
    edit_replies: BTreeMap<u64, Box<dyn FnOnce(EditResult)>>,
    last_edit_id: u64,
    /// The cycle of the saved picture whose users the API has, and whether they are suspended.
    access_version: Option<(trackmesh_types::Cycle, bool)>,
    wake_count: u64,
    timeout_count: u64,
}

#[derive(PartialEq, Eq)]
pub(super) enum Exit {
    Stop,
    Restart,
}

#[derive(Default)]
struct Readiness {
    has_requests: bool,
    has_feed_input: bool,
    /// No deadline has passed, and no other descriptor is readable.
    has_only_link_input: bool,
}

impl<P: Platform> EventLoop<P> {
    pub fn new(
        mut node: Node,
        further_radars: FurtherRadars,
        platform: P,
        feed: Option<Box<dyn Feed>>,
        services: Services,
        now: Instant,
    ) -> Self {
        node.delegate_jobs();
        Self {
            node,
            further_radars,
            platform,
            feed_deadline: feed.as_ref().map_or(Instant::NEVER, |feed| feed.next_deadline()),
            feed_suspension: Duration::ZERO,
            feed,
            beacon_deadline: Instant::NEVER,
            workers: Workers::new(
                services.requests.create_sender(),
                services.activity_meter.clone(),
            ),
            services,
            node_time: now,
            node_deadline: now,
            is_waiting_for_acks: false,
            status_log: StatusLog::default(),
            edit_replies: BTreeMap::new(),
            last_edit_id: 0,
            access_version: None,
            wake_count: 0,
            timeout_count: 0,
        }
    }

    pub fn run(mut self) -> anyhow::Result<Exit> {
        // The leader may remember the IDs of the previous start.
        self.last_edit_id = getrandom::u64()?;
        let (meter, mut frames) = (self.services.activity_meter.clone(), Vec::new());
        self.drain_node();
        while !self.services.is_stop_requested.load(Ordering::Relaxed) {
            if self.services.fleet.needs_restart() {
                self.workers.wait_until_idle(Worker::Disk, EXIT_TIMEOUT);
                tracing::info!(
                    "restarting for new keys, or to apply or revert settings from shore"
                );
                return Ok(Exit::Restart);
            }
            let readiness = self.wait_for_input()?;
            self.wake_count += 1;
            if readiness.has_only_link_input
                && self.platform.hold_early_frames(clock::read_monotonic_clock())
            {
                continue;
            }
            meter.measure_task(Activity::Computing, || {
                self.handle_wake_up(readiness, &mut frames)
            })?;
        }
        self.workers.wait_until_idle(Worker::Disk, EXIT_TIMEOUT);
        tracing::info!("stopped by a signal");
        Ok(Exit::Stop)
    }

    fn handle_wake_up(
        &mut self,
        readiness: Readiness,
        frames: &mut Vec<ReceivedFrame>,
    ) -> anyhow::Result<()> {
        let wake_time = clock::read_monotonic_clock();
        self.platform.receive(wake_time, frames);
        let is_feed_due = readiness.has_feed_input || self.feed_deadline <= wake_time;
        let are_beacons_due = self.beacon_deadline <= wake_time;
        if are_beacons_due {
            self.beacon_deadline = Instant::NEVER;
        }
        let has_work = is_feed_due
            || are_beacons_due
            || readiness.has_requests
            || self.node_deadline <= wake_time
            || frames.iter().any(|frame| frame.arrival.is_none() || self.is_waiting_for_acks)
            || frames.len() > MAX_DEFERRED_FRAME_COUNT;
        // A wake-up that concerns only the link leaves the node's code and data out of the
        // caches, whose misses are most of its cost.
        if has_work {
            self.handle_frames(frames);
            if is_feed_due || self.node.get_suspend_duration() != self.feed_suspension {
                self.poll_feed()?;
            }
            self.handle_timeouts(wake_time);
            if readiness.has_requests {
                let requests = self.services.requests.take_requests();
                requests.into_iter().for_each(|request| self.handle_request(request));
            }
            while let Some(input) = self.workers.take_input()? {
                self.handle_input(input);
            }
            if self.services.is_reload_requested.swap(false, Ordering::Relaxed) {
                self.reload_keys();
            }
        }
        self.drive_further_radars();
        self.monitor_absent_members();
        let now = self.platform.read_clocks();
        self.status_log.log_stall(now, now.monotonic - wake_time);
        self.status_log.log_changes(now, &self.node);
        self.store_radar_state();
        if let Some(write_state) = self.services.fleet.prepare_retry(now.monotonic) {
            self.workers.start_task(Worker::Disk, write_state);
        }
        if let Some(input) =
            self.services.fleet.poll_settings(now.monotonic, &self.node, &mut self.workers)
        {
            self.handle_input(input);
        }
        self.platform.inspect_node(now, &self.node)
    }

    /// Sleeps in `ppoll`, which unlike `epoll_wait` takes a timeout below one millisecond.
    fn wait_for_input(&self) -> anyhow::Result<Readiness> {
        let now = clock::read_monotonic_clock();
        let deadline = (self.node_deadline.min(self.feed_deadline).min(self.beacon_deadline))
            .min(self.platform.next_deadline())
            .min(self.further_radars.next_deadline())
            .min(now + MAX_SLEEP);
        let mut descriptors = Descriptors::new();
        descriptors.push(self.services.requests.get_descriptor());
        if let Some(feed) = &self.feed {
            feed.list_descriptors(&mut descriptors);
        }
        let feed_indices = 1..descriptors.len();
        self.platform.list_descriptors(deadline, &mut descriptors);
        let to_entry = |descriptor| PollFd::new(descriptor, PollFlags::POLLIN);
        let mut entries: SmallVec<[_; 8]> = descriptors.into_iter().map(to_entry).collect();
        match ppoll(&mut entries, Some((deadline - now).into()), None) {
            Err(Errno::EINTR) => return Ok(Readiness::default()),
            result => result.context("cannot wait for input")?,
        };
        let is_ready = |entry: &PollFd<'_>| entry.any().unwrap_or(true);
        let has_requests = is_ready(&entries[0]);
        let has_feed_input = entries[feed_indices].iter().any(is_ready);
        let has_only_link_input =
            !(has_requests || has_feed_input) && clock::read_monotonic_clock() < deadline;
        Ok(Readiness { has_requests, has_feed_input, has_only_link_input })
    }

    fn read_clocks(&mut self) -> Now {
        let now = self.platform.read_clocks();
        self.node_time = now.monotonic;
        now
    }

    /// Handles the expired deadlines. After `TIMEOUT_SLICE` it returns to reading frames, because
    /// one that has arrived meanwhile may cancel a timeout or need an acknowledgement.
    fn handle_timeouts(&mut self, wake_time: Instant) {
        let mut now = wake_time;
        loop {
            if self.node_deadline <= now {
                self.timeout_count += 1;
                self.handle_input(Input::Timeout);
            }
            now = clock::read_monotonic_clock();
            if self.node_deadline > now || now > wake_time + TIMEOUT_SLICE {
                return;
            }
        }
    }

    fn poll_feed(&mut self) -> anyhow::Result<()> {
        let Some(feed) = &mut self.feed else { return Ok(()) };
        let now = self.platform.read_clocks();
        feed.set_clock_error(self.node.get_clock_error_s(now));
        // The feed sees a suspension of the monotonic clock as a pause.
        self.feed_suspension = self.node.get_suspend_duration();
        let monotonic = now.monotonic + self.feed_suspension;
        let inputs = feed.poll_inputs(Now { monotonic, ..now }, self.node.get_network_time(now));
        self.feed_deadline = now.monotonic + (feed.next_deadline() - monotonic);
        for (id, input) in feed.take_further_inputs() {
            if !self.further_radars.has_radar(id) {
                self.node.handle_input(now, Input::HostedRadar(id));
            }
            self.further_radars.handle_input(now, self.node.get_stored_cycle(), id, input)?;
        }
        if !inputs.is_empty() {
            inputs.into_iter().for_each(|input| self.handle_input(input));
            let now = self.platform.read_clocks();
            let phase_us = now.wall.0 - now.wall.to_cycle().start_time().0;
            self.beacon_deadline = now.monotonic
                + Duration::from_micros((BEACON_READ_PHASE_US - phase_us).max(0) as u64);
        }
        Ok(())
    }

    fn monitor_absent_members(&mut self) {
        if let Some(replica) = self.node.replica_mut() {
            let closed = self.platform.list_closed_ports(&replica.list_absent_members());
            closed.into_iter().for_each(|node| replica.record_closed_port(node));
        }
    }

    /// Exchanges frames with the further radars until they have none.
    fn drive_further_radars(&mut self) {
        while let frames = self.further_radars.poll_frames(self.platform.read_clocks())
            && !frames.is_empty()
        {
            for Frame { interface, bytes, .. } in frames {
                self.handle_input(Input::Frame { interface, bytes: &bytes });
            }
        }
        for input in std::mem::take(&mut self.further_radars.spool_inputs) {
            self.handle_output(Output::Spool(input));
        }
    }

    /// Drains the node once, so that one acknowledgement can cover several frames.
    fn handle_frames(&mut self, frames: &mut Vec<ReceivedFrame>) {
        if !frames.is_empty() {
            frames.drain(..).for_each(|frame| self.handle_frame(frame));
            self.drain_node();
        }
    }

    fn handle_frame(&mut self, frame: ReceivedFrame) {
        let now = self.platform.read_clocks();
        let arrival = frame.arrival.filter(|&arrival| now.monotonic - arrival <= MAX_DEFERRAL);
        self.node_time = arrival.unwrap_or(now.monotonic).max(self.node_time);
        let deferral_us = (now.monotonic - self.node_time).as_micros() as i64;
        let now = Now { monotonic: self.node_time, wall: UnixTime(now.wall.0 - deferral_us) };
        let ReceivedFrame { interface, bytes, .. } = frame;
        self.node.handle_input(now, Input::Frame { interface, bytes: &bytes });
    }

    fn handle_input(&mut self, input: Input<'_>) {
        let now = self.read_clocks();
        self.node.handle_input(now, input);
        self.drain_node();
    }

    fn drain_node(&mut self) {
        let has_unsent_frames = self.send_frames();
        self.platform.flush_frames(self.node_time);
        self.update_access_state();
        while let Some(output) = self.node.poll_output() {
            self.handle_output(output);
        }
        // The timeout continues the sending.
        self.node_deadline =
            if has_unsent_frames { self.node_time } else { self.node.next_deadline() };
        self.is_waiting_for_acks = self.node.is_waiting_for_acks();
        self.platform.set_deferrable_urgent(self.is_waiting_for_acks);
    }

    fn update_access_state(&mut self) {
        let Some(replica) = self.node.replica_mut() else { return };
        let Some(saved) = replica.get_newest_saved() else { return };
        let version @ (cycle, is_suspended) = (saved.cycle, are_users_suspended(replica));
        if self.access_version.replace(version) != Some(version) {
            self.services.api.set_access_state(
                cycle,
                saved.root_state.access.clone(),
                is_suspended,
            );
        }
    }

    fn handle_output(&mut self, output: Output) {
        match output {
            Output::Picture(publication) => {
                let encoding = self.node.replica_mut().and_then(|r| r.get_newest_encoding());
                self.services.api.publish_picture(publication, encoding);
            }
            Output::ReadReady { request_id } => self.services.api.confirm_read(request_id),
            Output::ReadArchivedChanges { after, picture } => {
                self.services.api.read_archived_changes(after, picture);
            }
            Output::EditFinished { request_id, result } => {
                if let Some(reply) = self.edit_replies.remove(&request_id) {
                    reply(result);
                }
            }
            Output::CrewAnswer(answer) => self.services.api.record_crew_answer(answer),
            Output::Evaluation(evaluation) => {
                // A follower that is behind skips the evaluations that it no longer needs.
                let evaluation = Arc::downgrade(&evaluation);
                self.workers.start_guarded_task(Worker::Evaluation, move |guard| {
                    evaluation.upgrade()?.run_guarded(guard);
                    None
                })
            }
            Output::Job(mut job) => self.workers.start_guarded_task(Worker::Merge, |guard| {
                job.run_guarded(guard);
                Some(Input::JobFinished(job))
            }),
            Output::GroupingJob(mut job) => self.workers.start_task(Worker::Grouping, || {
                job.run();
                Some(Input::GroupingFinished(job))
            }),
            Output::ReplicaJob(job) => {
                let worker = match job.get_kind() {
                    JobKind::Disk => Worker::Disk,
                    JobKind::Codec => Worker::Codec,
                };
                self.workers.start_task(worker, || Some(Input::ReplicaJobFinished(job.run())));
            }
            Output::Spool(input) => {
                if let Some(task) = self.services.spool.prepare_task(input) {
                    self.workers.start_task(Worker::Spool, task);
                }
            }
            Output::Sealing(sealing) => {
                self.further_radars.set_sealing(self.platform.read_clocks(), sealing)
            }
            Output::StoreFleetState(state) => {
                self.workers.start_task(Worker::Disk, self.services.fleet.prepare_write(state))
            }
            Output::Event(event) => self.platform.record_event(event),
        }
    }

    /// Returns whether `SEND_SLICE` has ended before the last frame.
    fn send_frames(&mut self) -> bool {
        let mut now = self.read_clocks();
        let deadline = now.monotonic + SEND_SLICE;
        while now.monotonic < deadline {
            let queue = self.platform.get_radio_queue(now.monotonic);
            let Some(frame) = self.node.poll_transmit(now, queue) else { return false };
            if self.further_radars.deliver_frame(now, &frame) {
                self.platform.send(clock::read_monotonic_clock(), frame);
            }
            now = self.read_clocks();
        }
        true
    }

    fn handle_request(&mut self, request: Request) {
        let now = self.read_clocks();
        match request {
            Request::Api(NodeRequest::Subscribe { area, after }) => {
                self.handle_input(Input::Subscribe { area, after });
            }
            Request::Api(NodeRequest::Read { request_id, area }) => {
                self.handle_input(Input::Read { request_id, area });
            }
            Request::Api(NodeRequest::ArchivedChanges { after, log }) => {
                self.handle_input(Input::ArchivedChanges { after, log });
            }
            Request::Api(NodeRequest::CrewChanges(changes)) => {
                self.handle_input(Input::CrewChanges(changes));
            }
            Request::Api(NodeRequest::Status(reply)) => {
                let mut status = self.node.get_status(now);
                status.counters.insert("wake_ups".into(), self.wake_count);
                status.counters.insert("timeouts".into(), self.timeout_count);
                status.counters.insert("panics".into(), self.workers.get_panic_count());
                status.spool = self.services.spool.get_status();
                reply.send_status(status);
            }
            Request::Roster(reply) => {
                if let Some(replica) = self.node.replica_mut() {
                    let _ = reply.send(RosterReport::from_replica(replica, now.monotonic));
                }
            }
            Request::Api(NodeRequest::Edit(author, authorization, edit, reply)) => {
                self.submit_edit(author, authorization, edit, |result| reply.send_result(result));
            }
            Request::Edit(author, edit, reply) => {
                // The operator may have disconnected.
                self.submit_edit(author, None, edit, move |result| drop(reply.send(result)));
            }
            Request::Admin(request, deadline, reply) => {
                if clock::read_monotonic_clock() < deadline
                    && let Some(replica) = self.node.replica_mut()
                {
                    let mut response = replica.handle_admin(now.monotonic, request);
                    if let AdminResponse::Accepted(status) = &mut response {
                        self.services.spool.extend_group_status(status);
                    }
                    // The operator may have disconnected.
                    let _ = reply.send(response);
                }
                self.handle_input(Input::Timeout);
            }
        }
    }

    fn submit_edit(
        &mut self,
        author: Author,
        authorization: Option<Authorization>,
        edit: Edit,
        reply: impl FnOnce(EditResult) + 'static,
    ) {
        self.last_edit_id = self.last_edit_id.wrapping_add(1);
        self.edit_replies.insert(self.last_edit_id, Box::new(reply));
        let request_id = self.last_edit_id;
        self.handle_input(Input::Edit { request_id, author, authorization, edit });
    }

    fn store_radar_state(&mut self) {
        let radars = self.further_radars.list_stored_errors(&self.node);
        let file = self.services.known_errors_file.as_mut();
        if let Some(write_file) = file.and_then(|file| file.prepare_write(radars)) {
            self.workers.start_task(Worker::Disk, move || {
                write_file();
                None
            });
        }
        let (file, cycle) = (&mut self.services.radar_state_file, self.node.get_stored_cycle());
        if let Some(write_file) = file.as_mut().and_then(|file| file.prepare_write(cycle)) {
            self.workers.start_task(Worker::Disk, move || {
                write_file();
                None
            });
        }
    }

    fn reload_keys(&mut self) {
        let key_file = self.services.key_file.clone();
        let check_credentials = self.services.fleet.prepare_credential_check();
        self.workers.start_task(Worker::Disk, move || {
            let keys = keys::read_key_file(&key_file)
                .and_then(|keys| check_credentials().map(|()| keys))
                .inspect_err(|error| tracing::error!("keeping the previous keys: {error:#}"))
                .ok()?;
            tracing::info!(has_secondary_key = keys.secondary.is_some(), "reloaded the keys");
            Some(Input::SetKeys(keys))
        });
    }
}
