//! Logs the changes of a node's state that matter to an operator. The node logic itself is silent.

use std::time::Duration;

use trackmesh_node::Node;
use trackmesh_types::{FeedFault, Instant, Now, ReplicaState, Scope};

use crate::log_limit::LogLimit;

/// For this long the node acknowledges no frame, which its neighbours take for a broken link.
const STALL_DURATION: Duration = Duration::from_millis(100);
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Checks start this far into a cycle, when its tracks have left.
const IDLE_PHASE_US: i64 = 500_000;

#[derive(Default, PartialEq)]
struct State {
    scope: Option<Scope>,
    is_head: bool,
    replica_state: Option<ReplicaState>,
    waiting_for: Option<String>,
}

/// Has no timer: it checks when the event loop is awake anyway.
#[derive(Default)]
pub struct StatusLog {
    next_check_time: Instant,
    state: State,
    feed_fault: Option<FeedFault>,
    stall_limit: LogLimit,
}

impl StatusLog {
    /// `duration` is how long one iteration of the event loop took.
    pub fn log_stall(&mut self, now: Now, duration: Duration) {
        if duration > STALL_DURATION
            && let Some(stall_count) = self.stall_limit.admit_message(now.monotonic)
        {
            let duration_ms = duration.as_millis() as u64;
            tracing::warn!(duration_ms, stall_count, "the event loop stalled");
        }
    }

    pub fn log_changes(&mut self, now: Now, node: &Node) {
        let phase_us = now.wall.0 - now.wall.to_cycle().start_time().0;
        if now.monotonic < self.next_check_time || phase_us < IDLE_PHASE_US {
            return;
        }
        self.next_check_time = now.monotonic + CHECK_INTERVAL;
        let status = node.get_brief_status(now);
        if std::mem::replace(&mut self.feed_fault, status.feed_fault) != status.feed_fault {
            match status.feed_fault {
                Some(fault) => tracing::warn!("the track feed is unusable: {fault}"),
                None => tracing::info!("the track feed is usable"),
            }
        }
        let state = State {
            scope: status.scope,
            is_head: status.head_load.is_some(),
            replica_state: status.replica.as_ref().map(|replica| replica.state),
            waiting_for: status.replica.and_then(|replica| replica.waiting_for),
        };
        if state == self.state {
            return;
        }
        tracing::info!(
            cycle = status.cycle.0,
            scope = state.scope.map(tracing::field::debug),
            is_head = state.is_head,
            replica_state = state.replica_state.map(tracing::field::debug),
            waiting_for = state.waiting_for,
            "state changed"
        );
        self.state = state;
    }
}
