//! The procedures of `docs/users.md` and `docs/monitoring.md`, on three roots and a radar.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    io::{self, Read, Write},
    net::TcpStream,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use serde_json::{Value, json};

use crate::{
    common::{Program, run_command, wait_until},
    rig::get_subnet_prefix,
};

const ROOT_IDS: [u16; 3] = [1, 2, 3];
const RADAR_ID: u16 = 4;
const PASSWORD: &str = "blåbær og fløte";
const ZONE_NAME: &str = "=Bay \"<b>\", north";

struct Sector {
    directory: tempfile::TempDir,
    /// Keeps the addresses of the tests apart.
    port: u16,
}

impl Sector {
    /// Radar 5 is declared and never started.
    fn create(port: u16) -> Self {
        let sector = Self { directory: tempfile::tempdir().unwrap(), port };
        let prefix = get_subnet_prefix(0);
        let mut text =
            "id,role,lat,lon,backbone,format,input,api_user_key_file,api_write_token_file,\
                        api_crew_token_files,api_listen,radio_port,data_directory\n"
                .to_owned();
        for id in 1..=5 {
            let address = format!("{prefix}.{id}:{}", port + 2);
            let columns = match ROOT_IDS.contains(&id) {
                true => format!("root,63,4,{address},,,users.key,write.token,"),
                false => format!("radar,,,,native,{address},,,{{ Kari = 'kari.token' }}"),
            };
            text += &format!("{id},{columns},{prefix}.{id}:{port},{port},data-{id}\n");
        }
        sector.write_file("fleet.csv", &text);
        sector.write_file("password", &format!("{PASSWORD}\r\n"));
        let group = prefix.replacen("127", "239", 1);
        let radio = format!("--subnet {prefix}.0/24 --rate-mbit-s 10 --multicast-group {group}.1");
        sector.run_command(&format!("fleet fleet.csv --out . {radio}"));
        for name in ["network.key", "users.key", "write.token", "kari.token"] {
            sector.run_command(&format!("keygen {name}"));
        }
        for id in ROOT_IDS {
            sector.run_command(&format!("root init --config root-{id}.toml"));
        }
        sector
    }

    fn get_path(&self) -> &Path {
        self.directory.path()
    }

    fn write_file(&self, name: &str, text: &str) {
        fs::write(self.get_path().join(name), text).unwrap();
    }

    fn start_node(&self, id: u16) -> (u16, Program) {
        let role = if ROOT_IDS.contains(&id) { "root" } else { "radar" };
        let arguments = format!("{role} --config {role}-{id}.toml --log-level error");
        (id, Program::start(self.get_path(), &arguments))
    }

    fn get_address(&self, id: u16) -> String {
        format!("{}.{id}:{}", get_subnet_prefix(0), self.port)
    }

    fn get_url(&self, id: u16) -> String {
        format!("http://{}", self.get_address(id))
    }

    /// Repeats the command while the roots are starting or have no majority.
    #[track_caller]
    fn try_command(&self, arguments: &str) -> Result<String, String> {
        let causes = ["root majority", "503", "no running replica", "Connection refused"];
        wait_until(arguments, || match run_command(self.get_path(), arguments) {
            Err((_, text)) if causes.iter().any(|cause| text.contains(cause)) => None,
            result => Some(result.map_err(|(code, text)| format!("{code:?} {text}"))),
        })
    }

    #[track_caller]
    fn run_command(&self, arguments: &str) -> String {
        self.try_command(arguments).unwrap()
    }

    #[track_caller]
    fn expect_refusal(&self, arguments: &str, expected: &str) {
        let text = self.try_command(arguments).unwrap_err();
        assert!(text.starts_with("Some(2)") && text.contains(expected), "{arguments}: {text}");
    }

    fn log_in(&self, id: u16, name: &str) -> Result<String, String> {
        let options = format!("--user {name} --password-file password --out {name}.session");
        self.try_command(&format!("login {} {options}", self.get_url(id)))
    }

    /// `line` is a method and a path.
    fn open_request(
        &self,
        id: u16,
        token_file: &str,
        line: &str,
        body: &Value,
    ) -> io::Result<TcpStream> {
        let token = fs::read_to_string(self.get_path().join(token_file)).unwrap_or_default();
        let body = if body.is_null() { String::new() } else { body.to_string() };
        let mut stream = TcpStream::connect(self.get_address(id))?;
        let request = format!(
            "{line} HTTP/1.0\r\nHost: localhost\r\nAuthorization: Bearer {}\r\n\
             Content-Type: application/json\r\nContent-Length: {}\r\n\r\n{body}",
            token.trim(),
            body.len()
        );
        stream.write_all(request.as_bytes()).map(|()| stream)
    }

    /// Returns the first status other than 503, and its body.
    fn send_request(&self, id: u16, token_file: &str, line: &str, body: &Value) -> (u16, String) {
        wait_until(line, || {
            let mut bytes = Vec::new();
            self.open_request(id, token_file, line, body).ok()?.read_to_end(&mut bytes).ok()?;
            let text = String::from_utf8_lossy(&bytes);
            let (head, body) = text.split_once("\r\n\r\n")?;
            Some((head[9..12].parse().unwrap(), body.to_owned())).filter(|it| it.0 != 503)
        })
    }

    fn fetch_status_code(&self, id: u16, token_file: &str, line: &str) -> u16 {
        self.send_request(id, token_file, line, &Value::Null).0
    }

    fn open_stream(&self, id: u16, token_file: &str, path: &str) -> TcpStream {
        wait_until("the stream opens", || {
            let stream = self.open_request(id, token_file, &format!("GET {path}"), &Value::Null);
            let (mut stream, mut head) = (stream.unwrap(), [0; 12]);
            stream.read_exact(&mut head).unwrap();
            head.ends_with(b"200").then_some(stream)
        })
    }

    fn find_leader(&self) -> u16 {
        let status = || self.send_request(1, "write.token", "GET /v1/status", &Value::Null).1;
        let parse_leader =
            || serde_json::from_str::<Value>(&status()).unwrap()["replica"]["leader"].as_u64();
        wait_until("a root leads", parse_leader) as u16
    }

    fn put_zone(
        &self,
        id: u16,
        token_file: &str,
        zone_id: u64,
        name: &str,
        vertex_count: u32,
    ) -> u16 {
        let create_vertex = |step| json!({"lat": 60.0 + f64::from(step * step) / 7e3, "lon": f64::from(step) / 7.0});
        let vertices = Vec::from_iter((0..vertex_count).map(create_vertex));
        let zone = json!({"name": name, "kind": "mask", "vertices": vertices});
        self.send_request(id, token_file, &format!("PUT /v1/zones/{zone_id}"), &zone).0
    }

    /// Returns each record as `author action subject field:old>new …`, the oldest first.
    fn read_log(&self, id: u16, token_file: &str) -> Vec<String> {
        let arguments =
            format!("audit {} --token-file {token_file} --format json", self.get_url(id));
        let format_record = |(index, line): (usize, &str)| {
            let record: Value = serde_json::from_str(line).unwrap();
            assert_eq!(record["sequence"], index + 1);
            assert!(record["time"].as_i64() > Some(1_767_225_600), "{record}");
            let join_texts = |value: &Value, keys: [&str; 3]| {
                keys.map(|key| value[key].as_str().unwrap().to_owned())
            };
            let fields = record["fields"].as_array().unwrap().iter().map(|field| {
                let [name, old, new] = join_texts(field, ["name", "old", "new"]);
                format!(" {name}:{old}>{new}")
            });
            let mut words = join_texts(&record, ["author", "action", "subject"]);
            if record["author_kind"] == "operator" {
                words[0] = "OPERATOR".into();
            }
            words.join(" ") + &String::from_iter(fields)
        };
        self.run_command(&arguments).lines().enumerate().map(format_record).collect()
    }
}

/// Returns false if `stream` still delivers after `duration`.
fn is_closed_within(stream: &mut TcpStream, duration: Duration) -> bool {
    let deadline = Instant::now() + duration;
    while Instant::now() < deadline {
        if stream.read(&mut [0; 65536]).unwrap_or(0) == 0 {
            return true;
        }
    }
    false
}

#[track_caller]
fn expect_one_record(log: &[String], prefix: &str) {
    assert_eq!(log.iter().filter(|line| line.starts_with(prefix)).count(), 1, "{prefix}: {log:#?}");
}

#[test]
fn users_have_their_roles_and_a_revocation_closes_their_streams_after_a_failover() {
    let sector = Sector::create(7610);
    let mut roots = BTreeMap::from(ROOT_IDS.map(|id| sector.start_node(id)));
    sector.run_command(
        "user add Anna --role Administrator --password-file password --config root-1.toml",
    );
    sector.log_in(1, "anna").unwrap();
    let as_anna = |id, command| {
        format!("user {command} --node {} --token-file anna.session", sector.get_url(id))
    };
    thread::scope(|scope| {
        scope.spawn(|| {
            sector.run_command(&as_anna(2, "add bjørn --role officer --password-file password"))
        });
        sector.run_command(&as_anna(3, "add gis --role viewer --no-password"));
        sector.run_command(&as_anna(3, "add-token gis qgis --out gis.token"));
    });
    sector.log_in(2, "bjørn").unwrap();

    sector.write_file("short", "secret");
    for (command, expected) in [
        ("add carl --role viewer --password-file short", "6 characters; expected 12"),
        ("add a/b --role viewer --no-password", "is not a name"),
        ("add carl --role captain --no-password", "possible values"),
        ("add-token gis other --out gis.token", "the file exists"),
        ("set-password anna --password-file password", "current_password is missing or wrong"),
        ("add gis --role administrator --no-password", "the user gis exists"),
    ] {
        sector.expect_refusal(&as_anna(1, command), expected);
    }
    for name in ["gis", "nobody"] {
        assert!(sector.log_in(1, name).unwrap_err().contains("the name or the password is wrong"));
    }
    for (line, expected) in [
        ("GET /v1/status", [401, 200, 200, 200]),
        ("GET /v1/audit", [401, 403, 200, 200]),
        ("DELETE /v1/zones/x", [401, 403, 400, 400]),
        ("GET /v1/users", [401, 403, 403, 403]),
        ("PUT /v1/users/anna/revocation", [401, 403, 403, 403]),
        ("PUT /v1/users/gis/tokens/second", [401, 403, 403, 403]),
        ("DELETE /v1/users/anna/tokens/x", [401, 403, 403, 403]),
    ] {
        let token_files = ["absent", "gis.token", "bjørn.session", "write.token"];
        assert_eq!(token_files.map(|it| sector.fetch_status_code(3, it, line)), expected, "{line}");
    }

    let leader = sector.find_leader();
    let [first, second] = ROOT_IDS.into_iter().filter(|&id| id != leader).collect::<Vec<_>>()[..]
    else {
        panic!()
    };
    let open_streams = |token_file| {
        [(first, "/v1/stream"), (second, "/v1/stream?format=json"), (second, "/v1/heartbeats")]
            .map(|(id, path)| sector.open_stream(id, token_file, path))
    };
    let mut revoked_streams = ["bjørn.session", "gis.token", "write.token"].map(open_streams);
    let mut other_streams = open_streams("anna.session");
    roots.remove(&leader);
    thread::scope(|scope| {
        for command in ["revoke bjørn", "delete-token gis qgis", "revoke write-token-file"] {
            scope.spawn(|| sector.run_command(&as_anna(first, command)));
        }
    });
    let deadline = Instant::now() + Duration::from_secs(10);
    for stream in revoked_streams.as_flattened_mut() {
        assert!(is_closed_within(stream, deadline.saturating_duration_since(Instant::now())));
    }
    assert!(!other_streams.iter_mut().any(|it| is_closed_within(it, Duration::from_millis(500))));
    assert!(sector.log_in(second, "bjørn").is_err());

    // Its disk has the users from before the revocation.
    roots.extend([sector.start_node(leader)]);
    for token_file in ["bjørn.session", "gis.token"] {
        assert_eq!(sector.fetch_status_code(leader, token_file, "GET /v1/console"), 401);
    }
    sector.run_command(&as_anna(first, "reinstate bjørn"));
    assert_eq!(sector.fetch_status_code(first, "bjørn.session", "GET /v1/status"), 401);
    let list = sector.run_command(&format!("user --config root-{first}.toml"));
    let words = Vec::from_iter(list.split_whitespace().skip(5)).join(" ");
    let expected = "anna administrator active set bjørn officer active - gis viewer active - \
                    write-token-file officer revoked -";
    assert_eq!(words, expected);
    let log = sector.read_log(second, "anna.session");
    expect_one_record(&log, "OPERATOR user.create user anna role:>administrator password:>set");
    expect_one_record(&log, "bjørn user.login user bjørn");
    expect_one_record(&log, "anna user.revoke user bjørn revoked:false>true password:set>");
    expect_one_record(&log, "anna token.delete user gis tokens:qgis>");
    assert_eq!(log.iter().filter(|line| line.contains("user.create")).count(), 3);

    sector.run_command(&as_anna(second, "set-password bjørn --password-file password"));
    sector.run_command(&as_anna(second, "set-role bjørn viewer"));
    fs::remove_file(sector.get_path().join("bjørn.session")).unwrap();
    sector.log_in(second, "bjørn").unwrap();
    assert_eq!(sector.fetch_status_code(second, "bjørn.session", "GET /v1/audit"), 403);

    assert_eq!(sector.fetch_status_code(second, "anna.session", "POST /v1/logout"), 200);
    assert_eq!(sector.fetch_status_code(second, "anna.session", "GET /v1/status"), 401);
    let guess = json!({"name": "anna", "password": "a wrong password"});
    let statuses =
        [(); 20].map(|()| sector.send_request(second, "absent", "POST /v1/login", &guess).0);
    assert!(statuses[..10] == [401; 10] && statuses.contains(&429), "{statuses:?}");
}

#[test]
fn the_audit_log_and_the_users_survive_a_lost_majority_and_a_restore() {
    let sector = Sector::create(7620);
    let mut roots = BTreeMap::from(ROOT_IDS.map(|id| sector.start_node(id)));
    sector
        .run_command("user add anna --role officer --password-file password --config root-1.toml");
    sector.log_in(1, "anna").unwrap();
    assert_eq!(sector.put_zone(1, "anna.session", 1, "Bay", 3), 200);
    let leader = sector.find_leader();
    roots.remove(&leader);
    let id = *roots.keys().next().unwrap();
    assert_eq!(sector.put_zone(id, "write.token", 1, ZONE_NAME, 3), 200);
    assert_eq!(sector.fetch_status_code(id, "write.token", "GET /v1/tracks/7"), 200);
    // These fill more than one page.
    thread::scope(|scope| {
        for first_id in (10..55).step_by(3) {
            let sector = &sector;
            let put_zone =
                move |zone_id| sector.put_zone(id, "anna.session", zone_id, "Large", 100);
            scope.spawn(move || assert!((first_id..first_id + 3).map(put_zone).eq([200; 3])));
        }
        scope.spawn(|| sector.run_command(&format!("roster off-duty 5 --config root-{id}.toml")));
        sector.run_command(&format!("root retention --days 30 --config root-{id}.toml"));
    });
    let page = sector.send_request(id, "anna.session", "GET /v1/audit", &Value::Null).1;
    let cycle = serde_json::from_str::<Value>(&page).unwrap()["earlier_cycle"].as_u64().unwrap();

    roots.retain(|&other, _| other == id);
    let (url, token) = (sector.get_url(id), "--token-file anna.session");
    wait_until("the majority is lost", || {
        sector.run_command(&format!("roster --config root-{id}.toml")).find("no root majority")
    });
    sector.log_in(id, "anna").unwrap();
    let export = format!("export {url} {token} --from {cycle} --to {cycle} --out rows.csv");
    // With the limit of pending events reached, the root stores no further one.
    let data_directory = sector.get_path().join(format!("data-{id}"));
    let fillers = (0..10_000).map(|index| data_directory.join(format!("audit-x{index}.json")));
    fillers.clone().for_each(|path| std::os::unix::fs::symlink("absent", path).unwrap());
    let (_, text) = run_command(sector.get_path(), &export).unwrap_err();
    assert!(text.contains("nothing was exported") && !sector.get_path().join("rows.csv").exists());
    fillers.for_each(|path| fs::remove_file(path).unwrap());
    sector.run_command(&export);
    roots.clear();
    roots.extend(ROOT_IDS.map(|id| sector.start_node(id)));
    let log = wait_until("the export is in the log", || {
        Some(sector.read_log(id, "anna.session"))
            .filter(|log| log.concat().contains("archive.export"))
    });
    expect_one_record(&log, "OPERATOR root.init root 2");
    expect_one_record(&log, "anna zone.create zone 1 (Bay) name:>Bay kind:>mask vertices:>60 0, ");
    expect_one_record(
        &log,
        &format!("write-token-file zone.change zone 1 ({ZONE_NAME}) name:Bay>{ZONE_NAME}"),
    );
    (10..55)
        .for_each(|zone_id| expect_one_record(&log, &format!("anna zone.create zone {zone_id} ")));
    expect_one_record(
        &log,
        "write-token-file archive.read archive request_count:>1 requests:>/v1/tracks/7",
    );
    expect_one_record(&log, "OPERATOR roster.change radar 5 state:on duty>off duty");
    let retention = "arguments:>--days 30 retention_cycles:unlimited>2592000";
    expect_one_record(&log, &format!("OPERATOR root.retention root {id} {retention}"));
    expect_one_record(
        &log,
        &format!("anna archive.export archive selection:>csv; cycles {cycle} to {cycle}"),
    );
    let table =
        sector.run_command(&format!("audit {url} {token} --action zone.change --format csv"));
    assert!(table.ends_with(",name,Bay,\"'=Bay \"\"<b>\"\", north\"\n"), "{table}");

    sector.run_command(&format!("root backup --to backup --config root-{id}.toml"));
    roots.clear();
    for id in ROOT_IDS {
        fs::remove_dir_all(sector.get_path().join(format!("data-{id}"))).unwrap();
    }
    let output = sector.run_command("root restore --from backup --config root-1.toml");
    assert!(output.contains("user anna: officer, password\n"), "{output}");
    roots.extend([sector.start_node(1)]);
    sector.run_command("root recover --accept-data-loss --replicas 1 --config root-1.toml");
    let login = format!("login {} --user anna --password-file password --out x", sector.get_url(1));
    assert!(run_command(sector.get_path(), &login).unwrap_err().1.contains("user confirm"));
    for file in ["anna.session", "write.token"] {
        let audit = format!("audit {} --token-file {file}", sector.get_url(1));
        assert!(run_command(sector.get_path(), &audit).unwrap_err().1.contains("user confirm"));
    }
    sector.run_command("user confirm --config root-1.toml");
    assert_eq!(sector.fetch_status_code(1, "anna.session", "GET /v1/picture"), 401);
    sector.log_in(1, "anna").unwrap();
    let restored_log = sector.read_log(1, "anna.session");
    assert_eq!(restored_log[..log.len()], log);
    expect_one_record(&restored_log, "OPERATOR root.restore root 1 arguments:>--from backup");
    expect_one_record(&restored_log, "OPERATOR root.recover root 1 epoch:0000000000000000>");
}

#[test]
fn a_token_file_is_revocable_only_with_a_user_key() {
    let sector = Sector::create(7640);
    let config = fs::read_to_string(sector.get_path().join("root-1.toml")).unwrap();
    let lines = Vec::from_iter(config.lines().filter(|line| !line.contains("user_key_file")));
    sector.write_file("root-1.toml", &lines.join("\n"));
    sector.expect_refusal(
        "user revoke Write-Token-File --config root-1.toml",
        "revoking write-token-file needs api.user_key_file",
    );
}

#[test]
fn the_roots_have_every_metric_of_the_rules_and_the_dashboard_and_name_a_silent_radar() {
    let sector = Sector::create(7630);
    let mut nodes = BTreeMap::from([1, 2, 3, RADAR_ID].map(|id| sector.start_node(id)));
    sector.run_command("user add prometheus --role viewer --no-password --config root-1.toml");
    sector.run_command(
        "user add-token prometheus scrape --out prometheus.token --config root-1.toml",
    );
    let wait_for_lines = |id, prefixes: &BTreeSet<String>| {
        wait_until(&format!("root {id} has {prefixes:?}"), || {
            let text = sector.send_request(id, "prometheus.token", "GET /metrics", &Value::Null).1;
            let has_line = |prefix: &String| {
                let mut rests = text.lines().filter_map(|line| line.strip_prefix(prefix));
                rests.any(|rest| rest.is_empty() || rest.starts_with([' ', '{']))
            };
            prefixes.iter().all(has_line).then_some(())
        })
    };
    let text = [
        include_str!("../../../../packaging/monitoring/alerts.yml"),
        include_str!("../../../../packaging/monitoring/dashboard.json"),
    ]
    .concat();
    let words = text.split(|character: char| !character.is_alphanumeric() && character != '_');
    let names: BTreeSet<_> =
        words.filter(|it| it.starts_with("trackmesh_")).map(String::from).collect();
    assert!(names.len() > 20, "{names:?}");
    let leader = sector.find_leader();
    wait_for_lines(leader, &names);

    nodes.retain(|id, _| ![leader, RADAR_ID].contains(id));
    let id = *nodes.keys().next().unwrap();
    let lines =
        ["age_seconds{radar=\"5\"} inf", "feed_ok{radar=\"4\"} 0.0", "on_duty{radar=\"4\"} 1.0"];
    wait_for_lines(id, &lines.map(|line| format!("trackmesh_radar_{line}")).into());
    wait_until("radar 4 is silent", || {
        let text = sector.send_request(id, "prometheus.token", "GET /metrics", &Value::Null).1;
        let age = text
            .lines()
            .find_map(|it| it.strip_prefix("trackmesh_radar_age_seconds{radar=\"4\"} "));
        (3.0..1e3).contains(&age?.parse::<f64>().unwrap()).then_some(())
    });
}
