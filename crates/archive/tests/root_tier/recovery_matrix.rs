//! Every combination of the circumstances in which a recovered station meets the omitted replicas.

use trackmesh_replication::{AdminRequest, AdminResponse};
use trackmesh_types::PartialHistory;

use crate::{
    cluster::{BACKBONE, Cluster, millis, seconds},
    forced_recoveries::roll_back_disk,
    operator::list_node_ids,
    random_faults::run_seeds,
};

const ALL: [usize; 3] = [0, 1, 2];
/// The product of the bases in `create_case`.
const CASE_COUNT: u64 = 6912;

/// The state of station 0 when `root recover` runs.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Origin {
    Voter,
    Restarted,
    Backup,
    DiskImage,
}

#[derive(Clone, Copy, Debug)]
struct Case {
    origin: Origin,
    /// The stations that restart between the backup and the recovery.
    restarted_before: &'static [usize],
    /// The omitted replicas that restart just before the sides meet.
    restarted_after: &'static [usize],
    /// By how much the cycles of the omitted replicas are ahead, from the backup on.
    clock_error_s: u64,
    /// The members of the recovered tier.
    members: &'static [usize],
    has_old_configuration: bool,
    /// Station 0 rejoins the omitted replicas, and then starts on an image of the recovery.
    is_discarded: bool,
    /// Station 0 meets the omitted replicas on a restored backup of the recovery.
    is_restored: bool,
    /// `root recover` also runs between the backup and the recovery, and keeps all members.
    has_earlier_recovery: bool,
    /// For how long the recovered tier runs before it reaches the omitted replicas.
    isolation_s: u64,
}

fn create_case(mut seed: u64) -> Case {
    let mut take_digit = |base: u64| {
        let digit = seed % base;
        seed /= base;
        digit as usize
    };
    Case {
        origin: [Origin::Voter, Origin::Restarted, Origin::Backup, Origin::DiskImage]
            [take_digit(4)],
        restarted_before: [&[][..], &[0], &ALL][take_digit(3)],
        restarted_after: [&[][..], &[2], &[1, 2]][take_digit(3)],
        clock_error_s: [0, 3600][take_digit(2)],
        members: [&[0][..], &[0, 3, 4]][take_digit(2)],
        has_old_configuration: take_digit(2) == 1,
        is_discarded: take_digit(2) == 1,
        is_restored: take_digit(2) == 1,
        has_earlier_recovery: take_digit(2) == 1,
        isolation_s: [0, 1, 10][take_digit(3)],
    }
}

/// Returns the cluster 5 s after the recovered tier has restarted beside the omitted replicas.
fn run_case(case: Case, seed: u64) -> Cluster {
    let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, seed);
    let (backup, first_cycle) = (cluster.create_backup(0), cluster.first_cycle);
    (cluster.first_cycle, cluster.checks_promises) = (first_cycle + case.clock_error_s, false);
    cluster.run_for(seconds(2));
    cluster.power_cycle(case.restarted_before);
    if case.has_earlier_recovery {
        cluster.kill_station(2);
        cluster.power_cycle(&[0, 1]);
        cluster.run_for(seconds(2));
        assert!(recover_side(&mut cluster, &[0, 1]));
        cluster.run_for(seconds(2));
        cluster.restart_station(2);
    }
    cluster.run_for(seconds(3));
    for index in 1..3 {
        cluster.stations[index].is_paused = true;
        cluster.isolate_station(index);
    }
    if matches!(case.origin, Origin::Backup | Origin::DiskImage) {
        roll_back_disk(&mut cluster, &backup, case.origin == Origin::Backup);
        cluster.first_cycle = first_cycle;
    }
    if case.origin != Origin::Voter {
        cluster.power_cycle(&[0]);
    }
    cluster.run_for(seconds(3));
    cluster.force_recovery(0);
    cluster.run_for(seconds(8));
    cluster.reset_saved(&cluster.stations[0].reader.clone().unwrap());
    cluster.members = list_node_ids(&[0]);
    case.members[1..].iter().for_each(|&new| cluster.replace_member(None, new));
    cluster.run_for(millis(500));
    let image = cluster.create_backup(0);
    case.members.iter().for_each(|&index| cluster.kill_station(index));
    (1..3).for_each(|index| cluster.stations[index].is_paused = false);
    cluster.cuts.clear();
    (cluster.first_cycle, cluster.members) =
        (first_cycle + case.clock_error_s, list_node_ids(&ALL));
    if case.is_discarded {
        cluster.erase_disk(0);
        cluster.restart_station(0);
        cluster.run_for(seconds(5));
        roll_back_disk(&mut cluster, &image, false);
    }
    cluster.run_for(seconds(3));
    cluster.power_cycle(case.restarted_after);
    if case.is_restored {
        cluster.restore_backup(0, &image);
    }
    for &index in case.members {
        let is_old = index == 0 && case.has_old_configuration;
        cluster.start_with_configuration(index, if is_old { &ALL } else { case.members });
    }
    if case.isolation_s > 0 {
        cluster.cuts.extend(case.members.iter().flat_map(|&index| [(1, index), (2, index)]));
        cluster.run_for(seconds(case.isolation_s));
        cluster.cuts.clear();
    }
    cluster.run_for(seconds(5));
    cluster
}

/// Runs `root recover` on each of `indexes` until one accepts it, as only the best log does.
pub fn recover_side(cluster: &mut Cluster, indexes: &[usize]) -> bool {
    indexes.iter().any(|&index| {
        let response = cluster.send_admin_request(index, AdminRequest::ForceRecovery);
        matches!(response, AdminResponse::Accepted(_))
    })
}

fn expect_no_archive_set_aside(cluster: &Cluster, case: Case) {
    for &index in if case.is_discarded { &[1, 2] } else { case.members } {
        assert_eq!(
            cluster.count_abandoned_archives(index),
            0,
            "the archive was set aside: {case:?}"
        );
    }
}

/// A seed selects a case. `TRACKMESH_SEEDS=0..6912` runs all cases.
#[test]
fn the_current_history_continues_or_root_recover_chooses_either_side() {
    run_seeds((0..576).step_by(17).chain((576..CASE_COUNT).step_by(97)), |seed| {
        let case = create_case(seed);
        let (recovered, omitted) = (case.members, &[1, 2][..]);
        for (chosen, other) in [(recovered, omitted), (omitted, &recovered[1..])] {
            let mut cluster = run_case(case, seed);
            expect_no_archive_set_aside(&cluster, case);
            let is_disputed = |&index: &usize| {
                cluster.get_status(index).partial_history == Some(PartialHistory::Disputed)
            };
            if case.is_restored && is_disputed(&0) {
                // The omitted replicas can still have a leader, and then need no `root recover`.
                assert!(recovered.iter().all(is_disputed), "{case:?}");
                if chosen == omitted && cluster.get_status(1).leader.is_some() {
                    return;
                }
            } else if let Some(leader) = cluster.find_leader() {
                let expected = if case.is_discarded { &ALL } else { recovered };
                assert_eq!(cluster.get_status(leader).members, list_node_ids(expected), "{case:?}");
                return;
            } else {
                assert!(recovered.iter().chain(omitted).all(is_disputed), "{case:?}");
            }
            assert!(recover_side(&mut cluster, chosen), "{case:?}");
            cluster.run_for(seconds(3));
            cluster.expect_progress(seconds(3));
            let has_leader = |&index: &usize| cluster.get_status(index).leader.is_some();
            assert!(chosen.iter().all(has_leader) && !other.iter().any(has_leader), "{case:?}");
        }
    });
}

#[test]
fn a_restored_recovery_is_not_set_aside_by_replicas_that_restarted_after_the_fork() {
    let case = Case {
        origin: Origin::Backup,
        restarted_before: &ALL,
        is_restored: true,
        ..create_case(0)
    };
    expect_no_archive_set_aside(&run_case(case, 1), case);
}

#[test]
fn a_restored_recovery_is_not_set_aside_by_future_cycles() {
    let case =
        Case { origin: Origin::Backup, clock_error_s: 3600, is_restored: true, ..create_case(0) };
    expect_no_archive_set_aside(&run_case(case, 1), case);
}

#[test]
fn a_restored_recovery_with_the_old_replicas_is_not_set_aside_after_a_restart_of_all() {
    let case = Case {
        origin: Origin::Backup,
        restarted_before: &ALL,
        clock_error_s: 3600,
        has_old_configuration: true,
        is_restored: true,
        ..create_case(0)
    };
    expect_no_archive_set_aside(&run_case(case, 1), case);
}

#[test]
fn a_recovery_is_not_set_aside_by_an_earlier_recovery() {
    let case = Case { origin: Origin::Backup, has_earlier_recovery: true, ..create_case(0) };
    expect_no_archive_set_aside(&run_case(case, 1), case);
}

#[test]
fn a_discarded_recovery_that_resumed_with_its_added_members_does_not_abandon_the_others() {
    for isolation_s in [1, 10] {
        let case = Case { members: &[0, 3, 4], is_discarded: true, isolation_s, ..create_case(0) };
        run_case(case, 1).expect_wait(1, "`root recover` on a replica");
    }
}

#[test]
fn added_members_report_the_dispute_of_the_common_member() {
    let case = Case { members: &[0, 3, 4], is_discarded: true, ..create_case(0) };
    let cluster = run_case(case, 1);
    for index in [3, 4] {
        cluster.expect_wait(index, "`root recover` on a replica");
        assert_eq!(cluster.get_status(index).partial_history, Some(PartialHistory::Disputed));
    }
}

#[test]
fn root_recover_chooses_omitted_replicas_of_which_one_has_restarted() {
    for restarted_after in [&[1], &[2]] {
        let mut cluster =
            run_case(Case { restarted_after, is_restored: true, ..create_case(0) }, 1);
        assert!(recover_side(&mut cluster, &[1, 2]), "{}", cluster.describe_stations());
        cluster.run_for(seconds(3));
        assert!(cluster.get_status(1).leader.is_some());
    }
}

#[test]
fn a_restart_does_not_decide_between_two_recoveries() {
    for members in [&[0][..], &[0, 3, 4]] {
        let case =
            Case { origin: Origin::Backup, has_earlier_recovery: true, members, ..create_case(0) };
        let mut cluster = run_case(case, 1);
        members.iter().for_each(|&index| cluster.start_with_configuration(index, members));
        cluster.run_for(seconds(5));
        ALL.into_iter().for_each(|index| cluster.expect_wait(index, "`root recover` on a replica"));
    }
}

#[test]
fn the_common_member_rejoins_the_chosen_of_two_recoveries_after_a_restart() {
    let members = &[0, 3, 4];
    let case =
        Case { origin: Origin::Backup, has_earlier_recovery: true, members, ..create_case(0) };
    let mut cluster = run_case(case, 1);
    assert!(recover_side(&mut cluster, members));
    cluster.run_for(seconds(5));
    cluster.start_with_configuration(0, members);
    cluster.run_for(millis(8500));
    assert!(cluster.get_status(0).history_complete, "{}", cluster.describe_stations());
}

#[test]
fn every_omitted_replica_reports_a_dispute_with_a_restored_and_grown_recovery() {
    let case = Case {
        origin: Origin::DiskImage,
        restarted_after: &[2],
        clock_error_s: 3600,
        members: &[0, 3, 4],
        is_restored: true,
        isolation_s: 1,
        ..create_case(0)
    };
    run_case(case, 3003).expect_wait(1, "`root recover` on a replica");
}

/// Both sides of a partition run `root recover`, the minority last, and then the partition heals.
/// The link between the stations in `first_link` heals 1 s before the others.
fn expect_dispute_of_two_saving_recoveries(first_link: [usize; 2]) -> Cluster {
    let mut cluster = Cluster::initialize_tier(&[0, 1, 2, 3, 4], BACKBONE, 1);
    cluster.checks_promises = false;
    cluster.cuts.extend((2..5).flat_map(|index| [(0, index), (1, index), (index, 0), (index, 1)]));
    cluster.run_for(seconds(2));
    cluster.power_cycle(&[2]);
    for side in [&[2, 3, 4][..], &[0, 1]] {
        cluster.run_for(seconds(4));
        assert!(recover_side(&mut cluster, side));
    }
    cluster.run_for(seconds(8));
    cluster.cuts.retain(|(from, to)| !first_link.contains(from) || !first_link.contains(to));
    cluster.run_for(seconds(1));
    cluster.cuts.clear();
    cluster.run_for(seconds(8));
    for index in 0..5 {
        assert_eq!(cluster.count_abandoned_archives(index), 0);
        cluster.expect_wait(index, "`root recover` on a replica");
        assert_eq!(cluster.get_status(index).partial_history, Some(PartialHistory::Disputed));
    }
    cluster
}

#[test]
fn two_saving_recoveries_report_their_dispute() {
    expect_dispute_of_two_saving_recoveries([0, 2]);
}

#[test]
fn two_saving_recoveries_report_their_dispute_whichever_link_heals_first() {
    expect_dispute_of_two_saving_recoveries([1, 2]);
}

#[test]
fn root_recover_chooses_either_of_two_saving_recoveries() {
    for first_link in [[0, 2], [0, 3], [0, 4], [1, 2], [1, 3], [1, 4]] {
        for chosen in [&[0, 1][..], &[2, 3, 4]] {
            let mut cluster = expect_dispute_of_two_saving_recoveries(first_link);
            assert!(recover_side(&mut cluster, chosen), "{}", cluster.describe_stations());
            cluster.run_for(seconds(5));
            cluster.reset_saved(&cluster.stations[chosen[0]].reader.clone().unwrap());
            cluster.expect_one_history(chosen);
            assert!(chosen.iter().all(|&index| cluster.count_abandoned_archives(index) == 0));
        }
    }
}

#[test]
#[should_panic(expected = "the archive was set aside")]
fn a_restored_recovery_with_the_old_replicas_is_not_set_aside_after_a_total_restore() {
    let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
    let backup = cluster.create_backup(0);
    cluster.checks_promises = false;
    cluster.restore_after_total_loss(&ALL, &backup);
    cluster.run_for(seconds(5));
    cluster.isolate_station(0);
    cluster.restore_backup(0, &backup);
    cluster.restart_station(0);
    cluster.run_for(seconds(4));
    cluster.force_recovery(0);
    cluster.run_for(seconds(8));
    cluster.restore_backup(0, &cluster.create_backup(0));
    cluster.run_for(seconds(3));
    cluster.cuts.clear();
    cluster.restart_station(0);
    cluster.run_for(seconds(5));
    assert_eq!(cluster.count_abandoned_archives(0), 0, "the archive was set aside");
}
