use std::{fs, path::Path, sync::Arc};

use reqwest::Method;
use serde_json::{Value, json};
use trackmesh_api::{ApiConfig, NodeRequest};
use trackmesh_types::{
    CREW_CHANGE_WINDOW, CrewAnswer, CrewChange, CrewOutcome, Cycle, Publication,
};

use crate::support::{FIRST_CYCLE, TestNode, convert_to_partial, generate_pictures};

const TOKEN: &str = "token-of-the-crew-aboard";

/// The radar is cut off, and has no picture.
fn start_radar(path: &Path) -> TestNode {
    let (outbox_file, write_token) = (Some(path.to_owned()), Some(TOKEN.into()));
    let node = TestNode::start(ApiConfig { outbox_file, write_token, ..Default::default() }, None);
    node.status.lock().unwrap().scope = None;
    node
}

fn send_request(
    node: &TestNode,
    method: Method,
    path: &str,
    nonce: u64,
    body: Value,
) -> (u16, Value) {
    let (http, request) = (node.build_request(path).bearer_auth(TOKEN))
        .header("content-type", "application/json")
        .header("change-id", format!("0-{nonce}"))
        .body(body.to_string())
        .build_split();
    let mut request = request.unwrap();
    *request.method_mut() = method;
    let response = http.execute(request).unwrap();
    (response.status().as_u16(), serde_json::from_str(&response.text().unwrap()).unwrap())
}

fn send_name(node: &TestNode, nonce: u64, name: &str) -> (u16, Value) {
    send_request(node, Method::PATCH, "/v1/marks/5", nonce, json!({ "name": name }))
}

fn wait_for_window(node: &TestNode) -> Vec<CrewChange> {
    node.wait_for_request(|request| match request {
        NodeRequest::CrewChanges(changes) => Some(changes),
        _ => None,
    })
}

#[test]
fn copies_of_a_change_are_one_entry_and_a_full_outbox_refuses_another() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("outbox.json");
    let node = start_radar(&path);
    let (status, answer) = send_name(&node, 1, "Skiff");
    assert_eq!((status, &answer["state"]), (202, &json!("pending")));
    assert_eq!(send_name(&node, 2, &"x".repeat(65)).0, 400);
    let entry_path = format!("/v1/outbox/{}", answer["id"]);
    assert_eq!(send_request(&node, Method::DELETE, &entry_path, 3, json!({})).0, 409);
    assert_eq!(send_request(&node, Method::DELETE, "/v1/zones/1", 4, json!({})).0, 404);
    drop(node);

    let mut contents: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    contents["entries"] = json!(vec![contents["entries"][0].clone(); 200]);
    fs::write(&path, contents.to_string()).unwrap();
    let node = start_radar(&path);
    let window = wait_for_window(&node);
    assert_eq!((window.len(), window[0].expected.name.as_deref()), (CREW_CHANGE_WINDOW, Some("")));
    assert_eq!(send_name(&node, 1, "Skiff"), (202, answer));
    assert_eq!(send_name(&node, 5, "Launch").0, 429);
}

#[test]
fn an_outbox_that_cannot_be_read_or_written_takes_no_change_and_is_kept() {
    let directory = tempfile::tempdir().unwrap();
    let damaged_path = directory.path().join("outbox.json");
    fs::write(&damaged_path, r#"{"max_id": 7, "entr"#).unwrap();
    let unwritable_path = directory.path().join("absent/outbox.json");
    for (path, expected) in [(&damaged_path, "cannot read"), (&unwritable_path, "cannot write")] {
        let node = start_radar(path);
        let (status, answer) = send_name(&node, 1, "Skiff");
        assert!(status == 500 && answer["error"].as_str().unwrap().contains(expected), "{answer}");
        assert!(node.fetch_json("/v1/outbox").1["changes"][0].is_null());
    }
    assert_eq!(fs::read_to_string(damaged_path).unwrap(), r#"{"max_id": 7, "entr"#);
}

#[test]
fn an_alarm_of_a_partition_does_not_hide_a_saved_change_from_the_next_one() {
    let directory = tempfile::tempdir().unwrap();
    let node = start_radar(&directory.path().join("outbox.json"));
    let id = send_name(&node, 1, "Skiff").1["id"].as_u64().unwrap();
    let outcomes = vec![(id, CrewOutcome::Saved(Cycle(FIRST_CYCLE - 10)))];
    node.server.record_crew_answer(CrewAnswer { outcomes, max_id: id });
    while wait_for_window(&node).iter().all(|change| change.id != id) {}
    while !wait_for_window(&node).is_empty() {}
    let mut picture = convert_to_partial(&generate_pictures(1, 10)[0]);
    Arc::make_mut(&mut picture).annotations.advance_revision(Cycle(FIRST_CYCLE));
    let saved_revision_cycle = Some(Cycle(FIRST_CYCLE - 20));
    let publication = Publication { saved_revision_cycle, ..node.record_picture(&picture) };
    node.server.publish_picture(publication, None);
    send_name(&node, 2, "Launch");
    assert_eq!(wait_for_window(&node)[0].expected.name.as_deref(), Some("Skiff"));
}
