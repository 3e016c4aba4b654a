//! The root's side of the exchange in which a radar sends its source log and learns its labels.

use std::cmp::Ordering;

use trackmesh_types::{
    Cycle, EndReason, GeoPoint, LogPage, LogTime, NodeId, Scope, Source, SourceEnd, TrackId,
    TrackNumber,
};

use super::{
    binding_table::Acknowledgement,
    radar::{Binding, RadarState, locate_sensor},
    restore::restore_last_state,
    store::Store,
};
use crate::sync::{
    LabelCursor, LabelUpdate, PageReceipt, REVOKED_LABEL, SyncRequest, UploadedLabel,
};

const MAX_TENTATIVE_COUNT: usize = 4000;
/// A root merge may start from a saved picture that is this much older than the last global reply.
const SAVED_PICTURE_LAG_CYCLES: u64 = 10;
/// How long a sign of two nodes with one ID keeps the alarm raised.
const DUPLICATE_ALARM_CYCLES: u64 = 30;

/// What `record_request` needs to know of the store.
pub struct Admission {
    position_m: Option<[f64; 2]>,
    /// The radar has had labels, or corrections, that the picture from which a partition has started lacks.
    has_newer_labels: bool,
    has_newer_alignment: bool,
    is_partition: bool,
}

/// The effects of a request that concern the tracks.
pub struct PageEffects {
    /// Otherwise the upload is left for a later request.
    pub is_log_current: bool,
    /// The bound sources that have ended, each with the first cycle without it.
    ends: Vec<(TrackNumber, Cycle)>,
}

/// Returns `None` if `request` is obsolete.
pub fn admit_request(store: &mut Store, radar: NodeId, request: &SyncRequest) -> Option<Admission> {
    if request.scope != Some(store.scope) && request.upload.is_none() {
        return None;
    }
    if let Some(state) = store.radars.get_mut(&radar).filter(|state| state.is_other_node(request)) {
        state.duplicate_alarm_until = request.cycle + DUPLICATE_ALARM_CYCLES;
    }
    let position_m = request.sensor.filter(|sensor| sensor.range_m > 0).and_then(|sensor| {
        let position = GeoPoint::from(sensor.position);
        store.cover_position(position);
        store.projection.project(position.to_ecef())
    });
    let label_cycle = request.cursor.map_or(request.cycle, |cursor| cursor.changed);
    // A recent picture has old bindings of a radar that it has not heard for long.
    let heard_cycle =
        store.radars.get(&radar).map_or(store.base_cycle, |state| state.sync_cycle + 1);
    let is_base_outdated =
        label_cycle > store.base_cycle.min(heard_cycle) + SAVED_PICTURE_LAG_CYCLES;
    // The versions of two scopes are not ordered.
    let has_newer_labels =
        is_base_outdated || (store.has_partial_base && request.scope == Some(Scope::Global));
    let base_cycle = store.base_cycle;
    // Of a new boot without stored errors, the picture is all that is known.
    let has_newer_alignment =
        is_base_outdated && (request.cursor.is_some() || request.known_errors.is_some());
    let is_partition = store.scope != Scope::Global;
    let state = store.observe_boot(radar, request.boot, request.cycle)?;
    let page = (request.cycle, request.boot, request.sequence);
    if (request.cycle, request.sequence) < (state.sync_cycle, state.sync_sequence)
        || page < state.last_page
        || request.log_page.time.sequence < state.log.newest_time.sequence
    {
        return None;
    }
    // The picture from which this root merge has started can lack what its predecessor accepted.
    state.has_all_labels &= !(request.has_unsaved_claims && state.sync_cycle <= base_cycle);
    Some(Admission { position_m, has_newer_labels, has_newer_alignment, is_partition })
}

/// Records the state and the log page of a radar.
pub fn record_request(
    state: &mut RadarState,
    request: &SyncRequest,
    Admission { position_m, has_newer_labels, has_newer_alignment, is_partition }: Admission,
) -> PageEffects {
    let logged_cycle = state.log.newest_time.cycle;
    let is_log_current = state.log.apply_page(&request.log_page)
        && state.log.sequence == request.log_page.time.sequence;
    if request.has_next_page || !is_log_current {
        state.last_page = (request.cycle, request.boot, request.sequence);
    } else {
        if !state.is_active(request.cycle) {
            state.synced_since = request.cycle;
        }
        (state.sync_cycle, state.sync_sequence) = (request.cycle, request.sequence);
        state.has_all_labels |= is_full_upload(request);
    }
    (state.sensor, state.position_m) =
        (request.sensor.or(state.sensor), position_m.or(state.position_m));
    // The digest would show the missing labels only after a cycle without a changed binding.
    // A picture of one area has only some of the tracks of a radar.
    let track_count = request.sensor.map_or(0, |sensor| sensor.track_count as usize);
    let lacks_labels = has_newer_labels || state.bindings.len() < track_count * 9 / 10;
    state.has_all_labels &= !(state.is_inherited && lacks_labels && request.cursor.is_some());
    if std::mem::take(&mut state.is_inherited) && has_newer_alignment {
        state.alignment.discard_inherited_state(request.boot, request.known_errors.is_some());
    }
    match &request.known_errors {
        Some(errors) if is_partition => state.alignment.adopt_known_errors(errors),
        // The root tier has more references than a partition, but cannot tell a jump in a cut from travel.
        Some(errors) => state.alignment.adopt_displacement(errors),
        None => {}
    }
    if let Some(sensor) = request.sensor {
        state.alignment.record_applied(request.boot, sensor.alignment, request.cycle);
        if let Some(position) = locate_sensor(sensor).filter(|_| sensor.health.feed_ok) {
            state.alignment.record_position(position, request.cycle);
        }
    }
    state.bindings.record_acknowledgement(Acknowledgement::from_request(request));
    let ends = update_bindings(state, &request.log_page, [logged_cycle, request.cycle]);
    PageEffects { is_log_current, ends }
}

/// Ends the sources of `effects`, and records the uploaded labels and last states of `request`.
pub fn update_tracks(
    store: &mut Store,
    radar: NodeId,
    request: &SyncRequest,
    effects: &PageEffects,
) {
    let &PageEffects { is_log_current, ref ends } = effects;
    for &(number, end_cycle) in ends {
        store.end_source(Source { radar, boot: request.boot, number }, end_cycle, request.cycle);
    }
    for &UploadedLabel { number, label } in request.upload.iter().flatten() {
        let live = store.radars[&radar].log.find_source(number).filter(|_| is_log_current);
        if let Some(birth) = live.map(|live| request.log_page.time.move_to(live.birth)) {
            adopt_label(
                store,
                (Source { radar, boot: request.boot, number }, birth),
                label,
                request,
            );
        }
    }
    request.last_states.iter().for_each(|(cycle, track)| restore_last_state(store, *cycle, track));
}

/// Returns the bound sources of `state` that `page` shows to have ended, and dates the others.
/// `page` arrives in `cycle`, and the one before it was of `logged_cycle`.
fn update_bindings(
    state: &mut RadarState,
    page: &LogPage,
    [logged_cycle, cycle]: [Cycle; 2],
) -> Vec<(TrackNumber, Cycle)> {
    let RadarState { log, bindings, uncounted_numbers, .. } = state;
    let find_end = |&SourceEnd { number, sequence }: &SourceEnd| {
        let end = page.time.move_to(sequence);
        bindings.get(&number)?.is_ended_by(end).then_some((number, end.cycle))
    };
    let (stated_ends, mut ends): (Vec<_>, _) =
        (page.ends.iter().filter_map(find_end).collect(), Vec::new());
    let mut births = Vec::new();
    for (number, binding) in
        bindings.iterate_candidates(false).filter(|it| page.covers_number(it.0))
    {
        // The page lists the end of every source that is older than its base.
        if binding.birth.is_some_and(|birth| birth <= page.base_sequence)
            || stated_ends.binary_search_by_key(&number, |end| end.0).is_ok()
        {
            continue;
        }
        let birth = log.find_source(number).map(|live| page.time.move_to(live.birth));
        let has_ended = match birth.map(|birth| (birth, binding.compare_birth(birth))) {
            Some((birth, Ordering::Equal)) => {
                births.push((number, birth));
                false
            }
            Some((_, Ordering::Less)) => true,
            _ => binding.birth.map_or(page.base_sequence == 0, |birth| birth <= page.time.sequence),
        };
        ends.extend(has_ended.then_some((number, logged_cycle.max(binding.first_cycle) + 1)));
    }
    for (number, LogTime { sequence, cycle }) in births {
        bindings.update_binding(number, |it| (it.birth, it.first_cycle) = (Some(sequence), cycle));
    }
    uncounted_numbers
        .retain(|number| bindings[number].birth.is_some_and(|birth| birth > log.sequence));
    ends.sort_unstable();
    let ends = ends.into_iter().map(|(number, end_cycle)| (number, end_cycle.min(cycle)));
    stated_ends.into_iter().chain(ends).collect()
}

fn is_full_upload(request: &SyncRequest) -> bool {
    request.upload.is_some() && request.cursor.is_none()
}

/// Binds a source that the registry does not know. A partition also follows a label that is newer
/// than the picture from which it has started.
fn adopt_label(
    store: &mut Store,
    (source, birth): (Source, LogTime),
    label: TrackId,
    request: &SyncRequest,
) {
    // A report can have ended the source since the request.
    if store.radars[&source.radar].log.has_ended(source.number, birth.sequence)
        || store.find_binding(source).is_some_and(|binding| binding.compare_birth(birth).is_ne())
    {
        return;
    }
    if has_former_labels(request) && !has_held_track(store, source.radar, label) {
        return;
    }
    let old_track = store.find_binding(source).map(|binding| binding.track);
    // The labels that the radar has from the global scope arrive only after a digest has differed.
    let is_from_base = store
        .find_binding(source)
        .is_some_and(|b| b.bound_cycle <= store.base_cycle && b.changed <= store.base_cycle);
    let is_newer = store.scope != Scope::Global
        && (request.scope != Some(store.scope) || is_from_base)
        && !label.is_partial();
    // The reports of a new epoch precede its first request, and have started a second track.
    let is_newer = is_newer
        || (has_former_labels(request)
            && store.find_binding(source).is_some_and(|b| b.bound_cycle > store.base_cycle));
    if old_track.is_some() && (!is_newer || old_track == store.tracks.resolve_label(label)) {
        return;
    }
    let track = store.tracks.adopt_label(label, request.cycle);
    if let Some(displaced) = store.tracks[track].find_live_source(source.radar) {
        // `displaced` is alive, so `label` means another target in the partition that gave it. In the
        // global scope, `create_update` revokes it.
        if store.scope == Scope::Global {
            return;
        }
        // The radar has one source for each label, so the other one has moved.
        store.end_source(displaced, birth.cycle, request.cycle);
    }
    store.end_source(source, request.cycle, request.cycle);
    if let Some(old_track) = old_track {
        // `source` only moves. Its vacancy would count as a second source that it has overlapped.
        store.tracks[old_track].vacancies.retain(|vacancy| vacancy.radar != source.radar);
    }
    store.bind_sources(track, &[(source, birth)]);
    if let Some(old_track) = old_track.filter(|&old| store.tracks[old].has_ended) {
        match store.tracks[old_track].is_published {
            true => store.tracks.merge_track(old_track, track, request.cycle),
            false => store.tracks.end_track(old_track, EndReason::Lost, request.cycle),
        }
    }
    store.get_radar_mut(source).bindings.update_binding(source.number, |binding| {
        if binding.label.is_none_or(|id| id == label) {
            // The radar has this label already, so no update needs to repeat it.
            (binding.label, binding.changed) = (Some(label), Cycle(0));
        }
    });
    store.await_track(track, request.cycle + 1);
}

/// A radar that no scope has updated has no labels, but uploads those of its previous epoch.
fn has_former_labels(request: &SyncRequest) -> bool {
    request.scope.is_none()
}

/// Returns whether the present boot of `radar` had a source in the track of `label`. Then that label
/// is from a history that this one shares, as after the restore of a backup.
fn has_held_track(store: &Store, radar: NodeId, label: TrackId) -> bool {
    store.tracks.resolve_label(label).is_some_and(|handle| {
        store.tracks[handle].vacancies.iter().any(|v| v.radar == radar && !v.is_reboot)
    })
}

/// Returns the reply to `request`, which discloses only the IDs of pictures up to `version`.
pub fn create_update(
    state: &mut RadarState,
    request: &SyncRequest,
    is_log_current: bool,
    scope: Scope,
    version: Cycle,
) -> LabelUpdate {
    let upload = request.upload.iter().flatten().filter(|_| is_log_current);
    let mut uploaded = std::mem::take(&mut state.uploaded_labels);
    match &request.upload {
        Some(_) if !has_former_labels(request) => {
            uploaded.extend(upload.clone().map(|entry| (entry.number, entry.label)))
        }
        _ => uploaded.clear(),
    }
    let update = LabelUpdate {
        sequence: request.sequence,
        scope,
        version,
        log_receipt: state.log.create_receipt(version),
        changes: Vec::new(),
        tentative_numbers: Vec::new(),
        assignment: None,
        rejected_numbers: None,
        are_claims_redundant: request.sheds_spare_sources(),
        is_uncorroborated: state.is_uncorroborated(),
        is_sample_confirmed: state.is_sample_confirmed,
        page_receipt: None,
        continuation: None,
        digest: None,
        needs_all_labels: !state.has_all_labels && !is_full_upload(request),
        direct_numbers: None,
        alignment: state.alignment.commanded,
        range_sigma_m: state.alignment.range_bias.sigma_m,
    };
    if request.has_next_page || !is_log_current {
        state.uploaded_labels = uploaded;
        let last_uploaded_number = upload.map(|entry| entry.number).max();
        return LabelUpdate { page_receipt: Some(PageReceipt { last_uploaded_number }), ..update };
    }
    // The reply cannot name a source that is newer than the request.
    let is_logged = |binding: &Binding| binding.birth <= Some(state.log.sequence);
    let unlogged = state.bindings.iterate_candidates(false).map(|(_, binding)| binding);
    let unlogged = unlogged.filter(|b| b.label.is_some() && !is_logged(b));
    let version = unlogged.map(|binding| binding.changed - 1).fold(version, Ord::min);
    let requested = state.tentative.iter().filter(|(_, tentative)| tentative.is_requested);
    let mut tentative_numbers: Vec<TrackNumber> = requested.map(|(&number, _)| number).collect();
    let (mut changes, mut is_complete) = (Vec::new(), !state.log.has_early_ends());
    let needs_all = !uploaded.is_empty() || request.cursor.is_some_and(|it| it.changed > version);
    for (number, binding) in state.bindings.iterate_candidates(needs_all) {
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
    LabelUpdate {
        version,
        continuation: changes.last().map(|&(position, _)| position).filter(|_| is_truncated),
        changes: changes.into_iter().map(|(position, label)| (position.number, label)).collect(),
        tentative_numbers,
        digest: (is_complete && !is_truncated).then(|| state.bindings.get_label_digest()),
        ..update
    }
}
