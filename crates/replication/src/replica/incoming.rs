//! The handling of messages from other replicas.

use raft::{StateRole, eraftpb::MessageType};
use trackmesh_types::{Instant, NodeId};

use super::{Replica, advance_nonce};
use crate::{
    Incarnation, MAX_MEMBER_COUNT,
    message::{Body, Envelope, MAX_COUNTER, RaftMessage},
    peers::Status,
    recovery::{Proposal, get_epoch},
    refill::MAX_CHUNK_BYTES,
    topology::Hop,
};

impl Replica {
    /// Any bytes are safe.
    pub fn handle_message(&mut self, now: Instant, from: NodeId, bytes: &[u8]) {
        let Some(Envelope { sender, body }) = Envelope::decode(from, bytes) else { return };
        if from == self.consensus.get_incarnation().get_node() {
            return;
        }
        match body {
            Body::Raft(message) => self.handle_raft_message(now, sender, *message),
            Body::Relayed { leader, hops, message } => {
                self.handle_relayed(now, leader, hops, message)
            }
            Body::Commit(position) => self.consensus.learn_commit(position),
            Body::Status(status) => self.handle_status(now, sender, status),
            Body::Proposal(proposal) => self.handle_proposal(now, from, &proposal),
            Body::HistoryRequest { gap, max_bytes } => {
                let chunk = self.storage.read_history(gap, max_bytes.min(MAX_CHUNK_BYTES) as usize);
                let (term, chunk) = (self.get_term(), chunk.map(Box::new));
                self.send_body(from, Body::HistoryResponse { term, chunk });
            }
            Body::HistoryResponse { term, chunk } => {
                let chunk = chunk.filter(|_| get_epoch(term) == get_epoch(self.get_term()));
                let storage = self.storage.as_mut();
                self.refill.handle_response(now, storage, chunk.as_deref(), bytes.len());
            }
            Body::Command(command) => self.execute_command(now, &command),
            Body::PendingRetention(cycle_count) => self.accept_pending_retention(cycle_count),
        }
        self.process_output(now);
    }

    fn handle_relayed(
        &mut self,
        now: Instant,
        leader: Incarnation,
        mut hops: Vec<Hop>,
        mut message: Box<RaftMessage>,
    ) {
        let own = self.consensus.get_incarnation().get_node();
        // Each relay removes its hop, so the message cannot circle.
        let Some(index) = hops.iter().position(|hop| hop.receiver.get_node() == own) else {
            return;
        };
        if hops.len() > 2 * MAX_MEMBER_COUNT || leader.0 == 0 || leader.get_node() == own {
            return;
        }
        message.receiver = hops.remove(index).receiver;
        self.relay_message(leader, &hops, &message);
        self.handle_raft_message(now, leader, *message);
    }

    fn handle_raft_message(&mut self, now: Instant, sender: Incarnation, message: RaftMessage) {
        let standing = self.get_standing();
        if message.receiver != standing.incarnation
            || !standing.can_write
            || standing.has_diverged_from(message.term)
        {
            return;
        }
        let raft = &self.consensus.node.raft;
        let Some(converted) = message.to_raft(sender, raft.raft_log.last_index()) else { return };
        // Like a tick, this starts an election, which needs the log on the disk.
        if converted.msg_type == MessageType::MsgTimeoutNow && self.consensus.has_writes() {
            return;
        }
        if converted.msg_type == MessageType::MsgReadIndex {
            // A duplicate would let old acknowledgements confirm the reads that are queued before it.
            let context = &converted.entries[0].data;
            let last_context = self.last_read_contexts.get(&sender.get_node());
            let is_duplicate = last_context
                .is_some_and(|last| last.get(..8) == context.get(..8) && last >= context);
            if raft.state != StateRole::Leader || raft.prs().get(sender.0).is_none() || is_duplicate
            {
                return;
            }
            self.last_read_contexts.insert(sender.get_node(), context.clone());
        }
        self.transfers.record_received(now, &converted);
        self.consensus.step_message(converted, message.checkpoint);
    }

    fn handle_status(&mut self, now: Instant, sender: Incarnation, status: Status) {
        let Status { standing, promise, majority_age, deletion_limit, .. } = status;
        if standing.incarnation != sender || standing.term >= MAX_COUNTER {
            return;
        }
        if self.write_error.is_some()
            && majority_age.is_some()
            && !self.get_standing().has_diverged_from(standing.term)
        {
            self.retention.announced_expiry = self.retention.announced_expiry.max(deletion_limit);
        }
        let node = sender.get_node();
        if self.peers.record_status(now, self.consensus.get_incarnation(), status) {
            self.send_status(now, node);
        }
        if self.consensus.get_leader() == Some(sender)
            && !standing.knows_leader
            && standing.term >= self.get_term()
        {
            self.consensus.end_lease();
        }
        if let Some(age) = majority_age.filter(|_| self.consensus.get_leader() == Some(sender)) {
            let age_us = u64::try_from(age.as_micros()).unwrap_or(u64::MAX);
            let leader_majority_at = Some(Instant(now.0.saturating_sub(age_us)));
            let confirmed_at = self.peers.get_peer(node).and_then(|peer| peer.confirmed_at);
            self.majority_at = self.majority_at.max(leader_majority_at.min(confirmed_at));
        }
        if let Some((round, _)) = &mut self.recovery.round
            && promise == Some(round.proposal.round)
        {
            round.record_promise(standing);
            self.complete_round(now);
        }
    }

    fn handle_proposal(&mut self, now: Instant, from: NodeId, proposal: &Proposal) {
        self.flush_storage(now);
        if proposal.is_acceptable_to(&self.get_standing()) {
            self.make_promise(now, proposal);
            self.send_status(now, from);
        }
    }

    /// Becomes a new incarnation in the proposed term, and tries to store that term.
    fn make_promise(&mut self, now: Instant, proposal: &Proposal) {
        self.nonce = advance_nonce(self.nonce);
        let node = self.consensus.get_incarnation().get_node();
        self.consensus.restart_as(Incarnation::from_nonce(node, self.nonce), proposal.round.term);
        (self.recovery.promise, self.recovery.round) = (Some(proposal.round), None);
        self.attempt_writes(now);
    }

    /// Leads the term of the own round, if all others have promised it.
    pub(super) fn complete_round(&mut self, now: Instant) {
        self.flush_storage(now);
        let standing = self.get_standing();
        let Some((round, _)) =
            self.recovery.round.take_if(|(round, _)| round.is_complete(&standing))
        else {
            return;
        };
        self.make_promise(now, &round.proposal);
        if self.is_running() {
            let membership = round.create_membership(self.consensus.get_incarnation());
            self.consensus.lead_recovered_term(membership);
            self.deadlines.status = now;
        }
    }
}
