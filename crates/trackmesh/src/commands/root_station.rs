//! The machine on which a subcommand of `trackmesh root` runs.

use std::{
    fs, io,
    os::unix::fs::{MetadataExt, lchown},
    path::Path,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use nix::unistd::geteuid;
use trackmesh_archive::DiskFileSystem;
use trackmesh_procedures::{Directory, Station};
use trackmesh_replication::{AdminRequest, AdminResponse, EpochBranch, EpochPin};
use trackmesh_runtime::{
    admin::{self, FileLocation},
    clock,
    config::Config,
    deployment::check_files,
    keys::generate_random_bytes,
};
use trackmesh_types::{Cycle, NodeId, UnixTime};

use super::output::print_line;

pub struct LocalStation<'a> {
    pub config: &'a Config,
    start_time: Instant,
}

impl<'a> LocalStation<'a> {
    pub fn new(config: &'a Config) -> Self {
        Self { config, start_time: Instant::now() }
    }

    /// Returns the user and the group of the data directory, if it exists and has another user than
    /// this process.
    fn find_other_owner(&self) -> Option<(u32, u32)> {
        let metadata = fs::metadata(&self.config.data_directory).ok()?;
        (metadata.uid() != geteuid().as_raw()).then(|| (metadata.uid(), metadata.gid()))
    }
}

pub fn open_directory(path: &Path) -> Directory {
    let files = Arc::new(DiskFileSystem::new(path).with_pinned_root());
    Directory { files, name: path.display().to_string() }
}

/// Gives the files of the superuser under `path` to `uid` and `gid`. Follows no link.
fn change_owner(path: &Path, uid: u32, gid: u32) -> io::Result<()> {
    let metadata = fs::symlink_metadata(path)?;
    if metadata.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| change_owner(&entry?.path(), uid, gid))?;
    }
    if metadata.uid() == 0 { lchown(path, Some(uid), Some(gid)) } else { Ok(()) }
}

impl Station for LocalStation<'_> {
    fn get_id(&self) -> NodeId {
        self.config.id
    }

    fn list_configured_replicas(&self) -> Vec<NodeId> {
        self.config.replicas.clone()
    }

    fn open_archive(&self) -> Directory {
        open_directory(&self.config.get_archive_directory())
    }

    fn open_spool(&self) -> Directory {
        open_directory(&self.config.get_spool_directory())
    }

    fn check_file_access(&self) -> anyhow::Result<()> {
        // Any user can have write access to a directory of the superuser, as to a container's volume.
        let owner = self.find_other_owner().filter(|&(uid, _)| uid != 0 && !geteuid().is_root());
        ensure!(
            owner.is_none(),
            "{} belongs to another user; run the command as that user, or with sudo",
            self.config.data_directory.display()
        );
        Ok(())
    }

    fn transfer_files(&self) -> anyhow::Result<()> {
        let Some((uid, gid)) = self.find_other_owner().filter(|_| geteuid().is_root()) else {
            return Ok(());
        };
        let paths = [self.config.get_archive_directory(), self.config.get_spool_directory()];
        for path in paths.iter().filter(|path| path.exists()) {
            change_owner(path, uid, gid)
                .with_context(|| format!("cannot give {} to user {uid}", path.display()))?;
        }
        Ok(())
    }

    fn read_pin(&self) -> anyhow::Result<Option<EpochPin>> {
        self.config.read_pin()
    }

    fn write_pin(&self, pin: &EpochPin) -> anyhow::Result<()> {
        self.config.write_pin(pin)
    }

    fn check_addresses(&self, members: &[NodeId]) -> anyhow::Result<()> {
        let Config { radio, backbone, .. } = self.config;
        for &id in members {
            ensure!(radio.get_node_address(id).is_some(), "ID {id} is not in radio.subnet");
            let has_address = backbone.as_ref().is_none_or(|it| it.addresses.contains_key(&id));
            ensure!(has_address, "backbone.addresses lacks replica {id}");
        }
        Ok(())
    }

    fn is_stopped(&self) -> bool {
        admin::is_root_stopped(&self.config.data_directory)
    }

    fn check_restart(&self) -> anyhow::Result<()> {
        let epoch_file = admin::fetch_setup(&self.config.data_directory)?.epoch_file;
        ensure!(
            epoch_file.is_same_file(&FileLocation::from_path(&self.config.epoch_file)),
            "nothing was changed: the running replica reads its pin from {}, and not from {}. Pass \
             the --config with which it runs",
            epoch_file.path.display(),
            self.config.epoch_file.display()
        );
        check_files(self.config).context("the replica could not restart")
    }

    fn check_links(&self) -> anyhow::Result<()> {
        ensure!(
            self.config.backbone.is_none()
                || admin::fetch_setup(&self.config.data_directory)?.has_backbone,
            "nothing was changed: replica {} was started without [backbone], which SIGHUP cannot \
             add. Restart it with [backbone] and with the present members as `replicas`, and then \
             repeat the command",
            self.config.id
        );
        Ok(())
    }

    fn send_request(&self, request: &AdminRequest) -> anyhow::Result<AdminResponse> {
        admin::send_admin_request(&self.config.data_directory, request)
    }

    fn mark_resize(&self) -> anyhow::Result<()> {
        admin::mark_resize(&self.config.data_directory)
    }

    fn begin_epoch(&self, branch: &EpochBranch, saved_cycle: Option<Cycle>) -> anyhow::Result<()> {
        admin::begin_epoch(&self.config.data_directory, branch, saved_cycle)
    }

    fn restart_replica(&self) -> anyhow::Result<()> {
        admin::restart_root(&self.config.data_directory)
    }

    fn read_monotonic_clock(&self) -> Duration {
        self.start_time.elapsed()
    }

    fn read_wall_clock(&self) -> UnixTime {
        clock::read_wall_clock()
    }

    fn sleep(&self, duration: Duration) {
        thread::sleep(duration);
    }

    fn generate_random_number(&self) -> anyhow::Result<u64> {
        Ok(u64::from_le_bytes(*generate_random_bytes()?.first_chunk().context("no random bytes")?))
    }

    fn print_line(&self, text: &str) -> anyhow::Result<()> {
        print_line(text)
    }

    fn print_diagnostic(&self, text: &str) {
        print_diagnostic!("{text}");
    }
}
