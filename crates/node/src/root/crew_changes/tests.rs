use std::sync::Arc;

use trackmesh_types::{CrewOutcome::*, *};
use trackmesh_wire::{decode_picture, encode_log_entry};

use super::*;
use crate::root::annotations::apply_annotation_edit;

const RADAR: NodeId = NodeId(17);
const TRACK: TrackId = TrackId(5);
const SOURCE: Source = Source { radar: RADAR, boot: 3, number: 40 };
/// The cycle of the list with which `SOURCE` began.
const BIRTH_CYCLE: Cycle = Cycle(1050);

fn create_picture() -> Picture {
    let track = Track {
        id: TRACK,
        domain: Domain::Surface,
        position: FixedPoint::default(),
        velocity_dm_s: [0; 2],
        velocity_remainder: [0; 2],
        altitude_m: None,
        accuracy_m: 10,
        age_cycles: 0,
        observation_age_s: 0,
        sources: Arc::new([SOURCE]),
        origin: None,
        possibly: Box::default(),
        identity: None,
    };
    let mut picture =
        Picture { tracks: vec![track], ..Picture::create_empty(Cycle(2000), Scope::Global) };
    let live = LiveSource { number: SOURCE.number, birth: 50, state: SourceState::Current };
    picture.root_state.live_sources.insert(RADAR, Arc::new([live]));
    let radars = [(RADAR.0.into(), [SOURCE.boot.into(), 0, 1000])].into_iter().collect();
    picture.root_state.set_table(StateTableId::Radars, radars);
    picture
}

fn build_name_patch(name: &str) -> MarkPatch {
    MarkPatch { name: Some(name.into()), ..MarkPatch::default() }
}

fn build_renaming(id: CrewChangeId, old_name: &str, name: &str) -> CrewChange {
    let (changes, expected) = (Some(build_name_patch(name)), build_name_patch(old_name));
    CrewChange { id, author: None, track: TRACK, changes, expected, reference: None }
}

/// Returns the picture that a new leader builds from the log entry of `base`.
fn apply_request(base: &Picture, changes: &[CrewChange], is_settled: bool) -> Picture {
    let base = decode_picture(&encode_log_entry(base, None), None).unwrap();
    let mut picture = Picture { cycle: base.cycle + 1, ..base.clone() };
    picture.root_state.set_table(StateTableId::CrewChanges, StateTable::new());
    let mut leader = CrewChanges::default();
    leader.add_request(Instant(0), RADAR, CrewRequest { changes: changes.to_vec(), is_settled });
    leader.apply_changes(Instant(0), &mut picture, Some(&base));
    picture
}

fn rename_ashore(picture: &mut Picture, name: &str) {
    let (changes, expected) = (build_name_patch(name), MarkPatch::default());
    apply_annotation_edit(picture, &AnnotationEdit::Mark { track: TRACK, changes, expected })
        .unwrap();
}

fn list_names(picture: &Picture) -> Vec<(TrackId, &str)> {
    picture.annotations.marks.iter().map(|mark| (mark.track, &*mark.fields.name)).collect()
}

fn list_results(picture: &Picture, changes: &[CrewChange]) -> Vec<CrewOutcome> {
    let answer = Outcomes::read(picture).build_answer(RADAR, changes);
    answer.outcomes.into_iter().map(|(_, result)| result).collect()
}

#[test]
fn a_change_that_is_repeated_much_later_takes_effect_once() {
    let changes = [build_renaming(1, "", "Trawler")];
    let mut picture = apply_request(&create_picture(), &changes, true);
    assert_eq!(list_names(&picture), [(TRACK, "Trawler")]);
    // The condition of the change holds again.
    rename_ashore(&mut picture, "");
    picture.cycle = picture.cycle + 100_000;
    let picture = apply_request(&apply_request(&picture, &[], true), &changes, true);
    assert_eq!(list_names(&picture), []);
    assert_eq!(list_results(&picture, &changes), [Saved(Cycle(2001))]);
}

#[test]
fn a_conflict_is_refused_for_good_and_keeps_its_reason() {
    let mut picture = create_picture();
    rename_ashore(&mut picture, "Ferry");
    let changes = [build_renaming(1, "", "Trawler"), build_renaming(2, "Ferry", "Tug")];
    let mut picture = apply_request(&picture, &changes, true);
    assert_eq!(list_names(&picture), [(TRACK, "Tug")]);
    rename_ashore(&mut picture, "");
    let picture = apply_request(&picture, &changes, true);
    let reason = "nothing was changed: another officer has changed the name of track 5";
    assert_eq!(list_results(&picture, &changes), [Refused(reason.to_owned()), Saved(Cycle(2001))]);
    assert_eq!(list_names(&picture), []);
}

#[test]
fn a_change_from_an_old_disk_is_not_applied_after_its_outcome_has_left() {
    let first = [build_renaming(1, "", "Trawler")];
    let mut picture = apply_request(&create_picture(), &first, true);
    for id in 2..40 {
        picture = apply_request(&picture, &[build_renaming(id, "Trawler", "")], true);
    }
    let picture = apply_request(&picture, &first, true);
    assert_eq!(list_names(&picture), []);
    assert!(list_results(&picture, &first)[0].find_error().unwrap().contains("check the mark"));
    assert_eq!(Outcomes::read(&picture).build_answer(RADAR, &[]).max_id, 39);
    assert_eq!(Outcomes::read(&picture).0.len(), RETAINED_COUNT);
}

#[test]
fn the_id_of_a_partition_leads_to_the_track_of_its_source_unless_the_number_was_reused() {
    let track = TrackId::first_partial(RADAR, Cycle(1_800_000_000));
    let build_change = |cycle| {
        let reference = TrackReference {
            cycle,
            sighting: Sighting::default(),
            sources: vec![SOURCE],
            ..TrackReference::default()
        };
        let (changes, reference) =
            (Some(MarkPatch { watched: Some(true), ..build_name_patch("Skiff") }), Some(reference));
        [CrewChange { track, changes, reference, ..build_renaming(1, "", "") }]
    };
    let picture = apply_request(&create_picture(), &build_change(BIRTH_CYCLE), false);
    assert_eq!(list_names(&picture), [(TRACK, "Skiff")]);

    let changes = build_change(BIRTH_CYCLE - 1);
    let picture = apply_request(&create_picture(), &changes, false);
    assert_eq!((list_names(&picture), list_results(&picture, &changes)), (vec![], vec![]));
    let picture = apply_request(&picture, &changes, true);
    assert_eq!(list_names(&picture), [(track, "Skiff")]);
    assert_eq!(picture.annotations.marks[0].end, Some((EndReason::Lost, Sighting::default())));
    assert_eq!(list_results(&picture, &changes), [Unmatched(picture.cycle)]);
    assert_eq!(
        Vec::from_iter(picture.annotations.alarms.iter().map(|a| (a.cause, a.track))),
        [(AlarmCause::Ended, track)]
    );
}

/// Returns a renaming of `track`, whose radar sees it in `picture` as `seen`.
fn build_followed_change(picture: &Picture, track: TrackId, seen: &Track) -> CrewChange {
    let reference = Some(TrackReference::new(picture, seen));
    CrewChange { track, reference, ..build_renaming(1, "", "Skiff") }
}

#[test]
fn a_change_follows_its_source_when_its_id_has_stayed_with_another_target() {
    let mut picture = create_picture();
    let position = FixedPoint { lat_e5: 1000, lon_e5: 0 };
    let skiff = Track { id: TrackId(6), position, ..picture.tracks[0].clone() };
    let changes = [build_followed_change(&picture, TRACK, &skiff)];
    let other_source = Source { radar: NodeId(18), ..SOURCE };
    picture.tracks[0].sources = Arc::new([SOURCE, other_source]);
    assert_eq!(list_names(&apply_request(&picture, &changes, false)), []);

    picture.tracks[0].sources = Arc::new([other_source]);
    let refused = apply_request(&picture, &changes, true);
    assert!(list_results(&refused, &changes)[0].find_error().unwrap().contains("no longer"));
    picture.tracks.push(skiff);
    assert_eq!(list_names(&apply_request(&picture, &changes, false)), [(TrackId(6), "Skiff")]);
}

#[test]
fn a_change_of_an_expired_track_takes_its_mark_to_the_track_of_its_source() {
    let (mut picture, expired_id) = (create_picture(), TrackId(2));
    let (patch, sighting) = (build_name_patch("Ferry"), Sighting::default());
    crate::root::annotations::mark_absent_track(&mut picture, expired_id, &patch, sighting)
        .unwrap();
    let change = build_followed_change(&picture, expired_id, &picture.tracks[0]);
    let changes = [CrewChange { expected: patch, ..change }];
    let picture = apply_request(&picture, &changes, false);
    assert_eq!(list_names(&picture), [(TRACK, "Skiff")]);
    assert_eq!(list_results(&picture, &changes), [Saved(picture.cycle)]);
}

#[test]
fn a_change_that_waits_for_its_track_blocks_no_later_one_and_takes_effect_once() {
    let mut picture = create_picture();
    let vanished = Track { sources: Arc::new([]), ..picture.tracks[0].clone() };
    let waiting = build_followed_change(&picture, TrackId(9), &vanished);
    for id in 2..40 {
        let changes = [waiting.clone(), build_renaming(id, "", "Tug")];
        picture = apply_request(&picture, &changes, false);
        assert_eq!(list_results(&picture, &changes), [Saved(picture.cycle)]);
    }
    let (waiting, repeated) = ([waiting], [build_renaming(2, "Tug", "Ferry")]);
    picture = apply_request(&picture, &waiting, true);
    assert_eq!(list_results(&picture, &waiting), [Unmatched(picture.cycle)]);
    picture = apply_request(&picture, &repeated, true);
    assert_eq!(list_names(&picture), [(TRACK, "Tug"), (TrackId(9), "Skiff")]);
}
