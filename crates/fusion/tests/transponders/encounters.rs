//! A transponder meets the radar track of another target, or of another domain.

use super::*;

const HELICOPTER: TransponderId = TransponderId::Icao(1);

impl Harbour {
    /// Lets the receiver hear `id` with the state of `target`.
    pub fn add_fix(&mut self, id: TransponderId, target: Target, interval_s: u8) {
        let position = self.sector.plane.unproject(target.position_m).to_geo_point().into();
        let is_aircraft = id == HELICOPTER;
        let fix = Fix {
            domain: if is_aircraft { Domain::Air } else { Domain::Surface },
            position,
            velocity_dm_s: Some(Fix::quantize_velocity(target.velocity_mps)),
            altitude_m: is_aircraft.then_some(150),
            interval_s,
            is_inoperative: false,
            is_age_unknown: false,
            is_on_ground: false,
            is_altitude_geometric: false,
            distress: None,
        };
        self.add_message(0, |report| (report.id, report.fix) = (id, Some(fix)));
    }

    #[track_caller]
    pub fn get_track_of(&self, id: TransponderId) -> &Track {
        let mut tracks = self.picture.tracks.iter();
        tracks.find(|t| t.identity.is_some() && get_transponder(t).id == id).expect("a track")
    }

    /// Returns whether either track has the ID of the other in `possibly`.
    pub fn has_hint_between(&self, first_id: TrackId, second_id: TrackId) -> bool {
        [(first_id, second_id), (second_id, first_id)].iter().any(|(id, hinted_id)| {
            self.picture.find_track(*id).unwrap().possibly.contains(hinted_id)
        })
    }

    fn create_with_marine_radars(seed: u64, target: Target) -> Self {
        let mut harbour = Self::new(seed, &[target], 0);
        for radar in &mut harbour.sector.radars {
            radar.filter = Box::new(|list| list.profile.domains.air = false);
        }
        harbour
    }
}

#[test]
fn a_radio_cut_does_not_merge_a_hovering_helicopter_with_a_vessel() {
    for seed in SEEDS {
        let mut harbour =
            Harbour::create_with_marine_radars(seed, Target::new([0.0, 1000.0], [0.0; 2]));
        for seconds in 0..120 {
            for radar in &mut harbour.sector.radars {
                radar.is_silent = matches!(seconds, 70..75 | 77..81);
            }
            let north_mps = f64::from((seconds - 50).min(0));
            let position_m = [0.0, 1000.0 + north_mps * north_mps / 2.0];
            harbour.add_fix(HELICOPTER, Target::new(position_m, [0.0, north_mps]), 1);
            let track_count = harbour.run_cycles(1).len();
            assert!(seconds < 5 || track_count == 2, "seed {seed}: merged at {seconds} s");
        }
    }
}

#[test]
fn a_helicopter_that_hovers_over_a_vessel_keeps_its_track() {
    check_hovering_helicopter(50, None);
}

#[test]
fn a_new_leader_keeps_a_hovering_helicopter_apart() {
    check_hovering_helicopter(50, Some(100));
}

/// The approach of 20 s starts 200 m from the vessel.
#[test]
fn a_helicopter_that_is_first_heard_near_a_vessel_keeps_its_track() {
    check_hovering_helicopter(20, None);
}

fn check_hovering_helicopter(approach_s: i32, failover_s: Option<i32>) {
    for seed in SEEDS {
        let vessel = Target::new([0.0, 1000.0], [4.0, 0.0]);
        let mut harbour = Harbour::create_with_marine_radars(seed, vessel);
        for seconds in 0..200 {
            if failover_s == Some(seconds) {
                harbour.restart_root_merge();
            }
            let north_mps = f64::from((seconds - approach_s).min(0));
            let [east_m, north_m] = harbour.sector.targets[0].position_m;
            let position_m = [east_m, north_m + north_mps * north_mps / 2.0];
            harbour.add_fix(HELICOPTER, Target::new(position_m, [4.0, north_mps]), 1);
            let track_count = harbour.run_cycles(1).len();
            assert!(seconds < 5 || track_count == 2, "seed {seed}: merged at {seconds} s");
        }
    }
}

#[test]
fn a_helicopter_stays_an_air_track_when_a_marine_radar_finds_it() {
    for (speed_mps, is_radar_first) in [(20.0, false), (50.0, false), (50.0, true)] {
        let helicopter = Target::new([-1000.0, 1000.0], [speed_mps, 0.0]);
        let mut harbour = Harbour::create_with_marine_radars(1, helicopter);
        for seconds in 0..70 {
            harbour.set_visible(is_radar_first || seconds >= 15);
            if seconds == 50 {
                harbour.restart_root_merge();
            }
            if seconds >= 30 {
                harbour.sector.targets[0].velocity_mps[0] *= 0.97;
            }
            if !is_radar_first || seconds >= 15 {
                harbour.add_fix(HELICOPTER, harbour.sector.targets[0], 1);
            }
            let domains = Vec::from_iter(harbour.run_cycles(1).iter().map(|track| track.domain));
            assert!(seconds < 22 || domains == [Domain::Air], "{domains:?} at {seconds} s");
        }
        assert_eq!(harbour.run_single_track(0).1, Confirmed);
    }
}

#[test]
fn a_moving_track_takes_the_identity_of_a_moored_ship_only_with_a_new_fix() {
    check_boat_beside_moored_ship(4.0);
}

#[test]
fn a_slow_boat_that_appears_beside_a_moored_ship_does_not_take_its_identity() {
    check_boat_beside_moored_ship(2.0);
}

fn check_boat_beside_moored_ship(speed_mps: f64) {
    let id = TransponderId::Mmsi(MMSI);
    for seed in SEEDS {
        let boat = Target::new([-60.0 - 40.0 * speed_mps, 1040.0], [speed_mps, 0.0]);
        let mut harbour = Harbour::new(seed, &[boat], 0);
        harbour.set_visible(false);
        harbour.add_fix(id, Target::new([0.0, 1000.0], [0.0; 2]), 180);
        let (ship_id, ..) = harbour.run_single_track(40);
        harbour.set_visible(true);
        assert_eq!(harbour.run_cycles(100).len(), 2, "seed {seed}: the boat has the identity");
        harbour.add_fix(id, harbour.sector.targets[0], INTERVAL_S);
        assert_eq!(harbour.run_single_track(4), (ship_id, Probable, 2), "seed {seed}");
        harbour.run_cycles(6);
        harbour.add_fix(id, harbour.sector.targets[0], INTERVAL_S);
        assert_eq!(harbour.run_single_track(4), (ship_id, Confirmed, 2), "seed {seed}");
    }
}

#[test]
fn a_helicopter_joins_its_radar_track_after_an_initial_error() {
    let helicopter = Target::new([-1000.0, 1000.0], [30.0, 0.0]);
    let mut harbour = Harbour::new(1, &[], 0);
    harbour.sector = Sector::new(1, 1, vec![helicopter]);
    for seconds in 0..100 {
        let error_m = 70.0 * f64::from((40 - seconds).clamp(0, 10));
        harbour.sector.radars[0].filter = Box::new(move |list| {
            list.profile.domains.air = false;
            list.tracks[0].position.lat_deg -= error_m / METRES_PER_DEGREE;
        });
        harbour.add_fix(HELICOPTER, harbour.sector.targets[0], 1);
        harbour.run_cycles(1);
    }
    assert_eq!(harbour.picture.tracks.len(), 1, "the helicopter stands twice");
}

#[test]
fn a_radar_that_finds_an_anchored_ship_needs_no_new_fix() {
    for (seed, age_cycles) in SEEDS.flat_map(|seed| [(seed, 30), (seed, 170)]) {
        let mut harbour = Harbour::new(seed, &[Target::new([0.0, 1000.0], [0.3, 0.3])], 0);
        harbour.set_visible(false);
        harbour.add_fix(TransponderId::Mmsi(MMSI), Target::new([0.0, 1000.0], [0.0; 2]), 180);
        let (id, ..) = harbour.run_single_track(age_cycles);
        harbour.set_visible(true);
        assert_eq!(harbour.run_single_track(4), (id, Probable, 2), "seed {seed}");
    }
}

#[test]
fn two_ships_with_transponders_do_not_merge_while_each_radar_holds_only_one() {
    check_rendezvous(false);
}

#[test]
fn a_new_leader_keeps_two_ships_alongside_apart() {
    check_rendezvous(true);
}

fn check_rendezvous(has_failover: bool) {
    for seed in SEEDS {
        let ships =
            [Target::new([0.0, 1000.0], [4.0, 0.0]), Target::new([0.0, 1190.0], [4.0, -3.0])];
        let mut harbour = Harbour::new(seed, &ships, 2);
        harbour.run_cycles(40);
        let ids = harbour.sector.get_pure_ids(&harbour.picture);
        for (index, radar) in harbour.sector.radars.iter_mut().enumerate() {
            radar.hidden_targets.insert(index);
        }
        for (north_mps, cycle_count) in [(-3.0, 20), (0.0, 60), (3.0, 25)] {
            if has_failover && north_mps > 0.0 {
                harbour.restart_root_merge();
                assert_eq!(
                    harbour.run_cycles(20).iter().filter(|t| !t.sources.is_empty()).count(),
                    2,
                    "seed {seed}: the ships merged"
                );
            }
            harbour.sector.targets[1].velocity_mps[1] = north_mps;
            harbour.run_cycles(cycle_count);
        }
        harbour.set_visible(true);
        harbour.run_cycles(40);
        assert_eq!(harbour.sector.get_pure_ids(&harbour.picture), ids, "seed {seed}");
        assert_eq!(harbour.get_track_of(TransponderId::Mmsi(MMSI)).id, ids[0], "seed {seed}");
    }
}

#[test]
fn a_frozen_position_is_not_confirmed_400_m_from_its_ship() {
    for seed in SEEDS {
        let mut harbour = Harbour::new(seed, &[], 0);
        harbour.sector = Sector::new(seed, 1, vec![Target::new([-60.0, 0.0], [3.0, 0.0])]);
        for seconds in 0..250 {
            if seconds % 10 == 0 {
                let frozen = Target::new([0.0; 2], [0.0; 2]);
                let stated = if seconds < 20 { harbour.sector.targets[0] } else { frozen };
                harbour.add_fix(TransponderId::Mmsi(MMSI), stated, INTERVAL_S);
            }
            harbour.run_cycles(1);
            let distance_m = harbour.sector.targets[0].position_m[0];
            if distance_m > 400.0 {
                let status =
                    get_transponder(harbour.get_track_of(TransponderId::Mmsi(MMSI))).status;
                assert_ne!(status, Confirmed, "seed {seed}: it is confirmed at {distance_m} m");
            }
        }
    }
}

#[test]
fn a_tug_that_is_heard_before_its_ship_keeps_its_id() {
    let mut harbour = Harbour::new(0, &[], 0);
    harbour.sector = Sector::new(0, 1, vec![Target::new([0.0; 2], [4.0, 0.0])]);
    let ids = [(MMSI + 1, 60.0), (MMSI, 0.0)].map(|(mmsi, north_m)| {
        let vessel = Target::new([harbour.sector.targets[0].position_m[0], north_m], [4.0, 0.0]);
        harbour.add_fix(TransponderId::Mmsi(mmsi), vessel, INTERVAL_S);
        harbour.run_cycles(6);
        harbour.get_track_of(TransponderId::Mmsi(mmsi)).id
    });
    assert_ne!(ids[0], ids[1], "the ship has the tug's ID");
}

#[test]
fn two_vessels_alongside_with_one_echo_keep_their_ids() {
    for seed in SEEDS {
        let mut harbour = Harbour::new(seed, &[], 0);
        harbour.sector = Sector::new(seed, 1, vec![Target::new([0.0; 2], [4.0, 0.0])]);
        let addresses = [MMSI, MMSI + 1].map(TransponderId::Mmsi);
        let mut first_ids = None;
        for seconds in 0..150 {
            let ship = harbour.sector.targets[0];
            let tug = Target::new([ship.position_m[0], 20.0], ship.velocity_mps);
            match seconds % 10 {
                3 => harbour.add_fix(addresses[0], ship, INTERVAL_S),
                7 => harbour.add_fix(addresses[1], tug, INTERVAL_S),
                _ => {}
            }
            harbour.run_cycles(1);
            if seconds >= 20 {
                let ids = addresses.map(|address| harbour.get_track_of(address).id);
                assert_eq!(ids, *first_ids.get_or_insert(ids), "seed {seed}: an ID changed");
            }
        }
    }
}

/// Moves a boat's fixes `distance_m` away from a ship, while the boat's radar track stays on the ship.
/// Asserts that both keep their track IDs, and returns these, the ship's first.
fn run_boat_departure(seed: u64, distance_m: u32) -> (Harbour, [TrackId; 2]) {
    let targets = [Target::new([0.0, 1000.0], [4.0, 0.0]), Target::new([0.0, 1300.0], [4.0, -5.0])];
    let mut harbour = Harbour::new(seed, &targets, 2);
    for (index, radar) in harbour.sector.radars.iter_mut().enumerate() {
        radar.hidden_targets.insert(index);
    }
    harbour.run_cycles(60);
    harbour.sector.targets[1].velocity_mps[1] = 0.0;
    harbour.run_cycles(30);
    harbour.transmitters[1].is_on = false;
    let addresses = [MMSI, MMSI + 1].map(TransponderId::Mmsi);
    let expected_ids = addresses.map(|address| harbour.get_track_of(address).id);
    for north_m in (1000..1000 + distance_m).step_by(20).map(f64::from) {
        let boat = Target::new([harbour.sector.targets[0].position_m[0], north_m], [4.0, 2.0]);
        harbour.add_fix(TransponderId::Mmsi(MMSI + 1), boat, INTERVAL_S);
        harbour.run_cycles(10);
    }
    assert_eq!(addresses.map(|address| harbour.get_track_of(address).id), expected_ids);
    (harbour, expected_ids)
}

#[test]
fn a_radar_track_that_has_moved_from_a_boat_to_a_ship_joins_that_ship() {
    for seed in SEEDS {
        // Each radar has an error of 45 m, so the boat must go well beyond that.
        let (harbour, [ship_id, _]) = run_boat_departure(seed, 300);
        let track_count = harbour.picture.tracks.iter().filter(|t| !t.sources.is_empty()).count();
        assert!(track_count < 2, "seed {seed}: the ship has two radar tracks");
        assert_eq!(harbour.picture.find_track(ship_id).unwrap().sources.len(), 2, "seed {seed}");
    }
}

#[test]
fn a_ship_and_a_boat_keep_their_ids_100_m_after_a_radar_track_has_moved() {
    for seed in SEEDS {
        run_boat_departure(seed, 100);
    }
}

/// A hint would state that two addresses may be one target, so the status states the doubt.
#[test]
fn a_radar_track_that_has_moved_to_a_ship_100_m_from_its_boat_does_not_confirm_that_boat() {
    for seed in SEEDS {
        let (harbour, [ship_id, _]) = run_boat_departure(seed, 100);
        for track in harbour.picture.tracks.iter().filter(|t| !t.sources.is_empty()) {
            assert!(
                track.id == ship_id
                    || harbour.has_hint_between(ship_id, track.id)
                    || get_transponder(track).status == Probable,
                "seed {seed}: the second radar track of the ship states no doubt"
            );
        }
    }
}

#[test]
fn a_moored_ship_keeps_its_id_beside_a_boat_that_reports_more_often() {
    let mut harbour = Harbour::new(0, &[], 0);
    harbour.sector = Sector::new(0, 1, vec![Target::new([0.0; 2], [0.0; 2])]);
    harbour.add_fix(TransponderId::Mmsi(MMSI), harbour.sector.targets[0], 180);
    harbour.run_cycles(10);
    let ship_id = harbour.get_track_of(TransponderId::Mmsi(MMSI)).id;
    for seconds in (10..110).step_by(10) {
        let boat = match seconds {
            ..45 => Target::new([0.0, f64::from(300 - 6 * seconds)], [0.0, -6.0]),
            _ => Target::new([0.0, 30.0], [0.0; 2]),
        };
        harbour.add_fix(TransponderId::Mmsi(MMSI + 1), boat, INTERVAL_S);
        harbour.run_cycles(10);
        let boat_id = harbour.get_track_of(TransponderId::Mmsi(MMSI + 1)).id;
        assert_ne!(boat_id, ship_id, "the boat has the ship's ID at {seconds} s");
    }
}

/// Until its next fix, a ship that has left its berth unheard and a boat that passes a ship which no
/// radar sees give the same input.
#[test]
fn a_track_that_appears_near_a_berth_joins_the_ship_only_if_its_next_fix_agrees() {
    let (id, berth) = (TransponderId::Mmsi(MMSI), Target::new([0.0, 1000.0], [0.0; 2]));
    for (seed, has_ship_left) in SEEDS.flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut harbour = Harbour::new(seed, &[berth], 0);
        harbour.set_visible(false);
        harbour.add_fix(id, berth, 180);
        let (ship_id, ..) = harbour.run_single_track(20);
        harbour.sector.targets[0].velocity_mps[0] = 4.0;
        harbour.run_cycles(20);
        harbour.set_visible(true);
        assert_eq!(harbour.run_cycles(30).len(), 2, "seed {seed}");
        assert!(harbour.get_track_of(id).is_self_reported(), "seed {seed}");
        match has_ship_left {
            true => harbour.add_fix(id, harbour.sector.targets[0], INTERVAL_S),
            false => harbour.add_fix(id, berth, 180),
        }
        assert_eq!(harbour.run_cycles(4).len(), 2 - usize::from(has_ship_left), "seed {seed}");
        assert_eq!(harbour.get_track_of(id).id, ship_id);
    }
}

#[test]
fn a_track_that_appears_near_a_berth_is_linked_to_the_ship_before_its_next_fix() {
    let (id, berth) = (TransponderId::Mmsi(MMSI), Target::new([0.0, 1000.0], [0.0; 2]));
    for seed in SEEDS {
        let mut harbour = Harbour::new(seed, &[berth], 0);
        harbour.set_visible(false);
        harbour.add_fix(id, berth, 180);
        let (ship_id, ..) = harbour.run_single_track(20);
        harbour.sector.targets[0].velocity_mps[0] = 4.0;
        harbour.run_cycles(20);
        harbour.set_visible(true);
        let radar_id = harbour.run_cycles(30).iter().find(|t| !t.sources.is_empty()).unwrap().id;
        assert!(
            radar_id == ship_id || harbour.has_hint_between(ship_id, radar_id),
            "seed {seed}: no hint links the ship to the track near its berth"
        );
    }
}

/// The echo of a slow helicopter, and that of a vessel which it escorts, give the same input.
#[test]
fn a_slow_helicopter_stays_an_air_track_and_names_the_surface_track_at_its_position() {
    for seed in SEEDS {
        let echo = Target::new([0.0, 1000.0], [8.0, 0.0]);
        let mut harbour = Harbour::create_with_marine_radars(seed, echo);
        for seconds in 0..60 {
            harbour.set_visible(seconds >= 15);
            harbour.add_fix(HELICOPTER, harbour.sector.targets[0], 1);
            let domains = Vec::from_iter(harbour.run_cycles(1).iter().map(|track| track.domain));
            assert!(seconds < 22 || domains == [Domain::Air, Domain::Surface], "seed {seed}");
        }
        assert_eq!(*harbour.get_track_of(HELICOPTER).possibly, [harbour.picture.tracks[1].id]);
    }
}

#[test]
fn a_fix_of_unknown_age_gives_a_current_track_without_an_observation_age() {
    let mut harbour = Harbour::new(1, &[Target::new([0.0, 1000.0], [5.0, 0.0])], 0);
    harbour.set_visible(false);
    for is_age_unknown in [true, false, true] {
        for _ in 0..15 {
            harbour.add_message(0, |it| it.fix = it.fix.map(|fix| Fix { is_age_unknown, ..fix }));
            harbour.run_cycles(1);
        }
        let [track] = &harbour.picture.tracks[..] else { panic!("expected one track") };
        assert!(!track.is_stale());
        assert_eq!(track.find_known_observation_age_s().is_none(), is_age_unknown);
    }
}

#[test]
fn an_aircraft_on_the_ground_is_not_unseen() {
    for (is_on_ground, expected_status) in [(false, Unseen), (true, Unverified)] {
        let mut harbour = Harbour::new(1, &[Target::new([0.0, 1000.0], [0.0; 2])], 0);
        harbour.set_visible(false);
        for _ in 0..30 {
            harbour.add_message(0, |report| {
                let (domain, is_altitude_geometric) = (Domain::Air, true);
                report.id = HELICOPTER;
                report.fix = (report.fix).map(|fix| Fix {
                    domain,
                    is_on_ground,
                    is_altitude_geometric,
                    ..fix
                });
            });
            harbour.run_cycles(1);
        }
        let expected = Transponder::new(HELICOPTER, expected_status);
        assert_eq!(
            get_transponder(&harbour.picture.tracks[0]),
            Transponder { is_on_ground, is_altitude_geometric: true, ..expected }
        );
    }
}

#[test]
fn a_slow_track_of_unknown_domain_joins_an_aircraft_only_if_a_radar_states_its_squawk() {
    for (seed, has_squawk) in SEEDS.flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut harbour = Harbour::new(seed, &[Target::new([0.0, 1000.0], [8.0, 0.0])], 0);
        for radar in &mut harbour.sector.radars {
            radar.filter = Box::new(|list| list.tracks[0].domain = Domain::Unknown);
        }
        let description = Description { squawk: Some(0o1234), ..Description::default() };
        harbour.statements[0] = has_squawk.then_some(description);
        harbour.run_cycles(10);
        for _ in 0..10 {
            harbour.add_fix(HELICOPTER, harbour.sector.targets[0], 1);
            harbour.run_cycles(1);
        }
        let tracks =
            harbour.picture.tracks.iter().map(|track| (track.domain, track.possibly.len()));
        let expected: &[_] = if has_squawk {
            &[(Domain::Air, 0)]
        } else {
            &[(Domain::Unknown, 0), (Domain::Air, 1)]
        };
        assert_eq!(Vec::from_iter(tracks), expected, "seed {seed}");
    }
}

#[test]
fn a_track_that_appears_on_its_way_to_a_berth_is_not_linked_to_the_ship_there() {
    let (id, berth) = (TransponderId::Mmsi(MMSI), Target::new([0.0, 1000.0], [0.0; 2]));
    for seed in SEEDS {
        let mut harbour = Harbour::new(seed, &[Target::new([-600.0, 1000.0], [4.0, 0.0])], 0);
        harbour.set_visible(false);
        harbour.add_fix(id, berth, 180);
        harbour.run_cycles(40);
        harbour.set_visible(true);
        let tracks = harbour.run_cycles(30);
        assert!(tracks.len() == 2 && tracks.iter().all(|it| it.possibly.is_empty()), "seed {seed}");
    }
}
