//! Removes the surplus tracks of a crowd, which no merge of two tracks can remove.
//!
//! A radar holds nearly every target in its range. So if a crowd has one track too many, some track
//! nearby lacks each radar of the surplus track. The source moves there, directly or by displacing
//! the sources of that radar along a chain of neighbours. A real track finds no such chain for most
//! of its radars. The heads then repair the sources that a chain has misplaced.

use std::cmp::Reverse;

use smallvec::{SmallVec, smallvec};
use trackmesh_types::{Cycle, Estimate, Source, TrackId};

use super::{Registry, claims::PendingClaim, track::TrackState};
use crate::{
    compute_distance_squared,
    neighbours::{NeighbourPair, to_member_scale},
};

/// The limit of the chi-square distances along one chain, with `LINK_COST` for each link.
const MAX_CHAIN_COST: f64 = 56.0;
const LINK_COST: f64 = 5.0;
/// The most tracks that the search for one chain visits.
const MAX_VISIT_COUNT: usize = 64;
/// The tracks that one step tries to dissolve, and the most that one cycle tries.
const SUSPECTS_PER_STEP: usize = 200;
const MAX_SUSPECT_COUNT: usize = 4000;

/// The graph of neighbouring tracks in one cycle, and the tracks that may be surplus.
#[derive(Debug)]
pub struct SurplusSearch {
    cycle: Cycle,
    nodes: Vec<Node>,
    /// Indexes of `nodes`. The last has the fewest sources, and of those it is the youngest.
    suspects: Vec<usize>,
}

#[derive(Debug)]
struct Node {
    id: TrackId,
    estimate: Estimate,
    /// The index of each neighbour, and its distance.
    edges: SmallVec<[(u32, f32); 2]>,
}

impl SurplusSearch {
    /// `tracks` are sorted by ID, and `pairs` holds indexes of them.
    pub fn new<'a>(
        tracks: impl Iterator<Item = (TrackId, Estimate, &'a TrackState)>,
        pairs: &[NeighbourPair],
        cycle: Cycle,
    ) -> Self {
        let (mut nodes, sources): (Vec<_>, Vec<_>) = tracks
            .map(|(id, estimate, track)| {
                (Node { id, estimate, edges: SmallVec::new() }, track.live_sources())
            })
            .unzip();
        let mut is_suspect = vec![false; nodes.len()];
        for &NeighbourPair { indexes: [first, second], distance } in pairs {
            for (node, other) in [(first, second), (second, first)] {
                nodes[node].edges.push((other as u32, distance as f32));
                is_suspect[node] = is_suspect[node] || is_incomplete(sources[node], sources[other]);
            }
        }
        let mut suspects: Vec<usize> = (0..nodes.len()).filter(|&node| is_suspect[node]).collect();
        suspects.sort_by_key(|&node| Reverse(sources[node].len()));
        suspects.drain(..suspects.len().saturating_sub(MAX_SUSPECT_COUNT));
        Self { cycle, nodes, suspects }
    }
}

/// A track that the search has reached, and the index of the step before it.
#[derive(Clone, Copy)]
struct Step {
    node: usize,
    cost: f64,
    previous: usize,
    is_expanded: bool,
}

impl Registry {
    /// Dissolves the surplus tracks among the next suspects. Returns whether more suspects remain.
    pub(super) fn dissolve_surplus_tracks(&mut self, search: &mut SurplusSearch) -> bool {
        for _ in 0..SUSPECTS_PER_STEP {
            let Some(node) = search.suspects.pop() else { return false };
            if let Some(claims) = self.plan_dissolution(&search.nodes, node, search.cycle) {
                self.move_sources(&claims);
            }
        }
        true
    }

    /// Returns the moves that leave the track of `node` without sources, if there are any.
    fn plan_dissolution(
        &self,
        nodes: &[Node],
        node: usize,
        cycle: Cycle,
    ) -> Option<Vec<PendingClaim>> {
        let track = self.tracks.get(&nodes[node].id)?;
        track.data.filter(|data| data.cycle >= cycle)?;
        let mut claims = Vec::new();
        for source in track.live_sources() {
            let chain = self.find_chain(nodes, node, *source)?;
            for link in chain.windows(2) {
                let source = self.tracks[&link[0]].find_live_source(source.radar)?;
                claims.push(PendingClaim { source, from: Some(link[0]), to: link[1], cycle });
            }
        }
        Some(claims)
    }

    /// Returns the cheapest chain from `start` to a track in the range of `radar` that lacks it.
    fn find_chain(&self, nodes: &[Node], start: usize, source: Source) -> Option<Vec<TrackId>> {
        let radar = source.radar;
        let source_count = self.tracks[&nodes[start].id].sources.len();
        let source_estimate = to_member_scale(&nodes[start].estimate, source_count);
        let mut steps: SmallVec<[Step; MAX_VISIT_COUNT]> =
            smallvec![Step { node: start, cost: 0.0, previous: 0, is_expanded: false }];
        loop {
            let open_steps =
                steps.iter().copied().enumerate().filter(|(_, step)| !step.is_expanded);
            let (index, step) = open_steps.min_by(|a, b| a.1.cost.total_cmp(&b.1.cost))?;
            steps[index].is_expanded = true;
            let track = self.tracks.get(&nodes[step.node].id);
            let Some(track) = track.filter(|track| !track.live_sources().is_empty()) else {
                continue;
            };
            if track.find_live_source(radar).is_none() {
                let Node { id, estimate: Estimate { position_m, .. }, .. } = nodes[step.node];
                if !self.is_source_expected(radar, position_m)
                    || self.is_awaiting_restart(id, source)
                {
                    continue;
                }
                let get_previous = |&index: &usize| (index > 0).then(|| steps[index].previous);
                let indexes = std::iter::successors(Some(index), get_previous);
                let mut chain: Vec<_> = indexes.map(|index| nodes[steps[index].node].id).collect();
                chain.reverse();
                return Some(chain);
            }
            // The errors of this radar can be far larger than those of a typical source here.
            let Estimate { position_m, velocity_mps, altitude_m, .. } = nodes[step.node].estimate;
            let displaced = Estimate { position_m, velocity_mps, altitude_m, ..source_estimate };
            for &(node, typical_distance) in &nodes[step.node].edges {
                let node = node as usize;
                let distance = compute_distance_squared(&displaced, &nodes[node].estimate);
                let cost = step.cost + distance.min(typical_distance.into()) + LINK_COST;
                let next = Step { node, cost, previous: index, is_expanded: false };
                match steps.iter().position(|other| other.node == node) {
                    Some(known) if cost < steps[known].cost => steps[known] = next,
                    None if cost < MAX_CHAIN_COST && steps.len() < MAX_VISIT_COUNT => {
                        steps.push(next)
                    }
                    _ => {}
                }
            }
        }
    }
}

/// Returns whether the radars of `neighbour` that `own` lacks are at least half as many as those
/// of `own`. Both are sorted.
fn is_incomplete(own: &[Source], neighbour: &[Source]) -> bool {
    let is_missing =
        |source: &&Source| own.binary_search_by_key(&source.radar, |s| s.radar).is_err();
    2 * neighbour.iter().filter(is_missing).count() >= own.len()
}
