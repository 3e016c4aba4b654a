//! The part of a replica in the rounds of a recovery.

use trackmesh_types::Instant;

use super::health::StorageHealth;
use crate::{
    Incarnation,
    consensus::Consensus,
    peers::Peers,
    recovery::{Obstacle, Proposal, RecoveryMode, Round, RoundId, Standing, can_elect_leader},
};

/// While a majority of the voters are left, elections get this many retry intervals first.
const ELECTION_PRIORITY_RETRIES: u32 = 10;
const ROUND_TIMEOUT_RETRIES: u32 = 5;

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
}

impl RecoveryState {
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
    pub health: StorageHealth,
}

impl Recovery<'_> {
    pub(super) fn plan_round(&self, now: Instant, mode: RecoveryMode) -> Result<Round, Obstacle> {
        let others = self.peers.list_standings(now);
        Round::plan(mode, &self.consensus.list_members(), &self.get_standing(), &others)
    }

    pub(super) fn update_recovery(&mut self, now: Instant) {
        self.state.round.take_if(|(_, expires_at)| *expires_at <= now);
        if self.state.is_coordinating() {
            return;
        }
        match self.plan_round(now, RecoveryMode::Unanimous) {
            Err(obstacle) => {
                (self.state.obstacle, self.state.possible_since) = (Some(obstacle), None);
            }
            Ok(round) => {
                self.state.obstacle = None;
                let elapsed = now - *self.state.possible_since.get_or_insert(now);
                let mut standings = self.peers.list_standings(now);
                standings.push(self.get_standing());
                if !can_elect_leader(&self.consensus.applied.group.membership, &standings)
                    || elapsed > self.peers.get_retry_interval() * ELECTION_PRIORITY_RETRIES
                {
                    self.start_round(now, round);
                }
            }
        }
    }

    pub(super) fn start_round(&mut self, now: Instant, round: Round) {
        self.state.round =
            Some((round, now + self.peers.get_retry_interval() * ROUND_TIMEOUT_RETRIES));
        *self.status_deadline = now;
        self.complete_round(now);
    }

    /// Returns whether this replica has made the promise.
    pub(super) fn handle_proposal(&mut self, proposal: &Proposal) -> bool {
        let is_acceptable = proposal.is_acceptable_to(&self.get_standing());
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

    /// Becomes a new incarnation in the proposed term, and queues the write of that term.
    fn make_promise(&mut self, proposal: &Proposal) {
        *self.nonce = advance_nonce(*self.nonce);
        let node = self.consensus.get_incarnation().get_node();
        self.consensus.restart_as(Incarnation::from_nonce(node, *self.nonce), proposal.round.term);
        self.state.promise = Some(proposal.round);
        (self.state.round, self.state.completed_round) = (None, None);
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
