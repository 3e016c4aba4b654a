//! Names the follower that relays long entries on a backbone, and suspends relaying if it is slow.

use std::time::Duration;

use trackmesh_types::Instant;

/// A fourth direct copy is confirmed within this many times the delay of the first.
const MAX_DELAY_FACTOR: u32 = 4;
/// The suspension doubles for each late copy in a row.
const MIN_SUSPENSION: Duration = Duration::from_secs(2);
const MAX_SUSPENSION: Duration = Duration::from_secs(256);

struct RelayedCopy {
    receiver: u64,
    index: u64,
    sent_at: Instant,
    /// Set when the first follower confirms the entry.
    deadline: Option<Instant>,
}

/// Followers have their Raft IDs.
#[derive(Default)]
pub struct RelayMonitor {
    /// The newest entry that a follower has confirmed.
    confirmed_index: u64,
    /// The first that confirmed it.
    fastest_follower: u64,
    /// Until its receiver confirms it in time.
    pending_copy: Option<RelayedCopy>,
    suspension: Duration,
    suspended_until: Instant,
}

impl RelayMonitor {
    pub fn get_fastest_follower(&self) -> u64 {
        self.fastest_follower
    }

    /// Call it for each long entry. Returns whether a copy of it may be relayed.
    pub fn admit_relay(&mut self, now: Instant) -> bool {
        if self.pending_copy.take().is_some() {
            self.suspension = (2 * self.suspension).clamp(MIN_SUSPENSION, MAX_SUSPENSION);
            self.suspended_until = now + self.suspension;
        }
        now >= self.suspended_until
    }

    pub fn record_relayed_copy(&mut self, now: Instant, receiver: u64, index: u64) {
        self.pending_copy = Some(RelayedCopy { receiver, index, sent_at: now, deadline: None });
    }

    /// `follower` has acknowledged the entries up to `index`.
    pub fn record_confirmation(&mut self, now: Instant, follower: u64, index: u64) {
        if index > self.confirmed_index {
            (self.confirmed_index, self.fastest_follower) = (index, follower);
        }
        let Some(copy) = self.pending_copy.as_mut().filter(|copy| index >= copy.index) else {
            return;
        };
        let deadline =
            *copy.deadline.get_or_insert(copy.sent_at + (now - copy.sent_at) * MAX_DELAY_FACTOR);
        if follower == copy.receiver && now <= deadline {
            (self.pending_copy, self.suspension) = (None, Duration::ZERO);
        }
    }
}
