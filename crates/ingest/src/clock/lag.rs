//! The clocks of this node, and the lag of a time stamp on the clock of its sender.

use serde::Deserialize;
use trackmesh_types::{Now, SECONDS_PER_DAY, UnixTime};

/// A smaller change of the wall clock against the monotonic one may be the time between two readings.
const MIN_STEP_S: f64 = 0.02;
/// A time stamp further in the future than this is not a prediction, but a clock that is ahead.
pub(crate) const MAX_LEAD_S: f64 = 1.0;
/// No queue holds input for longer, so a larger constant lag is an error of a clock.
pub(super) const MAX_DELAY_S: f64 = 600.0;
/// The leap seconds since 1980, of which the last was in 2016.
const GPS_LEAD_S: f64 = 18.0;
/// The rate at which two free-running clocks can drift apart.
pub(super) const MAX_DRIFT_RATE: f64 = 1e-3;

/// The clock on which a sender states its times.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum TimeBase {
    /// Undeclared. It can be `Utc` or `Node`.
    #[default]
    #[serde(rename = "sensor")]
    Unknown,
    /// The network time stands for it, whatever the wall clock of this node says.
    Utc,
    Gps,
    /// The wall clock of this node, whether that is right or wrong.
    Node,
    /// Time stamps are ignored.
    Arrival,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Stamp {
    Unix(UnixTime),
    /// Seconds since midnight, of the nearest day.
    TimeOfDay(f64),
}

#[derive(Clone, Copy)]
pub(crate) struct DatedTime {
    pub time: UnixTime,
    /// The standard deviation of `time`, if the clock of its time stamp is in doubt.
    pub sigma_s: f64,
    /// How long before `time` the earliest possible time is.
    pub max_delay_s: f64,
}

impl DatedTime {
    /// Returns `time`, for input that is of that time or of one `offset_s` later.
    pub fn with_alternative(time: UnixTime, offset_s: f64) -> Self {
        Self { time, sigma_s: offset_s.abs() / 2.0, max_delay_s: (-offset_s).max(0.0) }
    }
}

impl From<UnixTime> for DatedTime {
    fn from(time: UnixTime) -> Self {
        Self::with_alternative(time, 0.0)
    }
}

/// The clocks of this node, relative to the steady time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Clock {
    start: Option<Now>,
    /// The wall clock minus the steady time.
    pub wall_offset_s: f64,
    /// The wall clock minus the Unix time of the network.
    pub error_s: f64,
}

impl Clock {
    /// Returns the steady time at `now`, and records any step of the wall clock.
    pub fn read_time(&mut self, now: Now) -> UnixTime {
        let start = *self.start.get_or_insert(now);
        let time = UnixTime(start.wall.0 + (now.monotonic - start.monotonic).as_micros() as i64);
        let offset_s = now.wall.seconds_since(time);
        if (offset_s - self.wall_offset_s).abs() > MIN_STEP_S {
            self.wall_offset_s = offset_s;
        }
        time
    }

    pub(crate) fn to_wall_time(self, time: UnixTime) -> UnixTime {
        time.add_seconds(self.wall_offset_s)
    }

    /// Returns the seconds from `stamp` to `now`. An unknown `base` counts as the wall clock.
    pub(crate) fn measure_lag_s(&self, now: UnixTime, stamp: Stamp, base: TimeBase) -> f64 {
        let sender_time = self.to_wall_time(now).add_seconds(match base {
            TimeBase::Arrival => return 0.0,
            TimeBase::Unknown | TimeBase::Node => 0.0,
            TimeBase::Utc => -self.error_s,
            TimeBase::Gps => GPS_LEAD_S - self.error_s,
        });
        match stamp {
            Stamp::Unix(time) => sender_time.seconds_since(time),
            Stamp::TimeOfDay(time_of_day_s) => {
                let day_us = SECONDS_PER_DAY as i64 * 1_000_000;
                let lag_s = sender_time.0.rem_euclid(day_us) as f64 / 1e6 - time_of_day_s;
                lag_s - (lag_s / SECONDS_PER_DAY).round() * SECONDS_PER_DAY
            }
        }
    }
}
