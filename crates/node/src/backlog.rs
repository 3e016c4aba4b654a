//! Delivered messages that wait for the processor.
//!
//! Fusing a report takes far longer than receiving it. If that happened on arrival, a burst would
//! hold back acknowledgements and heartbeats, which neighbours and replicas take for a failure.
//! The node therefore handles one message at each timeout, and reads its frames in between.

use std::{collections::VecDeque, time::Duration};

use trackmesh_types::{Instant, NodeId};

/// A message that has waited this long is dropped, so an overloaded node works on recent cycles.
/// With the rate of the links, this also bounds the memory.
const MAX_WAIT: Duration = Duration::from_millis(600);
/// Keeps the deadline of the node in the future.
const STEP_INTERVAL: Duration = Duration::from_micros(1);

#[derive(Default)]
pub struct Backlog {
    /// Each with its expiry and its origin.
    messages: VecDeque<(Instant, NodeId, Vec<u8>)>,
    deadline: Instant,
    dropped_count: u64,
}

impl Backlog {
    pub fn push_message(&mut self, now: Instant, origin: NodeId, payload: Vec<u8>) {
        self.drop_expired_messages(now);
        if self.messages.is_empty() {
            self.deadline = now + STEP_INTERVAL;
        }
        self.messages.push_back((now + MAX_WAIT, origin, payload));
    }

    /// Returns the oldest message that has not expired, and its origin.
    pub fn pop_message(&mut self, now: Instant) -> Option<(NodeId, Vec<u8>)> {
        self.drop_expired_messages(now);
        self.deadline = now + STEP_INTERVAL;
        self.messages.pop_front().map(|(_, origin, payload)| (origin, payload))
    }

    pub fn next_deadline(&self) -> Instant {
        if self.messages.is_empty() { Instant::NEVER } else { self.deadline }
    }

    pub fn get_dropped_count(&self) -> u64 {
        self.dropped_count
    }

    fn drop_expired_messages(&mut self, now: Instant) {
        while self.messages.pop_front_if(|(expiry, ..)| *expiry <= now).is_some() {
            self.dropped_count += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_leave_in_order_unless_they_have_expired() {
        let mut backlog = Backlog::default();
        for (time_us, origin) in [(0, 1), (500_000, 2), (550_000, 3)] {
            backlog.push_message(Instant(time_us), NodeId(origin), Vec::new());
        }
        let now = Instant(700_000);
        assert!(backlog.next_deadline() <= now);
        let origins: Vec<_> = std::iter::from_fn(|| Some(backlog.pop_message(now)?.0)).collect();
        assert_eq!(origins, [NodeId(2), NodeId(3)]);
        assert_eq!((backlog.get_dropped_count(), backlog.next_deadline()), (1, Instant::NEVER));
    }
}
