//! The options that `up` and `simulate` share.

use std::path::{Path, PathBuf};

use serde::{Deserialize, de::IntoDeserializer};
use trackmesh_scenario::Scenario;
use trackmesh_types::ClusteringPolicy;

#[derive(clap::Args)]
pub struct RunArguments {
    /// The directory for the recording and report.json [default: a new one in runs/]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// Replaces the seed of the scenario
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Replaces the duration of the scenario
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=1_000_000_000))]
    duration_s: Option<u32>,
    /// How heads are elected: balanced, nu-ftg, heed or leach
    #[arg(long, value_name = "POLICY", value_parser = parse_policy)]
    clustering: Option<ClusteringPolicy>,
}

pub fn parse_policy(text: &str) -> Result<ClusteringPolicy, serde::de::value::Error> {
    ClusteringPolicy::deserialize(text.to_lowercase().into_deserializer())
}

impl RunArguments {
    /// Also prints the warnings of the scenario.
    pub fn apply_overrides(&self, mut scenario: Scenario) -> Scenario {
        scenario.list_warnings().iter().for_each(|warning| print_diagnostic!("warning: {warning}"));
        scenario.seed = self.seed.unwrap_or(scenario.seed);
        scenario.duration_s = self.duration_s.unwrap_or(scenario.duration_s);
        scenario
    }

    pub fn get_clustering(&self) -> ClusteringPolicy {
        self.clustering.unwrap_or_default()
    }

    pub fn get_run_directory(&self, scenario_name: &Path) -> PathBuf {
        self.out.clone().unwrap_or_else(|| build_default_directory(scenario_name))
    }
}

/// The process ID keeps two simultaneous runs apart.
pub fn build_default_directory(name: &Path) -> PathBuf {
    let stem = name.file_stem().unwrap_or_default().to_string_lossy();
    let time = jiff::Timestamp::now().strftime("%Y%m%d-%H%M%S");
    Path::new("runs").join(format!("{stem}-{time}-{}", std::process::id()))
}
