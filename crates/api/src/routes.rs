//! The request handlers. `openapi.yaml` describes them.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use axum::{
    Extension, Json, Router,
    body::Body,
    extract::{
        Path, Query, State,
        rejection::{PathRejection, QueryRejection},
    },
    http::header,
    middleware,
    response::{IntoResponse, Response},
    routing::get,
};
use bytes::Bytes;
use serde::Deserialize;
use tokio::time::Instant;
use trackmesh_types::{Changes, Cycle, NodeStatus, Scope, Timeline, TrackId};

use crate::{
    History, access,
    area::Area,
    connection::Connection,
    console,
    error::ApiError,
    hub::{Hub, lock_mutex, run_job},
    metrics,
    snapshot::{Format, View},
    stream::{Cursor, Selection, build_heartbeat_body},
    timeline::{TimeLookup, TimelineJson},
};

const LONG_POLL_TIMEOUT: Duration = Duration::from_secs(30);
/// A replica can learn that a picture is saved before its own archive has it.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(1);
const ARCHIVE_POLL_INTERVAL: Duration = Duration::from_millis(20);
const DEFAULT_TRACK_CYCLES: u64 = 3600;
const MAX_TRACK_CYCLES: u64 = 86_400;

type Parameters<T> = Result<Query<T>, QueryRejection>;

pub fn build_router(hub: Arc<Hub>) -> Router {
    Router::new()
        .route("/v1/picture", get(get_picture))
        .route("/v1/stream", get(get_stream))
        .route("/v1/heartbeats", get(get_heartbeats))
        .route("/v1/pictures", get(get_saved_range))
        .route("/v1/pictures/{cycle}", get(get_saved_picture))
        .route("/v1/timeline", get(get_timeline))
        .route("/v1/timeline/{time}", get(get_time_lookup))
        .route("/v1/tracks/{id}", get(get_track_history))
        .route("/v1/status", get(get_status))
        .route("/v1/console", get(console::get_settings))
        .route("/v1/coastline", get(console::get_coastline))
        .route("/metrics", get(metrics::get_metrics))
        .route_layer(middleware::from_fn_with_state(hub.clone(), access::check_access))
        .fallback(get(console::get_asset))
        .with_state(hub)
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
    after: Option<u64>,
    after_scope: Option<String>,
    bbox: Option<String>,
    format: Option<Format>,
    #[serde(default)]
    scope: ScopeFilter,
    base: Option<u64>,
}

impl LiveQuery {
    fn to_selection(&self, default_format: Format) -> Result<Selection, ApiError> {
        let is_global_only = self.scope == ScopeFilter::Global;
        let after_scope = (self.after_scope.as_deref().map(str::parse).transpose())
            .map_err(|error| ApiError::from_bad_request(format!("after_scope {error}")))?;
        let implied_scope = (is_global_only || self.base.is_some()).then_some(Scope::Global);
        Ok(Selection {
            format: self.format.unwrap_or(default_format),
            area: parse_area(self.bbox.as_deref())?,
            after: self.after.map(Cycle),
            after_scope: after_scope.or(implied_scope),
            is_global_only,
        })
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SavedQuery {
    bbox: Option<String>,
    format: Option<Format>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TrackQuery {
    from: Option<u64>,
    to: Option<u64>,
    format: Option<Format>,
}

fn parse_area(bbox: Option<&str>) -> Result<Area, ApiError> {
    bbox.map(str::parse).transpose().map_err(ApiError::from_bad_request)
}

fn build_response(format: Format, body: impl Into<Body>) -> Response {
    let content_type = match format {
        Format::Binary => "application/octet-stream",
        Format::Json => "application/json",
        Format::GeoJson => "application/geo+json",
    };
    ([(header::CONTENT_TYPE, content_type)], body.into()).into_response()
}

fn get_history(hub: &Hub) -> Result<Arc<dyn History>, ApiError> {
    let history = hub.history.clone();
    history.ok_or_else(|| ApiError::from_not_found("only a root replica keeps saved cycles"))
}

/// Fails while the replica fills in its history, because absent data then proves nothing.
async fn read_complete_range(hub: &Hub) -> Result<Option<RangeInclusive<Cycle>>, ApiError> {
    let history = get_history(hub)?;
    if !hub.is_history_complete().await? {
        return Err(ApiError::from_unavailable("this replica is still filling in its history"));
    }
    run_job(move || Ok(history.read_summary().cycles)).await
}

/// Returns the saved cycles of this replica, once they include every saved one up to `cycle`.
/// A replica that lags or is cut off would otherwise take the newest ones for absent.
async fn read_range_up_to(
    hub: &Hub,
    cycle: Cycle,
) -> Result<Option<RangeInclusive<Cycle>>, ApiError> {
    let has_cycle = |range: &Option<RangeInclusive<Cycle>>, cycle| {
        range.as_ref().is_some_and(|range| *range.end() >= cycle)
    };
    let range = read_complete_range(hub).await?;
    if has_cycle(&range, cycle) {
        return Ok(range);
    }
    let newest = hub.read_newest(None).await?;
    let deadline = Instant::now() + ARCHIVE_TIMEOUT;
    while newest.picture.scope == Scope::Global && Instant::now() < deadline {
        let range = read_complete_range(hub).await?;
        if has_cycle(&range, cycle.min(newest.picture.cycle)) {
            return Ok(range);
        }
        tokio::time::sleep(ARCHIVE_POLL_INTERVAL).await;
    }
    Err(ApiError::from_unavailable("this replica may lack the newest saved cycles"))
}

async fn get_picture(
    State(hub): State<Arc<Hub>>,
    Extension(connection): Extension<Connection>,
    query: Parameters<LiveQuery>,
) -> Result<Response, ApiError> {
    let selection = query?.to_selection(Format::Json)?;
    let Selection { format, area, .. } = selection;
    let Some(after) = selection.after else {
        let snapshot = hub.read_newest(area).await?;
        if selection.is_global_only && snapshot.picture.scope != Scope::Global {
            return Err(ApiError::from_unavailable("this node has only a partial picture"));
        }
        lock_mutex(&hub.scopes).record_delivery((connection.peer, format), snapshot.picture.cycle);
        let view =
            View { format, area, changes: Changes::from_picture(&snapshot.picture), base: None };
        return Ok(build_response(format, hub.encode_view(&snapshot, view).await?));
    };
    let mut cursor = Cursor::new(hub.clone(), connection, selection, None);
    // A replica gets every saved picture unasked. A radar holds only the last one that it pulled.
    if hub.history.is_some() {
        cursor.accept_any_age();
    }
    let deadline = Instant::now() + LONG_POLL_TIMEOUT;
    while Instant::now() < deadline {
        if let Some(bytes) = cursor.wait_for_picture().await? {
            return Ok(build_response(format, bytes));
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
    if query.base.is_some() && query.base != query.after {
        return Err(ApiError::from_bad_request("base must equal after"));
    }
    let body = Cursor::new(hub, connection, selection, query.base.map(Cycle)).into_body();
    Ok(match selection.format {
        Format::Binary => build_response(Format::Binary, body),
        _ => ([(header::CONTENT_TYPE, "application/x-ndjson")], body).into_response(),
    })
}

async fn get_heartbeats(State(hub): State<Arc<Hub>>) -> Response {
    build_response(Format::Binary, build_heartbeat_body(&hub))
}

async fn get_saved_range(State(hub): State<Arc<Hub>>) -> Result<Response, ApiError> {
    let (first, last) = read_complete_range(&hub).await?.map(|r| r.into_inner()).unzip();
    Ok(Json(serde_json::json!({ "first": first, "last": last })).into_response())
}

async fn read_timeline(hub: &Hub) -> Result<Timeline, ApiError> {
    read_complete_range(hub).await?;
    let history = get_history(hub)?;
    run_job(move || history.read_timeline()).await
}

async fn get_timeline(State(hub): State<Arc<Hub>>) -> Result<Json<TimelineJson>, ApiError> {
    Ok(Json(read_timeline(&hub).await?.into()))
}

async fn get_time_lookup(
    State(hub): State<Arc<Hub>>,
    time: Result<Path<i64>, PathRejection>,
) -> Result<Json<TimeLookup>, ApiError> {
    let time = time?.0;
    let mut timeline = read_timeline(&hub).await?;
    // A replica that lags or is cut off would take a time after its newest picture for a gap.
    if timeline.spans.last().is_none_or(|span| span.get_last_time() < time) {
        read_range_up_to(&hub, Cycle(u64::MAX)).await?;
        timeline = read_timeline(&hub).await?;
    }
    Ok(Json(TimeLookup::new(&timeline, time)))
}

async fn get_saved_picture(
    State(hub): State<Arc<Hub>>,
    cycle: Result<Path<u64>, PathRejection>,
    query: Parameters<SavedQuery>,
) -> Result<Response, ApiError> {
    let (cycle, query) = (Cycle(cycle?.0), query?);
    let (format, area) = (query.format.unwrap_or(Format::Json), parse_area(query.bbox.as_deref())?);
    let mut bytes = encode_saved_picture(&hub, cycle, format, area).await?;
    if bytes.is_empty() {
        // The archive may have gained the cycle since the first attempt.
        read_range_up_to(&hub, cycle).await?;
        bytes = encode_saved_picture(&hub, cycle, format, area).await?;
    }
    if bytes.is_empty() {
        return Err(ApiError::from_not_found(format!("this replica has no saved cycle {cycle}")));
    }
    Ok(build_response(format, bytes))
}

/// Returns no bytes if this replica lacks `cycle`.
async fn encode_saved_picture(
    hub: &Hub,
    cycle: Cycle,
    format: Format,
    area: Area,
) -> Result<Bytes, ApiError> {
    let history = get_history(hub)?;
    let mut picture = hub.find_recent_picture(cycle);
    let build = move || {
        if picture.is_none() {
            history.visit_pictures(cycle..=cycle, &mut |saved| picture = Some(saved))?;
        }
        let Some(picture) = picture else { return Ok(Vec::new()) };
        View { format, area, changes: Changes::from_picture(&picture), base: None }.encode(&picture)
    };
    hub.build_text_body(build).await
}

async fn get_track_history(
    State(hub): State<Arc<Hub>>,
    id: Result<Path<String>, PathRejection>,
    query: Parameters<TrackQuery>,
) -> Result<Response, ApiError> {
    let (id, query) = (id?.parse::<TrackId>().map_err(ApiError::from_bad_request)?, query?);
    let history = get_history(&hub)?;
    if query.from.zip(query.to).is_some_and(|(from, to)| from > to) {
        return Err(ApiError::from_bad_request("from must not be greater than to"));
    }
    let range = match query.to.or(query.from) {
        Some(cycle) => read_range_up_to(&hub, Cycle(cycle)).await?,
        None => read_complete_range(&hub).await?,
    };
    let (first, last) = range.map(RangeInclusive::into_inner).unwrap_or_default();
    let to = query.to.map_or(last, Cycle).min(last);
    let from = query.from.map_or(to - DEFAULT_TRACK_CYCLES, Cycle).max(first);
    if to.cycles_since(from) > MAX_TRACK_CYCLES {
        return Err(ApiError::from_bad_request(format!(
            "from={from} and to={to} span more than {MAX_TRACK_CYCLES} saved cycles"
        )));
    }
    let format = query.format.unwrap_or(Format::Json);
    let build = move || history.read_track(id, from..=to)?.encode(id, format);
    Ok(build_response(format, hub.build_text_body(build).await?))
}

async fn get_status(State(hub): State<Arc<Hub>>) -> Result<Json<NodeStatus>, ApiError> {
    hub.fetch_status().await.map(Json)
}
