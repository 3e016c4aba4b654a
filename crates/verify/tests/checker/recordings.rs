//! Several hosts, external faults, damaged files, and the tables for outside checkers.

use std::{fs, path::Path};

use proptest::{prelude::*, sample::Index, test_runner::RngSeed};
use trackmesh_types::Cycle;
use trackmesh_verify::{
    Table, VerifyError, VerifyOptions,
    ViolationKind::*,
    recording::{BackgroundRecorder, Entry},
    verify_run, write_table,
};

use crate::ideal::*;

fn make_small_run() -> Run {
    let targets = "{ domain = 'surface', count = 4, area_km = [2, 2, 8, 8], speed_mps = [0, 0] }";
    Run::new(&describe_still_sector(targets))
}

/// Moves the third replica and the second client to a second host.
fn split_hosts(mut first: Recording) -> [Recording; 2] {
    let is_moved = |(_, entry): &mut (f64, Entry)| match entry {
        Entry::NodeStarted { node, .. }
        | Entry::Synced { node, .. }
        | Entry::ReadBack { node, .. } => *node == ROOTS[2],
        Entry::ClientStarted { client, .. } => *client == 1,
        _ => false,
    };
    let second = Recording {
        scenario: first.scenario.clone(),
        events: first.events.extract_if(.., is_moved).chain([(20.0, Entry::RunEnded)]).collect(),
        receipts: first.receipts.extract_if(.., |receipt| receipt.client == 1).collect(),
    };
    [first, second]
}

fn verify_hosts(hosts: [Recording; 2]) -> Result<trackmesh_verify::Report, VerifyError> {
    let directories = hosts.map(|recording| {
        let directory = tempfile::tempdir().unwrap();
        recording.write(directory.path());
        directory
    });
    verify_run(&directories, &VerifyOptions::default())
}

#[test]
fn two_hosts_give_the_report_of_one() {
    let report = verify_hosts(split_hosts(make_small_run().deliver())).unwrap();
    assert_eq!(report, make_small_run().verify());
    assert_violations(&report, &[]);
}

#[test]
fn the_background_recorder_gives_the_report_of_the_direct_one() {
    let directory = tempfile::tempdir().unwrap();
    let mut recording = make_small_run().deliver();
    let recorder = BackgroundRecorder::spawn(directory.path()).unwrap();
    recording.receipts.drain(..).for_each(|receipt| recorder.record(receipt));
    recorder.finish().unwrap();
    recording.write(directory.path());
    let report = verify_run(&[directory.path()], &VerifyOptions::default()).unwrap();
    assert_eq!(report, make_small_run().verify());
}

/// The first release recorded this run. Its own checker counted the same checks.
#[test]
fn a_recording_of_the_first_release_opens_whole() {
    let recording = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/recording_1");
    let directory = tempfile::tempdir().unwrap();
    for name in [
        "run.json",
        "scenario.toml",
        "events/simulator.0.log",
        "events/clients.0.log",
        "pictures/clients.0.log",
    ] {
        let path = directory.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::copy(recording.join(name), path).unwrap();
    }
    let report = verify_run(&[directory.path()], &VerifyOptions::default()).unwrap();
    let promises = &report.promises;
    let tallies = [&promises.saved_cycles, &promises.exactly_once, &promises.balance];
    assert!(tallies.iter().all(|tally| tally.has_held()), "{}", report.format_summary());
    assert_eq!(tallies.map(|tally| tally.checked), [54, 36, 4]);
    assert_eq!(report.head_count, Some(1.0));
}

#[test]
fn a_host_whose_recording_stops_is_dead_from_then_on() {
    let [first, mut second] = split_hosts(make_small_run().deliver());
    second.events.retain(|(time_s, _)| *time_s < 15.0);
    second.receipts.retain(|receipt| receipt.time < to_time(15.0));
    let report = verify_hosts([first, second]).unwrap();
    assert_violations(&report, &[]);
    assert_eq!([13, 14].map(|step| report.cycles[step].is_balance_checked), [true, false]);
}

#[test]
fn recordings_of_different_runs_are_refused() {
    let [first, mut second] = split_hosts(make_small_run().deliver());
    second.scenario.seed += 1;
    assert!(matches!(verify_hosts([first, second]), Err(VerifyError::DifferentRuns(..))));
}

#[test]
fn an_external_fault_explains_a_gap() {
    let directory = tempfile::tempdir().unwrap();
    let mut recording = make_small_run().deliver();
    recording.skip_pictures(1, 12..17);
    recording.write(directory.path());
    let report = verify_run(&[directory.path()], &VerifyOptions::default()).unwrap();
    assert_violations(&report, &[("exactly_once", PictureGap)]);

    let path = directory.path().join("faults.toml");
    let options = VerifyOptions { external_faults: Some(path.clone()), ..VerifyOptions::default() };
    let verify_with_fault = |node: u16| {
        let (start, end) = (to_cycle(12), to_cycle(17));
        let fault = format!("nodes = [{node}]\nstart_unix_s = {start}\nend_unix_s = {end}");
        fs::write(&path, format!("[[faults]]\naction = 'pause'\nclients = [1]\n{fault}")).unwrap();
        verify_run(&[directory.path()], &options)
    };
    let report = verify_with_fault(3).unwrap();
    assert_violations(&report, &[]);
    assert_eq!(report.faults[0].nodes, [ROOTS[2]]);
    assert!(matches!(verify_with_fault(99), Err(VerifyError::UnknownNode(_))));
}

fn read_table(directory: &Path, table: Table, cycle: Cycle) -> Vec<String> {
    let mut output = Vec::new();
    write_table(&[directory.to_owned()], None, table, cycle..=cycle, &mut output).unwrap();
    String::from_utf8(output).unwrap().lines().map(str::to_owned).collect()
}

#[test]
fn the_tables_follow_the_node_states() {
    let directory = tempfile::tempdir().unwrap();
    let mut run = make_small_run();
    run.events.push((5.0, Entry::NodeDied { node: HEADS[0], is_crash: false }));
    run.events.push((5.0, Entry::NodePaused { node: HEADS[1] }));
    run.deliver().write(directory.path());
    let read = |table| read_table(directory.path(), table, to_cycle(6));

    let tracks = read(Table::Tracks);
    assert_eq!(tracks[0], "cycle,radar,boot,track,target,lat,lon,true_lat,true_lon");
    assert_eq!(tracks.len(), 1 + 4 * 4);
    let nodes = read(Table::Nodes);
    let states: Vec<_> = nodes.iter().map(|row| row.split(',').nth(2).unwrap()).collect();
    assert_eq!(states[3..7], ["running", "dead", "paused", "running"]);
    let links = read(Table::Links);
    assert_eq!(links.len(), 1 + 8 * 7);
    assert_eq!([&links[1], &links[3]], ["1800000006,1,2,0.000000", "1800000006,1,4,0.100000"]);
    assert!(read(Table::Targets)[1..].iter().all(|row| row.ends_with(",3,true")));
    assert_eq!(read(Table::Pictures), read_table(directory.path(), Table::Pictures, Cycle(6)));
    assert_eq!(read(Table::Pictures).len(), 1 + 4);
    let deliveries = read(Table::Deliveries);
    assert_eq!(deliveries.len(), 2);
    let delivery: serde_json::Value = serde_json::from_str(&deliveries[1]).unwrap();
    assert_eq!([&delivery["client"], &delivery["picture"]["cycle"]], [1, 1_800_000_006]);
    assert_eq!(delivery["picture"]["tracks"].as_array().unwrap().len(), 4);
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, rng_seed: RngSeed::Fixed(1), ..<_>::default() })]

    /// A damaged log gives an error or a report, and a changed byte never passes unnoticed.
    #[test]
    fn a_damaged_log_causes_no_panic(
        name in prop::sample::select(&["events/ideal.0.log", "events/clients.0.log", "pictures/clients.0.log"]),
        offset: Index,
        tail in prop::option::of(prop::collection::vec(any::<u8>(), 0..64)),
    ) {
        let directory = tempfile::tempdir().unwrap();
        make_small_run().deliver().write(directory.path());
        let intact = verify_run(&[directory.path()], &VerifyOptions::default()).unwrap();
        let path = directory.path().join(name);
        let mut bytes = fs::read(&path).unwrap();
        let offset = offset.index(bytes.len());
        match &tail {
            Some(tail) => bytes = [&bytes[..offset], tail].concat(),
            None => bytes[offset] ^= 0x40,
        }
        fs::write(&path, bytes).unwrap();
        let result = verify_run(&[directory.path()], &VerifyOptions::default());
        prop_assert!(tail.is_some() || result.ok() != Some(intact));
    }
}
