//! `trackmesh search`.

mod comparison;

use std::{collections::BTreeMap, num::NonZeroUsize, path::PathBuf};

use trackmesh_scenario::Scenario;
use trackmesh_sim::{
    Options,
    search::{Failure, RunResult, Search},
};
use trackmesh_types::ClusteringPolicy;

use super::{
    outcome::Outcome,
    output::print_line,
    run_arguments::{build_default_directory, parse_policy},
};

const LISTED_SEED_COUNT: usize = 10;

#[derive(clap::Args)]
pub struct Arguments {
    /// A scenario file, or the name of a shipped scenario, to run with each seed [default: a
    /// random scenario with faults for each seed]
    #[arg(long, value_name = "SCENARIO")]
    scenario: Option<PathBuf>,
    /// The first seed
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// The number of seeds
    #[arg(long, value_name = "N", default_value_t = 100)]
    count: u64,
    /// Replaces the duration of --scenario
    #[arg(long, value_name = "N", requires = "scenario")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=1_000_000_000))]
    duration_s: Option<u32>,
    /// How heads are elected: balanced, nu-ftg, heed or leach
    #[arg(long, value_name = "POLICY", value_parser = parse_policy)]
    clustering: Option<ClusteringPolicy>,
    /// Runs the central reference associator in place of the nodes
    #[arg(long, requires = "scenario", conflicts_with = "clustering")]
    central: bool,
    /// Gives the nodes unit keys, and changes the group key at this period
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    key_change_every_s: Option<u32>,
    /// Another trackmesh program to run on the same seeds. Exits 1 only if this one is worse
    #[arg(long, value_name = "PROGRAM")]
    against: Option<PathBuf>,
    /// The directory for the recordings of failing seeds [default: a new one in runs/]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// Keeps the recordings of only the first N failing seeds [default: of all]
    #[arg(long, value_name = "N")]
    max_recordings: Option<usize>,
    /// The number of seeds to run at once [default: the cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
}

#[derive(Default)]
struct Totals {
    failed_count: u64,
    seeds_by_kind: BTreeMap<String, Vec<u64>>,
    /// The checks, violations and ambiguous cases of each promise.
    counts_by_promise: BTreeMap<String, [u64; 3]>,
    /// Of each run that has one.
    impure_shares: Vec<f64>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<Outcome> {
    let Arguments { scenario: name, seed, count, duration_s, clustering, out, .. } = arguments;
    let mut scenario = name.as_ref().map(Scenario::load).transpose()?;
    if let Some(scenario) = &mut scenario {
        scenario.list_warnings().iter().for_each(|warning| print_diagnostic!("warning: {warning}"));
        scenario.duration_s = duration_s.unwrap_or(scenario.duration_s);
    }
    let search = Search {
        scenario,
        options: Options {
            clustering: clustering.unwrap_or_default(),
            is_central: arguments.central,
            key_change_period_s: arguments.key_change_every_s,
            ..Options::default()
        },
        thread_count: arguments.threads.map_or_else(std::thread::available_parallelism, Ok)?.get(),
        output_directory: out.unwrap_or_else(|| build_default_directory("search".as_ref())),
        max_recording_count: arguments.max_recordings.unwrap_or(usize::MAX),
    };
    let seeds = seed..seed.saturating_add(count);
    if let Some(other_binary) = &arguments.against {
        return comparison::compare_builds(&search, other_binary, seeds);
    }
    let count = seeds.end - seeds.start;
    let mut totals = Totals::default();
    search.run_seeds(seeds, |seed, result| {
        totals.add_result(seed, &result, search.options);
        if result.failures.is_empty() {
            return Ok(());
        }
        let format_failure = |Failure { kind, detail }: &Failure| format!("{kind}: {detail}");
        let descriptions: Vec<_> = result.failures.iter().map(format_failure).collect();
        print_line(format!("seed {seed}: {}", descriptions.join("; ")))
    })?;
    totals.print_tables()?;
    print_line(format!("{} of {count} seeds passed", count - totals.failed_count))?;
    if totals.failed_count == 0 {
        return Ok(Outcome::Success);
    }
    if search.max_recording_count > 0 {
        let directory = search.output_directory.display();
        print_line(format!("The recordings of failing seeds are in {directory}"))?;
    }
    Ok(Outcome::CheckFailed)
}

impl Totals {
    fn add_result(&mut self, seed: u64, result: &RunResult, options: Options) {
        self.failed_count += u64::from(!result.failures.is_empty());
        for failure in &result.failures {
            self.seeds_by_kind.entry(failure.kind.clone()).or_default().push(seed);
        }
        let figures = result.report.as_ref().map(|report| &report.siap.total);
        self.impure_shares.extend(figures.and_then(|figures| figures.impure_share));
        let tallies = result.report.iter().flat_map(|report| report.promises.list_tallies());
        for (promise, tally) in tallies.filter(|(promise, _)| options.is_promise_judged(promise)) {
            let sums = self.counts_by_promise.entry(promise.to_string()).or_default();
            let counts = [tally.checked, tally.violations, tally.ambiguous];
            sums.iter_mut().zip(counts).for_each(|(sum, count)| *sum += count);
        }
    }

    fn print_tables(&mut self) -> anyhow::Result<()> {
        for (promise, [checked, violations, ambiguous]) in &self.counts_by_promise {
            print_line(format!(
                "{promise:<15}{checked:>12} checked{violations:>9} violations{ambiguous:>9} ambiguous"
            ))?;
        }
        if !self.impure_shares.is_empty() {
            let mean = self.impure_shares.iter().sum::<f64>() / self.impure_shares.len() as f64;
            print_line(format!("mean impure_share {mean:.5}"))?;
        }
        for (kind, seeds) in &mut self.seeds_by_kind {
            seeds.sort_unstable();
            let listed = &seeds[..seeds.len().min(LISTED_SEED_COUNT)];
            print_line(format!("{kind}: {} seeds, starting with {listed:?}", seeds.len()))?;
        }
        Ok(())
    }
}
