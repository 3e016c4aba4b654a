//! What a sensor hands to its radar node.

use serde::{Deserialize, Serialize};

use crate::{GeoPoint, TrackNumber, UnixTime};

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(rename_all = "lowercase")]
pub enum Domain {
    #[default]
    Surface,
    Air,
    /// No evidence tells an aircraft from a surface target. It prevents no merge and no alarm.
    Unknown,
}

/// The domains that a sensor tracks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DomainSet {
    pub surface: bool,
    pub air: bool,
}

impl DomainSet {
    pub const ALL: Self = Self { surface: true, air: true };

    /// Returns whether a target of `domain` can be in this set.
    pub fn contains(self, domain: Domain) -> bool {
        match domain {
            Domain::Surface => self.surface,
            Domain::Air => self.air,
            Domain::Unknown => self.surface || self.air,
        }
    }
}

impl FromIterator<Domain> for DomainSet {
    fn from_iter<I: IntoIterator<Item = Domain>>(domains: I) -> Self {
        domains.into_iter().fold(Self { surface: false, air: false }, |set, domain| Self {
            surface: set.surface || domain == Domain::Surface,
            air: set.air || domain == Domain::Air,
        })
    }
}

/// The local track of the platform that carries a radar, if the radar states that it has one.
pub const UNIT_TRACK_NUMBER: TrackNumber = TrackNumber::MAX;

/// What a sensor observes, and how often.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SensorProfile {
    pub domains: DomainSet,
    /// The time between two observations of one target.
    pub scan_period_s: f64,
    /// The time from an observation until it can appear in a list.
    pub latency_s: f64,
    pub measures_altitude: bool,
    /// Some of its altitudes are derived from air pressure, and are not geometric.
    pub has_barometric_altitude: bool,
    /// [`UNIT_TRACK_NUMBER`] names the platform of the sensor.
    pub has_unit_track: bool,
}

impl Default for SensorProfile {
    fn default() -> Self {
        Self {
            domains: DomainSet::ALL,
            scan_period_s: 1.0,
            latency_s: 0.0,
            measures_altitude: true,
            has_barometric_altitude: false,
            has_unit_track: false,
        }
    }
}

impl SensorProfile {
    /// Returns the share of the coverage that a list can show, `seconds` after the first scan began.
    pub fn compute_scanned_share(&self, seconds: f64) -> f64 {
        ((seconds - self.latency_s) / self.scan_period_s).clamp(0.0, 1.0)
    }

    /// A track is coasting when its last observation is older than this at the start of a cycle.
    pub fn compute_coasting_age_s(&self) -> f64 {
        (1.5 * self.scan_period_s + self.latency_s).max(1.5)
    }
}

/// Why a feed is unusable or needs attention. The discriminants are the stable codes of radio messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
pub enum FeedFault {
    #[error("no data arrives")]
    NoData = 1,
    #[error("the data cannot be decoded in the configured format")]
    UndecodableData = 2,
    #[error("only unsupported categories or sentences arrive")]
    UnsupportedData = 3,
    #[error("every target is rejected")]
    TargetsRejected = 4,
    #[error("the tracker reports NOGO")]
    TrackerNogo = 5,
    #[error("only another sender than the configured one is alive")]
    OtherSenderOnly = 6,
    #[error("the position of the sensor is unknown")]
    NoOwnPosition = 7,
    #[error("targets have relative bearings or courses, and own heading or motion is unknown")]
    NoOwnMotion = 8,
    #[error("the data is too old")]
    StaleData = 9,
    #[error("several sensors send to the feed, and none is selected")]
    AmbiguousSender = 10,
    #[error(
        "the time stamps are in the future; check the clock of the sensor and feed.sensor.clock"
    )]
    ClockAhead = 11,
    #[error("the sensor scans more slowly than feed.sensor.scan_period_s states")]
    SlowScan = 12,
    #[error("the sensor sends plots without tracks; connect the output of its tracker")]
    PlotsWithoutTracks = 13,
    #[error("the data is as late as this node's clock is ahead, or current; set feed.sensor.clock")]
    ClockInDoubt = 14,
    #[error("input was lost, and a track may have passed to another target nearby")]
    NumberInDoubt = 15,
}

impl FeedFault {
    pub const ALL: [Self; 15] = [
        Self::NoData,
        Self::UndecodableData,
        Self::UnsupportedData,
        Self::TargetsRejected,
        Self::TrackerNogo,
        Self::OtherSenderOnly,
        Self::NoOwnPosition,
        Self::NoOwnMotion,
        Self::StaleData,
        Self::AmbiguousSender,
        Self::ClockAhead,
        Self::SlowScan,
        Self::PlotsWithoutTracks,
        Self::ClockInDoubt,
        Self::NumberInDoubt,
    ];

    /// Returns whether the sensor still watches its area.
    pub fn is_warning(self) -> bool {
        matches!(self, Self::SlowScan | Self::ClockInDoubt | Self::NumberInDoubt)
    }

    /// Never 0, which can stand for no fault.
    pub fn to_code(self) -> u8 {
        self as u8
    }

    pub fn from_code(code: u8) -> Option<Self> {
        Self::ALL.into_iter().find(|fault| fault.to_code() == code)
    }
}

/// A symmetric 2×2 covariance over `[east, north]`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Covariance {
    pub xx: f64,
    pub xy: f64,
    pub yy: f64,
}

/// One radar's track of one target. Vectors are true east and north at `position`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LocalTrack {
    pub number: TrackNumber,
    /// Changes whenever `number` names, or may name, another target than before.
    pub generation: u16,
    /// The time of the last update, on the wall clock of the radar.
    pub time: UnixTime,
    pub domain: Domain,
    pub position: GeoPoint,
    pub velocity_mps: [f64; 2],
    /// `None` for a surface track, and for an air track without a measured altitude.
    pub altitude_m: Option<f64>,
    pub position_covariance: Covariance,
    pub velocity_sigma_mps: f64,
    pub altitude_sigma_m: f64,
}

/// Every track that a radar holds at the start of a cycle. A missing number has ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TrackList {
    /// When the list was taken, on the wall clock of the radar.
    pub time: UnixTime,
    pub sensor_position: GeoPoint,
    pub sensor_range_m: f64,
    pub profile: SensorProfile,
    pub tracks: Vec<LocalTrack>,
    /// The sorted numbers that the sensor holds, although the node has had no observation of them
    /// since its start. One that is also in `tracks` was observed at its `time` or earlier.
    pub unobserved_numbers: Vec<TrackNumber>,
}
