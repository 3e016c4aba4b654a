//! What a procedure needs of the machine on which it runs.

use std::{sync::Arc, time::Duration};

use trackmesh_archive::{FileSystem, StoredEpochs};
use trackmesh_replication::{AdminRequest, AdminResponse, EpochBranch, EpochPin};
use trackmesh_types::{Cycle, NodeId, UnixTime};

/// The result of a procedure that was able to run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Completion {
    Complete,
    /// The procedure has printed what is missing or unconfirmed.
    Incomplete,
}

#[derive(Clone)]
pub struct Directory {
    pub files: Arc<dyn FileSystem>,
    /// For messages.
    pub name: String,
}

/// One root, with its configuration, its files and its running replica.
pub trait Station {
    fn get_id(&self) -> NodeId;

    /// Returns the `replicas` of the configuration.
    fn list_configured_replicas(&self) -> Vec<NodeId>;

    fn open_archive(&self) -> Directory;

    /// Opens the pictures of partitions.
    fn open_spool(&self) -> Directory;

    /// Fails unless this process can create files that the replica can use.
    fn check_file_access(&self) -> anyhow::Result<()>;

    /// Gives the files that this process has created to the user of the replica.
    fn transfer_files(&self) -> anyhow::Result<()>;

    fn read_pin(&self) -> anyhow::Result<Option<EpochPin>>;

    fn write_pin(&self, pin: &EpochPin) -> anyhow::Result<()>;

    /// Fails unless the configuration has an address for each of `members`.
    fn check_addresses(&self, members: &[NodeId]) -> anyhow::Result<()>;

    /// Returns false if the replica runs, or if this user cannot tell.
    fn is_stopped(&self) -> bool;

    /// Fails unless the running replica can restart, and then reads the pin that `write_pin` writes.
    fn check_restart(&self) -> anyhow::Result<()>;

    /// Fails if the running replica lacks a link that the configuration has.
    fn check_links(&self) -> anyhow::Result<()>;

    fn send_request(&self, request: &AdminRequest) -> anyhow::Result<AdminResponse>;

    /// Has the running replica call `StoredEpochs::mark_resize`.
    fn mark_resize(&self) -> anyhow::Result<()>;

    /// Has the running replica call `StoredEpochs::begin_epoch`. It stays in its present epoch.
    fn begin_epoch(&self, branch: &EpochBranch, saved_cycle: Option<Cycle>) -> anyhow::Result<()>;

    /// Has the running replica read its pin again. Returns before it has.
    fn restart_replica(&self) -> anyhow::Result<()>;

    fn read_monotonic_clock(&self) -> Duration;

    fn read_wall_clock(&self) -> UnixTime;

    fn sleep(&self, duration: Duration);

    fn generate_random_number(&self) -> anyhow::Result<u64>;

    fn print_line(&self, text: &str) -> anyhow::Result<()>;

    /// Prints to the standard error.
    fn print_diagnostic(&self, text: &str);
}

pub fn open_epochs(station: &dyn Station) -> StoredEpochs {
    StoredEpochs::new(station.open_archive().files)
}
