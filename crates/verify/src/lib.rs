//! Records a run, and checks the recording against the promises of `docs/promises.md`.
//!
//! The checker judges from three inputs only: ground truth that it regenerates from the scenario,
//! the pictures that clients received, and the event logs that the drivers write. It never uses
//! the node logic.

mod checker;
mod deliveries;
mod figures;
mod history;
mod matching;
mod promises;
pub mod recording;
mod report;
mod summary;
mod tables;
mod truth;
mod view;

use std::{
    io,
    path::{Path, PathBuf},
};

pub use figures::{
    DistanceBand, GroupSiap, Percentiles, RegionAge, ResourceFigures, Siap, SiapFigures, TrackAge,
};
pub use promises::{
    Case, Example, KindTally, Promises, Tally, TargetEvidence, TrackEvidence, ViolationKind,
};
pub use report::{CrashReport, CycleReport, FaultReport, Report};
pub use tables::{Table, write_table};
use trackmesh_scenario::ScenarioError;
use trackmesh_types::NodeId;

#[derive(Clone, Debug)]
pub struct VerifyOptions {
    /// A TOML file of the faults that were injected from outside the launcher.
    pub external_faults: Option<PathBuf>,
    /// How far the clocks of two hosts may differ, when a sync is compared with a receipt.
    pub clock_tolerance_ms: f64,
    /// The number of examples for each kind of violation.
    pub example_limit: usize,
}

impl Default for VerifyOptions {
    fn default() -> Self {
        Self { external_faults: None, clock_tolerance_ms: 0.0, example_limit: 20 }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum VerifyError {
    #[error("no run directory was given")]
    NoDirectory,
    #[error("cannot use {}", path.display())]
    File { path: PathBuf, source: io::Error },
    #[error("cannot write the table")]
    Output(#[source] io::Error),
    #[error(transparent)]
    Scenario(#[from] ScenarioError),
    #[error("{} and {} are recordings of different runs", .0.display(), .1.display())]
    DifferentRuns(PathBuf, PathBuf),
    #[error("the recording or the fault file names node {0}, which the scenario lacks")]
    UnknownNode(NodeId),
}

impl VerifyError {
    fn for_path(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |source| Self::File { path: path.to_owned(), source }
    }
}

/// Checks the run that its hosts recorded in `run_directories`, on the current rayon pool, and
/// writes `report.json` into the first directory.
pub fn verify_run(
    run_directories: &[impl AsRef<Path>],
    options: &VerifyOptions,
) -> Result<Report, VerifyError> {
    let directories: Vec<_> = run_directories.iter().map(|path| path.as_ref().to_owned()).collect();
    let history = history::History::load(&directories, options.external_faults.as_deref())?;
    let report = recording::PictureStore::open(&directories)
        .and_then(|store| checker::check_run(&history, store, options))
        .map_err(VerifyError::for_path(&directories[0]))?;
    let path = directories[0].join(recording::REPORT_FILE);
    recording::write_json(&path, &report).map_err(VerifyError::for_path(&path))?;
    Ok(report)
}
