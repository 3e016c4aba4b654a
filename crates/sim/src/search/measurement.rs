//! Reduces one run to named metrics, each of which is better when it is lower.

use std::collections::BTreeMap;

use serde::Deserialize;
use trackmesh_verify::is_ambiguous_allowance_exceeded;

use super::RunResult;

/// The sum of the rates of all kinds.
pub const ANY_KIND: &str = "any_kind";
/// Appended to a kind, it names the longest series of successive cycles with that kind.
pub const EPISODE_SUFFIX: &str = ":episode";
/// The metrics that are positive in every run.
pub const FIGURES: [&str; 2] = ["track_age_p99_ms", "radio_bytes_per_cycle"];
const MILLION: u64 = 1_000_000;

/// The positive metrics of one run. That of a kind is its violations per million checks.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Measurement(pub BTreeMap<String, u64>);

/// The keys of `report.json` that are measured. Every release writes them.
#[derive(Deserialize)]
struct ReportCounts {
    promises: BTreeMap<String, PromiseCounts>,
    track_age_ms: Option<TrackAge>,
    radio_bytes_per_cycle: Option<f64>,
}

#[derive(Deserialize)]
struct TrackAge {
    p99: f64,
}

#[derive(Deserialize)]
struct PromiseCounts {
    checked: u64,
    ambiguous: u64,
    kinds: BTreeMap<String, KindCounts>,
}

#[derive(Deserialize)]
struct KindCounts {
    violations: u64,
    by_step: BTreeMap<u32, u64>,
}

impl Measurement {
    pub fn from_result(result: &RunResult) -> anyhow::Result<Self> {
        let report_json = result.report.as_ref().map(serde_json::to_string).transpose()?;
        let kinds = result.failures.iter().map(|failure| failure.kind.as_str());
        Self::parse_report(report_json.as_deref(), kinds)
    }

    /// Of `failure_kinds`, only those outside the promises are used, such as `panic`.
    pub fn parse_report<'a>(
        report_json: Option<&str>,
        failure_kinds: impl Iterator<Item = &'a str>,
    ) -> anyhow::Result<Self> {
        let mut measurement = Self::default();
        for kind in failure_kinds.filter(|kind| !kind.contains('/')) {
            measurement.add_rate(kind.to_owned(), 1, 1);
        }
        if let Some(report) = report_json.map(serde_json::from_str::<ReportCounts>).transpose()? {
            for (promise, counts) in &report.promises {
                measurement.add_promise(promise, counts);
            }
            let figures = [report.track_age_ms.map(|age| age.p99), report.radio_bytes_per_cycle];
            for (name, value) in FIGURES.into_iter().zip(figures) {
                measurement.0.insert(name.to_owned(), value.unwrap_or(0.0).ceil() as u64);
            }
        }
        measurement.0.retain(|_, value| *value > 0);
        Ok(measurement)
    }

    pub fn get_value(&self, metric: &str) -> u64 {
        self.0.get(metric).copied().unwrap_or(0)
    }

    fn add_promise(&mut self, promise: &str, counts: &PromiseCounts) {
        for (kind, KindCounts { violations, by_step }) in &counts.kinds {
            self.add_rate(format!("{promise}/{kind}"), *violations, counts.checked);
            let steps: Vec<_> = by_step.keys().collect();
            let episodes = steps.chunk_by(|a, b| **a + 1 == **b).map(|steps| steps.len() as u64);
            self.0.insert(format!("{promise}/{kind}{EPISODE_SUFFIX}"), episodes.max().unwrap_or(0));
        }
        if counts.checked == 0 {
            self.add_rate(format!("{promise}/unchecked"), 1, 1);
        }
        // `partial_label` has one allowance for each promise that it includes, and the report omits
        // their counts. So all its ambiguous cases are measured.
        if promise == "partial_label"
            || is_ambiguous_allowance_exceeded(counts.ambiguous, counts.checked)
        {
            self.add_rate(format!("{promise}/ambiguous"), counts.ambiguous, counts.checked);
        }
    }

    fn add_rate(&mut self, kind: String, case_count: u64, check_count: u64) {
        let rate = (case_count * MILLION).div_ceil(check_count.max(1));
        *self.0.entry(ANY_KIND.to_owned()).or_default() += rate;
        self.0.insert(kind, rate);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_report_gives_rates_episodes_and_figures() {
        let report_json = r#"{"track_age_ms": {"p99": 52}, "radio_bytes_per_cycle": null,
            "promises": {
                "balance": {"checked": 0, "ambiguous": 0, "kinds": {}},
                "stable_ids": {"checked": 2000, "ambiguous": 1, "kinds": {
                    "id_changed": {"violations": 0, "by_step": {}}}},
                "exactly_once": {"checked": 2000, "ambiguous": 2, "kinds": {
                    "ghost": {"violations": 5, "by_step": {"7": 2, "9": 1, "10": 1, "11": 1}}}}}}"#;
        let kinds = ["simulator", "exactly_once/ghost"].into_iter();
        let expected = [
            ("any_kind", 2_003_500),
            ("balance/unchecked", 1_000_000),
            ("exactly_once/ambiguous", 1000),
            ("exactly_once/ghost", 2500),
            ("exactly_once/ghost:episode", 3),
            ("simulator", 1_000_000),
            ("track_age_p99_ms", 52),
        ];
        let expected = Measurement(expected.map(|(name, value)| (name.to_owned(), value)).into());
        assert_eq!(Measurement::parse_report(Some(report_json), kinds).unwrap(), expected);
    }
}
