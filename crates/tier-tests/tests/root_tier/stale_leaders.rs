//! Seeded runs in which a deposed leader resumes beside replicas that have lost their logs.

use std::sync::Arc;

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_pcg::Pcg64Mcg;
use trackmesh_archive::{Archive, FileSystem, MemoryFileSystem};
use trackmesh_replication::{LogPosition, Storage};

use crate::{
    cluster::{BACKBONE, Cluster, Network, RADIO, millis, seconds},
    random_faults::run_seeds,
};

/// Restarts station `index` with an unreadable log, or else on an empty disk. Returns the disk with
/// its log.
fn restart_without_log(
    cluster: &mut Cluster,
    index: usize,
    is_unreadable: bool,
) -> MemoryFileSystem {
    cluster.kill_station(index);
    let disk = cluster.stations[index].drive.file_system.clone();
    if is_unreadable {
        let log = disk.list_directory("log").unwrap().pop().unwrap().name;
        disk.set_unreadable_prefix(Some(&format!("log/{log}")));
        cluster.start_replica(
            index,
            Archive::open_replica(Arc::new(disk.clone()), Default::default(), true).unwrap(),
        );
    } else {
        cluster.erase_disk(index);
        cluster.restart_station(index);
    }
    disk
}

/// Restarts station `index` on its present disk, and returns the last position of its stored log.
fn restart_and_read_position(cluster: &mut Cluster, index: usize) -> LogPosition {
    cluster.kill_station(index);
    let disk = Arc::new(cluster.stations[index].drive.file_system.clone());
    let log = Archive::open_replica(disk.clone(), Default::default(), true).unwrap().take_log();
    cluster.start_replica(index, Archive::open_replica(disk, Default::default(), true).unwrap());
    log.entries.last().map_or(log.checkpoint.position, |entry| entry.position)
}

/// Pauses the leader and the rest of a minority. The others save on, and `blank_count` of them
/// restart without their logs before the minority resumes.
fn run_stale_leader_case(member_count: usize, blank_count: usize, seed: u64) {
    let mut rng = Pcg64Mcg::seed_from_u64(seed);
    let network = Network {
        duplication: 0.02,
        straggler_share: *[0.0, 0.02].choose(&mut rng).unwrap(),
        ..*[BACKBONE, BACKBONE, RADIO].choose(&mut rng).unwrap()
    };
    let indexes: Vec<usize> = (0..member_count).collect();
    let mut cluster = Cluster::initialize_tier(&indexes, network, seed);
    cluster.run_for(seconds(rng.random_range(0..80)));
    cluster.expect_one_history(&indexes);
    cluster.run_until(seconds(10), |cluster| cluster.find_leader().is_some());
    let mut majority = cluster.list_followers();
    let mut minority = majority.split_off(member_count / 2 + 1);
    minority.push(cluster.find_leader().unwrap());
    minority.iter().for_each(|&index| cluster.stations[index].is_paused = true);
    // No buffered message tells the minority of the next term.
    minority.iter().for_each(|&index| cluster.isolate_station(index));
    (0..4).for_each(|_| cluster.expect_progress(seconds(20)));

    let (blank, intact) = majority.split_at(blank_count);
    intact.iter().for_each(|&index| cluster.kill_station(index));
    let restart = |&index| (index, restart_without_log(&mut cluster, index, rng.random()));
    let disks: Vec<_> = blank.iter().map(restart).collect();
    let read_positions = |cluster: &mut Cluster| -> Vec<_> {
        blank.iter().map(|&index| restart_and_read_position(cluster, index)).collect()
    };
    let expected_positions = read_positions(&mut cluster);
    cluster.cuts.clear();
    cluster.run_for(millis(rng.random_range(0..2000)));
    minority.iter().for_each(|&index| cluster.stations[index].is_paused = false);
    for &index in blank {
        cluster.run_for(millis(*[50, 300, 5000].choose(&mut rng).unwrap()));
        restart_and_read_position(&mut cluster, index);
    }
    cluster.run_for(seconds(10));
    assert_eq!(cluster.find_leader(), None);
    assert_eq!(read_positions(&mut cluster), expected_positions, "a blank replica stored entries");

    for (index, disk) in disks {
        disk.set_unreadable_prefix(None);
        if intact.is_empty() {
            cluster.kill_station(index);
            cluster.stations[index].drive.file_system = disk;
        }
    }
    cluster.power_cycle(if intact.is_empty() { blank } else { intact });
    cluster.expect_one_history(&indexes);
}

#[test]
fn a_blank_majority_waits_for_its_logs_beside_a_deposed_leader() {
    run_seeds(0..30, |seed| {
        run_stale_leader_case(3, 2, seed);
        run_stale_leader_case(5, 3, seed);
    });
}

#[test]
fn a_blank_minority_takes_no_entry_from_a_deposed_leader() {
    run_seeds(0..30, |seed| {
        run_stale_leader_case(3, 1, seed);
        run_stale_leader_case(5, 2, seed);
    });
}
