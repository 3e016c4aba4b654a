//! The sources that have data, or an altitude, are responsible for their track on a busy channel.

use trackmesh_fusion::{ErrorProfile, ReportingState};
use trackmesh_types::*;

use crate::network::Network;

/// Six radars with altitudes hold 20 aircraft. If `is_busy`, the channel allows two sources per track.
fn create_network(is_busy: bool) -> Network {
    let mut network = Network::new(6, 20);
    network.reporting = is_busy.then_some(ReportingState {
        is_level_outdated: false,
        offered_airtime_ms: 0,
        level: LoadLevel::TWO_SOURCES,
        errors: ErrorProfile::default(),
        has_altitude: true,
        reported_count: 20,
        withheld_count: 0,
    });
    for radar in &mut network.radars {
        (radar.has_air_targets, radar.altitude_m) = (true, Some(1000.0));
        // At over 30 km, the slant range differs from the ground range by less than the errors.
        radar.number_by_target = (30..50).zip(0..).collect();
    }
    network.run_cycles(12);
    network
}

/// Radars 0 to 3 coast all tracks, and radars 4 and 5 observe them in each cycle.
fn count_stale_rows(mut network: Network) -> usize {
    let mut stale_count = 0;
    for coasting_cycles in 1..25 {
        for radar in &mut network.radars[..4] {
            (radar.coasting_cycles, radar.observation_age_s) = (coasting_cycles, coasting_cycles);
            radar.state = SourceState::Coasting;
        }
        let picture = network.run_cycle();
        assert_eq!(picture.tracks.len(), 20);
        if coasting_cycles > 10 {
            stale_count += picture.tracks.iter().filter(|track| track.is_stale()).count();
        }
    }
    stale_count
}

#[test]
fn coasting_sources_lose_the_reporting_responsibility() {
    assert_eq!(count_stale_rows(create_network(false)), 0);
    assert_eq!(
        count_stale_rows(create_network(true)),
        0,
        "stale rows despite two observing radars"
    );
}

/// Only radars 4 and 5 have altitudes for the aircraft, which descend at 25 m/s.
fn measure_max_altitude_error_m(mut network: Network) -> f64 {
    let mut max_error_m = 0.0;
    network.radars[..4].iter_mut().for_each(|radar| radar.altitude_m = None);
    for elapsed_s in 1..30 {
        let expected_m = 1000.0 - 25.0 * f64::from(elapsed_s);
        network.radars[4..].iter_mut().for_each(|radar| radar.altitude_m = Some(expected_m));
        let picture = network.run_cycle();
        assert_eq!(picture.tracks.iter().filter(|track| !track.is_stale()).count(), 20);
        for track in picture.tracks.iter().filter(|_| elapsed_s > 15) {
            let error_m = (f64::from(track.altitude_m.unwrap()) - expected_m).abs();
            max_error_m = error_m.max(max_error_m);
        }
    }
    max_error_m
}

#[test]
fn the_only_sources_with_an_altitude_get_the_reporting_responsibility() {
    assert!(measure_max_altitude_error_m(create_network(false)) <= 36.0);
    let error_m = measure_max_altitude_error_m(create_network(true));
    assert!(error_m <= 36.0, "altitude error of a fresh track: {error_m} m");
}
