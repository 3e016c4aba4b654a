//! The root merge as a role: the pipeline that the root leader and a partition root share.

mod closing;
mod deferral;
pub mod detours;
pub mod failures;
mod job;
mod maintenance;
mod queue;
mod queue_order;
mod replay;
mod scheduling;
pub mod standby;
mod throttle;
mod work;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use trackmesh_fusion::{Backlog, Progress, SyncRequest, TransponderReport};
use trackmesh_types::{
    Annotations, Cycle, HeadStatus, Instant, NetworkTotals, NodeId, Picture, RadarStatus, Scope,
    Table, TrackCorrection, TrackId, TransponderLoss,
};
use trackmesh_wire::{ClusterMessage, MessageId};

use self::{
    job::{Fuser, FuserConfig, Task},
    queue::TaskQueue,
    throttle::Throttle,
};
pub use self::{
    job::{Job, Requester},
    replay::{RecordedTask, Replay, ReplayOutput},
    work::{Work, WorkUnit},
};
use crate::{arrivals::ArrivalTimes, context::Context, message::HeadSummary};

/// The share of a cycle's tracks whose arrival time the deadlines follow.
const ARRIVAL_SHARE: f64 = 0.98;
/// Sending a picture to the replicas takes at most about this long on a busy host.
const STEP_TIME_PER_TRACK: Duration = Duration::from_nanos(1000);
/// The timeouts of the replicas follow the longest step, so this bounds the time of a failover.
const MAX_STEP_TIME: Duration = Duration::from_millis(150);
/// Fewer arriving tracks than this share of the missing ones do not postpone the closing.
const MIN_PROGRESS_SHARE: f64 = 0.03;
/// Later in a cycle the network is overloaded, and a resend would only add to that.
const MAX_RESEND_TIME: Duration = Duration::from_millis(600);
/// The tracks of an older saved picture are not shown without new data.
const MAX_URGENT_GAP_CYCLES: u64 = 4;
/// A new partition root takes no detours of a cycle that began longer before its start.
const MAX_DETOUR_AGE: Duration = Duration::from_millis(300);
/// With fewer tracks, the deferred rows and their association delay a picture by under a millisecond.
const MIN_HOLDING_TRACK_COUNT: usize = 5000;
/// On a busy radio, a new merge has the routes and the bases of all heads after this time.
const TAKEOVER_TIME: Duration = Duration::from_secs(5);
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(120);

pub struct Merge {
    id: u64,
    scope: Scope,
    /// `None` while a job has it.
    fuser: Option<Box<Fuser>>,
    /// As of the last job.
    progress: Progress,
    track_count: usize,
    last_radars: Vec<RadarStatus>,
    transponder_losses: Vec<TransponderLoss>,
    /// The task of the first job.
    restoration: Option<Task>,
    queue: TaskQueue,
    started: Instant,
    /// The cycle of the first picture, if that must not wait for the reports.
    urgent_cycle: Option<Cycle>,
    /// The earliest cycle that the next picture can have.
    next_cycle: Cycle,
    /// The newest picture that clients may see. Later IDs are not disclosed to radars either.
    released_cycle: Cycle,
    /// A picture waits to be released.
    is_blocked: bool,
    /// Of the rows that a picture waits for, and of those that follow it.
    arrival_times: ArrivalTimes,
    deferred_times: ArrivalTimes,
    /// The typical arrival time that this node measured as a follower.
    inherited_arrival_time: Option<Duration>,
    deferral_budget: deferral::DeferralBudget,
    last_arrival: Instant,
    /// The tracks that have arrived since `last_arrival`.
    unnoticed_count: usize,
    /// A report can reach the root tier through two replicas.
    seen_reports: BTreeSet<MessageId>,
    closed_at: Instant,
    /// The last close took so long that the work after it would delay its labels by a cycle.
    was_close_slow: bool,
    /// When the last job that took any time has started, and ended.
    busy_since: Instant,
    busy_until: Instant,
    /// The newest arrival cycle of a report in a job. No earlier cycle can be closed.
    intake_cycle: Cycle,
    /// Since when nearly all tracks of the open cycle have arrived.
    completed_at: Option<Instant>,
    /// Set while sync requests wait for the release of the picture.
    hold_deadline: Option<Instant>,
    /// When a release last ended that wait.
    hold_ended_at: Option<Instant>,
    maintenance_deadline: Instant,
    /// Of the last job with the work after a picture.
    maintenance_duration: Duration,
    heads: BTreeMap<NodeId, (Cycle, HeadStatus)>,
    /// Those of `heads` that no table gives a range.
    fallback_heads: BTreeSet<NodeId>,
    pub detours: detours::Detours,
    totals: Option<NetworkTotals>,
    backlog: Backlog,
    throttle: Throttle,
    /// The watched tracks and those in distress, until the next job takes them.
    urgent_ids: Option<Vec<TrackId>>,
    /// The last picture with very many new tracks.
    burst_cycle: Cycle,
    /// `WorkCounts::restart_count` at the last picture.
    restart_count: usize,
}

impl Merge {
    /// `id` differs from that of every earlier merge of this node.
    pub fn new(
        context: &Context,
        id: u64,
        scope: Scope,
        saved: Option<Arc<Picture>>,
        stale_limit: Duration,
    ) -> Self {
        let saved_cycle = saved.as_ref().map_or(Cycle(0), |picture| picture.cycle);
        // A partition root can be a radar, whose own position may be the wrong one.
        let root_position = context.mesh.get_position().filter(|_| scope == Scope::Global);
        let radio_rate_bit_s = context.mesh.get_radio_rate_bit_s();
        let fuser = Fuser::new(FuserConfig { scope, stale_limit, radio_rate_bit_s, root_position });
        // A partition root that takes over from the global scope has clients without a picture.
        let cycle = context.get_cycle();
        let is_urgent = scope != Scope::Global
            && (1..=MAX_URGENT_GAP_CYCLES).contains(&cycle.cycles_since(saved_cycle));
        let mut detours = match context.mesh.is_replica() {
            true => detours::Detours::new_on_replica(context.mesh.get_radio_rate_bit_s()),
            false => detours::Detours::default(),
        };
        detours.is_partition = scope != Scope::Global;
        Self {
            id,
            scope,
            fuser: Some(Box::new(fuser)),
            progress: Progress::default(),
            track_count: saved.as_ref().map_or(0, |picture| picture.tracks.len()),
            last_radars: Vec::new(),
            restoration: saved.map(Task::Restore),
            transponder_losses: Vec::new(),
            queue: TaskQueue::default(),
            started: context.now.monotonic,
            urgent_cycle: is_urgent.then_some(cycle),
            next_cycle: saved_cycle + 1,
            released_cycle: saved_cycle,
            is_blocked: false,
            arrival_times: ArrivalTimes::new(ARRIVAL_SHARE),
            deferred_times: ArrivalTimes::new(ARRIVAL_SHARE),
            inherited_arrival_time: None,
            deferral_budget: deferral::DeferralBudget::new(saved_cycle > Cycle(0)),
            last_arrival: context.now.monotonic,
            unnoticed_count: 0,
            seen_reports: BTreeSet::new(),
            hold_deadline: None,
            hold_ended_at: None,
            completed_at: None,
            closed_at: context.now.monotonic,
            was_close_slow: false,
            busy_since: Instant(0),
            busy_until: Instant(0),
            intake_cycle: Cycle(0),
            maintenance_deadline: Instant::NEVER,
            maintenance_duration: Duration::ZERO,
            heads: BTreeMap::new(),
            fallback_heads: BTreeSet::new(),
            detours,
            totals: None,
            backlog: Backlog::default(),
            throttle: Throttle::default(),
            urgent_ids: None,
            burst_cycle: Cycle(0),
            restart_count: 0,
        }
    }

    pub fn get_scope(&self) -> Scope {
        self.scope
    }

    /// Returns whether tracks can still be stale from the change of the root that has started this merge.
    pub fn is_new(&self, now: Instant) -> bool {
        now - self.started < TAKEOVER_TIME
    }

    pub fn get_dropped_count(&self) -> u64 {
        self.queue.get_dropped_count()
    }

    pub fn list_heads(&self) -> Vec<HeadStatus> {
        self.heads.values().map(|(_, status)| status.clone()).collect()
    }

    /// Returns those that followed the last picture.
    pub fn list_transponder_losses(&self) -> Vec<TransponderLoss> {
        self.transponder_losses.clone()
    }

    /// While a job runs, returns the statuses that followed the last picture.
    pub fn list_radars(&self, cycle: Cycle) -> Vec<RadarStatus> {
        self.fuser
            .as_ref()
            .map_or_else(|| self.last_radars.clone(), |fuser| fuser.list_radars(cycle))
    }

    /// Returns whether the message `id` is of use and has not come before.
    pub fn admit_report(&mut self, context: &Context, id: MessageId) -> bool {
        context.get_valid_cycles().contains(&id.cycle)
            && id.cycle <= context.get_cycle().max(self.next_cycle)
            && self.seen_reports.insert(id)
    }

    /// Returns whether a radar's report of `cycle` cannot have reached a head of an earlier sink. A
    /// node that is cut off one way takes in reports until shortly before a partition root is elected.
    pub fn admits_detour(&self, context: &Context, cycle: Cycle) -> bool {
        self.scope == Scope::Global
            || self.started - context.get_cycle_start(cycle) <= MAX_DETOUR_AGE
    }

    /// Returns whether a resend of tracks of `cycle` can reach its picture, and if so waits for it.
    pub fn await_resend(&mut self, context: &Context, cycle: Cycle) -> bool {
        let now = context.now.monotonic;
        if cycle < self.next_cycle || now - context.get_cycle_start(cycle) > MAX_RESEND_TIME {
            return false;
        }
        let round_trip = self.get_typical_time().unwrap_or(INITIAL_ROUND_TRIP) / 2;
        self.last_arrival = self.last_arrival.max(now + round_trip.min(INITIAL_ROUND_TRIP));
        true
    }

    pub fn handle_report(&mut self, context: &Context, head: NodeId, message: ClusterMessage) {
        let (now, arrival_cycle) = (context.now.monotonic, context.get_cycle());
        let (cycle, track_count) = (message.report.cycle, message.report.tracks.len());
        let elapsed = now - context.get_cycle_start(cycle);
        // Otherwise the first picture would show this data at an instant before its observation.
        self.urgent_cycle = self.urgent_cycle.map(|urgent_cycle| urgent_cycle.max(cycle));
        let deferred_count = if message.is_deferred { track_count } else { 0 };
        self.arrival_times.record_arrival(cycle, elapsed, track_count - deferred_count);
        self.deferred_times.record_arrival(cycle, elapsed, deferred_count);
        tracing::trace!(%cycle, %head, track_count, self.progress.missing_count, ?elapsed, "report");
        if cycle >= arrival_cycle && !message.is_deferred {
            self.record_progress(now, track_count);
        }
        let delays_picture = message.is_deferred
            && cycle >= self.next_cycle
            && self.track_count >= MIN_HOLDING_TRACK_COUNT
            && self.backlog.is_empty()
            && self.progress.is_predictable();
        match delays_picture {
            true => self.queue.hold_report(now, head, message, arrival_cycle),
            false => self.queue.push_report(now, head, message, arrival_cycle),
        }
    }

    fn get_typical_time(&self) -> Option<Duration> {
        self.arrival_times.get_typical_time().or(self.inherited_arrival_time)
    }

    /// Ignores a trickle, so that a cycle does not wait long for tracks that have been cut off.
    fn record_progress(&mut self, now: Instant, track_count: usize) {
        self.deferral_budget.record_arrival(now, track_count, self.progress);
        self.unnoticed_count += track_count;
        if self.unnoticed_count as f64 > MIN_PROGRESS_SHARE * self.progress.missing_count as f64 {
            (self.last_arrival, self.unnoticed_count) = (self.last_arrival.max(now), 0);
        }
    }

    pub fn handle_sync_request(
        &mut self,
        context: &Context,
        requester: Requester,
        request: SyncRequest,
    ) {
        if context.get_valid_cycles().contains(&request.cycle) {
            let request = Box::new(request);
            self.queue.push_task(context.now.monotonic, Task::Sync { requester, request });
        }
    }

    pub fn handle_transponders(
        &mut self,
        context: &Context,
        requester: Requester,
        report: TransponderReport,
    ) {
        if context.get_valid_cycles().contains(&report.cycle) {
            self.queue.push_task(context.now.monotonic, Task::Transponders(requester, report));
        }
    }

    pub fn handle_summary(&mut self, context: &Context, head: NodeId, summary: HeadSummary) {
        let is_duplicate = self.heads.get(&head).is_some_and(|(cycle, _)| *cycle >= summary.cycle);
        if is_duplicate || !context.get_valid_cycles().contains(&summary.cycle) {
            return;
        }
        self.queue.push_task(context.now.monotonic, Task::BiasStatistics(summary.bias_statistics));
        let region =
            summary.region.or_else(|| self.heads.remove(&head).map(|(_, status)| status.region));
        let status =
            HeadStatus { id: head, load: summary.load, region: region.unwrap_or_default() };
        self.heads.insert(head, (summary.cycle, status));
        match summary.is_fallback {
            true => self.fallback_heads.insert(head),
            false => self.fallback_heads.remove(&head),
        };
    }

    /// Returns how long a picture may keep the node from answering the other replicas.
    pub fn estimate_longest_step(&self) -> Duration {
        (STEP_TIME_PER_TRACK * self.track_count as u32).min(MAX_STEP_TIME)
    }

    /// Takes the annotations of a released picture, which name the tracks that are shed last.
    pub fn record_annotations(&mut self, annotations: &Annotations) {
        let watched =
            annotations.marks.iter().filter(|mark| mark.fields.watched).map(|mark| mark.track);
        let in_distress =
            annotations.alarms.iter().filter(|alarm| alarm.is_ongoing()).map(|alarm| alarm.track);
        self.urgent_ids = Some(watched.chain(in_distress).collect());
    }

    /// Takes the corrections of the picture of the job that has just finished.
    pub fn set_track_corrections(&mut self, records: &Table<Arc<TrackCorrection>>) {
        self.fuser.iter_mut().for_each(|fuser| fuser.set_track_corrections(records.clone()));
    }

    pub fn release_picture(&mut self, now: Instant, cycle: Cycle) {
        self.released_cycle = cycle;
        self.is_blocked &= cycle + 1 < self.next_cycle;
        if self.hold_deadline.take_if(|_| !self.is_blocked).is_some() {
            self.hold_ended_at = Some(now);
        }
    }
}
