//! Limits on how many seeds of a scenario may fail, and how severely.
//!
//! A budget is a summary of a finite sample. So a sample exceeds it only if the difference is
//! significant (`journal/rate-budgets.md`).

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;

use super::{
    measurement::{ANY_KIND, EPISODE_SUFFIX, FIGURES, Measurement},
    statistics::{Proportion, compute_binomial_p_value, compute_excess_p_value},
};

/// Under this p-value, a budget is exceeded.
const FAILURE_P_VALUE: f64 = 2e-5;
/// Under this p-value, an excess needs further seeds.
const SUSPICION_P_VALUE: f64 = 0.05;
/// Under this p-value, a budget falls. The minimum of noisy samples would fall below the true rate.
const IMPROVEMENT_P_VALUE: f64 = 0.02;
/// Under this p-value, the share of failing seeds exceeds the rate that a budget states.
const RATE_FAILURE_P_VALUE: f64 = 1e-3;
/// The probability with which `compute_rate_seed_count` seeds detect a doubled rate.
const RATE_TEST_POWER: f64 = 0.8;
const MIN_RATE_SEED_COUNT: usize = 100;
/// The rate test expects at least this many seeds with each kind, because a budget's count of a
/// rarer kind is mostly noise.
const MIN_EXPECTED_SEED_COUNT: f64 = 5.0;
/// A figure may exceed its threshold by this factor, because its variance can be near zero.
const FIGURE_TOLERANCE: f64 = 1.15;
/// One occurrence of a kind with one of these prefixes fails, whatever a budget lists.
const FORBIDDEN_PREFIXES: [&str; 4] =
    ["saved_cycles/", "partial_label/false_global", "simulator", "panic"];

pub fn is_kind_forbidden(kind: &str) -> bool {
    FORBIDDEN_PREFIXES.iter().any(|prefix| kind.starts_with(prefix))
}

/// A threshold, and the number of seeds in which a metric is above it.
pub type Limit = (u64, usize);

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
pub struct Budget {
    /// The size of the sample that the counts in `limits` refer to.
    pub seed_count: usize,
    /// The limits of each metric, by increasing threshold. An unlisted kind has the limit `(0, 0)`,
    /// and an unlisted figure has none.
    pub limits: BTreeMap<String, Vec<Limit>>,
    /// The kinds that are known to exceed their limits. `remove_expected_failures` removes them.
    #[serde(default)]
    pub expected_failures: BTreeSet<String>,
    /// The kinds that are known to occur too often. A run above their highest threshold still counts.
    #[serde(default)]
    pub expected_frequency_failures: BTreeSet<String>,
    /// The metrics whose known excess shows only in a sample of `compute_rate_seed_count` runs.
    #[serde(default)]
    pub expected_rate_failures: BTreeSet<String>,
}

/// The comparison of one limit with a sample, or of its sum over several scenarios.
#[derive(Clone, Debug)]
pub struct Excess {
    pub p_value: f64,
    failure_p_value: f64,
    pub description: String,
}

impl Excess {
    pub fn is_significant(&self) -> bool {
        self.p_value < self.failure_p_value
    }

    pub fn is_suspicious(&self) -> bool {
        self.p_value < SUSPICION_P_VALUE
    }
}

fn count_seeds_above(sample: &[Measurement], metric: &str, threshold: u64) -> Proportion {
    let count = sample.iter().filter(|run| run.get_value(metric) > threshold).count();
    Proportion { count, total: sample.len() }
}

fn list_metrics<'a>(sample: impl IntoIterator<Item = &'a Measurement>) -> BTreeSet<&'a str> {
    sample.into_iter().flat_map(|run| run.0.keys().map(String::as_str)).collect()
}

/// Returns `sample` without those `kinds` that are not forbidden.
pub fn remove_kinds(
    sample: &[Measurement],
    kinds: impl IntoIterator<Item = impl AsRef<str>>,
) -> Vec<Measurement> {
    let mut sample = sample.to_vec();
    for kind in kinds.into_iter().filter(|kind| !is_kind_forbidden(kind.as_ref())) {
        sample.iter_mut().for_each(|run| run.remove_kind(kind.as_ref()));
    }
    sample
}

/// Returns the limits at 0, and at the median and the maximum of the positive values.
fn measure_limits(sample: &[Measurement], metric: &str) -> Vec<Limit> {
    let mut values: Vec<_> = sample.iter().filter_map(|run| run.0.get(metric).copied()).collect();
    values.sort_unstable();
    let mut thresholds = BTreeSet::from_iter((!FIGURES.contains(&metric)).then_some(0));
    thresholds.extend(values.get(values.len() / 2).into_iter().chain(values.last()));
    let measure_limit = |threshold| (threshold, count_seeds_above(sample, metric, threshold).count);
    thresholds.into_iter().map(measure_limit).collect()
}

impl Budget {
    pub fn from_sample(sample: &[Measurement]) -> Self {
        let metrics = list_metrics(sample).into_iter();
        let limits = metrics.map(|metric| (metric.to_owned(), measure_limits(sample, metric)));
        Self { seed_count: sample.len(), limits: limits.collect(), ..Self::default() }
    }

    fn get_limits(&self, metric: &str) -> &[Limit] {
        let default: &[Limit] = if FIGURES.contains(&metric) { &[] } else { &[(0, 0)] };
        self.limits.get(metric).map_or(default, Vec::as_slice)
    }

    /// Returns the proportions of the budget and of `sample` above the threshold of `limit`.
    fn compare_limit(
        &self,
        sample: &[Measurement],
        metric: &str,
        (threshold, count): Limit,
    ) -> (Proportion, Proportion) {
        let tolerance = if FIGURES.contains(&metric) { FIGURE_TOLERANCE } else { 1.0 };
        let measured = count_seeds_above(sample, metric, (threshold as f64 * tolerance) as u64);
        (Proportion { count, total: self.seed_count }, measured)
    }

    fn describe_limit(&self, sample: &[Measurement], metric: &str, limit: Limit) -> String {
        let (budget, measured) = self.compare_limit(sample, metric, limit);
        format!(
            "{metric} is above {} in {} of {} seeds, budget {} of {}",
            limit.0, measured.count, measured.total, budget.count, budget.total
        )
    }

    pub fn describe_first_limit(&self, sample: &[Measurement], metric: &str) -> String {
        let limit = self.get_limits(metric).first().copied().unwrap_or_default();
        self.describe_limit(sample, metric, limit)
    }

    /// Returns the most significant excess of each metric that has a suspicious one.
    pub fn list_excesses(&self, sample: &[Measurement]) -> Vec<Excess> {
        let find_excess = |metric: &str| {
            let excesses = self.get_limits(metric).iter().map(|&limit| {
                let (budget, measured) = self.compare_limit(sample, metric, limit);
                let is_forbidden = is_kind_forbidden(metric);
                let p_value =
                    if is_forbidden { 0.0 } else { compute_excess_p_value(&[(budget, measured)]) };
                let description = self.describe_limit(sample, metric, limit);
                Excess { p_value, failure_p_value: FAILURE_P_VALUE, description }
            });
            excesses.min_by(|a, b| a.p_value.total_cmp(&b.p_value)).filter(Excess::is_suspicious)
        };
        list_metrics(sample).into_iter().filter_map(find_excess).collect()
    }

    /// Returns whether `run` exceeds the highest listed threshold of `kind`, or of its episodes.
    fn is_above_highest_threshold(&self, run: &Measurement, kind: &str) -> bool {
        [kind.to_owned(), format!("{kind}{EPISODE_SUFFIX}")].iter().any(|metric| {
            let limit = self.limits.get(metric).and_then(|limits| limits.last());
            limit.is_some_and(|&(threshold, _)| run.get_value(metric) > threshold)
        })
    }

    pub fn remove_expected_failures(
        &self,
        sample: &[Measurement],
        has_rate_test: bool,
    ) -> Vec<Measurement> {
        let rate_failures = self.expected_rate_failures.iter().filter(|_| has_rate_test);
        let mut sample = remove_kinds(sample, self.expected_failures.iter().chain(rate_failures));
        for kind in self.expected_frequency_failures.iter().filter(|kind| !is_kind_forbidden(kind))
        {
            let runs = sample.iter_mut().filter(|run| !self.is_above_highest_threshold(run, kind));
            runs.for_each(|run| run.remove_kind(kind));
        }
        sample
    }

    /// Returns the share of the seeds that may show `kind`.
    fn compute_rate(&self, kind: &str) -> f64 {
        let limit = self.get_limits(kind).iter().find(|(threshold, _)| *threshold == 0);
        limit.map_or(1.0, |&(_, count)| count as f64 / self.seed_count as f64)
    }

    /// Returns the sample size at which `list_rate_excesses` detects twice
    /// the budgeted share of failing seeds.
    pub fn compute_rate_seed_count(&self) -> usize {
        let rate = self.compute_rate(ANY_KIND);
        let has_power = |&total: &usize| {
            let mut samples = (0..=total).map(|count| Proportion { count, total });
            samples
                .find(|&sample| compute_binomial_p_value(rate, sample) < RATE_FAILURE_P_VALUE)
                .is_some_and(|it| compute_binomial_p_value(2.0 * rate, it) >= RATE_TEST_POWER)
        };
        if rate == 0.0 || rate >= 0.5 {
            return MIN_RATE_SEED_COUNT;
        }
        (MIN_RATE_SEED_COUNT..).step_by(10).find(has_power).unwrap_or(MIN_RATE_SEED_COUNT)
    }

    /// Returns the suspicious excesses of the share of seeds with each kind, and with any.
    ///
    /// It takes the budget's rates as exact. `list_excesses` allows for their sampling error, so no
    /// sample size makes it detect the doubling of a budget such as 2 of 20.
    pub fn list_rate_excesses(&self, sample: &[Measurement]) -> Vec<Excess> {
        let is_kind =
            |metric: &&str| !FIGURES.contains(metric) && !metric.ends_with(EPISODE_SUFFIX);
        let compare_rate = |kind: &str| {
            let (rate, measured) = (self.compute_rate(kind), count_seeds_above(sample, kind, 0));
            let min_rate = MIN_EXPECTED_SEED_COUNT / measured.total as f64;
            let description = format!(
                "{kind} occurs in {} of {} seeds, budgeted rate {:.1}",
                measured.count,
                measured.total,
                rate * measured.total as f64
            );
            let p_value = compute_binomial_p_value(rate.max(min_rate), measured);
            Excess { p_value, failure_p_value: RATE_FAILURE_P_VALUE, description }
        };
        let kinds = list_metrics(sample).into_iter().filter(is_kind);
        kinds.map(compare_rate).filter(Excess::is_suspicious).collect()
    }

    /// Lowers the limits of each metric that is significantly lower in `sample`. Raises none.
    ///
    /// # Panics
    /// If `sample` does not have `seed_count` runs.
    pub fn lower_limits(&mut self, sample: &[Measurement]) {
        assert_eq!(sample.len(), self.seed_count);
        self.limits.retain(|metric, limits| {
            let kind = metric.trim_end_matches(EPISODE_SUFFIX);
            if self.expected_failures.contains(kind)
                || self.expected_frequency_failures.contains(kind)
            {
                return true;
            }
            let mut lowered = measure_limits(sample, metric);
            let mut is_improved = false;
            for &(threshold, count) in limits.iter() {
                let measured = count_seeds_above(sample, metric, threshold);
                let budget = Proportion { count, ..measured };
                is_improved |= compute_excess_p_value(&[(measured, budget)]) < IMPROVEMENT_P_VALUE;
                if measured.count > count || lowered.iter().all(|limit| limit.0 > threshold) {
                    lowered.push((threshold, count));
                } else if !lowered.iter().any(|limit| limit.0 <= threshold && limit.1 <= count) {
                    lowered.push((threshold, measured.count));
                }
            }
            if is_improved {
                lowered.sort_unstable();
                // A limit is redundant if one with a lower threshold allows no more seeds.
                lowered.dedup_by(|next, kept| next.1 >= kept.1);
                *limits = lowered;
            }
            limits[..] != [(0, 0)]
        });
    }
}

/// Returns the suspicious excesses of the sums over all scenarios, which show a small regression
/// that many scenarios share. The size of each sample must not depend on its results.
pub fn list_pooled_excesses(scenarios: &[(&Budget, &[Measurement])]) -> Vec<Excess> {
    let mut excesses = Vec::new();
    for metric in list_metrics(scenarios.iter().flat_map(|(_, sample)| *sample)) {
        for (index, ordinal) in ["first", "second"].into_iter().enumerate() {
            let compare_scenario = |&(budget, sample): &(&Budget, &[Measurement])| {
                let limits = budget.get_limits(metric);
                let &(threshold, count) = limits.get(index).or(limits.last())?;
                // A positive threshold is the value of one seed. Without that seed, each count is too
                // low, and the sum over many scenarios fails equally good builds.
                let count = (count + usize::from(threshold > 0)).min(budget.seed_count);
                Some(budget.compare_limit(sample, metric, (threshold, count)))
            };
            let strata: Vec<_> = scenarios.iter().filter_map(compare_scenario).collect();
            let count: usize = strata.iter().map(|(_, measured)| measured.count).sum();
            let expected_count: f64 = (strata.iter())
                .map(|(budget, measured)| {
                    (budget.count * measured.total) as f64 / budget.total as f64
                })
                .sum();
            let description = format!(
                "{metric} is above its {ordinal} threshold in {count} runs, budget {expected_count:.1}"
            );
            let p_value = compute_excess_p_value(&strata);
            excesses.push(Excess { p_value, failure_p_value: FAILURE_P_VALUE, description });
        }
    }
    excesses.retain(Excess::is_suspicious);
    excesses
}

#[cfg(test)]
mod tests {
    use super::*;

    const KIND: &str = "exactly_once/double";

    /// Returns `seed_count` runs, the first of which have `values` for `metric`.
    fn create_sample(metric: &str, values: &[u64], seed_count: usize) -> Vec<Measurement> {
        let mut sample: Vec<_> =
            values.iter().map(|&value| Measurement([(metric.to_owned(), value)].into())).collect();
        sample.resize_with(seed_count, Measurement::default);
        sample
    }

    fn create_budget(metric: &str, values: &[u64]) -> Budget {
        Budget::from_sample(&create_sample(metric, values, 40))
    }

    fn is_exceeded(budget: &Budget, sample: &[Measurement]) -> bool {
        budget.list_excesses(sample).iter().any(Excess::is_significant)
    }

    #[test]
    fn more_failing_seeds_or_more_violations_exceed_a_budget() {
        let budget = create_budget(KIND, &[10, 20, 30, 40, 50]);
        assert_eq!(budget.limits[KIND], [(0, 5), (30, 2), (50, 0)]);
        assert!(!is_exceeded(&budget, &create_sample(KIND, &[10, 60, 30], 16)));
        assert!(is_exceeded(&budget, &create_sample(KIND, &[10; 12], 16)));
        assert!(!is_exceeded(&budget, &create_sample(KIND, &[10; 8], 16)));
        assert!(is_exceeded(&budget, &create_sample(KIND, &[60; 8], 16)));
    }

    #[test]
    fn an_unlisted_kind_needs_confirmation_and_a_forbidden_kind_does_not() {
        let budget = create_budget(KIND, &[]);
        assert!(!is_exceeded(&budget, &create_sample(KIND, &[1], 2)));
        assert!(budget.list_excesses(&create_sample(KIND, &[1], 2))[0].is_suspicious());
        assert!(is_exceeded(&budget, &create_sample(KIND, &[1; 4], 4)));
        for kind in ["saved_cycles/not_read_back", "partial_label/false_global", "panic"] {
            assert!(is_exceeded(&create_budget(kind, &[1; 40]), &create_sample(kind, &[1], 40)));
        }
    }

    /// Returns `seed_count` runs, `failing_count` of which show `kind`.
    fn create_kind_sample(kind: &str, failing_count: usize, seed_count: usize) -> Vec<Measurement> {
        let run = Measurement([kind, ANY_KIND].map(|metric| (metric.to_owned(), 1)).into());
        let mut sample = vec![run; failing_count];
        sample.resize_with(seed_count, Measurement::default);
        sample
    }

    fn is_rate_exceeded(budget: &Budget, sample: &[Measurement]) -> bool {
        budget.list_rate_excesses(sample).iter().any(Excess::is_significant)
    }

    #[test]
    fn only_the_rate_test_detects_a_doubled_rate() {
        for (count, total) in [(2, 20), (11, 72), (23, 902)] {
            let budget = Budget::from_sample(&create_kind_sample(KIND, count, total));
            let seed_count = budget.compute_rate_seed_count();
            let [equal, doubled] = [1, 2].map(|factor| {
                create_kind_sample(KIND, factor * count * seed_count / total, seed_count)
            });
            assert!(!is_rate_exceeded(&budget, &equal), "{count} of {total}");
            assert!(is_rate_exceeded(&budget, &doubled), "{count} of {total}");
            assert!(!is_exceeded(&budget, &doubled), "{count} of {total}");
        }
    }

    #[test]
    fn an_expected_failure_excuses_only_its_kind() {
        let [unlisted, other, forbidden] = ["stable_ids/id_moved", "exactly_once/ghost", "panic"];
        let mut budget = Budget::from_sample(&create_kind_sample(KIND, 4, 40));
        budget.expected_failures = [unlisted, forbidden].map(str::to_owned).into();
        budget.expected_rate_failures = [KIND.to_owned()].into();
        for (kind, expected) in [
            (KIND, (false, true)),
            (unlisted, (false, false)),
            (other, (true, true)),
            (forbidden, (true, true)),
        ] {
            let [rate_sample, sample] = [true, false].map(|has_rate_test| {
                budget.remove_expected_failures(&create_kind_sample(kind, 40, 40), has_rate_test)
            });
            let actual = (is_rate_exceeded(&budget, &rate_sample), is_exceeded(&budget, &sample));
            assert_eq!(actual, expected, "{kind}");
        }
    }

    #[test]
    fn an_expected_frequency_failure_keeps_its_highest_threshold() {
        let mut budget = Budget::from_sample(&create_kind_sample(KIND, 4, 40));
        budget.expected_frequency_failures = [KIND.to_owned()].into();
        for (value, expected) in [(1, false), (2, true)] {
            let run = Measurement([KIND, ANY_KIND].map(|metric| (metric.to_owned(), value)).into());
            let sample = budget.remove_expected_failures(&vec![run; 40], false);
            assert_eq!(is_exceeded(&budget, &sample), expected, "value={value}");
        }
    }

    #[test]
    fn a_figure_has_a_tolerance() {
        let budget = create_budget(FIGURES[0], &[100; 40]);
        assert!(!is_exceeded(&budget, &create_sample(FIGURES[0], &[114; 8], 8)));
        assert!(is_exceeded(&budget, &create_sample(FIGURES[0], &[116; 8], 8)));
    }

    #[test]
    fn a_rare_kind_in_many_scenarios_exceeds_the_pooled_budget() {
        let (budget, sample) = (create_budget(KIND, &[]), create_sample(KIND, &[1], 4));
        for (scenario_count, expected) in [(2, false), (5, true)] {
            let excesses = list_pooled_excesses(&vec![(&budget, &sample[..]); scenario_count]);
            assert_eq!(excesses.iter().any(Excess::is_significant), expected);
        }
    }

    #[test]
    fn the_expected_number_of_new_maxima_stays_within_the_pooled_budget() {
        // Each seed exceeds the maximum of 40 others with a probability of 1 in 41.
        let budget = create_budget(KIND, &[10; 40]);
        let mut samples = vec![create_sample(KIND, &[10; 4], 4); 82];
        samples[..8].fill(create_sample(KIND, &[10, 10, 10, 20], 4));
        let scenarios: Vec<_> = samples.iter().map(|sample| (&budget, &sample[..])).collect();
        assert!(list_pooled_excesses(&scenarios).is_empty());
    }

    #[test]
    fn a_budget_falls_only_after_a_significant_improvement_and_never_rises() {
        let original = create_budget(KIND, &[[10; 12], [20; 12]].concat());
        let cases: [(&[u64], &[Limit]); 5] = [
            (&[10; 20], &[(0, 24), (20, 0)]),
            (&[90; 40], &[(0, 24), (20, 0)]),
            (&[5, 6, 7], &[(0, 3), (6, 1), (7, 0)]),
            (&[5, 6, 90], &[(0, 3), (6, 1), (20, 0)]),
            (&[], &[(0, 0)]),
        ];
        for (values, expected) in cases {
            let mut budget = original.clone();
            budget.lower_limits(&create_sample(KIND, values, 40));
            assert_eq!(budget.get_limits(KIND), expected, "{values:?}");
        }
        let mut budget = original.clone();
        budget.lower_limits(&create_sample("stable_ids/id_moved", &[1; 40], 40));
        assert_eq!(budget.limits, [].into());
    }
}
