//! Predictions that state age 0, and honest tracks that use only some of their sources.

use std::{ops::Range, path::Path};

use trackmesh_scenario::{Scenario, World};
use trackmesh_types::{GeoPoint, Track};
use trackmesh_verify::ViolationKind::*;

use crate::{defects::END_STEP, ideal::*};

/// Replaces the positions of the tracks that `is_faked` accepts by predictions from the truthful
/// picture before, and leaves their ages alone.
fn pass_off_predictions(
    run: &mut Run,
    steps: Range<usize>,
    mut is_faked: impl FnMut(&Track) -> bool,
) {
    for step in steps.rev() {
        let previous = run.pictures[step - 1].clone();
        for track in run.pictures[step].tracks.iter_mut().filter(|track| is_faked(track)) {
            if let Some(previous_track) = previous.find_track(track.id) {
                track.position = previous_track.position;
                predict_track(track);
            }
        }
    }
}

#[test]
fn one_predicted_track_passed_off_as_fresh_is_caught() {
    let mut run = Run::new(BUSY_SECTOR);
    let id = run.find_steady_id(0);
    pass_off_predictions(&mut run, 1..END_STEP, |track| track.id == id);
    let report = run.verify();
    assert_violations(&report, &[("no_silent_drop", NotFresh)]);
    assert_eq!(report.promises.no_silent_drop.examples[0].tracks[0].id, id.to_string());
}

#[test]
fn one_predicted_picture_passed_off_as_fresh_is_caught() {
    let targets =
        "{ domain = 'surface', count = 1000, area_km = [2, 2, 8, 8], speed_mps = [0, 0] }";
    let mut run = Run::new(&describe_still_sector(targets));
    pass_off_predictions(&mut run, 15..16, |_| true);
    assert_violations(&run.verify(), &[("no_silent_drop", NotFresh)]);
}

#[test]
fn long_predictions_that_are_called_fresh_one_picture_early_are_caught() {
    let targets =
        "{ domain = 'surface', count = 1000, area_km = [2, 2, 8, 8], speed_mps = [0, 0] }";
    let mut run = Run::new(&describe_still_sector(targets));
    for step in 10..15 {
        run.pictures[step].tracks = run.pictures[step - 1].tracks.clone();
        for track in &mut run.pictures[step].tracks {
            predict_track(track);
            let age_cycles = step as u32 - 9;
            (track.age_cycles, track.observation_age_s) = (age_cycles, age_cycles);
        }
    }
    let has_alarm = |run: Run| run.verify().promises.no_silent_drop.kinds.contains_key(&NotFresh);
    assert!(!has_alarm(run.clone()));
    pass_off_predictions(&mut run, 15..16, |_| true);
    assert!(has_alarm(run.clone()));
}

#[test]
fn a_track_that_fuses_only_one_of_its_sources_is_fresh() {
    let mut run = Run::new(BUSY_SECTOR);
    let mut world = World::new(&run.scenario);
    for (step, picture) in run.pictures.iter_mut().enumerate() {
        world.advance();
        for track in picture.tracks.iter_mut().filter(|track| !track.is_stale()) {
            let source = track.sources[step % track.sources.len()];
            let sensor = world.get_sensor(source.radar).unwrap();
            let mut observations = sensor.get_observations().iter();
            let used = observations.find(|o| sensor.get_number(1, o) == source.number).unwrap();
            track.position = used.position.to_geo_point().into();
            track.accuracy_m = (used.covariance.xx + used.covariance.yy).sqrt() as u32;
        }
    }
    assert_violations(&run.verify(), &[]);
}

/// Returns the first 6 cycles of `reference`, without a warm-up.
fn make_reference_run(fused_source_limit: usize) -> Run {
    let text = include_str!("../../../../scenarios/reference.toml");
    let mut scenario = Scenario::parse(text, Path::new("reference.toml")).unwrap();
    (scenario.duration_s, scenario.warmup_s) = (6, 0);
    Run::from_scenario(scenario, &Partition::default(), fused_source_limit)
}

fn list_alarm_steps(run: Run) -> Vec<u32> {
    let kinds = run.verify().promises.no_silent_drop.kinds;
    assert!(kinds.keys().all(|&kind| kind == NotFresh), "{:?}", kinds.keys());
    kinds.values().flat_map(|kind| kind.by_step.keys().copied()).collect()
}

#[test]
fn reference_passes_with_the_best_two_sources_and_fails_with_5_percent_predicted() {
    for fused_source_limit in [2, usize::MAX] {
        let mut run = make_reference_run(fused_source_limit);
        assert_eq!(list_alarm_steps(run.clone()), [0; 0]);
        for step in (3..6).rev() {
            pass_off_predictions(&mut run, step..step + 1, |track| track.id.0 % 20 == step as u64);
        }
        assert_eq!(list_alarm_steps(run), [3, 4, 5]);
    }
}

#[test]
fn reference_fails_with_500_late_tracks_that_are_called_fresh() {
    let run = make_reference_run(usize::MAX);
    // The lane of the corridor has the most sources for each track, and so the least noise.
    let lane_centre = run.pictures[0].tracks[16_000].position;
    let compute_distance_m = |track: &Track| {
        GeoPoint::from(track.position).to_ecef().distance_m(GeoPoint::from(lane_centre).to_ecef())
    };
    let mut nearest: Vec<_> = run.pictures[4].tracks.iter().collect();
    nearest.sort_by_cached_key(|track| compute_distance_m(track) as u64);
    let scattered: Vec<_> = run.pictures[4].tracks.iter().step_by(39).collect();
    for (name, late_tracks) in [("nearest", &nearest[..500]), ("scattered", &scattered[..500])] {
        let mut run = run.clone();
        pass_off_predictions(&mut run, 4..5, |track| {
            late_tracks.iter().any(|late| late.id == track.id)
        });
        assert_eq!(list_alarm_steps(run), [4], "{name}");
    }
}

#[test]
fn the_best_two_sources_are_fresh_among_slow_scans_and_misses() {
    let mut scenario = Scenario::load(Path::new("small")).unwrap();
    for (group, scan_period_s) in
        scenario.radars.iter_mut().zip([1.0, 2.5, 5.0].into_iter().cycle())
    {
        (group.scan_period_s, group.miss_probability) = (scan_period_s, 0.1);
        (group.latency_ms, group.error_scale) = ([0.0, 300.0], [1.0, 2.0]);
    }
    let report = Run::from_scenario(scenario, &Partition::default(), 2).verify();
    let kinds = &report.promises.no_silent_drop.kinds;
    assert!(
        report.freshness.is_some() && !kinds.contains_key(&NotFresh),
        "{}",
        report.format_summary()
    );
}

#[test]
fn a_track_is_fresh_although_its_slant_range_error_changes_faster_than_its_noise() {
    let targets =
        "{ domain = 'air', count = 100, area_km = [-4, -4, 4, 4], speed_mps = [200, 280] }";
    let scenario = describe_still_sector(targets).replace("duration_s = 20", "duration_s = 80");
    let report = Run::new(&format!("{scenario}\nmeasures_altitude = false")).verify();
    assert!(report.promises.no_silent_drop.has_held(), "{}", report.format_summary());
}

#[test]
fn displaced_predictions_of_aircraft_are_caught_although_their_sources_plot_slant_range() {
    let targets = "{ domain = 'air', count = 100, area_km = [4, 4, 7, 7], speed_mps = [5, 10] }";
    let scenario = describe_still_sector(targets).replace("duration_s = 20", "duration_s = 80");
    let mut run = Run::new(&format!("{scenario}\nmeasures_altitude = false"));
    assert_eq!(list_alarm_steps(run.clone()), [0; 0]);
    // These lie 5 m beside their dead reckoning, so only their angles reveal them.
    for step in 1..run.pictures.len() {
        let previous = run.pictures[step - 1].clone();
        for track in &mut run.pictures[step].tracks {
            let previous_track = previous.find_track(track.id).unwrap();
            (track.position, track.velocity_dm_s) =
                (previous_track.position, previous_track.velocity_dm_s);
            predict_track(track);
            shift_track(track, if step % 2 == 0 { 5.0 } else { -5.0 });
        }
    }
    assert!(run.verify().promises.no_silent_drop.kinds.contains_key(&NotFresh));
}
