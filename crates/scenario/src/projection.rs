//! The azimuthal equidistant projection on WGS-84 in which scenarios give positions.

use geographiclib_rs::{DirectGeodesic, Geodesic, InverseGeodesic};
use trackmesh_types::GeoPoint;

#[derive(Clone, Debug)]
pub struct Projection {
    origin: GeoPoint,
    geodesic: Geodesic,
}

impl Projection {
    pub fn new(origin: GeoPoint) -> Self {
        Self { origin, geodesic: Geodesic::wgs84() }
    }

    /// Returns metres east and north of the origin.
    pub fn project(&self, point: GeoPoint) -> [f64; 2] {
        let GeoPoint { lat_deg, lon_deg } = self.origin;
        let (distance_m, azimuth_deg, _, _): (f64, f64, f64, f64) =
            self.geodesic.inverse(lat_deg, lon_deg, point.lat_deg, point.lon_deg);
        rotate_clockwise([0.0, distance_m], libm::sincos(azimuth_deg.to_radians()))
    }

    pub fn unproject(&self, position_m: [f64; 2]) -> GeoPoint {
        self.unproject_motion(position_m, [0.0; 2]).0
    }

    /// Returns the point at `position_m`, and `velocity_mps` as true east and north there.
    pub fn unproject_motion(
        &self,
        position_m: [f64; 2],
        velocity_mps: [f64; 2],
    ) -> (GeoPoint, [f64; 2]) {
        let distance_m = compute_length(position_m);
        if distance_m < 1e-6 {
            return (self.origin, velocity_mps);
        }
        let [sin, cos] = position_m.map(|coordinate| coordinate / distance_m);
        let azimuth_deg = libm::atan2(sin, cos).to_degrees();
        let (lat_deg, lon_deg, end_azimuth_deg, reduced_length_m): (f64, f64, f64, f64) =
            self.geodesic.direct(self.origin.lat_deg, self.origin.lon_deg, azimuth_deg, distance_m);
        // The projection keeps radial lengths, and stretches the others by distance / reduced length.
        let [across, along] = rotate_clockwise(velocity_mps, (-sin, cos));
        let ground_velocity = [across * reduced_length_m / distance_m, along];
        let rotation = libm::sincos(end_azimuth_deg.to_radians());
        (GeoPoint { lat_deg, lon_deg }, rotate_clockwise(ground_velocity, rotation))
    }
}

/// Rotates an `[east, north]` vector by the angle with the given sine and cosine.
pub(crate) fn rotate_clockwise([east, north]: [f64; 2], (sin, cos): (f64, f64)) -> [f64; 2] {
    [east * cos + north * sin, north * cos - east * sin]
}

pub(crate) fn compute_length<const N: usize>(vector: [f64; N]) -> f64 {
    vector.iter().map(|component| component * component).sum::<f64>().sqrt()
}

/// Returns `base + scale * offset`.
pub(crate) fn add_scaled<const N: usize>(base: [f64; N], scale: f64, offset: [f64; N]) -> [f64; N] {
    std::array::from_fn(|axis| base[axis] + scale * offset[axis])
}

pub(crate) fn contains_point(area: crate::Area, point: [f64; 2]) -> bool {
    (0..2).all(|axis| (area[axis]..=area[axis + 2]).contains(&point[axis]))
}

/// Evaluates the cubic between two `(position, velocity)` states that are `duration_s` apart.
/// Returns the position, velocity and acceleration at `elapsed_s`.
pub(crate) fn interpolate_cubic<const N: usize>(
    [(start, start_velocity), (end, end_velocity)]: [([f64; N], [f64; N]); 2],
    duration_s: f64,
    elapsed_s: f64,
) -> [[f64; N]; 3] {
    let mut result = [[0.0; N]; 3];
    for axis in 0..N {
        let slope = (end[axis] - start[axis]) / duration_s;
        let linear = start_velocity[axis];
        let quadratic = (3.0 * slope - 2.0 * linear - end_velocity[axis]) / duration_s;
        let cubic = (linear + end_velocity[axis] - 2.0 * slope) / (duration_s * duration_s);
        result[0][axis] =
            start[axis] + elapsed_s * (linear + elapsed_s * (quadratic + elapsed_s * cubic));
        result[1][axis] = linear + elapsed_s * (2.0 * quadratic + 3.0 * elapsed_s * cubic);
        result[2][axis] = 2.0 * quadratic + 6.0 * elapsed_s * cubic;
    }
    result
}

/// `[x_min, y_min, x_max, y_max]`, east and north of the origin.
pub type Area = [f64; 4];
