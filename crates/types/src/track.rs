//! A fused track, and the record of its end.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Domain, FixedPoint, Identity, Source, TrackId};

/// Where a new track came from. Set only in the first picture that holds the track.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TrackOrigin {
    SplitFrom(TrackId),
    /// The ID that a partition gave to the target.
    Replaces(TrackId),
}

const REMAINDER_STEPS_PER_DM_S: f64 = 20.0;
/// Above this, a step of 0.1 m/s costs under 0.5° of course and 1% of speed.
const MAX_FINE_VELOCITY_MPS: f64 = 10.0;

/// One fused track at the start of the cycle of its picture.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Track {
    pub id: TrackId,
    pub domain: Domain,
    pub position: FixedPoint,
    /// True east and north, in units of 0.1 m/s.
    pub velocity_dm_s: [i16; 2],
    /// Adds to `velocity_dm_s`, in units of 0.005 m/s. Zero unless the track is slow and steady.
    #[serde(default)]
    pub velocity_remainder: [i8; 2],
    pub altitude_m: Option<i32>,
    /// The expected root-mean-square distance to the true position.
    pub accuracy_m: u32,
    /// Cycles since the newest radar data in this track. The track is stale if it is above 0.
    pub age_cycles: u32,
    /// Whole seconds from the newest observation in this track to the start of the cycle, or
    /// [`Self::UNKNOWN_AGE_S`].
    pub observation_age_s: u32,
    /// Sorted. A track whose sources have all ended keeps the last of them. One that only
    /// a transponder supports has none.
    pub sources: Arc<[Source]>,
    pub origin: Option<TrackOrigin>,
    /// The IDs of other tracks whose target this may be, the most likely first. At most
    /// [`Self::MAX_POSSIBLY_COUNT`].
    #[serde(default)]
    pub possibly: Box<[TrackId]>,
    /// Only the picture encoding carries it. The tracks that a radar uploads have none.
    #[serde(skip)]
    pub identity: Option<Arc<Identity>>,
}

impl Track {
    /// Returns the one of the sorted `radars` whose platform this track is.
    pub fn find_unit_radar<'a>(
        &self,
        radars: &'a [crate::RadarCoverage],
    ) -> Option<&'a crate::RadarCoverage> {
        let sources =
            self.sources.iter().filter(|source| source.number == crate::UNIT_TRACK_NUMBER);
        let indexes =
            sources.filter_map(|it| radars.binary_search_by_key(&it.radar, |r| r.id).ok());
        indexes.map(|index| &radars[index]).find(|radar| radar.has_unit_track)
    }

    /// The `observation_age_s` of a track whose sensors do not state the time of any observation.
    pub const UNKNOWN_AGE_S: u32 = u32::MAX;
    pub const MAX_POSSIBLY_COUNT: usize = 3;

    pub fn find_known_observation_age_s(&self) -> Option<u32> {
        Some(self.observation_age_s).filter(|&age_s| age_s != Self::UNKNOWN_AGE_S)
    }

    /// Returns whether a transponder of this track has been heard lately.
    pub fn is_transmitting(&self) -> bool {
        self.identity.as_ref().is_some_and(|identity| identity.is_transmitting())
    }

    /// Returns whether its position and its ages are those of a transponder and not of radars.
    pub fn is_self_reported(&self) -> bool {
        self.identity.as_ref().is_some_and(|i| self.sources.is_empty() || i.is_self_reported())
    }

    pub fn is_stale(&self) -> bool {
        self.age_cycles > 0
    }

    pub fn velocity_mps(&self) -> [f64; 2] {
        [0, 1].map(|axis| {
            let remainder_dm_s =
                f64::from(self.velocity_remainder[axis]) / REMAINDER_STEPS_PER_DM_S;
            (f64::from(self.velocity_dm_s[axis]) + remainder_dm_s) / 10.0
        })
    }

    /// Returns `velocity_dm_s` and `velocity_remainder`. Without `is_steady`, the remainder would
    /// only store noise.
    pub fn quantize_velocity(velocity_mps: [f64; 2], is_steady: bool) -> ([i16; 2], [i8; 2]) {
        let exact_dm_s = velocity_mps.map(|component| component * 10.0);
        let is_fine = is_steady && velocity_mps.iter().all(|mps| mps.abs() < MAX_FINE_VELOCITY_MPS);
        let steps_per_dm_s = if is_fine { REMAINDER_STEPS_PER_DM_S } else { 0.0 };
        let to_remainder = |dm_s: f64| ((dm_s - dm_s.round()) * steps_per_dm_s).round() as i8;
        (exact_dm_s.map(|dm_s| dm_s.round() as i16), exact_dm_s.map(to_remainder))
    }

    pub fn speed_mps(&self) -> f64 {
        let [east, north] = self.velocity_mps();
        (east * east + north * north).sqrt()
    }

    /// Returns the course over ground in `0..360`, clockwise from true north.
    pub fn course_deg(&self) -> f64 {
        let [east, north] = self.velocity_mps();
        libm::atan2(east, north).to_degrees().rem_euclid(360.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum EndReason {
    Merged {
        into: TrackId,
    },
    /// Every source ended, and 5 stale cycles passed.
    Lost,
    /// The track was stale for longer than the configured limit.
    Expired,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EndedTrack {
    pub id: TrackId,
    pub reason: EndReason,
}
