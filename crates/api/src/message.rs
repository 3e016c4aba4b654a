//! The parts of requests and responses that several handlers use.

use std::{io, sync::Arc};

use axum::{
    body::Body,
    extract::{FromRequestParts, Query, rejection::QueryRejection},
    http::{header, request::Parts},
    response::{IntoResponse, Response},
};
use futures_util::stream;
use serde::Deserialize;
use trackmesh_types::Area;

use crate::{backlog::Answer, encodings::Format, error::ApiError, hub::Hub};

/// Holds the `base_checksum` that names the saved picture in a binary answer.
pub const CHECKSUM_HEADER: &str = "picture-checksum";

pub type Parameters<T> = Result<Query<T>, QueryRejection>;

/// Refuses a request that has any query parameter.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NoParameters {}

impl<S: Sync> FromRequestParts<S> for NoParameters {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        Ok(Query::try_from_uri(&parts.uri)?.0)
    }
}

pub fn parse_area(bbox: Option<&str>) -> Result<Area, ApiError> {
    bbox.map(str::parse).transpose().map_err(ApiError::from_bad_request)
}

pub fn build_response(format: Format, body: Body) -> Response {
    let content_type = match format {
        Format::Binary => "application/octet-stream",
        Format::Json => "application/json",
        Format::GeoJson => "application/geo+json",
    };
    ([(header::CONTENT_TYPE, content_type)], body).into_response()
}

/// Keeps `answer` in the backlog until the client has read it.
pub fn build_answer_response(hub: &Arc<Hub>, format: Format, answer: Answer) -> Response {
    let (slot, length) = (hub.backlog.create_slot(), answer.get_byte_count());
    slot.start_answer(Some(answer), None);
    let body = Body::from_stream(stream::iter(std::iter::from_fn(move || slot.take_chunk())));
    ([(header::CONTENT_LENGTH, length)], build_response(format, body)).into_response()
}

/// Answers with the result of `build`, which may block.
pub async fn build_job_response(
    hub: &Arc<Hub>,
    format: Format,
    build: impl FnOnce() -> io::Result<Vec<u8>> + Send + 'static,
) -> Result<Response, ApiError> {
    let build_answer = move |hub: &Hub| {
        let meter = &hub.backlog.meter;
        Ok(Answer::from_buffers(meter, vec![meter.charge_buffer(build()?)]))
    };
    Ok(build_answer_response(hub, format, hub.build_saved_answer(build_answer).await?))
}
