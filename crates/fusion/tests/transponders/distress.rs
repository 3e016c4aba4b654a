//! A distress signal reaches the picture, and only its end removes it.

use super::*;

const BEACON_MMSI: u32 = 970_010_001;
const BEACON: TransponderId = TransponderId::Mmsi(BEACON_MMSI);
const AIRCRAFT: TransponderId = TransponderId::Icao(0xA0_0001);
const EMERGENCY: DistressSignal = DistressSignal::Emergency;

impl Harbour {
    fn create_without_echo() -> Self {
        let mut harbour = Self::new(1, &[Target::new([0.0, 1000.0], [0.0; 2])], 0);
        harbour.set_visible(false);
        harbour.run_cycles(10);
        harbour
    }

    fn build_aircraft_report(&self, distress: Option<Distress>, squawk: u16) -> SelfReport {
        let transmitter = Transmitter { mmsi: MMSI, offset_m: [0.0; 2], is_on: true };
        let report = self.build_report(transmitter, &self.sector.targets[0]);
        SelfReport {
            id: AIRCRAFT,
            fix: report.fix.map(|fix| Fix { interval_s: 1, distress, ..fix }),
            description: Description { squawk: Some(squawk), ..Description::default() },
            ..report
        }
    }

    /// `source` is the index of a receiver, and the ID of its input.
    fn add_input_report(&mut self, source: (usize, u32), report: &SelfReport) {
        let outbox = self.receivers[source.0].as_mut().unwrap();
        outbox.add_self_report(source.1, report, self.sector.cycle.start_time());
    }

    fn add_beacon_message(&mut self, has_position: bool) {
        self.add_message(0, |report| {
            let distress = Some(Distress::Active);
            (report.id, report.description) = (BEACON, Description::default());
            report.fix =
                report.fix.filter(|_| has_position).map(|f| Fix { distress, interval_s: 60, ..f });
        });
    }

    /// Returns the signals of the picture that raise or continue an alarm.
    fn list_signals(&self) -> Vec<DistressSignal> {
        let identities = self.picture.tracks.iter().filter_map(|track| track.identity.as_ref());
        let transmitting = identities.filter(|identity| identity.is_transmitting());
        transmitting.filter_map(|identity| identity.find_distress_signal()).collect()
    }
}

#[test]
fn a_squawk_without_a_position_starts_and_ends_a_distress() {
    for is_visible in [true, false] {
        let mut harbour = Harbour::create_with_ship(1);
        harbour.transmitters.clear();
        harbour.set_visible(is_visible);
        for (has_position, squawk, cycle_count, expected) in [
            (true, 0o1234, 30, None),
            (false, 0o1234, 40, None),
            (false, 0o7700, 3, Some(EMERGENCY)),
            (false, 0o7700, 60, Some(EMERGENCY)),
            (false, 0o1234, 4, None),
        ] {
            for _ in 0..cycle_count {
                let report = harbour.build_aircraft_report(None, squawk);
                let fix = report.fix.filter(|_| has_position);
                harbour.add_input_report((0, 0), &SelfReport { fix, ..report });
                harbour.run_cycles(1);
            }
            assert_eq!(harbour.list_signals(), Vec::from_iter(expected), "{is_visible} {squawk:o}");
        }
    }
}

#[test]
fn a_source_that_states_no_distress_does_not_end_that_of_another() {
    for other_source in [(0, 1), (1, 0)] {
        let mut harbour = Harbour::create_without_echo();
        harbour.receivers.push(Some(create_outbox()));
        for cycle_index in 0..170 {
            if cycle_index == 100 {
                harbour.restart_root_merge();
            }
            let distress = (20..160).contains(&cycle_index).then_some(Distress::Active);
            let report = harbour.build_aircraft_report(distress, 0o1234);
            let time = report.time.add_seconds(-0.6);
            harbour.add_input_report(other_source, &harbour.build_aircraft_report(None, 0o1234));
            harbour.add_input_report((0, 0), &SelfReport { time, ..report });
            harbour.run_cycles(1);
            let expected = Vec::from_iter((21..161).contains(&cycle_index).then_some(EMERGENCY));
            assert_eq!(harbour.list_signals(), expected, "{other_source:?}, cycle {cycle_index}");
        }
    }
}

#[test]
fn a_duplicate_address_does_not_hide_an_emergency_squawk() {
    let mut harbour = Harbour::create_without_echo();
    for cycle_index in 0..130 {
        let squawk = if (20..60).contains(&cycle_index) { 0o7700 } else { 0o1234 };
        for (east_m, squawk) in [(80e3, squawk), (0.0, 0o1234)] {
            harbour.sector.targets[0].position_m[0] = east_m;
            harbour.add_input_report((0, 0), &harbour.build_aircraft_report(None, squawk));
        }
        harbour.run_cycles(1);
        if (24..60).contains(&cycle_index) {
            assert_eq!(harbour.list_signals(), [EMERGENCY; 2], "cycle {cycle_index}");
        }
    }
    assert_eq!(harbour.list_signals(), []);
}

#[test]
fn a_beacon_that_loses_its_position_keeps_its_track_while_it_transmits() {
    let mut harbour = Harbour::create_without_echo();
    harbour.add_beacon_message(true);
    let (id, ..) = harbour.run_single_track(3);
    for burst_index in 0..15 {
        harbour.add_beacon_message(false);
        if burst_index > 6 {
            let outbox = harbour.receivers[0].as_mut().unwrap();
            outbox.record_unlocated_distress(BEACON_MMSI, harbour.sector.cycle);
        }
        for cycle_index in 0..60 {
            if (burst_index, cycle_index) == (13, 30) {
                harbour.restart_root_merge();
            }
            assert_eq!(harbour.run_single_track(1).0, id);
            assert_eq!(harbour.list_signals(), [DistressSignal::Sart], "burst {burst_index}");
            assert_eq!(harbour.picture.unlocated_beacons, []);
        }
    }
    assert!(harbour.picture.tracks[0].observation_age_s.abs_diff(903) <= 1);
    assert_eq!(harbour.run_cycles(STALE_LIMIT_CYCLES + 100), []);
}

#[test]
fn a_beacon_that_has_expired_returns_only_with_a_new_fix() {
    let mut harbour = Harbour::create_without_echo();
    harbour.sector.registry = Registry::new(Scope::Global, Some(&harbour.picture), 30);
    harbour.add_beacon_message(true);
    let mut ids =
        Vec::from_iter((0..200).flat_map(|_| harbour.run_cycles(1).first().map(|t| t.id)));
    ids.dedup();
    assert_eq!((ids.len(), harbour.picture.tracks.len()), (1, 0));
    harbour.add_beacon_message(true);
    assert_eq!(harbour.run_cycles(2).len(), 1);
}

#[test]
fn a_restart_of_its_receiver_does_not_withdraw_a_beacon_without_a_position() {
    let mut harbour = Harbour::create_without_echo();
    harbour.receivers.clear();
    for (boot, unlocated_mmsis, cycle_count, expected_count) in
        [(1, vec![BEACON_MMSI], 2, 1), (2, vec![], 60, 1), (2, vec![], 100, 0)]
    {
        let cycle = harbour.sector.cycle;
        let report = TransponderReport { cycle, boot, unlocated_mmsis, ..Default::default() };
        harbour.sector.registry.handle_transponders(NodeId(0), &report);
        harbour.run_cycles(cycle_count);
        assert_eq!(harbour.picture.unlocated_beacons.len(), expected_count, "boot {boot}");
    }
}

#[test]
fn a_restarted_receiver_ends_a_distress_only_after_it_has_stated_it() {
    let mut harbour = Harbour::create_without_echo();
    harbour.receivers.clear();
    let active = Some(Distress::Active);
    for (boot, distress, expected_count) in
        [(1, active, 1), (2, None, 1), (2, active, 1), (2, None, 0)]
    {
        let (mut outbox, report) =
            (create_outbox(), harbour.build_aircraft_report(distress, 0o1234));
        outbox.add_self_report(0, &report, report.time);
        for report in outbox.take_reports(report.time, boot, 10_000, 1) {
            harbour.sector.registry.handle_transponders(NodeId(0), &report);
        }
        harbour.run_cycles(2);
        assert_eq!(harbour.list_signals().len(), expected_count, "boot {boot}, {distress:?}");
    }
}

#[test]
fn an_aircraft_that_has_never_stated_a_position_is_in_distress_by_its_squawk() {
    let mut harbour = Harbour::create_without_echo();
    for _ in 0..10 {
        let report = harbour.build_aircraft_report(None, 0o7700);
        harbour.add_input_report((0, 0), &SelfReport { fix: None, ..report });
        harbour.run_cycles(1);
    }
    let signal_count = harbour.list_signals().len() + harbour.picture.unlocated_beacons.len();
    assert!(signal_count > 0, "the picture has no signal");
}

#[test]
fn a_distress_without_a_position_ends_after_a_failover_only_by_its_source() {
    for (is_visible, time_error_s) in [(false, 0.0), (false, -0.05), (true, 0.0)] {
        let mut harbour = Harbour::create_without_echo();
        harbour.receivers.push(Some(create_outbox()));
        harbour.set_visible(is_visible);
        let mut last = harbour.build_aircraft_report(Some(Distress::Active), 0o1234);
        for cycle_index in 0..260 {
            let report = harbour.build_aircraft_report(Some(Distress::Active), 0o1234);
            if cycle_index < 30 {
                last = report.clone();
            }
            let fix = report.fix.filter(|_| cycle_index < 30);
            harbour.add_input_report((0, 0), &SelfReport { fix, ..report });
            let cleared = SelfReport {
                time: last.time.add_seconds(time_error_s),
                fix: last.fix.map(|fix| Fix { distress: None, ..fix }),
                ..last.clone()
            };
            match cycle_index {
                100 => harbour.restart_root_merge(),
                // A delayed input of another node has no field for the distress.
                110 => harbour.add_input_report((1, 0), &cleared),
                150 => harbour.set_visible(false),
                200 => harbour.add_input_report((0, 0), &cleared),
                230 => harbour.add_input_report((0, 0), &last),
                _ => {}
            }
            harbour.run_cycles(1);
            let identities = harbour.picture.tracks.iter().filter_map(|t| t.identity.as_ref());
            let signals = Vec::from_iter(identities.filter_map(|it| it.find_distress_signal()));
            let expected =
                Vec::from_iter((!(201..231).contains(&cycle_index)).then_some(EMERGENCY));
            if cycle_index >= 20 {
                assert_eq!(signals, expected, "{is_visible}, {time_error_s}, cycle {cycle_index}");
            }
        }
    }
}

#[test]
fn a_squawk_that_sets_the_distress_flag_shows_only_its_own_signal() {
    let mut harbour = Harbour::create_without_echo();
    for cycle_index in 0..30 {
        let (distress, squawk) =
            if cycle_index < 20 { (None, 0o1234) } else { (Some(Distress::Active), 0o7600) };
        harbour.add_input_report((0, 0), &harbour.build_aircraft_report(distress, squawk));
        harbour.run_cycles(1);
        let expected = Vec::from_iter((cycle_index > 20).then_some(DistressSignal::RadioFailure));
        assert_eq!(harbour.list_signals(), expected, "cycle {cycle_index}");
    }
}

#[test]
fn a_distress_without_a_position_ends_during_a_failover() {
    let mut harbour = Harbour::create_without_echo();
    let mut last = harbour.build_aircraft_report(Some(Distress::Active), 0o1234);
    for cycle_index in 0..200 {
        let report = harbour.build_aircraft_report(Some(Distress::Active), 0o1234);
        if cycle_index < 30 {
            last = report.clone();
        }
        let fix = report.fix.filter(|_| cycle_index < 30);
        harbour.add_input_report((0, 0), &SelfReport { fix, ..report });
        if cycle_index == 100 {
            harbour.restart_root_merge();
            last.fix = last.fix.map(|fix| Fix { distress: None, ..fix });
            harbour.add_input_report((0, 0), &last);
        }
        harbour.run_cycles(1);
    }
    assert!(harbour.list_signals().is_empty(), "the restored distress has not ended");
}

impl Harbour {
    /// Runs `cycle_count` cycles, each with a message of an aircraft that has the emergency flag if
    /// `has_flag`. Returns the numbers of the signals of tracks, and of those without a position.
    fn run_flag_cycles(
        &mut self,
        cycle_count: usize,
        has_position: bool,
        has_flag: bool,
    ) -> [usize; 2] {
        for _ in 0..cycle_count {
            let report = self.build_aircraft_report(has_flag.then_some(Distress::Active), 0o1234);
            let fix = report.fix.filter(|_| has_position);
            self.add_input_report(
                (0, 0),
                &SelfReport { fix, declaration_age_s: has_flag.then_some(0.0), ..report },
            );
            self.run_cycles(1);
        }
        [self.list_signals().len(), self.picture.unlocated_beacons.len()]
    }
}

#[test]
fn a_restarted_receiver_ends_and_begins_a_distress_without_a_position() {
    let mut harbour = Harbour::create_without_echo();
    assert_eq!(harbour.run_flag_cycles(20, true, true), [1, 0]);
    assert_eq!(harbour.run_flag_cycles(20, false, true), [1, 0]);
    harbour.receivers[0] = Some(create_outbox());
    assert_eq!(harbour.run_flag_cycles(100, false, true), [1, 0]);
    assert_eq!(harbour.run_flag_cycles(3, false, false), [0, 0]);
    assert_eq!(harbour.run_flag_cycles(3, false, true), [1, 0]);
}

#[test]
fn an_aircraft_without_a_position_is_listed_until_its_flag_ends_or_its_positions_begin() {
    let mut harbour = Harbour::create_without_echo();
    assert_eq!(harbour.run_flag_cycles(3, false, true), [0, 0]);
    assert_eq!(harbour.run_flag_cycles(5, false, true), [0, 1]);
    assert_eq!(harbour.picture.unlocated_beacons[0].get_address(), AIRCRAFT);
    harbour.restart_root_merge();
    assert_eq!(harbour.run_flag_cycles(1, false, true), [0, 1]);
    assert_eq!(harbour.run_flag_cycles(3, false, false), [0, 0]);
    assert_eq!(harbour.run_flag_cycles(8, false, true), [0, 1]);
    assert_eq!(harbour.run_flag_cycles(10, true, true), [1, 0]);
    assert_eq!(harbour.run_flag_cycles(3, true, false), [0, 0]);
}

#[test]
fn an_aircraft_without_a_position_is_listed_with_the_signal_of_its_squawk() {
    let mut harbour = Harbour::create_without_echo();
    let cases = [
        (0o7600, DistressSignal::RadioFailure),
        (0o7700, DistressSignal::Emergency),
        (0o7500, DistressSignal::UnlawfulInterference),
    ];
    for (squawk, signal) in cases {
        for _ in 0..8 {
            let report = harbour.build_aircraft_report(None, squawk);
            harbour.add_input_report((0, 0), &SelfReport { fix: None, ..report });
            harbour.run_cycles(1);
        }
        let beacons = harbour.picture.unlocated_beacons.iter();
        let listed = Vec::from_iter(beacons.map(|it| (it.get_address(), it.get_signal())));
        assert_eq!(listed, [(AIRCRAFT, signal)]);
    }
}

#[test]
fn the_flag_of_a_receiver_without_squawks_is_an_emergency_only_after_the_squawk_that_set_it() {
    for (has_position, flag_source) in [(true, (1, 0)), (true, (0, 1)), (false, (1, 0))] {
        let mut harbour = Harbour::create_without_echo();
        harbour.receivers.push(Some(create_outbox()));
        // Squawk 7600 and its flag end in cycle 30, and the flag returns in cycle 70.
        for cycle_index in 0..80 {
            let squawk = if cycle_index < 30 { 0o7600 } else { 0o1234 };
            let report = harbour.build_aircraft_report(None, squawk);
            let report = SelfReport { fix: report.fix.filter(|_| has_position), ..report };
            harbour.add_input_report((0, 0), &report);
            let age_s = if (30..70).contains(&cycle_index) { cycle_index - 29 } else { 0 };
            let flag_report = SelfReport {
                fix: report.fix.map(|fix| Fix { distress: Some(Distress::Active), ..fix }),
                description: Description::default(),
                declaration_age_s: Some(age_s.into()),
                ..report
            };
            harbour.add_input_report(flag_source, &flag_report);
            if has_position && cycle_index == 50 {
                harbour.restart_root_merge();
            }
            harbour.run_cycles(1);
            let mut signals = harbour.list_signals();
            signals.extend(harbour.picture.unlocated_beacons.iter().map(|it| it.get_signal()));
            let context = format!("{has_position}, {flag_source:?}, cycle {cycle_index}");
            match cycle_index {
                10..30 => assert_eq!(signals, [DistressSignal::RadioFailure], "{context}"),
                ..70 => assert!(!signals.contains(&EMERGENCY), "{context}"),
                76.. => assert_eq!(signals, [EMERGENCY], "{context}"),
                _ => {}
            }
        }
    }
}
