//! Whole segments, for an index that is kept outside the archive.

use std::ops::RangeInclusive;

use trackmesh_replication::EncodedPicture;
use trackmesh_types::Cycle;

use crate::{
    ArchiveError, ArchiveReader,
    catalog::{HISTORY_DIRECTORY, SegmentFile},
    segment::{Span, list_short_gaps},
};

/// Within one epoch of one station, equal keys name equal pictures.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SegmentKey {
    pub span: Span,
    pub length: u64,
    /// Otherwise it is the log, which still grows.
    pub is_sealed: bool,
}

impl SegmentKey {
    fn from_file(file: &SegmentFile) -> Self {
        let is_sealed = file.path.starts_with(HISTORY_DIRECTORY);
        Self { span: file.span, length: file.length, is_sealed }
    }
}

impl ArchiveReader {
    /// Returns the segments that hold a picture, oldest first. They can overlap, and can have gaps.
    pub fn list_segments(&self) -> Result<Vec<SegmentKey>, ArchiveError> {
        self.store.list_all_shards()?;
        let catalog = self.store.lock_catalog();
        let keys = catalog.iterate_outer_segments().map(|(_, file)| SegmentKey::from_file(file));
        Ok(keys.filter(|key| key.span.last_cycle > Cycle(0)).collect())
    }

    /// Returns the segments with the saved pictures of `cycles`. Fails if one of those is missing.
    pub fn list_segments_for(
        &self,
        cycles: &RangeInclusive<Cycle>,
    ) -> Result<Vec<SegmentKey>, ArchiveError> {
        let overlaps =
            |first: Cycle, last: Cycle| first <= *cycles.end() && *cycles.start() <= last;
        self.store.list_all_shards()?;
        let catalog = self.store.lock_catalog();
        let mut gaps = catalog.find_missing_cycles(catalog.expired_before).into_iter();
        if let Some(gap) = gaps.find(|gap| overlaps(*gap.start(), *gap.end())) {
            return Err(ArchiveError::MissingCycles { first: *gap.start(), last: *gap.end() });
        }
        let keys = catalog.iterate_outer_segments().map(|(_, file)| SegmentKey::from_file(file));
        let mut keys: Vec<_> = keys.collect();
        if let Some(path) = self.damaged_log_path.clone()
            && keys.last().is_none_or(|key| key.span.last_cycle < *cycles.end())
        {
            return Err(ArchiveError::Damaged { path });
        }
        keys.retain(|key| overlaps(key.span.first_cycle, key.span.last_cycle));
        Ok(keys)
    }

    /// Returns the keyframe of the segment `key`, then its deltas.
    pub fn read_segment(&self, key: &SegmentKey) -> Result<Vec<EncodedPicture>, ArchiveError> {
        let Span { first_index, first_cycle: first, last_cycle: last, .. } = key.span;
        let segment = self.store.load_segment(|catalog| catalog.segments.get(&first_index))?;
        let segment = (segment.filter(|segment| segment.compute_span().last_cycle >= last))
            .ok_or(ArchiveError::MissingCycles { first, last })?;
        Ok(segment.iterate_pictures().take_while(|it| it.cycle <= last).cloned().collect())
    }

    /// States the `cycles` of the pictures of `key`, so that the timeline need not wait for its check.
    pub fn record_segment_cycles(&self, key: &SegmentKey, cycles: &[Cycle]) {
        let mut catalog = self.store.lock_catalog();
        if let Some(file) = catalog.segments.get_mut(&key.span.first_index)
            && SegmentKey::from_file(file) == *key
            && file.picture_count.is_none()
        {
            file.picture_count = Some(cycles.len() as u64);
            file.short_gaps = list_short_gaps(cycles.iter().copied());
        }
    }
}
