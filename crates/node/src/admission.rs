//! Paces the new tracks that a head sends while a network forms on radios that cannot carry all.
//!
//! At a cold start the claims and the labels are ten times the size of a steady cycle. If frames
//! expire at random, each cycle repeats the whole burst and the root associates on partial data.
//! See journal/cold-start.md.

use rustc_hash::FxHashMap;
use trackmesh_types::{ClusterReport, ClusterTrack, Cycle, NetworkTotals, NodeId, TrackKey};

/// The new sources that the root tier takes in each cycle, for each bit/s of the radios.
const SOURCES_PER_BIT_S: f64 = 0.024;
/// A head may always send this many claims in a cycle.
const MIN_CLAIM_BUDGET: usize = 400;
/// The labels of an admitted track return within this many cycles. After that it is sent again.
const LABEL_DELAY_CYCLES: u64 = 2;

pub struct Admission {
    capacity: f64,
    /// The share of the network's sources that one cycle can introduce.
    share: f64,
    admitted_cycles: FxHashMap<(NodeId, TrackKey), Cycle>,
    /// The current cycle, and the claims admitted in it.
    spent: (Cycle, usize),
}

impl Admission {
    pub fn new(radio_rate_bit_s: f64) -> Self {
        let capacity = SOURCES_PER_BIT_S * radio_rate_bit_s;
        Self { capacity, share: 1.0, admitted_cycles: FxHashMap::default(), spent: (Cycle(0), 0) }
    }

    pub fn set_totals(&mut self, totals: NetworkTotals) {
        self.share = self.capacity / f64::from(totals.track_count.max(1));
    }

    /// Removes the unlabelled tracks beyond this cycle's budget from the report of a head that has
    /// taken in `load` local tracks, `unlabelled_count` of them without a label.
    pub fn limit_report(&mut self, report: &mut ClusterReport, load: u32, unlabelled_count: u32) {
        let cycle = report.cycle;
        self.admitted_cycles.retain(|_, admitted| *admitted + LABEL_DELAY_CYCLES > cycle);
        let budget = MIN_CLAIM_BUDGET.max((self.share * f64::from(load)) as usize);
        if unlabelled_count as usize <= budget {
            return;
        }
        if self.spent.0 != cycle {
            self.spent = (cycle, 0);
        }
        // Neighbouring targets are admitted together, so that the root sees them side by side.
        report.tracks.sort_by(|a, b| a.estimate.position_m[0].total_cmp(&b.estimate.position_m[0]));
        report
            .tracks
            .retain(|track| track.label.is_some() || self.admit_track(track, cycle, budget));
    }

    fn admit_track(&mut self, track: &ClusterTrack, cycle: Cycle, budget: usize) -> bool {
        let names = || track.claims.iter().map(|claim| (claim.reporter.radar, claim.key));
        let repeat_count = names().filter(|name| self.admitted_cycles.contains_key(name)).count();
        if 2 * repeat_count > track.claims.len() || self.spent.1 >= budget {
            return false;
        }
        self.spent.1 += track.claims.len();
        self.admitted_cycles.extend(names().map(|name| (name, cycle)));
        true
    }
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
        let mut admission = Admission::new(1e6);
        let track_count = (4.0 * admission.capacity) as u32;
        admission.set_totals(NetworkTotals { track_count, ..NetworkTotals::default() });
        assert!(admit_tracks(&mut admission, Cycle(10)).into_iter().eq(0..250));
        assert!(admit_tracks(&mut admission, Cycle(11)).into_iter().eq(250..500));
    }

    #[test]
    fn a_fast_radio_admits_every_track() {
        let mut admission = Admission::new(1e7);
        admission.set_totals(NetworkTotals { track_count: 160_000, ..NetworkTotals::default() });
        assert_eq!(admit_tracks(&mut admission, Cycle(10)).len(), 1000);
    }
}
