//! Counts the work of a job, so that a simulator can charge for it without reading a clock.

use std::collections::BTreeMap;

use trackmesh_fusion::{Registry, is_bulk};

use super::job::{Job, Task};

/// An item whose processing takes about constant time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WorkUnit {
    /// Of a head's report: a row with a label, one without, and a new or tentative member.
    LabelledRow,
    UnlabelledRow,
    NumberedMember,
    /// The same in a batch of reports that is taken in on all cores.
    BulkLabelledRow,
    BulkUnlabelledRow,
    BulkNumberedMember,
    /// A local track of a radar that makes a request.
    RequestTrack,
    /// A label that it claims.
    LabelClaim,
    /// At the close of a cycle: any track, an unpublished one, and a newly bound source.
    ClosedTrack,
    ClosedNewTrack,
    ClosedNewSource,
    /// In the work after a picture: any track, a tentative source with an estimate, and any such source.
    MaintainedTrack,
    MovableSource,
    TentativeSource,
    /// A source of a saved picture from which the merge starts.
    RestoredSource,
    /// Of a head's grouping: a new source, and a labelled track that it can be proposed for.
    GroupedSource,
    GroupedLabel,
}

/// The number of items of each kind that a job has processed.
#[derive(Clone, Debug, Default)]
pub struct Work(pub BTreeMap<WorkUnit, usize>);

impl FromIterator<(WorkUnit, usize)> for Work {
    fn from_iter<I: IntoIterator<Item = (WorkUnit, usize)>>(items: I) -> Self {
        Self(items.into_iter().collect())
    }
}

impl Job {
    /// Like `run`, for a driver on virtual time.
    pub fn run_and_count_work(&mut self) -> Work {
        let mut work = Work::default();
        self.run_tasks(|step, registry| {
            step.iter().for_each(|task| work.count_task(task, registry))
        });
        work
    }
}

impl Work {
    /// Call it before `task` runs on `registry`.
    fn count_task(&mut self, task: &Task, registry: &Registry) {
        match task {
            Task::Restore(saved) => {
                let source_counts = saved.tracks.iter().map(|track| track.sources.len());
                self.add_items(WorkUnit::RestoredSource, source_counts.sum());
            }
            Task::Reports { messages, .. } => {
                use WorkUnit::*;
                let reports = Vec::from_iter(messages.iter().map(|message| &message.report));
                let [labelled_unit, unlabelled_unit, member_unit] = match is_bulk(&reports) {
                    true => [BulkLabelledRow, BulkUnlabelledRow, BulkNumberedMember],
                    false => [LabelledRow, UnlabelledRow, NumberedMember],
                };
                let rows = reports.iter().flat_map(|report| &report.tracks);
                let new_row_count = rows.clone().filter(|row| row.label.is_none()).count();
                self.add_items(labelled_unit, rows.clone().count() - new_row_count);
                self.add_items(unlabelled_unit, new_row_count);
                let members = rows.flat_map(|row| &row.members);
                self.add_items(member_unit, members.filter(|m| m.number.is_some()).count());
            }
            Task::Sync { request, .. } => {
                let track_count = request.sensor.map_or(0, |sensor| sensor.track_count as usize);
                self.add_items(WorkUnit::RequestTrack, track_count);
                self.add_items(WorkUnit::LabelClaim, request.claims.len());
            }
            Task::Close(_) => {
                let workload = registry.count_workload();
                self.add_items(WorkUnit::ClosedTrack, workload.track_count);
                self.add_items(WorkUnit::ClosedNewTrack, workload.unpublished_count);
                self.add_items(WorkUnit::ClosedNewSource, workload.new_source_count);
            }
            Task::Maintain(_) => {
                let workload = registry.count_workload();
                self.add_items(WorkUnit::MaintainedTrack, workload.track_count);
                self.add_items(WorkUnit::MovableSource, workload.movable_count);
                self.add_items(WorkUnit::TentativeSource, workload.tentative_count);
            }
            _ => {}
        }
    }

    fn add_items(&mut self, unit: WorkUnit, item_count: usize) {
        *self.0.entry(unit).or_default() += item_count;
    }
}
