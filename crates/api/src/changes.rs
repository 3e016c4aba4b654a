//! Finds the ends and origins that a client has skipped, in memory or in the archive.

use std::{sync::Arc, time::Duration};

use tokio::time::{Instant, sleep};
use trackmesh_types::{
    ChangeLog, Changes, Cycle, MAX_SKIPPED_CYCLES, PartialHistory, Picture, Publication, Scope,
};

use crate::{History, NodeRequest, error::ApiError, hub::Hub, job::run_job};

/// How long a client with `after` waits for the archive to get the pictures that it skipped.
const CLIENT_ARCHIVE_TIMEOUT: Duration = Duration::from_secs(1);
/// Equals [`CLIENT_ARCHIVE_TIMEOUT`] for a radar, whose clients cannot try another replica.
const RADAR_ARCHIVE_TIMEOUT: Duration = Duration::from_secs(10);
const ARCHIVE_RETRY_INTERVAL: Duration = Duration::from_millis(25);

/// Returns the changes from cycle `after` of its scope to `publication`, or a reset if unknown.
pub async fn collect_changes(
    hub: &Hub,
    publication: &Publication,
    after: Cycle,
) -> Result<Changes, ApiError> {
    let picture = &publication.picture;
    let mut changes = publication.change_log.collect_changes(after, picture);
    if changes.is_none()
        && picture.cycle.cycles_since(after) <= MAX_SKIPPED_CYCLES
        && let Some(history) = hub.history.as_ref().filter(|_| picture.scope == Scope::Global)
    {
        let log = read_change_log(hub, history, picture, after, CLIENT_ARCHIVE_TIMEOUT).await?;
        changes = log
            .collect_changes(after, picture)
            .filter(|_| !log.may_be_abandoned(Scope::Global, after));
    }
    Ok(changes.unwrap_or_else(|| Changes::from_reset(picture)))
}

/// Sends the node the archived changes from cycle `after` to `picture`, which a radar needs.
pub async fn restore_changes(hub: Arc<Hub>, picture: Arc<Picture>, after: Cycle) {
    // The node repeats its request for as long as the changes are missing.
    let (Some(history), Ok(_guard)) = (&hub.history, hub.restore_mutex.try_lock()) else { return };
    let result = read_change_log(&hub, history, &picture, after, RADAR_ARCHIVE_TIMEOUT).await;
    hub.send_request(NodeRequest::ArchivedChanges { after, log: result.unwrap_or_default() });
}

/// Covers the pictures that this replica saved before its start or while it was catching up.
/// The result lacks changes only if no replica has them.
async fn read_change_log(
    hub: &Hub,
    history: &Arc<dyn History>,
    picture: &Arc<Picture>,
    after: Cycle,
    timeout: Duration,
) -> Result<ChangeLog, ApiError> {
    // A replica that catches up publishes its newest picture before it has archived the rest.
    let deadline = Instant::now() + timeout;
    while Instant::now() < deadline {
        let replica = hub.fetch_status().await?.replica;
        let (is_complete, partial) =
            replica.map_or((false, None), |it| (it.history_complete, it.partial_history));
        let is_unrecoverable = partial == Some(PartialHistory::Unrecoverable);
        let is_final = (is_complete || is_unrecoverable)
            && has_previous_cycle(history.clone(), picture).await?;
        let (history, last_cycle) = (history.clone(), picture.cycle - 1);
        let read = move || {
            let mut log = ChangeLog::default();
            let mut read_from = |first_cycle| {
                history.visit_pictures(first_cycle..=last_cycle, &mut |it| log.record_picture(&it))
            };
            // The picture of `after` only shows its epoch.
            let result = read_from(after).or_else(|_| read_from(after + 1));
            Ok((log, result.is_ok()))
        };
        let (mut log, is_read) = hub.run_slow_job(read).await?;
        log.record_picture(picture);
        if (is_final && (is_read || is_unrecoverable))
            || log.has_changes(after, picture)
            || log.may_be_abandoned(Scope::Global, after)
        {
            return Ok(log);
        }
        sleep(ARCHIVE_RETRY_INTERVAL).await;
    }
    Err(ApiError::from_unavailable(format!(
        "this replica is still filling in its history after cycle {after}"
    )))
}

/// Returns whether `history` reaches the saved picture before `picture`.
async fn has_previous_cycle(
    history: Arc<dyn History>,
    picture: &Picture,
) -> Result<bool, ApiError> {
    let cycles = run_job(move || Ok(history.read_summary().cycles)).await?;
    Ok(cycles.map(|cycles| *cycles.end()) >= picture.previous_cycle)
}
