//! A head's step: fuses the confirmed sources of each label, and tests each against the others.
//!
//! A head changes no binding, and needs nothing from an earlier cycle. A source that is
//! tentative or does not fit goes to the root with its own estimate. The new sources of one target
//! go there as one proposal, and singly if their assignment is doubtful.

mod batch;
mod correlation;
mod entries;
mod grouping;
mod headings;
mod job;
mod new_sources;
mod source_errors;

use std::collections::BTreeMap;

use trackmesh_types::{ClusterReport, ClusterTrack, Cycle, GeoPoint, RadarReport, TrackId};

use self::{batch::Batch, source_errors::SourceErrors};
pub use self::{correlation::correlate_tracks, job::Grouping};
use crate::BiasStatistics;

/// The number of cycles that can be open at once.
const MAX_OPEN_CYCLES: usize = 4;
/// A report joins a batch whose origin is within this distance of its own, where lengths shrink by
/// 0.3%. So a radar with a wrong position does not decide the plane of the others.
const MAX_ORIGIN_DISTANCE_M: f64 = 500e3;

/// Merges radar reports into cluster reports.
#[derive(Default)]
pub struct Combiner {
    /// New sources may be proposed for a label, which spares the root a row for each. It is set only while
    /// new tracks are paced, since the root judges a single source better (journal/grouping-at-heads.md).
    pub proposes_labels: bool,
    batches: BTreeMap<Cycle, Vec<Batch>>,
    batch_count: u64,
    /// The buffers of the last closed cycle. New ones would grow by copying, and fault on each page.
    spare_batch: Option<Batch>,
    source_errors: SourceErrors,
}

impl Combiner {
    /// Adds any part of a radar's report. Tracks that were added before are ignored, and are removed
    /// from `report`.
    pub fn add_report(&mut self, report: &mut RadarReport) {
        let cycle = report.cycle;
        if self.batches.len() >= MAX_OPEN_CYCLES && !self.batches.contains_key(&cycle) {
            let farthest = self.batches.keys().copied().max_by_key(|key| key.0.abs_diff(cycle.0));
            self.batches.retain(|&key, _| Some(key) != farthest);
        }
        let batches = self.batches.entry(cycle).or_default();
        let origin = GeoPoint::from(report.origin).to_ecef();
        let is_near = |batch: &Batch| {
            GeoPoint::from(batch.origin).to_ecef().distance_m(origin) < MAX_ORIGIN_DISTANCE_M
        };
        let index = batches.iter().position(is_near).unwrap_or_else(|| {
            self.batch_count += 1;
            batches.push(Batch::new(self.batch_count, report.origin, self.spare_batch.take()));
            batches.len() - 1
        });
        batches[index].add_report(report);
    }

    /// Like `add_report`, for redundant sources that follow the picture. They correct the later cycles.
    pub fn add_deferred_report(&mut self, report: &mut RadarReport) {
        self.add_report(report);
        let batches = self.batches.get_mut(&report.cycle).into_iter().flatten();
        batches.for_each(|batch| batch.has_deferred_sources = true);
    }

    /// Returns what the root still needs of `cycle`, in one plane. Call it until it returns `None`.
    ///
    /// The first call covers every track so far. Later calls leave out the confirmed sources that fit
    /// a label that has been sent. No local track enters two estimates, so the root can fuse them.
    pub fn flush(&mut self, cycle: Cycle) -> Option<ClusterReport> {
        let proposes_labels = self.proposes_labels;
        self.take_report(cycle, |batch, errors| {
            let mut tracks = batch.take_tracks(cycle, errors);
            tracks.extend(batch.take_proposals(cycle, proposes_labels));
            tracks
        })
    }

    /// Like `flush`, but keeps the new sources for a later `flush`.
    pub fn flush_labelled(&mut self, cycle: Cycle) -> Option<ClusterReport> {
        self.take_report(cycle, |batch, errors| batch.take_tracks(cycle, errors))
    }

    /// Returns whether a flush of `cycle` has returned confirmed data that the root uses for `label`.
    /// The row of a single redundant source only tests its binding.
    pub fn is_label_refreshed(&self, cycle: Cycle, label: TrackId) -> bool {
        self.batches.get(&cycle).into_iter().flatten().any(|batch| batch.is_label_refreshed(label))
    }

    /// Takes the new sources of one plane out of the next `flush`, if they and the labels that they
    /// can be proposed for are at least `min_count`, which must be positive.
    pub fn take_grouping(&mut self, cycle: Cycle, min_count: usize) -> Option<Grouping> {
        let mut batches = self.batches.get_mut(&cycle)?.iter_mut();
        batches.find_map(|batch| batch.take_grouping(cycle, self.proposes_labels, min_count))
    }

    /// Returns the report of a `grouping` that has run.
    pub fn finish_grouping(&mut self, grouping: Grouping) -> ClusterReport {
        let Grouping { cycle, origin, batch_number, rows, .. } = grouping;
        let mut batches = self.batches.get_mut(&cycle).into_iter().flatten();
        let tracks = match batches.find(|batch| batch.serial_number == batch_number) {
            Some(batch) => batch.add_proposals(rows),
            None => rows.into_iter().map(|(track, _)| track).collect(),
        };
        ClusterReport { cycle, origin, tracks }
    }

    /// Returns the statistics of `cycle` for the root's `BiasSolver`, once.
    ///
    /// The result is empty in three cycles of four once the biases have converged.
    pub fn compute_bias_statistics(&mut self, cycle: Cycle) -> Vec<BiasStatistics> {
        let batches = self.batches.get_mut(&cycle).into_iter().flatten();
        batches.flat_map(|batch| batch.compute_statistics(cycle)).collect()
    }

    /// Like `compute_bias_statistics`, and closes `cycle` and all earlier ones.
    pub fn take_bias_statistics(&mut self, cycle: Cycle) -> Vec<BiasStatistics> {
        let statistics = self.compute_bias_statistics(cycle);
        let closed =
            self.batches.extract_if(..=cycle, |_, _| true).flat_map(|(_, batches)| batches);
        self.spare_batch = closed.last().or(self.spare_batch.take());
        self.source_errors.finish_cycle(cycle);
        statistics
    }

    /// Returns the report of the first batch of `cycle` for which `take_tracks` returns any.
    fn take_report(
        &mut self,
        cycle: Cycle,
        take_tracks: impl Fn(&mut Batch, &mut SourceErrors) -> Vec<ClusterTrack>,
    ) -> Option<ClusterReport> {
        self.batches.get_mut(&cycle)?.iter_mut().find_map(|batch| {
            let tracks = take_tracks(batch, &mut self.source_errors);
            (!tracks.is_empty()).then_some(ClusterReport { cycle, origin: batch.origin, tracks })
        })
    }
}
