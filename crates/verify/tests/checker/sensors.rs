//! Coasting tracks, the true sigma, faulty radars and excused overload.

use trackmesh_scenario::Scenario;
use trackmesh_types::{Track, TrackId};
use trackmesh_verify::{ViolationKind::*, recording::FaultAction};

use crate::{
    defects::{UNUSED_ID, add_duplicate},
    ideal::*,
    true_picture::{RADAR, describe_ships, remove_sources, set_feed_ok},
};

/// One radar, which misses a third of its scans.
const MISSING_RADAR: &str = "
    duration_s = 40
    targets = [{ domain = 'surface', count = 20, area_km = [2, 2, 8, 8], speed_mps = [0, 0] }]
    [[radars]]
    kind = 'truck'
    count = 1
    area_km = [0, 0, 1, 1]
    speed_mps = [0, 0]
    track_break_rate = 0
    false_track_rate = 0
    miss_probability = 0.33
";

/// Returns a step after the warm-up, and a track of it whose source has missed 3 scans.
fn find_coasting_track(run: &Run) -> (usize, TrackId) {
    let find_id = |step: usize| {
        let track = run.pictures[step].tracks.iter().find(|track| track.age_cycles == 2)?;
        Some((step, track.id))
    };
    (15..).find_map(find_id).unwrap()
}

#[test]
fn a_coasting_track_makes_no_target_due_and_gives_no_sample_of_track_age() {
    let run = Run::new(MISSING_RADAR);
    let fresh_tracks = run.pictures[10..].iter().flat_map(|p| &p.tracks).filter(|t| !t.is_stale());
    let fresh_count = fresh_tracks.count() as u64;
    let (step, _) = find_coasting_track(&run);
    let report = run.verify();
    let promises = &report.promises;
    assert!(
        promises.exactly_once.has_held() && promises.no_silent_drop.has_held(),
        "{}",
        report.format_summary()
    );
    assert!(report.cycles[step].due_targets < report.cycles[step].held_targets);
    let ages = report.track_age_ms.unwrap().percentiles;
    assert_eq!((ages.samples, ages.max), (2 * fresh_count, 200));
}

#[test]
fn a_coasting_track_is_no_data_but_must_be_listed_with_its_observation_age() {
    let mutants: [(fn(&mut Track), _); 4] = [
        (|track| track.age_cycles = 0, Some(WrongAge)),
        (|track| track.sources = [].into(), Some(SourceUnlisted)),
        (|track| track.observation_age_s -= 2, Some(WrongObservationAge)),
        (|track| track.observation_age_s -= 1, None),
    ];
    for (mutate, expected) in mutants {
        let mut run = Run::new(MISSING_RADAR);
        let (step, id) = find_coasting_track(&run);
        run.edit_track(id, step..step + 1, mutate);
        let kinds = run.verify().promises.no_silent_drop.kinds;
        assert_eq!(kinds.into_keys().collect::<Vec<_>>(), Vec::from_iter(expected));
    }
}

#[test]
fn the_gate_is_six_true_sigmas() {
    for (error_scale, expected) in [(1, 1), (3, 0)] {
        let mut run = Run::new(&format!(
            "{}\nerror_scale = [{error_scale}, {error_scale}]",
            describe_ships(1)
        ));
        run.edit_track(TrackId(1), 15..16, |track| shift_track(track, 300.0));
        assert_eq!(run.verify().promises.exactly_once.violations, expected);
    }
}

#[test]
fn a_track_may_lie_where_its_source_plots_the_slant_range() {
    let targets = "{ domain = 'air', count = 5, area_km = [2, 2, 8, 8], speed_mps = [0, 0], altitude_m = [6000, 6000] }";
    let report =
        Run::new(&format!("{}\nmeasures_altitude = false", describe_still_sector(targets)))
            .verify();
    assert!(report.siap.total.rms_error_m.unwrap() > 1000.0);
    assert!(report.promises.exactly_once.has_held(), "{}", report.format_summary());
}

/// `RADAR` is misaligned from step 12.
fn make_misaligned_run() -> Run {
    let mut run = Run::new(&describe_ships(4).replace("duration_s = 20", "duration_s = 45"));
    run.add_fault(
        FaultAction::Misalign { heading_deg: 90.0, offset_m: [0.0; 2] },
        &[RADAR],
        12..45,
    );
    run
}

#[test]
fn the_tracks_of_a_misaligned_radar_are_not_extra_for_twenty_cycles() {
    for (end_step, expected) in [(35, &[][..]), (36, &[("exactly_once", DuplicateTrack)])] {
        let mut run = make_misaligned_run();
        add_duplicate(&mut run.pictures, TrackId(1), UNUSED_ID, 12..end_step);
        for picture in &mut run.pictures[12..end_step] {
            // `RADAR` has the last source.
            let sources = [&picture.tracks[4].sources[..], &picture.tracks[0].sources].concat();
            (picture.tracks[0].sources, picture.tracks[4].sources) =
                (sources[..4].into(), sources[4..].into());
        }
        assert_violations(&run.verify(), expected);
    }
}

#[test]
fn a_misaligned_radar_is_established_only_while_it_is_shown_as_watching() {
    let violations = [("no_silent_drop", SourceUnlisted), ("true_picture", FalseCoverage)];
    for (feed_ok, expected) in [(false, &[][..]), (true, &violations)] {
        let mut run = make_misaligned_run();
        run.pictures[12..].iter_mut().for_each(|picture| remove_sources(picture, 4));
        set_feed_ok(&mut run.pictures[12..], feed_ok);
        assert_violations(&run.verify(), expected);
    }
}

#[test]
fn a_radar_with_over_a_thousand_false_tracks_may_be_quarantined() {
    for (false_track_rate, is_established) in [(100, true), (600, false)] {
        let text = describe_ships(1)
            .replace("false_track_rate = 0", &format!("false_track_rate = {false_track_rate}"));
        let report = Run::new(&text.replace("count = 5", "count = 1")).verify();
        assert_eq!(report.cycles[15].held_targets > 0, is_established);
    }
}

#[test]
fn an_overload_is_excused_but_stays_in_the_figures() {
    let make_report = |excused_s| {
        let mut run = Run::new(&describe_ships(4));
        run.scenario = Scenario { excused_s, ..run.scenario };
        let mut ages = 1..;
        run.edit_track(TrackId(1), 12..18, |track| {
            track.age_cycles = ages.next().unwrap();
            track.observation_age_s = track.age_cycles;
        });
        run.edit_track(TrackId(2), 17..18, |track| shift_track(track, 1000.0));
        set_feed_ok(&mut run.pictures[12..18], false);
        run.verify()
    };
    let report = make_report(Some([12.0, 17.0]));
    assert_violations(&report, &[]);
    assert_eq!(report.siap.total.completeness, Some(39.0 / 40.0));
    let expected = [
        ("exactly_once", MissingTarget),
        ("exactly_once", TrackTooOld),
        ("true_picture", NotWatching),
    ];
    assert_violations(&make_report(Some([12.0, 16.0])), &expected);
}

#[test]
fn a_misaligned_radar_does_not_raise_the_limit_of_the_velocity_error() {
    let mut run = Run::new(BUSY_SECTOR);
    let radars: Vec<_> = (4..14).map(trackmesh_types::NodeId).collect();
    run.add_fault(FaultAction::Misalign { heading_deg: 90.0, offset_m: [0.0; 2] }, &radars, 0..80);
    assert!(!run.clone().verify().promises.true_picture.kinds.contains_key(&VelocityError));
    let tracks = run.pictures.iter_mut().flat_map(|picture| &mut picture.tracks);
    tracks.for_each(|track| track.velocity_dm_s[0] += 100);
    assert!(run.verify().promises.true_picture.kinds.contains_key(&VelocityError));
}

#[test]
fn the_errors_of_targets_that_only_misaligned_radars_hold_are_judged() {
    let mut run = Run::new(BUSY_SECTOR);
    let radars: Vec<_> = (4..34).map(trackmesh_types::NodeId).collect();
    run.add_fault(FaultAction::Misalign { heading_deg: 0.0, offset_m: [1.0, 0.0] }, &radars, 0..80);
    assert!(run.clone().verify().promises.true_picture.has_held());
    for track in run.pictures.iter_mut().flat_map(|picture| &mut picture.tracks) {
        track.velocity_dm_s[0] += 100;
        track.altitude_m = track.altitude_m.map(|altitude_m| altitude_m + 500);
    }
    let kinds = run.verify().promises.true_picture.kinds;
    assert!(kinds.keys().eq(&[VelocityError, AltitudeError]), "{:?}", kinds.keys());
}
