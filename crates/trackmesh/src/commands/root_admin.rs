//! The subcommands of `trackmesh root`. `docs/root-tier.md` gives the procedures.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, bail, ensure};
use trackmesh_archive::{
    Archive, ArchiveError, CopySummary, DiskFileSystem, back_up_archive, restore_archive,
};
use trackmesh_replication::{AdminRequest, AdminResponse, Command as GroupCommand, GroupStatus};
use trackmesh_runtime::{
    admin::{is_root_stopped, send_admin_request},
    config::Config,
};
use trackmesh_types::{Cycle, NodeId, ReplicaState, UnixTime};

use super::{outcome::Outcome, output::print_line};

const CYCLES_PER_DAY: u64 = 86_400;
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Deleting history frees enough space for a log entry within this time, or not at all.
const PENDING_RETENTION_TIMEOUT: Duration = Duration::from_secs(5);
/// A working disk writes a cycle that the majority has saved within this time.
const WRITE_TIMEOUT: Duration = Duration::from_secs(5);
/// Two replicas that have just started, or whose link has just returned, reach each other within this time.
const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(10);
const COMMAND_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create the archive of a new root tier; run once on each station, before its first start
    Init,
    /// Make a running station a member of the root tier, in place of another
    Replace {
        /// The ID of the member to remove; omit it to add a member after `recover`
        #[arg(long, value_name = "ID")]
        old: Option<u16>,
        /// The ID of the new member, which runs with an empty data directory
        #[arg(long, value_name = "ID")]
        new: u16,
    },
    /// Continue without the replicas that this one cannot reach; can lose saved cycles
    Recover {
        /// Carry out the recovery; without this, the command only states the risks
        #[arg(long)]
        accept_data_loss: bool,
    },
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
        let directory = config.get_archive_directory();
        match self {
            Self::Init => initialize_archive(&directory)?,
            Self::Replace { old, new } => replace_member(config, old.map(NodeId), NodeId(new))?,
            Self::Recover { accept_data_loss } => force_recovery(config, accept_data_loss)?,
            Self::Retention { days, off } => set_retention(config, days, off)?,
            Self::Backup { to } => return run_backup(config, &to),
            Self::Restore { from } => {
                let summary = restore_archive(open_directory(&from), open_directory(&directory));
                return report_copy(summary, &from, &directory);
            }
        }
        Ok(Outcome::Success)
    }
}

fn open_directory(directory: &Path) -> Arc<DiskFileSystem> {
    Arc::new(DiskFileSystem::new(directory).with_pinned_root())
}

fn initialize_archive(directory: &Path) -> anyhow::Result<()> {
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

fn run_backup(config: &Config, destination: &Path) -> anyhow::Result<Outcome> {
    let (saved_cycle, status_error) = match request_status(config, &AdminRequest::GetStatus) {
        Ok(status) => (status.replica.newest_saved_cycle, None),
        Err(error) => (None, Some(error).filter(|_| !is_root_stopped(&config.data_directory))),
    };
    let summary = back_up_replica(config, destination, saved_cycle);
    let outcome = report_copy(summary, &config.get_archive_directory(), destination)?;
    let Some(error) = status_error else { return Ok(outcome) };
    print_diagnostic!(
        "error: the backup may lack the newest saved cycles, because {error:#}. Run the command \
         as the user of the replica"
    );
    Ok(Outcome::CheckFailed)
}

/// A running replica can serve saved cycles that its own disk lacks. They count as missing.
fn back_up_replica(
    config: &Config,
    destination: &Path,
    saved_cycle: Option<Cycle>,
) -> Result<CopySummary, ArchiveError> {
    let source = open_directory(&config.get_archive_directory());
    let destination = open_directory(destination);
    let back_up = || back_up_archive(source.clone(), destination.clone());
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

fn request_status(config: &Config, request: &AdminRequest) -> anyhow::Result<GroupStatus> {
    match send_admin_request(&config.data_directory, request)? {
        AdminResponse::Accepted(status) => Ok(status),
        AdminResponse::Refused(reason) => bail!("replica {} refuses: {reason}", config.id),
    }
}

/// Repeats `request` until the status satisfies `is_done`.
fn repeat_request(
    config: &Config,
    request: &AdminRequest,
    mut is_done: impl FnMut(&GroupStatus) -> bool,
) -> anyhow::Result<GroupStatus> {
    let start_time = Instant::now();
    loop {
        let status = request_status(config, request)?;
        if is_done(&status) {
            return Ok(status);
        }
        ensure!(
            start_time.elapsed() < COMMAND_TIMEOUT,
            "no effect in {COMMAND_TIMEOUT:?}: replica {} reaches replicas [{}] and waits for {}",
            config.id,
            join_ids(&status.reachable),
            status.replica.waiting_for.as_deref().unwrap_or("nothing"),
        );
        thread::sleep(POLL_INTERVAL);
    }
}

/// Repeats `command` until it has taken effect, and the status satisfies `is_final`.
fn submit_command(
    config: &Config,
    command: GroupCommand,
    is_final: impl Fn(&GroupStatus) -> bool,
) -> anyhow::Result<GroupStatus> {
    // A root of another release would execute the command, and then give an unreadable answer.
    request_status(config, &AdminRequest::GetStatus)?;
    let is_done = |status: &GroupStatus| status.is_command_complete && is_final(status);
    repeat_request(config, &AdminRequest::Submit(command), is_done)
}

fn join_ids(ids: &[NodeId]) -> String {
    ids.iter().map(NodeId::to_string).collect::<Vec<_>>().join(", ")
}

fn replace_member(config: &Config, old: Option<NodeId>, new: NodeId) -> anyhow::Result<()> {
    let previous = request_status(config, &AdminRequest::GetStatus)?;
    let status = submit_command(config, GroupCommand::ReplaceMember { old, new }, |_| true)
        .with_context(|| {
            format!(
                "replica {new} is not confirmed as a voting member. Check its `trackmesh status`, \
                 and repeat the command on a member"
            )
        })?;
    // A repetition of a completed command must succeed, and looks the same as a mistyped `old`.
    if let Some(old) = old
        && previous.is_leader_reachable
        && previous.replica.members == status.replica.members
    {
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

/// Returns a status that has a leader, or in which each unreachable replica has been so for
/// `DISCOVERY_TIMEOUT`. A single status cannot tell a stopped replica from one that is yet to be heard.
fn discover_replicas(config: &Config) -> anyhow::Result<GroupStatus> {
    let status = request_status(config, &AdminRequest::GetStatus)?;
    if status.replica.leader.is_some() {
        return Ok(status);
    }
    print_line(format_args!("Listening for other replicas for {DISCOVERY_TIMEOUT:?}."))?;
    let (start_time, mut contact_times) = (Instant::now(), BTreeMap::new());
    repeat_request(config, &AdminRequest::GetStatus, |status| {
        let now = Instant::now();
        contact_times.extend(status.reachable.iter().map(|&id| (id, now)));
        let unreachable = contact_times.iter().filter(|(id, _)| !status.reachable.contains(id));
        let last_contact_time = unreachable.map(|(_, &time)| time).fold(start_time, Ord::max);
        status.replica.leader.is_some() || now - last_contact_time >= DISCOVERY_TIMEOUT
    })
}

fn force_recovery(config: &Config, accepts_data_loss: bool) -> anyhow::Result<()> {
    let GroupStatus { replica, reachable, .. } = discover_replicas(config)?;
    if let Some(leader) = replica.leader {
        bail!("replica {leader} is the leader, so no recovery is needed");
    }
    let (present, absent): (Vec<NodeId>, Vec<NodeId>) =
        replica.members.iter().partition(|&id| *id == config.id || reachable.contains(id));
    let newest_cycle = replica.newest_saved_cycle.map_or("none".to_owned(), |c| c.to_string());
    print_line(format_args!("Recovery continues from the log of replica {}.", config.id))?;
    print_line(format_args!(
        "Its newest saved cycle: {newest_cycle}. Reachable members: {}.",
        join_ids(&present)
    ))?;
    print_line("Risks:")?;
    print_line("- Saved cycles that no reachable replica holds are lost.")?;
    if !absent.is_empty() {
        let absent = join_ids(&absent);
        print_line(format_args!(
            "- If replicas {absent} still run elsewhere, two global pictures can exist."
        ))?;
        print_line(format_args!(
            "- If replicas {absent} return with such cycles, their archives are set aside."
        ))?;
    }
    if present.len() <= replica.members.len() / 2 {
        print_line(
            "- The root tier shrinks to the reachable members, until `root replace --new`.",
        )?;
    }
    ensure!(accepts_data_loss, "nothing was changed; pass --accept-data-loss to recover");
    request_status(config, &AdminRequest::ForceRecovery)?;
    let participant_count = present.len() + usize::from(!present.contains(&config.id));
    let is_recovered = |status: &GroupStatus| {
        status.replica.leader.is_some()
            && status.replica.state != ReplicaState::Recovering
            && status.replica.members.contains(&config.id)
            && status.replica.members.len() < 2 * participant_count
    };
    repeat_request(config, &AdminRequest::GetStatus, is_recovered)?;
    // The choice between two histories takes the newest cycle of a log for the time at which it ran.
    let is_saved = |status: &GroupStatus| is_recovered(status) && status.has_saved_in_term;
    let status = repeat_request(config, &AdminRequest::GetStatus, is_saved).context(
        "the recovery has not saved a cycle yet. Keep the replica running until `trackmesh status` \
         shows a new saved cycle, and set `replicas` to the members that it shows",
    )?;
    print_line(format_args!("Recovered. The members are {}.", join_ids(&status.replica.members)))?;
    if BTreeSet::from_iter(&status.replica.members) != BTreeSet::from_iter(&config.replicas) {
        print_line(format_args!(
            "Set `replicas = [{}]` in their configurations now. After a restart they can otherwise \
             wait for the other replicas that it names.",
            join_ids(&status.replica.members)
        ))?;
    }
    Ok(())
}
