//! Corrections of tracks whose radars are cut off or restart, and several corrections of one track.

use rand::{Rng, SeedableRng, seq::IndexedRandom};

use trackmesh_fusion::add_correction;

use super::*;

/// Exceeds the noise of a track, with that of its dead reckoning over a short cut.
const MAX_ERROR_M: f64 = 250.0;

impl Harbour {
    /// Returns the track within `MAX_ERROR_M` of `target` that lists a source of it.
    fn find_true_track(&self, target: usize) -> Option<&Track> {
        let position = self.sector.plane.unproject(self.sector.targets[target].position_m);
        self.picture.tracks.iter().find(|track| {
            self.sector.list_targets(track).contains(&target)
                && GeoPoint::from(track.position).to_ecef().distance_m(position) <= MAX_ERROR_M
        })
    }

    fn merge_pair(&mut self, seed: u64) {
        let [track, other] = self.get_pair_ids();
        self.save_change(seed, Some(Merge { track, other }));
    }
}

#[test]
fn the_undo_of_a_merge_gives_a_part_without_a_radar_its_own_position_and_age() {
    for (seed, cut_index) in SEEDS.flat_map(|seed| [(seed, 0), (seed, 1)]) {
        let mut harbour = Harbour::create_with_pair(seed, 1500.0, 0);
        harbour.merge_pair(seed);
        harbour.run_cycles(5);
        harbour.sector.radars[cut_index].is_silent = true;
        harbour.run_cycles(8);
        harbour.save_change(seed, None);
        harbour.run_cycles(10);
        let ages = [0, 1].map(|target| harbour.find_true_track(target).map(|it| it.age_cycles));
        assert_eq!([ages[cut_index], ages[1 - cut_index]], [Some(20), Some(0)], "seed {seed}");
    }
}

#[test]
fn a_merge_with_a_transponder_lapses_when_its_fixes_diverge() {
    for seed in SEEDS {
        let mut harbour = Harbour::create_with_pair(seed, 900.0, 1);
        harbour.sector.radars[0].hidden_targets.insert(0);
        harbour.run_cycles(70);
        let own = harbour.picture.tracks.iter().find(|track| track.is_transmitting()).unwrap();
        let (track, other) = (own.id, harbour.get_radar_track(1).id);
        harbour.save_change(seed, Some(Merge { track, other }));
        harbour.assert_lasts(seed, |it| it.count_corrections() == 1);
        harbour.sector.targets[0].velocity_mps[0] -= 10.0;
        harbour.run_cycles(85);
        assert_eq!(
            (harbour.count_corrections(), harbour.find_address(1)),
            (0, None),
            "seed {seed}"
        );
    }
}

#[test]
fn a_merge_of_a_stale_part_lasts_when_its_radar_returns() {
    for seed in SEEDS {
        let mut harbour = Harbour::create_with_pair(seed, 900.0, 0);
        harbour.sector.radars[1].is_silent = true;
        harbour.run_cycles(8);
        harbour.merge_pair(seed);
        harbour.sector.radars[1].is_silent = false;
        harbour.run_cycles(5);
        let id = harbour.get_pair_ids()[0];
        harbour
            .assert_lasts(seed, |it| it.get_pair_ids() == [id; 2] && it.count_corrections() == 1);
    }
}

#[test]
fn a_merge_covers_the_restart_of_each_part() {
    for seed in SEEDS {
        let mut harbour = Harbour::create_with_pair(seed, 900.0, 0);
        harbour.merge_pair(seed);
        let id = harbour.get_pair_ids()[0];
        for indexes in [&[0][..], &[1], &[0, 1]] {
            indexes.iter().for_each(|&index| harbour.sector.radars[index].reboot());
            harbour.run_cycles(5);
            harbour.assert_lasts(seed, |it| it.get_pair_ids() == [id; 2]);
        }
        harbour.save_change(seed, None);
        assert!([0, 1].iter().all(|&it| harbour.find_true_track(it).is_some()), "seed {seed}");
    }
}

#[test]
fn a_partition_keeps_a_merge_through_a_restart_and_ends_it_when_its_parts_diverge() {
    for seed in SEEDS {
        let mut harbour = Harbour::create_with_pair(seed, 900.0, 0);
        harbour.merge_pair(seed);
        harbour.run_cycles(3);
        let (id, saved) = (harbour.get_pair_ids()[0], harbour.picture.annotations.clone());
        let scope = Scope::Partial { root: NodeId(1), since: harbour.sector.cycle + 1 };
        harbour.sector.registry = Registry::new(scope, Some(&harbour.picture), 600);
        let run_partition = |harbour: &mut Harbour, cycle_count| {
            for _ in 0..cycle_count {
                harbour.picture = harbour.sector.run_cycle();
                harbour.sector.registry.set_track_corrections(saved.corrections.clone());
            }
        };
        run_partition(&mut harbour, 10);
        harbour.sector.radars[1].reboot();
        run_partition(&mut harbour, 20);
        assert_eq!(harbour.get_pair_ids(), [id; 2], "seed {seed}");
        harbour.sector.targets[1].velocity_mps[0] += 10.0;
        run_partition(&mut harbour, 70);
        assert!([0, 1].iter().all(|&it| harbour.find_true_track(it).is_some()), "seed {seed}");
    }
}

#[test]
fn a_second_merge_ends_neither_and_their_undos_restore_three_tracks() {
    for seed in SEEDS {
        // The merged track of the first two is the newer part of the second merge.
        let targets = [2400.0, 1200.0, 0.0].map(|east_m| Target::new([east_m, 500.0], [0.0; 2]));
        let mut harbour = Harbour::new(seed, &targets, 0);
        harbour.sector = Sector::new(seed, 3, targets.into());
        harbour.sector.radars.iter_mut().for_each(|radar| radar.hidden_targets = [0, 1, 2].into());
        for index in [2, 1, 0] {
            harbour.sector.radars[index].hidden_targets.remove(&index);
            harbour.run_cycles(12);
        }
        harbour.merge_pair(seed);
        let [track, other] = [0, 2].map(|target| harbour.get_radar_track(target).id);
        harbour.sector.correction_edit = Some((CORRECTION_ID + 1, Some(Merge { track, other })));
        harbour.run_cycles(2);
        harbour
            .assert_lasts(seed, |it| (it.picture.tracks.len(), it.count_corrections()) == (1, 2));
        harbour.sector.correction_edit = Some((CORRECTION_ID + 1, None));
        harbour.run_cycles(5);
        harbour.save_change(seed, None);
        assert!((0..3).all(|target| harbour.find_true_track(target).is_some()), "seed {seed}");
    }
}

/// The marks follow only one separation of a track in each picture.
#[test]
fn the_merges_of_one_track_lapse_in_separate_pictures() {
    let positions_m = [[500.0, 0.0], [-250.0, 433.0], [-250.0, -433.0]];
    let targets = positions_m.map(|position_m| Target::new(position_m, [0.0; 2]));
    let mut harbour = Harbour::new(0, &targets, 0);
    harbour.sector = Sector::new(0, 3, targets.into());
    harbour.sector.radars.iter_mut().for_each(|radar| radar.hidden_targets = [0, 1, 2].into());
    for index in 0..3 {
        harbour.sector.radars[index].hidden_targets.remove(&index);
        harbour.run_cycles(12);
    }
    for (id, pair) in [(1, [1, 2]), (2, [0, 1])] {
        let [track, other] = pair.map(|target| harbour.get_radar_track(target).id);
        harbour.sector.correction_edit = Some((id, Some(Merge { track, other })));
        harbour.run_cycles(4);
    }
    harbour.sector.targets[0].position_m[1] -= 3000.0;
    harbour.sector.targets[1].position_m[1] += 3000.0;
    let mut counts = Vec::new();
    for _ in 0..10 {
        counts.push(harbour.count_corrections());
        harbour.run_cycles(1);
    }
    counts.dedup();
    assert_eq!(counts, [2, 1, 0]);
}

#[test]
fn a_split_lasts_when_both_radars_restart() {
    for seed in SEEDS {
        let mut harbour = Harbour::create_with_pair(seed, 20.0, 0);
        let (track, sources) =
            (harbour.get_pair_ids()[0], harbour.get_radar_track(1).sources[1..].to_vec());
        harbour.save_change(seed, Some(Split { track, sources }));
        harbour.run_cycles(15);
        let ids = harbour.get_pair_ids();
        harbour.sector.radars.iter_mut().for_each(|radar| radar.reboot());
        harbour.run_cycles(8);
        harbour.assert_lasts(seed, |it| it.get_pair_ids() == ids && it.count_corrections() == 1);
    }
}

#[test]
fn the_split_source_of_a_dead_radar_has_the_age_of_that_radar() {
    for seed in SEEDS {
        let mut harbour = Harbour::create_with_pair(seed, 20.0, 0);
        let (track, sources) =
            (harbour.get_pair_ids()[0], harbour.get_radar_track(1).sources[1..].to_vec());
        harbour.sector.radars[1].is_silent = true;
        harbour.run_cycles(20);
        harbour.save_change(seed, Some(Split { track, sources }));
        assert_eq!(harbour.find_true_track(1).map(|it| it.age_cycles), Some(22), "seed {seed}");
    }
}

#[test]
fn a_rebinding_of_stale_tracks_keeps_both_ships_and_lasts_through_a_restart() {
    let address = TransponderId::Mmsi(MMSI);
    for seed in SEEDS {
        let mut harbour = Harbour::create_with_pair(seed, 1200.0, 2);
        let track = harbour.get_pair_ids()[1];
        harbour.sector.radars.iter_mut().for_each(|radar| radar.is_silent = true);
        harbour.run_cycles(6);
        harbour.save_change(seed, Some(Rebind { track, address }));
        harbour.run_cycles(3);
        assert!([0, 1].iter().all(|&it| harbour.find_true_track(it).is_some()), "seed {seed}");
        for radar in &mut harbour.sector.radars {
            radar.reboot();
            radar.is_silent = false;
        }
        harbour.run_cycles(5);
        harbour.assert_lasts(seed, |it| it.find_address(1) == Some(address));

        harbour.save_change(seed, None);
        harbour.run_cycles(25);
        let addresses = [MMSI, MMSI + 1].map(|mmsi| Some(TransponderId::Mmsi(mmsi)));
        assert_eq!([0, 1].map(|target| harbour.find_address(target)), addresses, "seed {seed}");
    }
}

#[test]
fn the_drop_of_a_moving_echo_lapses_when_its_source_turns() {
    for seed in SEEDS {
        let mut harbour = Harbour::create_with_pair(seed, 5000.0, 0);
        harbour.save_change(seed, Some(Drop { track: harbour.get_radar_track(0).id }));
        harbour.sector.targets[0].turn_by(90.0);
        harbour.run_cycles(20);
        assert_eq!(harbour.count_corrections(), 0, "seed {seed}");
    }
}

/// Each of two ships has its own radar. Whatever the officer has requested and undone, each ship has a
/// track at its position with the age of its radar's data, unless a listed merge covers it.
#[test]
fn random_corrections_and_undos_under_faults_agree_with_the_truth() {
    /// A restart, a return and an undo are complete after this many cycles.
    const SETTLING_CYCLES: usize = 4;
    let mut undo_count = 0;
    for seed in 0..60 {
        let rng = &mut rand_pcg::Pcg64::seed_from_u64(seed);
        let transmitter_count = seed as u32 % 3;
        let mut harbour = Harbour::create_with_pair(seed, 1500.0, transmitter_count);
        let (mut silent_counts, mut actions) = ([0; 2], Vec::new());
        for id in 0..40 {
            let (index, ids) = (rng.random_range(0..2), harbour.get_pair_ids());
            let (track, other, address) = (ids[index], ids[1 - index], TransponderId::Mmsi(MMSI));
            let requests = [Merge { track, other }, Drop { track }, Rebind { track, address }];
            let request = requests.choose(rng).cloned().filter(|it| it.validate().is_ok());
            let listed = harbour.picture.annotations.corrections.last().map(|it| it.id);
            let undo = listed.filter(|_| rng.random_bool(0.6)).map(|id| (id, None));
            undo_count += usize::from(undo.is_some());
            harbour.sector.correction_edit = undo.or(request.map(|it| (id, Some(it))));
            for (radar, count) in harbour.sector.radars.iter_mut().zip(&mut silent_counts) {
                radar.is_silent =
                    *count < 12 && rng.random_bool(if *count > 0 { 0.7 } else { 0.2 });
                if !radar.is_silent && rng.random_bool(0.1) {
                    radar.reboot();
                    actions.push(format!("reboot at {:.0?}, ", radar.position_m));
                }
                *count = if radar.is_silent { *count + SETTLING_CYCLES as u32 } else { 0 };
            }
            actions.push(format!("{:?} {silent_counts:?}\n", harbour.sector.correction_edit));
            for _ in 0..SETTLING_CYCLES {
                harbour.run_cycles(1);
                if rng.random_bool(0.05) {
                    harbour.restart_root_merge();
                    actions.push("failover, ".into());
                }
            }
            let corrections = &harbour.picture.annotations.corrections;
            let tracks =
                Vec::from_iter(harbour.picture.tracks.iter().filter(|it| it.position.lat_e5 > 0));
            let context = || format!("seed {seed}: {}{tracks:?}", actions.concat());
            let covers_both = |merge: &std::sync::Arc<TrackCorrection>| {
                merge.request.is_merge() && merge.parts.iter().all(|part| !part.sources.is_empty())
            };
            if corrections.iter().any(covers_both) {
                let ids = harbour.get_pair_ids();
                assert_eq!(ids[0], ids[1], "{}", context());
                continue;
            }
            for (target, silent_count) in silent_counts.into_iter().enumerate() {
                let track = harbour.find_true_track(target);
                let track = track.unwrap_or_else(|| panic!("target {target}, {}", context()));
                assert!(
                    track.is_self_reported() || track.age_cycles == silent_count,
                    "{track:?}, {}",
                    context()
                );
            }
        }
    }
    assert!(undo_count > 600, "{undo_count}");
}

#[test]
fn many_merges_of_three_parts_with_equal_offsets_lapse_when_one_part_leaves() {
    const GROUP_COUNT: usize = 24;
    let get_direction = |index: usize| {
        let (sin, cos) = (index as f64 * std::f64::consts::TAU / 3.0).sin_cos();
        [cos, sin]
    };
    let parts = (0..3 * GROUP_COUNT).map(|index| {
        let centre_m = [index / 3 % 5, index / 3 / 5].map(|cell| cell as f64 * 8e3 - 16e3);
        let direction = get_direction(index % 3);
        Target::new([0, 1].map(|axis| centre_m[axis] + 500.0 * direction[axis]), [0.0; 2])
    });
    let buoys = (0..40).map(|index| {
        let east_m = 1000 * index - 20_000 + 37 * (index * index % 7);
        Target::new([east_m, 900 * (index % 3) - 21_000].map(f64::from), [0.0; 2])
    });
    let mut sector = Sector::new(1, 3, parts.chain(buoys).collect());
    for (index, radar) in sector.radars.iter_mut().enumerate() {
        radar.hidden_targets = (0..3 * GROUP_COUNT).filter(|it| it % 3 != index).collect();
        radar.azimuth_sigma_deg = 0.05;
    }
    let find_track = |sector: &Sector, picture: &Picture, target: usize| {
        picture.tracks.iter().find(|it| sector.list_targets(it).contains(&target)).unwrap().clone()
    };
    let mut picture = sector.run_cycles(20);
    for other_index in [1, 2] {
        for group in 0..GROUP_COUNT {
            let [track, other] =
                [0, other_index].map(|it| find_track(&sector, &picture, 3 * group + it).id);
            add_correction(&mut picture, (3 * group + other_index) as u64, &Merge { track, other })
                .unwrap();
        }
        sector.registry.set_track_corrections(picture.annotations.corrections.clone());
        picture = sector.run_cycles(3);
    }
    sector.late_radar = Some(1);
    let departing = Vec::from_iter((0..18).map(|group| 3 * group + group % 3));
    for &target in &departing {
        sector.targets[target].velocity_mps = get_direction(target % 3).map(|it| 40.0 * it);
    }
    for _ in 0..45 {
        picture = sector.run_cycle();
        assert!(picture.radars.iter().all(|radar| radar.age_cycles == 0), "a radar is suspended");
    }
    for target in departing {
        let position = sector.plane.unproject(sector.targets[target].position_m);
        let track = find_track(&sector, &picture, target);
        let error_m = GeoPoint::from(track.position).to_ecef().distance_m(position);
        assert!(error_m <= MAX_ERROR_M, "target {target} is hidden by {track:?}");
    }
}

#[test]
fn a_merge_outlasts_a_step_in_the_heading_of_one_of_its_radars() {
    let parts = [0.0, 866.0].map(|east_m| Target::new([east_m - 14e3, 14e3], [0.0; 2]));
    let buoys = (0..25).map(|index| {
        let east_m = 1900 * (index % 5) + 137 * (index * index % 7) + 6000;
        let north_m = 2100 * (index / 5) + 191 * (index * index % 5) + 5000;
        Target::new([east_m, north_m].map(f64::from), [0.0; 2])
    });
    let mut sector = Sector::new(1, 3, parts.into_iter().chain(buoys).collect());
    for (index, radar) in sector.radars.iter_mut().enumerate() {
        radar.hidden_targets = (0..2).filter(|&target| target != index).collect();
        radar.azimuth_sigma_deg = 0.05;
    }
    let list_ids = |sector: &Sector, picture: &Picture| {
        [0, 1].map(|target| {
            picture.tracks.iter().find(|it| sector.list_targets(it).contains(&target)).unwrap().id
        })
    };
    let mut picture = sector.run_cycles(20);
    let [track, other] = list_ids(&sector, &picture);
    add_correction(&mut picture, 1, &Merge { track, other }).unwrap();
    sector.registry.set_track_corrections(picture.annotations.corrections.clone());
    sector.run_cycles(8);
    sector.radars[1].true_bias.heading_deg = 10.0;
    let picture = sector.run_cycles(15);
    assert!(sector.registry.list_radar_statuses(sector.cycle)[1].misalignment.is_some());
    assert_eq!(list_ids(&sector, &picture), [track.min(other); 2]);
}
