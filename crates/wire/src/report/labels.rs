//! The label changes that the root merge sends to a radar. At a cold start they name every track.

use trackmesh_types::{TrackId, TrackNumber};

use super::column::{Distribution, read_column, read_sorted, write_column, write_sorted};
use crate::{
    DecodeError,
    bits::{BitReader, BitWriter},
};

/// A track number with its new label.
pub type LabelChange = (TrackNumber, TrackId);

/// Whether the labels of each group are partial.
const GROUPS: [bool; 2] = [false, true];

/// Encodes up to 4,096 changes, without their order.
pub fn encode_label_changes(changes: &[LabelChange]) -> Vec<u8> {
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
    for _ in GROUPS {
        let labels = read_sorted(reader)?;
        let numbers = read_column(reader, Distribution::Uniform, labels.len())?;
        let labels = labels.into_iter().map(TrackId);
        changes.extend(numbers.into_iter().map(|number| number as TrackNumber).zip(labels));
    }
    Ok(changes)
}

/// Encodes up to 4,096 sorted `numbers`. None take no bytes.
pub fn encode_track_numbers(numbers: &[TrackNumber]) -> Vec<u8> {
    let mut writer = BitWriter::default();
    if !numbers.is_empty() {
        write_sorted(&mut writer, numbers.iter().map(|&number| number.into()));
    }
    writer.finish()
}

pub fn decode_track_numbers(bytes: &[u8]) -> Result<Vec<TrackNumber>, DecodeError> {
    let numbers =
        if bytes.is_empty() { Vec::new() } else { read_sorted(&mut BitReader::new(bytes))? };
    Ok(numbers.into_iter().map(|number| number as TrackNumber).collect())
}

#[cfg(test)]
mod tests {
    use trackmesh_types::{Cycle, NodeId};

    use super::*;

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
