//! Dates the fixes of own ship. An old time stamp means an old fix, or a wrong clock of this node.

use std::collections::VecDeque;

use trackmesh_types::UnixTime;

use super::{history::Origin, senders::NmeaSender};
use crate::nmea::Navigation;

const MAX_FIX_COUNT: usize = 64;
/// A receiver with time stamps in whole seconds sends identical sentences for less than this.
const MAX_REPETITION_S: f64 = 1.5;
/// A target's time stamp confirms the clock of this node for this long.
const CONFIRMATION_TIMEOUT_S: f64 = 30.0;

#[derive(Default)]
pub struct FixClock {
    /// The last distinct fixes with their first arrival times, most recently received first.
    fixes: VecDeque<((NmeaSender, Navigation), UnixTime)>,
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
    ) -> Option<UnixTime> {
        let key = (sender.clone(), *fix);
        let index = self.fixes.iter().position(|(earlier, _)| *earlier == key);
        let entry = index.and_then(|index| self.fixes.remove(index)).unwrap_or((key, now));
        let is_repeated = now.seconds_since(entry.1) > MAX_REPETITION_S;
        self.fixes.push_front(entry);
        self.fixes.truncate(MAX_FIX_COUNT);
        let is_clock_confirmed = (self.confirmation_time)
            .is_some_and(|time| now.seconds_since(time) <= CONFIRMATION_TIMEOUT_S);
        let is_delayed = is_clock_confirmed && stated_time.is_err_and(|offset_s| offset_s < 0.0);
        (!is_repeated && !is_delayed).then(|| stated_time.unwrap_or(now))
    }
}
