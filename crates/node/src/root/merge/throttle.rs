//! Grants the radars as many new targets and tentative sources as the root merge has time for.
//!
//! A new target costs the merge about 30 times as much as an update. If new sources keep arriving faster
//! than it associates them, the updates and the labels wait behind them, and all tracks become stale.
//! See journal/backpressure-of-the-root.md.

use std::time::Duration;

use trackmesh_fusion::{MERGE_SOURCE_COUNT, TileCredit, WorkLimits};
use trackmesh_types::Cycle;

/// The time that the jobs of one picture may take. It exceeds a cycle, so that the merge never idles
/// while targets are missing.
const GOAL_BUSY_TIME: Duration = Duration::from_millis(1250);
/// A merge that its updates alone saturate still admits this share, and skips cycles for it.
const MIN_SHARE: f64 = 0.15;
/// A picture with few new sources shows nothing of their cost, and changes the share by at most these factors.
const MIN_FACTOR: f64 = 0.7;
const MAX_FACTOR: f64 = 1.25;
/// The time that the work after a picture may take. Tests with gaps of over 3 cycles confirm no source,
/// so a longer time would never shrink.
const GOAL_TEST_TIME: Duration = Duration::from_millis(600);
/// So many tentative sources are the rivals in a few conflicts.
const MIN_TEST_COUNT: usize = 64;
/// While targets are missing, the tests are those of the sharpest conflicts.
const MAX_INTRODUCTION_TEST_COUNT: usize = 1000;
/// Of a backlog, this share are primary sources. Claims bind the others at a tenth of the cost.
const PRIMARY_SHARE: f64 = 0.33;
/// The credit waits for its first sources for at most this many pictures, as during the first election.
const MAX_IDLE_PICTURE_COUNT: u32 = 5;

#[derive(Clone, Copy, Default)]
enum State {
    /// The merge can associate all primary sources in one cycle.
    #[default]
    Unlimited,
    /// No source of the backlog has arrived in this many pictures.
    Waiting(u32),
    Running(TileCredit),
    /// All tiles of the backlog are open.
    Finished,
}

#[derive(Default)]
pub struct Throttle {
    limits: WorkLimits,
    /// Of the jobs since the last picture.
    busy_time: Duration,
    /// The sources that reports had brought by the last picture.
    bound_count: usize,
    /// The rows that the associator had taken by the end of the last job.
    row_count: usize,
    /// The most unbound sources of the present backlog.
    max_unbound_count: f64,
    state: State,
}

impl Throttle {
    pub fn get_limits(&self) -> WorkLimits {
        match self.is_introducing() {
            true => WorkLimits {
                max_test_count: self.limits.max_test_count.min(MAX_INTRODUCTION_TEST_COUNT),
                postpones_tests: true,
                ..self.limits
            },
            false => self.limits,
        }
    }

    /// Returns whether some tiles of a long backlog are not open for their primary sources yet.
    fn is_introducing(&self) -> bool {
        matches!(self.state, State::Running(credit) if credit.postpones_claims && credit.position < TileCredit::END)
    }

    /// Returns the credit for a reply in `cycle`.
    pub fn create_credit(&self, cycle: Cycle) -> Option<TileCredit> {
        match self.state {
            State::Waiting(_) => Some(TileCredit {
                cycle,
                position: 0,
                step: self.compute_step(self.limits.share),
                postpones_claims: self.compute_step(1.0) * (TileCredit::MAX_CYCLES as u32)
                    < TileCredit::END,
            }),
            State::Running(credit) => Some(credit),
            State::Unlimited | State::Finished => None,
        }
    }

    pub fn record_backlog(&mut self, unbound_count: f64) {
        let is_small = PRIMARY_SHARE * unbound_count <= self.limits.share * MERGE_SOURCE_COUNT;
        match self.state {
            State::Unlimited if !is_small => self.state = State::Waiting(0),
            // What remains of a backlog must not start another one when the share falls.
            _ if PRIMARY_SHARE * unbound_count <= MIN_SHARE * MERGE_SOURCE_COUNT => {
                self.state = State::Unlimited
            }
            _ => {}
        }
        self.max_unbound_count = match self.state {
            State::Unlimited => 0.0,
            _ => self.max_unbound_count.max(unbound_count),
        };
    }

    /// The associator has taken `row_count` rows in all. With `has_tested`, the job has included the
    /// work after a picture.
    pub fn record_job(&mut self, duration: Duration, row_count: usize, has_tested: bool) {
        self.busy_time += duration;
        let row_count = row_count - std::mem::replace(&mut self.row_count, row_count);
        if has_tested && !self.is_introducing() {
            let count =
                row_count.max(MIN_TEST_COUNT) as f64 * GOAL_TEST_TIME.div_duration_f64(duration);
            self.limits.max_test_count = match duration < GOAL_TEST_TIME / 4 {
                true => usize::MAX,
                false => (count as usize).max(MIN_TEST_COUNT),
            };
        }
    }

    /// Call it after `record_job` for the close of `picture_cycle`, which ends in `cycle`. Reports
    /// have brought `bound_count` new sources in all.
    pub fn record_picture(&mut self, [picture_cycle, cycle]: [Cycle; 2], bound_count: usize) {
        let new_count = bound_count - std::mem::replace(&mut self.bound_count, bound_count);
        // The radars have sent the first sources with the credit from before their cycle.
        let first_credit = self.create_credit(picture_cycle - 1);
        self.update_share(new_count);
        let credit = match self.state {
            State::Waiting(count) if new_count == 0 && count < MAX_IDLE_PICTURE_COUNT => {
                self.state = State::Waiting(count + 1);
                return;
            }
            _ => first_credit,
        };
        let Some(credit) = credit else { return };
        let position = credit.compute_limit(cycle);
        // The claims of a tile cost a fraction of its primary sources, so only a late picture slows them.
        let is_claiming = credit.postpones_claims && position >= TileCredit::END;
        let share = if is_claiming { 1.0 } else { self.limits.share };
        let step = self.compute_step(share);
        // After a late picture one step of the credit is queued already, and the radars get one more.
        let credit = match cycle > picture_cycle {
            true => TileCredit {
                cycle: cycle - 1,
                position: position.saturating_sub(step),
                step,
                ..credit
            },
            false => TileCredit { cycle, position, step, ..credit },
        };
        self.state = match credit.compute_secondary_limit(cycle + 1) < TileCredit::END {
            true => State::Running(credit),
            false => State::Finished,
        };
    }

    fn update_share(&mut self, new_count: usize) {
        let factor = GOAL_BUSY_TIME.div_duration_f64(std::mem::take(&mut self.busy_time));
        // A new share takes two cycles to reach the reports, so the sources that came are the measure.
        let affordable_share = factor * new_count as f64 / MERGE_SOURCE_COUNT;
        let share = match factor < 1.0 {
            true => {
                affordable_share.clamp(factor * MIN_FACTOR * self.limits.share, self.limits.share)
            }
            false => affordable_share.max(factor.min(MAX_FACTOR) * self.limits.share),
        };
        self.limits.share = share.clamp(MIN_SHARE, 1.0);
    }

    fn compute_step(&self, share: f64) -> u32 {
        let share = share * MERGE_SOURCE_COUNT / (PRIMARY_SHARE * self.max_unbound_count);
        (share.min(1.0) * f64::from(TileCredit::END)).ceil() as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The primary sources of this backlog take 8 cycles at the nominal rate.
    const UNBOUND_COUNT: f64 = 8.0 * MERGE_SOURCE_COUNT / PRIMARY_SHARE;

    /// Takes the milliseconds and the new sources of the picture of each cycle. Returns the percentage
    /// of the tiles that are open in the cycle after each.
    fn compute_limits<const N: usize>(pictures: [(u64, usize); N]) -> [u32; N] {
        let (mut throttle, mut bound_count, mut cycle) = (Throttle::default(), 0, Cycle(100));
        throttle.record_backlog(UNBOUND_COUNT);
        pictures.map(|(busy_ms, new_count)| {
            (bound_count, cycle) = (bound_count + new_count, cycle + 1);
            throttle.record_job(Duration::from_millis(busy_ms), 0, false);
            throttle.record_picture([cycle; 2], bound_count);
            let limit = throttle.create_credit(cycle).unwrap().compute_limit(cycle + 1);
            100 * limit / TileCredit::END
        })
    }

    #[test]
    fn the_credit_starts_with_the_first_sources_or_after_a_timeout() {
        assert_eq!(
            compute_limits([(0, 0), (0, 0), (900, 200_000), (900, 200_000)]),
            [12, 12, 25, 37]
        );
        assert_eq!(compute_limits([(0, 0); 7]), [12, 12, 12, 12, 12, 25, 37]);
    }

    #[test]
    fn sources_that_left_before_a_smaller_step_do_not_lower_it_again() {
        assert_eq!(compute_limits([(2500, 200_000); 3]), [18, 25, 31]);
    }

    #[test]
    fn the_step_has_a_minimum_and_returns_once_the_merge_has_time() {
        assert_eq!(compute_limits([(20_000, 1000), (20_000, 1000), (200, 40_000)]), [14, 16, 28]);
    }

    #[test]
    fn a_late_picture_opens_one_step_however_long_the_next_takes() {
        let mut throttle = Throttle::default();
        throttle.record_backlog(UNBOUND_COUNT);
        throttle.record_picture([Cycle(101), Cycle(102)], 200_000);
        let credit = throttle.create_credit(Cycle(102)).unwrap();
        let limits = [102, 103, 109].map(|cycle| credit.compute_limit(Cycle(cycle)));
        assert_eq!(limits, [2, 3, 3].map(|step_count| step_count * credit.step));
    }

    #[test]
    fn slow_work_after_a_picture_limits_the_next_tests() {
        let mut throttle = Throttle::default();
        let counts = [(2400, 8000), (9000, 8000), (100, 8100)].map(|(duration_ms, row_count)| {
            throttle.record_job(Duration::from_millis(duration_ms), row_count, true);
            throttle.get_limits().max_test_count
        });
        assert_eq!(counts, [2000, MIN_TEST_COUNT, usize::MAX]);
    }

    #[test]
    fn tests_wait_for_the_last_primary_sources_and_claims_follow_at_the_nominal_rate() {
        let mut throttle = Throttle::default();
        throttle.record_backlog(UNBOUND_COUNT / 2.0);
        let states: [_; 10] = std::array::from_fn(|index| {
            let cycle = Cycle(101 + index as u64);
            throttle.record_job(Duration::from_millis(2500), 0, false);
            throttle.record_picture([cycle; 2], (index + 1) * 200_000);
            let credit = throttle.create_credit(cycle);
            (
                throttle.get_limits().postpones_tests,
                credit.map(|it| 100 * it.step / TileCredit::END),
            )
        });
        assert_eq!(states[..6], [(true, Some(12)); 6]);
        assert_eq!(states[6..9], [(false, Some(25)); 3]);
        assert_eq!(states[9], (false, None));
    }

    #[test]
    fn claims_are_postponed_only_if_the_primary_sources_need_over_two_cycles() {
        let results = [5.0, 3.0].map(|divisor| {
            let mut throttle = Throttle::default();
            throttle.record_backlog(UNBOUND_COUNT / divisor);
            throttle.create_credit(Cycle(100)).unwrap().postpones_claims
        });
        assert_eq!(results, [false, true]);
    }

    #[test]
    fn a_backlog_that_fits_in_a_cycle_needs_no_credit() {
        let mut throttle = Throttle::default();
        throttle.record_backlog(UNBOUND_COUNT / 9.0);
        assert_eq!(throttle.create_credit(Cycle(100)), None);
    }
}
