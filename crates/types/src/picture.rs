//! The fused picture. Values are quantized, so that every copy of a picture is identical.

use std::{fmt, str::FromStr, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{
    Annotations, BoundingBox, Cycle, Domain, DomainSet, FeedFault, GeoPoint, Identity, NodeId,
    RadarRecord, Source, TrackId, UnixTime,
};

/// Names the node that runs the root merge, and thereby the origin of labels and pictures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Scope {
    /// Saved on a majority of the root replicas.
    Global,
    /// Unsaved, from the partition that `root` has served from cycle `since`.
    Partial { root: NodeId, since: Cycle },
}

/// Writes `global`, or `ROOT-SINCE` for a partition.
impl fmt::Display for Scope {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Global => formatter.write_str("global"),
            Self::Partial { root, since } => write!(formatter, "{root}-{since}"),
        }
    }
}

impl FromStr for Scope {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse_partition = || {
            let (root, since) = text.split_once('-')?;
            Some(Self::Partial {
                root: NodeId(root.parse().ok()?),
                since: Cycle(since.parse().ok()?),
            })
        };
        let scope = (text == "global").then_some(Self::Global).or_else(parse_partition);
        scope.ok_or_else(|| format!("{text:?} is neither global nor ROOT-SINCE"))
    }
}

/// A position in units of 10⁻⁵ degrees, which is at most 1.1 m.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FixedPoint {
    pub lat_e5: i32,
    pub lon_e5: i32,
}

impl From<GeoPoint> for FixedPoint {
    fn from(point: GeoPoint) -> Self {
        let quantize = |degrees: f64| (degrees * 1e5).round() as i32;
        Self { lat_e5: quantize(point.lat_deg), lon_e5: quantize(point.lon_deg) }
    }
}

impl From<FixedPoint> for GeoPoint {
    fn from(point: FixedPoint) -> Self {
        Self { lat_deg: f64::from(point.lat_e5) / 1e5, lon_deg: f64::from(point.lon_e5) / 1e5 }
    }
}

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
    /// Whole seconds from the newest observation in this track to the start of the cycle.
    pub observation_age_s: u32,
    /// Sorted. A track whose sources have all ended keeps the last of them. One that only
    /// a transponder supports has none.
    pub sources: Arc<[Source]>,
    pub origin: Option<TrackOrigin>,
    /// Only the picture encoding carries it. The tracks that a radar uploads have none.
    #[serde(skip)]
    pub identity: Option<Arc<Identity>>,
}

impl Track {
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

/// Whether an operator expects a radar to watch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Duty {
    #[default]
    OnDuty,
    OffDuty,
}

/// The area that one radar watches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RadarCoverage {
    pub id: NodeId,
    /// `None` until the radar has reported a position.
    pub position: Option<FixedPoint>,
    pub range_m: u32,
    pub domains: DomainSet,
    /// Some of its altitudes are derived from air pressure, and are not geometric.
    #[serde(default)]
    pub has_barometric_altitude: bool,
    /// Cycles since the root last heard the radar, 0 if it did within the past second, or
    /// [`Self::NEVER_HEARD_AGE`].
    pub age_cycles: u32,
    pub feed_ok: bool,
    /// Why `feed_ok` is false, if the radar has reported a cause.
    pub feed_fault: Option<FeedFault>,
    pub duty: Duty,
}

impl RadarCoverage {
    /// The `age_cycles` of a declared radar that the root has never heard.
    pub const NEVER_HEARD_AGE: u32 = u32::MAX;

    /// Returns the entry of a declared radar that the root has never heard.
    pub fn create_unheard(id: NodeId) -> Self {
        Self {
            id,
            position: None,
            range_m: 0,
            domains: DomainSet::ALL,
            has_barometric_altitude: false,
            age_cycles: Self::NEVER_HEARD_AGE,
            feed_ok: false,
            feed_fault: None,
            duty: Duty::OnDuty,
        }
    }

    /// Returns the entry of a radar that watches both domains in this cycle.
    pub fn create_watching(id: NodeId, position: FixedPoint, range_m: u32) -> Self {
        let position = Some(position);
        Self { position, range_m, age_cycles: 0, feed_ok: true, ..Self::create_unheard(id) }
    }
}

/// What the root tier remembers of radars beyond `Picture::radars`. Both lists are sorted by ID.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Roster {
    /// The radars that an operator has removed from `Picture::radars`, and can put back.
    pub retired: Vec<RadarCoverage>,
    pub records: Vec<RadarRecord>,
}

/// The result of one cycle. A global picture is also the whole replicated state of the root tier.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Picture {
    pub cycle: Cycle,
    /// The whole Unix second at which the cycle began: `cycle` minus the saved cycle offset.
    pub time: UnixTime,
    pub scope: Scope,
    /// The cycle of the previous picture of this scope. A reader detects a missed picture by it.
    pub previous_cycle: Option<Cycle>,
    /// Sorted by ID.
    pub tracks: Vec<Track>,
    /// The tracks of the previous picture of this scope that this one lacks, sorted by ID.
    pub ended: Vec<EndedTrack>,
    /// The tracks whose sources have all ended, sorted by ID, each with the cycle of the last end.
    /// A new root merge needs them to end those tracks on time.
    #[serde(default)]
    pub ending: Vec<(TrackId, Cycle)>,
    /// Sorted by ID.
    pub radars: Vec<RadarCoverage>,
    #[serde(default)]
    pub roster: Roster,
    #[serde(default)]
    pub annotations: Annotations,
    /// The smallest ID that this scope has not issued.
    pub next_track_id: TrackId,
}

impl Picture {
    /// Returns a picture without tracks, radars or a predecessor, and with a cycle offset of 0.
    pub fn create_empty(cycle: Cycle, scope: Scope) -> Self {
        Self {
            cycle,
            time: cycle.start_time(),
            scope,
            previous_cycle: None,
            tracks: Vec::new(),
            ended: Vec::new(),
            ending: Vec::new(),
            radars: Vec::new(),
            roster: Roster::default(),
            annotations: Annotations::default(),
            next_track_id: TrackId(1),
        }
    }

    pub fn find_track(&self, id: TrackId) -> Option<&Track> {
        let index = self.tracks.binary_search_by_key(&id, |track| track.id).ok()?;
        Some(&self.tracks[index])
    }

    pub fn find_end(&self, id: TrackId) -> Option<EndReason> {
        let index = self.ended.binary_search_by_key(&id, |ended| ended.id).ok()?;
        Some(self.ended[index].reason)
    }

    /// Returns the ID that continues the ID `id` of the previous picture.
    pub fn follow_merges(&self, id: TrackId) -> TrackId {
        let find_survivor = |&id: &TrackId| match self.find_end(id)? {
            EndReason::Merged { into } => Some(into),
            _ => None,
        };
        let chain = std::iter::successors(Some(id), find_survivor);
        chain.take(self.ended.len() + 1).last().unwrap_or(id)
    }

    /// Returns whether a barometric altitude may have entered that of `track`.
    pub fn is_altitude_barometric(&self, track: &Track) -> bool {
        track.is_self_reported()
            || track.sources.iter().any(|source| {
                let index = self.radars.binary_search_by_key(&source.radar, |radar| radar.id);
                index.is_ok_and(|index| self.radars[index].has_barometric_altitude)
            })
    }

    /// Returns a copy with only the tracks that satisfy `predicate`. All ends and radars remain.
    pub fn filter_tracks(&self, predicate: impl Fn(&Track) -> bool) -> Self {
        let tracks = self.tracks.iter().filter(|track| predicate(track)).cloned().collect();
        Self {
            tracks,
            ended: self.ended.clone(),
            ending: self.ending.clone(),
            radars: self.radars.clone(),
            roster: self.roster.clone(),
            annotations: self.annotations.clone(),
            ..*self
        }
    }

    /// Returns a copy with only the tracks inside `area`.
    pub fn crop_to(&self, area: &BoundingBox) -> Self {
        self.filter_tracks(|track| area.contains(track.position.into()))
    }
}
