//! The model of a hull. A radar sees the end that faces it, so its plot is displaced along the keel
//! by a share of the length times the cosine of the aspect angle.
//!
//! That displacement is a symmetric matrix times the direction of the radar, so it is linear in the
//! three terms of the matrix. Their prior depends on a class of length, and on the course, which for
//! a slow or moored ship gives the keel only roughly or not at all.
//!
//! The echo can also come from one end whatever the aspect is. Radars that all face that end then
//! agree exactly, so their agreement does not show that the ship is short.

use nalgebra::{Matrix2, Matrix2x3, Matrix3, Vector2, Vector3};
use smallvec::SmallVec;
use trackmesh_types::{Covariance, Estimate};

use crate::estimate::{CovarianceExt, Measurement, dot, split_vector, subtract};

/// The probability of a long hull in the score of two measurements, and their typical distance.
pub const LONG_HULL_SHARE: f64 = 0.05;
const LONG_HULL_DISTANCE_M: f64 = 112.0;

/// At most this share of the tracks may be farther from their targets than so many `accuracy_m`.
const MAX_OUTLIER_SHARE: f64 = 0.01;
const OUTLIER_SIGMA_COUNT: f64 = 3.0;

const CLASS_COUNT: usize = 4;
/// The displacement of the plot of each class, seen bow on. It is about a third of the length.
const DISPLACEMENTS_M: [f64; CLASS_COUNT] = [0.0, 20.0, 55.0, 110.0];
/// No plot is much behind the centre, or farther from it than on the longest ship.
const DISPLACEMENT_LIMITS_M: [f64; 2] = [-20.0, 160.0];
/// The variance of a displacement within its class, in squared displacements.
const CLASS_VARIANCE: f64 = 0.07;
/// That of the echo of a real hull about the model, per axis.
const SHAPE_VARIANCE: f64 = 0.03;
/// The probability that the echo comes from the nearer end at every aspect.
const END_ECHO_SHARE: f64 = 0.3;
/// The variance in rad² of the angle between the keel and the course.
const DRIFT_ANGLE_VARIANCE: f64 = 0.005;
/// A smaller RMS displacement adds less to the error than the rounding of a report does.
const NEGLIGIBLE_DISPLACEMENT_M: f64 = 6.0;
/// How many ships the default shares weigh in an estimate of the shares.
const PRIOR_SHIP_COUNT: f64 = 5.0;
const ITERATION_COUNT: usize = 12;

/// The likelihood of the plots of one ship under each class, up to a common factor.
pub type HullLikelihoods = [f64; CLASS_COUNT];

/// The share of each class among the ships of an area.
#[derive(Clone, Copy, Debug)]
pub struct HullShares([f64; CLASS_COUNT]);

impl Default for HullShares {
    fn default() -> Self {
        Self([0.85, 0.1, 0.03, 0.02])
    }
}

impl HullShares {
    /// Estimates the shares among `ships` by expectation maximization.
    pub fn estimate(ships: &[HullLikelihoods]) -> Self {
        (0..ITERATION_COUNT).fold(Self::default(), |shares, _| {
            let mut counts = Self::default().0.map(|share| share * PRIOR_SHIP_COUNT);
            for likelihoods in ships {
                let posterior = shares.compute_posterior(likelihoods);
                counts.iter_mut().zip(posterior).for_each(|(count, share)| *count += share);
            }
            Self(counts.map(|count| count / (ships.len() as f64 + PRIOR_SHIP_COUNT)))
        })
    }

    /// Returns whether the hulls matter only where the plots of a ship disagree.
    pub fn are_negligible(&self) -> bool {
        compute_mean_square_m2(self.0) < NEGLIGIBLE_DISPLACEMENT_M.powi(2)
    }

    /// Widens one radar's `estimate` of a ship by the unknown distance to the centre.
    pub fn add_hull_error(&self, estimate: &mut Estimate) {
        let variance = compute_mean_square_m2(self.0) / 4.0;
        estimate.position_covariance = estimate.position_covariance.add_isotropic(variance);
    }

    fn compute_posterior(&self, likelihoods: &HullLikelihoods) -> [f64; CLASS_COUNT] {
        let products = std::array::from_fn(|class| self.0[class] * likelihoods[class]);
        let factor = 1.0 / products.iter().sum::<f64>();
        products.map(|product: f64| product * factor)
    }
}

/// Returns the covariance that a long hull adds to the difference of two estimates of `ship`.
pub fn compute_hull_covariance(ship: &Estimate) -> Covariance {
    let (variance, course) = (LONG_HULL_DISTANCE_M.powi(2), split_vector(ship.velocity_mps).1);
    Covariance::from_axes(course, variance, variance * compute_course_variance(ship))
}

/// Returns the probability that two echoes whose estimates differ by `offset_m`, with errors of
/// `covariance`, are no farther apart than the ends of the longest hull.
pub fn compute_within_hull_probability(offset_m: [f64; 2], covariance: Covariance) -> f64 {
    let (distance_m, [x, y]) = split_vector(offset_m);
    let Covariance { xx, xy, yy } = covariance;
    let shape_variance = 2.0 * SHAPE_VARIANCE * DISPLACEMENTS_M[CLASS_COUNT - 1].powi(2);
    let variance = xx * x * x + 2.0 * xy * x * y + yy * y * y + shape_variance;
    0.5 * libm::erfc((distance_m - 2.0 * DISPLACEMENT_LIMITS_M[1]) / (2.0 * variance).sqrt())
}

/// Returns the variance of the course in rad², which is 1 for a ship that hardly moves.
fn compute_course_variance(ship: &Estimate) -> f64 {
    ship.velocity_variance / (ship.velocity_variance + dot(ship.velocity_mps, ship.velocity_mps))
}

fn compute_mean_square_m2(shares: [f64; CLASS_COUNT]) -> f64 {
    shares.iter().zip(DISPLACEMENTS_M).map(|(share, metres)| share * metres * metres).sum()
}

/// Returns the derivative of the plot of `member` by the terms of the matrix. An estimate of several
/// radars is already at the centre.
fn compute_jacobian(member: &Measurement, ship: &Estimate) -> Matrix2x3<f64> {
    let to_direction = |radar_m| split_vector(subtract(radar_m, ship.position_m)).1;
    let [x, y] = member.radar_position_m.map_or([0.0; 2], to_direction);
    Matrix2x3::new(x, x, y, y, -y, x)
}

/// Returns the mean and the covariance of the terms of the matrix, for a displacement of 1 m.
fn compute_unit_prior(ship: &Estimate) -> (Vector3<f64>, Matrix3<f64>) {
    let (speed_mps, [x, y]) = split_vector(ship.velocity_mps);
    let course_variance = ship.velocity_variance / (speed_mps * speed_mps + 1e-9);
    // The mean cosine of twice the angle between the keel and the course.
    let cosine = libm::exp(-2.0 * (course_variance + DRIFT_ANGLE_VARIANCE));
    let mean = Vector3::new(1.0, cosine * (x * x - y * y), cosine * 2.0 * x * y) / 2.0;
    let keel_variance = (1.0 - cosine * cosine) / 8.0;
    let variances = Vector3::new(keel_variance / 2.0, keel_variance, keel_variance);
    (mean, mean * mean.transpose() * CLASS_VARIANCE + Matrix3::from_diagonal(&variances))
}

/// What `centre_members` has found.
pub struct Hull {
    pub likelihoods: HullLikelihoods,
    /// Of the distance from the centre that the fusion of the members may still have.
    pub variance: f64,
}

/// Moves `members` to the expected centre of the hull. `ship` is their fusion.
pub fn centre_members(members: &mut [Measurement], ship: &Estimate, shares: &HullShares) -> Hull {
    let to_matrix = |Covariance { xx, xy, yy }| Matrix2::new(xx, xy, xy, yy);
    let jacobians: SmallVec<[_; 16]> = members.iter().map(|m| compute_jacobian(m, ship)).collect();
    let (mut information, mut gradient) = (Matrix3::zeros(), Vector3::zeros());
    let mut weighted_sum = Matrix2x3::zeros();
    for (Measurement { estimate, .. }, jacobian) in members.iter().zip(&jacobians) {
        let weighted = to_matrix(estimate.position_covariance.invert()) * jacobian;
        information += weighted.tr_mul(jacobian);
        gradient += weighted.tr_mul(&Vector2::from(subtract(estimate.position_m, ship.position_m)));
        weighted_sum += weighted;
    }
    // What the plots have in common displaces their fusion, and cannot be observed.
    let ship_jacobian = to_matrix(ship.position_covariance) * weighted_sum;
    information -= weighted_sum.tr_mul(&ship_jacobian);

    let prior = compute_unit_prior(ship);
    let fits = DISPLACEMENTS_M.map(|metres| fit_class(&information, gradient, &prior, metres));
    let best = fits.iter().fold(0.0, |best, fit| fit.log_likelihood.max(best));
    let directions = jacobians.iter().map(|jacobian| jacobian.column(0).into());
    let end_likelihood =
        END_ECHO_SHARE * compute_same_end_probability(directions) * libm::exp(-best);
    let fit_likelihoods =
        fits.each_ref().map(|fit| (1.0 - END_ECHO_SHARE) * libm::exp(fit.log_likelihood - best));
    let mut likelihoods = fit_likelihoods.map(|likelihood| likelihood + end_likelihood);
    likelihoods[0] = libm::exp(-best);
    let total: f64 = shares.0.iter().zip(likelihoods).map(|(share, value)| share * value).sum();
    let posterior = std::array::from_fn(|class| shares.0[class] * fit_likelihoods[class] / total);
    let end_variance = compute_mean_square_m2(shares.0) * end_likelihood / total;
    let (mut mean, mut moment) = (Vector3::zeros(), Matrix3::zeros());
    for (share, fit) in posterior.into_iter().zip(&fits) {
        mean += fit.mean * share;
        moment += (fit.covariance + fit.mean * fit.mean.transpose()) * share;
    }
    let covariance = moment - mean * mean.transpose();
    let mean = limit_displacement(mean);
    let shape_variance = SHAPE_VARIANCE * compute_mean_square_m2(posterior);
    for (Measurement { estimate, .. }, jacobian) in members.iter_mut().zip(&jacobians) {
        estimate.position_m = subtract(estimate.position_m, (jacobian * mean).into());
        estimate.position_covariance = estimate.position_covariance.add_isotropic(shape_variance);
    }
    let variance = (ship_jacobian * covariance).dot(&ship_jacobian).max(0.0);
    Hull { likelihoods, variance: variance + end_variance + 2.0 * shape_variance }
}

/// Approximates the probability that radars in `directions` all face one end of a ship with a random keel.
fn compute_same_end_probability(directions: impl Iterator<Item = [f64; 2]>) -> f64 {
    let add_direction = |(sum, count), direction| (sum + Vector2::from(direction), count + 1.0);
    let (sum, count) = directions.fold((Vector2::<f64>::zeros(), 0.0_f64), add_direction);
    (sum.norm_squared() / count.max(1.0).powi(2)).powi(2)
}

/// Returns the least variance that the accuracy of a ship at `position_m` must state, if a share of
/// `long_hull_share` of the ships is long. Radars at `radars_m` that face one end cannot tell such a
/// ship, and its error is too rare to show in a mean square.
pub fn compute_min_stated_variance(
    position_m: [f64; 2],
    radars_m: impl Iterator<Item = [f64; 2]>,
    long_hull_share: f64,
) -> f64 {
    let directions = radars_m.map(|radar_m| split_vector(subtract(radar_m, position_m)).1);
    let probability = long_hull_share * compute_same_end_probability(directions);
    let distance_m = DISPLACEMENTS_M[CLASS_COUNT - 1] * (1.0 + CLASS_VARIANCE.sqrt());
    (distance_m / OUTLIER_SIGMA_COUNT).powi(2) * (probability / MAX_OUTLIER_SHARE).min(1.0)
}

/// Clamps the eigenvalues of the matrix, so that no hull explains two ships that drift apart.
fn limit_displacement(terms: Vector3<f64>) -> Vector3<f64> {
    let (radius_m, [x, y]) = split_vector([terms[1], terms[2]]);
    let [along_m, across_m] = [terms[0] + radius_m, terms[0] - radius_m]
        .map(|metres| metres.clamp(DISPLACEMENT_LIMITS_M[0], DISPLACEMENT_LIMITS_M[1]));
    Vector3::new(along_m + across_m, (along_m - across_m) * x, (along_m - across_m) * y) / 2.0
}

/// The posterior of the terms of the matrix in one class.
#[derive(Default)]
struct ClassFit {
    /// Relative to a ship without a length.
    log_likelihood: f64,
    mean: Vector3<f64>,
    covariance: Matrix3<f64>,
}

fn fit_class(
    information: &Matrix3<f64>,
    gradient: Vector3<f64>,
    (unit_mean, unit_covariance): &(Vector3<f64>, Matrix3<f64>),
    displacement_m: f64,
) -> ClassFit {
    if displacement_m == 0.0 {
        return ClassFit::default();
    }
    let (prior_mean, prior) =
        (unit_mean * displacement_m, unit_covariance * displacement_m.powi(2));
    let reduction = Matrix3::identity() + information * prior;
    let covariance = prior * reduction.try_inverse().unwrap_or_default();
    let residual = gradient - information * prior_mean;
    let step = covariance * residual;
    let exponent = prior_mean.dot(&(gradient + residual)) + residual.dot(&step);
    let log_likelihood = (exponent - libm::log(reduction.determinant().max(1.0))) / 2.0;
    ClassFit { log_likelihood, mean: prior_mean + step, covariance }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shares_follow_the_ships_of_the_area() {
        let (short, long) = ([1.0, 0.3, 0.0, 0.0], [0.0, 0.0, 0.1, 1.0]);
        assert!(HullShares::estimate(&[short; 200]).0[0] > 0.99);
        assert!((HullShares::estimate(&[short, long].repeat(100)).0[3] - 0.5).abs() < 0.02);
    }
}
