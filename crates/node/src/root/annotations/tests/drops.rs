use super::{super::AnnotationKeeper, *};

fn drop_track(log: &mut Log) {
    let request = CorrectionRequest::Drop { track: TrackId(1) };
    log.apply_edit(AnnotationEdit::Correct { id: 7, request }).unwrap();
}

/// Returns whether a node hides track 1 in each partial picture with one of `tracks`. Its partition
/// begins `delay_cycles` after its last global picture, in which that track was dropped at rest.
fn list_suppression_flags(delay_cycles: u64, tracks: &[Track]) -> Vec<bool> {
    let mut log = Log::new(vec![Track { velocity_dm_s: [0; 2], ..build_track(1, 0.0) }]);
    drop_track(&mut log);
    let (mut keeper, since) = (AnnotationKeeper::default(), log.picture.cycle + delay_cycles);
    keeper.update_picture(&mut log.picture.into());
    let is_suppressed = |(index, track): (u64, &Track)| {
        let mut picture =
            Picture::create_empty(since + index, Scope::Partial { root: NodeId(1), since });
        picture.tracks.push(track.clone());
        keeper.complete_picture(&mut picture, None);
        let mut picture = Arc::new(picture);
        keeper.update_picture(&mut picture);
        !picture.annotations.list_suppressed_ids().is_empty()
    };
    (0..).zip(tracks).map(is_suppressed).collect()
}

#[test]
fn a_drop_lapses_for_good_in_a_partition() {
    let resting = Track { velocity_dm_s: [0; 2], ..build_track(1, 0.0) };
    let description = Description { squawk: Some(0o7700), ..Description::default() };
    let identity = Some(Identity { description, transponder: None }.into());
    for changed in [build_track(1, 200.0), Track { identity, ..resting.clone() }] {
        let tracks = [resting.clone(), changed, resting.clone()];
        assert_eq!(list_suppression_flags(4, &tracks), [true, false, false]);
    }
}

#[test]
fn a_partition_applies_no_drop_whose_undo_it_can_have_missed() {
    assert_eq!(list_suppression_flags(40, &[build_track(1, 0.0)]), [false]);
}

#[test]
fn the_undo_of_a_drop_inside_a_zone_raises_no_second_entry() {
    let zone = build_zone(1000.0, ZoneFilter::default());
    let mut log = Log::create_with_zone(vec![build_track(1, -2000.0)], zone);
    log.append_tracks(vec![build_track(1, -2000.0)]);
    log.append_tracks(vec![build_track(1, 0.0)]);
    drop_track(&mut log);
    log.append_tracks(vec![build_track(1, 0.0)]);
    log.append_tracks(vec![build_track(1, 0.0)]);
    assert!(log.picture.annotations.corrections.is_empty());
    assert_eq!(log.picture.annotations.alarms.len(), 1);
}
