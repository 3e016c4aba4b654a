//! Each sender of targets on one feed is a sensor of its own.

use serde_json::{Value, json};
use trackmesh_ingest::{MAX_SENSOR_COUNT, SensorError};
use trackmesh_types::{FeedFault, LocalPlane};

use crate::{record::Record, support::*, target_sentences::*};

/// Returns the track numbers and the fault of each sensor.
fn list_sensors(sensor: &mut Sensor, seconds: f64) -> Vec<(Vec<u16>, Option<FeedFault>)> {
    let outputs = sensor.feed.take_outputs(get_time(seconds)).into_iter();
    outputs
        .map(|output| {
            (output.list.unwrap().tracks.iter().map(|t| t.number).collect(), output.fault)
        })
        .collect()
}

/// The two tracks are of one target or of two, which only the root merge can tell.
#[test]
fn every_track_of_two_senders_is_listed_in_its_first_scan() {
    for (offset_m, altitude_ft) in
        [([0, 0], None), ([0, 350], None), ([850, 0], None), ([0, 0], Some(500))]
    {
        let mut sensor = create_fixed_sensor();
        Record { number: 7, ..Record::default() }.add_to(&mut sensor, 0);
        Record { sic: 1, number: 7, position_m: offset_m, altitude_ft, ..Record::default() }
            .add_to(&mut sensor, 0);
        assert_eq!(list_sensors(&mut sensor, 0.0), [(vec![7], None), (vec![7], None)]);
    }
}

#[test]
fn a_tag_block_or_an_address_tells_two_radars_apart() {
    for (pair, expected) in [
        (
            [("127.0.0.1:1", "\\s:RA0001*5B\\"), ("127.0.0.1:1", "\\s:RA0002*58\\")],
            vec![vec![7], vec![7]],
        ),
        ([("127.0.0.1:1", ""), ("127.0.0.2:1", "")], vec![vec![7], vec![7]]),
        ([("127.0.0.1:1", ""), ("127.0.0.1:2", "")], vec![vec![7, 65_535]]),
    ] {
        let mut sensor = create_fixed_sensor();
        for seconds in [0.0, 2.0, 4.0, 6.0, 8.0] {
            for ((address, tag), bearing_deg) in pair.into_iter().zip([90.0, 0.0]) {
                let line =
                    [tag.as_bytes(), &build_line(&build_target(7, 3.0, bearing_deg))].concat();
                add_bytes(&mut sensor, seconds, address, &line).unwrap();
            }
            assert_eq!(
                Vec::from_iter(list_sensors(&mut sensor, seconds + 1.0).into_iter().map(|s| s.0)),
                expected
            );
            let outputs = sensor.feed.take_outputs(get_time(seconds + 1.0)).into_iter();
            let tracks = outputs.flat_map(|output| output.list.unwrap().tracks);
            let positions_m = tracks.map(|t| {
                LocalPlane::new(SITE).project(t.position.to_ecef()).map(|m| m.round() as i64)
            });
            assert_eq!(Vec::from_iter(positions_m), [[3000, 0], [0, 3000]]);
        }
    }
}

#[test]
fn a_sender_that_stops_has_its_own_fault_and_leaves_its_sensor_to_a_new_one() {
    let mut sensor = create_fixed_sensor();
    let add_record = |sensor: &mut Sensor, sic: u8, seconds| {
        Record { sic, number: sic.into(), ..Record::default() }.add_to(sensor, seconds)
    };
    add_record(&mut sensor, 1, 0);
    (0..=20).step_by(2).for_each(|seconds| add_record(&mut sensor, 2, seconds));
    assert_eq!(
        list_sensors(&mut sensor, 20.0),
        [(vec![], Some(FeedFault::OtherSenderOnly)), (vec![2], None)]
    );
    add_record(&mut sensor, 3, 21);
    assert_eq!(list_sensors(&mut sensor, 21.0), [(vec![3], None), (vec![2], None)]);
}

#[test]
fn a_sender_without_a_valid_target_is_no_further_sensor() {
    let mut sensor = create_fixed_sensor();
    add_sentences(&mut sensor, 0.0, &[TARGET]).unwrap();
    for line in [
        &b"$IITTM,1,1,0,T,0,0,T,,,N,,T*00"[..],
        &build_line("IITTM,1,x,,,,,,,,,,T"),
        &build_line("IITTM,1,,,,,,,,,,,L"),
    ] {
        let _ = add_bytes(&mut sensor, 0.0, "127.0.0.2:1", line);
    }
    assert_eq!(list_sensors(&mut sensor, 0.0), [(vec![107], None)]);
}

#[test]
fn a_sender_beyond_the_limit_raises_an_alarm() {
    let mut sensor = create_fixed_sensor();
    for sic in 0..100 {
        let result = sensor.add_asterix_datagram(MIDNIGHT, &build_datagram(sic, 0.0, CONFIRMED));
        assert_eq!(
            result.err(),
            (usize::from(sic) >= MAX_SENSOR_COUNT).then_some(SensorError::Capacity)
        );
    }
    let sensors = list_sensors(&mut sensor, 0.0);
    assert_eq!((sensors.len(), sensors[0].1), (MAX_SENSOR_COUNT, Some(FeedFault::AmbiguousSender)));
}

#[test]
fn each_sensor_states_its_own_description_and_altitude() {
    let mut sensor = create_fixed_sensor();
    Record { squawk: Some(0o7700), ..Record::default() }.add_to(&mut sensor, 0);
    Record { sic: 1, has_callsign: true, altitude_ft: Some(2000), ..Record::default() }
        .add_to(&mut sensor, 0);
    let values = sensor.feed.take_outputs(MIDNIGHT).into_iter().map(|output| {
        let (description, track) =
            (&output.descriptions[0].description, output.list.unwrap().tracks[0]);
        (description.squawk, description.callsign.len(), track.altitude_m.map(f64::round))
    });
    assert_eq!(Vec::from_iter(values), [(Some(0o7700), 0, None), (None, 8, Some(610.0))]);
}

/// With other numbers, the new sender is a standby, or a second sensor beside a failed one.
#[test]
fn a_sender_that_starts_as_another_stops_claims_only_its_own_coverage() {
    let mut sensor = create_fixed_sensor();
    for seconds in (0..60).step_by(2) {
        let (sic, number) = if seconds < 10 { (1, 6) } else { (2, 7) };
        Record { sic, number, ..Record::default() }.add_to(&mut sensor, seconds);
    }
    assert_eq!(
        list_sensors(&mut sensor, 58.0),
        [(vec![], Some(FeedFault::OtherSenderOnly)), (vec![7], None)]
    );
}

#[test]
fn the_sentences_of_one_talker_do_not_supersede_those_of_another() {
    let mut sensor = create_fixed_sensor();
    let position = build_tll(7, [0.0, 5000.0], 'T').replace("RA", "II");
    for seconds in [0.0, 2.0, 4.0] {
        add_sentences(&mut sensor, seconds, &[TARGET, &position]).unwrap();
    }
    assert_eq!(list_sensors(&mut sensor, 4.0), [(vec![107], None), (vec![7], None)]);
}

#[test]
fn a_sea_stabilization_changes_neither_another_radar_nor_a_vector_over_ground() {
    let packed = build_ttd(&[build_structure(7, 4095, 4, false)]);
    for target in [TARGET.replace("RA", "II"), packed] {
        let mut sensor = create_fixed_sensor();
        let bodies = [&build_target(1, 9.0, 0.0), "RAOSD,270,A,270,W,4,W,90,4,N", &target];
        add_sentences(&mut sensor, 0.0, &bodies).unwrap();
        let list = sensor.feed.take_outputs(MIDNIGHT).pop().unwrap().list.unwrap();
        let [east_mps, _] = list.tracks.last().unwrap().velocity_mps;
        assert!(east_mps.abs() < 0.1, "{east_mps} for {target}");
    }
}

#[test]
fn a_cut_or_damaged_tag_block_is_no_sender() {
    let line = [b"\\s:RA0001*5B\\", &build_line(TARGET)[..], b"\r\n"].concat();
    let cut_lines = (1..line.len()).map(|index| line[index..].to_vec());
    let damaged_lines = (0..13).map(|index| [&line[..index], b"7", &line[index + 1..]].concat());
    for other in cut_lines.chain(damaged_lines) {
        for lines in [[&other, &line], [&line, &other]] {
            let mut sensor = create_fixed_sensor();
            for (seconds, line) in [0.0, 0.5].into_iter().zip(lines) {
                let _ = add_bytes(&mut sensor, seconds, "", line);
            }
            let text = String::from_utf8_lossy(&other);
            assert_eq!(list_sensors(&mut sensor, 1.0), [(vec![107], None)], "{text}");
        }
    }
}

/// Returns a sensor that has restarted at 0 s, after it had heard `line` from 127.0.0.2.
pub fn restart_sensor(mut settings: Value, line: &[u8], has_alignment: bool) -> Sensor {
    settings["position"] = json!([SITE.lat_deg, SITE.lon_deg]);
    let [mut first, mut second] = [(); 2].map(|()| create_sensor(settings.clone()));
    add_bytes(&mut first, -10.0, "127.0.0.2:1", line).unwrap();
    second.feed.restore_senders(get_time(0.0), &first.feed.list_sender_keys(), has_alignment);
    second
}

#[test]
fn a_named_sender_keeps_its_sensor_at_a_new_address() {
    for (settings, tag) in [(json!({"sender": "RA"}), ""), (json!({}), "\\s:RA0001*5B\\")] {
        let line = [tag.as_bytes(), &build_line(TARGET)].concat();
        let mut sensor = restart_sensor(settings, &line, true);
        for (seconds, address) in [(1.0, "127.0.0.3:1"), (20.0, "127.0.0.4:1")] {
            add_bytes(&mut sensor, seconds, address, &line).unwrap();
            assert_eq!(list_sensors(&mut sensor, seconds), [(vec![107], None)], "{address}");
        }
        for (seconds, host) in [(20.5, 5), (20.8, 4), (21.0, 5)] {
            add_bytes(&mut sensor, seconds, &format!("127.0.0.{host}:1"), &line).unwrap();
        }
        assert_eq!(list_sensors(&mut sensor, 21.0), [(vec![107], None), (vec![107], None)]);
    }
}

#[test]
fn the_numbers_of_a_sender_are_held_while_it_waits_for_a_sensor() {
    let lines = [1, 2].map(|number| build_line(&build_target(number, number.into(), 0.0)));
    let mut sensor = restart_sensor(json!({}), &lines[0], false);
    for seconds in 0..16 {
        add_bytes(&mut sensor, seconds.into(), "127.0.0.3:1", &lines[seconds as usize % 2])
            .unwrap();
        let list = sensor.take_list(get_time(seconds.into())).unwrap();
        let expected = if seconds == 0 { 1 } else { 2 };
        assert_eq!(list.tracks.len() + list.unobserved_numbers.len(), expected, "at {seconds} s");
    }
    assert_eq!(list_sensors(&mut sensor, 15.0), [(vec![1, 2], None)]);
}

#[test]
fn a_standby_under_another_sic_leaves_no_failed_radar() {
    let mut sensor = create_fixed_sensor();
    for seconds in (0..60).step_by(2).map(f64::from) {
        let datagram = build_datagram(if seconds < 10.0 { 1 } else { 2 }, seconds, CONFIRMED);
        sensor.add_asterix_datagram(get_time(seconds), &datagram).unwrap();
    }
    assert_eq!(find_fault(&mut sensor, 58.0), None, "the first radar has a fault");
    assert_eq!(sensor.feed.count_sensors(), 1);
}

#[test]
fn a_sender_that_continues_the_tracks_of_an_aligned_one_at_a_new_address_keeps_its_sensor() {
    for (has_stopped, expected_count) in [(true, 1), (false, 2)] {
        let line = build_line(&build_target(7, 3.0, 90.0));
        let mut sensor = restart_sensor(json!({}), &line, true);
        for seconds in (0..30).map(f64::from) {
            let is_old = seconds < 10.0 || (!has_stopped && seconds % 2.0 == 1.0);
            let address = if is_old { "127.0.0.2:1" } else { "127.0.0.3:1" };
            add_bytes(&mut sensor, seconds, address, &line).unwrap();
            assert_eq!(list_generations(&mut sensor, seconds), [(7, 0)], "at {seconds} s");
        }
        assert_eq!(list_sensors(&mut sensor, 29.0), vec![(vec![7], None); expected_count]);
    }
}
