//! One expected failure for each kind of broken promise that is still open.
//!
//! Any change of timing changes which seeds fail, so each test tries seeds until its kind shows.
//! A test that no longer panics has passed `SEED_COUNT` seeds: move its scenario to `regressions/`.

#[path = "../common/mod.rs"]
mod common;

use std::{
    collections::BTreeMap,
    path::Path,
    sync::{Arc, Mutex, OnceLock},
    thread,
};

use trackmesh_scenario::Scenario;
use trackmesh_sim::{Options, search::Failure};

const SEED_COUNT: u64 = 120;
/// The number of seeds that run at once. It is fixed, so that every host judges the same seeds.
const BATCH_SIZE: u64 = 3;

type RunCache = BTreeMap<(&'static str, u64), Arc<OnceLock<Vec<Failure>>>>;

/// Simulates each seed of a scenario once for all tests. `seed_offset` counts from the file's seed.
fn list_failures(name: &'static str, seed_offset: u64) -> Vec<Failure> {
    static RUNS: Mutex<RunCache> = Mutex::new(BTreeMap::new());
    let run_seed = || {
        let path = format!("{}/tests/known_issues/{name}.toml", env!("CARGO_MANIFEST_DIR"));
        let mut scenario = Scenario::load(Path::new(&path)).unwrap();
        scenario.seed += seed_offset;
        let directory = tempfile::tempdir().unwrap();
        let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
        pool.install(|| common::check_run(&scenario, Options::default(), directory.path()).1)
    };
    let run = RUNS.lock().unwrap().entry((name, seed_offset)).or_default().clone();
    run.get_or_init(run_seed).clone()
}

fn assert_kind_is_absent(name: &'static str, kind: &str) {
    for first_offset in (0..SEED_COUNT).step_by(BATCH_SIZE as usize) {
        let seed_offsets = first_offset..first_offset + BATCH_SIZE;
        thread::scope(|scope| {
            for seed_offset in seed_offsets.clone() {
                scope.spawn(move || list_failures(name, seed_offset));
            }
        });
        for failure in seed_offsets.flat_map(|seed_offset| list_failures(name, seed_offset)) {
            assert!(failure.kind != kind, "{failure:?}");
        }
    }
}

/// Defines a module for each scenario file, with one test for each kind of failure that it shows.
macro_rules! define_expected_failures {
    ($($scenario:ident { $($test:ident: $kind:literal,)* })*) => {
        $(mod $scenario {
            $(#[test]
            #[should_panic(expected = $kind)]
            fn $test() {
                super::assert_kind_is_absent(stringify!($scenario), $kind);
            })*
        })*
    };
}

define_expected_failures! {
    saturated_channel {
        missing_target: "exactly_once/missing_target",
        track_too_old: "exactly_once/track_too_old",
        ended_source_listed: "no_silent_drop/ended_source_listed",
        source_unlisted: "no_silent_drop/source_unlisted",
    }
    saturated_corridor {
        double: "exactly_once/double",
    }
    channel_surge {
        ghost: "exactly_once/ghost",
    }
    cold_start {
        source_unlisted: "no_silent_drop/source_unlisted",
    }
    radio_roots {
        headless_tracks: "balance/headless_tracks",
    }
    jammed_only_head {
        headless_tracks: "balance/headless_tracks",
    }
    one_way_split {
        loads_unaccounted: "balance/loads_unaccounted",
    }
    slow_departing_group {
        head_overloaded: "balance/head_overloaded",
    }
    separate_radio_groups {
        head_overloaded: "balance/head_overloaded",
    }
    radar_line {
        head_overloaded: "balance/head_overloaded",
    }
    lossy_radar_line {
        track_too_old: "exactly_once/track_too_old",
        not_watching: "true_picture/not_watching",
    }
    long_partition {
        double: "exactly_once/double",
    }
    partition_with_transponders {
        id_changed: "stable_ids/id_changed",
        transponder_id_changed: "true_picture/transponder_id_changed",
        partial_id_changed: "partial_label/id_changed",
    }
    silent_transponders {
        wrong_identity: "true_picture/wrong_identity",
        untrue_end_reason: "no_silent_drop/untrue_end_reason",
    }
    stale_ships {
        double: "exactly_once/double",
        track_too_old: "exactly_once/track_too_old",
        headless_tracks: "balance/headless_tracks",
    }
    crowd_beside_partition {
        ambiguous_targets: "partial_label/ambiguous",
    }
    overlapping_partitions {
        missing_target: "partial_label/missing_target",
        source_unlisted: "partial_label/source_unlisted",
    }
    subsecond_clock_error {
        not_fresh: "partial_label/not_fresh",
        wrong_age: "partial_label/wrong_age",
        loads_unaccounted: "balance/loads_unaccounted",
    }
    lone_radar {
        ambiguous_targets: "partial_label/ambiguous",
    }
    brief_restarts {
        false_coverage: "true_picture/false_coverage",
    }
    few_biased_radars {
        accuracy_optimistic: "true_picture/accuracy_optimistic",
    }
    one_way_radio_cut {
        picture_gap: "exactly_once/picture_gap",
        not_watching: "true_picture/not_watching",
        ended_source_listed: "no_silent_drop/ended_source_listed",
    }
    turn_beside_slow_scans {
        velocity_error: "true_picture/velocity_error",
    }
    turn_during_link_outage {
        velocity_error: "true_picture/velocity_error",
    }
    long_pause {
        double: "exactly_once/double",
        partial_double: "partial_label/double",
    }
    radar_outages {
        double: "exactly_once/double",
        id_changed: "stable_ids/id_changed",
    }
    harsh_sensors {
        missing_target: "exactly_once/missing_target",
        double: "exactly_once/double",
        ambiguous_targets: "exactly_once/ambiguous",
        ambiguous_ids: "stable_ids/ambiguous",
    }
    unsaved_ends {
        ghost: "exactly_once/ghost",
        ended_source_listed: "no_silent_drop/ended_source_listed",
    }
    cut_off_after_reboot {
        id_changed: "stable_ids/id_changed",
    }
    cut_off_during_track_break {
        id_changed: "stable_ids/id_changed",
    }
}
