//! The position, motion and heading of the platform that carries a sensor.

use trackmesh_types::{GeoPoint, LocalPlane, UnixTime};

use super::SensorConfig;
use crate::nmea::Navigation;

/// An older value would put targets at wrong positions.
const NAVIGATION_TIMEOUT_S: f64 = 5.0;

pub struct OwnShip {
    fixed_position: Option<GeoPoint>,
    fixed_heading_deg: Option<f64>,
    position: Option<(UnixTime, GeoPoint)>,
    velocity_mps: Option<(UnixTime, [f64; 2])>,
    heading_deg: Option<(UnixTime, f64)>,
}

impl OwnShip {
    pub fn new(config: &SensorConfig) -> Self {
        Self {
            fixed_position: config.get_position(),
            fixed_heading_deg: config.heading_deg,
            position: None,
            velocity_mps: None,
            heading_deg: None,
        }
    }

    pub fn add_navigation(&mut self, now: UnixTime, navigation: Navigation) {
        self.position = navigation.position.map(|value| (now, value)).or(self.position);
        self.velocity_mps = navigation.velocity_mps.map(|value| (now, value)).or(self.velocity_mps);
        self.heading_deg = navigation.heading_deg.map(|value| (now, value)).or(self.heading_deg);
    }

    /// Returns the position at `time` by dead reckoning from a fix that is recent at `now`.
    pub fn predict_position(&self, now: UnixTime, time: UnixTime) -> Option<GeoPoint> {
        self.fixed_position.or_else(|| {
            let (fix_time, fix) = filter_recent(self.position, now)?;
            let velocity_mps = self.get_velocity_mps(now).unwrap_or_default();
            let offset_m = velocity_mps.map(|speed| speed * time.seconds_since(fix_time));
            Some(LocalPlane::new(fix).unproject(offset_m).to_geo_point())
        })
    }

    /// Returns the newest position, however old.
    pub fn get_last_position(&self) -> Option<GeoPoint> {
        self.fixed_position.or(self.position.map(|(_, position)| position))
    }

    pub fn get_velocity_mps(&self, now: UnixTime) -> Option<[f64; 2]> {
        let measured = filter_recent(self.velocity_mps, now).map(|(_, velocity)| velocity);
        self.fixed_position.map(|_| [0.0; 2]).or(measured)
    }

    pub fn get_heading_deg(&self, now: UnixTime) -> Option<f64> {
        self.fixed_heading_deg.or(filter_recent(self.heading_deg, now).map(|(_, heading)| heading))
    }
}

fn filter_recent<T>(entry: Option<(UnixTime, T)>, now: UnixTime) -> Option<(UnixTime, T)> {
    entry.filter(|(time, _)| now.seconds_since(*time).abs() <= NAVIGATION_TIMEOUT_S)
}
