//! Late and lost rows change the age of a track, and neither its sources nor its ID.

#[allow(dead_code, reason = "each test file uses a part of the sector")]
mod sector;

use std::collections::BTreeSet;

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use sector::{Sector, Target};
use trackmesh_fusion::{ErrorProfile, ReportingState};
use trackmesh_types::{LoadLevel, TrackId};

const RADAR_COUNT: usize = 5;

fn create_grid(count: i32, spacing_m: f64) -> Vec<Target> {
    let create_ship = |index: i32| {
        Target::new([index % 10, index / 10].map(|n| spacing_m * f64::from(n) + 500.0), [6.0, 0.0])
    };
    (0..count).map(create_ship).collect()
}

/// Radar 0 holds all ships at first, and the others find them one after another. In each of 30 cycles a
/// report is lost with `loss`, and the head's rows are late by up to `max_delay_cycles`. Returns the
/// settled ID of each ship, and all IDs that any picture has shown.
fn run_sector(seed: u64, loss: f64, max_delay_cycles: u64) -> (Vec<TrackId>, BTreeSet<TrackId>) {
    let mut sector = Sector::new(seed, RADAR_COUNT, create_grid(60, 400.0));
    sector.radars[1..].iter_mut().for_each(|radar| radar.hidden_targets = (0..60).collect());
    sector.run_cycles(10);
    let (mut rng, mut shown_ids) = (Pcg64::seed_from_u64(seed), BTreeSet::new());
    for cycle_index in 0..45 {
        let is_congested = cycle_index < 30;
        for (index, radar) in sector.radars.iter_mut().enumerate() {
            radar.hidden_targets.retain(|_| cycle_index < 5 * index);
            // Pacing gives each radar a turn within 7 cycles.
            let has_turn = (cycle_index + index) % 7 == 0;
            radar.loses_reports = is_congested && rng.random_bool(loss) && !has_turn;
        }
        sector.delay_cycles = if is_congested { rng.random_range(0..=max_delay_cycles) } else { 0 };
        shown_ids.extend(sector.run_cycle().tracks.iter().map(|track| track.id));
    }
    let picture = sector.run_cycle();
    assert!(picture.tracks.iter().all(|track| track.sources.len() == RADAR_COUNT), "seed {seed}");
    (sector.get_pure_ids(&picture), shown_ids)
}

#[test]
fn lost_and_late_rows_give_the_same_groups_and_no_second_id() {
    for seed in 0..10 {
        let expected = run_sector(seed, 0.0, 0);
        assert_eq!(expected.1.len(), 60, "seed {seed}");
        for (loss, max_delay_cycles) in [(0.9, 0), (0.0, 2), (0.7, 2)] {
            let actual = run_sector(seed, loss, max_delay_cycles);
            assert_eq!(actual, expected, "seed {seed}, loss {loss}, delay {max_delay_cycles}");
        }
    }
}

#[test]
fn two_sources_that_have_exchanged_their_ships_return_although_their_rows_are_a_cycle_late() {
    for seed in 0..10 {
        let mut sector = Sector::new(seed, RADAR_COUNT, create_grid(20, 400.0));
        let picture = sector.run_cycles(10);
        let expected_ids = sector.get_pure_ids(&picture);
        sector.late_radar = Some(0);
        sector.radars[0].filter = Box::new(|list| {
            (list.tracks[0].number, list.tracks[1].number) =
                (list.tracks[1].number, list.tracks[0].number);
        });
        let picture = sector.run_cycles(12);
        assert_eq!(Vec::from_iter(picture.tracks.iter().map(|track| track.id)).len(), 20);
        for (id, number) in [(expected_ids[0], 1), (expected_ids[1], 0)] {
            assert_eq!(picture.find_track(id).unwrap().sources[0].number, number, "seed {seed}");
        }
    }
}

#[test]
fn a_restart_whose_first_row_is_late_gets_no_second_id_while_its_evidence_is_collected() {
    for seed in 0..10 {
        // With ships 400 m apart, the first row would be certain.
        let mut sector = Sector::new(seed, 1, create_grid(30, 200.0));
        let picture = sector.run_cycles(10);
        let expected_ids = BTreeSet::from_iter(sector.get_pure_ids(&picture));
        sector.radars[0].hidden_targets = (0..30).step_by(3).collect();
        sector.run_cycle();
        sector.radars[0].hidden_targets.clear();
        for cycle_index in 0..10 {
            sector.radars[0].loses_reports = cycle_index < 3;
            let ids = BTreeSet::from_iter(sector.run_cycle().tracks.iter().map(|track| track.id));
            assert_eq!(ids, expected_ids, "seed {seed}, cycle {cycle_index}");
        }
    }
}

fn create_overloaded_sector(seed: u64, radar_count: usize, targets: Vec<Target>) -> Sector {
    let mut sector = Sector::new(seed, radar_count, targets);
    let errors = ErrorProfile { range_sigma_m: 15, cross_range_sigma_m: 35 };
    sector.reporting =
        Some(ReportingState { level: LoadLevel::BACKLOG, errors, ..Default::default() });
    sector
}

#[test]
fn a_source_whose_first_row_fits_poorly_gets_no_second_id_while_its_next_row_is_late() {
    for seed in 0..10 {
        let mut sector = create_overloaded_sector(seed, 2, create_grid(1, 0.0));
        sector.radars[1].hidden_targets = [0].into();
        let expected_ids = vec![sector.run_cycles(10).tracks[0].id];
        sector.radars[1].hidden_targets.clear();
        sector.radars[1].filter = Box::new(|list| list.tracks[0].velocity_mps[1] += 9.0);
        for cycle_index in 0..12 {
            let ids = Vec::from_iter(sector.run_cycle().tracks.iter().map(|track| track.id));
            assert_eq!(ids, expected_ids, "seed {seed}, cycle {cycle_index}");
            sector.radars[1].filter = Box::new(|_| {});
            sector.radars[1].loses_reports = cycle_index < 4;
        }
        assert_eq!(sector.run_cycle().tracks[0].sources.len(), 2, "seed {seed}");
    }
}

#[test]
fn a_ship_keeps_its_id_if_its_only_reported_source_ends_before_the_others_arrive() {
    for seed in 0..10 {
        let mut sector = Sector::new(seed, RADAR_COUNT, create_grid(20, 1000.0));
        sector.radars[1..].iter_mut().for_each(|radar| radar.loses_reports = true);
        let picture = sector.run_cycles(25);
        let expected_ids = sector.get_pure_ids(&picture);
        sector.radars[0].hidden_targets = [0].into();
        sector.run_cycles(2);
        sector.radars.iter_mut().for_each(|radar| radar.loses_reports = false);
        let picture = sector.run_cycles(10);
        assert_eq!(sector.get_pure_ids(&picture), expected_ids, "seed {seed}");
    }
}
