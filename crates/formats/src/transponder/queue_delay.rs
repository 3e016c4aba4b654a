//! Detects a growing queue between a receiver and this node, from the time stamps of its lines.
//!
//! The offset of the receiver's clock is unknown, so only an increase of the delay is observable.

use trackmesh_types::UnixTime;

/// It exceeds the resolution of a time stamp in whole seconds.
pub(super) const MAX_QUEUE_DELAY_S: f64 = 1.5;
/// A batch of lines or a retransmission reaches its newest line within this time.
const MAX_BURST_DURATION_S: f64 = 1.0;

#[derive(Default)]
pub(super) struct QueueDelayMonitor {
    /// The time stamp and the arrival time of the last line.
    last_line: Option<(f64, UnixTime)>,
    /// The delay of that line, less the smallest delay of any line.
    delay_s: f64,
    /// Since when `delay_s` has exceeded `MAX_QUEUE_DELAY_S`.
    delayed_since: Option<UnixTime>,
    pub has_backlog: bool,
}

impl QueueDelayMonitor {
    pub fn record_line(&mut self, now: UnixTime, time_of_day_s: f64) {
        self.delay_s = match self.last_line {
            // Some senders write a constant.
            Some((last_s, _)) if last_s == time_of_day_s => return,
            Some((last_s, arrival)) if last_s < time_of_day_s => {
                (self.delay_s + now.seconds_since(arrival) - (time_of_day_s - last_s)).max(0.0)
            }
            // A queue keeps the order, so this is midnight, a clock step or another clock.
            _ => 0.0,
        };
        self.last_line = Some((time_of_day_s, now));
        self.delayed_since =
            self.delayed_since.or(Some(now)).filter(|_| self.delay_s > MAX_QUEUE_DELAY_S);
        self.has_backlog |=
            self.delayed_since.is_some_and(|time| now.seconds_since(time) >= MAX_BURST_DURATION_S);
    }
}
