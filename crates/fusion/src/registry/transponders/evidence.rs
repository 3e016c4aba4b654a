//! The evidence for and against one transmitter being the target of each radar track nearby.

use smallvec::SmallVec;
use trackmesh_types::{Cycle, UnixTime};

use super::comparison::{Comparison, FixKind};
use crate::{
    association::choice::EARLY_MERGE_SCORE,
    estimate::{add_scaled, dot, split_vector, subtract},
    registry::track::{Handle, TrackState},
};

/// A fit of a higher cost needs a manoeuvre or a long hull to explain it.
pub const MAX_CLEAR_COST: f64 = 7.0;
/// A fit of a higher cost is no reason to bind, or to state a doubt.
pub const MAX_PLAUSIBLE_COST: f64 = 10.0;
/// The limits of `Pairing::balance_s`. The upper one absorbs an outlier.
const BALANCE_RANGE_S: [f64; 2] = [-300.0, 10.0];
/// The balance of a neighbour is at most this, which a common voyage of about 400 m overcomes.
const NEIGHBOUR_BALANCE_S: f64 = -60.0;
/// One fix shows a common position for at most this long.
const MAX_CREDIT_S: f64 = 30.0;
/// Time together counts less as the cost rises to `MAX_CLEAR_COST`, down to this share.
const MIN_CREDIT_SHARE: f64 = 0.2;
/// Time together counts once more for each multiple of this speed, since few vessels stay alongside
/// at speed.
const CREDIT_SPEED_MPS: f64 = 5.0;
/// The means cover about this many comparisons: of fixes, or of cycles between two rare fixes.
const FIX_MEAN_COUNT: u32 = 4;
const CYCLE_MEAN_COUNT: u32 = 30;
/// The mean velocities of a track and a transmitter differ if their chi-square, with the variance of
/// one comparison, exceeds this. Radar errors are correlated, so a mean has a third of that variance.
const MEAN_VELOCITY_GATE: f64 = 4.0;
const MIN_MEAN_COUNT: u32 = 3;
/// Above this chi-square of one comparison, a track that fits may only be crossing. That is no
/// evidence either way.
const CROSSING_VELOCITY_GATE: f64 = 9.0;
/// The limits of the mean chi-square and of the mean cost, for a track that joins a ship at rest. The
/// test is repeated in each cycle, so the first applies to each repetition.
const REST_VELOCITY_GATE: f64 = 3.0;
const MAX_REST_COST: f64 = 4.0;
/// A track with another velocity has left a ship at rest once it has moved this far. At twice the
/// distance, half of `MEAN_VELOCITY_GATE` suffices.
const MIN_PASSING_M: f64 = 40.0;
/// A pairing that fits replaces another that fits too only if its mean cost is lower by this.
const DISPLACEMENT_COST_MARGIN: f64 = 2.5;
/// One fix can be an outlier, so it takes this many in succession to disagree.
pub const MIN_MISFIT_COUNT: u32 = 2;
/// A fit that needs a long hull, or that a crowd makes likely by chance, counts after this many fixes.
const MIN_WEAK_FIX_COUNT: u32 = 3;

/// The comparisons of one transmitter with one radar track.
#[derive(Clone, Copy, Debug)]
pub struct Pairing {
    /// The newest comparison.
    pub last: Comparison,
    /// The time together, less the time apart. Tracks that have coexisted are two targets until it
    /// is no longer negative.
    pub balance_s: f64,
    /// A radar has held it beside the echo of the transmitter. Only a common voyage then counts as
    /// time together, since a neighbour at a berth fits for ever.
    pub is_neighbour: bool,
    pub mean_cost: f64,
    mean_velocity_offset_mps: [f64; 2],
    mean_count: u32,
    first_offset_m: [f64; 2],
    /// Since when it has fitted without a break. Only a fix that is made later tests the pairing.
    pub fit_since: UnixTime,
    /// The successive fixes that agree: from after `fit_since`, or delayed ones after the first.
    pub agreeing_count: u32,
}

impl Pairing {
    pub fn new(last: Comparison, balance_s: f64, now: UnixTime) -> Self {
        Self {
            last,
            balance_s: balance_s.max(BALANCE_RANGE_S[0]),
            is_neighbour: false,
            mean_cost: 0.0,
            mean_velocity_offset_mps: [0.0; 2],
            mean_count: 0,
            first_offset_m: last.offset_m,
            fit_since: now,
            agreeing_count: 0,
        }
    }

    pub fn add_comparison(&mut self, comparison: Comparison, step: Step) {
        self.last = comparison;
        if !comparison.has_data || !step.is_informative() {
            return;
        }
        let is_per_cycle = step.kind == FixKind::Rare && step.fix_time.is_none();
        let max_count = if is_per_cycle { CYCLE_MEAN_COUNT } else { FIX_MEAN_COUNT };
        self.mean_count = (self.mean_count + 1).min(max_count);
        let weight = 1.0 / f64::from(self.mean_count);
        self.mean_cost += weight * (comparison.cost.min(2.0 * MAX_PLAUSIBLE_COST) - self.mean_cost);
        let change_mps = subtract(comparison.velocity_offset_mps, self.mean_velocity_offset_mps);
        self.mean_velocity_offset_mps =
            add_scaled(self.mean_velocity_offset_mps, weight, change_mps);
        if self.fits(step.kind) {
            if self.is_crossing() {
                return;
            }
            let speed_mps = if comparison.is_cross_domain { 0.0 } else { comparison.speed_mps };
            let quality = (1.0 - comparison.cost / MAX_CLEAR_COST).max(MIN_CREDIT_SHARE);
            let credit_s = quality
                * step.elapsed_s.min(MAX_CREDIT_S)
                * (f64::from(!self.is_neighbour) + speed_mps / CREDIT_SPEED_MPS);
            self.balance_s = (self.balance_s + credit_s).min(BALANCE_RANGE_S[1]);
            let is_test = step.fix_time >= Some(self.fit_since)
                || (comparison.is_past && self.mean_count > 1);
            self.agreeing_count += u32::from(is_test);
        } else if step.kind != FixKind::Late {
            self.balance_s = (self.balance_s - step.elapsed_s).max(BALANCE_RANGE_S[0]);
            (self.fit_since, self.agreeing_count) = (step.now, 0);
        }
    }

    pub fn mark_as_neighbour(&mut self) {
        (self.is_neighbour, self.balance_s) = (true, self.balance_s.min(NEIGHBOUR_BALANCE_S));
    }

    /// Returns whether it fits better than `other` by more than noise explains.
    pub fn is_much_better(&self, other: &Self) -> bool {
        self.mean_cost + DISPLACEMENT_COST_MARGIN < other.mean_cost
    }

    /// Returns whether the last comparison allows one target.
    pub fn fits(&self, kind: FixKind) -> bool {
        let Comparison { score, offset_m, max_offset_m, .. } = self.last;
        // A hull of unstated length can explain a large offset, but not one that has grown.
        let [first_m, last_m] = [self.first_offset_m, offset_m].map(|m| split_vector(m).0);
        let has_receded = last_m > max_offset_m.max(first_m + max_offset_m / 2.0);
        score > 0.0
            && match kind {
                FixKind::Frequent => !has_receded,
                FixKind::Rare => !has_receded && !self.has_other_velocity() && !self.is_passing(),
                FixKind::Late => true,
            }
    }

    /// Returns whether the track fits without a long hull or an unobserved manoeuvre.
    pub fn fits_clearly(&self, kind: FixKind) -> bool {
        // A ship that leaves its berth soon sends a new fix, so that manoeuvre is never assumed.
        let is_at_rest = || {
            (self.mean_count <= 1 || self.compute_velocity_chi_square() <= REST_VELOCITY_GATE)
                && self.mean_cost <= MAX_REST_COST
        };
        self.fits(kind)
            && self.last.cost <= MAX_CLEAR_COST
            && (kind != FixKind::Rare || is_at_rest())
    }

    /// Returns whether fixes that were made after the pairing began have agreed with it.
    pub fn is_corroborated(&self) -> bool {
        let is_clear = self.last.cost <= MAX_CLEAR_COST && self.last.score >= EARLY_MERGE_SCORE;
        let min_count = if is_clear { 1 } else { MIN_WEAK_FIX_COUNT };
        self.agreeing_count >= min_count
    }

    pub fn is_plausible(&self) -> bool {
        self.last.score > 0.0 && (self.last.cost <= MAX_PLAUSIBLE_COST || self.agreeing_count > 0)
    }

    /// Returns whether the track may fit only because it is crossing the path of the transmitter.
    pub fn is_crossing(&self) -> bool {
        let Comparison { velocity_offset_mps: offset_mps, velocity_variance, .. } = self.last;
        dot(offset_mps, offset_mps) > CROSSING_VELOCITY_GATE * velocity_variance
    }

    /// Returns whether the track moves steadily past a rare fix, by its velocity and its positions.
    pub fn is_passing(&self) -> bool {
        let direction = split_vector(self.mean_velocity_offset_mps).1;
        let passed_m = dot(subtract(self.last.offset_m, self.first_offset_m), direction);
        let chi_square = self.compute_velocity_chi_square();
        self.mean_count >= MIN_MEAN_COUNT
            && passed_m > MIN_PASSING_M
            && chi_square > MEAN_VELOCITY_GATE * (MIN_PASSING_M / passed_m).max(0.5)
    }

    fn has_other_velocity(&self) -> bool {
        self.mean_count >= MIN_MEAN_COUNT && self.compute_velocity_chi_square() > MEAN_VELOCITY_GATE
    }

    fn compute_velocity_chi_square(&self) -> f64 {
        let offset_mps = self.mean_velocity_offset_mps;
        dot(offset_mps, offset_mps) / self.last.velocity_variance
    }
}

/// One round of comparisons of a transmitter.
#[derive(Clone, Copy)]
pub struct Step {
    pub kind: FixKind,
    /// The time of its fix, if that has not been compared before.
    pub fix_time: Option<UnixTime>,
    /// Since the last informative step.
    pub elapsed_s: f64,
    /// The start of the first cycle whose picture can show the result.
    pub now: UnixTime,
}

impl Step {
    /// Between two frequent fixes, an unreported manoeuvre explains any difference.
    pub fn is_informative(self) -> bool {
        self.fix_time.is_some() || self.kind == FixKind::Rare
    }
}

/// The relation of a transmitter to the radar sources of its own track.
#[derive(Clone, Copy, Debug, Default)]
pub struct Bond {
    /// `None` before the first comparison.
    pub pairing: Option<Pairing>,
    /// The start of the first cycle whose picture shows it.
    pub since: UnixTime,
    pub is_confirmed: bool,
    /// Fixes have agreed for so long that no chance encounter explains it.
    pub is_established: bool,
    /// Another transmitter fits the radar sources better.
    pub is_contested: bool,
    /// Another transmitter fits them nearly as well, so the picture states the bond as probable.
    pub is_ambiguous: bool,
    /// The successive fixes that do not fit, and the rounded distance of the last.
    pub misfit_count: u32,
    pub offset_m: u32,
    /// The time of the first of the successive fixes that do not fit in velocity either.
    pub departure_time: Option<UnixTime>,
}

impl Bond {
    pub fn new(since: UnixTime) -> Self {
        Self { since, ..Self::default() }
    }

    pub fn disagrees(&self) -> bool {
        self.misfit_count >= MIN_MISFIT_COUNT
    }
}

#[derive(Clone, Copy, Debug)]
pub struct SavedCandidate {
    pub track: Handle,
    pub balance_s: f64,
    pub is_neighbour: bool,
}

#[derive(Debug, Default)]
pub struct Evidence {
    /// `None` while its track has no radar sources.
    pub bond: Option<Bond>,
    /// The other tracks of the last step, the likeliest first.
    pub candidates: SmallVec<[Pairing; 1]>,
    /// Those of an earlier root merge, until the first step.
    pub saved_candidates: Vec<SavedCandidate>,
    /// The first and the last informative step. Every other track was apart between them.
    pub tested_cycles: Option<(Cycle, Cycle)>,
    /// The time of the last fix that has been compared.
    pub scored_time: UnixTime,
    /// The cycle of the first step, if there has been one.
    pub first_cycle: Option<Cycle>,
}

impl Evidence {
    /// Replaces the candidates by the tracks of `comparisons`. `get_track` resolves their handles.
    pub fn update_candidates<'a>(
        &mut self,
        comparisons: &[Comparison],
        step: Step,
        get_track: impl Fn(Handle) -> &'a TrackState,
    ) {
        let create_pairing = |&comparison: &Comparison| {
            let old = self.candidates.iter().find(|old| old.last.track == comparison.track);
            let mut pairing = old.copied().unwrap_or_else(|| {
                let coexistence_s = self.compute_coexistence_s(get_track(comparison.track));
                let new = Pairing::new(comparison, -coexistence_s, step.now);
                let saved = self.saved_candidates.iter().find(|s| s.track == comparison.track);
                saved.map_or(new, |&SavedCandidate { balance_s, is_neighbour, .. }| Pairing {
                    balance_s,
                    is_neighbour,
                    ..new
                })
            });
            pairing.add_comparison(comparison, step);
            pairing
        };
        let mut candidates: SmallVec<[Pairing; 1]> =
            comparisons.iter().map(create_pairing).collect();
        candidates.sort_by(|a, b| b.last.score.total_cmp(&a.last.score));
        (self.candidates, self.saved_candidates) = (candidates, Vec::new());
    }

    /// Returns for how long `track` had data while it was no candidate.
    fn compute_coexistence_s(&self, track: &TrackState) -> f64 {
        let Some((first, last)) = self.tested_cycles else { return 0.0 };
        let count_overlap = |start: Cycle, end: Cycle| end.min(last).cycles_since(start.max(first));
        let newest_cycle = track.data.map_or(Cycle(0), |data| data.cycle);
        let before_gap = count_overlap(track.known_since, track.absent_since);
        (before_gap + count_overlap(track.known_since.max(track.fresh_since), newest_cycle)) as f64
    }

    /// Forgets that other tracks were apart. After its own radar track has left a transmitter, that
    /// of a neighbour has probably taken its echo.
    pub fn forget_coexistence(&mut self) {
        self.tested_cycles = None;
        self.candidates.iter_mut().for_each(|p| (p.balance_s, p.is_neighbour) = (0.0, false));
    }

    pub fn disagrees(&self) -> bool {
        self.bond.is_some_and(|bond| bond.disagrees())
    }
}
