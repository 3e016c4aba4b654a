//! Backups, disk images and machine images, which must neither stop nor replace the pinned epoch.

use trackmesh_archive::MemoryFileSystem;
use trackmesh_replication::{AdminRequest, Command, EpochPin};
use trackmesh_types::{EpochId, NodeId, PartialHistory};

use crate::{
    cluster::{BACKBONE, Cluster, RADIO, millis, seconds},
    operator::list_node_ids,
};

const ALL: [usize; 3] = [0, 1, 2];
const FIVE: [usize; 5] = [0, 1, 2, 3, 4];

#[test]
fn two_prefixes_from_before_all_recorded_terms_join_the_longest_log() {
    let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
    let image = cluster.create_backup(0);
    for _ in 0..330 {
        cluster.power_cycle(&ALL);
        cluster.expect_progress(seconds(3));
    }
    (0..2).for_each(|index| cluster.load_image(index, &image));
    cluster.power_cycle(&ALL);
    cluster.expect_one_history(&ALL);
}

#[test]
fn a_backup_from_before_a_recovery_and_many_terms_joins() {
    let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
    let backup = cluster.create_backup(1);
    cluster.run_for(millis(2500));
    (1..3).for_each(|index| cluster.erase_disk(index));
    cluster.power_cycle(&ALL);
    cluster.run_for(seconds(2));
    cluster.recover_tier(0, &ALL);
    for round in 0..400 {
        cluster.run_for(seconds(1));
        let leader = [cluster.find_leader().unwrap()];
        cluster.power_cycle(if round % 4 == 0 { &ALL } else { &leader });
    }
    cluster.expect_one_history(&ALL);
    cluster.restore_backup(1, &backup);
    cluster.restart_station(1);
    cluster.expect_one_history(&ALL);
}

/// Returns a tier of `members` that station 0 has rejoined, and the backup and the pin of the
/// recovery that it ran alone for `duration_ms`. The stations in `paused` missed its return.
fn create_rejoined_tier(
    members: &[usize],
    paused: &[usize],
    duration_ms: u64,
) -> (Cluster, MemoryFileSystem, EpochPin) {
    let mut cluster = Cluster::initialize_tier(members, BACKBONE, 1);
    cluster.isolate_station(0);
    cluster.power_cycle(&[0]);
    cluster.run_for(millis(3300));
    cluster.begin_epoch(0, &[0]);
    cluster.run_for(millis(duration_ms));
    let (backup, pin) = (cluster.create_backup(0), cluster.stations[0].pin.clone());
    cluster.erase_disk(0);
    cluster.cuts.clear();
    paused.iter().for_each(|&index| cluster.stations[index].is_paused = true);
    cluster.join_epoch(0, EpochId::RELEASED);
    cluster.run_for(seconds(70));
    paused.iter().for_each(|&index| cluster.stations[index].is_paused = false);
    cluster.expect_one_history(members);
    (cluster, backup, pin)
}

#[test]
fn a_backup_or_image_of_a_discarded_recovery_costs_no_vote_and_blocks_no_restart() {
    for (duration_ms, is_restored) in [(300, false), (300, true), (10_000, false), (100_000, true)]
    {
        for (configured, restarted) in
            [(&ALL[..], &[][..]), (&ALL, &[1]), (&ALL, &[1, 2]), (&[0], &[]), (&[0], &[1, 2])]
        {
            let (mut cluster, backup, _) = create_rejoined_tier(&ALL, &[], duration_ms);
            cluster.roll_back_disk(0, &backup, is_restored);
            cluster.power_cycle(restarted);
            cluster.start_with_configuration(0, configured);
            cluster.expect_progress(millis(1500));
            cluster.expect_one_history(&ALL);
            for restarted in [&[1][..], &[1, 2], &ALL] {
                cluster.power_cycle(restarted);
                cluster.expect_one_history(&ALL);
            }
            cluster.expect_readable_backup(0, &backup);
        }
    }
}

#[test]
fn a_discarded_recovery_stops_no_tier_whose_replicas_have_restarted_in_turn_or_were_paused() {
    for (paused, restarted) in [(&[][..], &[1, 2, 3, 4][..]), (&[4], &[1, 2, 3])] {
        for (configured, is_restored) in [(&FIVE[..], false), (&[0], false), (&[0], true)] {
            let (mut cluster, backup, _) = create_rejoined_tier(&FIVE, paused, 10_000);
            for &index in restarted {
                cluster.power_cycle(&[index]);
                cluster.run_for(seconds(3));
            }
            cluster.roll_back_disk(0, &backup, is_restored);
            cluster.start_with_configuration(0, configured);
            (0..3).for_each(|_| cluster.expect_progress(millis(1500)));
            cluster.expect_one_history(&FIVE);
        }
    }
}

/// The image holds the pin too, so station 0 resumes the discarded epoch until it hears the others.
#[test]
fn a_machine_image_of_a_discarded_recovery_waits_for_a_join_and_stops_no_replica() {
    for (duration_ms, isolation_s) in [(300, 0), (300, 2), (300, 20), (10_000, 20)] {
        let (mut cluster, image, pin) = create_rejoined_tier(&ALL, &[], duration_ms);
        cluster.load_image(0, &image);
        cluster.stations[0].pin = pin;
        cluster.isolate_station(0);
        cluster.restart_station(0);
        cluster.run_for(seconds(isolation_s));
        cluster.cuts.clear();
        for restarted in [&[][..], &[0], &[1], &ALL] {
            cluster.power_cycle(restarted);
            cluster.expect_saving(&[1, 2]);
            cluster.expect_one_history(&[1, 2]);
            cluster.expect_wait(0, &format!("`root join --epoch {}`", EpochId::RELEASED));
            assert_eq!(cluster.run_until(seconds(5), |c| c.get_replica(0).is_leader()), None);
            assert_eq!(cluster.get_status(1).epoch.conflicts_with, None);
        }
        let backup = cluster.create_backup(0);
        cluster.join_epoch(0, EpochId::RELEASED);
        cluster.expect_one_history(&ALL);
        cluster.expect_readable_backup(0, &backup);
    }
}

#[test]
fn an_image_from_before_a_total_restore_blocks_no_restart_of_all() {
    for (clock_error_s, is_restored, has_pin) in
        [(0, true, false), (3600, true, false), (3600, false, false), (3600, false, true)]
    {
        let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
        let (older, first_cycle) = (cluster.create_backup(0), cluster.first_cycle);
        cluster.first_cycle = first_cycle + clock_error_s;
        cluster.power_cycle(&ALL);
        cluster.run_for(seconds(5));
        let newer = cluster.create_backup(0);
        cluster.first_cycle = first_cycle;
        cluster.restore_after_total_loss(&ALL, &older);
        cluster.run_for(millis(5500));
        cluster.roll_back_disk(0, &newer, is_restored);
        if has_pin {
            cluster.stations[0].pin = EpochPin::default();
        }
        cluster.power_cycle(&ALL);
        cluster.expect_progress(seconds(3));
        cluster.expect_one_history(&ALL[usize::from(has_pin)..]);
        cluster.expect_readable_backup(0, &newer);
    }
}

#[test]
fn a_spare_with_a_tested_backup_stops_no_leader_failover_or_restart() {
    for spares in [&[3, 4, 5][..], &[3]] {
        let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
        cluster.restore_backup(3, &cluster.create_backup(0));
        cluster.start_with_configuration(3, spares);
        cluster.cuts.extend(ALL.into_iter().flat_map(|index| [(index, 3), (3, index)]));
        let trial_epoch = cluster.begin_epoch(3, spares);
        spares[1..].iter().for_each(|&index| cluster.join_epoch(index, trial_epoch));
        cluster.expect_saving(spares);
        spares.iter().for_each(|&index| cluster.kill_station(index));
        cluster.cuts.clear();
        let trial_backup = cluster.create_backup(3);
        cluster.start_with_configuration(3, &[0, 1, 3]);
        for restarted in [&[][..], &[cluster.find_leader().unwrap()], &ALL] {
            cluster.power_cycle(restarted);
            cluster.run_for(seconds(2));
            cluster.expect_progress(millis(1500));
            cluster.expect_one_history(&ALL);
        }
        cluster.replace_member(2, 3);
        cluster.expect_readable_backup(3, &trial_backup);
    }
}

#[test]
fn a_former_member_does_not_stop_a_total_restore_onto_fewer_members() {
    let mut cluster = Cluster::initialize_tier(&FIVE, BACKBONE, 1);
    let backup = cluster.create_backup(0);
    cluster.run_for(seconds(3));
    let old_disk = cluster.copy_disk(2);
    cluster.restore_after_total_loss(&[0, 1], &backup);
    cluster.run_for(seconds(10));
    cluster.load_image(2, &old_disk);
    cluster.start_with_configuration(2, &ALL);
    cluster.run_for(seconds(3));
    cluster.expect_progress(seconds(3));
    cluster.expect_wait(2, "`root join`");
}

#[test]
fn a_member_with_an_empty_or_old_disk_does_not_join_the_omitted_replicas() {
    let members = [0, 3, 4];
    for (is_restored, restarted) in
        [(None, &[][..]), (None, &[1, 2]), (Some(true), &[1, 2]), (Some(false), &[])]
    {
        let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
        let backup = cluster.create_backup(0);
        cluster.cuts.extend(
            (1..3).flat_map(|omitted| members.map(|it| [(omitted, it), (it, omitted)])).flatten(),
        );
        cluster.run_for(seconds(4));
        cluster.recover_tier(0, &members);
        cluster.expect_one_history(&members);
        members.into_iter().for_each(|index| cluster.kill_station(index));
        match is_restored {
            Some(is_restored) => cluster.roll_back_disk(0, &backup, is_restored),
            None => cluster.erase_disk(0),
        }
        cluster.cuts.clear();
        cluster.power_cycle(restarted);
        cluster.start_with_configuration(0, &ALL);
        cluster.run_for(seconds(5));
        cluster.expect_wait(0, "`root join`");
        assert_eq!(cluster.get_status(1).leader.is_some(), restarted.is_empty());
        cluster.power_cycle(&[3, 4]);
        cluster.expect_one_history(&members);
    }
}

#[test]
fn a_machine_image_of_a_former_only_member_saves_and_answers_nothing_beside_its_successor() {
    for (network, configured) in [(BACKBONE, &[0][..]), (BACKBONE, &ALL), (RADIO, &ALL)] {
        for (is_recovered, stopped) in [(false, &[][..]), (true, &[]), (true, &[2])] {
            let mut cluster =
                Cluster::initialize_tier(if is_recovered { &ALL } else { &[0] }, network, 1);
            if is_recovered {
                (1..3).for_each(|index| cluster.erase_disk(index));
                cluster.run_for(seconds(4));
                cluster.recover_tier(0, &[0]);
            } else if configured == ALL {
                continue;
            }
            cluster.expect_one_history(&[0]);
            let (image, pin) = (cluster.copy_disk(0), cluster.stations[0].pin.clone());
            cluster.resize_tier(0, &ALL);
            stopped.iter().for_each(|&index| cluster.kill_station(index));
            cluster.load_image(0, &image);
            cluster.stations[0].pin = pin;
            cluster.start_with_configuration(0, configured);
            assert_eq!(cluster.run_until(seconds(15), |c| c.get_replica(0).is_leader()), None);
            cluster.expect_wait(0, &format!("`root join --epoch {}`", cluster.epoch));
            assert_eq!(cluster.get_status(0).partial_history, Some(PartialHistory::Conflicting));
            cluster.join_epoch(0, cluster.epoch);
            cluster.power_cycle(stopped);
            cluster.expect_one_history(&ALL);
        }
    }
}

/// Starts the second last of the successive only `members` on its disk from before its replacement,
/// after the last has forgotten it as a peer, and connects it after `isolation_s`.
fn start_replaced_image(members: &[usize], isolation_s: u64, is_resized: bool) {
    let mut cluster = Cluster::initialize_tier(&members[..1], BACKBONE, 1);
    let mut image = MemoryFileSystem::new();
    for pair in members.windows(2) {
        image = cluster.copy_disk(pair[0]);
        cluster.replace_member(pair[0], pair[1]);
        cluster.erase_disk(pair[0]);
    }
    let [.., old, new] = *members else { unreachable!() };
    if is_resized {
        cluster.resize_tier(new, &[new]);
    }
    cluster.run_for(seconds(12));
    cluster.checks_promises = false;
    cluster.load_image(old, &image);
    cluster.isolate_station(old);
    // The statuses in flight arrive first.
    cluster.run_for(millis(100));
    cluster.start_with_configuration(old, &[old]);
    cluster.run_for(seconds(isolation_s));
    assert_eq!(cluster.get_replica(old).is_leader(), isolation_s > 0);
    cluster.cuts.clear();
    cluster.run_for(seconds(isolation_s.min(1)));
    let leading_time = cluster.run_until(seconds(5), |it| it.get_replica(old).is_leader());
    assert_eq!(leading_time, None, "the image leads");
    let status = cluster.get_status(new);
    assert!(cluster.get_replica(new).has_majority(cluster.now));
    assert_eq!((status.members, status.epoch.conflicts_with), (list_node_ids(&[new]), None));
    cluster.isolate_station(old);
    assert_eq!(cluster.run_until(seconds(15), |it| it.get_replica(old).is_leader()), None);
    let status = cluster.get_status(old);
    assert_eq!(status.partial_history, Some(PartialHistory::Conflicting));
    assert!(status.is_lagging);
    if isolation_s == 0 && !is_resized {
        // Its log is still a prefix, so it can take over again.
        cluster.cuts.clear();
        for _ in 0..20 {
            let command =
                Command::ReplaceMember { old: NodeId(new as u16), new: NodeId(old as u16) };
            cluster.send_admin_request(new, AdminRequest::Submit(command));
            cluster.run_for(millis(250));
        }
        assert!(cluster.get_replica(old).is_leader() && !cluster.get_status(old).is_lagging);
    }
}

#[test]
fn the_image_of_a_replaced_only_member_stops_when_it_can_reach_its_successor() {
    for members in [&[0, 1][..], &[0, 1, 2]] {
        for (isolation_s, is_resized) in [(0, false), (5, false), (0, true), (5, true)] {
            start_replaced_image(members, isolation_s, is_resized);
        }
    }
}

#[test]
#[should_panic(expected = "the image leads")]
fn the_image_of_an_only_member_stops_for_a_successor_that_was_also_its_predecessor() {
    start_replaced_image(&[0, 1, 0], 5, false);
}

/// Only a recovery suspends the users, whose revocations the backup may lack.
#[test]
fn a_backup_beside_newly_initialized_archives_waits_for_a_recovery() {
    let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
    let backup = cluster.create_backup(0);
    ALL.iter().for_each(|&index| cluster.erase_disk(index));
    cluster.restore_backup(0, &backup);
    (1..3).for_each(|index| cluster.create_station(index));
    cluster.power_cycle(&ALL);
    assert_eq!(cluster.run_until(seconds(10), |c| c.find_leader().is_some()), None);
    cluster.expect_wait(0, "`root recover`");
    cluster.recover_tier(0, &ALL);
    cluster.expect_one_history(&ALL);
}
