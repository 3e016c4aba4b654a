//! Old, withdrawn, truncated and implausible values.

use serde_json::json;
use trackmesh_formats::transponder::TransponderFormat;
use trackmesh_ingest::{Chunk, clock::TimeBase, transponder::TransponderInput};
use trackmesh_types::{FeedFault, SelfReport};

use crate::{
    record::Record,
    support::*,
    transponders::{AIRCRAFT, POSITION, STATIC_DATA},
};

#[test]
fn a_squawk_ends_after_three_scans_without_it() {
    let mut sensor = create_fixed_sensor();
    let counts = [0, 2, 4, 6, 8].map(|seconds| {
        let squawk = (seconds == 0).then_some(0o1234);
        Record { squawk, ..Record::default() }.add_to(&mut sensor, seconds);
        assert_eq!(count_tracks(&mut sensor, seconds.into()), Some(1));
        sensor.descriptions.len()
    });
    assert_eq!(counts, [1, 1, 1, 1, 0]);
}

#[test]
fn a_callsign_ends_after_three_of_its_intervals_unless_it_was_never_repeated_regularly() {
    for (interval_s, last_s, expected) in [(2, 10, Some(18)), (20, 100, Some(162)), (2, 4, None)] {
        let mut sensor = create_fixed_sensor();
        let end_s = (0..300).step_by(2).find(|&seconds| {
            let has_callsign = seconds <= last_s && seconds % interval_s == 0;
            Record { has_callsign, ..Record::default() }.add_to(&mut sensor, seconds);
            assert_eq!(count_tracks(&mut sensor, seconds.into()), Some(1));
            sensor.descriptions.is_empty()
        });
        assert_eq!(end_s, expected);
    }
}

#[test]
fn targets_that_are_rejected_for_a_missing_own_position_coast() {
    let (mut sensor, target) = (create_sensor(json!({})), build_target(7, 2.0, 90.0));
    add_sentences(&mut sensor, 0.0, &[FIX, &target]).unwrap();
    for seconds in (2..60).step_by(2).map(f64::from) {
        assert!(add_sentences(&mut sensor, seconds, &[&target]).is_err() || seconds < 30.0);
        assert_eq!(count_tracks(&mut sensor, seconds), Some(1));
    }
    assert_eq!(find_fault(&mut sensor, 58.0), Some(FeedFault::NoOwnPosition));
    assert_eq!(count_tracks(&mut sensor, 65.0), Some(0));
}

#[test]
fn a_track_whose_records_are_rejected_for_their_time_coasts_until_it_restarts() {
    let mut sensor = create_fixed_sensor();
    add_record(&mut sensor, 0.0, CONFIRMED);
    for (seconds, status, expected) in [(5.0, CONFIRMED, 1), (10.0, CONFIRMED, 1), (12.0, FIRST, 0)]
    {
        let datagram = build_datagram(1, seconds + 600.0, status);
        sensor.add_asterix_datagram(get_time(seconds), &datagram).unwrap_err();
        assert_eq!(count_tracks(&mut sensor, seconds), Some(expected));
    }
}

#[test]
fn a_track_that_coasts_when_it_is_first_heard_is_listed_as_coasting() {
    let mut sensor = create_fixed_sensor();
    add_record(&mut sensor, 0.0, COASTING);
    let list = sensor.take_list(get_time(0.0)).unwrap();
    assert_eq!(list.tracks.len(), 1);
    assert!(list.time.seconds_since(list.tracks[0].time) > list.profile.compute_coasting_age_s());
}

#[test]
fn a_restart_does_not_date_a_coasting_track_without_an_age_a_minute_back() {
    let mut sensor = create_fixed_sensor();
    add_record(&mut sensor, 5.0, COASTING);
    assert!(list_tracks(&mut sensor, 5.0)[0].time >= MIDNIGHT);
}

#[test]
fn a_saturated_age_does_not_refresh_a_track() {
    let mut sensor = create_fixed_sensor();
    for (seconds, age_code) in [(63, 252), (65, 255), (67, 255), (69, 255), (71, 255)] {
        Record { age_code: Some(age_code), ..Record::default() }.add_to(&mut sensor, seconds);
        assert_eq!(list_tracks(&mut sensor, seconds.into())[0].time, MIDNIGHT);
    }
    Record { number: 1, age_code: Some(255), ..Record::default() }.add_to(&mut sensor, 71);
    assert_eq!(list_tracks(&mut sensor, 71.0)[1].time, get_time(71.0 - 63.75));
}

#[test]
fn a_slant_plot_that_changes_sides_above_the_radar_keeps_its_number() {
    let mut sensor =
        create_sensor(json!({"position": [SITE.lat_deg, SITE.lon_deg], "domain": "air"}));
    for (seconds, north_m) in [(0, -5000), (2, 5010)] {
        let record = Record { position_m: [0, north_m], speed_mps: 200, ..Record::default() };
        record.add_to(&mut sensor, seconds);
        assert_eq!(list_positions(&mut sensor, seconds.into()), [(0, [0, north_m.into()])]);
    }
}

#[test]
fn a_saturated_secondary_age_coasts_only_a_track_that_has_had_a_smaller_one() {
    let mut sensor = create_fixed_sensor();
    let record = Record { age_code: Some(255), is_secondary_age: true, ..Record::default() };
    Record { age_code: Some(252), ..record }.add_to(&mut sensor, 63);
    for seconds in [65, 67, 69] {
        record.add_to(&mut sensor, seconds);
        Record { number: 1, ..record }.add_to(&mut sensor, seconds);
        let tracks = list_tracks(&mut sensor, seconds.into());
        assert_eq!([tracks[0].time, tracks[1].time], [MIDNIGHT, get_time(seconds.into())]);
    }
}

/// Each of `datagrams` has its source port.
fn decode_datagrams(format: TransponderFormat, datagrams: &[(u16, &str)]) -> Vec<SelfReport> {
    let mut input = TransponderInput::new(format, TimeBase::Unknown);
    for &(port, text) in datagrams {
        let address = Some(([127, 0, 0, 1], port).into());
        let _ = input.add_chunk(
            MIDNIGHT,
            Chunk { address, bytes: text.as_bytes(), is_backlog: false, max_delay_s: 0.0 },
        );
    }
    input.take_reports()
}

#[test]
fn a_base_station_line_that_is_cut_gives_no_truncated_value() {
    let format = TransponderFormat::BaseStation;
    for line in [AIRCRAFT, "MSG,1,1,1,4CA2D6,1,,,,,SAS1042,,,,,,,,,,,"] {
        let expected = decode_datagrams(format, &[(1, line)]);
        assert_eq!(expected.len(), 1);
        for (start, end) in (0..line.len()).map(|index| line.split_at(index)) {
            let reports = decode_datagrams(format, &[(1, start), (1, &format!("{end}\r\n"))]);
            assert!(reports.is_empty() || reports == expected, "{start}");
        }
    }
}

#[test]
fn an_ais_sentence_may_have_fields_after_its_checksum() {
    let expected = decode_datagrams(TransponderFormat::Ais, &[(1, POSITION)]);
    for suffix in [",1800057600", ",r003669945,1800057600\r\n"] {
        let text = format!("{POSITION}{suffix}");
        assert_eq!(decode_datagrams(TransponderFormat::Ais, &[(1, &text)]), expected);
    }
}

#[test]
fn two_ais_receivers_may_interleave_one_sequence_identifier() {
    let [first, second] = STATIC_DATA;
    let by_port = [(1, first), (2, first), (1, second), (2, second)];
    assert_eq!(decode_datagrams(TransponderFormat::Ais, &by_port).len(), 2);
    let by_tag = by_port.map(|(source, text)| format!("\\s:{source}*00\\{text}\n")).concat();
    assert_eq!(decode_datagrams(TransponderFormat::Ais, &[(1, &by_tag)]).len(), 2);
    assert_eq!(decode_datagrams(TransponderFormat::Ais, &[(1, first), (2, second)]).len(), 1);
}

#[test]
fn a_track_that_has_coasted_for_three_scans_states_no_description() {
    let mut sensor = create_fixed_sensor();
    Record { squawk: Some(0o1234), sic: 1, number: 7, ..Record::default() }.add_to(&mut sensor, 0);
    let counts = [2, 4, 6, 8, 10, 12].map(|seconds| {
        add_record(&mut sensor, seconds.into(), COASTING);
        assert_eq!(count_tracks(&mut sensor, seconds.into()), Some(1));
        sensor.descriptions.len()
    });
    assert_eq!([counts[0], counts[5]], [1, 0]);
}

#[test]
fn an_overdue_secondary_age_does_not_date_a_track_with_primary_plots() {
    for (first_flags, flags, is_secondary_age, expected_s) in [
        (0x40, 0x20, true, 70.0),
        (0x00, 0x20, true, 0.0),
        (0x40, 0x60, true, 0.0),
        (0x40, 0xa0, true, 0.0),
        (0x40, 0x20, false, 0.0),
    ] {
        let mut sensor = create_fixed_sensor();
        for seconds in (0..=70).step_by(2) {
            let age_code = Some((4 * seconds).min(255) as u8);
            let age_flags = Some(if seconds < 6 { first_flags } else { flags });
            Record { age_code, is_secondary_age, age_flags, ..Record::default() }
                .add_to(&mut sensor, seconds);
        }
        assert_eq!(list_tracks(&mut sensor, 70.0)[0].time, get_time(expected_s), "{flags:#x}");
    }
}

#[test]
fn a_pause_ends_no_track_that_coasts_without_an_age() {
    let mut sensor = create_fixed_sensor();
    add_record(&mut sensor, 0.0, CONFIRMED);
    sensor.record_pause(30.0, 30.0);
    add_record(&mut sensor, 30.0, COASTING);
    assert_eq!(list_tracks(&mut sensor, 30.0).pop().map(|track| track.time), Some(MIDNIGHT));
}

#[test]
fn a_track_that_coasts_without_an_age_after_a_restart_has_an_unknown_age() {
    for (record, expected) in [
        (Record { age_flags: Some(0x80), ..Record::default() }, &[0][..]),
        (Record { age_code: Some(255), ..Record::default() }, &[0]),
        (Record { age_flags: Some(0x80), age_code: Some(100), ..Record::default() }, &[]),
    ] {
        let mut sensor = create_fixed_sensor();
        for seconds in [120, 122] {
            record.add_to(&mut sensor, seconds);
            let list = sensor.take_list(get_time(seconds.into())).unwrap();
            assert_eq!((list.tracks.len(), &list.unobserved_numbers[..]), (1, expected));
        }
        Record::default().add_to(&mut sensor, 124);
        assert_eq!(sensor.take_list(get_time(124.0)).unwrap().unobserved_numbers, [0; 0]);
    }
}

#[test]
fn a_restart_holds_a_track_that_a_flight_plan_continues() {
    let mut sensor = create_fixed_sensor();
    add_record(&mut sensor, 2.0, &[1, 1, 1, 1, 0x02]);
    let list = sensor.take_list(get_time(2.0)).unwrap();
    assert_eq!((list.tracks, list.unobserved_numbers), (vec![], vec![7]));
    assert_eq!(sensor.take_list(get_time(9.0)).unwrap().unobserved_numbers, [0; 0]);
}

#[test]
fn a_restart_holds_a_track_whose_target_lacks_the_heading() {
    let mut sensor = create_fixed_sensor();
    add_sentences(&mut sensor, 0.0, &["RATTM,7,1,60,R,1,0,T,,,N,,T"]).unwrap_err();
    assert_eq!(sensor.take_list(MIDNIGHT).unwrap().unobserved_numbers, [7]);
    add_sentences(&mut sensor, 1.0, &["RATTM,7,,,,,,,,,,,L"]).unwrap();
    assert_eq!(sensor.take_list(get_time(1.0)).unwrap().unobserved_numbers, [0; 0]);
}

/// The records are those of primary plots, or the predictions of a tracker without a primary radar.
#[test]
fn only_a_declared_primary_radar_refreshes_a_track_with_an_old_secondary_age() {
    let record = Record { is_secondary_age: true, ..Record::default() };
    for (primary_radar, is_fresh) in
        [(json!(true), true), (json!(false), false), (json!(null), false)]
    {
        for records in [&[(80, Some(0x20))][..], &[(252, None), (255, None)]] {
            let mut sensor =
                create_sensor(json!({"position": [63, 4], "primary_radar": primary_radar}));
            for (seconds, &(code, age_flags)) in (70..).zip(records) {
                Record { age_code: Some(code), age_flags, ..record }.add_to(&mut sensor, seconds);
            }
            assert_eq!(
                list_tracks(&mut sensor, 72.0)[0].time >= get_time(70.0),
                is_fresh,
                "{primary_radar} {records:?}"
            );
        }
    }
}

/// The sensor has just started, or its link has just come up and the sea is empty.
#[test]
fn a_sensor_is_watching_after_its_first_latency_or_its_first_target() {
    for (first_target_s, expected_s) in [(None, 23), (Some(18), 18)] {
        let mut sensor = create_sensor(json!({ "position": [63, -4.5], "latency_s": 8 }));
        let is_watching = |&seconds: &u32| {
            let body = if Some(seconds) == first_target_s { TARGET } else { "RAHBT,1,A,0" };
            add_sentences(&mut sensor, seconds.into(), &[body]).unwrap();
            find_fault(&mut sensor, seconds.into()).is_none()
        };
        assert_eq!((15..30).find(is_watching), Some(expected_s));
    }
}

#[test]
fn a_restart_holds_a_track_in_a_gnss_outage() {
    let mut sensor = create_sensor(json!({}));
    add_sentences(&mut sensor, 6.0, &[&build_target(7, 2.0, 90.0)]).unwrap_err();
    let output = sensor.take_output(get_time(6.0));
    assert_eq!((output.list, output.unlocated_numbers), (None, vec![7]));
}
