//! Estimates what is left of each radar's heading error in one cycle, and its rate of change.
//!
//! A compass wanders faster than the root's estimate can follow, and a tracker turns the wander into
//! cross-range speed. A head holds many targets that several radars share, so it measures both
//! without delay and without airtime.

use std::ops::Range;

use nalgebra::{DMatrix, DVector};
use smallvec::SmallVec;
use trackmesh_types::{Covariance, Estimate};

use crate::estimate::{
    CovarianceExt, Measurement, PositionMean, add_scaled, dot, subtract, turn_clockwise,
};

/// A radar's tracks show an error beyond its prior if their self-normalized sum has a larger square.
const SIGNIFICANT_CHI_SQUARE: f64 = 4.0;
/// The limits of such a widened prior, in degrees and in degrees per second.
const MAX_HEADING_SIGMA_DEG: f64 = 1.0;
const MAX_RATE_SIGMA_DEG_S: f64 = 0.2;
const USUAL_RATE_DEG_S: f64 = 0.015;
/// A radar is not solved for if its tracks have less than this share of the prior's information.
const MIN_INFORMATION_SHARE: f64 = 0.2;
/// It bounds the time of the solution. The radars that gain least keep their prior.
const MAX_UNKNOWN_COUNT: usize = 128;
/// Of the Student-t distribution that weighs the residuals.
const TAIL_DEGREES_OF_FREEDOM: f64 = 8.0;
/// The tracks of one list are observed at different times. This share of the variance of the
/// heading therefore differs between them, and cannot be corrected.
const SCAN_VARIANCE_SHARE: f64 = 0.1;

/// An angle in rad, or its rate in rad/s.
#[derive(Clone, Copy, Debug, Default)]
struct Angle {
    mean: f64,
    variance: f64,
    /// The part of `variance` that is due to the errors of the other radars.
    shared_variance: f64,
}

/// The error that the reported tracks of one radar have, clockwise.
#[derive(Clone, Copy, Debug)]
pub struct HeadingError {
    prior_variance: f64,
    heading: Angle,
    rate: Angle,
}

impl HeadingError {
    pub fn new(prior_variance: f64) -> Self {
        let heading = Angle { variance: prior_variance, ..Angle::default() };
        Self { prior_variance, heading, rate: Angle::default() }
    }

    /// Returns the error without what `estimate_heading_errors` has found.
    pub fn to_prior(self) -> Self {
        Self::new(self.prior_variance)
    }

    pub fn get_heading_deg(&self) -> f32 {
        self.heading.mean.to_degrees() as f32
    }

    /// Corrects `estimate` of a radar at `radar_m`, and widens it by the error that remains.
    #[inline]
    pub fn correct_estimate(&self, estimate: &mut Estimate, radar_m: [f64; 2]) {
        let Self { heading, rate, .. } = self;
        let slope_m = turn_clockwise(subtract(estimate.position_m, radar_m));
        let slope_mps = turn_clockwise(estimate.velocity_mps);
        estimate.position_m = add_scaled(estimate.position_m, -heading.mean, slope_m);
        estimate.position_covariance =
            estimate.position_covariance.add_along(slope_m, heading.variance);
        let velocity_mps = add_scaled(estimate.velocity_mps, -heading.mean, slope_mps);
        estimate.velocity_mps = add_scaled(velocity_mps, -rate.mean, slope_m);
        estimate.velocity_variance += heading.variance * dot(slope_mps, slope_mps)
            + rate.variance * dot(slope_m, slope_m) / 2.0;
        estimate.shared_sigma_m = (heading.shared_variance * dot(slope_m, slope_m) / 2.0).sqrt();
    }
}

/// Widens `measurement` by the false speed that a compass usually causes while it wanders.
pub fn add_rate_error(Measurement { estimate, radar_position_m, .. }: &mut Measurement) {
    let offset_m = subtract(estimate.position_m, radar_position_m.unwrap_or(estimate.position_m));
    estimate.velocity_variance += USUAL_RATE_DEG_S.to_radians().powi(2) * dot(offset_m, offset_m);
}

/// One radar's position or velocity of a target, which an angle displaces along `slope`.
#[derive(Clone, Copy)]
struct Sample {
    radar: usize,
    value: [f64; 2],
    covariance: Covariance,
    slope: [f64; 2],
    weight: f64,
}

/// The measurements of the targets that several radars hold.
#[derive(Default)]
pub struct SharedTargets {
    positions: Vec<Sample>,
    velocities: Vec<Sample>,
    /// The samples of each target.
    ranges: Vec<Range<usize>>,
}

impl SharedTargets {
    pub fn clear(&mut self) {
        self.positions.clear();
        self.velocities.clear();
        self.ranges.clear();
    }

    /// Keeps the targets for whose index `is_kept` holds.
    pub fn retain_targets(&mut self, is_kept: impl Fn(usize) -> bool) {
        let mut indexes = 0..;
        self.ranges.retain(|_| indexes.next().is_some_and(&is_kept));
    }

    /// Each member is the index of its radar, its weight, and its measurement on the ground, which
    /// the prior of `errors` has widened along `slope`. `target_m` is their fused position.
    pub fn add_target<'a>(
        &mut self,
        members: impl Iterator<Item = (usize, f64, &'a Measurement, [f64; 2])>,
        errors: &[HeadingError],
        target_m: [f64; 2],
    ) {
        let start = self.positions.len();
        for (radar, weight, Measurement { estimate, radar_position_m, .. }, plot_m) in members {
            let radar_m = radar_position_m.unwrap_or(target_m);
            let widened_along = turn_clockwise(subtract(plot_m, radar_m));
            let covariance = (estimate.position_covariance).add_along(
                widened_along,
                (SCAN_VARIANCE_SHARE - 1.0) * errors[radar].prior_variance,
            );
            let slope = turn_clockwise(subtract(target_m, radar_m));
            let value = subtract(estimate.position_m, target_m);
            self.positions.push(Sample { radar, value, covariance, slope, weight });
            let covariance = Covariance::default().add_isotropic(estimate.velocity_variance);
            let value = estimate.velocity_mps;
            self.velocities.push(Sample { radar, value, covariance, slope, weight });
        }
        self.ranges.push(start..self.positions.len());
    }

    /// Replaces the priors in `errors` by what the targets show.
    pub fn estimate_heading_errors(&self, errors: &mut [HeadingError]) {
        let priors: Vec<f64> = errors.iter().map(|error| error.prior_variance).collect();
        let headings =
            estimate_angles(&self.positions, &self.ranges, priors, MAX_HEADING_SIGMA_DEG);
        let priors = vec![0.0; errors.len()];
        let rates = estimate_angles(&self.velocities, &self.ranges, priors, MAX_RATE_SIGMA_DEG_S);
        for ((error, heading), rate) in errors.iter_mut().zip(headings).zip(rates) {
            let variance = heading.variance.max(SCAN_VARIANCE_SHARE * error.prior_variance);
            (error.heading, error.rate) = (Angle { variance, ..heading }, rate);
        }
    }
}

/// Returns the angle of each radar by weighted least squares, with the targets eliminated.
fn estimate_angles(
    samples: &[Sample],
    ranges: &[Range<usize>],
    mut variances: Vec<f64>,
    max_sigma_deg: f64,
) -> Vec<Angle> {
    let targets =
        ranges.iter().filter(|range| !range.is_empty()).map(|range| &samples[range.clone()]);
    let informations = widen_priors(targets.clone(), &mut variances, max_sigma_deg);
    let compute_gain = |&radar: &usize| informations[radar] * variances[radar];
    let mut unknowns: Vec<usize> =
        (0..variances.len()).filter(|radar| compute_gain(radar) > MIN_INFORMATION_SHARE).collect();
    unknowns.sort_by(|a, b| compute_gain(b).total_cmp(&compute_gain(a)));
    unknowns.truncate(MAX_UNKNOWN_COUNT);
    let mut angles: Vec<_> =
        variances.iter().map(|&variance| Angle { variance, ..Angle::default() }).collect();
    let mut equations = NormalEquations::new(&unknowns, &variances);
    for target in targets {
        equations.add_target(target, &variances);
    }
    let diagonal = equations.information.diagonal();
    let Some(factor) = equations.information.cholesky() else { return angles };
    let (means, covariance) = (factor.solve(&equations.gradient), factor.inverse());
    for (row, radar) in unknowns.into_iter().enumerate() {
        let variance = covariance[(row, row)];
        let shared_variance = (variance - 1.0 / diagonal[row]).max(0.0);
        angles[radar] = Angle { mean: means[row], variance, shared_variance };
    }
    angles
}

/// Raises the variance of each radar whose tracks agree on a larger angle. A single target cannot
/// do that, however large its residual is. Returns the information of each radar's tracks.
fn widen_priors<'a>(
    targets: impl Iterator<Item = &'a [Sample]>,
    variances: &mut [f64],
    max_sigma_deg: f64,
) -> Vec<f64> {
    let mut sums = vec![[0.0; 3]; variances.len()];
    for target in targets {
        let mut mean = PositionMean::default();
        let mut add_sample = |sample: &Sample| {
            let weight = sample.covariance.invert().scale(sample.weight);
            mean.add_position(sample.value, weight);
            weight.multiply(sample.slope)
        };
        let weighted_slopes: SmallVec<[_; 16]> = target.iter().map(&mut add_sample).collect();
        let (mean, covariance) = mean.compute_mean();
        for (sample, weighted_slope) in target.iter().zip(weighted_slopes) {
            let term = dot(weighted_slope, subtract(sample.value, mean));
            let [information, gradient, square_sum] = &mut sums[sample.radar];
            *information +=
                dot(weighted_slope, subtract(sample.slope, covariance.multiply(weighted_slope)));
            *gradient += term;
            *square_sum += term * term;
        }
    }
    for (variance, [information, gradient, square_sum]) in variances.iter_mut().zip(&sums) {
        let excess = gradient * gradient - SIGNIFICANT_CHI_SQUARE * square_sum;
        if excess > 0.0 && *information > 0.0 {
            let max_variance = max_sigma_deg.to_radians().powi(2);
            *variance = variance.max((excess / information.powi(2)).min(max_variance));
        }
    }
    sums.into_iter().map(|[information, ..]| information).collect()
}

/// Only the lower triangle of `information` is filled.
struct NormalEquations {
    /// By radar.
    rows: Vec<Option<usize>>,
    information: DMatrix<f64>,
    gradient: DVector<f64>,
}

impl NormalEquations {
    fn new(unknowns: &[usize], variances: &[f64]) -> Self {
        let mut rows = vec![None; variances.len()];
        unknowns.iter().enumerate().for_each(|(row, &radar)| rows[radar] = Some(row));
        let priors = DVector::from_fn(unknowns.len(), |row, _| 1.0 / variances[unknowns[row]]);
        let information = DMatrix::from_diagonal(&priors);
        Self { rows, information, gradient: DVector::zeros(unknowns.len()) }
    }

    fn add_target(&mut self, target: &[Sample], variances: &[f64]) {
        if target.iter().all(|sample| self.rows[sample.radar].is_none()) {
            return;
        }
        let mut prior_mean = PositionMean::default();
        let mut add_sample = |sample: &Sample| {
            let weight =
                sample.covariance.add_along(sample.slope, variances[sample.radar]).invert();
            prior_mean.add_position(sample.value, weight);
            weight
        };
        let prior_weights: SmallVec<[_; 16]> = target.iter().map(&mut add_sample).collect();
        let (prior_mean, mut mean) = (prior_mean.compute_mean().0, PositionMean::default());
        let mut unknowns = SmallVec::<[(usize, [f64; 2], &Sample); 16]>::new();
        for (sample, prior_weight) in target.iter().zip(prior_weights) {
            let residual = subtract(sample.value, prior_mean);
            let chi_square = dot(residual, prior_weight.multiply(residual));
            let factor = (TAIL_DEGREES_OF_FREEDOM + 2.0) / (TAIL_DEGREES_OF_FREEDOM + chi_square);
            let row = self.rows[sample.radar];
            let weight = if row.is_some() { sample.covariance.invert() } else { prior_weight };
            let weight = weight.scale(sample.weight * factor);
            mean.add_position(sample.value, weight);
            unknowns.extend(row.map(|row| (row, weight.multiply(sample.slope), sample)));
        }
        let (mean, covariance) = mean.compute_mean();
        for (count, &(row, weighted_slope, sample)) in (1..).zip(&unknowns) {
            self.gradient[row] += dot(weighted_slope, subtract(sample.value, mean));
            self.information[(row, row)] += dot(weighted_slope, sample.slope);
            let mean_slope = covariance.multiply(weighted_slope);
            for &(column, other_slope, _) in &unknowns[..count] {
                self.information[(row.max(column), row.min(column))] -=
                    dot(mean_slope, other_slope);
            }
        }
    }
}
