//! TLL and TTD, and the velocity of a track that states none.

use trackmesh_formats::nmea::{PackedTarget, Sentence, parse_sentence};
use trackmesh_types::{GeoPoint, LocalPlane};

use crate::support::*;

const RADAR_HEADING: u32 = 4095;
const TRACKING: u32 = 4;

/// The position has the resolution of 0.01 minutes, which is 18 m.
pub fn build_tll(number: u16, offset_m: [f64; 2], status: char) -> String {
    let GeoPoint { lat_deg, lon_deg } = LocalPlane::new(SITE).unproject(offset_m).to_geo_point();
    let [lat, lon] =
        [lat_deg, -lon_deg].map(|degrees| degrees.trunc() * 100.0 + degrees.fract() * 60.0);
    format!("RATLL,{number},{lat:07.2},N,{lon:08.2},W,,,{status},")
}

/// Returns a target 2 NM to the east, with 10 knots to the south.
pub fn build_structure(number: u32, heading: u32, status: u32, is_through_water: bool) -> String {
    let fields = [
        (number, 12),
        (900, 12),
        (100, 12),
        (1800, 12),
        (heading, 12),
        (status << 1, 4),
        (200, 14),
        (is_through_water.into(), 2),
        (0, 10),
    ];
    let bits = fields.iter().fold(0, |bits, &(value, width)| bits << width | u128::from(value));
    let codes = (0..15).rev().map(|index| (bits >> (6 * index)) as u8 & 63);
    codes.map(|code| char::from(code + if code < 40 { 48 } else { 56 })).collect()
}

pub fn build_ttd(structures: &[String]) -> String {
    format!("RATTD,01,01,,{},0", structures.concat())
}

#[test]
fn tll_gets_its_velocity_from_three_positions_and_a_reused_number_starts_again() {
    let mut sensor = create_fixed_sensor();
    let mut add_scan = |scan: u32, north_m: f64, status| {
        let seconds = 2.0 * f64::from(scan);
        add_sentences(&mut sensor, seconds, &[&build_tll(7, [8.0 * seconds, north_m], status)])
            .unwrap();
        list_tracks(&mut sensor, seconds)
    };
    assert_eq!([0, 1, 2].map(|scan| add_scan(scan, 3000.0, 'T').len()), [0, 0, 1]);
    let track = (3..10).map(|scan| add_scan(scan, 3000.0, 'T')[0]).last().unwrap();
    let [east_mps, north_mps] = track.velocity_mps;
    assert!((east_mps - 8.0).hypot(north_mps) < 0.5 && track.velocity_sigma_mps > 1.0, "{track:?}");
    // No velocity may span the jump to another target.
    let tracks = Vec::from_iter((10..16).flat_map(|scan| add_scan(scan, 4000.0, 'T')));
    assert!(tracks.iter().all(|track| track.velocity_mps[1].abs() < 5.0), "{tracks:?}");
    assert_ne!(tracks.last().unwrap().number, 7);
    assert_eq!(add_scan(16, 4000.0, 'L'), []);
    assert_eq!([17, 18, 19].map(|scan| add_scan(scan, 4050.0, 'T').len()), [0, 0, 1]);
}

#[test]
fn a_turning_aircraft_stays_one_track() {
    let mut sensor = create_fixed_sensor();
    for scan in 0..60 {
        // 150 m/s in a standard turn of 3° per second, seen every 4 s.
        let seconds = 4.0 * f64::from(scan);
        let (sin, cos) = (3.0 * seconds).to_radians().sin_cos();
        add_sentences(&mut sensor, seconds, &[&build_tll(7, [2865.0 * sin, 2865.0 * cos], 'T')])
            .unwrap();
        let tracks = list_tracks(&mut sensor, seconds);
        let states = Vec::from_iter(tracks.iter().map(|t| (t.number, t.generation, t.time)));
        assert_eq!(states, Vec::from_iter((scan > 1).then_some((7, 0, get_time(seconds)))));
        for track in tracks {
            let error_mps =
                (track.velocity_mps[0] - 150.0 * cos).hypot(track.velocity_mps[1] + 150.0 * sin);
            assert!(error_mps < 4.0 * track.velocity_sigma_mps, "{error_mps}: {track:?}");
        }
    }
}

#[test]
fn ttd_gives_the_tracked_radar_targets() {
    let mut sensor = create_fixed_sensor();
    let structures = [
        build_structure(1023, RADAR_HEADING, TRACKING, false),
        build_structure(2, 1800, TRACKING, false),
        build_structure(3, RADAR_HEADING, 1, false),
        build_structure(4, RADAR_HEADING, TRACKING, true),
    ];
    // The second sentence has the closest approaches, of protocol version 1.
    add_sentences(&mut sensor, 1.0, &[&build_ttd(&structures), "RATTD,01,01,,CUwwowt,0"]).unwrap();
    assert_eq!(list_positions(&mut sensor, 1.0), [(1023, [3704, 0])]);
    assert_state(&mut sensor, [3704.0, 0.0], [0.0, -10.0 * KNOT_MPS]);
    // A velocity through the water is replaced with the one that the positions show.
    let lost = build_structure(1023, RADAR_HEADING, 2, false);
    for seconds in [2.0, 3.0] {
        add_sentences(&mut sensor, seconds, &[&build_ttd(&[lost.clone(), structures[3].clone()])])
            .unwrap();
    }
    assert_eq!(assert_state(&mut sensor, [3704.0, 0.0], [0.0; 2]).number, 4);
    assert_eq!(count_tracks(&mut sensor, 3.0), Some(1));
    assert!(add_sentences(&mut sensor, 3.0, &[&build_ttd(&[lost[..14].into()])]).is_err());
}

#[test]
fn ttd_has_the_layout_of_the_test_vector_of_swift_nmea() {
    let expected = PackedTarget::Tracked {
        number: 123,
        range_m: 163.0 * 1852.0,
        bearing_deg: 123.4,
        motion: Some([15.5 * KNOT_MPS, 135.7]),
        is_motion_relative: true,
    };
    let sentence = parse_sentence(b"!RATTD,01,01,,1sCB2KE=wwSvdR00,0");
    assert_eq!(sentence, Ok(Sentence::PackedTargets(vec![expected])));
}

#[test]
fn a_radar_that_sends_several_sentences_is_read_in_the_best() {
    let ttd = build_ttd(&[build_structure(7, RADAR_HEADING, TRACKING, false)]);
    let sentences = [build_target(7, 1.0, 90.0), ttd, build_tll(7, [0.0, 0.0], 'T')];
    let mut sensor = create_fixed_sensor();
    for (first_index, expected_east_m) in [(0, 1000), (1, 3704), (2, 0)] {
        let start_s = 50 * first_index;
        for seconds in (start_s..start_s + 50).step_by(2) {
            let bodies = Vec::from_iter(sentences[first_index..].iter().map(String::as_str));
            add_sentences(&mut sensor, seconds as f64, &bodies).unwrap();
            list_tracks(&mut sensor, seconds as f64);
        }
        let positions = list_positions(&mut sensor, start_s as f64 + 49.0);
        assert_eq!(Vec::from_iter(positions.iter().map(|p| p.1)), [[expected_east_m, 0]]);
    }
}

#[test]
fn a_tll_position_from_before_the_first_fix_counts_for_the_velocity() {
    let mut sensor = create_sensor(serde_json::json!({}));
    let position = build_tll(7, [0.0, 2000.0], 'T');
    add_sentences(&mut sensor, 0.0, &[&position]).unwrap_err();
    add_sentences(&mut sensor, 2.0, &[FIX, &position]).unwrap();
    add_sentences(&mut sensor, 4.0, &[&position]).unwrap();
    assert_eq!(count_tracks(&mut sensor, 4.0), Some(1));
}

#[test]
fn a_tll_target_outlasts_a_reacquisition_only_at_its_position() {
    for (east_m, expected_count) in [(1000.0, 1), (3000.0, 0)] {
        let mut sensor = create_fixed_sensor();
        for seconds in (0..30).step_by(2).map(f64::from) {
            let (east_m, status) = if seconds < 10.0 { (1000.0, 'T') } else { (east_m, 'Q') };
            add_sentences(&mut sensor, seconds, &[&build_tll(7, [east_m, 0.0], status)]).unwrap();
            sensor.take_output(get_time(seconds));
        }
        assert_eq!(count_tracks(&mut sensor, 28.0), Some(expected_count));
    }
}
