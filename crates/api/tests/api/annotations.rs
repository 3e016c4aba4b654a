use std::{sync::Arc, thread};

use reqwest::Method;
use serde_json::{Value, json};
use trackmesh_api::{ApiConfig, EditReply, NodeRequest, StartError};
use trackmesh_types::{AnnotationEdit, Cycle, Edit, EditError, EditResult, Picture};
use trackmesh_wire::generate_sample_annotations;

use crate::support::{TestNode, generate_pictures};

const READ_TOKEN: &str = "token-of-every-reader";
const WRITE_TOKEN: &str = "token-of-the-officers";

fn build_config() -> ApiConfig {
    let (token, write_token) = (Some(READ_TOKEN.into()), Some(WRITE_TOKEN.into()));
    ApiConfig { token, write_token, ..Default::default() }
}

/// `request_line` is a method and a path. Returns the status code and the body.
fn send_change(node: &TestNode, token: &str, request_line: &str, body: &Value) -> (u16, String) {
    let (method, path) = request_line.split_once(' ').unwrap();
    let (http, request) = (node.build_request(path).bearer_auth(token))
        .header("content-type", "application/json")
        .body(body.to_string())
        .build_split();
    let mut request = request.unwrap();
    *request.method_mut() = method.parse::<Method>().unwrap();
    let response = http.execute(request).unwrap();
    (response.status().as_u16(), response.text().unwrap())
}

fn wait_for_edit(node: &TestNode) -> (AnnotationEdit, EditReply) {
    node.wait_for_request(|request| match request {
        NodeRequest::Edit(_, _, Edit::Annotation(edit), reply) => Some((edit, reply)),
        _ => None,
    })
}

/// Returns the edit that the node got, and the answer of the server to its `result`.
fn answer_change(
    node: &TestNode,
    request_line: &str,
    body: &Value,
    result: EditResult,
) -> (AnnotationEdit, (u16, String)) {
    thread::scope(|scope| {
        let request = scope.spawn(|| send_change(node, WRITE_TOKEN, request_line, body));
        let (edit, reply) = wait_for_edit(node);
        reply.send_result(result);
        (edit, request.join().unwrap())
    })
}

#[test]
fn a_change_needs_the_write_token_and_a_replica() {
    let same_tokens = ApiConfig { write_token: Some(READ_TOKEN.into()), ..build_config() };
    assert!(matches!(same_tokens.validate(), Err(StartError::SameTokens)));
    let open_reading = ApiConfig { token: None, ..build_config() };
    for (config, saved, token, expected_status) in [
        (build_config(), Some(&[][..]), READ_TOKEN, 401),
        (open_reading, Some(&[]), "", 401),
        (ApiConfig::default(), Some(&[]), WRITE_TOKEN, 403),
        (build_config(), None, WRITE_TOKEN, 404),
    ] {
        let node = TestNode::start(config, saved);
        for line in ["DELETE /v1/marks/1", "DELETE /v1/zones/1", "POST /v1/acknowledgements"] {
            assert_eq!(send_change(&node, token, line, &json!({"alarms": []})).0, expected_status);
        }
    }
}

#[test]
fn each_result_of_an_edit_has_its_status() {
    let node = TestNode::start(build_config(), Some(&[]));
    for (result, expected_status, expected_text) in [
        (Ok(Cycle(7)), 200, r#"{"cycle":7}"#),
        (Err(EditError::Conflict("taken".into())), 409, "nothing was changed: taken"),
        (Err(EditError::NoMajority), 503, "cut off from the majority"),
        (Err(EditError::Unconfirmed), 504, "safe to repeat"),
    ] {
        let (_, (status, text)) = answer_change(&node, "DELETE /v1/marks/1", &json!({}), result);
        assert!(status == expected_status && text.contains(expected_text), "{status} {text}");
    }
}

#[test]
fn bad_input_is_refused_with_its_cause() {
    let node = TestNode::start(build_config(), Some(&[]));
    let build_zone = |vertices: &[[f64; 2]]| {
        let vertices: Vec<_> =
            vertices.iter().map(|[lat, lon]| json!({"lat": lat, "lon": lon})).collect();
        json!({"name": "Bay", "kind": "alarm", "vertices": vertices})
    };
    let edit_zone = |name: &str, value: Value| {
        let mut zone = build_zone(&[[0., 0.], [0., 1.], [1., 1.]]);
        (zone["max_speed_mps"], zone[name]) = (json!(5), value);
        zone
    };
    let arc: Vec<_> =
        (0..101).map(f64::from).map(|step| [step * step / 1e3, step / 10.0]).collect();
    let (mark, zone) = ("PATCH /v1/marks/1", "PUT /v1/zones/1");
    for (line, body, expected_status, expected_text) in [
        (mark, json!({}), 400, "sets none of"),
        (mark, json!({"nmae": "x"}), 400, "unknown field `nmae`"),
        (mark, json!({"classification": "pirate"}), 400, "expected one of"),
        (mark, json!({"name": "ø".repeat(65)}), 400, "65 characters; the limit is 64"),
        (mark, json!({"name": "a\nb"}), 400, "control character"),
        (mark, json!({"note": "x".repeat(501)}), 400, "the limit is 500"),
        (mark, json!({"note": "x".repeat(40_000)}), 413, "length limit"),
        ("PATCH /v1/marks/p1-5", json!({"name": "x"}), 400, "ID of a partition"),
        (zone, build_zone(&[[0., 0.], [1., 1.], [0., 0.]]), 400, "needs 3 vertices"),
        (zone, build_zone(&[[0., 0.], [91., 1.], [1., 1.]]), 400, "is not a position"),
        (zone, build_zone(&arc), 400, "101 positions; the limit is 100"),
        (zone, edit_zone("name", json!(" ")), 400, "needs a name"),
        (zone, edit_zone("id", json!(2)), 400, "differs from 1"),
        (zone, edit_zone("min_speed_mps", json!(6)), 400, "above the maximum"),
        (zone, edit_zone("min_speed_mps", json!(-1)), 400, "negative"),
        ("DELETE /v1/zones/9007199254740992", json!({}), 400, "above the limit"),
        ("POST /v1/acknowledgements", json!({"alarms": vec![1; 1001]}), 400, "the limit is 1000"),
    ] {
        let (status, text) = send_change(&node, WRITE_TOKEN, line, &body);
        assert!(status == expected_status && text.contains(expected_text), "{status} {text}");
    }
}

#[test]
fn changes_beyond_the_limit_of_concurrency_are_refused_at_once() {
    let node = TestNode::start(build_config(), Some(&[]));
    let delete_mark = || send_change(&node, WRITE_TOKEN, "DELETE /v1/marks/1", &json!({})).0;
    thread::scope(|scope| {
        let pending = [(); 16].map(|()| (scope.spawn(delete_mark), wait_for_edit(&node).1));
        assert_eq!(delete_mark(), 429);
        for (request, reply) in pending {
            reply.send_result(Ok(Cycle(1)));
            assert_eq!(request.join().unwrap(), 200);
        }
    });
}

#[test]
fn a_zone_of_a_saved_cycle_can_be_written_back_as_it_was_read() {
    let mut pictures = generate_pictures(2, 10);
    let Picture { annotations, cycle, .. } = Arc::make_mut(&mut pictures[1]);
    *annotations = generate_sample_annotations(annotations, *cycle);
    let node = TestNode::start(ApiConfig { token: None, ..build_config() }, Some(&pictures));
    assert_eq!(node.fetch_json("/v1/annotations?cycle=100").1["zones"], json!([]));
    assert_eq!(node.fetch_json("/v1/annotations?cycle=99").0, 404);
    let (_, saved) = node.fetch_json("/v1/annotations?cycle=101");
    node.publish_pictures(&pictures);
    thread::scope(|scope| {
        scope.spawn(|| node.confirm_next_read());
        assert_eq!(node.fetch_json("/v1/annotations").1, saved);
    });
    let zone = &pictures[1].annotations.zones[0];
    let line = format!("PUT /v1/zones/{}", zone.id);
    let (edit, _) = answer_change(&node, &line, &saved["zones"][0], Ok(Cycle(102)));
    let (fields, expected_revision) = (Some(zone.fields.clone()), Some(zone.revision));
    assert_eq!(edit, AnnotationEdit::Zone { id: zone.id, fields, expected_revision });
}

#[test]
fn no_condition_is_ignored() {
    let node = TestNode::start(build_config(), Some(&[]));
    let vertices = json!([{"lat": 0, "lon": 0}, {"lat": 0, "lon": 1}, {"lat": 1, "lon": 1}]);
    let zone = json!({"name": "Bay", "kind": "alarm", "vertices": vertices});
    for (line, body) in
        [("PUT /v1/zones/1?revision=5", zone), ("DELETE /v1/zones/1", json!({"revision": 5}))]
    {
        let (edit, _) = answer_change(&node, line, &body, Ok(Cycle(1)));
        assert!(matches!(edit, AnnotationEdit::Zone { expected_revision: Some(5), .. }), "{line}");
    }
    let condition = json!({"expected": {"note": "nets out\n"}});
    let (edit, _) = answer_change(&node, "DELETE /v1/marks/1", &condition, Ok(Cycle(1)));
    let AnnotationEdit::RemoveMark { expected, .. } = edit else { panic!("{edit:?}") };
    assert_eq!(expected.note.unwrap(), "nets out");
    for (line, body, expected_status, expected_text) in [
        ("DELETE /v1/zones/1?revision=4", json!({"revision": 5}), 400, "4 in the query"),
        ("DELETE /v1/marks/1", json!({"revision": 5}), 400, "unknown field `revision`"),
        ("PATCH /v1/marks/1?expected=x", json!({"name": "x"}), 400, "unknown field `expected`"),
        ("GET /v1/status?bref=true", json!({}), 400, "unknown field `bref`"),
        ("PUT /v1/marks/1", json!({}), 405, r#"{"error":"/v1/marks/1 does not take"#),
    ] {
        let (status, text) = send_change(&node, WRITE_TOKEN, line, &body);
        assert!(status == expected_status && text.contains(expected_text), "{status} {text}");
    }
}

#[test]
fn a_change_id_reaches_the_node_unless_it_is_malformed() {
    let node = TestNode::start(build_config(), Some(&[]));
    let send_deletion = |change_id| {
        let builder = node.build_request("/v1/zones/1").bearer_auth(WRITE_TOKEN);
        let (http, request) = builder.header("change-id", change_id).build_split();
        let mut request = request.unwrap();
        *request.method_mut() = Method::DELETE;
        http.execute(request).unwrap().status().as_u16()
    };
    assert_eq!(["", "12", "12-x", "-1-2"].map(send_deletion), [400; 4]);
    thread::scope(|scope| {
        scope.spawn(|| send_deletion("12-34"));
        let id = node.wait_for_request(|request| match request {
            NodeRequest::Edit(_, _, Edit::IdentifiedAnnotation(id, _), _) => Some(id),
            _ => None,
        });
        assert_eq!((id.saved_cycle, id.nonce), (Cycle(12), 34));
    });
}
