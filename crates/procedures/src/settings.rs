//! The procedures that change the replicated settings: `root replace`, `retire` and `retention`.

use std::time::Duration;

use anyhow::{Context, ensure};
use trackmesh_replication::{AdminRequest, Command, GroupStatus};
use trackmesh_types::{EpochId, NodeId};

use crate::{
    Completion, Station,
    lost_changes::print_lost_changes,
    requests::{fetch_status, join_ids, repeat_request, submit_command},
};

const CYCLES_PER_DAY: u64 = 86_400;
/// Deleting history frees enough space for a log entry within this time, or not at all.
const PENDING_RETENTION_TIMEOUT: Duration = Duration::from_secs(5);
/// The first cycle that is saved after a given time can have been synced before it.
const PROBE_CYCLE_COUNT: usize = 2;

pub fn replace_member(station: &dyn Station, old: NodeId, new: NodeId) -> anyhow::Result<()> {
    let previous = fetch_status(station)?;
    let status = submit_command(station, Command::ReplaceMember { old, new }, |_| true)
        .with_context(|| {
            format!(
                "replica {new} is not confirmed as a voting member. Check its `trackmesh status`, \
                 and repeat the command on a member"
            )
        })?;
    // A repetition of a completed command must succeed, and looks the same as a mistyped `old`.
    if previous.is_leader_reachable && previous.replica.members == status.replica.members {
        station.print_line(&format!(
            "Nothing was changed: replica {old} was no member, and replica {new} already was."
        ))?;
    }
    let members = join_ids(&status.replica.members);
    station.print_line(&format!(
        "The members are {members}. Set `replicas` to them in each root's configuration."
    ))
}

pub fn retire_epoch(station: &dyn Station, epoch: EpochId) -> anyhow::Result<()> {
    let pinned = fetch_status(station)?.replica.epoch.id;
    ensure!(
        pinned == epoch,
        "replica {} pins epoch {pinned}; run the command on a member of epoch {epoch}",
        station.get_id()
    );
    let status = submit_command(station, Command::Retire, |it| it.replica.epoch.is_retired)?;
    print_lost_changes(station, &status, None)?;
    station.print_line(&format!(
        "Epoch {epoch} saves no further cycle, and its cycles stay readable. Run `trackmesh root \
         join` on each of its stations that is to serve another."
    ))
}

/// Sets the limit to `days`, or lifts it. An error means that it was not submitted. No replica can
/// withdraw a submitted limit, so one that is not confirmed gives `Completion::Incomplete`.
pub fn set_retention(station: &dyn Station, days: Option<u32>) -> anyhow::Result<Completion> {
    let cycle_count = days.map(|days| u64::from(days) * CYCLES_PER_DAY);
    let status = wait_until_committing(station, cycle_count)
        .context("nothing was changed, because the replicas cannot commit the limit")?;
    // A station of a retired epoch can need the space to begin or join the next.
    if !status.is_blocked_by_full_disks {
        check_retirement(&status).context("nothing was changed")?;
    }
    let deadline = station.read_monotonic_clock() + PENDING_RETENTION_TIMEOUT;
    let is_final = |status: &GroupStatus| {
        !status.is_retention_pending || station.read_monotonic_clock() > deadline
    };
    let result = submit_command(station, Command::SetRetention(cycle_count), is_final);
    match result.and_then(|status| check_retirement(&status).map(|()| status)) {
        Ok(status) => print_limit(station, &status).map(|()| Completion::Complete),
        Err(error) => {
            station.print_diagnostic(&format!(
                "error: the limit was submitted and is not confirmed, so it can still take effect. \
                 Repeat the command, or its opposite, until it exits 0: {error:#}"
            ));
            Ok(Completion::Incomplete)
        }
    }
}

/// Fails in a retired epoch, whose members cannot tell whether a successor has copied their log.
fn check_retirement(status: &GroupStatus) -> anyhow::Result<()> {
    let epoch = &status.replica.epoch;
    ensure!(
        !epoch.is_retired,
        "epoch {} is retired, so its limit is not that of the tier. Run the command on a member of \
         the epoch that saves, after `root resize` has finished",
        epoch.id
    );
    Ok(())
}

/// Waits until the replicas can take a limit, or their epoch is retired. A limit that deletes further
/// cycles needs proof: new commits.
fn wait_until_committing(
    station: &dyn Station,
    cycle_count: Option<u64>,
) -> anyhow::Result<GroupStatus> {
    let mut saved_cycles = Vec::new();
    let is_committing = |status: &GroupStatus| {
        // A replica of c7adeaa states only its own.
        saved_cycles.push(status.newest_heard_cycle.or(status.replica.newest_saved_cycle));
        saved_cycles.dedup();
        let is_lowered =
            cycle_count.unwrap_or(u64::MAX) < status.retention_cycles.unwrap_or(u64::MAX);
        let is_proven = saved_cycles.len() > PROBE_CYCLE_COUNT;
        status.is_blocked_by_full_disks
            || status.replica.epoch.is_retired
            || (status.is_leader_reachable && (is_proven || !is_lowered))
    };
    repeat_request(station, &AdminRequest::GetStatus, is_committing)
}

pub fn print_retention(station: &dyn Station) -> anyhow::Result<()> {
    let status = fetch_status(station)?;
    check_retirement(&status)?;
    ensure!(
        status.is_leader_reachable || status.is_retention_pending,
        "replica {} reaches no leader, so it cannot confirm the limit. Its own log has {}",
        station.get_id(),
        (status.retention_cycles)
            .map_or("none".to_owned(), |count| format!("{} days", count / CYCLES_PER_DAY))
    );
    print_limit(station, &status)
}

fn print_limit(station: &dyn Station, status: &GroupStatus) -> anyhow::Result<()> {
    station.print_line(&match status.retention_cycles {
        Some(count) => format!("Saved cycles are deleted after {} days.", count / CYCLES_PER_DAY),
        None => "Saved cycles are never deleted.".to_owned(),
    })?;
    if status.is_retention_pending {
        station.print_diagnostic(
            "warning: the disks are still full, so no cycle is being saved. Lower the limit or add \
             space; the replicas log the limit as soon as they can write.",
        );
    }
    Ok(())
}
