//! Each test puts one defect into a good recording.

use std::{ops::Range, sync::Arc};

use trackmesh_types::{EndReason, EndedTrack, Picture, Track, TrackId};
use trackmesh_verify::{ViolationKind::*, recording::Entry};

use crate::ideal::*;

pub const UNUSED_ID: TrackId = TrackId(1_000_000);
pub const END_STEP: usize = 80;

pub fn add_end(picture: &mut Picture, id: TrackId, reason: EndReason) {
    picture.ended.push(EndedTrack { id, reason });
    picture.ended.sort_by_key(|ended| ended.id);
}

/// Moves the first source of track `id` to a second track during `steps`, and then merges it.
pub fn add_duplicate(
    pictures: &mut [Picture],
    id: TrackId,
    duplicate_id: TrackId,
    steps: Range<usize>,
) {
    for picture in &mut pictures[steps.clone()] {
        let track = picture.tracks.iter_mut().find(|track| track.id == id).unwrap();
        let duplicate =
            Track { id: duplicate_id, sources: track.sources[..1].into(), ..track.clone() };
        track.sources = track.sources[1..].into();
        picture.tracks.push(duplicate);
    }
    add_end(&mut pictures[steps.end], duplicate_id, EndReason::Merged { into: id });
}

pub fn swap_ids(run: &mut Run, [first, second]: [TrackId; 2], steps: Range<usize>) {
    for (old_id, new_id) in [(first, UNUSED_ID), (second, first), (UNUSED_ID, second)] {
        run.edit_track(old_id, steps.clone(), |track| track.id = new_id);
    }
}

#[test]
fn the_ideal_system_keeps_every_promise() {
    let report = Run::new(BUSY_SECTOR).verify();
    assert_violations(&report, &[]);
    assert!(report.freshness.unwrap() > 0.6, "{:?}", report.freshness);
    assert!(report.format_summary().ends_with("track age p99: 200 ms\n"));
}

#[test]
fn a_run_without_pictures_fails() {
    let mut recording = Run::new(BUSY_SECTOR).deliver();
    recording.receipts.clear();
    let report = recording.verify();
    assert_violations(&report, &[("exactly_once", PictureGap)]);
    assert!(!report.promises.saved_cycles.has_held());
}

#[test]
fn a_duplicate_track_is_a_violation_from_its_fourth_picture() {
    for (steps, expected) in
        [(20..23, &[][..]), (2..10, &[]), (20..24, &[("exactly_once", DuplicateTrack)])]
    {
        let mut run = Run::new(BUSY_SECTOR);
        let id = run.find_steady_id(0);
        add_duplicate(&mut run.pictures, id, UNUSED_ID, steps);
        assert_violations(&run.verify(), expected);
    }
}

#[test]
fn a_track_beyond_six_sigma_is_a_missing_target() {
    let mut run = Run::new(BUSY_SECTOR);
    run.edit_track(run.find_steady_id(0), 20..21, |track| shift_track(track, 400.0));
    let report = run.verify();
    assert_violations(&report, &[("exactly_once", MissingTarget)]);
    let example = &report.promises.exactly_once.examples[0];
    assert_eq!((example.cycle, example.targets.len(), example.tracks.len()), (to_cycle(20), 1, 1));
}

#[test]
fn a_removed_track_breaks_two_promises() {
    let mut run = Run::new(BUSY_SECTOR);
    let id = run.find_steady_id(0);
    run.pictures[20].tracks.retain(|track| track.id != id);
    let expected = [
        ("exactly_once", MissingTarget),
        ("no_silent_drop", SourceUnlisted),
        ("no_silent_drop", IdLeftWithoutEnd),
    ];
    assert_violations(&run.verify(), &expected);
}

#[test]
fn a_due_track_may_be_three_cycles_old() {
    for (steps, expected) in [(20..23, &[][..]), (20..24, &[("exactly_once", TrackTooOld)])] {
        let mut run = Run::new(BUSY_SECTOR);
        let mut ages = 1..;
        run.edit_track(run.find_steady_id(0), steps, |track| {
            track.age_cycles = ages.next().unwrap();
            track.observation_age_s = track.age_cycles;
        });
        assert_violations(&run.verify(), expected);
    }
}

#[test]
fn a_track_that_outlives_its_sources_by_eight_cycles_is_a_ghost() {
    for (extra_cycles, expected) in [(3, &[][..]), (4, &[("exactly_once", Ghost)])] {
        let mut run = Run::new(BUSY_SECTOR);
        let end_step = (20..).find(|&step| !run.pictures[step].ended.is_empty()).unwrap();
        let id = run.pictures[end_step].ended.remove(0).id;
        let mut track = run.pictures[end_step - 1].find_track(id).unwrap().clone();
        for picture in &mut run.pictures[end_step..end_step + extra_cycles] {
            track.age_cycles += 1;
            track.observation_age_s += 1;
            picture.tracks.push(track.clone());
            picture.tracks.sort_by_key(|track| track.id);
        }
        add_end(&mut run.pictures[end_step + extra_cycles], id, EndReason::Lost);
        assert_violations(&run.verify(), expected);
    }
}

#[test]
fn swapped_ids_are_two_changes_and_two_moved_ids() {
    let mut run = Run::new(BUSY_SECTOR);
    let ids = [run.find_steady_id(0), run.find_steady_id(1)];
    swap_ids(&mut run, ids, 30..END_STEP);
    let report = run.verify();
    assert_violations(&report, &[("stable_ids", IdChanged), ("stable_ids", IdMoved)]);
    assert_eq!(report.promises.stable_ids.violations, 4);
    let checked_count = report.promises.exactly_once.checked + report.promises.stable_ids.checked;
    assert_eq!(report.violation_share, Some(4.0 / checked_count as f64));
}

#[test]
fn only_a_merge_into_an_older_id_excuses_a_change() {
    for (survivor, expected) in [(TrackId(0), &[][..]), (UNUSED_ID, &[("stable_ids", IdChanged)])] {
        let mut run = Run::new(BUSY_SECTOR);
        let id = run.find_steady_id(0);
        run.edit_track(id, 30..END_STEP, |track| track.id = survivor);
        add_end(&mut run.pictures[30], id, EndReason::Merged { into: survivor });
        assert_violations(&run.verify(), expected);
    }
}

#[test]
fn an_ended_id_may_not_return() {
    let mut run = Run::new(BUSY_SECTOR);
    let id = run.find_steady_id(0);
    add_duplicate(&mut run.pictures, id, UNUSED_ID, 20..21);
    add_duplicate(&mut run.pictures, id, UNUSED_ID, 30..31);
    assert_violations(&run.verify(), &[("stable_ids", IdReused)]);
}

#[test]
fn a_swap_of_close_targets_is_ambiguous_but_a_missing_one_is_not() {
    let scenario = describe_still_sector(
        "{ domain = 'surface', count = 2, area_km = [2, 2, 2.01, 2.01], speed_mps = [0, 0] }",
    );
    let mut run = Run::new(&scenario);
    swap_ids(&mut run, [TrackId(1), TrackId(2)], 15..20);
    run.edit_track(TrackId(1), 18..19, |track| shift_track(track, 400.0));
    let promises = run.verify().promises;
    assert_eq!((promises.stable_ids.violations, promises.stable_ids.ambiguous), (0, 4));
    assert!(!promises.stable_ids.has_held(), "4 of 19 checks exceed the allowance");
    assert_eq!((promises.exactly_once.violations, promises.exactly_once.ambiguous), (1, 0));
}

#[test]
fn a_source_must_be_listed_exactly_once() {
    let mut run = Run::new(BUSY_SECTOR);
    let ids = [run.find_steady_id(0), run.find_steady_id(1)];
    let sources = run.pictures[30].find_track(ids[0]).unwrap().sources.clone();
    run.edit_track(ids[0], 20..21, |track| track.sources = Arc::from(&track.sources[..1]));
    run.edit_track(ids[1], 30..31, |track| {
        let mut all_sources = [&track.sources[..], &sources].concat();
        all_sources.sort();
        track.sources = all_sources.into();
    });
    let expected = [("no_silent_drop", SourceUnlisted), ("no_silent_drop", SourceListedTwice)];
    assert_violations(&run.verify(), &expected);
}

#[test]
fn an_end_needs_a_true_reason() {
    let unrelated_id = Run::new(BUSY_SECTOR).find_steady_id(1);
    let merges = [unrelated_id, TrackId(999_999)].map(|into| EndReason::Merged { into });
    for reason in [EndReason::Lost, EndReason::Expired].into_iter().chain(merges) {
        let mut run = Run::new(BUSY_SECTOR);
        let id = run.find_steady_id(0);
        add_duplicate(&mut run.pictures, id, UNUSED_ID, 20..21);
        run.pictures[21].ended.last_mut().unwrap().reason = reason;
        assert_violations(&run.verify(), &[("no_silent_drop", UntrueEndReason)]);
    }
}

#[test]
fn a_client_that_skips_cycles_must_learn_their_ends() {
    for (is_told, expected) in [(true, &[][..]), (false, &[("no_silent_drop", EndNotDelivered)])] {
        let run = Run::new(BUSY_SECTOR);
        let end_step = (20..).find(|&step| !run.pictures[step].ended.is_empty()).unwrap();
        let mut recording = run.deliver();
        recording.skip_pictures(1, end_step..end_step + 1);
        recording.find_receipt(1, end_step + 1).changes.ended.retain(|_| is_told);
        assert_violations(&recording.verify(), expected);
    }
}

#[test]
fn a_coasting_track_may_not_state_age_zero() {
    let mut run = Run::new(BUSY_SECTOR);
    let end_step = (20..).find(|&step| !run.pictures[step].ended.is_empty()).unwrap();
    let id = run.pictures[end_step].ended[0].id;
    run.edit_track(id, end_step - 5..end_step - 4, |track| track.age_cycles = 0);
    assert_violations(&run.verify(), &[("no_silent_drop", WrongAge)]);
}

#[test]
fn a_repeated_cycle_is_caught() {
    let mut recording = Run::new(BUSY_SECTOR).deliver();
    let mut repeated = recording.find_receipt(1, 20).clone();
    repeated.time = to_time(20.9);
    recording.receipts.push(repeated);
    assert_violations(&recording.verify(), &[("saved_cycles", CycleNotIncreasing)]);
}

#[test]
fn a_lost_saved_cycle_is_caught() {
    let mut recording = Run::new(BUSY_SECTOR).deliver();
    let entry = Entry::ReadBack { node: ROOTS[2], cycle: to_cycle(5), digest: None };
    recording.events.push((81.0, entry));
    assert_violations(&recording.verify(), &[("saved_cycles", NotReadBack)]);
}

#[test]
fn a_picture_may_not_arrive_before_its_sync() {
    let mut recording = Run::new(BUSY_SECTOR).deliver();
    recording.find_receipt(0, 20).time = to_time(20.0 + SYNC_DELAY_S - 0.001);
    assert_violations(&recording.verify(), &[("saved_cycles", ServedBeforeSync)]);
}

#[test]
fn syncs_of_different_entries_are_no_majority() {
    let mut recording = Run::new(BUSY_SECTOR).deliver();
    for (_, entry) in &mut recording.events {
        if let Entry::Synced { node, cycle, entry_digest } = entry
            && *cycle == to_cycle(20)
        {
            *entry_digest = node.0.into();
        }
    }
    let expected = [("saved_cycles", ServedBeforeSync), ("partial_label", FalseGlobal)];
    assert_violations(&recording.verify(), &expected);
}

#[test]
fn an_unsaved_picture_labelled_global_is_caught() {
    let mut recording = Run::new(BUSY_SECTOR).deliver();
    let receipt = recording.find_receipt(1, 20);
    shift_track(&mut Arc::make_mut(&mut receipt.picture).tracks[0], 5.0);
    let expected = [
        ("saved_cycles", ConflictingPictures),
        ("saved_cycles", NotReadBack),
        ("partial_label", FalseGlobal),
    ];
    assert_violations(&recording.verify(), &expected);
}

#[test]
fn a_client_may_wait_three_seconds() {
    for (steps, expected) in [(20..22, &[][..]), (20..23, &[("exactly_once", PictureGap)])] {
        let mut recording = Run::new(BUSY_SECTOR).deliver();
        recording.find_receipt(0, steps.end).time = to_time(steps.end as f64 + 0.19);
        recording.skip_pictures(0, steps);
        assert_violations(&recording.verify(), expected);
    }
}

#[test]
fn pictures_that_trail_by_over_three_seconds_are_late() {
    let mut recording = Run::new(BUSY_SECTOR).deliver();
    for step in 20..END_STEP {
        let delay_s = (1.0 + 0.5 * (step - 20) as f64).min(3.5);
        recording.find_receipt(0, step).time = to_time(step as f64 + delay_s);
    }
    assert_violations(&recording.verify(), &[("exactly_once", PictureLate)]);
}

#[test]
fn a_crash_fails_the_run() {
    let mut run = Run::new(BUSY_SECTOR);
    run.events.push((79.9, Entry::NodeDied { node: ROOTS[2], is_crash: true }));
    let report = run.verify();
    assert!(report.promises.list_tallies().iter().all(|(_, tally)| tally.has_held()));
    assert!(!report.has_passed());
}
