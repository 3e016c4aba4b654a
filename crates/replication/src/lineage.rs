//! Tells whether two logs belong to one history.
//!
//! A branch is the entries between two recoveries. Raft keeps one history within a branch, and the
//! position of its first entry identifies it and all entries before it (`term`).

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use trackmesh_types::Cycle;

use crate::{Checkpoint, Entry, LogPosition, term::starts_branch};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// The first entries of the latest branches, oldest first, uncommitted ones included.
    pub(crate) branches: Vec<LogPosition>,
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
            branches: list_branches(checkpoint.group.term_starts.iter().copied().chain(positions)),
            last_index: index,
            committed_index: index,
            newest_cycle: picture.or(checkpoint.picture.as_ref()).map(|picture| picture.cycle),
        }
    }

    /// Returns false if the committed entries of one log are a prefix of those of the other. Logs
    /// that are too many recoveries apart to share a branch count as conflicting.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        // Two forks can repeat a consecutive term, but cycles increase within one history.
        let index_order = self.committed_index.cmp(&other.committed_index);
        let cycle_order = self.newest_cycle.cmp(&other.newest_cycle);
        self.committed_index.min(other.committed_index) > self.find_common_index(other)
            || ![index_order, Ordering::Equal].contains(&cycle_order)
    }

    /// Returns the last index at which both logs are in the same branch, or 0.
    pub(crate) fn find_common_index(&self, other: &Self) -> u64 {
        self.find_common_branch(other)
            .map_or(0, |branch| self.find_branch_end(branch).min(other.find_branch_end(branch)))
    }

    /// Returns the latest branch that both logs have.
    pub(crate) fn find_common_branch(&self, other: &Self) -> Option<LogPosition> {
        self.branches.iter().rfind(|branch| other.branches.binary_search(branch).is_ok()).copied()
    }

    fn find_branch_end(&self, branch: LogPosition) -> u64 {
        let next = self.branches.iter().find(|&&next| next > branch);
        next.map_or(self.last_index, |next| next.index.saturating_sub(1))
    }
}

/// Returns those of the ascending `positions` that start a branch.
pub(crate) fn list_branches(positions: impl IntoIterator<Item = LogPosition>) -> Vec<LogPosition> {
    let mut branches = Vec::from_iter(positions);
    branches.dedup_by(|next, previous| !starts_branch(previous.term, next.term));
    branches
}
