//! All epochs that a station or a backup holds.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use trackmesh_replication::{EpochBranch, Payload};
use trackmesh_types::{Cycle, EpochId, NodeId, Picture};
use trackmesh_wire::{decode_picture, encode_log_entry};

use crate::{
    ArchiveError, ArchiveReader, FileSystem,
    backup::read_newest_log,
    catalog::{MARKER_PATH, format_log_path, list_history_files},
    file_system::{Subdirectory, join_paths},
    inheritance::{list_segments_up_to, share_segments},
    layout::{
        ArchiveDirectory, format_epoch_directory, list_archive_directories, open_epoch_directory,
    },
    markers::{RESIZING_PATH, has_marker},
    segment::Segment,
};

/// Returns the epoch of `directory`. An abandoned archive gets one from the end of its log, so each
/// copy of it has the same.
pub(crate) fn identify_epoch(directory: &ArchiveDirectory) -> Result<EpochId, ArchiveError> {
    if let Some(epoch) = directory.epoch {
        return Ok(epoch);
    }
    let (log, _) = read_newest_log(directory.files.as_ref())?;
    let last = log.get_committed_entries().last().map_or(log.checkpoint.position, |it| it.position);
    let cycle = log.compute_span().last_cycle.0;
    let checksum = crc32fast::hash(&[last.term, last.index].map(u64::to_le_bytes).concat());
    Ok(EpochId((cycle << u32::BITS | u64::from(checksum)).max(1)))
}

/// Moves to `epoch` the pictures of `parent` after `saved_cycle` that have no commit mark. They can be
/// the only copy of saved cycles, or the majority can have saved others for those cycles. A term and
/// an index name one content, so their entries and all later ones get `term`.
fn relabel_unconfirmed_pictures(
    log: &mut Segment,
    parent: EpochId,
    saved_cycle: Option<Cycle>,
    epoch: EpochId,
    term: u64,
) -> Result<(), ArchiveError> {
    let saved_cycle = saved_cycle.unwrap_or_default().max(log.compute_span().last_cycle);
    if log.entries.iter().all(|entry| entry.get_picture().is_none_or(|it| it.cycle <= saved_cycle))
    {
        return Ok(());
    }
    let keyframe = log.checkpoint.picture.as_ref();
    let mut original: Option<Picture> =
        keyframe.map(|it| decode_picture(&it.bytes, None)).transpose()?;
    let mut relabelled: Option<Picture> = None;
    for entry in &mut log.entries {
        if let Payload::Picture(encoded) = &mut entry.payload {
            let picture = decode_picture(&encoded.bytes, original.as_ref())?;
            if relabelled.is_some() || (picture.cycle > saved_cycle && picture.epoch == parent) {
                let copy = Picture { epoch, ..picture.clone() };
                encoded.bytes =
                    encode_log_entry(&copy, relabelled.as_ref().or(original.as_ref())).into();
                relabelled = Some(copy);
            }
            original = Some(picture);
        }
        if relabelled.is_some() {
            entry.position.term = term;
        }
    }
    Ok(())
}

/// Clones share their readers.
#[derive(Clone)]
pub struct StoredEpochs {
    root: Arc<dyn FileSystem>,
    readers: Arc<Mutex<BTreeMap<(EpochId, bool), ArchiveReader>>>,
}

impl StoredEpochs {
    /// `root` is the archive directory of a station, or a backup.
    pub fn new(root: Arc<dyn FileSystem>) -> Self {
        Self { root, readers: Arc::default() }
    }

    pub(crate) fn get_root(&self) -> &Arc<dyn FileSystem> {
        &self.root
    }

    pub fn list_epochs(&self) -> Result<Vec<EpochId>, ArchiveError> {
        let directories = list_archive_directories(&self.root)?;
        let mut epochs = directories.iter().map(identify_epoch).collect::<Result<Vec<_>, _>>()?;
        epochs.sort_unstable();
        epochs.dedup();
        Ok(epochs)
    }

    /// Returns whether an epoch after `EpochId::RELEASED` has a directory.
    pub fn has_later_epoch(&self) -> io::Result<bool> {
        let directories = list_archive_directories(&self.root)?;
        Ok(directories.iter().any(|directory| directory.epoch > Some(EpochId::RELEASED)))
    }

    /// Returns `None` if no directory holds `epoch`. Later writes to it stay invisible.
    pub fn open_epoch(&self, epoch: EpochId) -> Result<Option<ArchiveReader>, ArchiveError> {
        self.open_reader(epoch, false)
    }

    /// Like `open_epoch`, with the last pictures of the log, whose commit the replica has not marked.
    /// A majority may or may not have saved them.
    pub fn open_epoch_with_tail(
        &self,
        epoch: EpochId,
    ) -> Result<Option<ArchiveReader>, ArchiveError> {
        self.open_reader(epoch, true)
    }

    fn open_reader(
        &self,
        epoch: EpochId,
        has_tail: bool,
    ) -> Result<Option<ArchiveReader>, ArchiveError> {
        if let Some(reader) = self.lock_readers().get(&(epoch, has_tail)) {
            return Ok(Some(reader.clone()));
        }
        for directory in list_archive_directories(&self.root)? {
            if identify_epoch(&directory)? == epoch {
                let label = directory.epoch.is_none().then_some(epoch);
                let reader = ArchiveReader::open_with_tail(directory.files, has_tail)?
                    .into_unmaintained(label);
                return Ok(Some(
                    self.lock_readers().entry((epoch, has_tail)).or_insert(reader).clone(),
                ));
            }
        }
        Ok(None)
    }

    /// Returns the members by the log of `epoch`, or `None` if that has no entry.
    pub fn read_members(&self, epoch: EpochId) -> Result<Option<Vec<NodeId>>, ArchiveError> {
        let (log, _) = read_newest_log(open_epoch_directory(&self.root, epoch).as_ref())?;
        let members =
            log.compute_group_state().membership.voters.into_iter().map(|it| it.get_node());
        Ok((log.get_last_position().index > 0).then(|| members.collect()))
    }

    /// Returns whether the log of `epoch` continues `earlier`, or a member has left that for it.
    pub fn has_superseded(&self, epoch: EpochId, earlier: EpochId) -> Result<bool, ArchiveError> {
        let (log, _) = read_newest_log(open_epoch_directory(&self.root, epoch).as_ref())?;
        Ok(log.compute_group_state().epoch.list_superseded().any(|&other| other == earlier))
    }

    /// Fails if no epoch could begin from the log of `epoch`.
    pub fn verify_log(&self, epoch: EpochId) -> Result<(), ArchiveError> {
        self.read_intact_log(epoch).map(drop)
    }

    pub fn is_retired(&self, epoch: EpochId) -> Result<bool, ArchiveError> {
        Ok(self.read_intact_log(epoch)?.compute_group_state().epoch.is_retired)
    }

    /// Reads all sealed segments of `epoch`, and returns the path of one that lacks entries of its
    /// name. An unreadable one counts only if `includes_unreadable`. The replica may run.
    /// It skips the segments in `verified_paths`, and adds the intact ones.
    pub fn find_damaged_segment(
        &self,
        epoch: EpochId,
        includes_unreadable: bool,
        verified_paths: &mut BTreeSet<String>,
    ) -> io::Result<Option<String>> {
        let files = open_epoch_directory(&self.root, epoch);
        let mut segments = list_history_files(files.as_ref())?;
        segments.retain(|file| !verified_paths.contains(&file.path));
        let damaged = segments.into_iter().find(|file| match files.read_file(&file.path) {
            Ok(bytes) => {
                let is_intact = Segment::parse(&file.path, &bytes)
                    .is_ok_and(|it| it.compute_span().last_index >= file.span.last_index);
                verified_paths.extend(is_intact.then(|| file.path.clone()));
                !is_intact
            }
            // A refill renames a segment, and retention deletes it.
            Err(error) => includes_unreadable && error.kind() != io::ErrorKind::NotFound,
        });
        Ok(damaged.map(|file| join_paths(&format_epoch_directory(epoch), &file.path)))
    }

    fn read_intact_log(&self, epoch: EpochId) -> Result<Segment, ArchiveError> {
        match read_newest_log(open_epoch_directory(&self.root, epoch).as_ref())? {
            (_, Some(path)) => Err(ArchiveError::Damaged { path }),
            (log, None) => Ok(log),
        }
    }

    /// Records that `root resize` on this station retires `epoch`. Its replica may run.
    pub fn mark_resize(&self, epoch: EpochId) -> io::Result<()> {
        let files = open_epoch_directory(&self.root, epoch);
        // The replica uses the temporary file of `write_file_atomically`.
        let temporary_path = format!("{RESIZING_PATH}.tmp");
        files.write_tail(&temporary_path, 0, &[])?;
        files.rename_file(&temporary_path, RESIZING_PATH)
    }

    pub fn has_resize_mark(&self, epoch: EpochId) -> io::Result<bool> {
        has_marker(open_epoch_directory(&self.root, epoch).as_ref(), RESIZING_PATH)
    }

    /// Begins the epoch of `branch` from the log of `parent`, which can be empty. It changes no file
    /// of `parent`, so its replica may run. The pictures up to `saved_cycle` are known to be saved,
    /// with or without a commit mark.
    pub fn begin_epoch(
        &self,
        parent: EpochId,
        branch: &EpochBranch,
        saved_cycle: Option<Cycle>,
    ) -> Result<(), ArchiveError> {
        let mut log = self.read_intact_log(parent)?;
        let directory = format_epoch_directory(branch.id);
        let staging_directory = format!("{directory}.tmp");
        let first_index = log.checkpoint.position.index;
        let history =
            list_segments_up_to(&self.root, &format_epoch_directory(parent), first_index)?;
        share_segments(&self.root, &staging_directory, &history)?;
        let entries = branch.create_entries(log.term, log.get_last_position().index);
        let (epoch, term) = (branch.get_unconfirmed_epoch(), entries[0].position.term);
        relabel_unconfirmed_pictures(&mut log, parent, saved_cycle, epoch, term)?;
        log.entries.extend(entries);
        (log.committed_count, log.term) = (log.entries.len(), log.get_last_position().term);
        let files = Subdirectory::open(&self.root, &staging_directory);
        files.write_file_atomically(&format_log_path(first_index), &log.encode_file())?;
        files.write_file_atomically(MARKER_PATH, &[])?;
        Ok(self.root.rename_file(&staging_directory, &directory)?)
    }

    /// Deletes the identical copies that other epochs have of the expired segment `path` of `pinned`.
    /// They would keep its blocks in use. What only another epoch holds never expires.
    pub(crate) fn remove_copies(&self, pinned: EpochId, path: &str) -> io::Result<()> {
        for ArchiveDirectory { epoch, files, .. } in list_archive_directories(&self.root)? {
            if let Some(epoch) = epoch.filter(|&epoch| epoch != pinned)
                && let Ok(bytes) = files.read_file(path)
                && bytes == open_epoch_directory(&self.root, pinned).read_file(path)?
            {
                files.remove_file(path)?;
                for (_, reader) in self.lock_readers().range((epoch, false)..=(epoch, true)) {
                    reader.forget_segment(path);
                }
            }
        }
        Ok(())
    }

    fn lock_readers(&self) -> MutexGuard<'_, BTreeMap<(EpochId, bool), ArchiveReader>> {
        self.readers.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
