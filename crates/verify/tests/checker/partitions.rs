//! Partitions, and the loss of the root majority.

use std::sync::Arc;

use trackmesh_types::{EndReason, GeoPoint, LocalPlane, NodeId, Scope, Track, TrackId};
use trackmesh_verify::{
    ViolationKind::*,
    recording::{Entry, FaultAction},
};

use crate::{
    defects::{add_duplicate, add_end},
    ideal::*,
};

pub fn make_partitioned_run() -> Run {
    let partition = Partition { nodes: (20..30).map(NodeId).collect(), steps: 20..50 };
    Run::with_partition(BUSY_SECTOR, &partition)
}

#[test]
fn the_ideal_system_keeps_every_promise_in_a_partition() {
    let report = make_partitioned_run().verify();
    assert_violations(&report, &[]);
    assert!(report.promises.partial_label.checked > 10_000, "the partial pictures were not judged");
    let connected_counts = [19, 20, 49, 50].map(|step| report.cycles[step].connected_radars);
    assert_eq!(connected_counts, [30, 20, 20, 30]);
    let is_checked = [19, 20, 29, 30].map(|step| report.cycles[step].is_balance_checked);
    assert_eq!(is_checked, [true, false, false, true]);
}

#[test]
fn a_node_must_serve_a_partial_picture_after_three_cycles() {
    for (delay_cycles, expected) in [(3, &[][..]), (4, &[("partial_label", NoPartialPicture)])] {
        let mut run = make_partitioned_run();
        run.partial_pictures.drain(..delay_cycles);
        assert_violations(&run.verify(), expected);
    }
}

#[test]
fn a_partial_picture_is_judged_after_five_cycles() {
    for (steps, expected) in [(0..5, &[][..]), (2..6, &[("partial_label", DuplicateTrack)])] {
        let mut run = make_partitioned_run();
        let mut tracks = run.partial_pictures[0].tracks.iter();
        let id = tracks.find(|track| track.sources.len() >= 4).unwrap().id;
        add_duplicate(&mut run.partial_pictures, id, TrackId(id.0 + 100_000), steps);
        assert_violations(&run.verify(), expected);
    }
}

/// Returns the index of the first partial picture that ends a track of other radars than the
/// serving one, and the last state of that track.
fn find_ended_track(run: &Run) -> (usize, Track) {
    let pictures = &run.partial_pictures;
    let ends =
        (1..18).flat_map(|index| pictures[index].ended.iter().map(move |end| (index, end.id)));
    ends.map(|(index, id)| (index, pictures[index - 1].find_track(id).unwrap().clone()))
        .find(|(_, track)| track.sources.iter().all(|source| source.radar != NodeId(20)))
        .unwrap()
}

#[test]
fn only_another_root_merge_of_a_changed_partition_may_lack_an_earlier_end() {
    for (changes_scope, changes_partition) in [(true, true), (true, false), (false, true)] {
        let mut run = make_partitioned_run();
        let (end_index, mut track) = find_ended_track(&run);
        run.partial_pictures[end_index].ended.retain(|ended| ended.id != track.id);
        for (index, picture) in run.partial_pictures.iter_mut().enumerate().skip(end_index) {
            track.age_cycles += 1;
            track.observation_age_s += 1;
            picture.tracks.push(track.clone());
            picture.tracks.sort_by_key(|track| track.id);
            if changes_scope && index >= 18 {
                picture.scope = Scope::Partial { root: NodeId(20), since: to_cycle(38) };
            }
        }
        if changes_partition {
            let radars: Vec<_> = track.sources.iter().map(|source| source.radar).collect();
            run.add_fault(FaultAction::Partition { one_way: false }, &radars, 37..50);
        }
        let kinds = run.verify().promises.partial_label.kinds;
        let has_ghost = kinds.get(&Ghost).is_some_and(|kind| kind.by_step.contains_key(&48));
        assert_eq!(has_ghost, !(changes_scope && changes_partition));
    }
}

#[test]
fn a_second_change_of_a_partition_does_not_make_its_root_merge_owe_an_earlier_end() {
    for changes_scope in [true, false] {
        let mut run = make_partitioned_run();
        let (end_index, mut track) = find_ended_track(&run);
        run.partial_pictures[end_index].ended.retain(|ended| ended.id != track.id);
        for (index, picture) in run.partial_pictures.iter_mut().enumerate().skip(end_index) {
            track.age_cycles += 1;
            track.observation_age_s += 1;
            picture.tracks.push(track.clone());
            picture.tracks.sort_by_key(|track| track.id);
            if changes_scope && index >= 18 {
                picture.scope = Scope::Partial { root: NodeId(20), since: to_cycle(38) };
            }
        }
        let radars: Vec<_> = track.sources.iter().map(|source| source.radar).collect();
        run.add_fault(FaultAction::Partition { one_way: false }, &radars, 37..50);
        let other = (21..30).map(NodeId).find(|radar| !radars.contains(radar)).unwrap();
        run.add_fault(FaultAction::Partition { one_way: false }, &[other], 41..50);
        let kinds = run.verify().promises.partial_label.kinds;
        let has_ghost = kinds.get(&Ghost).is_some_and(|kind| kind.by_step.contains_key(&48));
        assert_eq!(has_ghost, !changes_scope);
    }
}

#[test]
fn a_meeting_of_partitions_restarts_the_five_cycles_at_the_first_usable_link_only() {
    let mut run = make_partitioned_run();
    let visitor = [NodeId(29)];
    run.add_fault(FaultAction::Partition { one_way: false }, &visitor, 20..26);
    run.add_fault(FaultAction::Jam { loss: 0.95 }, &visitor, 26..34);
    run.add_fault(FaultAction::Jam { loss: 0.95 }, &visitor, 42..44);
    run.partial_pictures.iter_mut().for_each(|picture| picture.tracks.clear());
    let kinds = run.verify().promises.partial_label.kinds;
    let judged_steps: Vec<_> = kinds[&MissingTarget].by_step.keys().copied().collect();
    assert_eq!(judged_steps, [25..26, 31..34, 39..50].into_iter().flatten().collect::<Vec<_>>());
}

#[test]
fn a_global_track_cannot_be_fresh_from_a_radar_that_is_cut_off() {
    let partition = Partition { nodes: (4..34).map(NodeId).collect(), steps: 20..50 };
    let mut run = Run::with_partition(BUSY_SECTOR, &partition);
    let id = run.pictures[19].tracks[0].id;
    run.edit_track(id, 30..31, |track| track.age_cycles = 0);
    let kinds = run.verify().promises.no_silent_drop.kinds;
    assert!(kinds[&WrongAge].by_step.contains_key(&30));
}

#[test]
fn a_stale_track_cannot_understate_its_age_while_its_radars_are_cut_off() {
    let partition = Partition { nodes: (4..34).map(NodeId).collect(), steps: 20..50 };
    let mut run = Run::with_partition(BUSY_SECTOR, &partition);
    let id = run.pictures[19].tracks[0].id;
    run.edit_track(id, 30..31, |track| track.age_cycles = 1);
    let kinds = run.verify().promises.no_silent_drop.kinds;
    assert!(kinds[&WrongAge].by_step.contains_key(&30));
}

#[test]
fn a_partial_track_can_be_fresh_from_an_outside_radar_only_if_the_partition_hears_it() {
    let [two_way, one_way] = [false, true].map(|one_way| {
        let mut run = make_partitioned_run();
        for (_, entry) in &mut run.events {
            if let Entry::FaultStarted { action, .. } = entry {
                *action = FaultAction::Partition { one_way };
            }
        }
        add_outside_track(&mut run);
        run.verify().promises.partial_label.kinds
    });
    assert!(two_way[&WrongAge].by_step.contains_key(&30));
    assert!(!one_way.contains_key(&WrongAge));
}

/// Adds a fresh track that no radar of the partition holds to the partial picture of step 30.
fn add_outside_track(run: &mut Run) {
    let mut tracks = run.pictures[30].tracks.iter().filter(|track| !track.is_stale());
    let partial = &mut run.partial_pictures[10];
    let outside = tracks.find(|track| {
        let is_near = |other: &Track| {
            let plane = LocalPlane::new(track.position.into());
            let [east_m, north_m] = plane.project(GeoPoint::from(other.position).to_ecef());
            east_m.hypot(north_m) < 500.0
        };
        !partial.tracks.iter().any(is_near)
    });
    partial.tracks.push(Track { id: TrackId(u64::MAX >> 1), ..outside.unwrap().clone() });
}

#[test]
fn an_end_at_the_moment_of_healing_does_not_excuse_a_new_id() {
    let partition = Partition { nodes: (4..34).map(NodeId).collect(), steps: 20..50 };
    let mut run = Run::with_partition(BUSY_SECTOR, &partition);
    let (id, new_id) = (run.pictures[19].tracks[0].id, TrackId(1_000_000));
    run.edit_track(id, 50..80, |track| track.id = new_id);
    add_end(&mut run.pictures[50], id, EndReason::Lost);
    assert!(run.verify().promises.stable_ids.kinds[&IdChanged].by_step.contains_key(&53));
}

#[test]
fn ends_in_a_saved_picture_that_no_client_got_are_not_demanded() {
    let run = Run::new(BUSY_SECTOR);
    let end_step = (20..).find(|&step| !run.pictures[step].ended.is_empty()).unwrap();
    let mut recording = run.deliver();
    for client in 0..2 {
        let receipt = recording.find_receipt(client, end_step);
        let scope = Scope::Partial { root: ROOTS[0], since: to_cycle(end_step) };
        Arc::make_mut(&mut receipt.picture).scope = scope;
        receipt.changes.reset = true;
        recording.find_receipt(client, end_step + 1).changes.reset = client == 0;
    }
    assert_violations(&recording.verify(), &[("no_silent_drop", MissingReset)]);
}

#[test]
fn ends_in_a_skipped_partial_picture_are_demanded_unless_the_client_changed_scope() {
    for has_changed_scope in [false, true] {
        let run = make_partitioned_run();
        let has_ends = |step: &usize| !run.partial_pictures[step - 20].ended.is_empty();
        let end_step = (30..48).find(has_ends).unwrap();
        let mut recording = run.deliver();
        if has_changed_scope {
            let receipt = recording.find_receipt(PARTITION_CLIENT, end_step);
            receipt.server = NodeId(21);
            let scope = Scope::Partial { root: receipt.server, since: to_cycle(end_step) };
            Arc::make_mut(&mut receipt.picture).scope = scope;
            receipt.changes.reset = true;
        } else {
            let skipped = (PARTITION_CLIENT, to_cycle(end_step));
            recording.receipts.retain(|r| (r.client, r.picture.cycle) != skipped);
        }
        recording.find_receipt(PARTITION_CLIENT, end_step + 1).changes.reset = true;
        let kinds = recording.verify().promises.partial_label.kinds;
        assert_eq!(kinds.contains_key(&IdLeftWithoutEnd), !has_changed_scope);
    }
}

#[test]
fn nothing_is_due_until_restarted_replicas_count_again() {
    let mut run = Run::new(BUSY_SECTOR);
    for node in [ROOTS[1], ROOTS[2]] {
        run.events.push((20.0, Entry::NodeDied { node, is_crash: false }));
        run.events.push((30.0, Entry::NodeStarted { node, boot: 2 }));
    }
    let mut recording = run.deliver();
    (0..2).for_each(|client| recording.skip_pictures(client, 20..34));
    let report = recording.verify();
    // The surviving replica is cut off, and its clients got no partial picture.
    assert_violations(&report, &[("partial_label", NoPartialPicture)]);
    let steps = report.promises.partial_label.kinds[&NoPartialPicture].by_step.keys();
    assert!(steps.copied().eq(23..30));
    let is_due = [19, 20, 35, 36].map(|step| report.cycles[step].due_targets > 0);
    assert_eq!(is_due, [true, false, false, true]);
    // The majority is back at 33 s, and the next picture arrives at 34.2 s.
    assert_eq!(report.longest_gap_ms, Some(1200.0));
}

#[test]
fn a_restarted_replica_counts_without_a_dead_one_only_after_its_exclusion() {
    for (death_s, is_excluded) in [(5.0, true), (20.0, false)] {
        let mut run = Run::new(BUSY_SECTOR);
        run.events.extend([
            (death_s, Entry::NodeDied { node: ROOTS[2], is_crash: false }),
            (44.0, Entry::NodeDied { node: ROOTS[1], is_crash: false }),
            (45.0, Entry::NodeStarted { node: ROOTS[1], boot: 2 }),
        ]);
        assert_eq!(run.verify().cycles[53].due_targets > 0, is_excluded);
    }
}

#[test]
fn a_minority_replica_does_not_deliver_the_data_of_its_partition() {
    let partition = Partition { nodes: (3..34).map(NodeId).collect(), steps: 20..50 };
    let mut run = Run::with_partition(BUSY_SECTOR, &partition);
    let id = run.pictures[19].tracks[0].id;
    run.edit_track(id, 30..31, |track| track.age_cycles = 0);
    let kinds = run.verify().promises.no_silent_drop.kinds;
    assert!(kinds[&WrongAge].by_step.contains_key(&30));
}

#[test]
fn freshness_is_tested_for_radars_that_a_partition_hears_one_way() {
    let partition = Partition { nodes: vec![NodeId(3)], steps: 20..78 };
    let mut run = Run::with_partition(BUSY_SECTOR, &partition);
    for (_, entry) in &mut run.events {
        if let Entry::FaultStarted { action, .. } = entry {
            *action = FaultAction::Partition { one_way: true };
        }
    }
    for (partial, previous) in run.partial_pictures.iter_mut().zip(&run.pictures[19..]) {
        partial.tracks = previous.tracks.clone();
        partial.tracks.iter_mut().for_each(predict_track);
    }
    let kinds = run.verify().promises.partial_label.kinds;
    assert!(kinds.contains_key(&NotFresh), "{:?}", kinds.keys());
}

#[test]
fn cycles_without_a_majority_do_not_count_toward_a_lost_track() {
    let mut run = Run::new(
        "duration_s = 40
        targets = [{ domain = 'air', count = 60, area_km = [0, 0, 8, 8], speed_mps = [0, 0] }]
        [[radars]]
        kind = 'truck'
        count = 1
        area_km = [0, 0, 1, 1]
        speed_mps = [0, 0]
        track_break_rate = 0.05
        false_track_rate = 0",
    );
    for node in ROOTS {
        run.events
            .extend([(20.0, Entry::NodePaused { node }), (25.0, Entry::NodeResumed { node })]);
    }
    let id = run.pictures[19].tracks.iter().find(|track| track.age_cycles == 1).unwrap().id;
    run.edit_track(id, 25..40, |track| track.id = TrackId(1_000_000));
    add_end(&mut run.pictures[25], id, EndReason::Lost);
    let mut recording = run.deliver();
    (0..2).for_each(|client| recording.skip_pictures(client, 20..25));
    assert_eq!(recording.verify().promises.stable_ids.violations, 1);
}

#[test]
fn in_another_partition_a_target_may_have_an_older_id_but_no_newer_one() {
    for (new_name, is_violation) in [("p21-100", false), ("p21-300", true)] {
        let mut run = make_partitioned_run();
        let mut tracks = run.partial_pictures[10].tracks.iter();
        let is_lasting = |id| {
            run.partial_pictures
                .iter()
                .all(|it| it.find_track(id).is_some_and(|track| !track.is_stale()))
        };
        let id = tracks.find(|track| track.sources.len() >= 4 && is_lasting(track.id)).unwrap().id;
        let scope = Scope::Partial { root: NodeId(20), since: run.partial_pictures[15].cycle };
        for (index, picture) in run.partial_pictures.iter_mut().enumerate() {
            let name = if index < 15 { "p20-200" } else { new_name };
            picture.tracks.iter_mut().find(|track| track.id == id).unwrap().id =
                name.parse().unwrap();
            picture.tracks.sort_by_key(|track| track.id);
            picture.scope = if index < 15 { picture.scope } else { scope };
        }
        let kinds = run.verify().promises.partial_label.kinds;
        assert_eq!(kinds.contains_key(&IdChanged), is_violation, "{new_name}");
    }
}
