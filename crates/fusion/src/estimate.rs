//! Linear algebra, distances and change of plane for `Estimate`.

use trackmesh_types::{AxisMap, Covariance, Domain, Estimate, LocalPlane};

/// Linear algebra on 2×2 covariances.
pub trait CovarianceExt: Sized {
    /// Returns the covariance with `along_variance` in the unit vector `direction`, and
    /// `across_variance` perpendicular to it.
    fn from_axes(direction: [f64; 2], along_variance: f64, across_variance: f64) -> Self;
    fn add(self, other: Self) -> Self;
    fn scale(self, factor: f64) -> Self;
    /// Adds `variance` in every direction.
    fn add_isotropic(self, variance: f64) -> Self;
    /// Adds the covariance of `vector` times a random factor with `variance`.
    fn add_along(self, vector: [f64; 2], variance: f64) -> Self;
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
    fn add_along(self, [x, y]: [f64; 2], variance: f64) -> Self {
        self.add(Self { xx: x * x, xy: x * y, yy: y * y }.scale(variance))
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

/// Returns `vector` turned by 90°, which is its derivative by a clockwise rotation.
#[inline]
pub(crate) fn turn_clockwise([east, north]: [f64; 2]) -> [f64; 2] {
    [north, -east]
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

/// The minimum-variance combination of positions with independent errors.
#[derive(Default)]
pub(crate) struct PositionMean {
    weight: Covariance,
    sum: [f64; 2],
}

impl PositionMean {
    /// `weight` is the inverse covariance of `position`. Returns their product.
    #[inline]
    pub fn add_position(&mut self, position: [f64; 2], weight: Covariance) -> [f64; 2] {
        let weighted = weight.multiply(position);
        (self.weight, self.sum) = (self.weight.add(weight), add_scaled(self.sum, 1.0, weighted));
        weighted
    }

    /// Returns the mean and its covariance.
    #[inline]
    pub fn compute_mean(&self) -> ([f64; 2], Covariance) {
        let covariance = self.weight.invert();
        (covariance.multiply(self.sum), covariance)
    }
}

/// Returns the chi-square distance over position, velocity and, if both have one, altitude.
///
/// The errors of `a` and `b` are taken to be independent.
#[inline(always)]
pub fn compute_distance_squared(a: &Estimate, b: &Estimate) -> f64 {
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

/// Returns the estimate whose covariance, added to that of a member of `group`, gives the
/// covariance of their difference. A distance to it is one to the fusion of the other members.
#[inline]
pub(crate) fn negate_errors(group: &Estimate) -> Estimate {
    // The factor keeps the sum positive where one member alone determines a component.
    const FACTOR: f64 = -0.999_999;
    Estimate {
        position_covariance: group.position_covariance.scale(FACTOR),
        velocity_variance: group.velocity_variance * FACTOR,
        altitude_variance: group.altitude_variance * FACTOR,
        ..*group
    }
}

/// An estimate, and where the radar stood if it is that of a single source.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Measurement {
    pub estimate: Estimate,
    pub radar_position_m: Option<[f64; 2]>,
    /// If it is a slant plot that stands for several, the altitude that they imply together.
    pub implied_altitude: ImpliedAltitude,
}

/// A normal likelihood of the square of an altitude. The default holds no information.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ImpliedAltitude {
    pub mean_m2: f32,
    /// The inverse of the variance.
    pub information: f32,
}

impl Measurement {
    pub fn new(estimate: Estimate, radar_position_m: Option<[f64; 2]>) -> Self {
        Self { estimate, radar_position_m, implied_altitude: ImpliedAltitude::default() }
    }

    pub fn assume_aircraft(&self) -> Self {
        Self { estimate: Estimate { domain: Domain::Air, ..self.estimate }, ..*self }
    }
}

impl From<Estimate> for Measurement {
    fn from(estimate: Estimate) -> Self {
        Self::new(estimate, None)
    }
}

/// The relative error of the axis map of two planes is the distance between their origins, times that
/// of the estimate from its origin, over the Earth's radius squared. This product gives 0.025%.
const MAX_DISTANCE_PRODUCT_M2: f64 = 1e10;

/// Converts estimates from one plane to another. Build it once for each report.
#[derive(Clone, Copy, Debug)]
pub struct PlaneTransform {
    from: LocalPlane,
    to: LocalPlane,
    /// Between the axes at the origin of `from`, and the squared distance up to which it applies.
    axis_map: AxisMap,
    axis_map_radius_m2: f64,
    is_identity: bool,
}

impl PlaneTransform {
    pub fn new(from: &LocalPlane, to: &LocalPlane) -> Self {
        let distance_m = to.measure_distance_m(from.unproject([0.0; 2]));
        Self {
            from: *from,
            to: *to,
            axis_map: to.map_axes_from(from),
            axis_map_radius_m2: (MAX_DISTANCE_PRODUCT_M2 / distance_m).powi(2),
            is_identity: from == to,
        }
    }

    /// The position is exact, and vectors are within 0.03%. `estimate` must lie in the near hemisphere
    /// of both planes.
    #[inline(always)]
    pub fn transform_estimate(&self, estimate: &Estimate) -> Estimate {
        if self.is_identity {
            return *estimate;
        }
        let point = self.from.unproject(estimate.position_m);
        let map_axes = |estimate: &Estimate, map: &AxisMap| Estimate {
            velocity_mps: map.apply(estimate.velocity_mps),
            position_covariance: estimate.position_covariance.map_axes(map),
            ..*estimate
        };
        let mapped = if dot(estimate.position_m, estimate.position_m) < self.axis_map_radius_m2 {
            map_axes(estimate, &self.axis_map)
        } else {
            let geodetic = map_axes(estimate, &self.from.map_axes_at(point).invert());
            map_axes(&geodetic, &self.to.map_axes_at(point))
        };
        Estimate { position_m: self.to.project(point), ..mapped }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use trackmesh_types::GeoPoint;

    use super::*;

    /// Returns a surface estimate with sigmas of 20 m and 1 m/s.
    pub fn create_estimate(position_m: [f64; 2], velocity_mps: [f64; 2]) -> Estimate {
        Estimate {
            domain: Domain::Surface,
            position_m,
            velocity_mps,
            position_covariance: Covariance::default().add_isotropic(400.0),
            velocity_variance: 1.0,
            altitude_variance: 3600.0,
            ..Estimate::default()
        }
    }

    #[test]
    fn transform_round_trips() {
        let first = LocalPlane::new(GeoPoint { lat_deg: 63.0, lon_deg: 4.0 });
        let second = LocalPlane::new(GeoPoint { lat_deg: 63.2, lon_deg: 4.5 });
        let start = create_estimate([9e3, -4e3], [200.0, 0.0]);
        let moved = PlaneTransform::new(&first, &second).transform_estimate(&start);
        let restored = PlaneTransform::new(&second, &first).transform_estimate(&moved);
        assert!(compute_distance_squared(&start, &restored) < 1e-4);
    }
}
