//! The handling of messages from other replicas.

use raft::{StateRole, eraftpb::MessageType};
use trackmesh_types::{Instant, NodeId};
use trackmesh_wire::messages::slow_links::decode_slow_links;

use super::{Replica, log_copy::is_log_copy};
use crate::{
    Incarnation, MAX_MEMBER_COUNT,
    applied::AppliedState,
    chunks::Chunk,
    codec::CodecTask,
    disk::Task,
    limits::MAX_COUNTER,
    message::{Body, Envelope, RaftMessage},
    peers::Status,
    refill::MAX_CHUNK_BYTES,
    topology::Hop,
};

impl Replica {
    /// Returns the other replicas that this one has lately heard, of any epoch and membership. While
    /// two epochs save, it omits those of the other, with which the mesh exchanges only statuses.
    pub fn list_heard_nodes(&self, now: Instant) -> Vec<NodeId> {
        let has_conflict = self.find_conflicting_epoch(now).is_some();
        let foreign_peers = self.foreign_peers.iterate_heard(now);
        let foreign_peers = foreign_peers.filter(|peer| !(has_conflict && peer.status.is_saving));
        let peers = self.peers.iterate_heard(now).chain(foreign_peers);
        peers.map(|peer| peer.status.standing.get_node()).collect()
    }

    /// Any bytes are safe.
    pub fn handle_message(&mut self, now: Instant, from: NodeId, bytes: &[u8]) {
        if let Some(envelope) = Envelope::decode(from, bytes)
            && from != self.consensus.get_incarnation().get_node()
        {
            self.handle_envelope(now, envelope, bytes.len());
            self.process_output(now);
        }
    }

    fn handle_envelope(&mut self, now: Instant, envelope: Envelope, byte_count: usize) {
        let Envelope { epoch, sender, mut body } = envelope;
        let from = sender.get_node();
        if let Body::Status(status) = &mut body {
            status.epoch = epoch;
        }
        if epoch != self.get_epoch() {
            if let Body::Status(status) = body {
                self.handle_foreign_status(now, sender, status);
            }
            return;
        }
        match body {
            Body::Raft(message) => self.handle_raft_message(now, sender, *message, None),
            Body::Relayed { leader, hops, message } => {
                self.handle_relayed(now, leader, hops, message)
            }
            Body::Commit(position) => self.consensus.learn_commit(position),
            Body::Synced(position) => self.consensus.handle_sync_announcement(sender, position),
            Body::Receipt { term, index } => self.handle_receipt(sender, term, index),
            Body::Status(status) => self.handle_status(now, sender, status),
            Body::SlowLinks(bytes) => {
                let links = decode_slow_links(&bytes).unwrap_or_default();
                self.transfers.throughput.record_report(now, links);
            }
            Body::LinkProbe { sent_at, .. } => {
                self.borrow_sender().send_body(from, Body::LinkProbeReply { sent_at })
            }
            Body::LinkProbeReply { sent_at } => self.handle_probe_reply(now, from, sent_at),
            Body::Proposal(proposal) => {
                if self.borrow_recovery().handle_proposal(now, &proposal) {
                    self.send_status(now, from);
                }
            }
            Body::HistoryRequest { gap, max_bytes } => {
                let max_bytes = max_bytes.min(MAX_CHUNK_BYTES) as usize;
                self.disk.push_task(Task::ReadHistory { requester: from, gap, max_bytes });
            }
            Body::HistoryResponse { chunk } => {
                match chunk.filter(|_| self.find_relation(sender).is_same_history()) {
                    Some(chunk) => {
                        self.refill.wait_for_disk();
                        self.disk.push_task(Task::WriteHistory { chunk, byte_count });
                    }
                    None => self.refill.handle_refusal(now, from, byte_count),
                }
            }
            Body::Chunk(chunk) => self.handle_chunk(now, from, chunk),
            Body::ChunkAcknowledgement { message_id, chunk_count } => {
                self.chunks.handle_acknowledgement(from, message_id, chunk_count)
            }
            Body::Command { command, term, status_sent_at } => {
                // The network can deliver a copy of a finished command after a later command.
                let is_current = term == self.get_term()
                    && self.last_command.as_ref().is_none_or(|(_, at)| *at < status_sent_at);
                if is_current && self.find_relation(sender).is_same_history() {
                    self.execute_command(now, sender.get_node(), &command);
                }
            }
            Body::LogRequest { source, position, committed_index } => {
                if source == self.consensus.get_incarnation() {
                    self.send_log_copy(sender, position, committed_index);
                }
            }
        }
    }

    fn handle_chunk(&mut self, now: Instant, from: NodeId, chunk: Chunk) {
        let message_id = chunk.message_id;
        let Some((chunk_count, bytes)) = self.chunks.add_chunk(now, from, chunk) else { return };
        let Some(bytes) = bytes else {
            self.refill.extend_request_timeout(now);
            return self
                .borrow_sender()
                .send_body(from, Body::ChunkAcknowledgement { message_id, chunk_count });
        };
        if let Some(envelope) = Envelope::decode(from, &bytes)
            && !matches!(envelope.body, Body::Chunk(_))
        {
            self.handle_envelope(now, envelope, bytes.len());
        }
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
        self.borrow_sender().relay_message(leader, &hops, &message);
        self.handle_raft_message(now, leader, *message, None);
    }

    /// A snapshot comes here twice, the second time with the `state` that its checkpoint holds.
    pub(super) fn handle_raft_message(
        &mut self,
        now: Instant,
        sender: Incarnation,
        message: RaftMessage,
        state: Option<AppliedState>,
    ) {
        let standing = self.get_standing();
        if message.receiver != standing.incarnation || !standing.can_write {
            return;
        }
        let last_index = self.consensus.node.raft.raft_log.last_index();
        let Some(converted) = message.to_raft(sender, last_index) else { return };
        if !is_log_copy(&converted) && !self.check_leader_confirmation(&converted) {
            return self.handle_unconfirmed_message(now, sender, converted.msg_type, message);
        }
        if !is_log_copy(&converted) && !self.admit_message(sender, converted.msg_type, message.term)
        {
            return;
        }
        // A replica that has stepped down refuses a handover: its link may still be degraded.
        if converted.msg_type == MessageType::MsgTimeoutNow
            && (!self.consensus.is_term_covered(message.term + 1)
                || self.transfers.delivery_timer.is_link_suspect())
        {
            return;
        }
        if converted.msg_type == MessageType::MsgSnapshot && state.is_none() {
            if !std::mem::replace(&mut self.is_restoring, true) {
                self.consensus.codec_tasks.push_back(CodecTask::Restore { sender, message });
            }
            return;
        }
        if is_log_copy(&converted) {
            return self.accept_log_copy(now, converted, message.checkpoint.zip(state));
        }
        let raft = &self.consensus.node.raft;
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
        self.consensus.step_message(converted, message.checkpoint.zip(state));
    }

    fn handle_receipt(&mut self, sender: Incarnation, term: u64, index: u64) {
        let raft = &self.consensus.node.raft;
        if raft.state == StateRole::Leader
            && raft.term == term
            && index <= raft.raft_log.last_index()
        {
            self.transfers.record_receipt(sender.0, index);
            self.consensus.handle_receipt(sender, index);
        }
    }

    fn handle_status(&mut self, now: Instant, sender: Incarnation, mut status: Status) {
        let Status { standing, promise, majority_age, deletion_limit, is_term_synced, .. } = status;
        if standing.incarnation != sender || standing.term >= MAX_COUNTER {
            return;
        }
        self.request_sample(&status);
        self.check_replacement(now, &status);
        let is_same_history = self.compute_relation(&status).is_same_history();
        if is_same_history {
            let own_cycle = self.consensus.applied.picture.as_ref().map(|picture| picture.cycle);
            self.peers.record_lag(now, &status, own_cycle);
        }
        if !is_same_history {
            (status.settings, status.pending_limit) = (None, None);
        } else if self.write_error.is_some() && majority_age.is_some() {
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
            self.yield_to_unsuspected_voters(now);
        }
        if let Some(age) = majority_age.filter(|_| self.consensus.get_leader() == Some(sender)) {
            let age_us = u64::try_from(age.as_micros()).unwrap_or(u64::MAX);
            let leader_majority_at = Some(Instant(now.0.saturating_sub(age_us)));
            let confirmed_at = self.peers.get_peer(node).and_then(|peer| peer.confirmed_at);
            self.majority_at = self.majority_at.max(leader_majority_at.min(confirmed_at));
        }
        self.reconcile_pending_retention(now, node);
        if let Some(round) = promise {
            self.borrow_recovery().handle_promise(now, round, standing, is_term_synced);
        }
    }
}
