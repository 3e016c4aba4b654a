//! Runs networks in which a majority of the replicas has a wrong clock.

use std::{collections::BTreeMap, path::Path, sync::Arc};

use rayon::prelude::*;
use trackmesh_scenario::Scenario;
use trackmesh_sim::{
    Options,
    search::{check_scenario, list_broken_promises},
    simulate,
};
use trackmesh_types::{NodeId, Picture, PictureId, Scope, TrackId};
use trackmesh_verify::{
    VerifyOptions,
    recording::{Entry, PictureStore, read_records},
    verify_run,
};

const FIRST_UNIX_SECOND: f64 = 1_800_000_000.0;
const DURATION_S: f64 = 60.0;
const TARGET_COUNT: usize = 20;
const HOUR_S: f64 = 3600.0;
const YEAR_S: f64 = 365.0 * 24.0 * HOUR_S;
/// Within this time of a correction, the picture is live with its true time.
const RECOVERY_TIMEOUT_S: f64 = 10.0;
const ALL_ROOTS: &str = "select = 'root'\ncount = 9";
const FIRST_ROOT: &str = "area_km = [-0.01, -0.01, 0.01, 0.01]";
const LAST_ROOT: &str = "area_km = [1.99, -0.01, 2.01, 0.01]";

/// The pictures of one client, each with the true time of its receipt in the scenario.
type Receipts = Vec<(f64, Arc<Picture>)>;

fn format_skew(selection: &str, start_s: f64, end_s: f64, offset_s: f64) -> String {
    let (duration_s, offset_ms) = (end_s - start_s, offset_s * 1e3);
    format!(
        "[[faults]]\naction = 'clock_skew'\n{selection}\nat_s = {start_s}\n\
         duration_s = {duration_s}\noffset_ms = {offset_ms}\n"
    )
}

fn format_kill(start_s: f64, duration_s: f64) -> String {
    format!(
        "[[faults]]\naction = 'kill'\n{ALL_ROOTS}\nat_s = {start_s}\nduration_s = {duration_s}\n"
    )
}

fn create_scenario(root_count: usize, duration_s: f64, faults: &str) -> Scenario {
    let roots: String =
        (0..root_count).map(|index| format!("[[roots]]\nposition_km = [{index}, 0]\n")).collect();
    let text = format!(
        "duration_s = {duration_s}\n{roots}\
         [[radars]]\nkind = 'boat'\ncount = 6\narea_km = [0, 0, 9, 9]\nspeed_mps = [5, 5]\n\
         [[targets]]\ndomain = 'surface'\ncount = {TARGET_COUNT}\narea_km = [0, 0, 9, 9]\nspeed_mps = [5, 5]\n\
         {faults}"
    );
    Scenario::parse(&text, Path::new("clocks.toml")).unwrap()
}

/// Returns what each client received. Asserts every promise.
fn run_network(root_count: usize, faults: &str) -> Vec<Receipts> {
    run_network_except(root_count, faults, &[])
}

fn run_network_except(root_count: usize, faults: &str, ignored_kinds: &[&str]) -> Vec<Receipts> {
    run_network_filtered(root_count, faults, ignored_kinds, |_, _| true)
}

/// Returns only the receipts whose server and time pass `is_included`.
fn run_network_filtered(
    root_count: usize,
    faults: &str,
    ignored_kinds: &[&str],
    is_included: impl Fn(NodeId, f64) -> bool,
) -> Vec<Receipts> {
    let scenario = create_scenario(root_count, DURATION_S, faults);
    let directory = tempfile::tempdir().unwrap();
    let outcome = simulate(&scenario, Options::default(), directory.path(), |_| {}).unwrap();
    assert_eq!(outcome.problems, [""; 0]);
    let report = verify_run(&[directory.path()], &VerifyOptions::default()).unwrap();
    let mut failures = list_broken_promises(&report);
    failures.retain(|failure| !ignored_kinds.contains(&failure.kind.as_str()));
    assert_eq!(failures, [], "{faults}");
    read_receipts(directory.path(), is_included)
}

/// Asserts only `saved_cycles`, which holds under any clock, apart from `ignored_kinds`.
fn run_network_with_wrong_time(
    root_count: usize,
    faults: &str,
    ignored_kinds: &[&str],
) -> Vec<Receipts> {
    let directory = tempfile::tempdir().unwrap();
    let scenario = create_scenario(root_count, DURATION_S, faults);
    let mut failures =
        check_scenario(&scenario, Options::default(), directory.path()).unwrap().failures;
    failures.retain(|it| {
        it.kind.starts_with("saved_cycles") && !ignored_kinds.contains(&it.kind.as_str())
    });
    assert_eq!(failures, [], "{faults}");
    read_receipts(directory.path(), |_, _| true)
}

fn read_receipts(directory: &Path, is_included: impl Fn(NodeId, f64) -> bool) -> Vec<Receipts> {
    let mut store = PictureStore::open(&[directory.to_owned()]).unwrap();
    let mut clients = BTreeMap::<_, Receipts>::new();
    read_records(directory, |record| {
        if let Entry::Received { client, server, digest, .. } = record.entry {
            let time_s = record.time.0 as f64 / 1e6 - FIRST_UNIX_SECOND;
            if is_included(server, time_s) {
                clients.entry(client).or_default().push((time_s, store.load(digest).unwrap()));
            }
        }
    })
    .unwrap();
    assert!(!clients.is_empty());
    clients.into_values().collect()
}

fn get_cycle_offset_s(picture: &Picture) -> f64 {
    picture.cycle.start_time().seconds_since(picture.time)
}

/// Asserts that each second from `start_s` to `end_s` came in time, as a picture with fresh tracks.
#[track_caller]
fn assert_live(receipts: &Receipts, start_s: f64, end_s: f64) {
    let get_time_s = |picture: &Picture| picture.time.to_seconds() as f64 - FIRST_UNIX_SECOND;
    let log: Vec<_> = (receipts.iter())
        .map(|(time_s, p)| {
            format!(
                "{time_s:.1}: {} +{} {}",
                get_time_s(p),
                get_cycle_offset_s(p),
                count_fresh_tracks(p)
            )
        })
        .collect();
    for second in (start_s as u32..end_s as u32).map(f64::from) {
        let is_live = |(time_s, picture): &(f64, Arc<Picture>)| {
            get_time_s(picture) == second
                && (second..second + 1.0).contains(time_s)
                && count_fresh_tracks(picture) > 0
        };
        assert!(receipts.iter().any(is_live), "no live picture of second {second} in {log:?}");
    }
}

fn count_fresh_tracks(picture: &Picture) -> usize {
    picture.tracks.iter().filter(|track| !track.is_stale()).count()
}

fn list_ids_at(receipts: &Receipts, time_s: f64) -> Vec<TrackId> {
    let (_, picture) = receipts.iter().find(|(received_s, _)| *received_s >= time_s).unwrap();
    picture.tracks.iter().map(|track| track.id).collect()
}

fn get_final_offset_s(receipts: &Receipts) -> f64 {
    get_cycle_offset_s(&receipts[receipts.len() - 1].1)
}

#[test]
fn the_picture_recovers_from_a_wrong_majority_and_keeps_its_ids() {
    let offsets_s = [HOUR_S, YEAR_S, -HOUR_S, 7.5, -2.5, 1.4, -0.6];
    for (root_count, selection) in
        [(1, ALL_ROOTS), (3, ALL_ROOTS), (3, "select = 'root'\ncount = 2")]
    {
        offsets_s.into_par_iter().for_each(|offset_s| {
            eprintln!("{root_count} roots, {selection:?}, {offset_s} s");
            for receipts in run_network(root_count, &format_skew(selection, 15.3, 27.3, offset_s)) {
                assert_live(&receipts, 27.0 + RECOVERY_TIMEOUT_S, DURATION_S);
                assert!(get_final_offset_s(&receipts) <= offset_s.max(0.0).ceil());
                if offset_s.abs() >= HOUR_S {
                    let [before, after] = [14.0, 40.0].map(|time_s| list_ids_at(&receipts, time_s));
                    assert_eq!(before.iter().filter(|id| after.contains(id)).count(), TARGET_COUNT);
                }
            }
        });
    }
}

#[test]
fn the_picture_recovers_when_every_clock_was_wrong() {
    for offset_s in [HOUR_S, -HOUR_S] {
        let selections = [ALL_ROOTS, "select = 'radar'\ncount = 9"];
        let faults = selections.map(|selection| format_skew(selection, 15.3, 27.3, offset_s));
        for receipts in run_network(3, &faults.concat()) {
            assert_live(&receipts, 27.0 + RECOVERY_TIMEOUT_S, DURATION_S);
        }
    }
}

#[test]
fn a_wrong_minority_or_a_brief_error_changes_nothing() {
    for (selection, end_s) in [("select = 'root_leader'", 40.0), (ALL_ROOTS, 17.5)] {
        for offset_s in [HOUR_S, -HOUR_S] {
            for receipts in run_network(3, &format_skew(selection, 15.0, end_s, offset_s)) {
                assert_live(&receipts, 10.0, DURATION_S);
                assert_eq!(get_final_offset_s(&receipts), 0.0);
            }
        }
    }
}

#[test]
fn a_single_root_follows_a_clock_that_is_set_after_its_first_boot() {
    for receipts in run_network(1, &format_skew(ALL_ROOTS, 0.0, 20.0, -HOUR_S)) {
        assert_live(&receipts, 20.0 + RECOVERY_TIMEOUT_S, DURATION_S);
        assert_eq!(get_final_offset_s(&receipts), 0.0);
    }
}

#[test]
fn roots_whose_clocks_fall_behind_keep_the_time_of_their_radars() {
    for (root_count, offset_s) in
        [(1, -30.0 * YEAR_S), (1, -HOUR_S), (3, -HOUR_S), (1, -5.0), (3, -5.0)]
    {
        let faults = format_skew(ALL_ROOTS, 10.0, 45.0, offset_s) + &format_kill(20.0, 8.0);
        let clients = run_network(root_count, &faults);
        assert_live(&clients[0], 10.0, 20.0);
        assert_live(&clients[0], 33.0, DURATION_S);
        assert_eq!(get_final_offset_s(&clients[0]), 0.0, "{root_count} roots, {faults}");
    }
}

#[test]
fn roots_that_boot_ahead_follow_the_correction() {
    for root_count in [1, 3] {
        let clients = run_network(root_count, &format_skew(ALL_ROOTS, 0.0, 20.0, HOUR_S));
        assert_live(&clients[0], 20.0 + RECOVERY_TIMEOUT_S, DURATION_S);
    }
}

/// The archives are then ahead of the time with a cycle offset of 0, and the radars are further
/// ahead by the downtime.
#[test]
fn roots_that_restart_after_the_correction_continue_the_cycles_of_the_radars() {
    for root_count in [1, 3] {
        let faults = format_skew(ALL_ROOTS, 10.0, 21.0, HOUR_S) + &format_kill(20.0, 20.0);
        let clients = run_network(root_count, &faults);
        assert_live(&clients[0], 43.0, DURATION_S);
        assert_eq!(get_final_offset_s(&clients[0]), HOUR_S);
    }
}

#[test]
fn a_partition_has_the_true_time_after_a_correction_and_rejoins() {
    let partition = "[[faults]]\naction = 'partition'\nselect = 'radar'\ncount = 3\nat_s = 30\nduration_s = 15\n";
    let clients = run_network(3, &(format_skew(ALL_ROOTS, 8.0, 18.0, HOUR_S) + partition));
    let is_partial = |(_, picture): &(f64, Arc<Picture>)| picture.scope != Scope::Global;
    let cut_off = clients.iter().find(|receipts| receipts.iter().any(is_partial)).unwrap();
    assert_live(cut_off, 37.0, 44.0);
    assert_live(&clients[0], 33.0, DURATION_S);
}

#[test]
fn a_partition_that_missed_the_whole_error_rejoins() {
    let partition = "[[faults]]\naction = 'partition'\nselect = 'radar'\ncount = 3\nat_s = 10\nduration_s = 30\n";
    let clients = run_network(3, &(format_skew(ALL_ROOTS, 15.0, 25.0, HOUR_S) + partition));
    assert_live(&clients[0], 35.0, DURATION_S);
    assert_eq!(get_final_offset_s(&clients[0]), HOUR_S);
    let (_, last_picture) = &clients[0][clients[0].len() - 5];
    assert!(last_picture.radars.iter().map(|radar| radar.age_cycles).eq([0; 6]));
}

#[test]
fn radars_that_restart_without_the_roots_continue_the_cycles_of_their_clients() {
    let reboot =
        "[[faults]]\naction = 'kill'\nselect = 'radar'\ncount = 9\nat_s = 38\nduration_s = 2\n";
    let faults = format_skew(ALL_ROOTS, 8.0, 18.0, HOUR_S) + &format_kill(32.0, 23.0) + reboot;
    let clients = run_network(1, &faults);
    let pictures = clients.iter().flatten().filter(|(time_s, _)| (42.0..55.0).contains(time_s));
    let confirmations = Vec::from_iter(pictures.map(|(_, picture)| picture.is_time_confirmed));
    assert!(confirmations.len() >= 10 && !confirmations.contains(&true), "{confirmations:?}");
    assert_live(clients.last().unwrap(), 45.0, 54.0);
}

fn format_fault(action: &str, selection: &str, start_s: f64, duration_s: f64) -> String {
    format!(
        "[[faults]]\naction = '{action}'\n{selection}\nat_s = {start_s}\nduration_s = {duration_s}\n"
    )
}

#[track_caller]
fn assert_ids_kept(receipts: &Receipts) {
    let [before, after] = [10.0, 55.0].map(|time_s| list_ids_at(receipts, time_s));
    assert_eq!(before.iter().filter(|id| after.contains(id)).count(), TARGET_COUNT);
}

/// Asserts that no picture was early or had a cycle offset.
#[track_caller]
fn assert_true_time(clients: &[Receipts]) {
    for (received_s, picture) in clients.iter().flatten() {
        let lead_s = picture.time.to_seconds() as f64 - FIRST_UNIX_SECOND - received_s;
        assert!((-3.0..0.0).contains(&lead_s), "a lead of {lead_s} s at {received_s} s");
        // No client sees the cycles of a renumbered picture.
        let is_renumbered = PictureId::from_picture(picture).is_renumbered();
        assert!(is_renumbered || get_cycle_offset_s(picture) == 0.0, "at {received_s} s");
    }
}

#[test]
fn a_suspend_moves_no_time() {
    for (root_count, selection, duration_s) in [
        (3, "select = 'radar'", 2.3),
        (3, "select = 'radar'\ncount = 3", 2.8),
        (3, "select = 'root_follower'", 8.0),
        (3, ALL_ROOTS, 2.5),
        (1, ALL_ROOTS, 1.5),
    ] {
        eprintln!("{root_count} roots, {selection:?}, {duration_s} s");
        let faults = format_fault("suspend", selection, 12.2, duration_s);
        // A radar can repeat a report before it learns of its suspension.
        let faults = faults + "repeat = 3\nevery_s = 12.3\n";
        let clients = run_network_except(root_count, &faults, &["balance/loads_unaccounted"]);
        assert_true_time(&clients[..1]);
        assert_live(&clients[0], 13.2 + duration_s, 24.0);
        assert_ids_kept(&clients[0]);
    }
}

#[test]
fn a_restart_during_a_brief_error_changes_nothing() {
    for (root_count, selection) in [(3, "select = 'root_follower'"), (3, ALL_ROOTS), (1, ALL_ROOTS)]
    {
        for offset_s in [HOUR_S, -HOUR_S] {
            eprintln!("{root_count} roots, {selection:?}, {offset_s} s");
            let faults = format_skew(ALL_ROOTS, 20.2, 22.2, offset_s)
                + &format_fault("kill", selection, 20.4, 0.2);
            let clients = run_network(root_count, &faults);
            assert_true_time(&clients);
            assert_ids_kept(&clients[0]);
        }
    }
}

#[test]
fn a_replica_that_starts_first_imposes_its_clock_on_no_radar() {
    start_one_replica_first(0.0, &[]);
    start_one_replica_first(-HOUR_S, &[]);
}

#[test]
fn a_lone_replica_whose_clock_is_ahead_serves_its_clients() {
    start_one_replica_first(HOUR_S, &[]);
}

/// Either its clock is behind, or its downtime was shorter. The checker places its pictures at their
/// `time`, at which the radar that they show as watching had not started.
#[test]
fn a_lone_replica_whose_clock_is_seconds_behind_confirms_no_time() {
    let kinds = ["partial_label/no_partial_picture", "true_picture/false_coverage"];
    start_one_replica_first(-7.0, &kinds);
}

fn start_one_replica_first(offset_s: f64, ignored_kinds: &[&str]) {
    // A fault selects among the running nodes.
    let faults = [
        format_skew(FIRST_ROOT, 4.5, DURATION_S, offset_s),
        format_fault("kill", FIRST_ROOT, 5.0, 8.0),
        format_fault("kill", LAST_ROOT, 5.0, 35.0),
        format_fault("kill", ALL_ROOTS, 5.01, 17.0),
        format_fault("kill", "select = 'radar'", 5.01, 11.0),
        format_fault("kill", "select = 'radar'\ncount = 5", 5.02, 15.0),
    ];
    // The replica serves its own time until a second radar, which starts at 20.02 s, outvotes it.
    let is_included =
        |server, time_s| offset_s == 0.0 || server != NodeId(1) || !(13.0..20.1).contains(&time_s);
    let clients = run_network_filtered(3, &faults.concat(), ignored_kinds, is_included);
    assert_true_time(&clients[1..]);
    let receipts = &run_network_with_wrong_time(3, &faults.concat(), &[])[0];
    assert!(count_unconfirmed_pictures(receipts, 0.0) >= 5);
    for (_, picture) in receipts.iter().filter(|(time_s, _)| (13.0..16.0).contains(time_s)) {
        assert!(picture.radars.iter().all(|radar| radar.age_cycles > 0), "no radar is running");
    }
    assert_live(&clients[0], 28.0, 39.0);
    assert_live(&clients[0], 45.0, DURATION_S);
}

/// Asserts that each picture from `start_s` on has the true time, or states that it may not. Returns
/// how many state that.
#[track_caller]
fn count_unconfirmed_pictures(receipts: &Receipts, start_s: f64) -> usize {
    let pictures = receipts.iter().filter(|(received_s, _)| *received_s >= start_s);
    let is_unconfirmed = |(received_s, picture): &&(f64, Arc<Picture>)| {
        let lead_s = picture.time.to_seconds() as f64 - FIRST_UNIX_SECOND - received_s;
        let is_true = (-3.0..0.0).contains(&lead_s);
        assert!(is_true || !picture.is_time_confirmed, "a lead of {lead_s} s at {received_s} s");
        !picture.is_time_confirmed
    };
    pictures.filter(is_unconfirmed).count()
}

/// Either all nodes are suspended for 8 s, or all wall clocks briefly step forward by as much.
#[test]
fn pictures_confirm_no_time_while_all_wall_clocks_are_ahead_of_it() {
    let everywhere = "area_km = [-99, -99, 99, 99]";
    let suspend = format_fault("suspend", everywhere, 20.2, 8.0);
    // The checker takes the `time` of a picture as true, which it is not in this case.
    let suspended = run_network_with_wrong_time(3, &suspend, &[]);
    let stepped = run_network(3, &format_skew(everywhere, 20.2, 23.5, 8.0));
    for clients in [suspended, stepped] {
        assert!((3..=5).contains(&count_unconfirmed_pictures(&clients[0], 10.0)));
    }
}

/// A radar restarts out of contact. Either its clock is 400 ms ahead and then corrected, or it is
/// right and then steps back by as much.
#[test]
fn a_radar_that_restarts_out_of_contact_confirms_no_time_until_it_rejoins() {
    let faults = format_fault("partition", "select = 'radar'\ncount = 9", 12.5, 37.0)
        + &format_fault("kill", "select = 'radar'\ncount = 9", 26.0, 0.2);
    // Ages that count from a clock that is ahead are too low, which `time_confirmed` states.
    // The budget of `subsecond_clock_error` limits `loads_unaccounted`.
    let age_kinds =
        ["partial_label/not_fresh", "partial_label/wrong_age", "balance/loads_unaccounted"];
    for (start_s, end_s, offset_s, kinds) in
        [(19.5, 29.5, 0.4, &age_kinds[..]), (29.5, 45.0, -0.4, &[])]
    {
        let skew = format_skew("select = 'radar'\ncount = 9", start_s, end_s, offset_s);
        let clients = run_network_except(1, &(skew + &faults), kinds);
        let receipts = clients.last().unwrap();
        for (received_s, picture) in receipts.iter().filter(|(time_s, _)| *time_s > 26.2) {
            let is_global = picture.scope == Scope::Global;
            assert!(*received_s > 49.5 || !(is_global || picture.is_time_confirmed));
            assert!(!is_global || picture.is_time_confirmed);
        }
        assert!(receipts.iter().filter(|(_, it)| !it.is_time_confirmed).count() >= 20);
    }
}

/// The disk is from before the error, and the running radars bring the offset.
#[test]
fn the_cycle_offset_of_a_lost_history_ages_no_track() {
    let rollback = format_kill(30.0, 1.0) + "disk = 'old'\n";
    let faults = format_skew(ALL_ROOTS, 11.0, 19.0, HOUR_S) + &rollback;
    // The only disk has lost those cycles.
    let receipts = &run_network_with_wrong_time(1, &faults, &["saved_cycles/not_read_back"])[0];
    assert_eq!(get_final_offset_s(receipts), HOUR_S);
    assert_ids_kept(receipts);
}

#[test]
fn every_promise_holds_when_nodes_start_after_a_long_outage() {
    let faults = [
        format_fault("kill", LAST_ROOT, 30.0, 680.0),
        format_fault("kill", ALL_ROOTS, 30.1, 660.0),
        format_fault("kill", "select = 'radar'\ncount = 2", 20.0, 650.0),
        format_fault("kill", "select = 'radar'\ncount = 4", 40.0, 630.0),
    ];
    let (scenario, directory) =
        (create_scenario(3, 730.0, &faults.concat()), tempfile::tempdir().unwrap());
    let result = check_scenario(&scenario, Options::default(), directory.path()).unwrap();
    assert_eq!(result.failures, []);
}

#[test]
fn replicas_that_restart_with_clocks_ahead_keep_the_track_ids() {
    for (root_count, offset_s) in [(1, HOUR_S), (3, 30.0)] {
        let faults = format_skew(ALL_ROOTS, 20.2, 35.0, offset_s) + &format_kill(20.0, 1.0);
        assert_ids_kept(&run_network(root_count, &faults)[0]);
    }
}

#[test]
fn a_replica_serves_its_own_time_in_a_partition_of_radars_whose_clocks_are_behind() {
    let radars = "select = 'radar'\ncount = 9";
    let faults = [
        format_skew(radars, 10.5, DURATION_S, -HOUR_S),
        format_fault("kill", radars, 10.6, 15.0),
        format_fault("kill", FIRST_ROOT, 10.6, 20.0),
        format_fault("kill", ALL_ROOTS, 10.7, 35.0),
    ];
    // The radars show their own time, and the checker counts no such picture.
    let clients = run_network_except(3, &faults.concat(), &["partial_label/no_partial_picture"]);
    assert_true_time(&clients[..1]);
    assert_live(&clients[0], 37.0, 45.0);
}

#[test]
fn suspended_radars_repeat_no_reports() {
    let faults = format_fault("suspend", "select = 'radar'\ncount = 3", 22.7, 2.6);
    (0..120_u64).into_par_iter().for_each(|seed| {
        let mut scenario = create_scenario(3, 35.0, &faults);
        scenario.seed = seed;
        let directory = tempfile::tempdir().unwrap();
        let result = check_scenario(&scenario, Options::default(), directory.path()).unwrap();
        for failure in result.failures {
            assert!(failure.kind != "balance/loads_unaccounted", "{failure:?}");
        }
    });
}
