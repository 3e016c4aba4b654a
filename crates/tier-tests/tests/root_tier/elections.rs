//! Elections that race with the entries of the previous leader.

use std::time::Duration;

use crate::cluster::{BACKBONE, Cluster, RADIO, millis, seconds};

/// An entry that arrives between the pre-vote and the vote leaves the candidate with the shorter
/// log. Its term deposes the leader all the same.
#[test]
fn a_candidate_that_cannot_win_costs_no_second_election_timeout() {
    let measure_leaderless_time = |cut_us: u64| {
        let mut cluster = Cluster::new(5, BACKBONE, 1);
        let leader = cluster.find_leader().unwrap();
        // The next proposal ends the cut.
        cluster.cycle_length = millis(500) + Duration::from_micros(cut_us);
        cluster.run_for(millis(1500));
        cluster.cuts.extend((0..5).map(|other| (leader, other)));
        cluster.run_for(Duration::from_micros(cut_us - 1));
        cluster.cuts.clear();
        cluster.run_until(millis(100), |cluster| cluster.find_leader().is_none());
        cluster.run_until(seconds(1), |cluster| cluster.find_leader().is_some()).unwrap()
    };
    let longest_time = (80_000..140_000).step_by(500).map(measure_leaderless_time).max().unwrap();
    assert!((millis(1)..millis(70)).contains(&longest_time), "{longest_time:?}");
}

/// Known issue: the timers follow the round trip of the radio, and each lost message adds a retry
/// interval. About two thirds of the seeds exceed the limit.
#[test]
#[should_panic(expected = "the gap between saved cycles exceeds 3 s")]
fn a_failover_over_a_lossy_radio_leaves_no_gap_of_over_three_seconds() {
    for seed in 0..50 {
        let mut cluster = Cluster::new(3, RADIO, seed);
        (0..10).for_each(|_| cluster.expect_progress(seconds(30)));
        let Some(leader) = cluster.find_leader() else { continue };
        let saved_at = cluster.now;
        cluster.kill_station(leader);
        cluster.expect_progress(seconds(30));
        let gap = cluster.now - saved_at;
        assert!(
            gap <= seconds(3),
            "seed {seed}: the gap between saved cycles exceeds 3 s: {gap:?}"
        );
    }
}

/// After a failover each commit needs the one remaining follower, and successive losses add up.
#[test]
fn a_bare_majority_on_a_lossy_radio_leaves_no_gap_of_over_three_seconds() {
    for seed in 0..200 {
        let mut cluster = Cluster::new(3, RADIO, seed);
        cluster.expect_progress(seconds(30));
        cluster.kill_station(cluster.find_leader().unwrap_or(0));
        (0..3).for_each(|_| cluster.expect_progress(seconds(30)));
        (0..200).for_each(|_| cluster.expect_progress(seconds(3)));
    }
}

#[test]
fn two_followers_are_likely_successors_and_one_of_them_wins_each_election() {
    for seed in 0..4 {
        let mut cluster = Cluster::new(5, BACKBONE, seed);
        for _ in 0..2 {
            cluster.run_for(millis(2500));
            let mut successors = cluster.list_followers();
            successors.retain(|&index| cluster.get_replica(index).is_likely_successor(cluster.now));
            assert_eq!(successors.len(), 2);
            cluster.kill_station(cluster.find_leader().unwrap());
            cluster.expect_progress(seconds(2));
            assert!(successors.contains(&cluster.find_leader().unwrap()));
        }
    }
}
