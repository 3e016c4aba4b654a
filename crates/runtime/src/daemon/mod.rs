//! Opens the services of one [`Node`], and drives it on one thread. Workers run its jobs.

mod activity;
mod event_loop;
mod fleet_driver;
mod further_radars;
mod late_alarms;
mod platform;
mod spool_driver;
mod worker;

use std::{
    io,
    path::{Path, PathBuf},
    sync::{Arc, atomic::AtomicBool},
};

use anyhow::Context;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use trackmesh_api::{ApiConfig, ApiServer, ArchiveHistory, History};
use trackmesh_archive::Archive;
use trackmesh_fleet::Credentials;
use trackmesh_node::{Node, NodeConfig};
use trackmesh_replication::{Replica, ReplicaConfig};
use trackmesh_types::NodeId;

pub use self::{
    activity::{ActivityMeter, ActivityTotals},
    platform::Platform,
};
use self::{
    event_loop::{EventLoop, Exit, Services},
    fleet_driver::FleetDriver,
    further_radars::FurtherRadars,
    spool_driver::{RootSpool, SpoolDriver},
};
use crate::{
    admin::{AdminServer, EpochControl},
    feed::Feed,
    known_errors_file::KnownErrorsFile,
    memory,
    radar_state::RadarStateFile,
    request::{Request, RequestQueue},
    restart::restart_program,
    settings::SettingsKeeper,
};

/// In the data directory of a radar, beside its spool.
const OUTBOX_FILE: &str = "outbox.json";
const FLEET_STATE_FILE: &str = "fleet_state";
/// In the data directory of a root.
const INDEX_DIRECTORY: &str = "search-index";
const TIMER_SLACK_NS: u64 = 1000;

pub enum RoleSetup {
    Radar {
        feed: Box<dyn Feed>,
    },
    Root {
        archive: Box<Archive>,
        replicas: Vec<NodeId>,
        data_directory: PathBuf,
        epoch_file: PathBuf,
    },
}

pub struct DaemonSetup {
    pub node: NodeConfig,
    pub role: RoleSetup,
    pub api: ApiConfig,
    pub spool_directory: PathBuf,
    /// Only a radar has a limit.
    pub spool_limit_bytes: u64,
    /// Read again on SIGHUP.
    pub key_file: PathBuf,
    /// From `register_reload_signal`.
    pub is_reload_requested: Arc<AtomicBool>,
}

/// Returns a flag that SIGHUP sets. Call it before reading any file that SIGHUP reloads, so that
/// the signal neither ends a starting node nor is lost.
pub fn register_reload_signal() -> io::Result<Arc<AtomicBool>> {
    let is_reload_requested = Arc::default();
    signal_hook::flag::register(SIGHUP, Arc::clone(&is_reload_requested))?;
    Ok(is_reload_requested)
}

/// A node whose sockets are open, but which has not started.
pub struct Daemon {
    node: NodeConfig,
    role: RoleSetup,
    services: Services,
    /// Beside the feed of a radar.
    inputs: Vec<Box<dyn Feed>>,
    epoch_control: Option<Arc<EpochControl>>,
}

impl Daemon {
    /// On SIGHUP, the node restarts if the unit key or the fleet key that `config` names has changed.
    pub(crate) fn watch_credentials(&mut self, config: crate::config::Config) {
        self.services.fleet.credential_config = Some(config);
    }

    pub fn open(setup: DaemonSetup) -> anyhow::Result<Self> {
        let DaemonSetup {
            node,
            role,
            mut api,
            spool_directory,
            spool_limit_bytes,
            key_file,
            is_reload_requested,
        } = setup;
        let is_stop_requested = Arc::default();
        signal_hook::flag::register(SIGINT, Arc::clone(&is_stop_requested))?;
        signal_hook::flag::register(SIGTERM, Arc::clone(&is_stop_requested))?;
        let requests = RequestQueue::new()?;
        let (history, _admin, epoch_control) = match &role {
            RoleSetup::Radar { .. } => {
                memory::allow_huge_pages(false);
                memory::purge_immediately();
                (None, None, None)
            }
            RoleSetup::Root { archive, data_directory, epoch_file, .. } => {
                api.audit_directory = Some(data_directory.clone());
                raise_file_limit();
                memory::allow_huge_pages(true);
                memory::set_purge_period(memory::ROOT_PURGE_PERIOD);
                let control = Arc::new(EpochControl::new(
                    archive,
                    epoch_file.clone(),
                    node.backbone.is_some(),
                    Arc::clone(&is_stop_requested),
                ));
                let admin =
                    AdminServer::start(data_directory, requests.create_sender(), control.clone());
                let history = ArchiveHistory::new(archive)
                    .with_index(data_directory.join(INDEX_DIRECTORY))
                    .context("cannot start the index thread")?;
                let admin = admin.inspect_err(|error| tracing::warn!("{error:#}")).ok();
                (Some(Arc::new(history) as Arc<dyn History>), admin, Some(control))
            }
        };
        let archive = match &role {
            RoleSetup::Radar { .. } => None,
            RoleSetup::Root { archive, .. } => Some(archive.create_reader()),
        };
        api.spool_directory = archive.is_some().then(|| spool_directory.clone());
        api.radar = archive.is_none().then_some(node.id);
        api.outbox_file = api.radar.map(|_| spool_directory.with_file_name(OUTBOX_FILE));
        let fleet = FleetDriver::new(spool_directory.with_file_name(FLEET_STATE_FILE));
        let root_spool;
        (root_spool, api.unreadable_segments) =
            archive.map(|archive| RootSpool::new(archive, requests.create_sender())).unzip();
        let spool = SpoolDriver::new(node.id, spool_directory, spool_limit_bytes, root_spool);
        let sender = requests.create_sender();
        let api = ApiServer::start(api, history, move |request| {
            sender.send_request(Request::Api(request));
        })
        .context("cannot start the client API")?;
        let services = Services {
            activity_meter: ActivityMeter::default(),
            api,
            _admin,
            requests,
            radar_state_file: None,
            known_errors_file: None,
            spool,
            fleet,
            key_file,
            is_stop_requested,
            is_reload_requested,
        };
        Ok(Self { node, role, services, inputs: Vec::new(), epoch_control })
    }

    /// For a radar. A root has its cycle in its archive.
    pub fn keep_radar_state(&mut self, data_directory: &Path) {
        self.services.radar_state_file = Some(RadarStateFile::open(data_directory));
        self.services.known_errors_file = Some(KnownErrorsFile::open(data_directory));
    }

    pub fn set_credentials(&mut self, credentials: Credentials) {
        self.services.fleet.credentials = credentials;
    }

    pub(crate) fn keep_settings(&mut self, settings: Option<SettingsKeeper>) {
        self.services.fleet.settings = settings;
    }

    pub fn add_input(&mut self, input: Box<dyn Feed>) {
        self.inputs.push(input);
    }

    pub fn get_activity_meter(&self) -> ActivityMeter {
        self.services.activity_meter.clone()
    }

    pub fn get_api_url(&self) -> &str {
        self.services.api.get_base_url()
    }

    /// Starts the node, and runs it until SIGINT or SIGTERM. A new pin or setting restarts the program.
    pub fn run(self, mut platform: impl Platform) -> anyhow::Result<()> {
        let Self { node: config, role, services, inputs, epoch_control } = self;
        let now = platform.read_clocks();
        let (id, mut further_radars) = (config.id, FurtherRadars::new(config.clone()));
        let agent_config = services.fleet.create_agent_config(&config);
        let (mut node, feed) = match role {
            RoleSetup::Radar { feed } => (Node::new_radar(config, now), Some(feed)),
            RoleSetup::Root { archive, replicas, .. } => {
                let replica_config = ReplicaConfig {
                    id: config.id,
                    members: replicas,
                    seed: getrandom::u64()?,
                    link_rate_bit_s: config.backbone.unwrap_or(config.radio).rate_bit_s,
                    has_backbone: config.backbone.is_some(),
                };
                let replica = Replica::new(replica_config, archive, now.monotonic);
                (Node::new_root(config, replica, now), None)
            }
        };
        if let Some(file) = &services.radar_state_file {
            node.restore_cycle(file.cycle);
        }
        if let Some(file) = &services.known_errors_file {
            node.restore_errors(file.errors.get(&id).map_or(&[], Vec::as_slice));
            further_radars.stored_errors = file.errors.clone();
        }
        node.start_fleet_agent(agent_config);
        let mut feeds: Vec<_> = feed.into_iter().chain(inputs).collect();
        // Each sleep lists the descriptors of the feed, and misses the caches at every pointer.
        let feed =
            if feeds.len() > 1 { Some(Box::new(feeds) as Box<dyn Feed>) } else { feeds.pop() };
        // By default the kernel ends each sleep up to 50 µs late. A failure costs only that time.
        let _ = nix::sys::prctl::set_timerslack(TIMER_SLACK_NS);
        let event_loop =
            EventLoop::new(node, further_radars, platform, feed, services, now.monotonic);
        if event_loop.run()? == Exit::Restart {
            return restart_program(&[]).context("cannot restart for the settings from shore");
        }
        epoch_control.map_or(Ok(()), |control| control.restart_if_requested())
    }
}

/// Raises the limit on open files to its hard limit, because each client needs a socket.
pub fn raise_file_limit() {
    use nix::sys::resource::{Resource::RLIMIT_NOFILE, getrlimit, setrlimit};
    let raise = |(_, hard_limit)| setrlimit(RLIMIT_NOFILE, hard_limit, hard_limit);
    if let Err(error) = getrlimit(RLIMIT_NOFILE).and_then(raise) {
        tracing::warn!(%error, "cannot raise RLIMIT_NOFILE");
    }
}
