//! What the root merge knows of one radar's alignment, and the exchange of its correction.

use rustc_hash::FxHashMap;
use trackmesh_types::{Alignment, Boot, Cycle, TrackNumber};

use super::track::{Handle, Input};
use crate::bias::registration::RigidTransform;

/// Fewer tracks than this neither contradict nor corroborate a radar.
pub const MIN_TRACK_COUNT: usize = 4;
/// Chance gives a misaligned radar fewer shared tracks than this, except in a crowd.
const MAX_CHANCE_SHARED_COUNT: usize = 20;
/// A contradiction that no transform has explained for this long raises an alarm.
const ALARM_DELAY_CYCLES: u32 = 10;

/// An input that is far from the prediction of its track, and waits for the close of the cycle.
#[derive(Debug)]
pub struct Jump {
    pub track: Handle,
    pub cycle: Cycle,
    pub input: Input,
}

/// The current tracks in the coverage of one radar.
#[derive(Clone, Copy, Debug, Default)]
pub struct Agreement {
    /// Those that it shares with another radar.
    pub shared_count: usize,
    /// Its single-sensor tracks that another radar covers.
    pub disputed_count: usize,
    /// Those that it lacks.
    pub missed_count: usize,
    /// Those of them that several radars agree on.
    pub missed_shared_count: usize,
}

impl Agreement {
    /// Clutter gives only disputed tracks, and a weak radar only missed ones. The clutter of a
    /// neighbour is missed too, so it does not count against a radar with many shared tracks.
    pub fn is_contradiction(self) -> bool {
        let has_support = self.shared_count > MAX_CHANCE_SHARED_COUNT;
        let missed_count = if has_support { self.missed_shared_count } else { self.missed_count };
        self.disputed_count.min(missed_count) >= MIN_TRACK_COUNT.max(self.shared_count + 1)
    }
}

#[derive(Debug, Default)]
pub struct AlignmentState {
    /// The correction of the radar's newest list, and the boot that has stated it.
    pub applied: Option<Alignment>,
    boot: Boot,
    /// The correction that the radar has yet to apply. `Alignment::default()` removes one.
    pub commanded: Option<Alignment>,
    /// Data before this cycle was made with another correction.
    pub applied_since: Cycle,
    pub jumps: FxHashMap<TrackNumber, Jump>,
    /// Since when one transform explains the jumps of its sources.
    pub jumping_since: Option<Cycle>,
    /// How many jumps it has explained in the last cycle.
    pub jump_count: usize,
    /// The value of `jumping_since` that led to the correction, which does not suit older data.
    pub fault_cycle: Cycle,
    /// The transform of the jumps, once it is to be corrected.
    pub jump_transform: Option<RigidTransform>,
    /// Other radars have agreed with it, so its tracks are right and a jump is wrong.
    pub is_corroborated: bool,
    pub agreement: Agreement,
    /// The successive cycles in which `agreement` has been a contradiction.
    pub contradiction_cycles: u32,
}

impl AlignmentState {
    /// Returns whether the radar counts as not watching, and may bind no new source.
    pub fn is_suspended(&self) -> bool {
        self.commanded.is_some() || self.jumping_since.is_some()
    }

    pub fn is_contradicted(&self) -> bool {
        self.jumping_since.is_some() || self.contradiction_cycles >= ALARM_DELAY_CYCLES
    }

    /// Records that `boot` has corrected its list of `cycle` by `applied`.
    pub fn record_applied(&mut self, boot: Boot, applied: Option<Alignment>, cycle: Cycle) {
        if std::mem::replace(&mut self.boot, boot) != boot {
            // A radar keeps no correction across a restart.
            self.commanded = self.commanded.or(self.applied);
        }
        self.applied = applied;
        if self.commanded.take_if(|commanded| *commanded == applied.unwrap_or_default()).is_some() {
            (self.applied_since, self.jump_count) = (cycle, 0);
            self.fault_cycle = self.jumping_since.take().unwrap_or_default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_root_adopts_the_correction_and_restores_it_after_a_restart() {
        let correction = Some(Alignment { heading_deg: 90.0, offset_m: [0.0; 2] });
        let mut state = AlignmentState::default();
        state.record_applied(1, correction, Cycle(10));
        assert!(!state.is_suspended());
        state.record_applied(2, None, Cycle(20));
        assert_eq!(state.commanded, correction);
        state.record_applied(2, correction, Cycle(21));
        assert!(!state.is_suspended());
    }

    #[test]
    fn neither_clutter_nor_misses_alone_are_a_contradiction() {
        let is_contradiction = |shared_count, disputed_count, missed_count| {
            Agreement { shared_count, disputed_count, missed_count, missed_shared_count: 5 }
                .is_contradiction()
        };
        assert!(is_contradiction(10, 90, 100) && !is_contradiction(100, 1500, 1500));
        assert!(!is_contradiction(100, 5000, 10) && !is_contradiction(10, 2, 100));
    }
}
