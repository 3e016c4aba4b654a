//! Binds new sources in two steps: their tracks list them, and then each radar takes its bindings.

use smallvec::SmallVec;
use trackmesh_types::{Cycle, LogTime, Source};

use super::{
    radar::{Binding, RadarState},
    store::Store,
    track::{Handle, TrackState},
    track_table::MIN_PARALLEL_COUNT,
};

/// Unbound sources of different radars, each with its birth.
pub type NewSources = SmallVec<[(Source, LogTime); 4]>;

/// Of a source that its track lists already.
pub struct PendingBinding {
    pub source: Source,
    pub binding: Binding,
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
        let create_binding = |&source| self.prepare_binding(track, source, is_tentative);
        pending.extend(sources.iter().map(create_binding));
        self.tracks[track].list_new_sources(sources, self.open_cycle);
    }

    pub fn prepare_binding(
        &self,
        track: Handle,
        (source, birth): (Source, LogTime),
        is_tentative: bool,
    ) -> PendingBinding {
        let (label, cycle) = (self.tracks[track].id, self.open_cycle);
        tracing::trace!(%cycle, scope = %self.scope, ?source, ?track, ?label, "binding");
        PendingBinding { source, binding: Binding::new(track, birth, label, cycle), is_tentative }
    }

    pub fn insert_bindings(&mut self, pending: &[PendingBinding]) {
        if pending.len() < MIN_PARALLEL_COUNT {
            return pending.iter().for_each(|new| new.insert_into(self.get_radar_mut(new.source)));
        }
        let items = pending.iter().map(|new| (new.source.radar, new));
        self.update_by_radar(items, |radar, bucket| {
            radar.bindings.reserve(bucket.len());
            bucket.iter().for_each(|new| new.insert_into(radar));
        });
    }
}

impl TrackState {
    /// Adds `sources`, each with its birth, which are bound in `cycle`.
    pub fn list_new_sources(&mut self, sources: &[(Source, LogTime)], cycle: Cycle) {
        if sources.iter().any(|(_, birth)| birth.cycle < cycle) {
            self.label_cycle = cycle;
        }
        self.add_sources(&sources.iter().map(|s| s.0).collect::<SmallVec<[Source; 16]>>());
    }
}

impl PendingBinding {
    pub fn insert_into(&self, radar: &mut RadarState) {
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
