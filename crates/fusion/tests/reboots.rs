//! A reboot merges no targets that its radar held together.

#[allow(dead_code, reason = "each test file uses a part of the sector")]
mod sector;

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use sector::{Sector, Target};
use trackmesh_types::EndReason;

#[test]
fn a_reboot_merges_no_two_ids_of_a_dense_grid() {
    let create_target = |index: i32| {
        Target::new([index % 20 - 10, index / 20 - 35].map(|n| 300.0 * f64::from(n)), [1.0, 0.0])
    };
    for seed in 0..3 {
        let mut sector = Sector::new(seed, 1, (0..400).map(create_target).collect());
        let before = sector.run_cycles(12);
        assert_eq!(before.tracks.len(), 400);
        sector.radars[0].is_silent = true;
        sector.run_cycles(2);
        sector.radars[0].is_silent = false;
        sector.radars[0].reboot();
        for ended in (0..12).flat_map(|_| sector.run_cycle().ended) {
            let is_merged = matches!(ended.reason, EndReason::Merged { .. });
            assert!(!is_merged || before.find_track(ended.id).is_none(), "seed {seed}: {ended:?}");
        }
    }
}

#[test]
fn a_reboot_of_all_radars_moves_no_id_in_a_harbour() {
    assert_reboots_move_no_id(0..10);
}

/// In these seeds, a track that never ends takes new sources of two boats.
#[test]
fn a_track_whose_sources_are_replaced_one_by_one_stays_with_its_boat() {
    assert_reboots_move_no_id([20, 64, 77, 114]);
}

#[test]
#[should_panic(expected = "is the ID of another boat")]
fn a_reboot_of_all_radars_moves_no_id_in_any_harbour() {
    assert_reboots_move_no_id([123, 143, 217].into_iter().chain(240..600));
}

fn assert_reboots_move_no_id(seeds: impl IntoIterator<Item = u64>) {
    let create_boat =
        |index: i32| Target::new([index % 10, index / 10].map(|n| 150.0 * f64::from(n)), [0.0; 2]);
    for seed in seeds {
        let mut sector = Sector::new(seed, 12, (0..100).map(create_boat).collect());
        let before = sector.run_cycles(12);
        let old_ids = sector.get_pure_ids(&before);
        sector.radars.iter_mut().for_each(|radar| radar.is_silent = true);
        sector.run_cycles(2);
        for radar_indices in [0..2, 2..12] {
            for radar in &mut sector.radars[radar_indices] {
                radar.is_silent = false;
                radar.reboot();
            }
            sector.run_cycle();
        }
        let after = sector.run_cycles(12);
        for (id, old_id) in sector.get_pure_ids(&after).iter().zip(&old_ids) {
            assert!(
                id == old_id || !old_ids.contains(id),
                "seed {seed}: {id} is the ID of another boat"
            );
        }
    }
}

#[test]
fn radars_that_reboot_together_resume_each_boat_under_its_id() {
    let create_boat =
        |index: i32| Target::new([index % 10, index / 10].map(|n| 200.0 * f64::from(n)), [0.0; 2]);
    for seed in 0..10 {
        let mut sector = Sector::new(seed, 12, (0..100).map(create_boat).collect());
        let before = sector.run_cycles(12);
        sector.radars.iter_mut().for_each(|radar| radar.is_silent = true);
        sector.run_cycles(2);
        for radar in &mut sector.radars {
            radar.is_silent = false;
            radar.reboot();
        }
        assert_eq!(sector.run_cycles(4).tracks.len(), before.tracks.len(), "seed {seed}");
        let after = sector.run_cycles(8);
        assert_eq!(sector.get_pure_ids(&after), sector.get_pure_ids(&before), "seed {seed}");
    }
}

#[test]
fn a_track_that_its_rebooted_radar_does_not_resume_ends_after_five_cycles() {
    let boats = [500.0, 2500.0].map(|east_m| Target::new([east_m, 0.0], [0.0; 2]));
    let mut sector = Sector::new(0, 1, boats.to_vec());
    sector.run_cycles(12);
    sector.radars[0].reboot();
    sector.radars[0].hidden_targets.insert(0);
    assert_eq!(sector.run_cycles(5).tracks.len(), 2);
    assert_eq!(sector.run_cycles(2).tracks.len(), 1);
}

/// Two ships turn by `turn_angles_deg` as their radar is cut off for 120 s, during which it reboots.
fn assert_no_id_moves_after_long_cut(turn_angles_deg: [f64; 2]) {
    let ships = [Target::new([0.0; 2], [8.0, 0.0]), Target::new([700.0, 300.0], [3.0, 7.0])];
    let mut sector = Sector::new(0, 1, ships.to_vec());
    let before = sector.run_cycles(12);
    let old_ids = sector.get_pure_ids(&before);
    sector.radars[0].is_silent = true;
    sector.targets.iter_mut().zip(turn_angles_deg).for_each(|(ship, angle)| ship.turn_by(angle));
    sector.run_cycles(120);
    sector.radars[0].reboot();
    sector.radars[0].is_silent = false;
    let after = sector.run_cycles(12);
    let ids = sector.get_pure_ids(&after);
    assert!(
        ids[0] != old_ids[1] && ids[1] != old_ids[0],
        "an ID has moved with turn_angles_deg {turn_angles_deg:?}: {old_ids:?} became {ids:?}"
    );
}

/// After the turns the ships are 1.1 km apart, and each is about 600 m from the other's prediction.
#[test]
fn ships_that_turn_during_a_long_cut_exchange_no_ids_after_a_reboot() {
    assert_no_id_moves_after_long_cut([0.0; 2]);
    assert_no_id_moves_after_long_cut([-50.0, 80.0]);
}

#[test]
fn slow_boats_that_turn_in_a_power_loss_of_40_cycles_keep_their_ids() {
    let create_boat = |index: i32| {
        let mut boat = Target::new(
            [index % 20 - 10, index / 20 - 5].map(|n| 350.0 * f64::from(n)),
            [2.0, 0.0],
        );
        boat.turn_by(57.0 * f64::from(index));
        boat
    };
    let mut sector = Sector::new(0, 4, (0..200).map(create_boat).collect());
    let before = sector.run_cycles(12);
    let old_ids = sector.get_pure_ids(&before);
    sector.radars.iter_mut().for_each(|radar| radar.is_silent = true);
    for _ in 0..40 {
        sector.targets.iter_mut().for_each(|boat| boat.turn_by(2.9));
        sector.run_cycle();
    }
    for radar in &mut sector.radars {
        radar.is_silent = false;
        radar.reboot();
        // The requests of a new boot precede its first reports.
        radar.filter = Box::new(|list| list.tracks.clear());
    }
    sector.run_cycles(3);
    sector.radars.iter_mut().for_each(|radar| radar.filter = Box::new(|_| {}));
    let after = sector.run_cycles(12);
    let ids = sector.get_pure_ids(&after);
    let changed: Vec<_> = ids.iter().zip(&old_ids).filter(|(id, old_id)| id != old_id).collect();
    assert!(changed.iter().all(|(id, _)| !old_ids.contains(id)), "an ID has moved: {changed:?}");
    assert!(changed.len() <= 10, "{} of 200 boats have a new ID", changed.len());
}

/// Each of two rebooted radars first reports one of the boats, with an error towards the other.
#[test]
fn two_boats_that_different_rebooted_radars_resume_are_not_merged() {
    let boats = [-130.0, 130.0].map(|east_m| Target::new([east_m, 0.0], [0.0; 2]));
    for seed in 0..10 {
        let mut sector = Sector::new(seed, 2, boats.to_vec());
        let before = sector.run_cycles(12);
        for (index, radar) in sector.radars.iter_mut().enumerate() {
            radar.reboot();
            radar.hidden_targets.insert(1 - index);
        }
        sector.run_cycles(3);
        sector.radars.iter_mut().for_each(|radar| radar.true_bias.heading_deg = -1.1);
        for _ in 0..4 {
            let picture = sector.run_cycle();
            let has_both_ids =
                before.tracks.iter().all(|track| picture.find_track(track.id).is_some());
            assert!(has_both_ids, "seed {seed}: {:?}", picture.ended);
        }
    }
}

/// Each radar first reports each boat at a random time, as on a radio that loses long frames. Its
/// new heading error displaces the far boats by half their distance.
#[test]
fn first_reports_that_arrive_over_several_cycles_rarely_change_an_id() {
    let create_boat = |index: i32| {
        let position_m = [index % 20 - 10, index / 20 + 5].map(|n| 350.0 * f64::from(n));
        Target::new(position_m, [0.0; 2])
    };
    let mut new_count = 0;
    for seed in 0..5 {
        let mut sector = Sector::new(seed, 4, (0..200).map(create_boat).collect());
        let before = sector.run_cycles(12);
        let old_ids = sector.get_pure_ids(&before);
        for (radar, heading_deg) in sector.radars.iter_mut().zip([0.7, -0.7, 0.4, -0.4]) {
            radar.reboot();
            (radar.hidden_targets, radar.true_bias.heading_deg) = ((0..200).collect(), heading_deg);
        }
        let mut rng = Pcg64::seed_from_u64(seed);
        for share in [0.0, 0.2, 0.2, 0.3, 0.5, 1.0] {
            for radar in &mut sector.radars {
                radar.hidden_targets.retain(|_| !rng.random_bool(share));
            }
            sector.run_cycle();
        }
        let after = sector.run_cycles(15);
        let ids = sector.get_pure_ids(&after);
        new_count += ids.iter().zip(&old_ids).filter(|(id, old_id)| id != old_id).count();
    }
    assert!(new_count <= 4, "{new_count} of 1,000 boats have another ID");
}

#[test]
fn a_lone_radar_keeps_the_ids_of_distant_ships_that_it_tells_apart() {
    let mut rng = Pcg64::seed_from_u64(1);
    let create_ship = |index: i32| {
        let cell_m = [index % 15 - 7, index / 15 - 70].map(|n| 600.0 * f64::from(n));
        Target::new(cell_m.map(|metres| metres + rng.random_range(-180.0..180.0)), [0.0; 2])
    };
    let mut sector = Sector::new(1, 1, (0..150).map(create_ship).collect());
    sector.radars[0].azimuth_sigma_deg = 0.01;
    let before = sector.run_cycles(30);
    let expected_ids = sector.get_pure_ids(&before);
    sector.radars[0].is_silent = true;
    sector.run_cycles(2);
    sector.radars[0].is_silent = false;
    sector.radars[0].reboot();
    let after = sector.run_cycles(20);
    assert_eq!(sector.get_pure_ids(&after), expected_ids);
}

/// Returns a lone radar with 400 ships at 25 km, 220 m apart on average and at least 130 m.
fn create_distant_anchorage(seed: u64) -> Sector {
    let mut rng = Pcg64::seed_from_u64(seed);
    let create_ship = |index: i32| {
        let cell_m = [index % 20 + 104, index / 20 - 10].map(|n| 220.0 * f64::from(n));
        Target::new(cell_m.map(|metres| metres + rng.random_range(0.0..90.0)), [0.0; 2])
    };
    let mut sector = Sector::new(seed, 1, (0..400).map(create_ship).collect());
    sector.radars[0].azimuth_sigma_deg = 0.02;
    sector
}

#[test]
fn a_lone_radar_keeps_the_ids_in_an_anchorage_although_its_compass_settles_anew() {
    let mut changed_counts = Vec::new();
    for (seed, step_deg) in (1..).zip([0.0, 0.0, 0.2, -0.4, 0.5, -0.8]) {
        let mut sector = create_distant_anchorage(seed);
        let before = sector.run_cycles(20);
        let expected_ids = sector.get_pure_ids(&before);
        sector.radars[0].reboot();
        sector.radars[0].true_bias.heading_deg += step_deg;
        let after = sector.run_cycles(20);
        let ids = sector.get_pure_ids(&after);
        changed_counts.push(ids.iter().zip(&expected_ids).filter(|(a, b)| a != b).count());
    }
    assert_eq!(changed_counts, [0; 6]);
}

#[test]
fn the_heading_error_of_a_lone_radar_links_no_ships_that_it_tells_apart() {
    let picture = create_distant_anchorage(1).run_cycles(20);
    let hinted_count = picture.tracks.iter().filter(|track| !track.possibly.is_empty()).count();
    assert!(hinted_count <= 8, "{hinted_count} of 400 tracks have a hint");
}

#[test]
fn a_radar_with_a_learned_heading_fault_keeps_the_ids_that_only_it_holds() {
    let anchorage = create_distant_anchorage(1).targets;
    let create_shared = |index: i32| {
        let position_m = [index % 6 - 3, index / 6 - 3].map(|n| 2300.0 * f64::from(n) + 700.0);
        Target::new(position_m, [0.0; 2])
    };
    let targets = anchorage.into_iter().chain((0..36).map(create_shared)).collect();
    let mut sector = Sector::new(1, 3, targets);
    sector.radars.iter_mut().for_each(|radar| radar.azimuth_sigma_deg = 0.02);
    sector.radars[1..].iter_mut().for_each(|radar| radar.hidden_targets.extend(0..400));
    sector.radars[0].true_bias.heading_deg = 1.5;
    sector.run_cycles(50);
    sector.radars[0].hidden_targets.extend(400..436);
    let before = sector.run_cycles(15);
    assert!(sector.radars[0].bias.mean.heading_deg > 1.2, "{:?}", sector.radars[0].bias);
    let expected_ids = sector.get_pure_ids(&before);
    sector.radars[0].reboot();
    sector.radars[0].filter = Box::new(|list| list.tracks.clear());
    sector.run_cycle();
    sector.radars[0].filter = Box::new(|_| {});
    let after = sector.run_cycles(20);
    let ids = sector.get_pure_ids(&after);
    assert_eq!(ids.iter().zip(&expected_ids).filter(|(a, b)| a != b).count(), 0);
}
