//! Two sensors at one site, like the senders of one feed.

use trackmesh_types::{Domain, DomainSet, LocalPlane, Picture};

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

/// Returns the picture of a marine radar that holds the first target, and an air radar the last.
fn observe_with_marine_radar(seed: u64, targets: Vec<Target>) -> Picture {
    let last_index = targets.len() - 1;
    let mut sector = create_sector(seed, targets);
    sector.radars[0].hidden_targets.extend(1..=last_index);
    sector.radars[1].hidden_targets.extend(0..last_index);
    sector.radars[0].filter = Box::new(|list| {
        list.profile.domains = DomainSet { surface: true, air: false };
        list.tracks.iter_mut().for_each(|t| (t.domain, t.altitude_m) = (Domain::Surface, None));
    });
    sector.run_cycles(15)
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
                list_source_counts(&observe_with_marine_radar(seed, targets)),
                expected,
                "seed {seed}"
            );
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
    }
}

#[test]
fn a_small_range_bias_between_two_sensors_doubles_no_ship() {
    check_range_bias(250.0);
}

/// The bias model has no term for the range.
#[test]
#[should_panic(expected = "a ship is doubled")]
fn a_range_bias_between_two_sensors_doubles_no_ship() {
    check_range_bias(400.0);
}
