//! The `balance` promise of the balanced policy, on a model of the mesh.
//!
//! `SEED_COUNT=20 cargo test -p trackmesh-cluster --test balance` runs more seeds.

mod model;

use std::{collections::BTreeSet, time::Duration};

use model::{Area, Model, collect_heads};
use trackmesh_types::ClusteringPolicy;

const SECTOR: Area = [0.0, 0.0, 200.0, 100.0];
const CORRIDOR: Area = [110.0, 50.0, 130.0, 52.0];
const OPEN_SEA_TARGET_COUNT: usize = 4000;

#[expect(clippy::disallowed_methods, reason = "the variable selects seeds, and is not an input")]
fn get_seeds() -> std::ops::Range<u64> {
    0..std::env::var("SEED_COUNT").map_or(1, |count| count.parse().unwrap())
}

fn create_open_sea(policy: ClusteringPolicy, seed: u64) -> Model {
    let mut model = Model::new(policy, seed);
    model.add_radars(220, SECTOR, 20.0);
    model.add_radars(50, SECTOR, 70.0);
    model.add_targets(OPEN_SEA_TARGET_COUNT, SECTOR, 60.0);
    model
}

fn create_hotspot(policy: ClusteringPolicy, seed: u64) -> Model {
    let mut model = create_open_sea(policy, seed);
    model.add_targets(2000, CORRIDOR, 10.0);
    model
}

/// Runs the 10 cycles that the promise excuses, then asserts it for `cycle_count` cycles.
/// Returns the heads of the last cycle, and the number of heads that came or went.
#[track_caller]
fn assert_balanced(model: &mut Model, cycle_count: u64) -> (BTreeSet<usize>, usize) {
    let (mut heads, mut change_count) = (BTreeSet::new(), 0);
    let mut history = String::new();
    for index in 0..10 + cycle_count {
        let parts = model.run_cycle();
        let previous = std::mem::replace(&mut heads, collect_heads(&parts));
        let largest = parts.iter().max_by_key(|part| part.totals.radar_count).unwrap();
        history += &format!(" {:.2}/{}", largest.compute_ratio(), largest.loads.len());
        if index >= 10 {
            change_count += heads.symmetric_difference(&previous).count();
            for part in &parts {
                assert!(part.is_balanced(), "cycle {index}: {part:?}\nratio/heads:{history}");
            }
        }
    }
    (heads, change_count)
}

#[test]
fn a_hotspot_is_balanced_from_a_cold_start_with_few_head_changes() {
    for seed in get_seeds() {
        let mut model = create_hotspot(ClusteringPolicy::Balanced, seed);
        let (heads, change_count) = assert_balanced(&mut model, 100);
        assert!(change_count as f64 <= 0.005 * 100.0 * heads.len() as f64, "{change_count}");
    }
}

#[test]
fn a_crowd_that_appears_and_vanishes_at_once_is_balanced() {
    for seed in get_seeds() {
        let mut model = create_open_sea(ClusteringPolicy::Balanced, seed);
        assert_balanced(&mut model, 3);
        model.add_targets(8000, CORRIDOR, 10.0);
        assert_balanced(&mut model, 8);
        model.targets.truncate(OPEN_SEA_TARGET_COUNT);
        assert_balanced(&mut model, 8);
    }
}

#[test]
fn a_crowd_that_crosses_zones_at_250_mps_is_balanced() {
    for seed in get_seeds() {
        let mut model = create_open_sea(ClusteringPolicy::Balanced, seed);
        model.add_targets(1500, [60.0, 40.0, 65.0, 45.0], 10.0);
        for target in &mut model.targets[OPEN_SEA_TARGET_COUNT..] {
            target.velocity[0] += 250.0;
        }
        assert_balanced(&mut model, 150);
    }
}

#[test]
fn balance_returns_after_a_third_of_the_heads_and_then_all_of_them_die() {
    for seed in get_seeds() {
        let mut model = create_hotspot(ClusteringPolicy::Balanced, seed);
        let (mut heads, _) = assert_balanced(&mut model, 3);
        for step in [3, 1] {
            for &head in heads.iter().step_by(step) {
                model.radars[head].is_running = false;
            }
            heads = assert_balanced(&mut model, 8).0;
        }
    }
}

#[test]
fn both_sides_of_a_partition_are_balanced_and_so_is_the_healed_network() {
    for seed in get_seeds() {
        let mut model = create_hotspot(ClusteringPolicy::Balanced, seed);
        assert_balanced(&mut model, 3);
        for border_m in [120_000.0, 0.0, 25_000.0, 0.0] {
            for radar in &mut model.radars {
                radar.side = u8::from(radar.body.position[0] < border_m);
            }
            assert_balanced(&mut model, 6);
        }
    }
}

#[test]
fn a_radar_that_returns_from_isolation_unseats_no_head() {
    for seed in get_seeds() {
        let mut model = create_open_sea(ClusteringPolicy::Balanced, seed);
        let (heads, _) = assert_balanced(&mut model, 3);
        let index = (0..).find(|index| !heads.contains(index)).unwrap();
        model.radars[index].side = 1;
        let (mut heads, _) = assert_balanced(&mut model, 1);
        model.radars[index].side = 0;
        heads.remove(&index);
        for _ in 0..8 {
            let parts = model.run_cycle();
            assert!(parts.iter().all(model::Part::is_balanced), "{parts:?}");
            assert!(collect_heads(&parts).is_superset(&heads));
        }
    }
}

/// The group founds its zone out of reach, and its site then lies among the radars of the network.
#[test]
fn a_group_that_joins_takes_no_tracks_to_its_outdated_site() {
    for seed in get_seeds() {
        let mut model = Model::new(ClusteringPolicy::Balanced, seed);
        model.add_radars(48, [0.0, 0.0, 50.0, 30.0], 0.0);
        model.add_radars(8, [20.0, 10.0, 24.0, 14.0], 0.0);
        model.add_targets(700, [0.0, 0.0, 70.0, 30.0], 0.0);
        let is_in_group = |index: &usize| *index >= 48;
        for radar in &mut model.radars[48..] {
            (radar.side, radar.body.velocity) = (1, [1000.0, 0.0]);
        }
        (0..38).for_each(|_| drop(model.run_cycle()));
        model.radars[48..].iter_mut().for_each(|radar| radar.body.velocity = [0.0; 2]);
        assert_balanced(&mut model, 1);
        let group_track_count = model.run_cycle()[1].totals.track_count;
        model.radars.iter_mut().for_each(|radar| radar.side = 0);
        for _ in 0..4 {
            let part = model.run_cycle().remove(0);
            let loads = part.loads.iter().filter(|(head, _)| is_in_group(head));
            assert_eq!(loads.map(|(_, load)| load).sum::<u32>(), group_track_count, "{part:?}");
        }
        assert_balanced(&mut model, 5);
    }
}

/// Asserts the promise in each of `cycle_count` cycles, and returns the heads of the last.
#[track_caller]
fn assert_always_balanced(model: &mut Model, cycle_count: u64) -> BTreeSet<usize> {
    let mut heads = BTreeSet::new();
    for index in 0..cycle_count {
        let parts = model.run_cycle();
        assert!(parts.iter().all(model::Part::is_balanced), "cycle {index}: {parts:?}");
        heads = collect_heads(&parts);
    }
    heads
}

#[test]
fn two_zones_meet_although_heads_and_radars_accept_the_border_in_different_cycles() {
    for seed in get_seeds() {
        let mut model = Model::new(ClusteringPolicy::Balanced, seed);
        model.add_radars(66, [0.0, 0.0, 40.0, 30.0], 0.0);
        model.add_radars(66, [40.0, 0.0, 80.0, 30.0], 0.0);
        model.add_targets(700, [0.0, 0.0, 80.0, 30.0], 0.0);
        model.radars[66..].iter_mut().for_each(|radar| radar.side = 1);
        // All move after the founding, so that the border lies among the radars of side 0.
        (0..3).for_each(|_| drop(model.run_cycle()));
        let radar_bodies = model.radars.iter_mut().map(|radar| &mut radar.body);
        radar_bodies.chain(&mut model.targets).for_each(|body| body.position[0] += 20e3);
        let (heads, _) = assert_balanced(&mut model, 1);
        model.radars.iter_mut().for_each(|radar| radar.side = 0);
        for excess_cost in [8.0, 0.0] {
            heads.range(..66).for_each(|&head| model.radars[head].excess_cost = excess_cost);
            assert_always_balanced(&mut model, 10);
        }
    }
}

#[test]
fn a_fast_group_turns_to_its_own_zone_without_a_cycle_of_imbalance() {
    for seed in get_seeds() {
        let mut model = Model::new(ClusteringPolicy::Balanced, seed);
        model.add_radars(24, [0.0, 0.0, 6.0, 6.0], 0.0);
        model.add_targets(100, [0.0, 0.0, 6.0, 6.0], 0.0);
        assert_balanced(&mut model, 1);
        model.add_radars(12, [19.0, 0.0, 21.0, 2.0], 0.0);
        model.add_targets(300, [19.0, 0.0, 23.0, 6.0], 0.0);
        model.radars[24..].iter_mut().for_each(|radar| radar.body.velocity = [0.0, 200.0]);
        let (heads, _) = assert_balanced(&mut model, 1);
        let group = Vec::from_iter((24..36).filter(|index| !heads.contains(index)));
        group.iter().for_each(|&index| model.radars[index].excess_cost = 8.0);
        assert_always_balanced(&mut model, 6);
        group.iter().for_each(|&index| model.radars[index].side = 1);
        assert_always_balanced(&mut model, 6);
    }
}

#[test]
fn heads_whose_load_reports_take_300_ms_are_not_replaced() {
    let mut model = Model::new(ClusteringPolicy::Balanced, 0);
    model.add_radars(48, [0.0, 0.0, 40.0, 30.0], 0.0);
    model.add_targets(400, [0.0, 0.0, 40.0, 30.0], 0.0);
    let (heads, _) = assert_balanced(&mut model, 1);
    model.message_delay = Duration::from_millis(300);
    for _ in 0..12 {
        assert_eq!(assert_always_balanced(&mut model, 1), heads);
    }
}

#[test]
fn a_small_network_stays_balanced_while_its_last_targets_vanish() {
    for seed in get_seeds() {
        let mut model = Model::new(ClusteringPolicy::Balanced, seed);
        model.add_radars(4, [0.0, 0.0, 2.0, 2.0], 0.0);
        model.add_targets(12, [0.0, 0.0, 6.0, 6.0], 0.0);
        model.targets.sort_by(|a, b| a.position[0].total_cmp(&b.position[0]));
        assert_balanced(&mut model, 1);
        while model.targets.len() > 2 {
            model.targets.truncate(model.targets.len() - 2);
            let parts = model.run_cycle();
            assert!(parts[0].is_balanced(), "{parts:?}");
        }
    }
}

#[test]
fn the_tracks_of_an_undeliverable_report_spread_over_many_heads() {
    let mut model = create_open_sea(ClusteringPolicy::Balanced, 1);
    assert_balanced(&mut model, 1);
    let counts = model.reassign_share([100e3, 50e3]);
    let total: usize = counts.values().sum();
    assert!(counts.values().all(|&count| 3 * count < total), "{counts:?}");
}

#[test]
fn a_thin_line_with_one_hotspot_is_balanced() {
    for seed in get_seeds() {
        let mut model = Model::new(ClusteringPolicy::Balanced, seed);
        for index in 0..60 {
            let west = f64::from(index) * 10.0;
            model.add_radars(2, [west, 0.0, west + 10.0, 4.0], 10.0);
        }
        model.add_targets(500, [0.0, 0.0, 600.0, 4.0], 30.0);
        model.add_targets(3000, [100.0, 0.0, 104.0, 2.0], 10.0);
        assert_balanced(&mut model, 30);
    }
}

#[test]
fn networks_of_any_size_in_one_clump_are_balanced() {
    for seed in get_seeds() {
        for (radar_count, target_count) in [(3, 10), (20, 100), (60, 30), (300, 1000)] {
            let mut model = Model::new(ClusteringPolicy::Balanced, seed);
            model.add_radars(radar_count, [0.0, 0.0, 20.0, 14.0], 20.0);
            model.add_targets(target_count, [0.0, 0.0, 20.0, 14.0], 30.0);
            assert_balanced(&mut model, 20);
        }
    }
}

#[test]
fn splitting_caps_the_load_of_the_hotspot() {
    let mut model = create_hotspot(ClusteringPolicy::NuFtgSplit, 1);
    let parts = (0..20).map(|_| model.run_cycle()).last().unwrap();
    let part = parts.iter().max_by_key(|part| part.totals.radar_count).unwrap();
    let nominal_load = 12 * part.totals.track_count / part.totals.radar_count;
    assert!(part.loads.values().all(|&load| load < 2 * nominal_load), "{part:?}");
}

#[test]
fn whole_radar_policies_give_nearly_every_track_a_head_but_leave_the_hotspot() {
    use ClusteringPolicy::{Heed, Leach, NuFtg, NuFtgLeastLoaded};
    for policy in [NuFtg, NuFtgLeastLoaded, Heed, Leach] {
        let mut model = create_hotspot(policy, 1);
        let parts = (0..15).map(|_| model.run_cycle()).last().unwrap();
        let part = parts.iter().max_by_key(|part| part.totals.radar_count).unwrap();
        let load: u32 = part.loads.values().sum();
        assert!(f64::from(load) > 0.97 * f64::from(part.totals.track_count), "{policy:?}");
        assert!((5..100).contains(&part.loads.len()), "{policy:?}: {part:?}");
        assert!(part.compute_ratio() > 2.0, "{policy:?}: {part:?}");
    }
}

#[test]
fn a_network_of_under_24_radars_has_one_head() {
    let cases = [(5, 1), (23, 1), (26, 2)].map(|case| [(case, 50), (case, 300)]);
    for ((radar_count, expected_count), target_count) in cases.concat() {
        let mut model = Model::new(ClusteringPolicy::Balanced, 1);
        model.add_radars(radar_count, [0.0, 0.0, 20.0, 14.0], 20.0);
        model.add_targets(target_count, [0.0, 0.0, 20.0, 14.0], 30.0);
        assert_balanced(&mut model, 1);
        assert_eq!(assert_balanced(&mut model, 1).0.len(), expected_count, "{radar_count} radars");
    }
}
