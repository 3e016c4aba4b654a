//! The native UDP feed: a [`TrackList`] as one or more datagrams. `docs/feed.md` has the layout.

use std::collections::BTreeMap;

use bytes::{Buf, BufMut};
use trackmesh_types::{Covariance, Domain, GeoPoint, LocalTrack, TrackList, TrackNumber, UnixTime};

const MAGIC: [u8; 3] = *b"TMF";
const VERSION: u8 = 1;
const HEADER_BYTES: usize = 28;
const TRACK_BYTES: usize = 47;
const FLAG_AIR: u8 = 1;
const FLAG_ALTITUDE: u8 = 2;
const UNITS_PER_DEGREE: f64 = 1e7;
/// Track numbers are unique within a list, which bounds its length.
const MAX_TRACK_COUNT: usize = TrackNumber::MAX as usize + 1;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum FeedError {
    #[error("datagram does not start with the magic bytes \"TMF\"")]
    Magic,
    #[error("feed version {0} is not supported; expected {VERSION}")]
    Version(u8),
    #[error("datagram length {0} is not {HEADER_BYTES} plus a multiple of {TRACK_BYTES} bytes")]
    Length(usize),
    #[error("part_index {part_index} is not below part_count {part_count}")]
    PartIndex { part_index: u16, part_count: u16 },
    #[error("the sensor position or range is out of range")]
    Sensor,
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
struct ListHeader {
    part_count: u16,
    time: UnixTime,
    sensor_position: GeoPoint,
    sensor_range_m: f64,
}

/// Joins datagrams, in any order, into lists. A datagram of another list discards an incomplete one.
#[derive(Default)]
pub struct ListAssembler {
    header: Option<ListHeader>,
    parts: BTreeMap<u16, Vec<LocalTrack>>,
    track_count: usize,
    incomplete_list_count: u64,
}

impl ListAssembler {
    /// Returns the list that `datagram` completes, if any.
    pub fn add_datagram(&mut self, datagram: &[u8]) -> Result<Option<TrackList>, FeedError> {
        let (header, part_index, tracks) = decode_datagram(datagram)?;
        if self.header.replace(header) != Some(header) && !self.take_parts().is_empty() {
            self.incomplete_list_count += 1;
        }
        self.track_count += tracks.len();
        self.track_count -= self.parts.insert(part_index, tracks).map_or(0, |copy| copy.len());
        if self.track_count > MAX_TRACK_COUNT {
            self.take_parts();
            return Err(FeedError::TrackCount);
        }
        if self.parts.len() < usize::from(header.part_count) {
            return Ok(None);
        }
        let join = |mut tracks: Vec<LocalTrack>, part| {
            tracks.extend(part);
            tracks
        };
        let tracks = self.take_parts().into_values().reduce(join).unwrap_or_default();
        check_unique_numbers(&tracks)?;
        let ListHeader { time, sensor_position, sensor_range_m, .. } = header;
        Ok(Some(TrackList {
            time,
            sensor_position,
            sensor_range_m,
            profile: Default::default(),
            tracks,
        }))
    }

    /// Returns the number of lists that were discarded because a part was missing.
    pub fn get_incomplete_list_count(&self) -> u64 {
        self.incomplete_list_count
    }

    fn take_parts(&mut self) -> BTreeMap<u16, Vec<LocalTrack>> {
        self.track_count = 0;
        std::mem::take(&mut self.parts)
    }
}

fn check_unique_numbers(tracks: &[LocalTrack]) -> Result<(), FeedError> {
    let mut seen = [0u64; MAX_TRACK_COUNT / 64];
    for track in tracks {
        let (word, bit) = (usize::from(track.number / 64), 1 << (track.number % 64));
        if seen[word] & bit != 0 {
            return Err(FeedError::DuplicateNumber(track.number));
        }
        seen[word] |= bit;
    }
    Ok(())
}

fn decode_datagram(datagram: &[u8]) -> Result<(ListHeader, u16, Vec<LocalTrack>), FeedError> {
    let mut bytes = datagram.strip_prefix(&MAGIC).ok_or(FeedError::Magic)?;
    match bytes.try_get_u8() {
        Ok(version) if version != VERSION => return Err(FeedError::Version(version)),
        _ if datagram.len() % TRACK_BYTES != HEADER_BYTES => {
            return Err(FeedError::Length(datagram.len()));
        }
        _ => {}
    }
    let part_index = bytes.get_u16();
    let header = ListHeader {
        part_count: bytes.get_u16(),
        time: UnixTime(bytes.get_i64()),
        sensor_position: get_position(&mut bytes),
        sensor_range_m: bytes.get_f32().into(),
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
    Ok((header, part_index, tracks))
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

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, test_runner::RngSeed};

    use super::*;

    fn build_list(time_s: i64, track_count: u16) -> TrackList {
        let time = UnixTime(time_s * 1_000_000);
        let build_track = |number: u16| LocalTrack {
            number,
            time: UnixTime(time.0 - i64::from(number)),
            domain: if number.is_multiple_of(2) { Domain::Air } else { Domain::Surface },
            position: GeoPoint { lat_deg: -63.25, lon_deg: 179.5 },
            velocity_mps: [-12.5, f64::from(number)],
            altitude_m: number.is_multiple_of(4).then_some(900.0),
            position_covariance: Covariance { xx: 225.0, xy: -40.0, yy: 100.0 },
            velocity_sigma_mps: 1.0,
            altitude_sigma_m: 60.0,
        };
        let sensor_position = GeoPoint { lat_deg: -63.0, lon_deg: -180.0 };
        let tracks = (0..track_count).map(build_track).collect();
        TrackList {
            time,
            sensor_position,
            sensor_range_m: 12_000.0,
            profile: Default::default(),
            tracks,
        }
    }

    fn assemble_lists(assembler: &mut ListAssembler, datagrams: &[Vec<u8>]) -> Vec<TrackList> {
        datagrams.iter().filter_map(|datagram| assembler.add_datagram(datagram).unwrap()).collect()
    }

    #[test]
    fn reordered_and_duplicated_parts_give_the_list() {
        for track_count in [0, 1, 29, 30, 500] {
            let list = build_list(1_800_000_000, track_count);
            let mut datagrams = encode_track_list(&list, 1400);
            assert!(datagrams.iter().all(|datagram| datagram.len() <= 1400));
            datagrams.reverse();
            if datagrams.len() > 1 {
                datagrams.insert(0, datagrams[0].clone());
            }
            assert_eq!(assemble_lists(&mut ListAssembler::default(), &datagrams), [list]);
        }
    }

    #[test]
    fn a_list_with_a_missing_part_is_discarded_and_counted() {
        let next_list = build_list(2, 100);
        let mut datagrams = encode_track_list(&build_list(1, 100), 1400).split_off(1);
        datagrams.extend(encode_track_list(&next_list, 1400));
        let mut assembler = ListAssembler::default();
        assert_eq!(assemble_lists(&mut assembler, &datagrams), [next_list]);
        assert_eq!(assembler.get_incomplete_list_count(), 1);
    }

    #[test]
    fn errors_name_the_track_and_the_field() {
        let decode = |list: &TrackList| {
            ListAssembler::default().add_datagram(&encode_track_list(list, 1400)[0])
        };
        let mut list = build_list(1, 3);
        list.tracks[2].number = 1;
        assert_eq!(decode(&list), Err(FeedError::DuplicateNumber(1)));
        list.tracks[1].position_covariance.xy = 1e4;
        assert_eq!(decode(&list), Err(FeedError::Track { number: 1, field: "covariance" }));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn mutated_datagrams_give_an_error_or_valid_tracks(
            mutations in vec(any::<(usize, u8)>(), 0..8),
            suffix in vec(any::<u8>(), 0..100),
            length in 0..600usize,
        ) {
            let mut datagram = encode_track_list(&build_list(1, 5), 1400).remove(0);
            for (index, byte) in mutations {
                let index = index % datagram.len();
                datagram[index] = byte;
            }
            let resized = [&datagram[..length.min(datagram.len())], &suffix].concat();
            let mut assembler = ListAssembler::default();
            for bytes in [datagram, resized, suffix] {
                if let Ok(Some(list)) = assembler.add_datagram(&bytes) {
                    prop_assert!(list.tracks.iter().all(|track| track.position.is_valid()));
                }
            }
        }
    }
}
