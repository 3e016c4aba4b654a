//! What was acknowledged is readable after a restart, whichever earlier sync failed.

use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use trackmesh_archive::{Archive, DiskFileSystem, FileSystem, MemoryFileSystem};
use trackmesh_replication::{Entry, LogPosition, Payload, Storage};

use crate::{
    LOG_PATH, create_checkpoint, create_entry, generate_pictures, read_all_pictures, write_archive,
};

/// Returns the archive with the last index of its log.
fn restart_archive(disk: &MemoryFileSystem) -> (Archive, u64) {
    let mut archive = Archive::open(Arc::new(disk.clone())).unwrap();
    let log = archive.take_log();
    while log.term > 0 && archive.sync_log().is_err() {}
    (archive, log.checkpoint.position.index + log.entries.len() as u64)
}

#[test]
fn acknowledged_entries_survive_failed_syncs_of_files_and_directories() {
    let pictures = generate_pictures(30, 2);
    for seed in 0..1000 {
        let (disk, mut rng) = (MemoryFileSystem::new(), Pcg64Mcg::seed_from_u64(seed));
        let (mut archive, mut acknowledged_index) = restart_archive(&disk);
        disk.set_sync_faults(Some(seed));
        while acknowledged_index < 30 {
            let entry = create_entry(&pictures, acknowledged_index + 1);
            if archive.append_entries(1, &[entry]).is_ok() {
                acknowledged_index += 1;
                archive.mark_committed(acknowledged_index);
                if rng.random_bool(0.3) {
                    let _ =
                        archive.save_checkpoint(&create_checkpoint(&pictures, acknowledged_index));
                    archive.seal_previous_log();
                }
            }
            if rng.random_bool(0.2) {
                if rng.random() {
                    disk.lose_power(Some(rng.random()));
                }
                let last_index;
                (archive, last_index) = restart_archive(&disk);
                assert!(last_index >= acknowledged_index, "seed {seed}");
                acknowledged_index = last_index;
            }
        }
        disk.set_sync_faults(None);
        disk.lose_power(None);
        let (mut archive, _) = restart_archive(&disk);
        archive.mark_committed(30);
        assert!(read_all_pictures(&archive.create_reader()) == pictures, "seed {seed}");
    }
}

fn read_log_length(disk: &dyn FileSystem) -> usize {
    disk.read_file(LOG_PATH).unwrap().len()
}

#[test]
fn a_commit_mark_that_a_real_disk_drops_leaves_no_hole() {
    let directory = tempfile::tempdir().unwrap();
    let disk = Arc::new(DiskFileSystem::new(directory.path()));
    let pictures = generate_pictures(3, 2);
    let mut archive = write_archive(disk.clone(), &pictures[..1], 10);
    archive.append_entries(1, &[create_entry(&pictures, 2)]).unwrap();
    let synced_length = read_log_length(disk.as_ref());
    archive.mark_committed(2);
    disk.write_tail(LOG_PATH, synced_length as u64, &[]).unwrap();
    assert!(archive.append_entries(1, &[create_entry(&pictures, 3)]).is_err());
    archive.append_entries(1, &[create_entry(&pictures, 3)]).unwrap();
    archive.mark_committed(3);
    assert_eq!(read_all_pictures(&Archive::open(disk).unwrap().create_reader()), pictures);
}

/// Runs `write_records` and then `write_rest`, and overwrites what the first wrote with zeros.
fn write_hole(
    disk: &MemoryFileSystem,
    archive: &mut Archive,
    write_records: impl FnOnce(&mut Archive),
    write_rest: impl FnOnce(&mut Archive),
) {
    let start = read_log_length(disk);
    write_records(archive);
    let end = read_log_length(disk);
    write_rest(archive);
    let mut bytes = disk.read_file(LOG_PATH).unwrap();
    bytes[start..end].fill(0);
    disk.write_tail(LOG_PATH, 0, &bytes).unwrap();
}

#[test]
fn entries_behind_zeroed_commit_marks_are_read() {
    for (mark_count, next_term) in [(1, 1), (1, 2), (3, 1)] {
        let (disk, pictures) = (MemoryFileSystem::new(), generate_pictures(5, 2));
        let mut archive = write_archive(Arc::new(disk.clone()), &pictures[..1], 10);
        archive.append_entries(1, &[2, 3, 4].map(|index| create_entry(&pictures, index))).unwrap();
        let write_marks = |archive: &mut Archive| {
            (5 - mark_count..5).for_each(|index| archive.mark_committed(index))
        };
        write_hole(&disk, &mut archive, write_marks, |archive| {
            let position = LogPosition { term: next_term, index: 5 };
            let entry = Entry { position, ..create_entry(&pictures, 5) };
            archive.append_entries(next_term, &[entry]).unwrap();
            archive.mark_committed(5);
        });
        assert_eq!(read_all_pictures(&restart_archive(&disk).0.create_reader()), pictures);
    }
}

#[test]
fn an_entry_whose_replacement_is_zeroed_does_not_become_committed() {
    let (disk, pictures) = (MemoryFileSystem::new(), generate_pictures(5, 2));
    let mut archive = write_archive(Arc::new(disk.clone()), &pictures[..1], 10);
    archive.append_entries(1, &[2, 3, 4, 5].map(|index| create_entry(&pictures, index))).unwrap();
    let append_empty_entry = |archive: &mut Archive, index| {
        let entry = Entry { position: LogPosition { term: 2, index }, payload: Payload::Empty };
        archive.append_entries(2, &[entry]).unwrap();
    };
    write_hole(
        &disk,
        &mut archive,
        |archive| append_empty_entry(archive, 5),
        |archive| {
            append_empty_entry(archive, 6);
            archive.mark_committed(6);
        },
    );
    assert_eq!(read_all_pictures(&restart_archive(&disk).0.create_reader()), pictures[..1]);
}
