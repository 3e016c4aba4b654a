//! Notices a radio that drops long frames. Broadcasts are not acknowledged, so only a receiver can.

use std::time::Duration;

use trackmesh_types::Instant;

/// A length counts as proven, and a limit holds, for this long.
const MEMORY: Duration = Duration::from_secs(10);
pub const MIN_LIMIT_BYTES: usize = 300;

#[derive(Default)]
pub struct FrameLimit {
    /// The longest datagram that has arrived lately, and when.
    longest: (usize, Instant),
    limited_until: Instant,
}

impl FrameLimit {
    pub fn record_datagram(&mut self, now: Instant, byte_count: usize) {
        if byte_count >= self.longest.0 || now > self.longest.1 + MEMORY {
            self.longest = (byte_count, now);
        }
    }

    /// Call it when a request for missing bytes has to be repeated.
    pub fn record_repetition(&mut self, now: Instant) {
        if now >= self.limited_until {
            self.limited_until = now + MEMORY;
        }
    }

    /// Returns `None` if datagrams of about `capacity` arrive, or nothing is missing.
    pub fn find_limit(&self, now: Instant, capacity: usize) -> Option<usize> {
        let limit = self.longest.0.max(MIN_LIMIT_BYTES);
        (now < self.limited_until && limit < capacity * 9 / 10).then_some(limit)
    }
}
