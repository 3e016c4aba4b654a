//! The recording clients of `[[radar_clients]]`.

use trackmesh_scenario::Scenario;
use trackmesh_sim::{Options, simulate};
use trackmesh_verify::{
    VerifyOptions,
    recording::{Entry, read_records},
    verify_run,
};

#[test]
fn clients_with_moving_boxes_keep_every_promise_through_a_partition_and_a_restart() {
    let text = "
        duration_s = 70
        roots = [{ position_km = [5, 5] }, { position_km = [15, 5] }, { position_km = [25, 5] }]
        radars = [{ kind = 'drone', count = 16, area_km = [0, 0, 30, 20], speed_mps = [60, 70] }]
        targets = [{ domain = 'surface', count = 200, area_km = [0, 0, 30, 20], speed_mps = [1, 20] }]
        radar_clients = [{ count = 12, box_km = 15 }, { count = 2, start_s = 5 }]
        faults = [
            { at_s = 25, duration_s = 15, action = 'partition', select = 'radar', count = 6 },
            { at_s = 45, duration_s = 3, action = 'kill', select = 'radar', count = 3 },
        ]";
    let scenario = Scenario::parse(text, "test.toml".as_ref()).unwrap();
    let directory = tempfile::tempdir().unwrap();
    simulate(&scenario, Options::default(), directory.path(), drop).unwrap();
    let report = verify_run(&[directory.path()], &VerifyOptions::default()).unwrap();
    assert!(report.has_passed(), "{}", report.format_summary());
    assert!(report.afloat_age_ms.unwrap().p50 < 800, "{}", report.format_summary());
    let mut box_count = 0;
    read_records(directory.path(), |record| {
        box_count += usize::from(matches!(record.entry, Entry::BoxRequested { .. }));
    })
    .unwrap();
    assert!(box_count > 14 + 12, "box_count is {box_count}, so the boxes hardly moved");
}

#[test]
fn twenty_clients_of_the_whole_picture_share_a_slow_channel() {
    let text = "
        duration_s = 40
        warmup_s = 12
        radio = { channel = 'shared', rate_mbit_s = 2 }
        roots = [{ position_km = [25, 5] }]
        radars = [{ kind = 'boat', count = 20, area_km = [0, 0, 50, 30], speed_mps = [5, 20] }]
        targets = [{ domain = 'surface', count = 2000, area_km = [0, 0, 50, 30], speed_mps = [1, 20] }]
        radar_clients = [{ count = 20, start_s = 12 }]";
    let scenario = Scenario::parse(text, "test.toml".as_ref()).unwrap();
    let directory = tempfile::tempdir().unwrap();
    simulate(&scenario, Options::default(), directory.path(), drop).unwrap();
    let report = verify_run(&[directory.path()], &VerifyOptions::default()).unwrap();
    assert!(report.has_passed(), "{}", report.format_summary());
    assert!(report.afloat_age_ms.unwrap().p50 < 800, "{}", report.format_summary());
}
