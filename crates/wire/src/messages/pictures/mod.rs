//! The messages that carry pictures from the sink to the radars, as named objects.

mod message;
mod objects;
mod protobuf;
#[cfg(test)]
mod tests;
mod tile_sets;

pub use self::{
    message::*,
    objects::{Directory, decode_changes, encode_changes},
    protobuf::{MAX_CHUNK_OVERHEAD_BYTES, MAX_HEADER_BYTES},
};
