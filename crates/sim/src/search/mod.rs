//! Simulates and checks one scenario for each seed, several at once.

pub mod budget;
pub mod comparison;
mod extend;
mod generate;
pub mod measurement;
pub mod statistics;

use std::{
    fs,
    panic::{AssertUnwindSafe, catch_unwind},
    path::{Path, PathBuf},
    sync::Mutex,
    sync::mpsc,
    thread,
};

pub use extend::generate_scenario;
use trackmesh_scenario::Scenario;
use trackmesh_verify::{Report, VerifyOptions, verify_run};

use crate::{Options, simulate};

const EXTENDED_DURATION_S: u32 = 300;

pub struct Search {
    /// The scenario whose seed is replaced. `None` generates a scenario from each seed.
    pub scenario: Option<Scenario>,
    pub options: Options,
    pub thread_count: usize,
    /// The recording of a failing seed stays in `output_directory/seed-N`.
    pub output_directory: PathBuf,
    /// The recordings of further failing seeds are deleted, like those of passing seeds.
    pub max_recording_count: usize,
}

/// One kind of failure in one run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure {
    /// Equal for the same symptom in different runs, such as `exactly_once/double`.
    pub kind: String,
    pub detail: String,
}

pub struct RunResult {
    /// Empty for a pass.
    pub failures: Vec<Failure>,
    /// `None` after a panic.
    pub report: Option<Report>,
}

/// Simulates and checks `scenario` in `run_directory`, on the current rayon pool.
pub fn check_scenario(
    scenario: &Scenario,
    options: Options,
    run_directory: &Path,
) -> anyhow::Result<RunResult> {
    let outcome = simulate(scenario, options, run_directory, |_| {})?;
    let report = verify_run(&[run_directory], &VerifyOptions::default())?;
    let problems = outcome.problems.into_iter().take(1);
    let failures = problems.map(|detail| Failure { kind: "simulator".to_owned(), detail });
    let failures = failures.chain(list_failures(&report, options)).collect();
    Ok(RunResult { failures, report: Some(report) })
}

/// Like [`check_scenario`], but repeats the run with a longer duration if its only failures are
/// promises with nothing to check.
pub fn check_generated_scenario(
    scenario: Scenario,
    options: Options,
    run_directory: &Path,
) -> anyhow::Result<RunResult> {
    let result = check_scenario(&scenario, options, run_directory)?;
    // `balance` applies only after ten stable cycles, which a thin network can take long to reach.
    // Likewise, no radar may have come within reach of a replica yet.
    let is_unchecked = |failure: &Failure| failure.kind.ends_with("/unchecked");
    if result.failures.is_empty() || !result.failures.iter().all(is_unchecked) {
        return Ok(result);
    }
    let extended = Scenario { duration_s: EXTENDED_DURATION_S, ..scenario };
    check_scenario(&extended, options, run_directory)
}

/// Checks `scenario` with `seed` on one thread. `None` generates the scenario from `seed`.
pub fn check_seed(
    scenario: Option<&Scenario>,
    seed: u64,
    options: Options,
    run_directory: &Path,
) -> anyhow::Result<RunResult> {
    let check = || match scenario.cloned() {
        Some(fixed) => check_scenario(&Scenario { seed, ..fixed }, options, run_directory),
        None => check_generated_scenario(generate_scenario(seed), options, run_directory),
    };
    // Parallel seeds use the cores better than several threads for one seed.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build()?;
    catch_unwind(AssertUnwindSafe(|| pool.install(check))).unwrap_or_else(|_| {
        let failure = Failure { kind: "panic".into(), detail: "see standard error".into() };
        Ok(RunResult { failures: vec![failure], report: None })
    })
}

/// Runs `thread_count` jobs at once, and reports their results in the order of completion.
///
/// These are no rayon threads, which would start further jobs while they wait for a job's pool.
pub fn run_jobs<Job: Copy + Send, Output: Send>(
    jobs: impl Iterator<Item = Job> + Send,
    thread_count: usize,
    run_job: impl Fn(Job) -> anyhow::Result<Output> + Sync,
    mut report_output: impl FnMut(Job, Output) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let jobs = Mutex::new(jobs);
    let take_job = || jobs.lock().ok()?.next();
    thread::scope(|scope| {
        let (sender, outputs) = mpsc::channel();
        for sender in vec![sender; thread_count] {
            let mut runs = std::iter::from_fn(take_job).map(|job| (job, run_job(job)));
            scope.spawn(move || runs.all(|run| sender.send(run).is_ok()));
        }
        outputs.into_iter().try_for_each(|(job, output)| report_output(job, output?))
    })
}

impl Search {
    /// Passes the result of each seed to `report_result`, in the order of completion.
    pub fn run_seeds(
        &self,
        seeds: impl Iterator<Item = u64> + Send,
        mut report_result: impl FnMut(u64, RunResult) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let run_seed = |seed| {
            check_seed(self.scenario.as_ref(), seed, self.options, &self.get_run_directory(seed))
        };
        let mut failed_count = 0;
        run_jobs(seeds, self.thread_count, run_seed, |seed, result| {
            failed_count += usize::from(!result.failures.is_empty());
            if result.failures.is_empty() || failed_count > self.max_recording_count {
                fs::remove_dir_all(self.get_run_directory(seed))?;
            }
            report_result(seed, result)
        })
    }

    fn get_run_directory(&self, seed: u64) -> PathBuf {
        self.output_directory.join(format!("seed-{seed}"))
    }
}

/// Returns the broken promises that apply to a run with `options`.
pub fn list_failures(report: &Report, options: Options) -> Vec<Failure> {
    let mut failures = list_broken_promises(report);
    failures.retain(|failure| options.is_promise_judged(&failure.kind));
    failures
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
        } else if let Some((ambiguous_count, check_count)) = tally.find_exceeded_allowance() {
            add_failure("ambiguous", format!("{ambiguous_count} of {check_count} checks"));
        }
    }
    failures
}
