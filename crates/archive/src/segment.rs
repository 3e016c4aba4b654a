//! The format of a segment file: a header, a checkpoint, then entries, terms and commit marks.

use std::ops::RangeInclusive;

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use trackmesh_replication::{Checkpoint, EncodedPicture, Entry, GroupState, LogPosition};
use trackmesh_types::{Cycle, MAX_SPAN_GAP_CYCLES, find_short_gap};

use crate::ArchiveError;

const MAGIC: [u8; 8] = *b"TMARCHIV";
/// Each version has added payloads. Version 3 has added `GroupState::epoch`.
const FORMAT_VERSION: u32 = 3;
const HEADER_LENGTH: usize = 16;
const RECORD_HEADER_LENGTH: usize = 8;

#[derive(Debug, Serialize, Deserialize)]
pub enum Record<'a> {
    /// The first record, and only that one.
    Checkpoint(Cow<'a, Checkpoint>),
    /// Replaces the uncommitted entries from its index on.
    Entry(Cow<'a, Entry>),
    Term(u64),
    /// The entries up to this index are committed.
    Commit(u64),
}

fn compute_checksum(length: &[u8], body: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(length);
    hasher.update(body);
    hasher.finalize().to_le_bytes()
}

impl Record<'_> {
    pub fn append_to(&self, bytes: &mut Vec<u8>) {
        let body = postcard::to_stdvec(self).expect("a Vec can always grow");
        let length = (body.len() as u32).to_le_bytes();
        bytes.extend(length);
        bytes.extend(compute_checksum(&length, &body));
        bytes.extend_from_slice(&body);
    }

    /// Returns the first record of `bytes` and what follows it, unless it is torn or corrupt.
    fn split_first(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let (body, rest) = split_body(bytes)?;
        Some((postcard::from_bytes(body).ok()?, rest))
    }
}

fn split_body(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, bytes) = bytes.split_first_chunk()?;
    let (checksum, bytes) = bytes.split_first_chunk()?;
    let (body, rest) = bytes.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    (compute_checksum(length, body) == *checksum).then_some((body, rest))
}

fn decode_checkpoint(version: u32, body: &[u8]) -> Option<Checkpoint> {
    let (0, fields) = body.split_first()? else { return None };
    if version >= 3 {
        return postcard::from_bytes(fields).ok();
    }
    let (position, membership, retention_cycles, expired_before, term_starts, picture) =
        postcard::from_bytes(fields).ok()?;
    let epoch = Default::default();
    let group = GroupState { membership, retention_cycles, expired_before, term_starts, epoch };
    Some(Checkpoint { position, group, picture })
}

pub fn append_entry_records(bytes: &mut Vec<u8>, entries: &[Entry]) {
    entries.iter().for_each(|entry| Record::Entry(Cow::Borrowed(entry)).append_to(bytes));
}

pub fn encode_commit_mark(index: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    Record::Commit(index).append_to(&mut bytes);
    bytes
}

/// Returns whether `tail` is the start of a record that is being written, and not damage.
pub fn is_unfinished_record(tail: &[u8]) -> bool {
    let Some((length, _)) = tail.split_first_chunk() else { return true };
    let mark = encode_commit_mark(u64::MAX);
    // A damaged length looks the same, but then the record is a commit mark or is followed by one.
    let is_mark = tail.get(RECORD_HEADER_LENGTH) == mark.get(RECORD_HEADER_LENGTH);
    let record_length = RECORD_HEADER_LENGTH.saturating_add(u32::from_le_bytes(*length) as usize);
    tail.len() < record_length
        && !(is_mark && record_length > mark.len())
        && !contains_commit_mark(tail)
}

/// Returns whether any offset of `tail` holds a commit mark.
pub fn contains_commit_mark(tail: &[u8]) -> bool {
    let max_length = encode_commit_mark(u64::MAX).len();
    (0..tail.len()).any(|offset| {
        let bytes = &tail[offset..tail.len().min(offset + max_length)];
        matches!(Record::split_first(bytes), Some((Record::Commit(_), _)))
    })
}

/// Returns the first bytes of a segment that begins at `checkpoint`.
pub fn encode_segment_start(checkpoint: &Checkpoint) -> Vec<u8> {
    let version = FORMAT_VERSION.to_le_bytes();
    let mut bytes = [&MAGIC[..], &version, &compute_checksum(&MAGIC, &version)].concat();
    Record::Checkpoint(Cow::Borrowed(checkpoint)).append_to(&mut bytes);
    bytes
}

/// The committed contents of a segment: the entries `first_index + 1..=last_index`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Span {
    /// The index of the checkpoint.
    pub first_index: u64,
    pub last_index: u64,
    /// The cycles of the first and the last picture, that of the checkpoint included. 0 if none.
    pub first_cycle: Cycle,
    pub last_cycle: Cycle,
}

impl Span {
    pub fn from_checkpoint(checkpoint: &Checkpoint) -> Self {
        let index = checkpoint.position.index;
        let cycle = checkpoint.picture.as_ref().map_or(Cycle(0), |picture| picture.cycle);
        Self { first_index: index, last_index: index, first_cycle: cycle, last_cycle: cycle }
    }

    pub fn contains(&self, other: Self) -> bool {
        self.first_index <= other.first_index && other.last_index <= self.last_index
    }

    /// Returns whether the entries are too few for the cycles, as after an outage or a clock step.
    pub fn has_long_gap(&self) -> bool {
        self.last_cycle
            > self.first_cycle + (self.last_index - self.first_index) + MAX_SPAN_GAP_CYCLES
    }

    /// Returns a number of seconds that have passed during this span, whatever the clocks showed.
    pub fn count_saved_cycles(&self) -> u64 {
        let entry_count = self.last_index - self.first_index;
        // Across a gap the cycles do not bound the pictures, and some entries hold none.
        let picture_count = if self.has_long_gap() { entry_count / 2 } else { entry_count };
        picture_count.min(self.last_cycle.cycles_since(self.first_cycle))
    }

    pub fn extend_by(&mut self, entries: &[Entry]) {
        for entry in entries {
            self.last_index = entry.position.index;
            self.last_cycle = entry.get_picture().map_or(self.last_cycle, |picture| picture.cycle);
            if self.first_cycle == Cycle(0) {
                self.first_cycle = self.last_cycle;
            }
        }
    }
}

/// Returns the short gaps between the successive saved `cycles`.
pub fn list_short_gaps(cycles: impl Iterator<Item = Cycle>) -> Vec<RangeInclusive<Cycle>> {
    let cycles = Vec::from_iter(cycles.filter(|&cycle| cycle != Cycle(0)));
    cycles.array_windows().filter_map(|&[earlier, later]| find_short_gap(earlier, later)).collect()
}

/// The valid prefix of a segment file.
#[derive(Debug, Default)]
pub struct Segment {
    pub checkpoint: Checkpoint,
    pub entries: Vec<Entry>,
    pub committed_count: usize,
    pub term: u64,
    pub valid_length: u64,
}

impl Segment {
    pub fn list_short_gaps(&self) -> Vec<RangeInclusive<Cycle>> {
        list_short_gaps(self.iterate_pictures().map(|picture| picture.cycle))
    }

    /// `path` is only for errors.
    pub fn parse(path: &str, bytes: &[u8]) -> Result<Self, ArchiveError> {
        let damaged = || ArchiveError::Damaged { path: path.to_owned() };
        let (header, records) = bytes.split_first_chunk::<HEADER_LENGTH>().ok_or_else(damaged)?;
        let version: [u8; 4] = std::array::from_fn(|index| header[MAGIC.len() + index]);
        if !header.starts_with(&MAGIC) || !header.ends_with(&compute_checksum(&MAGIC, &version)) {
            return Err(damaged());
        }
        let version = u32::from_le_bytes(version);
        if !(1..=FORMAT_VERSION).contains(&version) {
            return Err(ArchiveError::UnsupportedVersion { path: path.to_owned(), version });
        }
        let (body, mut records) = split_body(records).ok_or_else(damaged)?;
        let checkpoint = decode_checkpoint(version, body).ok_or_else(damaged)?;
        let mut segment = Self { checkpoint, ..Self::default() };
        while let Some((record, rest)) =
            Record::split_first(records).or_else(|| segment.skip_lost_commit_marks(records))
            && segment.apply_record(record).is_some()
        {
            records = rest;
        }
        segment.term = segment.term.max(segment.get_last_position().term);
        segment.valid_length = (bytes.len() - records.len()) as u64;
        Ok(segment)
    }

    /// Returns the first record behind a hole at the start of `bytes`, if no entry is lost in it.
    ///
    /// Commit marks are not synced, so a disk can replace them with zeros and keep later records.
    fn skip_lost_commit_marks<'a>(&self, bytes: &'a [u8]) -> Option<(Record<'static>, &'a [u8])> {
        let last = self.get_last_position();
        let mark_length = encode_commit_mark(last.index).len();
        let max_hole_length = mark_length * self.get_uncommitted_entries().len();
        let (hole, mut records) = (1..=max_hole_length)
            .filter_map(|length| bytes.split_at_checked(length))
            .filter(|(hole, _)| hole.starts_with(&[0]) || hole.ends_with(&[0]))
            .find(|(_, records)| Record::split_first(records).is_some())?;
        let first_record = Record::split_first(records);
        // Any entry is longer than one mark.
        if hole.len() <= mark_length {
            return first_record;
        }
        loop {
            let record;
            (record, records) = Record::split_first(records)?;
            // A successor in the same term proves that no entry in the hole replaced the last one.
            if let Record::Entry(entry) = record {
                let successor = LogPosition { index: last.index + 1, ..last };
                return first_record.filter(|_| entry.position == successor);
            }
        }
    }

    /// Returns a file with the same contents.
    pub fn encode_file(&self) -> Vec<u8> {
        let mut bytes = encode_segment_start(&self.checkpoint);
        if self.term > 0 {
            Record::Term(self.term).append_to(&mut bytes);
        }
        for entry in self.get_committed_entries() {
            // With a mark after each entry, damage costs only the entries that follow it.
            Record::Entry(Cow::Borrowed(entry)).append_to(&mut bytes);
            Record::Commit(entry.position.index).append_to(&mut bytes);
        }
        append_entry_records(&mut bytes, self.get_uncommitted_entries());
        bytes
    }

    /// Returns `None` if `record` contradicts the earlier ones.
    fn apply_record(&mut self, record: Record) -> Option<()> {
        let count_entries_to =
            |index: u64| usize::try_from(index.checked_sub(self.checkpoint.position.index)?).ok();
        let uncommitted = self.committed_count..=self.entries.len();
        match record {
            Record::Checkpoint(_) => return None,
            Record::Entry(entry) => {
                let offset = count_entries_to(entry.position.index)?.checked_sub(1)?;
                self.entries.truncate(uncommitted.contains(&offset).then_some(offset)?);
                self.entries.push(entry.into_owned());
            }
            Record::Term(term) => self.term = term,
            Record::Commit(index) => {
                self.committed_count =
                    count_entries_to(index).filter(|count| uncommitted.contains(count))?;
            }
        }
        Some(())
    }

    pub fn get_committed_entries(&self) -> &[Entry] {
        &self.entries[..self.committed_count]
    }

    pub fn get_uncommitted_entries(&self) -> &[Entry] {
        &self.entries[self.committed_count..]
    }

    pub fn get_last_position(&self) -> LogPosition {
        self.entries.last().map_or(self.checkpoint.position, |entry| entry.position)
    }

    /// Returns the cycle before which history has expired, as of the last entry.
    pub fn compute_expiry(&self) -> Cycle {
        self.compute_group_state().expired_before
    }

    /// Returns the state after the last entry.
    pub fn compute_group_state(&self) -> GroupState {
        let mut group = self.checkpoint.group.clone();
        self.entries.iter().for_each(|entry| group.apply_entry(entry));
        group
    }

    /// Of two log segments, the one that was written last has the greater key.
    pub fn compute_recency_key(&self) -> impl Ord + use<> {
        let span = self.compute_span();
        (self.term, span.last_index, self.get_last_position(), span.first_index)
    }

    /// Returns the keyframe, if there is one, then the committed deltas.
    pub fn iterate_pictures(&self) -> impl Iterator<Item = &EncodedPicture> {
        let deltas = self.get_committed_entries().iter().filter_map(Entry::get_picture);
        self.checkpoint.picture.iter().chain(deltas)
    }

    pub fn compute_span(&self) -> Span {
        let mut span = Span::from_checkpoint(&self.checkpoint);
        span.extend_by(self.get_committed_entries());
        span
    }
}
