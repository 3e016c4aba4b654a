//! Runs whole networks on virtual time.

use std::path::Path;

use trackmesh_scenario::{ChannelModel, Scenario};
use trackmesh_sim::{
    Options,
    search::{
        RunResult, Search,
        budget::{Budget, Excess},
        check_seed, generate_scenario, list_broken_promises,
        measurement::{ANY_KIND, Measurement},
    },
    simulate,
};
use trackmesh_verify::{Report, VerifyOptions, recording::REPORT_FILE, verify_run};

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
    [ChannelModel::Separate, ChannelModel::Shared, ChannelModel::Csma]
        .into_iter()
        .for_each(assert_deterministic);
}

fn assert_deterministic(channel: ChannelModel) {
    let (mut scenario, options) = (generate_scenario(3), Options::default());
    scenario.radio.channel = channel;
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
fn generated_scenarios_are_valid_and_cover_drift_long_faults_and_manoeuvres() {
    let mut counts = [0; 3];
    for scenario in (0..500).map(generate_scenario) {
        assert_eq!(
            Scenario::parse(&scenario.to_toml(), Path::new("saved.toml")).unwrap(),
            scenario
        );
        let mut ends_s = scenario.list_faults().into_iter().map(|fault| fault.end_s.unwrap());
        assert!(ends_s.all(|end_s| end_s + 17.99 <= scenario.duration_s.into()));
        counts[0] += u32::from(scenario.radars.iter().any(|group| group.drift_mps != [0.0; 2]));
        counts[1] += u32::from(scenario.faults.iter().any(|fault| fault.duration_s > Some(15.0)));
        counts[2] += u32::from(scenario.targets.iter().any(|group| group.climb_mps > 0.0));
    }
    assert!(counts.iter().all(|count| (100..300).contains(count)), "{counts:?}");
}

#[test]
fn a_search_replaces_the_seed_and_keeps_only_failing_recordings() {
    // Without radars, the promises about tracks have nothing to check, and so fail.
    let tiny = Scenario::load("tiny").unwrap();
    for scenario in [Scenario { radars: Vec::new(), ..tiny.clone() }, tiny] {
        let must_fail = scenario.radars.is_empty();
        let directory = tempfile::tempdir().unwrap();
        let search = Search {
            scenario: Some(scenario),
            options: Options::default(),
            thread_count: 1,
            output_directory: directory.path().to_owned(),
            max_recording_count: 2,
        };
        let mut failed_seeds = Vec::new();
        let record_failure = |seed, result: RunResult| {
            failed_seeds.extend(result.failures.first().map(|_| seed));
            Ok(())
        };
        search.run_seeds(7..10, record_failure).unwrap();
        assert_eq!(failed_seeds, if must_fail { vec![7, 8, 9] } else { vec![] });
        failed_seeds.truncate(2);
        let entries = directory.path().read_dir().unwrap();
        let mut seeds: Vec<_> = entries
            .map(|entry| Scenario::load_saved(entry.unwrap().path()).unwrap().seed)
            .collect();
        seeds.sort_unstable();
        assert_eq!(seeds, failed_seeds);
    }
}

#[test]
fn a_collapsed_network_exceeds_the_budget_of_a_working_one() {
    let measure_sample = |rate_mbit_s| -> Vec<_> {
        let mut scenario = Scenario { duration_s: 25, ..Scenario::load("tiny").unwrap() };
        scenario.radio.rate_mbit_s = rate_mbit_s;
        let measure_seed = |seed| {
            let directory = tempfile::tempdir().unwrap();
            let result = check_seed(Some(&scenario), seed, Options::default(), directory.path());
            Measurement::from_result(&result.unwrap(), Options::default())
        };
        (1..=10).map(measure_seed).collect()
    };
    let [working, collapsed] = [10.0, 0.005].map(measure_sample);
    let budget = Budget::from_sample(&working);
    assert!(budget.list_excesses(&working).is_empty());
    let mut excesses = budget.list_excesses(&collapsed).into_iter().filter(Excess::is_significant);
    assert!(excesses.any(|excess| excess.description.starts_with(ANY_KIND)));
}

#[test]
fn a_second_head_of_a_small_network_keeps_balance() {
    assert_eq!(search_failures(700_484..=700_484), []);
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
