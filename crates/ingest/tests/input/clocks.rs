//! The time of targets and of own fixes, under wrong and declared clocks.

use serde_json::json;
use trackmesh_types::FeedFault;

use crate::support::*;

/// Sends `fix` and a target in each second from 60 to 119. `get_stamp_s` maps it to the fix's stamp.
fn find_fault_after_fixes(
    config: serde_json::Value,
    fix: &str,
    has_target_time: bool,
    get_stamp_s: fn(u32) -> u32,
) -> Option<FeedFault> {
    let format_time = |seconds: u32| format!("00{:02}{:02}", seconds / 60, seconds % 60);
    let mut sensor = create_sensor(config);
    for seconds in 60..120 {
        let time = if has_target_time { format_time(seconds) } else { String::new() };
        let target = format!("{},,{time}", build_target(1, 5.0, 0.0));
        let bodies = [&*fix.replace("000000", &format_time(get_stamp_s(seconds))), &target];
        let _ = add_sentences(&mut sensor, seconds.into(), &bodies);
    }
    find_fault(&mut sensor, 119.0)
}

#[test]
fn a_repeated_or_delayed_fix_is_not_current() {
    let faults = [
        find_fault_after_fixes(json!({}), FIX, false, |_| 0),
        find_fault_after_fixes(json!({}), FIX, true, |_| 0),
        find_fault_after_fixes(json!({}), FIX, true, |seconds| 30 + seconds / 2),
    ];
    assert_eq!(faults, [Some(FeedFault::NoOwnPosition); 3]);
}

#[test]
fn a_repeated_fix_is_not_current_on_the_arrival_clock() {
    let fault = find_fault_after_fixes(json!({"clock": "arrival"}), FIX, true, |_| 60);
    assert_eq!(fault, Some(FeedFault::NoOwnPosition));
}

#[test]
fn a_fast_clock_of_the_node_and_the_radar_refuses_no_fix() {
    for has_target_time in [false, true] {
        assert_eq!(find_fault_after_fixes(json!({}), FIX, has_target_time, |s| s - 20), None);
    }
}

#[test]
fn a_forward_step_of_the_clock_of_the_node_and_the_radar_refuses_no_fix() {
    let mut sensor = create_sensor(json!({}));
    for seconds in 0..30 {
        let step_s = if seconds < 10 { 0 } else { 20 };
        sensor.feed.clock.wall_offset_s = step_s.into();
        let target = format!("{},,0000{:02}", build_target(1, 5.0, 0.0), seconds + step_s);
        let bodies = [&*FIX.replace("000000", &format!("0000{seconds:02}")), &target];
        add_sentences(&mut sensor, f64::from(seconds), &bodies).unwrap();
    }
    assert_eq!(find_fault(&mut sensor, 29.0), None);
}

#[test]
fn a_sentence_that_has_always_been_constant_is_the_position_of_a_fixed_site() {
    let fix = FIX.replace("10.0", "0.0");
    assert_eq!(find_fault_after_fixes(json!({}), &fix, true, |_| 0), None);
    let fault = find_fault_after_fixes(json!({}), &fix, false, |seconds| seconds.min(65));
    assert_eq!(fault, Some(FeedFault::NoOwnPosition));
}

/// Adds an observation at `MIDNIGHT` of the network time. The errors of the node's and the tracker's
/// clock are relative to that time. Returns the error of the track's time, and its added sigma.
fn measure_time_error_s(
    sensor: &mut Sensor,
    [node_error_s, tracker_error_s]: [f64; 2],
    latency_s: f64,
) -> Option<[f64; 2]> {
    sensor.feed.clock.error_s = node_error_s;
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

/// Returns how many records of the second scan are accepted, if a tracker on UTC sends scans as batches.
fn count_accepted_records(error_s: f64) -> usize {
    let mut sensor = create_fixed_sensor();
    sensor.feed.clock.error_s = error_s;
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

fn create_sensor_on_clock(clock: &str) -> Sensor {
    create_sensor(json!({"position": [SITE.lat_deg, SITE.lon_deg], "clock": clock}))
}

/// Each input is that of a tracker on UTC, and of one on the node's clock with another latency.
#[test]
fn a_declared_clock_dates_a_track_exactly_whatever_the_error_of_the_node() {
    for error_s in [-40_000.0, -2.5, 0.875, 1.5, 5.0, 6.0, 30.0] {
        for (clock, tracker_error_s) in [("utc", 0.0), ("gps", 18.0), ("node", error_s)] {
            for latency_s in [0.0, 0.875, 1.0, 2.0, 9.0] {
                let result = measure_time_error_s(
                    &mut create_sensor_on_clock(clock),
                    [error_s, tracker_error_s],
                    latency_s,
                );
                assert_eq!(
                    result,
                    (latency_s <= 6.0).then_some([0.0; 2]),
                    "{clock}, error_s={error_s}, latency_s={latency_s}"
                );
            }
        }
    }
}

#[test]
fn an_undeclared_clock_covers_both_readings_of_a_stamp() {
    for (errors_s, latency_s) in [
        ([0.875, 0.0], 0.0),
        ([0.875, 0.875], 0.875),
        ([1.5, 1.5], 1.0),
        ([6.0, 6.0], 9.0),
        ([6.0, 0.0], 3.0),
    ] {
        let [error_s, sigma_s] =
            measure_time_error_s(&mut create_fixed_sensor(), errors_s, latency_s).unwrap();
        assert!(error_s <= 3.0 * sigma_s, "{error_s} s with a sigma of {sigma_s} s");
    }
}

#[test]
fn stamps_on_gps_time_are_named_as_a_clock_that_is_ahead() {
    for (clock, expected) in [("sensor", Some(FeedFault::ClockAhead)), ("gps", None)] {
        let mut sensor = create_sensor_on_clock(clock);
        let result =
            add_sentences(&mut sensor, 0.0, &[&format!("{},,000018", build_target(1, 5.0, 0.0))]);
        assert!(result.err().is_none_or(|error| error.to_string().contains("\"gps\"")));
        assert_eq!(find_fault(&mut sensor, 0.0), expected);
    }
}

/// The fixes are 60 s late, or they are new and the network time is 60 s ahead.
#[test]
fn a_fix_that_is_delayed_from_the_start_is_refused_or_widens_the_error() {
    let fault = find_fault_after_fixes(json!({"clock": "utc"}), FIX, true, |seconds| seconds - 60);
    assert_eq!(fault, Some(FeedFault::NoOwnPosition));
    let measure_north_sigma_m = |clock_error_s| {
        let mut sensor = create_sensor(json!({}));
        sensor.feed.clock.error_s = clock_error_s;
        add_sentences(&mut sensor, 60.0, &[FIX, &build_target(1, 5.0, 0.0)]).unwrap();
        list_tracks(&mut sensor, 60.0)[0].position_covariance.yy.sqrt()
    };
    assert!(3.0 * measure_north_sigma_m(0.0) > 60.0 * 10.0 * KNOT_MPS);
    assert_eq!(measure_north_sigma_m(60.0).round(), 25.0, "the network time shows a new fix");
}

/// The node's clock is ahead. The tracker is on UTC, or shares that clock and is later by as much.
#[test]
fn data_that_may_be_late_on_a_shared_clock_has_its_larger_age_or_a_warning() {
    for (error_s, latency_s) in [(6.0, 3.0), (12.0, 0.0), (30.0, 0.0)] {
        for tracker_error_s in [0.0, error_s] {
            let (mut sensor, now_s) =
                (create_fixed_sensor(), error_s + latency_s + tracker_error_s);
            sensor.feed.clock.error_s = error_s;
            let datagram = build_datagram(1, tracker_error_s, CONFIRMED);
            sensor.add_asterix_datagram(get_time(now_s), &datagram).unwrap();
            let output = sensor.take_output(get_time(now_s));
            let list = output.list.unwrap();
            let age_s = list.time.seconds_since(list.tracks[0].time);
            let expected = match error_s > 15.0 {
                true => (latency_s, Some(FeedFault::ClockInDoubt)),
                false => (latency_s + error_s, None),
            };
            assert_eq!((age_s, output.fault), expected, "error_s={error_s}");
            assert!(age_s < list.profile.compute_coasting_age_s(), "the track is stale");
        }
    }
}

/// The line is current, or the retransmission of one that is 2.8 s old.
#[test]
fn a_target_without_a_stamp_has_the_largest_age_that_a_link_outage_allows() {
    let mut sensor = create_fixed_sensor();
    let bytes = &build_line("RATTM,7,3,90,T,20,0,T,,,N,,T");
    let chunk =
        trackmesh_ingest::Chunk { address: None, bytes, is_backlog: false, max_delay_s: 2.8 };
    sensor.add_chunk(get_time(10.0), chunk).unwrap();
    let list = sensor.take_list(get_time(11.9)).unwrap();
    let track = list.tracks[0];
    assert_eq!(track.time, get_time(7.2));
    assert!(list.time.seconds_since(track.time) < list.profile.compute_coasting_age_s());
    let mut punctual = create_fixed_sensor();
    add_bytes(&mut punctual, 10.0, "127.0.0.1:1", bytes).unwrap();
    let added_m2 =
        track.position_covariance.yy - list_tracks(&mut punctual, 10.0)[0].position_covariance.yy;
    assert!(3.0 * added_m2.sqrt() > 2.8 * 20.0 * KNOT_MPS, "{added_m2} m²");
}
