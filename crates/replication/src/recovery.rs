//! The rule by which all replicas compare logs when no majority of voters is left.
//!
//! 1. The replica with the best log proposes a new term to the incarnations that it has heard.
//! 2. Each one whose log is no better promises: it becomes a new incarnation in that term.
//! 3. With a promise from every member, the coordinator leads the term, and the new incarnations
//!    are its voters.
//!
//! The proposal names incarnations, so all of them ran at one moment, and no disk changed between
//! that moment and its promise. A saved entry was on a majority and only a minority lose disks, so
//! one of those logs holds it, and therefore the best one does. The promises end every earlier
//! voter, so the earlier membership commits nothing more. A majority stores the term, and so it
//! does for every elected term or the one before, so no term is used twice. `model` checks this
//! argument exhaustively.
//!
//! A member that is known to have lost its log need not promise, as long as a majority does: its
//! log conflicts (`relation`), or it pins an epoch that this one has superseded. Neither need the
//! members of a new epoch, while its founder knows that no other log exists.
//!
//! Neither need a member that the best log has **excluded**: a committed membership has given its
//! vote to `Incarnation::excluded`. Each commit since then is on a majority of all members that omits
//! it, and so on an intact participant. That holds for the joint membership that readmits or replaces
//! it too, so the best log shows whether the exclusion may have ended. The end of a joint membership
//! can be in one log only, so the joint one already makes a round wait for its incoming voters. A
//! round must not end an exclusion itself: its own membership takes effect at once, and could commit
//! without that participant.

use trackmesh_types::{EpochId, NodeId};

use crate::{Incarnation, LogPosition, Membership, limits::MAX_COUNTER};

#[cfg(test)]
mod epoch_model;
#[cfg(test)]
mod model;
pub mod plan;

/// A replica votes in terms up to this far above the one on its disk, so an election waits for no
/// sync. A recovery skips at least as many, because one of them may have had a leader.
pub const MAX_UNSYNCED_TERM_COUNT: u64 = 1;

/// The facts about one replica on which recovery decides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Standing {
    pub incarnation: Incarnation,
    pub term: u64,
    /// The last entry that is on its disk or known to be committed.
    pub position: LogPosition,
    pub is_voter: bool,
    pub knows_leader: bool,
    pub can_write: bool,
    /// Its disk is empty and was never initialized.
    pub is_blank: bool,
}

impl Standing {
    pub fn get_node(&self) -> NodeId {
        self.incarnation.get_node()
    }

    /// Returns whether `StatusExtension::supports_exclusion` is set by every release after c7adeaa.
    pub fn states_release(&self) -> bool {
        !self.knows_leader && (self.position.index > 0 || self.is_blank)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RoundId {
    pub coordinator: Incarnation,
    pub term: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Proposal {
    pub round: RoundId,
    /// The last entry of the coordinator.
    pub position: LogPosition,
    /// Includes the coordinator.
    pub participants: Vec<Incarnation>,
    /// The participants that lack a committed entry although their last term is later, with their last
    /// entries.
    pub superseded: Vec<(Incarnation, LogPosition)>,
    /// By the log of the coordinator, as is `former_members`.
    pub members: Vec<NodeId>,
    pub former_members: Vec<NodeId>,
}

impl Proposal {
    pub fn is_acceptable_to(&self, standing: &Standing) -> bool {
        self.participants.contains(&standing.incarnation)
            && (standing.term + 1..MAX_COUNTER).contains(&self.round.term)
            && (standing.position <= self.position || self.is_superseding(standing))
            && !standing.knows_leader
    }

    fn is_superseding(&self, standing: &Standing) -> bool {
        self.superseded.contains(&(standing.incarnation, standing.position))
    }
}

/// Why this replica does not coordinate a recovery. Completes "waiting for".
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Obstacle {
    #[error("the leader to bring this replica up to date")]
    LeaderExists,
    #[error(
        "a majority of voting replicas, or else replicas {} to compare logs. They may hold the \
         only copy of a saved cycle. If they cannot return, run `root recover`",
        join_nodes(.0)
    )]
    Unreachable(Vec<NodeId>),
    #[error("replicas {} to be able to write; their status has the cause", join_nodes(.0))]
    DiskFull(Vec<NodeId>),
    #[error(
        "`root init` (first start) or `root recover` (lost disks), because the archives of \
         replicas {} are empty or restored. If their logs are only unreadable, repair the disks \
         and restart them. A station that is to take over from another needs `root replace` instead",
        join_nodes(.0)
    )]
    Blank(Vec<NodeId>),
    #[error(
        "a new epoch, because its log conflicts with those of replicas {}. On the side to keep, \
         run `root resize` if it saves, and otherwise `root recover`. A station that is no \
         member yet needs an empty data directory instead",
        join_nodes(.0)
    )]
    Conflict(Vec<NodeId>),
    #[error(
        "`root join` on replicas {}, which pin epoch {epoch}, or else for `root join --epoch \
         {epoch}` on this one",
        join_nodes(.nodes)
    )]
    OtherEpoch { nodes: Vec<NodeId>, epoch: EpochId },
    #[error(
        "replicas {}, which its configuration names. If its log has the present members, set \
         `replicas = [{}]`",
        join_nodes(.absent),
        join_nodes(.members)
    )]
    Configuration { absent: Vec<NodeId>, members: Vec<NodeId> },
    #[error(
        "`root join --epoch {0}`, because that epoch has superseded its own. To keep its own, \
         `root retire` the other and restart this replica"
    )]
    Superseded(EpochId),
    #[error(
        "an empty data directory, because replica {0} has replaced it and its disk is from before \
         that. To keep its own log, run `root retire` on that replica and restart this one"
    )]
    Replaced(NodeId),
    #[error("the other members, which have saved without this replica, to elect a leader")]
    Excluded,
    #[error("a copy of the best log from replica {0}, which cannot lead")]
    LogCopy(NodeId),
    #[error("replica {0}, which has the best log, to coordinate the recovery")]
    BetterLog(NodeId),
    #[error("`root replace` to make this replica a member, or `root recover` if no member is left")]
    NotMember,
}

fn join_nodes(nodes: &[NodeId]) -> String {
    nodes.iter().map(NodeId::to_string).collect::<Vec<_>>().join(", ")
}

/// One attempt, as its coordinator holds it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Round {
    pub proposal: Proposal,
    /// The standings of the other participants after their promises.
    promises: Vec<Standing>,
    /// See `Exclusions::newest`.
    excluded_members: Vec<NodeId>,
}

impl Round {
    /// Records the standing of a participant that has promised for this round. Its `can_write`
    /// tells whether it has synced the term.
    pub fn record_promise(&mut self, standing: Standing) {
        let node = standing.get_node();
        let is_other_participant = node != self.proposal.round.coordinator.get_node()
            && self.proposal.participants.iter().any(|other| other.get_node() == node);
        if is_other_participant {
            self.promises.retain(|promise| promise.get_node() != node);
            self.promises.push(standing);
            self.promises.sort_unstable_by_key(Standing::get_node);
        }
    }

    /// Returns whether a majority has synced the term of this round.
    pub fn is_term_synced(&self, is_own_term_synced: bool) -> bool {
        let other_count = self.promises.iter().filter(|promise| promise.can_write).count();
        usize::from(is_own_term_synced) + other_count > self.proposal.members.len() / 2
    }

    /// Returns whether the coordinator, with the standing `own`, may now promise. It leads once
    /// `is_term_synced` holds.
    pub fn is_complete(&self, own: &Standing) -> bool {
        self.promises.len() + 1 == self.proposal.participants.len()
            && self.is_term_synced(true)
            && own.position == self.proposal.position
            && self.proposal.is_acceptable_to(own)
    }

    /// Returns the voters of the new term. `own` is the incarnation of the coordinator's promise.
    pub fn create_membership(&self, own: Incarnation) -> Membership {
        let find_voter = |&node: &NodeId| {
            if self.excluded_members.contains(&node) {
                return Incarnation::excluded(node);
            }
            let mut promised = self.promises.iter().map(|promise| promise.incarnation).chain([own]);
            promised
                .find(|voter| voter.get_node() == node)
                .unwrap_or(Incarnation::placeholder(node))
        };
        Membership {
            voters: self.proposal.members.iter().map(find_voter).collect(),
            ..Default::default()
        }
    }
}

/// Returns whether the replicas with `standings` can elect a leader under `membership`.
pub fn can_elect_leader(membership: &Membership, standings: &[Standing]) -> bool {
    let has_majority = |voters: &[Incarnation]| {
        let can_vote = |standing: &&Standing| {
            standing.is_voter && standing.can_write && voters.contains(&standing.incarnation)
        };
        voters.is_empty() || standings.iter().filter(can_vote).count() > voters.len() / 2
    };
    has_majority(&membership.voters) && has_majority(&membership.outgoing_voters)
}
