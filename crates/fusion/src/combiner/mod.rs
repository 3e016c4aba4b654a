//! A head's step: fuses the confirmed sources of each label, and tests each against the others.
//!
//! A head changes no binding and keeps nothing from one cycle to the next. A source that is
//! tentative or does not fit goes to the root with its own estimate. New sources go there as one
//! proposal if nothing else is near them, and otherwise singly.

mod batch;
mod entries;
mod headings;
mod proposals;

use std::collections::BTreeMap;

use trackmesh_types::{ClusterReport, Cycle, RadarReport};

use self::batch::Batch;
use crate::BiasStatistics;

/// The number of cycles that can be open at once.
const MAX_OPEN_CYCLES: usize = 4;

/// Merges radar reports into cluster reports.
#[derive(Default)]
pub struct Combiner {
    batches: BTreeMap<Cycle, Batch>,
    /// The buffers of the last closed cycle. New ones would grow by copying, and fault on each page.
    spare_batch: Option<Batch>,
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
        let create_batch = || Batch::new(report.origin, self.spare_batch.take());
        self.batches.entry(cycle).or_insert_with(create_batch).add_report(report);
    }

    /// Returns what the root still needs of `cycle`, or `None` if that is nothing.
    ///
    /// The first call covers every track so far. Later calls leave out the confirmed sources that fit
    /// a label that has been sent. No local track enters two estimates, so the root can fuse them.
    pub fn flush(&mut self, cycle: Cycle) -> Option<ClusterReport> {
        let mut report = self.flush_labelled(cycle)?;
        report.tracks.extend(self.batches.get_mut(&cycle)?.take_proposals());
        (!report.tracks.is_empty()).then_some(report)
    }

    /// Like `flush`, but keeps the new sources for a later `flush`. The report may be empty.
    pub fn flush_labelled(&mut self, cycle: Cycle) -> Option<ClusterReport> {
        let batch = self.batches.get_mut(&cycle)?;
        Some(ClusterReport { cycle, origin: batch.origin, tracks: batch.take_tracks() })
    }

    /// Closes `cycle` and all earlier ones, and returns the statistics for the root's `BiasSolver`.
    ///
    /// The result is empty in three cycles of four once the biases have converged.
    pub fn take_bias_statistics(&mut self, cycle: Cycle) -> Vec<BiasStatistics> {
        let batch = self.batches.remove(&cycle);
        self.batches.retain(|&key, _| key > cycle);
        batch
            .map_or_else(Vec::new, |batch| self.spare_batch.insert(batch).compute_statistics(cycle))
    }
}
