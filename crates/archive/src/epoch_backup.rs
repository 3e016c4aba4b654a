//! Backups of all epochs of a station.

use std::sync::Arc;

use trackmesh_replication::Lineage;
use trackmesh_types::EpochId;

use crate::{
    ArchiveError, CopySummary, FileSystem,
    backup::{
        back_up_archive, back_up_inactive_archive, is_backup_conflicting, read_newest_log,
        verify_backup,
    },
    catalog::list_history_files,
    epochs::identify_epoch,
    file_system::{Subdirectory, join_paths},
    inheritance::{find_inherited_segments, share_segments},
    layout::{
        ABANDONED_DIRECTORY, ArchiveDirectory, list_archive_directories, open_epoch_directory,
    },
    markers::refuse_interrupted_restore,
};

/// Each station numbers its abandoned archives from 1, so a copy is named by its epoch.
pub(crate) fn format_copy_directory(source: &ArchiveDirectory) -> Result<String, ArchiveError> {
    Ok(match source.epoch {
        Some(_) => source.path.clone(),
        None => format!("{ABANDONED_DIRECTORY}/{}", identify_epoch(source)?),
    })
}

/// Gives the first copy of `source` in `directory` the history that `root` has under other epochs.
pub(crate) fn inherit_history(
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
    pub(crate) fn add_copy(&mut self, other: Self, source: &str, destination: &str) {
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
    let mut unverified = list_archive_directories(backup)?;
    refuse_other_tier(&directories, &unverified)?;
    directories.sort_by_key(|directory| directory.epoch != Some(pinned));
    let mut summary = CopySummary::default();
    for source in directories {
        let directory = format_copy_directory(&source)?;
        unverified.retain(|other| other.path != directory);
        inherit_history(source.files.as_ref(), backup, &directory)?;
        let destination = Subdirectory::open(backup, &directory);
        if source.epoch == Some(pinned) {
            summary = back_up_archive(source.files, destination)?.prefix_paths(&directory);
        } else {
            let copy = back_up_inactive_archive(source.files.as_ref(), destination.as_ref())?;
            summary.add_copy(copy, &source.path, &directory);
        }
    }
    for ArchiveDirectory { path, files, .. } in unverified {
        let damaged_paths = verify_backup(files.as_ref())?;
        summary.unrepaired_paths.extend(damaged_paths.iter().map(|it| join_paths(&path, it)));
    }
    Ok(summary)
}

/// What the log of one epoch records of the tier that has written it.
struct Ancestry<'a> {
    directory: &'a ArchiveDirectory,
    lineage: Lineage,
    /// The own epoch and the superseded ones, without the first, which every tier has.
    epochs: Vec<EpochId>,
}

/// Omits the archives without an entry.
fn read_ancestries(directories: &[ArchiveDirectory]) -> Result<Vec<Ancestry<'_>>, ArchiveError> {
    let mut ancestries = Vec::new();
    for directory in directories {
        let (log, _) = read_newest_log(directory.files.as_ref())?;
        let mut epochs = Vec::from_iter(log.compute_group_state().epoch.list_superseded().copied());
        epochs.extend(directory.epoch);
        epochs.retain(|&epoch| epoch != EpochId::RELEASED);
        if log.get_last_position().index > 0 {
            let lineage = Lineage::from_log(&log.checkpoint, &log.entries);
            ancestries.push(Ancestry { directory, lineage, epochs });
        }
    }
    Ok(ancestries)
}

/// Fails, before any write, if `backup` has entries and nothing shows that they are of the tier of
/// `station`.
fn refuse_other_tier(
    station: &[ArchiveDirectory],
    backup: &[ArchiveDirectory],
) -> Result<(), ArchiveError> {
    let is_later = |own: &ArchiveDirectory| own.epoch != Some(EpochId::RELEASED);
    // The copy compares the archives of one epoch itself.
    if station.iter().chain(backup).all(|directory| !is_later(directory)) {
        return Ok(());
    }
    let (station, backup) = (read_ancestries(station)?, read_ancestries(backup)?);
    let mut is_related = station.is_empty() || backup.is_empty();
    for (own, other) in station.iter().flat_map(|own| backup.iter().map(move |it| (own, it))) {
        if !is_later(own.directory) && !is_later(other.directory) {
            let [source, backup] = [own, other].map(|it| it.directory.files.as_ref());
            if is_backup_conflicting(source, backup)? {
                return Err(ArchiveError::ForeignBackup);
            }
            is_related = true;
        }
        is_related |= own.lineage.has_common_term(&other.lineage)
            || own.epochs.iter().any(|epoch| other.epochs.contains(epoch));
    }
    is_related.then_some(()).ok_or(ArchiveError::ForeignBackup)
}
