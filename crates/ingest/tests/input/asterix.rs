//! Tracks, altitudes, senders and health of a CAT062 feed.

use serde_json::{Value, json};
use trackmesh_types::{Domain, DomainSet, FeedFault};

use crate::support::*;

/// Adds a record at midnight that also has the items of the two field specification bytes.
fn add_extended_record(sensor: &mut Sensor, status: u8, specification: [u8; 2], items: &[u8]) {
    let mut bytes = build_datagram(1, 0.0, &[status]);
    bytes[4] |= specification[0] | 1;
    bytes.insert(5, specification[1]);
    bytes.extend(items);
    bytes[2] = bytes.len() as u8;
    sensor.add_asterix_datagram(MIDNIGHT, &bytes).unwrap();
}

fn build_status(sic: u8, status: u8) -> [u8; 12] {
    [65, 0, 12, 0xf4, 0, sic, 1, 0, 0, 0, 0, status]
}

fn add_status(sensor: &mut Sensor, seconds: f64, sic: u8, status: u8) {
    sensor.add_asterix_datagram(get_time(seconds), &build_status(sic, status)).unwrap();
}

#[test]
fn a_coasted_track_keeps_its_number_and_its_time_until_three_scans_omit_it() {
    let mut sensor = create_fixed_sensor();
    add_record(&mut sensor, -1.0, CONFIRMED);
    for seconds in (1..30).step_by(2).map(f64::from) {
        add_record(&mut sensor, seconds, COASTING);
        let tracks = list_tracks(&mut sensor, seconds);
        assert_eq!((tracks[0].number, tracks[0].time), (7, get_time(-1.0)));
    }
    add_record(&mut sensor, 31.0, CONFIRMED);
    assert_eq!(list_positions(&mut sensor, 37.0), [(7, [500, -1000])]);
    assert_eq!(count_tracks(&mut sensor, 38.0), Some(0));
}

#[test]
fn a_predicted_state_is_dated_by_its_newest_plot() {
    let mut sensor = create_fixed_sensor();
    // TRK is 1 s, PSR is saturated, and SSR is 10 s.
    add_extended_record(&mut sensor, 0, [0x02, 0], &[0xe0, 4, 255, 40]);
    assert_eq!(assert_state(&mut sensor, [470.0, -960.0], [3.0, -4.0]).time, get_time(-10.0));
}

#[test]
fn tentative_simulated_and_planned_tracks_are_not_listed() {
    let mut sensor = create_fixed_sensor();
    for status in [&[0x02][..], &[1, 0x80], &[1, 1, 1, 1, 0x02]] {
        add_record(&mut sensor, 0.0, status);
    }
    assert_eq!(count_tracks(&mut sensor, 1.0), Some(0));
}

#[test]
fn only_a_height_that_no_ship_has_makes_an_aircraft() {
    use Domain::{Air, Surface};
    let (geometric, flight_level, gnss, default_height) = (0x10, 0x20, 1 << 2, 6 << 2);
    let cases = [
        (Value::Null, 0, geometric, 0, (Surface, None)),
        (Value::Null, 0, flight_level, 0, (Surface, None)),
        (Value::Null, gnss, geometric, 22, (Surface, None)),
        (json!("surface"), default_height, geometric, 400, (Surface, None)),
        (Value::Null, default_height, geometric, 400, (Air, None)),
        (json!("air"), 0, geometric, 0, (Air, None)),
        (json!("surface"), 0, geometric, 400, (Air, Some(762))),
        (Value::Null, 0, flight_level, 100, (Air, Some(762))),
    ];
    for (index, (domain, status, item, value, expected)) in cases.into_iter().enumerate() {
        let mut sensor = create_sensor(json!({"position": [63, 4], "domain": domain}));
        add_extended_record(&mut sensor, status, [0, item], &i16::to_be_bytes(value));
        let list = sensor.take_list(MIDNIGHT).unwrap();
        let altitude_m = list.tracks[0].altitude_m.map(|altitude_m| altitude_m.round() as i32);
        assert_eq!((list.tracks[0].domain, altitude_m), expected, "case {index}");
        assert_eq!(list.profile.measures_altitude, altitude_m.is_some(), "case {index}");
        assert_eq!(
            list.profile.has_barometric_altitude,
            item == flight_level && altitude_m.is_some()
        );
        let surface = expected.0 == Surface || domain == "surface";
        assert_eq!(
            list.profile.domains,
            DomainSet { surface, air: expected.0 == Air },
            "case {index}"
        );
    }
}

#[test]
fn the_numbers_of_two_senders_are_not_mixed() {
    let mut sensor = create_fixed_sensor();
    add_record(&mut sensor, 0.0, CONFIRMED);
    sensor.add_asterix_datagram(MIDNIGHT, &build_datagram(2, 0.0, LAST)).unwrap();
    assert_eq!(count_tracks(&mut sensor, 1.0), Some(1));
}

#[test]
fn nogo_is_a_fault_until_it_is_revoked_and_refreshes_no_track() {
    let mut sensor = create_fixed_sensor();
    add_record(&mut sensor, 0.0, CONFIRMED);
    add_status(&mut sensor, 1.0, 1, 0x80);
    add_record(&mut sensor, 2.0, CONFIRMED);
    assert_eq!(find_fault(&mut sensor, 2.0), Some(FeedFault::TrackerNogo));
    assert_eq!(list_tracks(&mut sensor, 2.0)[0].time, MIDNIGHT);
    add_status(&mut sensor, 3.0, 1, 0x40);
    add_status(&mut sensor, 3.0, 2, 0x80);
    assert_eq!(find_fault(&mut sensor, 3.0), None);
}

#[test]
fn other_categories_and_other_senders_are_no_sign_of_life() {
    let cases = [
        (vec![48, 0, 4, 0], FeedFault::UnsupportedData),
        (vec![0, 37, 0, 0], FeedFault::UndecodableData),
        (build_datagram(2, 0.0, CONFIRMED), FeedFault::OtherSenderOnly),
    ];
    for (datagram, expected) in cases {
        let mut sensor =
            create_sensor(json!({"position": [63, 4], "source": {"sac": 0, "sic": 1}}));
        let _ = sensor.add_asterix_datagram(MIDNIGHT, &datagram);
        assert_eq!(find_fault(&mut sensor, 1.0), Some(expected));
        add_status(&mut sensor, 1.0, 1, 0);
        assert_eq!(find_fault(&mut sensor, 1.0), None);
        sensor.add_asterix_datagram(get_time(1.0), &[62, 0, 4, 0x40]).unwrap_err();
        assert_eq!(find_fault(&mut sensor, 1.0), Some(FeedFault::UndecodableData));
    }
    let mut sensor = create_fixed_sensor();
    add_record(&mut sensor, 0.0, CONFIRMED);
    add_status(&mut sensor, 20.0, 2, 0);
    assert_eq!(find_fault(&mut sensor, 20.0), Some(FeedFault::OtherSenderOnly));
}

#[test]
fn the_backlog_of_a_pause_ends_tracks_and_updates_none() {
    for (sic, status, expected_count) in
        [(1, CONFIRMED, 1), (1, FIRST, 0), (1, LAST, 0), (2, LAST, 1)]
    {
        let mut sensor = create_fixed_sensor();
        add_record(&mut sensor, 0.0, CONFIRMED);
        sensor.record_pause(4.0, 4.0);
        sensor.add_asterix_backlog(get_time(4.0), &build_datagram(sic, 2.0, status));
        let times = Vec::from_iter(list_tracks(&mut sensor, 4.0).iter().map(|track| track.time));
        assert_eq!(times, vec![MIDNIGHT; expected_count]);
    }
}

/// Returns a sensor at 4 s, after a record and `old_status`, a pause with `queued_statuses`, and a record.
fn run_pause_with_statuses(old_status: u8, sic: u8, queued_statuses: &[u8]) -> Sensor {
    let mut sensor = create_fixed_sensor();
    add_record(&mut sensor, 0.0, CONFIRMED);
    add_status(&mut sensor, 0.0, 1, old_status);
    sensor.record_pause(4.0, 4.0);
    for &status in queued_statuses {
        sensor.add_asterix_backlog(get_time(4.0), &build_status(sic, status));
    }
    add_record(&mut sensor, 4.0, CONFIRMED);
    sensor
}

#[test]
fn the_last_nogo_status_in_the_backlog_of_a_pause_holds() {
    for (old_status, sic, queued_statuses, is_nogo) in [
        (0, 1, &[0x80][..], true),
        (0x80, 1, &[0], false),
        (0, 1, &[0x80, 0], false),
        (0, 2, &[0x80], false),
    ] {
        let mut sensor = run_pause_with_statuses(old_status, sic, queued_statuses);
        assert_eq!(find_fault(&mut sensor, 4.0), is_nogo.then_some(FeedFault::TrackerNogo));
        let expected_time = get_time(if is_nogo { 0.0 } else { 4.0 });
        assert_eq!(list_tracks(&mut sensor, 4.0)[0].time, expected_time);
    }
}

#[test]
fn a_change_of_sttn_in_the_backlog_of_a_pause_ends_the_sources_once() {
    for queued_statuses in [[0, 2], [2, 0]] {
        let mut sensor = run_pause_with_statuses(0, 1, &queued_statuses);
        assert_eq!(list_generations(&mut sensor, 4.0), [(7, 1)]);
        add_status(&mut sensor, 5.0, 1, queued_statuses[1]);
        assert_eq!(list_generations(&mut sensor, 5.0), [(7, 1)]);
    }
}

#[test]
fn a_status_in_the_backlog_of_a_pause_is_no_sign_of_life() {
    let mut sensor = create_fixed_sensor();
    add_record(&mut sensor, 0.0, CONFIRMED);
    sensor.add_asterix_backlog(get_time(30.0), &build_status(1, 0));
    assert_eq!(find_fault(&mut sensor, 30.0), Some(FeedFault::NoData));
}

/// Adds tracks 0 to 49. Track 0 coasts after second 0.
fn add_scan(sensor: &mut Sensor, seconds: f64) {
    for number in 0..50 {
        let status = if number == 0 && seconds > 0.0 { COASTING } else { CONFIRMED };
        let mut datagram = build_datagram(1, seconds, status);
        datagram[21] = number;
        sensor.add_asterix_datagram(get_time(seconds), &datagram).unwrap();
    }
}

#[track_caller]
fn assert_scan_period(sensor: &mut Sensor, seconds: f64, expected_s: f64) {
    let profile = sensor.take_list(get_time(seconds)).unwrap().profile;
    assert_eq!(profile.compute_coasting_age_s(), 1.5 * expected_s, "at {seconds} s");
    assert_ne!(find_fault(sensor, seconds), Some(FeedFault::SlowScan));
}

#[test]
fn a_nogo_makes_no_coasting_track_fresh() {
    let mut sensor = create_fixed_sensor();
    for seconds in (-10..40).step_by(2).map(f64::from) {
        let is_nogo = (1.0..19.0).contains(&seconds) && seconds != 10.0;
        add_status(&mut sensor, seconds, 1, if is_nogo { 0x80 } else { 0 });
        add_scan(&mut sensor, seconds);
        assert_scan_period(&mut sensor, seconds, 2.0);
    }
}

#[test]
fn repeated_pauses_make_no_coasting_track_fresh() {
    let mut sensor = create_fixed_sensor();
    for seconds in (0..100).step_by(10).map(f64::from) {
        add_scan(&mut sensor, seconds);
        assert_scan_period(&mut sensor, seconds, 2.0);
        sensor.record_pause(seconds + 9.0, 9.0);
    }
}

/// The silence equals that of a sensor whose tracks have ended, so they are stale until the slowest
/// possible scan has passed.
#[test]
fn no_track_times_out_in_the_first_slower_scan() {
    let mut sensor = create_fixed_sensor();
    (-10..=0).step_by(2).for_each(|seconds| add_scan(&mut sensor, seconds.into()));
    assert_eq!(count_tracks(&mut sensor, 7.0), Some(50), "tracks have timed out");
    assert_eq!(count_tracks(&mut sensor, 14.0), Some(0));
}

#[test]
fn no_track_times_out_after_the_second_slower_scan() {
    let mut sensor = create_fixed_sensor();
    for seconds in (-10..0).step_by(2).chain([0, 10]) {
        add_scan(&mut sensor, seconds.into());
    }
    assert_eq!(count_tracks(&mut sensor, 19.0), Some(50));
}

#[test]
fn a_change_of_sttn_ends_the_sources_of_the_tracker() {
    let mut sensor = create_fixed_sensor();
    let generations = [(0.0, 0), (1.0, 0), (2.0, 2), (3.0, 2)].map(|(seconds, status)| {
        add_status(&mut sensor, seconds, 1, status);
        add_record(&mut sensor, seconds, CONFIRMED);
        list_tracks(&mut sensor, seconds)[0].generation
    });
    assert_eq!(generations, [0, 0, 1, 1]);
}

/// The NOGO holds, or a full receive buffer has dropped its revocation.
#[test]
fn a_queued_nogo_keeps_its_tracks_stale_with_an_alarm_until_it_expires() {
    let mut sensor = run_pause_with_statuses(0, 1, &[0x80]);
    for seconds in (6..130).step_by(2).map(f64::from) {
        add_record(&mut sensor, seconds, CONFIRMED);
        let is_nogo = seconds <= 124.0;
        assert_eq!(find_fault(&mut sensor, seconds), is_nogo.then_some(FeedFault::TrackerNogo));
        let track = list_tracks(&mut sensor, seconds)[0];
        assert_eq!(track.time, get_time(if is_nogo { 0.0 } else { seconds }));
    }
}

#[test]
fn a_scan_that_is_slower_than_declared_raises_an_alarm_and_keeps_its_tracks() {
    for (period_s, track_count) in [(5, 50), (10, 50), (10, 1)] {
        let mut sensor = create_fixed_sensor();
        for seconds in 0..80 {
            match track_count {
                _ if seconds % period_s != 0 => {}
                1 => add_record(&mut sensor, seconds.into(), CONFIRMED),
                _ => add_scan(&mut sensor, seconds.into()),
            }
            let output = sensor.take_output(get_time(seconds.into()));
            let list = output.list.unwrap();
            assert_eq!(list.profile.scan_period_s, 2.0);
            if seconds >= 40 {
                assert_eq!(
                    (output.fault, list.tracks.len()),
                    (Some(FeedFault::SlowScan), track_count)
                );
            }
        }
    }
}

#[test]
fn an_invalid_identification_is_no_callsign() {
    for (sti, expected_count) in [(0x00, 1), (0x40, 1), (0x80, 1), (0xc0, 0)] {
        let mut sensor = create_fixed_sensor();
        let mut bytes = build_datagram(1, 0.0, CONFIRMED);
        bytes[4] |= 0x20;
        bytes.splice(20..20, [sti, 0x04, 0x10, 0x41, 0x04, 0x10, 0x41]);
        bytes[2] = bytes.len() as u8;
        sensor.add_asterix_datagram(MIDNIGHT, &bytes).unwrap();
        assert_eq!(sensor.take_output(MIDNIGHT).descriptions.len(), expected_count);
    }
}
