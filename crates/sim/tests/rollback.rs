//! A single replica that returns with an old disk, as after a restore from a backup.

use std::{collections::BTreeSet, path::Path};

use trackmesh_scenario::Scenario;
use trackmesh_sim::{Options, simulate};
use trackmesh_types::{Cycle, Domain, Scope};
use trackmesh_verify::recording::{Entry, PictureStore, read_records};

#[test]
fn the_ids_of_lost_cycles_are_not_issued_again() {
    assert_ids_are_unique(20, &[]);
}

#[test]
fn a_disk_from_before_the_first_picture_issues_no_id_again() {
    assert_ids_are_unique(0, &[]);
}

/// The second disk is from before the first rollback, and both lack equally many cycles.
#[test]
fn two_rollbacks_with_equal_gaps_issue_no_id_again() {
    assert_ids_are_unique(30, &[31]);
}

/// The disk is from `copy_s`, so it knows nothing of the aircraft.
fn assert_ids_are_unique(copy_s: u64, earlier_kill_times_s: &[u64]) {
    let [air_start_s, air_end_s, kill_s, restart_s, ship_start_s, duration_s] =
        [2, 10, 20, 22, 30, 40].map(|delay_s| copy_s + delay_s);
    let mut text = format!(
        "duration_s = {duration_s}\n[[roots]]\nposition_km = [0, 0]\n\
        [[radars]]\nkind = 'boat'\ncount = 3\narea_km = [0, 0, 5, 5]\nspeed_mps = [5, 5]\n\
        [[targets]]\ndomain = 'air'\ncount = 20\narea_km = [0, 0, 5, 5]\nspeed_mps = [9, 9]\n\
        start_s = {air_start_s}\nend_s = {air_end_s}\n\
        [[targets]]\ndomain = 'surface'\ncount = 20\narea_km = [0, 0, 5, 5]\nspeed_mps = [9, 9]\n\
        start_s = {ship_start_s}\n"
    );
    for at_s in earlier_kill_times_s.iter().chain([&kill_s]) {
        text += &format!(
            "[[faults]]\nat_s = {at_s}\naction = 'kill'\nselect = 'root'\nduration_s = 2\ndisk = 'old'\n"
        );
    }
    let scenario = Scenario::parse(&text, Path::new("rollback.toml")).unwrap();
    let directory = tempfile::tempdir().unwrap();
    simulate(&scenario, Options::default(), directory.path(), |_| {}).unwrap();
    let mut store = PictureStore::open(&[directory.path().to_owned()]).unwrap();
    let (mut aircraft_ids, mut ship_ids) = (BTreeSet::new(), BTreeSet::new());
    read_records(directory.path(), |record| {
        let Entry::Received { cycle, scope: Scope::Global, digest, .. } = record.entry else {
            return;
        };
        for track in &store.load(digest).unwrap().tracks {
            match (track.domain, cycle < Cycle(1_800_000_000 + restart_s)) {
                (Domain::Air, true) => aircraft_ids.insert(track.id),
                (Domain::Surface, false) => ship_ids.insert(track.id),
                _ => false,
            };
        }
    })
    .unwrap();
    assert!(aircraft_ids.len() >= 20 && ship_ids.len() >= 20);
    assert!(
        aircraft_ids.is_disjoint(&ship_ids),
        "IDs were issued twice: {aircraft_ids:?}, {ship_ids:?}"
    );
}
