use super::*;

/// Merges tracks 1 and 2 with the marks `patches` by a correction, and undoes that. The newer part
/// then has `new_id`, or no track if that is 0. Returns each mark, and whether it has ended.
/// The mark of `removed_id` is removed before the undo.
fn merge_and_undo(
    patches: [MarkPatch; 2],
    new_id: u64,
    removed_id: Option<u64>,
) -> Vec<(u64, MarkFields, bool)> {
    let mut log = Log::new(vec![build_track(1, 0.0), build_track(2, 900.0)]);
    (1..).zip(patches).for_each(|(id, patch)| log.patch_mark(id, patch).unwrap());
    let request = CorrectionRequest::Merge { track: TrackId(1), other: TrackId(2) };
    log.apply_edit(AnnotationEdit::Correct { id: 7, request }).unwrap();
    let mut merge = TrackCorrection::clone(&log.picture.annotations.corrections[0]);
    (merge.state, merge.parts[1].track) = (CorrectionState::Active, TrackId(1));
    for index in 0..3 {
        let mut picture = Picture::create_empty(log.picture.cycle + 1, Scope::Global);
        picture.tracks.push(build_track(1, 0.0));
        let reason = EndReason::Merged { into: TrackId(1) };
        picture.ended.extend((index == 0).then_some(EndedTrack { id: TrackId(2), reason }));
        if index < 2 {
            picture.annotations.corrections.insert_record(merge.clone().into());
        } else {
            log.picture.annotations.marks.retain_records(|mark| Some(mark.track.0) != removed_id);
            picture.tracks.extend((new_id > 0).then(|| build_track(new_id, 900.0)));
            let parts = [(1, [1, 1]), (2, [1, new_id as i64])].into_iter().collect();
            picture.root_state.set_table(StateTableId::SeparatedParts, parts);
        }
        Evaluation::new(log.picture.into()).continue_annotations(&mut picture);
        log.picture = picture;
    }
    let marks = log.picture.annotations.marks.iter();
    marks.map(|mark| (mark.track.0, mark.fields.clone(), mark.end.is_some())).collect()
}

#[test]
fn the_undo_of_a_merge_returns_each_mark_to_its_own_part() {
    let (classification, watched) = (Some(Classification::Hostile), Some(true));
    let ferry = build_name_patch("Ferry");
    let get_fields = |patch: &MarkPatch| patch.apply_to(&MarkFields::default());
    // The second contradicts the name of the survivor.
    for name in [None, Some("Skiff".to_owned())] {
        let skiff = MarkPatch { name, classification, watched, note: None };
        for (new_id, expected_id, has_ended) in [(3, 3, false), (0, 2, true)] {
            assert_eq!(
                merge_and_undo([ferry.clone(), skiff.clone()], new_id, None),
                [(1, get_fields(&ferry), false), (expected_id, get_fields(&skiff), has_ended)]
            );
        }
    }
}

#[test]
fn the_undo_of_a_merge_copies_no_contradicting_field_after_the_removal_of_the_remaining_mark() {
    let patches = ["Ferry", "Skiff"].map(build_name_patch);
    let expected = [(1, patches[0].apply_to(&MarkFields::default()), false)];
    assert_eq!(merge_and_undo(patches, 3, Some(2)), expected);
}

/// A partition has no root state, which tells the part of each field.
#[test]
#[should_panic(expected = "the mark has stayed with the older part")]
fn a_merge_that_lapses_in_a_partition_returns_the_mark_to_its_part() {
    let mut log = Log::new(vec![build_track(1, 0.0), build_track(2, 900.0)]);
    log.patch_mark(2, build_name_patch("Skiff")).unwrap();
    let request = CorrectionRequest::Merge { track: TrackId(1), other: TrackId(2) };
    log.apply_edit(AnnotationEdit::Correct { id: 7, request }).unwrap();
    log.append_ends(vec![build_track(1, 450.0)], &[(2, EndReason::Merged { into: TrackId(1) })]);
    let (mut keeper, since) = (super::super::AnnotationKeeper::default(), log.picture.cycle + 1);
    keeper.update_picture(&mut log.picture.into());
    let id = TrackId::first_partial(NodeId(1), since);
    let origin = Some(TrackOrigin::SplitFrom(TrackId(1)));
    let tracks = vec![build_track(1, 0.0), Track { origin, ..build_track(id.0, 1500.0) }];
    let scope = Scope::Partial { root: NodeId(1), since };
    let mut picture = Arc::new(Picture { tracks, ..Picture::create_empty(since, scope) });
    keeper.update_picture(&mut picture);
    assert_eq!(picture.annotations.marks[0].track, id, "the mark has stayed with the older part");
}
