//! When a position that an operator has entered is used.

use serde_json::json;
use trackmesh_types::FeedFault;

use crate::support::*;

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

#[test]
fn a_manual_position_of_a_moving_vessel_is_not_current() {
    let mut sensor = create_sensor(json!({}));
    for seconds in 0..30 {
        let fix = (FIX.replace("000000", &format!("0000{seconds:02}")))
            .replace("6300.000", &format!("6300.{:03}", 3 * seconds.min(10)))
            .replace(",,,A", if seconds < 10 { ",,,A" } else { ",,,M" });
        let _ = add_sentences(&mut sensor, f64::from(seconds), &[&fix, &build_target(1, 5.0, 0.0)]);
    }
    let fault = find_fault(&mut sensor, 29.0);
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
        assert_eq!(find_fault(&mut sensor, 29.0), expected);
    }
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
        assert_eq!(find_fault(&mut sensor, 49.0), expected, "moving in {moving_period_s:?}");
    }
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
        assert_eq!(find_fault(&mut sensor, 19.0), expected);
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

/// Returns the own position in metres north of `SITE` after each second. One receiver has the manual
/// position `SITE`. Another sends only GGA, `measure_north_m(seconds)` north of it.
fn list_own_positions_m(
    manual_position: &str,
    measure_north_m: impl Fn(u32) -> f64,
) -> Vec<Option<f64>> {
    let mut sensor = create_sensor(json!({"manual_position": manual_position}));
    let add_fixes = |seconds: u32| {
        let latitude = 6300.0 + measure_north_m(seconds) / 1857.0;
        let manual = format!("GPRMC,0000{seconds:02},A,6300.0,N,00430.0,W,0,0,160127,,,M");
        let measured = format!("GNGGA,0000{seconds:02},{latitude:.4},N,00430.0,W,1,9,1,5,M,41,M,,");
        add_sentences(&mut sensor, seconds.into(), &[&manual, &measured, "RAHBT,1,A,0"]).unwrap();
        let position = sensor.take_list(get_time(seconds.into()))?.sensor_position;
        let has_position = find_fault(&mut sensor, seconds.into()).is_none();
        has_position.then(|| position.to_ecef().distance_m(SITE.to_ecef()))
    };
    (0..60).map(add_fixes).collect()
}

#[test]
fn a_fix_without_a_speed_replaces_a_manual_position_after_a_departure() {
    for speed_mps in [2.0, 10.0] {
        let measure_north_m = |seconds: u32| speed_mps * f64::from(seconds.saturating_sub(5));
        for (seconds, north_m) in (0..).zip(list_own_positions_m("fallback", measure_north_m)) {
            let error_m = (north_m.unwrap() - measure_north_m(seconds)).abs();
            assert!(error_m <= 1.0, "the own position is {error_m:.0} m off at {seconds} s");
        }
    }
}

#[test]
fn noisy_fixes_of_a_moored_vessel_do_not_replace_a_preferred_manual_position() {
    let noise_m = [0.0, 30.0, 4.0, 45.0, 12.0, 300.0, 200.0, 8.0];
    let positions_m =
        list_own_positions_m("always", |seconds| noise_m[seconds as usize % noise_m.len()]);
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
fn a_replaced_manual_position_returns_only_after_an_operator_changes_it() {
    for (manual_m, expected) in [(0.0, Some(FeedFault::NoOwnPosition)), (400.0, None)] {
        let mut sensor = create_departed_sensor();
        (51..70).for_each(|seconds| add_manual_fix(&mut sensor, seconds, 0.0, None));
        add_manual_fix(&mut sensor, 70, manual_m, None);
        add_sentences(&mut sensor, 70.0, &["RAHBT,1,A,0"]).unwrap();
        let error_m = 400.0 - manual_m;
        assert_eq!(
            find_fault(&mut sensor, 70.0),
            expected,
            "the manual position is {error_m} m off"
        );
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
    assert_eq!(find_fault(&mut sensor, 25.0), None);
    let position = sensor.take_list(get_time(25.0)).unwrap().sensor_position;
    assert!((position.lat_deg - 63.0).abs() < 1e-5, "{position:?}");
}

#[test]
fn a_rare_fix_from_a_distant_antenna_does_not_interrupt_a_manual_position() {
    let mut sensor = create_sensor(json!({}));
    for seconds in 0..40 {
        add_manual_fix(&mut sensor, seconds, 0.0, (seconds % 10 == 5).then_some(70.0));
        add_sentences(&mut sensor, seconds.into(), &["RAHBT,1,A,0"]).unwrap();
        assert_eq!(
            find_fault(&mut sensor, f64::from(seconds) + 0.5),
            None,
            "the own position is lost"
        );
    }
}

#[test]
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

/// The vessel has left and its receiver has failed, or a wrong receiver has been switched off.
#[test]
fn the_setting_decides_on_a_manual_position_that_fixes_have_contradicted() {
    for (setting, measured_m, is_used) in [
        ("always", 400.0, true),
        ("fallback", 400.0, false),
        ("fallback", 0.0, true),
        ("never", 0.0, false),
    ] {
        let mut sensor = create_sensor(json!({"manual_position": setting}));
        for seconds in 0..=30 {
            add_manual_fix(&mut sensor, seconds, 0.0, (seconds < 10).then_some(measured_m));
        }
        add_sentences(&mut sensor, 30.0, &["RAHBT,1,A,0"]).unwrap();
        let expected = (!is_used).then_some(FeedFault::NoOwnPosition);
        assert_eq!(find_fault(&mut sensor, 30.0), expected, "{setting}, {measured_m} m");
    }
}
