//! Recoveries in which the replica with the best log cannot write.

use crate::cluster::{BACKBONE, Cluster, millis, seconds};

/// Returns a stopped tier in which only the unwritable disk of replica 0 has the last `lag_s`.
fn create_stopped_tier(indexes: &[usize], lag_s: u64) -> Cluster {
    let mut cluster = Cluster::initialize_tier(indexes, BACKBONE, 1);
    let backup = cluster.create_backup(1);
    cluster.run_for(seconds(lag_s) + millis(500));
    cluster.kill_station(0);
    cluster.stations[0].drive.file_system.set_full(true);
    indexes[1..].iter().for_each(|&index| cluster.restore_backup(index, &backup));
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
    cluster.force_recovery(1);
    cluster.expect_one_history(&[1, 2, 3]);
}
