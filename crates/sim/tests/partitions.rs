//! The pictures that clients get when the scope changes.

mod common;

use std::{collections::BTreeSet, path::Path, sync::Arc};

use trackmesh_scenario::Scenario;
use trackmesh_sim::Options;
use trackmesh_types::{NodeId, Picture, Scope};
use trackmesh_verify::recording::{Entry, PictureStore, read_records};

/// The radar that `REPEATED_CUTS` cuts off, at ten phases of the cycle.
const ISOLATED_RADAR: NodeId = NodeId(6);
const REPEATED_CUTS: &str = "
    duration_s = 135
    clients = 1
    roots = [{ position_km = [0, 0] }]
    radars = [
        { kind = 'boat', count = 4, area_km = [0, 0, 12, 8], speed_mps = [5, 10] },
        { kind = 'boat', count = 1, area_km = [15, 3, 16, 4], speed_mps = [0, 0] },
    ]
    targets = [{ domain = 'surface', count = 90, area_km = [0, 0, 14, 8], speed_mps = [1, 15] }]
    [[faults]]
    action = 'partition'
    area_km = [14.5, 0, 20, 8]
    at_s = 12
    duration_s = 7
    repeat = 10
    every_s = 12.1";

/// Returns the pictures that the clients of `server` received, each with its reset flag.
fn record_pictures(text: &str, seed: u64, server: NodeId) -> Vec<(Arc<Picture>, bool)> {
    let scenario = Scenario { seed, ..Scenario::parse(text, Path::new("test.toml")).unwrap() };
    let directory = tempfile::tempdir().unwrap();
    let options = Options { client_radar: Some(ISOLATED_RADAR), ..Options::default() };
    assert_eq!(common::check_run(&scenario, options, directory.path()).1, []);
    let mut store = PictureStore::open(&[directory.path().to_owned()]).unwrap();
    let mut pictures = Vec::new();
    read_records(directory.path(), |record| match record.entry {
        Entry::Received { server: sender, digest, reset, .. } if sender == server => {
            pictures.push((store.load(digest).unwrap(), reset));
        }
        _ => {}
    })
    .unwrap();
    pictures
}

fn count_own_tracks(picture: &Picture) -> usize {
    let sources = picture.tracks.iter().flat_map(|track| track.sources.iter());
    sources.filter(|source| source.radar == ISOLATED_RADAR).count()
}

#[test]
fn every_partial_picture_of_an_isolated_radar_holds_its_tracks() {
    for seed in 1..=3 {
        let pictures = record_pictures(REPEATED_CUTS, seed, ISOLATED_RADAR);
        let (mut global_count, mut partial_count) = (0, 0);
        for (picture, _) in &pictures {
            let own_count = count_own_tracks(picture);
            if picture.scope == Scope::Global {
                global_count = own_count;
            } else if global_count > 0 {
                partial_count += 1;
                assert!(
                    own_count * 10 >= global_count * 8,
                    "seed {seed}: cycle {} lists {own_count} of {global_count} local tracks",
                    picture.cycle
                );
            }
        }
        assert!(partial_count >= 45, "seed {seed}: only {partial_count} partial pictures");
    }
}

#[test]
fn a_scope_names_one_sequence_of_pictures() {
    let pictures = record_pictures(REPEATED_CUTS, 4, ISOLATED_RADAR);
    let mut scopes = BTreeSet::new();
    for pair in pictures.windows(2) {
        let [(last, _), (picture, is_reset)] = pair else { unreachable!() };
        scopes.insert(last.scope);
        assert_eq!(*is_reset, picture.scope != last.scope, "cycle {}", picture.cycle);
        assert!(picture.previous_cycle.is_some() || !scopes.contains(&picture.scope));
    }
    assert!(scopes.len() > 10);
}

#[test]
fn a_client_of_a_radar_gets_no_reset_from_a_restart_of_the_replica() {
    let (network, _) = REPEATED_CUTS.split_once("[[faults]]").unwrap();
    let faults = "faults = [
        { action = 'pause', area_km = [14.5, 0, 20, 8], at_s = 15, duration_s = 12.5 },
        { action = 'kill', select = 'root', at_s = 19, duration_s = 1 },
    ]";
    let text = network.replace("135", "35") + faults;
    let mut gap_count = 0;
    for seed in 1..=4 {
        for pair in record_pictures(&text, seed, ISOLATED_RADAR).windows(2) {
            let [(last, _), (picture, is_reset)] = pair else { unreachable!() };
            assert_eq!(*is_reset, picture.scope != last.scope, "cycle {}", picture.cycle);
            gap_count += usize::from(!is_reset && picture.cycle.cycles_since(last.cycle) > 10);
        }
    }
    assert!(gap_count > 0, "no client skipped the restart within the global scope");
}

#[test]
fn a_radar_has_a_partial_picture_in_time_although_the_roots_notice_their_full_disks_late() {
    let text = "
        duration_s = 16
        warmup_s = 5
        radio = { outage_share = 0 }
        roots = [{ position_km = [5, 5] }, { position_km = [15, 5] }, { position_km = [25, 5] }]
        radars = [{ kind = 'boat', count = 8, area_km = [0, 0, 30, 15], speed_mps = [5, 10] }]
        targets = [{ domain = 'surface', count = 60, area_km = [0, 0, 30, 15], speed_mps = [1, 15] }]
        faults = [
            { at_s = 8.81, duration_s = 1.5, action = 'partition', select = 'root_follower', count = 2 },
            { at_s = 9.55, duration_s = 6, action = 'disk_full', select = 'root_follower', count = 3 },
        ]";
    assert_partial_label_holds(text);
}

#[test]
#[should_panic(expected = "partial_label/")]
fn partitions_join_in_time_after_a_long_jam() {
    let text = "
        duration_s = 40
        roots = [{ position_km = [5, 5] }]
        radars = [{ kind = 'boat', count = 6, area_km = [0, 0, 20, 15], speed_mps = [5, 10] }]
        targets = [{ domain = 'surface', count = 60, area_km = [0, 0, 20, 15], speed_mps = [1, 15] }]
        faults = [
            { at_s = 12, duration_s = 28, action = 'kill', select = 'root', count = 1 },
            { at_s = 12, duration_s = 15, action = 'jam', select = 'radar', count = 6, loss = 0.9 },
        ]";
    assert_partial_label_holds(text);
}

fn assert_partial_label_holds(text: &str) {
    for seed in 1..=4 {
        let scenario = Scenario { seed, ..Scenario::parse(text, Path::new("test.toml")).unwrap() };
        let directory = tempfile::tempdir().unwrap();
        for failure in common::check_run(&scenario, Options::default(), directory.path()).1 {
            assert!(!failure.kind.starts_with("partial_label/"), "seed {seed}: {failure:?}");
        }
    }
}
