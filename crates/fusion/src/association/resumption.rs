//! Scores a whole track against the tracks whose data stopped before its own began.

use smallvec::{SmallVec, smallvec};
use trackmesh_types::Cycle;

use super::{
    choice::{Choice, Context},
    element::Element,
    evidence::Prior,
    group::{Group, Lineage, Summary},
    history::History,
};
use crate::{
    estimate::{CovarianceExt, Measurement, add_scaled, split_vector, subtract},
    model::{motion::compute_speed_change_sigma_mps, score::Shares, slant::SlantPlot},
};

/// After a long gap, a target that is farther from its straight prediction has manoeuvred unseen.
const RECOGNITION_RADIUS_M: f64 = 300.0;
/// Two radars can see the opposite ends of a long hull, which lie up to this far apart.
const MAX_ECHO_DISTANCE_M: f64 = 200.0;
/// The share of the targets near a track that no track represents. The others are explicit rivals.
const NEWCOMER_SHARE: f64 = 0.1;
/// A radar that still holds the target of a stale track has seen its neighbours too, so a newcomer is
/// less likely by these log odds. See journal/resumption-and-doubt.md for the calibration.
const HELD_TARGET_ODDS: f64 = 1.5;
/// A fit at a higher cost needs a manoeuvre in a short gap. Those odds then do not hold.
const MAX_STRAIGHT_COST: f32 = 7.0;
/// The same for a radar that held the target until a reboot, and now watches the same area again.
const REBOOT_ODDS: f64 = 4.0;
/// The detection weight of about two reliable radars.
const MIN_MISSED_SUPPORT: f64 = 6.0;

#[derive(Clone, Copy, Debug)]
pub struct Resumption {
    /// Of the predecessor.
    pub index: usize,
    /// The log-likelihood ratio that both are one target, against a newcomer or clutter.
    pub score: f64,
    /// No score proves the match otherwise: one radar holds both, the predecessor was probably
    /// clutter or is out of reach, or only an unseen manoeuvre, which could explain any newcomer, explains it.
    pub can_merge: bool,
    pub has_long_gap: bool,
}

impl Resumption {
    /// Returns whether only an unseen manoeuvre in a long gap, or a second number, explains the match.
    pub fn has_manoeuvred(&self) -> bool {
        self.has_long_gap && !self.can_merge
    }
}

/// Scores each of `predecessors` whose target `element` can be.
pub fn score_resumptions(
    element: &Element,
    prior: &Prior,
    predecessors: &[Element],
    cycle: Cycle,
    shares: Shares,
) -> SmallVec<[Resumption; 4]> {
    let create_group = |(index, other): (usize, &Element)| Group {
        track: Some(Lineage::new((), other.fresh_since, &other.vacancies, cycle)),
        elements: smallvec![index],
        summary: Summary::compute([other].into_iter()),
    };
    let groups: Vec<_> = predecessors.iter().enumerate().map(create_group).collect();
    let candidates: SmallVec<[_; 8]> = groups.iter().flat_map(|g| &g.summary).enumerate().collect();
    let context = Context {
        elements: predecessors,
        groups: &groups,
        cycle,
        shares,
        observed_hull_share: shares.long_hull,
        is_first_round: false,
        neighbour_share: NEWCOMER_SHARE,
    };
    let choices = context.list_choices(element, prior, &History::default(), &candidates);
    let to_resumption = |choice: &Choice| Resumption {
        index: choice.group,
        has_long_gap: predecessors[choice.group].has_long_gap(),
        score: choice.score
            + compute_survival_odds(element, &predecessors[choice.group], choice.cost),
        can_merge: !choice.is_blocked
            && is_within_reach(element, &predecessors[choice.group])
            && is_recognizable(element, &predecessors[choice.group])
            && !is_unconfirmed(element, &predecessors[choice.group]),
    };
    choices.iter().map(to_resumption).collect()
}

/// Returns whether the target of `predecessor` can have travelled to `element`. The score has heavy
/// tails, so on an empty sea it is positive at any distance.
fn is_within_reach(element: &Element, predecessor: &Element) -> bool {
    let pair = [element.measurement, predecessor.measurement];
    let [own, other] = pair.map(|measurement| measurement.estimate);
    let gap_s = other.observation_age_s;
    let last_position_m = add_scaled(other.position_m, -gap_s, other.velocity_mps);
    let speed_mps = split_vector(own.velocity_mps).0.max(split_vector(other.velocity_mps).0);
    let travel_m = (speed_mps + compute_speed_change_sigma_mps(speed_mps, gap_s)) * gap_s;
    let sigma_m = own.position_covariance.add(other.position_covariance).trace().sqrt();
    let distance_m = split_vector(subtract(own.position_m, last_position_m)).0;
    // A slant plot is displaced by an altitude that may be unknown.
    pair.iter().any(|measurement| SlantPlot::find(measurement).is_some())
        || distance_m <= travel_m + MAX_ECHO_DISTANCE_M + 3.0 * sigma_m
}

/// Returns whether the gap of `predecessor` is short, or `element` began and lies near its prediction.
fn is_recognizable(element: &Element, predecessor: &Element) -> bool {
    let is_near = |pair: [Measurement; 2]| {
        let [own, other] = pair.map(|measurement| measurement.estimate);
        let sigma_m = own.position_covariance.add(other.position_covariance).trace().sqrt();
        let distance_m = split_vector(subtract(own.position_m, other.position_m)).0;
        distance_m <= RECOGNITION_RADIUS_M + 2.0 * sigma_m
    };
    // A new leader lacks the first data of a track.
    let is_new = element.data_cycle <= element.fresh_since;
    !predecessor.has_long_gap()
        || (is_near([element.measurement, predecessor.measurement])
            && element.predict_to_gap_end(predecessor).map_or(is_new, is_near))
}

/// Returns whether one radar alone held `predecessor` until it ended, while several that now hold
/// `element` were watching.
fn is_unconfirmed(element: &Element, predecessor: &Element) -> bool {
    let missed_support = element.support - element.recent_support - predecessor.support;
    // Those radars have missed nothing if they held `element` meanwhile, and its rows were late.
    let was_withheld = (element.first_cycle..element.known_since).contains(&predecessor.data_cycle)
        && element.first_cycle > Cycle(0);
    predecessor.has_ended
        && !was_withheld
        && predecessor.clutter.density > 0.0
        && predecessor.vacancies.len() <= 1
        && !predecessor.has_long_gap()
        && missed_support > MIN_MISSED_SUPPORT
}

/// Returns by how much a newcomer is less likely than the density of all targets suggests.
/// `cost` is that of the fit of the two.
fn compute_survival_odds(element: &Element, predecessor: &Element, cost: f32) -> f64 {
    let mut reboots = predecessor.vacancies.iter().filter(|vacancy| vacancy.is_reboot);
    if !predecessor.has_ended {
        let has_manoeuvred = cost > MAX_STRAIGHT_COST && !predecessor.has_long_gap();
        if has_manoeuvred { 0.0 } else { HELD_TARGET_ODDS }
    } else if reboots.any(|vacancy| element.radars.contains(&vacancy.radar)) {
        REBOOT_ODDS
    } else {
        0.0
    }
}
