//! The quantization of a radar's bias estimate.

use trackmesh_types::{Bias, BiasEstimate};

use super::column::Scale;

/// The resolution of heading in degrees, of east and north in metres, and of clock in seconds.
const STEPS: [f32; 4] = [0.001, 0.25, 0.25, 0.001];
const LOG_ERROR_SCALE_STEP: f32 = 1.0 / 32.0;
const MAX_MEAN_CODE: i64 = 1 << 24;
const MAX_SIGMA_CODE: i64 = 127;
const MAX_SCALE_CODE: i64 = 128;

type Sigma = Scale<3>;

/// The four means, and then the four sigmas with the two error scales.
pub type BiasCodes = ([i64; 4], [i64; 6]);

pub fn encode_bias(estimate: &BiasEstimate) -> BiasCodes {
    let to_steps = |bias: Bias| -> [f32; 4] {
        let values = [bias.heading_deg, bias.position_m[0], bias.position_m[1], bias.clock_s];
        std::array::from_fn(|index| values[index] / STEPS[index])
    };
    let [heading, east, north, clock] =
        to_steps(estimate.sigma).map(|sigma| Sigma::encode(sigma.into()).clamp(0, MAX_SIGMA_CODE));
    let [position_scale, velocity_scale] =
        estimate.log_error_scale.map(|scale| (scale / LOG_ERROR_SCALE_STEP).round() as i64);
    let means = to_steps(estimate.mean).map(|mean| mean.round() as i64);
    (means, [heading, east, north, clock, position_scale, velocity_scale])
}

pub fn decode_bias(
    (means, [sigmas @ .., position_scale, velocity_scale]): BiasCodes,
) -> BiasEstimate {
    let from_steps = |steps: [f32; 4]| {
        let [heading_deg, east, north, clock_s] =
            std::array::from_fn(|index| steps[index] * STEPS[index]);
        Bias { heading_deg, position_m: [east, north], clock_s }
    };
    BiasEstimate {
        mean: from_steps(means.map(|code| code.clamp(-MAX_MEAN_CODE, MAX_MEAN_CODE) as f32)),
        sigma: from_steps(sigmas.map(|code| Sigma::decode(code.clamp(0, MAX_SIGMA_CODE)) as f32)),
        log_error_scale: [position_scale, velocity_scale]
            .map(|code| code.clamp(-MAX_SCALE_CODE, MAX_SCALE_CODE) as f32 * LOG_ERROR_SCALE_STEP),
    }
}
