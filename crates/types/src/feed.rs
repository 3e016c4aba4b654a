//! What a sensor hands to its radar node.

use serde::{Deserialize, Serialize};

use crate::{GeoPoint, TrackNumber, UnixTime};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Domain {
    Surface,
    Air,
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
    pub tracks: Vec<LocalTrack>,
}
