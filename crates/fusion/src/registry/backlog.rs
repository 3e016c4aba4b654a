//! What the root merge does while the radios cannot carry all new and tentative sources.
//!
//! In a crowd, the first few sources of several targets form tracks that the others regroup. An ID
//! that has been issued by then moves to another target, or stays as a duplicate. So such a track
//! waits for its first picture, and its sources are tested first. See journal/source-budget.md.

use trackmesh_types::Cycle;

use super::{radar::RadarState, store::Store, track::TrackState};
use crate::sensor::CoverageMap;

/// The nearest radars that introduce a target in a staged start. The root confirms a proposal of so many.
pub const PRIMARY_SOURCE_COUNT: usize = 3;
/// A track waits for data that is this much newer than its first. Its radars repeat it then, together
/// with the sources that were lost.
const MAX_HOLD_CYCLES: u64 = 3;
/// It waits while it can expect more further sources than this.
const MAX_PENDING_COUNT: f64 = 1.0;
/// The last unbound sources of a radar are those of one crowd, which is about this share of its tracks.
const CROWD_SHARE: f64 = 0.05;
/// A source whose track lacks all other radars goes before one with a margin this many nats lower.
const DUPLICATE_WEIGHT: f32 = 30.0;

/// Sets `is_incomplete` of each unpublished track. No track is incomplete without `has_backlog`, nor
/// with its primary sources if the start `is_staged`.
pub fn mark_incomplete_tracks(
    store: &mut Store,
    coverage: &CoverageMap,
    has_backlog: bool,
    is_staged: bool,
) {
    for index in 0..store.tracks.unpublished.len() {
        let handle = store.tracks.unpublished[index];
        let Some(track) = store.tracks.states.get(handle) else { continue };
        let has_been_repeated =
            track.data.is_some_and(|data| data.cycle >= track.fresh_since + MAX_HOLD_CYCLES);
        store.tracks[handle].is_incomplete = has_backlog
            && !has_been_repeated
            && !(is_staged && track.sources.len() >= PRIMARY_SOURCE_COUNT)
            && estimate_pending_count(store, coverage, track) > MAX_PENDING_COUNT;
    }
}

/// Sets `is_requested` of `max_count` tentative sources: first those of tracks that may be duplicates,
/// then the most doubtful ones, and those that have waited longest.
pub fn request_tentative_sources(
    store: &mut Store,
    coverage: &CoverageMap,
    max_count: usize,
    cycle: Cycle,
) {
    let is_active = |radar: &&mut RadarState| radar.is_active(cycle);
    let radars = store.radars.values_mut().filter(is_active);
    let is_limited = radars.map(|radar| radar.tentative.len()).sum::<usize>() > max_count;
    let mut sources = Vec::new();
    for radar in store.radars.values_mut().filter(is_active) {
        for (number, source) in &mut radar.tentative {
            let track = radar.bindings.get(number).map(|binding| &store.tracks[binding.track]);
            let missing_share =
                track.filter(|_| is_limited).map_or(0.0, |t| compute_missing_share(coverage, t));
            let idle_cycles = source.history.count_idle_cycles(cycle);
            let rank = source.margin - idle_cycles as f32 - DUPLICATE_WEIGHT * missing_share;
            sources.push((rank, source));
        }
    }
    if is_limited {
        sources.select_nth_unstable_by(max_count, |a, b| a.0.total_cmp(&b.0));
    }
    sources.into_iter().enumerate().for_each(|(index, (_, s))| s.is_requested = index < max_count);
}

/// Returns the share of the radars that cover `track` and have no source in it.
fn compute_missing_share(coverage: &CoverageMap, track: &TrackState) -> f32 {
    let Some(estimate) = track.data.as_ref().map(|data| &data.fused.estimate) else { return 0.0 };
    let radar_count = coverage.list_radars(estimate.position_m, estimate.domain).count();
    radar_count.saturating_sub(track.sources.len()) as f32 / radar_count.max(1) as f32
}

/// Returns how many more sources `track` can expect: each radar that covers it and has no source in
/// it counts in full if a crowd of its tracks is unbound, and otherwise in part.
fn estimate_pending_count(store: &Store, coverage: &CoverageMap, track: &TrackState) -> f64 {
    let Some(estimate) = track.data.as_ref().map(|data| &data.fused.estimate) else { return 0.0 };
    (coverage.list_radars(estimate.position_m, estimate.domain))
        .filter(|covering| track.find_live_source(covering.radar).is_none())
        .filter_map(|covering| store.radars.get(&covering.radar))
        .map(|radar| radar.count_unbound() as f64 / radar.count_tracks().max(1) as f64)
        .map(|unbound_share| (unbound_share / CROWD_SHARE).min(1.0))
        .sum()
}
