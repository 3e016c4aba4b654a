//! The outbox of a radar: takes a crew's changes of marks, and lists what has become of them.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use axum::{
    Json,
    extract::{Path, State, rejection::PathRejection},
    http::StatusCode,
    response::{IntoResponse, Response},
};
use serde_json::{Value, json};
use tokio::time::timeout;
use trackmesh_types::{
    Author, BoundingBox, CrewAnswer, CrewChange, CrewChangeId, CrewOutcome, Cycle, MarkPatch,
    Picture, Scope, TrackId, TrackReference, WRITE_TOKEN_ACCOUNT,
};

use crate::{
    error::ApiError,
    hub::Hub,
    job::run_job,
    message::NoParameters,
    outbox_store::{Contents, Entry, MAX_PENDING_COUNT, Outbox},
    snapshot::Snapshot,
};

/// A request waits this long for its outcome, and for a picture to take its conditions from.
const OUTCOME_TIMEOUT: Duration = Duration::from_secs(4);
const PICTURE_TIMEOUT: Duration = Duration::from_secs(2);

fn get_outbox(hub: &Hub) -> Result<Arc<Outbox>, ApiError> {
    hub.outbox.clone().ok_or_else(|| ApiError::from_not_found("only a radar has an outbox"))
}

pub async fn update_outbox<T: Send + 'static>(
    hub: &Arc<Hub>,
    update: impl FnOnce(&mut Contents) -> T + Send + 'static,
) -> Result<T, ApiError> {
    let (outbox, hub) = (get_outbox(hub)?, hub.clone());
    run_job(move || outbox.update_contents(|request| hub.send_request(request), update)).await
}

/// After a failed write the node repeats its request, and so gets the answer again.
pub async fn record_answer(hub: Arc<Hub>, answer: CrewAnswer) {
    if let Err(error) = update_outbox(&hub, |contents| contents.record_answer(answer)).await {
        tracing::warn!(?error, "cannot record the outcome of a change");
    }
}

/// `changes` of `None` removes the mark. Requests with one `nonce` are one change.
pub async fn submit_change(
    hub: &Arc<Hub>,
    author: Author,
    nonce: Option<u64>,
    (track, changes, expected): (TrackId, Option<MarkPatch>, MarkPatch),
) -> Result<Response, ApiError> {
    let author = Some(author.name).filter(|name| name != WRITE_TOKEN_ACCOUNT);
    let mut change = CrewChange { id: 0, author, track, changes, expected, reference: None };
    change.to_edit(track).validate().map_err(describe_invalid_change)?;
    let snapshot = find_picture(hub, track).await;
    let revision_cycle = snapshot.as_ref().map_or(Cycle(0), |it| it.get_saved_revision_cycle());
    let picture = snapshot.map(|snapshot| snapshot.picture.clone());
    change.reference = picture
        .as_ref()
        .and_then(|picture| Some(TrackReference::new(picture, picture.find_track(track)?)));
    let annotations = picture.map(|picture| picture.annotations.clone()).unwrap_or_default();
    let add_entry = move |contents: &mut Contents| {
        let mut entries = contents.entries.iter();
        if let Some(entry) = entries.find(|entry| nonce.is_some() && entry.nonce == nonce) {
            return Ok(entry.change.id);
        }
        if contents.list_pending().count() >= MAX_PENDING_COUNT {
            let message = format!("nothing was changed: {MAX_PENDING_COUNT} changes are pending");
            return Err(ApiError::new(StatusCode::TOO_MANY_REQUESTS, message));
        }
        change.complete_conditions(&contents.compute_known_mark(
            track,
            &annotations,
            revision_cycle,
        ));
        let elapsed = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        contents.max_id = (contents.max_id + 1).max(elapsed.as_millis() as u64);
        change.id = contents.max_id;
        contents.entries.push(Entry {
            change,
            time: elapsed.as_secs() as i64,
            nonce,
            outcome: None,
        });
        Ok(contents.max_id)
    };
    let id = update_outbox(hub, add_entry).await??;
    wait_for_outcome(hub, id).await
}

fn describe_invalid_change(text: String) -> ApiError {
    ApiError::from_bad_request(format!("nothing was changed: {text}"))
}

/// Returns a picture with `track` or its mark, or else any with the newest annotations that this
/// radar can have.
async fn find_picture(hub: &Hub, track: TrackId) -> Option<Arc<Snapshot>> {
    let has_track = |picture: &Picture| {
        picture.find_track(track).is_some()
            || picture.annotations.marks.find_record(track.0).is_some()
    };
    let known = hub.list_newest().into_iter().find(|snapshot| has_track(&snapshot.picture));
    if let Some(snapshot) = known.as_ref().filter(|snapshot| snapshot.get_age() < PICTURE_TIMEOUT) {
        return Some(snapshot.clone());
    }
    // Only its sources find the track of a partition's ID in the saved picture.
    let area = Some(BoundingBox::EMPTY).filter(|_| known.is_some() || !track.is_partial());
    let read = timeout(PICTURE_TIMEOUT, hub.read_newest(area)).await.ok().and_then(Result::ok);
    let is_sufficient = |picture: &Picture| {
        known.is_none() || picture.scope == Scope::Global && !track.is_partial()
    };
    let read = read.filter(|snapshot| is_sufficient(&snapshot.picture));
    read.or(known).or_else(|| hub.get_newest())
}

async fn wait_for_outcome(hub: &Hub, id: CrewChangeId) -> Result<Response, ApiError> {
    let find_outcome = |contents: &Result<Contents, String>| {
        contents.as_ref().ok()?.entries.iter().find(|entry| entry.change.id == id)?.outcome.clone()
    };
    let mut contents = get_outbox(hub)?.contents.subscribe();
    if hub.fetch_status().await.is_ok_and(|status| status.scope == Some(Scope::Global)) {
        let _ = timeout(OUTCOME_TIMEOUT, contents.wait_for(|c| find_outcome(c).is_some())).await;
    }
    let outcome = find_outcome(&contents.borrow());
    let status = match outcome {
        None => StatusCode::ACCEPTED,
        Some(CrewOutcome::Refused(_)) => StatusCode::CONFLICT,
        Some(_) => StatusCode::OK,
    };
    Ok((status, Json(describe_outcome(id, outcome.as_ref()))).into_response())
}

fn describe_outcome(id: CrewChangeId, outcome: Option<&CrewOutcome>) -> Value {
    json!({
        "id": id,
        "state": outcome.map_or("pending", CrewOutcome::get_name),
        "cycle": outcome.and_then(CrewOutcome::find_cycle),
        "error": outcome.and_then(CrewOutcome::find_error),
    })
}

pub async fn get_entries(
    State(hub): State<Arc<Hub>>,
    _: NoParameters,
) -> Result<Json<Value>, ApiError> {
    let describe_entry = |Entry { change, time, outcome, nonce }| {
        let mut value = describe_outcome(change.id, Option::as_ref(&outcome));
        value["time"] = json!(time);
        value["nonce"] = json!(Option::map(nonce, |nonce: u64| nonce.to_string()));
        value["author"] = json!(change.get_author_name());
        value["track"] = json!(change.track.to_string());
        value["changes"] = json!(change.changes);
        value
    };
    let entries = get_outbox(&hub)?.get_contents()?.entries;
    Ok(Json(json!({
        "changes": Vec::from_iter(entries.into_iter().map(describe_entry)),
        "saved_revision_cycle": hub.get_newest().and_then(|newest| newest.saved_revision_cycle),
    })))
}

pub async fn delete_entry(
    State(hub): State<Arc<Hub>>,
    id: Result<Path<CrewChangeId>, PathRejection>,
    _: NoParameters,
) -> Result<Json<Value>, ApiError> {
    let id = id?.0;
    let remove_entry = move |contents: &mut Contents| {
        contents.entries.retain(|entry| entry.change.id != id || entry.outcome.is_none());
        contents.list_pending().all(|entry| entry.change.id != id)
    };
    if update_outbox(&hub, remove_entry).await? {
        return Ok(Json(json!({})));
    }
    let message = format!("change {id} is pending, and the roots may already have it");
    Err(ApiError::new(StatusCode::CONFLICT, message))
}
