//! `watch`, `status`, `load`, `export` and plain requests against a running `up`.

mod common;

use std::{
    collections::BTreeSet,
    fs,
    io::{self, Write},
    net::TcpStream,
    process::Command,
};

use common::{Program, run_command, wait_until};
use nix::sys::signal::Signal;
use serde_json::Value;

const SCENARIO: &str = r#"
roots = [{ position_km = [0, 0] }, { position_km = [5, 0] }, { position_km = [10, 0] }]
radars = [{ kind = "boat", count = 4, area_km = [0, 2, 10, 10], speed_mps = [5, 10] }]
targets = [{ domain = "surface", count = 30, area_km = [0, 0, 10, 10], speed_mps = [1, 10] }]
"#;

#[test]
fn watch_status_and_export_agree_about_a_running_network() {
    let directory = tempfile::tempdir().unwrap();
    let run = |arguments: &str| run_command(directory.path(), arguments);
    fs::write(directory.path().join("tiny.toml"), SCENARIO).unwrap();
    let launcher = Program::start(directory.path(), "up tiny.toml --forever --out run");
    let picture: Value = wait_until("watch prints a global picture with tracks", || {
        let line = run("watch run --count 1 --format json --timeout-s 5").ok()?;
        let picture: Value = serde_json::from_str(&line).unwrap();
        (picture["scope"] == "global" && picture["tracks"][0].is_object()).then_some(picture)
    });
    wait_until("status lists the fleet without an alarm", || {
        run("status run").ok().filter(|report| report.contains("4 radars and"))
    });

    let report = run("load run --clients 30 --square-km 5 --duration-s 4 --threads 1").unwrap();
    assert!(report.contains("further clients, geojson"), "{report}");
    assert!(report.contains("; 0 streams failed") && !report.contains(" 0.000 MB/s"), "{report}");

    let (cycle, tracks) = (&picture["cycle"], picture["tracks"].as_array().unwrap());
    let export = |options: &str| {
        let arguments = format!("export run --from {cycle} --to {cycle} {options}");
        wait_until("export finds the cycle", || run(arguments.trim()).ok())
    };
    assert_eq!(export("").lines().count(), 1 + tracks.len());
    assert_eq!(export("--bbox -10,-10,-9,-9").lines().count(), 1);
    export(&format!("--id {} --out track.geojson", tracks[0]["id"].as_str().unwrap()));
    let text = fs::read(directory.path().join("track.geojson")).unwrap();
    let features = &serde_json::from_slice::<Value>(&text).unwrap()["features"];
    assert_eq!(features.as_array().unwrap().len(), 1);
    assert_eq!(features[0]["geometry"]["coordinates"][1], tracks[0]["lat"]);
    let id = tracks[0]["id"].as_str().unwrap();
    assert_eq!(export(&format!("--id {id} --id {id}")).lines().count(), 2);
    let (code, message) = run("export run --id 257000001").unwrap_err();
    assert!(code == Some(2) && message.contains("not an MMSI"), "{message}");
    let (code, message) = run("export run --to 2001-01-01").unwrap_err();
    assert!(code == Some(2) && message.contains("the saved cycles are"), "{message}");
    for arguments in [["watch", "run"], ["export", "run"]] {
        let (_, closed_pipe) = io::pipe().unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_trackmesh"));
        let status = command.current_dir(&directory).args(arguments).stdout(closed_pipe).status();
        assert!(status.unwrap().success(), "{arguments:?}");
    }

    launcher.send_signal(Signal::SIGINT);
    launcher.wait_for_exit_code();
    let (code, message) = run("status nowhere").unwrap_err();
    assert!(code == Some(2) && message.contains("is not a URL"), "{message}");
}

/// Returns `None` unless the node answers with a global picture.
fn fetch_picture(node: &Value, after: u64) -> Option<Value> {
    let address = node["api"].as_str()?.strip_prefix("http://")?;
    let mut socket = TcpStream::connect(address).ok()?;
    let path = format!("/v1/picture?scope=global&after={after}");
    write!(socket, "GET {path} HTTP/1.0\r\nHost: {address}\r\n\r\n").ok()?;
    let response = io::read_to_string(socket).ok()?;
    let picture: Value = serde_json::from_str(response.split_once("\r\n\r\n")?.1).ok()?;
    (picture["scope"] == "global").then_some(picture)
}

#[test]
fn a_radar_knows_the_changes_of_pictures_that_it_never_pulled() {
    let directory = tempfile::tempdir().unwrap();
    // A single replica never skips to a checkpoint, however busy the host is.
    let scenario = SCENARIO.replace("{ position_km = [0, 0] }, { position_km = [5, 0] }, ", "");
    fs::write(directory.path().join("tiny.toml"), scenario).unwrap();
    let _launcher = Program::start(directory.path(), "up tiny.toml --forever --out run");
    let list: Value = wait_until("nodes.json exists", || {
        serde_json::from_slice(&fs::read(directory.path().join("run/nodes.json")).ok()?).ok()
    });
    let poll_node = |index: usize, after| {
        wait_until("the node has a picture", || fetch_picture(&list["nodes"][index], after))
    };
    let first_cycle = poll_node(0, 0)["cycle"].as_u64().unwrap();
    poll_node(1, first_cycle + 10);
    for radar_index in [1, 2] {
        assert_eq!(poll_node(radar_index, first_cycle)["reset"], false);
    }
}

#[test]
fn corrections_take_effect_in_the_exports_and_are_undone() {
    let directory = tempfile::tempdir().unwrap();
    let run = |arguments: &str| run_command(directory.path(), arguments);
    fs::write(directory.path().join("tiny.toml"), SCENARIO).unwrap();
    let _launcher = Program::start(directory.path(), "up tiny.toml --forever --out run");
    let fetch_tracks = || {
        let line = run("watch run --count 1 --format json --timeout-s 5").ok()?;
        serde_json::from_str::<Value>(&line).unwrap()["tracks"].as_array().cloned()
    };
    let track = wait_until("a track has three sources", || {
        fetch_tracks()?.into_iter().find(|track| track["sources"][2].is_array())
    });
    let launch: Value =
        serde_json::from_slice(&fs::read(directory.path().join("run/launch.json")).unwrap())
            .unwrap();
    fs::write(directory.path().join("write.token"), launch["api_write_token"].as_str().unwrap())
        .unwrap();
    let correct =
        |arguments: &str| run(&format!("correct {arguments} run --token-file write.token"));
    // A loaded host can lose its majority for a moment.
    let save = |arguments: &str| wait_until(arguments, || correct(arguments).ok());
    let undo = |output: &str| save(&format!("undo {}", output.split_whitespace().nth(6).unwrap()));
    let id = track["id"].as_str().unwrap();
    let find_track = || fetch_tracks()?.into_iter().find(|track| track["id"] == id);

    let mark = format!("mark {id} run --token-file write.token --name =Trawler");
    wait_until("the track is marked", || run(&mark).ok());
    let dropped = save(&format!("drop {id}"));
    wait_until("the track is suppressed", || find_track().filter(|it| it["suppressed"] == true));
    for selection in [String::new(), format!("--id {id}")] {
        let table = wait_until("an export is complete", || {
            run(format!("export run {selection}").trim()).ok()
        });
        assert!(table.contains(",true,'=Trawler,unknown,,,\n"), "{table}");
    }
    assert!(save("list").contains(&format!("drop {id}  active")));
    let (code, message) = correct(&format!("drop {id}")).unwrap_err();
    assert!(code == Some(2) && message.contains("undo correction"), "{message}");
    undo(&dropped);

    let split = wait_until("a source is split off", || {
        let source = find_track()?["sources"][0].clone();
        correct(&format!("split {id} --sources {}/{}/{}", source[0], source[1], source[2])).ok()
    });
    let new_id = split.split_whitespace().last().unwrap();
    assert!(split.contains(&format!("now track {id} and {new_id}")), "{split}");
    undo(&split);
    assert_eq!(save("list").trim(), "No correction is in force.");
    assert!(find_track().is_some_and(|track| track["suppressed"].is_null()));
}

#[test]
fn find_and_export_give_the_saved_track_of_an_mmsi_and_of_a_circle() {
    let directory = tempfile::tempdir().unwrap();
    let run = |arguments: &str| run_command(directory.path(), arguments);
    let scenario = SCENARIO.replace("[1, 10] }", "[1, 10], transponder_share = 1 }");
    fs::write(directory.path().join("tiny.toml"), scenario).unwrap();
    let _launcher = Program::start(directory.path(), "up tiny.toml --forever --out run");
    let (cycle, track) = wait_until("a global picture has a track with an MMSI", || {
        let line = run("watch run --count 1 --format json --timeout-s 5").ok()?;
        let picture: Value = serde_json::from_str(&line).unwrap();
        let track =
            picture["tracks"].as_array()?.iter().find(|it| it["identity"]["mmsi"].is_string());
        Some((picture["cycle"].clone(), track.filter(|_| picture["scope"] == "global")?.clone()))
    });
    let [id, mmsi] = [&track["id"], &track["identity"]["mmsi"]].map(|it| it.as_str().unwrap());
    let list_rows = |command: &str, filter: &str| {
        let arguments = format!("{command} run --from {cycle} --to {cycle} {filter}");
        let table = wait_until("a replica has the cycle", || run(&arguments).ok());
        table.lines().skip(1).map(str::to_owned).collect::<Vec<_>>()
    };
    let rows = list_rows("find", &format!("--mmsi {mmsi}"));
    assert!(rows.len() == 1 && rows[0].starts_with(&format!("{id},")), "{rows:?}");
    assert!(rows[0].contains(&format!(",{cycle},{cycle},{mmsi},")), "{rows:?}");
    let circle = format!("--circle {},{},2", track["lat"], track["lon"]);
    assert_eq!(list_rows("find", &format!("{circle} --domain Surface")), rows);
    assert!(list_rows("find", "--circle -10,-10,5000").is_empty());
    assert_eq!(
        list_rows("export", &format!("--mmsi {mmsi}")),
        list_rows("export", &format!("--id {id}"))
    );
    for (arguments, cause) in [
        ("find run", "--circle"),
        ("find run --circle 63,4", "latitude,longitude,radius_m"),
        ("find run --mmsi 1234567890", "nine digits"),
        ("export run --icao ABCDEF", "holds the address ABCDEF"),
    ] {
        let (code, message) = run(arguments).unwrap_err();
        assert!(code == Some(2) && message.contains(cause), "{message}");
    }
}

/// Answers one request with `status`, and returns its body if that is whole.
fn answer_webhook(listener: &std::net::TcpListener, status: u16) -> Option<Value> {
    use std::io::{BufRead, BufReader, Read, Write};
    let stream = listener.accept().ok()?.0;
    let mut reader = BufReader::new(&stream);
    let header = reader.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty());
    let lengths = header.filter_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut body = vec![0; lengths.max()?];
    reader.read_exact(&mut body).ok()?;
    write!(&stream, "HTTP/1.1 {status} Status\r\nconnection: close\r\n\r\n").ok()?;
    serde_json::from_slice(&body).ok()
}

#[test]
fn a_webhook_gets_each_alarm_after_a_refusal_and_after_the_loss_of_the_leader_and_of_notify() {
    use nix::{
        sys::signal::{Signal, kill},
        unistd::Pid,
    };
    use trackmesh_client::{ClientConfig, Method, NodeClient};
    let directory = tempfile::tempdir().unwrap();
    let scenario = "
        roots = [{ position_km = [0, 0] }, { position_km = [2, 0] }, { position_km = [4, 0] }]
        radars = [{ kind = 'boat', count = 2, area_km = [0, 0, 4, 4], speed_mps = [0, 1] }]
        targets = [{ domain = 'surface', count = 60, area_km = [0, 0, 4, 4], speed_mps = [1, 2] }]";
    fs::write(directory.path().join("three.toml"), scenario).unwrap();
    let _launcher = Program::start(directory.path(), "up three.toml --forever --out run");
    let read_json = |name: &str| {
        wait_until(name, || {
            serde_json::from_slice::<Value>(&fs::read(directory.path().join(name)).ok()?).ok()
        })
    };
    let nodes = read_json("run/nodes.json")["nodes"].as_array().unwrap().clone();
    let roots = Vec::from_iter(nodes.iter().filter(|node| node["role"] == "root"));
    let token = read_json("run/launch.json")["api_write_token"].as_str().map(String::from);
    let connect = |roots: &[&Value]| {
        let base_urls = roots.iter().map(|root| root["api"].as_str().unwrap().to_owned()).collect();
        let config = ClientConfig { base_urls, token: token.clone(), ..Default::default() };
        NodeClient::new(&config, std::time::Duration::from_secs(10)).unwrap()
    };
    let client = connect(&roots);
    let send = |method: Method, path: &str, body: Option<Value>| {
        wait_until(path, || client.send_json(method.clone(), path, body.clone()).ok())
    };
    let list_alarm_ids = || {
        let alarms = send(Method::GET, "/v1/annotations", None)["alarms"].take();
        Vec::from_iter(alarms.as_array().unwrap().iter().map(|alarm| alarm["id"].as_u64().unwrap()))
    };
    let raise_alarms = |zone: u64| {
        let vertices = [[62, 3], [62, 5], [64, 5], [64, 3]]
            .map(|[lat, lon]| serde_json::json!({"lat": lat, "lon": lon}));
        let body = serde_json::json!({"name": "<b>", "kind": "alarm", "trigger": "dwell", "duration_s": 1, "vertices": vertices});
        let old_count = list_alarm_ids().len();
        send(Method::PUT, &format!("/v1/zones/{zone}"), Some(body));
        wait_until("the zone raises alarms", || {
            Some(list_alarm_ids()).filter(|ids| ids.len() > old_count + 50)
        })
    };
    let mut expected_ids = BTreeSet::from_iter(raise_alarms(1));
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let command = format!(
        "notify run --to http://{}/ --state-file state.json",
        listener.local_addr().unwrap()
    );
    let notifier = Program::start(directory.path(), &command);
    let (sender, documents) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        let statuses = [503].into_iter().chain(std::iter::repeat(204));
        statuses
            .filter_map(|status| answer_webhook(&listener, status))
            .try_for_each(|it| sender.send(it))
    });
    let receive_document = || documents.recv_timeout(std::time::Duration::from_secs(120)).unwrap();
    let refused = receive_document();
    assert_eq!(receive_document(), refused);
    assert_eq!([&refused["alarm"]["cause"], &refused["zone_name"]], ["dwell", "<b>"]);
    expected_ids.remove(&refused["alarm"]["id"].as_u64().unwrap());
    let receive_alarms = |mut ids: BTreeSet<u64>| {
        while !ids.is_empty() {
            ids.remove(&receive_document()["alarm"]["id"].as_u64().unwrap());
        }
    };
    receive_alarms(expected_ids);
    let delivered_revision = read_json("state.json")["revision"].as_u64().unwrap();
    drop(notifier);

    // These alarms are acknowledged with their zones, so some have left the list by the restart.
    let mut expected_ids = BTreeSet::from_iter(raise_alarms(2));
    let leader = wait_until("a root leads", || {
        let status = connect(&roots).fetch_status().ok()?;
        roots.iter().find(|root| {
            root["id"] == serde_json::json!(status.replica.as_ref().and_then(|it| it.leader))
        })
    });
    kill(Pid::from_raw(leader["pid"].as_i64().unwrap() as i32), Signal::SIGKILL).unwrap();
    expected_ids.extend(raise_alarms(3));
    expected_ids.retain(|&id| id > delivered_revision);
    (1..=3).rev().for_each(|zone| _ = send(Method::DELETE, &format!("/v1/zones/{zone}"), None));
    wait_until("alarms leave the list", || {
        (!expected_ids.is_subset(&list_alarm_ids().into_iter().collect())).then_some(())
    });
    let _notifier = Program::start(directory.path(), &command);
    receive_alarms(expected_ids);
}
