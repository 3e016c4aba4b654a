//! A `misalign` fault reaches the nodes and the checker alike, and the nodes correct it.

use std::path::Path;

use trackmesh_scenario::Scenario;
use trackmesh_sim::{Options, simulate};
use trackmesh_types::Cycle;
use trackmesh_verify::{Table, VerifyOptions, verify_run, write_table};

/// The target is 5 km north of the only radar, which plots it 5 km south from 10 s to 20 s.
const SCENARIO: &str = "duration_s = 30\norigin = [0, 0]\n[[roots]]\nposition_km = [0, 0]\n\
    [[radars]]\nkind = 'truck'\ncount = 1\narea_km = [0, 0, 0, 0]\nspeed_mps = [0, 0]\n\
    false_track_rate = 0\ntrack_break_rate = 0\n\
    [[targets]]\ndomain = 'surface'\ncount = 1\narea_km = [0, 5, 0, 5]\nspeed_mps = [0, 0]\n\
    [[faults]]\nat_s = 10\nduration_s = 10\naction = 'misalign'\nselect = 'radar'\nheading_deg = 180";

fn read_latitudes_deg(run_directory: &Path, table: Table, step: u64) -> Vec<f64> {
    let mut csv = Vec::new();
    let cycles = Cycle(step)..=Cycle(step);
    write_table(&[run_directory.to_owned()], None, table, cycles, &mut csv).unwrap();
    let mut rows = str::from_utf8(&csv).unwrap().lines().map(|line| line.split(','));
    let column = rows.next().unwrap().position(|name| name == "lat").unwrap();
    rows.map(|mut row| row.nth(column).unwrap().parse().unwrap()).collect()
}

#[test]
fn the_picture_and_the_truth_table_show_the_misaligned_track() {
    let scenario = Scenario::parse(SCENARIO, Path::new("misalign.toml")).unwrap();
    let directory = tempfile::tempdir().unwrap();
    simulate(&scenario, Options::default(), directory.path(), |_| {}).unwrap();
    for (step, expected_deg) in [(9, 0.0452), (19, -0.0452), (29, 0.0452)] {
        for table in [Table::Tracks, Table::Pictures] {
            let latitudes_deg = read_latitudes_deg(directory.path(), table, step);
            let is_expected = |latitude_deg: &f64| (latitude_deg - expected_deg).abs() < 0.001;
            assert!(latitudes_deg.iter().any(is_expected), "step {step}: {latitudes_deg:?}");
        }
    }
}

/// Five radars with overlapping coverage, which all have a radio link to the roots.
const OVERLAPPING_RADARS: &str = "duration_s = 60\n\
    roots = [{ position_km = [10, 10] }, { position_km = [12, 10] }, { position_km = [14, 10] }]\n\
    radars = [{ kind = 'boat', count = 5, area_km = [5, 5, 20, 15], speed_mps = [5, 20] }]\n\
    targets = [{ domain = 'surface', count = 80, area_km = [0, 0, 25, 20], speed_mps = [1, 20] },\
    { domain = 'air', count = 20, area_km = [0, 0, 25, 20], speed_mps = [30, 280] }]\n";

fn assert_promises_hold(faults: &str) {
    let text = format!("{OVERLAPPING_RADARS}faults = [{faults}]");
    let scenario = Scenario::parse(&text, Path::new("misalign.toml")).unwrap();
    let directory = tempfile::tempdir().unwrap();
    simulate(&scenario, Options::default(), directory.path(), |_| {}).unwrap();
    let report = verify_run(&[directory.path().to_owned()], &VerifyOptions::default()).unwrap();
    assert!(report.promises.exactly_once.checked > 2000);
    assert!(report.passed, "{faults}: {:#?}", report.promises);
}

#[test]
fn a_misaligned_radar_is_corrected_at_the_start_and_at_the_end_of_its_fault() {
    for start_s in [0, 10] {
        for error in ["heading_deg = 10", "heading_deg = -90", "offset_m = [3000, -2000]"] {
            assert_promises_hold(&format!(
                "{{ at_s = {start_s}, duration_s = 27, action = 'misalign', select = 'radar', {error} }}"
            ));
        }
    }
}

#[test]
fn a_correction_outlasts_a_failover_and_a_restart_of_every_radar() {
    assert_promises_hold(
        "{ at_s = 10, duration_s = 50, action = 'misalign', select = 'radar', heading_deg = 90 },\
         { at_s = 32, duration_s = 3, action = 'kill', select = 'root_leader' },\
         { at_s = 42, duration_s = 2, action = 'kill', select = 'radar', count = 5 }",
    );
}
