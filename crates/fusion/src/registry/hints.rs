//! The other tracks whose target a track may be, which the picture states as `possibly`.

use trackmesh_types::{Cycle, Track, TrackId};

/// A hint lapses if its pair has not been scored for this long.
const MAX_UNSCORED_CYCLES: u64 = 3;

#[derive(Clone, Copy, Debug)]
pub struct Hint {
    pub id: TrackId,
    /// That both tracks are one target, against the best alternative.
    pub log_odds: f32,
    /// In which the pair was last scored.
    pub cycle: Cycle,
    pub lead: Option<Lead>,
}

impl Hint {
    pub fn is_current(&self, cycle: Cycle) -> bool {
        cycle <= self.cycle + MAX_UNSCORED_CYCLES
    }
}

/// An unbroken series of cycles in which a pair has been mutually best.
#[derive(Clone, Copy, Debug)]
pub struct Lead {
    pub first_cycle: Cycle,
    /// The sum of its log odds, without the last cycle.
    pub earlier_odds: f32,
}

/// The most likely first.
#[derive(Debug, Default)]
pub struct Hints(Vec<Hint>);

impl Hints {
    /// Returns the hints of a track that the picture of `cycle` lists with `possibly`.
    pub fn restore(possibly: &[TrackId], cycle: Cycle) -> Self {
        Self(possibly.iter().map(|&id| Hint { id, log_odds: 0.0, cycle, lead: None }).collect())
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
            self.0.retain(|other| other.id != hint.id);
            self.0.push(hint);
        }
        self.0.sort_by(|a, b| b.log_odds.total_cmp(&a.log_odds));
        self.0.truncate(2 * Track::MAX_POSSIBLY_COUNT);
    }
}
