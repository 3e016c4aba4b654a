//! The part of a replica in the rounds of a recovery.

use std::time::Duration;

use trackmesh_types::{Instant, NodeId};

use super::{health::StorageHealth, history_state::HistoryState};
use crate::{
    Incarnation, LogPosition,
    consensus::Consensus,
    peers::{Peer, Peers},
    recovery::{
        Obstacle, Proposal, Round, RoundId, Standing, can_elect_leader,
        plan::{Candidate, EpochPhase, Survey},
    },
    relation::Relation,
    term::draw_recovery_term,
};

/// While a majority of the voters are left, elections get this many retry intervals first.
const ELECTION_PRIORITY_RETRIES: u32 = 10;
const ROUND_TIMEOUT_RETRIES: u32 = 5;
/// Replicas send a status to each of their members within this time.
const SUCCESSOR_TIMEOUT: Duration = Duration::from_millis(400);
/// Also leaves time for the routes of a radio, if the configuration names other replicas.
const CONFIGURED_SUCCESSOR_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
pub(super) struct CopyRequest {
    /// The last own entry, to which the log of the source was compared.
    pub position: LogPosition,
    pub first_sent_at: Instant,
    pub retry_at: Instant,
}

#[derive(Default)]
pub(super) struct RecoveryState {
    /// The round that this replica coordinates, and when it expires.
    pub round: Option<(Round, Instant)>,
    /// The own round that all have promised, until a majority has synced its term.
    completed_round: Option<Round>,
    pub promise: Option<RoundId>,
    /// Since when this replica could have started a round.
    possible_since: Option<Instant>,
    pub obstacle: Option<Obstacle>,
    pub history: HistoryState,
    pub copy_request: Option<CopyRequest>,
    /// An operator has asked for a new epoch, which waits for the copy of a log.
    is_branching: bool,
    /// That copy has been needed. Its source cannot write, so the history must be copied too.
    pub needs_history: bool,
    /// When this replica last became a new incarnation.
    renewed_at: Instant,
    started_at: Instant,
    /// Why an only member has stopped for a later history. Set while it has no vote.
    pub succession: Option<Obstacle>,
}

impl RecoveryState {
    pub fn new(history: HistoryState, started_at: Instant) -> Self {
        Self { history, started_at, ..Self::default() }
    }

    pub fn is_coordinating(&self) -> bool {
        self.round.is_some() || self.completed_round.is_some()
    }
}

/// Plans, coordinates and joins rounds, on the parts of a replica that this takes.
pub(super) struct Recovery<'a> {
    pub state: &'a mut RecoveryState,
    pub consensus: &'a mut Consensus,
    pub nonce: &'a mut u64,
    /// When the replica next broadcasts its status.
    pub status_deadline: &'a mut Instant,
    pub peers: &'a Peers,
    pub foreign_peers: &'a Peers,
    pub health: StorageHealth,
}

impl Recovery<'_> {
    pub(super) fn plan_round(&self, now: Instant) -> Result<Round, Obstacle> {
        if let Some(obstacle) = &self.state.succession {
            return Err(obstacle.clone());
        }
        let (members, nonce) = (self.consensus.list_members(), advance_nonce(*self.nonce));
        self.create_survey(now, &members)
            .plan_round(|last_term| draw_recovery_term(last_term, nonce))
    }

    fn create_survey<'a>(&'a self, now: Instant, members: &'a [NodeId]) -> Survey<'a> {
        let history = &self.state.history;
        let first_time = self.peers.last_arrival_at.max(self.state.renewed_at);
        let others =
            self.peers.iterate_reachable(now).map(|peer @ Peer { status, .. }| Candidate {
                standing: status.standing,
                relation: history.compute_relation(self.consensus, status),
                members: &status.history.members,
                is_restored: status.history.is_restored,
                is_saving: status.is_saving,
                is_excluded: status.extension.is_excluded,
                supports_exclusion: status.extension.supports_exclusion,
                is_confirmed: peer.confirmed_at >= Some(first_time),
            });
        let foreign = (self.foreign_peers.iterate_reachable(now))
            .filter(|peer| peer.confirmed_at >= Some(first_time))
            .map(|peer| (peer.status.standing.get_node(), peer.status.epoch));
        let (standing, exclusions) = (self.get_standing(), self.consensus.get_exclusions());
        Survey {
            own: Candidate {
                standing,
                relation: Relation::Level,
                members,
                is_restored: history.is_restored(self.consensus),
                is_saving: false,
                is_excluded: exclusions.newest.contains(&standing.get_node()),
                supports_exclusion: true,
                is_confirmed: true,
            },
            others: others.collect(),
            foreign: foreign.collect(),
            configured: &history.configured,
            epoch: &self.consensus.applied.group.epoch,
            phase: history.compute_phase(self.consensus),
            exclusions,
        }
    }

    pub(super) fn update_recovery(&mut self, now: Instant) {
        self.state.round.take_if(|(_, expires_at)| *expires_at <= now);
        self.state.succession.take_if(|_| self.consensus.is_voter());
        if self.state.is_branching {
            let _ = self.prepare_branch(now);
        }
        if self.state.is_coordinating() || self.state.is_branching {
            return;
        }
        let plan = self.plan_round(now);
        self.state.obstacle = plan.as_ref().err().cloned();
        match plan {
            Ok(round) => {
                if !self.is_election_preferred(now) && !self.is_listening(now) {
                    self.start_round(now, round);
                }
            }
            Err(Obstacle::LogCopy(_)) => {}
            Err(_) => (self.state.possible_since, self.state.copy_request) = (None, None),
        }
    }

    /// Returns whether this is an only member that may have yet to hear a successor of its epoch.
    fn is_listening(&self, now: Instant) -> bool {
        let (history, own) = (&self.state.history, self.get_standing());
        let is_unheard = |&node: &NodeId| {
            node != own.get_node()
                && self.peers.get_peer(node).or(self.foreign_peers.get_peer(node)).is_none()
        };
        let timeout = match history.configured.iter().any(is_unheard) {
            true => CONFIGURED_SUCCESSOR_TIMEOUT,
            false => SUCCESSOR_TIMEOUT,
        };
        now - self.state.started_at < timeout
            && own.position.index > 0
            && self.consensus.list_members().len() == 1
            && history.compute_phase(self.consensus) != EpochPhase::Founding
    }

    pub(super) fn is_election_preferred(&mut self, now: Instant) -> bool {
        let elapsed = now - *self.state.possible_since.get_or_insert(now);
        let mut standings = self.peers.list_standings(now);
        standings.push(self.get_standing());
        can_elect_leader(&self.consensus.applied.group.membership, &standings)
            && elapsed <= self.peers.get_retry_interval() * ELECTION_PRIORITY_RETRIES
    }

    /// Fails until a new epoch can begin from the own log, and has the best log copied.
    pub(super) fn prepare_branch(&mut self, now: Instant) -> Result<(), Obstacle> {
        let result = self.create_survey(now, &self.consensus.list_members()).check_branch();
        self.state.is_branching = matches!(result, Err(Obstacle::LogCopy(_)));
        if self.state.is_branching {
            (self.state.obstacle, self.state.needs_history) = (result.clone().err(), true);
        }
        result
    }

    /// Continues with the same log as a new incarnation in `term`, and queues the write of `term`.
    pub(super) fn renew_incarnation(&mut self, now: Instant, term: u64) {
        *self.nonce = advance_nonce(*self.nonce);
        let node = self.consensus.get_incarnation().get_node();
        self.consensus.restart_as(Incarnation::from_nonce(node, *self.nonce), term);
        self.state.renewed_at = now;
        (self.state.promise, self.state.round, self.state.completed_round) = (None, None, None);
    }

    pub(super) fn start_round(&mut self, now: Instant, round: Round) {
        self.state.round =
            Some((round, now + self.peers.get_retry_interval() * ROUND_TIMEOUT_RETRIES));
        (self.state.obstacle, *self.status_deadline) = (None, now);
        self.complete_round(now);
    }

    /// Returns whether this replica has made the promise.
    pub(super) fn handle_proposal(&mut self, now: Instant, proposal: &Proposal) -> bool {
        let is_acceptable = proposal.is_acceptable_to(&self.get_standing())
            && self.create_survey(now, &self.consensus.list_members()).is_compatible_with(proposal);
        if is_acceptable {
            self.make_promise(now, proposal);
        }
        is_acceptable
    }

    pub(super) fn handle_promise(
        &mut self,
        now: Instant,
        round_id: RoundId,
        standing: Standing,
        is_term_synced: bool,
    ) {
        let promise = Standing { can_write: is_term_synced, ..standing };
        let is_promised = |round: &Round| round.proposal.round == round_id;
        if let Some((round, expires_at)) = &mut self.state.round
            && is_promised(round)
        {
            round.record_promise(promise);
            // A new round would only start the same sync again.
            if standing.can_write && !is_term_synced && !round.is_term_synced(true) {
                *expires_at = now + self.peers.get_retry_interval() * ROUND_TIMEOUT_RETRIES;
            }
            self.complete_round(now);
        } else if let Some(round) = &mut self.state.completed_round
            && is_promised(round)
        {
            round.record_promise(promise);
            self.lead_completed_round(now);
        }
    }

    fn make_promise(&mut self, now: Instant, proposal: &Proposal) {
        let coordinator = self.peers.get_peer(proposal.round.coordinator.get_node());
        if coordinator.is_some_and(|Peer { status, .. }| {
            self.state.history.compute_relation(self.consensus, status).is_same_history()
        }) {
            self.state.history.verified_term = proposal.round.term;
        }
        self.renew_incarnation(now, proposal.round.term);
        self.state.promise = Some(proposal.round);
    }

    /// Promises the term of the own round, if all others have.
    fn complete_round(&mut self, now: Instant) {
        let standing = self.get_standing();
        if let Some((round, _)) =
            self.state.round.take_if(|(round, _)| round.is_complete(&standing))
        {
            self.make_promise(now, &round.proposal);
            self.state.completed_round = Some(round);
            self.lead_completed_round(now);
        }
    }

    /// Leads the term of the completed round, if a majority has synced it.
    pub(super) fn lead_completed_round(&mut self, now: Instant) {
        let (term, is_running) =
            (self.consensus.node.raft.term, self.health.is_running(self.consensus));
        let is_synced = self.consensus.writes.synced_term == term;
        let completed_round = &mut self.state.completed_round;
        completed_round.take_if(|round| {
            !is_running || round.proposal.round.term != term || !round.is_term_synced(true)
        });
        if let Some(round) = completed_round.take_if(|round| round.is_term_synced(is_synced)) {
            let membership = round.create_membership(self.consensus.get_incarnation());
            self.consensus.lead_recovered_term(membership);
            *self.status_deadline = now;
        }
    }

    fn get_standing(&self) -> Standing {
        self.health.get_standing(self.consensus)
    }
}

/// One step of Knuth's MMIX generator, which has a full period and well-mixed high bits.
pub(super) fn advance_nonce(nonce: u64) -> u64 {
    nonce.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407)
}
