//! The sending of messages to other replicas.

use std::time::Duration;

use raft::{
    StateRole,
    eraftpb::{Message, MessageType},
};
use trackmesh_types::{Instant, NodeId};

use super::{RETRY_TICKS, Replica, ReplicaEvent};
use crate::{
    Incarnation, LogPosition,
    message::{Body, Envelope, RaftMessage},
};

const MIN_LIFETIME: Duration = Duration::from_secs(1);

impl Replica {
    pub(super) fn send_raft_messages(&mut self, now: Instant, messages: Vec<Message>) {
        for message in &messages {
            if !self.transfers.is_redundant(now, message) {
                self.send_raft_message(now, message);
            }
        }
    }

    fn send_raft_message(&mut self, now: Instant, message: &Message) {
        let is_snapshot = message.msg_type == MessageType::MsgSnapshot;
        let checkpoint = is_snapshot.then(|| self.consensus.applied.create_checkpoint());
        let Some(converted) = RaftMessage::from_raft(message, checkpoint) else { return };
        let to = converted.receiver.get_node();
        let bytes = self.encode_body(Body::Raft(converted.into()));
        let timeout = self.compute_timeout(bytes.len());
        let lifetime = self.transfers.record_sent(now, message, bytes.len(), timeout);
        self.send_bytes(to, bytes, lifetime);
    }

    /// Tells all followers of a commit at once, also those whose copy is still on its way.
    pub(super) fn announce_commit(&mut self) {
        let raft = &self.consensus.node.raft;
        if raft.state != StateRole::Leader || raft.raft_log.committed <= self.announced_commit {
            return;
        }
        let (index, term) = raft.raft_log.commit_info();
        let ids = raft.prs().iter().map(|(&id, _)| id).filter(|&id| id != raft.id);
        let mut nodes: Vec<NodeId> = ids.map(|id| Incarnation(id).get_node()).collect();
        nodes.sort_unstable();
        nodes.dedup();
        self.announced_commit = index;
        for node in nodes {
            self.send_body(node, Body::Commit(LogPosition { term, index }));
        }
    }

    pub(super) fn send_body(&mut self, to: NodeId, body: Body) {
        let is_bulk = matches!(body, Body::HistoryResponse { chunk: Some(_), .. });
        let bytes = self.encode_body(body);
        if is_bulk {
            let lifetime = self.refill.get_request_timeout();
            self.events.push_back(ReplicaEvent::Send { to, bytes, is_bulk, lifetime });
        } else {
            let lifetime = self.compute_timeout(bytes.len());
            self.send_bytes(to, bytes, lifetime);
        }
    }

    fn send_bytes(&mut self, to: NodeId, bytes: Vec<u8>, lifetime: Duration) {
        let lifetime = lifetime.max(MIN_LIFETIME);
        self.events.push_back(ReplicaEvent::Send { to, bytes, is_bulk: false, lifetime });
    }

    fn encode_body(&self, body: Body) -> Vec<u8> {
        Envelope { sender: self.consensus.get_incarnation(), body }.encode()
    }

    fn compute_timeout(&self, byte_count: usize) -> Duration {
        self.transfers.compute_timeout(byte_count, self.peers.tick * RETRY_TICKS)
    }
}
