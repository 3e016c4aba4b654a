//! The sealed segments: checking, expiring, serving and refilling them.

use std::{collections::BTreeMap, io};

use tracing::warn;
use trackmesh_replication::{Entry, HistoryChunk, HistoryGap, HistoryProgress};
use trackmesh_types::Cycle;

use crate::{
    ArchiveError,
    catalog::{DAMAGED_SUFFIX, SegmentFile, Store, format_history_path},
    segment::{Record, Segment, Span, append_entry_records, encode_segment_start},
};

const MAX_DELETIONS_PER_STEP: usize = 16;
/// The size by which an entry counts towards a chunk, besides its picture.
const ENTRY_OVERHEAD_BYTES: usize = 32;
/// A failing read can block the disk for seconds, so the pause between two doubles up to this.
const MAX_RETRY_STEP_COUNT: u64 = 1200;
const SHARD_RETRY_STEP_COUNT: u64 = 30;

pub struct History {
    store: Store,
    /// The segment of the last chunk that another replica asked for.
    served: Option<Segment>,
    /// That of the last `delete_expired`.
    deletion_limit: Cycle,
    step_count: u64,
    /// The step of the first failed read of each unreadable segment, and that of the next attempt.
    retry_steps: BTreeMap<u64, (u64, u64)>,
    /// The next comparison with the directory is for the shard before this index.
    compared_index: u64,
}

impl History {
    pub fn new(store: Store) -> Self {
        Self {
            store,
            served: None,
            deletion_limit: Cycle(0),
            step_count: 0,
            retry_steps: BTreeMap::new(),
            compared_index: 0,
        }
    }

    /// Returns the valid prefix of a segment, or `None` if its checkpoint is damaged.
    ///
    /// What is not valid goes to a `.damaged` file, because it may be the only copy.
    pub fn salvage_segment(&self, path: &str) -> Result<Option<Segment>, ArchiveError> {
        let file_system = &self.store.file_system;
        let bytes = file_system.read_file(path)?;
        let segment = match Segment::parse(path, &bytes) {
            Err(ArchiveError::Damaged { .. }) => {
                self.quarantine_file(path);
                return Ok(None);
            }
            result => result?,
        };
        let (offset, tail) = (segment.valid_length, &bytes[segment.valid_length as usize..]);
        if !tail.is_empty() {
            let result = file_system
                .write_file_atomically(&format!("{path}.{offset}{DAMAGED_SUFFIX}"), tail)
                .and_then(|()| file_system.write_tail(path, offset, &[]));
            warn!(path, offset, ?result, "an archive segment is torn or damaged");
        }
        Ok(Some(segment))
    }

    /// Enters `file` in the catalog under the name of its span, or removes it if it has no entries.
    ///
    /// If the rename fails, the file keeps working under the name that it has until the next start.
    pub fn seal_segment(&self, mut file: SegmentFile) {
        if file.span.last_index == file.span.first_index {
            self.store.lock_catalog().segments.remove(&file.span.first_index);
            return self.remove_redundant_file(&file.path);
        }
        let (file_system, path) = (&self.store.file_system, format_history_path(&file.span));
        if path != file.path {
            self.store.lock_catalog().running_rename = Some((file.path.clone(), path.clone()));
            let result = file_system.rename_file(&file.path, &path);
            let result =
                result.inspect_err(|error| warn!(%error, "cannot rename an archive segment"));
            if result.is_ok() || file_system.read_file(&path).is_ok() {
                file.path = path;
            }
        }
        let mut catalog = self.store.lock_catalog();
        catalog.running_rename = None;
        catalog.insert_segment(file);
    }

    pub fn quarantine_file(&self, path: &str) {
        let result = self.store.file_system.rename_file(path, &format!("{path}{DAMAGED_SUFFIX}"));
        warn!(path, ?result, "an archive segment is damaged from its start, or unreadable");
    }

    pub fn remove_redundant_file(&self, path: &str) {
        if let Err(error) = self.store.file_system.remove_file(path) {
            warn!(%error, "cannot remove a redundant archive segment");
        }
    }

    /// `log_index` is the first index of the log segment, which is left alone.
    pub fn run_maintenance(&mut self, log_index: u64, expired_before: Cycle) -> HistoryProgress {
        (self.served, self.step_count) = (None, self.step_count + 1);
        match self.store.list_next_shard() {
            Ok(true) => {}
            Ok(false) => self.check_next_segment(log_index),
            Err(error) => warn!(%error, "cannot list the history of the archive"),
        }
        let mut catalog = self.store.lock_catalog();
        catalog.expired_before = expired_before;
        let find_gaps =
            |cycle| if catalog.is_listed() { catalog.find_gaps(cycle) } else { Vec::new() };
        let gaps = find_gaps(expired_before);
        HistoryProgress {
            is_checking: !catalog.is_listed()
                || catalog.unchecked.range(..log_index).next().is_some(),
            is_listed: catalog.is_listed(),
            expired_gap: find_gaps(self.deletion_limit).get(gaps.len()).copied(),
            gaps,
        }
    }

    /// Calls `remove_copies` with the path of each segment before it deletes that.
    pub fn delete_expired(
        &mut self,
        log_index: u64,
        expired_before: Cycle,
        remove_copies: impl Fn(&str),
    ) {
        self.deletion_limit = expired_before;
        let pop_expired = |files: &mut BTreeMap<u64, SegmentFile>| {
            let oldest = files.first_entry().filter(|oldest| *oldest.key() < log_index)?;
            (oldest.get().span.last_cycle < expired_before).then(|| oldest.remove())
        };
        for _ in 0..MAX_DELETIONS_PER_STEP {
            let mut catalog = self.store.lock_catalog();
            catalog.expired_before = catalog.expired_before.max(expired_before);
            if !catalog.is_listed() {
                return;
            }
            // A refill continues from that segment, and would otherwise fetch it again.
            let is_needed = catalog.is_oldest_before_gap(expired_before);
            let expired = if is_needed { None } else { pop_expired(&mut catalog.segments) };
            let Some(file) = expired.or_else(|| pop_expired(&mut catalog.unreadable)) else {
                return;
            };
            catalog.unchecked.remove(&file.span.first_index);
            drop(catalog);
            remove_copies(&file.path);
            self.remove_redundant_file(&file.path);
        }
    }

    fn check_next_segment(&mut self, log_index: u64) {
        let newest = self.store.lock_catalog().unchecked.range(..log_index).next_back().copied();
        if let Some(first_index) = newest {
            return self.check_segment(first_index);
        }
        self.retry_unreadable_segment();
        if self.step_count.is_multiple_of(SHARD_RETRY_STEP_COUNT)
            && let Err(error) = self.store.retry_unreadable_shard()
        {
            warn!(%error, "a directory of the history is still unreadable");
        }
        let end_index = if self.compared_index == 0 { log_index } else { self.compared_index };
        match self.store.compare_shard(end_index) {
            Ok(start_index) => self.compared_index = start_index,
            Err(error) => warn!(%error, "cannot compare the history with its directory"),
        }
    }

    /// Quarantines an unreadable segment that a refill has replaced, or reads one again.
    fn retry_unreadable_segment(&mut self) {
        let mut catalog = self.store.lock_catalog();
        self.retry_steps.retain(|first_index, _| catalog.unreadable.contains_key(first_index));
        let is_replaced = |span: Span| catalog.contains_entries(span.first_index, span.last_index);
        let is_due = |span: Span| self.retry_steps[&span.first_index].1 <= self.step_count;
        let mut files = catalog.unreadable.values();
        if let Some(file) = files.clone().find(|file| is_replaced(file.span)).cloned() {
            catalog.unreadable.remove(&file.span.first_index);
            let replacement = catalog.segments.get(&file.span.first_index);
            if replacement.is_none_or(|replacement| replacement.path != file.path) {
                drop(catalog);
                self.quarantine_file(&file.path);
            }
        } else if let Some(file) = files.rfind(|file| is_due(file.span)).cloned() {
            drop(catalog);
            self.check_file(file);
        }
    }

    fn check_segment(&mut self, first_index: u64) {
        let mut catalog = self.store.lock_catalog();
        let is_unchecked = catalog.unchecked.remove(&first_index);
        let file = catalog.segments.get(&first_index).filter(|_| is_unchecked).cloned();
        drop(catalog);
        if let Some(file) = file {
            self.check_file(file);
        }
    }

    /// Shortens a segment to its valid prefix. What it loses becomes a gap.
    fn check_file(&mut self, file: SegmentFile) {
        let (first_index, result) = (file.span.first_index, self.repair_file(&file));
        if let Ok(Some(segment)) = &result {
            self.seal_segment(SegmentFile::describe(file.path.clone(), segment));
        }
        let mut catalog = self.store.lock_catalog();
        let remove_file = |files: &mut BTreeMap<u64, SegmentFile>| {
            if files.get(&first_index).is_some_and(|it| it.is_same_file(&file)) {
                files.remove(&first_index);
            }
        };
        remove_file(&mut catalog.unreadable);
        if !matches!(result, Ok(Some(_))) {
            remove_file(&mut catalog.segments);
        }
        if let Err(error) = result {
            warn!(file.path, %error, "an archive segment is unreadable");
            let step = self.step_count;
            let (first_step, next_step) = self.retry_steps.entry(first_index).or_insert((step, 0));
            *next_step = step + (step - *first_step).min(MAX_RETRY_STEP_COUNT);
            catalog.unreadable.insert(first_index, file);
        }
    }

    /// Returns what `file` durably holds, or `None` if that is nothing.
    fn repair_file(&self, file: &SegmentFile) -> Result<Option<Segment>, ArchiveError> {
        if let Err(error) = self.reattach_tail(file) {
            warn!(file.path, %error, "cannot reattach the tail of an archive segment");
        }
        let (file_system, segment) = (&self.store.file_system, self.salvage_segment(&file.path)?);
        let segment = segment.filter(|it| it.checkpoint.position.index == file.span.first_index);
        // The entries that the name lacks are from a refill whose sync may have failed.
        if segment.as_ref().is_some_and(|it| it.compute_span().last_index > file.span.last_index) {
            file_system.write_file_atomically(&file.path, &file_system.read_file(&file.path)?)?;
        }
        Ok(segment)
    }

    /// Undoes a cut at a zeroed commit mark, which earlier versions took for damage.
    fn reattach_tail(&self, file: &SegmentFile) -> Result<(), ArchiveError> {
        let tail =
            self.store.lock_catalog().tail_paths.remove(&(file.span.first_index, file.length));
        let Some((tail_path, original_span)) = tail else { return Ok(()) };
        let file_system = &self.store.file_system;
        let bytes =
            [file_system.read_file(&file.path)?, file_system.read_file(&tail_path)?].concat();
        if Segment::parse(&file.path, &bytes)?.compute_span() == original_span
            && original_span != file.span
        {
            file_system.write_file_atomically(&file.path, &bytes)?;
            self.remove_redundant_file(&tail_path);
        }
        Ok(())
    }

    pub fn read_chunk(&mut self, gap: HistoryGap, max_bytes: usize) -> Option<HistoryChunk> {
        self.store.list_all_shards().ok()?;
        let span = self.store.lock_catalog().find_by_gap(gap)?.span;
        if self.served.as_ref().is_none_or(|served| served.compute_span() != span) {
            self.served = self.store.load_segment(|catalog| catalog.find_by_gap(gap)).ok()?;
        }
        let segment = self.served.as_ref()?;
        let mut byte_count = 0;
        let has_room = |entry: &&Entry| {
            let has_room = byte_count < max_bytes.max(1) && entry.position.index <= gap.last_index;
            byte_count += ENTRY_OVERHEAD_BYTES + entry.get_picture().map_or(0, |p| p.bytes.len());
            has_room
        };
        let entries = segment.get_committed_entries().iter();
        let entries = entries.filter(|entry| entry.position.index > gap.after_index);
        let entries: Vec<Entry> = entries.take_while(has_room).cloned().collect();
        let checkpoint = (span.first_index >= gap.after_index).then(|| segment.checkpoint.clone());
        (!entries.is_empty()).then_some(HistoryChunk { checkpoint, entries })
    }

    /// A late answer to an earlier start can reach into the log, which must not be sealed for it.
    pub fn write_chunk(&mut self, log_index: u64, chunk: &HistoryChunk) -> io::Result<()> {
        let filled = compute_filled_range(chunk).filter(|filled| filled.last_index <= log_index);
        let Some(filled) = filled else { return Ok(()) };
        let store = self.store.clone();
        let find_predecessor = || store.lock_catalog().find_by_index(filled.after_index).cloned();
        if let Some(predecessor) = find_predecessor() {
            self.check_segment(predecessor.span.first_index);
        }
        let contains_chunk = |gap: &HistoryGap| {
            gap.after_index <= filled.after_index && filled.last_index <= gap.last_index
        };
        if !self.store.lock_catalog().find_gaps(Cycle(0)).iter().any(contains_chunk) {
            return Ok(());
        }
        let mut bytes = chunk.checkpoint.as_ref().map_or_else(Vec::new, encode_segment_start);
        append_entry_records(&mut bytes, &chunk.entries);
        Record::Commit(filled.last_index).append_to(&mut bytes);
        let file_system = &self.store.file_system;
        match (&chunk.checkpoint, find_predecessor()) {
            (Some(checkpoint), _) => {
                let segment = Segment {
                    checkpoint: checkpoint.clone(),
                    entries: chunk.entries.clone(),
                    committed_count: chunk.entries.len(),
                    term: 0,
                    valid_length: bytes.len() as u64,
                };
                let path = format_history_path(&segment.compute_span());
                file_system.write_file_atomically(&path, &bytes)?;
                self.seal_segment(SegmentFile::describe(path, &segment));
            }
            (None, Some(mut file)) => {
                file_system.write_tail(&file.path, file.length, &bytes)?;
                file_system.sync_file(&file.path)?;
                file.extend_by(&chunk.entries);
                file.length += bytes.len() as u64;
                self.seal_segment(file);
            }
            (None, None) => {}
        }
        Ok(())
    }
}

/// Returns the indexes of the entries of `chunk`, if they follow each other and its checkpoint.
fn compute_filled_range(chunk: &HistoryChunk) -> Option<HistoryGap> {
    let after_index = chunk.entries.first()?.position.index.checked_sub(1)?;
    let last_index = after_index.checked_add(chunk.entries.len() as u64)?;
    let indexes = chunk.entries.iter().map(|entry| entry.position.index);
    let is_consecutive = indexes.eq(after_index + 1..=last_index)
        && chunk.checkpoint.iter().all(|checkpoint| checkpoint.position.index == after_index);
    is_consecutive.then_some(HistoryGap { after_index, last_index })
}
