//! Removes the surplus tracks of a crowd, which no merge of two tracks can remove.
//!
//! A radar holds nearly every target in its range. So if a crowd has one track too many, some track
//! nearby lacks each radar of the surplus track. The source moves there, directly or by displacing
//! the sources of that radar along a chain of neighbours. A real track finds no such chain for most
//! of its radars. The heads then repair the sources that a chain has misplaced.

use smallvec::{SmallVec, smallvec};
use trackmesh_types::{Cycle, Estimate, NodeId, Source, TrackId};

use super::{Registry, claims::PendingClaim, track::TrackState};
use crate::neighbours::NeighbourPair;

/// The limit of the chi-square distances along one chain, with `LINK_COST` for each link.
const MAX_CHAIN_COST: f64 = 56.0;
const LINK_COST: f64 = 5.0;
/// The most tracks that the search for one chain visits.
const MAX_VISIT_COUNT: usize = 64;

/// The tracks that have neighbours, by their index in the search for pairs.
pub struct NeighbourGraph<'a> {
    ids: &'a [TrackId],
    estimates: &'a [Estimate],
    edges: Vec<SmallVec<[(u32, f32); 4]>>,
}

impl<'a> NeighbourGraph<'a> {
    pub fn new(ids: &'a [TrackId], estimates: &'a [Estimate], pairs: &[NeighbourPair]) -> Self {
        let mut edges = vec![SmallVec::new(); ids.len()];
        for &NeighbourPair { indexes: [first, second], distance } in pairs {
            edges[first].push((second as u32, distance as f32));
            edges[second].push((first as u32, distance as f32));
        }
        Self { ids, estimates, edges }
    }

    fn iterate_edges(&self, node: usize) -> impl Iterator<Item = (usize, f64)> {
        self.edges[node].iter().map(|&(other, distance)| (other as usize, distance.into()))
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
    /// Dissolves each surplus track of `graph`: the smallest first, and of those the youngest.
    pub(super) fn dissolve_surplus_tracks(&mut self, graph: &NeighbourGraph, cycle: Cycle) {
        let get_sources = |node: usize| -> &[Source] {
            self.tracks.get(&graph.ids[node]).map_or(&[], TrackState::live_sources)
        };
        let mut suspects: Vec<(usize, usize)> = (0..graph.ids.len())
            .rev()
            .filter(|&node| !graph.edges[node].is_empty())
            .map(|node| (node, get_sources(node)))
            .filter(|&(node, sources)| {
                graph
                    .iterate_edges(node)
                    .any(|(other, _)| has_other_radar(get_sources(other), sources))
            })
            .map(|(node, sources)| (sources.len(), node))
            .collect();
        suspects.sort_by_key(|&(source_count, _)| source_count);
        for (_, node) in suspects {
            if let Some(claims) = self.plan_dissolution(graph, node, cycle) {
                self.move_sources(&claims);
            }
        }
    }

    /// Returns the moves that leave the track of `node` without sources, if there are any.
    fn plan_dissolution(
        &self,
        graph: &NeighbourGraph,
        node: usize,
        cycle: Cycle,
    ) -> Option<Vec<PendingClaim>> {
        let track = self.tracks.get(&graph.ids[node])?;
        track.data.filter(|data| data.cycle >= cycle)?;
        let mut claims = Vec::new();
        for source in track.live_sources() {
            let chain = self.find_chain(graph, node, source.radar)?;
            for link in chain.windows(2) {
                let source = self.tracks[&link[0]].find_live_source(source.radar)?;
                claims.push(PendingClaim { source, from: Some(link[0]), to: link[1], cycle });
            }
        }
        Some(claims)
    }

    /// Returns the cheapest chain from `start` to a track in the range of `radar` that lacks it.
    fn find_chain(
        &self,
        graph: &NeighbourGraph,
        start: usize,
        radar: NodeId,
    ) -> Option<Vec<TrackId>> {
        let mut steps: SmallVec<[Step; MAX_VISIT_COUNT]> =
            smallvec![Step { node: start, cost: 0.0, previous: 0, is_expanded: false }];
        loop {
            let open_steps =
                steps.iter().copied().enumerate().filter(|(_, step)| !step.is_expanded);
            let (index, step) = open_steps.min_by(|a, b| a.1.cost.total_cmp(&b.1.cost))?;
            steps[index].is_expanded = true;
            let track = self.tracks.get(&graph.ids[step.node]);
            let Some(track) = track.filter(|track| !track.live_sources().is_empty()) else {
                continue;
            };
            if track.find_live_source(radar).is_none() {
                if !self.is_in_range(radar, graph.estimates[step.node].position_m) {
                    continue;
                }
                let get_previous = |&index: &usize| (index > 0).then(|| steps[index].previous);
                let indexes = std::iter::successors(Some(index), get_previous);
                let mut chain: Vec<_> = indexes.map(|index| graph.ids[steps[index].node]).collect();
                chain.reverse();
                return Some(chain);
            }
            for (node, distance) in graph.iterate_edges(step.node) {
                let cost = step.cost + distance + LINK_COST;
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

/// Returns whether `sources` has a radar that `known` lacks. Both are sorted.
fn has_other_radar(sources: &[Source], known: &[Source]) -> bool {
    let mut known = known.iter();
    !sources.iter().all(|source| known.any(|other| other.radar == source.radar))
}
