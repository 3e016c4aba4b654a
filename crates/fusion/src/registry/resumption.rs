//! Decides which new track resumes which coasting track.
//!
//! When many radars restart at once, each target arrives in fragments, and a vague fragment fits
//! several coasting tracks. So the fragments merge first, and one assignment then decides all pairs.

use std::mem;

use rustc_hash::{FxHashMap, FxHashSet};
use trackmesh_types::{Cycle, Estimate, TrackId};

use super::{
    Registry,
    doubles::{Pair, is_new},
};
use crate::{
    Candidate, compute_distance_squared,
    estimate::{HARD_TURN_SIGMA_RAD_S, MAX_HARD_TURN_S, add_scaled, dot},
    solve_assignment,
};

/// The typical time from the last update of a course to the start of its cycle.
const SCAN_LAG_S: f64 = 1.0;
/// Added to the cost of an unassigned pair, so that it is tried after all others.
const UNASSIGNED_COST: f64 = 1000.0;

impl Registry {
    /// Takes from `pairs` those that could give an older ID to a candidate for a resumption.
    pub(super) fn defer_resumptions(&mut self, pairs: &mut Vec<Pair>, cycle: Cycle) {
        let candidate_ids: FxHashSet<TrackId> =
            pairs.iter().filter(|pair| pair.is_resumption).map(|pair| pair.ids[1]).collect();
        self.deferred_pairs.extend(pairs.extract_if(.., |pair| {
            pair.is_resumption
                || (pair.ids.iter().any(|id| candidate_ids.contains(id))
                    && !pair.ids.iter().all(|id| is_new(&self.tracks[id], cycle)))
        }));
    }

    /// Merges the deferred pairs, before the picture of `cycle`.
    pub(super) fn resume_tracks(&mut self, cycle: Cycle) {
        let pairs = mem::take(&mut self.deferred_pairs);
        let mut pairs: Vec<Pair> = pairs.iter().filter_map(|pair| self.update_pair(pair)).collect();
        pairs.sort_by_key(|pair| pair.ids);
        pairs.dedup_by_key(|pair| pair.ids);
        let mut coasting_ids: Vec<TrackId> =
            pairs.iter().filter(|pair| pair.is_resumption).map(|pair| pair.ids[0]).collect();
        coasting_ids.dedup();
        assign_resumptions(&mut pairs);
        self.merge_pairs(pairs);
        for id in coasting_ids {
            let resumed = self.tracks.get(&id).filter(|track| !track.is_coasting(cycle));
            if let Some(data) = resumed.and_then(|track| track.data) {
                self.index.recent.insert(id, data.predict_to(cycle));
            }
        }
    }
}

/// Raises the cost of each resumption in `pairs` that is not in the optimal assignment.
pub fn assign_resumptions(pairs: &mut [Pair]) {
    let mut pairs: Vec<&mut Pair> = pairs.iter_mut().filter(|pair| pair.is_resumption).collect();
    // The baseline of a coasting track is the normalizing term of its most precise candidate.
    let mut baselines = FxHashMap::<TrackId, f64>::default();
    for pair in &pairs {
        let baseline = baselines.entry(pair.ids[0]).or_insert(f64::INFINITY);
        *baseline = baseline.min(pair.cost - pair.distance);
    }
    let mut indexes: [FxHashMap<TrackId, u32>; 2] = Default::default();
    let mut candidates = Vec::new();
    for pair in &pairs {
        let [row, column] = [0, 1].map(|side| {
            let next_index = indexes[side].len() as u32;
            *indexes[side].entry(pair.ids[side]).or_insert(next_index)
        });
        let gain = pair.gate + baselines[&pair.ids[0]] - pair.cost;
        candidates.push(Candidate { row, column, gain });
    }
    let columns = solve_assignment(indexes[0].len(), indexes[1].len(), &candidates);
    for (pair, candidate) in pairs.iter_mut().zip(candidates) {
        if columns[candidate.row as usize] != Some(candidate.column) {
            pair.cost += UNASSIGNED_COST;
        }
    }
}

/// Returns the chi-square distance if the target of `coasting`, a straight prediction over
/// `age_cycles`, has turned at a constant rate to the course of `new`.
///
/// The plain distance counts one turn three times: across the course, along it, and in the velocity.
pub fn compute_arc_distance(coasting: &Estimate, age_cycles: u64, new: &Estimate) -> f64 {
    let (seconds, forward_mps) = (age_cycles as f64, coasting.velocity_mps);
    let left_mps = [-forward_mps[1], forward_mps[0]];
    let turn_rad = libm::atan2(dot(left_mps, new.velocity_mps), dot(forward_mps, new.velocity_mps));
    if turn_rad == 0.0 || age_cycles == 0 {
        return f64::INFINITY;
    }
    let (sin, cos) = libm::sincos(turn_rad);
    let add_offset = |origin, forward, left| {
        add_scaled(add_scaled(origin, forward, forward_mps), left, left_mps)
    };
    let (forward_s, left_s) = (seconds * (sin / turn_rad - 1.0), seconds * (1.0 - cos) / turn_rad);
    let turned = Estimate {
        position_m: add_offset(coasting.position_m, forward_s, left_s),
        velocity_mps: add_offset([0.0; 2], cos, sin),
        ..*coasting
    };
    let sigma_rad = HARD_TURN_SIGMA_RAD_S * (seconds + SCAN_LAG_S).min(MAX_HARD_TURN_S);
    compute_distance_squared(&turned, new) + (turn_rad / sigma_rad).powi(2)
}

/// A turn makes the course of a coasting track uncertain, but changes its speed little.
pub fn compute_speed_chi_square(coasting: &Estimate, new: &Estimate) -> f64 {
    let [old_speed, new_speed] = [coasting, new]
        .map(|estimate| libm::hypot(estimate.velocity_mps[0], estimate.velocity_mps[1]));
    let sigma_mps = 1.0 + 0.1 * old_speed;
    (new_speed - old_speed).powi(2) / (sigma_mps * sigma_mps + new.velocity_variance)
}
