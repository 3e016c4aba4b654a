use std::fs;

use trackmesh_api::{ApiConfig, StartError, TlsConfig};
use trackmesh_client::{ClientConfig, NodeClient};

use crate::support::*;

const TOKEN: &str = "correct-horse-battery";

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
        let user_key = has_user_key.then(|| trackmesh_api::UserKey::new(b"user key"));
        let config = ApiConfig { token: Some(TOKEN.into()), user_key, ..ApiConfig::default() };
        let node = TestNode::start(config, Some(&[]));
        node.start_confirming_reads();
        let send_request = |path| node.build_request(path).bearer_auth(TOKEN).send().unwrap();
        node.server.set_access_state(pictures[0].cycle, Default::default());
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
        node.server.set_access_state(pictures[7].cycle, Default::default());
        node.publish_picture(&pictures[7]);
        assert_eq!(send_request("/v1/picture").status(), 200);
    }
}

#[test]
fn a_root_without_users_serves_a_revocable_token_file_only_its_diagnostics() {
    let pictures = generate_pictures(1, 1);
    let user_key = Some(trackmesh_api::UserKey::new(b"user key"));
    let config = ApiConfig { token: Some(TOKEN.into()), user_key, ..ApiConfig::default() };
    let node = TestNode::start(config, Some(&[]));
    node.start_confirming_reads();
    let send_request = |path| node.build_request(path).bearer_auth(TOKEN).send().unwrap().status();
    node.publish_picture(&pictures[0]);
    assert_eq!(["/v1/picture", "/v1/stream", "/v1/status"].map(send_request), [503, 503, 200]);
    node.server.set_access_state(pictures[0].cycle, Default::default());
    assert_eq!(send_request("/v1/picture"), 200);
}
