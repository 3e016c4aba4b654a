//! Gross errors of heading and position are corrected, and a healthy radar is never moved.

#[path = "alignment/absent_witnesses.rs"]
mod absent_witnesses;
#[path = "alignment/attribution.rs"]
mod attribution;
#[path = "alignment/displacement.rs"]
mod displacement;
#[path = "alignment/doubt.rs"]
mod doubt;
#[path = "alignment/persistence.rs"]
mod persistence;
#[allow(dead_code, reason = "each test file uses a part of the sector")]
mod sector;
#[path = "alignment/sweep.rs"]
mod sweep;

use std::ops::Range;

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use sector::{ListFilter, Sector, Target};
use trackmesh_fusion::Registry;
use trackmesh_types::{Bias, Picture, Scope, Source, Track};

const HEADING_ERROR: Bias = Bias { heading_deg: 10.0, position_m: [0.0; 2], clock_s: 0.0 };
const POSITION_ERROR: Bias = Bias { heading_deg: 0.0, position_m: [3e3, -1e3], clock_s: 0.0 };
const BOTH_ERRORS: Bias = Bias { heading_deg: -70.0, ..POSITION_ERROR };

fn create_ships(seed: u64, count: usize) -> Vec<Target> {
    let mut rng = Pcg64::seed_from_u64(seed);
    let mut draw_vector = |limit: f64| [(); 2].map(|()| rng.random_range(-limit..limit));
    (0..count).map(|_| Target::new(draw_vector(10e3), draw_vector(6.0))).collect()
}

fn create_grid([columns, rows]: [u32; 2], corner_m: [f64; 2], step_m: [f64; 2]) -> Vec<Target> {
    let create_target = |index: u32| {
        let [column, row] = [index % columns, index / columns].map(f64::from);
        let offset_m = [column * step_m[0] - row * step_m[1], column * step_m[1] + row * step_m[0]];
        Target::new([0, 1].map(|axis| corner_m[axis] + offset_m[axis]), [0.0; 2])
    };
    (0..columns * rows).map(create_target).collect()
}

/// A feed starts new sources for tracks that jump by kilometres.
fn offset_numbers(offset: u16) -> ListFilter {
    Box::new(move |list| list.tracks.iter_mut().for_each(|track| track.number += offset))
}

/// Undoes `offset_numbers`.
fn remove_offset(source: Source) -> Source {
    Source { number: source.number % 1000, ..source }
}

/// A new boot reports no track before its first reply.
fn restart_first_radar(sector: &mut Sector) {
    let radar = &mut sector.radars[0];
    radar.reboot();
    radar.is_silent = false;
    radar.filter = Box::new(|list| list.tracks.clear());
    sector.run_cycle();
    sector.radars[0].filter = Box::new(|_| {});
}

fn hide_targets(sector: &mut Sector, radars: Range<usize>, targets: Range<usize>) {
    sector.radars[radars].iter_mut().for_each(|radar| radar.hidden_targets.extend(targets.clone()));
}

fn list_alarms(sector: &Sector) -> Vec<bool> {
    sector.registry.list_radar_statuses(sector.cycle).iter().map(|s| s.contradicted).collect()
}

#[track_caller]
fn run_without_correction(sector: &mut Sector, cycle_count: usize) -> Picture {
    for _ in 0..cycle_count {
        sector.run_cycle();
        let corrections: Vec<_> = sector.radars.iter().map(|radar| radar.alignment).collect();
        assert!(corrections.iter().all(Option::is_none), "false correction: {corrections:?}");
    }
    sector.run_cycle()
}

#[track_caller]
fn assert_only_first_radar_corrected(sector: &Sector) {
    let (error, correction) = (sector.radars[0].true_bias, sector.radars[0].alignment);
    let is_accurate = correction.is_some_and(|correction| {
        (correction.heading_deg - error.heading_deg).abs() < 1.0
            && (0..2).all(|axis| (correction.offset_m[axis] - error.position_m[axis]).abs() < 150.0)
    });
    assert!(is_accurate, "{} targets: {correction:?} for {error:?}", sector.targets.len());
    assert!(sector.radars[1..].iter().all(|radar| radar.alignment.is_none()));
}

/// Returns the share of the fresh tracks that are over 3 `accuracy_m` from their targets.
fn compute_false_share(sector: &Sector, picture: &Picture) -> f64 {
    let tracks = picture.tracks.iter().filter(|track| !track.is_stale());
    let outliers = tracks.clone().filter(|&track| {
        let source = remove_offset(track.sources[0]);
        let error_m = sector.compute_error_m(&Track { sources: [source].into(), ..track.clone() });
        error_m > 3.0 * f64::from(track.accuracy_m)
    });
    outliers.count() as f64 / tracks.count() as f64
}

/// Asserts that no radar is corrected, that `accuracy_m` holds, and that `expected_alarms` are raised.
#[track_caller]
fn assert_stated_doubt(
    sector: &mut Sector,
    cycle_count: usize,
    expected_alarms: &[bool],
) -> Picture {
    let picture = run_without_correction(sector, cycle_count);
    assert_eq!(
        compute_false_share(sector, &picture),
        0.0,
        "share of the tracks beyond 3 accuracy_m"
    );
    assert_eq!(list_alarms(sector), expected_alarms);
    let listed = Vec::from_iter(
        picture
            .tracks
            .iter()
            .filter(|it| !it.is_stale())
            .flat_map(|track| track.sources.iter())
            .filter_map(|&source| sector.target_by_source.get(&remove_offset(source)).copied()),
    );
    let is_held = |index: &usize| {
        sector.radars.iter().any(|it| !it.is_silent && !it.hidden_targets.contains(index))
    };
    assert!((0..sector.targets.len()).filter(is_held).all(|index| listed.contains(&index)));
    picture
}

/// Returns a sector whose first radar has been corrected for `error`, and no longer shares a target.
fn create_corrected_sector(error: Bias) -> Sector {
    let mut sector = Sector::new(1, 3, create_ships(1, 16));
    sector.radars[0].true_bias = error;
    sector.run_cycles(15);
    hide_targets(&mut sector, 1..3, 0..16);
    sector.run_cycles(30);
    assert_only_first_radar_corrected(&sector);
    sector
}

#[test]
fn a_misaligned_radar_is_corrected_from_4_targets_and_in_dense_traffic() {
    for (count, seed_count) in [(4, 5), (30, 5), (300, 2), (1500, 1)] {
        for error in [HEADING_ERROR, POSITION_ERROR, BOTH_ERRORS] {
            for seed in 0..seed_count {
                let mut sector = Sector::new(seed, 3, create_ships(seed, count));
                sector.radars[0].true_bias = error;
                sector.run_cycles(8);
                assert_only_first_radar_corrected(&sector);
                let track_count = sector.run_cycles(8).tracks.len();
                assert!(track_count.abs_diff(count) <= count / 100, "{track_count} of {count}");
            }
        }
    }
}

#[test]
fn unrelated_tracks_give_no_correction_at_any_density() {
    for (count, seed_count) in [(8, 20), (16, 20), (100, 3), (1500, 1)] {
        for seed in 0..seed_count {
            let mut sector = Sector::new(seed, 3, create_ships(seed, count));
            hide_targets(&mut sector, 0..1, 0..count / 2);
            hide_targets(&mut sector, 1..3, count / 2..count);
            run_without_correction(&mut sector, 16);
        }
    }
}

#[test]
fn congruent_regular_patterns_stay_distinct() {
    for (radar_count, shape) in [(2, [5, 1]), (3, [5, 1]), (3, [12, 1]), (3, [2, 2]), (3, [6, 5])] {
        for (spacing_m, direction) in [(500.0, [0.6, -0.8]), (500.0, [0.0, 1.0]), (2e3, [0.0, 1.0])]
        {
            let mut targets = create_grid(shape, [-5e3, 2e3], [0.0, spacing_m]);
            let count = targets.len();
            targets.extend(create_grid(shape, [7.7e3, -3e3], direction.map(|v| v * spacing_m)));
            let mut sector = Sector::new(1, radar_count, targets);
            hide_targets(&mut sector, 0..1, 0..count);
            hide_targets(&mut sector, 1..radar_count, count..2 * count);
            let picture = run_without_correction(&mut sector, 20);
            sector.get_pure_ids(&picture);
            assert!(picture.radars.iter().all(|radar| radar.age_cycles == 0));
        }
    }
}

#[test]
fn a_regular_pattern_does_not_prevent_a_correction() {
    for (error, ship_count) in [(HEADING_ERROR, 0), (POSITION_ERROR, 8), (BOTH_ERRORS, 8)] {
        let mut targets = create_grid([4, 4], [3e3, -3e3], [0.0, 2500.0]);
        targets.extend(create_ships(1, ship_count));
        let mut sector = Sector::new(1, 3, targets);
        sector.radars[0].true_bias = error;
        sector.run_cycles(10);
        assert_only_first_radar_corrected(&sector);
    }
}

#[test]
fn of_two_radars_neither_is_moved() {
    for faulty_index in [0, 1] {
        let mut sector = Sector::new(1, 2, create_ships(1, 30));
        sector.radars[faulty_index].true_bias = POSITION_ERROR;
        let picture = assert_stated_doubt(&mut sector, 20, &[true, true]);
        assert!(picture.radars.iter().all(|radar| radar.age_cycles == 0));
    }
    for (error, healthy_cycles) in [(HEADING_ERROR, 0), (POSITION_ERROR, 10), (BOTH_ERRORS, 10)] {
        let mut sector = Sector::new(1, 2, create_ships(1, 30));
        (0..healthy_cycles).for_each(|_| _ = sector.run_cycle());
        (sector.radars[0].true_bias, sector.radars[0].filter) = (error, offset_numbers(1000));
        assert_stated_doubt(&mut sector, 15, &[true, true]);
    }
}

#[test]
fn a_formation_that_turns_during_an_outage_gives_no_correction() {
    for ship_count in [0, 3] {
        let mut targets = create_grid([4, 2], [-9e3, 0.0], [600.0, 0.0]);
        for target in &mut targets {
            (target.velocity_mps, target.altitude_m) = ([200.0, 0.0], Some(1000.0));
        }
        targets.extend(create_ships(1, 5 + ship_count));
        let mut sector = Sector::new(1, 2, targets);
        hide_targets(&mut sector, 1..2, 0..8 + ship_count);
        sector.run_cycles(10);
        hide_targets(&mut sector, 0..2, 8 + ship_count..13 + ship_count);
        sector.run_cycles(8);
        sector.radars[0].is_silent = true;
        for turn_deg in [15.0, 15.0, 15.0, 0.0, 0.0, 0.0] {
            sector.targets[..8].iter_mut().for_each(|target| target.turn_by(turn_deg));
            let pivot_m = sector.targets[0].position_m;
            for target in &mut sector.targets[..8] {
                let mut arm =
                    Target::new(pivot_m, [0, 1].map(|i| target.position_m[i] - pivot_m[i]));
                arm.turn_by(turn_deg);
                target.position_m = arm.predict_position(1.0);
            }
            sector.run_cycle();
        }
        sector.radars[0].is_silent = false;
        let picture = sector.run_cycles(2);
        assert!(picture.tracks.iter().all(|track| sector.compute_error_m(track) < 300.0));
        run_without_correction(&mut sector, 10);
    }
}

#[test]
fn tracks_that_stay_in_position_refute_the_jump_of_the_others() {
    let mut sector = Sector::new(1, 2, create_ships(1, 11));
    sector.run_cycles(10);
    hide_targets(&mut sector, 1..2, 0..11);
    sector.run_cycles(10);
    sector.targets[..8].iter_mut().for_each(|target| target.position_m[0] += 1500.0);
    run_without_correction(&mut sector, 10);
}

#[test]
fn a_correction_goes_after_a_repair_without_shared_targets() {
    for error in [HEADING_ERROR, POSITION_ERROR, BOTH_ERRORS] {
        for outage_cycles in [0, 3, 60] {
            let mut sector = create_corrected_sector(error);
            let picture = sector.run_cycle();
            let ids = sector.get_pure_ids(&picture);
            sector.radars[0].true_bias = Bias::default();
            if outage_cycles == 0 {
                sector.radars[0].filter = offset_numbers(1000);
            } else {
                sector.radars[0].is_silent = true;
                sector.run_cycles(outage_cycles);
                restart_first_radar(&mut sector);
            }
            sector.run_cycles(3);
            let picture = run_without_correction(&mut sector, 12);
            assert_eq!(picture.tracks.len(), 16);
            assert_eq!(list_alarms(&sector), [false; 3], "{error:?}, {outage_cycles}");
            assert!(outage_cycles != 3 || sector.get_pure_ids(&picture) == ids, "{error:?}");
        }
    }
}

#[test]
fn a_correction_outlasts_failovers_while_its_radar_restarts() {
    for error in [HEADING_ERROR, POSITION_ERROR] {
        let mut sector = create_corrected_sector(error);
        let fail_over = |sector: &mut Sector| {
            let picture = sector.run_cycles(2);
            sector.registry = Registry::new(Scope::Global, Some(&picture), 600);
        };
        sector.radars[0].is_silent = true;
        fail_over(&mut sector);
        fail_over(&mut sector);
        restart_first_radar(&mut sector);
        // The reply with the correction is lost.
        (sector.radars[0].alignment, sector.radars[0].is_silent) = (None, true);
        fail_over(&mut sector);
        sector.radars[0].is_silent = false;
        sector.run_cycles(40);
        assert_only_first_radar_corrected(&sector);
    }
}

#[test]
fn a_false_correction_goes_although_it_has_moved_the_radar_out_of_all_coverage() {
    let mut sector = Sector::new(1, 3, create_ships(1, 300));
    sector.radars[0].alignment =
        Some(trackmesh_types::Alignment { heading_deg: 40.0, offset_m: [130e3, 0.0] });
    sector.run_cycles(8);
    assert!(run_without_correction(&mut sector, 10).tracks.len() <= 303);
}

#[test]
fn a_position_beyond_any_correction_raises_an_alarm_while_it_lasts() {
    for (error_m, healthy_cycles) in [(500e3, 10), (5000e3, 10), (1200e3, 0)] {
        let mut sector = Sector::new(1, 3, create_ships(1, 30));
        (0..healthy_cycles).for_each(|_| _ = sector.run_cycle());
        for (error_m, offset) in [(error_m, 1000), (0.0, 2000)] {
            sector.radars[0].true_bias.position_m = [error_m, 0.0];
            sector.radars[0].filter = offset_numbers(offset);
            let picture = run_without_correction(&mut sector, 20);
            let is_watching = picture.radars[0].age_cycles == 0;
            // Without a jump, the data is that of a healthy radar far from the others.
            assert!(is_watching == (error_m == 0.0 || healthy_cycles == 0), "error_m={error_m}");
            assert_eq!(list_alarms(&sector), [error_m > 0.0, false, false], "error_m={error_m}");
        }
    }
}

#[test]
fn an_error_that_the_bias_solver_absorbs_raises_an_alarm_and_moves_no_other_radar() {
    let small_heading_error = Bias { heading_deg: 3.0, ..HEADING_ERROR };
    for error in [small_heading_error, Bias { position_m: [260.0, 0.0], ..POSITION_ERROR }] {
        let mut sector = Sector::new(1, 3, create_ships(1, 30));
        sector.radars[0].true_bias = error;
        let picture = sector.run_cycles(30);
        let errors_m = picture.tracks.iter().map(|track| sector.compute_error_m(track));
        let mean_error_m = errors_m.sum::<f64>() / 30.0;
        assert!(mean_error_m < 40.0, "{error:?}: mean_error_m={mean_error_m}");
        let statuses = sector.registry.list_radar_statuses(sector.cycle);
        let alarms: Vec<_> = statuses.iter().map(|status| status.misalignment.is_some()).collect();
        assert_eq!(alarms, [true, false, false], "{error:?}");
    }
}

/// Returns a sector whose first radar has agreed with the second, and no longer shares a target.
fn create_corroborated_sector(speed_mps: f64) -> Sector {
    let mut sector = Sector::new(1, 2, create_ships(1, 16));
    for cycle_index in 0..20 {
        if cycle_index == 10 {
            hide_targets(&mut sector, 1..2, 0..16);
        }
        sector.radars[0].position_m[0] += speed_mps;
        sector.run_cycle();
    }
    sector
}

#[test]
fn a_sudden_fault_without_shared_targets_widens_the_errors_also_if_its_sources_restart() {
    for error in [HEADING_ERROR, POSITION_ERROR, BOTH_ERRORS] {
        for restarts_sources in [false, true] {
            let mut sector = create_corroborated_sector(0.0);
            sector.radars[0].true_bias = error;
            if restarts_sources {
                hide_targets(&mut sector, 0..1, 0..16);
                sector.run_cycle();
                sector.radars[0].hidden_targets.clear();
            }
            assert_eq!(assert_stated_doubt(&mut sector, 15, &[true, false]).tracks.len(), 16);
        }
    }
}

#[test]
fn the_recovery_of_a_frozen_position_gives_no_correction() {
    let mut sector = create_corroborated_sector(15.0);
    for _ in 0..100 {
        sector.radars[0].position_m[0] += 15.0;
        sector.radars[0].true_bias.position_m[0] -= 15.0;
        sector.run_cycle();
    }
    sector.radars[0].true_bias = Bias::default();
    run_without_correction(&mut sector, 10);
    assert_eq!(list_alarms(&sector), [false, false]);
}

/// Without a shared target, the reset cannot be told from a sudden fault.
#[test]
fn the_reset_of_a_slowly_drifted_compass_gives_no_correction() {
    let mut sector = create_corroborated_sector(0.0);
    for _ in 0..2000 {
        sector.radars[0].true_bias.heading_deg += 0.005;
        sector.run_cycle();
    }
    sector.radars[0].true_bias = Bias::default();
    assert_stated_doubt(&mut sector, 10, &[true, false]);
}

#[test]
fn the_repair_of_an_error_that_the_bias_solver_has_forgotten_leaves_no_correction() {
    let mut sector = Sector::new(1, 3, create_ships(1, 30));
    sector.radars[0].true_bias.heading_deg = 3.0;
    run_without_correction(&mut sector, 30);
    hide_targets(&mut sector, 1..3, 0..30);
    sector.run_cycles(80);
    sector.radars[0].true_bias = Bias::default();
    sector.run_cycles(3);
    let picture = run_without_correction(&mut sector, 10);
    assert!(picture.tracks.iter().all(|track| sector.compute_error_m(track) < 250.0));
}

#[test]
#[should_panic(expected = "has a duplicate track")]
fn a_misaligned_radar_with_two_shared_targets_gives_no_duplicates() {
    let mut sector = Sector::new(1, 3, create_ships(1, 2));
    sector.radars[0].true_bias = BOTH_ERRORS;
    let picture = sector.run_cycles(30);
    sector.get_pure_ids(&picture);
}

/// Its sources move by less than a jump, so the heads go on fusing them.
#[test]
#[should_panic(expected = "tracks are beyond 3 accuracy_m")]
fn a_small_sudden_misalignment_displaces_no_shared_track() {
    let mut sector = Sector::new(1, 2, create_ships(1, 30));
    sector.run_cycles(20);
    sector.radars[0].true_bias.position_m = [220.0, 0.0];
    for _ in 0..10 {
        let picture = sector.run_cycle();
        let tracks = picture.tracks.iter().filter(|track| track.sources.len() > 1);
        let count =
            tracks.filter(|t| sector.compute_error_m(t) > 3.0 * f64::from(t.accuracy_m)).count();
        assert!(count == 0, "{count} tracks are beyond 3 accuracy_m");
    }
}
