//! The answers of a replica whose archive has a gap.

use std::sync::Arc;

use trackmesh_api::{ApiConfig, ArchiveHistory};
use trackmesh_archive::{Archive, DiskFileSystem, FileSystem, MemoryFileSystem};
use trackmesh_replication::{
    EncodedPicture, Entry, EpochBranch, EpochPin, LogPosition, Payload, Storage,
};
use trackmesh_types::PartialHistory::{Conflicting, Temporary, Unrecoverable};
use trackmesh_types::{Cycle, EpochId, NodeId, ReplicaState};

use crate::support::{TestNode, convert_to_partial, generate_pictures};

/// It holds the cycles from 1,800,000,003 to 1,800,000,005. Two earlier ones are in the history.
const LOG_PATH: &str = "log/000000000003.seg";

#[test]
fn a_gap_fails_only_the_requests_that_depend_on_it() {
    let golden = DiskFileSystem::new(concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../archive/tests/golden/version-2"
    ));
    let disk = Arc::new(MemoryFileSystem::new());
    disk.write_file_atomically(LOG_PATH, &golden.read_file(LOG_PATH).unwrap()).unwrap();
    let history = Arc::new(ArchiveHistory::new(&Archive::open(disk).unwrap()));
    let node = TestNode::start_with_history(ApiConfig::default(), Some(history));
    // With `None`, the status has not caught up with the archive yet.
    for (partial_history, listing_status) in
        [(None, 503), (Some(Temporary), 503), (Some(Unrecoverable), 200)]
    {
        for replica in node.status.lock().unwrap().replica.iter_mut() {
            (replica.history_complete, replica.partial_history) =
                (partial_history.is_none(), partial_history);
        }
        for (path, expected) in [
            ("/v1/pictures/1800000002", 503),
            ("/v1/tracks/1?from=1800000002", 503),
            ("/v1/timeline/1800000002", 503),
            ("/v1/pictures/1800000004", 200),
            ("/v1/tracks/1?from=1800000003", 200),
            ("/v1/pictures", listing_status),
            ("/v1/timeline?local=true", listing_status),
            ("/v1/timeline/1800000004", listing_status),
            ("/v1/pictures?from=1", 400),
            ("/v1/timeline?from=1", 400),
            ("/v1/timeline/1800000004?from=1", 400),
        ] {
            assert_eq!(node.fetch_json(path).0, expected, "{path} with {partial_history:?}");
        }
    }
}

#[test]
fn the_cycles_that_a_clock_step_skips_do_not_count_towards_a_track_history() {
    let mut pictures = generate_pictures(3, 20);
    Arc::make_mut(&mut pictures[2]).cycle.0 += 2 * 86_400;
    let node = TestNode::start_root(&pictures);
    for query in ["", "?from=100"] {
        let (_, body) = node.fetch_json(&format!("/v1/tracks/{}{query}", pictures[2].tracks[0].id));
        assert_eq!(body["points"].as_array().map(Vec::len), Some(3), "{body}");
    }
}

#[test]
fn a_conflicting_history_is_not_served() {
    let pictures = generate_pictures(3, 2);
    let node = TestNode::start_root(&pictures);
    let picture_path = format!("/v1/pictures/{}", pictures[1].cycle);
    node.status.lock().unwrap().replica.as_mut().unwrap().partial_history = Some(Conflicting);
    for path in [&picture_path, "/v1/pictures", "/v1/tracks/1", "/v1/timeline?local=true"] {
        assert_eq!(node.fetch_json(path).0, 503, "{path}");
    }
}

#[test]
fn a_replica_that_restarts_without_a_majority_serves_its_cycles_and_denies_no_later_one() {
    let pictures = generate_pictures(4, 2);
    let node = TestNode::start_root(&pictures[..3]);
    let (held, later) = (pictures[2].cycle, pictures[3].cycle);
    let set_status = |leader, newest_saved_cycle| {
        let mut status = node.status.lock().unwrap();
        let replica = status.replica.as_mut().unwrap();
        (replica.state, replica.history_complete) = (ReplicaState::Recovering, false);
        (replica.leader, replica.newest_saved_cycle) = (leader, newest_saved_cycle);
    };
    let assert_listing_status = |expected| {
        let paths = [format!("/v1/timeline/{held}"), format!("/v1/tracks/1?to={held}")];
        let paths = paths.iter().map(String::as_str);
        for path in paths.chain(["/v1/pictures", "/v1/timeline?local=true"]) {
            assert_eq!(node.fetch_json(path).0, expected, "{path}");
        }
    };
    // Until it serves a partial picture, a majority may be about to bring it up to date.
    set_status(None, Some(held));
    assert_listing_status(503);
    node.start_confirming_reads();
    node.publish_picture(&convert_to_partial(&pictures[3]));
    assert_listing_status(200);
    for path in [
        format!("/v1/pictures/{later}"),
        format!("/v1/timeline/{later}"),
        format!("/v1/tracks/1?to={later}"),
        "/v1/timeline".to_owned(),
    ] {
        assert_eq!(node.fetch_json(&path).0, 503, "{path}");
    }
    for (leader, newest_saved_cycle) in [(Some(NodeId(2)), Some(held)), (None, None)] {
        set_status(leader, newest_saved_cycle);
        assert_listing_status(503);
    }
}

#[test]
fn a_request_waits_for_the_sync_of_an_entry_that_the_other_replicas_have_committed() {
    let node = TestNode::start_root(&generate_pictures(2, 5));
    let set_complete = |is_complete| {
        node.status.lock().unwrap().replica.as_mut().unwrap().history_complete = is_complete;
    };
    for path in ["/v1/pictures", "/v1/tracks/1", "/v1/timeline?local=true"] {
        set_complete(false);
        let request = node.build_request(path);
        let response = std::thread::spawn(move || request.send().unwrap());
        std::thread::sleep(std::time::Duration::from_millis(100));
        set_complete(true);
        assert_eq!(response.join().unwrap().status(), 200, "{path}");
    }
}

#[test]
fn an_earlier_epoch_answers_for_its_inherited_cycles_and_states_its_doubt_about_the_last() {
    let (disk, pictures) = (Arc::new(MemoryFileSystem::new()), generate_pictures(3, 2));
    let (mut archive, id) = (Archive::create(disk.clone()).unwrap(), EpochId(7));
    for (index, picture) in (1..).zip(&pictures) {
        let base = pictures[..index as usize - 1].last().map(|base| &**base);
        let bytes = trackmesh_wire::encode_picture(picture, base).into();
        let payload = Payload::Picture(EncodedPicture { cycle: picture.cycle, bytes });
        let entry = Entry { position: LogPosition { term: 1, index }, payload };
        archive.append_entries(1, &[entry]).unwrap();
        if index == 2 {
            let members = vec![NodeId(1)];
            let branch = EpochBranch { id, min_cycle: Cycle(0), members, omitted: Vec::new() };
            archive
                .get_stored_epochs()
                .begin_epoch(EpochId::RELEASED, &branch, Some(picture.cycle))
                .unwrap();
        }
    }
    archive.mark_committed(1);
    let pin = EpochPin { epoch: id, ..EpochPin::default() };
    let history = ArchiveHistory::new(&Archive::open_replica(disk, pin, false).unwrap());
    let node = TestNode::start_with_history(ApiConfig::default(), Some(Arc::new(history)));
    let (first, epoch) = (pictures[0].cycle, EpochId::RELEASED);
    for (offset, option, expected) in
        [(0, "", 200), (1, "", 200), (2, "", 503), (2, "&unconfirmed=true", 200), (3, "", 404)]
    {
        let path = format!("/v1/pictures/{}?epoch={epoch}{option}", first + offset);
        assert_eq!(node.fetch_json(&path).0, expected, "{path}");
    }
}
