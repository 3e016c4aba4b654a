//! Applies an officer's edit to a picture. An edit that is already in effect succeeds unchanged.

use std::sync::Arc;

use trackmesh_fusion::{add_correction, undo_correction};
use trackmesh_types::{
    AlarmCause, AnnotationEdit, Annotations, EditError, EndReason, Mark, MarkFields, MarkPatch,
    Occupant, Picture, Sighting, Table, TrackEvent, TrackId, Zone, ZoneFields, ZoneFilter,
    ZoneKind,
};

use super::{
    alarms::{acknowledge_alarms, raise_alarm},
    alerts::MAX_ALERT_ZONE_COUNT,
    zones::MAX_ALARM_ZONE_COUNT,
};

pub const MAX_MARK_COUNT: usize = 1000;
pub const MAX_ZONE_COUNT: usize = 200;
/// An edit of a track that merged up to this long ago applies to the surviving track. The removal
/// of a mark can be repeated for as long, although its track is gone.
pub const MAX_EDIT_DELAY_CYCLES: u64 = 30;

/// Gives `picture` the recent merges and removals of `previous`, and adds its own merges.
pub fn record_merges(previous: &Picture, picture: &mut Picture) {
    let (state, cycle) = (&mut picture.control_state, picture.cycle);
    let is_recent = |event_cycle| cycle.cycles_since(event_cycle) <= MAX_EDIT_DELAY_CYCLES;
    state.mark_removals = previous.control_state.mark_removals.clone();
    state.mark_removals.retain_records(|removal| is_recent(removal.cycle));
    state.merges = previous.control_state.merges.clone();
    state.merges.retain_records(|merge| is_recent(merge.cycle));
    for ended in &picture.ended {
        if let EndReason::Merged { into } = ended.reason {
            state.merges.insert_record(TrackEvent { track: ended.id, cycle, value: into });
        }
    }
}

pub fn apply_annotation_edit(
    picture: &mut Picture,
    edit: &AnnotationEdit,
) -> Result<(), EditError> {
    match edit {
        AnnotationEdit::Mark { track, changes, expected } => {
            edit_mark(picture, find_survivor(picture, *track), changes, expected)
        }
        AnnotationEdit::RemoveMark { track, expected } => {
            edit_mark(picture, *track, &MarkPatch::create_removal(), expected)
        }
        AnnotationEdit::Zone { id, fields, expected_revision } => {
            edit_zone(picture, *id, fields.as_ref(), *expected_revision)
        }
        AnnotationEdit::Correct { id, request } => add_correction(picture, *id, request),
        AnnotationEdit::UndoCorrection { id } => undo_correction(picture, *id),
        AnnotationEdit::Acknowledge { alarms } => {
            // An older ID that is not listed has been acknowledged, or has overflowed.
            if let Some(id) = alarms.iter().find(|&&id| id > picture.annotations.revision) {
                return Err(EditError::Invalid(format!("no alarm has the ID {id}")));
            }
            let mut ids = alarms.clone();
            ids.sort_unstable();
            acknowledge_alarms(picture, |alarm| ids.binary_search(&alarm.id).is_ok());
            Ok(())
        }
    }
}

/// The officer's picture is a moment old, so its track can have merged since.
pub fn find_survivor(picture: &Picture, id: TrackId) -> TrackId {
    let merges = &picture.control_state.merges;
    let chain = std::iter::successors(Some(id), |id| Some(merges.find_record(id.0)?.value));
    chain.take(merges.len() + 1).last().unwrap_or(id)
}

/// Saves a new mark for `track`, which the picture lacks, as that of a track that was lost at
/// `sighting`. A watched one raises its alarm.
pub fn mark_absent_track(
    picture: &mut Picture,
    track: TrackId,
    changes: &MarkPatch,
    sighting: Sighting,
) -> Result<(), EditError> {
    let (mut annotations, fields) =
        (picture.annotations.clone(), changes.apply_to(&MarkFields::default()));
    if fields == MarkFields::default() {
        return Err(EditError::Conflict(format!("track {track} is not in the picture")));
    }
    check_mark_count(&annotations)?;
    annotations.advance_revision(picture.cycle);
    if fields.watched {
        raise_alarm(&mut annotations, picture, AlarmCause::Ended, track, sighting);
    }
    let (edit_time, end) = (picture.time.to_seconds(), Some((EndReason::Lost, sighting)));
    annotations.marks.insert_record(Arc::new(Mark {
        track,
        fields,
        edit_time,
        has_stale_alarm: false,
        end,
    }));
    picture.annotations = annotations;
    Ok(())
}

fn edit_mark(
    picture: &mut Picture,
    track: TrackId,
    changes: &MarkPatch,
    expected: &MarkPatch,
) -> Result<(), EditError> {
    let old = picture.annotations.marks.find_record(track.0).cloned();
    let old_fields = old.as_ref().map(|mark| mark.fields.clone()).unwrap_or_default();
    let fields = changes.apply_to(&old_fields);
    let is_repeated_removal = fields == MarkFields::default()
        && picture.control_state.mark_removals.find_record(track.0).is_some();
    if old.is_none() && picture.find_track(track).is_none() && !is_repeated_removal {
        let survivor = find_survivor(picture, track);
        return Err(EditError::Conflict(if survivor == track {
            format!("track {track} is not in the picture")
        } else {
            format!("track {track} has merged into track {survivor}")
        }));
    }
    if let Some(field) = find_conflict(&old_fields, changes, expected) {
        let message = format!("another officer has changed the {field} of track {track}");
        return Err(EditError::Conflict(message));
    }
    if fields == old_fields {
        return Ok(());
    }
    let annotations = &mut picture.annotations;
    if old.is_none() {
        check_mark_count(annotations)?;
    }
    annotations.advance_revision(picture.cycle);
    let removals = &mut picture.control_state.mark_removals;
    if fields == MarkFields::default() {
        annotations.marks.remove_record(track.0);
        removals.insert_record(TrackEvent { track, cycle: picture.cycle, value: () });
    } else {
        removals.remove_record(track.0);
        let (has_stale_alarm, end) = old.map_or((false, None), |m| (m.has_stale_alarm, m.end));
        let edit_time = picture.time.to_seconds();
        let mark = Mark { track, fields, edit_time, has_stale_alarm, end };
        annotations.marks.insert_record(Arc::new(mark));
    }
    Ok(())
}

/// Returns the name of a field that has neither its expected value nor its new one.
fn find_conflict(
    fields: &MarkFields,
    changes: &MarkPatch,
    expected: &MarkPatch,
) -> Option<&'static str> {
    fn is_conflict<T: PartialEq>(value: &T, new: &Option<T>, expected: &Option<T>) -> bool {
        expected.as_ref().is_some_and(|expected| expected != value) && new.as_ref() != Some(value)
    }
    let conflicts = [
        ("name", is_conflict(&fields.name, &changes.name, &expected.name)),
        (
            "classification",
            is_conflict(&fields.classification, &changes.classification, &expected.classification),
        ),
        ("note", is_conflict(&fields.note, &changes.note, &expected.note)),
        ("watch state", is_conflict(&fields.watched, &changes.watched, &expected.watched)),
    ];
    conflicts.into_iter().find_map(|(name, is_conflict)| is_conflict.then_some(name))
}

/// The mark of an ended track counts too: it is confirmed, and returns with its vessel.
fn check_mark_count(annotations: &Annotations) -> Result<(), EditError> {
    if annotations.marks.len() < MAX_MARK_COUNT {
        return Ok(());
    }
    Err(EditError::Conflict(format!("the limit of {MAX_MARK_COUNT} marks is reached; remove one")))
}

fn edit_zone(
    picture: &mut Picture,
    id: u64,
    fields: Option<&ZoneFields>,
    expected_revision: Option<u64>,
) -> Result<(), EditError> {
    let annotations = &mut picture.annotations;
    let old = annotations.zones.find_record(id).cloned();
    if old.as_ref().map(|zone| &zone.fields) == fields {
        return Ok(());
    }
    if expected_revision.is_some_and(|expected| expected != old.as_ref().map_or(0, |z| z.revision))
    {
        return Err(EditError::Conflict(match old {
            Some(zone) => format!("another officer has changed the zone \"{}\"", zone.fields.name),
            None => "another officer has deleted the zone".into(),
        }));
    }
    let Some(fields) = fields else {
        annotations.zones.remove_record(id);
        annotations.advance_revision(picture.cycle);
        acknowledge_alarms(picture, |alarm| alarm.cause.get_zone() == Some(id));
        return Ok(());
    };
    check_zone_counts(annotations, id, &fields.kind)?;
    let is_only_renamed =
        |old: &Arc<Zone>| ZoneFields { name: fields.name.clone(), ..old.fields.clone() } == *fields;
    let old = old.filter(|_| fields.kind == ZoneKind::Alarm);
    let bit_index = old.as_ref().and_then(|old| old.bit_index);
    if let Some(index) = bit_index.filter(|_| !old.as_ref().is_some_and(is_only_renamed)) {
        picture.control_state.changed_zone_bits |= 1 << index;
    }
    let revision = annotations.advance_revision(picture.cycle);
    let zone = Zone { id, revision, fields: fields.clone(), bit_index };
    annotations.zones.insert_record(Arc::new(zone));
    if let Some(index) = bit_index.filter(|_| old.is_some_and(|z| z.fields.filter != fields.filter))
    {
        remove_unmatched_occupants(picture, 1 << index, fields.filter);
    }
    Ok(())
}

/// An occupant that does not pass a new `filter` enters its zone when it does.
fn remove_unmatched_occupants(picture: &mut Picture, zone_bit: u64, filter: ZoneFilter) {
    let occupants = picture.annotations.occupants.iter().filter_map(|occupant| {
        let track = picture.find_track(picture.follow_merges(occupant.track));
        let is_match =
            track.is_some_and(|track| filter.is_match(track, picture.find_unit(track).is_some()));
        let zone_bits = occupant.zone_bits & if is_match { u64::MAX } else { !zone_bit };
        (zone_bits != 0).then_some(Occupant { track: occupant.track, zone_bits })
    });
    picture.annotations.occupants =
        Table::from_sorted(occupants.collect()).expect("occupants are sorted by track");
}

fn check_zone_counts(annotations: &Annotations, id: u64, kind: &ZoneKind) -> Result<(), EditError> {
    let others = annotations.zones.iter().filter(|zone| zone.id != id);
    let alarm_count = others.clone().filter(|zone| zone.fields.kind == ZoneKind::Alarm).count();
    let is_alert = |kind: &ZoneKind| matches!(kind, ZoneKind::Alert(_));
    let alert_count = others.clone().filter(|zone| is_alert(&zone.fields.kind)).count();
    let limit = if others.count() >= MAX_ZONE_COUNT {
        format!("{MAX_ZONE_COUNT} zones")
    } else if *kind == ZoneKind::Alarm && alarm_count >= MAX_ALARM_ZONE_COUNT {
        format!("{MAX_ALARM_ZONE_COUNT} alarm zones")
    } else if is_alert(kind) && alert_count >= MAX_ALERT_ZONE_COUNT {
        format!("{MAX_ALERT_ZONE_COUNT} zones with a trigger")
    } else {
        return Ok(());
    };
    Err(EditError::Conflict(format!("the limit of {limit} is reached; delete one")))
}
