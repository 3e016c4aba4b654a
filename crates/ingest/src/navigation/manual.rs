//! A position and a speed that an operator has entered. They do not follow the platform.

use trackmesh_formats::nmea::Navigation;
use trackmesh_types::{Ecef, GeoPoint, UnixTime};

use super::history::NAVIGATION_TIMEOUT_S;

/// Exceeds the speed noise of a receiver at rest.
const MAX_STATIONARY_SPEED_MPS: f64 = 1.0;
/// Allows for the distance between a GNSS antenna and the point that the operator has entered.
const POSITION_TOLERANCE_M: f64 = 100.0;

struct EnteredPosition {
    position: GeoPoint,
    /// When the operator entered this value, and when it was last repeated.
    first_time: UnixTime,
    last_time: UnixTime,
}

#[derive(Default)]
pub struct ManualFix {
    position: Option<EnteredPosition>,
    velocity_mps: Option<(UnixTime, [f64; 2])>,
    last_measured_speed_mps: f64,
}

fn is_recent(earlier: UnixTime, time: UnixTime) -> bool {
    time.seconds_since(earlier) <= NAVIGATION_TIMEOUT_S
}

impl ManualFix {
    pub fn add_entry(&mut self, time: UnixTime, navigation: &Navigation) {
        if let Some(position) = navigation.position {
            // Sentences round one value differently.
            let is_same = |old: &EnteredPosition| {
                old.position.to_ecef().distance_m(position.to_ecef()) < POSITION_TOLERANCE_M / 4.0
            };
            let first_time =
                self.position.take().filter(is_same).map_or(time, |old| old.first_time);
            self.position = Some(EnteredPosition { position, first_time, last_time: time });
        }
        self.velocity_mps =
            navigation.velocity_mps.map(|velocity| (time, velocity)).or(self.velocity_mps);
    }

    pub fn record_measured_velocity(&mut self, [east_mps, north_mps]: [f64; 2]) {
        self.last_measured_speed_mps = east_mps.hypot(north_mps);
    }

    pub fn find_position(&self, time: UnixTime) -> Option<GeoPoint> {
        self.position
            .as_ref()
            .filter(|entry| is_recent(entry.last_time, time))
            .map(|entry| entry.position)
    }

    pub fn find_velocity_mps(&self, time: UnixTime) -> Option<[f64; 2]> {
        self.velocity_mps.filter(|entry| is_recent(entry.0, time)).map(|entry| entry.1)
    }

    pub fn get_last_position(&self) -> Option<(UnixTime, GeoPoint)> {
        self.position.as_ref().map(|entry| (entry.last_time, entry.position))
    }

    /// Returns whether the platform moves, or has been measured elsewhere since the entry was made.
    /// `last_fix` is the newest measured position.
    pub fn is_contradicted(&self, time: UnixTime, last_fix: Option<(UnixTime, [f64; 3])>) -> bool {
        let entered_speed_mps = self.find_velocity_mps(time).map_or(0.0, |[x, y]| x.hypot(y));
        let is_elsewhere =
            self.position.as_ref().zip(last_fix).is_some_and(|(entry, (fix_time, fix_m))| {
                fix_time >= entry.first_time
                    && entry.position.to_ecef().distance_m(Ecef(fix_m)) > POSITION_TOLERANCE_M
            });
        is_elsewhere
            || entered_speed_mps.max(self.last_measured_speed_mps) > MAX_STATIONARY_SPEED_MPS
    }
}
