//! The evidence that earlier cycles have given for the candidate tracks of an element, in nats.

use smallvec::SmallVec;
use trackmesh_types::Cycle;

/// Errors are correlated over several seconds, so a further cycle adds only this share of a fit.
const CYCLE_WEIGHT: f64 = 0.11;
const DECAY_FACTOR: f64 = 0.97;
/// A cycle whose fit costs less than this speaks for a track, and one that costs more against it.
pub const NEUTRAL_COST: f64 = 5.0;
/// That of a track to which a source has been confirmed.
const CONFIRMED_SCORE: f64 = 6.0;
/// The most that one cycle speaks against a track. It also stands for a track outside the gate.
const MAX_EXCESS_COST: f64 = 6.0;

/// The evidence of earlier cycles for each candidate track of one element.
#[derive(Clone, Debug)]
pub struct History<K> {
    /// The first and the last cycle that it holds.
    cycles: Option<(Cycle, Cycle)>,
    scores: SmallVec<[(K, f32); 4]>,
    /// That of every other track that had data throughout.
    default_score: f32,
}

impl<K> Default for History<K> {
    fn default() -> Self {
        Self { cycles: None, scores: SmallVec::new(), default_score: 0.0 }
    }
}

impl<K: Copy + PartialEq> History<K> {
    /// Returns the history of a source that was confirmed to `track`, and has fitted it since.
    pub fn create_confirmed(track: K) -> Self {
        let score = CONFIRMED_SCORE;
        Self { scores: [(track, score as f32)].into_iter().collect(), ..Self::default() }
    }

    /// Returns the score of `track`, which has had data since `fresh_since`.
    pub fn get_score(&self, track: K, fresh_since: Cycle) -> f64 {
        let listed = self.scores.iter().find(|(key, _)| *key == track).map(|&(_, score)| score);
        let was_known = self.cycles.is_some_and(|(first, _)| fresh_since <= first);
        listed.unwrap_or(if was_known { self.default_score } else { 0.0 }).into()
    }

    /// Adds `cycle`, unless it has it. Each candidate is a track, its `fresh_since` and its cost.
    /// The evidence against a track for which `is_interrupted` holds is kept until its data resumes.
    pub fn add_cycle(
        &mut self,
        cycle: Cycle,
        candidates: impl Iterator<Item = (K, Cycle, f64)>,
        is_interrupted: impl Fn(K) -> bool,
    ) {
        if self.cycles.is_some_and(|(_, last)| last >= cycle) {
            return;
        }
        let accumulate = |score: f64, cost: f64| {
            let term = (NEUTRAL_COST - cost).max(-MAX_EXCESS_COST);
            (DECAY_FACTOR * score + CYCLE_WEIGHT * term) as f32
        };
        let kept = self.list_negative_scores().filter(|&(track, _)| is_interrupted(track));
        self.scores = candidates
            .map(|(track, since, cost)| (track, accumulate(self.get_score(track, since), cost)))
            .chain(kept)
            .collect();
        self.default_score = accumulate(self.default_score.into(), f64::INFINITY);
        self.cycles = Some((self.cycles.map_or(cycle, |(first, _)| first), cycle));
    }

    /// Returns what still holds after a gap in the data of the element: the evidence against the
    /// tracks that it was compared with.
    pub fn continue_after_gap(&self) -> Self {
        Self { scores: self.list_negative_scores().collect(), ..Self::default() }
    }

    fn list_negative_scores(&self) -> impl Iterator<Item = (K, f32)> {
        self.scores.iter().copied().filter(|&(_, score)| score < 0.0)
    }

    /// Returns the cycles since the last that it holds.
    pub fn count_idle_cycles(&self, cycle: Cycle) -> u64 {
        self.cycles.map_or(0, |(_, last)| cycle.cycles_since(last))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_passing_track_scores_below_one_that_has_always_fitted_or_is_new() {
        let mut history = History::default();
        for cycle in 10..30 {
            history.add_cycle(Cycle(cycle), [('a', Cycle(0), 2.0)].into_iter(), |_| false);
        }
        assert!(history.get_score('a', Cycle(0)) > 4.0);
        assert!(history.get_score('b', Cycle(0)) < -9.0);
        assert_eq!(history.get_score('c', Cycle(28)), 0.0);
    }
}
