//! The model of a long hull. A radar sees the end that faces it, so its plot is displaced along the
//! course by a length of the ship times the cosine of the aspect angle.

use trackmesh_types::{Covariance, Domain, Estimate};

use crate::estimate::{CovarianceExt, Measurement, add_scaled, dot, split_vector, subtract};

/// The prior probability that a ship is long enough for the displacement to matter.
pub const LONG_HULL_SHARE: f64 = 0.05;
/// The prior of the displacement of such a ship, seen bow on.
const MEAN_DISPLACEMENT_M: f64 = 80.0;
const DISPLACEMENT_SIGMA_M: f64 = 45.0;
const MAX_DISPLACEMENT_M: f64 = 170.0;

/// Returns the covariance that a long hull adds to the difference of two estimates of `ship`.
pub fn compute_hull_covariance(ship: &Estimate) -> Covariance {
    let variance = 1.5 * (MEAN_DISPLACEMENT_M.powi(2) + DISPLACEMENT_SIGMA_M.powi(2));
    let course = split_vector(ship.velocity_mps).1;
    Covariance::from_axes(course, variance, variance * compute_course_variance(ship))
}

/// Returns the variance of the course in rad², which is 1 for a ship that hardly moves.
fn compute_course_variance(ship: &Estimate) -> f64 {
    ship.velocity_variance / (ship.velocity_variance + dot(ship.velocity_mps, ship.velocity_mps))
}

/// Moves `members` to the centre of the hull, if a long hull explains them better than a short one.
///
/// `fused` is their fusion. Returns whether it has moved them, and the variance of the distance
/// from the centre that their fusion may still have.
pub fn centre_members(members: &mut [Measurement], fused: &Estimate) -> (bool, f64) {
    if fused.domain != Domain::Surface {
        return (false, 0.0);
    }
    let course = split_vector(fused.velocity_mps).1;
    let compute_cosine = |member: &Measurement| {
        let to_radar = member.radar_position_m.map(|radar_m| subtract(radar_m, fused.position_m));
        to_radar.map_or(0.0, |offset_m| dot(split_vector(offset_m).1, course))
    };
    let (mut information, mut gradient, mut slope_sum) = (0.0, 0.0, [0.0; 2]);
    for member in members.iter() {
        let slope = add_scaled([0.0; 2], compute_cosine(member), course);
        let weighted_slope = member.estimate.position_covariance.invert().multiply(slope);
        information += dot(weighted_slope, slope);
        gradient += dot(weighted_slope, subtract(member.estimate.position_m, fused.position_m));
        slope_sum = add_scaled(slope_sum, 1.0, weighted_slope);
    }
    let mean_slope = fused.position_covariance.multiply(slope_sum);
    information = (information - dot(mean_slope, slope_sum)).max(0.0);
    let prior_information = DISPLACEMENT_SIGMA_M.powi(-2);
    let variance = 1.0 / (information + prior_information);
    let displacement_m = variance * (gradient + prior_information * MEAN_DISPLACEMENT_M);
    let exponent =
        displacement_m.powi(2) / variance - prior_information * MEAN_DISPLACEMENT_M.powi(2);
    let odds = LONG_HULL_SHARE * (variance * prior_information).sqrt() * libm::exp(exponent / 2.0);
    let leverage = dot(mean_slope, mean_slope);
    if odds < 1.0 || displacement_m < 0.0 {
        return (false, odds.min(1.0) / 2.0 * leverage * (displacement_m.powi(2) + variance));
    }
    let displacement_m = displacement_m.min(MAX_DISPLACEMENT_M);
    // The hull lies along the heading, which the course gives only roughly.
    let direction_variance = displacement_m.powi(2) * (compute_course_variance(fused) + 0.005);
    for member in members {
        let shift_m = -displacement_m * compute_cosine(member);
        let Estimate { position_m, position_covariance, .. } = &mut member.estimate;
        *position_m = add_scaled(*position_m, shift_m, course);
        *position_covariance = position_covariance.add_isotropic(direction_variance);
    }
    (true, leverage * variance)
}
