//! Which segment holds which entries and cycles. The writer and all readers share it.
//!
//! The name of a sealed segment states its span, so the catalog comes from directory listings.
//! They are made on demand or in the background, which keeps them out of a restart.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::RangeInclusive,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use trackmesh_replication::Entry;
use trackmesh_types::Cycle;

use crate::{
    ArchiveError, DirectoryEntry, FileSystem,
    segment::{Segment, Span, list_short_gaps},
};

/// Its presence tells an initialized archive from a lost disk.
pub const MARKER_PATH: &str = "initialized";
pub const LOG_DIRECTORY: &str = "log";
pub const HISTORY_DIRECTORY: &str = "history";
const SEGMENT_SUFFIX: &str = ".seg";
pub const DAMAGED_SUFFIX: &str = ".damaged";
/// Ends the name of a log whose entries are all in the history.
pub const LOG_COPY_SUFFIX: &str = ".copy.seg";
const UNREADABLE_SUFFIX: &str = ".unreadable";
/// One subdirectory of the history holds about 18 hours.
const INDEXES_PER_SHARD: u64 = 1 << 16;
/// A lookup is repeated if the writer renames its segment before it is read.
const READ_ATTEMPT_COUNT: usize = 3;

pub fn format_log_path(first_index: u64) -> String {
    format!("{LOG_DIRECTORY}/{first_index:012}{SEGMENT_SUFFIX}")
}

pub fn format_log_copy_path(first_index: u64) -> String {
    format!("{LOG_DIRECTORY}/{first_index:012}{LOG_COPY_SUFFIX}")
}

pub fn format_history_path(span: &Span) -> String {
    let Span { first_index, last_index, first_cycle, last_cycle } = span;
    let name = format!("{first_index:012}-{last_index:012}-{first_cycle}-{last_cycle}");
    format!("{}/{name}{SEGMENT_SUFFIX}", format_shard_path(*first_index))
}

fn format_shard_path(first_index: u64) -> String {
    format!("{HISTORY_DIRECTORY}/{:08}", first_index / INDEXES_PER_SHARD)
}

fn parse_history_name(name: &str) -> Option<Span> {
    let fields = name.strip_suffix(SEGMENT_SUFFIX)?.split('-').map(|field| field.parse().ok());
    let [first_index, last_index, first_cycle, last_cycle] =
        fields.collect::<Option<Vec<u64>>>()?.try_into().ok()?;
    let (first_cycle, last_cycle) = (Cycle(first_cycle), Cycle(last_cycle));
    (first_index <= last_index).then_some(Span { first_index, last_index, first_cycle, last_cycle })
}

/// Returns the span of the segment from which the file `name` was cut, and the offset of the cut.
fn parse_tail_name(name: &str) -> Option<(Span, u64)> {
    let (segment_name, offset) = name.strip_suffix(DAMAGED_SUFFIX)?.rsplit_once('.')?;
    Some((parse_history_name(segment_name)?, offset.parse().ok()?))
}

fn list_shard_paths(file_system: &dyn FileSystem) -> io::Result<Vec<String>> {
    let shards = file_system.list_directory(HISTORY_DIRECTORY)?.into_iter();
    let shards = shards.filter(|entry| entry.name.parse::<u64>().is_ok());
    Ok(shards.map(|entry| format!("{HISTORY_DIRECTORY}/{}", entry.name)).collect())
}

/// Returns every sealed segment, by first and then by last index.
pub fn list_history_files(file_system: &dyn FileSystem) -> io::Result<Vec<SegmentFile>> {
    let mut files = Vec::new();
    for directory in list_shard_paths(file_system)? {
        let entries = file_system.list_directory(&directory)?;
        files.extend(entries.iter().filter_map(|entry| SegmentFile::from_entry(&directory, entry)));
    }
    Ok(files)
}

/// Returns the segments of the log, oldest first. There are two only after an interrupted rotation.
pub fn list_log_paths(file_system: &dyn FileSystem) -> io::Result<Vec<String>> {
    list_log_files(file_system, SEGMENT_SUFFIX)
}

/// A log that a start could not read, and has renamed.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct UnreadableLog {
    /// Greater for each later start that renamed a log.
    pub sequence: u64,
    /// The last index of the archive without the logs of that start.
    pub archive_end_index: u64,
    pub path: String,
}

impl UnreadableLog {
    pub fn format_path(log_path: &str, sequence: u64, archive_end_index: u64) -> String {
        format!("{log_path}.{sequence}.{archive_end_index}{UNREADABLE_SUFFIX}")
    }

    fn parse_path(path: String) -> Option<Self> {
        let mut fields = path.strip_suffix(UNREADABLE_SUFFIX)?.rsplit('.');
        let archive_end_index = fields.next()?.parse().ok()?;
        Some(Self { sequence: fields.next()?.parse().unwrap_or(0), archive_end_index, path })
    }
}

/// Returns the renamed logs, oldest first.
pub fn list_unreadable_logs(file_system: &dyn FileSystem) -> io::Result<Vec<UnreadableLog>> {
    let paths = list_log_files(file_system, UNREADABLE_SUFFIX)?;
    let mut logs: Vec<_> = paths.into_iter().filter_map(UnreadableLog::parse_path).collect();
    logs.sort_unstable();
    Ok(logs)
}

/// Calls `read_log` for each renamed log that continues an archive which ends at `last_index`.
/// `read_log` returns the last index of the file, or `None` if it is still unreadable.
///
/// A log supersedes those that were renamed before it as soon as it extends the archive, whatever
/// their terms and lengths. So the newest is read first, and an unreadable one hides the earlier.
pub fn read_unreadable_logs(
    file_system: &dyn FileSystem,
    mut last_index: u64,
    mut read_log: impl FnMut(&str) -> Result<Option<u64>, ArchiveError>,
) -> Result<(), ArchiveError> {
    for logs in list_unreadable_logs(file_system)?.chunk_by(|a, b| a.sequence == b.sequence).rev() {
        let current = logs.iter().filter(|log| log.archive_end_index == last_index);
        let indexes = current.map(|log| read_log(&log.path)).collect::<Result<Vec<_>, _>>()?;
        if indexes.contains(&None) {
            break;
        }
        last_index = indexes.into_iter().flatten().fold(last_index, u64::max);
    }
    Ok(())
}

fn list_log_files(file_system: &dyn FileSystem, suffix: &str) -> io::Result<Vec<String>> {
    let entries = file_system.list_directory(LOG_DIRECTORY)?;
    let segments = entries.iter().filter(|entry| entry.name.ends_with(suffix));
    Ok(segments.map(|entry| format!("{LOG_DIRECTORY}/{}", entry.name)).collect())
}

pub fn contains_archive(file_system: &dyn FileSystem) -> io::Result<bool> {
    let names = [MARKER_PATH, LOG_DIRECTORY, HISTORY_DIRECTORY];
    Ok(file_system.list_directory("")?.iter().any(|entry| names.contains(&entry.name.as_str())))
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SegmentFile {
    pub path: String,
    pub span: Span,
    /// Bytes after this length are invalid, and the next write replaces them.
    pub length: u64,
    /// Includes the picture of the checkpoint. `None` until the file has been read.
    pub picture_count: Option<u64>,
    /// Known with `picture_count`.
    pub short_gaps: Vec<RangeInclusive<Cycle>>,
}

impl SegmentFile {
    pub fn describe(path: String, segment: &Segment) -> Self {
        let picture_count = Some(segment.iterate_pictures().count() as u64);
        let (span, length) = (segment.compute_span(), segment.valid_length);
        Self { path, span, length, picture_count, short_gaps: segment.list_short_gaps() }
    }

    fn from_entry(directory: &str, entry: &DirectoryEntry) -> Option<Self> {
        let (path, span) =
            (format!("{directory}/{}", entry.name), parse_history_name(&entry.name)?);
        Some(Self { path, span, length: entry.length, ..Self::default() })
    }

    /// Ignores what is known of the pictures, which a reader can add at any time.
    pub fn is_same_file(&self, other: &Self) -> bool {
        (&self.path, self.span, self.length) == (&other.path, other.span, other.length)
    }

    pub fn extend_by(&mut self, entries: &[Entry]) {
        let cycles = entries.iter().filter_map(Entry::get_picture).map(|picture| picture.cycle);
        self.short_gaps.extend(list_short_gaps([self.span.last_cycle].into_iter().chain(cycles)));
        self.span.extend_by(entries);
        let added_count = entries.iter().filter_map(Entry::get_picture).count() as u64;
        self.picture_count = self.picture_count.map(|count| count + added_count);
    }
}

#[derive(Default)]
pub struct Catalog {
    /// By first index, with the log if that has a file. Their spans can overlap or nest.
    pub segments: BTreeMap<u64, SegmentFile>,
    /// The segments whose last read failed, by first index. They count as gaps.
    pub unreadable: BTreeMap<u64, SegmentFile>,
    /// The first indexes of the segments whose checksums this process has yet to check.
    pub unchecked: BTreeSet<u64>,
    /// The paths of the bytes that were cut from sealed segments, by first index and offset.
    pub tail_paths: BTreeMap<(u64, u64), (String, Span)>,
    /// Missing cycles before this one have expired.
    pub expired_before: Cycle,
    /// The old and the new path of the segment that the writer is renaming.
    pub running_rename: Option<(String, String)>,
    /// No segment has more entries.
    pub max_entry_count: u64,
    /// Oldest first.
    unlisted_shards: Vec<String>,
    /// The shards whose listing failed. Their segments count as gaps.
    unreadable_shards: Vec<String>,
}

impl Catalog {
    pub fn insert_segment(&mut self, file: SegmentFile) {
        let Span { first_index, last_index, .. } = file.span;
        self.max_entry_count = self.max_entry_count.max(last_index - first_index);
        self.segments.insert(first_index, file);
    }

    pub fn is_listed(&self) -> bool {
        self.unlisted_shards.is_empty()
    }
}

/// The files of one archive, with their catalog.
#[derive(Clone)]
pub struct Store {
    pub file_system: Arc<dyn FileSystem>,
    catalog: Arc<Mutex<Catalog>>,
}

impl Store {
    pub fn open(file_system: Arc<dyn FileSystem>) -> io::Result<Self> {
        let unlisted_shards = list_shard_paths(file_system.as_ref())?;
        let catalog = Catalog { unlisted_shards, ..Catalog::default() };
        Ok(Self { file_system, catalog: Arc::new(Mutex::new(catalog)) })
    }

    pub fn lock_catalog(&self) -> MutexGuard<'_, Catalog> {
        self.catalog.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Lists the newest unlisted shard. Returns whether there was one.
    pub fn list_next_shard(&self) -> io::Result<bool> {
        let mut catalog = self.lock_catalog();
        let Some(directory) = catalog.unlisted_shards.pop() else { return Ok(false) };
        self.list_shard(&mut catalog, directory).map(|()| true)
    }

    /// Lists the shard again whose listing failed the longest ago.
    pub fn retry_unreadable_shard(&self) -> io::Result<()> {
        let mut catalog = self.lock_catalog();
        let Some(directory) = catalog.unreadable_shards.pop() else { return Ok(()) };
        self.list_shard(&mut catalog, directory)
    }

    fn list_shard(&self, catalog: &mut Catalog, directory: String) -> io::Result<()> {
        let entries = (self.file_system.list_directory(&directory))
            .inspect_err(|_| catalog.unreadable_shards.insert(0, directory.clone()))?;
        // Of two files with one first index, which a backup can hold, the longer sorts last.
        for entry in entries.into_iter().rev() {
            if let Some(file) = SegmentFile::from_entry(&directory, &entry)
                && !catalog.segments.contains_key(&file.span.first_index)
            {
                catalog.unchecked.insert(file.span.first_index);
                catalog.insert_segment(file);
            } else if let Some((span, offset)) = parse_tail_name(&entry.name) {
                let path = format!("{directory}/{}", entry.name);
                catalog.tail_paths.insert((span.first_index, offset), (path, span));
            }
        }
        Ok(())
    }

    /// Fails only if no later segment shows an unreadable shard as a gap.
    pub fn list_all_shards(&self) -> io::Result<()> {
        loop {
            match self.list_next_shard() {
                Ok(true) => {}
                Ok(false) if self.lock_catalog().segments.is_empty() => {
                    return self.retry_unreadable_shard();
                }
                Ok(false) => return Ok(()),
                Err(error) if self.lock_catalog().segments.is_empty() => return Err(error),
                Err(error) => tracing::warn!(%error, "cannot list a directory of the history"),
            }
        }
    }

    /// Queues for the check each segment whose file has vanished or shrunk, in the shard of the
    /// newest segment before `end_index`. Returns the first index of that shard.
    pub fn compare_shard(&self, end_index: u64) -> io::Result<u64> {
        let newest = self.lock_catalog().segments.range(..end_index).next_back().map(|(&i, _)| i);
        let Some(newest_index) = newest else { return Ok(0) };
        let (directory, start_index) =
            (format_shard_path(newest_index), newest_index - newest_index % INDEXES_PER_SHARD);
        let entries = self.file_system.list_directory(&directory)?.into_iter();
        let lengths: BTreeMap<String, u64> =
            entries.map(|entry| (format!("{directory}/{}", entry.name), entry.length)).collect();
        let Catalog { segments, unchecked, .. } = &mut *self.lock_catalog();
        for (&first_index, file) in segments.range(start_index..end_index) {
            if file.path.starts_with(&directory) && lengths.get(&file.path) < Some(&file.length) {
                unchecked.insert(first_index);
            }
        }
        Ok(start_index)
    }

    pub fn read_segment(&self, path: &str) -> Result<Segment, ArchiveError> {
        Segment::parse(path, &self.file_system.read_file(path)?)
    }

    /// Reads the segment with the first saved picture at or after `from`.
    ///
    /// Fails if a cycle of `from..=to` is missing before that picture.
    pub fn load_segment_from(
        &self,
        from: Cycle,
        to: Cycle,
    ) -> Result<Option<Segment>, ArchiveError> {
        self.list_all_shards()?;
        let segment = self.load_segment(|catalog| catalog.find_by_cycle(from))?;
        let span = segment.as_ref().map(Segment::compute_span);
        let missing = span.and_then(|span| self.lock_catalog().find_missing_before(span, from));
        match missing.map(RangeInclusive::into_inner) {
            Some((first, last)) if first <= to => Err(ArchiveError::MissingCycles { first, last }),
            _ => Ok(segment),
        }
    }

    /// Reads the segment that `select` names, with the committed entries of its catalog entry.
    ///
    /// Queues a damaged segment for the writer's check, which has it refilled.
    pub fn load_segment(
        &self,
        select: impl Fn(&Catalog) -> Option<&SegmentFile>,
    ) -> Result<Option<Segment>, ArchiveError> {
        let mut attempt_count = 0;
        loop {
            let Some(file) = select(&self.lock_catalog()).cloned() else { return Ok(None) };
            let committed_count = (file.span.last_index - file.span.first_index) as usize;
            attempt_count += 1;
            let read_renamed = |error| {
                let rename = self.lock_catalog().running_rename.clone();
                self.read_segment(&rename.filter(|(from, _)| *from == file.path).ok_or(error)?.1)
            };
            let error = match self.read_segment(&file.path).or_else(read_renamed) {
                Ok(mut segment) if segment.valid_length >= file.length => {
                    segment.committed_count = committed_count.min(segment.entries.len());
                    if segment.compute_span() == file.span {
                        return Ok(Some(segment));
                    }
                    ArchiveError::Damaged { path: file.path }
                }
                // Damage or a torn write after the last commit mark costs nothing.
                Ok(mut segment) if segment.committed_count >= committed_count => {
                    segment.committed_count = committed_count;
                    return Ok(Some(segment));
                }
                Ok(_) => ArchiveError::Damaged { path: file.path },
                Err(ArchiveError::Io(_)) if attempt_count < READ_ATTEMPT_COUNT => continue,
                Err(error) => error,
            };
            self.lock_catalog().unchecked.insert(file.span.first_index);
            return Err(error);
        }
    }
}
