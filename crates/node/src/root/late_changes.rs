//! Refuses a late change whose condition holds only because later changes have restored its value.
//!
//! `StateTableId::ReplacedValues` has a record for each value that a recent edit has overwritten or
//! confirmed. Its key is a hash of the mark or zone, the field and the value, and its field the cycle.

use std::hash::{BuildHasher, Hash};

use rustc_hash::FxBuildHasher;
use trackmesh_types::{
    AnnotationEdit, Cycle, EditError, MarkFields, MarkPatch, Picture, StateTableId, TrackId,
};

use super::annotations::{apply_annotation_edit, find_survivor};

const TABLE_ID: StateTableId = StateTableId::ReplacedValues;

/// A value that an edit is about to write over.
struct Write {
    key: u64,
    /// The edit changes the value, and states a condition on it.
    is_conditional: bool,
}

/// Gives `picture` the records of `base` for as long as a request of their time can take effect.
pub fn continue_replaced_values(picture: &mut Picture, base: &Picture) {
    let expired_cycle = picture.control_state.expired_outcome_cycle;
    let records = base.root_state.get_table(TABLE_ID).iter();
    let recent = records.filter(|record| Some(Cycle(record.get(0) as u64)) > expired_cycle);
    picture.root_state.set_table(TABLE_ID, recent.map(|it| (it.key, [it.get(0)])).collect());
}

/// Like `apply_annotation_edit`. `seen_cycle` is that of the picture on which the client has based `edit`.
pub fn apply_ordered_edit(
    picture: &mut Picture,
    seen_cycle: Option<Cycle>,
    edit: &AnnotationEdit,
) -> Result<(), EditError> {
    let (writes, table) = (list_writes(picture, edit), picture.root_state.get_table(TABLE_ID));
    let is_overtaken = |write: &Write| {
        let cycles = table.find_record(write.key).map(|it| Cycle(it.get(0) as u64)).zip(seen_cycle);
        write.is_conditional && cycles.is_some_and(|(cycle, seen_cycle)| cycle > seen_cycle)
    };
    if writes.iter().any(is_overtaken) {
        return Err(EditError::Conflict("a later change of the same value was saved first".into()));
    }
    let new_records = writes.iter().map(|write| (write.key, [picture.cycle.0 as i64]));
    let table = new_records.chain(table.iter().map(|it| (it.key, [it.get(0)]))).collect();
    apply_annotation_edit(picture, edit)?;
    picture.root_state.set_table(TABLE_ID, table);
    Ok(())
}

fn list_writes(picture: &Picture, edit: &AnnotationEdit) -> Vec<Write> {
    match edit {
        AnnotationEdit::Mark { track, changes, expected } => {
            list_mark_writes(picture, find_survivor(picture, *track), changes, expected)
        }
        AnnotationEdit::RemoveMark { track, expected } => {
            list_mark_writes(picture, *track, &MarkPatch::create_removal(), expected)
        }
        AnnotationEdit::Zone { id, fields, expected_revision } => {
            let old = picture.annotations.zones.find_record(*id);
            let key = FxBuildHasher.hash_one(("zone", id, old.map(|zone| zone.revision)));
            let is_changed = old.map(|zone| &zone.fields) != fields.as_ref();
            vec![Write { key, is_conditional: is_changed && expected_revision.is_some() }]
        }
        _ => Vec::new(),
    }
}

fn list_mark_writes(
    picture: &Picture,
    track: TrackId,
    changes: &MarkPatch,
    expected: &MarkPatch,
) -> Vec<Write> {
    fn find_write<T: Hash + PartialEq>(
        field: (TrackId, &str),
        old: T,
        [new, expected]: [&Option<T>; 2],
    ) -> Option<Write> {
        let is_conditional = *new.as_ref()? != old && expected.is_some();
        Some(Write { key: FxBuildHasher.hash_one((field, old)), is_conditional })
    }
    let mark = picture.annotations.marks.find_record(track.0);
    let MarkFields { name, classification, note, watched } =
        mark.map(|mark| mark.fields.clone()).unwrap_or_default();
    let classifications = [&changes.classification, &expected.classification];
    let writes = [
        find_write((track, "name"), name, [&changes.name, &expected.name]),
        find_write((track, "classification"), classification, classifications),
        find_write((track, "note"), note, [&changes.note, &expected.note]),
        find_write((track, "watched"), watched, [&changes.watched, &expected.watched]),
    ];
    writes.into_iter().flatten().collect()
}

#[cfg(test)]
mod tests {
    use trackmesh_types::*;

    use crate::{
        message::{EditMessage, EditRequest},
        root::edits::Edits,
    };

    /// Appends a picture with `edit`, which a client has based on `seen_cycle`. Returns its success.
    fn save_edit(base: &mut Picture, seen_cycle: u64, edit: AnnotationEdit) -> bool {
        let id = ChangeId { saved_cycle: Cycle(seen_cycle), nonce: base.cycle.0 };
        let request = EditRequest {
            request_id: base.cycle.0,
            saved_cycle: Some(base.cycle),
            author: Author::new(AuthorKind::Operator, "anna"),
            authorization: None,
            edit: Edit::IdentifiedAnnotation(id, edit),
        };
        let mut edits = Edits::default();
        edits.handle_message(Instant::default(), NodeId(2), EditMessage::Request(request));
        let mut picture =
            Picture { cycle: base.cycle + 1, root_state: RootState::default(), ..base.clone() };
        edits.apply_edits(&mut picture, Some(base));
        *base = picture;
        base.control_state.outcomes.last().unwrap().error.is_none()
    }

    fn create_picture() -> Picture {
        let mut picture = Picture::create_empty(Cycle(100), Scope::Global);
        let fields = MarkFields { note: "A".into(), ..MarkFields::default() };
        let mark =
            Mark { track: TrackId(1), fields, edit_time: 0, has_stale_alarm: false, end: None };
        picture.annotations.marks.insert_record(mark.into());
        picture
    }

    fn change_note(expected: &str, new: &str) -> AnnotationEdit {
        let [changes, expected] =
            [new, expected].map(|note| MarkPatch { note: Some(note.into()), ..Default::default() });
        AnnotationEdit::Mark { track: TrackId(1), changes, expected }
    }

    #[test]
    fn a_late_change_does_not_overwrite_a_value_that_was_restored_or_confirmed_since() {
        for later_notes in [&[("A", "C"), ("C", "A")][..], &[("A", "A")]] {
            let picture = &mut create_picture();
            // Successive changes need not wait for their pictures.
            for (expected, new) in later_notes {
                assert!(save_edit(picture, 100, change_note(expected, new)));
            }
            assert!(!save_edit(picture, 100, change_note("A", "B")));
            assert_eq!(picture.annotations.marks[0].fields.note, "A");
            assert!(save_edit(picture, 102, change_note("A", "B")));
        }
    }

    /// A new request would be the same bytes at the same time, and must succeed.
    #[test]
    #[should_panic(expected = "the late change is applied")]
    fn a_late_change_without_a_change_id() {
        let picture = &mut create_picture();
        assert!(save_edit(picture, 100, change_note("A", "A")));
        let result = super::apply_ordered_edit(picture, None, &change_note("A", "B"));
        assert!(result.is_err(), "the late change is applied");
    }

    #[test]
    fn a_late_creation_does_not_bring_back_a_deleted_zone() {
        let picture = &mut create_picture();
        let (name, kind, filter) = ("Harbour".into(), ZoneKind::Mask, ZoneFilter::default());
        let fields = Some(ZoneFields { name, kind, vertices: Vec::new(), filter });
        let creation = AnnotationEdit::Zone { id: 1, fields, expected_revision: Some(0) };
        assert!(save_edit(picture, 100, creation.clone()));
        assert!(save_edit(
            picture,
            101,
            AnnotationEdit::Zone { id: 1, fields: None, expected_revision: None }
        ));
        assert!(!save_edit(picture, 100, creation.clone()));
        assert!(save_edit(picture, 102, creation));
    }
}
