//! Distress signals, the ground flag and the kind of altitude.

use trackmesh_formats::transponder::TransponderFormat::{Ais, BaseStation};
use trackmesh_ingest::{
    clock::TimeBase,
    transponder::{MAX_LINES_PER_SECOND, ReceiverError},
};
use trackmesh_types::{
    Distress::{self, Active, Test},
    Fix,
};

use crate::{support::*, transponders::POSITION};

const SHIP: i64 = 257_000_001;
const BEACONS: [(i64, &str); 3] =
    [(970_010_808, "SART"), (972_000_001, "MOB"), (974_999_999, "EPIRB")];

fn build_safety_message(mmsi: i64, text: &str) -> String {
    let characters = text.bytes().map(|byte| (i64::from(byte), 6));
    build_ais_sentence(&Vec::from_iter(
        [(14, 6), (0, 2), (mmsi, 30), (0, 2)].into_iter().chain(characters),
    ))
}

fn read_fix(receiver: &mut Receiver, seconds: f64, text: &str) -> Option<Fix> {
    receiver.add_text(seconds, text).0.pop()?.fix
}

fn read_distress(text: &str) -> Option<Distress> {
    read_fix(&mut Receiver::new(Ais, TimeBase::Unknown), 0.0, text).unwrap().distress
}

#[test]
fn the_navigation_status_tells_an_active_beacon_from_a_test_and_from_a_ship() {
    let list_states =
        |mmsi| [14, 15, 0].map(|status| read_distress(&build_position_report(mmsi, status, 63)));
    for (mmsi, _) in BEACONS {
        assert_eq!(list_states(mmsi), [Some(Active), Some(Test), Some(Active)]);
    }
    assert_eq!(list_states(SHIP), [Some(Active), None, None]);
}

#[test]
fn of_a_status_and_a_text_the_active_one_counts_in_either_order() {
    for (mmsi, kind) in BEACONS {
        for (status, word, expected) in
            [(15, "ACTIVE", Active), (14, "TEST", Active), (15, "TEST", Test)]
        {
            let (position, text) = (
                build_position_report(mmsi, status, 63),
                build_safety_message(mmsi, &format!("{kind} {word}")),
            );
            for lines in [[&position, &text], [&text, &position]] {
                let mut receiver = Receiver::new(Ais, TimeBase::Unknown);
                let fixes = lines.iter().filter_map(|line| read_fix(&mut receiver, 0.0, line));
                assert_eq!(
                    Vec::from_iter(fixes).pop().unwrap().distress,
                    Some(expected),
                    "{lines:?}"
                );
            }
        }
    }
}

#[test]
fn a_text_repeats_the_last_fix_with_the_time_of_that_fix() {
    let mut receiver = Receiver::new(Ais, TimeBase::Unknown);
    receiver.add_text(0.0, &build_position_report(970_010_808, 15, 63));
    let report =
        receiver.add_text(8.0, &build_safety_message(970_010_808, "SART ACTIVE")).0.remove(0);
    assert_eq!((report.time, report.fix.unwrap().distress), (MIDNIGHT, Some(Active)));
}

#[test]
fn the_free_text_of_a_ship_is_no_distress_signal() {
    for text in ["SART ACTIVE NEAR BUOY 7", "RCVD YR TEST MSG"] {
        assert_eq!(
            read_distress(
                &(build_safety_message(SHIP, text) + &build_position_report(SHIP, 0, 63))
            ),
            None
        );
    }
}

#[test]
fn an_emergency_flag_holds_until_a_squawk_revokes_it_or_it_is_not_repeated() {
    let position = "MSG,3,1,1,47A001,1,,,,,,3000,,,63.0,4.0,,,0,0,0,0\n";
    let build_squawk = |flag| format!("MSG,6,1,1,47A001,1,,,,,,,,,,,,1200,0,{flag},0,0\n");
    let mut receiver = Receiver::new(BaseStation, TimeBase::Unknown);
    for (seconds, line, expected) in [
        (0.0, position, None),
        (1.0, &build_squawk(-1), Some(Active)),
        (2.0, position, Some(Active)),
        (3.0, &build_squawk(0), None),
        (4.0, &position.replace("0,0,0,0", "0,-1,0,0"), Some(Active)),
        (65.0, position, None),
    ] {
        assert_eq!(
            read_fix(&mut receiver, seconds, line).unwrap().distress,
            expected,
            "at {seconds} s"
        );
    }
}

#[test]
fn the_rate_limit_drops_no_distress_signal_and_ends_with_its_second() {
    let mut receiver = Receiver::new(Ais, TimeBase::Unknown);
    let flood = format!("{POSITION}\n").repeat(MAX_LINES_PER_SECOND as usize + 7);
    let (reports, error) =
        receiver.add_text(0.0, &(flood + &build_position_report(970_010_808, 14, 63)));
    assert_eq!(
        (reports.len() as u64, error),
        (MAX_LINES_PER_SECOND + 1, Some(ReceiverError::Flood))
    );
    assert_eq!(reports.last().unwrap().fix.unwrap().distress, Some(Active));
    assert_eq!(receiver.input.take_dropped_count(), 7);
    assert_eq!([0.5, 1.0].map(|seconds| receiver.add_text(seconds, POSITION).0.len()), [0, 1]);
}

#[test]
fn a_base_station_line_states_the_ground_and_the_kind_of_altitude() {
    for (kind, altitude, flag, expected) in [
        (3, "3000", "0", [false, false]),
        (3, "3000H", "", [false, true]),
        (2, "", "", [true, false]),
        (3, "0", "-1", [true, false]),
    ] {
        let line = format!("MSG,{kind},1,1,47A001,1,,,,,,{altitude},,,63.0,4.0,,,,,,{flag}\n");
        let fix = read_fix(&mut Receiver::new(BaseStation, TimeBase::Unknown), 0.0, &line).unwrap();
        assert_eq!([fix.is_on_ground, fix.is_altitude_geometric], expected, "{line}");
    }
}

#[test]
fn message_9_states_its_altitude_sensor() {
    for (altitude_m, sensor_bit, expected) in [(300, 0, true), (300, 1, false), (4095, 0, false)] {
        let start = [(9, 6), (0, 2), (111_257_001, 30), (altitude_m, 12), (0, 11)];
        let rest = [(2_400_000, 28), (37_800_000, 27), (0, 18), (sensor_bit, 1), (0, 33)];
        let fix = read_fix(
            &mut Receiver::new(Ais, TimeBase::Unknown),
            0.0,
            &build_ais_sentence(&[start, rest].concat()),
        );
        assert_eq!(fix.unwrap().is_altitude_geometric, expected);
    }
}

#[test]
fn a_class_b_position_of_a_beacon_is_a_distress_signal() {
    for (mmsi, expected) in [(972_000_001, Some(Active)), (SHIP, None)] {
        let fields =
            [(18, 6), (0, 2), (mmsi, 30), (0, 19), (2_400_000, 28), (37_800_000, 27), (0, 56)];
        assert_eq!(read_distress(&build_ais_sentence(&fields)), expected);
    }
}

#[test]
fn an_active_beacon_is_named_until_it_has_stated_a_position() {
    let mut receiver = Receiver::new(Ais, TimeBase::Unknown);
    // Latitude 91 means "not available".
    let results = [(15, 91), (14, 91), (14, 63), (14, 91)].map(|(status, lat_deg)| {
        receiver.add_text(0.0, &build_position_report(970_010_808, status, lat_deg));
        receiver.input.take_unlocated_mmsis()
    });
    assert_eq!(results, [vec![], vec![970_010_808], vec![], vec![]]);
}

#[test]
fn an_active_beacon_is_named_again_once_its_position_has_timed_out() {
    let mut receiver = Receiver::new(Ais, TimeBase::Unknown);
    let results = [(0.0, 63), (200.0, 91), (400.0, 91)].map(|(seconds, lat_deg)| {
        receiver.add_text(seconds, &build_position_report(970_010_808, 14, lat_deg));
        receiver.input.take_unlocated_mmsis()
    });
    assert_eq!(results, [vec![], vec![], vec![970_010_808]]);
}

#[test]
fn a_beacon_without_a_position_is_exempt_from_the_limits() {
    let mut receiver = Receiver::new(Ais, TimeBase::Unknown);
    receiver.is_backlog = true;
    receiver.add_text(0.0, &build_position_report(970_010_808, 14, 91));
    assert_eq!(receiver.input.take_unlocated_mmsis(), [970_010_808]);
}

#[test]
fn the_positions_after_an_emergency_squawk_are_exempt_from_the_limits() {
    for (squawk, is_exempt) in [("7700", true), ("1234", false)] {
        let mut receiver = Receiver::new(BaseStation, TimeBase::Unknown);
        receiver.is_backlog = true;
        receiver.add_text(0.0, &format!("MSG,6,1,1,4CA123,1,,,,,,,,,,,,{squawk},,,,\n"));
        let position = "MSG,3,1,1,4CA123,1,,,,,,3000,,,63.0,4.0,,,,,,\n";
        assert_eq!(read_fix(&mut receiver, 0.0, position).is_some(), is_exempt);
    }
}

#[test]
fn the_flag_of_squawk_7600_is_no_distress_of_its_own() {
    let mut receiver = Receiver::new(BaseStation, TimeBase::Unknown);
    let cases = [(0.0, "7600", false), (1.0, "", false), (2.0, "1234", true), (3.0, "7500", false)];
    // The last squawk no longer explains the flag.
    for (seconds, squawk, expected) in
        cases.into_iter().chain([(40.0, "", false), (70.0, "", true)])
    {
        let line = format!("MSG,3,1,1,A00001,1,,,,,,10000,,,60.0,5.0,,{squawk},0,-1,0,0\r\n");
        let report = receiver.add_text(seconds, &line).0.pop().unwrap();
        assert_eq!(report.declaration_age_s.is_some(), expected, "{seconds} s");
        assert_eq!(report.fix.unwrap().distress, expected.then_some(Active), "{seconds} s");
    }
}

#[test]
fn a_held_emergency_flag_states_its_age() {
    let mut receiver = Receiver::new(BaseStation, TimeBase::Unknown);
    for (seconds, flag, expected_s) in [(0.0, "-1", 0.0), (9.0, "", 9.0), (12.0, "-1", 0.0)] {
        let line = format!("MSG,3,1,1,A00001,1,,,,,,10000,,,60.0,5.0,,,0,{flag},0,0\r\n");
        let report = receiver.add_text(seconds, &line).0.pop().unwrap();
        assert_eq!(report.declaration_age_s, Some(expected_s));
    }
}
