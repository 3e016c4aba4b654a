//! Each ID follows one target in a crowd, while the root repairs the mixed sources.

#[allow(dead_code, reason = "each test file uses a part of the sector")]
mod sector;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use sector::{Sector, Target};
use trackmesh_types::{EndReason, Picture, TrackId};

const SEEDS: Range<u64> = 0..20;

/// Returns `count` boats within 40 m of the origin, whose velocities differ by up to `spread_mps`.
fn draw_huddle(seed: u64, count: usize, spread_mps: f64) -> Vec<Target> {
    let mut rng = Pcg64::seed_from_u64(seed);
    let mut draw_vector = |limit: f64| [(); 2].map(|()| limit * rng.random_range(-1.0..1.0));
    (0..count).map(|_| Target::new(draw_vector(40.0), draw_vector(spread_mps))).collect()
}

/// Returns the smallest distance between two of `boats` after `seconds`.
fn compute_min_distance_m(boats: &[Target], seconds: f64) -> f64 {
    let positions: Vec<_> = boats.iter().map(|boat| boat.predict_position(seconds)).collect();
    let pairs = (0..boats.len()).flat_map(|a| (0..a).map(move |b| (a, b)));
    let distances_m = pairs
        .map(|(a, b)| (positions[a][0] - positions[b][0]).hypot(positions[a][1] - positions[b][1]));
    distances_m.fold(f64::INFINITY, f64::min)
}

/// Runs until every track holds one target only, and returns the ID of each target.
#[track_caller]
fn wait_for_pure_ids(sector: &mut Sector, cycle_count: usize) -> BTreeMap<TrackId, usize> {
    let picture = sector.run_cycles(cycle_count);
    sector.get_pure_ids(&picture).into_iter().zip(0..).collect()
}

#[track_caller]
fn assert_targets_listed(sector: &Sector, picture: &Picture, expected: &BTreeMap<TrackId, usize>) {
    for (&id, target) in expected {
        let actual = picture.find_track(id).map(|track| sector.list_targets(track));
        assert!(
            actual.iter().flatten().any(|other| other == target),
            "{id} lost {target}: {actual:?}"
        );
    }
}

/// Returns a sector whose first head takes every target within a kilometre of the boats.
fn create_sector(seed: u64, radar_count: usize, mut boats: Vec<Target>) -> Sector {
    boats.iter_mut().for_each(|boat| boat.position_m[0] -= 1000.0);
    Sector::new(seed, radar_count, boats)
}

/// Uses the huddles whose closest two boats end `distances_m` apart.
fn assert_huddles_unmix(distances_m: Range<f64>) {
    for seed in SEEDS {
        let mut huddles = (seed..).step_by(SEEDS.count()).map(|seed| draw_huddle(seed, 5, 1.5));
        let boats = huddles
            .find(|boats| distances_m.contains(&compute_min_distance_m(boats, 200.0)))
            .unwrap();
        let mut sector = create_sector(seed, 8, boats);
        let first_ids: BTreeSet<_> = sector.run_cycle().tracks.iter().map(|t| t.id).collect();
        let expected = wait_for_pure_ids(&mut sector, 200);
        assert!(expected.keys().eq(&first_ids), "seed {seed}");
        for _ in 0..50 {
            let picture = sector.run_cycle();
            assert_targets_listed(&sector, &picture, &expected);
        }
    }
}

#[test]
fn boats_that_start_within_their_errors_are_unmixed_without_a_new_id() {
    assert_huddles_unmix(60.0..f64::INFINITY);
}

#[test]
fn boats_that_end_30_to_60_m_apart_are_unmixed_without_a_new_id() {
    assert_huddles_unmix(30.0..60.0);
}

#[test]
fn breaks_among_boats_that_no_radar_can_separate_make_no_new_id() {
    for seed in SEEDS {
        let mut sector = create_sector(seed, 2, draw_huddle(seed, 3, 0.0));
        let list_ids = |picture: Picture| picture.tracks.iter().map(|t| t.id).collect::<Vec<_>>();
        let expected = list_ids(sector.run_cycle());
        for (radar, cycle_index) in (0..2).flat_map(|radar| (0..10).map(move |i| (radar, i))) {
            sector.radars[radar].hidden_targets =
                (4..7).contains(&cycle_index).then_some(0).into_iter().collect();
            assert_eq!(list_ids(sector.run_cycle()), expected, "seed {seed}");
        }
    }
}

#[test]
fn accumulated_evidence_unmixes_boats_that_one_cycle_cannot() {
    for seed in SEEDS {
        let boats = [0.0, 45.0, 90.0].map(|north| Target::new([0.0, north], [0.0; 2]));
        let mut sector = create_sector(seed, 8, boats.into());
        let picture = sector.run_cycles(100);
        assert_eq!(sector.get_pure_ids(&picture).len(), 3, "seed {seed}");
    }
}

#[test]
fn clutter_does_not_displace_a_source_of_a_boat_beside_it() {
    for seed in SEEDS {
        let boats = [0.0, 30.0, 60.0].map(|north| Target::new([0.0, north], [0.0; 2]));
        let mut sector = create_sector(seed, 6, boats.into());
        sector.radars.iter_mut().for_each(|radar| _ = radar.hidden_targets.insert(2));
        sector.run_cycles(20);
        sector.radars[0].hidden_targets.clear();
        for _ in 0..8 {
            let picture = sector.run_cycle();
            let mut single_sensor_tracks =
                picture.tracks.iter().filter(|track| track.sources.len() == 1);
            assert!(
                single_sensor_tracks.all(|track| sector.list_targets(track) == [2]),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn a_target_that_turns_hard_during_a_break_resumes_its_id() {
    for seed in SEEDS {
        let aircraft = Target { altitude_m: Some(100.0), ..Target::new([0.0; 2], [30.0, 0.0]) };
        let mut sector = create_sector(seed, 3, vec![aircraft]);
        let before = sector.run_cycles(20);
        sector.radars.iter_mut().for_each(|radar| _ = radar.hidden_targets.insert(0));
        for _ in 0..3 {
            sector.targets[0].turn_by(15.0);
            sector.run_cycle();
        }
        sector.radars.iter_mut().for_each(|radar| radar.hidden_targets.clear());
        let ends: Vec<_> = (0..8).flat_map(|_| sector.run_cycle().ended).collect();
        assert!(ends.iter().all(|end| end.reason != EndReason::Lost), "seed {seed}");
        assert_eq!(sector.run_cycle().tracks[0].id, before.tracks[0].id, "seed {seed}");
    }
}

#[test]
fn a_crowd_on_the_edge_between_heads_settles() {
    for seed in 0..5 {
        let mut rng = Pcg64::seed_from_u64(seed);
        let draw_boat = |_| {
            let position_m = [300.0, 2000.0].map(|extent| extent * rng.random_range(-1.0..1.0));
            Target::new(position_m, [rng.random_range(-2.0..2.0), rng.random_range(-20.0..20.0)])
        };
        let mut sector = Sector::new(seed, 8, (0..300).map(draw_boat).collect());
        assert_eq!(sector.run_cycles(8).tracks.len(), 300, "seed {seed}");
    }
}

fn assert_clutter_stays_apart(buoy_count: u32, warmup_cycle_count: usize) {
    let count_merges = |seed: u64| {
        let clutter = [-2.5, 2.5].map(|east| Target::new([0.0; 2], [east, 0.0]));
        // The buoys show that the radars miss no target, and that no target is new.
        let buoys = (0..buoy_count)
            .map(|index| Target::new([400.0 * f64::from(index) - 6e3, -3e3], [0.0; 2]));
        let mut sector = create_sector(seed, 3, clutter.into_iter().chain(buoys).collect());
        sector.radars.iter_mut().for_each(|radar| radar.hidden_targets.extend([0, 1]));
        sector.run_cycles(warmup_cycle_count);
        sector.targets[..2].iter_mut().for_each(|target| target.position_m = [-1000.0, 0.0]);
        for index in 0..2 {
            sector.radars[index].hidden_targets.remove(&index);
            sector.run_cycle();
        }
        usize::from(sector.run_cycles(3).tracks.len() < sector.targets.len())
    };
    // Noise brings one pair in ten within the narrow gate, and most within the usual one.
    let merge_count: usize = SEEDS.map(count_merges).sum();
    assert!(merge_count <= 4, "{merge_count} pairs merged");
}

#[test]
fn clutter_of_two_radars_stays_apart_where_a_third_sees_nothing() {
    assert_clutter_stays_apart(30, 20);
}

#[test]
#[should_panic(expected = "pairs merged")]
fn clutter_of_two_radars_stays_apart_in_a_sector_without_targets() {
    assert_clutter_stays_apart(0, 5);
}

#[test]
#[should_panic(expected = "tracks mix two boats")]
fn close_pairs_of_boats_are_unmixed_by_radars_with_offsets_that_each_miss_one() {
    // Of every ten boats, two are as far apart as the offsets of the first and the last radar.
    let create_boat = |index: u32| {
        let east_m = if index % 10 == 1 { 60.0 } else { 400.0 * f64::from(index % 10) };
        Target::new([east_m, 400.0 * f64::from(index / 10) - 2e3], [0.0; 2])
    };
    let mut mixed_count = 0;
    for seed in SEEDS {
        let mut sector = create_sector(seed, 3, (0..100).map(create_boat).collect());
        for (radar, offset_m) in sector.radars.iter_mut().zip([30.0, -10.0, -30.0]) {
            radar.true_bias.position_m = [offset_m, 0.0];
        }
        // The first radar lacks the eastern boat of each pair, and the last radar the western one.
        sector.radars[0].hidden_targets.extend((1..100).step_by(10));
        sector.radars[2].hidden_targets.extend((0..100).step_by(10));
        for track in &sector.run_cycles(60).tracks {
            mixed_count += usize::from(BTreeSet::from_iter(sector.list_targets(track)).len() > 1);
        }
    }
    assert_eq!(mixed_count, 0, "tracks mix two boats");
}

#[test]
fn only_sources_with_a_close_rival_stay_tentative() {
    let [apart_count, close_count] = [2000.0, 10.0].map(|distance_m| {
        let boats = [0.0, distance_m].map(|north| Target::new([0.0, north], [0.0; 2]));
        let mut sector = create_sector(1, 4, boats.into());
        sector.run_cycles(10);
        sector.tentative_count = 0;
        sector.run_cycle();
        sector.tentative_count
    });
    assert_eq!((apart_count, close_count), (0, 8));
}

#[test]
fn a_radar_reports_at_most_64_tracks_of_one_cell_and_all_others() {
    let spot = (0..2000).map(|_| Target::new([2050.0, 50.0], [0.0; 2]));
    let others = (0..10).map(|index| Target::new([-3000.0, 500.0 * f64::from(index)], [0.0; 2]));
    let mut sector = Sector::new(1, 1, spot.chain(others).collect());
    let picture = sector.run_cycles(2);
    let fresh_tracks = picture.tracks.iter().filter(|track| !track.is_stale());
    let (in_spot, outside): (Vec<_>, Vec<_>) =
        fresh_tracks.partition(|track| sector.list_targets(track)[0] < 2000);
    assert_eq!(outside.len(), 10);
    // The noise spreads the spot over up to 9 cells.
    assert!((64..=9 * 64).contains(&in_spot.len()), "{} tracks", in_spot.len());
}

/// Returns a sector of two radars with `shared_count` common boats and 18 pairs of vessels that are
/// `distance_m` apart. Each radar detects one vessel of each pair.
fn create_sector_with_pairs(seed: u64, shared_count: u32, distance_m: f64) -> Sector {
    let create_pair = |index: u32| {
        let (sin, cos) = f64::from(index).sin_cos();
        let [east_m, north_m] = [index % 6, index / 6].map(|it| 1500.0 * f64::from(it));
        [0.0, distance_m].map(|metres| {
            Target::new([east_m + metres * sin - 4e3, north_m + metres * cos], [0.0, 0.5])
        })
    };
    let create_boat = |index: u32| {
        let [east_m, south_m] = [index % 15, index / 15].map(|it| 900.0 * f64::from(it));
        Target::new([east_m - 6e3, -2e3 - south_m], [3.0, 0.0])
    };
    let targets = (0..18).flat_map(create_pair).chain((0..shared_count).map(create_boat));
    let mut sector = Sector::new(seed, 2, targets.collect());
    for (index, radar) in sector.radars.iter_mut().enumerate() {
        radar.hidden_targets.extend((index..36).step_by(2));
    }
    sector
}

#[test]
fn vessels_that_stayed_two_before_an_outage_do_not_merge_after_it() {
    for (seed, silent_count) in (0..6).zip([1, 2].into_iter().cycle()) {
        let mut sector = create_sector_with_pairs(seed, 100, 300.0);
        // The second vessel of each pair arrives from a distance, so the first scans do not merge them.
        for target in sector.targets[..36].iter_mut().step_by(2) {
            target.position_m[1] -= 600.0;
            target.velocity_mps[1] += 10.0;
        }
        sector.run_cycles(60);
        sector.targets[..36].iter_mut().for_each(|target| target.velocity_mps[1] = 0.5);
        let expected = wait_for_pure_ids(&mut sector, 10);
        sector.radars[..silent_count].iter_mut().for_each(|radar| radar.is_silent = true);
        sector.run_cycles(9);
        sector.radars.iter_mut().for_each(|radar| radar.is_silent = false);
        for _ in 0..10 {
            let picture = sector.run_cycle();
            assert_targets_listed(&sector, &picture, &expected);
        }
    }
}

#[test]
fn vessels_that_are_farther_apart_than_the_longest_hull_stay_two() {
    for seed in 0..5 {
        let mut sector = create_sector_with_pairs(seed, 30, 450.0);
        assert_eq!(wait_for_pure_ids(&mut sector, 30).len(), 66, "seed {seed}");
    }
}
