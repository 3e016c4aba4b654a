//! The retention limit under clock steps and on full disks.

use std::sync::Arc;

use trackmesh_archive::Archive;
use trackmesh_replication::{
    AdminRequest, AdminResponse, Command, Entry, GroupStatus, LogPosition, Payload, Storage,
    StoredLog,
};
use trackmesh_types::Cycle;

use crate::cluster::{BACKBONE, Cluster, millis, seconds};

const YEAR_S: u64 = 365 * 86_400;

fn send_request(cluster: &mut Cluster, index: usize, request: AdminRequest) -> GroupStatus {
    match cluster.send_admin_request(index, request) {
        AdminResponse::Accepted(status) => status,
        AdminResponse::Refused(reason) => panic!("refused: {reason}"),
    }
}

fn set_retention(cluster: &mut Cluster, index: usize, cycle_count: Option<u64>) -> GroupStatus {
    send_request(cluster, index, AdminRequest::Submit(Command::SetRetention(cycle_count)))
}

fn get_oldest_cycle(cluster: &Cluster, index: usize) -> Option<Cycle> {
    cluster.stations[index].reader.as_ref().unwrap().get_statistics().oldest_cycle
}

fn fill_disks(cluster: &mut Cluster, indexes: &[usize]) {
    // Between two proposals, so that the next entry fails on the leader's disk too.
    cluster.run_for(millis(500));
    for disk in indexes.iter().map(|&index| &cluster.stations[index].drive.file_system) {
        disk.set_capacity(disk.count_bytes());
    }
    cluster.run_for(seconds(5));
    for &index in indexes {
        let waiting_for = cluster.get_status(index).waiting_for.unwrap_or_default();
        assert!(waiting_for.contains("disk"), "{}", cluster.describe_stations());
    }
}

fn restart_stations(cluster: &mut Cluster, indexes: &[usize]) {
    indexes.iter().for_each(|&index| cluster.kill_station(index));
    indexes.iter().for_each(|&index| cluster.restart_station(index));
    cluster.run_for(seconds(3));
}

/// Asserts that the replicas save cycles, and that each holds at least the last `cycle_count`.
fn expect_history(cluster: &mut Cluster, indexes: &[usize], cycle_count: usize) {
    cluster.expect_progress(seconds(10));
    cluster.run_for(seconds(5));
    let oldest_cycle = *cluster.saved.keys().rev().take(cycle_count).next_back().unwrap();
    cluster.saved.retain(|&cycle, _| cycle >= oldest_cycle);
    cluster.expect_convergence(indexes, seconds(5));
}

#[test]
fn cycles_that_a_clock_step_skips_do_not_count_towards_the_limit() {
    let mut cluster = Cluster::new(3, BACKBONE, 1);
    cluster.run_for(seconds(5));
    set_retention(&mut cluster, 0, Some(400));
    cluster.run_for(seconds(200));
    let oldest_cycle = get_oldest_cycle(&cluster, 0);
    cluster.first_cycle = cluster.first_cycle + YEAR_S;
    cluster.run_for(seconds(180));
    cluster.expect_convergence(&[0, 1, 2], seconds(3));
    cluster.run_for(seconds(200));
    expect_history(&mut cluster, &[0, 1, 2], 400);
    assert!((0..3).all(|index| get_oldest_cycle(&cluster, index) > oldest_cycle));
}

#[test]
fn an_expiry_that_a_wrong_clock_left_in_the_archive_deletes_nothing() {
    let mut cluster = Cluster::new(1, BACKBONE, 1);
    cluster.run_for(seconds(5));
    set_retention(&mut cluster, 0, Some(400));
    cluster.run_for(seconds(200));
    cluster.kill_station(0);
    let mut archive =
        Archive::open(Arc::new(cluster.stations[0].drive.file_system.clone())).unwrap();
    let StoredLog { term, entries, .. } = archive.take_log();
    let position = LogPosition { term, index: entries[entries.len() - 1].position.index + 1 };
    let payload = Payload::Expiry(cluster.first_cycle + YEAR_S);
    archive.append_entries(term, &[Entry { position, payload }]).unwrap();
    cluster.restart_station(0);
    cluster.run_for(seconds(10));
    cluster.expect_convergence(&[0], seconds(3));
}

#[test]
fn a_limit_frees_disks_that_are_all_full() {
    for (indexes, restarts) in
        [(&[0][..], false), (&[0], true), (&[0, 1, 2], false), (&[0, 1, 2], true)]
    {
        let mut cluster = Cluster::new(indexes.len(), BACKBONE, 1);
        cluster.run_for(seconds(400));
        fill_disks(&mut cluster, indexes);
        if restarts {
            restart_stations(&mut cluster, indexes);
        }
        assert!(set_retention(&mut cluster, indexes.len() - 1, Some(100)).is_retention_pending);
        expect_history(&mut cluster, indexes, 100);
        cluster.run_for(seconds(400));
        restart_stations(&mut cluster, indexes);
        expect_history(&mut cluster, indexes, 100);
        for &index in indexes {
            let status = send_request(&mut cluster, index, AdminRequest::GetStatus);
            assert_eq!((status.retention_cycles, status.is_retention_pending), (Some(100), false));
        }
    }
}

#[test]
fn a_limit_frees_disks_that_fill_during_a_proposal() {
    for delay_ms in 0..5 {
        let mut cluster = Cluster::new(3, BACKBONE, 1);
        cluster.run_for(seconds(400) + millis(delay_ms));
        for disk in cluster.stations.iter().map(|station| &station.drive.file_system) {
            disk.set_capacity(disk.count_bytes());
        }
        cluster.run_for(seconds(5));
        assert!(set_retention(&mut cluster, 0, Some(100)).is_retention_pending);
        expect_history(&mut cluster, &[0, 1, 2], 100);
    }
}

#[test]
fn a_limit_that_the_majority_saves_frees_the_one_full_disk() {
    let mut cluster = Cluster::new(3, BACKBONE, 1);
    cluster.run_for(seconds(400));
    fill_disks(&mut cluster, &[2]);
    set_retention(&mut cluster, 0, Some(100));
    expect_history(&mut cluster, &[0, 1, 2], 100);
}

#[test]
fn a_pending_limit_outlasts_a_restart_and_is_saved_once_there_is_space() {
    let mut cluster = Cluster::new(3, BACKBONE, 1);
    cluster.run_for(seconds(20));
    fill_disks(&mut cluster, &[0, 1, 2]);
    set_retention(&mut cluster, 0, Some(5000));
    cluster.run_for(seconds(1));
    restart_stations(&mut cluster, &[0, 1, 2]);
    cluster.stations.iter().for_each(|station| station.drive.file_system.set_capacity(u64::MAX));
    expect_history(&mut cluster, &[0, 1, 2], 5000);
    let status = send_request(&mut cluster, 2, AdminRequest::GetStatus);
    assert_eq!((status.retention_cycles, status.is_retention_pending), (Some(5000), false));
}

#[test]
fn a_pending_limit_does_not_undo_a_later_one() {
    let mut cluster = Cluster::new(3, BACKBONE, 1);
    cluster.run_for(seconds(20));
    fill_disks(&mut cluster, &[0, 1, 2]);
    set_retention(&mut cluster, 0, Some(5000));
    cluster.run_for(seconds(1));
    cluster.cuts.extend([(0, 1), (0, 2), (1, 0), (2, 0)]);
    cluster.stations.iter().for_each(|station| station.drive.file_system.set_capacity(u64::MAX));
    cluster.run_for(seconds(10));
    set_retention(&mut cluster, 1, None);
    cluster.run_for(seconds(30));
    cluster.cuts.clear();
    cluster.expect_convergence(&[0, 1, 2], seconds(5));
    restart_stations(&mut cluster, &[0, 1, 2]);
    assert_eq!(cluster.find_leader(), Some(0));
    assert_eq!(send_request(&mut cluster, 0, AdminRequest::GetStatus).retention_cycles, None);
}

#[test]
fn the_status_forecasts_a_full_disk_unless_the_limit_prevents_it() {
    let mut cluster = Cluster::new(1, BACKBONE, 1);
    cluster.run_for(seconds(120));
    let disk = &cluster.stations[0].drive.file_system;
    disk.set_capacity(disk.count_bytes() / 120 * 86_400 * 5);
    for (retention_days, is_filling) in [(None, true), (Some(6), true), (Some(4), false)] {
        set_retention(&mut cluster, 0, retention_days.map(|days| days * 86_400));
        cluster.run_for(seconds(3));
        let days = cluster.get_status(0).disk_full_in_days;
        assert_eq!(days.map(f64::round), is_filling.then_some(5.0));
    }
}

/// Asserts that all of the three replicas have `cycle_count` in their logs.
#[track_caller]
fn expect_logged_retention(cluster: &mut Cluster, cycle_count: Option<u64>) {
    cluster.stations.iter().for_each(|station| station.drive.file_system.set_capacity(u64::MAX));
    cluster.run_for(seconds(10));
    for index in 0..3 {
        let status = send_request(cluster, index, AdminRequest::GetStatus);
        assert_eq!((status.retention_cycles, status.is_retention_pending), (cycle_count, false));
    }
}

#[test]
fn a_limit_that_is_set_on_the_one_full_replica_is_logged_by_the_others() {
    let mut cluster = Cluster::new(3, BACKBONE, 1);
    for cycle_count in [Some(5000), None] {
        fill_disks(&mut cluster, &[2]);
        set_retention(&mut cluster, 2, cycle_count);
        cluster.run_for(millis(250));
        for index in 0..3 {
            let status = send_request(&mut cluster, index, AdminRequest::GetStatus);
            assert_eq!(
                (status.retention_cycles, status.is_retention_pending),
                (cycle_count, false)
            );
        }
        expect_logged_retention(&mut cluster, cycle_count);
    }
}

#[test]
fn a_limit_that_is_set_on_the_leader_frees_the_disks_of_both_followers() {
    let mut cluster = Cluster::new(3, BACKBONE, 1);
    cluster.run_for(seconds(400));
    let (leader, followers) = (cluster.find_leader().unwrap(), cluster.list_followers());
    fill_disks(&mut cluster, &followers);
    assert!(set_retention(&mut cluster, leader, Some(100)).is_retention_pending);
    expect_history(&mut cluster, &[0, 1, 2], 100);
    expect_logged_retention(&mut cluster, Some(100));
}

#[test]
fn a_leader_that_missed_the_last_pending_limit_logs_it() {
    for earlier_cycle_count in [None, Some(4000)] {
        let mut cluster = Cluster::new(3, BACKBONE, 1);
        fill_disks(&mut cluster, &[0, 1, 2]);
        if earlier_cycle_count.is_some() {
            set_retention(&mut cluster, 1, earlier_cycle_count);
            cluster.run_for(seconds(2));
        }
        cluster.kill_station(0);
        cluster.run_for(seconds(2));
        set_retention(&mut cluster, 2, Some(5000));
        cluster.run_for(seconds(2));
        // After a restart of all, the lowest ID among equal logs leads.
        (1..3).for_each(|index| cluster.kill_station(index));
        for index in 0..3 {
            cluster.stations[index].drive.file_system.set_capacity(u64::MAX);
            cluster.restart_station(index);
        }
        expect_logged_retention(&mut cluster, Some(5000));
        assert_eq!(cluster.find_leader(), Some(0));
    }
}

#[test]
fn a_full_replica_that_reaches_no_majority_takes_no_limit() {
    let mut cluster = Cluster::new(3, BACKBONE, 1);
    cluster.run_for(seconds(400));
    fill_disks(&mut cluster, &[2]);
    cluster.isolate_station(2);
    cluster.run_for(seconds(2));
    assert_eq!(set_retention(&mut cluster, 2, Some(100)).retention_cycles, None);
    cluster.run_for(seconds(5));
    assert_eq!(get_oldest_cycle(&cluster, 2), get_oldest_cycle(&cluster, 0));
}

#[test]
fn a_limit_is_not_confirmed_while_an_earlier_one_waits_for_its_commit() {
    let mut cluster = Cluster::new(3, BACKBONE, 1);
    let now = cluster.now;
    cluster.stations.iter_mut().for_each(|station| station.drive.set_sync_delay(now, seconds(1)));
    assert!(!set_retention(&mut cluster, 0, Some(5000)).is_command_complete);
    let repeat_request = |_: &usize| {
        cluster.run_for(millis(250));
        set_retention(&mut cluster, 1, None).is_command_complete
    };
    assert!((0..40).find(repeat_request) >= Some(4));
    expect_logged_retention(&mut cluster, None);
}

/// Repeats the request for up to 10 s, as the command does. Returns whether it was confirmed.
fn run_retention_command(cluster: &mut Cluster, index: usize, cycle_count: Option<u64>) -> bool {
    (0..40).any(|_| {
        cluster.run_for(millis(250));
        set_retention(cluster, index, cycle_count).is_command_complete
    })
}

fn free_disks(cluster: &mut Cluster, indexes: &[usize]) {
    for &index in indexes {
        cluster.stations[index].drive.file_system.set_capacity(u64::MAX);
    }
    cluster.run_for(seconds(15));
}

#[test]
fn a_pending_limit_on_an_absent_replica_does_not_undo_a_return_to_the_saved_limit() {
    // Each pending limit has a higher index than the last, so many exceed the end of the log.
    for (saved_cycle_count, command_count) in [(None, 1), (Some(9000), 1), (None, 12)] {
        let mut cluster = Cluster::new(3, BACKBONE, 1);
        set_retention(&mut cluster, 0, saved_cycle_count);
        fill_disks(&mut cluster, &[0, 1, 2]);
        for cycle_count in 5000..5000 + command_count {
            assert!(run_retention_command(&mut cluster, 0, Some(cycle_count)));
        }
        cluster.kill_station(2);
        assert!(run_retention_command(&mut cluster, 0, saved_cycle_count));
        free_disks(&mut cluster, &[0, 1, 2]);
        cluster.restart_station(2);
        expect_logged_retention(&mut cluster, saved_cycle_count);
    }
}

#[test]
fn the_pending_limit_of_an_unconfirmed_command_does_not_undo_its_opposite() {
    for is_opposite_pending in [false, true] {
        let mut cluster = Cluster::new(3, BACKBONE, 1);
        fill_disks(&mut cluster, &[0, 1, 2]);
        cluster.isolate_station(0);
        assert!(set_retention(&mut cluster, 0, Some(5000)).is_retention_pending);
        free_disks(&mut cluster, if is_opposite_pending { &[] } else { &[1, 2] });
        assert!(run_retention_command(&mut cluster, 1, None));
        cluster.run_for(seconds(2));
        cluster.cuts.clear();
        expect_logged_retention(&mut cluster, None);
    }
}

#[test]
fn the_pending_limit_of_an_absent_replica_with_the_longest_log_does_not_undo_its_opposite() {
    let mut cluster = Cluster::new(3, BACKBONE, 1);
    let (leader, followers) = (cluster.find_leader().unwrap(), cluster.list_followers());
    // The leader goes on appending entries that the followers cannot write.
    fill_disks(&mut cluster, &followers);
    cluster.isolate_station(leader);
    assert!(set_retention(&mut cluster, leader, Some(5000)).is_retention_pending);
    followers.iter().for_each(|&index| cluster.power_cycle(&[index]));
    cluster.run_for(seconds(3));
    assert!(run_retention_command(&mut cluster, followers[0], None));
    cluster.run_for(seconds(2));
    cluster.cuts.clear();
    cluster.run_for(seconds(2));
    expect_logged_retention(&mut cluster, None);
}

#[test]
fn a_limit_frees_a_full_disk_while_another_is_stalled() {
    for (stalled, index) in [0, 1].into_iter().flat_map(|i| [(i, 0), (i, 1), (i, 2)]) {
        let mut cluster = Cluster::new(3, BACKBONE, 1);
        cluster.run_for(seconds(400));
        fill_disks(&mut cluster, &[2]);
        cluster.stations[stalled].drive.set_sync_delay(cluster.now, seconds(40));
        // This entry is committed only after the next limit has become pending.
        set_retention(&mut cluster, 0, Some(5000));
        cluster.run_for(seconds(4));
        assert!(run_retention_command(&mut cluster, index, Some(100)));
        expect_history(&mut cluster, &[1 - stalled, 2], 100);
        cluster.stations[stalled].drive.set_sync_delay(cluster.now, seconds(0));
        cluster.run_for(seconds(40));
        expect_logged_retention(&mut cluster, Some(100));
    }
}

#[test]
fn a_replica_that_stays_full_drops_a_superseded_pending_limit() {
    let mut cluster = Cluster::new(3, BACKBONE, 1);
    fill_disks(&mut cluster, &[0, 1, 2]);
    assert!(run_retention_command(&mut cluster, 0, Some(5000)));
    free_disks(&mut cluster, &[0, 1]);
    assert!(run_retention_command(&mut cluster, 2, Some(4000)));
    let status = send_request(&mut cluster, 2, AdminRequest::GetStatus);
    assert_eq!((status.retention_cycles, status.is_retention_pending), (Some(4000), false));
}

#[test]
fn a_pending_limit_is_confirmed_only_if_a_majority_has_stored_it() {
    for (station_count, read_only_count) in [(1, 1), (3, 1), (3, 2), (3, 3)] {
        let mut cluster = Cluster::new(station_count, BACKBONE, 1);
        fill_disks(&mut cluster, &[0, 1, 2][..station_count]);
        for station in &cluster.stations[..read_only_count] {
            station.drive.file_system.set_full(true);
        }
        let is_confirmed = run_retention_command(&mut cluster, 0, Some(5000));
        assert_eq!(is_confirmed, read_only_count <= station_count / 2);
    }
}

#[test]
fn a_restarted_replica_is_only_checking_unless_it_lacks_history() {
    for is_disk_lost in [false, true] {
        let mut cluster = Cluster::new(3, BACKBONE, 1);
        cluster.run_for(seconds(1800));
        let index = cluster.list_followers()[0];
        cluster.kill_station(index);
        if is_disk_lost {
            cluster.erase_disk(index);
        }
        cluster.restart_station(index);
        let is_only_checking = |cluster: &Cluster| cluster.get_status(index).is_only_checking;
        let elapsed = cluster.run_until(seconds(60), is_only_checking);
        assert_eq!(elapsed.is_none(), is_disk_lost, "{}", cluster.describe_stations());
        cluster.expect_convergence(&[index], seconds(60));
        assert!(!is_only_checking(&cluster));
    }
}
