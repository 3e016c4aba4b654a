//! The part of a replica in the rounds of a recovery.

use raft::StateRole;
use trackmesh_types::{Instant, NodeId};

use super::{
    health::StorageHealth,
    history_state::{HistoryGroup, HistoryState},
};
use crate::{
    Incarnation, LogPosition,
    consensus::Consensus,
    forks::{Dispute, Relation},
    peers::{Peer, Peers},
    recovery::{
        Obstacle, Proposal, RecoveryMode, Round, RoundId, Standing, can_elect_leader,
        plan::{Candidate, Survey},
    },
    term::{FORCED_ON_VOTER_FLAG, TOTAL_RESTORE_FLAG, draw_recovery_term, is_forced},
};

/// While a majority of the voters are left, elections get this many retry intervals first.
const ELECTION_PRIORITY_RETRIES: u32 = 10;
const ROUND_TIMEOUT_RETRIES: u32 = 5;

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
    /// An operator has forced a recovery, which waits for the copy of a log.
    is_forcing: bool,
}

impl RecoveryState {
    pub fn new(history: HistoryState) -> Self {
        Self { history, ..Self::default() }
    }

    pub fn is_coordinating(&self) -> bool {
        self.round.is_some() || self.completed_round.is_some()
    }

    /// Returns false for a unanimous round that a participant can still refuse.
    pub fn is_round_forced_or_complete(&self) -> bool {
        self.completed_round.is_some()
            || self.round.as_ref().is_some_and(|(round, _)| is_forced(round.proposal.round.term))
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
    pub health: StorageHealth,
}

impl Recovery<'_> {
    pub(super) fn plan_round(&self, now: Instant, mode: RecoveryMode) -> Result<Round, Obstacle> {
        self.plan_surveyed_round(&self.create_survey(now, &self.consensus.list_members()), mode)
    }

    fn plan_surveyed_round(&self, survey: &Survey, mode: RecoveryMode) -> Result<Round, Obstacle> {
        let flag = match mode {
            RecoveryMode::Forced if survey.own.standing.is_voter => FORCED_ON_VOTER_FLAG,
            RecoveryMode::Unanimous if survey.is_total_restore() => TOTAL_RESTORE_FLAG,
            _ => 0,
        };
        let nonce = advance_nonce(*self.nonce);
        survey.plan_round(mode, |last_term| draw_recovery_term(mode, last_term, nonce) | flag)
    }

    fn create_survey<'a>(&'a self, now: Instant, members: &'a [NodeId]) -> Survey<'a> {
        let (standing, history) = (self.get_standing(), &self.state.history);
        let mut group = HistoryGroup::default();
        for Peer { status, .. } in self.peers.iterate_reachable(now) {
            let relation = history.compute_relation(self.consensus, &standing, status);
            if relation == Relation::Ahead {
                group.knows_leader |= status.standing.knows_leader;
                group.continuation_cycle =
                    group.continuation_cycle.max(status.history.lineage.newest_cycle);
            }
            if relation.is_same_history() && members.contains(&status.standing.get_node()) {
                group.members.push(status.standing.get_node());
            }
        }
        let mut is_discarded = false;
        let others = self.peers.iterate_reachable(now).map(|Peer { status, .. }| {
            let (relation, has_rejoined) =
                history.compare_with(self.consensus, &standing, &group, status);
            is_discarded |= has_rejoined;
            Candidate {
                standing: status.standing,
                relation,
                members: &status.history.members,
                is_restored: status.history.is_restored,
                dispute: status.history.get_evidence().dispute,
            }
        });
        let is_restored = history.is_restored(self.consensus);
        Survey {
            own: Candidate {
                standing,
                relation: Relation::Level,
                members,
                is_restored,
                dispute: None,
            },
            others: others.collect(),
            configured: &history.configured,
            is_discarded,
        }
    }

    /// Returns false if the configuration keeps this replica from taking entries from `leader`.
    pub(super) fn may_follow(&self, now: Instant, leader: Incarnation) -> bool {
        let Some(Peer { status, .. }) = self.peers.get_peer(leader.get_node()) else {
            return false;
        };
        let relation =
            self.state.history.compute_relation(self.consensus, &self.get_standing(), status);
        let members = self.consensus.list_members();
        matches!(relation, Relation::Forked(_))
            || self.create_survey(now, &members).check_other_tier(&status.history.members).is_ok()
    }

    pub(super) fn update_recovery(&mut self, now: Instant) {
        self.state.round.take_if(|(_, expires_at)| *expires_at <= now);
        if self.state.is_coordinating() || (self.state.is_forcing && self.force_round(now).is_ok())
        {
            return;
        }
        let members = self.consensus.list_members();
        let survey = self.create_survey(now, &members);
        let plan = (survey.check_forks(RecoveryMode::Unanimous))
            .and_then(|()| self.check_member_disputes(&survey))
            .and_then(|()| self.plan_surveyed_round(&survey, RecoveryMode::Unanimous));
        (self.state.history.is_discarded, self.state.history.dispute) =
            (survey.is_discarded, self.find_dispute(&survey));
        self.state.obstacle = plan.as_ref().err().cloned();
        self.state.history.is_stopped_by_dispute = matches!(plan, Err(Obstacle::Disputed(_)));
        match plan {
            Ok(round) => {
                if !self.is_election_preferred(now) {
                    self.start_round(now, round);
                }
            }
            Err(Obstacle::LogCopy(_)) => {}
            Err(obstacle) => {
                (self.state.possible_since, self.state.copy_request) = (None, None);
                if matches!(
                    obstacle,
                    Obstacle::Abandoned(_) | Obstacle::Disputed(_) | Obstacle::DisputedMembers(_)
                ) {
                    self.stop_voting(now);
                }
            }
        }
    }

    fn find_dispute(&self, survey: &Survey) -> Option<Dispute> {
        let classify_dispute = |node| match self.state.history.downtimes.get(&node) {
            Some(sample) if sample.is_down => Dispute::Downtime,
            _ => Dispute::Unordered,
        };
        let peers = survey.list_disputed_peers().into_iter();
        peers.filter(|node| !survey.own.members.contains(node)).map(classify_dispute).max()
    }

    /// Fails if a member with the own history reports a dispute that applies to this replica too.
    fn check_member_disputes(&self, survey: &Survey) -> Result<(), Obstacle> {
        let members = survey.others.iter().filter(|other| {
            other.relation.is_same_history()
                && survey.own.members.contains(&other.standing.get_node())
        });
        let is_active = survey.own.standing.is_voter
            || members.clone().chain([&survey.own]).any(|member| member.standing.knows_leader);
        let is_disputed = |member: &&Candidate| {
            member.dispute.is_some_and(|dispute| {
                !is_active || self.state.history.is_stopped_by(self.consensus, dispute)
            })
        };
        let disputed: Vec<NodeId> =
            members.filter(is_disputed).map(|member| member.standing.get_node()).collect();
        if disputed.is_empty() { Ok(()) } else { Err(Obstacle::DisputedMembers(disputed)) }
    }

    pub(super) fn is_election_preferred(&mut self, now: Instant) -> bool {
        let elapsed = now - *self.state.possible_since.get_or_insert(now);
        let mut standings = self.peers.list_standings(now);
        standings.push(self.get_standing());
        can_elect_leader(&self.consensus.applied.group.membership, &standings)
            && elapsed <= self.peers.get_retry_interval() * ELECTION_PRIORITY_RETRIES
    }

    /// Starts a forced round, now or when the best log has been copied.
    pub(super) fn force_round(&mut self, now: Instant) -> Result<(), Obstacle> {
        let plan = self.plan_round(now, RecoveryMode::Forced);
        self.state.is_forcing = matches!(plan, Err(Obstacle::LogCopy(_)));
        if self.state.is_forcing {
            self.state.obstacle = plan.err();
        } else {
            self.start_round(now, plan?);
        }
        Ok(())
    }

    fn stop_voting(&mut self, now: Instant) {
        let raft = &self.consensus.node.raft;
        if self.consensus.is_voter() || raft.state != StateRole::Follower {
            self.renew_incarnation(raft.term);
            *self.status_deadline = now;
        }
    }

    pub(super) fn draw_incarnation(&mut self) -> Incarnation {
        *self.nonce = advance_nonce(*self.nonce);
        Incarnation::from_nonce(self.consensus.get_incarnation().get_node(), *self.nonce)
    }

    /// Continues with the same log as a new incarnation in `term`, and queues the write of `term`.
    pub(super) fn renew_incarnation(&mut self, term: u64) {
        let incarnation = self.draw_incarnation();
        self.consensus.restart_as(incarnation, term);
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
            self.make_promise(proposal);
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

    fn make_promise(&mut self, proposal: &Proposal) {
        let coordinator = self.peers.get_peer(proposal.round.coordinator.get_node());
        let (standing, history) = (self.get_standing(), &self.state.history);
        let is_confirmed = coordinator.is_some_and(|Peer { status, .. }| {
            history.compute_relation(self.consensus, &standing, status).is_same_history()
                && !history.is_unconfirmed_by(self.consensus, status)
        });
        if is_confirmed && !proposal.is_superseding(&standing) {
            self.state.history.verified_term = proposal.round.term;
        }
        if is_forced(proposal.round.term) && !proposal.is_superseding(&standing) {
            let peers = self.peers.iterate_nodes().filter_map(|node| self.peers.get_peer(node));
            self.state.history.earlier_recoveries =
                peers.filter_map(|peer| peer.status.history.lineage.find_forced_start()).collect();
        }
        self.renew_incarnation(proposal.round.term);
        self.state.promise = Some(proposal.round);
    }

    /// Promises the term of the own round, if all others have.
    fn complete_round(&mut self, now: Instant) {
        let standing = self.get_standing();
        if let Some((round, _)) =
            self.state.round.take_if(|(round, _)| round.is_complete(&standing))
        {
            self.make_promise(&round.proposal);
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
