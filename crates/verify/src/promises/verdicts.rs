//! The tallies of all promises, and the checkers that follow one sequence of pictures.

use serde::Serialize;

use super::{
    coverage, exactly_once, hints, no_silent_drop, observation_ages, self_reports, stable_ids,
    tally::Tally, transponders,
};

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Promises {
    pub saved_cycles: Tally,
    pub exactly_once: Tally,
    pub stable_ids: Tally,
    pub no_silent_drop: Tally,
    pub partial_label: Tally,
    pub true_picture: Tally,
    pub balance: Tally,
}

impl Promises {
    pub(crate) fn new(example_limit: usize) -> Self {
        let tally = Tally::new(example_limit);
        Self {
            saved_cycles: tally.clone(),
            exactly_once: tally.clone(),
            stable_ids: tally.clone(),
            no_silent_drop: tally.clone(),
            partial_label: tally.clone(),
            true_picture: tally.clone(),
            balance: tally,
        }
    }

    pub(crate) fn compute_violation_share(&self) -> Option<f64> {
        let checked_count = self.exactly_once.checked + self.stable_ids.checked;
        let violation_count = self.exactly_once.violations + self.stable_ids.violations;
        (checked_count > 0).then(|| violation_count as f64 / checked_count as f64)
    }

    /// Returns each promise with its key in `report.json`.
    pub fn list_tallies(&self) -> [(&'static str, &Tally); 7] {
        [
            ("saved_cycles", &self.saved_cycles),
            ("exactly_once", &self.exactly_once),
            ("stable_ids", &self.stable_ids),
            ("no_silent_drop", &self.no_silent_drop),
            ("partial_label", &self.partial_label),
            ("true_picture", &self.true_picture),
            ("balance", &self.balance),
        ]
    }
}

/// The state of the checks about tracks and radars, for one sequence of pictures.
#[derive(Default)]
pub struct TrackCheckers {
    pub exactly_once: exactly_once::ExactlyOnceChecker,
    pub stable_ids: stable_ids::StableIdChecker,
    pub no_silent_drop: no_silent_drop::NoSilentDropChecker,
    pub observation_ages: observation_ages::ObservationAgeChecker,
    pub hints: hints::HintChecker,
    pub not_watching: coverage::NotWatchingChecker,
    pub transponders: transponders::TransponderChecker,
    pub self_reports: self_reports::SelfReportChecker,
}
