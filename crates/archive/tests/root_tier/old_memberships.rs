//! Replicas whose logs name other members than the root tier has.

use trackmesh_archive::MemoryFileSystem;
use trackmesh_replication::{AdminRequest, AdminResponse};

use crate::{
    cluster::{BACKBONE, Cluster, millis, seconds},
    operator::list_node_ids,
};

const ALL: [usize; 3] = [0, 1, 2];

/// Returns a tier of three, and a backup from the time when replica 0 was its only member.
fn create_grown_tier() -> (Cluster, MemoryFileSystem) {
    let mut cluster = Cluster::initialize_tier(&[0], BACKBONE, 1);
    let backup = cluster.create_backup(0);
    (1..3).for_each(|new| cluster.replace_member(None, new));
    cluster.run_for(seconds(5));
    (cluster, backup)
}

#[test]
fn a_former_only_member_does_not_lead_while_its_configuration_names_others() {
    for restarted in [&ALL[..1], &ALL] {
        let (mut cluster, backup) = create_grown_tier();
        cluster.restore_backup(0, &backup);
        cluster.isolate_station(0);
        cluster.power_cycle(restarted);
        assert_eq!(cluster.run_until(seconds(15), |c| c.get_replica(0).is_leader()), None);
        cluster.expect_wait(0, "replicas 1, 2, which its configuration names");
        cluster.cuts.clear();
        cluster.expect_one_history(&ALL);
        assert_eq!(cluster.count_abandoned_archives(0), 0);
    }
}

#[test]
fn a_former_only_member_with_its_old_configuration_stops_on_hearing_the_others() {
    let (mut cluster, backup) = create_grown_tier();
    cluster.restore_backup(0, &backup);
    cluster.expect_progress(seconds(2));
    cluster.start_with_configuration(0, &[0]);
    cluster.expect_one_history(&ALL);
    assert_eq!(cluster.get_status(0).members, cluster.members);
}

#[test]
fn an_operator_decides_between_a_former_only_member_and_stopped_later_members() {
    for chosen in [0, 1] {
        let (mut cluster, backup) = create_grown_tier();
        (1..3).for_each(|index| cluster.kill_station(index));
        cluster.restore_backup(0, &backup);
        cluster.members = list_node_ids(&[0]);
        cluster.restart_station(0);
        cluster.run_for(seconds(5));
        (1..3).for_each(|index| cluster.start_with_configuration(index, &ALL));
        cluster.run_for(seconds(5));
        ALL.into_iter().for_each(|index| cluster.expect_wait(index, "`root recover` on a replica"));
        cluster.reset_saved(&cluster.stations[chosen].reader.clone().unwrap());
        cluster.force_recovery(chosen);
        if chosen == 0 {
            (1..3).for_each(|new| cluster.replace_member(None, new));
        }
        cluster.expect_one_history(&ALL);
    }
}

#[test]
fn the_only_member_after_a_forced_recovery_resumes_once_it_is_configured_alone() {
    let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
    (1..3).for_each(|index| cluster.kill_station(index));
    cluster.run_for(seconds(3));
    cluster.members = list_node_ids(&[0]);
    cluster.force_recovery(0);
    cluster.expect_one_history(&[0]);
    cluster.start_with_configuration(0, &ALL);
    cluster.run_for(seconds(3));
    cluster.expect_wait(0, "set `replicas = [0]`");
    cluster.start_with_configuration(0, &[0]);
    cluster.expect_one_history(&[0]);
}

#[test]
fn a_forced_recovery_names_a_new_member_with_a_better_log() {
    let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
    let backup = cluster.create_backup(1);
    cluster.replace_member(Some(2), 3);
    cluster.run_for(seconds(15));
    [0, 2].into_iter().for_each(|index| cluster.erase_disk(index));
    cluster.restore_backup(1, &backup);
    cluster.restart_station(1);
    cluster.run_for(seconds(3));
    let refusal = "replica 3 has the best log: run the command there";
    let response = cluster.send_admin_request(1, AdminRequest::ForceRecovery);
    assert_eq!(response, AdminResponse::Refused(refusal.into()));
    cluster.force_recovery(3);
    cluster.expect_one_history(&[1, 3]);
}

#[test]
fn a_forced_recovery_continues_from_a_replica_that_its_log_does_not_name() {
    let mut cluster = Cluster::initialize_tier(&[0], BACKBONE, 1);
    let backup = cluster.create_backup(0);
    cluster.restore_after_total_loss(&[4], &backup);
    cluster.run_for(seconds(3));
    cluster.expect_wait(4, "`root recover`");
    cluster.force_recovery(4);
    cluster.expect_one_history(&[4]);
}

#[test]
fn after_a_total_loss_the_configured_replicas_resume_from_a_backup_with_other_members() {
    for (old, new) in [(&ALL[..], [0, 1, 3]), (&ALL, [3, 4, 5]), (&[0], ALL)] {
        let mut cluster = Cluster::initialize_tier(old, BACKBONE, 1);
        let backup = cluster.create_backup(0);
        cluster.restore_after_total_loss(&new, &backup);
        cluster.expect_one_history(&new);
        assert!(new.iter().all(|&index| cluster.get_status(index).members == cluster.members));
    }
}

#[test]
fn old_configurations_do_not_undo_a_replacement() {
    let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
    cluster.replace_member(Some(2), 3);
    cluster.kill_station(3);
    ALL.into_iter().for_each(|index| cluster.start_with_configuration(index, &ALL));
    assert_eq!(cluster.run_until(seconds(5), |cluster| cluster.find_leader().is_some()), None);
    cluster.restart_station(3);
    assert!(cluster.run_until(millis(500), |cluster| cluster.find_leader().is_some()).is_some());
    cluster.expect_one_history(&[0, 1, 3]);
}
