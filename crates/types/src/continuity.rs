//! Tests whether two updates under one track number can be of one target.

use crate::{Domain, GeoPoint, LocalTrack, METRES_PER_DEGREE};

/// Allows for the stated speed of a new track, which starts at zero.
const SPEED_MARGIN_MPS: f64 = 5.0;
/// No aircraft at a larger slant range is above its radar.
const MAX_OVERHEAD_RANGE_M: f64 = 15_000.0;
/// After lost input, the gate of an aircraft soon covers the whole sensor. It is limited to this radius.
pub const MAX_GAP_DISTANCE_M: f64 = 3000.0;

/// The distance beyond which an update is of another target, before any allowance for manoeuvres.
#[derive(Clone, Copy)]
pub struct Gate {
    pub margin_m: f64,
    pub sigma_count: f64,
}

impl Gate {
    /// Returns the distance from `next` to the prediction of `previous`, if it is within the gate.
    pub fn measure_distance_m(self, previous: &LocalTrack, next: &LocalTrack) -> Option<f64> {
        let distance_m = compute_distance_m(previous, next);
        (distance_m <= self.compute_reach_m(previous, next)).then_some(distance_m)
    }

    /// Returns whether an aircraft above `sensor` explains both updates. Without an altitude it is
    /// plotted at its slant range, so the plot changes sides while that range is continuous.
    pub fn is_overhead_pass(self, sensor: GeoPoint, updates: [&LocalTrack; 2]) -> bool {
        let is_slant_plot = |t: &&LocalTrack| t.domain != Domain::Surface && t.altitude_m.is_none();
        let [previous_m, next_m] =
            updates.map(|track| sensor.to_ecef().distance_m(track.position.to_ecef()));
        updates.iter().all(is_slant_plot)
            && previous_m.max(next_m) <= MAX_OVERHEAD_RANGE_M
            && (next_m - previous_m).abs() <= self.compute_reach_m(updates[0], updates[1])
    }

    fn compute_reach_m(self, previous: &LocalTrack, next: &LocalTrack) -> f64 {
        let elapsed_s = next.time.seconds_since(previous.time).abs();
        let speed_mps = compute_speed_mps(previous).max(compute_speed_mps(next));
        self.compute_radius_m(previous, next) + (speed_mps + SPEED_MARGIN_MPS) * elapsed_s
    }

    pub fn compute_radius_m(self, first: &LocalTrack, second: &LocalTrack) -> f64 {
        let [first, second] = [first, second].map(|track| track.position_covariance);
        self.margin_m + self.sigma_count * (first.xx + first.yy + second.xx + second.yy).sqrt()
    }
}

pub fn compute_speed_mps(track: &LocalTrack) -> f64 {
    compute_length(track.velocity_mps)
}

/// `f64::hypot` takes much longer, to avoid an overflow that no distance on Earth causes.
fn compute_length([x, y]: [f64; 2]) -> f64 {
    (x * x + y * y).sqrt()
}

/// Returns the distance between two tracks, predicted to one time with their mean velocity.
pub fn compute_distance_m(first: &LocalTrack, second: &LocalTrack) -> f64 {
    let elapsed_s = second.time.seconds_since(first.time);
    let east_deg =
        (second.position.lon_deg - first.position.lon_deg + 180.0).rem_euclid(360.0) - 180.0;
    let offset_deg = [
        east_deg * first.position.lat_deg.to_radians().cos(),
        second.position.lat_deg - first.position.lat_deg,
    ];
    compute_length([0, 1].map(|axis| {
        let velocity_mps = f64::midpoint(first.velocity_mps[axis], second.velocity_mps[axis]);
        offset_deg[axis] * METRES_PER_DEGREE - velocity_mps * elapsed_s
    }))
}
