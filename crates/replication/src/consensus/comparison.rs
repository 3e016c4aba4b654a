//! What other replicas need of the log to compare it with theirs, or to copy it.

use raft::{
    GetEntriesContext, Storage,
    eraftpb::{Message, MessageType},
};

use super::Consensus;
use crate::{Incarnation, Lineage, LogPosition, lineage::list_term_starts};

impl Consensus {
    pub fn compute_lineage(&self) -> Lineage {
        let unapplied = (self.node.store().iterate_unapplied())
            .map(|entry| LogPosition { term: entry.term, index: entry.index });
        Lineage {
            term_starts: list_term_starts(&self.applied.group.term_starts, unapplied),
            last_index: self.node.raft.raft_log.last_index(),
            committed_index: self.applied.position.index,
            newest_cycle: self.applied.picture.as_ref().map(|picture| picture.cycle),
        }
    }

    /// Returns an append of all entries after `index`, or a snapshot if some have left the memory.
    pub fn create_log_copy(&self, index: u64) -> Message {
        let (raft, window) = (&self.node.raft, self.node.store());
        let mut message =
            Message { msg_type: MessageType::MsgSnapshot, term: raft.term, ..Default::default() };
        let end_index = raft.raft_log.last_index() + 1;
        if let Ok(log_term) = window.term(index)
            && let Ok(entries) =
                window.entries(index + 1, end_index, None, GetEntriesContext::empty(false))
        {
            (message.msg_type, message.entries) = (MessageType::MsgAppend, entries.into());
            (message.index, message.log_term) = (index, log_term);
            message.commit = raft.raft_log.committed;
        }
        message
    }

    /// Returns whether the log has no membership yet, and the configuration only this replica.
    pub fn is_alone_by_default(&self) -> bool {
        let own = self.get_incarnation().get_node();
        self.applied.group.membership.voters == [Incarnation::first(own)]
            && self.list_members() == [own]
    }
}
