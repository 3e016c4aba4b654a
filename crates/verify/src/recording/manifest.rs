//! The JSON files that describe a run.

use std::{fs, io, path::Path};

use serde::{Deserialize, Serialize};
use trackmesh_types::{ClusteringPolicy, Cycle, NodeId, Role};

use super::framing::FORMAT_VERSION;

pub const REPORT_FILE: &str = "report.json";
const MANIFEST_FILE: &str = "run.json";
const NODES_FILE: &str = "nodes.json";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Mode {
    Processes,
    Simulated,
}

/// The content of `run.json`. It is the same on every host of a run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub format_version: u8,
    pub mode: Mode,
    pub clustering: ClusteringPolicy,
    /// The cycle that begins at second 0 of the scenario.
    pub first_cycle: Cycle,
}

impl Manifest {
    pub fn new(mode: Mode, clustering: ClusteringPolicy, first_cycle: Cycle) -> Self {
        Self { format_version: FORMAT_VERSION, mode, clustering, first_cycle }
    }

    pub fn write(&self, run_directory: &Path) -> io::Result<()> {
        write_json(&run_directory.join(MANIFEST_FILE), self)
    }

    pub fn read(run_directory: &Path) -> io::Result<Self> {
        let manifest: Self = serde_json::from_slice(&fs::read(run_directory.join(MANIFEST_FILE))?)?;
        super::framing::check_version(manifest.format_version)?;
        Ok(manifest)
    }
}

/// The content of `nodes.json`, for outside tools.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeList {
    pub first_cycle: Cycle,
    pub nodes: Vec<NodeListEntry>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeListEntry {
    pub id: NodeId,
    pub role: Role,
    /// `None` in a simulation, and for a node that does not run on this host now.
    pub pid: Option<u32>,
    /// The base URL of the client API. `None` in a simulation.
    pub api: Option<String>,
}

impl NodeList {
    /// Replaces `nodes.json` atomically, so it can be rewritten after a restart.
    pub fn write(&self, run_directory: &Path) -> io::Result<()> {
        write_json(&run_directory.join(NODES_FILE), self)
    }
}

/// Deletes the logs and the report of an earlier run in `run_directory`, or creates the directory.
pub fn prepare_run_directory(run_directory: &Path) -> io::Result<()> {
    if run_directory.join(MANIFEST_FILE).exists() {
        let ignore_missing = |error: io::Error| match error.kind() {
            io::ErrorKind::NotFound => Ok(()),
            _ => Err(error),
        };
        for name in [super::event_log::DIRECTORY, super::picture_log::DIRECTORY] {
            fs::remove_dir_all(run_directory.join(name)).or_else(ignore_missing)?;
        }
        fs::remove_file(run_directory.join(super::REPORT_FILE)).or_else(ignore_missing)?;
    }
    fs::create_dir_all(run_directory)
}

pub(crate) fn write_json(path: &Path, value: &impl Serialize) -> io::Result<()> {
    let temporary_path = path.with_extension("json.tmp");
    fs::write(&temporary_path, serde_json::to_string_pretty(value)? + "\n")?;
    fs::rename(temporary_path, path)
}
