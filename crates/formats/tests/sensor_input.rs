//! CAT062 and NMEA input, from bytes to track lists.

use proptest::{prelude::*, test_runner::RngSeed};
use serde_json::{Value, json};
use trackmesh_formats::sensor::{Sensor, SensorError};
use trackmesh_types::{Domain, GeoPoint, LocalPlane, LocalTrack, UnixTime};

/// 2027-01-16T00:00:00Z, so that tests cross midnight.
const MIDNIGHT: UnixTime = UnixTime(1_800_057_600_000_000);
const SITE: GeoPoint = GeoPoint { lat_deg: 63.0, lon_deg: -4.5 };
const KNOT_MPS: f64 = 1852.0 / 3600.0;
/// Own ship at `SITE`, making 10 knots to the north.
const FIX: &str = "GPRMC,000000,A,6300.000,N,00430.000,W,10.0,0.0,160127,,,A";
const TARGET: &str = "RATTM,107,1.0,90.0,T,10.0,180.0,T,,,N,,T,,,A";
const CONFIRMED: &[u8] = &[0];
const FIRST: &[u8] = &[1, 0x20];
const LAST: &[u8] = &[1, 0x40];
const COASTING: &[u8] = &[1, 1, 1, 0x80];

fn get_time(seconds: f64) -> UnixTime {
    MIDNIGHT.add_seconds(seconds)
}

fn create_sensor(mut settings: Value) -> Sensor {
    settings["range_km"] = json!(20);
    settings["scan_period_s"] = json!(2);
    Sensor::new(serde_json::from_value(settings).unwrap())
}

fn create_fixed_sensor() -> Sensor {
    create_sensor(json!({"position": [SITE.lat_deg, SITE.lon_deg]}))
}

fn build_line(body: &str) -> Vec<u8> {
    format!("${body}*{:02X}", body.bytes().fold(0, |sum, byte| sum ^ byte)).into_bytes()
}

fn add_sentences(sensor: &mut Sensor, seconds: f64, bodies: &[&str]) -> Result<(), SensorError> {
    let now = get_time(seconds);
    bodies.iter().try_for_each(|body| sensor.add_radar_sentence(now, &build_line(body)))
}

/// Returns items 010, 070, 100, 185, 040 and 080 of track 7, 500 m east and 1 km south.
fn build_datagram(sic: u8, seconds: f64, status: &[u8]) -> Vec<u8> {
    let time = ((seconds.rem_euclid(86_400.0) * 128.0) as u32).to_be_bytes();
    let start = [62, 0, 22 + status.len() as u8, 0b1001_0111, 0b0000_1100, 0, sic];
    let state = [0, 0x03, 0xe8, 0xff, 0xf8, 0x30, 0, 12, 0xff, 0xf0, 0, 7];
    [&start[..], &time[1..], &state, status].concat()
}

fn add_record(sensor: &mut Sensor, seconds: f64, status: &[u8]) {
    sensor.add_asterix_datagram(get_time(seconds), &build_datagram(1, seconds, status)).unwrap();
}

fn count_tracks(sensor: &mut Sensor, seconds: f64) -> Option<usize> {
    sensor.take_list(get_time(seconds)).map(|list| list.tracks.len())
}

#[track_caller]
fn assert_state(sensor: &mut Sensor, offset_m: [f64; 2], velocity_mps: [f64; 2]) -> LocalTrack {
    let track = sensor.take_list(get_time(3.0)).unwrap().tracks[0];
    let actual_m = LocalPlane::new(SITE).project(track.position.to_ecef());
    for axis in 0..2 {
        assert!((actual_m[axis] - offset_m[axis]).abs() < 0.5, "{actual_m:?}");
        assert!((track.velocity_mps[axis] - velocity_mps[axis]).abs() < 0.01, "{track:?}");
    }
    track
}

#[test]
fn every_spelling_of_one_target_gives_the_same_track() {
    let cases = [
        ["HEHDT,30.0,T", TARGET],
        ["HEHDT,30.0,T", "RATTM,107,1.0,60.0,R,20.0,180.0,R,,,N,,T"],
        ["HETHS,350.0,A", "RATTM,107,1.852,100.0,R,18.52,180.0,T,,,K,,T"],
        ["HCHDG,33.0,1.0,E,4.0,W", "RATTM,107,1.15078,60.0,R,11.5078,180.0,T,,,S,,T"],
        ["RAOSD,30.0,A,0.0,P,10.0,P,,,N", "RATTM,107,1.0,60.0,R,10.0,180.0,T,,,N,,T,,457362,A"],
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
fn a_relative_course_can_be_measured_from_the_heading() {
    let mut sensor = create_sensor(json!({"relative_course_from": "heading"}));
    let target = "RATTM,1,1.0,60.0,R,20.0,150.0,R,,,N,,T";
    add_sentences(&mut sensor, 0.0, &[FIX, "HEHDT,30.0,T", target]).unwrap();
    assert_state(&mut sensor, [1852.0, 0.0], [0.0, -10.0 * KNOT_MPS]);
}

#[test]
fn own_ship_is_dead_reckoned_to_the_time_of_a_target_across_midnight() {
    let mut sensor = create_sensor(json!({}));
    add_sentences(&mut sensor, 0.0, &[FIX, "RATTM,1,1.0,90.0,T,0.0,,T,,,N,,T,,235958.00"]).unwrap();
    let track = assert_state(&mut sensor, [1852.0, -20.0 * KNOT_MPS], [0.0; 2]);
    assert_eq!(track.time, get_time(-2.0));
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
fn a_target_without_recent_navigation_is_rejected_and_stops_the_lists() {
    let get_message = |seconds, target| {
        let mut sensor = create_sensor(json!({}));
        add_sentences(&mut sensor, 0.0, &["GPGLL,6300.0,N,00430.0,W,000000,A"]).unwrap();
        let error = add_sentences(&mut sensor, seconds, &[target]).unwrap_err();
        assert_eq!(count_tracks(&mut sensor, seconds), None);
        error.to_string()
    };
    assert!(get_message(6.0, TARGET).contains("own position"));
    assert!(get_message(0.0, "RATTM,1,1,60,R,1,0,T,,,N,,T").contains("own heading"));
    assert!(get_message(0.0, "RATTM,1,1,60,T,1,0,R,,,N,,T").contains("own velocity"));
    assert!(get_message(0.0, "RATTM,1,1,60,T,1,0,T,,,N,,T,,010000").contains("3600.0 s"));
}

#[test]
fn framing_accepts_tag_blocks_and_names_each_fault() {
    let mut sensor = create_fixed_sensor();
    let mut add_line = |line: &[u8]| sensor.add_radar_sentence(MIDNIGHT, line);
    add_line(&[&b"UdPbC\0\\s:RA0001*40\\"[..], &build_line(TARGET)].concat()).unwrap();
    let mut get_message = |line: &[u8]| add_line(line).unwrap_err().to_string();
    assert!(get_message(b"$HEHDT,30.0,T*00").contains("has checksum 00"));
    assert!(get_message(b"$HEHDT,30").contains("$...*hh"));
    assert!(get_message(&build_line(&TARGET.replace("90.0", "NaN"))).contains("field 3 of RATTM"));
    assert_eq!(count_tracks(&mut sensor, 0.0), Some(1));
}

#[test]
fn a_track_ends_after_three_missed_scans_and_coasting_does_not_refresh_it() {
    let mut sensor = create_fixed_sensor();
    add_record(&mut sensor, -1.0, CONFIRMED);
    add_record(&mut sensor, 3.0, COASTING);
    assert_eq!(assert_state(&mut sensor, [500.0, -1000.0], [3.0, -4.0]).time, get_time(-1.0));
    let counts = [5.0, 6.0, 11.0].map(|seconds| count_tracks(&mut sensor, seconds));
    assert_eq!(counts, [Some(1), Some(0), None]);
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
fn lost_acquiring_tentative_and_simulated_targets_are_not_listed() {
    let mut sensor = create_fixed_sensor();
    let bodies = [TARGET, "RATTM,107,,,,,,,,,,,L", "RATTM,02,3.55,297.3,T,,,T,0.13,,N,,Q,,,M"];
    add_sentences(&mut sensor, 0.0, &bodies).unwrap();
    add_record(&mut sensor, 0.0, &[0x02]);
    add_record(&mut sensor, 0.0, &[1, 0x80]);
    assert_eq!([1.0, 2.0].map(|s| count_tracks(&mut sensor, s)), [Some(0); 2]);
}

#[test]
fn the_numbers_of_two_senders_are_not_mixed() {
    let mut sensor = create_fixed_sensor();
    add_record(&mut sensor, 0.0, CONFIRMED);
    let result = sensor.add_asterix_datagram(MIDNIGHT, &build_datagram(2, 0.0, LAST));
    assert!(result.unwrap_err().to_string().contains("feed.sensor.source"));
    assert_eq!(count_tracks(&mut sensor, 1.0), Some(1));
}

fn mutate_bytes(mut bytes: Vec<u8>, edits: &[(usize, u8)]) -> Vec<u8> {
    for &(index, value) in edits {
        let length = bytes.len();
        bytes[index % length] = value;
    }
    bytes
}

fn assert_valid_list(sensor: &mut Sensor) {
    for track in sensor.take_list(MIDNIGHT).into_iter().flat_map(|list| list.tracks) {
        let covariance = track.position_covariance;
        assert!(track.position.is_valid(), "{track:?}");
        assert!(track.velocity_mps.iter().all(|speed| speed.is_finite()), "{track:?}");
        assert!(covariance.xy.powi(2) <= covariance.xx * covariance.yy * 1.000_001, "{track:?}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 20_000,
        rng_seed: RngSeed::Fixed(62),
        ..ProptestConfig::default()
    })]

    #[test]
    fn no_datagram_panics_or_gives_an_invalid_track(
        noise in prop::collection::vec(any::<u8>(), 0..200),
        edits in prop::collection::vec(any::<(usize, u8)>(), 0..5),
    ) {
        let mut sensor = create_sensor(json!({"position": [63, 4], "clock": "arrival"}));
        let block = [&[62, 0, 3 + noise.len() as u8][..], &noise].concat();
        let mutated = mutate_bytes(build_datagram(1, 0.0, COASTING), &edits);
        for datagram in [noise, block, mutated] {
            let _ = sensor.add_asterix_datagram(MIDNIGHT, &datagram);
        }
        assert_valid_list(&mut sensor);
    }

    #[test]
    fn no_line_panics_or_gives_an_invalid_track(
        noise in prop::collection::vec(any::<u8>(), 0..100),
        edits in prop::collection::vec((any::<usize>(), "[0-9eRNS,.é-]|NaN|inf|9{30}"), 0..4),
    ) {
        let mut sensor = create_sensor(json!({}));
        let _ = sensor.add_radar_sentence(MIDNIGHT, &noise);
        for body in [FIX, "HCHDG,33.0,1.0,E,4.0,W", "RATTM,7,1.0,60.0,R,2.0,18.0,R,,,N,,T,,000001"] {
            let mut parts: Vec<_> = body.chars().map(String::from).collect();
            edits.iter().for_each(|(index, text)| parts[index % body.len()] = text.clone());
            let _ = add_sentences(&mut sensor, 0.0, &[body, &parts.concat()]);
        }
        assert_valid_list(&mut sensor);
    }
}
