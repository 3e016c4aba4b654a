//! Estimates the velocity of the tracks for which a sensor states only positions.

use std::collections::BTreeMap;

use trackmesh_types::{Covariance, Ecef, GeoPoint, LocalPlane, UnixTime};

/// The first estimate needs this many positions, so that a jump between two of them shows.
const MIN_SAMPLE_COUNT: usize = 3;
/// Further positions count for this long. The estimate lags behind a turn by half of it.
const WINDOW_S: f64 = 15.0;
/// Exceeds three of the slowest scans.
const HISTORY_TIMEOUT_S: f64 = 40.0;
/// A position that follows sooner repeats the last one.
const MIN_INTERVAL_S: f64 = 0.5;
/// A position is of another target if it is further from the prediction than these explain.
const JUMP_SIGMA_COUNT: f64 = 5.0;
const MAX_ACCELERATION_MPS2: f64 = 10.0;
const MAX_TURN_RATE_RAD_S: f64 = 0.2;

#[derive(Clone, Copy)]
pub struct VelocityEstimate {
    pub velocity_mps: [f64; 2],
    pub sigma_mps: f64,
}

/// The least-squares line through some positions, in the plane and at the time of a later one.
struct LineFit {
    offset_m: [f64; 2],
    velocity_mps: [f64; 2],
    /// The root of the summed squares of the times about their mean.
    spread_s: f64,
    mean_age_s: f64,
}

/// Its size is bounded by the 16-bit track numbers, and by `WINDOW_S` over `MIN_INTERVAL_S`.
#[derive(Default)]
pub struct VelocityEstimator {
    histories: BTreeMap<u16, Vec<(UnixTime, Ecef)>>,
}

/// Returns `None` for fewer than two `samples`.
fn fit_line(samples: &[(UnixTime, Ecef)], now: UnixTime, plane: &LocalPlane) -> Option<LineFit> {
    samples.get(1)?;
    let count = samples.len() as f64;
    let mean_age_s = samples.iter().map(|(time, _)| now.seconds_since(*time)).sum::<f64>() / count;
    let (mut mean_m, mut moment, mut squared_spread) = ([0.0; 2], [0.0; 2], 0.0);
    for &(time, position) in samples {
        let (offset_s, position_m) =
            (mean_age_s - now.seconds_since(time), plane.project(position));
        squared_spread += offset_s * offset_s;
        for axis in 0..2 {
            mean_m[axis] += position_m[axis] / count;
            moment[axis] += position_m[axis] * offset_s;
        }
    }
    let velocity_mps = moment.map(|moment| moment / squared_spread);
    let offset_m = [0, 1].map(|axis| mean_m[axis] + velocity_mps[axis] * mean_age_s);
    Some(LineFit { offset_m, velocity_mps, spread_s: squared_spread.sqrt(), mean_age_s })
}

impl VelocityEstimator {
    /// Adds a position of track `number`. Returns `None` until the target has `MIN_SAMPLE_COUNT`.
    pub fn add_position(
        &mut self,
        number: u16,
        time: UnixTime,
        position: GeoPoint,
        covariance: Covariance,
    ) -> Option<VelocityEstimate> {
        let (samples, plane) =
            (self.histories.entry(number).or_default(), LocalPlane::new(position));
        let sigma_m = ((covariance.xx + covariance.yy) / 2.0).sqrt();
        let is_jump = fit_line(samples, time, &plane).is_some_and(|fit| {
            let noise_m = sigma_m * (1.0 + fit.mean_age_s / fit.spread_s);
            let speed_mps = fit.velocity_mps[0].hypot(fit.velocity_mps[1]);
            let acceleration_mps2 = MAX_ACCELERATION_MPS2.min(speed_mps * MAX_TURN_RATE_RAD_S);
            let turn_m = acceleration_mps2 * fit.mean_age_s.powi(2) / 2.0;
            fit.offset_m[0].hypot(fit.offset_m[1]) > JUMP_SIGMA_COUNT * noise_m + turn_m
        });
        if is_jump {
            samples.clear();
        }
        if samples.last().is_none_or(|(last, _)| time.seconds_since(*last) >= MIN_INTERVAL_S) {
            samples.push((time, position.to_ecef()));
        }
        let expired_count = samples.partition_point(|(old, _)| time.seconds_since(*old) > WINDOW_S);
        samples.drain(..expired_count.min(samples.len().checked_sub(MIN_SAMPLE_COUNT)?));
        let fit = fit_line(samples, time, &plane)?;
        // In a turn, the line misses the newest position. The lag of its velocity is then 1.5 to 3 of these.
        let lag_mps = 2.0 * fit.offset_m[0].hypot(fit.offset_m[1]) / fit.mean_age_s;
        Some(VelocityEstimate {
            velocity_mps: fit.velocity_mps,
            sigma_mps: lag_mps.max(sigma_m / fit.spread_s),
        })
    }

    pub fn remove_history(&mut self, number: u16) {
        self.histories.remove(&number);
    }

    pub fn remove_expired_histories(&mut self, now: UnixTime) {
        self.histories.retain(|_, samples| {
            samples.last().is_some_and(|(time, _)| now.seconds_since(*time) <= HISTORY_TIMEOUT_S)
        });
    }
}
