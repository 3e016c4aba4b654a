//! `trackmesh fleet`.

use std::{
    ffi::OsStr,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use trackmesh_runtime::config::{
    Config,
    fleet::{Fleet, FleetSettings},
};
use trackmesh_types::Role;

use super::{outcome::Outcome, output::print_line, unit_key_files::issue_unit_keys};

#[derive(clap::Args)]
pub struct Arguments {
    /// A CSV file with one row for each node
    file: PathBuf,
    /// The directory for root-ID.toml and radar-ID.toml [default: print them]
    #[arg(long, value_name = "DIRECTORY")]
    out: Option<PathBuf>,
    /// Replace files whose content differs
    #[arg(long, requires = "out")]
    overwrite: bool,
    /// The subnet of the radios, such as 198.18.0.0/16, unless the column radio.subnet states it
    #[arg(long)]
    subnet: Option<String>,
    /// The rate that the radios sustain, unless the column radio.rate_mbit_s states it
    #[arg(long)]
    rate_mbit_s: Option<f64>,
    /// Replaces the broadcast address of the subnet
    #[arg(long, value_name = "IP")]
    multicast_group: Option<String>,
    /// The rate between roots that have a backbone address
    #[arg(long, default_value_t = 1000.0)]
    backbone_rate_mbit_s: f64,
    /// Give each radar a key of its own, so that `units revoke` can lock it out [default, unless
    /// the roots in --out have no fleet key]
    #[arg(long)]
    unit_keys: bool,
    /// Trust every radar as a root: its holder can write their log, and cannot be revoked
    #[arg(long, conflicts_with = "unit_keys")]
    no_unit_keys: bool,
}

/// Returns the configuration of a root that an earlier run has written to `directory`.
fn find_existing_root(directory: &Path) -> Option<Config> {
    let paths = fs::read_dir(directory).ok()?.flatten().map(|entry| entry.path());
    let is_root_file = |name: &str| name.starts_with("root-") && name.ends_with(".toml");
    (paths.filter(|path| path.file_name().and_then(OsStr::to_str).is_some_and(is_root_file)))
        .filter_map(|path| Config::load(&path, Role::Root).ok())
        .max_by_key(|config| (config.authenticate_roots, config.fleet_key_file.is_some()))
}

pub fn run(arguments: Arguments) -> anyhow::Result<Outcome> {
    let Arguments { subnet, rate_mbit_s, multicast_group, backbone_rate_mbit_s, .. } = arguments;
    // A running fleet changes these by the steps of its upgrade, or its roots would be cut off.
    let existing_root = arguments.out.as_deref().and_then(find_existing_root);
    let had_unit_keys = existing_root.as_ref().is_none_or(|root| root.fleet_key_file.is_some());
    let has_unit_keys = arguments.unit_keys || had_unit_keys && !arguments.no_unit_keys;
    let authenticates_roots = existing_root.is_none_or(|root| root.authenticate_roots);
    let settings = FleetSettings {
        subnet,
        rate_mbit_s,
        multicast_group,
        backbone_rate_mbit_s,
        has_unit_keys,
        authenticates_roots,
    };
    let fleet = Fleet::load(&arguments.file, &settings)?;
    fleet.warnings.iter().for_each(|warning| print_diagnostic!("warning: {warning}"));
    if !(has_unit_keys && authenticates_roots) {
        print_diagnostic!(
            "warning: until all nodes have --unit-keys and `units change-key` has run, the holder \
             of any radar can write the log of the roots"
        );
    }
    let Some(directory) = arguments.out else {
        fleet
            .files
            .iter()
            .try_for_each(|(name, text)| print_line(format!("### {name}\n{text}")))?;
        return Ok(Outcome::Success);
    };
    for (name, text) in &fleet.files {
        let path = directory.join(name);
        let is_different = fs::read(&path).is_ok_and(|bytes| bytes != text.as_bytes());
        let path = path.display();
        ensure!(arguments.overwrite || !is_different, "{path} differs; --overwrite replaces it");
    }
    let write_files = || {
        fs::create_dir_all(&directory)?;
        fleet.files.iter().try_for_each(|(name, text)| fs::write(directory.join(name), text))
    };
    write_files().with_context(|| format!("cannot write to {}", directory.display()))?;
    if has_unit_keys {
        let configs = fleet.files.keys().map(|name| Config::load_any_role(&directory.join(name)));
        issue_unit_keys(&configs.collect::<anyhow::Result<Vec<_>>>()?, &directory)?;
    }
    print_line(format_args!(
        "wrote {} configurations to {}",
        fleet.files.len(),
        directory.display()
    ))?;
    Ok(Outcome::Success)
}
