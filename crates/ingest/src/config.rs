//! The `[feed.sensor]` table of a radar: what its ASTERIX or NMEA feed does not say.

use std::ops::RangeInclusive;

use serde::Deserialize;
use trackmesh_types::{Covariance, Domain, GeoPoint, LocalPlane};

use crate::{
    clock::TimeBase,
    profile::{MAX_LATENCY_S, MAX_SCAN_PERIOD_S},
};

const MISSED_SCAN_LIMIT: f64 = 3.0;
/// Allows for the jitter of a sensor that scans much faster than the cycle.
const MIN_TIMEOUT_S: f64 = 1.5;
use trackmesh_formats::asterix::DataSource;

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SensorConfig {
    pub range_km: f64,
    /// The time between two updates of one track, at the slowest scan.
    pub scan_period_s: f64,
    /// The least time from an observation to its arrival. A longer one is observed.
    #[serde(default)]
    pub latency_s: f64,
    /// What the sensor watches. Without it, `domain` and the domains of its tracks.
    pub domains: Option<Vec<Domain>>,
    /// Without it, whether any track has had an altitude.
    pub measures_altitude: Option<bool>,
    /// The latitude and the longitude of a fixed site. NMEA positions are then ignored.
    pub position: Option<[f64; 2]>,
    /// The height of the antenna above sea level, which corrects slant ranges.
    pub height_m: Option<f64>,
    /// The true direction of relative bearing 0 at a fixed site. NMEA headings are then ignored.
    pub heading_deg: Option<f64>,
    /// The domain of a track that has neither an altitude nor the surface flag.
    pub domain: Option<Domain>,
    #[serde(default)]
    pub clock: TimeBase,
    #[serde(default)]
    pub relative_course_from: CourseReference,
    /// The only ASTERIX sender to accept. Without it, all.
    pub source: Option<DataSource>,
    /// The only TTM sender to accept: an IP address, a tag block source or a talker.
    pub sender: Option<String>,
    /// The only sender of own position and velocity to accept. Without it, the first.
    pub position_sender: Option<String>,
    /// The only sender of own heading to accept. Without it, the first.
    pub heading_sender: Option<String>,
    /// Own-ship sentences on the input pass through the radar, and so show that it is running.
    #[serde(default)]
    pub navigation_is_heartbeat: bool,
    #[serde(default)]
    pub errors: ErrorModel,
    #[serde(default)]
    pub manual_position: ManualPosition,
    /// Whether a CAT062 tracker has a primary radar. Without it, once a record has stated so.
    pub primary_radar: Option<bool>,
    /// The radar sends TTM status L for a target that it tracks, and range 0 for a lost one.
    #[serde(default)]
    pub lost_status_is_tracked: bool,
}

/// When a manual position is used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ManualPosition {
    Never,
    /// While there is no measured position, unless the last measurements contradict it.
    #[default]
    Fallback,
    /// In preference to measured positions.
    Always,
}

/// The zero direction of the course of a relative motion in TTM.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum CourseReference {
    #[default]
    North,
    Heading,
}

/// The standard deviations of a track whose feed states none.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ErrorModel {
    pub range_sigma_m: f64,
    pub bearing_sigma_deg: f64,
    pub velocity_sigma_mps: f64,
    pub altitude_sigma_m: f64,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum ConfigError {
    #[error("feed.sensor.{key} {value} is not in {range:?}")]
    Range { key: &'static str, value: f64, range: RangeInclusive<f64> },
    #[error(
        "feed.sensor.domains is empty or lists \"unknown\"; expected \"surface\", \"air\" or both"
    )]
    NoDomains,
    #[error("feed.sensor.domains holds \"unknown\"; expected \"surface\", \"air\" or both")]
    UnknownDomain,
}

fn check_values<const N: usize>(
    checks: [(&'static str, f64, RangeInclusive<f64>); N],
) -> Result<(), ConfigError> {
    let invalid = checks.into_iter().find(|(_, value, range)| !range.contains(value));
    invalid.map_or(Ok(()), |(key, value, range)| Err(ConfigError::Range { key, value, range }))
}

/// The `[feed.sensor]` table of a native feed. A value replaces the stated or observed one.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NativeConfig {
    pub scan_period_s: Option<f64>,
    pub latency_s: Option<f64>,
    pub domains: Option<Vec<Domain>>,
    pub measures_altitude: Option<bool>,
    pub clock: TimeBase,
}

impl NativeConfig {
    pub fn check_ranges(&self) -> Result<(), ConfigError> {
        check_profile(
            self.scan_period_s.unwrap_or(1.0),
            self.latency_s.unwrap_or(0.0),
            self.domains.as_deref(),
        )
    }
}

/// The `[feed.sensor]` table of a node without a sensor. The keys are those of `SensorConfig`.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PlatformConfig {
    pub position: Option<[f64; 2]>,
    pub position_sender: Option<String>,
    pub manual_position: ManualPosition,
    pub clock: TimeBase,
}

impl PlatformConfig {
    pub fn check_ranges(&self) -> Result<(), ConfigError> {
        check_position(self.position)
    }

    /// Returns the settings of a sensor that watches no domain.
    pub fn to_sensor_config(&self) -> SensorConfig {
        SensorConfig {
            // In a radio message, a range of 0 means that the node has no position.
            range_km: 0.001,
            scan_period_s: 1.0,
            domains: Some(Vec::new()),
            position: self.position,
            position_sender: self.position_sender.clone(),
            manual_position: self.manual_position,
            clock: self.clock,
            ..SensorConfig::default()
        }
    }
}

fn check_position(position: Option<[f64; 2]>) -> Result<(), ConfigError> {
    let [lat_deg, lon_deg] = position.unwrap_or_default();
    check_values([
        ("position latitude", lat_deg, -90.0..=90.0),
        ("position longitude", lon_deg, -180.0..=180.0),
    ])
}

fn check_profile(
    scan_period_s: f64,
    latency_s: f64,
    domains: Option<&[Domain]>,
) -> Result<(), ConfigError> {
    if domains.is_some_and(|list| list.is_empty() || list.contains(&Domain::Unknown)) {
        return Err(ConfigError::NoDomains);
    }
    if domains.is_some_and(|domains| domains.contains(&Domain::Unknown)) {
        return Err(ConfigError::UnknownDomain);
    }
    check_values([
        ("scan_period_s", scan_period_s, 0.05..=MAX_SCAN_PERIOD_S),
        ("latency_s", latency_s, 0.0..=MAX_LATENCY_S),
    ])
}

impl SensorConfig {
    pub fn check_ranges(&self) -> Result<(), ConfigError> {
        check_profile(self.scan_period_s, self.latency_s, self.domains.as_deref())?;
        check_position(self.position)?;
        check_values([
            ("range_km", self.range_km, 0.1..=1000.0),
            ("height_m", self.height_m.unwrap_or(0.0), -500.0..=20_000.0),
            ("heading_deg", self.heading_deg.unwrap_or(0.0), 0.0..=360.0),
            ("errors.range_sigma_m", self.errors.range_sigma_m, 0.1..=1e4),
            ("errors.bearing_sigma_deg", self.errors.bearing_sigma_deg, 0.001..=20.0),
            ("errors.velocity_sigma_mps", self.errors.velocity_sigma_mps, 0.01..=200.0),
            ("errors.altitude_sigma_m", self.errors.altitude_sigma_m, 0.1..=1e4),
        ])
    }

    pub(crate) fn convert_scans_to_s(&self, scan_count: f64) -> f64 {
        (scan_count * self.scan_period_s).max(MIN_TIMEOUT_S)
    }

    /// Returns the time after which a track that no message mentions may have ended.
    pub(crate) fn compute_track_timeout_s(&self) -> f64 {
        self.convert_scans_to_s(MISSED_SCAN_LIMIT)
    }

    pub fn get_position(&self) -> Option<GeoPoint> {
        self.position.map(|[lat_deg, lon_deg]| GeoPoint { lat_deg, lon_deg })
    }
}

impl ErrorModel {
    /// Returns the covariance in east and north at `target`.
    pub fn compute_covariance(&self, sensor: GeoPoint, target: GeoPoint) -> Covariance {
        let [east_m, north_m] = LocalPlane::new(target).project(sensor.to_ecef());
        let (sin, cos) = east_m.atan2(north_m).sin_cos();
        let range_variance = self.range_sigma_m.powi(2);
        // A near target is wider than the beam, so its error does not shrink to zero with range.
        let cross_range_sigma_m = east_m.hypot(north_m) * self.bearing_sigma_deg.to_radians();
        let cross_range_variance = cross_range_sigma_m.max(self.range_sigma_m / 2.0).powi(2);
        Covariance {
            xx: range_variance * sin * sin + cross_range_variance * cos * cos,
            xy: (range_variance - cross_range_variance) * sin * cos,
            yy: range_variance * cos * cos + cross_range_variance * sin * sin,
        }
    }
}

/// A marine radar with a gyro compass.
impl Default for ErrorModel {
    fn default() -> Self {
        Self {
            range_sigma_m: 25.0,
            bearing_sigma_deg: 0.3,
            velocity_sigma_mps: 1.0,
            altitude_sigma_m: 150.0,
        }
    }
}
