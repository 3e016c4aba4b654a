//! Dates the fixes of own ship. An old time stamp means an old fix, or a wrong clock of this node.

use std::collections::VecDeque;

use trackmesh_formats::nmea::Navigation;
use trackmesh_types::UnixTime;

use super::{
    lag::{Clock, DatedTime, MAX_DELAY_S, MAX_DRIFT_RATE, Stamp, TimeBase},
    targets::apply_lag,
};
use crate::{config::SensorConfig, message::SenderKey};

const MAX_FIX_COUNT: usize = 64;
/// A receiver with time stamps in whole seconds sends identical sentences for less than this.
const MAX_REPETITION_S: f64 = 1.5;
/// A target's time stamp confirms the clock of this node for this long.
const CONFIRMATION_TIMEOUT_S: f64 = 30.0;
const MAX_LAG_GROWTH_S: f64 = 5.0;

/// What the fixes of one sender have shown so far.
#[derive(Clone, Copy, Default)]
struct SenderState {
    /// It has stated a motion or a second time stamp, unlike the constant sentence of a fixed site.
    is_live: bool,
    /// The arrival time and the lag in seconds of the least delayed fix that agreed with the clock.
    /// Only a lag that has grown since is certainly a delay.
    reference_lag: Option<(UnixTime, f64)>,
}

struct Entry {
    sender: SenderKey,
    fix: Navigation,
    first_arrival: UnixTime,
    state: SenderState,
}

#[derive(Default)]
pub struct FixClock {
    /// The last distinct fixes, most recently received first.
    fixes: VecDeque<Entry>,
    /// When the time stamp of a target last agreed with the wall clock.
    confirmation_time: Option<UnixTime>,
}

impl FixClock {
    pub fn record_target_stamp(
        &mut self,
        clock: &Clock,
        config: &SensorConfig,
        now: UnixTime,
        time_of_day_s: f64,
    ) {
        let lag_s = clock.measure_lag_s(now, Stamp::TimeOfDay(time_of_day_s), config.clock);
        if apply_lag(config, now, lag_s).is_ok() {
            self.confirmation_time = Some(now);
        }
    }

    /// Returns the time of `fix`, or `None` if it is repeated or certainly delayed.
    pub fn date_fix(
        &mut self,
        clock: &Clock,
        config: &SensorConfig,
        now: UnixTime,
        sender: &SenderKey,
        fix: &Navigation,
    ) -> Option<DatedTime> {
        let is_moving = fix.velocity_mps.is_some_and(|velocity_mps| velocity_mps != [0.0; 2]);
        if is_moving && !fix.is_manual {
            let entries = self.fixes.iter_mut().filter(|entry| entry.sender == *sender);
            entries.for_each(|entry| entry.state.is_live = true);
        }
        let Some(stamp) = fix.time_of_day_s.map(Stamp::TimeOfDay) else { return Some(now.into()) };
        // A receiver states UTC. An undeclared sensor is dated on the wall clock, and its fixes with it.
        let base = match config.clock {
            TimeBase::Unknown | TimeBase::Arrival => config.clock,
            TimeBase::Utc | TimeBase::Gps | TimeBase::Node => TimeBase::Utc,
        };
        let lag_s = clock.measure_lag_s(now, stamp, base);
        let stated_time = apply_lag(config, now, lag_s);
        let previous = self.fixes.iter().find(|entry| entry.sender == *sender);
        let mut state = previous.map(|entry| entry.state).unwrap_or_default();
        state.is_live |=
            is_moving || previous.is_some_and(|entry| entry.fix.time_of_day_s != fix.time_of_day_s);
        // This lag does not change with a step of the wall clock.
        let steady_lag_s =
            if base == TimeBase::Unknown { lag_s - clock.wall_offset_s } else { lag_s };
        let lag_growth_s = state.reference_lag.map_or(0.0, |(arrival, reference_s)| {
            steady_lag_s - reference_s - MAX_DRIFT_RATE * now.seconds_since(arrival)
        });
        if stated_time.is_ok() && lag_growth_s <= 0.0 {
            state.reference_lag = Some((now, steady_lag_s));
        }
        let index =
            self.fixes.iter().position(|entry| entry.sender == *sender && entry.fix == *fix);
        let earlier = index.and_then(|index| self.fixes.remove(index));
        let first_arrival = earlier.map_or(now, |entry| entry.first_arrival);
        self.fixes.push_front(Entry { sender: sender.clone(), fix: *fix, first_arrival, state });
        self.fixes.truncate(MAX_FIX_COUNT);
        if state.is_live && now.seconds_since(first_arrival) > MAX_REPETITION_S {
            return None;
        }
        if let Ok(time) = stated_time {
            return Some(time.into());
        }
        let is_wall_clock_confirmed = self
            .confirmation_time
            .is_some_and(|time| now.seconds_since(time) <= CONFIRMATION_TIMEOUT_S);
        let delay_s = clock.measure_lag_s(now, stamp, TimeBase::Utc);
        let is_delayed = match config.clock {
            TimeBase::Utc | TimeBase::Gps => state.is_live && delay_s > 0.0,
            _ => is_wall_clock_confirmed && lag_growth_s > MAX_LAG_GROWTH_S,
        };
        // The fix is that late, or it is new and the network time is wrong.
        let doubt_s = if (0.0..=MAX_DELAY_S).contains(&delay_s) { delay_s } else { 0.0 };
        (!is_delayed).then_some(DatedTime::with_alternative(now, -doubt_s))
    }
}
