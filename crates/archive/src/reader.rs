//! Queries on the saved cycles. They block on the disk, and never see an uncommitted entry.
//!
//! A query fails if its cycles reach into a gap, so no result lacks a saved cycle.

use std::{
    ops::{Range, RangeInclusive},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use trackmesh_types::{Cycle, EpochId, Picture, SECONDS_PER_DAY, Timeline, TrackId};

use crate::{
    ArchiveError, FileSystem,
    catalog::{SegmentFile, Store, contains_archive, list_log_paths},
    replay::{Replay, ReplayCache},
    segment::{Segment, contains_commit_mark},
    timeline::TimelineCache,
    track_history::{TrackHistory, read_track_history},
};

/// A query for the timeline of an epoch without a writer reads up to this many unchecked segments.
const MAX_COUNTED_SEGMENT_COUNT: usize = 1024;

/// Clones share one cache.
#[derive(Clone)]
pub struct ArchiveReader {
    pub(crate) store: Store,
    replays: Arc<Mutex<ReplayCache>>,
    timeline_cache: Arc<Mutex<TimelineCache>>,
    /// No writer checks the segments.
    is_unmaintained: bool,
    /// A damaged segment of the log, which can hold any cycle after those of the catalog.
    pub(crate) damaged_log_path: Option<String>,
    /// Replaces the epoch of each picture.
    epoch_label: Option<EpochId>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct ArchiveStatistics {
    pub byte_count: u64,
    pub oldest_cycle: Option<Cycle>,
    pub newest_cycle: Option<Cycle>,
    /// The cycles in the gaps, oldest first.
    pub missing_cycles: Vec<RangeInclusive<Cycle>>,
    /// The growth of the last hour, before any deletion.
    pub bytes_per_day: Option<f64>,
    pub free_bytes: Option<u64>,
    /// The time until the disk is full, if nothing is deleted.
    pub days_left: Option<f64>,
}

impl ArchiveReader {
    pub(crate) fn new(store: Store) -> Self {
        Self {
            store,
            replays: Arc::default(),
            timeline_cache: Arc::default(),
            is_unmaintained: false,
            damaged_log_path: None,
            epoch_label: None,
        }
    }

    /// Opens an archive or a backup without changing it. Later writes by others stay invisible.
    pub fn open(file_system: Arc<dyn FileSystem>) -> Result<Self, ArchiveError> {
        Self::open_with_tail(file_system, false)
    }

    /// With `has_tail`, the entries of the log without a commit mark count as saved.
    pub(crate) fn open_with_tail(
        file_system: Arc<dyn FileSystem>,
        has_tail: bool,
    ) -> Result<Self, ArchiveError> {
        if !contains_archive(file_system.as_ref())? {
            return Err(ArchiveError::NotFound);
        }
        let store = Store::open(file_system)?;
        let mut paths = list_log_paths(store.file_system.as_ref())?.into_iter().peekable();
        let mut damaged_log_path = None;
        while let Some(path) = paths.next() {
            let bytes = store.file_system.read_file(&path)?;
            let mut segment = match Segment::parse(&path, &bytes) {
                Err(ArchiveError::Damaged { path }) => {
                    damaged_log_path = Some(path);
                    continue;
                }
                result => result?,
            };
            if contains_commit_mark(&bytes[segment.valid_length as usize..]) {
                damaged_log_path = Some(path.clone());
            }
            if has_tail && paths.peek().is_none() {
                segment.committed_count = segment.entries.len();
            }
            let mut catalog = store.lock_catalog();
            catalog.expired_before = catalog.expired_before.max(segment.compute_expiry());
            catalog.insert_segment(SegmentFile::describe(path, &segment));
        }
        Ok(Self { damaged_log_path, ..Self::new(store) })
    }

    pub(crate) fn into_unmaintained(self, epoch_label: Option<EpochId>) -> Self {
        Self { is_unmaintained: true, epoch_label, ..self }
    }

    /// Follows the deletion of the expired segment at `path`.
    pub(crate) fn forget_segment(&self, path: &str) {
        let catalog = &mut *self.store.lock_catalog();
        for (_, file) in catalog.segments.extract_if(.., |_, file| file.path == path) {
            catalog.expired_before = catalog.expired_before.max(file.span.last_cycle);
        }
    }

    /// Counts the pictures of unchecked segments within `cycles`, as the check of a writer would.
    fn count_pictures(&self, cycles: &Range<Cycle>) -> Result<(), ArchiveError> {
        self.store.list_all_shards()?;
        let is_needed = |SegmentFile { span, picture_count, .. }: &&SegmentFile| {
            picture_count.is_none()
                && span.last_cycle >= cycles.start
                && span.first_cycle < cycles.end
        };
        let files: Vec<SegmentFile> = (self.store.lock_catalog().segments.values())
            .filter(is_needed)
            .take(MAX_COUNTED_SEGMENT_COUNT)
            .cloned()
            .collect();
        for file in files {
            let segment = self.store.read_segment(&file.path)?;
            let SegmentFile { picture_count, short_gaps, .. } =
                SegmentFile::describe(file.path, &segment);
            let mut catalog = self.store.lock_catalog();
            catalog
                .segments
                .entry(file.span.first_index)
                .and_modify(|it| (it.picture_count, it.short_gaps) = (picture_count, short_gaps));
        }
        Ok(())
    }

    /// Returns the cycle before which retention has deleted the history.
    pub fn get_expiry_cycle(&self) -> Cycle {
        self.store.lock_catalog().expired_before
    }

    pub fn read_picture(&self, cycle: Cycle) -> Result<Option<Arc<Picture>>, ArchiveError> {
        Ok(self.read_first_picture_from(cycle, cycle)?.filter(|picture| picture.cycle == cycle))
    }

    /// Returns the saved pictures of the cycles `from..=to`, in order. Ends after an error.
    pub fn iterate_pictures(
        &self,
        from: Cycle,
        to: Cycle,
    ) -> impl Iterator<Item = Result<Arc<Picture>, ArchiveError>> + use<> {
        // A cache of its own keeps other queries from resetting the position.
        let (reader, mut next_cycle) =
            (Self { replays: Arc::default(), ..self.clone() }, Some(from));
        std::iter::from_fn(move || {
            let result = reader.read_first_picture_from(next_cycle.take()?, to).transpose()?;
            if let Ok(picture) = &result {
                next_cycle = (picture.cycle < to).then(|| picture.cycle + 1);
                (picture.cycle <= to).then_some(())?;
            }
            Some(result)
        })
    }

    /// Fails if a cycle up to `to` is missing before the result.
    fn read_first_picture_from(
        &self,
        cycle: Cycle,
        to: Cycle,
    ) -> Result<Option<Arc<Picture>>, ArchiveError> {
        let cached = self.lock_replays().take_nearest(cycle);
        let mut replay = match cached {
            Some(replay) => replay,
            None => match self.store.load_segment_from(cycle, to)? {
                Some(segment) => Replay::new(segment),
                None => {
                    return self
                        .damaged_log_path
                        .clone()
                        .map_or(Ok(None), |path| Err(ArchiveError::Damaged { path }));
                }
            },
        };
        replay.advance_to(cycle)?;
        let mut picture = replay.picture.clone().filter(|picture| picture.cycle >= cycle);
        self.lock_replays().insert_replay(replay);
        if let Some((picture, epoch)) = picture.as_mut().zip(self.epoch_label) {
            Arc::make_mut(picture).epoch = epoch;
        }
        Ok(picture)
    }

    /// Returns the states of track `id` in the cycles `from..=to`, and follows it through merges.
    ///
    /// The time grows with the range: it reads every segment there until the track ends.
    pub fn read_track_history(
        &self,
        id: TrackId,
        from: Cycle,
        to: Cycle,
    ) -> Result<TrackHistory, ArchiveError> {
        read_track_history(&self.store, id, from, to)
    }

    /// With `spans_gaps`, the cycles in a gap count as saved. Otherwise a gap is an error.
    pub fn read_timeline(&self, spans_gaps: bool) -> Result<Timeline, ArchiveError> {
        self.read_timeline_for(spans_gaps, Cycle(0)..Cycle(u64::MAX))
    }

    /// Like `read_timeline`, without waiting for the check of the segments outside `exact_cycles`.
    /// A span can include an outage in one of those, if that is shorter than the segment.
    pub fn read_timeline_for(
        &self,
        spans_gaps: bool,
        exact_cycles: Range<Cycle>,
    ) -> Result<Timeline, ArchiveError> {
        if self.is_unmaintained {
            self.count_pictures(&exact_cycles)?;
        }
        let mut cache = self.timeline_cache.lock().unwrap_or_else(PoisonError::into_inner);
        cache.read_timeline(&self.store, spans_gaps, exact_cycles)
    }

    /// Returns the cycle that is `cycle_count` before `end`, without the gaps of the timeline.
    pub fn subtract_saved_cycles(
        &self,
        end: Cycle,
        cycle_count: u64,
    ) -> Result<Cycle, ArchiveError> {
        let mut cache = self.timeline_cache.lock().unwrap_or_else(PoisonError::into_inner);
        cache.subtract_saved_cycles(&self.store, end, cycle_count)
    }

    /// Counts only what is listed so far if the directory cannot be read.
    pub fn get_statistics(&self) -> ArchiveStatistics {
        if let Err(error) = self.store.list_all_shards() {
            tracing::warn!(%error, "cannot list the history of the archive");
        }
        let free_bytes = self.store.file_system.get_free_bytes();
        let catalog = self.store.lock_catalog();
        let newest_cycle = catalog.segments.values().map(|file| file.span.last_cycle).max();
        let bytes_per_day = catalog.compute_bytes_per_cycle().map(|bytes| bytes * SECONDS_PER_DAY);
        ArchiveStatistics {
            byte_count: catalog.segments.values().map(|file| file.length).sum(),
            oldest_cycle: catalog.find_oldest_cycle(),
            newest_cycle: newest_cycle.filter(|&cycle| cycle > Cycle(0)),
            missing_cycles: catalog.find_missing_cycles(catalog.expired_before),
            bytes_per_day,
            free_bytes,
            days_left: free_bytes.zip(bytes_per_day).map(|(free, per_day)| free as f64 / per_day),
        }
    }

    fn lock_replays(&self) -> MutexGuard<'_, ReplayCache> {
        self.replays.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
