//! The `[feed.sensor]` table of a radar: what its CAT062 or TTM feed does not say.

use std::ops::RangeInclusive;

use serde::Deserialize;
use trackmesh_types::{Covariance, Domain, GeoPoint, LocalPlane};

use crate::asterix::DataSource;

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SensorConfig {
    pub range_km: f64,
    /// The time between two updates of one track.
    pub scan_period_s: f64,
    /// The latitude and the longitude of a fixed site. NMEA positions are then ignored.
    pub position: Option<[f64; 2]>,
    /// The true direction of relative bearing 0 at a fixed site. NMEA headings are then ignored.
    pub heading_deg: Option<f64>,
    /// The domain of a track that has neither an altitude nor the surface flag.
    #[serde(default = "get_default_domain")]
    pub domain: Domain,
    #[serde(default)]
    pub clock: TrackClock,
    #[serde(default)]
    pub relative_course_from: CourseReference,
    /// The only CAT062 sender to accept. Without it, the first sender that has tracks.
    pub source: Option<DataSource>,
    #[serde(default)]
    pub errors: ErrorModel,
}

/// What dates an update.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum TrackClock {
    /// Its time stamp, if it has one.
    #[default]
    Sensor,
    Arrival,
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
#[error("feed.sensor.{key} {value} is not in {range:?}")]
pub struct RangeError {
    key: &'static str,
    value: f64,
    range: RangeInclusive<f64>,
}

impl SensorConfig {
    pub fn check_ranges(&self) -> Result<(), RangeError> {
        let [lat_deg, lon_deg] = self.position.unwrap_or_default();
        let checks = [
            ("range_km", self.range_km, 0.1..=1000.0),
            // Fusion predicts over at most 36 s, which is three scans of 12 s.
            ("scan_period_s", self.scan_period_s, 0.05..=12.0),
            ("position latitude", lat_deg, -90.0..=90.0),
            ("position longitude", lon_deg, -180.0..=180.0),
            ("heading_deg", self.heading_deg.unwrap_or(0.0), 0.0..=360.0),
            ("errors.range_sigma_m", self.errors.range_sigma_m, 0.1..=1e4),
            ("errors.bearing_sigma_deg", self.errors.bearing_sigma_deg, 0.001..=20.0),
            ("errors.velocity_sigma_mps", self.errors.velocity_sigma_mps, 0.01..=200.0),
            ("errors.altitude_sigma_m", self.errors.altitude_sigma_m, 0.1..=1e4),
        ];
        let invalid = checks.into_iter().find(|(_, value, range)| !range.contains(value));
        invalid.map_or(Ok(()), |(key, value, range)| Err(RangeError { key, value, range }))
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

fn get_default_domain() -> Domain {
    Domain::Surface
}
