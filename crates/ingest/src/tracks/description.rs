//! The callsign and the squawk that one sender states for a track, until it withdraws them.

use trackmesh_types::{Description, UnixTime};

/// Some trackers send a callsign only in the first records after it has changed.
const MIN_REPEAT_COUNT: u32 = 4;
const MISSED_INTERVAL_LIMIT: f64 = 3.0;

#[derive(Default)]
pub struct StatedDescription {
    pub value: Description,
    /// The track has coasted for too long to state it.
    pub is_outdated: bool,
    /// The times of the last observations that stated them.
    squawk_time: UnixTime,
    emergency_time: UnixTime,
    callsign_time: UnixTime,
    callsign_repeat_count: u32,
    max_callsign_interval_s: f64,
}

impl StatedDescription {
    pub fn add_statement(&mut self, time: UnixTime, stated: &Description) {
        let previous = self.value.clone();
        self.value.update_from(stated);
        if stated.squawk.is_some() {
            self.squawk_time = time;
            self.value.has_military_emergency = stated.has_military_emergency;
        }
        if stated.has_military_emergency {
            self.emergency_time = time;
        }
        if !stated.callsign.is_empty() {
            if self.callsign_time != UnixTime::default() {
                let interval_s = time.seconds_since(self.callsign_time);
                self.max_callsign_interval_s = self.max_callsign_interval_s.max(interval_s);
            }
            let is_repeat = self.value.callsign == previous.callsign;
            self.callsign_repeat_count =
                if is_repeat { self.callsign_repeat_count.saturating_add(1) } else { 0 };
            self.callsign_time = time;
        }
    }

    /// Returns the age of the last statement of a reply, or else of the callsign.
    pub fn compute_age_s(&self, now: UnixTime) -> f64 {
        let time = match self.value.has_transponder_reply() {
            true => self.squawk_time.max(self.emergency_time),
            false => self.callsign_time,
        };
        now.seconds_since(time).max(0.0)
    }

    /// Removes each field that the observations up to `time` have lacked for at least `timeout_s`.
    pub fn expire_fields(&mut self, time: UnixTime, timeout_s: f64) {
        if time.seconds_since(self.squawk_time) > timeout_s {
            self.value.squawk = None;
        }
        self.value.has_military_emergency &= time.seconds_since(self.emergency_time) <= timeout_s;
        let timeout_s = timeout_s.max(MISSED_INTERVAL_LIMIT * self.max_callsign_interval_s);
        if self.callsign_repeat_count >= MIN_REPEAT_COUNT
            && time.seconds_since(self.callsign_time) > timeout_s
        {
            self.value.callsign = Default::default();
        }
    }
}
