//! Transponders through a failover and a partition.

use std::{path::Path, sync::Arc};

use trackmesh_scenario::Scenario;
use trackmesh_sim::{Options, search::check_scenario};
use trackmesh_types::{NodeId, Picture, Scope, TransponderStatus::*};
use trackmesh_verify::recording::{Entry, PictureStore, read_records};

const SCENARIO: &str = "
    duration_s = 120
    clients = 1
    roots = [{ position_km = [0, 0] }, { position_km = [5, 0] }, { position_km = [10, 0] }]
    radars = [
        { kind = 'boat', count = 3, area_km = [18, 0, 22, 8], speed_mps = [0, 0] },
        { kind = 'boat', count = 6, area_km = [0, 0, 14, 8], speed_mps = [5, 10] },
    ]
    faults = [
        { action = 'kill', select = 'root_leader', at_s = 50, duration_s = 5 },
        { action = 'partition', area_km = [17, -1, 25, 9], at_s = 70, duration_s = 30 },
    ]
    transponders = { receiver_share = 1, range_km = 100 }
    [[targets]]
    domain = 'surface'
    count = 40
    area_km = [0, 0, 24, 8]
    speed_mps = [1, 12]
    transponder_share = 0.7
    false_position_share = 0.2
    [[targets]]
    domain = 'air'
    count = 10
    area_km = [0, 0, 24, 8]
    speed_mps = [80, 200]
    transponder_share = 0.7
    [[targets]]
    domain = 'surface'
    count = 4
    area_km = [0, 70, 20, 80]
    speed_mps = [1, 12]
    transponder_share = 1";

fn count_names(picture: &Picture) -> usize {
    let identities = picture.tracks.iter().filter_map(|track| track.identity.as_ref());
    identities.filter(|identity| !identity.description.name.is_empty()).count()
}

#[test]
fn global_and_partial_pictures_have_identities_and_keep_every_promise() {
    let scenario = Scenario::parse(SCENARIO, Path::new("test.toml")).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let options = Options { client_radar: Some(NodeId(4)), ..Options::default() };
    let failures = check_scenario(&scenario, options, directory.path()).unwrap().failures;
    assert_eq!(Vec::from_iter(failures.iter().map(|failure| &failure.detail)), [""; 0]);

    let mut store = PictureStore::open(&[directory.path().to_owned()]).unwrap();
    let mut pictures = Vec::<Arc<Picture>>::new();
    read_records(directory.path(), |record| {
        if let Entry::Received { digest, .. } = record.entry {
            pictures.push(store.load(digest).unwrap());
        }
    })
    .unwrap();
    let last = pictures.last().unwrap();
    let transponders = last.tracks.iter().filter_map(|t| t.identity.as_ref()?.transponder);
    let statuses: Vec<_> = transponders.map(|transponder| transponder.status).collect();
    for expected in [Confirmed, Disagrees, Unverified, Unseen] {
        assert!(statuses.contains(&expected), "no {expected:?} in {statuses:?}");
    }
    let later = pictures.iter().filter(|picture| picture.cycle + 70 > last.cycle);
    let (global, partial): (Vec<_>, Vec<_>) = later.partition(|p| p.scope == Scope::Global);
    let min_count = count_names(last) * 9 / 10;
    assert!(min_count >= 20 && global.iter().all(|picture| count_names(picture) >= min_count));
    assert!(count_names(partial.last().unwrap()) >= min_count);
}
