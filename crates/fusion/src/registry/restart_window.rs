//! Whether an ended track may have restarted without the knowledge of the root merge.
//!
//! A radar that is cut off just after an end looks the same whether or not its local track restarts.
//! So the track stays stale until the source log has passed the cycles in which that can happen. The
//! request that passes them has the rows of the restarts that are still unlabelled.

use trackmesh_types::{
    ClusterReport, ClusterTrack, Cycle, LiveSource, NodeId, Source, SourceState,
};

use super::{ingest::add_reports, radar::RadarState, store::Store, track::TrackState};
use crate::{
    association::group::MAX_BREAK_CYCLES,
    estimate::{split_vector, subtract},
    sync::{Restarts, SyncRequest},
};

/// A local track that restarts within this many cycles of its end must keep its ID.
pub const RESTART_WINDOW_CYCLES: u64 = 3;
/// A radar that has been heard for this long after an end has had the time to report a restart.
pub const MIN_RESTART_CYCLES: u64 = 2;
/// A track stays for this many cycles after its last source has ended, so that it can resume.
pub const RESUMPTION_CYCLES: u64 = 5;
/// The limit while a restart has not been associated. One cycle more would make it a ghost.
pub const MAX_RESUMPTION_CYCLES: u64 = 8;
/// A radar holds the targets within the first of these shares of its range, and none beyond the second.
const RANGE_SHARES: [f64; 2] = [0.8, 1.2];

/// Takes in the restarts in the last page `request` of `radar`. Returns the number of new sources.
pub fn add_restarts(store: &mut Store, radar: NodeId, request: &SyncRequest) -> usize {
    let Some(state) = store.radars.get_mut(&radar) else { return 0 };
    // The restart of a track that has other sources waits for its report.
    let ended_cycle = state.ended_track_cycle.max(store.base_cycle);
    let is_needed = request.cycle <= ended_cycle + MAX_BREAK_CYCLES;
    let restarts = request.restarts.as_ref().filter(|_| is_needed);
    // No picture may have data of a later cycle.
    state.has_pending_restarts =
        restarts.is_some_and(|it| it.has_more || it.report.cycle > store.open_cycle);
    if state.has_pending_restarts {
        state.ended_track_cycle = request.cycle;
    }
    let Some(Restarts { report, .. }) = restarts else { return 0 };
    let is_missing = |row: &&ClusterTrack| {
        let ([member], None) = (&row.members[..], row.label) else { return false };
        let source = member.number.map(|number| Source { radar, boot: request.boot, number });
        let track = source.and_then(|it| Some(&store.tracks[store.find_binding(it)?.track]));
        let lacks_row = |it: &TrackState| {
            !it.is_published && it.data.is_none_or(|data| data.cycle < report.cycle)
        };
        (member.reporter.radar, member.reporter.boot) == (radar, request.boot)
            && report.cycle <= store.open_cycle
            && track.is_none_or(lacks_row)
    };
    let tracks = Vec::from_iter(report.tracks.iter().filter(is_missing).cloned());
    store.work_counts.restart_count += tracks.len();
    add_reports(store, &[&ClusterReport { tracks, ..*report }])
}

/// Returns whether the radar of a source of the ended `track` may hold a restart that it has not stated.
pub fn awaits_restart(store: &Store, track: &TrackState) -> bool {
    list_awaited_sources(store, track).next().is_some()
}

/// Returns the cycle in which a tracker dropped the ended `track`, if that was probably clutter: one
/// running radar found it, no other did, and it lasted under `MAX_BREAK_CYCLES`.
pub fn find_clutter_end_cycle(store: &Store, track: &TrackState) -> Option<Cycle> {
    let [vacancy] = track.vacancies[..] else { return None };
    let first_cycle = vacancy.first_cycle.min(track.get_earliest_cycle());
    // The targets in the first list of a boot can have any age.
    let first_list_cycle = store.radars.get(&vacancy.radar)?.log.newest_time.move_to(1).cycle;
    let is_clutter = !vacancy.is_reboot
        && first_cycle != first_list_cycle
        && vacancy.end_cycle < first_cycle + MAX_BREAK_CYCLES;
    is_clutter.then_some(vacancy.end_cycle)
}

/// Returns the `end_cycle` of the ended `track` after the open picture. It follows the pictures while
/// a restart cannot arrive, which leaves the time to associate that later.
pub fn compute_end_cycle(
    store: &Store,
    track: &TrackState,
    previous_cycle: Option<Cycle>,
) -> Cycle {
    let window_end = track.end_cycle + RESTART_WINDOW_CYCLES;
    // An outage of the root merge has taken the whole time in which the track could resume.
    if previous_cycle.is_some_and(|cycle| cycle <= window_end)
        && track.end_cycle + MAX_RESUMPTION_CYCLES < store.open_cycle
        && track.sources.iter().any(|&source| may_have_restarted(store, source, track.end_cycle))
    {
        return store.open_cycle;
    }
    let is_unreachable = |(source, radar): (Source, &RadarState)| {
        !radar.is_active(store.open_cycle) || is_unlocated(source, radar)
    };
    let is_postponed =
        window_end + 1 < store.open_cycle && list_awaited_sources(store, track).any(is_unreachable);
    if is_postponed { store.open_cycle - MIN_RESTART_CYCLES } else { track.end_cycle }
}

/// Returns whether the radar of `source` has rebooted, has not stated the cycles after `end_cycle`, or
/// has begun a source in them that no picture lists.
fn may_have_restarted(store: &Store, source: Source, end_cycle: Cycle) -> bool {
    let window = end_cycle - 1..=end_cycle + RESTART_WINDOW_CYCLES;
    store.radars.get(&source.radar).is_some_and(|radar| {
        let is_restart = |live: &LiveSource| {
            let binding = radar.bindings.get(&live.number);
            window.contains(&radar.log.newest_time.move_to(live.birth).cycle)
                && binding.is_none_or(|binding| !store.tracks[binding.track].is_published)
        };
        radar.boot != source.boot
            || radar.get_logged_cycle() < *window.end()
            || radar.log.sources.iter().any(is_restart)
    })
}

fn list_awaited_sources<'a>(
    store: &'a Store,
    track: &'a TrackState,
) -> impl Iterator<Item = (Source, &'a RadarState)> {
    let sources = track.sources.iter().filter_map(|&s| Some((s, store.radars.get(&s.radar)?)));
    let cycle = store.open_cycle;
    let has_restarted =
        |radar: &RadarState| radar.get_logged_cycle() >= radar.synced_since + MIN_RESTART_CYCLES;
    // A new boot has no labels, so only a source near the prediction of `track` can resume it. None
    // will if another rebooted radar watches that position, and has reported all its sources.
    let is_refuted = sources.clone().any(|(source, radar)| {
        radar.boot != source.boot
            && has_restarted(radar)
            && radar.count_unbound() == 0
            && compute_range_share(radar, track, cycle).is_some_and(|share| share < RANGE_SHARES[0])
    });
    sources.filter(move |&(source, radar)| {
        let vacancy = track.vacancies.iter().find(|vacancy| vacancy.radar == source.radar);
        let window_end = vacancy.map_or(track.end_cycle, |v| v.end_cycle) + RESTART_WINDOW_CYCLES;
        // Its log can state a birth whose first report has not arrived.
        let has_unreported_sources = !radar.is_active(cycle)
            && radar.count_unbound() > 0
            && radar.get_logged_cycle() <= window_end;
        if radar.boot == source.boot {
            // Once the number is in use again, no track may list the ended source.
            return (radar.get_logged_cycle() < window_end || has_unreported_sources)
                && store.find_binding(source).is_none();
        }
        radar.previous_logged_cycle < window_end
            && (!has_restarted(radar) || has_unreported_sources)
            && !is_refuted
            && compute_range_share(radar, track, cycle).is_none_or(|share| share <= RANGE_SHARES[1])
            || is_unlocated(source, radar)
    })
}

/// Returns the distance of the prediction of `track` from `radar`, as a share of its range.
fn compute_range_share(radar: &RadarState, track: &TrackState, cycle: Cycle) -> Option<f64> {
    let range_m = radar.sensor.map(|sensor| sensor.range_m).filter(|&range_m| range_m > 0)?;
    let offset_m = subtract(track.data?.predict_to(cycle).estimate.position_m, radar.position_m?);
    Some(split_vector(offset_m).0 / f64::from(range_m))
}

/// A sensor keeps its track numbers while its node restarts, but the new boot may lack their positions.
fn is_unlocated(source: Source, radar: &RadarState) -> bool {
    radar.boot != source.boot
        && radar.log.find_source(source.number).is_some_and(|s| s.state == SourceState::Unlocated)
}
