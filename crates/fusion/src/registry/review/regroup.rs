//! Runs a planned review: regroups the sampled sources, and records what has been decided.

use smallvec::SmallVec;
use trackmesh_types::{Cycle, Estimate, Source, TrackId};

use super::{Crowd, Plan, Registry, Watch, identity::Regrouped};
use crate::{
    CovarianceExt, Grid, compute_distance_squared,
    crowd::{Alternative, Group, Member, regroup_sources},
    estimate::ASSOCIATION_GATE,
    registry::{clutter::MAX_CLUTTER_CYCLES, track::TrackState},
};

/// With fewer of its samples than this share, a review waits until after the next picture.
const MIN_SAMPLE_SHARE: f64 = 0.6;
/// For `CONGESTION_CYCLES` after a burst, a crowd needs samples of this share of its sources.
const MIN_CROWD_SAMPLE_SHARE: f64 = 0.7;
const CONGESTION_CYCLES: u64 = 8;
const MAX_ALTERNATIVE_COUNT: usize = 8;
/// The cost of taking the place of a source that has just ended, which must then have been wrong.
const BREAK_COST: f64 = 20.0;
/// The cost for possible clutter of displacing a source, unless it began in time to be a restart.
const DISPLACEMENT_COST: f64 = 20.0;
const TRACKS_PER_STEP: usize = 150;
const CELL_M: f64 = 600.0;

/// A track of the review, predicted to the cycle of the last picture.
struct Subject<'a> {
    id: TrackId,
    track: &'a TrackState,
    estimate: Estimate,
    has_surroundings: bool,
    is_incomplete: bool,
}

impl Plan {
    fn has_most_samples(&self) -> bool {
        self.received_count as f64 >= MIN_SAMPLE_SHARE * self.requested_count as f64
    }
}

impl Registry {
    /// Does one step of repairing the planned associations, and returns whether more remain. Call it
    /// late in the cycle, until it returns false.
    pub fn review_associations(&mut self) -> bool {
        self.review.plan.has_most_samples() && self.review_next_crowds()
    }

    /// Returns whether more crowds remain.
    pub(in crate::registry) fn review_next_crowds(&mut self) -> bool {
        self.update_index(self.open_cycle);
        let mut track_count = 0;
        while track_count < TRACKS_PER_STEP
            && let Some(crowd) = self.review.plan.crowds.pop_front()
        {
            track_count += crowd.len();
            if self.has_enough_samples(&crowd) {
                self.review_crowd(&crowd);
            }
        }
        !self.review.plan.crowds.is_empty()
    }

    /// Sources without samples never move, so nothing keeps the others in the same tracks as them.
    /// After a burst the radios deliver only some samples, and `crowd` then waits for the next plan.
    fn has_enough_samples(&self, crowd: &Crowd) -> bool {
        if !self.are_radios_congested() {
            return true;
        }
        let tracks = crowd.keys().filter_map(|id| self.tracks.get(id));
        let sources = tracks.flat_map(|track| track.live_sources());
        let sampled = sources.clone().filter(|source| self.review.histories.contains_key(source));
        sampled.count() as f64 >= MIN_CROWD_SAMPLE_SHARE * sources.count() as f64
    }

    /// Returns whether samples of an earlier cycle than the last picture wait for their review.
    pub(in crate::registry) fn is_review_overdue(&self) -> bool {
        let plan = &self.review.plan;
        let has_old_samples = Some(self.review.sample_cycle) < self.last_picture_cycle;
        let is_overdue = match self.are_radios_congested() {
            true => {
                plan.has_expired(self.open_cycle) || (has_old_samples && plan.has_most_samples())
            }
            false => has_old_samples,
        };
        !plan.crowds.is_empty() && plan.received_count > 0 && is_overdue
    }

    fn are_radios_congested(&self) -> bool {
        self.open_cycle <= self.review.last_burst + CONGESTION_CYCLES
    }

    fn review_crowd(&mut self, crowd: &Crowd) {
        let cycle = self.last_picture_cycle.unwrap_or(self.open_cycle);
        let create_subject = |(&id, &has_surroundings): (&TrackId, &bool)| {
            let track = self.tracks.get(&id).filter(|track| !track.is_coasting(cycle))?;
            let was_incomplete = self.review.watches.get(&id).is_some_and(Watch::is_incomplete);
            let neighbours = was_incomplete.then(|| self.find_neighbours(id, ASSOCIATION_GATE));
            let is_incomplete =
                neighbours.is_some_and(|n| self.compute_vacancy_share(id, &n) > 0.0);
            let estimate = track.data?.predict_to(cycle);
            Some(Subject { id, track, estimate, has_surroundings, is_incomplete })
        };
        let subjects: Vec<Subject> = crowd.iter().filter_map(create_subject).collect();
        let (sources, members) = self.list_members(&subjects, cycle);
        let placements = regroup_sources(&list_groups(&subjects, &members), &members);

        let regrouped: Vec<Regrouped> = (sources.into_iter().zip(&members).zip(placements))
            .map(|((source, member), placement)| {
                let home = &subjects[member.home as usize];
                Regrouped {
                    source,
                    from: home.id,
                    group: placement.group.map(|group| subjects[group as usize].id),
                    was_decided: member.is_decided,
                    is_decided: placement.is_decided,
                }
            })
            .collect();
        let reviewed: Vec<_> = (subjects.iter().filter(|subject| subject.has_surroundings))
            .map(|subject| (subject.id, subject.is_incomplete))
            .collect();
        self.apply_regrouping(&regrouped, cycle);
        self.update_watches(&reviewed, &regrouped, self.review.plan.cycle);
    }

    /// Returns the sources that have samples, sorted by radar.
    fn list_members(&self, subjects: &[Subject], cycle: Cycle) -> (Vec<Source>, Vec<Member<'_>>) {
        let grid = Grid::new(CELL_M, subjects.iter().map(|subject| subject.estimate.position_m));
        let mut members = Vec::new();
        for (home, subject) in subjects.iter().enumerate() {
            let create_member = |&source: &Source| {
                Some((source, self.create_member(source, home, subjects, &grid, cycle)?))
            };
            members.extend(subject.track.live_sources().iter().filter_map(create_member));
        }
        members.sort_by_key(|(source, _)| source.radar);
        members.into_iter().unzip()
    }

    /// Returns `None` if `source`, which is in the subject `home`, has no samples.
    fn create_member(
        &self,
        source: Source,
        home: usize,
        subjects: &[Subject],
        grid: &Grid,
        cycle: Cycle,
    ) -> Option<Member<'_>> {
        let (subject, history) = (&subjects[home], self.review.histories.get(&source)?);
        let sample = self.review.find_sample(source)?;
        let estimate = sample.predict_to(cycle);
        let radius_m = (1.5 * ASSOCIATION_GATE * estimate.position_covariance.trace()).sqrt();
        let mut has_all_alternatives =
            subject.has_surroundings && sample.cycle >= self.review.sample_cycle.max(cycle - 1);
        let may_be_clutter = self.find_binding(source)?.first_cycle + MAX_CLUTTER_CYCLES >= cycle
            || subject.track.may_be_clutter(cycle);
        let mut nearby = SmallVec::<[(f64, Alternative); 16]>::new();
        grid.visit_within(estimate.position_m, radius_m, |index| {
            let other = &subjects[index];
            let distance = compute_distance_squared(&estimate, &other.estimate);
            if index == home
                || distance >= ASSOCIATION_GATE
                || self.is_alone_beside(subject.id, other.id)
            {
                return;
            }
            let cost = match other.track.find_live_source(source.radar) {
                Some(occupant) if self.review.histories.contains_key(&occupant) => {
                    let is_unlikely = subject.track.may_be_clutter(cycle)
                        && !self.may_be_displaced_restart(other.id, source, occupant);
                    Some(if is_unlikely { DISPLACEMENT_COST } else { 0.0 })
                }
                Some(_) => {
                    has_all_alternatives = false;
                    None
                }
                None => self.find_vacancy_cost(source, subject, other),
            };
            nearby.extend(cost.map(|cost| (distance, Alternative { group: index as u32, cost })));
        });
        nearby.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        Some(Member {
            radar: source.radar,
            history,
            home: home as u32,
            is_decided: self.is_decided(subject.id, source),
            alternatives: nearby.iter().take(MAX_ALTERNATIVE_COUNT).map(|entry| entry.1).collect(),
            may_be_clutter,
            has_all_alternatives,
        })
    }

    /// Returns what it costs `source` to leave `home` for `other`, which lacks its radar, if it may.
    fn find_vacancy_cost(&self, source: Source, home: &Subject, other: &Subject) -> Option<f64> {
        let [own_count, other_count] = [home, other].map(|subject| subject.track.sources.len());
        // The search for doubles has a narrower gate for two tracks of one radar each.
        if own_count + other_count <= 2
            || self.may_precede_restart(home.id, other.id, self.open_cycle - 1)
            || !self.is_in_range(source.radar, other.estimate.position_m)
        {
            None
        } else if self.is_awaiting_restart(other.id, source) {
            // An infinite cost forbids the move, and keeps a source that fits `other` undecided.
            let may_move = own_count > 2 && !self.review.is_anchor(home.id, source);
            Some(if may_move { BREAK_COST } else { f64::INFINITY })
        } else {
            Some(0.0)
        }
    }

    /// Records the result for each `reviewed` track, which comes with whether it is incomplete.
    fn update_watches(
        &mut self,
        reviewed: &[(TrackId, bool)],
        regrouped: &[Regrouped],
        cycle: Cycle,
    ) {
        for member in regrouped.iter().filter(|member| member.is_decided && !member.was_decided) {
            let id = self.find_binding(member.source).map(|binding| binding.id);
            if let Some(watch) = id.and_then(|id| self.review.watches.get_mut(&id)) {
                watch.decided_sources.push(member.source);
            }
        }
        for &(id, was_incomplete) in reviewed {
            let neighbours = was_incomplete.then(|| self.find_neighbours(id, ASSOCIATION_GATE));
            let vacancy_share = neighbours.map_or(0.0, |n| self.compute_vacancy_share(id, &n));
            let sources = self.tracks.get(&id).map_or(&[][..], |track| track.live_sources());
            let decided_count =
                sources.iter().filter(|&&source| self.is_decided(id, source)).count();
            if 2 * decided_count > sources.len()
                && sources.iter().any(|&s| self.review.is_anchor(id, s) && self.is_decided(id, s))
            {
                self.review.anchors.remove(&id);
            }
            if vacancy_share == 0.0 && decided_count == sources.len() {
                self.review.watches.remove(&id);
            } else if let Some(watch) = self.review.watches.get_mut(&id) {
                let is_sampled = |source| regrouped.iter().any(|member| member.source == source);
                watch.is_confirmed_alone = matches!(sources, &[source] if is_sampled(source));
                watch.decided_sources.retain(|source| sources.contains(source));
                (watch.misfits, watch.vacancy_share) = (Vec::new(), vacancy_share);
                (watch.review_count, watch.last_review) = (watch.review_count + 1, cycle);
            }
        }
    }
}

/// Of incomplete tracks whose sources can move to each other, the smallest is probably surplus.
fn list_groups(subjects: &[Subject], members: &[Member]) -> Vec<Group> {
    let create_group = |subject: &Subject| Group {
        source_count: subject.track.live_sources().len(),
        is_probably_surplus: subject.is_incomplete && subject.has_surroundings,
    };
    let mut groups: Vec<Group> = subjects.iter().map(create_group).collect();
    let get_rank = |index: u32| (subjects[index as usize].track.sources.len(), !index);
    for member in members.iter().filter(|member| subjects[member.home as usize].is_incomplete) {
        let others = member.alternatives.iter().map(|alternative| alternative.group);
        for other in others.filter(|&index| subjects[index as usize].is_incomplete) {
            let larger = std::cmp::max_by_key(member.home, other, |&index| get_rank(index));
            groups[larger as usize].is_probably_surplus = false;
        }
    }
    groups
}
