//! The disks and configurations of three roots of the release at commit 4375386, and a backup.
//!
//! The tier was restored from a backup after 19 cycles, and replica 3 then returned with its old disk,
//! which is its `abandoned/1`. The `.jsonl` files hold the tracks that the release served.

use std::{fs, path::Path, process::Command};

use serde_json::{Value, json};
use trackmesh_types::{Cycle, Duty, EpochId, Picture};

use crate::{
    common::{run_command, wait_until},
    rig::*,
};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/released_tier");

/// Asserts that `url` serves the cycles of the file `name`, and returns the last.
#[track_caller]
fn expect_released_answers(url: &str, name: &str, epoch: Option<EpochId>) -> Cycle {
    let text = fs::read_to_string(Path::new(FIXTURE_DIRECTORY).join(name)).unwrap();
    let query = epoch.map_or(String::new(), |epoch| format!("?epoch={epoch}"));
    let fetch_picture = |line: &str| {
        let expected: Value = serde_json::from_str(line).unwrap();
        let picture =
            fetch_json(url, &format!("/v1/pictures/{}{query}", expected["cycle"])).unwrap();
        let tracks = picture["tracks"].as_array().unwrap().iter();
        let tracks: Value = tracks.map(|it| json!([it["id"], it["lat"], it["lon"]])).collect();
        assert_eq!(tracks, expected["tracks"]);
        assert_eq!(picture["epoch"], epoch.unwrap_or_default().to_string());
        Cycle(expected["cycle"].as_u64().unwrap())
    };
    text.lines().map(fetch_picture).max().unwrap()
}

#[track_caller]
fn expect_annotations(picture: &Picture) {
    assert!(picture.annotations.marks.iter().map(|mark| &*mark.fields.name).eq(["Trawler"]));
    assert!(picture.annotations.zones.iter().map(|zone| &*zone.fields.name).eq(["Harbour"]));
    let duties = picture.radars.iter().map(|radar| (radar.id.0, radar.duty));
    assert!(duties.eq([(11, Duty::OnDuty), (12, Duty::OffDuty)]));
}

#[test]
fn the_released_disks_form_one_tier_and_keep_their_abandoned_cycles() {
    let directory = tempfile::tempdir().unwrap();
    let (directory, prefix) = (directory.path(), get_subnet_prefix(2));
    let copy =
        Command::new("cp").arg("-r").arg(format!("{FIXTURE_DIRECTORY}/.")).arg(directory).status();
    assert!(copy.unwrap().success());
    fs::write(directory.join("write.token"), "w".repeat(32)).unwrap();
    expect_exit_code(directory, "keygen key", 0);
    let get_url = |id: u16| format!("http://{prefix}.101:1800{id}");
    let mut roots = Vec::from([1, 2, 3].map(|id| {
        // Only the addresses change, so that concurrent tests do not meet.
        let config = fs::read_to_string(directory.join(format!("node-{id}.toml"))).unwrap();
        let config = (config.replace("127.77.0.0/16", &format!("{prefix}.128/25")))
            .replace("239.77.0.1", &format!("{}.1", prefix.replacen("127", "239", 1)))
            .replace("127.78.0.", &format!("{prefix}.11"))
            .replace("127.0.0.1", &format!("{prefix}.101"));
        fs::write(directory.join(format!("{id}.toml")), config).unwrap();
        fs::copy(directory.join("key"), directory.join(format!("key-{id}"))).unwrap();
        std::os::unix::fs::symlink(format!("data-{id}"), directory.join(format!("data{id}")))
            .unwrap();
        start_root(directory, id)
    }));
    for id in 1..=3 {
        let status = wait_for_status(directory, id, |status| status.replica.history_complete);
        let cycle = wait_for_cycle_after(directory, id, status.replica.newest_saved_cycle.unwrap());
        for cycle in [expect_released_answers(&get_url(id), "saved.jsonl", None), cycle] {
            expect_annotations(&read_picture(directory, id, cycle));
        }
    }
    let listing = run_command(directory, "root epochs --config 3.toml").unwrap();
    let abandoned_epoch = listing.lines().nth(1).unwrap()[..16].parse().ok();
    expect_released_answers(&get_url(3), "abandoned.jsonl", abandoned_epoch);

    // The released backup takes the rest of the tier's history, and the abandoned archive.
    wait_until("the backup is complete", || {
        run_command(directory, "root backup --to backup --config 3.toml").ok()
    });
    drop(roots.remove(0));
    fs::remove_dir_all(directory.join("data-1/archive")).unwrap();
    expect_exit_code(directory, "root restore --from backup --config 1.toml", 0);
    let _first = start_root(directory, 1);
    wait_for_cycle_after(directory, 1, Cycle(0));
    expect_released_answers(&get_url(1), "saved.jsonl", None);
    expect_released_answers(&get_url(1), "abandoned.jsonl", abandoned_epoch);
}
