//! Whether a replica coordinates a recovery, and with whom.

use std::cmp::Reverse;

use trackmesh_types::NodeId;

use super::{Obstacle, Proposal, RecoveryMode, Round, RoundId, Standing};
use crate::{
    MAX_MEMBER_COUNT,
    forks::{Dispute, Precedence, Relation},
    term::is_forced,
};

#[derive(Clone, Copy)]
pub struct Candidate<'a> {
    pub standing: Standing,
    pub relation: Relation,
    /// By its own log.
    pub members: &'a [NodeId],
    pub is_restored: bool,
    pub dispute: Option<Dispute>,
}

impl Candidate<'_> {
    fn get_node(&self) -> NodeId {
        self.standing.get_node()
    }

    fn is_disputed(&self) -> bool {
        self.relation == Relation::Forked(Precedence::Disputed)
    }

    fn is_forked(&self) -> bool {
        matches!(self.relation, Relation::Forked(_))
    }
}

/// One replica and all that it reaches, members or not, because its own membership can be old.
pub struct Survey<'a> {
    pub own: Candidate<'a>,
    pub others: Vec<Candidate<'a>>,
    /// The `replicas` of its configuration, sorted.
    pub configured: &'a [NodeId],
    /// See `RecoveryEvidence::is_discarded`.
    pub is_discarded: bool,
}

impl Survey<'_> {
    /// Returns the round that `own` should coordinate. `draw_term` gets the highest term of the
    /// participants, and must exceed it by more than `MAX_UNSYNCED_TERM_COUNT`.
    pub fn plan_round(
        &self,
        mode: RecoveryMode,
        draw_term: impl FnOnce(u64) -> u64,
    ) -> Result<Round, Obstacle> {
        self.check_forks(mode)?;
        self.check_leaders()?;
        let own = self.own.standing;
        let members = if self.is_total_restore() { self.configured } else { self.own.members };
        let is_member = members.contains(&own.get_node());
        let is_participant =
            |c: &&Candidate| members.contains(&c.get_node()) || c.get_node() == own.get_node();
        let mut participants: Vec<Candidate> =
            self.iterate_all().filter(is_participant).take(MAX_MEMBER_COUNT).copied().collect();
        participants.sort_unstable_by_key(Candidate::get_node);
        let nodes = list_nodes(&participants, |_| true);
        let unknown = list_nodes(&self.others, |other| other.relation == Relation::Unknown);
        if !unknown.is_empty() {
            return Err(Obstacle::Unreachable(unknown));
        }
        if mode == RecoveryMode::Unanimous {
            self.check_unanimity(members, &participants)?;
            self.check_configuration(&nodes)?;
        }
        let source = self.find_log_source(mode, &nodes)?;
        let has_majority = is_member && participants.len() > members.len() / 2;
        let members = if has_majority { members.to_vec() } else { nodes };
        let unwritable = list_nodes(&participants, |other| !other.standing.can_write);
        if !own.can_write || participants.len() - unwritable.len() <= members.len() / 2 {
            return Err(Obstacle::DiskFull(unwritable));
        }
        if let Some(node) = source {
            return Err(Obstacle::LogCopy(node));
        }
        let last_term = participants.iter().map(|other| other.standing.term).fold(0, u64::max);
        let is_superseded =
            |other: &&Candidate| other.is_forked() || other.standing.position > own.position;
        let superseded = participants.iter().filter(is_superseded).map(|other| other.standing);
        let proposal = Proposal {
            round: RoundId { coordinator: own.incarnation, term: draw_term(last_term) },
            position: own.position,
            participants: participants.iter().map(|other| other.standing.incarnation).collect(),
            superseded: superseded.map(|other| (other.incarnation, other.position)).collect(),
        };
        Ok(Round { proposal, members, promises: Vec::new() })
    }

    pub fn list_disputed_peers(&self) -> Vec<NodeId> {
        list_nodes(&self.others, Candidate::is_disputed)
    }

    /// Fails if the own history must not continue.
    pub fn check_forks(&self, mode: RecoveryMode) -> Result<(), Obstacle> {
        let is_preceding = |other: &Candidate| {
            other.relation == Relation::Forked(Precedence::Peer) && !self.is_outvoted_backup(other)
        };
        // A stopped side cannot resume without its disputed member, so it has abandoned nothing.
        let is_blocked = |other: &Candidate| {
            let mut members = self.others.iter().filter(|c| other.members.contains(&c.get_node()));
            !other.standing.knows_leader && members.any(|c| c.is_disputed() || c.dispute.is_some())
        };
        let preceding = list_nodes(&self.others, |other| is_preceding(other) && !is_blocked(other));
        let disputed = list_nodes(&self.others, |other| other.is_disputed() || is_preceding(other));
        if !preceding.is_empty() {
            Err(Obstacle::Abandoned(preceding))
        } else if !disputed.is_empty() && mode == RecoveryMode::Unanimous {
            Err(Obstacle::Disputed(disputed))
        } else {
            Ok(())
        }
    }

    /// Returns whether `other` is a stopped member with a restored backup, while all members are
    /// present and a majority has the own history on disks that were not restored. If the history of
    /// `other` were the current one, more than a minority would have lost it.
    fn is_outvoted_backup(&self, other: &Candidate) -> bool {
        let members = self.own.members;
        let is_intact = |c: &&Candidate| {
            members.contains(&c.get_node())
                && c.relation.is_same_history()
                && !(c.is_restored || c.standing.is_blank || c.standing.position.index == 0)
        };
        other.is_restored
            && !other.standing.knows_leader
            && other.members == members
            && self.list_unreachable(members).is_empty()
            && self.iterate_all().filter(is_intact).count() > members.len() / 2
    }

    /// Returns false if `own` knows of an obstacle that the coordinator of `proposal` may not.
    pub fn is_compatible_with(&self, proposal: &Proposal) -> bool {
        let nodes: Vec<NodeId> = proposal.participants.iter().map(|id| id.get_node()).collect();
        let is_obstacle = |other: &Candidate| {
            !nodes.contains(&other.get_node())
                && (matches!(
                    other.relation,
                    Relation::Forked(Precedence::Peer | Precedence::Disputed)
                ) || (other.standing.knows_leader
                    && !other.is_forked()
                    && self.check_other_tier(other.members).is_ok()))
        };
        proposal.is_superseding(&self.own.standing)
            || is_forced(proposal.round.term)
            || (!self.others.iter().any(is_obstacle)
                && self.check_other_tier(&nodes).is_ok()
                && self.check_configuration(&nodes).is_ok())
    }

    /// Fails if `members` count on `own`, but omit half of its configuration, and one of the omitted
    /// replicas can hold a later history in which `own` is a member. An empty or old log is a prefix
    /// of both sides of a fork, so only the configuration tells to which side `own` belongs.
    pub fn check_other_tier(&self, members: &[NodeId]) -> Result<(), Obstacle> {
        let own = self.own.get_node();
        let mut absent = self.configured.to_vec();
        absent.retain(|node| !members.contains(node));
        let has_later_history = |other: &Candidate| {
            absent.contains(&other.get_node())
                && matches!(other.relation, Relation::Ahead | Relation::Unknown)
                && [own, other.get_node()].iter().all(|node| other.members.contains(node))
        };
        if self.own.standing.is_voter
            || !members.contains(&own)
            || 2 * absent.len() < self.configured.len()
            || (self.list_unreachable(&absent).is_empty()
                && !self.others.iter().any(has_later_history))
        {
            return Ok(());
        }
        Err(Obstacle::OtherTier { absent, members: members.to_vec() })
    }

    fn iterate_all(&self) -> impl Iterator<Item = &Candidate<'_>> + Clone {
        [&self.own].into_iter().chain(&self.others)
    }

    fn list_unreachable(&self, nodes: &[NodeId]) -> Vec<NodeId> {
        let is_unreachable = |&node: &NodeId| self.iterate_all().all(|c| c.get_node() != node);
        nodes.iter().copied().filter(is_unreachable).collect()
    }

    fn check_leaders(&self) -> Result<(), Obstacle> {
        let is_relevant =
            |c: &&Candidate| !c.is_forked() || self.own.members.contains(&c.get_node());
        match self.iterate_all().filter(is_relevant).find(|c| c.standing.knows_leader) {
            None => Ok(()),
            Some(led) if led.is_forked() => Err(Obstacle::Forked(vec![led.get_node()])),
            Some(led) if led.members.contains(&self.own.get_node()) => {
                self.check_other_tier(led.members).and(Err(Obstacle::LeaderExists))
            }
            Some(_) => Err(Obstacle::NotMember),
        }
    }

    /// Returns whether the configured replicas hold nothing but restored backups, on a majority.
    /// The configuration is then later than the membership in their logs.
    pub fn is_total_restore(&self) -> bool {
        let mut configured = self.iterate_all().filter(|c| self.configured.contains(&c.get_node()));
        self.configured.len() > 1
            && self.list_unreachable(self.configured).is_empty()
            && configured.clone().filter(|c| c.is_restored).count() > self.configured.len() / 2
            && configured.all(|c| c.is_restored || c.standing.position.index == 0)
    }

    fn check_unanimity(
        &self,
        members: &[NodeId],
        participants: &[Candidate],
    ) -> Result<(), Obstacle> {
        let unreachable = self.list_unreachable(members);
        let forked = list_nodes(participants, Candidate::is_forked);
        // An initialized empty archive is a prefix of both sides of a fork, so it supports neither.
        let blank = list_nodes(participants, |Candidate { standing, .. }| {
            standing.is_blank || (standing.position.index == 0 && !forked.is_empty())
        });
        if !members.contains(&self.own.get_node()) {
            Err(Obstacle::NotMember)
        } else if !unreachable.is_empty() {
            // A voter that is ahead shows that the unreachable replicas may no longer be members.
            (self.others.iter().filter(|c| c.relation == Relation::Ahead && c.standing.is_voter))
                .try_for_each(|other| self.check_other_tier(other.members))?;
            Err(Obstacle::Unreachable(unreachable))
        } else if !forked.is_empty() && 2 * (blank.len() + forked.len()) >= members.len() {
            Err(Obstacle::Forked(forked))
        } else if blank.len() > members.len() / 2 {
            Err(Obstacle::Blank(blank))
        } else {
            Ok(())
        }
    }

    /// Fails if the configuration shows that `participants` may be the members of an old log.
    fn check_configuration(&self, participants: &[NodeId]) -> Result<(), Obstacle> {
        let mut absent = self.configured.to_vec();
        absent.retain(|node| !participants.contains(node));
        // The absent replicas could still make it a total restore.
        let is_restore_pending =
            self.own.is_restored && participants.len() + absent.len() == self.configured.len();
        let is_confirmed = match participants {
            [_] => absent.is_empty(),
            _ if 2 * absent.len() < self.configured.len() && !is_restore_pending => true,
            _ => self.list_unreachable(&absent).is_empty(),
        };
        // A voter has followed the log since its start.
        if is_confirmed || self.own.standing.is_voter {
            return Ok(());
        }
        Err(Obstacle::Configuration { absent, members: participants.to_vec() })
    }

    /// Returns the replica whose better log `own` must copy first, because that one cannot lead.
    /// Fails if another replica should coordinate.
    fn find_log_source(
        &self,
        mode: RecoveryMode,
        participants: &[NodeId],
    ) -> Result<Option<NodeId>, Obstacle> {
        let (is_forced, is_total_restore) = (mode == RecoveryMode::Forced, self.is_total_restore());
        let is_participant = |c: &Candidate| participants.contains(&c.get_node());
        let is_member = |c: &Candidate| match is_total_restore {
            true => is_participant(c),
            false => c.members.contains(&c.get_node()),
        };
        let can_lead = |c: &&Candidate| c.standing.can_write && (is_forced || is_member(c));
        let rank_log = |c: &Candidate| (c.relation == Relation::Ahead, c.standing.position);
        let rank = |c: &&Candidate| (rank_log(c), is_member(c), Reverse(c.get_node()));
        // A log that lacks a committed entry cannot be the best, whatever its last term.
        let eligible = self.iterate_all().filter(|c| match c.relation {
            Relation::Level => {
                is_forced || is_participant(c) || (can_lead(c) && c.standing.position.index > 0)
            }
            relation => relation == Relation::Ahead,
        });
        match eligible.clone().filter(can_lead).max_by_key(rank).map(Candidate::get_node) {
            Some(node) if node != self.own.get_node() => Err(Obstacle::BetterLog(node)),
            _ => {
                let better = eligible.filter(|other| rank_log(other) > rank_log(&self.own));
                Ok(better.max_by_key(rank).map(Candidate::get_node))
            }
        }
    }
}

fn list_nodes<'a>(
    candidates: &[Candidate<'a>],
    predicate: impl Fn(&Candidate<'a>) -> bool,
) -> Vec<NodeId> {
    candidates.iter().filter(|candidate| predicate(candidate)).map(Candidate::get_node).collect()
}
