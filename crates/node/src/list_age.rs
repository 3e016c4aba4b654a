//! Decides how old a track list is, although the node may have been paused or a clock stepped.

use std::{ops::Range, time::Duration};

use trackmesh_types::{Instant, Now, UnixTime};

/// A time stamp that is further in the future comes from a wrong clock.
const MAX_LEAD_S: f64 = 0.25;
/// The time between two successive lists of a feed. Lists after two pauses are further apart.
const STEADY_INTERVALS: Range<Duration> = Duration::from_millis(500)..Duration::from_millis(1500);
/// Two ages or clock offsets that differ by less than this count as equal.
const TOLERANCE_S: f64 = 0.2;
/// The lists that have waited during a pause are read within this time.
const BACKLOG_TIME: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct ListAges {
    /// When the last list arrived, and the age of its time stamp in seconds.
    last_list: Option<(Now, f64)>,
    /// Until then, lists may have been stamped before a step of the wall clock.
    distrusted_until: Instant,
}

impl ListAges {
    /// Takes the error that the wall clock has gained in a pause which has just ended.
    pub fn record_clock_step(&mut self, now: Now, step_s: f64) {
        if step_s.abs() > TOLERANCE_S {
            self.distrusted_until = now.monotonic + BACKLOG_TIME;
        }
    }

    /// Returns how long ago the sensor took the list with `stamp`, or `None` if that is unknown.
    ///
    /// A time stamp in the past is trusted, because a clock that is behind cannot be told from a
    /// delay. The lists of a clock that is steadily ahead are dated by their arrival. The backlog
    /// after a pause is not steady: its ages differ from list to list.
    pub fn find_age_s(&mut self, now: Now, stamp: UnixTime) -> Option<f64> {
        let age_s = now.wall.seconds_since(stamp);
        let mut is_steady = false;
        if let Some((last, last_age_s)) = self.last_list.replace((now, age_s)) {
            let interval = now.monotonic - last.monotonic;
            let step_s = now.wall.seconds_since(last.wall) - interval.as_secs_f64();
            if interval >= STEADY_INTERVALS.end {
                self.record_clock_step(now, step_s);
            }
            is_steady =
                STEADY_INTERVALS.contains(&interval) && (age_s - last_age_s).abs() < TOLERANCE_S;
        }
        if now.monotonic < self.distrusted_until {
            return None;
        }
        if age_s >= -MAX_LEAD_S { Some(age_s) } else { is_steady.then_some(0.0) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each list is its arrival time, the error of the wall clock then, and its time stamp.
    fn list_ages_s(lists: &[[f64; 3]]) -> Vec<Option<f64>> {
        let to_time = |seconds| UnixTime(1_800_000_000_000_000).add_seconds(seconds);
        let mut ages = ListAges::default();
        let find_age_s = |&[time_s, error_s, stamp_s]: &[f64; 3]| {
            let now =
                Now { monotonic: Instant((time_s * 1e6) as u64), wall: to_time(time_s + error_s) };
            ages.find_age_s(now, to_time(stamp_s))
        };
        lists.iter().map(find_age_s).collect()
    }

    #[test]
    fn a_sensor_whose_clock_is_ahead_is_accepted_from_its_second_list() {
        assert_eq!(list_ages_s(&[[1.0, 0.0, 61.0], [2.0, 0.0, 62.0]]), [None, Some(0.0)]);
    }

    #[test]
    fn equally_old_lists_after_two_pauses_are_no_steady_error() {
        assert_eq!(list_ages_s(&[[2.5, 0.0, 1.0], [9.5, 0.0, 8.0]]), [Some(1.5); 2]);
    }

    #[test]
    fn a_clock_step_during_a_pause_makes_no_old_list_look_new() {
        let lists = [[1.0, 2.5, 3.5], [4.9, 0.0, 4.5], [5.0, 0.0, 5.0]];
        assert_eq!(list_ages_s(&lists), [Some(0.0), None, Some(0.0)]);
    }
}
