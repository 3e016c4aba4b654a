//! The answers of a replica whose archive has a gap.

use std::sync::Arc;

use trackmesh_api::ApiConfig;
use trackmesh_archive::{ArchiveReader, DiskFileSystem, FileSystem, MemoryFileSystem};
use trackmesh_types::PartialHistory::{Abandoned, Disputed, Temporary, Unrecoverable};

use crate::support::{TestNode, generate_pictures};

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
    let history = Arc::new(ArchiveReader::open(disk).unwrap());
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
fn an_abandoned_history_is_not_served() {
    let pictures = generate_pictures(3, 2);
    let node = TestNode::start_root(&pictures);
    let picture_path = format!("/v1/pictures/{}", pictures[1].cycle);
    for state in [Abandoned, Disputed] {
        node.status.lock().unwrap().replica.as_mut().unwrap().partial_history = Some(state);
        for path in [&picture_path, "/v1/pictures", "/v1/tracks/1", "/v1/timeline?local=true"] {
            assert_eq!(node.fetch_json(path).0, 503, "{path}");
        }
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
