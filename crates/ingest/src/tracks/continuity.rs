//! Decides whether two updates under one track number are of one target.

use trackmesh_types::{Domain, GeoPoint, LocalTrack, METRES_PER_DEGREE};

use crate::profile::MAX_SCAN_INTERVAL_S;

/// Allows for the stated speed of a new track, which starts at zero.
const SPEED_MARGIN_MPS: f64 = 5.0;
/// No aircraft at a larger slant range is above its radar.
const MAX_OVERHEAD_RANGE_M: f64 = 15_000.0;
/// After lost lists, the reach of an aircraft soon covers the whole sensor.
const MAX_GAP_DISTANCE_M: f64 = 3000.0;
/// 98% of the errors of a position are within this many times their root mean square.
const NOISE_FACTOR: f64 = 2.0;
const LISTED_MARGIN_M: f64 = 2000.0;
const RANGE_TOLERANCE_M: f64 = 300.0;
const ALTITUDE_MARGIN_M: f64 = 300.0;
const MAX_CLIMB_RATE_MPS: f64 = 15.0;

/// What the input says of the number between two updates.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Evidence {
    /// Each list has held it, so only a jump that no error explains is another target.
    Listed,
    /// It is in the lists before and after a gap. A sender of lists rarely reuses a number at once.
    ListedAcrossGap,
    /// No end has arrived, but many sensors send none.
    NoEnd,
    /// Its end may have been lost, so a manoeuvre cannot be told from another target.
    LostInput,
}

/// Returns the distance from `next` to the prediction of `previous`, if `next` continues it.
pub fn measure_continuation_m(
    evidence: Evidence,
    sensor: Option<GeoPoint>,
    previous: &LocalTrack,
    next: &LocalTrack,
) -> Option<f64> {
    let (margin_m, sigma_count) = match evidence {
        Evidence::Listed => (LISTED_MARGIN_M, 20.0),
        Evidence::ListedAcrossGap => (300.0, 6.0),
        Evidence::NoEnd | Evidence::LostInput => (100.0, 5.0),
    };
    let error_m = margin_m + sigma_count * compute_rms_error_m(previous, next);
    let elapsed_s = next.time.seconds_since(previous.time).abs();
    let speed_mps = compute_length(previous.velocity_mps).max(compute_length(next.velocity_mps));
    let reach_m = error_m + (speed_mps + SPEED_MARGIN_MPS) * elapsed_s;
    let distance_m = compute_distance_m(previous, next);
    let is_within_gate = match evidence {
        Evidence::Listed | Evidence::NoEnd => distance_m <= reach_m,
        Evidence::ListedAcrossGap => {
            let domains = [previous.domain, next.domain];
            distance_m <= reach_m.min(MAX_GAP_DISTANCE_M)
                && (domains[0] == domains[1] || domains.contains(&Domain::Unknown))
        }
        Evidence::LostInput => {
            let max_climb_m =
                ALTITUDE_MARGIN_M + MAX_CLIMB_RATE_MPS * elapsed_s.min(MAX_SCAN_INTERVAL_S);
            distance_m <= error_m
                && previous
                    .altitude_m
                    .zip(next.altitude_m)
                    .is_none_or(|(old, new)| (new - old).abs() <= max_climb_m)
        }
    };
    // After a longer gap, an overhead pass would explain any two plots near the sensor.
    let is_next_scan = evidence == Evidence::Listed || elapsed_s <= MAX_SCAN_INTERVAL_S;
    (is_within_gate || (is_next_scan && is_overhead_pass(sensor?, [previous, next], reach_m)))
        .then_some(distance_m)
}

/// Returns whether `measure_continuation_m` returns a distance. Most listed tracks need no such measure.
pub fn is_continuation(
    evidence: Evidence,
    sensor: GeoPoint,
    previous: &LocalTrack,
    next: &LocalTrack,
) -> bool {
    let max_offset_deg = (next.position.lat_deg - previous.position.lat_deg).abs()
        + (next.position.lon_deg - previous.position.lon_deg).abs();
    (evidence == Evidence::Listed && max_offset_deg * METRES_PER_DEGREE <= LISTED_MARGIN_M)
        || measure_continuation_m(evidence, Some(sensor), previous, next).is_some()
}

/// Returns whether the noise of both updates explains the `distance_m` of a continuation.
pub fn is_within_noise(previous: &LocalTrack, next: &LocalTrack, distance_m: f64) -> bool {
    distance_m <= NOISE_FACTOR * compute_rms_error_m(previous, next)
}

/// Returns whether the noise of both updates explains the distance of `next` from the prediction.
pub fn is_at_prediction(previous: &LocalTrack, next: &LocalTrack) -> bool {
    is_within_noise(previous, next, compute_distance_m(previous, next))
}

fn compute_rms_error_m(previous: &LocalTrack, next: &LocalTrack) -> f64 {
    let [first, second] = [previous, next].map(|track| track.position_covariance);
    (first.xx + first.yy + second.xx + second.yy).sqrt()
}

/// Returns whether a track has kept its range. Each update has the position of its sensor.
pub fn has_same_range(updates: [(GeoPoint, &LocalTrack); 2]) -> bool {
    let [previous_m, next_m] =
        updates.map(|(sensor, track)| sensor.to_ecef().distance_m(track.position.to_ecef()));
    let [(_, previous), (_, next)] = updates;
    let travel_m = compute_length(next.velocity_mps) * next.time.seconds_since(previous.time).abs();
    (next_m - previous_m).abs() <= RANGE_TOLERANCE_M + travel_m
}

/// Returns whether an aircraft above `sensor` explains both updates. Without an altitude it is
/// plotted at its slant range, so the plot changes sides while that range is continuous.
fn is_overhead_pass(sensor: GeoPoint, updates: [&LocalTrack; 2], reach_m: f64) -> bool {
    let [previous_m, next_m] =
        updates.map(|track| sensor.to_ecef().distance_m(track.position.to_ecef()));
    updates.iter().all(|track| track.domain != Domain::Surface && track.altitude_m.is_none())
        && previous_m.max(next_m) <= MAX_OVERHEAD_RANGE_M
        && (next_m - previous_m).abs() <= reach_m
}

/// `f64::hypot` takes much longer, to avoid an overflow that no distance on Earth causes.
fn compute_length([x, y]: [f64; 2]) -> f64 {
    (x * x + y * y).sqrt()
}

/// Returns the distance between two tracks, predicted to one time with their mean velocity.
fn compute_distance_m(first: &LocalTrack, second: &LocalTrack) -> f64 {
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
