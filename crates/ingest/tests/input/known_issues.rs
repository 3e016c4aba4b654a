//! The expected failures of `docs/known-issues.md`.

use serde_json::json;
use trackmesh_types::FeedFault;

use crate::{record::Record, senders::restart_sensor, support::*};

#[test]
#[should_panic(expected = "the frozen fix is in use")]
fn a_fix_that_froze_before_the_start_is_refused() {
    let mut sensor = create_sensor(json!({}));
    for seconds in (0..30).map(f64::from) {
        let fix = "GPGGA,120000,6300.0,N,00430.0,W,1,9,1,5,M,41,M,,";
        add_sentences(&mut sensor, seconds, &[fix, "RAHBT,1,A,0"]).unwrap();
    }
    let fault = find_fault(&mut sensor, 30.0);
    assert_eq!(fault, Some(FeedFault::NoOwnPosition), "the frozen fix is in use");
}

#[test]
#[should_panic(expected = "the sensor is watching")]
fn a_sensor_is_not_watching_within_an_undeclared_latency() {
    let mut sensor = create_fixed_sensor();
    for seconds in (0..8).map(f64::from) {
        add_sentences(&mut sensor, seconds, &["RAHBT,1,A,0"]).unwrap();
    }
    assert!(find_fault(&mut sensor, 7.0).is_some(), "the sensor is watching");
}

#[test]
#[should_panic(expected = "the sender is a further radar")]
fn an_unnamed_sender_keeps_its_alignment_at_a_new_address() {
    let mut sensor = restart_sensor(json!({}), &build_line(TARGET), true);
    add_bytes(&mut sensor, 20.0, "127.0.0.3:1", &build_line(TARGET)).unwrap();
    assert_eq!(sensor.feed.count_sensors(), 1, "the sender is a further radar");
}

#[test]
#[should_panic(expected = "the other aircraft continues the track")]
fn an_aircraft_at_the_same_range_does_not_continue_the_track_of_a_reused_number() {
    let mut sensor =
        create_sensor(json!({"position": [SITE.lat_deg, SITE.lon_deg], "domain": "air"}));
    for (seconds, position_m) in [(0, [0, 10_000]), (2, [10_000, 0])] {
        Record { position_m, speed_mps: 200, ..Record::default() }.add_to(&mut sensor, seconds);
    }
    assert_eq!(count_tracks(&mut sensor, 2.0), Some(2), "the other aircraft continues the track");
}
