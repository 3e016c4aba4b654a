//! Radio, processor, memory and disk use, and the time of each stage.

use std::collections::BTreeMap;

use serde::Serialize;
use trackmesh_types::NodeId;

use super::{
    Percentiles, airtime::AirtimeFigures, ratio::compute_ratio, resource_log::ResourceLog,
};
use crate::{history::History, recording::Stage};

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ResourceFigures {
    pub radio_bytes_per_cycle: Option<f64>,
    /// Beacons and other control frames, for one node and cycle.
    pub control_bytes_per_node: Option<f64>,
    pub busiest_radio_share: Option<f64>,
    pub busiest_radio: Option<NodeId>,
    #[serde(flatten)]
    pub airtime: AirtimeFigures,
    pub cpu_cores: Option<f64>,
    /// The part of `cpu_cores` that the root replicas use.
    pub root_cpu_cores: Option<f64>,
    pub radar_peak_rss_mb: Option<f64>,
    pub root_peak_rss_mb: Option<f64>,
    pub disk_bytes_per_track: Option<f64>,
    /// The time from the start of a cycle until a node finished each stage.
    pub stage_ms: BTreeMap<Stage, Percentiles>,
}

impl ResourceLog {
    /// `saved_track_count` is the number of tracks summed over all saved pictures.
    pub fn compute_figures(&self, history: &History, saved_track_count: u64) -> ResourceFigures {
        let steps = self.measured_steps.start..history.step_count;
        let step_count = steps.len() as u64;
        let per_cycle = |total: f64| (step_count > 0).then(|| total / step_count as f64);
        let usages = steps.map(|step| self.get_step_usage(step));
        let get_usage = |node| self.nodes.get(&node).copied().unwrap_or_default();
        let (roots, radars) =
            (history.list_roots().map(get_usage), history.list_radars().map(get_usage));
        let [root_cpu_s, radar_cpu_s] =
            [roots.clone().map(|u| u.cpu_s).sum::<f64>(), radars.clone().map(|u| u.cpu_s).sum()];
        let to_megabytes = |bytes: u64| bytes as f64 / 1e6;
        let busiest = self.nodes.iter().max_by(|a, b| a.1.airtime_s.total_cmp(&b.1.airtime_s));
        let node_cycle_count = step_count * history.list_nodes().count() as u64;
        ResourceFigures {
            radio_bytes_per_cycle: compute_ratio(
                usages.clone().map(|u| u.radio_bytes).sum(),
                step_count,
            ),
            control_bytes_per_node: compute_ratio(
                usages.map(|u| u.control_bytes).sum(),
                node_cycle_count,
            ),
            busiest_radio_share: busiest.and_then(|(_, usage)| per_cycle(usage.airtime_s)),
            busiest_radio: busiest.map(|(&node, _)| node),
            airtime: self.airtime.compute_figures(&history.scenario, step_count),
            cpu_cores: per_cycle(root_cpu_s + radar_cpu_s).filter(|&cores| cores > 0.0),
            root_cpu_cores: per_cycle(root_cpu_s).filter(|&cores| cores > 0.0),
            radar_peak_rss_mb: radars
                .filter_map(|usage| usage.peak_rss_bytes)
                .max()
                .map(to_megabytes),
            root_peak_rss_mb: roots
                .clone()
                .filter_map(|usage| usage.peak_rss_bytes)
                .max()
                .map(to_megabytes),
            disk_bytes_per_track: (roots.filter_map(|usage| usage.archive_bytes).max())
                .and_then(|bytes| compute_ratio(bytes, saved_track_count)),
            stage_ms: (self.stages.iter())
                .filter_map(|(&stage, times)| Some((stage, times.compute_percentiles()?)))
                .collect(),
        }
    }
}
