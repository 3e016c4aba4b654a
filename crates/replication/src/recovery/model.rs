//! An exhaustive check of incarnations and recovery on three replicas, one of which loses disks.
//! A leader may exclude any other member at any time.
//!
//! Recovery is the real `Round` and `Proposal`. Raft is abstract: a replica reads the state of the
//! sender in place of a message, and the sender acts on the answer in a separate, arbitrarily late
//! step. So votes, acknowledgements and promises outlive the incarnations that gave them.

use stateright::{Checker, Model, Property};

use super::{
    plan::{Candidate, EpochPhase, Survey},
    *,
};
use crate::{EpochState, membership::Exclusions, relation::Relation};

const NODES: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];
/// The replica whose disk can roll back. It also wins ties for the best log.
const FAULTY_INDEX: usize = 0;

/// The number of each replica's incarnation.
type Voters = [u8; 3];
/// In `Voters`, for `Incarnation::excluded`.
const EXCLUDED: u8 = 254;

/// Sets the running incarnations apart from the reserved ones.
const FIRST_NONCE: u64 = 1 << 8;

/// The incoming and the outgoing voters. They are equal outside a change.
type Configuration = [Voters; 2];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct ModelEntry {
    term: u8,
    /// Tells apart the entries of two leaders with one term.
    author: (u8, u8),
    configuration: Option<Configuration>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    term: u8,
    log: Vec<ModelEntry>,
    committed_count: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
enum Role {
    #[default]
    Follower,
    /// The incarnations that have voted.
    Candidate([Option<u8>; 3]),
    /// The incarnation and the log length of each acknowledgement, and the voters of a recovery.
    Leader([Option<(u8, u8)>; 3], Option<Voters>),
    Coordinator(Round),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    incarnation: u8,
    /// Up to `MAX_UNSYNCED_TERM_COUNT` above that of `disk`.
    term: u8,
    disk: Disk,
    has_voted: bool,
    role: Role,
}

impl Node {
    /// As in the Raft library, a change takes effect when it is committed.
    fn get_configuration(&self) -> Configuration {
        if let Role::Leader(_, Some(voters)) = self.role {
            return [voters; 2];
        }
        let committed = &self.disk.log[..self.disk.committed_count.into()];
        committed.iter().rev().find_map(|entry| entry.configuration).unwrap_or_default()
    }

    fn get_exclusions(&self) -> Exclusions {
        let convert = |voters: Voters| {
            let convert_voter = |(node, number)| match number {
                EXCLUDED => Incarnation::excluded(node),
                _ => Incarnation::placeholder(node),
            };
            NODES.into_iter().zip(voters).map(convert_voter).collect()
        };
        let create_membership = |[voters, outgoing]: Configuration| Membership {
            voters: convert(voters),
            outgoing_voters: convert(outgoing),
        };
        let (committed, later) = self.disk.log.split_at(self.disk.committed_count.into());
        let last = committed.iter().rev().find_map(|entry| entry.configuration).unwrap_or_default();
        let later = later.iter().filter_map(|entry| entry.configuration).map(create_membership);
        Exclusions::from_log(&create_membership(last), later)
    }

    fn has_quorum(&self, has_answered: impl Fn(usize, u8) -> bool) -> bool {
        let count_answers = |voters: Voters| (0..3).filter(|&i| has_answered(i, voters[i])).count();
        self.get_configuration().into_iter().all(|voters| count_answers(voters) >= 2)
    }

    fn get_standing(&self, index: usize) -> Standing {
        let last_term = self.disk.log.last().map_or(0, |entry| entry.term);
        Standing {
            incarnation: Incarnation(
                (index as u64) << 48 | FIRST_NONCE | u64::from(self.incarnation),
            ),
            term: self.term.into(),
            position: LogPosition { term: last_term.into(), index: self.disk.log.len() as u64 },
            is_voter: self
                .get_configuration()
                .iter()
                .any(|voters| voters[index] == self.incarnation),
            // Safety must not rest on timers, so every lease may have expired.
            knows_leader: false,
            can_write: true,
            is_blank: false,
        }
    }

    fn enter_term(&mut self, term: u8) {
        self.disk.term = self.disk.term.max(term.saturating_sub(MAX_UNSYNCED_TERM_COUNT as u8));
        (self.term, self.has_voted, self.role) = (term, false, Role::Follower);
    }

    fn append_entry(&mut self, index: usize, configuration: Option<Configuration>) {
        let (term, author) = (self.term, (index as u8, self.incarnation));
        self.disk.term = term;
        self.disk.log.push(ModelEntry { term, author, configuration });
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    nodes: [Node; 3],
    old_disk: Disk,
    restart_count: u8,
    /// The longest log that any leader has committed.
    saved: Vec<ModelEntry>,
    has_conflict: bool,
}

/// The first index is the replica that acts, and the second is its sender or subject.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Campaign(usize),
    Vote(usize, usize),
    Win(usize),
    Replicate(usize, usize),
    Commit(usize),
    ChangeVoters(usize),
    Exclude(usize, usize),
    Propose(usize),
    /// The subject is unreachable.
    ProposeWithout(usize, usize),
    Promise(usize, usize),
    CompleteRound(usize),
    Restart(usize),
    CopyDisk,
    RestartWithOldDisk,
}

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Implemented,
    /// Plain Raft: a restarted replica keeps its vote.
    KeepIncarnation,
    /// A majority of the replicas compare logs.
    CompareMajority,
    /// A comparison of all logs gives an excluded member its vote at once.
    ReadmitInRound,
    /// A comparison does not wait for a member whose exclusion is not known to be committed.
    TrustUncommittedExclusion,
}

#[derive(Clone, Copy, PartialEq)]
enum ExclusionPhase {
    /// No leader excludes a member.
    Disabled,
    /// The logs start empty.
    Unstarted,
    /// The logs of replicas 0 and 1 start with the exclusion of replica 2.
    Committed,
}

struct RecoveryModel {
    rule: Rule,
    exclusion_phase: ExclusionPhase,
    max_term: u8,
    max_restart_count: u8,
    max_log_length: usize,
}

impl RecoveryModel {
    /// The terms that one recovery skips do not count towards `max_term`.
    fn get_term_limit(&self) -> u8 {
        self.max_term + MAX_UNSYNCED_TERM_COUNT as u8
    }

    /// Returns `None` if `action` is not enabled.
    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Campaign(index) => {
                let node = &mut state.nodes[index];
                (node.term < self.max_term || node.incarnation > 0).then_some(())?;
                start_campaign(node, index)
            }
            Action::Vote(voter, candidate) => cast_vote(&mut state.nodes, voter, candidate),
            Action::Win(index) => win_election(&mut state.nodes[index], index),
            Action::Replicate(follower, leader) => {
                replicate_log(&mut state.nodes, follower, leader)
            }
            Action::Commit(index) => commit_entries(state, index),
            Action::ChangeVoters(index) => change_voters(&mut state.nodes[index], index),
            Action::Exclude(index, absent) => {
                exclude_member(&mut state.nodes[index], index, absent)
            }
            Action::Propose(index) => self.propose_round(&mut state.nodes, index, None),
            Action::ProposeWithout(index, absent) => {
                self.propose_round(&mut state.nodes, index, Some(absent))
            }
            Action::Promise(index, coordinator) => {
                make_promise(&mut state.nodes, index, coordinator)
            }
            Action::CompleteRound(index) => complete_round(&mut state.nodes[index], index),
            Action::Restart(index) => {
                self.restart_node(state, index, state.nodes[index].disk.clone())
            }
            Action::CopyDisk => {
                state.old_disk = state.nodes[FAULTY_INDEX].disk.clone();
                (state.restart_count < self.max_restart_count).then_some(())
            }
            // The old disk is empty until the first copy.
            Action::RestartWithOldDisk => {
                self.restart_node(state, FAULTY_INDEX, state.old_disk.clone())
            }
        }
    }

    fn restart_node(&self, state: &mut State, index: usize, disk: Disk) -> Option<()> {
        let node = &mut state.nodes[index];
        if self.rule == Rule::KeepIncarnation {
            node.has_voted &= disk == node.disk;
        } else {
            (node.incarnation, node.has_voted) = (node.incarnation + 1, false);
        }
        (node.term, node.disk, node.role) = (disk.term, disk, Role::Follower);
        state.restart_count += 1;
        if state.restart_count == self.max_restart_count {
            state.old_disk = Disk::default();
        }
        Some(())
    }

    fn propose_round(
        &self,
        nodes: &mut [Node; 3],
        index: usize,
        absent: Option<usize>,
    ) -> Option<()> {
        // A leader steps down if it cannot commit, and then needs no restart to coordinate.
        matches!(nodes[index].role, Role::Follower | Role::Leader(..)).then_some(())?;
        let member_count = if self.rule == Rule::CompareMajority { 2 } else { 3 };
        let members = &NODES[..member_count];
        let create_candidate = |index: usize| Candidate {
            standing: nodes[index].get_standing(index),
            relation: Relation::Level,
            members,
            is_restored: false,
            is_saving: false,
            is_excluded: nodes[index].get_exclusions().newest.contains(&NODES[index]),
            supports_exclusion: true,
            is_confirmed: true,
        };
        let is_reachable = |&other: &usize| other != index && Some(other) != absent;
        let others = (0..3).filter(is_reachable).map(create_candidate).collect();
        let mut exclusions = nodes[index].get_exclusions();
        if self.rule == Rule::TrustUncommittedExclusion {
            exclusions.committed.clone_from(&exclusions.newest);
        }
        let survey = Survey {
            own: create_candidate(index),
            others,
            configured: members,
            foreign: Vec::new(),
            epoch: &EpochState::default(),
            phase: EpochPhase::Established,
            exclusions,
        };
        let draw_term = |last_term| last_term + MAX_UNSYNCED_TERM_COUNT + 1;
        let mut round = survey.plan_round(draw_term).ok()?;
        if self.rule == Rule::ReadmitInRound {
            round.excluded_members.clear();
        }
        (round.proposal.round.term <= self.get_term_limit().into()).then_some(())?;
        nodes[index].role = Role::Coordinator(round);
        Some(())
    }
}

fn start_campaign(node: &mut Node, index: usize) -> Option<()> {
    node.get_standing(index).is_voter.then_some(())?;
    node.enter_term(node.term + 1);
    let votes = std::array::from_fn(|voter| (voter == index).then_some(node.incarnation));
    (node.has_voted, node.role) = (true, Role::Candidate(votes));
    Some(())
}

fn cast_vote(nodes: &mut [Node; 3], voter_index: usize, candidate_index: usize) -> Option<()> {
    let [voter, candidate] = nodes.get_disjoint_mut([voter_index, candidate_index]).ok()?;
    let (own, other) = (voter.get_standing(voter_index), candidate.get_standing(candidate_index));
    let configuration = candidate.get_configuration();
    let is_addressed = configuration.iter().any(|voters| voters[voter_index] == voter.incarnation);
    let Role::Candidate(votes) = &mut candidate.role else { return None };
    let is_free = own.term < other.term || (own.term == other.term && !voter.has_voted);
    (is_addressed && is_free && own.position <= other.position).then_some(())?;
    voter.enter_term(candidate.term);
    (voter.has_voted, votes[voter_index]) = (true, Some(voter.incarnation));
    Some(())
}

fn win_election(node: &mut Node, index: usize) -> Option<()> {
    let Role::Candidate(votes) = node.role else { return None };
    node.has_quorum(|voter, incarnation| votes[voter] == Some(incarnation)).then_some(())?;
    node.role = Role::Leader([None; 3], None);
    node.append_entry(index, None);
    Some(())
}

fn replicate_log(nodes: &mut [Node; 3], follower_index: usize, leader_index: usize) -> Option<()> {
    let [follower, leader] = nodes.get_disjoint_mut([follower_index, leader_index]).ok()?;
    let Role::Leader(acknowledgements, _) = &mut leader.role else { return None };
    (follower.term <= leader.term).then_some(())?;
    follower.term = leader.term;
    acknowledgements[follower_index] = Some((follower.incarnation, leader.disk.log.len() as u8));
    (follower.disk, follower.has_voted, follower.role) =
        (leader.disk.clone(), true, Role::Follower);
    Some(())
}

fn commit_entries(state: &mut State, index: usize) -> Option<()> {
    let node = &mut state.nodes[index];
    let Role::Leader(mut acknowledgements, _) = node.role else { return None };
    let length = node.disk.log.len() as u8;
    acknowledgements[index] = Some((node.incarnation, length));
    let is_stored =
        |voter: usize, incarnation| acknowledgements[voter] == Some((incarnation, length));
    (node.disk.committed_count < length && node.has_quorum(is_stored)).then_some(())?;
    acknowledgements[index] = None;
    (node.disk.committed_count, node.role) = (length, Role::Leader(acknowledgements, None));
    state.has_conflict |= node.disk.log.iter().zip(&state.saved).any(|(own, saved)| own != saved);
    if node.disk.log.len() > state.saved.len() {
        state.saved.clone_from(&node.disk.log);
    }
    Some(())
}

/// Enters a joint configuration with the incarnations that have caught up, or leaves it.
fn change_voters(node: &mut Node, index: usize) -> Option<()> {
    let Role::Leader(acknowledgements, _) = node.role else { return None };
    let [voters, outgoing] = node.get_configuration();
    let running = std::array::from_fn(|i| acknowledgements[i].map_or(voters[i], |(id, _)| id));
    let next = if voters == outgoing { [running, voters] } else { [voters; 2] };
    let is_settled = usize::from(node.disk.committed_count) == node.disk.log.len();
    (is_settled && next != [voters, outgoing]).then(|| node.append_entry(index, Some(next)))
}

/// Enters a joint configuration without the vote of `absent`.
fn exclude_member(node: &mut Node, index: usize, absent: usize) -> Option<()> {
    let Role::Leader(..) = node.role else { return None };
    let [voters, outgoing] = node.get_configuration();
    let mut next = voters;
    next[absent] = EXCLUDED;
    let is_settled = usize::from(node.disk.committed_count) == node.disk.log.len();
    (is_settled && voters == outgoing && !voters.contains(&EXCLUDED))
        .then(|| node.append_entry(index, Some([next, voters])))
}

fn accept_proposal(node: &mut Node, proposal: &Proposal) {
    node.incarnation += 1;
    node.enter_term(proposal.round.term as u8);
    node.disk.term = node.term;
}

fn make_promise(nodes: &mut [Node; 3], index: usize, coordinator_index: usize) -> Option<()> {
    let [node, coordinator] = nodes.get_disjoint_mut([index, coordinator_index]).ok()?;
    let Role::Coordinator(round) = &mut coordinator.role else { return None };
    round.proposal.is_acceptable_to(&node.get_standing(index)).then_some(())?;
    accept_proposal(node, &round.proposal);
    round.record_promise(node.get_standing(index));
    Some(())
}

fn complete_round(node: &mut Node, index: usize) -> Option<()> {
    let Role::Coordinator(round) = node.role.clone() else { return None };
    round.is_complete(&node.get_standing(index)).then_some(())?;
    accept_proposal(node, &round.proposal);
    let membership = round.create_membership(node.get_standing(index).incarnation);
    let get_number = |id: &Incarnation| if id.is_excluded() { EXCLUDED } else { id.0 as u8 };
    let voters = std::array::from_fn(|i| membership.voters.get(i).map_or(u8::MAX, get_number));
    (node.has_voted, node.role) = (true, Role::Leader([None; 3], Some(voters)));
    node.append_entry(index, Some([voters; 2]));
    Some(())
}

impl Model for RecoveryModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        if self.exclusion_phase != ExclusionPhase::Committed {
            return vec![State::default()];
        }
        let remaining = [0, 0, EXCLUDED];
        let log = [[remaining, [0; 3]], [remaining; 2]].map(|it| ModelEntry {
            term: 1,
            author: (0, 0),
            configuration: Some(it),
        });
        // Only the leader of term 1 need know that the second entry is committed.
        let create_state = |leader: usize| {
            let mut state = State { saved: log.to_vec(), ..State::default() };
            for (index, node) in state.nodes[..2].iter_mut().enumerate() {
                let committed_count = 1 + u8::from(index == leader);
                node.disk = Disk { term: 1, log: log.to_vec(), committed_count };
                (node.term, node.has_voted) = (1, true);
            }
            state.nodes[leader].role = Role::Leader([None; 3], None);
            state
        };
        vec![create_state(0), create_state(1)]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([CopyDisk, RestartWithOldDisk]);
        for index in 0..3 {
            let own_actions =
                [Campaign, Win, Commit, ChangeVoters, Propose, CompleteRound, Restart];
            actions.extend(own_actions.map(|create_action| create_action(index)));
            for other in (0..3).filter(|&other| other != index) {
                actions.extend([
                    Vote(index, other),
                    Replicate(index, other),
                    Promise(index, other),
                ]);
                if self.exclusion_phase != ExclusionPhase::Disabled {
                    actions.extend([Exclude(index, other), ProposeWithout(index, other)]);
                }
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        self.apply_action(&mut next, action).map(|()| next)
    }

    fn within_boundary(&self, state: &State) -> bool {
        let is_bounded = |node: &Node| {
            node.term <= self.get_term_limit() && node.disk.log.len() <= self.max_log_length
        };
        state.restart_count <= self.max_restart_count && state.nodes.iter().all(is_bounded)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn has_saved(state: &State, predicate: impl Fn(&[ModelEntry]) -> bool) -> bool {
            state.restart_count > 0 && predicate(&state.saved)
        }
        vec![
            Property::always("no saved entry is replaced", |_, state: &State| !state.has_conflict),
            Property::sometimes("a recovery keeps a saved entry", |_, state| {
                has_saved(state, |log| log.len() > 1 && log[1].author.1 > 0 && log[0].author.1 == 0)
            }),
            Property::sometimes("a new incarnation joins by joint consensus", |_, state| {
                has_saved(state, |log| {
                    log.iter().filter_map(|e| e.configuration).any(|[a, b]| a != b)
                })
            }),
        ]
    }
}

fn check_model(rule: Rule, max_term: u8, max_restart_count: u8) -> impl Checker<RecoveryModel> {
    let exclusion_phase = ExclusionPhase::Disabled;
    run_checker(RecoveryModel {
        rule,
        exclusion_phase,
        max_term,
        max_restart_count,
        max_log_length: 4,
    })
}

fn run_checker(model: RecoveryModel) -> impl Checker<RecoveryModel> {
    let finish_when = stateright::HasDiscoveries::AnyFailures;
    let checker = model.checker().finish_when(finish_when).threads(4).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker
}

#[test]
fn no_saved_entry_is_replaced() {
    check_model(Rule::Implemented, 2, 2).assert_properties();
}

#[test]
#[ignore = "takes minutes"]
fn no_saved_entry_is_replaced_in_three_terms() {
    check_model(Rule::Implemented, 3, 2).assert_properties();
}

#[test]
fn weaker_rules_replace_a_saved_entry() {
    for rule in [Rule::KeepIncarnation, Rule::CompareMajority] {
        check_model(rule, 2, 1).assert_any_discovery("no saved entry is replaced");
    }
}

/// `bounds` are `max_term`, `max_restart_count` and `max_log_length`.
fn has_exclusion_conflict(rule: Rule, exclusion_phase: ExclusionPhase, bounds: [u8; 3]) -> bool {
    let [max_term, max_restart_count, max_log_length] = bounds;
    let max_log_length = max_log_length.into();
    let model =
        RecoveryModel { rule, exclusion_phase, max_term, max_restart_count, max_log_length };
    run_checker(model).discovery("no saved entry is replaced").is_some()
}

#[test]
fn an_exclusion_counts_only_once_it_is_committed() {
    for rule in [Rule::Implemented, Rule::TrustUncommittedExclusion] {
        let has_conflict = has_exclusion_conflict(rule, ExclusionPhase::Unstarted, [2, 1, 5]);
        assert_eq!(has_conflict, rule != Rule::Implemented);
    }
}

#[test]
fn only_joint_consensus_ends_an_exclusion() {
    for rule in [Rule::Implemented, Rule::ReadmitInRound] {
        let has_conflict = has_exclusion_conflict(rule, ExclusionPhase::Committed, [4, 1, 4]);
        assert_eq!(has_conflict, rule != Rule::Implemented);
    }
}

#[test]
#[ignore = "takes minutes"]
fn no_saved_entry_is_replaced_under_repeated_exclusions_and_restarts() {
    for bounds in [[2, 1, 8], [2, 2, 6], [4, 2, 4], [4, 1, 5]] {
        assert!(!has_exclusion_conflict(Rule::Implemented, ExclusionPhase::Committed, bounds));
    }
    assert!(!has_exclusion_conflict(Rule::Implemented, ExclusionPhase::Unstarted, [2, 2, 5]));
}
