//! Elections that race with the entries of the previous leader.

use std::time::Duration;

use crate::cluster::{BACKBONE, Cluster, millis, seconds};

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
