//! The encoding of a [`PictureMessage`]. The most frequent value of each field is its default.

use std::collections::{BTreeMap, BTreeSet};

use prost::{Message, Oneof};
use trackmesh_types::{Cycle, NodeId};

use super::{
    Base, Chunk, Need, ObjectName, ObjectVersion, PICTURE_MESSAGE_TAG, Part, PictureBody,
    PictureMessage, RelayStatus, Request, Subscription, Urgency,
    tile_sets::{
        FIRST_TILE_CODE, decode_tile_counts, decode_tiles, encode_tile_counts, encode_tiles,
    },
};
use crate::{DecodeError, TileId};

/// The most that a message adds to its chunks.
pub const MAX_HEADER_BYTES: usize = 20;
/// The most that a chunk adds to its bytes.
pub const MAX_CHUNK_OVERHEAD_BYTES: usize = 56;

#[derive(Message)]
struct Envelope {
    #[prost(fixed32, tag = "1")]
    scope_id: u32,
    #[prost(uint64, tag = "2")]
    cycle: u64,
    #[prost(message, repeated, tag = "3")]
    chunks: Vec<ObjectMessage>,
    #[prost(oneof = "Control", tags = "4, 5, 6, 7")]
    control: Option<Control>,
    #[prost(uint32, optional, tag = "8")]
    broadcast_number: Option<u32>,
}

#[derive(Oneof)]
enum Control {
    #[prost(message, tag = "4")]
    Request(RequestMessage),
    #[prost(uint64, tag = "5")]
    ConfirmationRequest(u64),
    #[prost(uint64, tag = "6")]
    Confirmation(u64),
    #[prost(message, tag = "7")]
    Status(StatusMessage),
}

#[derive(Message)]
struct StatusMessage {
    #[prost(uint32, repeated, tag = "1")]
    ancestors: Vec<u32>,
    #[prost(bool, tag = "2")]
    is_orphan: bool,
    #[prost(uint32, repeated, tag = "3")]
    children: Vec<u32>,
    #[prost(uint32, tag = "4")]
    whole_child_count: u32,
    #[prost(bytes, tag = "5")]
    tile_child_counts: Vec<u8>,
}

impl StatusMessage {
    fn from_status(status: &RelayStatus) -> Self {
        Self {
            ancestors: status.ancestors.iter().flatten().map(|id| id.0.into()).collect(),
            is_orphan: status.ancestors.is_none(),
            children: status.children.iter().map(|id| id.0.into()).collect(),
            whole_child_count: status.whole_child_count,
            tile_child_counts: encode_tile_counts(&status.tile_child_counts),
        }
    }

    fn into_status(self) -> Option<RelayStatus> {
        let to_ids = |ids: Vec<u32>| -> Option<Vec<NodeId>> {
            ids.into_iter().map(|id| id.try_into().ok().map(NodeId)).collect()
        };
        Some(RelayStatus {
            ancestors: (!self.is_orphan).then_some(to_ids(self.ancestors)?),
            children: to_ids(self.children)?,
            whole_child_count: self.whole_child_count,
            tile_child_counts: decode_tile_counts(&self.tile_child_counts).ok()?,
        })
    }
}

#[derive(Message)]
struct RequestMessage {
    #[prost(message, optional, tag = "1")]
    subscription: Option<SubscriptionMessage>,
    #[prost(message, repeated, tag = "2")]
    needs: Vec<ObjectMessage>,
    #[prost(bool, tag = "3")]
    needs_answer: bool,
    #[prost(bool, tag = "4")]
    is_routed: bool,
    #[prost(uint32, optional, tag = "5")]
    max_datagram_bytes: Option<u32>,
    #[prost(uint32, optional, tag = "6")]
    failed_gateway: Option<u32>,
}

#[derive(Message)]
struct SubscriptionMessage {
    #[prost(bytes, tag = "1")]
    near_tiles: Vec<u8>,
    #[prost(bytes, tag = "2")]
    distant_tiles: Vec<u8>,
    #[prost(bool, tag = "3")]
    has_all_tiles: bool,
    #[prost(bool, tag = "4")]
    has_summary: bool,
    #[prost(bytes, tag = "5")]
    pulled_tiles: Vec<u8>,
    #[prost(bool, tag = "6")]
    pulls_all_tiles: bool,
}

/// A chunk or a need.
#[derive(Message)]
struct ObjectMessage {
    #[prost(uint32, tag = "1")]
    part: u32,
    /// The cycle of the message minus that of the object.
    #[prost(sint64, tag = "2")]
    age_cycles: i64,
    /// 0: the previous picture. 1: none. Otherwise 1 more than its distance in cycles.
    #[prost(uint32, tag = "3")]
    base: u32,
    #[prost(fixed64, tag = "4")]
    record_hash: u64,
    #[prost(bytes, tag = "5")]
    bytes: Vec<u8>,
    /// With `checksum`, absent if `bytes` are the whole object.
    #[prost(uint32, optional, tag = "6")]
    length: Option<u32>,
    #[prost(fixed32, tag = "7")]
    checksum: u32,
    #[prost(uint32, tag = "8")]
    offset: u32,
    /// The start and the end of each needed range. Absent for the whole object.
    #[prost(uint32, repeated, tag = "9")]
    bounds: Vec<u32>,
    #[prost(bool, tag = "10")]
    is_distant: bool,
    /// In place of `part`: tiles that are needed whole.
    #[prost(bytes, tag = "11")]
    tiles: Vec<u8>,
}

impl ObjectMessage {
    fn from_name(ObjectName { cycle, part, base }: ObjectName, message_cycle: Cycle) -> Self {
        let part = match part {
            Part::Directory => 0,
            Part::Changes => 1,
            Part::Summary => 2,
            Part::Record(record_hash) => return Self { part: 3, record_hash, ..Self::default() },
            Part::Tile(tile) => FIRST_TILE_CODE + tile.0,
        };
        let base = match base {
            Base::Previous => 0,
            Base::None => 1,
            Base::Earlier(distance) => u32::from(distance) + 1,
        };
        let age_cycles = message_cycle.0.wrapping_sub(cycle.0) as i64;
        Self { part, age_cycles, base, ..Self::default() }
    }

    fn to_name(&self, message_cycle: Cycle) -> Option<ObjectName> {
        let part = match self.part {
            0 => Part::Directory,
            1 => Part::Changes,
            2 => Part::Summary,
            3 => return Some(ObjectName::from_record(self.record_hash)),
            code => Part::Tile(TileId(code - FIRST_TILE_CODE)),
        };
        let base = match self.base {
            0 => Base::Previous,
            1 => Base::None,
            code => Base::Earlier((code - 1).try_into().ok()?),
        };
        let cycle = Cycle(message_cycle.0.wrapping_sub(self.age_cycles as u64));
        Some(ObjectName { cycle, part, base })
    }

    fn from_chunk(chunk: &Chunk, cycle: Cycle) -> Self {
        let Chunk { name, version: ObjectVersion { length, checksum }, offset, .. } = *chunk;
        let message = Self { bytes: chunk.bytes.clone(), ..Self::from_name(name, cycle) };
        if chunk.bytes.len() == length as usize {
            return message;
        }
        Self { length: Some(length), checksum, offset, ..message }
    }

    fn into_chunk(self, cycle: Cycle) -> Option<Chunk> {
        let (name, Self { bytes, length, checksum, offset, .. }) = (self.to_name(cycle)?, self);
        let version = match length {
            Some(length) => ObjectVersion { length, checksum },
            None => ObjectVersion::from_bytes(&bytes),
        };
        let is_inside = u64::from(offset) + bytes.len() as u64 <= version.length.into();
        is_inside.then_some(Chunk { name, version, offset, bytes })
    }

    fn from_needs(needs: &BTreeMap<ObjectName, Need>, cycle: Cycle) -> Vec<Self> {
        let (mut messages, mut groups) = (Vec::new(), BTreeMap::<_, BTreeSet<_>>::new());
        for (&name, Need { urgency, ranges }) in needs {
            let ranges = ranges.iter().filter(|&range| *range != (0..u32::MAX));
            let bounds: Vec<_> = ranges.flat_map(|range| [range.start, range.end]).collect();
            let is_distant = *urgency == Urgency::Distant;
            if let (Part::Tile(tile), []) = (name.part, &bounds[..]) {
                let group = (ObjectName { part: Part::Directory, ..name }, is_distant);
                groups.entry(group).or_default().insert(tile);
            } else {
                messages.push(Self { bounds, is_distant, ..Self::from_name(name, cycle) });
            }
        }
        messages.extend(groups.into_iter().map(|((name, is_distant), tiles)| Self {
            tiles: encode_tiles(&tiles),
            is_distant,
            ..Self::from_name(name, cycle)
        }));
        messages
    }

    fn insert_needs(&self, needs: &mut BTreeMap<ObjectName, Need>, cycle: Cycle) -> Option<()> {
        let bounds = if self.bounds.is_empty() { &[0, u32::MAX] } else { &self.bounds[..] };
        let (pairs, []) = bounds.as_chunks() else { return None };
        let ranges = pairs.iter().map(|&[start, end]| start..end).collect();
        let urgency = if self.is_distant { Urgency::Distant } else { Urgency::Near };
        let (name, need) = (self.to_name(cycle)?, Need { urgency, ranges });
        let tiles = decode_tiles(&self.tiles).ok()?;
        let is_valid = bounds.is_sorted_by(|left, right| left < right)
            && (tiles.is_empty() || (self.bounds.is_empty() && name.part == Part::Directory));
        let parts =
            tiles.iter().copied().map(Part::Tile).chain(tiles.is_empty().then_some(name.part));
        is_valid
            .then(|| needs.extend(parts.map(|part| (ObjectName { part, ..name }, need.clone()))))
    }
}

impl Chunk {
    /// Returns what this chunk adds to a message of `cycle`.
    pub fn count_encoded_bytes(&self, cycle: Cycle) -> usize {
        prost::encoding::message::encoded_len(3, &ObjectMessage::from_chunk(self, cycle))
    }
}

impl Subscription {
    pub fn count_encoded_bytes(&self) -> usize {
        self.to_message().encoded_len()
    }

    fn to_message(&self) -> SubscriptionMessage {
        SubscriptionMessage {
            near_tiles: encode_tiles(&self.near_tiles),
            distant_tiles: encode_tiles(&self.distant_tiles),
            has_all_tiles: self.has_all_tiles,
            has_summary: self.has_summary,
            pulled_tiles: encode_tiles(&self.pulled_tiles),
            pulls_all_tiles: self.pulls_all_tiles,
        }
    }

    fn from_message(message: SubscriptionMessage) -> Result<Self, DecodeError> {
        Ok(Self {
            near_tiles: decode_tiles(&message.near_tiles)?,
            distant_tiles: decode_tiles(&message.distant_tiles)?,
            has_all_tiles: message.has_all_tiles,
            has_summary: message.has_summary,
            pulled_tiles: decode_tiles(&message.pulled_tiles)?,
            pulls_all_tiles: message.pulls_all_tiles,
        })
    }
}

impl PictureMessage {
    pub fn encode(&self) -> Vec<u8> {
        let cycle = self.cycle;
        let mut envelope = Envelope {
            scope_id: self.scope_id,
            cycle: cycle.0,
            broadcast_number: self.broadcast_number.map(u32::from),
            ..Envelope::default()
        };
        envelope.control = match self.body {
            PictureBody::Chunks(ref chunks) => {
                let messages = chunks.iter().map(|chunk| ObjectMessage::from_chunk(chunk, cycle));
                envelope.chunks = messages.collect();
                None
            }
            PictureBody::Request(ref request) => Some(Control::Request(RequestMessage {
                subscription: request.subscription.as_ref().map(Subscription::to_message),
                needs: ObjectMessage::from_needs(&request.needs, cycle),
                needs_answer: request.needs_answer,
                is_routed: request.is_routed,
                max_datagram_bytes: request.max_datagram_bytes,
                failed_gateway: request.failed_gateway.map(|id| id.0.into()),
            })),
            PictureBody::Status(ref status) => {
                Some(Control::Status(StatusMessage::from_status(status)))
            }
            PictureBody::ConfirmationRequest { sequence } => {
                Some(Control::ConfirmationRequest(sequence))
            }
            PictureBody::Confirmation { sequence } => Some(Control::Confirmation(sequence)),
        };
        [&[PICTURE_MESSAGE_TAG], &envelope.encode_to_vec()[..]].concat()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let envelope = bytes.strip_prefix(&[PICTURE_MESSAGE_TAG]).map(Envelope::decode);
        (envelope.and_then(|envelope| Self::from_envelope(envelope.ok()?)))
            .ok_or(DecodeError::InvalidField("picture message"))
    }

    fn from_envelope(envelope: Envelope) -> Option<Self> {
        let Envelope { scope_id, cycle, chunks, control, broadcast_number } = envelope;
        let broadcast_number = broadcast_number.map(u8::try_from).transpose().ok()?;
        let cycle = Cycle(cycle);
        let body = match control {
            None => PictureBody::Chunks(
                chunks.into_iter().map(|chunk| chunk.into_chunk(cycle)).collect::<Option<_>>()?,
            ),
            Some(Control::Request(request)) => PictureBody::Request(Request {
                subscription: request
                    .subscription
                    .map(Subscription::from_message)
                    .transpose()
                    .ok()?,
                needs: request.needs.iter().try_fold(BTreeMap::new(), |mut needs, message| {
                    message.insert_needs(&mut needs, cycle).map(|()| needs)
                })?,
                needs_answer: request.needs_answer,
                is_routed: request.is_routed,
                max_datagram_bytes: request.max_datagram_bytes,
                failed_gateway: request
                    .failed_gateway
                    .and_then(|id| id.try_into().ok())
                    .map(NodeId),
            }),
            Some(Control::Status(status)) => PictureBody::Status(status.into_status()?),
            Some(Control::ConfirmationRequest(sequence)) => {
                PictureBody::ConfirmationRequest { sequence }
            }
            Some(Control::Confirmation(sequence)) => PictureBody::Confirmation { sequence },
        };
        Some(Self { scope_id, cycle, broadcast_number, body })
    }
}
