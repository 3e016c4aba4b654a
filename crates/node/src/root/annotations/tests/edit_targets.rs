//! A successful edit has changed the mark that it names, under its condition.

use super::*;

/// Returns a log in which track 2 merged into track 1 `age_cycles` ago, with marks of `names`.
fn merge_marked_tracks(names: &[(u64, &str)], age_cycles: u64) -> Log {
    let mut log = Log::new(vec![build_track(1, 0.0), build_track(2, 0.0)]);
    names.iter().for_each(|&(id, name)| log.patch_mark(id, build_name_patch(name)).unwrap());
    log.append_ends(vec![build_track(1, 0.0)], &[(2, EndReason::Merged { into: TrackId(1) })]);
    (0..age_cycles).for_each(|_| log.append_ends(vec![build_track(1, 0.0)], &[]));
    log
}

#[test]
fn an_edit_follows_a_merge_for_30_cycles_and_then_changes_the_remaining_mark() {
    for (age_cycles, expected) in [(30, ["Edited", "Pilot"]), (31, ["Smuggler", "Edited"])] {
        let mut log = merge_marked_tracks(&[(1, "Smuggler"), (2, "Pilot")], age_cycles);
        log.patch_mark(2, build_name_patch("Edited")).unwrap();
        assert_eq!([1, 2].map(|id| &log.find_mark(id).unwrap().fields.name), expected);
    }
}

#[test]
fn an_edit_that_clears_every_field_follows_a_merge_or_is_refused() {
    for (age_cycles, is_followed) in [(2, true), (31, false)] {
        let mut log = merge_marked_tracks(&[(2, "Pilot")], age_cycles);
        assert_eq!(log.patch_mark(2, MarkPatch::create_removal()).is_ok(), is_followed);
        assert_eq!(log.find_mark(1).is_none(), is_followed);
    }
}

#[test]
fn the_removal_of_a_mark_that_has_moved_is_refused_and_names_the_survivor() {
    let mut log = merge_marked_tracks(&[(2, "Pilot")], 2);
    let expected = EditError::Conflict("track 2 has merged into track 1".into());
    assert_eq!(log.remove_mark(2, MarkPatch::default()), Err(expected));
    assert!(log.find_mark(1).is_some());
}

#[test]
fn a_condition_applies_to_a_removal_and_to_an_edit_without_effect() {
    let mut log = merge_marked_tracks(&[(1, "Pilot")], 0);
    let changes = MarkPatch { watched: Some(false), ..MarkPatch::default() };
    let expected = build_name_patch("Trawler");
    assert!(log.remove_mark(1, expected.clone()).is_err());
    assert!(log.apply_edit(AnnotationEdit::Mark { track: TrackId(1), changes, expected }).is_err());
    log.remove_mark(1, build_name_patch("Pilot")).unwrap();
    assert!(log.find_mark(1).is_none());
}
