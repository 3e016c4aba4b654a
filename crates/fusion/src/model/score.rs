//! The scorer: the likelihood that two measurements are of one target.
//!
//! Their difference is a mixture: noise alone, an outlier, noise with a manoeuvre since the older
//! observation, and noise with a long hull.

use std::f64::consts::TAU;

use trackmesh_types::{Covariance, Domain, Estimate};

use super::{
    domain::{get_domain_index, get_model_domain},
    fuse::{REASSOCIATION_GATE, complete_domains},
    gap::{compute_gap_altitude_density, compute_gap_density},
    hull::{LONG_HULL_SHARE, compute_hull_covariance, compute_within_hull_probability},
    motion::{
        CLIMB_GRADIENT_SIGMA, COURSE_CHANGE_SIGMA_RAD, compute_manoeuvre_error,
        compute_manoeuvre_probability, compute_speed_change_sigma_mps,
    },
    slant::{SlantPlot, SquaredAltitude, UNKNOWN_AIRCRAFT_SHARE, infer_altitude},
};
use crate::estimate::{
    CovarianceExt, Measurement, compute_distance_squared, dot, split_vector, subtract,
};

/// The degrees of freedom of the Student-t distribution of the noise, which is nearly normal.
const NOISE_DEGREES_OF_FREEDOM: i32 = 100;
/// The same for an outlier, and its variance as a multiple of that of the noise.
const OUTLIER_DEGREES_OF_FREEDOM: i32 = 4;
const OUTLIER_VARIANCE_FACTOR: f64 = 3.0;
/// The typical speeds on the surface and in the air, and the range of altitudes, in the prior.
const SPEED_SCALES_MPS: [f64; 2] = [10.0, 120.0];
const ALTITUDE_SPAN_M: f64 = 8000.0;
/// A target that has manoeuvred unseen for longer cannot be told from a newcomer. It is then
/// recognized only within about `RECOGNITION_SIGMA_M` of its straight prediction.
pub const MAX_MANOEUVRE_GAP_S: f64 = 22.0;
const RECOGNITION_SIGMA_M: f64 = 150.0;
/// The share of the manoeuvres that are sharp turns, and the sigma of their turn rate.
const SHARP_TURN_SHARE: f64 = 0.1;
const SHARP_TURN_RATE_RAD_S: f64 = 0.25;
/// The share of a manoeuvre's position variance that its change of velocity does not explain, and
/// the relative sigma of the time for which that change has acted.
const UNEXPLAINED_MANOEUVRE_SHARE: f64 = 0.1;
const LEVER_SIGMA_SHARE: f64 = 0.5;
/// The sigma of the change of speed in a turn, as a share of its change of velocity.
const TURN_SPEED_SHARE: f64 = 0.25;
/// Two sources of unknown domain that fit as a ship at a lower cost fit no better as an aircraft.
const MIN_SLOW_AIRCRAFT_COST: f64 = 5.0;
/// The width of the kernel that estimates the local density of targets, in sigmas of the noise.
const KERNEL_SIGMA_COUNT: f64 = 6.0;

/// How well two measurements agree. Densities are per m², relative to the prior of velocity and
/// altitude, so they compare with a density of targets.
#[derive(Clone, Copy, Debug)]
pub struct Fit {
    /// The logarithm of the density of the first measurement, if it is of the second's target.
    pub log_density: f64,
    /// How far that is below the density of a perfect agreement. It is about half a chi-square.
    pub cost: f64,
    /// What the second target adds to the local density of targets like the first.
    pub kernel_density: f64,
    /// The probability that a long hull explains the difference.
    pub long_hull_probability: f64,
    /// The expected share of outliers among position, velocity and altitude, if the distance
    /// exceeds the gate of the heads. Otherwise 0.
    pub outlier_probability: f64,
}

/// Returns a chi-square that ranks candidates before they are scored.
#[inline]
pub fn compute_rough_distance(a: &Measurement, b: &Measurement) -> f64 {
    if a.estimate.domain != b.estimate.domain {
        let mut pair = [*a, *b];
        complete_domains(&mut pair);
        return compute_ground_distance(&pair[0], &pair[1]);
    }
    compute_ground_distance(a, b)
}

#[inline]
fn compute_ground_distance(a: &Measurement, b: &Measurement) -> f64 {
    let has_slant_plot = SlantPlot::find(a).or_else(|| SlantPlot::find(b)).is_some();
    if !has_slant_plot {
        return compute_distance_squared(&a.estimate, &b.estimate);
    }
    // In a swarm all velocities agree, so two plots are ranked at the altitude that they imply.
    let (a, b, _) = bring_to_ground(a, b);
    compute_distance_squared(&a, &b)
}

/// Moves a slant plot to the ground, if the other measurement has an altitude.
fn project_to_altitude(a: &Measurement, b: &Measurement) -> Option<(Estimate, Estimate)> {
    let project = |own: &Measurement, other: &Measurement| {
        let estimate = SlantPlot::find(own)?.project_towards(&own.estimate, &other.estimate)?;
        Some(SquaredAltitude::find_implied(own).map_or(estimate, |implied| {
            let (altitude_m, altitude_variance) = implied.to_altitude();
            Estimate { altitude_m: Some(altitude_m), altitude_variance, ..estimate }
        }))
    };
    project(a, b).map(|own| (own, b.estimate)).or_else(|| Some((a.estimate, project(b, a)?)))
}

/// The prior probabilities of the rare causes of a distance.
#[derive(Clone, Copy, Debug, Default)]
pub struct Shares {
    /// Among ships.
    pub long_hull: f64,
    pub outlier: f64,
}

impl Shares {
    /// For a comparison with a transponder, whose false positions have a model of their own.
    pub const PRIOR: Self = Self { long_hull: LONG_HULL_SHARE, outlier: 0.0 };
}

pub fn compute_fit(a: &Measurement, b: &Measurement, shares: Shares) -> Fit {
    if a.estimate.domain != Domain::Unknown && b.estimate.domain != Domain::Unknown {
        return compute_known_fit(a, b, shares);
    }
    // Each density is relative to the prior that `a` has before the comparison.
    let compute_completed_fit = |[own, other]: [Measurement; 2], share: f64| {
        let fit = compute_known_fit(&own, &other, shares);
        let ratio = compute_velocity_prior(&own.estimate) / compute_velocity_prior(&a.estimate);
        let (log_density, kernel_density) =
            (fit.log_density + libm::log(share * ratio), share * ratio * fit.kernel_density);
        Fit { log_density, kernel_density, ..fit }
    };
    let mut pair = [*a, *b];
    complete_domains(&mut pair);
    let fit = compute_completed_fit(pair, 1.0);
    if pair[0].estimate.domain != Domain::Unknown || fit.cost < MIN_SLOW_AIRCRAFT_COST {
        return fit;
    }
    // Two slow plots can be slant plots of one aircraft.
    let air_fit =
        compute_completed_fit([a, b].map(Measurement::assume_aircraft), UNKNOWN_AIRCRAFT_SHARE);
    if air_fit.log_density > fit.log_density { air_fit } else { fit }
}

fn compute_known_fit(a: &Measurement, b: &Measurement, shares: Shares) -> Fit {
    let fit = compute_stated_fit(a, b, shares);
    if !a.estimate.has_slant_velocity && !b.estimate.has_slant_velocity {
        return fit;
    }
    // A radar takes its velocities for those of its plots until enough aircraft have shown otherwise.
    let [a, b] = [a, b].map(|measurement| Measurement {
        estimate: Estimate { has_slant_velocity: false, ..measurement.estimate },
        ..*measurement
    });
    let other = compute_stated_fit(&a, &b, shares);
    let log_density = libm::log((libm::exp(fit.log_density) + libm::exp(other.log_density)) / 2.0);
    Fit { log_density, ..if other.log_density > fit.log_density { other } else { fit } }
}

fn compute_stated_fit(a: &Measurement, b: &Measurement, shares: Shares) -> Fit {
    let stated_prior = compute_velocity_prior(&a.estimate) * compute_velocity_prior(&b.estimate);
    let (a, b, altitude_factor) = bring_to_ground(a, b);
    let difference = Difference::new(&a, &b, shares.outlier);
    let peak = difference.compute_peak_density(Covariance::default(), 0.0);
    let (mut density, outlier_share) = difference.compute_density(Covariance::default(), 0.0);
    let outlier_density = outlier_share * density;
    let older = if a.observation_age_s > b.observation_age_s { &a } else { &b };
    let probability = compute_manoeuvre_probability(older.observation_age_s);
    if probability > 0.0 {
        let [usual_density, sharp_density] =
            [compute_unseen_error(older), compute_sharp_turn_error(older)]
                .map(|error| difference.compute_manoeuvre_density(error, &a, &b));
        density += probability
            * (usual_density + SHARP_TURN_SHARE * (sharp_density - usual_density) - density);
    }
    let mut hull_density = 0.0;
    if [&a, &b].map(get_model_domain) == [Domain::Surface; 2] {
        // No hull is longer than a limit, so this term has no heavy tail.
        let without_outliers = Difference { outlier_share: 0.0, ..difference };
        hull_density = shares.long_hull
            * without_outliers.compute_density(compute_hull_covariance(&b), 0.0).0
            * compute_within_hull_probability(
                difference.position_m,
                difference.position_covariance,
            );
        density += hull_density - shares.long_hull * density;
    }
    let [long_hull_probability, outlier_probability] = [hull_density, outlier_density]
        .map(|part| (part / density.max(f64::MIN_POSITIVE)).min(1.0));
    if older.observation_age_s > MAX_MANOEUVRE_GAP_S {
        let newer = if a.observation_age_s > b.observation_age_s { &b } else { &a };
        let altitude_factor = difference.altitude.map_or(1.0, |(square, variance)| {
            ALTITUDE_SPAN_M * compute_gap_altitude_density(square.sqrt(), variance, older)
        });
        density = compute_gap_density(newer, older) * altitude_factor;
    }
    // An altitude is unlikely if it converts the velocity of a plot to that of no aircraft.
    let scale = altitude_factor * compute_velocity_prior(&b) / stated_prior;
    let (distance, dimension_count) = (difference.list_distances(Covariance::default(), 0.0))
        .fold((0.0, 0), |sum, (distance, count)| (sum.0 + distance, sum.1 + count));
    let kernel = libm::exp(-0.5 * distance / KERNEL_SIGMA_COUNT.powi(2))
        / KERNEL_SIGMA_COUNT.powi(dimension_count);
    let log_density = libm::log(density * scale);
    Fit {
        log_density,
        cost: libm::log(peak * scale) - log_density,
        kernel_density: peak * scale * kernel,
        long_hull_probability,
        outlier_probability: if distance > REASSOCIATION_GATE { outlier_probability } else { 0.0 },
    }
}

/// Returns the errors of position and velocity that a manoeuvre since the observation adds.
pub fn compute_unseen_error(estimate: &Estimate) -> (Covariance, f64) {
    let seconds = estimate.observation_age_s.max(0.0);
    let error = compute_manoeuvre_error(estimate.velocity_mps, seconds);
    let covariance = if seconds > MAX_MANOEUVRE_GAP_S {
        Covariance::default().add_isotropic(RECOGNITION_SIGMA_M.powi(2))
    } else {
        error.position_covariance
    };
    (covariance, error.velocity_variance)
}

/// Like `compute_unseen_error`, for a target that turns sharply.
pub fn compute_sharp_turn_error(estimate: &Estimate) -> (Covariance, f64) {
    let (covariance, variance) = compute_unseen_error(estimate);
    let seconds = estimate.observation_age_s;
    if seconds > MAX_MANOEUVRE_GAP_S {
        return (covariance, variance);
    }
    // The target can at most reverse its course.
    let speed_mps = split_vector(estimate.velocity_mps).0;
    let turn_rad = (SHARP_TURN_RATE_RAD_S * seconds).min(COURSE_CHANGE_SIGMA_RAD);
    let change_mps = turn_rad * speed_mps;
    let change_m = 0.5 * change_mps * seconds;
    (covariance.add_isotropic(change_m * change_m / 2.0), variance + change_mps * change_mps / 2.0)
}

/// Moves slant plots to the ground. The factor is the prior probability of an altitude that was fitted for it.
fn bring_to_ground(a: &Measurement, b: &Measurement) -> (Estimate, Estimate, f64) {
    let plots = [a, b].map(SlantPlot::find);
    if plots.iter().all(Option::is_none) {
        return (a.estimate, b.estimate, 1.0);
    }
    if let Some((a, b)) = project_to_altitude(a, b) {
        return (a, b, 1.0);
    }
    let (altitude, probability) = infer_altitude(&[*a, *b]);
    let altitude = SquaredAltitude { variance: 0.0, ..altitude };
    let project = |plot: Option<SlantPlot>, Measurement { estimate, .. }: &Measurement| {
        plot.map_or(*estimate, |plot| plot.project_to_ground(estimate, altitude))
    };
    (project(plots[0], a), project(plots[1], b), probability)
}

/// Returns the prior density of the velocity of `estimate`, a bivariate Cauchy distribution.
pub fn compute_velocity_prior(estimate: &Estimate) -> f64 {
    let scale = SPEED_SCALES_MPS[get_domain_index(get_model_domain(estimate))].powi(2);
    let base = 1.0 + dot(estimate.velocity_mps, estimate.velocity_mps) / scale;
    1.0 / (TAU * scale * base * base.sqrt())
}

/// The difference of two estimates, and the variances of its noise.
struct Difference {
    position_m: [f64; 2],
    position_covariance: Covariance,
    velocity_mps: [f64; 2],
    velocity_variance: f64,
    /// The squared difference and its variance.
    altitude: Option<(f64, f64)>,
    /// The probability of an outlier in each of position, velocity and altitude.
    outlier_share: f64,
}

impl Difference {
    fn new(a: &Estimate, b: &Estimate, outlier_share: f64) -> Self {
        let altitude_variance = a.altitude_variance + b.altitude_variance;
        Self {
            position_m: subtract(a.position_m, b.position_m),
            position_covariance: a.position_covariance.add(b.position_covariance),
            velocity_mps: subtract(a.velocity_mps, b.velocity_mps),
            velocity_variance: a.velocity_variance + b.velocity_variance,
            altitude: (a.altitude_m.zip(b.altitude_m))
                .map(|(a, b)| ((a - b).powi(2), altitude_variance)),
            outlier_share,
        }
    }

    /// Returns the chi-square and the dimension count of position, velocity and altitude. Like the
    /// other methods, it adds `covariance` and `variance` to the noise of position and velocity.
    fn list_distances(
        &self,
        covariance: Covariance,
        variance: f64,
    ) -> impl Iterator<Item = (f64, i32)> {
        let position = self.position_covariance.add(covariance).compute_chi_square(self.position_m);
        let velocity =
            dot(self.velocity_mps, self.velocity_mps) / (self.velocity_variance + variance);
        let altitude = self.altitude.map(|(square, variance)| (square / variance, 1));
        [(position, 2), (velocity, 2)].into_iter().chain(altitude)
    }

    fn compute_peak_density(&self, covariance: Covariance, variance: f64) -> f64 {
        let area = self.position_covariance.add(covariance).determinant().sqrt();
        let altitude_factor =
            self.altitude.map_or(1.0, |(_, variance)| ALTITUDE_SPAN_M / (TAU * variance).sqrt());
        altitude_factor / (TAU * TAU * area * (self.velocity_variance + variance))
    }

    /// Returns the density after a manoeuvre between `a` and `b`, with the given errors of position
    /// and velocity. It changes the course more than the speed, and its change of velocity explains
    /// most of the displacement.
    fn compute_manoeuvre_density(
        &self,
        (covariance, variance): (Covariance, f64),
        a: &Estimate,
        b: &Estimate,
    ) -> f64 {
        let lever_s = (a.observation_age_s + b.observation_age_s) / 2.0;
        let gain = variance / (variance + self.velocity_variance);
        let displacement_m = self.velocity_mps.map(|change_mps| gain * change_mps * lever_s);
        let residual_covariance = (covariance.scale(UNEXPLAINED_MANOEUVRE_SHARE))
            .add_along(displacement_m, LEVER_SIGMA_SHARE.powi(2))
            .add_isotropic(gain * self.velocity_variance * lever_s * lever_s);
        let speed_change_mps = split_vector(a.velocity_mps).0 - split_vector(b.velocity_mps).0;
        let turn_mps =
            (dot(self.velocity_mps, self.velocity_mps) - speed_change_mps.powi(2)).max(0.0).sqrt();
        let seconds = a.observation_age_s.max(b.observation_age_s);
        let speed_mps = split_vector(b.velocity_mps).0;
        let climb_variance = (CLIMB_GRADIENT_SIGMA * speed_mps * seconds).powi(2);
        let speed_variance = compute_speed_change_sigma_mps(speed_mps, seconds).powi(2)
            + TURN_SPEED_SHARE.powi(2) * variance;
        let speed_factor = ((self.velocity_variance + variance)
            / (self.velocity_variance + speed_variance))
            .sqrt();
        let residual = Self {
            position_m: subtract(self.position_m, displacement_m),
            velocity_mps: [speed_factor * speed_change_mps, turn_mps],
            altitude: self.altitude.map(|(square, variance)| (square, variance + climb_variance)),
            ..*self
        };
        speed_factor * residual.compute_density(residual_covariance, variance).0
    }

    /// Returns the density, and the expected share of outliers among position, velocity and
    /// altitude. Each of them has its own outliers, whose density falls as a power of the distance.
    fn compute_density(&self, covariance: Covariance, variance: f64) -> (f64, f64) {
        let mut density = self.compute_peak_density(covariance, variance);
        let (mut outlier_count, mut block_count) = (0.0, 0.0);
        for (distance, dimension_count) in self.list_distances(covariance, variance) {
            let compute_shape = |variance_factor: f64, degrees_of_freedom: i32| {
                let base = 1.0 + distance / (variance_factor * f64::from(degrees_of_freedom));
                let power = base.powi(degrees_of_freedom + dimension_count);
                1.0 / (power * variance_factor.powi(dimension_count)).sqrt()
            };
            let outlier = self.outlier_share
                * compute_shape(OUTLIER_VARIANCE_FACTOR, OUTLIER_DEGREES_OF_FREEDOM);
            let shape =
                outlier + (1.0 - self.outlier_share) * compute_shape(1.0, NOISE_DEGREES_OF_FREEDOM);
            density *= shape;
            outlier_count += outlier / shape.max(f64::MIN_POSITIVE);
            block_count += 1.0;
        }
        (density, outlier_count / block_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        estimate::tests::create_estimate,
        model::{motion::predict_straight, slant::tests::create_plot},
    };

    fn compute_cost(a: Estimate, b: Estimate, long_hull: f64) -> f64 {
        compute_fit(&a.into(), &b.into(), Shares { long_hull, outlier: 0.0 }).cost
    }

    #[test]
    fn a_hull_explains_a_distance_along_the_course_where_long_hulls_are_common() {
        let [ship, ahead, abeam] = [[0.0, 0.0], [280.0, 0.0], [0.0, 280.0]]
            .map(|position_m| create_estimate(position_m, [10.0, 0.0]));
        assert!(compute_cost(ahead, ship, 0.05) < 8.0);
        assert!(compute_cost(ahead, ship, 1e-3) > 10.0);
        assert!(compute_cost(abeam, ship, 0.05) > 14.0);
    }

    /// Returns the costs of an aircraft that has turned throughout a gap of 10 s, and one of 60 s.
    fn compute_turn_costs() -> [f64; 2] {
        let start = create_estimate([0.0; 2], [200.0, 0.0]);
        [10.0, 60.0].map(|seconds| {
            let (sin, cos) = libm::sincos(0.05 * seconds);
            let position_m = [sin, 1.0 - cos].map(|value| value * 200.0 / 0.05);
            let turned = create_estimate(position_m, [200.0 * cos, 200.0 * sin]);
            compute_cost(turned, predict_straight(&start, seconds), 0.0)
        })
    }

    #[test]
    fn a_jet_that_has_accelerated_or_climbed_in_a_short_gap_fits() {
        let create_jet = |east_m, speed_mps, altitude_m| Estimate {
            domain: Domain::Air,
            altitude_m: Some(altitude_m),
            altitude_variance: 1e3,
            ..create_estimate([east_m, 0.0], [speed_mps, 0.0])
        };
        let predicted = predict_straight(&create_jet(0.0, 200.0, 1e3), 12.0);
        let jets = [create_jet(2616.0, 236.0, 1e3), create_jet(2400.0, 200.0, 1400.0)];
        let costs = jets.map(|jet| compute_cost(jet, predicted, 0.0));
        assert!(costs.iter().all(|&cost| cost < 14.0), "{costs:?}");
    }

    #[test]
    fn a_turn_is_far_likelier_to_fit_after_a_short_gap_than_after_a_long_one() {
        let [short_gap, long_gap] = compute_turn_costs();
        assert!(short_gap < 16.0 && long_gap > short_gap + 6.0, "{short_gap}, {long_gap}");
    }

    #[test]
    fn a_distant_source_with_the_same_velocity_fits_only_where_outliers_are_common() {
        let [track, source] =
            [0.0, 180.0].map(|north_m| create_estimate([0.0, north_m], [10.0, 0.0]).into());
        let [rare, common] = [0.0, 0.02]
            .map(|outlier| compute_fit(&source, &track, Shares { long_hull: 0.0, outlier }));
        assert!(
            common.cost < rare.cost - 4.0 && common.outlier_probability > 0.45,
            "{rare:?}, {common:?}"
        );
    }

    #[test]
    fn an_outlier_of_velocity_costs_about_the_logarithm_of_its_size() {
        let track = create_estimate([0.0; 2], [10.0, 0.0]).into();
        let [large, double] = [12.0, 24.0].map(|north_mps| {
            let source = create_estimate([0.0; 2], [10.0, north_mps]).into();
            compute_fit(&source, &track, Shares { long_hull: 0.0, outlier: 0.01 }).cost
        });
        assert!(large < 13.0 && double < large + 4.5, "{large}, {double}");
    }

    #[test]
    fn the_plots_of_distant_aircraft_do_not_fit_as_one_that_is_overhead() {
        let create_slant_plot = |radar_m, position_m, velocity_mps| {
            let estimate = Estimate {
                domain: Domain::Air,
                has_slant_velocity: true,
                observation_age_s: 3.0,
                ..create_estimate(position_m, velocity_mps)
            };
            Measurement::new(estimate, Some(radar_m))
        };
        let plot = create_slant_plot([0.0; 2], [4e3, 0.0], [30.0, -80.0]);
        for east_m in [-6e3, 12e3, 20e3] {
            let other = create_slant_plot([east_m - 2e3, 6e3], [east_m, 0.0], [-45.0, -50.0]);
            let log_density = compute_fit(&plot, &other, Shares::default()).log_density;
            assert!(log_density < -35.0, "{log_density} at {east_m} m");
        }
    }

    #[test]
    fn a_ground_velocity_fits_before_its_radar_has_learned_that_it_is_one() {
        let plot = create_plot([600.0, 0.0], 2e3);
        let (position_m, altitude_m) = ([0.0; 2], Some(2e3));
        let track = Estimate { position_m, altitude_m, ..plot.estimate }.into();
        let [learned, unlearned] = [false, true].map(|has_slant_velocity| {
            let estimate = Estimate { has_slant_velocity, ..plot.estimate };
            compute_fit(&Measurement { estimate, ..plot }, &track, Shares::default()).log_density
        });
        assert!(unlearned > learned - 0.7, "{learned}, {unlearned}");
    }

    #[test]
    fn a_plot_does_not_fit_a_group_of_plots_that_imply_another_altitude() {
        let single = create_plot([9e3, 0.0], 6e3);
        let other = create_plot([0.0, 9e3], 6e3);
        let [right, wrong] = [6e3, 3e3].map(|altitude_m| {
            let implied_altitude = SquaredAltitude::new(altitude_m, 1e4).into();
            let group = Measurement { implied_altitude, ..single };
            compute_fit(&other, &group, Shares::default()).log_density
        });
        let without_altitude = compute_fit(&other, &single, Shares::default()).log_density;
        assert!(right > without_altitude && wrong < without_altitude - 20.0, "{right}, {wrong}");
    }

    #[test]
    fn a_reversed_aircraft_lies_where_its_change_of_velocity_has_taken_it() {
        let predicted = predict_straight(&create_estimate([0.0; 2], [240.0, 0.0]), 7.0);
        let [reachable, abeam] = [[900.0, 700.0], [1100.0, -1700.0]].map(|position_m| {
            compute_cost(create_estimate(position_m, [0.0, 240.0]), predicted, 0.0)
        });
        assert!(abeam > reachable + 10.0, "{reachable}, {abeam}");
    }

    #[test]
    fn a_plot_from_overhead_does_not_fit_an_aircraft_beyond_its_radar() {
        let plot = create_plot([500.0, 0.0], 9e3);
        let [near, beyond] = [0.0, 7e3].map(|east_m| {
            let position_m = [east_m, 0.0];
            let estimate = Estimate {
                position_m,
                altitude_m: Some(9e3),
                altitude_variance: 1e4,
                ..plot.estimate
            };
            compute_fit(&plot, &estimate.into(), Shares::default()).cost
        });
        assert!(near < 1.0 && beyond > 25.0, "{near}, {beyond}");
    }

    #[test]
    fn a_slant_plot_ranks_the_aircraft_of_a_swarm_by_their_positions() {
        let plot = create_plot([8e3, 0.0], 300.0);
        let [own, other] = [0.0, 600.0].map(|north_m| {
            let position_m = [0.0, north_m];
            let estimate = Estimate { position_m, altitude_m: Some(300.0), ..plot.estimate };
            compute_rough_distance(&plot, &estimate.into())
        });
        assert!(own < 1.0 && other > 100.0, "{own}, {other}");
    }

    #[test]
    fn a_slant_plot_fits_the_aircraft_at_its_altitude_only() {
        let plot = create_plot([30e3, 0.0], 10e3);
        let [right, wrong] = [10e3, 5e3].map(|altitude_m| {
            let estimate =
                Estimate { position_m: [0.0; 2], altitude_m: Some(altitude_m), ..plot.estimate };
            compute_fit(&plot, &estimate.into(), Shares::default()).cost
        });
        assert!(right < 0.1 && wrong > 30.0, "{right}, {wrong}");
    }
}
