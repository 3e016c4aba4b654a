//! The other tracks whose target a track may be, which the picture states as `possibly`.

use trackmesh_types::{Cycle, Track, TrackId};

/// Errors are correlated for about this long, so a doubtful binding is no safer before that.
const MIXING_HOLD_CYCLES: u64 = 10;
/// A hint lapses if its pair has not been scored for this long.
const MAX_UNSCORED_CYCLES: u64 = 3;
/// Errors are correlated in time, so a further cycle adds only this share of an independent sample.
const EARLIER_CYCLE_WEIGHT: f32 = 0.2;
/// No scan reduces the error of a stale prediction, so all earlier cycles at most double the odds.
const DECAY_FACTOR: f32 = 0.83;

#[derive(Clone, Copy, Debug)]
pub struct Hint {
    pub id: TrackId,
    /// That both tracks are one target, against the best alternative.
    pub log_odds: f32,
    /// In which the pair was last scored.
    pub cycle: Cycle,
    /// The last cycle in which it holds without a new score.
    pub last_cycle: Cycle,
    pub kind: HintKind,
}

#[derive(Clone, Copy, Debug)]
pub enum HintKind {
    /// The other track is current, or the hint is from a saved picture.
    Duplicate,
    /// The data of the other track has stopped, and this track may resume it.
    Predecessor(Evidence),
    /// This track has resumed with sources that may be of the other track's target.
    Rival,
}

impl Hint {
    pub fn new(id: TrackId, log_odds: f64, cycle: Cycle) -> Self {
        Self {
            id,
            log_odds: log_odds as f32,
            cycle,
            last_cycle: cycle + MAX_UNSCORED_CYCLES,
            kind: HintKind::Duplicate,
        }
    }

    pub fn is_current(&self, cycle: Cycle) -> bool {
        cycle <= self.last_cycle
    }
}

/// The log odds of a pair in the successive cycles before that of its hint.
#[derive(Clone, Copy, Debug)]
pub struct Evidence {
    pub first_cycle: Cycle,
    weighted_sum: f32,
    weight_sum: f32,
}

impl Evidence {
    /// Returns the evidence for a hint of `cycle` that replaces `earlier`.
    pub fn continue_from(earlier: Option<&Hint>, cycle: Cycle) -> Self {
        match earlier.map(|hint| (hint, hint.kind)) {
            Some((hint, HintKind::Predecessor(evidence))) if hint.cycle < cycle => Self {
                weighted_sum: DECAY_FACTOR * (evidence.weighted_sum + hint.log_odds),
                weight_sum: DECAY_FACTOR * (evidence.weight_sum + 1.0),
                ..evidence
            },
            Some((_, HintKind::Predecessor(evidence))) => evidence,
            _ => Self { first_cycle: cycle, weighted_sum: 0.0, weight_sum: 0.0 },
        }
    }

    /// Returns the log odds of all cycles together, if the newest has `log_odds`.
    pub fn compute_total_odds(self, log_odds: f32) -> f64 {
        let mean = (self.weighted_sum + log_odds) / (self.weight_sum + 1.0);
        (mean * (1.0 + EARLIER_CYCLE_WEIGHT * self.weight_sum)).into()
    }
}

/// The most likely first.
#[derive(Debug, Default)]
pub struct Hints(Vec<Hint>);

impl Hints {
    /// Returns the hints of a track that the picture of `cycle` lists with `possibly`.
    pub fn restore(possibly: &[TrackId], cycle: Cycle) -> Self {
        Self(possibly.iter().map(|&id| Hint::new(id, 0.0, cycle)).collect())
    }

    pub fn iter(&self) -> impl Iterator<Item = &Hint> {
        self.0.iter()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether the track probably continues one that it was first compared with after `cycle`.
    pub fn has_predecessor_since(&self, cycle: Cycle) -> bool {
        self.iter().any(|hint| {
            matches!(hint.kind, HintKind::Predecessor(it) if it.first_cycle > cycle)
                && hint.log_odds > 0.0
        })
    }

    /// Keeps the hints of `HintKind::Rival` as if they had been scored in `cycle`.
    pub fn renew_rivals(&mut self, cycle: Cycle) {
        for hint in self.0.iter_mut().filter(|hint| matches!(hint.kind, HintKind::Rival)) {
            hint.last_cycle = cycle + MAX_UNSCORED_CYCLES;
        }
    }

    /// Takes over the evidence for each predecessor that `other` has scored for longer.
    pub fn inherit_evidence(&mut self, other: &Self) {
        let find_first_cycle = |hint: &Hint| match hint.kind {
            HintKind::Predecessor(evidence) => Some(evidence.first_cycle),
            HintKind::Duplicate | HintKind::Rival => None,
        };
        let is_older = |hint: &&Hint| {
            let own = self.iter().find(|own| own.id == hint.id).and_then(find_first_cycle);
            find_first_cycle(hint).is_some_and(|first| own.is_none_or(|own| first < own))
        };
        let older: Vec<_> = other.iter().filter(is_older).copied().collect();
        self.replace_hints(older, |_| false);
    }

    /// Adds `hints` in place of the earlier ones for which `is_replaced` holds.
    pub fn replace_hints(
        &mut self,
        hints: impl IntoIterator<Item = Hint>,
        is_replaced: impl Fn(&Hint) -> bool,
    ) {
        self.0.retain(|hint| !is_replaced(hint));
        for hint in hints {
            let earlier = self.0.extract_if(.., |other| other.id == hint.id);
            let last_cycle = earlier.map(|other| other.last_cycle).fold(hint.last_cycle, Ord::max);
            self.0.push(Hint { last_cycle, ..hint });
        }
        self.0.sort_by(|a, b| b.log_odds.total_cmp(&a.log_odds));
        self.0.truncate(2 * Track::MAX_POSSIBLY_COUNT);
    }
}

/// The error of position that doubtful bindings add to a track, as of `cycle`.
#[derive(Clone, Copy, Debug, Default)]
pub struct MixingError {
    pub cycle: Cycle,
    pub variance_m2: f32,
}

impl MixingError {
    pub fn get_variance_m2(self, cycle: Cycle) -> f64 {
        if cycle <= self.cycle + MIXING_HOLD_CYCLES { self.variance_m2.into() } else { 0.0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_hints(first_cycle: u64) -> Hints {
        let kind = HintKind::Predecessor(Evidence::continue_from(None, Cycle(first_cycle)));
        Hints(vec![Hint { kind, ..Hint::new(TrackId(7), 4.0, Cycle(10)) }])
    }

    #[test]
    fn the_longer_evidence_for_a_predecessor_survives_a_merge() {
        for (mut own, other_cycle) in
            [(Hints::default(), 8), (create_hints(10), 8), (create_hints(8), 10)]
        {
            own.inherit_evidence(&create_hints(other_cycle));
            let [Hint { kind: HintKind::Predecessor(evidence), .. }] = own.0[..] else {
                panic!("expected one hint to a predecessor: {own:?}")
            };
            assert_eq!(evidence.first_cycle, Cycle(8));
        }
    }
}
