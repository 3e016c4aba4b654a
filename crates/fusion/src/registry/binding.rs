//! Binds new sources in two steps: their tracks list them, and then each radar takes its bindings.

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use trackmesh_types::{LogTime, NodeId, Source};

use super::{
    radar::{Binding, RadarState},
    store::Store,
    track::Handle,
    track_table::MIN_PARALLEL_COUNT,
};

/// Unbound sources of different radars, each with its birth.
pub type NewSources = SmallVec<[(Source, LogTime); 4]>;

/// Of a source that its track lists already.
pub struct PendingBinding {
    source: Source,
    binding: Binding,
    is_tentative: bool,
}

impl Store {
    /// Binds unbound `sources`, each with its birth, to a track that lacks their radars.
    pub fn bind_sources(&mut self, track: Handle, sources: &[(Source, LogTime)]) {
        let mut pending = Vec::new();
        self.list_sources(track, sources, false, &mut pending);
        self.insert_bindings(&pending);
    }

    /// The first step of `bind_sources`. Call `insert_bindings` before any binding is read.
    pub fn list_sources(
        &mut self,
        track: Handle,
        sources: &[(Source, LogTime)],
        is_tentative: bool,
        pending: &mut Vec<PendingBinding>,
    ) {
        let (state, cycle) = (&mut self.tracks[track], self.open_cycle);
        for &(source, birth) in sources {
            let label = state.id;
            tracing::trace!(%cycle, scope = %self.scope, ?source, ?track, ?label, "binding");
            let binding = Binding::new(track, birth, label, cycle);
            pending.push(PendingBinding { source, binding, is_tentative });
            if birth.cycle < cycle {
                state.label_cycle = cycle;
            }
        }
        state.add_sources(&sources.iter().map(|s| s.0).collect::<SmallVec<[Source; 16]>>());
    }

    pub fn insert_bindings(&mut self, pending: &[PendingBinding]) {
        if pending.len() < MIN_PARALLEL_COUNT {
            return pending.iter().for_each(|new| new.insert_into(self.get_radar_mut(new.source)));
        }
        let mut buckets = FxHashMap::<NodeId, Vec<&PendingBinding>>::default();
        pending.iter().for_each(|new| buckets.entry(new.source.radar).or_default().push(new));
        buckets.values().for_each(|bucket| _ = self.get_radar_mut(bucket[0].source));
        let radars = self.radars.iter_mut();
        let shards: Vec<_> =
            radars.filter_map(|(id, radar)| Some((radar, buckets.remove(id)?))).collect();
        shards.into_par_iter().for_each(|(radar, bucket)| {
            radar.bindings.reserve(bucket.len());
            bucket.into_iter().for_each(|new| new.insert_into(radar));
        });
    }
}

impl PendingBinding {
    fn insert_into(&self, radar: &mut RadarState) {
        let Self { source: Source { number, .. }, binding, is_tentative } = *self;
        radar.bindings.insert(number, binding);
        radar.first_binding_cycle.get_or_insert(binding.bound_cycle);
        if binding.birth > Some(radar.log.sequence) {
            radar.uncounted_numbers.insert(number);
        }
        if is_tentative {
            radar.tentative.entry(number).or_default();
        }
    }
}
