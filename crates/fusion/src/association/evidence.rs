//! The score: the log-likelihood ratio that an element is the target of a group, against its being
//! another target or clutter. All terms are in nats.

use std::cmp::Reverse;

use trackmesh_types::{Cycle, Estimate};

use super::{
    element::{ClutterPrior, Element},
    group::{Lineage, Summary},
};
use crate::{
    estimate::{CovarianceExt, Measurement, split_vector, subtract},
    model::slant::SlantPlot,
};

/// Radars miss a small target together, so their misses add up to no more than this.
const MAX_MISS_EVIDENCE: f64 = 16.0;
/// The log odds that the target of a stale track is detected again, if radars cover its whole reach.
const COVERED_RECOGNITION_ODDS: f64 = 1.0;
/// How exactly a radar's detections end at its range, and the most that a target beyond it costs.
const RANGE_LIMIT_SIGMA_M: f64 = 30.0;
const MAX_RANGE_COST: f64 = 10.0;

/// What the radar of an element says about the alternatives.
#[derive(Clone, Copy, Debug)]
pub struct Prior {
    /// Per m², in the coverage of the radar.
    pub target_density: f64,
    /// The log odds that the radar detects a target in its range.
    pub detection_odds: f64,
    pub radar_position_m: [f64; 2],
    pub range_m: f64,
    /// The sum of the detection weights of all radars that cover the element.
    pub expected_support: f64,
    /// Many sources of the radar have not arrived, so one of those may fit a candidate better.
    pub has_withheld_sources: bool,
}

/// Scores the candidates of one element.
pub struct Scorer<'a> {
    prior: &'a Prior,
    element: &'a Element,
    cycle: Cycle,
    /// With that of the targets nearby that are like the element.
    target_density: f64,
}

impl<'a> Scorer<'a> {
    pub fn new(prior: &'a Prior, element: &'a Element, cycle: Cycle, local_density: f64) -> Self {
        Self { prior, element, cycle, target_density: prior.target_density + local_density }
    }

    /// Returns what a `group` with current data adds to the log density of its fit.
    ///
    /// The members of a group share the price of its misses, which makes a surplus group lose them.
    /// If `may_be_clutter`, the older source of a pair must also be a target.
    pub fn score_current<K>(
        &self,
        group: &Summary,
        track: Option<&Lineage<K>>,
        may_be_clutter: bool,
    ) -> f64 {
        let source_count = group.source_count + self.element.radars.len();
        let missing_support = self.prior.expected_support - group.support - self.element.support;
        let miss_share =
            (missing_support / source_count as f64).clamp(0.0, MAX_MISS_EVIDENCE / 2.0);
        // The smaller or younger of the two joins the other, whichever of them is movable.
        let mut pair = [
            (self.element.radars.len(), self.element.clutter, self.element.support),
            (group.source_count, group.clutter, group.support),
        ];
        pair.sort_by_key(|&(count, clutter, _)| (Reverse(count), clutter.first_cycle));
        let [(_, first, first_support), (_, second, second_support)] = pair;
        let is_uncertain = source_count == 2 && may_be_clutter;
        let target_odds =
            if is_uncertain { self.compute_target_odds(first_support, first) } else { 0.0 };
        self.compute_holding_odds(track) + target_odds.min(-miss_share)
            - self.compute_log_density(second_support, second.density)
            - self.compute_range_cost(&group.fused)
    }

    /// Like `score_current`, if the element or `group` is coasting. Other radars miss the target of
    /// the current one whether or not it resumes the other, so those misses are no evidence. Nor
    /// are those of its own radars, which may not have been heard while the other had data.
    pub fn score_coasting<K>(&self, group: &Summary, track: Option<&Lineage<K>>) -> f64 {
        let mut pair = [group.clutter, self.element.clutter];
        pair.rotate_left(usize::from(self.element.is_coasting));
        let ([coasting, current], support) = (pair, group.support + self.element.support);
        // A radar also restarts its own clutter.
        let is_restart = track.is_some_and(|track| track.has_vacancy(self.element));
        let target_odds =
            if is_restart { 0.0 } else { self.compute_target_odds(support, coasting) };
        // No radar is expected to detect a target that has left the coverage.
        let is_outside = group.is_outside_coverage || self.element.is_outside_coverage;
        let max_holding_odds = if is_outside { 0.0 } else { f64::INFINITY };
        self.compute_holding_odds(track).min(max_holding_odds) + target_odds
            - libm::log(self.target_density + current.density)
    }

    /// Like `score_coasting`, for a `stale` element that has had no data for a long time.
    pub fn score_recognition(&self, stale: &Element) -> f64 {
        let seen_odds = if stale.is_inside_coverage { COVERED_RECOGNITION_ODDS } else { 0.0 };
        -libm::log(self.target_density * libm::exp(-seen_odds) + stale.clutter.track_density)
    }

    /// Returns how much lower the holding odds are if `single`, the only source of `track`, is taken
    /// to join the track of the element. The evidence must not depend on which of the two moves.
    pub fn compute_reverse_holding_cost<K>(
        &self,
        single: &Element,
        track: Option<&Lineage<K>>,
    ) -> f64 {
        if !self.element.is_whole_track {
            return 0.0;
        }
        let own = Lineage::new((), self.element.fresh_since, &self.element.vacancies, self.cycle);
        let odds = own.compute_holding_odds(single, self.cycle, self.prior.detection_odds);
        (self.compute_holding_odds(track) - odds).max(0.0)
    }

    fn compute_holding_odds<K>(&self, track: Option<&Lineage<K>>) -> f64 {
        let odds = self.prior.detection_odds;
        track.map_or(odds, |track| track.compute_holding_odds(self.element, self.cycle, odds))
    }

    /// Returns the log probability that a track with `support` is a target and not clutter.
    fn compute_target_odds(&self, support: f64, clutter: ClutterPrior) -> f64 {
        if clutter.track_density == 0.0 {
            return 0.0;
        }
        self.compute_log_density(support, 0.0)
            - self.compute_log_density(support, clutter.track_density)
    }

    /// Returns the evidence against a target that only radars with `support` detect.
    fn compute_miss_evidence(&self, support: f64) -> f64 {
        (self.prior.expected_support - support).clamp(0.0, MAX_MISS_EVIDENCE)
    }

    /// Returns the log density of clutter and of the targets that only radars with `support` detect.
    fn compute_log_density(&self, support: f64, clutter_density: f64) -> f64 {
        let missed_share = libm::exp(-self.compute_miss_evidence(support));
        libm::log(self.target_density * missed_share + clutter_density)
    }

    /// Returns the evidence against a `track` that is beyond the range of the element's first radar,
    /// whose miss of it is then no evidence.
    fn compute_range_cost(&self, track: &Measurement) -> f64 {
        let compute_excess_m = |estimate: &Estimate| {
            let (range_m, _) =
                split_vector(subtract(estimate.position_m, self.prior.radar_position_m));
            range_m - self.prior.range_m
        };
        let (own, other) = (&self.element.measurement.estimate, &track.estimate);
        let excess_m = compute_excess_m(other);
        if excess_m <= 0.0 || SlantPlot::find(track).is_some() {
            return 0.0;
        }
        // A plot that is itself far beyond the range shows that the stated range is too short.
        let shown_m = compute_excess_m(own) - 2.0 * own.position_covariance.trace().sqrt();
        let travel_m = split_vector(own.velocity_mps).0 * own.observation_age_s;
        let variance =
            other.position_covariance.trace() + RANGE_LIMIT_SIGMA_M.powi(2) + travel_m.powi(2);
        if shown_m > 0.0 { 0.0 } else { (excess_m.powi(2) / variance / 2.0).min(MAX_RANGE_COST) }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use crate::association::element::tests::create_element;

    /// Returns the prior of a radar at the origin, among `radar_count` that cover every element.
    pub fn create_prior(radar_count: u16) -> Prior {
        Prior {
            target_density: 1e-6,
            detection_odds: 3.0,
            radar_position_m: [0.0; 2],
            range_m: 12e3,
            expected_support: 3.0 * f64::from(radar_count),
            has_withheld_sources: false,
        }
    }

    #[test]
    fn a_track_beyond_the_range_of_its_radars_is_no_duplicate_of_several_sources() {
        let (radars, support) = ([1, 2].map(trackmesh_types::NodeId).into_iter().collect(), 6.0);
        let own = Element { radars, support, ..create_element(1, 11_900.0) };
        let [inside, beyond] = [11_600.0, 12_200.0].map(|east_m| {
            let group = Summary::compute([&create_element(3, east_m)].into_iter()).unwrap();
            Scorer::new(&create_prior(3), &own, Cycle(100), 0.0)
                .score_current::<()>(&group, None, true)
        });
        assert!(beyond < inside - 5.0, "inside {inside}, beyond {beyond}");
    }

    fn score_pair(radar_count: u16, east_m: [f64; 2]) -> f64 {
        let [own, other] = [create_element(1, east_m[0]), create_element(2, east_m[1])];
        let group = Summary::compute([&other].into_iter()).unwrap();
        Scorer::new(&create_prior(radar_count), &own, Cycle(100), 0.0)
            .score_current::<()>(&group, None, true)
    }

    #[test]
    fn misses_of_covering_radars_count_against_a_pair() {
        assert!(score_pair(7, [0.0; 2]) < score_pair(2, [0.0; 2]) - 3.0);
    }

    #[test]
    fn recognition_is_likelier_where_radars_cover_the_reach_of_the_target() {
        let (prior, own) = (create_prior(1), create_element(1, 0.0));
        let [edge, inside] = [false, true].map(|is_inside_coverage| {
            let stale = Element { is_inside_coverage, ..create_element(2, 100.0) };
            Scorer::new(&prior, &own, Cycle(100), 0.0).score_recognition(&stale)
        });
        assert!(inside > edge + 0.9, "{inside}, {edge}");
    }

    #[test]
    fn a_single_stale_source_is_no_clutter_for_lacking_the_radars_of_its_successor() {
        let stale = Element { is_coasting: true, ..create_element(1, 0.0) };
        let group = Summary::compute([&stale].into_iter()).unwrap();
        let [unexplained, explained] = [3.0, 18.0].map(|support| {
            let own = Element { support, ..create_element(2, 0.0) };
            Scorer::new(&create_prior(7), &own, Cycle(100), 0.0).score_coasting::<()>(&group, None)
        });
        assert!(explained > unexplained + 5.0);
    }

    #[test]
    fn no_radar_is_expected_to_detect_a_track_that_has_left_the_coverage() {
        let (prior, own) = (create_prior(1), create_element(2, 0.0));
        let [inside, outside] = [false, true].map(|is_outside_coverage| {
            let stale =
                Element { is_coasting: true, is_outside_coverage, ..create_element(1, 0.0) };
            let group = Summary::compute([&stale].into_iter()).unwrap();
            Scorer::new(&prior, &own, Cycle(100), 0.0).score_coasting::<()>(&group, None)
        });
        assert!((inside - outside - prior.detection_odds).abs() < 1e-9, "{inside}, {outside}");
    }

    #[test]
    fn a_track_beyond_the_range_is_unlikely_unless_the_plot_is_too() {
        let inside = score_pair(2, [11_900.0; 2]);
        assert!(score_pair(2, [11_990.0, 12_150.0]) < inside - 5.0);
        assert_eq!(score_pair(2, [13_000.0; 2]), inside);
    }
}
