//! A radar's errors as a vector of parameters: their prior, and their effect on a position.

use nalgebra::{Matrix2x4, Vector2, Vector4};
use trackmesh_types::{Bias, BiasEstimate, Estimate};

/// The errors of an uncalibrated radar: a gyro compass, a satellite receiver and a feed's latency.
pub(super) const PRIOR_HEADING_SIGMA_DEG: f64 = 0.5;
pub(super) const PRIOR_POSITION_SIGMA_M: f64 = 20.0;
const PRIOR_CLOCK_SIGMA_S: f64 = 0.1;
/// A factor of 1.5. Bindings that are made with sigmas that are too small take long to undo.
const PRIOR_LOG_ERROR_SCALE: f32 = 0.40625;
/// Added to the sigmas of a retained estimate: a compass settles anew, and a receiver gets a new fix.
const RESTART_SIGMA: Bias = Bias { heading_deg: 0.15, position_m: [8.0; 2], clock_s: 0.05 };
/// A bias beyond this many prior sigmas is a fault, which may have been repaired during a restart.
const MIN_FAULT_SIGMA_COUNT: f32 = 2.0;

/// Heading, east, north and clock, each in units of its prior sigma.
pub(super) type BiasVector = Vector4<f64>;

/// Returns the estimate for a radar about which nothing is known.
pub fn get_bias_prior() -> BiasEstimate {
    let sigma = to_bias(BiasVector::repeat(1.0));
    BiasEstimate { mean: Bias::default(), sigma, log_error_scale: [PRIOR_LOG_ERROR_SCALE; 2] }
}

pub(super) fn is_fault(mean: BiasVector) -> bool {
    mean.amax() > MIN_FAULT_SIGMA_COUNT.into()
}

/// Returns `estimate` with sigmas that hold for a new boot, whether or not a fault has been repaired.
pub(super) fn widen_for_restart(estimate: BiasEstimate) -> BiasEstimate {
    let widen = |get_component: &dyn Fn(Bias) -> f32| {
        let prior_sigma = get_component(get_bias_prior().sigma);
        let repair_sigma = get_component(estimate.mean).abs() / MIN_FAULT_SIGMA_COUNT;
        if repair_sigma > prior_sigma {
            return repair_sigma;
        }
        libm::hypotf(get_component(estimate.sigma), get_component(RESTART_SIGMA)).min(prior_sigma)
    };
    let sigma = Bias {
        heading_deg: widen(&|sigma| sigma.heading_deg),
        position_m: [0, 1].map(|axis| widen(&|sigma| sigma.position_m[axis])),
        clock_s: widen(&|sigma| sigma.clock_s),
    };
    BiasEstimate { sigma, ..estimate }
}

pub(super) fn to_bias(vector: BiasVector) -> Bias {
    Bias {
        heading_deg: (vector[0] * PRIOR_HEADING_SIGMA_DEG) as f32,
        position_m: [1, 2].map(|index| (vector[index] * PRIOR_POSITION_SIGMA_M) as f32),
        clock_s: (vector[3] * PRIOR_CLOCK_SIGMA_S) as f32,
    }
}

pub(super) fn to_vector(bias: Bias) -> BiasVector {
    BiasVector::new(
        f64::from(bias.heading_deg) / PRIOR_HEADING_SIGMA_DEG,
        f64::from(bias.position_m[0]) / PRIOR_POSITION_SIGMA_M,
        f64::from(bias.position_m[1]) / PRIOR_POSITION_SIGMA_M,
        f64::from(bias.clock_s) / PRIOR_CLOCK_SIGMA_S,
    )
}

/// Returns the derivative of the position of `target` by the bias of a radar.
pub(super) fn compute_jacobian(radar_position_m: [f64; 2], target: &Estimate) -> Matrix2x4<f64> {
    let lever_arm_m = crate::estimate::subtract(target.position_m, radar_position_m);
    Matrix2x4::from_columns(&[
        Vector2::from(compute_heading_displacement(lever_arm_m)),
        Vector2::x() * PRIOR_POSITION_SIGMA_M,
        Vector2::y() * PRIOR_POSITION_SIGMA_M,
        Vector2::from(target.velocity_mps) * -PRIOR_CLOCK_SIGMA_S,
    ])
}

/// Returns the displacement in metres that one prior sigma of heading causes at `offset_m`.
pub(super) fn compute_heading_displacement([east, north]: [f64; 2]) -> [f64; 2] {
    [north, -east].map(|value| value * PRIOR_HEADING_SIGMA_DEG.to_radians())
}
