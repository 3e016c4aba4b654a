//! The truth of one cycle, as the clients of one scope are entitled to see it.

use rayon::prelude::*;
use trackmesh_scenario::{Observation, TargetId};
use trackmesh_types::{NodeId, RadarCoverage};

use crate::{
    history::{History, Step, to_index},
    truth::{Connectivity, GRACE_CYCLES, Holding, Truth, Vantage},
};

pub fn is_watching(radar: &RadarCoverage) -> bool {
    radar.age_cycles == 0 && radar.feed_ok
}

/// How the radars on one side of the network hold one target.
#[derive(Clone, Copy, Default)]
pub struct Coverage {
    pub is_held_by_connected: bool,
    pub established_count: u16,
    /// An established radar holds a local track of it that is not coasting.
    pub has_data: bool,
    pub is_due: bool,
}

/// The radars that can be the best one of a target. A sigma leaves out the error of `misalign`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Candidates {
    All,
    Aligned,
}

/// The truth of one cycle, from one vantage.
pub struct Scene<'a> {
    pub history: &'a History,
    pub connectivity: &'a Connectivity,
    pub truth: &'a Truth,
    pub vantage: Vantage,
    pub step: Step,
    /// By frame index.
    pub coverage: Vec<Coverage>,
    is_established: Vec<bool>,
}

impl<'a> Scene<'a> {
    /// `radars` is that of the newest picture up to this cycle.
    pub fn new(
        history: &'a History,
        connectivity: &'a Connectivity,
        truth: &'a Truth,
        vantage: Vantage,
        radars: &[RadarCoverage],
    ) -> Self {
        let step = truth.get_frame().step;
        let nodes = history.list_nodes();
        let is_connected: Vec<_> =
            nodes.clone().map(|node| connectivity.is_connected(vantage, node, step)).collect();
        let is_quarantined = |node| {
            truth.faulty_radars.is_in_transition(node)
                || truth.faulty_radars.is_faulty(node)
                    && !radars.iter().any(|radar| radar.id == node && is_watching(radar))
        };
        let is_established: Vec<_> = nodes
            .map(|node| connectivity.is_established(vantage, node, step) && !is_quarantined(node))
            .collect();
        let compute_coverage = |target_index| {
            let mut coverage = Coverage::default();
            for holding in truth.get_holdings(target_index) {
                coverage.is_held_by_connected |= is_connected[to_index(holding.radar)];
                if is_established[to_index(holding.radar)] {
                    coverage.established_count += 1;
                    coverage.has_data |= !holding.is_coasting();
                    coverage.is_due |= Step::from(holding.data_step_count) > GRACE_CYCLES;
                }
            }
            coverage
        };
        let target_indices =
            (0..truth.get_frame().targets.len()).into_par_iter().with_min_len(4096);
        let coverage = target_indices.map(compute_coverage).collect();
        Self { history, connectivity, truth, vantage, step, coverage, is_established }
    }

    pub fn is_established(&self, radar: NodeId) -> bool {
        self.is_established.get(to_index(radar)).is_some_and(|&is_established| is_established)
    }

    pub fn list_established_holdings(&self, target_index: usize) -> impl Iterator<Item = &Holding> {
        self.truth.get_holdings(target_index).iter().filter(|h| self.is_established(h.radar))
    }

    /// Returns the observation of a target with the smallest `get_rank`, among those of established
    /// radars that are not coasting and have a rank.
    pub fn find_best_observation<R: PartialOrd>(
        &self,
        target_index: usize,
        candidates: Candidates,
        get_rank: impl Fn(&Observation) -> Option<R>,
    ) -> Option<&Observation> {
        (self.list_established_holdings(target_index).filter(|holding| !holding.is_coasting()))
            .filter(|holding| {
                candidates == Candidates::All
                    || !self.truth.faulty_radars.is_misaligned(holding.radar)
            })
            .map(|holding| self.truth.get_observation(holding.radar, holding.observation_index))
            .filter_map(|observation| Some((get_rank(observation)?, observation)))
            .reduce(|best, other| if other.0 < best.0 { other } else { best })
            .map(|(_, observation)| observation)
    }

    /// Returns the frame indices of the due targets.
    pub fn list_due(&self) -> impl Iterator<Item = usize> {
        (0..self.coverage.len()).filter(|&index| self.coverage[index].is_due)
    }

    /// Returns the frame indices of the targets that established radars hold.
    pub fn list_held(&self) -> impl Iterator<Item = usize> {
        (0..self.coverage.len()).filter(|&index| self.coverage[index].established_count > 0)
    }

    pub fn get_target_id(&self, target_index: usize) -> TargetId {
        self.truth.get_frame().targets[target_index].state.id
    }

    pub fn is_warmup(&self) -> bool {
        self.history.is_warmup(self.step)
    }

    pub fn is_overloaded(&self) -> bool {
        self.history.scenario.is_excused(self.step.into())
    }

    /// Returns whether missing targets and tracks, duplicate tracks and ID changes are excused.
    pub fn is_excused(&self) -> bool {
        self.is_warmup() || self.is_overloaded()
    }
}
