//! The beginning, the end and the meeting of epochs.

use trackmesh_archive::{FileSystem, StoredEpochs};
use trackmesh_replication::{AdminRequest, Command};
use trackmesh_types::EpochId;

use crate::{
    cluster::{BACKBONE, Cluster, RADIO, millis, seconds},
    operator::{list_node_ids, share_disk},
};

const ALL: [usize; 3] = [0, 1, 2];
const FIVE: [usize; 5] = [0, 1, 2, 3, 4];

#[test]
fn a_resize_omits_no_cycle_and_the_new_members_survive_a_restart_of_all() {
    for (old, new) in
        [(&[0][..], &ALL[..]), (&ALL, &FIVE), (&FIVE, &[1, 3, 5]), (&ALL, &[1]), (&ALL, &[0, 1])]
    {
        for network in [BACKBONE, RADIO] {
            let mut cluster = Cluster::initialize_tier(old, network, 1);
            cluster.codec_duration = millis(150);
            cluster.run_for(millis(130_000));
            let parent = cluster.epoch;
            cluster.resize_tier(new[0], new);
            assert_eq!(cluster.get_status(new[0]).members, list_node_ids(new));
            let last_cycle =
                |cluster: &Cluster, index| cluster.read_epoch(index, parent).last().unwrap().cycle;
            assert!(
                old.iter().all(|&index| cluster.saved.contains_key(&last_cycle(&cluster, index)))
            );
            cluster.power_cycle(new);
            cluster.expect_one_history(new);
        }
    }
}

#[test]
fn a_retired_epoch_stays_retired_through_restarts_and_a_rollback() {
    let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
    let image = cluster.copy_disk(0);
    cluster.retire_epoch(cluster.list_followers()[0]);
    let saved_count = cluster.saved.len();
    cluster.load_image(0, &image);
    for restarted in [&[0][..], &[1], &ALL] {
        cluster.power_cycle(restarted);
        cluster.run_for(seconds(5));
        assert!(ALL.iter().all(|&index| cluster.get_status(index).epoch.is_retired));
        assert!(!ALL.iter().any(|&index| cluster.get_replica(index).has_majority(cluster.now)));
    }
    assert_eq!(cluster.saved.len(), saved_count);
}

#[test]
fn a_former_only_member_resumes_nothing_on_an_old_disk() {
    for (configured, restarted) in [(&ALL[..], &[][..]), (&[0], &[]), (&[0], &[1, 2])] {
        let mut cluster = Cluster::initialize_tier(&[0], BACKBONE, 1);
        let image = cluster.copy_disk(0);
        cluster.resize_tier(0, &ALL);
        cluster.load_image(0, &image);
        cluster.isolate_station(0);
        cluster.power_cycle(restarted);
        cluster.start_with_configuration(0, configured);
        assert_eq!(cluster.run_until(seconds(15), |c| c.get_replica(0).is_leader()), None);
        cluster.cuts.clear();
        cluster.expect_one_history(&ALL);
    }
}

#[test]
fn only_the_process_that_began_an_epoch_starts_it_without_all_members() {
    for is_restarted in [false, true] {
        let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
        (1..3).for_each(|index| cluster.erase_disk(index));
        cluster.run_for(seconds(2));
        let epoch = cluster.begin_epoch(0, &ALL);
        cluster.follow_epoch(0);
        cluster.power_cycle(if is_restarted { &[0] } else { &[] });
        cluster.join_epoch(1, epoch);
        cluster.run_for(seconds(3));
        assert_eq!(cluster.find_leader().is_none(), is_restarted);
        cluster.join_epoch(2, epoch);
        cluster.expect_one_history(&ALL);
    }
}

#[test]
fn two_saving_epochs_report_their_conflict_whichever_link_heals_and_either_can_be_retired() {
    let sides = [&[0, 1][..], &[2, 3, 4]];
    for link in [[0, 2], [0, 4], [1, 2], [1, 3]] {
        for [kept, retired] in [sides, [sides[1], sides[0]]] {
            let mut cluster = Cluster::initialize_tier(&FIVE, BACKBONE, 1);
            cluster.cuts.extend((2..5).flat_map(|it| [(0, it), (1, it), (it, 0), (it, 1)]));
            cluster.run_for(seconds(2));
            cluster.power_cycle(&[2]);
            let epochs = [&FIVE[..], sides[0]].into_iter().zip([sides[1], sides[0]]).map(
                |(members, side)| {
                    cluster.run_for(seconds(4));
                    let index = side
                        .iter()
                        .copied()
                        .find(|&it| cluster.prepare_branch(it).is_none())
                        .unwrap();
                    let epoch = cluster.begin_epoch(index, members);
                    side.iter()
                        .filter(|&&it| it != index)
                        .for_each(|&it| cluster.join_epoch(it, epoch));
                    epoch
                },
            );
            let epochs: Vec<EpochId> = epochs.collect();
            cluster.run_for(seconds(8));
            cluster.cuts.retain(|(from, to)| !link.contains(from) || !link.contains(to));
            cluster.run_for(seconds(1));
            let list_conflicts =
                |cluster: &Cluster| FIVE.map(|it| cluster.get_status(it).epoch.conflicts_with);
            assert_eq!(list_conflicts(&cluster), [0, 0, 1, 1, 1].map(|side| Some(epochs[side])));
            cluster.cuts.clear();
            cluster.expect_saving(&FIVE);
            cluster.retire_epoch(retired[1]);
            cluster.run_for(seconds(1));
            assert_eq!(list_conflicts(&cluster), [None; 5]);
            let backup = cluster.create_backup(retired[0]);
            cluster.follow_epoch(kept[0]);
            cluster.resize_tier(kept[0], &FIVE);
            cluster.expect_readable_backup(retired[0], &backup);
        }
    }
}

#[test]
fn an_earlier_recovery_does_not_stop_a_recovery_of_the_majority() {
    let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
    (1..3).for_each(|index| cluster.kill_station(index));
    cluster.run_for(seconds(4));
    cluster.begin_epoch(0, &[0]);
    cluster.run_for(seconds(4));
    cluster.kill_station(0);
    cluster.power_cycle(&[1, 2]);
    cluster.run_for(seconds(3));
    let epoch = cluster.begin_epoch(1, &ALL);
    cluster.follow_epoch(1);
    cluster.join_epoch(2, epoch);
    cluster.run_for(seconds(10));
    cluster.restart_station(0);
    cluster.run_for(seconds(4));
    cluster.expect_saving(&[1, 2]);
    let backup = cluster.create_backup(0);
    cluster.join_epoch(0, epoch);
    cluster.expect_one_history(&ALL);
    cluster.expect_readable_backup(0, &backup);
}

#[test]
fn a_majority_of_restored_archives_waits_for_a_new_epoch() {
    for members in [&[0][..], &ALL] {
        let mut cluster = Cluster::initialize_tier(members, BACKBONE, 1);
        let backup = cluster.create_backup(0);
        cluster.run_for(seconds(3));
        members.iter().for_each(|&index| cluster.erase_disk(index));
        members.iter().take(2).for_each(|&index| cluster.restore_backup(index, &backup));
        cluster.power_cycle(members);
        cluster.run_for(seconds(5));
        members.iter().for_each(|&index| cluster.expect_wait(index, "`root recover`"));
        cluster.recover_tier(0, members);
        cluster.expect_one_history(members);
    }
}

#[test]
fn a_station_takes_the_inherited_history_from_its_own_disk() {
    let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
    cluster.track_count = 200;
    cluster.run_for(seconds(900));
    let byte_count = cluster.stations[1].drive.file_system.count_bytes() as usize;
    cluster.resize_tier(0, &ALL);
    let sent_bytes: usize = cluster.stations.iter().map(|station| station.sent_bytes).sum();
    assert!(
        sent_bytes < byte_count / 3,
        "{sent_bytes} bytes were sent for a history of {byte_count}"
    );
}

#[test]
fn retention_frees_the_inherited_segments_and_keeps_the_omitted_cycles() {
    let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
    cluster.run_for(seconds(400));
    cluster.isolate_station(0);
    let fork_cycle = *cluster.saved.keys().next_back().unwrap();
    cluster.run_for(seconds(200));
    let mut omitted = cluster.read_epoch(1, EpochId::RELEASED);
    omitted.retain(|picture| picture.cycle > fork_cycle);
    cluster.recover_tier(0, &ALL);
    cluster.cuts.clear();
    cluster.expect_one_history(&ALL);
    cluster.send_admin_request(1, AdminRequest::Submit(Command::SetRetention(Some(60))));
    cluster.run_for(seconds(300));
    let disk = &cluster.stations[1].drive.file_system;
    assert!(disk.list_directory("history/00000000").unwrap().len() <= 4);
    let parent = StoredEpochs::new(share_disk(disk))
        .open_epoch_with_tail(EpochId::RELEASED)
        .unwrap()
        .unwrap();
    assert!(omitted.len() > 190);
    for picture in omitted {
        assert!(parent.read_picture(picture.cycle).unwrap() == Some(picture));
    }
}
