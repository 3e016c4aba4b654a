//! When the time of the pictures may be wrong, and which step a cycle number names.

use trackmesh_types::Cycle;

use super::{Fault, History, Interval, index::Step};
use crate::recording::FaultAction;

/// The time may stay wrong for this long after a majority of the clocks is right again.
const RECOVERY_S: f64 = 10.0;
/// A clock with at most this error is right. Synchronized hosts differ by about half as much.
const CLOCK_TOLERANCE_MS: f64 = 10.0;

/// Returns the times in which a majority of the replicas has a wrong clock, each with its recovery.
pub fn list_wrong_time_intervals(history: &History) -> Vec<Interval> {
    let get_error_ms = |fault: &Fault| match fault.action {
        FaultAction::ClockSkew { offset_ms } => offset_ms.abs(),
        _ => 0.0,
    };
    let skews = history.faults.iter().filter(|fault| get_error_ms(fault) > 0.0);
    let mut boundaries_s: Vec<f64> =
        skews.clone().flat_map(|fault| [fault.interval.start_s, fault.interval.end_s]).collect();
    boundaries_s.sort_by(f64::total_cmp);
    let is_majority_wrong = |time_s: f64| {
        let active = skews.clone().filter(|fault| fault.interval.contains(time_s));
        let is_wrong = |root: &_| {
            let own_skews = active.clone().filter(|fault| fault.nodes.contains(root));
            own_skews.map(get_error_ms).sum::<f64>() > CLOCK_TOLERANCE_MS
        };
        history.list_roots().filter(is_wrong).count() >= history.get_majority_size()
    };
    (boundaries_s.array_windows().filter(|[start_s, _]| is_majority_wrong(*start_s)))
        .map(|&[start_s, end_s]| Interval { start_s, end_s: end_s + RECOVERY_S })
        .collect()
}

impl History {
    /// Returns whether only `saved_cycles` applies at `time_s`.
    pub fn is_time_wrong_at(&self, time_s: f64) -> bool {
        self.wrong_time_intervals.iter().any(|interval| interval.contains(time_s))
    }

    pub fn is_time_wrong(&self, step: Step) -> bool {
        self.wrong_time_intervals.iter().any(|interval| interval.overlaps(step))
    }

    /// Removes the cycle offset from a `cycle` that a node logged. Of the offsets of the run, it
    /// takes the one that puts the start of the cycle closest to `expected_start_s`.
    pub(super) fn remove_cycle_offset(&self, cycle: Cycle, expected_start_s: f64) -> Cycle {
        let compute_error_s = |cycle: &Cycle| (self.get_start_s(*cycle) - expected_start_s).abs();
        (self
            .cycle_offsets
            .iter()
            .filter_map(|&offset| cycle.0.checked_sub_signed(offset))
            .map(Cycle))
        .chain([cycle])
        .min_by(|a, b| compute_error_s(a).total_cmp(&compute_error_s(b)))
        .unwrap_or(cycle)
    }
}
