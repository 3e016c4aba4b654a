//! The callsigns and squawks that radars state for their local tracks.

use std::{collections::BTreeMap, sync::Arc};

use rustc_hash::FxHashMap;
use trackmesh_types::{
    Boot, Cycle, Description, Identity, NodeId, Picture, Source, Track, TrackId, TrackNumber,
};

use crate::registry::store::Store;

/// A track keeps its description for this long after the last source that stated it, which covers
/// a break of that source, and the time in which the radars repeat their statements to a new merge.
const HOLD_CYCLES: u64 = 10;

#[derive(Debug, Default)]
pub struct Statements {
    /// Sorted, so that of two radars that differ the same one wins in each picture.
    by_source: BTreeMap<Source, Description>,
    /// Each with the last cycle in which a source stated it.
    by_track: FxHashMap<TrackId, (Cycle, Arc<Identity>)>,
}

impl Statements {
    pub fn restore_track(&mut self, track: &Track, cycle: Cycle) {
        self.by_track.extend(track.identity.clone().map(|identity| (track.id, (cycle, identity))));
    }

    pub fn set_statement(
        &mut self,
        radar: NodeId,
        boot: Boot,
        number: TrackNumber,
        description: &Description,
    ) {
        let source = Source { radar, boot, number };
        match description.is_empty() {
            true => self.by_source.remove(&source),
            false => self.by_source.insert(source, description.clone()),
        };
    }

    pub fn remove_radar(&mut self, radar: NodeId) {
        self.by_source.retain(|source, _| source.radar != radar);
    }

    /// Gives each track of `picture` the description that its sources state.
    pub fn describe_tracks(&mut self, store: &Store, picture: &mut Picture) {
        let mut stated = FxHashMap::<TrackId, Description>::default();
        for (&source, description) in &self.by_source {
            if let Some(id) = store.find_binding(source).and_then(|b| store.tracks[b.track].id) {
                stated.entry(id).or_default().update_from(description);
            }
        }
        for (id, description) in stated {
            let (cycle, identity) = self.by_track.entry(id).or_default();
            *cycle = picture.cycle;
            if identity.description != description {
                *identity = Arc::new(Identity { transponder: None, description });
            }
        }
        self.by_track.retain(|id, (cycle, identity)| {
            let index = picture.tracks.binary_search_by_key(id, |track| track.id);
            // A partition lists a track only once its radars have reported it.
            let Ok(index) = index else { return picture.cycle <= *cycle + HOLD_CYCLES };
            let track = &mut picture.tracks[index];
            let is_held = picture.cycle <= *cycle + HOLD_CYCLES + track.age_cycles.into();
            track.identity = is_held.then(|| identity.clone());
            is_held
        });
    }
}
