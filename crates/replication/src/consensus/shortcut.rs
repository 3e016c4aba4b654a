//! Lets a follower count the syncs of an entry itself, one hop before the leader announces its commit.
//!
//! An entry is committed once a majority has synced it in its own term, whoever counts them. A
//! follower counts only up to what the leader has announced as synced, so the leader knows the last
//! entry that a client can have had, and confirms no read below it.

use std::collections::BTreeMap;

use raft::{Raft, RawNode, StateRole, eraftpb::EntryType};

use super::election::find_leader;
use crate::{Incarnation, LogPosition, Membership, window::LogWindow};

#[derive(Default)]
pub(super) struct SyncAnnouncements {
    /// The newest of each voter, also of this replica.
    positions: BTreeMap<Incarnation, LogPosition>,
    own_position: LogPosition,
    /// From the last answer of a leader to a read.
    pub min_read_index: u64,
}

impl SyncAnnouncements {
    /// Returns the position of the synced entry `index`, if it is news to the other voters.
    pub fn advance_own_position(
        &mut self,
        raft: &Raft<LogWindow>,
        index: u64,
    ) -> Option<LogPosition> {
        let position = LogPosition { term: raft.term, index };
        if index <= raft.raft_log.committed
            || position <= self.own_position
            || !raft.raft_log.match_term(index, raft.term)
        {
            return None;
        }
        self.own_position = position;
        Some(position)
    }

    pub fn record_position(
        &mut self,
        voters: &[Incarnation],
        sender: Incarnation,
        position: LogPosition,
    ) {
        let known = self.positions.entry(sender).or_default();
        *known = position.max(*known);
        self.positions.retain(|incarnation, _| voters.contains(incarnation));
    }

    /// Returns the last index that a follower can have found to be committed, as of the last read.
    pub fn get_min_read_index(&self, raft: &Raft<LogWindow>) -> u64 {
        let own_position = self.own_position;
        match raft.state {
            StateRole::Leader if own_position.term == raft.term => own_position.index,
            StateRole::Leader => 0,
            _ => self.min_read_index,
        }
    }

    /// Returns `None` during a change of membership, which only the leader can count.
    pub fn find_majority_position(
        &self,
        node: &RawNode<LogWindow>,
        membership: &Membership,
    ) -> Option<LogPosition> {
        let raft = &node.raft;
        let find_index = |voter: &Incarnation| {
            let position = self.positions.get(voter)?;
            (position.term == raft.term).then_some(position.index)
        };
        let mut indexes: Vec<u64> = membership.voters.iter().filter_map(find_index).collect();
        indexes.sort_unstable_by(|a, b| b.cmp(a));
        let index =
            find_index(&find_leader(raft)?)?.min(*indexes.get(membership.voters.len() / 2)?);
        let mut unapplied = node.store().iterate_unapplied();
        let is_changing = !membership.outgoing_voters.is_empty()
            || unapplied.any(|entry| entry.entry_type == EntryType::EntryConfChangeV2);
        let is_stored = raft.raft_log.match_term(index, raft.term);
        (is_stored && !is_changing).then_some(LogPosition { term: raft.term, index })
    }
}
