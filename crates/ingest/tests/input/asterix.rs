//! Tracks, altitudes, senders and health of a CAT062 feed.

use serde_json::{Value, json};
use trackmesh_ingest::sensor::Sensor;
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
fn a_number_that_is_reused_within_one_cycle_is_absent_from_one_list() {
    for statuses in [&[LAST, CONFIRMED][..], &[FIRST]] {
        let mut sensor = create_fixed_sensor();
        add_record(&mut sensor, 0.0, FIRST);
        add_record(&mut sensor, 0.0, FIRST);
        assert_eq!(count_tracks(&mut sensor, 1.0), Some(1), "a duplicate is not a restart");
        statuses.iter().for_each(|status| add_record(&mut sensor, 1.5, status));
        assert_eq!([2.0, 3.0].map(|s| count_tracks(&mut sensor, s)), [Some(0), Some(1)]);
    }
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
    assert_eq!(find_fault(&sensor, 2.0), Some(FeedFault::TrackerNogo));
    assert_eq!(list_tracks(&mut sensor, 2.0)[0].time, MIDNIGHT);
    add_status(&mut sensor, 3.0, 1, 0x40);
    add_status(&mut sensor, 3.0, 2, 0x80);
    assert_eq!(find_fault(&sensor, 3.0), None);
}

#[test]
fn a_change_of_sttn_ends_the_sources_of_the_tracker() {
    let mut sensor = create_fixed_sensor();
    let counts = [(0.0, 0), (1.0, 0), (2.0, 2), (3.0, 2)].map(|(seconds, status)| {
        add_status(&mut sensor, seconds, 1, status);
        add_record(&mut sensor, seconds, CONFIRMED);
        count_tracks(&mut sensor, seconds).unwrap()
    });
    assert_eq!(counts, [1, 1, 0, 1]);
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
        assert_eq!(find_fault(&sensor, 1.0), Some(expected));
        add_status(&mut sensor, 1.0, 1, 0);
        assert_eq!(find_fault(&sensor, 1.0), None);
        sensor.add_asterix_datagram(get_time(1.0), &[62, 0, 4, 0x40]).unwrap_err();
        assert_eq!(find_fault(&sensor, 1.0), Some(FeedFault::UndecodableData));
    }
    let mut sensor = create_fixed_sensor();
    add_record(&mut sensor, 0.0, CONFIRMED);
    add_status(&mut sensor, 20.0, 2, 0);
    assert_eq!(find_fault(&sensor, 20.0), Some(FeedFault::OtherSenderOnly));
}

#[test]
fn the_backlog_of_a_pause_ends_tracks_and_updates_none() {
    for (sic, status, expected_count) in
        [(1, CONFIRMED, 1), (1, FIRST, 0), (1, LAST, 0), (2, LAST, 1)]
    {
        let mut sensor = create_fixed_sensor();
        add_record(&mut sensor, 0.0, CONFIRMED);
        sensor.record_pause(4.0);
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
    sensor.record_pause(4.0);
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
        assert_eq!(find_fault(&sensor, 4.0), is_nogo.then_some(FeedFault::TrackerNogo));
        let expected_time = get_time(if is_nogo { 0.0 } else { 4.0 });
        assert_eq!(list_tracks(&mut sensor, 4.0)[0].time, expected_time);
    }
}

#[test]
fn a_change_of_sttn_in_the_backlog_of_a_pause_ends_the_sources_once() {
    for queued_statuses in [[0, 2], [2, 0]] {
        let mut sensor = run_pause_with_statuses(0, 1, &queued_statuses);
        assert_eq!(count_tracks(&mut sensor, 4.0), Some(0));
        add_status(&mut sensor, 5.0, 1, queued_statuses[1]);
        assert_eq!(count_tracks(&mut sensor, 5.0), Some(1));
    }
}

#[test]
fn a_status_in_the_backlog_of_a_pause_is_no_sign_of_life() {
    let mut sensor = create_fixed_sensor();
    add_record(&mut sensor, 0.0, CONFIRMED);
    sensor.add_asterix_backlog(get_time(30.0), &build_status(1, 0));
    assert_eq!(find_fault(&sensor, 30.0), Some(FeedFault::NoData));
}

/// The revocation was dropped by a full receive buffer, and the tracker does not repeat it.
#[test]
#[should_panic(expected = "the revoked NOGO holds")]
fn a_queued_nogo_ends_although_its_revocation_is_lost() {
    let sensor = run_pause_with_statuses(0, 1, &[0x80]);
    assert_eq!(find_fault(&sensor, 4.0), None, "the revoked NOGO holds");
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
    // This value is stored for the next start.
    assert!(sensor.estimate_scan_period_s().is_none_or(|period_s| period_s == expected_s));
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
        sensor.record_pause(9.0);
    }
}

#[test]
fn a_slower_scan_is_observed_within_four_scans() {
    let mut sensor = create_fixed_sensor();
    for seconds in (-10..0).step_by(2).chain((0..=20).step_by(5)) {
        add_scan(&mut sensor, seconds.into());
    }
    assert_scan_period(&mut sensor, 20.0, 5.0);
}

/// The silence equals that of a sensor whose tracks have ended.
#[test]
#[should_panic(expected = "tracks have timed out")]
fn no_track_times_out_in_the_first_slower_scan() {
    let mut sensor = create_fixed_sensor();
    (-10..=0).step_by(2).for_each(|seconds| add_scan(&mut sensor, seconds.into()));
    assert_eq!(count_tracks(&mut sensor, 7.0), Some(50), "tracks have timed out");
}

#[test]
fn no_track_times_out_after_the_second_slower_scan() {
    let mut sensor = create_fixed_sensor();
    for seconds in (-10..0).step_by(2).chain([0, 10]) {
        add_scan(&mut sensor, seconds.into());
    }
    assert_eq!(count_tracks(&mut sensor, 19.0), Some(50));
}

/// Adds an observation at `MIDNIGHT` of the network time. The errors of the node's and the tracker's
/// clock are relative to that time. Returns the error of the track's time, and its added sigma.
fn measure_time_error_s(
    sensor: &mut Sensor,
    [node_error_s, tracker_error_s]: [f64; 2],
    latency_s: f64,
) -> Option<[f64; 2]> {
    sensor.clock_error_s = node_error_s;
    let datagram = build_datagram(1, tracker_error_s, CONFIRMED);
    sensor.add_asterix_datagram(get_time(node_error_s + latency_s), &datagram).ok()?;
    let track = list_tracks(sensor, node_error_s + latency_s)[0];
    let mut reference = create_fixed_sensor();
    add_record(&mut reference, 0.0, CONFIRMED);
    let variance_m2 =
        track.position_covariance.xx - list_tracks(&mut reference, 0.0)[0].position_covariance.xx;
    let sigma_s = variance_m2.sqrt() / track.velocity_mps[0];
    Some([track.time.seconds_since(get_time(node_error_s)).abs(), sigma_s])
}

#[test]
fn a_wrong_node_clock_drops_no_track_and_stays_within_its_covariance() {
    for error_s in [-40_000.0, -30.0, -2.5, -0.875, 0.5, 0.875, 2.5, 7.0, 30.0, 90_000.0] {
        for latency_s in [0.0, 0.5] {
            let result =
                measure_time_error_s(&mut create_fixed_sensor(), [error_s, 0.0], latency_s);
            let is_covered = result.is_some_and(|[error_s, sigma_s]| error_s <= 3.0 * sigma_s);
            assert!(is_covered, "{result:?} at error_s={error_s}, latency_s={latency_s}");
        }
    }
}

/// This is also the input of a node and a tracker with true clocks, while the network time is wrong.
#[test]
fn a_tracker_that_shares_a_wrong_node_clock_keeps_its_times() {
    for error_s in [-3600.0, -7.0, -0.875, 0.875, 2.5, 7.0, 30.0] {
        let mut sensor = create_fixed_sensor();
        assert_eq!(measure_time_error_s(&mut sensor, [error_s; 2], 0.0), Some([0.0; 2]));
        for latency_s in [0.875, 2.5, 7.0, 30.0] {
            let result = measure_time_error_s(&mut sensor, [error_s; 2], latency_s);
            assert_eq!(result.map(|[error_s, _]| error_s), (latency_s <= 6.0).then_some(0.0));
        }
    }
}

/// The input equals that of a tracker on the node's clock with a latency of 0.875 s.
#[test]
#[should_panic(expected = "the track is displaced")]
fn a_small_node_clock_error_displaces_no_track() {
    let [error_s, _] = measure_time_error_s(&mut create_fixed_sensor(), [0.875, 0.0], 0.0).unwrap();
    assert_eq!(error_s, 0.0, "the track is displaced");
}

/// Returns how many records of the second scan are accepted, if a tracker on UTC sends scans as batches.
fn count_accepted_records(error_s: f64) -> usize {
    let mut sensor = create_fixed_sensor();
    sensor.clock_error_s = error_s;
    let [_, accepted_count] = [2.0, 4.0].map(|time_s| {
        let datagrams =
            [2.0, 1.5, 1.0, 0.5, 0.0].map(|lag_s| build_datagram(1, time_s - lag_s, CONFIRMED));
        let now = get_time(error_s + time_s);
        datagrams.iter().filter(|bytes| sensor.add_asterix_datagram(now, bytes).is_ok()).count()
    });
    accepted_count
}

#[test]
fn a_wrong_node_clock_drops_no_part_of_a_batch() {
    for error_s in [30.0, 7.0, 2.5, -2.5, -7.0, -30.0] {
        assert_eq!(count_accepted_records(error_s), 5, "error_s={error_s}");
    }
}

/// The input equals that of a tracker on the node's clock with latencies of 5 to 7 s. The limit is 6 s.
#[test]
#[should_panic(expected = "records are dropped")]
fn a_small_node_clock_error_drops_no_part_of_a_batch() {
    assert_eq!(count_accepted_records(5.0), 5, "records are dropped");
}

#[test]
#[should_panic(expected = "the covariance is inflated")]
fn a_time_stamp_ahead_of_the_network_time_adds_no_covariance() {
    let result = measure_time_error_s(&mut create_fixed_sensor(), [1.5; 2], 1.0);
    assert_eq!(result.unwrap(), [0.0; 2], "the covariance is inflated");
}

/// The input equals that of a tracker on the network time with a latency of 3 s.
#[test]
#[should_panic(expected = "late data is accepted")]
fn late_data_on_a_shared_wrong_clock_is_refused_from_the_start() {
    let result = measure_time_error_s(&mut create_fixed_sensor(), [6.0; 2], 9.0);
    assert_eq!(result, None, "late data is accepted");
}

/// The input equals that of a scan that slows to 10 s.
#[test]
#[should_panic(expected = "the tracks outlive three scans")]
fn tracks_time_out_in_the_second_of_two_feed_gaps() {
    let mut sensor = create_fixed_sensor();
    for seconds in (-10..0).step_by(2).chain([0, 10]) {
        add_scan(&mut sensor, seconds.into());
    }
    assert_ne!(count_tracks(&mut sensor, 19.0), Some(50), "the tracks outlive three scans");
}
