//! The learned model of what all radars of a sector share: how clutter differs from targets in age
//! and speed, and how common long hulls and outliers are.

use std::f64::consts::TAU;

use trackmesh_types::Estimate;

use crate::{
    estimate::split_vector,
    model::score::{Shares, compute_velocity_prior},
};

/// Bin `i` holds the ages from `2^i - 1` cycles, and the last one all higher ages.
const AGE_BIN_COUNT: usize = 7;
/// The prior of the ages of clutter, in tracks. Clutter is rare, so its counts decay slowly.
const PRIOR_CLUTTER_COUNTS: [f64; AGE_BIN_COUNT] = [1.5, 3.0, 3.0, 1.5, 0.7, 0.2, 0.1];
const CLUTTER_DECAY_FACTOR: f64 = 0.98;
/// Ages without a target count this many, since one may appear at any time.
const PRIOR_TARGET_COUNT: f64 = 0.3;
const PRIOR_CLUTTER_SPEED_MPS: f64 = 6.0;
/// The share of clutter that may move as targets do, whatever has been learned.
const MOVING_CLUTTER_SHARE: f64 = 0.05;
/// The errors of a radar that has just started are mostly its unknown bias, which has no outliers.
const OUTLIER_SHARE_LIMITS: [f64; 2] = [3e-5, 0.1];
/// The share of the outliers that exceed the gate of the heads, and so reach the root.
const VISIBLE_OUTLIER_SHARE: f64 = 0.14;
const OUTLIER_DECAY_FACTOR: f64 = 0.95;
/// How many sources each prior share weighs, and how many the share of long hulls covers.
const PRIOR_HULL_COUNT: f64 = 4.0;
const PRIOR_OUTLIER_COUNT: f64 = 3000.0;
const MAX_SHIP_COUNT: f64 = 2000.0;

/// The ages and speeds of the tracks of one domain, where enough radars tell clutter from targets.
#[derive(Clone, Copy, Debug, Default)]
pub struct ClutterModel {
    clutter_counts: [f64; AGE_BIN_COUNT],
    clutter_speed_sum_mps: f64,
    /// Of the last cycle only, since all targets are young after a start.
    target_counts: [f64; AGE_BIN_COUNT],
}

impl ClutterModel {
    pub fn begin_cycle(&mut self) {
        self.clutter_counts.iter_mut().for_each(|count| *count *= CLUTTER_DECAY_FACTOR);
        self.clutter_speed_sum_mps *= CLUTTER_DECAY_FACTOR;
        self.target_counts = Default::default();
    }

    pub fn count_target(&mut self, age_cycles: u64) {
        self.target_counts[find_age_bin(age_cycles)] += 1.0;
    }

    pub fn count_clutter(&mut self, age_cycles: u64, estimate: &Estimate) {
        self.clutter_counts[find_age_bin(age_cycles)] += 1.0;
        self.clutter_speed_sum_mps += split_vector(estimate.velocity_mps).0;
    }

    /// Returns how much more common an age is among clutter than among targets. Younger targets
    /// count too, since a restart of all radars makes no older track clutter.
    pub fn compute_age_ratio(&self, age_cycles: u64) -> f64 {
        let bin = find_age_bin(age_cycles);
        let target_count = self.target_counts.iter().sum::<f64>() + PRIOR_TARGET_COUNT;
        (self.clutter_counts[bin] + PRIOR_CLUTTER_COUNTS[bin]) / self.sum_clutter_counts()
            * target_count
            / (self.target_counts[..=bin].iter().sum::<f64>() + PRIOR_TARGET_COUNT)
    }

    /// Returns the share of clutter that reaches the bin of `age_cycles`.
    pub fn compute_survival_share(&self, age_cycles: u64) -> f64 {
        let bins = find_age_bin(age_cycles)..AGE_BIN_COUNT;
        let counts = bins.map(|bin| self.clutter_counts[bin] + PRIOR_CLUTTER_COUNTS[bin]);
        counts.sum::<f64>() / self.sum_clutter_counts()
    }

    /// Returns how much more common the velocity of `estimate` is among clutter than among targets.
    /// The density of the velocities of clutter falls exponentially with the speed.
    pub fn compute_velocity_ratio(&self, estimate: &Estimate) -> f64 {
        let prior_sum_mps = PRIOR_CLUTTER_SPEED_MPS * PRIOR_CLUTTER_COUNTS.iter().sum::<f64>();
        let scale_mps =
            (self.clutter_speed_sum_mps + prior_sum_mps) / self.sum_clutter_counts() / 2.0;
        let density = libm::exp(-split_vector(estimate.velocity_mps).0 / scale_mps)
            / (TAU * scale_mps * scale_mps);
        MOVING_CLUTTER_SHARE
            + (1.0 - MOVING_CLUTTER_SHARE) * density / compute_velocity_prior(estimate)
    }

    fn sum_clutter_counts(&self) -> f64 {
        self.clutter_counts.iter().chain(&PRIOR_CLUTTER_COUNTS).sum()
    }
}

fn find_age_bin(age_cycles: u64) -> usize {
    (age_cycles.saturating_add(1).ilog2() as usize).min(AGE_BIN_COUNT - 1)
}

/// The share of newcomers that the score of a resumption assumes, and its weight in new tracks.
const PRIOR_NEWCOMER_SHARE: f64 = 0.22;
const PRIOR_NEW_TRACK_COUNT: f64 = 20.0;
/// The estimate follows about this many new tracks.
const MAX_NEW_TRACK_COUNT: f64 = 200.0;

/// How many of the new tracks in the reach of long stale ones are none of their targets. Few are if
/// the lost radars covered the whole area, and most if those only passed through it.
#[derive(Clone, Copy, Debug, Default)]
pub struct NewcomerModel {
    track_count: f64,
    newcomer_count: f64,
}

impl NewcomerModel {
    /// Counts a new track that has these `scores` with stale tracks, against a newcomer.
    pub fn count_track(&mut self, scores: impl Iterator<Item = f64>) {
        let decay_factor = 1.0 - 1.0 / MAX_NEW_TRACK_COUNT;
        let probability = 1.0 / (1.0 + scores.map(libm::exp).sum::<f64>());
        self.track_count = decay_factor * self.track_count + 1.0;
        self.newcomer_count = decay_factor * self.newcomer_count + probability;
    }

    /// Returns by how many nats a newcomer is likelier than the score assumes.
    pub fn compute_cost(&self) -> f64 {
        let share = (self.newcomer_count + PRIOR_NEW_TRACK_COUNT * PRIOR_NEWCOMER_SHARE)
            / (self.track_count + PRIOR_NEW_TRACK_COUNT);
        libm::log(share / PRIOR_NEWCOMER_SHARE).max(0.0)
    }
}

/// How common the rare causes of a distance are, by online expectation maximization.
#[derive(Clone, Copy, Debug, Default)]
pub struct ShareModel {
    ship_count: f64,
    long_hull_count: f64,
    source_count: f64,
    outlier_count: f64,
}

impl ShareModel {
    /// Counts a source of a ship. `probability` is that of a long hull, and `weight` the factor by
    /// which a crowd had lowered its prior.
    pub fn count_ship(&mut self, probability: f64, weight: f64) {
        let decay_factor = 1.0 - weight / MAX_SHIP_COUNT;
        self.ship_count = decay_factor * self.ship_count + weight;
        self.long_hull_count = decay_factor * self.long_hull_count + probability;
    }

    /// Begins a cycle in which `source_count` sources are tested against the rest of their tracks.
    pub fn begin_cycle(&mut self, source_count: usize) {
        self.source_count = OUTLIER_DECAY_FACTOR * self.source_count + source_count as f64;
        self.outlier_count *= OUTLIER_DECAY_FACTOR;
    }

    /// Counts one of those sources, with the `probability` that it has failed the test as an outlier.
    pub fn count_outlier(&mut self, probability: f64) {
        self.outlier_count += probability / VISIBLE_OUTLIER_SHARE;
    }

    /// Returns the share of long hulls without the prior, which is 0 until ships have been counted.
    pub fn compute_observed_hull_share(&self) -> f64 {
        self.long_hull_count / (self.ship_count + PRIOR_HULL_COUNT)
    }

    pub fn compute_shares(&self) -> Shares {
        let long_hull_count = self.long_hull_count + PRIOR_HULL_COUNT * Shares::PRIOR.long_hull;
        let [min_share, max_share] = OUTLIER_SHARE_LIMITS;
        Shares {
            long_hull: (long_hull_count / (self.ship_count + PRIOR_HULL_COUNT)).min(0.5),
            outlier: (self.outlier_count / (self.source_count + PRIOR_OUTLIER_COUNT))
                .clamp(min_share, max_share),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::estimate::tests::create_estimate;

    #[test]
    fn the_outlier_share_follows_the_failed_tests_also_after_a_long_time_without_any() {
        let mut model = ShareModel::default();
        (0..100).for_each(|_| model.begin_cycle(5000));
        assert_eq!(model.compute_shares().outlier, OUTLIER_SHARE_LIMITS[0]);
        for _ in 0..60 {
            model.begin_cycle(5000);
            (0..7).for_each(|_| model.count_outlier(1.0));
        }
        assert!((model.compute_shares().outlier - 0.01).abs() < 1e-3);
    }

    #[test]
    fn young_and_slow_tracks_are_likely_clutter_once_that_is_learned() {
        let [slow, fast] = [2.0, 15.0].map(|speed| create_estimate([0.0; 2], [speed, 0.0]));
        let mut model = ClutterModel::default();
        for age_cycles in 0..100 {
            model.begin_cycle();
            (0..300).for_each(|_| model.count_target(age_cycles));
            (0..5).for_each(|age_cycles| model.count_clutter(age_cycles, &slow));
        }
        assert!(model.compute_age_ratio(2) > 100.0 && model.compute_age_ratio(99) < 0.01);
        assert!(model.compute_survival_share(20) < 0.01);
        assert!(model.compute_velocity_ratio(&slow) > 5.0);
        assert!(model.compute_velocity_ratio(&fast) < 0.1);
    }

    #[test]
    fn the_share_of_long_hulls_follows_the_confirmed_sources() {
        let mut model = ShareModel::default();
        (0..5000).for_each(|_| model.count_ship(0.0, 1.0));
        assert!(model.compute_shares().long_hull < 1e-3);
        (0..10_000).for_each(|index| model.count_ship(f64::from(index % 10 == 0), 1.0));
        assert!((model.compute_shares().long_hull - 0.1).abs() < 0.01);
    }
}
