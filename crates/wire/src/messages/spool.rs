//! The messages by which the roots fetch segments of partial pictures, from radars and each other.

use prost::{Message, Oneof};
use trackmesh_types::{NodeId, SegmentId};

use crate::DecodeError;

/// The segments from the first bound on, and before the second. `None` is unbounded.
pub type SegmentRange = [Option<SegmentId>; 2];

#[derive(Clone, Debug, PartialEq)]
pub enum SpoolMessage {
    /// The sender has these segments.
    Offer(Vec<SegmentId>),
    /// Answers the offer of a root: the sender has synced these too.
    Held(Vec<SegmentId>),
    /// To a radar: the tier no longer needs its copy of these.
    Saved(Vec<SegmentId>),
    Fetch {
        id: SegmentId,
        offset: u32,
    },
    /// `bytes` is empty if the sender lacks the segment.
    Chunk {
        id: SegmentId,
        offset: u32,
        bytes: Vec<u8>,
    },
    /// Between roots: the sender's segments in `range` have `digest`.
    Query {
        range: SegmentRange,
        digest: u64,
    },
    /// If the digest differs: the sender's segments in `range`, or else bounds that split it.
    Listing {
        range: SegmentRange,
        ids: Vec<SegmentId>,
        bounds: Vec<SegmentId>,
    },
}

#[derive(Message)]
struct Envelope {
    #[prost(oneof = "Body", tags = "1, 2, 3, 4, 5, 6, 7")]
    body: Option<Body>,
}

#[derive(Oneof)]
enum Body {
    #[prost(message, tag = "1")]
    Offer(ListMessage),
    #[prost(message, tag = "2")]
    Held(ListMessage),
    #[prost(message, tag = "3")]
    Saved(ListMessage),
    #[prost(message, tag = "4")]
    Fetch(ChunkMessage),
    #[prost(message, tag = "5")]
    Chunk(ChunkMessage),
    #[prost(message, tag = "6")]
    Query(RangeMessage),
    #[prost(message, tag = "7")]
    Listing(RangeMessage),
}

#[derive(Message)]
struct IdMessage {
    #[prost(uint64, tag = "1")]
    first_time: u64,
    #[prost(uint64, tag = "2")]
    last_time: u64,
    #[prost(bool, tag = "3")]
    is_time_confirmed: bool,
    #[prost(uint32, tag = "4")]
    node: u32,
    #[prost(uint32, tag = "5")]
    byte_count: u32,
    #[prost(fixed32, tag = "6")]
    checksum: u32,
}

#[derive(Message)]
struct ListMessage {
    #[prost(message, repeated, tag = "1")]
    ids: Vec<IdMessage>,
}

#[derive(Message)]
struct ChunkMessage {
    #[prost(message, optional, tag = "1")]
    id: Option<IdMessage>,
    #[prost(uint32, tag = "2")]
    offset: u32,
    #[prost(bytes = "vec", tag = "3")]
    bytes: Vec<u8>,
}

#[derive(Message)]
struct RangeMessage {
    #[prost(message, optional, tag = "1")]
    start: Option<IdMessage>,
    #[prost(message, optional, tag = "2")]
    end: Option<IdMessage>,
    #[prost(fixed64, tag = "3")]
    digest: u64,
    #[prost(message, repeated, tag = "4")]
    ids: Vec<IdMessage>,
    #[prost(message, repeated, tag = "5")]
    bounds: Vec<IdMessage>,
}

fn write_id(id: SegmentId) -> IdMessage {
    let SegmentId { first_time, last_time, is_time_confirmed, node, byte_count, checksum } = id;
    let node = node.0.into();
    IdMessage { first_time, last_time, is_time_confirmed, node, byte_count, checksum }
}

fn read_id(message: IdMessage) -> Option<SegmentId> {
    let IdMessage { first_time, last_time, is_time_confirmed, node, byte_count, checksum } =
        message;
    let node = NodeId(node.try_into().ok()?);
    Some(SegmentId { first_time, last_time, is_time_confirmed, node, byte_count, checksum })
}

fn read_range(start: Option<IdMessage>, end: Option<IdMessage>) -> Option<SegmentRange> {
    let [start, end] =
        [start, end].map(|bound| bound.map_or(Some(None), |id| read_id(id).map(Some)));
    let (start, end) = (start?, end?);
    (end.is_none() || start <= end).then_some([start, end])
}

impl SpoolMessage {
    pub fn encode(self) -> Vec<u8> {
        let write_ids = |ids: Vec<SegmentId>| ids.into_iter().map(write_id).collect();
        let write_range = |range: SegmentRange| {
            let [start, end] = range.map(|bound| bound.map(write_id));
            RangeMessage { start, end, ..RangeMessage::default() }
        };
        let write_chunk =
            |id, offset, bytes| ChunkMessage { id: Some(write_id(id)), offset, bytes };
        let body = match self {
            Self::Offer(ids) => Body::Offer(ListMessage { ids: write_ids(ids) }),
            Self::Held(ids) => Body::Held(ListMessage { ids: write_ids(ids) }),
            Self::Saved(ids) => Body::Saved(ListMessage { ids: write_ids(ids) }),
            Self::Fetch { id, offset } => Body::Fetch(write_chunk(id, offset, Vec::new())),
            Self::Chunk { id, offset, bytes } => Body::Chunk(write_chunk(id, offset, bytes)),
            Self::Query { range, digest } => {
                Body::Query(RangeMessage { digest, ..write_range(range) })
            }
            Self::Listing { range, ids, bounds } => Body::Listing(RangeMessage {
                ids: write_ids(ids),
                bounds: write_ids(bounds),
                ..write_range(range)
            }),
        };
        Envelope { body: Some(body) }.encode_to_vec()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let read_ids = |ids: Vec<IdMessage>| ids.into_iter().map(read_id).collect::<Option<_>>();
        let read = || {
            Some(match Envelope::decode(bytes).ok()?.body? {
                Body::Offer(list) => Self::Offer(read_ids(list.ids)?),
                Body::Held(list) => Self::Held(read_ids(list.ids)?),
                Body::Saved(list) => Self::Saved(read_ids(list.ids)?),
                Body::Fetch(ChunkMessage { id, offset, .. }) => {
                    Self::Fetch { id: read_id(id?)?, offset }
                }
                Body::Chunk(ChunkMessage { id, offset, bytes }) => {
                    Self::Chunk { id: read_id(id?)?, offset, bytes }
                }
                Body::Query(RangeMessage { start, end, digest, .. }) => {
                    Self::Query { range: read_range(start, end)?, digest }
                }
                Body::Listing(RangeMessage { start, end, ids, bounds, .. }) => Self::Listing {
                    range: read_range(start, end)?,
                    ids: read_ids(ids)?,
                    bounds: read_ids(bounds)?,
                },
            })
        };
        read().ok_or(DecodeError::InvalidField("spool message"))
    }
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, test_runner::RngSeed};

    use super::*;

    const ID_BYTES: [u8; 15] = [8, 100, 16, 101, 24, 1, 32, 17, 40, 50, 53, 7, 0, 0, 0];

    fn list_fixtures() -> Vec<(SpoolMessage, Vec<u8>)> {
        let id: SegmentId = "100-101-1-17-50-7".parse().unwrap();
        let surround_id = |prefix: &[u8], suffix: &[u8]| [prefix, &ID_BYTES, suffix].concat();
        vec![
            (SpoolMessage::Offer(vec![id]), surround_id(&[10, 17, 10, 15], &[])),
            (SpoolMessage::Held(vec![id]), surround_id(&[18, 17, 10, 15], &[])),
            (SpoolMessage::Saved(vec![id]), surround_id(&[26, 17, 10, 15], &[])),
            (SpoolMessage::Fetch { id, offset: 3 }, surround_id(&[34, 19, 10, 15], &[16, 3])),
            (
                SpoolMessage::Chunk { id, offset: 3, bytes: vec![9] },
                surround_id(&[42, 22, 10, 15], &[16, 3, 26, 1, 9]),
            ),
            (
                SpoolMessage::Query { range: [None, Some(id)], digest: 5 },
                surround_id(&[50, 26, 18, 15], &[25, 5, 0, 0, 0, 0, 0, 0, 0]),
            ),
            (
                SpoolMessage::Listing { range: [None; 2], ids: Vec::new(), bounds: vec![id] },
                surround_id(&[58, 17, 42, 15], &[]),
            ),
        ]
    }

    #[test]
    fn each_message_has_the_bytes_of_its_fixture() {
        for (message, bytes) in list_fixtures() {
            assert_eq!(SpoolMessage::decode(&bytes).as_ref(), Ok(&message));
            assert_eq!(message.encode(), bytes);
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn a_mutated_message_is_refused_or_survives_a_round_trip(
            (_, mut bytes) in prop::sample::select(list_fixtures()),
            mutations: Vec<(prop::sample::Index, u8)>,
        ) {
            for (index, byte) in mutations.into_iter().take(3) {
                *index.get_mut(&mut bytes) = byte;
            }
            if let Ok(message) = SpoolMessage::decode(&bytes) {
                prop_assert_eq!(SpoolMessage::decode(&message.clone().encode()), Ok(message));
            }
        }
    }
}
