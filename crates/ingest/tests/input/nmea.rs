//! Framing, targets, senders and health of a TTM feed.

use serde_json::json;
use trackmesh_types::{Domain, DomainSet, FeedFault};

use crate::support::*;

#[test]
fn every_spelling_of_one_target_gives_the_same_track() {
    let cases = [
        ["HEHDT,30.0,T", TARGET],
        ["HEHDT,30.0,T", "RATTM,107,1.0,60.0,R,20.0,180.0,R,,,N,,T"],
        ["HETHS,350.0,A", "RATTM,107,1.852,100.0,R,18.52,180.0,T,,,K,,T"],
        ["HCHDG,33.0,1.0,E,4.0,W", "RATTM,107,1.15078,60.0,R,11.5078,180.0,T,,,S,,T"],
        ["RAOSD,30.0,A,0.0,P,10.0,P,,,N", "RATTM,107,1.0,60.0,R,10.0,180.0,T,,,N,,T,,457362,A"],
        ["HEHDT,30.0,T", "RATTM, 107,1.000000,90.000000,,10.00,180.0,, , ,N,ARPA 4,T, "],
        ["hehdt,120.0,t", "rattm,107,1.0,-30.0,r,10.0,180.0,t,,,n,,t"],
        ["PGRMC,000000,A,1000.000,N,00430.000,W", TARGET],
        ["GPRMC,000000,V,1000.000,N,00430.000,W,,,,,,N", TARGET],
        ["GNGGA,000000,1000.000,N,00430.000,W,0,,,,,,,,", TARGET],
    ];
    for [navigation, target] in cases {
        let mut sensor = create_sensor(json!({}));
        add_sentences(&mut sensor, 0.0, &[FIX, navigation, target]).unwrap();
        let track = assert_state(&mut sensor, [1852.0, 0.0], [0.0, -10.0 * KNOT_MPS]);
        assert_eq!((track.number, track.domain), (107, Domain::Surface));
    }
}

#[test]
fn the_error_model_is_aligned_with_the_line_of_sight() {
    let errors = json!({"range_sigma_m": 10, "bearing_sigma_deg": 1});
    let mut sensor = create_sensor(json!({"errors": errors}));
    add_sentences(&mut sensor, 0.0, &[FIX, "RATTM,1,10,45.0,T,0,0,T,,,K,,T"]).unwrap();
    let covariance = sensor.take_list(get_time(0.0)).unwrap().tracks[0].position_covariance;
    let mean = (covariance.xx + covariance.yy) / 2.0;
    assert!(((mean + covariance.xy).sqrt() - 10.0).abs() < 0.1, "{covariance:?}");
    assert!(((mean - covariance.xy).sqrt() - 174.5).abs() < 0.1, "{covariance:?}");
}

#[test]
fn framing_accepts_tag_blocks_and_names_each_fault() {
    let mut sensor = create_fixed_sensor();
    let mut add_line = |line: &[u8]| add_bytes(&mut sensor, 0.0, "", &[line, b"\r\n"].concat());
    add_line(&[&b"UdPbC\0\\s:RA0001*5B\\"[..], &build_line(TARGET)].concat()).unwrap();
    let mut get_message = |line: &[u8]| add_line(line).unwrap_err().to_string();
    assert!(get_message(b"$HEHDT,30.0,T*00").contains("has checksum 00"));
    assert!(get_message(b"$HEHDT,30.0,T*0").contains("...*hh"));
    assert!(get_message(&build_line(&TARGET.replace("90.0", "NaN"))).contains("field 3 of RATTM"));
    assert_eq!(count_tracks(&mut sensor, 0.0), Some(1));
}

#[test]
fn a_cut_at_any_byte_changes_nothing() {
    let tag = b"\\s:RA0001*5B\\".to_vec();
    let lines =
        [build_line(FIX), b"\r\n".to_vec(), tag.clone(), build_line(TARGET), b"\r\n".to_vec()];
    let bytes = lines.concat();
    for index in 0..bytes.len() {
        for second_address in ["127.0.0.1:1", "127.0.0.1:2"] {
            let mut sensor = create_sensor(json!({}));
            add_bytes(&mut sensor, 0.0, "127.0.0.1:1", &bytes[..index]).unwrap();
            add_bytes(&mut sensor, 0.0, "127.0.0.2:1", b"$GPGSV,1,").unwrap();
            add_bytes(&mut sensor, 0.0, second_address, &bytes[index..]).unwrap();
            assert_state(&mut sensor, [1852.0, 0.0], [0.0, -10.0 * KNOT_MPS]);
        }
    }
}

#[test]
fn sentences_need_neither_a_checksum_nor_a_line_end() {
    for end in ["\r\n", "\n", ""] {
        let mut sensor = create_sensor(json!({}));
        for body in [FIX, TARGET] {
            add_bytes(&mut sensor, 0.0, "", format!("${body}{end}").as_bytes()).unwrap();
        }
        sensor.feed.flush_input(get_time(0.5)).unwrap();
        assert_eq!(
            assert_state(&mut sensor, [1852.0, 0.0], [0.0, -10.0 * KNOT_MPS]).time,
            MIDNIGHT
        );
    }
}

#[test]
fn lost_and_acquiring_targets_are_not_listed() {
    let mut sensor = create_fixed_sensor();
    let bodies = [TARGET, "RATTM,107,,,,,,,,,,,L", "RATTM,02,3.55,297.3,T,,,T,0.13,,N,,Q,,,M"];
    add_sentences(&mut sensor, 0.0, &bodies).unwrap();
    assert_eq!([1.0, 2.0].map(|s| count_tracks(&mut sensor, s)), [Some(0); 2]);
    assert_eq!(find_fault(&mut sensor, 2.0), None);
}

/// Returns the list after target 7, 20 s of `body`, and an update at `range_km`, with whether
/// every earlier list had a track.
fn list_after_interruption(body: &str, range_km: f64) -> (bool, Vec<(u16, [i64; 2])>) {
    let mut sensor = create_fixed_sensor();
    add_sentences(&mut sensor, 0.0, &[&build_target(7, 1.0, 90.0)]).unwrap();
    let mut is_continuous = true;
    for seconds in (2..=20).step_by(2).map(f64::from) {
        let _ = add_sentences(&mut sensor, seconds, &[body]);
        let tracks = list_tracks(&mut sensor, seconds);
        assert!(tracks.iter().all(|track| track.time == MIDNIGHT), "{body}");
        is_continuous &= tracks.len() == 1;
    }
    for seconds in [22.0, 24.0] {
        add_sentences(&mut sensor, seconds, &[&build_target(7, range_km, 90.0)]).unwrap();
    }
    (is_continuous, list_positions(&mut sensor, 24.0))
}

#[test]
fn a_tracked_target_with_an_invalid_field_coasts_under_its_number() {
    for body in ["RATTM,7,1,90,T,,,T,,,K,,T", "RATTM,07,,,,,,,,,,,T", "rattm,7,1,x,t,0,0,t,,,k,,t"]
    {
        assert_eq!(
            list_after_interruption(body, 1.0),
            (true, vec![(7, [1000, 0])]),
            "the track ended during {body}"
        );
        let mut sensor = create_fixed_sensor();
        for seconds in (0..=20).step_by(2).map(f64::from) {
            add_sentences(&mut sensor, seconds, &[body]).unwrap_err();
        }
        assert_eq!(find_fault(&mut sensor, 20.0), Some(FeedFault::TargetsRejected), "{body}");
    }
}

#[test]
fn an_acquisition_or_an_invalid_sentence_of_another_target_does_not_coast_a_track() {
    for body in
        ["RATTM,7,1.1,90,T,,,T,,,K,,Q", "RATTM,8,,,,,,,,,,,T", "IITTM,7,,,,,,,,,,,T", "RATTM,7"]
    {
        assert!(!list_after_interruption(body, 1.1).0, "{body}");
    }
}

#[test]
fn a_number_that_passes_to_another_target_is_a_new_source() {
    let mut sensor = create_fixed_sensor();
    add_sentences(&mut sensor, 0.0, &[&build_target(7, 1.0, 90.0)]).unwrap();
    for seconds in [2.0, 4.0] {
        add_sentences(&mut sensor, seconds, &[&build_target(7, 2.0, 90.0)]).unwrap();
    }
    assert_eq!(list_positions(&mut sensor, 4.0), [(65_535, [2000, 0])]);
}

#[test]
fn each_unusable_feed_has_its_cause() {
    use FeedFault::*;
    let (status, position) = ("RARSD,,,,,,,,,,,6.0,N,N", "RATLL,07,6301.0,N,00400.0,E,,,T,");
    let cases: [(&[&str], _); 12] = [
        (&[], Some(NoData)),
        (&["HEHDT,x,T"], Some(UndecodableData)),
        (&["AIVDM,1,1,,A,0,0"], Some(UnsupportedData)),
        (&[FIX, status, &position.replace("6301", "x")], Some(TargetsRejected)),
        (&[FIX, "GPGSV,1,1,0"], Some(OtherSenderOnly)),
        (&[FIX, status, "RATTM,7,1,90,T,0,0,T,,,X,,T"], Some(TargetsRejected)),
        (&[FIX, "RATTM,7,1,90,R,0,0,T,,,N,,T"], Some(NoOwnMotion)),
        (&[FIX, "RATTM,7,1,90,T,0,0,T,,,N,,T,,235000"], Some(StaleData)),
        (&[TARGET], Some(NoOwnPosition)),
        (&[status], Some(NoOwnPosition)),
        (&[FIX, status], None),
        (&[FIX, TARGET, position, "RATTM,8,1,90,T,0,0,T,,,X,,T"], None),
    ];
    for (bodies, expected) in cases {
        let mut sensor = create_sensor(json!({}));
        for body in bodies {
            let _ = add_sentences(&mut sensor, 0.0, &[body]);
        }
        assert_eq!(find_fault(&mut sensor, 1.0), expected, "{bodies:?}");
        assert_eq!(find_fault(&mut sensor, 8.0), Some(NoData), "{bodies:?}");
    }
}

#[test]
fn another_sender_does_not_stand_in_for_the_radar() {
    let run_feed = |settings, last_body| {
        let mut sensor = create_sensor(settings);
        add_sentences(&mut sensor, 0.0, &[FIX, TARGET]).unwrap();
        for body in [FIX, last_body] {
            add_bytes(&mut sensor, 20.0, "127.0.0.2:1", &build_line(body)).unwrap();
        }
        find_fault(&mut sensor, 20.0)
    };
    let expected = Some(FeedFault::OtherSenderOnly);
    assert_eq!(run_feed(json!({}), "RARSD,,,,,,,,,,,6.0,N,N"), expected);
    assert_eq!(run_feed(json!({"sender": "127.0.0.1"}), TARGET), expected);
    assert_eq!(run_feed(json!({"sender": "ra"}), TARGET), None);
    assert_eq!(run_feed(json!({"navigation_is_heartbeat": true}), FIX), None);
}

#[test]
fn the_profile_has_the_observed_latency_and_the_declared_scan_period() {
    let mut sensor = create_fixed_sensor();
    for seconds in [0, 3, 6, 9] {
        let body = format!("{},,0000{seconds:02}", build_target(7, 1.0, 90.0));
        add_sentences(&mut sensor, f64::from(seconds) + 4.0, &[&body]).unwrap();
    }
    let profile = sensor.take_list(get_time(13.0)).unwrap().profile;
    assert_eq!((profile.scan_period_s, profile.latency_s), (2.0, 4.0));
    assert_eq!(profile.domains, DomainSet { surface: true, air: false });
    assert!(!profile.measures_altitude);
}

#[test]
fn a_repeated_sentence_refreshes_nothing() {
    let mut sensor = create_fixed_sensor();
    let body = format!("{},,000000", build_target(7, 1.0, 90.0));
    (0..6).for_each(|seconds| add_sentences(&mut sensor, seconds.into(), &[&body]).unwrap());
    let list = sensor.take_list(get_time(6.0)).unwrap();
    assert_eq!((list.tracks[0].time, list.profile.latency_s), (MIDNIGHT, 0.0));
    add_sentences(&mut sensor, 9.0, &[&body]).unwrap_err();
    assert_eq!(find_fault(&mut sensor, 9.0), Some(FeedFault::StaleData));
}

#[test]
fn a_moving_target_with_status_l_is_named_or_declared_as_tracked() {
    for is_tracked in [false, true] {
        let mut sensor =
            create_sensor(json!({"position": [63, 4], "lost_status_is_tracked": is_tracked}));
        let results = [0, 1, 2, 3].map(|scan| {
            add_sentences(
                &mut sensor,
                f64::from(2 * scan),
                &[&format!("RATTM,7,1.0{scan},90,T,5,90,T,,,K,,L")],
            )
        });
        assert_eq!(
            results[3]
                .as_ref()
                .is_err_and(|error| error.to_string().contains("lost_status_is_tracked")),
            !is_tracked
        );
        assert_eq!(count_tracks(&mut sensor, 6.0), Some(is_tracked.into()));
        add_sentences(&mut sensor, 8.0, &["RATTM,7,0,0,T,5,90,T,,,K,,L"]).ok();
        assert_eq!(count_tracks(&mut sensor, 8.0), Some(0));
    }
}

#[test]
fn a_track_outlasts_a_reacquisition_of_its_target() {
    let mut sensor = create_fixed_sensor();
    add_sentences(&mut sensor, 0.0, &[&build_target(7, 1.0, 90.0)]).unwrap();
    for seconds in (2..=20).step_by(2).map(f64::from) {
        add_sentences(&mut sensor, seconds, &["RATTM,7,1,90,T,,,T,,,K,,Q"]).unwrap();
        assert_eq!(count_tracks(&mut sensor, seconds), Some(1), "the track has ended");
    }
}
