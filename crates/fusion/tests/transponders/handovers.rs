//! A track passes between radars and a transponder with its ID and its newest observation.

use super::*;

impl Harbour {
    /// Returns the distance between the first track and the first target.
    fn measure_error_m(&self) -> f64 {
        let position = GeoPoint::from(self.picture.tracks[0].position).to_ecef();
        position.distance_m(self.sector.plane.unproject(self.sector.targets[0].position_m))
    }
}

#[test]
fn a_track_does_not_return_to_a_fix_from_before_a_turn_that_radars_observed() {
    for failover_index in [None, Some(3), Some(12)] {
        let mut harbour = Harbour::new(1, &[Target::new([1000.0, 2000.0], [12.0, 0.0])], 0);
        harbour.run_cycles(10);
        harbour.add_message(0, |report| report.fix.as_mut().unwrap().interval_s = 30);
        let (id, ..) = harbour.run_single_track(5);
        for _ in 0..30 {
            harbour.sector.targets[0].turn_by(6.0);
            harbour.run_cycles(1);
        }
        harbour.set_visible(false);
        for cycle_index in 1..=25 {
            if failover_index == Some(cycle_index) {
                harbour.restart_root_merge();
            }
            assert_eq!(harbour.run_single_track(1).0, id);
            assert_eq!(harbour.picture.tracks[0].age_cycles, cycle_index);
            assert!(harbour.measure_error_m() < 100.0, "cycle {cycle_index}");
        }
        harbour.add_message(0, |_| ());
        assert_eq!(harbour.run_single_track(2).0, id);
        assert!(!harbour.picture.tracks[0].is_stale());
    }
}

#[test]
fn a_carried_track_keeps_its_last_fix_when_the_transponder_falls_silent() {
    for failover_index in [None, Some(30), Some(80)] {
        let mut harbour = Harbour::create_with_ship(1);
        harbour.run_cycles(25);
        harbour.sector.radars.iter_mut().for_each(|radar| radar.is_silent = true);
        let age_s = harbour.run_cycles(60)[0].observation_age_s;
        harbour.transmitters[0].is_on = false;
        for cycle_index in 1..=100 {
            if failover_index == Some(cycle_index) {
                harbour.restart_root_merge();
            }
            assert_eq!(harbour.run_cycles(1)[0].observation_age_s, age_s + cycle_index);
        }
        assert_eq!(harbour.run_single_track(0).1, Silent);
    }
}

#[test]
fn a_failover_keeps_the_age_and_the_position_of_a_track_whose_transponder_is_silent() {
    let mut harbour = Harbour::create_with_ship(1);
    harbour.run_cycles(25);
    harbour.sector.radars.iter_mut().for_each(|radar| radar.is_silent = true);
    harbour.run_cycles(60);
    harbour.transmitters[0].is_on = false;
    let before = harbour.run_cycles(100)[0].clone();
    assert!(!before.is_self_reported());
    let fix_age_s = harbour.picture.find_observation_age_s(&before);
    assert!((100..=110).contains(&fix_age_s), "the last observation is {fix_age_s} s old");
    harbour.restart_root_merge();
    let after = harbour.run_cycles(1)[0].clone();
    assert_eq!(harbour.picture.find_observation_age_s(&after), fix_age_s + 1);
    assert_eq!(after.observation_age_s, before.observation_age_s + 1);
    let [before, after] = [before, after].map(|track| GeoPoint::from(track.position).to_ecef());
    assert!(before.distance_m(after) < 10.0);
}

#[test]
fn a_silent_transponder_leaves_its_track_the_age_of_its_last_fix() {
    let mut harbour = Harbour::create_with_ship(1);
    harbour.run_cycles(25);
    harbour.sector.radars.iter_mut().for_each(|radar| radar.is_silent = true);
    harbour.run_cycles(60);
    harbour.transmitters[0].is_on = false;
    let track = &harbour.run_cycles(100)[0];
    assert!(!track.is_self_reported());
    // The radars last observed it 160 s ago.
    assert!((100..=110).contains(&track.observation_age_s), "{track:?}");
}

#[test]
fn a_radar_that_finds_the_stale_track_of_a_transponder_continues_it() {
    for (seed, stale_cycle_count) in SEEDS.flat_map(|seed| [(seed, 25), (seed, 100)]) {
        let mut harbour = Harbour::create_with_ship(seed);
        harbour.set_visible(false);
        let (id, ..) = harbour.run_single_track(25);
        harbour.receivers[0] = None;
        harbour.run_cycles(stale_cycle_count);
        if seed % 2 == 0 {
            harbour.restart_root_merge();
        }
        harbour.set_visible(true);
        let (new_id, _, source_count) = harbour.run_single_track(8);
        assert_eq!((new_id, source_count), (id, 2), "seed {seed}");
    }
}

#[test]
fn the_stale_track_of_a_transponder_does_not_join_another_ship() {
    for (seed, stale_cycle_count) in SEEDS.flat_map(|seed| [(seed, 25), (seed, 100), (seed, 400)]) {
        let mut harbour = Harbour::create_with_ship(seed);
        harbour.set_visible(false);
        harbour.run_cycles(25);
        harbour.receivers[0] = None;
        harbour.run_cycles(stale_cycle_count);
        harbour.sector.targets[0].turn_by(90.0);
        harbour.sector.targets[0].position_m[1] += 500.0;
        harbour.set_visible(true);
        assert_eq!(harbour.run_cycles(60).len(), 2, "seed {seed}, {stale_cycle_count} cycles");
    }
}

#[test]
fn failovers_do_not_postpone_the_silence_of_a_transponder_on_a_radar_track() {
    let [mut harbour, mut control] = [(); 2].map(|()| Harbour::create_with_ship(1));
    for cycle_index in 0..110 {
        if [45, 65].contains(&cycle_index) {
            harbour.receivers.clear();
            harbour.restart_root_merge();
        }
        let [actual, expected] = [&mut harbour, &mut control].map(|harbour| {
            harbour.transmitters[0].is_on = cycle_index < 25;
            harbour.run_cycles(1).iter().any(Track::is_transmitting)
        });
        assert_eq!(actual, expected, "cycle {cycle_index}");
    }
}

#[test]
fn the_next_fix_of_a_moored_ship_takes_its_id_back_from_a_boat_that_the_radars_have_lost() {
    let (mut harbour, berth) = outages::run_departure_of_boat();
    let id = harbour.picture.tracks[0].id;
    harbour.set_visible(false);
    assert!(harbour.run_cycles(10)[0].is_stale());
    outages::add_moored_fix(&mut harbour, berth);
    assert_eq!(harbour.run_single_track(3).0, id);
    assert_eq!(harbour.picture.tracks[0].position, berth);
}

#[test]
fn an_aircraft_with_ais_and_adsb_keeps_one_id_until_their_fixes_diverge() {
    let aircraft = Target { altitude_m: Some(900.0), ..Target::new([0.0; 2], [50.0, 0.0]) };
    let mut harbour = Harbour::new(1, &[aircraft], 0);
    let expected_id = harbour.run_cycles(10)[0].id;
    for cycle_index in 0..300 {
        harbour.set_visible(cycle_index < 30 || (190..220).contains(&cycle_index));
        if cycle_index == 63 {
            harbour.restart_root_merge();
        }
        let ais_offset_e5 = if cycle_index < 270 { 0 } else { 500 };
        let ais = (cycle_index % 10 == 0).then_some((TransponderId::Mmsi(MMSI), ais_offset_e5));
        let adsb = (!(100..160).contains(&cycle_index)).then_some((TransponderId::Icao(1), 0));
        for (id, offset_e5) in ais.into_iter().chain(adsb) {
            harbour.add_message(0, |report| {
                let fix = report.fix.as_mut().unwrap();
                (report.id, fix.domain, fix.altitude_m) = (id, Domain::Air, Some(900));
                fix.interval_s = if id == TransponderId::Icao(1) { 1 } else { INTERVAL_S };
                fix.position.lat_e5 += offset_e5;
            });
        }
        let ids: Vec<_> = harbour.run_cycles(1).iter().map(|track| track.id).collect();
        assert!(cycle_index >= 280 || ids == [expected_id], "{ids:?} in cycle {cycle_index}");
    }
    assert_eq!(harbour.picture.tracks.len(), 2);
}

#[test]
fn a_distress_beacon_without_a_fresh_position_has_one_stale_track() {
    let mut harbour = create_harbour_for_beacon();
    for _ in 0..10 {
        add_beacon_message(&mut harbour, true);
        assert_eq!(harbour.run_single_track(3).0, TrackId(1));
        (0..57).for_each(|_| assert!(harbour.run_cycles(1)[0].is_stale()));
    }
}

#[test]
fn a_beacon_that_was_never_heard_with_a_valid_fix_does_not_understate_its_age() {
    // The beacon has lost its fix before the start of the network.
    const MIN_AGE_S: u32 = 300;
    let mut harbour = create_harbour_for_beacon();
    (0..MIN_AGE_S).for_each(|_| assert!(harbour.run_cycles(1).is_empty()));
    add_beacon_message(&mut harbour, true);
    let track = &harbour.run_cycles(3)[0];
    assert_eq!(track.observation_age_s, Track::UNKNOWN_AGE_S);
    harbour.restart_root_merge();
    assert_eq!(harbour.run_cycles(3)[0].observation_age_s, Track::UNKNOWN_AGE_S);
}

fn create_harbour_for_beacon() -> Harbour {
    let mut harbour = Harbour::new(1, &[Target::new([1000.0, 0.0], [0.0; 2])], 0);
    harbour.set_visible(false);
    harbour.run_cycles(15);
    harbour
}

fn add_beacon_message(harbour: &mut Harbour, is_inoperative: bool) {
    harbour.add_message(0, |report| {
        report.id = TransponderId::Mmsi(970_010_001);
        report.fix = report.fix.map(|fix| Fix {
            velocity_dm_s: None,
            interval_s: 60,
            is_inoperative,
            is_on_ground: false,
            is_altitude_geometric: false,
            distress: None,
            ..fix
        });
    });
}

#[test]
fn the_repeated_position_of_an_inoperative_beacon_keeps_its_time_and_its_track() {
    let mut harbour = create_harbour_for_beacon();
    for minute in 0..15 {
        add_beacon_message(&mut harbour, minute > 0);
        assert_eq!(harbour.run_single_track(60).0, TrackId(1));
        assert_eq!(harbour.picture.tracks[0].observation_age_s, 60 * (minute + 1));
        if minute == 8 {
            harbour.restart_root_merge();
        }
    }
    // The stale limit counts from 93 s after its last message.
    assert_eq!(harbour.run_single_track(STALE_LIMIT_CYCLES + 32), (TrackId(1), Silent, 0));
    assert_eq!(harbour.run_cycles(3), []);
}

#[test]
fn a_carried_track_is_not_lost_at_once_after_a_jump_of_its_transponder() {
    for delay_cycles in 0..12 {
        let mut harbour = Harbour::create_with_ship(1);
        let id = harbour.run_single_track(25).0;
        harbour.transmitters[0].is_on = false;
        for _ in 0..2 {
            harbour.add_message(0, |report| report.fix.as_mut().unwrap().position.lat_e5 += 9000);
            harbour.run_cycles(1);
        }
        harbour.run_cycles(delay_cycles);
        harbour.set_visible(false);
        for _ in 0..10 {
            let Some(age_cycles) = harbour.picture.find_track(id).map(|t| t.age_cycles) else {
                break;
            };
            harbour.run_cycles(1);
            let is_lost = harbour.picture.find_track(id).is_none();
            assert!(!is_lost || age_cycles >= 4, "lost at age {age_cycles}, delay {delay_cycles}");
        }
    }
}

#[test]
fn the_source_of_a_dead_radar_does_not_hide_the_last_observation_of_another() {
    for is_restarted in [false, true] {
        let mut harbour = Harbour::create_with_ship(1);
        harbour.run_cycles(25);
        harbour.sector.radars[0].is_silent = true;
        harbour.run_cycles(10);
        harbour.receivers[0] = None;
        harbour.run_cycles(22);
        harbour.set_visible(false);
        for age_cycles in 1..20 {
            if is_restarted && age_cycles == 8 {
                harbour.restart_root_merge();
            }
            let track = harbour.run_cycles(1)[0].clone();
            assert_eq!(
                [track.age_cycles, harbour.picture.find_observation_age_s(&track)],
                [age_cycles; 2]
            );
        }
    }
}

#[test]
fn a_new_leader_does_not_replace_the_fix_of_a_carried_track_with_an_older_one() {
    let mut harbour = Harbour::create_with_ship(1);
    harbour.run_cycles(25);
    harbour.sector.radars.iter_mut().for_each(|radar| radar.is_silent = true);
    harbour.run_cycles(30);
    harbour.transmitters[0].is_on = false;
    let age_s = harbour.run_cycles(1)[0].observation_age_s;
    harbour.restart_root_merge();
    harbour.receivers = vec![Some(create_outbox())];
    harbour.add_message(0, |report| report.time = report.time.add_seconds(-20.0));
    assert_eq!(harbour.run_cycles(3)[0].observation_age_s, age_s + 3);
}

/// Hides an aircraft with ADS-B from the radars for `gap_cycles`. They then find the one with
/// `turning_index`, which has turned off that course. Index 1 has no transponder.
fn run_aircraft_gap(seed: u64, turning_index: usize, gap_cycles: u64) -> (Harbour, TrackId) {
    let aircraft = Target { altitude_m: Some(2000.0), ..Target::new([-4e3, 3e3], [200.0, 0.0]) };
    let mut harbour = Harbour::new(seed, &[aircraft; 2], 0);
    let run_cycle = |harbour: &mut Harbour, hidden_targets: &[usize]| {
        for radar in &mut harbour.sector.radars {
            radar.hidden_targets = hidden_targets.iter().copied().collect();
        }
        let position_m = harbour.sector.targets[0].predict_position(1.0);
        let position = harbour.sector.plane.unproject(position_m).to_geo_point().into();
        harbour.add_message(0, |report| {
            let fix = report.fix.as_mut().unwrap();
            (fix.position, report.time) = (position, report.time.add_seconds(1.0));
            (fix.domain, fix.altitude_m, fix.interval_s) = (Domain::Air, Some(2000), 1);
            report.id = TransponderId::Icao(1);
        });
        harbour.run_cycles(1);
    };
    (0..20).for_each(|_| run_cycle(&mut harbour, &[1]));
    let (id, ..) = harbour.run_single_track(0);
    for _ in 0..gap_cycles {
        harbour.sector.targets[turning_index].turn_by(if turning_index == 0 { 6.0 } else { 20.0 });
        run_cycle(&mut harbour, &[0, 1]);
    }
    (0..3).for_each(|_| run_cycle(&mut harbour, &[1 - turning_index]));
    (harbour, id)
}

#[test]
fn another_aircraft_does_not_resume_a_track_that_a_transponder_carries() {
    assert_id_stays_with_transponder(4);
}

#[test]
fn another_aircraft_takes_no_id_before_a_transponder_carries_it() {
    assert_id_stays_with_transponder(2);
}

fn assert_id_stays_with_transponder(gap_cycles: u64) {
    for seed in SEEDS {
        let (harbour, id) = run_aircraft_gap(seed, 1, gap_cycles);
        assert_eq!(harbour.picture.tracks[0].id, id);
        assert!(harbour.measure_error_m() < 100.0, "seed {seed}: the ID has left its aircraft");
        assert_eq!(harbour.picture.tracks.len(), 2, "seed {seed}");
    }
}

#[test]
fn a_turning_aircraft_resumes_the_track_that_its_transponder_carries() {
    for seed in SEEDS {
        let (mut harbour, id) = run_aircraft_gap(seed, 0, 4);
        assert_eq!(harbour.run_single_track(0), (id, Confirmed, 2), "seed {seed}");
    }
}

#[test]
fn a_false_position_that_passes_another_ship_does_not_name_it() {
    for seed in SEEDS {
        // The second false fix is near enough to the second ship for a long hull to explain it.
        let ships =
            [Target::new([0.0, 1000.0], [5.0, 0.0]), Target::new([0.0, 3000.0], [5.0, 0.0])];
        let mut harbour = Harbour::new(seed, &ships, 0);
        harbour.run_cycles(10);
        for east_m in [None, Some(650.0), Some(350.0), Some(650.0)] {
            let [ship_east_m, north_m] = harbour.sector.targets[0].position_m;
            let position_m = east_m.map_or([ship_east_m, north_m], |m| [ship_east_m + m, 3000.0]);
            let position = harbour.sector.plane.unproject(position_m).to_geo_point().into();
            harbour.add_message(0, |report| report.fix.as_mut().unwrap().position = position);
            for track in harbour.run_cycles(10).to_vec() {
                let is_other_ship = harbour.sector.list_targets(&track).contains(&1);
                assert!(
                    !is_other_ship || track.identity.is_none(),
                    "seed {seed}: the other ship has the identity"
                );
            }
        }
    }
}

/// Until the next fix, a boat that has turned unseen and another that appears beside it give the same
/// input.
#[test]
fn a_track_that_appears_after_a_sharp_turn_is_linked_to_the_boat_until_its_next_fix() {
    for (seed, turn_rate_deg) in SEEDS.flat_map(|seed| [(seed, 3.0), (seed, 20.0)]) {
        for has_turned in [true, turn_rate_deg < 10.0] {
            let mut harbour = Harbour::new(seed, &[Target::new([0.0, 1000.0], [15.0, 0.0])], 0);
            harbour.run_cycles(10);
            harbour.add_message(0, |_| {});
            let (id, ..) = harbour.run_single_track(5);
            let mut straight = harbour.sector.targets[0];
            harbour.set_visible(false);
            for _ in 0..6 {
                harbour.sector.targets[0].turn_by(turn_rate_deg);
                harbour.run_cycles(1);
            }
            harbour.set_visible(true);
            let track_ids = Vec::from_iter(harbour.run_cycles(7).iter().map(|track| track.id));
            let boat_track = harbour.get_track_of(TransponderId::Mmsi(MMSI));
            assert_eq!(boat_track.id, id, "seed {seed}");
            if turn_rate_deg < 10.0 {
                assert_eq!(track_ids, [id], "seed {seed}");
            } else {
                let expected_status = if track_ids.len() == 1 { Probable } else { Unverified };
                assert_eq!(get_transponder(boat_track).status, expected_status, "seed {seed}");
            }
            for other_id in track_ids.into_iter().filter(|&other_id| other_id != id) {
                assert!(
                    harbour.has_hint_between(id, other_id),
                    "seed {seed}: no hint for {other_id}"
                );
            }
            straight.position_m = straight.predict_position(13.0);
            for _ in 0..2 {
                let boat = if has_turned { harbour.sector.targets[0] } else { straight };
                harbour.add_fix(TransponderId::Mmsi(MMSI), boat, INTERVAL_S);
                harbour.run_cycles(10);
                straight.position_m = straight.predict_position(10.0);
            }
            assert_eq!(harbour.picture.tracks.len(), 2 - usize::from(has_turned), "seed {seed}");
            assert_eq!(harbour.get_track_of(TransponderId::Mmsi(MMSI)).id, id, "seed {seed}");
        }
    }
}

#[test]
fn a_fix_in_a_turn_does_not_rule_out_the_rest_of_that_turn() {
    // The other ships raise the prior probability of a new target.
    let create_ship = |index: u32| {
        Target::new([f64::from(index % 20) * 700.0, f64::from(index / 20) * 700.0], [15.0, 0.0])
    };
    for seed in 0..3 {
        let mut harbour = Harbour::new(seed, &[], 0);
        harbour.sector = Sector::new(seed, 1, (0..300).map(create_ship).collect());
        harbour.run_cycles(10);
        harbour.add_message(0, |_| {});
        harbour.run_cycles(6);
        let ids = harbour.sector.get_pure_ids(&harbour.picture);
        for cycle_index in 0..10 {
            harbour.set_visible(cycle_index >= 5);
            if cycle_index == 3 {
                harbour.add_message(0, |_| {});
            }
            harbour.sector.targets[0].turn_by(20.0);
            harbour.run_cycles(1);
        }
        assert_eq!(harbour.picture.tracks.len(), ids.len(), "seed {seed}: a double");
        assert_eq!(harbour.sector.get_pure_ids(&harbour.picture), ids);
    }
}

/// Returns whether a class B boat keeps its ID if its first fix at rest is `gap_s` after its last fix.
fn keeps_id_after_stop(gap_s: usize) -> bool {
    let mut harbour = Harbour::new(1, &[Target::new([1000.0, 2000.0], [1.5, 0.0])], 0);
    harbour.set_visible(false);
    harbour.run_cycles(15);
    harbour.add_message(0, |report| report.fix.as_mut().unwrap().interval_s = 30);
    let (id, ..) = harbour.run_single_track(5);
    harbour.sector.targets[0].velocity_mps = [0.0; 2];
    harbour.run_cycles(gap_s - 5);
    harbour.add_message(0, |report| report.fix.as_mut().unwrap().interval_s = 180);
    harbour.run_single_track(5).0 == id
}

#[test]
fn a_boat_that_stops_between_two_fixes_keeps_its_id() {
    for gap_s in [175, 185] {
        assert!(keeps_id_after_stop(gap_s), "the boat has a new ID after {gap_s} s");
    }
}

#[test]
fn a_beacon_that_gets_its_fix_far_from_its_stored_position_has_one_track() {
    let mut harbour = create_harbour_for_beacon();
    for _ in 0..3 {
        add_beacon_message(&mut harbour, true);
        harbour.run_cycles(2);
    }
    harbour.sector.targets[0].position_m[0] += 20_000.0;
    for _ in 0..8 {
        add_beacon_message(&mut harbour, false);
        harbour.run_cycles(60);
    }
    assert_eq!(harbour.picture.tracks.len(), 1, "{:?}", harbour.picture.tracks);
    assert!(harbour.picture.tracks[0].observation_age_s <= 60);
}
