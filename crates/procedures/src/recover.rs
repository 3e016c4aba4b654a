//! `root recover`: begins an epoch from the best reachable log, after the loss of a majority.

use std::collections::BTreeMap;

use anyhow::{Context, bail, ensure};
use trackmesh_replication::{AdminRequest, EpochBranch, GroupStatus};
use trackmesh_types::{Cycle, ForeignReplica, NodeId};

use crate::{
    Station,
    branch::{
        create_branch, find_time_ahead_of_clock, is_epoch_starting, list_unjoined,
        print_instructions, start_epoch, verify_history, wait_for_first_cycle,
    },
    credentials::print_credentials,
    pin::{check_pin_access, check_pin_age, enter_pinned_epoch, format_cycle, read_newest_cycles},
    requests::{
        DISCOVERY_TIMEOUT, fetch_status, is_heard, join_ids, repeat_request, request_status,
    },
    station::open_epochs,
};

/// The cycle offset never falls, so a `--min-cycle` that is further ahead counts as mistyped.
const MAX_CYCLE_LEAD: u64 = 100 * 365 * 86_400;

#[derive(Clone, Debug, Default)]
pub struct RecoverOptions {
    pub accept_data_loss: bool,
    pub members: Option<Vec<NodeId>>,
    pub min_cycle: Option<Cycle>,
}

/// Returns a status that has a leader, or in which each unreachable replica has been so for
/// `DISCOVERY_TIMEOUT`. A single status cannot tell a stopped replica from one that is yet to be heard.
fn discover_replicas(station: &dyn Station) -> anyhow::Result<GroupStatus> {
    let status = fetch_status(station)?;
    if status.replica.leader.is_some() {
        return Ok(status);
    }
    station.print_line(&format!("Listening for other replicas for {DISCOVERY_TIMEOUT:?}."))?;
    let (start_time, mut contact_times) = (station.read_monotonic_clock(), BTreeMap::new());
    repeat_request(station, &AdminRequest::GetStatus, |status| {
        let now = station.read_monotonic_clock();
        contact_times.extend(status.reachable.iter().map(|&id| (id, now)));
        let unreachable = contact_times.iter().filter(|(id, _)| !status.reachable.contains(id));
        let last_contact_time = unreachable.map(|(_, &time)| time).fold(start_time, Ord::max);
        status.replica.leader.is_some() || now - last_contact_time >= DISCOVERY_TIMEOUT
    })
}

pub fn recover_tier(station: &dyn Station, options: &RecoverOptions) -> anyhow::Result<()> {
    let min_cycle = options.min_cycle.unwrap_or_default();
    ensure!(
        min_cycle <= station.read_wall_clock().to_cycle() + MAX_CYCLE_LEAD,
        "--min-cycle {min_cycle} is over 100 years ahead of this clock"
    );
    if options.accept_data_loss
        && let (status, true) = enter_pinned_epoch(station)?
        && is_recovered(&status, options)
    {
        let members = status.replica.members.iter().copied();
        let branch = create_branch(station, &[], members)?;
        return finish_recovery(
            station,
            &status,
            &EpochBranch { id: status.replica.epoch.id, ..branch },
        );
    }
    let status = discover_replicas(station)?;
    check_log(station, &status, options)?;
    let branch = plan_recovery(station, &status, options)?;
    ensure!(options.accept_data_loss, "nothing was changed; pass --accept-data-loss to recover");
    check_pin_access(station)?;
    fetch_history(station, &status, &branch)?;
    verify_history(station, &status, &branch, &mut Default::default())
        .context("nothing was changed")?;
    let status =
        repeat_request(station, &AdminRequest::PrepareBranch, |status| status.is_command_complete)?;
    start_epoch(station, &status, &branch)?;
    finish_recovery(station, &status, &branch)
}

/// Fetches the history that reachable replicas may hold, and will not bring to the epoch of `branch`.
fn fetch_history(
    station: &dyn Station,
    status: &GroupStatus,
    branch: &EpochBranch,
) -> anyhow::Result<()> {
    let list_sources = |status: &GroupStatus| -> Vec<NodeId> {
        let is_left_out =
            |id: &NodeId| status.reachable.contains(id) && !branch.members.contains(id);
        status.history_sources.iter().flatten().copied().filter(is_left_out).collect()
    };
    let sources = list_sources(status);
    if !sources.is_empty() {
        repeat_request(station, &AdminRequest::FetchHistory, |it| list_sources(it).is_empty())
            .with_context(|| {
                format!(
                    "nothing was changed: this replica is fetching history from replicas {}. Repeat \
                     the command, or stop those replicas to give that history up",
                    join_ids(&sources)
                )
            })?;
    }
    Ok(())
}

/// Returns whether the epoch that an interrupted command has pinned is the one that `options` ask for.
fn is_recovered(status: &GroupStatus, options: &RecoverOptions) -> bool {
    let is_equal = |members: &Vec<NodeId>| {
        members.iter().all(|id| status.replica.members.contains(id))
            && status.replica.members.iter().all(|id| members.contains(id))
    };
    is_epoch_starting(status)
        && options.members.as_ref().is_none_or(is_equal)
        && options.min_cycle <= Some(status.min_cycle)
}

/// Fails unless the recovery is needed, and should continue the log of this replica.
fn check_log(
    station: &dyn Station,
    status: &GroupStatus,
    options: &RecoverOptions,
) -> anyhow::Result<()> {
    let replica = &status.replica;
    if let Some(leader) = replica.leader.filter(|_| !replica.epoch.is_retired) {
        bail!("replica {leader} is the leader, so no recovery is needed");
    }
    // This fails if another replica has a better log.
    request_status(station, &AdminRequest::PrepareBranch)?;
    let newest_cycles = read_newest_cycles(station)?.into_iter();
    if let Some((Some(cycle), epoch)) = newest_cycles.map(|(epoch, cycle)| (cycle, epoch)).max()
        && replica.newest_saved_cycle.is_none()
        && epoch != replica.epoch.id
    {
        bail!(
            "the pinned epoch {} has no cycle here, but epoch {epoch} has cycles up to {cycle}. To \
             continue from those, first run `trackmesh root join --epoch {epoch}`",
            replica.epoch.id
        );
    }
    check_pin_age(station)?;
    let reader = open_epochs(station).open_epoch(replica.epoch.id).ok().flatten();
    if let (Some(time), None) = (find_time_ahead_of_clock(station, reader), options.min_cycle) {
        bail!(
            "the clock of this station is behind the newest saved picture, of Unix time {time}, so \
             cycles and track IDs of the lost history could repeat. Correct the clocks, or pass \
             --min-cycle with a cycle above the last one that any client has had"
        );
    }
    Ok(())
}

/// Chooses the members, and prints them with the risks.
fn plan_recovery(
    station: &dyn Station,
    status: &GroupStatus,
    options: &RecoverOptions,
) -> anyhow::Result<EpochBranch> {
    let (id, replica) = (station.get_id(), &status.replica);
    let previous = match status.is_log_restored {
        true => station.list_configured_replicas(),
        false => replica.members.clone(),
    };
    let (present, absent): (Vec<NodeId>, Vec<NodeId>) =
        previous.iter().partition(|&&other| is_heard(station, status, other));
    let members: Vec<NodeId> = match options.members.clone() {
        Some(members) => members,
        None if present.len() > absent.len() && previous.contains(&id) => previous,
        None => present.iter().copied().chain([id]).collect(),
    };
    let mut branch = create_branch(station, &replica.epoch.foreign_replicas, members)?;
    let mut released = branch.members.clone();
    released.retain(|id| status.released_replicas.contains(id));
    ensure!(
        released.is_empty(),
        "nothing was changed: replicas {} run c7adeaa, which would admit the users whose revocations \
         a recovery loses. Restart them with this build, or leave them out of --replicas",
        join_ids(&released)
    );
    branch.id = branch.id.into_recovered();
    branch.min_cycle = branch.min_cycle.max(options.min_cycle.unwrap_or_default());
    station.print_line(&format!(
        "Recovery begins a new epoch from the log of replica {id}, with the members {}.\n\
         Its newest saved cycle: {}. Reachable members: {}.\nRisks:\n\
         - The new epoch lacks the saved cycles that no reachable replica holds.",
        join_ids(&branch.members),
        format_cycle(replica.newest_saved_cycle),
        join_ids(&present)
    ))?;
    if options.min_cycle.is_none() {
        station.print_line(&format!(
            "- The clock shows Unix time {}. If that is behind, or a client has had a later cycle, \
             cycles and track IDs can repeat: pass --min-cycle.",
            station.read_wall_clock().to_cycle()
        ))?;
    }
    if !absent.is_empty() {
        station.print_line(&format!(
            "- If replicas {} still save elsewhere, two global pictures exist until `root retire`.",
            join_ids(&absent)
        ))?;
    }
    for ForeignReplica { id, epoch, is_saving, .. } in &replica.epoch.foreign_replicas {
        let verb = if *is_saving { "saves in" } else { "pins" };
        station.print_line(&format!(
            "- Replica {id} {verb} epoch {epoch}. To follow that, run `root join` instead."
        ))?;
    }
    print_credentials(station, open_epochs(station).open_epoch(replica.epoch.id).ok().flatten())?;
    Ok(branch)
}

/// If a majority of the members pins the epoch of `branch`, waits for its first saved cycle.
fn finish_recovery(
    station: &dyn Station,
    status: &GroupStatus,
    branch: &EpochBranch,
) -> anyhow::Result<()> {
    print_instructions(station, status, branch)?;
    match list_unjoined(station, status, branch) {
        (_, 0) => wait_for_first_cycle(station),
        (_, needed_count) => station.print_line(&format!(
            "Saving resumes when {needed_count} of them have joined. Keep this replica running until then."
        )),
    }
}
