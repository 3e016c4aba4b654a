//! Each own position, site, heading and variation has a time, a validity and a sender.

use serde_json::json;
use trackmesh_types::{FeedFault, GeoPoint, LocalPlane};

use crate::{monosensor::*, support::*};

fn compute_position(east_m: f64, north_m: f64) -> GeoPoint {
    LocalPlane::new(SITE).unproject([east_m, north_m]).to_geo_point()
}

#[test]
fn a_site_ends_when_its_radar_revokes_it_or_stops_stating_it() {
    let revocation = build_cat034(1, GeoPoint::default(), 0);
    let omission = build_block(34, &[&[(1, &[0, 1]), (2, &[1])]]);
    for (speed_mps, marker, expected_s) in
        [(15.0, &revocation, 6), (15.0, &omission, 12), (0.0, &omission, 12)]
    {
        let mut sensor = create_cat048_sensor(json!({}));
        let fault_time_s = (0..40).step_by(2).find(|&seconds| {
            let site = build_cat034(1, compute_position(speed_mps * f64::from(seconds), 0.0), 0);
            let marker = if seconds < 6 { site } else { marker.clone() };
            let _ = add_blocks(&mut sensor, seconds.into(), &[marker, build_cat048(&[])]);
            find_fault(&mut sensor, seconds.into()) == Some(FeedFault::NoOwnPosition)
        });
        assert_eq!(fault_time_s, Some(expected_s));
    }
}

#[test]
fn the_targets_of_a_radar_wait_for_its_site_and_its_first_whole_scan() {
    let mut sensor = create_cat048_sensor(json!({"position": [SITE.lat_deg, SITE.lon_deg]}));
    let mut add_scan = |seconds, blocks: &[Vec<u8>]| {
        add_blocks(&mut sensor, seconds, blocks).unwrap();
        let output = sensor.feed.take_confirmed_outputs(get_time(seconds)).remove(0);
        let tracks = output.list.into_iter().flat_map(|list| list.tracks);
        (Vec::from_iter(tracks.map(|track| track.position.lat_deg.round())), output.fault)
    };
    let waiting = (vec![], Some(FeedFault::NoOwnPosition));
    assert_eq!(add_scan(0.0, &[build_cat048(&[])]), waiting);
    assert_eq!(add_scan(1.0, &[build_cat034(1, GeoPoint { lat_deg: 64.0, ..SITE }, 0)]), waiting);
    assert_eq!(add_scan(2.0, &[build_cat048(&[])]), (vec![64.0], None));
}

#[test]
fn a_radar_whose_position_arrives_late_has_a_fault_until_a_whole_scan_is_listed() {
    let mut sensor = create_sensor(json!({}));
    let [first, second] = [1, 2].map(|number| build_target(number, 3.0, 90.0));
    add_sentences(&mut sensor, 0.0, &[&first]).unwrap_err();
    add_sentences(&mut sensor, 1.0, &[FIX, &second]).unwrap();
    assert_eq!(find_fault(&mut sensor, 1.0), Some(FeedFault::NoOwnPosition));
    add_sentences(&mut sensor, 2.0, &[&first]).unwrap();
    assert_eq!(find_fault(&mut sensor, 2.0), None);
}

#[test]
fn the_variation_is_that_of_the_receiver_in_use() {
    let [used, other] = [("GP", "10.0"), ("GN", "0.0")]
        .map(|(talker, angle)| FIX.replace("GP", talker).replace(",,,A", &format!(",{angle},W,A")));
    for (settings, first) in [(json!({"position_sender": "GP"}), &other), (json!({}), &used)] {
        let mut sensor = create_sensor(settings);
        let bodies = [first, &used, &other, "HCHDM,40.0,M", "RATTM,1,9,60,R,0,0,T,,,K,,T"];
        add_sentences(&mut sensor, 0.0, &bodies).unwrap();
        assert_state(&mut sensor, [9000.0, 0.0], [0.0; 2]);
    }
}

/// Each turn is a rate of turn, and the time in which it is reached.
#[test]
fn a_target_stays_one_track_within_its_error_in_a_fast_turn() {
    for (rate_deg_s, ramp_s) in [(45.0, 1.0), (-60.0, 2.0), (30.0, 1.0)] {
        let integrate =
            |s: f64| s.clamp(0.0, ramp_s).powi(2) / 2.0 / ramp_s + (s - ramp_s).max(0.0);
        let compute_heading_deg = |s: f64| rate_deg_s * (integrate(s - 2.0) - integrate(s - 6.0));
        let mut sensor = create_fixed_sensor();
        for seconds in (0..40).map(|tick| f64::from(tick) / 4.0) {
            let heading = format!("HEHDT,{:.2},T", compute_heading_deg(seconds).rem_euclid(360.0));
            add_sentences(&mut sensor, seconds, &[&heading]).unwrap();
            let bearing_deg = (-compute_heading_deg(seconds + 0.24)).rem_euclid(360.0);
            let target = format!("RATTM,1,4,{bearing_deg:.2},R,0,0,T,,,K,,T");
            let _ = add_sentences(&mut sensor, seconds + 0.24, &[&target]);
            let [track] = list_tracks(&mut sensor, seconds + 0.24)[..] else {
                panic!("track_count is not 1 at {seconds} s and {rate_deg_s} degrees per second");
            };
            let [error_m, _] = LocalPlane::new(SITE).project(track.position.to_ecef());
            assert!(
                error_m.abs() < 8.0 * track.position_covariance.xx.sqrt(),
                "{error_m} at {seconds} s"
            );
        }
    }
}

#[test]
fn a_bearing_from_before_the_first_heading_starts_no_second_track() {
    let mut sensor = create_fixed_sensor();
    for seconds in 2..6 {
        let heading = format!("HEHDT,{},T", 3 * seconds);
        let (bearing_deg, time_s) = (364.5 - 3.0 * f64::from(seconds), seconds - 2);
        let target = format!("RATTM,1,10,{bearing_deg},R,0,0,T,,,K,,T,,00000{time_s}.50");
        add_sentences(&mut sensor, seconds.into(), &[&heading, &target]).unwrap();
        assert_eq!(count_tracks(&mut sensor, seconds.into()), Some(1));
    }
}

#[test]
fn the_dead_reckoning_of_a_receiver_widens_the_error_of_its_targets() {
    let mut sensor = create_sensor(json!({}));
    for seconds in 0..=300 {
        let fix =
            format!("GPGGA,,6300.0,N,00430.0,W,{},9,1,5,M,41,M,,", if seconds > 0 { 6 } else { 1 });
        add_sentences(&mut sensor, seconds.into(), &[&fix, &build_target(1, 1.0, 0.0)]).unwrap();
    }
    assert!(list_tracks(&mut sensor, 300.0)[0].position_covariance.yy.sqrt() > 150.0);
}

#[test]
fn the_variation_of_the_compass_in_use_outranks_that_of_the_receiver() {
    let mut sensor = create_sensor(json!({"position": [SITE.lat_deg, SITE.lon_deg]}));
    for seconds in (0..=6).map(|tick| f64::from(tick) / 2.0) {
        let fix = FIX.replace(",,,A", ",0.0,E,A");
        let bodies = [&fix, "HCHDG,40.0,,,10.0,W", "HCHDM,40.0,M", "RATTM,1,9,60,R,0,0,T,,,K,,T"];
        add_sentences(&mut sensor, seconds, &bodies).unwrap();
    }
    assert_state(&mut sensor, [9000.0, 0.0], [0.0; 2]);
}

#[test]
fn a_constant_fix_is_frozen_if_its_sender_states_a_speed_in_another_sentence() {
    for (speed_kn, expected) in [(9, Some(FeedFault::NoOwnPosition)), (0, None)] {
        let mut sensor = create_sensor(json!({}));
        let (fix, motion) = (
            "GPGGA,120000,6300.0,N,00430.0,W,1,9,1,5,M,41,M,,",
            format!("GPVTG,0,T,,M,{speed_kn},N,,K,A"),
        );
        for seconds in (0..10).map(f64::from) {
            add_sentences(&mut sensor, seconds, &[fix, &motion, "RAHBT,1,A,0"]).unwrap();
        }
        assert_eq!(find_fault(&mut sensor, 9.0), expected);
    }
}

#[test]
fn the_position_of_a_unit_has_its_true_age_once_a_fix_is_overdue() {
    let mut sensor = create_sensor(json!({}));
    for seconds in 0..=5 {
        let fix = format!("GPRMC,,A,6300.0{seconds},N,00400.0,E,36,0,,,,A");
        add_sentences(&mut sensor, seconds.into(), &[&fix]).unwrap();
    }
    let get_age_s = |seconds| sensor.feed.find_platform_fix(get_time(seconds)).unwrap().age_s;
    assert_eq!([5.5, 6.5, 9.0, 15.0].map(get_age_s), [0.0, 1.5, 4.0, 10.0]);
}

#[test]
fn the_constant_latency_of_a_receiver_makes_no_fix_overdue() {
    for latency_s in [0.1, 0.7, 1.7] {
        let mut sensor = create_sensor(json!({}));
        for seconds in 0..=9 {
            let fix = format!("GPRMC,00000{seconds},A,6300.0{seconds},N,00400.0,E,36,0,160127,,,A");
            let arrival_s = f64::from(seconds) + latency_s;
            add_sentences(&mut sensor, arrival_s, &[&fix]).unwrap();
            let age_s = sensor.feed.find_platform_fix(get_time(arrival_s + 0.95)).unwrap().age_s;
            assert_eq!(age_s, 0.0, "latency {latency_s} s, fix {seconds}");
        }
    }
}
