//! Detects a leader whose backbone link passes heartbeats, but not entries.
//!
//! Raft keeps such a leader. It cannot tell whether its own link or those of its followers are at
//! fault, so it steps down once. If all links are slow, each replica does so at most once, and the next
//! leader finishes its transfers.

use std::{collections::VecDeque, time::Duration};

use trackmesh_types::Instant;

/// A replica may step down again once pictures have been saved on time for this long.
const REARM_DELAY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct DeliveryTimer {
    /// The term of `undelivered`.
    term: u64,
    /// The ascending indexes that no majority has received, each with the time of its append.
    undelivered: VecDeque<(u64, Instant)>,
    /// Set from a step-down until the next one is allowed.
    rearm_at: Option<Instant>,
    /// The time until which the others may elect undisturbed, in however many terms.
    yield_until: Option<Instant>,
}

impl DeliveryTimer {
    /// The leader of `term` has the entries up to `last_index`, a majority those up to `delivered_index`.
    pub fn record_progress(
        &mut self,
        now: Instant,
        term: u64,
        delivered_index: u64,
        last_index: u64,
    ) {
        if std::mem::replace(&mut self.term, term) != term {
            self.undelivered.clear();
        }
        if self.undelivered.back().is_none_or(|&(index, _)| index < last_index) {
            self.undelivered.push_back((last_index, now));
        }
        self.undelivered.retain(|&(index, _)| index > delivered_index);
    }

    /// Returns the age of the oldest entry that the leader of `term` has not delivered to a majority.
    pub fn get_delay(&self, now: Instant, term: u64) -> Option<Duration> {
        let oldest = self.undelivered.front().filter(|_| self.term == term);
        oldest.map(|&(_, appended_at)| now - appended_at)
    }

    /// `is_on_time` is whether pictures are being saved, and no entry is overdue.
    pub fn record_health(&mut self, now: Instant, is_on_time: bool) {
        self.rearm_at = match is_on_time {
            true => self.rearm_at.filter(|&rearm_at| now < rearm_at),
            false => self.rearm_at.map(|_| now + REARM_DELAY),
        };
    }

    pub fn may_step_down(&self) -> bool {
        self.rearm_at.is_none()
    }

    pub fn record_step_down(&mut self, now: Instant, election_timeout: Duration) {
        self.rearm_at = Some(now + REARM_DELAY);
        self.yield_until = Some(now + election_timeout);
    }

    /// Another leader has stepped down. A replica that could not step down in turn lets the others
    /// campaign first.
    pub fn record_peer_step_down(&mut self, now: Instant, election_timeout: Duration) {
        if !self.may_step_down() {
            self.yield_until = Some(now + election_timeout);
        }
    }

    /// A leader is known. If it fails, this replica may campaign at once.
    pub fn record_leader(&mut self) {
        self.yield_until = None;
    }

    /// Returns whether this replica must not campaign. It has the longest log, so it would win.
    pub fn is_yielding(&self, now: Instant) -> bool {
        self.yield_until.is_some_and(|end| now < end)
    }
}
