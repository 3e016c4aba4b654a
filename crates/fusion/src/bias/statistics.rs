//! The normal equations of one radar's bias at one head, and their compact form for the radio.

use nalgebra::{Matrix2, Matrix4, Vector2};
use serde::{Deserialize, Serialize};
use trackmesh_types::{BiasEstimate, Cycle, Estimate, NodeId, ReportedTrack};

use super::parameters::{BiasVector, compute_jacobian, to_vector};
use crate::estimate::{CovarianceExt, dot, negate_errors, subtract};

/// Errors are correlated over about 5 s, so more frequent statistics add little information.
const SETTLED_PERIOD_CYCLES: u64 = 4;
/// Statistics go out in every cycle while a radar with this many shared tracks is this uncertain of
/// its position, or while its variances are too small by this share and by this many sigmas.
const UNSETTLED_TRACK_COUNT: u32 = 20;
const UNSETTLED_POSITION_SIGMA_M: f32 = 10.0;
const UNSETTLED_VARIANCE_SHARE: f64 = 0.5;
const UNSETTLED_SIGMA_COUNT: f64 = 6.0;
/// A chi-square of two dimensions counts as at most this, so that outliers do not set an estimate.
const MAX_CHI_SQUARE: f64 = 14.0;

/// The upper half of an `f32`, with a relative precision of 0.2%. As bytes it serializes to two.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct ShortFloat([u8; 2]);

impl From<f64> for ShortFloat {
    fn from(value: f64) -> Self {
        Self((((value as f32).to_bits().wrapping_add(0x8000) >> 16) as u16).to_le_bytes())
    }
}

impl From<ShortFloat> for f64 {
    /// Values that are not finite or not plausible become zero.
    fn from(value: ShortFloat) -> Self {
        let value = f32::from_bits(u32::from(u16::from_le_bytes(value.0)) << 16);
        if value.abs() < 1e9 { value.into() } else { 0.0 }
    }
}

/// What one head has measured of one radar's bias in one cycle, in about 66 bytes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BiasStatistics {
    pub radar: NodeId,
    pub track_count: u32,
    /// In the plane of the head.
    radar_position_m: [ShortFloat; 2],
    applied_mean: [ShortFloat; 4],
    applied_sigma: [ShortFloat; 4],
    /// The Cholesky factor of the information matrix, which stays positive under rounding.
    information_factor: [ShortFloat; 10],
    gradient: [ShortFloat; 4],
    residual_m: ShortFloat,
    scales: [[ShortFloat; 3]; 2],
}

impl BiasStatistics {
    /// Returns the other fields than `radar` and `track_count`, in their order.
    pub fn encode_values(&self) -> impl Iterator<Item = u8> {
        let columns: [&[ShortFloat]; _] = [
            &self.radar_position_m,
            &self.applied_mean,
            &self.applied_sigma,
            &self.information_factor,
            &self.gradient,
            std::slice::from_ref(&self.residual_m),
            self.scales.as_flattened(),
        ];
        columns.into_iter().flatten().flat_map(|value| value.0)
    }

    /// Ignores further `bytes`, and returns `None` if there are too few.
    pub fn decode_values(radar: NodeId, track_count: u32, bytes: &[u8]) -> Option<Self> {
        fn take_values<const N: usize>(pairs: &mut &[[u8; 2]]) -> Option<[ShortFloat; N]> {
            Some(pairs.split_off(..N)?.first_chunk()?.map(ShortFloat))
        }
        let pairs = &mut bytes.as_chunks().0;
        Some(Self {
            radar,
            track_count,
            radar_position_m: take_values(pairs)?,
            applied_mean: take_values(pairs)?,
            applied_sigma: take_values(pairs)?,
            information_factor: take_values(pairs)?,
            gradient: take_values(pairs)?,
            residual_m: take_values::<1>(pairs)?[0],
            scales: [take_values(pairs)?, take_values(pairs)?],
        })
    }
}

/// `BiasStatistics` in full precision.
pub(super) struct NormalEquations {
    pub radar: NodeId,
    pub track_count: u32,
    pub radar_position_m: [f64; 2],
    pub applied_mean: BiasVector,
    pub applied_sigma: BiasVector,
    /// The sum of JᵀWJ, for the Jacobian J and the inverse covariance W of each track.
    pub information: Matrix4<f64>,
    /// The sum of JᵀWe, for the offset e of each track from its group.
    pub gradient: BiasVector,
    /// The sum of the squared distances from each track to the rest of its group.
    pub residual_sum_m2: f64,
    /// Of the noise of position and of velocity.
    pub scales: [ScaleEquation; 2],
}

/// The normal equation of the factor by which a radar's noise variance is still too small, less one.
#[derive(Clone, Copy, Default)]
pub(super) struct ScaleEquation {
    pub applied_log_scale: f64,
    pub gradient: f64,
    pub information: f64,
}

impl ScaleEquation {
    /// `noise_share` is the part of the variance of the residual that the radar's noise makes up.
    fn add_residual(&mut self, chi_square: f64, noise_share: f64, weight: f64) {
        self.gradient += weight * noise_share * (chi_square.min(MAX_CHI_SQUARE) / 2.0 - 1.0);
        self.information += weight * noise_share * noise_share;
    }

    fn is_unsettled(&self) -> bool {
        self.gradient > UNSETTLED_VARIANCE_SHARE * self.information
            && self.gradient > UNSETTLED_SIGMA_COUNT * self.information.sqrt()
    }
}

fn get_lower_triangle() -> impl Iterator<Item = (usize, usize)> {
    (0..4).flat_map(|row| (0..=row).map(move |column| (row, column)))
}

impl From<&BiasStatistics> for NormalEquations {
    fn from(statistics: &BiasStatistics) -> Self {
        let expand = |values: [ShortFloat; 4]| BiasVector::from(values.map(f64::from));
        let mut factor = Matrix4::zeros();
        for (index, value) in get_lower_triangle().zip(statistics.information_factor) {
            factor[index] = f64::from(value);
        }
        let residual_m = f64::from(statistics.residual_m);
        Self {
            radar: statistics.radar,
            track_count: statistics.track_count,
            radar_position_m: statistics.radar_position_m.map(f64::from),
            applied_mean: expand(statistics.applied_mean),
            applied_sigma: expand(statistics.applied_sigma),
            information: factor * factor.transpose(),
            gradient: expand(statistics.gradient),
            residual_sum_m2: residual_m * residual_m * f64::from(statistics.track_count),
            scales: statistics.scales.map(|values| {
                let [applied_log_scale, gradient, information] = values.map(f64::from);
                ScaleEquation { applied_log_scale, gradient, information: information.max(0.0) }
            }),
        }
    }
}

/// Sums the normal equations of one radar.
pub(crate) struct BiasAccumulator {
    sums: NormalEquations,
    is_uncertain: bool,
}

impl BiasAccumulator {
    pub fn new(radar: NodeId, applied: BiasEstimate, radar_position_m: [f64; 2]) -> Self {
        Self {
            sums: NormalEquations {
                radar,
                track_count: 0,
                radar_position_m,
                applied_mean: to_vector(applied.mean),
                applied_sigma: to_vector(applied.sigma),
                information: Matrix4::zeros(),
                gradient: BiasVector::zeros(),
                residual_sum_m2: 0.0,
                scales: applied.log_error_scale.map(|log_scale| ScaleEquation {
                    applied_log_scale: log_scale.into(),
                    ..ScaleEquation::default()
                }),
            },
            is_uncertain: applied.sigma.position_m[0] > UNSETTLED_POSITION_SIGMA_M,
        }
    }

    /// Adds the estimate `track` of `reported`. `group` is fused from it and at least one other.
    pub fn add_track(
        &mut self,
        reported: &ReportedTrack,
        track: &Estimate,
        group: &Estimate,
        weight: f64,
    ) {
        let (sums, negated) = (&mut self.sums, negate_errors(group));
        let offset_m = subtract(track.position_m, group.position_m);
        let offset_covariance = track.position_covariance.add(negated.position_covariance);
        let weighted_offset = offset_covariance.invert().multiply(offset_m);
        let chi_square = dot(offset_m, weighted_offset);
        let residual_m = track.position_covariance.multiply(weighted_offset);
        sums.residual_sum_m2 += dot(residual_m, residual_m);
        sums.track_count += 1;

        // The state of the group, not of the track, so that noise in J is independent of e.
        let jacobian = compute_jacobian(sums.radar_position_m, group);
        let robust_weight = weight * (MAX_CHI_SQUARE / chi_square).min(1.0).sqrt();
        let inverse = track.position_covariance.invert().scale(robust_weight);
        let weighted =
            jacobian.transpose() * Matrix2::new(inverse.xx, inverse.xy, inverse.xy, inverse.yy);
        sums.information += weighted * jacobian;
        sums.gradient += weighted * Vector2::from(offset_m);

        let noise_variance = reported.range_sigma_m.powi(2) + reported.cross_range_sigma_m.powi(2);
        let noise_share =
            noise_variance * offset_covariance.trace() / track.position_covariance.trace().powi(2);
        sums.scales[0].add_residual(chi_square, noise_share.min(1.0), weight);
        let offset_mps = subtract(track.velocity_mps, group.velocity_mps);
        let offset_variance = track.velocity_variance + negated.velocity_variance;
        let noise_share =
            reported.velocity_sigma_mps.powi(2) * offset_variance / track.velocity_variance.powi(2);
        let chi_square = dot(offset_mps, offset_mps) / offset_variance;
        sums.scales[1].add_residual(chi_square, noise_share.min(1.0), weight);
    }

    /// Returns `None` if the radar shares no target here.
    pub fn to_statistics(&self) -> Option<BiasStatistics> {
        let sums = Some(&self.sums).filter(|sums| sums.track_count > 0)?;
        let factor = (sums.information + Matrix4::identity() * 1e-6).cholesky()?.unpack();
        let mut information_factor = [ShortFloat::from(0.0); 10];
        for (value, index) in information_factor.iter_mut().zip(get_lower_triangle()) {
            *value = factor[index].into();
        }
        let compress = |vector: BiasVector| <[f64; 4]>::from(vector).map(ShortFloat::from);
        Some(BiasStatistics {
            radar: sums.radar,
            track_count: sums.track_count,
            radar_position_m: sums.radar_position_m.map(ShortFloat::from),
            applied_mean: compress(sums.applied_mean),
            applied_sigma: compress(sums.applied_sigma),
            information_factor,
            gradient: compress(sums.gradient),
            residual_m: (sums.residual_sum_m2 / f64::from(sums.track_count)).sqrt().into(),
            scales: sums.scales.map(|scale| {
                [scale.applied_log_scale, scale.gradient, scale.information].map(ShortFloat::from)
            }),
        })
    }
}

/// All heads use the same cycles, so that one solution covers the whole network.
pub(crate) fn are_statistics_due(cycle: Cycle, accumulators: &[BiasAccumulator]) -> bool {
    let is_unsettled = |accumulator: &BiasAccumulator| {
        let BiasAccumulator { sums, is_uncertain } = accumulator;
        sums.track_count >= UNSETTLED_TRACK_COUNT
            && (*is_uncertain || sums.scales.iter().any(ScaleEquation::is_unsettled))
    };
    cycle.0.is_multiple_of(SETTLED_PERIOD_CYCLES) || accumulators.iter().any(is_unsettled)
}
