//! The settings of the Raft node, and the timing of its elections.

use raft::{
    Raft, RawNode, StateRole,
    eraftpb::{HardState, MessageType},
};

use crate::{
    Incarnation, MAX_MEMBER_COUNT, Membership,
    membership::{create_conf_state, get_membership},
    window::LogWindow,
};

const HEARTBEAT_TICKS: usize = 2;
/// A follower that has heard its leader within this time refuses to vote, and a leader that has
/// not heard a majority steps down.
const LEASE_TICKS: usize = 10;
pub const MAX_ROUND_TRIP_TICKS: usize = 3;
const MAX_APPEND_BYTES: u64 = 256 << 10;
const MAX_APPENDS_IN_FLIGHT: usize = 8;

/// Returns the leader, if its lease has not expired.
pub fn find_leader(raft: &Raft<LogWindow>) -> Option<Incarnation> {
    let is_known = raft.leader_id != raft::INVALID_ID && raft.election_elapsed < LEASE_TICKS;
    is_known.then_some(Incarnation(raft.leader_id))
}

/// Advances Raft's timers. The election timeouts of the followers differ by `round_trip_ticks`,
/// in place of the library's unseeded random ones, so that runs repeat and votes rarely split.
pub fn tick_timers(node: &mut RawNode<LogWindow>, may_campaign: bool, round_trip_ticks: usize) {
    let raft = &mut node.raft;
    if !may_campaign && raft.state != StateRole::Leader {
        raft.election_elapsed = raft.election_elapsed.min(LEASE_TICKS - 1);
    }
    let voters = get_membership(raft).voters;
    let rank = voters.iter().filter(|voter| voter.0 < raft.id && voter.0 != raft.leader_id).count();
    let stagger_ticks = rank.min(MAX_MEMBER_COUNT) * round_trip_ticks;
    raft.set_randomized_election_timeout(LEASE_TICKS + 1 + stagger_ticks);
    node.tick();
}

/// Skips the wait for the heartbeats of a leader that has stepped down.
pub fn end_lease(node: &mut RawNode<LogWindow>) {
    node.raft.election_elapsed = LEASE_TICKS;
}

pub fn step_down(node: &mut RawNode<LogWindow>) {
    let raft = &mut node.raft;
    raft.become_follower(raft.term, raft::INVALID_ID);
}

/// Restarts the election timer after a granted pre-vote, so that two candidates do not split
/// the votes. Only once a term, because a replica that hears nobody would ask forever.
pub(super) fn yield_to_pre_candidate(node: &mut RawNode<LogWindow>, yielded_term: &mut u64) {
    let raft = &node.raft;
    let Some(response) = raft.msgs.last() else { return };
    let is_grant = response.msg_type == MessageType::MsgRequestPreVoteResponse && !response.reject;
    let has_lower_priority = raft.state == StateRole::Follower
        || (raft.state == StateRole::PreCandidate && response.to < raft.id);
    if is_grant && has_lower_priority && *yielded_term <= raft.term {
        *yielded_term = raft.term + 1;
        step_down(node);
    }
}

/// Skips the election timeout after a vote was refused to a candidate with a shorter log. The term
/// of that candidate has deposed the leader, and has restarted the timer as if a leader existed.
pub(super) fn end_lease_after_refused_vote(node: &mut RawNode<LogWindow>) {
    let raft = &mut node.raft;
    let is_refusal = (raft.msgs.last())
        .is_some_and(|last| last.msg_type == MessageType::MsgRequestVoteResponse && last.reject);
    let is_undecided = raft.vote == raft::INVALID_ID && raft.leader_id == raft::INVALID_ID;
    if is_refusal && is_undecided && raft.state == StateRole::Follower {
        raft.election_elapsed = raft.election_elapsed.max(LEASE_TICKS);
    }
}

pub fn create_node(
    incarnation: Incarnation,
    mut window: LogWindow,
    membership: &Membership,
    term: u64,
    commit: u64,
) -> RawNode<LogWindow> {
    let config = raft::Config {
        id: incarnation.0,
        heartbeat_tick: HEARTBEAT_TICKS,
        election_tick: LEASE_TICKS,
        min_election_tick: LEASE_TICKS + 1,
        max_election_tick: LEASE_TICKS + 2 + MAX_MEMBER_COUNT * MAX_ROUND_TRIP_TICKS,
        applied: window.get_applied_index(),
        max_size_per_msg: MAX_APPEND_BYTES,
        max_inflight_msgs: MAX_APPENDS_IN_FLIGHT,
        check_quorum: true,
        pre_vote: true,
        // `Body::Commit` announces commits.
        skip_bcast_commit: true,
        ..Default::default()
    };
    window.initial_state.hard_state = HardState { term, commit, ..Default::default() };
    window.initial_state.conf_state = create_conf_state(membership, incarnation);
    RawNode::new(&config, window, &slog::Logger::root(slog::Discard, slog::o!()))
        .expect("the configuration is constant, and the membership has a voter")
}
