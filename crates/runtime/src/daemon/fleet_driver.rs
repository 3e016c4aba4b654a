//! Stores the fleet state of a node, and drives the trial of its settings.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    time::Duration,
};

use trackmesh_fleet::{AgentConfig, Credentials};
use trackmesh_node::{Input, Node, NodeConfig};
use trackmesh_types::{Build, Instant, SettingsReport};

use crate::settings::SettingsKeeper;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

pub struct FleetDriver {
    state_file: PathBuf,
    pub credentials: Credentials,
    /// Only on a radar that has a configuration file.
    pub settings: Option<SettingsKeeper>,
    pub is_restart_requested: bool,
    last_report: SettingsReport,
    poll_time: Instant,
}

impl FleetDriver {
    pub fn new(state_file: PathBuf) -> Self {
        Self {
            state_file,
            credentials: Credentials::NetworkKeyOnly,
            settings: None,
            is_restart_requested: false,
            last_report: SettingsReport::default(),
            poll_time: Instant(0),
        }
    }

    /// A node without a readable state gets it from its neighbours.
    pub fn create_agent_config(&self, node: &NodeConfig) -> AgentConfig {
        AgentConfig {
            id: node.id,
            seed: node.seed,
            build: Build::get_current(),
            credentials: self.credentials.clone(),
            configured_keys: node.keys.clone(),
            radio: node.radio,
            stored_state: fs::read(&self.state_file).unwrap_or_default(),
        }
    }

    /// Returns the blocking write of `state`.
    pub fn prepare_write(&self, state: Vec<u8>) -> impl FnOnce() -> Option<Input<'static>> + use<> {
        let path = self.state_file.clone();
        move || {
            if let Err(error) = replace_private_file(&path, &state) {
                tracing::warn!(%error, path = %path.display(), "cannot store the fleet state");
            }
            None
        }
    }

    /// Returns the input for `node` if the outcome of its settings has changed.
    pub fn poll_settings(&mut self, now: Instant, node: &Node) -> Option<Input<'static>> {
        let settings = self.settings.as_mut().filter(|_| now >= self.poll_time)?;
        self.poll_time = now + POLL_INTERVAL;
        let has_contact = node.is_unit_report_saved() && self.last_report == *settings.get_report();
        self.is_restart_requested |= settings.advance(now, node.get_fleet_state()?, has_contact);
        let report = settings.get_report();
        (std::mem::replace(&mut self.last_report, report.clone()) != *report)
            .then(|| Input::SettingsReport(report.clone()))
    }
}

/// Like `replace_file`, for a file that only its owner can read.
fn replace_private_file(path: &Path, content: &[u8]) -> io::Result<()> {
    // `replace_file` truncates this file, which keeps its mode.
    File::options().append(true).create(true).mode(0o600).open(path.with_extension("tmp"))?;
    crate::boot::replace_file(path, content)
}
