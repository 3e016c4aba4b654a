//! The request handlers that read and change marks, zones and alarms.

use std::sync::Arc;

use axum::{
    Extension, Json, Router,
    body::Bytes,
    extract::{
        Path, State,
        rejection::{BytesRejection, JsonRejection, PathRejection},
    },
    http::{HeaderMap, HeaderValue},
    response::Response,
    routing::{delete, get, patch, post, put},
};
use serde::{Deserialize, de::DeserializeOwned};
use trackmesh_formats::{
    annotations_json::{AnnotationsJson, ZoneJson},
    correction_json::RequestJson,
};
use trackmesh_types::{
    AnnotationEdit, BoundingBox, ChangeId, Classification, Cycle, Edit, EditError, MarkPatch,
    TrackId,
};

use crate::{
    accounts::Account,
    connection::Connection,
    edits::{self, convert_error},
    encodings::Format,
    error::ApiError,
    hub::Hub,
    message::{NoParameters, Parameters, build_job_response},
    outbox,
    saved::read_saved_picture,
};

/// A change takes about a cycle, so this also limits their rate.
const MAX_CONCURRENT_CHANGES: usize = 16;

type Body<T> = Result<Json<T>, JsonRejection>;
type ChangeResult = Result<Response, ApiError>;

pub fn build_router() -> Router<Arc<Hub>> {
    let changes = Router::new()
        .route("/v1/marks/{track}", patch(patch_mark).delete(delete_mark))
        .route("/v1/zones/{id}", put(put_zone).delete(delete_zone))
        .route("/v1/corrections/{id}", put(put_correction).delete(delete_correction))
        .route("/v1/acknowledgements", post(post_acknowledgement))
        .route("/v1/outbox/{id}", delete(outbox::delete_entry));
    edits::limit_changes(changes, MAX_CONCURRENT_CHANGES)
        .route("/v1/outbox", get(outbox::get_entries))
        .route("/v1/annotations", get(get_annotations))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AnnotationsQuery {
    cycle: Option<u64>,
}

async fn get_annotations(
    State(hub): State<Arc<Hub>>,
    Extension(connection): Extension<Connection>,
    query: Parameters<AnnotationsQuery>,
) -> Result<Response, ApiError> {
    let cycle = query?.cycle.map(Cycle);
    connection.lower_priority().await;
    let picture = match cycle {
        Some(cycle) => read_saved_picture(&hub, cycle).await?,
        // A radar fetches all annotations for this area, and no track.
        None => hub.read_newest(Some(BoundingBox::EMPTY)).await?.picture.clone(),
    };
    let encode = move || Ok(serde_json::to_vec(&AnnotationsJson::new(&picture))?);
    build_job_response(&hub, Format::Json, encode).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct MarkRequest {
    name: Option<String>,
    classification: Option<Classification>,
    note: Option<String>,
    watched: Option<bool>,
    #[serde(default)]
    expected: MarkPatch,
}

async fn patch_mark(
    State(hub): State<Arc<Hub>>,
    Extension(account): Extension<Account>,
    headers: HeaderMap,
    track: Result<Path<String>, PathRejection>,
    _: NoParameters,
    body: Body<MarkRequest>,
) -> ChangeResult {
    let MarkRequest { name, classification, note, watched, expected } = body?.0;
    let [changes, expected] =
        [MarkPatch { name, classification, note, watched }, expected].map(trim_text_fields);
    submit_edit(
        &hub,
        account,
        &headers,
        AnnotationEdit::Mark { track: parse_track(track)?, changes, expected },
    )
    .await
}

fn trim_text_fields(patch: MarkPatch) -> MarkPatch {
    let [name, note] = [patch.name, patch.note].map(|text| Some(text?.trim().to_owned()));
    MarkPatch { name, note, ..patch }
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct MarkCondition {
    expected: MarkPatch,
}

async fn delete_mark(
    State(hub): State<Arc<Hub>>,
    Extension(account): Extension<Account>,
    headers: HeaderMap,
    track: Result<Path<String>, PathRejection>,
    _: NoParameters,
    body: Result<Bytes, BytesRejection>,
) -> ChangeResult {
    let expected = trim_text_fields(parse_optional_body::<MarkCondition>(body)?.expected);
    submit_edit(
        &hub,
        account,
        &headers,
        AnnotationEdit::RemoveMark { track: parse_track(track)?, expected },
    )
    .await
}

fn parse_optional_body<T: Default + DeserializeOwned>(
    body: Result<Bytes, BytesRejection>,
) -> Result<T, JsonRejection> {
    let bytes = body?;
    Ok(if bytes.is_empty() { T::default() } else { Json::from_bytes(&bytes)?.0 })
}

fn parse_track(path: Result<Path<String>, PathRejection>) -> Result<TrackId, ApiError> {
    path?.parse().map_err(ApiError::from_bad_request)
}

async fn put_zone(
    State(hub): State<Arc<Hub>>,
    Extension(account): Extension<Account>,
    headers: HeaderMap,
    id: Result<Path<u64>, PathRejection>,
    query: Parameters<ZoneCondition>,
    body: Body<ZoneJson>,
) -> ChangeResult {
    let (id, zone) = (id?.0, body?.0);
    if zone.id.is_some_and(|stated_id| stated_id != id) {
        return Err(ApiError::from_bad_request(format!("id differs from {id} in the path")));
    }
    let fields = Some(zone.to_fields().map_err(|text| convert_error(EditError::Invalid(text)))?);
    let expected_revision = combine_revisions(query, zone.revision)?;
    submit_edit(&hub, account, &headers, AnnotationEdit::Zone { id, fields, expected_revision })
        .await
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct ZoneCondition {
    revision: Option<u64>,
}

/// Returns the revision that the query or the body states.
fn combine_revisions(
    query: Parameters<ZoneCondition>,
    body_revision: Option<u64>,
) -> Result<Option<u64>, ApiError> {
    match (query?.revision, body_revision) {
        (Some(first), Some(second)) if first != second => Err(ApiError::from_bad_request(format!(
            "revision is {first} in the query and {second} in the body"
        ))),
        (first, second) => Ok(first.or(second)),
    }
}

async fn delete_zone(
    State(hub): State<Arc<Hub>>,
    Extension(account): Extension<Account>,
    headers: HeaderMap,
    id: Result<Path<u64>, PathRejection>,
    query: Parameters<ZoneCondition>,
    body: Result<Bytes, BytesRejection>,
) -> ChangeResult {
    let body_revision = parse_optional_body::<ZoneCondition>(body)?.revision;
    let (id, expected_revision) = (id?.0, combine_revisions(query, body_revision)?);
    submit_edit(
        &hub,
        account,
        &headers,
        AnnotationEdit::Zone { id, fields: None, expected_revision },
    )
    .await
}

async fn put_correction(
    State(hub): State<Arc<Hub>>,
    Extension(account): Extension<Account>,
    headers: HeaderMap,
    id: Result<Path<u64>, PathRejection>,
    _: NoParameters,
    body: Body<RequestJson>,
) -> ChangeResult {
    let request = body?.0.to_request().map_err(|text| convert_error(EditError::Invalid(text)))?;
    submit_edit(&hub, account, &headers, AnnotationEdit::Correct { id: id?.0, request }).await
}

async fn delete_correction(
    State(hub): State<Arc<Hub>>,
    Extension(account): Extension<Account>,
    headers: HeaderMap,
    id: Result<Path<u64>, PathRejection>,
    _: NoParameters,
) -> ChangeResult {
    submit_edit(&hub, account, &headers, AnnotationEdit::UndoCorrection { id: id?.0 }).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AcknowledgementRequest {
    alarms: Vec<u64>,
}

async fn post_acknowledgement(
    State(hub): State<Arc<Hub>>,
    Extension(account): Extension<Account>,
    headers: HeaderMap,
    _: NoParameters,
    body: Body<AcknowledgementRequest>,
) -> ChangeResult {
    submit_edit(&hub, account, &headers, AnnotationEdit::Acknowledge { alarms: body?.0.alarms })
        .await
}

fn parse_change_id(value: &HeaderValue) -> Result<ChangeId, ApiError> {
    let parts = value.to_str().ok().and_then(|text| text.split_once('-'));
    match parts.map(|(cycle, nonce)| (cycle.parse(), nonce.parse())) {
        Some((Ok(cycle), Ok(nonce))) => Ok(ChangeId { saved_cycle: Cycle(cycle), nonce }),
        _ => Err(ApiError::from_bad_request(format!(
            "Change-Id is {value:?}; expected CYCLE-NONCE, two unsigned 64-bit decimal numbers"
        ))),
    }
}

async fn submit_edit(
    hub: &Arc<Hub>,
    account: Account,
    headers: &HeaderMap,
    edit: AnnotationEdit,
) -> ChangeResult {
    let change_id = headers.get("change-id").map(parse_change_id).transpose()?;
    let nonce = change_id.map(|id| id.nonce);
    match edit {
        AnnotationEdit::Mark { track, changes, expected } if hub.outbox.is_some() => {
            return outbox::submit_change(
                hub,
                account.author,
                nonce,
                (track, Some(changes), expected),
            )
            .await;
        }
        AnnotationEdit::RemoveMark { track, expected } if hub.outbox.is_some() => {
            return outbox::submit_change(hub, account.author, nonce, (track, None, expected))
                .await;
        }
        AnnotationEdit::Mark { track, .. } if track.is_partial() && !has_mark(hub, track) => {
            let text = format!("track {track} has the ID of a partition, which only a radar marks");
            return Err(convert_error(EditError::Invalid(text)));
        }
        _ => edit.validate().map_err(|text| convert_error(EditError::Invalid(text)))?,
    }
    let edit = match change_id {
        Some(id) => Edit::IdentifiedAnnotation(id, edit),
        None => Edit::Annotation(edit),
    };
    edits::submit_edit(hub, account, edit).await
}

fn has_mark(hub: &Hub, track: TrackId) -> bool {
    hub.get_newest()
        .is_some_and(|newest| newest.picture.annotations.marks.find_record(track.0).is_some())
}
