//! Runs a node from its configuration file, on real interfaces.

use std::{
    fs::{self, DirBuilder, Permissions},
    io,
    os::unix::fs::{DirBuilderExt, PermissionsExt},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, bail};
use signal_hook::{consts::SIGHUP, iterator::Signals};
use trackmesh_api::{ApiConfig, UserKey};
use trackmesh_archive::{
    Archive, ArchiveError, DiskFileSystem, FileSystem, StoredEpochs, open_epoch_directory,
    reserve_pending_retention,
};
use trackmesh_node::NodeConfig;
use trackmesh_replication::EpochPin;
use trackmesh_types::Role;

use crate::{
    admin::is_branched_epoch,
    boot, clock,
    config::{BackboneConfig, Config},
    daemon::{Daemon, DaemonSetup, Platform, RoleSetup, register_reload_signal},
    feed, keys,
    link::UdpLink,
    settings::SettingsKeeper,
    unit_keys::load_credentials,
};

/// A read error that ends within this time costs no log.
const ARCHIVE_OPEN_TIMEOUT: Duration = Duration::from_secs(5);
const ARCHIVE_RETRY_INTERVAL: Duration = Duration::from_millis(250);

impl Platform for UdpLink {}

/// Fails without `epoch_file` if the archive shows that there has been one.
fn load_pin(config: &Config) -> anyhow::Result<EpochPin> {
    let pin = config.read_pin()?;
    let stored = StoredEpochs::new(Arc::new(DiskFileSystem::new(config.get_archive_directory())));
    if pin.is_none() && stored.has_later_epoch().unwrap_or(false) {
        bail!(
            "{} does not exist, but the archive holds an epoch after the first. Run `root join` with \
             the epoch that `status` shows on the other roots, or one that `root epochs` lists",
            config.epoch_file.display()
        );
    }
    Ok(pin.unwrap_or_default())
}

fn open_archive(directory: &Path, pin: EpochPin, has_peers: bool) -> Result<Archive, ArchiveError> {
    // Without its disk, the replica would begin a second archive in the mount point.
    let create_file_system = || Arc::new(DiskFileSystem::new(directory).with_pinned_root());
    let deadline = Instant::now() + ARCHIVE_OPEN_TIMEOUT;
    while Instant::now() < deadline {
        match Archive::open_replica(create_file_system(), pin.clone(), false) {
            // The operating system reports no error as `Other`, which is the kind of a held lock.
            Err(ArchiveError::Io(error)) if error.kind() != io::ErrorKind::Other => {
                thread::sleep(ARCHIVE_RETRY_INTERVAL);
            }
            result => return result,
        }
    }
    Archive::open_replica(create_file_system(), pin, has_peers)
}

/// Runs the node that `config_path` configures, until SIGINT or SIGTERM.
pub fn run_node(config_path: &Path, role: Role) -> anyhow::Result<()> {
    let is_reload_requested = register_reload_signal()?;
    let config = Config::load(config_path, role)?;
    let _span = tracing::info_span!("node", id = config.id.0).entered();
    let settings = (role == Role::Radar).then(|| SettingsKeeper::open(config_path, config.clone()));
    let config = &settings.as_ref().map_or(config, |settings| settings.get_config().clone());
    config.list_warnings().into_iter().for_each(|warning| tracing::warn!("{warning}"));
    let keys = keys::read_key_file(&config.key_file)?;
    let credentials = load_credentials(config)?;
    let api = load_api_config(config)?;
    // The ports also keep a second process from opening the data directory of this node.
    let mut link = UdpLink::bind(config.id, &config.radio, config.backbone.as_ref())?;
    if role == Role::Root {
        spawn_address_reloader(&mut link, config_path.to_owned(), &is_reload_requested)?;
    }
    // A root has no sources to number, and must start on a full disk.
    let boot = match config.get_role() {
        Role::Radar => boot::advance_boot(&config.data_directory, clock::read_wall_clock())?,
        Role::Root => 0,
    };
    let role = match &config.feed {
        Some(feed) => {
            let mut feed = feed::open_feed(config.id, feed, &config.transponders)?;
            feed.keep_senders(&config.data_directory, config.get_alignment().is_some());
            RoleSetup::Radar { feed: feed::add_unit_track(feed, config.unit.as_ref()) }
        }
        None => {
            let directory = config.get_archive_directory();
            let mut archive =
                open_archive(&directory, load_pin(config)?, config.replicas.len() > 1)
                    .with_context(|| format!("cannot open the archive {}", directory.display()))?;
            if is_branched_epoch(archive.get_epoch()) {
                archive.mark_as_branched();
            }
            // The admin socket needs the directory, also while a failing disk has no archive yet.
            let _ = DirBuilder::new().recursive(true).mode(0o750).create(&config.data_directory);
            if let Err(error) = deny_other_users(&directory) {
                tracing::warn!(%error, "cannot close the archive to other local users");
            }
            // The lock of an archive whose directory could not be created needs it to stay empty.
            if directory.is_dir() {
                let root: Arc<dyn FileSystem> = Arc::new(DiskFileSystem::new(&directory));
                let _ =
                    reserve_pending_retention(&*open_epoch_directory(&root, archive.get_epoch()));
            }
            RoleSetup::Root {
                archive: Box::new(archive),
                replicas: config.replicas.clone(),
                data_directory: config.data_directory.clone(),
                epoch_file: config.epoch_file.clone(),
            }
        }
    };
    let node = NodeConfig {
        id: config.id,
        boot,
        seed: keys::generate_random_bytes()?,
        keys,
        radio: config.radio.to_link_config(),
        backbone: config.backbone.as_ref().map(BackboneConfig::to_link_config),
        position: config.get_position(),
        clustering: config.clustering,
        stale_limit: config.get_stale_limit(),
        declared_radars: config.radars.clone(),
        alignment: config.get_alignment(),
    };
    let mut daemon = Daemon::open(DaemonSetup {
        node,
        role,
        api,
        spool_directory: config.get_spool_directory(),
        spool_limit_bytes: config.get_spool_limit_bytes(),
        key_file: config.key_file.clone(),
        is_reload_requested,
    })?;
    if config.get_role() == Role::Radar {
        daemon.keep_radar_state(&config.data_directory);
    }
    daemon.set_credentials(credentials);
    daemon.watch_credentials(config.clone());
    daemon.keep_settings(settings);
    let is_in_feed =
        |receiver| config.feed.as_ref().is_some_and(|feed| feed.carries_receiver(receiver));
    for receiver in config.transponders.iter().filter(|&receiver| !is_in_feed(receiver)) {
        daemon.add_input(feed::open_transponder_feed(receiver)?);
    }
    tracing::info!(
        boot,
        version = env!("CARGO_PKG_VERSION"),
        api = daemon.get_api_url(),
        "started"
    );
    daemon.run(link)
}

/// Reads `backbone.addresses` again on each SIGHUP. A restart would end the vote of this replica,
/// which stops all saving while another station is down.
fn spawn_address_reloader(
    link: &mut UdpLink,
    config_path: PathBuf,
    is_reload_requested: &AtomicBool,
) -> anyhow::Result<()> {
    let sender = link.open_address_channel();
    let reload_addresses = move || {
        let backbone = Config::load(&config_path, Role::Root)?.backbone;
        let (sender, addresses) = match (&sender, backbone) {
            (Some(sender), Some(backbone)) => (sender, backbone.addresses),
            (None, None) => return Ok(()),
            _ => bail!("adding or removing [backbone] needs a restart"),
        };
        tracing::info!(?addresses, "reloaded the backbone addresses");
        anyhow::Ok(sender.send(addresses)?)
    };
    let (mut signals, span) = (Signals::new([SIGHUP])?, tracing::Span::current());
    let earlier_signal = is_reload_requested.load(Ordering::SeqCst).then_some(SIGHUP);
    thread::Builder::new().name("reload".into()).spawn(move || {
        let _span = span.entered();
        for _ in earlier_signal.into_iter().chain(signals.forever()) {
            if let Err(error) = reload_addresses() {
                tracing::error!("keeping the previous backbone addresses: {error:#}");
            }
        }
    })?;
    Ok(())
}

/// An archive that version 0.1.0 created, or that was copied, may be readable by every user.
fn deny_other_users(directory: &Path) -> io::Result<()> {
    let mode = fs::metadata(directory)?.permissions().mode();
    fs::set_permissions(directory, Permissions::from_mode(mode & !0o007))
}

/// Checks the files that `config` names, without opening a socket or writing.
pub fn check_files(config: &Config) -> anyhow::Result<()> {
    keys::read_key_file(&config.key_file)?;
    load_credentials(config)?;
    if config.get_role() == Role::Root {
        config.read_pin()?;
    }
    load_api_config(config).map(drop)
}

/// Returns the number of threads of the API server. Radars have few clients and little memory.
pub fn get_api_thread_count(role: Role) -> usize {
    match role {
        Role::Radar => 1,
        Role::Root => 4,
    }
}

fn load_api_config(config: &Config) -> anyhow::Result<ApiConfig> {
    let api = config.api.clone();
    let read_token = |key: &str, path: Option<PathBuf>| {
        let read = |path: PathBuf| {
            let text = keys::read_text_file(&path).map(|text| text.trim().to_owned());
            text.with_context(|| format!("cannot read api.{key} {}", path.display()))
        };
        path.map(read).transpose()
    };
    if let Some(path) = api.tls_certificate_file.as_ref().filter(|path| !path.exists()) {
        bail!(
            "api.listen {} is served with TLS, which is required beyond loopback, but the \
             certificate {} does not exist. Run `trackmesh certificate FILE` on this \
             configuration, and give clients https:// URLs and its ca.crt. Behind a proxy that \
             terminates TLS, set api.tls_proxy to the address of the proxy instead",
            api.listen,
            path.display()
        );
    }
    let read_crew_token = |(name, path): (String, PathBuf)| {
        let token = read_token(&format!("crew_token_files.{name}"), Some(path))?;
        anyhow::Ok((name.trim().to_lowercase(), token.unwrap_or_default()))
    };
    let api_config = ApiConfig {
        address: api.listen,
        token: read_token("token_file", api.token_file)?,
        write_token: read_token("write_token_file", api.write_token_file)?,
        crew_tokens: api
            .crew_token_files
            .into_iter()
            .map(read_crew_token)
            .collect::<Result<_, _>>()?,
        user_key: config.api.read_user_key()?,
        tls: config.api.get_tls_files(),
        tls_proxy: api.tls_proxy,
        thread_count: get_api_thread_count(config.get_role()),
        replica_urls: api.replica_urls,
        coastline_file: api.coastline_file,
        ..ApiConfig::default()
    };
    api_config.validate()?;
    if let Some(key) = &api_config.user_key {
        let network_key = keys::read_text_file(&config.key_file).ok();
        let mut secrets =
            [&api_config.token, &api_config.write_token, &network_key].into_iter().flatten();
        if secrets
            .any(|it| UserKey::new(it.trim().as_bytes()).get_fingerprint() == key.get_fingerprint())
        {
            bail!(
                "api.user_key_file must differ from key_file and the tokens, which others hold too"
            );
        }
    }
    Ok(api_config)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_with_peers_starts_on_an_unreadable_log_after_the_timeout() {
        let directory = tempfile::tempdir().unwrap();
        fs::create_dir_all(directory.path().join("log/000000000000.seg")).unwrap();
        let started_at = Instant::now();
        open_archive(directory.path(), EpochPin::default(), true).unwrap();
        assert!(started_at.elapsed() >= ARCHIVE_OPEN_TIMEOUT);
    }
}
