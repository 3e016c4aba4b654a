//! Dissolves surplus tracks without samples, which slow or congested radios deliver too late.
//!
//! A radar holds nearly every target in its range. So if a crowd has one track too many, some track
//! nearby lacks each radar of the surplus track. The source moves there, directly or by displacing
//! the sources of that radar along a chain of neighbours. A real track finds no such chain for most
//! of its radars. Later reviews repair the sources that a chain has misplaced.

use rustc_hash::FxHashMap;
use smallvec::{SmallVec, smallvec};
use trackmesh_types::{Estimate, Source, TrackId};

use super::{Registry, identity::Regrouped, watch::Neighbours};
use crate::{compute_distance_squared, estimate::ASSOCIATION_GATE, neighbours::to_member_scale};

/// The limit of the chi-square distances along one chain, with `LINK_COST` for each link. A long
/// chain may be the wrong one, so the limit grows with the time for which reviews have failed.
const MAX_CHAIN_COSTS: [f64; 3] = [24.0, 40.0, 56.0];
const LINK_COST: f64 = 5.0;
/// The most tracks that the search for one chain visits.
const MAX_VISIT_COUNT: usize = 64;
/// The tracks that one step tries to dissolve, and the most that one cycle tries.
const SUSPECTS_PER_STEP: usize = 50;
const MAX_SUSPECT_COUNT: usize = 16_000;

#[derive(Debug)]
pub struct SurplusSearch {
    /// The last lacks the largest share of its radars.
    suspects: Vec<TrackId>,
    neighbours: FxHashMap<TrackId, Neighbours>,
}

/// A track that the search has reached, and the index of the step before it.
#[derive(Clone, Copy)]
struct Step {
    id: TrackId,
    cost: f64,
    previous: usize,
    is_expanded: bool,
}

impl Registry {
    /// Lists the incomplete tracks that have had the time for a review. A single source whose
    /// samples fit no other track is a target of its own.
    pub(in crate::registry) fn start_surplus_search(&self) -> SurplusSearch {
        let mut suspects: Vec<_> = (self.review.watches.iter())
            .filter(|(_, watch)| watch.is_incomplete() && watch.created < self.open_cycle)
            .filter(|(_, watch)| !watch.is_confirmed_alone)
            .map(|(&id, watch)| (watch.vacancy_share, id))
            .collect();
        suspects.sort_by(|a, b| a.0.total_cmp(&b.0));
        let suspects = suspects[suspects.len().saturating_sub(MAX_SUSPECT_COUNT)..].iter();
        SurplusSearch {
            suspects: suspects.map(|s| s.1).collect(),
            neighbours: FxHashMap::default(),
        }
    }

    /// Dissolves the surplus tracks among the next suspects. Returns whether more suspects remain.
    pub(in crate::registry) fn dissolve_surplus_tracks(
        &mut self,
        search: &mut SurplusSearch,
    ) -> bool {
        for _ in 0..SUSPECTS_PER_STEP {
            let Some(id) = search.suspects.pop() else { return false };
            if let Some(moves) = self.plan_dissolution(search, id) {
                self.apply_regrouping(&moves, self.open_cycle);
            }
        }
        true
    }

    /// Returns the moves that leave the track `id` without sources, if there are any.
    fn plan_dissolution(&self, search: &mut SurplusSearch, id: TrackId) -> Option<Vec<Regrouped>> {
        let track = self.tracks.get(&id).filter(|track| !track.is_coasting(self.open_cycle))?;
        let estimate =
            to_member_scale(&track.data?.predict_to(self.open_cycle), track.sources.len());
        let mut moves = Vec::new();
        for &source in track.live_sources() {
            let chain = self.find_chain(search, id, source, &estimate)?;
            // The search for doubles has a narrower gate for two tracks of one radar each.
            if track.sources.len() + self.tracks[&chain[1]].sources.len() <= 2
                || self.is_alone_beside(id, chain[1])
                || self.may_precede_restart(id, chain[1], self.open_cycle - 1)
            {
                return None;
            }
            for link in chain.windows(2) {
                let (from, group) = (link[0], Some(link[1]));
                let source = self.tracks[&from].find_live_source(source.radar)?;
                moves.push(Regrouped {
                    source,
                    from,
                    group,
                    was_decided: false,
                    is_decided: false,
                });
            }
        }
        Some(moves)
    }

    /// Returns the cheapest chain from `start` to a track that lacks the radar of `source` and is
    /// in its range. `estimate` has the errors of that source.
    fn find_chain(
        &self,
        search: &mut SurplusSearch,
        start: TrackId,
        source: Source,
        estimate: &Estimate,
    ) -> Option<Vec<TrackId>> {
        let wait_cycles =
            self.open_cycle.cycles_since(self.review.watches.get(&start)?.created + 1);
        let max_cost = MAX_CHAIN_COSTS[(wait_cycles as usize).min(MAX_CHAIN_COSTS.len() - 1)];
        let mut steps: SmallVec<[Step; MAX_VISIT_COUNT]> =
            smallvec![Step { id: start, cost: 0.0, previous: 0, is_expanded: false }];
        let find_estimate = |id| Some(self.tracks.get(&id)?.data?.predict_to(self.open_cycle));
        loop {
            let open_steps = steps.iter().copied().enumerate().filter(|(_, s)| !s.is_expanded);
            let (index, step) = open_steps.min_by(|a, b| a.1.cost.total_cmp(&b.1.cost))?;
            steps[index].is_expanded = true;
            let Some(Estimate { position_m, velocity_mps, altitude_m, .. }) =
                find_estimate(step.id)
            else {
                continue;
            };
            let occupant = self.tracks[&step.id].find_live_source(source.radar);
            // The ID would follow a displaced anchor, so only samples may show that it is misplaced.
            if index > 0 && occupant.is_some_and(|other| self.review.is_anchor(step.id, other)) {
                continue;
            }
            if occupant.is_none() {
                let entrant =
                    self.tracks[&steps[step.previous].id].find_live_source(source.radar)?;
                if !self.is_source_expected(source.radar, position_m)
                    || self.is_awaiting_restart(step.id, entrant)
                {
                    continue;
                }
                let get_previous = |&index: &usize| (index > 0).then(|| steps[index].previous);
                let indexes = std::iter::successors(Some(index), get_previous);
                let mut chain: Vec<_> = indexes.map(|index| steps[index].id).collect();
                chain.reverse();
                return Some(chain);
            }
            // The errors of this radar can be far larger than those of a typical source here.
            let displaced = Estimate { position_m, velocity_mps, altitude_m, ..*estimate };
            let neighbours = (search.neighbours.entry(step.id))
                .or_insert_with(|| self.find_neighbours(step.id, ASSOCIATION_GATE));
            for &(id, typical_distance) in neighbours.iter() {
                let Some(other) = find_estimate(id) else { continue };
                let distance = compute_distance_squared(&displaced, &other).min(typical_distance);
                let cost = step.cost + distance + LINK_COST;
                let next = Step { id, cost, previous: index, is_expanded: false };
                match steps.iter().position(|other| other.id == id) {
                    // This bounds the search even if a covariance gives a negative `distance`.
                    Some(known) if steps[known].is_expanded => {}
                    Some(known) if cost < steps[known].cost => steps[known] = next,
                    None if cost < max_cost && steps.len() < MAX_VISIT_COUNT => steps.push(next),
                    _ => {}
                }
            }
        }
    }
}
