//! What the procedures check before they act, and what their results state.

use trackmesh_archive::{FileSystem, MemoryFileSystem};
use trackmesh_procedures::{
    Completion, RecoverOptions, back_up_station, fetch_status, join_epoch, print_retention,
    recover_tier, resize_tier, restore_station, set_retention,
};
use trackmesh_types::EpochId;

use crate::{
    cluster::{millis, seconds},
    interruptions::{damage_first_segment, damage_history, damage_open_log},
    operator::list_node_ids,
    virtual_station::{CYCLE_LENGTH, SEGMENT_DURATION, Tier, VirtualStation},
};

fn run_resize(tier: &mut Tier, index: usize, members: &[usize]) -> anyhow::Result<()> {
    tier.configure_members(members);
    tier.run_procedure(index, |station| resize_tier(station, &list_node_ids(members))).0
}

fn run_recovery(tier: &mut Tier, index: usize, members: &[usize]) -> anyhow::Result<()> {
    let members = Some(list_node_ids(members));
    let options = RecoverOptions { accept_data_loss: true, members, min_cycle: None };
    tier.run_procedure(index, |station| recover_tier(station, &options)).0
}

fn run_backup(
    tier: &mut Tier,
    index: usize,
    backup: &MemoryFileSystem,
) -> anyhow::Result<Completion> {
    let back_up = |station: &VirtualStation| {
        back_up_station(
            station,
            &station.open_disk(backup),
            &station.open_disk(&Default::default()),
        )
    };
    tier.run_procedure(index, back_up).0
}

fn run_restore(tier: &mut Tier, index: usize, backup: &MemoryFileSystem) -> Completion {
    let restore = |station: &VirtualStation| {
        restore_station(
            station,
            &station.open_disk(backup),
            &station.open_disk(&Default::default()),
        )
    };
    tier.run_procedure(index, restore).0.unwrap()
}

#[track_caller]
fn expect_error<T: std::fmt::Debug>(result: anyhow::Result<T>, text: &str) {
    let message = format!("{:#}", result.unwrap_err());
    assert!(message.contains(text), "{message}");
}

#[test]
fn a_resize_that_is_interrupted_after_its_pin_is_finished_in_the_same_epoch() {
    for members in [&[0][..], &[0, 1, 2]] {
        let mut tier = Tier::new(&[0], 1);
        tier.configure_members(members);
        let station = VirtualStation::new(&mut tier, 0, usize::MAX);
        station.stops_after_pin.set(true);
        expect_error(resize_tier(&station, &list_node_ids(members)), "interrupted");
        let epoch = tier.cluster.stations[0].pin.epoch;
        assert_ne!(tier.cluster.get_status(0).epoch.id, epoch);
        run_resize(&mut tier, 0, members).unwrap();
        tier.expect_members(members);
        assert_eq!(tier.cluster.get_status(0).epoch.id, epoch);
    }
}

#[test]
fn a_resize_fetches_the_cycles_that_it_missed_while_it_waited_for_joins() {
    let mut tier = Tier::new(&[0, 1, 2], 1);
    tier.join_delay = seconds(60);
    tier.schedule_action(seconds(3), |tier| tier.cluster.isolate_station(0));
    tier.schedule_action(seconds(65), |tier| {
        // The refill then takes longer than the retirement.
        (1..3).for_each(|index| tier.cluster.stations[index].extra_delay = millis(30));
        tier.cluster.cuts.clear();
    });
    run_resize(&mut tier, 0, &[0, 3, 4]).unwrap();
    assert_eq!(tier.list_missing_cycles(0), []);
}

#[test]
fn a_resize_that_is_repeated_on_another_member_does_not_branch_again() {
    for is_successor_heard in [true, false] {
        let mut tier = Tier::new(&[0, 1, 2], 1);
        run_resize(&mut tier, 0, &[0, 3, 4]).unwrap();
        if !is_successor_heard {
            [0, 3, 4].into_iter().for_each(|index| tier.cluster.isolate_station(index));
        }
        tier.run_for(seconds(20));
        expect_error(run_resize(&mut tier, 1, &[1]), "is retired, and replica");
        assert_eq!(tier.cluster.stations[1].pin.epoch, EpochId::RELEASED);
    }
}

#[test]
fn a_resize_to_the_survivors_retires_the_epoch_before_a_voter_leaves() {
    let mut tier = Tier::new(&[0, 1, 2, 3, 4], 1);
    [3, 4].into_iter().for_each(|index| tier.cluster.kill_station(index));
    tier.run_for(seconds(3));
    let (result, _) = tier.run_procedure(1, |station| join_epoch(station, EpochId(7)));
    expect_error(result, "cannot save without replica 1");
    expect_error(run_resize(&mut tier, 0, &[0, 3, 4]), "nothing was changed");
    tier.cluster.expect_saving(&[0, 1, 2]);
    run_resize(&mut tier, 0, &[0, 1, 2]).unwrap();
    tier.expect_members(&[0, 1, 2]);
}

#[test]
fn a_tier_with_a_permanent_gap_is_resized() {
    for members in [&[0][..], &[0, 1, 2]] {
        let mut tier = Tier::new(members, 1);
        damage_history(&mut tier, members);
        assert!(!tier.cluster.get_status(0).history_complete);
        run_resize(&mut tier, 0, &[0, 3, 4]).unwrap();
        tier.expect_members(&[0, 3, 4]);
    }
}

#[test]
fn a_resize_readmits_a_conflicting_member_to_a_tier_with_a_permanent_gap() {
    let (mut tier, other) = (Tier::new(&[0, 1, 2], 1), Tier::new(&[0, 1, 2], 2));
    damage_history(&mut tier, &[0, 1, 2]);
    tier.cluster.load_image(2, &other.cluster.copy_disk(2));
    tier.power_cycle(2);
    tier.run_for(seconds(5));
    tier.cluster.expect_wait(2, "its log conflicts");
    run_resize(&mut tier, 0, &[0, 1, 2]).unwrap();
    tier.expect_members(&[0, 1, 2]);
}

#[test]
fn a_resize_does_not_leave_behind_history_that_only_a_dead_member_holds() {
    let mut tier = Tier::new(&[0, 1, 2], 1);
    for index in 0..2 {
        let disk = &tier.cluster.stations[index].drive.file_system;
        let name = disk.list_directory("history/00000000").unwrap().remove(0).name;
        disk.remove_file(&format!("history/00000000/{name}")).unwrap();
    }
    // Station 2 votes, but cannot send history.
    tier.cluster.stations[2].max_message_bytes = Some(1200);
    for index in 0..2 {
        tier.power_cycle(index);
        tier.run_for(seconds(3));
    }
    tier.cluster.kill_station(2);
    expect_error(run_resize(&mut tier, 0, &[0]), "replicas 2 may hold history");
    tier.cluster.expect_saving(&[0, 1]);
}

#[test]
fn no_epoch_begins_from_undetected_damage_that_a_departing_replica_can_repair() {
    for is_recovery in [false, true] {
        let mut tier = Tier::new(&[0, 1, 2], 1);
        tier.run_for(seconds(3));
        if is_recovery {
            tier.cluster.retire_epoch(0);
        }
        tier.configured = vec![0];
        let run_command = if is_recovery { run_recovery } else { run_resize };
        damage_first_segment(&tier, 0);
        expect_error(run_command(&mut tier, 0, &[0]), "is damaged");
        assert_eq!(tier.cluster.get_status(0).epoch.is_retired, is_recovery);
        tier.power_cycle(0);
        tier.run_for(seconds(3));
        run_command(&mut tier, 0, &[0]).unwrap();
        assert_eq!(tier.list_missing_cycles(0), []);
    }
}

#[test]
fn a_resize_detects_a_damaged_log_that_is_sealed_while_it_awaits_joins() {
    let mut tier = Tier::new(&[0, 1, 2], 1);
    let members = [0, 3, 4];
    tier.configure_members(&members);
    tier.run_for(seconds(3));
    damage_open_log(&tier, 0);
    tier.join_delay = SEGMENT_DURATION;
    expect_error(run_resize(&mut tier, 0, &members), "Restart this replica");
    assert!(!tier.cluster.get_status(0).epoch.is_retired);
    tier.power_cycle(0);
    tier.run_for(seconds(3));
    run_resize(&mut tier, 0, &members).unwrap();
    assert_eq!(tier.list_missing_cycles(0), []);
}

#[test]
fn only_one_of_two_overlapping_resizes_begins_an_epoch() {
    for delay_ms in [0, 30, 100] {
        let mut tier = Tier::new(&[0, 1, 2], 1);
        let has_second_succeeded = std::rc::Rc::new(std::cell::Cell::new(false));
        let outcome = has_second_succeeded.clone();
        tier.schedule_action(millis(delay_ms), move |tier| {
            let members = list_node_ids(&[1]);
            outcome.set(tier.run_procedure(1, |station| resize_tier(station, &members)).0.is_ok());
            tier.cluster.isolate_station(1);
            tier.run_for(seconds(20));
        });
        let (result, _) =
            tier.run_procedure(0, |station| resize_tier(station, &list_node_ids(&[0])));
        assert_ne!(result.is_ok(), has_second_succeeded.get(), "{delay_ms} ms: {result:?}");
    }
}

#[test]
fn a_saving_root_compares_no_segments_with_another_saving_epoch() {
    let mut tier = Tier::new(&[0, 1, 2], 1);
    tier.cluster.isolate_station(0);
    tier.run_for(seconds(3));
    run_recovery(&mut tier, 0, &[0]).unwrap();
    tier.cluster.cuts.clear();
    tier.run_for(seconds(3));
    let list_heard = |tier: &Tier| tier.cluster.get_replica(0).list_heard_nodes(tier.cluster.now);
    assert_eq!(list_heard(&tier), []);
    tier.cluster.retire_epoch(1);
    tier.run_for(seconds(3));
    assert_eq!(list_heard(&tier), list_node_ids(&[1, 2]));
}

#[test]
fn a_retention_limit_is_set_on_a_replica_that_states_no_heard_cycle() {
    let mut tier = Tier::new(&[0, 1, 2], 1);
    let station = VirtualStation::new(&mut tier, 0, usize::MAX);
    station.omits_heard_cycle.set(true);
    assert_eq!(set_retention(&station, Some(1)).unwrap(), Completion::Complete);
}

#[test]
fn a_retired_epoch_confirms_no_read() {
    let mut tier = Tier::new(&[0, 1, 2], 1);
    tier.cluster.retire_epoch(0);
    (0..3).for_each(|index| tier.cluster.request_read(index));
    tier.run_for(seconds(3));
    assert_eq!(tier.cluster.pending_reads.len(), 3);
}

#[test]
fn a_recovery_does_not_give_an_unconfirmed_picture_the_epoch_of_a_saved_one() {
    let mut tier = Tier::new(&[0, 1, 2], 1);
    let (leader, followers) = (tier.cluster.find_leader().unwrap(), tier.cluster.list_followers());
    let saved = tier.cluster.get_replica(leader).get_newest_saved().unwrap();
    tier.cluster.run_for(CYCLE_LENGTH / 2 - millis(10));
    tier.cluster.isolate_station(leader);
    tier.run_for(seconds(5));
    let unconfirmed = tier.cluster.get_replica(leader).get_newest_proposed().unwrap();
    assert!(unconfirmed.cycle > saved.cycle);
    followers.iter().for_each(|&index| tier.cluster.kill_station(index));
    tier.configured = vec![leader];
    run_recovery(&mut tier, leader, &[leader]).unwrap();
    let reader = tier.cluster.stations[leader].reader.as_ref().unwrap();
    assert_eq!(reader.read_picture(saved.cycle).unwrap(), Some(saved));
    let inherited = reader.read_picture(unconfirmed.cycle).unwrap().unwrap();
    assert_eq!(inherited.tracks, unconfirmed.tracks);
    assert!(
        ![EpochId::RELEASED, tier.cluster.get_status(leader).epoch.id].contains(&inherited.epoch)
    );
}

#[test]
fn a_recovery_fetches_the_history_of_a_reachable_replica_that_it_leaves_out() {
    let mut tier = Tier::new(&[0, 1, 2, 3, 4], 1);
    (0..5).for_each(|index| tier.cluster.kill_station(index));
    let disk = &tier.cluster.stations[0].drive.file_system;
    let name = disk.list_directory("history/00000000").unwrap().remove(0).name;
    disk.remove_file(&format!("history/00000000/{name}")).unwrap();
    (0..2).for_each(|index| tier.power_cycle(index));
    tier.configured = vec![0];
    run_recovery(&mut tier, 0, &[0]).unwrap();
    assert_eq!(tier.list_missing_cycles(0), []);
}

#[test]
fn a_recovery_on_a_clock_behind_the_archive_needs_a_min_cycle() {
    let mut tier = Tier::new(&[0, 1, 2], 1);
    (1..3).for_each(|index| tier.cluster.kill_station(index));
    tier.configure_members(&[0]);
    tier.clock_lag_s = 3600;
    expect_error(run_recovery(&mut tier, 0, &[0]), "--min-cycle");
    let min_cycle = Some(tier.cluster.first_cycle + 1000);
    let options = RecoverOptions { accept_data_loss: true, members: None, min_cycle };
    tier.run_procedure(0, |station| recover_tier(station, &options)).0.unwrap();
}

/// A correct clock after an earlier loss gives the station the same files and the same time.
#[test]
#[should_panic(expected = "the new epoch repeats a cycle")]
fn a_recovery_on_a_clock_between_the_backup_and_the_loss_repeats_no_cycle() {
    let (mut tier, backup) = (Tier::new(&[0], 1), MemoryFileSystem::new());
    assert_eq!(run_backup(&mut tier, 0, &backup).unwrap(), Completion::Complete);
    tier.run_for(SEGMENT_DURATION);
    let last_cycle = tier.cluster.get_status(0).newest_saved_cycle;
    tier.cluster.erase_disk(0);
    tier.cluster.first_cycle = tier.cluster.first_cycle - 50;
    assert_eq!(run_restore(&mut tier, 0, &backup), Completion::Complete);
    tier.power_cycle(0);
    tier.run_for(seconds(2));
    let cycle = tier.cluster.get_status(0).newest_saved_cycle;
    assert!(cycle > last_cycle, "the new epoch repeats a cycle");
}

#[test]
fn a_retention_limit_that_has_failed_is_never_committed() {
    let mut tier = Tier::new(&[0, 1, 2], 1);
    let (leader, now) = (tier.cluster.find_leader().unwrap(), tier.cluster.now);
    tier.cluster.stations.iter_mut().for_each(|it| it.drive.set_sync_delay(now, seconds(70)));
    tier.schedule_action(seconds(65), |tier| {
        let now = tier.cluster.now;
        tier.cluster.stations.iter_mut().for_each(|it| it.drive.set_sync_delay(now, seconds(0)));
    });
    expect_error(
        tier.run_procedure(leader, |it| set_retention(it, Some(1))).0,
        "nothing was changed",
    );
    tier.expect_members(&[0, 1, 2]);
    assert_eq!(tier.run_procedure(0, |it| fetch_status(it)).0.unwrap().retention_cycles, None);
}

#[test]
fn a_retention_limit_is_set_on_the_one_replica_whose_disk_is_full() {
    let mut tier = Tier::new(&[0, 1, 2], 1);
    let disk = &tier.cluster.stations[2].drive.file_system;
    disk.set_capacity(disk.count_bytes());
    tier.run_for(seconds(5));
    let (result, _) = tier.run_procedure(2, |station| set_retention(station, Some(1)));
    assert_eq!(result.unwrap(), Completion::Complete);
}

#[test]
fn a_backup_refuses_another_tier_without_a_common_epoch_and_accepts_its_own() {
    let [mut tier, mut other] = [1, 2].map(|seed| Tier::new(&[0], seed));
    let [own_backup, other_backup] = [&mut tier, &mut other].map(|tier| {
        let backup = MemoryFileSystem::new();
        assert_eq!(run_backup(tier, 0, &backup).unwrap(), Completion::Complete);
        backup
    });
    run_resize(&mut tier, 0, &[0, 1, 2]).unwrap();
    tier.expect_members(&[0, 1, 2]);
    let byte_count = other_backup.count_bytes();
    for index in [0, 1] {
        expect_error(run_backup(&mut tier, index, &other_backup), "another archive");
    }
    assert_eq!(other_backup.count_bytes(), byte_count);
    assert_eq!(run_backup(&mut tier, 1, &own_backup).unwrap(), Completion::Complete);

    // Only the backup has the first epoch.
    let name = own_backup.list_directory("history/00000000").unwrap().remove(0).name;
    own_backup.write_tail(&format!("history/00000000/{name}"), 2000, b"damaged").unwrap();
    assert_eq!(run_backup(&mut tier, 1, &own_backup).unwrap(), Completion::Incomplete);
}

#[test]
fn a_restore_reports_an_absent_segment_of_the_newest_epoch_whatever_the_pin() {
    for is_pin_absent in [true, false] {
        let (mut tier, backup) = (Tier::new(&[0], 1), MemoryFileSystem::new());
        run_resize(&mut tier, 0, &[0]).unwrap();
        let old_pin = tier.cluster.stations[0].pin.clone();
        run_resize(&mut tier, 0, &[0]).unwrap();
        tier.run_for(SEGMENT_DURATION * 2);
        assert_eq!(run_backup(&mut tier, 0, &backup).unwrap(), Completion::Complete);
        let shard = format!("epochs/{}/history/00000000", tier.cluster.stations[0].pin.epoch);
        let path =
            format!("{shard}/{}", backup.list_directory(&shard).unwrap().pop().unwrap().name);
        let incomplete_backup = backup.copy_disk();
        incomplete_backup.remove_file(&path).unwrap();
        tier.cluster.erase_disk(0);
        tier.cluster.stations[0].pin = if is_pin_absent { Default::default() } else { old_pin };
        assert_eq!(run_restore(&mut tier, 0, &incomplete_backup), Completion::Incomplete);
        assert_eq!(run_restore(&mut tier, 0, &backup), Completion::Complete);
    }
}

#[test]
fn a_station_that_a_resize_has_left_out_neither_sets_nor_shows_the_retention_limit() {
    let mut tier = Tier::new(&[0, 1, 2], 1);
    run_resize(&mut tier, 2, &[2]).unwrap();
    tier.run_for(seconds(5));
    assert!(tier.cluster.get_status(0).leader.is_some());
    for days in [None, Some(1)] {
        expect_error(tier.run_procedure(0, |station| set_retention(station, days)).0, "is retired");
    }
    expect_error(tier.run_procedure(0, |station| print_retention(station)).0, "is retired");
}

#[test]
fn no_epoch_begins_from_a_pin_that_is_older_than_the_archive() {
    for is_restored in [true, false] {
        let (mut tier, backup) = (Tier::new(&[0], 1), MemoryFileSystem::new());
        run_resize(&mut tier, 0, &[0]).unwrap();
        let old_pin = tier.cluster.stations[0].pin.clone();
        run_resize(&mut tier, 0, &[0]).unwrap();
        tier.run_for(seconds(3));
        let epoch = tier.cluster.stations[0].pin.epoch;
        assert_eq!(run_backup(&mut tier, 0, &backup).unwrap(), Completion::Complete);
        tier.cluster.kill_station(0);
        tier.cluster.stations[0].pin = old_pin.clone();
        if is_restored {
            tier.cluster.erase_disk(0);
            assert_eq!(run_restore(&mut tier, 0, &backup), Completion::Complete);
            assert_eq!(tier.cluster.stations[0].pin, old_pin);
        }
        tier.cluster.start_with_configuration(0, &[0]);
        tier.run_for(seconds(3));
        for run_command in [run_recovery, run_resize] {
            expect_error(run_command(&mut tier, 0, &[0]), &format!("join --epoch {epoch}"));
        }
        tier.run_procedure(0, |station| join_epoch(station, epoch)).0.unwrap();
        if is_restored {
            run_recovery(&mut tier, 0, &[0]).unwrap();
        }
        tier.run_for(seconds(3));
        assert_eq!(tier.list_missing_cycles(0), []);
    }
}

#[test]
#[should_panic(expected = "there is no leader")]
fn an_only_member_that_has_restarted_with_the_new_replicas_is_resized() {
    let (mut tier, members) = (Tier::new(&[0], 1), [0, 1, 2]);
    tier.configure_members(&members);
    tier.cluster.stations[0].configured = list_node_ids(&members);
    tier.power_cycle(0);
    run_resize(&mut tier, 0, &members).unwrap();
    tier.expect_members(&members);
}

#[test]
#[should_panic(expected = "the only member does not lead")]
fn an_only_member_that_restarts_beside_its_new_stations_leads_without_a_command() {
    let mut tier = Tier::new(&[0], 1);
    tier.configure_members(&[0, 1, 2]);
    tier.cluster.start_with_configuration(0, &[0, 1, 2]);
    tier.run_for(seconds(10));
    assert!(tier.cluster.get_replica(0).is_leader(), "the only member does not lead");
}

#[test]
fn a_recovery_refuses_a_member_of_c7adeaa_and_takes_no_empty_station_for_one() {
    let mut tier = Tier::new(&[0, 1, 2], 1);
    (1..3).for_each(|index| tier.cluster.erase_disk(index));
    (1..3).for_each(|index| tier.power_cycle(index));
    tier.run_for(seconds(3));
    let station = VirtualStation::new(&mut tier, 0, usize::MAX);
    station.released_replica.set(list_node_ids(&[2]).pop());
    let options = RecoverOptions { accept_data_loss: true, ..Default::default() };
    expect_error(recover_tier(&station, &options), "replicas 2 run c7adeaa");
    run_recovery(&mut tier, 0, &[0, 1, 2]).unwrap();
}

#[test]
fn stations_that_a_resize_has_left_out_stay_lagging_after_the_successor_stops() {
    let mut tier = Tier::new(&[0, 1, 2], 1);
    run_resize(&mut tier, 0, &[0]).unwrap();
    tier.run_for(seconds(10));
    assert!(!tier.cluster.get_status(0).is_lagging);
    tier.cluster.kill_station(0);
    for duration_s in [15, 60] {
        tier.run_for(seconds(duration_s));
        for status in [1, 2].map(|index| tier.cluster.get_status(index)) {
            assert!(status.epoch.is_retired && status.epoch.foreign_replicas.is_empty());
            assert!(status.is_lagging, "is_lagging is false after a further {duration_s} s");
        }
    }
}
