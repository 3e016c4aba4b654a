//! Backups and restores of all epochs of a station.

use std::sync::Arc;

use trackmesh_types::EpochId;

use crate::{
    ArchiveError, CopySummary, FileSystem,
    backup::{
        back_up_archive, back_up_inactive_archive, read_newest_log, restore_archive,
        restore_inactive_archive,
    },
    catalog::{contains_archive, list_history_files},
    epochs::identify_epoch,
    file_system::{Subdirectory, join_paths},
    inheritance::{find_inherited_segments, share_segments},
    layout::{
        ABANDONED_DIRECTORY, ArchiveDirectory, format_epoch_directory, list_archive_directories,
        open_epoch_directory,
    },
    markers::{RESTORING_PATH, has_marker, refuse_interrupted_restore},
};

/// Each station numbers its abandoned archives from 1, so a copy is named by its epoch.
fn format_copy_directory(source: &ArchiveDirectory) -> Result<String, ArchiveError> {
    Ok(match source.epoch {
        Some(_) => source.path.clone(),
        None => format!("{ABANDONED_DIRECTORY}/{}", identify_epoch(source)?),
    })
}

/// Gives the first copy of `source` in `directory` the history that `root` has under other epochs.
fn inherit_history(
    source: &dyn FileSystem,
    root: &Arc<dyn FileSystem>,
    directory: &str,
) -> Result<(), ArchiveError> {
    if list_history_files(Subdirectory::open(root, directory).as_ref())?.is_empty()
        && list_archive_directories(root)?.iter().any(|other| other.path != directory)
    {
        let segments = find_inherited_segments(root, directory, &read_newest_log(source)?.0)?;
        share_segments(root, directory, &segments)?;
    }
    Ok(())
}

impl CopySummary {
    /// Adds the bytes and the damage of a copy from `source` to `destination`.
    fn add_copy(&mut self, other: Self, source: &str, destination: &str) {
        self.copied_bytes += other.copied_bytes;
        self.damaged_paths.extend(other.damaged_paths.iter().map(|path| join_paths(source, path)));
        let unrepaired = other.unrepaired_paths.iter();
        self.unrepaired_paths.extend(unrepaired.map(|path| join_paths(destination, path)));
    }

    fn prefix_paths(self, directory: &str) -> Self {
        let Self { newest_cycle, is_restore_pending, .. } = self;
        let missing_cycles = self.missing_cycles.clone();
        let mut summary =
            Self { newest_cycle, missing_cycles, is_restore_pending, ..Self::default() };
        summary.add_copy(self, directory, directory);
        summary
    }
}

/// Copies every epoch of `station` into `backup`. The cycles of the summary are those of `pinned`:
/// the station does not refill the others, so their gaps are no error.
pub fn back_up_epochs(
    station: &Arc<dyn FileSystem>,
    backup: &Arc<dyn FileSystem>,
    pinned: EpochId,
) -> Result<CopySummary, ArchiveError> {
    refuse_interrupted_restore(open_epoch_directory(station, pinned).as_ref())?;
    let mut directories = list_archive_directories(station)?;
    if directories.is_empty() {
        return Err(ArchiveError::NotFound);
    }
    backup.lock_for_writing()?;
    directories.sort_by_key(|directory| directory.epoch != Some(pinned));
    let mut summary = CopySummary::default();
    for source in directories {
        let directory = format_copy_directory(&source)?;
        inherit_history(source.files.as_ref(), backup, &directory)?;
        let destination = Subdirectory::open(backup, &directory);
        if source.epoch == Some(pinned) {
            summary = back_up_archive(source.files, destination)?.prefix_paths(&directory);
        } else {
            let copy = back_up_inactive_archive(source.files.as_ref(), destination.as_ref())?;
            summary.add_copy(copy, &source.path, &directory);
        }
    }
    Ok(summary)
}

/// Copies every epoch of `backup` that `station` lacks. The cycles of the summary are those of
/// `pinned`, or if the backup lacks that, of the epoch with the newest cycle.
pub fn restore_epochs(
    backup: &Arc<dyn FileSystem>,
    station: &Arc<dyn FileSystem>,
    pinned: EpochId,
) -> Result<CopySummary, ArchiveError> {
    let mut directories = list_archive_directories(backup)?;
    if directories.len() > 1 {
        directories.sort_by_cached_key(|ArchiveDirectory { epoch, files, .. }| {
            let newest_cycle =
                read_newest_log(files.as_ref()).map(|(log, _)| log.compute_span().last_cycle);
            (*epoch == Some(pinned), epoch.is_some(), newest_cycle.ok())
        });
    }
    let Some(main) = directories.pop() else {
        refuse_interrupted_restore(backup.as_ref())?;
        return Err(ArchiveError::NotFound);
    };
    let epoch = main.epoch.ok_or(ArchiveError::NotFound)?;
    let destination = open_epoch_directory(station, epoch);
    let is_unfinished = |files: &dyn FileSystem| has_marker(files, RESTORING_PATH);
    if !directories.is_empty() && !is_unfinished(destination.as_ref())? {
        if contains_archive(destination.as_ref())? {
            return Err(ArchiveError::AlreadyExists);
        }
        station.lock_for_writing()?;
        destination.write_file_atomically(RESTORING_PATH, &[])?;
    }
    let mut copies = Vec::new();
    for source in &directories {
        let directory = format_copy_directory(source)?;
        let files = Subdirectory::open(station, &directory);
        if !contains_archive(files.as_ref())? || is_unfinished(files.as_ref())? {
            station.lock_for_writing()?;
            files.write_file_atomically(RESTORING_PATH, &[])?;
            inherit_history(source.files.as_ref(), station, &directory)?;
            copies.push((
                restore_inactive_archive(source.files.as_ref(), files.as_ref())?,
                source,
                directory,
            ));
        }
    }
    let directory = format_epoch_directory(epoch);
    if is_unfinished(destination.as_ref())? {
        inherit_history(main.files.as_ref(), station, &directory)?;
    }
    let mut summary = restore_archive(main.files, destination)?.prefix_paths(&directory);
    for (copy, source, directory) in copies {
        summary.add_copy(copy, &source.path, &directory);
    }
    Ok(summary)
}
