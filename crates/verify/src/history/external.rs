//! Faults that were injected from outside the launcher, as a TOML file.

use std::{fs, io, path::Path};

use serde::Deserialize;
use trackmesh_types::NodeId;

use super::{Fault, Interval, loader::Loader, timeline::NodeEvent};
use crate::{
    error::VerifyError,
    recording::{ClientId, FaultAction},
};

/// A process that ends this close to an external kill was killed, and did not crash.
const KILL_TOLERANCE_S: f64 = 2.0;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FaultFile {
    #[serde(default)]
    faults: Vec<ExternalFault>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum ActionName {
    Kill,
    Pause,
    Partition,
    Jam,
    ClockSkew,
    DiskFull,
    SlowDisk,
    Misalign,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExternalFault {
    action: ActionName,
    nodes: Vec<NodeId>,
    /// The recording clients that the fault stops, or cuts off from the root majority.
    #[serde(default)]
    clients: Vec<ClientId>,
    start_unix_s: f64,
    end_unix_s: Option<f64>,
    #[serde(default)]
    one_way: bool,
    #[serde(default)]
    loss: f64,
    #[serde(default)]
    offset_ms: f64,
    #[serde(default)]
    delay_ms: f64,
    #[serde(default)]
    heading_deg: f64,
    #[serde(default)]
    offset_m: [f64; 2],
}

pub fn read_faults(path: &Path) -> Result<Vec<ExternalFault>, VerifyError> {
    let read = || {
        let file: FaultFile =
            toml::from_str(&fs::read_to_string(path)?).map_err(io::Error::other)?;
        let is_reversed = |fault: &ExternalFault| fault.end_unix_s < Some(fault.start_unix_s);
        match file.faults.iter().position(|fault| fault.end_unix_s.is_some() && is_reversed(fault))
        {
            Some(index) => {
                Err(io::Error::other(format!("fault {index}: end_unix_s is before start_unix_s")))
            }
            None => Ok(file.faults),
        }
    };
    read().map_err(VerifyError::for_path(path))
}

impl Loader {
    pub(super) fn add_external_fault(&mut self, fault: ExternalFault) {
        let history = &mut self.history;
        let origin_s = history.manifest.first_cycle.0 as f64;
        let start_s = fault.start_unix_s - origin_s;
        let end_s = fault.end_unix_s.map_or(f64::INFINITY, |unix_s| unix_s - origin_s);
        let interval = Interval { start_s, end_s };
        let action = match fault.action {
            ActionName::Kill => FaultAction::Kill,
            ActionName::Pause => FaultAction::Pause,
            ActionName::Partition => FaultAction::Partition { one_way: fault.one_way },
            ActionName::Jam => FaultAction::Jam { loss: fault.loss },
            ActionName::ClockSkew => FaultAction::ClockSkew { offset_ms: fault.offset_ms },
            ActionName::DiskFull => FaultAction::DiskFull,
            ActionName::SlowDisk => FaultAction::SlowDisk { delay_ms: fault.delay_ms },
            ActionName::Misalign => {
                FaultAction::Misalign { heading_deg: fault.heading_deg, offset_m: fault.offset_m }
            }
        };
        for &node in &fault.nodes {
            let events = self.node_events.entry(node).or_default();
            if action == FaultAction::Pause {
                events.extend([(start_s, NodeEvent::Paused), (end_s, NodeEvent::Resumed)]);
            } else if action == FaultAction::Kill {
                events.push((start_s, NodeEvent::Died));
                history.crashes.retain(|&(crashed, time_s)| {
                    crashed != node || (time_s - start_s).abs() > KILL_TOLERANCE_S
                });
            }
        }
        for (_, client) in history.clients.iter_mut().filter(|(id, _)| fault.clients.contains(id)) {
            client.outages.push(interval);
        }
        history.faults.push(Fault { action, nodes: fault.nodes, interval });
    }
}
