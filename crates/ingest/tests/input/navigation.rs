//! Own position, heading and motion in a TTM feed.

use serde_json::json;
use trackmesh_types::{FeedFault, LocalPlane};

use crate::support::*;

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
fn a_target_without_recent_navigation_is_rejected() {
    let get_message = |seconds, target| {
        let mut sensor = create_sensor(json!({}));
        add_sentences(&mut sensor, 0.0, &["GPGLL,6300.0,N,00430.0,W,000000,A"]).unwrap();
        let error = add_sentences(&mut sensor, seconds, &[target]).unwrap_err();
        assert_eq!(count_tracks(&mut sensor, seconds), Some(0));
        assert!(find_fault(&mut sensor, seconds).is_some());
        error.to_string()
    };
    assert!(get_message(6.0, TARGET).contains("own position"));
    assert!(get_message(0.0, "RATTM,1,1,60,R,1,0,T,,,N,,T").contains("own heading"));
    assert!(get_message(0.0, "RATTM,1,1,60,T,1,0,R,,,N,,T").contains("own velocity"));
    assert!(get_message(0.0, "RATTM,1,1,60,T,1,0,T,,,N,,T,,010000").contains("3600.0 s"));
}

#[test]
fn position_and_heading_are_those_at_the_time_of_the_observation() {
    let mut sensor = create_sensor(json!({}));
    // Own ship turns through north at 4 degrees a second, and is at `SITE` at 1.5 s.
    for (seconds, longitude) in [(0, "30.03"), (1, "30.01"), (2, "29.99"), (3, "29.90")] {
        let fix = format!("GNGNS,00000{seconds},6300.0,N,004{longitude},W,NA,9,1,5,41,,,S");
        let heading = format!("HEHDT,{},T", (354 + 4 * seconds) % 360);
        add_sentences(&mut sensor, seconds.into(), &[&fix, &heading]).unwrap();
    }
    add_sentences(&mut sensor, 3.0, &["RATTM,1,10,90,R,0,0,T,,,K,,T,,000001.50"]).unwrap();
    // Without a time, the observation is 0.5 s after the last heading of 6 degrees.
    add_sentences(&mut sensor, 3.5, &["RATTM,2,10,82,R,0,0,T,,,K,,T"]).unwrap();
    assert_eq!(list_positions(&mut sensor, 4.0), [(1, [10_000, 0]), (2, [10_122, 0])]);
}

#[test]
fn a_magnetic_heading_takes_the_variation_of_rmc() {
    for heading in ["HCHDG,40.0,,,,", "HCHDG,45.0,5.0,W,,", "HCHDM,40.0,M"] {
        let mut sensor = create_sensor(json!({}));
        let fix = FIX.replace(",,,A", ",10.0,W,A");
        add_sentences(&mut sensor, 0.0, &[&fix, heading, "RATTM,1,9,60,R,0,0,T,,,K,,T"]).unwrap();
        assert_state(&mut sensor, [9000.0, 0.0], [0.0; 2]);
    }
}

#[test]
fn osd_gives_own_motion_and_corrects_sea_stabilized_vectors() {
    let (fix, moving_fix) = ("GPGGA,000000,6300.0,N,00430.0,W,1,9,1,5,M,41,M,,", FIX);
    // Each target is a buoy, and the current sets east at 4 knots.
    let cases = [
        [fix, "RAOSD,0,A,0,P,10,P,,,N", "RATTM,1,1,90,T,10,180,R,,,N,,T"],
        [fix, "RAOSD,0,A,0,B,10,B,90,4,N", "RATTM,1,1,90,T,0,0,T,,,N,,T"],
        [fix, "RAOSD,270,A,270,W,4,W,90,4,N", "RATTM,1,1,90,T,4,270,T,,,N,,T"],
        [moving_fix, "RAOSD,338,A,338.2,W,10.77,W,,,N", "RATTM,1,1,90,T,4,270,T,,,N,,T"],
    ];
    for bodies in cases {
        let mut sensor = create_sensor(json!({}));
        add_sentences(&mut sensor, 0.0, &bodies).unwrap();
        assert_state(&mut sensor, [1852.0, 0.0], [0.0; 2]);
    }
    let mut sensor = create_sensor(json!({}));
    add_sentences(&mut sensor, 0.0, &[fix, "RAOSD,270,A,270,W,4,W,,,N", TARGET]).unwrap_err();
    assert_eq!(find_fault(&mut sensor, 0.0), Some(FeedFault::NoOwnMotion));
}

#[test]
fn of_two_compasses_one_is_used_until_it_is_silent() {
    for (address, body) in [
        ("127.0.0.2:1", "HEHDT,90,T"),
        ("127.0.0.1:1", "GPHDT,90,T"),
        ("127.0.0.1:2", "HEHDT,90,T"),
    ] {
        let mut sensor = create_fixed_sensor();
        let mut run_scan = |seconds: u16, is_first_running| {
            if is_first_running {
                add_sentences(&mut sensor, seconds.into(), &["HEHDT,0,T"]).unwrap();
            }
            add_bytes(&mut sensor, f64::from(seconds) + 0.1, address, &build_line(body)).unwrap();
            let _ = add_sentences(
                &mut sensor,
                f64::from(seconds) + 0.2,
                &["RATTM,1,5,0,R,0,0,T,,,K,,T"],
            );
            list_positions(&mut sensor, f64::from(seconds) + 0.5).into_iter().map(|t| t.1).collect()
        };
        let lists: Vec<Vec<_>> = (0..24).map(|seconds| run_scan(seconds, seconds < 12)).collect();
        assert!(lists[5..12].iter().all(|list| list == &[[0, 5000]]), "{address}: {lists:?}");
        assert_eq!(lists[23], [[5000, 0]]);
    }
}

#[test]
fn two_compasses_that_cannot_be_told_apart_are_a_fault() {
    let mut sensor = create_fixed_sensor();
    for (index, body) in (0..8).zip(["HEHDT,30,T", "HEHDT,40,T"].into_iter().cycle()) {
        add_sentences(&mut sensor, f64::from(index) / 2.0, &[body]).unwrap();
    }
    add_sentences(&mut sensor, 4.0, &["RATTM,1,5,0,R,0,0,T,,,K,,T"]).unwrap_err();
    assert_eq!(find_fault(&mut sensor, 4.0), Some(FeedFault::AmbiguousSender));
}

/// Returns the distance in metres of a target at rest from its first position, in each second. From
/// second 10 on, `wrong_count` successive values of own ship are replaced by `wrong_bodies`.
fn list_target_errors_m(wrong_bodies: &[&str], wrong_count: u32) -> Vec<Option<i64>> {
    let mut sensor = create_sensor(json!({}));
    let bodies = ["GPRMC,,A,6300.0,N,00430.0,W,0,0,160127,,,A", "HEHDT,0,T"];
    let run_second = |seconds: u32| {
        let is_wrong = (10..10 + wrong_count).contains(&seconds);
        add_sentences(&mut sensor, seconds.into(), if is_wrong { wrong_bodies } else { &bodies })
            .unwrap();
        add_sentences(&mut sensor, seconds.into(), &["RATTM,1,5,0,R,0,0,R,,,K,,T"]).ok()?;
        let track =
            *list_tracks(&mut sensor, seconds.into()).iter().max_by_key(|track| track.time)?;
        let [east_m, north_m] = LocalPlane::new(SITE).project(track.position.to_ecef());
        Some((east_m.hypot(north_m - 5000.0) + track.velocity_mps[1].abs()).round() as i64)
    };
    (0..20).map(run_second).collect()
}

#[test]
fn a_few_wrong_values_of_own_ship_move_no_target() {
    for bodies in [
        &["GPRMC,,A,6609.0,N,00430.0,W,0,0,160127,,,A"][..],
        &[
            "GPRMC,,A,6301.0,N,00430.0,W,0,0,160127,,,A",
            "GPGGA,,6301.0,N,00430.0,W,1,9,1,5,M,41,M,,",
        ],
        &["GPRMC,,A,6300.15,N,00430.0,W,0,0,160127,,,A"],
        &["GPRMC,,A,0000.0,N,00000.0,E,0,0,160127,,,A"],
        &["GPRMC,,A,6300.0,N,00430.0,W,400,0,160127,,,A"],
        &["HEHDT,170,T"],
    ] {
        assert_eq!(list_target_errors_m(bodies, 1), [Some(0); 20], "{bodies:?}");
        let errors_m = list_target_errors_m(bodies, 3);
        assert!(
            errors_m.iter().flatten().all(|&error_m| error_m == 0) && errors_m[13].is_some(),
            "{bodies:?}: {errors_m:?}"
        );
    }
}

/// The new fixes are wrong, or the old ones were.
#[test]
fn a_lasting_step_of_the_own_position_is_in_doubt_and_then_accepted() {
    let errors_m =
        list_target_errors_m(&["GPRMC,,A,6301.0,N,00430.0,W,0,0,160127,,,A", "HEHDT,0,T"], 10);
    assert_eq!(errors_m[10..14], [Some(0), None, None, Some(1858)]);
}

#[test]
fn an_aircraft_in_a_tight_turn_keeps_its_own_position() {
    let mut sensor = create_sensor(json!({}));
    for seconds in (0..60).map(f64::from) {
        let (sine, cosine) = (0.2 * seconds).sin_cos();
        let fix = format!(
            "GPGGA,,{:.4},N,00{:.4},W,1,9,1,5,M,41,M,,",
            6310.0 + 0.27 * sine,
            430.0 + 0.6 * cosine
        );
        add_sentences(&mut sensor, seconds, &[&fix, "RAHBT,1,A,0"]).unwrap();
        let latitude_deg = sensor.take_list(get_time(seconds)).unwrap().sensor_position.lat_deg;
        assert!((60.0 * (latitude_deg - 63.0) - 10.0 - 0.27 * sine).abs() < 1e-3, "at {seconds} s");
    }
}

#[test]
fn a_wrong_fix_among_rare_ones_is_ignored() {
    let mut sensor = create_sensor(json!({}));
    for (seconds, latitude) in [(0.0, 6300.0), (5.1, 6300.0), (10.2, 6300.5)] {
        add_sentences(&mut sensor, seconds, &[&format!("GPGLL,{latitude},N,00430.0,W,,A")])
            .unwrap();
    }
    let position = sensor.take_list(get_time(10.2)).unwrap().sensor_position;
    assert!(position.to_ecef().distance_m(SITE.to_ecef()) < 1.0, "{position:?}");
}

/// Sends `first` and then the true fix and heading, each with a target. Returns the error of the
/// target's position in each second, or `None` if only its number is reported.
fn list_errors_after_start_m(first: [&str; 2]) -> Vec<Option<i64>> {
    let mut sensor = create_sensor(json!({}));
    let measure_error_m = |seconds: u8| {
        let [fix, heading] = if seconds == 0 { first } else { TRUE_START };
        let _ = add_sentences(
            &mut sensor,
            seconds.into(),
            &[fix, heading, "RATTM,7,3,0,R,0,0,T,,,K,,T"],
        );
        let output = sensor.feed.take_confirmed_outputs(get_time(seconds.into())).remove(0);
        let Some(list) = output.list else {
            assert!(output.unlocated_numbers.contains(&7));
            assert!(output.fault.is_some_and(|fault| !fault.is_warning()));
            return None;
        };
        let [track] = list.tracks[..] else { panic!("{:?} at {seconds} s", list.tracks) };
        assert_eq!((track.number, track.generation), (7, 0));
        let [east_m, north_m] =
            trackmesh_types::LocalPlane::new(SITE).project(track.position.to_ecef());
        Some(east_m.hypot(north_m - 3000.0).round() as i64)
    };
    (0..8).map(measure_error_m).collect()
}

const TRUE_START: [&str; 2] = ["GPGLL,6300.0,N,00430.0,W,,A", "HEHDT,0,T"];

#[test]
fn no_target_is_reported_with_a_first_fix_or_heading_until_another_confirms_it() {
    for (first, withheld_count) in [
        (TRUE_START, 1),
        (["GPGLL,6310.0,N,00430.0,W,,A", TRUE_START[1]], 5),
        (["GPGLL,6300.2,N,00430.0,W,,A", TRUE_START[1]], 2),
        ([TRUE_START[0], "HEHDT,120,T"], 3),
    ] {
        let expected = Vec::from_iter((0..8).map(|index| (index >= withheld_count).then_some(0)));
        assert_eq!(list_errors_after_start_m(first), expected, "{first:?}");
    }
}
