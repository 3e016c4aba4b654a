//! A segment of a spool: a keyframe and deltas, each after its length and its CRC-32.

use std::sync::Arc;

use trackmesh_types::Picture;

use crate::{decode_picture, encode_picture};

const HEADER_BYTES: usize = 8;

/// Returns the record that appends `picture` to a segment which ends with `previous`.
pub fn encode_record(picture: &Picture, previous: Option<&Picture>) -> Vec<u8> {
    let body = encode_picture(picture, previous);
    let header = [body.len() as u32, crc32fast::hash(&body)].map(u32::to_le_bytes);
    [header.as_flattened(), &body].concat()
}

/// Returns each picture before the first invalid record, with the offset at which its record ends.
pub fn iterate_records(bytes: &[u8]) -> impl Iterator<Item = (Arc<Picture>, usize)> {
    let read_record = |offset: usize, previous: Option<&Picture>| {
        let (length, rest) = bytes[offset..].split_first_chunk()?;
        let (checksum, rest) = rest.split_first_chunk()?;
        let body = rest.get(..u32::from_le_bytes(*length) as usize)?;
        (crc32fast::hash(body) == u32::from_le_bytes(*checksum)).then_some(())?;
        Some((Arc::new(decode_picture(body, previous).ok()?), offset + HEADER_BYTES + body.len()))
    };
    std::iter::successors(read_record(0, None), move |(previous, offset)| {
        read_record(*offset, Some(previous))
    })
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, test_runner::RngSeed};
    use trackmesh_types::Cycle;

    use super::*;
    use crate::generate_sample_picture;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn damage_costs_only_the_pictures_from_its_record_on(
            index: prop::sample::Index, mask in 1..=u8::MAX, is_truncated: bool,
        ) {
            let (mut pictures, mut bytes, mut ends) = (Vec::new(), Vec::new(), Vec::new());
            for cycle in (100..104).map(Cycle) {
                let picture = generate_sample_picture(pictures.last(), cycle, 5, 1);
                bytes.extend(encode_record(&picture, pictures.last()));
                pictures.push(picture);
                ends.push(bytes.len());
            }
            let offset = index.index(bytes.len());
            bytes[offset] ^= mask;
            bytes.truncate(if is_truncated { offset } else { usize::MAX });
            let actual = Vec::from_iter(iterate_records(&bytes).map(|(it, _)| (*it).clone()));
            prop_assert_eq!(actual, &pictures[..ends.partition_point(|&end| end <= offset)]);
        }
    }
}
