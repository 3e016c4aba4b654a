//! The bytes of one datagram.

use bytes::{Buf, BufMut};
use trackmesh_types::{
    Covariance, Domain, DomainSet, GeoPoint, LocalTrack, SensorProfile, TrackList, TrackNumber,
    UnixTime,
};

const MAGIC: [u8; 3] = *b"TMF";
const VERSION: u8 = 2;
const HEADER_BYTES: usize = 37;
/// Version 1 lacks the sensor profile.
const VERSION_1_HEADER_BYTES: usize = 28;
const PROFILE_SURFACE: u8 = 1;
const PROFILE_AIR: u8 = 2;
const PROFILE_ALTITUDE: u8 = 4;
const PROFILE_BAROMETRIC: u8 = 8;
const TRACK_BYTES: usize = 47;
const FLAG_AIR: u8 = 1;
const FLAG_ALTITUDE: u8 = 2;
const UNITS_PER_DEGREE: f64 = 1e7;
/// Track numbers are unique within a list, which bounds its length.
pub const MAX_TRACK_COUNT: usize = TrackNumber::MAX as usize + 1;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum FeedError {
    #[error("datagram does not start with the magic bytes \"TMF\"")]
    Magic,
    #[error("feed version {0} is not supported; expected 1 or {VERSION}")]
    Version(u8),
    #[error(
        "datagram length {length} is not {header_bytes} plus a multiple of {TRACK_BYTES} bytes"
    )]
    Length { length: usize, header_bytes: usize },
    #[error("part_index {part_index} is not below part_count {part_count}")]
    PartIndex { part_index: u16, part_count: u16 },
    #[error("the sensor position or range is out of range")]
    Sensor,
    #[error("the sensor flags, scan period or latency is out of range")]
    Profile,
    #[error("a second sensor sends to this feed, and is ignored; give each its own node")]
    SecondSensor,
    #[error("track {number} has an invalid {field}")]
    Track { number: TrackNumber, field: &'static str },
    #[error("track number {0} occurs twice in one list")]
    DuplicateNumber(TrackNumber),
    #[error("list has more than {MAX_TRACK_COUNT} tracks")]
    TrackCount,
}

/// Encodes `list` as datagrams of at most `max_datagram_bytes`, or of one track if that is longer.
pub fn encode_track_list(list: &TrackList, max_datagram_bytes: usize) -> Vec<Vec<u8>> {
    let tracks_per_part = (max_datagram_bytes.saturating_sub(HEADER_BYTES) / TRACK_BYTES).max(1);
    let part_count = list.tracks.len().div_ceil(tracks_per_part).max(1);
    let mut chunks = list.tracks.chunks(tracks_per_part);
    let encode_part = |part_index: usize| {
        let tracks = chunks.next().unwrap_or_default();
        let mut datagram = Vec::with_capacity(HEADER_BYTES + tracks.len() * TRACK_BYTES);
        datagram.put_slice(&MAGIC);
        datagram.put_u8(VERSION);
        datagram.put_u16(part_index as u16);
        datagram.put_u16(part_count as u16);
        datagram.put_i64(list.time.0);
        put_position(&mut datagram, list.sensor_position);
        datagram.put_f32(list.sensor_range_m as f32);
        put_profile(&mut datagram, list.profile);
        for track in tracks {
            put_track(&mut datagram, track, list.time);
        }
        datagram
    };
    (0..part_count).map(encode_part).collect()
}

fn put_position(datagram: &mut Vec<u8>, position: GeoPoint) {
    datagram.put_i32((position.lat_deg * UNITS_PER_DEGREE).round() as i32);
    datagram.put_i32((position.lon_deg * UNITS_PER_DEGREE).round() as i32);
}

fn put_profile(datagram: &mut Vec<u8>, profile: SensorProfile) {
    datagram.put_u8(
        (u8::from(profile.domains.surface) * PROFILE_SURFACE)
            | (u8::from(profile.domains.air) * PROFILE_AIR)
            | (u8::from(profile.measures_altitude) * PROFILE_ALTITUDE)
            | (u8::from(profile.has_barometric_altitude) * PROFILE_BAROMETRIC),
    );
    datagram.put_f32(profile.scan_period_s as f32);
    datagram.put_f32(profile.latency_s as f32);
}

fn decode_profile(bytes: &mut &[u8]) -> Result<SensorProfile, FeedError> {
    let flags = bytes.get_u8();
    let profile = SensorProfile {
        domains: DomainSet { surface: flags & PROFILE_SURFACE != 0, air: flags & PROFILE_AIR != 0 },
        scan_period_s: bytes.get_f32().into(),
        latency_s: bytes.get_f32().into(),
        measures_altitude: flags & PROFILE_ALTITUDE != 0,
        has_barometric_altitude: flags & PROFILE_BAROMETRIC != 0,
        has_unit_track: false,
    };
    let is_valid = flags <= PROFILE_SURFACE | PROFILE_AIR | PROFILE_ALTITUDE | PROFILE_BAROMETRIC
        && [profile.scan_period_s, profile.latency_s].iter().all(|s| (0.0..=60.0).contains(s));
    is_valid.then_some(profile).ok_or(FeedError::Profile)
}

fn put_track(datagram: &mut Vec<u8>, track: &LocalTrack, list_time: UnixTime) {
    let air_flag = if track.domain == Domain::Air { FLAG_AIR } else { 0 };
    let altitude_flag = if track.altitude_m.is_some() { FLAG_ALTITUDE } else { 0 };
    let offset_us = track.time.0.saturating_sub(list_time.0);
    datagram.put_u16(track.number);
    datagram.put_u8(air_flag | altitude_flag);
    datagram.put_i32(offset_us.clamp(i32::MIN.into(), i32::MAX.into()) as i32);
    put_position(datagram, track.position);
    let Covariance { xx, xy, yy } = track.position_covariance;
    let [east_mps, north_mps] = track.velocity_mps;
    let altitude_m = track.altitude_m.unwrap_or(0.0);
    let sigmas = [track.velocity_sigma_mps, track.altitude_sigma_m];
    for value in [east_mps, north_mps, altitude_m, xx, xy, yy].into_iter().chain(sigmas) {
        datagram.put_f32(value as f32);
    }
}

/// The fields that all datagrams of one list share.
#[derive(Clone, Copy, PartialEq)]
pub struct ListHeader {
    pub part_count: u16,
    pub time: UnixTime,
    pub sensor_position: GeoPoint,
    pub sensor_range_m: f64,
    /// `None` in version 1.
    pub profile: Option<SensorProfile>,
}

pub struct Part {
    pub header: ListHeader,
    pub index: u16,
    pub tracks: Vec<LocalTrack>,
}

pub fn decode_datagram(datagram: &[u8]) -> Result<Part, FeedError> {
    let mut bytes = datagram.strip_prefix(&MAGIC).ok_or(FeedError::Magic)?;
    let header_bytes = match bytes.try_get_u8().unwrap_or(VERSION) {
        1 => VERSION_1_HEADER_BYTES,
        VERSION => HEADER_BYTES,
        version => return Err(FeedError::Version(version)),
    };
    if datagram.len() % TRACK_BYTES != header_bytes {
        return Err(FeedError::Length { length: datagram.len(), header_bytes });
    }
    let part_index = bytes.get_u16();
    let header = ListHeader {
        part_count: bytes.get_u16(),
        time: UnixTime(bytes.get_i64()),
        sensor_position: get_position(&mut bytes),
        sensor_range_m: bytes.get_f32().into(),
        profile: (header_bytes == HEADER_BYTES).then(|| decode_profile(&mut bytes)).transpose()?,
    };
    if part_index >= header.part_count {
        return Err(FeedError::PartIndex { part_index, part_count: header.part_count });
    }
    if !header.sensor_position.is_valid() || !(0.0..=1e7).contains(&header.sensor_range_m) {
        return Err(FeedError::Sensor);
    }
    let mut tracks = Vec::with_capacity(bytes.len() / TRACK_BYTES);
    for record in bytes.chunks_exact(TRACK_BYTES) {
        tracks.push(decode_track(record, header.time)?);
    }
    Ok(Part { header, index: part_index, tracks })
}

fn get_position(bytes: &mut &[u8]) -> GeoPoint {
    let mut get_degrees = || f64::from(bytes.get_i32()) / UNITS_PER_DEGREE;
    GeoPoint { lat_deg: get_degrees(), lon_deg: get_degrees() }
}

fn decode_track(mut record: &[u8], list_time: UnixTime) -> Result<LocalTrack, FeedError> {
    let number = record.get_u16();
    let flags = record.get_u8();
    let time = UnixTime(list_time.0.saturating_add(record.get_i32().into()));
    let position = get_position(&mut record);
    let [east_mps, north_mps, altitude_m, xx, xy, yy, velocity_sigma_mps, altitude_sigma_m] =
        std::array::from_fn(|_| f64::from(record.get_f32()));
    let is_sigma = |value: f64| value.is_finite() && value >= 0.0;
    let checks = [
        ("flags", matches!(flags, 0 | FLAG_AIR) || flags == FLAG_AIR | FLAG_ALTITUDE),
        ("position", position.is_valid()),
        ("velocity", east_mps.is_finite() && north_mps.is_finite()),
        ("altitude", altitude_m.is_finite()),
        ("covariance", is_sigma(xx) && is_sigma(yy) && xy * xy <= xx * yy * (1.0 + 1e-6)),
        ("sigma", is_sigma(velocity_sigma_mps) && is_sigma(altitude_sigma_m)),
    ];
    if let Some(&(field, _)) = checks.iter().find(|(_, is_valid)| !is_valid) {
        return Err(FeedError::Track { number, field });
    }
    Ok(LocalTrack {
        number,
        generation: 0,
        time,
        domain: if flags & FLAG_AIR == 0 { Domain::Surface } else { Domain::Air },
        position,
        velocity_mps: [east_mps, north_mps],
        altitude_m: (flags & FLAG_ALTITUDE != 0).then_some(altitude_m),
        position_covariance: Covariance { xx, xy, yy },
        velocity_sigma_mps,
        altitude_sigma_m,
    })
}
