//! The framing of `GET /v1/stream`.
//!
//! A frame is a little-endian `u32` length, then that many bytes: the format version, a
//! [`StreamHeader`] in postcard encoding, and for a picture the output of `encode_picture`.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use trackmesh_types::{Changes, Cycle, PictureId};

use crate::DecodeError;

/// A node does not stream a picture that is older than this, so a client waits for the next one.
pub const MAX_LIVE_AGE: Duration = Duration::from_millis(1500);
const VERSION: u8 = 2;
const LENGTH_BYTES: usize = 4;
/// Holds a keyframe of several million tracks.
const MAX_FRAME_BYTES: usize = 128 << 20;

/// The newest picture that a node has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Announcement {
    pub id: PictureId,
    /// The time since the node got the picture.
    pub age_ms: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StreamHeader {
    Heartbeat(Option<Announcement>),
    /// The picture follows, as a delta against the picture of cycle `base` if that is set.
    Picture {
        base: Option<Cycle>,
        changes: Changes,
    },
}

impl StreamHeader {
    /// Returns the bytes of a frame that precede a body of `body_length` bytes.
    pub fn encode_prefix(&self, body_length: usize) -> Vec<u8> {
        let header = postcard::to_stdvec(self).expect("a header has no unsized sequence");
        let length = (1 + header.len() + body_length) as u32;
        [&length.to_le_bytes()[..], &[VERSION], &header].concat()
    }
}

#[derive(Debug, PartialEq, Eq)]
pub struct StreamFrame<'a> {
    pub header: StreamHeader,
    pub body: &'a [u8],
}

impl<'a> StreamFrame<'a> {
    pub fn encode(&self) -> Vec<u8> {
        [&self.header.encode_prefix(self.body.len()), self.body].concat()
    }

    /// Returns the first frame of `bytes` and its size, or `None` if it is still incomplete.
    pub fn decode(bytes: &'a [u8]) -> Result<Option<(Self, usize)>, DecodeError> {
        let Some((length, rest)) = bytes.split_first_chunk::<LENGTH_BYTES>() else {
            return Ok(None);
        };
        let length = u32::from_le_bytes(*length) as usize;
        if length > MAX_FRAME_BYTES {
            return Err(DecodeError::InvalidField("frame length"));
        }
        let Some(content) = rest.get(..length) else { return Ok(None) };
        let (&version, content) = content.split_first().ok_or(DecodeError::Truncated)?;
        if version != VERSION {
            return Err(DecodeError::UnsupportedVersion(version));
        }
        let (header, body) = postcard::take_from_bytes(content)
            .map_err(|_| DecodeError::InvalidField("stream header"))?;
        Ok(Some((Self { header, body }, LENGTH_BYTES + length)))
    }
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, test_runner::RngSeed};
    use trackmesh_types::{EndReason, EndedTrack, TrackId};

    use super::*;

    fn build_frame() -> StreamFrame<'static> {
        let ended = vec![EndedTrack { id: TrackId(7), reason: EndReason::Lost }];
        let changes = Changes { ended, ..Changes::default() };
        StreamFrame { header: StreamHeader::Picture { base: Some(Cycle(9)), changes }, body: b"ab" }
    }

    #[test]
    fn a_frame_decodes_only_when_complete() {
        let bytes = build_frame().encode();
        for length in 0..bytes.len() {
            assert_eq!(StreamFrame::decode(&bytes[..length]), Ok(None));
        }
        assert_eq!(StreamFrame::decode(&bytes), Ok(Some((build_frame(), bytes.len()))));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn mutated_frames_decode_within_bounds(index in 0..12usize, byte: u8, suffix: Vec<u8>) {
            let mut bytes = [build_frame().encode(), suffix.clone()].concat();
            bytes[index] = byte;
            for input in [&bytes, &suffix] {
                if let Ok(Some((_, size))) = StreamFrame::decode(input) {
                    prop_assert!(size <= input.len());
                }
            }
        }
    }
}
