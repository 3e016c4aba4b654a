//! Tracks that a sensor continues without an observation when the node first hears of them.

use serde_json::json;
use trackmesh_formats::sensor::Sensor;

use crate::support::*;

const FLIGHT_PLAN: &[u8] = &[1, 1, 1, 1, 0x02];

/// Returns the count of the listed tracks, and the unobserved numbers.
fn list_numbers(sensor: &mut Sensor, seconds: f64) -> (usize, Vec<u16>) {
    (count_tracks(sensor, seconds).unwrap_or(0), sensor.list_unobserved_numbers())
}

#[test]
fn a_prediction_without_an_age_is_unobserved_until_an_observation_an_end_or_a_timeout() {
    for status in [COASTING, FLIGHT_PLAN] {
        for (next_status, track_count) in [(Some(CONFIRMED), 1), (Some(LAST), 0), (None, 0)] {
            let mut sensor = create_fixed_sensor();
            add_record(&mut sensor, 0.0, status);
            assert_eq!(list_numbers(&mut sensor, 5.0), (0, vec![7]));
            next_status.into_iter().for_each(|status| add_record(&mut sensor, 5.0, status));
            let seconds = if next_status.is_some() { 5.0 } else { 7.0 };
            assert_eq!(list_numbers(&mut sensor, seconds), (track_count, vec![]));
        }
    }
}

#[test]
fn a_coasting_record_with_an_age_is_listed_with_that_age() {
    let (mut sensor, mut datagram) = (create_fixed_sensor(), build_datagram(1, 20.0, COASTING));
    // I062/290 with a PSR age of 20 s.
    datagram.extend([0x40, 80]);
    (datagram[2], datagram[4]) = (datagram[2] + 2, datagram[4] | 0x02);
    sensor.add_asterix_datagram(get_time(20.0), &datagram).unwrap();
    assert_eq!(list_tracks(&mut sensor, 20.0)[0].time, MIDNIGHT);
}

#[test]
fn a_target_is_unobserved_without_an_own_position() {
    let mut sensor = create_sensor(json!({}));
    add_sentences(&mut sensor, 0.0, &[&build_target(7, 2.0, 90.0)]).unwrap_err();
    assert_eq!(list_numbers(&mut sensor, 1.0), (0, vec![7]));
}

#[test]
fn a_pause_ends_no_track_that_coasts_without_an_age() {
    let mut sensor = create_fixed_sensor();
    add_record(&mut sensor, 0.0, CONFIRMED);
    sensor.record_pause(30.0);
    add_record(&mut sensor, 30.0, COASTING);
    assert_eq!(list_tracks(&mut sensor, 30.0).pop().map(|track| track.time), Some(MIDNIGHT));
}
