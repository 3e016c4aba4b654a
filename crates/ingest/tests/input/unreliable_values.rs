//! Old, withdrawn, truncated and implausible values, and targets that two senders share.

use serde_json::json;
use trackmesh_formats::transponder::TransponderFormat;
use trackmesh_ingest::{Chunk, clock::TimeBase, sensor::Sensor, transponder::TransponderInput};
use trackmesh_types::{Domain, FeedFault, SelfReport};

use crate::{
    support::*,
    transponders::{AIRCRAFT, POSITION, STATIC_DATA},
};

/// A CAT062 record of a target that moves north.
#[derive(Clone, Copy, Default)]
struct Record {
    sic: u8,
    number: u16,
    position_m: [i32; 2],
    speed_mps: i16,
    squawk: Option<u16>,
    has_callsign: bool,
    age_code: Option<u8>,
    is_secondary_age: bool,
    altitude_ft: Option<i16>,
    pressure_altitude_ft: Option<i16>,
    /// The fourth byte of I062/080, with CST, PSR and SSR in its top bits.
    age_flags: Option<u8>,
}

impl Record {
    fn add_to(self, sensor: &mut Sensor, seconds: u32) {
        let position = self.position_m.map(|metres| (2 * metres).to_be_bytes()[1..].to_vec());
        let items = [
            (1, Some(vec![0, self.sic])),
            (4, Some((seconds * 128).to_be_bytes()[1..].to_vec())),
            (6, Some(position.concat())),
            (7, Some([0, 4 * self.speed_mps].map(i16::to_be_bytes).concat())),
            (9, self.squawk.map(|code| code.to_be_bytes().to_vec())),
            (10, self.has_callsign.then(|| vec![0, 0x04, 0x10, 0x41, 0x04, 0x10, 0x41])),
            (12, Some(self.number.to_be_bytes().to_vec())),
            (13, Some(self.age_flags.map_or(CONFIRMED.to_vec(), |flags| vec![1, 1, 1, flags]))),
            (
                14,
                self.age_code
                    .map(|code| vec![if self.is_secondary_age { 0x20 } else { 0x40 }, code]),
            ),
            (17, self.pressure_altitude_ft.map(|feet| (feet / 25).to_be_bytes().to_vec())),
            (18, self.altitude_ft.map(|feet| (feet / 25 * 4).to_be_bytes().to_vec())),
        ];
        let mut bytes = vec![62, 0, 0, 1, 1, 0];
        for (number, item) in items {
            bytes[3 + (number - 1) / 7] |= u8::from(item.is_some()) << (7 - (number - 1) % 7);
            bytes.extend(item.unwrap_or_default());
        }
        bytes[2] = bytes.len() as u8;
        sensor.add_asterix_datagram(get_time(seconds.into()), &bytes).unwrap();
    }
}

#[test]
fn a_squawk_ends_after_three_scans_without_it() {
    let mut sensor = create_fixed_sensor();
    let counts = [0, 2, 4, 6, 8].map(|seconds| {
        let squawk = (seconds == 0).then_some(0o1234);
        Record { squawk, ..Record::default() }.add_to(&mut sensor, seconds);
        assert_eq!(count_tracks(&mut sensor, seconds.into()), Some(1));
        sensor.list_descriptions(Default::default()).len()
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
            sensor.list_descriptions(Default::default()).is_empty()
        });
        assert_eq!(end_s, expected);
    }
}

#[test]
fn a_target_of_two_senders_has_the_squawk_the_callsign_and_the_altitude_of_either() {
    let mut sensor = create_fixed_sensor();
    let record = Record { speed_mps: 90, ..Record::default() };
    Record { squawk: Some(0o7700), ..record }.add_to(&mut sensor, 0);
    Record { sic: 1, has_callsign: true, altitude_ft: Some(2000), ..record }.add_to(&mut sensor, 0);
    let [track] = list_tracks(&mut sensor, 0.0)[..] else { panic!("expected one track") };
    assert_eq!(track.altitude_m.map(f64::round), Some(610.0));
    let [trackmesh_types::TrackDescription { description, .. }] =
        &sensor.list_descriptions(Default::default())[..]
    else {
        panic!("expected one entry")
    };
    assert_eq!((description.squawk.is_some(), &*description.callsign), (true, "AAAAAAAA"));
}

#[test]
fn targets_that_are_rejected_for_a_missing_own_position_coast() {
    let (mut sensor, target) = (create_sensor(json!({})), build_target(7, 2.0, 90.0));
    add_sentences(&mut sensor, 0.0, &[FIX, &target]).unwrap();
    for seconds in (2..60).step_by(2).map(f64::from) {
        assert!(add_sentences(&mut sensor, seconds, &[&target]).is_err() || seconds < 30.0);
        assert_eq!(count_tracks(&mut sensor, seconds), Some(1));
    }
    assert_eq!(find_fault(&sensor, 58.0), Some(FeedFault::NoOwnPosition));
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

fn check_age_after_restart(coasting_duration_s: f64) {
    let mut sensor = create_fixed_sensor();
    add_record(&mut sensor, coasting_duration_s, COASTING);
    let time = list_tracks(&mut sensor, coasting_duration_s)[0].time;
    assert!(time <= MIDNIGHT, "the track is younger than its last observation");
}

#[test]
fn a_restart_does_not_date_a_coasting_track_without_an_age_a_minute_back() {
    let mut sensor = create_fixed_sensor();
    add_record(&mut sensor, 5.0, COASTING);
    assert!(list_tracks(&mut sensor, 5.0)[0].time >= MIDNIGHT);
}

#[test]
#[should_panic(expected = "the track is younger")]
fn a_restart_does_not_refresh_a_coasting_track_without_an_age() {
    [5.0, 25.0, 63.0].into_iter().for_each(check_age_after_restart);
}

#[test]
#[should_panic(expected = "the track is younger")]
fn a_restart_does_not_refresh_a_track_that_has_coasted_for_minutes() {
    check_age_after_restart(120.0);
}

#[test]
fn an_aircraft_is_not_the_duplicate_of_a_ship() {
    for (speed_mps, expected) in [(8, &[Domain::Surface, Domain::Air][..]), (90, &[Domain::Air])] {
        let mut sensor = create_fixed_sensor();
        let record = Record { speed_mps, ..Record::default() };
        record.add_to(&mut sensor, 0);
        Record { sic: 1, number: 1, altitude_ft: Some(2000), ..record }.add_to(&mut sensor, 0);
        let domains: Vec<_> = list_tracks(&mut sensor, 0.0).iter().map(|t| t.domain).collect();
        assert_eq!(domains, expected);
    }
}

#[test]
fn the_shared_ships_of_a_lane_are_listed_once_in_any_direction() {
    for axis in 0..2 {
        let mut sensor = create_fixed_sensor();
        for (sic, number) in (0..2).flat_map(|sic| (0..200).map(move |number| (sic, number))) {
            let mut position_m = [60 * i32::from(sic); 2];
            position_m[axis] = 150 * (i32::from(number) - 100);
            Record { sic, number, position_m, ..Record::default() }.add_to(&mut sensor, 0);
        }
        assert_eq!(count_tracks(&mut sensor, 0.0), Some(200), "axis {axis}");
    }
}

#[test]
fn one_record_does_not_make_a_ship_an_aircraft() {
    let cases = [
        ([6, 45, 6, 6, 6, 6, 6], 0, "SSSSSSS"),
        ([45, 6, 6, 6, 6, 6, 6], 0, "AAASSSS"),
        ([6, 45, 45, 45, 6, 6, 6], 45, "SSSAAAA"),
        ([6, 45, 45, 45, 6, 6, 6], 0, "SSSAAAS"),
    ];
    for (speeds_mps, true_speed_mps, expected) in cases {
        let mut sensor = create_fixed_sensor();
        let run_scan = |(seconds, speed_mps): (u32, i16)| {
            let position_m = [0, true_speed_mps * seconds.min(3) as i32];
            let record =
                Record { position_m, speed_mps, altitude_ft: Some(0), ..Record::default() };
            record.add_to(&mut sensor, seconds);
            let list = sensor.take_list(get_time(seconds.into())).unwrap();
            assert!(expected.contains('A') || !list.profile.domains.air);
            if list.tracks[0].domain == Domain::Air { 'A' } else { 'S' }
        };
        assert_eq!((0..).zip(speeds_mps).map(run_scan).collect::<String>(), expected);
    }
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
fn a_scan_period_beyond_the_track_timeout_is_observed() {
    let mut sensor = create_fixed_sensor();
    for seconds in 0..60 {
        if seconds % 10 == 0 {
            Record::default().add_to(&mut sensor, seconds);
        }
        let track_count = count_tracks(&mut sensor, seconds.into());
        assert!(seconds < 30 || track_count == Some(1), "no track at {seconds} s");
    }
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
    find_fault(&sensor, 119.0)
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
        sensor.wall_offset_s = step_s.into();
        let target = format!("{},,0000{:02}", build_target(1, 5.0, 0.0), seconds + step_s);
        let bodies = [&*FIX.replace("000000", &format!("0000{seconds:02}")), &target];
        add_sentences(&mut sensor, f64::from(seconds), &bodies).unwrap();
    }
    assert_eq!(find_fault(&sensor, 29.0), None);
}

#[test]
fn a_sentence_that_has_always_been_constant_is_the_position_of_a_fixed_site() {
    let fix = FIX.replace("10.0", "0.0");
    assert_eq!(find_fault_after_fixes(json!({}), &fix, true, |_| 0), None);
    let fault = find_fault_after_fixes(json!({}), &fix, false, |seconds| seconds.min(65));
    assert_eq!(fault, Some(FeedFault::NoOwnPosition));
}

#[test]
fn an_aircraft_whose_altitude_is_lost_stays_an_air_track() {
    for (speed_mps, altitude_count, expected) in
        [(200, 1, Domain::Air), (30, 2, Domain::Air), (6, 1, Domain::Surface)]
    {
        let mut sensor = create_fixed_sensor();
        for seconds in 0..8 {
            let altitude_ft = (seconds < altitude_count).then_some(2000);
            let position_m = [0, i32::from(speed_mps) * seconds as i32];
            Record { position_m, speed_mps, altitude_ft, ..Record::default() }
                .add_to(&mut sensor, seconds);
        }
        assert_eq!(list_tracks(&mut sensor, 7.0)[0].domain, expected, "{speed_mps} m/s");
    }
}

/// Returns the domain of a track without an altitude after each of `speeds_mps`, as A or S. The
/// sensor has another track at `other_altitude_ft`.
fn list_domains_without_altitude(other_altitude_ft: i16, speeds_mps: [i16; 5]) -> String {
    let mut sensor = create_fixed_sensor();
    Record { number: 1, altitude_ft: Some(other_altitude_ft), ..Record::default() }
        .add_to(&mut sensor, 0);
    let run_scan = |(seconds, speed_mps): (u32, i16)| {
        Record { speed_mps, ..Record::default() }.add_to(&mut sensor, seconds);
        if list_tracks(&mut sensor, seconds.into())[0].domain == Domain::Air { 'A' } else { 'S' }
    };
    (0..).zip(speeds_mps).map(run_scan).collect()
}

#[test]
fn a_fast_track_without_an_altitude_is_an_aircraft_if_its_radar_watches_the_air() {
    assert_eq!(list_domains_without_altitude(9000, [200; 5]), "AAAAA");
    assert_eq!(list_domains_without_altitude(9000, [6, 85, 85, 85, 6]), "SSSAA");
    assert_eq!(list_domains_without_altitude(9000, [6, 85, 6, 85, 6]), "SSSSS");
    assert_eq!(list_domains_without_altitude(9000, [85, 6, 6, 6, 6]), "AAASS");
    assert_eq!(list_domains_without_altitude(0, [85; 5]), "SSSSS");
}

#[test]
fn initial_speeds_of_up_to_80_mps_leave_a_ship_a_surface_track() {
    for speeds_mps in [[45, 6, 6, 6, 6], [80, 60, 45, 6, 6], [6, 45, 45, 45, 6]] {
        assert_eq!(list_domains_without_altitude(9000, speeds_mps), "SSSSS");
    }
}

#[test]
fn stated_speeds_confirm_an_aircraft_only_if_its_positions_agree() {
    for (first_seconds, true_speed_mps, expected) in [
        (0, 6, Domain::Surface),
        (4, 6, Domain::Surface),
        (0, 70, Domain::Air),
        (4, 70, Domain::Air),
    ] {
        let (mut sensor, mut north_m) = (create_fixed_sensor(), 0);
        for seconds in (0..=first_seconds + 12).step_by(2) {
            Record { number: 1, altitude_ft: Some(9000), ..Record::default() }
                .add_to(&mut sensor, seconds);
            let is_fast = (first_seconds..first_seconds + 8).contains(&seconds);
            north_m += 2 * if is_fast { true_speed_mps } else { 6 };
            let speed_mps = if is_fast { 85 } else { 6 };
            Record { position_m: [0, north_m], speed_mps, ..Record::default() }
                .add_to(&mut sensor, seconds);
        }
        let domain = list_tracks(&mut sensor, (first_seconds + 12).into())[0].domain;
        assert_eq!(domain, expected, "{true_speed_mps} m/s from {first_seconds} s");
    }
}

#[test]
#[should_panic(expected = "the ship stays an air track")]
fn position_noise_at_scans_of_1_s_does_not_confirm_an_aircraft() {
    for noise_m in [0, 25] {
        let mut sensor = create_fixed_sensor();
        for seconds in 0..=60 {
            Record { number: 1, altitude_ft: Some(9000), ..Record::default() }
                .add_to(&mut sensor, seconds);
            let east_m = if seconds % 2 == 0 { noise_m } else { -noise_m };
            let speed_mps = if seconds < 4 { 85 } else { 6 };
            Record { position_m: [east_m, 6 * seconds as i32], speed_mps, ..Record::default() }
                .add_to(&mut sensor, seconds);
        }
        let is_surface = list_tracks(&mut sensor, 60.0)[0].domain == Domain::Surface;
        assert!(is_surface || noise_m > 0, "the control without noise fails");
        assert!(is_surface, "the ship stays an air track");
    }
}

/// The first record equals that of an aircraft.
#[test]
#[should_panic(expected = "the ship is an air track")]
fn an_initial_speed_over_80_mps_leaves_a_ship_a_surface_track() {
    let domains = list_domains_without_altitude(9000, [85, 6, 6, 6, 6]);
    assert_eq!(domains, "SSSSS", "the ship is an air track");
}

#[test]
#[should_panic(expected = "Some(-100) ft")]
fn a_slow_track_with_a_squawk_and_a_low_pressure_altitude_is_an_aircraft() {
    for (other_altitude_ft, squawk, altitude_ft, expected) in [
        (9000, Some(0o7000), Some(0), Domain::Surface),
        (9000, Some(0o7000), None, Domain::Surface),
        (9000, None, Some(-100), Domain::Surface),
        (0, Some(0o7000), Some(-100), Domain::Surface),
        (9000, Some(0o7000), Some(-100), Domain::Air),
        (9000, Some(0o7000), Some(75), Domain::Air),
    ] {
        let mut sensor = create_fixed_sensor();
        Record { number: 1, altitude_ft: Some(other_altitude_ft), ..Record::default() }
            .add_to(&mut sensor, 0);
        Record { speed_mps: 20, squawk, pressure_altitude_ft: altitude_ft, ..Record::default() }
            .add_to(&mut sensor, 0);
        assert_eq!(list_tracks(&mut sensor, 0.0)[0].domain, expected, "{altitude_ft:?} ft");
    }
}

/// The record equals that of a low helicopter.
#[test]
fn a_ship_with_a_mode_c_altitude_is_a_surface_track() {
    let mut sensor = create_fixed_sensor();
    Record { number: 1, altitude_ft: Some(9000), ..Record::default() }.add_to(&mut sensor, 0);
    let (squawk, pressure_altitude_ft) = (Some(0o1400), Some(-100));
    Record { speed_mps: 6, squawk, pressure_altitude_ft, ..Record::default() }
        .add_to(&mut sensor, 0);
    assert_eq!(
        list_tracks(&mut sensor, 0.0)[0].domain,
        Domain::Surface,
        "the ship is an air track"
    );
}

/// The records equal those of a fast boat.
#[test]
#[should_panic(expected = "the aircraft is a surface track")]
fn a_slow_aircraft_without_an_altitude_is_an_air_track() {
    let domains = list_domains_without_altitude(9000, [30; 5]);
    assert_eq!(domains, "AAAAA", "the aircraft is a surface track");
}

/// Returns the track count after a surface track and an air track have had each of `speeds_mps`.
fn count_tracks_of_pair(range_offset_m: i32, speeds_mps: &[i16]) -> Option<usize> {
    let (mut sensor, mut track_count) = (create_fixed_sensor(), None);
    for (seconds, &speed_mps) in (0..).zip(speeds_mps) {
        let record = Record { position_m: [15_000, 0], speed_mps, ..Record::default() };
        record.add_to(&mut sensor, seconds);
        let position_m = [15_000 + range_offset_m, 0];
        Record { sic: 1, number: 1, position_m, altitude_ft: Some(500), ..record }
            .add_to(&mut sensor, seconds);
        track_count = count_tracks(&mut sensor, seconds.into());
    }
    track_count
}

#[test]
fn a_helicopter_that_one_sender_holds_without_an_altitude_is_listed_once() {
    assert_eq!(count_tracks_of_pair(20, &[45]), Some(1));
    assert_eq!(count_tracks_of_pair(20, &[45, 30, 20, 10, 0]), Some(1));
    assert_eq!(count_tracks_of_pair(200, &[30]), Some(2));
}

#[test]
#[should_panic(expected = "listed twice")]
fn a_helicopter_that_has_always_been_as_slow_as_a_ship_is_listed_once() {
    let track_counts = [8, 30].map(|speed_mps| count_tracks_of_pair(0, &[speed_mps; 5]));
    assert_eq!(track_counts, [Some(1); 2], "the helicopter is listed twice");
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

#[test]
fn an_estimated_or_manual_position_is_a_fix() {
    for (quality, mode, is_valid) in
        [(0, 'N', false), (2, 'D', true), (6, 'E', true), (7, 'M', true), (8, 'S', false)]
    {
        for body in [
            format!("GPGGA,000000,6300.0,N,00430.0,W,{quality},9,1,5,M,41,M,,"),
            format!("GNGNS,000000,6300.0,N,00430.0,W,N{mode},9,1,5,41,,,S"),
            format!("GPGLL,6300.0,N,00430.0,W,000000,A,{mode}"),
        ] {
            let mut sensor = create_sensor(json!({}));
            add_sentences(&mut sensor, 0.0, &[&body]).unwrap();
            assert_eq!(sensor.take_list(MIDNIGHT).is_some(), is_valid, "{body}");
        }
    }
}

/// Each of `datagrams` has its source port.
fn decode_datagrams(format: TransponderFormat, datagrams: &[(u16, &str)]) -> Vec<SelfReport> {
    let mut input = TransponderInput::new(format, TimeBase::Unknown);
    for &(port, text) in datagrams {
        let address = Some(([127, 0, 0, 1], port).into());
        let _ =
            input.add_chunk(MIDNIGHT, Chunk { address, bytes: text.as_bytes(), is_backlog: false });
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
        sensor.list_descriptions(Default::default()).len()
    });
    assert_eq!([counts[0], counts[5]], [1, 0]);
}

/// The input equals that of `a_fast_clock_of_the_node_and_the_radar_refuses_no_fix`.
#[test]
#[should_panic(expected = "the delayed fix is current")]
fn a_fix_that_is_delayed_from_the_start_is_not_current() {
    let fault = find_fault_after_fixes(json!({}), FIX, true, |seconds| seconds - 60);
    assert_eq!(fault, Some(FeedFault::NoOwnPosition), "the delayed fix is current");
}

#[test]
fn a_manual_position_of_a_moving_vessel_is_not_current() {
    let mut sensor = create_sensor(json!({}));
    for seconds in 0..30 {
        let fix = (FIX.replace("000000", &format!("0000{seconds:02}")))
            .replace("6300.000", &format!("6300.{:03}", 3 * seconds.min(10)))
            .replace(",,,A", if seconds < 10 { ",,,A" } else { ",,,M" });
        let _ = add_sentences(&mut sensor, f64::from(seconds), &[&fix, &build_target(1, 5.0, 0.0)]);
    }
    let fault = find_fault(&sensor, 29.0);
    assert_eq!(fault, Some(FeedFault::NoOwnPosition), "the manual position is current");
}

#[test]
fn a_manual_position_without_a_speed_is_current_only_after_fixes_at_rest() {
    for (latitude_step, expected) in [(0, None), (3, Some(FeedFault::NoOwnPosition))] {
        let mut sensor = create_sensor(json!({}));
        for seconds in 0..30 {
            let (latitude, quality) =
                (latitude_step * seconds.min(10), if seconds < 10 { 1 } else { 7 });
            let fix = format!(
                "GPGGA,0000{seconds:02},6300.{latitude:03},N,00430.0,W,{quality},9,1,5,M,41,M,,"
            );
            add_sentences(&mut sensor, f64::from(seconds), &[&fix, "RAHBT,1,A,0"]).unwrap();
        }
        assert_eq!(find_fault(&sensor, 29.0), expected);
    }
}

#[test]
fn a_helicopter_that_follows_a_fast_boat_does_not_hide_it() {
    assert_eq!(count_tracks_of_pair(20, &[14, 14, 10, 5, 5]), Some(2));
    assert_eq!(count_tracks_of_pair(20, &[18, 18, 10, 5, 5]), Some(2), "the boat is missing");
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
#[should_panic(expected = "the track is stale")]
fn a_track_with_primary_plots_stays_fresh_across_a_restart() {
    let record = Record { age_code: Some(0), is_secondary_age: true, ..Record::default() };
    let (mut sensor, mut restarted) = (create_fixed_sensor(), create_fixed_sensor());
    Record { age_flags: Some(0x40), ..record }.add_to(&mut sensor, 0);
    let record = Record { age_code: Some(80), age_flags: Some(0x20), ..record };
    record.add_to(&mut sensor, 20);
    assert_eq!(list_tracks(&mut sensor, 20.0)[0].time, get_time(20.0));
    record.add_to(&mut restarted, 20);
    assert_eq!(list_tracks(&mut restarted, 20.0)[0].time, get_time(20.0), "the track is stale");
}

/// The records have no flags, so they equal the predictions of a tracker that never sets CST.
#[test]
#[should_panic(expected = "the track is stale")]
fn a_track_that_is_not_coasted_stays_fresh_after_its_secondary_age_saturates() {
    let mut sensor = create_fixed_sensor();
    let record = Record { is_secondary_age: true, speed_mps: 100, ..Record::default() };
    for (seconds, age_code) in [(63, 252), (65, 255), (67, 255), (69, 255)] {
        let position_m = [0, 100 * seconds as i32];
        Record { age_code: Some(age_code), position_m, ..record }.add_to(&mut sensor, seconds);
    }
    assert_eq!(list_tracks(&mut sensor, 69.0)[0].time, get_time(69.0), "the track is stale");
}

#[test]
fn the_speed_of_a_manual_position_does_not_outrank_a_measured_speed() {
    let fault = Some(FeedFault::NoOwnPosition);
    for (moving_period_s, expected) in
        [(0..50, fault), (20..50, fault), (0..20, None), (0..0, None)]
    {
        let mut sensor = create_sensor(json!({}));
        for seconds in 0..50 {
            let speed_kn = if moving_period_s.contains(&seconds) { 10 } else { 0 };
            let (fix_speed_kn, mode) = if seconds < 10 { (speed_kn, 'A') } else { (0, 'M') };
            let fix = format!(
                "GPRMC,0000{seconds:02},A,6300.0,N,00430.0,W,{fix_speed_kn},0,160127,,,{mode}"
            );
            let own_ship = format!("RAOSD,0,A,0,B,{speed_kn},B,,,N");
            add_sentences(&mut sensor, f64::from(seconds), &[&fix, &own_ship]).unwrap();
        }
        assert_eq!(find_fault(&sensor, 49.0), expected, "moving in {moving_period_s:?}");
    }
}

#[test]
#[should_panic(expected = "the restart ends a mentioned track")]
fn a_restart_keeps_a_track_that_a_flight_plan_continues() {
    let [restarted_count, expected_count] = [true, false].map(|is_restarted| {
        let mut sensor = create_fixed_sensor();
        if !is_restarted {
            add_record(&mut sensor, 0.0, CONFIRMED);
        }
        add_record(&mut sensor, 2.0, &[1, 1, 1, 1, 0x02]);
        count_tracks(&mut sensor, 2.0)
    });
    assert_eq!(expected_count, Some(1));
    assert_eq!(restarted_count, expected_count, "the restart ends a mentioned track");
}

#[test]
#[should_panic(expected = "the restart ends a mentioned track")]
fn a_restart_keeps_a_track_in_a_gnss_outage() {
    let [restarted_count, expected_count] = [true, false].map(|is_restarted| {
        let (mut sensor, target) = (create_sensor(json!({})), build_target(7, 2.0, 90.0));
        if !is_restarted {
            add_sentences(&mut sensor, 0.0, &[FIX, &target]).unwrap();
        }
        add_sentences(&mut sensor, 6.0, &[&target]).unwrap_err();
        count_tracks(&mut sensor, 6.0)
    });
    assert_eq!(expected_count, Some(1));
    assert_eq!(restarted_count, expected_count, "the restart ends a mentioned track");
}

#[test]
fn a_pause_ends_no_track_that_coasts_without_an_age() {
    let mut sensor = create_fixed_sensor();
    add_record(&mut sensor, 0.0, CONFIRMED);
    sensor.record_pause(30.0);
    add_record(&mut sensor, 30.0, COASTING);
    assert_eq!(list_tracks(&mut sensor, 30.0).pop().map(|track| track.time), Some(MIDNIGHT));
}

#[test]
fn a_manual_position_in_a_current_needs_the_set_and_the_drift() {
    for (current, expected) in [("180,3", None), ("0,0", Some(FeedFault::NoOwnPosition))] {
        let mut sensor = create_sensor(json!({}));
        for seconds in 0..20 {
            let fix = format!("GPRMC,0000{seconds:02},A,6300.0,N,00430.0,W,0,0,160127,,,M");
            let own_ship = format!("RAOSD,0,A,0,W,3,W,{current},N");
            add_sentences(&mut sensor, f64::from(seconds), &[&fix, &own_ship]).unwrap();
        }
        assert_eq!(find_fault(&sensor, 19.0), expected);
    }
}

#[test]
fn a_fix_without_a_speed_does_not_restore_a_manual_position() {
    let mut sensor = create_sensor(json!({}));
    for seconds in 0..40 {
        let (latitude, speed_kn) = (3 * (seconds.max(5) - 5), if seconds < 5 { 0 } else { 10 });
        let (time, position) =
            (format!("0000{seconds:02}"), format!("6300.{latitude:03},N,00430.0,W"));
        let bodies = [
            format!("GPRMC,{time},A,6300.0,N,00430.0,W,0,0,160127,,,M"),
            format!("GNRMC,{time},A,{position},{speed_kn},0,160127,,,A"),
            format!("GNGGA,{time},{position},1,9,1,5,M,41,M,,"),
        ];
        add_sentences(&mut sensor, f64::from(seconds), &bodies.each_ref().map(|b| &**b)).unwrap();
    }
    let position = sensor.take_list(get_time(39.0)).unwrap().sensor_position;
    assert!(
        position.to_ecef().distance_m(SITE.to_ecef()) > 180.0,
        "the position is the manual one"
    );
}

#[test]
fn an_end_that_is_cut_across_datagrams_of_a_backlog_ends_its_track() {
    let mut sensor = create_fixed_sensor();
    add_sentences(&mut sensor, 0.0, &[&build_target(7, 2.0, 90.0)]).unwrap();
    let (line, address) = (build_line("RATTM,7,2,90,T,0,0,T,,,K,,L"), "127.0.0.1:1".parse().ok());
    sensor.add_nmea_backlog(&[(address, line[..12].to_vec()), (address, line[12..].to_vec())]);
    assert_eq!(count_tracks(&mut sensor, 3.0), Some(0));
}

#[test]
fn only_an_update_at_its_prediction_continues_a_track_after_discarded_input() {
    for (range_km, expected_count) in [(3.02, 1), (3.33, 0)] {
        let mut sensor = create_fixed_sensor();
        add_sentences(&mut sensor, 0.0, &[&build_target(7, 3.0, 90.0)]).unwrap();
        sensor.record_discarded_input();
        add_sentences(&mut sensor, 5.5, &[&build_target(7, range_km, 90.0)]).unwrap();
        let sources = list_positions(&mut sensor, 5.5).into_iter();
        assert_eq!(sources.filter(|&(number, _)| number == 7).count(), expected_count);
    }
}

/// Returns the own position in metres north of `SITE` after each second. One receiver has the manual
/// position `SITE`. Another sends only GGA, `measure_north_m(seconds)` north of it.
fn list_own_positions_m(measure_north_m: impl Fn(u32) -> f64) -> Vec<Option<f64>> {
    let mut sensor = create_sensor(json!({}));
    let add_fixes = |seconds: u32| {
        let latitude = 6300.0 + measure_north_m(seconds) / 1857.0;
        let manual = format!("GPRMC,0000{seconds:02},A,6300.0,N,00430.0,W,0,0,160127,,,M");
        let measured = format!("GNGGA,0000{seconds:02},{latitude:.4},N,00430.0,W,1,9,1,5,M,41,M,,");
        add_sentences(&mut sensor, seconds.into(), &[&manual, &measured, "RAHBT,1,A,0"]).unwrap();
        let position = sensor.take_list(get_time(seconds.into()))?.sensor_position;
        let has_position = find_fault(&sensor, seconds.into()).is_none();
        has_position.then(|| position.to_ecef().distance_m(SITE.to_ecef()))
    };
    (0..60).map(add_fixes).collect()
}

#[test]
fn a_fix_without_a_speed_replaces_a_manual_position_after_a_departure() {
    for speed_mps in [2.0, 10.0] {
        let measure_north_m = |seconds: u32| speed_mps * f64::from(seconds.saturating_sub(5));
        for (seconds, north_m) in (0..).zip(list_own_positions_m(measure_north_m)) {
            let error_m = (north_m.unwrap() - measure_north_m(seconds)).abs();
            // `POSITION_TOLERANCE_M`, and the motion in one fix interval and `NAVIGATION_TIMEOUT_S`.
            let limit_m = if seconds < 40 { 51.0 + 6.0 * speed_mps } else { 1.0 };
            assert!(error_m <= limit_m, "the own position is {error_m:.0} m off at {seconds} s");
        }
    }
}

#[test]
fn noisy_fixes_of_a_moored_vessel_do_not_replace_a_manual_position() {
    let noise_m = [0.0, 30.0, 4.0, 45.0, 12.0, 300.0, 200.0, 8.0];
    let positions_m = list_own_positions_m(|seconds| noise_m[seconds as usize % noise_m.len()]);
    assert!(positions_m.iter().all(|north_m| north_m.unwrap() < 1.0), "{positions_m:?}");
}

/// Adds a manual RMC and VTG, and a GGA if `measured_m` is set. Both are north of 63° N.
fn add_manual_fix(sensor: &mut Sensor, seconds: u32, manual_m: f64, measured_m: Option<f64>) {
    let format_position = |north_m: f64| format!("{:.4},N,00430.0,W", 6300.0 + north_m / 1852.0);
    let manual = format!("GPRMC,,A,{},0,0,160127,,,M", format_position(manual_m));
    add_sentences(sensor, seconds.into(), &[&manual, "GPVTG,0.0,T,,M,0.0,N,0.0,K,M"]).unwrap();
    if let Some(north_m) = measured_m {
        let measured = format!("GNGGA,,{},1,08,1.0,0,M,0,M,,", format_position(north_m));
        add_sentences(sensor, seconds.into(), &[&measured]).unwrap();
    }
}

/// Returns a sensor at 50 s, whose vessel has left its manual position and stopped 400 m away.
fn create_departed_sensor() -> Sensor {
    let mut sensor = create_sensor(json!({}));
    for seconds in 0..=50 {
        add_manual_fix(&mut sensor, seconds, 0.0, Some(f64::from(10 * seconds.min(40))));
    }
    sensor
}

#[test]
#[should_panic(expected = "the manual position is 400 m off")]
fn a_replaced_manual_position_returns_only_after_an_operator_changes_it() {
    for (manual_m, expected) in [(0.0, Some(FeedFault::NoOwnPosition)), (400.0, None)] {
        let mut sensor = create_departed_sensor();
        (51..70).for_each(|seconds| add_manual_fix(&mut sensor, seconds, 0.0, None));
        add_manual_fix(&mut sensor, 70, manual_m, None);
        add_sentences(&mut sensor, 70.0, &["RAHBT,1,A,0"]).unwrap();
        let error_m = 400.0 - manual_m;
        assert_eq!(find_fault(&sensor, 70.0), expected, "the manual position is {error_m} m off");
    }
}

#[test]
fn the_speed_of_a_replaced_manual_position_converts_no_relative_vector() {
    let mut sensor = create_sensor(json!({}));
    for seconds in 0..=50 {
        add_manual_fix(&mut sensor, seconds, 0.0, Some(f64::from(10 * seconds)));
    }
    let result = add_sentences(&mut sensor, 50.0, &["RATTM,1,2.0,0,T,20,180,R,,,N,,T"]);
    assert!(result.is_err(), "the manual speed is in use");
    assert!(add_sentences(&mut sensor, 50.0, &["RATTM,1,2.0,0,T,20,180,T,,,N,,T"]).is_ok());
}

#[test]
fn a_manual_speed_converts_relative_vectors_at_rest_at_any_measured_position() {
    let mut moored_sensor = create_sensor(json!({}));
    (0..=50).for_each(|seconds| add_manual_fix(&mut moored_sensor, seconds, 0.0, Some(70.0)));
    for mut sensor in [moored_sensor, create_departed_sensor()] {
        add_sentences(&mut sensor, 50.0, &["RATTM,1,2.0,0,T,20,180,R,,,N,,T"]).unwrap();
        let [_, north_mps] = list_tracks(&mut sensor, 50.0)[0].velocity_mps;
        assert!((north_mps + 20.0 * KNOT_MPS).abs() < 0.01, "{north_mps} m/s");
    }
}

#[test]
fn a_manual_position_replaces_wrong_fixes_that_have_stopped() {
    let mut sensor = create_sensor(json!({}));
    for seconds in 0..=25 {
        let (latitude, mode) = if seconds < 15 { (6301, 'A') } else { (6300, 'M') };
        let fix = format!("GPRMC,,A,{latitude}.0,N,00430.0,W,0,0,160127,,,{mode}");
        add_sentences(&mut sensor, seconds.into(), &[&fix, "RAHBT,1,A,0"]).unwrap();
    }
    assert_eq!(find_fault(&sensor, 25.0), None);
    let position = sensor.take_list(get_time(25.0)).unwrap().sensor_position;
    assert!((position.lat_deg - 63.0).abs() < 1e-5, "{position:?}");
}

#[test]
fn a_rare_fix_from_a_distant_antenna_does_not_interrupt_a_manual_position() {
    let mut sensor = create_sensor(json!({}));
    for seconds in 0..40 {
        add_manual_fix(&mut sensor, seconds, 0.0, (seconds % 10 == 5).then_some(70.0));
        add_sentences(&mut sensor, seconds.into(), &["RAHBT,1,A,0"]).unwrap();
        assert_eq!(find_fault(&sensor, f64::from(seconds) + 0.5), None, "the own position is lost");
    }
}

#[test]
#[should_panic(expected = "the manual position is in use")]
fn a_rare_fix_replaces_a_manual_position_after_a_departure() {
    let mut sensor = create_sensor(json!({}));
    for seconds in 0..100 {
        add_manual_fix(
            &mut sensor,
            seconds,
            0.0,
            (seconds % 10 == 5).then_some(f64::from(3 * seconds)),
        );
    }
    let position = sensor.take_list(get_time(99.0)).unwrap().sensor_position;
    assert!(position.lat_deg > 63.002, "the manual position is in use");
}

/// The input equals that of a running sensor over an empty sea, which must be shown as watching.
#[test]
#[should_panic(expected = "the feed works before its first latency")]
fn a_sensor_within_its_first_latency_is_not_watching() {
    let mut sensor = create_sensor(json!({ "position": [63, -4.5], "latency_s": 8 }));
    add_sentences(&mut sensor, 15.0, &["RAHBT,1,A,0"]).unwrap();
    assert!(find_fault(&sensor, 16.0).is_some(), "the feed works before its first latency");
}
