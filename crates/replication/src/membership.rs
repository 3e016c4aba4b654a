//! Changes of the voters: how they reach the Raft library, and when a leader proposes one.

use raft::{
    Raft,
    eraftpb::{ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState},
};
use trackmesh_types::NodeId;

use crate::{Incarnation, Membership, transfers::Transfers, window::LogWindow};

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

/// Returns the change that the leader `raft` should propose next, so that the `running`
/// incarnations of `members` vote. Until they have caught up, it makes them learners.
///
/// Learners count towards nothing, so only the leader knows them and no entry records them.
pub fn plan_membership(
    raft: &mut Raft<LogWindow>,
    members: &[NodeId],
    running: &[Incarnation],
    transfers: &Transfers,
) -> Option<Membership> {
    let current = get_membership(raft);
    if !current.outgoing_voters.is_empty() {
        return Some(Membership { voters: current.voters, outgoing_voters: Vec::new() });
    }
    let is_joining = |other: &&Incarnation| {
        members.contains(&other.get_node()) && !current.voters.contains(other)
    };
    let joining: Vec<Incarnation> = running.iter().filter(is_joining).copied().collect();
    set_learners(raft, &list_ids(&joining));
    let has_caught_up = |learner: &&Incarnation| {
        raft.prs().get(learner.0).is_some_and(|progress| {
            transfers.get_received_index(learner.0, progress)
                >= raft.raft_log.committed.saturating_sub(MAX_LEARNER_LAG).max(1)
        })
    };
    let find_voter = |&node: &NodeId| {
        let mut candidates = joining.iter().filter(has_caught_up).chain(&current.voters);
        candidates.find(|candidate| candidate.get_node() == node).copied()
    };
    let voters: Vec<Incarnation> = members.iter().map(find_voter).collect::<Option<_>>()?;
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
