//! Dates the messages of an AIS or ADS-B receiver, which can have crossed a slow link or a satellite.

use trackmesh_formats::transponder::ReceiverStamp;
use trackmesh_types::UnixTime;

use super::lag::{Clock, MAX_DRIFT_RATE, Stamp, TimeBase};

/// One hour, and the time for a message of that age to arrive.
pub const MAX_REPORT_AGE_S: f64 = 3660.0;
/// Most time zones are a multiple of this from UTC.
const ZONE_STEP_S: f64 = 3600.0;
/// A first line that is further behind a time zone comes from a wrong clock.
const MAX_INITIAL_DELAY_S: f64 = 300.0;
/// No queue changes the lag this much between two lines.
const MIN_ZONE_CHANGE_S: f64 = 890.0;

/// The last time stamp in an unstated time zone.
#[derive(Clone, Copy)]
struct LocalClock {
    arrival: UnixTime,
    stamp: UnixTime,
    lag_s: f64,
    /// The lag of a line without delay. `None` if the receiver states UTC.
    offset_s: Option<f64>,
    /// Some senders write one constant time.
    has_advanced: bool,
}

/// The clock of one receiver.
#[derive(Default)]
pub struct ReportClock {
    local: Option<LocalClock>,
}

impl ReportClock {
    /// Returns the age at `now` of a message with `stamp`, or `None` if the stamp does not tell it.
    pub fn measure_age_s(
        &mut self,
        clock: &Clock,
        now: UnixTime,
        stamp: ReceiverStamp,
        base: TimeBase,
    ) -> Option<f64> {
        let known_base = match base {
            TimeBase::Arrival => return None,
            TimeBase::Unknown => TimeBase::Utc,
            declared => declared,
        };
        let measure_lag_s = |time| clock.measure_lag_s(now, Stamp::Unix(time), known_base);
        let age_s = match stamp {
            ReceiverStamp::Utc { time, resolution_s } => match measure_lag_s(time) {
                lag_s if lag_s <= resolution_s => 0.0,
                lag_s => lag_s - resolution_s / 2.0,
            },
            ReceiverStamp::Local(time) if base == TimeBase::Unknown => {
                self.remove_zone_offset(now, time, measure_lag_s(time))?
            }
            ReceiverStamp::Local(time) => measure_lag_s(time),
            ReceiverStamp::TimeOfDay(time_s) => {
                clock.measure_lag_s(now, Stamp::TimeOfDay(time_s), known_base)
            }
        };
        Some(age_s.max(0.0))
    }

    /// Returns whether the part of the last lag that was taken for a time zone may be a delay.
    pub fn may_hide_delay(&self) -> bool {
        self.local.is_some_and(|local| local.offset_s.is_some_and(|offset_s| offset_s > 0.0))
    }

    /// A lag that can be a delay counts as one. Any other includes a time zone or an error of the
    /// receiver's clock, which the least delayed line shows.
    fn remove_zone_offset(&mut self, now: UnixTime, stamp: UnixTime, lag_s: f64) -> Option<f64> {
        let last = self.local.filter(|last| {
            last.offset_s.is_none()
                || last.stamp == stamp
                || (lag_s - last.lag_s).abs() < MIN_ZONE_CHANGE_S
        });
        let offset_s = match last {
            Some(LocalClock { offset_s: Some(offset_s), arrival, .. }) => {
                // A clock that is on a time zone is being corrected, and so does not drift.
                let drift_rate = if offset_s % ZONE_STEP_S == 0.0 { 0.0 } else { MAX_DRIFT_RATE };
                Some(lag_s.min(offset_s + drift_rate * now.seconds_since(arrival)))
            }
            Some(_) if lag_s > 0.0 => None,
            _ if (-MIN_ZONE_CHANGE_S..=MAX_REPORT_AGE_S).contains(&lag_s) => None,
            _ => {
                let zone_s = (lag_s / ZONE_STEP_S).floor() * ZONE_STEP_S;
                Some(if lag_s - zone_s <= MAX_INITIAL_DELAY_S { zone_s } else { lag_s })
            }
        };
        let has_advanced = last.is_some_and(|last| last.has_advanced || last.stamp != stamp);
        self.local = Some(LocalClock { arrival: now, stamp, lag_s, offset_s, has_advanced });
        match offset_s {
            Some(offset_s) => (has_advanced || last.is_none()).then_some(lag_s - offset_s),
            None => Some(lag_s),
        }
    }
}
