//! The messages between replicas. `trackmesh_wire::messages::replicas` has their encoding.
//!
//! The protobuf types of the Raft library never parse network input (RUSTSEC-2024-0437).

use bytes::Bytes;
use raft::eraftpb::{self, MessageType};
use trackmesh_types::{EpochId, Instant, NodeId};
use trackmesh_wire::{
    impl_wire_form,
    messages::{positional::PositionalMessage, replicas as wire, wire_form::WireForm},
};

use crate::{
    Checkpoint, Command, Entry, HistoryChunk, HistoryGap, Incarnation, LogPosition, Payload,
    chunks::Chunk,
    limits::MAX_COUNTER,
    peers::Status,
    recovery::Proposal,
    topology::Hop,
    window::{convert_from_raft_entry, convert_to_raft_entry},
};

/// The Raft messages that cross the network. `RaftMessage::kind` indexes this list.
const RAFT_KINDS: [MessageType; 12] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgSnapshot,
    MessageType::MsgReadIndex,
    MessageType::MsgReadIndexResp,
    MessageType::MsgTimeoutNow,
];

#[derive(Debug)]
pub struct Envelope {
    /// The epoch that the sender pins.
    pub epoch: EpochId,
    pub sender: Incarnation,
    pub body: Body,
}

#[derive(Debug)]
pub enum Body {
    Raft(Box<RaftMessage>),
    /// An append from `leader` for the receivers of `hops`, each of which passes it to its children.
    Relayed {
        leader: Incarnation,
        hops: Vec<Hop>,
        message: Box<RaftMessage>,
    },
    /// The entry at this position is committed.
    Commit(LogPosition),
    /// The sender has the entries up to `index` from the leader of `term`, but has not synced them.
    Receipt {
        term: u64,
        index: u64,
    },
    Status(Status),
    Proposal(Proposal),
    HistoryRequest {
        gap: HistoryGap,
        max_bytes: u32,
    },
    HistoryResponse {
        chunk: Option<Box<HistoryChunk>>,
    },
    /// `term` and `status_sent_at` are those of the leader's last status before the command.
    Command {
        command: Command,
        term: u64,
        status_sent_at: Instant,
    },
    /// A part of an encoded `Envelope`.
    Chunk(Chunk),
    ChunkAcknowledgement {
        message_id: u64,
        chunk_count: usize,
    },
    /// The sender has synced the entries up to this position, while it was in the term of it.
    Synced(LogPosition),
    /// Asks `source` for its entries after `committed_index`. The sender's log ends at `position`.
    LogRequest {
        source: Incarnation,
        position: LogPosition,
        committed_index: u64,
    },
    /// An output of `encode_slow_links`. It follows a leader's status, unless the list is empty.
    SlowLinks(Vec<u8>),
    /// As long as an entry. The receiver returns `sent_at` in a `LinkProbeReply`.
    LinkProbe {
        sent_at: Instant,
        padding: Bytes,
    },
    LinkProbeReply {
        sent_at: Instant,
    },
}

impl_wire_form!(struct Envelope => wire::Envelope { epoch, sender, body });
impl_wire_form!(enum Body => wire::Body {
    Raft(value), Relayed { leader, hops, message }, Commit(value), Receipt { term, index },
    Status(value), Proposal(value), HistoryRequest { gap, max_bytes }, HistoryResponse { chunk },
    Command { command, term, status_sent_at }, Chunk(value),
    ChunkAcknowledgement { message_id, chunk_count }, Synced(value),
    LogRequest { source, position, committed_index }, SlowLinks(value),
    LinkProbe { sent_at, padding }, LinkProbeReply { sent_at },
});
impl_wire_form!(struct RaftMessage => wire::RaftMessage {
    receiver, term, kind, position, commit, reject_hint, context, entries, checkpoint,
});

impl Envelope {
    pub fn encode(&self) -> Vec<u8> {
        match &self.body {
            Body::Status(status) => self.to_wire().encode(&status.extension),
            _ => self.to_wire().encode(&Default::default()),
        }
    }

    pub fn decode(from: NodeId, bytes: &[u8]) -> Option<Self> {
        let (envelope, extension) = wire::Envelope::decode(bytes).ok()?;
        let mut envelope = Self::from_wire(envelope);
        if let Body::Status(status) = &mut envelope.body {
            status.extension = extension;
        }
        (envelope.sender.get_node() == from && envelope.sender.0 != 0).then_some(envelope)
    }
}

/// The fields of `eraftpb::Message` that this crate uses.
#[derive(Clone, Debug)]
pub struct RaftMessage {
    pub receiver: Incarnation,
    pub term: u64,
    kind: u8,
    /// In an append, the entry before `entries`.
    position: LogPosition,
    commit: LogPosition,
    reject_hint: Option<u64>,
    /// Identifies a round of ReadIndex, or marks the election of a handover.
    context: Bytes,
    entries: Vec<Entry>,
    pub checkpoint: Option<Checkpoint>,
}

impl RaftMessage {
    pub fn from_raft(message: &eraftpb::Message, checkpoint: Option<Checkpoint>) -> Option<Self> {
        let kind = RAFT_KINDS.iter().position(|&kind| kind == message.msg_type)? as u8;
        let (context, entries) = if is_read(message.msg_type) {
            (message.entries.first()?.data.clone(), Vec::new())
        } else {
            (message.context.clone(), message.entries.iter().map(convert_from_raft_entry).collect())
        };
        Some(Self {
            receiver: Incarnation(message.to),
            term: message.term,
            kind,
            position: LogPosition { term: message.log_term, index: message.index },
            commit: LogPosition { term: message.commit_term, index: message.commit },
            reject_hint: message.reject.then_some(message.reject_hint),
            context,
            entries,
            checkpoint,
        })
    }

    /// Returns `None` if the message breaks an invariant that the Raft library asserts.
    pub fn to_raft(&self, sender: Incarnation, last_index: u64) -> Option<eraftpb::Message> {
        let msg_type = *RAFT_KINDS.get(usize::from(self.kind))?;
        if !self.is_valid(msg_type, last_index) {
            return None;
        }
        let mut message = eraftpb::Message {
            msg_type,
            from: sender.0,
            to: self.receiver.0,
            term: self.term,
            log_term: self.position.term,
            index: self.position.index,
            commit_term: self.commit.term,
            commit: self.commit.index,
            reject: self.reject_hint.is_some(),
            reject_hint: self.reject_hint.unwrap_or(0),
            ..Default::default()
        };
        if is_read(msg_type) {
            let entry = eraftpb::Entry { data: self.context.clone(), ..Default::default() };
            message.entries.push(entry);
        } else {
            message.context = self.context.clone();
            message.entries = self.entries.iter().map(convert_to_raft_entry).collect();
        }
        Some(message)
    }

    fn is_valid(&self, kind: MessageType, last_index: u64) -> bool {
        let is_valid_for_kind = match kind {
            MessageType::MsgAppend => self.has_valid_entries(),
            MessageType::MsgAppendResponse => self.position.index <= last_index,
            MessageType::MsgHeartbeat => self.commit.index <= last_index,
            MessageType::MsgSnapshot => self.checkpoint.as_ref().is_some_and(|checkpoint| {
                (1..MAX_COUNTER).contains(&checkpoint.position.index)
                    && (1..=self.term).contains(&checkpoint.position.term)
                    && checkpoint.group.membership.is_valid()
            }),
            _ => true,
        };
        is_valid_for_kind
            && (self.term == 0) == (kind == MessageType::MsgReadIndex)
            && self.term.max(self.position.index).max(self.reject_hint.unwrap_or(0)) < MAX_COUNTER
    }

    fn has_valid_entries(&self) -> bool {
        let mut previous = self.position;
        let is_successor = |entry: &Entry| {
            let LogPosition { term, index } = std::mem::replace(&mut previous, entry.position);
            Some(entry.position.index) == index.checked_add(1)
                && (term.max(1)..=self.term).contains(&entry.position.term)
                && !matches!(&entry.payload, Payload::Membership(members) if !members.is_valid())
        };
        (self.position.term == 0) == (self.position.index == 0)
            && self.entries.iter().all(is_successor)
    }
}

fn is_read(kind: MessageType) -> bool {
    matches!(kind, MessageType::MsgReadIndex | MessageType::MsgReadIndexResp)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_messages_of_protocol_1_keep_their_bytes() {
        for bytes in trackmesh_wire::list_protocol_fixtures("replica") {
            let envelope = Envelope::from_wire(wire::Envelope::decode(&bytes).unwrap().0);
            assert_eq!(envelope.encode(), bytes, "{envelope:?}");
        }
    }
}
