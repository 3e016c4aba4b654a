//! Compares this build with another on the same seeds. The checker of this build judges both.

use std::{collections::BTreeSet, fs, path::Path, process::Command};

use anyhow::{Context, ensure};
use trackmesh_scenario::Scenario;
use trackmesh_verify::{VerifyOptions, verify_run};

use super::{
    Failure, RunResult, Search, check_seed, list_failures, measurement::Measurement, run_jobs,
    statistics::compute_sign_p_value,
};
use crate::Options;

/// One metric over all seeds. Each array holds the value of this build, then that of the other.
#[derive(Debug, PartialEq)]
pub struct MetricComparison {
    pub metric: String,
    /// The seeds in which the metric is positive.
    pub seed_counts: [usize; 2],
    pub means: [f64; 2],
    /// The seeds in which that build has the higher value.
    pub higher_counts: [usize; 2],
    /// Of the two-sided sign test.
    pub p_value: f64,
}

pub fn compare_metrics(pairs: &[[Measurement; 2]]) -> Vec<MetricComparison> {
    let metrics: BTreeSet<_> = pairs.iter().flatten().flat_map(|run| run.0.keys()).collect();
    let compare_metric = |metric: &String| {
        let values = pairs.iter().map(|pair| pair.each_ref().map(|run| run.get_value(metric)));
        let higher_counts = [0, 1].map(|i| values.clone().filter(|v| v[i] > v[1 - i]).count());
        MetricComparison {
            metric: metric.clone(),
            seed_counts: [0, 1].map(|i| values.clone().filter(|v| v[i] > 0).count()),
            means: [0, 1]
                .map(|i| values.clone().map(|v| v[i] as f64).sum::<f64>() / pairs.len() as f64),
            higher_counts,
            p_value: compute_sign_p_value(higher_counts),
        }
    };
    metrics.into_iter().map(compare_metric).collect()
}

impl Search {
    /// Passes the results of this build and of `other_binary` for each seed to `report_results`.
    ///
    /// The recordings of a seed stay if only this build shows some kind of failure. That of the
    /// other build is in `output_directory/other-N`.
    pub fn compare_seeds(
        &self,
        other_binary: &Path,
        seeds: impl Iterator<Item = u64> + Send,
        mut report_results: impl FnMut(u64, [RunResult; 2]) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let get_directories = |seed| {
            [self.get_run_directory(seed), self.output_directory.join(format!("other-{seed}"))]
        };
        let run_seed = |seed| {
            let [directory, other_directory] = get_directories(seed);
            let result = check_seed(self.scenario.as_ref(), seed, self.options, &directory)?;
            let scenario = Scenario::load_saved(&directory)?;
            Ok([
                result,
                check_other_build(other_binary, &scenario, self.options, &other_directory)?,
            ])
        };
        let mut regression_count = 0;
        run_jobs(seeds, self.thread_count, run_seed, |seed, results| {
            let has_new_kind = list_new_failures(&results).next().is_some();
            regression_count += usize::from(has_new_kind);
            if !has_new_kind || regression_count > self.max_recording_count {
                get_directories(seed).into_iter().try_for_each(fs::remove_dir_all)?;
            }
            report_results(seed, results)
        })
    }
}

/// Returns the failures of this build whose kinds the other build does not show.
pub fn list_new_failures([this, other]: &[RunResult; 2]) -> impl Iterator<Item = &Failure> {
    let is_new = |failure: &&Failure| other.failures.iter().all(|old| old.kind != failure.kind);
    this.failures.iter().filter(is_new)
}

fn check_other_build(
    binary: &Path,
    scenario: &Scenario,
    options: Options,
    run_directory: &Path,
) -> anyhow::Result<RunResult> {
    let scenario_file = tempfile::Builder::new().suffix(".toml").tempfile()?;
    fs::write(&scenario_file, format_without_defaults(scenario))?;
    let mut command = Command::new(binary);
    command.arg("simulate").arg(scenario_file.path()).args(["--threads", "1", "--out"]);
    command.arg(run_directory);
    let policy = serde_json::to_value(options.clustering)?;
    match options.is_central {
        true => command.arg("--central"),
        false => command.args(["--clustering", policy.as_str().unwrap_or_default()]),
    };
    let output = command.output().with_context(|| format!("cannot run {}", binary.display()))?;
    let stderr = String::from_utf8_lossy(&output.stderr);
    ensure!(
        matches!(output.status.code(), Some(0 | 1)),
        "{} failed on seed {} with {}: {stderr}",
        binary.display(),
        scenario.seed,
        output.status
    );
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build()?;
    let report = pool.install(|| verify_run(&[run_directory], &VerifyOptions::default()))?;
    let scenario_warnings = scenario.list_warnings();
    let problem = (stderr.lines().filter_map(|line| line.strip_prefix("warning: ")))
        .find(|text| scenario_warnings.iter().all(|warning| warning != text))
        .map(|text| Failure { kind: "simulator".to_owned(), detail: text.to_owned() });
    let failures = problem.into_iter().chain(list_failures(&report, options)).collect();
    Ok(RunResult { failures, report: Some(report) })
}

/// Omits each key that has its default value, because an older build rejects a key that it lacks.
fn format_without_defaults(scenario: &Scenario) -> String {
    let text = scenario.to_toml();
    let mut lines: Vec<_> = text.lines().collect();
    for index in (0..lines.len()).rev() {
        let line = lines.remove(index);
        let parsed = Scenario::parse(&lines.join("\n"), Path::new("scenario.toml"));
        if !parsed.is_ok_and(|parsed| parsed == *scenario) {
            lines.insert(index, line);
        }
    }
    lines.join("\n")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::search::generate_scenario;

    #[test]
    fn a_scenario_for_another_build_omits_defaults_and_keeps_its_meaning() {
        for scenario in (1..4).map(generate_scenario) {
            let text = format_without_defaults(&scenario);
            assert!(scenario.to_toml().contains("mtu_bytes") && !text.contains("mtu_bytes"));
            assert_eq!(Scenario::parse(&text, Path::new("test.toml")).unwrap(), scenario);
        }
    }

    #[test]
    fn the_sign_test_ignores_ties() {
        let create_run = |value| Measurement([("metric".to_owned(), value)].into());
        let values = [[3, 1], [2, 0], [5, 0], [1, 2], [4, 4], [0, 0]];
        let [comparison] = &compare_metrics(&values.map(|pair| pair.map(create_run)))[..] else {
            panic!("expected one metric");
        };
        assert_eq!((comparison.seed_counts, comparison.higher_counts), ([5, 3], [3, 1]));
        assert_eq!(comparison.means, [15.0 / 6.0, 7.0 / 6.0]);
        assert!((comparison.p_value - 10.0 / 16.0).abs() < 1e-12);
    }
}
