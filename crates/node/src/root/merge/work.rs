//! Counts the work of a job, so that a simulator can charge for it without reading a clock.

use std::collections::BTreeMap;

use trackmesh_fusion::{MIN_PARALLEL_REQUEST_COUNT, Registry, is_bulk};
use trackmesh_types::Cycle;

use super::job::{Fuser, Job, Outcome, Task, split_into_steps};
use crate::panic_guard::run_unguarded;

/// An item whose processing takes about constant time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WorkUnit {
    /// Of a head's report: a row, and a new or tentative member.
    Row,
    NumberedMember,
    /// The same in a batch of reports that is taken in on all cores.
    BulkRow,
    BulkNumberedMember,
    /// In either case: a row that can change bindings, and a source that it binds.
    SerialRow,
    BoundSource,
    /// An absence in a report.
    Absence,
    /// A local track of a radar that makes a request, and the same in a batch that uses all cores.
    RequestTrack,
    BulkRequestTrack,
    /// A label that it claims.
    LabelClaim,
    /// At the close of a cycle: any track, an unpublished one, and a stale one.
    ClosedTrack,
    ClosedNewTrack,
    ClosedStaleTrack,
    /// In the work after a picture: any track, and a tentative source.
    MaintainedTrack,
    TentativeSource,
    /// Of an association problem: a movable element, and any element.
    AssociatedRow,
    AssociatedElement,
    /// A source whose responsibility is assessed.
    AssessedSource,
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
        for step in split_into_steps(std::mem::take(&mut self.tasks)) {
            self.outcomes.extend(work.run_step(&mut self.fuser, step, self.released_cycle));
        }
        self.prepare_annotations(&run_unguarded);
        work
    }
}

impl Work {
    /// Like `Fuser::run_step`, and adds the work of `step`.
    pub(super) fn run_step(
        &mut self,
        fuser: &mut Fuser,
        step: Vec<Task>,
        released_cycle: Cycle,
    ) -> Vec<Outcome> {
        let start = fuser.get_registry().get_work_counts();
        step.iter().for_each(|task| self.count_task(task, step.len(), fuser.get_registry()));
        let outcomes = fuser.run_step(step, released_cycle);
        let end = fuser.get_registry().get_work_counts();
        for (unit, start_count, end_count) in [
            (WorkUnit::SerialRow, start.serial_row_count, end.serial_row_count),
            (WorkUnit::BoundSource, start.bound_count, end.bound_count),
            (WorkUnit::AssociatedRow, start.row_count, end.row_count),
            (WorkUnit::AssociatedElement, start.element_count, end.element_count),
            (WorkUnit::AssessedSource, start.assessed_count, end.assessed_count),
            (WorkUnit::ClosedStaleTrack, start.stale_count, end.stale_count),
        ] {
            // A restoration resets the counts.
            self.add_items(unit, end_count.saturating_sub(start_count));
        }
        outcomes
    }

    /// Call it before `task` runs on `registry`, in a step of `task_count` tasks.
    fn count_task(&mut self, task: &Task, task_count: usize, registry: &Registry) {
        match task {
            Task::Restore(saved) => {
                let source_counts = saved.tracks.iter().map(|track| track.sources.len());
                self.add_items(WorkUnit::RestoredSource, source_counts.sum());
            }
            Task::Reports { messages, .. } => {
                use WorkUnit::*;
                let reports = Vec::from_iter(messages.iter().map(|message| &message.report));
                let [row_unit, member_unit] = match is_bulk(&reports) {
                    true => [BulkRow, BulkNumberedMember],
                    false => [Row, NumberedMember],
                };
                let rows = reports.iter().flat_map(|report| &report.tracks);
                self.add_items(row_unit, rows.clone().count());
                let members = rows.flat_map(|row| &row.members);
                self.add_items(member_unit, members.filter(|m| m.number.is_some()).count());
                self.add_items(Absence, messages.iter().map(|m| m.absences.len()).sum());
            }
            Task::Sync { request, .. } => {
                let track_count = request.sensor.map_or(0, |sensor| sensor.track_count as usize);
                match task_count < MIN_PARALLEL_REQUEST_COUNT {
                    true => self.add_items(WorkUnit::RequestTrack, track_count),
                    false => self.add_items(WorkUnit::BulkRequestTrack, track_count),
                }
                self.add_items(WorkUnit::LabelClaim, request.claims.len());
            }
            Task::Close(_) => {
                let workload = registry.count_workload();
                self.add_items(WorkUnit::ClosedTrack, workload.track_count);
                self.add_items(WorkUnit::ClosedNewTrack, workload.unpublished_count);
            }
            Task::Maintain(_) => {
                let workload = registry.count_workload();
                self.add_items(WorkUnit::MaintainedTrack, workload.track_count);
                self.add_items(WorkUnit::TentativeSource, workload.tentative_count);
            }
            _ => {}
        }
    }

    fn add_items(&mut self, unit: WorkUnit, item_count: usize) {
        *self.0.entry(unit).or_default() += item_count;
    }
}
