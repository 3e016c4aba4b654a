//! One sequence of pictures, global or of one partition, set against the truth cycle by cycle.

mod known_ends;
mod listings;
mod unrecognizable;

use std::sync::Arc;

use known_ends::KnownEnds;
pub use listings::ListingCounts;
use rayon::prelude::*;
use trackmesh_scenario::{Observation, TargetId};
use trackmesh_types::{NodeId, Picture, RadarCoverage, Scope, Track};
use unrecognizable::UnrecognizableTracks;

use crate::{
    history::{Delivery, History, Step, to_index},
    matching::{Matching, PairHistory},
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
        let is_set_aside = |node| {
            truth.faulty_radars.is_in_transition(node)
                || truth.faulty_radars.is_faulty(node)
                    && !radars.iter().any(|radar| radar.id == node && is_watching(radar))
        };
        let is_established: Vec<_> = nodes
            .map(|node| connectivity.is_established(vantage, node, step) && !is_set_aside(node))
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

/// One receipt of a picture, with the receipt before it at the same client.
#[derive(Clone, Copy)]
pub struct DeliveryPair<'a> {
    pub client: u32,
    pub previous: Option<&'a Delivery>,
    pub current: &'a Delivery,
}

/// A picture with its receipts, sorted by time.
pub type DeliveredPicture<'a> = (Arc<Picture>, &'a [DeliveryPair<'a>]);

/// A picture with its matching, which is what the checks of one cycle read.
pub struct MatchedPicture<'a> {
    pub scene: &'a Scene<'a>,
    pub picture: Arc<Picture>,
    /// The last picture of this view, if it has the same scope.
    pub previous: Option<Arc<Picture>>,
    pub matching: Matching,
    pub listings: ListingCounts,
    pub known_ends: &'a KnownEnds,
    pub unrecognizable: &'a UnrecognizableTracks,
    /// Sorted by time, and never empty.
    pub deliveries: &'a [DeliveryPair<'a>],
}

impl MatchedPicture<'_> {
    pub fn find_matched_track(&self, target_index: usize) -> Option<&Track> {
        Some(&self.picture.tracks[self.matching.pairs.track_of_target[target_index]?])
    }

    /// Returns the step of the newest data in `track`.
    pub fn get_update_step(&self, track: &Track) -> Step {
        self.scene.step.saturating_sub(track.age_cycles)
    }
}

/// Carries the pairs, and what follows from them, from one picture to the next.
#[derive(Default)]
pub struct Matcher {
    pairs: PairHistory,
    known_ends: KnownEnds,
    unrecognizable: UnrecognizableTracks,
    previous: Option<Arc<Picture>>,
    /// Of the last picture, also if that was before a change of the partition.
    scope: Option<Scope>,
}

impl Matcher {
    /// Returns the matcher for the same node after a change of its partition.
    pub fn restart(&self) -> Self {
        Self { scope: self.scope, ..Self::default() }
    }

    /// Returns `radars` of `picture`, or of the last picture if this cycle has none.
    pub fn get_radars<'a>(&'a self, picture: Option<&'a DeliveredPicture>) -> &'a [RadarCoverage] {
        let newest = picture.map(|(picture, _)| picture).or(self.previous.as_ref());
        newest.map_or(&[], |picture| &picture.radars)
    }

    /// Must be called in every cycle, also in one without a picture.
    pub fn match_picture<'a>(
        &'a mut self,
        scene: &'a Scene<'a>,
        picture: Option<DeliveredPicture<'a>>,
    ) -> Option<MatchedPicture<'a>> {
        self.known_ends.add_scene(scene);
        let (picture, deliveries) = picture?;
        let previous = self.previous.replace(picture.clone());
        if self.scope.replace(picture.scope) != Some(picture.scope) {
            self.known_ends.change_scope(scene);
        }
        let is_established = |radar| scene.is_established(radar);
        let matching = Matching::compute(
            &picture,
            previous.as_deref(),
            scene.truth,
            is_established,
            &mut self.pairs,
        );
        self.known_ends.add_picture(scene.step, &picture, &matching);
        self.unrecognizable.add_picture(scene, &picture, &matching);
        let sources =
            (picture.tracks.iter().zip(&matching.tracks)).flat_map(|(track, resolved)| {
                track.sources.iter().copied().zip(resolved.sources.iter().copied())
            });
        let listings = ListingCounts::compute(scene.history, scene.truth, sources);
        let previous = previous.filter(|previous| previous.scope == picture.scope);
        let Self { known_ends, unrecognizable, .. } = self;
        Some(MatchedPicture {
            scene,
            picture,
            previous,
            matching,
            listings,
            known_ends,
            unrecognizable,
            deliveries,
        })
    }
}
