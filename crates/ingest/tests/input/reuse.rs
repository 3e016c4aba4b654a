//! When a track number names, or may name, another target.

use trackmesh_ingest::Chunk;
use trackmesh_types::FeedFault;

use crate::{record::Record, support::*};

#[test]
fn a_number_that_is_reused_within_one_cycle_has_a_new_generation() {
    for statuses in [&[LAST, CONFIRMED][..], &[FIRST]] {
        let mut sensor = create_fixed_sensor();
        add_record(&mut sensor, 0.0, FIRST);
        add_record(&mut sensor, 0.0, FIRST);
        assert_eq!(list_generations(&mut sensor, 1.0), [(7, 0)], "a duplicate is not a restart");
        statuses.iter().for_each(|status| add_record(&mut sensor, 1.5, status));
        assert_eq!([2.0, 3.0].map(|s| list_generations(&mut sensor, s)), [[(7, 1)]; 2]);
    }
}

#[test]
fn an_end_that_is_cut_across_datagrams_of_a_backlog_ends_its_track() {
    let mut sensor = create_fixed_sensor();
    add_sentences(&mut sensor, 0.0, &[&build_target(7, 2.0, 90.0)]).unwrap();
    let (line, address) = (build_line("RATTM,7,2,90,T,0,0,T,,,K,,L"), "127.0.0.1:1".parse().ok());
    for bytes in [&line[..12], &line[12..], b"$RATTM,8,2,90,T,0"] {
        sensor
            .add_chunk(get_time(3.0), Chunk { address, bytes, is_backlog: true, max_delay_s: 0.0 })
            .unwrap();
    }
    add_bytes(&mut sensor, 3.0, "127.0.0.1:1", b",0,T,,,K,,T\r\n").unwrap_err();
    assert_eq!(count_tracks(&mut sensor, 3.0), Some(0));
}

/// Beside its prediction, the update is of a manoeuvre or of another target. The root merge decides.
#[test]
fn only_an_update_at_its_prediction_continues_a_track_whose_end_may_be_lost() {
    let interruptions: [fn(&mut Sensor); 3] = [
        |sensor| sensor.feed.record_lost_input(get_time(1.0)),
        |sensor| _ = add_sentences(sensor, 4.0, &["RATTM,7,3,90,T,,,T,,,K,,T"]),
        // The feed has a gap, or its scan has slowed.
        |sensor| _ = sensor.take_list(get_time(7.0)),
    ];
    for (index, interrupt) in interruptions.into_iter().enumerate() {
        for (range_km, generation) in [(3.02, 0), (3.33, 1), (5.0, 1)] {
            let mut sensor = create_fixed_sensor();
            add_sentences(
                &mut sensor,
                0.0,
                &[&build_target(7, 3.0, 90.0), &build_target(8, 3.0, 0.0)],
            )
            .unwrap();
            interrupt(&mut sensor);
            add_sentences(&mut sensor, 10.0, &[&build_target(7, range_km, 90.0)]).unwrap();
            assert_eq!(
                list_generations(&mut sensor, 10.0),
                [(7, generation)],
                "case {index}, {range_km} km"
            );
        }
    }
}

#[test]
fn a_manoeuvre_continues_a_track_that_has_lost_no_input() {
    let mut sensor = create_fixed_sensor();
    for (seconds, range_km) in [(0.0, 3.0), (5.5, 3.33)] {
        add_sentences(&mut sensor, seconds, &[&build_target(7, range_km, 90.0)]).unwrap();
    }
    assert_eq!(list_generations(&mut sensor, 5.5), [(7, 0)]);
}

#[test]
fn a_long_pause_ends_the_description_and_a_source_at_another_altitude() {
    for (east_m, altitude_ft, generation) in [(0, 1000, 0), (0, 5000, 1), (1500, 1000, 1)] {
        let mut sensor = create_fixed_sensor();
        let record = Record { speed_mps: 60, altitude_ft: Some(1000), ..Record::default() };
        Record { squawk: Some(0o1234), ..record }.add_to(&mut sensor, 0);
        assert_eq!(sensor.take_output(get_time(2.0)).descriptions[0].age_s, 2.0);
        sensor.record_pause(30.0, 28.0);
        Record { position_m: [east_m, 1800], altitude_ft: Some(altitude_ft), ..record }
            .add_to(&mut sensor, 30);
        assert_eq!(list_generations(&mut sensor, 30.0), [(0, generation)]);
        assert_eq!(sensor.descriptions, []);
    }
}

/// The target has manoeuvred by 200 m, or it has ended and another one has got its number.
#[test]
fn a_number_that_continues_beside_its_prediction_after_lost_input_is_in_doubt_for_a_minute() {
    for (has_lost_input, range_km, is_in_doubt) in
        [(true, 3.2, true), (true, 3.02, false), (false, 3.2, false)]
    {
        let mut sensor = create_fixed_sensor();
        add_sentences(&mut sensor, 0.0, &[&build_target(7, 3.0, 90.0)]).unwrap();
        if has_lost_input {
            sensor.feed.record_lost_input(get_time(1.0));
        }
        for seconds in (4..70).step_by(2).map(f64::from) {
            add_sentences(&mut sensor, seconds, &[&build_target(7, range_km, 90.0)]).unwrap();
            let expected = (is_in_doubt && seconds <= 64.0).then_some(FeedFault::NumberInDoubt);
            assert_eq!(find_fault(&mut sensor, seconds), expected, "{range_km} km at {seconds} s");
            assert_eq!(list_generations(&mut sensor, seconds), [(7, 0)]);
        }
    }
}
