use std::{
    io::{BufRead, BufReader, Write},
    net::TcpStream,
    sync::Arc,
    thread,
};

use serde_json::{Value, json};
use trackmesh_api::NodeRequest;
use trackmesh_types::{
    BoundingBox, Cycle, GeoPoint, NodeId, NodeStatus, Publication, TrackId, TrackOrigin,
};

use crate::support::*;

#[test]
fn a_read_without_after_returns_the_picture_that_the_node_confirms() {
    let (node, pictures) = (TestNode::start_radar(), generate_pictures(2, 50));
    node.publish_pictures(&pictures[..1]);
    let (_, body) = thread::scope(|scope| {
        let client = scope.spawn(|| node.fetch_json("/v1/picture"));
        let request_id = node.wait_for_request(|request| match request {
            NodeRequest::Read { request_id, .. } => Some(request_id),
            _ => None,
        });
        node.publish_pictures(&pictures[1..]);
        node.server.confirm_read(request_id);
        client.join().unwrap()
    });
    assert_eq!((&body["cycle"], &body["scope"]), (&json!(101), &json!("global")));
}

#[test]
fn an_unconfirmed_read_fails_instead_of_returning_an_old_picture() {
    let node = TestNode::start_root(&[]);
    node.publish_pictures(&generate_pictures(1, 50));
    assert_eq!(node.fetch_json("/v1/picture").0, 503);
}

#[test]
fn after_reports_every_end_and_origin_from_memory_or_from_the_archive() {
    let pictures = generate_pictures(8, 500);
    let (steady, restarted) = (TestNode::start_root(&[]), TestNode::start_root(&pictures));
    steady.publish_pictures(&pictures);
    restarted.publish_pictures(&pictures[7..]);
    for node in [steady, restarted] {
        let (_, body) = node.fetch_json("/v1/picture?after=102");
        assert_eq!(body["reset"], false);
        assert_eq!(parse_ids(&body["ended"]), list_ended_ids(&pictures[3..]));
        let tracks = body["tracks"].as_array().unwrap();
        assert_eq!(tracks.iter().filter(|track| track["split_from"] == "1").count(), 5);
    }
}

#[test]
fn unknown_changes_give_a_reset() {
    let pictures = generate_pictures(8, 50);
    let node = TestNode::start_root(&pictures[5..]);
    node.publish_pictures(&pictures[7..]);
    assert_eq!(node.fetch_json("/v1/picture?after=102").1["reset"], true);
    assert_eq!(node.fetch_json("/v1/picture?after=104").1["reset"], false);
}

#[test]
fn a_replica_that_is_catching_up_refuses_instead_of_dropping_ends() {
    let pictures = generate_pictures(8, 50);
    let (refilling, lagging) =
        (TestNode::start_root(&pictures[5..]), TestNode::start_root(&pictures[..4]));
    refilling.status.lock().unwrap().replica.as_mut().unwrap().history_complete = false;
    for node in [refilling, lagging] {
        node.publish_pictures(&pictures[7..]);
        assert_eq!(node.fetch_json("/v1/picture?after=102").0, 503);
        assert_eq!(node.fetch_json("/v1/picture?after=106").1["reset"], false);
    }
}

#[test]
fn a_change_of_scope_gives_a_reset() {
    let pictures = generate_pictures(4, 50);
    let node = TestNode::start_root(&pictures);
    node.publish_pictures(&[pictures[0].clone(), convert_to_partial(&pictures[1])]);
    let (_, body) = node.fetch_json("/v1/picture?after=100");
    assert_eq!((&body["scope"], &body["reset"]), (&json!("partial"), &json!(true)));
    assert_eq!(body["partition"], json!({"root": 9, "since": 100}));
    node.publish_pictures(&pictures[2..]);
    assert_eq!(node.fetch_json("/v1/picture?after=101").1["reset"], true);
    assert_eq!(node.fetch_json("/v1/picture?after=101&scope=global").1["reset"], false);
    assert_eq!(node.fetch_json("/v1/picture?after=102").1["reset"], false);
}

#[test]
fn a_client_that_skipped_the_partial_pictures_gets_every_end() {
    let pictures = generate_pictures(6, 50);
    for node in [TestNode::start_radar(), TestNode::start_root(&pictures)] {
        node.publish_pictures(&pictures[..3]);
        node.publish_pictures(&[2, 3].map(|index| convert_to_partial(&pictures[index])));
        pictures.iter().for_each(|picture| drop(node.record_picture(picture)));
        // The node served cycle 102 in both scopes, and can have renumbered any earlier one.
        for (query, expected_reset, first_index) in [
            (&*format!("cursor={}", get_cursor(&pictures[0])), false, 1),
            ("after=101&scope=global", false, 2),
            ("after=102", true, 3),
            ("after=102&after_scope=global", false, 3),
            ("after=101&after_scope=9-100&scope=global", true, 5),
        ] {
            for path in ["/v1/picture", "/v1/stream"] {
                node.publish_picture(&pictures[5]);
                let response = node.build_request(&format!("{path}?format=json&{query}")).send();
                let line = BufReader::new(response.unwrap()).lines().next().unwrap().unwrap();
                let body: Value = serde_json::from_str(&line).unwrap();
                assert_eq!(body["reset"], expected_reset, "{path}?{query}");
                assert_eq!(parse_ids(&body["ended"]), list_ended_ids(&pictures[first_index..]));
            }
        }
    }
}

#[test]
fn a_restarted_replica_reads_the_changes_that_a_radar_needs_from_its_archive() {
    let pictures = generate_pictures(6, 50);
    let node = TestNode::start_root(&pictures);
    node.server.read_archived_changes(Cycle(101), pictures[5].clone());
    let changes = node.wait_for_request(|request| match request {
        NodeRequest::ArchivedChanges { after, log } => log.collect_changes(after, &pictures[5]),
        _ => None,
    });
    let ended_ids: Vec<_> = changes.ended.iter().map(|ended| ended.id).collect();
    assert_eq!((changes.reset, ended_ids), (false, list_ended_ids(&pictures[2..])));
}

#[test]
fn a_radar_pulls_the_ends_that_it_lacks_before_it_answers() {
    let pictures = generate_pictures(6, 50);
    for (first_index, expected_reset) in [(1, false), (5, true)] {
        let node = TestNode::start_radar();
        let publish_pulled = |picture, after| {
            let pulled_after = Some(Cycle(after));
            node.server.publish_picture(
                Publication { pulled_after, ..node.record_picture(picture) },
                None,
            );
        };
        publish_pulled(&pictures[4], 103);
        let (_, body) = thread::scope(|scope| {
            let client = scope.spawn(|| node.fetch_json("/v1/picture?after=100"));
            node.wait_for_request(|request| {
                matches!(request, NodeRequest::Subscribe { after: Some(Cycle(100)), .. })
                    .then_some(())
            });
            // The sink has the changes from `first_index` on.
            pictures[first_index..].iter().for_each(|picture| drop(node.record_picture(picture)));
            publish_pulled(&pictures[5], 100);
            client.join().unwrap()
        });
        assert_eq!((&body["cycle"], &body["reset"]), (&json!(105), &json!(expected_reset)));
        assert_eq!(parse_ids(&body["ended"]), list_ended_ids(&pictures[first_index..]));
    }
}

#[test]
fn a_radar_pulls_the_area_and_skips_pictures_that_do_not_cover_it() {
    let (node, pictures) = (TestNode::start_radar(), generate_pictures(2, 500));
    let center = GeoPoint::from(pictures[0].tracks[0].position);
    let area = BoundingBox {
        west_deg: center.lon_deg - 0.5,
        south_deg: -90.0,
        east_deg: center.lon_deg + 0.5,
        north_deg: 90.0,
    };
    let other_area =
        Publication { area: "0,0,1,1".parse().ok(), ..node.record_picture(&pictures[0]) };
    node.server.publish_picture(other_area, None);
    let (_, body) = thread::scope(|scope| {
        let client = scope.spawn(|| node.fetch_json(&format!("/v1/picture?after=99&bbox={area}")));
        let subscribed_area = node.wait_for_request(|request| match request {
            NodeRequest::Subscribe { area, .. } => Some(area),
            _ => None,
        });
        assert_eq!(subscribed_area, Some(area));
        node.publish_pictures(&pictures[1..]);
        client.join().unwrap()
    });
    let expected: Vec<_> = pictures[1].crop_to(&area).tracks.iter().map(|t| t.id).collect();
    assert!((1..500).contains(&expected.len()));
    assert_eq!((&body["cycle"], parse_ids(&body["tracks"])), (&json!(101), expected));
}

#[test]
fn a_slow_client_skips_cycles_and_misses_no_end() {
    let (node, pictures) = (TestNode::start_root(&[]), generate_pictures(30, 10_000));
    node.start_confirming_reads();
    let open_stream = || {
        let response = node.build_request("/v1/stream?format=json").send().unwrap();
        let lines = BufReader::new(response).lines().map(Result::unwrap);
        lines.filter(|line| !line.is_empty()).map(|l| serde_json::from_str::<Value>(&l).unwrap())
    };
    let (mut slow, mut fast) = (open_stream(), open_stream());
    for picture in &pictures {
        node.publish_picture(picture);
        assert_eq!(fast.next().unwrap()["cycle"], picture.cycle.0);
    }
    let (mut ended_ids, mut received_count) = (Vec::new(), 0);
    loop {
        let body = slow.next().unwrap();
        ended_ids.extend(parse_ids(&body["ended"]));
        received_count += 1;
        if body["cycle"] == 129 {
            break;
        }
    }
    ended_ids.sort();
    assert_eq!(ended_ids, list_ended_ids(&pictures));
    assert!(received_count < pictures.len());
}

#[test]
fn the_timeline_maps_times_to_cycles_and_lists_gaps() {
    let mut pictures = generate_pictures(5, 5);
    for picture in pictures[2..].iter_mut().map(Arc::make_mut) {
        (picture.cycle, picture.time) = (picture.cycle + 1000, (picture.cycle + 20).start_time());
    }
    let node = TestNode::start_root(&pictures);
    let expected = json!({"first": 100, "last": 124, "gaps": [{"first": 102, "last": 121}], "spans": [
        {"first_cycle": 100, "last_cycle": 101, "first_time": 100},
        {"first_cycle": 1102, "last_cycle": 1104, "first_time": 122},
    ]});
    assert_eq!(node.fetch_json("/v1/timeline?local=true").1, expected);
    assert_eq!(node.fetch_json("/v1/timeline/123").1["cycle"], 1103);
    node.publish_picture(&pictures[4]);
    node.start_confirming_reads();
    let expected = json!({"time": 110, "cycle": null, "previous_time": 101, "next_time": 122, "confirmed": true});
    assert_eq!(node.fetch_json("/v1/timeline/110").1, expected);
    let id = pictures[4].tracks[0].id;
    let (_, history) = node.fetch_json(&format!("/v1/tracks/{id}?from=1104&to=1104"));
    assert_eq!(history["points"][0]["time"], 124);
}

/// Its last two saved pictures are from clocks that were an hour ahead.
fn start_cut_off_replica() -> TestNode {
    let mut pictures = generate_pictures(5, 5);
    for picture in pictures[2..].iter_mut().map(Arc::make_mut) {
        (picture.cycle, picture.time) = (picture.cycle + 3600, (picture.cycle + 3600).start_time());
    }
    let node = TestNode::start_root(&pictures[..4]);
    node.publish_picture(&convert_to_partial(&pictures[4]));
    node.start_confirming_reads();
    node
}

/// Either its last pictures are right, or the majority has saved their times again after a correction.
#[test]
fn a_cut_off_replica_does_not_confirm_the_cycle_of_a_time() {
    let node = start_cut_off_replica();
    let (_, lookup) = node.fetch_json("/v1/timeline/3702");
    assert_eq!((&lookup["cycle"], &lookup["confirmed"]), (&json!(3702), &json!(false)));
    node.publish_picture(&generate_pictures(1, 5)[0]);
    assert_eq!(node.fetch_json("/v1/timeline/3702").1["confirmed"], true);
}

#[test]
fn a_replica_without_a_majority_denies_no_time() {
    let node = start_cut_off_replica();
    for (time, expected) in [(50, 503), (101, 200), (110, 503), (9000, 503)] {
        assert_eq!(node.fetch_json(&format!("/v1/timeline/{time}")).0, expected, "time {time}");
    }
}

#[test]
fn saved_cycles_and_tracks_are_served_by_roots_only() {
    let pictures = generate_pictures(5, 50);
    let node = TestNode::start_root(&pictures);
    assert_eq!(node.fetch_json("/v1/pictures").1, json!({"first": 100, "last": 104}));
    assert_eq!(node.fetch_json("/v1/pictures/102").1["cycle"], 102);
    let (_, collection) = node.fetch_json("/v1/pictures/102?format=geojson");
    assert_eq!(collection["features"].as_array().unwrap().len(), 50);
    assert_eq!(node.fetch_json("/v1/pictures/99").0, 404);
    let ended_id = pictures[3].ended[0].id;
    let (_, history) = node.fetch_json(&format!("/v1/tracks/{ended_id}?from=102&to=104"));
    assert_eq!(history["points"].as_array().unwrap().len(), 1);
    assert_eq!(history["ended"][0]["cycle"], 103);
    assert_eq!(TestNode::start_radar().fetch_json("/v1/pictures/102").0, 404);
}

#[test]
fn bad_parameters_are_refused_by_name() {
    let node = TestNode::start_root(&generate_pictures(1, 5));
    for (path, expected) in [
        ("/v1/picture?after=-1", "after"),
        ("/v1/picture?after=1&after_scope=partial", "after_scope"),
        ("/v1/picture?cursor=100", "cursor"),
        ("/v1/picture?cursor=0000000000000000.global.5.5&after=5", "cursor"),
        ("/v1/pictures?epoch=7", "epoch"),
        ("/v1/picture?aftr=1", "aftr"),
        ("/v1/picture?bbox=1,2,3", "bbox"),
        ("/v1/stream?bbox=1,5,3,2", "bbox"),
        ("/v1/stream?bbox=NaN,1,3,2", "bbox"),
        ("/v1/stream?base=5", "base"),
        ("/v1/pictures/yesterday", "yesterday"),
        ("/v1/tracks/x7", "x7"),
        ("/v1/tracks/7?from=9&to=8", "from"),
    ] {
        let (status, body) = node.fetch_json(path);
        assert_eq!(status, 400, "{path}");
        assert!(body["error"].as_str().unwrap().contains(expected), "{path}: {body}");
    }
}

#[test]
fn an_oversized_request_is_refused() {
    let node = TestNode::start_radar();
    let address = node.server.get_base_url().trim_start_matches("http://");
    let mut socket = TcpStream::connect(address).unwrap();
    write!(socket, "GET /v1/status HTTP/1.1\r\nPadding: {}", "x".repeat(20_000)).unwrap();
    let status_line = BufReader::new(socket).lines().next().unwrap().unwrap();
    assert!(status_line.starts_with("HTTP/1.1 431"), "{status_line}");
}

#[test]
fn an_incomplete_history_never_states_that_data_is_absent() {
    let node = TestNode::start_root(&generate_pictures(2, 5));
    node.status.lock().unwrap().replica.as_mut().unwrap().history_complete = false;
    assert_eq!(node.fetch_json("/v1/pictures/101").0, 200);
    for path in ["/v1/pictures/99", "/v1/pictures", "/v1/tracks/1"] {
        assert_eq!(node.fetch_json(path).0, 503, "{path}");
    }
}

#[test]
fn a_replica_confirms_its_newest_cycle_before_it_reports_later_ones_as_absent() {
    let pictures = generate_pictures(4, 5);
    let partial = convert_to_partial(&pictures[3]);
    for (newest, expected) in
        [(&pictures[1], [404, 200]), (&pictures[3], [503; 2]), (&partial, [503; 2])]
    {
        let node = TestNode::start_root(&pictures[..2]);
        node.publish_pictures(std::slice::from_ref(newest));
        let statuses = ["/v1/pictures/102", "/v1/tracks/1?to=102"].map(|path| {
            thread::scope(|scope| {
                let request = scope.spawn(|| node.fetch_json(path).0);
                node.confirm_next_read();
                request.join().unwrap()
            })
        });
        assert_eq!(statuses, expected);
    }
}

#[test]
fn status_and_metrics_come_from_the_status_of_the_node() {
    let node = TestNode::start_root(&[]);
    node.publish_pictures(&generate_pictures(1, 50));
    let status: NodeStatus = serde_json::from_value(node.fetch_json("/v1/status").1).unwrap();
    assert_eq!(status, build_status());
    let metrics = node.build_request("/metrics").send().unwrap().text().unwrap();
    for expected in
        ["frames_sent_total 12", "head_load_ratio 1.5", "picture_tracks 50", "archive_days_left 30"]
    {
        assert!(metrics.contains(&format!("\ntrackmesh_{expected}")), "{metrics}");
    }
}

#[test]
fn the_front_page_is_the_console_or_says_what_that_needs() {
    let page = TestNode::start_radar().build_request("/").send().unwrap().text().unwrap();
    assert!(page.contains(trackmesh_api::get_console_requirement().unwrap_or("app.js")));
}

#[test]
fn a_stream_without_after_begins_with_a_confirmed_picture() {
    let node = TestNode::start(Default::default(), Some(&[]));
    let response = node.build_request("/v1/stream?format=json").send().unwrap();
    let mut lines = BufReader::new(response).lines();
    for picture in generate_pictures(10, 5) {
        node.publish_pictures(&[picture]);
        let line = lines.next().unwrap().unwrap();
        assert!(line.is_empty(), "the stream began with an unconfirmed picture");
    }
    node.publish_picture(&generate_pictures(11, 5)[10]);
    node.start_confirming_reads();
    let line = lines.map(Result::unwrap).find(|line| !line.is_empty()).unwrap();
    assert_eq!(serde_json::from_str::<Value>(&line).unwrap()["cycle"], 110);
}

#[test]
fn the_stream_of_a_radar_begins_after_a_read_that_outlasts_the_timeout_of_a_request() {
    let node = TestNode::start_radar();
    let response = node.build_request("/v1/stream?format=json").send().unwrap();
    let mut lines = BufReader::new(response).lines();
    // Each blank line takes 600 ms.
    for picture in generate_pictures(10, 5) {
        node.publish_picture(&picture);
        let line = lines.next().unwrap().unwrap();
        assert!(line.is_empty(), "the stream began with an unconfirmed picture");
    }
    node.publish_picture(&generate_pictures(11, 5)[10]);
    // This answers the first request, which was sent over 5 s ago.
    node.confirm_next_read();
    let line = lines.map(Result::unwrap).take(10).find(|line| !line.is_empty()).unwrap();
    assert_eq!(serde_json::from_str::<Value>(&line).unwrap()["cycle"], 110);
}

#[test]
fn a_small_area_of_a_radar_does_not_wait_for_a_large_one() {
    let (node, pictures) = (TestNode::start_radar(), generate_pictures(3, 50));
    let [small, large] = ["4,63,5,64", "0,60,9,69"];
    for (picture, area) in [(&pictures[2], small), (&pictures[1], large)] {
        let area = Some(area.parse().unwrap());
        node.server.publish_picture(Publication { area, ..node.record_picture(picture) }, None);
    }
    node.start_confirming_reads();
    for (area, expected_cycle) in [(small, 102), (large, 101), ("4,63,6,64", 101)] {
        let (_, body) = node.fetch_json(&format!("/v1/picture?bbox={area}"));
        assert_eq!(body["cycle"], expected_cycle, "{area}");
    }
}

#[test]
fn a_client_that_leaves_a_partition_gets_the_replacements_of_the_pictures_that_it_skipped() {
    let (mut pictures, node) = (generate_pictures(4, 50), TestNode::start_radar());
    let partial = convert_to_partial(&pictures[2]);
    let old_id = TrackId::first_partial(NodeId(9), partial.cycle);
    let last = pictures[3].clone();
    let mut tracks = Arc::make_mut(&mut pictures[2]).tracks.iter_mut();
    let track = tracks.find(|track| last.find_track(track.id).is_some()).unwrap();
    track.origin = Some(TrackOrigin::Replaces(old_id));
    node.publish_picture(&partial);
    node.publish_pictures(&pictures[2..]);
    let (_, body) = node.fetch_json(&format!("/v1/picture?cursor={}", get_cursor(&partial)));
    let mut tracks = body["tracks"].as_array().unwrap().iter();
    assert!(body["reset"] == true && tracks.any(|track| track["replaces"] == old_id.to_string()));
}

#[test]
fn a_restarted_radar_pulls_the_replacements_for_a_client_that_leaves_a_partition() {
    let (mut pictures, node) = (generate_pictures(6, 50), TestNode::start_radar());
    let partial = convert_to_partial(&pictures[2]);
    let old_id = TrackId::first_partial(NodeId(9), partial.cycle);
    let last = pictures[5].clone();
    let mut tracks = Arc::make_mut(&mut pictures[2]).tracks.iter_mut();
    let track = tracks.find(|track| last.find_track(track.id).is_some()).unwrap();
    track.origin = Some(TrackOrigin::Replaces(old_id));
    let publish_pulled = |picture, after| {
        let publication = Publication { pulled_after: Some(after), ..node.record_picture(picture) };
        node.server.publish_picture(publication, None);
    };
    publish_pulled(&pictures[4], pictures[3].cycle);
    let path = format!("/v1/picture?cursor={}", get_cursor(&partial));
    let (_, body) = thread::scope(|scope| {
        let client = scope.spawn(|| node.fetch_json(&path));
        let after = node.wait_for_request(|request| match request {
            NodeRequest::Subscribe { after, .. } => after,
            _ => None,
        });
        pictures.iter().filter(|it| it.cycle > after).for_each(|it| drop(node.record_picture(it)));
        publish_pulled(&pictures[5], after);
        client.join().unwrap()
    });
    let mut tracks = body["tracks"].as_array().unwrap().iter();
    assert!(body["reset"] == true && tracks.any(|track| track["replaces"] == old_id.to_string()));
}
