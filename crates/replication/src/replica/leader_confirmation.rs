//! Keeps a blank replica from taking the log of a deposed leader.
//!
//! With its first stored entry, a replica counts as intact in a recovery, and no start reads its
//! unreadable log again. So that entry must come from a leader that has every saved entry of the lost
//! log. The answer to a ReadIndex request of this incarnation proves that: a majority of the voters
//! was still in the leader's term after the log was lost. Until then the replica stores nothing, so
//! it is still blank after a restart.

use raft::eraftpb::{Entry, Message, MessageType};
use trackmesh_types::Instant;

use super::Replica;
use crate::{Incarnation, message::RaftMessage};

impl Replica {
    /// Returns false if this replica is blank, and `message` is from a leader that is not confirmed.
    pub(super) fn check_leader_confirmation(&mut self, message: &Message) -> bool {
        use MessageType::{MsgAppend, MsgHeartbeat, MsgReadIndexResp, MsgSnapshot};
        let (standing, state) = (self.get_standing(), &mut self.leader_confirmation);
        let own = standing.incarnation;
        if self.recovery.promise.is_some() {
            state.promised_incarnation = Some(own);
        }
        !standing.is_blank
            || !matches!(message.msg_type, MsgAppend | MsgHeartbeat | MsgReadIndexResp | MsgSnapshot)
            // A recovery has compared the logs or was forced, and needs this voter to commit.
            || state.promised_incarnation == Some(own)
            || state.confirmed == Some((own, Incarnation(message.from), message.term))
    }

    /// Takes a `message` of `kind` for which `check_leader_confirmation` has returned false.
    pub(super) fn handle_unconfirmed_message(
        &mut self,
        now: Instant,
        leader: Incarnation,
        kind: MessageType,
        message: RaftMessage,
    ) {
        let state = &mut self.leader_confirmation;
        match kind {
            MessageType::MsgReadIndexResp => {
                state.confirmed = Some((message.receiver, leader, message.term));
                if let Some((sender, deferred)) = state.deferred_message.take() {
                    self.handle_raft_message(now, sender, deferred, None);
                }
            }
            MessageType::MsgHeartbeat => self.request_confirmation(now, leader),
            _ => {
                state.deferred_message = Some((leader, message));
                self.request_confirmation(now, leader);
            }
        }
    }

    fn request_confirmation(&mut self, now: Instant, leader: Incarnation) {
        if now < self.leader_confirmation.retry_at {
            return;
        }
        self.leader_confirmation.retry_at = now + self.peers.get_retry_interval();
        let from = self.consensus.get_incarnation().0;
        let context = [from, self.reads.allocate_round()].map(u64::to_be_bytes).concat();
        self.consensus.output.messages.push(Message {
            msg_type: MessageType::MsgReadIndex,
            from,
            to: leader.0,
            entries: vec![Entry { data: context.into(), ..Default::default() }].into(),
            ..Default::default()
        });
    }
}
