//! The central reference associator, which separates errors of association from those of the network.
//!
//! One registry gets every local track singly and at once, in every cycle, corrected by the true
//! errors of its radar. There is no radio and no replica. Of the faults, only the kills of radars
//! apply, since they remove local tracks.

mod radar;
mod recorder;

use std::{collections::BTreeMap, path::Path};

use trackmesh_fusion::{Combiner, Registry};
use trackmesh_scenario::{FaultAction, FaultCandidate, Network, Scenario, ScheduledFault, World};
use trackmesh_types::{NodeId, Picture, RadarReport, Role, Scope, TrackKey};
use trackmesh_verify::recording::Entry;

use self::{radar::CentralRadar, recorder::Recorder};
use crate::options::FIRST_CYCLE;

const STALE_LIMIT_CYCLES: u64 = 600;
/// The largest valid `radio.range_km`.
const MAX_RADIO_RANGE_KM: f64 = 2000.0;

/// Runs `scenario` through the central associator, and records it in `run_directory`.
pub fn simulate_central(
    scenario: &Scenario,
    run_directory: &Path,
    mut report_progress: impl FnMut(u32),
) -> anyhow::Result<()> {
    let scenario = &remove_unsimulated_inputs(scenario);
    let (mut world, mut network) = (World::new(scenario), Network::new(scenario));
    let mut recorder = Recorder::create(scenario, run_directory)?;
    let mut registry = Registry::new(Scope::Global, None, STALE_LIMIT_CYCLES);
    registry.keep_sources_tentative();
    let mut radars = BTreeMap::<NodeId, CentralRadar>::new();
    let mut boots = BTreeMap::new();
    let nodes = scenario.list_nodes().into_iter().filter(|node| node.role == Role::Radar);
    let mut start_times_s: BTreeMap<_, _> = nodes.map(|node| (node.id, node.start_s)).collect();
    let is_kill = |fault: &ScheduledFault| matches!(fault.action, FaultAction::Kill { .. });
    let mut kills = scenario.list_faults().into_iter().filter(is_kill).peekable();
    for step in 0..scenario.duration_s {
        while let Some(fault) = kills.next_if(|fault| fault.start_s < step.into()) {
            let running = radars.keys().map(|&id| FaultCandidate { id, ..Default::default() });
            for node in network.select_nodes(&fault, &running.collect::<Vec<_>>()) {
                radars.remove(&node);
                start_times_s.extend(fault.end_s.map(|end_s| (node, end_s)));
                recorder.log_entry(fault.start_s, Entry::NodeDied { node, is_crash: false })?;
            }
        }
        for (node, start_s) in start_times_s.extract_if(.., |_, start_s| *start_s <= step.into()) {
            let boot = *boots.entry(node).and_modify(|boot| *boot += 1).or_insert(1);
            radars.insert(node, CentralRadar::new(boot));
            recorder.log_entry(start_s, Entry::NodeStarted { node, boot })?;
        }
        network.advance_to(step);
        world.advance();
        recorder.record_picture(step, build_picture(&world, &mut radars, &mut registry))?;
        report_progress(step + 1);
    }
    recorder.finish()
}

/// Returns `scenario` without radio limits and transponders, so that the checker derives its ground
/// truth from what the central associator is fed.
fn remove_unsimulated_inputs(scenario: &Scenario) -> Scenario {
    let mut scenario = scenario.clone();
    let radio = &mut scenario.radio;
    (radio.range_km, radio.loss, radio.outage_share) = (MAX_RADIO_RANGE_KM, 0.0, 0.0);
    scenario.radars.iter_mut().for_each(|group| group.radio_range_km = None);
    scenario.targets.iter_mut().for_each(|group| group.transponder_share = 0.0);
    scenario
}

fn build_picture(
    world: &World,
    radars: &mut BTreeMap<NodeId, CentralRadar>,
    registry: &mut Registry,
) -> Picture {
    let cycle = FIRST_CYCLE + u64::from(world.get_step());
    registry.begin_cycle(cycle);
    let (mut combiner, mut labelled_reports) = (Combiner::default(), Vec::new());
    for sensor in world.get_sensors() {
        let Some(radar) = radars.get_mut(&sensor.get_id()) else { continue };
        let mut report = radar.create_report(sensor, world.get_step(), registry);
        let is_labelled = |key: TrackKey| key.get_label().is_some();
        let tracks = report.tracks.extract_if(.., |track| is_labelled(track.key)).collect();
        // One flush for each radar keeps the combiner from proposing groups of new sources.
        combiner.add_report(&mut report);
        combiner.flush(cycle).iter().for_each(|report| registry.add_report(report));
        labelled_reports.push(RadarReport { tracks, ..report });
    }
    labelled_reports.iter_mut().for_each(|report| combiner.add_report(report));
    combiner.flush(cycle).iter().for_each(|report| registry.add_report(report));
    let picture = registry.build_picture(cycle);
    registry.reassociate(cycle);
    picture
}
