//! Chooses the tracks of the next review, and the samples that it needs.

use std::{
    collections::{VecDeque, btree_map::Entry},
    mem,
};

use rustc_hash::{FxHashMap, FxHashSet};
use trackmesh_types::{Cycle, TrackId};

use super::{
    Crowd, Plan, Registry, Watch,
    watch::{MAX_REVIEW_PERIOD_CYCLES, Urgency, is_only_late},
};
use crate::{estimate::ASSOCIATION_GATE, registry::Maintenance};

/// A review includes the neighbours within this distance of a watched track.
const NEIGHBOUR_GATE: f64 = 22.0;
/// A plan waits for this many cycles for its samples.
const PLAN_TIMEOUT_CYCLES: u64 = 2;
/// The samples of a source are dropped if it has had none for this long.
const HISTORY_TIMEOUT_CYCLES: u64 = 2 * MAX_REVIEW_PERIOD_CYCLES;
/// A crowd stops growing at this many tracks, which bounds the time of one step of a review.
const MAX_CROWD_SIZE: usize = 150;
/// The most samples that one radar is asked for.
const MAX_REQUEST_LENGTH: usize = 4000;
/// A new plan gets no samples from the radars that have already asked in this cycle.
const MIN_UNSENT_SHARE: f64 = 0.9;

impl Plan {
    pub(super) fn has_expired(&self, open_cycle: Cycle) -> bool {
        self.cycle + PLAN_TIMEOUT_CYCLES <= open_cycle
    }
}

impl Registry {
    pub(in crate::registry) fn plan_review(&mut self) {
        self.remove_obsolete_review_state();
        let plan = &self.review.plan;
        let is_pending = !plan.crowds.is_empty() && !plan.has_expired(self.open_cycle);
        let unsent_count: usize = plan.requests.values().map(Vec::len).sum();
        if !is_pending
            || (plan.is_provisional
                && unsent_count as f64 > MIN_UNSENT_SHARE * plan.requested_count as f64)
        {
            self.review.plan = self.create_plan();
        }
    }

    /// Plans from the last cycle's watches if radars ask for their samples during the maintenance.
    /// Otherwise a root merge that computes slowly reviews only in every second cycle.
    pub(super) fn plan_provisional_review(&mut self) {
        let (plan, cycle) = (&self.review.plan, self.open_cycle);
        let is_plan_late = !matches!(self.maintenance, Maintenance::Done) && !self.is_forming;
        if is_plan_late && plan.crowds.is_empty() && plan.cycle < cycle {
            self.update_index(cycle);
            self.review.watches.retain(|id, _| self.tracks.contains_key(id));
            self.review.plan = Plan { is_provisional: true, ..self.create_plan() };
        }
    }

    fn remove_obsolete_review_state(&mut self) {
        let (review, cycle) = (&mut self.review, self.open_cycle);
        review.watches.retain(|id, _| self.tracks.get(id).is_some_and(|t| is_only_late(t, cycle)));
        review.histories.retain(|_, history| {
            history.get_newest().is_some_and(|(newest, _)| newest + HISTORY_TIMEOUT_CYCLES >= cycle)
        });
        review.split_parents.retain(|_, (_, split)| *split >= cycle);
        review.redirects.retain(|_, (_, last_cycle)| *last_cycle + 1 >= cycle);
        review.mixed_data_cycles.retain(|_, last_cycle| *last_cycle + 2 >= cycle);
        review.remove_obsolete_anchors(cycle);
    }

    fn create_plan(&self) -> Plan {
        let cycle = self.open_cycle;
        let mut due: Vec<(Urgency, TrackId, &Watch)> = (self.review.watches.iter())
            .filter(|(id, watch)| watch.is_due(cycle) && !self.tracks[id].is_coasting(cycle))
            .map(|(&id, watch)| (watch.get_urgency(&self.tracks[&id]), id, watch))
            .collect();
        // While many sources are unbound, their claims and labels need the radios.
        due.retain(|&(urgency, _, watch)| {
            !self.is_forming || (urgency == Urgency::ProbableDouble && watch.created + 1 < cycle)
        });
        due.sort_by(|(first, _, a), (second, _, b)| {
            let order = (first, a.last_review).cmp(&(second, b.last_review));
            order.then(b.vacancy_share.total_cmp(&a.vacancy_share))
        });
        let mut unplanned: FxHashMap<TrackId, Urgency> =
            due.iter().map(|&(urgency, id, _)| (id, urgency)).collect();
        let mut sampled_ids = FxHashSet::default();
        let mut plan = Plan { cycle, ..Plan::default() };
        for (urgency, id, _) in due {
            // Half of the limit arrives sooner, and only probable doubles are worth the whole.
            let divisor = if urgency == Urgency::ProbableDouble { 1 } else { 2 };
            if plan.requested_count >= self.review.sample_limit / divisor
                || !unplanned.contains_key(&id)
            {
                continue;
            }
            let crowd = self.grow_crowd(id, &mut unplanned);
            let new_tracks = (crowd.keys().filter(|&&id| sampled_ids.insert(id)))
                .filter_map(|id| self.tracks.get(id));
            for source in new_tracks.flat_map(|track| track.live_sources()) {
                plan.requests.entry(source.radar).or_default().push(source.number);
                plan.requested_count += 1;
            }
            plan.crowds.push_back(crowd);
        }
        plan.requests.values_mut().for_each(|numbers| numbers.truncate(MAX_REQUEST_LENGTH));
        plan
    }

    /// Returns the surroundings of the watched track `first_id`, and in turn those of the equally
    /// urgent `unplanned` tracks among them, which it removes from that map.
    fn grow_crowd(&self, first_id: TrackId, unplanned: &mut FxHashMap<TrackId, Urgency>) -> Crowd {
        let (watches, urgency) = (&self.review.watches, unplanned[&first_id]);
        let (mut crowd, mut queue) = (Crowd::new(), VecDeque::from([first_id]));
        while let Some(id) = queue.pop_front().filter(|_| crowd.len() < MAX_CROWD_SIZE) {
            unplanned.remove(&id);
            crowd.insert(id, true);
            for other in self.list_surroundings(id, &watches[&id]) {
                if let Entry::Vacant(entry) = crowd.entry(other) {
                    entry.insert(false);
                    let is_next = unplanned.get(&other) == Some(&urgency);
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
        for data in &watch.misfits {
            ids.extend(self.index.recent.find_nearby(&data.predict_to(self.open_cycle)));
        }
        if watch.is_incomplete() && watch.review_count > 0 {
            for neighbour in mem::take(&mut ids) {
                ids.extend(list_neighbours(neighbour, NEIGHBOUR_GATE).chain([neighbour]));
            }
        }
        ids
    }
}
