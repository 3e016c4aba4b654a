//! Finds the times of the saved cycles, from as few segments as possible.
//!
//! The cycle offset only grows, so it is constant between two segments that have the same one. The
//! name of a segment in between then tells its times, unless it shows that the segment has a gap.

use std::collections::BTreeMap;

use trackmesh_types::{SavedSpan, Timeline};
use trackmesh_wire::read_picture_header;

use crate::{ArchiveError, catalog::Store, segment::Span};

#[derive(Default)]
pub struct TimelineCache {
    /// The segments that have been read, by first index.
    segments: BTreeMap<u64, (Span, Vec<SavedSpan>)>,
}

impl TimelineCache {
    pub fn read_timeline(&mut self, store: &Store) -> Result<Timeline, ArchiveError> {
        store.list_all_shards()?;
        let catalog = store.lock_catalog();
        self.segments.retain(|first_index, _| catalog.segments.contains_key(first_index));
        let spans = catalog.segments.values().map(|file| file.span);
        let spans: Vec<Span> = spans.filter(|span| span.last_cycle.0 > 0).collect();
        drop(catalog);
        let mut timeline = Timeline::default();
        self.append_segments(store, &spans, &mut timeline)?;
        Ok(timeline)
    }

    fn append_segments(
        &mut self,
        store: &Store,
        spans: &[Span],
        timeline: &mut Timeline,
    ) -> Result<(), ArchiveError> {
        let (Some(&first), Some(&last)) = (spans.first(), spans.last()) else { return Ok(()) };
        let first_offset =
            self.read_segment(store, first)?.first().map(SavedSpan::get_cycle_offset_s);
        let last_offset = self.read_segment(store, last)?.last().map(SavedSpan::get_cycle_offset_s);
        let offset_s = first_offset.filter(|_| first_offset == last_offset);
        if offset_s.is_none() && spans.len() > 1 {
            // A split at an aligned index reads the same segments again as the archive grows.
            let split_bit = (first.first_index ^ last.first_index).ilog2();
            let split_index = last.first_index >> split_bit << split_bit;
            let (earlier, later) =
                spans.split_at(spans.partition_point(|span| span.first_index < split_index));
            self.append_segments(store, earlier, timeline)?;
            return self.append_segments(store, later, timeline);
        }
        for &span in spans {
            let Span { first_cycle, last_cycle, .. } = span;
            if let Some(offset_s) = offset_s.filter(|_| !span.has_long_gap()) {
                let first_time = (first_cycle.0 as i64).wrapping_sub(offset_s);
                timeline.append_span(SavedSpan { first_cycle, last_cycle, first_time });
            } else {
                self.read_segment(store, span)?.iter().for_each(|&part| timeline.append_span(part));
            }
        }
        Ok(())
    }

    /// Returns no spans if the segment has expired in the meantime.
    fn read_segment(&mut self, store: &Store, span: Span) -> Result<&[SavedSpan], ArchiveError> {
        if self.segments.get(&span.first_index).is_none_or(|(cached, _)| *cached != span) {
            let segment = store.load_segment(|catalog| catalog.segments.get(&span.first_index))?;
            let mut timeline = Timeline::default();
            for encoded in segment.iter().flat_map(|segment| segment.iterate_pictures()) {
                let header = read_picture_header(&encoded.bytes)?;
                timeline.append_span(SavedSpan::from_picture(header.cycle, header.time));
            }
            self.segments.insert(span.first_index, (span, timeline.spans));
        }
        Ok(&self.segments[&span.first_index].1)
    }
}
