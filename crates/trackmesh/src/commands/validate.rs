//! `trackmesh validate`.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use anyhow::{Context, bail};
use trackmesh_runtime::{config::Config, deployment};
use trackmesh_scenario::Scenario;

use trackmesh_runtime::keys::read_text_file;
use trackmesh_types::Role;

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

/// Fails if one node is a root, and the other a radar that holds its write token.
fn check_write_token(left: &Config, right: &Config) -> anyhow::Result<()> {
    let (root, radar) = match (left.get_role(), right.get_role()) {
        (Role::Root, Role::Radar) => (&left.api, &right.api),
        (Role::Radar, Role::Root) => (&right.api, &left.api),
        _ => return Ok(()),
    };
    let Some(root_path) = &root.write_token_file else { return Ok(()) };
    let shared_paths = radar.token_file.iter().chain(&radar.write_token_file);
    for path in shared_paths.chain(radar.crew_token_files.values()) {
        anyhow::ensure!(
            read_text_file(path)?.trim() != read_text_file(root_path)?.trim(),
            "{} of the radar holds the write token of the root, so whoever takes the radar can make \
             changes there. Give the radar another token",
            path.display()
        );
    }
    Ok(())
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
                check_write_token(&config, other).with_context(describe)?;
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
