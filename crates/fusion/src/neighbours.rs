//! Finds the fused tracks whose members could be confused.

use trackmesh_types::Estimate;

use crate::{CovarianceExt, Grid, compute_distance_squared};

/// The most pairs that one estimate finds. It bounds the work in any crowd.
const MAX_NEIGHBOUR_COUNT: usize = 12;
/// A vague estimate in a crowd searches only about this many of the nearest.
const MAX_EXAMINED_COUNT: usize = 256;
const MAX_CELL_M: f64 = 700.0;

/// Two indexes, and the chi-square distance between their estimates.
#[derive(Clone, Copy, Debug)]
pub(crate) struct NeighbourPair {
    pub indexes: [usize; 2],
    pub distance: f64,
}

/// Returns `fused` with the errors of a typical one of its `member_count` members.
#[inline]
pub(crate) fn to_member_scale(fused: &Estimate, member_count: usize) -> Estimate {
    let factor = member_count.max(1) as f64;
    Estimate {
        position_covariance: fused.position_covariance.scale(factor),
        velocity_variance: fused.velocity_variance * factor,
        altitude_variance: fused.altitude_variance * factor,
        ..*fused
    }
}

/// Returns each pair of `estimates` within the chi-square distance `gate` once.
pub(crate) fn find_neighbours(estimates: &[Estimate], gate: f64) -> Vec<NeighbourPair> {
    let variances: Vec<f64> =
        estimates.iter().map(|estimate| estimate.position_covariance.trace()).collect();
    let get_radius_m = |variance: f64| (2.0 * gate * variance).sqrt();
    let mean_radius_m = variances.iter().map(|&variance| get_radius_m(variance)).sum::<f64>()
        / variances.len() as f64;
    let grid = Grid::new(
        (2.0 * mean_radius_m).min(MAX_CELL_M),
        estimates.iter().map(|estimate| estimate.position_m),
    );
    let mut pairs = Vec::new();
    for (index, estimate) in estimates.iter().enumerate() {
        let first_pair = pairs.len();
        // The estimate with the larger variance finds the pair.
        let radius_m = get_radius_m(variances[index]);
        let radius_m = grid.limit_radius(estimate.position_m, radius_m, MAX_EXAMINED_COUNT);
        grid.visit_within(estimate.position_m, radius_m, |other| {
            if other != index && (variances[other], other) < (variances[index], index) {
                let distance = compute_distance_squared(estimate, &estimates[other]);
                if distance < gate {
                    pairs.push(NeighbourPair { indexes: [index, other], distance });
                }
            }
        });
        pairs[first_pair..].sort_by(|a, b| a.distance.total_cmp(&b.distance));
        pairs.truncate(first_pair + MAX_NEIGHBOUR_COUNT);
    }
    pairs
}
