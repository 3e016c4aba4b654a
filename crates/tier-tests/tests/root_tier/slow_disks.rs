//! Disks whose syncs take long or fail.

use std::time::Duration;

use trackmesh_types::{MemberFaultKind, ReplicaState};

use crate::cluster::{BACKBONE, Cluster, RADIO, millis, seconds};

const ALL: [usize; 5] = [0, 1, 2, 3, 4];

fn set_sync_delay(cluster: &mut Cluster, indexes: &[usize], delay_ms: u64) {
    for &index in indexes {
        cluster.stations[index].drive.set_sync_delay(cluster.now, millis(delay_ms));
    }
}

/// Asserts that each of `cycle_count` cycles reaches every running replica 10 ms after its proposal.
fn expect_timely_pictures(cluster: &mut Cluster, cycle_count: usize) {
    for _ in 0..cycle_count {
        let second = cluster.now.0 / 1_000_000 + 1;
        cluster.run_for(millis(second * 1000 + 10 - cluster.now.0 / 1000));
        for index in cluster.list_running() {
            let cycle = cluster.get_status(index).newest_saved_cycle;
            assert_eq!(cycle, Some(cluster.first_cycle + second), "station {index}");
            assert!(cluster.get_replica(index).has_majority(cluster.now));
        }
    }
}

#[test]
fn a_minority_of_slow_disks_delays_no_picture_and_no_read_on_any_replica() {
    let mut cluster = Cluster::new(5, BACKBONE, 1);
    let slow = [cluster.find_leader().unwrap(), cluster.list_followers()[0]];
    let term = cluster.get_replica(0).get_term();
    set_sync_delay(&mut cluster, &slow, 3000);
    expect_timely_pictures(&mut cluster, 200);
    slow.into_iter().for_each(|index| cluster.request_read(index));
    assert!(cluster.run_until(millis(15), |cluster| cluster.pending_reads.is_empty()).is_some());
    assert!(ALL.iter().all(|&index| cluster.get_replica(index).get_term() == term));
    assert!(cluster.get_status(slow[1]).waiting_for.unwrap().contains("slow disk"));
    set_sync_delay(&mut cluster, &slow, 0);
    cluster.expect_convergence(&ALL, seconds(4));
}

#[test]
fn a_slow_disk_delays_neither_a_failover_nor_a_return() {
    for slow_rank in 0..4 {
        let mut cluster = Cluster::new(5, BACKBONE, 1);
        let (leader, slow) = (cluster.find_leader().unwrap(), cluster.list_followers()[slow_rank]);
        set_sync_delay(&mut cluster, &[slow, leader], 3000);
        cluster.run_for(millis(5200));
        cluster.kill_station(leader);
        assert!(cluster.run_until(millis(320), |c| c.find_leader().is_some()).is_some());
        expect_timely_pictures(&mut cluster, 20);
        cluster.restart_station(leader);
        expect_timely_pictures(&mut cluster, 20);
    }
}

#[test]
fn a_majority_of_slow_disks_elects_recovers_and_saves_after_each_sync() {
    let mut cluster = Cluster::new(5, BACKBONE, 1);
    set_sync_delay(&mut cluster, &ALL, 450);
    (0..130).for_each(|_| cluster.expect_progress(millis(1460)));
    cluster.kill_station(cluster.find_leader().unwrap());
    cluster.expect_progress(seconds(3));
    ALL.into_iter().for_each(|index| cluster.kill_station(index));
    set_sync_delay(&mut cluster, &ALL, 900);
    ALL.into_iter().for_each(|index| cluster.restart_station(index));
    cluster.expect_progress(seconds(6));
    set_sync_delay(&mut cluster, &ALL, 0);
    cluster.expect_convergence(&ALL, seconds(4));
}

#[test]
fn a_slow_coordinator_does_not_delay_a_recovery() {
    let mut cluster = Cluster::new(5, BACKBONE, 1);
    cluster.run_for(millis(100));
    ALL.into_iter().for_each(|index| cluster.kill_station(index));
    set_sync_delay(&mut cluster, &[0], 3000);
    ALL.into_iter().for_each(|index| cluster.restart_station(index));
    assert!(cluster.run_until(millis(500), |c| c.find_leader() == Some(0)).is_some());
}

#[test]
fn a_replica_whose_disk_hangs_stops_queueing_and_returns_with_it() {
    let mut cluster = Cluster::new(3, BACKBONE, 1);
    let leader = cluster.find_leader().unwrap();
    set_sync_delay(&mut cluster, &[leader], 100_000);
    (0..90).for_each(|_| cluster.expect_progress(millis(2010)));
    let status = cluster.get_status(leader);
    assert_eq!((status.state, status.history_complete), (ReplicaState::Recovering, false));
    set_sync_delay(&mut cluster, &[leader], 0);
    cluster.expect_convergence(&ALL[..3], seconds(20));
}

#[test]
fn followers_have_a_picture_as_soon_as_the_leader() {
    let mut cluster = Cluster::new(5, BACKBONE, 1);
    for _ in 0..5 {
        let saved_count = cluster.saved.len();
        cluster.run_until(seconds(2), |cluster| cluster.saved.len() > saved_count).unwrap();
        cluster.run_for(BACKBONE.delay / 2);
        let newest_cycle = cluster.saved.keys().last().copied();
        assert!(ALL.iter().all(|&i| cluster.get_status(i).newest_saved_cycle == newest_cycle));
    }
}

#[test]
fn no_read_misses_a_picture_whose_syncs_only_a_follower_has_counted() {
    let mut cluster = Cluster::new(5, BACKBONE, 1);
    let (leader, followers) = (cluster.find_leader().unwrap(), cluster.list_followers());
    cluster.run_for(seconds(1) - Duration::from_micros(cluster.now.0 % 1_000_000) - millis(1));
    set_sync_delay(&mut cluster, &followers[2..], 500);
    // The leader and `followers[2]` miss the syncs, and then confirm reads with the slow followers.
    let cuts = [leader, followers[2]].map(|to| [(followers[0], to), (followers[1], to)]);
    cluster.cuts.extend(cuts.concat());
    let saved_count = cluster.saved.len();
    cluster.run_until(millis(50), |cluster| cluster.saved.len() > saved_count).unwrap();
    [leader, followers[2]].into_iter().for_each(|index| cluster.request_read(index));
    cluster.run_for(millis(30));
    assert_eq!(cluster.pending_reads.len(), 2);
    cluster.cuts.clear();
    assert!(cluster.run_until(seconds(1), |cluster| cluster.pending_reads.is_empty()).is_some());
}

/// Returns how many running replicas offer the global scope.
fn count_global_offers(cluster: &Cluster) -> usize {
    let has_majority = |&index: &usize| cluster.get_replica(index).has_majority(cluster.now);
    cluster.list_running().into_iter().filter(has_majority).count()
}

#[test]
fn a_full_or_slow_minority_does_not_keep_a_restarted_replica_from_saving() {
    // A delay of 0 stands for a full disk.
    for (station_count, delay_ms, includes_leader) in [
        (3, 0, false),
        (3, 5000, false),
        (3, 1_000_000, false),
        (3, 1_000_000, true),
        (5, 0, false),
        (5, 1_000_000, false),
        (5, 5000, true),
    ] {
        for (network, timeout) in [(BACKBONE, seconds(2)), (RADIO, seconds(6))] {
            let mut cluster = Cluster::new(station_count, network, 1);
            cluster.run_for(seconds(5));
            let mut indexes = cluster.list_followers();
            let restarted = indexes.remove(0);
            indexes.extend(cluster.find_leader().filter(|_| includes_leader));
            let faulty = &indexes[indexes.len() - station_count / 2..];
            set_sync_delay(&mut cluster, faulty, delay_ms);
            for &index in faulty {
                cluster.stations[index].drive.file_system.set_full(delay_ms == 0);
            }
            cluster.run_for(millis(6700));
            cluster.kill_station(restarted);
            cluster.restart_station(restarted);
            cluster.expect_progress(timeout);
            (0..20).for_each(|_| cluster.expect_progress(seconds(3)));
            assert!(cluster.get_replica(restarted).has_majority(cluster.now));
        }
    }
}

/// A leader that the stalled replica has elected cannot commit its first entry, so the restarted
/// replica never hears of that term.
#[test]
fn an_election_that_needs_a_stalled_disk_makes_way_for_a_recovery() {
    for (follower_rank, downtime_ms) in [(0, 0), (0, 1000), (1, 0), (1, 1000)] {
        let mut cluster = Cluster::new(3, BACKBONE, 1);
        let (leader, followers) = (cluster.find_leader().unwrap(), cluster.list_followers());
        set_sync_delay(&mut cluster, &[followers[follower_rank]], 1_000_000);
        cluster.run_for(millis(6500));
        cluster.kill_station(leader);
        cluster.run_for(millis(downtime_ms));
        cluster.restart_station(leader);
        (0..3).for_each(|_| cluster.expect_progress(seconds(2)));
    }
}

/// No commit succeeds after the restart, so no later write shows that the disk is fast again.
#[test]
fn one_slow_write_of_a_restarted_replica_does_not_leave_the_commits_to_a_stalled_disk() {
    for restart_ms in (6000..11_000).step_by(250) {
        let mut cluster = Cluster::new(3, BACKBONE, 1);
        let followers = cluster.list_followers();
        set_sync_delay(&mut cluster, &followers[..1], 5000);
        cluster.run_for(millis(restart_ms));
        cluster.kill_station(followers[1]);
        set_sync_delay(&mut cluster, &followers[1..], 600);
        cluster.restart_station(followers[1]);
        cluster.run_for(seconds(3));
        set_sync_delay(&mut cluster, &followers[1..], 0);
        (0..3).for_each(|_| cluster.expect_progress(seconds(2)));
    }
}

#[test]
fn no_replica_offers_the_global_scope_while_a_majority_of_the_disks_is_stalled() {
    for (station_count, delay_ms, first_slow_index) in
        [(1, 3000, 0), (1, 40_000, 0), (3, 3000, 0), (3, 3500, 1), (3, 40_000, 1), (5, 2000, 2)]
    {
        let mut cluster = Cluster::new(station_count, BACKBONE, 1);
        let slow = &ALL[first_slow_index..=first_slow_index + station_count / 2];
        cluster.run_for(millis(900));
        set_sync_delay(&mut cluster, slow, delay_ms);
        cluster.run_for(millis(800));
        for &index in slow {
            let waiting_for = cluster.get_status(index).waiting_for.unwrap_or_default();
            assert!(waiting_for.contains("slow disk"), "{}", cluster.describe_stations());
        }
        cluster.run_for(millis(1400));
        assert_eq!(cluster.run_until(seconds(37), |c| count_global_offers(c) > 0), None);
        set_sync_delay(&mut cluster, slow, 0);
        let is_global = |cluster: &Cluster| count_global_offers(cluster) == station_count;
        assert!(cluster.run_until(seconds(4), is_global).is_some());
        cluster.expect_convergence(&ALL[..station_count], seconds(4));
    }
}

#[test]
fn a_stalled_disk_counts_again_although_no_picture_is_proposed() {
    let mut cluster = Cluster::new(3, BACKBONE, 1);
    set_sync_delay(&mut cluster, &ALL[..3], 3000);
    assert!(cluster.run_until(seconds(4), |cluster| count_global_offers(cluster) == 0).is_some());
    cluster.is_proposing = false;
    assert_eq!(cluster.run_until(seconds(30), |cluster| count_global_offers(cluster) > 0), None);
    set_sync_delay(&mut cluster, &ALL[..3], 0);
    assert!(cluster.run_until(millis(3300), |cluster| count_global_offers(cluster) == 3).is_some());
}

#[test]
fn syncs_that_leave_a_picture_current_keep_the_global_scope() {
    let mut cluster = Cluster::new(3, BACKBONE, 1);
    set_sync_delay(&mut cluster, &ALL[..3], 1500);
    assert_eq!(cluster.run_until(seconds(25), |cluster| count_global_offers(cluster) < 3), None);
}

#[test]
fn the_status_of_the_leader_names_each_faulty_member() {
    let mut cluster = Cluster::new(5, BACKBONE, 1);
    let list_faults = |cluster: &Cluster| {
        let faults = cluster.get_status(0).member_faults.unwrap();
        faults.into_iter().map(|fault| (fault.id.0, fault.kind)).collect::<Vec<_>>()
    };
    assert_eq!(list_faults(&cluster), []);
    set_sync_delay(&mut cluster, &[2], 700);
    cluster.stations[3].drive.file_system.set_full(true);
    cluster.kill_station(4);
    cluster.run_for(seconds(3));
    use MemberFaultKind::{CannotWrite, SlowDisk, Unreachable};
    assert_eq!(list_faults(&cluster), [(2, SlowDisk), (3, CannotWrite), (4, Unreachable)]);
}

/// A picture that waits for two such syncs is too old to be served.
#[test]
fn a_change_of_voters_adds_no_sync_between_the_pictures_of_a_slow_majority() {
    for slow in [&[0][..], &[1], &[0, 1]] {
        let mut cluster = Cluster::new_stopped(3, BACKBONE, 1);
        cluster.cycle_length = millis(1350);
        (0..3).for_each(|index| cluster.create_station(index));
        cluster.run_for(seconds(5));
        set_sync_delay(&mut cluster, slow, 1300);
        set_sync_delay(&mut cluster, &[2], 2500);
        cluster.run_for(seconds(8));
        cluster.power_cycle(&[2]);
        (0..15).for_each(|_| cluster.expect_progress(millis(1400)));
        assert_eq!(cluster.get_status(2).state, ReplicaState::Follower);
    }
}

#[test]
fn each_replica_has_the_cycle_of_a_leader_with_stalled_disks_or_a_retired_epoch() {
    for is_retired in [false, true] {
        let mut cluster = Cluster::initialize_tier(&ALL[..3], BACKBONE, 1);
        assert!((0..3).all(|index| cluster.get_status(index).idle_leader_cycle.is_none()));
        match is_retired {
            true => cluster.retire_epoch(0),
            false => set_sync_delay(&mut cluster, &ALL[..3], 30_000),
        }
        cluster.run_for(seconds(6));
        for status in (0..3).map(|index| cluster.get_status(index)) {
            assert!(status.leader.is_some());
            assert_eq!(status.idle_leader_cycle, Some(status.newest_saved_cycle.unwrap()));
        }
    }
}
