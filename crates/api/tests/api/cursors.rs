//! Clients resume across nodes, partitions, epochs and unconfirmed clocks.

use std::{
    io::{self, BufRead, BufReader},
    ops::{Range, RangeInclusive},
    sync::Arc,
    thread,
    time::Duration,
};

use serde_json::{Value, json};
use trackmesh_api::{History, HistorySummary, NodeRequest, TrackHistory};
use trackmesh_client::{Client, ClientConfig};
use trackmesh_types::{Cycle, EpochId, NodeId, Picture, Scope, Timeline, TrackId};

use crate::support::*;

const NEW_EPOCH: EpochId = EpochId(0xAB);

fn convert_to_new_epoch(picture: &Arc<Picture>) -> Arc<Picture> {
    Picture { epoch: NEW_EPOCH, ..(**picture).clone() }.into()
}

/// Returns `picture` as a node builds it whose unconfirmed clock is an hour ahead.
fn convert_to_unconfirmed(picture: &Picture) -> Arc<Picture> {
    let cycle = picture.cycle + 3600;
    Arc::new(Picture {
        cycle,
        time: cycle.start_time(),
        is_time_confirmed: false,
        scope: Scope::Partial { root: NodeId(9), since: Cycle(FIRST_CYCLE + 3600) },
        previous_cycle: Some(cycle - 1),
        ..picture.clone()
    })
}

fn fetch_next(node: &TestNode, query: &str) -> Value {
    let (status, body) = node.fetch_json(&format!("/v1/picture?{query}"));
    assert_eq!(status, 200, "{query}: {body}");
    body
}

/// Returns the query that continues after the answer `body`.
fn format_resumption(body: &Value) -> String {
    format!("cursor={}", body["cursor"].as_str().unwrap())
}

#[test]
fn a_cursor_gives_a_reset_exactly_if_its_epoch_or_partition_differs() {
    let global = generate_pictures(4, 50);
    let partial = Vec::from_iter(global.iter().map(|picture| convert_to_partial(picture)));
    let scope = Scope::Partial { root: NodeId(9), since: Cycle(FIRST_CYCLE - 1) };
    let other = Vec::from_iter(global.iter().map(|it| Picture { scope, ..(**it).clone() }.into()));
    let recovered = Vec::from_iter(global.iter().map(convert_to_new_epoch));
    let sequences = [global, partial, other, recovered];
    let nodes = sequences.each_ref().map(|pictures| {
        let node = TestNode::start_root(&[]);
        node.start_confirming_reads();
        node.publish_pictures(&pictures[..2]);
        node
    });
    let queries = nodes.each_ref().map(|node| format_resumption(&fetch_next(node, "")));
    for (index, (node, pictures)) in nodes.iter().zip(&sequences).enumerate() {
        pictures[2..].iter().for_each(|picture| node.publish_saved_picture(picture, true));
        for (query_index, query) in queries.iter().enumerate() {
            let body = fetch_next(node, query);
            assert_eq!(body["reset"], query_index != index, "{query} on node {index}");
            let first_index = if query_index == index { 2 } else { 3 };
            assert_eq!(parse_ids(&body["ended"]), list_ended_ids(&pictures[first_index..]));
        }
    }
}

#[test]
fn after_gives_a_reset_and_every_end_if_another_node_may_have_served_that_cycle() {
    // What happens in cycle 105, and the last `after` that needs a reset.
    for (event, last_ambiguous) in [
        ("nothing", 103),
        ("a radar is silent", 108),
        ("a replica is silent", 108),
        ("this replica starts", 108),
        ("this replica serves a partition", 105),
    ] {
        let mut pictures = generate_pictures(11, 50);
        Arc::make_mut(&mut pictures[5]).radars[0].age_cycles =
            u32::from(event == "a radar is silent");
        let node = TestNode::start_root(&pictures);
        let first_index = if event == "this replica starts" { 5 } else { 0 };
        for (index, picture) in pictures.iter().enumerate().skip(first_index) {
            if index == 5 && event == "this replica serves a partition" {
                node.publish_picture(&convert_to_partial(picture));
            }
            node.publish_saved_picture(picture, index == 5 && event == "a replica is silent");
        }
        for after in 101..110 {
            let body = fetch_next(&node, &format!("after={after}"));
            assert_eq!(body["reset"], after <= last_ambiguous, "{event}, after={after}");
            assert_eq!(parse_ids(&body["ended"]), list_ended_ids(&pictures[after - 99..]));
            assert_eq!(fetch_next(&node, &format!("after={after}&scope=global"))["reset"], false);
        }
    }
}

#[test]
fn after_gives_a_reset_in_a_partition_unless_the_request_names_that_partition() {
    let pictures = generate_pictures(3, 50);
    let node = TestNode::start_root(&[]);
    pictures.iter().for_each(|picture| node.publish_picture(&convert_to_partial(picture)));
    for (query, expected) in [("after=100", true), ("after=100&after_scope=9-100", false)] {
        let body = fetch_next(&node, query);
        assert_eq!(body["reset"], expected, "{query}");
        assert_eq!(parse_ids(&body["ended"]), list_ended_ids(&pictures[1..]));
    }
}

#[test]
fn after_gives_a_reset_across_a_new_epoch_and_during_a_conflict() {
    let mut pictures = generate_pictures(8, 50);
    pictures[3..].iter_mut().for_each(|picture| *picture = convert_to_new_epoch(picture));
    let (steady, restarted) = (TestNode::start_root(&pictures), TestNode::start_root(&pictures));
    steady.publish_pictures(&pictures[..7]);
    restarted.publish_pictures(&pictures[6..7]);
    let is_reset = |node: &TestNode, after: u64| {
        fetch_next(node, &format!("after={after}&scope=global"))["reset"] == true
    };
    for node in [&steady, &restarted] {
        assert_eq!([101, 102, 103].map(|after| is_reset(node, after)), [true, true, false]);
    }
    Arc::make_mut(&mut pictures[7]).has_epoch_conflict = true;
    steady.publish_picture(&pictures[7]);
    assert!(is_reset(&steady, 106));
    assert_eq!(
        fetch_next(&steady, &format!("cursor={}", get_cursor(&pictures[6])))["reset"],
        false
    );
}

#[test]
fn a_cursor_far_ahead_of_a_new_epoch_is_refused_with_the_remedy() {
    let pictures = generate_pictures(1, 5);
    let node = TestNode::start_root(&[]);
    node.publish_picture(&convert_to_new_epoch(&pictures[0]));
    let cursor = get_cursor(&Picture::create_empty(Cycle(3700), Scope::Global));
    for path in ["/v1/picture", "/v1/stream"] {
        let (status, body) = node.fetch_json(&format!("{path}?cursor={cursor}"));
        assert_eq!(status, 409);
        assert!(body["error"].as_str().unwrap().contains("--min-cycle 3700"), "{body}");
    }
}

#[test]
fn an_unconfirmed_clock_numbers_each_answer_after_the_last_cycle_of_its_client() {
    let pictures = generate_pictures(8, 50);
    let node = TestNode::start_root(&pictures);
    node.start_confirming_reads();
    node.publish_picture(&convert_to_unconfirmed(&pictures[2]));
    assert_eq!(fetch_next(&node, "")["cycle"], 3);
    let first = fetch_next(&node, &format!("cursor={}", get_cursor(&pictures[0])));
    let summarize = |body: &Value| json!([body["cycle"], body["time_confirmed"], body["reset"]]);
    assert_eq!((summarize(&first), &first["time"]), (json!([101, false, true]), &json!(3702)));
    pictures[3..5].iter().for_each(|it| node.publish_picture(&convert_to_unconfirmed(it)));
    let second = fetch_next(&node, &format!("format=geojson&{}", format_resumption(&first)));
    assert_eq!(summarize(&second), json!([102, false, false]));
    assert_eq!(parse_ids(&second["ended"]), list_ended_ids(&pictures[3..5]));
    let features = second["features"].as_array().unwrap();
    assert!(features.len() == 50 && features.iter().all(|it| it["properties"]["cycle"] == 102));
    node.publish_picture(&pictures[5]);
    assert_eq!(
        summarize(&fetch_next(&node, &format_resumption(&second))),
        json!([105, true, true])
    );
}

#[test]
fn after_gets_each_unconfirmed_picture_at_most_once() {
    let pictures =
        Vec::from_iter(generate_pictures(4, 5).iter().map(|it| convert_to_unconfirmed(it)));
    let node = TestNode::start_root(&[]);
    node.publish_picture(&pictures[0]);
    let body = thread::scope(|scope| {
        let client = scope.spawn(|| fetch_next(&node, "after=50"));
        node.wait_for_request(|request| {
            matches!(request, NodeRequest::Subscribe { .. }).then_some(())
        });
        node.publish_picture(&pictures[1]);
        client.join().unwrap()
    });
    assert_eq!(json!([body["cycle"], body["time"], body["reset"]]), json!([51, 3701, true]));
    let response = node.build_request("/v1/stream?format=json&after=51").send().unwrap();
    let mut lines = BufReader::new(response).lines().map(Result::unwrap);
    for (picture, expected) in pictures[2..].iter().zip([json!([52, true]), json!([53, false])]) {
        node.publish_picture(picture);
        let body: Value = serde_json::from_str(&lines.find(|it| !it.is_empty()).unwrap()).unwrap();
        assert_eq!(json!([body["cycle"], body["reset"]]), expected);
    }
}

#[test]
fn after_gets_every_end_of_the_unconfirmed_pictures_that_it_skips() {
    let pictures = generate_pictures(7, 50);
    let node = TestNode::start_root(&[]);
    node.start_confirming_reads();
    node.publish_picture(&convert_to_unconfirmed(&pictures[0]));
    let mut body = fetch_next(&node, "");
    for skipped in pictures[1..].chunks(3) {
        skipped.iter().for_each(|picture| node.publish_picture(&convert_to_unconfirmed(picture)));
        let after = body["cycle"].as_u64().unwrap();
        body = fetch_next(&node, &format!("after={after}"));
        assert_eq!(json!([body["cycle"], body["reset"]]), json!([after + 1, true]));
        assert_eq!(parse_ids(&body["ended"]), list_ended_ids(skipped));
    }
}

#[test]
fn the_client_library_follows_an_unconfirmed_partition_back_to_the_global_picture() {
    let pictures = generate_pictures(8, 50);
    let node = TestNode::start_radar();
    node.start_confirming_reads();
    let config = ClientConfig { base_urls: vec![node.build_url("")], ..Default::default() };
    let client = Client::connect(config).unwrap();
    let unconfirmed = [3, 4, 5].map(|index| convert_to_unconfirmed(&pictures[index]));
    let sequence = [&pictures[0]].into_iter().chain(&unconfirmed).chain([&pictures[6]]);
    let updates = sequence.map(|picture| {
        // Only a live picture is streamed.
        let update = (0..60).find_map(|_| {
            node.publish_picture(picture);
            client.receive_update(Duration::from_millis(500))
        });
        let update = update.unwrap();
        assert_eq!(update.picture.tracks, picture.tracks);
        (update.picture.cycle.0, update.changes.reset)
    });
    let expected = [(100, false), (101, true), (102, false), (103, false), (106, true)];
    assert_eq!(Vec::from_iter(updates), expected);
}

/// Saves in `NEW_EPOCH`, and also holds the released one.
struct TwoEpochs {
    current: MemoryHistory,
    former: Arc<MemoryHistory>,
}

impl History for TwoEpochs {
    fn open_epoch(&self, epoch: EpochId) -> io::Result<Option<Arc<dyn History>>> {
        Ok((epoch == EpochId::RELEASED).then(|| self.former.clone() as _))
    }

    fn get_epoch(&self) -> EpochId {
        NEW_EPOCH
    }

    fn read_summary(&self) -> HistorySummary {
        self.current.read_summary()
    }

    fn read_timeline(&self, spans_gaps: bool, cycles: Range<Cycle>) -> io::Result<Timeline> {
        self.current.read_timeline(spans_gaps, cycles)
    }

    fn subtract_saved_cycles(&self, end: Cycle, cycle_count: u64) -> io::Result<Cycle> {
        self.current.subtract_saved_cycles(end, cycle_count)
    }

    fn visit_pictures(
        &self,
        cycles: RangeInclusive<Cycle>,
        visit: &mut dyn FnMut(Arc<Picture>),
    ) -> io::Result<()> {
        self.current.visit_pictures(cycles, visit)
    }

    fn read_track(&self, id: TrackId, cycles: RangeInclusive<Cycle>) -> io::Result<TrackHistory> {
        self.current.read_track(id, cycles)
    }
}

#[test]
fn the_history_routes_read_the_epoch_of_the_request_without_a_majority() {
    let former = generate_pictures(6, 5);
    let current = Vec::from_iter(former[..3].iter().map(convert_to_new_epoch));
    let id = former[5].tracks[0].id;
    let history =
        TwoEpochs { current: MemoryHistory(current.clone()), former: MemoryHistory(former).into() };
    let node = TestNode::start_with_history(Default::default(), Some(Arc::new(history)));
    node.publish_pictures(&current);
    let fetch = |path: &str| node.fetch_json(&format!("{path}epoch={}", EpochId::RELEASED));
    assert_eq!(fetch("/v1/pictures?").1, json!({"first": 100, "last": 105}));
    assert_eq!(fetch("/v1/pictures/102?").1["epoch"], EpochId::RELEASED.to_string());
    assert_eq!(fetch("/v1/pictures/106?").0, 404);
    assert_eq!(fetch("/v1/timeline?").1["last"], 105);
    assert_eq!(fetch("/v1/timeline/104?").1["cycle"], 104);
    assert_eq!(fetch(&format!("/v1/tracks/{id}?from=105&")).1["points"][0]["cycle"], 105);
    for query in [String::new(), format!("epoch={NEW_EPOCH}")] {
        let (_, body) = node.fetch_json(&format!("/v1/pictures/102?{query}"));
        assert_eq!(body["epoch"], NEW_EPOCH.to_string());
    }
    assert_eq!(node.fetch_json("/v1/pictures?epoch=00000000000000ff").0, 404);
}
