//! The messages between the launcher and its child processes.
//!
//! All children share one pipe as standard output, on which each writes lines of JSON. The first
//! children also share one pipe as standard input, which closes when the schedule exists.

use std::{io, io::Write};

use serde::{Deserialize, Serialize};
use trackmesh_types::NodeId;

use crate::{plan::Plan, schedule::ScheduleReader};

/// One write of at most `PIPE_BUF` bytes is atomic, so lines of different children never mix.
#[derive(Debug, Serialize, Deserialize)]
pub enum ChildMessage {
    /// The sockets of the process are open.
    Ready,
    Node(NodeReport),
    /// The generator sent the last list of a cycle this long after the boundary.
    Handover {
        delay_ms: f64,
    },
}

/// What one node did in the past second.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeReport {
    pub id: NodeId,
    pub step: u32,
    pub is_leader: bool,
    pub head_load: Option<u32>,
    pub relayed_bytes: u64,
    /// How long the node was ready to run but had no core.
    pub run_queue_ms: f32,
}

pub fn send_message(message: &ChildMessage) -> io::Result<()> {
    io::stdout().write_all((serde_json::to_string(message)? + "\n").as_bytes())
}

/// Tells the launcher that this process is ready, and blocks until the first cycle is chosen.
pub fn wait_for_schedule(plan: &Plan) -> anyhow::Result<ScheduleReader> {
    send_message(&ChildMessage::Ready)?;
    io::copy(&mut io::stdin(), &mut io::sink())?;
    ScheduleReader::open(plan.get_schedule_file())
}
