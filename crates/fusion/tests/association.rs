//! Identity and bias estimation with noisy radars, from the track lists to the picture.

#[allow(dead_code, reason = "each test file uses a part of the sector")]
mod sector;

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use sector::{Sector, Target};
use trackmesh_fusion::BiasSolver;
use trackmesh_types::{Bias, EndReason, TrackId, TrackOrigin};

const SEEDS: std::ops::Range<u64> = 0..20;

/// Returns boats and aircraft, spread over 16 × 16 km.
fn draw_traffic(seed: u64, target_count: usize) -> Vec<Target> {
    let mut rng = Pcg64::seed_from_u64(seed);
    let draw_target = |index: usize| {
        let altitude_m = index.is_multiple_of(3).then(|| rng.random_range(100.0..9000.0));
        let max_speed_mps = if altitude_m.is_some() { 150.0 } else { 12.0 };
        Target {
            position_m: [(); 2].map(|()| rng.random_range(-8000.0..8000.0)),
            velocity_mps: [(); 2].map(|()| max_speed_mps * rng.random_range(-1.0..1.0)),
            altitude_m,
        }
    };
    (0..target_count).map(draw_target).collect()
}

#[test]
fn moored_boats_15_m_apart_stay_two_tracks_with_every_radar() {
    for seed in SEEDS {
        // The edge between the two heads runs between the boats.
        let boats = [-7.5, 7.5].map(|x| Target::new([x, 0.0], [0.0; 2]));
        let mut sector = Sector::new(seed, 5, boats.into());
        let first = sector.run_cycles(4);
        for _ in 0..200 {
            let picture = sector.run_cycle();
            let tracks: Vec<_> = picture.tracks.iter().map(|t| (t.id, t.sources.len())).collect();
            assert_eq!(tracks, [(first.tracks[0].id, 5), (first.tracks[1].id, 5)], "seed {seed}");
        }
    }
}

#[test]
fn a_formation_keeps_its_ids_across_the_edge_between_heads() {
    let create_aircraft = |index: u8| Target {
        position_m: [f64::from(index % 3) * 300.0 - 3000.0, f64::from(index / 3) * 300.0],
        velocity_mps: [200.0, 20.0],
        altitude_m: Some(3000.0),
    };
    for seed in SEEDS {
        let mut sector = Sector::new(seed, 5, (0..9).map(create_aircraft).collect());
        sector.radars.iter_mut().zip([0.0, 0.7, 1.9, 3.1, 4.7]).for_each(|(r, s)| r.lag_s = s);
        let first = sector.run_cycles(4);
        let expected_ids = sector.get_pure_ids(&first);
        for _ in 0..30 {
            let picture = sector.run_cycle();
            assert_eq!(sector.get_pure_ids(&picture), expected_ids, "seed {seed}");
        }
    }
}

#[test]
fn boats_that_cross_at_one_point_keep_their_ids() {
    for seed in SEEDS {
        let boats = [2.0, -2.0].map(|north| Target::new([-300.0, -100.0 * north], [3.0, north]));
        let mut sector = Sector::new(seed, 4, boats.into());
        let before = sector.run_cycles(4);
        let expected_ids = sector.get_pure_ids(&before);
        let after = sector.run_cycles(200);
        assert_eq!(sector.get_pure_ids(&after), expected_ids, "seed {seed}");
    }
}

#[test]
fn boats_that_start_side_by_side_are_unmixed_when_they_part() {
    for seed in SEEDS {
        let boats = [0.7, -0.7].map(|east| Target::new([0.0; 2], [east, 5.0]));
        let mut sector = Sector::new(seed, 6, boats.into());
        let picture = sector.run_cycles(200);
        assert_eq!(sector.get_pure_ids(&picture).len(), 2, "seed {seed}");
    }
}

#[test]
fn a_false_merge_splits_and_names_its_origin() {
    for (seed, first_radar_count) in SEEDS.zip([1, 3].into_iter().cycle()) {
        let boats = [0.0, 2.0].map(|north| Target::new([500.0, 0.0], [0.0, north]));
        // Without other shared targets, a bias would explain the growing distance just as well.
        let buoys =
            (1..30).map(|index| Target::new([400.0 * f64::from(index) - 6e3, -2e3], [0.0; 2]));
        let mut sector = Sector::new(seed, 4, boats.into_iter().chain(buoys).collect());
        sector.radars.iter_mut().for_each(|radar| radar.hidden_targets.extend([0, 1]));
        for radar in &mut sector.radars[4 - first_radar_count..] {
            radar.hidden_targets.remove(&0);
        }
        sector.run_cycle();
        sector.radars[0].hidden_targets.remove(&1);
        let merged = sector.run_cycles(6);
        assert_eq!(merged.tracks.len(), 30, "seed {seed}");
        let origins: Vec<_> = (0..300)
            .flat_map(|_| sector.run_cycle().tracks.into_iter().filter_map(|track| track.origin))
            .collect();
        let picture = sector.run_cycle();
        let ids = sector.get_pure_ids(&picture);
        assert_eq!(origins.first(), Some(&TrackOrigin::SplitFrom(ids[0])), "seed {seed}");
        assert!(merged.find_track(ids[0]).is_some(), "seed {seed}");
    }
}

#[test]
fn a_broken_track_of_a_single_sensor_resumes_its_id() {
    for seed in SEEDS {
        let mut sector = Sector::new(seed, 1, draw_traffic(seed, 20));
        let before = sector.run_cycles(8);
        let expected_ids = sector.get_pure_ids(&before);
        sector.radars[0].hidden_targets.extend(0..10);
        let during = sector.run_cycles(3);
        assert_eq!(during.tracks.iter().filter(|track| track.age_cycles == 3).count(), 10);
        sector.radars[0].hidden_targets.clear();
        let after = sector.run_cycles(3);
        assert_eq!(sector.get_pure_ids(&after), expected_ids, "seed {seed}");
    }
}

#[test]
fn a_reboot_that_reuses_track_numbers_keeps_every_id() {
    for (seed, radar_count) in SEEDS.zip([1, 3].into_iter().cycle()) {
        let mut sector = Sector::new(seed, radar_count, draw_traffic(seed, 50));
        let before = sector.run_cycles(8);
        let expected_ids = sector.get_pure_ids(&before);
        sector.radars[0].reboot();
        let after = sector.run_cycles(3);
        assert_eq!(sector.get_pure_ids(&after), expected_ids, "seed {seed}");
        assert!(after.tracks.iter().all(|track| track.sources[0].boot == 2));
    }
}

#[test]
fn a_vanished_boat_ends_as_lost_beside_its_neighbour() {
    let boats = [100.0, 300.0].map(|x| Target::new([x, 0.0], [0.0; 2]));
    let mut sector = Sector::new(1, 4, boats.into());
    let before = sector.run_cycles(20);
    let ids: Vec<TrackId> = sector.get_pure_ids(&before);
    sector.radars.iter_mut().for_each(|radar| _ = radar.hidden_targets.insert(0));
    let ended: Vec<_> =
        (0..8).flat_map(|_| sector.run_cycle().ended).map(|e| (e.id, e.reason)).collect();
    assert_eq!(ended, [(ids[0], EndReason::Lost)]);
}

#[test]
fn a_crowd_settles_to_one_track_for_each_target() {
    for seed in 0..5 {
        let mut rng = Pcg64::seed_from_u64(seed);
        let draw_boat = |_| {
            let position_m = [400.0, 2000.0].map(|extent| extent * rng.random_range(-1.0..1.0));
            Target::new(position_m, [rng.random_range(-2.0..2.0), rng.random_range(-20.0..20.0)])
        };
        let mut sector = Sector::new(seed, 8, (0..300).map(draw_boat).collect());
        let picture = sector.run_cycles(8);
        assert_eq!(picture.tracks.len(), 300, "seed {seed}");
        assert!(picture.tracks.iter().all(|track| track.sources.len() == 8));
    }
}

fn create_biased_sector() -> Sector {
    let mut sector = Sector::new(1, 6, draw_traffic(1, 300));
    // Errors that all radars share cannot be observed, so these sum to zero.
    for (radar, scale) in sector.radars.iter_mut().zip([1.0, -0.6, 0.3, -1.0, 0.8, -0.5]) {
        let position_m = [25.0 * scale, -15.0 * scale];
        radar.true_bias = Bias { heading_deg: 0.9 * scale, position_m, clock_s: 0.15 * scale };
    }
    sector
}

#[track_caller]
fn assert_biases_known(sector: &Sector) {
    for radar in &sector.radars {
        let (actual, expected) = (radar.bias.mean, radar.true_bias);
        let offset_m = [0, 1].map(|axis| actual.position_m[axis] - expected.position_m[axis]);
        assert!(
            (actual.heading_deg - expected.heading_deg).abs() < 0.08,
            "{actual:?} {expected:?}"
        );
        assert!(offset_m[0].hypot(offset_m[1]) < 10.0, "{actual:?} {expected:?}");
        assert!((actual.clock_s - expected.clock_s).abs() < 0.04, "{actual:?} {expected:?}");
    }
}

#[test]
fn heading_position_and_clock_errors_are_estimated() {
    let mut sector = create_biased_sector();
    let picture = sector.run_cycles(15);
    assert_biases_known(&sector);
    assert_eq!(sector.get_pure_ids(&picture).len(), 300);
}

#[test]
fn a_new_solver_resumes_from_the_estimates_of_the_radars() {
    let mut sector = create_biased_sector();
    sector.run_cycles(15);
    sector.solver = BiasSolver::new();
    for _ in 0..10 {
        sector.run_cycle();
        assert_biases_known(&sector);
    }
}

#[test]
fn the_stated_accuracy_agrees_with_the_true_error() {
    let mut sector = Sector::new(1, 6, draw_traffic(1, 600));
    let picture = sector.run_cycles(20);
    let sum_squares = |values: Vec<f64>| values.iter().map(|value| value * value).sum::<f64>();
    let actual = sum_squares(picture.tracks.iter().map(|t| sector.compute_error_m(t)).collect());
    let stated = sum_squares(picture.tracks.iter().map(|t| t.accuracy_m.into()).collect());
    assert!((0.85..1.15).contains(&(actual / stated).sqrt()), "{actual} against {stated}");
}
