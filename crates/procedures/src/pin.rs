//! `root epochs` and `root join`: the epochs of a station, and the one that it pins.

use std::collections::BTreeMap;

use anyhow::{bail, ensure};
use trackmesh_replication::GroupStatus;
use trackmesh_types::{Cycle, EpochId};

use crate::station::open_epochs;
use crate::{
    Station,
    lost_changes::print_lost_changes,
    requests::{COMMAND_TIMEOUT, POLL_INTERVAL, count_spare_voters, fetch_status, list_voters},
};

/// Returns the newest cycle of each epoch in the archive directory.
pub fn read_newest_cycles(
    station: &dyn Station,
) -> anyhow::Result<BTreeMap<EpochId, Option<Cycle>>> {
    let stored = open_epochs(station);
    let read_cycle = |epoch| {
        let reader = stored.open_epoch(epoch).ok().flatten();
        (epoch, reader.and_then(|reader| reader.get_statistics().newest_cycle))
    };
    Ok(stored.list_epochs()?.into_iter().map(read_cycle).collect())
}

/// Fails if the archive has later cycles in a successor of the pinned epoch that the pin has never
/// named, as when the pin comes from an older copy than the archive.
pub fn check_pin_age(station: &dyn Station) -> anyhow::Result<()> {
    let (pin, stored) = (station.read_pin()?.unwrap_or_default(), open_epochs(station));
    let newest_cycles = read_newest_cycles(station)?;
    let pinned_cycle = newest_cycles.get(&pin.epoch).copied().flatten();
    // An interrupted command can leave an epoch that has only inherited pictures.
    let has_saved = |epoch, cycle: Option<Cycle>| {
        let read_picture = || stored.open_epoch(epoch).ok()??.read_picture(cycle?).ok()?;
        read_picture().is_none_or(|picture| picture.epoch == epoch)
    };
    let successors = newest_cycles.into_iter().filter(|&(epoch, cycle)| {
        cycle > pinned_cycle
            && !pin.earlier_epochs.contains(&epoch)
            && has_saved(epoch, cycle)
            && stored.has_superseded(epoch, pin.epoch).unwrap_or(true)
    });
    match successors.max_by_key(|&(_, cycle)| cycle) {
        Some((epoch, cycle)) => bail!(
            "epoch_file pins epoch {0}, but epoch {epoch} has continued that up to cycle {1}. To \
             keep those cycles and their changes, first run `trackmesh root join --epoch {epoch}`. \
             To give them up, run that and then `trackmesh root join --epoch {0}`",
            pin.epoch,
            format_cycle(cycle)
        ),
        None => Ok(()),
    }
}

pub fn format_cycle(cycle: Option<Cycle>) -> String {
    cycle.map_or("none".to_owned(), |cycle| cycle.to_string())
}

pub fn print_epochs(station: &dyn Station) -> anyhow::Result<()> {
    let (pinned, mut epochs) =
        (station.read_pin()?.unwrap_or_default().epoch, read_newest_cycles(station)?);
    epochs.entry(pinned).or_default();
    for (epoch, cycle) in epochs {
        let note = if epoch == pinned { " (pinned)" } else { "" };
        station.print_line(&format!("{epoch} newest cycle {}{note}", format_cycle(cycle)))?;
    }
    Ok(())
}

pub fn move_pin(station: &dyn Station, epoch: EpochId) -> anyhow::Result<()> {
    let mut pin = station.read_pin()?.unwrap_or_default();
    pin.move_to(epoch);
    station.write_pin(&pin)
}

/// Fails if the pin cannot be written, and changes nothing.
pub fn check_pin_access(station: &dyn Station) -> anyhow::Result<()> {
    station.write_pin(&station.read_pin()?.unwrap_or_default())
}

/// Returns the status of the running replica in the pinned epoch, and whether that took a restart.
/// An interruption between the change of the pin and that restart leaves it in another.
pub fn enter_pinned_epoch(station: &dyn Station) -> anyhow::Result<(GroupStatus, bool)> {
    let (status, pin) = (fetch_status(station)?, station.read_pin()?.unwrap_or_default());
    station.check_restart()?;
    let running = status.replica.epoch.id;
    if running == pin.epoch {
        return Ok((status, false));
    }
    ensure!(
        pin.earlier_epochs.contains(&running),
        "epoch_file pins epoch {}, but the replica runs in {running}. Run `root join` with the \
         right one",
        pin.epoch
    );
    Ok((restart_in_epoch(station, pin.epoch)?, true))
}

/// Restarts the replica, which pins `epoch`, and returns its first status.
pub fn restart_in_epoch(station: &dyn Station, epoch: EpochId) -> anyhow::Result<GroupStatus> {
    station.restart_replica()?;
    let deadline = station.read_monotonic_clock() + COMMAND_TIMEOUT;
    while station.read_monotonic_clock() < deadline {
        station.sleep(POLL_INTERVAL);
        if let Some(status) = fetch_status(station).ok().filter(|it| it.replica.epoch.id == epoch) {
            return Ok(status);
        }
    }
    bail!(
        "replica {} has not restarted on epoch {epoch} in {COMMAND_TIMEOUT:?}; see its log",
        station.get_id()
    )
}

/// Fails if leaving for `epoch` would stop all saving: the present epoch needs this voter, and
/// `epoch` is not known to have begun.
fn check_departure(
    station: &dyn Station,
    status: &GroupStatus,
    epoch: EpochId,
) -> anyhow::Result<()> {
    let (id, present) = (station.get_id(), &status.replica.epoch);
    let has_begun = (present.foreign_replicas.iter())
        .any(|it| it.epoch == epoch && (it.is_saving || it.newest_saved_cycle.is_some()));
    let is_needed = status.replica.leader.is_some()
        && !present.is_retired
        && list_voters(station, status).contains(&id)
        && count_spare_voters(station, status) == 0;
    ensure!(
        present.id == epoch || has_begun || !is_needed,
        "nothing was changed: epoch {} cannot save without replica {id}, which hears no replica \
         that has begun epoch {epoch}. Wait until `root resize` has retired the present epoch. To \
         join anyway, stop the replica first",
        present.id
    );
    Ok(())
}

pub fn join_epoch(station: &dyn Station, epoch: EpochId) -> anyhow::Result<()> {
    let state = if station.is_stopped() {
        move_pin(station, epoch)?;
        "is stopped, and will start in"
    } else {
        let status = fetch_status(station)?;
        check_departure(station, &status, epoch)?;
        station.check_restart()?;
        print_lost_changes(station, &status, Some(epoch))?;
        move_pin(station, epoch)?;
        if status.replica.epoch.id != epoch {
            restart_in_epoch(station, epoch)?;
        }
        "runs in"
    };
    station.print_line(&format!("Replica {} {state} epoch {epoch}.", station.get_id()))
}
