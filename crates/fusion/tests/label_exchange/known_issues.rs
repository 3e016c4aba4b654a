//! Expected failures for rows of docs/known-issues.md.

use trackmesh_fusion::{ErrorProfile, Registry, ReportingState};
use trackmesh_types::*;

use crate::network::{Network, STALE_LIMIT_CYCLES};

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
#[should_panic(expected = "stale rows despite two observing radars")]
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
#[should_panic(expected = "altitude error of a fresh track")]
fn the_only_sources_with_an_altitude_get_the_reporting_responsibility() {
    assert!(measure_max_altitude_error_m(create_network(false)) <= 36.0);
    let error_m = measure_max_altitude_error_m(create_network(true));
    assert!(error_m <= 36.0, "altitude error of a fresh track: {error_m} m");
}

#[test]
#[should_panic(expected = "radar ages after the failover")]
fn a_radar_with_expired_coasting_tracks_stays_watching_after_a_failover() {
    let mut network = Network::new(2, 5);
    network.run_cycles(15);
    let run_coasting_cycles = |network: &mut Network, cycle_count| {
        let run_cycle = |_| {
            for radar in &mut network.radars {
                radar.coasting_cycles += 1;
                radar.observation_age_s = radar.coasting_cycles;
                radar.state = SourceState::Coasting;
                // A radar's node does not send the rows of tracks that are known to coast.
                radar.has_dead_head = radar.coasting_cycles > 1;
            }
            network.run_cycle()
        };
        (0..cycle_count).map(run_cycle).reduce(|_, picture| picture).unwrap()
    };
    let saved = run_coasting_cycles(&mut network, 2 * STALE_LIMIT_CYCLES);
    assert_eq!((saved.tracks.len(), list_radar_ages(&saved)), (0, vec![0, 0]));
    network.registry = Registry::new(Scope::Global, Some(&saved), STALE_LIMIT_CYCLES);
    let picture = run_coasting_cycles(&mut network, 20);
    assert_eq!(list_radar_ages(&picture), [0, 0], "radar ages after the failover");
}

/// On a slow route the requests reach the root merge, and the reports go to a partition root.
#[test]
#[should_panic(expected = "age of a radar without reports")]
fn a_radar_whose_requests_arrive_without_reports_is_not_watching() {
    let mut network = Network::new(1, 5);
    network.run_cycles(15);
    let run_cycle = |_| {
        network.radars[0].is_cut_off = true;
        network.send_reports();
        network.radars[0].is_cut_off = false;
        network.close_cycle()
    };
    let [.., picture] = [0; 20].map(run_cycle);
    assert_eq!(picture.tracks.iter().filter(|track| track.age_cycles > 10).count(), 5);
    assert_ne!(list_radar_ages(&picture), [0], "age of a radar without reports");
}

fn list_radar_ages(picture: &Picture) -> Vec<u32> {
    picture.radars.iter().map(|radar| radar.age_cycles).collect()
}

#[test]
#[should_panic(expected = "tracks that list the reused number")]
fn a_number_that_is_reused_in_the_same_list_is_listed_once_from_its_fourth_cycle() {
    let mut network = Network::new(1, 1);
    network.run_cycles(15);
    network.radars[0].number_by_target = [(15, 0)].into();
    network.radars[0].generation += 1;
    let picture = network.run_cycles(4);
    network.assert_consistent(&picture);
    let track_count = picture.tracks.iter().filter(|track| !track.sources.is_empty()).count();
    assert_eq!(track_count, 1, "tracks that list the reused number");
}
