//! The empty files that tell how an archive came to be.

use std::io;

use trackmesh_replication::StorageOrigin;
use trackmesh_types::UnixTime;

use crate::{
    ArchiveError, FileSystem,
    catalog::{LOG_DIRECTORY, MARKER_PATH, list_unreadable_logs},
};

/// Present from the start of a restore to its end.
pub const RESTORING_PATH: &str = "restoring";
const RESTORED_PREFIX: &str = "restored-";
const INITIALIZATION_TIME_PREFIX: &str = "initialized-";
/// `root resize` on this station has submitted the retirement of the epoch.
pub const RESIZING_PATH: &str = "resizing";

fn format_restored_path(last_index: u64) -> String {
    format!("{RESTORED_PREFIX}{last_index}")
}

/// Keeps the result of an earlier run in the marker.
pub fn begin_restore(file_system: &dyn FileSystem) -> io::Result<()> {
    let previous_report = file_system.read_file(RESTORING_PATH).unwrap_or_default();
    file_system.write_file_atomically(RESTORING_PATH, &previous_report)
}

/// `last_index` is that of the last entry of the restored log, committed or not.
pub fn finish_restore(file_system: &dyn FileSystem, last_index: u64) -> io::Result<()> {
    file_system.rename_file(RESTORING_PATH, &format_restored_path(last_index))
}

pub fn write_initialization_time(file_system: &dyn FileSystem, time: UnixTime) -> io::Result<()> {
    file_system.write_file_atomically(&format!("{INITIALIZATION_TIME_PREFIX}{}", time.0), &[])
}

pub fn read_initialization_time(file_system: &dyn FileSystem) -> io::Result<Option<UnixTime>> {
    let parse_time = |name: &str| name.strip_prefix(INITIALIZATION_TIME_PREFIX)?.parse().ok();
    Ok(file_system
        .list_directory("")?
        .iter()
        .find_map(|entry| parse_time(&entry.name))
        .map(UnixTime))
}

pub fn has_marker(file_system: &dyn FileSystem, path: &str) -> io::Result<bool> {
    Ok(file_system.list_directory("")?.iter().any(|entry| entry.name == path))
}

/// A release that was interrupted while it abandoned the archive left the marker in `LOG_DIRECTORY`.
fn has_restored_marker(file_system: &dyn FileSystem, last_index: u64) -> io::Result<bool> {
    let name = format_restored_path(last_index);
    Ok(has_marker(file_system, &name)?
        || file_system.list_directory(LOG_DIRECTORY)?.iter().any(|entry| entry.name == name))
}

pub fn refuse_interrupted_restore(file_system: &dyn FileSystem) -> Result<(), ArchiveError> {
    match has_marker(file_system, RESTORING_PATH)? {
        true => Err(ArchiveError::InterruptedRestore),
        false => Ok(()),
    }
}

/// Returns the origin of an archive whose log ends at `last_index`.
pub fn read_origin(file_system: &dyn FileSystem, last_index: u64) -> io::Result<StorageOrigin> {
    let unreadable_logs = list_unreadable_logs(file_system)?;
    Ok(if unreadable_logs.iter().any(|log| log.archive_end_index == last_index) {
        StorageOrigin::Truncated
    } else if has_restored_marker(file_system, last_index)? {
        StorageOrigin::Restored
    } else if has_marker(file_system, MARKER_PATH)? {
        StorageOrigin::Initialized
    } else {
        StorageOrigin::Unmarked
    })
}
