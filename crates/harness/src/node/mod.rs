//! One radar or root as a process of a run: the product's daemon on an emulated link.

mod activity;
mod emulator;
mod platform;
mod usage;

use std::sync::Arc;

use anyhow::Context;
use hmac::Mac;
use trackmesh_api::ApiConfig;
use trackmesh_archive::{Archive, DiskFaults, DiskFileSystem};
use trackmesh_fleet::{Credentials, FleetKey};
use trackmesh_node::NodeConfig;
use trackmesh_runtime::{
    clock,
    config::{DEFAULT_SPOOL_LIMIT_BYTES, DEFAULT_STALE_LIMIT, SPOOL_DIRECTORY},
    daemon::{Daemon, DaemonSetup, RoleSetup, register_reload_signal},
    deployment::get_api_thread_count,
    feed::{FeedConfig, InputEndpoint, TransponderConfig, open_feed, open_transponder_feed},
    keys, memory,
};
use trackmesh_types::{Boot, Instant, NodeId, Role};
use trackmesh_verify::recording::Entry;

use self::{emulator::Emulator, platform::EmulatedPlatform};
use crate::{
    child_channel::wait_for_schedule,
    event_sink::EventSink,
    plan::{Plan, Port, create_mac},
    receivers::{FORMATS, get_receiver_address},
};

/// Opens the sockets of node `id`, and runs it from scenario time `start_s`.
pub fn run_node(plan: &Plan, id: NodeId, boot: Boot, start_s: f64) -> anyhow::Result<()> {
    let _span = tracing::info_span!("node", id = id.0).entered();
    let scenario = &plan.network;
    let start = Instant((start_s * 1e6) as u64);
    let emulator = Emulator::bind(id, scenario, &plan.placement, &plan.get_channel_file(), start)?;
    let network = emulator.get_network();
    let role = network.get_node(id).context("the scenario lacks this node")?.role;
    let is_root = role == Role::Root;
    let events = EventSink::create(plan, &format!("node-{id}"))?;
    let disk_faults = Arc::new(DiskFaults::default());
    let role_setup = if is_root {
        RoleSetup::Root {
            archive: Box::new(open_archive(
                plan,
                id,
                start_s == 0.0 && boot == 1,
                &events,
                &disk_faults,
            )?),
            replicas: plan.list_replicas().collect(),
            epoch_file: Default::default(),
            data_directory: plan.get_replica_directory(id),
        }
    } else {
        let listen = plan.placement.get_bind_address(id, Port::Feed).into();
        RoleSetup::Radar {
            feed: open_feed(id, &FeedConfig::Native { listen, sensor: Default::default() }, &[])?,
        }
    };
    let is_reload_requested = register_reload_signal()?;
    let keys = keys::read_key_file(&plan.key_file)?;
    let fleet_key = FleetKey(create_mac(&keys.primary, "fleet key").finalize().into_bytes().into());
    let api = ApiConfig {
        address: plan.placement.get_bind_address(id, Port::Main).into(),
        token: plan.api_token.clone(),
        write_token: Some(plan.api_write_token.clone()),
        tls: plan.get_tls_files(),
        thread_count: get_api_thread_count(role),
        tour_file: Some(plan.get_tour_file()),
        ..ApiConfig::default()
    };
    let node = NodeConfig {
        id,
        boot,
        seed: keys::generate_random_bytes()?,
        keys,
        radio: scenario.radio.to_link_config(),
        backbone: scenario.backbone.to_link_config().filter(|_| is_root),
        position: is_root.then(|| network.get_position(id)),
        clustering: plan.clustering,
        stale_limit: DEFAULT_STALE_LIMIT,
        declared_radars: Vec::new(),
        alignment: None,
    };
    let key_file = plan.key_file.clone();
    let data_directory = match is_root {
        true => plan.get_replica_directory(id),
        false => plan.data_directory.join(format!("radar-{id}")),
    };
    let mut daemon = Daemon::open(DaemonSetup {
        node,
        role: role_setup,
        api,
        spool_directory: data_directory.join(SPOOL_DIRECTORY),
        spool_limit_bytes: DEFAULT_SPOOL_LIMIT_BYTES,
        key_file,
        is_reload_requested,
    })?;
    daemon.set_credentials(match is_root {
        true => Credentials::Root(fleet_key),
        false => Credentials::Radar(fleet_key.issue_unit_key(id)),
    });
    for format in FORMATS.into_iter().filter(|_| plan.receivers.contains(&id)) {
        let input = InputEndpoint::Udp(get_receiver_address(&plan.placement, id, format).into());
        let config = TransponderConfig {
            format,
            input,
            multicast_interface: None,
            clock: Default::default(),
        };
        daemon.add_input(open_transponder_feed(&config)?);
    }
    if !is_root {
        std::fs::create_dir_all(&data_directory)?;
        daemon.keep_radar_state(&data_directory);
    }
    if is_root {
        limit_thread_pool(plan)?;
    }
    if is_root && start_s == 0.0 {
        memory::prefault_heap(plan.root_heap_bytes);
    }

    let schedule = wait_for_schedule(plan)?;
    let start_time = schedule.get_schedule().to_unix_time(start_s).max(clock::read_wall_clock());
    let meter = daemon.get_activity_meter();
    let platform =
        EmulatedPlatform::new(id, emulator, schedule, events.clone(), disk_faults, meter);
    clock::sleep_until(start_time);
    events.append_entry_at(start_time, Entry::NodeStarted { node: id, boot });
    events.flush_events()?;
    daemon.run(platform)
}

/// Divides the cores among the roots of this host. An idle thread of a pool yields in a loop, and
/// delays the threads that have work if there are more of them than cores.
fn limit_thread_pool(plan: &Plan) -> anyhow::Result<()> {
    let root_count = plan.list_replicas().filter(|&id| plan.placement.is_local(id)).count();
    let thread_count = std::thread::available_parallelism()?.get().div_ceil(root_count);
    Ok(rayon::ThreadPoolBuilder::new().num_threads(thread_count).build_global()?)
}

/// A replica that starts later may replace one that has voted, so it must recover first.
fn open_archive(
    plan: &Plan,
    id: NodeId,
    is_first_start: bool,
    events: &EventSink,
    disk_faults: &Arc<DiskFaults>,
) -> anyhow::Result<Archive> {
    let directory = plan.get_archive_directory(id);
    let file_system = DiskFileSystem::new(&directory).with_faults(Arc::clone(disk_faults));
    let open = if is_first_start { Archive::create } else { Archive::open };
    let mut archive = open(Arc::new(file_system))
        .with_context(|| format!("cannot open the archive {}", directory.display()))?;
    let events = events.clone();
    archive.set_sync_observer(Box::new(move |picture| {
        events.append_and_flush(trackmesh_sim::entries::create_synced(id, &picture));
    }));
    Ok(archive)
}
