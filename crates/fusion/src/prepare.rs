//! The radar's step: corrects a track list for bias, and predicts it to the start of the cycle.

use rustc_hash::FxHashMap;
use trackmesh_types::{
    AxisMap, Bias, BiasEstimate, Covariance, Cycle, Domain, Estimate, FixedPoint, LocalPlane,
    LocalTrack, RadarReport, ReportedTrack, Reporter, SourceAges, TrackKey, TrackList, UnixTime,
};

use crate::{
    estimate::{CovarianceExt, add_scaled, dot, split_vector, subtract, turn_clockwise},
    manoeuvres::{Manoeuvre, ManoeuvreMonitor},
    model::motion::add_extrapolation_error,
};

/// A time stamp that is further from the start of the cycle is an error of the feed.
const MAX_PREDICTION_S: f64 = 3600.0;
/// Of a track from its radar, and of its speed and altitude. Reports and pictures hold all values
/// within these limits.
const MAX_DISTANCE_M: f64 = 2e6;
const MAX_SPEED_MPS: f64 = 3e3;
const MAX_ALTITUDE_M: f64 = 1e6;
/// No radar resolves more targets in a cell of this width, and the time to associate them grows with
/// the square of their number.
const MAX_CELL_TRACK_COUNT: usize = 64;
const CELL_SIZE_M: f64 = 100.0;
/// The range of every stated sigma. It keeps covariances invertible in double precision.
const MIN_POSITION_SIGMA_M: f64 = 1.0;
const MIN_VELOCITY_SIGMA_MPS: f64 = 0.05;
const MAX_SIGMA: f64 = 1e5;
/// A jump of a track by more sigmas than this is an outlier, and counts as one of `OUTLIER_SIGMA_COUNT`.
const MIN_JUMP_SIGMA_COUNT: f64 = 3.5;
const OUTLIER_SIGMA_COUNT: f64 = 1.5;
/// If more than one of this many tracks has jumped, the sensor has moved and the targets have not.
const MIN_TRACKS_PER_JUMP: usize = 8;

/// Builds the report of `list` for `cycle`, which starts at `cycle_start` on the radar's clock.
///
/// Every key is `Unlabelled`. Tracks with values that are not finite or beyond a limit are left out.
pub fn prepare_report(
    list: &TrackList,
    cycle_start: UnixTime,
    cycle: Cycle,
    reporter: Reporter,
    bias: &BiasEstimate,
    manoeuvres: &ManoeuvreMonitor,
) -> RadarReport {
    let origin = FixedPoint::from(list.sensor_position);
    let correction = Correction::new(LocalPlane::new(origin.into()), cycle_start, bias);
    let coasting_age_s = list.profile.compute_coasting_age_s();
    let report_track = |track: &LocalTrack| {
        let Manoeuvre { acceleration_mps2, sustained_acceleration_mps2, is_steady, jump_m } =
            manoeuvres.describe_track(track.number);
        let coasting_s = cycle_start.seconds_since(track.time) - coasting_age_s;
        let ages =
            SourceAges { coasting_cycles: coasting_s.ceil() as u32, ..SourceAges::default() };
        let corrected = correction.correct_track(track)?;
        // A turn goes on between two scans.
        let seconds = corrected.prediction_s.min(list.profile.scan_period_s);
        let velocity_mps = add_scaled(corrected.velocity_mps, seconds, sustained_acceleration_mps2);
        let position_m =
            add_scaled(corrected.position_m, seconds * seconds / 2.0, sustained_acceleration_mps2);
        let reported = ReportedTrack {
            position_m,
            velocity_mps,
            acceleration_mps2,
            is_steady,
            is_redundant: false,
            ages,
            ..corrected
        };
        is_usable(&reported).then_some((reported, jump_m))
    };
    let (mut tracks, mut outliers) = (Vec::with_capacity(list.tracks.len()), Vec::new());
    let mut cell_counts = FxHashMap::<[i32; 2], usize>::default();
    let is_within_cell_limit = |(track, _): &(ReportedTrack, _)| {
        let cell = track.position_m.map(|value| (value / CELL_SIZE_M).floor() as i32);
        let track_count = cell_counts.entry(cell).or_default();
        *track_count += 1;
        *track_count <= MAX_CELL_TRACK_COUNT
    };
    for (track, jump_m) in list.tracks.iter().filter_map(report_track).filter(is_within_cell_limit)
    {
        outliers.extend(widen_outlier(&track, jump_m).map(|widened| (tracks.len(), widened)));
        tracks.push(track);
    }
    if outliers.len() * MIN_TRACKS_PER_JUMP <= tracks.len() {
        outliers.into_iter().for_each(|(index, widened)| tracks[index] = widened);
    }
    let tracker_lag_s = manoeuvres.get_tracker_lag_s();
    let has_slant_velocities = manoeuvres.has_slant_velocities();
    RadarReport {
        cycle,
        reporter,
        origin,
        bias: *bias,
        tracker_lag_s,
        has_slant_velocities,
        is_realigned: false,
        tracks,
    }
}

/// Returns `track` with sigmas that allow for `jump_m`, if its noise does not explain that.
fn widen_outlier(track: &ReportedTrack, jump_m: [f64; 2]) -> Option<ReportedTrack> {
    let line_of_sight = split_vector(track.position_m).1;
    let errors_m = [
        (track.range_sigma_m, dot(jump_m, line_of_sight).abs()),
        (track.cross_range_sigma_m, dot(jump_m, turn_clockwise(line_of_sight)).abs()),
    ];
    let is_outlier = |&(sigma_m, error_m): &(f64, f64)| error_m > MIN_JUMP_SIGMA_COUNT * sigma_m;
    errors_m.iter().any(is_outlier).then(|| {
        let [range_sigma_m, cross_range_sigma_m] =
            errors_m.map(|(sigma_m, error_m)| sigma_m.max(error_m / OUTLIER_SIGMA_COUNT));
        ReportedTrack { range_sigma_m, cross_range_sigma_m, ..*track }
    })
}

struct Correction {
    plane: LocalPlane,
    cycle_start: UnixTime,
    rotation: AxisMap,
    offset_m: [f64; 2],
    /// Of the sigmas of position and velocity.
    error_scales: [f64; 2],
}

impl Correction {
    fn new(plane: LocalPlane, cycle_start: UnixTime, bias: &BiasEstimate) -> Self {
        let (sin, cos) = libm::sincos(f64::from(bias.mean.heading_deg).to_radians());
        Self {
            plane,
            cycle_start: cycle_start.add_seconds(bias.mean.clock_s.into()),
            rotation: AxisMap([[cos, -sin], [sin, cos]]),
            offset_m: bias.mean.position_m.map(f64::from),
            error_scales: bias.log_error_scale.map(|log_scale| libm::exp(log_scale.into())),
        }
    }

    /// Returns `None` beyond `MAX_DISTANCE_M`, since the projection mirrors the far hemisphere.
    fn correct_track(&self, track: &LocalTrack) -> Option<ReportedTrack> {
        let point = track.position.to_ecef();
        (self.plane.measure_distance_m(point) < MAX_DISTANCE_M).then_some(())?;
        let axis_map = self.plane.map_axes_at(point);
        let observed_m = self.plane.project(point);
        let covariance = track.position_covariance.map_axes(&axis_map);
        let line_of_sight = split_vector(observed_m).1;
        let range_variance = dot(line_of_sight, covariance.multiply(line_of_sight));
        let corrected_m = subtract(self.rotation.apply(observed_m), self.offset_m);
        let velocity_mps = self.rotation.apply(axis_map.apply(track.velocity_mps));
        let prediction_s = self.cycle_start.seconds_since(track.time);
        let [position_scale, velocity_scale] = self.error_scales;
        Some(ReportedTrack {
            key: TrackKey::Unlabelled(track.number),
            domain: track.domain,
            position_m: add_scaled(corrected_m, prediction_s, velocity_mps),
            velocity_mps,
            altitude_m: track.altitude_m.filter(|_| track.domain == Domain::Air),
            prediction_s,
            acceleration_mps2: 0.0,
            is_steady: false,
            is_redundant: false,
            ages: SourceAges::default(),
            range_sigma_m: position_scale * range_variance.max(0.0).sqrt(),
            cross_range_sigma_m: position_scale
                * (covariance.trace() - range_variance).max(0.0).sqrt(),
            velocity_sigma_mps: velocity_scale * track.velocity_sigma_mps,
            altitude_sigma_m: position_scale * track.altitude_sigma_m,
        })
    }
}

/// Returns whether the state of `track` is finite and plausible. `widen_track` bounds its sigmas.
#[inline]
pub(crate) fn is_usable(track: &ReportedTrack) -> bool {
    dot(track.position_m, track.position_m) < MAX_DISTANCE_M * MAX_DISTANCE_M
        && dot(track.velocity_mps, track.velocity_mps) <= MAX_SPEED_MPS * MAX_SPEED_MPS
        && track.altitude_m.is_none_or(|altitude_m| altitude_m.abs() <= MAX_ALTITUDE_M)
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
    pub heading_rad2: f64,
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

    /// Returns the estimate of `track` with the errors of noise, bias and a straight prediction.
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
            observation_age_s: track.prediction_s,
            is_steady: track.is_steady,
            ..Estimate::default()
        };
        add_extrapolation_error(&estimate, track.prediction_s)
    }
}
