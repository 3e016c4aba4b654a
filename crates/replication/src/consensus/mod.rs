//! One incarnation's Raft node, the writes that it waits for, and the state that it has applied.

mod applied;
mod election;

use std::{collections::VecDeque, io, sync::Arc};

use raft::{
    RawNode, ReadState, StateRole,
    eraftpb::{self, EntryType, MessageType},
};
use trackmesh_types::{NodeId, Picture};
use trackmesh_wire::{DecodeError, decode_picture};

pub use self::election::MAX_ROUND_TRIP_TICKS;
use self::{
    applied::{AppliedState, encode_with_cycle},
    election::create_node,
};
use crate::{
    Checkpoint, Entry, Incarnation, LogPosition, Membership, Payload, Storage, StoredLog,
    membership::{create_conf_state, set_membership},
    window::{LogWindow, convert_from_raft_entry, convert_to_raft_entry},
};

const MAX_PICTURES_IN_FLIGHT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotReady {
    #[error("this replica is not a leader that has applied every earlier entry")]
    NotLeader,
    #[error("the cycle is not above that of the last proposed picture")]
    CycleNotNewer,
    #[error("too many proposed pictures are not saved yet")]
    Backlog,
}

/// A checkpoint from the leader.
struct Installation {
    checkpoint: Checkpoint,
    state: AppliedState,
    /// The own entries up to this index are committed, and become history.
    committed_index: u64,
}

enum Write {
    Append { term: u64, entries: Vec<Entry> },
    Install(Box<Installation>),
}

/// What the replica has yet to pass on.
#[derive(Default)]
pub struct ConsensusOutput {
    pub messages: Vec<eraftpb::Message>,
    pub read_states: Vec<ReadState>,
    /// The pictures that were applied while this incarnation was a voter.
    pub pictures: Vec<Arc<Picture>>,
}

pub struct Consensus {
    pub node: RawNode<LogWindow>,
    pub applied: AppliedState,
    pub output: ConsensusOutput,
    /// The last entry on the disk.
    pub stored_position: LogPosition,
    /// The index of the checkpoint with which the log on the disk begins.
    pub checkpoint_index: u64,
    /// Set for good if a committed picture cannot be decoded.
    pub decode_error: Option<DecodeError>,
    /// The pictures of unapplied entries, by ascending index.
    decoded: VecDeque<(LogPosition, Arc<Picture>)>,
    writes: VecDeque<Write>,
    /// Messages that may leave only after `writes`.
    held_messages: Vec<eraftpb::Message>,
    /// The term that is on the disk or in `writes`.
    written_term: u64,
    ready_number: u64,
    /// The term whose election this replica last left to another.
    yielded_term: u64,
    /// The newest commit that a leader has announced.
    known_commit: LogPosition,
    /// A recovery that this incarnation led supersedes the memberships before this index.
    founding_index: u64,
}

impl Consensus {
    pub fn new(incarnation: Incarnation, mut log: StoredLog, members: &[NodeId]) -> Self {
        let voters = &mut log.checkpoint.group.membership.voters;
        if voters.is_empty() {
            voters.extend(members.iter().copied().map(Incarnation::first));
            voters.sort_unstable();
            voters.dedup();
        }
        let (position, group) = (log.checkpoint.position, log.checkpoint.group.clone());
        let restored = AppliedState::restore(&log.checkpoint);
        let decode_error = restored.as_ref().err().cloned();
        let applied =
            restored.unwrap_or(AppliedState { position, group, picture: None, encoding: None });
        let stored_position = log.entries.last().map_or(position, |entry| entry.position);
        let mut window = LogWindow::default();
        window.reset_to(position);
        window.append_entries(log.entries.iter().map(convert_to_raft_entry).collect());
        let term = log.term.max(stored_position.term);
        let commit = log.committed_index.clamp(position.index, stored_position.index);
        Self {
            node: create_node(incarnation, window, &applied.group.membership, term, commit),
            applied,
            output: ConsensusOutput::default(),
            stored_position,
            checkpoint_index: position.index,
            decode_error,
            decoded: VecDeque::new(),
            writes: VecDeque::new(),
            held_messages: Vec::new(),
            written_term: term,
            ready_number: 0,
            yielded_term: 0,
            known_commit: LogPosition::default(),
            founding_index: 0,
        }
    }

    /// Ends this incarnation, and continues with the same log as `incarnation` in `term`.
    ///
    /// The new node takes its whole log as stored, so `flush_writes` must succeed before it runs.
    pub fn restart_as(&mut self, incarnation: Incarnation, term: u64) {
        let (window, commit) = (self.node.store().clone(), self.node.raft.raft_log.committed);
        self.node = create_node(incarnation, window, &self.applied.group.membership, term, commit);
        self.writes.push_back(Write::Append { term, entries: Vec::new() });
        self.held_messages.clear();
        self.output = ConsensusOutput::default();
        (self.written_term, self.ready_number, self.founding_index) = (term, 0, 0);
    }

    /// Leads the current term, which every one of `membership` has promised to this replica.
    pub fn lead_recovered_term(&mut self, membership: Membership) {
        self.process_ready();
        let raft = &mut self.node.raft;
        set_membership(raft, &membership);
        // `become_candidate` increments the term.
        raft.term -= 1;
        raft.become_candidate();
        raft.become_leader();
        self.founding_index = self.propose_payload(Payload::Membership(membership)).index;
    }

    pub fn get_incarnation(&self) -> Incarnation {
        Incarnation(self.node.raft.id)
    }

    pub fn is_voter(&self) -> bool {
        self.node.raft.promotable()
    }

    /// Returns whether this is a leader that has applied the entries of all earlier terms.
    pub fn is_ready_leader(&self) -> bool {
        self.node.raft.state == StateRole::Leader
            && self.applied.position.term == self.node.raft.term
    }

    /// Returns the members by the newest membership in the log, whether committed or not.
    pub fn list_members(&self) -> Vec<NodeId> {
        let mut unapplied = self.node.store().iterate_unapplied();
        let change = unapplied.rfind(|entry| entry.entry_type == EntryType::EntryConfChangeV2);
        match change.map(|entry| convert_from_raft_entry(entry).payload) {
            Some(Payload::Membership(membership)) => membership.list_nodes(),
            _ => self.applied.group.membership.list_nodes(),
        }
    }

    pub fn has_writes(&self) -> bool {
        !self.writes.is_empty()
    }

    pub fn propose_picture(&mut self, picture: Arc<Picture>) -> Result<(), NotReady> {
        if !self.is_ready_leader() {
            return Err(NotReady::NotLeader);
        }
        self.decoded.retain(|(position, _)| position.term == self.node.raft.term);
        if self.decoded.len() >= MAX_PICTURES_IN_FLIGHT {
            return Err(NotReady::Backlog);
        }
        let base = self.decoded.back().map(|(_, base)| base).or(self.applied.picture.as_ref());
        if base.is_some_and(|base| base.cycle >= picture.cycle) {
            return Err(NotReady::CycleNotNewer);
        }
        let encoded = encode_with_cycle(&picture, base.map(Arc::as_ref));
        let position = self.propose_payload(Payload::Picture(encoded));
        self.decoded.push_back((position, picture));
        Ok(())
    }

    /// Appends to the log of a leader. `RawNode::propose` would parse a membership as protobuf.
    pub fn propose_payload(&mut self, payload: Payload) -> LogPosition {
        let raft = &mut self.node.raft;
        let position = LogPosition { term: raft.term, index: raft.raft_log.last_index() + 1 };
        if matches!(payload, Payload::Membership(_)) {
            raft.pending_conf_index = position.index;
        }
        let is_appended =
            raft.append_entry(&mut [convert_to_raft_entry(&Entry { position, payload })]);
        debug_assert!(is_appended, "the size of uncommitted entries has no limit");
        raft.bcast_append();
        position
    }

    pub fn step_message(&mut self, mut message: eraftpb::Message, checkpoint: Option<Checkpoint>) {
        let mut installation = None;
        if message.msg_type == MessageType::MsgSnapshot {
            installation = checkpoint.and_then(|checkpoint| self.prepare_installation(checkpoint));
            let Some(Installation { checkpoint, .. }) = &installation else { return };
            let metadata = message.mut_snapshot().mut_metadata();
            (metadata.term, metadata.index) = (checkpoint.position.term, checkpoint.position.index);
            let own = self.get_incarnation();
            metadata.set_conf_state(create_conf_state(&checkpoint.group.membership, own));
        }
        // An error means that the sender is not a member, and the message is dropped.
        let _ = self.node.step(message);
        self.learn_commit(self.known_commit);
        self.yield_to_pre_candidate();
        if let Some(installation) = installation.filter(|_| self.node.snap().is_some()) {
            self.node.mut_store().reset_to(installation.checkpoint.position);
            self.writes.push_back(Write::Install(Box::new(installation)));
        }
    }

    /// Commits up to `position`, now or when that entry arrives. A term and an index name one
    /// entry and its predecessors on every replica, so the sender does not matter.
    pub fn learn_commit(&mut self, position: LogPosition) {
        self.known_commit = self.known_commit.max(position);
        let raft = &mut self.node.raft;
        if raft.state == StateRole::Follower && position.term > 0 {
            raft.raft_log.maybe_commit(position.index, position.term);
        }
    }

    fn prepare_installation(&self, checkpoint: Checkpoint) -> Option<Installation> {
        let state = AppliedState::restore(&checkpoint).ok()?;
        let log = &self.node.raft.raft_log;
        let is_committed = |&index: &u64| {
            checkpoint.group.find_term(index).is_some_and(|term| log.match_term(index, term))
        };
        let mut unconfirmed = log.committed + 1..=log.last_index().min(checkpoint.position.index);
        let committed_index = unconfirmed.rfind(is_committed).unwrap_or(log.committed);
        Some(Installation { checkpoint, state, committed_index })
    }

    /// Takes the output of the Raft node. Must follow every input to it.
    pub fn process_ready(&mut self) {
        while self.node.has_ready() && self.decode_error.is_none() {
            let mut ready = self.node.ready();
            self.ready_number = ready.number();
            self.output.messages.append(&mut ready.take_messages());
            self.output.read_states.append(&mut ready.take_read_states());
            self.held_messages.append(&mut ready.take_persisted_messages());
            // A vote is not stored, because a restart ends the incarnation that cast it.
            let (term, entries) = (self.node.raft.term, ready.take_entries());
            if !entries.is_empty() || term != self.written_term {
                let entries = entries.iter().map(convert_from_raft_entry).collect();
                self.writes.push_back(Write::Append { term, entries });
                self.written_term = term;
            }
            self.node.mut_store().append_entries(entries);
            let committed_entries = ready.take_committed_entries();
            self.node.advance_append_async(ready);
            for entry in committed_entries.iter().map(convert_from_raft_entry) {
                if let Err(error) = self.apply_entry(&entry) {
                    self.decode_error = Some(error);
                    return self.step_down();
                }
            }
            if self.writes.is_empty() {
                self.confirm_writes();
            }
        }
    }

    fn apply_entry(&mut self, entry: &Entry) -> Result<(), DecodeError> {
        if let Some(encoded) = entry.get_picture() {
            let cached = self.decoded.iter().find(|(position, _)| *position == entry.position);
            let picture = match cached {
                Some((_, picture)) => Arc::clone(picture),
                None => Arc::new(decode_picture(&encoded.bytes, self.applied.picture.as_deref())?),
            };
            if self.is_voter() {
                self.output.pictures.push(Arc::clone(&picture));
            }
            self.applied.picture = Some(picture);
            self.applied.encoding = Some(encoded.clone());
        }
        let index = entry.position.index;
        self.decoded.retain(|(position, _)| position.index > index);
        self.applied.position = entry.position;
        self.applied.group.apply_entry(entry);
        self.node.advance_apply_to(index);
        self.node.mut_store().mark_applied(index);
        if let Payload::Membership(membership) = &entry.payload
            && index > self.founding_index
        {
            set_membership(&mut self.node.raft, membership);
        }
        Ok(())
    }

    /// Decodes the next picture while its acknowledgement travels, so that its commit is instant.
    pub fn decode_next_entry(&mut self) {
        if !self.decoded.is_empty() || self.has_writes() {
            return;
        }
        let entry = self.node.store().iterate_unapplied().next().map(convert_from_raft_entry);
        if let Some(Entry { position, payload: Payload::Picture(encoded) }) = entry
            && let Ok(picture) = decode_picture(&encoded.bytes, self.applied.picture.as_deref())
        {
            self.decoded.push_back((position, Arc::new(picture)));
        }
    }

    /// Performs the pending writes in order. After an error, the next call resumes them.
    pub fn flush_writes(&mut self, storage: &mut dyn Storage) -> io::Result<()> {
        while let Some(write) = self.writes.front() {
            match write {
                Write::Append { term, entries } => {
                    storage.append_entries(*term, entries)?;
                    let last_position = entries.last().map(|entry| entry.position);
                    tracing::debug!(term, ?last_position, "synced the log");
                    self.stored_position = last_position.unwrap_or(self.stored_position);
                }
                Write::Install(installation) => {
                    storage.mark_committed(installation.committed_index);
                    storage.install_checkpoint(&installation.checkpoint)?;
                }
            }
            if let Some(Write::Install(installation)) = self.writes.pop_front() {
                self.applied = installation.state;
                self.stored_position = self.applied.position;
                self.checkpoint_index = self.applied.position.index;
                self.decoded.clear();
            }
        }
        self.confirm_writes();
        Ok(())
    }

    fn confirm_writes(&mut self) {
        self.node.on_persist_ready(self.ready_number);
        self.node.advance_apply_to(self.applied.position.index);
        self.output.messages.append(&mut self.held_messages);
    }
}
