//! Rate-limits the new tracks of a radar while the network cannot carry all of them.
//!
//! A new source and its label cost ten times as much as a labelled one. If frames expire at random,
//! each cycle repeats the whole burst and the root associates on partial data.
//!
//! The surface is divided into tiles, which take turns. All radars use the same tiles, so the sources
//! of a target reach its head in one cycle. See journal/rate-control.md.

use rustc_hash::FxHashMap;
use trackmesh_types::{
    Absence, Cycle, Ecef, FixedPoint, GeoPoint, LocalPlane, METRES_PER_DEGREE, RadarReport,
    ReportedTrack, TrackKey, TrackNumber,
};

/// Wide enough that few crowds span two tiles, and narrow enough to divide a hotspot.
const TILE_SIZE_M: f64 = 3000.0;
/// The label of an admitted track returns within this many cycles. After that it is sent again.
const LABEL_DELAY_CYCLES: u64 = 3;
/// Each `Absence::Waiting` stands for this many tracks, and counts in steps of this length.
const SAMPLE_WEIGHT: usize = 8;
const SAMPLE_STEP_M: f64 = 64.0;

#[derive(Default)]
pub struct Admission {
    /// When each track that still lacks a label was last admitted.
    sent_cycles: FxHashMap<TrackNumber, Cycle>,
}

impl Admission {
    /// Takes those unlabelled tracks out of `report` whose tile has no turn, or whose label is under
    /// way. Each tile has one turn in `period` cycles. Returns samples of them, each with its position.
    ///
    /// Without a `period`, every track is sent in each cycle until its label arrives.
    pub fn limit_report(
        &mut self,
        report: &mut RadarReport,
        period: Option<u64>,
    ) -> Vec<(Absence, Ecef)> {
        let (delays_repeats, period) = (period.is_some(), period.unwrap_or(1));
        let (cycle, plane) = (report.cycle, LocalPlane::new(report.origin.into()));
        let previous_cycles = std::mem::take(&mut self.sent_cycles);
        let is_withheld = |track: &mut ReportedTrack| {
            let TrackKey::Unlabelled(number) = track.key else { return false };
            let sent_cycle = previous_cycles.get(&number).copied();
            let is_admitted = match sent_cycle {
                // The root may have the track already, which would otherwise grow too old.
                Some(sent) => sent + LABEL_DELAY_CYCLES.max(period / 2) <= cycle,
                None => has_turn(&plane, track, cycle, period),
            };
            let sent_cycle = if is_admitted { delays_repeats.then_some(cycle) } else { sent_cycle };
            self.sent_cycles.extend(sent_cycle.map(|sent| (number, sent)));
            !is_admitted
        };
        let waiting_tracks = report.tracks.extract_if(.., is_withheld);
        sample_positions(&plane, waiting_tracks.map(|track| track.position_m).collect())
    }
}

/// The clustering counts these in place of the waiting tracks, so that heads do not follow the turns.
fn sample_positions(plane: &LocalPlane, mut positions_m: Vec<[f64; 2]>) -> Vec<(Absence, Ecef)> {
    positions_m.sort_unstable_by(|a, b| a[0].total_cmp(&b[0]));
    let samples = positions_m.into_iter().skip(SAMPLE_WEIGHT / 2).step_by(SAMPLE_WEIGHT);
    let to_absence = |position_m: [f64; 2]| {
        let point = position_m.map(|metres| (metres / SAMPLE_STEP_M).round() as i16);
        (Absence::Waiting(point), plane.unproject(position_m))
    };
    samples.map(to_absence).collect()
}

/// Takes the samples out of the `absences` of a report, and returns a position for each waiting track.
pub fn take_waiting_positions(absences: &mut Vec<Absence>, origin: FixedPoint) -> Vec<Ecef> {
    let mut positions = Vec::new();
    absences.retain(|absence| {
        let Absence::Waiting(point) = absence else { return true };
        let position_m = point.map(|steps| f64::from(steps) * SAMPLE_STEP_M);
        positions.extend([LocalPlane::new(origin.into()).unproject(position_m); SAMPLE_WEIGHT]);
        false
    });
    positions
}

/// Returns whether `cycle` is the turn of the tile that `track` is in, or was in a round ago.
/// A target thus misses no turn by moving to another tile.
fn has_turn(plane: &LocalPlane, track: &ReportedTrack, cycle: Cycle, period: u64) -> bool {
    period == 1
        || [0.0, period as f64].into_iter().any(|age_s| {
            let position_m =
                [0, 1].map(|axis| track.position_m[axis] - age_s * track.velocity_mps[axis]);
            compute_phase(plane.unproject(position_m).to_geo_point(), period) == cycle.0 % period
        })
}

/// Returns the phase of the tile of `position`. Adjacent tiles have different phases.
fn compute_phase(position: GeoPoint, period: u64) -> u64 {
    let tile_deg = TILE_SIZE_M / METRES_PER_DEGREE;
    let row = (position.lat_deg / tile_deg).floor();
    let column = (position.lon_deg * libm::cos((row * tile_deg).to_radians()) / tile_deg).floor();
    ((3.0 * row + column) as i64).rem_euclid(period as i64) as u64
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

    /// Returns the numbers that pass of 1,000 new tracks, and the waiting count that a head derives
    /// from the samples.
    fn admit_tracks(admission: &mut Admission, cycle: u64, period: u64) -> (Vec<u16>, usize) {
        let mut report = create_report(Cycle(cycle), (0..1000).map(TrackKey::Unlabelled));
        let samples = admission.limit_report(&mut report, Some(period));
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
    fn the_head_counts_the_waiting_tracks() {
        for period in [1, 4] {
            let (numbers, waiting_count) = admit_tracks(&mut Admission::default(), 10, period);
            assert!((numbers.len() + waiting_count).abs_diff(1000) <= SAMPLE_WEIGHT / 2);
        }
    }
}
