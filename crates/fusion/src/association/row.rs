//! A movable element, and how certain its assignment is.

use smallvec::SmallVec;
use trackmesh_types::NodeId;

use super::{
    choice::{Choice, Choices, compute_hull_weight},
    evidence::Prior,
    history::History,
};

/// A confirmed source becomes tentative if another would fit its track better by this much.
const REOPENING_MARGIN: f64 = 3.0;
/// What a confirmed source is taken to lose by leaving its track. Its own estimate is not at hand.
const BLOCKER_COST: f64 = 4.0;
/// The evidence against one target that a radar lists under two numbers.
const SECOND_NUMBER_COST: f64 = 8.0;
/// A head finds a wrong binding only if the two targets part. The margin against a target with the
/// same velocity, to within the sigma, is therefore lowered by this much.
const CONVOY_MARGIN: f64 = 5.0;
const CONVOY_SIGMA_MPS: f64 = 1.0;
/// A young source may be clutter in a break, which the restart can displace only while it is tentative.
const YOUNG_SOURCE_MARGIN: f64 = 8.0;
/// A source that fits at a higher cost keeps its history, which tells an outlier from a wrong binding.
const MAX_CONFIRMED_COST: f64 = 9.0;
/// A group that fits at a higher cost is no neighbour.
const MAX_NEIGHBOUR_COST: f32 = 12.0;

/// A movable element, and what the associator has found for it.
pub struct Row<K> {
    pub element: usize,
    /// Rows with one key exclude each other: those of one radar, and all coasting ones.
    pub(super) batch_key: Option<NodeId>,
    pub(super) prior: Prior,
    pub history: History<K>,
    pub group: Option<usize>,
    /// How much less likely the best alternative to `group` is.
    pub margin: f64,
    /// The same, less `CONVOY_MARGIN` and `YOUNG_SOURCE_MARGIN` where they apply.
    pub lasting_margin: f64,
    pub options: Choices,
}

impl<K> Row<K> {
    /// Returns the probability that a long hull explains its fit, and the weight of that sample.
    pub fn get_hull_sample(&self) -> Option<(f64, f64)> {
        let own = self.find_own_choice().filter(|choice| !choice.is_coasting)?;
        Some((own.long_hull_probability.into(), compute_hull_weight(self.options.len())))
    }

    /// Returns the probability that it is an outlier of the group that fits it best, and that group.
    pub fn get_outlier_sample(&self) -> Option<(f64, usize)> {
        let best = self.options.iter().min_by(|a, b| a.cost.total_cmp(&b.cost))?;
        (!best.is_coasting).then_some((best.outlier_probability.into(), best.group))
    }

    /// Returns whether it is so far from its group that a head would not fuse it.
    pub fn is_misfit(&self) -> bool {
        self.find_own_choice().is_some_and(|own| f64::from(own.cost) > MAX_CONFIRMED_COST)
    }

    /// Compares its group with moving to a vacancy, with a swap, and with having none. `get_holder`
    /// returns the row of its radar that has been assigned to a group.
    pub(super) fn compute_margins<'a>(
        &'a self,
        is_young: bool,
        get_holder: impl Fn(usize) -> Option<&'a Self>,
    ) -> [f64; 2] {
        let own = self.find_own_choice();
        let own_score = own.map_or(0.0, |choice| choice.score);
        let mut margin = own.map_or(f64::INFINITY, |choice| choice.score);
        let mut lasting_margin = margin - if is_young { YOUNG_SOURCE_MARGIN } else { 0.0 };
        for choice in self.options.iter().filter(|choice| Some(choice.group) != self.group) {
            let is_free = |group| Some(group) == self.group || get_holder(group).is_none();
            let displacement_cost = if choice.is_blocked {
                BLOCKER_COST
            } else {
                get_holder(choice.group)
                    .map_or(0.0, |holder| holder.compute_displacement_cost(is_free))
            };
            let convoy_margin = own.map_or(0.0, |own| compute_convoy_margin(own, choice));
            let lead = own_score - choice.score + displacement_cost;
            (margin, lasting_margin) = (margin.min(lead), lasting_margin.min(lead - convoy_margin));
        }
        [margin, lasting_margin]
    }

    /// Returns the groups that it fits better than its own, but that have a source of its radar.
    pub fn list_blocked_groups(&self) -> SmallVec<[usize; 2]> {
        let min_score = self.find_own_choice().map_or(0.0, |own| own.score) + REOPENING_MARGIN;
        let better = self.options.iter().filter(|c| c.is_blocked && c.score > min_score);
        better.map(|choice| choice.group).collect()
    }

    /// Returns the other groups without a source of its radar, if it belongs there with over `min_odds`.
    pub fn list_vacant_groups(&self, min_odds: f64) -> impl Iterator<Item = usize> {
        let min_score = self.find_own_choice().map_or(0.0, |own| own.score) + min_odds;
        let vacant = self.options.iter().filter(|c| !c.is_blocked && Some(c.group) != self.group);
        vacant.filter(move |choice| choice.score > min_score).map(|choice| choice.group)
    }

    /// Returns whether it could fit several other groups.
    pub fn is_in_crowd(&self) -> bool {
        let others = self.options.iter().filter(|choice| Some(choice.group) != self.group);
        others.filter(|choice| choice.cost < MAX_NEIGHBOUR_COST).count() > 1
    }

    /// Returns each other group with current data, and the log odds that it belongs there. A radar can
    /// list one target twice, so a source of its radar counts as `SECOND_NUMBER_COST`, also once it has ended.
    pub fn list_current_rivals(&self) -> impl Iterator<Item = (usize, f64)> {
        let own_score = self.find_own_choice().map_or(0.0, |own| own.score);
        let rivals = self.options.iter().filter(|c| !c.is_coasting && Some(c.group) != self.group);
        rivals.map(move |choice| {
            let overlap_cost = f64::from(choice.overlap_cost);
            let displacement_cost = if choice.is_blocked {
                SECOND_NUMBER_COST
            } else {
                overlap_cost.min(SECOND_NUMBER_COST) - overlap_cost
            };
            (choice.group, choice.score - own_score - displacement_cost)
        })
    }

    /// Returns each other group with current data, and the probability that it belongs there.
    pub fn list_rival_probabilities(&self) -> impl Iterator<Item = (usize, f64)> {
        let own_score = self.find_own_choice().map_or(0.0, |own| own.score);
        let rivals = self.options.iter().filter(|c| !c.is_coasting && Some(c.group) != self.group);
        rivals.map(move |choice| {
            let lead = (own_score - choice.score).max(self.margin).max(0.0);
            (choice.group, 1.0 / (1.0 + libm::exp(lead)))
        })
    }

    /// Returns what it loses if it has to leave its group for one that `is_free`, or for none.
    fn compute_displacement_cost(&self, is_free: impl Fn(usize) -> bool) -> f64 {
        let (mut own_score, mut best_score) = (0.0, 0.0_f64);
        for choice in self.options.iter().filter(|choice| !choice.is_blocked) {
            if Some(choice.group) == self.group {
                own_score = choice.score;
            } else if is_free(choice.group) {
                best_score = best_score.max(choice.score);
            }
        }
        own_score - best_score
    }

    fn find_own_choice(&self) -> Option<&Choice> {
        self.options.iter().find(|choice| Some(choice.group) == self.group)
    }
}

fn compute_convoy_margin(a: &Choice, b: &Choice) -> f64 {
    let squares = [0, 1].map(|axis| f64::from(a.velocity_mps[axis] - b.velocity_mps[axis]).powi(2));
    CONVOY_MARGIN / (1.0 + ((squares[0] + squares[1]) / (2.0 * CONVOY_SIGMA_MPS.powi(2))).powi(2))
}
