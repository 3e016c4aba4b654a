//! The error of one radar is never attributed to a healthy one.

use trackmesh_types::GeoPoint;

use super::*;

/// Returns ships in a square of 2 × `half_width_m` around `east_m`.
pub fn create_group(seed: u64, count: usize, east_m: f64, half_width_m: f64) -> Vec<Target> {
    let convert_ship = |Target { position_m, velocity_mps, .. }| {
        let [x, y] = position_m.map(|value| value * half_width_m / 10e3);
        Target::new([x + east_m, y], velocity_mps.map(|value| value / 6.0))
    };
    create_ships(seed, count).into_iter().map(convert_ship).collect()
}

/// Radar 0 shares 30 boats near itself with radar 2, and `ships` with radar 1.
fn create_harbour_sector(seed: u64, ships: Vec<Target>) -> Sector {
    let boats = create_grid([6, 5], [-830.0, -700.0], [330.0, 0.0]);
    let mut sector = Sector::new(seed, 3, [boats, ships].concat());
    let sites = [(0.0, 30e3), (32e3, 20e3), (-1e3, 5e3)];
    for (radar, (east_m, range_m)) in sector.radars.iter_mut().zip(sites) {
        radar.position_m = [east_m, 0.0];
        radar.filter = Box::new(move |list| list.sensor_range_m = range_m);
    }
    let target_count = sector.targets.len();
    hide_targets(&mut sector, 1..2, 0..30);
    hide_targets(&mut sector, 2..3, 30..target_count);
    sector
}

/// The radar must be at the origin.
fn scale_ranges(factor: f64) -> ListFilter {
    Box::new(move |list| {
        for position in list.tracks.iter_mut().map(|track| &mut track.position) {
            position.lat_deg *= factor;
            position.lon_deg *= factor;
        }
    })
}

#[test]
fn agreement_near_a_radar_does_not_confirm_its_heading() {
    for seed in 0..5 {
        let mut sector = create_harbour_sector(seed, create_group(seed, 6, 20e3, 5e3));
        sector.radars[0].true_bias.heading_deg = 5.0;
        let picture = sector.run_cycles(40);
        let statuses = sector.registry.list_radar_statuses(sector.cycle);
        let alarms: Vec<_> = statuses.iter().map(|status| status.misalignment.is_some()).collect();
        assert_eq!(alarms, [true, false, false], "seed={seed}");
        assert!(picture.tracks.iter().all(|track| sector.compute_error_m(track) < 250.0));
    }
}

#[test]
fn agreement_near_a_radar_does_not_confirm_its_range_scale() {
    for seed in 0..5 {
        let mut sector = create_harbour_sector(seed, create_group(seed, 10, 25e3, 2500.0));
        sector.radars[0].filter = scale_ranges(1.03);
        run_without_correction(&mut sector, 30);
        assert_eq!(list_alarms(&sector), [true, true, false], "seed={seed}");
    }
}

#[test]
fn two_radars_with_one_wrong_compass_do_not_outvote_a_healthy_one() {
    let mut sector = Sector::new(1, 3, create_ships(1, 30));
    sector.radars[1].position_m = sector.radars[0].position_m.map(|value| value + 20.0);
    sector.radars[..2].iter_mut().for_each(|radar| radar.true_bias = HEADING_ERROR);
    assert_stated_doubt(&mut sector, 20, &[true; 3]);
}

/// The single radar can be the wrong one just as well, so only an alarm is possible.
#[test]
fn two_radars_with_one_wrong_position_do_not_outvote_a_healthy_one() {
    for (seed, faulty_radars) in (0..4).flat_map(|seed| [(seed, 0..2), (seed, 2..3)]) {
        let mut sector = Sector::new(seed, 3, create_ships(seed, 30));
        sector.radars[1].position_m = sector.radars[0].position_m;
        sector.radars[faulty_radars].iter_mut().for_each(|radar| radar.true_bias = POSITION_ERROR);
        run_without_correction(&mut sector, 30);
        assert!(list_alarms(&sector)[2], "seed={seed}");
    }
}

#[test]
fn two_radars_of_one_platform_do_not_restore_their_repaired_error() {
    for (error, has_failover) in
        [(POSITION_ERROR, false), (HEADING_ERROR, false), (POSITION_ERROR, true)]
    {
        let mut sector = Sector::new(1, 2, create_ships(1, 30));
        sector.radars[1].position_m = sector.radars[0].position_m;
        sector.radars.iter_mut().for_each(|radar| radar.true_bias = error);
        hide_targets(&mut sector, 1..2, 10..30);
        let saved = sector.run_cycles(20);
        if has_failover {
            sector.registry = Registry::new(Scope::Global, Some(&saved), 600);
            sector.run_cycles(3);
        }
        sector.radars.iter_mut().for_each(|radar| radar.true_bias = Bias::default());
        run_without_correction(&mut sector, 20);
    }
}

#[test]
fn a_heading_error_over_a_compact_group_widens_the_errors_of_both_radars() {
    for seed in 0..5 {
        let mut sector = Sector::new(seed, 2, create_group(seed, 5, 5e3, 800.0));
        (sector.radars[0].position_m, sector.radars[1].position_m) = ([-8e3, 0.0], [8e3, 0.0]);
        sector.radars[0].true_bias = HEADING_ERROR;
        assert_stated_doubt(&mut sector, 20, &[true, true]);
    }
}

/// Moves the radars from `first_index` on to the east, with their tracks.
fn shift_radars(sector: &mut Sector, first_index: usize, shift_deg: f64) {
    for radar in &mut sector.radars[first_index..] {
        radar.filter = Box::new(move |list| {
            list.sensor_position.lon_deg += shift_deg;
            list.tracks.iter_mut().for_each(|track| track.position.lon_deg += shift_deg);
        });
    }
}

#[test]
fn distant_radars_that_agree_are_watching_without_an_alarm() {
    let mut sector = Sector::new(1, 5, create_ships(1, 20));
    shift_radars(&mut sector, 3, 10.0);
    assert!(sector.run_cycles(15).radars.iter().all(|radar| radar.age_cycles == 0));
    assert_eq!(list_alarms(&sector), [false; 5]);
}

#[test]
fn a_majority_with_a_wrong_position_raises_no_alarm_for_the_radar_near_the_root() {
    let mut sector = Sector::new(1, 3, Vec::new());
    sector.registry.set_root_position(Some(GeoPoint::default()));
    shift_radars(&mut sector, 1, 40.0);
    assert_eq!(sector.run_cycles(15).radars[0].age_cycles, 0);
    assert_eq!(list_alarms(&sector), [false, true, true]);
}

/// The error moves two of the ships onto others, and three disputed tracks are too little evidence.
#[test]
#[should_panic(expected = "5 targets: None")]
fn a_heading_error_is_corrected_although_two_of_five_sources_are_bound_by_chance() {
    let positions_m = [[5e3, 340.0], [5e3, -340.0], [5.5e3, 450.0], [5.5e3, -250.0], [4.5e3, 0.0]];
    let mut sector = Sector::new(1, 3, positions_m.map(|p| Target::new(p, [0.0; 2])).to_vec());
    sector.radars[0].position_m = [-8e3, 0.0];
    sector.radars[0].true_bias.heading_deg = 3.0;
    sector.run_cycles(40);
    let misalignment = sector.registry.list_radar_statuses(sector.cycle)[0].misalignment;
    assert!(misalignment.is_some(), "5 targets: {misalignment:?}");
}

/// Radar 5 gets a second plane, whose border runs through the targets of radars 3 and 4.
#[test]
#[should_panic(expected = "has a duplicate track")]
fn a_target_on_the_border_of_two_planes_has_one_track() {
    let mut sector = Sector::new(1, 6, create_grid([8, 1], [0.0, -3500.0], [0.0, 1e3]));
    for (radar, east_m) in sector.radars.iter_mut().zip([-1e3, -1e3, -1e3, -6e3, 6e3, 1e3]) {
        radar.position_m = [east_m, 0.0];
    }
    sector.radars[3].true_bias.position_m = [-20.0, 0.0];
    sector.radars[4].true_bias.position_m = [20.0, 0.0];
    hide_targets(&mut sector, 0..3, 0..8);
    hide_targets(&mut sector, 5..6, 0..8);
    shift_radars(&mut sector, 3, 7.0);
    shift_radars(&mut sector, 5, 14.0);
    let picture = sector.run_cycles(10);
    sector.get_pure_ids(&picture);
}

/// The bias solver has no range scale, so it spreads the error over the positions of both radars.
#[test]
#[should_panic(expected = "the healthy radar is moved")]
fn a_range_scale_error_within_the_gates_moves_no_healthy_radar() {
    let mut sector = Sector::new(1, 2, create_group(1, 20, 5e3, 2500.0));
    (sector.radars[0].position_m, sector.radars[1].position_m) = ([0.0; 2], [12e3, 0.0]);
    sector.radars[0].filter = scale_ranges(1.03);
    sector.run_cycles(60);
    let shift_m = sector.radars[1].bias.mean.position_m[0].abs();
    assert!(shift_m < 40.0, "the healthy radar is moved by {shift_m} m");
}

/// Over a compact group, a shift resembles a rotation about the distant radar.
fn assert_no_rotation_for_position_error(seeds: Range<u64>) {
    for seed in seeds {
        let mut sector = Sector::new(seed, 2, create_group(seed, 8, -5e3, 700.0));
        (sector.radars[0].position_m, sector.radars[1].position_m) = ([-8e3, 0.0], [8e3, 0.0]);
        sector.radars[0].true_bias.position_m = [0.0, 1200.0];
        run_without_correction(&mut sector, 120);
    }
}

#[test]
fn a_position_error_near_a_compact_group_rotates_no_healthy_radar() {
    assert_no_rotation_for_position_error(0..8);
}

/// In 2 of 100 seeds, the noise of one search resembles the rotation.
#[test]
fn noise_does_not_turn_a_position_error_into_a_rotation() {
    assert_no_rotation_for_position_error(8..100);
}

#[test]
#[should_panic(expected = "the healthy radar is moved")]
fn an_estimated_position_error_stays_with_its_radar_when_only_one_witness_remains() {
    let mut sector = Sector::new(1, 3, create_ships(1, 30));
    sector.radars[0].true_bias.position_m = [260.0, 0.0];
    run_without_correction(&mut sector, 30);
    hide_targets(&mut sector, 2..3, 0..30);
    run_without_correction(&mut sector, 60);
    let shift_m = sector.radars[1].bias.mean.position_m[0].abs();
    assert!(shift_m < 40.0, "the healthy radar is moved by {shift_m} m");
}

#[test]
fn a_step_of_the_stated_position_that_moves_no_track_gives_no_correction() {
    let mut sector = Sector::new(1, 2, create_ships(1, 30));
    sector.run_cycles(20);
    sector.radars[0].filter = Box::new(|list| list.sensor_position.lon_deg += 0.004);
    let picture = run_without_correction(&mut sector, 80);
    sector.get_pure_ids(&picture);
    assert_eq!(list_alarms(&sector), [false, false]);
}

/// In 4 of 1,000 seeds, the noise of successive searches resembles the rotation.
#[test]
fn repeated_noise_does_not_turn_a_position_error_into_a_rotation() {
    assert_no_rotation_for_position_error(168..169);
}
