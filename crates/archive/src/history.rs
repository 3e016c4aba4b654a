//! The sealed segments: checking, expiring, serving and refilling them.

use std::io;

use tracing::warn;
use trackmesh_replication::{Entry, HistoryChunk, HistoryGap, HistoryProgress};
use trackmesh_types::Cycle;

use crate::{
    ArchiveError,
    catalog::{SegmentFile, Store, format_history_path},
    segment::{Record, Segment, Span, append_entry_records, encode_segment_start},
};

const MAX_DELETIONS_PER_STEP: usize = 16;
/// The size by which an entry counts towards a chunk, besides its picture.
const ENTRY_OVERHEAD_BYTES: usize = 32;

pub struct History {
    store: Store,
    /// The segment of the last chunk that another replica asked for.
    served: Option<Segment>,
}

impl History {
    pub fn new(store: Store) -> Self {
        Self { store, served: None }
    }

    /// Returns the valid prefix of a segment, or `None` if its checkpoint is damaged.
    ///
    /// What is not valid goes to a `.damaged` file, because it may be the only copy.
    pub fn salvage_segment(&self, path: &str) -> Result<Option<Segment>, ArchiveError> {
        let file_system = &self.store.file_system;
        let bytes = file_system.read_file(path)?;
        let segment = match Segment::parse(path, &bytes) {
            Err(ArchiveError::Damaged { .. }) => {
                let result = file_system.rename_file(path, &format!("{path}.damaged"));
                warn!(path, ?result, "the start of an archive segment is damaged");
                return Ok(None);
            }
            result => result?,
        };
        let (offset, tail) = (segment.valid_length, &bytes[segment.valid_length as usize..]);
        if !tail.is_empty() {
            let result = file_system
                .write_file_atomically(&format!("{path}.{offset}.damaged"), tail)
                .and_then(|()| file_system.write_tail(path, offset, &[]));
            warn!(path, offset, ?result, "an archive segment is torn or damaged");
        }
        Ok(Some(segment))
    }

    /// Enters `file` in the catalog under the name of its span, or removes it if it has no entries.
    ///
    /// If the rename fails, the file keeps working under the name that it has until the next start.
    pub fn seal_segment(&self, mut file: SegmentFile) {
        let (file_system, mut catalog) = (&self.store.file_system, self.store.lock_catalog());
        if file.span.last_index == file.span.first_index {
            catalog.segments.remove(&file.span.first_index);
            return self.remove_redundant_file(&file.path);
        }
        let path = format_history_path(&file.span);
        if path != file.path {
            let result = file_system.rename_file(&file.path, &path);
            let result =
                result.inspect_err(|error| warn!(%error, "cannot rename an archive segment"));
            if result.is_ok() || file_system.read_file(&path).is_ok() {
                file.path = path;
            }
        }
        catalog.insert_segment(file);
    }

    pub fn remove_redundant_file(&self, path: &str) {
        if let Err(error) = self.store.file_system.remove_file(path) {
            warn!(%error, "cannot remove a redundant archive segment");
        }
    }

    /// `log_index` is the first index of the log segment, which is left alone.
    pub fn run_maintenance(&mut self, log_index: u64, expired_before: Cycle) -> HistoryProgress {
        self.served = None;
        match self.store.list_next_shard() {
            Ok(true) => {}
            Ok(false) => self.check_next_segment(log_index),
            Err(error) => warn!(%error, "cannot list the history of the archive"),
        }
        let catalog = self.store.lock_catalog();
        HistoryProgress {
            is_checking: !catalog.is_listed()
                || catalog.unchecked.range(..log_index).next().is_some(),
            gaps: if catalog.is_listed() { catalog.find_gaps(expired_before) } else { Vec::new() },
        }
    }

    pub fn delete_expired(&self, log_index: u64, expired_before: Cycle) {
        for _ in 0..MAX_DELETIONS_PER_STEP {
            let mut catalog = self.store.lock_catalog();
            let is_listed = catalog.is_listed();
            let Some(oldest) = catalog.segments.first_entry().filter(|_| is_listed) else { return };
            if *oldest.key() >= log_index || oldest.get().span.last_cycle >= expired_before {
                return;
            }
            let (first_index, file) = oldest.remove_entry();
            catalog.unchecked.remove(&first_index);
            if let Err(error) = self.store.file_system.remove_file(&file.path) {
                warn!(%error, "cannot remove an expired archive segment");
            }
        }
    }

    fn check_next_segment(&self, log_index: u64) {
        let newest = self.store.lock_catalog().unchecked.range(..log_index).next_back().copied();
        if let Some(first_index) = newest {
            self.check_segment(first_index);
        }
    }

    /// Shortens an unchecked segment to its valid prefix. What it loses becomes a gap.
    fn check_segment(&self, first_index: u64) {
        let mut catalog = self.store.lock_catalog();
        let is_unchecked = catalog.unchecked.remove(&first_index);
        let file = catalog.segments.get(&first_index).filter(|_| is_unchecked).cloned();
        drop(catalog);
        let Some(SegmentFile { path, .. }) = file else { return };
        match self.salvage_segment(&path) {
            Ok(Some(segment)) if segment.checkpoint.position.index == first_index => {
                self.seal_segment(SegmentFile::describe(path, &segment));
            }
            result => {
                warn!(path, error = ?result.err(), "an archive segment is unreadable");
                self.store.lock_catalog().segments.remove(&first_index);
            }
        }
    }

    pub fn read_chunk(&mut self, gap: HistoryGap, max_bytes: usize) -> Option<HistoryChunk> {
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
        let find_predecessor = || {
            let catalog = self.store.lock_catalog();
            catalog.segments.range(..filled.after_index).next_back().map(|(_, file)| file.clone())
        };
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
        let predecessor =
            find_predecessor().filter(|file| file.span.last_index == filled.after_index);
        match (&chunk.checkpoint, predecessor) {
            (Some(checkpoint), _) => {
                let mut span = Span::from_checkpoint(checkpoint);
                span.extend_by(&chunk.entries);
                let path = format_history_path(&span);
                file_system.write_file_atomically(&path, &bytes)?;
                self.seal_segment(SegmentFile { path, span, length: bytes.len() as u64 });
            }
            (None, Some(mut file)) => {
                file_system.write_tail(&file.path, file.length, &bytes)?;
                file_system.sync_file(&file.path)?;
                file.span.extend_by(&chunk.entries);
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
