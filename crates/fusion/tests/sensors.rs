//! Sensors that err as real ones do: slant range, a wandering compass, hulls and coasting tracks.

#[allow(dead_code, reason = "each test file uses a part of the sector")]
mod sector;

use std::{f64::consts::TAU, ops::Range};

use sector::{ListFilter, Sector, Target};
use trackmesh_types::{Domain, DomainSet, LocalPlane, LocalTrack, Picture, Track, TrackList};

const SEEDS: Range<u64> = 0..20;

fn create_aircraft(position_m: [f64; 2], velocity_mps: [f64; 2], altitude_m: f64) -> Target {
    Target { altitude_m: Some(altitude_m), ..Target::new(position_m, velocity_mps) }
}

/// Returns `count` moored ships on a circle around the origin.
fn create_ring(count: u32, radius_m: f64) -> Vec<Target> {
    let create_ship = |index| {
        let (sin, cos) = (TAU * (f64::from(index) + 0.5) / f64::from(count)).sin_cos();
        Target::new([radius_m * sin, radius_m * cos], [0.0; 2])
    };
    (0..count).map(create_ship).collect()
}

/// `change` gets the seconds since the first list, each track, and its position from the radar.
fn filter_tracks(
    mut change: impl FnMut(f64, &mut LocalTrack, &mut [f64; 2]) + 'static,
) -> ListFilter {
    let mut first_time = None;
    Box::new(move |list: &mut TrackList| {
        let seconds = list.time.seconds_since(*first_time.get_or_insert(list.time));
        let plane = LocalPlane::new(list.sensor_position);
        for track in &mut list.tracks {
            let mut position_m = plane.project(track.position.to_ecef());
            change(seconds, track, &mut position_m);
            track.position = plane.unproject(position_m).to_geo_point();
        }
    })
}

/// A radar without altitude. Its velocities are those of its plots if `has_slant_velocities`.
fn plot_slant_range(has_slant_velocities: bool) -> ListFilter {
    let mut first_altitudes_m = std::collections::BTreeMap::new();
    filter_tracks(move |_, track, position_m| {
        let Some(altitude_m) = track.altitude_m.take() else { return };
        let altitude_m = *first_altitudes_m.entry(track.number).or_insert(altitude_m);
        let to_plot = |[x, y]: [f64; 2]| [x, y].map(|m| m * (altitude_m / x.hypot(y)).hypot(1.0));
        let next_m = to_plot([0, 1].map(|axis| position_m[axis] + 0.01 * track.velocity_mps[axis]));
        *position_m = to_plot(*position_m);
        if has_slant_velocities {
            track.velocity_mps = [0, 1].map(|axis| (next_m[axis] - position_m[axis]) / 0.01);
        }
    })
}

/// The radar repeats the last update of each track during `seconds`.
fn coast_during(seconds: Range<f64>) -> ListFilter {
    let (mut first_time, mut last_tracks) = (None, Vec::new());
    Box::new(move |list: &mut TrackList| {
        if !seconds.contains(&list.time.seconds_since(*first_time.get_or_insert(list.time))) {
            last_tracks.clone_from(&list.tracks);
        }
        list.tracks.clone_from(&last_tracks);
    })
}

#[track_caller]
fn get_only_track(picture: &Picture) -> &Track {
    let [track] = &picture.tracks[..] else { panic!("expected one track: {:?}", picture.tracks) };
    track
}

#[test]
fn a_radar_without_altitude_joins_the_aircraft_of_one_with_altitude() {
    for (seed, has_slant_velocities) in SEEDS.flat_map(|seed| [(seed, false), (seed, true)]) {
        let airliner = create_aircraft([-4000.0, 8000.0], [200.0, 0.0], 10e3);
        let mut sector = Sector::new(seed, 2, vec![airliner]);
        sector.radars[1].filter = plot_slant_range(has_slant_velocities);
        sector.run_cycles(20);
        for _ in 0..30 {
            let picture = sector.run_cycle();
            let track = get_only_track(&picture);
            assert!(sector.compute_error_m(track) < 100.0, "seed {seed}: {track:?}");
            assert!((track.velocity_mps()[0] - 200.0).abs() < 5.0, "seed {seed}: {track:?}");
        }
    }
}

#[test]
fn an_aircraft_keeps_its_altitude_and_ground_position_while_its_3d_source_coasts() {
    for seed in SEEDS {
        let aircraft = create_aircraft([-2000.0, 9000.0], [100.0, 0.0], 5000.0);
        let mut sector = Sector::new(seed, 2, vec![aircraft]);
        sector.radars[0].filter = coast_during(10.0..25.0);
        sector.radars[1].filter = plot_slant_range(true);
        sector.run_cycles(9);
        for _ in 0..20 {
            let picture = sector.run_cycle();
            let track = get_only_track(&picture);
            assert!(track.altitude_m.is_some_and(|metres| (metres - 5000).abs() < 250));
            assert!(!track.is_stale() && sector.compute_error_m(track) < 250.0, "seed {seed}");
        }
        sector.radars[0].hidden_targets.insert(0);
        assert_eq!(get_only_track(&sector.run_cycles(20)).altitude_m, None, "seed {seed}");
    }
}

#[test]
fn a_fresh_aircraft_loses_the_altitude_of_a_dead_radar() {
    let aircraft = create_aircraft([-2000.0, 9000.0], [100.0, 0.0], 5000.0);
    let mut sector = Sector::new(1, 2, vec![aircraft]);
    sector.radars[1].filter = plot_slant_range(true);
    sector.run_cycles(9);
    sector.radars[0].is_silent = true;
    assert!(get_only_track(&sector.run_cycles(8)).altitude_m.is_some());
    let picture = sector.run_cycles(4);
    let track = get_only_track(&picture);
    assert_eq!((track.is_stale(), track.sources.len(), track.altitude_m), (false, 2, None));
}

#[test]
fn a_wandering_compass_and_its_false_speed_make_no_duplicate_track() {
    for seed in SEEDS {
        let mut sector = Sector::new(seed, 3, create_ring(24, 11e3));
        sector.radars[0].filter = filter_tracks(|seconds, track, position_m| {
            let (amplitude_rad, frequency_rad_s) = (0.7_f64.to_radians(), TAU / 40.0);
            let (sin, cos) = (frequency_rad_s * seconds).sin_cos();
            let (heading_rad, rate_rad_s) =
                (amplitude_rad * (1.0 - cos), amplitude_rad * frequency_rad_s * sin);
            let slope_m = [position_m[1], -position_m[0]];
            for axis in 0..2 {
                position_m[axis] += heading_rad * slope_m[axis];
                track.velocity_mps[axis] += rate_rad_s * slope_m[axis];
            }
        });
        let picture = sector.run_cycles(3);
        let ids = sector.get_pure_ids(&picture);
        for _ in 0..80 {
            let picture = sector.run_cycle();
            assert_eq!(sector.get_pure_ids(&picture), ids, "seed {seed}");
        }
    }
}

#[test]
fn a_coasting_track_is_stale_with_its_true_age_and_keeps_its_id() {
    let mut sector = Sector::new(1, 1, vec![create_aircraft([0.0; 2], [100.0, 0.0], 900.0)]);
    sector.radars[0].filter = coast_during(10.0..35.0);
    let id = get_only_track(&sector.run_cycles(10)).id;
    sector.run_cycle();
    for age_s in 2..=25 {
        let picture = sector.run_cycle();
        let track = get_only_track(&picture);
        assert_eq!((track.id, track.is_stale(), track.observation_age_s), (id, true, age_s));
    }
    let picture = sector.run_cycles(2);
    assert_eq!((get_only_track(&picture).id, get_only_track(&picture).is_stale()), (id, false));
}

#[test]
fn the_track_of_a_slow_scan_is_stale_after_one_and_a_half_scans() {
    let mut sector = Sector::new(1, 1, create_ring(1, 1000.0));
    let mut coast = coast_during(10.0..60.0);
    sector.radars[0].filter = Box::new(move |list| {
        list.profile.scan_period_s = 10.0;
        coast(list);
    });
    sector.run_cycles(10);
    let ages = [15, 10].map(|count| get_only_track(&sector.run_cycles(count)).age_cycles);
    assert_eq!(ages, [0, 10]);
}

/// A marine radar calls all that it holds a ship.
fn report_as_surface(list: &mut TrackList) {
    list.profile.domains = DomainSet { surface: true, air: false };
    for track in &mut list.tracks {
        (track.domain, track.altitude_m) = (Domain::Surface, None);
    }
}

#[test]
fn a_helicopter_that_a_marine_radar_also_holds_is_one_air_track() {
    for seed in SEEDS {
        let helicopter = create_aircraft([3000.0, 0.0], [0.0, 62.0], 150.0);
        let mut sector = Sector::new(seed, 2, vec![helicopter]);
        sector.radars[1].filter = Box::new(report_as_surface);
        let picture = sector.run_cycles(20);
        let track = get_only_track(&picture);
        assert_eq!((track.domain, track.sources.len()), (Domain::Air, 2), "seed {seed}");
    }
}

#[test]
fn a_slant_plot_does_not_join_a_ship_on_its_bearing() {
    for seed in SEEDS {
        // At an altitude of 4,000 m, the plot of the helicopter would be that of the ship.
        let targets = vec![
            Target::new([0.0, 3000.0], [0.0; 2]),
            create_aircraft([0.0, 1000.0], [0.0; 2], 100.0),
        ];
        let mut sector = Sector::new(seed, 4, targets);
        sector.radars[0].filter = plot_slant_range(true);
        sector.radars[0].hidden_targets.insert(0);
        for radar in &mut sector.radars[1..] {
            radar.filter = Box::new(report_as_surface);
            radar.hidden_targets.insert(1);
        }
        let picture = sector.run_cycles(20);
        assert_eq!(sector.get_pure_ids(&picture).len(), 2);
    }
}

#[test]
fn a_long_ship_is_one_track_at_its_centre() {
    for seed in SEEDS {
        let mut targets = vec![Target::new([500.0, 0.0], [0.0, 8.0])];
        targets.extend(create_ring(40, 3000.0));
        let mut sector = Sector::new(seed, 3, targets);
        for radar in &mut sector.radars {
            radar.filter = filter_tracks(|_, track, [x, y]| {
                // The first track is that of the ship, which is 350 m long.
                *y -= if track.number == 0 { 120.0 * *y / x.hypot(*y) } else { 0.0 };
            });
        }
        sector.run_cycles(15);
        let mut errors_m = Vec::new();
        for _ in 0..30 {
            let picture = sector.run_cycle();
            let id = sector.get_pure_ids(&picture)[0];
            errors_m.extend(picture.find_track(id).map(|track| sector.compute_error_m(track)));
        }
        assert!(errors_m.iter().sum::<f64>() / 30.0 < 30.0, "seed {seed}: {errors_m:?}");
    }
}

/// All radars face the southern end of ship 0, which is long in only one of the two worlds.
#[test]
fn the_accuracy_of_a_ship_that_is_seen_from_one_side_allows_for_the_long_hulls_of_its_sector() {
    for (seed, has_long_hulls) in (0..5).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut targets = vec![Target::new([0.0, 12e3], [0.0, 8.0])];
        let ring = create_ring(40, 3000.0).into_iter();
        targets.extend(ring.map(|ship| Target::new(ship.position_m, [0.0, 8.0])));
        let mut sector = Sector::new(seed, 6, targets);
        for radar in sector.radars.iter_mut().filter(|_| has_long_hulls) {
            radar.filter = filter_tracks(|_, track, [_, y]| {
                *y -= if track.number % 8 == 0 { 90.0 * y.signum() } else { 0.0 };
            });
        }
        let picture = sector.run_cycles(30);
        let track = picture.tracks.iter().find(|t| sector.list_targets(t).contains(&0)).unwrap();
        let (error_m, accuracy_m) = (sector.compute_error_m(track), f64::from(track.accuracy_m));
        assert!(error_m < 3.0 * accuracy_m, "seed {seed}: error {error_m} m of {accuracy_m} m");
        assert!(has_long_hulls || accuracy_m < 25.0, "seed {seed}: accuracy {accuracy_m} m");
    }
}

#[test]
fn understated_sigmas_are_learned_within_ten_cycles() {
    let mut sector = Sector::new(1, 4, create_ring(100, 9000.0));
    sector.radars[0].filter = filter_tracks(|_, track, _| {
        let covariance = &mut track.position_covariance;
        for term in [&mut covariance.xx, &mut covariance.xy, &mut covariance.yy] {
            *term /= 4.0;
        }
        track.velocity_sigma_mps /= 2.0;
    });
    sector.run_cycles(10);
    let get_scales = |radar: usize| sector.radars[radar].bias.log_error_scale.map(f32::exp);
    assert!(get_scales(0).iter().all(|scale| (1.6..2.3).contains(scale)), "{:?}", get_scales(0));
    assert!(get_scales(2).iter().all(|&scale| scale < 1.2), "{:?}", get_scales(2));
}

#[test]
fn a_source_that_jumps_away_leaves_its_track_although_its_head_reports_late() {
    for seed in SEEDS {
        let mut sector = Sector::new(seed, 3, vec![Target::new([-500.0, 0.0], [0.0, 3.0])]);
        sector.is_east_head_late = true;
        sector.radars[0].filter = filter_tracks(|seconds, _, position_m| {
            position_m[0] += if seconds > 15.0 { 2000.0 } else { 0.0 };
        });
        assert_eq!(get_only_track(&sector.run_cycles(15)).sources.len(), 3, "seed {seed}");
        let picture = sector.run_cycles(12);
        let counts: Vec<_> = picture.tracks.iter().map(|track| track.sources.len()).collect();
        assert_eq!(counts, [2, 1], "seed {seed}");
    }
}

#[test]
fn a_barometric_altitude_waits_for_the_request_that_states_it() {
    let mut sector = Sector::new(0, 1, vec![create_aircraft([0.0; 2], [100.0, 0.0], 1000.0)]);
    sector.run_cycles(10);
    sector.radars[0].filter = Box::new(|list| list.profile.has_barometric_altitude = true);
    let states = [sector.run_cycle(), sector.run_cycle()].map(|picture| {
        (picture.tracks[0].age_cycles, picture.is_altitude_barometric(&picture.tracks[0]))
    });
    assert_eq!(states, [(1, false), (0, true)]);
}

/// Displaces the plot of the first ship by 900 m after 20 s, and by `decay_factor` times as much in
/// each further second. Returns the number of tracks in each of the next 15 pictures.
fn run_jump(seed: u64, decay_factor: f64) -> Vec<usize> {
    let mut sector = Sector::new(seed, 3, create_ring(20, 3e3));
    sector.radars[0].filter = filter_tracks(move |seconds, track, position_m| {
        if track.number == 0 && seconds >= 20.0 {
            position_m[0] += 900.0 * decay_factor.powf(seconds - 20.0);
        }
    });
    sector.run_cycles(20);
    (0..15).map(|_| sector.run_cycle().tracks.len()).collect()
}

#[test]
fn a_track_that_jumps_and_recovers_duplicates_no_ship() {
    for seed in SEEDS {
        assert_eq!(run_jump(seed, 0.82), [20; 15], "seed {seed}");
    }
}

#[test]
fn a_track_that_has_jumped_to_another_target_leaves_its_ship() {
    for seed in SEEDS {
        assert_eq!(run_jump(seed, 1.0)[7..], [21; 8], "seed {seed}");
    }
}
