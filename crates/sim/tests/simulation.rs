//! Runs whole networks on virtual time.

use std::path::Path;

use trackmesh_scenario::Scenario;
use trackmesh_sim::{
    Options,
    search::{Search, generate_scenario, list_broken_promises},
    simulate,
};
use trackmesh_verify::{Report, VerifyOptions, recording::REPORT_FILE, verify_run};

/// Seeds of the fault search, each with the kind of failure that it once showed.
const REGRESSION_SEEDS: &[(u64, &str)] = &[
    // A new leader did not know that the sources of a track had ended.
    (4, "exactly_once/ghost"),
    (21, "exactly_once/ghost"),
    // An end that a partition root had confirmed never reached the global root.
    (10, "stable_ids/id_changed"),
    // A new track copied the age of the stale track that refused its source.
    (17, "no_silent_drop/wrong_age"),
    // A second registry of one partial scope issued an ID twice.
    (199, "panic"),
    // The election of a partition root took longer than three cycles.
    (37, "partial_label/no_partial_picture"),
    // After a pause, a restarted track seemed concurrent with the one that it replaced.
    (160, "exactly_once/double"),
    // Reports circled among dead heads.
    (104, "exactly_once/track_too_old"),
    // A partition showed a saved track whose end it could not learn.
    (931, "partial_label/ghost"),
    // A replica served an old picture under a confirmation that another replica had given it.
    (52467, "simulator"),
    // Every head was behind a marginal link or jammed, so the replica combined the reports.
    (22382, "balance/headless_tracks"),
    (22620, "balance/headless_tracks"),
    // A jammed radar combined its own reports, which its heads had received too.
    (22322, "balance/loads_unaccounted"),
    (22540, "balance/loads_unaccounted"),
    // A late global picture made the client refuse the partial ones.
    (21829, "partial_label/no_partial_picture"),
    // After a second in the global scope, a partition served an incomplete first picture.
    (42396, "partial_label/missing_target"),
    // A track broke before the partition root had data of it.
    (41256, "partial_label/id_changed"),
    (100447, "partial_label/id_changed"),
    // Overdue tracks took a detour to a jammed head, and then bypassed the heads.
    (100893, "balance/headless_tracks"),
    // Two sides of a zone met, and one table took the load of both.
    (100793, "balance/head_overloaded"),
    // A partition root had confirmed a read, which an old global picture then answered.
    (110075, "simulator"),
    // A cycle closed while the reports of two dead heads waited for a substitute.
    (110121, "exactly_once/track_too_old"),
    // The first request after a pause seemed to cover the ends of the pause.
    (120570, "exactly_once/double"),
    // Lost requests delayed an end.
    (120428, "exactly_once/ghost"),
    // A track had ended before its radar joined a new partition root.
    (120230, "partial_label/id_changed"),
];

fn run_scenario(scenario: &Scenario, options: Options, run_directory: &Path) -> Report {
    let outcome = simulate(scenario, options, run_directory, |_| {}).unwrap();
    assert_eq!(outcome.problems, [""; 0]);
    verify_run(&[run_directory], &VerifyOptions::default()).unwrap()
}

/// Returns each seed that fails, with the kind of the failure.
fn search_failures(seeds: impl Iterator<Item = u64> + Send) -> Vec<(u64, String)> {
    let directory = tempfile::tempdir().unwrap();
    let mut failed = Vec::new();
    let search = Search {
        scenario: None,
        options: Options::default(),
        thread_count: 2,
        output_directory: directory.path().to_owned(),
        max_recording_count: 0,
    };
    search
        .run_seeds(seeds, |seed, result| {
            failed.extend(result.failures.into_iter().map(|failure| (seed, failure.kind)));
            Ok(())
        })
        .unwrap();
    failed
}

#[test]
fn small_keeps_every_promise() {
    let directory = tempfile::tempdir().unwrap();
    let report =
        run_scenario(&Scenario::load("small").unwrap(), Options::default(), directory.path());
    assert_eq!(list_broken_promises(&report), []);
    assert_eq!(report.skipped_cycle_count, 0);
}

#[test]
fn a_seed_gives_the_same_report_on_any_number_of_threads() {
    let (scenario, options) = (generate_scenario(3), Options::default());
    let runs = [(scenario.seed, 1), (scenario.seed, 3), (scenario.seed + 1, 1)];
    let [serial, parallel, other_seed] = runs.map(|(seed, thread_count)| {
        let directory = tempfile::tempdir().unwrap();
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
        let scenario = Scenario { seed, ..scenario.clone() };
        pool.install(|| run_scenario(&scenario, options, directory.path()));
        std::fs::read_to_string(directory.path().join(REPORT_FILE)).unwrap()
    });
    assert!(serial == parallel && serial != other_seed);
}

#[test]
fn faults_beyond_the_budget_are_reported() {
    let text = "duration_s = 30\n[[roots]]\nposition_km = [0, 0]\n\
        [[radars]]\nkind = 'boat'\ncount = 3\narea_km = [0, 0, 9, 9]\nspeed_mps = [5, 5]\n\
        [[targets]]\ndomain = 'air'\ncount = 20\narea_km = [0, 0, 9, 9]\nspeed_mps = [9, 9]\n\
        [[faults]]\nat_s = 15\naction = 'kill'\nselect = 'root'\nduration_s = 2\ndisk = 'empty'";
    let scenario = Scenario::parse(text, Path::new("lost-disk.toml")).unwrap();
    let directory = tempfile::tempdir().unwrap();
    simulate(&scenario, Options::default(), directory.path(), |_| {}).unwrap();
    let report = verify_run(&[directory.path()], &VerifyOptions::default()).unwrap();
    let failures = list_broken_promises(&report);
    assert!(failures.iter().any(|f| f.kind == "saved_cycles/not_read_back"), "{failures:?}");
}

#[test]
fn generated_faults_stay_within_the_budget() {
    use trackmesh_scenario::{ActionKind, DiskState, FaultConfig, Selector::*};
    for seed in 0..500 {
        let scenario = generate_scenario(seed);
        let count_roots = |is_counted: fn(&FaultConfig) -> bool| -> u32 {
            let faults = scenario.faults.iter().filter(|fault| is_counted(fault));
            let counts = faults.map(|fault| match fault.select {
                None => scenario.roots.len() as u32,
                Some(RootLeader | RootFollower | Root) => fault.count.unwrap(),
                Some(_) => 0,
            });
            counts.sum()
        };
        let minority = scenario.roots.len() as u32 / 2;
        assert!(count_roots(|f| f.disk.is_some_and(|disk| disk != DiskState::Kept)) <= minority);
        assert!(count_roots(|f| f.action == ActionKind::ClockSkew) <= minority);
    }
}

#[test]
fn a_fixed_batch_keeps_every_promise() {
    assert_eq!(search_failures(1..=32), []);
}

#[test]
fn failures_that_the_search_found_do_not_return() {
    for (seed, kind) in search_failures(REGRESSION_SEEDS.iter().map(|&(seed, _)| seed)) {
        assert!(!REGRESSION_SEEDS.contains(&(seed, &kind)), "seed {seed} shows {kind} again");
    }
}

#[test]
fn long_messages_reach_a_partition_root_through_another_replica() {
    // The radars restart while they are cut off, so their uploads of labels need several frames.
    let roots = [0, 20, 40].map(|x_km| format!("[[roots]]\nposition_km = [{x_km}, 0]\n")).concat();
    let text = format!(
        "duration_s = 45\n{roots}\
        [[radars]]\nkind = 'boat'\ncount = 12\narea_km = [0, 0, 40, 10]\nspeed_mps = [5, 5]\n\
        [[targets]]\ndomain = 'surface'\ncount = 600\narea_km = [0, 0, 40, 20]\nspeed_mps = [1, 9]\n\
        [[faults]]\nat_s = 8\naction = 'partition'\nselect = 'radar'\ncount = 12\nduration_s = 12\n\
        [[faults]]\nat_s = 12\naction = 'kill'\nselect = 'radar'\ncount = 12\nduration_s = 1\n\
        [[faults]]\nat_s = 14\naction = 'disk_full'\nselect = 'root'\ncount = 2\nduration_s = 20"
    );
    let scenario = Scenario::parse(&text, Path::new("partial-gateway.toml")).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let report = run_scenario(&scenario, Options::default(), directory.path());
    assert_eq!(list_broken_promises(&report), []);
}
