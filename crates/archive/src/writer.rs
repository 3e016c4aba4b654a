//! The log: the one segment that a replica appends to.

use std::{io, sync::Arc, time::Duration};

use trackmesh_replication::{
    Checkpoint, Entry, HistoryChunk, HistoryGap, HistoryProgress, LogPosition, PendingRetention,
    Storage, StorageOrigin, StoredLog,
};
use trackmesh_types::Cycle;

use crate::{
    ArchiveError, ArchiveReader, FileSystem,
    catalog::{MARKER_PATH, SegmentFile, Store, contains_archive, format_log_path, list_log_paths},
    history::History,
    retention::{read_pending_retention, write_pending_retention},
    segment::{Record, Segment, Span, append_entry_records, encode_segment_start},
};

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
    store: Store,
    history: History,
    /// Its length is 0 until the first write creates the file.
    log: SegmentFile,
    term: u64,
    /// The entries after `log.span`.
    uncommitted: Vec<Entry>,
    found_log: StoredLog,
    sync_observer: Option<SyncObserver>,
}

impl Archive {
    /// Initializes an archive in a directory that holds none.
    ///
    /// A replica that runs on the result votes at once, so this is only for its very first start.
    pub fn create(file_system: Arc<dyn FileSystem>) -> Result<Self, ArchiveError> {
        file_system.lock_for_writing()?;
        if contains_archive(file_system.as_ref())? {
            return Err(ArchiveError::AlreadyExists);
        }
        file_system.write_file_atomically(MARKER_PATH, &[])?;
        let mut archive = Self::open(file_system)?;
        archive.found_log.origin = StorageOrigin::Created;
        Ok(archive)
    }

    /// Opens an archive in any state, or an empty directory. Reads one segment.
    pub fn open(file_system: Arc<dyn FileSystem>) -> Result<Self, ArchiveError> {
        file_system.lock_for_writing()?;
        let is_marked =
            file_system.list_directory("")?.iter().any(|entry| entry.name == MARKER_PATH);
        let store = Store::open(file_system)?;
        let history = History::new(store.clone());
        let segment = recover_log(&store, &history)?.unwrap_or_default();
        let log =
            SegmentFile::describe(format_log_path(segment.checkpoint.position.index), &segment);
        if log.length > 0 {
            store.lock_catalog().insert_segment(log.clone());
        }
        let uncommitted = segment.entries[segment.committed_count..].to_vec();
        let found_log = StoredLog {
            origin: if is_marked { StorageOrigin::Initialized } else { StorageOrigin::Unmarked },
            term: segment.term,
            checkpoint: segment.checkpoint,
            entries: segment.entries,
            committed_index: log.span.last_index,
            pending_retention: read_pending_retention(store.file_system.as_ref())?,
        };
        let term = segment.term;
        Ok(Self { store, history, log, term, uncommitted, found_log, sync_observer: None })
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
        let file_system = &self.store.file_system;
        if self.log.length == 0 {
            let start = encode_segment_start(&Checkpoint::default());
            file_system.write_file_atomically(&self.log.path, &start)?;
            self.log.length = start.len() as u64;
        }
        file_system.write_tail(&self.log.path, self.log.length, bytes)?;
        file_system.sync_file(&self.log.path)?;
        self.log.length += bytes.len() as u64;
        Ok(())
    }

    fn encode_commit_mark(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        Record::Commit(self.log.span.last_index).append_to(&mut bytes);
        bytes
    }

    /// Starts a new log segment at a later `checkpoint`, and moves the old one into the history.
    fn rotate_log(&mut self, checkpoint: &Checkpoint, entries: Vec<Entry>) -> io::Result<()> {
        if checkpoint.position.index <= self.log.span.first_index {
            return Err(io::Error::other("the checkpoint is not after the start of the log"));
        }
        self.append_durably(&self.encode_commit_mark())?;
        let mut bytes = encode_segment_start(checkpoint);
        Record::Term(self.term).append_to(&mut bytes);
        append_entry_records(&mut bytes, &entries);
        let (path, length) = (format_log_path(checkpoint.position.index), bytes.len() as u64);
        let file_system = &self.store.file_system;
        if let Err(error) = file_system.write_file_atomically(&path, &bytes) {
            // If only the sync of the rename failed, a restart would take the new file for the log.
            let _ = file_system.remove_file(&path);
            return Err(error);
        }
        let log = SegmentFile { path, span: Span::from_checkpoint(checkpoint), length };
        let previous = std::mem::replace(&mut self.log, log);
        self.uncommitted = entries;
        self.history.seal_segment(previous);
        self.store.lock_catalog().insert_segment(self.log.clone());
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

/// Returns the newest segment whose checkpoint is intact, after making it the only one of the log.
fn recover_log(store: &Store, history: &History) -> Result<Option<Segment>, ArchiveError> {
    let mut paths = list_log_paths(store.file_system.as_ref())?;
    let newest_path = paths.pop();
    for path in paths {
        if let Some(segment) = history.salvage_segment(&path)? {
            history.seal_segment(SegmentFile::describe(path, &segment));
        }
    }
    if let Some(path) = newest_path
        && let Some(segment) = history.salvage_segment(&path)?
    {
        return Ok(Some(segment));
    }
    store.list_all_shards()?;
    loop {
        let Some((index, file)) = store.lock_catalog().segments.pop_last() else { return Ok(None) };
        if let Some(segment) = history.salvage_segment(&file.path)? {
            store.file_system.rename_file(&file.path, &format_log_path(index))?;
            return Ok(Some(segment));
        }
    }
}

impl Storage for Archive {
    fn take_log(&mut self) -> StoredLog {
        std::mem::take(&mut self.found_log)
    }

    fn sync_log(&mut self) -> io::Result<()> {
        self.store.file_system.sync_file(&self.log.path)?;
        report_syncs(&mut self.sync_observer, &self.uncommitted);
        Ok(())
    }

    fn append_entries(&mut self, term: u64, entries: &[Entry]) -> io::Result<()> {
        let mut bytes = Vec::new();
        if term != self.term {
            Record::Term(term).append_to(&mut bytes);
        }
        append_entry_records(&mut bytes, entries);
        self.append_durably(&bytes)?;
        self.term = term;
        for entry in entries {
            self.uncommitted.retain(|kept| kept.position.index < entry.position.index);
            self.uncommitted.push(entry.clone());
        }
        report_syncs(&mut self.sync_observer, entries);
        Ok(())
    }

    fn mark_committed(&mut self, index: u64) {
        let count = self.uncommitted.partition_point(|entry| entry.position.index <= index);
        if count == 0 {
            return;
        }
        self.log.span.extend_by(self.uncommitted.drain(..count).as_slice());
        // The mark only saves a restart some waiting, and a later one covers it if this write fails.
        let mark = self.encode_commit_mark();
        if self.store.file_system.write_tail(&self.log.path, self.log.length, &mark).is_ok() {
            self.log.length += mark.len() as u64;
        }
        self.store.lock_catalog().insert_segment(self.log.clone());
    }

    fn save_checkpoint(&mut self, checkpoint: &Checkpoint) -> io::Result<()> {
        self.mark_committed(checkpoint.position.index);
        self.rotate_log(checkpoint, self.uncommitted.clone())
    }

    fn install_checkpoint(&mut self, checkpoint: &Checkpoint) -> io::Result<()> {
        self.rotate_log(checkpoint, Vec::new())
    }

    fn maintain_history(&mut self, expired_before: Cycle) -> HistoryProgress {
        self.history.run_maintenance(self.log.span.first_index, expired_before)
    }

    fn delete_history_before(&mut self, cycle: Cycle) {
        self.history.delete_expired(self.log.span.first_index, cycle);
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
