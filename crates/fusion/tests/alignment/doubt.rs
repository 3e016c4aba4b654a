//! What no two references decide widens the errors, until other radars or an operator resolve it.

use trackmesh_types::{Alignment, TrackId};

use super::{attribution::create_group, persistence::run_failover, *};

fn compute_mean_accuracy_m(picture: &Picture) -> f64 {
    let sum_m: u32 = picture.tracks.iter().map(|track| track.accuracy_m).sum();
    f64::from(sum_m) / picture.tracks.len() as f64
}

#[track_caller]
fn assert_resolved(sector: &mut Sector) {
    let picture = sector.run_cycles(40);
    sector.get_pure_ids(&picture);
    assert_eq!(compute_false_share(sector, &picture), 0.0);
    assert!(compute_mean_accuracy_m(&picture) < 150.0, "{}", compute_mean_accuracy_m(&picture));
    assert!(!list_alarms(sector).contains(&true), "{:?}", list_alarms(sector));
}

fn declare_error(sector: &mut Sector, error: Bias) {
    let alignment = Alignment { heading_deg: error.heading_deg, offset_m: error.position_m };
    sector.radars[0].declared_alignment = Some(alignment);
    restart_first_radar(sector);
}

#[test]
fn a_doubt_outlasts_a_failover_and_a_restart_without_shared_targets() {
    let mut sector = create_corroborated_sector(0.0);
    sector.radars[0].true_bias = BOTH_ERRORS;
    let accuracy_m = compute_mean_accuracy_m(&assert_stated_doubt(&mut sector, 15, &[true, false]));
    run_failover(&mut sector, 600);
    let picture = assert_stated_doubt(&mut sector, 0, &[true, false]);
    assert!((compute_mean_accuracy_m(&picture) - accuracy_m).abs() < 50.0);
    restart_first_radar(&mut sector);
    assert_stated_doubt(&mut sector, 100, &[true, false]);
}

#[test]
fn a_second_reference_resolves_the_doubt_between_two_radars() {
    for error in [HEADING_ERROR, POSITION_ERROR] {
        let mut sector = Sector::new(1, 3, create_ships(1, 30));
        (sector.radars[0].true_bias, sector.radars[2].is_silent) = (error, true);
        assert_stated_doubt(&mut sector, 20, &[true, true]);
        sector.radars[2].is_silent = false;
        assert_resolved(&mut sector);
        assert_only_first_radar_corrected(&sector);
    }
}

#[test]
fn a_repair_or_a_declaration_resolves_the_doubt_between_two_radars() {
    for error in [HEADING_ERROR, POSITION_ERROR, BOTH_ERRORS] {
        for is_repaired in [false, true] {
            let mut sector = Sector::new(1, 2, create_ships(1, 30));
            sector.radars[0].true_bias = error;
            assert_stated_doubt(&mut sector, 20, &[true, true]);
            match is_repaired {
                true => sector.radars[0].true_bias = Bias::default(),
                false => declare_error(&mut sector, error),
            }
            assert_resolved(&mut sector);
        }
    }
}

#[test]
fn a_declaration_replaces_a_correction_and_its_removal_leaves_none() {
    let mut sector = create_corrected_sector(HEADING_ERROR);
    sector.radars[0].true_bias = POSITION_ERROR;
    declare_error(&mut sector, POSITION_ERROR);
    assert_resolved(&mut sector);
    run_failover(&mut sector, 600);
    (sector.radars[0].true_bias, sector.radars[0].declared_alignment) = Default::default();
    restart_first_radar(&mut sector);
    assert_resolved(&mut sector);
    assert_eq!(sector.radars[0].alignment, None);
}

#[test]
fn a_wrong_declaration_widens_the_errors_and_raises_an_alarm() {
    let mut sector = Sector::new(1, 3, create_ships(1, 30));
    declare_error(&mut sector, HEADING_ERROR);
    let picture = assert_stated_doubt(&mut sector, 30, &[true, false, false]);
    assert!(picture.radars.iter().all(|radar| radar.age_cycles == 0));
}

#[test]
fn two_references_that_share_no_target_correct_the_radar_between_them() {
    let groups = [-9e3, 9e3].map(|east_m| create_group(east_m as u64, 12, east_m, 4e3));
    let mut sector = Sector::new(1, 3, groups.concat());
    for (radar, (east_m, range_m)) in
        sector.radars.iter_mut().zip([(0.0, 20e3), (-12e3, 10e3), (12e3, 10e3)])
    {
        radar.position_m = [east_m, 0.0];
        radar.filter = Box::new(move |list| list.sensor_range_m = range_m);
    }
    hide_targets(&mut sector, 1..2, 12..24);
    hide_targets(&mut sector, 2..3, 0..12);
    sector.radars[0].true_bias = HEADING_ERROR;
    assert_resolved(&mut sector);
    assert_only_first_radar_corrected(&sector);
}

#[test]
fn a_restored_track_is_as_precise_as_without_the_doubt() {
    let mut sector = create_corroborated_sector(0.0);
    let accuracy_m = compute_mean_accuracy_m(&sector.run_cycle());
    sector.radars[0].true_bias = POSITION_ERROR;
    let picture = sector.run_cycles(15);
    let errors = trackmesh_fusion::FrameErrors::from_picture(&picture);
    assert!(picture.tracks.iter().all(|track| track.accuracy_m > 2000));
    let sum_m: u32 = picture.tracks.iter().map(|t| errors.compute_relative_accuracy_m(t)).sum();
    assert!(f64::from(sum_m) / 16.0 <= accuracy_m + 5.0, "sum_m={sum_m}, accuracy_m={accuracy_m}");
}

#[test]
fn a_bias_estimate_outlasts_a_reboot_after_a_long_outage() {
    let mut sector = Sector::new(1, 3, create_ships(1, 30));
    sector.radars[0].true_bias.heading_deg = 1.0;
    sector.run_cycles(30);
    let before = sector.radars[0].bias;
    sector.radars[0].is_silent = true;
    sector.run_cycles(100);
    restart_first_radar(&mut sector);
    let after = sector.radars[0].bias;
    assert!((after.mean.heading_deg - 1.0).abs() < 0.2, "{after:?}");
    assert!((1.5 * before.sigma.heading_deg..0.25).contains(&after.sigma.heading_deg), "{after:?}");
}

#[test]
fn the_duplicates_of_two_radars_that_contradict_each_other_are_linked() {
    for (error, faulty_index) in [(POSITION_ERROR, 0), (HEADING_ERROR, 1), (BOTH_ERRORS, 0)] {
        let mut sector = Sector::new(1, 2, create_ships(1, 30));
        sector.radars[faulty_index].true_bias = error;
        let picture = sector.run_cycles(20);
        let is_right = |(track, id): (&Track, &TrackId)| {
            sector.list_targets(track) == sector.list_targets(picture.find_track(*id).unwrap())
        };
        let links = picture.tracks.iter().flat_map(|it| it.possibly.iter().map(move |id| (it, id)));
        let (right, wrong): (Vec<_>, Vec<_>) = links.partition(|&link| is_right(link));
        let counts = [right.len(), wrong.len(), picture.tracks.len() - 30];
        // Displaced tracks also get ordinary hints at the targets that they fall on.
        assert!(
            counts[0] >= counts[2] * 9 / 10 && counts[1] <= counts[0] / 10 && counts[2] > 20,
            "{error:?}: {counts:?}"
        );
    }
}

/// The error moves no track out of its gate, so the bias solver divides it between both radars.
#[test]
fn of_two_radars_with_near_targets_neither_is_called_misaligned_and_each_states_the_whole_error() {
    for faulty_index in [0, 1] {
        let mut sector = Sector::new(1, 2, create_group(1, 40, 0.0, 1200.0));
        (sector.radars[0].position_m, sector.radars[1].position_m) = ([-250.0, 0.0], [250.0, 0.0]);
        sector.radars[faulty_index].true_bias = HEADING_ERROR;
        sector.run_cycles(40);
        let statuses = sector.registry.list_radar_statuses(sector.cycle);
        assert!(
            statuses.iter().all(|it| it.contradicted && it.misalignment.is_none()),
            "{statuses:?}"
        );
        let error = statuses[faulty_index].suspected_misalignment.unwrap();
        let offset_m = error.offset_m[0].hypot(error.offset_m[1]);
        assert!((error.heading_deg - 10.0).abs() < 1.0 && offset_m < 30.0, "{error:?}");
    }
}
