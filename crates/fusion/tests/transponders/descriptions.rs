//! A description ends with its source, and the newest statement of each field wins.

use super::*;

const ORDINARY: Option<u16> = Some(0o1234);
const EMERGENCY: Option<u16> = Some(0o7700);

impl Harbour {
    /// Receivers 0 and 1 are also the two radars that hold the target.
    fn create_with_two_receivers() -> Self {
        let mut harbour = Self::new(1, &[Target::new([1000.0, 0.0], [5.0, 0.0])], 0);
        harbour.receivers.push(Some(create_outbox()));
        harbour.run_cycles(10);
        harbour
    }

    /// Runs 10 cycles. In each, the given receivers hear a position with the given squawk.
    fn transmit_squawks(&mut self, squawks: &[(usize, Option<u16>)]) {
        for _ in 0..10 {
            for &(index, squawk) in squawks {
                self.add_message(index, |report| report.description.squawk = squawk);
            }
            self.run_cycles(1);
        }
    }

    fn state_squawk(&mut self, radar_index: usize, squawk: Option<u16>) {
        self.statements[radar_index] = squawk.map(|_| Description { squawk, ..Default::default() });
        self.receivers[radar_index].as_mut().unwrap().set_statements(Vec::new());
    }

    fn read_squawk_after(&mut self, cycle_count: usize) -> Option<u16> {
        self.run_cycles(cycle_count)[0].identity.as_ref()?.description.squawk
    }
}

#[test]
fn a_newer_squawk_of_a_radar_replaces_that_of_a_transponder_or_another_radar() {
    for radar_index in 0..2 {
        let mut harbour = Harbour::create_with_two_receivers();
        harbour.state_squawk(1 - radar_index, ORDINARY);
        harbour.transmit_squawks(&[(0, ORDINARY)]);
        harbour.state_squawk(radar_index, EMERGENCY);
        assert_eq!([3, 80].map(|count| harbour.read_squawk_after(count)), [EMERGENCY; 2]);
    }
}

#[test]
fn a_track_with_a_silent_transponder_is_transmitting_while_a_radar_states_its_squawk() {
    let mut harbour = Harbour::create_with_two_receivers();
    harbour.state_squawk(0, ORDINARY);
    harbour.transmit_squawks(&[(0, ORDINARY)]);
    assert_eq!(harbour.run_single_track(80).1, Silent);
    assert!(
        harbour.picture.tracks[0].is_transmitting(),
        "the track does not count as transmitting"
    );
    harbour.restart_root_merge();
    (0..20).for_each(|_| assert!(harbour.run_cycles(1)[0].is_transmitting()));
    harbour.state_squawk(0, None);
    assert_eq!(harbour.read_squawk_after(15), ORDINARY);
    assert!(!harbour.picture.tracks[0].is_transmitting());
}

#[test]
fn a_stated_squawk_changes_and_ends_after_a_failover() {
    for squawk in [EMERGENCY, None] {
        let mut harbour = Harbour::create_with_two_receivers();
        harbour.state_squawk(0, ORDINARY);
        harbour.transmit_squawks(&[(0, None)]);
        harbour.restart_root_merge();
        harbour.transmit_squawks(&[(0, None)]);
        harbour.state_squawk(0, squawk);
        assert_eq!(harbour.read_squawk_after(15), squawk);
    }
}

#[test]
fn the_newest_squawk_wins_whichever_receiver_heard_it() {
    let mut harbour = Harbour::create_with_two_receivers();
    harbour.transmit_squawks(&[(0, ORDINARY), (1, ORDINARY)]);
    for (index, squawk) in [(1, EMERGENCY), (0, ORDINARY)] {
        harbour.transmit_squawks(&[(index, squawk), (1 - index, None)]);
        for _ in 0..3 {
            assert_eq!(harbour.read_squawk_after(0), squawk);
            harbour.transmit_squawks(&[(0, None), (1, None)]);
        }
    }
}

#[test]
fn one_wild_position_delays_no_change_of_the_squawk() {
    let mut harbour = Harbour::create_with_two_receivers();
    harbour.transmit_squawks(&[(0, ORDINARY)]);
    harbour.add_message(0, |report| report.fix.as_mut().unwrap().position.lat_e5 += 50_000);
    harbour.add_message(0, |report| report.description.squawk = EMERGENCY);
    assert_eq!(harbour.read_squawk_after(3), EMERGENCY);
}

#[test]
fn a_withdrawal_that_another_root_merge_acknowledged_reaches_the_global_one() {
    let mut harbour = Harbour::create_with_two_receivers();
    harbour.state_squawk(0, ORDINARY);
    assert_eq!(harbour.read_squawk_after(10), ORDINARY);
    harbour.state_squawk(0, None);
    let (cycle, outbox) = (harbour.sector.cycle + 1, harbour.receivers[0].as_mut().unwrap());
    let mut partition = Registry::new(Scope::Partial { root: NodeId(0), since: cycle }, None, 600);
    for report in outbox.take_reports(cycle.start_time(), 1, 10_000, 1) {
        outbox.handle_reply(cycle, &partition.handle_transponders(NodeId(0), &report).unwrap());
    }
    assert_eq!(harbour.read_squawk_after(15), None);
}

#[test]
fn the_squawk_of_a_dead_radar_ends_and_replaces_no_newer_one() {
    for squawk in [EMERGENCY, None] {
        let mut harbour = Harbour::create_with_two_receivers();
        harbour.state_squawk(1, ORDINARY);
        harbour.run_cycles(5);
        (harbour.receivers[1], harbour.sector.radars[1].is_silent) = (None, true);
        harbour.transmit_squawks(&[(0, squawk)]);
        assert_eq!(harbour.read_squawk_after(80), squawk);
    }
}

#[test]
fn a_stated_squawk_outlasts_an_outage_of_the_root_merge() {
    for is_restarted in [false, true] {
        let mut harbour = Harbour::create_with_two_receivers();
        harbour.state_squawk(0, ORDINARY);
        harbour.run_cycles(5);
        harbour.sector.cycle = harbour.sector.cycle + 15;
        if is_restarted {
            harbour.restart_root_merge();
        }
        (0..30).for_each(|_| assert_eq!(harbour.read_squawk_after(1), ORDINARY));
    }
}

#[test]
fn a_stale_track_keeps_its_squawk_through_an_outage_of_the_root_merge() {
    let mut harbour = Harbour::create_with_two_receivers();
    harbour.state_squawk(0, EMERGENCY);
    harbour.run_cycles(5);
    harbour.receivers.clear();
    harbour.sector.radars.iter_mut().for_each(|radar| radar.is_silent = true);
    harbour.run_cycles(10);
    harbour.sector.cycle = harbour.sector.cycle + 15;
    assert_eq!(harbour.read_squawk_after(30), EMERGENCY);
}

/// A radar states the first of `squawks`, and a transponder then sends the second and falls silent.
fn read_squawk_after_silence(squawks: [Option<u16>; 2], is_tracked: bool) -> Option<u16> {
    let mut harbour = Harbour::create_with_two_receivers();
    harbour.state_squawk(0, squawks[0]);
    harbour.run_cycles(5);
    harbour.transmit_squawks(&[(0, squawks[1])]);
    harbour.sector.radars.iter_mut().for_each(|radar| radar.is_silent = !is_tracked);
    harbour.read_squawk_after(80)
}

#[test]
fn the_last_squawk_of_a_transponder_does_not_revert_to_an_older_statement() {
    assert_eq!(read_squawk_after_silence([ORDINARY, EMERGENCY], false), EMERGENCY);
}

#[test]
fn the_squawk_that_a_radar_still_states_replaces_that_of_a_silent_transponder() {
    let squawk = read_squawk_after_silence([EMERGENCY, ORDINARY], true);
    assert!(squawk == EMERGENCY, "the squawk of the silent transponder is shown");
}

#[test]
fn a_new_root_merge_shows_the_newer_of_two_stated_squawks() {
    let mut harbour = Harbour::create_with_two_receivers();
    for (radar_index, squawk) in [(1, ORDINARY), (0, EMERGENCY)] {
        harbour.state_squawk(radar_index, squawk);
        assert_eq!(harbour.read_squawk_after(6), squawk);
    }
    harbour.restart_root_merge();
    assert!(harbour.read_squawk_after(15) == EMERGENCY, "the older squawk is shown");
}

/// Receiver 1 hears `transmitted` in each cycle, and each picture must show `EMERGENCY`.
fn assert_emergency_is_shown(harbour: &mut Harbour, transmitted: Option<u16>, cycle_count: usize) {
    for cycle_index in 0..cycle_count {
        harbour.add_message(1, |report| report.description.squawk = transmitted);
        assert_eq!(harbour.read_squawk_after(1), EMERGENCY, "cycle {cycle_index}");
    }
}

#[test]
fn a_cut_or_a_failover_makes_no_repeated_squawk_newer() {
    for (stated, transmitted) in [(ORDINARY, EMERGENCY), (EMERGENCY, ORDINARY)] {
        let mut harbour = Harbour::create_with_two_receivers();
        for (stated, transmitted) in [(ORDINARY, ORDINARY), (stated, transmitted)] {
            harbour.state_squawk(0, stated);
            harbour.transmit_squawks(&[(1, transmitted)]);
        }
        let outbox = harbour.receivers[0].take();
        assert_emergency_is_shown(&mut harbour, transmitted, 9);
        harbour.receivers[0] = outbox;
        for _ in 0..3 {
            assert_emergency_is_shown(&mut harbour, transmitted, 30);
            harbour.restart_root_merge();
        }
    }
}

#[test]
fn the_first_squawk_of_a_restarted_radar_hides_none_that_is_still_transmitted() {
    let mut harbour = Harbour::create_with_two_receivers();
    harbour.transmit_squawks(&[(1, EMERGENCY)]);
    harbour.state_squawk(0, ORDINARY);
    harbour.transmit_squawks(&[(1, EMERGENCY)]);
    harbour.receivers[0] = Some(create_outbox());
    assert_emergency_is_shown(&mut harbour, EMERGENCY, 30);
}

#[test]
fn a_squawk_that_a_radar_no_longer_observes_does_not_replace_that_of_a_silent_transponder() {
    let mut harbour = Harbour::create_with_two_receivers();
    harbour.state_squawk(0, ORDINARY);
    harbour.run_cycles(5);
    harbour.transmit_squawks(&[(1, EMERGENCY)]);
    harbour.sector.radars[0].is_silent = true;
    for _ in 0..2 {
        (0..60).for_each(|_| assert_eq!(harbour.read_squawk_after(1), EMERGENCY));
        harbour.restart_root_merge();
    }
}

#[test]
fn statements_that_wait_for_the_radio_outlast_a_failover() {
    let create_ship = |index| Target::new([f64::from(index) * 1000.0, 1000.0], [5.0, 0.0]);
    let mut harbour = Harbour::new(1, &Vec::from_iter((0..20).map(create_ship)), 0);
    let description = Description { squawk: ORDINARY, ..Default::default() };
    let create_statement =
        |number| TrackDescription { number, description: description.clone(), age_s: 0.0 };
    harbour.receivers[0].as_mut().unwrap().set_statements((0..20).map(create_statement).collect());
    harbour.budget_bytes = 160;
    harbour.run_cycles(30);
    harbour.restart_root_merge();
    for _ in 0..40 {
        assert_eq!(harbour.run_cycles(1).iter().filter(|t| t.is_transmitting()).count(), 20);
    }
}

#[test]
fn repeated_fixes_and_statements_change_only_the_cycle_of_the_fix_in_the_control_state() {
    let mut harbour = Harbour::create_with_two_receivers();
    harbour.state_squawk(0, ORDINARY);
    harbour.transmit_squawks(&[(1, ORDINARY)]);
    let mut expected = harbour.picture.control_state.clone();
    assert_eq!((expected.transponders.len(), expected.statements.len()), (1, 1));
    (0..5).for_each(|_| harbour.transmit_squawks(&[(1, ORDINARY)]));
    let record = expected.transponders[0];
    let fix_cycle = record.fix_cycle.map(|cycle| cycle + 5 * u64::from(INTERVAL_S));
    expected.transponders.insert_record(SavedTransponder { fix_cycle, ..record });
    assert_eq!(harbour.picture.control_state, expected);
}

#[test]
fn a_military_emergency_is_a_distress_beside_any_squawk_and_outlasts_a_failover() {
    for (radar_squawk, has_transponder) in [(None, false), (None, true), (ORDINARY, true)] {
        let mut harbour = Harbour::create_with_two_receivers();
        let statement = Description { squawk: radar_squawk, ..Default::default() };
        harbour.statements[0] = Some(Description { has_military_emergency: true, ..statement });
        let run_cycle = |harbour: &mut Harbour| {
            if has_transponder {
                harbour.add_message(1, |report| report.description.ship_type = Some(51));
            }
            let identity = harbour.run_cycles(1)[0].identity.clone().unwrap_or_default();
            let signal = identity.find_distress_signal().filter(|_| identity.is_transmitting());
            (signal, identity.description.squawk)
        };
        (0..5).for_each(|_| _ = run_cycle(&mut harbour));
        for cycle_index in 0..40 {
            if cycle_index == 20 {
                harbour.restart_root_merge();
            }
            assert_eq!(run_cycle(&mut harbour), (Some(DistressSignal::Emergency), radar_squawk));
        }
        harbour.state_squawk(0, radar_squawk);
        (0..15).for_each(|_| _ = run_cycle(&mut harbour));
        assert_eq!(run_cycle(&mut harbour), (None, radar_squawk));
    }
}

#[test]
fn an_own_unit_keeps_its_name_in_a_failover() {
    let mut harbour = Harbour::new(1, &[Target::new([1000.0, 0.0], [5.0, 0.0])], 0);
    harbour.sector.radars[0].filter = Box::new(|list| list.tracks[0].number = UNIT_TRACK_NUMBER);
    let run_cycle = |harbour: &mut Harbour| {
        let description = Description { name: "PATROL 1".to_owned(), ..Default::default() };
        let statement = TrackDescription { number: UNIT_TRACK_NUMBER, description, age_s: 0.0 };
        harbour.receivers[0].as_mut().unwrap().set_statements(vec![statement]);
        let identity = harbour.run_cycles(1).first().and_then(|track| track.identity.as_ref());
        identity.map(|identity| identity.description.name.clone())
    };
    let names: Vec<_> = (0..30).map(|_| run_cycle(&mut harbour)).collect();
    assert_eq!(names[29].as_deref(), Some("PATROL 1"));
    harbour.restart_root_merge();
    assert_eq!(run_cycle(&mut harbour), names[29], "name in the first picture after the failover");
}
