//! Bounds the tracks that the root merge leaves to the next picture, so that a fault in one region
//! does not delay all others.
//!
//! A wait of 200 ms for a tenth of the tracks adds more age to the picture than it saves. But a
//! network that is always slow must be waited for, or its late tracks would always be a cycle old.
//! A token bucket tells the two apart.

use trackmesh_fusion::Progress;

/// The share of the tracks that may miss their picture, on average and in one cycle.
const MEAN_SHARE: f64 = 0.004;
const MAX_SHARE: f64 = 0.4;
/// With fewer tracks, a single report is a large share, and is worth a wait.
const MIN_EXPECTED_COUNT: usize = 2000;

#[derive(Clone, Copy)]
pub struct DeferralBudget {
    share: f64,
}

impl DeferralBudget {
    /// A merge that takes over from another one starts with a full budget, since a fault is likely.
    pub fn new(is_takeover: bool) -> Self {
        Self { share: if is_takeover { MAX_SHARE } else { 0.0 } }
    }

    pub fn allows_closing(self, progress: Progress) -> bool {
        progress.expected_count >= MIN_EXPECTED_COUNT
            && compute_deferred_share(progress) <= self.share
    }

    /// Call it for each picture.
    pub fn record_closing(&mut self, progress: Progress) {
        self.share =
            (self.share - compute_deferred_share(progress) + MEAN_SHARE).clamp(0.0, MAX_SHARE);
    }
}

/// In a burst of new tracks, as many again may still be under way.
fn compute_deferred_share(progress: Progress) -> f64 {
    let new_count =
        if progress.new_count * 20 > progress.expected_count { progress.new_count } else { 0 };
    (progress.missing_count + new_count) as f64 / progress.expected_count.max(1) as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_fault_is_not_waited_for_but_a_lasting_delay_is() {
        let create_progress =
            |missing_count| Progress { expected_count: 20_000, missing_count, new_count: 0 };
        let mut budget = DeferralBudget::new(false);
        assert!(!budget.allows_closing(create_progress(2000)));
        (0..30).for_each(|_| budget.record_closing(create_progress(0)));
        assert!(budget.allows_closing(create_progress(2000)));
        budget.record_closing(create_progress(2000));
        assert!(!budget.allows_closing(create_progress(2000)));
    }
}
