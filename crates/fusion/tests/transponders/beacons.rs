//! A distress beacon keeps its own track, and names the vessels that it may be aboard.

use super::*;

const BEACON: TransponderId = TransponderId::Mmsi(972_000_001);

impl Harbour {
    /// Runs one cycle, in which a beacon on `target` may send one of its 8 messages of a minute.
    fn run_beacon_cycle(&mut self, cycle_index: u32, target: Target) {
        if cycle_index % 60 < 16 && cycle_index.is_multiple_of(2) {
            self.add_fix(BEACON, target, 60);
        }
        self.run_cycles(1);
    }

    /// Asserts that the picture holds only a vessel and the beacon, and that the beacon names it.
    #[track_caller]
    fn assert_beacon_names_vessel(&self) {
        let beacon = self.get_track_of(BEACON);
        let others = self.picture.tracks.iter().filter(|track| track.id != beacon.id);
        assert_eq!(*beacon.possibly, Vec::from_iter(others.map(|track| track.id)));
        assert_eq!((beacon.possibly.len(), get_transponder(beacon).status), (1, Unverified));
    }
}

/// Until the next burst, a beacon aboard a departing boat and one in the water give the same input.
#[test]
fn a_beacon_aboard_and_one_in_the_water_are_neither_confirmed_nor_marked() {
    for (seed, is_aboard) in SEEDS.flat_map(|seed| [(seed, false), (seed, true)]) {
        let berth = Target::new([0.0, 1000.0], [0.0; 2]);
        let mut harbour = Harbour::new(seed, &[], 0);
        harbour.sector = Sector::new(seed, 1 + seed as usize % 2, vec![berth]);
        let boat_id = harbour.run_cycles(20)[0].id;
        for cycle_index in 0..130_u32 {
            let boat = &mut harbour.sector.targets[0];
            boat.velocity_mps[0] = cycle_index.saturating_sub(15).min(8).into();
            let carrier = if is_aboard { *boat } else { berth };
            harbour.run_beacon_cycle(cycle_index, carrier);
            if cycle_index >= 3 {
                assert_eq!(get_transponder(harbour.get_track_of(BEACON)).status, Unverified);
                assert_eq!(harbour.picture.find_track(boat_id).unwrap().identity, None);
            }
            if cycle_index == 14 {
                harbour.assert_beacon_names_vessel();
            }
        }
        let expected_hints = Vec::from_iter(is_aboard.then_some(boat_id));
        assert_eq!(*harbour.get_track_of(BEACON).possibly, expected_hints, "seed {seed}");
    }
}

#[test]
fn a_beacon_names_the_turning_vessel_that_it_is_aboard() {
    for seed in SEEDS {
        let mut harbour = Harbour::new(seed, &[Target::new([0.0, 1000.0], [3.0, 0.0])], 0);
        let vessel_id = harbour.run_cycles(20)[0].id;
        let mut first_beacon_id = None;
        for cycle_index in 0..300 {
            harbour.sector.targets[0].turn_by(1.0);
            harbour.run_beacon_cycle(cycle_index, harbour.sector.targets[0]);
            if cycle_index >= 3 {
                harbour.assert_beacon_names_vessel();
                let beacon = harbour.get_track_of(BEACON);
                let vessel = harbour.picture.find_track(vessel_id).expect("the vessel's track");
                assert_eq!(beacon.id, *first_beacon_id.get_or_insert(beacon.id), "seed {seed}");
                assert_eq!(*beacon.possibly, [vessel_id], "seed {seed}");
                assert_eq!((vessel.sources.len(), beacon.sources.len()), (2, 0), "seed {seed}");
            }
        }
    }
}

#[test]
fn a_beacon_names_a_ship_that_only_its_transponder_supports() {
    let mut harbour = Harbour::create_with_ship(1);
    harbour.set_visible(false);
    harbour.run_cycles(20);
    (0..10).for_each(|index| harbour.run_beacon_cycle(index, harbour.sector.targets[0]));
    harbour.assert_beacon_names_vessel();
}

#[test]
fn the_states_of_a_fix_reach_the_next_picture_and_outlast_a_failover() {
    let mut harbour = Harbour::new(1, &[Target::new([0.0, 1000.0], [0.0; 2])], 0);
    harbour.set_visible(false);
    harbour.run_cycles(20);
    let time = harbour.sector.cycle.start_time();
    // A message without a position repeats the last fix, with its time.
    for distress in [Distress::Test, Distress::Active] {
        harbour.add_message(0, |report| {
            (report.id, report.time) = (BEACON, time);
            report.fix =
                report.fix.map(|fix| Fix { distress: Some(distress), interval_s: 60, ..fix });
        });
        assert_eq!(get_transponder(&harbour.run_cycles(2)[0]).distress, Some(distress));
    }
    harbour.receivers.clear();
    harbour.restart_root_merge();
    let transponder = get_transponder(&harbour.run_cycles(30)[0]);
    assert_eq!((transponder.distress, transponder.status), (Some(Distress::Active), Unverified));
}

#[test]
fn a_distress_beacon_does_not_stay_on_the_boat_that_sails_on() {
    for seed in SEEDS {
        let mut harbour = Harbour::new(seed, &[Target::new([0.0, 1000.0], [2.0, 0.0])], 0);
        let boat_id = harbour.run_cycles(20)[0].id;
        let casualty = Target::new([20.0, 1000.0], [0.0; 2]);
        for cycle_index in 0..190 {
            harbour.run_beacon_cycle(cycle_index, casualty);
            if cycle_index >= 5 {
                let track = harbour.get_track_of(BEACON);
                let position = GeoPoint::from(track.position).to_ecef();
                let error_m =
                    position.distance_m(harbour.sector.plane.unproject(casualty.position_m));
                assert!(error_m <= 5.0, "seed {seed}: {error_m:.0} m off");
            }
        }
        assert_eq!(harbour.picture.find_track(boat_id).unwrap().identity, None);
    }
}

#[test]
fn a_distress_beacon_that_has_left_a_vessel_keeps_its_id_when_that_returns() {
    for seed in SEEDS {
        let casualty = Target::new([0.0, 1000.0], [0.0; 2]);
        let mut harbour = Harbour::new(seed, &[casualty], 0);
        harbour.run_cycles(20);
        let ids = [0.0, 5.0, 0.0, -5.0, 0.0].map(|east_mps| {
            harbour.sector.targets[0].velocity_mps[0] = east_mps;
            (0..60).for_each(|cycle_index| harbour.run_beacon_cycle(cycle_index, casualty));
            harbour.get_track_of(BEACON).id
        });
        assert_eq!(ids, [ids[0]; 5], "seed {seed}");
    }
}

#[test]
fn a_rescuer_that_stops_at_a_distress_beacon_does_not_end_its_track() {
    for seed in SEEDS {
        let mut harbour = Harbour::new(seed, &[Target::new([-1500.0, 1000.0], [10.0, 0.0])], 0);
        for cycle_index in 0..260 {
            if cycle_index == 150 {
                harbour.sector.targets[0].velocity_mps = [0.0; 2];
            }
            harbour.run_beacon_cycle(cycle_index, Target::new([0.0, 1000.0], [0.0; 2]));
            assert!(cycle_index < 5 || harbour.picture.tracks.len() == 2, "seed {seed}");
        }
    }
}

#[test]
fn a_radio_cut_does_not_merge_a_distress_beacon_with_its_rescuer() {
    for cut_cycles in [85..88, 110..115, 118..123] {
        check_rescuer(0, cut_cycles);
    }
}

#[test]
fn a_rescuer_that_is_acquired_between_two_bursts_does_not_merge_with_the_beacon() {
    check_rescuer(20, 0..0);
}

/// The rescuer covers the 350 m to the beacon in cycles 20 to 55, between two bursts.
fn check_rescuer(acquisition_cycle: u32, cut_cycles: Range<u32>) {
    for seed in SEEDS {
        let mut harbour = Harbour::new(seed, &[], 0);
        harbour.sector = Sector::new(seed, 1, vec![Target::new([0.0, -350.0], [0.0; 2])]);
        for cycle_index in 0..200 {
            harbour.set_visible(cycle_index >= acquisition_cycle);
            harbour.sector.radars[0].is_silent = cut_cycles.contains(&cycle_index);
            let north_mps = if (20..55).contains(&cycle_index) { 10.0 } else { 0.0 };
            harbour.sector.targets[0].velocity_mps[1] = north_mps;
            harbour.run_beacon_cycle(cycle_index, Target::new([0.0; 2], [0.0; 2]));
            assert!(
                cycle_index < 5 || harbour.get_track_of(BEACON).sources.is_empty(),
                "seed {seed}: merged at {cycle_index} s"
            );
        }
    }
}

#[test]
fn outliers_of_a_rescuer_do_not_end_the_track_of_a_distress_beacon() {
    for seed in SEEDS {
        let mut harbour = Harbour::new(seed, &[], 0);
        harbour.sector = Sector::new(seed, 1, vec![Target::new([0.0, -400.0], [0.0; 2])]);
        for cycle_index in 0..200 {
            // The first error puts the rescuer on the beacon, and the second takes it away again.
            let error_m = if matches!(cycle_index, 10..13 | 121..125) { 400.0 } else { 0.0 };
            harbour.sector.radars[0].filter = Box::new(move |list| {
                list.tracks[0].position.lat_deg += error_m / METRES_PER_DEGREE
            });
            let north_mps = if (20..60).contains(&cycle_index) { 10.0 } else { 0.0 };
            harbour.sector.targets[0].velocity_mps[1] = north_mps;
            harbour.run_beacon_cycle(cycle_index, Target::new([0.0; 2], [0.0; 2]));
            assert!(cycle_index < 5 || harbour.picture.tracks.len() == 2, "seed {seed}");
        }
    }
}

#[test]
fn a_radar_track_that_jumps_onto_a_distress_beacon_does_not_merge_with_it() {
    let distances_m = [450.0, 600.0, 900.0];
    for (seed, distance_m) in SEEDS.flat_map(|seed| distances_m.map(|d| (seed, d))) {
        let mut harbour = Harbour::new(seed, &[], 0);
        harbour.sector = Sector::new(seed, 1, vec![Target::new([0.0, -distance_m], [0.0; 2])]);
        for cycle_index in 0..60 {
            let error_m = if (20..28).contains(&cycle_index) { distance_m } else { 0.0 };
            harbour.sector.radars[0].filter = Box::new(move |list| {
                // The sensor input gives a new number to a track that jumps this far.
                list.tracks[0].number +=
                    u16::from(cycle_index >= 20) + u16::from(cycle_index >= 28);
                list.tracks[0].position.lat_deg += error_m / METRES_PER_DEGREE
            });
            harbour.run_beacon_cycle(cycle_index, Target::new([0.0; 2], [0.0; 2]));
            assert!(cycle_index != 19 || harbour.picture.tracks.len() == 2);
            assert!(
                cycle_index < 20 || harbour.get_track_of(BEACON).sources.is_empty(),
                "seed {seed}: merged at {cycle_index} s"
            );
        }
    }
}

#[test]
fn a_distress_beacon_that_starts_around_a_radio_cut_names_its_vessel() {
    for seed in SEEDS {
        for start_cycle in (20..52).step_by(3) {
            let mut harbour = Harbour::new(seed, &[Target::new([0.0, 1000.0], [5.0, 0.0])], 0);
            harbour.sector.radars[0].hidden_targets.insert(0);
            for cycle_index in 0..130_u32 {
                harbour.sector.radars[1].is_silent = (30..45).contains(&cycle_index);
                harbour.sector.targets[0].turn_by(1.0);
                match cycle_index.checked_sub(start_cycle) {
                    Some(index) => harbour.run_beacon_cycle(index, harbour.sector.targets[0]),
                    None => _ = harbour.run_cycles(1),
                }
            }
            harbour.assert_beacon_names_vessel();
        }
    }
}

#[test]
fn a_distress_beacon_names_its_vessel_after_a_short_error() {
    check_beacon_after_radar_error(61..65, |position| {
        position.lat_deg += 250.0 / METRES_PER_DEGREE
    });
}

#[test]
fn a_distress_beacon_names_its_vessel_after_a_long_bearing_error() {
    check_beacon_after_radar_error(61..110, |position| {
        position.lon_deg += 220.0 / METRES_PER_DEGREE / position.lat_deg.to_radians().cos()
    });
}

fn check_beacon_after_radar_error(error_cycles: Range<u32>, add_error: fn(&mut GeoPoint)) {
    for seed in SEEDS {
        let mut harbour = Harbour::new(seed, &[], 0);
        harbour.sector = Sector::new(seed, 1, vec![Target::new([0.0; 2], [3.0, 0.0])]);
        harbour.run_cycles(20);
        for cycle_index in 0..150 {
            harbour.sector.radars[0].filter = match error_cycles.contains(&cycle_index) {
                true => Box::new(move |list| add_error(&mut list.tracks[0].position)),
                false => Box::new(|_| {}),
            };
            harbour.run_beacon_cycle(cycle_index, harbour.sector.targets[0]);
        }
        harbour.assert_beacon_names_vessel();
    }
}
