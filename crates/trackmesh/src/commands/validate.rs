//! `trackmesh validate`.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use anyhow::{Context, bail};
use trackmesh_runtime::{config::Config, deployment};
use trackmesh_scenario::Scenario;

use super::{outcome::Outcome, output::print_line};

#[derive(clap::Args)]
pub struct Arguments {
    /// Node configurations. Several are also checked against each other
    #[arg(value_name = "FILE", required_unless_present_any = ["config", "scenario"])]
    files: Vec<PathBuf>,
    /// The same as FILE
    #[arg(long, value_name = "FILE")]
    config: Vec<PathBuf>,
    /// A scenario file, or the name of a shipped scenario
    #[arg(long)]
    scenario: Vec<PathBuf>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<Outcome> {
    let mut error_count = 0;
    let mut print_result = |path: &Path, result: anyhow::Result<Vec<String>>| match result {
        Ok(warnings) => {
            for text in warnings {
                print_line(format_args!("{}: warning: {text}", path.display()))?;
            }
            print_line(format_args!("{}: valid", path.display()))
        }
        Err(error) => {
            print_diagnostic!("error: {error:#}");
            error_count += 1;
            Ok(())
        }
    };
    let mut fleet = BTreeMap::new();
    for path in arguments.files.iter().chain(&arguments.config) {
        let check = |config: Config| {
            deployment::check_files(&config).with_context(|| path.display().to_string())?;
            for (other_path, other) in &fleet {
                let describe = || format!("{} against {other_path}", path.display());
                config.check_compatibility(other).with_context(describe)?;
                config.check_host_resources(other).with_context(describe)?;
            }
            let warnings = config.list_warnings().into_iter().map(String::from).collect();
            fleet.insert(path.display().to_string(), config);
            Ok(warnings)
        };
        print_result(path, Config::load_any_role(path).and_then(check))?;
    }
    for path in &arguments.scenario {
        print_result(path, Scenario::load(path).map(|s| s.list_warnings()).map_err(Into::into))?;
    }
    if error_count > 0 {
        bail!("{error_count} invalid file(s)");
    }
    Ok(Outcome::Success)
}
