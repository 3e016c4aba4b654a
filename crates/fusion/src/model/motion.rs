//! The motion model: a target keeps its velocity, except while it manoeuvres.

use trackmesh_types::{Domain, Estimate};

use super::domain::assume_domain;
use crate::estimate::{CovarianceExt, add_scaled, split_vector};

/// The standard deviation of the turn rate in a manoeuvre: a standard-rate turn.
const TURN_RATE_SIGMA_RAD_S: f64 = 0.05;
/// The standard deviation of the acceleration along the course in a manoeuvre.
const ACCELERATION_SIGMA_MPS2: f64 = 0.5;
/// The limits of the changes of course and speed that those two accumulate.
pub const COURSE_CHANGE_SIGMA_RAD: f64 = 1.2;
const SPEED_CHANGE_SIGMA_MPS: f64 = 8.0;
/// Above this speed, the changes of speed grow in proportion to it.
const AGILE_SPEED_MPS: f64 = 60.0;
pub const CLIMB_RATE_SIGMA_MPS: f64 = 5.0;
/// The standard deviation of the climb rate in a manoeuvre, as a share of the speed.
pub const CLIMB_GRADIENT_SIGMA: f64 = 0.07;
/// The share of a manoeuvre's acceleration that a track without a sign of one is allowed.
const UNDETECTED_MANOEUVRE_SHARE: f64 = 0.15;
/// The mean time between two manoeuvres.
const MANOEUVRE_INTERVAL_S: f64 = 40.0;

/// The errors that a manoeuvre adds to a straight prediction.
pub struct ManoeuvreError {
    pub position_covariance: trackmesh_types::Covariance,
    pub velocity_variance: f64,
}

/// Moves `estimate` along its velocity for `seconds`. The errors allow for no manoeuvre.
#[inline]
pub fn predict_straight(estimate: &Estimate, seconds: f64) -> Estimate {
    if seconds == 0.0 {
        return *estimate;
    }
    Estimate {
        position_m: add_scaled(estimate.position_m, seconds, estimate.velocity_mps),
        observation_age_s: estimate.observation_age_s + seconds,
        ..add_extrapolation_error(estimate, seconds)
    }
}

/// Widens `estimate` by what its velocity error and an unknown climb rate do in `seconds`.
#[inline]
pub fn add_extrapolation_error(estimate: &Estimate, seconds: f64) -> Estimate {
    let drift_variance = estimate.velocity_variance * seconds * seconds;
    Estimate {
        position_covariance: estimate.position_covariance.add_isotropic(drift_variance),
        altitude_variance: estimate.altitude_variance + (CLIMB_RATE_SIGMA_MPS * seconds).powi(2),
        ..*estimate
    }
}

/// Widens `estimate` by an acceleration that has acted for `delay_s` without showing in it.
///
/// Every radar's tracker trails the same acceleration, so the position error is shared.
#[inline]
pub fn add_acceleration_error(estimate: &mut Estimate, observed_mps2: f64, delay_s: f64) {
    if delay_s <= 0.0 {
        return;
    }
    let speed = split_vector(estimate.velocity_mps).0;
    let manoeuvre_mps2 = TURN_RATE_SIGMA_RAD_S * speed + ACCELERATION_SIGMA_MPS2;
    let variance = (UNDETECTED_MANOEUVRE_SHARE * manoeuvre_mps2).powi(2) + observed_mps2.powi(2);
    let velocity_variance = variance / 2.0 * delay_s * delay_s;
    let position_variance = velocity_variance * delay_s * delay_s / 4.0;
    estimate.shared_sigma_m = (estimate.shared_sigma_m.powi(2) + position_variance).sqrt();
    estimate.position_covariance = estimate.position_covariance.add_isotropic(position_variance);
    estimate.velocity_variance += velocity_variance;
}

/// Returns the largest acceleration of a real target. A larger one comes from a wrong velocity.
#[inline]
pub fn compute_max_acceleration_mps2(domain: Domain, speed_mps: f64) -> f64 {
    const MAX_TURN_RATE_RAD_S: f64 = 0.3;
    let at_rest_mps2 =
        if assume_domain(domain, [speed_mps, 0.0]) == Domain::Air { 30.0 } else { 5.0 };
    at_rest_mps2 + MAX_TURN_RATE_RAD_S * speed_mps
}

/// Returns the probability that a manoeuvre falls into a time of `seconds`.
#[inline]
pub fn compute_manoeuvre_probability(seconds: f64) -> f64 {
    (seconds / MANOEUVRE_INTERVAL_S).clamp(0.0, 0.7)
}

/// Returns the errors of a straight prediction over `seconds` if the target manoeuvres.
///
/// A turn displaces the target across its course in proportion to speed × seconds². Over long
/// predictions every term saturates at the distance that the target can cover.
#[inline]
pub fn compute_manoeuvre_error(velocity_mps: [f64; 2], seconds: f64) -> ManoeuvreError {
    let (speed, course) = split_vector(velocity_mps);
    let turn_rad = saturate(TURN_RATE_SIGMA_RAD_S * seconds, COURSE_CHANGE_SIGMA_RAD);
    let speed_change_mps = compute_speed_change_sigma_mps(speed, seconds);
    let across_m = 0.5 * speed * turn_rad * seconds;
    let turn_covariance =
        CovarianceExt::from_axes(course, (across_m * turn_rad).powi(2), across_m * across_m);
    ManoeuvreError {
        position_covariance: CovarianceExt::add_isotropic(
            turn_covariance,
            (0.5 * speed_change_mps * seconds).powi(2),
        ),
        velocity_variance: (speed * turn_rad).powi(2) + speed_change_mps.powi(2),
    }
}

#[inline]
pub fn compute_speed_change_sigma_mps(speed_mps: f64, seconds: f64) -> f64 {
    saturate(ACCELERATION_SIGMA_MPS2 * seconds, SPEED_CHANGE_SIGMA_MPS)
        * (speed_mps / AGILE_SPEED_MPS).max(1.0)
}

#[inline]
fn saturate(value: f64, limit: f64) -> f64 {
    value * limit / (value * value + limit * limit).sqrt()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::estimate::{subtract, tests::create_estimate};

    #[test]
    fn the_manoeuvre_error_covers_a_standard_rate_turn() {
        let (start, turn_rate) = (create_estimate([0.0; 2], [200.0, 0.0]), 3f64.to_radians());
        for seconds in [1.0, 5.0, 20.0, 60.0, 600.0] {
            let (sin, cos) = libm::sincos(turn_rate * seconds);
            let turned_m = [sin, 1.0 - cos].map(|value| value * 200.0 / turn_rate);
            let offset_m = subtract(turned_m, predict_straight(&start, seconds).position_m);
            let error = compute_manoeuvre_error(start.velocity_mps, seconds);
            let distance = error.position_covariance.compute_chi_square(offset_m);
            assert!(distance < 6.0, "distance {distance} after {seconds} s");
        }
    }
}
