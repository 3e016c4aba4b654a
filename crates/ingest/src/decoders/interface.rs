//! What each format implements.

use trackmesh_types::UnixTime;

use crate::{chunk::Chunk, message::Message};

pub trait Decoder {
    /// Appends the messages that `chunk` completes.
    fn decode_chunk(&mut self, now: UnixTime, chunk: Chunk<'_>, messages: &mut Vec<Message>);

    /// Appends the messages whose continuation is overdue at `now`, and forgets old state.
    fn flush_input(&mut self, now: UnixTime, messages: &mut Vec<Message>);

    /// Returns whether the format has `Content::Site`.
    fn can_state_site(&self) -> bool {
        false
    }
}
