//! What a follower keeps ready, so that it closes the cycle in which the leader fails.

use std::{sync::Arc, time::Duration};

use trackmesh_types::{Cycle, Instant, Picture};
use trackmesh_wire::ClusterMessage;

use super::{ARRIVAL_SHARE, Job, Merge, job::Task};
use crate::{arrivals::ArrivalTimes, context::Context};

/// A picture is restored from this time of its cycle on, when the clients have it.
const RESTORATION_PHASE: Duration = Duration::from_millis(350);
/// A picture that is saved late is restored after this time, for the same reason.
const MIN_RESTORATION_DELAY: Duration = Duration::from_millis(100);

pub struct Standby {
    arrival_times: ArrivalTimes,
    /// A merge that has only restored this picture, or is doing so.
    merge: Option<(Arc<Picture>, Merge)>,
    /// When the newest saved picture is to be restored.
    deadline: Instant,
}

impl Default for Standby {
    fn default() -> Self {
        let arrival_times = ArrivalTimes::new(ARRIVAL_SHARE);
        Self { arrival_times, merge: None, deadline: Instant::NEVER }
    }
}

impl Standby {
    pub fn record_report(&mut self, context: &Context, message: &ClusterMessage) {
        let (cycle, current_cycle) = (message.report.cycle, context.get_cycle());
        if cycle == current_cycle {
            let elapsed = context.now.monotonic - context.get_cycle_start(cycle);
            let track_count = if message.is_deferred { 0 } else { message.report.tracks.len() };
            self.arrival_times.record_arrival(cycle, elapsed, track_count);
        }
    }

    /// Call it once in each `cycle`.
    pub fn finish_cycle(&mut self, cycle: Cycle) {
        self.arrival_times.finish_cycles_before(cycle);
    }

    /// Call it when the picture of `cycle` is saved.
    pub fn schedule_restoration(&mut self, context: &Context, cycle: Cycle) {
        let phase_time = context.get_cycle_start(cycle) + RESTORATION_PHASE;
        let now = context.now.monotonic;
        self.deadline = phase_time.clamp(now + MIN_RESTORATION_DELAY, now + RESTORATION_PHASE);
    }

    pub fn next_deadline(&self) -> Instant {
        let is_restoring = self.merge.as_ref().is_some_and(|(_, merge)| merge.fuser.is_none());
        if is_restoring { Instant::NEVER } else { self.deadline }
    }

    /// Returns the job that restores `saved` in `merge`, which is new and starts from it.
    pub fn start_restoration(
        &mut self,
        context: &mut Context,
        saved: Arc<Picture>,
        mut merge: Merge,
    ) -> Option<Job> {
        self.deadline = Instant::NEVER;
        self.pass_fuser(&mut merge);
        let job = merge.start_job(context);
        self.merge = Some((saved, merge));
        job
    }

    /// Discards the merge of the failed `job`. The next saved picture is restored again.
    pub fn discard_merge(&mut self, job: &Job) {
        self.merge.take_if(|(_, merge)| merge.is_origin_of(job));
    }

    pub fn merge_mut(&mut self) -> Option<&mut Merge> {
        self.merge.as_mut().map(|(_, merge)| merge)
    }

    /// Returns the new global `merge`, or the equal one that has already restored its picture.
    pub fn take_over(&mut self, mut merge: Merge) -> Merge {
        self.deadline = Instant::NEVER;
        merge.inherited_arrival_time = self.arrival_times.get_typical_time();
        let Some(Task::Restore(saved)) = &merge.restoration else { return merge };
        let Some((_, standby)) = self.merge.take_if(|(picture, _)| Arc::ptr_eq(picture, saved))
        else {
            self.pass_fuser(&mut merge);
            return merge;
        };
        let Merge { id, fuser, progress, .. } = standby;
        Merge { id, fuser, progress, restoration: None, ..merge }
    }

    /// Lets the restoration of `merge` free the old registry, which takes too long for the event loop.
    fn pass_fuser(&mut self, merge: &mut Merge) {
        if let Some((_, Merge { fuser: Some(fuser), .. })) = self.merge.take() {
            merge.fuser = Some(fuser);
        }
    }
}
