//! Two sensors at one site, like the senders of one feed.

use trackmesh_fusion::Registry;
use trackmesh_types::{Domain, DomainSet, LocalPlane, Picture, Scope};

use crate::{
    SEEDS,
    sector::{Sector, Target},
};

fn create_sector(seed: u64, targets: Vec<Target>) -> Sector {
    let mut sector = Sector::new(seed, 2, targets);
    sector.radars.iter_mut().for_each(|radar| radar.position_m = [0.0; 2]);
    sector
}

fn list_source_counts(picture: &Picture) -> Vec<usize> {
    picture.tracks.iter().map(|track| track.sources.len()).collect()
}

/// Returns a marine radar that holds the first target, and an air radar the last.
fn create_marine_sector(seed: u64, targets: Vec<Target>) -> Sector {
    let last_index = targets.len() - 1;
    let mut sector = create_sector(seed, targets);
    sector.radars[0].hidden_targets.extend(1..=last_index);
    sector.radars[1].hidden_targets.extend(0..last_index);
    sector.radars[0].filter = Box::new(|list| {
        list.profile.domains = DomainSet { surface: true, air: false };
        list.tracks.iter_mut().for_each(|t| (t.domain, t.altitude_m) = (Domain::Surface, None));
    });
    sector
}

fn create_aircraft(north_m: f64, speed_mps: f64) -> Target {
    Target { altitude_m: Some(150.0), ..Target::new([0.0, north_m], [speed_mps, 0.0]) }
}

/// A slow helicopter gives the same input as a boat with a drone above it, and has two tracks too.
#[test]
fn a_slow_aircraft_hides_no_vessel_and_a_fast_one_has_one_track() {
    for seed in SEEDS {
        let boat = Target::new([0.0, 15e3], [8.0, 0.0]);
        for (targets, expected) in [
            (vec![boat, create_aircraft(15_020.0, 8.0)], &[1, 1][..]),
            (vec![create_aircraft(15e3, 8.0)], &[1, 1]),
            (vec![create_aircraft(15e3, 60.0)], &[2]),
        ] {
            assert_eq!(
                list_source_counts(&create_marine_sector(seed, targets).run_cycles(15)),
                expected,
                "seed {seed}"
            );
        }
    }
}

#[test]
fn a_slow_aircraft_is_linked_to_the_surface_track_at_its_position_and_to_no_other() {
    for seed in SEEDS {
        let boat = Target::new([0.0, 15e3], [8.0, 0.0]);
        for (targets, is_linked) in [
            (vec![boat, create_aircraft(15_020.0, 8.0)], true),
            (vec![create_aircraft(15e3, 8.0)], true),
            (vec![create_aircraft(15e3, 35.0)], true),
            (vec![boat, create_aircraft(16e3, 8.0)], false),
            (vec![boat, create_aircraft(15e3, -8.0)], false),
        ] {
            let mut sector = create_marine_sector(seed, targets);
            sector.run_cycles(15);
            for _ in 0..30 {
                let tracks = sector.run_cycle().tracks;
                let expected = Vec::from_iter(is_linked.then_some(tracks[0].id));
                assert_eq!(tracks[1].possibly[..], expected, "seed {seed}");
            }
        }
    }
}

#[test]
fn one_ship_of_both_sensors_has_one_track_and_two_ships_of_one_each_have_two() {
    for seed in SEEDS {
        let ships = [20e3, 20_350.0].map(|north_m| Target::new([0.0, north_m], [0.0; 2]));
        assert_eq!(
            list_source_counts(&create_sector(seed, ships[..1].to_vec()).run_cycles(10)),
            [2]
        );
        let mut sector = create_sector(seed, ships.to_vec());
        (0..2).for_each(|index| _ = sector.radars[index].hidden_targets.insert(index));
        assert_eq!(list_source_counts(&sector.run_cycles(20)), [1, 1], "seed {seed}");
    }
}

#[test]
fn a_wrong_first_velocity_doubles_no_ship_for_longer_than_three_cycles() {
    for seed in SEEDS {
        let mut sector = create_sector(seed, vec![Target::new([0.0, 5e3], [0.0; 2])]);
        sector.radars[1].hidden_targets.insert(0);
        let last_time = sector.run_cycles(10).cycle.start_time();
        // The first sensor coasts from now on.
        sector.radars[0].filter = Box::new(move |list| list.tracks[0].time = last_time);
        sector.radars[1].hidden_targets.clear();
        sector.radars[1].filter = Box::new(|list| list.tracks[0].velocity_mps = [0.0, 30.0]);
        sector.run_cycles(2);
        sector.radars[1].filter = Box::new(|_| {});
        assert_eq!(list_source_counts(&sector.run_cycles(4)), [2], "seed {seed}");
    }
}

fn check_range_bias(bias_m: f64) {
    for seed in SEEDS {
        let create_ship =
            |index: u8| Target::new([5e3 * f64::from(index) - 20e3, 20e3], [3.0, 0.0]);
        let mut sector = create_sector(seed, (0..8).map(create_ship).collect());
        sector.radars[1].filter = Box::new(move |list| {
            let plane = LocalPlane::new(list.sensor_position);
            for track in &mut list.tracks {
                let offset_m = plane.project(track.position.to_ecef());
                let factor = 1.0 + bias_m / offset_m[0].hypot(offset_m[1]);
                track.position = plane.unproject(offset_m.map(|m| factor * m)).to_geo_point();
            }
        });
        assert_eq!(list_source_counts(&sector.run_cycles(60)), [2; 8], "a ship is doubled");
        let saved = sector.run_cycle();
        sector.registry = Registry::new(Scope::Global, Some(&saved), 600);
        for _ in 0..40 {
            let picture = sector.run_cycle();
            assert_eq!(list_source_counts(&picture), [2; 8], "bias_m={bias_m}, seed={seed}");
            let mut tracks = picture.tracks.iter();
            assert!(tracks.all(|t| sector.compute_error_m(t) < 3.0 * f64::from(t.accuracy_m)));
        }
        sector.radars[1].filter = Box::new(|_| {});
        assert_eq!(list_source_counts(&sector.run_cycles(40)), [2; 8]);
        assert!(sector.registry.list_radar_statuses(sector.cycle).iter().all(|s| !s.contradicted));
    }
}

#[test]
fn a_small_range_bias_between_two_sensors_doubles_no_ship() {
    check_range_bias(250.0);
}

#[test]
fn a_range_bias_between_two_sensors_doubles_no_ship() {
    [300.0, 400.0, -600.0, 1500.0].into_iter().for_each(check_range_bias);
}

#[test]
fn a_ship_of_three_sensors_keeps_one_id_whichever_of_them_hold_it() {
    for seed in SEEDS {
        let mut sector = Sector::new(seed, 3, vec![Target::new([0.0, 5e3], [0.0; 2])]);
        sector.radars.iter_mut().for_each(|radar| radar.position_m = [0.0; 2]);
        let id = sector.run_cycles(10).tracks[0].id;
        for mask in [6, 4, 5, 1, 3, 2, 7] {
            for (index, radar) in sector.radars.iter_mut().enumerate() {
                radar.hidden_targets = (mask >> index & 1 == 0).then_some(0).into_iter().collect();
            }
            let picture = sector.run_cycles(5);
            assert_eq!(sector.get_pure_ids(&picture), [id], "seed {seed}, mask {mask}");
        }
    }
}

#[test]
fn the_shared_ships_of_a_lane_have_one_track_each() {
    for axis in 0..2 {
        let create_ship = |index: i32| {
            let mut position_m = [500.0; 2];
            position_m[axis] = 150.0 * f64::from(index - 100);
            Target::new(position_m, [0.0; 2])
        };
        let mut sector = create_sector(1, (0..200).map(create_ship).collect());
        sector.radars[1].true_bias.position_m[1 - axis] = 60.0;
        assert_eq!(sector.run_cycles(10).tracks.len(), 200, "axis {axis}");
    }
}

#[test]
fn an_aircraft_that_turns_between_the_scans_of_two_sensors_has_one_track() {
    for seed in SEEDS {
        let mut sector = create_sector(seed, vec![create_aircraft(20e3, 100.0)]);
        for (phase, radar) in (0..).step_by(10).zip(&mut sector.radars) {
            let mut last_scan = Vec::new();
            radar.filter = Box::new(move |list| {
                list.profile.scan_period_s = 12.0;
                if list.time.to_seconds() % 12 == phase {
                    last_scan = list.tracks.clone();
                }
                list.tracks = last_scan.clone();
            });
        }
        for cycle_index in 0..60 {
            sector.targets[0].turn_by(3.0);
            let track_count = sector.run_cycle().tracks.len();
            assert!(cycle_index < 16 || track_count == 1, "a turning aircraft is doubled");
        }
    }
}

#[test]
fn a_passing_boat_does_not_take_the_coasting_track_of_another_sensor() {
    for seed in SEEDS {
        let targets =
            vec![Target::new([0.0, 5e3], [0.0; 2]), Target::new([0.0, 4600.0], [0.0, 2.0])];
        let mut sector = create_sector(seed, targets);
        (0..2).for_each(|index| _ = sector.radars[index].hidden_targets.insert(1 - index));
        sector.run_cycles(10);
        let mut last_scan = None;
        sector.radars[0].filter =
            Box::new(move |list| list.tracks[0] = *last_scan.get_or_insert(list.tracks[0]));
        for _ in 0..390 {
            assert_eq!(sector.run_cycle().tracks.len(), 2, "the boat has taken the coasting track");
        }
    }
}

#[test]
fn a_helicopter_that_slows_to_a_hover_keeps_one_track() {
    let mut sector = create_marine_sector(0, vec![create_aircraft(15e3, 45.0)]);
    assert_eq!(list_source_counts(&sector.run_cycles(15)), [2]);
    for speed_mps in (0..45).rev() {
        sector.targets[0].velocity_mps = [speed_mps.into(), 0.0];
        assert_eq!(sector.run_cycle().tracks.len(), 1, "the helicopter is doubled");
    }
}
