//! The fault budget for wrong clocks and slow disks, and the cycle offset.

use trackmesh_types::NodeId;
use trackmesh_verify::{
    ViolationKind::*,
    recording::{Entry, FaultAction},
};

use crate::{
    defects::{UNUSED_ID, add_duplicate},
    ideal::*,
};

const OFFSET_CYCLES: u64 = CLOCK_ERROR_S as u64;

/// The clocks of `roots` are an hour ahead in steps 20 to 27. The pictures follow them until
/// `recovery_step`, and keep their cycle numbers from then on.
fn make_skewed_run(roots: &[NodeId], recovery_step: usize) -> Run {
    let mut run = Run::new(BUSY_SECTOR);
    run.add_fault(FaultAction::ClockSkew { offset_ms: 1e3 * CLOCK_ERROR_S }, roots, 20..28);
    for (step, picture) in run.pictures.iter_mut().enumerate().skip(20) {
        picture.previous_cycle =
            Some(picture.cycle - 1 + if step > 20 { OFFSET_CYCLES } else { 0 });
        picture.cycle = picture.cycle + OFFSET_CYCLES;
        if step < recovery_step {
            picture.time = picture.cycle.start_time();
        }
    }
    for (_, entry) in &mut run.events {
        if let Entry::HeadDeclared { cycle, .. } | Entry::ReportDelivered { cycle, .. } = entry
            && *cycle >= to_cycle(20)
        {
            *cycle = *cycle + OFFSET_CYCLES;
        }
    }
    run
}

#[test]
fn the_time_is_true_ten_seconds_after_a_majority_of_clocks_is_corrected() {
    let report = make_skewed_run(&ROOTS[..2], 38).verify();
    assert_violations(&report, &[]);
    assert!(
        report.cycles[38..].iter().all(|cycle| cycle.is_balance_checked && cycle.tracks.is_some())
    );
    assert_eq!(report.track_age_ms.unwrap().percentiles.max, 200);

    let kinds = make_skewed_run(&ROOTS[..2], 39).verify().promises.exactly_once.kinds;
    assert!(kinds[&PictureEarly].by_step.keys().eq(&[38]));
}

#[test]
fn a_minority_of_wrong_clocks_excuses_neither_a_wrong_time_nor_an_offset() {
    let promises = make_skewed_run(&ROOTS[..1], 28).verify().promises;
    assert!(promises.exactly_once.kinds[&PictureEarly].by_step.keys().copied().eq(20..28));
    assert!(promises.saved_cycles.kinds[&WrongCycleOffset].by_step.keys().eq(&[28]));
}

#[test]
fn saved_cycles_holds_while_a_majority_of_clocks_is_wrong() {
    let mut run = make_skewed_run(&ROOTS, 28);
    run.pictures[24].cycle = to_cycle(24);
    run.pictures[24].time = to_time(24.0);
    assert_violations(&run.verify(), &[("saved_cycles", CycleNotIncreasing)]);
}

#[test]
fn a_majority_of_slow_disks_is_no_root_majority() {
    let gap = [("exactly_once", PictureGap)];
    for (root_count, delay_ms, expected) in
        [(2, 600.0, &[][..]), (2, 400.0, &gap), (1, 600.0, &gap)]
    {
        let mut run = Run::new(BUSY_SECTOR);
        run.add_fault(FaultAction::SlowDisk { delay_ms }, &ROOTS[..root_count], 20..30);
        let mut recording = run.deliver();
        (0..2).for_each(|client| recording.skip_pictures(client, 21..28));
        assert_violations(&recording.verify(), expected);
    }
}

#[test]
fn a_majority_of_clocks_within_ten_milliseconds_excuses_nothing() {
    let missing = [("exactly_once", MissingTarget)];
    for (offset_ms, expected) in [(10.0, &missing[..]), (-10.0, &missing), (11.0, &[])] {
        let mut run = Run::new(BUSY_SECTOR);
        run.add_fault(FaultAction::ClockSkew { offset_ms }, &ROOTS, 20..28);
        run.edit_track(run.find_steady_id(0), 24..25, |track| shift_track(track, 20_000.0));
        assert_violations(&run.verify(), expected);
    }
}

#[test]
fn an_id_that_ended_before_a_clock_error_is_not_used_after_it() {
    let mut run = Run::new(BUSY_SECTOR);
    run.add_fault(FaultAction::ClockSkew { offset_ms: 500.0 }, &ROOTS, 20..28);
    let id = run.find_steady_id(0);
    add_duplicate(&mut run.pictures, id, UNUSED_ID, 15..16);
    add_duplicate(&mut run.pictures, id, UNUSED_ID, 50..51);
    assert_violations(&run.verify(), &[("stable_ids", IdReused)]);
}
