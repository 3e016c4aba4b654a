//! A page of a radar's source log, and the receipt of the root merge.

use prost::Message;
use trackmesh_types::{
    Cycle, LiveSource, LogPage, LogReceipt, LogTime, SourceEnd, SourceState, TrackNumber,
};

use crate::{
    DecodeError,
    bits::{BitReader, BitWriter},
    report::column::{Distribution, read_column, read_sorted, write_column, write_sorted},
};

/// Sequence numbers other than `sequence` are stated as their distance from it.
#[derive(Message)]
struct PageMessage {
    #[prost(uint32, tag = "1")]
    sequence: u32,
    /// The number of lists since the base.
    #[prost(uint32, tag = "2")]
    list_count: u32,
    /// The cycle of the request minus that of the list `sequence`.
    #[prost(uint64, tag = "3")]
    lag_cycles: u64,
    #[prost(uint32, tag = "4")]
    first_number: u32,
    /// 0 in the last page.
    #[prost(uint32, tag = "5")]
    next_number: u32,
    /// Bit-packed columns: track numbers and distances.
    #[prost(bytes = "vec", tag = "6")]
    ends: Vec<u8>,
    /// Bit-packed columns: track numbers, distances of the births, `SourceState` codes.
    #[prost(bytes = "vec", tag = "7")]
    sources: Vec<u8>,
}

#[derive(Message)]
struct ReceiptMessage {
    #[prost(uint32, tag = "1")]
    sequence: u32,
    #[prost(uint32, tag = "2")]
    unsaved_count: u32,
    #[prost(uint32, tag = "3")]
    next_number: u32,
}

/// Encodes a page of up to 4,096 ends and as many sources, for a request of `cycle`.
pub fn encode_log_page(page: &LogPage, cycle: Cycle) -> Vec<u8> {
    let sequence = page.time.sequence;
    let to_distance = |earlier: u32| i64::from(sequence - earlier);
    let ends = page.ends.iter().map(|end| (end.number, [to_distance(end.sequence)]));
    let sources = page
        .sources
        .iter()
        .map(|source| (source.number, [to_distance(source.birth), source.state as i64]));
    let message = PageMessage {
        sequence,
        list_count: sequence - page.base_sequence,
        lag_cycles: cycle.cycles_since(page.time.cycle),
        first_number: page.first_number.into(),
        next_number: page.next_number.unwrap_or(0).into(),
        ends: pack_rows(ends),
        sources: pack_rows(sources),
    };
    message.encode_to_vec()
}

pub fn decode_log_page(bytes: &[u8], cycle: Cycle) -> Result<LogPage, DecodeError> {
    let message = PageMessage::decode(bytes).map_err(|_| DecodeError::InvalidField("log page"))?;
    let sequence = message.sequence;
    let to_sequence = |distance: i64| match u32::try_from(distance) {
        Ok(distance) if distance < sequence => Ok(sequence - distance),
        _ => Err(DecodeError::InvalidField("log sequence")),
    };
    let parse_end = |(number, [distance]): (_, [i64; 1])| {
        Ok(SourceEnd { number, sequence: to_sequence(distance)? })
    };
    let parse_source = |(number, [distance, code]): (_, [i64; 2])| {
        Ok(LiveSource {
            number,
            birth: to_sequence(distance)?,
            state: SourceState::from_code(code),
        })
    };
    let (ends, sources) = (unpack_rows(&message.ends)?, unpack_rows(&message.sources)?);
    let page = LogPage {
        base_sequence: sequence.saturating_sub(message.list_count),
        time: LogTime { sequence, cycle: cycle - message.lag_cycles },
        first_number: parse_number(message.first_number.into())?,
        next_number: Some(parse_number(message.next_number.into())?).filter(|&number| number > 0),
        ends: ends.into_iter().map(parse_end).collect::<Result<_, _>>()?,
        sources: sources.into_iter().map(parse_source).collect::<Result<_, _>>()?,
    };
    let is_valid = page.ends.is_sorted()
        && page.sources.is_sorted_by(|left, right| left.number < right.number)
        && page.sources.iter().all(|source| page.covers_number(source.number));
    is_valid.then_some(page).ok_or(DecodeError::InvalidField("track number order"))
}

pub fn encode_log_receipt(receipt: LogReceipt) -> Vec<u8> {
    let LogReceipt { sequence, saved_sequence, next_number } = receipt;
    let unsaved_count = sequence - saved_sequence;
    ReceiptMessage { sequence, unsaved_count, next_number: next_number.into() }.encode_to_vec()
}

pub fn decode_log_receipt(bytes: &[u8]) -> Result<LogReceipt, DecodeError> {
    let ReceiptMessage { sequence, unsaved_count, next_number } =
        ReceiptMessage::decode(bytes).map_err(|_| DecodeError::InvalidField("log receipt"))?;
    let saved_sequence = sequence.saturating_sub(unsaved_count);
    Ok(LogReceipt { sequence, saved_sequence, next_number: parse_number(next_number.into())? })
}

fn parse_number(value: u64) -> Result<TrackNumber, DecodeError> {
    value.try_into().map_err(|_| DecodeError::InvalidField("track number"))
}

/// No rows take no bytes.
fn pack_rows<const N: usize>(
    rows: impl ExactSizeIterator<Item = (TrackNumber, [i64; N])> + Clone,
) -> Vec<u8> {
    let mut writer = BitWriter::default();
    if rows.len() > 0 {
        write_sorted(&mut writer, rows.clone().map(|(number, _)| number.into()));
        for index in 0..N {
            write_column(&mut writer, Distribution::Geometric, rows.clone().map(|r| r.1[index]));
        }
    }
    writer.finish()
}

/// Ignores the columns after the first `N`.
fn unpack_rows<const N: usize>(bytes: &[u8]) -> Result<Vec<(TrackNumber, [i64; N])>, DecodeError> {
    if bytes.is_empty() {
        return Ok(Vec::new());
    }
    let reader = &mut BitReader::new(bytes);
    let create_row = |number| Ok((parse_number(number)?, [0; N]));
    let mut rows =
        read_sorted(reader)?.into_iter().map(create_row).collect::<Result<Vec<_>, _>>()?;
    for index in 0..N {
        let values = read_column(reader, Distribution::Geometric, rows.len())?;
        rows.iter_mut().zip(values).for_each(|(row, value)| row.1[index] = value);
    }
    Ok(rows)
}

#[cfg(test)]
mod tests {
    use proptest::{collection::*, prelude::*, test_runner::RngSeed};

    use super::*;

    const CYCLE: Cycle = Cycle(1_800_000_000);
    const PAGE_BYTES: &[u8] =
        &[8, 172, 2, 16, 2, 24, 1, 32, 2, 40, 132, 7, 50, 2, 242, 4, 58, 3, 242, 132, 0];

    fn create_page() -> LogPage {
        LogPage {
            base_sequence: 298,
            time: LogTime { sequence: 300, cycle: CYCLE - 1 },
            first_number: 2,
            next_number: Some(900),
            ends: vec![SourceEnd { number: 7, sequence: 299 }],
            sources: vec![LiveSource { number: 7, birth: 299, state: SourceState::Coasting }],
        }
    }

    #[test]
    fn the_bytes_of_a_page_and_a_receipt_are_stable() {
        assert_eq!(encode_log_page(&create_page(), CYCLE), PAGE_BYTES);
        let receipt = LogReceipt { sequence: 300, saved_sequence: 299, next_number: 5 };
        assert_eq!(encode_log_receipt(receipt), [8, 172, 2, 16, 1, 24, 5]);
        assert_eq!(decode_log_receipt(&encode_log_receipt(receipt)), Ok(receipt));
    }

    #[test]
    fn an_unknown_field_is_skipped() {
        assert_eq!(
            decode_log_page(&[PAGE_BYTES, &[15 << 3, 1]].concat(), CYCLE),
            Ok(create_page())
        );
    }

    #[test]
    fn many_ends_take_under_a_byte_each() {
        let create_end = |i: u16| SourceEnd { number: i * 9, sequence: 300 - u32::from(i % 8) };
        let page = LogPage { ends: (0..4096).map(create_end).collect(), ..create_page() };
        let bytes = encode_log_page(&page, CYCLE);
        assert!(bytes.len() < page.ends.len());
        assert_eq!(decode_log_page(&bytes, CYCLE), Ok(page));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn a_page_round_trips_and_a_corrupt_one_causes_no_panic(
            base_sequence: u32,
            ends in btree_set((any::<u16>(), 1..=u32::MAX), 0..40),
            sources in btree_map(any::<u16>(), (1..=u32::MAX, 0..4i64), 0..40),
            edits in vec(any::<(prop::sample::Index, u8)>(), 1..4),
        ) {
            let sources = sources.into_iter().map(|(number, (birth, code))| {
                LiveSource { number, birth, state: SourceState::from_code(code) }
            });
            let page = LogPage {
                base_sequence,
                time: LogTime { sequence: u32::MAX, cycle: CYCLE },
                ends: ends.into_iter().map(|(number, sequence)| SourceEnd { number, sequence }).collect(),
                sources: sources.collect(),
                ..LogPage::default()
            };
            let mut bytes = encode_log_page(&page, CYCLE);
            prop_assert_eq!(decode_log_page(&bytes, CYCLE), Ok(page));
            edits.into_iter().for_each(|(index, byte)| *index.get_mut(&mut bytes) = byte);
            _ = (decode_log_page(&bytes, CYCLE), decode_log_receipt(&bytes));
        }
    }
}
