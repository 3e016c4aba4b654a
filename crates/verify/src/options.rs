//! The settings of the checker.

use std::path::PathBuf;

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
