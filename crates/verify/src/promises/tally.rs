//! Counts the checks and violations of one promise, and keeps the first examples of each kind.

use std::collections::BTreeMap;

use serde::Serialize;

use super::{
    Example,
    case::{Case, ViolationKind},
};
use crate::history::Step;

/// A promise allows this many ambiguous cases in `AMBIGUOUS_ALLOWANCE_CHECKS` checks.
const AMBIGUOUS_ALLOWANCE: u64 = 5;
const AMBIGUOUS_ALLOWANCE_CHECKS: u64 = 10_000;
/// One cycle supplies at most this fraction of the examples of a kind.
const EXAMPLE_SPREAD: usize = 5;

fn is_ambiguous_allowance_exceeded(ambiguous_count: u64, check_count: u64) -> bool {
    ambiguous_count * AMBIGUOUS_ALLOWANCE_CHECKS > check_count * AMBIGUOUS_ALLOWANCE
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct KindTally {
    pub violations: u64,
    pub ambiguous: u64,
    /// The violations whose tracks name each other in `possibly`.
    pub hinted: u64,
    /// The number of violations in each step that has any.
    pub by_step: BTreeMap<Step, u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Tally {
    pub checked: u64,
    pub violations: u64,
    pub ambiguous: u64,
    /// The cases that are excused because a target manoeuvred unseen.
    pub unrecognized: u64,
    /// Only for `balance`: the largest head load over the mean, in any checked cycle.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub worst_ratio: Option<f64>,
    pub kinds: BTreeMap<ViolationKind, KindTally>,
    pub examples: Vec<Example>,
    #[serde(skip)]
    example_limit: usize,
    /// Only for `partial_label`: the ambiguous cases and the checks of each promise that it includes.
    #[serde(skip)]
    promise_counts: BTreeMap<&'static str, (u64, u64)>,
}

impl Tally {
    /// `example_limit` applies to each kind, and separately to its ambiguous cases.
    pub fn new(example_limit: usize) -> Self {
        Self { example_limit, ..Self::default() }
    }

    pub fn has_held(&self) -> bool {
        self.checked > 0 && self.violations == 0 && !self.exceeds_ambiguous_allowance()
    }

    pub fn exceeds_ambiguous_allowance(&self) -> bool {
        self.find_exceeded_allowance().is_some()
    }

    /// Returns the ambiguous cases and the checks of a promise that has too many of the former.
    pub fn find_exceeded_allowance(&self) -> Option<(u64, u64)> {
        let mut counts =
            self.promise_counts.values().copied().chain([(self.ambiguous, self.checked)]);
        counts.find(|&(ambiguous, checked)| is_ambiguous_allowance_exceeded(ambiguous, checked))
    }

    /// Runs `check`, whose ambiguous cases count against the checks of `promise` alone.
    pub(crate) fn count_promise(&mut self, promise: &'static str, check: impl FnOnce(&mut Self)) {
        let (old_ambiguous, old_checked) = (self.ambiguous, self.checked);
        check(self);
        let (ambiguous, checked) = self.promise_counts.entry(promise).or_default();
        *ambiguous += self.ambiguous - old_ambiguous;
        *checked += self.checked - old_checked;
    }

    /// Counts `case`. Calls `describe` only if the case becomes an example.
    pub fn add_case(&mut self, case: Case, describe: impl FnOnce(Case) -> Example) {
        let kind = self.kinds.entry(case.kind).or_default();
        if case.ambiguous {
            self.ambiguous += 1;
            kind.ambiguous += 1;
        } else {
            self.violations += 1;
            kind.violations += 1;
            kind.hinted += u64::from(case.hinted);
            *kind.by_step.entry(case.step).or_default() += 1;
        }
        let peers = (self.examples.iter().map(|example| &example.case))
            .filter(|peer| peer.kind == case.kind && peer.ambiguous == case.ambiguous);
        let same_step_count = peers.clone().filter(|peer| peer.step == case.step).count();
        if peers.clone().count() < self.example_limit
            && same_step_count < self.example_limit.div_ceil(EXAMPLE_SPREAD)
            && peers.clone().all(|peer| peer.subject != case.subject)
        {
            self.examples.push(describe(case));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_checks_of_other_promises_do_not_raise_the_ambiguous_allowance() {
        for (check_count, expected) in [(2000, None), (1999, Some((1, 1999)))] {
            let mut tally = Tally { checked: 100_000, ..Tally::default() };
            tally.count_promise("stable_ids", |tally| tally.checked += check_count);
            tally.count_promise("stable_ids", |tally| tally.ambiguous += 1);
            assert_eq!(tally.find_exceeded_allowance(), expected);
        }
    }
}
