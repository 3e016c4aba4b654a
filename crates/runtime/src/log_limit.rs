//! Keeps an error that repeats for each datagram from flooding the log.

use std::time::Duration;

use trackmesh_types::Instant;

const LOG_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct LogLimit {
    next_log_time: Instant,
    message_count: u64,
}

impl LogLimit {
    /// Counts one message. If it may be logged, returns the count since the start.
    pub fn admit_message(&mut self, now: Instant) -> Option<u64> {
        self.message_count += 1;
        (now >= self.next_log_time).then(|| {
            self.next_log_time = now + LOG_INTERVAL;
            self.message_count
        })
    }
}
