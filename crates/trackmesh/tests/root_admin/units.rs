//! Follows `docs/fleet.md` with three roots and four radars, through a failure of the leader.

use std::{collections::BTreeMap, fs, os::unix::fs::MetadataExt, path::Path};

use nix::sys::signal::Signal;
use trackmesh_types::Cycle;

use crate::{
    common::{Program, run_command, wait_until},
    rig::{fetch_json, get_subnet_prefix, wait_for_cycle_after, wait_for_status},
};

const ROOT_IDS: [u16; 3] = [1, 2, 3];
/// Radar 13 is among the first to restart for a setting.
const RADAR_IDS: [u16; 4] = [13, 17, 18, 19];

const AUTHENTICATION_LINE: &str = "authenticate_roots = true\n";

fn create_fleet(directory: &Path, prefix: &str) {
    let roots = ROOT_IDS.map(|id| {
        format!("{id},root,63,4,{prefix}.{id}:7700,,,data{id},{prefix}.{id}:7701,7702\n")
    });
    let radars = RADAR_IDS.map(|id| {
        format!("{id},radar,,,,native,{prefix}.{id}:7710,data{id},{prefix}.{id}:7701,7702\n")
    });
    let header = "id,role,lat,lon,backbone,format,input,data_directory,api_listen,radio_port\n";
    fs::write(directory.join("fleet.csv"), header.to_owned() + &roots.concat() + &radars.concat())
        .unwrap();
    let group = prefix.replacen("127", "239", 1);
    let arguments = format!(
        "fleet fleet.csv --subnet {prefix}.0/24 --multicast-group {group}.1 --rate-mbit-s 10 --out ."
    );
    run_command(directory, &arguments).unwrap();
    run_command(directory, "keygen network.key").unwrap();
}

fn start_node(directory: &Path, id: u16) -> Program {
    let role = if ROOT_IDS.contains(&id) { "root" } else { "radar" };
    Program::start(directory, &format!("{role} --config {role}-{id}.toml --log-level warn"))
}

#[track_caller]
fn expect_error(directory: &Path, arguments: &str, expected: &str) {
    let (code, message) = run_command(directory, arguments).unwrap_err();
    assert!(code == Some(2) && message.contains(expected), "{arguments}: {message}");
}

fn wait_for_status_text(directory: &Path, url: &str, present: &[&str], absent: &[&str]) {
    wait_until(&format!("status has {present:?} and lacks {absent:?}"), || {
        let report = run_command(directory, &format!("status {url}")).unwrap_or_else(|it| it.1);
        let is_listed = |text: &&str| report.contains(text);
        (present.iter().all(is_listed) && !absent.iter().any(is_listed)).then_some(())
    })
}

#[test]
fn key_files_are_issued_once_and_checked() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    create_fleet(path, "127.0.0");
    let key = fs::read(path.join("unit-17.key")).unwrap();
    assert_eq!(fs::metadata(path.join("unit-17.key")).unwrap().mode() & 0o077, 0);
    fs::rename(path.join("unit-18.key"), path.join("unit-17.key")).unwrap();
    expect_error(path, "validate radar-17.toml", "is the key of unit 18, but id is 17");
    expect_error(path, "certificate radar-17.toml radar-18.toml", "is not the key of unit 17");
    expect_error(path, "validate radar-18.toml", "cannot read unit key file");
    fs::write(path.join("unit-17.key"), &key[..key.len() - 3]).unwrap();
    expect_error(path, "validate radar-17.toml", "it is damaged");
    fs::remove_file(path.join("unit-17.key")).unwrap();
    run_command(path, "certificate radar-17.toml radar-18.toml").unwrap();
    assert_eq!(fs::read(path.join("unit-17.key")).unwrap(), key);
    run_command(path, "validate root-1.toml radar-17.toml radar-18.toml").unwrap();
    fs::remove_file(path.join("fleet.key")).unwrap();
    expect_error(path, "certificate root-1.toml radar-17.toml", "copy the fleet key of the roots");
    fs::copy(path.join("network.key"), path.join("fleet.key")).unwrap();
    expect_error(path, "validate root-1.toml", "which every radar has");
}

#[test]
fn a_radar_is_revoked_and_settings_apply_or_revert_through_a_failure_of_the_leader() {
    let (directory, prefix) = (tempfile::tempdir().unwrap(), get_subnet_prefix(3));
    let path = directory.path();
    create_fleet(path, &prefix);
    for id in ROOT_IDS {
        run_command(path, &format!("root init --config root-{id}.toml")).unwrap();
    }
    let mut nodes: BTreeMap<_, _> =
        ROOT_IDS.into_iter().chain(RADAR_IDS).map(|id| (id, start_node(path, id))).collect();
    let get_url = |id: u16| format!("http://{prefix}.{id}:7701");
    let wait_for_report = |id, present: &[&str], absent: &[&str]| {
        wait_for_status_text(path, &get_url(id), present, absent)
    };
    wait_for_report(1, &["(protocol 1): 1, 2, 3, 13, 17, 18, 19\n"], &["no unit key"]);

    let leader =
        wait_for_status(path, 1, |it| it.replica.leader.is_some()).replica.leader.unwrap().0;
    let root = leader % 3 + 1;
    let to_arguments = |command: &str| format!("units {command} --config root-{root}.toml");
    for (command, expected) in [
        ("revoke 19 99", "nothing was changed: radar 99 is not in the roster"),
        ("revoke 2", "node 2 is a root"),
        ("revoke 19 --within-s 0", "expected 2 to 600"),
        ("set radio.port=7000", "cannot be set from shore"),
    ] {
        expect_error(path, &to_arguments(command), expected);
    }
    wait_for_report(root, &["Fleet revision 0"], &[]);
    let commit = |command| wait_until(command, || run_command(path, &to_arguments(command)).ok());
    drop(nodes.remove(&18));
    commit("set radio.rate_mbit_s=5 --radar 13,18");
    commit("set radio.rate_mbit_s=0.001 --radar 17 --revert-after-s 5");
    commit("revoke 19 --within-s 4");
    drop(nodes.remove(&leader));
    commit("finalize");
    wait_for_report(
        root,
        &[
            "protocol 1 (finalized), group key 1",
            "revoked: 19\n",
            "settings not yet applied: 18\n",
            "ALARM settings reverted for lack of contact: 17\n",
            "silent radar: 18 ",
        ],
        &["key change"],
    );
    let fetch_field =
        |id, name: &str| Some(fetch_json(&get_url(id), "/v1/status").ok()?[name].clone());
    wait_until("the revoked radar is alone", || {
        fetch_field(19, "neighbours")?.as_array()?.is_empty().then_some(())
    });
    assert_eq!(fetch_field(19, "fleet").unwrap()["state"]["key_change"], serde_json::Value::Null);

    // One root returns with the state on its disk lost, and one radar has missed the key change.
    fs::remove_file(path.join(format!("data{leader}/fleet_state"))).ok();
    commit("unset radio.rate_mbit_s --radar 17,18");
    nodes.extend([leader, 18].map(|id| (id, start_node(path, id))));
    wait_for_cycle_after(path, leader, Cycle(0));
    wait_for_report(root, &["revoked: 19\n"], &["behind", "not yet", "reverted", "silent radar"]);
    assert_eq!(fs::metadata(path.join("data18/fleet_state")).unwrap().mode() & 0o077, 0);
}

#[test]
fn a_fleet_changes_its_network_key_and_gets_unit_keys_whose_revocation_outlasts_a_restore() {
    let (directory, prefix) = (tempfile::tempdir().unwrap(), get_subnet_prefix(2));
    let path = directory.path();
    create_fleet(path, &prefix);
    let ids = Vec::from_iter(ROOT_IDS.into_iter().chain(RADAR_IDS));
    let get_config_path = |id: u16| {
        path.join(format!("{}-{id}.toml", if ROOT_IDS.contains(&id) { "root" } else { "radar" }))
    };
    // A running fleet cannot set this key on all roots at once.
    let read_config = |&id: &u16| {
        (id, fs::read_to_string(get_config_path(id)).unwrap().replace(AUTHENTICATION_LINE, ""))
    };
    let configs = BTreeMap::from_iter(ids.iter().map(read_config));
    for (&id, text) in &configs {
        let lines = Vec::from_iter(text.lines().filter(|line| !line.contains("_key_file")));
        fs::write(get_config_path(id), lines.join("\n")).unwrap();
    }
    for id in ROOT_IDS {
        run_command(path, &format!("root init --config root-{id}.toml")).unwrap();
    }
    let mut nodes = BTreeMap::from_iter(ids.iter().map(|&id| (id, start_node(path, id))));
    let wait_for_report = |id, present: &[&str], absent: &[&str]| {
        wait_for_status_text(path, &format!("http://{prefix}.{id}:7701"), present, absent)
    };
    let find_leader =
        || wait_for_status(path, 1, |it| it.replica.leader.is_some()).replica.leader.unwrap().0;
    wait_for_report(1, &["(protocol 1): 1, 2, 3, 13, 17, 18, 19\n"], &[]);

    // The leader fails after the first step, and returns after the last.
    run_command(path, "keygen new.key").unwrap();
    let [old, new] =
        ["network.key", "new.key"].map(|it| fs::read_to_string(path.join(it)).unwrap());
    let leader = find_leader();
    let root = leader % 3 + 1;
    let list_key_ids = |id: u16| {
        let status = fetch_json(&format!("http://{prefix}.{id}:7701"), "/v1/status").unwrap();
        (status["key_id"].as_u64().unwrap(), status["has_secondary_key"].as_bool().unwrap())
    };
    for text in [format!("{old}{new}"), format!("{new}{old}"), new.clone()] {
        fs::write(path.join("network.key"), text).unwrap();
        for (&id, node) in &nodes {
            let previous = list_key_ids(id);
            node.send_signal(Signal::SIGHUP);
            wait_until("the node has the keys", || (list_key_ids(id) != previous).then_some(()));
        }
        nodes.remove(&leader);
    }

    let mut add_key = |id: u16| {
        fs::write(get_config_path(id), &configs[&id]).unwrap();
        nodes.remove(&id);
        nodes.insert(id, start_node(path, id));
    };
    for id in [leader, root, root % 3 + 1] {
        add_key(id);
        wait_for_status(path, id, |it| it.is_leader_reachable);
    }
    [13, 17, 18].into_iter().for_each(&mut add_key);
    wait_for_report(root, &["no unit key: 19\n"], &["silent radar", "unfinished key change"]);
    let to_arguments = |root, command| format!("units {command} --config root-{root}.toml");
    expect_error(path, &to_arguments(root, "change-key"), "19");
    add_key(19);
    let commit = |root, command| {
        wait_until(command, || run_command(path, &to_arguments(root, command)).ok())
    };
    commit(root, "change-key --within-s 4");
    let leader = find_leader();
    let root = leader % 3 + 1;
    nodes.remove(&leader);
    run_command(path, &format!("root backup --to backup --config root-{root}.toml")).unwrap();
    commit(root, "revoke 19 --within-s 4");
    wait_for_report(root, &["group key 2", "revoked: 19\n"], &["key change", "silent radar"]);

    for id in ROOT_IDS {
        nodes.remove(&id);
        fs::remove_dir_all(path.join(format!("data{id}"))).unwrap();
    }
    run_command(path, "root restore --from backup --config root-1.toml").unwrap();
    nodes.insert(1, start_node(path, 1));
    let recovery = "root recover --accept-data-loss --replicas 1 --config root-1.toml";
    wait_until(recovery, || run_command(path, recovery).ok());
    wait_for_report(1, &["group key 2", "revoked: 19\n"], &["silent radar"]);
}

#[test]
fn a_new_fleet_gives_no_radar_the_means_of_a_root() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    create_fleet(path, &get_subnet_prefix(2));
    let read_file = |name: &str| fs::read_to_string(path.join(name)).unwrap();
    assert!(read_file("root-1.toml").contains(AUTHENTICATION_LINE));
    assert!(read_file("radar-17.toml").contains("unit_key_file"));
    for name in ["root-1.toml", "radar-17.toml"] {
        let text = read_file(name).replace("[api]", "[api]\nwrite_token_file = 'write.token'");
        fs::write(path.join(name), text).unwrap();
    }
    run_command(path, "keygen write.token").unwrap();
    expect_error(path, "validate root-1.toml radar-17.toml", "holds the write token of the root");
}

#[test]
fn a_node_uses_a_replaced_fleet_key_after_sighup() {
    let (directory, prefix) = (tempfile::tempdir().unwrap(), get_subnet_prefix(1));
    let path = directory.path();
    create_fleet(path, &prefix);
    let root = start_node(path, 1);
    let fetch_authority = || {
        let status = fetch_json(&format!("http://{prefix}.1:7701"), "/v1/status").ok()?;
        status["fleet"]["own_report"]["authority_id"].as_u64()
    };
    let old_authority = wait_until("the root runs", fetch_authority);
    fs::remove_file(path.join("fleet.key")).unwrap();
    run_command(path, "keygen fleet.key").unwrap();
    root.send_signal(Signal::SIGHUP);
    wait_until("the root has the new key", || fetch_authority().filter(|&it| it != old_authority));
}
