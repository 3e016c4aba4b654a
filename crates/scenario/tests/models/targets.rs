use trackmesh_scenario::{Projection, TargetState, World};
use trackmesh_types::{GeoPoint, LocalPlane};

use crate::{assert_near, compute_distance, compute_mean, parse_scenario};

/// Returns the states at each step.
fn record_states(top_keys: &str, group_keys: &str, step_count: u32) -> Vec<Vec<TargetState>> {
    let text = format!("{top_keys}\n[[targets]]\ndomain = 'air'\n{group_keys}");
    let mut world = World::new(&parse_scenario(&text));
    let compute_step = |_| {
        world.advance();
        world.get_targets().iter().flatten().copied().collect()
    };
    (0..step_count).map(compute_step).collect()
}

#[test]
fn the_projection_keeps_distance_and_azimuth_from_the_origin() {
    // The geodesic from Flinders Peak to Buninyong: 54,972.271 m at an azimuth of 306°52'05.37".
    let projection = Projection::new(GeoPoint { lat_deg: -37.95103342, lon_deg: 144.42486789 });
    let (sin, cos) = 306.868158_f64.to_radians().sin_cos();
    let position_m = [54_972.271 * sin, 54_972.271 * cos];
    let expected = GeoPoint { lat_deg: -37.65282114, lon_deg: 143.92649553 };
    assert!(projection.unproject(position_m).to_ecef().distance_m(expected.to_ecef()) < 0.01);
    assert!(compute_distance(projection.project(expected), position_m) < 0.01);
}

#[test]
fn paths_are_continuous_across_the_antimeridian_and_respect_the_turn_rate() {
    let motions = ["wander", "lane", "formation"];
    for (motion, acceleration_mps2) in motions.into_iter().flat_map(|m| [(m, 0), (m, 4)]) {
        let keys = format!(
            "count = 40\narea_km = [300, 100, 320, 105]\nspeed_mps = [30, 280]\n\
             drift_mps = [20, -5]\nmotion = '{motion}'\nacceleration_mps2 = {acceleration_mps2}"
        );
        for pair in record_states("origin = [-60, 174.4]", &keys, 400).windows(2) {
            for (before, after) in pair[0].iter().zip(&pair[1]) {
                let plane = LocalPlane::new(before.position.to_geo_point());
                let velocity_mps = plane.map_axes_at(after.position).apply(after.velocity_mps);
                let limit_mps2 = before.max_acceleration_mps2 * 1.01;
                assert!(compute_distance(before.velocity_mps, velocity_mps) <= limit_mps2);
                let mean_mps = [0, 1].map(|i| (before.velocity_mps[i] + velocity_mps[i]) / 2.0);
                assert!(
                    compute_distance(plane.project(after.position), mean_mps) < limit_mps2 / 4.0
                );
            }
        }
    }
}

#[test]
fn speed_and_altitude_approach_drawn_values_at_their_rates() {
    let keys = "count = 300\narea_km = [0, 0, 90, 90]\nspeed_mps = [50, 150]\n\
                altitude_m = [1000, 3000]\nacceleration_mps2 = 2\nclimb_mps = 40";
    let steps = record_states("", keys, 900);
    let get_speed: fn(&TargetState) -> f64 = |s| compute_distance(s.velocity_mps, [0.0; 2]);
    let get_altitude: fn(&TargetState) -> f64 = |s| s.altitude_m.unwrap();
    for (get_value, low, high, rate) in
        [(get_speed, 50.0, 150.0, 2.0), (get_altitude, 1e3, 3e3, 40.0)]
    {
        assert!(steps.iter().flatten().all(|s| (low - 0.01..high + 0.01).contains(&get_value(s))));
        let changes: Vec<_> = (steps.windows(2).flat_map(|pair| pair[0].iter().zip(&pair[1])))
            .map(|(before, after)| (get_value(after) - get_value(before)).abs() / rate)
            .collect();
        assert!(changes.iter().all(|&change| change < 1.001));
        // Only the second in which a change starts or ends shows a part of the rate.
        let compute_share = |f: fn(f64) -> bool| compute_mean(changes.iter().map(|&c| f(c).into()));
        assert!(compute_share(|change| change > 0.999) > 0.12);
        assert!(compute_share(|change| (0.001..0.999).contains(&change)) < 0.04);
        // After many legs, a value is independent of the initial one.
        let pairs = steps[0].iter().zip(&steps[899]);
        let mean_change = compute_mean(pairs.map(|(a, b)| (get_value(a) - get_value(b)).abs()));
        assert_near(mean_change / (high - low), 1.0 / 3.0, 0.05);
    }
}

#[test]
fn accelerating_targets_turn_back_at_the_edge_of_their_area() {
    let keys = "count = 500\narea_km = [0, 0, 5, 5]\nspeed_mps = [0, 40]\nacceleration_mps2 = 0.5\n\
                turn_rate_deg_s = 90";
    for state in record_states("", keys, 600).iter().flatten() {
        // The widest turn has a radius of 85 m.
        assert!(state.sector_position_m.iter().all(|m| (m - 2500.0).abs() < 2500.0 + 4.0 * 85.0));
    }
}

#[test]
fn wandering_targets_stay_spread_over_their_area() {
    let keys = "count = 2000\narea_km = [0, 0, 20, 20]\nspeed_mps = [20, 20]";
    let states = record_states("", keys, 900).pop().unwrap();
    let offsets_m = states.iter().map(|s| s.sector_position_m.map(|m| (m - 10e3).abs()));
    // The widest turn has a radius of 1,273 m.
    assert!(offsets_m.clone().all(|[x, y]| x.max(y) < 10e3 + 3.0 * 1273.0));
    assert_near(compute_mean(offsets_m.map(|[x, _]| f64::from(x < 5e3))), 0.5, 0.05);
}

#[test]
fn lane_traffic_runs_both_ways_along_the_longer_side() {
    let keys = "count = 500\narea_km = [0, 0, 2, 20]\nspeed_mps = [15, 15]\nmotion = 'lane'";
    let states = record_states("", keys, 2000).pop().unwrap();
    let compute_share =
        |f: fn(&TargetState) -> bool| compute_mean(states.iter().map(|s| f(s).into()));
    assert!(compute_share(|s| s.velocity_mps[0].abs() < 15.0 * 10.1_f64.to_radians().sin()) > 0.9);
    assert!(compute_share(|s| (s.sector_position_m[0] - 1e3).abs() < 1.2e3) > 0.97);
    assert_eq!(compute_share(|s| (s.sector_position_m[1] - 10e3).abs() < 11.2e3), 1.0);
    assert_near(compute_share(|s| s.velocity_mps[1] > 0.0), 0.5, 0.07);
}

#[test]
fn a_formation_keeps_its_grid() {
    let keys = "count = 10\narea_km = [0, 0, 50, 50]\nspeed_mps = [99, 200]\nmotion = 'formation'";
    for states in record_states("", keys, 200) {
        let measure =
            |i: usize| compute_distance(states[0].sector_position_m, states[i].sector_position_m);
        assert_near(measure(1), 300.0, 1e-6);
        assert_near(measure(4), 300.0 * 2f64.sqrt(), 1e-6);
        assert!(states[0].altitude_m == states[7].altitude_m);
        assert!(states[0].altitude_m != states[8].altitude_m);
    }
}

#[test]
fn a_group_appears_evenly_and_vanishes_at_once() {
    let keys = "count = 100\narea_km = [0, 0, 5, 5]\nspeed_mps = [1, 2]\n\
                start_s = 2\nramp_s = 4\nend_s = 8";
    let counts: Vec<_> = record_states("", keys, 9).iter().map(Vec::len).collect();
    assert_eq!(counts, [0, 0, 1, 26, 51, 76, 100, 100, 0]);
}
