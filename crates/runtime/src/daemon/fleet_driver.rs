//! Stores the fleet state of a node, and drives the trial of its settings.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    sync::mpsc::{self, Receiver},
    time::Duration,
};

use trackmesh_fleet::{AgentConfig, Credentials};
use trackmesh_node::{Input, Node, NodeConfig};
use trackmesh_types::{Build, FleetState, Instant, SettingsReport};

use super::worker::{Worker, Workers};
use crate::settings::SettingsKeeper;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

pub struct FleetDriver {
    state_file: PathBuf,
    pub credentials: Credentials,
    /// Only on a radar that has a configuration file.
    pub settings: Option<SettingsKeeper>,
    /// Returns `settings` and the result of their step, while a worker has them.
    pending_step: Option<Receiver<(SettingsKeeper, bool)>>,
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
            pending_step: None,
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
    pub fn poll_settings(
        &mut self,
        now: Instant,
        node: &Node,
        workers: &mut Workers,
    ) -> Option<Input<'static>> {
        if let Some(receiver) = &self.pending_step {
            let (settings, needs_restart) = receiver.try_recv().ok()?;
            (self.settings, self.pending_step) = (Some(settings), None);
            self.is_restart_requested |= needs_restart;
            return self.take_changed_report();
        }
        let settings = self.settings.as_mut().filter(|_| now >= self.poll_time)?;
        self.poll_time = now + POLL_INTERVAL;
        let has_contact = node.is_unit_report_saved() && self.last_report == *settings.get_report();
        let state = node.get_fleet_state()?;
        let has_work = settings.has_work(state);
        let input = self.take_changed_report();
        if has_work {
            self.start_step(now, state.clone(), has_contact, workers);
        }
        input
    }

    /// A step reads and syncs files, so a slow disk would keep the event loop from relaying.
    fn start_step(
        &mut self,
        now: Instant,
        state: FleetState,
        has_contact: bool,
        workers: &mut Workers,
    ) {
        let Some(mut settings) = self.settings.take() else { return };
        let (sender, receiver) = mpsc::channel();
        self.pending_step = Some(receiver);
        workers.start_task(Worker::Settings, move || {
            let needs_restart = settings.advance(now, &state, has_contact);
            // The input wakes the event loop.
            sender.send((settings, needs_restart)).ok().map(|()| Input::Timeout)
        });
    }

    fn take_changed_report(&mut self) -> Option<Input<'static>> {
        let report = self.settings.as_ref()?.get_report();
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
