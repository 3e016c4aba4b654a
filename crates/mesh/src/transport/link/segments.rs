//! Carries one frame body over one link in several frames, where the link drops long ones.

use std::collections::{BTreeMap, VecDeque};

use crate::time::Micros;
use trackmesh_wire::messages::frame::{Record, SegmentHeader, encode_into};

/// The longest encoding of a [`Record::Segment`] without data.
const SEGMENT_OVERHEAD_BYTES: usize = 9;
/// Holds the longest UDP datagram in the shortest segments.
const MAX_BODY_BYTES: usize = 1 << 17;
/// The segments of bodies that are sent in a row can arrive mixed.
const MAX_BODY_COUNT: usize = 16;
/// A body is dropped before the stamps have advanced so far that its ID can recur.
const MAX_STAMP_SPAN: u64 = 1 << 15;

/// Returns bodies of about equal length, none of them longer than `max_bytes`.
pub fn split_body(body: &[u8], body_id: u16, max_bytes: usize) -> Vec<Vec<u8>> {
    let segment_count = body.len().div_ceil(max_bytes - SEGMENT_OVERHEAD_BYTES);
    let chunks = body.chunks(body.len().div_ceil(segment_count));
    let last_index = chunks.len() - 1;
    let encode = |(index, data): (usize, &[u8])| {
        let remaining_count = (last_index - index) as u16;
        let header = SegmentHeader { body_id, remaining_count, is_first: index == 0 };
        let mut segment = Vec::new();
        encode_into(&mut segment, &Record::Segment(header, data));
        segment
    };
    chunks.enumerate().map(encode).collect()
}

struct PartialBody {
    id: u16,
    /// The newest of its frames. Segments are sealed in order, at one time.
    stamp: Micros,
    /// By the count of the segments that follow.
    segments: BTreeMap<u16, Vec<u8>>,
    segment_count: Option<usize>,
    byte_count: usize,
}

/// An incomplete body is not acknowledged, so its packets are sent again in another.
#[derive(Default)]
pub struct SegmentBuffer(VecDeque<PartialBody>);

impl SegmentBuffer {
    /// `stamp` is that of the frame. If this segment completes the body, returns the body and the
    /// stamp of its last segment, which the sender expects to be acknowledged.
    pub fn add_segment(
        &mut self,
        stamp: Micros,
        header: SegmentHeader,
        data: &[u8],
    ) -> Option<(Vec<u8>, Micros)> {
        let SegmentHeader { body_id: id, remaining_count, is_first } = header;
        self.0.retain(|body| body.stamp.abs_diff(stamp) < MAX_STAMP_SPAN);
        let index = self.0.iter().position(|body| body.id == id).unwrap_or_else(|| {
            self.0.truncate(MAX_BODY_COUNT - 1);
            let segments = BTreeMap::new();
            self.0.push_front(PartialBody {
                id,
                stamp,
                segments,
                segment_count: None,
                byte_count: 0,
            });
            0
        });
        let body = &mut self.0[index];
        body.byte_count += data.len() + SEGMENT_OVERHEAD_BYTES;
        body.stamp = body.stamp.max(stamp);
        body.segment_count =
            body.segment_count.or(is_first.then_some(usize::from(remaining_count) + 1));
        if body.byte_count <= MAX_BODY_BYTES {
            body.segments.insert(remaining_count, data.to_vec());
        }
        if body.segment_count != Some(body.segments.len()) {
            return None;
        }
        let body = self.0.remove(index)?;
        Some((body.segments.into_values().rev().flatten().collect(), body.stamp))
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, seq::SliceRandom};
    use rand_pcg::Pcg64Mcg;

    use super::*;

    #[test]
    fn a_body_is_complete_exactly_when_all_of_its_segments_have_arrived_in_any_order() {
        let (mut rng, mut buffer) = (Pcg64Mcg::seed_from_u64(1), SegmentBuffer::default());
        for body_id in 1..2000 {
            let max_bytes = rng.random_range(160..1000);
            let body = Vec::from_iter((0..rng.random_range(max_bytes..9000)).map(|_| rng.random()));
            let mut segments = split_body(&body, body_id, max_bytes);
            segments.shuffle(&mut rng);
            let is_lost = rng.random_bool(0.3);
            segments.truncate(segments.len() - usize::from(is_lost));
            let bodies = segments.iter().filter_map(|segment| {
                assert!(segment.len() <= max_bytes);
                let Ok(Record::Segment(header, data)) = postcard::from_bytes(segment) else {
                    panic!("the segment does not decode");
                };
                buffer.add_segment(0, header, data).map(|(body, _)| body)
            });
            assert_eq!(Vec::from_iter(bodies), Vec::from_iter((!is_lost).then_some(body)));
        }
    }
}
