//! The likelihood that a new target is that of a track which has had no data for a long time.
//!
//! Either the target has kept its velocity, or it has changed its course and perhaps its speed. In
//! the second case it can be anywhere within its reach, as can every newcomer. A false merge hides a
//! target, so it is then recognized only near its straight prediction.

use std::f64::consts::TAU;

use trackmesh_types::Estimate;

use crate::estimate::{CovarianceExt, dot, split_vector, subtract};

/// The mean time for which a target keeps its velocity.
const LEG_DURATION_S: f64 = 45.0;
/// The probability that a manoeuvre changes only the course, and the sigma of other changes of speed
/// as a share of the speed, above a minimum.
const KEPT_SPEED_SHARE: f64 = 0.7;
const SPEED_CHANGE_SHARE: f64 = 0.3;
const MIN_SPEED_CHANGE_MPS: f64 = 4.0;
/// The sigma per axis of the distance from the prediction, as a share of the distance travelled.
const REACH_SHARE: f64 = 0.45;
const RECOGNITION_RADIUS_M: f64 = 300.0;

/// Returns the density of the position and the velocity of `new`, if it is the target of
/// `predicted`. That is a straight prediction, with errors that allow for no manoeuvre.
pub fn compute_gap_density(new: &Estimate, predicted: &Estimate) -> f64 {
    let seconds = predicted.observation_age_s;
    let offset_m = subtract(new.position_m, predicted.position_m);
    let covariance = new.position_covariance.add(predicted.position_covariance);
    if split_vector(offset_m).0 > RECOGNITION_RADIUS_M + 2.0 * covariance.trace().sqrt() {
        return 0.0;
    }
    let compute_position_density = |covariance: trackmesh_types::Covariance| {
        libm::exp(-0.5 * covariance.compute_chi_square(offset_m))
            / (TAU * covariance.determinant().sqrt())
    };
    let variance = new.velocity_variance + predicted.velocity_variance;
    let change_mps = subtract(new.velocity_mps, predicted.velocity_mps);
    let straight_density = compute_position_density(covariance)
        * libm::exp(-0.5 * dot(change_mps, change_mps) / variance)
        / (TAU * variance);

    let [new_speed, old_speed] = [new, predicted].map(|e| split_vector(e.velocity_mps).0);
    let compute_speed_density = |variance: f64| {
        libm::exp(-0.5 * (new_speed - old_speed).powi(2) / variance) / (TAU * variance).sqrt()
    };
    // The spread of the position and the density of the speed, without and with a change of speed.
    let compute_turned_density = |change_mps: f64| {
        let reach_m = REACH_SHARE * libm::hypot(old_speed, change_mps) * seconds;
        compute_position_density(covariance.add_isotropic(reach_m * reach_m))
            * compute_speed_density(variance + change_mps * change_mps)
            / (TAU * new_speed.max(variance.sqrt()))
    };
    let change_mps = (SPEED_CHANGE_SHARE * old_speed).max(MIN_SPEED_CHANGE_MPS);
    let turned_density = KEPT_SPEED_SHARE * compute_turned_density(0.0)
        + (1.0 - KEPT_SPEED_SHARE) * compute_turned_density(change_mps);
    let straight_share = libm::exp(-seconds / LEG_DURATION_S);
    straight_share * straight_density + (1.0 - straight_share) * turned_density
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{estimate::tests::create_estimate, model::motion::predict_straight};

    #[test]
    fn a_kept_velocity_is_likeliest_and_a_distant_target_is_never_recognized() {
        let predicted = predict_straight(&create_estimate([0.0; 2], [10.0, 0.0]), 60.0);
        let [straight, turned, slowed, distant] = [
            (600.0, [10.0, 0.0]),
            (600.0, [0.0, 10.0]),
            (600.0, [0.0, 2.0]),
            (1200.0, [10.0, 0.0]),
        ]
        .map(|(east_m, mps)| compute_gap_density(&create_estimate([east_m, 0.0], mps), &predicted));
        assert!(straight > 100.0 * turned && turned > 5.0 * slowed && slowed > 0.0);
        assert_eq!(distant, 0.0);
    }
}
