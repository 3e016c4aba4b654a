//! The radar's side of a gross correction, which precedes every other use of its track list.

use trackmesh_types::{Alignment, AxisMap, BiasEstimate, LocalPlane, TrackList};

use super::parameters::get_bias_prior;
use crate::estimate::{CovarianceExt, split_vector};

/// The reports of this many cycles after a change of the correction have `is_realigned`.
pub const REALIGNMENT_CYCLES: u64 = 5;

/// Removes the errors in `alignment` from the tracks and from the position of the sensor.
pub fn correct_alignment(list: &mut TrackList, alignment: Alignment) {
    let reported_plane = LocalPlane::new(list.sensor_position);
    let offset_m = alignment.offset_m.map(|value| -f64::from(value));
    list.sensor_position = reported_plane.unproject(offset_m).to_geo_point();
    let plane = LocalPlane::new(list.sensor_position);
    let (sin, cos) = libm::sincos(f64::from(alignment.heading_deg).to_radians());
    let rotation = AxisMap([[cos, -sin], [sin, cos]]);
    for track in &mut list.tracks {
        let reported = track.position.to_ecef();
        let point = plane.unproject(rotation.apply(reported_plane.project(reported)));
        track.position = point.to_geo_point();
        for map in
            [reported_plane.map_axes_at(reported), rotation, plane.map_axes_at(point).invert()]
        {
            track.velocity_mps = map.apply(track.velocity_mps);
            track.position_covariance = track.position_covariance.map_axes(&map);
        }
    }
}

/// Adds a range error of `sigma_m` to the covariance of each track.
pub fn widen_ranges(list: &mut TrackList, sigma_m: u16) {
    if sigma_m == 0 {
        return;
    }
    let plane = LocalPlane::new(list.sensor_position);
    for track in &mut list.tracks {
        let point = track.position.to_ecef();
        let line_of_sight =
            plane.map_axes_at(point).invert().apply(split_vector(plane.project(point)).1);
        track.position_covariance =
            track.position_covariance.add_along(line_of_sight, f64::from(sigma_m).powi(2));
    }
}

/// Returns `bias` without its heading and position, which a new `Alignment` includes.
pub fn reset_alignment_bias(bias: BiasEstimate) -> BiasEstimate {
    let mut reset = BiasEstimate { log_error_scale: bias.log_error_scale, ..get_bias_prior() };
    (reset.mean.clock_s, reset.sigma.clock_s) = (bias.mean.clock_s, bias.sigma.clock_s);
    reset
}
