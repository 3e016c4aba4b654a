//! Compares two tracks of one radar without the heading error that they have in common.
//!
//! A radar that shares no target states its starting heading sigma, which is 440 m at 50 km. That error
//! moves a track and its restart alike, so it does not make the neighbours of that track its rivals.

use std::sync::Arc;

use trackmesh_types::Covariance;

use super::element::Element;
use crate::{
    estimate::{CovarianceExt, Measurement, dot, split_vector, subtract, turn_clockwise},
    get_bias_prior,
};

/// A report rounds a variance by up to this factor.
const ROUNDING_FACTOR: f64 = 1.1;
/// A smaller heading variance, as a multiple of the variance in range, changes no decision.
const MIN_VARIANCE_RATIO: f64 = 4.0;

/// Returns `element`, which only the radar at `radar_m` holds, without the starting heading error of that radar.
/// Returns `None` if that error is small.
pub fn remove_heading_error(element: &Element, radar_m: [f64; 2]) -> Option<Element> {
    let measurement = narrow_measurement(element.measurement, radar_m)?;
    let mut narrowed = Element { measurement, ..element.clone() };
    if let Some(data) = narrowed.boundary_data.as_mut().map(Arc::make_mut) {
        data.measurement =
            narrow_measurement(data.measurement, radar_m).unwrap_or(data.measurement);
    }
    Some(narrowed)
}

fn narrow_measurement(mut measurement: Measurement, radar_m: [f64; 2]) -> Option<Measurement> {
    let estimate = &mut measurement.estimate;
    let (range_m, line_of_sight) = split_vector(subtract(estimate.position_m, radar_m));
    let [along_m2, across_m2] = [line_of_sight, turn_clockwise(line_of_sight)]
        .map(|axis| dot(axis, estimate.position_covariance.multiply(axis)));
    let heading_m2 = (f64::from(get_bias_prior().sigma.heading_deg).to_radians() * range_m).powi(2);
    let own_m2 = (across_m2 - ROUNDING_FACTOR * heading_m2).max(along_m2);
    estimate.position_covariance = Covariance::from_axes(line_of_sight, along_m2, own_m2);
    (heading_m2.min(across_m2) > MIN_VARIANCE_RATIO * along_m2).then_some(measurement)
}
