//! The procedures of an operator.

use std::sync::Arc;

use trackmesh_archive::{Archive, MemoryFileSystem, back_up_archive, restore_archive};
use trackmesh_replication::{AdminRequest, AdminResponse, Command};
use trackmesh_types::NodeId;

use crate::cluster::{BACKBONE, Cluster, Station, millis, seconds};

fn submit_command(cluster: &mut Cluster, index: usize, command: Command) {
    let response = cluster.send_admin_request(index, AdminRequest::Submit(command));
    assert!(matches!(response, AdminResponse::Accepted(_)), "{response:?}");
    cluster.run_for(seconds(2));
}

#[test]
fn empty_disks_start_only_after_init() {
    let mut cluster = Cluster::new_stopped(3, BACKBONE, 1);
    (0..3).for_each(|index| cluster.restart_station(index));
    cluster.run_for(seconds(10));
    assert!(cluster.saved.is_empty());
    assert!(cluster.get_status(0).waiting_for.unwrap().contains("`root init`"));
    for index in 0..3 {
        cluster.kill_station(index);
        Archive::create(Arc::new(cluster.stations[index].drive.file_system.clone())).unwrap();
        cluster.restart_station(index);
    }
    cluster.expect_convergence(&[0, 1, 2], seconds(3));
}

#[test]
fn any_member_is_replaced_while_the_others_run() {
    for (station_count, old) in [(1, 0), (3, 0), (3, 1), (5, 4)] {
        let mut cluster = Cluster::new(station_count, BACKBONE, 1);
        cluster.run_for(seconds(100));
        let (old_id, new_id) = (NodeId(old as u16), NodeId(station_count as u16));
        cluster.members.retain(|&member| member != old_id);
        cluster.members.push(new_id);
        cluster.stations.push(Station::default());
        cluster.restart_station(station_count);
        cluster.run_for(seconds(2));
        assert!(cluster.get_status(station_count).waiting_for.is_some());
        let command = Command::ReplaceMember { old: old_id, new: new_id };
        submit_command(&mut cluster, station_count - 1, command);
        let indexes: Vec<usize> = (0..=station_count).filter(|&index| index != old).collect();
        cluster.expect_convergence(&indexes, seconds(5));
        assert!(indexes.iter().all(|&index| cluster.get_status(index).members == cluster.members));
        // The new members recover from a power cut without the old one.
        (0..=station_count).for_each(|index| cluster.kill_station(index));
        indexes.iter().for_each(|&index| cluster.restart_station(index));
        cluster.expect_convergence(&indexes, seconds(5));
    }
}

#[test]
fn invalid_requests_are_refused() {
    let mut cluster = Cluster::new(5, BACKBONE, 1);
    let replace = |old, new| {
        AdminRequest::Submit(Command::ReplaceMember { old: NodeId(old), new: NodeId(new) })
    };
    for (request, reason) in [
        (replace(9, 8), "replica 9 is not a member"),
        (replace(1, 2), "replica 2 is already a member"),
        (AdminRequest::PrepareBranch, "a leader exists, so no recovery is needed"),
    ] {
        assert_eq!(cluster.send_admin_request(1, request), AdminResponse::Refused(reason.into()));
    }
}

#[test]
fn a_forced_recovery_continues_alone_and_admits_the_others_only_on_request() {
    let mut cluster = Cluster::new(3, BACKBONE, 1);
    cluster.run_for(millis(500));
    (0..2).for_each(|index| cluster.kill_station(index));
    cluster.run_for(seconds(5));
    cluster.recover_tier(2, &[2]);
    cluster.expect_convergence(&[2], seconds(3));
    assert_eq!(cluster.get_status(2).members, [NodeId(2)]);
    cluster.restart_station(0);
    cluster.run_for(seconds(2));
    cluster.expect_wait(0, "`root join`");
    assert_eq!(cluster.get_status(2).members, [NodeId(2)]);
    cluster.erase_disk(1);
    cluster.resize_tier(2, &[0, 1, 2]);
    cluster.expect_convergence(&[0, 1, 2], seconds(5));
}

#[test]
fn a_majority_of_lost_disks_needs_a_forced_recovery_on_the_best_log() {
    let mut cluster = Cluster::new(3, BACKBONE, 1);
    cluster.run_for(millis(500));
    for index in 0..2 {
        cluster.kill_station(index);
        cluster.stations[index].drive.file_system = MemoryFileSystem::new();
        cluster.restart_station(index);
    }
    assert_eq!(cluster.run_until(seconds(5), |cluster| cluster.find_leader().is_some()), None);
    let refusal =
        AdminResponse::Refused("replica 2 has the best log: run the command there".into());
    assert_eq!(cluster.send_admin_request(0, AdminRequest::PrepareBranch), refusal);
    let expected = cluster.saved.clone();
    cluster.recover_tier(2, &[0, 1, 2]);
    cluster.saved = expected;
    cluster.expect_convergence(&[0, 1, 2], seconds(5));
}

#[test]
fn a_retention_limit_reaches_every_replica_and_deletes_only_older_cycles() {
    let mut cluster = Cluster::new(3, BACKBONE, 1);
    cluster.run_for(seconds(300));
    let follower = cluster.list_followers()[0];
    submit_command(&mut cluster, follower, Command::SetRetention(Some(100)));
    cluster.kill_station(follower);
    cluster.stations[follower].drive.file_system = MemoryFileSystem::new();
    cluster.restart_station(follower);
    cluster.run_for(seconds(3));
    submit_command(&mut cluster, follower, Command::SetRetention(None));
    let newest_cycle = *cluster.saved.keys().next_back().unwrap();
    cluster.saved.retain(|&cycle, _| cycle >= newest_cycle - 100);
    cluster.expect_convergence(&[0, 1, 2], seconds(3));
    for station in &cluster.stations {
        let oldest_cycle = station.reader.as_ref().unwrap().get_statistics().oldest_cycle;
        assert!(oldest_cycle > Some(newest_cycle - 170));
    }
}

#[test]
fn a_restored_backup_holds_every_cycle_that_was_saved_before_it() {
    let mut cluster = Cluster::new(1, BACKBONE, 1);
    let backup = MemoryFileSystem::new();
    let mut copied_bytes = Vec::new();
    for duration_s in [500, 70] {
        cluster.run_for(seconds(duration_s) + millis(100));
        let source = Arc::new(cluster.stations[0].drive.file_system.clone());
        let summary = back_up_archive(source, Arc::new(backup.clone())).unwrap();
        assert_eq!(summary.newest_cycle, cluster.saved.keys().next_back().copied());
        copied_bytes.push(summary.copied_bytes);
    }
    assert!(copied_bytes[1] < copied_bytes[0] / 3, "the second backup is incremental");
    cluster.kill_station(0);
    cluster.stations[0].drive.file_system = MemoryFileSystem::new();
    restore_archive(Arc::new(backup), Arc::new(cluster.stations[0].drive.file_system.clone()))
        .unwrap();
    cluster.restart_station(0);
    let expected = cluster.saved.clone();
    cluster.recover_tier(0, &[0]);
    cluster.saved = expected;
    cluster.expect_convergence(&[0], seconds(3));
}

#[test]
fn a_late_copy_of_a_command_does_not_undo_a_later_one() {
    let mut cluster = Cluster::initialize_tier(&[0, 1, 2], BACKBONE, 1);
    let replacement = Command::ReplaceMember { old: NodeId(2), new: NodeId(3) };
    cluster.network.delay = seconds(20);
    for command in [replacement, Command::SetRetention(Some(100))] {
        cluster.send_admin_request(1, AdminRequest::Submit(command));
    }
    cluster.network = BACKBONE;
    for retention_cycles in [Some(100), None] {
        submit_command(&mut cluster, 1, Command::SetRetention(retention_cycles));
    }
    cluster.replace_member(2, 3);
    cluster.replace_member(3, 2);
    cluster.run_for(seconds(20));
    let AdminResponse::Accepted(status) = cluster.send_admin_request(0, AdminRequest::GetStatus)
    else {
        panic!("the status request was refused");
    };
    assert_eq!((status.replica.members, status.retention_cycles), (cluster.members, None));
}
