//! One sequence of pictures, global or of one partition, set against the truth cycle by cycle.

mod known_ends;
mod unrecognizable;

use std::sync::Arc;

use known_ends::KnownEnds;
use rayon::prelude::*;
use trackmesh_scenario::TargetId;
use trackmesh_types::{NodeId, Picture, Track};
use unrecognizable::UnrecognizableTracks;

use crate::{
    history::{Delivery, History, Step, to_index},
    matching::{Matching, PairHistory},
    truth::{Connectivity, GRACE_CYCLES, Holding, Truth, Vantage},
};

/// How the radars on one side of the network hold one target.
#[derive(Clone, Copy, Default)]
pub struct Coverage {
    pub is_held_by_connected: bool,
    pub established_count: u16,
    pub is_due: bool,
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
    pub fn new(
        history: &'a History,
        connectivity: &'a Connectivity,
        truth: &'a Truth,
        vantage: Vantage,
    ) -> Self {
        let step = truth.get_frame().step;
        let nodes = history.list_nodes();
        let is_connected: Vec<_> =
            nodes.clone().map(|node| connectivity.is_connected(vantage, node, step)).collect();
        let is_established: Vec<_> =
            nodes.map(|node| connectivity.is_established(vantage, node, step)).collect();
        let compute_coverage = |target_index| {
            let mut coverage = Coverage::default();
            for holding in truth.get_holdings(target_index) {
                coverage.is_held_by_connected |= is_connected[to_index(holding.radar)];
                if is_established[to_index(holding.radar)] {
                    coverage.established_count += 1;
                    coverage.is_due |= holding.first_step + GRACE_CYCLES <= step;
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
}

impl Matcher {
    /// Must be called in every cycle, also in one without a picture.
    pub fn match_picture<'a>(
        &'a mut self,
        scene: &'a Scene<'a>,
        picture: Option<DeliveredPicture<'a>>,
    ) -> Option<MatchedPicture<'a>> {
        self.known_ends.add_scene(scene);
        let (picture, deliveries) = picture?;
        let matching = Matching::compute(&picture, scene.truth, &mut self.pairs);
        self.known_ends.add_picture(scene.step, &picture, &matching);
        self.unrecognizable.add_picture(scene, &picture, &matching);
        let previous = self.previous.replace(picture.clone());
        let previous = previous.filter(|previous| previous.scope == picture.scope);
        let Self { known_ends, unrecognizable, .. } = self;
        Some(MatchedPicture {
            scene,
            picture,
            previous,
            matching,
            known_ends,
            unrecognizable,
            deliveries,
        })
    }
}
