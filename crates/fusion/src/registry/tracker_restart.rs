//! Keeps the ended tracks of a radar that has restarted all its sources, until those have been reported.
//!
//! A request carries the rows of a few restarts. After a reboot, or a restart of the tracker, the first
//! reports take as long as the radio needs for all tracks.

use trackmesh_types::{Cycle, LiveSource, LogSequence, SourceState};

use super::{
    radar::{RadarState, TrackerRestart},
    restart_window::{MIN_RESTART_CYCLES, RESTART_WINDOW_CYCLES},
    store::Store,
    track::TrackState,
};

/// The ended tracks wait for at most this long after the restart.
const MAX_WAIT_CYCLES: u64 = 60;

/// Call it at the close of each cycle.
pub fn update_tracker_restarts(store: &mut Store) {
    for radar in store.radars.values_mut() {
        update_restart(radar, store.open_cycle);
    }
}

fn update_restart(radar: &mut RadarState, cycle: Cycle) -> Option<()> {
    let RadarState { log, bindings, .. } = &*radar;
    let is_recent = |source: &LiveSource| {
        source.birth > radar.tracker_restart.reported_sequence
            && cycle <= log.newest_time.move_to(source.birth).cycle + MAX_WAIT_CYCLES
    };
    log.sources.iter().all(is_recent).then_some(())?;
    let first_sequence = log.sources.iter().map(|source| source.birth).min()?;
    let last_sequence = first_sequence + RESTART_WINDOW_CYCLES as LogSequence;
    let is_unreported = |source: &LiveSource| {
        source.birth <= last_sequence
            && source.state == SourceState::Current
            && !bindings.contains_key(&source.number)
    };
    if radar.count_unbound() > 0
        && !radar.alignment.is_suspended()
        && log.sources.iter().any(is_unreported)
    {
        radar.tracker_restart.first_cycle = log.newest_time.move_to(first_sequence).cycle;
        radar.tracker_restart.unreported_cycle = cycle;
    } else if log.sequence >= last_sequence {
        radar.tracker_restart.reported_sequence = last_sequence;
    }
    Some(())
}

/// Returns whether the ended `track` may continue in a source of such a restart, whose first row has not
/// arrived or has not had the time to be associated.
pub fn awaits_first_reports(store: &Store, track: &TrackState) -> bool {
    track.sources.iter().any(|source| {
        store.radars.get(&source.radar).is_some_and(|radar| {
            let TrackerRestart { first_cycle, unreported_cycle, .. } = radar.tracker_restart;
            let vacancy = track.vacancies.iter().find(|vacancy| vacancy.radar == source.radar);
            let end_cycle = vacancy.map_or(track.end_cycle, |vacancy| vacancy.end_cycle);
            let window = first_cycle - RESTART_WINDOW_CYCLES..=first_cycle + 1;
            (radar.boot != source.boot || window.contains(&end_cycle))
                && store.open_cycle <= unreported_cycle + MIN_RESTART_CYCLES + 1
        })
    })
}
