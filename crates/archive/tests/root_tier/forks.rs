//! Archives of another history: abandoned by a restore or a forced recovery, or of another tier.

use std::sync::Arc;

use trackmesh_archive::{ArchiveReader, FileSystem, MemoryFileSystem};
use trackmesh_replication::{AdminRequest, AdminResponse};
use trackmesh_types::PartialHistory;

use crate::{
    cluster::{BACKBONE, Cluster, millis, seconds},
    forced_recoveries::roll_back_disk,
    operator::{list_node_ids, read_all_pictures},
};

const ALL: [usize; 3] = [0, 1, 2];

/// Returns a tier that was restored from an older backup, and a backup that is `duration_s` and
/// `restart_count` recoveries newer than that.
fn create_restored_tier(duration_s: u64, restart_count: u64) -> (Cluster, MemoryFileSystem) {
    let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
    cluster.run_for(millis(100));
    let older = cluster.create_backup(0);
    for _ in 0..restart_count {
        cluster.power_cycle(&ALL);
        cluster.expect_one_history(&ALL);
    }
    cluster.run_for(seconds(duration_s));
    let newer = cluster.create_backup(2);
    cluster.restore_after_total_loss(&ALL, &older);
    cluster.run_for(seconds(30));
    (cluster, newer)
}

#[track_caller]
fn expect_set_aside(cluster: &Cluster, index: usize, backup: &MemoryFileSystem) {
    let (disk, copy) = (&cluster.stations[index].drive.file_system, MemoryFileSystem::new());
    let [root] = &disk.list_directory("abandoned").unwrap()[..] else { panic!("not one archive") };
    for directory in ["log", "history/00000000"] {
        let source = format!("abandoned/{}/{directory}", root.name);
        for file in disk.list_directory(&source).unwrap() {
            let bytes = disk.read_file(&format!("{source}/{}", file.name)).unwrap();
            copy.write_file_atomically(&format!("{directory}/{}", file.name), &bytes).unwrap();
        }
    }
    let [kept, expected] = [copy, backup.clone()]
        .map(|disk| read_all_pictures(&ArchiveReader::open(Arc::new(disk)).unwrap()));
    assert!(kept.starts_with(&expected));
}

#[test]
fn an_abandoned_backup_is_set_aside_whatever_its_length_and_term() {
    for (duration_s, restart_count) in [(5, 0), (5, 1), (5, 3), (200, 0), (200, 1), (200, 3)] {
        for restarted in [&ALL[..1], &ALL] {
            let (mut cluster, abandoned) = create_restored_tier(duration_s, restart_count);
            cluster.restore_backup(0, &abandoned);
            cluster.power_cycle(restarted);
            cluster.expect_progress(millis(1500));
            cluster.expect_one_history(&ALL);
            expect_set_aside(&cluster, 0, &abandoned);
        }
    }
}

#[test]
fn an_abandoned_backup_on_a_majority_does_not_win() {
    let (mut cluster, abandoned) = create_restored_tier(200, 3);
    (0..2).for_each(|index| cluster.restore_backup(index, &abandoned));
    cluster.power_cycle(&ALL);
    assert_eq!(cluster.run_until(seconds(10), |cluster| cluster.find_leader().is_some()), None);
    cluster.expect_wait(0, "replicas 2 have abandoned its history");
    cluster.expect_wait(2, "`root recover`");
    let response = cluster.send_admin_request(0, AdminRequest::ForceRecovery);
    assert!(matches!(response, AdminResponse::Refused(_)));
    cluster.force_recovery(2);
    cluster.expect_one_history(&ALL);
}

#[test]
fn an_abandoned_archive_refills_no_replica() {
    let (mut cluster, abandoned) = create_restored_tier(200, 0);
    cluster.replace_member(Some(0), 3);
    cluster.restore_backup(0, &abandoned);
    cluster.start_with_configuration(0, &ALL);
    cluster.erase_disk(2);
    cluster.run_for(seconds(3));
    cluster.restart_station(2);
    cluster.expect_one_history(&[1, 2, 3]);
    cluster.expect_wait(0, "have abandoned its history");
    assert_eq!(cluster.get_status(0).partial_history, Some(PartialHistory::Abandoned));
    assert_eq!(cluster.count_abandoned_archives(0), 0);
}

#[test]
fn the_archive_of_another_tier_is_set_aside() {
    for (other_members, duration_s) in [(&[2][..], 0), (&[2], 200), (&ALL, 0), (&ALL, 200)] {
        let mut other_tier = Cluster::initialize_tier(other_members, BACKBONE, 2);
        other_tier.run_for(seconds(duration_s));
        let foreign = other_tier.create_backup(2);
        let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
        cluster.run_for(seconds(30));
        cluster.restore_backup(2, &foreign);
        cluster.power_cycle(&ALL);
        cluster.expect_one_history(&ALL);
        cluster.restore_backup(3, &foreign);
        cluster.replace_member(Some(0), 3);
        (2..4).for_each(|index| expect_set_aside(&cluster, index, &foreign));
    }
}

#[test]
fn a_backup_from_before_a_forced_recovery_and_many_terms_joins() {
    let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
    let backup = cluster.create_backup(1);
    cluster.run_for(millis(2500));
    (1..3).for_each(|index| cluster.erase_disk(index));
    cluster.power_cycle(&ALL);
    cluster.run_for(seconds(2));
    cluster.force_recovery(0);
    for round in 0..400 {
        cluster.run_for(seconds(1));
        let leader = [cluster.find_leader().unwrap()];
        cluster.power_cycle(if round % 4 == 0 { &ALL } else { &leader });
    }
    cluster.expect_one_history(&ALL);
    cluster.restore_backup(1, &backup);
    cluster.restart_station(1);
    cluster.expect_one_history(&ALL);
    assert_eq!(cluster.count_abandoned_archives(1), 0);
}

/// Cuts off each replica of `recovered`, and forces a recovery on it. The others keep running.
fn create_split_tier(recovered: &[usize]) -> Cluster {
    let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
    recovered.iter().for_each(|&index| cluster.isolate_station(index));
    cluster.run_for(seconds(3));
    cluster.checks_promises = false;
    recovered.iter().for_each(|&index| cluster.force_recovery(index));
    cluster.run_for(seconds(30));
    assert_eq!(ALL.iter().filter(|&&index| cluster.get_replica(index).is_leader()).count(), 2);
    cluster
}

#[test]
fn only_one_side_of_a_forced_recovery_saves_once_they_meet() {
    for recovered in [&[2][..], &[1, 2]] {
        let mut cluster = create_split_tier(recovered);
        cluster.cuts.clear();
        cluster.run_for(seconds(1));
        let (winners, losers): (Vec<usize>, Vec<usize>) =
            ALL.iter().partition(|&&index| cluster.get_status(index).leader.is_some());
        assert!(matches!(winners[..], [winner] if recovered.contains(&winner)), "{winners:?}");
        assert!(!cluster.get_status(losers[1]).history_complete);
        cluster.reset_saved(&cluster.stations[winners[0]].reader.clone().unwrap());
        (cluster.members, cluster.checks_promises) = (list_node_ids(&winners), true);
        losers.into_iter().for_each(|new| cluster.replace_member(None, new));
    }
}

#[test]
fn an_old_backup_joins_its_leader_beside_an_abandoned_replica_with_later_cycles() {
    let mut cluster = create_split_tier(&[1, 2]);
    let backups = ALL.map(|index| cluster.create_backup(index));
    cluster.run_for(seconds(10));
    cluster.cuts.clear();
    cluster.run_for(seconds(3));
    let winner = cluster.find_leader().unwrap();
    cluster.reset_saved(&cluster.stations[winner].reader.clone().unwrap());
    (cluster.members, cluster.checks_promises) = (list_node_ids(&[winner]), true);
    cluster.restore_backup(0, &backups[winner]);
    cluster.start_with_configuration(0, &ALL);
    cluster.run_for(seconds(1));
    cluster.expect_wait(0, "`root replace`");
    cluster.replace_member(None, 0);
    assert_eq!(cluster.count_abandoned_archives(0), 0);
}

/// Restarts all replicas, station 0 on an abandoned history that was saved on clocks an hour ahead.
fn restart_with_future_cycles(is_restored: bool) -> Cluster {
    let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
    let (older, first_cycle) = (cluster.create_backup(0), cluster.first_cycle);
    cluster.first_cycle = first_cycle + 3600;
    cluster.power_cycle(&ALL);
    cluster.run_for(seconds(5));
    let abandoned = cluster.create_backup(0);
    cluster.first_cycle = first_cycle;
    cluster.restore_after_total_loss(&ALL, &older);
    cluster.run_for(millis(5500));
    roll_back_disk(&mut cluster, &abandoned, is_restored);
    cluster.power_cycle(&ALL);
    cluster
}

#[test]
fn an_abandoned_backup_with_future_cycles_does_not_block_a_restart_of_all() {
    restart_with_future_cycles(true).expect_progress(seconds(3));
}

#[test]
#[should_panic(expected = "replicas 0 have abandoned its history")]
fn an_abandoned_disk_image_with_future_cycles_does_not_block_a_restart_of_all() {
    restart_with_future_cycles(false).expect_progress(seconds(3));
}
