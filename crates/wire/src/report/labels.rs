//! The label changes that the root merge sends to a radar. At a cold start they name every track.

use trackmesh_types::{TrackId, TrackNumber};

use super::{
    column::{Distribution, read_column, read_sorted, write_column, write_sorted},
    row_count::MAX_ROW_COUNT,
};
use crate::{
    DecodeError,
    bits::{BitReader, BitWriter},
};

/// A track number with its new label.
pub type LabelChange = (TrackNumber, TrackId);

/// Whether the labels of each group are partial.
const GROUPS: [bool; 2] = [false, true];

/// Encodes up to 4,096 changes, without their order. None take no bytes.
pub fn encode_label_changes(changes: &[LabelChange]) -> Vec<u8> {
    if changes.is_empty() {
        return Vec::new();
    }
    let mut writer = BitWriter::default();
    for group in GROUPS {
        let is_member = |(_, label): &LabelChange| label.is_partial() == group;
        let mut members: Vec<LabelChange> = changes.iter().copied().filter(is_member).collect();
        // A head's new tracks get consecutive IDs, so the gaps between one radar's labels are small.
        members.sort_unstable_by_key(|&(number, label)| (label, number));
        write_sorted(&mut writer, members.iter().map(|&(_, label)| label.0));
        let numbers = members.iter().map(|&(number, _)| number.into());
        write_column(&mut writer, Distribution::Uniform, numbers);
    }
    writer.finish()
}

pub fn decode_label_changes(bytes: &[u8]) -> Result<Vec<LabelChange>, DecodeError> {
    let reader = &mut BitReader::new(bytes);
    let mut changes = Vec::new();
    for _ in GROUPS.iter().filter(|_| !bytes.is_empty()) {
        let labels = read_sorted(reader)?;
        let numbers = read_column(reader, Distribution::Uniform, labels.len())?;
        let labels = labels.into_iter().map(TrackId);
        changes.extend(numbers.into_iter().map(|number| number as TrackNumber).zip(labels));
    }
    Ok(changes)
}

/// Encodes distinct sorted `numbers`. None take no bytes.
pub fn encode_track_numbers(numbers: &[TrackNumber]) -> Vec<u8> {
    let mut writer = BitWriter::default();
    let mut chunks = numbers.chunks(MAX_ROW_COUNT).peekable();
    while let Some(chunk) = chunks.next() {
        write_sorted(&mut writer, chunk.iter().map(|&number| number.into()));
        writer.write_bits(chunks.peek().is_some().into(), 1);
    }
    writer.finish()
}

pub fn decode_track_numbers(bytes: &[u8]) -> Result<Vec<TrackNumber>, DecodeError> {
    let (reader, mut numbers) = (&mut BitReader::new(bytes), Vec::new());
    let mut has_chunk = !bytes.is_empty();
    while has_chunk {
        if numbers.len() > TrackNumber::MAX.into() {
            return Err(DecodeError::InvalidField("track number count"));
        }
        numbers.extend(read_sorted(reader)?.into_iter().map(|number| number as TrackNumber));
        has_chunk = reader.read_bits(1)? == 1;
    }
    Ok(numbers)
}

#[cfg(test)]
mod tests {
    use trackmesh_types::{Cycle, NodeId};

    use super::*;

    #[test]
    fn track_numbers_round_trip_in_any_count() {
        for count in [0, 1, 4096, 4097, 65_536] {
            let expected: Vec<_> = (0..=TrackNumber::MAX).take(count).collect();
            assert_eq!(decode_track_numbers(&encode_track_numbers(&expected)), Ok(expected));
        }
    }

    #[test]
    fn changes_round_trip_in_under_3_bytes_each() {
        let create_change = |index: u16| (index * 31, TrackId(u64::from(index) * 7919 % 20_000));
        let mut expected: Vec<LabelChange> = (0..2000).map(create_change).collect();
        expected.push((1, TrackId::first_partial(NodeId(9), Cycle(77))));
        let bytes = encode_label_changes(&expected);
        expected.sort_unstable_by_key(|&(_, label)| label);
        assert!(bytes.len() < 3 * expected.len());
        assert_eq!(decode_label_changes(&bytes), Ok(expected));
    }
}
