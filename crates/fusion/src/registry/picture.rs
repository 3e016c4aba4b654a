//! Closes a cycle: publishes new tracks, ends old ones, and converts the rest to a picture.

mod conversion;
pub mod drafts;
mod listing;
pub mod state_records;

use rustc_hash::{FxHashMap, FxHashSet};
use trackmesh_types::{Cycle, EndReason, NodeId, Picture, Scope, Source, TrackId};

use self::{
    conversion::{convert_track, is_reported_again},
    listing::{Listing, Outcome},
};
use super::{
    overdue::is_still_overdue,
    prefetch::{BATCH_LENGTH, prefetch_bound_tracks},
    restart_window::{
        MAX_RESUMPTION_CYCLES, MIN_RESTART_CYCLES, RESUMPTION_CYCLES, awaits_restart,
        compute_end_cycle, find_clutter_end_cycle,
    },
    store::Store,
    track::{Handle, Input, TrackState},
    tracker_restart::{awaits_first_reports, update_tracker_restarts},
};
use crate::association::choice::MAX_DOUBT_CYCLES;

/// A track with an ID of another scope is published only with data that is at most this old. Its
/// sources may have ended since without the knowledge of this scope.
const MAX_INHERITED_AGE_CYCLES: u64 = 4;

/// Returns the picture of the open cycle. Tracks expire once their data is
/// from before `expiry_cycle`.
pub fn build_picture(
    store: &mut Store,
    previous_cycle: Option<Cycle>,
    expiry_cycle: Cycle,
) -> Picture {
    let cycle = store.open_cycle;
    let mut picture = Picture { previous_cycle, ..Picture::create_empty(cycle, store.scope) };
    update_tracker_restarts(store);
    let mut unpublished_counts = publish_new_tracks(store, expiry_cycle);
    // The survivor of a merge stays for one picture, so that clients can follow the merge.
    let survivors: FxHashSet<Handle> =
        store.tracks.ended.iter().filter_map(|end| store.tracks.resolve_label(end.id)).collect();
    let published = store.tracks.take_sorted_published();
    let decide_outcome = |id: TrackId, handle: Handle| {
        let Some(track) = store.tracks.states.get(handle) else { return Outcome::Unlisted };
        let reason = find_end_reason(store, track, previous_cycle, expiry_cycle);
        if let Some(reason) = reason.filter(|_| !survivors.contains(&handle)) {
            return Outcome::Ended(reason);
        }
        let is_fresh = track.data.is_some_and(|data| data.cycle == cycle);
        convert_track(store, id, track).map_or(Outcome::Unlisted, |converted| Outcome::Listed {
            track: converted,
            end_cycle: track.has_ended.then(|| compute_end_cycle(store, track, previous_cycle)),
            is_awaited: (is_fresh || track.awaited_cycle > cycle || is_still_overdue(track, cycle))
                && !track.has_ended,
        })
    };
    let draft_cycle = (store.scope == Scope::Global && expiry_cycle <= cycle).then_some(cycle);
    let listing = Listing::new(store, &published, draft_cycle, decide_outcome);
    let mut removed_tracks = Vec::new();
    for ((id, handle), outcome) in listing.iterate_outcomes() {
        match *outcome {
            Outcome::Listed { ref track, end_cycle, is_awaited } => {
                if track.origin.is_some() {
                    store.tracks[handle].origin = None;
                }
                if let Some(end_cycle) = end_cycle {
                    store.tracks[handle].end_cycle = end_cycle;
                    picture.ending.push((id, end_cycle));
                }
                store.work_counts.stale_count += usize::from(track.age_cycles > 0);
                store.tracks.set_awaited(handle, is_awaited);
                continue;
            }
            Outcome::Ended(reason) => end_track(store, handle, reason, expiry_cycle),
            Outcome::Unlisted => {
                let track = store.tracks.states.get(handle);
                for source in track.map_or(&[][..], TrackState::get_live_sources) {
                    *unpublished_counts.entry(source.radar).or_default() += 1;
                }
            }
        }
        // `Transponders::describe_tracks` lists a pinned track without radar data.
        removed_tracks.extend((!is_pinned(store, handle)).then_some(handle));
    }
    picture.tracks = listing.finish(&mut store.tracks, &removed_tracks);
    picture.ended = store.tracks.take_ended_tracks(|source| {
        let radar = store.radars.get(&source.radar).filter(|radar| radar.boot == source.boot)?;
        Some(radar.bindings.get(&source.number)?.track)
    });
    picture.next_track_id = store.tracks.next_id;
    store.radars.values_mut().for_each(|radar| radar.prune_expired_sources(cycle));
    picture.radars.extend(store.radars.iter().filter_map(|(&id, radar)| {
        radar.to_coverage(
            id,
            (store.scope, cycle),
            unpublished_counts.get(&id).copied().unwrap_or(0),
        )
    }));
    picture.radars.sort_unstable_by_key(|radar| radar.id);
    (store.radars.iter().filter_map(|(&id, radar)| radar.alignment.to_saved_correction(id)))
        .for_each(|correction| picture.control_state.corrections.insert_record(correction));
    picture
}

fn is_pinned(store: &Store, handle: Handle) -> bool {
    store.tracks.states.get(handle).is_some_and(|track| track.pin.is_some())
}

/// Returns how many sources of each radar stay unpublished.
fn publish_new_tracks(store: &mut Store, expiry_cycle: Cycle) -> FxHashMap<NodeId, usize> {
    let (cycle, mut unpublished_counts) = (store.open_cycle, FxHashMap::default());
    let handles = std::mem::take(&mut store.tracks.unpublished);
    for (index, &handle) in handles.iter().enumerate() {
        if index.is_multiple_of(BATCH_LENGTH) {
            let batch = handles[index..].iter().take(BATCH_LENGTH);
            prefetch_bound_tracks(store, batch.copied(), |_| true);
        }
        let track = store.tracks.states.get(handle).filter(|track| !track.is_published);
        let Some(track) = track else { continue };
        let data_cycle = track.data.map_or(track.end_cycle, |data| data.cycle);
        let is_abandoned = track.get_live_sources().is_empty()
            && (track.has_ended && track.id.is_none()
                || data_cycle + MAX_RESUMPTION_CYCLES < cycle);
        if is_abandoned || data_cycle < expiry_cycle {
            end_track(store, handle, EndReason::Lost, expiry_cycle);
            store.tracks.unpublished.extend(is_pinned(store, handle).then_some(handle));
        } else if is_publishable(store, track) {
            let id = store.tracks.publish_track(handle);
            store.label_sources(handle, id);
        } else {
            // An upload of labels binds an expired source again, before its data arrives.
            let is_expired = |source: Source| {
                let radar = store.radars.get(&source.radar).filter(|_| track.data.is_none());
                radar.is_some_and(|radar| radar.expiry_cycles.contains_key(&source.number))
            };
            let is_missing = |&&s: &&Source| !is_being_confirmed(store, s) && !is_expired(s);
            for source in track.get_live_sources().iter().filter(is_missing) {
                *unpublished_counts.entry(source.radar).or_default() += 1;
            }
            let is_awaited = track.awaited_cycle > cycle;
            store.tracks.set_awaited(handle, is_awaited);
            store.tracks.unpublished.push(handle);
        }
    }
    unpublished_counts
}

/// Returns whether `source` is a new detection of a running radar, whose wait for evidence is no gap
/// in the coverage.
fn is_being_confirmed(store: &Store, source: Source) -> bool {
    store.find_binding(source).is_some_and(|binding| {
        store.radars[&source.radar].synced_since + MAX_DOUBT_CYCLES < binding.first_cycle
            && store.open_cycle < binding.first_cycle + MAX_DOUBT_CYCLES
    })
}

pub fn is_publishable(store: &Store, track: &TrackState) -> bool {
    let Some(data) = track.data.filter(|_| !track.sources.is_empty()) else { return false };
    if track.id.is_some() {
        // An ended one is kept only so that a restart can resume it. New data must be that of a
        // source which this scope knows, except at its start, when the reports precede the requests.
        let is_known = store.is_starting()
            || track.inputs.is_empty()
            || track.sources.iter().any(|&source| !store.is_outside(source));
        // A coasting source is alive, however old its data is.
        let is_reported = |input: &Input| input.source.is_some_and(|s| track.sources.contains(&s));
        let is_alive = data.cycle + MAX_INHERITED_AGE_CYCLES >= store.open_cycle
            || track.inputs.iter().any(is_reported);
        return !track.has_ended && is_known && is_alive;
    }
    // The evidence for a resumption counts from the first row, however late that was.
    let awaits_evidence = store.open_cycle < track.known_since + 2 * MAX_DOUBT_CYCLES
        && track.hints.has_predecessor_since(store.open_cycle - MAX_DOUBT_CYCLES);
    let is_due = |&source: &Source| {
        let (binding, radar) = (store.find_binding(source)?, store.radars.get(&source.radar)?);
        // A radar that has just been heard again has yet to report the ends that resolve a doubt.
        let first_cycle = match radar.is_active(store.open_cycle) {
            true => binding.first_cycle.max(radar.synced_since),
            // A duplicate that starts out stale would last until its radar returns.
            false if data.cycle < store.open_cycle => return None,
            false => binding.bound_cycle + 1,
        };
        let is_late = first_cycle + MAX_DOUBT_CYCLES <= track.known_since;
        let is_overdue =
            first_cycle + MAX_DOUBT_CYCLES <= store.open_cycle && !(is_late && awaits_evidence);
        Some(!track.is_doubtful || binding.label.is_some() || is_overdue)
    };
    !track.is_incomplete && track.sources.iter().any(|source| is_due(source) == Some(true))
}

fn find_end_reason(
    store: &Store,
    track: &TrackState,
    previous_cycle: Option<Cycle>,
    expiry_cycle: Cycle,
) -> Option<EndReason> {
    let (data_cycle, cycle) = (track.data?.cycle, store.open_cycle);
    if previous_cycle.is_some_and(|cycle| cycle < track.undo_cycle) {
        return None;
    }
    if track.is_superseded {
        return Some(EndReason::Lost);
    }
    let can_be_lost = track.has_ended && data_cycle + RESUMPTION_CYCLES < cycle;
    let is_overdue = |end_cycle| end_cycle + MAX_RESUMPTION_CYCLES <= cycle;
    if can_be_lost && find_clutter_end_cycle(store, track).is_some_and(is_overdue) {
        return Some(EndReason::Lost);
    }
    if can_be_lost && !awaits_restart(store, track) && !awaits_first_reports(store, track) {
        // After a reboot, requests precede the first reports by an unknown time.
        let could_report_restart = |source: &Source| {
            store.radars.get(&source.radar).is_none_or(|radar| {
                let first_cycle = track.end_cycle.max(radar.synced_since);
                let has_reported = radar.count_unbound() == 0
                    && radar.sensor.is_some_and(|sensor| sensor.unscanned_percent == 0)
                    && radar
                        .first_binding_cycle
                        .is_some_and(|first| first + MIN_RESTART_CYCLES <= cycle);
                (radar.boot == source.boot || has_reported)
                    && radar.sync_cycle >= first_cycle + MIN_RESTART_CYCLES
                    && !radar.has_pending_restarts
                    // In a backlog, the sources of other radars can still be waiting.
                    && !radar.has_withheld_sources()
            })
        };
        // A root merge that has skipped cycles may have missed the restart too.
        let was_heard = previous_cycle > Some(track.end_cycle + MIN_RESTART_CYCLES)
            && track.sources.iter().all(could_report_restart);
        // A restart whose first row was late needs a second cycle of evidence.
        let is_decided = was_heard && track.claimed_cycle < cycle;
        let cycle_count = if is_decided { RESUMPTION_CYCLES } else { MAX_RESUMPTION_CYCLES };
        let is_reported_again = |&source: &Source| {
            is_reported_again(store, source) && !store.radars[&source.radar].has_pending_restarts
        };
        let end_cycle = compute_end_cycle(store, track, previous_cycle);
        if end_cycle + cycle_count <= cycle || track.sources.iter().all(is_reported_again) {
            return Some(EndReason::Lost);
        }
    }
    (data_cycle < expiry_cycle).then_some(EndReason::Expired)
}

fn end_track(store: &mut Store, handle: Handle, reason: EndReason, expiry_cycle: Cycle) {
    let data = store.tracks[handle].data;
    let is_expired = data.is_some_and(|data| data.cycle < expiry_cycle);
    for source in store.tracks[handle].get_live_sources().to_vec() {
        if store.remove_binding(source).is_some()
            && is_expired
            && let Some(radar) = store.radars.get_mut(&source.radar)
        {
            radar.expiry_cycles.insert(source.number, store.open_cycle);
            radar.alignment.keep_earlier_track(data);
        }
    }
    store.tracks.end_track(handle, reason, store.open_cycle);
}
