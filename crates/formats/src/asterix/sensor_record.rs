//! What CAT010, CAT034 and CAT048 state: the targets and the status of one sensor.

use trackmesh_types::{Description, GeoPoint};

use super::{cat062::Altitude, common::DataSource};

#[derive(Clone, Debug, PartialEq)]
pub enum SensorRecord {
    Target(TargetReport),
    Status(SensorStatus),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ReportedPosition {
    Geodetic(GeoPoint),
    /// East and north of the sensor, in metres.
    Cartesian([f64; 2]),
    /// `range_m` is the slant range, and `azimuth_deg` is clockwise from true north.
    Polar {
        range_m: f64,
        azimuth_deg: f64,
    },
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct TargetReport {
    pub source: DataSource,
    /// `None` for a plot that belongs to no track.
    pub number: Option<u16>,
    /// Seconds since UTC midnight.
    pub time_of_day_s: Option<f64>,
    pub position: Option<ReportedPosition>,
    /// A Cartesian `position` has the length of the slant range.
    pub is_in_radar_plane: bool,
    /// East and north at the target, over ground.
    pub velocity_mps: Option<[f64; 2]>,
    pub altitude: Option<Altitude>,
    /// The callsign and the squawk.
    pub description: Description,
    /// A simulated or test target, or a field monitor.
    pub is_simulated: bool,
    /// The track is not confirmed, or is a ghost.
    pub is_tentative: bool,
    pub is_last: bool,
    /// The position is an extrapolation.
    pub is_coasting: bool,
    /// The sensor states that the target is an aircraft.
    pub is_aircraft: bool,
}

/// A service message. A field is `None` if the message does not state it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct SensorStatus {
    pub source: DataSource,
    pub is_nogo: Option<bool>,
    /// The tracker has restarted, so its track numbers name other targets.
    pub is_reset: Option<bool>,
    pub site: Option<SiteStatement>,
}

/// What a service message says of the position of its antenna.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SiteStatement {
    Valid {
        position: GeoPoint,
        height_m: f64,
    },
    /// The radar has no fix, or no configured position.
    Invalid,
    /// A north marker lacks the item.
    Omitted,
}
