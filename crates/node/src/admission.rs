//! Paces the new tracks that a head sends while a network forms on radios that cannot carry all.
//!
//! At a cold start the new sources and their labels are ten times the size of a steady cycle. If frames
//! expire at random, each cycle repeats the whole burst and the root associates on partial data.
//!
//! The surface is divided into tiles, which take turns. All heads use the same tiles, so the parts
//! of a target at the edge between two regions reach the root in one cycle.
//! See journal/cold-start.md.

use rustc_hash::FxHashMap;
use trackmesh_types::{
    ClusterReport, ClusterTrack, Cycle, Estimate, GeoPoint, LocalPlane, Member, NetworkTotals,
    NodeId, TrackNumber,
};

/// The new sources that the root tier takes in each cycle, for each bit/s of its radios.
const SOURCES_PER_BIT_S: f64 = 0.0058;
/// Assumed until the first totals arrive.
const INITIAL_PHASE_COUNT: u64 = 3;
/// Wide enough that few crowds span two tiles, and narrow enough to divide a hotspot.
const TILE_SIZE_M: f64 = 3000.0;
const METRES_PER_DEGREE: f64 = 111_200.0;
/// A head with at most this many unlabelled local tracks sends them all.
const MAX_UNPACED_COUNT: u32 = 400;
/// The labels of an admitted track return within this many cycles. After that it is sent again.
const LABEL_DELAY_CYCLES: u64 = 3;
/// A track that is sent again within this many cycles does not wait for the budget.
const MEMORY_CYCLES: u64 = LABEL_DELAY_CYCLES + 2;

/// Returns the share of the network's sources that one cycle can introduce.
pub fn compute_share(totals: NetworkTotals, sink_rate_bit_s: f64) -> f64 {
    SOURCES_PER_BIT_S * sink_rate_bit_s / f64::from(totals.track_count.max(1))
}

pub struct Admission {
    /// The number of cycles in which every tile has one turn.
    phase_count: u64,
    /// When each source was last sent.
    sent_cycles: FxHashMap<(NodeId, Option<TrackNumber>), Cycle>,
    cycle: Cycle,
}

impl Admission {
    pub fn new() -> Self {
        Self {
            phase_count: INITIAL_PHASE_COUNT,
            sent_cycles: FxHashMap::default(),
            cycle: Cycle(0),
        }
    }

    pub fn set_totals(&mut self, totals: NetworkTotals, sink_rate_bit_s: f64) {
        let cycle_count = 1.0 / compute_share(totals, sink_rate_bit_s);
        // In a long start, a small remainder takes no further cycle.
        self.phase_count =
            (cycle_count.ceil() as u64).min(INITIAL_PHASE_COUNT.max(cycle_count.round() as u64));
    }

    pub fn is_paced(&self) -> bool {
        self.phase_count > 1
    }

    /// Removes the unlabelled tracks outside this cycle's tiles from the report of a head that has
    /// taken in `unlabelled_count` local tracks without a label.
    pub fn limit_report(&mut self, report: &mut ClusterReport, unlabelled_count: u32) {
        let cycle = report.cycle;
        if std::mem::replace(&mut self.cycle, cycle) != cycle {
            self.sent_cycles.retain(|_, sent| *sent + MEMORY_CYCLES > cycle);
        }
        if !self.is_paced() || unlabelled_count <= MAX_UNPACED_COUNT {
            return;
        }
        let plane = LocalPlane::new(report.origin.into());
        report.tracks.retain(|track| {
            track.label.is_some() || {
                let is_due = self.is_due(&plane, &track.estimate, cycle);
                self.admit_track(track, cycle, is_due)
            }
        });
    }

    /// Returns whether `cycle` is the turn of the tile that `target` is in, or was in a round ago.
    /// A target thus misses no turn by moving to another tile.
    fn is_due(&self, plane: &LocalPlane, target: &Estimate, cycle: Cycle) -> bool {
        [0.0, self.phase_count as f64].into_iter().any(|age_s| {
            let position_m =
                [0, 1].map(|axis| target.position_m[axis] - age_s * target.velocity_mps[axis]);
            let position = plane.unproject(position_m).to_geo_point();
            compute_phase(position, self.phase_count) == cycle.0 % self.phase_count
        })
    }

    /// Returns whether to send the unlabelled `track`.
    fn admit_track(&mut self, track: &ClusterTrack, cycle: Cycle, is_due: bool) -> bool {
        let names = track.members.iter().map(get_source_name);
        let sent_cycles = names.clone().filter_map(|name| self.sent_cycles.get(&name));
        let is_majority = |count: usize| 2 * count > track.members.len();
        let awaited = sent_cycles.clone().filter(|&&sent| sent + LABEL_DELAY_CYCLES > cycle);
        // The root may have a repeated track already, which would otherwise grow too old.
        if is_majority(awaited.count()) || !(is_due || is_majority(sent_cycles.count())) {
            return false;
        }
        self.sent_cycles.extend(names.map(|name| (name, cycle)));
        true
    }
}

/// Returns the phase of the tile of `position`. Adjacent tiles have successive phases.
fn compute_phase(position: GeoPoint, phase_count: u64) -> u64 {
    let tile_deg = TILE_SIZE_M / METRES_PER_DEGREE;
    let row = (position.lat_deg / tile_deg).floor();
    let column = (position.lon_deg * libm::cos((row * tile_deg).to_radians()) / tile_deg).floor();
    ((row + column) as i64).rem_euclid(phase_count as i64) as u64
}

fn get_source_name(member: &Member) -> (NodeId, Option<TrackNumber>) {
    (member.reporter.radar, member.number)
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use trackmesh_types::*;

    use super::*;

    fn create_estimate(east_m: f64) -> Estimate {
        Estimate { position_m: [east_m, 100.0], ..Estimate::default() }
    }

    /// Returns the numbers of the tracks that pass, out of a row of tracks 90 m apart with two
    /// sources each.
    fn admit_tracks(admission: &mut Admission, cycle: u64, numbers: Range<u16>) -> Vec<u16> {
        let create_track = |number: u16| ClusterTrack {
            label: None,
            estimate: create_estimate(90.0 * f64::from(number)),
            members: Vec::from([1, 2].map(|radar| Member {
                reporter: Reporter { radar: NodeId(radar), boot: 1, label_version: Cycle(0) },
                number: Some(number),
                ages: SourceAges::default(),
            })),
        };
        let tracks = numbers.map(create_track).collect();
        let mut report =
            ClusterReport { cycle: Cycle(cycle), origin: FixedPoint::default(), tracks };
        admission.limit_report(&mut report, 2000);
        report.tracks.iter().map(|track| (track.estimate.position_m[0] / 90.0) as u16).collect()
    }

    /// The radios need `cycle_count` cycles for the sources of the network.
    fn create_admission(cycle_count: f64) -> Admission {
        let mut admission = Admission::new();
        let track_count = (cycle_count * 1e6 * SOURCES_PER_BIT_S) as u32;
        admission.set_totals(NetworkTotals { track_count, ..NetworkTotals::default() }, 1e6);
        admission
    }

    #[test]
    fn a_slow_radio_admits_each_track_once_while_labels_are_under_way() {
        let mut admission = create_admission(3.3);
        let turns = [10, 11, 12, 13].map(|cycle| admit_tracks(&mut admission, cycle, 0..1000));
        assert!(turns.iter().all(|turn| (300..370).contains(&turn.len())));
        let mut numbers = turns[..3].concat();
        numbers.sort_unstable();
        assert!(numbers.into_iter().eq(0..1000));
        assert_eq!(turns[3], turns[0], "tracks whose labels are overdue are repeated");
    }

    #[test]
    fn two_heads_admit_the_targets_that_they_share_in_the_same_cycle() {
        let mut heads = [0..600, 400..1000].map(|numbers| (create_admission(3.0), numbers));
        for cycle in 10..13 {
            let [west, east] = heads.each_mut().map(|(admission, numbers)| {
                let mut admitted = admit_tracks(admission, cycle, numbers.clone());
                admitted.retain(|number| (400..600).contains(number));
                admitted
            });
            assert!(!west.is_empty());
            assert_eq!(west, east);
        }
    }

    #[test]
    fn a_target_that_has_left_its_tile_keeps_the_next_turn_of_that_tile() {
        let (admission, plane) =
            (create_admission(3.0), LocalPlane::new(FixedPoint::default().into()));
        let before = create_estimate(2900.0);
        let after = Estimate { velocity_mps: [200.0, 0.0], ..create_estimate(3500.0) };
        let turn = (10..13).map(Cycle).find(|&cycle| admission.is_due(&plane, &before, cycle));
        assert!(admission.is_due(&plane, &after, turn.unwrap() + 3));
    }

    #[test]
    fn a_fast_radio_admits_every_track() {
        assert_eq!(admit_tracks(&mut create_admission(0.9), 10, 0..1000).len(), 1000);
    }
}
