//! The coordinates of the registry: tangent planes, called charts, side by side in one plane.
//!
//! One tangent plane holds only the positions near its origin. A position that is far from every
//! chart gets another chart, so a radar with a wrong position cannot distort the tracks of the
//! others. A healthy network has one chart.

use trackmesh_types::{Ecef, Estimate, LocalPlane};

use crate::estimate::{Measurement, PlaneTransform};

/// A position that is farther from every origin gets a new chart. Lengths shrink by 3% there.
pub const CHART_RADIUS_M: f64 = 1500e3;
/// The distance between two charts along the first axis. It exceeds the diameter of the Earth.
const CHART_STRIDE_M: f64 = 2e7;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Chart {
    pub plane: LocalPlane,
    offset_m: f64,
}

impl Chart {
    pub fn project(&self, point: Ecef) -> [f64; 2] {
        self.add_offset(self.plane.project(point))
    }

    pub fn unproject(&self, position_m: [f64; 2]) -> Ecef {
        self.plane.unproject(self.remove_offset(position_m))
    }

    /// Converts `estimate` from `self.plane` to the coordinates of the atlas.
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
pub struct Atlas {
    charts: Vec<Chart>,
}

impl Atlas {
    /// Returns the chart with the nearest origin, or `None` if the atlas is empty.
    pub fn find_chart(&self, point: Ecef) -> Option<&Chart> {
        self.charts.iter().min_by_key(|chart| chart.plane.measure_distance_m(point).to_bits())
    }

    pub fn get_only_chart(&self) -> Option<&Chart> {
        self.charts.first().filter(|_| self.charts.len() == 1)
    }

    /// Returns the chart that `position_m` lies on.
    pub fn get_chart(&self, position_m: [f64; 2]) -> Option<&Chart> {
        self.charts.get((position_m[0] / CHART_STRIDE_M + 0.5) as usize).or(self.charts.last())
    }

    pub fn project(&self, point: Ecef) -> Option<[f64; 2]> {
        Some(self.find_chart(point)?.project(point))
    }

    pub fn unproject(&self, position_m: [f64; 2]) -> Option<Ecef> {
        Some(self.get_chart(position_m)?.unproject(position_m))
    }

    pub fn find_plane_within(&self, point: Ecef, distance_m: f64) -> Option<LocalPlane> {
        Some(self.find_chart(point)?.plane).filter(|p| p.measure_distance_m(point) < distance_m)
    }

    pub fn covers(&self, point: Ecef) -> bool {
        self.find_plane_within(point, CHART_RADIUS_M).is_some()
    }

    pub fn add_chart(&mut self, plane: LocalPlane) {
        self.charts.push(Chart { plane, offset_m: CHART_STRIDE_M * self.charts.len() as f64 });
    }

    /// Converts `measurement` from the coordinates of `old`. Returns `None` if it is unchanged.
    pub fn convert_measurement(&self, old: &Self, measurement: &mut Measurement) -> Option<()> {
        let Measurement { estimate, radar_position_m, .. } = measurement;
        let from = old.get_chart(estimate.position_m)?;
        let to = self.find_chart(from.unproject(estimate.position_m)).filter(|&to| to != from)?;
        estimate.position_m = from.remove_offset(estimate.position_m);
        let transform = PlaneTransform::new(&from.plane, &to.plane);
        *estimate = to.embed_estimate(transform.transform_estimate(estimate));
        *radar_position_m = radar_position_m.map(|position| to.project(from.unproject(position)));
        Some(())
    }
}
