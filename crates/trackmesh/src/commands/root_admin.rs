//! The subcommands of `trackmesh root`. `docs/root-tier.md` gives the procedures.

use std::{
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, ensure};
use trackmesh_archive::{
    Archive, ArchiveError, CopySummary, StoredEpochs, back_up_epochs, restore_epochs,
};
use trackmesh_replication::{AdminRequest, Command as GroupCommand};
use trackmesh_runtime::{
    admin::is_root_stopped,
    config::{Config, SPOOL_DIRECTORY},
};
use trackmesh_spool::copy_segments;
use trackmesh_types::{AuditEvent, Cycle, EpochId, NodeId, UnixTime};

use super::{
    outcome::Outcome,
    output::print_line,
    root_audit::run_recorded,
    root_epochs::{
        RecoverArguments, begin_restored_epoch, join_epoch, print_epochs, recover_tier,
        resize_tier, retire_epoch,
    },
    root_requests::{join_ids, open_directory, request_status, submit_command},
};

const CYCLES_PER_DAY: u64 = 86_400;
/// Deleting history frees enough space for a log entry within this time, or not at all.
const PENDING_RETENTION_TIMEOUT: Duration = Duration::from_secs(5);
/// A working disk writes a cycle that the majority has saved within this time.
const WRITE_TIMEOUT: Duration = Duration::from_secs(5);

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
        let directory = config.get_archive_directory();
        match self {
            Self::Init => initialize_archive(config, &directory)?,
            Self::Replace { old, new } => replace_member(config, NodeId(old), NodeId(new))?,
            Self::Recover(arguments) => recover_tier(config, arguments)?,
            Self::Resize { replicas } => resize_tier(config, &replicas)?,
            Self::Join { epoch } => join_epoch(config, epoch)?,
            Self::Retire { epoch } => retire_epoch(config, epoch)?,
            Self::Epochs => print_epochs(config)?,
            Self::Retention { days, off } => set_retention(config, days, off)?,
            Self::Backup { to } => return run_backup(config, &to),
            Self::Restore { from } => return run_restore(config, &from),
        }
        Ok(Outcome::Success)
    }
}

fn initialize_archive(config: &Config, directory: &Path) -> anyhow::Result<()> {
    let epoch = config.read_pin()?.unwrap_or_default().epoch;
    ensure!(
        epoch == EpochId::RELEASED,
        "this station pins epoch {epoch}, and needs no `root init`. For a new root tier, delete {}",
        config.epoch_file.display()
    );
    let now = UnixTime(SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as i64);
    Archive::create(open_directory(directory))
        .and_then(|archive| archive.record_initialization_time(now))
        .with_context(|| format!("cannot initialize {}", directory.display()))?;
    print_line(format_args!(
        "Initialized {}. The root tier starts once all replicas run.",
        directory.display()
    ))?;
    Ok(())
}

fn run_restore(config: &Config, source: &Path) -> anyhow::Result<Outcome> {
    let (directory, pin) = (config.get_archive_directory(), config.read_pin()?);
    let pinned = pin.clone().unwrap_or_default().epoch;
    let result = restore_epochs(&open_directory(source), &open_directory(&directory), pinned);
    let is_finished = result.as_ref().is_ok_and(|summary| !summary.is_restore_pending);
    let outcome = report_copy(result, source, &directory)?;
    let outcome =
        copy_spool(&source.join(SPOOL_DIRECTORY), &config.get_spool_directory(), outcome)?;
    // Without a pin, the operator has yet to choose among several epochs.
    if is_finished
        && (pin.is_some() || !StoredEpochs::new(open_directory(&directory)).has_later_epoch()?)
    {
        begin_restored_epoch(config)?;
    }
    print_epochs(config)?;
    Ok(outcome)
}

fn run_backup(config: &Config, destination: &Path) -> anyhow::Result<Outcome> {
    let (saved_cycle, status_error) = match request_status(config, &AdminRequest::GetStatus) {
        Ok(status) => (status.replica.newest_saved_cycle, None),
        Err(error) => (None, Some(error).filter(|_| !is_root_stopped(&config.data_directory))),
    };
    let epoch = config.read_pin()?.unwrap_or_default().epoch;
    let summary = back_up_replica(config, destination, epoch, saved_cycle);
    let outcome = report_copy(summary, &config.get_archive_directory(), destination)?;
    let outcome =
        copy_spool(&config.get_spool_directory(), &destination.join(SPOOL_DIRECTORY), outcome)?;
    let Some(error) = status_error else { return Ok(outcome) };
    print_diagnostic!(
        "error: the backup may lack the newest saved cycles, because {error:#}. Run the command \
         as the user of the replica"
    );
    Ok(Outcome::CheckFailed)
}

/// Copies the recorded pictures of partitions. Returns `outcome` unless some are unreadable.
fn copy_spool(source: &Path, destination: &Path, outcome: Outcome) -> anyhow::Result<Outcome> {
    let (copied_count, unreadable_ids) =
        copy_segments(open_directory(source).as_ref(), open_directory(destination).as_ref())
            .with_context(|| {
                format!("cannot copy {} to {}", source.display(), destination.display())
            })?;
    if copied_count > 0 {
        print_line(format_args!("Copied {copied_count} segments of partial pictures."))?;
    }
    for id in &unreadable_ids {
        print_diagnostic!("error: the segment {id} in {} is damaged", source.display());
    }
    Ok(if unreadable_ids.is_empty() { outcome } else { Outcome::CheckFailed })
}

/// A running replica can serve saved cycles that its own disk lacks. They count as missing.
fn back_up_replica(
    config: &Config,
    destination: &Path,
    epoch: EpochId,
    saved_cycle: Option<Cycle>,
) -> Result<CopySummary, ArchiveError> {
    let source = open_directory(&config.get_archive_directory());
    let destination = open_directory(destination);
    let back_up = || back_up_epochs(&source, &destination, epoch);
    let mut summary = back_up()?;
    if summary.newest_cycle < saved_cycle {
        thread::sleep(WRITE_TIMEOUT);
        let first_bytes = summary.copied_bytes;
        summary = back_up()?;
        summary.copied_bytes += first_bytes;
    }
    if let Some(last) = saved_cycle.filter(|_| summary.newest_cycle < saved_cycle) {
        summary.missing_cycles.push(summary.newest_cycle.unwrap_or(Cycle(0)) + 1..=last);
    }
    Ok(summary)
}

fn report_copy(
    summary: Result<CopySummary, ArchiveError>,
    source: &Path,
    destination: &Path,
) -> anyhow::Result<Outcome> {
    let (source, destination) = (source.display(), destination.display());
    let summary = summary.with_context(|| format!("cannot copy {source} to {destination}"))?;
    let newest_cycle = summary.newest_cycle.map_or("none".to_owned(), |cycle| cycle.to_string());
    print_line(format_args!(
        "Copied {} bytes to {destination}. Newest cycle: {newest_cycle}.",
        summary.copied_bytes
    ))?;
    for path in &summary.damaged_paths {
        print_diagnostic!("error: {source}/{path} is damaged, unreadable or absent");
    }
    for path in &summary.unrepaired_paths {
        print_diagnostic!("error: {destination}/{path} is damaged, and {source} cannot replace it");
    }
    for cycles in &summary.missing_cycles {
        let first =
            if cycles.start().0 > 1 { format!("from {} ", cycles.start()) } else { String::new() };
        print_diagnostic!(
            "error: {destination} lacks the saved cycles {first}up to {}",
            cycles.end()
        );
    }
    if summary.newest_cycle.is_none() {
        print_diagnostic!("error: {source} holds no saved cycle");
    }
    if summary.is_restore_pending {
        print_diagnostic!(
            "error: the restore is not finished, so the replica does not start. Repair the backup \
             and run the command again, or run it again unchanged to accept the loss"
        );
    }
    Ok(if summary.is_complete() { Outcome::Success } else { Outcome::CheckFailed })
}

fn replace_member(config: &Config, old: NodeId, new: NodeId) -> anyhow::Result<()> {
    let previous = request_status(config, &AdminRequest::GetStatus)?;
    let status = submit_command(config, GroupCommand::ReplaceMember { old, new }, |_| true)
        .with_context(|| {
            format!(
                "replica {new} is not confirmed as a voting member. Check its `trackmesh status`, \
                 and repeat the command on a member"
            )
        })?;
    // A repetition of a completed command must succeed, and looks the same as a mistyped `old`.
    if previous.is_leader_reachable && previous.replica.members == status.replica.members {
        print_line(format_args!(
            "Nothing was changed: replica {old} was no member, and replica {new} already was."
        ))?;
    }
    let members = join_ids(&status.replica.members);
    print_line(format_args!(
        "The members are {members}. Set `replicas` to them in each root's configuration."
    ))?;
    Ok(())
}

fn set_retention(config: &Config, days: Option<u32>, is_off: bool) -> anyhow::Result<()> {
    let cycle_count = days.map(|days| u64::from(days) * CYCLES_PER_DAY);
    let status = if days.is_some() || is_off {
        let start_time = Instant::now();
        submit_command(config, GroupCommand::SetRetention(cycle_count), |status| {
            !status.is_retention_pending || start_time.elapsed() > PENDING_RETENTION_TIMEOUT
        })?
    } else {
        request_status(config, &AdminRequest::GetStatus)?
    };
    ensure!(
        status.is_leader_reachable || status.is_retention_pending,
        "replica {} reaches no leader, so it cannot confirm the limit. Its own log has {}",
        config.id,
        (status.retention_cycles)
            .map_or("none".to_owned(), |count| format!("{} days", count / CYCLES_PER_DAY))
    );
    match status.retention_cycles {
        Some(count) => print_line(format_args!(
            "Saved cycles are deleted after {} days.",
            count / CYCLES_PER_DAY
        ))?,
        None => print_line("Saved cycles are never deleted.")?,
    }
    if status.is_retention_pending {
        print_diagnostic!(
            "warning: the disks are still full, so no cycle is being saved. Lower the limit or add \
             space; the replicas log the limit as soon as they can write."
        );
    }
    Ok(())
}
