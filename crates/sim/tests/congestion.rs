//! A shared channel that is offered several times what it carries.

mod common;

use std::path::Path;

use trackmesh_scenario::Scenario;
use trackmesh_sim::{Options, search::list_broken_promises, simulate};
use trackmesh_types::{FrameKind, Scope};
use trackmesh_verify::{VerifyOptions, verify_run};

#[test]
fn congestion_starts_no_election_and_leaves_the_airtime_to_messages() {
    let text = "duration_s = 25\n[radio]\nchannel = 'shared'\nrate_mbit_s = 0.5\n\
        [[roots]]\nposition_km = [0, 10]\n\
        [[radars]]\nkind = 'boat'\ncount = 40\narea_km = [0, 0, 90, 20]\nspeed_mps = [5, 5]\n\
        [[targets]]\ndomain = 'surface'\ncount = 3000\narea_km = [0, 0, 90, 20]\nspeed_mps = [1, 9]";
    let scenario = Scenario::parse(text, Path::new("congested.toml")).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let outcome = simulate(&scenario, Options::default(), directory.path(), |_| {}).unwrap();
    assert_eq!(outcome.problems, [""; 0]);
    assert_eq!(outcome.statuses.len(), 41);
    assert!(outcome.statuses.iter().all(|status| status.scope == Some(Scope::Global)));
    assert!(outcome.statuses.iter().any(|status| status.channel.busy_share > 0.5));

    let report = verify_run(&[directory.path()], &VerifyOptions::default()).unwrap();
    // `known_issues` has the promises that a saturated channel breaks.
    common::assert_safety(&list_broken_promises(&report));
    let on_air = report.resources.airtime.on_air_per_cycle;
    let count_bytes = |kind| on_air.get(&kind).map_or(0.0, |rate| rate.bytes);
    let data_bytes = count_bytes(FrameKind::Data);
    for kind in [FrameKind::Control, FrameKind::Ack, FrameKind::Retry, FrameKind::Copy] {
        assert!(count_bytes(kind) < data_bytes / 4.0, "{kind:?} in {on_air:#?}");
    }
}

#[test]
fn the_network_recovers_when_a_surge_ends() {
    let text = include_str!("known_issues/channel_surge.toml");
    let scenario = Scenario::parse(text, Path::new("channel_surge.toml")).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let (_, failures) = common::check_run(&scenario, Options::default(), directory.path());
    for kind in ["not_watching", "missing_target", "track_too_old", "source_unlisted"] {
        assert!(failures.iter().all(|failure| !failure.kind.ends_with(kind)), "{failures:?}");
    }
}

#[test]
fn a_crowd_on_a_channel_with_collisions_holds_every_promise() {
    let text = "duration_s = 24\nwarmup_s = 14\n\
        radio = { channel = 'csma', rate_mbit_s = 4, frame_overhead_us = 325 }\n\
        roots = [{ position_km = [0, 20] }]\n\
        radars = [{ kind = 'boat', count = 45, area_km = [0, 0, 70, 40], speed_mps = [5, 5] }]\n\
        targets = [{ domain = 'surface', count = 1200, area_km = [0, 0, 70, 40], speed_mps = [1, 9] }]";
    let scenario = Scenario::parse(text, Path::new("collisions.toml")).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let (report, failures) = common::check_run(&scenario, Options::default(), directory.path());
    assert!(failures.is_empty(), "{failures:?}");
    let on_air = report.resources.airtime.on_air_per_cycle;
    assert!(on_air[&FrameKind::Retry].bytes < on_air[&FrameKind::Data].bytes, "{on_air:#?}");
}

/// Returns the changed IDs among about 300 restarts of the tracks of one radar, whose radio is full.
fn count_changed_ids(seed: u64) -> u64 {
    let text = "duration_s = 45\nwarmup_s = 15\nradio = { rate_mbit_s = 0.04, loss = 0.2 }\n\
        roots = [{ position_km = [20, 10] }]\n\
        [[radars]]\nkind = 'truck'\ncount = 1\narea_km = [10, 10, 10.1, 10.1]\nspeed_mps = [0, 0]\n\
        radio_range_km = 40\ntrack_break_rate = 0.02\nfalse_track_rate = 0\n\
        [[targets]]\ndomain = 'surface'\ncount = 400\narea_km = [4, 4, 16, 16]\nspeed_mps = [1, 3]\n\
        turn_rate_deg_s = 0";
    let scenario = Scenario { seed, ..Scenario::parse(text, Path::new("restarts.toml")).unwrap() };
    let directory = tempfile::tempdir().unwrap();
    let (report, _) = common::check_run(&scenario, Options::default(), directory.path());
    report.promises.stable_ids.violations
}

/// A seed changes 0 to 17 IDs, and about 14 on average without the rows of restarts in the requests.
#[test]
fn tracks_that_restart_behind_a_full_radio_keep_their_ids() {
    const SEED_COUNT: u64 = 48;
    let change_count: u64 = (1..=SEED_COUNT).map(count_changed_ids).sum();
    assert!(change_count <= 3 * SEED_COUNT, "{change_count} IDs have changed");
}

#[test]
#[should_panic(expected = "has changed an ID")]
fn a_track_that_restarts_twice_behind_a_full_radio_keeps_its_id() {
    for seed in 1..=20 {
        assert!(count_changed_ids(seed) == 0, "seed {seed} has changed an ID");
    }
}
