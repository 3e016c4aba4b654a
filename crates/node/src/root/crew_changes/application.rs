//! Finds the track of a crew's change in the saved picture, and applies the change.

use trackmesh_fusion::find_synced_cycle;
use trackmesh_types::{
    CrewChange, CrewOutcome, EditError, Picture, Track, TrackId, TrackReference,
};

use crate::root::annotations::{
    apply_annotation_edit, find_survivor, list_unchanged_sources, mark_absent_track,
    move_lost_mark, record_reference, select_main_holder,
};

/// The associator separates the sources of two targets within this many cycles of a radar's return.
const SEPARATION_CYCLES: u64 = 5;

/// What the picture shows of the target of a change.
enum Target {
    Live(TrackId),
    /// The ID names a track that may be, or is, another target.
    Contradicted(TrackId),
    /// A track has its sources, but may yet lose them.
    Unconfirmed(TrackId),
    Absent,
}

/// Returns `None` while the track may yet appear, because its radar has only just rejoined.
pub fn apply_change(
    picture: &mut Picture,
    change: &CrewChange,
    is_settled: bool,
) -> Option<CrewOutcome> {
    let (saved, unmatched) =
        (CrewOutcome::Saved(picture.cycle), CrewOutcome::Unmatched(picture.cycle));
    let to_outcome = |result: Result<(), EditError>, success| {
        Some(result.map_or_else(|error| CrewOutcome::Refused(error.to_string()), |()| success))
    };
    if let Err(text) = change.to_edit(change.track).validate() {
        return to_outcome(Err(EditError::Invalid(text)), saved);
    }
    let Some(reference) = &change.reference else {
        return to_outcome(apply_annotation_edit(picture, &change.to_edit(change.track)), saved);
    };
    let survivor = find_survivor(picture, change.track);
    let marked_ids = [Some(survivor), reference.first_track].into_iter().flatten();
    let track = match find_target(picture, survivor, reference) {
        Target::Live(id) => id,
        _ if !is_settled => return None,
        Target::Unconfirmed(id) => id,
        Target::Contradicted(id) => {
            let text = format!("track {id} is no longer the target that this radar has seen");
            return to_outcome(Err(EditError::Conflict(text)), saved);
        }
        Target::Absent => {
            let has_ended_mark = |id: &TrackId| {
                picture.annotations.marks.find_record(id.0).is_some_and(|mark| mark.end.is_some())
            };
            let (id, changes) = (marked_ids.clone().find(has_ended_mark), change.changes.as_ref());
            let result = match changes.filter(|_| id.is_none()) {
                Some(changes) => {
                    mark_absent_track(picture, change.track, changes, reference.sighting)
                        .map(|()| record_reference(picture, change.track, reference))
                }
                None => apply_annotation_edit(picture, &change.to_edit(id.unwrap_or(change.track))),
            };
            return to_outcome(result, if changes.is_some() { unmatched } else { saved });
        }
    };
    // The conditions of the change refer to the mark that the target had before it expired.
    for id in marked_ids {
        move_lost_mark(&mut picture.annotations, picture.cycle, id, track);
    }
    // A removal does not follow a merge, since the survivor's mark has fields of its own.
    let track = if track == survivor { change.track } else { track };
    to_outcome(apply_annotation_edit(picture, &change.to_edit(track)), saved)
}

/// The address and `replaces` rank above the sources, and those above `id`.
fn find_target(picture: &Picture, id: TrackId, reference: &TrackReference) -> Target {
    if let Some(track) = reference.find_named_track(id, picture) {
        return Target::Live(track.id);
    }
    let sources = list_unchanged_sources(picture, &reference.sources, reference.cycle);
    let holders = picture.tracks.iter().flat_map(|track| {
        track.sources.iter().filter(|source| sources.contains(source)).map(move |_| track)
    });
    let own = picture.find_track(id);
    // Sources that have left a track whose other sources remain are the ones that were wrong.
    let has_source = |track: &&Track| track.sources.iter().any(|source| sources.contains(source));
    let holder = own.filter(has_source).or_else(|| select_main_holder(holders));
    match (holder.filter(|track| !reference.is_contradicted_by(id, track)), own) {
        (Some(track), _) if is_confirmed(picture, track, reference) => Target::Live(track.id),
        (Some(track), _) => Target::Unconfirmed(track.id),
        (None, Some(track))
            if reference.is_contradicted_by(id, track)
                || !reference.is_within_reach(picture, track) =>
        {
            Target::Contradicted(id)
        }
        (None, Some(_)) => Target::Live(id),
        (None, None) => Target::Absent,
    }
}

/// A track still lists the sources of a radar that was cut off, although they may have followed another
/// target than its other sources.
fn is_confirmed(picture: &Picture, track: &Track, reference: &TrackReference) -> bool {
    let has_just_rejoined = |radar| {
        find_synced_cycle(&picture.root_state, radar)
            .is_some_and(|cycle| picture.cycle.cycles_since(cycle) < SEPARATION_CYCLES)
    };
    let has_other_source = track.sources.iter().any(|source| !reference.sources.contains(source));
    reference.is_within_reach(picture, track)
        && !(has_other_source && reference.sources.iter().any(|s| has_just_rejoined(s.radar)))
}
