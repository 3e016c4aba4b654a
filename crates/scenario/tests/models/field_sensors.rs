//! The keys that make a radar behave as a real one, each against its definition.

use std::collections::BTreeMap;

use trackmesh_scenario::{Misalignment, Observation, Sensor, SensorBias, World};
use trackmesh_types::{Domain, Ecef, LocalPlane, UnixTime};

use crate::{assert_near, compute_distance, compute_mean, compute_rms, parse_scenario};

const NO_BREAKS: &str = "track_break_rate = 0\nfalse_track_rate = 0";
const NO_NOISE: &str = "error_scale = [0, 0]";
/// Due north of the radars, where the cross-range error points east.
const STATIONARY_AIRCRAFT: &str =
    "domain = 'air'\ncount = 500\narea_km = [0, 10, 0, 10]\nspeed_mps = [0, 0]";
const MOVING_AIRCRAFT: &str =
    "domain = 'air'\ncount = 100\narea_km = [20, 20, 40, 40]\nspeed_mps = [200, 200]";

/// Returns `radar_count` stationary radars at the origin, and one group of targets.
fn create_world(radar_count: u32, radar_keys: &[&str], target_keys: &[&str]) -> World {
    World::new(&parse_scenario(&format!(
        "[[radars]]\nkind = 'truck'\ncount = {radar_count}\narea_km = [0, 0, 0, 0]\n\
         speed_mps = [0, 0]\nsensor_range_km = 100\n{}\n[[targets]]\n{}",
        radar_keys.join("\n"),
        target_keys.join("\n")
    )))
}

fn advance_first_sensor(world: &mut World) -> &Sensor {
    world.advance();
    &world.get_sensors()[0]
}

fn project(sensor: &Sensor, position: Ecef) -> [f64; 2] {
    LocalPlane::new(sensor.get_true_position()).project(position)
}

/// Returns the position error, east and north at the target.
fn compute_error_m(observation: &Observation) -> [f64; 2] {
    LocalPlane::new(observation.true_position.to_geo_point()).project(observation.position)
}

/// Returns the lengths of the runs of equal values, each with its value, without the two outer ones.
fn list_inner_runs<T: Copy + PartialEq>(values: &[T]) -> Vec<(T, usize)> {
    let runs: Vec<_> = values.chunk_by(|a, b| a == b).map(|run| (run[0], run.len())).collect();
    runs.get(1..runs.len() - 1).unwrap_or_default().to_vec()
}

/// Returns the track number of each of 500 targets in each step.
fn record_numbers(world: &mut World, step_count: usize) -> Vec<Vec<Option<u16>>> {
    let mut numbers = vec![Vec::new(); 500];
    for step in 0..step_count {
        numbers.iter_mut().for_each(|numbers| numbers.push(None));
        let sensor = advance_first_sensor(world);
        for observation in sensor.get_observations() {
            numbers[observation.target as usize][step] = Some(sensor.get_number(1, observation));
        }
    }
    numbers
}

#[test]
fn a_radar_holds_and_states_only_its_domains() {
    let ships = "[[targets]]\ndomain = 'surface'\ncount = 7\narea_km = [0, 0, 1, 1]\n\
                 speed_mps = [0, 0]";
    for (name, domain, target_count) in [("Air", Domain::Air, 500), ("surface", Domain::Surface, 7)]
    {
        let keys = format!("domains = ['{name}']\nfalse_track_rate = 20");
        let mut world = create_world(1, &[&keys], &[STATIONARY_AIRCRAFT, ships]);
        let sensor = advance_first_sensor(&mut world);
        let list = sensor.build_track_list(1, UnixTime(0));
        assert_eq!(list.profile.domains, [domain].into_iter().collect());
        assert!(list.tracks.iter().all(|track| track.domain == domain));
        assert_eq!(list.tracks.len(), target_count + sensor.get_false_track_count());
        assert_eq!(sensor.get_false_track_count() > 0, domain == Domain::Surface);
    }
}

#[test]
fn detection_share_is_drawn_once_a_minute_for_each_pair() {
    let mut world = create_world(2, &[NO_BREAKS, "detection_share = 0.7"], &[STATIONARY_AIRCRAFT]);
    let numbers = record_numbers(&mut world, 600);
    assert_near(compute_mean(numbers.iter().flatten().map(|n| n.is_some().into())), 0.7, 0.02);
    let mut runs = numbers.iter().flat_map(|numbers| list_inner_runs(numbers));
    assert!(runs.all(|(_, step_count)| step_count % 60 == 0));
    // The phases are spread, so some tracks begin or end in almost every step.
    let has_change = |step: usize| numbers.iter().any(|n| n[step - 1] != n[step]);
    assert!((1..600).filter(|&step| has_change(step)).count() > 540);
    let second_radar = world.get_sensors()[1].get_observations().iter();
    let are_shared = second_radar.map(|o| numbers[o.target as usize][599].is_some().into());
    assert_near(compute_mean(are_shared), 0.7, 0.08);
}

#[test]
fn a_missed_track_coasts_and_ends_at_the_fifth_miss() {
    for period_s in [1.0, 4.0] {
        let keys = format!("miss_probability = 0.5\nscan_period_s = {period_s}");
        let mut world = create_world(1, &[NO_BREAKS, &keys], &[STATIONARY_AIRCRAFT]);
        let mut previous = BTreeMap::<_, (u16, Observation)>::new();
        let (mut step_counts, mut are_coasting) = ([0.0; 5], Vec::new());
        for _ in 0..300 {
            let sensor = advance_first_sensor(&mut world);
            let to_entry = |o: &Observation| (o.target, (sensor.get_number(1, o), *o));
            let current: BTreeMap<_, _> = sensor.get_observations().iter().map(to_entry).collect();
            for (target, (number, before)) in &previous {
                let Some((new_number, after)) = current.get(target) else {
                    assert_eq!(before.miss_count, 4);
                    continue;
                };
                assert_eq!(new_number, number);
                if after.miss_count > 0 {
                    assert_eq!((after.time_s, after.position), (before.time_s, before.position));
                    assert_eq!(after.innovation_m, [0.0; 2]);
                }
                step_counts[usize::from(after.miss_count)] += 1.0;
                are_coasting.push(f64::from(sensor.is_coasting(after)));
            }
            previous = current;
        }
        step_counts.windows(2).for_each(|pair| assert_near(pair[1] / pair[0], 0.5, 0.04));
        // Of the held tracks, 16/31 have no miss, 8/31 have one, and 7/31 have more. One miss
        // coasts for half of a slow scan, and not at all at a period of 1 s.
        let expected_share = if period_s == 1.0 { 7.0 / 31.0 } else { 11.0 / 31.0 };
        assert_near(compute_mean(are_coasting), expected_share, 0.04);
    }
}

#[test]
fn error_scale_multiplies_the_true_sigmas_and_not_the_stated_ones() {
    let keys = [NO_BREAKS, "error_scale = [0.5, 2]\ncorrelation_s = 0"];
    let mut world = create_world(100, &keys, &[STATIONARY_AIRCRAFT]);
    world.advance();
    for sensor in world.get_sensors() {
        let (scale, observations) = (sensor.get_error_scale(), sensor.get_observations());
        let list_errors = |o: &Observation| {
            let [east_m, north_m] = compute_error_m(o);
            let true_altitude_m = world.get_targets()[o.target as usize].unwrap().altitude_m;
            [east_m, north_m, o.velocity_mps[0], o.altitude_m.unwrap() - true_altitude_m.unwrap()]
        };
        for (axis, stated_sigma) in [34.9, 15.0, 1.0, 60.0].into_iter().enumerate() {
            let rms = compute_rms(observations.iter().map(|o| list_errors(o)[axis]));
            assert_near(rms / stated_sigma / scale, 1.0, 0.14);
        }
        let first = observations[0];
        assert_near(first.covariance.xx.sqrt(), 34.9, 0.02);
        assert_near(first.sigma_m, 34.9 * scale, 0.04);
        assert_eq!((first.velocity_sigma_mps, first.altitude_sigma_m), (scale, Some(60.0 * scale)));
    }
    let scales = world.get_sensors().iter().map(Sensor::get_error_scale);
    assert_near(compute_mean(scales.clone()), 1.25, 0.13);
    assert_near(compute_rms(scales.map(|scale| scale - 1.25)), 1.5 / 12f64.sqrt(), 0.06);
}

#[test]
fn heavy_tails_keep_the_variance() {
    let keys = [NO_BREAKS, "error_tail_dof = 5\ncorrelation_s = 0"];
    let mut world = create_world(1, &keys, &[STATIONARY_AIRCRAFT]);
    let mut errors = Vec::new();
    for _ in 0..400 {
        let observations = advance_first_sensor(&mut world).get_observations().iter();
        errors.extend(observations.map(|observation| compute_error_m(observation)[1] / 15.0));
    }
    assert_near(compute_rms(errors.iter().copied()), 1.0, 0.015);
    // Student's t with 5 degrees of freedom has the variance 5/3, and exceeds ±4.032 in 1%.
    let limit = 4.032 * 0.6f64.sqrt();
    assert_near(compute_mean(errors.iter().map(|error| (error.abs() > limit).into())), 0.01, 0.001);
}

#[test]
fn tracker_lag_is_first_order_and_equal_for_all_radars() {
    let keys = [NO_NOISE, "tracker_lag_s = 3\ntrack_break_rate = 0.05\nfalse_track_rate = 0"];
    let mut world = create_world(2, &keys, &[MOVING_AIRCRAFT]);
    let (mut previous_mps, mut lagged_mps) = (Vec::new(), Vec::new());
    let mut max_error_mps: f64 = 0.0;
    for step in 0..150 {
        world.advance();
        let true_mps: Vec<_> =
            world.get_targets().iter().flatten().map(|t| t.velocity_mps).collect();
        if step == 0 {
            (previous_mps, lagged_mps) = (true_mps.clone(), true_mps.clone());
        }
        for (index, axis) in (0..100).flat_map(|index| [(index, 0), (index, 1)]) {
            let (from_mps, to_mps) = (previous_mps[index][axis], true_mps[index][axis]);
            for substep in 0..200 {
                let input_mps = from_mps + (to_mps - from_mps) * (f64::from(substep) + 0.5) / 200.0;
                lagged_mps[index][axis] += (input_mps - lagged_mps[index][axis]) / 200.0 / 3.0;
            }
        }
        for observation in world.get_sensors().iter().flat_map(Sensor::get_observations) {
            let index = observation.target as usize;
            assert!(compute_distance(observation.velocity_mps, lagged_mps[index]) < 0.1);
            let error_mps = [0, 1].map(|axis| lagged_mps[index][axis] - true_mps[index][axis]);
            let expected_m = error_mps.map(|mps| 1.5 * mps);
            assert!(compute_distance(compute_error_m(observation), expected_m) < 0.2);
            max_error_mps = max_error_mps.max(compute_distance(error_mps, [0.0; 2]));
            // 200 m/s at 3°/s accelerate by 10.47 m/s².
            assert_near(observation.velocity_sigma_mps, 10.47 * 3.0, 0.05);
            assert_near(observation.sigma_m, 10.47 * 3.0 * 1.5, 0.05);
        }
        previous_mps = true_mps;
    }
    assert_near(max_error_mps, 30.0, 1.5);
}

#[test]
fn an_update_enters_the_list_after_the_latency_with_its_true_time() {
    for period_s in [1.0, 2.5] {
        let keys = format!("latency_ms = [200, 2500]\nscan_period_s = {period_s}");
        let targets = [MOVING_AIRCRAFT, "turn_rate_deg_s = 0\nclimb_mps = 10\nstart_s = 5"];
        let mut world = create_world(30, &[NO_BREAKS, NO_NOISE, &keys], &targets);
        let mut climb_rates_mps = Vec::new();
        for step in 0..25 {
            world.advance();
            for sensor in world.get_sensors() {
                let profile = sensor.build_track_list(1, UnixTime(0)).profile;
                assert_eq!(profile.scan_period_s, period_s);
                let is_listed = f64::from(step) >= 5.0 + profile.latency_s;
                assert_eq!(sensor.get_observations().len(), if is_listed { 100 } else { 0 });
                for observation in sensor.get_observations() {
                    let age_s = f64::from(step) - observation.time_s;
                    assert!((0.0..period_s + 0.1).contains(&(age_s - profile.latency_s)));
                    assert!(!sensor.is_coasting(observation));
                    let target = world.get_targets()[observation.target as usize].unwrap();
                    assert_near(
                        observation.position.distance_m(target.position),
                        200.0 * age_s,
                        0.1,
                    );
                    let climb_m = target.altitude_m.unwrap() - observation.altitude_m.unwrap();
                    climb_rates_mps.extend((step == 12).then_some(climb_m.abs() / age_s));
                }
            }
        }
        assert_near(compute_mean(climb_rates_mps), 10.0, 0.3);
        let latencies_s = world.get_sensors().iter().map(|sensor| sensor.get_profile().latency_s);
        assert_near(compute_mean(latencies_s.clone()), 1.35, 0.3);
        assert_near(compute_rms(latencies_s.map(|s| s - 1.35)), 2.3 / 12f64.sqrt(), 0.15);
    }
}

#[test]
fn the_heading_wanders_about_its_bias_with_its_time_constant() {
    let keys = "heading_bias_deg = 3\nheading_wander_deg = 4\nheading_wander_s = 10";
    let target = "domain = 'air'\ncount = 1\narea_km = [0, 10, 0, 10]\nspeed_mps = [0, 0]\n\
                  drift_mps = [0, 50]";
    let mut world = create_world(200, &[NO_BREAKS, NO_NOISE, keys], &[target]);
    let mut wanders_deg = Vec::new();
    for step in 0..300 {
        world.advance();
        for sensor in world.get_sensors() {
            let observation = sensor.get_observations()[0];
            let error_deg = sensor.compute_alignment_error(step.into()).heading_deg;
            let position_m = project(sensor, observation.position);
            for [east, north] in [position_m, observation.velocity_mps] {
                assert_near(east.atan2(north).to_degrees(), error_deg, 1e-6);
            }
            let range_m = compute_distance(position_m, [0.0; 2]);
            assert_near(observation.sigma_m, range_m * 5f64.to_radians(), 0.01);
            wanders_deg.push(error_deg - sensor.get_bias().heading_deg);
        }
    }
    assert_near(compute_rms(wanders_deg.iter().copied()), 4.0, 0.15);
    assert_near(compute_rms(wanders_deg[..200].iter().copied()), 4.0, 0.6);
    let products = wanders_deg.iter().zip(&wanders_deg[10 * 200..]).map(|(a, b)| a * b / 16.0);
    assert_near(compute_mean(products), (-1f64).exp(), 0.05);
}

#[test]
fn a_radar_without_altitude_plots_slant_range() {
    let keys = [NO_BREAKS, NO_NOISE, "measures_altitude = false"];
    let aircraft = "domain = 'air'\ncount = 50\narea_km = [0, 99.9, 0, 99.9]\nspeed_mps = [80, 80]";
    let mut world = create_world(1, &keys, &[aircraft]);
    world.advance();
    let sensor = &world.get_sensors()[0];
    assert!(!sensor.get_profile().measures_altitude && sensor.get_observations().len() == 50);
    for (observation, target) in sensor.get_observations().iter().zip(world.get_targets()) {
        let target = target.unwrap();
        let slant_range_m = project(sensor, target.position)[1].hypot(target.altitude_m.unwrap());
        assert!(
            compute_distance(project(sensor, observation.position), [0.0, slant_range_m]) < 0.01
        );
        assert_eq!((observation.altitude_m, observation.altitude_sigma_m), (None, None));
        assert_eq!(observation.velocity_mps, target.velocity_mps);
    }
}

#[test]
fn a_hull_reflects_from_the_end_that_faces_the_radar() {
    let ships = "domain = 'surface'\ncount = 500\narea_km = [0, 10, 0, 10]\nspeed_mps = [8, 8]\n\
                 length_m = [100, 400]";
    let mut world = create_world(1, &[NO_BREAKS, NO_NOISE], &[ships]);
    world.advance();
    let targets = world.get_targets().iter().flatten();
    for (observation, target) in
        world.get_sensors()[0].get_observations().iter().zip(targets.clone())
    {
        let course = target.velocity_mps.map(|mps| mps / 8.0);
        // The radar is due south, so the cosine of the aspect angle is the southward component.
        let expected_m = course.map(|share| share * 0.35 * target.length_m * -course[1]);
        assert!(compute_distance(compute_error_m(observation), expected_m) < 0.01);
        assert_near(observation.sigma_m, target.length_m / 4.0, 1e-9);
    }
    assert_near(compute_mean(targets.clone().map(|target| target.length_m)), 250.0, 12.0);
    assert_near(compute_rms(targets.map(|t| t.length_m - 250.0)), 300.0 / 12f64.sqrt(), 6.0);
}

#[test]
fn a_broken_track_stays_away_for_track_break_s() {
    let keys = "track_break_rate = 0.02\ntrack_break_s = [4, 10]\nfalse_track_rate = 0";
    let numbers = record_numbers(&mut create_world(1, &[keys], &[STATIONARY_AIRCRAFT]), 400);
    let runs = numbers.iter().flat_map(|numbers| list_inner_runs(numbers));
    let gaps_s: Vec<_> = runs.filter(|run| run.0.is_none()).map(|run| run.1).collect();
    assert_eq!((gaps_s.iter().min(), gaps_s.iter().max()), (Some(&4), Some(&10)));
    assert_near(compute_mean(gaps_s.iter().map(|&gap_s| gap_s as f64)), 7.0, 0.15);
}

#[test]
fn clutter_has_its_life_and_speed() {
    let keys =
        "false_track_rate = 5\nfalse_track_life_s = [10, 60]\nfalse_track_speed_mps = [5, 15]";
    let mut world = create_world(1, &[keys], &[STATIONARY_AIRCRAFT]);
    let mut clutter = BTreeMap::new();
    for _ in 0..400 {
        for target in advance_first_sensor(&mut world).get_clutter() {
            let speed_mps = compute_distance(target.velocity_mps, [0.0; 2]);
            clutter.entry(target.id).or_insert((0.0, speed_mps)).0 += 1.0;
        }
    }
    let (lives_s, speeds_mps): (Vec<f64>, Vec<f64>) = clutter.into_values().take(1500).unzip();
    for (values, low, high) in [(lives_s, 10.0, 60.0), (speeds_mps, 5.0, 15.0)] {
        assert!(values.iter().all(|value| (low..=high).contains(value)));
        assert_near(compute_mean(values), (low + high) / 2.0, 0.03 * (high - low));
    }
}

#[test]
fn misalign_rotates_and_shifts_the_observations_of_its_interval() {
    let keys = [NO_BREAKS, "scan_period_s = 2.5\nheading_bias_deg = 1\nposition_bias_m = 50"];
    let [mut aligned, mut early, mut late] =
        [(); 3].map(|()| create_world(2, &keys, &[MOVING_AIRCRAFT]));
    let error = SensorBias { heading_deg: 90.0, position_m: [2000.0, -500.0] };
    let (fault, nodes) =
        (Misalignment { start_s: 5.0, end_s: 12.5, error }, [trackmesh_types::NodeId(2)]);
    early.add_misalignment(&nodes, fault);
    let mut misaligned_count = 0;
    for step in 0..20 {
        [&mut aligned, &mut early, &mut late].into_iter().for_each(World::advance);
        if step == 7 {
            late.add_misalignment(&nodes, fault);
        }
        let get_list = |world: &World, index: usize| {
            world.get_sensors()[index].build_track_list(1, UnixTime(0))
        };
        assert_eq!(get_list(&early, 1), get_list(&aligned, 1));
        assert_eq!(get_list(&late, 0), get_list(if step < 7 { &aligned } else { &early }, 0));
        let plane = LocalPlane::new(get_list(&aligned, 0).sensor_position);
        let shift_m = plane.project(get_list(&early, 0).sensor_position.to_ecef());
        let expected_m = if (5..=12).contains(&step) { error.position_m } else { [0.0; 2] };
        assert!(compute_distance(shift_m, expected_m) < 0.1);
        let [before, after] = [&aligned, &early].map(|w| w.get_sensors()[0].get_observations());
        for (before, after) in before.iter().zip(after) {
            if !(5.0..12.5).contains(&before.time_s) {
                assert_eq!(after, before);
                continue;
            }
            misaligned_count += 1;
            let [east_m, north_m] = plane.project(before.position);
            let expected_m = [north_m + 2000.0, -east_m - 500.0];
            assert!(compute_distance(plane.project(after.position), expected_m) < 0.01);
            let [east_mps, north_mps] = before.velocity_mps;
            assert!(compute_distance(after.velocity_mps, [north_mps, -east_mps]) < 1e-9);
            assert_near(after.covariance.xx, before.covariance.yy, 1e-6);
            assert_near(after.covariance.xy, -before.covariance.xy, 1e-6);
            assert_eq!(after.sigma_m, before.sigma_m);
        }
    }
    assert_near(misaligned_count.into(), 750.0, 80.0);
}
