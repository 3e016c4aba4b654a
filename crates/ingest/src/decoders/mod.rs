//! The decoders of a track feed. A new format needs one file here, and one entry in the runtime's
//! `FeedConfig`.

mod cat062;
mod nmea;

use trackmesh_types::UnixTime;

pub use self::{cat062::Cat062Decoder, nmea::NmeaDecoder};
use crate::{chunk::Chunk, message::Message};

pub trait Decoder {
    /// Appends the messages that `chunk` completes.
    fn decode_chunk(&mut self, now: UnixTime, chunk: Chunk<'_>, messages: &mut Vec<Message>);

    /// Appends the messages whose continuation is overdue at `now`, and forgets old state.
    fn flush_input(&mut self, now: UnixTime, messages: &mut Vec<Message>);
}
