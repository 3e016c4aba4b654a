//! Keeps the tangent planes of the projection at the positions of the radars and the tracks.

use trackmesh_types::{Ecef, GeoPoint, LocalPlane};

use super::{projection::Projection, radar::RadarState, store::Store};
use crate::estimate::Measurement;

/// A plane is replaced if its origin is farther from the position that it is to be centred on.
const MAX_CENTRE_OFFSET_M: f64 = 300e3;

impl Store {
    /// Adds a tangent plane at `position` if it is beyond `PLANE_RADIUS_M` of every origin.
    pub fn cover_position(&mut self, position: GeoPoint) {
        if !self.projection.covers(position.to_ecef()) {
            let mut projection = self.projection.clone();
            projection.add_plane(LocalPlane::new(position));
            self.replace_projection(projection);
        }
    }

    /// Centres the first plane on the median of the radars, and drops the planes without content.
    pub fn centre_projection(&mut self) {
        let Some(centre) = self.find_central_position() else { return };
        let find_old_plane = |point| self.projection.find_plane_within(point, MAX_CENTRE_OFFSET_M);
        if self.projection.get_only_plane().is_some() && find_old_plane(centre).is_some() {
            return;
        }
        let radar_points = self.radars.values().filter_map(RadarState::get_position);
        let track_points = (self.tracks.states.values())
            .filter_map(|track| self.projection.unproject(track.data?.fused.estimate.position_m));
        let mut projection = Projection::default();
        for point in std::iter::once(centre).chain(radar_points).chain(track_points) {
            if !projection.covers(point) {
                let create_plane = || LocalPlane::new(point.to_geo_point());
                projection.add_plane(find_old_plane(point).unwrap_or_else(create_plane));
            }
        }
        if projection != self.projection {
            self.replace_projection(projection);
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

    fn replace_projection(&mut self, projection: Projection) {
        let old = std::mem::replace(&mut self.projection, projection);
        let mut convert = |measurement: &mut Measurement| {
            self.has_new_coordinates |=
                self.projection.convert_measurement(&old, measurement).is_some();
        };
        for track in self.tracks.states.values_mut() {
            track.data.iter_mut().for_each(|data| convert(&mut data.fused));
            track.inputs.iter_mut().for_each(|input| convert(&mut input.measurement));
            track.kept_rows.iter_mut().for_each(|row| convert(&mut row.data.fused));
        }
        for radar in self.radars.values_mut() {
            radar.alignment.jumps.values_mut().for_each(|j| convert(&mut j.input.measurement));
            radar.alignment.earlier_tracks.iter_mut().for_each(|t| convert(&mut t.data.fused));
        }
        for radar in self.radars.values_mut() {
            let position_m = radar.get_position().and_then(|point| self.projection.project(point));
            if std::mem::replace(&mut radar.position_m, position_m) != position_m {
                (radar.alignment.jump_transform, self.has_new_coordinates) = (None, true);
            }
        }
    }
}
