//! The score: the log-likelihood ratio that an element is the target of a track, against its being
//! another target or a false track. All terms are in nats.

use smallvec::SmallVec;
use trackmesh_types::{Cycle, Estimate};

use crate::{
    estimate::{CovarianceExt, split_vector, subtract},
    model::score::{Fit, MAX_MANOEUVRE_GAP_S},
};

/// Radars miss a small target together, so their misses add up to no more than this.
const MAX_MISS_EVIDENCE: f64 = 10.0;
/// A false merge hides a target, so a track is resumed after a long gap only on this much evidence.
const RECOGNITION_MARGIN: f64 = 1.5;
/// Errors are correlated over several seconds, so a further cycle adds only this share of a fit.
const CYCLE_WEIGHT: f64 = 0.15;
const DECAY_FACTOR: f64 = 0.93;
/// A cycle whose fit costs less than this speaks for a track, and one that costs more against it.
const NEUTRAL_COST: f64 = 5.0;
/// The most that one cycle speaks against a track. It also stands for a track outside the gate.
const MAX_EXCESS_COST: f64 = 6.0;

/// What an element may be if it belongs to no track.
#[derive(Clone, Copy, Debug)]
pub struct Prior {
    /// Per m², in the coverage of the element's radar.
    pub target_density: f64,
    pub clutter_density: f64,
    /// The log odds that the radar detects a target in its range.
    pub detection_odds: f64,
    pub radar_position_m: [f64; 2],
    pub range_m: f64,
    /// The sum of the detection weights of all radars that cover the element.
    pub expected_support: f64,
}

/// The radars of a group that an element could join, with that element.
pub struct Membership {
    pub support: f64,
    pub source_count: usize,
}

impl Prior {
    /// Returns the evidence against a target that only radars with `support` detect.
    fn compute_miss_evidence(&self, support: f64) -> f64 {
        (self.expected_support - support).clamp(0.0, MAX_MISS_EVIDENCE)
    }

    /// Returns the log density of the alternatives for an element with `support`.
    pub fn compute_log_density(&self, local_density: f64, support: f64) -> f64 {
        let missed_share = libm::exp(-self.compute_miss_evidence(support));
        libm::log((self.target_density + local_density) * missed_share + self.clutter_density)
    }

    /// Scores a track with current data. The members of a group share the price of its misses,
    /// which makes a surplus group lose them. A track of one source also has `target_odds`.
    pub fn score_current(
        &self,
        fit: Fit,
        log_density: f64,
        group: Membership,
        target_odds: Option<f64>,
    ) -> f64 {
        let miss_share = self.compute_miss_evidence(group.support) / group.source_count as f64;
        fit.log_density + self.detection_odds - log_density
            + target_odds.map_or(-miss_share, |odds| odds.min(-miss_share))
    }

    /// Returns the log probability that a single source with `support` is a target and not clutter.
    pub fn compute_target_odds(&self, local_density: f64, support: f64) -> f64 {
        let targets = Self { clutter_density: 0.0, ..*self };
        targets.compute_log_density(local_density, support)
            - self.compute_log_density(local_density, support)
    }

    /// Returns the evidence against a `track` that is beyond the range of the element's radar.
    pub fn compute_range_cost(&self, element: &Estimate, track: &Estimate) -> f64 {
        let [element_m, track_m] = [element, track]
            .map(|estimate| split_vector(subtract(estimate.position_m, self.radar_position_m)).0);
        let sigma_m = track.position_covariance.add(element.position_covariance).trace().sqrt();
        let excess_m = track_m - element_m.max(self.range_m);
        (excess_m / sigma_m).clamp(0.0, 2.0) * self.detection_odds
    }

    /// Scores a track that has been coasting for `gap_s`. Other radars miss it in either case.
    pub fn score_coasting(&self, fit: Fit, local_density: f64, gap_s: f64) -> f64 {
        let odds =
            if gap_s > MAX_MANOEUVRE_GAP_S { -RECOGNITION_MARGIN } else { self.detection_odds };
        fit.log_density + odds - self.compute_log_density(local_density, f64::INFINITY)
    }
}

/// The evidence of earlier cycles for each candidate track of one element.
#[derive(Clone, Debug)]
pub struct History<K> {
    /// The first and the last cycle that it holds.
    cycles: Option<(Cycle, Cycle)>,
    scores: SmallVec<[(K, f32); 4]>,
    /// That of every other track that had data throughout.
    default_score: f32,
}

impl<K> Default for History<K> {
    fn default() -> Self {
        Self { cycles: None, scores: SmallVec::new(), default_score: 0.0 }
    }
}

impl<K: Copy + PartialEq> History<K> {
    /// Returns the history of a source that was confirmed to `track`, and has fitted it since.
    pub fn create_confirmed(track: K) -> Self {
        let score = CYCLE_WEIGHT * (NEUTRAL_COST - 2.0) / (1.0 - DECAY_FACTOR);
        Self { scores: [(track, score as f32)].into_iter().collect(), ..Self::default() }
    }

    /// Returns the score of `track`, which has had data since `fresh_since`.
    pub fn get_score(&self, track: K, fresh_since: Cycle) -> f64 {
        let listed = self.scores.iter().find(|(key, _)| *key == track).map(|&(_, score)| score);
        let was_known = self.cycles.is_some_and(|(first, _)| fresh_since <= first);
        listed.unwrap_or(if was_known { self.default_score } else { 0.0 }).into()
    }

    /// Adds `cycle`, unless it has it. Each candidate is a track, its `fresh_since` and its cost.
    pub fn add_cycle(&mut self, cycle: Cycle, candidates: impl Iterator<Item = (K, Cycle, f64)>) {
        if self.cycles.is_some_and(|(_, last)| last >= cycle) {
            return;
        }
        let accumulate = |score: f64, cost: f64| {
            let term = (NEUTRAL_COST - cost).max(-MAX_EXCESS_COST);
            (DECAY_FACTOR * score + CYCLE_WEIGHT * term) as f32
        };
        self.scores = candidates
            .map(|(track, since, cost)| (track, accumulate(self.get_score(track, since), cost)))
            .collect();
        self.default_score = accumulate(self.default_score.into(), f64::INFINITY);
        self.cycles = Some((self.cycles.map_or(cycle, |(first, _)| first), cycle));
    }

    /// Returns the cycles since the last that it holds.
    pub fn count_idle_cycles(&self, cycle: Cycle) -> u64 {
        self.cycles.map_or(0, |(_, last)| cycle.cycles_since(last))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_passing_track_scores_below_one_that_has_always_fitted_or_is_new() {
        let mut history = History::default();
        for cycle in 10..30 {
            history.add_cycle(Cycle(cycle), [('a', Cycle(0), 2.0)].into_iter());
        }
        assert!(history.get_score('a', Cycle(0)) > 4.0);
        assert!(history.get_score('b', Cycle(0)) < -9.0);
        assert_eq!(history.get_score('c', Cycle(28)), 0.0);
    }

    #[test]
    fn misses_of_covering_radars_count_against_a_new_target_but_not_against_clutter() {
        let prior = Prior {
            target_density: 1e-6,
            clutter_density: 1e-9,
            detection_odds: 3.0,
            radar_position_m: [0.0; 2],
            range_m: 12e3,
            expected_support: 30.0,
        };
        let [alone, complete] = [3.0, 30.0].map(|support| prior.compute_log_density(0.0, support));
        assert!((alone - libm::log(1e-9)).abs() < 0.1 && (complete - libm::log(1e-6)).abs() < 0.1);
    }
}
