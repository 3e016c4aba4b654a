//! When the speed of a manual position converts relative vectors.

use serde_json::json;

use crate::support::*;

/// Counts the seconds from 100 to 129 in which the manual speed converts a relative vector.
fn count_manual_conversions(measure_north_m: impl Fn(f64) -> f64) -> usize {
    let mut sensor = create_sensor(json!({}));
    let is_converted = |&seconds: &u32| {
        let latitude = 6300.0 + measure_north_m(seconds.into()) / 1857.7;
        let fixes = [
            "GPRMC,,A,6300.0,N,00430.0,W,0,0,160127,,,M",
            "GPVTG,0.0,T,,M,0.0,N,0.0,K,M",
            &format!("GNGGA,,{latitude:.4},N,00430.0,W,1,08,1.0,0,M,0,M,,"),
        ];
        add_sentences(&mut sensor, seconds.into(), &fixes).unwrap();
        let target = "RATTM,1,2.0,0,T,2,180,R,,,N,,T";
        seconds >= 100 && add_sentences(&mut sensor, seconds.into(), &[target]).is_ok()
    };
    (0..130).filter(is_converted).count()
}

#[test]
fn a_manual_speed_converts_no_relative_vector_after_a_slow_departure() {
    for speed_mps in [1.1, 1.8, 2.0] {
        assert_eq!(count_manual_conversions(|time_s| speed_mps * time_s), 0, "{speed_mps} m/s");
    }
}

#[test]
fn a_manual_speed_converts_no_relative_vector_of_a_drifting_vessel() {
    assert_eq!(count_manual_conversions(|time_s| 0.8 * time_s), 0, "the manual speed is in use");
}

#[test]
fn a_step_in_the_fixes_of_a_distant_antenna_does_not_interrupt_a_manual_speed() {
    assert_eq!(count_manual_conversions(|time_s| if time_s < 110.0 { 70.0 } else { 100.0 }), 30);
}
