//! Reads, gaps, refill and retention with segments that overlap or nest.

use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use trackmesh_archive::{Archive, FileSystem, MemoryFileSystem};
use trackmesh_replication::Storage;
use trackmesh_types::{Picture, SavedSpan};

use crate::{SHARD_PATH, check_history, generate_pictures, get_cycle, list_paths, write_disk};

/// Returns a complete archive that also holds some of the segments of three other replicas.
fn write_overlapping_disk(pictures: &[Picture], rng: &mut Pcg64Mcg) -> Arc<MemoryFileSystem> {
    let disk = write_disk(pictures, 20);
    for other in [3, 7, 16].map(|segment_length| write_disk(pictures, segment_length)) {
        for path in list_paths(&other, SHARD_PATH).iter().filter(|_| rng.random()) {
            disk.write_file_atomically(path, &other.read_file(path).unwrap()).unwrap();
        }
    }
    disk
}

/// Reads the newest first, so that no read continues from the previous one.
fn expect_pictures(archive: &Archive, pictures: &[Picture]) {
    let reader = archive.create_reader();
    for picture in pictures.iter().rev() {
        let stored = reader.read_picture(picture.cycle).unwrap();
        assert!(stored.as_deref() == Some(picture), "cycle {}", picture.cycle);
    }
}

#[test]
fn overlapping_segments_are_read_and_refilled() {
    let pictures = generate_pictures(85, 2);
    for mut rng in (0..40).map(Pcg64Mcg::seed_from_u64) {
        let mut peer = Archive::open(write_overlapping_disk(&pictures, &mut rng)).unwrap();
        expect_pictures(&peer, &pictures);
        let disk = write_overlapping_disk(&pictures, &mut rng);
        for path in list_paths(&disk, SHARD_PATH).iter().filter(|_| rng.random()) {
            disk.remove_file(path).unwrap();
        }
        let mut archive = Archive::open(disk).unwrap();
        for _ in &pictures {
            let Some(&gap) = check_history(&mut archive).first() else { break };
            archive.write_history(&peer.read_history(gap, 1).unwrap()).unwrap();
        }
        assert_eq!(check_history(&mut archive), []);
        expect_pictures(&archive, &pictures);
        let first = SavedSpan::from_picture(pictures[0].cycle, pictures[0].time);
        let timeline = archive.create_reader().read_timeline(false).unwrap();
        assert_eq!(timeline.spans, [SavedSpan { last_cycle: get_cycle(85), ..first }]);
    }
}

#[test]
fn retention_counts_each_cycle_once() {
    let pictures = generate_pictures(85, 2);
    for cycle_count in 1..60 {
        let disk = write_overlapping_disk(&pictures, &mut Pcg64Mcg::seed_from_u64(cycle_count));
        let mut archive = Archive::open(disk).unwrap();
        check_history(&mut archive);
        let expiry = archive.find_expiry_cycle(cycle_count);
        let oldest_required = get_cycle(86 - cycle_count);
        assert!((oldest_required - 20..=oldest_required).contains(&expiry), "limit {cycle_count}");
        (0..3).for_each(|_| archive.delete_history_before(expiry));
        expect_pictures(&archive, &pictures[85 - cycle_count as usize..]);
    }
}

#[test]
fn the_log_continues_after_history_that_reaches_beyond_it() {
    let pictures = generate_pictures(30, 2);
    let (disk, other) = (write_disk(&pictures[..23], 20), write_disk(&pictures, 15));
    let path = &list_paths(&other, SHARD_PATH)[1];
    disk.write_file_atomically(path, &other.read_file(path).unwrap()).unwrap();
    for _ in 0..2 {
        let mut archive = Archive::open(disk.clone()).unwrap();
        assert_eq!(archive.take_log().committed_index, 30);
        archive.sync_log().unwrap();
        expect_pictures(&archive, &pictures);
    }
}
