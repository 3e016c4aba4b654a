//! Marks, zones and alarms while replicas fail, lose their disks and are cut off.

mod common;

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    path::Path,
    rc::Rc,
    sync::Arc,
};

use trackmesh_node::Evaluation;
use trackmesh_scenario::Scenario;
use trackmesh_sim::{Officer, Options, simulate_with_officer};
use trackmesh_types::*;
use trackmesh_wire::compute_picture_checksum;

const RADAR: NodeId = NodeId(5);
const SCENARIO: &str = "
    duration_s = 110
    clients = 1
    roots = [{ position_km = [0, 0] }, { position_km = [10, 0] }, { position_km = [20, 0] }]
    radars = [{ kind = 'boat', count = 8, area_km = [0, 0, 20, 8], speed_mps = [5, 10] }]
    targets = [
        { domain = 'air', count = 60, area_km = [0, 0, 20, 8], speed_mps = [100, 200] },
        { domain = 'surface', count = 9, area_km = [0, 0, 20, 8], speed_mps = [1, 9], end_s = 47 },
    ]
    faults = [
        { action = 'kill', select = 'root_leader', at_s = 12, duration_s = 2, repeat = 5, every_s = 6.05 },
        { action = 'kill', select = 'root_leader', at_s = 44.03, duration_s = 3, disk = 'empty' },
        { action = 'pause', select = 'root_leader', at_s = 55.06, duration_s = 4 },
        { action = 'kill', select = 'root_leader', at_s = 65, duration_s = 2, disk = 'old' },
        { action = 'partition', area_km = [15, -1, 25, 9], at_s = 75, duration_s = 12 },
        { action = 'kill', select = 'root', count = 3, at_s = 95.1, duration_s = 3 },
    ]";

/// With each picture of a replica, it marks a new track there and acknowledges an alarm.
#[derive(Default)]
struct BusyOfficer {
    saved: BTreeMap<Cycle, Arc<Picture>>,
    partial: Vec<Arc<Picture>>,
    radar_picture_count: usize,
    edits: Vec<(AnnotationEdit, Option<EditResult>)>,
    marked_ids: BTreeSet<TrackId>,
    zone_filter: ZoneFilter,
}

impl BusyOfficer {
    fn choose_edits(&mut self, picture: &Picture) -> Vec<AnnotationEdit> {
        let mut edits = Vec::new();
        if picture.annotations.zones.is_empty() && picture.radars.len() == 8 {
            let center = GeoPoint::from(picture.radars[0].position.unwrap());
            let locate = |offset| LocalPlane::new(center).unproject(offset).to_geo_point().into();
            let vertices = [[-4e3, -3e3], [4e3, -3e3], [0.0, 4e3]].map(locate).into();
            let (kind, filter) = (ZoneKind::Alarm, self.zone_filter);
            let fields = Some(ZoneFields { name: "Bay".into(), kind, vertices, filter });
            edits.push(AnnotationEdit::Zone { id: 1, fields, expected_revision: None });
        }
        let mut tracks = picture.tracks.iter().filter(|track| !track.id.is_partial());
        let unmarked = tracks.find(|track| !self.marked_ids.contains(&track.id));
        if let Some(&Track { id: track, .. }) = unmarked {
            self.marked_ids.insert(track);
            let name = Some(format!("Contact {track}"));
            let changes = MarkPatch { name, watched: Some(true), ..MarkPatch::default() };
            edits.push(AnnotationEdit::Mark { track, changes, expected: MarkPatch::default() });
        }
        let mut alarms = picture.annotations.alarms.iter();
        let oldest = alarms.find(|alarm| alarm.acknowledgement_time.is_none());
        let alarms = oldest.into_iter().map(|alarm| alarm.id).collect();
        edits.push(AnnotationEdit::Acknowledge { alarms });
        edits
    }
}

impl Officer for BusyOfficer {
    fn handle_picture(&mut self, node: NodeId, picture: &Arc<Picture>) -> Vec<(u64, Edit)> {
        if picture.scope == Scope::Global {
            let saved = self.saved.entry(picture.cycle).or_insert(picture.clone());
            // Only the copies on the replicas have the root state, which no checksum covers.
            assert_eq!(compute_picture_checksum(saved), compute_picture_checksum(picture));
            let has_marks = !picture.annotations.marks.is_empty();
            self.radar_picture_count += usize::from(node == RADAR && has_marks);
        } else if node.0 <= 3 && !self.saved.is_empty() {
            self.partial.push(picture.clone());
        }
        if node.0 > 3 {
            return Vec::new();
        }
        let edits = self.choose_edits(picture);
        let record_edit = |edit: AnnotationEdit| {
            self.edits.push((edit.clone(), None));
            (self.edits.len() as u64 - 1, Edit::Annotation(edit))
        };
        edits.into_iter().map(record_edit).collect()
    }

    fn handle_result(&mut self, request_id: u64, result: EditResult) {
        assert_eq!(self.edits[request_id as usize].1.replace(result), None);
    }
}

/// A confirmed edit shows in the picture of its cycle and in all later ones, and a refused one in none.
fn check_edits(officer: &BusyOfficer) {
    let (mut confirmed_count, mut refused_count) = (0, 0);
    for (edit, result) in &officer.edits {
        let is_in_effect = |picture: &Arc<Picture>| {
            let Annotations { marks, zones, alarms, .. } = &picture.annotations;
            match edit {
                AnnotationEdit::Mark { changes, .. } => {
                    marks.iter().any(|mark| Some(&mark.fields.name) == changes.name.as_ref())
                }
                AnnotationEdit::Zone { id, .. } => zones.find_record(*id).is_some(),
                AnnotationEdit::RemoveMark { track, .. } => marks.find_record(track.0).is_none(),
                AnnotationEdit::Acknowledge { alarms: ids } => (ids.iter())
                    .filter_map(|&id| alarms.find_record(id))
                    .all(|alarm| alarm.acknowledgement_time.is_some()),
                AnnotationEdit::Correct { .. } | AnnotationEdit::UndoCorrection { .. } => false,
            }
        };
        match result {
            Some(Ok(cycle)) => {
                confirmed_count += 1;
                assert!(officer.saved.range(cycle..).all(|(_, p)| is_in_effect(p)), "{edit:?}");
            }
            Some(Err(EditError::Unconfirmed)) | None => {}
            Some(Err(error)) => {
                refused_count += usize::from(*error == EditError::NoMajority);
                let is_mark = matches!(edit, AnnotationEdit::Mark { .. });
                assert!(!is_mark || !officer.saved.values().any(is_in_effect), "{edit:?}");
            }
        }
    }
    assert!(confirmed_count > 200 && refused_count > 5, "{confirmed_count}, {refused_count}");
}

/// The saved alarms equal those of one replica that never fails, and which has the same edits.
fn check_alarms(officer: &BusyOfficer) {
    let collect_alarms = |annotations: &Annotations, alarms: &mut BTreeMap<u64, _>| {
        for alarm in annotations.alarms.iter() {
            alarms.entry(alarm.id).or_insert((alarm.cause, alarm.track, alarm.time));
        }
    };
    let (mut expected, mut actual) = (BTreeMap::new(), BTreeMap::new());
    let mut pair_count = 0;
    for picture in officer.saved.values() {
        // A picture that was saved too late for any client is only in the archive.
        if let Some(previous) = picture.previous_cycle.and_then(|cycle| officer.saved.get(&cycle)) {
            let mut continued = Picture::clone(picture);
            Evaluation::new(previous.clone()).continue_annotations(&mut continued);
            collect_alarms(&continued.annotations, &mut expected);
            assert_eq!(continued.annotations.occupants, picture.annotations.occupants);
            pair_count += 1;
        } else {
            collect_alarms(&picture.annotations, &mut expected);
        }
        collect_alarms(&picture.annotations, &mut actual);
    }
    assert!(pair_count + 5 > officer.saved.len());
    assert_eq!(actual, expected);
    let events: BTreeSet<_> = actual.values().map(|event| format!("{event:?}")).collect();
    assert_eq!(events.len(), actual.len(), "an alarm was repeated");
    for (cause, min_count) in [(AlarmCause::Entry { zone: 1 }, 10), (AlarmCause::Stale, 5)] {
        assert!(actual.values().filter(|event| event.0 == cause).count() >= min_count, "{cause:?}");
    }
    let marks = &officer.saved.last_key_value().unwrap().1.annotations.marks;
    let is_lost = |mark: &&Arc<Mark>| matches!(mark.end, Some((EndReason::Lost, _)));
    let lost_count = marks.iter().filter(is_lost).count();
    assert_eq!(actual.values().filter(|event| event.0 == AlarmCause::Ended).count(), lost_count);
    assert!(lost_count >= 5);
}

/// Returns how far `position` is inside the counter-clockwise triangle, or a negative number.
fn measure_depth_m(vertices: &[FixedPoint], position: FixedPoint) -> f64 {
    let plane = LocalPlane::new(position.into());
    let project = |index: usize| plane.project(GeoPoint::from(vertices[index % 3]).to_ecef());
    let measure_edge = |([x, y], [next_x, next_y]): ([f64; 2], [f64; 2])| {
        (x * next_y - y * next_x) / (next_x - x).hypot(next_y - y)
    };
    (0..3).map(|index| measure_edge((project(index), project(index + 1)))).fold(f64::MAX, f64::min)
}

/// Without the geometry of the nodes: a track that goes from well outside to well inside has
/// exactly one alarm in between.
fn check_entries(officer: &BusyOfficer) {
    let (mut outside_times, mut entry_count) = (BTreeMap::new(), 0);
    for (picture, next) in officer.saved.values().zip(officer.saved.values().skip(1)) {
        let Some(zone) = picture.annotations.zones.first() else { continue };
        for track in picture.tracks.iter().filter(|track| !track.is_stale()) {
            let depth_m = measure_depth_m(&zone.fields.vertices, track.position);
            if depth_m < -1000.0 {
                outside_times.insert(track.id, picture.time.to_seconds());
            } else if depth_m > 20.0
                && let Some(outside_time) = outside_times.remove(&track.id)
            {
                let entries = next.annotations.alarms.iter().filter(|alarm| {
                    (alarm.track, alarm.cause) == (track.id, AlarmCause::Entry { zone: 1 })
                        && alarm.time > outside_time
                });
                assert_eq!(entries.count(), 1, "track {} in cycle {}", track.id, picture.cycle);
                entry_count += 1;
            }
        }
    }
    assert!(entry_count >= 10, "{entry_count}");
}

fn run_officer(scenario: &Scenario, officer: BusyOfficer) -> BusyOfficer {
    let (officer, directory) = (Rc::new(RefCell::new(officer)), tempfile::tempdir().unwrap());
    let options = Options { client_radar: Some(RADAR), ..Options::default() };
    let outcome =
        simulate_with_officer(scenario, options, directory.path(), Some(officer.clone()), drop);
    assert_eq!(outcome.unwrap().problems, [""; 0]);
    common::assert_within_search_budget(directory.path());
    officer.take()
}

#[test]
fn no_confirmed_edit_and_no_alarm_is_lost_or_repeated() {
    for (seed, has_backbone) in [(1, true), (2, true), (3, false)] {
        let mut scenario = Scenario::parse(SCENARIO, Path::new("test.toml")).unwrap();
        (scenario.seed, scenario.backbone.enabled) = (seed, has_backbone);
        let officer = run_officer(&scenario, BusyOfficer::default());
        check_edits(&officer);
        check_alarms(&officer);
        check_entries(&officer);
        let network_ids: BTreeSet<_> = officer.saved.values().map(|p| p.network_id).collect();
        assert!(network_ids.len() == 1 && !network_ids.contains(&0), "{network_ids:?}");
        assert!(officer.radar_picture_count > 30 && officer.partial.len() > 5);
        for picture in
            officer.partial.iter().filter(|picture| picture.time.to_seconds() % 1000 > 20)
        {
            assert!(!picture.annotations.zones.is_empty(), "{} {}", picture.cycle, picture.scope);
        }
    }
}

/// A new leader has not heard any transponder yet.
#[test]
fn a_failover_does_not_make_a_transmitting_ship_raise_an_alarm() {
    let mut scenario = Scenario::parse(SCENARIO, Path::new("test.toml")).unwrap();
    scenario.targets.remove(0);
    let ships = &mut scenario.targets[0];
    (ships.count, ships.end_s, ships.transponder_share) = (Some(150), None, 1.0);
    let zone_filter = ZoneFilter { not_transmitting: true, ..ZoneFilter::default() };
    let officer = run_officer(&scenario, BusyOfficer { zone_filter, ..BusyOfficer::default() });
    let (mut transmitting_ids, mut inside_count) = (BTreeSet::new(), 0);
    for (picture, next) in officer.saved.values().zip(officer.saved.values().skip(1)) {
        let Some(zone) = picture.annotations.zones.first() else { continue };
        let is_new_entry = |alarm: &&Alarm| {
            alarm.time == picture.time.to_seconds() && alarm.cause == AlarmCause::Entry { zone: 1 }
        };
        for alarm in next.annotations.alarms.iter().filter(is_new_entry) {
            assert!(!transmitting_ids.contains(&alarm.track), "{alarm:?}");
        }
        for track in picture.tracks.iter().filter(|track| track.is_transmitting()) {
            transmitting_ids.insert(track.id);
            inside_count +=
                usize::from(measure_depth_m(&zone.fields.vertices, track.position) > 0.0);
        }
    }
    assert!(inside_count > 500, "{inside_count}");
}
