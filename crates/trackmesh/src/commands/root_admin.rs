//! The subcommands of `trackmesh root`. `docs/root-tier.md` gives the procedures.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use trackmesh_archive::Archive;
use trackmesh_procedures::{self as procedures, Completion, RecoverOptions, Station};
use trackmesh_runtime::config::{Config, SPOOL_DIRECTORY};
use trackmesh_types::{AuditEvent, Cycle, EpochId, NodeId};

use super::{
    outcome::Outcome,
    output::print_line,
    root_audit::run_recorded,
    root_station::{LocalStation, open_directory},
};

#[derive(clap::Args)]
pub struct RecoverArguments {
    /// Carry out the recovery; without this, the command only states the risks
    #[arg(long)]
    accept_data_loss: bool,
    /// The members of the new epoch [default: the present ones if a majority of them is reachable,
    /// and otherwise the reachable ones]
    #[arg(long, value_name = "ID,...", value_delimiter = ',')]
    replicas: Option<Vec<u16>>,
    /// Save no lower cycle; set it above the last cycle that any client has had
    #[arg(long, value_name = "CYCLE")]
    min_cycle: Option<u64>,
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create the archive of a new root tier; run once on each station, before its first start
    Init,
    /// Make a running station a member of the root tier, in place of another
    Replace {
        /// The ID of the member to remove; `resize` changes the number of members
        #[arg(long, value_name = "ID")]
        old: u16,
        /// The ID of the new member, which runs with an empty data directory
        #[arg(long, value_name = "ID")]
        new: u16,
    },
    /// Begin an epoch from the log of this replica, after the loss of a majority; can omit saved cycles
    Recover(RecoverArguments),
    /// Continue in a new epoch with other members; omits no saved cycle
    Resize {
        /// The members of the new epoch, with this replica
        #[arg(long, value_name = "ID,...", value_delimiter = ',', required = true)]
        replicas: Vec<u16>,
    },
    /// Pin an epoch on this station, and restart its replica in it; deletes nothing
    Join {
        /// As `recover`, `resize` or `status` has printed it
        #[arg(long, value_name = "EPOCH")]
        epoch: EpochId,
    },
    /// End the global pictures of an epoch for good; its cycles stay readable
    Retire {
        /// The epoch that this replica pins
        #[arg(long, value_name = "EPOCH")]
        epoch: EpochId,
    },
    /// List the epochs that this station holds
    Epochs,
    /// Show or set for how long all replicas keep saved cycles
    Retention {
        /// Keep this many days of saved cycles, and delete older ones, now and from now on
        #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
        days: Option<u32>,
        /// Keep all cycles, which is the default
        #[arg(long, conflicts_with = "days")]
        off: bool,
    },
    /// Copy the archive, also while the replica runs; a repeated backup copies only what is new
    Backup {
        /// The directory of the backup
        #[arg(long, value_name = "DIRECTORY")]
        to: PathBuf,
    },
    /// Copy a backup into the empty archive directory of a stopped replica
    Restore {
        /// A directory that `root backup` wrote
        #[arg(long, value_name = "DIRECTORY")]
        from: PathBuf,
    },
}

impl Command {
    pub fn run(self, config: &Config) -> anyhow::Result<Outcome> {
        let changes_tier = !matches!(self, Self::Backup { .. });
        match self.describe_change(config) {
            Some(event) => {
                run_recorded(config, event, changes_tier, || self.execute_command(config))
            }
            None => self.execute_command(config),
        }
    }

    /// Returns `None` for a command that only shows something.
    fn describe_change(&self, config: &Config) -> Option<AuditEvent> {
        let (verb, argument) = match self {
            Self::Epochs | Self::Retention { days: None, off: false } => return None,
            Self::Recover(arguments) if !arguments.accept_data_loss => return None,
            Self::Init => ("init", None),
            Self::Replace { old, new } => ("replace", Some(format!("--old {old} --new {new}"))),
            Self::Recover(arguments) => {
                ("recover", arguments.min_cycle.map(|cycle| format!("--min-cycle {cycle}")))
            }
            Self::Resize { replicas } => ("resize", Some(format!("--replicas {replicas:?}"))),
            Self::Join { epoch } => ("join", Some(format!("--epoch {epoch}"))),
            Self::Retire { epoch } => ("retire", Some(format!("--epoch {epoch}"))),
            Self::Retention { days, .. } => {
                ("retention", Some(days.map_or("--off".into(), |days| format!("--days {days}"))))
            }
            Self::Backup { to } => ("backup", Some(format!("--to {}", to.display()))),
            Self::Restore { from } => ("restore", Some(format!("--from {}", from.display()))),
        };
        let event = AuditEvent::new(format!("root.{verb}"), format!("root {}", config.id));
        Some(event.with_parameter("arguments", argument))
    }

    fn execute_command(self, config: &Config) -> anyhow::Result<Outcome> {
        let station = &LocalStation::new(config);
        let list_ids = |ids: Vec<u16>| Vec::from_iter(ids.into_iter().map(NodeId));
        let mut completion = Completion::Complete;
        match self {
            Self::Init => initialize_archive(station)?,
            Self::Replace { old, new } => {
                procedures::replace_member(station, NodeId(old), NodeId(new))?
            }
            Self::Recover(RecoverArguments { accept_data_loss, replicas, min_cycle }) => {
                let (members, min_cycle) = (replicas.map(list_ids), min_cycle.map(Cycle));
                procedures::recover_tier(
                    station,
                    &RecoverOptions { accept_data_loss, members, min_cycle },
                )?
            }
            Self::Resize { replicas } => procedures::resize_tier(station, &list_ids(replicas))?,
            Self::Join { epoch } => procedures::join_epoch(station, epoch)?,
            Self::Retire { epoch } => procedures::retire_epoch(station, epoch)?,
            Self::Epochs => procedures::print_epochs(station)?,
            Self::Retention { days: None, off: false } => procedures::print_retention(station)?,
            Self::Retention { days, .. } => completion = procedures::set_retention(station, days)?,
            Self::Backup { to } => {
                let spool = open_directory(&to.join(SPOOL_DIRECTORY));
                completion = procedures::back_up_station(station, &open_directory(&to), &spool)?;
            }
            Self::Restore { from } => {
                let spool = open_directory(&from.join(SPOOL_DIRECTORY));
                completion = procedures::restore_station(station, &open_directory(&from), &spool)?;
            }
        }
        Ok(match completion {
            Completion::Complete => Outcome::Success,
            Completion::Incomplete => Outcome::CheckFailed,
        })
    }
}

fn initialize_archive(station: &LocalStation) -> anyhow::Result<()> {
    let epoch = station.read_pin()?.unwrap_or_default().epoch;
    ensure!(
        epoch == EpochId::RELEASED,
        "this station pins epoch {epoch}, and needs no `root init`. For a new root tier, delete {}",
        station.config.epoch_file.display()
    );
    station.check_file_access()?;
    let directory = station.open_archive();
    Archive::create(directory.files)
        .and_then(|archive| archive.record_initialization_time(station.read_wall_clock()))
        .with_context(|| format!("cannot initialize {}", directory.name))?;
    station.transfer_files()?;
    print_line(format_args!(
        "Initialized {}. The root tier starts once all replicas run.",
        directory.name
    ))
}
