//! Paces the requests of a radar whose route is congested by the requests of others.
//!
//! Urgent requests share one queue at each relay. If it is longer than their lifetime, those of the
//! farthest radars all expire, and their ends and labels wait for as long. See journal/late-rows.md.

use std::{collections::VecDeque, time::Duration};

use trackmesh_types::{Instant, Scope};

use crate::context::STARVED_REQUEST_LIFETIME;

/// A radar is starved after this many successive requests without a reply. Its next ones outlast that
/// queue, and only one of them is under way.
const STARVED_REQUEST_COUNT: u32 = 2;
/// The timer of the next request can fire this much before the lifetime ends.
const TIMER_MARGIN: Duration = Duration::from_millis(100);
/// A longer round trip shows a queue, which further claims would lengthen.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(900);
const MAX_PENDING_COUNT: usize = 4;

#[derive(Default)]
pub struct RequestPacer {
    /// Of the root merge that got the last request.
    scope: Option<Scope>,
    /// The sequence number and the time of each request since the last answered one, newest last.
    pending: VecDeque<(u32, Instant)>,
    /// The requests since the last reply.
    unanswered_count: u32,
    retry_deadline: Instant,
    round_trip: Duration,
}

impl RequestPacer {
    /// Returns whether the next request to `scope` needs `STARVED_REQUEST_LIFETIME`.
    pub fn is_starved(&self, scope: Scope) -> bool {
        self.scope == Some(scope) && self.unanswered_count >= STARVED_REQUEST_COUNT
    }

    /// Returns whether the last request of a starved radar may still be under way.
    pub fn is_request_pending(&self, now: Instant) -> bool {
        now < self.retry_deadline
    }

    pub fn is_route_slow(&self) -> bool {
        self.round_trip > MAX_ROUND_TRIP
    }

    pub fn record_request(&mut self, scope: Scope, sequence: u32, now: Instant) {
        if self.scope != Some(scope) {
            *self = Self { scope: Some(scope), ..Self::default() };
        }
        if self.is_starved(scope) {
            self.retry_deadline = now + (STARVED_REQUEST_LIFETIME - TIMER_MARGIN);
        }
        self.unanswered_count = self.unanswered_count.saturating_add(1);
        if self.pending.len() == MAX_PENDING_COUNT {
            self.pending.pop_front();
        }
        self.pending.push_back((sequence, now));
    }

    pub fn record_reply(&mut self, sequence: u32, now: Instant) {
        (self.unanswered_count, self.retry_deadline) = (0, Instant(0));
        if let Some(&(_, sent)) = self.pending.iter().find(|request| request.0 == sequence) {
            self.round_trip = now - sent;
        }
        self.pending.retain(|request| request.0 > sequence);
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_types::{Cycle, NodeId};

    use super::*;

    fn to_instant(milliseconds: u64) -> Instant {
        Instant(0) + Duration::from_millis(milliseconds)
    }

    #[test]
    fn a_starved_radar_has_one_request_under_way_until_a_reply_or_another_root_merge() {
        let mut pacer = RequestPacer::default();
        let states = [0, 1, 2].map(|sequence| {
            let is_starved = pacer.is_starved(Scope::Global);
            pacer.record_request(Scope::Global, sequence, to_instant(1000 * u64::from(sequence)));
            is_starved
        });
        assert_eq!(states, [false, false, true]);
        assert_eq!([4000, 5000].map(|ms| pacer.is_request_pending(to_instant(ms))), [true, false]);
        assert!(!pacer.is_starved(Scope::Partial { root: NodeId(1), since: Cycle(1) }));
        pacer.record_reply(2, to_instant(3500));
        assert!(pacer.is_route_slow() && !pacer.is_starved(Scope::Global));
        pacer.record_request(Scope::Global, 3, to_instant(4000));
        pacer.record_reply(3, to_instant(4300));
        assert!(!pacer.is_route_slow());
    }
}
