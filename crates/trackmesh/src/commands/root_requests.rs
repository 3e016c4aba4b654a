//! The requests of the subcommands of `trackmesh root` to the running replica.

use std::{
    path::Path,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{bail, ensure};
use trackmesh_archive::{DiskFileSystem, FileSystem};
use trackmesh_replication::{AdminRequest, AdminResponse, Command as GroupCommand, GroupStatus};
use trackmesh_runtime::{admin::send_admin_request, config::Config};
use trackmesh_types::NodeId;

pub const POLL_INTERVAL: Duration = Duration::from_millis(100);
pub const COMMAND_TIMEOUT: Duration = Duration::from_secs(60);

pub fn open_directory(directory: &Path) -> Arc<dyn FileSystem> {
    Arc::new(DiskFileSystem::new(directory).with_pinned_root())
}

pub fn request_status(config: &Config, request: &AdminRequest) -> anyhow::Result<GroupStatus> {
    match send_admin_request(&config.data_directory, request)? {
        AdminResponse::Accepted(status) => Ok(status),
        AdminResponse::Refused(reason) => bail!("replica {} refuses: {reason}", config.id),
    }
}

/// Repeats `request` until the status satisfies `is_done`.
pub fn repeat_request(
    config: &Config,
    request: &AdminRequest,
    mut is_done: impl FnMut(&GroupStatus) -> bool,
) -> anyhow::Result<GroupStatus> {
    let start_time = Instant::now();
    loop {
        let status = request_status(config, request)?;
        if is_done(&status) {
            return Ok(status);
        }
        ensure!(
            start_time.elapsed() < COMMAND_TIMEOUT,
            "no effect in {COMMAND_TIMEOUT:?}: replica {} reaches replicas [{}] and waits for {}",
            config.id,
            join_ids(&status.reachable),
            status.replica.waiting_for.as_deref().unwrap_or("nothing"),
        );
        thread::sleep(POLL_INTERVAL);
    }
}

/// Repeats `command` until it has taken effect, and the status satisfies `is_final`.
pub fn submit_command(
    config: &Config,
    command: GroupCommand,
    is_final: impl Fn(&GroupStatus) -> bool,
) -> anyhow::Result<GroupStatus> {
    // A root of another release would execute the command, and then give an unreadable answer.
    request_status(config, &AdminRequest::GetStatus)?;
    let is_done = |status: &GroupStatus| status.is_command_complete && is_final(status);
    repeat_request(config, &AdminRequest::Submit(command), is_done)
}

pub fn join_ids(ids: &[NodeId]) -> String {
    ids.iter().map(NodeId::to_string).collect::<Vec<_>>().join(", ")
}
