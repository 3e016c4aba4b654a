//! Carries the marks, zones and alarms from each picture to the next.
//!
//! The annotations of a global picture are those of its predecessor in the log after three steps:
//!
//! 1. The evaluation of the predecessor raises alarms. It depends on that saved picture alone, so
//!    every replica computes the same, and does so between two pictures.
//! 2. The marks follow the merges and ends of the new picture, which also records the zones that its
//!    tracks have entered since the predecessor.
//! 3. The officers' edits are applied.

mod alarms;
mod alerts;
mod distress;
mod edit;
mod late_alarms;
mod marks;
mod merged_marks;
mod partition_drops;
mod returns;
#[cfg(test)]
mod tests;
mod zones;

use std::{
    fmt,
    sync::{Arc, OnceLock},
    time::Duration,
};

use trackmesh_types::{Annotations, Cycle, Instant, Picture, Scope};

pub use self::edit::{apply_annotation_edit, find_survivor, mark_absent_track};
pub use self::late_alarms::{find_late_alarms, raise_late_alarms};
pub use self::returns::{
    list_unchanged_sources, move_lost_mark, record_reference, select_main_holder,
};
use self::{alerts::AlertState, partition_drops::PartitionDrops};
use crate::panic_guard::{PanicGuard, run_unguarded};

/// The clients of a picture have the processor for this long before its evaluation starts.
const EVALUATION_DELAY: Duration = Duration::from_millis(100);

/// The alarms that one saved picture raises. The job that builds the next picture needs the result, and
/// computes it unless a driver has called `run_guarded`.
pub struct Evaluation {
    picture: Arc<Picture>,
    /// With the episodes of the alerts.
    result: OnceLock<(Annotations, AlertState)>,
}

impl fmt::Debug for Evaluation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Evaluation of cycle {}", self.picture.cycle)
    }
}

impl Evaluation {
    pub fn new(picture: Arc<Picture>) -> Self {
        Self { picture, result: OnceLock::new() }
    }

    pub(super) fn get_cycle(&self) -> Cycle {
        self.picture.cycle
    }

    pub fn run(&self) -> &Annotations {
        &self.compute_result(&run_unguarded).0
    }

    /// Like `run`. A step that panics has no effect, and the other steps still raise their alarms.
    pub fn run_guarded(&self, guard: PanicGuard) {
        self.compute_result(guard);
    }

    fn compute_result(&self, guard: PanicGuard) -> &(Annotations, AlertState) {
        self.result.get_or_init(|| {
            let (picture, mut annotations) = (&*self.picture, self.picture.annotations.clone());
            let mut run_step = |step: &mut dyn FnMut(&mut Annotations, &Picture)| {
                let mut changed = annotations.clone();
                if guard(&mut || step(&mut changed, picture)) {
                    annotations = changed;
                }
            };
            let mut episodes = AlertState::default();
            run_step(&mut returns::move_returned_marks);
            run_step(&mut alarms::follow_merges);
            run_step(&mut distress::detect_distress_signals);
            run_step(&mut zones::detect_entries);
            run_step(&mut marks::detect_stale_tracks);
            run_step(&mut |changed, picture| episodes = alerts::detect_alerts(changed, picture));
            run_step(&mut |changed, _| alarms::limit_alarms(changed));
            (annotations, episodes)
        })
    }

    /// Gives `picture`, which follows the evaluated one in the log, its annotations. It has its
    /// corrections from the root merge.
    pub fn continue_annotations(&self, picture: &mut Picture) {
        self.prepare_successor(picture, &run_unguarded);
        self.complete_successor(picture);
    }

    /// The part of `continue_annotations` whose time grows with the tracks and the zones.
    pub(super) fn prepare_successor(&self, picture: &mut Picture, guard: PanicGuard) {
        let annotations = &self.compute_result(guard).0;
        guard(&mut || zones::record_crossings(annotations, &self.picture, picture));
    }

    /// Follows `prepare_successor`, once `picture` has its time.
    pub(super) fn complete_successor(&self, picture: &mut Picture) {
        let (mut annotations, episodes) = self.compute_result(&run_unguarded).clone();
        // Until `link_picture`, `previous_cycle` is past the cycles of a clock step.
        let skipped_count =
            picture.previous_cycle.map_or(0, |it| it.cycles_since(self.picture.cycle));
        episodes.write(&mut picture.root_state, skipped_count);
        if annotations.corrections != picture.annotations.corrections {
            annotations.corrections = picture.annotations.corrections.clone();
            annotations.advance_revision(picture.cycle);
        }
        merged_marks::separate_marks(&mut annotations, &self.picture, picture);
        merged_marks::record_merged_marks(&annotations, &self.picture, picture);
        marks::follow_tracks(&mut annotations, &self.picture, picture);
        picture.annotations = annotations;
        marks::record_skipped_cycles(&self.picture, picture);
        returns::record_addresses(&self.picture, picture);
        edit::record_merges(&self.picture, picture);
    }
}

#[derive(Default)]
pub struct AnnotationKeeper {
    /// The newest that this node has saved or pulled, without the occupants.
    newest: Annotations,
    /// The last saved cycle that is known to hold `newest`.
    newest_cycle: Cycle,
    /// `newest` with the distress alarms of the partial pictures since the last global one.
    unsaved: Option<Annotations>,
    drops: PartitionDrops,
    /// Of the newest saved picture, if it has annotations.
    evaluation: Option<Arc<Evaluation>>,
    start_time: Option<Instant>,
}

impl AnnotationKeeper {
    pub fn next_deadline(&self) -> Instant {
        self.start_time.unwrap_or(Instant::NEVER)
    }

    /// A higher revision is not always newer, since a restore can abandon its history.
    pub fn record_annotations(&mut self, Picture { annotations, scope, cycle, .. }: &Picture) {
        let cycle = if *scope == Scope::Global { *cycle } else { annotations.get_revision_cycle() };
        if (cycle, annotations.revision) > (self.newest_cycle, self.newest.revision) {
            self.unsaved.take_if(|_| annotations.revision != self.newest.revision);
            self.newest = Annotations { occupants: Default::default(), ..annotations.clone() };
            // The root of a partition has raised the others.
            if annotations.alarms.last().is_some_and(|alarm| alarm.id > annotations.revision) {
                self.newest.alarms.retain_records(|alarm| alarm.id <= annotations.revision);
            }
            self.newest_cycle = cycle;
        }
    }

    pub fn get_saved_revision_cycle(&self) -> Cycle {
        self.newest.get_revision_cycle()
    }

    /// Gives a `picture` that this node has built as a partition root the distress alarms of all
    /// areas, for the nodes that fetch only some. Its revision remains the saved one.
    pub fn add_partition_alarms(&mut self, picture: &mut Arc<Picture>) {
        let alarms = self.add_unsaved_alarms(picture, distress::detect_distress_signals).alarms;
        if picture.annotations.alarms != alarms {
            let annotations = &mut Arc::make_mut(picture).annotations;
            // The encoding omits the annotations of revision 0.
            (annotations.alarms, annotations.revision) = (alarms, annotations.revision.max(1));
        }
    }

    /// Takes a picture that is about to be published. The root of a partition may know older
    /// annotations than this node, or none.
    pub fn update_picture(&mut self, picture: &mut Arc<Picture>) {
        self.record_annotations(picture);
        self.drops.record_picture(picture, &self.newest);
        if picture.scope == Scope::Global {
            self.unsaved = None;
            return;
        }
        let annotations = self.add_unsaved_alarms(picture, distress::follow_partition_alarms);
        if picture.annotations != annotations {
            Arc::make_mut(picture).annotations = annotations;
        }
    }

    /// Returns the annotations of the partial `picture`. Only distress raises alarms in it.
    fn add_unsaved_alarms(
        &mut self,
        picture: &Picture,
        update_alarms: fn(&mut Annotations, &Picture),
    ) -> Annotations {
        let mut annotations = self.unsaved.take().unwrap_or_else(|| self.newest.clone());
        let old_revision = annotations.revision;
        annotations.skip_saved_revisions(picture.cycle);
        let unchanged_revision = annotations.revision;
        let corrections = self.drops.select_corrections(picture, &self.newest);
        if annotations.corrections != corrections {
            annotations.corrections = corrections;
            annotations.advance_revision(picture.cycle);
        }
        alarms::follow_merges(&mut annotations, picture);
        update_alarms(&mut annotations, picture);
        alarms::limit_alarms(&mut annotations);
        if annotations.revision == unchanged_revision {
            annotations.revision = old_revision;
        }
        self.unsaved.insert(annotations).clone()
    }

    /// Takes a picture that this node has saved, or built as a partition root.
    pub fn schedule_evaluation(&mut self, now: Instant, picture: &Arc<Picture>) {
        let is_needed = picture.scope == Scope::Global && picture.annotations.revision > 0;
        self.evaluation = is_needed.then(|| Arc::new(Evaluation::new(picture.clone())));
        self.start_time = is_needed.then_some(now + EVALUATION_DELAY);
    }

    pub fn take_due_evaluation(&mut self, now: Instant) -> Option<Arc<Evaluation>> {
        self.start_time.take_if(|start_time| now >= *start_time)?;
        self.evaluation.clone()
    }

    /// Returns the evaluation of the saved picture `base`, which may already have run.
    pub fn get_evaluation(&self, base: Arc<Picture>) -> Arc<Evaluation> {
        let known = self.evaluation.clone().filter(|known| known.picture.cycle == base.cycle);
        known.unwrap_or_else(|| Arc::new(Evaluation::new(base)))
    }

    /// `base` is the last picture in the log of this replica. A partial picture shows the newest
    /// known marks and alarms, because it can save neither an alarm nor an acknowledgement.
    pub fn complete_picture(&self, picture: &mut Picture, base: Option<Arc<Picture>>) {
        if picture.scope != Scope::Global {
            picture.annotations = Annotations::default();
            let corrections = self.drops.select_corrections(picture, &self.newest);
            picture.annotations = Annotations { corrections, ..self.newest.clone() };
        } else if let Some(base) = base {
            self.get_evaluation(base).continue_annotations(picture);
        }
    }
}
