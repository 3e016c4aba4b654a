//! A reboot merges no targets that its radar held together, and ends none that its sensor continues.

#[allow(dead_code, reason = "each test file uses a part of the sector")]
mod sector;

use sector::{Sector, Target};
use trackmesh_fusion::Registry;
use trackmesh_types::{EndReason, Scope, TrackId, UnobservedTracks};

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
#[should_panic(expected = "the ID of another boat")]
fn a_reboot_of_all_radars_moves_no_id_in_a_harbour() {
    let create_boat =
        |index: i32| Target::new([index % 10, index / 10].map(|n| 150.0 * f64::from(n)), [0.0; 2]);
    for seed in 0..10 {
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

/// Returns a sector whose radar has rebooted after 30 cycles without an observation of target 0, and
/// the ID of that target. Target 1 is 800 m from it.
fn reboot_with_unobserved_target() -> (Sector, TrackId) {
    let targets = [0.0, 800.0].map(|east_m| Target::new([east_m, 0.0], [0.0, 8.0]));
    let mut sector = Sector::new(1, 1, targets.into());
    let picture = sector.run_cycles(12);
    let id = sector.get_pure_ids(&picture)[0];
    sector.radars[0].is_silent = true;
    sector.run_cycles(30);
    let radar = &mut sector.radars[0];
    radar.reboot();
    (radar.is_silent, radar.hidden_targets) = (false, [0].into());
    radar.unobserved.is_incomplete = true;
    sector.run_cycles(4);
    sector.radars[0].unobserved = UnobservedTracks { numbers: vec![0], is_incomplete: false };
    (sector, id)
}

#[test]
fn an_unobserved_track_keeps_its_id_and_its_age_across_a_reboot_and_a_failover() {
    let (mut sector, id) = reboot_with_unobserved_target();
    for expected_age_s in 35..75 {
        let picture = sector.run_cycle();
        let track = picture.find_track(id).expect("the reboot has ended the track");
        assert_eq!(picture.find_observation_age_s(track), expected_age_s);
        assert_eq!(picture.tracks.len(), 2);
        if expected_age_s == 55 {
            sector.registry = Registry::new(Scope::Global, Some((&picture, None)), 600);
            sector.radars[0].is_silent = true;
        }
        sector.radars[0].is_silent &= expected_age_s < 68;
    }
    sector.radars[0].hidden_targets.clear();
    sector.radars[0].unobserved = UnobservedTracks::default();
    let picture = sector.run_cycles(4);
    assert_eq!(sector.get_pure_ids(&picture)[0], id);
}

#[test]
fn an_unobserved_track_is_lost_once_its_sensor_ends_it() {
    let (mut sector, id) = reboot_with_unobserved_target();
    assert!(sector.run_cycles(20).find_track(id).is_some());
    sector.radars[0].unobserved = UnobservedTracks::default();
    let mut ended = (0..8).flat_map(|_| sector.run_cycle().ended);
    assert!(ended.any(|ended| (ended.id, ended.reason) == (id, EndReason::Lost)));
}

#[test]
fn a_new_target_of_its_radar_does_not_resume_an_unobserved_track() {
    let (mut sector, id) = reboot_with_unobserved_target();
    sector.run_cycles(2);
    sector.targets.push(Target::new(sector.targets[0].predict_position(10.0), [0.0, 8.0]));
    let picture = sector.run_cycles(10);
    assert!(picture.find_track(id).unwrap().is_stale() && picture.tracks.len() == 3);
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
