//! The header of a report message.

use trackmesh_types::{Cycle, NodeId};

use super::base::{BaseReference, read_references, write_references};
use crate::{
    DecodeError,
    bits::{BitReader, BitWriter},
};

const CYCLE_BITS: u32 = 34;

/// Names one message among those of its kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct MessageId {
    pub cycle: Cycle,
    pub sender: NodeId,
    /// Counts the messages of the sender in the cycle, over all its receivers.
    pub sequence: u32,
}

pub struct Header {
    pub id: MessageId,
    /// The sequence number of the message of this cycle whose tracks this one retransmits.
    pub replaced_sequence: Option<u32>,
    /// Lets a driver count the tracks of a message without its base.
    pub track_count: u32,
    /// The messages that form the base, sorted.
    pub references: Vec<BaseReference>,
}

/// Returns the ID of a radar or cluster message, which needs no base to read.
pub fn read_message_id(bytes: &[u8]) -> Result<MessageId, DecodeError> {
    Ok(read_header(bytes)?.id)
}

/// Returns the ID of the message whose tracks the message `bytes` retransmits, if any.
pub fn read_replaced_id(bytes: &[u8]) -> Result<Option<MessageId>, DecodeError> {
    let Header { id, replaced_sequence, .. } = read_header(bytes)?;
    Ok(replaced_sequence.map(|sequence| MessageId { sequence, ..id }))
}

/// Returns the number of tracks in a radar or cluster message.
pub fn read_track_count(bytes: &[u8]) -> Result<u32, DecodeError> {
    Ok(read_header(bytes)?.track_count)
}

fn read_header(bytes: &[u8]) -> Result<Header, DecodeError> {
    Header::read(&mut BitReader::new(bytes.get(1..).ok_or(DecodeError::Truncated)?))
}

impl Header {
    pub fn write(&self, writer: &mut BitWriter) {
        writer.write_bits(self.id.cycle.0, CYCLE_BITS);
        writer.write_bits(self.id.sender.0.into(), 16);
        writer.write_exp_golomb(self.id.sequence.into());
        writer.write_exp_golomb(self.replaced_sequence.map_or(0, |other| u64::from(other) + 1));
        writer.write_exp_golomb(self.track_count.into());
        write_references(writer, &self.references);
    }

    pub fn read(reader: &mut BitReader) -> Result<Self, DecodeError> {
        let id = MessageId {
            cycle: Cycle(reader.read_bits(CYCLE_BITS)?),
            sender: NodeId(reader.read_bits(16)? as u16),
            sequence: reader.read_integer("sequence")?,
        };
        let replaced_sequence = reader.read_integer::<u32>("replaced sequence")?.checked_sub(1);
        let track_count = reader.read_integer("track count")?;
        let references = read_references(reader)?;
        Ok(Self { id, replaced_sequence, track_count, references })
    }
}
