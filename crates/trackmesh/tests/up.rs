//! `trackmesh up` on a tiny scenario. A busy host may break the promises that have deadlines, so
//! these tests check the machinery and the other promises, and leave deadlines to the simulated tests.

mod common;

use std::{collections::BTreeSet, fs, path::Path};

use common::{Program, wait_until};
use nix::sys::signal::Signal;
use serde_json::Value;
use tempfile::TempDir;
use trackmesh_runtime::clock;
use trackmesh_types::UnixTime;
use trackmesh_verify::recording::{Entry, read_records};

const SCENARIO: &str = r#"
duration_s = 12
warmup_s = 6
clients = 2
roots = [{ position_km = [0, 0] }, { position_km = [5, 0] }, { position_km = [10, 0] }]
radars = [{ kind = "boat", count = 5, area_km = [0, 2, 10, 10], speed_mps = [5, 10] }]
targets = [{ domain = "surface", count = 30, area_km = [0, 0, 10, 10], speed_mps = [1, 10] }]
"#;

const FAULTS: &str = r#"
faults = [
  { at_s = 6, action = "kill", select = "root", duration_s = 2, disk = "empty" },
  { at_s = 7, action = "pause", select = "radar", duration_s = 1 },
]
"#;

/// No root tier forms unless the launchers are set up 1 s before `--start-time`.
const START_DELAY_S: u64 = 10;

/// The kinds of violation that no delay of a process can cause or excuse.
const TIMING_INDEPENDENT_KINDS: [&str; 9] = [
    "picture_early",
    "id_reused",
    "source_listed_twice",
    "id_left_without_end",
    "end_not_delivered",
    "missing_reset",
    "false_global",
    "wrong_domain",
    "invalid_hint",
];

fn create_directory(scenario: &str) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("tiny.toml"), scenario).unwrap();
    directory
}

fn read_json(path: &Path) -> Option<Value> {
    serde_json::from_slice(&fs::read(path).ok()?).ok()
}

fn list_pids(run_directory: &Path) -> Vec<u64> {
    let list = wait_until("nodes.json exists", || read_json(&run_directory.join("nodes.json")));
    list["nodes"].as_array().unwrap().iter().filter_map(|node| node["pid"].as_u64()).collect()
}

/// A zombie counts as ended, because the init process of a container may never reap it.
/// Its other threads must have exited too, since they keep its sockets open.
/// A process whose working directory is not `directory` has only reused the `pid`.
fn has_ended(directory: &Path, pid: u64) -> bool {
    let is_zombie =
        |status: String| status.contains("State:\tZ") && status.contains("Threads:\t1\n");
    fs::read_link(format!("/proc/{pid}/cwd"))
        .is_ok_and(|it| it != directory.canonicalize().unwrap())
        || fs::read_to_string(format!("/proc/{pid}/status")).map_or(true, is_zombie)
}

fn have_all_ended(directory: &Path, pids: &[u64]) -> bool {
    pids.iter().all(|&pid| has_ended(directory, pid))
}

fn list_entries(run_directory: &Path) -> Vec<Entry> {
    let mut entries = Vec::new();
    // The directory does not exist before the launcher has started.
    let _ = read_records(run_directory, |record| entries.push(record.entry));
    entries
}

fn find_newest_time(run_directory: &Path, is_match: impl Fn(&Entry) -> bool) -> Option<UnixTime> {
    let mut newest_time = None;
    read_records(run_directory, |record| {
        newest_time = newest_time.max(is_match(&record.entry).then_some(record.time));
    })
    .unwrap();
    newest_time
}

fn count_entries(entries: &[Entry], is_match: impl Fn(&Entry) -> bool) -> usize {
    entries.iter().filter(|entry| is_match(entry)).count()
}

/// Asserts that clients got global pictures, and that all three replicas returned each unchanged.
fn assert_read_back(entries: &[Entry]) {
    let mut picture_count = 0;
    for entry in entries {
        if let Entry::Received { scope: trackmesh_types::Scope::Global, digest, .. } = entry {
            let is_copy = |entry: &Entry| matches!(entry, Entry::ReadBack { digest: Some(saved), .. } if saved == digest);
            assert_eq!(count_entries(entries, is_copy), 3, "{entry:?}");
            picture_count += 1;
        }
    }
    assert!(picture_count > 0);
}

/// Also asserts that the pictures hold most due targets. A late track still matches its target.
fn assert_timing_independent_promises(report: &Value) {
    let promises = &report["promises"];
    assert_eq!(promises["saved_cycles"]["violations"], 0, "{promises:#}");
    for tally in promises.as_object().unwrap().values() {
        for kind in TIMING_INDEPENDENT_KINDS {
            assert!(tally["kinds"].as_object().unwrap().get(kind).is_none(), "{kind}: {tally:#}");
        }
    }
    let tally = &promises["exactly_once"];
    let missing_count = tally["kinds"]["missing_target"]["violations"].as_u64().unwrap_or(0);
    assert!(2 * missing_count < tally["checked"].as_u64().unwrap(), "{tally:#}");
}

#[test]
fn a_run_applies_its_faults_reads_back_and_stops_every_process() {
    let directory = create_directory(&format!("{SCENARIO}{FAULTS}"));
    let run_directory = directory.path().join("run");
    let arguments = "up tiny.toml --out run --log-filter trackmesh_replication=debug";
    let launcher = Program::start(directory.path(), arguments);
    let pids = list_pids(&run_directory);
    assert_eq!(BTreeSet::from_iter(&pids).len(), 8);
    let second_launcher = Program::start(directory.path(), "up tiny.toml --out run");
    assert_eq!(second_launcher.wait_for_exit_code(), Some(2));
    assert!(matches!(launcher.wait_for_exit_code(), Some(0 | 1)));
    assert!(have_all_ended(directory.path(), &[pids, list_pids(&run_directory)].concat()));
    assert!(fs::read_to_string(run_directory.join("nodes.log")).unwrap().contains("DEBUG"));

    let entries = list_entries(&run_directory);
    assert_eq!(count_entries(&entries, |e| matches!(e, Entry::NodeDied { .. })), 1);
    assert_eq!(count_entries(&entries, |e| matches!(e, Entry::NodeStarted { boot: 2, .. })), 1);
    assert_eq!(count_entries(&entries, |e| matches!(e, Entry::FaultEnded { .. })), 2);
    assert_read_back(&entries);
    let report = read_json(&run_directory.join("report.json")).unwrap();
    assert_eq!(report["mode"], "processes");
    assert_timing_independent_promises(&report);
}

#[test]
fn the_nodes_die_with_their_launcher() {
    let directory = create_directory(SCENARIO);
    let launcher = Program::start(directory.path(), "up tiny.toml --out run --forever");
    let pids = list_pids(&directory.path().join("run"));
    assert!(!pids.iter().any(|&pid| has_ended(directory.path(), pid)));
    launcher.send_signal(Signal::SIGKILL);
    wait_until("every node has ended", || have_all_ended(directory.path(), &pids).then_some(()));
}

#[test]
fn three_launchers_share_a_run_and_one_resumes_after_its_death() {
    let directory = create_directory(SCENARIO);
    let path = directory.path();
    assert_eq!(Program::start(path, "keygen run.key").wait_for_exit_code(), Some(0));
    // The process ID keeps these loopback addresses apart from those of other test runs.
    let [_, _, high, low] = std::process::id().to_be_bytes();
    let hosts = [1, 2, 3].map(|index| format!("127.{high}.{low}.{}:9000", 200 + index)).join(",");
    let start_time = clock::read_wall_clock().to_cycle() + START_DELAY_S;
    let start_launcher = |index: usize| {
        let share = format!("--hosts {hosts} --host-index {index} --start-time {start_time}");
        let paths = format!("--key-file run.key --out host{index} --data data{index}");
        Program::start(path, &format!("up tiny.toml --duration-s 20 {share} {paths}"))
    };
    let [first, second, third] = [0, 1, 2].map(start_launcher);
    let is_sync = |entry: &Entry| matches!(entry, Entry::Synced { .. });
    let has_synced = || list_entries(&path.join("host1")).iter().any(is_sync).then_some(());
    wait_until("replica 2 has synced a picture", has_synced);
    let pids = list_pids(&path.join("host1"));
    let find_feed_time = || find_newest_time(&path.join("host1"), |e| *e == Entry::FeedStarted);
    let now = clock::read_wall_clock();
    let feed_time = wait_until("a cycle is fed", || find_feed_time().filter(|&time| time > now));
    drop(second);
    wait_until("its nodes have ended", || have_all_ended(path, &pids).then_some(()));
    for launcher in [start_launcher(1), first, third] {
        assert_eq!(launcher.wait_for_exit_code(), Some(0));
    }

    let entries = ["host0", "host1", "host2"].map(|name| list_entries(&path.join(name))).concat();
    assert_eq!(count_entries(&entries, |e| matches!(e, Entry::NodeDied { .. })), 3);
    assert_eq!(count_entries(&entries, |e| matches!(e, Entry::NodeStarted { boot: 2, .. })), 3);
    let death_time = find_newest_time(&path.join("host1"), |e| matches!(e, Entry::NodeDied { .. }));
    assert!(death_time > Some(feed_time), "death at {death_time:?}, feed at {feed_time:?}");
    assert_read_back(&entries);
    let checker = Program::start(path, "verify host0 host1 host2");
    assert!(matches!(checker.wait_for_exit_code(), Some(0 | 1)));
}
