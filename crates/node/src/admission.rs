//! Paces the new tracks that a head sends while a network forms on radios that cannot carry all.
//!
//! At a cold start the claims and the labels are ten times the size of a steady cycle. If frames
//! expire at random, each cycle repeats the whole burst and the root associates on partial data.
//! See journal/cold-start.md.

use rustc_hash::FxHashMap;
use trackmesh_types::{Claim, ClusterReport, ClusterTrack, Cycle, NetworkTotals, NodeId, TrackKey};

/// The new sources that the root tier takes in each cycle, for each bit/s of its radios.
const SOURCES_PER_BIT_S: f64 = 0.0058;
/// Assumed until the first totals arrive.
const INITIAL_SHARE: f64 = 1.0 / 3.0;
const MAX_REMAINDER_CYCLES: f64 = 0.5;
/// Covers the tracks that appear while the others are introduced.
const COMPLETION_MARGIN: f64 = 1.0625;
/// A head may always send this many claims in a cycle.
const MIN_CLAIM_BUDGET: usize = 400;
/// The labels of an admitted track return within this many cycles. After that it is sent again.
const LABEL_DELAY_CYCLES: u64 = 3;
/// A track that is sent again within this many cycles does not wait for the budget.
const MEMORY_CYCLES: u64 = LABEL_DELAY_CYCLES + 2;

/// Returns the share of the network's sources that one cycle can introduce.
pub fn compute_share(totals: NetworkTotals, sink_rate_bit_s: f64) -> f64 {
    SOURCES_PER_BIT_S * sink_rate_bit_s / f64::from(totals.track_count.max(1))
}

pub struct Admission {
    share: f64,
    /// When each source was last claimed.
    claimed_cycles: FxHashMap<(NodeId, TrackKey), Cycle>,
    /// The current cycle, and the claims admitted in it.
    spent: (Cycle, usize),
}

impl Admission {
    pub fn new() -> Self {
        Self { share: INITIAL_SHARE, claimed_cycles: FxHashMap::default(), spent: (Cycle(0), 0) }
    }

    pub fn set_totals(&mut self, totals: NetworkTotals, sink_rate_bit_s: f64) {
        let share = compute_share(totals, sink_rate_bit_s);
        // A small remainder would get its IDs a whole cycle later, so the other cycles take it.
        let cycle_count =
            (1.0 / share - MAX_REMAINDER_CYCLES).ceil().max(LABEL_DELAY_CYCLES as f64);
        self.share = share.max(COMPLETION_MARGIN / cycle_count);
    }

    /// Removes the unlabelled tracks beyond this cycle's budget from the report of a head that has
    /// taken in `load` local tracks, `unlabelled_count` of them without a label.
    pub fn limit_report(&mut self, report: &mut ClusterReport, load: u32, unlabelled_count: u32) {
        let cycle = report.cycle;
        if self.spent.0 != cycle {
            self.spent = (cycle, 0);
            self.claimed_cycles.retain(|_, claimed| *claimed + MEMORY_CYCLES > cycle);
        }
        if self.share >= 1.0 || unlabelled_count as usize <= MIN_CLAIM_BUDGET {
            return;
        }
        let budget = MIN_CLAIM_BUDGET.max((self.share * f64::from(load)) as usize);
        // Neighbouring targets are admitted together, so that the root sees them side by side.
        report.tracks.sort_by(|a, b| a.estimate.position_m[0].total_cmp(&b.estimate.position_m[0]));
        report.tracks.retain_mut(|track| self.admit_track(track, cycle, budget));
    }

    /// Returns whether to send `track`, and removes the claims whose labels are under way.
    fn admit_track(&mut self, track: &mut ClusterTrack, cycle: Cycle, budget: usize) -> bool {
        let find_cycle = |claim: &Claim| self.claimed_cycles.get(&get_source_name(claim)).copied();
        let is_awaited = |claim: &Claim| {
            find_cycle(claim).is_some_and(|claimed| claimed + LABEL_DELAY_CYCLES > cycle)
        };
        let is_labelled = |claim: &Claim| matches!(claim.key, TrackKey::Labelled(_));
        // Such a track has an ID already, and costs no new label.
        if track.label.is_none() && track.claims.iter().any(is_labelled) {
            return true;
        }
        if track.label.is_some() {
            track.claims.retain(|claim| !is_awaited(claim));
        } else {
            let is_majority = |count: usize| 2 * count > track.claims.len();
            // The root may have this track already, which would then grow too old.
            let is_repeated = is_majority(track.claims.iter().filter_map(find_cycle).count());
            if is_majority(track.claims.iter().filter(|claim| is_awaited(claim)).count())
                || (!is_repeated && self.spent.1 >= budget)
            {
                return false;
            }
        }
        let new_claims = track.claims.iter().filter(|claim| find_cycle(claim).is_none());
        self.spent.1 += new_claims.count();
        self.claimed_cycles
            .extend(track.claims.iter().map(|claim| (get_source_name(claim), cycle)));
        true
    }
}

fn get_source_name(claim: &Claim) -> (NodeId, TrackKey) {
    (claim.reporter.radar, claim.key)
}

#[cfg(test)]
mod tests {
    use trackmesh_types::*;

    use super::*;

    /// Returns the east positions of the tracks that pass, out of 1,000 with two claims each.
    fn admit_tracks(admission: &mut Admission, cycle: Cycle) -> Vec<u16> {
        let create_track = |number: u16| ClusterTrack {
            label: None,
            estimate: Estimate {
                domain: Domain::Surface,
                position_m: [number.into(), 0.0],
                velocity_mps: [0.0; 2],
                altitude_m: None,
                position_covariance: Covariance::default(),
                velocity_variance: 1.0,
                altitude_variance: 1.0,
            },
            claims: Vec::from([1, 2].map(|radar| Claim {
                reporter: Reporter { radar: NodeId(radar), boot: 1, label_version: Cycle(0) },
                key: TrackKey::Unlabelled(number),
            })),
        };
        let tracks = (0..1000).rev().map(create_track).collect();
        let mut report = ClusterReport { cycle, origin: FixedPoint::default(), tracks };
        admission.limit_report(&mut report, 2000, 2000);
        report.tracks.iter().map(|track| track.estimate.position_m[0] as u16).collect()
    }

    #[test]
    fn a_slow_radio_admits_the_next_tracks_while_labels_are_under_way() {
        let mut admission = Admission::new();
        let track_count = (4e6 * SOURCES_PER_BIT_S) as u32;
        admission.set_totals(NetworkTotals { track_count, ..NetworkTotals::default() }, 1e6);
        assert!(admit_tracks(&mut admission, Cycle(10)).into_iter().eq(0..266));
        assert!(admit_tracks(&mut admission, Cycle(11)).into_iter().eq(266..532));
        assert!(admit_tracks(&mut admission, Cycle(12)).into_iter().eq(532..798));
        // Tracks whose labels are overdue are repeated, and take no budget from the last new ones.
        assert!(admit_tracks(&mut admission, Cycle(13)).into_iter().eq((0..266).chain(798..1000)));
    }

    #[test]
    fn a_small_remainder_takes_no_further_cycle() {
        let mut admission = Admission::new();
        let track_count = (3.3e6 * SOURCES_PER_BIT_S) as u32;
        admission.set_totals(NetworkTotals { track_count, ..NetworkTotals::default() }, 1e6);
        let counts = (10..13).map(|cycle| admit_tracks(&mut admission, Cycle(cycle)).len());
        assert_eq!(counts.sum::<usize>(), 1000);
    }

    #[test]
    fn a_fast_radio_admits_every_track() {
        let mut admission = Admission::new();
        admission
            .set_totals(NetworkTotals { track_count: 160_000, ..NetworkTotals::default() }, 5e7);
        assert_eq!(admit_tracks(&mut admission, Cycle(10)).len(), 1000);
    }
}
