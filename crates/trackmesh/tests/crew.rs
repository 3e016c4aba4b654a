//! What a crew does on its radar, on real processes: one root and two radars on loopback.

mod common;

use std::{
    fs,
    io::{Read, Write},
    net::{TcpStream, UdpSocket},
    path::Path,
    sync::{Arc, Mutex, Weak},
    thread,
    time::Duration,
};

use common::{Program, run_command, wait_until};
use nix::sys::signal::Signal;
use trackmesh_client::{Client, ClientConfig};
use trackmesh_formats::{
    cot::EventEncoder, native_feed::encode_track_list, transponder::encode_self_report,
};
use trackmesh_runtime::clock;
use trackmesh_types::{
    Covariance, Domain, Fix, GeoPoint, LocalPlane, LocalTrack, Picture, Scope, SelfReport, TrackId,
    TrackList, TrackNumber, TransponderId,
};

const ROOT_ID: u16 = 1;
const BOAT_ID: u16 = 2;
const SHORE_ID: u16 = 3;
const BOAT_SPEED_MPS: f64 = 8.0;
const ORIGIN: GeoPoint = GeoPoint { lat_deg: 63.0, lon_deg: 4.0 };

/// The numbers of the tracks that the boat holds. Each lies that many times 100 m north of `ORIGIN`.
type Numbers = Mutex<Vec<TrackNumber>>;

struct Sector {
    directory: tempfile::TempDir,
    /// Keeps the addresses of the tests apart.
    port: u16,
    numbers: Arc<Numbers>,
}

/// The process ID keeps these loopback addresses apart from those of other test runs.
fn get_address(host_number: u16) -> String {
    let [_, _, high, low] = std::process::id().to_be_bytes();
    format!("127.{high}.{low}.{host_number}")
}

fn locate_point(position_m: [f64; 2]) -> GeoPoint {
    LocalPlane::new(ORIGIN).unproject(position_m).to_geo_point()
}

fn send_list(id: u16, port: u16, sensor_m: [f64; 2], tracks: &[(TrackNumber, [f64; 2], [f64; 2])]) {
    let time = clock::read_wall_clock();
    let create_track = |&(number, position_m, velocity_mps)| LocalTrack {
        number,
        generation: 0,
        time,
        domain: Domain::Surface,
        position: locate_point(position_m),
        velocity_mps,
        altitude_m: None,
        position_covariance: Covariance { xx: 400.0, xy: 0.0, yy: 400.0 },
        velocity_sigma_mps: 1.0,
        altitude_sigma_m: 0.0,
    };
    let list = TrackList {
        time,
        unobserved_numbers: Vec::new(),
        sensor_position: locate_point(sensor_m),
        sensor_range_m: 12e3,
        profile: Default::default(),
        tracks: tracks.iter().map(create_track).collect(),
    };
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.send_to(&encode_track_list(&list, 1400)[0], (get_address(id), port + 2)).unwrap();
}

fn send_fix(port: u16, position_m: [f64; 2]) {
    let fix = Fix {
        domain: Domain::Surface,
        position: locate_point(position_m).into(),
        velocity_dm_s: Some(Fix::quantize_velocity([BOAT_SPEED_MPS, 0.0])),
        altitude_m: None,
        interval_s: 10,
        is_inoperative: false,
        is_age_unknown: false,
        is_on_ground: false,
        is_altitude_geometric: false,
        distress: None,
    };
    let (id, time) = (TransponderId::Mmsi(257_000_001), clock::read_wall_clock());
    let (_, text) = encode_self_report(&SelfReport {
        id,
        time,
        fix: Some(fix),
        description: Default::default(),
        declaration_age_s: None,
    });
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.send_to(text.as_bytes(), (get_address(SHORE_ID), port + 3)).unwrap();
}

fn feed_radars(port: u16, numbers: &Weak<Numbers>) {
    let start_time = clock::read_wall_clock();
    while let Some(numbers) = numbers.upgrade().map(|numbers| numbers.lock().unwrap().clone()) {
        clock::sleep_until((clock::read_wall_clock().to_cycle() + 1).start_time());
        let to_track = |&number| (number, [0.0, 100.0 * f64::from(number)], [0.0; 2]);
        let boat_m = [BOAT_SPEED_MPS * clock::read_wall_clock().seconds_since(start_time), 0.0];
        send_list(BOAT_ID, port, boat_m, &Vec::from_iter(numbers.iter().map(to_track)));
        // The echo of the boat, and a vessel whose number is that of a unit at other radars.
        let echoes =
            [(7, [boat_m[0] + 12.0, 9.0], [BOAT_SPEED_MPS, 0.5]), (65535, [0.0, -900.0], [0.0; 2])];
        send_list(SHORE_ID, port, [0.0, -5000.0], &echoes);
        send_fix(port, boat_m);
    }
}

impl Sector {
    fn create(port: u16, boat_keys: &str) -> Self {
        let directory = tempfile::tempdir().unwrap();
        for id in [ROOT_ID, BOAT_ID, SHORE_ID] {
            let (address, subnet) = (get_address(id), get_address(0));
            let feed = format!("feed = {{ format = 'native', listen = '{address}:{}' }}", port + 2);
            let role = match id {
                ROOT_ID => "replicas = [1]\nposition = [63, 4]".to_owned(),
                BOAT_ID => format!("{feed}\n{boat_keys}"),
                _ => feed,
            };
            let group = get_address(1).replacen("127", "239", 1);
            let crew = if id == BOAT_ID { ", crew_token_files.Kari = 'kari.token'" } else { "" };
            let text = format!(
                "id = {id}\nkey_file = 'network.key'\ndata_directory = 'data-{id}'\n{role}\n\
                 radio = {{ subnet = '{subnet}/24', multicast_group = '{group}', rate_mbit_s = 10, port = {port} }}\n\
                 api = {{ listen = '{address}:{port}', write_token_file = 'write.token'{crew} }}"
            );
            fs::write(directory.path().join(format!("{id}.toml")), text).unwrap();
        }
        for arguments in [
            "keygen network.key",
            "keygen write.token",
            "keygen kari.token",
            "root init --config 1.toml",
        ] {
            run_command(directory.path(), arguments).unwrap();
        }
        let numbers = Arc::new(Mutex::new(vec![10, 20]));
        let weak_numbers = Arc::downgrade(&numbers);
        thread::spawn(move || feed_radars(port, &weak_numbers));
        Self { directory, port, numbers }
    }

    fn get_path(&self) -> &Path {
        self.directory.path()
    }

    fn start_node(&self, id: u16) -> Program {
        let role = if id == ROOT_ID { "root" } else { "radar" };
        Program::start(self.get_path(), &format!("{role} --config {id}.toml"))
    }

    fn get_url(&self, id: u16) -> String {
        format!("http://{}:{}", get_address(id), self.port)
    }

    /// Runs `command` against node `id`, and returns its output, also if it fails.
    fn run_command(&self, id: u16, command: &str) -> String {
        let arguments = format!("{command} --token-file write.token {}", self.get_url(id));
        run_command(self.get_path(), &arguments).unwrap_or_else(|(_, text)| text)
    }

    /// Returns the response of the root to a request such as `GET /v1/picture`.
    fn send_request(&self, line: &str, body: &str) -> String {
        let token = fs::read_to_string(self.get_path().join("write.token")).unwrap();
        let (address, length) = (get_address(ROOT_ID), body.len());
        let mut stream = TcpStream::connect((&*address, self.port)).unwrap();
        write!(
            stream,
            "{line} HTTP/1.0\r\nHost: {address}\r\nAuthorization: Bearer {}\r\n\
             Content-Type: application/json\r\nContent-Length: {length}\r\n\r\n{body}",
            token.trim()
        )
        .unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).unwrap();
        response
    }

    fn wait_for_picture<T>(
        &self,
        id: u16,
        condition: &str,
        find: impl Fn(&Picture) -> Option<T>,
    ) -> T {
        let config = ClientConfig { base_urls: vec![self.get_url(id)], ..Default::default() };
        let client = Client::connect(config).unwrap();
        wait_until(condition, || find(&client.receive_update(Duration::from_secs(1))?.picture))
    }

    /// Returns the ID of the fresh track of the boat's `number`, in a picture of the given kind.
    fn wait_for_track(&self, id: u16, number: TrackNumber, is_global: bool) -> TrackId {
        self.wait_for_picture(id, &format!("node {id} shows track number {number}"), |picture| {
            let mut tracks = picture.tracks.iter().filter(|track| !track.is_stale());
            let track = tracks.find(|track| track.sources.iter().any(|s| s.number == number))?;
            ((picture.scope == Scope::Global) == is_global).then_some(track.id)
        })
    }

    fn wait_for_outcomes(&self) -> String {
        wait_until("no change is pending", || {
            let text = self.run_command(BOAT_ID, "outbox");
            (text.contains("track") && !text.contains("pending")).then_some(text)
        })
    }

    fn wait_for_names(&self, expected: &[(TrackId, &str)]) {
        self.wait_for_picture(ROOT_ID, &format!("the marks are {expected:?}"), |picture| {
            let names =
                picture.annotations.marks.iter().map(|mark| (mark.track, &*mark.fields.name));
            names.eq(expected.iter().copied()).then_some(())
        });
    }
}

#[test]
fn a_mark_waits_through_a_partition_and_a_restart_and_overwrites_no_change_made_ashore() {
    let sector = Sector::create(7400, "");
    let (root, boat) = (sector.start_node(ROOT_ID), sector.start_node(BOAT_ID));
    let [first, second] = [10, 20].map(|number| sector.wait_for_track(BOAT_ID, number, true));
    sector.run_command(BOAT_ID, &format!("mark {first} --name Trawler --class Suspect"));
    assert!(sector.wait_for_outcomes().contains("saved in cycle"));
    sector.wait_for_names(&[(first, "Trawler")]);

    drop(root);
    sector.wait_for_track(BOAT_ID, 10, false);
    let arguments =
        format!("mark {first} --note nets --token-file kari.token {}", sector.get_url(BOAT_ID));
    run_command(sector.get_path(), &arguments).unwrap();
    for (track, name) in [(first, "Dredger"), (second, "Skiff"), (second, "Launch")] {
        let text = sector.run_command(BOAT_ID, &format!("mark {track} --name {name}"));
        assert!(text.starts_with("Pending as change"), "{text}");
    }
    drop(boat);
    let _root = sector.start_node(ROOT_ID);
    wait_until("the change ashore is saved", || {
        sector
            .run_command(ROOT_ID, &format!("mark {first} --name Ferry"))
            .contains("Saved")
            .then_some(())
    });
    let outbox_path = sector.get_path().join("data-2/outbox.json");
    let old_outbox = fs::read(&outbox_path).unwrap();
    let boat = sector.start_node(BOAT_ID);
    let text = sector.wait_for_outcomes();
    assert!(
        text.contains(r#"{"name":"Dredger"}  REFUSED: nothing was changed: another"#),
        "{text}"
    );
    sector.wait_for_names(&[(first, "Ferry"), (second, "Launch")]);

    // The radar returns without having stored the outcomes, when the conditions hold again.
    drop(boat);
    sector.run_command(ROOT_ID, &format!("mark {second} --remove"));
    fs::write(&outbox_path, old_outbox).unwrap();
    let _boat = sector.start_node(BOAT_ID);
    assert_eq!(sector.wait_for_outcomes(), text);
    sector.wait_for_names(&[(first, "Ferry")]);
    let log = sector.run_command(ROOT_ID, "audit --action mark --format csv");
    let rows = Vec::from_iter(log.lines().filter_map(|line| line.splitn(5, ',').last()));
    for expected in [
        format!("kari,crew,2,mark.change,track {first},note,,nets"),
        format!("write-token-file,crew,2,mark.change,track {second},name,Skiff,Launch"),
        format!("write-token-file,user,1,mark.change,track {first},name,Trawler,Ferry"),
        format!("write-token-file,user,1,mark.delete,track {second},name,Launch,"),
    ] {
        assert_eq!(rows.iter().filter(|row| **row == expected).count(), 1, "{expected}: {log}");
    }
    assert!(!log.contains("Dredger"), "{log}");
    let refused_id = text.lines().find(|line| line.contains("REFUSED")).unwrap().split(' ').next();
    let text = sector.run_command(BOAT_ID, &format!("outbox --dismiss {}", refused_id.unwrap()));
    assert!(text.contains("Launch") && !text.contains("REFUSED"), "{text}");
}

#[test]
fn a_mark_of_a_target_that_only_the_partition_saw_reaches_its_track_or_its_last_position() {
    let sector = Sector::create(7410, "");
    let (root, boat) = (sector.start_node(ROOT_ID), sector.start_node(BOAT_ID));
    sector.wait_for_track(BOAT_ID, 10, true);
    root.send_signal(Signal::SIGSTOP);
    sector.numbers.lock().unwrap().extend([30, 40]);
    let [_, departed] = [(30, "Skiff"), (40, "Raft")].map(|(number, name)| {
        let track = sector.wait_for_track(BOAT_ID, number, false);
        let text = sector.run_command(BOAT_ID, &format!("mark {track} --name {name}"));
        assert!(track.is_partial() && text.starts_with("Pending"), "{track}: {text}");
        track
    });
    sector.numbers.lock().unwrap().pop();
    sector
        .wait_for_picture(BOAT_ID, "the track has ended", |p| (p.tracks.len() == 3).then_some(()));
    // The restart ends every ID and every source of the partition.
    drop(boat);
    let _boat = sector.start_node(BOAT_ID);
    sector.wait_for_track(BOAT_ID, 30, false);
    root.send_signal(Signal::SIGCONT);
    sector
        .wait_for_names(&[(sector.wait_for_track(ROOT_ID, 30, true), "Skiff"), (departed, "Raft")]);
    let (_, sighting) =
        sector.wait_for_picture(ROOT_ID, "a picture comes", |p| p.annotations.marks[1].end);
    let position = GeoPoint::from(sighting.position).to_ecef();
    assert!(position.distance_m(locate_point([0.0, 4000.0]).to_ecef()) < 20.0);
    assert_eq!(sector.wait_for_outcomes().matches("TRACK NOT FOUND").count(), 1);
    assert!(sector.run_command(ROOT_ID, &format!("mark {departed} --remove")).contains("Saved"));
}

#[test]
fn a_unit_is_one_named_track_with_its_echo_and_its_transponder_and_is_no_dark_vessel() {
    let sector = Sector::create(7420, "unit = { domain = 'Surface', name = 'KV Tromsø' }");
    let root = sector.start_node(ROOT_ID);
    sector.numbers.lock().unwrap().clear();
    let zone = r#"{"name": "Dark", "kind": "alarm", "not_transmitting": true, "vertices":
        [{"lat": 62.9, "lon": 3.9}, {"lat": 62.9, "lon": 4.3}, {"lat": 63.2, "lon": 4.0}]}"#;
    sector
        .wait_for_picture(ROOT_ID, "the root saves", |p| (p.scope == Scope::Global).then_some(()));
    wait_until("the zone is saved", || {
        sector.send_request("PUT /v1/zones/1", zone).contains("200 OK").then_some(())
    });
    let _boat = sector.start_node(BOAT_ID);
    let find_unit = |picture: &Picture| {
        let track = picture.tracks.iter().find(|track| picture.find_unit(track).is_some());
        track.filter(|track| !track.is_stale()).cloned()
    };
    let alone = sector.wait_for_picture(ROOT_ID, "the unit has its name", |picture| {
        find_unit(picture)
            .filter(|t| t.identity.as_ref().is_some_and(|i| i.description.name == "KV Tromso"))
    });
    assert!((alone.speed_mps() - BOAT_SPEED_MPS).abs() < 1.0, "{alone:?}");

    let mut config =
        fs::File::options().append(true).open(sector.get_path().join("3.toml")).unwrap();
    let shore = sector.start_node(SHORE_ID);
    let picture =
        sector.wait_for_picture(ROOT_ID, "the echo has joined, and an alarm is open", |picture| {
            let is_joined = find_unit(picture)?.sources.len() == 2 && picture.tracks.len() == 2;
            (is_joined && !picture.annotations.alarms.is_empty()).then(|| picture.clone())
        });
    let dark_id = picture.tracks[1].id;
    assert_eq!(
        Vec::from_iter(picture.annotations.alarms.iter().map(|alarm| alarm.track)),
        [dark_id]
    );
    assert_eq!(sector.send_request("GET /v1/picture", "").matches(r#""unit":"#).count(), 1);
    let events = EventEncoder::default().encode_picture(&picture).concat();
    let events = String::from_utf8(events).unwrap();
    assert_eq!(["a-f-S", "a-u-S"].map(|kind| events.matches(kind).count()), [1, 1]);

    drop(shore);
    let input = format!("udp://{}:7423", get_address(SHORE_ID));
    write!(config, "\ntransponders = [{{ format = 'ais', input = '{input}' }}]").unwrap();
    let _shore = sector.start_node(SHORE_ID);
    let id = sector.wait_for_picture(ROOT_ID, "the transponder has joined", |picture| {
        let track = find_unit(picture).filter(|_| picture.tracks.len() == 2)?;
        track.identity?.transponder.map(|_| track.id)
    });
    assert_eq!(id, alone.id);

    drop(root);
    sector.wait_for_picture(BOAT_ID, "the partition has the unit", |picture| {
        find_unit(picture).filter(|_| picture.scope != Scope::Global && picture.tracks.len() == 2)
    });
}

#[test]
fn an_entry_that_only_a_partition_saw_is_saved_after_healing_and_posted_from_a_radar() {
    let sector = Sector::create(7480, "");
    let (root, _boat) = (sector.start_node(ROOT_ID), sector.start_node(BOAT_ID));
    sector.wait_for_track(BOAT_ID, 10, true);
    let vertices = [[-200.0, 2800.0], [200.0, 2800.0], [0.0, 3300.0]].map(locate_point);
    let vertices = vertices.map(|it| serde_json::json!({ "lat": it.lat_deg, "lon": it.lon_deg }));
    let zone = serde_json::json!({ "name": "Platform", "kind": "alarm", "vertices": vertices });
    sector.send_request("PUT /v1/zones/1", &zone.to_string());
    let (cycle, revision) = sector.wait_for_picture(BOAT_ID, "the zone is evaluated", |picture| {
        picture.annotations.zones.first()?.bit_index?;
        Some((picture.cycle, picture.annotations.revision))
    });
    drop(root);
    sector.wait_for_track(BOAT_ID, 10, false);
    sector.numbers.lock().unwrap().push(30);
    let id = sector.wait_for_track(BOAT_ID, 30, false);
    let entry_time = clock::read_wall_clock().to_seconds();
    sector.numbers.lock().unwrap().pop();
    sector.wait_for_picture(BOAT_ID, "the track has ended", |picture| {
        picture.find_track(id).is_none().then_some(())
    });
    let _root = sector.start_node(ROOT_ID);
    let alarms = sector.wait_for_picture(ROOT_ID, "an alarm is saved", |picture| {
        Some(picture.annotations.alarms.to_vec()).filter(|alarms| !alarms.is_empty())
    });
    assert!(alarms.len() == 1 && alarms[0].time <= entry_time, "{alarms:?}");

    let state = serde_json::json!({ "cycle": cycle, "revision": revision });
    fs::write(sector.get_path().join("notify.json"), state.to_string()).unwrap();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let (url, address) = (sector.get_url(BOAT_ID), listener.local_addr().unwrap());
    let command = format!("notify {url} --to http://{address}/ --state-file notify.json");
    let _notifier = Program::start(sector.get_path(), &command);
    let (stream, _) = wait_until("the alarm is posted", || listener.accept().ok());
    let expected = format!("idempotency-key: {}", alarms[0].id);
    let lines = std::io::BufRead::lines(std::io::BufReader::new(stream)).map(Result::unwrap);
    assert!(lines.take_while(|line| !line.is_empty()).any(|line| line == expected));
}
