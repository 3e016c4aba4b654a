//! Joins the recordings of all hosts into one `History`.

use std::path::{Path, PathBuf};

use trackmesh_scenario::Scenario;

use super::{History, external, loader::Loader, loads::LoadRecord};
use crate::{
    error::VerifyError,
    recording::{self, Entry, Manifest, Record},
};

/// Joins the recordings of all hosts of one run, and the faults in `external_faults`.
pub fn load_history(
    run_directories: &[PathBuf],
    external_faults: Option<&Path>,
) -> Result<History, VerifyError> {
    let first_directory = run_directories.first().ok_or(VerifyError::NoDirectory)?;
    let read_run = |directory: &Path| -> Result<_, VerifyError> {
        let manifest = Manifest::read(directory).map_err(VerifyError::for_path(directory))?;
        Ok((manifest, Scenario::load_saved(directory)?))
    };
    let (manifest, scenario) = read_run(first_directory)?;
    let mut loader = Loader::new(scenario, manifest);
    for directory in run_directories {
        let (manifest, scenario) = read_run(directory)?;
        let joined = &loader.history;
        if manifest != joined.manifest || scenario.seed != joined.scenario.seed {
            return Err(VerifyError::DifferentRuns(first_directory.clone(), directory.clone()));
        }
        loader.add_host(directory)?;
    }
    let external_faults = external_faults.map(external::read_faults).transpose()?;
    external_faults.into_iter().flatten().for_each(|fault| loader.add_external_fault(fault));
    let mut history = loader.finish()?;
    let origin = history.manifest.first_cycle.start_time();
    for directory in run_directories {
        recording::read_records(directory, |Record { time, entry }| {
            add_node_event(&mut history, time.seconds_since(origin), entry);
        })
        .map_err(VerifyError::for_path(directory))?;
    }
    history.loads.values_mut().for_each(LoadRecord::assign_deliveries);
    Ok(history)
}

/// The typical time from the start of a cycle until a node logs an event of that cycle, and until
/// it logs a sum over that cycle.
const EVENT_DELAY_S: f64 = 0.3;
const SUM_DELAY_S: f64 = 1.5;

/// Adds an entry that carries the cycle number of a node. Requires the faults and the offsets.
fn add_node_event(history: &mut History, time_s: f64, entry: Entry) {
    let (cycle, delay_s) = match entry {
        Entry::Stage { cycle, .. }
        | Entry::ReportDelivered { cycle, .. }
        | Entry::ReportOffered { cycle, .. } => (cycle, EVENT_DELAY_S),
        Entry::HeadLoad { cycle, .. }
        | Entry::HeadDeclared { cycle, .. }
        | Entry::HeadlessTracks { cycle, .. }
        | Entry::RootInput { cycle, .. } => (cycle, SUM_DELAY_S),
        _ => return,
    };
    let cycle = history.remove_cycle_offset(cycle, time_s - delay_s);
    let is_on_schedule = (history.get_start_s(cycle) + delay_s - time_s).abs() < 1.0;
    if history.is_time_wrong_at(time_s) && !is_on_schedule {
        return;
    }
    if let Entry::Stage { node, stage, .. } = entry {
        let entry = Entry::Stage { node, cycle, stage };
        return history.resources.add_entry(history.manifest.first_cycle, time_s, &entry);
    }
    let record = history.loads.entry(cycle).or_default();
    let (sum, track_count) = match entry {
        Entry::HeadLoad { node, load, .. } => (record.head_loads.entry(node).or_default(), load),
        Entry::HeadDeclared { node, load, .. } => {
            (record.declared_loads.entry(node).or_default(), load)
        }
        Entry::ReportDelivered { node, track_count, .. } => {
            (record.delivered_counts.entry(node).or_default(), track_count)
        }
        Entry::ReportOffered { node, track_count, .. } => {
            (record.offered_counts.entry(node).or_default(), track_count)
        }
        Entry::HeadlessTracks { node, track_count, .. } => {
            (record.headless_counts.entry(node).or_default(), track_count)
        }
        Entry::RootInput { is_global: true, track_count, .. } => {
            (&mut record.root_input_count, track_count)
        }
        _ => return,
    };
    *sum += u64::from(track_count);
}
