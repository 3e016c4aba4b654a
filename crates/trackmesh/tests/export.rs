//! `export` writes every row, or leaves no file.

mod common;

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    sync::{Arc, atomic::AtomicBool},
    thread,
    time::Duration,
};

use common::{Program, run_command, wait_until};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde_json::Value;
use signal_hook::{consts::SIGINT, flag};
use trackmesh_client::{ClientConfig, ClientError, NodeClient};
use trackmesh_types::Cycle;

const SCENARIO: &str = r#"
roots = [{ position_km = [0, 0] }, { position_km = [5, 0] }, { position_km = [10, 0] }]
radars = [{ kind = "boat", count = 1, area_km = [4, 2, 6, 4], speed_mps = [1, 2] }]
targets = [{ domain = "surface", count = 5, area_km = [3, 0, 7, 6], speed_mps = [1, 2] }]
"#;

#[test]
fn neither_a_radar_nor_a_replica_without_a_majority_passes_for_the_whole_history() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("tiny.toml"), SCENARIO).unwrap();
    let _launcher = Program::start(directory.path(), "up tiny.toml --forever --out run");
    let list: Value = wait_until("nodes.json exists", || {
        serde_json::from_slice(&fs::read(directory.path().join("run/nodes.json")).ok()?).ok()
    });
    let [root, radar] = [0, 3].map(|index| list["nodes"][index]["api"].as_str().unwrap());
    let connect = |urls: &[&str]| {
        let base_urls = urls.iter().map(|&url| url.to_owned()).collect();
        let config = ClientConfig { base_urls, ..ClientConfig::default() };
        NodeClient::new(&config, Duration::from_secs(60)).unwrap()
    };
    let saved_cycles =
        wait_until("a cycle is saved", || connect(&[root]).fetch_saved_range().ok()?);
    let cycle = *saved_cycles.end();
    assert!(connect(&[radar, root]).fetch_picture(cycle).unwrap().is_some());

    for index in [1, 2] {
        let pid = list["nodes"][index]["pid"].as_i64().unwrap();
        kill(Pid::from_raw(pid as i32), Signal::SIGSTOP).unwrap();
    }
    let (code, message) = run_command(directory.path(), &format!("export {root}")).unwrap_err();
    assert!(code == Some(2) && message.contains("503"), "{message}");
    run_command(directory.path(), &format!("export {root} --to {cycle}")).unwrap();
    let time = connect(&[root]).fetch_picture(cycle).unwrap().unwrap().time.to_seconds();
    wait_until("the replica confirms no time", || {
        (!connect(&[root]).is_time_confirmed(time).ok()?).then_some(())
    });
}

/// Answers the next request to `server`.
fn answer_request(server: &TcpListener, status: u16, body: &str) {
    let mut connection = server.accept().unwrap().0;
    BufReader::new(&connection).lines().find(|line| line.as_ref().unwrap().is_empty());
    write!(connection, "HTTP/1.0 {status} \r\n\r\n{body}").unwrap();
}

#[test]
fn a_404_of_a_server_that_is_no_node_is_no_gap() {
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let base_urls = vec![format!("http://{}", server.local_addr().unwrap())];
    thread::spawn(move || (0..2).for_each(|_| answer_request(&server, 404, "")));
    let config = ClientConfig { base_urls, ..ClientConfig::default() };
    let mut client = NodeClient::new(&config, Duration::from_secs(60)).unwrap();
    assert!(matches!(client.fetch_picture(Cycle(1)), Err(ClientError::NotReplica)));
}

#[test]
fn an_export_of_times_that_a_replica_lacks_needs_the_majority() {
    let timeline = r#"{"spans": [{"first_cycle": 60, "last_cycle": 120, "first_time": 60},
        {"first_cycle": 3600, "last_cycle": 3720, "first_time": 3600}]}"#;
    for (bounds, needs_majority) in [
        ("--to 1970-01-01T00:02", false),
        ("--to 1970-01-01T00:02:01", true),
        ("--to 1970-01-01T01:01", true),
        ("--from 1970-01-01T00:00:59 --to 1970-01-01T00:02", true),
        ("--from 1970-01-01T01:00 --to 1970-01-01T01:01", false),
        ("--from 120 --to 1970-01-01T01:01", true),
        ("--from 3600 --to 1970-01-01T01:01", false),
        ("--to 3660", false),
    ] {
        let (directory, server) =
            (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        let arguments = format!("export http://{} {bounds}", server.local_addr().unwrap());
        let _export = Program::start(directory.path(), &arguments);
        answer_request(&server, 200, timeline);
        let request = BufReader::new(server.accept().unwrap().0).lines().next().unwrap().unwrap();
        assert_eq!(request.contains("/v1/timeline"), needs_majority, "{bounds}: {request}");
    }
}

#[test]
fn an_export_of_an_epoch_reads_the_station_that_holds_most_of_it() {
    let directory = tempfile::tempdir().unwrap();
    let servers = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let urls = servers.each_ref().map(|server| format!("http://{}", server.local_addr().unwrap()));
    let arguments = format!("export {} --epoch 0000000000000000", urls.join(" "));
    let _export = Program::start(directory.path(), &arguments);
    for (server, last_cycle) in servers.iter().zip([70, 90, 80]) {
        let span =
            format!(r#"{{"first_cycle": 60, "last_cycle": {last_cycle}, "first_time": 60}}"#);
        answer_request(server, 200, &format!(r#"{{"spans": [{span}]}}"#));
    }
    servers[1].set_nonblocking(true).unwrap();
    wait_until("the station with cycle 90 is read", || servers[1].accept().ok());
}

fn interrupt_export(signal: Signal) {
    // A background job ignores SIGINT, and its children inherit that. They inherit no handler.
    flag::register_conditional_default(SIGINT, Arc::new(AtomicBool::new(true))).unwrap();
    let (directory, server) =
        (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let arguments = format!("export http://{} --out rows.csv", server.local_addr().unwrap());
    let export = Program::start(directory.path(), &arguments);
    let timeline = r#"{"spans": [{"first_cycle": 1, "last_cycle": 9, "first_time": 1}]}"#;
    answer_request(&server, 200, timeline);
    let _unanswered_request = server.accept().unwrap();
    export.send_signal(signal);
    assert_eq!(export.wait_for_exit_code(), None);
    assert!(!directory.path().join("rows.csv").exists());
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 0, "a temporary file remains");
}

#[test]
fn an_interrupted_export_leaves_no_file() {
    [Signal::SIGINT, Signal::SIGTERM].into_iter().for_each(interrupt_export);
}

#[test]
fn a_killed_export_leaves_no_file() {
    interrupt_export(Signal::SIGKILL);
}

/// Its timeline lists the cycles 5 to 9. It has lost cycle 4, and deletes those before `first_cycle`.
fn start_mock_replica(first_cycle: u64) -> std::net::SocketAddr {
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let range = format!(r#"{{"first": {first_cycle}, "last": 9}}"#);
    let address = server.local_addr().unwrap();
    std::thread::spawn(move || {
        for mut connection in server.incoming().map(Result::unwrap) {
            let lines = BufReader::new(&connection).lines().map(Result::unwrap);
            let request: Vec<String> = lines.take_while(|line| !line.is_empty()).collect();
            let timeline = r#"{"spans": [{"first_cycle": 5, "last_cycle": 9, "first_time": 5}]}"#;
            let (status, body) = match &request[0] {
                line if line.contains("/v1/timeline") => ("200 OK", timeline),
                line if line.contains("/v1/pictures/4") => ("503 Service Unavailable", ""),
                line if line.contains("format=binary") => ("200 OK", ""),
                _ => ("200 OK", &*range),
            };
            write!(connection, "HTTP/1.0 {status}\r\n\r\n{body}").unwrap();
        }
    });
    address
}

#[test]
fn an_export_fails_if_retention_deletes_its_cycles_meanwhile() {
    let (directory, address) = (tempfile::tempdir().unwrap(), start_mock_replica(7));
    for options in ["", " --id 1"] {
        let arguments = format!("export http://{address} --from 5{options}");
        let (code, message) = run_command(directory.path(), &arguments).unwrap_err();
        assert!(code == Some(2) && message.contains("deleted cycle 5"), "{message}");
    }
}

#[test]
fn an_export_fails_if_its_range_reaches_into_a_lost_start() {
    let (directory, address) = (tempfile::tempdir().unwrap(), start_mock_replica(5));
    let export =
        |options| run_command(directory.path(), &format!("export http://{address}{options}"));
    for options in ["", " --from 2", " --from 1970-01-01T00:00:04"] {
        let (code, message) = export(options).unwrap_err();
        assert!(code == Some(2) && message.contains("cycles before 5"), "{message}");
    }
    export(" --from 5").unwrap();
}

/// The ship exists only while the radar is cut off.
const CUT_SCENARIO: &str = r#"
duration_s = 30
roots = [{ position_km = [0, 0] }, { position_km = [5, 0] }, { position_km = [10, 0] }]
radars = [{ kind = "boat", count = 1, area_km = [4, 3, 6, 4], speed_mps = [0, 0], false_track_rate = 0 }]
faults = [{ at_s = 3, action = "partition", area_km = [3, 2, 7, 5], duration_s = 20 }]

[[targets]]
domain = "surface"
count = 1
area_km = [4, 4, 6, 6]
speed_mps = [1, 2]
start_s = 8
end_s = 18
"#;

#[test]
fn each_root_exports_the_ship_of_a_partition_apart_from_the_saved_cycles() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    fs::write(path.join("cut.toml"), CUT_SCENARIO).unwrap();
    let _launcher = Program::start(path, "up cut.toml --forever --out run");
    let list: Value = wait_until("nodes.json exists", || {
        serde_json::from_slice(&fs::read(path.join("run/nodes.json")).ok()?).ok()
    });
    let [urls @ .., radar] =
        [0, 1, 2, 3].map(|index| list["nodes"][index]["api"].as_str().unwrap());
    for url in urls {
        let table = wait_until("the root has rows of the partition", || {
            let table = run_command(path, &format!("export {url} --partial")).ok();
            table.filter(|table| table.lines().count() > 5)
        });
        assert!(table.lines().skip(1).all(|row| row.contains(",partial,p")), "{table}");
        let elsewhere = run_command(path, &format!("export {url} --partial --bbox 0,0,1,1"));
        assert_eq!(elsewhere.unwrap().lines().count(), 1);
    }
    wait_until("the radar has deleted its copy", || {
        let status = run_command(path, &format!("status {radar} --json"));
        let text = status.unwrap_or_else(|(_, text)| text);
        text.contains(r#""spool":{"segment_count":0,"#).then_some(())
    });
    let saved = run_command(path, &format!("export {}", urls[0])).unwrap();
    assert_eq!(saved.lines().count(), 1, "{saved}");
}

#[test]
fn find_lists_a_track_once_across_a_corrected_clock_error() {
    // The clocks were an hour ahead in cycles 3721 to 3728.
    let timeline = r#"{"spans": [{"first_cycle": 60, "last_cycle": 120, "first_time": 60},
        {"first_cycle": 3721, "last_cycle": 3728, "first_time": 3721},
        {"first_cycle": 3729, "last_cycle": 3800, "first_time": 129}]}"#;
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", server.local_addr().unwrap());
    thread::spawn(move || {
        for mut connection in server.incoming().map(Result::unwrap) {
            let lines = BufReader::new(&connection).lines().map(Result::unwrap);
            let request: String = lines.take_while(|line| !line.is_empty()).collect();
            let ([first_cycle, last_cycle], [first_time, last_time]) =
                match (request.contains("from=3729"), request.contains("to=120")) {
                    (true, _) => ([3729, 3780], [129, 180]),
                    (_, true) => ([60, 120], [60, 120]),
                    _ => ([60, 3780], [60, 180]),
                };
            let visits = serde_json::json!({"from": first_cycle, "to": last_cycle, "visits": [{
                "id": "1", "domain": "surface", "first_cycle": first_cycle, "last_cycle": last_cycle,
                "first_time": first_time, "last_time": last_time, "mmsi": "257000001",
                "transponder": [], "name": "", "callsign": "", "points": [],
            }]});
            let is_search = request.contains("/v1/visits");
            let body = if is_search { visits.to_string() } else { timeline.to_owned() };
            write!(connection, "HTTP/1.0 200 \r\n\r\n{body}").unwrap();
        }
    });
    let arguments =
        format!("find {url} --mmsi 257000001 --from 1970-01-01T00:01 --to 1970-01-01T00:03");
    let table = run_command(tempfile::tempdir().unwrap().path(), &arguments).unwrap();
    assert_eq!(table.lines().skip(1).count(), 1, "rows for one track: {table}");
}
