//! Old prefixes and discarded forks, which must neither stop nor replace the tier's history.

use trackmesh_archive::MemoryFileSystem;

use crate::cluster::{BACKBONE, Cluster, millis, seconds};

const ALL: [usize; 3] = [0, 1, 2];

#[test]
fn two_prefixes_from_before_all_recorded_terms_join_the_longest_log() {
    let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
    let backup = cluster.create_backup(0);
    for _ in 0..330 {
        cluster.power_cycle(&ALL);
        cluster.expect_progress(seconds(3));
    }
    (0..2).for_each(|index| cluster.restore_backup(index, &backup));
    cluster.power_cycle(&ALL);
    cluster.expect_one_history(&ALL);
    assert_eq!(ALL.map(|index| cluster.count_abandoned_archives(index)), [0; 3]);
}

/// Returns a running tier, and the stopped cluster in which `spares` tested one of its backups.
fn create_tested_tier(spares: &[usize]) -> (Cluster, Cluster) {
    let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
    let mut trial = Cluster::new_stopped(cluster.stations.len(), BACKBONE, 2);
    (trial.first_cycle, trial.checks_promises) = (cluster.first_cycle + 5, false);
    trial.restore_after_total_loss(spares, &cluster.create_backup(0));
    trial.run_for(seconds(3));
    if let [index] = *spares {
        trial.force_recovery(index);
    }
    trial.expect_progress(seconds(3));
    trial.run_for(millis(500));
    cluster.run_for(seconds(20));
    (cluster, trial)
}

fn get_disk(cluster: &Cluster, index: usize) -> MemoryFileSystem {
    cluster.stations[index].drive.file_system.clone()
}

#[test]
fn a_backup_of_a_discarded_forced_recovery_is_set_aside() {
    for (configured, restarted) in [(&ALL[..], &[][..]), (&ALL, &[1, 2]), (&[0], &[])] {
        let (mut cluster, trial) = create_tested_tier(&[0]);
        cluster.restore_backup(0, &trial.create_backup(0));
        cluster.run_for(millis(2100));
        cluster.power_cycle(restarted);
        cluster.start_with_configuration(0, configured);
        if configured == [0] {
            // An only member by its disk and its configuration leads until it hears the others.
            cluster.checks_promises = false;
            cluster.run_for(millis(500));
            cluster.checks_promises = true;
        }
        cluster.expect_progress(millis(1500));
        cluster.expect_one_history(&ALL);
        assert_eq!(ALL.map(|index| cluster.count_abandoned_archives(index)), [1, 0, 0]);
    }
}

#[test]
fn a_spare_with_a_tested_backup_stops_no_leader_failover_or_restart() {
    for spares in [&[3, 4, 5][..], &[3]] {
        let (mut cluster, trial) = create_tested_tier(spares);
        cluster.stations[3].drive.file_system = get_disk(&trial, 3);
        cluster.start_with_configuration(3, &[0, 1, 3]);
        for restarted in [&[][..], &[cluster.find_leader().unwrap()], &ALL] {
            cluster.power_cycle(restarted);
            cluster.run_for(seconds(2));
            cluster.expect_progress(millis(1500));
            cluster.expect_one_history(&ALL);
        }
        cluster.replace_member(Some(2), 3);
        assert_eq!(cluster.count_abandoned_archives(3), 1);
    }
}

#[test]
fn an_isolated_voter_of_the_abandoned_history_yields_to_the_restarted_majority() {
    let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
    let backup = cluster.create_backup(0);
    cluster.power_cycle(&ALL);
    cluster.run_for(millis(4500));
    cluster.isolate_station(2);
    (0..2).for_each(|index| cluster.restore_backup(index, &backup));
    cluster.power_cycle(&[0, 1]);
    cluster.run_for(seconds(4));
    cluster.reset_saved(&cluster.stations[0].reader.clone().unwrap());
    cluster.force_recovery(0);
    cluster.run_for(seconds(20));
    cluster.power_cycle(&[0, 1]);
    cluster.cuts.clear();
    cluster.expect_one_history(&ALL);
    assert_eq!(ALL.map(|index| cluster.count_abandoned_archives(index)), [0, 0, 1]);
}
