//! Backbone links that pass heartbeats, but delay entries by seconds.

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
#[should_panic(expected = "a replica with a degraded link leads, or none: Some")]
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
#[should_panic(expected = "offers the global scope without the saved picture")]
fn a_follower_behind_a_slow_link_leaves_the_global_scope() {
    let mut cluster = Cluster::new(3, BACKBONE, 1);
    cluster.track_count = 1500;
    cluster.expect_progress(seconds(2));
    let (leader, follower) = (cluster.find_leader().unwrap(), cluster.list_followers()[0]);
    // The follower misses one entry, and the repetition is sent at the slow rate.
    cluster.run_for(millis(960));
    cluster.cuts.insert((leader, follower));
    cluster.expect_progress(millis(80));
    cluster.cuts.clear();
    (cluster.is_proposing, cluster.network.rate_bit_s) = (false, SLOW_RATE_BIT_S / 4.0);
    cluster.run_for(seconds(3));
    let replica = cluster.get_replica(follower);
    assert!(
        replica.get_newest_saved() == cluster.get_replica(leader).get_newest_saved()
            || !replica.has_majority(cluster.now),
        "the follower offers the global scope without the saved picture"
    );
}
