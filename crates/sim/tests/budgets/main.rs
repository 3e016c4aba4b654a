//! Checks the failure rates of scenarios against their budgets (`docs/simulator.md`).

mod case;

use std::process::ExitCode;

use case::{Case, load_cases};
use clap::Parser;
use trackmesh_sim::search::{
    budget::{Budget, Excess, list_pooled_excesses, remove_kinds},
    measurement::{ANY_KIND, Measurement},
    run_jobs,
};

/// An open bug gives these kinds rarely in many scenarios, so their sums are expected failures.
const UNPOOLED_KINDS: [&str; 2] = ["stable_ids/id_reassigned", "partial_label/id_reassigned"];

#[derive(Parser)]
struct BudgetArguments {
    /// Runs all seeds of each budget, and lowers the limits that the results are significantly under
    #[arg(long)]
    lower: bool,
    /// Runs at least N seeds of each scenario, which detects smaller regressions
    #[arg(long, value_name = "N", default_value_t = 0, conflicts_with = "lower")]
    seeds: usize,
    /// Also tests each share of failing seeds, on enough seeds to detect its doubling unless --seeds is given
    #[arg(long, conflicts_with = "lower")]
    rates: bool,
    #[command(flatten)]
    harness: libtest_mimic::Arguments,
}

/// A scenario with the measurements of its first seeds.
struct Trial {
    case: Case,
    sample: Vec<Measurement>,
    planned_seed_count: usize,
    has_rate_test: bool,
}

impl Trial {
    fn get_judged_sample(&self) -> Vec<Measurement> {
        self.case.budget.remove_expected_failures(&self.sample, self.has_rate_test)
    }

    fn list_excesses(&self) -> Vec<Excess> {
        self.case.budget.list_excesses(&self.get_judged_sample())
    }

    /// Doubles the sample while an excess is suspicious but not significant.
    fn plan_confirmation(&mut self) {
        let (excesses, seed_count) = (self.list_excesses(), self.sample.len());
        if !excesses.is_empty() && !excesses.iter().any(Excess::is_significant) {
            self.planned_seed_count =
                (2 * seed_count).min(self.case.budget.seed_count).max(seed_count);
        }
    }

    /// Prints the verdict, and returns whether the budget holds.
    fn report_verdict(&self) -> bool {
        let Case { name, first_seed, budget, .. } = &self.case;
        let runs = (*first_seed..).zip(&self.sample);
        let failing_seeds: Vec<_> =
            runs.filter(|(_, run)| run.get_value(ANY_KIND) > 0).map(|(seed, _)| seed).collect();
        let summary = format!(
            "{name}: {} of {} seeds fail {failing_seeds:?}, budget {} of {}",
            failing_seeds.len(),
            self.sample.len(),
            budget.limits.get(ANY_KIND).map_or(0, |limits| limits[0].1),
            budget.seed_count
        );
        let mut excesses = self.list_excesses();
        if self.has_rate_test {
            excesses.extend(budget.list_rate_excesses(&self.get_judged_sample()));
        }
        let has_passed = report_excesses(&summary, &excesses);
        let rate_failures = budget.expected_rate_failures.iter().filter(|_| self.has_rate_test);
        let kinds = budget.expected_failures.iter().chain(&budget.expected_frequency_failures);
        for metric in kinds.chain(rate_failures) {
            println!(
                "         expected failure: {}",
                budget.describe_first_limit(&self.sample, metric)
            );
        }
        has_passed
    }

    fn lower_budget(&self) -> anyhow::Result<()> {
        let mut budget = self.case.budget.clone();
        budget.lower_limits(&self.get_judged_sample());
        let verdict = if budget == self.case.budget { "unchanged" } else { "lowered" };
        println!("{verdict} {}", self.case.name);
        self.case.save_limits(&budget)
    }
}

/// Returns whether no excess is significant.
fn report_excesses(summary: &str, excesses: &[Excess]) -> bool {
    let has_passed = !excesses.iter().any(Excess::is_significant);
    println!("{} {summary}", if has_passed { "ok    " } else { "FAILED" });
    for excess in excesses {
        let verdict = if excess.is_significant() { "EXCEEDED" } else { "not significant" };
        println!("         {verdict}: {} (p = {:.1e})", excess.description, excess.p_value);
    }
    has_passed
}

/// Runs the planned seeds that have no measurement yet, and returns their number.
fn run_planned_seeds(trials: &mut [Trial]) -> anyhow::Result<usize> {
    let mut jobs = Vec::new();
    for (trial_index, trial) in trials.iter().enumerate() {
        jobs.extend(
            (trial.sample.len()..trial.planned_seed_count).map(|index| (trial_index, index)),
        );
    }
    let mut outputs = Vec::new();
    run_jobs(
        jobs.iter().copied(),
        rayon::current_num_threads(),
        |(trial_index, seed_index)| trials[trial_index].case.measure_seed(seed_index),
        |job, measurement| {
            outputs.push((job, measurement));
            Ok(())
        },
    )?;
    outputs.sort_by_key(|(job, _)| *job);
    for ((trial_index, _), measurement) in outputs {
        trials[trial_index].sample.push(measurement);
    }
    Ok(jobs.len())
}

/// The filter may be a list that is separated by commas.
fn is_selected(harness: &libtest_mimic::Arguments, name: &str) -> bool {
    harness.filter.as_deref().unwrap_or_default().split(',').any(|filter| {
        let harness = libtest_mimic::Arguments { filter: Some(filter.into()), ..harness.clone() };
        !harness.is_filtered_out(&libtest_mimic::Trial::test(name, || Ok(())))
    })
}

fn main() -> anyhow::Result<ExitCode> {
    let BudgetArguments { lower, seeds, rates, harness } = BudgetArguments::parse();
    let mut trials = Vec::new();
    for case in load_cases()? {
        if !is_selected(&harness, &case.name) {
            continue;
        }
        if harness.list {
            println!("{}: test", case.name);
            continue;
        }
        let planned_seed_count = match (lower, rates, seeds) {
            (true, _, _) => case.budget.seed_count,
            (_, true, 0) => case.budget.compute_rate_seed_count(),
            _ => case.initial_seed_count.max(seeds),
        };
        trials.push(Trial { case, sample: Vec::new(), planned_seed_count, has_rate_test: rates });
    }
    if harness.list {
        return Ok(ExitCode::SUCCESS);
    }
    println!("\nchecking {} rate budgets", trials.len());
    let mut run_count = run_planned_seeds(&mut trials)?;
    let judged_samples = Vec::from_iter(
        trials.iter().map(|trial| remove_kinds(&trial.get_judged_sample(), UNPOOLED_KINDS)),
    );
    let samples: Vec<(&Budget, &[Measurement])> = (trials.iter().zip(&judged_samples))
        .map(|(trial, sample)| (&trial.case.budget, &sample[..]))
        .collect();
    let pooled_excesses = list_pooled_excesses(&samples);
    loop {
        trials.iter_mut().for_each(Trial::plan_confirmation);
        match run_planned_seeds(&mut trials)? {
            0 => break,
            further_count => run_count += further_count,
        }
    }
    let mut has_passed = true;
    for trial in &trials {
        let is_within_budget = trial.report_verdict();
        if lower && is_within_budget {
            trial.lower_budget()?;
        }
        has_passed &= is_within_budget;
    }
    if trials.len() > 1 && !rates {
        has_passed &= report_excesses("the sums over these scenarios", &pooled_excesses);
    }
    println!("\nrate budgets: {}, {run_count} runs\n", if has_passed { "ok" } else { "FAILED" });
    Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
