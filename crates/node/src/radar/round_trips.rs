//! Measures the round trip of a radar's requests.
//!
//! Urgent requests share one queue at each relay. If it is longer than their lifetime, those of the
//! farthest radars all expire. Nearer radars lose none, and see only the delay. See journal/late-rows.md.

use std::{collections::VecDeque, time::Duration};

use trackmesh_types::Instant;

/// A longer round trip shows a queue, which further claims would lengthen.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(900);
/// No reply arrives after more requests than this.
const MAX_PENDING_COUNT: usize = 8;

#[derive(Default)]
pub struct RoundTripMeter {
    /// The sequence number and the time of the last requests, newest last.
    requests: VecDeque<(u32, Instant)>,
    round_trip: Duration,
}

impl RoundTripMeter {
    pub fn is_route_slow(&self) -> bool {
        self.round_trip > MAX_ROUND_TRIP
    }

    pub fn record_request(&mut self, sequence: u32, now: Instant) {
        if self.requests.len() == MAX_PENDING_COUNT {
            self.requests.pop_front();
        }
        self.requests.push_back((sequence, now));
    }

    pub fn record_reply(&mut self, sequence: u32, now: Instant) {
        if let Some(&(_, sent)) = self.requests.iter().find(|request| request.0 == sequence) {
            self.round_trip = now - sent;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reply_that_follows_the_next_request_is_timed_from_its_own() {
        let to_instant = |milliseconds| Instant(0) + Duration::from_millis(milliseconds);
        let mut meter = RoundTripMeter::default();
        meter.record_request(0, to_instant(0));
        meter.record_request(1, to_instant(1000));
        meter.record_reply(0, to_instant(1200));
        assert!(meter.is_route_slow());
        meter.record_reply(1, to_instant(1300));
        assert!(!meter.is_route_slow());
    }
}
