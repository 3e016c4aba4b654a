//! Where a track was.

use crate::{GeoPoint, LocalPlane, Picture, Sighting, Track, convert_to_cm_s};

impl Sighting {
    /// Returns where `track` of `picture` was `age_s` earlier, by dead reckoning.
    pub fn from_track(picture: &Picture, track: &Track, age_s: u32) -> Self {
        let offset_m = track.velocity_mps().map(|component| -component * f64::from(age_s));
        let plane = LocalPlane::new(GeoPoint::from(track.position));
        Self {
            time: picture.time.to_seconds() - i64::from(age_s),
            position: plane.unproject(offset_m).to_geo_point().into(),
            speed_cm_s: convert_to_cm_s(track.speed_mps()),
            course_deg: track.course_deg().round() as u16 % 360,
        }
    }
}
