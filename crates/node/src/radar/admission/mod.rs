//! Rate-limits the new tracks of a radar while the network cannot carry all of them.
//!
//! A new source and its label cost ten times as much as a labelled one. If frames expire at random,
//! each cycle repeats the whole burst and the root associates on partial data.
//!
//! The *primary* sources of a target introduce it together, in the turn of its tile. In a *staged*
//! start, only its nearest radars are primary. The *secondary* sources follow as far as their radar
//! has credit, and the head matches them to the labelled track. See journal/source-budget.md.

mod credit;
mod samples;
mod turns;

use rustc_hash::FxHashMap;
use trackmesh_fusion::PRIMARY_SOURCE_COUNT;
use trackmesh_types::{
    Absence, Cycle, Ecef, GeoPoint, LocalPlane, RadarReport, ReportedTrack, TrackKey, TrackNumber,
};

pub use self::samples::take_waiting_positions;
use self::{
    credit::{Credit, Demand, MIN_RATE},
    samples::sample_positions,
    turns::{MAX_PERIOD, compute_secondary_order, has_turn},
};

/// About one source in this many is primary in a staged start.
const SOURCES_PER_PRIMARY: u64 = 3;
/// Another radar counts as nearer only by this much, since its position is up to a second old.
const RANGE_MARGIN_M: f64 = 100.0;
/// The label of an admitted track returns within this many cycles. After that it is sent again,
/// since the root may have the track already, which would otherwise grow too old.
const LABEL_DELAY_CYCLES: u64 = 3;
/// No track grows old for lack of a secondary source, so that is repeated later.
const SECONDARY_TIMEOUT_CYCLES: u64 = 4;
/// A secondary source waits for the labels of the primary ones for the first number of cycles, or for
/// the second while over `MAX_UNLABELLED_SHARE` of this radar's own primary sources lack theirs.
const SECONDARY_DELAY_CYCLES: [u64; 2] = [2, 6];
const MAX_UNLABELLED_SHARE: f64 = 0.2;

/// What limits the new tracks of one list.
pub struct Limits {
    /// The cycles that the unbound sources of the network need.
    pub period: u64,
    pub is_congested: bool,
    /// In a staged start, the positions of the neighbouring radars.
    pub neighbours: Option<Vec<GeoPoint>>,
}

impl Limits {
    /// Returns the cycles in which each tile has one turn. It is a power of two, so a turn at a long
    /// period is also one at each shorter period.
    fn compute_tile_period(&self) -> u64 {
        let divisor = if self.neighbours.is_some() { SOURCES_PER_PRIMARY } else { 1 };
        self.period.div_ceil(divisor).next_power_of_two().min(MAX_PERIOD)
    }
}

/// Of a track that lacks a label.
#[derive(Clone, Copy, PartialEq)]
enum State {
    WaitingSince(Cycle),
    SentIn(Cycle),
}

#[derive(Default)]
pub struct Admission {
    states: FxHashMap<TrackNumber, State>,
    credit: Credit,
}

impl Admission {
    /// Takes those unlabelled tracks out of `report` that have to wait, or whose label is under way.
    /// Returns samples of them, each with its position.
    ///
    /// Without `limits`, every track is sent in each cycle until its label arrives.
    pub fn limit_report(
        &mut self,
        report: &mut RadarReport,
        limits: Option<&Limits>,
    ) -> Vec<(Absence, Ecef)> {
        let (sent, plane) = (State::SentIn(report.cycle), LocalPlane::new(report.origin.into()));
        let no_limits = Limits { period: 1, is_congested: false, neighbours: None };
        self.update_states(report, &plane, limits.unwrap_or(&no_limits));
        self.states.retain(|_, state| limits.is_some() || *state != sent);
        let is_withheld = |track: &mut ReportedTrack| match track.key {
            TrackKey::Unlabelled(number) => self.states.get(&number).is_some_and(|s| *s != sent),
            _ => false,
        };
        let waiting_tracks = report.tracks.extract_if(.., is_withheld);
        sample_positions(&plane, waiting_tracks.map(|track| track.position_m).collect())
    }

    /// Marks the tracks that are admitted as sent in the cycle of `report`.
    fn update_states(&mut self, report: &RadarReport, plane: &LocalPlane, limits: &Limits) {
        let (cycle, tile_period) = (report.cycle, limits.compute_tile_period());
        let neighbours_m: Vec<_> = limits
            .neighbours
            .iter()
            .flatten()
            .map(|neighbour| plane.project(neighbour.to_ecef()))
            .collect();
        let previous_states = std::mem::take(&mut self.states);
        let (mut demand, mut candidates) = (Demand::default(), Vec::new());
        let (mut primary_count, mut unlabelled_count) = (0.0, 0.0);
        for track in &report.tracks {
            let is_primary = count_nearer_radars(track, &neighbours_m) < PRIMARY_SOURCE_COUNT;
            primary_count += f64::from(is_primary);
            let TrackKey::Unlabelled(number) = track.key else { continue };
            unlabelled_count += f64::from(is_primary);
            let state = previous_states.get(&number).copied().unwrap_or(State::WaitingSince(cycle));
            let is_admitted = match state {
                State::SentIn(sent) if is_primary => {
                    sent + LABEL_DELAY_CYCLES.max(tile_period / 2) <= cycle
                }
                State::WaitingSince(_) if is_primary => has_turn(plane, track, cycle, tile_period),
                State::SentIn(sent) if cycle < sent + SECONDARY_TIMEOUT_CYCLES => {
                    demand.in_flight_count += 1;
                    false
                }
                State::SentIn(since) | State::WaitingSince(since) => {
                    candidates.push((compute_secondary_order(plane, track), number, since));
                    false
                }
            };
            self.states.insert(number, if is_admitted { State::SentIn(cycle) } else { state });
        }
        demand.waiting_count = candidates.len();
        if demand.waiting_count > MIN_RATE {
            let is_forming = unlabelled_count > MAX_UNLABELLED_SHARE * primary_count;
            let delay_cycles = SECONDARY_DELAY_CYCLES[usize::from(is_forming)];
            candidates.retain(|&(_, _, since)| since + delay_cycles <= cycle);
            if !candidates.is_empty() {
                candidates.sort_unstable();
                let Limits { period, is_congested, .. } = *limits;
                candidates.truncate(self.credit.grant_sources(demand, period, is_congested));
            }
        } else {
            self.credit = Credit::default();
        }
        self.states.extend(candidates.iter().map(|&(_, number, _)| (number, State::SentIn(cycle))));
    }
}

/// Returns how many of `radars_m` are nearer to `track` than its own radar, which is the origin.
fn count_nearer_radars(track: &ReportedTrack, radars_m: &[[f64; 2]]) -> usize {
    let square_distance = |[x_m, y_m]: [f64; 2]| {
        (track.position_m[0] - x_m).powi(2) + (track.position_m[1] - y_m).powi(2)
    };
    let limit_m = (square_distance([0.0; 2]).sqrt() - RANGE_MARGIN_M).max(0.0);
    radars_m.iter().filter(|&&radar_m| square_distance(radar_m) < limit_m * limit_m).count()
}

#[cfg(test)]
pub mod tests {
    use trackmesh_types::*;

    use super::{samples::SAMPLE_WEIGHT, *};

    /// Returns a row of tracks 96 m apart.
    pub fn create_report(cycle: Cycle, keys: impl Iterator<Item = TrackKey>) -> RadarReport {
        let create_track = |(index, key)| ReportedTrack {
            key,
            domain: Domain::Surface,
            position_m: [96.0 * index as f64, 100.0],
            velocity_mps: [0.0; 2],
            altitude_m: None,
            prediction_s: 0.0,
            acceleration_mps2: 0.0,
            is_steady: false,
            ages: SourceAges::default(),
            range_sigma_m: 15.0,
            cross_range_sigma_m: 15.0,
            velocity_sigma_mps: 1.0,
            altitude_sigma_m: 1.0,
        };
        RadarReport {
            cycle,
            reporter: Reporter { radar: NodeId(1), boot: 1, label_version: Cycle(0) },
            origin: FixedPoint::default(),
            bias: BiasEstimate::default(),
            tracker_lag_s: 0.0,
            has_slant_velocities: false,
            is_realigned: false,
            tracks: keys.enumerate().map(create_track).collect(),
        }
    }

    fn create_limits(period: u64, neighbours: Option<Vec<GeoPoint>>) -> Limits {
        Limits { period, is_congested: false, neighbours }
    }

    /// Returns the numbers that pass of 1,000 new tracks, and the waiting count that a head derives
    /// from the samples.
    fn admit_tracks(admission: &mut Admission, cycle: u64, period: u64) -> (Vec<u16>, usize) {
        let mut report = create_report(Cycle(cycle), (0..1000).map(TrackKey::Unlabelled));
        let samples = admission.limit_report(&mut report, Some(&create_limits(period, None)));
        let mut absences = samples.into_iter().map(|(absence, _)| absence).collect();
        let numbers = report.tracks.iter().filter_map(|track| track.key.get_number()).collect();
        (numbers, take_waiting_positions(&mut absences, report.origin).len())
    }

    #[test]
    fn each_track_has_one_turn_and_is_repeated_when_its_label_is_overdue() {
        let mut admission = Admission::default();
        let turns = [10, 11, 12].map(|cycle| admit_tracks(&mut admission, cycle, 2).0);
        assert!(turns[0].len().abs_diff(500) < 20 && turns[2].is_empty());
        let mut numbers = turns.concat();
        numbers.sort_unstable();
        assert!(numbers.into_iter().eq(0..1000));
        assert_eq!(admit_tracks(&mut admission, 13, 2).0, turns[0]);
    }

    #[test]
    fn a_turn_at_a_long_period_is_a_turn_at_a_short_one() {
        let [long, short] =
            [8, 2].map(|period| admit_tracks(&mut Admission::default(), 11, period).0);
        assert!(!long.is_empty() && long.iter().all(|number| short.contains(number)));
    }

    #[test]
    fn the_period_of_the_tiles_is_a_bounded_power_of_two_and_shorter_in_a_staged_start() {
        let periods = [(1, false), (5, false), (200, false), (3, true), (5, true), (200, true)]
            .map(|(period, is_staged)| {
                create_limits(period, is_staged.then(Vec::new)).compute_tile_period()
            });
        assert_eq!(periods, [1, 8, 16, 1, 2, 16]);
    }

    #[test]
    fn the_head_counts_the_waiting_tracks() {
        for period in [1, 4] {
            let (numbers, waiting_count) = admit_tracks(&mut Admission::default(), 10, period);
            assert!((numbers.len() + waiting_count).abs_diff(1000) <= SAMPLE_WEIGHT / 2);
        }
    }

    /// Returns the new tracks that pass in each cycle, of 101 whose last 48 are nearer to three other
    /// radars. A label returns `label_delay` cycles after its source.
    fn admit_in_stages(label_delay: u64) -> Vec<Vec<u16>> {
        let neighbour =
            LocalPlane::new(GeoPoint::default()).unproject([9950.0, 100.0]).to_geo_point();
        let limits = create_limits(3, Some(vec![neighbour; PRIMARY_SOURCE_COUNT]));
        let (mut admission, mut turns) = (Admission::default(), Vec::<Vec<u16>>::new());
        for cycle in 0..8_u64 {
            let labelled = turns[..(cycle + 1).saturating_sub(label_delay) as usize].concat();
            let to_key = |number| match labelled.contains(&number) {
                true => TrackKey::Labelled(TrackId(number.into())),
                false => TrackKey::Unlabelled(number),
            };
            let mut report = create_report(Cycle(100 + cycle), (0..101).map(to_key));
            admission.limit_report(&mut report, Some(&limits));
            turns.push(report.tracks.iter().filter_map(|track| track.key.get_number()).collect());
        }
        turns
    }

    #[test]
    fn secondary_sources_follow_the_labels_of_the_primary_ones_at_an_even_rate() {
        let turns = admit_in_stages(2);
        assert_eq!(turns[0], Vec::from_iter(0..53));
        assert_eq!(turns.iter().map(Vec::len).collect::<Vec<_>>(), [53, 0, 16, 16, 16, 0, 0, 0]);
    }

    #[test]
    fn the_credit_admits_neighbours_together_whatever_their_numbers_are() {
        let neighbour = LocalPlane::new(GeoPoint::default()).unproject([2e3, 100.0]).to_geo_point();
        let limits = create_limits(2, Some(vec![neighbour; PRIMARY_SOURCE_COUNT]));
        let mut admission = Admission::default();
        let [.., admitted] = [100, 101, 102].map(|cycle| {
            let keys = (0..40).map(|index| TrackKey::Unlabelled(index * 7 % 40));
            let mut report = create_report(Cycle(cycle), keys);
            // All lie in one tile, 2 km east of the radar.
            report.tracks.iter_mut().for_each(|t| t.position_m[0] = 2e3 + t.position_m[0] / 96.0);
            admission.limit_report(&mut report, Some(&limits));
            report.tracks.iter().map(|t| t.position_m[0] as u32).collect::<Vec<_>>()
        });
        assert_eq!(admitted, Vec::from_iter(2000..2020));
    }

    #[test]
    fn primary_sources_are_repeated_without_labels_and_secondary_ones_wait_for_a_limited_time() {
        let counts: Vec<_> = admit_in_stages(100).iter().map(Vec::len).collect();
        assert_eq!(counts, [53, 0, 0, 53, 0, 0, 53 + 16, 16]);
    }
}
