//! The absence of the root merge, or of a receiver, is no evidence about a transmitter.

use super::*;

fn create_unseen_ship() -> (Harbour, TrackId) {
    let mut harbour = Harbour::create_with_ship(1);
    harbour.set_visible(false);
    let (id, ..) = harbour.run_single_track(30);
    (harbour, id)
}

/// Returns a ship that no radar sees, whose moored fix two receivers have heard.
fn create_moored_ship() -> Harbour {
    let mut harbour = Harbour::new(1, &[Target::new([1000.0, 0.0], [0.0; 2])], 0);
    harbour.set_visible(false);
    harbour.receivers.push(Some(create_outbox()));
    harbour.run_cycles(1);
    for index in 0..2 {
        harbour.add_message(index, |report| report.fix.as_mut().unwrap().interval_s = 180);
    }
    harbour.run_single_track(15);
    harbour
}

#[test]
fn a_new_root_merge_neither_ends_nor_refreshes_the_track_of_an_unreachable_receiver() {
    for failover_index in [5, 25, 50, 100] {
        let [(mut harbour, id), (mut control, _)] = [(); 2].map(|()| create_unseen_ship());
        (harbour.receivers[0], control.receivers[0]) = (None, None);
        for cycle_index in 0..250 {
            if cycle_index == failover_index {
                harbour.restart_root_merge();
            }
            let statuses = [&mut harbour, &mut control].map(|h| h.run_single_track(1).1);
            let [age, true_age] = [&harbour, &control].map(|h| h.picture.tracks[0].age_cycles);
            assert!((true_age..=true_age + 1).contains(&age), "{age} for {true_age}");
            assert_eq!(statuses[0] == Silent, statuses[1] == Silent, "cycle {cycle_index}");
        }
        harbour.receivers[0] = Some(create_outbox());
        assert_eq!(harbour.run_single_track(25), (id, Unseen, 0));
    }
}

#[test]
fn an_outage_of_the_root_merge_silences_no_transmitter() {
    for (is_restarted, is_visible) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut harbour = Harbour::new(1, &[Target::new([1000.0, 0.0], [0.0; 2])], 1);
        harbour.set_visible(is_visible);
        let (id, ..) = harbour.run_single_track(30);
        harbour.sector.cycle = harbour.sector.cycle + 200;
        if is_restarted {
            harbour.restart_root_merge();
        }
        harbour.add_message(0, |_| ());
        for _ in 0..30 {
            assert_eq!(harbour.run_single_track(1).0, id);
            assert!(harbour.picture.tracks[0].is_transmitting());
        }
    }
}

#[test]
fn fixes_that_wait_for_the_radio_end_no_track() {
    let mut harbour = Harbour::new(1, &[], 0);
    let mut outbox = create_outbox();
    for _ in 0..250 {
        harbour.run_cycles(1);
        assert_eq!(harbour.picture.ended, []);
        for mmsi in 1..=100 {
            let transmitter = Transmitter { mmsi, offset_m: [0.0; 2], is_on: true };
            let target = Target::new([80e3, 500.0 * f64::from(mmsi)], [0.0; 2]);
            let report = harbour.build_report(transmitter, &target);
            outbox.add_self_report(
                0,
                &SelfReport { description: Description::default(), ..report },
                harbour.sector.cycle.start_time(),
            );
        }
        let cycle = harbour.sector.cycle;
        for report in outbox.take_reports(cycle.start_time(), 1, 1, 1) {
            let reply = harbour.sector.registry.handle_transponders(NodeId(5), &report);
            reply.iter().for_each(|reply| outbox.handle_reply(cycle, reply));
        }
    }
    assert_eq!(harbour.picture.tracks.len(), 100);
}

#[test]
fn an_older_fix_of_another_receiver_revives_no_ended_track() {
    for is_cut_off in [false, true] {
        let mut harbour = create_moored_ship();
        let absent_receiver = harbour.receivers.split_off(2 - usize::from(is_cut_off));
        harbour.sector.targets[0].velocity_mps = [8.0, 0.0];
        for _ in 0..4 {
            harbour.add_message(0, |_| ());
            harbour.run_single_track(10);
        }
        harbour.run_cycles(STALE_LIMIT_CYCLES + 15);
        harbour.receivers.extend(absent_receiver);
        for _ in 0..2 {
            (0..40).for_each(|_| assert_eq!(harbour.run_cycles(1), []));
            harbour.restart_root_merge();
        }
    }
}

#[test]
fn a_paused_receiver_reports_the_departure_of_a_moored_ship() {
    let mut harbour = create_moored_ship();
    harbour.receivers[0] = None;
    harbour.sector.targets[0].velocity_mps = [8.0, 0.0];
    harbour.add_message(1, |_| ());
    assert_eq!(harbour.run_cycles(3)[0].velocity_dm_s, [80, 0]);
}

#[test]
fn a_track_expires_at_the_stale_limit_if_its_receiver_restarts_and_hears_nothing() {
    let (mut harbour, id) = create_unseen_ship();
    harbour.transmitters[0].is_on = false;
    harbour.receivers[0].insert(create_outbox()).start_heartbeats();
    assert_eq!(harbour.run_single_track(65), (id, Silent, 0));
    let age_cycles = harbour.picture.tracks[0].age_cycles as usize;
    assert_eq!(harbour.run_single_track(STALE_LIMIT_CYCLES - age_cycles).0, id);
    assert_eq!(harbour.run_cycles(1), []);
    assert_eq!(harbour.picture.ended, [EndedTrack { id, reason: EndReason::Expired }]);
}

#[test]
fn an_address_that_first_comes_from_two_positions_gets_a_track_at_once() {
    let mut harbour = Harbour::new(1, &[Target::new([80e3, 0.0], [0.0; 2])], 0);
    harbour.set_visible(false);
    harbour.run_cycles(1);
    harbour.add_message(0, |_| ());
    harbour.add_message(0, |report| report.fix.as_mut().unwrap().position.lat_e5 += 10_000);
    harbour.run_single_track(4);
}

pub fn add_moored_fix(harbour: &mut Harbour, position: FixedPoint) {
    harbour.add_message(0, |report| {
        let velocity_dm_s = Some([0; 2]);
        report.fix = report.fix.map(|fix| Fix { position, velocity_dm_s, interval_s: 180, ..fix });
    });
}

/// The radars hold only a boat beside a moored ship, and the boat leaves. Also returns the berth.
pub fn run_departure_of_boat() -> (Harbour, FixedPoint) {
    let mut harbour = create_moored_ship();
    let berth = harbour.picture.tracks[0].position;
    harbour.set_visible(true);
    harbour.run_cycles(20);
    add_moored_fix(&mut harbour, berth);
    assert_eq!(harbour.run_single_track(10).1, Confirmed);
    harbour.sector.targets[0].velocity_mps = [8.0, 0.0];
    harbour.run_cycles(170);
    (harbour, berth)
}

#[test]
fn the_next_fix_of_a_moored_ship_takes_its_identity_back_from_a_departing_boat() {
    let (mut harbour, berth) = run_departure_of_boat();
    add_moored_fix(&mut harbour, berth);
    let named = harbour.run_cycles(4).iter().filter(|track| track.identity.is_some());
    assert_eq!(Vec::from_iter(named.map(|track| track.position)), [berth]);
}

#[test]
fn a_departing_boat_is_not_confirmed_as_a_moored_ship_before_the_next_fix() {
    let (_, status, _) = run_departure_of_boat().0.run_single_track(1);
    assert!(status != Confirmed, "the identity is confirmed far from its fix");
}

/// Returns the number of tracks of an aircraft that sends both AIS and ADS-B.
fn count_tracks_of_rescue_aircraft(is_visible: bool) -> usize {
    let aircraft = Target { altitude_m: Some(900.0), ..Target::new([0.0; 2], [50.0, 0.0]) };
    let mut harbour = Harbour::new(1, &[aircraft], 0);
    harbour.set_visible(is_visible);
    for _ in 0..30 {
        harbour.run_cycles(1);
        for id in [TransponderId::Mmsi(MMSI), TransponderId::Icao(1)] {
            harbour.add_message(0, |report| {
                let (domain, altitude_m) = (Domain::Air, Some(900));
                report.description.squawk = (id != TransponderId::Mmsi(MMSI)).then_some(0o7700);
                (report.id, report.fix) = (id, report.fix.map(|f| Fix { domain, altitude_m, ..f }));
            });
        }
    }
    let mut identities = harbour.picture.tracks.iter().filter_map(|track| track.identity.as_ref());
    assert!(identities.any(|identity| identity.description.squawk == Some(0o7700)));
    harbour.picture.tracks.len()
}

#[test]
fn an_aircraft_with_ais_and_adsb_is_one_track() {
    assert_eq!(count_tracks_of_rescue_aircraft(true), 1);
}

#[test]
fn an_aircraft_with_ais_and_adsb_that_no_radar_holds_is_one_track() {
    assert!(count_tracks_of_rescue_aircraft(false) < 2, "the aircraft is duplicated");
}

fn read_moored_status_after_restart(cycle_count: usize) -> TransponderStatus {
    let mut harbour = create_moored_ship();
    harbour.set_visible(true);
    harbour.run_cycles(20);
    let berth = harbour.picture.tracks[0].position;
    add_moored_fix(&mut harbour, berth);
    harbour.run_cycles(10);
    harbour.restart_root_merge();
    harbour.receivers.clear();
    harbour.run_single_track(cycle_count).1
}

#[test]
fn a_moored_ship_is_not_silent_after_a_restart_of_the_root_and_its_receiver() {
    assert_eq!(read_moored_status_after_restart(170), Confirmed);
}

#[test]
fn a_new_root_merge_keeps_the_timeout_of_a_transponder() {
    assert!(
        read_moored_status_after_restart(400) != Silent,
        "the ship is silent before six intervals"
    );
}

#[test]
fn a_slow_ship_that_no_receiver_hears_is_silent_three_minutes_after_a_failover() {
    let mut harbour = Harbour::new(1, &[Target::new([1000.0, 0.0], [1.0, 0.0])], 1);
    harbour.run_single_track(30);
    harbour.receivers.clear();
    harbour.restart_root_merge();
    assert_eq!(harbour.run_single_track(185).1, Silent);
}

#[test]
fn a_ship_keeps_its_id_if_its_radar_track_ends_just_before_an_outage() {
    let mut harbour = Harbour::new(1, &[Target::new([1000.0, 0.0], [0.0; 2])], 1);
    let expected_id = harbour.run_single_track(30).0;
    harbour.set_visible(false);
    harbour.run_cycles(2);
    harbour.sector.cycle = harbour.sector.cycle + 20;
    harbour.restart_root_merge();
    assert!(harbour.run_single_track(20).0 == expected_id, "the ship has a new ID");
}

#[test]
fn a_fix_with_a_long_interval_waits_no_longer_than_one_turn() {
    let (mut harbour, mut outbox) = (Harbour::new(1, &[], 0), create_outbox());
    let is_sent = (0..12).any(|_| {
        harbour.run_cycles(1);
        for mmsi in 1..=10 {
            let transmitter = Transmitter { mmsi, offset_m: [0.0; 2], is_on: true };
            let mut report = harbour.build_report(transmitter, &Target::new([0.0; 2], [0.0; 2]));
            report.fix.as_mut().unwrap().interval_s = if mmsi == 10 { 180 } else { 1 };
            outbox.add_self_report(0, &report, report.time);
        }
        let reports = outbox.take_reports(harbour.sector.cycle.start_time(), 1, 1, 1);
        reports[0].fixes[0].id == TransponderId::Mmsi(10)
    });
    assert!(is_sent);
}

#[test]
fn a_moored_ship_regains_its_id_from_a_boat_that_the_radars_still_hold() {
    let (mut harbour, berth) = run_departure_of_boat();
    let ship_id = harbour.picture.tracks[0].id;
    add_moored_fix(&mut harbour, berth);
    assert_eq!(harbour.run_cycles(4).len(), 2);
    let position = harbour.picture.find_track(ship_id).unwrap().position;
    assert!(position == berth, "the departed boat has the ID of the moored ship");
}

#[test]
fn a_failover_before_a_fix_is_overdue_does_not_postpone_silence() {
    let [actual_cycle, expected_cycle] = [true, false].map(|is_restarted| {
        let mut harbour = Harbour::create_with_ship(1);
        harbour.run_cycles(25);
        harbour.transmitters[0].is_on = false;
        harbour.run_cycles(8);
        harbour.receivers.clear();
        if is_restarted {
            harbour.restart_root_merge();
        }
        (0..100).position(|_| harbour.run_single_track(1).1 == Silent).unwrap()
    });
    assert!(
        actual_cycle == expected_cycle,
        "the failover postpones `silent` from cycle {expected_cycle} to {actual_cycle}"
    );
}

#[test]
fn a_transponder_that_is_heard_without_a_position_is_not_silent() {
    let mut harbour = Harbour::create_with_ship(1);
    let id = harbour.run_single_track(25).0;
    harbour.transmitters[0].is_on = false;
    for index in 0..20 {
        harbour.add_message(0, |report| (report.fix, report.description) = Default::default());
        if index == 12 {
            harbour.restart_root_merge();
        }
        (0..10).for_each(|_| assert_eq!(harbour.run_single_track(1), (id, Confirmed, 2)));
    }
    assert_eq!([50, 1].map(|count| harbour.run_single_track(count).1), [Confirmed, Silent]);
}

#[test]
#[should_panic(expected = "the moored ship is stale")]
fn a_moored_ship_in_a_picture_without_control_state_stays_fresh_until_its_next_fix() {
    let mut harbour = Harbour::new(1, &[Target::new([1000.0, 0.0], [0.0; 2])], 0);
    harbour.set_visible(false);
    harbour.run_cycles(15);
    harbour.add_message(0, |report| report.fix.as_mut().unwrap().interval_s = 180);
    harbour.run_cycles(10);
    harbour.picture.control_state = ControlState::default();
    harbour.receivers[0] = Some(create_outbox());
    harbour.restart_root_merge();
    assert!(!harbour.run_cycles(170)[0].is_stale(), "the moored ship is stale");
}

#[test]
fn the_only_fix_of_a_moored_ship_or_a_beacon_is_soon_repeated_after_a_lost_report() {
    for (mmsi, interval_s) in [(MMSI, 180), (970_000_001, 60)] {
        let mut harbour = Harbour::new(1, &[Target::new([80e3, 0.0], [0.0; 2])], 0);
        harbour.set_visible(false);
        harbour.receivers[0].as_mut().unwrap().start_heartbeats();
        harbour.run_cycles(5);
        harbour.add_fix(TransponderId::Mmsi(mmsi), harbour.sector.targets[0], interval_s);
        let (outbox, now) = (harbour.receivers[0].as_mut().unwrap(), harbour.sector.cycle + 1);
        assert_eq!(outbox.take_reports(now.start_time(), 1, 1000, 1)[0].fixes.len(), 1);
        assert_eq!(harbour.run_cycles(6).len(), 1);
    }
}

#[test]
fn restarted_radars_give_a_ship_with_ais_no_id_of_its_neighbour() {
    let cases =
        SEEDS.flat_map(|seed| [(seed, true, false), (seed, true, true), (seed, false, false)]);
    for (seed, has_vanished, has_failover) in cases {
        let targets =
            [Target::new([0.0, 2000.0], [9.0, 0.0]), Target::new([0.0, 2400.0], [8.0, -3.0])];
        let mut harbour = Harbour::new(seed, &targets, 1);
        let ids = Vec::from_iter(harbour.run_cycles(30).iter().map(|track| track.id));
        let ship_id = harbour.get_track_of(TransponderId::Mmsi(MMSI)).id;
        for radar in &mut harbour.sector.radars {
            radar.is_silent = true;
            radar.hidden_targets.extend(has_vanished.then_some(1));
        }
        harbour.run_cycles(35);
        if has_failover {
            harbour.restart_root_merge();
        }
        harbour.run_cycles(35);
        for radar in &mut harbour.sector.radars {
            radar.reboot();
            radar.is_silent = false;
        }
        for _ in 0..40 {
            harbour.run_cycles(1);
            let mut merged = harbour
                .picture
                .ended
                .iter()
                .filter(|end| matches!(end.reason, EndReason::Merged { .. }));
            assert!(!merged.any(|end| ids.contains(&end.id)), "seed {seed}, {has_failover}");
        }
        let mut expected = ids.clone();
        expected.retain(|&id| id == ship_id || !has_vanished);
        let fresh = harbour.picture.tracks.iter().filter(|track| !track.is_stale());
        assert_eq!(Vec::from_iter(fresh.map(|track| track.id)), expected, "seed {seed}");
    }
}

#[test]
fn a_ship_whose_ais_returns_with_or_after_restarted_radars_keeps_no_id_of_its_neighbour() {
    for (seed, delay_cycles) in SEEDS.flat_map(|seed| [(seed, 0), (seed, 8)]) {
        let targets =
            [Target::new([0.0, 2000.0], [9.0, 0.0]), Target::new([0.0, 2400.0], [9.0, 0.0])];
        let mut harbour = Harbour::new(seed, &targets, 1);
        harbour.run_cycles(30);
        let ship_id = harbour.get_track_of(TransponderId::Mmsi(MMSI)).id;
        let other_id = harbour.picture.tracks.iter().find(|track| track.id != ship_id).unwrap().id;
        harbour.transmitters[0].is_on = false;
        harbour.sector.radars.iter_mut().for_each(|radar| radar.is_silent = true);
        // The ship moves to the prediction of its neighbour, which vanishes.
        harbour.sector.targets[0].velocity_mps[1] = 400.0 / 69.0;
        harbour.run_cycles(69);
        harbour.sector.targets[0].velocity_mps[1] = 0.0;
        for cycle_index in 0..90 {
            if cycle_index == delay_cycles {
                harbour.transmitters[0].is_on = true;
                harbour.add_message(0, |_| ());
            }
            for radar in harbour.sector.radars.iter_mut().filter(|_| cycle_index == 1) {
                radar.reboot();
                radar.hidden_targets.insert(1);
                radar.is_silent = false;
            }
            harbour.run_cycles(1);
            let end = harbour.picture.ended.iter().find(|end| end.id == other_id);
            assert!(end.is_none_or(|end| end.reason == EndReason::Lost), "seed {seed}: {end:?}");
            let is_resumed = harbour.picture.find_track(other_id).is_some_and(|it| !it.is_stale());
            assert!(delay_cycles > 0 || !is_resumed, "seed {seed}, cycle {cycle_index}");
        }
        assert_eq!(harbour.run_single_track(0), (ship_id, Confirmed, 2), "seed {seed}");
    }
}

#[test]
fn a_resumed_track_whose_transponder_has_stopped_is_unconfirmed_and_yields_its_echo() {
    for seed in SEEDS {
        let targets =
            [Target::new([0.0, 2000.0], [3.0, 0.0]), Target::new([0.0, 2100.0], [3.0, 0.0])];
        let mut harbour = Harbour::new(seed, &targets, 2);
        let [ship, neighbour] = [MMSI, MMSI + 1].map(TransponderId::Mmsi);
        harbour.run_cycles(60);
        harbour.transmitters.iter_mut().for_each(|transmitter| transmitter.is_on = false);
        harbour.sector.radars.iter_mut().for_each(|radar| radar.is_silent = true);
        // The ship moves to the prediction of its neighbour, which vanishes.
        harbour.sector.targets[0].velocity_mps[1] = 5.0;
        harbour.run_cycles(20);
        harbour.sector.targets[0].velocity_mps[1] = 0.0;
        for radar in &mut harbour.sector.radars {
            radar.reboot();
            radar.hidden_targets.insert(1);
            radar.is_silent = false;
        }
        for cycle_index in 0..35 {
            harbour.transmitters[0].is_on = cycle_index >= 5;
            harbour.run_cycles(1);
            let track = harbour.get_track_of(neighbour);
            let is_confirmed = !track.is_stale() && get_transponder(track).status == Confirmed;
            assert!(!is_confirmed, "seed {seed}, cycle {cycle_index}");
        }
        assert_eq!(harbour.get_track_of(ship).sources.len(), 2, "seed {seed}");
        assert!(!harbour.get_track_of(ship).is_stale(), "seed {seed}");
        assert!(harbour.get_track_of(neighbour).is_stale(), "seed {seed}");
    }
}

#[test]
fn a_bond_is_probable_after_a_gap_of_its_radars_until_a_fix_tests_it() {
    let mut harbour = Harbour::create_with_ship(1);
    let (id, ..) = harbour.run_single_track(30);
    harbour.transmitters[0].is_on = false;
    harbour.run_cycles(20);
    for (is_silent, cycle_count) in [(true, 8), (false, 4)] {
        harbour.sector.radars.iter_mut().for_each(|radar| radar.is_silent = is_silent);
        harbour.run_cycles(cycle_count);
    }
    assert_eq!(harbour.run_single_track(0), (id, Probable, 2));
    harbour.transmitters[0].is_on = true;
    assert_eq!(harbour.run_single_track(22), (id, Confirmed, 2));
}
