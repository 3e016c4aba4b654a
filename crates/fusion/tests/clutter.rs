//! Clutter beside real targets, broken tracks, and radars that reboot together.

#[allow(dead_code, reason = "each test file uses a part of the sector")]
mod sector;

use sector::{Sector, Target};
use trackmesh_types::{EndReason, Picture, TrackId};

const SEEDS: std::ops::Range<u64> = 0..20;

/// Returns a sector with converged biases. No radar holds the last `hidden_count` of `targets`.
fn create_sector(seed: u64, targets: &[Target], hidden_count: usize) -> Sector {
    let buoys = (1..30).map(|index| Target::new([400.0 * f64::from(index) - 6e3, -3e3], [0.0; 2]));
    let mut sector = Sector::new(seed, 6, targets.iter().copied().chain(buoys).collect());
    for radar in &mut sector.radars {
        radar.hidden_targets.extend(targets.len() - hidden_count..targets.len());
    }
    sector.run_cycles(15);
    sector
}

/// Returns the IDs of the tracks of `picture` that list a source of `target`.
fn list_ids(sector: &Sector, picture: &Picture, target: usize) -> Vec<TrackId> {
    let tracks = picture.tracks.iter().filter(|track| sector.list_targets(track).contains(&target));
    tracks.map(|track| track.id).collect()
}

#[test]
fn clutter_does_not_fill_the_break_of_a_source_that_it_overlaps() {
    let targets = [500.0, 560.0].map(|x| Target::new([x, 0.0], [0.0; 2]));
    for seed in SEEDS {
        let mut sector = create_sector(seed, &targets, 1);
        // The first break makes the boat's source young enough to be clutter itself.
        sector.radars[0].hidden_targets.insert(0);
        sector.run_cycle();
        sector.radars[0].hidden_targets.remove(&0);
        sector.run_cycles(5);
        sector.radars[0].hidden_targets.remove(&1);
        sector.run_cycles(2);
        sector.radars[0].hidden_targets.insert(0);
        let picture = sector.run_cycles(3);
        assert_eq!(sector.get_pure_ids(&picture).len(), sector.targets.len(), "seed {seed}");
    }
}

#[test]
fn clutter_that_two_radars_start_in_one_cycle_stays_two_tracks() {
    let targets = [Target::new([500.0, 0.0], [-2.0, 0.0]), Target::new([600.0, 0.0], [2.0, 4.0])];
    for seed in SEEDS {
        let mut sector = create_sector(seed, &targets, 2);
        sector.targets[..2].copy_from_slice(&targets);
        sector.radars[0].hidden_targets.remove(&0);
        sector.radars[3].hidden_targets.remove(&1);
        let picture = sector.run_cycles(4);
        assert_eq!(sector.get_pure_ids(&picture).len(), sector.targets.len(), "seed {seed}");
    }
}

#[test]
fn a_source_that_is_renumbered_without_a_gap_rejoins_by_the_fourth_picture() {
    // Targets 0 and 1 are one boat under two track numbers.
    let targets = [Target::new([500.0, 0.0], [0.0; 2]); 2];
    for seed in SEEDS {
        let mut sector = create_sector(seed, &targets, 1);
        sector.radars[0].hidden_targets = [0].into();
        let picture = sector.run_cycles(4);
        assert_eq!(list_ids(&sector, &picture, 1), list_ids(&sector, &picture, 0), "seed {seed}");
    }
}

#[test]
fn an_aircraft_that_turns_hard_while_no_radar_holds_it_resumes_its_id() {
    let aircraft = Target { altitude_m: Some(100.0), ..Target::new([900.0, 0.0], [0.0, 80.0]) };
    for seed in SEEDS {
        let mut sector = create_sector(seed, &[aircraft], 0);
        let before = sector.run_cycle();
        sector.radars.iter_mut().for_each(|radar| _ = radar.hidden_targets.insert(0));
        for _ in 0..4 {
            sector.targets[0].turn_by(20.0);
            sector.run_cycle();
        }
        sector.radars.iter_mut().for_each(|radar| radar.hidden_targets.clear());
        sector.targets[0].turn_by(20.0);
        let after = sector.run_cycle();
        assert_eq!(list_ids(&sector, &after, 0), list_ids(&sector, &before, 0), "seed {seed}");
    }
}

#[test]
fn moored_boats_keep_their_ids_when_all_radars_reboot() {
    // The row lies on the edge between the heads, so each boat returns in fragments.
    let boats = [0.0, 100.0, 200.0, 300.0].map(|y| Target::new([0.0, y], [0.0; 2]));
    for seed in SEEDS {
        let mut sector = create_sector(seed, &boats, 0);
        let before = sector.run_cycle();
        sector.radars.iter_mut().for_each(|radar| radar.reboot());
        let after = sector.run_cycles(4);
        let list_ages = |picture: &Picture| -> Vec<_> {
            picture.tracks.iter().map(|track| (track.id, track.age_cycles)).collect()
        };
        assert_eq!(list_ages(&after), list_ages(&before), "seed {seed}");
    }
}

#[test]
fn a_new_target_does_not_resume_ended_clutter() {
    let targets = [500.0, 540.0].map(|x| Target::new([x, 0.0], [0.0; 2]));
    for seed in SEEDS {
        let mut sector = create_sector(seed, &targets, 2);
        sector.radars[0].hidden_targets.remove(&0);
        let picture = sector.run_cycles(4);
        let clutter_id = list_ids(&sector, &picture, 0)[0];
        sector.radars[0].hidden_targets.insert(0);
        sector.run_cycles(2);
        sector.radars.iter_mut().for_each(|radar| _ = radar.hidden_targets.remove(&1));
        let picture = sector.run_cycles(6);
        let ids = list_ids(&sector, &picture, 1);
        assert!(!ids.contains(&clutter_id), "seed {seed}: the target has the ID of the clutter");
    }
}

/// Radar 0 has slower clutter 220 m ahead of a ship for 4 cycles. With `has_track_break`, it loses
/// the ship after the first of them.
fn assert_clutter_is_not_merged(has_track_break: bool) {
    for seed in SEEDS {
        let mut sector = create_sector(seed, &[Target::new([500.0, 0.0], [0.0, 8.5]); 2], 1);
        let [east_m, north_m] = sector.targets[0].position_m;
        sector.targets[1] = Target::new([east_m, north_m + 220.0], [0.0, 4.0]);
        sector.radars[0].hidden_targets.clear();
        for _ in 0..4 {
            let ended = sector.run_cycle().ended;
            let has_merge = ended.iter().any(|end| matches!(end.reason, EndReason::Merged { .. }));
            assert!(!has_merge, "seed {seed}: the clutter is merged into the ship: {ended:?}");
            sector.radars[0].hidden_targets.extend(has_track_break.then_some(0));
        }
    }
}

#[test]
fn clutter_ahead_of_a_ship_is_not_merged_while_its_radar_holds_both() {
    assert_clutter_is_not_merged(false);
}

#[test]
fn clutter_ahead_of_a_ship_is_not_merged_during_a_track_break() {
    assert_clutter_is_not_merged(true);
}
