//! Every combination of the circumstances in which a recovered station meets the omitted replicas.

use trackmesh_types::EpochId;

use crate::{
    cluster::{BACKBONE, Cluster, millis, seconds},
    random_faults::run_seeds,
};

const ALL: [usize; 3] = [0, 1, 2];
const OMITTED: [usize; 2] = [1, 2];
/// The product of the bases in `create_case`.
const CASE_COUNT: u64 = 12_960;

/// The state of station 0 when `root recover` runs.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Origin {
    Voter,
    Restarted,
    Backup,
    DiskImage,
    EmptyDisk,
}

/// What has happened to all three stations between the backup and the recovery.
#[derive(Clone, Copy, Debug, PartialEq)]
enum EarlierEpoch {
    None,
    Recovery,
    TotalRestore,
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
    earlier_epoch: EarlierEpoch,
    /// For how long the recovered tier runs before it reaches the omitted replicas.
    isolation_s: u64,
}

fn create_case(mut seed: u64) -> Case {
    let mut take_digit = |base: u64| {
        let digit = seed % base;
        seed /= base;
        digit as usize
    };
    let origins =
        [Origin::Voter, Origin::Restarted, Origin::Backup, Origin::DiskImage, Origin::EmptyDisk];
    Case {
        origin: origins[take_digit(5)],
        restarted_before: [&[][..], &[0], &ALL][take_digit(3)],
        restarted_after: [&[][..], &[2], &[1, 2]][take_digit(3)],
        clock_error_s: [0, 3600][take_digit(2)],
        members: [&[0][..], &[0, 3, 4]][take_digit(2)],
        has_old_configuration: take_digit(2) == 1,
        is_discarded: take_digit(2) == 1,
        is_restored: take_digit(2) == 1,
        earlier_epoch: [EarlierEpoch::None, EarlierEpoch::Recovery, EarlierEpoch::TotalRestore]
            [take_digit(3)],
        isolation_s: [0, 1, 10][take_digit(3)],
    }
}

/// Returns the cluster once station 0 has recovered, and the epoch of the omitted replicas.
fn recover_station(case: Case, seed: u64) -> (Cluster, EpochId) {
    let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, seed);
    let (backup, first_cycle) = (cluster.create_backup(0), cluster.first_cycle);
    cluster.first_cycle = first_cycle + case.clock_error_s;
    cluster.run_for(seconds(2));
    cluster.power_cycle(case.restarted_before);
    match case.earlier_epoch {
        EarlierEpoch::None => {}
        EarlierEpoch::Recovery => {
            cluster.kill_station(2);
            cluster.power_cycle(&[0, 1]);
            cluster.run_for(seconds(2));
            cluster.recover_side(&[0, 1], &ALL);
        }
        EarlierEpoch::TotalRestore => cluster.restore_after_total_loss(&ALL, &backup),
    }
    cluster.run_for(seconds(3));
    for index in OMITTED {
        cluster.stations[index].is_paused = true;
        cluster.isolate_station(index);
    }
    match case.origin {
        Origin::Voter | Origin::Restarted => {}
        Origin::EmptyDisk => cluster.erase_disk(0),
        Origin::Backup | Origin::DiskImage => {
            cluster.roll_back_disk(0, &backup, case.origin == Origin::Backup);
            cluster.stations[0].pin.move_to(EpochId::RELEASED);
            cluster.first_cycle = first_cycle;
        }
    }
    if case.origin != Origin::Voter {
        cluster.power_cycle(&[0]);
    }
    cluster.run_for(seconds(3));
    let omitted_epoch = cluster.epoch;
    cluster.recover_tier(0, case.members);
    cluster.run_for(seconds(8));
    cluster.expect_one_history(case.members);
    cluster.run_for(millis(500));
    cluster.first_cycle = first_cycle + case.clock_error_s;
    (cluster, omitted_epoch)
}

/// Restarts the recovered tier beside the omitted replicas. Asserts that each side that has its
/// majority saves, that one command ends a conflict, and that both sides keep their cycles.
fn run_case(case: Case, seed: u64) {
    let (mut cluster, omitted_epoch) = recover_station(case, seed);
    let [image, omitted_backup] = [0, 1].map(|index| cluster.create_backup(index));
    case.members.iter().for_each(|&index| cluster.kill_station(index));
    OMITTED.into_iter().for_each(|index| cluster.stations[index].is_paused = false);
    cluster.cuts.clear();
    if case.is_discarded {
        cluster.erase_disk(0);
        cluster.join_epoch(0, omitted_epoch);
        cluster.run_for(seconds(5));
        cluster.load_image(0, &image);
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
    cluster.cuts.extend(case.members.iter().flat_map(|&index| [(1, index), (2, index)]));
    cluster.run_for(seconds(case.isolation_s));
    cluster.cuts.clear();
    cluster.run_for(seconds(3));
    if case.is_restored && !case.is_discarded && case.members == [0] {
        cluster.expect_wait(0, "`root ");
        cluster.recover_tier(0, &[0]);
    }
    let (recovered, mut omitted) = match case.is_discarded {
        true => (&case.members[1..], &ALL[..]),
        false => (case.members, &OMITTED[..]),
    };
    if !case.is_discarded && !case.restarted_after.is_empty() {
        OMITTED.into_iter().for_each(|index| assert_eq!(cluster.get_status(index).leader, None));
        cluster.expect_wait(2, "`root join`");
        omitted = &[];
    }
    cluster.expect_saving(&[recovered, omitted].concat());
    cluster.run_for(seconds(1));
    let has_conflict =
        |cluster: &Cluster, index| cluster.get_status(index).epoch.conflicts_with.is_some();
    let is_split = !recovered.is_empty() && !omitted.is_empty();
    assert!(
        recovered.iter().chain(omitted).all(|&index| has_conflict(&cluster, index) == is_split)
    );
    if is_split {
        let [kept, retired] =
            if seed % 7 < 3 { [recovered, omitted] } else { [omitted, recovered] };
        cluster.retire_epoch(retired[0]);
        cluster.run_for(seconds(1));
        cluster.expect_saving(kept);
        assert!(!kept.iter().chain(retired).any(|&index| has_conflict(&cluster, index)));
        assert!(!retired.iter().any(|&index| cluster.get_replica(index).has_majority(cluster.now)));
    }
    cluster.expect_readable_backup(0, &image);
    cluster.expect_readable_backup(1, &omitted_backup);
}

/// A seed selects a case. `TRACKMESH_SEEDS=0..12960` runs all cases.
#[test]
fn each_pinned_epoch_saves_until_it_is_retired_and_keeps_its_cycles() {
    run_seeds((0..CASE_COUNT).step_by(67), |seed| run_case(create_case(seed), seed));
}

#[test]
fn a_restored_recovery_with_the_old_replicas_keeps_its_cycles_after_a_total_restore() {
    let (origin, earlier_epoch) = (Origin::Backup, EarlierEpoch::TotalRestore);
    let case = Case { origin, earlier_epoch, has_old_configuration: true, ..create_case(0) };
    run_case(Case { is_restored: true, ..case }, 1);
}

#[test]
fn future_cycles_of_the_omitted_replicas_do_not_stop_a_current_recovery() {
    for members in [&[0][..], &[0, 3, 4]] {
        run_case(
            Case { origin: Origin::Backup, clock_error_s: 3600, members, ..create_case(0) },
            1,
        );
    }
}

#[test]
fn a_recovery_before_the_fork_does_not_stop_a_recovery_of_an_empty_disk() {
    let (origin, earlier_epoch) = (Origin::EmptyDisk, EarlierEpoch::Recovery);
    run_case(Case { origin, earlier_epoch, restarted_after: &[1, 2], ..create_case(0) }, 1);
}
