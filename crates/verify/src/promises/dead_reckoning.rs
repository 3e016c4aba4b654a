//! Detects a small share of predicted tracks among fresh ones, which their angles cannot.
//!
//! A predicted track lies where its last state extrapolates to. A fresh one lands there only by
//! chance: if new noise of length `w` moves its sources, a Gaussian step of any width about `w`
//! ends within `r` of zero with a probability of at most `r² / (e w²)`. The test allows `r² / w²`.
//! `journal/freshness-test.md` has the measured rates.

use trackmesh_types::{GeoPoint, LocalPlane, Track};

/// The rounding of two positions moves a prediction by less than this in over 90% of the cases.
const ROUNDING_RADIUS_M: f64 = 1.0;
/// The alternative hypotheses: the shares of the tracks of an area that are predicted.
pub const PREDICTED_SHARES: [f64; 2] = [0.02, 0.2];

/// Returns the log-likelihood ratio of each of `PREDICTED_SHARES` over "all are fresh", for a
/// track whose sources moved by `innovation_m`. `plane` is at the position of the track.
pub fn compute_evidence(plane: &LocalPlane, previous: &Track, innovation_m: f64) -> [f64; 2] {
    let previous_m = plane.project(GeoPoint::from(previous.position).to_ecef());
    let [east_m, north_m] = [0, 1].map(|axis| previous_m[axis] + previous.velocity_mps()[axis]);
    let is_on_prediction = east_m * east_m + north_m * north_m <= ROUNDING_RADIUS_M.powi(2);
    let chance_probability = (ROUNDING_RADIUS_M / innovation_m).powi(2);
    PREDICTED_SHARES.map(|share| match is_on_prediction {
        // The allowance for chance would outweigh the predicted share.
        _ if chance_probability > share => 0.0,
        true => (1.0 - share + share / chance_probability).ln(),
        false => (1.0 - share).ln(),
    })
}
