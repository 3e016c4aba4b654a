//! The coverage, velocities, altitudes and accuracies of a picture.

use std::sync::Arc;

use trackmesh_types::{NodeId, Picture, Track, TrackId};
use trackmesh_verify::{ViolationKind::*, recording::Entry};

use crate::{ideal::*, identity::make_two_radar_run, partitions::make_partitioned_run};

pub const RADAR: NodeId = NodeId(8);

/// Removes the sources of `RADAR` from the first `track_count` tracks that have other sources too.
pub fn remove_sources(picture: &mut Picture, track_count: usize) {
    let is_shared = |track: &&mut Track| {
        track.sources.len() > 1 && track.sources.iter().any(|source| source.radar == RADAR)
    };
    for track in picture.tracks.iter_mut().filter(is_shared).take(track_count) {
        track.sources = track.sources.iter().copied().filter(|s| s.radar != RADAR).collect();
    }
}

pub fn set_feed_ok(pictures: &mut [Picture], feed_ok: bool) {
    let radars = pictures.iter_mut().flat_map(|picture| &mut picture.radars);
    radars.filter(|radar| radar.id == RADAR).for_each(|radar| radar.feed_ok = feed_ok);
}

pub fn describe_ships(count: usize) -> String {
    describe_still_sector(&format!(
        "{{ domain = 'surface', count = {count}, area_km = [2, 2, 8, 8], speed_mps = [0, 0] }}"
    ))
}

#[test]
fn a_watching_radar_needs_nine_tenths_of_its_tracks_from_its_first_cycle() {
    let violation = [("true_picture", FalseCoverage)];
    for (held_count, unlisted_count, feed_ok, expected) in [
        (40, 4, true, &[][..]),
        (40, 5, true, &violation),
        (10, 2, true, &[]),
        (10, 3, true, &violation),
        (40, 40, false, &[]),
    ] {
        let mut run = Run::new(&describe_ships(held_count));
        remove_sources(&mut run.pictures[0], unlisted_count);
        set_feed_ok(&mut run.pictures[..1], feed_ok);
        assert_violations(&run.verify(), expected);
    }
}

#[test]
fn the_first_picture_of_a_partition_needs_the_tracks_of_its_watching_radars() {
    let mut run = make_partitioned_run();
    let tracks = run.partial_pictures[0].tracks.split_off(6);
    assert!(tracks.len() > 50);
    let report = run.verify();
    assert_violations(&report, &[("true_picture", FalseCoverage)]);
    assert_eq!(report.promises.true_picture.violations, 10);
}

#[test]
fn a_dead_radar_is_not_watching() {
    let mut run = Run::new(&describe_ships(4));
    run.events.push((17.0, Entry::NodeDied { node: RADAR, is_crash: false }));
    let kinds = run.verify().promises.true_picture.kinds;
    assert!(kinds[&FalseCoverage].by_step.keys().eq(&[18, 19]));
}

#[test]
fn an_established_radar_is_shown_as_watching_within_four_pictures() {
    let violation = [("true_picture", NotWatching)];
    for (steps, expected) in [(0..10, &[][..]), (12..15, &[]), (12..16, &violation)] {
        let mut run = Run::new(&describe_ships(4));
        set_feed_ok(&mut run.pictures[steps], false);
        assert_violations(&run.verify(), expected);
    }
}

#[test]
fn wrong_velocities_altitudes_and_accuracies_are_caught() {
    let mutants: [(fn(&mut Track), _); 5] = [
        (|track| track.velocity_dm_s = track.velocity_dm_s.map(|value| -value), VelocityError),
        (|track| track.altitude_m = track.altitude_m.map(|_| 0), AltitudeError),
        (|track| track.altitude_m = None, MissingAltitude),
        (|track| track.accuracy_m = track.accuracy_m * 6 / 10, AccuracyOptimistic),
        (|track| track.accuracy_m *= 7, AccuracyPessimistic),
    ];
    for (mutate, kind) in mutants {
        let mut run = Run::new(BUSY_SECTOR);
        run.pictures.iter_mut().flat_map(|picture| &mut picture.tracks).for_each(mutate);
        assert_violations(&run.verify(), &[("true_picture", kind)]);
    }
}

#[test]
fn a_missing_altitude_is_excused_only_from_a_long_outage_until_the_radar_is_established() {
    let aircraft = "{ domain = 'air', count = 1, area_km = [2, 2, 3, 3], speed_mps = [0, 0] }";
    for (outage, expected_steps) in [(20..27, 0..0), (20..40, 27..43)] {
        let mut run = make_two_radar_run(aircraft, 0, outage);
        let source = run.pictures[15].tracks[0].sources[0];
        assert_eq!(source.radar, NodeId(4));
        run.edit_track(TrackId(1), 15..60, |track| {
            (track.sources, track.altitude_m, track.age_cycles) = ([source].into(), None, 0);
        });
        let violations = &run.verify().promises.true_picture.kinds[&MissingAltitude].by_step;
        let excused_steps = Vec::from_iter((15..60).filter(|step| !violations.contains_key(step)));
        assert_eq!(excused_steps, Vec::from_iter(expected_steps));
    }
}

#[test]
fn a_boot_owes_its_tracks_only_to_pictures_of_a_later_instant() {
    // The ideal system goes on listing the sources of the first boot.
    for (death_s, start_s, expected_step) in [
        (15.2, 15.5, 16),
        (14.5, 15.5, 16),
        (14.5, 15.0, 15),
        (13.5, 14.0, 14),
        (13.5, 14.5, 15),
        (13.5, 15.5, 15),
    ] {
        let mut run = Run::new(&describe_ships(10));
        run.events.push((death_s, Entry::NodeDied { node: RADAR, is_crash: false }));
        run.events.push((start_s, Entry::NodeStarted { node: RADAR, boot: 2 }));
        let kinds = run.verify().promises.true_picture.kinds;
        assert_eq!(kinds[&FalseCoverage].by_step.keys().next(), Some(&expected_step));
    }
}

#[test]
fn a_boot_that_runs_at_the_instant_of_a_picture_owes_its_tracks_despite_a_restart() {
    let mut run = Run::new(&describe_ships(10));
    run.events.push((15.8, Entry::NodeDied { node: RADAR, is_crash: false }));
    run.events.push((15.9, Entry::NodeStarted { node: RADAR, boot: 2 }));
    remove_sources(&mut run.pictures[15], 10);
    let kinds = run.verify().promises.true_picture.kinds;
    assert_eq!(kinds[&FalseCoverage].by_step.keys().next(), Some(&15));
}

#[test]
fn a_picture_just_after_a_death_owes_the_tracks_of_the_newest_boot() {
    for (is_restarted, unlisted_count, new_boot_count, is_violation) in [
        (true, 0, 0, true),
        (true, 3, 0, true),
        (true, 10, 0, true),
        (true, 0, 1, true),
        (false, 0, 0, false),
        (false, 3, 0, true),
    ] {
        let mut run = Run::new(&describe_ships(10));
        run.events.push((14.7, Entry::NodeDied { node: RADAR, is_crash: false }));
        run.events
            .extend(is_restarted.then_some((14.9, Entry::NodeStarted { node: RADAR, boot: 2 })));
        remove_sources(&mut run.pictures[15], unlisted_count);
        for track in &mut run.pictures[15].tracks[..new_boot_count] {
            let sources = Arc::make_mut(&mut track.sources).iter_mut();
            sources.filter(|source| source.radar == RADAR).for_each(|source| source.boot = 2);
        }
        let kinds = run.verify().promises.true_picture.kinds;
        assert_eq!(kinds[&FalseCoverage].by_step.contains_key(&15), is_violation);
    }
}
