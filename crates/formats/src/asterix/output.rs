//! Pictures as batches of CAT062 records, each closed by CAT065.

use std::collections::{BTreeMap, VecDeque};

use trackmesh_types::{Covariance, Cycle, Domain, Picture, Scope, Track, TrackId};

use super::{
    BLOCK_HEADER_BYTES, CATEGORY_SERVICE, CATEGORY_TRACKS, DataSource, SystemTrack, TrackStatus,
    cat062::{encode_record, encode_time},
    layout::join_fields,
};

const MAX_DATAGRAM_BYTES: usize = 1400;
const SECONDS_PER_DAY: u64 = 86_400;

// The values of I065/000.
const MESSAGE_STATUS: u8 = 1;
const MESSAGE_END_OF_BATCH: u8 = 2;
// The bits of I065/040.
const STATUS_DEGRADED: u8 = 0x40;
const STATUS_NOT_CONNECTED: u8 = 0x80;
const STATUS_OVERLOAD: u8 = 0x20;

/// Encodes successive pictures. A track keeps its 16-bit number for as long as they hold it.
pub struct PictureEncoder {
    global_source: DataSource,
    partial_source: DataSource,
    /// The source of the previous batch.
    current_source: DataSource,
    last_records: BTreeMap<TrackId, SystemTrack>,
    /// The number that has been free longest is first.
    free_numbers: VecDeque<u16>,
}

impl PictureEncoder {
    /// CAT062 has no flag for a partial picture, so such a picture has a source of its own.
    pub fn new(global_source: DataSource, partial_source: DataSource) -> Self {
        Self {
            global_source,
            partial_source,
            current_source: global_source,
            last_records: BTreeMap::new(),
            free_numbers: (1..=u16::MAX).collect(),
        }
    }

    /// Returns the datagrams of one batch. Tracks that `picture` lacks get a last record.
    pub fn encode_picture(&mut self, picture: &Picture) -> Vec<Vec<u8>> {
        let is_global = picture.scope == Scope::Global;
        let source = if is_global { self.global_source } else { self.partial_source };
        let previous_source = std::mem::replace(&mut self.current_source, source);
        let mut records = Vec::with_capacity(picture.tracks.len());
        let mut released_numbers = Vec::new();
        self.last_records.retain(|&id, record| {
            let is_present = picture.find_track(id).is_some();
            if !is_present || source != previous_source {
                let status = TrackStatus { is_first: false, is_last: true, ..record.status };
                records.push(SystemTrack { status, ..*record });
            }
            released_numbers.extend((!is_present).then_some(record.number));
            is_present
        });
        for track in &picture.tracks {
            let known_number = self.last_records.get(&track.id).map(|record| record.number);
            let Some(number) = known_number.or_else(|| self.free_numbers.pop_front()) else {
                continue;
            };
            let mut record =
                SystemTrack { source, number, ..convert_track(track, picture.time.to_cycle()) };
            record.status.is_first = known_number.is_none() || source != previous_source;
            self.last_records.insert(track.id, record);
            records.push(record);
        }
        // Only now, so that no number names two tracks within one batch.
        self.free_numbers.extend(released_numbers);

        let is_overloaded = self.last_records.len() < picture.tracks.len();
        let status = if is_global { 0 } else { STATUS_DEGRADED }
            | if is_overloaded { STATUS_OVERLOAD } else { 0 };
        let mut datagrams = pack_records(&records);
        let messages =
            [Some(status), None].map(|s| encode_service(source, picture.time.to_cycle(), s));
        datagrams.push(encode_block(CATEGORY_SERVICE, &messages.concat()));
        datagrams
    }

    /// Returns the datagram that tells a display that no picture is arriving in `cycle`.
    pub fn encode_outage(&self, cycle: Cycle) -> Vec<u8> {
        let message = encode_service(self.current_source, cycle, Some(STATUS_NOT_CONNECTED));
        encode_block(CATEGORY_SERVICE, &message)
    }
}

fn get_time_of_day_s(cycle: Cycle) -> f64 {
    (cycle.0 % SECONDS_PER_DAY) as f64
}

fn convert_track(track: &Track, cycle: Cycle) -> SystemTrack {
    // `accuracy_m` is the root of the sum of the two variances.
    let variance = f64::from(track.accuracy_m).powi(2) / 2.0;
    SystemTrack {
        status: TrackStatus {
            is_single_sensor: track.sources.windows(2).all(|pair| pair[0].radar == pair[1].radar),
            is_coasting: track.is_stale(),
            is_surface: track.domain == Domain::Surface,
            ..TrackStatus::default()
        },
        time_of_day_s: Some(get_time_of_day_s(cycle)),
        position: Some(track.position.into()),
        velocity_mps: Some(track.velocity_mps()),
        altitude_m: track.altitude_m.map(f64::from),
        age_s: Some(track.age_cycles.into()),
        position_covariance: Some(Covariance { xx: variance, xy: 0.0, yy: variance }),
        ..SystemTrack::default()
    }
}

fn pack_records(records: &[SystemTrack]) -> Vec<Vec<u8>> {
    let mut contents: Vec<Vec<u8>> = Vec::new();
    for bytes in records.iter().map(encode_record) {
        let max_length = MAX_DATAGRAM_BYTES - BLOCK_HEADER_BYTES - bytes.len();
        match contents.last_mut() {
            Some(content) if content.len() <= max_length => content.extend(bytes),
            _ => contents.push(bytes),
        }
    }
    contents.iter().map(|content| encode_block(CATEGORY_TRACKS, content)).collect()
}

fn encode_block(category: u8, content: &[u8]) -> Vec<u8> {
    let length = (BLOCK_HEADER_BYTES + content.len()) as u16;
    [&[category][..], &length.to_be_bytes(), content].concat()
}

/// Encodes a CAT065 status message, or without `status` the end of the cycle's only batch.
fn encode_service(source: DataSource, cycle: Cycle, status: Option<u8>) -> Vec<u8> {
    let message_type = if status.is_some() { MESSAGE_STATUS } else { MESSAGE_END_OF_BATCH };
    // The items are I065/010, 000, 015, 030, 020 and 040.
    join_fields(&[
        (1, Some(vec![source.sac, source.sic])),
        (2, Some(vec![message_type])),
        (3, Some(vec![0])),
        (4, Some(encode_time(get_time_of_day_s(cycle)))),
        (5, status.is_none().then(|| vec![0])),
        (6, status.map(|status| vec![status])),
    ])
}
