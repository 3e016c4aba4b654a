//! What is on air, and how much of it each node hears.

use std::collections::BTreeMap;

use serde::Serialize;
use trackmesh_scenario::{Network, Scenario};
use trackmesh_types::{FrameKind, NodeId};

use crate::{
    history::{Step, to_index},
    recording::FrameTotals,
};

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct AirtimeFigures {
    pub busiest_channel_share: Option<f64>,
    /// The node that has `busiest_channel_share`.
    pub busiest_channel: Option<NodeId>,
    /// The frames that bring pictures to the clients on radars.
    pub picture_bytes_per_cycle: f64,
    pub on_air_per_cycle: BTreeMap<FrameKind, FrameRate>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct FrameRate {
    pub frames: f64,
    pub bytes: f64,
}

/// Holds only the measured steps.
#[derive(Default)]
pub struct AirtimeLog {
    sent_bytes: BTreeMap<Step, Vec<(NodeId, u32)>>,
    totals: BTreeMap<FrameKind, FrameTotals>,
}

impl AirtimeLog {
    pub fn add_sent_bytes(&mut self, step: Step, node: NodeId, bytes: u64) {
        self.sent_bytes.entry(step).or_default().push((node, bytes.try_into().unwrap_or(u32::MAX)));
    }

    pub fn add_totals(&mut self, totals: &BTreeMap<FrameKind, FrameTotals>) {
        for (&kind, added) in totals {
            let sum = self.totals.entry(kind).or_default();
            sum.frame_count = sum.frame_count.saturating_add(added.frame_count);
            sum.bytes = sum.bytes.saturating_add(added.bytes);
        }
    }

    pub fn compute_figures(&self, scenario: &Scenario, step_count: u64) -> AirtimeFigures {
        let per_cycle = |total: u64| total as f64 / step_count.max(1) as f64;
        let busiest = self.find_busiest_listener(scenario);
        let bytes_per_s = scenario.radio.rate_mbit_s * 1e6 / 8.0;
        let to_rate = |totals: &FrameTotals| FrameRate {
            frames: per_cycle(totals.frame_count),
            bytes: per_cycle(totals.bytes),
        };
        AirtimeFigures {
            busiest_channel_share: busiest.map(|(_, bytes)| per_cycle(bytes) / bytes_per_s),
            busiest_channel: busiest.map(|(node, _)| node),
            picture_bytes_per_cycle: (self.totals.get(&FrameKind::Picture))
                .map_or(0.0, |totals| per_cycle(totals.bytes)),
            on_air_per_cycle: self.totals.iter().map(|(&kind, t)| (kind, to_rate(t))).collect(),
        }
    }

    /// Returns the node that sent and heard the most bytes, with their number.
    fn find_busiest_listener(&self, scenario: &Scenario) -> Option<(NodeId, u64)> {
        let mut network = Network::new(scenario);
        let mut heard_bytes: Vec<_> = network.get_nodes().iter().map(|n| (n.id, 0)).collect();
        for (&step, senders) in &self.sent_bytes {
            network.advance_to(step);
            for &(sender, bytes) in senders.iter().filter(|s| network.get_node(s.0).is_some()) {
                for listener in network.list_in_reach(sender).into_iter().chain([sender]) {
                    heard_bytes[to_index(listener)].1 += u64::from(bytes);
                }
            }
        }
        heard_bytes.into_iter().filter(|&(_, bytes)| bytes > 0).max_by_key(|&(_, bytes)| bytes)
    }
}
