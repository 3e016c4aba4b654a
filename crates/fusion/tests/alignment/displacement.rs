//! A jump of a radar's position lasts until evidence ends it, wherever the radar then travels.

use super::{
    persistence::{isolate_without_root_state, run_failover},
    *,
};

/// Displaces the first radar, whose feed then starts new sources.
fn set_position_error(sector: &mut Sector, position_m: [f32; 2], number_offset: u16) {
    sector.radars[0].true_bias.position_m = position_m;
    sector.radars[0].filter = offset_numbers(number_offset);
}

#[track_caller]
fn assert_displaced(sector: &mut Sector, cycle_count: usize) {
    let picture = assert_stated_doubt(sector, cycle_count, &[true, false]);
    assert!(picture.radars[0].age_cycles > 0, "the radar is shown as watching");
}

#[test]
fn a_second_jump_sideways_is_no_return() {
    let mut sector = create_corroborated_sector(0.0);
    set_position_error(&mut sector, [32e3, 0.0], 1000);
    assert_displaced(&mut sector, 120);
    set_position_error(&mut sector, [32e3, 5e3], 2000);
    assert_displaced(&mut sector, 20);
    set_position_error(&mut sector, [0.0; 2], 3000);
    assert_stated_doubt(&mut sector, 20, &[false, false]);
}

#[test]
fn a_displacement_outlasts_a_cut_of_over_the_stale_limit() {
    for has_failover in [false, true] {
        let mut sector = create_corroborated_sector(0.0);
        run_failover(&mut sector, 20);
        sector.radars[1].hidden_targets.clear();
        sector.run_cycles(15);
        hide_targets(&mut sector, 1..2, 0..16);
        set_position_error(&mut sector, [100e3, 0.0], 1000);
        assert_displaced(&mut sector, 20);
        sector.radars[0].is_silent = true;
        sector.run_cycles(50);
        if has_failover {
            run_failover(&mut sector, 20);
        }
        sector.radars[0].is_silent = false;
        assert_displaced(&mut sector, 20);
    }
}

#[test]
fn the_distance_that_a_displaced_radar_travels_is_no_error() {
    let mut sector = create_corroborated_sector(100.0);
    set_position_error(&mut sector, [0.0, 3e3], 1000);
    let mut travel = |cycle_count| {
        let run_step = |_| {
            sector.radars[0].position_m[0] -= 100.0;
            sector.run_cycle()
        };
        (0..cycle_count).map(run_step).last().unwrap()
    };
    let picture = travel(350);
    assert_eq!(picture.radars[0].age_cycles, 0);
    assert!(picture.tracks.iter().all(|track| track.accuracy_m < 3000), "{:?}", picture.tracks[0]);
    assert_eq!(compute_false_share(&sector, &picture), 0.0);
}

#[test]
fn shared_targets_end_a_displacement_whose_length_is_wrong() {
    let mut sector = Sector::new(1, 3, create_ships(1, 30));
    sector.run_cycles(15);
    set_position_error(&mut sector, [200e3, 0.0], 1000);
    sector.run_cycles(20);
    // Its false position moves 40 km too slowly for a jump, which counts as travel.
    for _ in 0..200 {
        sector.radars[0].true_bias.position_m[0] += 200.0;
        sector.run_cycle();
    }
    set_position_error(&mut sector, [0.0; 2], 2000);
    let picture = assert_stated_doubt(&mut sector, 30, &[false; 3]);
    assert_eq!(picture.radars[0].age_cycles, 0);
}

#[test]
fn a_displaced_radar_brings_its_displacement_into_a_partition() {
    for has_reboot in [false, true] {
        let mut sector = create_corroborated_sector(0.0);
        set_position_error(&mut sector, [32e3, 0.0], 1000);
        assert_displaced(&mut sector, 20);
        isolate_without_root_state(&mut sector);
        if has_reboot {
            sector.radars[0].reboot();
        }
        assert_displaced(&mut sector, 20);
        set_position_error(&mut sector, [0.0; 2], 2000);
        assert_stated_doubt(&mut sector, 20, &[false, false]);
    }
}

#[test]
fn a_jump_in_a_long_partition_is_known_after_healing() {
    let mut sector = create_corroborated_sector(0.0);
    let saved = sector.run_cycle();
    let root = trackmesh_types::NodeId(0);
    sector.registry =
        Registry::new(Scope::Partial { root, since: sector.cycle }, Some(&saved), 600);
    sector.radars[1].hidden_targets.clear();
    sector.run_cycles(35);
    hide_targets(&mut sector, 1..2, 0..16);
    set_position_error(&mut sector, [32e3, 0.0], 1000);
    assert_displaced(&mut sector, 120);
    sector.registry = Registry::new(Scope::Global, Some(&saved), 600);
    assert_displaced(&mut sector, 20);
}

#[test]
fn the_own_picture_of_a_displaced_radar_states_the_displacement() {
    let mut sector = create_corroborated_sector(0.0);
    set_position_error(&mut sector, [32e3, 0.0], 1000);
    let mut picture = sector.run_cycles(20);
    picture.tracks.iter_mut().for_each(|track| track.accuracy_m = 26);
    let errors = sector.radars[0].known_errors.unwrap();
    errors.widen_accuracies(&mut picture, errors.boot);
    assert!(picture.tracks.iter().all(|track| track.accuracy_m > 20_000), "{errors:?}");
}
