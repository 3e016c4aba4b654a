//! Key changes, revocations and upgrades on a lossy radio of several hops.

use std::{cell::RefCell, collections::BTreeMap, path::Path, rc::Rc, sync::Arc};

use tempfile::TempDir;
use trackmesh_scenario::Scenario;
use trackmesh_sim::{Officer, Options, Outcome, simulate_with_officer};
use trackmesh_types::*;

use crate::common;

/// Nodes 1 to 3 are the roots, and radars 16 to 18 are in the area of `FAR_END`.
const SECTOR: &str = "
    clients = 1
    roots = [{ position_km = [0, 0] }, { position_km = [3, 0] }, { position_km = [6, 0] }]
    radars = [
        { kind = 'boat', count = 12, area_km = [0, 0, 45, 8], speed_mps = [1, 2] },
        { kind = 'boat', count = 3, area_km = [48, 0, 52, 8], speed_mps = [1, 2] },
    ]
    targets = [{ domain = 'surface', count = 30, area_km = [0, 0, 52, 8], speed_mps = [1, 2] }]";
const FAR_END: &str = "area_km = [47, -5, 60, 15]";
const FIRST_CYCLE: Cycle = Cycle(1_800_000_000);
const OLD_BUILD: Build = Build { version: [1, 0, 0], protocols: ProtocolRange { min: 1, max: 1 } };
const NEW_BUILD: Build = Build { version: [1, 1, 0], protocols: ProtocolRange { min: 1, max: 2 } };

/// Submits each edit at its second. Its index is its request ID.
#[derive(Default)]
struct Operator {
    edits: Vec<(u64, FleetEdit)>,
    submitted_count: usize,
    results: Vec<EditResult>,
    /// The last second in which the roots heard each radar, and in which it served a global picture.
    heard_times_s: BTreeMap<u16, u64>,
    read_times_s: BTreeMap<u16, u64>,
}

impl Officer for Operator {
    fn handle_picture(&mut self, node: NodeId, picture: &Arc<Picture>) -> Vec<(u64, Edit)> {
        if picture.scope != Scope::Global {
            return Vec::new();
        }
        let time_s = picture.cycle.cycles_since(FIRST_CYCLE);
        self.read_times_s.insert(node.0, time_s);
        let heard_radars = picture.radars.iter().filter(|radar| radar.age_cycles == 0);
        self.heard_times_s.extend(heard_radars.map(|radar| (radar.id.0, time_s)));
        let index = self.submitted_count;
        let due_edit = self.edits.get(index).filter(|(at_s, _)| *at_s <= time_s && node.0 <= 3);
        self.submitted_count += usize::from(due_edit.is_some());
        Vec::from_iter(due_edit.map(|(_, edit)| (index as u64, Edit::Fleet(edit.clone()))))
    }

    fn handle_result(&mut self, _: u64, result: EditResult) {
        self.results.push(result);
    }
}

fn run_operator(
    settings: &str,
    options: Options,
    edits: Vec<(u64, FleetEdit)>,
) -> (Operator, Outcome, TempDir) {
    let scenario =
        Scenario::parse(&format!("{SECTOR}\n{settings}"), Path::new("test.toml")).unwrap();
    let operator = Rc::new(RefCell::new(Operator { edits, ..Operator::default() }));
    let directory = tempfile::tempdir().unwrap();
    let options =
        Options { select_build: options.select_build.or(Some(|_, _| OLD_BUILD)), ..options };
    let outcome =
        simulate_with_officer(&scenario, options, directory.path(), Some(operator.clone()), drop);
    let outcome = outcome.unwrap();
    assert_eq!(outcome.problems, [""; 0]);
    (operator.take(), outcome, directory)
}

fn create_revocation(ids: &[u16]) -> FleetEdit {
    let revoked_units = ids.iter().copied().map(NodeId).collect();
    FleetEdit::ChangeKey { revoked_units, duration_s: 40, is_forced: false }
}

fn list_global_nodes(outcome: &Outcome) -> Vec<u16> {
    let statuses = outcome.statuses.iter().filter(|status| status.scope == Some(Scope::Global));
    statuses.map(|status| status.id.0).collect()
}

#[test]
fn a_revoked_radar_neither_sends_nor_reads_after_a_minute_also_in_a_part_that_was_cut_off() {
    let settings = format!(
        "duration_s = 90
        faults = [
            {{ action = 'kill', select = 'root_leader', at_s = 16.3, duration_s = 50, disk = 'empty' }},
            {{ action = 'partition', {FAR_END}, at_s = 12, duration_s = 60 }},
        ]"
    );
    let options = Options { client_radar: Some(NodeId(5)), ..Options::default() };
    let (operator, outcome, _) =
        run_operator(&settings, options, vec![(15, create_revocation(&[5, 17]))]);
    assert!((30..=56).contains(&operator.heard_times_s[&5]), "{:?}", operator.heard_times_s);
    assert!((30..=37).contains(&operator.read_times_s[&5]), "{:?}", operator.read_times_s);
    assert!(operator.heard_times_s[&17] <= 12);
    let expected = Vec::from_iter((1..=18).filter(|id| ![5, 17].contains(id)));
    assert_eq!(list_global_nodes(&outcome), expected);
    for status in outcome.statuses.iter().filter(|status| expected.contains(&status.id.0)) {
        assert!(status.neighbours.iter().all(|it| expected.contains(&it.id.0)), "{}", status.id);
    }
}

#[test]
fn the_promises_hold_through_key_changes_and_restarts() {
    let settings = "duration_s = 80
        faults = [
            { action = 'kill', select = 'radar', at_s = 18, duration_s = 3, repeat = 4, every_s = 11 },
            { action = 'kill', select = 'root_leader', at_s = 24, duration_s = 4 },
        ]";
    let edits = [12, 20].map(|time_s| (time_s, create_revocation(&[])));
    let (operator, outcome, directory) = run_operator(settings, Options::default(), edits.into());
    assert_eq!(operator.results, [13, 21].map(|time_s| Ok(FIRST_CYCLE + time_s)));
    common::assert_within_search_budget(directory.path());
    for status in &outcome.statuses {
        assert_eq!((status.key_id, status.has_secondary_key), (outcome.statuses[0].key_id, false));
        assert_eq!(status.fleet.as_ref().unwrap().state.revision, 2);
    }
}

#[test]
fn finalizing_waits_for_all_builds_and_a_radar_that_is_rolled_back_later_is_named() {
    let settings = format!(
        "duration_s = 60
        faults = [{{ action = 'kill', {FAR_END}, at_s = 12, duration_s = 2, repeat = 2, every_s = 22 }}]"
    );
    // The far end is upgraded at its first restart, but radar 18 is rolled back at its second.
    let select_build = |id: NodeId, time_s| match (id.0, time_s) {
        (16.., ..10.0) | (18, 30.0..) => OLD_BUILD,
        _ => NEW_BUILD,
    };
    let finalize = FleetEdit::Finalize { protocol: 2, is_forced: false };
    let edits = vec![(10, finalize.clone()), (28, finalize)];
    let options = Options { select_build: Some(select_build), ..Options::default() };
    let (operator, outcome, _) = run_operator(&settings, options, edits);
    let refusal = operator.results[0].as_ref().unwrap_err().to_string();
    assert!(refusal.contains("a build with protocol 2: 16, 17, 18."), "{refusal}");
    assert!(operator.results[1].is_ok());
    assert_eq!(list_global_nodes(&outcome), Vec::from_iter(1..=17));
    let fleets = || outcome.statuses.iter().map(|status| status.fleet.as_ref().unwrap());
    assert!(fleets().all(|fleet| fleet.protocol == 2));
    assert!(fleets().take(3).any(|fleet| fleet.incompatible_units == [(NodeId(18), OLD_BUILD)]));
}
