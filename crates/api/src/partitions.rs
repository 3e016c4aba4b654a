//! The request handlers that read the recorded pictures of partitions on a root replica.

use std::{io, sync::Arc};

use axum::{
    Json,
    extract::{Path, State, rejection::PathRejection},
    response::Response,
};
use serde::{Deserialize, Serialize};
use trackmesh_archive::DiskFileSystem;
use trackmesh_formats::{geojson::CollectionWriter, json};
use trackmesh_spool::{list_segments, read_segment};
use trackmesh_types::{Area, Changes, NodeId, SegmentId};
use trackmesh_wire::{
    encode_picture,
    segment::iterate_records,
    stream::{StreamFrame, StreamHeader},
};

use crate::{
    encodings::Format,
    error::ApiError,
    hub::Hub,
    job::run_job,
    message::{Parameters, build_job_response, parse_area},
};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListQuery {
    from: Option<u64>,
    to: Option<u64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SegmentQuery {
    bbox: Option<String>,
    format: Option<Format>,
}

#[derive(Serialize)]
pub struct ListJson {
    segments: Vec<SegmentJson>,
}

#[derive(Serialize)]
struct SegmentJson {
    id: String,
    root: NodeId,
    first: u64,
    last: u64,
    time_confirmed: bool,
}

fn open_spool(hub: &Hub) -> Result<DiskFileSystem, ApiError> {
    (hub.config.spool_directory.as_ref().map(DiskFileSystem::new))
        .ok_or_else(|| ApiError::from_not_found("only a root has the pictures of partitions"))
}

/// A cause that names a file goes to the log and not to the client.
fn convert_error(error: io::Error) -> io::Error {
    tracing::warn!(%error, "cannot read the pictures of a partition");
    let message = "this replica cannot read these pictures; try another replica";
    io::Error::new(io::ErrorKind::ResourceBusy, message)
}

pub async fn get_segments(
    State(hub): State<Arc<Hub>>,
    query: Parameters<ListQuery>,
) -> Result<Json<ListJson>, ApiError> {
    let (query, files) = (query?, open_spool(&hub)?);
    let times = query.from.unwrap_or(0)..=query.to.unwrap_or(u64::MAX);
    let ids = run_job(move || list_segments(&files, times).map_err(convert_error)).await?;
    let convert = |id: SegmentId| SegmentJson {
        id: id.to_string(),
        root: id.node,
        first: id.first_time,
        last: id.last_time,
        time_confirmed: id.is_time_confirmed,
    };
    Ok(Json(ListJson { segments: ids.into_iter().map(convert).collect() }))
}

pub async fn get_segment(
    State(hub): State<Arc<Hub>>,
    id: Result<Path<String>, PathRejection>,
    query: Parameters<SegmentQuery>,
) -> Result<Response, ApiError> {
    let (id, query) = (id?.parse().map_err(ApiError::from_bad_request)?, query?);
    let (format, area) = (query.format.unwrap_or(Format::Json), parse_area(query.bbox.as_deref())?);
    let files = open_spool(&hub)?;
    let read = move || match read_segment(&files, id) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some).map_err(convert_error),
    };
    let bytes = (run_job(read).await?)
        .ok_or_else(|| ApiError::from_not_found(format!("this replica has no segment {id}")))?;
    build_job_response(&hub, format, move || encode_segment(&bytes, format, area)).await
}

fn encode_segment(segment: &[u8], format: Format, area: Area) -> io::Result<Vec<u8>> {
    let mut pictures = iterate_records(segment)
        .map(|(picture, _)| area.map_or(picture.clone(), |area| picture.crop_to(&area).into()));
    let mut bytes = Vec::new();
    match format {
        Format::Json => {
            for picture in pictures {
                json::write_picture(&mut bytes, &picture, &Changes::from_picture(&picture))?;
                bytes.push(b'\n');
            }
        }
        Format::GeoJson => {
            let mut writer = CollectionWriter::new(&mut bytes)?;
            pictures.try_for_each(|picture| writer.write_picture(&picture))?;
            writer.finish()?;
        }
        Format::Binary => {
            for picture in pictures {
                let header = StreamHeader::Picture { base: None, changes: Changes::default() };
                bytes
                    .extend(StreamFrame { header, body: &encode_picture(&picture, None) }.encode());
            }
        }
    }
    Ok(bytes)
}
