//! The likelihood that a new target is that of a track which has had no data for a long time.
//!
//! The target has made no manoeuvre, one, or several. After one, it lies off its straight prediction
//! in the direction of its change of velocity, by that change times the time since the manoeuvre.
//! After several, it can be anywhere within its reach, as can every newcomer.

use std::f64::consts::{SQRT_2, TAU};

use trackmesh_types::{Covariance, Estimate};

use super::motion::{CLIMB_GRADIENT_SIGMA, COURSE_CHANGE_SIGMA_RAD};
use crate::estimate::{CovarianceExt, dot, split_vector, subtract, turn_clockwise};

/// The mean time between the manoeuvres that change the velocity by more than its error.
const LEG_DURATION_S: f64 = 60.0;
/// The probability that manoeuvres change only the course, and the sigma of other changes of speed
/// as a share of the speed, above a minimum.
const KEPT_SPEED_SHARE: f64 = 0.6;
const SPEED_CHANGE_SHARE: f64 = 0.3;
const MIN_SPEED_CHANGE_MPS: f64 = 7.0;
/// The sigma per axis of the distance from the prediction, as a share of the distance travelled.
const REACH_SHARE: f64 = 0.45;
/// A gradual manoeuvre ends about this time, times its change of velocity, from an instant one.
const ARC_DURATION_S: f64 = 4.0;
/// The probability that an aircraft climbs or descends steeply during a gap.
const STEEP_CLIMB_SHARE: f64 = 0.2;

/// Returns the density of a change of altitude of `change_m` during the gap of `predicted`.
/// `variance` is that of the noise and of an ordinary climb.
pub fn compute_gap_altitude_density(change_m: f64, variance: f64, predicted: &Estimate) -> f64 {
    let travel_m = split_vector(predicted.velocity_mps).0 * predicted.observation_age_s;
    let steep_variance = variance + (CLIMB_GRADIENT_SIGMA * travel_m).powi(2);
    (1.0 - STEEP_CLIMB_SHARE) * compute_normal_density(change_m, variance)
        + STEEP_CLIMB_SHARE * compute_normal_density(change_m, steep_variance)
}

/// Returns the density of the position and the velocity of `new`, if it is the target of
/// `predicted`. That is a straight prediction, with errors that allow for no manoeuvre.
pub fn compute_gap_density(new: &Estimate, predicted: &Estimate) -> f64 {
    let gap = Gap {
        seconds: predicted.observation_age_s,
        offset_m: subtract(new.position_m, predicted.position_m),
        covariance: new.position_covariance.add(predicted.position_covariance),
        change_mps: subtract(new.velocity_mps, predicted.velocity_mps),
        velocity_variance: new.velocity_variance + predicted.velocity_variance,
    };
    let [(new_speed, new_course), (old_speed, old_course)] =
        [new, predicted].map(|estimate| split_vector(estimate.velocity_mps));
    let mean_count = gap.seconds / LEG_DURATION_S;
    let straight_share = libm::exp(-mean_count);
    let single_share = mean_count * straight_share;
    let turn_rad = libm::acos(dot(new_course, old_course).clamp(-1.0, 1.0));
    let turn_variance = COURSE_CHANGE_SIGMA_RAD.powi(2);
    let turn_density = compute_normal_density(turn_rad, turn_variance)
        + compute_normal_density(TAU - turn_rad, turn_variance);
    let single_density = single_share * turn_density * gap.compute_single_manoeuvre_density();
    let compute_manoeuvre_density = |speed_change_mps: f64| {
        let reach_m = REACH_SHARE * libm::hypot(old_speed, speed_change_mps) * gap.seconds;
        let multiple_density = (1.0 - straight_share - single_share) / TAU
            * gap.compute_position_density(reach_m * reach_m);
        let speed_variance = gap.velocity_variance + speed_change_mps.powi(2);
        (single_density + multiple_density)
            * compute_normal_density(new_speed - old_speed, speed_variance)
            / new_speed.max(gap.velocity_variance.sqrt())
    };
    let speed_change_mps = (SPEED_CHANGE_SHARE * old_speed).max(MIN_SPEED_CHANGE_MPS);
    straight_share * gap.compute_straight_density()
        + KEPT_SPEED_SHARE * compute_manoeuvre_density(0.0)
        + (1.0 - KEPT_SPEED_SHARE) * compute_manoeuvre_density(speed_change_mps)
}

/// The difference of a new estimate from a straight prediction, and the variances of its noise.
struct Gap {
    seconds: f64,
    offset_m: [f64; 2],
    covariance: Covariance,
    change_mps: [f64; 2],
    velocity_variance: f64,
}

impl Gap {
    /// Returns the density of the offset, with a further isotropic `variance`.
    fn compute_position_density(&self, variance: f64) -> f64 {
        let covariance = self.covariance.add_isotropic(variance);
        libm::exp(-0.5 * covariance.compute_chi_square(self.offset_m))
            / (TAU * covariance.determinant().sqrt())
    }

    /// Returns the density of the offset and of the change of velocity without a manoeuvre.
    fn compute_straight_density(&self) -> f64 {
        let densities = self.change_mps.map(|c| compute_normal_density(c, self.velocity_variance));
        self.compute_position_density(0.0) * densities[0] * densities[1]
    }

    /// Returns the density of the offset after one manoeuvre, at a uniformly distributed time.
    fn compute_single_manoeuvre_density(&self) -> f64 {
        let (change_mps, direction) = split_vector(self.change_mps);
        let variance = self.covariance.trace() / 2.0 + (ARC_DURATION_S * change_mps).powi(2);
        let length_m = (change_mps * self.seconds).max(1.0);
        let along_m = dot(self.offset_m, direction);
        let compute_tail = |metres: f64| 0.5 * libm::erfc(metres / (SQRT_2 * variance.sqrt()));
        (compute_tail(-along_m) - compute_tail(length_m - along_m)).max(0.0) / length_m
            * compute_normal_density(dot(self.offset_m, turn_clockwise(direction)), variance)
    }
}

fn compute_normal_density(value: f64, variance: f64) -> f64 {
    libm::exp(-0.5 * value * value / variance) / (TAU * variance).sqrt()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{estimate::tests::create_estimate, model::motion::predict_straight};

    #[test]
    fn a_turned_target_lies_in_the_direction_of_its_change_of_velocity() {
        let start = Estimate { velocity_variance: 0.2, ..create_estimate([0.0; 2], [10.0, 0.0]) };
        let predicted = predict_straight(&start, 60.0);
        let [straight, turned, opposite, slowed, distant] = [
            ([600.0, 0.0], [10.0, 0.0]),
            ([400.0, 200.0], [0.0, 10.0]),
            ([800.0, -200.0], [0.0, 10.0]),
            ([400.0, 40.0], [0.0, 2.0]),
            ([3000.0, 0.0], [10.0, 0.0]),
        ]
        .map(|(metres, mps)| compute_gap_density(&create_estimate(metres, mps), &predicted));
        assert!(straight > 100.0 * turned && turned > 5.0 * opposite && turned > slowed);
        assert!(distant < 1e-9 * turned);
    }
}
