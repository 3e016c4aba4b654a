use std::{
    fs,
    path::Path,
    sync::{Arc, mpsc},
};

use serde_json::Value;
use trackmesh_api::ApiConfig;
use trackmesh_archive::DiskFileSystem;
use trackmesh_spool::{Spool, SpoolRole, list_segments};
use trackmesh_types::{NodeId, SegmentId, SpoolContact};

use crate::support::{TestNode, convert_to_partial, generate_pictures};

/// Returns the only segment, and the number of its rows.
fn record_segment(directory: &Path, picture_count: u64, track_count: usize) -> (SegmentId, usize) {
    let files = Arc::new(DiskFileSystem::new(directory));
    let mut spool = Spool::open(NodeId(9), SpoolRole::Root, files.clone()).unwrap();
    let pictures = generate_pictures(picture_count, track_count);
    pictures.iter().for_each(|picture| spool.record_picture(&convert_to_partial(picture)));
    (0..5).for_each(|_| spool.begin_cycle(SpoolContact::default()));
    let [id] = list_segments(&*files, 0..=u64::MAX).unwrap().try_into().unwrap();
    (id, pictures.iter().map(|picture| picture.tracks.len()).sum())
}

#[test]
fn an_answer_of_several_parts_is_one_document_and_is_encoded_as_the_client_reads() {
    let directory = tempfile::tempdir().unwrap();
    let (id, row_count) = record_segment(directory.path(), 50, 1500);
    let config = ApiConfig { spool_directory: Some(directory.path().into()), ..Default::default() };
    let (node, path) =
        (TestNode::start(config, None), format!("/v1/partitions/{id}?format=geojson"));
    #[derive(serde::Deserialize)]
    struct Collection {
        features: Vec<serde::de::IgnoredAny>,
    }
    let bytes = node.build_request(&path).send().unwrap().bytes().unwrap();
    assert!(bytes.len() > 24 << 20, "{}", bytes.len());
    assert_eq!(serde_json::from_slice::<Collection>(&bytes).unwrap().features.len(), row_count);

    let response = node.build_request(&path).send().unwrap();
    fs::remove_file(directory.path().join(format!("0/{id}"))).unwrap();
    assert!(response.bytes().is_err(), "the server held the whole answer");
}

#[test]
fn a_damaged_segment_is_reported_to_the_spool_and_an_incomplete_list_says_so() {
    let directory = tempfile::tempdir().unwrap();
    let (id, _) = record_segment(directory.path(), 2, 5);
    fs::write(directory.path().join(format!("0/{id}")), "damage").unwrap();
    let (sender, receiver) = mpsc::sync_channel(1);
    let config = ApiConfig {
        spool_directory: Some(directory.path().into()),
        unreadable_segments: Some(sender),
        ..Default::default()
    };
    let node = TestNode::start(config, None);
    assert_eq!(node.fetch_json(&format!("/v1/partitions/{id}")).0, 503);
    assert_eq!(receiver.try_recv(), Ok(id));
    node.status.lock().unwrap().spool.is_incomplete = true;
    assert_eq!(node.fetch_json("/v1/partitions").1["complete"], Value::Bool(false));
    assert_eq!(node.fetch_json("/v1/status").1["replica"]["history_complete"], Value::Bool(false));
}
