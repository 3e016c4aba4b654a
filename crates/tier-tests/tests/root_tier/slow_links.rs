//! Backbone links that pass heartbeats, but delay entries by seconds.

use std::time::Duration;

use crate::cluster::{BACKBONE, Cluster, Network, millis, seconds};

const SLOW_RATE_BIT_S: f64 = 40e3;

fn create_slow_cluster(station_count: usize, seed: u64) -> Cluster {
    let mut cluster = Cluster::new(station_count, BACKBONE, seed);
    cluster.expect_progress(seconds(2));
    cluster.track_count = 1500;
    cluster.network.rate_bit_s = SLOW_RATE_BIT_S;
    cluster
}

#[test]
fn a_leader_whose_link_delays_its_entries_is_replaced_within_three_seconds() {
    for station_count in [3, 5] {
        let mut cluster = create_slow_cluster(station_count, 1);
        let leader = cluster.find_leader();
        // Only the leader sends an entry at the slow rate, so only its queue stays occupied.
        cluster.run_for(millis(1100));
        cluster.network = BACKBONE;
        cluster.expect_progress(millis(1900));
        assert_ne!(cluster.find_leader(), leader);
    }
}

fn expect_failover_at_10_mbit_s(initial_track_count: usize) {
    let mut cluster = Cluster::new(3, Network { rate_bit_s: 1e7, ..BACKBONE }, 1);
    cluster.track_count = initial_track_count;
    (0..3).for_each(|_| cluster.expect_progress(seconds(2)));
    cluster.track_count = 1500;
    let leader = cluster.find_leader().unwrap();
    cluster.stations[leader].rate_bit_s = Some(SLOW_RATE_BIT_S);
    (0..10).for_each(|_| cluster.expect_progress(seconds(3)));
}

#[test]
fn a_leader_with_a_degraded_link_is_replaced_on_a_backbone_of_10_mbit_s() {
    expect_failover_at_10_mbit_s(1500);
}

#[test]
#[should_panic(expected = "nothing was saved in 3s")]
fn a_leader_with_a_degraded_link_is_replaced_during_a_surge() {
    expect_failover_at_10_mbit_s(10);
}

#[test]
fn five_replicas_elect_none_of_two_with_degraded_links() {
    for seed in 0..8 {
        let mut cluster = Cluster::new(5, BACKBONE, seed);
        cluster.expect_progress(seconds(2));
        cluster.track_count = 1500;
        let degraded = [cluster.find_leader().unwrap(), cluster.list_followers()[0]];
        for index in degraded {
            cluster.stations[index].rate_bit_s = Some(SLOW_RATE_BIT_S);
        }
        cluster.run_for(seconds(10));
        let leader = cluster.find_leader();
        assert!(
            leader.is_some_and(|index| !degraded.contains(&index)),
            "a replica with a degraded link leads, or none: {leader:?}"
        );
    }
}

/// Drops the long messages of the leader and of one follower among five replicas.
fn expect_progress_with_two_degraded_links(timeout: Duration) {
    for seed in 0..16 {
        let mut cluster = Cluster::new(5, BACKBONE, seed);
        cluster.expect_progress(seconds(2));
        cluster.track_count = 200;
        for index in [cluster.find_leader().unwrap(), cluster.list_followers()[0]] {
            cluster.stations[index].max_message_bytes = Some(800);
        }
        cluster.expect_progress(timeout);
    }
}

#[test]
fn saving_resumes_after_two_degraded_leaders() {
    expect_progress_with_two_degraded_links(seconds(5));
}

#[test]
#[should_panic(expected = "nothing was saved in 3s")]
fn two_degraded_leaders_are_replaced_within_three_seconds() {
    expect_progress_with_two_degraded_links(seconds(3));
}

/// Returns a cluster that drops the long messages of its leader, station 0. The messages of the other
/// two stations take `remote_delay` longer.
fn create_cluster_with_degraded_central_leader(remote_delay: Duration, seed: u64) -> Cluster {
    let mut cluster = Cluster::new_stopped(3, BACKBONE, seed);
    (0..3).for_each(|index| cluster.create_station(index));
    cluster.stations[1..].iter_mut().for_each(|station| station.extra_delay = remote_delay);
    cluster.track_count = 200;
    cluster.run_for(seconds(10));
    cluster.expect_progress(seconds(2));
    assert_eq!(cluster.find_leader(), Some(0));
    cluster.stations[0].max_message_bytes = Some(800);
    cluster
}

#[test]
fn a_central_leader_with_a_degraded_link_is_not_elected_again() {
    for seed in 0..4 {
        let mut cluster = create_cluster_with_degraded_central_leader(millis(100), seed);
        cluster.expect_progress(seconds(4));
        (0..35).for_each(|_| cluster.expect_progress(seconds(3)));
    }
}

#[test]
#[should_panic(expected = "nothing was saved in 3s")]
fn distant_replicas_replace_a_degraded_leader_within_three_seconds() {
    create_cluster_with_degraded_central_leader(millis(200), 0).expect_progress(seconds(3));
}

#[test]
fn a_central_replica_refuses_a_handover_until_its_link_is_repaired() {
    for seed in 0..4 {
        let mut cluster = create_cluster_with_degraded_central_leader(millis(200), seed);
        cluster.expect_progress(seconds(8));
        (0..35).for_each(|_| cluster.expect_progress(seconds(3)));
        cluster.stations[0].max_message_bytes = None;
        (0..60).for_each(|_| cluster.expect_progress(seconds(3)));
        assert_eq!(cluster.find_leader(), Some(0));
    }
}

#[test]
fn a_replica_that_has_stepped_down_does_not_delay_the_next_failover() {
    for delay_ms in (0..2000).step_by(100) {
        let mut cluster = create_cluster_with_degraded_central_leader(millis(0), delay_ms);
        let has_new_leader = |cluster: &Cluster| cluster.find_leader() > Some(0);
        assert!(cluster.run_until(seconds(3), has_new_leader).is_some());
        cluster.stations[0].max_message_bytes = None;
        cluster.run_for(millis(delay_ms));
        cluster.kill_station(cluster.find_leader().unwrap());
        assert!(
            cluster.run_until(millis(500), |cluster| cluster.find_leader().is_some()).is_some()
        );
    }
}

#[test]
fn a_degraded_replica_that_another_fault_elects_again_steps_down_again() {
    for delay_ms in (0..9000).step_by(450) {
        let mut cluster = create_cluster_with_degraded_central_leader(millis(0), delay_ms);
        let has_new_leader = |cluster: &Cluster| cluster.find_leader() > Some(0);
        assert!(cluster.run_until(seconds(3), has_new_leader).is_some());
        // Station 0 needs the entries of its successor to win an election.
        cluster.stations[0].max_message_bytes = None;
        cluster.run_for(millis(delay_ms));
        let successor = cluster.find_leader().unwrap();
        cluster.isolate_station(successor);
        assert!(cluster.run_until(seconds(1), |it| it.find_leader() == Some(0)).is_some());
        cluster.stations[0].max_message_bytes = Some(800);
        cluster.cuts.clear();
        (0..15).for_each(|_| cluster.expect_progress(seconds(3)));
    }
}

#[test]
fn saving_resumes_if_only_the_link_of_the_last_leader_stays_degraded() {
    for duration_s in [8, 15, 40, 100] {
        let mut cluster = create_cluster_with_degraded_central_leader(millis(0), duration_s);
        cluster.stations.iter_mut().for_each(|station| station.max_message_bytes = Some(800));
        cluster.run_for(seconds(duration_s));
        assert!(cluster.run_until(seconds(1), |it| it.find_leader().is_some()).is_some());
        for index in cluster.list_followers() {
            cluster.stations[index].max_message_bytes = None;
        }
        cluster.expect_progress(seconds(8));
        (0..15).for_each(|_| cluster.expect_progress(seconds(3)));
    }
}

#[test]
fn slow_links_between_all_replicas_end_the_global_scope_but_not_the_transfers() {
    let mut cluster = create_slow_cluster(3, 1);
    let first_term = cluster.get_replica(0).get_term();
    let has_no_majority = |cluster: &Cluster| {
        (0..3).all(|index| !cluster.get_replica(index).has_majority(cluster.now))
    };
    assert!(cluster.run_until(seconds(7), has_no_majority).is_some());
    // This network ignores lifetimes, so the repetitions of earlier terms occupy it for minutes.
    cluster.expect_progress(seconds(300));
    cluster.run_for(seconds(60));
    assert!((0..3).all(|index| cluster.get_replica(index).get_term() <= first_term + 3));
}

#[test]
fn a_leader_that_the_majority_needs_keeps_leading_over_a_slow_link() {
    let mut cluster = create_slow_cluster(3, 1);
    let leader = cluster.find_leader().unwrap();
    let term = cluster.get_replica(leader).get_term();
    cluster.kill_station(cluster.list_followers()[1]);
    cluster.run_for(seconds(4));
    for index in cluster.list_running() {
        assert!(!cluster.get_replica(index).has_majority(cluster.now));
    }
    cluster.expect_progress(seconds(60));
    assert_eq!(
        (cluster.find_leader(), cluster.get_replica(leader).get_term()),
        (Some(leader), term)
    );
}

#[test]
fn every_replica_reports_a_follower_behind_a_slow_link_until_it_has_caught_up() {
    let mut cluster = Cluster::new(3, BACKBONE, 1);
    cluster.track_count = 1500;
    cluster.expect_progress(seconds(2));
    let (leader, follower) = (cluster.find_leader().unwrap(), cluster.list_followers()[0]);
    let list_links = |cluster: &Cluster| {
        [0, 1, 2].map(|index| cluster.get_replica(index).get_status().slow_links)
    };
    // The follower misses one entry, and the repetition is sent at the slow rate.
    cluster.run_for(millis(960));
    assert_eq!(list_links(&cluster), [[]; 3]);
    cluster.cuts.insert((leader, follower));
    cluster.expect_progress(millis(80));
    cluster.cuts.clear();
    (cluster.is_proposing, cluster.network.rate_bit_s) = (false, SLOW_RATE_BIT_S / 4.0);
    cluster.run_for(millis(3500));
    for links in list_links(&cluster) {
        assert_eq!(Vec::from_iter(links.iter().map(|link| link.id.0 as usize)), [follower]);
        assert!(links[0].delivered_bit_s < links[0].required_bit_s, "{links:?}");
    }
    cluster.network = BACKBONE;
    let has_recovered = |cluster: &Cluster| list_links(cluster) == [[]; 3];
    assert!(cluster.run_until(seconds(60), has_recovered).is_some());
}

#[test]
fn a_follower_is_lagging_for_a_minute_after_it_was_behind_and_not_after_a_clean_cut() {
    for is_link_degraded in [false, true] {
        let mut cluster = Cluster::new(3, BACKBONE, 1);
        cluster.expect_progress(seconds(2));
        let follower = cluster.list_followers()[0];
        cluster.track_count = 200;
        cluster.stations[follower].max_message_bytes = is_link_degraded.then_some(800);
        cluster.run_for(seconds(10));
        cluster.isolate_station(follower);
        cluster.run_for(seconds(20));
        assert_eq!(cluster.get_status(follower).is_lagging, is_link_degraded);
        cluster.run_for(seconds(45));
        assert!(!cluster.get_status(follower).is_lagging);
    }
}
