//! The radar's step: corrects a track list for bias, and predicts it to the start of the cycle.

use trackmesh_types::{
    AxisMap, Bias, BiasEstimate, Covariance, Cycle, Domain, Estimate, FixedPoint, LocalPlane,
    LocalTrack, RadarReport, ReportedTrack, Reporter, TrackKey, TrackList, TrackNumber, UnixTime,
};

use crate::{
    CovarianceExt, add_prediction_error,
    estimate::{add_scaled, dot, split_vector, subtract},
};

/// A track whose last update is older is not data: three scans of the slowest supported radar.
const MAX_PREDICTION_S: f64 = 36.0;
/// The range of every stated sigma. It keeps covariances invertible in double precision.
const MIN_POSITION_SIGMA_M: f64 = 1.0;
const MIN_VELOCITY_SIGMA_MPS: f64 = 0.05;
const MAX_SIGMA: f64 = 1e5;

/// Builds the report of `list` for `cycle`, which starts at `cycle_start` on the radar's clock.
///
/// Leaves out tracks with values that are not finite, or with an update time more than 36 s from
/// `cycle_start`.
pub fn prepare_report(
    list: &TrackList,
    cycle_start: UnixTime,
    cycle: Cycle,
    reporter: Reporter,
    bias: &BiasEstimate,
    key_of: impl Fn(TrackNumber) -> TrackKey,
) -> RadarReport {
    let origin = FixedPoint::from(list.sensor_position);
    let correction = Correction::new(LocalPlane::new(origin.into()), cycle_start, bias.mean);
    let correct_track = |track: &LocalTrack| correction.correct_track(track, key_of(track.number));
    let mut tracks = Vec::with_capacity(list.tracks.len());
    tracks.extend(list.tracks.iter().map(correct_track).filter(is_usable));
    RadarReport { cycle, reporter, origin, bias: *bias, tracks }
}

struct Correction {
    plane: LocalPlane,
    cycle_start: UnixTime,
    rotation: AxisMap,
    offset_m: [f64; 2],
}

impl Correction {
    fn new(plane: LocalPlane, cycle_start: UnixTime, bias: Bias) -> Self {
        let (sin, cos) = libm::sincos(f64::from(bias.heading_deg).to_radians());
        Self {
            plane,
            cycle_start: cycle_start.add_seconds(bias.clock_s.into()),
            rotation: AxisMap([[cos, -sin], [sin, cos]]),
            offset_m: bias.position_m.map(f64::from),
        }
    }

    fn correct_track(&self, track: &LocalTrack, key: TrackKey) -> ReportedTrack {
        let point = track.position.to_ecef();
        let axis_map = self.plane.map_axes_at(point);
        let observed_m = self.plane.project(point);
        let covariance = track.position_covariance.map_axes(&axis_map);
        let line_of_sight = split_vector(observed_m).1;
        let range_variance = dot(line_of_sight, covariance.multiply(line_of_sight));
        let corrected_m = subtract(self.rotation.apply(observed_m), self.offset_m);
        let velocity_mps = self.rotation.apply(axis_map.apply(track.velocity_mps));
        let prediction_s = self.cycle_start.seconds_since(track.time);
        ReportedTrack {
            key,
            domain: track.domain,
            position_m: add_scaled(corrected_m, prediction_s, velocity_mps),
            velocity_mps,
            altitude_m: track.altitude_m.filter(|_| track.domain == Domain::Air),
            prediction_s,
            range_sigma_m: range_variance.max(0.0).sqrt(),
            cross_range_sigma_m: (covariance.trace() - range_variance).max(0.0).sqrt(),
            velocity_sigma_mps: track.velocity_sigma_mps,
            altitude_sigma_m: track.altitude_sigma_m,
        }
    }
}

/// Returns whether the state of `track` is finite and recent. `widen_track` bounds its sigmas.
#[inline]
pub(crate) fn is_usable(track: &ReportedTrack) -> bool {
    dot(track.position_m, track.position_m) < 4e12
        && dot(track.velocity_mps, track.velocity_mps) < 1e8
        && track.altitude_m.is_none_or(|altitude_m| altitude_m.abs() < 1e7)
        && track.prediction_s.abs() <= MAX_PREDICTION_S
}

/// Squares `sigma` within `minimum..=MAX_SIGMA`. NaN gives `minimum`.
#[inline]
fn to_variance(sigma: f64, minimum: f64) -> f64 {
    let sigma = if sigma > minimum { sigma } else { minimum };
    let sigma = if sigma < MAX_SIGMA { sigma } else { MAX_SIGMA };
    sigma * sigma
}

/// The variances of the bias that remains after a radar's correction.
#[derive(Clone, Copy)]
pub(crate) struct BiasVariance {
    heading_rad2: f64,
    position_m2: f64,
    clock_s2: f64,
}

impl BiasVariance {
    pub fn new(sigma: Bias) -> Self {
        Self {
            heading_rad2: to_variance(f64::from(sigma.heading_deg).to_radians(), 0.0).min(1.0),
            position_m2: to_variance(sigma.position_m[0].max(sigma.position_m[1]).into(), 0.0),
            clock_s2: to_variance(sigma.clock_s.into(), 0.0).min(100.0),
        }
    }

    /// Returns the estimate of `track` with all of its errors: noise, bias and prediction.
    #[inline(always)]
    pub fn widen_track(&self, track: &ReportedTrack) -> Estimate {
        let (range_m, line_of_sight) = split_vector(track.position_m);
        let noise = Covariance::from_axes(
            line_of_sight,
            to_variance(track.range_sigma_m, MIN_POSITION_SIGMA_M),
            to_variance(track.cross_range_sigma_m, MIN_POSITION_SIGMA_M)
                + self.heading_rad2 * range_m * range_m,
        );
        let [east, north] = track.velocity_mps;
        let velocity_product = Covariance { xx: east * east, xy: east * north, yy: north * north };
        let estimate = Estimate {
            domain: track.domain,
            position_m: track.position_m,
            velocity_mps: track.velocity_mps,
            altitude_m: track.altitude_m,
            position_covariance: noise
                .add_isotropic(self.position_m2)
                .add(velocity_product.scale(self.clock_s2)),
            velocity_variance: to_variance(track.velocity_sigma_mps, MIN_VELOCITY_SIGMA_MPS)
                + self.heading_rad2 * velocity_product.trace(),
            altitude_variance: to_variance(track.altitude_sigma_m, MIN_POSITION_SIGMA_M),
        };
        if track.prediction_s == 0.0 {
            return estimate;
        }
        add_prediction_error(&estimate, track.prediction_s)
    }
}
