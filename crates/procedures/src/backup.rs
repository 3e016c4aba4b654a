//! `root backup`, and the reports on copies that `root restore` shares with it.

use std::time::Duration;

use anyhow::Context;
use trackmesh_archive::{ArchiveError, CopySummary, back_up_epochs};
use trackmesh_spool::{MANIFEST_PATH, copy_segments, update_manifest};
use trackmesh_types::{Cycle, EpochId, NodeId};

use crate::{
    Completion, Directory, Station,
    pin::format_cycle,
    requests::{fetch_status, join_ids},
};

/// A working disk writes a cycle that the majority has saved within this time.
const WRITE_TIMEOUT: Duration = Duration::from_secs(5);

/// Copies the archive to `backup`, and the pictures of partitions to `backup_spool`.
pub fn back_up_station(
    station: &dyn Station,
    backup: &Directory,
    backup_spool: &Directory,
) -> anyhow::Result<Completion> {
    let (epoch, saved_cycle, status_error) = match fetch_status(station) {
        Ok(status) => (status.replica.epoch.id, status.replica.newest_saved_cycle, None),
        Err(error) => {
            let epoch = station.read_pin()?.unwrap_or_default().epoch;
            (epoch, None, Some(error).filter(|_| !station.is_stopped()))
        }
    };
    let archive = station.open_archive();
    let summary = back_up_archive(station, &archive, backup, epoch, saved_cycle)
        .with_context(|| describe_failure(&archive, backup))?;
    print_summary(station, &summary, &archive, backup)?;
    let mut sources = list_history_sources(station);
    if !sources.is_empty() {
        station.sleep(WRITE_TIMEOUT);
        sources = list_history_sources(station);
    }
    if !sources.is_empty() {
        station.print_diagnostic(&format!(
            "error: the backup may lack saved cycles or pictures of partitions that this replica has \
             yet to fetch from replicas {}",
            join_ids(&sources)
        ));
    }
    let spool = station.open_spool();
    let damaged_segments = copy_spool(station, &spool, backup_spool)?;
    let lost_ids = update_manifest(spool.files.as_ref(), backup_spool.files.as_ref())
        .with_context(|| describe_failure(&spool, backup_spool))?;
    for id in &lost_ids {
        station.print_diagnostic(&format!(
            "error: the segment {id} in {0} is damaged or absent, and {1} cannot replace it. To \
             accept the loss, delete it and {0}/{MANIFEST_PATH}",
            backup_spool.name, spool.name
        ));
    }
    if let Some(error) = &status_error {
        station.print_diagnostic(&format!(
            "error: the backup may lack the newest saved cycles, because {error:#}. Run the command \
             as the user of the replica"
        ));
    }
    let is_complete = summary.is_complete()
        && damaged_segments.is_empty()
        && lost_ids.is_empty()
        && status_error.is_none()
        && sources.is_empty();
    Ok(if is_complete { Completion::Complete } else { Completion::Incomplete })
}

/// Returns the replicas from which the running one is fetching history.
fn list_history_sources(station: &dyn Station) -> Vec<NodeId> {
    let status = fetch_status(station).ok().filter(|status| !status.replica.is_only_checking);
    status.and_then(|status| status.history_sources).unwrap_or_default()
}

/// A running replica can serve saved cycles that its own disk lacks. They count as missing.
fn back_up_archive(
    station: &dyn Station,
    source: &Directory,
    destination: &Directory,
    epoch: EpochId,
    saved_cycle: Option<Cycle>,
) -> Result<CopySummary, ArchiveError> {
    let back_up = || back_up_epochs(&source.files, &destination.files, epoch);
    let mut summary = back_up()?;
    if summary.newest_cycle < saved_cycle {
        station.sleep(WRITE_TIMEOUT);
        let first_bytes = summary.copied_bytes;
        summary = back_up()?;
        summary.copied_bytes += first_bytes;
    }
    if let Some(last) = saved_cycle.filter(|_| summary.newest_cycle < saved_cycle) {
        summary.missing_cycles.push(summary.newest_cycle.unwrap_or(Cycle(0)) + 1..=last);
    }
    Ok(summary)
}

pub fn describe_failure(source: &Directory, destination: &Directory) -> String {
    format!("cannot copy {} to {}", source.name, destination.name)
}

/// Copies the recorded pictures of partitions. Returns the names of the unreadable segments.
pub fn copy_spool(
    station: &dyn Station,
    source: &Directory,
    destination: &Directory,
) -> anyhow::Result<Vec<String>> {
    let (copied_count, unreadable_ids) =
        copy_segments(source.files.as_ref(), destination.files.as_ref())
            .with_context(|| describe_failure(source, destination))?;
    if copied_count > 0 {
        station.print_line(&format!("Copied {copied_count} segments of partial pictures."))?;
    }
    for id in &unreadable_ids {
        station.print_diagnostic(&format!(
            "error: the segment {id} in {} is damaged or absent",
            source.name
        ));
    }
    Ok(unreadable_ids.iter().map(ToString::to_string).collect())
}

pub fn print_summary(
    station: &dyn Station,
    summary: &CopySummary,
    source: &Directory,
    destination: &Directory,
) -> anyhow::Result<()> {
    let (source, destination) = (&source.name, &destination.name);
    station.print_line(&format!(
        "Copied {} bytes to {destination}. Newest cycle: {}.",
        summary.copied_bytes,
        format_cycle(summary.newest_cycle)
    ))?;
    let print_error = |text: String| station.print_diagnostic(&format!("error: {text}"));
    for path in &summary.damaged_paths {
        print_error(format!("{source}/{path} is damaged, unreadable or absent"));
    }
    for path in &summary.unrepaired_paths {
        print_error(format!("{destination}/{path} is damaged, and {source} cannot replace it"));
    }
    for cycles in &summary.missing_cycles {
        let first =
            if cycles.start().0 > 1 { format!("from {} ", cycles.start()) } else { String::new() };
        print_error(format!("{destination} lacks the saved cycles {first}up to {}", cycles.end()));
    }
    if summary.newest_cycle.is_none() {
        print_error(format!("{source} holds no saved cycle"));
    }
    Ok(())
}
