//! Returns a mark that a correction has merged to its own target, when that correction ends.
//!
//! `StateTableId::MergedMarks` has a record for each such mark, whose key is the ID of the merged track.
//! Its two fields are the results of `compute_field_mask` for that mark, without the fields that the
//! survivor's contradicts, and for the survivor's.

use std::sync::Arc;

use trackmesh_types::{
    Annotations, CorrectionState, EndReason, Mark, MarkFields, Picture, Sighting, StateTableId,
    TrackId,
};

use super::marks::merge_mark;

const FIELD_BITS: [i64; 4] = [1, 2, 4, 8];

/// Returns a bit for each field that `fields` states.
fn compute_field_mask(fields: &MarkFields) -> i64 {
    let is_stated = |bit: &i64| select_fields(fields, *bit) != MarkFields::default();
    FIELD_BITS.into_iter().filter(is_stated).sum()
}

/// Returns the fields of a record of `MergedMarks`. The merged mark has no value of `own` that
/// contradicts `survivor`.
fn compute_merge_masks(own: &MarkFields, survivor: &MarkFields) -> [i64; 2] {
    let survivor_mask = compute_field_mask(survivor);
    let differs = |bit: &i64| select_fields(own, *bit) != select_fields(survivor, *bit);
    let differing_mask: i64 = FIELD_BITS.into_iter().filter(differs).sum();
    [compute_field_mask(own) & !(survivor_mask & differing_mask), survivor_mask]
}

fn select_fields(fields: &MarkFields, mask: i64) -> MarkFields {
    let select = |bit: i64| if mask & bit == 0 { MarkFields::default() } else { fields.clone() };
    MarkFields {
        name: select(1).name,
        classification: select(2).classification,
        note: select(4).note,
        watched: select(8).watched,
    }
}

/// Notes the marks of `annotations` that the corrections of `picture` are about to merge.
pub fn record_merged_marks(annotations: &Annotations, previous: &Picture, picture: &mut Picture) {
    let saved = previous.root_state.get_table(StateTableId::MergedMarks);
    let find_fields = |id: TrackId| annotations.marks.find_record(id.0).map(|it| it.fields.clone());
    let mut records = Vec::new();
    for correction in annotations.corrections.iter() {
        let old = previous.annotations.corrections.find_record(correction.id);
        let is_new = old.is_some_and(|old| old.state == CorrectionState::Pending);
        let parts = correction.parts.iter().filter(|_| !correction.request.is_separation());
        for part in parts.filter(|part| part.first_track != part.track) {
            let fields = match saved.find_record(part.first_track.0) {
                Some(record) => Some(record.to_array()),
                None => find_fields(part.first_track)
                    .filter(|_| is_new && picture.find_end(part.first_track).is_some())
                    .map(|own| {
                        compute_merge_masks(&own, &find_fields(part.track).unwrap_or_default())
                    }),
            };
            records.extend(fields.map(|fields| (part.first_track.0, fields)));
        }
    }
    picture.root_state.set_table(StateTableId::MergedMarks, records.into_iter().collect());
}

/// Moves the fields of each merged mark whose part `picture` separates to the track of that part. Without
/// such a track, they become the mark of a lost one.
pub fn separate_marks(annotations: &mut Annotations, previous: &Picture, picture: &Picture) {
    let masks = previous.root_state.get_table(StateTableId::MergedMarks);
    for part in picture.root_state.get_table(StateTableId::SeparatedParts).iter() {
        let Some([own_mask, other_mask]) = masks.find_record(part.key).map(|it| it.to_array())
        else {
            continue;
        };
        let [holder_id, own_id] = part.to_array().map(|id| TrackId(id as u64));
        let holder = previous.find_track(holder_id);
        let Some(holder) = holder.filter(|_| own_id != picture.follow_merges(holder_id)) else {
            continue;
        };
        let Some(merged) = annotations.marks.find_record(holder_id.0).cloned() else { continue };
        // A mark that contradicted the survivor's has remained with its own values.
        let remaining = annotations.marks.find_record(part.key).map(|mark| mark.fields.clone());
        let own_fields = select_fields(&merged.fields, own_mask);
        let fields = MarkFields { watched: own_fields.watched, ..remaining.unwrap_or(own_fields) };
        let kept_fields = select_fields(&merged.fields, other_mask | !own_mask);
        annotations.advance_revision(picture.cycle);
        annotations.marks.remove_record(holder_id.0);
        annotations.marks.remove_record(part.key);
        if kept_fields != MarkFields::default() {
            let kept = Mark { fields: kept_fields, ..Mark::clone(&merged) };
            annotations.marks.insert_record(Arc::new(kept));
        }
        if fields == MarkFields::default() {
            continue;
        }
        let sighting = Sighting::from_track(previous, holder, 0);
        let (track, end) = (TrackId(part.key), Some((EndReason::Lost, sighting)));
        let mark = Mark { track, fields, edit_time: merged.edit_time, has_stale_alarm: false, end };
        match picture.find_track(own_id) {
            Some(_) => merge_mark(annotations, &mark, own_id, sighting),
            None => annotations.marks.insert_record(Arc::new(mark)),
        }
    }
}
