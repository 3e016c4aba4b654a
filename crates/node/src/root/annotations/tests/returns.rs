use super::*;

fn build_vessel(id: u64, mmsi: u32, status: TransponderStatus, is_duplicate: bool) -> Track {
    let transponder =
        Some(Transponder { is_duplicate, ..Transponder::new(TransponderId::Mmsi(mmsi), status) });
    let identity = Some(Identity { transponder, ..Default::default() }.into());
    Track { identity, ..build_track(id, 0.0) }
}

/// Returns a log in which the marked track 1 was lost, with `status`.
fn lose_marked_vessel(status: TransponderStatus) -> Log {
    let mut log = Log::new(vec![build_vessel(1, 257_000_001, status, false)]);
    log.patch_mark(1, MarkPatch { watched: Some(true), ..build_name_patch("Nord") }).unwrap();
    log.append_ends(Vec::new(), &[(1, EndReason::Lost)]);
    log.append_tracks(Vec::new());
    log
}

fn list_marks(log: &Log) -> Vec<(u64, &str, bool)> {
    let marks = log.picture.annotations.marks.iter();
    marks.map(|mark| (mark.track.0, mark.fields.name.as_str(), mark.end.is_some())).collect()
}

#[test]
fn a_mark_follows_its_mmsi_to_a_new_track_once_that_is_certain() {
    use TransponderStatus::{Confirmed, Probable, Silent};
    let mut log = lose_marked_vessel(Silent);
    for doubtful in [
        build_vessel(2, 257_000_002, Confirmed, false),
        build_vessel(2, 257_000_001, Probable, false),
        build_vessel(2, 257_000_001, Confirmed, true),
    ] {
        log.append_tracks(vec![doubtful]);
        assert_eq!(list_marks(&log), [(1, "Nord", true)]);
    }
    log.append_tracks(vec![build_vessel(2, 257_000_001, Confirmed, false)]);
    assert_eq!(list_marks(&log), [(2, "Nord", false)]);
    assert!(log.picture.annotations.marks[0].fields.watched);
    assert!(log.picture.root_state.is_empty());
}

#[test]
fn a_mark_follows_no_mmsi_that_was_only_probable() {
    let mut log = lose_marked_vessel(TransponderStatus::Probable);
    log.append_tracks(vec![build_vessel(2, 257_000_001, TransponderStatus::Confirmed, false)]);
    assert_eq!(list_marks(&log), [(1, "Nord", true)]);
}

#[test]
fn a_mark_follows_the_source_of_its_expired_track_unless_that_names_another_target() {
    let source = Source { radar: NodeId(17), boot: 3, number: 40 };
    let build_held_track = |id| Track { sources: Arc::new([source]), ..build_track(id, 0.0) };
    for (birth, domain, expected) in [
        (900, Domain::Surface, (2, "Nord", false)),
        (1001, Domain::Surface, (1, "Nord", true)),
        (900, Domain::Air, (1, "Nord", true)),
    ] {
        let mut log = Log::new(vec![build_held_track(1)]);
        log.patch_mark(1, build_name_patch("Nord")).unwrap();
        log.append_ends(Vec::new(), &[(1, EndReason::Expired)]);
        let tracks = vec![Track { domain, ..build_held_track(2) }];
        log.append_tracks(tracks.clone());
        let state = &mut log.picture.root_state;
        let live = LiveSource { number: source.number, birth, state: SourceState::Current };
        state.live_sources.insert(source.radar, Arc::new([live]));
        state.set_table(StateTableId::Radars, [(17, [3, 0, 0])].into_iter().collect());
        log.append_tracks(tracks);
        assert_eq!(list_marks(&log), [expected]);
    }
}
