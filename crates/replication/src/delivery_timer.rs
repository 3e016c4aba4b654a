//! Detects a leader whose backbone link passes heartbeats, but not entries.
//!
//! Raft keeps such a leader. It cannot tell whether its own link or those of its followers are at
//! fault, so it steps down, and its status states that its link is suspect. It steps down again only for
//! a replica whose link is not. If all links are slow, the last leader therefore finishes its transfers.

use std::{collections::VecDeque, time::Duration};

use trackmesh_types::Instant;

/// A link is no longer suspect once pictures have been saved on time for this long.
const REARM_DELAY: Duration = Duration::from_secs(10);
/// A leader that delivers no entry for this long steps down even if every link is suspect, because
/// those of the others may have recovered, and a follower of c7adeaa sends no probe to show it.
const MAX_STALL_TIME: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct DeliveryTimer {
    /// The term of `undelivered`.
    term: u64,
    /// The ascending indexes that no majority has received, each with the time of its append.
    undelivered: VecDeque<(u64, Instant)>,
    /// When `term` began, or a majority last received one of its entries.
    progressed_at: Instant,
    /// Set from a step-down until the link is no longer suspect.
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
            (self.undelivered, self.progressed_at) = (VecDeque::new(), now);
        }
        if self.undelivered.back().is_none_or(|&(index, _)| index < last_index) {
            self.undelivered.push_back((last_index, now));
        }
        while self.undelivered.pop_front_if(|(index, _)| *index <= delivered_index).is_some() {
            self.progressed_at = now;
        }
    }

    pub fn is_stalled(&self, now: Instant) -> bool {
        now - self.progressed_at > MAX_STALL_TIME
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

    /// Returns whether this replica has stepped down, and pictures have not been on time for long since.
    pub fn is_link_suspect(&self) -> bool {
        self.rearm_at.is_some()
    }

    /// A probe has crossed the link in time.
    pub fn clear_suspicion(&mut self) {
        self.rearm_at = None;
    }

    pub fn record_step_down(&mut self, now: Instant, election_timeout: Duration) {
        self.rearm_at = Some(now + REARM_DELAY);
        self.start_yielding(now, election_timeout);
    }

    pub fn start_yielding(&mut self, now: Instant, election_timeout: Duration) {
        self.yield_until = Some(now + election_timeout);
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
