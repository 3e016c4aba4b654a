//! Loads tracks and bindings into the cache before the loops that use them.
//!
//! A registry is far larger than the caches, and a lookup is a chain of dependent loads. The misses
//! of a short loop overlap, whereas those of a long one wait for each other. No function here
//! changes a result (journal/merge-on-all-cores.md).

use std::hint::black_box;

use trackmesh_types::{Member, Source, TrackId};

use super::{
    store::Store,
    track::{Handle, TrackState},
};
use crate::prefetch::prefetch_value;

/// The tracks of a batch fit into the first-level cache.
pub const BATCH_LENGTH: usize = 32;

/// Loads the tracks of `handles`, and then their lists of sources.
pub fn prefetch_tracks(store: &Store, handles: impl Iterator<Item = Handle> + Clone) {
    let tracks = handles.filter_map(|handle| store.tracks.states.get(handle));
    tracks.clone().for_each(prefetch_value);
    tracks.for_each(TrackState::prefetch_lists);
}

/// Like `prefetch_tracks`, and then loads the bindings of the tracks for which `has_bindings` holds.
pub fn prefetch_bound_tracks(
    store: &Store,
    handles: impl Iterator<Item = Handle> + Clone,
    has_bindings: impl Fn(&TrackState) -> bool,
) {
    prefetch_tracks(store, handles.clone());
    let tracks = handles.filter_map(|handle| store.tracks.states.get(handle));
    for source in tracks.filter(|track| has_bindings(track)).flat_map(|track| &*track.sources) {
        store.find_binding(*source).into_iter().for_each(prefetch_value);
    }
}

pub fn prefetch_bindings(store: &Store, sources: impl Iterator<Item = Source>) {
    for source in sources {
        if let Some(radar) = store.radars.get(&source.radar) {
            radar.bindings.get(&source.number).into_iter().for_each(prefetch_value);
            black_box(radar.tentative.contains_key(&source.number));
        }
    }
}

/// Loads the tracks and the bindings that `rows` name by their labels and members.
pub fn prefetch_members<'a>(
    store: &Store,
    rows: impl Iterator<Item = (Option<TrackId>, &'a [Member])> + Clone,
) {
    let labels = rows.clone().filter_map(|row| row.0);
    let handles: smallvec::SmallVec<[Handle; BATCH_LENGTH]> =
        labels.filter_map(|label| store.tracks.resolve_label(label)).collect();
    let sources = rows.flat_map(|row| row.1).filter_map(|member| {
        let (radar, boot) = (member.reporter.radar, member.reporter.boot);
        Some(Source { radar, boot, number: member.number? })
    });
    prefetch_tracks(store, handles.iter().copied());
    prefetch_bindings(store, sources);
}

/// Iterates over `items`, and calls `prefetch` with each batch before its first item.
pub fn iterate_in_batches<T>(
    items: &[T],
    mut prefetch: impl FnMut(&[T]),
) -> impl Iterator<Item = &T> {
    items.chunks(BATCH_LENGTH).inspect(move |batch| prefetch(batch)).flatten()
}
