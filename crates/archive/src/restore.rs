//! The restore of all epochs of a backup. No replica starts on the station until it is finished.

use std::sync::Arc;

use trackmesh_replication::StorageOrigin;
use trackmesh_types::{Cycle, EpochId};

use crate::{
    ArchiveError, ArchiveReader, CopySummary, FileSystem,
    backup::{copy_restored_archive, read_newest_log, record_restore_result},
    catalog::contains_archive,
    epoch_backup::{format_copy_directory, inherit_history},
    file_system::Subdirectory,
    layout::{ArchiveDirectory, list_archive_directories, list_unfinished_directories},
    markers::{
        RESTORING_PATH, begin_restore, finish_restore, has_marker, read_origin,
        refuse_interrupted_restore,
    },
};

/// Call `record_result` after any further copies, and then `finish_restore` unless it is pending.
pub struct Restore {
    /// Its newest cycle is that of the main epoch.
    pub summary: CopySummary,
    /// The main epoch, which the replica is expected to run.
    epoch: EpochId,
    epoch_count: usize,
    main: UnfinishedCopy,
    /// The other epochs that a repetition must copy again.
    incomplete: Vec<UnfinishedCopy>,
    newest_logged_cycle: Option<Cycle>,
}

struct UnfinishedCopy {
    files: Arc<dyn FileSystem>,
    last_index: u64,
}

impl Restore {
    /// Copies every epoch of `backup` that `station` lacks. The main epoch is `pinned`, or without
    /// that in the backup, the one with the newest cycle.
    pub fn copy_epochs(
        backup: &Arc<dyn FileSystem>,
        station: &Arc<dyn FileSystem>,
        pinned: Option<EpochId>,
    ) -> Result<Self, ArchiveError> {
        let read_cycle = |source: &ArchiveDirectory| {
            read_newest_log(source.files.as_ref())
                .ok()
                .map(|(log, _)| log.compute_span().last_cycle)
        };
        let mut sources = list_archive_directories(backup)?;
        if sources.len() > 1 {
            sources.sort_by_cached_key(|it| {
                (it.epoch.is_some() && it.epoch == pinned, it.epoch.is_some(), read_cycle(it))
            });
        }
        let Some(main @ ArchiveDirectory { epoch: Some(epoch), .. }) = sources.pop() else {
            refuse_interrupted_restore(backup.as_ref())?;
            return Err(ArchiveError::NotFound);
        };
        let destination = Subdirectory::open(station, &main.path);
        refuse_used_archive(station, destination.as_ref(), pinned)?;
        station.lock_for_writing()?;
        begin_restore(destination.as_ref())?;
        let (mut summary, mut incomplete) = (CopySummary::default(), Vec::new());
        let mut paths = vec![main.path.clone()];
        for source in &sources {
            let path = format_copy_directory(source)?;
            let files = Subdirectory::open(station, &path);
            if contains_archive(files.as_ref())? && !has_marker(files.as_ref(), RESTORING_PATH)? {
                continue;
            }
            begin_restore(files.as_ref())?;
            inherit_history(source.files.as_ref(), station, &path)?;
            let (mut copy, last_index) =
                copy_restored_archive(source.files.as_ref(), files.as_ref())?;
            // A station does not refill an epoch that it has left, so the gaps of that are no error.
            if source.epoch.is_none() || read_cycle(source) <= read_cycle(&main) {
                copy.missing_cycles.clear();
            }
            match copy.damaged_paths.is_empty() && copy.missing_cycles.is_empty() {
                true => finish_restore(files.as_ref(), last_index)?,
                false => incomplete.push(UnfinishedCopy { files, last_index }),
            }
            summary.missing_cycles.append(&mut copy.missing_cycles);
            summary.add_copy(copy, &source.path, &path);
            paths.push(path);
        }
        // An earlier run has begun to copy these from a backup that had them.
        for other in list_unfinished_directories(station)? {
            if !paths.contains(&other.path) {
                let last_index = read_newest_log(other.files.as_ref())?.0.get_last_position().index;
                incomplete.push(UnfinishedCopy { files: other.files, last_index });
                summary.damaged_paths.insert(other.path);
            }
        }
        inherit_history(main.files.as_ref(), station, &main.path)?;
        let (mut copy, last_index) =
            copy_restored_archive(main.files.as_ref(), destination.as_ref())?;
        summary.newest_cycle = copy.newest_cycle;
        summary.missing_cycles.append(&mut copy.missing_cycles);
        summary.add_copy(copy, &main.path, &main.path);
        let (log, _) = read_newest_log(destination.as_ref())?;
        let logged = log.entries.iter().rev().find_map(|entry| Some(entry.get_picture()?.cycle));
        Ok(Self {
            newest_logged_cycle: logged.max(summary.newest_cycle),
            summary,
            epoch,
            epoch_count: sources.iter().filter(|it| it.epoch.is_some()).count() + 1,
            main: UnfinishedCopy { files: destination, last_index },
            incomplete,
        })
    }

    /// Returns the main epoch.
    pub fn get_epoch(&self) -> EpochId {
        self.epoch
    }

    /// Returns the number of epochs in the backup that a replica can run.
    pub fn get_epoch_count(&self) -> usize {
        self.epoch_count
    }

    /// Returns the last cycle of the main epoch, whether or not its commit is marked.
    pub fn get_newest_logged_cycle(&self) -> Option<Cycle> {
        self.newest_logged_cycle
    }

    pub fn open_reader(&self) -> Result<ArchiveReader, ArchiveError> {
        ArchiveReader::open(self.main.files.clone())
    }

    /// Sets `summary.is_restore_pending`.
    pub fn record_result(&mut self) -> Result<(), ArchiveError> {
        record_restore_result(self.main.files.as_ref(), &mut self.summary, self.main.last_index)
    }

    /// Lets the replica start.
    pub fn finish_restore(&self) -> Result<(), ArchiveError> {
        for copy in self.incomplete.iter().chain([&self.main]) {
            finish_restore(copy.files.as_ref(), copy.last_index)?;
        }
        Ok(())
    }
}

/// Fails if `destination`, or the epoch that `station` would run without a pin, holds an archive that
/// no unfinished restore has written.
fn refuse_used_archive(
    station: &Arc<dyn FileSystem>,
    destination: &dyn FileSystem,
    pinned: Option<EpochId>,
) -> Result<(), ArchiveError> {
    let is_repeated = !list_unfinished_directories(station)?.is_empty();
    for files in [destination].into_iter().chain(pinned.is_none().then_some(station.as_ref())) {
        if !contains_archive(files)? || has_marker(files, RESTORING_PATH)? {
            continue;
        }
        let last_index = read_newest_log(files)?.0.get_last_position().index;
        if !is_repeated || read_origin(files, last_index)? != StorageOrigin::Restored {
            return Err(ArchiveError::AlreadyExists);
        }
    }
    Ok(())
}

/// Runs a whole `Restore`.
pub fn restore_epochs(
    backup: &Arc<dyn FileSystem>,
    station: &Arc<dyn FileSystem>,
    pinned: EpochId,
) -> Result<CopySummary, ArchiveError> {
    let mut restore = Restore::copy_epochs(backup, station, Some(pinned))?;
    restore.record_result()?;
    if !restore.summary.is_restore_pending {
        restore.finish_restore()?;
    }
    Ok(restore.summary)
}
