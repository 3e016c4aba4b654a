//! Why a run cannot be checked.

use std::{
    io,
    path::{Path, PathBuf},
};

use trackmesh_scenario::ScenarioError;
use trackmesh_types::NodeId;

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
    pub(crate) fn for_path(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |source| Self::File { path: path.to_owned(), source }
    }
}
