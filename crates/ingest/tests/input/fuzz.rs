//! No input panics or gives an invalid track.

use proptest::{prelude::*, test_runner::RngSeed};
use serde_json::json;
use trackmesh_formats::{mavlink::MavlinkScanner, transponder::TransponderFormat};
use trackmesh_ingest::Chunk;
use trackmesh_types::GeoPoint;

use crate::{mavlink, monosensor::*, support::*, target_sentences::*};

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
    fn no_sensor_record_panics_or_gives_an_invalid_position(
        noise in prop::collection::vec(any::<u8>(), 0..200),
        edits in prop::collection::vec(any::<(usize, u8)>(), 0..5),
    ) {
        let mut sensors = [create_cat048_sensor(json!({"clock": "arrival"})), create_cat010_sensor()];
        let mut formats = [TransponderFormat::Cat021, TransponderFormat::LegacyCat021].into_iter().cycle();
        for valid in [build_cat034(1, SITE, 0), build_cat048(&[]), build_cat010(&[]), build_cat021(&[])] {
            let block = [&[valid[0], 0, 3 + noise.len() as u8][..], &noise].concat();
            for datagram in [mutate_bytes(valid, &edits), block] {
                sensors.iter_mut().for_each(|sensor| _ = sensor.add_asterix_datagram(MIDNIGHT, &datagram));
                let reports = formats.by_ref().take(2).flat_map(|format| decode_cat021(format, &datagram));
                for fix in reports.filter_map(|report| report.fix) {
                    prop_assert!(GeoPoint::from(fix.position).is_valid());
                }
            }
        }
        sensors.iter_mut().for_each(assert_valid_list);
    }

    #[test]
    fn no_noise_hides_a_mavlink_frame(
        noise in prop::collection::vec(any::<u8>(), 0..100),
        edits in prop::collection::vec(any::<(usize, u8)>(), 1..5),
    ) {
        let (frame, mut scanner) = (mavlink::decode_hex(mavlink::VERSION_2), MavlinkScanner::default());
        scanner.add_bytes(&[noise, mutate_bytes(frame.clone(), &edits)].concat());
        prop_assert_eq!(scanner.add_bytes(&frame).pop().and_then(|it| it.navigation.position), Some(SITE));
    }

    #[test]
    fn no_tll_or_ttd_panics_or_gives_an_invalid_track(
        edits in prop::collection::vec((any::<usize>(), "[0-w,.é-]|NaN|inf|9{30}"), 0..4),
        intervals_s in prop::array::uniform4(0.0..3.0),
    ) {
        for body in [build_tll(7, [900.0, 0.0], 'T'), build_ttd(&[build_structure(7, 4095, 4, true)])] {
            let (mut sensor, mut seconds) = (create_fixed_sensor(), -6.0);
            let mut parts: Vec<_> = body.chars().map(String::from).collect();
            for (scan, interval_s) in intervals_s.into_iter().enumerate() {
                edits.get(scan).inspect(|(index, text)| parts[index % body.len()] = text.clone());
                seconds += interval_s;
                let _ = add_sentences(&mut sensor, seconds, &[&parts.concat()]);
            }
            assert_valid_list(&mut sensor);
        }
    }

    #[test]
    fn no_line_panics_or_gives_an_invalid_track(
        noise in prop::collection::vec(any::<u8>(), 0..100),
        edits in prop::collection::vec((any::<usize>(), "[0-9eRNS,.é-]|NaN|inf|9{30}"), 0..4),
    ) {
        let mut sensor = create_sensor(json!({}));
        let _ = add_bytes(&mut sensor, 0.0, "", &noise);
        for body in [FIX, "HCHDG,33.0,1.0,E,4.0,W", "RATTM,7,1.0,60.0,R,2.0,18.0,R,,,N,,T,,000001"] {
            let mut parts: Vec<_> = body.chars().map(String::from).collect();
            edits.iter().for_each(|(index, text)| parts[index % body.len()] = text.clone());
            let _ = add_sentences(&mut sensor, 0.0, &[body, &parts.concat()]);
        }
        assert_valid_list(&mut sensor);
    }
}

#[derive(Clone, Debug)]
enum Step {
    Target { sender: u8, number: u16, range_km: f64, status: char, is_backlog: bool },
    Record { sic: u8, status: Vec<u8>, stamp_offset_s: f64 },
    Fix { minutes: f64, mode: char },
    Pause(f64),
    LostInput,
    List,
}

fn create_step() -> impl Strategy<Value = Step> {
    let status = prop::sample::select(vec!['T', 'T', 'T', 'L', 'Q', 'X']);
    let flags = prop::sample::select(vec![CONFIRMED, FIRST, LAST, COASTING]);
    prop_oneof![
        6 => (1..12u8, prop_oneof![0..3u16, 65_533..=65_535u16], 0.0..3.0, status, prop::bool::weighted(0.1))
            .prop_map(|(sender, number, range_km, status, is_backlog)| Step::Target { sender, number, range_km, status, is_backlog }),
        2 => (0..3u8, flags, -9.0..9.0).prop_map(|(sic, status, stamp_offset_s)| Step::Record { sic, status: status.to_vec(), stamp_offset_s }),
        3 => (0.0..0.3, prop::sample::select(vec!['A', 'A', 'M'])).prop_map(|(minutes, mode)| Step::Fix { minutes, mode }),
        1 => prop_oneof![(0.0..700.0).prop_map(Step::Pause), Just(Step::LostInput)],
        2 => Just(Step::List),
    ]
}

fn apply_step(sensor: &mut Sensor, seconds: &mut f64, step: Step) {
    match step {
        Step::Target { sender, number, range_km, status, is_backlog } => {
            let bytes = &build_line(&format!("RATTM,{number},{range_km},90,T,0,0,T,,,K,,{status}"));
            let address = Some(([127, 0, 0, sender], 1).into());
            let _ = sensor.add_chunk(
                get_time(*seconds),
                Chunk { address, bytes, is_backlog, max_delay_s: 0.0 },
            );
        }
        Step::Record { sic, status, stamp_offset_s } => {
            let datagram = build_datagram(sic, *seconds + stamp_offset_s, &status);
            let _ = sensor.add_asterix_datagram(get_time(*seconds), &datagram);
        }
        Step::Fix { minutes, mode } => {
            let fix = format!("GPRMC,,A,{},N,00430.0,W,0,0,160127,,,{mode}", 6300.0 + minutes);
            add_sentences(sensor, *seconds, &[&fix]).unwrap();
        }
        Step::Pause(duration_s) => {
            *seconds += duration_s;
            sensor.record_pause(*seconds, duration_s);
        }
        Step::LostInput => sensor.feed.record_lost_input(get_time(*seconds)),
        Step::List => {
            for list in sensor
                .feed
                .take_outputs(get_time(*seconds))
                .into_iter()
                .filter_map(|output| output.list)
            {
                assert!(list.tracks.is_sorted_by(|a, b| a.number < b.number), "{list:?}");
                assert!(list.unobserved_numbers.is_sorted_by(|a, b| a < b), "{list:?}");
                for track in &list.tracks {
                    assert!(
                        track.position.is_valid() && track.time <= list.time.add_seconds(1.0),
                        "{track:?}"
                    );
                }
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(450), ..ProptestConfig::default() })]

    #[test]
    fn any_sequence_of_input_gives_lists_of_unique_numbers(
        steps in prop::collection::vec((0.0..1.0, create_step()), 0..300),
    ) {
        let (mut sensor, mut seconds) = (create_sensor(json!({})), 0.0);
        for (interval_s, step) in steps {
            seconds += interval_s;
            apply_step(&mut sensor, &mut seconds, step);
        }
    }
}
