//! Forward error correction over one hop: a parity frame is the XOR of a few frame bodies, and
//! restores any one of them. The parity of a single frame is a copy.

use std::collections::VecDeque;

use smallvec::SmallVec;

use crate::{records::Parity, time::Micros};

pub const MAX_GROUP_SIZE: usize = 4;
/// The most by which a parity record is longer than the longest body of its group.
pub const MAX_PARITY_OVERHEAD_BYTES: usize = 8 + 3 * MAX_GROUP_SIZE;
const MAX_STORED_BODIES: usize = 3 * MAX_GROUP_SIZE;
const MAX_STORED_GROUPS: usize = 4;

/// The XOR of the frames with `stamps`.
#[derive(Default)]
pub struct ParityGroup {
    pub stamps: SmallVec<[Micros; MAX_GROUP_SIZE]>,
    length: u16,
    bytes: Vec<u8>,
}

impl ParityGroup {
    pub fn add_frame(&mut self, stamp: Micros, body: &[u8]) {
        self.stamps.push(stamp);
        self.toggle_body(body);
    }

    /// `stamp` is that of the parity frame.
    pub fn to_record(&self, stamp: Micros) -> Parity<'_> {
        let ages = self.stamps.iter().map(|&member| (stamp - member) as u32).collect();
        Parity { ages, length: self.length, bytes: &self.bytes }
    }

    fn toggle_body(&mut self, body: &[u8]) {
        self.length ^= body.len() as u16;
        self.bytes.resize(self.bytes.len().max(body.len()), 0);
        self.bytes.iter_mut().zip(body).for_each(|(sum, byte)| *sum ^= byte);
    }

    fn remove_frame(&mut self, stamp: Micros, body: &[u8]) {
        if let Some(index) = self.stamps.iter().position(|&member| member == stamp) {
            self.stamps.remove(index);
            self.toggle_body(body);
        }
    }
}

/// Holds the last bodies of one neighbour, and the groups that lack several of theirs.
#[derive(Default)]
pub struct ParityDecoder {
    bodies: VecDeque<(Micros, Vec<u8>)>,
    groups: VecDeque<ParityGroup>,
}

impl ParityDecoder {
    pub fn add_frame(&mut self, stamp: Micros, body: Vec<u8>) {
        self.groups.iter_mut().for_each(|group| group.remove_frame(stamp, &body));
        self.bodies.truncate(MAX_STORED_BODIES - 1);
        self.bodies.push_front((stamp, body));
    }

    /// `stamp` is that of the parity frame.
    pub fn add_parity(&mut self, stamp: Micros, record: &Parity) {
        let stamps = record.ages.iter().map(|&age| stamp - Micros::from(age)).collect();
        let mut group = ParityGroup { stamps, length: record.length, bytes: record.bytes.to_vec() };
        self.bodies.iter().for_each(|(stamp, body)| group.remove_frame(*stamp, body));
        self.groups.truncate(MAX_STORED_GROUPS - 1);
        self.groups.push_front(group);
    }

    /// Returns the stamp and the body of a frame that has not arrived.
    pub fn restore_frame(&mut self) -> Option<(Micros, Vec<u8>)> {
        self.groups.retain(|group| !group.stamps.is_empty());
        let index = self.groups.iter().position(|group| group.stamps.len() == 1)?;
        let ParityGroup { stamps, length, mut bytes } = self.groups.remove(index)?;
        bytes.truncate(length.into());
        Some((stamps[0], bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::{Record, get_encoded_size};

    const BODIES: [&[u8]; 3] = [b"first", b"the longest one", b"third\0"];

    #[test]
    fn any_lost_frame_is_restored_whenever_the_parity_arrives() {
        let mut group = ParityGroup::default();
        (0..3).for_each(|index| group.add_frame(index as Micros, BODIES[index]));
        for (lost_index, parity_index) in (0..3).flat_map(|lost| (0..3).map(move |at| (lost, at))) {
            let mut decoder = ParityDecoder::default();
            for (index, body) in BODIES.iter().enumerate() {
                if index == parity_index {
                    decoder.add_parity(9, &group.to_record(9));
                }
                if index != lost_index {
                    decoder.add_frame(index as Micros, body.to_vec());
                }
            }
            let expected = (lost_index as Micros, BODIES[lost_index].to_vec());
            assert_eq!([decoder.restore_frame(), decoder.restore_frame()], [Some(expected), None]);
        }
    }

    #[test]
    fn the_overhead_constant_is_the_worst_case() {
        let mut group = ParityGroup::default();
        (0..MAX_GROUP_SIZE).for_each(|_| group.add_frame(0, &[0; 60_000]));
        group.length = u16::MAX;
        let size = get_encoded_size(&Record::Parity(group.to_record(2_000_000)));
        assert!(size - 60_000 <= MAX_PARITY_OVERHEAD_BYTES);
    }
}
