//! Rate-limits the new tracks of a radar while the network cannot carry all of them.
//!
//! The nearest radars of a target are its *primary* sources. They introduce it first, together. The
//! *secondary* sources follow as far as the radar has credit, and their head matches them to the
//! labelled track. See journal/source-budget.md.

mod credit;
mod samples;
mod turns;

use rustc_hash::FxHashMap;
use trackmesh_fusion::knob;
use trackmesh_types::{
    Absence, Cycle, Ecef, GeoPoint, LocalPlane, RadarReport, ReportedTrack, TrackKey, TrackNumber,
};

pub use self::samples::take_waiting_positions;
use self::{
    credit::{Credit, Demand, MIN_CREDIT},
    samples::sample_positions,
    turns::has_turn,
};

/// The root merge confirms a proposal of this many sources.
const PRIMARY_COUNT: usize = 3;
/// Another radar counts as nearer only by this much, since its position is up to a second old.
const RANGE_MARGIN_M: f64 = 100.0;
/// About one source in this many is primary.
const SOURCES_PER_PRIMARY: u64 = 3;
const MAX_PRIMARY_PERIOD: u64 = 16;
/// The label of an admitted track returns within this many cycles. After that it is sent again,
/// since the root may have the track already, which would otherwise grow too old.
const LABEL_DELAY_CYCLES: u64 = 3;
/// No track grows old for lack of a secondary source, so that is repeated later.
const SECONDARY_TIMEOUT_CYCLES: u64 = 4;
/// A secondary source waits for the labels of the primary ones for this many cycles: the first
/// number if under `MAX_OPEN_SHARE` of this radar's own primary sources lack theirs.
const SECONDARY_DELAY_CYCLES: [u64; 2] = [2, 6];
const MAX_OPEN_SHARE: f64 = 0.2;

/// What limits the new tracks of one list.
pub struct Limits {
    /// The cycles that the unbound sources of the network need. `None` sets no limit.
    pub period: Option<u64>,
    pub is_congested: bool,
    /// Of the neighbouring radars.
    pub radar_positions: Vec<GeoPoint>,
}

/// Of a track that lacks a label.
#[derive(Clone, Copy)]
enum State {
    WaitingSince(Cycle),
    SentIn(Cycle),
}

#[derive(Default)]
pub struct Admission {
    states: FxHashMap<TrackNumber, State>,
    credit: Credit,
    pub unsampled_count: u32,
}

impl Admission {
    /// Returns whether the radar keeps its limit until its backlog has ended. Otherwise the rest of
    /// it would congest the channel again.
    pub fn is_draining(&self) -> bool {
        self.credit.has_backed_off
    }

    /// Takes those unlabelled tracks out of `report` that have to wait, or whose label is under way.
    /// Returns samples of them, each with its position.
    ///
    /// Without a period, every track is sent in each cycle until its label arrives.
    pub fn limit_report(&mut self, report: &mut RadarReport, limits: &Limits) -> Vec<(Absence, Ecef)> {
        let (cycle, plane) = (report.cycle, LocalPlane::new(report.origin.into()));
        let radars_m: Vec<_> =
            limits.radar_positions.iter().map(|radar| plane.project(radar.to_ecef())).collect();
        let primary_period = limits.period.unwrap_or(1).div_ceil(knob!("TM_LEADDIV", SOURCES_PER_PRIMARY) as u64);
        let primary_period = primary_period.next_power_of_two().min(MAX_PRIMARY_PERIOD);
        let previous_states = std::mem::take(&mut self.states);
        let (mut demand, mut candidates) = (Demand::default(), Vec::new());
        let (mut primary_count, mut open_count) = (0, 0);
        for track in &report.tracks {
            let rank = count_nearer_radars(track, &radars_m);
            primary_count += usize::from(rank < knob!("TM_RANK", PRIMARY_COUNT) as usize);
            let TrackKey::Unlabelled(number) = track.key else { continue };
            let mut state = previous_states.get(&number).copied().unwrap_or(State::WaitingSince(cycle));
            open_count += usize::from(rank < knob!("TM_RANK", PRIMARY_COUNT) as usize);
            let is_paced = knob!("TM_PACE", 0) > 0.0 && limits.period.is_some() && (limits.is_congested || (knob!("TM_PACE", 0) > 1.0 && self.credit.has_backed_off));
            if rank < knob!("TM_RANK", PRIMARY_COUNT) as usize && !is_paced {
                let is_admitted = match state {
                    State::SentIn(sent) => sent + LABEL_DELAY_CYCLES <= cycle,
                    State::WaitingSince(_) => has_turn(&plane, track, cycle, primary_period),
                };
                state = if is_admitted { State::SentIn(cycle) } else { state };
            } else {
                match state {
                    State::SentIn(sent) if cycle < sent + SECONDARY_TIMEOUT_CYCLES => demand.in_flight_count += 1,
                    State::SentIn(since) | State::WaitingSince(since) => {
                        let order = if knob!("TM_ORDER", 0) > 0.0 { turns::compute_order(&plane, track) } else { rank };
                        let is_primary = rank < knob!("TM_RANK", PRIMARY_COUNT) as usize;
                        candidates.push(if is_primary { (rank, number, Cycle(0)) } else { (10 + order, number, since) })
                    }
                }
            }
            self.states.insert(number, state);
        }
        demand.waiting_count = candidates.len();
        if let Some(period) = limits.period.filter(|_| demand.waiting_count > MIN_CREDIT) {
            let is_forming = open_count as f64 > MAX_OPEN_SHARE * primary_count as f64;
            let delay_cycles = if is_forming { knob!("TM_MAXD", 6) as u64 } else { 2 };
            candidates.retain(|&(_, _, since)| since + delay_cycles <= cycle);
            if !candidates.is_empty() {
                candidates.sort_unstable();
                candidates.truncate(self.credit.grant_sources(demand, period, limits.is_congested));
            }
        }
        if candidates.len() == demand.waiting_count && demand.in_flight_count == 0 {
            self.credit = Credit::default();
        }
        self.states.extend(candidates.iter().map(|&(_, number, _)| (number, State::SentIn(cycle))));
        let is_sent = |state: &State| matches!(state, State::SentIn(sent) if *sent == cycle);
        if limits.period.is_none() {
            self.states.retain(|_, state| !is_sent(state));
        }
        let is_withheld = |track: &mut ReportedTrack| match track.key {
            TrackKey::Unlabelled(number) => self.states.get(&number).is_some_and(|s| !is_sent(s)),
            _ => false,
        };
        let waiting_tracks: Vec<_> = report.tracks.extract_if(.., is_withheld).collect();
        let count = waiting_tracks.len();
        let waiting_tracks: Vec<_> = waiting_tracks.into_iter().filter(|t| (count_nearer_radars(t, &radars_m) as f64) < knob!("TM_SAMPLE", 999)).collect();
        self.unsampled_count = (count - waiting_tracks.len()) as u32;
        sample_positions(&plane, waiting_tracks.into_iter().map(|track| track.position_m).collect())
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

    use super::*;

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
}
