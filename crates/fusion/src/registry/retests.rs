//! Tests a source again that was confirmed by a small margin. A head cannot find every wrong binding,
//! since a hull or a bias can explain the distance.

use std::{collections::BTreeSet, ops::Range};

use rayon::prelude::*;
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
        let keys = saved.root_state.get_table(StateTableId::PendingRetests).get_keys();
        let keys = if store.scope == Scope::Global { keys } else { &[] };
        let shared_store = &*store;
        let list_retests = |&key: &u64| {
            let handle = shared_store.tracks.resolve_label(TrackId(key));
            let sources = handle.map_or(&[][..], |handle| &shared_store.tracks[handle].sources);
            sources.iter().filter_map(|&source| {
                let due_cycle = compute_due_cycle(source, saved.cycle + RESTORED_DELAY_CYCLES);
                Some((due_cycle, source, shared_store.find_binding(source)?.track))
            })
        };
        let mut retests: Vec<_> = keys.par_iter().flat_map_iter(list_retests).collect();
        for &(due_cycle, _, handle) in &retests {
            let track = &mut store.tracks[handle];
            track.retest_cycle = track.retest_cycle.max(due_cycle);
        }
        // A set is built from a sorted list in linear time.
        retests.par_sort_unstable();
        Self(retests.into_iter().map(|(due_cycle, source, _)| (due_cycle, source)).collect())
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
        let (due_cycle, track) =
            (compute_due_cycle(source, first_cycle), &mut store.tracks[handle]);
        track.retest_cycle = track.retest_cycle.max(due_cycle);
        self.0.insert((due_cycle, source));
    }
}

/// The track number spreads the retests after a cold start over many cycles.
fn compute_due_cycle(source: Source, first_cycle: Cycle) -> Cycle {
    first_cycle + u64::from(source.number) % (RETEST_CYCLES.end - RETEST_CYCLES.start)
}
