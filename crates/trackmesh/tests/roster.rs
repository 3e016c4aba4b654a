//! The roster on real processes: three roots from a fleet file, and a radar without a feed.

mod common;

use std::{collections::BTreeMap, fs, path::Path};

use common::{Program, wait_until};
use nix::sys::signal::Signal;

const ROOT_IDS: [u16; 3] = [1, 2, 3];

/// The process ID keeps these loopback addresses apart from those of other test runs.
fn get_address(host_number: u16) -> String {
    let [_, _, high, low] = std::process::id().to_be_bytes();
    format!("127.{high}.{low}.{host_number}")
}

/// Returns the exit code, and the output with single spaces between the words of each line.
fn run_command(directory: &Path, arguments: &str) -> (Option<i32>, String) {
    let result = common::run_command(directory, arguments);
    let (code, text) = result.map_or_else(|failure| failure, |text| (Some(0), text));
    let lines = text.lines().map(|line| line.split_whitespace().collect::<Vec<_>>().join(" "));
    (code, lines.map(|line| line + "\n").collect())
}

#[track_caller]
fn expect_output(directory: &Path, arguments: &str, code: i32, expected: &str) {
    let (actual_code, text) = run_command(directory, arguments);
    assert!(actual_code == Some(code) && text.contains(expected), "{arguments}: {text}");
}

fn wait_for_output(directory: &Path, arguments: &str, expected: &str) -> String {
    wait_until(&format!("`{arguments}` prints {expected:?}"), || {
        Some(run_command(directory, arguments).1).filter(|text| text.contains(expected))
    })
}

/// A loaded host can lose its majority for a moment, and the command then asks for a repeat.
fn save_edit(directory: &Path, root_id: u16, arguments: &str) {
    let arguments = format!("roster {arguments} --config root-{root_id}.toml");
    wait_for_output(directory, &arguments, "Saved on a majority");
}

fn write_fleet(directory: &Path) {
    let mut text = "id,role,lat,lon,backbone,format,input,api_listen,data_directory\n".to_owned();
    for id in 1..=6 {
        let address = get_address(id);
        let columns = match ROOT_IDS.contains(&id) {
            true => format!("root,63,4,{address}:7500,,"),
            false => format!("radar,,,,native,{address}:7410"),
        };
        text += &format!("{id},{columns},{address}:7480,data-{id}\n");
    }
    fs::write(directory.join("fleet.csv"), text).unwrap();
    let (subnet, group) = (get_address(0), get_address(1).replacen("127", "239", 1));
    let radio = format!("--subnet {subnet}/24 --rate-mbit-s 10 --multicast-group {group}");
    expect_output(directory, &format!("fleet fleet.csv --out . {radio}"), 0, "");
    expect_output(directory, "keygen network.key", 0, "");
}

#[test]
fn the_roster_and_its_edits_survive_a_failover_and_a_restart_of_all_roots() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    write_fleet(directory);
    let start_root = |id| (id, Program::start(directory, &format!("root --config root-{id}.toml")));
    for id in ROOT_IDS {
        expect_output(directory, &format!("root init --config root-{id}.toml"), 0, "");
    }
    let mut roots = BTreeMap::from(ROOT_IDS.map(start_root));
    let radar = Program::start(directory, "radar --config radar-4.toml");
    let urls = ROOT_IDS.map(|id| format!("http://{}:7480", get_address(id))).join(" ");
    let status = format!("status {urls}");
    wait_for_output(directory, &status, "ALARM failed track feed: 4 (no data arrives)\n");
    wait_for_output(directory, &status, "ALARM declared radar that was never heard: 5, 6\n");
    wait_for_output(directory, "roster retire 4 --config root-1.toml", "radar 4 is running");
    wait_for_output(directory, "roster off-duty 9 --config root-2.toml", "radar 9 is not in");

    // Two of these pass through a follower.
    save_edit(directory, 1, "off-duty 4,5");
    save_edit(directory, 2, "retire 6");
    save_edit(directory, 3, "off-duty 5");
    expect_output(directory, "roster --config root-3.toml", 0, "\n6 retired never");
    let text = wait_for_output(directory, &status, "No alarms.");
    let find_version_and_key = |text: &str| {
        let row = text.lines().find(|line| line.starts_with("4 off duty")).unwrap();
        let words = row.split(' ').skip_while(|word| !word.contains('.'));
        words.take(2).collect::<Vec<_>>().join(" ")
    };
    let version_and_key = find_version_and_key(&text);
    assert!(version_and_key.starts_with(env!("CARGO_PKG_VERSION")), "{text}");

    radar.send_signal(Signal::SIGTERM);
    assert_eq!(radar.wait_for_exit_code(), Some(0));
    roots.retain(|id, _| !text.contains(&format!("\n{id} root leader")));
    let survivor = *roots.keys().next().unwrap();
    save_edit(directory, survivor, "on-duty 5");
    roots.retain(|&id, _| id == survivor);
    let list = format!("roster list --config root-{survivor}.toml");
    wait_for_output(directory, &list, "reaches no root majority");
    let reinstate = format!("roster reinstate 6 --config root-{survivor}.toml");
    expect_output(directory, &reinstate, 2, "nothing was changed");

    drop(roots);
    let _roots = ROOT_IDS.map(start_root);
    let text = wait_for_output(directory, &status, "root leader");
    assert!(!text.contains("\n6 "), "{text}");
    save_edit(directory, survivor, "reinstate 6");
    let text = wait_for_output(directory, &status, "never heard: 5, 6\n");
    assert_eq!(find_version_and_key(&text), version_and_key);
    assert!(text.contains(" s ago") && text.contains("FAILED: no data arrives"), "{text}");
}
