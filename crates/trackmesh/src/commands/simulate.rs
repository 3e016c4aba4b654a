//! `trackmesh simulate`.

use std::{
    fs,
    io::{IsTerminal, stderr},
    num::NonZeroUsize,
    path::PathBuf,
    time::Instant,
};

use trackmesh_scenario::Scenario;
use trackmesh_sim::{Options, SlowEvent, search::list_failures, simulate};
use trackmesh_verify::{VerifyOptions, verify_run};

use super::{
    outcome::Outcome, output::print_line, run_arguments::RunArguments, verify::verify_and_print,
};

/// More threads cost processor time and gain no speed (`journal/simulator.md`).
const MAX_DEFAULT_THREADS: usize = 8;
const MAX_COMPUTE_FACTOR: f64 = 10_000.0;

#[derive(clap::Args)]
pub struct Arguments {
    /// A scenario file, or the name of a shipped scenario
    scenario: PathBuf,
    #[command(flatten)]
    run: RunArguments,
    /// Runs the central reference associator in place of the nodes, and judges only its pictures
    #[arg(long, conflicts_with = "clustering")]
    central: bool,
    /// Charges the root merge this multiple of its modelled computing time: 1 for 7 cores of a server, 0 for none
    #[arg(long, value_name = "FACTOR", default_value_t = 0.0, value_parser = parse_compute_factor, conflicts_with = "central")]
    compute_factor: f64,
    /// Writes the tasks of each root leader to merge-ID.jobs, for the benchmark replay_merge
    #[arg(long, conflicts_with = "central")]
    record_merge: bool,
    /// Gives the nodes unit keys, and changes the group key at this period
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    key_change_every_s: Option<u32>,
    /// The number of threads, which does not change the result [default: the cores, at most 8]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
}

fn parse_compute_factor(text: &str) -> Result<f64, String> {
    let factor = text.parse().ok().filter(|factor| (0.0..=MAX_COMPUTE_FACTOR).contains(factor));
    factor.ok_or_else(|| format!("expected a number from 0 to {MAX_COMPUTE_FACTOR}"))
}

pub fn run(arguments: Arguments) -> anyhow::Result<Outcome> {
    let Arguments { scenario: name, run, central, compute_factor, record_merge, threads, .. } =
        arguments;
    let scenario = run.apply_overrides(Scenario::load(&name)?);
    let run_directory = run.get_run_directory(&name);
    let default_thread_count = std::thread::available_parallelism()?.get().min(MAX_DEFAULT_THREADS);
    let thread_count = threads.map_or(default_thread_count, NonZeroUsize::get);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build()?;

    let options = Options {
        clustering: run.get_clustering(),
        is_central: central,
        compute_factor,
        records_merge: record_merge,
        key_change_period_s: arguments.key_change_every_s,
        ..Options::default()
    };
    let report_progress = |cycle_count| {
        if stderr().is_terminal() {
            eprint!("cycle {cycle_count} of {}\r", scenario.duration_s);
        }
    };
    let start = Instant::now();
    let outcome = pool.install(|| simulate(&scenario, options, &run_directory, report_progress))?;
    let (cycle_count, elapsed) = (scenario.duration_s, start.elapsed());
    print_diagnostic!(
        "Simulated {cycle_count} cycles in {elapsed:.1?} into {}",
        run_directory.display()
    );
    for SlowEvent { node, role, time, cpu_time } in outcome.slowest_events {
        let time_s = time.0 as f64 / 1e6;
        print_diagnostic!(
            "Slowest input: {cpu_time:.0?} of CPU on {role:?} {node} at {time_s:.3} s"
        );
    }
    fs::write(run_directory.join("statuses.json"), serde_json::to_vec(&outcome.statuses)?)?;
    outcome.problems.iter().for_each(|problem| print_diagnostic!("warning: {problem}"));

    if !central {
        return pool.install(|| verify_and_print(&[run_directory], &VerifyOptions::default()));
    }
    let report = pool.install(|| verify_run(&[run_directory], &VerifyOptions::default()))?;
    print_line(report.format_summary().trim_end())?;
    let failures = list_failures(&report, options);
    let verdict = if failures.is_empty() { "held" } else { "did not all hold" };
    print_line(format!("Only the promises about the picture apply to --central. They {verdict}."))?;
    Ok(if failures.is_empty() { Outcome::Success } else { Outcome::CheckFailed })
}
