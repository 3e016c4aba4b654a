//! Lets a follower count the syncs of an entry itself, one hop before the leader announces its commit.
//!
//! An entry is committed once a majority has synced it in its own term, whoever counts them. A
//! follower counts only up to what the leader has announced as synced, so the leader knows the last
//! entry that a client can have had, and confirms no read below it.

use std::collections::BTreeMap;

use raft::{StateRole, eraftpb::EntryType};

use super::Consensus;
use crate::{Incarnation, LogPosition};

#[derive(Default)]
pub(super) struct SyncAnnouncements {
    /// The newest of each voter, also of this replica.
    positions: BTreeMap<Incarnation, LogPosition>,
    own_position: LogPosition,
    /// From the last answer of a leader to a read.
    pub min_read_index: u64,
}

impl Consensus {
    /// Returns the last synced entry if it is of the current term, uncommitted and not announced yet.
    pub fn take_sync_announcement(&mut self) -> Option<LogPosition> {
        let (raft, index) = (&self.node.raft, self.writes.get_synced_index());
        let position = LogPosition { term: raft.term, index };
        if index <= raft.raft_log.committed
            || position <= self.announcements.own_position
            || !raft.raft_log.match_term(index, raft.term)
        {
            return None;
        }
        self.announcements.own_position = position;
        self.handle_sync_announcement(self.get_incarnation(), position);
        Some(position)
    }

    /// Notes that `sender` has synced the entries up to `position` in the term of `position`.
    pub fn handle_sync_announcement(&mut self, sender: Incarnation, position: LogPosition) {
        let (voters, positions) =
            (&self.applied.group.membership.voters, &mut self.announcements.positions);
        let known = positions.entry(sender).or_default();
        *known = position.max(*known);
        positions.retain(|incarnation, _| voters.contains(incarnation));
        if let Some(position) = self.find_majority_position() {
            self.learn_commit(position);
        }
    }

    /// Returns the last index that a follower can have found to be committed, as of the last read.
    pub(super) fn get_min_read_index(&self) -> u64 {
        let (raft, own_position) = (&self.node.raft, self.announcements.own_position);
        match raft.state {
            StateRole::Leader if own_position.term == raft.term => own_position.index,
            StateRole::Leader => 0,
            _ => self.announcements.min_read_index,
        }
    }

    /// Returns `None` during a change of membership, which only the leader can count.
    fn find_majority_position(&self) -> Option<LogPosition> {
        let (raft, membership) = (&self.node.raft, &self.applied.group.membership);
        let find_index = |voter: &Incarnation| {
            let position = self.announcements.positions.get(voter)?;
            (position.term == raft.term).then_some(position.index)
        };
        let mut indexes: Vec<u64> = membership.voters.iter().filter_map(find_index).collect();
        indexes.sort_unstable_by(|a, b| b.cmp(a));
        let index =
            find_index(&self.get_leader()?)?.min(*indexes.get(membership.voters.len() / 2)?);
        let mut unapplied = self.node.store().iterate_unapplied();
        let is_changing = !membership.outgoing_voters.is_empty()
            || unapplied.any(|entry| entry.entry_type == EntryType::EntryConfChangeV2);
        let is_stored = raft.raft_log.match_term(index, raft.term);
        (is_stored && !is_changing).then_some(LogPosition { term: raft.term, index })
    }
}
