//! Finds a track again in a later picture, also after a restart of the radar that held it.

use serde::{Deserialize, Serialize};

use crate::{Cycle, GeoPoint, LocalPlane, Picture, Sighting, Source, Track, TrackId};

/// Bounds the size of a change on the radio.
const MAX_SOURCE_COUNT: usize = 16;
/// A track with other sources continues a reference only this close to its dead reckoning.
const MAX_DEVIATION_M: f64 = 300.0;
/// The change of speed that the reach of a target allows for.
const SPEED_MARGIN_MPS: f64 = 5.0;

/// A track as its radar last saw it. Its ID may be that of a partition, and may end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrackReference {
    pub cycle: Cycle,
    pub sighting: Sighting,
    pub sources: Vec<Source>,
    /// The distance to the nearest other track. It stays on the radar.
    #[serde(default)]
    pub clearance_m: u32,
}

impl TrackReference {
    /// After this long a radar may have used a track number again.
    pub const MAX_AGE_S: i64 = 60;

    pub fn new(picture: &Picture, track: &Track) -> Self {
        let position = GeoPoint::from(track.position);
        let others = picture.tracks.iter().filter(|other| other.id != track.id);
        let distances_m = others.map(|other| measure_distance_m(position, other));
        Self {
            cycle: picture.cycle,
            sighting: Sighting::from_track(picture, track, track.age_cycles),
            sources: track.sources.iter().copied().take(MAX_SOURCE_COUNT).collect(),
            clearance_m: distances_m.fold(f64::INFINITY, f64::min) as u32,
        }
    }

    /// Returns the dead reckoning at the Unix second `time`, and how far from it the target can be.
    /// Returns `None` if this reference is too old.
    pub fn predict_position(&self, time: i64) -> Option<(GeoPoint, f64)> {
        let Sighting { time: last_time, position, speed_cm_s, course_deg } = self.sighting;
        let elapsed_s =
            Some(time - last_time).filter(|s| (0..=Self::MAX_AGE_S).contains(s))? as f64;
        let distance_m = f64::from(speed_cm_s) / 100.0 * elapsed_s;
        let (sin, cos) = libm::sincos(f64::from(course_deg).to_radians());
        let point =
            LocalPlane::new(position.into()).unproject([distance_m * sin, distance_m * cos]);
        let reach_m = MAX_DEVIATION_M + 2.0 * distance_m + SPEED_MARGIN_MPS * elapsed_s;
        Some((point.to_geo_point(), reach_m))
    }

    /// Returns the fresh track of `picture` that has `id`, or else one of the sources. Failing that,
    /// it is the track at the dead reckoning, if no other is or was within the reach of the target.
    pub fn find_track<'a>(&self, id: TrackId, picture: &'a Picture) -> Option<&'a Track> {
        let (position, reach_m) = self.predict_position(picture.time.to_seconds())?;
        let is_near =
            |track: &&Track| !track.is_stale() && measure_distance_m(position, track) <= reach_m;
        let near: Vec<_> = picture.tracks.iter().filter(is_near).collect();
        let has_source = |track: &&Track| track.sources.iter().any(|s| self.sources.contains(s));
        let heirs: Vec<_> = near.iter().copied().filter(has_source).collect();
        match (near.iter().find(|track| track.id == id), &heirs[..], &near[..]) {
            (Some(&track), ..) | (_, &[track], _) => Some(track),
            (_, _, &[track]) => (f64::from(self.clearance_m) > reach_m
                && measure_distance_m(position, track) <= MAX_DEVIATION_M)
                .then_some(track),
            _ => None,
        }
    }
}

fn measure_distance_m(position: GeoPoint, track: &Track) -> f64 {
    position.to_ecef().distance_m(GeoPoint::from(track.position).to_ecef())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Domain, NodeId, Scope};

    /// Each track has an ID, which is also the boot of its source, and sails east at 5 m/s.
    fn build_picture(cycle: u64, tracks: &[(u32, [f64; 2])]) -> Picture {
        let plane = LocalPlane::new(GeoPoint { lat_deg: 63.0, lon_deg: 180.0 });
        let build_track = |&(id, position_m): &(u32, [f64; 2])| Track {
            id: TrackId(id.into()),
            domain: Domain::Surface,
            position: plane.unproject(position_m).to_geo_point().into(),
            velocity_dm_s: [50, 0],
            velocity_remainder: [0; 2],
            altitude_m: None,
            accuracy_m: 10,
            age_cycles: 0,
            observation_age_s: 0,
            sources: [Source { radar: NodeId(1), boot: id, number: 1 }].into(),
            origin: None,
            possibly: Box::default(),
            identity: None,
        };
        let tracks = tracks.iter().map(build_track).collect();
        Picture { tracks, ..Picture::create_empty(Cycle(cycle), Scope::Global) }
    }

    #[test]
    fn a_track_with_new_sources_continues_a_reference_only_without_a_rival() {
        let (start, end, beside) = ([0.0, 0.0], [100.0, 0.0], [100.0, 200.0]);
        for (before, cycle, after, expected) in [
            (&[(1, start)][..], 20, &[(7, end), (8, [0.0, 2000.0])][..], Some(7)),
            (&[(1, start), (2, beside)], 20, &[(1, end), (2, beside)], Some(1)),
            // Either may be the target.
            (&[(1, start)], 20, &[(7, end), (8, beside)], None),
            // The target may have vanished beside its neighbour.
            (&[(1, start), (2, beside)], 20, &[(8, beside)], None),
            (&[(1, start)], 20, &[(7, [100.0, 400.0])], None),
            (&[(1, start)], 61, &[(7, [305.0, 0.0])], None),
        ] {
            let (first, second) = (build_picture(0, before), build_picture(cycle, after));
            let track =
                TrackReference::new(&first, &first.tracks[0]).find_track(TrackId(1), &second);
            assert_eq!(track.map(|track| track.id.0), expected, "{before:?} {after:?}");
        }
    }
}
