//! Reduces one run to named metrics, each of which is better when it is lower.

use std::collections::BTreeMap;

use trackmesh_verify::{KindTally, Tally};

use super::RunResult;
use crate::Options;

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

impl Measurement {
    pub fn from_result(result: &RunResult, options: Options) -> Self {
        let mut measurement = Self::default();
        for failure in result.failures.iter().filter(|failure| !failure.kind.contains('/')) {
            measurement.add_rate(failure.kind.clone(), 1, 1);
        }
        if let Some(report) = &result.report {
            for (promise, tally) in report.promises.list_tallies() {
                if options.is_promise_judged(promise) {
                    measurement.add_promise(promise, tally);
                }
            }
            let age_ms = report.track_age_ms.as_ref().map_or(0, |age| age.percentiles.p99.into());
            let bytes = report.resources.radio_bytes_per_cycle.unwrap_or(0.0).ceil() as u64;
            measurement.0.extend(FIGURES.map(str::to_owned).into_iter().zip([age_ms, bytes]));
        }
        measurement.0.retain(|_, value| *value > 0);
        measurement
    }

    pub fn get_value(&self, metric: &str) -> u64 {
        self.0.get(metric).copied().unwrap_or(0)
    }

    /// Removes the metrics of `kind`, and its share of `ANY_KIND` unless it is one of `FIGURES`.
    pub fn remove_kind(&mut self, kind: &str) {
        let rate = self.0.remove(kind).filter(|_| !FIGURES.contains(&kind)).unwrap_or(0);
        self.0.remove(&format!("{kind}{EPISODE_SUFFIX}"));
        self.0.entry(ANY_KIND.to_owned()).and_modify(|sum| *sum -= rate);
        self.0.retain(|_, value| *value > 0);
    }

    fn add_promise(&mut self, promise: &str, tally: &Tally) {
        for (kind, KindTally { violations, by_step, .. }) in &tally.kinds {
            self.add_rate(format!("{promise}/{kind}"), *violations, tally.checked);
            let steps: Vec<_> = by_step.keys().collect();
            let episodes = steps.chunk_by(|a, b| **a + 1 == **b).map(|steps| steps.len() as u64);
            self.0.insert(format!("{promise}/{kind}{EPISODE_SUFFIX}"), episodes.max().unwrap_or(0));
        }
        if tally.checked == 0 {
            self.add_rate(format!("{promise}/unchecked"), 1, 1);
        }
        if tally.exceeds_ambiguous_allowance() {
            self.add_rate(format!("{promise}/ambiguous"), tally.ambiguous, tally.checked);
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
    fn a_tally_gives_rates_and_episodes() {
        let (mut tally, mut measurement) = (Tally::default(), Measurement::default());
        measurement.add_promise("balance", &tally);
        (tally.checked, tally.ambiguous) = (2000, 1);
        measurement.add_promise("stable_ids", &tally);
        let by_step = [(7, 2), (9, 1), (10, 1), (11, 1)].into();
        let ghosts = KindTally { violations: 5, by_step, ..KindTally::default() };
        (tally.ambiguous, tally.kinds) =
            (2, [(trackmesh_verify::ViolationKind::Ghost, ghosts)].into());
        measurement.add_promise("exactly_once", &tally);
        let expected = [
            ("any_kind", 1_003_500),
            ("balance/unchecked", 1_000_000),
            ("exactly_once/ambiguous", 1000),
            ("exactly_once/ghost", 2500),
            ("exactly_once/ghost:episode", 3),
        ];
        assert_eq!(measurement.0, expected.map(|(name, value)| (name.to_owned(), value)).into());
    }
}
