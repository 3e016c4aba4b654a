//! Why a scenario cannot be loaded or saved.

use std::{io, path::PathBuf};

use crate::shipped::list_shipped_names;

#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    #[error("{name:?} is neither a file nor a shipped scenario ({})", list_shipped_names())]
    NotFound { name: String },
    #[error("{}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    #[error("{}:{line}: key `{key}`: {message}", path.display())]
    InvalidKey { path: PathBuf, line: usize, key: String, message: String },
    #[error("{}:{line}: {message}", path.display())]
    InvalidLine { path: PathBuf, line: usize, message: String },
}
