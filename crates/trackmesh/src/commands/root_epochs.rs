//! The subcommands of `trackmesh root` that begin, choose and end epochs.

use std::{
    collections::{BTreeMap, BTreeSet},
    thread,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, bail, ensure};
use trackmesh_archive::StoredEpochs;
use trackmesh_replication::{
    AdminRequest, Command as GroupCommand, EpochBranch, GroupStatus, MAX_MEMBER_COUNT,
};
use trackmesh_runtime::{
    admin::{begin_epoch, is_root_stopped, restart_root},
    config::Config,
    keys::generate_random_bytes,
};
use trackmesh_types::{Cycle, EpochId, ForeignReplica, NodeId};

use super::{
    output::print_line,
    root_requests::{
        COMMAND_TIMEOUT, POLL_INTERVAL, join_ids, open_directory, repeat_request, request_status,
        submit_command,
    },
};

/// Two replicas that have just started, or whose link has just returned, reach each other within this time.
const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(10);
/// An operator runs `root join` on the other stations within this time.
const JOIN_TIMEOUT: Duration = Duration::from_secs(1800);
/// The cycle offset never falls, so a `--min-cycle` that is further ahead counts as mistyped.
const MAX_CYCLE_LEAD: u64 = 100 * 365 * 86_400;

#[derive(clap::Args)]
pub struct RecoverArguments {
    /// Carry out the recovery; without this, the command only states the risks
    #[arg(long)]
    pub accept_data_loss: bool,
    /// The members of the new epoch [default: the present ones if a majority of them is reachable,
    /// and otherwise the reachable ones]
    #[arg(long, value_name = "ID,...", value_delimiter = ',')]
    replicas: Option<Vec<u16>>,
    /// Save no lower cycle; set it above the last cycle that any client has had
    #[arg(long, value_name = "CYCLE")]
    pub min_cycle: Option<u64>,
}

/// Returns the newest cycle of each epoch in the archive directory.
fn read_newest_cycles(config: &Config) -> anyhow::Result<BTreeMap<EpochId, Option<Cycle>>> {
    let stored = StoredEpochs::new(open_directory(&config.get_archive_directory()));
    let read_cycle = |epoch| {
        let reader = stored.open_epoch(epoch).ok().flatten();
        (epoch, reader.and_then(|reader| reader.get_statistics().newest_cycle))
    };
    Ok(stored.list_epochs()?.into_iter().map(read_cycle).collect())
}

fn format_cycle(cycle: Option<Cycle>) -> String {
    cycle.map_or("none".to_owned(), |cycle| cycle.to_string())
}

pub fn print_epochs(config: &Config) -> anyhow::Result<()> {
    let (pinned, mut epochs) =
        (config.read_pin()?.unwrap_or_default().epoch, read_newest_cycles(config)?);
    epochs.entry(pinned).or_default();
    for (epoch, cycle) in epochs {
        let note = if epoch == pinned { " (pinned)" } else { "" };
        print_line(format_args!("{epoch} newest cycle {}{note}", format_cycle(cycle)))?;
    }
    Ok(())
}

/// Pins `epoch`, and returns the status of the replica once it has restarted, unless it is stopped.
fn switch_epoch(config: &Config, epoch: EpochId) -> anyhow::Result<Option<GroupStatus>> {
    let mut pin = config.read_pin()?.unwrap_or_default();
    let status = match is_root_stopped(&config.data_directory) {
        true => None,
        false => Some(request_status(config, &AdminRequest::GetStatus)?),
    };
    pin.move_to(epoch);
    config.write_pin(&pin)?;
    if status.as_ref().is_none_or(|status| status.replica.epoch.id == epoch) {
        return Ok(status);
    }
    restart_root(&config.data_directory)?;
    let start_time = Instant::now();
    while start_time.elapsed() < COMMAND_TIMEOUT {
        thread::sleep(POLL_INTERVAL);
        let status = request_status(config, &AdminRequest::GetStatus).ok();
        if let Some(status) = status.filter(|status| status.replica.epoch.id == epoch) {
            return Ok(Some(status));
        }
    }
    bail!(
        "replica {} has not restarted on epoch {epoch} in {COMMAND_TIMEOUT:?}; see its log",
        config.id
    )
}

pub fn join_epoch(config: &Config, epoch: EpochId) -> anyhow::Result<()> {
    let state = match switch_epoch(config, epoch)? {
        Some(_) => "runs in",
        None => "is stopped, and will start in",
    };
    print_line(format_args!("Replica {} {state} epoch {epoch}.", config.id))
}

pub fn retire_epoch(config: &Config, epoch: EpochId) -> anyhow::Result<()> {
    let pinned = request_status(config, &AdminRequest::GetStatus)?.replica.epoch.id;
    ensure!(
        pinned == epoch,
        "replica {} pins epoch {pinned}; run the command on a member of epoch {epoch}",
        config.id
    );
    submit_command(config, GroupCommand::Retire, |_| true)?;
    print_line(format_args!(
        "Epoch {epoch} saves no further cycle, and its cycles stay readable. Run `trackmesh root \
         join` on each of its stations that is to serve another."
    ))
}

/// Returns a branch to a random epoch, whose cycles follow all that the replica holds or hears.
fn create_branch(
    config: &Config,
    foreign_replicas: &[ForeignReplica],
    members: impl IntoIterator<Item = NodeId>,
) -> anyhow::Result<EpochBranch> {
    let members = Vec::from_iter(BTreeSet::from_iter(members));
    ensure!(members.contains(&config.id), "--replicas lacks the ID {} of this replica", config.id);
    ensure!(
        members.len() <= MAX_MEMBER_COUNT,
        "--replicas has {} IDs, and the limit is {MAX_MEMBER_COUNT}",
        members.len()
    );
    for &id in &members {
        ensure!(config.radio.get_node_address(id).is_some(), "ID {id} is not in radio.subnet");
        let has_address = config.backbone.as_ref().is_none_or(|it| it.addresses.contains_key(&id));
        ensure!(has_address, "backbone.addresses lacks replica {id}");
    }
    let heard = foreign_replicas.iter().map(|other| other.newest_saved_cycle);
    let newest_cycle = read_newest_cycles(config)?.into_values().chain(heard).flatten().max();
    Ok(EpochBranch {
        id: EpochId(
            u64::from_le_bytes(*generate_random_bytes()?.first_chunk().context("no random bytes")?)
                .max(1),
        ),
        // The first picture waits for the next cycle. A higher value could raise the cycle offset.
        min_cycle: newest_cycle.unwrap_or_default(),
        omitted: config.replicas.iter().copied().filter(|id| !members.contains(id)).collect(),
        members,
    })
}

/// Returns the other members of `branch` that do not pin it yet, and how many of them it needs.
fn list_unjoined(
    config: &Config,
    status: &GroupStatus,
    branch: &EpochBranch,
) -> (Vec<NodeId>, usize) {
    let epoch = &status.replica.epoch;
    let has_joined = |id: &NodeId| {
        *id == config.id
            || (epoch.id == branch.id && status.reachable.contains(id))
            || epoch
                .foreign_replicas
                .iter()
                .any(|other| (other.id, other.epoch) == (*id, branch.id))
    };
    let unjoined: Vec<NodeId> =
        branch.members.iter().copied().filter(|id| !has_joined(id)).collect();
    let needed_count = unjoined.len().saturating_sub((branch.members.len() - 1) / 2);
    (unjoined, needed_count)
}

/// Begins the epoch of `branch` and restarts the replica in it. If a majority of the members pins it,
/// waits for its first saved cycle.
fn start_epoch(config: &Config, branch: &EpochBranch) -> anyhow::Result<()> {
    let is_ready = |status: &GroupStatus| status.is_command_complete;
    let status = repeat_request(config, &AdminRequest::PrepareBranch, is_ready)?;
    let (unjoined, needed_count) = list_unjoined(config, &status, branch);
    begin_epoch(&config.data_directory, branch)?;
    switch_epoch(config, branch.id)?;
    let (epoch, members) = (branch.id, join_ids(&branch.members));
    print_line(format_args!("Began epoch {epoch}. Its members are {members}."))?;
    if !unjoined.is_empty() {
        print_line(format_args!(
            "On each of the replicas {}, run: trackmesh root join --epoch {epoch}",
            join_ids(&unjoined)
        ))?;
    }
    if BTreeSet::from_iter(&branch.members) != BTreeSet::from_iter(&config.replicas) {
        print_line(format_args!("Set `replicas = [{members}]` in their configurations."))?;
    }
    if needed_count > 0 {
        return print_line(format_args!(
            "Saving resumes when {needed_count} of them have joined. Keep this replica running until then."
        ));
    }
    repeat_request(config, &AdminRequest::GetStatus, |status| status.has_saved_in_epoch)
        .context("the epoch has not saved a cycle yet")?;
    print_line("The epoch has saved its first cycle.")
}

/// Fails before any change if the pin cannot be written.
fn check_pin_access(config: &Config, status: &GroupStatus) -> anyhow::Result<()> {
    let (pin, running) = (config.read_pin()?.unwrap_or_default(), status.replica.epoch.id);
    ensure!(
        pin.epoch == running,
        "epoch_file pins epoch {}, but the replica runs in {running}",
        pin.epoch
    );
    config.write_pin(&pin)
}

/// Follows a restore. That of an only member is a total one, so it begins an epoch.
pub fn begin_restored_epoch(config: &Config) -> anyhow::Result<()> {
    let mut pin = config.read_pin()?.unwrap_or_default();
    let stored = StoredEpochs::new(open_directory(&config.get_archive_directory()));
    let is_alone = |members: &[NodeId]| members.iter().all(|&id| id == config.id);
    if !is_alone(&config.replicas)
        || !stored.read_members(pin.epoch)?.is_some_and(|it| is_alone(&it))
    {
        return Ok(());
    }
    if let Err(error) = config.write_pin(&pin) {
        return print_line(format_args!("Start the replica and run `root recover`: {error:#}"));
    }
    let branch = create_branch(config, &[], [config.id])?;
    stored.begin_epoch(pin.epoch, &branch)?;
    pin.move_to(branch.id);
    config.write_pin(&pin)
}

pub fn resize_tier(config: &Config, replicas: &[u16]) -> anyhow::Result<()> {
    let mut status = request_status(config, &AdminRequest::GetStatus)?;
    ensure!(
        status.replica.epoch.is_retired
            || (status.replica.leader.is_some() && status.replica.history_complete),
        "replica {} follows no leader or lacks history. If a majority is lost, run `root recover`",
        config.id
    );
    let branch = create_branch(
        config,
        &status.replica.epoch.foreign_replicas,
        replicas.iter().copied().map(NodeId),
    )?;
    check_pin_access(config, &status)?;
    let (unjoined, needed_count) = list_unjoined(config, &status, &branch);
    if needed_count > 0 {
        print_line(format_args!(
            "Waiting. On only {needed_count} of the replicas {}, first those without a vote, run: \
             trackmesh root join --epoch {}",
            join_ids(&unjoined),
            branch.id
        ))?;
    }
    let start_time = Instant::now();
    while list_unjoined(config, &status, &branch).1 > 0 {
        ensure!(
            start_time.elapsed() < JOIN_TIMEOUT,
            "too few replicas have joined in {JOIN_TIMEOUT:?}"
        );
        thread::sleep(POLL_INTERVAL);
        status = request_status(config, &AdminRequest::GetStatus)?;
    }
    if !status.replica.epoch.is_retired {
        let request = AdminRequest::Submit(GroupCommand::Retire);
        repeat_request(config, &request, |status| status.replica.epoch.is_retired)
            .context("the present epoch has no majority. Have its members join it again")?;
    }
    start_epoch(config, &branch)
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

pub fn recover_tier(config: &Config, arguments: RecoverArguments) -> anyhow::Result<()> {
    let min_cycle = Cycle(arguments.min_cycle.unwrap_or(0));
    ensure!(
        min_cycle.0 <= SystemTime::UNIX_EPOCH.elapsed()?.as_secs() + MAX_CYCLE_LEAD,
        "--min-cycle {min_cycle} is over 100 years ahead of this clock"
    );
    let status = discover_replicas(config)?;
    let GroupStatus { replica, reachable, .. } = &status;
    if let Some(leader) = replica.leader.filter(|_| !replica.epoch.is_retired) {
        bail!("replica {leader} is the leader, so no recovery is needed");
    }
    // This fails if another replica has a better log.
    request_status(config, &AdminRequest::PrepareBranch)?;
    let newest_cycles = read_newest_cycles(config)?.into_iter();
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
    let previous = if status.is_log_restored { &config.replicas } else { &replica.members };
    let is_heard = |id: &NodeId| {
        *id == config.id
            || reachable.contains(id)
            || replica.epoch.foreign_replicas.iter().any(|other| other.id == *id)
    };
    let (present, absent): (Vec<NodeId>, Vec<NodeId>) =
        previous.iter().copied().partition(is_heard);
    let members: Vec<NodeId> = match arguments.replicas {
        Some(ids) => ids.into_iter().map(NodeId).collect(),
        None if present.len() > absent.len() && previous.contains(&config.id) => previous.clone(),
        None => present.iter().copied().chain([config.id]).collect(),
    };
    let mut branch = create_branch(config, &status.replica.epoch.foreign_replicas, members)?;
    branch.min_cycle = branch.min_cycle.max(min_cycle);
    print_line(format_args!(
        "Recovery begins a new epoch from the log of replica {}, with the members {}.\n\
         Its newest saved cycle: {}. Reachable members: {}.\nRisks:\n\
         - The new epoch lacks the saved cycles that no reachable replica holds.",
        config.id,
        join_ids(&branch.members),
        format_cycle(replica.newest_saved_cycle),
        join_ids(&present)
    ))?;
    if !absent.is_empty() {
        print_line(format_args!(
            "- If replicas {} still save elsewhere, two global pictures exist until `root retire`.",
            join_ids(&absent)
        ))?;
    }
    for ForeignReplica { id, epoch, is_saving, .. } in &replica.epoch.foreign_replicas {
        let verb = if *is_saving { "saves in" } else { "pins" };
        print_line(format_args!(
            "- Replica {id} {verb} epoch {epoch}. To follow that, run `root join` instead."
        ))?;
    }
    ensure!(arguments.accept_data_loss, "nothing was changed; pass --accept-data-loss to recover");
    check_pin_access(config, &status)?;
    start_epoch(config, &branch)
}
