//! The log: the one segment that a replica appends to.

use std::{io, sync::Arc, time::Duration};

use trackmesh_replication::{
    Checkpoint, Entry, EpochPin, HistoryChunk, HistoryGap, HistoryProgress, LogPosition,
    PendingRetention, Storage, StorageOrigin, StoredLog,
};
use trackmesh_types::{Cycle, EpochId, UnixTime};

use crate::{
    ArchiveError, ArchiveReader, FileSystem, StoredEpochs,
    catalog::{
        HISTORY_DIRECTORY, LOG_COPY_SUFFIX, MARKER_PATH, SegmentFile, Store, format_history_path,
        format_log_copy_path, format_log_path,
    },
    history::History,
    inheritance::{InheritedSegment, find_inherited_segments, share_segments},
    layout::{
        format_epoch_directory, list_archive_directories, list_unfinished_directories,
        open_epoch_directory,
    },
    markers::{
        read_initialization_time, read_origin, refuse_interrupted_restore,
        write_initialization_time,
    },
    recovery::recover_log,
    retention::{read_pending_retention, write_pending_retention},
    segment::{Record, Segment, append_entry_records, encode_commit_mark},
};

/// A step of the maintenance takes this many segments from other epochs.
const MAX_INHERITED_PER_STEP: usize = 256;

/// A picture entry whose sync has returned.
#[derive(Clone, Copy, Debug)]
pub struct SyncedPicture<'a> {
    pub cycle: Cycle,
    pub index: u64,
    pub term: u64,
    pub bytes: &'a [u8],
}

pub type SyncObserver = Box<dyn FnMut(SyncedPicture) + Send>;

pub struct Archive {
    /// The epoch of `store`.
    epoch: EpochId,
    epochs: StoredEpochs,
    /// What other epochs can add to the history, oldest first. `None` until it has a gap.
    inherited_segments: Option<Vec<InheritedSegment>>,
    store: Store,
    history: History,
    /// Its length counts the synced bytes, and is 0 until the first write creates the file.
    log: SegmentFile,
    /// The contents of `log`.
    segment: Segment,
    /// The end of the unsynced commit marks. `None` at the start and after an error, when the page
    /// cache may differ from the disk: the next write then replaces the file with `segment`.
    append_offset: Option<u64>,
    /// The first index of the previous log segment, until it has moved into the history.
    unsealed_index: Option<u64>,
    /// The last index, while an unreadable log continues the archive and `log` only repeats the history.
    copied_index: Option<u64>,
    found_log: StoredLog,
    sync_observer: Option<SyncObserver>,
}

impl Archive {
    /// Initializes an archive in a directory that holds none.
    ///
    /// A replica that runs on the result votes at once, so this is only for its very first start.
    pub fn create(file_system: Arc<dyn FileSystem>) -> Result<Self, ArchiveError> {
        file_system.lock_for_writing()?;
        refuse_interrupted_restore(file_system.as_ref())?;
        if !list_archive_directories(&file_system)?.is_empty() {
            return Err(ArchiveError::AlreadyExists);
        }
        file_system.write_file_atomically(MARKER_PATH, &[])?;
        let mut archive = Self::open(file_system)?;
        archive.found_log.origin = StorageOrigin::Created;
        Ok(archive)
    }

    /// Records that no picture was saved before `time`. Call it once, after `create`.
    pub fn record_initialization_time(&self, time: UnixTime) -> Result<(), ArchiveError> {
        Ok(write_initialization_time(self.store.file_system.as_ref(), time)?)
    }

    /// Opens an archive in any state, or an empty directory. Reads one segment.
    ///
    /// Fails if the log cannot be read, because it may be the only copy and the error temporary.
    pub fn open(file_system: Arc<dyn FileSystem>) -> Result<Self, ArchiveError> {
        Self::open_replica(file_system, EpochPin::default(), false)
    }

    /// Like `open`, for the epoch of `pin` within the archive directory `root`. With `has_peers`,
    /// which can replace it, an unreadable log counts as damaged.
    pub fn open_replica(
        root: Arc<dyn FileSystem>,
        pin: EpochPin,
        has_peers: bool,
    ) -> Result<Self, ArchiveError> {
        let (epoch, file_system) = (pin.epoch, open_epoch_directory(&root, pin.epoch));
        file_system.lock_for_writing()?;
        refuse_interrupted_restore(file_system.as_ref())?;
        // A restore marks the epochs that it copies, which need not include the pinned one.
        if list_unfinished_directories(&root).is_ok_and(|directories| !directories.is_empty()) {
            return Err(ArchiveError::InterruptedRestore);
        }
        let store = Store::open(file_system)?;
        let history = History::new(store.clone());
        let (path, segment) = recover_log(&store, &history, has_peers)?
            .unwrap_or_else(|| (format_log_path(0), Segment::default()));
        let log = SegmentFile::describe(path, &segment);
        if log.length > 0 {
            store.lock_catalog().insert_segment(log.clone());
        }
        let found_log = StoredLog {
            pin,
            origin: read_origin(store.file_system.as_ref(), segment.get_last_position().index)?,
            initialization_time: read_initialization_time(store.file_system.as_ref())?,
            term: segment.term,
            checkpoint: segment.checkpoint.clone(),
            entries: segment.entries.clone(),
            committed_index: log.span.last_index,
            pending_retention: read_pending_retention(store.file_system.as_ref())?,
        };
        let is_copy = log.length == 0
            || log.path.starts_with(HISTORY_DIRECTORY)
            || log.path.ends_with(LOG_COPY_SUFFIX);
        Ok(Self {
            copied_index: (is_copy
                && found_log.origin == StorageOrigin::Truncated
                && segment.get_uncommitted_entries().is_empty())
            .then_some(log.span.last_index),
            epoch,
            epochs: StoredEpochs::new(root),
            inherited_segments: None,
            store,
            history,
            log,
            segment,
            append_offset: None,
            unsealed_index: None,
            found_log,
            sync_observer: None,
        })
    }

    /// Lets the replica start its epoch with any majority of the members. Only for the first start
    /// after `StoredEpochs::begin_epoch`, which must be known without reading a disk.
    pub fn mark_as_branched(&mut self) {
        self.found_log.origin = StorageOrigin::Branched;
    }

    pub fn get_epoch(&self) -> EpochId {
        self.epoch
    }

    pub fn get_stored_epochs(&self) -> StoredEpochs {
        self.epochs.clone()
    }

    pub fn create_reader(&self) -> ArchiveReader {
        ArchiveReader::new(self.store.clone())
    }

    /// Calls `observer` for each uncommitted picture of the log, after its sync.
    pub fn set_sync_observer(&mut self, observer: SyncObserver) {
        self.sync_observer = Some(observer);
    }

    /// Appends `bytes` to the log and syncs it. After an error the next write replaces them.
    fn append_durably(&mut self, bytes: &[u8]) -> io::Result<()> {
        let Some(offset) = self.append_offset.take() else { return self.rewrite_log(bytes) };
        let file_system = &self.store.file_system;
        if let Err(error) = file_system.write_tail(&self.log.path, offset, bytes) {
            // A full disk has lost nothing, and has no space for a second copy of the log.
            self.append_offset = (error.kind() == io::ErrorKind::StorageFull).then_some(offset);
            return Err(error);
        }
        file_system.sync_file(&self.log.path)?;
        self.log.length = offset + bytes.len() as u64;
        self.append_offset = Some(self.log.length);
        Ok(())
    }

    /// Replaces the file of the log with a new one that holds `self.segment` and then `records`.
    fn rewrite_log(&mut self, records: &[u8]) -> io::Result<()> {
        let log = self.write_log_file(&self.segment, records)?;
        let previous = self.replace_log(log);
        if previous.path == self.log.path || self.copied_index.is_some() {
            return Ok(());
        }
        self.history.remove_redundant_file(&previous.path);
        let span = previous.span;
        if previous.path.ends_with(LOG_COPY_SUFFIX) && span.first_index < span.last_index {
            self.history.remove_redundant_file(&format_history_path(&span));
        }
        Ok(())
    }

    fn write_log_file(&self, segment: &Segment, records: &[u8]) -> io::Result<SegmentFile> {
        let mut bytes = segment.encode_file();
        bytes.extend_from_slice(records);
        let first_index = segment.checkpoint.position.index;
        let path = match self.copied_index == Some(segment.get_last_position().index) {
            true => format_log_copy_path(first_index),
            false => format_log_path(first_index),
        };
        self.store.file_system.write_file_atomically(&path, &bytes)?;
        Ok(SegmentFile { length: bytes.len() as u64, ..SegmentFile::describe(path, segment) })
    }

    fn replace_log(&mut self, log: SegmentFile) -> SegmentFile {
        self.append_offset = Some(log.length);
        self.store.lock_catalog().insert_segment(log.clone());
        std::mem::replace(&mut self.log, log)
    }

    /// Fills gaps with a bounded number of segments of other epochs. Returns whether it has.
    fn inherit_segments(&mut self, expired_before: Cycle) -> Result<bool, ArchiveError> {
        let (root, directory) = (self.epochs.get_root(), format_epoch_directory(self.epoch));
        let segments = match &mut self.inherited_segments {
            Some(segments) => segments,
            None => self.inherited_segments.insert(find_inherited_segments(
                root,
                &directory,
                &self.segment,
            )?),
        };
        let catalog = self.store.lock_catalog();
        let is_missing = |segment: &InheritedSegment| {
            let span = segment.get_span();
            span.last_cycle >= expired_before
                && !catalog.segments.contains_key(&span.first_index)
                && !catalog.contains_entries(span.first_index, span.last_index)
        };
        let newest_first = std::iter::from_fn(|| segments.pop());
        let missing: Vec<_> =
            newest_first.filter(is_missing).take(MAX_INHERITED_PER_STEP).collect();
        drop(catalog);
        if missing.is_empty() {
            return Ok(false);
        }
        for file in share_segments(root, &directory, &missing)? {
            let mut catalog = self.store.lock_catalog();
            catalog.unchecked.insert(file.span.first_index);
            catalog.insert_segment(file);
        }
        Ok(true)
    }

    /// Starts a new log segment at a later `checkpoint`. `seal_previous_log` must follow.
    fn rotate_log(&mut self, checkpoint: &Checkpoint, entries: Vec<Entry>) -> io::Result<()> {
        if checkpoint.position.index <= self.log.span.first_index {
            return Err(io::Error::other("the checkpoint is not after the start of the log"));
        }
        self.seal_previous_log();
        self.append_durably(&encode_commit_mark(self.log.span.last_index))?;
        let (checkpoint, term) = (checkpoint.clone(), self.segment.term);
        let segment = Segment { checkpoint, entries, term, ..Segment::default() };
        // The new file can exist after an error. `recover_log` then prefers the old one.
        let log = self.write_log_file(&segment, &[])?;
        self.copied_index.take_if(|index| *index != segment.get_last_position().index);
        self.segment = segment;
        let previous = self.replace_log(log);
        self.unsealed_index = Some(previous.span.first_index);
        self.store.lock_catalog().insert_segment(previous);
        Ok(())
    }
}

fn report_syncs(observer: &mut Option<SyncObserver>, entries: &[Entry]) {
    for entry in entries {
        if let (Some(observer), Some(picture)) = (&mut *observer, entry.get_picture()) {
            let LogPosition { term, index } = entry.position;
            observer(SyncedPicture { cycle: picture.cycle, index, term, bytes: &picture.bytes });
        }
    }
}

impl Storage for Archive {
    fn take_log(&mut self) -> StoredLog {
        std::mem::take(&mut self.found_log)
    }

    fn sync_log(&mut self) -> io::Result<()> {
        self.append_durably(&[])?;
        report_syncs(&mut self.sync_observer, self.segment.get_uncommitted_entries());
        Ok(())
    }

    fn append_entries(&mut self, term: u64, entries: &[Entry]) -> io::Result<()> {
        let mut bytes = Vec::new();
        if term != self.segment.term {
            Record::Term(term).append_to(&mut bytes);
        }
        append_entry_records(&mut bytes, entries);
        if !entries.is_empty() && self.copied_index.take().is_some() {
            self.append_offset = None;
        }
        self.append_durably(&bytes)?;
        self.segment.term = term;
        for entry in entries {
            let is_kept = |kept: &Entry| kept.position.index < entry.position.index;
            let kept_count = self.segment.get_uncommitted_entries().partition_point(is_kept);
            self.segment.entries.truncate(self.segment.committed_count + kept_count);
            self.segment.entries.push(entry.clone());
        }
        report_syncs(&mut self.sync_observer, entries);
        Ok(())
    }

    fn mark_committed(&mut self, index: u64) {
        let uncommitted = self.segment.get_uncommitted_entries();
        let count = uncommitted.partition_point(|entry| entry.position.index <= index);
        if count == 0 {
            return;
        }
        self.log.extend_by(&uncommitted[..count]);
        self.segment.committed_count += count;
        // The mark only saves a restart some waiting, and a later one covers it if this write fails.
        let mark = encode_commit_mark(self.log.span.last_index);
        if let Some(offset) = &mut self.append_offset
            && self.store.file_system.write_tail(&self.log.path, *offset, &mark).is_ok()
        {
            *offset += mark.len() as u64;
        }
        self.store.lock_catalog().insert_segment(self.log.clone());
    }

    fn save_checkpoint(&mut self, checkpoint: &Checkpoint) -> io::Result<()> {
        self.mark_committed(checkpoint.position.index);
        self.rotate_log(checkpoint, self.segment.get_uncommitted_entries().to_vec())
    }

    fn seal_previous_log(&mut self) {
        // Retention may have deleted the segment since.
        let index = self.unsealed_index.take();
        let file = index.and_then(|index| self.store.lock_catalog().segments.get(&index).cloned());
        file.into_iter().for_each(|file| self.history.seal_segment(file));
    }

    fn install_checkpoint(&mut self, checkpoint: &Checkpoint) -> io::Result<()> {
        self.inherited_segments = None;
        self.rotate_log(checkpoint, Vec::new()).map(|()| self.seal_previous_log())
    }

    fn maintain_history(&mut self, expired_before: Cycle) -> HistoryProgress {
        // A query has found the log damaged or unreadable.
        if self.store.lock_catalog().unchecked.remove(&self.log.span.first_index) {
            self.append_offset = None;
        }
        let progress = self.history.run_maintenance(self.log.span.first_index, expired_before);
        let has_inherited = !progress.gaps.is_empty()
            && self.inherit_segments(expired_before).unwrap_or_else(|error| {
                tracing::warn!(%error, "cannot take history from another epoch");
                self.inherited_segments = Some(Vec::new());
                false
            });
        if has_inherited {
            HistoryProgress { is_checking: true, ..Default::default() }
        } else {
            progress
        }
    }

    fn delete_history_before(&mut self, cycle: Cycle) {
        self.history.delete_expired(self.log.span.first_index, cycle, |path| {
            if let Err(error) = self.epochs.remove_copies(self.epoch, path) {
                tracing::warn!(path, %error, "cannot delete an expired segment from another epoch");
            }
        });
    }

    fn find_expiry_cycle(&self, retention_cycles: u64) -> Cycle {
        self.store.lock_catalog().find_expiry_cycle(retention_cycles)
    }

    fn estimate_time_until_full(&self, retention_cycles: Option<u64>) -> Option<Duration> {
        let free_bytes = self.store.file_system.get_free_bytes()?;
        self.store.lock_catalog().estimate_time_until_full(free_bytes, retention_cycles)
    }

    fn save_pending_retention(&mut self, pending: Option<PendingRetention>) -> io::Result<()> {
        write_pending_retention(self.store.file_system.as_ref(), pending)
    }

    fn read_history(&mut self, gap: HistoryGap, max_bytes: usize) -> Option<HistoryChunk> {
        self.history.read_chunk(gap, max_bytes)
    }

    fn write_history(&mut self, chunk: &HistoryChunk) -> io::Result<()> {
        self.history.write_chunk(self.log.span.first_index, chunk)
    }
}
