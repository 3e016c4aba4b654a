//! Recoveries in which the replica with the best log cannot write or read it.

use std::sync::Arc;

use trackmesh_archive::{Archive, FileSystem};
use trackmesh_types::EpochId;

use crate::cluster::{BACKBONE, Cluster, millis, seconds};

/// Returns a stopped tier in which only the unwritable disk of replica 0 has the last `lag_s`.
fn create_stopped_tier(indexes: &[usize], lag_s: u64) -> Cluster {
    let mut cluster = Cluster::initialize_tier(indexes, BACKBONE, 1);
    let backup = cluster.create_backup(1);
    cluster.run_for(seconds(lag_s) + millis(500));
    cluster.kill_station(0);
    cluster.stations[0].drive.file_system.set_full(true);
    indexes[1..].iter().for_each(|&index| cluster.load_image(index, &backup));
    cluster
}

#[test]
fn the_writable_replicas_continue_from_the_best_log() {
    for lag_s in [1, 100] {
        let mut cluster = create_stopped_tier(&[0, 1, 2], lag_s);
        (0..3).for_each(|index| cluster.restart_station(index));
        cluster.expect_progress(seconds(2));
        cluster.expect_one_history(&[1, 2]);
    }
}

#[test]
fn a_forced_recovery_continues_from_the_best_log() {
    let mut cluster = create_stopped_tier(&[0, 1, 2, 3, 4], 100);
    (0..4).for_each(|index| cluster.restart_station(index));
    cluster.run_for(seconds(2));
    let mut expected = cluster.saved.clone();
    let epoch = cluster.recover_tier(1, &[1, 2, 3]);
    // The loss of power has dropped the last commit mark, so no replica can confirm that picture.
    Arc::make_mut(&mut expected.values_mut().next_back().unwrap().1).epoch = EpochId(!epoch.0);
    cluster.saved = expected;
    cluster.expect_one_history(&[1, 2, 3]);
}

#[test]
fn unreadable_logs_are_replaced_on_a_minority_and_awaited_on_a_majority() {
    for (unreadable_count, duration_s) in [(1, 10), (1, 80), (2, 80), (3, 10), (3, 80)] {
        let mut cluster = Cluster::initialize_tier(&[0, 1, 2], BACKBONE, 1);
        cluster.run_for(seconds(duration_s));
        for _ in 0..2 {
            for index in 0..3 {
                cluster.kill_station(index);
                let disk = Arc::new(cluster.stations[index].drive.file_system.clone());
                let log = disk.list_directory("log").unwrap().pop().unwrap().name;
                disk.set_unreadable_prefix(
                    (index < unreadable_count).then_some(&*format!("log/{log}")),
                );
                cluster.start_replica(
                    index,
                    Archive::open_replica(disk.clone(), Default::default(), true).unwrap(),
                );
                disk.set_unreadable_prefix(None);
            }
            cluster.run_for(seconds(3));
            assert_eq!(cluster.find_leader().is_some(), unreadable_count == 1);
        }
        cluster.power_cycle(&[0, 1, 2]);
        cluster.expect_one_history(&[0, 1, 2]);
    }
}
