//! The coordinates of the registry: tangent planes, side by side in one plane.
//!
//! One tangent plane holds only the positions near its origin. A position that is far from every
//! origin gets another plane, so a radar with a wrong position cannot distort the tracks of the
//! others. A healthy network has one plane.

use trackmesh_types::{Ecef, Estimate, LocalPlane};

use crate::estimate::{Measurement, PlaneTransform};

/// A position that is farther from every origin gets a new plane. Lengths shrink by 3% there.
pub const PLANE_RADIUS_M: f64 = 1500e3;
/// The distance between two planes along the first axis. It exceeds the diameter of the Earth.
const PLANE_STRIDE_M: f64 = 2e7;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct TangentPlane {
    pub local: LocalPlane,
    offset_m: f64,
}

impl TangentPlane {
    pub fn project(&self, point: Ecef) -> [f64; 2] {
        self.add_offset(self.local.project(point))
    }

    pub fn unproject(&self, position_m: [f64; 2]) -> Ecef {
        self.local.unproject(self.remove_offset(position_m))
    }

    /// Converts `estimate` from `self.local` to the coordinates of the projection.
    pub fn embed_estimate(&self, estimate: Estimate) -> Estimate {
        Estimate { position_m: self.add_offset(estimate.position_m), ..estimate }
    }

    fn add_offset(&self, [x, y]: [f64; 2]) -> [f64; 2] {
        [x + self.offset_m, y]
    }

    fn remove_offset(&self, [x, y]: [f64; 2]) -> [f64; 2] {
        [x - self.offset_m, y]
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Projection {
    planes: Vec<TangentPlane>,
}

impl Projection {
    /// Returns the tangent plane with the nearest origin, or `None` if the projection is empty.
    pub fn find_plane(&self, point: Ecef) -> Option<&TangentPlane> {
        self.planes.iter().min_by_key(|plane| plane.local.measure_distance_m(point).to_bits())
    }

    pub fn get_only_plane(&self) -> Option<&TangentPlane> {
        self.planes.first().filter(|_| self.planes.len() == 1)
    }

    /// Returns the tangent plane that `position_m` lies on.
    pub fn get_plane(&self, position_m: [f64; 2]) -> Option<&TangentPlane> {
        self.planes.get((position_m[0] / PLANE_STRIDE_M + 0.5) as usize).or(self.planes.last())
    }

    pub fn project(&self, point: Ecef) -> Option<[f64; 2]> {
        Some(self.find_plane(point)?.project(point))
    }

    pub fn unproject(&self, position_m: [f64; 2]) -> Option<Ecef> {
        Some(self.get_plane(position_m)?.unproject(position_m))
    }

    pub fn find_plane_within(&self, point: Ecef, distance_m: f64) -> Option<LocalPlane> {
        Some(self.find_plane(point)?.local).filter(|p| p.measure_distance_m(point) < distance_m)
    }

    pub fn covers(&self, point: Ecef) -> bool {
        self.find_plane_within(point, PLANE_RADIUS_M).is_some()
    }

    pub fn add_plane(&mut self, local: LocalPlane) {
        self.planes
            .push(TangentPlane { local, offset_m: PLANE_STRIDE_M * self.planes.len() as f64 });
    }

    /// Converts `measurement` from the coordinates of `old`. Returns `None` if it is unchanged.
    pub fn convert_measurement(&self, old: &Self, measurement: &mut Measurement) -> Option<()> {
        let Measurement { estimate, radar_position_m, .. } = measurement;
        let from = old.get_plane(estimate.position_m)?;
        let to = self.find_plane(from.unproject(estimate.position_m)).filter(|&to| to != from)?;
        estimate.position_m = from.remove_offset(estimate.position_m);
        let transform = PlaneTransform::new(&from.local, &to.local);
        *estimate = to.embed_estimate(transform.transform_estimate(estimate));
        *radar_position_m = radar_position_m.map(|position| to.project(from.unproject(position)));
        Some(())
    }
}
