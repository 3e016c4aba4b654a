//! What a decoder reads from its input, in the terms that all formats share.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};
use trackmesh_formats::{
    asterix::{DataSource, SiteStatement},
    nmea::{Navigation, SenderNames, WaterMotion},
};
use trackmesh_types::{Covariance, Description, Domain, FeedFault, GeoPoint, UnixTime};

use crate::{config::SensorConfig, error::SensorError};

pub struct Message {
    pub sender: SenderKey,
    /// The source port, or 0. It is no part of `sender`, because some use a new one for each datagram.
    pub port: u16,
    pub arrival: UnixTime,
    pub content: Content,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum SenderKey {
    Nmea {
        host: Option<IpAddr>,
        names: SenderNames,
    },
    Asterix(DataSource),
    Mavlink {
        system_id: u8,
    },
    /// The input is too damaged to name one.
    Unknown,
}

pub enum Content {
    Observation(Box<Observation>),
    /// The sensor holds the track, but states nothing that it has observed.
    Held {
        number: u16,
    },
    /// Like `Held`, but it starts no track.
    Tentative {
        number: u16,
    },
    /// A plot of a target that the sensor is acquiring: anew, or for the first time under that number.
    Acquisition(Box<Observation>),
    /// A target that cannot be used. `number` is set if it is certain.
    Invalid {
        number: Option<u16>,
        error: SensorError,
    },
    End {
        number: u16,
    },
    /// A sign of life. A field is `None` if the message does not state it.
    Status {
        is_nogo: Option<bool>,
        renumbering_bit: Option<bool>,
    },
    /// A sign of life that states the reference of true vectors: the water, or else the ground.
    Stabilization(Option<WaterMotion>),
    /// The position that the sender states for its own antenna.
    Site(SiteStatement),
    /// A sender with a higher `rank` displaces one with a lower.
    Navigation {
        navigation: Navigation,
        rank: u8,
    },
    /// Neither a target nor a sign of life. `cause` is the fault of a feed that has nothing else.
    Ignored {
        cause: FeedFault,
    },
    /// Only for the log.
    Error(SensorError),
}

/// One state of one track. The error model of the sensor supplies each missing accuracy.
#[derive(Clone)]
pub struct Observation {
    pub number: u16,
    /// The time of the state, in seconds since midnight.
    pub time_of_day_s: Option<f64>,
    pub age: PlotAge,
    /// The track begins with it, so an older track under `number` has ended.
    pub is_first: bool,
    pub position: Position,
    pub motion: Motion,
    /// `None` unless this state shows it.
    pub domain: Option<Domain>,
    /// A measured one.
    pub altitude_m: Option<f64>,
    pub is_altitude_barometric: bool,
    pub position_covariance: Option<Covariance>,
    pub velocity_sigma_mps: Option<f64>,
    pub altitude_sigma_m: Option<f64>,
    pub description: Option<Description>,
}

/// The seconds from the newest plot of a track to the time of its state.
#[derive(Clone, Copy, PartialEq)]
pub enum PlotAge {
    Current(f64),
    /// The sensor has missed the target since that plot.
    Coasting(f64),
    /// Like `Coasting`, but the plot can be any older.
    AtLeast(f64),
}

#[derive(Clone, Copy)]
pub enum Position {
    Geodetic(GeoPoint),
    /// East and north of the sensor, in metres.
    Cartesian([f64; 2]),
    Polar {
        range_m: f64,
        bearing_deg: f64,
        is_from_heading: bool,
    },
    /// Along the line of sight, from an antenna that is `antenna_height_m` above sea level. Without
    /// that, it has the altitude of the platform.
    Slant {
        range_m: f64,
        azimuth_deg: f64,
        antenna_height_m: Option<f64>,
    },
}

#[derive(Clone, Copy)]
pub enum Motion {
    /// East and north at the target, over ground, in metres per second.
    Ground([f64; 2]),
    /// With north at the sensor.
    Polar { speed_mps: f64, course_deg: f64, reference: MotionReference },
    /// It is estimated from the positions of the track.
    Unknown,
}

#[derive(Clone, Copy, PartialEq)]
pub enum MotionReference {
    OwnShip,
    Ground,
    /// That of the `Content::Stabilization` of the radar.
    Stabilization,
}

impl Content {
    pub const SIGN_OF_LIFE: Self = Self::Status { is_nogo: None, renumbering_bit: None };
}

impl Observation {
    /// Returns a current observation without a time stamp, which states nothing else.
    pub fn new(number: u16, position: Position, motion: Motion) -> Self {
        Self {
            number,
            time_of_day_s: None,
            age: PlotAge::Current(0.0),
            is_first: false,
            position,
            motion,
            domain: None,
            altitude_m: None,
            is_altitude_barometric: false,
            position_covariance: None,
            velocity_sigma_mps: None,
            altitude_sigma_m: None,
            description: None,
        }
    }
}

impl SenderKey {
    /// Returns whether `name` is absent, or is the IP address, the tag block source, the talker or
    /// the MAVLink system ID.
    pub(crate) fn matches_name(&self, name: Option<&str>) -> bool {
        match (self, name) {
            (Self::Nmea { host, names }, Some(name)) => {
                host.is_some_and(|host| name.parse() == Ok(host))
                    || [&names.source, &names.talker]
                        .iter()
                        .any(|own| own.eq_ignore_ascii_case(name))
            }
            (Self::Mavlink { system_id }, Some(name)) => name.parse() == Ok(*system_id),
            _ => true,
        }
    }

    pub(crate) fn is_accepted(&self, config: &SensorConfig) -> bool {
        self.matches_name(config.sender.as_deref())
            && !matches!((self, config.source), (Self::Asterix(own), Some(only)) if *own != only)
    }

    /// Returns whether this is the key of a line of `other` that has lost its tag block.
    pub(crate) fn is_untagged_form_of(&self, other: &Self) -> bool {
        let Self::Nmea { host, names } = other else { return false };
        let untagged = SenderNames { source: String::new(), talker: names.talker.clone() };
        self != other && *self == Self::Nmea { host: *host, names: untagged }
    }

    /// Returns whether this is `other` at another address, as a tag block source or `sensor.sender` shows.
    pub(crate) fn has_same_name(&self, other: &Self, config: &SensorConfig) -> bool {
        let (Self::Nmea { names, .. }, Self::Nmea { names: other_names, .. }) = (self, other)
        else {
            return false;
        };
        names == other_names && (config.sender.is_some() || !names.source.is_empty())
    }

    /// One radar can send its status under another talker than its targets.
    pub(crate) fn is_same_device(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Nmea { host, names }, Self::Nmea { host: other_host, names: other_names }) => {
                (host, &names.source) == (other_host, &other_names.source)
            }
            _ => self == other,
        }
    }
}
