//! The request handlers that read the recorded pictures of partitions on a root replica.

use std::{io, ops::Range, sync::Arc};

use axum::{
    Json,
    body::Body,
    extract::{Path, State, rejection::PathRejection},
    http::header,
    response::{IntoResponse, Response},
};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use trackmesh_archive::DiskFileSystem;
use trackmesh_formats::{geojson::CollectionWriter, json};
use trackmesh_spool::{iterate_pictures, list_segments, read_segment};
use trackmesh_types::{Area, Changes, NodeId, Picture, SegmentId};
use trackmesh_wire::{
    encode_picture,
    stream::{StreamFrame, StreamHeader},
};

use crate::{
    backlog::Answer,
    encodings::Format,
    error::ApiError,
    hub::Hub,
    job::run_job,
    message::{Parameters, build_answer_response, build_response, parse_area},
};

/// An answer is encoded in parts of about this length, each once the client has read the last.
const PART_BYTES: usize = 8 << 20;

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
    /// Otherwise another root may have further segments.
    complete: bool,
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
    let spool = hub.fetch_status().await?.spool;
    let complete = !spool.is_incomplete && !spool.is_cut_off;
    let times = query.from.unwrap_or(0)..=query.to.unwrap_or(u64::MAX);
    let ids = run_job(move || list_segments(&files, times).map_err(convert_error)).await?;
    let convert = |id: SegmentId| SegmentJson {
        id: id.to_string(),
        root: id.node,
        first: id.first_time,
        last: id.last_time,
        time_confirmed: id.is_time_confirmed,
    };
    Ok(Json(ListJson { segments: ids.into_iter().map(convert).collect(), complete }))
}

pub async fn get_segment(
    State(hub): State<Arc<Hub>>,
    id: Result<Path<String>, PathRejection>,
    query: Parameters<SegmentQuery>,
) -> Result<Response, ApiError> {
    let (id, query) = (id?.parse().map_err(ApiError::from_bad_request)?, query?);
    let (format, area) = (query.format.unwrap_or(Format::Json), parse_area(query.bbox.as_deref())?);
    let selection = Selection { format, area };
    let read = move |hub: &Hub| {
        let Some(segment) = read_intact_segment(hub, id)? else { return Ok(None) };
        selection.split_answer(&segment).map(Some)
    };
    open_spool(&hub)?;
    let (parts, length) = (hub.build_saved_answer(read).await?)
        .ok_or_else(|| ApiError::from_not_found(format!("this replica has no segment {id}")))?;
    // A client holds only one part, which the backlog can drop.
    let send_part = move |part: Part| {
        let hub = hub.clone();
        let build = move |hub: &Hub| {
            let segment = read_intact_segment(hub, id)?.ok_or(io::ErrorKind::NotFound)?;
            let meter = &hub.backlog.meter;
            let bytes = selection.encode_part(&segment, &part)?;
            Ok(Answer::from_buffers(meter, vec![meter.charge_buffer(bytes)]))
        };
        async move {
            let answer = hub.build_saved_answer(build).await;
            let answer = answer.map_err(|error| axum::Error::new(format!("{error:?}")))?;
            let body = build_answer_response(&hub, format, answer).into_body();
            Ok::<_, axum::Error>(body.into_data_stream())
        }
    };
    let body = Body::from_stream(stream::iter(parts).then(send_part).try_flatten());
    Ok(([(header::CONTENT_LENGTH, length)], build_response(format, body)).into_response())
}

/// Returns `None` if this replica lacks the segment. Has the spool repair one that is damaged.
fn read_intact_segment(hub: &Hub, id: SegmentId) -> io::Result<Option<Vec<u8>>> {
    let Some(directory) = &hub.config.spool_directory else { return Ok(None) };
    let result = read_segment(&DiskFileSystem::new(directory), id);
    if let (Err(_), Some(sender)) = (&result, &hub.config.unreadable_segments) {
        // If the queue is full, the next read or the daily verification finds the damage.
        let _ = sender.try_send(id);
    }
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some).map_err(convert_error),
    }
}

#[derive(Clone, Copy)]
struct Selection {
    format: Format,
    area: Area,
}

/// Successive pictures of a segment.
#[derive(Default)]
struct Part {
    picture_indexes: Range<usize>,
    /// An earlier part has a track.
    follows_track: bool,
    is_last: bool,
}

impl Selection {
    /// Returns the parts of the answer, and its length.
    fn split_answer(self, segment: &[u8]) -> io::Result<(Vec<Part>, usize)> {
        let (mut parts, mut part, mut has_track) = (Vec::new(), Part::default(), false);
        let mut bytes = self.encode_part(segment, &part)?;
        let mut length = 0;
        for picture in self.iterate_pictures(segment) {
            if bytes.len() >= PART_BYTES {
                length += bytes.len();
                bytes.clear();
                let index = part.picture_indexes.end;
                let next = Part {
                    picture_indexes: index..index,
                    follows_track: has_track,
                    is_last: false,
                };
                parts.push(std::mem::replace(&mut part, next));
            }
            self.write_picture(&mut bytes, &picture, &mut has_track)?;
            part.picture_indexes.end += 1;
        }
        self.write_end(&mut bytes)?;
        parts.push(Part { is_last: true, ..part });
        Ok((parts, length + bytes.len()))
    }

    fn encode_part(self, segment: &[u8], part: &Part) -> io::Result<Vec<u8>> {
        let (Range { start, end }, mut has_track) = (&part.picture_indexes, part.follows_track);
        let mut bytes = Vec::new();
        if *start == 0 && self.format == Format::GeoJson {
            CollectionWriter::new(&mut bytes)?;
        }
        for picture in self.iterate_pictures(segment).take(*end).skip(*start) {
            self.write_picture(&mut bytes, &picture, &mut has_track)?;
        }
        if part.is_last {
            self.write_end(&mut bytes)?;
        }
        Ok(bytes)
    }

    fn iterate_pictures(self, segment: &[u8]) -> impl Iterator<Item = Arc<Picture>> {
        iterate_pictures(segment).map(move |picture| {
            self.area.map_or(picture.clone(), |area| picture.crop_to(&area).into())
        })
    }

    fn write_picture(
        self,
        bytes: &mut Vec<u8>,
        picture: &Picture,
        has_track: &mut bool,
    ) -> io::Result<()> {
        match self.format {
            Format::Json => {
                json::write_picture(&mut *bytes, picture, &Changes::from_picture(picture))?;
                bytes.push(b'\n');
            }
            Format::GeoJson => {
                CollectionWriter::resume_collection(bytes, *has_track).write_picture(picture)?
            }
            Format::Binary => {
                let header = StreamHeader::Picture { base: None, changes: Changes::default() };
                bytes.extend(StreamFrame { header, body: &encode_picture(picture, None) }.encode());
            }
        }
        *has_track |= !picture.tracks.is_empty();
        Ok(())
    }

    fn write_end(self, bytes: &mut Vec<u8>) -> io::Result<()> {
        match self.format {
            Format::GeoJson => CollectionWriter::resume_collection(bytes, true).finish(),
            Format::Json | Format::Binary => Ok(()),
        }
    }
}
