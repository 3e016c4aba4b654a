//! The position that a radar states for its own antenna.

use trackmesh_types::{GeoPoint, LocalPlane, UnixTime};

/// A smaller step between two statements is the noise of a receiver.
const MIN_STEP_M: f64 = 10.0;
/// A statement that follows sooner is a copy of the last one.
const MIN_INTERVAL_S: f64 = 0.5;
const MISSED_INTERVAL_LIMIT: f64 = 3.0;

#[derive(Clone, Copy)]
pub struct Site {
    pub position: GeoPoint,
    pub time: UnixTime,
    /// The radar has since stated that it has no position.
    pub is_revoked: bool,
    /// Set if the last two statements differ.
    velocity_mps: Option<[f64; 2]>,
    /// The longest time between two statements.
    max_interval_s: Option<f64>,
}

impl Site {
    pub fn new(time: UnixTime, position: GeoPoint) -> Self {
        Self { position, time, is_revoked: false, velocity_mps: None, max_interval_s: None }
    }

    /// `start_time` is the end of the last silence of the sender, which is no interval.
    pub fn update_position(&mut self, now: UnixTime, start_time: UnixTime, position: GeoPoint) {
        let interval_s = now.seconds_since(self.time);
        if interval_s >= MIN_INTERVAL_S {
            let step_m = LocalPlane::new(self.position).project(position.to_ecef());
            self.velocity_mps =
                (step_m[0].hypot(step_m[1]) >= MIN_STEP_M).then(|| step_m.map(|m| m / interval_s));
            if self.time >= start_time && !self.is_revoked {
                self.max_interval_s = Some(interval_s.max(self.max_interval_s.unwrap_or(0.0)));
            }
        }
        (self.position, self.time, self.is_revoked) = (position, now, false);
    }

    /// Returns whether the position holds at `time`. That of a moving radar expires after `timeout_s`.
    /// A fixed one expires only when its sender, alive since `start_time`, has stopped repeating it.
    pub fn is_current(&self, time: UnixTime, start_time: UnixTime, timeout_s: f64) -> bool {
        !self.is_revoked
            && match self.velocity_mps {
                Some(_) => time.seconds_since(self.time) <= timeout_s,
                None => self.max_interval_s.is_none_or(|interval_s| {
                    time.seconds_since(self.time.max(start_time))
                        <= timeout_s.max(MISSED_INTERVAL_LIMIT * interval_s)
                }),
            }
    }

    /// Returns how far the antenna has moved, east and north, from its statement until `time`.
    pub fn estimate_travel_m(&self, time: UnixTime) -> [f64; 2] {
        self.velocity_mps.unwrap_or_default().map(|speed| speed * time.seconds_since(self.time))
    }
}
