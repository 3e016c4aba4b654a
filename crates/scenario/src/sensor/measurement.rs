//! The errors of one update of a local track.

use rand::Rng;
use rand_distr::StudentT;
use trackmesh_types::{Covariance, Domain, GeoPoint, LocalPlane};

use super::{alignment::Alignment, observation::Observation};
use crate::{
    RadarGroup, TargetState,
    projection::{add_scaled, compute_length, rotate_clockwise},
    random::draw_normal,
    scene::Scene,
};

const MIN_CROSS_RANGE_SIGMA_M: f64 = 10.0;
/// The distance of the reflecting point from the centre of a hull that is seen end on.
const REFLECTION_LENGTH_SHARE: f64 = 0.35;
/// The share of the length of a target that its true sigma includes.
const SIGMA_LENGTH_SHARE: f64 = 0.25;

/// The first-order Gauss-Markov noise of one radar.
pub(super) struct NoiseModel {
    /// The true sigmas over the stated ones.
    pub error_scale: f64,
    correlation_s: f64,
    /// The correlation of two errors that are 1 s apart.
    step_correlation: f64,
    /// The distribution of the innovations, and the factor that gives it unit variance.
    heavy_tail: Option<(StudentT<f64>, f64)>,
}

impl NoiseModel {
    pub fn new(config: &RadarGroup, error_scale: f64) -> Self {
        let create_tail = |dof: f64| Some((StudentT::new(dof).ok()?, ((dof - 2.0) / dof).sqrt()));
        Self {
            error_scale,
            correlation_s: config.correlation_s,
            step_correlation: libm::exp(-1.0 / config.correlation_s),
            heavy_tail: config.error_tail_dof.and_then(create_tail),
        }
    }

    /// Draws the errors of an update at `time_s`, which continue those of `held`.
    pub fn draw_noise(&self, rng: &mut impl Rng, time_s: f64, held: Option<&Observation>) -> Noise {
        let correlation = held.map_or(0.0, |held| match time_s - held.time_s {
            1.0 => self.step_correlation,
            elapsed_s => libm::exp(-elapsed_s / self.correlation_s),
        });
        let innovation_scale = (1.0 - correlation * correlation).sqrt();
        let innovations = [(); 5].map(|()| match self.heavy_tail {
            None => innovation_scale * draw_normal(rng),
            Some((distribution, scale)) => innovation_scale * scale * rng.sample(distribution),
        });
        let previous = held.map_or([0.0; 5], |held| held.unit_errors);
        Noise { unit_errors: add_scaled(innovations, correlation, previous), innovations }
    }
}

/// In units of the true sigmas: cross-range, range, two axes of velocity, altitude.
pub(super) struct Noise {
    unit_errors: [f64; 5],
    /// The newly drawn part of `unit_errors`.
    innovations: [f64; 5],
}

/// The state of one radar in one step, as far as its measurements depend on it.
pub(super) struct Measurer<'a> {
    pub scene: &'a Scene<'a>,
    pub config: &'a RadarGroup,
    pub alignment: &'a Alignment,
    /// The plane at the true position of the radar.
    pub plane: &'a LocalPlane,
    /// The position of the radar with its position bias.
    pub radar_position: GeoPoint,
    pub error_scale: f64,
}

impl Measurer<'_> {
    /// Measures `target`, which is the true state `age_s` before the current step.
    pub fn measure_target(&self, target: &TargetState, age_s: f64, noise: &Noise) -> Observation {
        let (config, scale) = (self.config, self.error_scale);
        let lag_mps = self.scene.compute_lag_error_mps(target.id, config.tracker_lag_s, age_s);
        let axes = self.plane.map_axes_at(target.position);
        let hull_m = axes.apply(target.hull_axis).map(|component| component * target.length_m);
        let offset_m = self.locate_echo_m(target, hull_m);
        let (range_m, bearing) = to_polar(offset_m);
        let along_m = config.range_sigma_m;
        let across_m =
            (range_m * config.azimuth_sigma_deg.to_radians()).max(MIN_CROSS_RANGE_SIGMA_M);
        let to_metres = |[across, along, ..]: [f64; 5]| {
            rotate_clockwise([across * across_m * scale, along * along_m * scale], bearing.into())
        };
        let noise_m = to_metres(noise.unit_errors);
        let tracked_m = add_scaled(offset_m, config.tracker_lag_s / 2.0, axes.apply(lag_mps));
        let rotation = self.alignment.compute_rotation(age_s);
        let rotated_m = rotate_clockwise(add_scaled(tracked_m, 1.0, noise_m), rotation);

        let [_, _, east_error, north_error, altitude_error] = noise.unit_errors;
        let velocity_mps = add_scaled(
            add_scaled(target.velocity_mps, 1.0, lag_mps),
            scale * config.velocity_sigma_mps,
            [east_error, north_error],
        );
        let altitude_m = target.altitude_m.filter(|_| config.measures_altitude);
        let altitude_sigma_m = scale * config.altitude_sigma_m;
        let [sin, cos] = axes.invert().apply(rotate_clockwise(bearing, rotation));
        let (along_variance, across_variance) = (along_m * along_m, across_m * across_m);
        let (sigma_m, velocity_sigma_mps) = self.compute_true_sigmas(target, range_m, across_m);
        let time_s = f64::from(self.scene.step) - age_s;
        let position_m = add_scaled(rotated_m, 1.0, self.alignment.bias.position_m);
        Observation {
            target: target.id,
            time_s,
            position: self.plane.unproject(position_m),
            true_position: target.position,
            velocity_mps: rotate_clockwise(velocity_mps, rotation),
            altitude_m: altitude_m.map(|m| m + altitude_sigma_m * altitude_error),
            is_air: target.domain == Domain::Air,
            covariance: Covariance {
                xx: along_variance * sin * sin + across_variance * cos * cos,
                xy: (along_variance - across_variance) * sin * cos,
                yy: along_variance * cos * cos + across_variance * sin * sin,
            },
            noise_m,
            innovation_m: to_metres(noise.innovations),
            sigma_m,
            velocity_sigma_mps,
            altitude_sigma_m: altitude_m.map(|_| altitude_sigma_m),
            miss_count: 0,
            scan_time_s: time_s,
            radar_position: self.radar_position,
            unit_errors: noise.unit_errors,
            slot: 0,
        }
    }

    /// Returns where an error-free radar plots `target`: the reflecting point of the hull, at its
    /// slant range unless the radar measures altitude. `hull_m` runs from stern to bow.
    fn locate_echo_m(&self, target: &TargetState, hull_m: [f64; 2]) -> [f64; 2] {
        let mut offset_m = self.plane.project(target.position);
        if target.length_m > 0.0 {
            let (_, [east, north]) = to_polar(offset_m);
            let aspect_cosine = -(hull_m[0] * east + hull_m[1] * north) / target.length_m;
            offset_m = add_scaled(offset_m, REFLECTION_LENGTH_SHARE * aspect_cosine, hull_m);
        }
        let Some(altitude_m) = target.altitude_m.filter(|_| !self.config.measures_altitude) else {
            return offset_m;
        };
        let (range_m, bearing) = to_polar(offset_m);
        bearing.map(|component| component * compute_length([range_m, altitude_m]))
    }

    /// Returns `Observation::sigma_m` and `Observation::velocity_sigma_mps`.
    fn compute_true_sigmas(&self, target: &TargetState, range_m: f64, across_m: f64) -> (f64, f64) {
        let (config, scale) = (self.config, self.error_scale);
        let heading_sigma =
            compute_length([config.heading_bias_deg, config.heading_wander_deg]).to_radians();
        let speed_mps = compute_length(target.velocity_mps);
        let lag_mps = target.max_acceleration_mps2 * config.tracker_lag_s;
        let square = |value: f64| value * value;
        let major_variance = square(scale * config.range_sigma_m)
            .max(square(scale * across_m) + square(range_m * heading_sigma));
        let variance = major_variance
            + square(config.position_bias_m)
            + square(lag_mps * config.tracker_lag_s / 2.0)
            + square(SIGMA_LENGTH_SHARE * target.length_m);
        let velocity_terms =
            [scale * config.velocity_sigma_mps, speed_mps * heading_sigma, lag_mps];
        (variance.sqrt(), compute_length(velocity_terms))
    }
}

/// Returns the length and the direction of `offset_m`. The direction of a zero vector is north.
fn to_polar(offset_m: [f64; 2]) -> (f64, [f64; 2]) {
    let range_m = compute_length(offset_m);
    (range_m, if range_m > 0.0 { offset_m.map(|m| m / range_m) } else { [0.0, 1.0] })
}
