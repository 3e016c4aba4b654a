//! The requests of this node to its parent: when they leave, and when the parent has failed.

use std::time::Duration;

use trackmesh_types::{Instant, NodeId};
use trackmesh_wire::messages::pictures::Subscription;

use super::airtime::compute_airtime;
use crate::context::Context;

/// New needs wait this long for others to share their request.
const BATCH_DELAY: Duration = Duration::from_millis(3);
const IDLE_POLL_PERIOD: Duration = Duration::from_secs(1);
/// The parent has failed after this many polls in a row without a frame from it.
const MAX_UNANSWERED_COUNT: u32 = 3;
/// A poll waits for this many frames of other senders, besides the idle round trip.
const QUEUED_FRAME_COUNT: usize = 8;
/// A routed message is repeated on each hop, so it needs few polls and can take long.
const ROUTED_TIMEOUT_FACTOR: u32 = 6;
/// Polls are at most this many timeouts apart, and at most `MAX_POLL_PERIOD`.
const MAX_BACKOFF_FACTOR: u32 = 8;
const MAX_POLL_PERIOD: Duration = Duration::from_millis(600);

pub struct Uplink {
    pub parent: NodeId,
    /// The parent is on the backbone, or datagrams do not reach it.
    pub is_routed: bool,
    /// The last one that was sent.
    pub subscription: Option<Subscription>,
    pub requested_at: Instant,
    /// When the parent is to learn of new needs or subscribers.
    pub update_time: Instant,
    /// The last frame of the parent, or the time since which this node has lacked something.
    active_at: Instant,
    pub heard_at: Instant,
    /// The last poll, or the time since which this node has lacked something.
    polled_at: Instant,
    unanswered_count: u32,
    /// The polls since the last bytes that were needed.
    fruitless_count: u32,
}

impl Uplink {
    pub fn new(now: Instant, parent: NodeId, is_routed: bool) -> Self {
        Self {
            parent,
            is_routed,
            subscription: None,
            requested_at: now,
            update_time: now,
            active_at: now,
            heard_at: Instant(0),
            polled_at: now,
            unanswered_count: 0,
            fruitless_count: 0,
        }
    }

    pub fn schedule_update(&mut self, now: Instant) {
        self.update_time = self.update_time.min(now + BATCH_DELAY);
    }

    /// Call it when the parent states that it does not know this node.
    pub fn repeat_request(&mut self, context: &Context) {
        if context.is_due(self.requested_at + 2 * context.mesh.get_answer_timeout()) {
            self.schedule_update(context.now.monotonic);
        }
    }

    pub fn record_parent_frame(&mut self, now: Instant) {
        (self.active_at, self.heard_at, self.unanswered_count) = (now, now, 0);
    }

    pub fn record_progress(&mut self) {
        self.fruitless_count = 0;
    }

    /// Forgets the polls so far.
    pub fn restart_timer(&mut self, now: Instant) {
        (self.active_at, self.polled_at) = (now, now);
        (self.unanswered_count, self.fruitless_count) = (0, 0);
    }

    /// Call it when a picture is announced, since its parts take time to follow. An overheard
    /// directory is no answer of the parent.
    pub fn record_directory(&mut self, now: Instant) {
        (self.active_at, self.polled_at, self.fruitless_count) = (now, now, 0);
    }

    pub fn record_poll(&mut self, now: Instant) {
        self.polled_at = now;
        self.unanswered_count += 1;
        self.fruitless_count += 1;
    }

    pub fn is_waiting_for_answer(&self) -> bool {
        self.unanswered_count > 0
    }

    /// Before its first directory, a node whose parent has answered may wait for cycles.
    pub fn get_first_poll_time(&self) -> Instant {
        let is_idle = self.fruitless_count > 0 && self.unanswered_count == 0;
        self.polled_at + if is_idle { IDLE_POLL_PERIOD } else { Duration::ZERO }
    }

    /// Returns whether no poll has left since the last bytes that were needed.
    pub fn is_first_poll(&self) -> bool {
        self.fruitless_count == 0
    }

    /// Returns whether several polls have brought no needed bytes, although they may be answered.
    pub fn is_stalled(&self) -> bool {
        self.fruitless_count >= MAX_UNANSWERED_COUNT
    }

    /// Returns whether a poll has timed out, and its repetition has no answer yet.
    pub fn is_failing(&self) -> bool {
        self.unanswered_count > 1
    }

    pub fn has_failed(&self) -> bool {
        self.unanswered_count >= MAX_UNANSWERED_COUNT
    }

    /// Returns when to ask for what is still missing. While the parent sends, it may yet come,
    /// but a node that `is_eager` does not wait for the end.
    pub fn get_poll_time(&self, context: &Context, is_eager: bool) -> Instant {
        let queued_bytes = QUEUED_FRAME_COUNT * context.mesh.get_max_datagram_bytes();
        let timeout = (context.mesh.get_answer_timeout() + compute_airtime(context, queued_bytes))
            * if self.is_routed { ROUTED_TIMEOUT_FACTOR } else { 1 };
        let latest_time = self.polled_at + (timeout * MAX_BACKOFF_FACTOR).min(MAX_POLL_PERIOD);
        if self.unanswered_count > 0 {
            return latest_time.min(self.polled_at + timeout * (1 + self.unanswered_count) / 2);
        }
        let backoff = timeout * (1 << self.fruitless_count.saturating_sub(1).min(8));
        let eager_time = if is_eager { self.polled_at + 2 * timeout } else { Instant::NEVER };
        latest_time.min(eager_time).min(self.active_at.max(self.polled_at) + backoff)
    }
}
