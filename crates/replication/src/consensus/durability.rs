//! Keeps the disk out of everything but the commit.
//!
//! An incarnation never outlives its process, so memory is its stable storage, and the Raft library
//! is told that each entry is persisted at once. Heartbeats, reads and the application of committed
//! entries thus wait for no disk. Only what counts towards a commit does: a follower's
//! acknowledgement, and the leader's own progress. To Raft both are messages that arrive late.

use raft::{
    ProgressState, StateRole,
    eraftpb::{Message, MessageType},
};

use super::{Consensus, HeldAcknowledgement};
use crate::{Incarnation, LogPosition, recovery::MAX_UNSYNCED_TERM_COUNT};

impl Consensus {
    /// Returns the position by which a recovery compares this log. It covers every entry that this
    /// replica has acknowledged, or knows to be committed.
    pub fn get_recovery_position(&self) -> LogPosition {
        let (index, term) = self.node.raft.raft_log.commit_info();
        self.writes.synced_position.max(LogPosition { term, index })
    }

    /// Returns whether this replica may vote in `term`.
    pub fn is_term_covered(&self, term: u64) -> bool {
        term <= self.writes.synced_term + MAX_UNSYNCED_TERM_COUNT
    }

    /// Passes `message` on, unless it needs a sync first.
    pub(super) fn queue_message(&mut self, message: Message) {
        match message.msg_type {
            // The candidate repeats its request.
            MessageType::MsgRequestVoteResponse if !self.is_term_covered(message.term) => {}
            MessageType::MsgAppendResponse
                if !message.reject && message.index > self.writes.get_synced_index() =>
            {
                let held = self.held_acknowledgement.take().map(|held| held.message);
                let is_newer =
                    |held: &Message| (held.term, held.index) > (message.term, message.index);
                let message = held.filter(is_newer).unwrap_or(message);
                self.held_acknowledgement =
                    Some(HeldAcknowledgement { message, has_sent_receipt: false });
            }
            // The library commits up to `index` of this message, and ignores its `commit`.
            MessageType::MsgReadIndexResp => {
                let commit = self.announcements.get_min_read_index(&self.node.raft);
                self.output.messages.push(Message { commit, ..message })
            }
            _ => self.output.messages.push(message),
        }
    }

    /// Counts the synced entries towards the commit. Call it after `WriteQueue::finish_writes`.
    pub fn confirm_writes(&mut self) {
        let (raft, synced_index) = (&mut self.node.raft, self.writes.get_synced_index());
        let (id, term) = (raft.id, raft.term);
        if raft.state == StateRole::Leader
            && raft.mut_prs().get_mut(id).is_some_and(|own| own.maybe_update(synced_index))
        {
            raft.maybe_commit();
        }
        self.held_acknowledgement.take_if(|held| held.message.term != term);
        if let Some(HeldAcknowledgement { message, .. }) = &self.held_acknowledgement {
            let index = message.index.min(synced_index);
            self.output.messages.push(Message { index, ..message.clone() });
        }
        self.held_acknowledgement.take_if(|held| held.message.index <= synced_index);
    }

    /// Returns the leader, its term and the last entry from it, if that still waits for its sync.
    pub fn take_receipt(&mut self) -> Option<(Incarnation, u64, u64)> {
        let HeldAcknowledgement { message, has_sent_receipt } =
            self.held_acknowledgement.as_mut()?;
        let is_new = !std::mem::replace(has_sent_receipt, true);
        is_new.then_some((Incarnation(message.to), message.term, message.index))
    }

    /// On a leader: goes on sending to a `follower` that has the entries up to `index` in memory.
    pub fn handle_receipt(&mut self, follower: Incarnation, index: u64) {
        let raft = &mut self.node.raft;
        let last_index = raft.raft_log.last_index();
        let Some(progress) = raft.mut_prs().get_mut(follower.0) else { return };
        if index <= progress.matched || index < progress.pending_snapshot {
            return;
        }
        if progress.state != ProgressState::Replicate {
            progress.become_replicate();
        }
        progress.ins.free_to(index);
        progress.next_idx = progress.next_idx.max(index + 1);
        if progress.next_idx <= last_index {
            raft.send_append(follower.0);
        }
    }
}
