//! The procedures of `docs/root-tier.md` that begin, choose and end epochs.

use std::{
    collections::BTreeMap,
    fs,
    io::{BufRead, BufReader},
    os::unix::fs::{MetadataExt, chown},
    path::Path,
    process::{Command, Stdio},
};

use nix::sys::signal::Signal;
use tempfile::TempDir;
use trackmesh_types::{Cycle, EpochId, NodeId};

use crate::{
    common::{Program, run_command, wait_until},
    rig::*,
};

/// Stations with the IDs `first_id..first_id + 4`, which keep concurrent tests apart.
struct Tier {
    roots: BTreeMap<u16, Program>,
    directory: TempDir,
    prefix: String,
    first_id: u16,
}

impl Tier {
    /// Initializes and starts the first `member_count` stations.
    fn start_tier(first_id: u16, member_count: u16) -> Self {
        let (directory, prefix) = (tempfile::tempdir().unwrap(), get_subnet_prefix(1));
        let mut tier = Self { roots: BTreeMap::new(), directory, prefix, first_id };
        expect_exit_code(tier.get_path(), "keygen key", 0);
        let members = Vec::from_iter(first_id..first_id + member_count);
        for &id in &members {
            tier.write_config(id, &members);
            tier.run_root_command(id, "init");
            tier.start_root(id);
        }
        tier.wait_for_cycles(&members);
        tier
    }

    fn get_path(&self) -> &Path {
        self.directory.path()
    }

    fn get_url(&self, id: u16) -> String {
        format!("http://{}.{id}:7501", self.prefix)
    }

    /// Every station has the backbone address of every other.
    fn write_config(&self, id: u16, replicas: &[u16]) {
        write_config(self.get_path(), &self.prefix, id, replicas, 7600 + self.first_id);
        for other in replicas[replicas.len() - 1] + 1..self.first_id + 4 {
            append_config_line(self.get_path(), id, &format_address(&self.prefix, other));
        }
    }

    fn start_root(&mut self, id: u16) {
        self.roots.remove(&id);
        self.roots.insert(id, start_root(self.get_path(), id));
        wait_for_status(self.get_path(), id, |_| true);
    }

    fn erase_disk(&mut self, id: u16) {
        self.roots.remove(&id);
        fs::remove_dir_all(self.get_path().join(format!("data{id}"))).unwrap();
    }

    #[track_caller]
    fn run_root_command(&self, id: u16, arguments: &str) -> String {
        run_command(self.get_path(), &format!("root {arguments} --config {id}.toml")).unwrap()
    }

    /// Runs `root recover` on the first of `ids` that has the best log, and returns the epoch.
    fn recover_tier(&self, ids: &[u16], options: &str) -> EpochId {
        let recover = |id: &u16| {
            let command = format!("root recover --accept-data-loss --config {id}.toml{options}");
            let result = run_command(self.get_path(), &command);
            result.inspect_err(|(_, text)| assert!(text.contains("the best log"), "{text}")).ok()
        };
        parse_epoch(&ids.iter().find_map(recover).unwrap(), "Began epoch ")
    }

    fn join_epoch(&self, ids: &[u16], epoch: EpochId) {
        ids.iter()
            .for_each(|&id| drop(self.run_root_command(id, &format!("join --epoch {epoch}"))));
    }

    /// Returns a cycle that each of `ids` has saved since the call, with all history before it.
    fn wait_for_cycles(&self, ids: &[u16]) -> Cycle {
        let get_cycle =
            |&id| wait_for_status(self.get_path(), id, |_| true).replica.newest_saved_cycle;
        let cycle = ids.iter().filter_map(get_cycle).max().unwrap_or_default();
        ids.iter().map(|&id| wait_for_cycle_after(self.get_path(), id, cycle)).min().unwrap()
    }

    fn wait_for_lost_leader(&self, id: u16) {
        wait_for_status(self.get_path(), id, |status| status.replica.leader.is_none());
    }
}

fn parse_epoch(text: &str, prefix: &str) -> EpochId {
    text.split_once(prefix).unwrap().1[..16].parse().unwrap()
}

#[test]
fn a_dead_and_a_running_station_are_replaced_although_a_survivor_restarts_meanwhile() {
    let mut tier = Tier::start_tier(20, 3);
    let cycle = tier.wait_for_cycles(&[20, 21, 22]);
    let picture = read_picture(tier.get_path(), 20, cycle);
    tier.roots.remove(&22);
    tier.start_root(21);
    tier.wait_for_lost_leader(20);
    let epoch = tier.recover_tier(&[20, 21], " --replicas 20,21,23");
    [20, 21, 23].into_iter().for_each(|id| tier.write_config(id, &[20, 21, 23]));
    tier.join_epoch(&[20, 21, 23], epoch);
    tier.start_root(23);
    tier.wait_for_cycles(&[20, 21, 23]);
    assert_eq!(read_picture(tier.get_path(), 23, cycle), picture);
    let urls = [20, 21, 23].map(|id| tier.get_url(id)).join(" ");
    wait_until("status has no alarm", || {
        run_command(tier.get_path(), &format!("status {urls}")).ok()
    });

    tier.erase_disk(22);
    tier.write_config(22, &[20, 22, 23]);
    tier.join_epoch(&[22], epoch);
    tier.start_root(22);
    let replacement =
        Program::start(tier.get_path(), "root replace --old 21 --new 22 --config 23.toml");
    tier.start_root(20);
    assert_eq!(replacement.wait_for_exit_code(), Some(0));
    tier.wait_for_cycles(&[22]);
    tier.roots.remove(&21);
    tier.wait_for_cycles(&[20, 22, 23]);
    assert_eq!(read_picture(tier.get_path(), 22, cycle), picture);
}

#[test]
fn two_saving_epochs_raise_an_alarm_until_one_is_retired_and_both_stay_readable() {
    let mut tier = Tier::start_tier(30, 3);
    let send_signals = |tier: &Tier, signal| [31, 32].map(|id| tier.roots[&id].send_signal(signal));
    send_signals(&tier, Signal::SIGSTOP);
    tier.wait_for_lost_leader(30);
    let epoch = tier.recover_tier(&[30], "");
    send_signals(&tier, Signal::SIGCONT);
    for (id, own_epoch) in [(30, epoch), (31, EpochId::RELEASED)] {
        wait_for_alarm(tier.get_path(), &tier.get_url(id), "two global pictures exist");
        wait_until("a picture states the conflict", || {
            let picture = fetch_json(&tier.get_url(id), "/v1/picture").ok()?;
            (picture["epoch"] == own_epoch.to_string() && picture["epoch_conflict"] == true)
                .then_some(())
        });
    }
    let omitted_cycle = tier.wait_for_cycles(&[31, 32]);
    let path = format!("/v1/pictures/{omitted_cycle}");
    let omitted = fetch_json(&tier.get_url(31), &path).unwrap();

    let retirement = format!("retire --epoch {}", EpochId::RELEASED);
    expect_exit_code(tier.get_path(), &format!("root {retirement} --config 30.toml"), 2);
    tier.run_root_command(32, &retirement);
    wait_until("only one epoch serves global pictures", || {
        let [kept, retired] = [30, 31].map(|id| fetch_json(&tier.get_url(id), "/v1/picture").ok());
        let (kept, retired) = (kept?, retired?);
        let has_ended = retired["scope"] == "partial" || retired["epoch"] == kept["epoch"];
        (kept["epoch_conflict"] != true && has_ended).then_some(())
    });

    let new_epoch = resize_tier(&tier, 30, "30,31,32", 31);
    tier.join_epoch(&[32], new_epoch);
    tier.wait_for_cycles(&[30, 31, 32]);
    let old_path = format!("{path}?epoch={}", EpochId::RELEASED);
    assert_eq!(fetch_json(&tier.get_url(31), &old_path).as_ref(), Ok(&omitted));
    assert_ne!(fetch_json(&tier.get_url(31), &path).as_ref(), Ok(&omitted));

    tier.run_root_command(31, "backup --to backup");
    tier.erase_disk(30);
    tier.run_root_command(30, "restore --from backup");
    tier.start_root(30);
    tier.wait_for_cycles(&[30]);
    assert_eq!(fetch_json(&tier.get_url(30), &old_path), Ok(omitted));
}

/// Runs `root resize` on `id`, and `root join` on `first_id` as it asks. Returns the epoch.
fn resize_tier(tier: &Tier, id: u16, replicas: &str, first_id: u16) -> EpochId {
    let mut command = Command::new(env!("CARGO_BIN_EXE_trackmesh"));
    command.args(["root", "resize", "--replicas", replicas, "--config", &format!("{id}.toml")]);
    let mut child = command.current_dir(tier.get_path()).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap);
    let epoch = parse_epoch(&lines.next().unwrap(), "--epoch ");
    tier.join_epoch(&[first_id], epoch);
    let last_line = lines.last();
    assert!(child.wait().unwrap().success());
    assert_eq!(last_line.as_deref(), Some("The epoch has saved its first cycle."));
    epoch
}

#[test]
fn a_tier_grows_and_shrinks_without_losing_a_cycle() {
    let mut tier = Tier::start_tier(40, 1);
    let cycle = tier.wait_for_cycles(&[40]);
    let picture = read_picture(tier.get_path(), 40, cycle);
    [40, 41, 42].into_iter().for_each(|id| tier.write_config(id, &[40, 41, 42]));
    [41, 42].into_iter().for_each(|id| tier.start_root(id));
    let epoch = resize_tier(&tier, 40, "40,41,42", 41);
    tier.join_epoch(&[42], epoch);
    tier.wait_for_cycles(&[40, 41, 42]);
    tier.run_root_command(42, "resize --replicas 42");
    tier.start_root(42);
    let new_cycle = tier.wait_for_cycles(&[42]);
    assert_eq!(read_picture(tier.get_path(), 42, new_cycle).time.to_cycle(), new_cycle);
    assert_eq!(wait_for_status(tier.get_path(), 42, |_| true).replica.members, [NodeId(42)]);
    assert_eq!(read_picture(tier.get_path(), 42, cycle), picture);
    let last_cycle = wait_for_status(tier.get_path(), 41, |it| it.replica.epoch.is_retired)
        .replica
        .newest_saved_cycle
        .unwrap();
    assert_eq!(
        read_picture(tier.get_path(), 42, last_cycle),
        read_picture(tier.get_path(), 41, last_cycle)
    );
}

#[test]
fn a_backup_restores_a_tier_after_a_total_loss_above_the_given_cycle() {
    let mut tier = Tier::start_tier(50, 3);
    let cycle = tier.wait_for_cycles(&[50]);
    let picture = read_picture(tier.get_path(), 50, cycle);
    tier.run_root_command(50, "backup --to backup");
    (50..53).for_each(|id| tier.erase_disk(id));
    tier.run_root_command(50, "restore --from backup");
    (50..53).for_each(|id| tier.start_root(id));
    expect_exit_code(tier.get_path(), "root recover --min-cycle 18000000000 --config 50.toml", 2);
    let min_cycle = cycle + 100_000;
    let epoch = tier.recover_tier(&[50], &format!(" --min-cycle {min_cycle}"));
    tier.join_epoch(&[51, 52], epoch);
    let new_cycle = tier.wait_for_cycles(&[50, 51, 52]);
    let new_picture = read_picture(tier.get_path(), 52, new_cycle);
    assert!(new_cycle >= min_cycle && new_picture.time.to_cycle() < cycle + 1000, "{new_cycle}");
    assert_eq!((new_picture.epoch, read_picture(tier.get_path(), 52, cycle)), (epoch, picture));

    // Without its pin, the station would return to the first epoch.
    tier.roots.remove(&50);
    fs::remove_file(tier.get_path().join("50.epoch")).unwrap();
    let (_, message) = run_command(tier.get_path(), "root --config 50.toml").unwrap_err();
    assert!(message.contains("root join"), "{message}");
    assert!(tier.run_root_command(50, "epochs").contains(&epoch.to_string()));
    tier.join_epoch(&[50], epoch);
    tier.start_root(50);
    tier.wait_for_cycles(&[50]);
}

#[test]
fn a_resize_to_six_members_is_refused() {
    let tier = Tier::start_tier(90, 1);
    let command = "root resize --replicas 90,91,92,93,94,95 --config 90.toml";
    let (_, text) = run_command(tier.get_path(), command).unwrap_err();
    assert!(text.contains("the limit is 5"), "{text}");
    tier.wait_for_cycles(&[90]);
}

#[test]
fn a_resize_is_refused_unless_the_replica_runs_with_its_configuration() {
    let mut tier = Tier::start_tier(100, 1);
    let path = tier.get_path().join("100.toml");
    fs::copy(&path, tier.get_path().join("copy.toml")).unwrap();
    let command = "root resize --replicas 100 --config copy.toml";
    let (_, text) = run_command(tier.get_path(), command).unwrap_err();
    assert!(text.contains("reads its pin from") && text.contains("100.epoch"), "{text}");
    tier.wait_for_cycles(&[100]);

    let config = fs::read_to_string(&path).unwrap();
    fs::write(&path, config.split_once("[backbone]").unwrap().0).unwrap();
    tier.start_root(100);
    tier.wait_for_cycles(&[100]);
    fs::write(&path, config).unwrap();
    let command = "root resize --replicas 100,101,102 --config 100.toml";
    let (_, text) = run_command(tier.get_path(), command).unwrap_err();
    assert!(text.contains("was started without [backbone]"), "{text}");
}

#[test]
fn a_replica_saves_nothing_while_its_archive_is_detached() {
    let mut tier = Tier::start_tier(110, 1);
    let [archive, volume] =
        ["archive", "volume"].map(|it| tier.get_path().join("data110").join(it));
    fs::rename(&archive, &volume).unwrap();
    let last_cycle = wait_for_status(tier.get_path(), 110, |_| true).replica.newest_saved_cycle;
    let status = wait_for_status(tier.get_path(), 110, |status| {
        status.replica.newest_saved_cycle > last_cycle.map(|cycle| cycle + 3)
            || status.replica.waiting_for.as_ref().is_some_and(|it| it.contains("accept writes"))
    });
    // The replica retries a failed write several times a second.
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert!(!archive.exists(), "{status:?}");
    fs::rename(&volume, &archive).unwrap();
    let cycle = tier.wait_for_cycles(&[110]);
    tier.start_root(110);
    tier.wait_for_cycles(&[110]);
    read_picture(tier.get_path(), 110, cycle);
}

#[test]
fn a_restore_leaves_its_files_to_the_owner_of_the_data_directory() {
    let mut tier = Tier::start_tier(120, 1);
    tier.run_root_command(120, "backup --to backup");
    tier.erase_disk(120);
    let directory = tier.get_path().join("data120");
    fs::create_dir(&directory).unwrap();
    // Only the superuser can give the directory away. Any other user stays its owner.
    let _ = chown(&directory, Some(65534), Some(65534));
    tier.run_root_command(120, "restore --from backup");
    let epoch =
        parse_epoch(&fs::read_to_string(tier.get_path().join("120.epoch")).unwrap(), "epoch = \"");
    let get_owner = |path: &str| fs::metadata(directory.join(path)).unwrap().uid();
    for path in ["archive", "archive/initialized", &format!("archive/epochs/{epoch}/log")] {
        assert_eq!(get_owner(path), get_owner(""), "{path}");
    }
}

#[test]
fn retire_and_join_list_the_changes_that_the_kept_epoch_lacks() {
    let tier = Tier::start_tier(130, 3);
    let change_retention = |days: u32| {
        tier.run_root_command(131, &format!("retention --days {days}"));
        wait_until("the audit log has the change", || {
            let page = fetch_json(&tier.get_url(131), "/v1/audit").ok()?;
            page.to_string().contains(&(days * 86_400).to_string()).then_some(())
        });
    };
    change_retention(30);
    tier.wait_for_cycles(&[130, 131, 132]);
    let send_signals = |signal| [131, 132].map(|id| tier.roots[&id].send_signal(signal));
    send_signals(Signal::SIGSTOP);
    tier.wait_for_lost_leader(130);
    let epoch = tier.recover_tier(&[130], "");
    send_signals(Signal::SIGCONT);
    tier.wait_for_cycles(&[131, 132]);
    change_retention(40);
    wait_for_status(tier.get_path(), 132, |status| !status.common_cycles.is_empty());
    for (command, epoch) in [("retire", EpochId::RELEASED), ("join", epoch)] {
        let output = tier.run_root_command(132, &format!("{command} --epoch {epoch}"));
        let changes = Vec::from_iter(output.lines().filter(|it| it.contains("root.retention")));
        assert!(
            matches!(changes[..], [it] if it.contains(r#""2592000" -> "3456000""#)),
            "{output}"
        );
    }
}

#[test]
fn both_survivors_restart_beside_a_killed_station() {
    let mut tier = Tier::start_tier(140, 3);
    tier.roots.remove(&142);
    for id in [140, 141] {
        wait_for_status(tier.get_path(), id, |it| it.replica.excluded_members == [NodeId(142)]);
    }
    for restarted in [&[141][..], &[140, 141]] {
        tier.wait_for_cycles(&[140, 141]);
        restarted.iter().for_each(|id| drop(tier.roots.remove(id)));
        restarted.iter().for_each(|&id| tier.start_root(id));
    }
    tier.wait_for_cycles(&[140, 141]);
    tier.start_root(142);
    tier.wait_for_cycles(&[140, 141, 142]);
}

#[test]
fn audit_passes_over_a_station_that_has_left_the_tier() {
    let tier = Tier::start_tier(170, 2);
    tier.run_root_command(171, "resize --replicas 171");
    tier.run_root_command(171, "retention --days 30");
    let command = format!("audit {} {}", tier.get_url(170), tier.get_url(171));
    wait_until("the audit log has the change", || {
        run_command(tier.get_path(), &command).ok()?.contains("root.retention").then_some(())
    });
}
