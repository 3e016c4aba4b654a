//! Groups a burst of new sources beside the event loop, which goes on acknowledging frames.

use std::fmt;

use trackmesh_fusion::{Combiner, Grouping};
use trackmesh_types::{ClusterReport, Cycle, EpochId};

use crate::{Output, Work, WorkUnit, context::Context};

/// Fewer new sources and labels take under 5 ms, and leave in one report with the labelled rows.
const MIN_JOB_ITEM_COUNT: usize = 400;

/// A driver calls `run`, and returns it in `Input::GroupingFinished`.
pub struct GroupingJob {
    /// The epoch of the labels.
    epoch: Option<EpochId>,
    grouping: Box<Grouping>,
}

impl fmt::Debug for GroupingJob {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "GroupingJob with {} sources", self.grouping.count_new_sources())
    }
}

impl GroupingJob {
    pub fn run(&mut self) {
        self.grouping.run();
    }

    /// Like `run`, for a driver on virtual time.
    pub fn run_and_count_work(&mut self) -> Work {
        self.run();
        Work::from_iter([
            (WorkUnit::GroupedSource, self.grouping.count_new_sources()),
            (WorkUnit::GroupedLabel, self.grouping.count_labels()),
        ])
    }
}

/// Runs one job at a time. Meanwhile the new sources stay in the combiner, so no queue can grow.
#[derive(Default)]
pub struct Grouper {
    /// The cycle of the running job.
    pub running_cycle: Option<Cycle>,
}

impl Grouper {
    /// Starts a job if `cycle` has a burst of new sources, and no job is running.
    pub fn start_job(&mut self, context: &mut Context, combiner: &mut Combiner, cycle: Cycle) {
        if self.running_cycle.is_none()
            && let Some(grouping) = combiner.take_grouping(cycle, MIN_JOB_ITEM_COUNT)
        {
            let job = GroupingJob { epoch: context.mesh.get_epoch(), grouping: Box::new(grouping) };
            context.outputs.push_back(Output::GroupingJob(job));
            self.running_cycle = Some(cycle);
        }
    }

    /// Returns the report of `job`, unless the node has changed its epoch since.
    pub fn finish_job(
        &mut self,
        context: &Context,
        combiner: &mut Combiner,
        job: GroupingJob,
    ) -> Option<ClusterReport> {
        let cycle = self.running_cycle.take();
        let is_current = job.epoch.is_none_or(|epoch| Some(epoch) == context.mesh.get_epoch());
        (cycle.is_some() && is_current).then(|| combiner.finish_grouping(*job.grouping))
    }
}
