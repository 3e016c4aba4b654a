//! The steps that `root resize`, `root recover` and `root restore` share to begin an epoch.

use std::collections::BTreeSet;

use anyhow::{Context, bail, ensure};
use trackmesh_archive::ArchiveReader;
use trackmesh_replication::{AdminRequest, EpochBranch, GroupStatus, MAX_MEMBER_COUNT};
use trackmesh_types::{Cycle, EpochId, ForeignReplica, NodeId};

use crate::{
    Station,
    pin::{move_pin, read_newest_cycles, restart_in_epoch},
    requests::{join_ids, repeat_request},
    station::open_epochs,
};

/// The wall clocks of two correct stations differ by at most this.
const MAX_CLOCK_ERROR_S: u64 = 2;

/// Returns a branch to a random epoch, whose cycles follow all that the replica holds or hears.
pub fn create_branch(
    station: &dyn Station,
    foreign_replicas: &[ForeignReplica],
    members: impl IntoIterator<Item = NodeId>,
) -> anyhow::Result<EpochBranch> {
    let (id, members) = (station.get_id(), Vec::from_iter(BTreeSet::from_iter(members)));
    ensure!(members.contains(&id), "--replicas lacks the ID {id} of this replica");
    ensure!(
        members.len() <= MAX_MEMBER_COUNT,
        "--replicas has {} IDs, and the limit is {MAX_MEMBER_COUNT}",
        members.len()
    );
    station.check_addresses(&members)?;
    let heard = foreign_replicas.iter().map(|other| other.newest_saved_cycle);
    let newest_cycle = read_newest_cycles(station)?.into_values().chain(heard).flatten().max();
    let mut omitted = station.list_configured_replicas();
    omitted.retain(|id| !members.contains(id));
    Ok(EpochBranch {
        id: EpochId(station.generate_random_number()?.max(1)),
        // The first picture waits for the next cycle. A higher value could raise the cycle offset.
        min_cycle: newest_cycle.unwrap_or_default(),
        omitted,
        members,
    })
}

/// Returns the other members of `branch` that do not pin it yet, and how many of them it needs.
pub fn list_unjoined(
    station: &dyn Station,
    status: &GroupStatus,
    branch: &EpochBranch,
) -> (Vec<NodeId>, usize) {
    let epoch = &status.replica.epoch;
    let has_joined = |id: &NodeId| {
        *id == station.get_id()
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

/// Returns whether the replica runs in an epoch that it has begun, or joined and caught up with,
/// and that has yet to save a cycle.
pub fn is_epoch_starting(status: &GroupStatus) -> bool {
    let epoch = &status.replica.epoch;
    epoch.id != EpochId::RELEASED
        && !(epoch.is_retired || status.has_saved_in_epoch || status.is_log_restored)
}

/// Fails if a segment is damaged, and a reachable replica that `branch` leaves out may have it. A
/// running replica notices damage only when it reads that segment, and no refill crosses epochs.
/// It skips the segments in `verified_paths`, and adds the intact ones.
pub fn verify_history(
    station: &dyn Station,
    status: &GroupStatus,
    branch: &EpochBranch,
    verified_paths: &mut BTreeSet<String>,
) -> anyhow::Result<()> {
    let replica = &status.replica;
    if status.reachable.iter().all(|id| branch.members.contains(id)) {
        return Ok(());
    }
    // A replica with a gap may know an unreadable file, which no other replica can replace.
    match open_epochs(station).find_damaged_segment(
        replica.epoch.id,
        replica.history_complete,
        verified_paths,
    )? {
        Some(path) => bail!(
            "{}/{path} is damaged. Restart this replica, so that it fetches those cycles again, \
             and repeat the command",
            station.open_archive().name
        ),
        None => Ok(()),
    }
}

/// Begins the epoch of `branch` and restarts the replica in it. `status` is the one that has
/// completed `AdminRequest::PrepareBranch`.
pub fn start_epoch(
    station: &dyn Station,
    status: &GroupStatus,
    branch: &EpochBranch,
) -> anyhow::Result<()> {
    station.begin_epoch(branch, status.replica.newest_saved_cycle)?;
    move_pin(station, branch.id)?;
    restart_in_epoch(station, branch.id).map(drop)
}

/// Prints what is left to do on the other members of `branch`.
pub fn print_instructions(
    station: &dyn Station,
    status: &GroupStatus,
    branch: &EpochBranch,
) -> anyhow::Result<()> {
    let (epoch, members) = (branch.id, join_ids(&branch.members));
    station.print_line(&format!("Began epoch {epoch}. Its members are {members}."))?;
    let (unjoined, _) = list_unjoined(station, status, branch);
    if !unjoined.is_empty() {
        station.print_line(&format!(
            "On each of the replicas {}, run: trackmesh root join --epoch {epoch}",
            join_ids(&unjoined)
        ))?;
    }
    let configured = BTreeSet::from_iter(station.list_configured_replicas());
    if !configured.iter().eq(&branch.members) {
        station.print_line(&format!("Set `replicas = [{members}]` in their configurations."))?;
    }
    Ok(())
}

pub fn wait_for_first_cycle(station: &dyn Station) -> anyhow::Result<()> {
    repeat_request(station, &AdminRequest::GetStatus, |status| status.has_saved_in_epoch)
        .context("the epoch has not saved a cycle yet")?;
    station.print_line("The epoch has saved its first cycle.")
}

/// Returns the time of the newest picture of `reader`, if the wall clock is behind it. The cycles and
/// track IDs of a new epoch follow the clock, so they could then repeat those of a lost history.
pub fn find_time_ahead_of_clock(
    station: &dyn Station,
    reader: Option<ArchiveReader>,
) -> Option<Cycle> {
    let reader = reader?;
    let picture = reader.read_picture(reader.get_statistics().newest_cycle?).ok()??;
    let time = picture.time.to_cycle();
    (station.read_wall_clock().to_cycle() + MAX_CLOCK_ERROR_S < time).then_some(time)
}
