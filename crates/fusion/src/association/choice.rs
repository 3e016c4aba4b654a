//! Scores the candidate groups of one element.

use smallvec::SmallVec;
use trackmesh_types::{Cycle, Domain};

use super::{
    element::{Compatibility, Element},
    evidence::{Prior, Scorer},
    group::{Group, Lineage, Summary},
    history::History,
};
use crate::{
    estimate::Measurement,
    model::{
        score::{Fit, Shares, compute_fit},
        slant::MAX_CROSS_DOMAIN_ALTITUDE_M,
    },
};

/// The evidence against a ship's radar holding an aircraft, which must also fly below the altitude.
pub const CROSS_DOMAIN_COST: f64 = 5.0;

/// The share of the density kernel that the few nearest candidates represent in a crowd.
const CANDIDATE_KERNEL_SHARE: f64 = 0.33;
/// A single source that fits an element at a lower cost may well be of the same target.
const MAX_FRAGMENT_COST: f64 = 7.0;
/// The evidence against two tracks being one, for each cycle in which both had data and stayed two.
const OVERLAP_CYCLE_COST: f64 = 2.5;

/// A doubtful new source waits for more evidence until it has been held for this many cycles.
pub const MAX_DOUBT_CYCLES: u64 = 2;
/// Until then it joins current data only with this score, because a false merge does harm at once and a
/// short duplicate does none.
pub const EARLY_MERGE_SCORE: f64 = 5.0;

/// One group that an element could belong to.
#[derive(Clone, Copy)]
pub struct Choice {
    pub group: usize,
    pub score: f64,
    /// Of the fit in this cycle.
    pub cost: f32,
    pub long_hull_probability: f32,
    pub outlier_probability: f32,
    /// Of the group.
    pub velocity_mps: [f32; 2],
    /// The group has a source of the element's radar.
    pub is_blocked: bool,
    pub is_coasting: bool,
    /// The element must not move to the group yet.
    pub is_premature: bool,
}

pub type Choices = SmallVec<[Choice; 2]>;

/// What all rows of a problem share.
pub struct Context<'a, K> {
    pub elements: &'a [Element],
    pub groups: &'a [Group<K>],
    pub cycle: Cycle,
    pub shares: Shares,
    /// The sources of a new target may not all have had their turn yet.
    pub is_first_round: bool,
}

/// Returns the factor by which other targets within a hull's length lower the prior of a long hull.
pub fn compute_hull_weight(candidate_count: usize) -> f64 {
    1.0 / (1 + candidate_count.saturating_sub(1).pow(2)) as f64
}

impl<K: Copy + PartialEq> Context<'_, K> {
    /// Scores the `candidates` of `element`, and leaves out those that it cannot belong to.
    pub fn list_choices(
        &self,
        element: &Element,
        prior: &Prior,
        history: &History<K>,
        candidates: &[(usize, &Summary)],
    ) -> Choices {
        let long_hull = self.shares.long_hull * compute_hull_weight(candidates.len());
        let shares = Shares { long_hull, ..self.shares };
        let fits: SmallVec<[Fit; 8]> = (candidates.iter())
            .map(|(_, summary)| compute_fit(&element.measurement, &summary.fused, shares))
            .collect();
        let scorer = Scorer::new(prior, element, self.cycle, compute_local_density(&fits));
        // Three sources that agree are no clutter, and the radars of the third do not miss the pair.
        let is_fragment = |((_, summary), fit): &(&(usize, &Summary), &Fit)| {
            summary.source_count == 1 && !summary.is_coasting && fit.cost < MAX_FRAGMENT_COST
        };
        let has_fragments = candidates.iter().zip(&fits).filter(is_fragment).count() >= 2;
        let create_choice = |(&(group, summary), fit): (&(usize, &Summary), Fit)| {
            let Group { elements, track, .. } = &self.groups[group];
            let members = elements.iter().map(|&index| &self.elements[index]);
            let compatibility = summary.find_compatibility(element, members.clone());
            let domain_cost = compute_domain_cost(element, &summary.fused, members)?;
            let is_coasting = element.is_coasting || summary.is_coasting;
            let is_new = |track: &Lineage<K>| self.cycle <= track.fresh_since + MAX_DOUBT_CYCLES;
            // After a reboot, a track regains its sources radar by radar, like a new target.
            let is_resuming = |track: &Lineage<K>| {
                fit.cost < MAX_FRAGMENT_COST && is_new(track) && track.has_reboot_vacancy(element)
            };
            let is_forming =
                has_fragments || (self.is_first_round && track.as_ref().is_none_or(is_resuming));
            let prior_score = if is_coasting {
                self.score_resumption(&scorer, element, group, summary)
            } else {
                let score_past = |track: &Lineage<K>| {
                    history.get_score(track.key, track.fresh_since)
                        - track.compute_coexistence_cost(element, self.cycle)
                };
                scorer.score_current(summary, track.as_ref(), !is_forming)
                    + track.as_ref().map_or(0.0, score_past)
            };
            let score = (fit.log_density + prior_score - domain_cost).max(-1e3);
            // The sources of a new target must not wait for each other.
            let is_new_target =
                track.as_ref().is_none_or(is_new) && (is_forming || summary.source_count > 1);
            let first_cycle = element.clutter.first_cycle.max(summary.clutter.first_cycle);
            (compatibility != Compatibility::Distinct).then_some(Choice {
                group,
                score,
                cost: fit.cost as f32,
                long_hull_probability: fit.long_hull_probability as f32,
                outlier_probability: fit.outlier_probability as f32,
                velocity_mps: summary.fused.estimate.velocity_mps.map(|value| value as f32),
                is_blocked: compatibility == Compatibility::SameRadar,
                is_coasting,
                is_premature: score < EARLY_MERGE_SCORE
                    && self.cycle < first_cycle + MAX_DOUBT_CYCLES
                    && !is_new_target
                    && !is_coasting,
            })
        };
        candidates.iter().zip(fits).filter_map(create_choice).collect()
    }

    fn score_resumption(
        &self,
        scorer: &Scorer,
        element: &Element,
        group: usize,
        summary: &Summary,
    ) -> f64 {
        let Group { elements, track, .. } = &self.groups[group];
        let overlaps = elements.iter().map(|&i| element.count_overlap_cycles(&self.elements[i]));
        // Without a vacancy, the root has not learned which radars have lost the target.
        let track = track.as_ref().filter(|t| !element.is_coasting && !t.vacancies.is_empty());
        let members = elements.iter().map(|&index| &self.elements[index]);
        let newest = members.max_by_key(|member| member.data_cycle);
        let stale = newest.filter(|member| member.has_long_gap());
        stale.map_or_else(|| scorer.score_coasting(summary, track), |s| scorer.score_recognition(s))
            - OVERLAP_CYCLE_COST * overlaps.max().unwrap_or(0) as f64
    }
}

/// Returns the density of targets like an element, from all its candidates but the likeliest.
pub fn compute_local_density(fits: &[Fit]) -> f64 {
    let likeliest = fits.iter().max_by(|a, b| a.log_density.total_cmp(&b.log_density));
    let total: f64 = fits.iter().map(|fit| fit.kernel_density).sum();
    (total - likeliest.map_or(0.0, |fit| fit.kernel_density)).max(0.0) / CANDIDATE_KERNEL_SHARE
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
