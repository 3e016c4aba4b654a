//! Tests a source again that was confirmed by a small margin. A head cannot find every wrong binding,
//! since a hull or a bias can explain the distance.

use std::{collections::BTreeSet, ops::Range};

use trackmesh_types::{Cycle, Picture, Scope, Source, StateTableId, TrackId};

use super::store::Store;

/// A source that was confirmed with a smaller margin is tested again, after this many cycles and
/// as many more as twice the age of its binding.
pub const RETEST_MARGIN: f64 = 13.0;
const RETEST_CYCLES: Range<u64> = 20..80;
const MAX_BACKOFF_CYCLES: u64 = 600;
/// The retests of a saved picture begin this long after it, when the failover is over.
const RESTORED_DELAY_CYCLES: u64 = 5;

/// The confirmed sources that become tentative again, each with the cycle in which it does.
#[derive(Debug, Default)]
pub struct Retests(BTreeSet<(Cycle, Source)>);

impl Retests {
    /// Schedules all sources of each track that has a pending retest in `saved`. A partition has only
    /// the predictions of the rival tracks, and leaves the retests to the leader.
    pub fn restore(store: &mut Store, saved: &Picture) -> Self {
        let mut retests = Self::default();
        let records = saved.root_state.get_table(StateTableId::PendingRetests).iter();
        for record in records.filter(|_| store.scope == Scope::Global).collect::<Vec<_>>() {
            let Some(handle) = store.tracks.resolve_label(TrackId(record.key)) else { continue };
            for &source in store.tracks[handle].sources.clone().iter() {
                retests.insert_source(store, source, saved.cycle + RESTORED_DELAY_CYCLES);
            }
        }
        retests
    }

    pub fn schedule_source(&mut self, store: &mut Store, source: Source) {
        let Some(binding) = store.find_binding(source) else { return };
        let age_cycles = store.open_cycle.cycles_since(binding.bound_cycle);
        let delay_cycles = RETEST_CYCLES.start + (2 * age_cycles).min(MAX_BACKOFF_CYCLES);
        self.insert_source(store, source, store.open_cycle + delay_cycles);
    }

    pub fn reopen_due_sources(&mut self, store: &mut Store, cycle: Cycle) {
        while let Some(&(_, source)) = self.0.first().filter(|(due, _)| *due <= cycle) {
            self.0.pop_first();
            store.reopen_source(source);
        }
    }

    fn insert_source(&mut self, store: &mut Store, source: Source, first_cycle: Cycle) {
        let Some(handle) = store.find_binding(source).map(|binding| binding.track) else { return };
        // The track number spreads the retests after a cold start over many cycles.
        let spread_cycles = u64::from(source.number) % (RETEST_CYCLES.end - RETEST_CYCLES.start);
        let (due_cycle, track) = (first_cycle + spread_cycles, &mut store.tracks[handle]);
        track.retest_cycle = track.retest_cycle.max(due_cycle);
        self.0.insert((due_cycle, source));
    }
}
