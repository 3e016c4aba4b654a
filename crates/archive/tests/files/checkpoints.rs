//! The time for which a checkpoint keeps entries from the disk.

use std::sync::Arc;

use trackmesh_archive::{Archive, DiskFaults, DiskFileSystem};
use trackmesh_replication::Storage;

use crate::{create_checkpoint, create_entry, generate_pictures, read_all_pictures};

/// With syncs of 500 ms, a cycle of 1 s and this many syncs leave under 3 s between two pictures.
const MAX_SYNC_COUNT: u64 = 3;

#[test]
fn no_step_of_a_checkpoint_delays_a_picture_beyond_its_limit() {
    let (directory, faults) = (tempfile::tempdir().unwrap(), Arc::new(DiskFaults::default()));
    let file_system = DiskFileSystem::new(directory.path()).with_faults(faults.clone());
    let mut archive = Archive::create(Arc::new(file_system)).unwrap();
    let pictures = generate_pictures(6, 2);
    for index in [1, 3, 5] {
        archive.append_entries(1, &[create_entry(&pictures, index)]).unwrap();
        let first_count = faults.get_sync_count();
        archive.save_checkpoint(&create_checkpoint(&pictures, index)).unwrap();
        let checkpoint_count = faults.get_sync_count() - first_count;
        archive.append_entries(1, &[create_entry(&pictures, index + 1)]).unwrap();
        archive.mark_committed(index + 1);
        assert_eq!(read_all_pictures(&archive.create_reader()), pictures[..=index as usize]);
        let first_count = faults.get_sync_count();
        archive.seal_previous_log();
        let counts = [checkpoint_count, faults.get_sync_count() - first_count];
        assert!(counts.iter().all(|count| (1..=MAX_SYNC_COUNT).contains(count)), "{counts:?}");
    }
}
