//! The ages, ends and duplicates of tracks whose position is that of a transponder.

use std::{ops::Range, sync::Arc};

use trackmesh_scenario::World;
use trackmesh_types::{EndReason, Identity, NodeId, Track, Transponder, TransponderStatus};
use trackmesh_verify::{ViolationKind::*, recording::FaultAction};

use crate::{
    defects::{UNUSED_ID, add_duplicate, add_end},
    ideal::*,
};

/// Returns a run whose target 0 has a transponder and the keys `group_keys`. Target 1 has none.
fn create_run(group_keys: &str) -> Run {
    let ship = "domain = 'surface', count = 1, speed_mps = [0, 0]";
    let text = describe_still_sector(&format!(
        "{{ {ship}, transponder_share = 1, {group_keys} }}, {{ {ship}, area_km = [6, 3, 7, 4] }}"
    ));
    let text = text.replace("duration_s = 20", "duration_s = 120");
    Run::new(&format!("{text}\n[transponders]\nreceiver_share = 1\nloss = 0\nrange_km = 100"))
}

fn create_identity(world: &World) -> Option<Arc<Identity>> {
    let spec = world.get_transponders().get_spec(0).unwrap();
    let status = TransponderStatus::Unverified;
    let transponder = Some(Transponder::new(spec.id, status));
    Some(Arc::new(Identity { transponder, description: spec.description.clone() }))
}

/// Adds a track of the transponder alone, which ends `max_age_s` after its last fix. Returns its steps.
fn add_self_reported_track(run: &mut Run, max_age_s: u32) -> Range<usize> {
    let (mut world, mut last_fix, mut steps) = (World::new(&run.scenario), None, Vec::new());
    for (picture, step) in run.pictures.iter_mut().zip(0u32..) {
        if let Some((fix_step, position)) = last_fix {
            if step - fix_step > max_age_s {
                add_end(picture, UNUSED_ID, EndReason::Lost);
                break;
            }
            picture.tracks.push(Track {
                id: UNUSED_ID,
                position,
                age_cycles: u32::saturating_sub(step - fix_step, 18),
                observation_age_s: step - fix_step,
                sources: Arc::from([]),
                identity: create_identity(&world),
                ..picture.tracks[0].clone()
            });
            steps.push(step as usize);
        }
        world.advance();
        let fix = world.get_transponders().get_transmissions().first().and_then(|sent| sent.fix);
        last_fix = fix.map(|fix| (step, fix.position)).or(last_fix);
    }
    steps[0]..steps[0] + steps.len()
}

/// The transponder is beyond the range of the radars, and vanishes in step 30.
fn create_distant_run(max_age_s: u32) -> (Run, Range<usize>) {
    let mut run = create_run("area_km = [0, 60, 1, 61], end_s = 30");
    let steps = add_self_reported_track(&mut run, max_age_s);
    (run, steps)
}

#[test]
fn a_track_without_sources_is_a_ghost_eight_cycles_after_its_timeout() {
    for (max_age_s, expected) in [(67, &[][..]), (68, &[("exactly_once", Ghost)])] {
        let report = create_distant_run(max_age_s).0.verify();
        assert_violations(&report, expected);
        assert!(report.siap.total.spuriousness > Some(0.0));
    }
}

#[test]
fn a_track_without_sources_may_stay_until_the_stale_limit_if_it_is_stale_and_silent() {
    let (mut run, steps) = create_distant_run(80);
    run.edit_track(UNUSED_ID, steps, |track| {
        let transponder = Arc::make_mut(track.identity.as_mut().unwrap()).transponder.as_mut();
        if track.observation_age_s > 60 {
            transponder.unwrap().status = TransponderStatus::Silent;
        }
    });
    assert_violations(&run.verify(), &[]);
}

#[test]
fn the_outage_of_a_receiver_extends_the_timeout() {
    let (mut run, _) = create_distant_run(80);
    run.add_fault(FaultAction::Partition { one_way: false }, &[NodeId(8)], 40..120);
    assert!(!run.verify().promises.exactly_once.kinds.contains_key(&Ghost));
}

#[test]
fn a_self_reported_track_cannot_understate_its_age() {
    let (mut run, steps) = create_distant_run(60);
    run.edit_track(UNUSED_ID, steps, |track| track.age_cycles = track.age_cycles.saturating_sub(2));
    assert_violations(&run.verify(), &[("no_silent_drop", WrongAge)]);
}

#[test]
fn a_self_reported_track_cannot_claim_a_fix_that_no_node_received() {
    let (mut run, _) = create_distant_run(60);
    run.scenario.transponders.range_km = 10.0;
    assert_violations(
        &run.verify(),
        &[("no_silent_drop", WrongAge), ("no_silent_drop", WrongObservationAge)],
    );
}

const FALSE_POSITION_KEYS: &str = "area_km = [2, 3, 3, 4], false_position_share = 1";

#[test]
fn a_false_position_excuses_no_duplicate_with_a_radar_source() {
    let mut run = create_run(FALSE_POSITION_KEYS);
    let (id, identity) = (run.find_steady_id(0), create_identity(&World::new(&run.scenario)));
    add_duplicate(&mut run.pictures, id, UNUSED_ID, 70..74);
    run.edit_track(UNUSED_ID, 70..74, |track| track.identity = identity.clone());
    assert!(run.verify().promises.exactly_once.kinds.contains_key(&DuplicateTrack));
}

#[test]
fn a_false_position_excuses_no_merge_with_another_target() {
    for (target, expected_count) in [(0, 0), (1, 1)] {
        let mut run = create_run(FALSE_POSITION_KEYS);
        let into = run.find_steady_id(target);
        add_self_reported_track(&mut run, 60);
        run.pictures[90..].iter_mut().for_each(|picture| picture.tracks.truncate(2));
        add_end(&mut run.pictures[90], UNUSED_ID, EndReason::Merged { into });
        let kinds = run.verify().promises.no_silent_drop.kinds;
        assert_eq!(kinds.get(&UntrueEndReason).map_or(0, |kind| kind.violations), expected_count);
    }
}

#[test]
fn a_transponder_excuses_only_an_observation_age_that_a_fix_or_a_source_had() {
    use TransponderStatus::{Confirmed, Silent, Unverified};
    // The target vanishes in step 30, so its last radar observation is of step 29.
    let mut run = create_run("area_km = [2, 3, 3, 4], end_s = 30");
    let (radar_track, identity) =
        (run.pictures[29].tracks[0].clone(), create_identity(&World::new(&run.scenario)));
    run.pictures.truncate(52);
    for picture in &mut run.pictures[30..] {
        picture.tracks.retain(|track| track.id != radar_track.id);
        picture.tracks.insert(0, radar_track.clone());
        picture.ended.clear();
    }
    for status in [Confirmed, Unverified, Silent] {
        for (observed_step, is_violation) in [(29, false), (32, true)] {
            let (mut run, mut identity) = (run.clone(), identity.clone().unwrap());
            Arc::make_mut(&mut identity).transponder.as_mut().unwrap().status = status;
            for step in 30..52 {
                let track = &mut run.pictures[step as usize].tracks[0];
                (track.age_cycles, track.observation_age_s) = (step - 29, step - 29);
                track.identity = Some(identity.clone());
            }
            let track = &mut run.pictures[51].tracks[0];
            (track.age_cycles, track.observation_age_s) = (51 - observed_step, 51 - observed_step);
            track.sources =
                track.sources.iter().copied().filter(|_| status != Unverified).collect();
            let kinds = run.verify().promises.no_silent_drop.kinds;
            assert_eq!(kinds.contains_key(&WrongObservationAge), is_violation, "{status:?}");
        }
    }
}

#[test]
fn a_partial_picture_may_hold_a_fix_from_before_its_partition() {
    let scenario = create_run("area_km = [2, 3, 3, 4]").scenario;
    let mut world = World::new(&scenario);
    let has_fix = |_: &usize| {
        world.advance();
        world.get_transponders().get_transmissions().iter().any(|sent| sent.fix.is_some())
    };
    let fix_step = (0..100).filter(has_fix).find(|&step| step > 20).unwrap();
    let partition = Partition { nodes: vec![NodeId(4)], steps: fix_step + 1..120 };
    let mut run = Run::from_scenario(scenario, &partition, usize::MAX);
    // Its radar data is older than that fix, and no later fix is sent until it is judged.
    run.partial_pictures.truncate(7);
    run.partial_pictures.drain(..6);
    let track = &mut run.partial_pictures[0].tracks[0];
    (track.age_cycles, track.observation_age_s) = (12, 7);
    track.identity = create_identity(&world);
    let tally = run.verify().promises.partial_label;
    assert!(tally.checked > 120 && !tally.kinds.contains_key(&WrongObservationAge), "{tally:?}");
}
