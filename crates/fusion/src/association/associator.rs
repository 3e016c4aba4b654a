//! The associator: the only code that decides which elements form one target.
//!
//! It takes the movable elements of one radar out of their groups, and assigns them optimally to
//! the groups that the other radars form. It does so radar after radar, for a bounded number of
//! rounds. An element that scores below zero everywhere forms a group of its own.

use smallvec::SmallVec;
use trackmesh_types::{Cycle, Domain};

use super::{
    assignment::{Candidate, solve_assignment},
    choice::{Choices, Context},
    element::Element,
    evidence::Prior,
    gater::{Gate, Gater},
    group::{Group, Lineage, MIN_SENIORITY_CYCLES, Summary},
    history::{History, NEUTRAL_COST},
    row::Row,
};
use crate::{
    estimate::{dot, subtract},
    model::score::Shares,
};

/// A binding is confirmed once every alternative is less likely by this many nats.
pub const CONFIRMATION_MARGIN: f64 = 6.0;
/// What an element must gain by leaving its group.
const HYSTERESIS: f64 = 1.5;
pub const MAX_CANDIDATE_COUNT: usize = 6;
const MAX_ROUND_COUNT: usize = 4;

pub struct Associator<K> {
    pub elements: Vec<Element>,
    pub groups: Vec<Group<K>>,
    pub rows: Vec<Row<K>>,
    pub cycle: Cycle,
    shares: Shares,
    /// Replaces `shares.long_hull` for two tracks that have long stayed two.
    pub observed_hull_share: f64,
    gater: Gater<usize>,
    /// Some element may be an aircraft that its radar takes for a ship.
    has_uncertain_domain: bool,
    round: usize,
    /// For each group, the row of the current radar that has been assigned to it.
    holders: Vec<Option<usize>>,
    /// The groups whose summaries are out of date.
    changed_groups: Vec<usize>,
}

impl<K: Copy + PartialEq> Associator<K> {
    pub fn new(cycle: Cycle, shares: Shares) -> Self {
        Self {
            cycle,
            shares,
            observed_hull_share: shares.long_hull,
            elements: Vec::new(),
            groups: Vec::new(),
            rows: Vec::new(),
            gater: Gater::default(),
            has_uncertain_domain: false,
            round: 0,
            holders: Vec::new(),
            changed_groups: Vec::new(),
        }
    }

    pub fn add_group(&mut self, track: Option<Lineage<K>>) -> usize {
        self.groups.push(Group { track, elements: SmallVec::new(), summary: None });
        self.holders.push(None);
        self.groups.len() - 1
    }

    /// Adds an element to `group`. It is movable if it has `evidence`, and must be without a group.
    pub fn add_element(
        &mut self,
        element: Element,
        group: Option<usize>,
        evidence: Option<(Prior, History<K>)>,
    ) {
        self.has_uncertain_domain |=
            element.is_domain_uncertain && element.measurement.estimate.domain == Domain::Surface;
        let index = self.elements.len();
        let evidence = evidence.filter(|_| !element.is_predecessor);
        let batch_key = element.radars.first().copied().filter(|_| !element.is_coasting);
        self.elements.push(element);
        if let Some(group) = group {
            self.groups[group].elements.push(index);
        }
        self.rows.extend(evidence.map(|(prior, history)| Row {
            element: index,
            batch_key,
            prior,
            history,
            group,
            margin: 0.0,
            lasting_margin: 0.0,
            options: SmallVec::new(),
        }));
    }

    /// Assigns every row to a group.
    pub fn assign_rows(&mut self) {
        self.changed_groups.extend(0..self.groups.len());
        self.update_summaries();
        for (index, group) in self.groups.iter().enumerate() {
            if let Some(summary) = &group.summary {
                self.gater.insert_gate(Gate::new(&summary.fused, 0.0), index);
            }
        }
        let mut pending: Vec<usize> = (0..self.rows.len()).collect();
        pending.sort_by_cached_key(|&row| self.rows[row].batch_key);
        for round in 0..MAX_ROUND_COUNT {
            self.round = round;
            let mut batches: Vec<&[usize]> = pending
                .chunk_by(|&a, &b| self.rows[a].batch_key == self.rows[b].batch_key)
                .collect();
            // The radar that holds the most targets makes the fewest wrong first groups.
            batches.sort_by_key(|batch| std::cmp::Reverse(batch.len()));
            let old_group_count = self.groups.len();
            let move_count: usize = batches.into_iter().map(|batch| self.assign_batch(batch)).sum();
            if move_count == 0 {
                return;
            }
            pending.retain(|&row| {
                let Row { margin, group, .. } = self.rows[row];
                margin < 2.0 * CONFIRMATION_MARGIN || (round == 0 && group >= Some(old_group_count))
            });
        }
    }

    /// Takes each predecessor out of the group that it has attracted. It shows where a target is to
    /// be expected, but only the finished group shows whether it is that target.
    pub fn release_predecessors(&mut self) {
        for index in 0..self.groups.len() {
            let is_predecessor = |&element: &usize| self.elements[element].is_predecessor;
            let members = &mut self.groups[index].elements;
            if let Some(position) =
                members.iter().position(is_predecessor).filter(|_| members.len() > 1)
            {
                let element = members.remove(position);
                let track = self.groups[index].track.take();
                let group = self.add_group(track);
                self.groups[group].elements.push(element);
            }
        }
    }

    /// Returns the sum of the squared distances from the group of `row` to its rivals, each times the
    /// probability that `row` belongs there.
    pub fn compute_mixing_variance(&self, row: &Row<K>) -> f64 {
        let find_position_m =
            |group: usize| Some(self.groups[group].summary?.fused.estimate.position_m);
        let compute_term = |(group, probability)| {
            let offset_m = subtract(find_position_m(group)?, find_position_m(row.group?)?);
            Some(probability * dot(offset_m, offset_m))
        };
        row.list_rival_probabilities().filter_map(compute_term).sum()
    }

    /// Adds the fits of `cycle` to the history of each row with current data. `is_interrupted` holds
    /// for a track whose live sources have no current data.
    pub fn update_histories(&mut self, cycle: Cycle, is_interrupted: impl Fn(K) -> bool) {
        for row in self.rows.iter_mut().filter(|row| !self.elements[row.element].is_coasting) {
            let candidates = row.options.iter().filter(|choice| !choice.is_coasting);
            let candidates = candidates.filter_map(|choice| {
                let track = self.groups[choice.group].track.as_ref()?;
                Some((track.key, track.fresh_since, choice.cost.into()))
            });
            // Alone in its track it has no fit to it, which is no evidence against later members.
            let own = row.group.map(|group| &self.groups[group]).filter(|g| g.elements.len() == 1);
            let own = own.and_then(|group| group.track.as_ref());
            let own = own.map(|track| (track.key, track.fresh_since, NEUTRAL_COST));
            row.history.add_cycle(cycle, candidates.chain(own), &is_interrupted);
        }
    }

    fn update_summaries(&mut self) {
        self.changed_groups.sort_unstable();
        self.changed_groups.dedup();
        for index in self.changed_groups.drain(..) {
            let group = &mut self.groups[index];
            group.summary = Summary::compute(group.elements.iter().map(|&i| &self.elements[i]));
        }
    }

    /// Assigns `batch`, the rows of one radar. Returns how many of them have changed their group.
    fn assign_batch(&mut self, batch: &[usize]) -> usize {
        for &row in batch {
            if let Row { group: Some(group), element, .. } = self.rows[row] {
                self.groups[group].elements.retain(|other| *other != element);
                self.changed_groups.push(group);
            }
        }
        self.update_summaries();
        let (mut candidates, mut columns) = (Vec::new(), Vec::new());
        for (index, &row) in batch.iter().enumerate() {
            self.rows[row].options = self.list_options(row);
            let Row { options, group: own_group, .. } = &self.rows[row];
            for choice in options {
                let is_own = Some(choice.group) == *own_group;
                if choice.is_blocked || (choice.is_premature && !is_own) {
                    continue;
                }
                let bonus = if is_own { HYSTERESIS } else { 0.0 };
                let column = *self.holders[choice.group].get_or_insert(columns.len());
                columns.extend((column == columns.len()).then_some(choice.group));
                let (row, column) = (index as u32, column as u32);
                candidates.push(Candidate { row, column, gain: choice.score + bonus });
            }
        }
        columns.iter().for_each(|&group| self.holders[group] = None);
        let solution = solve_assignment(batch.len(), columns.len(), &candidates);
        let groups = solution.iter().map(|column| column.map(|column| columns[column as usize]));
        let move_count = batch.iter().zip(groups).filter(|&(&r, g)| self.place_row(r, g)).count();
        batch.iter().for_each(|&row| self.update_margin(row));
        let groups = batch.iter().filter_map(|&row| self.rows[row].group);
        groups.for_each(|group| self.holders[group] = None);
        move_count
    }

    /// Puts `row` into `group`, or into one of its own. Returns whether that is another than before.
    fn place_row(&mut self, row: usize, group: Option<usize>) -> bool {
        let old_group = self.rows[row].group;
        let own_group = group.or(old_group.filter(|&old| self.groups[old].elements.is_empty()));
        let group = own_group.unwrap_or_else(|| self.add_group(None));
        self.groups[group].elements.push(self.rows[row].element);
        self.changed_groups.push(group);
        self.holders[group] = Some(row);
        self.rows[row].group = Some(group);
        if own_group.is_none() {
            let measurement = &self.elements[self.rows[row].element].measurement;
            self.gater.insert_gate(Gate::new(measurement, 0.0), group);
        }
        old_group != Some(group)
    }

    fn update_margin(&mut self, row: usize) {
        let first_cycle = self.elements[self.rows[row].element].first_cycle;
        let is_young = self.cycle <= first_cycle + MIN_SENIORITY_CYCLES;
        let get_holder = |group: usize| self.holders[group].map(|holder| &self.rows[holder]);
        let margins = self.rows[row].compute_margins(is_young, get_holder);
        let row = &mut self.rows[row];
        [row.margin, row.lasting_margin] = margins;
    }

    /// Scores the groups nearest to `row`, its own among them.
    fn list_options(&self, row: usize) -> Choices {
        let Row { element, prior, history, group, .. } = &self.rows[row];
        let candidates = self.list_candidates(*element, *group);
        self.get_context().list_choices(&self.elements[*element], prior, history, &candidates)
    }

    /// Returns `own_group` and the groups nearest to `element`.
    fn list_candidates(
        &self,
        element: usize,
        own_group: Option<usize>,
    ) -> SmallVec<[(usize, &Summary); 8]> {
        let find_summary = |group: usize| Some((group, self.groups[group].summary.as_ref()?));
        let mut candidates: SmallVec<[_; 8]> =
            own_group.and_then(find_summary).into_iter().collect();
        let find_other =
            |group| find_summary(group).filter(|_| Some(group) != own_group).map(|(_, s)| &s.fused);
        let nearest = self.gater.list_nearest(
            &self.elements[element].measurement,
            self.has_uncertain_domain,
            MAX_CANDIDATE_COUNT - candidates.len(),
            find_other,
        );
        candidates.extend(nearest.filter_map(find_summary));
        candidates
    }

    fn get_context(&self) -> Context<'_, K> {
        Context {
            elements: &self.elements,
            groups: &self.groups,
            cycle: self.cycle,
            shares: self.shares,
            observed_hull_share: self.observed_hull_share,
            is_first_round: self.round == 0,
            neighbour_share: 1.0,
        }
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_types::NodeId;

    use super::*;
    use crate::association::{
        element::{ClutterPrior, Vacancy, tests::create_element},
        evidence::tests::create_prior,
    };

    /// Associates sources, each a radar, a position and a first group. Returns their rows.
    fn associate(sources: &[(u16, f64, Option<usize>)], radar_count: u16) -> Vec<Row<()>> {
        let (prior, mut associator) =
            (create_prior(radar_count), Associator::new(Cycle(100), Shares::default()));
        for &(radar, east_m, group) in sources {
            while group >= Some(associator.groups.len()) {
                associator.add_group(None);
            }
            let evidence = Some((prior, History::default()));
            associator.add_element(create_element(radar, east_m), group, evidence);
        }
        associator.assign_rows();
        associator.rows
    }

    #[test]
    fn swapped_sources_return_to_their_targets() {
        let right = (1..5).flat_map(|radar| [(radar, 0.0, Some(0)), (radar, 150.0, Some(1))]);
        let sources: Vec<_> = right.chain([(5, 5.0, Some(1)), (5, 145.0, Some(0))]).collect();
        let rows = associate(&sources, 5);
        assert_eq!([rows[8].group, rows[9].group], [Some(0), Some(1)]);
        assert!(rows.iter().all(|row| row.margin > CONFIRMATION_MARGIN));
    }

    #[test]
    fn targets_one_sigma_apart_stay_two_and_tentative() {
        let sources: Vec<_> = (1..4).flat_map(|r| [(r, 0.0, None), (r, 20.0, None)]).collect();
        let rows = associate(&sources, 3);
        assert!(rows.chunks(2).all(|pair| [pair[0].group, pair[1].group] == [Some(0), Some(1)]));
        assert!(rows.iter().all(|row| row.margin < CONFIRMATION_MARGIN));
    }

    #[test]
    fn a_track_that_was_alone_for_long_keeps_a_source_that_joins_it() {
        let mut history = History::default();
        for cycle in 40..=100 {
            let mut associator = Associator::new(Cycle(cycle), Shares::default());
            let lineage = Lineage::new((), Cycle(1), &[], Cycle(cycle));
            let group = Some(associator.add_group(Some(lineage)));
            associator.add_element(create_element(1, 0.0), group, Some((create_prior(2), history)));
            if cycle == 100 {
                associator.add_element(create_element(2, 30.0), group, None);
            }
            associator.assign_rows();
            associator.update_histories(Cycle(cycle), |()| false);
            assert_eq!(associator.rows[0].group, group);
            history = associator.rows.swap_remove(0).history;
        }
    }

    #[test]
    fn rebooted_radars_join_a_track_that_one_has_resumed_and_not_its_ended_neighbour() {
        let mut associator = Associator::new(Cycle(100), Shares::default());
        let create_restart = |radar| Element {
            first_cycle: Cycle(97),
            fresh_since: Cycle(99),
            clutter: ClutterPrior { density: 1e-6, track_density: 1e-6, first_cycle: Cycle(97) },
            ..create_element(radar, 0.0)
        };
        let create_vacancy = |radar| Vacancy {
            radar: NodeId(radar),
            first_cycle: Cycle(1),
            end_cycle: Cycle(95),
            earliest_end_cycle: Cycle(95),
            is_reboot: true,
        };
        let ended = Element {
            data_cycle: Cycle(94),
            is_coasting: true,
            has_ended: true,
            ..create_element(1, 80.0)
        };
        for element in [create_restart(1), ended] {
            let vacancies = Vec::from_iter((1..=6).map(create_vacancy));
            let lineage = Lineage::new((), element.fresh_since, &vacancies, Cycle(100));
            let group = associator.add_group(Some(lineage));
            associator.add_element(element, Some(group), None);
        }
        for radar in 2..=6 {
            let evidence = Some((create_prior(6), History::default()));
            associator.add_element(create_restart(radar), None, evidence);
        }
        associator.assign_rows();
        let groups: Vec<_> = associator.rows.iter().map(|row| row.group).collect();
        assert_eq!(groups, [Some(0); 5]);
    }

    #[test]
    fn a_surplus_group_between_two_targets_dissolves() {
        let mut sources = vec![(1, 0.0, Some(2)), (2, 70.0, Some(2))];
        sources.extend([2, 3, 4, 5].map(|radar| (radar, 0.0, Some(0))));
        sources.extend([1, 3, 4, 5].map(|radar| (radar, 70.0, Some(1))));
        let rows = associate(&sources, 5);
        assert_eq!([rows[0].group, rows[1].group], [Some(0), Some(1)]);
    }
}
