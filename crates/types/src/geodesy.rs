//! WGS-84 positions, and the tangent planes in which tracks are encoded and fused.

use serde::{Deserialize, Serialize};

/// The length of one degree of latitude within 0.6%, which is enough for a gate or a tile size.
pub const METRES_PER_DEGREE: f64 = 111_200.0;
/// The radio horizon of an aircraft at 10 km. A longer link has a wrong position at one end.
pub const MAX_LINK_LENGTH_M: f64 = 420e3;
const SEMI_MAJOR_AXIS_M: f64 = 6_378_137.0;
const ECCENTRICITY_SQUARED: f64 = 6.694_379_990_141_317e-3;
const AXIS_RATIO_SQUARED: f64 = 1.0 - ECCENTRICITY_SQUARED;

type Vector3 = [f64; 3];

#[inline]
fn dot(a: Vector3, b: Vector3) -> f64 {
    a[0] * b[0] + a[1] * b[1] + a[2] * b[2]
}

/// Returns `a + factor * b`.
#[inline]
fn add_scaled(a: Vector3, factor: f64, b: Vector3) -> Vector3 {
    [a[0] + factor * b[0], a[1] + factor * b[1], a[2] + factor * b[2]]
}

/// A point on the WGS-84 ellipsoid.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GeoPoint {
    pub lat_deg: f64,
    pub lon_deg: f64,
}

impl GeoPoint {
    pub fn is_valid(self) -> bool {
        self.lat_deg.abs() <= 90.0 && self.lon_deg.abs() <= 180.0
    }

    pub fn to_ecef(self) -> Ecef {
        LocalPlane::new(self).origin_ecef
    }
}

/// Earth-centred, Earth-fixed coordinates in metres of a point on the ellipsoid.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ecef(pub Vector3);

impl Ecef {
    pub fn to_geo_point(self) -> GeoPoint {
        let [x, y, z] = self.0;
        let lat = libm::atan2(z, AXIS_RATIO_SQUARED * (x * x + y * y).sqrt());
        GeoPoint { lat_deg: lat.to_degrees(), lon_deg: libm::atan2(y, x).to_degrees() }
    }

    /// Returns the chord length, which is within 1 m of the ground distance up to 100 km.
    pub fn distance_m(self, other: Self) -> f64 {
        let offset = self.offset_from(other);
        dot(offset, offset).sqrt()
    }

    #[inline]
    fn offset_from(self, origin: Self) -> Vector3 {
        add_scaled(self.0, -1.0, origin.0)
    }

    /// Returns the unit vectors that point east and north at this point.
    fn compute_axes(self) -> [Vector3; 2] {
        let [x, y, z] = self.0;
        let radius = (x * x + y * y).sqrt().max(1e-6);
        let normal_z = z / AXIS_RATIO_SQUARED;
        let normal_length = (radius * radius + normal_z * normal_z).sqrt();
        let (sin_lat, cos_lat) = (normal_z / normal_length, radius / normal_length);
        let (sin_lon, cos_lon) = (y / radius, x / radius);
        [[-sin_lon, cos_lon, 0.0], [-sin_lat * cos_lon, -sin_lat * sin_lon, cos_lat]]
    }
}

/// A linear map between two pairs of horizontal axes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct AxisMap(pub [[f64; 2]; 2]);

impl AxisMap {
    fn between(from: [Vector3; 2], to: [Vector3; 2]) -> Self {
        Self(to.map(|row| from.map(|column| dot(row, column))))
    }

    #[inline]
    pub fn apply(&self, [x, y]: [f64; 2]) -> [f64; 2] {
        let [[a, b], [c, d]] = self.0;
        [a * x + b * y, c * x + d * y]
    }

    pub fn invert(&self) -> Self {
        let [[a, b], [c, d]] = self.0;
        let scale = 1.0 / (a * d - b * c);
        Self([[d * scale, -b * scale], [-c * scale, a * scale]])
    }
}

/// The orthographic projection onto the tangent plane at an origin: `[east, north]` in metres.
///
/// Positions convert exactly in both directions. Lengths shrink by 0.3% at 500 km from the origin.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LocalPlane {
    origin: GeoPoint,
    origin_ecef: Ecef,
    axes: [Vector3; 2],
    up: Vector3,
}

impl LocalPlane {
    pub fn new(origin: GeoPoint) -> Self {
        let (sin_lat, cos_lat) = libm::sincos(origin.lat_deg.to_radians());
        let (sin_lon, cos_lon) = libm::sincos(origin.lon_deg.to_radians());
        let radius = SEMI_MAJOR_AXIS_M / (1.0 - ECCENTRICITY_SQUARED * sin_lat * sin_lat).sqrt();
        let up = [cos_lat * cos_lon, cos_lat * sin_lon, sin_lat];
        Self {
            origin,
            origin_ecef: Ecef([
                radius * up[0],
                radius * up[1],
                radius * AXIS_RATIO_SQUARED * up[2],
            ]),
            axes: [[-sin_lon, cos_lon, 0.0], [-sin_lat * cos_lon, -sin_lat * sin_lon, cos_lat]],
            up,
        }
    }

    pub fn get_origin(&self) -> GeoPoint {
        self.origin
    }

    /// Returns the chord length from the origin to `point`.
    #[inline]
    pub fn measure_distance_m(&self, point: Ecef) -> f64 {
        point.distance_m(self.origin_ecef)
    }

    /// A `point` of the far hemisphere gets the position of its mirror image in the near one, so the
    /// caller must bound `measure_distance_m`.
    #[inline]
    pub fn project(&self, point: Ecef) -> [f64; 2] {
        let offset = point.offset_from(self.origin_ecef);
        [dot(self.axes[0], offset), dot(self.axes[1], offset)]
    }

    /// Returns the point of the ellipsoid under `position`. Finite for every finite `position`.
    #[inline]
    pub fn unproject(&self, position: [f64; 2]) -> Ecef {
        let [east, north] = self.axes;
        let point =
            add_scaled(add_scaled(self.origin_ecef.0, position[0], east), position[1], north);
        // Intersects the line `point + height * up` with the ellipsoid.
        let scale = |v: Vector3| [v[0], v[1], v[2] * (1.0 / AXIS_RATIO_SQUARED)];
        let quadratic = dot(self.up, scale(self.up));
        let half_linear = dot(point, scale(self.up));
        let constant = dot(point, scale(point)) - SEMI_MAJOR_AXIS_M * SEMI_MAJOR_AXIS_M;
        let discriminant = (half_linear * half_linear - quadratic * constant).max(0.0);
        let height = -constant / (half_linear + discriminant.sqrt());
        Ecef(add_scaled(point, height, self.up))
    }

    /// Maps a vector given as true east and north at `point` to the axes of this plane.
    pub fn map_axes_at(&self, point: Ecef) -> AxisMap {
        AxisMap::between(point.compute_axes(), self.axes)
    }

    /// Maps a vector near the origin of `other` from the axes of `other` to those of this plane.
    pub fn map_axes_from(&self, other: &Self) -> AxisMap {
        AxisMap::between(other.axes, self.axes)
    }
}

/// An area between two meridians and two parallels. `west_deg > east_deg` crosses the antimeridian.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct BoundingBox {
    pub west_deg: f64,
    pub south_deg: f64,
    pub east_deg: f64,
    pub north_deg: f64,
}

impl BoundingBox {
    /// The area of a reader that needs no track.
    pub const EMPTY: Self = Self { west_deg: 0.0, south_deg: 0.0, east_deg: 0.0, north_deg: 0.0 };

    /// Returns the box through the middles of the sides of a square about `center`.
    pub fn from_center(center: GeoPoint, side_m: f64) -> Self {
        let plane = LocalPlane::new(center);
        let [west, south, east, north] = [[-0.5, 0.0], [0.0, -0.5], [0.5, 0.0], [0.0, 0.5]]
            .map(|offset| plane.unproject(offset.map(|share| share * side_m)).to_geo_point());
        Self {
            west_deg: west.lon_deg,
            south_deg: south.lat_deg,
            east_deg: east.lon_deg,
            north_deg: north.lat_deg,
        }
    }

    pub fn contains(&self, point: GeoPoint) -> bool {
        let (after_west, before_east) =
            (point.lon_deg >= self.west_deg, point.lon_deg <= self.east_deg);
        let crosses_antimeridian = self.west_deg > self.east_deg;
        (self.south_deg..=self.north_deg).contains(&point.lat_deg)
            && if crosses_antimeridian {
                after_west || before_east
            } else {
                after_west && before_east
            }
    }
}

/// Prints `west,south,east,north`.
impl std::fmt::Display for BoundingBox {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { west_deg, south_deg, east_deg, north_deg } = self;
        write!(formatter, "{west_deg},{south_deg},{east_deg},{north_deg}")
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "bbox {0:?} is not west,south,east,north in degrees, with longitudes in -180..180, \
     latitudes in -90..90 and south <= north"
)]
pub struct ParseBoundingBoxError(String);

impl std::str::FromStr for BoundingBox {
    type Err = ParseBoundingBoxError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let numbers = text.split(',').map(|number| number.trim().parse().ok());
            let [west_deg, south_deg, east_deg, north_deg]: [f64; 4] =
                numbers.collect::<Option<Vec<_>>>()?.try_into().ok()?;
            let is_valid = [west_deg, east_deg].iter().all(|lon_deg| lon_deg.abs() <= 180.0)
                && [-90.0, south_deg, north_deg, 90.0].is_sorted();
            is_valid.then_some(Self { west_deg, south_deg, east_deg, north_deg })
        };
        parse().ok_or_else(|| ParseBoundingBoxError(text.to_owned()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn projection_round_trips_across_the_antimeridian() {
        let plane = LocalPlane::new(GeoPoint { lat_deg: -63.0, lon_deg: 179.5 });
        let point = GeoPoint { lat_deg: -60.5, lon_deg: -174.0 };
        let restored = plane.unproject(plane.project(point.to_ecef())).to_geo_point();
        assert!((restored.lat_deg - point.lat_deg).abs() < 1e-9);
        assert!((restored.lon_deg - point.lon_deg).abs() < 1e-9);
    }

    #[test]
    fn axis_map_is_the_derivative_of_the_projection() {
        let plane = LocalPlane::new(GeoPoint { lat_deg: 63.0, lon_deg: 4.0 });
        let local = LocalPlane::new(GeoPoint { lat_deg: 64.0, lon_deg: 10.0 });
        let [start, end] = [[0.0, 0.0], [3.0, 4.0]].map(|p| plane.project(local.unproject(p)));
        let mapped = plane.map_axes_at(local.get_origin().to_ecef()).apply([3.0, 4.0]);
        assert!((0..2).all(|axis| (end[axis] - start[axis] - mapped[axis]).abs() < 1e-5));
    }

    #[test]
    fn one_arc_minute_at_the_equator_is_1843_metres() {
        let north = GeoPoint { lat_deg: 1.0 / 60.0, lon_deg: 0.0 };
        assert!((GeoPoint::default().to_ecef().distance_m(north.to_ecef()) - 1842.9).abs() < 0.1);
    }
}
