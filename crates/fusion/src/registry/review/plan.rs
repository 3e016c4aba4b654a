//! Chooses the tracks to watch, and those of the next review.

use std::{
    collections::{VecDeque, btree_map::Entry},
    mem,
};

use rustc_hash::FxHashSet;
use smallvec::SmallVec;
use trackmesh_types::{Cycle, NodeId, TrackId};

use super::{Crowd, Plan, Registry, Watch};
use crate::{compute_distance_squared, estimate::ASSOCIATION_GATE, neighbours::to_member_scale};

/// A new source is reviewed if its track has a neighbour within this distance, measured with the
/// errors of single sources. A source that belongs to a more distant one is a misfit at its head.
const CONFUSION_GATE: f64 = 16.0;
/// A review includes the neighbours within this distance of a watched track.
const NEIGHBOUR_GATE: f64 = 22.0;
const TRACKS_PER_STEP: usize = 4000;
/// Every track is examined once in this many cycles, because a new root merge has no watches.
const EXAMINATION_PERIOD_CYCLES: u64 = 32;
/// Errors are correlated over about 5 s, so samples at this interval are nearly independent.
const MAX_REVIEW_PERIOD_CYCLES: u64 = 8;
/// An incomplete track may be a double, and has this many more reviews in successive cycles.
const QUICK_REVIEW_COUNT: u32 = 6;
/// A plan waits for this many cycles for its samples.
const PLAN_TIMEOUT_CYCLES: u64 = 2;
/// The samples of a source are dropped if it has had none for this long.
const HISTORY_TIMEOUT_CYCLES: u64 = 2 * MAX_REVIEW_PERIOD_CYCLES;
/// A crowd stops growing at this many tracks, which bounds the time of one step of a review.
const MAX_CROWD_SIZE: usize = 150;
/// The most samples that one radar is asked for.
const MAX_REQUEST_LENGTH: usize = 4000;

type Neighbours = SmallVec<[(TrackId, f64); 8]>;

impl Watch {
    /// The period doubles with the count of reviews. All tracks with one period share their cycles.
    fn is_due(&self, cycle: Cycle) -> bool {
        let quick_count = if self.is_incomplete { QUICK_REVIEW_COUNT } else { 0 };
        let period =
            u64::from(1u32 << (self.review_count.saturating_sub(quick_count) / 2 + 1).ilog2());
        let period = period.min(MAX_REVIEW_PERIOD_CYCLES);
        self.misfit.is_some() || cycle.0 / period > self.last_review.0 / period
    }

    fn is_urgent(&self) -> bool {
        self.misfit.is_some() || self.is_incomplete
    }
}

impl Registry {
    /// Does one step of planning the next review, and returns whether more remain.
    pub(in crate::registry) fn plan_review(&mut self) -> bool {
        let changed_tracks = &mut self.review.changed_tracks;
        let batch = changed_tracks.split_off(changed_tracks.len().saturating_sub(TRACKS_PER_STEP));
        batch.into_iter().for_each(|(id, cycle)| self.examine_track(id, Some(cycle)));
        if !self.review.changed_tracks.is_empty() {
            return true;
        }
        let cycle = self.open_cycle;
        let is_turn = |id: &TrackId| (id.0 ^ cycle.0).is_multiple_of(EXAMINATION_PERIOD_CYCLES);
        for id in self.tracks.iter().map(|(&id, _)| id).filter(is_turn).collect::<Vec<_>>() {
            self.examine_track(id, None);
        }
        self.remove_obsolete_review_state();
        let plan = &self.review.plan;
        if plan.crowds.is_empty() || plan.cycle + PLAN_TIMEOUT_CYCLES <= cycle {
            self.review.plan = self.create_plan();
        }
        false
    }

    /// Watches the track `id` if it is incomplete, or if it gained sources in `binding_cycle` that
    /// could belong to a neighbour.
    fn examine_track(&mut self, id: TrackId, binding_cycle: Option<Cycle>) {
        let neighbours = self.find_neighbours(id, ASSOCIATION_GATE);
        let is_incomplete = self.is_incomplete(id, &neighbours);
        let is_confusable = binding_cycle.is_some()
            && neighbours.iter().any(|&(_, distance)| distance < CONFUSION_GATE);
        if is_incomplete || is_confusable {
            let since = binding_cycle.unwrap_or(self.open_cycle);
            let watch = self.review.watches.entry(id).or_insert_with(|| Watch::new(since));
            watch.since = watch.since.min(since);
            watch.is_incomplete = is_incomplete;
        }
    }

    /// Returns the tracks within `gate` of the track `id`, measured with the errors of single sources.
    pub(super) fn find_neighbours(&self, id: TrackId, gate: f64) -> Neighbours {
        let get_estimate = |id: TrackId| {
            let track = self.tracks.get(&id).filter(|track| !track.is_coasting(self.open_cycle))?;
            Some(to_member_scale(&track.data?.predict_to(self.open_cycle), track.sources.len()))
        };
        let Some(estimate) = get_estimate(id) else { return Neighbours::new() };
        // The index holds fused errors, so the query stands in for the errors of both tracks.
        let others = self.index.recent.find_nearby(&to_member_scale(&estimate, 2));
        (others.filter(|&other| other != id))
            .filter_map(|other| {
                Some((other, compute_distance_squared(&estimate, &get_estimate(other)?)))
            })
            .filter(|&(_, distance)| distance < gate)
            .collect()
    }

    /// Returns whether the track `id` lacks several radars, or a third of them, that hold one of
    /// its `neighbours` and should hold it too.
    pub(super) fn is_incomplete(&self, id: TrackId, neighbours: &[(TrackId, f64)]) -> bool {
        let Some(track) = self.tracks.get(&id) else { return false };
        let Some(data) = track.data else { return false };
        let sources = neighbours.iter().flat_map(|(other, _)| self.tracks[other].live_sources());
        let mut radars: SmallVec<[NodeId; 32]> = (sources.map(|source| source.radar))
            .filter(|&radar| track.find_live_source(radar).is_none())
            .collect();
        radars.sort_unstable();
        radars.dedup();
        radars.retain(|radar| {
            self.is_source_expected(*radar, data.estimate.position_m)
                && !self.breaks.contains_key(&(id, *radar))
        });
        radars.len() >= 2 || 2 * radars.len() >= track.sources.len().max(1)
    }

    fn remove_obsolete_review_state(&mut self) {
        let (review, cycle) = (&mut self.review, self.open_cycle);
        review.watches.retain(|id, _| self.tracks.get(id).is_some_and(|t| !t.is_coasting(cycle)));
        review.histories.retain(|_, history| {
            history.get_newest().is_some_and(|(newest, _)| newest + HISTORY_TIMEOUT_CYCLES >= cycle)
        });
        review.split_parents.retain(|_, (_, split)| *split + 1 >= cycle);
        review.remove_obsolete_anchors(cycle);
    }

    fn create_plan(&self) -> Plan {
        let cycle = self.open_cycle;
        let mut due: Vec<_> =
            self.review.watches.iter().filter(|(_, watch)| watch.is_due(cycle)).collect();
        due.sort_by_key(|(_, watch)| (!watch.is_urgent(), watch.last_review));
        let mut unplanned_ids: FxHashSet<TrackId> = due.iter().map(|(id, _)| **id).collect();
        let mut sampled_ids = FxHashSet::default();
        let (mut plan, mut sample_count) = (Plan { cycle, ..Plan::default() }, 0);
        for (&id, _) in due {
            if sample_count >= self.review.sample_limit || !unplanned_ids.remove(&id) {
                continue;
            }
            let crowd = self.grow_crowd(id, &mut unplanned_ids);
            let new_tracks = (crowd.keys().filter(|&&id| sampled_ids.insert(id)))
                .filter_map(|id| self.tracks.get(id));
            for source in new_tracks.flat_map(|track| track.live_sources()) {
                plan.requests.entry(source.radar).or_default().push(source.number);
                sample_count += 1;
            }
            plan.crowds.push_back(crowd);
        }
        plan.requests.values_mut().for_each(|numbers| numbers.truncate(MAX_REQUEST_LENGTH));
        plan
    }

    /// Returns the surroundings of the watched track `first_id`, and in turn those of the equally
    /// urgent `unplanned_ids` among them, which it removes from that set.
    fn grow_crowd(&self, first_id: TrackId, unplanned_ids: &mut FxHashSet<TrackId>) -> Crowd {
        let watches = &self.review.watches;
        let (mut crowd, mut queue) = (Crowd::new(), VecDeque::from([first_id]));
        while let Some(id) = queue.pop_front().filter(|_| crowd.len() < MAX_CROWD_SIZE) {
            unplanned_ids.remove(&id);
            crowd.insert(id, true);
            for other in self.list_surroundings(id, &watches[&id]) {
                if let Entry::Vacant(entry) = crowd.entry(other) {
                    entry.insert(false);
                    let is_next = unplanned_ids.contains(&other)
                        && watches[&other].is_urgent() == watches[&first_id].is_urgent();
                    queue.extend(is_next.then_some(other));
                }
            }
        }
        crowd
    }

    /// Returns the tracks that the sources of the track `id` may move to, or displace sources to.
    fn list_surroundings(&self, id: TrackId, watch: &Watch) -> Vec<TrackId> {
        let list_neighbours = |id, gate| self.find_neighbours(id, gate).into_iter().map(|n| n.0);
        let gate = if watch.is_urgent() { ASSOCIATION_GATE } else { NEIGHBOUR_GATE };
        let mut ids: Vec<TrackId> = list_neighbours(id, gate).collect();
        if let Some((cycle, estimate)) = watch.misfit {
            let data = super::super::track::TrackData::new(cycle, estimate);
            ids.extend(self.index.recent.find_nearby(&data.predict_to(self.open_cycle)));
        }
        if watch.is_incomplete && watch.review_count > 0 {
            for neighbour in mem::take(&mut ids) {
                ids.extend(list_neighbours(neighbour, NEIGHBOUR_GATE).chain([neighbour]));
            }
        }
        ids
    }
}
