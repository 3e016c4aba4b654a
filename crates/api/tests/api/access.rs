use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use trackmesh_api::{ApiConfig, NodeRequest, StartError, TlsConfig, UserKey};
use trackmesh_client::{ClientConfig, NodeClient};
use trackmesh_types::{
    AccessState, Cycle, Edit, EpochId, ForeignReplica, NodeId, Picture, User, UserRole,
};

use crate::support::*;

const TOKEN: &str = "correct-horse-battery";
/// As many as there are concurrent writes of audit events.
const USER_NAMES: [&str; 8] = ["anna", "bo", "cleo", "dan", "eva", "finn", "gus", "hal"];

#[test]
fn an_address_beyond_loopback_requires_a_strong_token_and_tls() {
    let mut config = ApiConfig { address: "0.0.0.0:0".parse().unwrap(), ..Default::default() };
    assert!(matches!(config.validate(), Err(StartError::NoToken(_))));
    config.token = Some("short".into());
    assert!(matches!(config.validate(), Err(StartError::WeakToken(_))));
    config.token = Some(TOKEN.into());
    assert!(matches!(config.validate(), Err(StartError::NoTls(_))));
    config.tls_proxy = "192.0.2.9".parse().ok();
    assert!(config.validate().is_ok());
}

#[test]
fn every_data_path_requires_the_token() {
    let config = ApiConfig { token: Some(TOKEN.into()), ..Default::default() };
    let node = TestNode::start(config, Some(&generate_pictures(1, 5)));
    let resources = "picture stream heartbeats pictures pictures/100 timeline timeline/100 tracks/1 status console";
    let paths = resources.split(' ').map(|resource| format!("/v1/{resource}"));
    for path in paths.chain(["/metrics".into()]) {
        assert_eq!(node.fetch_json(&path).0, 401, "{path}");
    }
    let send = |token| node.build_request("/v1/pictures").bearer_auth(token).send().unwrap();
    assert_eq!(send("correct-horse-batterz").status(), 401);
    assert_eq!(send(TOKEN).status(), 200);
}

#[test]
fn without_a_token_only_pages_on_loopback_may_read() {
    let node = TestNode::start_root(&[]);
    let send = |name, value| node.build_request("/v1/pictures").header(name, value).send().unwrap();
    assert_eq!(send("origin", "https://example.invalid").status(), 403);
    assert_eq!(send("origin", "null").status(), 403);
    assert_eq!(send("host", "example.invalid").status(), 403);
    for origin in ["http://127.0.0.1:4100", "http://localhost:4100", "http://[::1]:4100"] {
        assert_eq!(send("origin", origin).headers()["access-control-allow-origin"], origin);
    }
}

#[test]
fn the_client_reads_over_tls_only_with_the_right_certificate() {
    let directory = tempfile::tempdir().unwrap();
    let [certificate_file, key_file] = ["cert.pem", "key.pem"].map(|n| directory.path().join(n));
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    fs::write(&certificate_file, identity.cert.pem()).unwrap();
    fs::write(&key_file, identity.signing_key.serialize_pem()).unwrap();
    let tls = Some(TlsConfig { certificate_file: certificate_file.clone(), key_file });
    let pictures = generate_pictures(1, 5);
    let config = ApiConfig { tls, token: Some(TOKEN.into()), ..Default::default() };
    let node = TestNode::start(config, Some(&pictures));
    let fetch = |ca_file| {
        let (base_urls, token) = (vec![node.build_url("")], Some(TOKEN.into()));
        let config = ClientConfig { base_urls, token, ca_file, area: None };
        NodeClient::new(&config, TIMEOUT)?.fetch_picture(pictures[0].cycle)
    };
    assert_eq!(fetch(Some(certificate_file)).unwrap().as_ref(), pictures.first());
    assert!(fetch(None).unwrap_err().to_string().contains("give the ca.crt"));
    let plain_url = node.build_url("/v1/pictures").replace("https:", "http:");
    let client = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    let response = client.get(plain_url).bearer_auth(TOKEN).send().unwrap();
    assert_eq!(response.status(), 400);
    assert!(response.text().unwrap().contains("use https://"));
}

#[test]
fn a_root_that_fetches_its_pictures_refuses_the_accounts_that_it_cannot_check() {
    let pictures = generate_pictures(8, 1);
    for (has_user_key, expected) in [(true, 503), (false, 200)] {
        let user_key = has_user_key.then(|| UserKey::new(b"user key"));
        let config = ApiConfig { token: Some(TOKEN.into()), user_key, ..ApiConfig::default() };
        let node = TestNode::start(config, Some(&[]));
        node.start_confirming_reads();
        let send_request = |path| node.build_request(path).bearer_auth(TOKEN).send().unwrap();
        node.server.set_access_state(pictures[0].cycle, Default::default(), false);
        node.publish_picture(&pictures[0]);
        let mut stream = send_request("/v1/stream");
        assert_eq!(stream.status(), 200);
        node.publish_pictures(&pictures[1..7]);
        assert_eq!(send_request("/v1/picture").status(), expected);
        assert_eq!(send_request("/v1/status").status(), 200);
        if has_user_key {
            let deadline = std::time::Instant::now() + crate::support::TIMEOUT;
            while std::io::Read::read(&mut stream, &mut [0; 4096]).is_ok_and(|count| count > 0) {
                assert!(std::time::Instant::now() < deadline, "the stream is still open");
            }
        }
        node.server.set_access_state(pictures[7].cycle, Default::default(), false);
        node.publish_picture(&pictures[7]);
        assert_eq!(send_request("/v1/picture").status(), 200);
    }
}

#[test]
fn a_root_without_users_serves_a_revocable_token_file_only_its_diagnostics() {
    let pictures = generate_pictures(1, 1);
    let user_key = Some(UserKey::new(b"user key"));
    let config = ApiConfig { token: Some(TOKEN.into()), user_key, ..ApiConfig::default() };
    let node = TestNode::start(config, Some(&[]));
    node.start_confirming_reads();
    let send_request = |path| node.build_request(path).bearer_auth(TOKEN).send().unwrap().status();
    node.publish_picture(&pictures[0]);
    assert_eq!(["/v1/picture", "/v1/stream", "/v1/status"].map(send_request), [503, 503, 200]);
    node.server.set_access_state(pictures[0].cycle, Default::default(), false);
    assert_eq!(send_request("/v1/picture"), 200);
}

/// Returns a root whose saved cycle is the first of `pictures`, with the user anna.
fn start_root_with_user(pictures: &[Arc<Picture>], audit_directory: &Path) -> TestNode {
    let key = UserKey::new(b"user key");
    let password = Some(key.hash_password(TOKEN).unwrap());
    let config = ApiConfig {
        token: Some(TOKEN.into()),
        user_key: Some(key),
        audit_directory: Some(audit_directory.into()),
        ..ApiConfig::default()
    };
    let (node, mut state) = (TestNode::start(config, Some(pictures)), AccessState::default());
    for (id, name) in (1..).zip(USER_NAMES) {
        let user = User { password: password.clone(), ..User::new(id, name, UserRole::Viewer) };
        state.users.insert_record(user.into());
    }
    node.server.set_access_state(pictures[0].cycle, state, false);
    node.publish_picture(&pictures[0]);
    node
}

fn send_login(node: &TestNode) -> reqwest::blocking::Response {
    send_user_login(node, "anna")
}

fn send_user_login(node: &TestNode, name: &str) -> reqwest::blocking::Response {
    let (client, request) = node.build_request("/v1/login").build_split();
    let body = serde_json::json!({ "name": name, "password": TOKEN }).to_string();
    let request = client.post(request.unwrap().url().clone());
    request.header("content-type", "application/json").body(body).send().unwrap()
}

fn fetch_status_code(node: &TestNode, path: &str, token: &str) -> u16 {
    node.build_request(path).bearer_auth(token).send().unwrap().status().as_u16()
}

#[test]
fn a_root_asks_for_the_newest_cycle_before_it_admits_or_refuses_a_user() {
    let (pictures, directory) = (generate_pictures(8, 1), tempfile::tempdir().unwrap());
    for token in [Some(TOKEN), Some("tmu_new"), None] {
        let node = start_root_with_user(&pictures, directory.path());
        let status_code = std::thread::scope(|scope| {
            let request = scope.spawn(|| match token {
                Some(token) => fetch_status_code(&node, "/v1/console", token),
                None => send_login(&node).status().as_u16(),
            });
            let request_id = node.wait_for_request(|request| match request {
                NodeRequest::Read { request_id, .. } => Some(request_id),
                _ => None,
            });
            node.publish_picture(&pictures[7]);
            node.server.confirm_read(request_id);
            request.join().unwrap()
        });
        assert_eq!(status_code, 503, "{token:?}");
    }
}

#[test]
fn a_partial_picture_admits_users_only_in_a_partition_where_sessions_expire() {
    let (pictures, directory) = (generate_pictures(2, 1), tempfile::tempdir().unwrap());
    let node = start_root_with_user(&pictures, directory.path());
    node.start_confirming_reads();
    let partial_picture = convert_to_partial(&pictures[1]);
    node.publish_picture(&partial_picture);
    assert_eq!(send_login(&node).status(), 503);
    node.status.lock().unwrap().scope = Some(partial_picture.scope);
    let log_in = || {
        let answer: serde_json::Value = serde_json::from_reader(send_login(&node)).unwrap();
        answer["token"].as_str().unwrap().to_owned()
    };
    let session = log_in();
    assert_eq!(fetch_status_code(&node, "/v1/console", &session), 200);
    let cycle = partial_picture.cycle + 24 * 3600;
    node.publish_picture(&Picture { cycle, ..Picture::clone(&partial_picture) }.into());
    assert_eq!(fetch_status_code(&node, "/v1/console", &session), 401);
    assert_eq!(fetch_status_code(&node, "/v1/console", &log_in()), 200);
}

#[test]
fn a_root_whose_leader_cannot_save_admits_users_unless_it_knows_of_a_later_cycle() {
    let (pictures, directory) = (generate_pictures(2, 1), tempfile::tempdir().unwrap());
    let (cycle, partial_picture) = (pictures[0].cycle, convert_to_partial(&pictures[1]));
    let check_login = |(leader_cycle, foreign_cycle, expected): (Option<Cycle>, Cycle, u16)| {
        let data_directory = tempfile::tempdir_in(&directory).unwrap();
        let node = start_root_with_user(&pictures, data_directory.path());
        node.start_confirming_reads();
        node.publish_picture(&partial_picture);
        let mut status = node.status.lock().unwrap();
        status.scope = Some(partial_picture.scope);
        let (replica, id, epoch) = (status.replica.as_mut().unwrap(), NodeId(8), EpochId(1));
        (replica.leader, replica.idle_leader_cycle) = (Some(NodeId(9)), leader_cycle);
        let newest_saved_cycle = Some(foreign_cycle);
        replica.epoch.foreign_replicas =
            vec![ForeignReplica { id, epoch, is_saving: false, newest_saved_cycle }];
        drop(status);
        assert_eq!(send_login(&node).status(), expected, "{leader_cycle:?}, {foreign_cycle}");
    };
    let cases = [
        (Some(cycle), cycle, 200),
        (Some(cycle + 1), cycle, 503),
        (Some(cycle), cycle + 1, 503),
        (None, cycle, 503),
    ];
    // Each refusal takes `CONFIRMATION_TIMEOUT`.
    std::thread::scope(|scope| {
        for case in cases {
            scope.spawn(move || check_login(case));
        }
    });
}

#[test]
fn a_root_without_a_leader_admits_no_user_while_it_hears_another_epoch_save() {
    let (pictures, directory) = (generate_pictures(2, 1), tempfile::tempdir().unwrap());
    let node = start_root_with_user(&pictures, directory.path());
    node.start_confirming_reads();
    let partial_picture = convert_to_partial(&pictures[1]);
    node.publish_picture(&partial_picture);
    for (is_saving, expected) in [(true, 503), (false, 200)] {
        let (id, epoch) = (NodeId(8), EpochId(1));
        let mut status = node.status.lock().unwrap();
        status.scope = Some(partial_picture.scope);
        status.replica.as_mut().unwrap().epoch.foreign_replicas =
            vec![ForeignReplica { id, epoch, is_saving, newest_saved_cycle: None }];
        drop(status);
        assert_eq!(send_login(&node).status(), expected);
    }
}

#[test]
fn a_login_and_each_read_of_the_archive_are_on_the_disk_before_their_answers() {
    let (pictures, directory) = (generate_pictures(1, 5), tempfile::tempdir().unwrap());
    let node = start_root_with_user(&pictures, directory.path());
    node.start_confirming_reads();
    assert_eq!(send_login(&node).status(), 200);
    for path in ["/v1/tracks/1", "/v1/tracks/2", "/v1/tracks/3"] {
        assert_eq!(fetch_status_code(&node, path, TOKEN), 200);
    }
    drop(node);
    let node = start_root_with_user(&pictures, directory.path());
    let receive_event = || {
        node.wait_for_request(|request| match request {
            NodeRequest::Edit(_, _, Edit::Record { event, .. }, _) => {
                Some(event.fields.last().map_or(event.action, |field| field.new.clone()))
            }
            _ => None,
        })
    };
    let mut events = [(); 3].map(|()| receive_event());
    events.sort();
    assert_eq!(events, ["/v1/tracks/1", "/v1/tracks/2 /v1/tracks/3", "user.login"]);
}

/// Runs `send_requests` while the majority saves edits, or with a `batch_size` of 0 drops them.
/// It saves the reads of `/v1/tracks/2` only in batches of `batch_size`.
fn run_with_majority<T: Send>(
    node: &TestNode,
    cycle: Cycle,
    batch_size: usize,
    send_requests: impl FnOnce() -> T + Send,
) -> T {
    std::thread::scope(|scope| {
        let (requests, mut replies) = (scope.spawn(send_requests), Vec::new());
        while !requests.is_finished() {
            match node.receive_request(Duration::from_millis(10)) {
                Some(NodeRequest::Read { request_id, .. }) => node.server.confirm_read(request_id),
                Some(NodeRequest::Edit(_, _, edit, reply)) if batch_size > 0 => {
                    match format!("{edit:?}").contains("/v1/tracks/2") {
                        true => replies.push(reply),
                        false => reply.send_result(Ok(cycle)),
                    }
                }
                _ => {}
            }
            if replies.len() >= batch_size {
                replies.drain(..).for_each(|reply| reply.send_result(Ok(cycle)));
            }
        }
        requests.join().unwrap()
    })
}

/// Summary files on which writes block until this is dropped.
struct StalledSummaries(Vec<PathBuf>);

impl Drop for StalledSummaries {
    fn drop(&mut self) {
        for path in &self.0 {
            let _fifo = fs::File::options().read(true).write(true).open(path);
            let _ = fs::remove_file(path);
        }
    }
}

/// Blocks one write of a summary for each of `tokens`. It needs a majority.
fn stall_summaries(node: &TestNode, directory: &Path, tokens: &[String]) -> StalledSummaries {
    let read_archive = || {
        std::thread::scope(|scope| {
            for token in tokens {
                scope.spawn(|| assert_eq!(fetch_status_code(node, "/v1/tracks/1", token), 200));
            }
        })
    };
    let mut paths = Vec::new();
    while paths.len() < tokens.len() {
        read_archive();
        paths = fs::read_dir(directory).unwrap().map(|it| it.unwrap().path()).collect();
        paths.retain(|path| path.extension() == Some("summary".as_ref()));
    }
    for path in &paths {
        fs::remove_file(path).unwrap();
        nix::unistd::mkfifo(path, nix::sys::stat::Mode::S_IRWXU).unwrap();
    }
    let summaries = StalledSummaries(paths);
    read_archive();
    summaries
}

#[test]
fn the_majority_records_logins_and_reads_of_the_archive_while_the_disk_is_stalled() {
    let (pictures, directory) = (generate_pictures(1, 5), tempfile::tempdir().unwrap());
    let (node, cycle) = (start_root_with_user(&pictures, directory.path()), pictures[0].cycle);
    let log_in = |name| {
        let answer: serde_json::Value =
            serde_json::from_reader(send_user_login(&node, name)).unwrap();
        answer["token"].as_str().unwrap().to_owned()
    };
    let _summaries = run_with_majority(&node, cycle, 1, || {
        let summaries = stall_summaries(&node, directory.path(), &USER_NAMES.map(log_in));
        assert_eq!(send_login(&node).status(), 200);
        summaries
    });
    // The reads of one account must wait for the majority concurrently.
    let read_archive = || fetch_status_code(&node, "/v1/tracks/2", TOKEN);
    let status_codes = run_with_majority(&node, cycle, 2, || {
        std::thread::scope(|scope| {
            [(); 2].map(|()| scope.spawn(read_archive)).map(|it| it.join().unwrap())
        })
    });
    assert_eq!(status_codes, [200; 2]);
}

#[test]
fn a_stalled_write_blocks_no_login_without_a_majority() {
    let (pictures, directory) = (generate_pictures(1, 5), tempfile::tempdir().unwrap());
    let (node, cycle) = (start_root_with_user(&pictures, directory.path()), pictures[0].cycle);
    let stall_summary = || stall_summaries(&node, directory.path(), &[TOKEN.to_owned()]);
    let _summaries = run_with_majority(&node, cycle, 1, stall_summary);
    assert_eq!(run_with_majority(&node, cycle, 0, || send_login(&node).status()), 200);
}

#[test]
fn a_root_that_alternates_between_its_leader_and_a_partition_admits_no_user() {
    let (pictures, directory) = (generate_pictures(2, 1), tempfile::tempdir().unwrap());
    let node = start_root_with_user(&pictures, directory.path());
    node.start_confirming_reads();
    let partial_picture = convert_to_partial(&pictures[1]);
    node.publish_picture(&partial_picture);
    node.status.lock().unwrap().replica.as_mut().unwrap().leader = Some(NodeId(8));
    node.status.lock().unwrap().replica.as_mut().unwrap().is_lagging = true;
    assert_eq!(send_login(&node).status(), 503);
    node.status.lock().unwrap().replica.as_mut().unwrap().leader = None;
    node.status.lock().unwrap().scope = Some(partial_picture.scope);
    assert_eq!(send_login(&node).status(), 503, "the root has just heard its leader");
}

#[test]
#[should_panic(expected = "the login is refused")]
fn a_root_without_a_majority_or_room_for_audit_events_takes_a_login() {
    let (pictures, directory) = (generate_pictures(1, 1), tempfile::tempdir().unwrap());
    let file_path = directory.path().join("file");
    fs::write(&file_path, "").unwrap();
    let node = start_root_with_user(&pictures, &file_path);
    // It drops each edit, which is therefore unconfirmed.
    node.start_confirming_reads();
    assert_eq!(send_login(&node).status(), 200, "the login is refused");
}
