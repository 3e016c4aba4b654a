//! A source without current data is no evidence, although its track still lists it.

use super::*;

#[test]
fn a_dead_radar_does_not_refute_the_jump_of_the_other_one() {
    for error in [HEADING_ERROR, POSITION_ERROR] {
        let mut sector = Sector::new(1, 2, create_ships(1, 25));
        sector.run_cycles(15);
        sector.radars[1].is_silent = true;
        sector.run_cycles(20);
        sector.radars[0].true_bias = error;
        for cycle_count in [6, 40] {
            assert_stated_doubt(&mut sector, cycle_count, &[true, false]);
        }
    }
}

/// Turns the first radar too slowly for a jump, while it shares no current target.
fn apply_heading_drift(sector: &mut Sector, heading_deg: f32) {
    for step in 1..=100_u8 {
        sector.radars[0].true_bias.heading_deg = heading_deg * f32::from(step) / 100.0;
        sector.run_cycle();
    }
}

#[test]
fn two_cut_off_radars_are_no_references_for_undoing_a_repair() {
    let mut sector = Sector::new(1, 3, create_ships(1, 25));
    sector.run_cycles(15);
    sector.radars[1..].iter_mut().for_each(|radar| radar.is_silent = true);
    apply_heading_drift(&mut sector, 5.0);
    sector.radars[0].true_bias = Bias::default();
    let picture = run_without_correction(&mut sector, 30);
    assert_eq!(compute_false_share(&sector, &picture), 0.0);
}

#[test]
fn a_dead_radar_and_a_drifted_one_do_not_outvote_a_healthy_one() {
    let mut sector = Sector::new(1, 3, create_ships(1, 25));
    sector.radars[2].is_silent = true;
    sector.run_cycles(15);
    sector.radars[1].is_silent = true;
    apply_heading_drift(&mut sector, 5.0);
    sector.radars[2].is_silent = false;
    assert_stated_doubt(&mut sector, 40, &[true, false, true]);
}

#[test]
fn a_drifted_radar_is_corrected_although_its_tracks_list_a_dead_one() {
    let mut sector = Sector::new(1, 4, create_ships(1, 25));
    sector.radars[2..].iter_mut().for_each(|radar| radar.is_silent = true);
    sector.run_cycles(15);
    sector.radars[1].is_silent = true;
    apply_heading_drift(&mut sector, 5.0);
    sector.radars[2..].iter_mut().for_each(|radar| radar.is_silent = false);
    sector.run_cycles(40);
    assert_only_first_radar_corrected(&sector);
}
