//! Decides when the root merge starts the work after a picture.

use std::time::Duration;

const CYCLE_DURATION: Duration = Duration::from_secs(1);
/// The work waits for the deferred rows of the heads, for as long again as the cycle took. It starts
/// by this time, when the first requests arrive, but not within the delay below.
const MAX_START_TIME: Duration = Duration::from_millis(510);
const MIN_DELAY: Duration = Duration::from_millis(40);
/// It also waits for this multiple of the last cycle's time of the deferred rows, up to the limit.
const DEFERRED_TIME_FACTOR: f64 = 1.2;
const MAX_DEFERRED_TIME: Duration = Duration::from_millis(950);
/// Batches of reports are taken in on all cores, so the merge catches up with the reports that have
/// queued in this share of their typical arrival time.
const MAX_OVERLAP_SHARE: f64 = 0.25;
/// The work is expected to take up to this multiple of its last duration.
const DURATION_FACTOR: f64 = 1.2;

/// Returns the time from the start of a cycle at which the work after its picture starts.
///
/// `last_duration` is that of the same work in the last cycle, and `typical_time` is when nearly all
/// tracks of recent cycles had arrived.
pub fn compute_maintenance_time(
    closing_time: Duration,
    deferred_time: Duration,
    last_duration: Duration,
    typical_time: Duration,
) -> Duration {
    let deferred_time = deferred_time.mul_f64(DEFERRED_TIME_FACTOR).min(MAX_DEFERRED_TIME);
    let end_time = CYCLE_DURATION + typical_time.mul_f64(MAX_OVERLAP_SHARE);
    let latest_time = end_time.saturating_sub(last_duration.mul_f64(DURATION_FACTOR));
    let regular_time = (2 * closing_time).min(MAX_START_TIME);
    regular_time.max(deferred_time.min(latest_time)).max(closing_time + MIN_DELAY)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_start_ms(closing_ms: u64, deferred_ms: u64, duration_ms: u64) -> u128 {
        let [closing, deferred, duration, typical] =
            [closing_ms, deferred_ms, duration_ms, 200].map(Duration::from_millis);
        compute_maintenance_time(closing, deferred, duration, typical).as_millis()
    }

    #[test]
    fn short_work_waits_for_the_deferred_rows() {
        let times_ms = [(100, 0), (100, 500), (100, 900), (940, 900)];
        assert_eq!(times_ms.map(|it| compute_start_ms(it.0, it.1, 50)), [200, 600, 950, 980]);
    }

    #[test]
    fn long_work_ends_before_most_reports_of_the_next_cycle() {
        assert_eq!([250, 900].map(|duration| compute_start_ms(300, 900, duration)), [750, 510]);
    }
}
