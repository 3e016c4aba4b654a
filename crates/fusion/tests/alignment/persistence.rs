//! A correction and its alarm last exactly as long as the fault.

use super::*;

pub fn run_failover(sector: &mut Sector, stale_limit_cycles: u64) {
    let picture = sector.run_cycle();
    sector.registry = Registry::new(Scope::Global, Some(&picture), stale_limit_cycles);
    sector.solver = Default::default();
}

#[track_caller]
fn assert_accurate_tracks(sector: &mut Sector, expects_alarm: bool) {
    let picture = sector.run_cycles(30);
    let tracks = picture.tracks.iter().filter(|track| !track.is_stale());
    let mean_error_m = tracks.clone().map(|track| sector.compute_error_m(track)).sum::<f64>()
        / tracks.count() as f64;
    assert!(mean_error_m < 100.0, "mean_error_m={mean_error_m}");
    let misalignment = sector.registry.list_radar_statuses(sector.cycle)[0].misalignment;
    assert_eq!(misalignment.is_some(), expects_alarm, "{misalignment:?}");
}

/// Returns a sector whose first radar has a position error in its bias estimate, and shares no target.
fn create_biased_sector() -> Sector {
    let mut sector = Sector::new(1, 3, create_ships(1, 30));
    sector.radars[0].true_bias.position_m = [260.0, 0.0];
    run_without_correction(&mut sector, 30);
    hide_targets(&mut sector, 1..3, 0..30);
    sector.run_cycles(10);
    run_failover(&mut sector, 600);
    assert_accurate_tracks(&mut sector, true);
    sector
}

#[test]
fn a_short_fault_without_shared_targets_leaves_no_correction() {
    for fault_cycles in 2..10 {
        for restarts_at_fault in [false, true] {
            let mut sector = create_corroborated_sector(0.0);
            for (heading_deg, restarts_sources) in [(20.0, restarts_at_fault), (0.0, true)] {
                sector.radars[0].true_bias.heading_deg = heading_deg;
                if restarts_sources {
                    hide_targets(&mut sector, 0..1, 0..16);
                    sector.run_cycle();
                    sector.radars[0].hidden_targets.clear();
                }
                sector.run_cycles(fault_cycles);
            }
            assert_accurate_tracks(&mut sector, false);
        }
    }
}

#[test]
fn the_alarm_of_a_position_jump_outlasts_a_failover() {
    let mut sector = Sector::new(1, 3, create_ships(1, 30));
    sector.run_cycles(10);
    for (error_m, offset) in [(200e3, 1000), (0.0, 2000)] {
        sector.radars[0].true_bias.position_m = [error_m, 0.0];
        sector.radars[0].filter = offset_numbers(offset);
        sector.run_cycles(20);
        run_failover(&mut sector, 600);
        assert_eq!(sector.run_cycles(20).radars[0].age_cycles > 0, error_m > 0.0);
        assert_eq!(list_alarms(&sector), [error_m > 0.0, false, false]);
    }
}

#[test]
fn a_position_jump_during_a_failover_widens_the_errors() {
    let mut sector = Sector::new(1, 2, create_ships(1, 30));
    sector.run_cycles(10);
    run_failover(&mut sector, 600);
    (sector.radars[0].true_bias, sector.radars[0].filter) = (POSITION_ERROR, offset_numbers(1000));
    assert_stated_doubt(&mut sector, 15, &[true, true]);
}

#[test]
fn an_error_in_the_bias_estimate_outlasts_a_failover_and_a_restart_unless_it_is_repaired() {
    for is_repaired in [false, true] {
        let mut sector = create_biased_sector();
        if is_repaired {
            sector.radars[0].true_bias = Bias::default();
        }
        restart_first_radar(&mut sector);
        assert_accurate_tracks(&mut sector, !is_repaired);
    }
}

#[test]
fn an_error_in_the_bias_estimate_goes_with_a_repair_after_a_failover() {
    let mut sector = create_biased_sector();
    sector.radars[0].true_bias = Bias::default();
    assert_accurate_tracks(&mut sector, false);
}

#[test]
fn a_correction_outlasts_an_outage_beyond_the_stale_limit() {
    let mut sector = create_corrected_sector(HEADING_ERROR);
    sector.radars[0].is_silent = true;
    for _ in 0..2 {
        run_failover(&mut sector, 30);
        assert_eq!(sector.run_cycles(60).radars.len(), 2);
    }
    restart_first_radar(&mut sector);
    assert_accurate_tracks(&mut sector, true);
}

/// A fault can begin unnoticed while a radar has no tracks, so a later jump could be its repair.
#[test]
fn a_sudden_fault_widens_the_errors_after_a_period_without_tracks() {
    let mut sector = create_corroborated_sector(0.0);
    hide_targets(&mut sector, 0..1, 0..16);
    sector.run_cycles(30);
    sector.radars[0].hidden_targets.clear();
    sector.run_cycles(20);
    sector.radars[0].true_bias = HEADING_ERROR;
    assert_stated_doubt(&mut sector, 15, &[true, false]);
}

/// A repaired radar and one that returns with its error give the same data.
#[test]
fn a_correction_is_in_doubt_after_an_outage_in_which_all_targets_change() {
    for true_bias in [Bias::default(), HEADING_ERROR] {
        let mut sector = create_corrected_sector(HEADING_ERROR);
        sector.radars[0].is_silent = true;
        sector.run_cycles(700);
        (sector.targets, sector.radars[0].true_bias) = (create_ships(2, 16), true_bias);
        restart_first_radar(&mut sector);
        let picture = sector.run_cycles(30);
        assert_eq!(compute_false_share(&sector, &picture), 0.0, "{true_bias:?}");
        assert!(list_alarms(&sector)[0]);
        sector.radars.iter_mut().for_each(|radar| radar.hidden_targets.clear());
        assert_accurate_tracks(&mut sector, true_bias == HEADING_ERROR);
        assert_eq!(list_alarms(&sector), [false; 3]);
    }
}

#[test]
fn a_correction_goes_after_the_repair_of_a_fault_that_changed_during_a_restart() {
    let mut sector = create_corrected_sector(HEADING_ERROR);
    sector.radars[0].true_bias = BOTH_ERRORS;
    restart_first_radar(&mut sector);
    sector.run_cycles(40);
    sector.radars[0].true_bias = Bias::default();
    assert_accurate_tracks(&mut sector, false);
}

#[test]
fn a_correction_goes_after_a_repair_during_an_outage_beyond_the_stale_limit() {
    for is_repaired in [false, true] {
        let mut sector = create_corrected_sector(HEADING_ERROR);
        run_failover(&mut sector, 30);
        sector.run_cycles(20);
        sector.radars[0].is_silent = true;
        assert!(sector.run_cycles(45).tracks.is_empty());
        if is_repaired {
            sector.radars[0].true_bias = Bias::default();
        }
        restart_first_radar(&mut sector);
        assert_accurate_tracks(&mut sector, !is_repaired);
    }
}

#[test]
fn a_repair_removes_the_alarm_of_an_error_that_the_solver_still_estimates() {
    let mut sector = Sector::new(1, 3, create_ships(1, 30));
    sector.radars[0].true_bias.position_m = [260.0, 0.0];
    run_without_correction(&mut sector, 30);
    hide_targets(&mut sector, 1..3, 0..30);
    for outage_cycles in [5, 700] {
        sector.radars[0].is_silent = true;
        sector.run_cycles(outage_cycles);
        sector.radars[0].true_bias = Bias::default();
        restart_first_radar(&mut sector);
        assert_accurate_tracks(&mut sector, false);
    }
}

/// No track from before the restart is left, so the repair may be another fault.
#[test]
fn a_correction_is_in_doubt_after_the_late_repair_of_a_changed_fault() {
    let mut sector = create_corrected_sector(HEADING_ERROR);
    sector.radars[0].true_bias = BOTH_ERRORS;
    restart_first_radar(&mut sector);
    sector.run_cycles(700);
    sector.radars[0].true_bias = Bias::default();
    let picture = sector.run_cycles(30);
    assert_eq!(compute_false_share(&sector, &picture), 0.0);
    assert!(list_alarms(&sector)[0]);
}

#[test]
fn a_partition_from_an_old_picture_reapplies_no_removed_correction() {
    let mut sector = Sector::new(1, 3, create_ships(1, 16));
    sector.radars[0].true_bias = HEADING_ERROR;
    let old_picture = sector.run_cycles(20);
    assert_only_first_radar_corrected(&sector);
    sector.radars[0].true_bias = Bias::default();
    restart_first_radar(&mut sector);
    assert_accurate_tracks(&mut sector, false);
    isolate_first_radar(&mut sector, &old_picture);
    run_without_correction(&mut sector, 10);
    assert_accurate_tracks(&mut sector, false);
    assert!(!list_alarms(&sector)[0]);
}

#[test]
fn a_partition_from_an_old_picture_corrects_a_radar_that_restarts_in_it() {
    let mut sector = Sector::new(1, 3, create_ships(1, 16));
    sector.radars[0].true_bias = HEADING_ERROR;
    let old_picture = sector.run_cycles(20);
    sector.run_cycles(30);
    isolate_first_radar(&mut sector, &old_picture);
    restart_first_radar(&mut sector);
    assert_accurate_tracks(&mut sector, true);
}

fn isolate_first_radar(sector: &mut Sector, base: &trackmesh_types::Picture) {
    sector.radars[1..].iter_mut().for_each(|radar| radar.is_silent = true);
    let scope = Scope::Partial { root: trackmesh_types::NodeId(0), since: sector.cycle };
    sector.registry = Registry::new(scope, Some(base), 600);
    sector.solver = Default::default();
}

/// Returns `picture` as a radar gets it for its clients.
fn remove_private_state(picture: trackmesh_types::Picture) -> trackmesh_types::Picture {
    let (control_state, root_state) = Default::default();
    trackmesh_types::Picture { control_state, root_state, ..picture }
}

/// Starts a partition of the first radar, from a picture without the state of the root merge.
pub fn isolate_without_root_state(sector: &mut Sector) {
    let base = remove_private_state(sector.run_cycle());
    isolate_first_radar(sector, &base);
}

#[test]
fn a_radar_that_restarts_as_it_is_cut_off_brings_its_correction_and_its_bias() {
    for true_bias in [HEADING_ERROR, Bias { heading_deg: 2.0, ..Bias::default() }] {
        let mut sector = Sector::new(1, 3, create_ships(1, 30));
        sector.radars[0].true_bias = true_bias;
        sector.run_cycles(50);
        isolate_without_root_state(&mut sector);
        restart_first_radar(&mut sector);
        assert_accurate_tracks(&mut sector, true_bias == HEADING_ERROR);
    }
}

#[test]
fn a_repaired_radar_that_restarts_in_a_partition_from_an_old_picture_gets_no_correction() {
    let mut sector = Sector::new(1, 3, create_ships(1, 16));
    sector.radars[0].true_bias = HEADING_ERROR;
    let old_picture = sector.run_cycles(20);
    sector.radars[0].true_bias = Bias::default();
    restart_first_radar(&mut sector);
    assert_accurate_tracks(&mut sector, false);
    // The tracks of `old_picture` would show the repair.
    isolate_first_radar(
        &mut sector,
        &trackmesh_types::Picture { tracks: Vec::new(), ..old_picture },
    );
    restart_first_radar(&mut sector);
    assert_accurate_tracks(&mut sector, false);
}

/// Returns a sector whose first radar has a heading error of 2° in its bias estimate.
fn create_biased_heading_sector() -> Sector {
    let mut sector = Sector::new(1, 3, create_ships(1, 30));
    sector.radars.iter_mut().for_each(|radar| radar.azimuth_sigma_deg = 0.05);
    sector.radars[0].true_bias.heading_deg = 2.0;
    sector.run_cycles(50);
    sector
}

#[test]
fn a_partition_suspects_the_stored_bias_of_a_restarted_radar() {
    let mut sector = create_biased_heading_sector();
    sector.radars[1..].iter_mut().for_each(|radar| radar.is_silent = true);
    let scope = Scope::Partial { root: trackmesh_types::NodeId(0), since: sector.cycle };
    (sector.registry, sector.solver) = (Registry::new(scope, None, 600), Default::default());
    sector.radars[0].true_bias = Bias::default();
    restart_first_radar(&mut sector);
    let picture = sector.run_cycles(20);
    assert_eq!(compute_false_share(&sector, &picture), 0.0);
    assert!(!list_alarms(&sector)[0], "a restart is no evidence of a fault");
}

#[test]
fn a_radar_whose_moderate_bias_is_repaired_during_a_restart_has_a_valid_accuracy() {
    for is_repaired in [true, false] {
        let mut sector = create_biased_heading_sector();
        if is_repaired {
            sector.radars[0].true_bias = Bias::default();
        }
        restart_first_radar(&mut sector);
        for _ in 0..15 {
            let picture = sector.run_cycle();
            assert_eq!(compute_false_share(&sector, &picture), 0.0, "is_repaired={is_repaired}");
            assert_eq!(picture.tracks.len(), sector.targets.len(), "is_repaired={is_repaired}");
        }
        assert!(sector.radars[0].bias.sigma.heading_deg < 0.1, "the estimate converges again");
    }
}
