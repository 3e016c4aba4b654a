//! Which saved cycles show which times.

use std::{cmp::Reverse, ops::RangeInclusive};

use serde::{Deserialize, Serialize};

use crate::{Cycle, UnixTime};

/// A span may lack up to this many successive cycles. A longer gap ends it.
pub const MAX_SPAN_GAP_CYCLES: u64 = 10;

/// Saved cycles with one cycle offset. Times are Unix seconds, and both ends are included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedSpan {
    pub first_cycle: Cycle,
    pub last_cycle: Cycle,
    pub first_time: i64,
}

impl SavedSpan {
    pub fn from_picture(cycle: Cycle, time: UnixTime) -> Self {
        Self { first_cycle: cycle, last_cycle: cycle, first_time: time.to_seconds() }
    }

    pub fn get_last_time(&self) -> i64 {
        self.first_time.saturating_add_unsigned(self.last_cycle.cycles_since(self.first_cycle))
    }

    pub fn get_cycle_offset_s(&self) -> i64 {
        (self.first_cycle.0 as i64).wrapping_sub(self.first_time)
    }

    /// Returns the part of this span within `times`.
    pub fn crop_to(&self, times: RangeInclusive<i64>) -> Option<Self> {
        let first_time = self.first_time.max(*times.start());
        let last_time = self.get_last_time().min(*times.end());
        let to_cycle = |time: i64| self.first_cycle + time.abs_diff(self.first_time);
        let (first_cycle, last_cycle) = (to_cycle(first_time), to_cycle(last_time));
        (first_time <= last_time).then_some(Self { first_cycle, last_cycle, first_time })
    }
}

/// All saved cycles of an archive.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline {
    /// In order of cycle. After a clock error, their times can overlap and be out of order.
    pub spans: Vec<SavedSpan>,
    /// The runs of cycles that the spans lack, ascending.
    #[serde(default)]
    pub short_gaps: Vec<RangeInclusive<Cycle>>,
}

/// Returns the gap between two successive saved cycles, if there is one that a span may have.
pub fn find_short_gap(earlier: Cycle, later: Cycle) -> Option<RangeInclusive<Cycle>> {
    let is_short = (1..=MAX_SPAN_GAP_CYCLES).contains(&later.cycles_since(earlier + 1));
    is_short.then(|| earlier + 1..=later - 1)
}

impl Timeline {
    /// Adds `span`, which begins no earlier than the last cycle so far.
    pub fn append_span(&mut self, span: SavedSpan) {
        match self.spans.last_mut() {
            Some(last)
                if last.get_cycle_offset_s() == span.get_cycle_offset_s()
                    && span.first_cycle <= last.last_cycle + 1 + MAX_SPAN_GAP_CYCLES =>
            {
                self.short_gaps.extend(find_short_gap(last.last_cycle, span.first_cycle));
                last.last_cycle = span.last_cycle;
            }
            _ => self.spans.push(span),
        }
    }

    /// Returns disjoint spans in order of time. A time that several spans cover goes to the longest,
    /// because a clock error is short compared with the correct operation around it.
    pub fn sort_by_time(&self) -> Vec<SavedSpan> {
        let mut candidates = self.spans.clone();
        candidates.sort_by_key(|span| {
            Reverse((span.last_cycle.cycles_since(span.first_cycle), span.first_cycle))
        });
        let mut sorted: Vec<SavedSpan> = Vec::new();
        for span in candidates {
            // A span that is no longer than those in `sorted` can overlap them only at its ends.
            let index = sorted.partition_point(|other| other.first_time <= span.first_time);
            let before = sorted[..index].last().map_or(i64::MIN, |other| other.get_last_time() + 1);
            let after = sorted.get(index).map_or(i64::MAX, |other| other.first_time - 1);
            if let Some(remainder) = span.crop_to(before..=after) {
                sorted.insert(index, remainder);
            }
        }
        sorted
    }

    /// Returns the cycle that a span gives `time`, even if that is in a short gap.
    pub fn find_spanned_cycle(&self, time: i64) -> Option<Cycle> {
        Some(self.sort_by_time().iter().find_map(|span| span.crop_to(time..=time))?.first_cycle)
    }

    /// Like `sort_by_time`, but the spans are split at the short gaps.
    pub fn list_saved_runs(&self) -> Vec<SavedSpan> {
        let mut runs = Vec::new();
        for span in self.sort_by_time() {
            let to_time = |cycle: Cycle| (cycle.0 as i64).wrapping_sub(span.get_cycle_offset_s());
            let index = self.short_gaps.partition_point(|gap| *gap.end() < span.first_cycle);
            let mut first_time = span.first_time;
            for gap in
                self.short_gaps[index..].iter().take_while(|gap| *gap.start() <= span.last_cycle)
            {
                runs.extend(span.crop_to(first_time..=to_time(*gap.start()) - 1));
                first_time = to_time(*gap.end()) + 1;
            }
            runs.extend(span.crop_to(first_time..=i64::MAX));
        }
        runs
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each run is its first cycle, its last cycle and its cycle offset.
    fn build_timeline(runs: &[(u64, u64, u64)]) -> Timeline {
        let mut timeline = Timeline::default();
        for &(first, last, offset) in runs {
            for cycle in (first..=last).map(Cycle) {
                timeline.append_span(SavedSpan::from_picture(cycle, (cycle - offset).start_time()));
            }
        }
        timeline
    }

    fn find_cycle(timeline: &Timeline, time: i64) -> Option<u64> {
        let spans = timeline.sort_by_time();
        assert!(spans.is_sorted_by(|earlier, later| earlier.get_last_time() < later.first_time));
        timeline.find_spanned_cycle(time).map(|cycle| cycle.0)
    }

    #[test]
    fn only_a_long_gap_or_a_new_offset_ends_a_span() {
        let timeline = build_timeline(&[(10, 20, 0), (31, 40, 0), (52, 60, 0), (61, 70, 5)]);
        let ends: Vec<_> = timeline.spans.iter().map(|span| span.last_cycle.0).collect();
        assert_eq!(ends, [40, 60, 70]);
    }

    #[test]
    fn a_gap_of_any_length_ends_a_saved_run() {
        let timeline = build_timeline(&[(10, 20, 5), (22, 22, 5), (33, 40, 5), (60, 70, 5)]);
        let runs = timeline.list_saved_runs().into_iter();
        let times = Vec::from_iter(runs.map(|run| (run.first_time, run.get_last_time())));
        assert_eq!(times, [(5, 15), (17, 17), (28, 35), (55, 65)]);
    }

    #[test]
    fn pictures_of_a_clock_that_was_ahead_do_not_hide_the_true_ones() {
        let timeline = build_timeline(&[(100, 200, 0), (1201, 1208, 0), (1209, 3000, 1000)]);
        let cycles = [200, 205, 209, 1204].map(|time| find_cycle(&timeline, time));
        assert_eq!(cycles, [Some(200), None, Some(1209), Some(2204)]);
    }

    #[test]
    fn pictures_of_a_clock_that_was_behind_do_not_hide_the_true_ones() {
        let timeline = build_timeline(&[(100, 2000, 0), (2001, 2008, 1000), (3009, 3020, 1000)]);
        let cycles = [1004, 2004, 2010].map(|time| find_cycle(&timeline, time));
        assert_eq!(cycles, [Some(1004), None, Some(3010)]);
    }
}
