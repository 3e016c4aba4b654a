//! One root replica as a state machine without network I/O or clock.

mod absences;
mod commands;
mod confirmation_state;
mod epochs;
mod event;
mod exclusion;
mod health;
mod history;
mod history_state;
mod incoming;
mod jobs;
mod leader_confirmation;
mod link_probe_state;
mod link_probes;
mod log_copy;
mod operation;
mod outgoing;
mod retention;
mod rollback;
mod rounds;
mod submission;
mod timers;
mod write_timer;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use raft::StateRole;
use trackmesh_types::{Cycle, EpochId, Instant, NodeId, Picture, UnixTime};

use self::{
    absences::Absences,
    confirmation_state::LeaderConfirmation,
    health::StorageHealth,
    history_state::HistoryState,
    link_probe_state::LinkProbe,
    outgoing::{Sender, SenderState},
    retention::{Retention, RetentionState},
    rollback::Rollback,
    rounds::{Recovery, RecoveryState, advance_nonce},
    submission::Submission,
    write_timer::WriteTimer,
};
pub use self::{absences::EXCLUSION_TIMEOUT, event::ReplicaEvent};
use crate::{
    Command, Entry, Incarnation, MAX_MEMBER_COUNT, NotReady, Storage, StorageOrigin,
    chunks::Chunks,
    consensus::Consensus,
    disk::Disk,
    peers::{MIN_RADIO_TICK, Peers},
    reads::Reads,
    recovery::Standing,
    refill::Refill,
    term::INITIAL_TERM,
    transfers::Transfers,
};

/// The archive holds a keyframe after this many entries.
const CHECKPOINT_INTERVAL: u64 = 60;
/// A checkpoint follows its entry by this long, which puts it into the idle part of the cycle.
const CHECKPOINT_DELAY: Duration = Duration::from_millis(300);
/// A follower copies a saved picture after this time, in which its clients have received it.
const COPY_DELAY: Duration = Duration::from_millis(100);
/// The first follower can fail together with the leader, or lose the election with a shorter log.
const SUCCESSOR_COUNT: usize = 2;
const BACKLOG_THRESHOLD: Duration = Duration::from_millis(700);
const MIN_MAJORITY_GRACE: Duration = Duration::from_millis(1000);
const MAX_MAJORITY_GRACE: Duration = Duration::from_millis(1600);

#[derive(Clone, Debug)]
pub struct ReplicaConfig {
    pub id: NodeId,
    /// One to five replicas. The members are those of the log, if it has any.
    pub members: Vec<NodeId>,
    /// Names the incarnation. Must differ at each start.
    pub seed: u64,
    /// The rate of the backbone, or of the radio if there is none.
    pub link_rate_bit_s: f64,
    pub has_backbone: bool,
}

/// After each call that takes `now`, drain `poll_event` and `poll_job`.
pub struct Replica {
    disk: Disk,
    is_initialized: bool,
    earliest_save_time: Option<UnixTime>,
    /// See `EpochPin::earlier_epochs`.
    earlier_epochs: Vec<EpochId>,
    /// See `set_mesh_epoch`.
    mesh_epoch: Option<EpochId>,
    /// Set while writes fail. The replica then ignores Raft, as if it were paused.
    write_error: Option<String>,
    write_timer: WriteTimer,
    consensus: Consensus,
    /// A checkpoint from the leader is being decoded.
    is_restoring: bool,
    /// The source of the nonces of incarnations.
    nonce: u64,
    has_backbone: bool,
    peers: Peers,
    /// The replicas that pin another epoch.
    foreign_peers: Peers,
    sender: SenderState,
    transfers: Transfers,
    link_probe: LinkProbe,
    chunks: Chunks,
    reads: Reads,
    /// The context of the last read request from each follower, to drop duplicates.
    last_read_contexts: BTreeMap<NodeId, Bytes>,
    refill: Refill,
    retention: RetentionState,
    recovery: RecoveryState,
    absences: Absences,
    rollback: Rollback,
    leader_confirmation: LeaderConfirmation,
    /// On a leader: the members that an operator has asked for, and when that request expires.
    requested_members: Option<(Vec<NodeId>, Instant)>,
    submission: Option<Submission>,
    /// On a leader: the last command, and the time of the first of its repetitions.
    last_command: Option<(Command, Instant)>,
    /// The last time at which this replica was joined to a leader whose majority could save in time.
    majority_at: Option<Instant>,
    announced_cycle: Option<Cycle>,
    last_saved_at: Option<Instant>,
    /// On a leader: the time of the first proposal since a picture was last saved.
    waiting_since: Instant,
    was_ready_leader: bool,
    is_jammed: bool,
    next_handover_at: Instant,
    deadlines: Deadlines,
    events: VecDeque<ReplicaEvent>,
}

struct Deadlines {
    tick: Instant,
    status: Instant,
    checkpoint: Instant,
    copy: Instant,
    write_retry: Instant,
}

impl Replica {
    pub fn new(config: ReplicaConfig, mut storage: Box<dyn Storage + Send>, now: Instant) -> Self {
        let log = storage.take_log();
        let nonce = advance_nonce(config.seed);
        let is_created = log.origin == StorageOrigin::Created;
        let incarnation = match is_created {
            true => Incarnation::first(config.id),
            false => Incarnation::from_nonce(config.id, nonce),
        };
        let members = if config.members.is_empty() { vec![config.id] } else { config.members };
        let link_rate_bit_s = config.link_rate_bit_s.max(1000.0);
        let never = Instant::NEVER;
        let last_picture = log.entries.iter().rev().find_map(Entry::get_picture);
        let start_cycle =
            last_picture.or(log.checkpoint.picture.as_ref()).map_or(Cycle(0), |it| it.cycle);
        let mut replica = Self {
            disk: Disk::new(storage),
            is_initialized: log.origin != StorageOrigin::Unmarked,
            earliest_save_time: (!is_created).then(|| log.initialization_time.unwrap_or_default()),
            earlier_epochs: log.pin.earlier_epochs.clone(),
            mesh_epoch: None,
            write_error: None,
            write_timer: WriteTimer::default(),
            is_restoring: false,
            retention: RetentionState {
                pending: log.pending_retention,
                stored_pending: log.pending_retention,
                ..Default::default()
            },
            recovery: RecoveryState::new(HistoryState::new(&members, &log), now),
            absences: Absences::default(),
            rollback: Rollback::new(start_cycle),
            leader_confirmation: LeaderConfirmation::default(),
            consensus: Consensus::new(incarnation, log, &members),
            nonce,
            has_backbone: config.has_backbone,
            peers: Peers::new(link_rate_bit_s),
            foreign_peers: Peers::new(link_rate_bit_s),
            sender: SenderState::default(),
            transfers: Transfers::new(link_rate_bit_s),
            link_probe: LinkProbe::default(),
            chunks: Chunks::new(nonce),
            reads: Reads::default(),
            last_read_contexts: BTreeMap::new(),
            refill: Refill::new(now, link_rate_bit_s),
            requested_members: None,
            submission: None,
            last_command: None,
            majority_at: None,
            announced_cycle: None,
            last_saved_at: None,
            waiting_since: never,
            was_ready_leader: false,
            is_jammed: false,
            next_handover_at: now,
            deadlines: Deadlines {
                tick: now,
                status: now,
                checkpoint: never,
                copy: never,
                write_retry: never,
            },
            events: VecDeque::new(),
        };
        if is_created {
            replica.consensus.restart_as(incarnation, INITIAL_TERM);
        }
        replica.process_output(now);
        // The node starts from the newest saved picture, so the replay of the log is no job.
        while let Some(task) = replica.consensus.codec_tasks.pop_front() {
            replica.finish_codec_job(now, task.run());
            replica.process_output(now);
        }
        replica
    }

    /// Proposes the picture of a cycle, as one of the pinned epoch. `ReplicaEvent::Saved` reports
    /// success. Nothing reports failure, except that `is_leader` turns false.
    pub fn propose(&mut self, now: Instant, picture: Arc<Picture>) -> Result<(), NotReady> {
        let cycle = picture.cycle;
        self.consensus.propose_picture(picture)?;
        self.rollback.record_proposal(cycle);
        self.waiting_since = self.waiting_since.min(now);
        self.process_output(now);
        Ok(())
    }

    /// Asks for a `ReplicaEvent::ReadReady`. None comes if no majority confirms the read in 3 s.
    pub fn request_read(&mut self, now: Instant, request_id: u64) {
        self.reads.add_read(now, request_id);
        self.process_output(now);
    }

    /// Reports that a radar knows `cycle` to have been saved, although the root merge has no trace of it.
    pub fn report_lost_cycle(&mut self, cycle: Cycle) {
        if self.consensus.list_members().len() == 1 {
            self.rollback.record_saved_cycle(cycle);
        }
    }

    /// A replica that loses most messages does not lead while a majority of others could.
    pub fn set_jammed(&mut self, is_jammed: bool) {
        self.is_jammed = is_jammed;
    }

    /// Names the nodes to which the network is still delivering a long message. A backbone can be far
    /// slower than configured, so they get no repetition of an entry. Call it before `handle_timeout`.
    pub fn set_busy_receivers(&mut self, receivers: impl Iterator<Item = NodeId>) {
        if self.has_backbone {
            self.transfers.busy_receivers = receivers.collect();
        }
    }

    pub fn poll_event(&mut self) -> Option<ReplicaEvent> {
        self.events.pop_front()
    }

    /// Returns whether this replica leads and has applied every entry of earlier leaders.
    pub fn is_leader(&self) -> bool {
        self.consensus.is_ready_leader()
    }

    /// Returns whether the epoch of this replica has been retired, and so accepts no proposal.
    pub fn is_retired(&self) -> bool {
        self.consensus.is_retired()
    }

    pub fn get_leader(&self) -> Option<NodeId> {
        self.consensus.get_leader().filter(|_| self.is_running()).map(Incarnation::get_node)
    }

    /// Returns whether this replica is in a majority that can save, or was until a moment ago. The
    /// grace period outlasts a failover.
    pub fn has_majority(&self, now: Instant) -> bool {
        let grace = MIN_MAJORITY_GRACE + self.peers.tick.saturating_sub(MIN_RADIO_TICK) * 10;
        self.is_running()
            && self.consensus.is_voter()
            && !self.consensus.is_retired()
            && self.majority_at.is_some_and(|at| now - at < grace.min(MAX_MAJORITY_GRACE))
    }

    /// Returns whether this replica is among the first two followers that would campaign for the
    /// next term. The election timeouts grow with the incarnations.
    pub fn is_likely_successor(&self, now: Instant) -> bool {
        let (own, leader) = (self.consensus.get_incarnation(), self.consensus.get_leader());
        let is_earlier = |standing: &Standing| {
            let Standing { incarnation, is_voter, can_write, .. } = *standing;
            is_voter && can_write && incarnation < own && Some(incarnation) != leader
        };
        self.peers.list_standings(now).into_iter().filter(is_earlier).count() < SUCCESSOR_COUNT
    }

    /// Returns whether another replica leads, and has been waiting long for a picture to be saved.
    ///
    /// It has no use for new reports then, and on a radio they would take the airtime of the entry.
    pub fn is_leader_backlogged(&self) -> bool {
        let leader = self.get_leader().and_then(|leader| self.peers.get_peer(leader));
        leader.is_some_and(|leader| leader.status.is_backlogged)
    }

    /// Lengthens the timeouts of all replicas as a round trip of `duration` would. A leader that
    /// computes for that long on the thread of this replica is then not taken for dead.
    pub fn set_longest_step(&mut self, duration: Duration) {
        self.peers.longest_step = duration;
    }

    pub fn get_term(&self) -> u64 {
        self.consensus.node.raft.term
    }

    /// Returns the time from which an earlier process can have saved pictures, if there was one.
    pub fn get_earliest_save_time(&self) -> Option<UnixTime> {
        self.earliest_save_time
    }

    /// Returns the newest picture that this replica knows to be saved. Others may know newer ones.
    pub fn get_newest_saved(&self) -> Option<Arc<Picture>> {
        self.consensus.applied.picture.clone()
    }

    /// Returns the picture that a proposal would follow in the log. It may not be saved yet.
    pub fn get_newest_proposed(&self) -> Option<Arc<Picture>> {
        self.consensus.get_newest_proposed()
    }

    /// Returns the newest saved picture as the log holds it, which spares encoding it for clients.
    pub fn get_newest_encoding(&self) -> Option<Bytes> {
        self.consensus.applied.encoding.as_ref().map(|encoding| encoding.bytes.clone())
    }

    fn borrow_sender(&mut self) -> Sender<'_> {
        Sender {
            state: &mut self.sender,
            consensus: &mut self.consensus,
            transfers: &mut self.transfers,
            chunks: &mut self.chunks,
            events: &mut self.events,
            peers: &self.peers,
            refill: &self.refill,
            last_saved_at: self.last_saved_at,
            has_backbone: self.has_backbone,
        }
    }

    fn borrow_retention(&mut self) -> Retention<'_> {
        Retention {
            state: &mut self.retention,
            consensus: &mut self.consensus,
            disk: &mut self.disk,
        }
    }

    fn borrow_recovery(&mut self) -> Recovery<'_> {
        Recovery {
            health: self.get_storage_health(),
            state: &mut self.recovery,
            consensus: &mut self.consensus,
            nonce: &mut self.nonce,
            status_deadline: &mut self.deadlines.status,
            foreign_peers: &self.foreign_peers,
            peers: &self.peers,
        }
    }

    fn get_storage_health(&self) -> StorageHealth {
        StorageHealth {
            is_initialized: self.is_initialized,
            has_write_error: self.write_error.is_some(),
        }
    }

    fn is_running(&self) -> bool {
        self.get_storage_health().is_running(&self.consensus)
    }

    fn get_standing(&self) -> Standing {
        self.get_storage_health().get_standing(&self.consensus)
    }

    fn is_backlogged(&self, now: Instant) -> bool {
        now - self.waiting_since > BACKLOG_THRESHOLD
    }

    fn end_backlog(&mut self, now: Instant) {
        if self.is_backlogged(now) {
            self.deadlines.status = now;
        }
        self.waiting_since = Instant::NEVER;
    }

    /// The replicas take turns, because a checkpoint keeps a slow disk busy for several syncs.
    fn is_checkpoint_due(&self) -> bool {
        let Consensus { applied, checkpoint_index, .. } = &self.consensus;
        let own = self.consensus.get_incarnation().get_node();
        let rank = applied.group.membership.voters.partition_point(|voter| voter.get_node() < own);
        let offset = rank as u64 * CHECKPOINT_INTERVAL / MAX_MEMBER_COUNT as u64;
        (applied.position.index + offset) / CHECKPOINT_INTERVAL
            > (checkpoint_index + offset) / CHECKPOINT_INTERVAL
    }

    /// Turns the output of Raft into events. Must follow every input to `consensus`.
    fn process_output(&mut self, now: Instant) {
        self.consensus.process_ready();
        if self.is_running() {
            self.process_reads(now);
        } else if self.consensus.node.raft.state != StateRole::Follower {
            self.consensus.step_down();
        }
        let output = std::mem::take(&mut self.consensus.output);
        self.borrow_sender().send_raft_messages(now, output.messages);
        self.borrow_sender().announce_commit();
        self.borrow_sender().send_chunks(now);
        if self.consensus.is_voter() {
            self.announce_pictures(now, output.pictures);
        }
        if self.is_checkpoint_due() {
            self.deadlines.checkpoint = self.deadlines.checkpoint.min(now + CHECKPOINT_DELAY);
        }
        if self.was_ready_leader != self.is_leader() {
            self.was_ready_leader = self.is_leader();
            self.end_backlog(now);
            self.update_majority(now);
            self.deadlines.status = now;
        }
    }

    fn announce_pictures(&mut self, now: Instant, pictures: Vec<Arc<Picture>>) {
        for picture in pictures.into_iter().chain(self.get_newest_saved()) {
            if Some(picture.cycle) > self.announced_cycle {
                (self.announced_cycle, self.last_saved_at) = (Some(picture.cycle), Some(now));
                self.refill.record_saved_picture(now);
                self.deadlines.copy = now + COPY_DELAY;
                self.end_backlog(now);
                self.events.push_back(ReplicaEvent::Saved(picture));
            }
        }
        // The majority of a retired epoch cannot tell whether a later one has saved newer pictures.
        while !self.consensus.is_retired()
            && let Some(request_id) = self.reads.pop_ready(self.consensus.applied.position.index)
        {
            self.events.push_back(ReplicaEvent::ReadReady { request_id });
        }
    }

    /// A read context is the incarnation and the round, big-endian so that later ones sort last.
    fn process_reads(&mut self, now: Instant) {
        let prefix = self.consensus.get_incarnation().0.to_be_bytes();
        loop {
            for state in self.consensus.output.read_states.drain(..) {
                if let Some(Ok(round)) = state.request_ctx.strip_prefix(&prefix).map(<_>::try_from)
                {
                    self.reads.finish_round(u64::from_be_bytes(round), state.index);
                }
            }
            let Some(round) = self.reads.start_round(now, self.peers.get_retry_interval()) else {
                return;
            };
            self.consensus.node.read_index([prefix, round.to_be_bytes()].concat());
            self.consensus.process_ready();
        }
    }
}
