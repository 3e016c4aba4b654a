//! Verified copies of an archive. The source may belong to a running replica.

use std::{io, sync::Arc};

use trackmesh_types::Cycle;

use crate::{
    ArchiveError, FileSystem,
    catalog::{
        MARKER_PATH, SegmentFile, Store, contains_archive, format_history_path, format_log_path,
        list_log_paths,
    },
    segment::Segment,
};

/// A copy starts again if the running replica renames a file before it is read.
const COPY_ATTEMPT_COUNT: usize = 5;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CopySummary {
    pub copied_bytes: u64,
    pub newest_cycle: Option<Cycle>,
    /// Segments that failed their checksums. They were copied as they are.
    pub damaged_paths: Vec<String>,
}

/// Copies `source` into `backup`, which is empty or an earlier backup. Skips what that holds.
pub fn back_up_archive(
    source: Arc<dyn FileSystem>,
    backup: Arc<dyn FileSystem>,
) -> Result<CopySummary, ArchiveError> {
    if !contains_archive(source.as_ref())? {
        return Err(ArchiveError::NotFound);
    }
    backup.lock_for_writing()?;
    let mut summary = CopySummary::default();
    let mut attempt_count = 1;
    loop {
        match copy_files(&source, &backup, &mut summary) {
            Err(ArchiveError::Io(error))
                if error.kind() == io::ErrorKind::NotFound
                    && attempt_count < COPY_ATTEMPT_COUNT =>
            {
                attempt_count += 1;
            }
            result => return result.map(|()| summary),
        }
    }
}

/// Copies `backup` into `destination`, which must hold no archive.
pub fn restore_archive(
    backup: Arc<dyn FileSystem>,
    destination: Arc<dyn FileSystem>,
) -> Result<CopySummary, ArchiveError> {
    if contains_archive(destination.as_ref())? {
        return Err(ArchiveError::AlreadyExists);
    }
    back_up_archive(backup, destination)
}

/// Reads the log first and writes it last, so that the copy holds all history before its log.
fn copy_files(
    source: &Arc<dyn FileSystem>,
    destination: &Arc<dyn FileSystem>,
    summary: &mut CopySummary,
) -> Result<(), ArchiveError> {
    let mut logs = Vec::new();
    for path in list_log_paths(source.as_ref())? {
        let bytes = source.read_file(&path)?;
        logs.push((Segment::parse(&path, &bytes)?, bytes));
    }
    let log_span = logs.last().map(|(segment, _)| segment.compute_span()).unwrap_or_default();
    let [files, existing] = [source, destination].map(list_history);
    let (files, existing) = (files?, existing?);
    let old_log_paths = list_log_paths(destination.as_ref())?;
    for path in &old_log_paths {
        let span = Segment::parse(path, &destination.read_file(path)?)?.compute_span();
        let is_behind = span.last_index <= log_span.last_index;
        if !is_behind || files.first().is_some_and(|file| is_foreign(file, &existing)) {
            return Err(ArchiveError::ForeignBackup);
        }
    }
    for file in files.iter().filter(|file| file.span.first_index < log_span.first_index) {
        let index = existing.binary_search_by_key(&file.span.first_index, |f| f.span.first_index);
        if index.is_ok_and(|index| existing[index].span.last_index >= file.span.last_index) {
            continue;
        }
        let bytes = source.read_file(&file.path)?;
        let span = Segment::parse(&file.path, &bytes).map(|segment| segment.compute_span());
        if !span.is_ok_and(|span| span.last_index >= file.span.last_index) {
            summary.damaged_paths.push(file.path.clone());
        }
        destination.write_file_atomically(&format_history_path(&file.span), &bytes)?;
        summary.copied_bytes += bytes.len() as u64;
    }
    let mut log_paths = Vec::new();
    for (segment, bytes) in &logs {
        let path = format_log_path(segment.checkpoint.position.index);
        destination.write_file_atomically(&path, &bytes[..segment.valid_length as usize])?;
        summary.copied_bytes += segment.valid_length;
        log_paths.push(path);
    }
    // An earlier log is superseded once the history holds the segment that it grew into.
    let is_sealed = |path: &&String| {
        files.iter().any(|file| format_log_path(file.span.first_index) == **path)
            && !log_paths.contains(path)
    };
    for path in old_log_paths.iter().filter(is_sealed) {
        destination.remove_file(path)?;
    }
    destination.write_file_atomically(MARKER_PATH, &[])?;
    summary.newest_cycle = Some(log_span.last_cycle).filter(|cycle| cycle.0 > 0);
    Ok(())
}

/// Returns whether `existing` holds another cycle than `file` at the first index of `file`.
fn is_foreign(file: &SegmentFile, existing: &[SegmentFile]) -> bool {
    existing.iter().any(|other| {
        other.span.first_index == file.span.first_index
            && other.span.first_cycle != file.span.first_cycle
    })
}

fn list_history(file_system: &Arc<dyn FileSystem>) -> io::Result<Vec<SegmentFile>> {
    let store = Store::open(Arc::clone(file_system))?;
    store.list_all_shards()?;
    let catalog = store.lock_catalog();
    Ok(catalog.segments.values().cloned().collect())
}
