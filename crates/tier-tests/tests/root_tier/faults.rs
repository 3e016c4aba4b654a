//! One fault at a time, with the time that it may cost.

use trackmesh_archive::MemoryFileSystem;
use trackmesh_types::ReplicaState;

use crate::cluster::{BACKBONE, Cluster, MAX_MESSAGE_BYTES, Network, RADIO, millis, seconds};

const ALL: [usize; 5] = [0, 1, 2, 3, 4];

fn is_voter(cluster: &Cluster, index: usize) -> bool {
    cluster.get_status(index).state != ReplicaState::Recovering
}

#[test]
fn every_size_saves_every_cycle_and_all_replicas_learn_it_at_once() {
    for station_count in [1, 3, 5] {
        let mut cluster = Cluster::new(station_count, BACKBONE, 1);
        for _ in 0..70 {
            cluster.expect_progress(millis(1010));
            cluster.run_for(millis(3));
            let newest_cycle = cluster.saved.keys().next_back().copied();
            assert!(
                (0..station_count)
                    .all(|i| cluster.get_status(i).newest_saved_cycle == newest_cycle)
            );
        }
        cluster.expect_convergence(&ALL[..station_count], seconds(2));
    }
}

#[test]
fn a_majority_starts_without_the_others() {
    let mut cluster = Cluster::new_stopped(5, BACKBONE, 1);
    (2..5).for_each(|index| cluster.create_station(index));
    cluster.expect_progress(millis(1100));
}

#[test]
fn failover_on_a_backbone_takes_at_most_130_ms() {
    for seed in 0..20 {
        let mut cluster = Cluster::new(5, BACKBONE, seed);
        cluster.run_for(millis(seed * 47));
        let followers = cluster.list_followers();
        cluster.kill_station(cluster.find_leader().unwrap());
        let has_leader = |cluster: &Cluster| {
            assert!(followers.iter().all(|&i| cluster.get_replica(i).has_majority(cluster.now)));
            cluster.find_leader().is_some()
        };
        assert!(cluster.run_until(millis(130), has_leader).is_some(), "seed {seed}");
    }
}

#[test]
fn a_slow_radio_keeps_its_leader_and_sends_each_entry_about_once() {
    assert_replication_over_slow_radio(7000);
}

#[test]
#[should_panic(expected = "of 30 cycles were saved")]
fn a_slow_radio_replicates_10000_tracks_in_each_cycle() {
    assert_replication_over_slow_radio(10_000);
}

fn assert_replication_over_slow_radio(track_count: usize) {
    let mut cluster = Cluster::new_stopped(5, RADIO, 1);
    cluster.track_count = track_count;
    ALL.into_iter().for_each(|index| cluster.create_station(index));
    cluster.run_for(seconds(20));
    let leader = cluster.find_leader().unwrap();
    let (term, saved_count) = (cluster.get_replica(leader).get_term(), cluster.saved.len());
    let count_sent_bytes = |c: &Cluster| c.stations.iter().map(|s| s.sent_bytes).sum::<usize>();
    let (sent_bytes, stored_bytes) =
        (count_sent_bytes(&cluster), cluster.stations[leader].drive.file_system.count_bytes());
    let lacks_majority = |c: &Cluster| ALL.iter().any(|&i| !c.get_replica(i).has_majority(c.now));
    assert_eq!(cluster.run_until(seconds(30), lacks_majority), None);
    assert_eq!(cluster.get_replica(leader).get_term(), term);
    let new_count = cluster.saved.len() - saved_count;
    assert!(new_count >= 28, "{new_count} of 30 cycles were saved");
    let entry_bytes =
        (cluster.stations[leader].drive.file_system.count_bytes() - stored_bytes) as usize;
    let copy_count = (count_sent_bytes(&cluster) - sent_bytes) as f64 / entry_bytes as f64;
    assert!(copy_count < 4.0 * 1.3, "{copy_count} copies for 4 followers");

    cluster.kill_station(leader);
    cluster.run_for(millis(200));
    cluster.expect_progress(seconds(4));
}

#[test]
fn a_lossy_backbone_saves_every_cycle() {
    let mut cluster = Cluster::new(5, Network { loss: 0.1, ..BACKBONE }, 1);
    (0..100).for_each(|_| cluster.expect_progress(millis(1600)));
}

#[test]
fn a_leader_that_only_hears_is_deposed_and_confirms_no_read() {
    let mut cluster = Cluster::new(5, BACKBONE, 1);
    let leader = cluster.find_leader().unwrap();
    cluster.cuts.extend(ALL.map(|other| (leader, other)));
    cluster.request_read(leader);
    cluster.run_for(millis(1100));
    assert!(!cluster.get_replica(leader).is_leader());
    assert!(!cluster.get_replica(leader).has_majority(cluster.now));
    cluster.expect_progress(millis(1100));
    cluster.request_read(leader);
    cluster.run_for(seconds(4));
    assert_eq!(cluster.pending_reads.len(), 2);
    cluster.cuts.clear();
    cluster.expect_convergence(&ALL, seconds(3));
}

#[test]
fn followers_elect_a_successor_as_soon_as_a_deaf_leader_steps_down() {
    let mut cluster = Cluster::new(5, BACKBONE, 1);
    let leader = cluster.find_leader().unwrap();
    cluster.cuts.extend(ALL.map(|other| (other, leader)));
    assert!(cluster.run_until(millis(500), |c| !c.get_replica(leader).is_leader()).is_some());
    assert!(cluster.run_until(millis(100), |c| c.find_leader().is_some()).is_some());
}

#[test]
fn a_resumed_leader_confirms_a_read_only_after_it_has_caught_up() {
    let mut cluster = Cluster::new(5, BACKBONE, 1);
    let leader = cluster.find_leader().unwrap();
    cluster.stations[leader].is_paused = true;
    cluster.run_for(seconds(6));
    cluster.stations[leader].is_paused = false;
    assert!(!cluster.get_replica(leader).has_majority(cluster.now));
    cluster.request_read(leader);
    assert!(cluster.run_until(millis(500), |cluster| cluster.pending_reads.is_empty()).is_some());
}

#[test]
fn a_replica_with_any_disk_votes_within_200_ms_and_refills_its_history() {
    for disk_state in ["kept", "empty", "old", "corrupt"] {
        let mut cluster = Cluster::new(3, BACKBONE, 1);
        cluster.run_for(seconds(100));
        let index = cluster.find_leader().unwrap();
        let old_disk = cluster.stations[index].drive.file_system.copy_disk();
        cluster.run_for(seconds(100));
        cluster.kill_station(index);
        match disk_state {
            "empty" => cluster.stations[index].drive.file_system = MemoryFileSystem::new(),
            "old" => cluster.stations[index].drive.file_system = old_disk,
            "corrupt" => {
                (0..8).for_each(|seed| cluster.stations[index].drive.file_system.corrupt_byte(seed))
            }
            _ => {}
        }
        cluster.run_for(seconds(30));
        cluster.restart_station(index);
        assert!(!is_voter(&cluster, index));
        assert!(cluster.run_until(millis(200), |cluster| is_voter(cluster, index)).is_some());
        cluster.expect_convergence(&ALL[..3], seconds(3));
    }
}

#[test]
fn a_checkpoint_that_exceeds_the_longest_message_of_the_mesh_arrives_in_chunks() {
    let mut cluster = Cluster::new_stopped(3, BACKBONE, 1);
    (0..3).for_each(|index| cluster.create_station(index));
    cluster.run_for(millis(2500));
    let follower = cluster.list_followers()[0];
    cluster.kill_station(follower);
    cluster.run_for(seconds(20));
    cluster.track_count = 700_000;
    (0..2).for_each(|_| cluster.expect_progress(seconds(2)));
    cluster.is_proposing = false;
    let newest_cycle = cluster.saved.keys().next_back().copied();
    cluster.restart_station(follower);
    let has_picture = |c: &Cluster| c.get_status(follower).newest_saved_cycle == newest_cycle;
    assert!(cluster.run_until(seconds(1), has_picture).is_some());
    assert!(cluster.stations[follower].drive.file_system.count_bytes() > MAX_MESSAGE_BYTES as u64);
    let has_history = |c: &Cluster| c.get_status(follower).history_complete;
    assert!(cluster.run_until(seconds(20), has_history).is_some());
}

/// The follower may be one of the majority that holds the entry, so it must not drop it.
#[test]
fn a_checkpoint_keeps_an_entry_whose_commit_the_follower_missed() {
    let mut cluster = Cluster::new(3, BACKBONE, 1);
    let follower = cluster.list_followers()[0];
    cluster.run_for(millis(500));
    // The leader then counts the syncs of both followers, and they cannot count its own.
    let leader = cluster.find_leader().unwrap();
    cluster.stations[leader].drive.set_sync_delay(cluster.now, millis(100));
    cluster.expect_progress(seconds(1));
    cluster.kill_station(follower);
    let cycle = *cluster.saved.keys().next_back().unwrap();
    cluster.run_for(seconds(30));
    cluster.restart_station(follower);
    assert!(cluster.get_status(follower).newest_saved_cycle < Some(cycle));
    cluster.run_until(seconds(1), |c| c.get_status(follower).newest_saved_cycle > Some(cycle));
    let reader = cluster.stations[follower].reader.as_ref().unwrap();
    assert!(reader.read_picture(cycle).unwrap().is_some());
    let result = reader.read_picture(cycle + 1);
    assert!(matches!(result, Err(trackmesh_archive::ArchiveError::MissingCycles { .. })));
}

/// Plain Raft loses a saved cycle here: the wiped replica and the stale one form a majority.
#[test]
fn a_wiped_replica_does_not_elect_a_stale_one() {
    let mut cluster = Cluster::new(3, BACKBONE, 1);
    let (leader, followers) = (cluster.find_leader().unwrap(), cluster.list_followers());
    let (stale, wiped) = (followers[0], followers[1]);
    cluster.isolate_station(stale);
    cluster.run_for(seconds(3));
    [leader, wiped].into_iter().for_each(|index| cluster.kill_station(index));
    cluster.stations[wiped].drive.file_system = MemoryFileSystem::new();
    cluster.restart_station(wiped);
    cluster.cuts.clear();
    assert_eq!(cluster.run_until(seconds(10), |cluster| cluster.find_leader().is_some()), None);
    let expected = format!(
        "a majority of voting replicas, or else replicas {leader} to compare logs. They may hold the \
         only copy of a saved cycle. If they cannot return, run `root recover`"
    );
    assert_eq!(cluster.get_status(wiped).waiting_for, Some(expected));
    cluster.restart_station(leader);
    cluster.expect_convergence(&ALL[..3], seconds(3));
}

#[test]
fn the_loss_of_a_majority_or_of_all_power_ends_with_the_restart() {
    for (station_count, killed_count) in [(1, 1), (3, 2), (3, 3), (5, 3), (5, 5)] {
        let mut cluster = Cluster::new(station_count, BACKBONE, 1);
        cluster.run_for(seconds(70));
        (0..killed_count).for_each(|index| cluster.kill_station(index));
        cluster.run_for(seconds(15));
        assert!(
            cluster
                .list_running()
                .iter()
                .all(|&i| !cluster.get_replica(i).has_majority(cluster.now))
        );
        (0..killed_count).for_each(|index| cluster.restart_station(index));
        let all_have_majority =
            |c: &Cluster| (0..station_count).all(|i| c.get_replica(i).has_majority(c.now));
        assert!(cluster.run_until(millis(500), all_have_majority).is_some());
        cluster.expect_convergence(&ALL[..station_count], seconds(3));
    }
}

#[test]
fn full_disks_on_a_majority_stop_saving_until_they_have_space() {
    let mut cluster = Cluster::new(5, BACKBONE, 1);
    let followers = cluster.list_followers();
    let full = [cluster.find_leader().unwrap(), followers[0], followers[1]];
    cluster.run_for(millis(500));
    full.iter().for_each(|&index| cluster.stations[index].drive.file_system.set_full(true));
    let saved_count = cluster.saved.len();
    cluster.run_for(seconds(10));
    assert_eq!((cluster.saved.len(), cluster.find_leader()), (saved_count, None));
    assert!(cluster.get_status(full[0]).waiting_for.unwrap().contains("disk"));
    full.iter().for_each(|&index| cluster.stations[index].drive.file_system.set_full(false));
    assert!(cluster.run_until(millis(500), |cluster| cluster.find_leader().is_some()).is_some());
    cluster.expect_convergence(&ALL, seconds(3));
}

#[test]
fn a_leader_with_a_full_disk_steps_down() {
    let mut cluster = Cluster::new(3, BACKBONE, 1);
    let leader = cluster.find_leader().unwrap();
    cluster.stations[leader].drive.file_system.set_full(true);
    (0..5).for_each(|_| cluster.expect_progress(millis(1400)));
    assert_ne!(cluster.find_leader(), Some(leader));
}

#[test]
fn a_full_disk_on_a_minority_does_not_block_the_comparison_of_logs() {
    let mut cluster = Cluster::new(5, BACKBONE, 1);
    cluster.stations[0].drive.file_system.set_full(true);
    cluster.run_for(seconds(3));
    (1..4).for_each(|index| cluster.kill_station(index));
    (1..4).for_each(|index| cluster.restart_station(index));
    cluster.run_for(millis(100));
    cluster.expect_progress(seconds(2));
    cluster.stations[0].drive.file_system.set_full(false);
    cluster.expect_convergence(&ALL, seconds(3));
}

#[test]
fn a_jammed_leader_steps_down_unless_the_majority_is_jammed_too() {
    for (is_follower_jammed, expected_same_leader) in [(false, false), (true, true)] {
        let mut cluster = Cluster::new(3, BACKBONE, 1);
        let (leader, follower) = (cluster.find_leader().unwrap(), cluster.list_followers()[0]);
        for (index, is_jammed) in [(follower, is_follower_jammed), (leader, true)] {
            cluster.stations[index].replica.as_mut().unwrap().set_jammed(is_jammed);
            cluster.run_for(seconds(1));
        }
        cluster.expect_progress(millis(1400));
        assert_eq!(cluster.find_leader() == Some(leader), expected_same_leader);
    }
}
