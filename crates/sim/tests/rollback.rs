//! A single replica that returns with an old disk, as after a restore from a backup.

use std::{collections::BTreeSet, path::Path};

use trackmesh_scenario::Scenario;
use trackmesh_sim::{Options, simulate};
use trackmesh_types::{Cycle, Domain, Scope};
use trackmesh_verify::recording::{Entry, PictureStore, read_records};

const RESTART_CYCLE: Cycle = Cycle(1_800_000_042);

#[test]
fn the_ids_of_lost_cycles_are_not_issued_again() {
    // The disk is from 20 s, so it knows nothing of the aircraft.
    let text = "duration_s = 60\n[[roots]]\nposition_km = [0, 0]\n\
        [[radars]]\nkind = 'boat'\ncount = 3\narea_km = [0, 0, 5, 5]\nspeed_mps = [5, 5]\n\
        [[targets]]\ndomain = 'air'\ncount = 20\narea_km = [0, 0, 5, 5]\nspeed_mps = [9, 9]\n\
        start_s = 22\nend_s = 30\n\
        [[targets]]\ndomain = 'surface'\ncount = 20\narea_km = [0, 0, 5, 5]\nspeed_mps = [9, 9]\n\
        start_s = 50\n\
        [[faults]]\nat_s = 40\naction = 'kill'\nselect = 'root'\nduration_s = 2\ndisk = 'old'";
    let scenario = Scenario::parse(text, Path::new("rollback.toml")).unwrap();
    let directory = tempfile::tempdir().unwrap();
    simulate(&scenario, Options::default(), directory.path(), |_| {}).unwrap();
    let mut store = PictureStore::open(&[directory.path().to_owned()]).unwrap();
    let (mut aircraft_ids, mut ship_ids) = (BTreeSet::new(), BTreeSet::new());
    read_records(directory.path(), |record| {
        let Entry::Received { cycle, scope: Scope::Global, digest, .. } = record.entry else {
            return;
        };
        for track in &store.load(digest).unwrap().tracks {
            match (track.domain, cycle < RESTART_CYCLE) {
                (Domain::Air, true) => aircraft_ids.insert(track.id),
                (Domain::Surface, false) => ship_ids.insert(track.id),
                _ => false,
            };
        }
    })
    .unwrap();
    assert!(aircraft_ids.len() >= 20 && ship_ids.len() >= 20);
    assert!(aircraft_ids.is_disjoint(&ship_ids), "{aircraft_ids:?}, {ship_ids:?}");
}
