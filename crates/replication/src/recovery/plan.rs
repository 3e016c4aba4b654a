//! Whether a replica coordinates a recovery, and with whom.

use std::cmp::Reverse;

use trackmesh_types::{EpochId, NodeId};

use super::{Obstacle, Proposal, Round, RoundId, Standing};
use crate::{EpochState, membership::Exclusions, relation::Relation};

#[derive(Clone, Copy)]
pub struct Candidate<'a> {
    pub standing: Standing,
    pub relation: Relation,
    /// By its own log.
    pub members: &'a [NodeId],
    pub is_restored: bool,
    /// It is in a majority that can save.
    pub is_saving: bool,
    /// By its own log. See `Exclusions::newest`.
    pub is_excluded: bool,
    /// False for a release that would end an exclusion in a round that it coordinates.
    pub supports_exclusion: bool,
    /// It has answered since the start of every incarnation in the survey.
    pub is_confirmed: bool,
}

impl Candidate<'_> {
    fn get_node(&self) -> NodeId {
        self.standing.get_node()
    }

    fn is_conflicting(&self) -> bool {
        self.relation == Relation::Conflicting
    }
}

/// How far the epoch has come, according to the log of the surveying replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EpochPhase {
    /// This process has begun the epoch and has not extended its log, so no other log has an entry.
    Founding,
    /// The log has begun the epoch, and has no picture of it.
    Unused,
    Established,
}

/// One replica and all that it reaches, members or not, because its own membership can be old.
pub struct Survey<'a> {
    pub own: Candidate<'a>,
    /// Those that pin the own epoch.
    pub others: Vec<Candidate<'a>>,
    /// Those that pin another, as confirmed since the start of every incarnation in the survey.
    pub foreign: Vec<(NodeId, EpochId)>,
    /// The `replicas` of its configuration, sorted.
    pub configured: &'a [NodeId],
    pub epoch: &'a EpochState,
    pub phase: EpochPhase,
    /// By the log of `own`.
    pub exclusions: Exclusions,
}

impl Survey<'_> {
    /// Returns the round that `own` should coordinate. `draw_term` gets the highest term of the
    /// participants, and must exceed it by more than `MAX_UNSYNCED_TERM_COUNT`.
    pub fn plan_round(&self, draw_term: impl FnOnce(u64) -> u64) -> Result<Round, Obstacle> {
        self.create_round(draw_term).map_err(|obstacle| {
            let own = self.own.get_node();
            let rivals = list_nodes(&self.others, |other| {
                other.is_conflicting()
                    && other.is_saving
                    && (other.members.contains(&own) || self.configured.contains(&other.get_node()))
            });
            match obstacle {
                Obstacle::NotMember | Obstacle::Blank(_) | Obstacle::Configuration { .. }
                    if !rivals.is_empty() =>
                {
                    Obstacle::Conflict(rivals)
                }
                obstacle => obstacle,
            }
        })
    }

    fn create_round(&self, draw_term: impl FnOnce(u64) -> u64) -> Result<Round, Obstacle> {
        self.check_leaders()?;
        self.check_relations()?;
        let (own, members) = (self.own.standing, self.own.members);
        let is_participant = |c: &&Candidate| {
            members.contains(&c.get_node()) && !c.is_conflicting() && !self.is_omitted(c.get_node())
        };
        let mut participants: Vec<Candidate> =
            self.iterate_all().filter(is_participant).copied().collect();
        participants.sort_unstable_by_key(Candidate::get_node);
        let nodes = list_nodes(&participants, |_| true);
        if !members.contains(&own.get_node()) {
            return Err(Obstacle::NotMember);
        } else if self.phase != EpochPhase::Founding || nodes.len() <= members.len() / 2 {
            self.check_members(&participants)?;
        }
        self.check_configuration(members, &self.epoch.former_members)?;
        let is_member = |c: &Candidate| {
            c.members.contains(&c.get_node()) && !c.is_excluded && self.keeps_exclusions(c)
        };
        let is_eligible = |c: &Candidate| {
            nodes.contains(&c.get_node())
                || (c.standing.can_write
                    && is_member(c)
                    && c.standing.position.index > 0
                    && !self.is_omitted(c.get_node()))
        };
        let source = self.find_log_source(is_eligible, is_member)?;
        let unwritable = list_nodes(&participants, |other| !other.standing.can_write);
        let can_vote = |c: &&Candidate| {
            c.standing.can_write && !self.exclusions.newest.contains(&c.get_node())
        };
        if !own.can_write || participants.iter().filter(can_vote).count() <= members.len() / 2 {
            return Err(Obstacle::DiskFull(unwritable));
        }
        if let Some(node) = source {
            return Err(Obstacle::LogCopy(node));
        } else if self.own.is_excluded {
            return Err(Obstacle::Excluded);
        }
        let standings = participants.iter().map(|other| other.standing);
        let last_term = standings.clone().map(|other| other.term).fold(0, u64::max);
        let superseded = standings.clone().filter(|other| other.position > own.position);
        let proposal = Proposal {
            round: RoundId { coordinator: own.incarnation, term: draw_term(last_term) },
            position: own.position,
            participants: standings.map(|other| other.incarnation).collect(),
            superseded: superseded.map(|other| (other.incarnation, other.position)).collect(),
            members: members.to_vec(),
            former_members: self.epoch.former_members.clone(),
        };
        Ok(Round {
            proposal,
            promises: Vec::new(),
            excluded_members: self.exclusions.newest.clone(),
        })
    }

    /// Fails unless `own` has the best log that it reaches, and no leader can extend it.
    pub fn check_branch(&self) -> Result<(), Obstacle> {
        if self.iterate_all().any(|c| c.standing.knows_leader && !c.is_conflicting()) {
            return Err(Obstacle::LeaderExists);
        }
        self.check_relations()?;
        match self.find_log_source(|_| true, |_| true)? {
            _ if !self.own.standing.can_write => Err(Obstacle::DiskFull(vec![self.own.get_node()])),
            Some(node) => Err(Obstacle::LogCopy(node)),
            None => Ok(()),
        }
    }

    /// Returns false if `own` knows of an obstacle that the coordinator of `proposal` may not.
    pub fn is_compatible_with(&self, proposal: &Proposal) -> bool {
        let nodes: Vec<NodeId> = proposal.participants.iter().map(|id| id.get_node()).collect();
        let is_obstacle = |other: &Candidate| match nodes.contains(&other.get_node()) {
            true => {
                (other.is_conflicting() || !self.keeps_exclusions(other))
                    && other.standing.incarnation == proposal.round.coordinator
            }
            false => other.standing.knows_leader && !other.is_conflicting(),
        };
        !self.others.iter().any(is_obstacle)
            && self.check_configuration(&proposal.members, &proposal.former_members).is_ok()
    }

    /// Returns whether a round takes place without the member `node`.
    fn is_omitted(&self, node: NodeId) -> bool {
        self.exclusions.committed.contains(&node)
    }

    /// Returns the nonmembers that may have saved under a membership which the own log lacks.
    /// See `Exclusions::joint_nodes`.
    fn list_unconfirmed_joint_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.exclusions.joint_nodes.iter().copied().filter(|&node| {
            !self.own.members.contains(&node)
                && !self.iterate_all().any(|c| c.get_node() == node && c.is_confirmed)
        })
    }

    fn keeps_exclusions(&self, coordinator: &Candidate) -> bool {
        coordinator.supports_exclusion || self.exclusions.newest.is_empty()
    }

    fn iterate_all(&self) -> impl Iterator<Item = &Candidate<'_>> + Clone {
        [&self.own].into_iter().chain(&self.others)
    }

    fn list_unreachable(&self, nodes: &[NodeId]) -> Vec<NodeId> {
        let is_unreachable = |&node: &NodeId| self.iterate_all().all(|c| c.get_node() != node);
        nodes.iter().copied().filter(is_unreachable).collect()
    }

    fn check_leaders(&self) -> Result<(), Obstacle> {
        let rivals = list_nodes(&self.others, |other| {
            other.is_conflicting()
                && other.is_saving
                && self.own.members.contains(&other.get_node())
        });
        match self.iterate_all().find(|c| c.standing.knows_leader && !c.is_conflicting()) {
            Some(led) if led.members.contains(&self.own.get_node()) => Err(Obstacle::LeaderExists),
            Some(_) => Err(Obstacle::NotMember),
            None if !rivals.is_empty() => Err(Obstacle::Conflict(rivals)),
            None => Ok(()),
        }
    }

    fn check_relations(&self) -> Result<(), Obstacle> {
        let unknown = list_nodes(&self.others, |other| other.relation == Relation::Unknown);
        if unknown.is_empty() { Ok(()) } else { Err(Obstacle::Unreachable(unknown)) }
    }

    /// Fails unless every member is among `participants`, is excluded or is known to have lost its
    /// log, and only a minority has.
    fn check_members(&self, participants: &[Candidate]) -> Result<(), Obstacle> {
        let members = self.own.members;
        let absent = self.list_unreachable(members);
        let find_epoch = |&node: &NodeId| self.foreign.iter().find(|(id, _)| *id == node).copied();
        let foreign: Vec<(NodeId, EpochId)> = absent.iter().filter_map(find_epoch).collect();
        let mut unreachable: Vec<NodeId> = absent
            .iter()
            .copied()
            .filter(|node| find_epoch(node).is_none() && !self.is_omitted(*node))
            .collect();
        unreachable.extend(self.list_unconfirmed_joint_nodes());
        let conflicting =
            list_nodes(&self.others, |c| c.is_conflicting() && members.contains(&c.get_node()));
        let has_backup =
            participants.iter().any(|c| c.is_restored && c.standing.position.index > 0);
        // An initialized empty archive is a prefix of both sides of a conflict, so it supports neither.
        // Beside a backup, it has replaced a lost disk.
        let lost = list_nodes(participants, |Candidate { standing, is_restored, .. }| {
            (standing.is_blank
                && (self.phase == EpochPhase::Established || standing.position.index > 0))
                || *is_restored
                || (standing.position.index == 0 && (has_backup || !conflicting.is_empty()))
        });
        let missing_count = members.len() - participants.len();
        let has_majority = 2 * (lost.len() + missing_count) < members.len();
        let is_waiting = |(_, epoch): &&(NodeId, EpochId)| {
            !(has_majority && unreachable.is_empty() && self.epoch.superseded.contains(epoch))
        };
        if let Some(&(_, epoch)) = foreign.iter().find(is_waiting) {
            let nodes = foreign.iter().filter(|(_, other)| *other == epoch).map(|&(node, _)| node);
            Err(Obstacle::OtherEpoch { nodes: nodes.collect(), epoch })
        } else if !unreachable.is_empty() {
            Err(Obstacle::Unreachable(unreachable))
        } else if !conflicting.is_empty() && !has_majority {
            Err(Obstacle::Conflict(conflicting))
        } else if lost.len() > members.len() / 2 {
            Err(Obstacle::Blank(lost))
        } else {
            Ok(())
        }
    }

    /// Fails if the configuration names stations that a log with `members` and `former_members` has
    /// never had, and that can therefore be a later majority.
    fn check_configuration(
        &self,
        members: &[NodeId],
        former_members: &[NodeId],
    ) -> Result<(), Obstacle> {
        let mut absent = self.configured.to_vec();
        absent.retain(|node| !members.contains(node) && !former_members.contains(node));
        let is_confirmed = match members {
            [_] => absent.is_empty(),
            _ if 2 * absent.len() < self.configured.len() => true,
            _ => (self.list_unreachable(&absent).iter())
                .all(|node| self.foreign.iter().any(|(id, _)| id == node)),
        };
        // A voter has followed the log since its start.
        if is_confirmed || self.own.standing.is_voter {
            return Ok(());
        }
        Err(Obstacle::Configuration { absent, members: members.to_vec() })
    }

    /// Returns the replica whose better log `own` must copy first, because that one cannot lead.
    /// Fails if another replica should coordinate. `is_eligible` selects among the level logs.
    fn find_log_source(
        &self,
        is_eligible: impl Fn(&Candidate) -> bool,
        is_member: impl Fn(&Candidate) -> bool,
    ) -> Result<Option<NodeId>, Obstacle> {
        let can_lead = |c: &&Candidate| c.standing.can_write && is_member(c);
        let rank_log = |c: &Candidate| (c.relation == Relation::Ahead, c.standing.position);
        let rank = |c: &&Candidate| (rank_log(c), is_member(c), Reverse(c.get_node()));
        // A log that lacks a committed entry cannot be the best, whatever its last term.
        let eligible = self.iterate_all().filter(|c| match c.relation {
            Relation::Level => is_eligible(c),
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
