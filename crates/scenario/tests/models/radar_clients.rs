use std::collections::BTreeSet;

use trackmesh_scenario::Scenario;
use trackmesh_types::{GeoPoint, LocalPlane};

#[test]
fn each_client_gets_a_radar_of_its_own_and_too_many_are_refused() {
    let mut scenario = Scenario::load("afloat").unwrap();
    let radars: BTreeSet<_> = scenario.list_radar_clients().iter().map(|c| c.radar.0).collect();
    assert_eq!(radars, (6..=605).collect());
    scenario.radar_clients[1].count += 1;
    let error = Scenario::parse(&scenario.to_toml(), "test.toml".as_ref()).unwrap_err().to_string();
    assert!(error.contains("radar_clients[1].count") && error.contains("limit of 600"), "{error}");
}

#[test]
fn a_box_moves_after_a_tenth_of_its_side_also_across_the_antimeridian() {
    let mut clients = Scenario::load("afloat").unwrap().list_radar_clients();
    let plane = LocalPlane::new(GeoPoint { lat_deg: 60.0, lon_deg: 179.99 });
    let to_point = |east_m| plane.unproject([east_m, 0.0]).to_geo_point();
    let [first, second, third] = [0.0, 2990.0, 3010.0].map(|m| clients[0].update_box(to_point(m)));
    assert!(first == second && second != third);
    let is_inside =
        [-15_010.0, -14_990.0, 14_990.0, 15_010.0].map(|m| first.unwrap().contains(to_point(m)));
    assert_eq!(is_inside, [false, true, true, false]);
    assert_eq!(clients[599].update_box(to_point(0.0)), None);
}
