//! The first start on an empty directory.

use std::{path::Path, sync::Arc};

use trackmesh_archive::{Archive, DiskFaults, DiskFileSystem, MemoryFileSystem};
use trackmesh_replication::Storage;
use trackmesh_types::UnixTime;

#[test]
fn a_reopened_archive_states_its_initialization_time_if_one_was_recorded() {
    for expected in [None, Some(UnixTime(1_800_000_000_000_000))] {
        let file_system = Arc::new(MemoryFileSystem::new());
        let archive = Archive::create(file_system.clone()).unwrap();
        expected.into_iter().for_each(|time| archive.record_initialization_time(time).unwrap());
        drop(archive);
        assert_eq!(Archive::open(file_system).unwrap().take_log().initialization_time, expected);
    }
}

/// Returns an archive that was opened while each sync failed, on a disk that has recovered since.
fn open_during_sync_errors(directory: &Path) -> Archive {
    let faults = Arc::new(DiskFaults::default());
    faults.set_sync_error(true);
    let file_system = DiskFileSystem::new(directory).with_faults(faults.clone());
    let mut archive = Archive::open(Arc::new(file_system)).unwrap();
    assert!(archive.append_entries(7, &[]).is_err());
    faults.set_sync_error(false);
    archive
}

#[test]
fn an_empty_disk_with_sync_errors_opens_and_is_locked_by_its_first_write() {
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("data/archive");
    let mut archive = open_during_sync_errors(&directory);
    archive.append_entries(7, &[]).unwrap();
    let reopen = || Archive::open(Arc::new(DiskFileSystem::new(&directory)));
    assert!(reopen().is_err());
    drop(archive);
    assert_eq!(reopen().unwrap().take_log().term, 7);
}

#[test]
fn an_archive_that_another_process_created_after_the_sync_errors_is_not_overwritten() {
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("archive");
    let mut archive = open_during_sync_errors(&directory);
    drop(Archive::create(Arc::new(DiskFileSystem::new(&directory))).unwrap());
    let error = archive.append_entries(7, &[]).unwrap_err();
    assert!(error.to_string().contains("another process has created this archive"), "{error}");
}

#[test]
fn the_first_write_syncs_a_data_directory_that_was_created_during_the_sync_errors() {
    let (parent, faults) = (tempfile::tempdir().unwrap(), Arc::new(DiskFaults::default()));
    let count_syncs = |path: &str| {
        let directory = parent.path().join(path);
        faults.set_sync_error(true);
        let file_system =
            DiskFileSystem::new(directory.join("archive")).with_faults(faults.clone());
        let mut archive = Archive::open(Arc::new(file_system)).unwrap();
        std::fs::create_dir_all(directory).unwrap();
        faults.set_sync_error(false);
        let first_count = faults.get_sync_count();
        archive.append_entries(7, &[]).unwrap();
        faults.get_sync_count() - first_count
    };
    assert_eq!(count_syncs("nested/data"), count_syncs("data") + 1);
}
