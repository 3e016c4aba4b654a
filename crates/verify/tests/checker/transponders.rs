//! The identities and marks of a picture, against the transponders of the scenario.

use std::sync::Arc;

use trackmesh_scenario::World;
use trackmesh_types::{EndReason, Identity, Track, TrackId, Transponder, TransponderStatus};
use trackmesh_verify::ViolationKind::{self, *};

use crate::{
    defects::{UNUSED_ID, add_end},
    ideal::*,
};

type TrackEdit = fn(&mut Track);

const STEP_COUNT: usize = 80;
const FAULTY_STEPS: std::ops::Range<usize> = 20..STEP_COUNT;

/// Returns an ideal run of two ships with transponders, and the IDs of their tracks.
fn create_run() -> (Run, [TrackId; 2]) {
    let describe_ship = |km| {
        format!(
            "{{ domain = 'surface', count = 1, area_km = [{km}, 3, {km}.1, 3.1], \
             speed_mps = [0, 0], transponder_share = 1 }}"
        )
    };
    let text = describe_still_sector(&[2, 6].map(describe_ship).join(","));
    let mut run = Run::new(&text.replace("duration_s = 20", &format!("duration_s = {STEP_COUNT}")));
    let world = World::new(&run.scenario);
    let ids = [0, 1].map(|index| run.find_steady_id(index));
    for (target, id) in (0..).zip(ids) {
        let spec = world.get_transponders().get_spec(target).unwrap();
        let status = TransponderStatus::Confirmed;
        let transponder = Some(Transponder::new(spec.id, status));
        let identity = Arc::new(Identity { transponder, description: spec.description.clone() });
        run.edit_track(id, 0..STEP_COUNT, |track| track.identity = Some(identity.clone()));
    }
    (run, ids)
}

fn get_identity(track: &mut Track) -> &mut Identity {
    Arc::make_mut(track.identity.as_mut().unwrap())
}

fn set_status(track: &mut Track, status: TransponderStatus) {
    get_identity(track).transponder.as_mut().unwrap().status = status;
}

#[test]
fn each_wrong_statement_about_a_transponder_is_a_violation() {
    let (run, [id, _]) = create_run();
    assert_violations(&run.clone().verify(), &[]);
    let defects: [(TrackEdit, ViolationKind); 5] = [
        (|track| set_status(track, TransponderStatus::Probable), WrongMark),
        (|track| set_status(track, TransponderStatus::Silent), MissingTransponder),
        (|track| get_identity(track).description = Default::default(), MissingTransponder),
        (|track| set_status(track, TransponderStatus::Disagrees), WrongMark),
        (|track| get_identity(track).description.name = "OTHER".into(), UntrueTransponder),
    ];
    for (edit, expected) in defects {
        let mut run = run.clone();
        run.edit_track(id, FAULTY_STEPS, edit);
        assert_violations(&run.verify(), &[("true_picture", expected)]);
    }
}

#[test]
fn exchanged_identities_are_a_violation() {
    let (mut run, [first, second]) = create_run();
    for (id, other) in [(first, second), (second, first)] {
        let identity = run.pictures[0].find_track(other).unwrap().identity.clone();
        run.edit_track(id, FAULTY_STEPS, |track| track.identity = identity.clone());
    }
    let expected = [("true_picture", WrongIdentity), ("true_picture", IdLeftTransmitter)];
    assert_violations(&run.clone().verify(), &expected);
    for id in [first, second] {
        run.edit_track(id, 0..STEP_COUNT, |track| set_status(track, TransponderStatus::Probable));
    }
    assert!(run.verify().promises.true_picture.kinds.contains_key(&WrongIdentity));
}

#[test]
fn an_id_stays_with_its_transmitter_once_that_is_confirmed() {
    for status in [TransponderStatus::Confirmed, TransponderStatus::Probable] {
        let (mut run, [id, _]) = create_run();
        run.edit_track(id, 0..20, |track| set_status(track, status));
        run.edit_track(id, FAULTY_STEPS, |track| track.identity = None);
        let mut expected = vec![("true_picture", MissingTransponder)];
        expected.extend(
            (status == TransponderStatus::Confirmed).then_some(("true_picture", IdLeftTransmitter)),
        );
        assert_violations(&run.verify(), &expected);
    }
}

#[test]
fn the_tracks_of_two_transmitters_never_merge() {
    let (mut run, [first, second]) = create_run();
    run.pictures[30..].iter_mut().for_each(|picture| picture.tracks.retain(|t| t.id != second));
    add_end(&mut run.pictures[30], second, EndReason::Merged { into: first });
    assert!(run.verify().promises.true_picture.kinds[&IdLeftTransmitter].by_step.keys().eq(&[30]));
}

#[test]
fn only_a_probable_first_binding_may_leave_for_a_new_id() {
    for status in [TransponderStatus::Confirmed, TransponderStatus::Probable] {
        let (mut run, [id, _]) = create_run();
        run.pictures.truncate(21);
        run.edit_track(id, 0..20, |track| set_status(track, status));
        let tracks = &mut run.pictures[20].tracks;
        let mut track = Track { id: UNUSED_ID, sources: [].into(), ..tracks[0].clone() };
        set_status(&mut track, TransponderStatus::Unverified);
        tracks[0].identity = None;
        tracks.push(track);
        let kinds = run.verify().promises.true_picture.kinds;
        assert_eq!(
            kinds.contains_key(&TransponderIdChanged),
            status == TransponderStatus::Confirmed
        );
    }
}

#[test]
fn the_age_of_a_track_cannot_jump_after_a_self_reported_picture() {
    for (age_cycles, is_violation) in [(1, false), (2, true)] {
        let (mut run, [id, _]) = create_run();
        run.edit_track(id, 30..31, |track| set_status(track, TransponderStatus::Unverified));
        run.edit_track(id, 31..32, |track| track.age_cycles = age_cycles);
        let kinds = run.verify().promises.no_silent_drop.kinds;
        assert_eq!(kinds.contains_key(&WrongAge), is_violation);
    }
}

#[test]
fn the_age_of_a_track_can_jump_only_to_radar_data_that_is_no_older_than_its_fix() {
    for (fix_age_s, is_violation) in [(3, true), (4, false)] {
        let (mut run, [id, _]) = create_run();
        run.edit_track(id, 30..31, |track| {
            set_status(track, TransponderStatus::Unverified);
            track.observation_age_s = fix_age_s;
        });
        run.edit_track(id, 31..32, |track| (track.age_cycles, track.observation_age_s) = (5, 5));
        let kinds = run.verify().promises.no_silent_drop.kinds;
        assert_eq!(kinds.contains_key(&WrongAge), is_violation);
    }
}

#[test]
fn a_binding_is_confirmed_only_after_a_later_fix() {
    let (run, [id, _]) = create_run();
    let mut world = World::new(&run.scenario);
    let has_fix = |_: &usize| {
        world.advance();
        let mut transmissions = world.get_transponders().get_transmissions().iter();
        transmissions.any(|sent| sent.target == 0 && sent.fix.is_some())
    };
    let fix_steps: Vec<_> = (0..STEP_COUNT).filter(has_fix).collect();
    let binding_step = fix_steps[0] + 1;
    for (confirmed_step, is_violation) in
        [(binding_step, true), (fix_steps[1] - 1, true), (fix_steps[1] + 1, false)]
    {
        let mut run = run.clone();
        run.edit_track(id, 0..binding_step, |track| track.identity = None);
        let probable_steps = binding_step..confirmed_step;
        run.edit_track(id, probable_steps, |track| set_status(track, TransponderStatus::Probable));
        let kinds = run.verify().promises.true_picture.kinds;
        assert_eq!(kinds.contains_key(&ConfirmedEarly), is_violation, "step {confirmed_step}");
    }
}
