mod alerts;
mod distress;
mod drops;
mod edit_targets;
mod late_alarms;
mod merged_marks;
mod paths;
mod returns;

use std::{cell::Cell, collections::BTreeSet, sync::Arc};

use trackmesh_types::*;

use super::{
    Evaluation,
    alarms::{MAX_ACKNOWLEDGED_COUNT, MAX_OPEN_COUNT_PER_ZONE},
    apply_annotation_edit,
    edit::{MAX_MARK_COUNT, MAX_ZONE_COUNT},
    marks::MAX_TOLERATED_AGE_CYCLES,
    zones::MAX_ALARM_ZONE_COUNT,
};

const ENTRY: AlarmCause = AlarmCause::Entry { zone: 1 };

/// Returns the position that lies `east_m` and `north_m` from the antimeridian at 63° north.
fn locate_point(east_m: f64, north_m: f64) -> FixedPoint {
    let plane = LocalPlane::new(GeoPoint { lat_deg: 63.0, lon_deg: 180.0 });
    plane.unproject([east_m, north_m]).to_geo_point().into()
}

fn build_track(id: u64, east_m: f64) -> Track {
    Track {
        id: TrackId(id),
        domain: Domain::Surface,
        position: locate_point(east_m, 0.0),
        velocity_dm_s: [50, 0],
        velocity_remainder: [0; 2],
        altitude_m: None,
        accuracy_m: 10,
        age_cycles: 0,
        observation_age_s: 0,
        sources: Arc::new([]),
        origin: None,
        possibly: Box::default(),
        identity: None,
    }
}

/// Returns a square alarm zone around the origin of `locate_point`.
fn build_zone(half_side_m: f64, filter: ZoneFilter) -> ZoneFields {
    let corners = [(-1.0, -1.0), (1.0, -1.0), (1.0, 1.0), (-1.0, 1.0)];
    let vertices = corners.map(|(x, y)| locate_point(x * half_side_m, y * half_side_m)).into();
    ZoneFields { name: "Harbour".into(), kind: ZoneKind::Alarm, vertices, filter }
}

fn build_name_patch(name: &str) -> MarkPatch {
    MarkPatch { name: Some(name.into()), ..MarkPatch::default() }
}

/// A sequence of global pictures.
struct Log {
    picture: Picture,
}

impl Log {
    fn new(tracks: Vec<Track>) -> Self {
        Self { picture: Picture { tracks, ..Picture::create_empty(Cycle(1000), Scope::Global) } }
    }

    fn create_with_zone(tracks: Vec<Track>, zone: ZoneFields) -> Self {
        let mut log = Self::new(tracks);
        log.put_zone(1, Some(zone), Some(0)).unwrap();
        log
    }

    fn append_ends(&mut self, tracks: Vec<Track>, ends: &[(u64, EndReason)]) {
        let (cycle, previous_cycle) = (self.picture.cycle + 1, Some(self.picture.cycle));
        let ended =
            ends.iter().map(|&(id, reason)| EndedTrack { id: TrackId(id), reason }).collect();
        let mut picture = Picture {
            tracks,
            ended,
            previous_cycle,
            ..Picture::create_empty(cycle, Scope::Global)
        };
        Evaluation::new(self.picture.clone().into()).continue_annotations(&mut picture);
        self.picture = picture;
    }

    /// Appends two pictures, so that the last one holds the alarms of the first.
    fn append_tracks(&mut self, tracks: Vec<Track>) {
        self.append_ends(tracks.clone(), &[]);
        self.append_ends(tracks, &[]);
    }

    fn apply_edit(&mut self, edit: AnnotationEdit) -> Result<(), EditError> {
        edit.validate().unwrap();
        apply_annotation_edit(&mut self.picture, &edit)
    }

    fn put_zone(
        &mut self,
        id: u64,
        fields: Option<ZoneFields>,
        expected_revision: Option<u64>,
    ) -> Result<(), EditError> {
        self.apply_edit(AnnotationEdit::Zone { id, fields, expected_revision })
    }

    fn patch_mark(&mut self, id: u64, changes: MarkPatch) -> Result<(), EditError> {
        let expected = MarkPatch::default();
        self.apply_edit(AnnotationEdit::Mark { track: TrackId(id), changes, expected })
    }

    fn remove_mark(&mut self, id: u64, expected: MarkPatch) -> Result<(), EditError> {
        self.apply_edit(AnnotationEdit::RemoveMark { track: TrackId(id), expected })
    }

    fn watch_track(&mut self, id: u64) {
        self.patch_mark(id, MarkPatch { watched: Some(true), ..MarkPatch::default() }).unwrap();
    }

    fn find_mark(&self, id: u64) -> Option<&Mark> {
        self.picture.annotations.marks.find_record(id).map(Arc::as_ref)
    }

    fn list_open_alarms(&self) -> Vec<(AlarmCause, u64)> {
        let alarms = self.picture.annotations.alarms.iter();
        let open_alarms = alarms.filter(|alarm| alarm.acknowledgement_time.is_none());
        open_alarms.map(|alarm| (alarm.cause, alarm.track.0)).collect()
    }
}

#[test]
fn a_unit_is_no_dark_vessel_also_while_its_radar_restarts_inside_the_zone() {
    let filter = ZoneFilter { not_transmitting: true, ..ZoneFilter::default() };
    let mut log = Log::create_with_zone(Vec::new(), build_zone(1000.0, filter));
    let radars = [(17, true), (18, false)].map(|(id, has_unit_track)| RadarCoverage {
        has_unit_track,
        ..RadarCoverage::create_unheard(NodeId(id))
    });
    let build_own_track = |id, radar| Track {
        sources: [Source { radar: NodeId(radar), boot: 1, number: UNIT_TRACK_NUMBER }].into(),
        ..build_track(id, 0.0)
    };
    log.append_tracks(Vec::new());
    log.append_ends(vec![build_own_track(1, 17), build_own_track(2, 18)], &[]);
    log.picture.radars = radars.into();
    log.append_tracks(vec![build_track(1, 0.0), build_track(2, 0.0)]);
    assert_eq!(log.list_open_alarms(), [(ENTRY, 2)]);
}

#[test]
fn a_track_on_the_border_raises_one_alarm_and_another_after_it_has_left() {
    let tracks = vec![build_track(1, 0.0), build_track(2, -1200.0)];
    let mut log = Log::create_with_zone(tracks, build_zone(1000.0, ZoneFilter::default()));
    let mut move_track = |east_m| {
        log.append_tracks(vec![build_track(1, 0.0), build_track(2, east_m)]);
        log.list_open_alarms()
    };
    assert_eq!(move_track(-1010.0), []);
    for east_m in [-990.0, -1050.0, -980.0, 500.0, 1090.0, 990.0, 1120.0] {
        assert_eq!(move_track(east_m), [(ENTRY, 2)]);
    }
    assert_eq!(move_track(990.0), [(ENTRY, 2); 2]);
}

#[test]
fn a_track_that_crosses_a_zone_between_two_pictures_raises_an_alarm() {
    let build_jet = |east_m| vec![Track { velocity_dm_s: [3000, 0], ..build_track(1, east_m) }];
    let mut log = Log::create_with_zone(build_jet(-450.0), build_zone(50.0, ZoneFilter::default()));
    for east_m in [-150.0, 150.0, 450.0, 750.0] {
        log.append_ends(build_jet(east_m), &[]);
    }
    assert_eq!(log.list_open_alarms(), [(ENTRY, 1)]);
}

#[test]
fn a_track_inside_raises_an_alarm_when_it_first_matches_the_filter() {
    let filter = ZoneFilter {
        domain: Some(Domain::Surface),
        min_speed_cm_s: Some(400),
        max_speed_cm_s: Some(600),
        not_transmitting: true,
    };
    let description = Description { squawk: Some(0o7000), ..Description::default() };
    let identity = Identity { transponder: None, description };
    let plain = build_track(1, 0.0);
    let mut log = Log::create_with_zone(Vec::new(), build_zone(1000.0, filter));
    for track in [
        Track { domain: Domain::Air, ..plain.clone() },
        Track { velocity_dm_s: [39, 0], ..plain.clone() },
        Track { velocity_dm_s: [0, -61], ..plain.clone() },
        Track { identity: Some(identity.into()), ..plain.clone() },
        Track { age_cycles: 1, ..plain.clone() },
    ] {
        log.append_tracks(vec![track]);
        assert_eq!(log.list_open_alarms(), []);
    }
    let drifted = Track { age_cycles: 90, ..build_track(1, 5000.0) };
    let stopped = Track { velocity_dm_s: [0; 2], ..plain.clone() };
    for track in [plain.clone(), stopped, plain.clone(), drifted, plain] {
        log.append_tracks(vec![track]);
        assert_eq!(log.list_open_alarms(), [(ENTRY, 1)]);
    }
}

#[test]
fn marks_alarms_and_occupancy_follow_a_chain_of_merges() {
    let tracks = vec![build_track(1, -1010.0), build_track(2, -1020.0)];
    let mut log = Log::create_with_zone(tracks.clone(), build_zone(1000.0, ZoneFilter::default()));
    log.append_tracks([tracks, vec![build_track(3, -990.0)]].concat());
    log.patch_mark(3, build_name_patch("Trawler")).unwrap();
    log.watch_track(3);
    log.patch_mark(1, MarkPatch { note: Some("nets out".into()), ..Default::default() }).unwrap();
    let merges = [2, 3].map(|id| (id, EndReason::Merged { into: TrackId(id - 1) }));
    log.append_ends(vec![build_track(1, -980.0)], &merges);
    let MarkFields { name, note, watched, .. } = &log.find_mark(1).unwrap().fields;
    assert_eq!((&**name, &**note, *watched), ("Trawler", "nets out", true));
    assert_eq!(log.picture.annotations.marks.len(), 1);
    log.append_tracks(vec![build_track(1, -970.0)]);
    assert_eq!(log.list_open_alarms(), [(ENTRY, 1)]);
}

#[test]
fn a_merge_of_contradicting_marks_keeps_both() {
    let mut log = Log::new([1, 2, 3].map(|id| build_track(id, 0.0)).into());
    log.patch_mark(2, build_name_patch("Alpha")).unwrap();
    log.patch_mark(3, build_name_patch("Bravo")).unwrap();
    for id in [2, 1] {
        let tracks = (1..=id).map(|id| build_track(id, 0.0)).collect();
        let reason = EndReason::Merged { into: TrackId(id) };
        log.append_ends(tracks, &[(id + 1, reason)]);
        assert_eq!(log.find_mark(id).unwrap().fields.name, "Alpha");
        let merged = log.find_mark(3).unwrap();
        assert_eq!((&*merged.fields.name, merged.end.unwrap().0), ("Bravo", reason));
    }
    log.watch_track(3);
    for _ in 0..2 {
        log.remove_mark(3, MarkPatch::default()).unwrap();
        assert!(log.find_mark(3).is_none() && log.find_mark(1).unwrap().fields.watched);
    }
}

#[test]
fn an_edit_of_a_track_that_has_just_merged_applies_to_the_survivor() {
    let mut log = Log::new(vec![build_track(1, 0.0)]);
    log.append_ends(vec![build_track(1, 0.0)], &[(99, EndReason::Merged { into: TrackId(1) })]);
    log.patch_mark(99, build_name_patch("Alpha")).unwrap();
    assert_eq!(log.find_mark(1).unwrap().fields.name, "Alpha");
    let error = log.patch_mark(98, build_name_patch("Bravo")).unwrap_err();
    assert_eq!(error, EditError::Conflict("track 98 is not in the picture".into()));
}

#[test]
fn a_watched_track_reports_its_last_observation_when_it_goes_stale_and_when_it_ends() {
    let build_stale = |id, age_cycles| {
        let track = build_track(id, 5.0 * f64::from(age_cycles));
        Track { age_cycles, observation_age_s: age_cycles, ..track }
    };
    let build_tracks = |age_cycles| vec![build_stale(1, age_cycles), build_stale(2, age_cycles)];
    let mut log = Log::new(build_tracks(0));
    log.watch_track(1);
    log.patch_mark(2, build_name_patch("Not watched")).unwrap();
    log.append_tracks(build_tracks(MAX_TOLERATED_AGE_CYCLES));
    assert_eq!(log.list_open_alarms(), []);
    for age_cycles in [4, 5, 1, 6, 0, 600] {
        log.append_tracks(build_tracks(age_cycles));
    }
    log.append_ends(Vec::new(), &[(1, EndReason::Expired), (2, EndReason::Lost)]);
    log.append_tracks(Vec::new());
    let causes = [AlarmCause::Stale, AlarmCause::Stale, AlarmCause::Ended];
    assert_eq!(log.list_open_alarms(), causes.map(|cause| (cause, 1)));
    for alarm in log.picture.annotations.alarms.iter() {
        let [actual, expected] =
            [alarm.sighting.position, locate_point(0.0, 0.0)].map(|p| GeoPoint::from(p).to_ecef());
        assert!(actual.distance_m(expected) < 5.0, "{alarm:?}");
    }
    assert_eq!(log.find_mark(2).unwrap().end.unwrap().0, EndReason::Lost);
}

#[test]
fn concurrent_edits_of_one_field_conflict_and_those_of_two_fields_combine() {
    let mut log = Log::new(vec![build_track(1, 0.0)]);
    let mut patch_mark = |changes, expected| {
        log.apply_edit(AnnotationEdit::Mark { track: TrackId(1), changes, expected })
    };
    for _ in 0..2 {
        patch_mark(build_name_patch("Alpha"), build_name_patch("")).unwrap();
    }
    let error = patch_mark(build_name_patch("Bravo"), build_name_patch("")).unwrap_err();
    assert!(error.to_string().ends_with("another officer has changed the name of track 1"));
    let [old, new] =
        ["", "x"].map(|note| MarkPatch { note: Some(note.into()), ..Default::default() });
    patch_mark(new, old).unwrap();
    let MarkFields { name, note, .. } = &log.find_mark(1).unwrap().fields;
    assert_eq!((&**name, &**note), ("Alpha", "x"));
}

#[test]
fn an_edit_of_a_zone_needs_its_revision_and_raises_no_alarm_for_the_tracks_inside() {
    let tracks = vec![build_track(1, 1500.0)];
    let [small, large] = [1000.0, 2000.0].map(|size_m| build_zone(size_m, ZoneFilter::default()));
    let mut log = Log::create_with_zone(tracks.clone(), small.clone());
    log.append_tracks(tracks.clone());
    let revision = Some(log.picture.annotations.zones[0].revision);
    for _ in 0..2 {
        log.put_zone(1, Some(large.clone()), revision).unwrap();
    }
    for (fields, expected_revision) in [(Some(small.clone()), revision), (None, revision)] {
        assert!(matches!(log.put_zone(1, fields, expected_revision), Err(EditError::Conflict(_))));
    }
    log.append_tracks(tracks.clone());
    // An entry in the cycle of a renaming counts.
    log.append_ends([tracks.clone(), vec![build_track(2, 0.0)]].concat(), &[]);
    log.put_zone(1, Some(ZoneFields { name: "Fjord".into(), ..large }), None).unwrap();
    log.append_tracks(tracks);
    assert_eq!(log.list_open_alarms(), [(ENTRY, 2)]);
    log.put_zone(1, None, None).unwrap();
    assert_eq!(log.list_open_alarms(), []);
    assert!(log.put_zone(1, Some(small), revision).unwrap_err().to_string().contains("deleted"));
}

#[test]
fn a_flood_in_one_zone_is_counted_and_displaces_no_other_alarm() {
    let mut log =
        Log::create_with_zone(vec![build_track(1, 0.0)], build_zone(1000.0, ZoneFilter::default()));
    log.watch_track(1);
    log.append_ends(Vec::new(), &[(1, EndReason::Lost)]);
    for end_id in [152, 402] {
        log.append_tracks((2..end_id).map(|id| build_track(id, 0.0)).collect());
    }
    let alarms = log.picture.annotations.alarms.clone();
    assert_eq!((alarms.len(), alarms[0].cause), (1 + MAX_OPEN_COUNT_PER_ZONE, AlarmCause::Ended));
    assert_eq!(alarms[1..].iter().map(|alarm| 1 + alarm.overflow_count).sum::<u32>(), 400);
    let ids: Vec<u64> = alarms.iter().map(|alarm| alarm.id).collect();
    for _ in 0..2 {
        log.apply_edit(AnnotationEdit::Acknowledge { alarms: ids.clone() }).unwrap();
        log.append_tracks(Vec::new());
        assert_eq!(log.list_open_alarms(), []);
        assert_eq!(log.picture.annotations.alarms.len(), MAX_ACKNOWLEDGED_COUNT);
    }
    assert!(log.apply_edit(AnnotationEdit::Acknowledge { alarms: vec![u64::MAX] }).is_err());
}

#[test]
fn the_counts_of_marks_and_zones_are_limited() {
    let last_id = MAX_MARK_COUNT as u64;
    let tracks: Vec<_> = (0..=last_id).map(|id| build_track(id + 100, 0.0)).collect();
    let mut log = Log::new(tracks.clone());
    (100..100 + last_id).for_each(|id| log.patch_mark(id, build_name_patch("x")).unwrap());
    log.watch_track(100);
    assert!(log.patch_mark(100 + last_id, build_name_patch("x")).is_err());
    log.append_ends(tracks[2..].into(), &[(100, EndReason::Lost), (101, EndReason::Lost)]);
    let marks = log.picture.annotations.marks.clone();
    let refusal = log.patch_mark(100 + last_id, build_name_patch("x"));
    assert!(matches!(refusal, Err(EditError::Conflict(text)) if text.contains("1000 marks")));
    let (patch, sighting) = (build_name_patch("x"), Sighting::default());
    assert!(super::mark_absent_track(&mut log.picture, TrackId(7), &patch, sighting).is_err());
    assert_eq!(log.picture.annotations.marks, marks);
    log.remove_mark(101, MarkPatch::default()).unwrap();
    log.patch_mark(100 + last_id, build_name_patch("x")).unwrap();

    let alarm_zone = build_zone(1000.0, ZoneFilter::default());
    let mask_zone = ZoneFields { kind: ZoneKind::Mask, ..alarm_zone.clone() };
    for (zone, first_id, count) in [
        (alarm_zone, 0, MAX_ALARM_ZONE_COUNT),
        (mask_zone, 1000, MAX_ZONE_COUNT - MAX_ALARM_ZONE_COUNT),
    ] {
        let ids = first_id..first_id + 1000;
        assert_eq!(
            ids.filter(|&id| log.put_zone(id, Some(zone.clone()), None).is_ok()).count(),
            count
        );
    }
    log.append_tracks(vec![build_track(5000, 0.0)]);
    let alarms = log.list_open_alarms();
    assert_eq!(alarms.iter().filter(|&&(_, id)| id == 5000).count(), MAX_ALARM_ZONE_COUNT);
}

#[test]
fn a_stale_alarm_needs_four_pictures_without_data() {
    for gaps in [[20, 1, 1, 1], [4; 4]] {
        for has_returned in [false, true] {
            let mut log = Log::new(vec![build_track(1, 0.0)]);
            log.watch_track(1);
            let data_cycle = log.picture.cycle;
            for (index, gap) in gaps.into_iter().chain([1]).enumerate() {
                assert_eq!(log.list_open_alarms(), []);
                let (cycle, previous_cycle) = (log.picture.cycle + gap, Some(log.picture.cycle));
                let is_fresh = has_returned && index >= 3;
                let age_cycles = if is_fresh { 0 } else { cycle.cycles_since(data_cycle) as u32 };
                let tracks = vec![Track { age_cycles, ..build_track(1, 0.0) }];
                let mut picture = Picture {
                    tracks,
                    previous_cycle,
                    ..Picture::create_empty(cycle, Scope::Global)
                };
                Evaluation::new(log.picture.into()).continue_annotations(&mut picture);
                log.picture = picture;
            }
            let expected = (!has_returned).then_some((AlarmCause::Stale, 1));
            assert_eq!(log.list_open_alarms(), expected.as_slice());
        }
    }
}

#[test]
fn cycles_skipped_before_the_last_data_delay_no_stale_alarm() {
    let mut log = Log::new(vec![build_track(1, 0.0)]);
    log.watch_track(1);
    // The alarm appears in the picture after the fourth stale one.
    for age_cycles in [0, 0, 1, 4, 7, 10, 13] {
        assert_eq!(log.list_open_alarms(), []);
        let mut picture = Picture::create_empty(log.picture.cycle + 3, Scope::Global);
        picture.previous_cycle = Some(log.picture.cycle);
        picture.tracks = vec![Track { age_cycles, ..build_track(1, 0.0) }];
        Evaluation::new(log.picture.into()).continue_annotations(&mut picture);
        log.picture = picture;
    }
    assert_eq!(log.list_open_alarms(), [(AlarmCause::Stale, 1)], "the stale alarm is late");
}

/// The merge's `age_cycles` and `previous_cycle` omit the cycles that a forward clock step passed over.
#[test]
fn a_forward_clock_step_delays_no_stale_alarm() {
    let mut log = Log::new(vec![build_track(1, 0.0)]);
    log.watch_track(1);
    for (age_cycles, gap) in (1..).zip([1, 1, 31, 1, 1]) {
        let mut picture = Picture::create_empty(log.picture.cycle + gap, Scope::Global);
        picture.previous_cycle = Some(picture.cycle - 1);
        picture.tracks = vec![Track { age_cycles, ..build_track(1, 0.0) }];
        Evaluation::new(log.picture.into()).continue_annotations(&mut picture);
        log.picture = picture;
    }
    assert_eq!(log.list_open_alarms(), [(AlarmCause::Stale, 1)], "the stale alarm is late");
}

#[test]
fn a_partial_picture_shows_no_annotations_that_a_restore_has_abandoned() {
    let partial = Scope::Partial { root: NodeId(9), since: Cycle(300) };
    let mut keeper = super::AnnotationKeeper::default();
    // The scope, the cycle, and the cycles of the last change before and after the keeper.
    for (scope, cycle, change_cycle, expected) in [
        (Scope::Global, 150, 150, 150),
        (Scope::Global, 200, 100, 100),
        (partial, 300, 150, 100),
        (partial, 301, 250, 250),
        (Scope::Global, 200, 100, 100),
        (partial, 302, 100, 250),
    ] {
        let mut picture = Picture::create_empty(Cycle(cycle), scope);
        picture.annotations.advance_revision(Cycle(change_cycle));
        let mut picture = Arc::new(picture);
        keeper.update_picture(&mut picture);
        assert_eq!(picture.annotations.get_revision_cycle(), Cycle(expected));
    }
}

#[test]
fn a_step_that_panics_leaves_the_alarms_of_the_other_steps() {
    let mut log = Log::create_with_zone(Vec::new(), build_zone(1000.0, ZoneFilter::default()));
    log.append_tracks(vec![build_track(1, 5000.0)]);
    log.watch_track(1);
    let stale = Track { age_cycles: 9, ..build_track(1, 5000.0) };
    log.append_ends(vec![stale, build_track(2, 0.0)], &[]);
    let list_causes = |failing_index| {
        let (evaluation, index) = (Evaluation::new(log.picture.clone().into()), Cell::new(0));
        // The failed step has run, as one that panics at its end has.
        evaluation.run_guarded(&|step| {
            step();
            index.replace(index.get() + 1) != failing_index
        });
        Vec::from_iter(evaluation.run().alarms.iter().map(|alarm| alarm.cause.get_name()))
    };
    let outcomes = BTreeSet::from_iter((0..10).map(list_causes));
    assert_eq!(outcomes, [vec!["entry"], vec!["entry", "stale"], vec!["stale"]].into());
}
