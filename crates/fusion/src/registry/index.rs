//! A spatial index of the tracks, built between cycles so that closing a cycle is quick.

use trackmesh_types::{Cycle, Estimate, TrackId};

use super::Registry;
use crate::{CovarianceExt, Grid, compute_distance_squared};

/// Tracks up to this age are in the grid. Older ones are too uncertain for a radius query.
const MAX_INDEXED_AGE_CYCLES: u64 = 3;
/// The search radius allows for tracks with up to this multiple of the mean variance.
const VARIANCE_MARGIN: f64 = 4.0;
const GRID_CELL_M: f64 = 500.0;

#[derive(Debug, Default)]
pub struct TrackIndex {
    /// The cycle to which the estimates are predicted.
    cycle: Option<Cycle>,
    entries: Vec<(TrackId, Estimate)>,
    grid: Grid,
    mean_variance: f64,
    /// The tracks that are too old for the grid.
    pub coasting_ids: Vec<TrackId>,
}

impl TrackIndex {
    /// Returns the tracks whose prediction is within the chi-square distance `gate` of `estimate`.
    pub fn find_nearby(&self, estimate: &Estimate, gate: f64) -> Vec<TrackId> {
        let variance = estimate.position_covariance.trace() + VARIANCE_MARGIN * self.mean_variance;
        let mut ids = Vec::new();
        self.grid.visit_within(estimate.position_m, (gate * variance).sqrt(), |index| {
            let (id, predicted) = &self.entries[index];
            if compute_distance_squared(estimate, predicted) < gate {
                ids.push(*id);
            }
        });
        ids
    }
}

impl Registry {
    /// Indexes the published tracks at their positions in `cycle`, unless that is done already.
    pub(super) fn update_index(&mut self, cycle: Cycle) {
        let index = &mut self.index;
        if index.cycle.replace(cycle) == Some(cycle) {
            return;
        }
        index.entries.clear();
        index.coasting_ids.clear();
        for (&id, track) in self.tracks.iter().filter(|(_, track)| track.is_published) {
            match &track.data {
                Some(data) if cycle.cycles_since(data.cycle) <= MAX_INDEXED_AGE_CYCLES => {
                    index.entries.push((id, data.predict_to(cycle)));
                }
                _ => index.coasting_ids.push(id),
            }
        }
        let estimates = index.entries.iter().map(|(_, estimate)| estimate);
        let variances = estimates.clone().map(|estimate| estimate.position_covariance.trace());
        index.mean_variance = variances.sum::<f64>() / index.entries.len().max(1) as f64;
        index.grid = Grid::new(GRID_CELL_M, estimates.map(|estimate| estimate.position_m));
    }
}
