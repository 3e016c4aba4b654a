//! Changes of the voters: how they reach the Raft library, and when a leader proposes one.

use std::collections::BTreeSet;

use raft::{
    Raft,
    eraftpb::{ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState},
};
use trackmesh_types::NodeId;

use crate::{Incarnation, Membership, recovery::Standing, transfers::Transfers, window::LogWindow};

/// A learner has caught up once it lacks no more than this many committed entries.
const MAX_LEARNER_LAG: u64 = 1;

fn list_ids(incarnations: &[Incarnation]) -> Vec<u64> {
    incarnations.iter().map(|incarnation| incarnation.0).collect()
}

/// Returns `membership` for the library, with `own` as a learner if it does not vote.
pub fn create_conf_state(membership: &Membership, own: Incarnation) -> ConfState {
    let is_voter = membership.voters.contains(&own) || membership.outgoing_voters.contains(&own);
    ConfState {
        voters: list_ids(&membership.voters),
        voters_outgoing: list_ids(&membership.outgoing_voters),
        learners: if is_voter { Vec::new() } else { vec![own.0] },
        ..Default::default()
    }
}

pub fn get_membership(raft: &Raft<LogWindow>) -> Membership {
    let state = raft.prs().conf().to_conf_state();
    let [voters, outgoing_voters] = [state.voters, state.voters_outgoing].map(|mut ids| {
        ids.sort_unstable();
        ids.into_iter().map(Incarnation).collect()
    });
    Membership { voters, outgoing_voters }
}

fn apply_changes(
    raft: &mut Raft<LogWindow>,
    transition: ConfChangeTransition,
    changes: impl IntoIterator<Item = (ConfChangeType, u64)>,
) {
    let create_change =
        |(change_type, node_id)| ConfChangeSingle { change_type, node_id, ..Default::default() };
    let changes = changes.into_iter().map(create_change).collect();
    raft.apply_conf_change(&ConfChangeV2 { transition, changes, ..Default::default() })
        .expect("the callers check the joint state, and a valid membership has a voter");
}

fn enter_joint_state(raft: &mut Raft<LogWindow>, voters: &[Incarnation]) {
    let removed = get_membership(raft).voters.into_iter().filter(|voter| !voters.contains(voter));
    let additions = voters.iter().map(|voter| (ConfChangeType::AddNode, voter.0));
    let removals = removed.map(|voter| (ConfChangeType::RemoveNode, voter.0));
    apply_changes(raft, ConfChangeTransition::Explicit, additions.chain(removals));
}

fn leave_joint_state(raft: &mut Raft<LogWindow>) {
    if !get_membership(raft).outgoing_voters.is_empty() {
        apply_changes(raft, ConfChangeTransition::Auto, []);
    }
}

/// Makes `target` the voters of `raft`. For a leader it is one step of joint consensus away. For
/// others it can be anything, because recovery replaces all voters at once.
pub fn set_membership(raft: &mut Raft<LogWindow>, target: &Membership) {
    let is_joint = !target.outgoing_voters.is_empty();
    let settled_voters = if is_joint { &target.outgoing_voters } else { &target.voters };
    let is_removed = |membership: &Membership| !membership.voters.contains(&Incarnation(raft.id));
    if raft.state != raft::StateRole::Follower && !is_joint && is_removed(target) {
        raft.become_follower(raft.term, raft::INVALID_ID);
    }
    leave_joint_state(raft);
    if get_membership(raft).voters != *settled_voters {
        enter_joint_state(raft, settled_voters);
        leave_joint_state(raft);
    }
    if is_joint {
        enter_joint_state(raft, &target.voters);
    }
}

/// Returns the nodes whose logs hold every entry that was committed up to `membership`.
///
/// A majority of the outgoing voters has every such entry, so a recovery undoes a joint membership.
/// If no node is in both lists, it needs all: the incoming ones could otherwise recover on their own.
pub fn list_recovery_members(membership: &Membership) -> Vec<NodeId> {
    let incoming = membership.list_nodes();
    let mut members: Vec<NodeId> =
        membership.outgoing_voters.iter().map(|voter| voter.get_node()).collect();
    if !incoming.iter().any(|node| members.contains(node)) {
        members.extend(incoming);
        members.sort_unstable();
    }
    members
}

/// The members that a log has excluded, and the nodes that a recovery needs beside the others.
#[derive(Clone, Debug, Default)]
pub struct Exclusions {
    /// By its newest membership, committed or not. A recovery gives them no vote.
    pub newest: Vec<NodeId>,
    /// By its last committed membership and by each later one, in both lists of a joint one. A
    /// recovery does not wait for them.
    pub committed: Vec<NodeId>,
    /// The incoming voters of the joint memberships among those. Another log may hold the end of such
    /// a change, so a recovery must hear them, even if they are no members. Every commit from the
    /// joint membership on needs their majority, so an outgoing voter holds none alone.
    pub joint_nodes: BTreeSet<NodeId>,
}

impl Exclusions {
    /// `later` are the memberships that follow `committed` in the log, oldest first.
    pub fn from_log(committed: &Membership, later: impl Iterator<Item = Membership>) -> Self {
        // A recovery undoes a joint membership.
        let list_excluded = |Membership { voters, outgoing_voters }: &Membership| {
            let settled = if outgoing_voters.is_empty() { voters } else { outgoing_voters };
            Vec::from_iter(settled.iter().filter(|it| it.is_excluded()).map(|it| it.get_node()))
        };
        let mut exclusions = Self { committed: list_excluded(committed), ..Self::default() };
        for membership in [committed.clone()].into_iter().chain(later) {
            exclusions.newest = list_excluded(&membership);
            let voters = membership.voters.iter().chain(&membership.outgoing_voters);
            let nodes =
                Vec::from_iter(voters.filter(|it| !it.is_excluded()).map(|it| it.get_node()));
            exclusions.committed.retain(|id| exclusions.newest.contains(id) && !nodes.contains(id));
            if !membership.outgoing_voters.is_empty() {
                let incoming = membership.voters.iter().filter(|it| !it.is_excluded());
                exclusions.joint_nodes.extend(incoming.map(|it| it.get_node()));
            }
        }
        exclusions
    }
}

/// Returns the change that the leader `raft` should propose next, so that the `running`
/// incarnations of the members vote. Until they have caught up, it makes them learners.
/// `requested_members` become the members once all of them have caught up, and `absent_members` are
/// excluded.
///
/// Learners count towards nothing, so only the leader knows them and no entry records them.
pub fn plan_membership(
    raft: &mut Raft<LogWindow>,
    requested_members: &[NodeId],
    absent_members: &[NodeId],
    running: &[Standing],
    transfers: &Transfers,
) -> Option<Membership> {
    let current = get_membership(raft);
    let committed_index = raft.raft_log.committed;
    if !current.outgoing_voters.is_empty() {
        // The outgoing voters committed the joint membership on their own. Once its end is in any
        // log, a recovery no longer waits for them.
        let has_synced = |voter: &&Incarnation| {
            raft.prs().get(voter.0).is_some_and(|progress| progress.matched >= committed_index)
        };
        return (current.voters.iter().filter(has_synced).count() > current.voters.len() / 2)
            .then_some(Membership { voters: current.voters, outgoing_voters: Vec::new() });
    }
    let members = current.list_nodes();
    let is_joining = |other: &&Standing| {
        let node = other.get_node();
        (members.contains(&node) || (requested_members.contains(&node) && other.can_write))
            && !current.voters.contains(&other.incarnation)
    };
    let joining: Vec<Incarnation> =
        running.iter().filter(is_joining).map(|other| other.incarnation).collect();
    set_learners(raft, &list_ids(&joining));
    let has_caught_up = |learner: &&Incarnation| {
        raft.prs().get(learner.0).is_some_and(|progress| {
            // A restarted member replaces a voter that has ended. A new one may replace a running
            // voter, so it must first show that its disk accepts the log.
            let index = match members.contains(&learner.get_node()) {
                true => transfers.get_received_index(learner.0, progress),
                false => progress.matched,
            };
            index >= committed_index.saturating_sub(MAX_LEARNER_LAG).max(1)
        })
    };
    let find_voter = |&node: &NodeId| {
        if absent_members.contains(&node) {
            return Some(Incarnation::excluded(node));
        }
        let mut candidates = joining.iter().filter(has_caught_up).chain(&current.voters);
        candidates.find(|candidate| candidate.get_node() == node).copied()
    };
    let find_voters = |nodes: &[NodeId]| nodes.iter().map(find_voter).collect::<Option<Vec<_>>>();
    let voters = find_voters(requested_members).or_else(|| find_voters(&members))?;
    (voters != current.voters).then_some(Membership { voters, outgoing_voters: current.voters })
}

fn set_learners(raft: &mut Raft<LogWindow>, learners: &[u64]) {
    let current = raft.prs().conf().to_conf_state().learners;
    let additions = learners.iter().filter(|id| !current.contains(id));
    let removals = current.iter().filter(|id| !learners.contains(id));
    let additions = additions.map(|&id| (ConfChangeType::AddLearnerNode, id));
    for change in additions.chain(removals.map(|&id| (ConfChangeType::RemoveNode, id))) {
        apply_changes(raft, ConfChangeTransition::Auto, [change]);
    }
}
