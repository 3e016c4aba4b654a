//! The request handlers that read the archive of a root replica.

use std::{
    io,
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use axum::{
    Extension, Json,
    extract::{Path, State, rejection::PathRejection},
    response::{IntoResponse, Response},
};
use serde::Deserialize;
use trackmesh_types::{Area, Cycle, Picture, TrackId};

use crate::{
    backlog::Answer,
    connection::Connection,
    encodings::{Encodings, Format, TiledPicture, View},
    error::ApiError,
    hub::Hub,
    message::{CHECKSUM_HEADER, Parameters, build_answer_response, build_job_response, parse_area},
    saved_epoch::{SavedEpoch, create_refill_error},
    timeline::{TimeLookup, TimelineJson},
};

const DEFAULT_TRACK_CYCLES: u64 = 3600;
const MAX_TRACK_CYCLES: u64 = 86_400;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SavedQuery {
    epoch: Option<String>,
    #[serde(default)]
    unconfirmed: bool,
    base: Option<u64>,
    base_checksum: Option<u32>,
    bbox: Option<String>,
    format: Option<Format>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TrackQuery {
    epoch: Option<String>,
    from: Option<u64>,
    to: Option<u64>,
    format: Option<Format>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EpochQuery {
    epoch: Option<String>,
}

pub async fn get_saved_range(
    State(hub): State<Arc<Hub>>,
    query: Parameters<EpochQuery>,
) -> Result<Response, ApiError> {
    let range = SavedEpoch::open(&hub, query?.epoch.as_deref()).await?.read_range().await?;
    if range.summary.is_start_missing() && !range.is_unrecoverable {
        return Err(create_refill_error());
    }
    let (first, last) = range.summary.cycles.map(RangeInclusive::into_inner).unzip();
    Ok(Json(serde_json::json!({ "first": first, "last": last })).into_response())
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TimelineQuery {
    epoch: Option<String>,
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
    let saved = SavedEpoch::open(&hub, query.epoch.as_deref()).await?;
    if !query.local {
        saved.read_range_up_to(Cycle(u64::MAX)).await?;
    }
    let exact_end = Cycle(if query.approximate { 0 } else { u64::MAX });
    let mut timeline = saved.read_timeline(Cycle(0)..exact_end).await?;
    if query.approximate {
        timeline.short_gaps.clear();
    }
    Ok(Json(timeline.into()))
}

pub async fn get_time_lookup(
    State(hub): State<Arc<Hub>>,
    time: Result<Path<i64>, PathRejection>,
    query: Parameters<EpochQuery>,
) -> Result<Json<TimeLookup>, ApiError> {
    let time = time?.0;
    let saved = SavedEpoch::open(&hub, query?.epoch.as_deref()).await?;
    let mut timeline = saved.read_timeline(Range::default()).await?;
    // A replica that lags or is cut off lacks the newest cycles. After the correction of clocks that
    // were ahead, those also show times before its newest picture.
    if timeline.spans.last().is_none_or(|span| span.get_last_time() < time)
        || timeline.find_spanned_cycle(time).is_none()
    {
        saved.read_range_up_to(Cycle(u64::MAX)).await?;
        timeline = saved.read_timeline(Range::default()).await?;
    }
    if let Some(cycle) = timeline.find_spanned_cycle(time) {
        timeline = saved.read_timeline(cycle..cycle + 1).await?;
    }
    let (lookup, summary) = (TimeLookup::new(&timeline, time), saved.read_range().await?.summary);
    let is_missing = match lookup.cycle {
        Some(cycle) => summary.missing_cycles.iter().any(|cycles| cycles.contains(&cycle)),
        None => lookup.previous_time.is_none() && summary.is_start_missing(),
    };
    if is_missing {
        return Err(ApiError::from_unavailable(format!(
            "this replica lacks its history at time {time}"
        )));
    }
    Ok(Json(TimeLookup { confirmed: saved.is_up_to_date(), ..lookup }))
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
    let saved =
        SavedEpoch::open_for_cycle(&hub, query.epoch.as_deref(), cycle, query.unconfirmed).await?;
    let encode = || encode_saved_picture(&saved, cycle, base, format, area);
    let (answer, checksum) = require_cycle(&saved, cycle, encode).await?;
    let headers = checksum.map(|checksum| [(CHECKSUM_HEADER, checksum)]);
    Ok((headers, build_answer_response(&hub, format, answer)).into_response())
}

/// Returns the saved picture of `cycle`.
pub async fn read_saved_picture(hub: &Arc<Hub>, cycle: Cycle) -> Result<Arc<Picture>, ApiError> {
    let saved = SavedEpoch::open(hub, None).await?;
    let load = || {
        let saved = saved.clone();
        hub.build_saved_answer(move |_| load_picture(&saved, cycle))
    };
    Ok(require_cycle(&saved, cycle, load).await?.picture.clone())
}

/// `read` returns `None` if this replica lacks `cycle`.
async fn require_cycle<T, F: Future<Output = Result<Option<T>, ApiError>>>(
    saved: &SavedEpoch,
    cycle: Cycle,
    read: impl Fn() -> F,
) -> Result<T, ApiError> {
    saved.fetch_replica_status().await?;
    let mut result = read().await?;
    if result.is_none() {
        // The archive may have gained the cycle since the first attempt.
        saved.read_range_up_to(cycle).await?;
        result = read().await?;
    }
    result
        .ok_or_else(|| ApiError::from_not_found(format!("this replica has no saved cycle {cycle}")))
}

/// Returns `None` if this replica lacks `cycle`, and a keyframe unless it has a picture with the
/// cycle and the checksum of `base`. A binary answer comes with its own checksum.
async fn encode_saved_picture(
    saved: &SavedEpoch,
    cycle: Cycle,
    base: Option<(Cycle, u32)>,
    format: Format,
    area: Area,
) -> Result<Option<(Answer, Option<u32>)>, ApiError> {
    let (hub, saved) = (&saved.hub, saved.clone());
    let build = move |hub: &Hub| {
        // In a replay the archive has just read `base`, and continues from there.
        let base = base.and_then(|(base_cycle, checksum)| {
            let base = load_picture(&saved, base_cycle).ok()?;
            base.filter(|base| base.compute_checksum(area) == checksum)
        });
        let Some(tiled) = load_picture(&saved, cycle)? else { return Ok(None) };
        let checksum = (format == Format::Binary).then(|| tiled.compute_checksum(area));
        let encodings = (hub.get_newest().map(|newest| newest.encodings.clone()))
            .filter(|newest| Arc::ptr_eq(&newest.tiled, &tiled))
            .unwrap_or_else(|| Encodings::new(&hub.backlog.meter, tiled).into());
        let changes = encodings.get_own_changes().clone();
        Ok(Some((encodings.build_answer(View { format, area, changes, base }), checksum)))
    };
    hub.build_saved_answer(build).await
}

fn load_picture(saved: &SavedEpoch, cycle: Cycle) -> io::Result<Option<Arc<TiledPicture>>> {
    let SavedEpoch { hub, history, is_current } = saved;
    // A replica that has left an epoch can have pulled the recent pictures of another.
    let mut tiled = (hub.find_recent_picture(cycle))
        .filter(|recent| *is_current && recent.picture.epoch == history.get_epoch());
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
    let saved = SavedEpoch::open(&hub, query.epoch.as_deref()).await?;
    let history = saved.history.clone();
    let (from, to) =
        saved.resolve_cycles(query.from, query.to, DEFAULT_TRACK_CYCLES).await?.into_inner();
    if to.cycles_since(from) > MAX_TRACK_CYCLES
        && from < saved.subtract_saved_cycles(to, MAX_TRACK_CYCLES).await?
    {
        return Err(ApiError::from_bad_request(format!(
            "from={from} and to={to} span more than {MAX_TRACK_CYCLES} saved cycles"
        )));
    }
    let format = query.format.unwrap_or(Format::Json);
    let build = move || history.read_track(id, from..=to)?.encode(id, format);
    build_job_response(&hub, format, build).await
}
