//! The expected failures of `docs/known-issues.md`.

use serde_json::json;
use trackmesh_formats::transponder::TransponderFormat;
use trackmesh_ingest::clock::TimeBase;
use trackmesh_types::FeedFault;

use crate::{senders::restart_sensor, support::*};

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
#[should_panic(expected = "the track has ended")]
fn a_track_outlasts_a_reacquisition_of_its_target() {
    let mut sensor = create_fixed_sensor();
    add_sentences(&mut sensor, 0.0, &[&build_target(7, 1.0, 90.0)]).unwrap();
    for seconds in (2..=20).step_by(2).map(f64::from) {
        add_sentences(&mut sensor, seconds, &["RATTM,7,1,90,T,,,T,,,K,,Q"]).unwrap();
        assert_eq!(count_tracks(&mut sensor, seconds), Some(1), "the track has ended");
    }
}

#[test]
#[should_panic(expected = "the first radar has a fault")]
fn a_standby_under_another_sic_leaves_no_failed_radar() {
    let mut sensor = create_fixed_sensor();
    for seconds in (0..60).step_by(2).map(f64::from) {
        let datagram = build_datagram(if seconds < 10.0 { 1 } else { 2 }, seconds, CONFIRMED);
        sensor.add_asterix_datagram(get_time(seconds), &datagram).unwrap();
    }
    assert_eq!(find_fault(&mut sensor, 58.0), None, "the first radar has a fault");
}

#[test]
#[should_panic(expected = "the sender is a further radar")]
fn an_unnamed_sender_keeps_its_alignment_at_a_new_address() {
    let mut sensor = restart_sensor(json!({}), &build_line(TARGET), true);
    add_bytes(&mut sensor, 20.0, "127.0.0.3:1", &build_line(TARGET)).unwrap();
    assert_eq!(sensor.feed.count_sensors(), 1, "the sender is a further radar");
}

#[test]
#[should_panic(expected = "the damaged time stamp counts")]
fn an_ais_tag_block_with_a_wrong_checksum_dates_no_fix() {
    let [plain, damaged] = ["", "\\c:1800057000*00\\"].map(|tag| {
        let mut receiver = Receiver::new(TransponderFormat::Ais, TimeBase::Utc);
        receiver.add_text(0.0, &format!("{tag}{}", build_position_report(257_000_001, 0, 63))).0
    });
    assert_eq!(plain, damaged, "the damaged time stamp counts");
}
