//! Finds the track of a crew's change in the saved picture, and applies the change.

use trackmesh_fusion::find_birth_cycle;
use trackmesh_types::{
    CrewChange, CrewOutcome, EditError, Picture, Source, Track, TrackId, TrackReference,
};

use crate::root::annotations::{apply_annotation_edit, find_survivor, mark_absent_track};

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
    let survivor = find_survivor(picture, change.track);
    let is_known = picture.find_track(survivor).is_some()
        || picture.annotations.marks.find_record(survivor.0).is_some();
    let reference = change.reference.as_ref().filter(|_| !is_known);
    let successor = reference.and_then(|reference| find_successor(picture, reference));
    match (reference.filter(|_| successor.is_none()), &change.changes) {
        (Some(_), _) if !is_settled => None,
        (Some(reference), Some(changes)) => to_outcome(
            mark_absent_track(picture, change.track, changes, reference.sighting),
            unmatched,
        ),
        _ => {
            let edit = change.to_edit(successor.unwrap_or(change.track));
            to_outcome(apply_annotation_edit(picture, &edit), saved)
        }
    }
}

/// Returns the track with the most sources of `reference`, unless another has as many. A number that
/// its radar has used again since names another target.
fn find_successor(picture: &Picture, reference: &TrackReference) -> Option<TrackId> {
    let is_unchanged = |source: &&Source| {
        find_birth_cycle(&picture.root_state, **source)
            .is_some_and(|cycle| cycle <= reference.cycle)
    };
    let sources: Vec<_> = reference.sources.iter().filter(is_unchanged).collect();
    let count_sources = |track: &Track| {
        (sources.iter().filter(|source| track.sources.contains(source)).count(), track.id)
    };
    let mut counts: Vec<_> = picture.tracks.iter().map(count_sources).filter(|c| c.0 > 0).collect();
    counts.sort_unstable();
    let (count, id) = counts.pop()?;
    counts.last().is_none_or(|&(next_count, _)| next_count < count).then_some(id)
}
