//! The recent samples of sources and groups, and the distance between them over time.

use smallvec::SmallVec;
use trackmesh_types::{Cycle, Estimate};

use crate::{
    CovarianceExt, compute_distance_squared,
    estimate::subtract,
    information::{Information, compute_dilution},
};

const MAX_SAMPLE_COUNT: usize = 8;
/// Older samples would average a remaining bias, which does not decrease, as if it were noise.
const MAX_SAMPLE_AGE_CYCLES: u64 = 64;
/// The time constant of the errors of a local track.
const CORRELATION_S: f64 = 5.0;

/// The estimates of one source in some recent cycles, oldest first.
#[derive(Debug, Default)]
pub struct SampleHistory(Vec<(Cycle, Estimate)>);

impl SampleHistory {
    /// Ignores a sample that is not the newest. A full history drops its most redundant sample.
    pub fn add_sample(&mut self, cycle: Cycle, estimate: Estimate) {
        if self.get_newest().is_some_and(|(newest, _)| newest >= cycle) {
            return;
        }
        let samples = &mut self.0;
        samples.retain(|(other, known)| {
            cycle.cycles_since(*other) <= MAX_SAMPLE_AGE_CYCLES && known.domain == estimate.domain
        });
        if samples.len() >= MAX_SAMPLE_COUNT {
            let get_gap = |&index: &usize| samples[index + 1].0.cycles_since(samples[index].0);
            samples.remove((0..samples.len() - 1).min_by_key(get_gap).unwrap_or(0));
        }
        // Most sources get one or two samples, and `push` would reserve four.
        samples.reserve_exact(1);
        samples.push((cycle, estimate));
    }

    pub fn get_newest(&self) -> Option<(Cycle, &Estimate)> {
        self.0.last().map(|(cycle, estimate)| (*cycle, estimate))
    }
}

/// How well a source fits a group.
#[derive(Clone, Copy)]
pub struct Fit {
    /// The chi-square of their mean difference.
    pub distance: f64,
    /// The chi-square of their newest difference, which assumes nothing about correlation.
    pub newest_distance: f64,
    pub dilution: f64,
}

impl Fit {
    pub fn get_cost(self) -> f64 {
        self.distance + self.dilution
    }
}

/// The sum of the samples of a group's sources in each cycle, and their count.
#[derive(Clone, Default)]
pub struct GroupHistory(Vec<(Cycle, Information, usize)>);

impl GroupHistory {
    pub fn add_source(&mut self, source: &SampleHistory) {
        for (cycle, estimate) in &source.0 {
            let information = Information::new(estimate);
            match self.0.iter_mut().find(|entry| entry.0 == *cycle) {
                Some((_, sum, count)) => (*sum, *count) = (*sum + information, *count + 1),
                None => self.0.push((*cycle, information, 1)),
            }
        }
    }

    pub fn remove_source(&mut self, source: &SampleHistory) {
        for (cycle, estimate) in &source.0 {
            if let Some((_, sum, count)) = self.0.iter_mut().find(|entry| entry.0 == *cycle) {
                (*sum, *count) = (*sum - Information::new(estimate), *count - 1);
            }
        }
        self.0.retain(|&(_, _, count)| count > 0);
    }

    /// Returns `None` if `source` and the group have no cycle in common.
    ///
    /// The difference of two estimates of one target is noise in any manoeuvre, so it is averaged.
    /// The weights are the optimal ones for errors of a first-order Gauss-Markov process.
    pub fn compute_fit(&self, source: &SampleHistory) -> Option<Fit> {
        let pairs: SmallVec<[(Cycle, &Estimate, Estimate); MAX_SAMPLE_COUNT]> = (source.0.iter())
            .filter_map(|(cycle, estimate)| {
                let (_, sum, _) = self.0.iter().find(|entry| entry.0 == *cycle)?;
                Some((*cycle, estimate, sum.to_estimate(estimate.domain)))
            })
            .collect();
        let (_, newest, newest_group) = pairs.last()?;
        let (mut sum, mut earlier_weight) = (Information::default(), 0.5);
        for (index, (cycle, estimate, group)) in pairs.iter().enumerate() {
            let gap_cycles = pairs.get(index + 1).map(|next| next.0.cycles_since(*cycle));
            let later_weight = gap_cycles.map_or(0.5, compute_gap_weight);
            let difference = Information::new(&compute_difference(estimate, group));
            sum = sum.add_scaled(earlier_weight + later_weight, difference);
            earlier_weight = later_weight;
        }
        Some(Fit {
            distance: sum.compute_chi_square(),
            newest_distance: compute_distance_squared(newest, newest_group),
            dilution: compute_dilution(newest, newest_group),
        })
    }
}

/// Returns about tanh(gap / 2τ) / 2, the weight that a gap adds to the sample at each of its ends.
fn compute_gap_weight(gap_cycles: u64) -> f64 {
    let ratio = gap_cycles as f64 / (2.0 * CORRELATION_S);
    0.5 * ratio / (1.0 + ratio * ratio).sqrt()
}

fn compute_difference(a: &Estimate, b: &Estimate) -> Estimate {
    Estimate {
        domain: a.domain,
        position_m: subtract(a.position_m, b.position_m),
        velocity_mps: subtract(a.velocity_mps, b.velocity_mps),
        altitude_m: a.altitude_m.zip(b.altitude_m).map(|(first, second)| first - second),
        position_covariance: a.position_covariance.add(b.position_covariance),
        velocity_variance: a.velocity_variance + b.velocity_variance,
        altitude_variance: a.altitude_variance + b.altitude_variance,
    }
}
