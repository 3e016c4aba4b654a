//! A station on which `root recover` has run starts beside the replicas that it left out.

use trackmesh_archive::{FileSystem, MemoryFileSystem};
use trackmesh_replication::{AdminRequest, AdminResponse, Command};
use trackmesh_types::ReplicaState;

use crate::{
    cluster::{BACKBONE, Cluster, millis, seconds},
    operator::list_node_ids,
    recovery_matrix::recover_side,
    stale_archives::{create_recovered_tier, recover_tier},
};

const ALL: [usize; 3] = [0, 1, 2];

/// Stops station 0, and lets stations 1 and 2 save for `duration_s`.
fn resume_omitted_replicas(cluster: &mut Cluster, duration_s: u64) {
    cluster.kill_station(0);
    cluster.checks_promises = false;
    cluster.cuts.clear();
    (1..3).for_each(|index| cluster.stations[index].is_paused = false);
    cluster.run_for(seconds(duration_s));
}

/// Gives station 0 the contents of `backup`, by `root restore` or as a disk image.
pub fn roll_back_disk(cluster: &mut Cluster, backup: &MemoryFileSystem, is_restored: bool) {
    cluster.restore_backup(0, backup);
    let disk = &cluster.stations[0].drive.file_system;
    for entry in disk.list_directory("").unwrap() {
        if !is_restored && entry.name.starts_with("restored-") {
            disk.remove_file(&entry.name).unwrap();
        }
    }
}

fn reset_expected_history(cluster: &mut Cluster, index: usize) {
    cluster.reset_saved(&cluster.stations[index].reader.clone().unwrap());
}

#[test]
fn a_recovery_is_discarded_once_its_station_has_rejoined_the_others() {
    for is_restored in [true, false] {
        for (configured, restarted) in
            [(&ALL[..], &[][..]), (&[0], &[]), (&ALL, &[1]), (&[0], &[2])]
        {
            let mut cluster = create_recovered_tier(&[]);
            let backup = cluster.create_backup(0);
            cluster.members = list_node_ids(&ALL);
            resume_omitted_replicas(&mut cluster, 1);
            cluster.erase_disk(0);
            cluster.restart_station(0);
            cluster.run_for(millis(3500));
            roll_back_disk(&mut cluster, &backup, is_restored);
            cluster.power_cycle(restarted);
            cluster.start_with_configuration(0, configured);
            let has_stopped = |cluster: &Cluster| cluster.get_status(1).leader.is_none();
            assert!(!restarted.is_empty() || cluster.run_until(seconds(3), has_stopped).is_none());
            // An only member by its disk and its configuration leads until it hears the others.
            cluster.run_for(millis(100));
            reset_expected_history(&mut cluster, 1);
            cluster.expect_progress(seconds(2));
            cluster.expect_one_history(&ALL);
            assert_eq!(ALL.map(|index| cluster.count_abandoned_archives(index)), [1, 0, 0]);
        }
    }
}

#[test]
fn a_recovery_is_discarded_also_if_its_image_ends_with_a_checkpoint() {
    let mut cluster = create_recovered_tier(&[]);
    let has_segment = |cluster: &Cluster| {
        !cluster.stations[0].drive.file_system.list_directory("history").unwrap().is_empty()
    };
    cluster.run_until(seconds(60), has_segment).unwrap();
    let backup = cluster.create_backup(0);
    cluster.members = list_node_ids(&ALL);
    resume_omitted_replicas(&mut cluster, 1);
    cluster.erase_disk(0);
    cluster.restart_station(0);
    cluster.run_for(millis(3500));
    roll_back_disk(&mut cluster, &backup, false);
    cluster.start_with_configuration(0, &[0]);
    expect_discarded_recovery(&mut cluster, &ALL);
}

/// Returns a tier whose station 0 is about to start on the image of a recovery without a picture.
/// The stations in `restarted` restart before that recovery.
fn roll_back_to_recovery_without_picture(restarted: &[usize]) -> Cluster {
    let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
    cluster.isolate_station(0);
    cluster.power_cycle(restarted);
    cluster.run_for(millis(3300));
    cluster.force_recovery(0);
    cluster.run_for(millis(300));
    let backup = cluster.create_backup(0);
    cluster.erase_disk(0);
    cluster.cuts.clear();
    cluster.restart_station(0);
    cluster.run_for(seconds(5));
    roll_back_disk(&mut cluster, &backup, false);
    cluster.checks_promises = false;
    cluster
}

#[test]
fn a_recovery_is_discarded_also_if_it_has_saved_no_picture() {
    let mut cluster = roll_back_to_recovery_without_picture(&[]);
    cluster.start_with_configuration(0, &[0]);
    expect_discarded_recovery(&mut cluster, &ALL);
}

#[test]
fn a_recovery_without_a_picture_is_discarded_also_after_one_cycle_alone() {
    let mut cluster = roll_back_to_recovery_without_picture(&[]);
    cluster.isolate_station(0);
    cluster.start_with_configuration(0, &[0]);
    let previous_cycle = cluster.get_status(1).newest_saved_cycle;
    let has_saved = |cluster: &Cluster| cluster.get_status(0).newest_saved_cycle > previous_cycle;
    cluster.run_until(seconds(3), has_saved).unwrap();
    cluster.cuts.clear();
    expect_discarded_recovery(&mut cluster, &ALL);
}

#[test]
fn a_restored_recovery_precedes_a_longer_history_that_its_station_has_not_rejoined() {
    let mut cluster = create_recovered_tier(&[]);
    let (backup, expected) = (cluster.create_backup(0), cluster.saved.clone());
    resume_omitted_replicas(&mut cluster, 60);
    cluster.restore_backup(0, &backup);
    cluster.restart_station(0);
    cluster.run_for(seconds(2));
    (1..3).for_each(|index| cluster.expect_wait(index, "have abandoned its history"));
    cluster.saved = expected;
    cluster.expect_one_history(&[0]);
}

#[test]
fn an_operator_decides_on_a_recovery_that_can_be_current_or_discarded() {
    for (is_restored, configured, restarted, duration_s) in
        [(false, &ALL[..], &[][..], 60), (true, &[0], &[1, 2], 60), (true, &ALL, &[1, 2], 3)]
    {
        for chosen in [0, 1] {
            let mut cluster = create_recovered_tier(&[]);
            let backup = cluster.create_backup(0);
            resume_omitted_replicas(&mut cluster, duration_s);
            roll_back_disk(&mut cluster, &backup, is_restored);
            cluster.members = list_node_ids(&ALL);
            cluster.power_cycle(restarted);
            cluster.start_with_configuration(0, configured);
            cluster.run_for(seconds(3));
            for index in ALL {
                cluster
                    .expect_wait(index, "`root recover` on a replica whose history is to continue");
                assert_eq!(cluster.count_abandoned_archives(index), 0);
            }
            reset_expected_history(&mut cluster, chosen);
            cluster.force_recovery(chosen);
            if chosen == 0 {
                cluster.members = list_node_ids(&[0]);
                (1..3).for_each(|new| cluster.replace_member(None, new));
            }
            cluster.expect_one_history(&ALL);
        }
    }
}

#[test]
fn a_recovered_tier_resumes_beside_the_abandoned_leader_after_its_old_member_lost_its_disk() {
    let members = [0, 3, 4];
    for is_restored in [None, Some(true), Some(false)] {
        let cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
        let backup = cluster.create_backup(0);
        let mut cluster = recover_tier(cluster, &[3, 4]);
        let expected = cluster.saved.clone();
        members.into_iter().for_each(|index| cluster.kill_station(index));
        resume_omitted_replicas(&mut cluster, 3);
        match is_restored {
            Some(is_restored) => roll_back_disk(&mut cluster, &backup, is_restored),
            None => cluster.erase_disk(0),
        }
        cluster.restart_station(0);
        cluster.run_for(seconds(3));
        cluster.expect_wait(0, "replicas 3, 4, which its configuration names");
        cluster.power_cycle(&[3, 4]);
        cluster.run_for(seconds(3));
        (1..3).for_each(|index| cluster.expect_wait(index, "have abandoned its history"));
        cluster.saved = expected;
        cluster.expect_one_history(&members);
    }
}

/// Returns a tier of `members` that station 0 has rejoined, and a backup of the `root recover` that
/// it ran before. The stations in `paused` were paused during its return.
fn create_rejoined_tier(members: &[usize], paused: &[usize]) -> (Cluster, MemoryFileSystem) {
    let mut cluster = Cluster::initialize_tier(members, BACKBONE, 1);
    cluster.checks_promises = false;
    cluster.isolate_station(0);
    cluster.run_for(seconds(4));
    cluster.force_recovery(0);
    cluster.run_for(seconds(10));
    let backup = cluster.create_backup(0);
    cluster.erase_disk(0);
    cluster.cuts.clear();
    for &index in paused {
        cluster.isolate_station(index);
        cluster.stations[index].is_paused = true;
    }
    cluster.run_for(seconds(130));
    cluster.restart_station(0);
    cluster.run_for(seconds(200));
    cluster.kill_station(0);
    cluster.cuts.clear();
    paused.iter().for_each(|&index| cluster.stations[index].is_paused = false);
    cluster.run_for(seconds(5));
    (cluster, backup)
}

#[track_caller]
fn expect_discarded_recovery(cluster: &mut Cluster, members: &[usize]) {
    cluster.run_for(millis(1500));
    reset_expected_history(cluster, 1);
    cluster.expect_progress(seconds(2));
    cluster.expect_one_history(members);
    for &index in members {
        assert_eq!(cluster.count_abandoned_archives(index), usize::from(index == 0));
    }
}

#[test]
#[should_panic(expected = "`root recover` on a replica whose history is to continue")]
fn a_discarded_recovery_stops_no_tier_whose_replicas_have_restarted_in_turn_or_were_paused() {
    let members = [0, 1, 2, 3, 4];
    for (paused, restarted) in [(&[][..], &[1, 2, 3, 4][..]), (&[4], &[1, 2, 3])] {
        for (configured, is_restored) in [(&members[..], false), (&[0], false), (&[0], true)] {
            let (mut cluster, backup) = create_rejoined_tier(&members, paused);
            for &index in restarted {
                cluster.power_cycle(&[index]);
                cluster.run_for(seconds(3));
            }
            roll_back_disk(&mut cluster, &backup, is_restored);
            cluster.start_with_configuration(0, configured);
            let has_stopped = |cluster: &Cluster| {
                (1..5).any(|index| cluster.get_status(index).state == ReplicaState::Recovering)
            };
            let stop_time = cluster.run_until(seconds(3), has_stopped);
            assert_eq!(stop_time, None, "{}", cluster.describe_stations());
            expect_discarded_recovery(&mut cluster, &members);
        }
    }
}

#[test]
#[should_panic(expected = "`root recover` on a replica whose history is to continue")]
fn a_discarded_recovery_does_not_block_a_restart_of_all() {
    for configured in [&ALL[..], &[0]] {
        let (mut cluster, backup) = create_rejoined_tier(&ALL, &[]);
        roll_back_disk(&mut cluster, &backup, false);
        cluster.power_cycle(&[1, 2]);
        cluster.start_with_configuration(0, configured);
        expect_discarded_recovery(&mut cluster, &ALL);
    }
}

/// Starts station 0 `start_count` times as the only member of its discarded recovery, while the
/// others are paused.
fn resume_discarded_recovery(start_count: usize) -> Cluster {
    let (mut cluster, backup) = create_rejoined_tier(&ALL, &[]);
    (1..3).for_each(|index| cluster.stations[index].is_paused = true);
    roll_back_disk(&mut cluster, &backup, false);
    for _ in 0..start_count {
        cluster.start_with_configuration(0, &[0]);
        cluster.run_for(seconds(20));
    }
    assert!(cluster.get_replica(0).is_leader());
    cluster
}

#[test]
fn a_discarded_recovery_that_resumed_alone_does_not_abandon_the_others() {
    for (start_count, is_paused, chosen) in
        [(1, true, 1), (2, true, 0), (1, false, 0), (2, false, 1)]
    {
        let mut cluster = resume_discarded_recovery(start_count);
        (1..3).for_each(|index| cluster.stations[index].is_paused = false);
        cluster.power_cycle(if is_paused { &[] } else { &[1, 2] });
        cluster.run_for(seconds(3));
        ALL.into_iter().for_each(|index| cluster.expect_wait(index, "`root recover` on a replica"));
        reset_expected_history(&mut cluster, chosen);
        cluster.force_recovery(chosen);
        if chosen == 0 {
            cluster.members = list_node_ids(&[0]);
            (1..3).for_each(|new| cluster.replace_member(None, new));
        }
        cluster.expect_one_history(&ALL);
    }
}

fn restart_all_on_discarded_recovery(retention_cycles: Option<u64>) {
    let (mut cluster, backup) = create_rejoined_tier(&ALL, &[]);
    let request = AdminRequest::Submit(Command::SetRetention(retention_cycles));
    cluster.send_admin_request(cluster.find_leader().unwrap(), request);
    cluster.run_for(seconds(130));
    roll_back_disk(&mut cluster, &backup, false);
    cluster.power_cycle(&[1, 2]);
    cluster.start_with_configuration(0, &[0]);
    cluster.run_for(seconds(3));
    cluster.expect_wait(1, "`root recover` on a replica");
}

#[test]
fn a_discarded_recovery_does_not_abandon_restarted_replicas() {
    restart_all_on_discarded_recovery(None);
}

#[test]
fn a_discarded_recovery_whose_return_has_expired_does_not_abandon_restarted_replicas() {
    restart_all_on_discarded_recovery(Some(60));
}

/// Recovers a backup on station 0, which restarts and meets the others after `isolation_s`.
/// `is_interrupted`: the restart precedes the first picture, for which `root recover` waits.
fn restart_after_recovery(is_interrupted: bool, isolation_s: u64) -> Cluster {
    let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
    let backup = cluster.create_backup(0);
    cluster.run_for(seconds(3));
    cluster.checks_promises = false;
    cluster.isolate_station(0);
    cluster.restore_backup(0, &backup);
    cluster.restart_station(0);
    cluster.run_for(millis(3300));
    cluster.force_recovery(0);
    let is_saved = (0..if is_interrupted { 3 } else { 30 }).any(|_| {
        cluster.run_for(millis(100));
        let response = cluster.send_admin_request(0, AdminRequest::GetStatus);
        matches!(response, AdminResponse::Accepted(status) if status.has_saved_in_term)
    });
    assert_eq!(is_saved, !is_interrupted);
    cluster.start_with_configuration(0, &[0]);
    cluster.run_for(seconds(isolation_s));
    cluster.cuts.clear();
    cluster.run_for(seconds(5));
    assert_eq!(cluster.count_abandoned_archives(0), 0, "the current recovery was set aside");
    assert!(cluster.get_status(1).leader.is_none(), "{}", cluster.describe_stations());
    cluster
}

#[test]
fn a_recovery_whose_station_restarts_as_soon_as_the_command_returns_is_current() {
    for isolation_s in [0, 2, 20] {
        assert!(restart_after_recovery(false, isolation_s).get_replica(0).is_leader());
    }
}

#[test]
fn a_recovery_whose_station_restarted_before_its_first_picture_is_current_after_5_entries() {
    assert!(restart_after_recovery(true, 20).get_replica(0).is_leader());
}

#[test]
fn a_recovery_that_a_crash_interrupted_is_not_set_aside() {
    restart_after_recovery(true, 2);
}

/// Restarts a current recovery beside the replicas that it left out, whose clocks were ahead.
fn restart_beside_future_cycles(delay_ms: u64) -> Cluster {
    let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
    let (backup, first_cycle) = (cluster.create_backup(0), cluster.first_cycle);
    cluster.first_cycle = first_cycle + 3600;
    cluster.power_cycle(&ALL);
    cluster.run_for(seconds(5));
    (1..3).for_each(|index| cluster.kill_station(index));
    (cluster.first_cycle, cluster.checks_promises) = (first_cycle, false);
    cluster.restore_backup(0, &backup);
    cluster.restart_station(0);
    cluster.run_for(seconds(3));
    cluster.force_recovery(0);
    cluster.run_for(seconds(15));
    cluster.start_with_configuration(0, &[0]);
    cluster.run_for(millis(delay_ms));
    cluster.power_cycle(&[1, 2]);
    cluster.run_for(seconds(5));
    cluster
}

#[test]
fn future_cycles_of_the_omitted_replicas_do_not_set_a_current_recovery_aside() {
    for delay_ms in [0, 500, 10_000] {
        let cluster = restart_beside_future_cycles(delay_ms);
        assert_eq!(cluster.count_abandoned_archives(0), 0);
        assert!(cluster.get_status(1).leader.is_none());
    }
}

#[test]
#[should_panic(expected = "`root recover` on a replica whose history is to continue")]
fn future_cycles_of_the_omitted_replicas_do_not_stop_a_current_recovery() {
    restart_beside_future_cycles(500).expect_progress(seconds(3));
}

#[test]
fn a_second_recovery_resumes_a_current_recovery_that_future_cycles_have_stopped() {
    let mut cluster = restart_beside_future_cycles(500);
    reset_expected_history(&mut cluster, 0);
    cluster.force_recovery(0);
    cluster.run_for(seconds(5));
    assert!(cluster.get_replica(0).is_leader(), "{}", cluster.describe_stations());
    cluster.expect_progress(seconds(3));
    assert_eq!(cluster.count_abandoned_archives(0), 0);
}

/// Restarts a current recovery beside replicas that it left out, and whose processes have run on.
/// They restarted after the recovered backup, on clocks that were `clock_error_s` ahead.
fn restart_beside_running_replicas(clock_error_s: u64, added: &[usize]) {
    let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
    let (backup, first_cycle) = (cluster.create_backup(0), cluster.first_cycle);
    cluster.first_cycle = first_cycle + clock_error_s;
    cluster.power_cycle(&ALL);
    cluster.run_for(seconds(5));
    (1..3).for_each(|index| cluster.stations[index].is_paused = true);
    [0, 3, 4].into_iter().for_each(|index| cluster.isolate_station(index));
    cluster.cuts.retain(|(from, to)| [1, 2].contains(from) || [1, 2].contains(to));
    (cluster.first_cycle, cluster.checks_promises) = (first_cycle, false);
    cluster.restore_backup(0, &backup);
    cluster.restart_station(0);
    cluster.run_for(seconds(3));
    cluster.force_recovery(0);
    cluster.run_for(seconds(15));
    reset_expected_history(&mut cluster, 0);
    cluster.members = list_node_ids(&[0]);
    added.iter().for_each(|&new| cluster.replace_member(None, new));
    (1..3).for_each(|index| cluster.stations[index].is_paused = false);
    added.iter().for_each(|&index| cluster.kill_station(index));
    cluster.cuts.clear();
    cluster.power_cycle(&[0]);
    cluster.run_for(seconds(5));
    assert_eq!(cluster.count_abandoned_archives(0), 0, "the current recovery was set aside");
}

#[test]
fn omitted_replicas_that_restarted_after_the_backup_do_not_set_a_current_recovery_aside() {
    for added in [&[][..], &[3, 4]] {
        restart_beside_running_replicas(0, added);
    }
}

#[test]
fn future_cycles_of_replicas_that_ran_on_do_not_set_a_current_recovery_aside() {
    restart_beside_running_replicas(3600, &[]);
}

/// Returns a recovered tier of `members` that has been down for 5 s. The replicas that it left out
/// restarted after the recovered backup, and are still saving.
fn stop_beside_saving_replicas(members: &[usize]) -> Cluster {
    let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
    let backup = cluster.create_backup(0);
    cluster.power_cycle(&ALL);
    cluster.run_for(seconds(5));
    cluster.checks_promises = false;
    (1..3).for_each(|index| cluster.stations[index].is_paused = true);
    [0, 3, 4].into_iter().for_each(|index| cluster.isolate_station(index));
    cluster.cuts.retain(|(from, to)| [1, 2].contains(from) || [1, 2].contains(to));
    cluster.restore_backup(0, &backup);
    cluster.restart_station(0);
    cluster.run_for(seconds(3));
    cluster.force_recovery(0);
    cluster.run_for(seconds(15));
    reset_expected_history(&mut cluster, 0);
    cluster.members = list_node_ids(&[0]);
    members[1..].iter().for_each(|&new| cluster.replace_member(None, new));
    members.iter().for_each(|&index| cluster.kill_station(index));
    (1..3).for_each(|index| cluster.stations[index].is_paused = false);
    cluster.cuts.clear();
    cluster.run_for(seconds(5));
    cluster
}

fn restart_grown_recovery() -> Cluster {
    let mut cluster = stop_beside_saving_replicas(&[0, 3, 4]);
    cluster.power_cycle(&[0, 3, 4]);
    cluster.run_for(seconds(5));
    cluster
}

#[test]
#[should_panic(expected = "`root recover` on a replica whose history is to continue")]
fn a_grown_recovery_resumes_beside_later_cycles() {
    restart_grown_recovery().expect_progress(seconds(3));
}

#[test]
fn a_grown_recovery_resumes_after_root_recover() {
    let mut cluster = restart_grown_recovery();
    assert!(recover_side(&mut cluster, &[0, 3, 4]));
    cluster.run_for(seconds(5));
    cluster.expect_progress(seconds(3));
    (1..3).for_each(|index| cluster.expect_wait(index, "have abandoned its history"));
}

#[test]
fn a_grown_recovery_resumes_once_the_omitted_replicas_are_stopped() {
    let mut cluster = restart_grown_recovery();
    (1..3).for_each(|index| cluster.kill_station(index));
    cluster.run_for(seconds(5));
    cluster.expect_progress(seconds(3));
    assert_eq!([0, 3, 4].map(|index| cluster.count_abandoned_archives(index)), [0; 3]);
}

#[test]
fn a_recovery_that_restarts_with_the_old_replicas_is_not_set_aside() {
    let mut cluster = stop_beside_saving_replicas(&[0]);
    cluster.start_with_configuration(0, &ALL);
    cluster.run_for(seconds(5));
    assert_eq!(cluster.count_abandoned_archives(0), 0, "the current recovery was set aside");
}

#[test]
fn a_restart_between_the_backup_and_the_recovery_is_no_return() {
    let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
    let backup = cluster.create_backup(0);
    cluster.run_for(seconds(3));
    cluster.power_cycle(&[0]);
    cluster.run_for(seconds(5));
    (1..3).for_each(|index| cluster.isolate_station(index));
    cluster.restore_backup(0, &backup);
    cluster.restart_station(0);
    cluster.checks_promises = false;
    let mut cluster = recover_tier(cluster, &[]);
    resume_omitted_replicas(&mut cluster, 60);
    cluster.restart_station(0);
    cluster.run_for(seconds(10));
    (1..3).for_each(|index| cluster.expect_wait(index, "have abandoned its history"));
    assert!(cluster.get_replica(0).is_leader());
}

#[test]
fn root_recover_replaces_a_round_that_a_participant_refuses() {
    let mut cluster = Cluster::initialize_tier(&[0, 1, 2, 3, 4], BACKBONE, 1);
    (2..5).for_each(|index| cluster.kill_station(index));
    cluster.checks_promises = false;
    for _ in 0..2 {
        cluster.run_for(seconds(4));
        assert!(recover_side(&mut cluster, &[0, 1]));
        cluster.run_for(millis(2500));
        cluster.expect_progress(seconds(3));
        // Its configuration still names five replicas, so it refuses a unanimous round of two.
        cluster.power_cycle(&[1]);
    }
}

/// Returns a tier that runs on, while its isolated station 0 leads a recovery of an empty disk.
fn recover_empty_disk(mut cluster: Cluster) -> Cluster {
    cluster.checks_promises = false;
    cluster.erase_disk(0);
    cluster.isolate_station(0);
    cluster.restart_station(0);
    cluster.run_for(seconds(4));
    cluster.force_recovery(0);
    cluster.run_for(seconds(10));
    cluster
}

#[test]
fn a_recovery_of_an_empty_disk_abandons_the_omitted_replicas() {
    let mut cluster = recover_empty_disk(Cluster::initialize_tier(&ALL, BACKBONE, 1));
    cluster.cuts.clear();
    for _ in 0..2 {
        cluster.run_for(seconds(3));
        (1..3).for_each(|index| cluster.expect_wait(index, "have abandoned its history"));
        assert!(cluster.get_replica(0).is_leader());
        cluster.start_with_configuration(0, &[0]);
    }
    reset_expected_history(&mut cluster, 0);
    cluster.members = list_node_ids(&[0]);
    (1..3).for_each(|new| cluster.replace_member(None, new));
}

#[test]
fn an_operator_decides_on_a_recovery_of_an_empty_disk_that_can_be_discarded() {
    for (is_discarded, configured, restarted) in
        [(false, &ALL[..], &[][..]), (true, &[0], &[]), (true, &[0], &[1, 2])]
    {
        let mut cluster = recover_empty_disk(Cluster::initialize_tier(&ALL, BACKBONE, 1));
        let image = cluster.create_backup(0);
        cluster.erase_disk(0);
        cluster.cuts.clear();
        cluster.power_cycle(if is_discarded { &[0] } else { &[] });
        cluster.run_for(seconds(5));
        roll_back_disk(&mut cluster, &image, false);
        cluster.power_cycle(restarted);
        cluster.start_with_configuration(0, configured);
        cluster.run_for(seconds(3));
        ALL.into_iter().for_each(|index| cluster.expect_wait(index, "`root recover` on a replica"));
        reset_expected_history(&mut cluster, 1);
        assert!(recover_side(&mut cluster, &[1, 2]));
        cluster.expect_one_history(&ALL);
    }
}

#[test]
fn the_archive_of_another_tier_that_began_with_root_recover_is_set_aside() {
    let mut other_tier = Cluster::initialize_tier(&ALL, BACKBONE, 2);
    other_tier.checks_promises = false;
    ALL.into_iter().for_each(|index| other_tier.erase_disk(index));
    other_tier.power_cycle(&ALL);
    other_tier.run_for(seconds(3));
    other_tier.force_recovery(0);
    other_tier.run_for(seconds(5));
    for restarted in [&ALL[..1], &ALL] {
        let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
        cluster.run_for(seconds(30));
        roll_back_disk(&mut cluster, &other_tier.create_backup(0), false);
        cluster.power_cycle(restarted);
        expect_discarded_recovery(&mut cluster, &ALL);
    }
}

#[test]
fn a_recovery_of_an_empty_disk_is_not_set_aside_by_a_recovery_before_the_fork() {
    let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
    cluster.kill_station(2);
    cluster.power_cycle(&[0, 1]);
    cluster.run_for(seconds(2));
    assert!(recover_side(&mut cluster, &[0, 1]));
    cluster.run_for(seconds(2));
    cluster.restart_station(2);
    cluster.run_for(seconds(3));
    let mut cluster = recover_empty_disk(cluster);
    cluster.cuts.clear();
    cluster.run_for(seconds(5));
    assert_eq!(ALL.map(|index| cluster.count_abandoned_archives(index)), [0; 3]);
    (1..3).for_each(|index| cluster.expect_wait(index, "have abandoned its history"));
}

/// Asserts that the station at `index` saves a further cycle within 3 s.
#[track_caller]
fn expect_new_cycle(cluster: &mut Cluster, index: usize) {
    let previous_cycle = cluster.get_status(index).newest_saved_cycle;
    cluster.run_for(seconds(3));
    let status = cluster.get_status(index);
    assert!(status.newest_saved_cycle > previous_cycle, "saving has stopped: {status:?}");
}

/// Station 0 recovers an empty disk and restarts, and then station 1 starts on its old archive.
/// `has_earlier_recovery`: a `root recover` that kept all members precedes the fork.
fn start_member_beside_empty_disk_recovery(has_earlier_recovery: bool) -> Cluster {
    let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
    if has_earlier_recovery {
        cluster.kill_station(2);
        cluster.power_cycle(&[0, 1]);
        cluster.run_for(seconds(2));
        assert!(recover_side(&mut cluster, &[0, 1]));
        cluster.run_for(seconds(2));
        cluster.restart_station(2);
        cluster.run_for(seconds(3));
    }
    (1..3).for_each(|index| cluster.kill_station(index));
    let mut cluster = recover_empty_disk(cluster);
    cluster.cuts.clear();
    cluster.start_with_configuration(0, &[0]);
    cluster.run_for(seconds(10));
    assert!(cluster.get_replica(0).is_leader());
    cluster.start_with_configuration(1, &[0, 1]);
    cluster.run_for(seconds(4));
    assert_eq!(cluster.count_abandoned_archives(0), 0);
    cluster
}

#[test]
fn a_returning_member_does_not_stop_a_recovery_of_an_empty_disk() {
    expect_new_cycle(&mut start_member_beside_empty_disk_recovery(false), 0);
}

#[test]
#[should_panic(expected = "`root recover` on a replica whose history is to continue")]
fn a_recovery_before_the_fork_does_not_stop_a_recovery_of_an_empty_disk() {
    expect_new_cycle(&mut start_member_beside_empty_disk_recovery(true), 0);
}

/// Stations 1 and 2 run `root recover` while station 0 is down, and then station 0 starts.
/// `has_earlier_recovery`: station 0 ran `root recover` alone before it went down.
fn start_member_beside_majority_recovery(has_earlier_recovery: bool) -> Cluster {
    let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
    cluster.checks_promises = false;
    (1..3).for_each(|index| cluster.kill_station(index));
    cluster.run_for(seconds(4));
    if has_earlier_recovery {
        cluster.force_recovery(0);
    }
    cluster.run_for(seconds(4));
    cluster.kill_station(0);
    // A status of station 0 that is still in transit would show the order of the recoveries.
    cluster.run_for(seconds(1));
    cluster.power_cycle(&[1, 2]);
    cluster.run_for(seconds(3));
    assert!(recover_side(&mut cluster, &[1, 2]));
    cluster.run_for(seconds(10));
    assert!(cluster.get_status(1).leader.is_some());
    cluster.restart_station(0);
    cluster.run_for(seconds(4));
    assert_eq!([1, 2].map(|index| cluster.count_abandoned_archives(index)), [0; 2]);
    cluster
}

#[test]
fn a_returning_member_does_not_stop_a_recovery_of_the_majority() {
    expect_new_cycle(&mut start_member_beside_majority_recovery(false), 1);
}

#[test]
#[should_panic(expected = "`root recover` on a replica whose history is to continue")]
fn an_earlier_recovery_does_not_stop_a_recovery_of_the_majority() {
    expect_new_cycle(&mut start_member_beside_majority_recovery(true), 1);
}

/// Station 0 recovers alone and adds back two of four abandoned replicas, of which one restarts.
/// `ends_in_downtime`: the abandoned history saves its last cycle while station 0 is down.
fn restart_readded_member(ends_in_downtime: bool) -> Cluster {
    let mut cluster = Cluster::initialize_tier(&[0, 1, 2, 3, 4], BACKBONE, 1);
    cluster.checks_promises = false;
    cluster.isolate_station(0);
    cluster.run_for(seconds(4));
    cluster.force_recovery(0);
    cluster.members = list_node_ids(&[0]);
    cluster.run_for(seconds(4));
    if !ends_in_downtime {
        cluster.cuts.clear();
        cluster.run_for(seconds(3));
    }
    resume_omitted_replicas(&mut cluster, 4);
    (1..5).for_each(|index| cluster.stations[index].is_paused = true);
    cluster.run_for(seconds(2));
    cluster.restart_station(0);
    cluster.run_for(seconds(3));
    for index in 1..5 {
        cluster.stations[index].is_paused = false;
        cluster.run_for(seconds(1));
    }
    reset_expected_history(&mut cluster, 0);
    (1..3).for_each(|new| cluster.replace_member(None, new));
    cluster.run_for(seconds(7));
    assert!(cluster.get_status(0).leader.is_some());
    cluster.power_cycle(&[1]);
    cluster.run_for(seconds(4));
    assert_eq!(ALL.map(|index| cluster.count_abandoned_archives(index)), [0, 1, 1]);
    cluster
}

#[test]
fn a_restart_of_a_readded_member_does_not_stop_the_tier() {
    expect_new_cycle(&mut restart_readded_member(false), 0);
}

#[test]
fn a_readded_member_with_abandoned_cycles_in_a_downtime_does_not_stop_the_tier() {
    expect_new_cycle(&mut restart_readded_member(true), 0);
}

#[test]
fn root_recover_resumes_a_tier_that_a_returning_member_has_stopped() {
    for (mut cluster, chosen) in [
        (start_member_beside_empty_disk_recovery(true), &[0][..]),
        (start_member_beside_majority_recovery(true), &[1, 2]),
    ] {
        assert!(recover_side(&mut cluster, chosen), "{}", cluster.describe_stations());
        cluster.run_for(seconds(5));
        expect_new_cycle(&mut cluster, chosen[0]);
        assert_eq!(cluster.count_abandoned_archives(chosen[0]), 0);
    }
}

/// Starts station 0 on the image of a discarded recovery without a picture, and isolates it for
/// `isolation_s`. `is_restarted`: it restarts when the isolation ends.
fn expect_others_not_abandoned(cluster: &mut Cluster, isolation_s: u64, is_restarted: bool) {
    cluster.isolate_station(0);
    cluster.start_with_configuration(0, &[0]);
    cluster.run_for(seconds(isolation_s));
    if is_restarted {
        cluster.start_with_configuration(0, &[0]);
    }
    cluster.cuts.clear();
    cluster.run_for(seconds(5));
    for index in 1..3 {
        assert_eq!(cluster.count_abandoned_archives(index), 0);
        let wait_reason = cluster.get_status(index).waiting_for.unwrap_or_default();
        assert!(!wait_reason.contains("abandoned its history"), "{wait_reason}");
    }
}

#[test]
fn an_image_without_a_picture_abandons_no_replica_after_a_short_isolation() {
    expect_others_not_abandoned(&mut roll_back_to_recovery_without_picture(&[]), 2, false);
}

#[test]
fn an_image_without_a_picture_abandons_no_replica_after_5_entries() {
    expect_others_not_abandoned(&mut roll_back_to_recovery_without_picture(&[]), 20, false);
}

#[test]
fn an_image_without_a_picture_abandons_no_replica_after_a_restart() {
    expect_others_not_abandoned(&mut roll_back_to_recovery_without_picture(&[]), 2, true);
}

#[test]
#[should_panic(expected = "have abandoned its history")]
fn an_image_without_a_picture_or_vote_abandons_no_replica() {
    expect_others_not_abandoned(&mut roll_back_to_recovery_without_picture(&[0]), 20, false);
}

#[test]
fn root_recover_chooses_either_side_beside_an_image_without_a_picture() {
    for chosen in [&[0][..], &[1, 2]] {
        let mut cluster = roll_back_to_recovery_without_picture(&[]);
        expect_others_not_abandoned(&mut cluster, 20, false);
        assert!(recover_side(&mut cluster, chosen), "{}", cluster.describe_stations());
        cluster.run_for(seconds(5));
        expect_new_cycle(&mut cluster, chosen[0]);
        assert_eq!(cluster.count_abandoned_archives(chosen[0]), 0);
    }
}

#[test]
fn cycles_that_a_second_member_lost_before_the_recovery_are_no_return() {
    let mut cluster = Cluster::initialize_tier(&[0, 1, 2, 3, 4], BACKBONE, 1);
    cluster.checks_promises = false;
    cluster.isolate_station(0);
    cluster.run_for(seconds(4));
    cluster.erase_disk(1);
    cluster.isolate_station(1);
    cluster.cuts.retain(|&(from, to)| from.max(to) > 1);
    cluster.run_for(seconds(1));
    cluster.restart_station(1);
    cluster.run_for(seconds(3));
    cluster.force_recovery(0);
    cluster.run_for(seconds(10));
    cluster.start_with_configuration(1, &[0, 1]);
    cluster.run_for(seconds(10));
    cluster.cuts.clear();
    cluster.run_for(seconds(4));
    expect_new_cycle(&mut cluster, 0);
}
