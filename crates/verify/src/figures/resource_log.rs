//! Sums the usage records of a run.

use std::{collections::BTreeMap, ops::Range};

use trackmesh_types::{Cycle, NodeId};

use super::{Distribution, airtime::AirtimeLog};
use crate::{
    history::Step,
    recording::{Entry, Stage},
};

#[derive(Clone, Copy, Default)]
pub(super) struct NodeUsage {
    pub(super) airtime_s: f64,
    pub(super) cpu_s: f64,
    pub(super) peak_rss_bytes: Option<u64>,
    pub(super) archive_bytes: Option<u64>,
}

#[derive(Clone, Copy, Default)]
pub struct StepUsage {
    pub radio_bytes: u64,
    pub(super) control_bytes: u64,
    /// The largest peak of any process that reported in this step.
    pub peak_rss_bytes: Option<u64>,
}

/// Sums the usage records as they are read, so that memory does not grow with their number.
pub struct ResourceLog {
    pub(super) measured_steps: Range<Step>,
    pub(super) nodes: BTreeMap<NodeId, NodeUsage>,
    steps: BTreeMap<Step, StepUsage>,
    pub(super) stages: BTreeMap<Stage, Distribution>,
    pub(super) airtime: AirtimeLog,
}

impl ResourceLog {
    pub fn new(measured_steps: Range<Step>) -> Self {
        let (nodes, steps, stages, airtime) = Default::default();
        Self { measured_steps, nodes, steps, stages, airtime }
    }

    pub fn add_entry(&mut self, first_cycle: Cycle, time_s: f64, entry: &Entry) {
        let to_step = |cycle: Cycle| Step::try_from(cycle.0.checked_sub(first_cycle.0)?).ok();
        let is_measured = |step: &Step| self.measured_steps.contains(step);
        match *entry {
            Entry::Stage { cycle, stage, .. } => {
                if let Some(step) = to_step(cycle).filter(is_measured) {
                    self.stages.entry(stage).or_default().add_samples(time_s - f64::from(step), 1);
                }
            }
            Entry::RadioUsage { node, cycle, usage } => {
                let Some(step) = to_step(cycle) else { return };
                let control_bytes = u64::from(usage.beacon_bytes) + u64::from(usage.control_bytes);
                let step_usage = self.steps.entry(step).or_default();
                step_usage.control_bytes += control_bytes;
                let sent_bytes = control_bytes + u64::from(usage.data_bytes);
                step_usage.radio_bytes += sent_bytes;
                if is_measured(&step) {
                    self.airtime.add_sent_bytes(step, node, sent_bytes);
                    self.nodes.entry(node).or_default().airtime_s += f64::from(usage.airtime_s);
                }
            }
            Entry::RadioFrames { node, cycle, ref totals } => {
                if let Some(step) = to_step(cycle).filter(is_measured) {
                    self.airtime.add_totals(step, node, totals);
                }
            }
            Entry::ProcessUsage { node, cpu_s, peak_rss_bytes } => {
                let (usage, step) = (self.nodes.entry(node).or_default(), time_s as Step);
                usage.peak_rss_bytes = usage.peak_rss_bytes.max(Some(peak_rss_bytes));
                usage.cpu_s += if is_measured(&step) { cpu_s.into() } else { 0.0 };
                let step_usage = self.steps.entry(step).or_default();
                step_usage.peak_rss_bytes = step_usage.peak_rss_bytes.max(Some(peak_rss_bytes));
            }
            Entry::ArchiveSize { node, bytes } => {
                let usage = self.nodes.entry(node).or_default();
                usage.archive_bytes = usage.archive_bytes.max(Some(bytes));
            }
            _ => {}
        }
    }

    pub fn get_step_usage(&self, step: Step) -> StepUsage {
        self.steps.get(&step).copied().unwrap_or_default()
    }
}
