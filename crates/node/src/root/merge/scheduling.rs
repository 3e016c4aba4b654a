//! Chooses the tasks of each job of the root merge, and takes in their outcomes.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use trackmesh_fusion::{SinkLoad, TransponderReply};
use trackmesh_types::{Cycle, Instant, NetworkTotals, Picture, Scope};

use super::{
    Merge, Requester,
    closing::{
        MAJOR_OUTAGE_TIME, MAX_CLOSING_TIME, compute_closing_time, compute_regular_deadline,
        is_nearly_complete,
    },
    job::{Job, Outcome, Task},
    maintenance::compute_maintenance_time,
};
use crate::{Evaluation, Event, Stage, context::Context, message::SyncReply};

/// A new merge gives the other replicas this long to pass on the reports that they have kept.
const START_DELAY: Duration = Duration::from_millis(30);
/// An urgent first picture closes this long after the start of the merge, at the latest.
const URGENT_CLOSING_TIME: Duration = Duration::from_millis(150);
/// For this long after a picture, the work that follows it waits for the queued tasks.
const MAX_MAINTENANCE_POSTPONEMENT: Duration = Duration::from_millis(500);
/// After a longer close, that work also waits for the requests that wait for the picture.
const MAX_FAST_CLOSE_DURATION: Duration = Duration::from_millis(150);
/// Radars ask for labels just after the latest closing time. If the picture is not saved by then,
/// their requests wait up to this long for it, or its labels would leave a whole cycle later.
const MAX_REQUEST_HOLD: Duration = Duration::from_millis(450);
const MIN_HOLD_GAP: Duration = Duration::from_millis(20);
/// A picture with more new tracks than this can take over a second to save without a backbone.
const MIN_BURST_TRACK_COUNT: usize = 1000;
const MAX_BURST_REQUEST_HOLD: Duration = Duration::from_millis(1400);
/// The entry, the labels and the repeated sources of such a picture take up to this many more cycles.
const BURST_CYCLES: u64 = 5;
/// The typical arrival time counts as at most this multiple of that of the open cycle.
const MAX_TYPICAL_TIME_RATIO: f64 = 1.25;
/// A busy merge closes a cycle up to this long after its end, and otherwise skips it.
const MAX_OVERRUN: Duration = Duration::from_millis(500);
/// A cycle closes after its queued reports. This long after the last one, a single job does both.
const MAX_CLOSING_INTERVAL: Duration = Duration::from_secs(2);
const HEAD_TIMEOUT_CYCLES: u64 = 2;

/// What a finished job has for other nodes.
#[derive(Default)]
pub struct JobResults {
    pub replies: Vec<(Requester, SyncReply)>,
    pub transponder_replies: Vec<(Requester, TransponderReply)>,
    /// The next picture waits for `Merge::release_picture`.
    pub picture: Option<Arc<Picture>>,
    /// Has prepared `picture` for its annotations.
    pub evaluation: Option<Arc<Evaluation>>,
}

impl Merge {
    pub fn next_deadline(&self, context: &Context) -> Instant {
        let job_deadline = match self.fuser {
            None => Instant::NEVER,
            Some(_) => (self.get_closing_deadline(context))
                .min(self.get_maintenance_deadline())
                .min(self.hold_deadline.unwrap_or(Instant::NEVER)),
        };
        job_deadline.min(self.detours.next_deadline())
    }

    /// Returns the work that is due, unless a job is running.
    pub fn start_job(&mut self, context: &mut Context) -> Option<Job> {
        let fuser = self.fuser.as_mut()?;
        if self.queue.is_overloaded(context.now.monotonic) {
            fuser.record_overload(context.get_cycle());
        }
        let tasks = self.select_tasks(context);
        let mut fuser = self.fuser.take_if(|_| !tasks.is_empty())?;
        self.urgent_ids.take().into_iter().for_each(|ids| fuser.set_urgent_tracks(ids));
        tracing::trace!(task_count = tasks.len(), stages = ?BTreeSet::from_iter(tasks.iter().map(Task::get_stage_name)), "started a job");
        let (merge_id, released_cycle) = (self.id, self.released_cycle);
        let start_time = context.now.monotonic;
        Some(Job {
            merge_id,
            start_time,
            fuser,
            tasks,
            released_cycle,
            outcomes: Vec::new(),
            evaluation: None,
            has_failed: false,
        })
    }

    /// Returns whether a burst of new tracks may overflow the queue of the radio in `cycle`.
    pub fn is_in_burst(&self, cycle: Cycle) -> bool {
        cycle <= self.burst_cycle + BURST_CYCLES
            || (self.progress.new_count > MIN_BURST_TRACK_COUNT && !self.is_blocked)
    }

    pub fn is_origin_of(&self, job: &Job) -> bool {
        self.id == job.merge_id
    }

    pub fn finish_job(&mut self, context: &mut Context, job: Job) -> JobResults {
        (self.progress, self.track_count) = (job.fuser.get_progress(), job.fuser.count_tracks());
        let now = context.now.monotonic;
        let (duration, counts) = (now - job.start_time, job.fuser.get_registry().get_work_counts());
        let has_tested = job.outcomes.iter().any(|it| matches!(it, Outcome::Maintained { .. }));
        self.throttle.record_job(duration, counts.row_count, has_tested);
        if let Some(Outcome::Picture(picture)) = job.outcomes.last() {
            self.throttle.record_picture([picture.cycle, context.get_cycle()], counts.bound_count);
            let last_count = std::mem::replace(&mut self.restart_count, counts.restart_count);
            if let track_count @ 1.. = (counts.restart_count - last_count) as u32 {
                context.emit_event(Event::HeadlessTracks { cycle: picture.cycle, track_count });
            }
        }
        self.fuser.insert(job.fuser).set_work_limits(self.throttle.get_limits());
        self.completed_at =
            self.completed_at.or(Some(now)).filter(|_| is_nearly_complete(self.progress));
        if now > job.start_time {
            (self.busy_since, self.busy_until) = (job.start_time, now);
        }
        tracing::trace!(duration = ?(now - job.start_time), progress = ?self.progress, "finished a job");
        let mut results = JobResults { evaluation: job.evaluation, ..JobResults::default() };
        for outcome in job.outcomes {
            match outcome {
                Outcome::Reply(requester, mut reply) => {
                    if self.totals.is_none() {
                        self.update_totals(context, context.get_cycle());
                    }
                    let load = SinkLoad {
                        tile_credit: self.throttle.create_credit(context.get_cycle()),
                        arrival_time: self.get_typical_time(),
                        ..self.backlog.get_load(requester.radar)
                    };
                    reply.totals = self.totals.map(|totals| (totals, load));
                    results.replies.push((requester, *reply));
                }
                Outcome::TransponderReply(requester, reply) => {
                    results.transponder_replies.push((requester, reply))
                }
                Outcome::Maintained { cycle, radars, transponder_losses } => {
                    (self.transponder_losses, self.maintenance_duration) =
                        (transponder_losses, duration);
                    (self.maintenance_deadline, self.last_radars) = (Instant::NEVER, radars);
                    self.finish_cycle(context, cycle);
                }
                Outcome::Picture(picture) => {
                    tracing::debug!(cycle = %picture.cycle, scope = ?picture.scope, track_count = picture.tracks.len(), "built a picture");
                    context.emit_stage(picture.cycle, Stage::RootFused);
                    self.closed_at = job.start_time;
                    self.was_close_slow = now - job.start_time > MAX_FAST_CLOSE_DURATION;
                    let cycle_start = context.get_cycle_start(picture.cycle);
                    // A backlog lengthens that work, and its sources need their deferred rows.
                    let last_duration =
                        Some(self.maintenance_duration).filter(|_| self.backlog.is_empty());
                    let start_time = compute_maintenance_time(
                        job.start_time - cycle_start,
                        self.deferred_times.get_last_time().unwrap_or_default(),
                        last_duration.unwrap_or_default(),
                        self.get_typical_time().unwrap_or_default(),
                    );
                    self.maintenance_deadline = cycle_start.min(job.start_time) + start_time;
                    results.picture = Some(picture);
                }
            }
        }
        results
    }

    fn select_tasks(&mut self, context: &mut Context) -> Vec<Task> {
        if let Some(task) = self.restoration.take() {
            return vec![task];
        }
        self.hold_deadline.take_if(|deadline| context.is_due(*deadline));
        let (cycle, is_holding) = (self.find_open_cycle(context), self.hold_deadline.is_some());
        self.queue.release_reports(cycle);
        let is_due = context.is_due(self.get_closing_deadline(context));
        if is_due && !is_nearly_complete(self.progress) {
            // A late head defers rows whose tracks have no other data.
            self.queue.release_reports(cycle + 1);
        }
        let reply_time = self.hold_ended_at.filter(|_| self.was_close_slow).unwrap_or_default();
        let is_maintenance_overdue = context.is_due(self.get_maintenance_deadline())
            && context.is_due(self.closed_at.max(reply_time) + MAX_MAINTENANCE_POSTPONEMENT);
        let is_overdue = is_due && context.is_due(self.closed_at + MAX_CLOSING_INTERVAL);
        // Replies leave at the end of their job, so they share none with the work after a picture.
        if is_maintenance_overdue && !is_holding && !is_overdue && self.queue.has_requests() {
            return self.queue.take_requests();
        }
        // An urgent picture waits for no report.
        let latest_time = Some(context.get_cycle_start(cycle) + MAX_CLOSING_TIME)
            .filter(|_| self.urgent_cycle.is_none());
        let mut tasks = match latest_time {
            _ if !is_due => self.queue.take_batch(is_holding, Instant::NEVER),
            // Each picture costs the same, so one without its reports would only add to an overload.
            Some(time) if !is_overdue => self.queue.take_batch(is_holding, time),
            _ => Vec::new(),
        };
        let is_closing = is_due && tasks.is_empty();
        self.intake_cycle =
            tasks.iter().filter_map(Task::get_arrival_cycle).fold(self.intake_cycle, Cycle::max);
        if self.queue.is_empty() && tasks.iter().any(|task| matches!(task, Task::Reports { .. })) {
            tasks.push(Task::AssociateEarly);
        }
        if is_maintenance_overdue
            || (tasks.is_empty() && context.is_due(self.get_maintenance_deadline()))
        {
            tasks.push(Task::Maintain(self.next_cycle - 1));
        }
        if is_overdue {
            // A picture without the queued reports would make every track stale, and stale tracks
            // cost the next jobs more than those reports cost this one.
            tasks.extend(self.queue.take_requests());
            tasks.extend(latest_time.into_iter().flat_map(|time| self.queue.take_reports(time)));
        }
        if is_closing {
            // The restoration may have lasted into the next cycle, whose reports are still to come.
            let cycle = self.urgent_cycle.take().unwrap_or(cycle).max(self.next_cycle);
            tracing::debug!(%cycle, progress = ?self.progress, "closing");
            context.emit_stage(cycle, Stage::RootClosed);
            self.deferral_budget.record_closing(self.progress);
            (self.next_cycle, self.is_blocked) = (cycle + 1, true);
            let is_late = context.is_due(context.get_cycle_start(cycle) + MAX_CLOSING_TIME);
            let hold_time = if self.progress.new_count > MIN_BURST_TRACK_COUNT {
                self.burst_cycle = cycle;
                Some(MAX_BURST_REQUEST_HOLD)
            } else {
                is_late.then_some(MAX_REQUEST_HOLD)
            };
            // Requests that have waited for the last picture do not wait for this one too.
            let may_hold =
                self.hold_ended_at.is_none_or(|time| context.is_due(time + MIN_HOLD_GAP));
            self.hold_deadline =
                hold_time.filter(|_| may_hold).map(|time| context.now.monotonic + time);
            tasks.push(Task::Close(cycle));
        }
        tasks
    }

    fn get_maintenance_deadline(&self) -> Instant {
        let hold_deadline = self.hold_deadline.filter(|_| self.was_close_slow);
        self.maintenance_deadline.max(hold_deadline.unwrap_or_default())
    }

    /// Returns the cycle of the next picture. It is the previous one if jobs have delayed its close.
    fn find_open_cycle(&self, context: &Context) -> Cycle {
        let cycle = context.get_cycle();
        let is_overrun = self.next_cycle < cycle
            && self.intake_cycle < cycle
            && self.busy_until >= context.get_cycle_start(cycle - 1) + MAX_CLOSING_TIME
            && !context.is_due(context.get_cycle_start(cycle) + MAX_OVERRUN)
            && (self.intake_cycle + 1 == cycle || self.queue.has_report(cycle - 1));
        if is_overrun { cycle - 1 } else { cycle.max(self.next_cycle) }
    }

    fn get_closing_deadline(&self, context: &Context) -> Instant {
        if self.is_blocked {
            return Instant::NEVER;
        }
        let cycle_start = context.get_cycle_start(self.find_open_cycle(context));
        // One more job before the deadline could be as long as the last, and so miss this cycle too.
        if self.busy_since < cycle_start
            && self.busy_until
                >= (cycle_start + MAX_OVERRUN).max(self.closed_at + MAX_CLOSING_INTERVAL)
        {
            return self.busy_until;
        }
        // `progress` does not count the reports in the queue.
        let is_current = self.queue.is_empty() && self.backlog.is_empty();
        let closing_time = if is_current {
            // After a disturbance, the open cycle is the first to show that tracks are early again.
            let limit = self
                .completed_at
                .map_or(Duration::MAX, |time| (time - cycle_start).mul_f64(MAX_TYPICAL_TIME_RATIO));
            let typical_time = self.get_typical_time().map(|time| time.min(limit));
            compute_closing_time(self.progress, typical_time, self.last_arrival - cycle_start)
        } else {
            MAX_CLOSING_TIME
        };
        // The tracks of a failed head are stale, so `progress` does not count them either.
        let repair_time = self.detours.estimate_completion_time().map(|time| time - cycle_start);
        let closing_time = closing_time.max(repair_time.unwrap_or_default().min(MAJOR_OUTAGE_TIME));
        let deferral_limit = self.get_typical_time().filter(|_| is_current).and_then(|time| {
            let regular_deadline = cycle_start + compute_regular_deadline(time);
            self.deferral_budget.compute_limit(self.progress, regular_deadline)
        });
        let closing_time =
            closing_time.min(deferral_limit.map_or(Duration::MAX, |limit| limit - cycle_start));
        let limit =
            self.urgent_cycle.map_or(Instant::NEVER, |_| self.started + URGENT_CLOSING_TIME);
        // A global merge that has every expected track lacks no report of another replica.
        let is_complete = self.scope == Scope::Global && closing_time.is_zero();
        let start_delay = if is_complete { Duration::ZERO } else { START_DELAY };
        (cycle_start + closing_time).max(self.started + start_delay).min(limit)
    }

    /// Follows the work after the picture of `cycle`.
    fn finish_cycle(&mut self, context: &mut Context, cycle: Cycle) {
        let track_count = (self.arrival_times.count_tracks(cycle - 1)
            + self.deferred_times.count_tracks(cycle - 1)) as u32;
        if track_count > 0 {
            let is_global = self.scope == Scope::Global;
            context.emit_event(Event::RootInput { cycle: cycle - 1, is_global, track_count });
        }
        self.arrival_times.finish_cycles_before(cycle);
        self.deferred_times.finish_cycles_before(cycle);
        self.seen_reports.retain(|id| id.cycle + 2 >= cycle);
        self.heads.retain(|_, (head_cycle, _)| *head_cycle + HEAD_TIMEOUT_CYCLES >= cycle);
        self.fallback_heads.retain(|head| self.heads.contains_key(head));
        self.update_totals(context, cycle);
    }

    fn update_totals(&mut self, context: &Context, cycle: Cycle) {
        // Totals from before every radar could have been heard would make heads retire.
        let is_complete = context.now.monotonic - self.started >= Duration::from_millis(700);
        let fuser = self.fuser.as_ref().filter(|_| is_complete);
        let sink_rate_bit_s = context.mesh.get_sink_rate_bit_s();
        self.backlog =
            fuser.map(|f| f.estimate_backlog(cycle, sink_rate_bit_s)).unwrap_or_default();
        self.throttle.record_backlog(self.backlog.unbound_count);
        // Light radars found no zone while the totals have a head.
        let head_count = (self.heads.len() - self.fallback_heads.len()) as u32;
        let totals = fuser.map(|fuser| NetworkTotals {
            head_count,
            ..fuser.compute_totals(cycle, &self.backlog)
        });
        self.totals = totals.filter(|totals| totals.radar_count > 0);
        self.detours.set_totals(self.totals.unwrap_or_default());
    }
}
