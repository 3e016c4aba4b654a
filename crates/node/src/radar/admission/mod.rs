//! Paces the new tracks of a radar while the network cannot carry all of them.
//!
//! A new source and its label cost ten times as much as a labelled one. If frames expire at random,
//! each cycle repeats the whole burst and the root associates on partial data.
//!
//! The nearest radars of a target have its *primary* sources, and introduce it. The other radars
//! [claim](super::correlator) its label. A *secondary* source that finds none follows as far as its
//! radar has credit, and the head matches it. See journal/airtime-budget.md.

mod credit;
mod neighbourhood;
mod order;
mod samples;
#[cfg(test)]
pub mod tests;

use rustc_hash::FxHashMap;
use trackmesh_fusion::{PRIMARY_SOURCE_COUNT, SinkLoad, get_primary_count};
use trackmesh_types::{
    Absence, Cycle, Ecef, GeoPoint, LoadLevel, RadarReport, ReportedTrack, TrackKey, TrackNumber,
};

pub use self::samples::take_waiting_positions;
use self::{
    credit::{Credit, Demand, Supply},
    neighbourhood::Neighbourhood,
    order::{OrderKey, compute_order_key, get_tile_position},
    samples::sample_positions,
};

/// The label of a primary source returns within this many cycles. After that it is sent again,
/// since the root may have the track already, which would otherwise grow too old.
const LABEL_DELAY_CYCLES: u64 = 3;
/// No track grows old for lack of a secondary source. So that is repeated only when the labels of
/// this many later pictures lack it, or after the timeout.
const SECONDARY_LOSS_CYCLES: u64 = 2;
const SECONDARY_TIMEOUT_CYCLES: u64 = 8;
/// A secondary source waits for this long for an announcement of its label, and twice as long on an
/// overloaded channel.
const SECONDARY_DELAY_CYCLES: u64 = 3;
/// In a backlog of at most this many cycles most targets have been introduced. An ordinary birth then
/// does not wait for an announcement, and no other source for over `MAX_SECONDARY_DELAY_CYCLES`.
const SHORT_BACKLOG_CYCLES: u8 = 3;
const MAX_SECONDARY_DELAY_CYCLES: u64 = 5;
/// Without a backlog, one cycle carries all unbound sources. So none waits beyond this age, which leaves
/// one cycle before it has to be listed. No neighbour announces the old labels of a restarted radar.
const MAX_HELD_CYCLES: u32 = 2;
/// The births of a list leave at once if they are at most so many, or this share of its tracks.
pub const MAX_ORDINARY_COUNT: usize = 10;
const MAX_ORDINARY_SHARE: f64 = 0.02;
/// The primary sources take this share of the time of a backlog, and at most this many cycles.
const PRIMARY_TIME_SHARE: f64 = 0.33;
const MAX_PRIMARY_CYCLES: f64 = 4.0;
/// With one primary source in place of three, they take this share of that time.
const OVERLOADED_PRIMARY_FACTOR: f64 = 0.5;
/// So many radars then announce each label, since a broadcast can be lost.
const OVERLOADED_ANNOUNCER_COUNT: usize = 2;
/// The busy shares up to which primary and secondary sources fill a channel.
const GOAL_SHARES: [f64; 2] = [0.95, 0.85];
/// The primary sources that a saturated neighbourhood still sends in a cycle, for each bit/s.
const MIN_SOURCES_PER_BIT_S: f64 = 0.0003;
/// In a short backlog, a radar sends at least this many secondary sources a cycle. They are those that
/// matched no label, so most need a test at the root.
const REMAINDER_RATE: f64 = 64.0;
/// Once claims have left at most this share of a radar's secondary sources, most of the rest match no
/// label. Many are the rivals of wrong claims, whose repair starts when they reach the root.
const REMAINDER_SHARE: f64 = 0.1;

/// What limits the new tracks of one list.
pub struct Limits {
    pub load: SinkLoad,
    pub level: LoadLevel,
    /// On separate channels, three introducers list all sources sooner than one, at any level.
    pub is_channel_shared: bool,
    /// It has room by measurement, whatever `load` estimates.
    pub is_channel_free: bool,
    /// Many tracks of the list lack a label.
    pub has_bulk: bool,
    /// Of the busiest channel between the radar and the sink.
    pub busy_share: f64,
    pub rate_bit_s: f64,
    /// How many radars will report a target in every cycle.
    pub source_limit: f64,
    /// The radar has the labels of the pictures up to this cycle.
    pub label_version: Cycle,
    /// The tracks whose claims the root merge has yet to answer, sorted.
    pub claimed_numbers: Vec<TrackNumber>,
    /// Of the list.
    pub track_count: usize,
    /// Neighbours have announced labels in the last cycle, so more are likely to follow.
    pub hears_labels: bool,
    /// The radar has just joined a running network, which announced the labels of its targets long ago.
    pub has_just_joined: bool,
    /// The positions of the neighbouring radars.
    pub neighbours: Vec<GeoPoint>,
}

impl Limits {
    fn is_backlog_short(&self) -> bool {
        // The estimate of the root merge assumes that a channel has room.
        self.load.backlog_cycles <= SHORT_BACKLOG_CYCLES
            && (self.has_just_joined || !(self.has_bulk && self.is_overloaded()))
    }

    /// Returns whether one radar introduces a target, and all targets precede any further source.
    fn is_overloaded(&self) -> bool {
        self.is_channel_shared && self.level.is_overloaded()
    }

    fn get_primary_count(&self) -> usize {
        if self.is_channel_shared { get_primary_count(self.level) } else { PRIMARY_SOURCE_COUNT }
    }

    /// Returns the supplies of the primary and of the secondary sources.
    fn compute_supplies(&self) -> [Supply; 2] {
        let secondary = Supply {
            channel_cycles: self.load.backlog_cycles.into(),
            merge_cycles: self.load.merge_cycles.into(),
            busy_share: self.busy_share,
            goal_share: GOAL_SHARES[1],
            min_rate: if self.is_backlog_short() { REMAINDER_RATE } else { 0.0 },
        };
        let primary = Supply {
            channel_cycles: (PRIMARY_TIME_SHARE * secondary.channel_cycles).min(MAX_PRIMARY_CYCLES)
                * if self.is_overloaded() { OVERLOADED_PRIMARY_FACTOR } else { 1.0 },
            // A count of sources would end at another tile for each radar.
            merge_cycles: match self.load.tile_credit {
                Some(_) => 0.0,
                None => PRIMARY_TIME_SHARE * secondary.merge_cycles,
            },
            goal_share: GOAL_SHARES[0],
            min_rate: MIN_SOURCES_PER_BIT_S * self.rate_bit_s / (self.neighbours.len() + 1) as f64,
            ..secondary
        };
        [primary, secondary]
    }

    /// Returns whether a source that left in the cycle `sent` may still get its label in `cycle`.
    fn is_label_pending(&self, is_primary: bool, sent: Cycle, cycle: Cycle) -> bool {
        if is_primary {
            return cycle < sent + LABEL_DELAY_CYCLES;
        }
        self.label_version < sent + SECONDARY_LOSS_CYCLES && cycle < sent + SECONDARY_TIMEOUT_CYCLES
    }
}

/// Of a track that lacks a label.
#[derive(Clone, Copy, PartialEq)]
enum State {
    WaitingSince(Cycle),
    SentIn(Cycle),
    /// One of at most `MAX_ORDINARY_COUNT` ordinary births, which are sent in every cycle. With one
    /// repeat in `LABEL_DELAY_CYCLES`, the loss of that repeat would make its track too old.
    Unpaced,
}

/// The primary or the secondary sources of one list.
#[derive(Default)]
struct Class {
    demand: Demand,
    /// Those that may leave, each with whether that is its first attempt. So repeats sort first.
    candidates: Vec<(bool, OrderKey, TrackNumber)>,
    /// They are the remainder of the claims on a free channel, and all leave at once.
    is_remainder: bool,
}

/// What the admission has done with the unlabelled tracks of a report.
#[derive(Default)]
pub struct Outcome {
    /// Of the tracks that it has taken out and that will be reported in every cycle, each with its position.
    pub samples: Vec<(Absence, Ecef)>,
    /// The number of the other tracks that it has taken out.
    pub spare_count: u32,
    /// The sources of a backlog whose labels the radar is to announce.
    pub introduced_numbers: Vec<TrackNumber>,
}

#[derive(Default)]
pub struct Admission {
    states: FxHashMap<TrackNumber, State>,
    /// Of the primary and of the secondary sources.
    credits: [Credit; 2],
    /// The last cycle with a backlog of primary sources.
    primary_cycle: Cycle,
    /// The most secondary sources that have waited at once since none did.
    max_secondary_count: usize,
    /// The last list has had such a backlog on an overloaded channel.
    pub postpones_announcements: bool,
    /// The introduced sources whose announcements wait for the credit, each with the position of its tile.
    unannounced: Vec<(TrackNumber, u32)>,
}

impl Admission {
    /// Returns whether more new tracks wait than a list as a rule has.
    pub fn has_backlog(&self) -> bool {
        let waiting = self.states.values().filter(|state| matches!(state, State::WaitingSince(_)));
        waiting.count() > MAX_ORDINARY_COUNT
    }

    /// Returns whether the track `number` of the last list has not been sent yet.
    pub fn is_waiting(&self, number: TrackNumber) -> bool {
        matches!(self.states.get(&number), Some(State::WaitingSince(_)))
    }

    /// Takes those unlabelled tracks out of `report` that have to wait, or whose label is under way.
    ///
    /// Without `limits`, every track is sent in each cycle until its label arrives.
    pub fn limit_report(&mut self, report: &mut RadarReport, limits: Option<&Limits>) -> Outcome {
        let sent = State::SentIn(report.cycle);
        let Some(limits) = limits else {
            let states = list_unlabelled(report).map(|(number, _)| (number, sent)).collect();
            let introduced_numbers = self.take_announcements(u32::MAX);
            *self = Self { states, ..Self::default() };
            return Outcome { introduced_numbers, ..Outcome::default() };
        };
        let neighbourhood = Neighbourhood::new(report.origin, &limits.neighbours);
        let classes = self.classify_sources(report, &neighbourhood, limits);
        self.postpones_announcements =
            limits.is_overloaded() && classes[0].demand.waiting_count > MAX_ORDINARY_COUNT;
        let [granted, _] = self.grant_sources(classes, report.cycle, limits);
        self.unannounced.extend(granted);
        let credit = limits.load.tile_credit;
        let tile_limit = credit.map_or(u32::MAX, |it| it.compute_announcement_limit(report.cycle));
        let mut introduced_numbers = self.take_announcements(tile_limit);
        let announced = list_unlabelled(report).filter(|(_, track)| {
            limits.is_overloaded()
                && neighbourhood.count_nearer_radars(track) < OVERLOADED_ANNOUNCER_COUNT
        });
        introduced_numbers.extend(announced.map(|(number, _)| number));
        let is_withheld = |track: &mut ReportedTrack| match track.key {
            TrackKey::Unlabelled(number) => ![sent, State::Unpaced].contains(&self.states[&number]),
            _ => false,
        };
        let (spare, responsible): (Vec<_>, Vec<_>) = (report.tracks.extract_if(.., is_withheld))
            .partition(|track| neighbourhood.is_spare(track, limits.source_limit));
        let positions_m = responsible.iter().map(|track| track.position_m).collect();
        let samples = sample_positions(&neighbourhood.plane, positions_m);
        Outcome { samples, spare_count: spare.len() as u32, introduced_numbers }
    }

    /// Returns the introduced sources in the tiles before `tile_limit`, once.
    fn take_announcements(&mut self, tile_limit: u32) -> Vec<TrackNumber> {
        let open = self.unannounced.extract_if(.., |&mut (_, position)| position < tile_limit);
        open.map(|(number, _)| number).collect()
    }

    /// Updates `states`, and returns the primary and the secondary sources.
    fn classify_sources(
        &mut self,
        report: &RadarReport,
        neighbourhood: &Neighbourhood,
        limits: &Limits,
    ) -> [Class; 2] {
        let (cycle, previous_states) = (report.cycle, std::mem::take(&mut self.states));
        let birth_count =
            list_unlabelled(report).filter(|(n, _)| !previous_states.contains_key(n)).count();
        let max_count =
            MAX_ORDINARY_COUNT.max((MAX_ORDINARY_SHARE * limits.track_count as f64) as usize);
        // A source that precedes the primary ones of its target would form a track by itself.
        let is_ordinary = birth_count <= max_count
            && (limits.is_backlog_short() || self.primary_cycle + LABEL_DELAY_CYCLES <= cycle);
        let unpaced_count =
            previous_states.values().filter(|&&state| state == State::Unpaced).count();
        let birth_state = match is_ordinary {
            true if unpaced_count + birth_count <= MAX_ORDINARY_COUNT => State::Unpaced,
            true => State::SentIn(cycle),
            false => State::WaitingSince(cycle),
        };
        let get_birth_state = |is_primary: bool| {
            let has_room = is_primary || !limits.is_overloaded() || limits.is_backlog_short();
            if has_room { birth_state } else { State::WaitingSince(cycle) }
        };
        let delay_cycles = SECONDARY_DELAY_CYCLES * (1 + u64::from(limits.is_overloaded()));
        let may_follow = |since: Cycle| {
            let is_overdue =
                limits.is_backlog_short() && since + MAX_SECONDARY_DELAY_CYCLES <= cycle;
            let is_announcing = limits.hears_labels && limits.load.backlog_cycles > 0;
            let start = since.max(self.primary_cycle - 1);
            is_overdue
                || (!is_announcing && (limits.has_just_joined || start + delay_cycles <= cycle))
        };
        let create_candidate = |is_first_attempt: bool, number, track| {
            (is_first_attempt, compute_order_key(&neighbourhood.plane, track), number)
        };
        let (mut classes, mut early_sources) = (<[Class; 2]>::default(), Vec::new());
        for (number, track) in list_unlabelled(report) {
            let is_primary = neighbourhood.count_nearer_radars(track) < limits.get_primary_count();
            let class = &mut classes[usize::from(!is_primary)];
            let state =
                previous_states.get(&number).copied().unwrap_or(get_birth_state(is_primary));
            self.states.insert(number, state);
            let (may_leave, is_first_attempt) = match state {
                _ if limits.claimed_numbers.binary_search(&number).is_ok() => continue,
                State::SentIn(sent) if limits.is_label_pending(is_primary, sent, cycle) => {
                    class.demand.in_flight_count += 1;
                    continue;
                }
                State::Unpaced => continue,
                State::WaitingSince(_)
                    if limits.load.backlog_cycles == 0
                        && track.ages.held_cycles >= MAX_HELD_CYCLES =>
                {
                    self.states.insert(number, State::SentIn(cycle));
                    continue;
                }
                State::SentIn(_) => (true, false),
                State::WaitingSince(since) => (is_primary || may_follow(since), true),
            };
            class.demand.waiting_count += 1;
            match may_leave {
                true => class.candidates.push(create_candidate(is_first_attempt, number, track)),
                false => early_sources.push((number, track)),
            }
        }
        let secondary = &mut classes[1];
        let waiting_count = secondary.demand.waiting_count;
        secondary.is_remainder =
            self.record_secondary_count(waiting_count) && limits.is_channel_free;
        if secondary.is_remainder {
            let sources = early_sources.into_iter();
            secondary.candidates.extend(sources.map(|(n, track)| create_candidate(true, n, track)));
        }
        if let Some(credit) = limits.load.tile_credit {
            let tile_limits = [credit.compute_limit(cycle), credit.compute_secondary_limit(cycle)];
            for (class, limit) in classes.iter_mut().zip(tile_limits) {
                class.candidates.retain(|&(is_first_attempt, key, _)| {
                    !is_first_attempt || get_tile_position(key) < limit
                });
            }
        }
        classes
    }

    /// Returns whether the `waiting_count` secondary sources are the remainder of a backlog.
    fn record_secondary_count(&mut self, waiting_count: usize) -> bool {
        self.max_secondary_count =
            if waiting_count == 0 { 0 } else { self.max_secondary_count.max(waiting_count) };
        (waiting_count as f64) < REMAINDER_SHARE * self.max_secondary_count as f64
    }

    /// Marks as many candidates of each class as sent in `cycle` as its credit allows, and returns them,
    /// each with the position of its tile.
    fn grant_sources(
        &mut self,
        classes: [Class; 2],
        cycle: Cycle,
        limits: &Limits,
    ) -> [Vec<(TrackNumber, u32)>; 2] {
        let has_backlog =
            classes.each_ref().map(|class| class.demand.waiting_count > MAX_ORDINARY_COUNT);
        // A radar that is far from its targets has no primary sources, but its neighbours do.
        if has_backlog[0] || (has_backlog[1] && self.primary_cycle == Cycle(0)) {
            self.primary_cycle = cycle;
        }
        let (supplies, mut granted) = (limits.compute_supplies(), <[Vec<_>; 2]>::default());
        for (index, class) in classes.into_iter().enumerate() {
            let (Class { demand, mut candidates, is_remainder }, mut supply) =
                (class, supplies[index]);
            if is_remainder {
                supply.min_rate = supply.min_rate.max(demand.waiting_count as f64);
            }
            if demand.waiting_count + demand.in_flight_count == 0 {
                self.credits[index] = Credit::default();
            } else if !candidates.is_empty() {
                candidates.sort_unstable();
                candidates.truncate(self.credits[index].grant_sources(demand, supply));
                let sources = candidates.into_iter();
                granted[index].extend(sources.map(|(_, key, n)| (n, get_tile_position(key))));
            }
        }
        self.states
            .extend(granted.iter().flatten().map(|&(number, _)| (number, State::SentIn(cycle))));
        granted
    }
}

/// Takes the unlabelled tracks that will be redundant sources out of `report`.
pub fn remove_spare_sources(report: &mut RadarReport, limits: &Limits) -> Outcome {
    let neighbourhood = Neighbourhood::new(report.origin, &limits.neighbours);
    let is_spare = |track: &mut ReportedTrack| {
        track.key.get_label().is_none() && neighbourhood.is_spare(track, limits.source_limit)
    };
    let spare_count = report.tracks.extract_if(.., is_spare).count() as u32;
    Outcome { spare_count, ..Outcome::default() }
}

/// Takes the births out of `report` whose targets nearer `neighbours` are likely to report, and returns
/// those of this list. The label of a birth that has followed the last picture is still under way.
pub fn take_secondary_births(
    report: &mut RadarReport,
    neighbours: &[GeoPoint],
) -> Vec<ReportedTrack> {
    let neighbourhood = Neighbourhood::new(report.origin, neighbours);
    let is_secondary = |track: &mut ReportedTrack| {
        track.key.get_label().is_none()
            && track.ages.held_cycles <= 1
            && neighbourhood.count_nearer_radars(track) >= PRIMARY_SOURCE_COUNT
    };
    report.tracks.extract_if(.., is_secondary).filter(|track| track.ages.held_cycles == 0).collect()
}

fn list_unlabelled(report: &RadarReport) -> impl Iterator<Item = (TrackNumber, &ReportedTrack)> {
    report.tracks.iter().filter_map(|track| match track.key {
        TrackKey::Unlabelled(number) => Some((number, track)),
        _ => None,
    })
}
