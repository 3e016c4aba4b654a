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
    sent_frames: BTreeMap<Step, BTreeMap<NodeId, FrameTotals>>,
    totals: BTreeMap<FrameKind, FrameTotals>,
}

impl AirtimeLog {
    pub fn add_sent_bytes(&mut self, step: Step, node: NodeId, bytes: u64) {
        let sent = self.sent_frames.entry(step).or_default().entry(node).or_default();
        sent.bytes = sent.bytes.saturating_add(bytes);
    }

    pub fn add_totals(
        &mut self,
        step: Step,
        node: NodeId,
        totals: &BTreeMap<FrameKind, FrameTotals>,
    ) {
        let sent = self.sent_frames.entry(step).or_default().entry(node).or_default();
        for (&kind, added) in totals {
            sent.frame_count = sent.frame_count.saturating_add(added.frame_count);
            let sum = self.totals.entry(kind).or_default();
            sum.frame_count = sum.frame_count.saturating_add(added.frame_count);
            sum.bytes = sum.bytes.saturating_add(added.bytes);
        }
    }

    pub fn compute_figures(&self, scenario: &Scenario, step_count: u64) -> AirtimeFigures {
        let per_cycle = |total: u64| total as f64 / step_count.max(1) as f64;
        let busiest = self.find_busiest_listener(scenario);
        let to_rate = |totals: &FrameTotals| FrameRate {
            frames: per_cycle(totals.frame_count),
            bytes: per_cycle(totals.bytes),
        };
        AirtimeFigures {
            busiest_channel_share: busiest
                .map(|(_, airtime_s)| airtime_s / step_count.max(1) as f64),
            busiest_channel: busiest.map(|(node, _)| node),
            picture_bytes_per_cycle: (self.totals.get(&FrameKind::Picture))
                .map_or(0.0, |totals| per_cycle(totals.bytes)),
            on_air_per_cycle: self.totals.iter().map(|(&kind, t)| (kind, to_rate(t))).collect(),
        }
    }

    /// Returns the node that sent and heard the most airtime, with that airtime in seconds.
    fn find_busiest_listener(&self, scenario: &Scenario) -> Option<(NodeId, f64)> {
        let (mut network, radio) = (Network::new(scenario), &scenario.radio);
        let mut heard_us: Vec<_> = network.get_nodes().iter().map(|n| (n.id, 0.0)).collect();
        for (&step, senders) in &self.sent_frames {
            network.advance_to(step);
            for (&sender, sent) in senders.iter().filter(|s| network.get_node(*s.0).is_some()) {
                let airtime_us = sent.bytes as f64 * 8.0 / radio.rate_mbit_s
                    + sent.frame_count as f64 * radio.frame_overhead_us;
                for listener in network.list_in_reach(sender).into_iter().chain([sender]) {
                    heard_us[to_index(listener)].1 += airtime_us;
                }
            }
        }
        let listeners = heard_us.into_iter().filter(|&(_, airtime_us)| airtime_us > 0.0);
        listeners.max_by(|a, b| a.1.total_cmp(&b.1)).map(|(id, airtime_us)| (id, airtime_us / 1e6))
    }
}
