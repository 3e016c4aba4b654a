//! Keeps the marks on their tracks, and raises the alarms of the watch list.

use std::sync::Arc;

use trackmesh_types::{
    AlarmCause, Annotations, EndReason, Mark, MarkFields, Picture, Sighting, Track, TrackId,
};

use super::alarms::raise_alarm;

/// A report that is late or lost makes a track stale for up to this long, which is no alarm.
pub const MAX_TOLERATED_AGE_CYCLES: u32 = 3;

pub fn record_skipped_cycles(previous: &Picture, picture: &mut Picture) {
    let mut counts = previous.control_state.skipped_cycle_counts;
    counts.rotate_right(1);
    // Until `link_picture`, `previous_cycle` is past the cycles of a clock step, which age no track.
    let previous_cycle = picture.previous_cycle.unwrap_or(previous.cycle).max(previous.cycle);
    counts[0] = picture.cycle.cycles_since(previous_cycle + 1).try_into().unwrap_or(u32::MAX);
    picture.control_state.skipped_cycle_counts = counts;
}

pub fn detect_stale_tracks(annotations: &mut Annotations, picture: &Picture) {
    // No source could report while the root was absent. A greater age than `max_age_cycles` means that
    // the third predecessor was already stale, whatever the length of the gap before it.
    let [skipped_counts @ .., _] = picture.control_state.skipped_cycle_counts;
    let max_age_cycles =
        skipped_counts.into_iter().fold(MAX_TOLERATED_AGE_CYCLES, u32::saturating_add);
    for mark in annotations.marks.clone().iter() {
        let Some(track) = picture.find_track(mark.track) else { continue };
        let has_stale_alarm = mark.fields.watched
            && (track.age_cycles > max_age_cycles || (mark.has_stale_alarm && track.is_stale()));
        if has_stale_alarm == mark.has_stale_alarm {
            continue;
        }
        annotations.marks.insert_record(Arc::new(Mark { has_stale_alarm, ..Mark::clone(mark) }));
        if has_stale_alarm {
            let sighting = find_last_observation(picture, track);
            raise_alarm(annotations, picture, AlarmCause::Stale, track.id, sighting);
        }
    }
}

/// Moves the marks of the tracks that have merged between `previous` and `picture`, and ends those
/// of the tracks that have ended.
pub fn follow_tracks(annotations: &mut Annotations, previous: &Picture, picture: &Picture) {
    let mut departed = Vec::new();
    for mark in annotations.marks.clone().iter() {
        match mark.end {
            None if picture.find_track(mark.track).is_none() => departed.push(mark.clone()),
            Some((EndReason::Merged { into }, sighting)) if picture.find_end(into).is_some() => {
                let end = Some((EndReason::Merged { into: picture.follow_merges(into) }, sighting));
                annotations.marks.insert_record(Arc::new(Mark { end, ..Mark::clone(mark) }));
                annotations.advance_revision(picture.cycle);
            }
            _ => {}
        }
    }
    for mark in departed {
        let Some(track) = previous.find_track(mark.track) else { continue };
        let sighting = find_last_observation(previous, track);
        let last_id = picture.follow_merges(mark.track);
        annotations.advance_revision(picture.cycle);
        if picture.find_track(last_id).is_some() {
            merge_mark(annotations, &mark, last_id, sighting);
            continue;
        }
        let end = Some((picture.find_end(last_id).unwrap_or(EndReason::Lost), sighting));
        annotations.marks.insert_record(Arc::new(Mark { end, ..Mark::clone(&mark) }));
        if mark.fields.watched {
            raise_alarm(annotations, picture, AlarmCause::Ended, mark.track, sighting);
        }
    }
}

/// The mark of `into` takes each field that it lacks from `mark`, which remains if another differs.
pub fn merge_mark(annotations: &mut Annotations, mark: &Mark, into: TrackId, sighting: Sighting) {
    fn select_stated<T: Default + PartialEq + Clone>(preferred: &T, fallback: &T) -> T {
        if *preferred == T::default() { fallback } else { preferred }.clone()
    }
    let combine_fields = |preferred: &MarkFields, fallback: &MarkFields| MarkFields {
        name: select_stated(&preferred.name, &fallback.name),
        classification: select_stated(&preferred.classification, &fallback.classification),
        note: select_stated(&preferred.note, &fallback.note),
        watched: preferred.watched || fallback.watched,
    };
    let survivor = annotations.marks.find_record(into.0).map_or(mark, Arc::as_ref);
    let combined = Mark {
        track: into,
        fields: combine_fields(&survivor.fields, &mark.fields),
        edit_time: survivor.edit_time.max(mark.edit_time),
        has_stale_alarm: survivor.has_stale_alarm || mark.has_stale_alarm,
        end: None,
    };
    if combine_fields(&mark.fields, &survivor.fields) == combined.fields {
        annotations.marks.remove_record(mark.track.0);
    } else {
        let fields = MarkFields { watched: false, ..mark.fields.clone() };
        let end = Some((EndReason::Merged { into }, sighting));
        annotations.marks.insert_record(Arc::new(Mark { fields, end, ..*mark }));
    }
    annotations.marks.insert_record(Arc::new(combined));
}

/// The position of a stale track in the picture is dead reckoning, and can be miles from this.
pub fn find_last_observation(picture: &Picture, track: &Track) -> Sighting {
    let age_s = picture.find_observation_age_s(track);
    let is_known = age_s != Track::UNKNOWN_AGE_S;
    Sighting::from_track(picture, track, if is_known { age_s } else { track.age_cycles })
}
