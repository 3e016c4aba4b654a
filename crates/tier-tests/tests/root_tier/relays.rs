//! On a backbone, one follower passes a long entry on to another.

use crate::cluster::{BACKBONE, Cluster, Network, millis, seconds};

/// An entry of this many tracks takes over 2 ms at 100 Mbit/s.
const LONG_ENTRY_TRACK_COUNT: usize = 8000;

fn create_cluster(track_count: usize) -> Cluster {
    let mut cluster = Cluster::new(5, Network { rate_bit_s: 1e8, ..BACKBONE }, 1);
    cluster.track_count = track_count;
    (0..2).for_each(|_| cluster.expect_progress(seconds(2)));
    cluster.run_for(millis(900));
    cluster
}

/// Runs until the next picture has reached every replica, and returns the number of its copies that
/// each station has sent.
fn count_sent_copies(cluster: &mut Cluster) -> Vec<usize> {
    cluster.stations.iter_mut().for_each(|station| station.sent_bytes = 0);
    cluster.expect_progress(millis(200));
    cluster.run_for(millis(50));
    let encoding = cluster.get_replica(cluster.find_leader().unwrap()).get_newest_encoding();
    let entry_bytes = encoding.unwrap().len();
    let counts = cluster.stations.iter().map(|station| station.sent_bytes / entry_bytes).collect();
    cluster.run_for(millis(850));
    counts
}

fn find_relay(cluster: &mut Cluster) -> Option<usize> {
    let counts = count_sent_copies(cluster);
    cluster.list_followers().into_iter().find(|&index| counts[index] > 0)
}

#[test]
fn the_leader_sends_three_copies_of_a_long_entry_and_four_of_a_short_one() {
    for (track_count, expected) in
        [(LONG_ENTRY_TRACK_COUNT, [0, 0, 0, 1, 3]), (2000, [0, 0, 0, 0, 4])]
    {
        let mut counts = count_sent_copies(&mut create_cluster(track_count));
        counts.sort_unstable();
        assert_eq!(counts, expected);
    }
}

#[test]
fn a_relay_that_stops_delays_no_commit_and_its_receiver_for_one_timeout() {
    let mut cluster = create_cluster(LONG_ENTRY_TRACK_COUNT);
    let relay = find_relay(&mut cluster).unwrap();
    let next_cycle = *cluster.saved.keys().next_back().unwrap() + 1;
    cluster.kill_station(relay);
    cluster.expect_progress(millis(130));
    let has_picture = |cluster: &Cluster| {
        let mut indexes = cluster.list_running().into_iter();
        indexes.all(|index| cluster.get_status(index).newest_saved_cycle == Some(next_cycle))
    };
    assert!(cluster.run_until(millis(300), has_picture).is_some());
}

#[test]
fn a_relay_with_a_slow_uplink_is_tried_at_growing_intervals() {
    let mut cluster = create_cluster(LONG_ENTRY_TRACK_COUNT);
    let relay = find_relay(&mut cluster).unwrap();
    cluster.stations[relay].rate_bit_s = Some(1e6);
    let relayed_cycles = (0..12).filter(|_| find_relay(&mut cluster).is_some());
    assert_eq!(Vec::from_iter(relayed_cycles), [0, 3, 8]);
}

#[test]
fn a_follower_that_confirms_late_is_replaced_as_the_relay() {
    let mut cluster = create_cluster(LONG_ENTRY_TRACK_COUNT);
    let relay = find_relay(&mut cluster).unwrap();
    cluster.stations[relay].extra_delay = millis(10);
    find_relay(&mut cluster);
    assert!(find_relay(&mut cluster).is_some_and(|index| index != relay));
}
