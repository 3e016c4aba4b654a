//! Which entries and cycles the segments of a catalog cover, however they overlap.
//!
//! Replicas cut their segments differently, so a backup or a refill can leave any overlap.

use std::ops::RangeInclusive;

use trackmesh_replication::HistoryGap;
use trackmesh_types::Cycle;

use crate::{
    catalog::{Catalog, SegmentFile},
    segment::Span,
};

fn is_unexpired_gap(previous: Span, next: Span, expired_before: Cycle) -> bool {
    next.first_index > previous.last_index && next.first_cycle >= expired_before
}

impl Catalog {
    /// Returns the segments that lie within no other, oldest first, each with the span of the
    /// previous one.
    pub fn iterate_outer_segments(&self) -> impl Iterator<Item = (Span, &SegmentFile)> {
        let mut previous: Option<Span> = None;
        self.segments.values().filter_map(move |file| {
            let is_outer = previous.is_none_or(|span| span.last_index < file.span.last_index);
            is_outer.then(|| (previous.replace(file.span).unwrap_or_default(), file))
        })
    }

    /// Returns the spans before and after each gap that has not expired, oldest first.
    fn iterate_gaps(&self, expired_before: Cycle) -> impl Iterator<Item = (Span, Span)> {
        let pairs = self.iterate_outer_segments().map(|(previous, file)| (previous, file.span));
        pairs.filter(move |&(previous, next)| is_unexpired_gap(previous, next, expired_before))
    }

    /// Returns whether the oldest segment ends at a gap that has not expired.
    pub fn is_oldest_before_gap(&self, expired_before: Cycle) -> bool {
        let mut spans = self.segments.values().map(|file| file.span);
        spans
            .next()
            .zip(spans.next())
            .is_some_and(|(oldest, next)| is_unexpired_gap(oldest, next, expired_before))
    }

    /// Returns the missing entries that have not expired, newest first.
    pub fn find_gaps(&self, expired_before: Cycle) -> Vec<HistoryGap> {
        let to_gap = |(previous, next): (Span, Span)| HistoryGap {
            after_index: previous.last_index,
            last_index: next.first_index,
        };
        let mut gaps: Vec<_> = self.iterate_gaps(expired_before).map(to_gap).collect();
        gaps.reverse();
        gaps
    }

    /// Returns the cycles that those entries can hold, oldest first.
    pub fn find_missing_cycles(&self, expired_before: Cycle) -> Vec<RangeInclusive<Cycle>> {
        let ranges = self.iterate_gaps(expired_before).map(|(previous, next)| {
            expired_before.max(previous.last_cycle + 1)..=next.first_cycle - 1
        });
        ranges.filter(|cycles| !cycles.is_empty()).collect()
    }

    /// Returns the missing cycles from `cycle` to the segment that `find_by_cycle` gave as `span`.
    pub fn find_missing_before(&self, span: Span, cycle: Cycle) -> Option<RangeInclusive<Cycle>> {
        let cycles = cycle.max(self.expired_before).max(Cycle(1))..=span.first_cycle - 1;
        // Without a gap, the earlier segments hold no picture, unless they have just been refilled.
        let is_first = || {
            self.find_by_cycle(cycle).is_some_and(|file| file.span.first_index == span.first_index)
                && self.contains_entries(0, span.first_index)
        };
        (!cycles.is_empty() && !is_first()).then_some(cycles)
    }

    /// Returns whether the segments hold all of the entries `after_index + 1..=last_index`.
    pub fn contains_entries(&self, mut after_index: u64, last_index: u64) -> bool {
        while after_index < last_index
            && let Some(file) = self.find_by_index(after_index + 1)
        {
            after_index = file.span.last_index;
        }
        after_index >= last_index
    }

    /// Includes the segments that cannot be read at present.
    pub fn find_oldest_cycle(&self) -> Option<Cycle> {
        let first_cycles = [&self.segments, &self.unreadable].map(|files| {
            files.values().map(|file| file.span.first_cycle).find(|&cycle| cycle > Cycle(0))
        });
        first_cycles.into_iter().flatten().min()
    }

    /// Returns the segment with the first saved picture at or after `cycle`.
    pub fn find_by_cycle(&self, cycle: Cycle) -> Option<&SegmentFile> {
        self.find_oldest_reaching(u64::MAX, |span| span.last_cycle >= cycle.max(Cycle(1)))
    }

    /// Returns the segment with the first entry in `gap`.
    pub fn find_by_gap(&self, gap: HistoryGap) -> Option<&SegmentFile> {
        self.find_oldest_reaching(gap.last_index, |span| span.last_index > gap.after_index)
            .filter(|file| file.span.last_index > file.span.first_index)
    }

    /// Returns a segment with the entry at `index`.
    pub fn find_by_index(&self, index: u64) -> Option<&SegmentFile> {
        self.find_by_gap(HistoryGap { after_index: index.checked_sub(1)?, last_index: index })
    }

    /// Returns the first of the segments that begin before `end_index` and end late enough.
    fn find_oldest_reaching(
        &self,
        end_index: u64,
        is_reaching: impl Fn(&Span) -> bool,
    ) -> Option<&SegmentFile> {
        let (mut oldest, mut insufficient_index) = (None, 0);
        for (first_index, file) in self.segments.range(..end_index).rev() {
            if is_reaching(&file.span) {
                oldest = Some(file);
            } else if first_index.saturating_add(self.max_entry_count) <= insufficient_index {
                break;
            } else {
                insufficient_index = insufficient_index.max(file.span.last_index);
            }
        }
        oldest
    }
}
