//! Estimates in information form, in which members add to and subtract from a group.

use std::ops;

use trackmesh_types::{Covariance, Domain, Estimate};

use crate::{
    CovarianceExt,
    estimate::{add_scaled, dot},
};

/// A smaller weight is the rounding error of a subtraction.
const MIN_ALTITUDE_WEIGHT: f64 = 1e-11;

/// The inverse covariances of an estimate, and its state multiplied by them.
#[derive(Clone, Copy, Default)]
pub struct Information {
    position_weight: Covariance,
    position: [f64; 2],
    velocity_weight: f64,
    velocity: [f64; 2],
    altitude_weight: f64,
    altitude: f64,
}

impl Information {
    #[inline]
    pub fn new(estimate: &Estimate) -> Self {
        let position_weight = estimate.position_covariance.invert();
        let velocity_weight = 1.0 / estimate.velocity_variance;
        let altitude_weight = estimate.altitude_m.map_or(0.0, |_| 1.0 / estimate.altitude_variance);
        Self {
            position_weight,
            position: position_weight.multiply(estimate.position_m),
            velocity_weight,
            velocity: add_scaled([0.0; 2], velocity_weight, estimate.velocity_mps),
            altitude_weight,
            altitude: estimate.altitude_m.unwrap_or(0.0) * altitude_weight,
        }
    }

    #[inline]
    pub fn to_estimate(self, domain: Domain) -> Estimate {
        let position_covariance = self.position_weight.invert();
        let has_altitude = self.altitude_weight > MIN_ALTITUDE_WEIGHT;
        Estimate {
            domain,
            position_m: position_covariance.multiply(self.position),
            velocity_mps: add_scaled([0.0; 2], 1.0 / self.velocity_weight, self.velocity),
            altitude_m: has_altitude.then(|| self.altitude / self.altitude_weight),
            position_covariance,
            velocity_variance: 1.0 / self.velocity_weight,
            altitude_variance: 1.0 / self.altitude_weight.max(MIN_ALTITUDE_WEIGHT),
        }
    }

    /// Returns the chi-square distance of the mean from zero.
    #[inline]
    pub fn compute_chi_square(&self) -> f64 {
        let has_altitude = self.altitude_weight > MIN_ALTITUDE_WEIGHT;
        self.position_weight.compute_chi_square(self.position)
            + dot(self.velocity, self.velocity) / self.velocity_weight
            + if has_altitude { self.altitude * self.altitude / self.altitude_weight } else { 0.0 }
    }

    #[inline]
    pub fn add_scaled(self, factor: f64, other: Self) -> Self {
        Self {
            position_weight: self.position_weight.add(other.position_weight.scale(factor)),
            position: add_scaled(self.position, factor, other.position),
            velocity_weight: self.velocity_weight + factor * other.velocity_weight,
            velocity: add_scaled(self.velocity, factor, other.velocity),
            altitude_weight: self.altitude_weight + factor * other.altitude_weight,
            altitude: self.altitude + factor * other.altitude,
        }
    }
}

impl ops::Add for Information {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        self.add_scaled(1.0, other)
    }
}

impl ops::Sub for Information {
    type Output = Self;

    #[inline]
    fn sub(self, other: Self) -> Self {
        self.add_scaled(-1.0, other)
    }
}

/// Returns the normalizing term of the likelihood that `track` belongs to `group`, in units of
/// chi-square. Without it a vague group would attract the tracks of its neighbours.
#[inline]
pub fn compute_dilution(track: &Estimate, group: &Estimate) -> f64 {
    let velocity_sum = track.velocity_variance + group.velocity_variance;
    let position_sum = track.position_covariance.add(group.position_covariance);
    let own_determinant = track.position_covariance.determinant() * track.velocity_variance.powi(2);
    approximate_ln(position_sum.determinant() * velocity_sum * velocity_sum)
        - approximate_ln(own_determinant)
}

/// Returns the natural logarithm within 0.06, from the bits of the exponent and the mantissa.
#[inline]
fn approximate_ln(value: f64) -> f64 {
    (value.abs().to_bits() as i64 - 1f64.to_bits() as i64) as f64
        * (std::f64::consts::LN_2 / (1u64 << 52) as f64)
}
