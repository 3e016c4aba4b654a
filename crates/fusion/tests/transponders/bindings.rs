//! A binding is probable until a later fix agrees, and then only radar sources move.

use super::*;

const SHIP: TransponderId = TransponderId::Mmsi(MMSI);
const OTHER_SHIP: TransponderId = TransponderId::Mmsi(MMSI + 1);

/// The first fix is the same whether it is that of the echo, or of an unseen ship which it passes.
#[test]
fn a_binding_is_probable_until_the_next_fix_and_pins_the_id_only_if_that_agrees() {
    for (is_own_echo, has_failover) in [(true, false), (true, true), (false, false), (false, true)]
    {
        let mut harbour = Harbour::new(1, &[Target::new([0.0, 1000.0], [5.0, 0.0])], 0);
        let echo_id = harbour.run_cycles(20)[0].id;
        let mut ship = harbour.sector.targets[0];
        harbour.add_fix(SHIP, ship, INTERVAL_S);
        assert_eq!(harbour.run_single_track(10), (echo_id, Probable, 2));
        if has_failover {
            harbour.restart_root_merge();
        }
        ship.turn_by(if is_own_echo { 0.0 } else { 150.0 });
        for _ in 0..3 {
            ship.position_m = ship.predict_position(10.0);
            harbour.add_fix(SHIP, ship, INTERVAL_S);
            harbour.run_cycles(10);
        }
        assert_eq!(harbour.picture.find_track(echo_id).unwrap().sources.len(), 2);
        let track = harbour.get_track_of(SHIP);
        assert_eq!(track.id == echo_id, is_own_echo);
        assert_eq!(get_transponder(track).status == Confirmed, is_own_echo);
    }
}

#[test]
fn two_ships_keep_their_ids_when_the_radars_exchange_their_tracks() {
    for (seed, has_failover) in SEEDS.flat_map(|seed| [(seed, false), (seed, true)]) {
        let ships =
            [-1.0, 1.0].map(|sign| Target::new([0.0, 1000.0 + sign * 240.0], [5.0, -3.0 * sign]));
        let mut harbour = Harbour::new(seed, &ships, 2);
        harbour.run_cycles(30);
        let expected_ids = [SHIP, OTHER_SHIP].map(|id| harbour.get_track_of(id).id);
        for cycle_index in 30..160 {
            if cycle_index == 80 {
                // Each local track follows the other ship from their crossing on.
                harbour.sector.targets.swap(0, 1);
                harbour.transmitters.swap(0, 1);
            }
            if has_failover && cycle_index == 105 {
                harbour.restart_root_merge();
            }
            assert_eq!(harbour.run_cycles(1).iter().filter(|t| t.identity.is_some()).count(), 2);
            assert_eq!([SHIP, OTHER_SHIP].map(|id| harbour.get_track_of(id).id), expected_ids);
        }
        assert_eq!(
            harbour.sector.get_pure_ids(&harbour.picture),
            [expected_ids[1], expected_ids[0]]
        );
        assert!(harbour.picture.tracks.iter().all(|t| get_transponder(t).status == Confirmed));
    }
}

#[test]
fn a_boat_without_an_echo_that_lies_alongside_a_dark_ship_names_it_and_does_not_merge() {
    for (seed, has_failover) in SEEDS.flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut harbour = Harbour::new(seed, &[Target::new([0.0, 1000.0], [0.0; 2])], 0);
        let ship_id = harbour.run_cycles(10)[0].id;
        for seconds in (0..420).step_by(10) {
            let distance_m = f64::from((300 - seconds).max(0));
            let velocity_mps = [0.0, -3.0 * distance_m.min(1.0)];
            harbour.add_fix(SHIP, Target::new([0.0, 1020.0 + 3.0 * distance_m], velocity_mps), 10);
            if has_failover && seconds == 350 {
                harbour.restart_root_merge();
            }
            assert_eq!(harbour.run_cycles(10).len(), 2, "seed {seed}: merged at {seconds} s");
        }
        assert_eq!(*harbour.get_track_of(SHIP).possibly, [ship_id], "seed {seed}");
    }
}

#[test]
fn a_silent_transmitter_and_a_second_one_of_its_address_stay_separate_if_both_were_heard() {
    for is_clone in [false, true] {
        let mut harbour = Harbour::new(1, &[Target::new([80e3, 0.0], [0.0; 2])], 0);
        harbour.set_visible(false);
        for seconds in (0..200).step_by(10) {
            if seconds < 50 || (is_clone && seconds < 90) {
                harbour.add_fix(SHIP, Target::new([80e3, 0.0], [0.0; 2]), INTERVAL_S);
            }
            if seconds >= 50 {
                harbour.add_fix(SHIP, Target::new([80e3, 30e3], [0.0; 2]), INTERVAL_S);
            }
            harbour.run_cycles(10);
        }
        let states = harbour.picture.tracks.iter().map(|track| (track.id, track.is_transmitting()));
        let expected: &[_] = if is_clone {
            &[(TrackId(1), false), (TrackId(2), true)]
        } else {
            &[(TrackId(1), true)]
        };
        assert_eq!(Vec::from_iter(states), expected);
    }
}

/// From a recording of the Solent. The neighbour sends its first fix only after 4 minutes.
#[test]
fn a_moored_ship_that_loses_its_echo_does_not_take_that_of_a_neighbour_73_m_away() {
    for (seed, interval_s) in SEEDS.flat_map(|seed| [(seed, 10), (seed, 180)]) {
        let berths = [0.0, 73.0].map(|north_m| Target::new([0.0, 1000.0 + north_m], [0.0; 2]));
        let mut harbour = Harbour::new(seed, &berths, 0);
        harbour.run_cycles(20);
        let expected_ids = harbour.sector.get_pure_ids(&harbour.picture);
        for seconds in 0..1140 {
            harbour.set_visible(!(400..940).contains(&seconds));
            if seconds % interval_s == 0 {
                harbour.add_fix(SHIP, berths[0], interval_s as u8);
            }
            if seconds >= 640 && seconds % 180 == 100 {
                harbour.add_fix(OTHER_SHIP, berths[1], 180);
            }
            if seed % 2 == 0 && [390, 500].contains(&seconds) {
                harbour.restart_root_merge();
            }
            harbour.run_cycles(1);
            if seconds >= 380 {
                let track = harbour.get_track_of(SHIP);
                assert_eq!(track.id, expected_ids[0], "seed {seed} at {seconds} s");
                assert!(
                    !harbour.sector.list_targets(track).contains(&1),
                    "seed {seed} at {seconds} s"
                );
            }
        }
        assert_eq!(harbour.sector.get_pure_ids(&harbour.picture), expected_ids, "seed {seed}");
        assert_eq!(harbour.get_track_of(OTHER_SHIP).id, expected_ids[1], "seed {seed}");
    }
}

/// Returns in how many pictures a moored ship is confirmed: on its own echo, and on another.
fn count_confirmations(spacing_m: f64) -> [usize; 2] {
    let mut counts = [0; 2];
    for seed in 0..40 {
        let berths =
            [0.0, 1.0, 2.0].map(|index| Target::new([index * spacing_m, 1000.0], [0.0; 2]));
        let mut harbour = Harbour::new(seed, &berths, 3);
        for _ in 0..120 {
            harbour.run_cycles(1);
            for track in harbour.picture.tracks.iter().filter(|track| track.identity.is_some()) {
                let Transponder { id, status, .. } = get_transponder(track);
                let is_own = |&index: &usize| id == TransponderId::Mmsi(MMSI + index as u32);
                let has_own_echo = harbour.sector.list_targets(track).iter().any(is_own);
                counts[usize::from(!has_own_echo)] += usize::from(status == Confirmed);
            }
        }
    }
    counts
}

#[test]
fn ships_at_adjacent_berths_are_not_confirmed_on_each_others_echoes() {
    for spacing_m in [15.0, 30.0, 60.0] {
        assert_eq!(count_confirmations(spacing_m)[1], 0, "spacing_m={spacing_m}");
    }
    let [own_count, other_count] = count_confirmations(150.0);
    assert!(own_count > 40 * 3 * 90 && other_count == 0, "{own_count} and {other_count}");
}

#[test]
fn a_ship_that_resumes_ais_under_another_mmsi_does_not_expire() {
    let mut harbour = Harbour::create_with_ship(1);
    let (id, ..) = harbour.run_single_track(25);
    harbour.transmitters[0].is_on = false;
    assert_eq!(harbour.run_single_track(STALE_LIMIT_CYCLES + 100), (id, Silent, 2));
    (harbour.transmitters[0].mmsi, harbour.transmitters[0].is_on) = (MMSI + 1, true);
    for _ in 0..40 {
        let is_fresh = harbour.picture.find_track(id).is_some_and(|track| !track.is_stale());
        harbour.run_cycles(1);
        let is_expired =
            harbour.picture.ended.contains(&EndedTrack { id, reason: EndReason::Expired });
        assert!(!(is_fresh && is_expired), "a fresh track ended as expired: {id}");
    }
    let [old, new] = &harbour.picture.tracks[..] else { panic!("{:?}", harbour.picture.tracks) };
    assert_eq!((old.id, old.is_stale(), &old.possibly[..]), (id, true, &[new.id][..]));
    assert_eq!((get_transponder(new).id, new.sources.len()), (TransponderId::Mmsi(MMSI + 1), 2));
    let new_id = new.id;
    assert_eq!(harbour.run_single_track(STALE_LIMIT_CYCLES), (new_id, Confirmed, 2));
}
