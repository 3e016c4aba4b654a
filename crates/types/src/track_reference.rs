//! Finds a track again in a later picture, also after a restart of the radar that held it.

use serde::{Deserialize, Serialize};

use crate::{
    Cycle, Domain, GeoPoint, LocalPlane, Picture, Sighting, Source, Track, TrackId, TrackOrigin,
    TransponderId, TransponderStatus,
};

/// Bounds the size of a change on the radio.
const MAX_SOURCE_COUNT: usize = 16;
/// A track with other sources continues a reference only this close to its dead reckoning.
const MAX_DEVIATION_M: f64 = 300.0;
/// The change of speed that the reach of a target allows for.
const SPEED_MARGIN_MPS: f64 = 5.0;
/// Two velocities differ if they are farther apart than `SPEED_MARGIN_MPS` plus this share of the speed.
const VELOCITY_MARGIN_SHARE: f64 = 0.25;

/// A track as its radar last saw it. Its ID may be that of a partition, and may end.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrackReference {
    pub cycle: Cycle,
    pub sighting: Sighting,
    pub sources: Vec<Source>,
    /// The distance to the nearest other track. It stays on the radar.
    #[serde(default)]
    pub clearance_m: u32,
    /// `None` in a reference that an earlier release has written.
    #[serde(default)]
    pub domain: Option<Domain>,
    /// The first of `Track::list_certain_addresses`.
    #[serde(default)]
    pub address: Option<TransponderId>,
    /// The ID whose mark the crew has changed, if the target has had another ID since.
    #[serde(default)]
    pub first_track: Option<TrackId>,
}

impl TransponderId {
    /// Returns the MMSI, or the ICAO address plus 2^32.
    pub fn to_code(self) -> u64 {
        match self {
            Self::Mmsi(mmsi) => mmsi.into(),
            Self::Icao(address) => u64::from(address) + (1 << 32),
        }
    }

    pub fn from_code(code: u64) -> Option<Self> {
        match code >> 32 {
            0 => Some(Self::Mmsi(code as u32)),
            1 => Some(Self::Icao(code as u32)),
            _ => None,
        }
    }
}

impl Track {
    /// Omits an address that may be another target's: one that is only probable, or is sent twice.
    pub fn list_certain_addresses(&self) -> impl Iterator<Item = TransponderId> + use<> {
        let transponder = self.identity.as_ref().and_then(|identity| identity.transponder);
        let certain =
            transponder.filter(|t| t.status != TransponderStatus::Probable && !t.is_duplicate);
        certain.into_iter().flat_map(|transponder| transponder.list_addresses())
    }

    /// Returns whether this track has another known domain than `domain`, or another certain address
    /// of the kind of `address`.
    pub fn contradicts_target(&self, domain: Domain, address: Option<TransponderId>) -> bool {
        let is_other = |own: TransponderId| {
            address
                .is_some_and(|other| other != own && other.get_kind_name() == own.get_kind_name())
        };
        (domain != self.domain && ![domain, self.domain].contains(&Domain::Unknown))
            || self.list_certain_addresses().any(is_other)
    }

    /// Returns whether noise explains the difference of its velocity from `velocity_mps`.
    pub fn has_similar_velocity(&self, velocity_mps: [f64; 2]) -> bool {
        let ([east, north], [own_east, own_north]) = (velocity_mps, self.velocity_mps());
        libm::hypot(own_east - east, own_north - north)
            <= SPEED_MARGIN_MPS + VELOCITY_MARGIN_SHARE * libm::hypot(east, north)
    }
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
            domain: Some(track.domain),
            address: track.list_certain_addresses().next(),
            first_track: None,
        }
    }

    /// Returns the dead reckoning at the Unix second `time`, and how far from it the target can be.
    /// Returns `None` if this reference is too old.
    pub fn predict_position(&self, time: i64) -> Option<(GeoPoint, f64)> {
        let elapsed_s = time - self.sighting.time;
        (0..=Self::MAX_AGE_S).contains(&elapsed_s).then(|| self.compute_reach(elapsed_s as f64))
    }

    fn compute_reach(&self, elapsed_s: f64) -> (GeoPoint, f64) {
        let offset_m = self.compute_velocity_mps().map(|component| component * elapsed_s);
        let point = LocalPlane::new(self.sighting.position.into()).unproject(offset_m);
        let speed_mps = f64::from(self.sighting.speed_cm_s) / 100.0;
        let reach_m = MAX_DEVIATION_M + (2.0 * speed_mps + SPEED_MARGIN_MPS) * elapsed_s.abs();
        (point.to_geo_point(), reach_m)
    }

    fn compute_velocity_mps(&self) -> [f64; 2] {
        let (sin, cos) = libm::sincos(f64::from(self.sighting.course_deg).to_radians());
        [sin, cos].map(|share| share * f64::from(self.sighting.speed_cm_s) / 100.0)
    }

    /// Returns whether the target can be at the position of `track` of `picture`, at any age of `self`.
    pub fn is_within_reach(&self, picture: &Picture, track: &Track) -> bool {
        let elapsed_s = picture.time.to_seconds().saturating_sub(self.sighting.time);
        let (position, reach_m) = self.compute_reach(elapsed_s as f64);
        measure_distance_m(position, track) <= reach_m + 3.0 * f64::from(track.accuracy_m)
    }

    /// Returns whether `track` has another domain or address than the target, whose ID was `id`. The
    /// domain of a track that keeps its ID and a source can change, as at a take-off.
    pub fn is_contradicted_by(&self, id: TrackId, track: &Track) -> bool {
        let is_continued = track.id == id && track.sources.iter().any(|s| self.sources.contains(s));
        let domain = self.domain.filter(|_| !is_continued).unwrap_or(Domain::Unknown);
        track.contradicts_target(domain, self.address)
    }

    /// Returns the only track of `picture` with the address of the target and within its reach, or
    /// else the track that replaces `id`. A distant vessel can send the same address.
    pub fn find_named_track<'a>(&self, id: TrackId, picture: &'a Picture) -> Option<&'a Track> {
        let has_address = |track: &&Track| {
            self.address.is_some_and(|own| track.list_certain_addresses().any(|it| it == own))
                && (self.is_within_reach(picture, track) || track.id == id && track.is_stale())
        };
        let is_replacement = |track: &&Track| {
            track.origin == Some(TrackOrigin::Replaces(id)) && !self.is_contradicted_by(id, track)
        };
        match picture.tracks.iter().filter(has_address).collect::<Vec<_>>()[..] {
            [track] => Some(track),
            _ => picture.tracks.iter().find(is_replacement),
        }
    }

    /// Returns the result of `find_named_track`, or the fresh track with the sources or else with `id`.
    /// Failing that, it is the track at the dead reckoning, if it has the domain, the address and the
    /// velocity of the target, and no other track is or was within the reach of the target.
    pub fn find_track<'a>(&self, id: TrackId, picture: &'a Picture) -> Option<&'a Track> {
        let (position, reach_m) = self.predict_position(picture.time.to_seconds())?;
        if let Some(track) = self.find_named_track(id, picture) {
            return Some(track);
        }
        let is_near = |track: &&Track| {
            !track.is_stale()
                && measure_distance_m(position, track) <= reach_m
                && !self.is_contradicted_by(id, track)
        };
        let near: Vec<_> = picture.tracks.iter().filter(is_near).collect();
        let has_source = |track: &&Track| track.sources.iter().any(|s| self.sources.contains(s));
        let heirs: Vec<_> = near.iter().copied().filter(has_source).collect();
        match (&heirs[..], near.iter().find(|track| track.id == id), &near[..]) {
            (&[track], ..) | (_, Some(&track), _) => Some(track),
            (_, _, &[track]) => (f64::from(self.clearance_m) > reach_m
                && measure_distance_m(position, track) <= MAX_DEVIATION_M
                && track.has_similar_velocity(self.compute_velocity_mps())
                && track.list_certain_addresses().next().is_none())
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
    use crate::{Identity, NodeId, Scope, Transponder};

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

    fn add_mmsi(track: &mut Track, mmsi: u32) {
        let transponder = Transponder::new(TransponderId::Mmsi(mmsi), TransponderStatus::Confirmed);
        track.identity =
            Some(Identity { transponder: Some(transponder), ..Default::default() }.into());
    }

    #[test]
    fn a_position_does_not_override_another_domain_velocity_or_address() {
        let first = build_picture(0, &[(1, [0.0, 0.0])]);
        let reference = TrackReference::new(&first, &first.tracks[0]);
        let edits: [fn(&mut Track); 3] = [
            |track| track.domain = Domain::Air,
            |track| track.velocity_dm_s = [-50, 0],
            |track| add_mmsi(track, 257_000_001),
        ];
        for edit_track in edits {
            let mut second = build_picture(20, &[(7, [100.0, 0.0])]);
            edit_track(&mut second.tracks[0]);
            assert_eq!(reference.find_track(TrackId(1), &second), None);
        }
    }

    #[test]
    fn a_reference_ignores_its_address_on_a_track_beyond_its_reach() {
        let mut first = build_picture(0, &[(1, [0.0, 0.0])]);
        let mut second = build_picture(2, &[(2, [30_000.0, 0.0])]);
        for picture in [&mut first, &mut second] {
            add_mmsi(&mut picture.tracks[0], 257_000_001);
        }
        let reference = TrackReference::new(&first, &first.tracks[0]);
        assert_eq!(reference.find_named_track(TrackId(1), &second), None);
    }

    /// The second track is another vessel, which nothing in the picture tells from a restart.
    #[test]
    #[should_panic(expected = "another vessel has taken the change")]
    fn a_lone_new_vessel_at_the_dead_reckoning_takes_no_change() {
        let first = build_picture(0, &[(1, [0.0, 0.0])]);
        let second = build_picture(40, &[(7, [200.0, 200.0])]);
        let track = TrackReference::new(&first, &first.tracks[0]).find_track(TrackId(1), &second);
        assert_eq!(track, None, "another vessel has taken the change");
    }

    #[test]
    fn a_reference_follows_its_own_track_into_the_air() {
        let [first, mut second] = [0, 2].map(|cycle| build_picture(cycle, &[(1, [0.0, 0.0])]));
        second.tracks[0].domain = Domain::Air;
        let reference = TrackReference::new(&first, &first.tracks[0]);
        assert_eq!(reference.find_track(TrackId(1), &second), Some(&second.tracks[0]));
    }

    #[test]
    fn a_reference_follows_its_address_and_its_replacement_beside_a_neighbour() {
        let mut first = build_picture(0, &[(1, [0.0, 0.0]), (2, [0.0, 150.0])]);
        add_mmsi(&mut first.tracks[0], 972_000_001);
        let reference = TrackReference::new(&first, &first.tracks[0]);
        let edits: [fn(&mut Track); 2] = [
            |track| add_mmsi(track, 972_000_001),
            |track| track.origin = Some(TrackOrigin::Replaces(TrackId(1))),
        ];
        for edit_track in edits {
            let mut second = build_picture(2, &[(2, [0.0, 150.0]), (7, [10.0, 0.0])]);
            edit_track(&mut second.tracks[1]);
            assert_eq!(reference.find_track(TrackId(1), &second), Some(&second.tracks[1]));
        }
    }
}
