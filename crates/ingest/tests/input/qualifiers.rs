//! The flags that qualify a value, the state of a track number, and partly malformed input.

use serde_json::json;
use trackmesh_formats::transponder::TransponderFormat;
use trackmesh_ingest::{TrackFeed, clock::TimeBase, decoders::MonosensorDecoder};
use trackmesh_types::Domain;

use crate::{monosensor::*, support::*, target_sentences::*};

/// The changes of `build_cat048` for a motionless target with only a primary plot.
const PRIMARY_ONLY: Items<'_> = &[(3, &[0x20]), (5, &[]), (6, &[]), (13, &[0; 4])];
const MOTIONLESS: Items<'_> = &[(13, &[0; 4])];

fn list_ranges_hm(sensor: &mut Sensor, seconds: f64) -> Vec<i64> {
    list_positions(sensor, seconds).iter().map(|(_, [east_m, _])| (east_m + 50) / 100).collect()
}

#[test]
fn the_altitude_of_a_track_does_not_pass_to_the_next_one_with_its_number() {
    for reset in [build_cat034(1, SITE, 0x20), build_cat034(1, SITE, 0)] {
        let mut sensor = create_located_radar();
        add_blocks(&mut sensor, 0.0, &[build_cat048(MOTIONLESS)]).unwrap();
        let ship = build_cat048(&[PRIMARY_ONLY, &[(4, &[6, 0, 0x40, 0])]].concat());
        add_blocks(&mut sensor, 2.0, &[reset, ship]).unwrap();
        assert_eq!(list_ranges_hm(&mut sensor, 4.0), [111]);
    }
}

#[test]
fn a_track_that_loses_its_altitude_continues_as_a_slant_plot_until_that_returns() {
    let mut sensor = create_located_radar();
    for seconds in (0..110).step_by(2).map(f64::from) {
        let changes = if (4.0..100.0).contains(&seconds) { PRIMARY_ONLY } else { MOTIONLESS };
        add_blocks(&mut sensor, seconds, &[build_cat048(changes)]).unwrap();
        sensor.feed.flush_input(get_time(seconds)).unwrap();
        assert_eq!(list_generations(&mut sensor, seconds), [(7, 0)], "at {seconds} s");
        let has_altitude = list_tracks(&mut sensor, seconds)[0].altitude_m.is_some();
        let expected =
            if (10.0..100.0).contains(&seconds) { (false, vec![222]) } else { (true, vec![200]) };
        assert_eq!(
            (has_altitude, list_ranges_hm(&mut sensor, seconds)),
            expected,
            "at {seconds} s"
        );
    }
}

#[test]
fn a_second_reset_counts_although_no_status_has_cleared_the_first() {
    let mut sensor = create_cat048_sensor(json!({"position": [SITE.lat_deg, SITE.lon_deg]}));
    for seconds in (0..=30).step_by(2) {
        let reset = if seconds % 20 == 2 { build_cat034(1, SITE, 0x20) } else { Vec::new() };
        add_blocks(&mut sensor, seconds.into(), &[reset, build_cat048(MOTIONLESS)]).unwrap();
    }
    assert_eq!(list_generations(&mut sensor, 30.0), [(7, 2)]);
}

#[test]
fn cat048_flags_select_the_range_the_plane_and_the_altitude() {
    let saturated: Items<'_> = &[(3, &[0xa1, 0x40]), (4, &[0xff, 0xff, 0x40, 0])];
    let cartesian: Items<'_> = &[(4, &[]), (12, &[6, 0, 0, 0])];
    let cases: [(Items<'_>, Items<'_>, &[i64]); 6] = [
        // 280 NM, behind an RPC item and before one of a later edition.
        (saturated, &[(28, &[8, 0x1c, 0x80, 9, 0x01, 0x18, 0, 0])], &[5176]),
        (saturated, &[], &[]),
        (cartesian, &[(14, &[1, 0])], &[200]),
        (cartesian, &[(14, &[1, 0x10])], &[222]),
        (&[], &[(16, &[12 << 1])], &[222]),
        (&[], &[(16, &[13 << 1])], &[200]),
    ];
    for (position, flags, expected) in cases {
        let mut sensor = create_located_radar();
        let _ = add_blocks(&mut sensor, 0.0, &[build_cat048(&[position, flags].concat())]);
        assert_eq!(list_ranges_hm(&mut sensor, 0.0), expected, "{position:?}, {flags:?}");
    }
}

#[test]
fn a_cat010_target_with_only_a_measured_height_is_an_aircraft() {
    let mut sensor = create_cat010_sensor();
    add_blocks(&mut sensor, 0.0, &[build_cat010(&[(18, &[1, 0])])]).unwrap();
    assert_eq!(list_tracks(&mut sensor, 0.0)[0].domain, Domain::Air);
}

#[test]
fn cat021_reads_the_size_code_of_edition_2_1_and_the_independent_position_check() {
    let decode = |changes| decode_cat021(TransponderFormat::Cat021, &build_cat021(changes));
    assert_eq!(decode(&[(37, &[1, 5])]).len(), 1);
    assert_eq!(decode(&[(2, &[1, 3, 0x20])])[0].fix, None);
}

#[test]
fn a_saturated_ais_value_is_no_measurement() {
    let decode_fix = |start: &[(i64, usize)]| {
        let rest = [(0, 1), (4 * 600_000, 28), (63 * 600_000, 27), (900, 12), (0, 40)];
        let mut receiver = Receiver::new(TransponderFormat::Ais, TimeBase::Unknown);
        receiver.add_text(0.0, &build_ais_sentence(&[start, &rest].concat())).0[0].fix.unwrap()
    };
    let altitudes_m = [4093, 4094]
        .map(|code| decode_fix(&[(9, 6), (111_257_001, 32), (code, 12), (200, 10)]).altitude_m);
    assert_eq!(altitudes_m, [Some(4093), None]);
    let speeds = [1021, 1022]
        .map(|code| decode_fix(&[(1, 6), (257_000_001, 32), (0, 12), (code, 10)]).velocity_dm_s);
    assert_eq!(speeds.map(|velocity| velocity.is_some()), [true, false]);
}

fn join_records(blocks: &[&[u8]]) -> Vec<u8> {
    let records = Vec::from_iter(blocks.iter().flat_map(|block| &block[3..]).copied());
    [&[blocks[0][0], 0, 3 + records.len() as u8], &records[..]].concat()
}

#[test]
fn a_malformed_record_costs_only_the_records_whose_bounds_it_hides() {
    let [first, second] = [1, 2].map(|number| build_cat048(&[(11, &[0, number])]));
    let (anonymous, truncated) = (build_cat048(&[(1, &[])]), &second[..second.len() - 2]);
    let cases: [(Vec<u8>, &[u16]); 5] = [
        (join_records(&[&first, &anonymous, &second]), &[1, 2]),
        (join_records(&[&first, truncated]), &[1]),
        ([join_records(&[truncated]), first.clone()].concat(), &[1]),
        ([&first[..], &[0, 0]].concat(), &[1]),
        // The bytes after the first record start no record, so its length may have been misread.
        (join_records(&[&first, &[48, 0, 0, 0xf0, 9, 9]]), &[]),
    ];
    for (datagram, expected) in cases {
        let mut sensor = create_located_radar();
        assert!(sensor.add_asterix_datagram(MIDNIGHT, &datagram).is_err());
        let numbers = Vec::from_iter(list_tracks(&mut sensor, 0.0).iter().map(|it| it.number));
        assert_eq!(numbers, expected, "{datagram:?}");
    }
    let datagram = join_records(&[&build_cat021(&[(11, &[])]), &build_cat021(&[])]);
    assert_eq!(decode_cat021(TransponderFormat::Cat021, &datagram).len(), 1);
}

#[test]
fn ttd_may_mix_protocol_versions_and_an_unknown_one_is_an_error() {
    let [first, second] = [1, 2].map(|number| build_structure(number, 4095, 4, false));
    for (other, expected_count) in [("CUwwowt", 2), ("PUwwowt", 1)] {
        let mut sensor = create_fixed_sensor();
        let sentence = build_ttd(&[first.clone(), other.into(), second.clone()]);
        assert_eq!(add_sentences(&mut sensor, 0.0, &[&sentence]).is_ok(), expected_count == 2);
        assert_eq!(count_tracks(&mut sensor, 0.0), Some(expected_count));
    }
}

#[test]
fn padding_after_a_sentence_does_not_date_the_next_one() {
    for padding in [&b"\r\n\0"[..], b"\0", b"\r\n "] {
        let mut sensor = create_fixed_sensor();
        for seconds in [0.0, 2.0] {
            let bytes = [&build_line(TARGET), padding].concat();
            add_bytes(&mut sensor, seconds, "127.0.0.1:1", &bytes).unwrap();
        }
        assert_eq!(list_tracks(&mut sensor, 2.0)[0].time, get_time(2.0), "{padding:?}");
    }
}

#[test]
fn a_lost_north_marker_makes_no_second_reset_of_a_repeated_flag() {
    let settings = json!({"range_km": 40, "scan_period_s": 8});
    let config = serde_json::from_value(settings).unwrap();
    let decoder = Box::new(MonosensorDecoder::for_cat048(&config));
    let mut sensor = Sensor { feed: TrackFeed::new(config, decoder), descriptions: Vec::new() };
    for seconds in [0.0, 8.0, 16.0, 24.0] {
        let marker = if seconds == 16.0 { Vec::new() } else { build_cat034(1, SITE, 0x20) };
        add_blocks(&mut sensor, seconds, &[marker, build_cat048(MOTIONLESS)]).unwrap();
    }
    assert_eq!(list_generations(&mut sensor, 24.0), [(7, 0)]);
}
