//! The life cycle of a root tier, on real processes and disks.

#[path = "../common/mod.rs"]
mod common;
mod epochs;
mod released_tier;
mod rig;
mod units;
mod users;

use std::{
    fs,
    io::Write,
    net::Shutdown,
    os::unix::net::{UnixListener, UnixStream},
};

use common::{run_command, wait_until};
use nix::sys::signal::Signal;
use rig::*;
use trackmesh_replication::{AdminRequest, Command};
use trackmesh_runtime::admin::get_admin_socket_path;
use trackmesh_types::{Cycle, NodeId};

#[test]
fn a_saved_cycle_survives_replace_recover_and_restore() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    write_configs(directory);
    expect_exit_code(directory, "keygen key", 0);
    (1..=3).for_each(|id| expect_exit_code(directory, &format!("root init --config {id}.toml"), 0));
    expect_exit_code(directory, "root init --config 1.toml", 2);
    expect_exit_code(directory, "root retention --config 1.toml", 2);
    let [first, second, third] = [1, 2, 3].map(|id| start_root(directory, id));
    let cycle = wait_for_cycle_after(directory, 1, Cycle(0));
    let picture = read_picture(directory, 1, cycle);

    expect_exit_code(directory, "root retention --days 30 --config 2.toml", 0);
    expect_exit_code(directory, "root recover --accept-data-loss --config 2.toml", 2);
    drop(third);
    let fourth = start_root(directory, 4);
    expect_exit_code(directory, "root replace --old 9 --new 4 --config 1.toml", 2);
    expect_exit_code(directory, "root replace --old 3 --new 4 --config 1.toml", 0);
    wait_until("a replacement without an effect says so", || {
        let output =
            run_command(directory, "root replace --old 9 --new 4 --config 1.toml").unwrap();
        output.contains("Nothing was changed: replica 9 was no member").then_some(())
    });
    let newest_cycle = wait_for_cycle_after(directory, 4, cycle);

    drop((first, second));
    wait_for_status(directory, 4, |status| {
        status.reachable.is_empty() && status.replica.leader.is_none()
    });
    expect_exit_code(directory, "root recover --config 4.toml", 2);
    let get_saved_cycle = || wait_for_status(directory, 4, |_| true).replica.newest_saved_cycle;
    let previous_cycle = get_saved_cycle();
    expect_exit_code(directory, "root recover --accept-data-loss --config 4.toml", 0);
    assert!(get_saved_cycle() > previous_cycle, "`root recover` returned before a saved cycle");
    let newest_cycle = wait_for_cycle_after(directory, 4, newest_cycle + 1);

    expect_exit_code(directory, "root backup --to backup --config 4.toml", 0);
    expect_exit_code(directory, "root restore --from backup --config 4.toml", 2);
    fourth.send_signal(Signal::SIGTERM);
    assert_eq!(fourth.wait_for_exit_code(), Some(0));
    fs::remove_dir_all(directory.join("data4/archive")).unwrap();
    expect_exit_code(directory, "root restore --from backup --config 4.toml", 0);
    let config = fs::read_to_string(directory.join("4.toml")).unwrap();
    fs::write(directory.join("4.toml"), config.replace("[1, 2, 4]", "[4]")).unwrap();
    let _fourth = start_root(directory, 4);
    wait_for_status(directory, 4, |status| {
        status.replica.waiting_for.as_ref().is_some_and(|wait| wait.contains("`root recover`"))
    });
    expect_exit_code(directory, "root recover --accept-data-loss --config 4.toml", 0);
    wait_for_cycle_after(directory, 4, newest_cycle + 1);
    let status = wait_for_status(directory, 4, |_| true);
    assert_eq!(status.replica.members, [NodeId(4)]);
    assert_eq!(status.retention_cycles, Some(30 * 86_400));
    assert_eq!(read_picture(directory, 4, cycle), picture);

    // The files of station 1 have stopped, as on a stalled disk, and its socket reports later cycles.
    let socket_paths = ["data4", "data1"].map(|name| get_admin_socket_path(&directory.join(name)));
    fs::remove_file(&socket_paths[1]).unwrap();
    std::os::unix::fs::symlink(&socket_paths[0], &socket_paths[1]).unwrap();
    let (code, message) =
        run_command(directory, "root backup --to stalled --config 1.toml").unwrap_err();
    assert!(code == Some(1) && message.contains("lacks the saved cycles"), "{message}");
}

#[test]
fn a_backup_fails_if_the_running_replica_does_not_state_its_newest_cycle() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    write_configs(directory);
    expect_exit_code(directory, "keygen key", 0);
    let golden_path = concat!(env!("CARGO_MANIFEST_DIR"), "/../archive/tests/golden/version-2");
    std::os::unix::fs::symlink(golden_path, directory.join("golden")).unwrap();
    expect_exit_code(directory, "root restore --from golden --config 1.toml", 0);
    let listener = UnixListener::bind(get_admin_socket_path(&directory.join("data1"))).unwrap();
    // The command connects for its request, and again to tell whether the replica has stopped.
    let replica = std::thread::spawn(move || listener.incoming().take(2).for_each(drop));
    let command = "root backup --to backup --config 1.toml";
    let (code, message) = run_command(directory, command).unwrap_err();
    assert!(code == Some(1) && message.contains("may lack the newest saved cycles"), "{message}");
    replica.join().unwrap();
    wait_until("a killed replica is backed up", || run_command(directory, command).ok());
}

/// Follows "Replace a station" in `docs/root-tier.md`.
#[test]
fn a_dead_station_is_reported_and_replaced_without_a_restart_of_the_others() {
    let directory = tempfile::tempdir().unwrap();
    let (directory, prefix) = (directory.path(), get_subnet_prefix(1));
    let get_url = |id: u16| format!("http://{prefix}.{id}:7501");
    expect_exit_code(directory, "keygen key", 0);
    for id in 1..=3 {
        write_config(directory, &prefix, id, &[1, 2, 3], 7400);
        expect_exit_code(directory, &format!("root init --config {id}.toml"), 0);
    }
    let [first, second, third] = [1, 2, 3].map(|id| start_root(directory, id));
    let cycle = (1..=3).map(|id| wait_for_cycle_after(directory, id, Cycle(0))).min().unwrap();
    drop(third);
    wait_for_alarm(directory, &get_url(3), "no node answered");
    wait_for_alarm(directory, &get_url(1), "node 1 reports that replica 3 is unreachable");
    wait_until("status on the follower says that it lacks the radars", || {
        let mut failures = (1..=2)
            .filter_map(|id| run_command(directory, &format!("status {}", get_url(id))).err());
        failures.find(|(code, output)| *code == Some(1) && output.contains("were not checked"))
    });

    for (id, root) in [(1, &first), (2, &second)] {
        append_config_line(directory, id, &format_address(&prefix, 4));
        root.send_signal(Signal::SIGHUP);
    }
    // Another port puts the new station out of radio reach.
    write_config(directory, &prefix, 4, &[1, 2, 4], 7410);
    let _fourth = start_root(directory, 4);
    expect_exit_code(directory, "root replace --old 3 --new 4 --config 2.toml", 0);
    let newest_cycle = wait_for_cycle_after(directory, 4, cycle);
    assert_eq!(read_picture(directory, 4, cycle), read_picture(directory, 1, cycle));
    let urls = [1, 2, 4].map(get_url).join(" ");
    wait_until("status has no alarm", || run_command(directory, &format!("status {urls}")).ok());

    // An invalid file keeps the addresses, and the new station is half of the majority.
    append_config_line(directory, 2, "invalid");
    second.send_signal(Signal::SIGHUP);
    drop(first);
    wait_for_cycle_after(directory, 4, newest_cycle + 3);

    // `root recover` can leave two members.
    write_config(directory, &prefix, 2, &[2, 4], 7400);
    expect_exit_code(directory, "validate 2.toml", 0);
}

#[test]
fn a_single_replica_is_replaced_over_the_backbone_and_ignores_an_abandoned_command() {
    let directory = tempfile::tempdir().unwrap();
    let (directory, prefix) = (directory.path(), get_subnet_prefix(2));
    expect_exit_code(directory, "keygen key", 0);
    write_config(directory, &prefix, 1, &[1], 7400);
    append_config_line(directory, 1, &format_address(&prefix, 2));
    expect_exit_code(directory, "root init --config 1.toml", 0);
    let first = start_root(directory, 1);
    let cycle = wait_for_cycle_after(directory, 1, Cycle(0));

    // A command that times out on a paused root leaves its request in the backlog of the socket.
    let socket_path = get_admin_socket_path(&directory.join("data1"));
    let request = serde_json::to_string(&AdminRequest::Submit(Command::SetRetention(Some(86_400))));
    let abandoned_stream = UnixStream::connect(&socket_path).unwrap();
    // Without a line end, the root finishes reading the request only after the shutdown.
    write!(&abandoned_stream, "{}", request.unwrap()).unwrap();
    abandoned_stream.shutdown(Shutdown::Both).unwrap();
    let newest_cycle = wait_for_cycle_after(directory, 1, cycle);
    wait_for_cycle_after(directory, 1, newest_cycle);
    assert_eq!(wait_for_status(directory, 1, |_| true).retention_cycles, None);

    write_config(directory, &prefix, 2, &[2], 7410);
    let _second = start_root(directory, 2);
    expect_exit_code(directory, "root replace --old 1 --new 2 --config 1.toml", 0);
    let newest_cycle = wait_for_cycle_after(directory, 2, newest_cycle);
    drop(first);
    wait_for_cycle_after(directory, 2, newest_cycle + 1);
    assert_eq!(read_picture(directory, 2, cycle), read_picture(directory, 1, cycle));
}

/// Only the status of a replica itself has its clock and the forecast of its disk.
#[test]
fn status_on_one_root_checks_every_root_of_replica_urls() {
    let directory = tempfile::tempdir().unwrap();
    let (directory, prefix) = (directory.path(), get_subnet_prefix(3));
    let urls = [1, 2, 3].map(|id| format!("http://{prefix}.{id}:7501"));
    expect_exit_code(directory, "keygen key", 0);
    let _roots = [1, 2, 3].map(|id| {
        write_config(directory, &prefix, id, &[1, 2, 3], 7400);
        let path = directory.join(format!("{id}.toml"));
        let config = fs::read_to_string(&path).unwrap();
        fs::write(path, format!("api.replica_urls = {urls:?}\n{config}")).unwrap();
        expect_exit_code(directory, &format!("root init --config {id}.toml"), 0);
        start_root(directory, id)
    });
    for url in &urls {
        let report = wait_until("status has no alarm", || {
            run_command(directory, &format!("status {url}")).ok()
        });
        assert!(urls.iter().all(|url| report.matches(url).count() == 1), "{report}");
    }
}

#[test]
fn root_recover_waits_for_the_first_contact_with_an_intact_replica() {
    let directory = tempfile::tempdir().unwrap();
    let (directory, prefix) = (directory.path(), get_subnet_prefix(0));
    expect_exit_code(directory, "keygen key", 0);
    // The IDs and the radio port differ from those of the other test in this subnet.
    for id in 11..=13 {
        write_config(directory, &prefix, id, &[11, 12, 13], 7420);
        expect_exit_code(directory, &format!("root init --config {id}.toml"), 0);
    }
    let [first, second, third] = [11, 12, 13].map(|id| start_root(directory, id));
    wait_for_cycle_after(directory, 12, Cycle(0));
    drop((first, third));
    fs::remove_dir_all(directory.join("data11/archive")).unwrap();

    // The pause puts the first contact after the start of the command.
    second.send_signal(Signal::SIGSTOP);
    let _first = start_root(directory, 11);
    wait_for_status(directory, 11, |_| true);
    let result = std::thread::scope(|scope| {
        scope.spawn(|| {
            std::thread::sleep(std::time::Duration::from_secs(1));
            second.send_signal(Signal::SIGCONT);
        });
        run_command(directory, "root recover --accept-data-loss --config 11.toml")
    });
    let (code, message) = result.unwrap_err();
    assert!(code == Some(2) && message.contains("replica 12 has the best log"), "{message}");
}
