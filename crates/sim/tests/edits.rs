//! Each request takes effect at most once, and its answer is true.

mod common;
#[path = "edits/fleet.rs"]
mod fleet;
#[path = "edits/track_corrections.rs"]
mod track_corrections;

use std::{cell::RefCell, collections::BTreeMap, path::Path, rc::Rc, sync::Arc};

use trackmesh_scenario::Scenario;
use trackmesh_sim::{Officer, Options, simulate_with_officer};
use trackmesh_types::*;

const SECTOR: &str = "
    clients = 1
    radars = [{ kind = 'boat', count = 3, area_km = [0, 0, 8, 4], speed_mps = [1, 2] }]
    targets = [{ domain = 'surface', count = 5, area_km = [0, 0, 8, 4], speed_mps = [1, 2] }]";

struct Request {
    /// The newest picture of the replica that took the request.
    start_cycle: Cycle,
    created_zone: Option<u64>,
    result: Option<EditResult>,
}

/// Creates zones with new IDs on every replica, and deletes each zone that it sees.
#[derive(Default)]
struct ZoneOfficer {
    root_count: u16,
    creations_per_picture: usize,
    requests: Vec<Request>,
    /// For each zone ID and revision, the first picture that holds it.
    creations: BTreeMap<u64, BTreeMap<u64, Cycle>>,
    seen_cycles: Vec<Cycle>,
}

impl ZoneOfficer {
    fn create_request(&mut self, start_cycle: Cycle, deleted_zone: Option<u64>) -> (u64, Edit) {
        let request_id = self.requests.len() as u64;
        let created_zone = deleted_zone.is_none().then_some(request_id);
        self.requests.push(Request { start_cycle, created_zone, result: None });
        let fields = created_zone.map(|_| ZoneFields {
            name: "Bay".into(),
            kind: ZoneKind::Mask,
            vertices: [(0, 0), (0, 900), (900, 0)]
                .map(|(lat_e5, lon_e5)| FixedPoint { lat_e5, lon_e5 })
                .into(),
            filter: ZoneFilter::default(),
        });
        let (id, expected_revision) = (deleted_zone.unwrap_or(request_id), created_zone.map(|_| 0));
        (request_id, Edit::Annotation(AnnotationEdit::Zone { id, fields, expected_revision }))
    }
}

impl Officer for ZoneOfficer {
    fn handle_picture(&mut self, node: NodeId, picture: &Arc<Picture>) -> Vec<(u64, Edit)> {
        if node.0 > self.root_count || picture.scope != Scope::Global {
            return Vec::new();
        }
        self.seen_cycles.push(picture.cycle);
        let mut deleted_zones = vec![None; self.creations_per_picture];
        for zone in picture.annotations.zones.iter() {
            let revisions = self.creations.entry(zone.id).or_default();
            deleted_zones.extend(revisions.is_empty().then_some(Some(zone.id)));
            revisions.entry(zone.revision).or_insert(picture.cycle);
        }
        deleted_zones.into_iter().map(|zone| self.create_request(picture.cycle, zone)).collect()
    }

    fn handle_result(&mut self, request_id: u64, result: EditResult) {
        assert_eq!(self.requests[request_id as usize].result.replace(result), None);
    }
}

fn run_officer(root_count: u16, creations_per_picture: usize, settings: &str) -> ZoneOfficer {
    run_scenario(
        root_count,
        ZoneOfficer { root_count, creations_per_picture, ..ZoneOfficer::default() },
        settings,
    )
}

fn run_scenario<T: Officer + Default + 'static>(root_count: u16, officer: T, settings: &str) -> T {
    let roots: Vec<_> = (0..root_count).map(|x| format!("{{ position_km = [{x}, 0] }}")).collect();
    let text = format!("{SECTOR}\nroots = [{}]\n{settings}", roots.join(", "));
    let scenario = Scenario::parse(&text, Path::new("test.toml")).unwrap();
    let (officer, directory) = (Rc::new(RefCell::new(officer)), tempfile::tempdir().unwrap());
    let options = Options::default();
    let outcome =
        simulate_with_officer(&scenario, options, directory.path(), Some(officer.clone()), drop);
    assert_eq!(outcome.unwrap().problems, [""; 0]);
    common::assert_within_search_budget(directory.path());
    officer.take()
}

/// The pauses sweep the part of the cycle in which the leader proposes and commits its picture.
#[test]
fn a_request_is_applied_once_although_the_leader_changes_before_its_answer() {
    let officer = run_officer(
        3,
        1,
        "duration_s = 290
        faults = [{ action = 'pause', select = 'root_leader', at_s = 8, duration_s = 3.8, repeat = 40, every_s = 7.001 }]",
    );
    for (zone, revisions) in &officer.creations {
        assert_eq!(revisions.len(), 1, "zone {zone} was created again after its deletion");
    }
    let mut confirmed_count = 0;
    for Request { created_zone, result, .. } in &officer.requests {
        let Some(zone) = created_zone else { continue };
        let first_cycle = officer.creations.get(zone).and_then(|cycles| cycles.values().next());
        match result {
            // A picture that was saved too late for any client is only in the archive.
            Some(Ok(cycle)) if officer.seen_cycles.contains(cycle) => {
                assert_eq!(Some(cycle), first_cycle, "zone {zone}");
                confirmed_count += 1;
            }
            Some(Ok(_) | Err(EditError::Unconfirmed)) | None => {}
            Some(Err(error)) => assert_eq!(first_cycle, None, "zone {zone}: {error}"),
        }
    }
    assert!(confirmed_count > 400, "{confirmed_count}");
}

#[test]
fn sixteen_requests_in_each_cycle_on_each_of_five_replicas_take_one_cycle() {
    let officer = run_officer(5, 8, "duration_s = 30");
    assert!(officer.requests.len() > 2000);
    let last_cycle = *officer.seen_cycles.last().unwrap();
    for request in officer.requests.iter().filter(|request| request.start_cycle + 2 < last_cycle) {
        assert_eq!(request.result, Some(Ok(request.start_cycle + 1)));
    }
}

/// Sends one creation of a zone to every replica in each cycle, and deletes the zone when it sees it.
#[derive(Default)]
struct HedgingOfficer {
    change_id: Option<ChangeId>,
    zones: ZoneOfficer,
}

impl Officer for HedgingOfficer {
    fn handle_picture(&mut self, node: NodeId, picture: &Arc<Picture>) -> Vec<(u64, Edit)> {
        let mut requests = self.zones.handle_picture(node, picture);
        if node.0 <= self.zones.root_count
            && self.zones.seen_cycles.len() > 9
            && picture.scope == Scope::Global
        {
            let change_id =
                *self.change_id.get_or_insert(ChangeId { saved_cycle: picture.cycle, nonce: 7 });
            let (
                request_id,
                Edit::Annotation(AnnotationEdit::Zone { fields, expected_revision, .. }),
            ) = self.zones.create_request(picture.cycle, None)
            else {
                unreachable!()
            };
            let edit = AnnotationEdit::Zone { id: 0, fields, expected_revision };
            requests.push((request_id, Edit::IdentifiedAnnotation(change_id, edit)));
        }
        requests
    }

    fn handle_result(&mut self, request_id: u64, result: EditResult) {
        self.zones.handle_result(request_id, result);
    }
}

#[test]
fn copies_of_one_change_take_effect_once_also_after_its_outcome_has_expired() {
    let mut officer = HedgingOfficer::default();
    officer.zones.root_count = 3;
    let zones = run_scenario(3, officer, "duration_s = 50").zones;
    let cycles: Vec<_> = zones.creations[&0].values().copied().collect();
    assert_eq!(cycles.len(), 1, "the zone was created again after its deletion");
    let mut results: Vec<_> =
        zones.requests.into_iter().filter_map(|r| r.created_zone.and(r.result)).collect();
    results.sort_by_key(Result::is_err);
    results.dedup();
    assert_eq!(results, [Ok(cycles[0]), Err(EditError::Unconfirmed)]);
}
