//! The figures that follow directly from the event logs, and the row of each cycle.

use std::collections::BTreeSet;

use trackmesh_types::NodeId;

use super::{Distribution, ratio::compute_root_ratio};
use crate::{
    history::{Fault, History, Step},
    promises::{balance, delivery},
    report::{CycleReport, FaultReport},
    truth::{Connectivity, Truth, Vantage},
    view::{MatchedPicture, Scene},
};

fn to_milliseconds(seconds: f64) -> f64 {
    (seconds * 1e4).round() / 10.0
}

pub fn describe_cycle(scene: &Scene, matched: Option<&MatchedPicture>) -> CycleReport {
    let (history, step) = (scene.history, scene.step);
    let is_connected =
        |node: &NodeId| scene.connectivity.is_connected(Vantage::Global, *node, step);
    let loads = history.loads.get(&history.to_cycle(step));
    let head_loads = loads.iter().flat_map(|loads| &loads.head_loads);
    let usage = history.resources.get_step_usage(step);
    let count_held = |is_counted: &dyn Fn(&MatchedPicture, usize) -> bool| {
        matched.map(|matched| scene.list_held().filter(|&index| is_counted(matched, index)).count())
    };
    let last_delivery = matched.and_then(|matched| {
        matched.deliveries.iter().rfind(|pair| history.clients[&pair.client].node.is_none())
    });
    CycleReport {
        step,
        connected_radars: history.list_radars().filter(is_connected).count(),
        held_targets: scene.list_held().count(),
        due_targets: scene.list_due().count(),
        picture_delay_ms: last_delivery
            .map(|pair| to_milliseconds(pair.current.time_s - f64::from(step))),
        tracks: matched.map(|matched| matched.picture.tracks.len()),
        fresh_targets: count_held(&|m, index| {
            m.find_matched_track(index).is_some_and(|t| !t.is_stale())
        }),
        unmatched_targets: count_held(&|matched, index| {
            matched.find_matched_track(index).is_none()
        }),
        targets_with_extras: count_held(&|matched, index| {
            !matched.matching.get_extras(index).is_empty()
        }),
        heads: head_loads.clone().count(),
        load_ratio: balance::compute_load_ratio(
            head_loads.filter(|(head, _)| is_connected(head)).map(|(_, &load)| load),
        ),
        is_balance_checked: false,
        headless_tracks: loads.map_or(0, |loads| loads.headless_counts.values().sum()),
        root_input: loads.map_or(0, |loads| loads.root_input_count),
        radio_bytes: usage.radio_bytes,
        peak_rss_mb: usage.peak_rss_bytes.map(|bytes| bytes as f64 / 1e6),
    }
}

/// Returns the number of nodes that became a head in `step`, or ceased to be one.
pub fn count_head_changes(history: &History, step: Step) -> u64 {
    let collect_heads = |cycle| -> BTreeSet<&NodeId> {
        history.loads.get(&cycle).into_iter().flat_map(|loads| loads.head_loads.keys()).collect()
    };
    let cycle = history.to_cycle(step);
    collect_heads(cycle).symmetric_difference(&collect_heads(cycle - 1)).count() as u64
}

pub fn find_longest_gap_ms(history: &History, connectivity: &Connectivity) -> Option<f64> {
    let is_counted = |step| !history.is_warmup(step) && connectivity.has_majority(step);
    (history.clients.values().filter(|client| client.node.is_none()))
        .flat_map(|client| delivery::list_waits(history, client, is_counted))
        .map(|wait| to_milliseconds(wait.end_s - wait.start_s))
        .max_by(f64::total_cmp)
}

pub fn collect_picture_delays(history: &History) -> Distribution {
    let measured_s = f64::from(history.scenario.warmup_s)..f64::from(history.step_count);
    let mut delays = Distribution::default();
    let clients = history.clients.values().filter(|client| client.node.is_none());
    for delivery in clients.flat_map(|client| client.list_global_deliveries()) {
        if measured_s.contains(&delivery.start_s) && !history.is_time_wrong_at(delivery.time_s) {
            delays.add_samples(delivery.time_s - delivery.start_s, 1);
        }
    }
    delays
}

/// Returns the RMS error of the final heading estimates. A missing estimate counts as 0°.
pub fn compute_heading_error_deg(history: &History, truth: &Truth) -> Option<f64> {
    let sensors = truth.world.get_sensors();
    let squared_errors = sensors.iter().map(|sensor| {
        let estimate_deg =
            history.bias_estimates.get(&sensor.get_id()).map_or(0.0, |e| e.heading_deg);
        let error = sensor.compute_alignment_error(truth.world.get_step().into());
        (f64::from(estimate_deg) - error.heading_deg).powi(2)
    });
    compute_root_ratio(squared_errors.sum(), sensors.len() as f64)
}

pub fn list_faults(history: &History) -> Vec<FaultReport> {
    let to_report = |fault: &Fault| FaultReport {
        action: fault.action,
        start_s: fault.interval.start_s,
        end_s: Some(fault.interval.end_s).filter(|end_s| end_s.is_finite()),
        nodes: fault.nodes.clone(),
    };
    history.faults.iter().map(to_report).collect()
}
