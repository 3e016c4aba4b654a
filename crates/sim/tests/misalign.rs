//! A `misalign` fault must reach the nodes and the ground truth of the checker alike.

use std::path::Path;

use trackmesh_scenario::Scenario;
use trackmesh_sim::{Options, simulate};
use trackmesh_types::Cycle;
use trackmesh_verify::{Table, write_table};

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
