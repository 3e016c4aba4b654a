//! Ranks a radar among its neighbours by the distance to a target, which stands for the accuracy.

use trackmesh_types::{FixedPoint, GeoPoint, LocalPlane, ReportedTrack};

/// Another radar counts as nearer only by this much, since its position is up to a second old.
const RANGE_MARGIN_M: f64 = 100.0;

pub struct Neighbourhood {
    /// Its origin is the radar.
    pub plane: LocalPlane,
    radars_m: Vec<[f64; 2]>,
}

impl Neighbourhood {
    pub fn new(origin: FixedPoint, neighbours: &[GeoPoint]) -> Self {
        let plane = LocalPlane::new(origin.into());
        let radars_m = neighbours.iter().map(|point| plane.project(point.to_ecef())).collect();
        Self { plane, radars_m }
    }

    pub fn count_nearer_radars(&self, track: &ReportedTrack) -> usize {
        let square_distance = |[x_m, y_m]: [f64; 2]| {
            (track.position_m[0] - x_m).powi(2) + (track.position_m[1] - y_m).powi(2)
        };
        let limit_m = (square_distance([0.0; 2]).sqrt() - RANGE_MARGIN_M).max(0.0);
        self.radars_m
            .iter()
            .filter(|&&radar_m| square_distance(radar_m) < limit_m * limit_m)
            .count()
    }

    /// Returns whether `source_limit` other radars are likely to report the target of `track`.
    pub fn is_spare(&self, track: &ReportedTrack, source_limit: f64) -> bool {
        self.count_nearer_radars(track) as f64 + 0.5 >= source_limit
    }
}
