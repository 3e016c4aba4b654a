//! The encodings of radar and cluster reports.
//!
//! A report is split into messages that each fit one frame and decode without any other, so a lost
//! frame ages only its own tracks. Each field is stored as a column over the tracks of the message.

mod cluster;
mod column;
mod kinematics;
mod radar;

pub use cluster::{
    CLUSTER_REPORT_TAG, ClusterMessage, decode_cluster_message, encode_cluster_report,
};
pub use radar::{RADAR_REPORT_TAG, RadarMessage, decode_radar_message, encode_radar_report};
use trackmesh_types::{Cycle, FixedPoint, GeoPoint, TrackId, TrackKey};

use crate::{
    DecodeError,
    bits::{BitReader, BitWriter, decode_zigzag, encode_zigzag},
};

const CYCLE_BITS: u32 = 34;
const COORDINATE_BITS: u32 = 26;
/// Bounds the allocation of a decoder, since a column of equal values takes no bits per row.
const MAX_ROW_COUNT: usize = 4096;

/// Encodes `tracks` and then `ended_labels` in as few messages of `max_bytes` as it can.
///
/// `encode` takes the index of the message. A single track that exceeds `max_bytes` goes alone.
fn split_into_messages<T>(
    mut tracks: &[T],
    mut ended_labels: &[TrackId],
    max_bytes: usize,
    encode: impl Fn(usize, &[T], &[TrackId]) -> Vec<u8>,
) -> Vec<Vec<u8>> {
    let mut messages = Vec::new();
    let mut row_limit = max_bytes / 7;
    while !tracks.is_empty() || !ended_labels.is_empty() {
        let row_count = row_limit.clamp(1, MAX_ROW_COUNT).min(tracks.len() + ended_labels.len());
        let (part, other_tracks) = tracks.split_at(row_count.min(tracks.len()));
        let (ended_part, other_labels) = ended_labels.split_at(row_count - part.len());
        let message = encode(messages.len(), part, ended_part);
        // The margin of 2% makes it likely that the next attempt fits.
        row_limit = row_count * max_bytes * 49 / (message.len() * 50);
        if message.len() <= max_bytes || row_count == 1 {
            messages.push(message);
            (tracks, ended_labels) = (other_tracks, other_labels);
        }
    }
    messages
}

fn write_header(tag: u8, cycle: Cycle, origin: FixedPoint) -> BitWriter {
    let mut writer = BitWriter::new(vec![tag]);
    writer.write_bits(cycle.0, CYCLE_BITS);
    for coordinate in [origin.lat_e5, origin.lon_e5] {
        writer.write_bits(encode_zigzag(coordinate.into()), COORDINATE_BITS);
    }
    writer
}

fn read_header(tag: u8, reader: &mut BitReader) -> Result<(Cycle, FixedPoint), DecodeError> {
    if reader.read_bits(8)? != u64::from(tag) {
        return Err(DecodeError::InvalidField("tag"));
    }
    let cycle = Cycle(reader.read_bits(CYCLE_BITS)?);
    let mut read_coordinate =
        || reader.read_bits(COORDINATE_BITS).map(|bits| decode_zigzag(bits) as i32);
    let origin = FixedPoint { lat_e5: read_coordinate()?, lon_e5: read_coordinate()? };
    if !GeoPoint::from(origin).is_valid() {
        return Err(DecodeError::InvalidField("origin"));
    }
    Ok((cycle, origin))
}

fn read_row_count(reader: &mut BitReader) -> Result<usize, DecodeError> {
    let row_count = reader.read_integer("row count")?;
    if row_count > MAX_ROW_COUNT {
        return Err(DecodeError::InvalidField("row count"));
    }
    Ok(row_count)
}

fn write_labels(writer: &mut BitWriter, labels: impl Iterator<Item = TrackId>) {
    column::write_sorted(writer, labels.map(|label| label.0));
}

fn read_labels(reader: &mut BitReader) -> Result<Vec<TrackId>, DecodeError> {
    Ok(column::read_sorted(reader)?.into_iter().map(TrackId).collect())
}

fn sort_labels(labels: &[TrackId]) -> Vec<TrackId> {
    let mut sorted = labels.to_vec();
    sorted.sort_unstable();
    sorted
}

fn get_key_value(key: TrackKey) -> u64 {
    match key {
        TrackKey::Labelled(label) => label.0,
        TrackKey::Unlabelled(number) => number.into(),
    }
}
