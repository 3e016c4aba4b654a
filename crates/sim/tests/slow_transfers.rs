//! A keyframe that takes longer than the sink keeps its recent pictures.

use std::{cell::RefCell, path::Path, rc::Rc, sync::Arc};

use trackmesh_scenario::Scenario;
use trackmesh_sim::{Officer, Options, simulate_with_officer};
use trackmesh_types::*;
use trackmesh_wire::compute_picture_checksum;

const RADAR: NodeId = NodeId(2);
const SCENARIO: &str = "
    duration_s = 70
    clients = 1
    radio = { rate_mbit_s = 1 }
    roots = [{ position_km = [0, 0] }]
    radars = [{ kind = 'boat', count = 1, area_km = [2, 2, 3, 3], speed_mps = [0, 0] }]
    targets = [{ domain = 'surface', count = 600, area_km = [-3, -3, 8, 8], speed_mps = [1, 2] }]
    [[faults]]
    action = 'kill'
    select = 'radar'
    count = 1
    at_s = 15
    duration_s = 1";
/// An outage of the only link during the keyframe.
const OUTAGE: &str = "
    [[faults]]
    action = 'partition'
    select = 'radar'
    count = 1
    at_s = 22
    duration_s = 2";

/// Fills the notes of all tracks, and records when the radar serves a global picture.
#[derive(Default)]
struct NoteOfficer {
    request_count: u64,
    saved_cycle: Cycle,
    served: Vec<Arc<Picture>>,
    saved: Vec<Arc<Picture>>,
}

impl Officer for NoteOfficer {
    fn handle_picture(&mut self, node: NodeId, picture: &Arc<Picture>) -> Vec<(u64, Edit)> {
        if node == RADAR {
            self.served.extend((picture.scope == Scope::Global).then(|| picture.clone()));
            return Vec::new();
        }
        self.saved_cycle = picture.cycle;
        self.saved.push(picture.clone());
        let ids = picture.tracks.iter().map(|track| track.id);
        let unmarked = ids.filter(|id| picture.annotations.marks.find_record(id.0).is_none());
        let create_request = |track| {
            self.request_count += 1;
            let changes = MarkPatch { note: Some("🚢".repeat(500)), ..MarkPatch::default() };
            let edit = AnnotationEdit::Mark { track, changes, expected: MarkPatch::default() };
            (self.request_count, Edit::Annotation(edit))
        };
        unmarked.take(100).map(create_request).collect()
    }

    fn handle_result(&mut self, _: u64, _: EditResult) {}
}

/// Returns whether the radar serves 10 successive pictures with all marks near the end of the run.
fn has_radar_recovered(mut scenario: Scenario, seed_offset: u64) -> bool {
    scenario.seed += seed_offset;
    let (officer, directory) =
        (Rc::new(RefCell::new(NoteOfficer::default())), tempfile::tempdir().unwrap());
    let options = Options { client_radar: Some(RADAR), ..Options::default() };
    simulate_with_officer(&scenario, options, directory.path(), Some(officer.clone()), drop)
        .unwrap();
    let NoteOfficer { saved_cycle, mut served, .. } = officer.take();
    served.retain(|picture| (saved_cycle - 15..saved_cycle - 5).contains(&picture.cycle));
    served.len() == 10 && served[0].annotations.marks.len() >= 600
}

#[test]
fn a_radar_serves_global_pictures_after_a_keyframe_of_over_ten_seconds() {
    let scenario = Scenario::parse(SCENARIO, Path::new("test.toml")).unwrap();
    let recovered_count =
        (0..20).filter(|&seed_offset| has_radar_recovered(scenario.clone(), seed_offset)).count();
    assert!(recovered_count >= 8, "recovered_count is {recovered_count}");
}

#[test]
fn a_slow_keyframe_arrives_on_every_seed() {
    let text = [SCENARIO, OUTAGE].concat();
    let mut scenario = Scenario::parse(&text, Path::new("test.toml")).unwrap();
    // No picture can arrive in a random outage of the only link during the judged cycles.
    scenario.radio.outage_share = 0.0;
    for seed_offset in 0..10 {
        assert!(
            has_radar_recovered(scenario.clone(), seed_offset),
            "the radar has not recovered: seed_offset={seed_offset}"
        );
    }
}

#[test]
fn known_annotations_do_not_delay_the_global_picture_after_a_partition() {
    const PARTITION_CYCLES: u64 = 12;
    let (network, _) = SCENARIO.split_once("action = 'kill'").unwrap();
    let text = format!(
        "{network}action = 'partition'\nselect = 'radar'\ncount = 1\nat_s = 45\nduration_s = {PARTITION_CYCLES}"
    );
    let mut scenario = Scenario::parse(&text, Path::new("test.toml")).unwrap();
    scenario.radio.outage_share = 0.0;
    let (officer, directory) =
        (Rc::new(RefCell::new(NoteOfficer::default())), tempfile::tempdir().unwrap());
    let options = Options { client_radar: Some(RADAR), ..Options::default() };
    simulate_with_officer(&scenario, options, directory.path(), Some(officer.clone()), drop)
        .unwrap();
    let NoteOfficer { saved_cycle, mut served, saved, .. } = officer.take();
    served.retain(|picture| picture.cycle > saved_cycle - 30);
    let cycles: Vec<Cycle> =
        served.iter().map(|picture| picture.cycle).chain([saved_cycle]).collect();
    let gap_cycles = cycles.windows(2).map(|pair| pair[1].cycles_since(pair[0])).max().unwrap();
    // One cycle for the return of the sink, and 4 until the radar is established.
    assert!(
        (PARTITION_CYCLES..=PARTITION_CYCLES + 5).contains(&gap_cycles),
        "gap_cycles is {gap_cycles}"
    );
    let saved: Vec<_> = saved.iter().map(|picture| compute_picture_checksum(picture)).collect();
    for picture in served.iter().filter(|picture| picture.cycle <= saved_cycle) {
        assert!(
            picture.annotations.marks.len() >= 600
                && saved.contains(&compute_picture_checksum(picture))
        );
    }
}
