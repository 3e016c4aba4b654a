//! A head's step: groups the local tracks of one cycle by target, and fuses each group.
//!
//! Labelled tracks are fused by label as they arrive. A flush then evicts the members that do not
//! fit, and assigns the tracks without a group. An assignment is only a `Claim`, because a head may
//! see just a part of a group. The root decides, and it alone repairs wrong associations.

mod align;
mod associate;
mod batch;
mod convert;
mod index;
mod outliers;
mod output;

use std::collections::BTreeMap;

use trackmesh_types::{ClusterReport, Cycle, RadarReport};

use self::{batch::Batch, output::ClaimHistory};
use crate::{
    BiasStatistics,
    bias::{BiasAccumulator, are_statistics_due},
    neighbours::{find_neighbours, to_member_scale},
};

/// The number of cycles that can be open at once.
const MAX_OPEN_CYCLES: usize = 4;
/// The weight in the bias statistics of a group whose members may belong to a neighbour. Such
/// groups confirm whatever bias the radars have applied.
const CONTESTED_WEIGHT: f64 = 0.05;
/// A group is contested within this distance of another, measured with the errors of single members.
const CONTEST_GATE: f64 = 30.0;
/// How long the head remembers a claim that no report has renewed.
const MEMORY_CYCLES: u64 = 4;

/// Merges radar reports into cluster reports. Its state is soft: losing it costs no identity.
#[derive(Default)]
pub struct Combiner {
    batches: BTreeMap<Cycle, Batch>,
    claim_history: ClaimHistory,
}

impl Combiner {
    pub fn new() -> Self {
        Self::default()
    }

    /// Adds any part of a radar's report. Tracks that were added before are ignored.
    pub fn add_report(&mut self, report: RadarReport) {
        let cycle = report.cycle;
        if self.batches.len() >= MAX_OPEN_CYCLES && !self.batches.contains_key(&cycle) {
            let farthest = self.batches.keys().copied().max_by_key(|key| key.0.abs_diff(cycle.0));
            self.batches.retain(|&key, _| Some(key) != farthest);
        }
        self.batches.entry(cycle).or_insert_with(|| Batch::new(report.origin)).add_report(report);
    }

    /// Associates the tracks of `cycle` so far, and in a crowd first aligns uncalibrated radars with
    /// each other, which takes about four times as long. Call it only before the first `flush`.
    pub fn align_radars(&mut self, cycle: Cycle) {
        if let Some(batch) = self.batches.get_mut(&cycle) {
            outliers::evict_outliers(batch);
            align::assign_aligned_tracks(batch);
        }
    }

    /// Returns what the root still needs of `cycle`, or `None` if that is nothing.
    ///
    /// The first call covers every track so far. Later calls return new labels, new claims and new
    /// targets. No local track enters two estimates, so the root can fuse the results.
    pub fn flush(&mut self, cycle: Cycle) -> Option<ClusterReport> {
        let batch = self.batches.get_mut(&cycle).filter(|batch| batch.has_unsent_tracks)?;
        batch.has_unsent_tracks = false;
        outliers::evict_outliers(batch);
        associate::assign_free_tracks(batch);
        self.claim_history.remove_older_than(cycle - MEMORY_CYCLES);
        let report = output::write_report(batch, &mut self.claim_history, cycle);
        (!report.tracks.is_empty()).then_some(report)
    }

    /// Closes `cycle` and all earlier ones, and returns the statistics for the root's `BiasSolver`.
    ///
    /// The result is empty in three cycles of four once the biases have converged.
    pub fn take_bias_statistics(&mut self, cycle: Cycle) -> Vec<BiasStatistics> {
        let batch = self.batches.remove(&cycle);
        self.batches.retain(|&key, _| key > cycle);
        let Some(batch) = batch else { return Vec::new() };
        let mut accumulators: Vec<BiasAccumulator> = batch
            .radars
            .iter()
            .map(|radar| BiasAccumulator::new(radar.reporter.radar, radar.bias, radar.position_m))
            .collect();
        let groups =
            batch.groups.iter().zip(&batch.group_estimates).zip(compute_bias_weights(&batch));
        for ((group, fused), weight) in groups.filter(|((group, _), _)| group.members.len() >= 2) {
            for &index in &group.members {
                let member = batch.get_estimate(index);
                accumulators[usize::from(index.radar)].add_track(member, fused, weight);
            }
        }
        if !are_statistics_due(cycle, &accumulators) {
            return Vec::new();
        }
        accumulators.iter().filter_map(BiasAccumulator::to_statistics).collect()
    }
}

/// Returns the weight of each group of `batch` in the bias statistics.
fn compute_bias_weights(batch: &Batch) -> Vec<f64> {
    let estimates: Vec<_> = (batch.groups.iter().zip(&batch.group_estimates))
        .map(|(group, fused)| to_member_scale(fused, group.members.len()))
        .collect();
    let mut weights = vec![1.0; estimates.len()];
    for index in find_neighbours(&estimates, CONTEST_GATE).into_iter().flat_map(|pair| pair.indexes)
    {
        weights[index] = CONTESTED_WEIGHT;
    }
    weights
}
