//! Whether an ended track may have restarted without the knowledge of the root merge.
//!
//! A radar that is cut off just after an end looks the same whether or not its local track restarts.
//! So the track stays stale until the source log has passed the cycles in which that can happen.

use trackmesh_types::{Cycle, Source, SourceState};

use super::{radar::RadarState, store::Store, track::TrackState};

/// A local track that restarts within this many cycles of its end must keep its ID.
const RESTART_WINDOW_CYCLES: u64 = 3;
/// A radar that has been heard for this long after an end has had the time to report a restart.
pub const MIN_RESTART_CYCLES: u64 = 2;

/// Returns whether the radar of a source of the ended `track` may hold a restart that it has not stated.
pub fn awaits_restart(store: &Store, track: &TrackState) -> bool {
    list_awaited_sources(store, track).next().is_some()
}

/// Returns the `end_cycle` of the ended `track` after the open picture. It follows the pictures while
/// a restart cannot arrive, which leaves the time to associate that later.
pub fn compute_end_cycle(store: &Store, track: &TrackState) -> Cycle {
    let is_unreachable = |(source, radar): (Source, &RadarState)| {
        !radar.is_active(store.open_cycle) || is_unlocated(source, radar)
    };
    let is_postponed = track.end_cycle + RESTART_WINDOW_CYCLES + 1 < store.open_cycle
        && list_awaited_sources(store, track).any(is_unreachable);
    if is_postponed { store.open_cycle - MIN_RESTART_CYCLES } else { track.end_cycle }
}

fn list_awaited_sources<'a>(
    store: &'a Store,
    track: &'a TrackState,
) -> impl Iterator<Item = (Source, &'a RadarState)> {
    let sources = track.sources.iter().filter_map(|&s| Some((s, store.radars.get(&s.radar)?)));
    sources.filter(|&(source, radar)| {
        let vacancy = track.vacancies.iter().find(|vacancy| vacancy.radar == source.radar);
        let window_end = vacancy.map_or(track.end_cycle, |v| v.end_cycle) + RESTART_WINDOW_CYCLES;
        if radar.boot == source.boot {
            // Once the number is in use again, no track may list the ended source.
            return radar.get_logged_cycle() < window_end && store.find_binding(source).is_none();
        }
        radar.previous_logged_cycle < window_end
            && radar.get_logged_cycle() < radar.synced_since + MIN_RESTART_CYCLES
            || is_unlocated(source, radar)
    })
}

/// A sensor keeps its track numbers while its node restarts, but the new boot may lack their positions.
fn is_unlocated(source: Source, radar: &RadarState) -> bool {
    radar.boot != source.boot
        && radar.log.find_source(source.number).is_some_and(|s| s.state == SourceState::Unlocated)
}
