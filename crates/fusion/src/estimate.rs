//! Distance, fusion, prediction and change of plane for `Estimate`.

use trackmesh_types::{AxisMap, Covariance, Estimate, LocalPlane};

/// Two estimates of one target exceed this chi-square with a probability of about 10⁻⁸. A narrower
/// gate makes doubles, and within the gate the assignment decides.
pub(crate) const ASSOCIATION_GATE: f64 = 45.0;
/// The gate where a target's other tracks may be missing, and another target is near. It is exceeded
/// with a probability of 3 × 10⁻³. Two parts of one target are easy to merge later, but a wrong source
/// displaces the right one, and a whole row of targets can end up shifted.
pub(crate) const CROWD_GATE: f64 = 16.0;
/// Two estimates beyond this chi-square are of two targets. The margin over `ASSOCIATION_GATE`
/// keeps a source that has left a track from joining it again.
pub(crate) const SEPARATION_GATE: f64 = 60.0;

/// The standard deviation of a target's turn rate, about half of a standard-rate turn.
pub(crate) const TURN_RATE_SIGMA_RAD_S: f64 = 0.025;
/// The same where a wrong guess costs more than a wide gate. A turn of 20°/s is four sigmas.
pub(crate) const HARD_TURN_SIGMA_RAD_S: f64 = 0.087;
pub(crate) const MAX_HARD_TURN_S: f64 = 6.0;
/// The standard deviation of a target's acceleration in any direction, apart from turns.
const ACCELERATION_SIGMA_MPS2: f64 = 0.2;
/// The limit of the velocity change that `ACCELERATION_SIGMA_MPS2` accumulates.
const SPEED_CHANGE_SIGMA_MPS: f64 = 4.0;
const CLIMB_RATE_SIGMA_MPS: f64 = 3.0;

/// Linear algebra on 2×2 covariances.
pub trait CovarianceExt: Sized {
    /// Returns the covariance with `along_variance` in the unit vector `direction`, and
    /// `across_variance` perpendicular to it.
    fn from_axes(direction: [f64; 2], along_variance: f64, across_variance: f64) -> Self;
    fn add(self, other: Self) -> Self;
    fn scale(self, factor: f64) -> Self;
    /// Adds `variance` in every direction.
    fn add_isotropic(self, variance: f64) -> Self;
    fn invert(self) -> Self;
    fn multiply(self, vector: [f64; 2]) -> [f64; 2];
    /// Returns `vectorᵀ · self⁻¹ · vector`.
    fn compute_chi_square(self, vector: [f64; 2]) -> f64;
    fn map_axes(self, map: &AxisMap) -> Self;
    fn determinant(self) -> f64;
    /// The expected squared distance, and an upper bound of the largest eigenvalue.
    fn trace(self) -> f64;
}

impl CovarianceExt for Covariance {
    #[inline]
    fn from_axes([x, y]: [f64; 2], along_variance: f64, across_variance: f64) -> Self {
        let excess = along_variance - across_variance;
        Self {
            xx: across_variance + excess * x * x,
            xy: excess * x * y,
            yy: across_variance + excess * y * y,
        }
    }

    #[inline]
    fn add(self, other: Self) -> Self {
        Self { xx: self.xx + other.xx, xy: self.xy + other.xy, yy: self.yy + other.yy }
    }

    #[inline]
    fn scale(self, factor: f64) -> Self {
        Self { xx: self.xx * factor, xy: self.xy * factor, yy: self.yy * factor }
    }

    #[inline]
    fn add_isotropic(self, variance: f64) -> Self {
        Self { xx: self.xx + variance, xy: self.xy, yy: self.yy + variance }
    }

    #[inline]
    fn invert(self) -> Self {
        Self { xx: self.yy, xy: -self.xy, yy: self.xx }.scale(1.0 / self.determinant())
    }

    #[inline]
    fn multiply(self, [x, y]: [f64; 2]) -> [f64; 2] {
        [self.xx * x + self.xy * y, self.xy * x + self.yy * y]
    }

    #[inline]
    fn compute_chi_square(self, [x, y]: [f64; 2]) -> f64 {
        (self.yy * x * x - 2.0 * self.xy * x * y + self.xx * y * y) / self.determinant()
    }

    #[inline]
    fn map_axes(self, map: &AxisMap) -> Self {
        let [first, second] = map.0;
        let mapped = self.multiply(first);
        Self {
            xx: dot(first, mapped),
            xy: dot(second, mapped),
            yy: dot(second, self.multiply(second)),
        }
    }

    #[inline]
    fn determinant(self) -> f64 {
        self.xx * self.yy - self.xy * self.xy
    }

    #[inline]
    fn trace(self) -> f64 {
        self.xx + self.yy
    }
}

#[inline]
pub(crate) fn dot(a: [f64; 2], b: [f64; 2]) -> f64 {
    a[0] * b[0] + a[1] * b[1]
}

#[inline]
pub(crate) fn subtract(a: [f64; 2], b: [f64; 2]) -> [f64; 2] {
    [a[0] - b[0], a[1] - b[1]]
}

/// Returns `a + factor * b`.
#[inline]
pub(crate) fn add_scaled(a: [f64; 2], factor: f64, b: [f64; 2]) -> [f64; 2] {
    [a[0] + factor * b[0], a[1] + factor * b[1]]
}

/// Returns the length of `vector` and its unit vector, which points east for a zero vector.
#[inline]
pub(crate) fn split_vector(vector: [f64; 2]) -> (f64, [f64; 2]) {
    let length = dot(vector, vector).sqrt();
    if length > 1e-9 {
        (length, add_scaled([0.0; 2], 1.0 / length, vector))
    } else {
        (0.0, [1.0, 0.0])
    }
}

/// Returns the chi-square distance over position, velocity and, if both have one, altitude.
///
/// It is infinite across domains. The errors of `a` and `b` are taken to be independent.
#[inline(always)]
pub fn compute_distance_squared(a: &Estimate, b: &Estimate) -> f64 {
    if a.domain != b.domain {
        return f64::INFINITY;
    }
    let position_offset = subtract(a.position_m, b.position_m);
    let velocity_offset = subtract(a.velocity_mps, b.velocity_mps);
    let altitude_term = match (a.altitude_m, b.altitude_m) {
        (Some(first), Some(second)) => {
            (first - second) * (first - second) / (a.altitude_variance + b.altitude_variance)
        }
        _ => 0.0,
    };
    a.position_covariance.add(b.position_covariance).compute_chi_square(position_offset)
        + dot(velocity_offset, velocity_offset) / (a.velocity_variance + b.velocity_variance)
        + altitude_term
}

/// Returns the chi-square distance from `member` to the fusion of the other members of `group`.
///
/// `group` must be fused from `member` and at least one other estimate.
#[inline]
pub(crate) fn compute_residual(member: &Estimate, group: &Estimate) -> f64 {
    // The covariance of `member - group` is the difference of their covariances. The factor keeps
    // it positive where `member` alone determines a component.
    const FACTOR: f64 = -0.999_999;
    let negated_group = Estimate {
        position_covariance: group.position_covariance.scale(FACTOR),
        velocity_variance: group.velocity_variance * FACTOR,
        altitude_variance: group.altitude_variance * FACTOR,
        ..*group
    };
    compute_distance_squared(member, &negated_group)
}

/// Returns the minimum-variance combination of two estimates with independent errors.
#[inline(always)]
pub fn fuse_estimates(a: &Estimate, b: &Estimate) -> Estimate {
    let (first, second) = (a.position_covariance, b.position_covariance);
    let sum = first.add(second);
    let weighted_offset = sum.invert().multiply(subtract(b.position_m, a.position_m));
    let velocity_gain = a.velocity_variance / (a.velocity_variance + b.velocity_variance);
    let (altitude_m, altitude_variance) = match (a.altitude_m, b.altitude_m) {
        (Some(first), Some(second)) => {
            let gain = a.altitude_variance / (a.altitude_variance + b.altitude_variance);
            (Some(first + gain * (second - first)), gain * b.altitude_variance)
        }
        (None, Some(_)) => (b.altitude_m, b.altitude_variance),
        _ => (a.altitude_m, a.altitude_variance),
    };
    Estimate {
        domain: a.domain,
        position_m: add_scaled(a.position_m, 1.0, first.multiply(weighted_offset)),
        velocity_mps: add_scaled(
            a.velocity_mps,
            velocity_gain,
            subtract(b.velocity_mps, a.velocity_mps),
        ),
        altitude_m,
        // For 2×2 matrices, (A⁻¹ + B⁻¹)⁻¹ = (|B|·A + |A|·B) / |A + B|.
        position_covariance: first
            .scale(second.determinant())
            .add(second.scale(first.determinant()))
            .scale(1.0 / sum.determinant()),
        velocity_variance: velocity_gain * b.velocity_variance,
        altitude_variance,
    }
}

/// Moves `estimate` along its velocity for `seconds`, and widens its covariance accordingly.
pub fn predict_estimate(estimate: &Estimate, seconds: f64) -> Estimate {
    Estimate {
        position_m: add_scaled(estimate.position_m, seconds, estimate.velocity_mps),
        ..add_prediction_error(estimate, seconds)
    }
}

/// Widens the covariance of `estimate` by the error of a straight prediction over `seconds`.
#[inline(always)]
pub fn add_prediction_error(estimate: &Estimate, seconds: f64) -> Estimate {
    let seconds = seconds.abs();
    let (turn_covariance, turn_variance) =
        compute_turn_error(estimate.velocity_mps, TURN_RATE_SIGMA_RAD_S, seconds);
    let acceleration_mps = saturate(ACCELERATION_SIGMA_MPS2 * seconds, SPEED_CHANGE_SIGMA_MPS);
    let drift_variance = estimate.velocity_variance + 0.25 * acceleration_mps * acceleration_mps;
    let climb_m = CLIMB_RATE_SIGMA_MPS * seconds;
    Estimate {
        position_covariance: estimate
            .position_covariance
            .add(turn_covariance)
            .add_isotropic(drift_variance * seconds * seconds),
        velocity_variance: estimate.velocity_variance
            + turn_variance
            + acceleration_mps * acceleration_mps,
        altitude_variance: estimate.altitude_variance + climb_m * climb_m,
        ..*estimate
    }
}

/// Widens the covariance of `estimate` by a hard turn in the first part of a prediction over `seconds`.
pub(crate) fn add_hard_turn_error(estimate: &Estimate, seconds: f64) -> Estimate {
    let (covariance, velocity_variance) = compute_turn_error(
        estimate.velocity_mps,
        HARD_TURN_SIGMA_RAD_S,
        seconds.min(MAX_HARD_TURN_S),
    );
    Estimate {
        position_covariance: estimate.position_covariance.add(covariance),
        velocity_variance: estimate.velocity_variance + velocity_variance,
        ..*estimate
    }
}

/// Returns the position covariance and the velocity variance that a turn adds in `seconds`.
///
/// A turn displaces the target across its course in proportion to speed × seconds². Over long
/// predictions every term saturates at speed × seconds, the distance that the target can cover.
#[inline]
pub(crate) fn compute_turn_error(
    velocity_mps: [f64; 2],
    sigma_rad_s: f64,
    seconds: f64,
) -> (Covariance, f64) {
    let (speed, course) = split_vector(velocity_mps);
    let turn_rad = saturate(sigma_rad_s * seconds, 1.2);
    let turn_mps = speed * turn_rad;
    let across_m = 0.5 * turn_mps * seconds;
    let along_m = across_m * turn_rad;
    (Covariance::from_axes(course, along_m * along_m, across_m * across_m), turn_mps * turn_mps)
}

#[inline]
fn saturate(value: f64, limit: f64) -> f64 {
    value * limit / (value * value + limit * limit).sqrt()
}

/// Converts estimates from one plane to another. Build it once for each report.
#[derive(Clone, Copy, Debug)]
pub struct PlaneTransform {
    from: LocalPlane,
    to: LocalPlane,
    axis_map: AxisMap,
    is_identity: bool,
}

impl PlaneTransform {
    pub fn new(from: &LocalPlane, to: &LocalPlane) -> Self {
        Self { from: *from, to: *to, axis_map: to.map_axes_from(from), is_identity: from == to }
    }

    /// The position is exact. Vectors use the map between the axes at the origin of `from`, whose
    /// relative error is about the product of the two distances over the Earth's radius squared.
    #[inline(always)]
    pub fn transform_estimate(&self, estimate: &Estimate) -> Estimate {
        if self.is_identity {
            return *estimate;
        }
        Estimate {
            position_m: self.to.project(self.from.unproject(estimate.position_m)),
            velocity_mps: self.axis_map.apply(estimate.velocity_mps),
            position_covariance: estimate.position_covariance.map_axes(&self.axis_map),
            ..*estimate
        }
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_types::{Domain, GeoPoint};

    use super::*;

    fn build_estimate(position_m: [f64; 2], position_covariance: Covariance) -> Estimate {
        Estimate {
            domain: Domain::Air,
            position_m,
            velocity_mps: [200.0, 0.0],
            altitude_m: Some(1000.0),
            position_covariance,
            velocity_variance: 1.0,
            altitude_variance: 3600.0,
        }
    }

    #[test]
    fn fusion_adds_information() {
        let first = Covariance::from_axes([0.6, 0.8], 100.0, 2500.0);
        let second = Covariance::from_axes([1.0, 0.0], 225.0, 900.0);
        let fused = fuse_estimates(
            &build_estimate([0.0, 0.0], first),
            &build_estimate([30.0, -10.0], second),
        );
        let expected = first.invert().add(second.invert()).invert();
        let expected_position = expected.multiply(second.invert().multiply([30.0, -10.0]));
        assert!((fused.position_covariance.xy - expected.xy).abs() < 1e-9);
        assert!(split_vector(subtract(fused.position_m, expected_position)).0 < 1e-9);
        assert_eq!((fused.velocity_variance, fused.altitude_variance), (0.5, 1800.0));
    }

    #[test]
    fn prediction_covers_a_standard_rate_turn() {
        let start = build_estimate([0.0, 0.0], Covariance::from_axes([1.0, 0.0], 100.0, 100.0));
        let turn_rate = 3f64.to_radians();
        for seconds in [1.0, 5.0, 20.0, 60.0, 600.0] {
            let (sin, cos) = libm::sincos(turn_rate * seconds);
            let turned = Estimate {
                position_m: [sin, 1.0 - cos].map(|value| value * 200.0 / turn_rate),
                velocity_mps: [200.0 * cos, 200.0 * sin],
                ..start
            };
            let distance = compute_distance_squared(&predict_estimate(&start, seconds), &turned);
            assert!(distance < 16.0, "distance {distance} after {seconds} s");
        }
    }

    #[test]
    fn transform_round_trips() {
        let first = LocalPlane::new(GeoPoint { lat_deg: 63.0, lon_deg: 4.0 });
        let second = LocalPlane::new(GeoPoint { lat_deg: 63.2, lon_deg: 4.5 });
        let start = build_estimate([9e3, -4e3], Covariance::from_axes([0.6, 0.8], 100.0, 900.0));
        let moved = PlaneTransform::new(&first, &second).transform_estimate(&start);
        let restored = PlaneTransform::new(&second, &first).transform_estimate(&moved);
        assert!(compute_distance_squared(&start, &restored) < 1e-4);
    }
}
