//! The age of a track whose newest data no earlier picture has shown.

use trackmesh_scenario::World;
use trackmesh_types::{NodeId, Source, Track};
use trackmesh_verify::{ViolationKind::*, recording::Entry};

use crate::{defects::UNUSED_ID, ideal::*};

const RADAR: NodeId = NodeId(4);

fn describe_lone_radar(radar_keys: &str) -> String {
    format!(
        "duration_s = 80
        targets = [{{ domain = 'surface', count = 60, area_km = [0, 0, 6, 6], speed_mps = [0, 0] }}]
        [[radars]]
        kind = 'truck'
        count = 1
        area_km = [0, 0, 1, 1]
        speed_mps = [0, 0]
        false_track_rate = 0
        {radar_keys}"
    )
}

#[test]
fn a_source_that_coasts_in_the_first_list_of_a_boot_has_one_true_age() {
    const STEP: u32 = 40;
    let mut run = Run::new(&describe_lone_radar("scan_period_s = 5\nmiss_probability = 0.3"));
    run.events.push((20.0, Entry::NodeDied { node: RADAR, is_crash: false }));
    run.events.push((39.5, Entry::NodeStarted { node: RADAR, boot: 2 }));
    let mut world = World::new(&run.scenario);
    (0..=STEP).for_each(|_| world.advance());
    let sensor = world.get_sensor(RADAR).unwrap();
    let coasting_age_s = sensor.get_profile().compute_coasting_age_s();
    let (observation, true_age) = (sensor.get_observations().iter())
        .map(|o| (o, (f64::from(STEP) - o.time_s - coasting_age_s).ceil() as u32))
        .find(|&(_, age_cycles)| age_cycles >= 2)
        .unwrap();
    let source = Source { radar: RADAR, boot: 2, number: sensor.get_number(2, observation) };
    for age_cycles in [0, true_age - 1, true_age, true_age + 1] {
        let mut run = run.clone();
        let tracks = &mut run.pictures[STEP as usize].tracks;
        *tracks = vec![Track {
            id: UNUSED_ID,
            age_cycles,
            sources: [source].into(),
            ..tracks[0].clone()
        }];
        let kinds = run.verify().promises.no_silent_drop.kinds;
        assert_eq!(kinds[&WrongAge].by_step.contains_key(&STEP), age_cycles != true_age);
    }
}

#[test]
fn a_first_partial_picture_may_have_the_age_of_an_ended_source_that_it_does_not_list() {
    let partition = Partition { nodes: vec![RADAR, NodeId(5)], steps: 10..80 };
    let text = describe_lone_radar("track_break_rate = 0").replace("count = 1", "count = 2");
    let mut run = Run::with_partition(&text, &partition);
    // Radar 5 supplies the listed sources until step 20, and `RADAR` its data until step 30.
    run.events.push((20.5, Entry::NodeDied { node: NodeId(5), is_crash: false }));
    run.events.push((30.5, Entry::NodeDied { node: RADAR, is_crash: false }));
    run.events.push((50.0, Entry::NodeStarted { node: RADAR, boot: 2 }));
    run.partial_pictures.retain(|picture| picture.cycle == to_cycle(60));
    for (age_cycles, is_violation) in [(30, false), (29, true)] {
        let mut run = run.clone();
        for track in &mut run.partial_pictures[0].tracks {
            track.sources = track.sources.iter().copied().filter(|s| s.radar != RADAR).collect();
            track.age_cycles = age_cycles;
        }
        let kinds = run.verify().promises.partial_label.kinds;
        assert_eq!(kinds.contains_key(&WrongAge), is_violation);
    }
}

#[test]
fn a_picture_after_a_gap_may_have_the_age_of_an_ended_source_that_it_does_not_list() {
    let text = describe_lone_radar("track_break_rate = 0").replace("count = 1", "count = 2");
    let mut run = Run::new(&text);
    // `RADAR` supplies data until step 30, and no client gets the pictures of steps 21 to 59.
    run.events.push((20.5, Entry::NodeDied { node: NodeId(5), is_crash: false }));
    run.events.push((30.5, Entry::NodeDied { node: RADAR, is_crash: false }));
    run.pictures.truncate(61);
    run.pictures.drain(21..60);
    for track in run.pictures.iter_mut().flat_map(|picture| &mut picture.tracks) {
        track.sources = track.sources.iter().copied().filter(|s| s.radar != RADAR).collect();
    }
    for (age_cycles, is_violation) in [(30, false), (29, true)] {
        let mut run = run.clone();
        run.pictures[21].tracks.iter_mut().for_each(|track| track.age_cycles = age_cycles);
        let kinds = run.verify().promises.no_silent_drop.kinds;
        assert_eq!(kinds.contains_key(&WrongAge), is_violation, "age_cycles {age_cycles}");
    }
}

/// Returns the steps with a wrong `observation_age_s`, if radar 5 dies in step 20 and `RADAR` in step
/// 30, and the tracks claim an observation of `observed_step` from step 40.
fn list_wrong_observation_steps(is_radar_listed: bool, observed_step: u32) -> Vec<u32> {
    let text = describe_lone_radar("track_break_rate = 0").replace("count = 1", "count = 2");
    let mut run = Run::new(&text);
    run.events.push((20.5, Entry::NodeDied { node: NodeId(5), is_crash: false }));
    run.events.push((30.5, Entry::NodeDied { node: RADAR, is_crash: false }));
    run.pictures.truncate(42);
    for (picture, step) in run.pictures.iter_mut().zip(0..).skip(31) {
        for track in &mut picture.tracks {
            let is_listed = |source: &Source| is_radar_listed || source.radar != RADAR;
            track.sources = track.sources.iter().copied().filter(is_listed).collect();
            track.age_cycles = step - 30;
            track.observation_age_s = step - if step < 40 { 30 } else { observed_step };
        }
    }
    let mut kinds = run.verify().promises.no_silent_drop.kinds;
    kinds.remove(&WrongObservationAge).unwrap_or_default().by_step.into_keys().collect()
}

#[test]
fn an_observation_counts_after_its_source_has_left_the_track() {
    for is_radar_listed in [true, false] {
        assert_eq!(list_wrong_observation_steps(is_radar_listed, 30), [0; 0]);
        assert_eq!(list_wrong_observation_steps(is_radar_listed, 32), [40, 41]);
    }
}

#[test]
fn an_observation_that_a_listed_source_has_not_delivered_does_not_count() {
    let mut run = Run::new(&describe_lone_radar("track_break_rate = 0"));
    let id = run.pictures[0].tracks[0].id;
    let mut age_cycles = 0;
    run.edit_track(id, 20..23, |track| {
        age_cycles += 1;
        track.age_cycles = age_cycles;
    });
    let kinds = run.verify().promises.no_silent_drop.kinds;
    assert!(kinds[&WrongObservationAge].by_step.keys().eq(&[21, 22]));
}
