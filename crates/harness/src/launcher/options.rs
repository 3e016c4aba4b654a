//! The settings of one run.

use std::{net::SocketAddrV4, path::PathBuf};

use trackmesh_scenario::Scenario;
use trackmesh_types::{ClusteringPolicy, Cycle};

pub struct RunOptions {
    pub scenario: Scenario,
    pub clustering: ClusteringPolicy,
    pub run_directory: PathBuf,
    /// Holds the disks of the replicas. The default is `data` in the run directory.
    pub data_directory: Option<PathBuf>,
    /// Runs until interrupted, and records nothing.
    pub is_endless: bool,
    /// Adds the explanations of the tour to the narration.
    pub is_tour: bool,
    /// The logging options for the command line of each child process.
    pub log_arguments: Vec<String>,
    /// Starts each node after a kill, in place of the program of the launcher.
    pub restart_program: Option<PathBuf>,
    /// `None` runs every node on loopback.
    pub share: Option<HostShare>,
}

/// This host's part in a run over several hosts. Only `host_index` differs between them.
pub struct HostShare {
    pub hosts: Vec<SocketAddrV4>,
    pub host_index: usize,
    /// Gives each root a host without other nodes and clients.
    pub has_root_hosts: bool,
    pub first_cycle: Cycle,
    pub key_file: PathBuf,
}
