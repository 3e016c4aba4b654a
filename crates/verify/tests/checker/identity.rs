//! Settled pairs, moved IDs, ended sources and unrecognizable targets.

use std::ops::Range;

use trackmesh_types::{EndReason, EndedTrack, NodeId, Picture, Source, Track, TrackId};
use trackmesh_verify::{
    ViolationKind::*,
    recording::{Entry, FaultAction},
};

use crate::{
    defects::{END_STEP, UNUSED_ID, add_end},
    ideal::*,
};

/// Returns two ships at one position, whose tracks exchange their first `swapped_count` sources
/// in `steps`.
fn mix_sources(steps: Range<usize>, swapped_count: usize) -> Run {
    let mut run = Run::new(&describe_still_sector(
        "{ domain = 'surface', count = 2, area_km = [2, 2, 2.01, 2.01], speed_mps = [0, 0] }",
    ));
    for Picture { tracks, .. } in &mut run.pictures[steps] {
        let [mut first, mut second] = [0, 1].map(|index| tracks[index].sources.to_vec());
        first[..swapped_count].swap_with_slice(&mut second[..swapped_count]);
        (tracks[0].sources, tracks[1].sources) = (first.into(), second.into());
    }
    run
}

#[test]
fn mixed_tracks_may_be_unmixed_until_their_pairs_are_settled() {
    // Each track starts with 3 of 5 sources of the other ship, and later has only its own.
    for (mixed_count, expected_count) in [(3, 0), (4, 4)] {
        let mut run = mix_sources(0..4 + mixed_count, 3);
        run.scenario.warmup_s = 0;
        run.pictures.drain(..4);
        let tally = run.verify().promises.stable_ids;
        assert_eq!(tally.violations + tally.ambiguous, expected_count, "{:?}", tally.kinds);
    }
}

#[test]
fn a_settled_pair_is_kept_against_a_majority_of_sources() {
    let tally = mix_sources(12..18, 4).verify().promises.stable_ids;
    assert_eq!((tally.violations, tally.ambiguous), (0, 0));
}

#[test]
fn a_settled_pair_is_broken_to_match_more_targets() {
    let mut run = mix_sources(0..0, 0);
    let [first, second] = [0, 1].map(|index| run.pictures[0].tracks[index].sources.clone());
    run.edit_track(TrackId(1), 15..16, |track| {
        track.sources = [&first[..1], &second[1..]].concat().into()
    });
    run.edit_track(TrackId(2), 15..16, |track| track.sources = first[1..].into());
    assert_eq!(run.verify().promises.exactly_once.kinds.len(), 0);
}

#[test]
fn a_renewed_id_is_a_change() {
    let mut run = Run::new(BUSY_SECTOR);
    let id = run.find_steady_id(0);
    run.edit_track(id, 30..END_STEP, |track| track.id = UNUSED_ID);
    add_end(&mut run.pictures[30], id, EndReason::Lost);
    assert_violations(
        &run.verify(),
        &[("stable_ids", IdChanged), ("no_silent_drop", UntrueEndReason)],
    );
}

/// Radar 4 is cut off in `steps`, and is the only one until radar 5 starts at `second_start_s`.
pub fn make_two_radar_run(targets: &str, second_start_s: u32, steps: Range<usize>) -> Run {
    let radar = "kind = 'truck', count = 1, area_km = [0, 0, 1, 1], speed_mps = [0, 0], \
        sensor_range_km = 40, track_break_rate = 0, false_track_rate = 0";
    let scenario = format!(
        "duration_s = 80
        targets = [{targets}]
        radars = [{{ {radar} }}, {{ {radar}, start_s = {second_start_s} }}]"
    );
    Run::with_partition(&scenario, &Partition { nodes: vec![NodeId(4)], steps })
}

#[test]
fn a_stale_track_may_not_take_another_target_while_its_source_lasts() {
    let ship = "domain = 'surface', count = 1, speed_mps = [0, 0]";
    let (first, second) = ("area_km = [2, 2, 3, 3]", "area_km = [8, 8, 9, 9], start_s = 50");
    let mut run =
        make_two_radar_run(&format!("{{ {ship}, {first} }}, {{ {ship}, {second} }}"), 50, 20..80);
    // The stale track of the first ship, which radar 4 still holds, resumes on the second.
    for picture in &mut run.pictures[50..] {
        let [first, second] = [0, 1].map(|index| picture.tracks[index].clone());
        picture.tracks = vec![Track { id: first.id, ..second }, Track { id: second.id, ..first }];
    }
    assert!(run.verify().promises.stable_ids.kinds[&IdMoved].by_step.keys().eq(&[50]));
}

/// Radar 5 finds the target in step 50, and gets a new track for it beside the stale one of radar 4.
/// They are merged in `merge_step`, and radar 4 is established from step 63.
fn add_track_beside_stale_one(turn_rate_deg_s: f64, merge_step: usize) -> Run {
    let aircraft = format!(
        "{{ domain = 'air', count = 1, area_km = [2, 2, 4, 4], speed_mps = [100, 100], turn_rate_deg_s = {turn_rate_deg_s} }}"
    );
    let mut run = make_two_radar_run(&aircraft, 50, 20..60);
    let mut stale = run.pictures[49].tracks[0].clone();
    for picture in &mut run.pictures[50..merge_step] {
        let track = picture.tracks[0].clone();
        let (old_sources, new_sources): (Vec<Source>, _) =
            track.sources.iter().partition(|source| source.radar == NodeId(4));
        (stale.age_cycles, stale.observation_age_s) = (stale.age_cycles + 1, stale.age_cycles + 1);
        predict_track(&mut stale);
        if !old_sources.is_empty() {
            stale = Track { sources: old_sources.into(), ..track.clone() };
        }
        picture.tracks =
            vec![stale.clone(), Track { id: UNUSED_ID, sources: new_sources.into(), ..track }];
    }
    add_end(&mut run.pictures[merge_step], UNUSED_ID, EndReason::Merged { into: TrackId(1) });
    run
}

#[test]
fn a_target_that_manoeuvred_unseen_has_two_tracks_until_its_old_radar_is_back() {
    let tally = add_track_beside_stale_one(6.0, 66).verify().promises.exactly_once;
    assert_eq!((tally.violations, tally.unrecognized), (0, 13), "{:?}", tally.kinds);
    let tally = add_track_beside_stale_one(6.0, 67).verify().promises.exactly_once;
    assert!(tally.kinds[&DuplicateTrack].by_step.keys().eq(&[66]));
}

#[test]
fn a_target_that_kept_its_course_is_recognizable() {
    let tally = add_track_beside_stale_one(0.001, 66).verify().promises.exactly_once;
    assert_eq!(tally.unrecognized, 0);
    assert!(tally.kinds[&DuplicateTrack].by_step.keys().copied().eq(53..66));
    assert!(tally.kinds[&TrackTooOld].by_step.keys().copied().eq(53..60));
}

#[test]
fn an_unrecognizable_target_ends_up_under_its_older_id() {
    let mut run = add_track_beside_stale_one(6.0, 66);
    run.edit_track(TrackId(1), 66..80, |track| track.id = UNUSED_ID);
    run.pictures[66].ended.clear();
    add_end(&mut run.pictures[66], TrackId(1), EndReason::Merged { into: UNUSED_ID });
    assert!(run.verify().promises.stable_ids.kinds[&IdChanged].by_step.keys().eq(&[66]));
}

/// The only ship vanishes in step 20, but its track stands. All radars are cut off from `cut_step`,
/// and the pictures hold their data until `last_data_step`.
fn count_ghosts(cut_step: usize, last_data_step: usize) -> usize {
    count_ghosts_after(last_data_step, |run, radars| {
        run.add_fault(FaultAction::Partition { one_way: false }, radars, cut_step..30)
    })
}

/// Like `count_ghosts`, with the fault that `add_fault` adds to the run, given its radars.
fn count_ghosts_after(last_data_step: usize, add_fault: impl Fn(&mut Run, &[NodeId])) -> usize {
    let ship =
        "{ domain = 'surface', count = 1, area_km = [2, 2, 3, 3], speed_mps = [0, 0], end_s = 20 }";
    let mut run =
        Run::new(&describe_still_sector(ship).replace("duration_s = 20", "duration_s = 30"));
    let track = run.pictures[19].tracks[0].clone();
    for (step, picture) in run.pictures.iter_mut().enumerate().skip(20) {
        let age_cycles = step as u32 - 19;
        picture.tracks = vec![Track { age_cycles, observation_age_s: age_cycles, ..track.clone() }];
        picture.ended.clear();
        let radar_age = step.saturating_sub(last_data_step) as u32;
        picture.radars.iter_mut().for_each(|radar| radar.age_cycles = radar_age);
    }
    add_fault(&mut run, &[4, 5, 6, 7, 8].map(NodeId));
    run.verify().promises.exactly_once.kinds.get(&Ghost).map_or(0, |kind| kind.by_step.len())
}

#[test]
fn a_missing_picture_or_a_short_reboot_excuses_no_ghost() {
    for (step, expected_count) in [(21, 2), (24, 2), (25, 2)] {
        assert_eq!(count_ghosts_after(30, |run, _| _ = run.pictures.remove(step)), expected_count);
        let reboot_radars = |run: &mut Run, radars: &[NodeId]| {
            for &node in radars {
                run.events.push((step as f64 + 0.2, Entry::NodeDied { node, is_crash: false }));
                run.events.push((step as f64 + 0.6, Entry::NodeStarted { node, boot: 2 }));
            }
        };
        assert_eq!(count_ghosts_after(30, reboot_radars), expected_count, "reboot in step {step}");
    }
}

#[test]
fn a_cut_excuses_a_ghost_only_within_four_cycles_of_the_end() {
    assert_eq!(count_ghosts(21, 20), 0);
    assert_eq!(count_ghosts(23, 22), 0);
    assert_eq!(count_ghosts(24, 23), 0);
    assert_eq!(count_ghosts(25, 19), 2);
}

#[test]
fn a_track_may_not_be_lost_while_its_radar_cannot_report_a_restart() {
    let text = "duration_s = 50
        targets = [{ domain = 'air', count = 60, area_km = [0, 0, 8, 8], speed_mps = [0, 0] }]
        [[radars]]
        kind = 'truck'
        count = 1
        area_km = [0, 0, 1, 1]
        speed_mps = [0, 0]
        track_break_rate = 0.05
        false_track_rate = 0";
    // A local track breaks in step 19, and restarts while its radar is cut off.
    let mut run = Run::with_partition(text, &Partition { nodes: vec![NodeId(4)], steps: 20..35 });
    let id = run.pictures[19].tracks.iter().find(|track| track.age_cycles == 1).unwrap().id;
    let stale = run.pictures[19].find_track(id).unwrap().clone();
    for picture in &mut run.pictures[20..] {
        picture.ended.retain(|ended| ended.id != id);
        picture.tracks.retain(|track| track.id != id || !track.is_stale());
    }
    for (picture, age_cycles) in run.pictures[20..26].iter_mut().zip(2..) {
        picture.tracks.push(Track { age_cycles, observation_age_s: age_cycles, ..stale.clone() });
    }
    run.edit_track(id, 26..50, |track| track.id = UNUSED_ID);
    run.edit_track(id, 20..26, |_| {});
    add_end(&mut run.pictures[26], id, EndReason::Lost);
    let tally = run.verify().promises.stable_ids;
    let message = format!("but had {id} when");
    assert!(tally.examples.iter().any(|example| example.message.contains(&message)), "{tally:#?}");
}

#[test]
fn a_live_track_drops_an_ended_source_within_three_cycles() {
    for (listed_count, expected) in [(4, &[][..]), (5, &[("no_silent_drop", EndedSourceListed)])] {
        let mut run = Run::new(BUSY_SECTOR);
        let find_end = |step: usize| {
            run.pictures[step].tracks.iter().filter(|t| t.sources.len() > 3).find_map(|track| {
                let mut old_sources = run.pictures[step - 1].find_track(track.id)?.sources.iter();
                Some((step, track.id, *old_sources.find(|source| !track.sources.contains(source))?))
            })
        };
        let (step, id, source) = (20..).find_map(find_end).unwrap();
        run.edit_track(id, step..step + listed_count, |track| {
            let mut sources = [&track.sources[..], &[source]].concat();
            sources.sort();
            track.sources = sources.into();
        });
        assert_violations(&run.verify(), expected);
    }
}

/// The only radar is cut off from step 15. Its ships vanish at `end_s`, and aircraft appear at 90 s.
fn make_run_with_reused_numbers(end_s: u32) -> Run {
    let scenario = "
        duration_s = 150
        targets = [
            { domain = 'surface', count = 200, area_km = [2, 2, 8, 8], speed_mps = [0, 0], end_s = END_S },
            { domain = 'air', count = 200, area_km = [2, 2, 8, 8], speed_mps = [0, 0], start_s = 90 },
        ]
        radars = [{ kind = 'truck', count = 1, area_km = [0, 0, 1, 1], speed_mps = [0, 0], track_break_rate = 0, false_track_rate = 0 }]";
    let partition = Partition { nodes: vec![NodeId(4)], steps: 15..150 };
    Run::with_partition(&scenario.replace("END_S", &end_s.to_string()), &partition)
}

#[test]
fn a_number_that_a_cut_off_radar_reuses_does_not_change_a_stale_track() {
    let mut run = make_run_with_reused_numbers(20);
    let new_tracks = &run.partial_pictures[100].tracks;
    let is_reused = |track: &&Track| new_tracks.iter().any(|new| new.sources == track.sources);
    let id = run.pictures[100].tracks.iter().find(is_reused).unwrap().id;
    // A radar that is shown as heard changes the meaning only for the same target.
    run.pictures[120].radars[0].age_cycles = 0;
    // Under the newest meaning of its source, this observation age would pass.
    run.edit_track(id, 120..121, |track| track.observation_age_s = 0);
    let kinds = run.verify().promises.no_silent_drop.kinds;
    assert!(kinds[&WrongObservationAge].by_step.keys().eq(&[120]));
}

#[test]
fn a_stale_track_in_the_first_picture_means_the_local_track_before_the_reuse() {
    let mut run = make_run_with_reused_numbers(20);
    let new_tracks = &run.partial_pictures[100].tracks;
    let is_reused = |track: &&Track| new_tracks.iter().any(|new| new.sources == track.sources);
    let id = run.pictures[100].tracks.iter().find(is_reused).unwrap().id;
    run.edit_track(id, 120..121, |track| track.observation_age_s = 0);
    run.pictures.drain(..120);
    let kinds = run.verify().promises.no_silent_drop.kinds;
    assert!(kinds[&WrongObservationAge].by_step.keys().eq(&[120]));
}

#[test]
fn a_track_of_a_reused_number_may_be_lost_but_not_one_of_a_live_local_track() {
    for (end_s, is_true) in [(20, true), (150, false)] {
        let mut run = make_run_with_reused_numbers(end_s);
        let new_tracks = &run.partial_pictures[100].tracks;
        let is_held = |track: &&Track| new_tracks.iter().any(|new| new.sources == track.sources);
        let id = run.pictures[100].tracks.iter().find(is_held).unwrap().id;
        // The track states data from after the reuse, as when another radar has updated it.
        run.edit_track(id, 119..120, |track| track.age_cycles = 6);
        run.pictures[120..].iter_mut().for_each(|p| p.tracks.retain(|track| track.id != id));
        run.pictures[120].ended.push(EndedTrack { id, reason: EndReason::Lost });
        let kinds = run.verify().promises.no_silent_drop.kinds;
        assert_eq!(kinds.contains_key(&UntrueEndReason), !is_true, "end_s = {end_s}");
    }
}

#[test]
fn of_two_partition_ids_the_one_with_the_lower_sequence_must_survive() {
    for (names, is_violation) in [(["p12-100", "p11-200"], true), (["p11-200", "p12-100"], false)] {
        let [ended_id, into]: [TrackId; 2] = names.map(|name| name.parse().unwrap());
        let mut run = Run::new(&describe_still_sector(
            "{ domain = 'surface', count = 1, area_km = [2, 2, 3, 3], speed_mps = [0, 0] }",
        ));
        run.edit_track(TrackId(1), 0..15, |track| track.id = ended_id);
        run.edit_track(TrackId(1), 15..20, |track| track.id = into);
        add_end(&mut run.pictures[15], ended_id, EndReason::Merged { into });
        assert_eq!(run.verify().promises.stable_ids.kinds.contains_key(&IdChanged), is_violation);
    }
}

/// The first ship vanishes in step 20, and the second appears 8 km away in step 22.
#[test]
fn a_stale_track_may_not_take_another_target_after_its_sources_have_ended() {
    let ship = "domain = 'surface', count = 1, speed_mps = [0, 0]";
    let targets = format!(
        "{{ {ship}, area_km = [2, 2, 3, 3], end_s = 20 }}, {{ {ship}, area_km = [8, 8, 9, 9], start_s = 22 }}"
    );
    let mut run =
        Run::new(&describe_still_sector(&targets).replace("duration_s = 20", "duration_s = 30"));
    assert_eq!(run.clone().verify().promises.stable_ids.kinds.len(), 0);
    for picture in &mut run.pictures[22..] {
        let track = picture.tracks.pop().unwrap();
        (picture.tracks, picture.ended) = (vec![Track { id: TrackId(1), ..track }], Vec::new());
    }
    let kinds = run.verify().promises.stable_ids.kinds;
    assert!(kinds.keys().eq(&[IdReassigned]) && kinds[&IdReassigned].by_step.keys().eq(&[22]));
}

/// Radar 4 dies in step 15. From step 16, track 1 keeps its source of the first ship and follows the
/// second, whose own track is stale. The first ship has a new track.
#[test]
fn a_fresh_track_is_paired_by_its_held_sources() {
    let mut run = mix_sources(0..0, 0);
    run.events.push((14.5, Entry::NodeDied { node: NodeId(4), is_crash: false }));
    for (picture, age_cycles) in run.pictures[16..].iter_mut().zip(1..) {
        let [first, second] = [0, 1].map(|index| picture.tracks[index].clone());
        let sources = [&first.sources[..1], &second.sources[1..]].concat().into();
        picture.tracks = vec![
            Track { id: first.id, sources, ..second.clone() },
            Track { sources: second.sources[..1].into(), age_cycles, ..second },
            Track { id: UNUSED_ID, sources: first.sources[1..].into(), ..first },
        ];
    }
    let promises = run.verify().promises;
    assert_eq!(promises.stable_ids.kinds[&IdChanged].ambiguous, 1);
    let doubles = promises.exactly_once.examples.iter().filter(|it| it.case.kind == DuplicateTrack);
    assert_eq!(Vec::from_iter(doubles.map(|it| it.case.subject)), [1], "the doubled targets");
}

/// Radar 4 dies in step 15.
#[test]
fn an_extra_track_is_a_double_of_the_target_that_it_observes() {
    let ship = "domain = 'surface', count = 1, speed_mps = [0, 0]";
    let mut run = Run::new(&describe_still_sector(&format!(
        "{{ {ship}, area_km = [2, 2, 3, 3] }}, {{ {ship}, area_km = [8, 8, 9, 9] }}"
    )));
    run.events.push((14.5, Entry::NodeDied { node: NodeId(4), is_crash: false }));
    for picture in &mut run.pictures[16..] {
        // The extra track lies on the first ship, and lists the dead radar's source of it.
        let [first, second] = [0, 1].map(|index| picture.tracks[index].clone());
        let sources = [first.sources[0], second.sources[1]].into();
        picture.tracks = vec![
            Track { sources: first.sources[1..].into(), ..first.clone() },
            Track { sources: second.sources[2..].into(), ..second },
            Track { id: UNUSED_ID, sources, ..first },
        ];
    }
    let tally = run.verify().promises.exactly_once;
    assert_eq!(tally.kinds[&DuplicateTrack].violations, 1, "{:?}", tally.kinds);
}
