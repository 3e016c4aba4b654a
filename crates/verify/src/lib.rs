//! Records a run, and checks the recording against the promises of `docs/promises.md`.
//!
//! The checker judges from three inputs only: ground truth that it regenerates from the scenario,
//! the pictures that clients received, and the event logs that the drivers write. It never uses
//! the node logic.

mod afloat;
mod checker;
mod deliveries;
mod error;
mod figures;
mod history;
mod matching;
mod options;
mod promises;
pub mod recording;
mod report;
mod summary;
mod tables;
mod timing;
mod truth;
mod view;

use std::path::Path;

pub use error::VerifyError;
pub use figures::{
    DistanceBand, GroupSiap, Percentiles, RegionAge, ResourceFigures, Siap, SiapFigures, TrackAge,
};
pub use options::VerifyOptions;
pub use promises::{
    Case, Example, KindTally, Promises, Tally, TargetEvidence, TrackEvidence, ViolationKind,
};
pub use report::{CrashReport, CycleReport, FaultReport, Report};
pub use tables::{Table, write_table};
pub use timing::Timing;

/// Checks the run that its hosts recorded in `run_directories`, on the current rayon pool, and
/// writes `report.json` into the first directory.
pub fn verify_run(
    run_directories: &[impl AsRef<Path>],
    options: &VerifyOptions,
) -> Result<Report, VerifyError> {
    let directories: Vec<_> = run_directories.iter().map(|path| path.as_ref().to_owned()).collect();
    let history = history::join::load_history(&directories, options.external_faults.as_deref())?;
    let report = recording::PictureStore::open(&directories)
        .and_then(|store| checker::check_run(&history, store, options))
        .map_err(VerifyError::for_path(&directories[0]))?;
    let path = directories[0].join(recording::REPORT_FILE);
    recording::write_json(&path, &report).map_err(VerifyError::for_path(&path))?;
    Ok(report)
}
