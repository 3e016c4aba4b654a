use std::collections::BTreeMap;

use trackmesh_scenario::{Observation, Scenario, World};
use trackmesh_types::{LocalPlane, NodeId, UnixTime};

use crate::{
    assert_near, compute_distance, compute_mean, compute_rms, format_fixed_radar, parse_scenario,
};

const CLEAN: &str = "track_break_rate = 0\nfalse_track_rate = 0";

/// Returns one radar at the origin and 500 air targets.
fn create_world(radar_keys: &str, area_km: &str, speed_mps: u32) -> World {
    World::new(&parse_scenario(&format!(
        "{}[[targets]]\ndomain = 'air'\ncount = 500\narea_km = {area_km}\n\
         speed_mps = [{speed_mps}, {speed_mps}]",
        format_fixed_radar(0.0, radar_keys)
    )))
}

fn advance_sensor(world: &mut World) -> Vec<Observation> {
    world.advance();
    world.get_sensors()[0].get_observations().to_vec()
}

#[test]
fn a_radar_holds_exactly_the_targets_in_range() {
    let mut scenario = Scenario::load("small").unwrap();
    scenario.radars.iter_mut().for_each(|group| group.track_break_rate = 0.0);
    let mut world = World::new(&scenario);
    (0..5).for_each(|_| world.advance());
    for sensor in world.get_sensors() {
        let centre = sensor.get_true_position().to_ecef();
        let in_range =
            world.get_targets().iter().flatten().filter(|t| t.position.distance_m(centre) <= 12e3);
        let expected = in_range.chain(sensor.get_clutter()).map(|target| target.id);
        assert!(
            expected.eq(sensor.get_observations().iter().map(|observation| observation.target))
        );
    }
}

#[test]
fn errors_have_the_stated_sigmas_and_correlation() {
    // Due north of the radar, the cross-range error points east.
    let mut world = create_world(CLEAN, "[0, 10, 0, 10]", 0);
    let steps: Vec<_> = (0..300).map(|_| advance_sensor(&mut world)).collect();
    let plane = LocalPlane::new(world.get_sensors()[0].get_true_position());
    let compute_errors = |observation: &Observation| {
        let [east, north] = plane.project(observation.position);
        let target = world.get_targets()[observation.target as usize].unwrap();
        let altitude_m = observation.altitude_m.unwrap() - target.altitude_m.unwrap();
        [east, north - 10e3, observation.velocity_mps[0], observation.velocity_mps[1], altitude_m]
    };
    let errors: Vec<_> = steps.iter().flatten().map(compute_errors).collect();
    for (axis, sigma) in [34.9, 15.0, 1.0, 1.0, 60.0].into_iter().enumerate() {
        assert_near(compute_rms(errors.iter().map(|e| e[axis] / sigma)), 1.0, 0.02);
        let products = errors.iter().zip(&errors[5 * 500..]).map(|(a, b)| a[axis] * b[axis]);
        assert_near(compute_mean(products) / (sigma * sigma), (-1f64).exp(), 0.03);
    }
    let covariance = steps[0][0].covariance;
    assert!(compute_distance([covariance.xx.sqrt(), covariance.yy.sqrt()], [34.9, 15.0]) < 0.02);
    let (before, after) = (steps[8][0], steps[9][0]);
    let expected_m = before.noise_m[0] * (-0.2f64).exp() + after.innovation_m[0];
    assert_near(after.noise_m[0], expected_m, 1e-9);
}

#[test]
fn the_reported_covariance_matches_the_errors_at_every_bearing() {
    let mut world = create_world(CLEAN, "[-8, -8, 8, 8]", 50);
    let observations = (0..200).flat_map(|_| advance_sensor(&mut world));
    let chi_squares =
        observations.map(|Observation { position, true_position, covariance: c, .. }| {
            let [x, y] = LocalPlane::new(true_position.to_geo_point()).project(position);
            (c.yy * x * x - 2.0 * c.xy * x * y + c.xx * y * y) / (c.xx * c.yy - c.xy * c.xy)
        });
    assert_near(compute_mean(chi_squares), 2.0, 0.05);
}

#[test]
fn bias_rotates_and_shifts_what_the_radar_reports() {
    let keys = format!("{CLEAN}\nheading_bias_deg = 3\nposition_bias_m = 200\ncorrelation_s = 0");
    let mut world = create_world(&keys, "[0, 10, 0, 10]\ndrift_mps = [0, 100]", 0);
    let observations = advance_sensor(&mut world);
    let sensor = &world.get_sensors()[0];
    let (bias, plane) = (sensor.get_bias(), LocalPlane::new(sensor.get_true_position()));
    let sin = bias.heading_deg.to_radians().sin();
    assert!(sin.abs() > 0.005);
    let east_m = compute_mean(observations.iter().map(|o| plane.project(o.position)[0]));
    assert_near(east_m, 10e3 * sin + bias.position_m[0], 5.0);
    assert_near(compute_mean(observations.iter().map(|o| o.velocity_mps[0])), 100.0 * sin, 0.15);
    let reported = sensor.build_track_list(1, UnixTime(0)).sensor_position;
    assert!(compute_distance(plane.project(reported.to_ecef()), bias.position_m) < 1e-3);
}

#[test]
fn a_slow_scan_updates_each_track_once_a_turn_at_its_true_position() {
    let keys = format!("{CLEAN}\nscan_period_s = 4.8\nsensor_range_km = 100");
    let mut world = create_world(&keys, "[20, 20, 30, 30]\nturn_rate_deg_s = 0", 200);
    let mut previous = advance_sensor(&mut world);
    let mut intervals_s = Vec::new();
    for step in 1..40 {
        let current = advance_sensor(&mut world);
        for (before, after) in previous.iter().zip(&current) {
            let age_s = f64::from(step) - after.time_s;
            assert!((0.0..4.9).contains(&age_s));
            let target = world.get_targets()[after.target as usize].unwrap();
            assert_near(after.true_position.distance_m(target.position), 200.0 * age_s, 0.05);
            if after.time_s == before.time_s {
                assert_eq!((after.position, after.innovation_m), (before.position, [0.0; 2]));
            } else {
                intervals_s.push(after.time_s - before.time_s);
            }
        }
        previous = current;
    }
    assert!(intervals_s.iter().all(|interval_s| (interval_s - 4.8).abs() < 0.1));
}

#[test]
fn tracks_break_at_their_rate_and_numbers_rest_for_a_minute() {
    let mut world =
        create_world("track_break_rate = 0.01\nfalse_track_rate = 0", "[0, 0, 5, 5]", 0);
    let (mut last_by_number, mut last_by_target) = (BTreeMap::new(), BTreeMap::new());
    let (mut break_count, mut reuse_count) = (0.0, 0);
    for step in 0..400 {
        for observation in advance_sensor(&mut world) {
            let (number, target) =
                (world.get_sensors()[0].get_number(1, &observation), observation.target);
            if let Some((last_step, last_target)) = last_by_number.insert(number, (step, target)) {
                assert!(step - last_step > 60 || (step - last_step, last_target) == (1, target));
                reuse_count += usize::from(last_target != target);
            }
            if let Some((last_step, last_number)) = last_by_target.insert(target, (step, number)) {
                assert!(
                    step - last_step <= 4 && (step - last_step == 1) == (last_number == number)
                );
                break_count += f64::from(last_number != number);
            }
        }
    }
    assert_near(break_count / (400.0 * 500.0), 0.01, 0.001);
    assert!(reuse_count > 1000);
}

#[test]
fn numbers_say_nothing_about_the_target_and_change_with_the_boot() {
    let mut world = create_world(CLEAN, "[0, 0, 5, 5]", 0);
    let observations = advance_sensor(&mut world);
    let list_numbers = |boot| -> Vec<_> {
        observations.iter().map(|o| world.get_sensors()[0].get_number(boot, o)).collect()
    };
    let (first, second) = (list_numbers(1), list_numbers(2));
    assert_near(compute_mean(first.windows(2).map(|pair| f64::from(pair[0] < pair[1]))), 0.5, 0.05);
    assert!(first.iter().zip(&second).filter(|(a, b)| a == b).count() < 25);
}

#[test]
fn clutter_appears_at_its_rate_for_2_to_8_seconds() {
    let mut world = create_world("false_track_rate = 2", "[50, 50, 50, 50]", 0);
    let mut lifetimes_s = BTreeMap::new();
    for _ in 0..1000 {
        assert_eq!(advance_sensor(&mut world).len(), world.get_sensors()[0].get_clutter().len());
        for target in world.get_sensors()[0].get_clutter() {
            assert!(target.id >= 500 && compute_distance(target.velocity_mps, [0.0; 2]) <= 5.0);
            assert!(compute_distance(target.sector_position_m, [0.0; 2]) <= 12_040.0);
            *lifetimes_s.entry(target.id).or_insert(0) += 1;
        }
    }
    assert_near(lifetimes_s.len() as f64, 2000.0, 150.0);
    assert!(lifetimes_s.values().take(1800).all(|lifetime_s| (2..=8).contains(lifetime_s)));
}

#[test]
fn a_subset_of_radars_holds_the_same_as_in_the_full_world() {
    let scenario = Scenario::load("small").unwrap();
    let id = NodeId(40);
    let other_seed = Scenario { seed: 3, ..scenario.clone() };
    let worlds = [
        World::new(&scenario),
        World::with_radars(&scenario, |i| i == id),
        World::new(&other_seed),
    ];
    let [full, subset, other] = worlds.map(|mut world| {
        (0..10).for_each(|_| world.advance());
        world.get_sensor(id).unwrap().build_track_list(1, UnixTime(0))
    });
    assert!(!full.tracks.is_empty() && full == subset && full != other);
}
