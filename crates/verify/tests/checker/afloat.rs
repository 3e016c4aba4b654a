//! The clients on radars: the views of an ideal system pass, and each planted error fails.

use std::sync::Arc;

use trackmesh_scenario::Network;
use trackmesh_types::{Area, BoundingBox, Changes, EndReason, NodeId, Picture, Scope};
use trackmesh_verify::{
    Report, VerifyOptions,
    ViolationKind::*,
    recording::{ClientId, Entry, PictureDigest, PictureLog, Receipt, ViewRecorder},
    verify_run,
};

use crate::ideal::*;

const CLIENT: ClientId = 100;
const RADAR: NodeId = NodeId(10);
const VIEW_DELAY_S: f64 = 0.45;
const CUT_STEPS: std::ops::Range<usize> = 30..50;

/// A recording, and the views of `CLIENT` by step.
struct Afloat {
    recording: Recording,
    area: BoundingBox,
    views: Vec<Receipt>,
}

impl Afloat {
    fn new(run: Run) -> Self {
        let toml = "radar_clients = [{ count = 1, box_km = 14 }]";
        let mut scenario = run.scenario.clone();
        scenario.radar_clients =
            Run::new(&format!("{toml}\n{}", describe_still_sector(""))).scenario.radar_clients;
        let position = Network::new(&scenario).get_position(RADAR);
        let area = scenario.list_radar_clients()[0].update_box(position).unwrap();
        let mut scope = Scope::Global;
        let to_view = |global: &Picture| {
            let partial = run.partial_pictures.iter().find(|partial| partial.cycle == global.cycle);
            let picture = partial.unwrap_or(global);
            let reset = std::mem::replace(&mut scope, picture.scope) != picture.scope;
            Receipt {
                client: CLIENT,
                time: picture.time.add_seconds(VIEW_DELAY_S),
                server: RADAR,
                changes: Changes { reset, ..Changes::from_picture(picture) },
                picture: Arc::new(picture.crop_to(&area)),
            }
        };
        let views = run.pictures.iter().map(to_view).collect();
        Self { recording: run.deliver(), area, views }
    }

    fn create_connected() -> Self {
        Self::new(Run::new(BUSY_SECTOR))
    }

    /// `RADAR` is cut off with 9 others in `CUT_STEPS`. The partition has no other client.
    fn create_partitioned() -> Self {
        let partition = Partition { nodes: (10..20).map(NodeId).collect(), steps: CUT_STEPS };
        let mut afloat = Self::new(Run::with_partition(BUSY_SECTOR, &partition));
        afloat.recording.receipts.retain(|receipt| receipt.client != PARTITION_CLIENT);
        afloat.recording.events.retain(|(_, entry)| {
            !matches!(
                entry,
                Entry::ClientStarted { client: PARTITION_CLIENT, .. }
                    | Entry::ClientStopped { client: PARTITION_CLIENT }
            )
        });
        afloat
    }

    fn edit_view(&mut self, step: usize) -> &mut Picture {
        Arc::make_mut(&mut self.views[step].picture)
    }

    fn skip_views(&mut self, steps: std::ops::Range<usize>) {
        let mut changes = Changes::default();
        self.views[steps.start..=steps.end].iter().for_each(|view| changes.append(&view.changes));
        self.views[steps.end].changes = changes;
        self.views.drain(steps);
    }

    /// Returns the first step in which a track of the previous view ends.
    fn find_end_step(&self) -> usize {
        let has_end = |&step: &usize| {
            let mut ended = self.views[step].changes.ended.iter();
            ended.any(|end| self.views[step - 1].picture.find_track(end.id).is_some())
        };
        (1..self.views.len()).find(has_end).unwrap()
    }

    fn verify(mut self) -> Report {
        let directory = tempfile::tempdir().unwrap();
        let area: Area = Some(self.area);
        let mut saved = PictureLog::create(directory.path(), "saved").unwrap();
        for Receipt { picture, .. } in self.recording.receipts.iter().filter(|r| r.client == 0) {
            saved.store(picture, PictureDigest::compute(picture)).unwrap();
        }
        let mut recorders = std::collections::BTreeMap::new();
        let first_recorder = ViewRecorder::create(directory.path()).unwrap();
        for view in &self.views {
            let recorder = recorders.entry(view.client).or_insert_with(|| first_recorder.clone());
            recorder.record_view(view, area).unwrap();
        }
        self.recording
            .events
            .push((0.0, Entry::BoxRequested { client: CLIENT, radar: RADAR, area }));
        self.recording.write(directory.path());
        verify_run(&[directory.path()], &VerifyOptions::default()).unwrap()
    }
}

#[test]
fn ideal_views_pass_and_their_age_is_reported_apart() {
    let report = Afloat::create_connected().verify();
    assert_violations(&report, &[]);
    let (afloat, ashore) =
        (report.afloat_age_ms.unwrap(), report.track_age_ms.unwrap().percentiles);
    assert_eq!((afloat.p50, afloat.p99, ashore.p99), (450, 450, 200));
    assert!(
        afloat.samples > 0 && afloat.samples < ashore.samples / 3,
        "the box limits the samples"
    );
    assert_violations(&Afloat::create_partitioned().verify(), &[]);
}

#[test]
fn a_view_that_differs_from_its_saved_cycle_fails() {
    let edits: [fn(&mut Afloat); 4] = [
        |afloat| drop(afloat.edit_view(40).tracks.pop()),
        |afloat| afloat.edit_view(40).tracks[0].accuracy_m += 1,
        |afloat| afloat.edit_view(40).radars[0].age_cycles += 1,
        // The western half is a cycle older than the label states.
        |afloat| {
            let (old, area) = (afloat.views[39].picture.clone(), afloat.area);
            let middle_lon_e5 = (0.5e5 * (area.west_deg + area.east_deg)) as i32;
            for track in &mut afloat.edit_view(40).tracks {
                let old_track = old.find_track(track.id);
                if let Some(old_track) = old_track.filter(|t| t.position.lon_e5 < middle_lon_e5) {
                    track.clone_from(old_track);
                }
            }
        },
    ];
    for edit in edits {
        let mut afloat = Afloat::create_connected();
        edit(&mut afloat);
        assert_violations(&afloat.verify(), &[("saved_cycles", ViewDiffers)]);
    }
}

#[test]
fn a_view_before_the_sync_out_of_order_or_of_an_unsaved_cycle_fails() {
    let mut afloat = Afloat::create_connected();
    afloat.views[40].time = to_time(40.0 + SYNC_DELAY_S / 2.0);
    assert_violations(&afloat.verify(), &[("saved_cycles", ServedBeforeSync)]);

    let mut afloat = Afloat::create_connected();
    let repeated = Receipt { time: to_time(40.9), ..afloat.views[40].clone() };
    afloat.views.insert(41, repeated);
    assert_violations(&afloat.verify(), &[("saved_cycles", CycleNotIncreasing)]);

    let mut afloat = Afloat::create_connected();
    afloat.edit_view(79).cycle = to_cycle(80);
    assert_violations(&afloat.verify(), &[("partial_label", FalseGlobal)]);
}

#[test]
fn the_three_seconds_apply_from_ten_cycles_after_subscribing_or_rejoining() {
    let gap = [("exactly_once", PictureGap)].as_slice();
    for (steps, expected) in [(0..12, &[][..]), (0..13, gap), (40..41, &[]), (40..43, gap)] {
        let mut afloat = Afloat::create_connected();
        afloat.skip_views(steps);
        assert_violations(&afloat.verify(), expected);
    }
    for (steps, expected) in [(50..62, &[][..]), (50..63, gap)] {
        let mut afloat = Afloat::create_partitioned();
        afloat.skip_views(steps);
        assert_violations(&afloat.verify(), expected);
    }
    let mut afloat = Afloat::create_connected();
    afloat.views.iter_mut().for_each(|view| view.time = view.picture.time.add_seconds(3.1));
    let report = afloat.verify();
    assert_violations(&report, &[("exactly_once", PictureLate)]);
    assert_eq!(report.afloat_age_ms.unwrap().p50, 3100);
}

#[test]
fn a_withheld_or_untrue_end_fails() {
    let mut afloat = Afloat::create_connected();
    let step = afloat.find_end_step();
    afloat.views[step].changes.ended.clear();
    assert_violations(&afloat.verify(), &[("no_silent_drop", EndNotDelivered)]);

    let mut afloat = Afloat::create_connected();
    afloat.views[step].changes.ended.iter_mut().for_each(|end| end.reason = EndReason::Expired);
    assert_violations(&afloat.verify(), &[("no_silent_drop", UntrueEndReason)]);
}

#[test]
fn a_partial_view_must_come_after_a_reset_and_hold_the_due_targets_of_its_box() {
    let mut afloat = Afloat::create_partitioned();
    afloat.views[CUT_STEPS.start].changes.reset = false;
    assert_violations(&afloat.verify(), &[("no_silent_drop", MissingReset)]);

    let mut afloat = Afloat::create_partitioned();
    afloat.skip_views(38..44);
    assert_violations(&afloat.verify(), &[("partial_label", NoPartialPicture)]);

    let mut afloat = Afloat::create_partitioned();
    afloat.edit_view(40).tracks.clear();
    assert_violations(&afloat.verify(), &[("partial_label", MissingTarget)]);

    let mut afloat = Afloat::create_partitioned();
    afloat.edit_view(40).tracks.iter_mut().for_each(|track| track.age_cycles = 4);
    assert_violations(&afloat.verify(), &[("partial_label", TrackTooOld)]);
}

#[test]
fn a_partial_view_must_equal_the_other_pictures_of_its_partition() {
    let mut afloat = Afloat::create_partitioned();
    let mut other = Receipt { client: CLIENT + 1, ..afloat.views[40].clone() };
    Arc::make_mut(&mut other.picture).tracks.pop();
    afloat.views.push(other);
    assert_violations(&afloat.verify(), &[("partial_label", ViewDiffers)]);

    let partition = Partition { nodes: (10..20).map(NodeId).collect(), steps: CUT_STEPS };
    let mut afloat = Afloat::new(Run::with_partition(BUSY_SECTOR, &partition));
    afloat.edit_view(40).tracks[0].accuracy_m += 1;
    assert_violations(&afloat.verify(), &[("partial_label", ViewDiffers)]);
}
