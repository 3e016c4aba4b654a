//! The time from which a log without a picture reserves track IDs.

use std::sync::Arc;

use trackmesh_archive::{Archive, MemoryFileSystem};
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
