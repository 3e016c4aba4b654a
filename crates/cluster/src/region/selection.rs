//! Matches ranges with heads.

use pathfinding::prelude::{Matrix, kuhn_munkres_min};
use trackmesh_types::NodeId;

use super::{Candidate, compute_distance};

// Every cost is in radio hops between a head and the centroid of its range.

/// Beyond `FAR_HOP_COUNT`, each hop costs this much more. Heads nominate only their neighbours, so
/// a far head moves to its range only if a single hop outweighs the preference for a working head.
const FAR_WEIGHT: f64 = 4.0;
const FAR_HOP_COUNT: f64 = 1.5;
/// The cost of the lowest score, against the highest.
const SCORE_WEIGHT: f64 = 0.4;
/// The cost of holding one target load of local tracks, which the head's radio must also send.
/// It is small, because such a radar is one hop from the others that see a hotspot, and keeps its
/// own share off the air (`journal/clustering-head-placement.md`).
const OWN_TRACKS_WEIGHT: f64 = 0.3;
/// A moving radar is charged the distance that it covers in this time.
const SPEED_HORIZON_S: f64 = 150.0;
/// A faster radar is charged no more, since it may be escorting the targets of its range.
const MAX_CHARGED_SPEED_MPS: u8 = 70;
/// The cost of one more hop from the head to the root.
const SINK_HOP_WEIGHT: f64 = 0.1;
/// Outweighs the preference for a working head.
const IMPAIRMENT_COST: f64 = 6.0;
/// Keeps a head with its range, for which it has accumulated association evidence.
const SAME_RANGE_BONUS: f64 = 0.3;
const COST_STEPS_PER_HOP: f64 = 1000.0;
const MAX_COST: f64 = 1e6;

/// A range that needs a head.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Vacancy {
    pub centroid: [f64; 2],
    /// The head that holds the middle of the range now.
    pub incumbent: Option<NodeId>,
}

/// Returns one head for each vacancy, at the least total cost.
///
/// Each candidate comes with a cost of the caller's. There must be a candidate for each vacancy.
pub(crate) fn select_heads(
    vacancies: &[Vacancy],
    candidates: &[(Candidate, f64)],
    hop_length_m: f64,
    target_load: f64,
) -> Vec<NodeId> {
    let max_score = candidates.iter().map(|(c, _)| c.beacon.score).fold(1, u32::max);
    let costs = Matrix::from_fn(vacancies.len(), candidates.len(), |(row, column)| {
        let (vacancy, (candidate, extra_cost)) = (&vacancies[row], &candidates[column]);
        let beacon = candidate.beacon;
        let distance_m = compute_distance(candidate.get_position(), vacancy.centroid);
        let drift_m = f64::from(beacon.speed_mps.min(MAX_CHARGED_SPEED_MPS)) * SPEED_HORIZON_S;
        let is_incumbent = vacancy.incumbent == Some(candidate.id);
        let cost = (distance_m + drift_m) / hop_length_m
            + FAR_WEIGHT * (distance_m / hop_length_m - FAR_HOP_COUNT).max(0.0)
            + SCORE_WEIGHT * (1.0 - f64::from(beacon.score) / f64::from(max_score))
            + OWN_TRACKS_WEIGHT * (f64::from(beacon.track_count) / target_load).min(1.5)
            + SINK_HOP_WEIGHT * f64::from(beacon.sink_hop_count)
            + if beacon.is_impaired { IMPAIRMENT_COST } else { 0.0 }
            - if is_incumbent { SAME_RANGE_BONUS } else { 0.0 }
            + extra_cost;
        (cost.clamp(-MAX_COST, MAX_COST) * COST_STEPS_PER_HOP) as i64
    });
    let (_, columns) = kuhn_munkres_min(&costs);
    columns.into_iter().map(|column| candidates[column].0.id).collect()
}
