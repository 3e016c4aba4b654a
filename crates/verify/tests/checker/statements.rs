//! Hints, domains, unknown values, epochs and confirmed time.

use trackmesh_types::{Cursor, Domain, EpochId, NodeId, Picture, Track, TrackId};
use trackmesh_verify::ViolationKind::{self, *};

use crate::{
    defects::{UNUSED_ID, add_duplicate},
    ideal::*,
    partitions::make_partitioned_run,
};

#[test]
fn a_track_states_its_true_domain_and_age_and_names_only_other_tracks() {
    let run = Run::new(&describe_still_sector(
        "{ domain = 'surface', count = 5, area_km = [2, 2, 8, 8], speed_mps = [0, 0] }",
    ));
    type TrackEdit = fn(&mut Track);
    let edits: [(TrackEdit, Option<ViolationKind>); 7] = [
        (|track| track.domain = Domain::Air, Some(WrongDomain)),
        (|track| track.domain = Domain::Unknown, Some(FalseUnknown)),
        (|track| track.observation_age_s = Track::UNKNOWN_AGE_S, Some(FalseUnknown)),
        (|track| track.possibly = [2, 3, 4].map(TrackId).into(), None),
        (|track| track.possibly = [2, 2].map(TrackId).into(), Some(InvalidHint)),
        (|track| track.possibly = [track.id].into(), Some(InvalidHint)),
        (|track| track.possibly = [UNUSED_ID].into(), Some(InvalidHint)),
    ];
    for (edit, expected) in edits {
        let mut run = run.clone();
        run.edit_track(TrackId(1), 15..16, edit);
        assert_violations(&run.verify(), expected.map(|kind| ("true_picture", kind)).as_slice());
    }
}

#[test]
fn a_domain_may_be_unknown_if_no_source_states_it() {
    let ship = "{ domain = 'surface', count = 1, area_km = [2, 2, 3, 3], speed_mps = [0, 0] }";
    let mut run = Run::new(&format!("{}\nstates_domain = false", describe_still_sector(ship)));
    run.edit_track(TrackId(1), 0..20, |track| track.domain = Domain::Unknown);
    assert_violations(&run.verify(), &[]);
}

#[test]
fn at_most_two_percent_of_the_fresh_tracks_have_a_hint() {
    let run = Run::new(&describe_still_sector(
        "{ domain = 'surface', count = 100, area_km = [0, 0, 8, 8], speed_mps = [0, 0] }",
    ));
    for (hinted_count, expected) in [(2, &[][..]), (3, &[("true_picture", HintedShare)])] {
        let mut run = run.clone();
        for id in (1..=hinted_count).map(TrackId) {
            run.edit_track(id, 0..20, |track| track.possibly = [TrackId(50)].into());
        }
        let report = run.verify();
        assert_violations(&report, expected);
        assert_eq!(report.hinted_share, Some(hinted_count as f64 / 100.0));
    }
}

#[test]
fn a_hint_excuses_no_duplicate() {
    let mut run = Run::new(BUSY_SECTOR);
    let id = run.find_steady_id(0);
    add_duplicate(&mut run.pictures, id, UNUSED_ID, 20..26);
    run.edit_track(UNUSED_ID, 20..25, |track| track.possibly = [id].into());
    let tally = &run.verify().promises.exactly_once.kinds[&DuplicateTrack];
    assert_eq!((tally.violations, tally.hinted), (3, 2));
}

/// Radar 4 is cut off in step 20. Radar 5 finds its aircraft in step 50, and gets a new track for
/// each. The first `hinted_count` of those name the stale track.
fn create_unrecognized_run(size_km: u32, hinted_count: usize) -> Run {
    let radar = "kind = 'truck', count = 1, area_km = [0, 0, 1, 1], speed_mps = [0, 0], \
        sensor_range_km = 300, track_break_rate = 0, false_track_rate = 0";
    let scenario = format!(
        "duration_s = 58
        radars = [{{ {radar} }}, {{ {radar}, start_s = 50 }}]
        [[targets]]
        domain = 'air'
        count = 400
        area_km = [0, 0, {size_km}, {size_km}]
        speed_mps = [50, 50]
        turn_rate_deg_s = 9"
    );
    let mut run =
        Run::with_partition(&scenario, &Partition { nodes: vec![NodeId(4)], steps: 20..58 });
    let mut stale_tracks = run.pictures[49].tracks.clone();
    for picture in &mut run.pictures[50..] {
        for (index, track) in picture.tracks.iter_mut().enumerate() {
            track.sources =
                track.sources.iter().copied().filter(|s| s.radar != NodeId(4)).collect();
            track.possibly = (index < hinted_count).then_some(track.id).into_iter().collect();
            track.id.0 += UNUSED_ID.0;
        }
        for track in &mut stale_tracks {
            (track.age_cycles, track.observation_age_s) =
                (track.age_cycles + 1, track.age_cycles + 1);
            predict_track(track);
        }
        picture.tracks.splice(..0, stale_tracks.clone());
    }
    run
}

#[test]
fn most_unrecognized_targets_without_a_rival_name_their_stale_track() {
    for (size_km, hinted_count, is_violation) in
        [(200, 370, false), (200, 270, true), (5, 0, false)]
    {
        let report = create_unrecognized_run(size_km, hinted_count).verify();
        assert!(report.promises.exactly_once.unrecognized >= 50);
        let kinds = report.promises.true_picture.kinds;
        assert_eq!(kinds.contains_key(&MissingHint), is_violation, "{:?}", report.hint_recall);
    }
}

#[test]
fn global_pictures_have_one_epoch_and_a_confirmed_time() {
    let mut run = Run::new(BUSY_SECTOR);
    run.pictures.iter_mut().for_each(|picture| picture.epoch = EpochId(7));
    assert_violations(&run.clone().verify(), &[]);
    type PictureEdit = fn(&mut Picture);
    let edits: [(PictureEdit, _); 3] = [
        (|picture| picture.epoch = EpochId(8), ("saved_cycles", UnexpectedEpoch)),
        (|picture| picture.has_epoch_conflict = true, ("saved_cycles", UnexpectedEpoch)),
        (|picture| picture.is_time_confirmed = false, ("true_picture", FalseUnknown)),
    ];
    for (edit, expected) in edits {
        let mut run = run.clone();
        run.pictures[40..44].iter_mut().for_each(edit);
        assert_violations(&run.verify(), &[expected]);
    }
}

#[test]
fn a_partial_picture_with_a_future_time_states_that_it_is_unconfirmed() {
    for is_time_confirmed in [false, true] {
        let mut run = make_partitioned_run();
        let picture = &mut run.partial_pictures[10];
        picture.time = picture.time.add_seconds(CLOCK_ERROR_S);
        picture.is_time_confirmed = is_time_confirmed;
        let kinds = run.verify().promises.partial_label.kinds;
        assert_eq!(kinds.contains_key(&PictureEarly), is_time_confirmed);
    }
}

#[test]
fn a_global_picture_is_never_renumbered() {
    let mut recording = Run::new(BUSY_SECTOR).deliver();
    let receipt = recording.find_receipt(0, 79);
    let Picture { epoch, scope, cycle: sequence, .. } = *receipt.picture;
    receipt.changes.cursor = Some(Cursor { epoch, scope, sequence, cycle: sequence + 1 });
    assert_violations(&recording.verify(), &[("saved_cycles", ConflictingPictures)]);
}

#[test]
fn a_new_number_does_not_hide_a_repeated_picture_of_a_partition() {
    let mut recording = make_partitioned_run().deliver();
    let receipts = recording.receipts.iter().filter(|receipt| receipt.client == PARTITION_CLIENT);
    let mut repeated = receipts.max_by_key(|receipt| receipt.picture.cycle).unwrap().clone();
    let Picture { epoch, scope, cycle: sequence, .. } = *repeated.picture;
    repeated.changes.cursor = Some(Cursor { epoch, scope, sequence, cycle: sequence + 1 });
    repeated.time = repeated.time.add_seconds(0.1);
    recording.receipts.push(repeated);
    let expected = [("saved_cycles", CycleNotIncreasing), ("partial_label", FalseUnknown)];
    assert_violations(&recording.verify(), &expected);
}

#[test]
fn only_a_partial_picture_without_a_confirmed_time_is_renumbered() {
    for is_time_confirmed in [false, true] {
        let mut run = make_partitioned_run();
        run.partial_pictures[0].is_time_confirmed = is_time_confirmed;
        let Picture { epoch, scope, cycle: sequence, .. } = run.partial_pictures[0];
        let mut recording = run.deliver();
        let receipt = recording.receipts.iter_mut().find(|receipt| receipt.picture.scope == scope);
        receipt.unwrap().changes.cursor =
            Some(Cursor { epoch, scope, sequence, cycle: sequence - 1 });
        let kinds = recording.verify().promises.partial_label.kinds;
        assert_eq!(kinds.contains_key(&FalseUnknown), is_time_confirmed);
    }
}
