//! `trackmesh units`. `docs/fleet.md` describes it.

use std::{
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use trackmesh_fleet::DEFAULT_KEY_CHANGE_S;
use trackmesh_runtime::{
    admin::{fetch_roster, send_edit},
    config::{
        Config,
        overrides::{parse_setting_key, parse_settings},
    },
};
use trackmesh_types::{Edit, FleetEdit, NodeId, Role, SUPPORTED_PROTOCOLS};

use super::{outcome::Outcome, output::print_line};

/// Outlasts a restart, the first scan of a slow sensor and a failover of the roots.
const DEFAULT_REVERT_TIMEOUT_S: u16 = 120;
/// A neighbour of a root fetches a state and has its report saved within this time.
const DISTRIBUTION_TIMEOUT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Keeps a request within the limit of the admin socket.
const MAX_REQUEST_BYTES: usize = 3800;

#[derive(clap::Args)]
pub struct Arguments {
    /// The configuration file of a root that runs on this host (required)
    #[arg(long, global = true, value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Lock radars out for good, by a new group key that they do not get
    Revoke {
        /// The IDs of the radars; either all are revoked or none is
        #[arg(required = true, value_name = "ID", value_delimiter = ',')]
        ids: Vec<u16>,
        #[command(flatten)]
        change: KeyChangeArguments,
    },
    /// Change the group key now; from then on it changes daily
    ChangeKey(KeyChangeArguments),
    /// Make all nodes send the newest protocol of this build; this ends the rollback to older ones
    Finalize {
        /// Go on although radars have not reported such a build. Those without it are cut off
        #[arg(long)]
        force: bool,
    },
    /// Override keys in the configuration of radars, which restart and revert if they lose contact
    Set {
        #[arg(required = true, value_name = "KEY=VALUE")]
        assignments: Vec<String>,
        #[command(flatten)]
        radars: Radars,
        /// A radar reverts unless it reaches the roots this long after its restart. The restarts
        /// spread over half of this time
        #[arg(long, value_name = "SECONDS", default_value_t = DEFAULT_REVERT_TIMEOUT_S)]
        revert_after_s: u16,
    },
    /// Undo `set` with the same keys and radars
    Unset {
        #[arg(required = true, value_name = "KEY")]
        keys: Vec<String>,
        #[command(flatten)]
        radars: Radars,
    },
}

#[derive(clap::Args)]
struct KeyChangeArguments {
    /// The time until the old key is refused. A node that lacks the new key after half of it loses
    /// frames until it has that
    #[arg(long, value_name = "SECONDS", default_value_t = DEFAULT_KEY_CHANGE_S)]
    within_s: u16,
    /// Go on although an ID is not in the roster, or radars have not reported a unit key
    #[arg(long)]
    force: bool,
}

#[derive(clap::Args)]
struct Radars {
    /// Only these radars [default: all]
    #[arg(long = "radar", value_name = "ID", value_delimiter = ',')]
    ids: Vec<u16>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<Outcome> {
    // clap cannot require an argument that subcommands share.
    let path = arguments.config.context("the argument --config <FILE> is required")?;
    let data_directory = Config::load(&path, Role::Root)?.data_directory;
    let is_revocation = matches!(arguments.command, Command::Revoke { .. });
    let edit = Edit::Fleet(create_edit(arguments.command)?);
    ensure!(
        serde_json::to_vec(&edit)?.len() <= MAX_REQUEST_BYTES,
        "the command exceeds {MAX_REQUEST_BYTES} bytes; split it"
    );
    let cycle = send_edit(&data_directory, edit)??;
    print_line(format_args!(
        "Saved on a majority in cycle {cycle}. `trackmesh status` names the nodes that are behind."
    ))?;
    if is_revocation { wait_for_distribution(&data_directory) } else { Ok(Outcome::Success) }
}

/// A revocation outlasts a restore of the roots only once another radar has it.
fn wait_for_distribution(data_directory: &Path) -> anyhow::Result<Outcome> {
    let (start_time, state) = (Instant::now(), fetch_roster(data_directory)?.fleet_state);
    while start_time.elapsed() < DISTRIBUTION_TIMEOUT {
        let roster = fetch_roster(data_directory)?;
        let is_radar = |id| roster.listed.iter().any(|radar| radar.id == id);
        let mut reports = roster.unit_reports.iter().filter(|it| is_radar(it.id));
        if reports.any(|it| !state.revoked.contains(&it.id) && it.revision >= state.revision) {
            return Ok(Outcome::Success);
        }
        thread::sleep(POLL_INTERVAL);
    }
    print_diagnostic!(
        "error: the roots enforce the revocation, but no other radar has reported it within \
         {DISTRIBUTION_TIMEOUT:?}, so a restore of an earlier backup would undo it. Run `trackmesh \
         root backup`, or repeat the command when a radar is in reach"
    );
    Ok(Outcome::CheckFailed)
}

fn create_edit(command: Command) -> anyhow::Result<FleetEdit> {
    let to_node_ids = |ids: Vec<u16>| ids.into_iter().map(NodeId).collect();
    let change_key = |ids, KeyChangeArguments { within_s, force }| FleetEdit::ChangeKey {
        revoked_units: to_node_ids(ids),
        duration_s: within_s,
        is_forced: force,
    };
    let configure = |Radars { ids }, values, revert_timeout_s| FleetEdit::Configure {
        units: to_node_ids(ids),
        values,
        revert_timeout_s,
    };
    Ok(match command {
        Command::Revoke { ids, change } => change_key(ids, change),
        Command::ChangeKey(change) => change_key(Vec::new(), change),
        Command::Finalize { force } => {
            FleetEdit::Finalize { protocol: SUPPORTED_PROTOCOLS.max, is_forced: force }
        }
        Command::Set { assignments, radars, revert_after_s } => {
            let values = parse_settings(&assignments)?.into_iter();
            configure(
                radars,
                values.map(|(key, value)| (key, Some(value))).collect(),
                revert_after_s,
            )
        }
        Command::Unset { keys, radars } => {
            let values = keys.iter().map(|name| Ok((parse_setting_key(name)?, None)));
            configure(radars, values.collect::<anyhow::Result<_>>()?, DEFAULT_REVERT_TIMEOUT_S)
        }
    })
}
