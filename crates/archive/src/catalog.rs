//! Which segment holds which entries and cycles. The writer and all readers share it.
//!
//! The name of a sealed segment states its span, so the catalog comes from directory listings.
//! They are made on demand or in the background, which keeps them out of a restart.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use trackmesh_replication::HistoryGap;
use trackmesh_types::Cycle;

use crate::{
    ArchiveError, FileSystem,
    segment::{Segment, Span},
};

/// An empty file whose presence tells an initialized archive from a lost disk.
pub const MARKER_PATH: &str = "initialized";
const LOG_DIRECTORY: &str = "log";
const HISTORY_DIRECTORY: &str = "history";
const SEGMENT_SUFFIX: &str = ".seg";
/// One subdirectory of the history holds about 18 hours.
const INDEXES_PER_SHARD: u64 = 1 << 16;
/// A lookup is repeated if the writer renames its segment before it is read.
const READ_ATTEMPT_COUNT: usize = 3;

pub fn format_log_path(first_index: u64) -> String {
    format!("{LOG_DIRECTORY}/{first_index:012}{SEGMENT_SUFFIX}")
}

pub fn format_history_path(span: &Span) -> String {
    let Span { first_index, last_index, first_cycle, last_cycle } = span;
    let shard = first_index / INDEXES_PER_SHARD;
    let name = format!("{first_index:012}-{last_index:012}-{first_cycle}-{last_cycle}");
    format!("{HISTORY_DIRECTORY}/{shard:08}/{name}{SEGMENT_SUFFIX}")
}

fn parse_history_name(name: &str) -> Option<Span> {
    let fields = name.strip_suffix(SEGMENT_SUFFIX)?.split('-').map(|field| field.parse().ok());
    let [first_index, last_index, first_cycle, last_cycle] =
        fields.collect::<Option<Vec<u64>>>()?.try_into().ok()?;
    let (first_cycle, last_cycle) = (Cycle(first_cycle), Cycle(last_cycle));
    (first_index <= last_index).then_some(Span { first_index, last_index, first_cycle, last_cycle })
}

/// Returns the segments of the log, oldest first. There are two only after an interrupted rotation.
pub fn list_log_paths(file_system: &dyn FileSystem) -> io::Result<Vec<String>> {
    let entries = file_system.list_directory(LOG_DIRECTORY)?;
    let segments = entries.iter().filter(|entry| entry.name.ends_with(SEGMENT_SUFFIX));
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
}

impl SegmentFile {
    pub fn describe(path: String, segment: &Segment) -> Self {
        Self { path, span: segment.compute_span(), length: segment.valid_length }
    }
}

#[derive(Default)]
pub struct Catalog {
    /// By first index. The last one is the log, if that has a file.
    pub segments: BTreeMap<u64, SegmentFile>,
    /// The first indexes of the segments whose checksums this process has yet to check.
    pub unchecked: BTreeSet<u64>,
    /// Oldest first.
    unlisted_shards: Vec<String>,
}

impl Catalog {
    pub fn insert_segment(&mut self, file: SegmentFile) {
        self.segments.insert(file.span.first_index, file);
    }

    pub fn is_listed(&self) -> bool {
        self.unlisted_shards.is_empty()
    }

    /// Returns the missing entries that have not expired, newest first.
    pub fn find_gaps(&self, expired_before: Cycle) -> Vec<HistoryGap> {
        let mut gaps = Vec::new();
        let mut after_index = 0;
        for SegmentFile { span, .. } in self.segments.values() {
            if span.first_index > after_index && span.first_cycle >= expired_before {
                gaps.push(HistoryGap { after_index, last_index: span.first_index });
            }
            after_index = after_index.max(span.last_index);
        }
        gaps.reverse();
        gaps
    }

    /// Returns the segment with the first saved picture at or after `cycle`.
    pub fn find_by_cycle(&self, cycle: Cycle) -> Option<&SegmentFile> {
        let candidates =
            self.segments.values().rev().filter(|file| file.span.last_cycle > Cycle(0));
        candidates.take_while(|file| file.span.last_cycle >= cycle).last()
    }

    /// Returns the segment with the first entry in `gap`.
    pub fn find_by_gap(&self, gap: HistoryGap) -> Option<&SegmentFile> {
        let candidates = self.segments.range(..gap.last_index).map(|(_, file)| file).rev();
        candidates
            .take_while(|file| file.span.last_index > gap.after_index)
            .filter(|file| file.span.last_index > file.span.first_index)
            .last()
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
        let shards = file_system.list_directory(HISTORY_DIRECTORY)?.into_iter();
        let shards = shards.filter(|entry| entry.name.parse::<u64>().is_ok());
        let unlisted_shards = shards.map(|entry| entry.name).collect();
        let catalog = Catalog { unlisted_shards, ..Catalog::default() };
        Ok(Self { file_system, catalog: Arc::new(Mutex::new(catalog)) })
    }

    pub fn lock_catalog(&self) -> MutexGuard<'_, Catalog> {
        self.catalog.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Lists the newest unlisted shard. Returns whether there was one.
    pub fn list_next_shard(&self) -> io::Result<bool> {
        let mut catalog = self.lock_catalog();
        let Some(shard) = catalog.unlisted_shards.last() else { return Ok(false) };
        let directory = format!("{HISTORY_DIRECTORY}/{shard}");
        // Of two files with one first index, which a backup can hold, the longer sorts last.
        for entry in self.file_system.list_directory(&directory)?.into_iter().rev() {
            if let Some(span) = parse_history_name(&entry.name)
                && !catalog.segments.contains_key(&span.first_index)
            {
                let path = format!("{directory}/{}", entry.name);
                catalog.insert_segment(SegmentFile { path, span, length: entry.length });
                catalog.unchecked.insert(span.first_index);
            }
        }
        catalog.unlisted_shards.pop();
        Ok(true)
    }

    pub fn list_all_shards(&self) -> io::Result<()> {
        while self.list_next_shard()? {}
        Ok(())
    }

    pub fn read_segment(&self, path: &str) -> Result<Segment, ArchiveError> {
        Segment::parse(path, &self.file_system.read_file(path)?)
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
            let error = match self.read_segment(&file.path) {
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
