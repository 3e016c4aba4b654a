//! Verified copies of an archive. The source may belong to a running replica.

use std::{cmp::Reverse, collections::BTreeSet, io, ops::RangeInclusive, sync::Arc};

use trackmesh_replication::{Entry, Lineage};
use trackmesh_types::Cycle;

use crate::{
    ArchiveError, FileSystem,
    catalog::{
        Catalog, DAMAGED_SUFFIX, LOG_DIRECTORY, MARKER_PATH, SegmentFile, contains_archive,
        format_history_path, format_log_path, list_history_files, list_log_paths,
        read_unreadable_logs,
    },
    markers::{
        RESTORING_PATH, begin_restore, finish_restore, has_marker, refuse_interrupted_restore,
    },
    retention::read_pending_retention,
    segment::{Segment, Span, contains_commit_mark, is_unfinished_record},
};

/// A backup starts again if the running replica renames a file before it is read.
const COPY_ATTEMPT_COUNT: usize = 5;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CopySummary {
    pub copied_bytes: u64,
    pub newest_cycle: Option<Cycle>,
    /// The files of the source that are damaged, unreadable or absent. What is valid was copied.
    pub damaged_paths: BTreeSet<String>,
    /// The damaged files of the destination that the source could not replace.
    pub unrepaired_paths: Vec<String>,
    /// The cycles in the gaps of the destination that have not expired. A gap before its oldest
    /// segment begins at cycle 1.
    pub missing_cycles: Vec<RangeInclusive<Cycle>>,
    /// No replica starts on the destination until the restore has been repeated.
    pub is_restore_pending: bool,
}

impl CopySummary {
    /// An archive without a saved cycle, as after a lost disk, cannot tell which cycles it lacks.
    pub fn is_complete(&self) -> bool {
        self.newest_cycle.is_some()
            && self.damaged_paths.is_empty()
            && self.unrepaired_paths.is_empty()
            && self.missing_cycles.is_empty()
    }
}

/// Copies `source` into `backup`, which is empty or an earlier backup. Skips what is intact there.
pub fn back_up_archive(
    source: Arc<dyn FileSystem>,
    backup: Arc<dyn FileSystem>,
) -> Result<CopySummary, ArchiveError> {
    require_archive(source.as_ref())?;
    backup.lock_for_writing()?;
    Ok(copy_archive(source.as_ref(), backup.as_ref(), ReadMode::Live)?.0)
}

/// Copies `backup` into `destination`, which holds no archive, or an unfinished restore.
pub fn restore_archive(
    backup: Arc<dyn FileSystem>,
    destination: Arc<dyn FileSystem>,
) -> Result<CopySummary, ArchiveError> {
    let destination = destination.as_ref();
    require_archive(backup.as_ref())?;
    if contains_archive(destination)? && !has_marker(destination, RESTORING_PATH)? {
        return Err(ArchiveError::AlreadyExists);
    }
    destination.lock_for_writing()?;
    begin_restore(destination)?;
    let (mut summary, last_index) = copy_restored_archive(backup.as_ref(), destination)?;
    record_restore_result(destination, &mut summary, last_index)?;
    if !summary.is_restore_pending {
        finish_restore(destination, last_index)?;
    }
    Ok(summary)
}

/// Also returns the last index of the copied log. `destination` has the marker of an unfinished restore.
pub(crate) fn copy_restored_archive(
    backup: &dyn FileSystem,
    destination: &dyn FileSystem,
) -> Result<(CopySummary, u64), ArchiveError> {
    copy_archive(backup, destination, ReadMode::Restore)
}

/// Sets `summary.is_restore_pending`. An absent file can be lost, or on a disk that is not mounted. So
/// an incomplete restore may finish only when it is repeated with the same result.
pub(crate) fn record_restore_result(
    destination: &dyn FileSystem,
    summary: &mut CopySummary,
    last_index: u64,
) -> Result<(), ArchiveError> {
    let CopySummary { damaged_paths, missing_cycles, .. } = &*summary;
    let report = format!("{last_index} {damaged_paths:?} {missing_cycles:?}\n").into_bytes();
    summary.is_restore_pending = !summary.is_complete()
        && destination.read_file(RESTORING_PATH).unwrap_or_default() != report;
    if summary.is_restore_pending {
        destination.write_file_atomically(RESTORING_PATH, &report)?;
    }
    Ok(())
}

/// Like `back_up_archive`, for an epoch that no longer grows. `backup` can have more of it.
pub(crate) fn back_up_inactive_archive(
    source: &dyn FileSystem,
    backup: &dyn FileSystem,
) -> Result<CopySummary, ArchiveError> {
    Ok(copy_archive(source, backup, ReadMode::Inactive)?.0)
}

/// Returns the damaged files of `backup` whose entries no other file there holds.
pub(crate) fn verify_backup(backup: &dyn FileSystem) -> Result<Vec<String>, ArchiveError> {
    let destination = Destination::verify_files(backup)?;
    let damaged =
        destination.damaged_history.iter().filter(|it| !destination.contains_span(it.span));
    Ok(damaged.map(|file| &file.path).chain(&destination.found.damaged_paths).cloned().collect())
}

/// Returns whether `backup` holds an entry that contradicts `source`, an archive of the same epoch.
pub(crate) fn is_backup_conflicting(
    source: &dyn FileSystem,
    backup: &dyn FileSystem,
) -> Result<bool, ArchiveError> {
    let backup = Source::read_files(backup, ReadMode::Destination)?;
    Source::read_files(source, ReadMode::Inactive)?.conflicts_with(&backup)
}

/// Returns the segment that reaches furthest, which can be empty, and a damaged file of the log.
pub(crate) fn read_newest_log(
    file_system: &dyn FileSystem,
) -> Result<(Segment, Option<String>), ArchiveError> {
    let Source { mut logs, damaged_paths, .. } = Source::read_files(file_system, ReadMode::Live)?;
    let log_paths = list_log_paths(file_system)?;
    let damaged_path = damaged_paths.into_iter().find(|path| log_paths.contains(path));
    Ok((logs.pop().map(|log| log.segment).unwrap_or_default(), damaged_path))
}

fn require_archive(file_system: &dyn FileSystem) -> Result<(), ArchiveError> {
    refuse_interrupted_restore(file_system)?;
    contains_archive(file_system)?.then_some(()).ok_or(ArchiveError::NotFound)
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ReadMode {
    /// The source of a backup. A write may be running.
    Live,
    /// The source of a backup, of an epoch that the station does not pin. Its last write can be torn.
    Inactive,
    /// The source of a restore. A read error fails it, since a finished restore cannot be repeated.
    Restore,
    Destination,
}

/// Also returns the last index of the copied log.
fn copy_archive(
    source: &dyn FileSystem,
    destination: &dyn FileSystem,
    read_mode: ReadMode,
) -> Result<(CopySummary, u64), ArchiveError> {
    let mut destination = Destination::verify_files(destination)?;
    let mut attempt_count = 1;
    let mut required_index = None;
    let mut attempt_copy = || {
        let files = Source::read_files(source, read_mode)?;
        require_archive(source)?;
        // Rotation and retention never shorten the committed log.
        let committed_index = files.logs.last().map(|log| log.span.last_index);
        if committed_index < required_index {
            return Err(ArchiveError::SourceChanged);
        }
        required_index = committed_index;
        let last_index = destination.copy_files(&files)?;
        destination.require_verified_files()?;
        // A finished restore cannot be repeated, so it omits only files that are still absent.
        if read_mode == ReadMode::Restore
            && (last_index == 0 || !destination.summary.is_complete())
            && Source::read_files(source, read_mode)?.collect_paths() != files.collect_paths()
        {
            return Err(ArchiveError::SourceChanged);
        }
        Ok(last_index)
    };
    loop {
        match attempt_copy() {
            Err(ArchiveError::Io(error))
                if error.kind() == io::ErrorKind::NotFound
                    && read_mode != ReadMode::Restore
                    && attempt_count < COPY_ATTEMPT_COUNT =>
            {
                attempt_count += 1;
            }
            result => return result.map(|last_index| (destination.summary, last_index)),
        }
    }
}

struct LoadedFile {
    path: String,
    bytes: Vec<u8>,
    segment: Segment,
    span: Span,
}

impl LoadedFile {
    /// Returns `None` if the checkpoint is damaged, or on a read error that `read_mode` tolerates.
    fn read_file(
        file_system: &dyn FileSystem,
        path: &str,
        read_mode: ReadMode,
    ) -> Result<Option<Self>, ArchiveError> {
        use io::ErrorKind::{NotFound, PermissionDenied};
        let bytes = match file_system.read_file(path) {
            Err(error) if !matches!(error.kind(), NotFound | PermissionDenied) => {
                return match read_mode {
                    ReadMode::Restore => {
                        Err(ArchiveError::UnreadableBackup { path: path.to_owned(), error })
                    }
                    _ => Ok(None),
                };
            }
            result => result?,
        };
        let segment = match Segment::parse(path, &bytes) {
            Err(ArchiveError::Damaged { .. }) => return Ok(None),
            result => result?,
        };
        Ok(Some(Self { path: path.to_owned(), bytes, span: segment.compute_span(), segment }))
    }

    /// Returns the valid prefix and the rest.
    fn split_bytes(&self) -> (&[u8], &[u8]) {
        self.bytes.split_at(self.segment.valid_length as usize)
    }

    /// An entry without a commit mark can be a saved cycle, so it counts too.
    fn compute_progress(&self) -> impl Ord + use<> {
        (self.span.last_index, self.segment.get_last_position())
    }
}

/// Adds `file` to `catalog`, unless a longer one has the same first index.
fn insert_if_longer(catalog: &mut Catalog, file: SegmentFile) {
    let present = catalog.segments.get(&file.span.first_index);
    if present.is_none_or(|present| present.span.last_index < file.span.last_index) {
        catalog.insert_segment(file);
    }
}

struct Source<'a> {
    file_system: &'a dyn FileSystem,
    read_mode: ReadMode,
    /// The last one reaches furthest, and becomes the log of the copy.
    logs: Vec<LoadedFile>,
    /// By first index, and the longest first.
    history: Vec<SegmentFile>,
    damaged_paths: BTreeSet<String>,
}

impl<'a> Source<'a> {
    /// Reads the log before it lists the history, so that no segment is sealed unseen.
    fn read_files(
        file_system: &'a dyn FileSystem,
        read_mode: ReadMode,
    ) -> Result<Self, ArchiveError> {
        let (mut logs, mut damaged_paths) =
            read_logs(file_system, list_log_paths(file_system)?, read_mode)?;
        let mut history = list_history_files(file_system)?;
        history.sort_by_key(|file| (file.span.first_index, Reverse(file.span.last_index)));
        if let Some(last) = history.iter().max_by_key(|file| file.span.last_index)
            && logs.last().is_none_or(|log| log.span.last_index < last.span.last_index)
        {
            damaged_paths.extend(logs.is_empty().then(|| LOG_DIRECTORY.to_owned()));
            logs.extend(LoadedFile::read_file(file_system, &last.path, read_mode)?);
            logs.sort_by_key(LoadedFile::compute_progress);
        }
        let last_index = logs.last().map_or(0, |log| log.segment.get_last_position().index);
        read_unreadable_logs(file_system, last_index, |path| {
            let (kept_logs, damaged_kept_paths) =
                read_logs(file_system, vec![path.to_owned()], read_mode)?;
            let last_index = kept_logs.last().map(|log| log.segment.get_last_position().index);
            damaged_paths.extend(damaged_kept_paths);
            logs.extend(kept_logs);
            Ok(last_index)
        })?;
        logs.sort_by_key(LoadedFile::compute_progress);
        Ok(Self { file_system, read_mode, logs, history, damaged_paths })
    }

    fn collect_paths(&self) -> BTreeSet<&String> {
        let log_paths = self.logs.iter().map(|log| &log.path);
        log_paths.chain(self.history.iter().map(|file| &file.path)).collect()
    }

    fn read_entry(&self, index: u64) -> Result<Option<Entry>, ArchiveError> {
        let has_entry = |span: Span| span.first_index < index && index <= span.last_index;
        let file = self.history.iter().find(|file| has_entry(file.span));
        let loaded =
            file.map(|file| LoadedFile::read_file(self.file_system, &file.path, self.read_mode));
        let loaded = loaded.transpose()?.flatten();
        let mut entries =
            self.logs.iter().chain(&loaded).flat_map(|it| it.segment.get_committed_entries());
        Ok(entries.find(|entry| entry.position.index == index).cloned())
    }

    /// Returns whether `earlier` holds an entry that contradicts this archive.
    fn conflicts_with(&self, earlier: &Self) -> Result<bool, ArchiveError> {
        let (Some(log), Some(earlier_log)) = (self.logs.last(), earlier.logs.last()) else {
            return Ok(false);
        };
        // The destination can hold segments of a fork before its log, from an earlier version.
        let get_end = |file: &SegmentFile| (file.span.last_index, file.span.last_cycle);
        let ends: BTreeSet<_> = self.history.iter().map(get_end).collect();
        let is_forked = |(index, cycle)| {
            !ends.contains(&(index, cycle))
                && ends.range((index, Cycle(0))..=(index, Cycle(u64::MAX))).next().is_some()
        };
        if earlier.history.iter().map(get_end).any(is_forked) {
            return Ok(true);
        }
        // Only a picture identifies a history.
        for index in (1..=log.span.last_index.min(earlier_log.span.last_index)).rev() {
            let (Some(entry), Some(other)) = (self.read_entry(index)?, earlier.read_entry(index)?)
            else {
                break;
            };
            if entry != other || entry.get_picture().is_some() {
                return Ok(entry != other);
            }
        }
        let [lineage, earlier_lineage] =
            [log, earlier_log].map(|LoadedFile { segment, .. }| {
                Lineage::from_log(&segment.checkpoint, segment.get_committed_entries())
            });
        Ok(lineage.conflicts_with(&earlier_lineage))
    }

    /// Reads the log again, because the replica may have logged an expiry and deleted since.
    fn read_expiry(&self) -> Result<Cycle, ArchiveError> {
        let (logs, _) =
            read_logs(self.file_system, list_log_paths(self.file_system)?, self.read_mode)?;
        let logged = self.logs.iter().chain(&logs).map(|log| log.segment.compute_expiry());
        let pending = read_pending_retention(self.file_system)?;
        Ok(logged.chain(pending.map(|pending| pending.expired_before)).max().unwrap_or_default())
    }
}

/// Returns the log segments, the one that reaches furthest last, and the paths of the damaged ones.
fn read_logs(
    file_system: &dyn FileSystem,
    paths: Vec<String>,
    read_mode: ReadMode,
) -> Result<(Vec<LoadedFile>, BTreeSet<String>), ArchiveError> {
    let (mut logs, mut damaged_paths) = (Vec::new(), BTreeSet::new());
    for path in paths {
        let log = LoadedFile::read_file(file_system, &path, read_mode)?;
        let tail = log.as_ref().map(|log| log.split_bytes().1);
        if !tail.is_some_and(|tail| match read_mode {
            ReadMode::Live => is_unfinished_record(tail),
            ReadMode::Inactive => !contains_commit_mark(tail),
            ReadMode::Restore | ReadMode::Destination => tail.is_empty(),
        }) {
            damaged_paths.insert(path);
        }
        logs.extend(log);
    }
    logs.sort_by_key(LoadedFile::compute_progress);
    Ok((logs, damaged_paths))
}

struct Destination<'a> {
    /// The files before the copy.
    found: Source<'a>,
    /// What the sealed segments are known to hold.
    verified: Catalog,
    damaged_history: Vec<SegmentFile>,
    summary: CopySummary,
}

impl<'a> Destination<'a> {
    fn verify_files(file_system: &'a dyn FileSystem) -> Result<Self, ArchiveError> {
        let found = Source::read_files(file_system, ReadMode::Destination)?;
        let (mut verified, mut damaged_history) = (Catalog::default(), Vec::new());
        for file in &found.history {
            match LoadedFile::read_file(file_system, &file.path, found.read_mode)? {
                Some(loaded) if loaded.span.contains(file.span) => {
                    insert_if_longer(&mut verified, file.clone());
                }
                _ => damaged_history.push(file.clone()),
            }
        }
        Ok(Self { found, verified, damaged_history, summary: CopySummary::default() })
    }

    /// Fails if a file has been removed since it was verified.
    fn require_verified_files(&self) -> Result<(), ArchiveError> {
        let mut paths = BTreeSet::from_iter(list_log_paths(self.found.file_system)?);
        paths.extend(list_history_files(self.found.file_system)?.into_iter().map(|file| file.path));
        match self.verified.segments.values().find(|file| !paths.contains(&file.path)) {
            Some(file) => Err(ArchiveError::DestinationChanged { path: file.path.clone() }),
            None => Ok(()),
        }
    }

    fn contains_span(&self, span: Span) -> bool {
        self.verified.contains_entries(span.first_index, span.last_index)
    }

    /// Writes the log last, so that the copy holds all history before it. Returns its last index.
    fn copy_files(&mut self, source: &Source) -> Result<u64, ArchiveError> {
        let [progress, found_progress] =
            [source, &self.found].map(|it| it.logs.last().map(LoadedFile::compute_progress));
        let is_behind = progress < found_progress;
        let may_be_behind =
            source.read_mode == ReadMode::Inactive || !source.damaged_paths.is_empty();
        if (is_behind && !may_be_behind) || source.conflicts_with(&self.found)? {
            return Err(ArchiveError::ForeignBackup);
        }
        self.summary.damaged_paths.clone_from(&source.damaged_paths);
        let expired_before = source.read_expiry()?;
        for file in &source.history {
            self.copy_segment(source, file, expired_before)?;
        }
        let expired_before = source.read_expiry()?;
        let mut logs = std::mem::take(&mut self.found.logs);
        logs.retain(|log| log.path.starts_with(LOG_DIRECTORY));
        let newest = if is_behind { logs.last() } else { source.logs.last() };
        if let Some(newest) = newest {
            let others = logs.iter().chain(&source.logs);
            others
                .filter(|log| !newest.span.contains(log.span))
                .try_for_each(|log| self.write_history(log))?;
            self.replace_log(newest, &logs)?;
        }
        self.remove_repaired_files()?;
        self.found.file_system.write_file_atomically(MARKER_PATH, &[])?;
        self.summary.missing_cycles = self.verified.find_missing_cycles(expired_before);
        self.summary.newest_cycle = newest.map(|log| log.span.last_cycle).filter(|it| it.0 > 0);
        Ok(newest.map_or(0, |log| log.segment.get_last_position().index))
    }

    fn copy_segment(
        &mut self,
        source: &Source,
        file: &SegmentFile,
        expired_before: Cycle,
    ) -> Result<(), ArchiveError> {
        if self.contains_span(file.span) {
            return Ok(());
        }
        let loaded = match LoadedFile::read_file(source.file_system, &file.path, source.read_mode) {
            // Retention deletes in the order of the copy, and can stay ahead of it for hours.
            Err(ArchiveError::Io(error))
                if error.kind() == io::ErrorKind::NotFound
                    && file.span.last_cycle < expired_before =>
            {
                return Ok(());
            }
            result => result?,
        };
        let is_intact = loaded.as_ref().is_some_and(|loaded| loaded.span.contains(file.span));
        self.summary.damaged_paths.extend((!is_intact).then(|| file.path.clone()));
        let Some(loaded) = loaded else { return Ok(()) };
        if !is_intact {
            self.write_file(&format!("{}{DAMAGED_SUFFIX}", file.path), &loaded.bytes)?;
        }
        self.write_history(&loaded)
    }

    /// Writes the valid prefix of `file` as a sealed segment, unless its entries are present.
    fn write_history(&mut self, file: &LoadedFile) -> Result<(), ArchiveError> {
        if !self.contains_span(file.span) {
            let path = format_history_path(&file.span);
            self.write_file(&path, file.split_bytes().0)?;
            self.damaged_history.retain(|damaged| damaged.path != path);
            insert_if_longer(&mut self.verified, SegmentFile::describe(path, &file.segment));
        }
        Ok(())
    }

    /// The committed entries of `old_logs` are in `log` or in the history.
    fn replace_log(
        &mut self,
        log: &LoadedFile,
        old_logs: &[LoadedFile],
    ) -> Result<(), ArchiveError> {
        let (file_system, path) = (self.found.file_system, format_log_path(log.span.first_index));
        for damaged in self.found.damaged_paths.iter().filter(|path| *path != LOG_DIRECTORY) {
            file_system.rename_file(damaged, &format!("{damaged}{DAMAGED_SUFFIX}"))?;
        }
        self.write_file(&path, log.split_bytes().0)?;
        for old in old_logs {
            if old.path != path && !self.found.damaged_paths.contains(&old.path) {
                file_system.remove_file(&old.path)?;
            }
        }
        insert_if_longer(&mut self.verified, SegmentFile::describe(path, &log.segment));
        Ok(())
    }

    fn remove_repaired_files(&mut self) -> io::Result<()> {
        for file in std::mem::take(&mut self.damaged_history) {
            if self.contains_span(file.span) {
                self.found.file_system.remove_file(&file.path)?;
            } else {
                self.summary.unrepaired_paths.push(file.path);
            }
        }
        Ok(())
    }

    fn write_file(&mut self, path: &str, bytes: &[u8]) -> Result<(), ArchiveError> {
        self.found.file_system.write_file_atomically(path, bytes)?;
        self.summary.copied_bytes += bytes.len() as u64;
        let is_stored = match self.found.file_system.read_file(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Err(ArchiveError::DestinationChanged { path: path.to_owned() });
            }
            result => result? == bytes,
        };
        is_stored.then_some(()).ok_or_else(|| ArchiveError::Damaged { path: path.to_owned() })
    }
}
