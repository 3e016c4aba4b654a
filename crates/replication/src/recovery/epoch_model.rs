//! An exhaustive check of epochs on four stations, under recoveries, replacements, resizes, lost
//! disks, and images of a disk or of a whole machine.
//!
//! The decisions to compare logs and to begin an epoch are those of the real `Survey`. Each commit and
//! each comparison is atomic here; `model` checks their messages.

use stateright::{Checker, Model, Property};

use super::{
    plan::{Candidate, EpochPhase, Survey},
    *,
};
use crate::{EpochState, relation::Relation};

const STATION_COUNT: usize = 4;
const EPOCH_COUNT: usize = 3;
const ALL: Set = 0b1111;

/// Bit N selects station N, or epoch N.
type Set = u8;

fn iterate(set: Set) -> impl Iterator<Item = usize> + Clone {
    (0..STATION_COUNT).filter(move |index| set >> index & 1 == 1)
}

fn list_nodes(set: Set) -> Vec<NodeId> {
    iterate(set).map(|index| NodeId(index as u16)).collect()
}

fn is_majority(set: Set, members: Set) -> bool {
    2 * (set & members).count_ones() > members.count_ones()
}

/// The archive of one epoch on one station. It is blank if `members` is empty.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Log {
    members: Set,
    former_members: Set,
    superseded: Set,
    /// Bit N is the Nth entry of the run. One log is a prefix of another if it lacks only later bits.
    entries: u8,
    has_picture: bool,
}

impl Log {
    fn extends(&self, other: &Self) -> bool {
        let mask = (1u16 << (u8::BITS - other.entries.leading_zeros())) - 1;
        self.entries & mask as u8 == other.entries
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Station {
    pin: u8,
    earlier_pins: Set,
    configured: Set,
    logs: [Log; EPOCH_COUNT],
    is_voter: bool,
    is_founder: bool,
}

impl Station {
    fn get_log(&self) -> Log {
        self.logs[usize::from(self.pin)]
    }

    fn move_to(&mut self, epoch: u8) {
        self.earlier_pins = (self.earlier_pins | 1 << self.pin) & !(1 << epoch);
        (self.pin, self.is_voter, self.is_founder) = (epoch, false, false);
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    stations: [Station; STATION_COUNT],
    /// Of station 0.
    image: Option<Station>,
    /// The longest log that each epoch has committed.
    saved: [Log; EPOCH_COUNT],
    /// The stations that have lost their log of each epoch, or have left it for a superseded one.
    lost: [Set; EPOCH_COUNT],
    /// The epoch in which station 0 voted before it started on its image.
    interrupted_epoch: Option<u8>,
    last_epoch: u8,
    entry_count: u8,
    fault_count: u8,
    join_count: u8,
    has_fork: bool,
}

/// A `Set` holds the stations that reach each other.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Save(Set),
    /// The member `old` leaves, unless it is `STATION_COUNT`.
    Replace {
        set: Set,
        old: usize,
        new: usize,
    },
    Admit(usize, Set),
    CompareLogs(usize, Set),
    /// `root recover`, or `root resize` once the epoch is retired.
    BeginEpoch {
        founder: usize,
        members: Set,
    },
    Join(usize, u8),
    Restart(usize),
    Erase(usize),
    TakeImage,
    LoadImage {
        is_whole_machine: bool,
    },
}

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Implemented,
    /// `root replace` can add a member.
    GrowWithinEpoch,
    /// A log that has just begun its epoch starts it with any majority, also after a restart.
    FoundFromDisk,
}

struct EpochModel {
    rule: Rule,
    initial_members: Set,
    max_epoch: u8,
    max_entry_count: u8,
    max_fault_count: u8,
    max_join_count: u8,
}

impl State {
    fn is_within_budget(&self, epoch: usize) -> bool {
        2 * self.lost[epoch].count_ones() < self.saved[epoch].members.count_ones()
    }

    /// Returns the epoch and the best log of `set`, if that is a majority of voters.
    fn find_quorum(&self, set: Set) -> Option<(usize, Log)> {
        let stations = iterate(set).map(|index| &self.stations[index]);
        let best = stations.clone().max_by_key(|station| station.get_log().entries)?;
        let (epoch, log) = (best.pin, best.get_log());
        let can_vote = |it: &Station| it.is_voter && it.pin == epoch && log.extends(&it.get_log());
        (set & !log.members == 0 && is_majority(set, log.members) && stations.clone().all(can_vote))
            .then_some((epoch.into(), log))
    }

    /// Makes `set` voters with `log`, which records their earlier pins.
    fn commit_log(&mut self, set: Set, epoch: usize, mut log: Log) {
        self.has_fork |= self.is_within_budget(epoch) && !log.extends(&self.saved[epoch]);
        log.superseded |= iterate(set).fold(0, |pins, it| pins | self.stations[it].earlier_pins);
        self.saved[epoch] = log;
        for index in iterate(set) {
            let station = &mut self.stations[index];
            (station.logs[epoch], station.is_voter, station.is_founder) = (log, true, false);
        }
    }

    fn append_entry(&mut self, log: &mut Log) {
        log.entries |= 1 << self.entry_count;
        self.entry_count += 1;
    }

    fn replace_station(&mut self, index: usize, station: Station) {
        let previous = self.stations[index];
        for epoch in 0..EPOCH_COUNT {
            let is_left = epoch == usize::from(previous.pin) && station.pin != previous.pin;
            if is_left || previous.logs[epoch] != station.logs[epoch] {
                self.lost[epoch] |= 1 << index;
            }
        }
        self.stations[index] = Station { is_voter: false, is_founder: false, ..station };
        self.fault_count += 1;
    }
}

impl EpochModel {
    /// Calls `decide` with the survey that station `own` has of `set`.
    fn survey<T>(
        &self,
        state: &State,
        own: usize,
        set: Set,
        decide: impl FnOnce(&Survey) -> T,
    ) -> T {
        let (station, log) = (state.stations[own], state.stations[own].get_log());
        let members = state.stations.map(|it| match it.get_log().members {
            0 => list_nodes(it.configured),
            members => list_nodes(members),
        });
        let create_candidate = |index: usize| {
            let other = state.stations[index].get_log();
            let standing = Standing {
                incarnation: Incarnation::first(NodeId(index as u16)),
                term: 0,
                position: LogPosition { term: 1, index: other.entries.into() },
                is_voter: state.stations[index].is_voter,
                knows_leader: false,
                can_write: true,
                is_blank: other.members == 0,
            };
            let relation = match (other.extends(&log), log.extends(&other)) {
                (true, true) => Relation::Level,
                (true, false) => Relation::Ahead,
                (false, true) => Relation::Behind,
                (false, false) => Relation::Conflicting,
            };
            Candidate {
                standing,
                relation,
                members: &members[index],
                is_restored: false,
                is_saving: false,
                is_excluded: false,
                supports_exclusion: true,
                is_confirmed: true,
            }
        };
        let (others, foreign): (Vec<usize>, Vec<usize>) =
            iterate(set & !(1 << own)).partition(|&it| state.stations[it].pin == station.pin);
        let is_unused = station.pin > 0 && log.members != 0 && !log.has_picture;
        let get_pin =
            |index: usize| (NodeId(index as u16), EpochId(state.stations[index].pin.into()));
        decide(&Survey {
            own: create_candidate(own),
            others: others.into_iter().map(create_candidate).collect(),
            foreign: foreign.into_iter().map(get_pin).collect(),
            configured: &list_nodes(station.configured),
            exclusions: Default::default(),
            epoch: &EpochState {
                superseded: iterate(log.superseded).map(|epoch| EpochId(epoch as u64)).collect(),
                former_members: list_nodes(log.former_members),
                ..EpochState::default()
            },
            phase: match is_unused {
                true if station.is_founder || self.rule == Rule::FoundFromDisk => {
                    EpochPhase::Founding
                }
                true => EpochPhase::Unused,
                false => EpochPhase::Established,
            },
        })
    }

    /// Returns the participants of the round that `own` completes among `set`.
    fn complete_round(&self, state: &State, own: usize, set: Set) -> Option<Set> {
        let proposal = self.survey(state, own, set, |it| it.plan_round(|_| 1)).ok()?.proposal;
        let indexes = proposal.participants.iter().map(|it| usize::from(it.get_node().0));
        let is_accepted =
            |index| self.survey(state, index, set, |it| it.is_compatible_with(&proposal));
        indexes.clone().all(is_accepted).then(|| indexes.fold(0, |set, index| set | 1 << index))
    }

    /// Returns `None` if `action` is not enabled.
    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Save(set) => {
                let (epoch, mut log) = state.find_quorum(set)?;
                state.append_entry(&mut log);
                state.commit_log(set, epoch, Log { has_picture: true, ..log });
            }
            Action::Replace { set, old, new } => {
                let (epoch, mut log) = state.find_quorum(set)?;
                let (members, station) =
                    (log.members & !(1 << old) | 1 << new, state.stations[new]);
                let is_growth = members.count_ones() != log.members.count_ones();
                (is_growth == (old == STATION_COUNT) && members != log.members).then_some(())?;
                (epoch == usize::from(station.pin) && log.extends(&station.get_log()))
                    .then_some(())?;
                is_majority(set | 1 << new, members).then_some(())?;
                state.append_entry(&mut log);
                (log.former_members, log.members) =
                    ((log.former_members | log.members) & !members, members);
                state.commit_log(set | 1 << new, epoch, log);
                for index in iterate(members) {
                    let station = &mut state.stations[index];
                    if usize::from(station.pin) == epoch {
                        station.configured = members;
                    }
                }
                iterate(ALL & set & !members).for_each(|it| state.stations[it].is_voter = false);
            }
            Action::Admit(index, set) => {
                let ((epoch, log), station) = (state.find_quorum(set)?, state.stations[index]);
                let is_member = log.members >> index & 1 == 1 && epoch == usize::from(station.pin);
                (is_member && log.extends(&station.get_log())).then_some(())?;
                state.commit_log(set | 1 << index, epoch, log);
            }
            Action::CompareLogs(own, set) => {
                let participants = self.complete_round(state, own, set)?;
                let station = state.stations[own];
                state.commit_log(participants, station.pin.into(), station.get_log());
            }
            Action::BeginEpoch { founder, members } => {
                self.survey(state, founder, 1 << founder, |it| it.check_branch()).ok()?;
                let (station, mut log) =
                    (state.stations[founder], state.stations[founder].get_log());
                state.append_entry(&mut log);
                log.former_members =
                    (log.former_members | log.members | station.configured) & !members;
                (log.members, log.has_picture) = (members, false);
                log.superseded |= 1 << station.pin;
                state.last_epoch += 1;
                state.saved[usize::from(state.last_epoch)] = log;
                let station = &mut state.stations[founder];
                station.move_to(state.last_epoch);
                (station.logs[usize::from(state.last_epoch)], station.is_founder) = (log, true);
            }
            Action::Join(index, epoch) => {
                let previous = usize::from(state.stations[index].pin);
                if state.saved[previous].superseded >> epoch & 1 == 1 {
                    state.lost[previous] |= 1 << index;
                }
                state.stations[index].move_to(epoch);
                state.stations[index].configured =
                    state.saved[usize::from(epoch)].members | 1 << index;
                state.join_count += 1;
            }
            Action::Restart(index) => {
                (state.stations[index].is_voter, state.stations[index].is_founder) = (false, false)
            }
            Action::Erase(index) => state.replace_station(
                index,
                Station { logs: Default::default(), ..state.stations[index] },
            ),
            Action::TakeImage => {
                state.image =
                    Some(Station { is_voter: false, is_founder: false, ..state.stations[0] })
            }
            Action::LoadImage { is_whole_machine } => {
                let (image, station) = (state.image?, state.stations[0]);
                state.interrupted_epoch = station.is_voter.then_some(station.pin);
                let logs = image.logs;
                state.replace_station(
                    0,
                    if is_whole_machine { image } else { Station { logs, ..station } },
                );
            }
        }
        Some(())
    }

    /// Returns false if a restart of all would not resume the epoch that station 0 has left by its
    /// image, although all other members pin it and have its log.
    fn can_resume(&self, state: &State) -> bool {
        let Some(epoch) = state.interrupted_epoch else { return true };
        let mut state = state.clone();
        state.stations.iter_mut().for_each(|station| station.is_voter = false);
        let members = state.saved[usize::from(epoch)].members;
        !state.is_within_budget(epoch.into())
            || state.stations[0].pin != epoch
                && Some(state.stations[0].pin) != state.image.map(|it| it.pin)
            || iterate(members & !1).any(|index| {
                state.stations[index].pin != epoch || state.stations[index].get_log().members == 0
            })
            || iterate(members).any(|index| {
                state.stations[index].pin == epoch
                    && self.complete_round(&state, index, ALL).is_some()
            })
    }
}

impl Model for EpochModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (mut state, members) = (State::default(), self.initial_members);
        iterate(ALL).for_each(|index| state.stations[index].configured = members | 1 << index);
        let mut log = Log { members, ..Log::default() };
        state.append_entry(&mut log);
        state.commit_log(members, 0, log);
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        let can_append = state.entry_count < self.max_entry_count;
        for set in 1..=ALL {
            actions.extend(iterate(set).map(|own| CompareLogs(own, set)));
            if state.find_quorum(set).is_some() {
                actions.extend(iterate(!set).map(|index| Admit(index, set)));
                actions.extend(can_append.then_some(Save(set)));
                let old_count = STATION_COUNT + usize::from(self.rule == Rule::GrowWithinEpoch);
                for new in iterate(!set).filter(|_| can_append) {
                    actions.extend((0..old_count).map(|old| Replace { set, old, new }));
                }
            }
        }
        if can_append && state.last_epoch < self.max_epoch {
            let choices = [(0, 0b0001), (0, 0b0111), (1, 0b0111)];
            actions.extend(choices.map(|(founder, members)| BeginEpoch { founder, members }));
        }
        for index in 0..STATION_COUNT {
            actions.push(Restart(index));
            actions.extend((state.fault_count < self.max_fault_count).then_some(Erase(index)));
            let epochs = (0..=state.last_epoch).filter(|&it| it != state.stations[index].pin);
            actions.extend(
                epochs.filter(|_| state.join_count < self.max_join_count).map(|it| Join(index, it)),
            );
        }
        if state.fault_count < self.max_fault_count {
            actions.extend(state.image.is_none().then_some(TakeImage));
            actions.extend([false, true].map(|is_whole_machine| LoadImage { is_whole_machine }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        self.apply_action(&mut next, action).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no epoch forks", |_, state: &State| !state.has_fork),
            Property::always("each saved entry is on a disk", |_, state: &State| {
                (0..=state.last_epoch.into()).filter(|&it| state.is_within_budget(it)).all(
                    |epoch| {
                        let saved = &state.saved[epoch];
                        !saved.has_picture
                            || state.stations.iter().any(|it| it.logs[epoch].extends(saved))
                    },
                )
            }),
            Property::always("no image stops a tier", Self::can_resume),
            Property::sometimes("two epochs save at once", |_, state: &State| {
                let epochs = [0b0001, 0b0110].map(|set| Some(state.find_quorum(set)?.0));
                epochs.iter().all(Option::is_some) && epochs[0] != epochs[1]
            }),
            Property::sometimes("a tier resumes beside a machine image", |_, state: &State| {
                state.interrupted_epoch.is_some_and(|epoch| {
                    epoch != state.stations[0].pin && state.find_quorum(0b0110).is_some()
                })
            }),
        ]
    }
}

/// Allows a second epoch, two entries after the first, one disk fault and two joins.
const MODEL: EpochModel = EpochModel {
    rule: Rule::Implemented,
    initial_members: 0b0111,
    max_epoch: 1,
    max_entry_count: 3,
    max_fault_count: 1,
    max_join_count: 2,
};

fn check_model(model: EpochModel) -> impl Checker<EpochModel> {
    let finish_when = stateright::HasDiscoveries::AnyFailures;
    let checker = model.checker().finish_when(finish_when).threads(4).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker
}

/// `TRACKMESH_MODEL_LIMITS=1,4,1,2` sets the four limits of `EpochModel`, in their order.
#[test]
fn no_epoch_forks_and_no_image_stops_a_tier() {
    let mut model = MODEL;
    let limits = [
        &mut model.max_epoch,
        &mut model.max_entry_count,
        &mut model.max_fault_count,
        &mut model.max_join_count,
    ];
    #[expect(clippy::disallowed_methods, reason = "it sizes a test")]
    let text = std::env::var("TRACKMESH_MODEL_LIMITS").unwrap_or_default();
    limits
        .into_iter()
        .zip(text.split_terminator(','))
        .for_each(|(limit, text)| *limit = text.parse().unwrap());
    check_model(model).assert_properties();
}

#[test]
fn weaker_rules_fork_an_epoch() {
    check_model(EpochModel { rule: Rule::FoundFromDisk, ..MODEL })
        .assert_any_discovery("no epoch forks");
    let growing =
        EpochModel { rule: Rule::GrowWithinEpoch, initial_members: 0b0001, max_epoch: 0, ..MODEL };
    check_model(growing).assert_any_discovery("no epoch forks");
}
