//! Shares the history that two epochs have in common, by hard links between their directories.

use std::{collections::BTreeMap, sync::Arc};

use trackmesh_replication::Lineage;

use crate::{
    ArchiveError, FileSystem,
    catalog::{SegmentFile, format_history_path, list_history_files, list_log_paths},
    file_system::{Subdirectory, join_paths},
    layout::list_archive_directories,
    segment::{Segment, Span},
};

/// A segment of another archive, whose entries up to `last_index` are inherited.
pub struct InheritedSegment {
    directory: String,
    pub file: SegmentFile,
    last_index: u64,
}

impl InheritedSegment {
    /// Returns the inherited indexes, with the cycles of the whole segment.
    pub fn get_span(&self) -> Span {
        Span { last_index: self.last_index, ..self.file.span }
    }
}

/// Returns the readable segments of the log in `files`, each with its path.
fn read_logs(files: &dyn FileSystem) -> Result<Vec<(String, Segment)>, ArchiveError> {
    let read_log = |path: String| {
        let segment = Segment::parse(&path, &files.read_file(&path).ok()?).ok()?;
        Some((path, segment))
    };
    Ok(list_log_paths(files)?.into_iter().filter_map(read_log).collect())
}

/// Returns the segments of the archive in `directory` that have entries up to `last_index`.
pub fn list_segments_up_to(
    root: &Arc<dyn FileSystem>,
    directory: &str,
    last_index: u64,
) -> Result<Vec<InheritedSegment>, ArchiveError> {
    let files = Subdirectory::open(root, directory);
    let logs = read_logs(files.as_ref())?.into_iter();
    let logs = logs.map(|(path, segment)| SegmentFile::describe(path, &segment));
    let inherit = |file: SegmentFile| {
        let last_index = file.span.last_index.min(last_index);
        let directory = directory.to_owned();
        (file.span.first_index < last_index).then_some(InheritedSegment {
            directory,
            file,
            last_index,
        })
    };
    Ok(logs.chain(list_history_files(files.as_ref())?).filter_map(inherit).collect())
}

/// Returns the segments that the archives of `root` other than `own_directory` are proven to have in
/// common with the history before `log`, oldest first.
pub fn find_inherited_segments(
    root: &Arc<dyn FileSystem>,
    own_directory: &str,
    log: &Segment,
) -> Result<Vec<InheritedSegment>, ArchiveError> {
    let compute_lineage =
        |log: &Segment| Lineage::from_log(&log.checkpoint, log.get_committed_entries());
    let (lineage, mut segments) = (compute_lineage(log), Vec::new());
    for other in list_archive_directories(root)?.iter().filter(|it| it.path != own_directory) {
        let logs = read_logs(other.files.as_ref())?;
        let indexes = logs.iter().map(|(_, log)| lineage.find_shared_index(&compute_lineage(log)));
        let last_index = indexes.fold(0, u64::max).min(log.checkpoint.position.index);
        if last_index > 0 {
            segments.extend(list_segments_up_to(root, &other.path, last_index)?);
        }
    }
    segments.sort_by_key(|segment| segment.last_index);
    let longest: BTreeMap<u64, InheritedSegment> =
        segments.into_iter().map(|segment| (segment.file.span.first_index, segment)).collect();
    Ok(longest.into_values().collect())
}

/// Makes `segments` a part of the history in `directory`, and returns their files there. It links
/// the whole ones if the file system can, and omits a damaged one that it must copy.
pub fn share_segments(
    root: &Arc<dyn FileSystem>,
    directory: &str,
    segments: &[InheritedSegment],
) -> Result<Vec<SegmentFile>, ArchiveError> {
    let is_whole =
        |segment: &&InheritedSegment| segment.file.path == format_history_path(&segment.get_span());
    let (whole, mut copied): (Vec<_>, Vec<_>) = segments.iter().partition(is_whole);
    let get_paths = |segment: &&InheritedSegment| {
        [&segment.directory, directory].map(|parent| join_paths(parent, &segment.file.path))
    };
    let mut files = Vec::new();
    match root.link_files(&whole.iter().map(get_paths).collect::<Vec<_>>()) {
        Ok(()) => files.extend(whole.iter().map(|segment| segment.file.clone())),
        Err(_) => copied.extend(whole),
    }
    let destination = Subdirectory::open(root, directory);
    for InheritedSegment { directory, file, last_index } in copied {
        let bytes = root.read_file(&join_paths(directory, &file.path))?;
        let Ok(mut segment) = Segment::parse(&file.path, &bytes) else { continue };
        segment.committed_count =
            segment.committed_count.min((last_index - file.span.first_index) as usize);
        segment.entries.truncate(segment.committed_count);
        let (path, bytes) = (format_history_path(&segment.compute_span()), segment.encode_file());
        destination.write_file_atomically(&path, &bytes)?;
        files.push(SegmentFile {
            length: bytes.len() as u64,
            ..SegmentFile::describe(path, &segment)
        });
    }
    Ok(files)
}
