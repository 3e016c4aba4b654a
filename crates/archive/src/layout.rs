//! Where a station, or a backup, keeps the archive of each epoch.

use std::{io, sync::Arc};

use trackmesh_types::EpochId;

use crate::{
    FileSystem,
    catalog::contains_archive,
    file_system::{Subdirectory, join_paths},
    markers::{RESTORING_PATH, has_marker},
};

pub const EPOCHS_DIRECTORY: &str = "epochs";
/// Releases without epochs moved the archives of other histories here.
pub const ABANDONED_DIRECTORY: &str = "abandoned";

pub fn format_epoch_directory(epoch: EpochId) -> String {
    match epoch {
        EpochId::RELEASED => String::new(),
        _ => format!("{EPOCHS_DIRECTORY}/{epoch}"),
    }
}

/// Returns the files of `epoch` within the archive directory `root`.
pub fn open_epoch_directory(root: &Arc<dyn FileSystem>, epoch: EpochId) -> Arc<dyn FileSystem> {
    Subdirectory::open(root, &format_epoch_directory(epoch))
}

pub struct ArchiveDirectory {
    pub path: String,
    /// `None` within `ABANDONED_DIRECTORY`.
    pub epoch: Option<EpochId>,
    pub files: Arc<dyn FileSystem>,
}

/// Returns each directory of `root` that holds an archive, unless its restore is unfinished.
pub fn list_archive_directories(root: &Arc<dyn FileSystem>) -> io::Result<Vec<ArchiveDirectory>> {
    filter_directories(root, |files| {
        Ok(contains_archive(files)? && !has_marker(files, RESTORING_PATH)?)
    })
}

/// Returns each directory of `root` whose restore is unfinished.
pub fn list_unfinished_directories(
    root: &Arc<dyn FileSystem>,
) -> io::Result<Vec<ArchiveDirectory>> {
    filter_directories(root, |files| has_marker(files, RESTORING_PATH))
}

fn filter_directories(
    root: &Arc<dyn FileSystem>,
    predicate: impl Fn(&dyn FileSystem) -> io::Result<bool>,
) -> io::Result<Vec<ArchiveDirectory>> {
    let epochs = root.list_directory(EPOCHS_DIRECTORY)?.into_iter();
    let epochs = epochs.filter_map(|entry| entry.name.parse().ok()).chain([EpochId::RELEASED]);
    let abandoned = root.list_directory(ABANDONED_DIRECTORY)?.into_iter();
    let abandoned = abandoned.map(|entry| (join_paths(ABANDONED_DIRECTORY, &entry.name), None));
    let mut directories = Vec::new();
    for (path, epoch) in epochs.map(|id| (format_epoch_directory(id), Some(id))).chain(abandoned) {
        let files = Subdirectory::open(root, &path);
        let is_selected = match predicate(files.as_ref()) {
            Err(error) if error.kind() == io::ErrorKind::NotADirectory => false,
            result => result?,
        };
        if is_selected {
            directories.push(ArchiveDirectory { path, epoch, files });
        }
    }
    Ok(directories)
}
