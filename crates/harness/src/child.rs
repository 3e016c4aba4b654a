//! The life cycle of a process that the launcher starts.

use std::path::PathBuf;

use anyhow::ensure;
use nix::{
    sys::{prctl, signal::Signal},
    unistd::getppid,
};
use serde::{Deserialize, Serialize};
use trackmesh_scenario::Scenario;
use trackmesh_types::{Boot, Cycle, NodeId};

use crate::{generator, node, plan::Plan, priority::run_with_raised_priority};

/// The hidden subcommand with which the launcher starts its own program.
pub const CHILD_SUBCOMMAND: &str = "up-child";

/// The single argument of a child process, in JSON.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChildSpec {
    pub task: Task,
    pub run_directory: PathBuf,
    pub launcher_pid: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Task {
    /// `first_cycle` is set if the run has begun, so that the generator must catch up.
    Generator {
        first_cycle: Option<Cycle>,
    },
    Node {
        id: NodeId,
        boot: Boot,
        start_s: f64,
    },
}

impl Task {
    /// Returns whether every track waits for this process.
    fn is_critical(self, plan: &Plan) -> bool {
        match self {
            Self::Generator { .. } => true,
            Self::Node { id, .. } => plan.list_replicas().any(|replica| replica == id),
        }
    }
}

/// Runs the process that `spec_json` describes, until it is killed or its launcher dies.
pub fn run_child(spec_json: &str) -> anyhow::Result<()> {
    let spec: ChildSpec = serde_json::from_str(spec_json)?;
    // SIGKILL also ends a paused process. The check covers a death before this call.
    prctl::set_pdeathsig(Signal::SIGKILL)?;
    ensure!(getppid().as_raw() as u32 == spec.launcher_pid, "the launcher has exited");
    // Otherwise `ps` shows the `exe` of `/proc/self/exe`.
    prctl::set_name(match spec.task {
        Task::Generator { .. } => c"trackmesh-feed",
        Task::Node { .. } => c"trackmesh-node",
    })?;
    let plan = Plan::read(&spec.run_directory)?;
    let run_task = || match spec.task {
        Task::Generator { first_cycle } => generator::run_generator(
            &plan,
            &Scenario::load_saved(&plan.run_directory)?,
            first_cycle,
        ),
        Task::Node { id, boot, start_s } => node::run_node(&plan, id, boot, start_s),
    };
    if spec.task.is_critical(&plan) { run_with_raised_priority(run_task) } else { run_task() }
}
