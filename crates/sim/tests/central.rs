//! The central reference associator.

use std::path::Path;

use trackmesh_scenario::Scenario;
use trackmesh_sim::{Options, search::check_scenario};

#[test]
fn the_floor_knows_large_biases_and_keeps_ids_through_a_reboot() {
    let text = "
        duration_s = 40
        warmup_s = 1
        roots = [{ position_km = [0, 0] }]
        targets = [{ domain = 'surface', count = 60, area_km = [0, 0, 9, 9], speed_mps = [1, 20] }]
        faults = [{ at_s = 20.5, action = 'kill', duration_s = 2, select = 'radar', count = 2 }]
        [[radars]]
        kind = 'boat'
        count = 6
        area_km = [0, 0, 9, 9]
        speed_mps = [2, 10]
        heading_bias_deg = 5
        position_bias_m = 300
    ";
    let scenario = Scenario::parse(text, Path::new("central.toml")).unwrap();
    let options = Options { is_central: true, ..Options::default() };
    let directory = tempfile::tempdir().unwrap();
    let result = check_scenario(&scenario, options, directory.path()).unwrap();
    assert_eq!(result.failures, []);
    assert_eq!(result.report.unwrap().siap.total.impure_share, Some(0.0));
}

#[test]
fn radio_reach_and_transponders_are_not_demanded_of_the_central_associator() {
    let text = "
        duration_s = 40
        roots = [{ position_km = [0, 0] }]
        radars = [
            { kind = 'boat', count = 3, area_km = [0, 0, 5, 5], speed_mps = [2, 10] },
            { kind = 'boat', count = 3, area_km = [70, 0, 75, 5], speed_mps = [2, 10] },
        ]
        [[targets]]
        domain = 'surface'
        count = 60
        area_km = [0, 0, 75, 5]
        speed_mps = [1, 20]
        transponder_share = 0.5
    ";
    let scenario = Scenario::parse(text, Path::new("central.toml")).unwrap();
    let options = Options { is_central: true, ..Options::default() };
    let directory = tempfile::tempdir().unwrap();
    assert_eq!(check_scenario(&scenario, options, directory.path()).unwrap().failures, []);
}
