//! Tells the operator which confirmed changes stay behind in an epoch that is given up.

use std::sync::Arc;

use anyhow::{Context, ensure};
use trackmesh_replication::GroupStatus;
use trackmesh_types::{AuditRecord, Cycle, EpochId, FieldChange};

use crate::{Station, station::open_epochs};

/// The records of these actions change nothing that a picture holds.
const READ_ACTION_PREFIXES: [&str; 2] = ["archive.", "user.login"];

/// Prints the changes in the epoch of `status` that `kept_epoch` lacks. Without `kept_epoch`, prints
/// those that any other epoch lacks, and all if none is heard.
pub fn print_lost_changes(
    station: &dyn Station,
    status: &GroupStatus,
    kept_epoch: Option<EpochId>,
) -> anyhow::Result<()> {
    let (epoch, newest_cycle) = (status.replica.epoch.id, status.replica.newest_saved_cycle);
    // A member that is catching up has less of its epoch than the others.
    let find_common_cycle = |kept: EpochId| {
        status.common_cycles.iter().filter(|(id, _)| *id == kept).map(|&(_, cycle)| cycle).max()
    };
    let heard = status.replica.epoch.foreign_replicas.iter();
    let kept_epochs = heard.filter(|it| it.newest_saved_cycle.is_some()).map(|it| it.epoch);
    let kept_epochs = kept_epochs.filter(|&id| kept_epoch.is_none_or(|kept| kept == id));
    let common_cycle = match kept_epochs.map(find_common_cycle).min() {
        None if kept_epoch.is_some() => return Ok(()),
        cycle => cycle.flatten(),
    };
    let Some(newest_cycle) = newest_cycle.filter(|&cycle| Some(cycle) > common_cycle) else {
        return Ok(());
    };
    station.print_line(&match common_cycle {
        Some(cycle) => format!(
            "Only epoch {epoch} has its cycles after {cycle}, up to {newest_cycle}, and the changes \
             that were confirmed in them. Repeat those that are to remain:"
        ),
        None => format!(
            "No other epoch is known to share a cycle with epoch {epoch}, so any of its changes may \
             be missing there:"
        ),
    })?;
    let mut records = Vec::new();
    let result = read_records(station, epoch, common_cycle, newest_cycle, &mut records);
    records.retain(|it| !READ_ACTION_PREFIXES.iter().any(|&p| it.event.action.starts_with(p)));
    records.iter().rev().try_for_each(|record| station.print_line(&format_record(record)))?;
    match result {
        Ok(()) if records.is_empty() => station.print_line("- none"),
        Ok(()) => Ok(()),
        Err(error) => station.print_line(&format!("- earlier changes are unknown: {error:#}")),
    }
}

/// Appends the audit records after `common_cycle` to `records`, newest first.
fn read_records(
    station: &dyn Station,
    epoch: EpochId,
    common_cycle: Option<Cycle>,
    newest_cycle: Cycle,
    records: &mut Vec<Arc<AuditRecord>>,
) -> anyhow::Result<()> {
    let reader = open_epochs(station).open_epoch_with_tail(epoch)?;
    let reader = reader.with_context(|| format!("the archive lacks epoch {epoch}"))?;
    let mut page_cycle = Some(newest_cycle);
    while let Some(cycle) = page_cycle.filter(|&cycle| Some(cycle) > common_cycle) {
        let picture = reader.read_picture(cycle)?;
        let picture = picture.with_context(|| format!("the archive lacks cycle {cycle}"))?;
        let page = &picture.root_state.access.audit;
        let lost = page.records.iter().rev().filter(|record| Some(record.cycle) > common_cycle);
        records.extend(lost.cloned());
        ensure!(page.earlier_cycle < page_cycle, "the audit page of cycle {cycle} is damaged");
        page_cycle = page.earlier_cycle;
    }
    Ok(())
}

/// Escapes control characters, so that no text of a user adds a line or drives the terminal.
fn format_record(AuditRecord { cycle, author, event, .. }: &AuditRecord) -> String {
    let format_field =
        |FieldChange { name, old, new }: &FieldChange| format!(", {name}: {old:?} -> {new:?}");
    format!(
        "- cycle {cycle}, {}: {} {}{}",
        author.name.escape_debug(),
        event.action,
        event.subject.escape_debug(),
        String::from_iter(event.fields.iter().map(format_field))
    )
}
