//! A majority that has excluded its absent members restarts without them.

use trackmesh_replication::EXCLUSION_TIMEOUT;
use trackmesh_types::NodeId;

use crate::{
    cluster::{BACKBONE, Cluster, RADIO, millis, seconds},
    replacement::request_replacement,
};

const ALL: [usize; 3] = [0, 1, 2];
const FIVE: [usize; 5] = [0, 1, 2, 3, 4];

impl Cluster {
    fn wait_for_exclusion(&mut self) {
        self.run_for(EXCLUSION_TIMEOUT + seconds(5));
    }

    #[track_caller]
    fn expect_no_leader(&mut self) {
        self.run_for(seconds(1));
        assert_eq!(self.run_until(seconds(10), |cluster| cluster.find_leader().is_some()), None);
    }
}

#[test]
fn the_survivors_restart_singly_and_together_without_the_dead_members() {
    for (members, survivor_count) in [(&ALL[..], 2), (&FIVE, 3), (&FIVE, 4)] {
        for network in [BACKBONE, RADIO] {
            let mut cluster = Cluster::initialize_tier(members, network, 1);
            let (dead, survivors) = members.split_at(members.len() - survivor_count);
            dead.iter().for_each(|&index| cluster.kill_station(index));
            cluster.wait_for_exclusion();
            for restarted in survivors.chunks(1).chain([survivors, survivors]) {
                cluster.power_cycle(restarted);
                cluster.expect_progress(seconds(if network.is_backbone { 2 } else { 6 }));
                cluster.expect_one_history(survivors);
            }
            cluster.power_cycle(dead);
            cluster.expect_one_history(members);
        }
    }
}

#[test]
fn a_closed_port_excludes_a_member_at_once() {
    let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
    cluster.kill_station(2);
    cluster.run_for(seconds(1));
    let leader = cluster.find_leader().unwrap();
    cluster.stations[leader].replica.as_mut().unwrap().record_closed_port(NodeId(2));
    cluster.run_for(millis(200));
    cluster.power_cycle(&[1]);
    cluster.expect_progress(seconds(2));
}

#[test]
fn a_survivor_with_an_old_or_empty_disk_catches_up_from_the_other() {
    for (is_empty, restarted) in
        [(false, &[1][..]), (true, &[1]), (false, &[0, 1]), (true, &[0, 1])]
    {
        let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
        cluster.kill_station(2);
        cluster.wait_for_exclusion();
        let image = if is_empty { Default::default() } else { cluster.copy_disk(1) };
        cluster.run_for(seconds(5));
        cluster.load_image(1, &image);
        cluster.power_cycle(restarted);
        cluster.expect_one_history(&[0, 1]);
    }
}

/// Station 1 is cut off while 0 and 2 save, so the image of 0 and the log of 1 lack those cycles.
#[test]
fn an_image_from_the_time_of_an_exclusion_does_not_revive_it() {
    for is_readmitted_after_restart_of_all in [false, true] {
        let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
        cluster.kill_station(2);
        cluster.wait_for_exclusion();
        let image = cluster.copy_disk(0);
        cluster.power_cycle(if is_readmitted_after_restart_of_all { &ALL } else { &[2] });
        cluster.expect_one_history(&ALL);
        cluster.isolate_station(1);
        (0..3).for_each(|_| cluster.expect_progress(seconds(2)));
        cluster.kill_station(2);
        cluster.load_image(0, &image);
        cluster.cuts.clear();
        cluster.restart_station(0);
        cluster.expect_no_leader();
        assert!(cluster.get_status(1).waiting_for.unwrap().contains("replicas 2 to compare logs"));
        cluster.restart_station(2);
        cluster.expect_one_history(&ALL);
    }
}

#[test]
fn a_member_that_is_cut_off_keeps_its_vote_until_the_timeout() {
    for is_excluded in [false, true] {
        let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
        cluster.isolate_station(2);
        cluster.run_for(EXCLUSION_TIMEOUT + seconds(if is_excluded { 2 } else { 0 }));
        cluster.cuts.clear();
        cluster.isolate_station(1);
        if is_excluded {
            cluster.expect_no_leader();
            cluster.expect_wait(2, "replicas 1 to compare logs");
        } else {
            cluster.expect_progress(seconds(2));
        }
        cluster.cuts.clear();
        cluster.expect_one_history(&ALL);
    }
}

#[test]
fn a_survivor_restarts_at_any_moment_of_the_replacement_of_an_excluded_member() {
    for (delay_ms, restarted) in (0..60).step_by(4).flat_map(|ms| [(ms, 0), (ms, 1)]) {
        let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
        cluster.kill_station(2);
        cluster.wait_for_exclusion();
        cluster.start_with_configuration(3, &[0, 1, 3]);
        cluster.run_for(seconds(1));
        request_replacement(&mut cluster, 0, 2, 3);
        cluster.run_for(millis(delay_ms));
        cluster.power_cycle(&[restarted]);
        cluster.expect_progress(seconds(3));
        cluster.replace_member(2, 3);
    }
}

#[test]
fn an_excluded_member_returns_beside_a_slow_disk() {
    for sync_delay_ms in [700, 3000] {
        let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
        cluster.kill_station(2);
        cluster.wait_for_exclusion();
        cluster.stations[1].drive.set_sync_delay(cluster.now, millis(sync_delay_ms));
        cluster.run_for(seconds(5));
        cluster.restart_station(2);
        cluster.expect_convergence(&[0, 2], seconds(20));
        (0..5).for_each(|_| cluster.expect_progress(millis(1100)));
    }
}

/// With some delays, only the leader stores the membership that ends the exclusion. It then saves
/// with the `joining` station, and the log of the follower ends with the joint membership.
#[test]
fn a_log_that_ends_in_a_joint_membership_does_not_revive_an_exclusion() {
    for (delay_ms, joining) in (0..600).step_by(60).flat_map(|ms| [(ms, 2), (ms, 3)]) {
        let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
        cluster.kill_station(2);
        cluster.wait_for_exclusion();
        let leader = cluster.find_leader().unwrap();
        let follower = 1 - leader;
        cluster.stations[follower].drive.set_sync_delay(cluster.now, millis(100));
        if joining == 2 {
            cluster.restart_station(2);
        } else {
            cluster.start_with_configuration(3, &[0, 1, 3]);
            cluster.run_for(seconds(1));
            request_replacement(&mut cluster, leader, 2, 3);
        }
        cluster.run_for(millis(delay_ms));
        cluster.stations[follower].drive.file_system.set_full(true);
        cluster.run_for(seconds(5));
        cluster.kill_station(joining);
        cluster.stations[follower].drive.file_system.set_full(false);
        cluster.erase_disk(leader);
        cluster.power_cycle(&[0, 1]);
        cluster.run_for(seconds(5));
        cluster.restart_station(joining);
        if joining == 3 {
            cluster.expect_progress(seconds(3));
            cluster.replace_member(2, 3);
        }
        cluster.expect_one_history(&[0, 1, joining]);
    }
}
