//! Delivered messages that wait for the processor.
//!
//! Fusing a report takes far longer than receiving it. If that happened on arrival, a burst would
//! hold back acknowledgements and heartbeats, which neighbours and replicas take for a failure.
//! The node therefore handles one message at each timeout, and reads its frames in between.

use std::{collections::VecDeque, time::Duration};

use trackmesh_types::{Instant, NodeId};

use crate::message::holds_report;

/// A message that has waited this long is dropped, so an overloaded node works on recent cycles.
/// With the rate of the links, this also bounds the memory.
const MAX_WAIT: Duration = Duration::from_millis(300);
/// Keeps the deadline of the node in the future.
pub const STEP_INTERVAL: Duration = Duration::from_micros(1);

#[derive(Default)]
pub struct Backlog {
    /// Each message with its expiry and its origin. Reports are in the second queue and wait for
    /// the first, because the labels that it carries make later reports far cheaper to fuse.
    queues: [VecDeque<(Instant, NodeId, Vec<u8>)>; 2],
    deadline: Instant,
    dropped_count: u64,
}

impl Backlog {
    pub fn push_message(&mut self, now: Instant, origin: NodeId, payload: Vec<u8>) {
        self.drop_expired_messages(now);
        if self.is_empty() {
            self.deadline = now + STEP_INTERVAL;
        }
        self.queues[usize::from(holds_report(&payload))].push_back((
            now + MAX_WAIT,
            origin,
            payload,
        ));
    }

    /// Returns the next message that has not expired, and its origin.
    pub fn pop_message(&mut self, now: Instant) -> Option<(NodeId, Vec<u8>)> {
        self.drop_expired_messages(now);
        self.deadline = now + STEP_INTERVAL;
        self.queues
            .iter_mut()
            .find_map(VecDeque::pop_front)
            .map(|(_, origin, payload)| (origin, payload))
    }

    pub fn next_deadline(&self) -> Instant {
        if self.is_empty() { Instant::NEVER } else { self.deadline }
    }

    /// Makes work that is due at `deadline` wait for the queued messages, for up to `MAX_WAIT`.
    pub fn postpone_deadline(&self, deadline: Instant) -> Instant {
        if self.is_empty() { deadline } else { deadline + MAX_WAIT }
    }

    pub fn get_dropped_count(&self) -> u64 {
        self.dropped_count
    }

    fn is_empty(&self) -> bool {
        self.queues.iter().all(VecDeque::is_empty)
    }

    fn drop_expired_messages(&mut self, now: Instant) {
        for queue in &mut self.queues {
            while queue.pop_front_if(|(expiry, ..)| *expiry <= now).is_some() {
                self.dropped_count += 1;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_wire::CLUSTER_REPORT_TAG;

    use super::*;
    use crate::message::wrap_forwarded;

    #[test]
    fn reports_leave_last_and_expired_messages_never() {
        let mut backlog = Backlog::default();
        let report = wrap_forwarded(NodeId(1), NodeId(9), &[CLUSTER_REPORT_TAG]);
        let messages = [(0, 1, vec![]), (500_000, 2, report), (550_000, 3, vec![])];
        for (time_us, origin, payload) in messages {
            backlog.push_message(Instant(time_us), NodeId(origin), payload);
        }
        let now = Instant(700_000);
        assert!(backlog.next_deadline() <= now);
        let origins: Vec<_> = std::iter::from_fn(|| Some(backlog.pop_message(now)?.0)).collect();
        assert_eq!(origins, [NodeId(3), NodeId(2)]);
        assert_eq!((backlog.get_dropped_count(), backlog.next_deadline()), (1, Instant::NEVER));
    }
}
