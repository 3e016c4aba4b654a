//! The files in `released_fleet` are as `trackmesh fleet` of version 0.1.0 wrote them.

#[allow(dead_code, reason = "no node runs here")]
mod common;

use std::{fs, path::Path};

use common::run_command;
use tempfile::TempDir;
use trackmesh_runtime::{config::Config, feed::FeedConfig};
use trackmesh_types::{Domain, GeoPoint, NodeId};

const LOOPBACK_FILES: &str = "root-2.toml root-3.toml radar-17.toml radar-19.toml";
const EXPOSED_FILES: &str = "root-1.toml radar-18.toml";

fn copy_fixtures() -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/released_fleet");
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), directory.path().join(entry.file_name())).unwrap();
    }
    for arguments in ["keygen network.key", "keygen api.token"] {
        run_command(directory.path(), arguments).unwrap();
    }
    directory
}

#[test]
fn released_files_keep_their_values() {
    let directory = copy_fixtures();
    let load = |name: &str| Config::load_any_role(&directory.path().join(name)).unwrap();
    let root = load("root-2.toml");
    assert_eq!(root.replicas, [1, 2, 3].map(NodeId));
    assert_eq!(root.get_position(), Some(GeoPoint { lat_deg: 63.05, lon_deg: 4.75 }));
    assert_eq!(root.data_directory, Path::new("/srv/trackmesh"));
    assert_eq!(root.radio.multicast_group, Some([239, 77, 0, 1].into()));
    assert_eq!((root.api.listen.port(), root.api.tls_key_file), (7490, None));
    assert_eq!(root.backbone.unwrap().rate_mbit_s, 100.0);
    let Some(FeedConfig::Cat062(feed)) = load("radar-17.toml").feed else { panic!("not CAT062") };
    assert_eq!((feed.sensor.domain, feed.sensor.heading_deg), (Some(Domain::Air), Some(12.5)));
    assert_eq!(feed.sensor.errors.bearing_sigma_deg, 0.4);
}

#[test]
fn released_files_equal_what_their_fleet_file_gives_now() {
    let directory = copy_fixtures();
    let names = || LOOPBACK_FILES.split(' ').chain(EXPOSED_FILES.split(' '));
    let load = |name: &str| Config::load_any_role(&directory.path().join(name)).unwrap();
    let released_configs: Vec<_> = names().map(load).collect();
    let arguments = "fleet fleet.csv --subnet 198.18.0.0/16 --rate-mbit-s 10 --multicast-group \
                     239.77.0.1 --backbone-rate-mbit-s 100 --out . --overwrite";
    run_command(directory.path(), arguments).unwrap();
    for (old, new) in released_configs.into_iter().zip(names().map(load)) {
        assert_eq!(new.api.replica_urls, ["https://192.0.2.1:7480"]);
        assert_eq!((old.radio, old.backbone, old.feed), (new.radio, new.backbone, new.feed));
        assert_eq!((old.key_file, old.data_directory), (new.key_file, new.data_directory));
        assert_eq!((old.api.listen, old.api.token_file), (new.api.listen, new.api.token_file));
    }
}

#[test]
fn plain_http_beyond_loopback_is_refused_until_the_named_command_has_run() {
    let directory = copy_fixtures();
    let run = |arguments: &str| run_command(directory.path(), arguments);
    run(&format!("validate {LOOPBACK_FILES}")).unwrap();
    for arguments in ["validate root-1.toml", "validate radar-18.toml", "root --config root-1.toml"]
    {
        let (code, message) = run(arguments).unwrap_err();
        assert!(code == Some(2) && message.contains("`trackmesh certificate FILE`"), "{message}");
    }
    let report = run("certificate root-1.toml root-2.toml --name shore.example").unwrap();
    let expected = "api-1.crt for 127.0.0.1, 192.0.2.1, 198.18.0.1, localhost, shore.example";
    assert!(report.contains(expected), "{report}");

    let read_files =
        || ["ca.crt", "ca.key", "api-1.key"].map(|n| fs::read(directory.path().join(n)).unwrap());
    let first_files = read_files();
    run(&format!("certificate {EXPOSED_FILES}")).unwrap();
    assert_eq!(read_files(), first_files);
    run(&format!("validate {LOOPBACK_FILES} {EXPOSED_FILES}")).unwrap();
}
