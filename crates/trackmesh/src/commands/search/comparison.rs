//! `trackmesh search --against`.

use std::{io::Write, ops::Range, path::Path};

use tabwriter::TabWriter;
use trackmesh_sim::search::{
    Failure, Search,
    budget::is_kind_forbidden,
    comparison::{MetricComparison, compare_metrics, list_new_failures},
    measurement::{FIGURES, Measurement},
};

use crate::commands::{outcome::Outcome, output::print_line};

/// The probability that any metric of two equally good builds is called better or worse.
const SIGNIFICANCE_LEVEL: f64 = 0.05;

pub fn compare_builds(
    search: &Search,
    other_binary: &Path,
    seeds: Range<u64>,
) -> anyhow::Result<Outcome> {
    let (mut pairs, mut is_worse) = (Vec::new(), false);
    search.compare_seeds(other_binary, seeds, |seed, results| {
        pairs.push(
            results.each_ref().map(|result| Measurement::from_result(result, search.options)),
        );
        list_new_failures(&results).try_for_each(|Failure { kind, detail }| {
            is_worse |= is_kind_forbidden(kind);
            print_line(format!("seed {seed}, only in this build: {kind}: {detail}"))
        })
    })?;
    let comparisons = compare_metrics(&pairs);
    let mut table = TabWriter::new(Vec::new());
    writeln!(table, "metric\tseeds\tother\tmean\tother\tworse\tbetter\tp\tverdict")?;
    for MetricComparison { metric, seed_counts, means, higher_counts, p_value } in &comparisons {
        let ([seed_count, other_seed_count], [mean, other_mean]) = (seed_counts, means);
        let [worse_count, better_count] = higher_counts;
        let verdict = match p_value * (comparisons.len() as f64) < SIGNIFICANCE_LEVEL {
            true if worse_count > better_count => "worse",
            true => "better",
            false => "-",
        };
        is_worse |= verdict == "worse" && !FIGURES.contains(&metric.as_str());
        writeln!(
            table,
            "{metric}\t{seed_count}\t{other_seed_count}\t{mean:.1}\t{other_mean:.1}\t\
             {worse_count}\t{better_count}\t{p_value:.1e}\t{verdict}"
        )?;
    }
    print_line(String::from_utf8(table.into_inner()?)?.trim_end())?;
    print_line(format!(
        "{} seeds. The mean of a kind is its violations per million checks.",
        pairs.len()
    ))?;
    Ok(if is_worse { Outcome::CheckFailed } else { Outcome::Success })
}
