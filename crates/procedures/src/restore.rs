//! `root restore`. Its last step lets the replica start, so every earlier one can be repeated.

use anyhow::Context;
use trackmesh_archive::Restore;
use trackmesh_replication::EpochPin;
use trackmesh_types::{EpochId, NodeId};

use crate::{
    Completion, Directory, Station,
    backup::{copy_spool, describe_failure, print_summary},
    branch::{create_branch, find_time_ahead_of_clock},
    credentials::print_credentials,
    pin::{check_pin_access, check_pin_age, move_pin, print_epochs, read_newest_cycles},
    station::open_epochs,
};

/// Copies the archive from `backup`, and the pictures of partitions from `backup_spool`.
pub fn restore_station(
    station: &dyn Station,
    backup: &Directory,
    backup_spool: &Directory,
) -> anyhow::Result<Completion> {
    station.check_file_access()?;
    let result = copy_backup(station, backup, backup_spool);
    // The user of the replica can repeat a restore that has failed, too.
    let transfer_result = station.transfer_files();
    let restore = result?;
    transfer_result?;
    let is_complete = restore.summary.is_complete();
    if restore.summary.is_restore_pending {
        station.print_diagnostic(
            "error: the restore is not finished, so the replica does not start. Repair the backup \
             and run the command again, or run it again unchanged to accept the loss",
        );
    } else {
        print_credentials(station, restore.open_reader().ok())?;
        restore.finish_restore().context("cannot finish the restore")?;
    }
    print_epochs(station)?;
    Ok(if is_complete { Completion::Complete } else { Completion::Incomplete })
}

fn copy_backup(
    station: &dyn Station,
    backup: &Directory,
    backup_spool: &Directory,
) -> anyhow::Result<Restore> {
    let (archive, pin) = (station.open_archive(), station.read_pin()?);
    let pinned = pin.as_ref().map(|pin| pin.epoch);
    let mut restore = Restore::copy_epochs(&backup.files, &archive.files, pinned)
        .with_context(|| describe_failure(backup, &archive))?;
    print_summary(station, &restore.summary, backup, &archive)?;
    let damaged_segments = copy_spool(station, backup_spool, &station.open_spool())?;
    restore.summary.damaged_paths.extend(damaged_segments);
    restore.record_result().with_context(|| describe_failure(backup, &archive))?;
    if !restore.summary.is_restore_pending {
        if let Err(error) = check_pin_age(station) {
            station.print_diagnostic(&format!(
                "warning: {error:#}. Unless a majority runs, then start the replica and run `root \
                 recover`"
            ));
        } else if is_pinned(station, &restore, pin)? {
            begin_restored_epoch(station, &restore)?;
        }
    }
    Ok(restore)
}

/// Returns whether the station is to continue the epoch of `restore`. Without a pin, the operator has
/// yet to choose among several. An interrupted restore can have pinned an unused epoch after it.
fn is_pinned(
    station: &dyn Station,
    restore: &Restore,
    pin: Option<EpochPin>,
) -> anyhow::Result<bool> {
    let epoch = restore.get_epoch();
    let Some(pin) = pin else {
        return Ok(epoch == EpochId::RELEASED && restore.get_epoch_count() == 1);
    };
    Ok(pin.epoch == epoch
        || (pin.earlier_epochs.last() == Some(&epoch)
            && (read_newest_cycles(station)?.get(&pin.epoch))
                .is_some_and(|cycle| *cycle <= restore.get_newest_logged_cycle())))
}

/// The restore of an only member is a total one, so it begins an epoch.
fn begin_restored_epoch(station: &dyn Station, restore: &Restore) -> anyhow::Result<()> {
    let (id, epoch, stored) = (station.get_id(), restore.get_epoch(), open_epochs(station));
    let is_alone = |members: &[NodeId]| members.iter().all(|&member| member == id);
    if !is_alone(&station.list_configured_replicas())
        || !stored.read_members(epoch)?.is_some_and(|it| is_alone(&it))
    {
        return Ok(());
    }
    if let Err(error) = check_pin_access(station) {
        return station.print_line(&format!("Start the replica and run `root recover`: {error:#}"));
    }
    // An archive that was saved on a wrong clock looks the same, and must start without a further step.
    if let Some(time) = find_time_ahead_of_clock(station, restore.open_reader().ok()) {
        station.print_diagnostic(&format!(
            "warning: the clock is behind the newest picture, of Unix time {time}. If the clock is \
             wrong, correct it before the start, or cycles and track IDs of the lost history can repeat"
        ));
    }
    let mut branch = create_branch(station, &[], [id])?;
    branch.id = branch.id.into_recovered();
    branch.min_cycle = branch.min_cycle.max(restore.summary.newest_cycle.unwrap_or_default());
    stored.begin_epoch(epoch, &branch, None)?;
    move_pin(station, epoch)?;
    move_pin(station, branch.id)
}
