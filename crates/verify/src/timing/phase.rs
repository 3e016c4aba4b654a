//! The figures of one phase over many cycles.

use std::{collections::BTreeMap, ops::Range};

use trackmesh_types::Cycle;

use super::samples::{Completion, Phase, Samples};
use crate::{figures::Distribution, recording::Activity};

/// The part of a phase that one node did in one cycle.
pub(super) struct Interval {
    pub(super) start_s: f64,
    pub(super) end_s: f64,
    pub(super) activity: Option<Activity>,
}

#[derive(Default)]
pub(super) struct PhaseFigures {
    /// For each cycle, when half, 90% and all of the nodes had finished.
    pub(super) end_times: [Distribution; 3],
    /// Those of the first 90% of the nodes in each cycle, and of the others.
    pub(super) intervals: [Vec<Interval>; 2],
    /// In how many cycles each node was the last one.
    pub(super) last_counts: BTreeMap<u32, u32>,
    pub(super) max_node_count: usize,
}

impl PhaseFigures {
    pub(super) fn compute(samples: &Samples, phase: Phase, cycles: &Range<Cycle>) -> Self {
        let mut figures = Self::default();
        let range = (phase, cycles.start)..(phase, cycles.end);
        for (&(_, cycle), completions) in samples.phases.range(range) {
            let mut sorted: Vec<_> = completions.iter().collect();
            sorted.sort_by(|a, b| a.1.end_s.total_cmp(&b.1.end_s));
            let counts = [50, 90, 100].map(|percent| (sorted.len() * percent).div_ceil(100));
            for (times, count) in figures.end_times.iter_mut().zip(counts) {
                times.add_samples(sorted[count - 1].1.end_s, 1);
            }
            *figures.last_counts.entry(*sorted[sorted.len() - 1].0).or_default() += 1;
            figures.max_node_count = figures.max_node_count.max(sorted.len());
            for (rank, (&key, end)) in sorted.into_iter().enumerate() {
                let interval = find_start(samples, phase, cycle, key).map(|start| Interval {
                    start_s: start.end_s,
                    end_s: end.end_s,
                    activity: end.activity.zip(start.activity).map(|(end, start)| end - start),
                });
                figures.intervals[usize::from(rank >= counts[1])].extend(interval);
            }
        }
        figures
    }
}

/// Returns `None` for a node that had no part in the phase before, such as a follower.
fn find_start(samples: &Samples, phase: Phase, cycle: Cycle, key: u32) -> Option<Completion> {
    match phase.get_predecessor() {
        Some(predecessor) => samples.phases.get(&(predecessor, cycle))?.get(&key).copied(),
        None => Some(Completion { end_s: 0.0, activity: Some(Activity::default()) }),
    }
}
