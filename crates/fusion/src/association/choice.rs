//! Scores the candidate groups of one element.

use std::cmp::Reverse;

use smallvec::SmallVec;
use trackmesh_types::{Cycle, Domain};

use super::{
    element::{Compatibility, Element},
    evidence::{Prior, Scorer},
    group::{Group, Lineage, OVERLAP_CYCLE_COST, Summary},
    history::History,
};
use crate::{
    estimate::Measurement,
    model::{
        domain::may_hide_vessel,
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

/// A doubtful new source waits for more evidence until it has been held for this many cycles.
pub const MAX_DOUBT_CYCLES: u64 = 2;
/// Until then it joins current data only with this score, because a false merge does harm at once and a
/// short duplicate does none.
pub const EARLY_MERGE_SCORE: f64 = 5.0;

/// While its radar withholds many sources, one of those may be the target of a group. So an element
/// that fits at this cost or more joins it only with this score.
const MAX_UNRIVALLED_COST: f64 = 4.0;
const WITHHELD_RIVAL_SCORE: f64 = 7.0;

/// One group that an element could belong to.
#[derive(Clone, Copy)]
pub struct Choice {
    pub group: usize,
    pub score: f64,
    /// Of the fit in this cycle.
    pub cost: f32,
    /// What `score` has lost because the radar of the element has held both.
    pub overlap_cost: f32,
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
    pub observed_hull_share: f64,
    /// The sources of a new target may not all have had their turn yet.
    pub is_first_round: bool,
    /// The share of the density of the other candidates that counts as further targets.
    pub neighbour_share: f64,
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
        let compute_candidate_fit = |&(group, summary): &(usize, &Summary)| {
            // The prior of a new root merge must not overrule what its predecessor had learned.
            let has_coexisted = (self.groups[group].track.as_ref())
                .is_some_and(|track| track.compute_coexistence_cost(element, self.cycle) > 0.0);
            let share =
                if has_coexisted { self.observed_hull_share } else { self.shares.long_hull };
            let long_hull = share * compute_hull_weight(candidates.len());
            compute_fit(&element.measurement, &summary.fused, Shares { long_hull, ..self.shares })
        };
        let fits: SmallVec<[Fit; 8]> = candidates.iter().map(compute_candidate_fit).collect();
        // Three sources that agree are no clutter, and the radars of the third do not miss the pair.
        let fragments = candidates.iter().zip(&fits).filter(|(c, fit)| is_fragment(c.1, fit));
        let has_fragments = fragments.count() >= 2;
        let local_density = match has_fragments {
            true => compute_density_without_fragments(element, candidates, &fits),
            false => compute_local_density(&fits),
        };
        let scorer = Scorer::new(prior, element, self.cycle, self.neighbour_share * local_density);
        let create_choice = |(&(group, summary), fit): (&(usize, &Summary), Fit)| {
            let Group { elements, track, .. } = &self.groups[group];
            let members = elements.iter().map(|&index| &self.elements[index]);
            // Two ships alongside fit each other, but have different transponders.
            if let Some(own_id) = element.transponder
                && members.clone().any(|member| member.transponder.is_some_and(|id| id != own_id))
            {
                return None;
            }
            if members.clone().any(|member| element.is_separated_from(member)) {
                return None;
            }
            let compatibility = summary.find_compatibility(element, members.clone());
            let domain_cost = compute_domain_cost(element, &summary.fused, members.clone())?;
            let is_coasting = element.is_coasting || summary.is_coasting;
            let is_new = |track: &Lineage<K>| self.cycle <= track.fresh_since + MAX_DOUBT_CYCLES;
            // A track that has just resumed regains its sources radar by radar, like a new target.
            let is_resuming = |track: &Lineage<K>| {
                fit.cost < MAX_FRAGMENT_COST && is_new(track) && track.has_vacancy(element)
            };
            let is_forming =
                has_fragments || (self.is_first_round && track.as_ref().is_none_or(is_resuming));
            let prior_score = if is_coasting {
                let max_log_density =
                    bound_resumption_density(element, members, summary, self.shares);
                self.score_resumption(&scorer, element, group, summary)
                    - max_log_density.map_or(0.0, |limit| (fit.log_density - limit).max(0.0))
            } else {
                let score_past = |track: &Lineage<K>| {
                    history.get_score(track.key, track.fresh_since)
                        - track.compute_coexistence_cost(element, self.cycle)
                };
                let single = members.clone().find(|m| summary.source_count == 1 && !m.is_coasting);
                scorer.score_current(summary, track.as_ref(), !is_forming)
                    - single.map_or(0.0, |s| scorer.compute_reverse_holding_cost(s, track.as_ref()))
                    + track.as_ref().map_or(0.0, score_past)
            };
            let score = (fit.log_density + prior_score - domain_cost).max(-1e3);
            // The sources of a new target must not wait for each other.
            let is_new_target =
                track.as_ref().is_none_or(is_new) && (is_forming || summary.source_count > 1);
            let first_cycle = element.clutter.first_cycle.max(summary.clutter.first_cycle);
            // An element that has just arrived may precede those that fit it or the group better.
            let awaits_rivals = fit.cost >= MAX_FRAGMENT_COST
                && self.cycle < element.known_since + MAX_DOUBT_CYCLES;
            let is_young = self.cycle < first_cycle + MAX_DOUBT_CYCLES || awaits_rivals;
            // A head knows no births, and has all sources that it will group.
            let was_withheld = (Cycle(1)..element.known_since).contains(&element.first_cycle);
            let is_early = score < EARLY_MERGE_SCORE
                && if is_new_target { awaits_rivals && was_withheld } else { is_young };
            // An ended track has no withheld source left to wait for.
            let mut members = elements.iter().map(|&index| &self.elements[index]);
            let may_have_better_rival = prior.has_withheld_sources
                && !(element.has_ended || members.all(|member| member.has_ended))
                && fit.cost >= MAX_UNRIVALLED_COST
                && score < WITHHELD_RIVAL_SCORE;
            // A radar that restarts a track sees the same end of the hull as before.
            let overlapped = track.as_ref().filter(|track| track.has_overlapped(element));
            let is_other_echo = overlapped.is_some() && fit.long_hull_probability > 0.5;
            // A rebooted radar has lost its alignment, so its first sources fit several tracks.
            let was_distinct =
                track.as_ref().is_some_and(|track| track.was_distinct_before_reboot(element));
            (compatibility != Compatibility::Distinct).then_some(Choice {
                group,
                score,
                cost: fit.cost as f32,
                overlap_cost: overlapped.map_or(0.0, |track| {
                    -track.compute_holding_odds(element, self.cycle, 0.0) as f32
                }),
                long_hull_probability: fit.long_hull_probability as f32,
                outlier_probability: fit.outlier_probability as f32,
                velocity_mps: summary.fused.estimate.velocity_mps.map(|value| value as f32),
                is_blocked: compatibility == Compatibility::SameRadar,
                is_coasting,
                is_premature: may_have_better_rival
                    || (!is_coasting && (is_early || is_other_echo || was_distinct)),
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

/// Returns the highest log density of a resumption that is scored after the end of its gap.
///
/// A manoeuvre can explain a difference only if it fits into the gap, so it is judged by the data on
/// both sides of the gap. Newer data counts only as a further sample of the noise.
fn bound_resumption_density<'a>(
    element: &Element,
    members: impl Iterator<Item = &'a Element>,
    summary: &Summary,
    shares: Shares,
) -> Option<f64> {
    let other = members.max_by_key(|member| (member.data_cycle, Reverse(member.fresh_since)))?;
    if element.has_long_gap() || other.has_long_gap() {
        return None;
    }
    let at_gap_end = element.predict_to_gap_end(other)?;
    let without_manoeuvre = [element.measurement, summary.fused].map(|mut measurement| {
        measurement.estimate.observation_age_s = 0.0;
        measurement
    });
    let [first, current] =
        [at_gap_end, without_manoeuvre].map(|[a, b]| compute_fit(&a, &b, shares).log_density);
    Some(first.max(current))
}

/// Returns the density of targets like an element, from all its candidates but the likeliest.
pub fn compute_local_density(fits: &[Fit]) -> f64 {
    let likeliest = fits.iter().max_by(|a, b| a.log_density.total_cmp(&b.log_density));
    let total: f64 = fits.iter().map(|fit| fit.kernel_density).sum();
    (total - likeliest.map_or(0.0, |fit| fit.kernel_density)).max(0.0) / CANDIDATE_KERNEL_SHARE
}

fn is_fragment(summary: &Summary, fit: &Fit) -> bool {
    summary.source_count == 1 && !summary.is_coasting && fit.cost < MAX_FRAGMENT_COST
}

/// Like `compute_local_density`, without one fragment of each other radar. Those can all be the
/// target of `element`.
fn compute_density_without_fragments(
    element: &Element,
    candidates: &[(usize, &Summary)],
    fits: &[Fit],
) -> f64 {
    let (mut radar_mask, mut fits) = (element.radar_mask, SmallVec::<[Fit; 8]>::from(fits));
    for ((_, summary), fit) in candidates.iter().zip(&mut fits) {
        if is_fragment(summary, fit) && radar_mask & summary.radar_mask == 0 {
            radar_mask |= summary.radar_mask;
            fit.kernel_density = 0.0;
        }
    }
    compute_local_density(&fits)
}

/// Returns `None` if the domains of `element` and of a group rule out that they are one target.
fn compute_domain_cost<'a>(
    element: &Element,
    fused: &Measurement,
    mut members: impl Iterator<Item = &'a Element>,
) -> Option<f64> {
    let (own, other) = (&element.measurement.estimate, &fused.estimate);
    if may_hide_vessel(&element.measurement, fused) {
        return None;
    }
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
    use crate::association::{element::tests::create_element, evidence::tests::create_prior};

    /// Returns the score of a source of radar 1 with the first of single sources of `radars`.
    fn score_first_candidate(radars: &[u16]) -> f64 {
        let elements: Vec<_> = radars.iter().map(|&radar| create_element(radar, 0.0)).collect();
        let create_group = |(index, element)| Group::<()> {
            track: None,
            elements: [index].into_iter().collect(),
            summary: Summary::compute([element].into_iter()),
        };
        let groups: Vec<_> = elements.iter().enumerate().map(create_group).collect();
        let candidates: Vec<_> = groups.iter().flat_map(|g| &g.summary).enumerate().collect();
        let context = Context {
            elements: &elements,
            groups: &groups,
            cycle: Cycle(100),
            shares: Shares::default(),
            observed_hull_share: 0.0,
            is_first_round: true,
            neighbour_share: 1.0,
        };
        let (element, history) = (create_element(1, 0.0), History::default());
        context.list_choices(&element, &create_prior(2), &history, &candidates)[0].score
    }

    #[test]
    fn only_the_second_source_of_a_radar_counts_as_another_target() {
        let alone = score_first_candidate(&[2]);
        assert_eq!(score_first_candidate(&[2, 3, 4, 5]), alone);
        assert!(score_first_candidate(&[2, 3, 2, 3]) < alone - 1.0);
    }
}
