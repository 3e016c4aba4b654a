//! Serves the audit log, and adds to it the events that are not changes of the picture.

use std::{fs, sync::Arc, time::Duration};

use axum::{
    Extension, Json, Router,
    extract::{State, rejection::JsonRejection},
    http::StatusCode,
    response::{IntoResponse, Response},
    routing::{get, post},
};
use futures_util::future::join_all;
use serde::Deserialize;
use serde_json::json;
use trackmesh_formats::audit_json::AuditPageJson;
use trackmesh_types::{AuditEvent, AuditPage, Author, BoundingBox, Cycle, EditResult, Scope};

use crate::{
    accounts::SavedAccess,
    connection::Connection,
    edits::{limit_changes, send_edit},
    error::ApiError,
    hub::Hub,
    job::run_job,
    message::{NoParameters, Parameters},
    pending_events::{PendingEvent, create_spare_files, read_event_files},
    saved_epoch::{SavedEpoch, create_refill_error},
};

const MAX_CONCURRENT_EXPORTS: usize = 16;
const MAX_SELECTION_LENGTH: usize = 2000;
const SUBMISSION_INTERVAL: Duration = Duration::from_secs(1);
/// Leaves most of the edits of a picture to officers.
const MAX_SUBMISSION_COUNT: usize = 32;
/// An event whose write takes longer is also submitted to the majority.
pub const SLOW_WRITE_DURATION: Duration = Duration::from_millis(500);

pub fn build_router() -> Router<Arc<Hub>> {
    let exports = Router::new().route("/v1/exports", post(post_export));
    limit_changes(exports, MAX_CONCURRENT_EXPORTS).route("/v1/audit", get(get_audit_page))
}

/// Also returns whether the majority has confirmed that no newer state exists.
pub async fn read_saved_access(hub: &Hub) -> Result<(SavedAccess, bool), ApiError> {
    if hub.history.is_none() {
        return Err(ApiError::from_not_found("only a root replica keeps users and the audit log"));
    }
    let newest = hub.read_newest(Some(BoundingBox::EMPTY)).await.ok();
    let saved = hub.accounts.get_saved();
    let cycle = saved.cycle.ok_or_else(create_refill_error)?;
    let is_confirmed = newest.is_some_and(|newest| {
        newest.picture.scope == Scope::Global && newest.picture.cycle <= cycle
    });
    Ok((saved, is_confirmed))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AuditQuery {
    cycle: Option<u64>,
    epoch: Option<String>,
}

async fn get_audit_page(
    State(hub): State<Arc<Hub>>,
    Extension(connection): Extension<Connection>,
    query: Parameters<AuditQuery>,
) -> Result<Json<AuditPageJson>, ApiError> {
    let AuditQuery { cycle, epoch } = query?.0;
    connection.lower_priority().await;
    let archive = SavedEpoch::open(&hub, epoch.as_deref()).await?;
    let (page, is_confirmed) = if cycle.is_none() && archive.is_current {
        let (saved, is_confirmed) = read_saved_access(&hub).await?;
        (saved.state.audit, is_confirmed)
    } else {
        (read_archived_page(archive, cycle.map(Cycle)).await?, true)
    };
    Ok(Json(AuditPageJson::new(&page, is_confirmed)))
}

/// Without `cycle`, reads the newest picture. A picture that the node has pulled has no page, so
/// this never takes one from memory.
async fn read_archived_page(
    archive: SavedEpoch,
    cycle: Option<Cycle>,
) -> Result<AuditPage, ApiError> {
    let summary = archive.read_range_up_to(cycle.unwrap_or_default()).await?.summary;
    let cycle = cycle.or(summary.cycles.map(|cycles| *cycles.end())).unwrap_or_default();
    let SavedEpoch { hub, history, .. } = archive;
    let read_page = move || {
        let mut page = None;
        history.visit_pictures(cycle..=cycle, &mut |picture| {
            page = Some(picture.root_state.access.audit.clone());
        })?;
        Ok(page)
    };
    hub.run_slow_job(read_page).await?.ok_or_else(|| {
        ApiError::from_not_found(format!("cycle {cycle} was not saved, or has expired"))
    })
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ExportRequest {
    selection: String,
}

async fn post_export(
    State(hub): State<Arc<Hub>>,
    Extension(author): Extension<Author>,
    _: NoParameters,
    body: Result<Json<ExportRequest>, JsonRejection>,
) -> Result<Response, ApiError> {
    let selection = body?.0.selection;
    if selection.chars().count() > MAX_SELECTION_LENGTH || selection.contains(char::is_control) {
        return Err(ApiError::from_bad_request(format!(
            "selection must have at most {MAX_SELECTION_LENGTH} characters, and no control character"
        )));
    }
    let event = AuditEvent::new("archive.export", "archive").with_field("selection", "", selection);
    // A client that disconnects does not cancel the record.
    let cycle = tokio::spawn(store_event(hub, PendingEvent::new(author, event)))
        .await
        .map_err(std::io::Error::other)??;
    let status = if cycle.is_some() { StatusCode::OK } else { StatusCode::ACCEPTED };
    Ok((status, Json(json!({ "cycle": cycle }))).into_response())
}

/// Returns the cycle that holds `event`, or `None` if it waits on the disk for a majority.
async fn store_event(hub: Arc<Hub>, event: PendingEvent) -> Result<Option<Cycle>, ApiError> {
    match save_event(&hub, &event).await {
        Ok(cycle) => Ok(Some(cycle)),
        Err(_) => write_event(&hub, event).await.map(|()| None),
    }
}

/// Returns once `event` is on the disk, or else saved by a majority. Its answer must wait for that.
pub async fn record_event(hub: &Hub, author: Author, event: AuditEvent) -> Result<(), ApiError> {
    let event = PendingEvent::new(author, event);
    let save_after_delay = async {
        tokio::time::sleep(SLOW_WRITE_DURATION).await;
        save_event(hub, &event).await
    };
    // If both succeed, the leader ignores the later submission of the file.
    let write_result = tokio::select! {
        result = write_event(hub, event.clone()) => result,
        Ok(_) = save_after_delay => Ok(()),
    };
    match write_result {
        Err(error) => save_event(hub, &event).await.map(drop).map_err(|_| error),
        written => written,
    }
}

async fn save_event(hub: &Hub, event: &PendingEvent) -> EditResult {
    send_edit(hub, event.author.clone(), None, event.to_edit()).await
}

/// Runs `job` as one of `MAX_CONCURRENT_EVENT_WRITES`. If dropped while it waits, it never runs it.
pub async fn run_write_job<T: Send + 'static>(
    hub: &Hub,
    job: impl FnOnce() -> std::io::Result<T> + Send + 'static,
) -> Result<T, ApiError> {
    let permits = hub.event_write_permits.clone();
    let permit = permits.acquire_owned().await.map_err(std::io::Error::other)?;
    run_job(move || {
        let _permit = permit;
        job()
    })
    .await
}

async fn write_event(hub: &Hub, event: PendingEvent) -> Result<(), ApiError> {
    let directory = hub.config.audit_directory.clone();
    let write_file = move || event.write_file(&directory.ok_or(std::io::ErrorKind::NotFound)?);
    run_write_job(hub, write_file).await.map_err(|error| {
        tracing::debug!(?error, "cannot write an event for the audit log");
        ApiError::from_unavailable("this root has no majority, and its disk takes no audit event")
    })?;
    hub.event_written.notify_one();
    Ok(())
}

/// Runs on a root for as long as the server.
pub async fn submit_pending_events(hub: Arc<Hub>) {
    while let Some(directory) = hub.config.audit_directory.clone() {
        let read_files = move || {
            // It fails on a full disk, and is repeated.
            let _ = create_spare_files(&directory);
            read_event_files(&directory, MAX_SUBMISSION_COUNT)
        };
        let events = run_job(read_files).await;
        let submit_event = async |(path, event): (_, PendingEvent)| {
            if save_event(&hub, &event).await.is_ok() {
                // After a failure the event is submitted again, and the leader ignores it.
                let _ = run_job(move || fs::remove_file::<std::path::PathBuf>(path)).await;
            }
        };
        join_all(events.unwrap_or_default().into_iter().map(submit_event)).await;
        let _ = tokio::time::timeout(SUBMISSION_INTERVAL, hub.event_written.notified()).await;
    }
}
