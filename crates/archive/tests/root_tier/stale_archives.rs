//! Old prefixes and discarded forks, which must neither stop nor replace the tier's history.

use std::sync::Arc;

use trackmesh_archive::{ArchiveReader, MemoryFileSystem};
use trackmesh_types::PartialHistory;

use crate::{
    cluster::{BACKBONE, Cluster, millis, seconds},
    operator::{list_node_ids, read_all_pictures},
};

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

fn start_on_discarded_backup(configured: &[usize], restarted: &[usize]) -> Cluster {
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
    cluster
}

fn expect_discarded_backup_set_aside(configured: &[usize], restarted: &[usize]) {
    let mut cluster = start_on_discarded_backup(configured, restarted);
    cluster.expect_one_history(&ALL);
    assert_eq!(ALL.map(|index| cluster.count_abandoned_archives(index)), [1, 0, 0]);
}

#[test]
#[should_panic(expected = "with its archive moved away")]
fn a_backup_of_a_discarded_forced_recovery_is_set_aside() {
    expect_discarded_backup_set_aside(&ALL, &[]);
}

#[test]
#[should_panic(expected = "with its archive moved away")]
fn a_backup_of_a_discarded_forced_recovery_is_set_aside_in_a_restart_of_all() {
    expect_discarded_backup_set_aside(&ALL, &[1, 2]);
}

#[test]
#[should_panic(expected = "with its archive moved away")]
fn a_backup_of_a_discarded_forced_recovery_is_set_aside_with_its_own_replicas() {
    expect_discarded_backup_set_aside(&[0], &[]);
}

#[test]
fn a_backup_of_a_discarded_forced_recovery_neither_stops_nor_enters_the_tier() {
    for (configured, restarted) in [(&ALL[..], &[][..]), (&ALL, &[1, 2]), (&[0], &[])] {
        let mut cluster = start_on_discarded_backup(configured, restarted);
        cluster.expect_one_history(&[1, 2]);
        // A current recovery sends the same reports, if the clocks of the others were ahead.
        cluster.expect_wait(0, "with its archive moved away");
        assert_eq!(cluster.get_status(0).partial_history, Some(PartialHistory::Disputed));
        assert_eq!(ALL.map(|index| cluster.count_abandoned_archives(index)), [0; 3]);
        cluster.erase_disk(0);
        cluster.start_with_configuration(0, configured);
        cluster.expect_progress(millis(1500));
        cluster.expect_one_history(&ALL);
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

/// Returns a tier that `root recover` created on station 0, and to which `added` were admitted.
/// Stations 1 and 2 are paused.
pub fn create_recovered_tier(added: &[usize]) -> Cluster {
    recover_tier(Cluster::initialize_tier(&ALL, BACKBONE, 1), added)
}

pub fn recover_tier(mut cluster: Cluster, added: &[usize]) -> Cluster {
    (1..3).for_each(|index| cluster.stations[index].is_paused = true);
    (1..3).for_each(|index| cluster.isolate_station(index));
    cluster.run_for(seconds(4));
    cluster.members = list_node_ids(&[0]);
    cluster.force_recovery(0);
    added.iter().for_each(|&index| cluster.replace_member(None, index));
    cluster.run_for(millis(15_500));
    cluster
}

/// Resumes stations 1 and 2, which save for `duration_s` before they reach `members`. The stations
/// in `stopped` are off for that time.
fn expect_recovered_history(
    mut cluster: Cluster,
    members: &[usize],
    stopped: &[usize],
    duration_s: u64,
) {
    let expected = read_all_pictures(cluster.stations[0].reader.as_ref().unwrap());
    stopped.iter().for_each(|&index| cluster.kill_station(index));
    cluster.checks_promises = false;
    cluster.cuts.retain(|cut| ![(1, 2), (2, 1)].contains(cut));
    (1..3).for_each(|index| cluster.stations[index].is_paused = false);
    cluster.run_for(seconds(duration_s));
    cluster.cuts.clear();
    cluster.power_cycle(stopped);
    cluster.run_for(seconds(10));
    assert_eq!(cluster.count_abandoned_archives(0), 0, "the recovered history was set aside");
    assert!((1..3).all(|index| cluster.get_status(index).leader.is_none()));
    for &index in members {
        let reader = cluster.stations[index].reader.as_ref().unwrap();
        assert!(read_all_pictures(reader).starts_with(&expected[..expected.len() - 1]));
    }
}

#[test]
fn a_restored_recovered_tier_precedes_the_abandoned_majority() {
    for (stopped, duration_s) in [(&[][..], 60), (&[0], 3)] {
        let mut cluster = create_recovered_tier(&[]);
        cluster.restore_backup(0, &cluster.create_backup(0));
        if stopped.is_empty() {
            cluster.restart_station(0);
            cluster.run_for(seconds(8));
        } else {
            let disk = Arc::new(get_disk(&cluster, 0));
            cluster.stations[0].reader = Some(ArchiveReader::open(disk).unwrap());
        }
        expect_recovered_history(cluster, &[0], stopped, duration_s);
    }
}

#[test]
fn a_restarted_recovered_tier_precedes_the_abandoned_majority() {
    for duration_s in [8, 60] {
        let members = [0, 3, 4];
        expect_recovered_history(create_recovered_tier(&[3, 4]), &members, &members, duration_s);
    }
}

#[test]
fn a_recovered_replica_with_its_old_configuration_precedes_a_longer_history() {
    let mut cluster = create_recovered_tier(&[]);
    cluster.members = list_node_ids(&ALL);
    expect_recovered_history(cluster, &[0], &[0], 60);
}

#[test]
fn an_empty_member_does_not_join_a_recovery_of_the_abandoned_replicas() {
    let mut cluster = create_recovered_tier(&[3, 4]);
    cluster.erase_disk(0);
    cluster.cuts.retain(|&(from, to)| from.max(to) > 2);
    cluster.cuts.extend([(3, 4), (4, 3)]);
    cluster.power_cycle(&[0, 3, 4]);
    (1..3).for_each(|index| cluster.start_with_configuration(index, &ALL));
    assert_eq!(cluster.run_until(seconds(5), |cluster| cluster.find_leader().is_some()), None);
    cluster.cuts.retain(|&(from, to)| from.min(to) < 3);
    cluster.expect_one_history(&[0, 3, 4]);
}

#[test]
fn a_member_with_a_backup_from_before_the_recovery_does_not_join_the_abandoned_replicas() {
    let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
    let backup = cluster.create_backup(0);
    cluster.run_for(seconds(3));
    let mut cluster = recover_tier(cluster, &[3, 4]);
    cluster.checks_promises = false;
    cluster.restore_backup(0, &backup);
    cluster.cuts.retain(|&(from, to)| from.max(to) > 2);
    cluster.cuts.extend([(3, 4), (4, 3)]);
    cluster.power_cycle(&[0, 3, 4]);
    (1..3).for_each(|index| cluster.start_with_configuration(index, &ALL));
    cluster.run_for(seconds(5));
    assert!(cluster.get_status(1).leader.is_none(), "the abandoned replicas have a leader");
}

#[test]
fn an_empty_member_does_not_follow_the_leader_of_the_abandoned_replicas() {
    let mut cluster = create_recovered_tier(&[3, 4]);
    cluster.checks_promises = false;
    cluster.erase_disk(0);
    [0, 3, 4].into_iter().for_each(|index| cluster.kill_station(index));
    cluster.cuts.clear();
    (1..3).for_each(|index| cluster.stations[index].is_paused = false);
    cluster.run_for(seconds(8));
    cluster.power_cycle(&[0]);
    cluster.run_for(seconds(3));
    assert!(cluster.get_status(0).leader.is_none(), "the member follows the abandoned leader");
}

#[test]
fn a_long_backup_of_a_discarded_recovery_does_not_stop_the_tier() {
    let mut cluster = create_recovered_tier(&[]);
    cluster.run_for(seconds(40));
    let backup = cluster.create_backup(0);
    (cluster.checks_promises, cluster.members) = (false, list_node_ids(&ALL));
    cluster.erase_disk(0);
    cluster.power_cycle(&[0]);
    cluster.cuts.clear();
    (1..3).for_each(|index| cluster.stations[index].is_paused = false);
    cluster.run_for(seconds(15));
    assert!(cluster.get_status(1).leader.is_some());
    cluster.restore_backup(0, &backup);
    cluster.restart_station(0);
    cluster.run_for(seconds(10));
    assert!(cluster.get_status(1).leader.is_some(), "the tier has stopped");
}

#[test]
#[should_panic(expected = "`root recover` on a replica whose history is to continue")]
fn a_former_member_does_not_stop_a_total_restore_onto_fewer_members() {
    let mut cluster = Cluster::initialize_tier(&[0, 1, 2, 3, 4], BACKBONE, 1);
    let backup = cluster.create_backup(0);
    cluster.run_for(seconds(3));
    let old_disk = get_disk(&cluster, 2);
    cluster.restore_after_total_loss(&[0, 1], &backup);
    cluster.run_for(seconds(10));
    cluster.stations[2].drive.file_system = old_disk;
    cluster.start_with_configuration(2, &ALL);
    cluster.run_for(seconds(3));
    cluster.expect_progress(seconds(3));
}

/// Station 0 starts on the backup of a discarded recovery, and then stations 1 and 2 restart.
/// `is_archive_removed`: before that restart, the operator moves the archive of station 0 away.
fn restart_beside_discarded_backup(is_archive_removed: bool) {
    let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
    cluster.checks_promises = false;
    cluster.isolate_station(0);
    cluster.power_cycle(&[0]);
    cluster.run_for(seconds(4));
    cluster.force_recovery(0);
    cluster.run_for(seconds(5));
    let backup = cluster.create_backup(0);
    cluster.erase_disk(0);
    cluster.cuts.clear();
    cluster.restart_station(0);
    cluster.run_for(seconds(5));
    cluster.restore_backup(0, &backup);
    cluster.run_for(seconds(3));
    cluster.start_with_configuration(0, &[0]);
    cluster.run_for(seconds(5));
    assert!(cluster.get_status(1).leader.is_some());
    if is_archive_removed {
        cluster.erase_disk(0);
        cluster.restart_station(0);
        cluster.run_for(seconds(5));
    }
    cluster.power_cycle(&[1, 2]);
    cluster.run_for(seconds(5));
    assert_eq!([1, 2].map(|index| cluster.count_abandoned_archives(index)), [0; 2]);
    cluster.expect_progress(seconds(3));
}

#[test]
fn a_removed_backup_of_a_discarded_recovery_does_not_block_a_restart() {
    restart_beside_discarded_backup(true);
}

#[test]
#[should_panic(expected = "`root recover` on a replica whose history is to continue")]
fn a_retained_backup_of_a_discarded_recovery_does_not_block_a_restart() {
    restart_beside_discarded_backup(false);
}

#[test]
fn a_discarded_backup_with_the_old_replicas_does_not_block_further_restarts() {
    let (mut cluster, trial) = create_tested_tier(&[0]);
    cluster.restore_backup(0, &trial.create_backup(0));
    for restarted in [&ALL[..], &[1], &[2], &[1, 2], &ALL] {
        cluster.power_cycle(restarted);
        cluster.expect_progress(seconds(3));
        cluster.run_for(seconds(5));
        cluster.expect_one_history(&[1, 2]);
    }
}
