//! One incarnation's Raft node, the writes that it waits for, and the state that it has applied.

mod comparison;
mod durability;
mod election;
mod pending_pictures;
mod pictures;
mod shortcut;

use std::{collections::VecDeque, sync::Arc};

use raft::{
    RawNode, ReadState, StateRole,
    eraftpb::{self, EntryType, MessageType},
};
use trackmesh_types::{EpochId, NodeId, Picture};
use trackmesh_wire::DecodeError;

pub use self::{election::MAX_ROUND_TRIP_TICKS, pending_pictures::NotReady};
use self::{election::create_node, pending_pictures::PendingPictures, shortcut::SyncAnnouncements};
use crate::{
    Checkpoint, Entry, Incarnation, LogPosition, Membership, Payload, StorageOrigin, StoredLog,
    applied::AppliedState,
    codec::CodecTask,
    membership::{Exclusions, create_conf_state, list_recovery_members, set_membership},
    window::{LogWindow, convert_from_raft_entry, convert_to_raft_entry},
    write_queue::WriteQueue,
};

/// Two tags and a varint.
const MAX_RETENTION_ENTRY_BYTES: usize = 12;

/// What the replica has yet to pass on.
#[derive(Default)]
pub struct ConsensusOutput {
    pub messages: Vec<eraftpb::Message>,
    pub read_states: Vec<ReadState>,
    /// The pictures that were applied while this incarnation was a voter.
    pub pictures: Vec<Arc<Picture>>,
}

/// The newest acknowledgement of entries that are not synced yet.
struct HeldAcknowledgement {
    message: eraftpb::Message,
    has_sent_receipt: bool,
}

pub struct Consensus {
    /// The pinned epoch. The log reaches it after the entries that it has inherited.
    pub epoch: EpochId,
    pub node: RawNode<LogWindow>,
    pub applied: AppliedState,
    pub output: ConsensusOutput,
    pub writes: WriteQueue,
    pub codec_tasks: VecDeque<CodecTask>,
    /// The index of the newest checkpoint on the disk or in `writes`.
    pub checkpoint_index: u64,
    /// No applied entry after this index has set the retention limit.
    pub retention_index: u64,
    /// Set for good if a committed picture cannot be decoded.
    pub decode_error: Option<DecodeError>,
    /// The end of the stored log at the start, if later entries were unreadable.
    pub truncated_position: Option<LogPosition>,
    pictures: PendingPictures,
    held_acknowledgement: Option<HeldAcknowledgement>,
    announcements: SyncAnnouncements,
    /// The term whose election this replica last left to another.
    yielded_term: u64,
    /// The newest commit that a leader has announced.
    known_commit: LogPosition,
    /// A recovery that this incarnation led supersedes the memberships before this index.
    founding_index: u64,
    /// The term in which this replica has proposed `Payload::Retirement`.
    retirement_term: Option<u64>,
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
            epoch: log.pin.epoch,
            node: create_node(incarnation, window, &applied.group.membership, term, commit),
            applied,
            output: ConsensusOutput::default(),
            writes: WriteQueue::new(term, stored_position, commit),
            codec_tasks: VecDeque::new(),
            checkpoint_index: position.index,
            retention_index: position.index,
            decode_error,
            truncated_position: (log.origin == StorageOrigin::Truncated).then_some(stored_position),
            pictures: PendingPictures::default(),
            held_acknowledgement: None,
            announcements: SyncAnnouncements::default(),
            yielded_term: 0,
            known_commit: LogPosition::default(),
            founding_index: 0,
            retirement_term: None,
        }
    }

    /// Ends this incarnation, and continues with the same log as `incarnation` in `term`.
    pub fn restart_as(&mut self, incarnation: Incarnation, term: u64) {
        let (window, commit) = (self.node.store().clone(), self.node.raft.raft_log.committed);
        self.node = create_node(incarnation, window, &self.applied.group.membership, term, commit);
        self.writes.push_entries(term, Vec::new());
        self.output = ConsensusOutput::default();
        (self.held_acknowledgement, self.founding_index) = (None, 0);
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

    /// Returns the leader, if its lease has not expired.
    pub fn get_leader(&self) -> Option<Incarnation> {
        election::find_leader(&self.node.raft)
    }

    pub fn tick_timers(&mut self, round_trip_ticks: usize) {
        let may_campaign = self.is_term_covered(self.node.raft.term + 1);
        election::tick_timers(&mut self.node, may_campaign, round_trip_ticks);
    }

    pub fn end_lease(&mut self) {
        election::end_lease(&mut self.node);
    }

    pub fn step_down(&mut self) {
        election::step_down(&mut self.node);
    }

    pub fn is_voter(&self) -> bool {
        self.node.raft.promotable()
    }

    /// Returns whether this is a leader that has applied the entries of all earlier terms.
    pub fn is_ready_leader(&self) -> bool {
        self.node.raft.state == StateRole::Leader
            && self.applied.position.term == self.node.raft.term
    }

    pub fn is_retired(&self) -> bool {
        let state = &self.applied.group.epoch;
        state.id == self.epoch && state.is_retired
    }

    /// Returns whether this leader must append no further picture.
    pub fn is_retiring(&self) -> bool {
        self.is_retired() || self.retirement_term == Some(self.node.raft.term)
    }

    /// `retirer` has submitted the command.
    pub fn propose_retirement(&mut self, retirer: NodeId) {
        if !self.is_retiring() {
            self.propose_payload(Payload::Supersession(crate::epoch::encode_retirer(retirer)));
            self.retirement_term = Some(self.propose_payload(Payload::Retirement).term);
        }
    }

    /// Returns whether the log has the start of the epoch, and no applied picture after it.
    pub fn is_epoch_unused(&self) -> bool {
        let AppliedState { group, picture, .. } = &self.applied;
        self.epoch != EpochId::RELEASED
            && group.epoch.id == self.epoch
            && picture.as_ref().is_none_or(|picture| picture.epoch != self.epoch)
    }

    /// Returns the members by the newest membership in the log, whether committed or not. See
    /// `list_recovery_members` for a joint one.
    pub fn list_members(&self) -> Vec<NodeId> {
        let newest = self.iterate_unapplied_memberships().next_back();
        list_recovery_members(newest.as_ref().unwrap_or(&self.applied.group.membership))
    }

    pub fn get_exclusions(&self) -> Exclusions {
        Exclusions::from_log(&self.applied.group.membership, self.iterate_unapplied_memberships())
    }

    fn iterate_unapplied_memberships(&self) -> impl DoubleEndedIterator<Item = Membership> {
        let changes = (self.node.store().iterate_unapplied())
            .filter(|entry| entry.entry_type == EntryType::EntryConfChangeV2);
        changes.filter_map(|entry| match convert_from_raft_entry(entry).payload {
            Payload::Membership(membership) => Some(membership),
            _ => None,
        })
    }

    /// Returns the limit of the newest `Payload::Retention` that is not applied yet.
    pub fn find_unapplied_retention(&self) -> Option<Option<u64>> {
        // Longer entries are pictures, which the conversion would copy.
        let short_entries = (self.node.store().iterate_unapplied())
            .filter(|entry| entry.data.len() <= MAX_RETENTION_ENTRY_BYTES);
        let find_limit = |entry| match convert_from_raft_entry(entry).payload {
            Payload::Retention(cycle_count) => Some(cycle_count),
            _ => None,
        };
        short_entries.rev().find_map(find_limit)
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

    /// `snapshot` is the checkpoint of a snapshot message, and the state that it holds.
    pub fn step_message(
        &mut self,
        mut message: eraftpb::Message,
        snapshot: Option<(Checkpoint, AppliedState)>,
    ) {
        let installation = snapshot.map(|(checkpoint, state)| {
            let metadata = message.mut_snapshot().mut_metadata();
            (metadata.term, metadata.index) = (checkpoint.position.term, checkpoint.position.index);
            let own = self.get_incarnation();
            metadata.set_conf_state(create_conf_state(&checkpoint.group.membership, own));
            (self.find_committed_index(&checkpoint), checkpoint, state)
        });
        if message.msg_type == MessageType::MsgReadIndexResp {
            self.announcements.min_read_index = message.commit;
        }
        // An error means that the sender is not a member, and the message is dropped.
        let _ = self.node.step(message);
        self.learn_commit(self.known_commit);
        election::yield_to_pre_candidate(&mut self.node, &mut self.yielded_term);
        election::end_lease_after_refused_vote(&mut self.node);
        if let Some((committed_index, checkpoint, state)) = installation
            && self.node.snap().is_some()
        {
            self.node.mut_store().reset_to(checkpoint.position);
            (self.applied, self.checkpoint_index) = (state, checkpoint.position.index);
            self.retention_index = checkpoint.position.index;
            // The term precedes the checkpoint on the disk, as it precedes entries.
            self.writes.push_entries(self.node.raft.term, Vec::new());
            self.writes.push_checkpoint(checkpoint, committed_index);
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

    /// Returns the last synced entry if it is of the current term, uncommitted and not announced yet.
    pub fn take_sync_announcement(&mut self) -> Option<LogPosition> {
        let synced_index = self.writes.get_synced_index();
        let position = self.announcements.advance_own_position(&self.node.raft, synced_index)?;
        self.handle_sync_announcement(self.get_incarnation(), position);
        Some(position)
    }

    /// Notes that `sender` has synced the entries up to `position` in the term of `position`.
    pub fn handle_sync_announcement(&mut self, sender: Incarnation, position: LogPosition) {
        let membership = &self.applied.group.membership;
        self.announcements.record_position(&membership.voters, sender, position);
        if let Some(position) = self.announcements.find_majority_position(&self.node, membership) {
            self.learn_commit(position);
        }
    }

    /// Returns the last own entry that `checkpoint` shows to be committed.
    fn find_committed_index(&self, checkpoint: &Checkpoint) -> u64 {
        let log = &self.node.raft.raft_log;
        let is_committed = |&index: &u64| {
            checkpoint.group.find_term(index).is_some_and(|term| log.match_term(index, term))
        };
        let mut unconfirmed = log.committed + 1..=log.last_index().min(checkpoint.position.index);
        unconfirmed.rfind(is_committed).unwrap_or(log.committed)
    }

    /// Takes the output of the Raft node. Must follow every input to it.
    pub fn process_ready(&mut self) {
        while self.decode_error.is_none() {
            if self.node.has_ready() {
                self.take_ready();
            }
            self.apply_entries();
            if !self.node.has_ready() {
                return;
            }
        }
    }

    fn take_ready(&mut self) {
        let mut ready = self.node.ready();
        let min_index = self.announcements.get_min_read_index(&self.node.raft);
        let raise_index =
            |state: ReadState| ReadState { index: state.index.max(min_index), ..state };
        self.output.read_states.extend(ready.take_read_states().into_iter().map(raise_index));
        // A vote is not stored, because a restart ends the incarnation that cast it.
        let entries = ready.take_entries();
        let converted = entries.iter().map(convert_from_raft_entry).collect();
        self.writes.push_entries(self.node.raft.term, converted);
        self.node.mut_store().append_entries(entries);
        let messages = [ready.take_messages(), ready.take_persisted_messages()];
        messages.into_iter().flatten().for_each(|message| self.queue_message(message));
        let number = ready.number();
        self.node.advance_append_async(ready);
        // Set here, `persisted` keeps `on_persist_ready` from advancing the leader's own progress.
        let log = &mut self.node.raft.raft_log;
        log.persisted = log.last_index();
        self.node.on_persist_ready(number);
        self.node.advance_apply_to(self.applied.position.index);
    }
}
