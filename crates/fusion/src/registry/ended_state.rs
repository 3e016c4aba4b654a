//! A resumption after a reboot rests on the first source of one radar, whose bias may be unknown.
//!
//! If the sources of two such tracks turn out to be one target, one of the resumptions was wrong.
//! That track becomes stale again, and its own target can still resume it.

use trackmesh_types::Cycle;

use super::track::{EndedState, TrackData, TrackState};
use crate::association::group::MAX_BREAK_CYCLES;

impl TrackState {
    /// Call it before the track resumes in `cycle`.
    pub fn keep_ended_state(&mut self, cycle: Cycle) {
        let Self { fresh_since, absent_since, .. } = *self;
        self.ended_state = self.data.filter(|_| self.has_ended).map(|data| {
            let sources = self.sources.clone();
            Box::new(EndedState { resumed_cycle: cycle, data, sources, fresh_since, absent_since })
        });
    }

    /// Returns its state before a resumption that further restarts can still refute.
    pub fn find_ended_state(&self, cycle: Cycle) -> Option<&EndedState> {
        let state = self.ended_state.as_deref().filter(|_| !self.has_ended && self.pin.is_none());
        state.filter(|state| cycle < state.resumed_cycle + MAX_BREAK_CYCLES)
    }

    /// Call it before a reboot ends one of its sources in `cycle`.
    pub fn keep_data_before_reboot(&mut self, cycle: Cycle) {
        if self.find_data_before_reboot(cycle).is_none() {
            self.before_reboot = self.data.map(|data| Box::new((cycle, data)));
        }
    }

    /// Returns `before_reboot`, while further sources can still restart.
    pub fn find_data_before_reboot(&self, cycle: Cycle) -> Option<&(Cycle, TrackData)> {
        self.before_reboot
            .as_deref()
            .filter(|(first_cycle, _)| cycle < *first_cycle + MAX_BREAK_CYCLES)
    }

    /// Returns whether both have just resumed, and one radar held both until it rebooted.
    pub fn was_distinct_from(&self, other: &Self, cycle: Cycle) -> bool {
        let mut reboots = self.vacancies.iter().filter(|vacancy| vacancy.is_reboot);
        [self, other].iter().all(|track| track.find_ended_state(cycle).is_some())
            && reboots.any(|a| other.vacancies.iter().any(|b| b.is_reboot && a.overlaps(b)))
    }

    /// Makes a track that has lost its new sources to another what it was before it resumed.
    pub fn undo_resumption(&mut self, open_cycle: Cycle) {
        self.undo_cycle = open_cycle;
        let Some(state) = self.ended_state.take() else { return };
        (self.data, self.sources, self.has_ended) = (Some(state.data), state.sources, true);
        (self.fresh_since, self.absent_since) = (state.fresh_since, state.absent_since);
        (self.first_data, self.geodetic, self.inputs, self.kept_rows) = Default::default();
    }
}
