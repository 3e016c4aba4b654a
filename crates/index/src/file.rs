//! The format of an index file: a header, then buckets of legs. Each part has its own checksum, so
//! a search by address reads the header and one bucket.

use std::{fs::File, io, iter, mem, ops::Range, os::unix::fs::FileExt};

use serde::{Deserialize, Serialize};
use trackmesh_types::{Cycle, Domain, FixedPoint, SavedMoment, TrackId, TransponderId};
use trackmesh_wire::{
    bits::{BitReader, BitWriter, decode_zigzag, encode_zigzag},
    read_column, write_column,
};

use crate::{
    builder::SegmentIndex,
    leg::{Label, Leg},
};

/// A file with another value is built again.
const MAGIC: [u8; 8] = *b"TMINDEX3";
const PREFIX_LENGTH: usize = MAGIC.len() + 4;
const LEGS_PER_BUCKET: usize = 512;
/// The leg has the label of the previous one, as the parts of a turning track do.
const SAME_LABEL_CODE: u64 = 0;
const COLUMN_COUNT: usize = 10;
/// Bounds the memory for one bucket.
const MAX_LEG_COUNT: usize = 1 << 22;

#[derive(Serialize, Deserialize)]
struct Header {
    /// The cycle and the time of each picture, minus those of the one before.
    moment_steps: Vec<(u64, i64)>,
    /// Those of the buckets by address, and last that of the legs without an address.
    bucket_lengths: Vec<u32>,
}

const DOMAINS: [Domain; 3] = [Domain::Surface, Domain::Air, Domain::Unknown];

/// Returns two bits for the kind of each address and for the domain, and one for the description.
fn encode_label(label: Label, numbers: &mut Vec<u32>) -> u8 {
    let [first, second] = label.addresses.map(|address| {
        let (kind, number) = match address {
            None => return 0,
            Some(TransponderId::Mmsi(number)) => (1, number),
            Some(TransponderId::Icao(number)) => (2, number),
        };
        numbers.push(number);
        kind
    });
    let domain = DOMAINS.iter().take_while(|&&domain| domain != label.domain).count() as u8;
    first | second << 2 | domain << 4 | u8::from(label.has_description) << 6
}

fn decode_label(code: u8, numbers: &mut impl Iterator<Item = u32>) -> Option<Label> {
    let mut decode_address = |kind| match kind & 3 {
        0 => Some(None),
        1 => numbers.next().map(TransponderId::Mmsi).map(Some),
        _ => numbers.next().map(TransponderId::Icao).map(Some),
    };
    Some(Label {
        addresses: [decode_address(code)?, decode_address(code >> 2)?],
        domain: *DOMAINS.get(usize::from(code >> 4 & 3))?,
        has_description: code >> 6 == 1,
    })
}

/// Which legs to read. Others can come with them.
#[derive(Clone, Copy)]
pub enum Selection {
    NoLegs,
    Address(TransponderId),
    AllLegs,
}

fn select_bucket(address: TransponderId, address_bucket_count: usize) -> usize {
    let (TransponderId::Mmsi(number) | TransponderId::Icao(number)) = address;
    crc32fast::hash(&number.to_le_bytes()) as usize % address_bucket_count
}

fn subtract_positions(position: FixedPoint, base: FixedPoint) -> [u64; 2] {
    [position.lat_e5.wrapping_sub(base.lat_e5), position.lon_e5.wrapping_sub(base.lon_e5)]
        .map(|difference| encode_zigzag(difference.into()))
}

fn add_to_position(base: FixedPoint, codes: [u64; 2]) -> FixedPoint {
    let [lat_e5, lon_e5] = codes.map(|code| decode_zigzag(code) as i32);
    FixedPoint {
        lat_e5: base.lat_e5.wrapping_add(lat_e5),
        lon_e5: base.lon_e5.wrapping_add(lon_e5),
    }
}

fn append_checksum(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

fn strip_checksum(bytes: &[u8]) -> Option<&[u8]> {
    let (body, checksum) = bytes.split_last_chunk()?;
    (crc32fast::hash(body).to_le_bytes() == *checksum).then_some(body)
}

/// The number of legs, their columns, and then their addresses in 32 bits each. The track and the
/// start of a leg are differences from the previous one. A leg over all pictures has no margins.
fn encode_bucket(legs: &[Leg], picture_count: usize) -> Vec<u8> {
    let (mut previous_track, mut previous_start) = (TrackId(0), FixedPoint::default());
    let (mut numbers, mut previous_label) = (Vec::new(), None);
    let to_row = |leg: &Leg| -> [u64; COLUMN_COUNT] {
        let [start, end] = leg.ends;
        let [lat_step, lon_step] =
            subtract_positions(start, mem::replace(&mut previous_start, start));
        let [lat_change, lon_change] = subtract_positions(end, start);
        let label_code = match previous_label.replace(leg.label) == Some(leg.label) {
            true => SAME_LABEL_CODE,
            false => u64::from(encode_label(leg.label, &mut numbers)) + 1,
        };
        let end_margin = picture_count as u64 - 1 - u64::from(*leg.get_indexes().end());
        [
            leg.track.0.wrapping_sub(mem::replace(&mut previous_track, leg.track).0),
            lat_step,
            lon_step,
            lat_change,
            lon_change,
            label_code,
            leg.status_bits.into(),
            leg.first_index.into(),
            end_margin,
            leg.error_m.into(),
        ]
    };
    let rows: Vec<_> = legs.iter().map(to_row).collect();
    let mut writer = BitWriter::default();
    writer.write_exp_golomb(rows.len() as u64);
    for index in 0..COLUMN_COUNT {
        write_column(&mut writer, &Vec::from_iter(rows.iter().map(|row| row[index])));
    }
    numbers.into_iter().for_each(|number| writer.write_bits(number.into(), u32::BITS));
    append_checksum(writer.finish())
}

fn decode_bucket(bytes: &[u8], index: &mut SegmentIndex) -> Option<()> {
    let reader = &mut BitReader::new(strip_checksum(bytes)?);
    let leg_count = reader.read_integer("leg count").ok().filter(|&it| it <= MAX_LEG_COUNT)?;
    let mut columns: [Vec<u64>; COLUMN_COUNT] = Default::default();
    columns.iter_mut().try_for_each(|column| read_column(reader, leg_count, column)).ok()?;
    let mut numbers = iter::from_fn(|| reader.read_bits(u32::BITS).ok().map(|it| it as u32));
    let (mut track, mut start) = (TrackId(0), FixedPoint::default());
    index.legs.reserve(leg_count);
    for row in 0..leg_count {
        let [track_step, lat_step, lon_step, lat_change, lon_change, rest @ ..] =
            columns.each_ref().map(|column| column[row]);
        let [label_code, status_bits, first_index, end_margin, error_m] = rest;
        let last_index = (index.moments.len() as u64).checked_sub(end_margin)?.checked_sub(1)?;
        track.0 = track.0.wrapping_add(track_step);
        start = add_to_position(start, [lat_step, lon_step]);
        let label = match label_code {
            SAME_LABEL_CODE => index.legs.last().filter(|_| row > 0)?.label,
            _ => decode_label((label_code - 1) as u8, &mut numbers)?,
        };
        index.legs.push(Leg {
            track,
            label,
            status_bits: status_bits as u8,
            first_index: first_index as u32,
            step_count: last_index.checked_sub(first_index)? as u32,
            ends: [start, add_to_position(start, [lat_change, lon_change])],
            error_m: error_m as u32,
        });
    }
    Some(())
}

/// A leg with two addresses can be in two buckets.
pub fn encode_index(index: &SegmentIndex) -> Vec<u8> {
    let addressed_count = index.legs.iter().filter(|leg| leg.label.addresses[0].is_some()).count();
    let address_bucket_count = addressed_count / LEGS_PER_BUCKET + 1;
    let mut buckets = vec![Vec::new(); address_bucket_count + 1];
    for leg in &index.legs {
        let [first, second] =
            leg.label.addresses.map(|it| it.map(|it| select_bucket(it, address_bucket_count)));
        buckets[first.unwrap_or(address_bucket_count)].push(*leg);
        if let Some(second) = second.filter(|_| second != first) {
            buckets[second].push(*leg);
        }
    }
    let buckets: Vec<_> =
        buckets.iter().map(|legs| encode_bucket(legs, index.moments.len())).collect();
    let mut previous = SavedMoment { cycle: Cycle(0), time: 0 };
    let to_step = |&moment: &SavedMoment| {
        let SavedMoment { cycle, time } = mem::replace(&mut previous, moment);
        (moment.cycle.0.wrapping_sub(cycle.0), moment.time.wrapping_sub(time))
    };
    let header = postcard::to_stdvec(&Header {
        moment_steps: index.moments.iter().map(to_step).collect(),
        bucket_lengths: buckets.iter().map(|bytes| bytes.len() as u32).collect(),
    });
    let header = append_checksum(header.expect("a Vec can always grow"));
    [&MAGIC[..], &(header.len() as u32).to_le_bytes(), &header, &buckets.concat()].concat()
}

/// Returns `None` if the file is unreadable, damaged or of another version.
pub fn read_index(file: &File, selection: Selection) -> Option<SegmentIndex> {
    let file_length = file.metadata().ok()?.len();
    let read_range = |range: Range<u64>| {
        let mut bytes =
            vec![0; (range.end <= file_length).then_some(range.end - range.start)? as usize];
        let result: io::Result<()> = file.read_exact_at(&mut bytes, range.start);
        result.ok().map(|()| bytes)
    };
    let prefix = read_range(0..PREFIX_LENGTH as u64)?;
    let header_length = u32::from_le_bytes(prefix.strip_prefix(&MAGIC)?.try_into().ok()?);
    let mut offset = PREFIX_LENGTH as u64 + u64::from(header_length);
    let header_bytes = read_range(PREFIX_LENGTH as u64..offset)?;
    let header: Header = postcard::from_bytes(strip_checksum(&header_bytes)?).ok()?;
    let mut moment = SavedMoment { cycle: Cycle(0), time: 0 };
    let add_step = |&(cycle_step, time_step): &(u64, i64)| {
        moment.cycle.0 = moment.cycle.0.wrapping_add(cycle_step);
        moment.time = moment.time.wrapping_add(time_step);
        moment
    };
    let moments = header.moment_steps.iter().map(add_step).collect();
    let mut index = SegmentIndex { moments, legs: Vec::new() };
    let address_bucket_count = header.bucket_lengths.len().checked_sub(1).filter(|&it| it > 0)?;
    for (bucket, &length) in header.bucket_lengths.iter().enumerate() {
        let range = offset..offset + u64::from(length);
        offset = range.end;
        let is_selected = match selection {
            Selection::NoLegs => false,
            Selection::Address(address) => select_bucket(address, address_bucket_count) == bucket,
            Selection::AllLegs => true,
        };
        if is_selected {
            decode_bucket(&read_range(range)?, &mut index)?;
        }
    }
    (offset == file_length).then_some(index)
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use proptest::{prelude::*, test_runner::RngSeed};

    use super::*;

    fn read_bytes(bytes: &[u8]) -> Option<SegmentIndex> {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(bytes).unwrap();
        let mut index = read_index(&file, Selection::AllLegs)?;
        index.legs.sort_by_key(|leg| leg.track);
        index.legs.dedup();
        Some(index)
    }

    prop_compose! {
        fn generate_leg()(
            track: u64, coordinates: [i32; 4], mmsi: Option<u32>, icao: Option<u32>,
            first_index in 0..3u32, error_m: u32, status_bits: u8,
        ) -> Leg {
            let addresses = [mmsi.map(TransponderId::Mmsi), mmsi.and(icao).map(TransponderId::Icao)];
            let label = Label { addresses, domain: Domain::Air, has_description: true };
            let ends = [0, 2].map(|i| FixedPoint { lat_e5: coordinates[i], lon_e5: coordinates[i + 1] });
            Leg { track: TrackId(track), label, status_bits, first_index, step_count: 1, ends, error_m }
        }
    }

    prop_compose! {
        fn generate_index()(
            moments: [(u64, i64); 4], mut legs in prop::collection::vec(generate_leg(), 0..1500),
        ) -> SegmentIndex {
            legs.sort_by_key(|leg| leg.track);
            let moments = moments.map(|(cycle, time)| SavedMoment { cycle: Cycle(cycle), time });
            SegmentIndex { moments: moments.into(), legs }
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn an_index_is_read_back_unless_a_byte_has_changed_or_is_missing(
            index in generate_index(), offset: prop::sample::Index, mask in 1..=255u8,
        ) {
            let mut bytes = encode_index(&index);
            prop_assert_eq!(read_bytes(&bytes), Some(index));
            let offset = offset.index(bytes.len());
            prop_assert_eq!(read_bytes(&bytes[..offset]), None);
            bytes[offset] ^= mask;
            prop_assert_eq!(read_bytes(&bytes), None);
        }

        #[test]
        fn a_bucket_with_a_valid_checksum_has_no_leg_outside_the_pictures(
            index in generate_index(), offset: prop::sample::Index, value: u8,
        ) {
            let mut body = encode_bucket(&index.legs, 4);
            body.truncate(body.len() - 4);
            let offset = offset.index(body.len());
            body[offset] = value;
            body.extend(crc32fast::hash(&body).to_le_bytes());
            let mut decoded = SegmentIndex { legs: Vec::new(), ..index };
            decode_bucket(&body, &mut decoded);
            prop_assert!(decoded.legs.iter().all(|leg| *leg.get_indexes().end() < 4));
        }
    }
}
