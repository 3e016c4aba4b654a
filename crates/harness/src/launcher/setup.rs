//! Prepares the directories and ports of a run, starts its processes, and chooses its first cycle.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    net::{SocketAddr, SocketAddrV4, ToSocketAddrs, UdpSocket},
    path::{self, Path},
};

use anyhow::{Context, ensure};
use trackmesh_runtime::{clock, daemon::raise_file_limit, keys, memory};
use trackmesh_scenario::{ChannelModel, Scenario};
use trackmesh_types::UnixTime;
use trackmesh_verify::recording::{self, Entry, Manifest, Mode};

use super::{
    clients::Clients, disks, faults::FaultDriver, interrupt::Interrupt, options::RunOptions,
    peers::PeerExchange, processes::Supervisor, progress::Progress, run_loop::Launcher,
};
use crate::{
    event_sink::EventSink,
    plan::{DEFAULT_BASE_PORT, Placement, Plan},
    schedule::Schedule,
};

/// Ten years.
const ENDLESS_DURATION_S: u32 = 315_360_000;
/// The least time from the readiness of every process to the first cycle.
const START_MARGIN_S: f64 = 0.5;
/// The time that a launcher which starts during the run allows for starting its nodes.
const LATE_START_MARGIN_S: f64 = 1.0;
/// A client holds up to two pictures, which share most of their source lists.
const CLIENT_BYTES_PER_TARGET: usize = 360;
/// What a node allocates after its start, apart from tracks.
const NODE_BYTES: usize = 4 << 20;
/// The sum over all radars and heads that hold a target.
const RADAR_BYTES_PER_TARGET: usize = 40_000;
/// A leader peaks at 0.5, 1.7 and 4.6 GB with 20,000, 100,000 and 300,000 targets.
const ROOT_BYTES_PER_TARGET: usize = 14_000;
/// The buffers of a root's threads add as much as up to this many targets.
const MAX_ROOT_OVERHEAD_TARGET_COUNT: usize = 15_000;
const MAX_PREFAULT_BYTES: usize = 12 << 30;

/// Resolves `name[:port]` to an IPv4 address.
pub fn parse_host(text: &str) -> anyhow::Result<SocketAddrV4> {
    let text = text.trim();
    let mut addresses = match text.contains(':') {
        true => text.to_socket_addrs(),
        false => (text, DEFAULT_BASE_PORT).to_socket_addrs(),
    }?;
    let to_v4 = |address| if let SocketAddr::V4(address) = address { Some(address) } else { None };
    addresses.find_map(to_v4).context("the host has no IPv4 address")
}

/// Returns the launcher, and the locks that keep other runs out of its directories.
pub fn start_run(
    mut options: RunOptions,
    interrupt: Interrupt,
) -> anyhow::Result<(Launcher, [File; 2])> {
    raise_file_limit();
    if options.is_endless {
        options.scenario.duration_s = ENDLESS_DURATION_S;
    }
    let (mut plan, socket) = build_plan(&options)?;
    let locks = [
        lock_directory(&plan.run_directory, "run.lock")?,
        lock_directory(&plan.data_directory, "data.lock")?,
    ];
    let first_cycle = options.share.as_ref().map(|share| share.first_cycle);
    let previous = Schedule::read(&plan.get_schedule_file()).ok();
    let previous = previous.filter(|schedule| Some(schedule.first_cycle) == first_cycle);
    let is_resumed = previous.is_some();
    let mut schedule = previous.unwrap_or_default();
    let end_s = f64::from(options.scenario.duration_s);
    if let Some(first_cycle) = first_cycle {
        schedule.first_cycle = first_cycle;
        let time_s = schedule.read_time_s();
        ensure!(time_s < end_s, "the run ended {:.0} s ago; check --start-time", time_s - end_s);
    }
    if !is_resumed {
        clear_directories(&plan, &options)?;
    }
    let key = keys::read_key_file(&plan.key_file)?.primary;
    plan.create_credentials(&key)?;
    options.scenario.save(&plan.run_directory)?;
    plan.write()?;
    let events = EventSink::create(&plan, "launcher")?;
    if is_resumed {
        log_power_loss(&plan, &events)?;
    }

    let progress = Progress::new(&plan, &options);
    let is_late = first_cycle.is_some() && schedule.read_time_s() > -LATE_START_MARGIN_S;
    let start_s = if is_late { (schedule.read_time_s() + LATE_START_MARGIN_S).ceil() } else { 0.0 };
    if is_resumed && is_late {
        schedule.resume_times_s.push(start_s);
    } else if is_resumed {
        disks::remove_disks(&plan)?;
    } else if is_late {
        progress.print_line(
            "warning: --start-time has passed, so a replica on this host must recover from the \
             others. If no host started in time, choose a later --start-time.",
        );
    }
    let mut faults = FaultDriver::new(&options.scenario, &schedule, start_s);
    faults.choose_nodes(&mut schedule, start_s as u32, end_s, &[]);
    let (mut supervisor, reports) = Supervisor::new(&plan, events.clone())?;
    // A radar would otherwise take several huge pages before it can turn them off.
    memory::allow_huge_pages(false);
    supervisor.start_processes(&schedule, start_s, &reports, &interrupt)?;
    memory::allow_huge_pages(true);
    if first_cycle.is_none() {
        prefault_memory(&options.scenario);
        schedule.first_cycle = clock::read_wall_clock().add_seconds(START_MARGIN_S).to_cycle() + 1;
    }
    let is_resumable = first_cycle.is_some();
    schedule.write(&plan.get_schedule_file(), is_resumable)?;
    Manifest::new(Mode::Processes, plan.clustering, schedule.first_cycle)
        .write(&plan.run_directory)?;
    supervisor.release_processes(&schedule)?;
    progress.announce_start(&schedule);

    let launcher = Launcher {
        peers: PeerExchange::new(socket, &plan.placement, &key, schedule.first_cycle)?,
        has_reported_clock_offset: false,
        clients: Clients::start(&plan, events.clone(), schedule.resume_times_s.len())?,
        planning_step: start_s as u32,
        plan,
        schedule,
        is_resumable,
        events,
        supervisor,
        reports,
        faults,
        progress,
        end_s,
        interrupt,
    };
    Ok((launcher, locks))
}

/// Otherwise the page faults of the clients and the nodes take the cores while the network forms.
fn prefault_memory(scenario: &Scenario) {
    let target_count = count_targets(scenario);
    let byte_count = CLIENT_BYTES_PER_TARGET * target_count * scenario.clients as usize;
    memory::prefault_heap(byte_count.min(MAX_PREFAULT_BYTES));
    let byte_count =
        NODE_BYTES * scenario.list_nodes().len() + RADAR_BYTES_PER_TARGET * target_count;
    memory::prefault_free_pages(byte_count.min(MAX_PREFAULT_BYTES));
}

fn estimate_root_heap_bytes(target_count: usize) -> usize {
    ROOT_BYTES_PER_TARGET * (target_count + target_count.min(MAX_ROOT_OVERHEAD_TARGET_COUNT))
}

fn count_targets(scenario: &Scenario) -> usize {
    scenario.targets.iter().map(|group| group.count.unwrap_or(0) as usize).sum()
}

fn build_plan(options: &RunOptions) -> anyhow::Result<(Plan, UdpSocket)> {
    let node_count = options.scenario.list_nodes().len();
    let run_directory = path::absolute(&options.run_directory)?;
    let data_directory =
        path::absolute(options.data_directory.clone().unwrap_or(run_directory.join("data")))?;
    let (placement, socket, key_file) = match &options.share {
        None => {
            let (placement, socket) = Placement::reserve_loopback(node_count)?;
            (placement, socket, data_directory.join("run.key"))
        }
        Some(share) => {
            let (host_index, host_count) = (share.host_index, share.hosts.len());
            ensure!(host_index < host_count, "--host-index {host_index} is not below {host_count}");
            ensure!(
                host_count == 1 || options.scenario.radio.channel == ChannelModel::Separate,
                "radio.channel = \"shared\" or \"csma\" needs all nodes on one host, but --hosts names {host_count}"
            );
            let root_host_count = usize::from(share.has_root_hosts) * options.scenario.roots.len();
            ensure!(
                root_host_count < host_count,
                "--root-hosts needs more hosts than the {root_host_count} roots, but --hosts names {host_count}"
            );
            let placement = Placement { hosts: share.hosts.clone(), host_index, root_host_count };
            let socket = placement.reserve_ports(node_count)?;
            (placement, socket, path::absolute(&share.key_file)?)
        }
    };
    let plan = Plan {
        run_directory,
        data_directory,
        key_file,
        clustering: options.clustering,
        is_recorded: !options.is_endless,
        api_token: None,
        api_write_token: String::new(),
        root_heap_bytes: estimate_root_heap_bytes(count_targets(&options.scenario)),
        log_arguments: options.log_arguments.clone(),
        restart_program: options.restart_program.clone(),
        placement,
        receivers: (options.scenario.list_nodes().iter())
            .filter(|node| options.scenario.has_receiver(node))
            .map(|node| node.id)
            .collect(),
        network: Scenario { targets: Vec::new(), faults: Vec::new(), ..options.scenario.clone() },
    };
    Ok((plan, socket))
}

fn lock_directory(directory: &Path, name: &str) -> anyhow::Result<File> {
    let open = || fs::create_dir_all(directory).and_then(|()| File::create(directory.join(name)));
    let file = open().with_context(|| format!("cannot write to {}", directory.display()))?;
    ensure!(file.try_lock().is_ok(), "another run is using {}", directory.display());
    Ok(file)
}

/// Removes what an earlier run left, and makes a key unless the hosts share one.
fn clear_directories(plan: &Plan, options: &RunOptions) -> anyhow::Result<()> {
    recording::prepare_run_directory(&plan.run_directory)?;
    disks::remove_disks(plan)?;
    File::create(plan.get_log_file())?;
    let _ = fs::remove_file(plan.get_channel_file());
    if options.share.is_none() {
        let _ = fs::remove_file(&plan.key_file);
        keys::create_key_file(&plan.key_file)?;
    }
    Ok(())
}

/// Logs that the nodes and clients of the previous launcher stopped with its newest record.
fn log_power_loss(plan: &Plan, events: &EventSink) -> anyhow::Result<()> {
    if !plan.is_recorded {
        return Ok(());
    }
    let (mut newest_time, mut changes) = (UnixTime(0), Vec::new());
    recording::read_records(&plan.run_directory, |record| {
        newest_time = newest_time.max(record.time);
        if let Entry::NodeStarted { .. }
        | Entry::NodeDied { .. }
        | Entry::ClientStarted { .. }
        | Entry::ClientStopped { .. } = record.entry
        {
            changes.push(record);
        }
    })?;
    changes.sort_by_key(|record| record.time);
    let (mut nodes, mut clients) = (BTreeSet::new(), BTreeSet::new());
    for record in changes {
        match record.entry {
            Entry::NodeStarted { node, .. } => nodes.insert(node),
            Entry::NodeDied { node, .. } => nodes.remove(&node),
            Entry::ClientStarted { client, .. } => clients.insert(client),
            Entry::ClientStopped { client } => clients.remove(&client),
            _ => false,
        };
    }
    let deaths = nodes.into_iter().map(|node| Entry::NodeDied { node, is_crash: false });
    let stops = clients.into_iter().map(|client| Entry::ClientStopped { client });
    deaths
        .chain(stops)
        .for_each(|entry| events.append_entry_at(UnixTime(newest_time.0 + 1), entry));
    events.flush_events()
}
