//! Replicas whose logs name other members than the root tier has.

use crate::cluster::{BACKBONE, Cluster, millis, seconds};

const ALL: [usize; 3] = [0, 1, 2];

/// Releases without epochs grew a tier of one within its epoch.
#[test]
fn an_only_member_does_not_lead_while_its_configuration_names_unknown_stations() {
    let mut cluster = Cluster::initialize_tier(&[0], BACKBONE, 1);
    cluster.start_with_configuration(0, &ALL);
    assert_eq!(cluster.run_until(seconds(15), |c| c.get_replica(0).is_leader()), None);
    cluster.expect_wait(0, "replicas 1, 2, which its configuration names");
    cluster.start_with_configuration(0, &[0]);
    cluster.expect_one_history(&[0]);
}

#[test]
fn the_only_member_after_a_forced_recovery_resumes_with_its_old_configuration() {
    let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
    (1..3).for_each(|index| cluster.kill_station(index));
    cluster.run_for(seconds(3));
    cluster.recover_tier(0, &[0]);
    cluster.expect_one_history(&[0]);
    cluster.start_with_configuration(0, &ALL);
    cluster.expect_one_history(&[0]);
}

#[test]
fn a_forced_recovery_names_a_new_member_with_a_better_log() {
    let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
    let backup = cluster.create_backup(1);
    cluster.replace_member(2, 3);
    cluster.run_for(seconds(15));
    [0, 2].into_iter().for_each(|index| cluster.erase_disk(index));
    cluster.restore_backup(1, &backup);
    cluster.restart_station(1);
    cluster.run_for(seconds(3));
    let refusal = "replica 3 has the best log: run the command there";
    assert_eq!(cluster.prepare_branch(1).as_deref(), Some(refusal));
    cluster.recover_tier(3, &[1, 3]);
    cluster.expect_one_history(&[1, 3]);
}

#[test]
fn a_forced_recovery_continues_from_a_replica_that_its_log_does_not_name() {
    let mut cluster = Cluster::initialize_tier(&[0], BACKBONE, 1);
    let backup = cluster.create_backup(0);
    cluster.restore_after_total_loss(&[4], &backup);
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
    cluster.replace_member(2, 3);
    cluster.kill_station(3);
    ALL.into_iter().for_each(|index| cluster.start_with_configuration(index, &ALL));
    assert_eq!(cluster.run_until(seconds(5), |cluster| cluster.find_leader().is_some()), None);
    cluster.restart_station(3);
    assert!(cluster.run_until(millis(500), |cluster| cluster.find_leader().is_some()).is_some());
    cluster.expect_one_history(&[0, 1, 3]);
}
