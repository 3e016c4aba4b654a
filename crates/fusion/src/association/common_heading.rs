//! Compares two tracks of one radar without the heading error that they have in common.
//!
//! A radar that shares no target states its starting heading sigma, which is 440 m at 50 km. That error
//! moves a track and its restart alike, so it does not make the neighbours of that track its rivals.
//! A compass that settles anew moves all restarts by one angle, which they show together.

use std::sync::Arc;

use smallvec::SmallVec;
use trackmesh_types::Covariance;

use super::element::Element;
use crate::{
    bias::rigid::RigidTransform,
    estimate::{CovarianceExt, Measurement, dot, split_vector, subtract, turn_clockwise},
};

/// A report rounds a variance by up to this factor.
const ROUNDING_FACTOR: f64 = 1.1;
/// A smaller heading variance, as a multiple of the variance in range, changes no decision.
const MIN_VARIANCE_RATIO: f64 = 4.0;
/// The chi-square of two positions beyond which they are no match.
const MATCH_GATE: f64 = 12.0;
/// The steps that are tried: up to 2° to each side.
const STEP_RESOLUTION_DEG: f64 = 0.02;
const MAX_STEP_INDEX: i32 = 100;
/// So many tracks must fit their match at a step better than any other match at any one step.
const MIN_AGREEING_COUNT: usize = 3;
const MIN_AGREEING_SHARE: f64 = 0.75;

/// The heading error that the radar at `radar_m` states in its reports.
#[derive(Clone, Copy, Debug)]
pub struct HeadingError {
    pub radar_m: [f64; 2],
    pub sigma_deg: f64,
}

/// The difference of two positions of one radar, and its errors without the common heading.
#[derive(Clone, Copy, Debug)]
pub struct PolarOffset {
    range_chi_square: f64,
    /// Anticlockwise.
    angle_deg: f64,
    angle_variance_deg2: f64,
}

impl PolarOffset {
    /// Returns the offset of the second of `pair` from the first, unless the heading error is small there.
    pub fn new(pair: [Measurement; 2], error: HeadingError) -> Option<Self> {
        let [first, second] = pair.map(|measurement| narrow_measurement(measurement, error));
        let [first, second] = [first?.estimate, second?.estimate];
        let [(first_range_m, along), (second_range_m, direction)] =
            [first, second].map(|it| split_vector(subtract(it.position_m, error.radar_m)));
        let covariance = first.position_covariance.add(second.position_covariance);
        let across = turn_clockwise(along);
        let [along_m2, across_m2] = [along, across].map(|it| dot(it, covariance.multiply(it)));
        Some(Self {
            range_chi_square: (second_range_m - first_range_m).powi(2) / along_m2,
            angle_deg: libm::atan2(-dot(across, direction), dot(along, direction)).to_degrees(),
            angle_variance_deg2: (across_m2.sqrt() / first_range_m).to_degrees().powi(2),
        })
    }

    /// Returns 1 for a perfect match after a heading step of `step_deg`, and 0 beyond the gate.
    pub fn compute_support(self, step_deg: f64) -> f64 {
        let angle_chi_square = (self.angle_deg - step_deg).powi(2) / self.angle_variance_deg2;
        (1.0 - (self.range_chi_square + angle_chi_square) / MATCH_GATE).max(0.0)
    }
}

/// Returns the rotation that moves most new tracks of a radar onto old ones, if no other does so.
/// Each of `tracks` holds the offsets from one new track to the old ones near it.
pub fn estimate_heading_step_deg(tracks: &[SmallVec<[PolarOffset; 8]>]) -> Option<f64> {
    let list_steps =
        || (-MAX_STEP_INDEX..=MAX_STEP_INDEX).map(|i| f64::from(i) * STEP_RESOLUTION_DEG);
    let sum_support = |step_deg| tracks.iter().map(|it| find_match(it, step_deg, None).1).sum();
    let supports = list_steps().map(|step_deg| (step_deg, sum_support(step_deg)));
    let (best_deg, _) = supports.max_by(|a: &(_, f64), b| a.1.total_cmp(&b.1))?;
    let matches = Vec::from_iter(tracks.iter().map(|it| find_match(it, best_deg, None)));
    // The stated variances are coarse, so it counts tracks and does not compare the sums.
    let is_beaten = |step_deg| {
        let prefers_best = |&(offsets, &(index, support)): &(&SmallVec<[_; 8]>, &(usize, f64))| {
            support > find_match(offsets, step_deg, Some(index)).1
        };
        let count = tracks.iter().zip(&matches).filter(prefers_best).count();
        count >= MIN_AGREEING_COUNT && count as f64 >= MIN_AGREEING_SHARE * tracks.len() as f64
    };
    list_steps().all(is_beaten).then_some(best_deg)
}

/// Returns the index and the support of the best of `offsets` for `step_deg`, except `skipped_index`.
fn find_match(
    offsets: &[PolarOffset],
    step_deg: f64,
    skipped_index: Option<usize>,
) -> (usize, f64) {
    let supports = offsets.iter().map(|offset| offset.compute_support(step_deg)).enumerate();
    let supports = supports.filter(|&(index, _)| Some(index) != skipped_index);
    supports.max_by(|a, b| a.1.total_cmp(&b.1)).unwrap_or_default()
}

/// Returns `element`, which only one radar holds, turned by `step_deg` and without the heading `error`
/// of that radar. Returns `None` if that error is small.
pub fn remove_heading_error(
    element: &Element,
    error: HeadingError,
    step_deg: f64,
) -> Option<Element> {
    let rotation = RigidTransform::new([error.radar_m; 2], step_deg);
    let correct_measurement = |mut measurement: Measurement| {
        measurement.estimate.position_m = rotation.apply(measurement.estimate.position_m);
        narrow_measurement(measurement, error)
    };
    let measurement = correct_measurement(element.measurement)?;
    let mut narrowed = Element { measurement, ..element.clone() };
    if let Some(data) = narrowed.boundary_data.as_mut().map(Arc::make_mut) {
        data.measurement = correct_measurement(data.measurement).unwrap_or(data.measurement);
    }
    Some(narrowed)
}

fn narrow_measurement(mut measurement: Measurement, error: HeadingError) -> Option<Measurement> {
    let estimate = &mut measurement.estimate;
    let (range_m, line_of_sight) = split_vector(subtract(estimate.position_m, error.radar_m));
    let [along_m2, across_m2] = [line_of_sight, turn_clockwise(line_of_sight)]
        .map(|axis| dot(axis, estimate.position_covariance.multiply(axis)));
    let heading_m2 = (error.sigma_deg.to_radians() * range_m).powi(2);
    // A track of the last boot can have had a solved heading.
    if 2.0 * across_m2 < heading_m2 {
        return Some(measurement);
    }
    let own_m2 = (across_m2 - ROUNDING_FACTOR * heading_m2).max(along_m2);
    estimate.position_covariance = Covariance::from_axes(line_of_sight, along_m2, own_m2);
    (heading_m2.min(across_m2) > MIN_VARIANCE_RATIO * along_m2).then_some(measurement)
}
