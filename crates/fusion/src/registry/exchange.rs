//! The root's side of the exchange in which a radar reports its ends and learns its labels.

use rustc_hash::FxHashSet;
use trackmesh_types::{Cycle, EndReason, GeoPoint, NodeId, Scope, Source, TrackId, TrackNumber};

use super::{
    radar::{Binding, RadarState, locate_sensor},
    restore::restore_last_state,
    store::Store,
};
use crate::labels::SAVED_PICTURE_LAG_CYCLES;
use crate::sync::{
    LabelCursor, LabelUpdate, PageReceipt, REVOKED_LABEL, SyncRequest, UploadedLabel,
    compute_label_digest,
};

const MAX_TENTATIVE_COUNT: usize = 4000;
/// The root merge takes in no report that is older.
const MAX_REPORT_AGE_CYCLES: u64 = 2;
/// More sources that no other radar confirms are about the load of a head.
const MAX_UNCONFIRMED_COUNT: usize = 1500;
/// How long a sign of two nodes with one ID keeps the alarm raised.
const DUPLICATE_ALARM_CYCLES: u64 = 30;

/// Records the state, the ends and the uploaded labels of `radar`, unless `request` is obsolete.
pub fn record_request(store: &mut Store, radar: NodeId, request: &SyncRequest) -> Option<()> {
    if request.scope != Some(store.scope) && request.upload.is_none() {
        return None;
    }
    if let Some(state) = store.radars.get_mut(&radar).filter(|state| state.is_other_node(request)) {
        state.duplicate_alarm_until = request.cycle + DUPLICATE_ALARM_CYCLES;
    }
    let position_m = request.sensor.filter(|sensor| sensor.range_m > 0).and_then(|sensor| {
        let position = GeoPoint::from(sensor.position);
        store.cover_position(position);
        store.atlas.project(position.to_ecef())
    });
    let label_cycle = request.cursor.map_or(request.cycle, |cursor| cursor.changed);
    // A recent picture has old bindings of a radar that it has not heard for long.
    let heard_cycle =
        store.radars.get(&radar).map_or(store.base_cycle, |state| state.sync_cycle + 1);
    let is_base_outdated =
        label_cycle > store.base_cycle.min(heard_cycle) + SAVED_PICTURE_LAG_CYCLES;
    let state = store.observe_boot(radar, request.boot, request.cycle)?;
    let page = (request.cycle, request.boot, request.sequence);
    if (request.cycle, request.sequence) < (state.sync_cycle, state.sync_sequence)
        || page < state.last_page
    {
        return None;
    }
    let earlier_bound = state.get_observation_bound();
    if request.has_next_page {
        state.last_page = page;
    } else {
        if !state.is_active(request.cycle) {
            state.synced_since = request.cycle;
        }
        (state.sync_cycle, state.sync_sequence) = (request.cycle, request.sequence);
        state.has_all_labels |= is_full_upload(request);
        state.uncounted_numbers.retain(|number| state.bindings[number].first_cycle > request.cycle);
    }
    (state.sensor, state.position_m) =
        (request.sensor.or(state.sensor), position_m.or(state.position_m));
    // The digest would show the missing labels only after a cycle without a changed binding.
    state.has_all_labels &= !(state.is_inherited && is_base_outdated && request.cursor.is_some());
    state.has_outdated_bindings |= state.is_inherited && is_base_outdated;
    state.is_inherited = false;
    if let Some(sensor) = request.sensor {
        state.alignment.record_applied(request.boot, sensor.alignment, request.cycle);
        if let Some(position) = locate_sensor(sensor).filter(|_| sensor.health.feed_ok) {
            state.alignment.record_position(position, request.cycle);
        }
    }
    let ends = request.ended.iter().map(|end| (end.number, request.cycle - end.cycles_ago.into()));
    let earlier_ends = std::mem::take(&mut state.recent_ends).into_iter();
    let earlier_ends = earlier_ends.filter(|&(_, end)| end + MAX_REPORT_AGE_CYCLES > request.cycle);
    state.recent_ends = earlier_ends.chain(ends.clone()).collect();
    for (number, end_cycle) in ends {
        let source = Source { radar, boot: request.boot, number };
        if store.find_binding(source).is_some_and(|binding| binding.is_ended_by(end_cycle)) {
            store.end_synced_source(source, end_cycle, request.cycle, earlier_bound);
        }
    }
    for &UploadedLabel { number, label, held_cycles } in request.upload.iter().flatten() {
        let source = Source { radar, boot: request.boot, number };
        adopt_label(store, (source, request.cycle - held_cycles.into()), label, request);
    }
    if is_full_upload(request) && !request.has_next_page {
        end_outdated_sources(store, radar, request);
    }
    request.last_states.iter().for_each(|(cycle, track)| restore_last_state(store, *cycle, track));
    Some(())
}

/// Ends the restored sources that the full upload lacks, of which `request` is the last page. The
/// reply would otherwise give their labels to unlabelled sources that have reused their numbers.
fn end_outdated_sources(store: &mut Store, radar: NodeId, request: &SyncRequest) {
    let Some(state) = store.radars.get_mut(&radar) else { return };
    if !std::mem::take(&mut state.has_outdated_bindings) {
        return;
    }
    let page_numbers = request.upload.iter().flatten().map(|entry| entry.number);
    let uploaded: FxHashSet<_> =
        state.uploaded_labels.keys().copied().chain(page_numbers).collect();
    let is_restored = |b: &Binding| b.is_restored || b.bound_cycle <= store.base_cycle;
    let ended_sources: Vec<_> = (state.bindings.iter())
        .filter(|(number, binding)| is_restored(binding) && !uploaded.contains(number))
        .map(|(&number, _)| Source { radar, boot: request.boot, number })
        .collect();
    for source in ended_sources {
        store.end_source(source, store.base_cycle + 1, request.cycle);
    }
}

fn is_full_upload(request: &SyncRequest) -> bool {
    request.upload.is_some() && request.cursor.is_none()
}

/// Binds a source that the registry does not know. A partition also follows a label that is newer
/// than the picture from which it has started.
fn adopt_label(
    store: &mut Store,
    (source, first_cycle): (Source, Cycle),
    label: TrackId,
    request: &SyncRequest,
) {
    let is_reused = |binding: &Binding| {
        binding.is_older_than(first_cycle)
            && store.tracks.resolve_label(label) != Some(binding.track)
    };
    if store.find_binding(source).is_some_and(is_reused) {
        // The radar has reported the end to another root merge, and no longer repeats it.
        store.end_reported_source(source, first_cycle, request.cycle);
    }
    let old_track = store.find_binding(source).map(|binding| binding.track);
    // The labels that the radar has from the global scope arrive only after a digest has differed.
    let is_from_base = store
        .find_binding(source)
        .is_some_and(|b| b.bound_cycle <= store.base_cycle && b.changed <= store.base_cycle);
    let is_newer = store.scope != Scope::Global
        && (request.scope != Some(store.scope) || is_from_base)
        && !label.is_partial();
    if old_track.is_some() && (!is_newer || old_track == store.tracks.resolve_label(label)) {
        return;
    }
    let track = store.tracks.adopt_label(label, request.cycle);
    if let Some(displaced) = store.tracks[track].find_live_source(source.radar) {
        // The global scope gets every end. If `displaced` is alive, `label` means another target in
        // the partition that gave it, and `create_update` revokes it.
        let has_ended = store.radars[&source.radar].recent_ends.contains_key(&displaced.number)
            && store.find_binding(displaced).is_some_and(|binding| binding.is_restored);
        if store.scope == Scope::Global && !has_ended {
            return;
        }
        // The radar has one source for each label, so the other one has ended or has moved.
        store.end_source(displaced, first_cycle, request.cycle);
    }
    store.end_source(source, request.cycle, request.cycle);
    if let Some(old_track) = old_track {
        // `source` only moves. Its vacancy would count as a second source that it has overlapped.
        store.tracks[old_track].vacancies.retain(|vacancy| vacancy.radar != source.radar);
    }
    store.bind_sources(track, &[(source, first_cycle)]);
    if let Some(old_track) = old_track.filter(|&old| store.tracks[old].has_ended) {
        match store.tracks[old_track].is_published {
            true => store.tracks.merge_track(old_track, track, request.cycle),
            false => store.tracks.end_track(old_track, EndReason::Lost, request.cycle),
        }
    }
    let binding =
        store.radars.get_mut(&source.radar).and_then(|r| r.bindings.get_mut(&source.number));
    if let Some(binding) = binding.filter(|binding| binding.label.is_none_or(|id| id == label)) {
        // The radar has this label already, so no update needs to repeat it.
        (binding.label, binding.changed) = (Some(label), Cycle(0));
    }
    store.await_track(track, request.cycle + 1);
}

/// Returns the reply to `request`, which discloses only the IDs of pictures up to `version`.
pub fn create_update(
    state: &mut RadarState,
    request: &SyncRequest,
    scope: Scope,
    version: Cycle,
) -> LabelUpdate {
    let mut uploaded = std::mem::take(&mut state.uploaded_labels);
    match &request.upload {
        Some(labels) => uploaded.extend(labels.iter().map(|entry| (entry.number, entry.label))),
        None => uploaded.clear(),
    }
    let update = LabelUpdate {
        sequence: request.sequence,
        scope,
        version,
        changes: Vec::new(),
        tentative_numbers: Vec::new(),
        assignment: None,
        is_uncorroborated: state.unconfirmed_count > MAX_UNCONFIRMED_COUNT,
        page_receipt: None,
        continuation: None,
        digest: None,
        needs_all_labels: !state.has_all_labels && !is_full_upload(request),
        direct_numbers: None,
        alignment: state.alignment.commanded,
    };
    if request.has_next_page {
        state.uploaded_labels = uploaded;
        let last_uploaded_number = request.upload.iter().flatten().map(|entry| entry.number).max();
        return LabelUpdate { page_receipt: Some(PageReceipt { last_uploaded_number }), ..update };
    }
    let requested = state.tentative.iter().filter(|(_, tentative)| tentative.is_requested);
    let mut tentative_numbers: Vec<TrackNumber> = requested.map(|(&number, _)| number).collect();
    let (mut changes, mut is_complete) = (Vec::new(), true);
    for (&number, binding) in &state.bindings {
        let Some(label) = binding.label else { continue };
        let position = LabelCursor { changed: binding.changed, number };
        if binding.changed > version {
            // No data of a moved source may be fused under its old label.
            tentative_numbers.extend(binding.is_relabelled.then_some(number));
            is_complete = false;
        } else if uploaded.get(&number).map_or(Some(position) > request.cursor, |&id| id != label) {
            changes.push((position, label));
        }
    }
    let unbound = uploaded.keys().filter(|number| !state.bindings.contains_key(number));
    changes
        .extend(unbound.map(|&number| (LabelCursor { changed: Cycle(0), number }, REVOKED_LABEL)));
    changes.sort_unstable();
    let is_truncated = changes.len() > request.page_size.get_max_change_count();
    changes.truncate(request.page_size.get_max_change_count());
    tentative_numbers.sort_unstable();
    tentative_numbers.dedup();
    tentative_numbers.truncate(MAX_TENTATIVE_COUNT);
    let labels = state.bindings.iter().filter_map(|(&number, b)| Some((number, b.label?)));
    LabelUpdate {
        continuation: changes.last().map(|&(position, _)| position).filter(|_| is_truncated),
        changes: changes.into_iter().map(|(position, label)| (position.number, label)).collect(),
        tentative_numbers,
        digest: (is_complete && !is_truncated).then(|| compute_label_digest(labels)),
        ..update
    }
}
