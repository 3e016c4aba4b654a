//! Dates the fixes of own ship. An old time stamp means an old fix, or a wrong clock of this node.

use std::collections::VecDeque;

use trackmesh_types::UnixTime;

use super::{
    history::{NAVIGATION_TIMEOUT_S, Origin},
    senders::NmeaSender,
};
use trackmesh_formats::nmea::Navigation;

const MAX_FIX_COUNT: usize = 64;
/// A receiver with time stamps in whole seconds sends identical sentences for less than this.
const MAX_REPETITION_S: f64 = 1.5;
/// A target's time stamp confirms the clock of this node for this long.
const CONFIRMATION_TIMEOUT_S: f64 = 30.0;
/// The rate at which the clock of this node can drift from UTC.
const MAX_DRIFT_RATE: f64 = 1e-3;

/// What the fixes of one sender have shown so far.
#[derive(Clone, Copy, Default)]
struct SenderState {
    /// It has stated a motion or a second time stamp, unlike the constant sentence of a fixed site.
    is_live: bool,
    /// The arrival time and the lag in seconds of the least delayed fix that agreed with the clock.
    /// Only a lag that has grown since is a delay: a constant one may be an error of the clock.
    reference_lag: Option<(UnixTime, f64)>,
}

struct Entry {
    sender: NmeaSender,
    fix: Navigation,
    first_arrival: UnixTime,
    state: SenderState,
}

#[derive(Default)]
pub struct FixClock {
    /// The last distinct fixes, most recently received first.
    fixes: VecDeque<Entry>,
    /// When the time stamp of a target last agreed with the clock of this node.
    pub confirmation_time: Option<UnixTime>,
}

impl FixClock {
    /// Returns the time of `fix`, or `None` if it is repeated or delayed. `stated_time` is the result
    /// of `Sensor::resolve_time` for its time stamp.
    pub fn resolve_fix_time(
        &mut self,
        Origin { sender, arrival: now, .. }: Origin<'_>,
        fix: &Navigation,
        stated_time: Result<UnixTime, f64>,
        wall_offset_s: f64,
    ) -> Option<UnixTime> {
        let previous = self.fixes.iter().find(|entry| entry.sender == *sender);
        let mut state = previous.map(|entry| entry.state).unwrap_or_default();
        state.is_live |= fix.velocity_mps.is_some_and(|velocity_mps| velocity_mps != [0.0; 2])
            || previous.is_some_and(|entry| entry.fix.time_of_day_s != fix.time_of_day_s);
        // Less `wall_offset_s`, the lag does not change with a step of the wall clock.
        let lag_s = stated_time.map_or_else(|offset_s| -offset_s, |time| now.seconds_since(time))
            - wall_offset_s;
        let lag_growth_s = state.reference_lag.map_or(0.0, |(arrival, reference_s)| {
            lag_s - reference_s - MAX_DRIFT_RATE * now.seconds_since(arrival)
        });
        if stated_time.is_ok() && lag_growth_s <= 0.0 {
            state.reference_lag = Some((now, lag_s));
        }
        let index =
            self.fixes.iter().position(|entry| entry.sender == *sender && entry.fix == *fix);
        let earlier = index.and_then(|index| self.fixes.remove(index));
        let first_arrival = earlier.map_or(now, |entry| entry.first_arrival);
        let is_repeated = state.is_live && now.seconds_since(first_arrival) > MAX_REPETITION_S;
        self.fixes.push_front(Entry { sender: sender.clone(), fix: *fix, first_arrival, state });
        self.fixes.truncate(MAX_FIX_COUNT);
        let is_clock_confirmed = (self.confirmation_time)
            .is_some_and(|time| now.seconds_since(time) <= CONFIRMATION_TIMEOUT_S);
        let is_delayed =
            is_clock_confirmed && stated_time.is_err() && lag_growth_s > NAVIGATION_TIMEOUT_S;
        (!is_repeated && !is_delayed).then(|| stated_time.unwrap_or(now))
    }
}
