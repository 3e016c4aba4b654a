//! Finds the times of the saved cycles, from as few segments as possible.
//!
//! The cycle offset only grows, so it is constant between two segments that have the same one. The
//! name of a segment in between then tells its times, unless it has too few pictures for them.

use std::{collections::BTreeMap, ops::Range};

use trackmesh_types::{Cycle, MAX_SPAN_GAP_CYCLES, SavedSpan, Timeline};
use trackmesh_wire::read_picture_header;

use crate::{
    ArchiveError,
    catalog::{SegmentFile, Store},
    segment::Span,
};

/// A query reads up to this many segments that the check after a start has not reached.
const MAX_UNCHECKED_COUNT: usize = 64;

#[derive(Clone, Copy)]
struct SegmentSummary {
    span: Span,
    /// The number of cycles of `span` that have no picture, if it is known.
    skipped_count: Option<u64>,
}

impl SegmentSummary {
    fn from_file(&SegmentFile { span, picture_count, .. }: &SegmentFile) -> Self {
        let cycle_count = span.last_cycle.cycles_since(span.first_cycle).saturating_add(1);
        Self { span, skipped_count: picture_count.map(|count| cycle_count.saturating_sub(count)) }
    }

    /// Unless the segment reaches into `exact_cycles`, assumes a picture in each unchecked entry.
    fn estimate_outside(mut self, exact_cycles: &Range<Cycle>) -> Self {
        let Span { first_index, last_index, first_cycle, last_cycle } = self.span;
        if last_cycle < exact_cycles.start || exact_cycles.end <= first_cycle {
            let estimate =
                last_cycle.cycles_since(first_cycle).saturating_sub(last_index - first_index);
            self.skipped_count.get_or_insert(estimate);
        }
        self
    }

    /// Returns whether the segment is known to have no gap that the timeline lists.
    fn is_dense(&self) -> bool {
        self.skipped_count.is_some_and(|count| count <= MAX_SPAN_GAP_CYCLES)
    }
}

#[derive(Default)]
pub struct TimelineCache {
    /// The segments that have been read, by first index.
    segments: BTreeMap<u64, (Span, Timeline)>,
}

impl TimelineCache {
    pub fn read_timeline(
        &mut self,
        store: &Store,
        spans_gaps: bool,
        exact_cycles: Range<Cycle>,
    ) -> Result<Timeline, ArchiveError> {
        store.list_all_shards()?;
        let catalog = store.lock_catalog();
        self.segments.retain(|first_index, _| catalog.segments.contains_key(first_index));
        let segments =
            catalog.iterate_outer_segments().map(|(_, file)| SegmentSummary::from_file(file));
        let segments: Vec<_> = segments
            .filter(|segment| segment.span.last_cycle.0 > 0)
            .map(|segment| segment.estimate_outside(&exact_cycles))
            .collect();
        let missing_cycles = catalog.find_missing_cycles(catalog.expired_before);
        let oldest_cycle = catalog.find_oldest_cycle().unwrap_or_default();
        let files = catalog.iterate_outer_segments();
        let mut short_gaps = Vec::from_iter(files.flat_map(|(_, file)| file.short_gaps.clone()));
        drop(catalog);
        if let Some(cycles) = missing_cycles.first().filter(|_| !spans_gaps) {
            return Err(ArchiveError::MissingCycles {
                first: *cycles.start(),
                last: *cycles.end(),
            });
        }
        if segments.iter().filter(|it| it.skipped_count.is_none()).count() > MAX_UNCHECKED_COUNT {
            return Err(ArchiveError::Unchecked);
        }
        let (mut parts, mut timeline) = (Vec::new(), Timeline::default());
        self.append_segments(store, &segments, &mut parts)?;
        for part in parts {
            // A part begins with the gap before it, or after its overlap with the previous part.
            let gap = missing_cycles.iter().find(|cycles| *cycles.end() + 1 == part.first_cycle);
            let first_cycle = (gap.map_or(part.first_cycle, |cycles| *cycles.start()))
                .max(timeline.spans.last().map_or(oldest_cycle, |last| last.last_cycle + 1));
            if first_cycle <= part.last_cycle {
                let first_time = (first_cycle.0 as i64).wrapping_sub(part.get_cycle_offset_s());
                timeline.append_span(SavedSpan { first_cycle, first_time, ..part });
            }
        }
        // The catalog lacks the gaps of the unchecked segments, which have been read.
        short_gaps.extend(self.segments.values().flat_map(|(_, part)| part.short_gaps.clone()));
        timeline.short_gaps.extend(short_gaps);
        timeline.short_gaps.sort_unstable_by_key(|gap| *gap.start());
        timeline.short_gaps.dedup();
        Ok(timeline)
    }

    pub fn subtract_saved_cycles(
        &mut self,
        store: &Store,
        mut end: Cycle,
        cycle_count: u64,
    ) -> Result<Cycle, ArchiveError> {
        store.list_all_shards()?;
        let mut start = end - cycle_count;
        // Each pass extends the range by the gaps that end in `start + 1..=end`.
        while start < end {
            let catalog = store.lock_catalog();
            let segments =
                catalog.iterate_outer_segments().map(|(_, file)| SegmentSummary::from_file(file));
            let spans: Vec<Span> = (segments.filter(|segment| !segment.is_dense()))
                .map(|segment| segment.span)
                .filter(|span| span.last_cycle > start && span.first_cycle < end)
                .collect();
            drop(catalog);
            let mut gap_lengths = BTreeMap::new();
            for span in spans {
                let pairs = self.read_segment(store, span)?.windows(2);
                gap_lengths.extend(pairs.map(|pair| {
                    (pair[1].first_cycle, pair[1].first_cycle.cycles_since(pair[0].last_cycle + 1))
                }));
            }
            let skipped_count: u64 =
                gap_lengths.range(start + 1..=end).map(|(_, length)| length).sum();
            (start, end) = (start - skipped_count, start);
        }
        Ok(start)
    }

    fn append_segments(
        &mut self,
        store: &Store,
        segments: &[SegmentSummary],
        parts: &mut Vec<SavedSpan>,
    ) -> Result<(), ArchiveError> {
        let (Some(first), Some(last)) = (segments.first(), segments.last()) else { return Ok(()) };
        let (first, last) = (first.span, last.span);
        let first_offset =
            self.read_segment(store, first)?.first().map(SavedSpan::get_cycle_offset_s);
        let last_offset = self.read_segment(store, last)?.last().map(SavedSpan::get_cycle_offset_s);
        let offset_s = first_offset.filter(|_| first_offset == last_offset);
        if offset_s.is_none() && segments.len() > 1 {
            // A split at an aligned index reads the same segments again as the archive grows.
            let split_bit = (first.first_index ^ last.first_index).ilog2();
            let split_index = last.first_index >> split_bit << split_bit;
            let (earlier, later) =
                segments.split_at(segments.partition_point(|it| it.span.first_index < split_index));
            self.append_segments(store, earlier, parts)?;
            return self.append_segments(store, later, parts);
        }
        for segment @ &SegmentSummary { span, .. } in segments {
            let Span { first_cycle, last_cycle, .. } = span;
            if let Some(offset_s) = offset_s.filter(|_| segment.is_dense()) {
                let first_time = (first_cycle.0 as i64).wrapping_sub(offset_s);
                parts.push(SavedSpan { first_cycle, last_cycle, first_time });
            } else {
                parts.extend(self.read_segment(store, span)?);
            }
        }
        Ok(())
    }

    /// Returns no spans if the segment has expired in the meantime.
    fn read_segment(&mut self, store: &Store, span: Span) -> Result<&[SavedSpan], ArchiveError> {
        if self.segments.get(&span.first_index).is_none_or(|(cached, _)| *cached != span) {
            let segment = store.load_segment(|catalog| catalog.segments.get(&span.first_index))?;
            let Span { first_cycle: first, last_cycle: last, .. } = span;
            if segment.as_ref().is_none_or(|segment| segment.compute_span().last_cycle < last)
                && last >= store.lock_catalog().expired_before
            {
                return Err(ArchiveError::MissingCycles { first, last });
            }
            let mut timeline = Timeline::default();
            for encoded in segment.iter().flat_map(|segment| segment.iterate_pictures()) {
                let header = read_picture_header(&encoded.bytes)?;
                timeline.append_span(SavedSpan::from_picture(header.cycle, header.time));
            }
            self.segments.insert(span.first_index, (span, timeline));
        }
        Ok(&self.segments[&span.first_index].1.spans)
    }
}
