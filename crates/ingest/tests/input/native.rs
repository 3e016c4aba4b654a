//! The native feed.

use proptest::{collection::vec, prelude::*, test_runner::RngSeed};
use trackmesh_formats::native_feed::{FeedError, encode_track_list};
use trackmesh_ingest::{
    clock::TimeBase,
    native::{ListInput, ListReceiver},
};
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
            has_unit_track: false,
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
    assert_observed_profile(|scan_period_s, latency_s| 4 * scan_period_s + latency_s);
}

#[test]
#[should_panic(expected = "the track is coasting")]
fn no_track_coasts_in_the_first_scans_of_a_version_1_feed() {
    assert_observed_profile(|_, _| 0);
}

/// `get_warmup_s` maps the scan period and the latency to the time in which a track may be coasting.
fn assert_observed_profile(get_warmup_s: fn(i64, i64) -> i64) {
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
            assert!(
                time_s < 100 + get_warmup_s(scan_period_s, latency_s)
                    || (time_s - observation_s) as f64 <= profile.compute_coasting_age_s(),
                "the track is coasting at time_s={time_s}, scan_period_s={scan_period_s}"
            );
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

/// The list equals the first one of a sensor that scans every 10 s, whose track is then stale too.
#[test]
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
    let now = Now { monotonic: Instant(0), wall: UnixTime(0) };
    let list = ListInput::new(TimeBase::Arrival).add_list(now, list).unwrap();
    assert_eq!((list.time, list.tracks[1].time), (UnixTime(0), UnixTime(-1)));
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

fn read_clocks(time_s: f64, wall_error_s: f64) -> Now {
    Now {
        monotonic: Instant((time_s * 1e6) as u64),
        wall: UnixTime(0).add_seconds(time_s + wall_error_s),
    }
}

/// Returns the generation of track 0 after a list at 1 s and one at `time_s`, which `edit` changes.
fn find_generation(time_s: i64, wall_error_s: i64, edit: impl Fn(&mut LocalTrack, bool)) -> u16 {
    let mut input = ListInput::default();
    let [_, generation] = [(1, 0), (time_s, wall_error_s)].map(|(time_s, error_s)| {
        let mut list = build_list(time_s + error_s, 1);
        (list.tracks[0].position, list.tracks[0].velocity_mps) = (list.sensor_position, [0.0; 2]);
        edit(&mut list.tracks[0], time_s > 1);
        // The first list after a step of the wall clock can be from before it.
        let results = [0.0, 0.1].map(|delay_s| {
            input.add_list(read_clocks(time_s as f64 + delay_s, error_s as f64), list.clone())
        });
        results.into_iter().flatten().next().unwrap().tracks[0].generation
    });
    generation
}

#[test]
fn a_jump_names_a_new_source_and_a_smaller_one_does_after_a_lost_list() {
    for (time_s, offset_deg, expected) in
        [(2, 0.01, 0), (2, 0.07, 1), (3, 0.001, 0), (3, 0.01, 1), (1000, 0.02, 0), (1000, 0.03, 1)]
    {
        let generation = find_generation(time_s, 0, |track, is_second| {
            track.position.lat_deg += offset_deg * f64::from(is_second)
        });
        assert_eq!(generation, expected, "{offset_deg} degrees at {time_s} s");
    }
}

#[test]
fn another_domain_after_lost_lists_names_a_new_source() {
    for (time_s, domain, expected) in
        [(2, Domain::Surface, 0), (9, Domain::Surface, 1), (9, Domain::Unknown, 0)]
    {
        assert_eq!(
            find_generation(time_s, 0, |track, is_second| track.domain =
                if is_second { domain } else { Domain::Air }),
            expected
        );
    }
}

#[test]
fn a_clock_step_during_lost_lists_ends_no_source() {
    assert_eq!(find_generation(11, 3600, |track, _| track.velocity_mps = [5.0, 0.0]), 0);
}

#[test]
fn only_a_slant_plot_of_unchanged_range_may_change_sides() {
    for (altitude_m, next_offset_deg, expected) in
        [(None, -0.04, 0), (None, -0.1, 1), (Some(4000.0), -0.04, 1)]
    {
        let generation = find_generation(2, 0, |track, is_second| {
            track.altitude_m = altitude_m;
            track.position.lat_deg += if is_second { next_offset_deg } else { 0.04 };
        });
        assert_eq!(generation, expected, "{altitude_m:?}, {next_offset_deg}");
    }
}

#[test]
fn a_missing_number_has_ended_unless_its_list_is_a_reordered_one() {
    let mut input = ListInput::default();
    let generations = [(1.0, 1, 2), (2.5, 2, 1), (3.0, 3, 2), (3.1, 2, 0), (4.0, 4, 2)].map(
        |(arrival_s, time_s, track_count)| {
            let list =
                input.add_list(read_clocks(arrival_s, 0.0), build_list(time_s, track_count))?;
            Some(Vec::from_iter(list.tracks.iter().map(|track| track.generation)))
        },
    );
    assert_eq!(
        generations,
        [Some(vec![0, 0]), Some(vec![0]), Some(vec![0, 1]), None, Some(vec![0, 1])]
    );
}

/// Each list is its arrival time, the error of the wall clock then, and its time stamp.
fn list_ages_s(lists: &[[f64; 3]]) -> Vec<Option<f64>> {
    let mut input = ListInput::default();
    let measure_age_s = |&[time_s, error_s, stamp_s]: &[f64; 3]| {
        let (now, time) = (read_clocks(time_s, error_s), UnixTime(0).add_seconds(stamp_s));
        Some(
            now.wall
                .seconds_since(input.add_list(now, TrackList { time, ..build_list(0, 0) })?.time),
        )
    };
    lists.iter().map(measure_age_s).collect()
}

#[test]
fn a_sensor_whose_clock_is_ahead_is_accepted_from_its_second_list() {
    assert_eq!(list_ages_s(&[[1.0, 0.0, 61.0], [2.0, 0.0, 62.0]]), [None, Some(0.0)]);
}

#[test]
fn equally_old_lists_after_two_pauses_are_no_steady_error() {
    assert_eq!(list_ages_s(&[[2.5, 0.0, 1.0], [9.5, 0.0, 8.0]]), [Some(1.5); 2]);
}

#[test]
fn a_clock_step_during_a_pause_makes_no_old_list_look_new() {
    let lists = [[1.0, 2.5, 3.5], [4.9, 0.0, 4.5], [5.0, 0.0, 5.0]];
    assert_eq!(list_ages_s(&lists), [Some(0.0), None, Some(0.0)]);
}

#[test]
fn a_queued_list_is_not_new_after_a_suspension_of_both_clocks() {
    assert_eq!(list_ages_s(&[[1.0, 0.0, 1.0], [4.1, -2.15, 2.0]]), [Some(0.0), None]);
}

#[test]
fn a_step_of_the_heading_ends_no_source() {
    let mut input = ListInput::default();
    for (time_s, sign) in [(1, 1.0), (2, -1.0)] {
        let mut list = build_list(time_s, 3);
        for track in &mut list.tracks {
            let range_deg = if track.number == 2 { 0.15 + 0.05 * sign } else { 0.1 };
            track.position = GeoPoint { lat_deg: -63.0 + sign * range_deg, lon_deg: -180.0 };
        }
        let list = input.add_list(read_clocks(time_s as f64, 0.0), list).unwrap();
        assert_eq!(
            Vec::from_iter(list.tracks.iter().map(|track| track.generation)),
            [0, 0, time_s as u16 - 1]
        );
    }
}
