//! A limit that sheds transponder data reports it, and never sheds a distress signal.

use super::*;

const BEACON: TransponderId = TransponderId::Mmsi(970_010_001);
const AIRCRAFT: TransponderId = TransponderId::Icao(1);

/// Returns a harbour whose receiver holds `max_address_count` addresses.
fn create_harbour(max_address_count: usize) -> Harbour {
    let mut harbour = Harbour::new(1, &[Target::new([80e3, -5e3], [0.0; 2])], 0);
    harbour.set_visible(false);
    harbour.receivers[0] = Some(TransponderOutbox::new(max_address_count));
    harbour.run_cycles(1);
    harbour
}

/// Runs one cycle, in which the receiver hears `vessel_count` vessels beyond the radars.
fn run_crowded_cycle(harbour: &mut Harbour, vessel_count: u32) {
    for index in 0..vessel_count {
        let vessel = Target::new([80e3, 500.0 * f64::from(index)], [0.0; 2]);
        harbour.add_fix(TransponderId::Mmsi(MMSI + index), vessel, INTERVAL_S);
    }
    harbour.run_cycles(1);
}

#[test]
fn distress_signals_pass_a_full_receiver_with_a_backlog_within_three_cycles() {
    let mut harbour = create_harbour(100);
    (harbour.budget_bytes, harbour.period_cycles) = (100, 3);
    (0..20).for_each(|_| run_crowded_cycle(&mut harbour, 120));
    harbour.add_message(0, |report| report.id = BEACON);
    harbour.add_message(0, |report| {
        (report.id, report.description.squawk) = (AIRCRAFT, Some(0o7700));
        report.fix.as_mut().unwrap().domain = Domain::Air;
    });
    (0..3).for_each(|_| run_crowded_cycle(&mut harbour, 120));
    let signals = [BEACON, AIRCRAFT]
        .map(|id| harbour.get_track_of(id).identity.as_ref().unwrap().find_distress_signal());
    assert_eq!(signals, [Some(DistressSignal::Sart), Some(DistressSignal::Emergency)]);
    let is_pure = |report: &TransponderReport| report.fixes.iter().all(|fix| fix.is_urgent);
    assert!(harbour.reports.iter().filter(|report| report.is_urgent()).all(is_pure));
}

#[test]
fn the_root_names_a_receiver_that_refuses_addresses_until_a_minute_after_the_last() {
    let mut harbour = create_harbour(100);
    run_crowded_cycle(&mut harbour, 100);
    assert_eq!(harbour.sector.registry.list_transponder_losses(), []);
    run_crowded_cycle(&mut harbour, 120);
    harbour.run_cycles(55);
    let expected = TransponderLoss {
        node: NodeId(0),
        dropped_count: 20,
        backlog_s: 0,
        unlocated_mmsis: Vec::new(),
    };
    assert_eq!(harbour.sector.registry.list_transponder_losses(), std::slice::from_ref(&expected));
    assert_eq!(harbour.receivers[0].as_ref().unwrap().find_loss(NodeId(0)), Some(expected));
    harbour.run_cycles(10);
    assert_eq!(harbour.sector.registry.list_transponder_losses(), []);
}

#[test]
fn the_root_names_a_receiver_whose_fixes_wait_for_airtime() {
    for (budget_bytes, expected_count) in [(10_000, 0), (100, 1)] {
        let mut harbour = create_harbour(100);
        harbour.budget_bytes = budget_bytes;
        (0..30).for_each(|_| run_crowded_cycle(&mut harbour, 100));
        assert_eq!(harbour.sector.registry.list_transponder_losses().len(), expected_count);
    }
}

#[test]
fn the_root_counts_the_fixes_that_it_has_no_room_for() {
    let mut harbour = create_harbour(100);
    for index in 0..=Fix::MAX_TRANSMITTER_COUNT as u32 {
        let clone = Target::new([80e3, 20e3 * f64::from(index)], [0.0; 2]);
        harbour.add_fix(TransponderId::Mmsi(MMSI), clone, INTERVAL_S);
        harbour.run_cycles(1);
    }
    harbour.run_cycles(3);
    assert_eq!(harbour.sector.registry.list_transponder_losses()[0].dropped_count, 1);
}

#[test]
fn the_root_names_a_beacon_without_a_position_until_it_has_one_or_stops() {
    const BEACON: u32 = 970_010_808;
    for has_fix in [false, true] {
        let mut harbour = create_harbour(100);
        let list_beacons = |harbour: &Harbour| {
            Vec::from_iter(
                harbour
                    .sector
                    .registry
                    .list_transponder_losses()
                    .iter()
                    .flat_map(|loss| loss.unlocated_mmsis.clone()),
            )
        };
        harbour.run_cycles(3);
        harbour.receivers[0]
            .as_mut()
            .unwrap()
            .record_unlocated_distress(BEACON, harbour.sector.cycle);
        for cycle_count in [2, 120] {
            harbour.run_cycles(cycle_count);
            assert_eq!(list_beacons(&harbour), [BEACON]);
        }
        if has_fix {
            harbour.add_fix(TransponderId::Mmsi(BEACON), Target::new([80e3, 0.0], [0.0; 2]), 60);
        }
        harbour.run_cycles(if has_fix { 2 } else { 40 });
        assert_eq!(list_beacons(&harbour), []);
    }
}

#[test]
fn the_root_names_every_beacon_without_a_position_that_one_node_hears() {
    let mmsis = [970_010_808, 972_000_001];
    let mut harbour = create_harbour(100);
    for mmsi in mmsis {
        let outbox = harbour.receivers[0].as_mut().unwrap();
        outbox.record_unlocated_distress(mmsi, harbour.sector.cycle);
        harbour.run_cycles(2);
    }
    assert_eq!(harbour.sector.registry.list_transponder_losses()[0].unlocated_mmsis, mmsis);
}

#[test]
fn a_beacon_without_a_position_stays_listed_while_its_receiver_is_unheard() {
    let mut harbour = create_harbour(100);
    harbour.receivers[0]
        .as_mut()
        .unwrap()
        .record_unlocated_distress(972_000_001, harbour.sector.cycle);
    harbour.run_cycles(2);
    let expected = harbour.picture.unlocated_beacons.clone();
    assert_eq!(expected.len(), 1);
    harbour.receivers[0] = None;
    harbour.restart_root_merge();
    harbour.run_cycles(60);
    assert_eq!(harbour.picture.unlocated_beacons, expected);
    harbour.run_cycles(100);
    assert_eq!(harbour.picture.unlocated_beacons, []);
}

#[test]
fn a_beacon_without_a_position_that_is_heard_in_a_cut_is_stated_after_it() {
    let mut harbour = create_harbour(100);
    harbour.receivers[0]
        .as_mut()
        .unwrap()
        .record_unlocated_distress(972_000_001, harbour.sector.cycle);
    for expected_count in [1, 0] {
        harbour.run_cycles(200);
        assert_eq!(harbour.picture.unlocated_beacons, []);
        harbour.receivers[0].as_mut().unwrap().record_global_contact(harbour.sector.cycle);
        harbour.run_cycles(10);
        assert_eq!(harbour.picture.unlocated_beacons.len(), expected_count);
    }
}
