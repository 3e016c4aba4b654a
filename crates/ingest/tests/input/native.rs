//! The native feed.

use proptest::{collection::vec, prelude::*, test_runner::RngSeed};
use trackmesh_formats::native_feed::{FeedError, encode_track_list};
use trackmesh_ingest::native::ListReceiver;
use trackmesh_types::*;

fn build_list(time_s: i64, track_count: u16) -> TrackList {
    let time = UnixTime(time_s * 1_000_000);
    let build_track = |number: u16| LocalTrack {
        number,
        generation: 0,
        time: UnixTime(time.0 - i64::from(number)),
        domain: if number.is_multiple_of(2) { Domain::Air } else { Domain::Surface },
        position: GeoPoint { lat_deg: -63.25, lon_deg: 179.5 },
        velocity_mps: [-12.5, f64::from(number)],
        altitude_m: number.is_multiple_of(4).then_some(900.0),
        position_covariance: Covariance { xx: 225.0, xy: -40.0, yy: 100.0 },
        velocity_sigma_mps: 1.0,
        altitude_sigma_m: 60.0,
    };
    let sensor_position = GeoPoint { lat_deg: -63.0, lon_deg: -180.0 };
    let tracks = (0..track_count).map(build_track).collect();
    TrackList {
        time,
        unobserved_numbers: Vec::new(),
        sensor_position,
        sensor_range_m: 12_000.0,
        profile: SensorProfile {
            domains: DomainSet { surface: false, air: true },
            scan_period_s: 4.0,
            latency_s: 0.5,
            measures_altitude: false,
            has_barometric_altitude: true,
        },
        tracks,
    }
}

fn assemble_lists(receiver: &mut ListReceiver, datagrams: &[Vec<u8>]) -> Vec<TrackList> {
    datagrams
        .iter()
        .filter_map(|datagram| receiver.add_datagram(UnixTime(0), None, datagram).unwrap())
        .collect()
}

#[test]
fn reordered_and_duplicated_parts_give_the_list() {
    for track_count in [0, 1, 29, 30, 500] {
        let list = build_list(1_800_000_000, track_count);
        let mut datagrams = encode_track_list(&list, 1400);
        assert!(datagrams.iter().all(|datagram| datagram.len() <= 1400));
        datagrams.reverse();
        if datagrams.len() > 1 {
            datagrams.insert(0, datagrams[0].clone());
        }
        assert_eq!(assemble_lists(&mut ListReceiver::default(), &datagrams), [list]);
    }
}

#[test]
fn a_list_with_a_missing_part_is_discarded_and_counted() {
    let next_list = build_list(2, 100);
    let mut datagrams = encode_track_list(&build_list(1, 100), 1400).split_off(1);
    datagrams.extend(encode_track_list(&next_list, 1400));
    let mut receiver = ListReceiver::default();
    assert_eq!(assemble_lists(&mut receiver, &datagrams), [next_list]);
    assert_eq!(receiver.get_incomplete_list_count(), 1);
}

#[test]
fn errors_name_the_track_and_the_field() {
    let decode = |list: &TrackList| {
        ListReceiver::default().add_datagram(UnixTime(0), None, &encode_track_list(list, 1400)[0])
    };
    let mut list = build_list(1, 3);
    list.tracks[2].number = 1;
    assert_eq!(decode(&list), Err(FeedError::DuplicateNumber(1)));
    list.tracks[1].position_covariance.xy = 1e4;
    assert_eq!(decode(&list), Err(FeedError::Track { number: 1, field: "covariance" }));
}

/// Returns the list that `receiver` makes of `list` in version 1, which has no profile.
fn receive_version_1(receiver: &mut ListReceiver, list: &TrackList) -> TrackList {
    let mut datagram = encode_track_list(list, 4000).remove(0);
    datagram[3] = 1;
    datagram.drain(28..37);
    receiver.add_datagram(list.time, None, &datagram).unwrap().unwrap()
}

#[test]
fn the_profile_of_a_version_1_feed_is_observed() {
    for (scan_period_s, latency_s) in [(1, 0), (1, 2), (10, 0), (4, 3)] {
        let mut receiver = ListReceiver::default();
        let mut profile = SensorProfile::default();
        for time_s in 100..160 {
            let mut list = build_list(time_s, 1);
            let observation_s = (time_s - latency_s) / scan_period_s * scan_period_s;
            list.tracks[0].time = UnixTime(observation_s * 1_000_000);
            let received = receive_version_1(&mut receiver, &list);
            assert_eq!(received.tracks, list.tracks);
            profile = received.profile;
            assert!((time_s - observation_s) as f64 <= profile.compute_coasting_age_s());
        }
        assert_eq!(profile.scan_period_s, scan_period_s as f64);
        assert!((profile.latency_s - latency_s as f64).abs() <= 1.0, "{profile:?}");
        assert_eq!(profile.domains, DomainSet { surface: false, air: true });
    }
}

#[test]
fn lost_lists_of_a_version_1_feed_make_no_coasting_track_fresh() {
    // The last observation of track 0 precedes the lost lists, or is first stated in one of them.
    for last_observation_s in [119, 122] {
        let mut receiver = ListReceiver::default();
        for time_s in (100..120).chain(128..130).chain(138..170) {
            let mut list = build_list(time_s, 50);
            list.tracks[0].time = UnixTime(time_s.min(last_observation_s) * 1_000_000);
            let limit_s = receive_version_1(&mut receiver, &list).profile.compute_coasting_age_s();
            assert!(limit_s < 1.51, "{limit_s} s at {time_s} s, last seen at {last_observation_s}");
        }
    }
}

/// The list equals the first one of a sensor that scans every 10 s.
#[test]
#[should_panic(expected = "the coasting track is fresh")]
fn the_first_version_1_list_makes_no_coasting_track_fresh() {
    let mut list = build_list(100, 2);
    list.tracks[0].time = list.time.add_seconds(-10.0);
    let profile = receive_version_1(&mut ListReceiver::default(), &list).profile;
    assert!(profile.compute_coasting_age_s() < 10.0, "the coasting track is fresh");
}

#[test]
fn a_latency_that_begins_after_lost_lists_is_observed() {
    let mut receiver = ListReceiver::default();
    for time_s in (100..120).chain(128..170) {
        let (mut list, latency_s) = (build_list(time_s, 1), if time_s < 120 { 0 } else { 3 });
        list.tracks[0].time = UnixTime((time_s - latency_s) * 1_000_000);
        let profile = receive_version_1(&mut receiver, &list).profile;
        assert!(profile.latency_s == latency_s as f64 || (128..131).contains(&time_s));
    }
}

#[test]
fn configured_values_replace_the_profile_and_the_clock() {
    let config =
        serde_json::json!({"domains": ["surface"], "scan_period_s": 2.5, "clock": "arrival"});
    let mut receiver = ListReceiver::new(serde_json::from_value(config).unwrap());
    let list =
        assemble_lists(&mut receiver, &encode_track_list(&build_list(50, 2), 1400)).remove(0);
    assert_eq!((list.profile.scan_period_s, list.profile.latency_s), (2.5, 0.5));
    assert_eq!(list.profile.domains, DomainSet { surface: true, air: false });
    assert_eq!((list.time, list.tracks[1].time), (UnixTime(0), UnixTime(-1)));
}

#[test]
fn a_number_that_jumps_by_kilometres_is_absent_from_one_list() {
    let mut receiver = ListReceiver::default();
    let counts = [(1, 0.0), (2, 0.001), (3, 0.07), (4, 0.07)].map(|(time_s, offset_deg)| {
        let mut list = build_list(time_s, 1);
        list.tracks[0].position.lat_deg += offset_deg;
        receive_version_1(&mut receiver, &list).tracks.len()
    });
    assert_eq!(counts, [1, 1, 0, 1]);
}

#[test]
fn only_a_slant_plot_of_unchanged_range_may_change_sides() {
    let cases = [(None, -0.04, 1), (None, -0.1, 0), (Some(4000.0), -0.04, 0)];
    for (altitude_m, next_offset_deg, expected_count) in cases {
        let mut receiver = ListReceiver::default();
        let counts = [(1, 0.04), (2, next_offset_deg)].map(|(time_s, offset_deg)| {
            let mut list = build_list(time_s, 1);
            (list.tracks[0].position, list.tracks[0].altitude_m) =
                (list.sensor_position, altitude_m);
            list.tracks[0].position.lat_deg += offset_deg;
            receive_version_1(&mut receiver, &list).tracks.len()
        });
        assert_eq!(counts, [1, expected_count], "{altitude_m:?}, {next_offset_deg}");
    }
}

#[test]
fn a_second_sensor_and_undecodable_data_are_faults() {
    let (mut receiver, mut list) = (ListReceiver::default(), build_list(1, 1));
    receiver.add_datagram(list.time, None, b"$RATTM").unwrap_err();
    assert_eq!(receiver.find_fault(list.time), Some(FeedFault::UndecodableData));
    receive_version_1(&mut receiver, &list);
    assert_eq!(receiver.find_fault(list.time), None);
    list.sensor_position.lat_deg += 0.1;
    let result = receiver.add_datagram(list.time, None, &encode_track_list(&list, 1400)[0]);
    assert_eq!(result, Err(FeedError::SecondSensor));
    assert_eq!(receiver.find_fault(list.time), Some(FeedFault::AmbiguousSender));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn mutated_datagrams_give_an_error_or_valid_tracks(
        mutations in vec(any::<(usize, u8)>(), 0..8),
        suffix in vec(any::<u8>(), 0..100),
        length in 0..600usize,
    ) {
        let mut datagram = encode_track_list(&build_list(1, 5), 1400).remove(0);
        for (index, byte) in mutations {
            let index = index % datagram.len();
            datagram[index] = byte;
        }
        let resized = [&datagram[..length.min(datagram.len())], &suffix].concat();
        let mut receiver = ListReceiver::default();
        for bytes in [datagram, resized, suffix] {
            if let Ok(Some(list)) = receiver.add_datagram(UnixTime(0), None, &bytes) {
                prop_assert!(list.tracks.iter().all(|track| track.position.is_valid()));
            }
        }
    }
}
