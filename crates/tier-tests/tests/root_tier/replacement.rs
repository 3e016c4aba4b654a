//! `root replace` under faults.

use trackmesh_replication::{AdminRequest, AdminResponse, Command};
use trackmesh_types::{NodeId, ReplicaState};

use crate::cluster::{BACKBONE, Cluster, Station, millis, seconds};

/// Starts an empty station that is configured to replace the one at `old`, and returns its index.
pub fn start_new_station(cluster: &mut Cluster, old: usize) -> usize {
    let new = cluster.stations.len();
    cluster.stations.push(Station::default());
    restart_new_station(cluster, old, new);
    new
}

/// Only the configuration of `new` names the members after the replacement of `old`.
pub fn restart_new_station(cluster: &mut Cluster, old: usize, new: usize) {
    let members = cluster.members.clone();
    cluster.members.retain(|&member| member != NodeId(old as u16));
    cluster.members.push(NodeId(new as u16));
    cluster.restart_station(new);
    cluster.members = members;
}

/// Sends the request of `root replace` to the station at `index`. Returns whether it is complete.
pub fn request_replacement(cluster: &mut Cluster, index: usize, old: usize, new: usize) -> bool {
    let command = Command::ReplaceMember { old: NodeId(old as u16), new: NodeId(new as u16) };
    match cluster.send_admin_request(index, AdminRequest::Submit(command)) {
        AdminResponse::Accepted(status) => status.is_command_complete,
        AdminResponse::Refused(reason) => panic!("station {index} refused: {reason}"),
    }
}

/// Repeats the request for up to 10 s, as the command does.
pub fn run_replacement(cluster: &mut Cluster, index: usize, old: usize, new: usize) -> bool {
    (0..40).any(|_| {
        cluster.run_for(millis(250));
        request_replacement(cluster, index, old, new)
    })
}

#[test]
fn a_station_that_cannot_write_does_not_become_a_member() {
    for station_count in [1, 3] {
        let mut cluster = Cluster::new(station_count, BACKBONE, 1);
        cluster.track_count = 400;
        cluster.run_for(seconds(30));
        let new = start_new_station(&mut cluster, 0);
        // The term fits, and the receipt of the checkpoint leaves before its write fails.
        let drive = &mut cluster.stations[new].drive;
        drive.file_system.set_capacity(drive.file_system.count_bytes() + 1000);
        drive.set_sync_delay(cluster.now, millis(50));
        assert!(!run_replacement(&mut cluster, 0, 0, new));
        assert_eq!(cluster.get_status(0).members, cluster.members);
        cluster.expect_progress(millis(1010));
        cluster.stations[new].drive.file_system.set_capacity(u64::MAX);
        assert!(run_replacement(&mut cluster, 0, 0, new));
        cluster.expect_convergence(&[new], seconds(5));
    }
}

#[test]
fn a_replacement_is_complete_on_any_station_only_once_the_new_one_votes() {
    for (index, old) in [(0, 0), (2, 0), (1, 1), (3, 1)] {
        let mut cluster = Cluster::new(3, BACKBONE, 1);
        let new = start_new_station(&mut cluster, old);
        assert!(run_replacement(&mut cluster, index, old, new), "station {index}");
        assert_ne!(cluster.get_status(new).state, ReplicaState::Recovering);
        (0..2).for_each(|index| cluster.kill_station(index));
        cluster.expect_convergence(&[2, new], seconds(3));
    }
}

#[test]
fn a_leader_that_cannot_reach_its_replacement_hands_over() {
    for index in 0..2 {
        let mut cluster = Cluster::new(3, BACKBONE, 1);
        let old = cluster.find_leader().unwrap();
        let new = start_new_station(&mut cluster, old);
        cluster.cuts.extend([(old, new), (new, old)]);
        assert!(run_replacement(&mut cluster, index, old, new));
        cluster.expect_convergence(&[new], seconds(3));
    }
}

#[test]
fn a_replacement_that_waits_for_its_station_lets_a_restarted_member_vote() {
    let mut cluster = Cluster::new(3, BACKBONE, 1);
    let (leader, followers) = (cluster.find_leader().unwrap(), cluster.list_followers());
    request_replacement(&mut cluster, leader, followers[1], 7);
    for index in followers {
        cluster.kill_station(index);
        cluster.restart_station(index);
        let is_voter = |c: &Cluster| c.get_status(index).state == ReplicaState::Follower;
        assert!(cluster.run_until(millis(200), is_voter).is_some());
        cluster.run_for(millis(100));
    }
}

#[test]
fn a_crash_at_any_moment_of_a_replacement_needs_no_forced_recovery() {
    // Bit N of a mask selects station N. The highest is the new one.
    for (station_count, old, slow_mask, killed_mask) in [
        (3, 0, 0b1110, 0b1111),
        (3, 0, 0b0111, 0b1111),
        (3, 2, 0b1110, 0b1111),
        (3, 2, 0b1011, 0b1111),
        (3, 0, 0b1110, 0b1001),
        (1, 0, 0b10, 0b10),
        (1, 0, 0b10, 0b11),
        (1, 0, 0b01, 0b01),
        (1, 0, 0b01, 0b11),
    ] {
        for crash_ms in (0..400).step_by(8) {
            println!("old {old}, slow {slow_mask:b}, killed {killed_mask:b} at {crash_ms} ms");
            let select = |mask: u8| (0..=station_count).filter(move |index| mask >> index & 1 == 1);
            let mut cluster = Cluster::new(station_count, BACKBONE, crash_ms);
            let new = start_new_station(&mut cluster, old);
            for index in select(slow_mask) {
                cluster.stations[index].drive.set_sync_delay(cluster.now, millis(40));
            }
            cluster.run_for(millis(800));
            request_replacement(&mut cluster, 0, old, new);
            cluster.run_for(millis(crash_ms));
            select(killed_mask).for_each(|index| cluster.kill_station(index));
            for index in select(killed_mask) {
                match index == new {
                    true => restart_new_station(&mut cluster, old, new),
                    false => cluster.restart_station(index),
                }
            }
            (0..3).for_each(|_| cluster.expect_progress(seconds(3)));
            assert!(run_replacement(&mut cluster, 0, old, new), "{}", cluster.describe_stations());
            let indexes: Vec<usize> = (0..=new).filter(|&index| index != old).collect();
            cluster.expect_convergence(&indexes, seconds(5));
        }
    }
}

#[test]
fn a_slow_disk_of_a_remaining_member_does_not_undo_a_replacement() {
    for (delay_ms, new_delay_ms) in [(700, 0), (1_000_000, 0), (700, 700)] {
        for old in [0, 1] {
            let mut cluster = Cluster::new(3, BACKBONE, 1);
            // Each step of the change then lasts for several ticks.
            for (station, delay_ms) in cluster.stations.iter_mut().zip([30, 30, delay_ms]) {
                station.drive.set_sync_delay(cluster.now, millis(delay_ms));
            }
            let new = start_new_station(&mut cluster, old);
            cluster.stations[new].drive.set_sync_delay(cluster.now, millis(new_delay_ms));
            cluster.run_for(seconds(3));
            let term = cluster.get_replica(0).get_term();
            assert!(run_replacement(&mut cluster, 1 - old, old, new), "{delay_ms} ms, old {old}");
            (0..3).for_each(|_| cluster.expect_progress(seconds(2)));
            assert!(cluster.get_replica(new).get_term() <= term + 1, "a recovery drew a term");
        }
    }
}

#[test]
fn a_station_whose_replacement_was_undone_does_not_report_a_complete_history() {
    let mut undone_count = 0;
    // `None` is the moment of the first vote, at which no log has the end of the joint membership.
    for crash_ms in (0..400).step_by(8).map(Some).chain([None]) {
        let mut cluster = Cluster::new(3, BACKBONE, 1);
        let new = start_new_station(&mut cluster, 2);
        for station in &mut cluster.stations {
            station.drive.set_sync_delay(cluster.now, millis(40));
        }
        cluster.run_for(millis(800));
        request_replacement(&mut cluster, 0, 2, new);
        let is_voter = |c: &Cluster| c.get_status(new).state != ReplicaState::Recovering;
        match crash_ms {
            Some(crash_ms) => cluster.run_for(millis(crash_ms)),
            None => assert!(cluster.run_until(seconds(1), is_voter).is_some()),
        }
        let has_voted = is_voter(&cluster);
        cluster.isolate_station(new);
        cluster.power_cycle(&[0, 1, 2]);
        cluster.run_for(seconds(1));
        cluster.cuts.clear();
        cluster.run_for(seconds(3));
        let is_member = cluster.get_status(0).members != cluster.members;
        assert_eq!(cluster.get_status(new).history_complete, is_member, "{crash_ms:?} ms");
        undone_count += usize::from(has_voted && !is_member);
    }
    assert!(undone_count > 0);
}

#[test]
fn a_new_station_that_a_forced_recovery_left_out_does_not_report_a_complete_history() {
    for station_count in [1, 3] {
        let mut undone_count = 0;
        for crash_ms in (120..300).step_by(12) {
            let mut cluster = Cluster::new(station_count, BACKBONE, 1);
            cluster.checks_promises = false;
            let new = start_new_station(&mut cluster, 0);
            for (station, delay_ms) in cluster.stations[..new].iter_mut().zip([30, 40, 50]) {
                station.drive.set_sync_delay(cluster.now, millis(delay_ms));
            }
            cluster.run_for(millis(800));
            request_replacement(&mut cluster, 0, 0, new);
            cluster.run_for(millis(crash_ms));
            let was_complete = cluster.get_status(new).history_complete;
            cluster.isolate_station(new);
            cluster.power_cycle(&Vec::from_iter(0..new));
            cluster.run_for(seconds(1));
            let members = Vec::from_iter(0..new);
            if cluster.find_leader().is_none() {
                cluster.recover_side(&members, &members);
                cluster.cuts.clear();
                cluster.run_for(seconds(4));
                cluster.expect_saving(&members);
                // The new station can lead the old epoch alone, if it has replaced the only member.
                let status = cluster.get_status(new);
                assert_eq!(
                    status.history_complete,
                    status.epoch.conflicts_with.is_some(),
                    "{crash_ms} ms"
                );
                undone_count += usize::from(was_complete);
            }
        }
        assert!(undone_count > 0);
    }
}

/// With some delays, only the leader stores the end of the joint membership, and saves with the new
/// station. The logs of the two other stations cannot show that.
#[test]
fn no_recovery_undoes_a_replacement_while_its_new_station_is_absent() {
    for delay_ms in (0..600).step_by(60) {
        let mut cluster = Cluster::new(3, BACKBONE, 1);
        let (leader, followers) = (cluster.find_leader().unwrap(), cluster.list_followers());
        let (follower, old) = (followers[0], followers[1]);
        let new = start_new_station(&mut cluster, old);
        cluster.kill_station(old);
        cluster.stations[follower].drive.set_sync_delay(cluster.now, millis(100));
        cluster.run_for(seconds(1));
        request_replacement(&mut cluster, leader, old, new);
        cluster.run_for(millis(delay_ms));
        cluster.stations[follower].drive.file_system.set_full(true);
        cluster.run_for(seconds(5));
        cluster.kill_station(new);
        cluster.stations[follower].drive.file_system.set_full(false);
        cluster.erase_disk(leader);
        cluster.power_cycle(&[0, 1, 2]);
        cluster.run_for(seconds(5));
        restart_new_station(&mut cluster, old, new);
        cluster.expect_progress(seconds(3));
        assert!(run_replacement(&mut cluster, follower, old, new), "{delay_ms} ms");
        cluster.expect_convergence(&[leader, follower, new], seconds(10));
    }
}

#[test]
fn a_restart_at_the_end_of_a_replacement_does_not_wait_for_the_old_station() {
    let mut tested_count = 0;
    for delay_ms in (0..900).step_by(60) {
        let mut cluster = Cluster::new(3, BACKBONE, 1);
        let (leader, followers) = (cluster.find_leader().unwrap(), cluster.list_followers());
        let (follower, old) = (followers[0], followers[1]);
        let new = start_new_station(&mut cluster, old);
        cluster.kill_station(old);
        for index in [leader, follower, new] {
            cluster.stations[index].drive.set_sync_delay(cluster.now, millis(100));
        }
        cluster.run_for(seconds(1));
        request_replacement(&mut cluster, leader, old, new);
        cluster.run_for(millis(delay_ms));
        [leader, follower, new].into_iter().for_each(|index| cluster.kill_station(index));
        // A recovery undoes a joint membership whose end is in no log.
        let is_awaited = |index: usize| {
            let mut archive = cluster.open_archive(index, true);
            let log = trackmesh_replication::Storage::take_log(&mut archive);
            let mut group = log.checkpoint.group;
            log.entries.iter().for_each(|entry| group.apply_entry(entry));
            let membership = group.membership;
            !membership.outgoing_voters.is_empty()
                || membership.voters.iter().all(|it| it.get_node() != NodeId(new as u16))
        };
        if !is_awaited(leader) && !is_awaited(follower) {
            [leader, follower].into_iter().for_each(|index| cluster.restart_station(index));
            restart_new_station(&mut cluster, old, new);
            cluster.expect_progress(seconds(5));
            tested_count += 1;
        }
    }
    assert!(tested_count > 0);
}
