//! Online estimation of each radar's heading, position and clock error, and of the true size of its
//! noise, from shared targets.
//!
//! Heads sum the normal equations of each radar's tracks against their fused groups. The root
//! solves them jointly, and each radar applies its estimate to its next report.

mod alignment;
pub(crate) mod registration;
mod solver;
mod statistics;

use nalgebra::{Matrix2x4, Vector2, Vector4};
use trackmesh_types::{Bias, BiasEstimate, Estimate};

pub use self::{
    alignment::{correct_alignment, reset_alignment_bias},
    solver::BiasSolver,
    statistics::BiasStatistics,
};
pub(crate) use statistics::{BiasAccumulator, are_statistics_due};

/// The errors of an uncalibrated radar: a gyro compass, a satellite receiver and a feed's latency.
const PRIOR_HEADING_SIGMA_DEG: f64 = 0.5;
const PRIOR_POSITION_SIGMA_M: f64 = 20.0;
const PRIOR_CLOCK_SIGMA_S: f64 = 0.1;
/// A factor of 1.5. Bindings that are made with sigmas that are too small take long to undo.
const PRIOR_LOG_ERROR_SCALE: f32 = 0.40625;

/// Heading, east, north and clock, each in units of its prior sigma.
type BiasVector = Vector4<f64>;

/// Returns the estimate for a radar about which nothing is known.
pub fn get_bias_prior() -> BiasEstimate {
    let sigma = to_bias(BiasVector::repeat(1.0));
    BiasEstimate { mean: Bias::default(), sigma, log_error_scale: [PRIOR_LOG_ERROR_SCALE; 2] }
}

fn to_bias(vector: BiasVector) -> Bias {
    Bias {
        heading_deg: (vector[0] * PRIOR_HEADING_SIGMA_DEG) as f32,
        position_m: [1, 2].map(|index| (vector[index] * PRIOR_POSITION_SIGMA_M) as f32),
        clock_s: (vector[3] * PRIOR_CLOCK_SIGMA_S) as f32,
    }
}

fn to_vector(bias: Bias) -> BiasVector {
    BiasVector::new(
        f64::from(bias.heading_deg) / PRIOR_HEADING_SIGMA_DEG,
        f64::from(bias.position_m[0]) / PRIOR_POSITION_SIGMA_M,
        f64::from(bias.position_m[1]) / PRIOR_POSITION_SIGMA_M,
        f64::from(bias.clock_s) / PRIOR_CLOCK_SIGMA_S,
    )
}

/// Returns the derivative of the position of `target` by the bias of a radar.
fn compute_jacobian(radar_position_m: [f64; 2], target: &Estimate) -> Matrix2x4<f64> {
    let lever_arm_m = crate::estimate::subtract(target.position_m, radar_position_m);
    Matrix2x4::from_columns(&[
        Vector2::from(compute_heading_displacement(lever_arm_m)),
        Vector2::x() * PRIOR_POSITION_SIGMA_M,
        Vector2::y() * PRIOR_POSITION_SIGMA_M,
        Vector2::from(target.velocity_mps) * -PRIOR_CLOCK_SIGMA_S,
    ])
}

/// Returns the displacement in metres that one prior sigma of heading causes at `offset_m`.
fn compute_heading_displacement([east, north]: [f64; 2]) -> [f64; 2] {
    [north, -east].map(|value| value * PRIOR_HEADING_SIGMA_DEG.to_radians())
}
