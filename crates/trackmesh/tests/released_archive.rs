//! An archive and a backup that the first release wrote, beside the answers that it gave for their cycles.
//!
//! The backup is a minute of a single replica. The archive continues it with a restart on a clock that
//! was 20 years ahead.

mod common;

use std::{fs, path::Path, sync::Arc, time::Duration};

use common::{Program, run_command, wait_until};
use nix::sys::signal::Signal;
use serde_json::Value;
use trackmesh_archive::{ArchiveReader, DiskFileSystem};
use trackmesh_client::{ClientConfig, NodeClient};
use trackmesh_formats::json::write_picture;
use trackmesh_runtime::clock::read_wall_clock;
use trackmesh_types::{Changes, Cycle, Picture};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/released_archive");

/// Returns whether `actual` has everything that `expected` has, at any depth.
fn contains_json(actual: &Value, expected: &Value) -> bool {
    match (actual, expected) {
        (_, Value::Object(members)) => {
            members.iter().all(|(name, member)| contains_json(&actual[name], member))
        }
        (Value::Array(actual), Value::Array(expected)) => {
            actual.len() == expected.len()
                && actual.iter().zip(expected).all(|(a, e)| contains_json(a, e))
        }
        _ => actual == expected,
    }
}

fn assert_released_answers(pictures: &[Arc<Picture>]) {
    let text = fs::read_to_string(Path::new(FIXTURE_DIRECTORY).join("pictures.jsonl")).unwrap();
    assert!(text.lines().count() >= pictures.len());
    for (picture, line) in pictures.iter().zip(text.lines()) {
        let mut bytes = Vec::new();
        write_picture(&mut bytes, picture, &Changes::from_picture(picture)).unwrap();
        let actual: Value = serde_json::from_slice(&bytes).unwrap();
        assert!(contains_json(&actual, &serde_json::from_str(line).unwrap()), "{actual}\n{line}");
        assert_eq!(actual["time"], actual["cycle"]);
    }
}

fn read_pictures(name: &str) -> Vec<Arc<Picture>> {
    let file_system = DiskFileSystem::new(Path::new(FIXTURE_DIRECTORY).join(name));
    let reader = ArchiveReader::open(Arc::new(file_system)).unwrap();
    reader.iterate_pictures(Cycle(0), Cycle(u64::MAX)).map(Result::unwrap).collect()
}

/// Restores the fixture `name` and starts a single root on it. Returns the root and its URL.
fn start_restored_root(directory: &Path, name: &str) -> (Program, String) {
    // The process ID and `name` keep concurrent tests apart.
    let [_, _, high, low] = (std::process::id() * 2 + u32::from(name == "backup")).to_be_bytes();
    let subnet_prefix = format!("127.{}.{low}", high | 0x80);
    let address = format!("{subnet_prefix}.1:7480");
    let config = format!(
        "id = 1\nkey_file = 'key'\ndata_directory = 'data'\nposition = [63, 4]\nreplicas = [1]\n\
         api.listen = '{address}'\n[radio]\nsubnet = '{subnet_prefix}.0/24'\nrate_mbit_s = 10\n"
    );
    fs::write(directory.join("root.toml"), config).unwrap();
    run_command(directory, "keygen key").unwrap();
    std::os::unix::fs::symlink(Path::new(FIXTURE_DIRECTORY).join(name), directory.join(name))
        .unwrap();
    run_command(directory, &format!("root restore --config root.toml --from {name}")).unwrap();
    let root = Program::start(directory, "root --config root.toml --log-level error");
    (root, format!("http://{address}"))
}

fn connect_client(url: &str) -> NodeClient {
    let config = ClientConfig { base_urls: vec![url.to_owned()], ..Default::default() };
    NodeClient::new(&config, Duration::from_secs(60)).unwrap()
}

#[test]
fn the_archive_and_the_backup_open_whole() {
    for (name, picture_count) in [("archive", 76), ("backup", 68)] {
        let pictures = read_pictures(name);
        assert_eq!(pictures.len(), picture_count);
        assert_released_answers(&pictures);
    }
}

#[test]
fn a_root_continues_an_archive_that_is_ahead_with_the_true_time() {
    let (directory, start_time) = (tempfile::tempdir().unwrap(), read_wall_clock());
    let (root, url) = start_restored_root(directory.path(), "archive");
    let (mut client, released) = (connect_client(&url), read_pictures("archive"));
    let last = &released[released.len() - 1];
    let first_new = wait_until("a new cycle is saved", || {
        let mut spans = client.fetch_timeline().ok()?.spans.into_iter();
        client.fetch_picture(spans.find(|span| span.first_cycle > last.cycle)?.first_cycle).ok()?
    });
    assert!((start_time.add_seconds(-1.0)..read_wall_clock()).contains(&first_new.time));
    assert_eq!(first_new.previous_cycle, Some(last.cycle));
    // The released picture has no root state, and still starts the leader with its track.
    let ([track], [old]) = (&first_new.tracks[..], &last.tracks[..]) else {
        panic!("{first_new:?}")
    };
    assert_eq!((track.id, &track.sources, track.position), (old.id, &old.sources, old.position));
    assert!(track.is_stale() && track.observation_age_s >= track.age_cycles, "{track:?}");
    for picture in &released {
        assert_eq!(client.fetch_picture(picture.cycle).unwrap().as_ref(), Some(picture));
    }
    let table =
        run_command(directory.path(), &format!("export {url} --to {}", last.cycle)).unwrap();
    let track_count: usize = released.iter().map(|picture| picture.tracks.len()).sum();
    assert_eq!(table.lines().count(), 1 + track_count);
    root.send_signal(Signal::SIGTERM);
    assert_eq!(root.wait_for_exit_code(), Some(0));
}

#[test]
fn a_damaged_segment_answers_503_and_names_no_file() {
    let directory = tempfile::tempdir().unwrap();
    let (_root, url) = start_restored_root(directory.path(), "backup");
    let mut client = connect_client(&url);
    wait_until("the history is checked", || client.fetch_saved_range().ok());
    let mut epochs = fs::read_dir(directory.path().join("data/archive/epochs")).unwrap();
    let shard = epochs.next().unwrap().unwrap().path().join("history/00000000");
    let segment = fs::read_dir(shard).unwrap().next().unwrap().unwrap().path();
    fs::File::options().write(true).open(segment).unwrap().set_len(500).unwrap();
    let message = client.fetch_picture(read_pictures("backup")[40].cycle).unwrap_err().to_string();
    assert!(message.contains("503") && !message.contains(".seg"), "{message}");
}
