//! Dates whole track lists, although the node may have been paused or a clock stepped.

use std::ops::Range;

use trackmesh_types::UnixTime;

use super::lag::{Clock, Stamp, TimeBase};

/// A list is no prediction, so a time stamp that is further in the future comes from a wrong clock.
const MAX_LIST_LEAD_S: f64 = 0.25;
/// The time between two successive lists of a feed. Lists after two pauses are further apart.
const STEADY_INTERVALS_S: Range<f64> = 0.5..1.5;
/// Two lags or clock offsets that differ by less than this count as equal.
const TOLERANCE_S: f64 = 0.2;
/// The lists that have waited during a pause are read within this time.
const BACKLOG_TIME_S: f64 = 0.05;

/// The clock of one sender of lists.
#[derive(Default)]
pub struct ListClock {
    /// The arrival and the lag of the last list.
    last_list: Option<(UnixTime, f64)>,
    /// The time of the last reading of the clocks, and its `Clock::wall_offset_s`.
    last_reading: Option<(UnixTime, f64)>,
    /// Until then, lists may have been stamped before a step of the wall clock.
    distrusted_until: Option<UnixTime>,
}

impl ListClock {
    /// Notices a step of the wall clock in a pause that ends `now`.
    pub fn record_reading(&mut self, clock: &Clock, now: UnixTime) {
        if let Some((time, offset_s)) = self.last_reading.replace((now, clock.wall_offset_s))
            && now.seconds_since(time) >= STEADY_INTERVALS_S.end
            && (clock.wall_offset_s - offset_s).abs() > TOLERANCE_S
        {
            self.distrusted_until = Some(now.add_seconds(BACKLOG_TIME_S));
        }
    }

    /// Returns how long before `now` the sensor took the list with `stamp`, or `None` if that is unknown.
    ///
    /// A time stamp in the past is trusted, because a clock that is behind cannot be told from a
    /// delay. The lists of a clock that is steadily ahead are dated by their arrival. The backlog
    /// after a pause is not steady: its lags differ from list to list.
    pub fn measure_age_s(
        &mut self,
        clock: &Clock,
        now: UnixTime,
        stamp: UnixTime,
        base: TimeBase,
    ) -> Option<f64> {
        let lag_s = clock.measure_lag_s(now, Stamp::Unix(stamp), base);
        let is_steady =
            self.last_list.replace((now, lag_s)).is_some_and(|(arrival, last_lag_s)| {
                STEADY_INTERVALS_S.contains(&now.seconds_since(arrival))
                    && (lag_s - last_lag_s).abs() < TOLERANCE_S
            });
        if Some(now) < self.distrusted_until {
            return None;
        }
        if lag_s >= -MAX_LIST_LEAD_S { Some(lag_s) } else { is_steady.then_some(0.0) }
    }
}
