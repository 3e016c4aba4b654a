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
    /// To a radar: the tier no longer needs its copy of these. To a root: their alarms are saved.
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
        /// From a root: the alarms of the segment are not saved yet, and no radar keeps it.
        is_unreported: bool,
    },
    /// Between roots: the sender's segments in `range` have `digest`.
    Query {
        range: SegmentRange,
        digest: u64,
        /// The receiver first seals its open segment, so that the answer covers all its pictures.
        must_seal: bool,
    },
    /// If the digest differs: the sender's segments in `range`, or else bounds that split it.
    Listing {
        range: SegmentRange,
        ids: Vec<SegmentId>,
        bounds: Vec<SegmentId>,
    },
    /// From a root that cannot store segments: an encoded message of `radar`.
    FromRadar {
        radar: NodeId,
        bytes: Vec<u8>,
    },
    /// To that root: an encoded message for `radar`.
    ToRadar {
        radar: NodeId,
        bytes: Vec<u8>,
    },
}

#[derive(Message)]
struct Envelope {
    #[prost(oneof = "Body", tags = "1, 2, 3, 4, 5, 6, 7, 8, 9")]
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
    #[prost(message, tag = "8")]
    FromRadar(RelayMessage),
    #[prost(message, tag = "9")]
    ToRadar(RelayMessage),
}

#[derive(Message)]
struct RelayMessage {
    #[prost(uint32, tag = "1")]
    radar: u32,
    #[prost(bytes = "vec", tag = "2")]
    bytes: Vec<u8>,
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
    #[prost(bool, tag = "4")]
    is_unreported: bool,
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
    #[prost(bool, tag = "6")]
    must_seal: bool,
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
        let write_chunk = |id, offset, bytes, is_unreported| ChunkMessage {
            id: Some(write_id(id)),
            offset,
            bytes,
            is_unreported,
        };
        let write_relay = |radar: NodeId, bytes| RelayMessage { radar: radar.0.into(), bytes };
        let body = match self {
            Self::Offer(ids) => Body::Offer(ListMessage { ids: write_ids(ids) }),
            Self::Held(ids) => Body::Held(ListMessage { ids: write_ids(ids) }),
            Self::Saved(ids) => Body::Saved(ListMessage { ids: write_ids(ids) }),
            Self::Fetch { id, offset } => Body::Fetch(write_chunk(id, offset, Vec::new(), false)),
            Self::Chunk { id, offset, bytes, is_unreported } => {
                Body::Chunk(write_chunk(id, offset, bytes, is_unreported))
            }
            Self::Query { range, digest, must_seal } => {
                Body::Query(RangeMessage { digest, must_seal, ..write_range(range) })
            }
            Self::Listing { range, ids, bounds } => Body::Listing(RangeMessage {
                ids: write_ids(ids),
                bounds: write_ids(bounds),
                ..write_range(range)
            }),
            Self::FromRadar { radar, bytes } => Body::FromRadar(write_relay(radar, bytes)),
            Self::ToRadar { radar, bytes } => Body::ToRadar(write_relay(radar, bytes)),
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
                Body::Chunk(ChunkMessage { id, offset, bytes, is_unreported }) => {
                    Self::Chunk { id: read_id(id?)?, offset, bytes, is_unreported }
                }
                Body::Query(RangeMessage { start, end, digest, must_seal, .. }) => {
                    Self::Query { range: read_range(start, end)?, digest, must_seal }
                }
                Body::Listing(RangeMessage { start, end, ids, bounds, .. }) => Self::Listing {
                    range: read_range(start, end)?,
                    ids: read_ids(ids)?,
                    bounds: read_ids(bounds)?,
                },
                Body::FromRadar(RelayMessage { radar, bytes }) => {
                    Self::FromRadar { radar: NodeId(radar.try_into().ok()?), bytes }
                }
                Body::ToRadar(RelayMessage { radar, bytes }) => {
                    Self::ToRadar { radar: NodeId(radar.try_into().ok()?), bytes }
                }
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
                SpoolMessage::Chunk { id, offset: 3, bytes: vec![9], is_unreported: false },
                surround_id(&[42, 22, 10, 15], &[16, 3, 26, 1, 9]),
            ),
            (
                SpoolMessage::Query { range: [None, Some(id)], digest: 5, must_seal: false },
                surround_id(&[50, 26, 18, 15], &[25, 5, 0, 0, 0, 0, 0, 0, 0]),
            ),
            (
                SpoolMessage::Listing { range: [None; 2], ids: Vec::new(), bounds: vec![id] },
                surround_id(&[58, 17, 42, 15], &[]),
            ),
            (
                SpoolMessage::Chunk { id, offset: 0, bytes: Vec::new(), is_unreported: true },
                surround_id(&[42, 19, 10, 15], &[32, 1]),
            ),
            (
                SpoolMessage::Query { range: [None; 2], digest: 0, must_seal: true },
                vec![50, 2, 48, 1],
            ),
            (
                SpoolMessage::FromRadar { radar: NodeId(17), bytes: vec![9] },
                vec![66, 5, 8, 17, 18, 1, 9],
            ),
            (
                SpoolMessage::ToRadar { radar: NodeId(17), bytes: vec![9] },
                vec![74, 5, 8, 17, 18, 1, 9],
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
