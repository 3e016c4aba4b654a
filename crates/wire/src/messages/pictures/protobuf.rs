//! The encoding of a [`PictureMessage`]. The most frequent value of each field is its default.

use std::collections::{BTreeMap, BTreeSet};

use prost::{Message, Oneof};
use trackmesh_types::Cycle;

use super::{
    Base, Chunk, Need, ObjectName, ObjectVersion, PICTURE_MESSAGE_TAG, Part, PictureBody,
    PictureMessage, Request, Subscription, Urgency,
};
use crate::{
    DecodeError, TileId,
    bits::{BitReader, BitWriter},
};

/// The most that a message adds to its chunks.
pub const MAX_HEADER_BYTES: usize = 17;
/// The most that a chunk adds to its bytes.
pub const MAX_CHUNK_OVERHEAD_BYTES: usize = 56;
const FIRST_TILE_CODE: u32 = 4;

#[derive(Message)]
struct Envelope {
    #[prost(fixed32, tag = "1")]
    scope_id: u32,
    #[prost(uint64, tag = "2")]
    cycle: u64,
    #[prost(message, repeated, tag = "3")]
    chunks: Vec<ObjectMessage>,
    #[prost(oneof = "Control", tags = "4, 5, 6")]
    control: Option<Control>,
}

#[derive(Oneof)]
enum Control {
    #[prost(message, tag = "4")]
    Request(RequestMessage),
    #[prost(uint64, tag = "5")]
    ConfirmationRequest(u64),
    #[prost(uint64, tag = "6")]
    Confirmation(u64),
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
    #[prost(uint32, tag = "12")]
    subscriber_count: u32,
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
        let message = Self {
            bytes: chunk.bytes.clone(),
            subscriber_count: chunk.subscriber_count.into(),
            ..Self::from_name(name, cycle)
        };
        if chunk.bytes.len() == length as usize {
            return message;
        }
        Self { length: Some(length), checksum, offset, ..message }
    }

    fn into_chunk(self, cycle: Cycle) -> Option<Chunk> {
        let (name, Self { bytes, length, checksum, offset, subscriber_count, .. }) =
            (self.to_name(cycle)?, self);
        let version = match length {
            Some(length) => ObjectVersion { length, checksum },
            None => ObjectVersion::from_bytes(&bytes),
        };
        let is_inside = u64::from(offset) + bytes.len() as u64 <= version.length.into();
        is_inside.then_some(Chunk {
            name,
            version,
            offset,
            bytes,
            subscriber_count: subscriber_count.try_into().ok()?,
        })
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
        let Self { has_all_tiles, has_summary, .. } = *self;
        let [near_tiles, distant_tiles] = [&self.near_tiles, &self.distant_tiles].map(encode_tiles);
        SubscriptionMessage { near_tiles, distant_tiles, has_all_tiles, has_summary }
    }

    fn from_message(message: SubscriptionMessage) -> Result<Self, DecodeError> {
        let SubscriptionMessage { has_all_tiles, has_summary, .. } = message;
        let near_tiles = decode_tiles(&message.near_tiles)?;
        let distant_tiles = decode_tiles(&message.distant_tiles)?;
        Ok(Self { near_tiles, distant_tiles, has_all_tiles, has_summary })
    }
}

impl PictureMessage {
    pub fn encode(&self) -> Vec<u8> {
        let cycle = self.cycle;
        let mut envelope =
            Envelope { scope_id: self.scope_id, cycle: cycle.0, ..Envelope::default() };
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
            })),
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

    fn from_envelope(Envelope { scope_id, cycle, chunks, control }: Envelope) -> Option<Self> {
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
            }),
            Some(Control::ConfirmationRequest(sequence)) => {
                PictureBody::ConfirmationRequest { sequence }
            }
            Some(Control::Confirmation(sequence)) => PictureBody::Confirmation { sequence },
        };
        Some(Self { scope_id, cycle, body })
    }
}

/// Writes the count and the gaps. A tile that follows its neighbour takes one bit.
pub fn encode_tiles(tiles: &BTreeSet<TileId>) -> Vec<u8> {
    if tiles.is_empty() {
        return Vec::new();
    }
    let (mut writer, mut next_index) = (BitWriter::new(Vec::new()), 0);
    writer.write_exp_golomb(tiles.len() as u64);
    for &TileId(index) in tiles {
        writer.write_exp_golomb(u64::from(index) - next_index);
        next_index = u64::from(index) + 1;
    }
    writer.finish()
}

pub fn decode_tiles(bytes: &[u8]) -> Result<BTreeSet<TileId>, DecodeError> {
    let (mut reader, mut next_index) = (BitReader::new(bytes), 0u64);
    let tile_count = if bytes.is_empty() { 0 } else { reader.read_exp_golomb()? };
    let read_tile = |_| {
        let index = next_index.saturating_add(reader.read_exp_golomb()?);
        next_index = index.saturating_add(1);
        let index = u32::try_from(index).ok().filter(|&index| index <= u32::MAX - FIRST_TILE_CODE);
        index.map(TileId).ok_or(DecodeError::InvalidField("tile"))
    };
    (0..tile_count).map(read_tile).collect()
}
