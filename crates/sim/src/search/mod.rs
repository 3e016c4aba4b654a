//! The fault search: simulates and checks one random scenario for each seed.

mod generate;

use std::{
    fs,
    panic::{AssertUnwindSafe, catch_unwind},
    path::Path,
    sync::Mutex,
    sync::mpsc,
    thread,
};

pub use generate::generate_case;
use trackmesh_scenario::Scenario;
use trackmesh_verify::{Report, VerifyOptions, verify_run};

use crate::{Options, simulate};

const EXTENDED_DURATION_S: u32 = 300;

/// One kind of failure in one run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure {
    /// Equal for the same symptom in different runs, such as `exactly_once/double`.
    pub kind: String,
    pub detail: String,
}

/// Simulates and checks the case of `seed` in `run_directory`. An empty result is a pass.
pub fn run_seed(seed: u64, run_directory: &Path) -> anyhow::Result<Vec<Failure>> {
    let (mut scenario, options) = generate_case(seed);
    let mut failures = run_case(&scenario, options, run_directory)?;
    // `balance` applies only after ten stable cycles, which a thin network can take long to reach.
    // Likewise, no radar may have come within reach of a replica yet.
    if !failures.is_empty() && failures.iter().all(|failure| failure.kind.ends_with("/unchecked")) {
        scenario.duration_s = EXTENDED_DURATION_S;
        failures = run_case(&scenario, options, run_directory)?;
    }
    Ok(failures)
}

fn run_case(
    scenario: &Scenario,
    options: Options,
    run_directory: &Path,
) -> anyhow::Result<Vec<Failure>> {
    let outcome = simulate(scenario, options, run_directory, |_| {})?;
    let report = verify_run(&[run_directory], &VerifyOptions::default())?;
    let problems = outcome.problems.into_iter().take(1);
    let failures = problems.map(|detail| Failure { kind: "simulator".to_owned(), detail });
    Ok(failures.chain(list_broken_promises(&report)).collect())
}

/// Runs `seeds` on `thread_count` threads, and passes each result to `report_result`.
///
/// The recording of a seed that fails stays in `output_directory/seed-N`.
pub fn search_seeds(
    seeds: impl Iterator<Item = u64> + Send,
    thread_count: usize,
    output_directory: &Path,
    mut report_result: impl FnMut(u64, Vec<Failure>),
) -> anyhow::Result<()> {
    let seeds = Mutex::new(seeds);
    let take_seed = || seeds.lock().ok()?.next();
    let run_isolated = |seed| -> anyhow::Result<_> {
        let run_directory = output_directory.join(format!("seed-{seed}"));
        // A small network gains nothing from a second thread.
        let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build()?;
        let run = AssertUnwindSafe(|| pool.install(|| run_seed(seed, &run_directory)));
        let failures = catch_unwind(run).unwrap_or_else(|_| {
            Ok(vec![Failure { kind: "panic".to_owned(), detail: "see standard error".to_owned() }])
        })?;
        if failures.is_empty() {
            fs::remove_dir_all(run_directory)?;
        }
        Ok((seed, failures))
    };
    thread::scope(|scope| {
        let (sender, results) = mpsc::channel();
        for sender in vec![sender; thread_count] {
            let mut runs = std::iter::from_fn(take_seed).map(run_isolated);
            scope.spawn(move || runs.all(|result| sender.send(result).is_ok()));
        }
        results.into_iter().try_for_each(|result| result.map(|(s, f)| report_result(s, f)))
    })
}

pub fn list_broken_promises(report: &Report) -> Vec<Failure> {
    let mut failures = Vec::new();
    for (promise, tally) in report.promises.list_tallies() {
        let mut add_failure = |kind: &str, detail| {
            failures.push(Failure { kind: format!("{promise}/{kind}"), detail })
        };
        for (kind, counts) in &tally.kinds {
            if let (Some(first), Some(last)) =
                (counts.by_step.keys().min(), counts.by_step.keys().max())
            {
                add_failure(
                    &kind.to_string(),
                    format!("{} in cycles {first}..={last}", counts.violations),
                );
            }
        }
        if tally.checked == 0 {
            add_failure("unchecked", "nothing was checked".to_owned());
        } else if tally.exceeds_ambiguous_allowance() {
            add_failure("ambiguous", format!("{} of {} checks", tally.ambiguous, tally.checked));
        }
    }
    failures
}
