//! Groups a burst of new sources beside the event loop, which goes on acknowledging frames.

use std::{fmt, time::Duration};

use trackmesh_fusion::{Combiner, Grouping};
use trackmesh_types::{ClusterReport, Cycle, EpochId, Instant};

use crate::{Work, WorkUnit};

/// Fewer new sources and labels take under 5 ms, and leave in one report with the labelled rows.
const MIN_JOB_ITEM_COUNT: usize = 400;
/// The root merge takes no report that is 3 s old. So after a job that has taken longer than this,
/// the head sends its new sources singly for `SINGLES_DURATION`.
const MAX_JOB_DURATION: Duration = Duration::from_millis(1500);
const SINGLES_DURATION: Duration = Duration::from_secs(10);

/// A driver calls `run`, and returns it in `Input::GroupingFinished`.
pub struct GroupingJob {
    /// The epoch of the labels.
    epoch: Option<EpochId>,
    grouping: Box<Grouping>,
    sends_singly: bool,
}

impl fmt::Debug for GroupingJob {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "GroupingJob with {} sources", self.grouping.count_new_sources())
    }
}

impl GroupingJob {
    pub fn run(&mut self) {
        if self.sends_singly { self.grouping.write_singly() } else { self.grouping.run() }
    }

    /// Like `run`, for a driver on virtual time.
    pub fn run_and_count_work(&mut self) -> Work {
        self.run();
        let (source_count, label_count) =
            (self.grouping.count_new_sources(), self.grouping.count_labels());
        // A single source is converted like a label.
        let [source_count, label_count] =
            if self.sends_singly { [0, source_count] } else { [source_count, label_count] };
        Work::from_iter([
            (WorkUnit::GroupedSource, source_count),
            (WorkUnit::GroupedLabel, label_count),
        ])
    }
}

/// Runs one job at a time. Meanwhile the new sources stay in the combiner, so no queue can grow.
#[derive(Default)]
pub struct Grouper {
    /// Of the running job.
    start_time: Option<Instant>,
    sends_singly_until: Instant,
}

impl Grouper {
    pub fn is_running(&self) -> bool {
        self.start_time.is_some()
    }

    /// Returns a job if `cycle` has a burst of new sources, and no job is running.
    pub fn start_job(
        &mut self,
        now: Instant,
        epoch: Option<EpochId>,
        combiner: &mut Combiner,
        cycle: Cycle,
    ) -> Option<GroupingJob> {
        if self.is_running() {
            return None;
        }
        let grouping = Box::new(combiner.take_grouping(cycle, MIN_JOB_ITEM_COUNT)?);
        self.start_time = Some(now);
        Some(GroupingJob { epoch, grouping, sends_singly: now < self.sends_singly_until })
    }

    /// Returns the report of `job`, unless that is of another `epoch`.
    pub fn finish_job(
        &mut self,
        now: Instant,
        epoch: Option<EpochId>,
        combiner: &mut Combiner,
        job: GroupingJob,
    ) -> Option<ClusterReport> {
        if now - self.start_time.take()? > MAX_JOB_DURATION {
            self.sends_singly_until = now + SINGLES_DURATION;
        }
        (job.epoch.is_none() || job.epoch == epoch).then(|| combiner.finish_grouping(*job.grouping))
    }
}
