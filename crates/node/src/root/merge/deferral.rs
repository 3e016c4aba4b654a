//! Bounds the tracks that the root merge leaves to the next picture, so that a fault in one region
//! does not delay all others.
//!
//! A wait of 200 ms for a tenth of the tracks adds more age to the picture than it saves. But a
//! network that is always slow must be waited for, or its late tracks would always be a cycle old.
//! A token bucket tells the two apart.

use std::time::Duration;

use trackmesh_fusion::Progress;
use trackmesh_types::Instant;

/// The share of the tracks that may miss their picture, on average and in one cycle.
const MEAN_SHARE: f64 = 0.004;
const MAX_SHARE: f64 = 0.4;
/// With fewer tracks, a single report is a large share, and is worth a wait.
const MIN_EXPECTED_COUNT: usize = 2000;
/// While this share of the tracks arrives in each `BULK_INTERVAL`, a wait saves about as much age
/// as it adds.
const BULK_SHARE: f64 = 0.02;
const BULK_INTERVAL: Duration = Duration::from_millis(25);

/// A deferred track ages by most of a cycle, so the wait is in proportion to the missing share.
const WAIT_FOR_ALL: Duration = Duration::from_millis(600);
/// By then the reports for a lost gateway arrive at another. Those that are cut off never do.
const MAX_WAIT: Duration = Duration::from_millis(90);

pub struct DeferralBudget {
    share: f64,
    /// When a further `BULK_SHARE` of the tracks had last arrived, and the tracks since then.
    bulk_time: Instant,
    arrived_count: usize,
}

impl DeferralBudget {
    /// A merge that takes over from another one starts with a full budget, since a fault is likely.
    pub fn new(is_takeover: bool) -> Self {
        let share = if is_takeover { MAX_SHARE } else { 0.0 };
        Self { share, bulk_time: Instant(0), arrived_count: 0 }
    }

    pub fn record_arrival(&mut self, now: Instant, track_count: usize, progress: Progress) {
        self.arrived_count += track_count;
        if self.arrived_count as f64 >= BULK_SHARE * progress.expected_count as f64 {
            (self.bulk_time, self.arrived_count) = (now, 0);
        }
    }

    /// Returns when to close the cycle without its missing tracks, if the budget covers them. Without
    /// a fault they would have arrived by `regular_deadline`.
    pub fn compute_limit(&self, progress: Progress, regular_deadline: Instant) -> Option<Instant> {
        let is_covered = progress.expected_count >= MIN_EXPECTED_COUNT
            && compute_deferred_share(progress) <= self.share;
        is_covered.then(|| {
            let missing_share = progress.missing_count as f64 / progress.expected_count as f64;
            let wait = WAIT_FOR_ALL.mul_f64(missing_share).min(MAX_WAIT);
            (regular_deadline + wait).max(self.bulk_time + BULK_INTERVAL)
        })
    }

    /// Call it for each picture.
    pub fn record_closing(&mut self, progress: Progress) {
        let share = self.share - compute_deferred_share(progress) + MEAN_SHARE;
        self.share = share.clamp(0.0, MAX_SHARE);
    }
}

/// In a burst of new tracks, as many again may still be under way.
fn compute_deferred_share(progress: Progress) -> f64 {
    let new_count = if progress.is_predictable() { 0 } else { progress.new_count };
    (progress.missing_count + new_count) as f64 / progress.expected_count.max(1) as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_progress(missing_count: usize) -> Progress {
        Progress { expected_count: 20_000, missing_count, new_count: 0 }
    }

    #[test]
    fn one_fault_is_not_waited_for_but_a_lasting_delay_is() {
        let (mut budget, fault) = (DeferralBudget::new(false), create_progress(2000));
        assert_eq!(budget.compute_limit(fault, Instant(100_000)), None);
        (0..30).for_each(|_| budget.record_closing(create_progress(0)));
        assert!(budget.compute_limit(fault, Instant(100_000)).is_some());
        budget.record_closing(fault);
        assert_eq!(budget.compute_limit(fault, Instant(100_000)), None);
    }

    #[test]
    fn tracks_that_arrive_in_bulk_are_waited_for_and_a_trickle_is_not() {
        let (mut budget, fault) = (DeferralBudget::new(true), create_progress(2000));
        assert_eq!(budget.compute_limit(fault, Instant(100_000)), Some(Instant(160_000)));
        budget.record_arrival(Instant(150_000), 500, fault);
        budget.record_arrival(Instant(170_000), 50, fault);
        assert_eq!(budget.compute_limit(fault, Instant(100_000)), Some(Instant(175_000)));
    }
}
