//! A keyframe that takes longer than the sink keeps its recent pictures.

use std::{cell::RefCell, path::Path, rc::Rc, sync::Arc};

use trackmesh_scenario::Scenario;
use trackmesh_sim::{Officer, Options, simulate_with_officer};
use trackmesh_types::*;

const RADAR: NodeId = NodeId(2);
const SCENARIO: &str = "
    duration_s = 70
    clients = 1
    radio = { rate_mbit_s = 1 }
    roots = [{ position_km = [0, 0] }]
    radars = [{ kind = 'boat', count = 1, area_km = [2, 2, 3, 3], speed_mps = [0, 0] }]
    targets = [{ domain = 'surface', count = 600, area_km = [-3, -3, 8, 8], speed_mps = [1, 2] }]
    faults = [{ action = 'kill', select = 'radar', count = 1, at_s = 15, duration_s = 1 }]";

/// Fills the notes of all tracks, and records when the radar serves a global picture.
#[derive(Default)]
struct NoteOfficer {
    request_count: u64,
    saved_cycle: Cycle,
    served: Vec<Arc<Picture>>,
}

impl Officer for NoteOfficer {
    fn handle_picture(&mut self, node: NodeId, picture: &Arc<Picture>) -> Vec<(u64, Edit)> {
        if node == RADAR {
            self.served.extend((picture.scope == Scope::Global).then(|| picture.clone()));
            return Vec::new();
        }
        self.saved_cycle = picture.cycle;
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

fn run_scenario(seed_offset: u64) -> NoteOfficer {
    let mut scenario = Scenario::parse(SCENARIO, Path::new("test.toml")).unwrap();
    scenario.seed += seed_offset;
    let (officer, directory) =
        (Rc::new(RefCell::new(NoteOfficer::default())), tempfile::tempdir().unwrap());
    let options = Options { client_radar: Some(RADAR), ..Options::default() };
    simulate_with_officer(&scenario, options, directory.path(), Some(officer.clone()), drop)
        .unwrap();
    officer.take()
}

/// Returns whether the radar serves 10 successive pictures with all marks near the end of the run.
fn has_radar_recovered(seed_offset: u64) -> bool {
    let NoteOfficer { saved_cycle, mut served, .. } = run_scenario(seed_offset);
    served.retain(|picture| (saved_cycle - 15..saved_cycle - 5).contains(&picture.cycle));
    served.len() == 10 && served[0].annotations.marks.len() >= 600
}

#[test]
fn a_radar_serves_global_pictures_after_a_keyframe_of_over_ten_seconds() {
    let recovered_count = (0..20).filter(|&seed_offset| has_radar_recovered(seed_offset)).count();
    assert!(recovered_count >= 8, "recovered_count is {recovered_count}");
}

/// An outage of the only link skips two or three pictures. A second keyframe would skip over ten.
#[test]
fn a_slow_keyframe_arrives_on_every_seed() {
    for seed_offset in 0..10 {
        let NoteOfficer { saved_cycle, served, .. } = run_scenario(seed_offset);
        let complete = served.iter().filter(|picture| picture.annotations.marks.len() >= 600);
        let mut cycles = Vec::from_iter(complete.map(|picture| picture.cycle));
        cycles.retain(|&cycle| cycle >= saved_cycle - 22);
        assert!(
            cycles.first().is_some_and(|&first| first <= saved_cycle - 15)
                && cycles.last().is_some_and(|&last| last >= saved_cycle - 6)
                && cycles.windows(2).all(|pair| pair[1] <= pair[0] + 6),
            "the radar has not recovered: seed_offset={seed_offset}, cycles={cycles:?}"
        );
    }
}
