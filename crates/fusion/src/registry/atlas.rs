//! The coordinates of the registry: tangent planes, called charts, side by side in one plane.
//!
//! One tangent plane holds only the positions near its origin. A position that is far from every
//! chart gets another chart, so a radar with a wrong position cannot distort the tracks of the
//! others. A healthy network has one chart.

use trackmesh_types::{Ecef, Estimate, GeoPoint, LocalPlane};

use super::{radar::RadarState, store::Store};
use crate::estimate::{Measurement, PlaneTransform};

/// A position that is farther from every origin gets a new chart. Lengths shrink by 3% there.
pub const CHART_RADIUS_M: f64 = 1500e3;
/// A chart is replaced if its origin is farther from the position that it is to be centred on.
const MAX_CENTRE_OFFSET_M: f64 = 300e3;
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

    fn unproject(&self, position_m: [f64; 2]) -> Option<Ecef> {
        Some(self.get_chart(position_m)?.unproject(position_m))
    }

    fn find_plane_within(&self, point: Ecef, distance_m: f64) -> Option<LocalPlane> {
        Some(self.find_chart(point)?.plane).filter(|p| p.measure_distance_m(point) < distance_m)
    }

    fn covers(&self, point: Ecef) -> bool {
        self.find_plane_within(point, CHART_RADIUS_M).is_some()
    }

    fn add_chart(&mut self, plane: LocalPlane) {
        self.charts.push(Chart { plane, offset_m: CHART_STRIDE_M * self.charts.len() as f64 });
    }

    /// Converts `measurement` from the coordinates of `old`. Returns `None` if it is unchanged.
    fn convert_measurement(&self, old: &Self, measurement: &mut Measurement) -> Option<()> {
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

impl Store {
    /// Adds a chart at `position` if it is beyond `CHART_RADIUS_M` of every origin.
    pub fn cover_position(&mut self, position: GeoPoint) {
        if !self.atlas.covers(position.to_ecef()) {
            let mut atlas = self.atlas.clone();
            atlas.add_chart(LocalPlane::new(position));
            self.replace_atlas(atlas);
        }
    }

    /// Centres the first chart on the median of the radars, and drops the charts without content.
    pub fn centre_atlas(&mut self) {
        let Some(centre) = self.find_central_position() else { return };
        let find_old_plane = |point| self.atlas.find_plane_within(point, MAX_CENTRE_OFFSET_M);
        if self.atlas.charts.len() == 1 && find_old_plane(centre).is_some() {
            return;
        }
        let radar_points = self.radars.values().filter_map(RadarState::get_position);
        let track_points = (self.tracks.states.values())
            .filter_map(|track| self.atlas.unproject(track.data?.fused.estimate.position_m));
        let mut atlas = Atlas::default();
        for point in std::iter::once(centre).chain(radar_points).chain(track_points) {
            if !atlas.covers(point) {
                let create_plane = || LocalPlane::new(point.to_geo_point());
                atlas.add_chart(find_old_plane(point).unwrap_or_else(create_plane));
            }
        }
        if atlas != self.atlas {
            self.replace_atlas(atlas);
        }
    }

    /// Returns the position of the active radar that is nearest to the median of all of them.
    pub fn find_central_position(&self) -> Option<Ecef> {
        let mut points: Vec<_> = self.list_active_positions().collect();
        let middle_index = points.len().checked_sub(1)? / 2;
        let median = Ecef([0, 1, 2].map(|axis| {
            let compare = |a: &Ecef, b: &Ecef| a.0[axis].total_cmp(&b.0[axis]);
            points.select_nth_unstable_by(middle_index, compare).1.0[axis]
        }));
        points.into_iter().min_by_key(|point| point.distance_m(median).to_bits())
    }

    pub fn list_active_positions(&self) -> impl Iterator<Item = Ecef> {
        let radars = self.radars.values().filter(|radar| radar.is_active(self.open_cycle));
        radars.filter_map(RadarState::get_position)
    }

    fn replace_atlas(&mut self, atlas: Atlas) {
        let old = std::mem::replace(&mut self.atlas, atlas);
        let mut convert = |measurement: &mut Measurement| {
            self.has_new_coordinates |= self.atlas.convert_measurement(&old, measurement).is_some();
        };
        for track in self.tracks.states.values_mut() {
            track.data.iter_mut().for_each(|data| convert(&mut data.fused));
            track.inputs.iter_mut().for_each(|input| convert(&mut input.measurement));
        }
        for radar in self.radars.values_mut() {
            radar.alignment.jumps.values_mut().for_each(|j| convert(&mut j.input.measurement));
            radar.alignment.earlier_tracks.iter_mut().for_each(|t| convert(&mut t.data.fused));
        }
        for radar in self.radars.values_mut() {
            let position_m = radar.get_position().and_then(|point| self.atlas.project(point));
            if std::mem::replace(&mut radar.position_m, position_m) != position_m {
                (radar.alignment.jump_transform, self.has_new_coordinates) = (None, true);
            }
        }
    }
}
