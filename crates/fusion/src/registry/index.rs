//! Spatial indexes of the tracks, built between cycles so that closing a cycle is quick.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use trackmesh_types::{Cycle, Estimate, TrackId};

use super::{Registry, doubles::MAX_REACQUISITION_AGE_CYCLES};
use crate::{
    CovarianceExt, compute_distance_squared,
    estimate::{ASSOCIATION_GATE, add_hard_turn_error},
};

/// Level `n` holds position variances up to `BASE_VARIANCE_M2 * 4^n`, in cells of
/// `BASE_CELL_M * 2^n`. So a vague track does not widen the search among the precise ones.
const LEVEL_COUNT: usize = 10;
const BASE_VARIANCE_M2: f64 = 2500.0;
const BASE_CELL_M: f64 = 600.0;
/// These limits bound the time of one query in any crowd.
const MAX_RADIUS_CELLS: f64 = 2.0;
const MAX_TRACKS_PER_CELL: usize = 512;
const MAX_RESULT_COUNT: usize = 24;

/// A position, and the index of its entry.
type Point = ([f32; 2], u32);

/// Estimates of one cycle, to which more can be added between queries.
#[derive(Debug, Default)]
pub struct EstimateIndex {
    entries: Vec<(TrackId, Estimate)>,
    cells: FxHashMap<(u8, [i32; 2]), SmallVec<[Point; 2]>>,
    /// Zero for an empty level.
    max_variances: [f64; LEVEL_COUNT],
}

fn get_cell_size_m(level: usize) -> f64 {
    BASE_CELL_M * f64::from(1 << level)
}

fn to_cell(coordinate_m: f64, level: usize) -> i32 {
    // The offset makes the truncation round down for negative coordinates too.
    (coordinate_m / get_cell_size_m(level) + 1e6) as i32
}

impl EstimateIndex {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn iterate_ids(&self) -> impl Iterator<Item = TrackId> {
        self.entries.iter().map(|&(id, _)| id)
    }

    fn clear(&mut self) {
        self.entries.clear();
        self.cells.clear();
        self.max_variances = Default::default();
    }

    pub fn insert(&mut self, id: TrackId, estimate: Estimate) {
        let variance = estimate.position_covariance.trace();
        let level = (0..LEVEL_COUNT - 1)
            .find(|level| variance <= BASE_VARIANCE_M2 * f64::from(1 << (2 * level)))
            .unwrap_or(LEVEL_COUNT - 1);
        self.max_variances[level] = self.max_variances[level].max(variance);
        let [x, y] = estimate.position_m;
        let key = (level as u8, [to_cell(x, level), to_cell(y, level)]);
        let points = self.cells.entry(key).or_default();
        if points.len() < MAX_TRACKS_PER_CELL {
            points.push(([x as f32, y as f32], self.entries.len() as u32));
            self.entries.push((id, estimate));
        }
    }

    /// Returns the nearest tracks within `ASSOCIATION_GATE` of `estimate`, nearest first.
    pub fn find_nearby(&self, estimate: &Estimate) -> impl Iterator<Item = TrackId> + use<> {
        let mut found = SmallVec::<[(f64, TrackId); 16]>::new();
        let [x, y] = estimate.position_m;
        let levels = self.max_variances.iter().enumerate().filter(|(_, variance)| **variance > 0.0);
        for (level, max_variance) in levels {
            let variance = estimate.position_covariance.trace() + max_variance;
            let radius_m =
                (ASSOCIATION_GATE * variance).sqrt().min(MAX_RADIUS_CELLS * get_cell_size_m(level));
            let get_cells =
                |centre| to_cell(centre - radius_m, level)..=to_cell(centre + radius_m, level);
            let keys = get_cells(x).flat_map(|column| get_cells(y).map(move |row| [column, row]));
            for points in keys.filter_map(|key| self.cells.get(&(level as u8, key))) {
                for &([other_x, other_y], index) in points {
                    let (dx, dy) = (f64::from(other_x) - x, f64::from(other_y) - y);
                    if dx * dx + dy * dy <= radius_m * radius_m {
                        let (id, other) = &self.entries[index as usize];
                        let distance = compute_distance_squared(estimate, other);
                        found.extend((distance < ASSOCIATION_GATE).then_some((distance, *id)));
                    }
                }
            }
        }
        found.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        found.into_iter().take(MAX_RESULT_COUNT).map(|(_, id)| id)
    }
}

#[derive(Debug, Default)]
pub struct TrackIndex {
    /// The cycle to which the estimates are predicted.
    cycle: Option<Cycle>,
    pub recent: EstimateIndex,
    pub coasting: EstimateIndex,
    /// The tracks that may end in this cycle.
    pub overdue_ids: Vec<TrackId>,
}

impl Registry {
    /// Indexes the tracks at their positions in `cycle`, unless that is done already.
    pub(super) fn update_index(&mut self, cycle: Cycle) {
        let index = &mut self.index;
        if index.cycle.replace(cycle) == Some(cycle) {
            return;
        }
        index.recent.clear();
        index.coasting.clear();
        index.overdue_ids.clear();
        self.tracks.compact_slots();
        for (&id, track) in self.tracks.iter() {
            let age_cycles =
                cycle.cycles_since(track.data.map_or(track.created, |data| data.cycle));
            if age_cycles > 1 {
                index.overdue_ids.push(id);
            }
            if let Some(data) = track.data.filter(|_| age_cycles <= MAX_REACQUISITION_AGE_CYCLES) {
                if track.is_coasting(cycle) {
                    // The second hard turn makes the search as wide as `compute_arc_distance`.
                    let estimate = data.predict_for_resumption(cycle);
                    index.coasting.insert(id, add_hard_turn_error(&estimate, age_cycles as f64));
                } else {
                    index.recent.insert(id, data.predict_to(cycle));
                }
            }
        }
    }
}
