//! Applies an officer's edit to a picture. An edit that is already in effect succeeds unchanged.

use std::sync::Arc;

use trackmesh_types::{
    AlarmCause, AnnotationEdit, Annotations, EditError, EndReason, Mark, MarkFields, MarkPatch,
    Picture, TrackId, Zone, ZoneFields, ZoneKind,
};

use super::{alarms::acknowledge_alarms, zones::MAX_ALARM_ZONE_COUNT};

pub const MAX_MARK_COUNT: usize = 1000;
pub const MAX_ZONE_COUNT: usize = 200;

/// `find_recent_end` tells how a track ended shortly before `picture`.
pub fn apply_annotation_edit(
    picture: &mut Picture,
    edit: &AnnotationEdit,
    find_recent_end: impl Fn(TrackId) -> Option<EndReason>,
) -> Result<(), EditError> {
    match edit {
        AnnotationEdit::Mark { track, changes, expected } => {
            // A removal is of one mark, and never of the mark of the track that it merged into.
            let is_removal = *changes == MarkPatch::create_removal();
            let track =
                if is_removal { *track } else { find_survivor(picture, *track, find_recent_end) };
            edit_mark(picture, track, changes, expected)
        }
        AnnotationEdit::Zone { id, fields, expected_revision } => {
            edit_zone(picture, *id, fields.as_ref(), *expected_revision)
        }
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
fn find_survivor(
    picture: &Picture,
    mut id: TrackId,
    find_recent_end: impl Fn(TrackId) -> Option<EndReason>,
) -> TrackId {
    let find_end = |id: TrackId| {
        let marked_end = picture.annotations.marks.find_record(id.0).and_then(|mark| mark.end);
        let end = marked_end.map(|(reason, _)| reason).or_else(|| picture.find_end(id));
        end.or_else(|| find_recent_end(id))
    };
    // An ID ends once and is never reused, so the chain ends.
    while picture.find_track(id).is_none()
        && let Some(EndReason::Merged { into }) = find_end(id)
    {
        id = into;
    }
    id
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
    if fields == old_fields {
        return Ok(());
    }
    if old.is_none() && picture.find_track(track).is_none() {
        return Err(EditError::Conflict(format!("track {track} is not in the picture")));
    }
    if let Some(field) = find_conflict(&old_fields, changes, expected) {
        let message = format!("another officer has changed the {field} of track {track}");
        return Err(EditError::Conflict(message));
    }
    let annotations = &mut picture.annotations;
    if old.is_none() && annotations.marks.len() >= MAX_MARK_COUNT {
        evict_mark(annotations)?;
    }
    annotations.advance_revision(picture.cycle);
    if fields == MarkFields::default() {
        annotations.marks.remove_record(track.0);
    } else {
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

/// Removes the unwatched mark whose track ended first. Saved pictures still hold it.
fn evict_mark(annotations: &mut Annotations) -> Result<(), EditError> {
    let unwatched = annotations.marks.iter().filter(|mark| !mark.fields.watched);
    let oldest = unwatched.filter_map(|mark| Some((mark.end?.1.time, mark.track))).min();
    let (_, track) = oldest.ok_or_else(|| {
        EditError::Conflict(format!("the limit of {MAX_MARK_COUNT} marks is reached; remove one"))
    })?;
    annotations.marks.remove_record(track.0);
    Ok(())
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
        acknowledge_alarms(picture, |alarm| alarm.cause == AlarmCause::Entry { zone: id });
        return Ok(());
    };
    check_zone_counts(annotations, id, fields.kind)?;
    let is_only_renamed =
        |old: &Arc<Zone>| ZoneFields { name: fields.name.clone(), ..old.fields.clone() } == *fields;
    let bit_index = old.filter(is_only_renamed).and_then(|old| old.bit_index);
    let revision = annotations.advance_revision(picture.cycle);
    let zone = Zone { id, revision, fields: fields.clone(), bit_index };
    annotations.zones.insert_record(Arc::new(zone));
    Ok(())
}

fn check_zone_counts(annotations: &Annotations, id: u64, kind: ZoneKind) -> Result<(), EditError> {
    let others = annotations.zones.iter().filter(|zone| zone.id != id);
    let alarm_count = others.clone().filter(|zone| zone.fields.kind == ZoneKind::Alarm).count();
    let limit = if others.count() >= MAX_ZONE_COUNT {
        format!("{MAX_ZONE_COUNT} zones")
    } else if kind == ZoneKind::Alarm && alarm_count >= MAX_ALARM_ZONE_COUNT {
        format!("{MAX_ALARM_ZONE_COUNT} alarm zones")
    } else {
        return Ok(());
    };
    Err(EditError::Conflict(format!("the limit of {limit} is reached; delete one")))
}
