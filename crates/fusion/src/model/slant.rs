//! The model of a radar without altitude, which plots the slant range of an aircraft as its ground
//! range: slant² = ground² + altitude².
//!
//! If its tracker works on those plots, its velocities are theirs too, and not the aircraft's.

use std::f64::consts::FRAC_PI_2;

use trackmesh_types::{Covariance, Domain, Estimate};

use super::{domain::get_model_domain, motion::CLIMB_RATE_SIGMA_MPS};
use crate::estimate::{
    CovarianceExt, ImpliedAltitude, Measurement, add_scaled, dot, split_vector, subtract,
    turn_clockwise,
};

/// The altitude of an aircraft is taken to be uniform up to this, and never above the ceiling.
const USUAL_MAX_ALTITUDE_M: f64 = 11_000.0;
const CEILING_M: f64 = 14_000.0;
/// The prior of an aircraft relative to a ship, for a slow source of unknown domain.
pub const UNKNOWN_AIRCRAFT_SHARE: f64 = 0.3;
/// The usual altitude and the ceiling of such an aircraft.
const SLOW_ALTITUDE_M: f64 = 1000.0;
const SLOW_CEILING_M: f64 = 3000.0;
/// A surface radar holds an aircraft, as a ship, only below this.
pub const MAX_CROSS_DOMAIN_ALTITUDE_M: f64 = 1500.0;
/// How long a tracker trails the bend of the path of a plot.
const PLOT_TRACKER_LAG_S: f64 = 3.0;
/// The limit of that lag, in sigmas of the plot's velocity.
const UNDETECTED_BEND_SIGMA_COUNT: f64 = 4.0;
/// Velocities are converted as if the ground range were at least this share of the slant range.
const MIN_GROUND_SHARE: f64 = 0.2;
const ITERATION_COUNT: usize = 6;

/// The observation of an aircraft by a radar without altitude.
#[derive(Clone, Copy)]
pub struct SlantPlot {
    slant_range_m: f64,
    line_of_sight: [f64; 2],
    radar_position_m: [f64; 2],
}

/// The square of an altitude. Slant ranges are linear in it.
#[derive(Clone, Copy)]
pub struct SquaredAltitude {
    pub mean_m2: f64,
    pub variance: f64,
}

impl SquaredAltitude {
    pub fn new(altitude_m: f64, variance: f64) -> Self {
        let mean_m2 = altitude_m * altitude_m;
        Self { mean_m2, variance: (4.0 * mean_m2 + 2.0 * variance) * variance }
    }

    /// Returns the altitude and its variance.
    pub fn to_altitude(self) -> (f64, f64) {
        (self.mean_m2.sqrt(), self.variance / (4.0 * self.mean_m2 + self.variance.sqrt()))
    }

    /// Returns the integral of this likelihood, scaled to a peak of 1, over a uniform distribution
    /// of the altitude up to `limit_m2`.
    fn integrate_over_prior(self, limit_m2: f64) -> f64 {
        let half_width_m2 = (FRAC_PI_2 * self.variance).sqrt();
        let [low_m, high_m] = [-half_width_m2, half_width_m2]
            .map(|offset_m2| (self.mean_m2 + offset_m2).clamp(0.0, limit_m2).sqrt());
        (high_m - low_m + 1.0) / (limit_m2.sqrt() + 1.0)
    }

    pub fn find_implied(measurement: &Measurement) -> Option<Self> {
        let ImpliedAltitude { mean_m2, information } = measurement.implied_altitude;
        (information > 0.0)
            .then(|| Self { mean_m2: mean_m2.into(), variance: 1.0 / f64::from(information) })
    }
}

impl From<SquaredAltitude> for ImpliedAltitude {
    fn from(SquaredAltitude { mean_m2, variance }: SquaredAltitude) -> Self {
        Self { mean_m2: mean_m2 as f32, information: (1.0 / variance) as f32 }
    }
}

impl SlantPlot {
    /// Returns `None` unless `measurement` is one radar's air track without an altitude.
    #[inline]
    pub fn find(measurement: &Measurement) -> Option<Self> {
        let Measurement { estimate, radar_position_m, .. } = measurement;
        if estimate.altitude_m.is_some() || get_model_domain(estimate) != Domain::Air {
            return None;
        }
        let observed_m =
            add_scaled(estimate.position_m, -estimate.observation_age_s, estimate.velocity_mps);
        let radar_position_m = (*radar_position_m)?;
        let (slant_range_m, line_of_sight) = split_vector(subtract(observed_m, radar_position_m));
        Some(Self { slant_range_m, line_of_sight, radar_position_m })
    }

    /// Returns how far the target of `measurement` can be from it, if it is or may be a slant plot.
    #[inline]
    pub fn compute_reach_m(measurement: &Measurement) -> f64 {
        if let Some(plot) = Self::find(measurement) {
            return plot.compute_max_displacement_m();
        }
        Self::find_unknown(measurement)
            .map_or(0.0, |plot| plot.compute_displacement_m(SLOW_CEILING_M * SLOW_CEILING_M))
    }

    /// Returns the mean square of the distance from `measurement` to its target that slant range adds.
    pub fn compute_slant_variance(measurement: &Measurement) -> f64 {
        let unknown_variance =
            || Some(Self::find_unknown(measurement)?.compute_unknown_variance(f64::INFINITY));
        let variance = Self::find(measurement).map(Self::compute_displacement_variance);
        variance.or_else(unknown_variance).unwrap_or(0.0)
    }

    /// Like `compute_slant_variance`, for a slow plot of unknown domain whose altitude is at most
    /// about the root of `squared_altitude_m2`.
    pub fn compute_unknown_variance(self, squared_altitude_m2: f64) -> f64 {
        let altitude_m2 = squared_altitude_m2.min(SLOW_ALTITUDE_M * SLOW_ALTITUDE_M);
        UNKNOWN_AIRCRAFT_SHARE * self.compute_displacement_m(altitude_m2).powi(2)
    }

    /// Returns the slant plot that `measurement` would be, if its domain is unknown.
    #[inline]
    fn find_unknown(measurement: &Measurement) -> Option<Self> {
        (measurement.estimate.domain == Domain::Unknown).then_some(())?;
        Self::find(&measurement.assume_aircraft())
    }

    fn compute_displacement_m(self, squared_altitude_m2: f64) -> f64 {
        self.slant_range_m - self.compute_ground_range_m(squared_altitude_m2)
    }

    /// Returns how far the aircraft can be from its plot.
    pub fn compute_max_displacement_m(self) -> f64 {
        self.compute_displacement_m(CEILING_M * CEILING_M)
    }

    /// Returns the mean square of the distance from the plot to the aircraft.
    fn compute_displacement_variance(self) -> f64 {
        let slant_m = self.slant_range_m.max(1.0);
        let sine = (USUAL_MAX_ALTITUDE_M / slant_m).min(1.0);
        let mean_cosine = ((1.0 - sine * sine).sqrt() + libm::asin(sine) / sine) / 2.0;
        slant_m * slant_m * (2.0 - sine * sine / 3.0 - 2.0 * mean_cosine).max(0.0)
    }

    /// Returns the sigma of the ground range that the error of `altitude` causes.
    pub fn compute_ground_sigma_m(self, altitude: SquaredAltitude) -> f64 {
        compute_range_sigma_m(self.compute_ground_range_m(altitude.mean_m2), altitude.variance)
    }

    /// Returns `plot` at the ground range that `altitude` gives.
    pub fn project_to_ground(self, plot: &Estimate, altitude: SquaredAltitude) -> Estimate {
        self.project_linearly(plot, altitude, self.compute_ground_range_m(altitude.mean_m2))
    }

    /// Like `project_to_ground`, for a comparison with `track`, if that has an altitude.
    ///
    /// A plot from nearly overhead has a large error on the ground, but only near its radar. So
    /// the projection is linearized midway between its ground range and that of `track`.
    pub fn project_towards(self, plot: &Estimate, track: &Estimate) -> Option<Estimate> {
        let altitude = SquaredAltitude::new(track.altitude_m?, track.altitude_variance);
        let observed_m = add_scaled(track.position_m, -plot.observation_age_s, track.velocity_mps);
        let track_range_m = split_vector(subtract(observed_m, self.radar_position_m)).0;
        let range_m = (self.compute_ground_range_m(altitude.mean_m2) + track_range_m) / 2.0;
        Some(self.project_linearly(plot, altitude, range_m.min(self.slant_range_m)))
    }

    /// Projects `plot` to the ground, with the errors that it would have at `ground_range_m`.
    fn project_linearly(
        self,
        plot: &Estimate,
        altitude: SquaredAltitude,
        ground_range_m: f64,
    ) -> Estimate {
        let (direction, age_s) = (self.line_of_sight, plot.observation_age_s);
        let mut estimate = *plot;
        if std::mem::take(&mut estimate.has_slant_velocity) {
            self.convert_velocity(&mut estimate, ground_range_m);
        }
        let range_variance = dot(direction, estimate.position_covariance.multiply(direction));
        // `altitude` is that of the cycle, and the plot is older.
        let variance = altitude.variance
            + 4.0 * altitude.mean_m2 * (CLIMB_RATE_SIGMA_MPS * age_s).powi(2)
            + 4.0 * self.slant_range_m.powi(2) * range_variance;
        let ground_sigma_m = compute_range_sigma_m(ground_range_m, variance);
        let added_variance = (ground_sigma_m.powi(2) - range_variance).max(0.0);
        let shift_m = self.compute_ground_range_m(altitude.mean_m2) - self.slant_range_m;
        Estimate {
            position_m: add_scaled(estimate.position_m, shift_m, direction),
            position_covariance: estimate.position_covariance.add_along(direction, added_variance),
            ..estimate
        }
    }

    /// Replaces the velocity of the plot by that of an aircraft at `ground_range_m`, also in the
    /// prediction since the observation.
    fn convert_velocity(self, plot: &mut Estimate, ground_range_m: f64) {
        let slant_m = self.slant_range_m.max(1.0);
        let share = (ground_range_m / slant_m).clamp(MIN_GROUND_SHARE, 1.0);
        let (along, across) = (self.line_of_sight, turn_clockwise(self.line_of_sight));
        let (along_mps, across_mps) =
            (dot(plot.velocity_mps, along) / share, dot(plot.velocity_mps, across) * share);
        let velocity_mps = add_scaled(add_scaled([0.0; 2], along_mps, along), across_mps, across);
        let change_mps = subtract(velocity_mps, plot.velocity_mps);
        plot.position_m = add_scaled(plot.position_m, plot.observation_age_s, change_mps);
        // The plot of a straight flight accelerates, and a climb changes its slant range.
        let squared_tangent = 1.0 / (share * share) - 1.0;
        let acceleration_mps2 = dot(velocity_mps, velocity_mps) * squared_tangent / slant_m;
        let delay_s = plot.observation_age_s.max(0.0) + PLOT_TRACKER_LAG_S;
        // A sharper bend would have shown in the updates, and then be in the plot's own variance.
        let lag_variance = ((acceleration_mps2 * delay_s).powi(2) / 2.0)
            .min(UNDETECTED_BEND_SIGMA_COUNT.powi(2) * plot.velocity_variance);
        plot.position_covariance =
            plot.position_covariance.add_isotropic(lag_variance * delay_s * delay_s / 4.0);
        plot.velocity_variance += lag_variance
            + squared_tangent * (plot.velocity_variance + CLIMB_RATE_SIGMA_MPS.powi(2)) / 2.0;
        plot.velocity_mps = velocity_mps;
    }

    fn compute_ground_range_m(self, squared_altitude_m2: f64) -> f64 {
        (self.slant_range_m.powi(2) - squared_altitude_m2).max(0.0).sqrt()
    }
}

/// Returns the sigma of `range_m`, if its square has `variance`.
fn compute_range_sigma_m(range_m: f64, variance: f64) -> f64 {
    (variance / (4.0 * range_m.powi(2) + variance.sqrt() + 1.0)).sqrt()
}

/// Returns the altitude at which `measurements` agree best, by Gauss-Newton iteration, and the prior
/// probability that the aircraft is near enough to it for that agreement.
pub fn infer_altitude(measurements: &[Measurement]) -> (SquaredAltitude, f64) {
    let plots = measurements.iter().filter_map(SlantPlot::find);
    let is_low = measurements.iter().any(|m| m.estimate.domain == Domain::Surface);
    let ceiling_m = if is_low { MAX_CROSS_DOMAIN_ALTITUDE_M } else { CEILING_M };
    let limit_m2 = plots.fold(ceiling_m, |limit, plot| limit.min(plot.slant_range_m)).powi(2);
    let prior =
        SquaredAltitude { mean_m2: limit_m2 / 4.0, variance: (limit_m2 / 2.0 + 1.0).powi(2) };
    let implied = measurements.iter().filter_map(SquaredAltitude::find_implied);
    let mut altitude = prior;
    for _ in 0..ITERATION_COUNT {
        let (mut information, mut gradient) = sum_normal_equations(measurements, altitude.mean_m2);
        for term in implied.clone().chain([prior]) {
            information += 1.0 / term.variance;
            gradient += (altitude.mean_m2 - term.mean_m2) / term.variance;
        }
        altitude.mean_m2 = (altitude.mean_m2 - gradient / information).clamp(0.0, 0.995 * limit_m2);
        altitude.variance = 1.0 / information;
    }
    let compute_likelihood_ratio = |term: SquaredAltitude| {
        let distance = (altitude.mean_m2 - term.mean_m2).powi(2) / term.variance;
        let clamped = SquaredAltitude { mean_m2: term.mean_m2.min(limit_m2), ..term };
        libm::exp(-0.5 * distance) / clamped.integrate_over_prior(limit_m2)
    };
    let ratio: f64 = implied.map(compute_likelihood_ratio).product();
    (altitude, ratio * altitude.integrate_over_prior(limit_m2))
}

/// Returns the information and the gradient of the squared altitude, with the position eliminated.
fn sum_normal_equations(measurements: &[Measurement], mean_m2: f64) -> (f64, f64) {
    let origin_m = measurements[0].estimate.position_m;
    let mut weight_sum = Covariance::default();
    let (mut position_sum, mut slope_sum) = ([0.0; 2], [0.0; 2]);
    let (mut information, mut gradient) = (0.0, 0.0);
    for measurement in measurements {
        let (estimate, slope) = match SlantPlot::find(measurement) {
            Some(plot) => (
                plot.project_to_ground(
                    &measurement.estimate,
                    SquaredAltitude { mean_m2, variance: 0.0 },
                ),
                plot.line_of_sight
                    .map(|x| -0.5 * x / plot.compute_ground_range_m(mean_m2).max(1.0)),
            ),
            None => (measurement.estimate, [0.0; 2]),
        };
        let weight = estimate.position_covariance.invert();
        let (offset_m, weighted_slope) =
            (subtract(estimate.position_m, origin_m), weight.multiply(slope));
        weight_sum = weight_sum.add(weight);
        position_sum = add_scaled(position_sum, 1.0, weight.multiply(offset_m));
        slope_sum = add_scaled(slope_sum, 1.0, weighted_slope);
        information += dot(weighted_slope, slope);
        gradient += dot(weighted_slope, offset_m);
    }
    let mean_slope = weight_sum.invert().multiply(slope_sum);
    ((information - dot(mean_slope, slope_sum)).max(0.0), gradient - dot(mean_slope, position_sum))
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use crate::estimate::tests::create_estimate;

    /// Returns the plot of an aircraft above the origin by a radar at `radar_m`.
    pub fn create_plot(radar_m: [f64; 2], altitude_m: f64) -> Measurement {
        let (range_m, direction) = split_vector(radar_m);
        let plot_m = add_scaled(radar_m, -libm::hypot(range_m, altitude_m), direction);
        let estimate = Estimate { domain: Domain::Air, ..create_estimate(plot_m, [200.0, 0.0]) };
        Measurement::new(estimate, Some(radar_m))
    }

    #[test]
    fn two_bearings_give_the_altitude() {
        for altitude_m in [1500.0, 6000.0, 11_000.0] {
            let plots = [[3000.0, 0.0], [0.0, 9000.0]].map(|radar| create_plot(radar, altitude_m));
            let (inferred_m, variance) = infer_altitude(&plots).0.to_altitude();
            assert!((inferred_m - altitude_m).abs() < 10.0, "{inferred_m} for {altitude_m}");
            assert!(variance.sqrt() < 100.0);
        }
    }

    #[test]
    fn a_ship_is_not_the_ground_position_of_a_high_aircraft() {
        let ship = create_estimate([0.0; 2], [0.0; 2]).into();
        let altitude = infer_altitude(&[ship, create_plot([3000.0, 0.0], 7000.0)]).0;
        assert!(altitude.to_altitude().0 <= MAX_CROSS_DOMAIN_ALTITUDE_M);
    }

    #[test]
    fn two_radars_at_one_position_give_no_altitude() {
        let plots = [create_plot([8000.0, 0.0], 5000.0); 2];
        assert!(infer_altitude(&plots).1 > 0.9);
    }
}
