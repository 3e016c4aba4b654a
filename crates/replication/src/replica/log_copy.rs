//! Copies the best log from a replica that cannot lead, as on a read-only disk, to one that can.
//!
//! The copy is an append or a snapshot, with a context that no leader sets. A better log has every
//! saved entry of a worse one, and the receiver becomes a new incarnation, so that no leader relies
//! on the entries that the copy replaces.

use std::time::Duration;

use raft::eraftpb::{Message, MessageType};
use trackmesh_types::Instant;

use super::{Replica, rounds::CopyRequest};
use crate::{
    Checkpoint, Incarnation, LogPosition, applied::AppliedState, message::Body, recovery::Obstacle,
};

const MAX_REQUEST_INTERVAL: Duration = Duration::from_secs(30);

pub(super) fn is_log_copy(message: &Message) -> bool {
    matches!(message.msg_type, MessageType::MsgAppend | MessageType::MsgSnapshot)
        && !message.context.is_empty()
}

fn encode_context(position: LogPosition) -> Vec<u8> {
    [position.term, position.index].map(u64::to_be_bytes).concat()
}

impl Replica {
    /// Doubles the interval of the requests, because a snapshot can take long on a radio.
    pub(super) fn request_log_copy(&mut self, now: Instant) {
        let Some(Obstacle::LogCopy(node)) = self.recovery.obstacle else { return };
        let Some(source) = self.peers.get_peer(node).map(|peer| peer.status.standing.incarnation)
        else {
            return;
        };
        let position = self.consensus.get_recovery_position();
        let previous = self.recovery.copy_request.filter(|request| request.position == position);
        if previous.is_some_and(|request| now < request.retry_at)
            || self.borrow_recovery().is_election_preferred(now)
        {
            return;
        }
        let first_sent_at = previous.map_or(now, |request| request.first_sent_at);
        let interval =
            (now - first_sent_at).clamp(self.peers.get_retry_interval(), MAX_REQUEST_INTERVAL);
        self.recovery.copy_request =
            Some(CopyRequest { position, first_sent_at, retry_at: now + interval });
        let committed_index = self.consensus.node.raft.raft_log.committed;
        self.borrow_sender()
            .send_body(node, Body::LogRequest { source, position, committed_index });
    }

    pub(super) fn send_log_copy(
        &mut self,
        to: Incarnation,
        position: LogPosition,
        after_index: u64,
    ) {
        if self.consensus.decode_error.is_none() && self.get_leader().is_none() {
            let (to, context) = (to.0, encode_context(position).into());
            let message = Message { to, context, ..self.consensus.create_log_copy(after_index) };
            self.consensus.output.messages.push(message);
        }
    }

    pub(super) fn accept_log_copy(
        &mut self,
        now: Instant,
        message: Message,
        snapshot: Option<(Checkpoint, AppliedState)>,
    ) {
        let (standing, source) = (self.get_standing(), Incarnation(message.from).get_node());
        if self.recovery.obstacle != Some(Obstacle::LogCopy(source))
            || standing.knows_leader
            || message.context != encode_context(standing.position)
        {
            return;
        }
        let term = message.term.max(standing.term);
        self.consensus.step_message(Message { term, ..message }, snapshot);
        self.consensus.process_ready();
        self.borrow_recovery().renew_incarnation(now, term);
        self.deadlines.status = now;
    }
}
