//! The associator: the only code that decides which elements form one target.
//!
//! It takes the movable elements of one radar out of their groups, and assigns them optimally to
//! the groups that the other radars form. It does so radar after radar, for a bounded number of
//! rounds. An element that scores below zero everywhere forms a group of its own.

use smallvec::SmallVec;
use trackmesh_types::{Cycle, Domain, NodeId};

use super::{
    assignment::{Candidate, solve_assignment},
    element::{Compatibility, Element},
    evidence::{History, Membership, Prior},
    gater::{Gate, Gater},
};
use crate::{
    estimate::Measurement,
    model::{
        fuse::{Measurements, fuse_measurements},
        score::{Fit, compute_fit, compute_rough_distance},
        slant::MAX_CROSS_DOMAIN_ALTITUDE_M,
    },
};

/// A binding is confirmed once every alternative is less likely by this many nats.
pub const CONFIRMATION_MARGIN: f64 = 6.0;
/// A confirmed source becomes tentative if another would fit its track better by this much.
const REOPENING_MARGIN: f64 = 3.0;
/// What an element must gain by leaving its group.
const HYSTERESIS: f64 = 1.5;
/// The evidence against a ship's radar holding an aircraft, which must also fly below the altitude.
const CROSS_DOMAIN_COST: f64 = 5.0;
const MAX_CANDIDATE_COUNT: usize = 6;
const MAX_ROUND_COUNT: usize = 4;

/// The elements of one target. `K` names a track.
pub struct Group<K> {
    /// The track that the group was at the start, and since when that has had data without a gap.
    pub track: Option<(K, Cycle)>,
    pub elements: SmallVec<[usize; 4]>,
    /// `None` after a change of `elements`.
    fused: Option<Measurement>,
}

/// A movable element, and what the associator has found for it.
pub struct Row<K> {
    pub element: usize,
    prior: Prior,
    pub history: History<K>,
    pub group: Option<usize>,
    /// How much less likely the best alternative to `group` is.
    pub margin: f64,
    /// The groups that it fits better than its own, but that have a source of its radar.
    pub blocked_groups: SmallVec<[usize; 2]>,
    options: SmallVec<[Choice; 2]>,
}

#[derive(Clone, Copy)]
struct Choice {
    group: usize,
    score: f64,
    cost: f64,
    is_blocked: bool,
    is_coasting: bool,
}

pub struct Associator<K> {
    pub elements: Vec<Element>,
    pub groups: Vec<Group<K>>,
    pub rows: Vec<Row<K>>,
    gater: Gater<usize>,
    /// Some element may be an aircraft that its radar takes for a ship.
    has_uncertain_domain: bool,
    round: usize,
    /// For each group, the row of the current radar that has been assigned to it.
    holders: Vec<Option<usize>>,
}

impl<K> Default for Associator<K> {
    fn default() -> Self {
        Self {
            elements: Vec::new(),
            groups: Vec::new(),
            rows: Vec::new(),
            gater: Gater::default(),
            has_uncertain_domain: false,
            round: 0,
            holders: Vec::new(),
        }
    }
}

impl<K: Copy + PartialEq> Associator<K> {
    pub fn add_group(&mut self, track: Option<(K, Cycle)>) -> usize {
        self.groups.push(Group { track, elements: SmallVec::new(), fused: None });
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
        self.has_uncertain_domain |= element.is_domain_uncertain;
        let index = self.elements.len();
        self.elements.push(element);
        if let Some(group) = group {
            self.groups[group].elements.push(index);
        }
        self.rows.extend(evidence.map(|(prior, history)| Row {
            element: index,
            prior,
            history,
            group,
            margin: 0.0,
            blocked_groups: SmallVec::new(),
            options: SmallVec::new(),
        }));
    }

    /// Assigns every row to a group.
    pub fn assign_rows(&mut self) {
        (0..self.groups.len()).for_each(|group| self.index_group(group));
        let mut pending: Vec<usize> = (0..self.rows.len()).collect();
        pending.sort_by_key(|&row| self.get_batch_key(row));
        for round in 0..MAX_ROUND_COUNT {
            self.round = round;
            let mut batches: Vec<&[usize]> =
                pending.chunk_by(|&a, &b| self.get_batch_key(a) == self.get_batch_key(b)).collect();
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

    /// Adds the fits of `cycle` to the history of each row with current data.
    pub fn update_histories(&mut self, cycle: Cycle) {
        for row in self.rows.iter_mut().filter(|row| !self.elements[row.element].is_coasting) {
            let candidates = row.options.iter().filter(|choice| !choice.is_coasting);
            let candidates = candidates.filter_map(|choice| {
                self.groups[choice.group].track.map(|(key, since)| (key, since, choice.cost))
            });
            row.history.add_cycle(cycle, candidates);
        }
    }

    /// Rows with one key exclude each other. A coasting source does not exclude its restart.
    fn get_batch_key(&self, row: usize) -> (NodeId, bool) {
        let element = &self.elements[self.rows[row].element];
        (element.radars[0], element.is_coasting)
    }

    fn index_group(&mut self, group: usize) {
        if let Some(fused) = self.fuse_group(group) {
            self.gater.insert_gate(Gate::new(&fused, 0.0), group);
        }
    }

    /// Returns the fusion of the elements with current data, or else the newest prediction.
    fn fuse_group(&mut self, group: usize) -> Option<Measurement> {
        let Group { elements, fused, .. } = &mut self.groups[group];
        if fused.is_none() {
            let elements = elements.iter().map(|&index| &self.elements[index]);
            let current = elements.clone().filter(|element| !element.is_coasting);
            let current: Measurements = current.map(|element| element.measurement).collect();
            *fused = match current[..] {
                [] => elements.max_by_key(|element| element.data_cycle).map(|e| e.measurement),
                [single] => Some(single),
                _ => Some(fuse_measurements(&current).fused),
            };
        }
        *fused
    }

    /// Assigns `batch`, the rows of one radar. Returns how many of them have changed their group.
    fn assign_batch(&mut self, batch: &[usize]) -> usize {
        for &row in batch {
            if let Row { group: Some(group), element, .. } = self.rows[row] {
                self.groups[group].elements.retain(|other| *other != element);
                self.groups[group].fused = None;
            }
        }
        let (mut candidates, mut columns) = (Vec::new(), Vec::new());
        for (index, &row) in batch.iter().enumerate() {
            self.rows[row].options = self.list_options(row);
            let Row { options, group: own_group, .. } = &self.rows[row];
            for choice in options.iter().filter(|choice| !choice.is_blocked) {
                let bonus = if Some(choice.group) == *own_group { HYSTERESIS } else { 0.0 };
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
        (self.groups[group].fused, self.holders[group]) = (None, Some(row));
        self.rows[row].group = Some(group);
        if own_group.is_none() {
            self.index_group(group);
        }
        old_group != Some(group)
    }

    /// Compares the group of `row` with moving to a vacancy, with a swap, and with having none.
    fn update_margin(&mut self, row: usize) {
        let Row { options, group: own_group, .. } = &self.rows[row];
        let own = options.iter().find(|choice| Some(choice.group) == *own_group);
        let own_score = own.map_or(0.0, |choice| choice.score);
        let mut margin = own.map_or(f64::INFINITY, |choice| choice.score);
        let mut blocked_groups = SmallVec::new();
        for choice in options.iter().filter(|choice| Some(choice.group) != *own_group) {
            let displacement_cost = if choice.is_blocked {
                blocked_groups
                    .extend((choice.score > own_score + REOPENING_MARGIN).then_some(choice.group));
                CONFIRMATION_MARGIN
            } else {
                self.holders[choice.group]
                    .map_or(0.0, |holder| self.compute_displacement_cost(holder, *own_group))
            };
            margin = margin.min(own_score - choice.score + displacement_cost);
        }
        (self.rows[row].margin, self.rows[row].blocked_groups) = (margin, blocked_groups);
    }

    /// Returns what `row` loses if it has to leave its group, while `vacated` becomes free.
    fn compute_displacement_cost(&self, row: usize, vacated: Option<usize>) -> f64 {
        let Row { options, group: own_group, .. } = &self.rows[row];
        let (mut own_score, mut best_score) = (0.0, 0.0_f64);
        for choice in options.iter().filter(|choice| !choice.is_blocked) {
            if Some(choice.group) == *own_group {
                own_score = choice.score;
            } else if Some(choice.group) == vacated || self.holders[choice.group].is_none() {
                best_score = best_score.max(choice.score);
            }
        }
        own_score - best_score
    }

    /// Returns the groups nearest to `row`, its own among them, each with its fusion.
    fn list_nearest_groups(&mut self, row: usize) -> SmallVec<[(usize, Measurement); 8]> {
        let Row { element, group: own_group, .. } = self.rows[row];
        let measurement = self.elements[element].measurement;
        let gate = Gate::new(&measurement, 0.0);
        let mut groups: SmallVec<[usize; 32]> = own_group.into_iter().collect();
        for gate in gate.list_domains(self.has_uncertain_domain) {
            let add_group = |group| groups.extend((Some(group) != own_group).then_some(group));
            self.gater.visit_candidates(&gate, add_group);
        }
        let mut ranked: SmallVec<[(f64, usize); 32]> = SmallVec::new();
        for group in groups {
            let Some(fused) = self.fuse_group(group) else { continue };
            let distance = compute_rough_distance(&measurement, &fused);
            ranked.push((if Some(group) == own_group { 0.0 } else { distance }, group));
        }
        if ranked.len() > MAX_CANDIDATE_COUNT {
            ranked.select_nth_unstable_by(MAX_CANDIDATE_COUNT, |a, b| a.0.total_cmp(&b.0));
        }
        let nearest = ranked.into_iter().take(MAX_CANDIDATE_COUNT);
        nearest.filter_map(|(_, group)| Some((group, self.groups[group].fused?))).collect()
    }

    fn list_options(&mut self, row: usize) -> SmallVec<[Choice; 2]> {
        let nearest = self.list_nearest_groups(row);
        let Row { element, prior, history, .. } = &self.rows[row];
        let element = &self.elements[*element];
        let compute_fit = |(_, fused): &(usize, Measurement)| {
            compute_fit(&element.measurement, fused, nearest.len() - 1)
        };
        let fits: SmallVec<[Fit; 8]> = nearest.iter().map(compute_fit).collect();
        let local_density = compute_local_density(&fits);
        let log_density = prior.compute_log_density(local_density, element.support);
        let create_choice = |(&(group, ref fused), fit): (&(usize, Measurement), Fit)| {
            let Group { elements, track, .. } = &self.groups[group];
            let members = elements.iter().map(|&index| &self.elements[index]);
            let compatibility =
                members.clone().map(|other| element.find_compatibility(other)).max();
            let domain_cost = compute_domain_cost(element, fused, members.clone())?;
            let current = members.filter(|other| !other.is_coasting);
            let is_coasting = element.is_coasting || current.clone().next().is_none();
            let score = if is_coasting {
                let ages = [&element.measurement, fused].map(|m| m.estimate.observation_age_s);
                prior.score_coasting(fit, local_density, ages[0].max(ages[1]))
            } else {
                let current = current.chain([element]);
                let membership = Membership {
                    support: current.clone().map(|member| member.support).sum(),
                    source_count: current.map(|member| member.radars.len()).sum(),
                };
                // In the first round, the other radars' sources of a new target are still to come.
                let is_pair = membership.source_count == 2 && (self.round > 0 || track.is_some());
                let support = membership.support - element.support;
                let odds = is_pair.then(|| prior.compute_target_odds(local_density, support));
                prior.score_current(fit, log_density, membership, odds)
                    - prior.compute_range_cost(&element.measurement.estimate, &fused.estimate)
                    + track.map_or(0.0, |(key, since)| history.get_score(key, since))
            };
            let is_blocked = compatibility == Some(Compatibility::SameRadar);
            (compatibility != Some(Compatibility::Distinct)).then_some(Choice {
                group,
                score: (score - domain_cost).max(-1e3),
                cost: fit.cost,
                is_blocked,
                is_coasting,
            })
        };
        nearest.iter().zip(fits).filter_map(create_choice).collect()
    }
}

/// Returns the density of targets like an element, from all its candidates but the likeliest.
fn compute_local_density(fits: &[Fit]) -> f64 {
    let likeliest = fits.iter().max_by(|a, b| a.log_density.total_cmp(&b.log_density));
    let total: f64 = fits.iter().map(|fit| fit.kernel_density).sum();
    (total - likeliest.map_or(0.0, |fit| fit.kernel_density)).max(0.0)
}

/// Returns `None` if the domains of `element` and of a group rule out that they are one target.
fn compute_domain_cost<'a>(
    element: &Element,
    fused: &Measurement,
    mut members: impl Iterator<Item = &'a Element>,
) -> Option<f64> {
    let (own, other) = (&element.measurement.estimate, &fused.estimate);
    let (is_uncertain, altitude_m) = match (own.domain, other.domain) {
        (Domain::Surface, Domain::Air) => (element.is_domain_uncertain, other.altitude_m),
        (Domain::Air, Domain::Surface) => (members.all(|m| m.is_domain_uncertain), own.altitude_m),
        _ => return Some(0.0),
    };
    (is_uncertain && altitude_m.is_none_or(|metres| metres < MAX_CROSS_DOMAIN_ALTITUDE_M))
        .then_some(CROSS_DOMAIN_COST)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::association::element::tests::create_element;

    /// Associates sources, each a radar, a position and a first group. Returns their rows.
    fn associate(sources: &[(u16, f64, Option<usize>)], radar_count: u16) -> Vec<Row<()>> {
        let prior = Prior {
            target_density: 1e-6,
            clutter_density: 1e-9,
            detection_odds: 3.0,
            radar_position_m: [0.0; 2],
            range_m: 12e3,
            expected_support: 3.0 * f64::from(radar_count),
        };
        let mut associator = Associator::default();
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
    fn a_surplus_group_between_two_targets_dissolves() {
        let mut sources = vec![(1, 0.0, Some(2)), (2, 70.0, Some(2))];
        sources.extend([2, 3, 4, 5].map(|radar| (radar, 0.0, Some(0))));
        sources.extend([1, 3, 4, 5].map(|radar| (radar, 70.0, Some(1))));
        let rows = associate(&sources, 5);
        assert_eq!([rows[0].group, rows[1].group], [Some(0), Some(1)]);
    }
}
