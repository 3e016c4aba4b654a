//! Decides when the root merge stops waiting for the reports of a cycle.

use std::time::Duration;

use trackmesh_fusion::Progress;

/// Assumed for the arrival of nearly all tracks until it has been measured.
const INITIAL_ARRIVAL_TIME: Duration = Duration::from_millis(250);
/// Leaves time to save the picture before the next cycle's reports arrive.
pub const MAX_CLOSING_TIME: Duration = Duration::from_millis(900);
const MIN_QUIET_TIME: Duration = Duration::from_millis(70);
/// So few missing tracks have mostly ended or changed their label, and are awaited only briefly.
const NEGLIGIBLE_MISSING_SHARE: f64 = 0.0001;
/// At most this share of the tracks is left to the next picture while reports are still arriving.
const TOLERATED_MISSING_SHARE: f64 = 0.005;
/// With more tracks missing than this share, routes are being repaired, which is worth a wait.
const MAJOR_MISSING_SHARE: f64 = 0.1;
pub const MAJOR_OUTAGE_TIME: Duration = Duration::from_millis(420);

/// Returns whether the tracks that are still missing could be left to the next picture.
pub fn is_nearly_complete(progress: Progress) -> bool {
    let expected_count = progress.expected_count as f64;
    progress.expected_count > 0
        && progress.missing_count as f64 <= TOLERATED_MISSING_SHARE * expected_count
}

/// Returns the time from the start of a cycle by which all its reports arrive, unless a fault delays them.
pub fn compute_regular_deadline(typical_time: Duration) -> Duration {
    typical_time.mul_f64(1.4) + Duration::from_millis(30)
}

/// Returns the time from the start of the cycle at which to close it, unless more arrives first.
///
/// `typical_time` is when nearly all tracks of recent cycles had arrived, and `last_arrival` is
/// when the newest report of this cycle did.
pub fn compute_closing_time(
    progress: Progress,
    typical_time: Option<Duration>,
    last_arrival: Duration,
) -> Duration {
    let typical_time = typical_time.unwrap_or(INITIAL_ARRIVAL_TIME);
    let expected_count = progress.expected_count as f64;
    let is_predictable = progress.is_predictable();
    if is_predictable && progress.missing_count == 0 {
        return Duration::ZERO;
    }
    let is_negligible = progress.missing_count as f64 <= NEGLIGIBLE_MISSING_SHARE * expected_count;
    let deadline = if is_predictable && is_negligible {
        typical_time.mul_f64(1.35)
    } else {
        compute_regular_deadline(typical_time)
    };
    if is_predictable && progress.missing_count as f64 <= TOLERATED_MISSING_SHARE * expected_count {
        // The second limit holds while the typical time is still that of a disturbance.
        return deadline.min(last_arrival.mul_f64(1.3) + MIN_QUIET_TIME).min(MAX_CLOSING_TIME);
    }
    let has_most = progress.missing_count as f64 <= MAJOR_MISSING_SHARE * expected_count;
    let deadline = if has_most { deadline } else { deadline.max(MAJOR_OUTAGE_TIME) };
    deadline.max(last_arrival + MIN_QUIET_TIME.max(typical_time / 2)).min(MAX_CLOSING_TIME)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_closing_ms(missing_count: usize, new_count: usize, last_arrival_ms: u64) -> u128 {
        let progress = Progress { expected_count: 10_000, missing_count, new_count };
        let last_arrival = Duration::from_millis(last_arrival_ms);
        compute_closing_time(progress, Some(Duration::from_millis(100)), last_arrival).as_millis()
    }

    #[test]
    fn a_complete_cycle_closes_at_once() {
        assert_eq!(compute_closing_ms(0, 20, 90), 0);
    }

    #[test]
    fn a_few_missing_tracks_are_awaited_until_the_deadline_only() {
        assert_eq!(compute_closing_ms(3, 20, 90), compute_closing_ms(3, 20, 160));
        assert!(compute_closing_ms(3, 20, 90) > 100);
    }

    #[test]
    fn one_track_in_10_000_is_awaited_for_a_shorter_time() {
        assert!((101..compute_closing_ms(3, 20, 90)).contains(&compute_closing_ms(1, 20, 90)));
    }

    #[test]
    fn many_missing_or_new_tracks_are_awaited_while_reports_arrive() {
        assert!(compute_closing_ms(2000, 20, 400) > 400);
        assert!(compute_closing_ms(0, 5000, 400) > 400);
        assert_eq!(compute_closing_ms(2000, 20, 890), MAX_CLOSING_TIME.as_millis());
    }
}
