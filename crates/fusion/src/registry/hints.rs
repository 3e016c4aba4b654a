//! The other tracks whose target a track may be, which the picture states as `possibly`.

use trackmesh_types::{Cycle, Track, TrackId};

/// Errors are correlated for about this long, so a doubtful binding is no safer before that.
const MIXING_HOLD_CYCLES: u64 = 10;
/// A hint to a track that is lost stays this long, so that an officer can transfer its mark.
pub const LOST_HINT_CYCLES: u64 = 30;
/// A hint lapses if its pair has not been scored for this long.
const MAX_UNSCORED_CYCLES: u64 = 3;

#[derive(Clone, Copy, Debug)]
pub struct Hint {
    pub id: TrackId,
    /// That both tracks are one target, against the best alternative.
    pub log_odds: f32,
    /// In which the pair was last scored.
    pub cycle: Cycle,
    /// The last cycle in which it holds without a new score.
    pub last_cycle: Cycle,
    pub lead: Option<Lead>,
}

impl Hint {
    pub fn new(id: TrackId, log_odds: f64, cycle: Cycle) -> Self {
        Self {
            id,
            log_odds: log_odds as f32,
            cycle,
            last_cycle: cycle + MAX_UNSCORED_CYCLES,
            lead: None,
        }
    }

    /// Like `is_current`, once the track of `id` is lost.
    pub fn outlasts_loss(&self, cycle: Cycle) -> bool {
        cycle < self.cycle + LOST_HINT_CYCLES
    }

    pub fn is_current(&self, cycle: Cycle) -> bool {
        cycle <= self.last_cycle
    }
}

/// An unbroken series of cycles in which a pair has been mutually best.
#[derive(Clone, Copy, Debug)]
pub struct Lead {
    pub first_cycle: Cycle,
    /// The decaying sum of its log odds, without the last cycle.
    pub earlier_odds: f32,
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
