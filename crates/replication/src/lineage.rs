//! Tells whether two logs belong to one history.
//!
//! The position of the first entry of a term identifies that entry and all before it (`term`). So two
//! logs are equal up to the end of the latest term that starts at the same index in both.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use trackmesh_types::Cycle;

use crate::{
    Checkpoint, Entry, LogPosition,
    log::count_earlier_starts,
    term::{is_random, is_same_generation},
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// The first entries of terms, oldest first, uncommitted ones included.
    pub(crate) term_starts: Vec<LogPosition>,
    pub(crate) last_index: u64,
    pub(crate) committed_index: u64,
    /// The cycle of the last picture up to `committed_index`.
    pub(crate) newest_cycle: Option<Cycle>,
}

impl Lineage {
    /// Returns the lineage of a log that ends with `committed_entries`, which follow `checkpoint`.
    pub fn from_log(checkpoint: &Checkpoint, committed_entries: &[Entry]) -> Self {
        let positions = committed_entries.iter().map(|entry| entry.position);
        let index = positions.clone().next_back().unwrap_or(checkpoint.position).index;
        let picture = committed_entries.iter().rev().find_map(Entry::get_picture);
        Self {
            term_starts: list_term_starts(&checkpoint.group.term_starts, positions),
            last_index: index,
            committed_index: index,
            newest_cycle: picture.or(checkpoint.picture.as_ref()).map(|picture| picture.cycle),
        }
    }

    /// Returns false if the committed entries of one log are a prefix of those of the other. Logs
    /// that are too many recoveries apart to share a term count as conflicting.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        // Two forks can repeat a consecutive term, but cycles increase within one history.
        let index_order = self.committed_index.cmp(&other.committed_index);
        let cycle_order = self.newest_cycle.cmp(&other.newest_cycle);
        self.committed_index.min(other.committed_index) > self.find_common_index(other)
            || ![index_order, Ordering::Equal].contains(&cycle_order)
    }

    /// Returns whether one term begins at the same index in both logs, as only within one tier.
    pub fn has_common_term(&self, other: &Self) -> bool {
        self.find_common_start(other).is_some()
    }

    /// Returns the index up to which both logs are proven to have the same committed entries.
    pub fn find_shared_index(&self, other: &Self) -> u64 {
        let is_proven = self.find_common_start(other).is_some_and(|start| is_random(start.term));
        let committed_index = self.committed_index.min(other.committed_index);
        if is_proven { self.find_common_index(other).min(committed_index) } else { 0 }
    }

    /// Returns whether the committed entries end before the first term that `later` records. The
    /// terms then show neither a prefix nor a fork.
    pub(crate) fn predates_terms_of(&self, later: &Self) -> bool {
        let Some(first) = later.term_starts.first() else { return false };
        let last = self.term_starts.iter().rfind(|start| start.index <= self.committed_index);
        self.find_common_start(later).is_none()
            && last.is_some_and(|last| last.term < first.term)
            && self.committed_index < first.index
            && first.index <= later.committed_index
            && self.newest_cycle <= later.newest_cycle
    }

    /// Returns the last index at which both logs have the same entry, or 0.
    pub(crate) fn find_common_index(&self, other: &Self) -> u64 {
        let Some(start) = self.find_common_start(other) else { return 0 };
        self.find_common_end(other, start).min(other.find_common_end(self, start))
    }

    /// Returns the first entry of the latest term that both logs record.
    pub(crate) fn find_common_start(&self, other: &Self) -> Option<LogPosition> {
        let is_common = |start: &&LogPosition| other.term_starts.binary_search(start).is_ok();
        self.term_starts.iter().rfind(is_common).copied()
    }

    /// Returns the index before the first own term after `start` that `other` does not have.
    fn find_common_end(&self, other: &Self, start: LogPosition) -> u64 {
        // Terms that `other` has omitted precede a later leader of their generation, and Raft has
        // given that leader their committed entries.
        let next_index = other.term_starts.partition_point(|&next| next <= start);
        let omission_end = other.term_starts.get(next_index).filter(|next| {
            next_index <= count_earlier_starts(&other.term_starts)
                && is_same_generation(start.term, next.term)
        });
        let is_absent = |own: &&LogPosition| **own > *omission_end.unwrap_or(&start);
        let absent = self.term_starts.iter().find(is_absent);
        absent.map_or(self.last_index, |absent| absent.index.saturating_sub(1))
    }
}

/// Returns `term_starts`, and the first of each further term among the ascending `positions`.
pub(crate) fn list_term_starts(
    term_starts: &[LogPosition],
    positions: impl Iterator<Item = LogPosition>,
) -> Vec<LogPosition> {
    let mut starts: Vec<LogPosition> = term_starts.iter().copied().chain(positions).collect();
    starts.dedup_by_key(|start| start.term);
    starts
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Payload,
        log::{EARLIER_TERM_COUNT, TERM_HISTORY_LENGTH},
        term::draw_recovery_term,
    };

    /// `terms` has the term of each entry.
    fn create_lineage(terms: &[u64]) -> Lineage {
        let mut checkpoint = Checkpoint::default();
        for (index, &term) in (1..).zip(terms) {
            checkpoint.position = LogPosition { term, index };
            let entry = Entry { position: checkpoint.position, payload: Payload::Empty };
            checkpoint.group.apply_entry(&entry);
        }
        Lineage::from_log(&checkpoint, &[])
    }

    fn draw_term(last_term: u64, seed: u64) -> u64 {
        draw_recovery_term(last_term, seed << 60)
    }

    #[test]
    fn every_prefix_is_one_history_and_every_fork_conflicts() {
        let mut terms: Vec<u64> = Vec::new();
        for index in 0..600 {
            let last_term = terms.last().copied().unwrap_or(0);
            terms.extend([if index % 6 == 0 { draw_term(last_term, 1) } else { last_term + 1 }; 2]);
        }
        let whole = create_lineage(&terms);
        for length in 1..terms.len() {
            let prefix = create_lineage(&terms[..length]);
            assert!(!prefix.conflicts_with(&whole) && !whole.conflicts_with(&prefix), "{length}");
            let fork =
                create_lineage(&[&terms[..length], &[draw_term(terms[length - 1], 2)]].concat());
            assert!(fork.conflicts_with(&whole) && whole.conflicts_with(&fork), "{length}");
        }
    }

    #[test]
    fn a_recovery_that_commits_the_entries_of_a_deposed_leader_is_a_fork() {
        let term = draw_term(0, 1);
        let recovered = create_lineage(&[term, term, term, draw_term(term, 1)]);
        assert!(recovered.conflicts_with(&create_lineage(&[term, term + 1])));
    }

    #[test]
    fn the_term_starts_of_a_checkpoint_are_bounded() {
        let terms = std::iter::successors(Some(draw_term(0, 1)), |&term| Some(draw_term(term, 1)));
        let lineage = create_lineage(&Vec::from_iter(terms.take(1000)));
        assert_eq!(lineage.term_starts.len(), TERM_HISTORY_LENGTH + EARLIER_TERM_COUNT);
    }
}
