//! Finds the tracks whose associations may be wrong, and watches them until they are decided.

use smallvec::SmallVec;
use trackmesh_types::{Cycle, NodeId, Source, TrackId};

use super::Registry;
use crate::{
    compute_distance_squared,
    estimate::ASSOCIATION_GATE,
    neighbours::to_member_scale,
    registry::track::{TrackData, TrackState},
};

/// A new source is reviewed if its track has a neighbour within this distance, measured with the
/// errors of single sources. A source that belongs to a more distant one is a misfit at its head.
const CONFUSION_GATE: f64 = 16.0;
/// A track that lacks this share of its radars is probably a double.
pub const SURPLUS_VACANCY_SHARE: f64 = 0.4;
const MAX_MISFIT_COUNT: usize = 4;
const TRACKS_PER_STEP: usize = 2000;
/// Every track is examined once in this many cycles, because radars come into range of old ones.
const EXAMINATION_PERIOD_CYCLES: u64 = 32;
/// Errors are correlated over about 5 s, so samples at this interval are nearly independent.
pub const MAX_REVIEW_PERIOD_CYCLES: u64 = 8;
/// An incomplete track may be a double, and has this many more reviews in successive cycles.
const QUICK_REVIEW_COUNT: u32 = 6;
/// A source that was bound within this many cycles is undecided until a review decides it.
const NEW_BINDING_CYCLES: u64 = 6;

/// Tracks, each with its distance.
pub type Neighbours = SmallVec<[(TrackId, f64); 8]>;

/// The most urgent comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    ProbableDouble,
    /// The track has a misfit, or is incomplete.
    Suspect,
    Undecided,
}

#[derive(Debug)]
pub struct Watch {
    pub created: Cycle,
    /// Sources that were bound before this cycle count as decided.
    since: Cycle,
    /// The newer sources that a review has decided.
    pub decided_sources: SmallVec<[Source; 8]>,
    pub review_count: u32,
    pub last_review: Cycle,
    /// The newest estimates that carried the label of the track and did not fit it.
    pub misfits: Vec<TrackData>,
    /// The share of its radars that the track lacks, if it is incomplete, and else zero.
    pub vacancy_share: f64,
    /// The track has one source, whose sample in the last review fitted no other track.
    pub is_confirmed_alone: bool,
}

impl Watch {
    pub fn new(cycle: Cycle) -> Self {
        Self {
            created: cycle,
            since: cycle,
            decided_sources: SmallVec::new(),
            review_count: 0,
            last_review: Cycle(0),
            misfits: Vec::new(),
            vacancy_share: 0.0,
            is_confirmed_alone: false,
        }
    }

    pub fn is_incomplete(&self) -> bool {
        self.vacancy_share > 0.0
    }

    pub fn is_urgent(&self) -> bool {
        !self.misfits.is_empty() || self.is_incomplete()
    }

    pub fn get_urgency(&self, track: &TrackState) -> Urgency {
        // A misfit in a track of few sources may mean that each belongs to another track.
        let is_fragment = !self.misfits.is_empty() && track.sources.len() <= MAX_MISFIT_COUNT;
        if is_fragment || self.vacancy_share >= SURPLUS_VACANCY_SHARE {
            Urgency::ProbableDouble
        } else if self.is_urgent() {
            Urgency::Suspect
        } else {
            Urgency::Undecided
        }
    }

    pub fn add_misfit(&mut self, data: TrackData) {
        self.misfits.retain(|misfit| misfit.cycle >= data.cycle);
        self.misfits.truncate(MAX_MISFIT_COUNT - 1);
        self.misfits.push(data);
    }

    /// The period doubles with the count of reviews. All tracks with one period share their cycles.
    pub fn is_due(&self, cycle: Cycle) -> bool {
        let quick_count = if self.is_incomplete() { QUICK_REVIEW_COUNT } else { 0 };
        let period = 1u64 << (self.review_count.saturating_sub(quick_count) / 2 + 1).ilog2();
        let period = period.min(MAX_REVIEW_PERIOD_CYCLES);
        !self.misfits.is_empty() || cycle.0 / period > self.last_review.0 / period
    }
}

/// Returns whether `track` has had data lately and can get more, as on a congested network.
pub fn is_only_late(track: &TrackState, cycle: Cycle) -> bool {
    let data_cycle = track.data.map_or(track.created, |data| data.cycle);
    track.sources_ended.is_none() && data_cycle + MAX_REVIEW_PERIOD_CYCLES >= cycle
}

impl Registry {
    /// Queues the tracks whose turn it is to be examined. In a new root merge that is all of them.
    pub(in crate::registry) fn queue_examinations(&mut self) {
        let is_first = !std::mem::replace(&mut self.review.has_examined_all, true);
        let is_turn = |id: &TrackId| {
            is_first || (id.0 ^ self.open_cycle.0).is_multiple_of(EXAMINATION_PERIOD_CYCLES)
        };
        let ids = self.tracks.iter().map(|(&id, _)| id).filter(is_turn);
        let queue = &mut self.review.unexamined_tracks;
        queue.append(&mut self.review.late_tracks);
        queue.extend(ids.map(|id| (id, None)));
        queue.sort_unstable_by_key(|&(id, cycle)| (id, cycle.is_none(), cycle));
        queue.dedup_by_key(|(id, _)| *id);
    }

    /// Examines the next queued tracks, and returns whether more remain.
    pub(in crate::registry) fn examine_tracks(&mut self) -> bool {
        let queue = &mut self.review.unexamined_tracks;
        let batch = queue.split_off(queue.len().saturating_sub(TRACKS_PER_STEP));
        for (id, cycle) in batch {
            match self.tracks.get(&id) {
                Some(track) if !track.is_coasting(self.open_cycle) => self.examine_track(id, cycle),
                Some(track) if is_only_late(track, self.open_cycle) => {
                    self.review.late_tracks.push((id, cycle))
                }
                _ => {}
            }
        }
        !self.review.unexamined_tracks.is_empty()
    }

    /// Watches the track `id` if it is incomplete, or if it gained sources in `binding_cycle` that
    /// could belong to a neighbour.
    fn examine_track(&mut self, id: TrackId, binding_cycle: Option<Cycle>) {
        let neighbours = self.find_neighbours(id, ASSOCIATION_GATE);
        let vacancy_share = self.compute_vacancy_share(id, &neighbours);
        let is_confusable = binding_cycle.is_some()
            && neighbours.iter().any(|&(_, distance)| distance < CONFUSION_GATE);
        if vacancy_share > 0.0 || is_confusable {
            let cycle = self.open_cycle;
            let watch = self.review.watches.entry(id).or_insert_with(|| Watch::new(cycle));
            watch.since = watch.since.min(binding_cycle.unwrap_or(cycle));
            watch.vacancy_share = vacancy_share;
        }
        // The new sources may show that a much smaller neighbour is incomplete.
        let source_count = self.tracks[&id].sources.len();
        for (other, _) in neighbours.into_iter().filter(|_| binding_cycle.is_some()) {
            if 2 * self.tracks[&other].sources.len() <= source_count
                && !self.review.watches.get(&other).is_some_and(Watch::is_incomplete)
            {
                self.examine_track(other, None);
            }
        }
    }

    /// Returns the tracks within `gate` of the track `id`, measured with the errors of single sources.
    pub(in crate::registry) fn find_neighbours(&self, id: TrackId, gate: f64) -> Neighbours {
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

    /// Returns the share of its radars that the track `id` lacks, although they hold one of its
    /// `neighbours` and should hold it too. Returns zero for one vacancy beside three sources or more.
    pub(super) fn compute_vacancy_share(&self, id: TrackId, neighbours: &[(TrackId, f64)]) -> f64 {
        let Some(track) = self.tracks.get(&id) else { return 0.0 };
        let Some(data) = track.data else { return 0.0 };
        let sources = neighbours.iter().flat_map(|(other, _)| self.tracks[other].live_sources());
        let mut radars: SmallVec<[NodeId; 32]> = (sources.map(|source| source.radar))
            .filter(|&radar| track.find_live_source(radar).is_none())
            .collect();
        radars.sort_unstable();
        radars.dedup();
        radars.retain(|radar| {
            self.is_in_range(*radar, data.estimate.position_m)
                && !self.breaks.contains_key(&(id, *radar))
        });
        let is_incomplete = radars.len() >= 2 || 2 * radars.len() >= track.sources.len().max(1);
        if is_incomplete {
            radars.len() as f64 / (radars.len() + track.sources.len()) as f64
        } else {
            0.0
        }
    }

    pub(super) fn is_decided(&self, id: TrackId, source: Source) -> bool {
        let watch = self.review.watches.get(&id);
        let since = watch.map_or(self.open_cycle, |watch| watch.since);
        let since = since.min(self.open_cycle - NEW_BINDING_CYCLES);
        watch.is_some_and(|watch| watch.decided_sources.contains(&source))
            || self.find_binding(source).is_some_and(|binding| binding.changed < since)
    }
}
