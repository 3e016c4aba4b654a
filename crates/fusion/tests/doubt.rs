//! Where two worlds give the same reports, the picture states the doubt and is false in neither.

#[allow(dead_code, reason = "each test file uses a part of the sector")]
mod sector;

use sector::{ListFilter, Sector, Target};
use trackmesh_fusion::Registry;
use trackmesh_types::*;

const SEEDS: std::ops::Range<u64> = 0..10;

/// Returns a sector of `targets`, followed by 29 buoys. No radar holds target 1.
fn create_sector(seed: u64, radar_count: usize, targets: [Target; 2]) -> Sector {
    let buoys = (1..30).map(|index| Target::new([400.0 * f64::from(index) - 6e3, -3e3], [0.0; 2]));
    let mut sector = Sector::new(seed, radar_count, targets.into_iter().chain(buoys).collect());
    sector.radars.iter_mut().for_each(|radar| radar.hidden_targets = [1].into());
    sector
}

/// Returns the fresh track of `picture` that lists a source of `target`.
fn find_fresh_track<'a>(sector: &Sector, picture: &'a Picture, target: usize) -> Option<&'a Track> {
    let mut tracks = picture.tracks.iter().filter(|track| !track.is_stale());
    tracks.find(|track| sector.list_targets(track).contains(&target))
}

/// Radar 0 holds ship 0, and is cut off for 60 s. Radar 1 then finds a ship where a turn would have
/// taken the first, which is ship `found_target`. Returns the sector and the ID of ship 0.
fn run_long_gap(seed: u64, found_target: usize, speed_mps: f64) -> (Sector, TrackId) {
    let mut sector = create_sector(seed, 2, [Target::new([0.0, 2e3], [speed_mps, 0.0]); 2]);
    sector.radars[1].hidden_targets.insert(0);
    let before = sector.run_cycles(15);
    let old_id = find_fresh_track(&sector, &before, 0).unwrap().id;
    sector.radars[0].is_silent = true;
    sector.targets[found_target].turn_by(80.0);
    sector.run_cycles(60);
    sector.radars[1].hidden_targets.remove(&found_target);
    (sector, old_id)
}

#[test]
fn a_ship_that_may_have_turned_unseen_names_the_stale_track_until_its_radar_returns() {
    for (seed, found_target) in SEEDS.flat_map(|seed| [(seed, 0), (seed, 1)]) {
        let (mut sector, old_id) = run_long_gap(seed, found_target, 10.0);
        let during = sector.run_cycles(20);
        let found = find_fresh_track(&sector, &during, found_target).unwrap();
        assert_eq!(found.possibly[..], [old_id], "seed {seed}");
        let stale = during.find_track(old_id).unwrap();
        assert!(stale.age_cycles == 80 && stale.velocity_mps()[0] > 7.0, "seed {seed}: {stale:?}");

        sector.radars[0].is_silent = false;
        let after = sector.run_cycles(8);
        let expected_id = [old_id, found.id][found_target];
        let track = find_fresh_track(&sector, &after, found_target).unwrap();
        assert_eq!((track.id, &track.possibly[..]), (expected_id, &[][..]), "seed {seed}");
        assert_eq!(find_fresh_track(&sector, &after, 0).unwrap().id, old_id, "seed {seed}");
    }
}

/// Radar 0 holds ship 0, and is cut off for 100 s. Radar 1 then finds a ship on another course near
/// its prediction. Before that it finds `newcomer_count` ships that cannot be ship 0.
fn run_late_turn(newcomer_count: usize) -> (Track, TrackId) {
    let mut sector = create_sector(0, 2, [Target::new([0.0, 2e3], [10.0, 0.0]); 2]);
    let buoys = (0..400).map(|index| [index % 20, index / 20].map(|i| 300.0 * f64::from(i)));
    sector.targets.extend(buoys.map(|[x, y]| Target::new([x - 3e3, -3500.0 - y], [0.0; 2])));
    let first_index = sector.targets.len();
    sector.radars[1].hidden_targets.insert(0);
    sector.radars[1].filter = Box::new(|list| list.sensor_range_m = 10e3);
    let before = sector.run_cycles(15);
    let old_id = find_fresh_track(&sector, &before, 0).unwrap().id;
    sector.radars[0].is_silent = true;
    sector.run_cycles(85);
    let [east_m, north_m] = sector.targets[0].position_m;
    sector.targets.extend((0..newcomer_count).map(|index| {
        let [column, row] = [index % 8, index / 8].map(|index| 200.0 * index as f64 - 700.0);
        Target::new([east_m + column, north_m + row], [-25.0, 0.0])
    }));
    sector.run_cycles(3);
    sector.radars[1].hidden_targets.extend(first_index..first_index + newcomer_count);
    sector.targets[0].turn_by(90.0);
    sector.run_cycles(12);
    sector.radars[1].hidden_targets.remove(&0);
    let picture = sector.run_cycles(5);
    (find_fresh_track(&sector, &picture, 0).unwrap().clone(), old_id)
}

#[test]
fn a_weak_match_after_a_long_gap_stays_a_hint_where_newcomers_are_common() {
    let (found, old_id) = run_late_turn(0);
    assert_eq!(found.id, old_id);
    let (found, old_id) = run_late_turn(64);
    assert_eq!(found.possibly[..], [old_id]);
}

#[test]
fn a_hint_survives_a_failover() {
    let (mut sector, old_id) = run_long_gap(0, 0, 10.0);
    let saved = sector.run_cycles(20);
    sector.registry = Registry::new(Scope::Global, Some(&saved), 600);
    for _ in 0..20 {
        let picture = sector.run_cycle();
        assert_eq!(find_fresh_track(&sector, &picture, 0).unwrap().possibly[..], [old_id]);
    }
}

/// Returns a filter that replaces the first tracks of a list by the exact states of stationary `targets`.
fn create_exact_filter(plane: LocalPlane, targets: &[Target]) -> ListFilter {
    let positions: Vec<_> =
        targets.iter().map(|t| plane.unproject(t.position_m).to_geo_point()).collect();
    Box::new(move |list| {
        for (track, &position) in list.tracks.iter_mut().zip(&positions) {
            (track.position, track.velocity_mps) = (position, [0.0; 2]);
        }
    })
}

/// Returns a sector with two boats that are `distance_m` apart, and their IDs. Radars 0 to 5 plot them
/// exactly, and radar 6 holds neither.
fn create_two_boats(distance_m: f64) -> (Sector, [TrackId; 2]) {
    let boats = [-0.5, 0.5].map(|share| Target::new([share * distance_m, 2e3], [0.0; 2]));
    let mut sector = create_sector(0, 7, boats);
    sector.radars.iter_mut().for_each(|radar| radar.hidden_targets.clear());
    sector.radars[6].hidden_targets = [0, 1].into();
    for radar in &mut sector.radars[..6] {
        radar.filter = create_exact_filter(sector.plane, &boats);
    }
    let before = sector.run_cycles(15);
    let old_ids = sector.get_pure_ids(&before);
    (sector, [old_ids[0], old_ids[1]])
}

/// Makes radar 6 hold the boats `targets`, and plot them at `easts_m`.
fn set_plots(sector: &mut Sector, targets: &[usize], easts_m: &[f64]) {
    let plots = Vec::from_iter(easts_m.iter().map(|&east_m| Target::new([east_m, 2e3], [0.0; 2])));
    sector.radars[6].filter = create_exact_filter(sector.plane, &plots);
    sector.radars[6].hidden_targets.retain(|target| !targets.contains(target));
}

fn set_silence(sector: &mut Sector, is_silent: bool) {
    sector.radars[..6].iter_mut().for_each(|radar| radar.is_silent = is_silent);
}

#[test]
fn a_boat_between_two_stale_tracks_names_both_and_takes_neither_id() {
    for (found_target, gap_cycles) in [(0, 6), (1, 6), (0, 40), (1, 40)] {
        let (mut sector, old_ids) = create_two_boats(60.0);
        set_silence(&mut sector, true);
        sector.run_cycles(gap_cycles);
        set_plots(&mut sector, &[found_target], &[0.0]);
        for cycle_count in [4, 16] {
            let picture = sector.run_cycles(cycle_count);
            let found = find_fresh_track(&sector, &picture, found_target).unwrap();
            assert!(old_ids.iter().all(|id| found.possibly.contains(id)), "{found:?}");
        }
        set_silence(&mut sector, false);
        set_plots(&mut sector, &[found_target], &[[-30.0, 30.0][found_target]]);
        let picture = sector.run_cycles(12);
        assert_eq!(sector.get_pure_ids(&picture)[..2], old_ids);
        assert!(picture.tracks.iter().all(|track| track.possibly.is_empty()));
    }
}

#[test]
fn two_boats_that_may_have_exchanged_their_tracks_name_each_other_until_their_radars_return() {
    for easts_m in [[-1.0, 1.0], [1.0, -1.0]] {
        let (mut sector, old_ids) = create_two_boats(60.0);
        set_silence(&mut sector, true);
        sector.run_cycles(6);
        set_plots(&mut sector, &[0, 1], &easts_m);
        for cycle_count in [4, 30] {
            let picture = sector.run_cycles(cycle_count);
            for [id, other_id] in [old_ids, [old_ids[1], old_ids[0]]] {
                assert_eq!(picture.find_track(id).unwrap().possibly[..], [other_id]);
            }
            assert_eq!(picture.tracks.len(), sector.targets.len());
        }
        set_silence(&mut sector, false);
        set_plots(&mut sector, &[0, 1], &[-30.0, 30.0]);
        let picture = sector.run_cycles(12);
        assert_eq!(sector.get_pure_ids(&picture)[..2], old_ids);
        assert!(picture.tracks.iter().all(|track| track.possibly.is_empty()));
    }
}

#[test]
fn a_partition_tests_a_young_tentative_source_against_the_stale_tracks() {
    let (mut sector, old_ids) = create_two_boats(100.0);
    set_plots(&mut sector, &[1], &[-12.0]);
    let saved = sector.run_cycles(3);
    assert_eq!(find_fresh_track(&sector, &saved, 1).unwrap().id, old_ids[0]);
    set_silence(&mut sector, true);
    set_plots(&mut sector, &[1], &[50.0]);
    let scope = Scope::Partial { root: NodeId(6), since: sector.cycle };
    sector.registry = Registry::new(scope, Some(&saved), 600);
    let picture = sector.run_cycles(6);
    assert_eq!(find_fresh_track(&sector, &picture, 1).unwrap().id, old_ids[1]);
    assert!(picture.find_track(old_ids[0]).unwrap().is_stale());
}

#[test]
fn a_new_leader_retests_a_source_that_was_confirmed_by_a_small_margin() {
    let (mut sector, old_ids) = create_two_boats(80.0);
    set_plots(&mut sector, &[1], &[-40.0]);
    let saved = sector.run_cycles(15);
    assert_eq!(find_fresh_track(&sector, &saved, 1).unwrap().id, old_ids[0]);
    set_plots(&mut sector, &[1], &[40.0]);
    sector.registry = Registry::new(Scope::Global, Some(&saved), 600);
    let picture = sector.run_cycles(70);
    assert_eq!(sector.get_pure_ids(&picture)[..2], old_ids);
}

#[test]
fn a_source_that_was_never_published_joins_no_track_after_a_long_gap() {
    let mut sector = create_sector(0, 3, [Target::new([0.0, 2e3], [0.0; 2]); 2]);
    sector.radars.iter_mut().for_each(|radar| radar.hidden_targets = [0, 1].into());
    sector.run_cycles(5);
    let reporter = Reporter { radar: NodeId(9), boot: 1, label_version: Cycle(0) };
    let members = vec![Member { reporter, number: Some(1), ages: SourceAges::default() }];
    let estimate = Estimate {
        domain: Domain::Surface,
        position_m: sector.targets[0].position_m,
        position_covariance: Covariance { xx: 400.0, xy: 0.0, yy: 400.0 },
        velocity_variance: 1.0,
        ..Estimate::default()
    };
    let tracks = vec![ClusterTrack { label: None, estimate, members }];
    let late = ClusterReport { cycle: sector.cycle, origin: FixedPoint::default(), tracks };
    sector.registry.add_report(&late);
    sector.run_cycles(40);
    sector.radars.iter_mut().for_each(|radar| radar.hidden_targets = [1].into());
    let picture = sector.run_cycles(5);
    let mut sources = picture.tracks.iter().flat_map(|track| track.sources.iter());
    assert!(sources.all(|source| source.radar != reporter.radar));
    assert!(find_fresh_track(&sector, &picture, 0).is_some());
}

#[test]
fn a_ship_that_may_have_turned_unseen_is_in_the_first_picture() {
    for seed in SEEDS {
        let (mut sector, old_id) = run_long_gap(seed, 0, 30.0);
        let picture = sector.run_cycle();
        let found = find_fresh_track(&sector, &picture, 0).map(|track| &track.possibly[..]);
        assert_eq!(found, Some(&[old_id][..]), "seed {seed}");
    }
}

/// Only radar 0 of 6 holds target 0, for 4 cycles. After a gap of 2, all find a target 40 m away.
#[test]
fn a_target_that_appears_beside_an_unconfirmed_track_does_not_take_its_id() {
    let targets = [500.0, 540.0].map(|east_m| Target::new([east_m, 0.0], [0.0; 2]));
    for (seed, found_target) in SEEDS.flat_map(|seed| [(seed, 0), (seed, 1)]) {
        let mut sector = create_sector(seed, 6, targets);
        sector.radars.iter_mut().for_each(|radar| radar.hidden_targets = [0, 1].into());
        sector.run_cycles(15);
        sector.radars[0].hidden_targets.remove(&0);
        let before = sector.run_cycles(4);
        let old_id = find_fresh_track(&sector, &before, 0).unwrap().id;
        sector.radars[0].hidden_targets.insert(0);
        sector.run_cycles(2);
        sector.targets[found_target] = targets[1];
        sector.radars.iter_mut().for_each(|radar| _ = radar.hidden_targets.remove(&found_target));
        let after = sector.run_cycles(3);
        let found = find_fresh_track(&sector, &after, found_target).unwrap();
        assert_eq!(found.possibly[..], [old_id], "seed {seed}: {found:?}");
    }
}

/// Radar 0 begins a track 220 m ahead of a ship, and then loses the ship. That is clutter, which
/// ends as the ship's track restarts, or else the ship's bow.
#[test]
fn a_track_ahead_of_a_ship_in_a_track_break_names_the_ship_and_is_not_merged() {
    for (seed, is_clutter) in SEEDS.flat_map(|seed| [(seed, true), (seed, false)]) {
        let ship = Target::new([500.0, 0.0], [0.0, 8.5]);
        let mut sector =
            create_sector(seed, 6, [ship, Target { position_m: [500.0, 220.0], ..ship }]);
        let before = sector.run_cycles(15);
        let ship_id = find_fresh_track(&sector, &before, 0).unwrap().id;
        sector.radars[0].hidden_targets.clear();
        sector.run_cycle();
        sector.radars[0].hidden_targets.insert(0);
        let during = sector.run_cycles(4);
        let ahead = find_fresh_track(&sector, &during, 1).unwrap();
        assert_eq!(ahead.possibly[..], [ship_id], "seed {seed}: {ahead:?}");
        sector.radars[0].hidden_targets = [usize::from(is_clutter)].into();
        let ends: Vec<_> = (0..15).flat_map(|_| sector.run_cycle().ended).collect();
        let reason = ends.iter().find(|end| end.id == ahead.id).map(|end| end.reason);
        assert_eq!(reason == Some(EndReason::Lost), is_clutter, "seed {seed}: {reason:?}");
    }
}

/// Radar 0 lists a boat under two numbers for 8 cycles. The second may as well be a small boat
/// alongside, which the other radar misses.
#[test]
fn a_second_number_of_one_radar_names_the_first_track_while_both_stand() {
    for seed in SEEDS {
        let mut sector = create_sector(seed, 2, [Target::new([500.0, 4e3], [5.0, 0.0]); 2]);
        let before = sector.run_cycles(20);
        let old_id = find_fresh_track(&sector, &before, 0).unwrap().id;
        sector.radars[0].hidden_targets.clear();
        let mut double_count = 0;
        for cycle_index in 0..24 {
            sector.radars[0].hidden_targets.extend((cycle_index == 8).then_some(0));
            let picture = sector.run_cycle();
            for track in picture.tracks.iter().filter(|t| before.find_track(t.id).is_none()) {
                assert!(cycle_index < 20, "seed {seed}: a double in cycle {cycle_index}");
                assert_eq!(track.possibly[..], [old_id], "seed {seed}, cycle {cycle_index}");
                double_count += 1;
            }
        }
        let after = sector.run_cycle();
        assert_eq!(find_fresh_track(&sector, &after, 1).unwrap().id, old_id, "seed {seed}");
        assert!(double_count > 0, "seed {seed}: the second number had no track");
    }
}

#[test]
fn one_possible_speed_does_not_outweigh_equally_new_observations_that_agree() {
    let mut speed_sum_mps = 0.0;
    for seed in SEEDS {
        let mut sector = create_sector(seed, 3, [Target::new([500.0, 4e3], [0.0; 2]); 2]);
        for (index, radar) in sector.radars.iter_mut().enumerate() {
            let mut list_count = 0;
            radar.filter = Box::new(move |list| {
                list_count += 1;
                let north_mps = if index == 0 && list_count == 31 { 6.0 } else { 0.0 };
                (list.tracks[0].velocity_mps, list.tracks[0].velocity_sigma_mps) =
                    ([0.0, north_mps], 0.5);
            });
        }
        let picture = sector.run_cycles(31);
        speed_sum_mps += find_fresh_track(&sector, &picture, 0).unwrap().velocity_mps()[1];
    }
    assert!(speed_sum_mps < 0.5 * SEEDS.end as f64, "the speeds sum to {speed_sum_mps} m/s");
}

/// Radar 0 plots a boat 2 km off for 6 cycles. That is an outlier, or its tracker follows clutter.
#[test]
fn a_long_bound_source_that_leaves_its_track_names_it() {
    let mut sector = create_sector(0, 4, [Target::new([500.0, 4e3], [5.0, 0.0]); 2]);
    let before = sector.run_cycles(30);
    let old_id = find_fresh_track(&sector, &before, 0).unwrap().id;
    sector.radars[0].filter = Box::new(|list| {
        list.tracks[0].position.lat_deg -= 0.02;
        list.tracks[0].velocity_mps = [0.0, 9.0];
    });
    let during = sector.run_cycles(6);
    let new_tracks = during.tracks.iter().filter(|track| before.find_track(track.id).is_none());
    assert_eq!(Vec::from_iter(new_tracks.map(|track| &track.possibly[..])), [[old_id]]);
}

#[test]
fn the_accuracy_of_boats_whose_sources_may_be_mixed_covers_their_distance() {
    let [close_m, apart_m] = [45.0, 450.0].map(|distance_m| {
        let boats = [0.0, distance_m].map(|east_m| Target::new([east_m, 1e3], [0.0; 2]));
        let mut sector = create_sector(0, 6, boats);
        sector.radars.iter_mut().for_each(|radar| radar.hidden_targets.clear());
        let picture = sector.run_cycles(8);
        find_fresh_track(&sector, &picture, 0).unwrap().accuracy_m
    });
    assert!(close_m > apart_m + 5, "accuracy_m is {close_m} beside a boat, and {apart_m} without");
}
