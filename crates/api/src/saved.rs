//! The request handlers that read the archive of a root replica.

use std::{
    io,
    ops::{Range, RangeInclusive},
    sync::Arc,
    time::Duration,
};

use axum::{
    Extension, Json,
    extract::{Path, State, rejection::PathRejection},
    response::{IntoResponse, Response},
};
use serde::Deserialize;
use tokio::time::Instant;
use trackmesh_types::{
    Area, Cycle, PartialHistory, Picture, ReplicaState, ReplicaStatus, Scope, Timeline, TrackId,
};

use crate::{
    History, HistorySummary,
    backlog::Answer,
    connection::Connection,
    encodings::{Encodings, Format, TiledPicture, View},
    error::ApiError,
    hub::{Hub, run_job},
    message::{
        CHECKSUM_HEADER, NoParameters, Parameters, build_answer_response, build_job_response,
        parse_area,
    },
    timeline::{TimeLookup, TimelineJson},
};

/// A replica can learn that a picture is saved before its own archive has it.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(1);
const ARCHIVE_POLL_INTERVAL: Duration = Duration::from_millis(20);
const DEFAULT_TRACK_CYCLES: u64 = 3600;
const MAX_TRACK_CYCLES: u64 = 86_400;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SavedQuery {
    base: Option<u64>,
    base_checksum: Option<u32>,
    bbox: Option<String>,
    format: Option<Format>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TrackQuery {
    from: Option<u64>,
    to: Option<u64>,
    format: Option<Format>,
}

fn get_history(hub: &Hub) -> Result<Arc<dyn History>, ApiError> {
    let history = hub.history.clone();
    history.ok_or_else(|| ApiError::from_not_found("only a root replica keeps saved cycles"))
}

struct SavedRange {
    summary: HistorySummary,
    /// No replica has the missing cycles, so none could give a more complete answer.
    is_unrecoverable: bool,
}

fn create_refill_error() -> ApiError {
    ApiError::from_unavailable("this replica is still filling in its history")
}

/// Fails if the archive holds an abandoned or disputed history.
async fn fetch_replica_status(hub: &Hub) -> Result<Option<ReplicaStatus>, ApiError> {
    match hub.fetch_status().await?.replica {
        Some(ReplicaStatus { partial_history: Some(PartialHistory::Abandoned), .. }) => {
            Err(ApiError::from_unavailable("the history of this replica was abandoned"))
        }
        Some(ReplicaStatus { partial_history: Some(PartialHistory::Disputed), .. }) => Err(
            ApiError::from_unavailable("the replicas hold two histories, and need `root recover`"),
        ),
        replica => Ok(replica),
    }
}

/// Fails unless the archive knows its gaps, because absent data otherwise proves nothing.
async fn read_saved_range(hub: &Hub) -> Result<SavedRange, ApiError> {
    let history = get_history(hub)?;
    // A voter has neither state from the commit of an entry until its own sync of it.
    let deadline = Instant::now() + ARCHIVE_TIMEOUT;
    let replica = loop {
        let replica = fetch_replica_status(hub).await?.ok_or_else(create_refill_error)?;
        if replica.history_complete || replica.partial_history.is_some() {
            break replica;
        } else if replica.state == ReplicaState::Recovering || Instant::now() >= deadline {
            return Err(create_refill_error());
        }
        tokio::time::sleep(ARCHIVE_POLL_INTERVAL).await;
    };
    let is_unrecoverable = replica.partial_history == Some(PartialHistory::Unrecoverable);
    run_job(move || Ok(SavedRange { summary: history.read_summary(), is_unrecoverable })).await
}

/// Returns the saved cycles of this replica, once they reach the last saved one up to `cycle`.
/// A replica that lags or is cut off would otherwise take the newest ones for absent.
async fn read_range_up_to(hub: &Hub, cycle: Cycle) -> Result<SavedRange, ApiError> {
    let has_cycle = |range: &SavedRange, cycle| {
        range.summary.cycles.as_ref().is_some_and(|cycles| *cycles.end() >= cycle)
    };
    let range = read_saved_range(hub).await?;
    if has_cycle(&range, cycle) {
        return Ok(range);
    }
    let newest = hub.read_newest(None).await?;
    let deadline = Instant::now() + ARCHIVE_TIMEOUT;
    while newest.picture.scope == Scope::Global && Instant::now() < deadline {
        let range = read_saved_range(hub).await?;
        if has_cycle(&range, cycle.min(newest.picture.cycle)) {
            return Ok(range);
        }
        tokio::time::sleep(ARCHIVE_POLL_INTERVAL).await;
    }
    Err(ApiError::from_unavailable("this replica may lack the newest saved cycles"))
}

pub async fn get_saved_range(
    State(hub): State<Arc<Hub>>,
    _: NoParameters,
) -> Result<Response, ApiError> {
    let range = read_saved_range(&hub).await?;
    if range.summary.is_start_missing() && !range.is_unrecoverable {
        return Err(create_refill_error());
    }
    let (first, last) = range.summary.cycles.map(RangeInclusive::into_inner).unzip();
    Ok(Json(serde_json::json!({ "first": first, "last": last })).into_response())
}

async fn read_timeline(hub: &Hub, exact_cycles: Range<Cycle>) -> Result<Timeline, ApiError> {
    let spans_gaps = read_saved_range(hub).await?.is_unrecoverable;
    let history = get_history(hub)?;
    run_job(move || history.read_timeline(spans_gaps, exact_cycles)).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TimelineQuery {
    #[serde(default)]
    local: bool,
    #[serde(default)]
    approximate: bool,
}

pub async fn get_timeline(
    State(hub): State<Arc<Hub>>,
    query: Parameters<TimelineQuery>,
) -> Result<Json<TimelineJson>, ApiError> {
    let query = query?;
    if !query.local {
        read_range_up_to(&hub, Cycle(u64::MAX)).await?;
    }
    let exact_end = Cycle(if query.approximate { 0 } else { u64::MAX });
    Ok(Json(read_timeline(&hub, Cycle(0)..exact_end).await?.into()))
}

pub async fn get_time_lookup(
    State(hub): State<Arc<Hub>>,
    time: Result<Path<i64>, PathRejection>,
    _: NoParameters,
) -> Result<Json<TimeLookup>, ApiError> {
    let time = time?.0;
    let mut timeline = read_timeline(&hub, Range::default()).await?;
    // A replica that lags or is cut off lacks the newest cycles. After the correction of clocks that
    // were ahead, those also show times before its newest picture.
    if timeline.spans.last().is_none_or(|span| span.get_last_time() < time)
        || TimeLookup::new(&timeline, time).cycle.is_none()
    {
        read_range_up_to(&hub, Cycle(u64::MAX)).await?;
        timeline = read_timeline(&hub, Range::default()).await?;
    }
    if let Some(cycle) = TimeLookup::new(&timeline, time).cycle {
        timeline = read_timeline(&hub, cycle..cycle + 1).await?;
    }
    let (lookup, summary) =
        (TimeLookup::new(&timeline, time), read_saved_range(&hub).await?.summary);
    let is_missing = match lookup.cycle {
        Some(cycle) => summary.missing_cycles.iter().any(|cycles| cycles.contains(&cycle)),
        None => lookup.previous_time.is_none() && summary.is_start_missing(),
    };
    if is_missing {
        return Err(ApiError::from_unavailable(format!(
            "this replica lacks its history at time {time}"
        )));
    }
    Ok(Json(lookup))
}

pub async fn get_saved_picture(
    State(hub): State<Arc<Hub>>,
    Extension(connection): Extension<Connection>,
    cycle: Result<Path<u64>, PathRejection>,
    query: Parameters<SavedQuery>,
) -> Result<Response, ApiError> {
    let (cycle, query) = (Cycle(cycle?.0), query?);
    let (format, area) = (query.format.unwrap_or(Format::Json), parse_area(query.bbox.as_deref())?);
    let base = query.base.filter(|_| format == Format::Binary).map(Cycle).zip(query.base_checksum);
    connection.lower_priority().await;
    let encode = || encode_saved_picture(&hub, cycle, base, format, area);
    let (answer, checksum) = require_cycle(&hub, cycle, encode).await?;
    let headers = checksum.map(|checksum| [(CHECKSUM_HEADER, checksum)]);
    Ok((headers, build_answer_response(&hub, format, answer)).into_response())
}

/// Returns the saved picture of `cycle`.
pub async fn read_saved_picture(hub: &Arc<Hub>, cycle: Cycle) -> Result<Arc<Picture>, ApiError> {
    let history = get_history(hub)?;
    let load = || {
        let history = history.clone();
        hub.build_saved_answer(move |hub| load_picture(hub, &*history, cycle))
    };
    Ok(require_cycle(hub, cycle, load).await?.picture.clone())
}

/// `read` returns `None` if this replica lacks `cycle`.
async fn require_cycle<T, F: Future<Output = Result<Option<T>, ApiError>>>(
    hub: &Hub,
    cycle: Cycle,
    read: impl Fn() -> F,
) -> Result<T, ApiError> {
    fetch_replica_status(hub).await?;
    let mut result = read().await?;
    if result.is_none() {
        // The archive may have gained the cycle since the first attempt.
        read_range_up_to(hub, cycle).await?;
        result = read().await?;
    }
    result
        .ok_or_else(|| ApiError::from_not_found(format!("this replica has no saved cycle {cycle}")))
}

/// Returns `None` if this replica lacks `cycle`, and a keyframe unless it has a picture with the
/// cycle and the checksum of `base`. A binary answer comes with its own checksum.
async fn encode_saved_picture(
    hub: &Arc<Hub>,
    cycle: Cycle,
    base: Option<(Cycle, u32)>,
    format: Format,
    area: Area,
) -> Result<Option<(Answer, Option<u32>)>, ApiError> {
    let history = get_history(hub)?;
    let build = move |hub: &Hub| {
        // In a replay the archive has just read `base`, and continues from there.
        let base = base.and_then(|(base_cycle, checksum)| {
            let base = load_picture(hub, &*history, base_cycle).ok()?;
            base.filter(|base| base.compute_checksum(area) == checksum)
        });
        let Some(tiled) = load_picture(hub, &*history, cycle)? else { return Ok(None) };
        let checksum = (format == Format::Binary).then(|| tiled.compute_checksum(area));
        let encodings = (hub.get_newest().map(|newest| newest.encodings.clone()))
            .filter(|newest| Arc::ptr_eq(&newest.tiled, &tiled))
            .unwrap_or_else(|| Encodings::new(&hub.backlog.meter, tiled).into());
        let changes = encodings.get_own_changes().clone();
        Ok(Some((encodings.build_answer(View { format, area, changes, base }), checksum)))
    };
    hub.build_saved_answer(build).await
}

fn load_picture(
    hub: &Hub,
    history: &dyn History,
    cycle: Cycle,
) -> io::Result<Option<Arc<TiledPicture>>> {
    let mut tiled = hub.find_recent_picture(cycle);
    if tiled.is_none() {
        let mut keep = |saved| tiled = Some(TiledPicture::new(&hub.backlog.meter, saved));
        history.visit_pictures(cycle..=cycle, &mut keep)?;
    }
    Ok(tiled)
}

pub async fn get_track_history(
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
        None => read_saved_range(&hub).await?,
    };
    let is_start_missing = range.summary.is_start_missing();
    let (first, last) = range.summary.cycles.map(RangeInclusive::into_inner).unwrap_or_default();
    let to = query.to.map_or(last, Cycle).min(last);
    // Cycle numbers jump with a wrong clock, so their difference does not measure a range.
    let subtract_saved_cycles = |cycle_count| {
        let history = history.clone();
        hub.run_slow_job(move || history.subtract_saved_cycles(to, cycle_count))
    };
    let from = match query.from {
        Some(from) => Cycle(from),
        None => subtract_saved_cycles(DEFAULT_TRACK_CYCLES).await?,
    };
    if from < first && is_start_missing {
        return Err(ApiError::from_unavailable(format!(
            "this replica lacks its history before cycle {first}"
        )));
    }
    let from = from.max(first);
    if to.cycles_since(from) > MAX_TRACK_CYCLES
        && from < subtract_saved_cycles(MAX_TRACK_CYCLES).await?
    {
        return Err(ApiError::from_bad_request(format!(
            "from={from} and to={to} span more than {MAX_TRACK_CYCLES} saved cycles"
        )));
    }
    let format = query.format.unwrap_or(Format::Json);
    let build = move || history.read_track(id, from..=to)?.encode(id, format);
    build_job_response(&hub, format, build).await
}
