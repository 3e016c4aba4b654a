//! Holds back the first picture of a track while most of its sources are still under way.
//!
//! In a crowd, the first few sources of several targets form tracks that the others regroup. An ID
//! that has been issued by then moves to another target. See journal/rate-control.md.

use trackmesh_types::Cycle;

use super::{store::Store, track::TrackState};
use crate::sensor::CoverageMap;

/// By then the radars have repeated the sources that were lost.
const MAX_HOLD_CYCLES: u64 = 3;

/// Sets `is_incomplete` of each unpublished track. No track is incomplete without `has_backlog`.
pub fn mark_incomplete_tracks(
    store: &mut Store,
    coverage: &CoverageMap,
    has_backlog: bool,
    cycle: Cycle,
) {
    for index in 0..store.tracks.unpublished.len() {
        let handle = store.tracks.unpublished[index];
        let Some(track) = store.tracks.states.get(handle) else { continue };
        store.tracks[handle].is_incomplete = has_backlog
            && cycle < track.fresh_since + MAX_HOLD_CYCLES
            && estimate_pending_count(store, coverage, track) > track.sources.len() as f64;
    }
}

/// Returns how many more sources `track` can expect: each radar that covers it and has no source in
/// it counts with the share of its tracks that are unbound.
fn estimate_pending_count(store: &Store, coverage: &CoverageMap, track: &TrackState) -> f64 {
    let Some(estimate) = track.data.as_ref().map(|data| &data.fused.estimate) else { return 0.0 };
    (coverage.list_radars(estimate.position_m, estimate.domain))
        .filter(|covering| track.find_live_source(covering.radar).is_none())
        .filter_map(|covering| store.radars.get(&covering.radar))
        .map(|radar| radar.count_unbound() as f64 / radar.count_tracks().max(1) as f64)
        .sum()
}
