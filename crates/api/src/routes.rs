//! The request handlers. `openapi.yaml` describes them.

use std::{sync::Arc, time::Duration};

use axum::{
    Extension, Json, Router,
    extract::State,
    http::{Method, StatusCode, Uri, header},
    middleware,
    response::{IntoResponse, Response},
    routing::get,
};
use serde::Deserialize;
use tokio::time::Instant;
use trackmesh_types::{Cursor, Cycle, NodeStatus, Scope};

use crate::{
    access,
    accounts::Account,
    annotations,
    archive_reads::{ArchiveReads, record_read},
    audit,
    connection::Connection,
    console,
    encodings::{Format, View},
    error::ApiError,
    hub::{Hub, Priority},
    message::{NoParameters, Parameters, build_answer_response, build_response, parse_area},
    metrics, partitions,
    position::Position,
    saved,
    stream::{PictureStream, Selection, build_heartbeat_body},
    users,
};

const LONG_POLL_TIMEOUT: Duration = Duration::from_secs(30);
/// A client that is at most this far ahead of an epoch waits for it.
const MAX_EPOCH_LEAD_CYCLES: u64 = 5;

pub fn build_router(hub: Arc<Hub>) -> Router {
    let record_read = middleware::from_fn_with_state(ArchiveReads::new(hub.clone()), record_read);
    Router::new()
        .route("/v1/pictures/{cycle}", get(saved::get_saved_picture))
        .route("/v1/tracks/{id}", get(saved::get_track_history))
        .route("/v1/visits", get(crate::visits::get_visits))
        .route("/v1/partitions/{id}", get(partitions::get_segment))
        .route_layer(record_read)
        .route("/v1/picture", get(get_picture))
        .route("/v1/stream", get(get_stream))
        .route("/v1/heartbeats", get(get_heartbeats))
        .route("/v1/pictures", get(saved::get_saved_range))
        .route("/v1/timeline", get(saved::get_timeline))
        .route("/v1/timeline/{time}", get(saved::get_time_lookup))
        .route("/v1/partitions", get(partitions::get_segments))
        .merge(users::build_router())
        .merge(audit::build_router())
        .merge(annotations::build_router())
        .route("/v1/status", get(get_status))
        .route("/v1/console", get(console::get_settings))
        .route("/v1/coastline", get(console::get_coastline))
        .route("/metrics", get(metrics::get_metrics))
        .method_not_allowed_fallback(refuse_method)
        .route_layer(middleware::from_fn_with_state(hub.clone(), access::check_access))
        .fallback(get(console::get_asset).fallback(refuse_method))
        .with_state(hub)
}

async fn refuse_method(method: Method, uri: Uri) -> ApiError {
    let message = format!("{} does not take the method {method}", uri.path());
    ApiError::new(StatusCode::METHOD_NOT_ALLOWED, message)
}

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum ScopeFilter {
    #[default]
    Any,
    Global,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct LiveQuery {
    cursor: Option<String>,
    after: Option<u64>,
    after_scope: Option<String>,
    bbox: Option<String>,
    format: Option<Format>,
    #[serde(default)]
    scope: ScopeFilter,
    base: Option<u64>,
    base_checksum: Option<u32>,
}

impl LiveQuery {
    fn to_selection(&self, default_format: Format) -> Result<Selection, ApiError> {
        Ok(Selection {
            format: self.format.unwrap_or(default_format),
            area: parse_area(self.bbox.as_deref())?,
            position: self.parse_position()?,
            is_global_only: self.scope == ScopeFilter::Global,
        })
    }

    fn parse_position(&self) -> Result<Position, ApiError> {
        let stated_scope = (self.after_scope.as_deref().map(str::parse).transpose())
            .map_err(|error| ApiError::from_bad_request(format!("after_scope {error}")))?;
        let is_global = self.scope == ScopeFilter::Global || self.base.is_some();
        let scope = stated_scope.or(is_global.then_some(Scope::Global));
        match (&self.cursor, self.after) {
            (None, None) => Ok(Position::Start),
            (None, Some(after)) => Ok(Position::After { cycle: Cycle(after), scope, served: None }),
            (Some(text), None) if stated_scope.is_none() => {
                Ok(Position::Cursor(text.parse().map_err(ApiError::from_bad_request)?))
            }
            (Some(_), _) => {
                Err(ApiError::from_bad_request("cursor excludes after and after_scope"))
            }
        }
    }
}

/// Fails if the client has had later cycles from another epoch, which would leave it without a
/// picture and without a reason.
fn check_epoch_order(hub: &Hub, position: Position) -> Result<(), ApiError> {
    let (Position::Cursor(Cursor { epoch, cycle, .. }), Some(newest)) =
        (position, hub.get_newest())
    else {
        return Ok(());
    };
    let id = newest.get_id();
    let current_cycle = id.cycle + newest.get_age().as_secs();
    if id.scope != Scope::Global
        || id.epoch == epoch
        || cycle <= current_cycle + MAX_EPOCH_LEAD_CYCLES
    {
        return Ok(());
    }
    let message = format!(
        "the cursor has cycle {cycle} of epoch {epoch}, and epoch {} is only at cycle {}; restart \
         the client, or run `root recover --min-cycle {cycle}`",
        id.epoch, id.cycle
    );
    Err(ApiError::new(StatusCode::CONFLICT, message))
}

async fn get_picture(
    State(hub): State<Arc<Hub>>,
    Extension(connection): Extension<Connection>,
    query: Parameters<LiveQuery>,
) -> Result<Response, ApiError> {
    let selection = query?.to_selection(Format::Json)?;
    if selection.get_priority() != Priority::High {
        connection.lower_priority().await;
    }
    let Selection { format, area, .. } = selection;
    check_epoch_order(&hub, selection.position)?;
    let Some(after) = selection.position.get_client_cycle() else {
        let snapshot = hub.read_newest(area).await?;
        if selection.is_global_only && snapshot.picture.scope != Scope::Global {
            return Err(ApiError::from_unavailable("this node has only a partial picture"));
        }
        hub.record_answer(snapshot.get_id(), Cursor::from_first_picture(snapshot.get_id()));
        let changes = snapshot.encodings.get_own_changes().clone();
        let view = View { format, area, changes, base: None };
        let answer = snapshot.encodings.prepare_answer(view).await?;
        return Ok(build_answer_response(&hub, format, answer));
    };
    let mut pictures = PictureStream::new(hub.clone(), selection);
    // A replica gets every saved picture unasked. A radar holds only the last one that it pulled.
    if hub.history.is_some() {
        pictures.accept_any_age();
    }
    let deadline = Instant::now() + LONG_POLL_TIMEOUT;
    while Instant::now() < deadline {
        if let Some((answer, _)) = pictures.wait_for_picture().await? {
            return Ok(build_answer_response(&hub, format, answer));
        }
    }
    Err(ApiError::from_unavailable(format!(
        "no picture after cycle {after} came within {LONG_POLL_TIMEOUT:?}"
    )))
}

async fn get_stream(
    State(hub): State<Arc<Hub>>,
    Extension(connection): Extension<Connection>,
    query: Parameters<LiveQuery>,
) -> Result<Response, ApiError> {
    let query = query?;
    let selection = query.to_selection(Format::Binary)?;
    if query.base.is_some() && query.base.map(Cycle) != selection.position.get_client_cycle() {
        return Err(ApiError::from_bad_request(
            "base must equal after, or the cycle of the cursor",
        ));
    }
    check_epoch_order(&hub, selection.position)?;
    if selection.get_priority() != Priority::High {
        connection.lower_priority().await;
    }
    let mut pictures = PictureStream::new(hub, selection);
    if let Some((cycle, checksum)) = query.base.map(Cycle).zip(query.base_checksum) {
        pictures.set_base(cycle, checksum).await?;
    }
    let body = pictures.into_body();
    Ok(match selection.format {
        Format::Binary => build_response(Format::Binary, body),
        _ => ([(header::CONTENT_TYPE, "application/x-ndjson")], body).into_response(),
    })
}

async fn get_heartbeats(State(hub): State<Arc<Hub>>, _: NoParameters) -> Response {
    build_response(Format::Binary, build_heartbeat_body(hub))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct StatusQuery {
    #[serde(default)]
    brief: bool,
}

async fn get_status(
    State(hub): State<Arc<Hub>>,
    Extension(account): Extension<Account>,
    query: Parameters<StatusQuery>,
) -> Result<Json<NodeStatus>, ApiError> {
    let (is_brief, mut status) = (query?.brief, hub.fetch_status().await?);
    status.replica.iter_mut().for_each(|replica| status.spool.extend_replica_status(replica));
    if is_brief || !access::is_account_current(&hub, &account).await {
        (status.neighbours, status.heads, status.radars) = Default::default();
    }
    Ok(Json(status))
}
