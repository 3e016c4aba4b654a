//! Logs that conflict within one epoch, which is beyond the fault budget: that of another tier, or
//! that from before a rollback of every disk.

use trackmesh_archive::MemoryFileSystem;
use trackmesh_types::{EpochId, MemberFaultKind, PartialHistory};

use crate::cluster::{BACKBONE, Cluster, millis, seconds};

const ALL: [usize; 3] = [0, 1, 2];

/// Returns a tier whose disks were all rolled back, and a backup that is `duration_s` and
/// `restart_count` restarts of all newer than those disks.
fn create_rolled_back_tier(duration_s: u64, restart_count: u64) -> (Cluster, MemoryFileSystem) {
    let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
    cluster.run_for(millis(100));
    let (image, saved) = (cluster.copy_disk(0), cluster.saved.clone());
    for _ in 0..restart_count {
        cluster.power_cycle(&ALL);
        cluster.expect_one_history(&ALL);
    }
    cluster.run_for(seconds(duration_s));
    let newer = cluster.create_backup(2);
    ALL.into_iter().for_each(|index| cluster.load_image(index, &image));
    cluster.run_for(seconds(2));
    cluster.saved = saved;
    cluster.power_cycle(&ALL);
    cluster.run_for(seconds(30));
    (cluster, newer)
}

/// Asserts that the station at `index` keeps `backup` and waits while the others save, and that
/// `root resize` gives it its vote back.
#[track_caller]
pub fn resolve_conflict(cluster: &mut Cluster, index: usize, backup: &MemoryFileSystem) {
    let members: Vec<usize> = cluster.members.iter().map(|member| member.0.into()).collect();
    let others: Vec<usize> = members.iter().copied().filter(|&other| other != index).collect();
    cluster.expect_one_history(&others);
    cluster.run_for(seconds(1));
    cluster.expect_wait(index, "its log conflicts");
    assert_eq!(cluster.get_status(index).partial_history, Some(PartialHistory::Conflicting));
    let faults = cluster.get_status(others[0]).member_faults.unwrap();
    assert!(faults.iter().map(|fault| fault.kind).eq([MemberFaultKind::ConflictingLog]));
    cluster.resize_tier(others[0], &members);
    cluster.expect_readable_backup(index, backup);
}

#[test]
fn a_conflicting_log_of_any_length_and_term_neither_stops_nor_enters_the_tier() {
    for (duration_s, restart_count) in [(5, 0), (5, 1), (5, 3), (200, 0), (200, 1), (200, 3)] {
        for (restarted, is_restored) in [(&ALL[..1], true), (&ALL, true), (&ALL, false)] {
            let (mut cluster, newer) = create_rolled_back_tier(duration_s, restart_count);
            cluster.roll_back_disk(0, &newer, is_restored);
            cluster.power_cycle(restarted);
            cluster.expect_progress(millis(1500));
            resolve_conflict(&mut cluster, 0, &newer);
        }
    }
}

#[test]
fn a_conflicting_backup_on_a_majority_does_not_win() {
    let (mut cluster, newer) = create_rolled_back_tier(200, 3);
    (0..2).for_each(|index| cluster.restore_backup(index, &newer));
    cluster.power_cycle(&ALL);
    assert_eq!(cluster.run_until(seconds(10), |cluster| cluster.find_leader().is_some()), None);
    ALL.into_iter().for_each(|index| cluster.expect_wait(index, "`root recover`"));
    cluster.recover_tier(2, &ALL);
    cluster.expect_one_history(&ALL);
    cluster.expect_readable_backup(0, &newer);
}

#[test]
fn a_conflicting_log_refills_no_replica() {
    let (mut cluster, newer) = create_rolled_back_tier(200, 0);
    cluster.replace_member(0, 3);
    cluster.restore_backup(0, &newer);
    cluster.start_with_configuration(0, &ALL);
    cluster.erase_disk(2);
    cluster.run_for(seconds(3));
    cluster.restart_station(2);
    cluster.expect_one_history(&[1, 2, 3]);
    cluster.expect_wait(0, "its log conflicts");
}

#[test]
fn the_archive_of_another_tier_neither_stops_nor_enters_the_tier() {
    for duration_s in [0, 200] {
        for other_members in [&[2][..], &ALL] {
            let mut other_tier = Cluster::initialize_tier(other_members, BACKBONE, 2);
            other_tier.run_for(seconds(duration_s));
            let foreign = other_tier.create_backup(2);
            let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
            cluster.run_for(seconds(30));
            cluster.restore_backup(2, &foreign);
            cluster.power_cycle(&ALL);
            resolve_conflict(&mut cluster, 2, &foreign);
            cluster.restore_backup(3, &foreign);
            cluster.replace_member(0, 3);
            cluster.expect_readable_backup(3, &foreign);
        }
    }
}

/// Releases without epochs could recover one station within the first epoch, with this result.
#[test]
fn two_saving_histories_of_one_epoch_report_their_conflict_until_one_is_retired() {
    let mut lone_tier = Cluster::initialize_tier(&[0], BACKBONE, 2);
    lone_tier.kill_station(0);
    let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
    cluster.checks_promises = false;
    cluster.load_image(0, &lone_tier.copy_disk(0));
    cluster.start_with_configuration(0, &[0]);
    cluster.run_for(seconds(3));
    cluster.expect_saving(&ALL);
    let list_conflicts =
        |cluster: &Cluster| ALL.map(|it| cluster.get_status(it).epoch.conflicts_with);
    assert_eq!(list_conflicts(&cluster), [Some(EpochId::RELEASED); 3]);
    cluster.retire_epoch(0);
    cluster.run_for(seconds(1));
    assert_eq!(list_conflicts(&cluster), [None; 3]);
    cluster.power_cycle(&[1, 2]);
    cluster.expect_saving(&[1, 2]);
}
