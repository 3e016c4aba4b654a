//! `/v1/visits`: the tracks that were in a circle, or had an address.

use std::{io, sync::Arc};

use axum::{extract::State, response::Response};
use serde::Deserialize;
use trackmesh_formats::visits::VisitsJson;
use trackmesh_index::IndexError;
use trackmesh_types::{Domain, TransponderId, VisitQuery};

use crate::{
    archive::convert_error,
    encodings::Format,
    error::ApiError,
    hub::Hub,
    message::{Parameters, build_job_response},
    saved_epoch::SavedEpoch,
};

const DEFAULT_CYCLE_COUNT: u64 = 3600;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct VisitParameters {
    epoch: Option<String>,
    from: Option<u64>,
    to: Option<u64>,
    circle: Option<String>,
    mmsi: Option<String>,
    icao: Option<String>,
    domain: Option<Domain>,
}

pub async fn get_visits(
    State(hub): State<Arc<Hub>>,
    parameters: Parameters<VisitParameters>,
) -> Result<Response, ApiError> {
    let VisitParameters { epoch, from, to, circle, mmsi, icao, domain } = parameters?.0;
    let circle = circle.map(|text| text.parse()).transpose().map_err(ApiError::from_bad_request)?;
    let address = match (mmsi, icao) {
        (Some(_), Some(_)) => Err("mmsi excludes icao".to_owned()),
        (Some(text), None) => TransponderId::parse_mmsi(&text).map(Some),
        (None, Some(text)) => TransponderId::parse_icao(&text).map(Some),
        (None, None) if circle.is_none() => Err("give circle, mmsi or icao".to_owned()),
        (None, None) => Ok(None),
    };
    let address = address.map_err(ApiError::from_bad_request)?;
    let saved = SavedEpoch::open(&hub, epoch.as_deref()).await?;
    let index = (saved.history.get_index())
        .ok_or_else(|| ApiError::from_not_found("this node has no index of its saved cycles"))?;
    // An open end means the newest cycle of the majority, which a lagging replica must not omit.
    let cycles = saved.resolve_cycles(from, to.or(Some(u64::MAX)), DEFAULT_CYCLE_COUNT).await?;
    let (from, to) = cycles.clone().into_inner();
    let query = VisitQuery { cycles, circle, address, domain };
    let build = move || {
        let visits = index.find_visits(&query).map_err(|error| match error {
            IndexError::Archive(error) => convert_error(error),
            IndexError::Unindexed => io::Error::new(io::ErrorKind::ResourceBusy, error),
            IndexError::TooManyVisits(_) => io::Error::new(io::ErrorKind::QuotaExceeded, error),
        })?;
        let visits = visits.into_iter().map(Into::into).collect();
        Ok(serde_json::to_vec(&VisitsJson { from, to, visits })?)
    };
    build_job_response(&hub, Format::Json, build).await
}
