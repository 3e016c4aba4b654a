//! A track passes its ID to the restart of its target, and to no other target.

#[allow(dead_code, reason = "each test file uses a part of the sector")]
mod sector;

use sector::{Sector, Target};
use trackmesh_fusion::Registry;
use trackmesh_types::{Picture, Scope, TrackId};

const SEEDS: std::ops::Range<u64> = 0..10;

/// Returns a sector of `targets`, followed by 29 buoys.
fn create_sector(seed: u64, radar_count: usize, targets: &[Target]) -> Sector {
    let buoys = (1..30).map(|index| Target::new([400.0 * f64::from(index) - 6e3, -3e3], [0.0; 2]));
    Sector::new(seed, radar_count, targets.iter().copied().chain(buoys).collect())
}

fn create_aircraft(position_m: [f64; 2], velocity_mps: [f64; 2]) -> Target {
    Target { altitude_m: Some(3000.0), ..Target::new(position_m, velocity_mps) }
}

/// Returns the IDs of the tracks of `picture` that list a source of `target`.
fn list_ids(sector: &Sector, picture: &Picture, target: usize) -> Vec<TrackId> {
    let tracks = picture.tracks.iter().filter(|track| sector.list_targets(track).contains(&target));
    tracks.map(|track| track.id).collect()
}

/// Radar 0 holds an aircraft, and is then cut off. After `gap_cycle_count` cycles radar 1 detects
/// another, with `velocity_mps` and at `offset_m` from the first.
fn assert_aircraft_stay_distinct(
    gap_cycle_count: usize,
    offset_m: [f64; 2],
    velocity_mps: [f64; 2],
) {
    for seed in SEEDS {
        let mut sector = create_sector(seed, 2, &[create_aircraft([-9e3, 0.0], [200.0, 0.0]); 2]);
        sector.radars[0].hidden_targets = [1].into();
        sector.radars[1].hidden_targets = [0, 1].into();
        sector.run_cycles(15);
        sector.radars[0].is_silent = true;
        sector.run_cycles(gap_cycle_count);
        let position_m = [0, 1].map(|axis| sector.targets[0].position_m[axis] + offset_m[axis]);
        sector.targets[1] = create_aircraft(position_m, velocity_mps);
        sector.radars[1].hidden_targets.remove(&1);
        let picture = sector.run_cycles(25);
        assert_ne!(list_ids(&sector, &picture, 0), list_ids(&sector, &picture, 1), "seed {seed}");
    }
}

#[test]
fn a_manoeuvre_that_does_not_fit_into_the_gap_is_not_accepted_later() {
    assert_aircraft_stay_distinct(1, [500.0, -1000.0], [100.0, 173.0]);
}

#[test]
fn an_aircraft_that_passes_an_old_prediction_does_not_resume_its_track() {
    assert_aircraft_stay_distinct(25, [0.0, -800.0], [199.0, 40.0]);
}

#[test]
fn a_track_and_its_replacement_are_one_in_the_first_picture_with_data_of_both() {
    for seed in SEEDS {
        let mut sector = create_sector(seed, 2, &[create_aircraft([-5e3, 0.0], [100.0, 0.0])]);
        sector.radars[1].hidden_targets = [0].into();
        let before = sector.run_cycles(15);
        sector.radars[0].is_silent = true;
        sector.targets[0].turn_by(60.0);
        sector.run_cycles(30);
        sector.radars[1].hidden_targets.clear();
        let during = sector.run_cycles(10);
        assert_eq!(list_ids(&sector, &during, 0).len(), 2, "seed {seed}");
        sector.radars[0].is_silent = false;
        let is_fresh = |picture: &Picture| picture.tracks.iter().all(|track| !track.is_stale());
        let after = (0..3).map(|_| sector.run_cycle()).find(is_fresh).unwrap();
        assert_eq!(list_ids(&sector, &after, 0), list_ids(&sector, &before, 0), "seed {seed}");
    }
}

/// All of 6 radars hold boat 0, and only radar 0 holds boat 1, which is 60 m from it. The first
/// `break_count` radars then lose boat 0. Radar 0 has held boat 1 for `held_cycle_count` of 30 cycles.
fn assert_break_merges_no_neighbour(break_count: usize, held_cycle_count: usize) {
    for seed in SEEDS {
        let boats = [500.0, 560.0].map(|east_m| Target::new([east_m, 4e3], [0.0; 2]));
        let mut sector = create_sector(seed, 6, &boats);
        sector.radars.iter_mut().for_each(|radar| radar.hidden_targets = [1].into());
        (held_cycle_count..30).for_each(|_| _ = sector.run_cycle());
        sector.radars[0].hidden_targets.clear();
        sector.run_cycles(held_cycle_count);
        sector.radars[..break_count].iter_mut().for_each(|r| _ = r.hidden_targets.insert(0));
        for _ in 0..5 {
            let picture = sector.run_cycle();
            assert_eq!(picture.tracks.len(), sector.targets.len(), "seed {seed}");
        }
    }
}

#[test]
fn a_source_does_not_fill_the_break_of_an_equally_old_one_of_its_radar() {
    assert_break_merges_no_neighbour(1, 30);
}

#[test]
fn a_track_does_not_move_to_a_source_that_has_overlapped_its_own() {
    assert_break_merges_no_neighbour(3, 8);
}

#[test]
fn a_new_leader_does_not_merge_clutter_with_a_boat_that_its_radar_misses() {
    for seed in SEEDS {
        // Targets 1 to 8 are clutter of radar 0, which lasts 5 cycles at a time.
        let mut targets =
            [4e3, 4.32e3].map(|north_m| Target::new([500.0, north_m], [0.0; 2])).to_vec();
        targets.extend((2..=8).map(|index| Target::new([900.0 * f64::from(index), 0.0], [0.0; 2])));
        let mut sector = create_sector(seed, 6, &targets);
        sector.radars.iter_mut().for_each(|radar| radar.hidden_targets = (1..=8).collect());
        for last_hidden_target in [1, 1, 1, 1, 1, 0] {
            sector.radars[0].hidden_targets = (0..=8).collect();
            sector.run_cycles(7);
            sector.radars[0].hidden_targets = (0..=last_hidden_target).collect();
            sector.run_cycles(5);
        }
        let saved = sector.run_cycles(2);
        sector.registry = Registry::new(Scope::Global, Some(&saved), 600);
        assert_eq!(saved.tracks.len(), sector.targets.len(), "seed {seed}");
        assert_eq!(sector.run_cycles(3).tracks.len(), saved.tracks.len(), "seed {seed}");
    }
}

#[test]
fn a_track_waits_for_the_first_reports_of_a_rebooted_radar() {
    let mut sector = create_sector(0, 1, &[]);
    let before = sector.run_cycles(15);
    sector.radars[0].reboot();
    sector.radars[0].filter = Box::new(|list| list.tracks.clear());
    sector.run_cycles(6);
    sector.radars[0].filter = Box::new(|_| {});
    let after = sector.run_cycles(4);
    assert_eq!(sector.get_pure_ids(&after), sector.get_pure_ids(&before));
}

#[test]
fn a_source_that_is_coasting_in_the_first_list_of_a_boot_resumes_its_track() {
    let mut sector = create_sector(0, 1, &[]);
    let before = sector.run_cycles(15);
    sector.radars[0].reboot();
    sector.radars[0].filter = Box::new(|list| list.tracks.clear());
    sector.run_cycle();
    sector.radars[0].filter = Box::new(|list| list.tracks[0].time = list.time.add_seconds(-9.0));
    let first = sector.run_cycle();
    sector.radars[0].filter = Box::new(|_| {});
    let after = sector.run_cycles(3);
    let expected_ids = sector.get_pure_ids(&before);
    assert_eq!(sector.get_pure_ids(&after), expected_ids);
    assert_eq!(first.find_track(expected_ids[0]).unwrap().observation_age_s, 9);
}

/// Radar 0 renumbers a boat, and lists both numbers for `overlap_cycle_count` cycles.
fn assert_renumbering_leaves_no_double(radar_count: usize, overlap_cycle_count: usize) {
    for seed in SEEDS {
        // Target 1 is the boat under its new number.
        let mut sector =
            create_sector(seed, radar_count, &[Target::new([500.0, 4e3], [5.0, 0.0]); 2]);
        sector.radars.iter_mut().for_each(|radar| radar.hidden_targets = [1].into());
        let before = sector.run_cycles(20);
        let expected_ids = list_ids(&sector, &before, 0);
        sector.radars[0].hidden_targets.clear();
        let mut double_count = 0;
        for cycle_index in 0..20 {
            sector.radars[0]
                .hidden_targets
                .extend((cycle_index == overlap_cycle_count).then_some(0));
            double_count += usize::from(sector.run_cycle().tracks.len() > before.tracks.len());
        }
        assert!(double_count < 4, "seed {seed}: a double in {double_count} pictures");
        let after = sector.run_cycle();
        assert_eq!(list_ids(&sector, &after, 1), expected_ids, "seed {seed}");
    }
}

#[test]
fn a_short_overlap_of_two_track_numbers_leaves_no_double() {
    assert_renumbering_leaves_no_double(2, 2);
    assert_renumbering_leaves_no_double(4, 2);
}

#[test]
fn a_resumed_track_does_not_merge_with_a_stale_one_that_it_has_coexisted_with() {
    for seed in SEEDS {
        // The second aircraft begins 900 m away, and its prediction then crosses that of the first.
        let aircraft =
            [[0.0, 0.0], [900.0, -14.0]].map(|[m, mps]| create_aircraft([-9e3, m], [200.0, mps]));
        let mut sector = create_sector(seed, 3, &aircraft);
        sector.radars[2].hidden_targets = [0, 1].into();
        sector.run_cycles(13);
        (sector.radars[0].hidden_targets, sector.radars[1].hidden_targets) =
            ([1].into(), [0].into());
        let before = sector.run_cycles(2);
        sector.radars[..2].iter_mut().for_each(|radar| radar.is_silent = true);
        sector.run_cycles(41);
        sector.radars[2].hidden_targets.remove(&0);
        assert_eq!(sector.run_cycles(8).tracks.len(), before.tracks.len(), "seed {seed}");
    }
}

#[test]
fn an_outage_of_the_root_passes_no_id_to_a_ship_that_is_out_of_reach() {
    for seed in SEEDS {
        let ships = [0.0, 600.0].map(|east_m| Target::new([east_m, 0.0], [3.0, 0.0]));
        let mut sector = Sector::new(seed, 3, ships.to_vec());
        sector.radars.iter_mut().for_each(|radar| radar.hidden_targets = [1].into());
        let picture = sector.run_cycles(15);
        let old_ids = list_ids(&sector, &picture, 0);
        sector.radars.iter_mut().for_each(|radar| radar.hidden_targets = [0, 1].into());
        let saved = sector.run_cycles(3);
        sector.run_cycles(9);
        sector.radars.iter_mut().for_each(|radar| radar.hidden_targets = [0].into());
        sector.run_cycles(3);
        sector.registry = Registry::new(Scope::Global, Some(&saved), 600);
        let picture = sector.run_cycles(12);
        assert_ne!(list_ids(&sector, &picture, 1), old_ids, "seed {seed}");
    }
}

/// Returns in how many of 10 seeds an aircraft has two tracks, 4 cycles after 78 s without data.
fn count_doubles_after_descent(descent_m: f64) -> usize {
    let has_double = |&seed: &u64| {
        let aircraft =
            Target { altitude_m: Some(4000.0), ..Target::new([-8000.0, 15e3], [150.0, 0.0]) };
        let mut sector = Sector::new(seed, 2, vec![aircraft]);
        sector.radars[1].hidden_targets.insert(0);
        sector.run_cycles(20);
        sector.radars[0].is_silent = true;
        sector.run_cycles(78);
        sector.targets[0].altitude_m = Some(4000.0 - descent_m);
        sector.radars[1].hidden_targets.clear();
        sector.run_cycles(4).tracks.len() > 1
    };
    (0..10).filter(has_double).count()
}

#[test]
fn an_aircraft_that_descends_during_an_outage_resumes_its_id() {
    assert_eq!(count_doubles_after_descent(0.0), 0);
    assert_eq!(count_doubles_after_descent(3000.0), 0, "seeds with a double after the descent");
}
