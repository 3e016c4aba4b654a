//! Decides when a track feed builds its lists, and notices the pauses of its process.

use std::time::Duration;

use trackmesh_types::{Cycle, Instant, UnixTime};

/// If a poll is later than this, the process was paused.
const MAX_POLL_DELAY: Duration = Duration::from_secs(1);
/// The root merge waits this long for the tracks of a new boot, before it ends those of the old one.
const REBOOT_TOLERANCE_S: f64 = 2.0;

pub struct ListSchedule {
    warmup_time: Duration,
    /// The time and the cycle of the last poll.
    last_poll: Option<(Instant, Cycle)>,
    deadline: Instant,
}

impl ListSchedule {
    pub fn new(scan_period_s: f64) -> Self {
        let warmup_time = Duration::from_secs_f64((scan_period_s - REBOOT_TOLERANCE_S).max(0.0));
        Self { warmup_time, last_poll: None, deadline: Instant(0) }
    }

    /// Returns the time that a sensor needs for its first list to hold the tracks of its last boot.
    pub fn get_warmup_time(&self) -> Duration {
        self.warmup_time
    }

    /// Returns the time since the last poll, if the process was paused in it.
    pub fn measure_pause_s(&self, now: Instant) -> Option<f64> {
        let (last_poll_time, _) =
            self.last_poll.filter(|_| now > self.deadline + MAX_POLL_DELAY)?;
        Some((now - last_poll_time).as_secs_f64())
    }

    /// Records a poll, and returns whether it is the first of a new cycle.
    pub fn record_poll(&mut self, now: Instant, network_time: UnixTime) -> bool {
        let cycle = network_time.to_cycle();
        let remaining_us = (cycle + 1).start_time().0.saturating_sub(network_time.0);
        self.deadline = now + Duration::from_micros(remaining_us.max(0) as u64);
        self.last_poll.replace((now, cycle)).is_some_and(|(_, last_cycle)| last_cycle != cycle)
    }

    pub fn next_deadline(&self) -> Instant {
        self.deadline
    }
}
